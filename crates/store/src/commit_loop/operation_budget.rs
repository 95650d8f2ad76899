//! Keeps a node's disk operations within the rate that its disk allows.
//!
//! A group commit costs a write and a flush, and each commit waits for the next group. So the WAL
//! takes whatever part of the rate the node's other work leaves. See `journal/acknowledgements.md`.

use std::num::NonZeroU32;
use std::time::Duration;

/// The unused time that a later burst may use.
const MAX_CREDIT: Duration = Duration::from_millis(20);
/// The time for which a burst of other work delays groups after its end.
const MAX_DEBT: Duration = Duration::from_millis(200);

pub(super) struct OperationBudget {
    time_per_operation: Duration,
    operation_count: u64,
    /// When the operations so far would have ended at the allowed rate.
    end_time: Duration,
}

impl OperationBudget {
    pub fn new(operations_per_s: NonZeroU32) -> Self {
        let time_per_operation = Duration::from_secs(1) / operations_per_s.get();
        Self { time_per_operation, operation_count: 0, end_time: Duration::ZERO }
    }

    /// Returns how long the next group should wait, given the node's `operation_count` so far.
    pub fn compute_delay(&mut self, operation_count: u64, now: Duration) -> Duration {
        let added = operation_count - std::mem::replace(&mut self.operation_count, operation_count);
        let cost = self.time_per_operation.saturating_mul(added.try_into().unwrap_or(u32::MAX));
        let start_time = self.end_time.max(now.saturating_sub(MAX_CREDIT));
        self.end_time = (start_time + cost).min(now + MAX_DEBT);
        self.end_time.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the groups of 10 s on a busy node whose groups take 100 us, and are at most 2 ms apart.
    fn count_groups(allowed_per_s: u32, other_per_s: u64) -> u64 {
        let mut budget = OperationBudget::new(NonZeroU32::new(allowed_per_s).unwrap());
        let (mut now, mut group_count) = (Duration::ZERO, 0);
        while now < Duration::from_secs(10) {
            (now, group_count) = (now + Duration::from_micros(100), group_count + 1);
            let other_count = other_per_s * now.as_millis() as u64 / 1000;
            let delay = budget.compute_delay(2 * group_count + other_count, now);
            now += delay.min(Duration::from_micros(1900));
        }
        group_count
    }

    #[test]
    fn groups_take_the_operations_that_other_work_leaves() {
        for (allowed_per_s, other_per_s, groups_per_s) in
            [(3000, 0, 1500), (3000, 1000, 1000), (3000, 50_000, 500), (100_000, 1000, 10_000)]
        {
            let count = count_groups(allowed_per_s, other_per_s);
            assert!(count.abs_diff(10 * groups_per_s) <= 20, "{count} beside {other_per_s}/s");
        }
    }

    #[test]
    fn neither_an_idle_time_nor_a_burst_counts_for_long() {
        let mut budget = OperationBudget::new(NonZeroU32::new(1000).unwrap());
        let now = Duration::from_secs(100);
        assert_eq!(budget.compute_delay(20, now), Duration::ZERO);
        assert_eq!(budget.compute_delay(22, now), Duration::from_millis(2));
        assert_eq!(budget.compute_delay(1_000_000, now), MAX_DEBT);
    }
}
