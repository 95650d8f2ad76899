//! Samples the host's CPU time, memory and backlog during the load, and sends its measurements.

use std::convert::Infallible;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::load::Load;
use crate::control::{HostSample, Notice};
use crate::engine::Engine;
use crate::metrics::list_window_boundaries;
use crate::schedule::NANOS_PER_SECOND;
use crate::system;

const BACKLOG_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// How long after `--drain-timeout` a call may still be without a result. The library's own timeouts
/// end every wait well before that.
const RESULT_TIMEOUT: Duration = Duration::from_secs(600);

/// Sends the measurements each second, a sample at each window boundary, and the peaks once the
/// sender of `stop` is dropped.
pub fn sample_usage<E: Engine>(
    load: &Load<E>,
    start: Instant,
    stop: Receiver<Infallible>,
) -> Result<()> {
    system::reset_peak_rss();
    let (_, seeding_peak_bytes) = load.engine.get_backlog_bytes();
    let mut peak_bytes = 0;
    let mut sent_second = 0;
    // The engine's own peak includes seeding, so it counts only once the load has exceeded that.
    let mut sample_backlog = || {
        let second = load.generator.get_time_ns() / NANOS_PER_SECOND;
        if std::mem::replace(&mut sent_second, second) != second {
            load.send_measurements();
        }
        let (current_bytes, engine_peak_bytes) = load.engine.get_backlog_bytes();
        let has_new_peak = engine_peak_bytes > seeding_peak_bytes;
        peak_bytes = peak_bytes.max(if has_new_peak { engine_peak_bytes } else { current_bytes });
        current_bytes
    };
    for time_ns in list_window_boundaries(load.schedule) {
        if load.generator.is_interrupted() {
            break;
        }
        let boundary = start + Duration::from_nanos(time_ns);
        while let Some(remaining) = boundary.checked_duration_since(Instant::now()) {
            sample_backlog();
            std::thread::sleep(remaining.min(BACKLOG_SAMPLE_INTERVAL));
        }
        load.send_notice(Notice::Sample(HostSample {
            cpu_time_us: system::read_cpu_time_us(),
            machine_time: system::read_machine_time()?,
            rss_bytes: system::read_rss_bytes("self")?,
            backlog_bytes: sample_backlog(),
        }));
    }
    while stop.recv_timeout(BACKLOG_SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        sample_backlog();
        let delay_ns = load.generator.get_time_ns().saturating_sub(load.deadline_ns);
        let waiting_actor = load.actor_results.lock().keys().next().copied();
        ensure!(
            waiting_actor.is_none() || Duration::from_nanos(delay_ns) < RESULT_TIMEOUT,
            "actor {} has a call without a result {RESULT_TIMEOUT:?} after --drain-timeout",
            waiting_actor.unwrap_or_default()
        );
    }
    load.send_measurements();
    let rss_bytes = system::read_peak_rss_bytes()?;
    load.send_notice(Notice::Peaks { rss_bytes, backlog_bytes: peak_bytes });
    Ok(())
}
