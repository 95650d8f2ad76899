//! Keeps the frames that a node receives near a fixed rate, however many hosts send to it.
//!
//! A frame costs a node 12 us or more whatever its size, so a hundred hosts that each send one every
//! 500 us would saturate it. The node measures its total rate, and tells its hosts the least interval
//! between two frames of one connection. Below the target rate that interval is 0.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const TARGET_FRAMES_PER_S: u32 = 10_000;
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(100);
/// A shorter interval is not advertised: a host's timers are no finer, and its flusher sends less often
/// than twice in it.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
pub(crate) const MAX_INTERVAL: Duration = Duration::from_millis(25);

/// The frame rate of all connections of one node.
pub(crate) struct FrameRate {
    target_per_s: u32,
    frame_count: AtomicU64,
    /// The time and `frame_count` at the start of the current measurement.
    period_start: Mutex<(Instant, u64)>,
    interval_us: AtomicU32,
}

impl Default for FrameRate {
    fn default() -> Self {
        Self::new(TARGET_FRAMES_PER_S)
    }
}

impl FrameRate {
    pub fn new(target_per_s: u32) -> Self {
        let (frame_count, interval_us) = Default::default();
        Self {
            target_per_s,
            frame_count,
            period_start: Mutex::new((Instant::now(), 0)),
            interval_us,
        }
    }

    pub fn record_frame(&self, now: Instant) {
        self.frame_count.fetch_add(1, Relaxed);
        let Some(mut period_start) = self.period_start.try_lock() else { return };
        let elapsed = now.saturating_duration_since(period_start.0);
        if elapsed >= MEASUREMENT_PERIOD {
            let frame_count = self.get_frame_count();
            let (_, start_count) = std::mem::replace(&mut *period_start, (now, frame_count));
            let rate_per_s = (frame_count - start_count) as f64 / elapsed.as_secs_f64();
            let load = rate_per_s / f64::from(self.target_per_s);
            let interval = compute_next_interval(self.get_interval(), load);
            self.interval_us.store(interval.as_micros() as u32, Relaxed);
        }
    }

    pub fn get_frame_count(&self) -> u64 {
        self.frame_count.load(Relaxed)
    }

    pub fn get_interval(&self) -> Duration {
        Duration::from_micros(self.interval_us.load(Relaxed).into())
    }
}

/// `load` is the measured rate divided by the target. Within a tolerance the interval stays, so that
/// hosts are told of few changes.
fn compute_next_interval(interval: Duration, load: f64) -> Duration {
    if (0.7..=1.15).contains(&load) {
        return interval;
    }
    // A burst, as after a pause of the node, at most doubles the interval.
    let next = interval.max(MIN_INTERVAL / 2).mul_f64(load.min(2.0));
    match next < MIN_INTERVAL {
        true if load < 1.0 => Duration::ZERO,
        _ => next.clamp(MIN_INTERVAL, MAX_INTERVAL),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `connection_count` connections that each could send every 500 us for two seconds.
    /// Returns the frames in the last 100 ms.
    fn run_connections(rate: &FrameRate, connection_count: u32, now: &mut Instant) -> u32 {
        let mut frame_count = 0;
        for _ in 0..20 {
            let interval = rate.get_interval().max(Duration::from_micros(500));
            frame_count = (MEASUREMENT_PERIOD.div_duration_f64(interval)
                * f64::from(connection_count)) as u32;
            (1..frame_count).for_each(|_| rate.record_frame(*now));
            *now += MEASUREMENT_PERIOD;
            rate.record_frame(*now);
        }
        frame_count
    }

    #[test]
    fn the_rate_settles_near_the_target_and_few_hosts_are_not_delayed() {
        let rate = FrameRate::default();
        let mut now = Instant::now();
        for connection_count in [100, 250, 20, 2, 200, 3] {
            let frames_per_s = 10 * run_connections(&rate, connection_count, &mut now);
            match connection_count {
                ..10 => assert_eq!(rate.get_interval(), Duration::ZERO),
                _ => assert!((7_000..=11_500).contains(&frames_per_s), "{frames_per_s}"),
            }
        }
    }
}
