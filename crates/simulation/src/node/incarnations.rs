//! The incarnations that a node has lost with a damaged disk.
//!
//! An announcement of such an incarnation can reach a peer after the node has been repaired with a
//! lower one. At its next start the node then correctly finds that its disk has lost state.

use std::collections::{BTreeMap, BTreeSet};

use pagegate_protocol::{NodeId, ShardId};
use pagegate_replication::replica::{Replica, ShardRecord};

/// A shard, and the epoch in which the node joined it.
type Membership = (ShardId, u32);

#[derive(Default)]
pub(super) struct IncarnationHistory {
    /// The highest incarnation of any ended process.
    highest: BTreeMap<Membership, u32>,
    /// The entries of `highest` that the node was below at its last repair.
    lost: BTreeMap<Membership, u32>,
    /// The shards in which the running process may report lost state.
    affected_shards: BTreeSet<ShardId>,
}

/// Returns the node's membership in the shard of `record`, and its incarnation there.
fn get_own_incarnation(node: usize, shard: ShardId, record: &ShardRecord) -> (Membership, u32) {
    let (node, config) = (NodeId(node as u32), &record.config);
    let (slot, join_epoch) =
        config.find_slot(node).zip(config.get_join_epoch(node)).expect("the node is a member");
    ((shard, join_epoch), record.incarnations.slots[slot])
}

impl IncarnationHistory {
    pub fn record_stop(&mut self, node: usize, replica: &Replica) {
        for (shard, record) in replica.iter_shard_records() {
            let (membership, incarnation) = get_own_incarnation(node, shard, &record);
            let highest = self.highest.entry(membership).or_default();
            *highest = incarnation.max(*highest);
        }
    }

    pub fn record_repair(&mut self, node: usize, replica: &Replica) {
        let lost = replica.iter_shard_records().filter_map(|(shard, record)| {
            let (membership, incarnation) = get_own_incarnation(node, shard, &record);
            let highest = *self.highest.get(&membership)?;
            (incarnation < highest).then_some((membership, highest))
        });
        self.lost = lost.collect();
        self.affected_shards = self.lost.keys().map(|(shard, _)| *shard).collect();
    }

    pub fn record_start(&mut self, node: usize, replica: &Replica) {
        let records = replica.iter_shard_records().filter(|(shard, record)| {
            let (membership, incarnation) = get_own_incarnation(node, *shard, record);
            self.lost.get(&membership) > Some(&incarnation)
                || record.get_state().has_lost_state() && self.affected_shards.contains(shard)
        });
        self.affected_shards = records.map(|(shard, _)| shard).collect();
    }

    pub fn explains_lost_state(&self, shard: ShardId) -> bool {
        self.affected_shards.contains(&shard)
    }
}
