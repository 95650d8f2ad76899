//! All that a start needs to know about the logs on disk, so that it reads none of them.

use std::collections::BTreeMap;

use pagegate_protocol::{ClusterMap, DatabaseId, Leaves, ShardId, WakeTime};
use serde::{Deserialize, Serialize};

use super::idle::build_database;
use crate::replica::Log;

/// The totals of a set of idle logs, or the difference between those of two sets. It is stored, so
/// [`Leaves`] and the digest of a log are parts of the disk format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdleTotals {
    pub(super) count: i64,
    /// The digest of each leaf, unless it is 0.
    pub(super) digests: BTreeMap<(ShardId, u8), u128>,
    /// `None` removes a time.
    pub(super) wake_times: BTreeMap<DatabaseId, Option<WakeTime>>,
}

impl IdleTotals {
    fn add_digest(&mut self, leaf: (ShardId, u8), digest: u128) {
        let sum = self.digests.entry(leaf).or_default();
        *sum = sum.wrapping_add(digest);
        if *sum == 0 {
            self.digests.remove(&leaf);
        }
    }

    /// Adds `log`, or with a `sign` of -1 subtracts it. A replaced log is subtracted first.
    pub fn add_log(&mut self, map: &ClusterMap, id: DatabaseId, log: Log, sign: i64) {
        if let Some(time) = log.get_base().get_wake_time() {
            self.wake_times.insert(id, (sign > 0).then_some(time));
        }
        let (shard, digest) =
            (map.get_shard(id), build_database(id, log).summarize().compute_digest());
        let leaf = Leaves::new(&map.get_id_range(shard)).get_leaf(id);
        self.add_digest((shard, leaf), digest.wrapping_mul(sign as u128));
        self.count = self.count.wrapping_add(sign);
    }

    /// Applies the difference `later`.
    pub fn add_totals(&mut self, later: Self) {
        self.count = self.count.wrapping_add(later.count);
        later.digests.into_iter().for_each(|(leaf, digest)| self.add_digest(leaf, digest));
        self.wake_times.extend(later.wake_times);
    }

    /// Drops the removals from the sum of all differences. Returns whether it describes a set of logs
    /// in the shards of `map`.
    pub fn normalize(&mut self, map: &ClusterMap) -> bool {
        self.wake_times.retain(|_, time| time.is_some());
        self.count >= 0
            && self.digests.keys().all(|(shard, _)| (shard.0 as usize) < map.shards.len())
    }
}
