//! Keeps the frames that a node receives at a rate that its cores can take, however many hosts send to it.
//!
//! A frame costs a node 12 us or more whatever its size, so a hundred hosts that each send one every
//! 500 us would saturate it. The node measures its total rate, and tells its hosts the least interval
//! between two frames of one connection. Below the target rate that interval is 0.
//!
//! The kernel and the network's software can spend more than that on a frame, outside this process.
//! So the target falls while the threads that read the frames wait for a core. See `journal/frame-pacing.md`.

mod core_wait;

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const TARGET_FRAMES_PER_S: u32 = 10_000;
/// Between these fractions of the time in the run queue, the target falls to `MIN_TARGET_FRACTION` of its value.
const CORE_WAIT_RANGE: Range<f64> = 0.15..0.35;
const MIN_TARGET_FRACTION: f64 = 0.4;
/// The weight of one period in the mean wait for a core.
const CORE_WAIT_WEIGHT: f64 = 0.1;
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(100);
/// A shorter interval is not advertised: a host's timers are no finer, and its flusher sends less often
/// than twice in it.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
pub(crate) const MAX_INTERVAL: Duration = Duration::from_millis(25);

/// The frame rate of all connections of one node.
pub(crate) struct FrameRate {
    target_per_s: u32,
    frame_count: AtomicU64,
    period: Mutex<Period>,
    interval_us: AtomicU32,
}

/// The current measurement.
struct Period {
    start_time: Instant,
    start_frame_count: u64,
    /// The moving mean of the earlier periods.
    core_wait_fraction: f64,
}

impl Default for FrameRate {
    fn default() -> Self {
        Self::new(TARGET_FRAMES_PER_S)
    }
}

impl FrameRate {
    pub fn new(target_per_s: u32) -> Self {
        let (frame_count, interval_us) = Default::default();
        let period =
            Period { start_time: Instant::now(), start_frame_count: 0, core_wait_fraction: 0.0 };
        Self { target_per_s, frame_count, period: Mutex::new(period), interval_us }
    }

    pub fn record_frame(&self, now: Instant) {
        self.record_frame_with(now, core_wait::sample_wait_fraction);
    }

    fn record_frame_with(&self, now: Instant, sample_wait: impl FnOnce(Instant) -> Option<f64>) {
        self.frame_count.fetch_add(1, Relaxed);
        let Some(mut period) = self.period.try_lock() else { return };
        let elapsed = now.saturating_duration_since(period.start_time);
        if elapsed < MEASUREMENT_PERIOD {
            return;
        }
        let frame_count = self.get_frame_count();
        let rate_per_s = (frame_count - period.start_frame_count) as f64 / elapsed.as_secs_f64();
        (period.start_time, period.start_frame_count) = (now, frame_count);
        if let Some(fraction) = sample_wait(now) {
            period.core_wait_fraction += CORE_WAIT_WEIGHT * (fraction - period.core_wait_fraction);
        }
        let target_per_s =
            f64::from(self.target_per_s) * compute_target_fraction(period.core_wait_fraction);
        let interval = compute_next_interval(self.get_interval(), rate_per_s / target_per_s);
        self.interval_us.store(interval.as_micros() as u32, Relaxed);
    }

    pub fn get_frame_count(&self) -> u64 {
        self.frame_count.load(Relaxed)
    }

    pub fn get_interval(&self) -> Duration {
        Duration::from_micros(self.interval_us.load(Relaxed).into())
    }
}

fn compute_target_fraction(core_wait_fraction: f64) -> f64 {
    let Range { start, end } = CORE_WAIT_RANGE;
    let shortage = ((core_wait_fraction - start) / (end - start)).clamp(0.0, 1.0);
    1.0 - shortage * (1.0 - MIN_TARGET_FRACTION)
}

/// `load` is the measured rate divided by the target. Within a tolerance the interval stays, so that
/// hosts are told of few changes.
fn compute_next_interval(interval: Duration, load: f64) -> Duration {
    if (0.85..=1.15).contains(&load) {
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

    /// Runs `connection_count` connections that each could send every 500 us for six seconds, while each
    /// frame makes the reading thread wait `core_wait_per_frame`. Returns the frames in the last 100 ms.
    fn run_connections(
        rate: &FrameRate,
        connection_count: u32,
        core_wait_per_frame: Duration,
        now: &mut Instant,
    ) -> u32 {
        let mut frame_count = 0;
        for _ in 0..60 {
            let interval = rate.get_interval().max(Duration::from_micros(500));
            frame_count = (MEASUREMENT_PERIOD.div_duration_f64(interval)
                * f64::from(connection_count)) as u32;
            let wait = (core_wait_per_frame * frame_count).div_duration_f64(MEASUREMENT_PERIOD);
            (1..frame_count).for_each(|_| rate.record_frame_with(*now, |_| None));
            *now += MEASUREMENT_PERIOD;
            rate.record_frame_with(*now, |_| Some(wait.min(1.0)));
        }
        frame_count
    }

    #[test]
    fn the_rate_settles_near_the_target_and_few_hosts_are_not_delayed() {
        let rate = FrameRate::default();
        let mut now = Instant::now();
        for connection_count in [100, 250, 20, 2, 200, 3] {
            let frames_per_s =
                10 * run_connections(&rate, connection_count, Duration::ZERO, &mut now);
            match connection_count {
                ..10 => assert_eq!(rate.get_interval(), Duration::ZERO),
                _ => assert!((7_000..=11_500).contains(&frames_per_s), "{frames_per_s}"),
            }
        }
    }

    #[test]
    fn the_rate_falls_while_frames_wait_for_a_core_and_recovers_afterwards() {
        let rate = FrameRate::default();
        let mut now = Instant::now();
        for (wait_us, expected) in [(70, 3_900..=5_500), (500, 3_400..=4_600), (5, 8_500..=11_500)]
        {
            let wait = Duration::from_micros(wait_us);
            let frames_per_s = 10 * run_connections(&rate, 100, wait, &mut now);
            assert!(expected.contains(&frames_per_s), "{frames_per_s} with {wait_us} us");
        }
        // One host is not delayed, however busy the node is.
        run_connections(&rate, 1, Duration::from_micros(500), &mut now);
        assert_eq!(rate.get_interval(), Duration::ZERO);
    }
}
