//! Which nodes make no progress for this node or for its hosts. It feeds the status, and the
//! pace of copies.
//!
//! A peer counts as silent by its replies, and not by its connection. A reply follows the peer's
//! pending fsync, so a hung disk shows too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagegate_protocol::health::LAG_DETECTION_TIME;
use pagegate_protocol::{NodeId, ShardId};

use super::{Replica, ReplicaOutput};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The unanswered probes after which a peer is listed.
const MIN_SILENT_COUNT: u32 = 2;
/// The probe intervals for which a host's report holds. A host repeats it each second.
const REPORT_INTERVAL_COUNT: u32 = 3;

/// Time is counted in probe intervals, so a pause of this process makes no peer silent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SilentNodes {
    /// For each peer that shares a shard, the probe intervals that have begun since its last reply.
    interval_counts: BTreeMap<NodeId, u32>,
    /// The nodes that hosts have reported, each with the remaining intervals.
    host_reports: BTreeMap<NodeId, u32>,
    /// The same for the shards whose commits wait for those nodes.
    stalled_shards: BTreeMap<ShardId, u32>,
    /// What remains of [`LAG_DETECTION_TIME`] since a peer was last silent.
    remaining_detection_time: Duration,
    last_probe: Duration,
}

impl SilentNodes {
    pub fn record_reply(&mut self, peer: NodeId) {
        self.interval_counts.remove(&peer);
    }

    /// Returns whether [`Replica::list_silent_peers`] lists `peer`.
    pub fn is_silent(&self, peer: NodeId) -> bool {
        self.interval_counts.get(&peer).is_some_and(|count| *count >= 2 + MIN_SILENT_COUNT)
    }

    /// Returns whether `peer` has left a probe unanswered, or a host has reported it.
    pub fn is_suspected(&self, peer: NodeId) -> bool {
        self.interval_counts.get(&peer).is_some_and(|count| *count > 2)
            || self.host_reports.contains_key(&peer)
    }
}

impl Replica {
    pub(super) fn handle_silent_nodes_report(&mut self, ids: Vec<NodeId>, shards: Vec<ShardId>) {
        let own_shards = shards.into_iter().filter(|id| self.shards.contains_key(id));
        self.silent_nodes.stalled_shards.extend(own_shards.map(|id| (id, REPORT_INTERVAL_COUNT)));
        let known_ids = ids.into_iter().filter(|id| self.map.get_node(*id).is_some());
        self.silent_nodes.host_reports.extend(known_ids.map(|id| (id, REPORT_INTERVAL_COUNT)));
    }

    /// Asks each peer that has not replied for an interval for its map version.
    pub(super) fn tick_silent_nodes(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        let state = &mut self.silent_nodes;
        if now < state.last_probe + PROBE_INTERVAL {
            return;
        }
        state.last_probe = now;
        let count_down = |count: &mut u32| {
            *count -= 1;
            *count > 0
        };
        state.host_reports.retain(|_, count| count_down(count));
        state.stalled_shards.retain(|_, count| count_down(count));
        let peers: BTreeSet<_> =
            self.shards.values().flat_map(|shard| shard.iter_peers()).collect();
        let count_interval = |peer| (peer, state.interval_counts.get(&peer).map_or(1, |it| it + 1));
        state.interval_counts = peers.into_iter().map(count_interval).collect();
        state.remaining_detection_time =
            match state.interval_counts.keys().any(|peer| state.is_silent(*peer)) {
                true => LAG_DETECTION_TIME + PROBE_INTERVAL,
                false => state.remaining_detection_time.saturating_sub(PROBE_INTERVAL),
            };
        for (peer, count) in &self.silent_nodes.interval_counts {
            if *count > 1 && self.last_heard.contains_key(peer) {
                self.request_map(*peer, output);
            }
        }
    }

    /// Lists the peers of this node's shards that do not reply, each with the time since its last.
    pub fn list_silent_peers(&self) -> Vec<(NodeId, Duration)> {
        let counts = self.silent_nodes.interval_counts.iter();
        let silent = counts.filter(|(peer, _)| self.silent_nodes.is_silent(**peer));
        silent.map(|(peer, count)| (*peer, PROBE_INTERVAL * (count - 1))).collect()
    }

    /// Returns whether a peer was silent within [`LAG_DETECTION_TIME`].
    pub fn had_silent_peer(&self) -> bool {
        !self.silent_nodes.remaining_detection_time.is_zero()
    }

    /// Lists the nodes from which a host has recently received no acknowledgement.
    pub fn list_nodes_silent_for_hosts(&self) -> Vec<NodeId> {
        self.silent_nodes.host_reports.keys().copied().collect()
    }

    /// See `NodeStatus::shards_stalled_for_hosts`.
    pub fn list_shards_stalled_for_hosts(&self) -> Vec<ShardId> {
        self.silent_nodes.stalled_shards.keys().copied().collect()
    }
}
