//! Tells a quiet database from a busy one, with a leaky bucket of its calls.

/// A database is quiet while it has at most one call in this time, on average.
const CALL_INTERVAL_MS: u16 = 32;
/// It may have four calls at once.
const MAX_QUIET_LEVEL_MS: u16 = 4 * CALL_INTERVAL_MS;
/// A busy database is quiet again this long after its last call.
const MAX_LEVEL_MS: u16 = 8 * CALL_INTERVAL_MS;

/// Its times are the low bits of the executor's clock.
#[derive(Default)]
pub(crate) struct CallRate {
    level_ms: u16,
    last_call_ms: u16,
}

impl CallRate {
    #[inline]
    pub fn record_call(&mut self, now_ms: u32) {
        let now_ms = now_ms as u16;
        let elapsed_ms = now_ms.wrapping_sub(std::mem::replace(&mut self.last_call_ms, now_ms));
        let level_ms = self.level_ms.saturating_sub(elapsed_ms) + CALL_INTERVAL_MS;
        self.level_ms = level_ms.min(MAX_LEVEL_MS);
    }

    #[inline]
    pub fn is_quiet(&self) -> bool {
        self.level_ms <= MAX_QUIET_LEVEL_MS
    }
}

#[test]
fn only_a_sustained_rate_above_the_limit_makes_a_database_busy() {
    let mut rate = CallRate::default();
    let mut record_calls = |start_ms: u32, interval_ms: u32, call_count: u32| {
        (0..call_count).for_each(|index| rate.record_call(start_ms + index * interval_ms));
        rate.is_quiet()
    };
    assert!(record_calls(1000, 0, 4));
    assert!(record_calls(2000, 33, 3000));
    assert!(!record_calls(101_000, 20, 20));
    assert!(!record_calls(101_400, 0, 10_000));
    assert!(record_calls(101_700, 0, 1));
}
