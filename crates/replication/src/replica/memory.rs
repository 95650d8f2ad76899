//! Bounds the logs that restarts and comparisons bring into memory.
//!
//! A start holds each log that differs from a peer's, so shards with many of them list in turns. That
//! only delays a start, as a slow peer would. A log that a peer may lack would stay in memory until they
//! agree, so while memory is scarce only its leaf is remembered, and the leaf is compared later.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{LeafSet, Leaves, NodeId, ShardId};

use super::shard::Shard;
use super::{Replica, ReplicaOutput};
use crate::instrumentation::count_branch;

/// The logs of a listing, until one has ended.
const INITIAL_LISTING_LOG_COUNT: usize = 1 << 16;
/// About the time in which a listing arrives, and in which copied logs leave memory.
const LISTING_DURATION: Duration = Duration::from_secs(10);
/// Logs that have kept every shard waiting for this long are taken for open databases.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(60);
/// The listings may always add this many logs.
const MIN_ADDED_LOG_COUNT: usize = 32;
/// The logs that one tick loads under the node's lock.
const MAX_LOADED_LOG_COUNT: usize = 512;
/// While memory is scarce, one leaf is loaded in this time.
const SCARCE_LOAD_INTERVAL: Duration = Duration::from_secs(1);
/// The time for which nothing is loaded for a peer that has left a comparison unsettled.
const PEER_BACKOFF: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Admission {
    /// Of the admission, and then of the merge.
    time: Duration,
    is_merged: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct LogMemory {
    /// From this many logs in memory on, memory is scarce. With `None` it never is.
    scarce_log_count: Option<usize>,
    /// The shards that may list their logs, or have recently.
    admissions: BTreeMap<ShardId, Admission>,
    /// The most logs that one of them has merged.
    listing_log_count: Option<usize>,
    /// While shards wait: the fewest logs in memory so far, and the time of the last admission.
    baseline: Option<(usize, Duration)>,
    /// For each peer and shard, the leaves with logs that it may lack and that no pass compares.
    deferred_leaves: BTreeMap<(NodeId, ShardId), LeafSet>,
    next_peer_loads: BTreeMap<NodeId, Duration>,
    next_scarce_load: Duration,
}

impl LogMemory {
    pub fn is_scarce(&self, log_count: usize) -> bool {
        self.scarce_log_count.is_some_and(|count| log_count >= count)
    }

    /// Returns whether `shard` may request the logs of many leaves.
    pub fn is_admitted(&self, shard: ShardId) -> bool {
        self.scarce_log_count.is_none()
            || self.admissions.get(&shard).is_some_and(|it| !it.is_merged)
    }

    pub fn record_merge(&mut self, shard: ShardId, log_count: usize, now: Duration) {
        if let Some(admission) = self.admissions.get_mut(&shard).filter(|it| !it.is_merged) {
            *admission = Admission { time: now, is_merged: true };
            self.listing_log_count = self.listing_log_count.max(Some(log_count));
        }
    }

    /// Records that `peer` may lack a log of `leaf`.
    pub fn defer_leaf(&mut self, peer: NodeId, shard: ShardId, leaf: u8) {
        let leaves = self.deferred_leaves.entry((peer, shard)).or_default();
        *leaves = leaves.iter().chain([leaf]).collect();
    }

    pub fn delay_loads(&mut self, peer: NodeId, now: Duration) {
        self.next_peer_loads.insert(peer, now + PEER_BACKOFF);
    }
}

impl Replica {
    /// See `StorageOptions::scarce_log_count`.
    pub fn set_scarce_log_count(&mut self, log_count: usize) {
        self.memory.scarce_log_count = Some(log_count);
    }

    /// Limits the records that wait behind gaps. By default they are unlimited.
    pub fn set_gap_buffer_bytes(&mut self, byte_count: u64) {
        self.copies.max_buffered_bytes = Some(byte_count as usize);
    }

    pub fn count_gap_buffer_bytes(&self) -> u64 {
        self.copies.buffered_bytes as u64
    }

    pub fn is_memory_scarce(&self) -> bool {
        self.memory.is_scarce(self.count_resident_logs())
    }

    /// Returns the number of leaves that are yet to be compared with a peer.
    pub fn count_deferred_leaves(&self) -> usize {
        self.memory.deferred_leaves.values().map(|leaves| leaves.iter().count()).sum()
    }

    pub(super) fn is_waiting_for_memory(&self, shard: &Shard) -> bool {
        !self.memory.is_admitted(shard.id) && shard.can_list_many_logs(&self.last_heard)
    }

    /// Admits the next shards while their logs fit. Half of the limit is theirs beside the logs that
    /// were in memory before, and one shard may exceed it.
    pub(super) fn admit_listings(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        let Some(limit) = self.memory.scarce_log_count else { return };
        let is_recent = |admission: &Admission| now < admission.time + LISTING_DURATION;
        self.memory.admissions.retain(|id, admission| {
            is_recent(admission)
                || !admission.is_merged && self.shards.get(id).is_some_and(Shard::needs_summaries)
        });
        let waiting = self.shards.values().filter(|shard| self.is_waiting_for_memory(shard));
        let waiting: Vec<_> = waiting.map(|shard| shard.id).collect();
        let (resident_count, baseline) = (self.count_resident_logs(), self.memory.baseline.take());
        if waiting.is_empty() {
            return;
        }
        let baseline = baseline.filter(|(_, time)| now < *time + EVICTION_TIMEOUT);
        let (base_count, time) = baseline
            .map_or((resident_count, now), |(count, time)| (count.min(resident_count), time));
        self.memory.baseline = Some((base_count, time));
        // Copies can be faster than the eviction, which also pauses while large runs are merged.
        let is_eviction_behind = resident_count - base_count > MIN_ADDED_LOG_COUNT.max(limit / 2);
        let log_count = self.memory.listing_log_count.unwrap_or(INITIAL_LISTING_LOG_COUNT);
        let recent = || self.memory.admissions.values().filter(|it| is_recent(it));
        let mut listed_count = log_count * recent().filter(|it| !it.is_merged).count();
        let merged_count = log_count * recent().filter(|it| it.is_merged).count();
        let held_count = merged_count.max(self.count_recovering_logs());
        for id in waiting {
            let new_count = listed_count + log_count;
            let exceeds_share = held_count + new_count > limit / 2 && held_count + listed_count > 0;
            if resident_count + new_count > limit && (exceeds_share || is_eviction_behind) {
                return count_branch("restart: listing waits for memory");
            }
            (listed_count, self.memory.baseline) = (new_count, Some((base_count, now)));
            self.memory.admissions.insert(id, Admission { time: now, is_merged: false });
            self.update_shard(id, output, |shard, context| shard.poll_peers(None, context));
        }
    }

    /// Passes the logs of some deferred leaves to the next comparisons.
    pub(super) fn load_deferred_leaves(&mut self, now: Duration) {
        let Self { memory, shards, databases, changed_logs, last_heard, map, .. } = self;
        memory.deferred_leaves.retain(|(peer, id), leaves| {
            *leaves != LeafSet::default()
                && shards.get(id).is_some_and(|shard| shard.iter_peers().any(|it| it == *peer))
        });
        memory.next_peer_loads.retain(|_, time| now < *time);
        let is_due = |(peer, id): &(NodeId, ShardId)| {
            last_heard.contains_key(peer)
                && !memory.next_peer_loads.contains_key(peer)
                && shards[id].get_vote().is_some()
        };
        let due: Vec<_> = memory.deferred_leaves.keys().copied().filter(is_due).collect();
        let mut loaded_count = 0;
        for key @ (_, shard) in due {
            for leaf in memory.deferred_leaves[&key].iter() {
                if loaded_count >= MAX_LOADED_LOG_COUNT {
                    return;
                } else if memory.is_scarce(databases.count_resident()) {
                    if now < memory.next_scarce_load {
                        return;
                    }
                    memory.next_scarce_load = now + SCARCE_LOAD_INTERVAL;
                }
                count_branch("comparison: deferred leaf loaded");
                loaded_count += 1;
                let ids = Leaves::new(&map.get_id_range(shard)).get_id_range(leaf);
                databases.update_range(ids, |database| {
                    loaded_count += 1;
                    changed_logs.add(database);
                });
                // The comparison is with all peers.
                for peer in shards[&shard].iter_peers() {
                    if let Some(leaves) = memory.deferred_leaves.get_mut(&(peer, shard)) {
                        *leaves = leaves.iter().filter(|other| *other != leaf).collect();
                    }
                }
            }
        }
    }
}
