//! Measures how long the calling thread waits for a core.

use std::cell::Cell;
use std::time::{Duration, Instant};

thread_local! {
    /// The time of this thread's previous sample, and its total wait until then.
    static PREVIOUS_SAMPLE: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// Returns the fraction of the time since its previous call that this thread has spent in the run queue.
/// Its first call returns `None`.
pub(super) fn sample_wait_fraction(now: Instant) -> Option<f64> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let wait = Duration::from_nanos(statistics.split(' ').nth(1)?.parse().ok()?);
    let (previous_time, previous_wait) = PREVIOUS_SAMPLE.replace(Some((now, wait)))?;
    let elapsed = now.checked_duration_since(previous_time).filter(|it| !it.is_zero())?;
    Some(wait.saturating_sub(previous_wait).div_duration_f64(elapsed).min(1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_thread_has_a_fraction_from_its_second_sample_on() {
        for _ in 0..2 {
            let sample_twice = || {
                let start = Instant::now();
                [start, start + Duration::from_secs(3600)].map(sample_wait_fraction)
            };
            let [first, second] = std::thread::spawn(sample_twice).join().unwrap();
            assert_eq!(first, None);
            assert!((0.0..0.1).contains(&second.unwrap()), "{second:?}");
        }
    }
}
