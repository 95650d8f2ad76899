//! Detects from the latency of page misses that a host's reads wait in a queue.
//!
//! Read-ahead multiplies the bytes of a miss. On a saturated link it would keep the link saturated
//! under a load whose own pages fit; see `journal/page-reads.md`.

use std::time::Duration;

use parking_lot::Mutex;

/// A miss is slow if it takes this much longer than the fastest so far.
const TOLERATED_DELAY: Duration = Duration::from_millis(100);
/// One slow node or one pause of the process causes fewer slow misses in a row.
const MIN_SLOW_COUNT: u32 = 16;

#[derive(Default)]
pub(crate) struct MissLatency(Mutex<State>);

#[derive(Default)]
struct State {
    minimum: Option<Duration>,
    /// The slow misses since the last fast one.
    slow_count: u32,
}

impl MissLatency {
    pub fn record_miss(&self, latency: Duration) {
        let mut state = self.0.lock();
        let minimum = state.minimum.map_or(latency, |minimum| minimum.min(latency));
        let is_slow = latency > minimum + TOLERATED_DELAY;
        let slow_count = if is_slow { state.slow_count.saturating_add(1) } else { 0 };
        *state = State { minimum: Some(minimum), slow_count };
    }

    pub fn is_congested(&self) -> bool {
        self.0.lock().slow_count >= MIN_SLOW_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_consecutive_misses_above_the_path_latency_are_congestion() {
        let latency = MissLatency::default();
        for (duration_ms, miss_count, is_congested) in
            [(300, 100, false), (450, 15, false), (450, 1, true), (390, 1, false), (450, 15, false)]
        {
            (0..miss_count).for_each(|_| latency.record_miss(Duration::from_millis(duration_ms)));
            assert_eq!(latency.is_congested(), is_congested, "{miss_count} of {duration_ms} ms");
        }
    }
}
