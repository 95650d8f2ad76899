//! Slows a node's inputs as its checkpoint falls behind, so that the WAL approaches its limit ever
//! more slowly and the node keeps reading.
//!
//! | Share of the limit in use | Copies for peers | Copies from peers | Hosts |
//! |---|---|---|---|
//! | Below 1/2 | Full speed | Start | Full speed |
//! | Up to 2/3 | Slowed, down to [`RESERVED_SHARE`] | Start | Full speed |
//! | Above | [`RESERVED_SHARE`] | Wait | Paced by the space that remains |
//!
//! Copies are exempt while a peer is unreachable, because a quorum may then wait for them.

use std::time::Duration;

/// The share of a thread's time that copies for peers keep.
const RESERVED_SHARE: f64 = 0.1;
/// Near the limit, hosts may fill the remaining space in this time.
const FILL_DURATION: Duration = Duration::from_secs(4);
/// The longest pause between two batches of requests below the limit.
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// A driver that wakes late makes up for this much time.
const MAX_LAG: Duration = Duration::from_millis(4);

/// The WAL that no checkpoint covers yet, as frames are charged.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WalUsage {
    pub used_bytes: u64,
    pub limit_bytes: u64,
}

impl WalUsage {
    fn get_used_share(self) -> f64 {
        self.used_bytes as f64 / self.limit_bytes as f64
    }

    pub fn is_checkpoint_behind(self) -> bool {
        self.get_used_share() > 0.5
    }

    pub fn slows_hosts(self) -> bool {
        self.get_used_share() > 2.0 / 3.0
    }

    /// Returns the share of a thread's time that copies for peers may take.
    pub fn compute_copy_share(self) -> f64 {
        (1.0 - 6.0 * (self.get_used_share() - 0.5)).clamp(RESERVED_SHARE, 1.0)
    }

    /// Returns the time that hosts pay for `bytes`. It rises from 0 without a step.
    fn compute_cost(self, bytes: u64) -> Duration {
        let free_bytes = self.limit_bytes.saturating_sub(self.used_bytes).max(1) as f64;
        let fraction = bytes as f64 * (1.0 / free_bytes - 3.0 / self.limit_bytes as f64);
        FILL_DURATION.mul_f64(fraction.clamp(0.0, 1.0)).min(MAX_PAUSE)
    }
}

/// Paces the batches of all hosts together.
#[derive(Debug, Default)]
pub(crate) struct Throttle {
    /// The WAL offset at the last admission, and the time that the bytes before it have paid up to.
    paid_offset: u64,
    paid_time: Duration,
}

impl Throttle {
    /// Returns how long a batch must wait, or admits it. `wal_offset` counts all charges so far.
    pub fn admit_batch(
        &mut self,
        usage: WalUsage,
        wal_offset: u64,
        now: Duration,
    ) -> Result<(), Duration> {
        let due_time = if usage.slows_hosts() {
            self.paid_time + usage.compute_cost(wal_offset.saturating_sub(self.paid_offset))
        } else {
            now
        };
        if due_time > now {
            return Err(due_time - now);
        }
        (self.paid_offset, self.paid_time) =
            (wal_offset, due_time.max(now.saturating_sub(MAX_LAG)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT_BYTES: u64 = 1536 << 20;
    const BATCH_BYTES: u64 = 32 << 10;
    /// 600,000 commits a second.
    const BATCHES_PER_MS: u64 = 5;

    #[test]
    fn without_a_checkpoint_hosts_slow_gradually_and_are_read_in_every_second() {
        let (mut throttle, mut used_bytes) = (Throttle::default(), 0);
        let mut count_batches = |second: u64| {
            let mut batch_count = 0;
            for step in second * 1000 * BATCHES_PER_MS..(second + 1) * 1000 * BATCHES_PER_MS {
                let usage = WalUsage { used_bytes, limit_bytes: LIMIT_BYTES };
                let now = Duration::from_millis(step / BATCHES_PER_MS);
                if used_bytes < LIMIT_BYTES && throttle.admit_batch(usage, used_bytes, now).is_ok()
                {
                    (used_bytes, batch_count) = (used_bytes + BATCH_BYTES, batch_count + 1);
                }
            }
            batch_count
        };
        let counts: Vec<u64> = (0..30).map(&mut count_batches).collect();
        assert_eq!(counts[..6], [1000 * BATCHES_PER_MS; 6]);
        // The first batch with a cost, in second 6, waits for the next tick of the test's clock.
        assert_eq!(counts[6..8], [1000 * BATCHES_PER_MS - 1, 1000 * BATCHES_PER_MS]);
        assert!(
            counts[7..].windows(2).all(|pair| pair[1] * 2 >= pair[0] && pair[1] <= pair[0]),
            "{counts:?}"
        );
        assert!((10..100).contains(&counts[29]), "{counts:?}");
    }

    #[test]
    fn a_checkpoint_ends_a_pause_at_once() {
        let (mut throttle, now) = (Throttle::default(), Duration::from_millis(1));
        let get_usage = |used_bytes| WalUsage { used_bytes, limit_bytes: LIMIT_BYTES };
        let pause = throttle.admit_batch(get_usage(LIMIT_BYTES - 1), BATCH_BYTES, now);
        assert_eq!(pause, Err(MAX_PAUSE - now));
        assert_eq!(throttle.admit_batch(get_usage(0), BATCH_BYTES, now), Ok(()));
    }

    #[test]
    fn copies_reach_their_reserved_share_before_hosts_slow() {
        for used_bytes in 0..=300 {
            let usage = WalUsage { used_bytes, limit_bytes: 300 };
            let share = usage.compute_copy_share();
            assert_eq!(share == 1.0, used_bytes <= 150);
            assert!(share >= RESERVED_SHARE && (share == RESERVED_SHARE || !usage.slows_hosts()));
        }
    }
}
