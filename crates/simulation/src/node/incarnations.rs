//! The incarnations that a node has lost with a damaged disk.
//!
//! An announcement of such an incarnation can reach a peer after the node has been repaired with a
//! lower one. At its next start the node then correctly finds that its disk has lost state.

use std::collections::{BTreeMap, BTreeSet};

use pagegate_protocol::{NodeId, ShardId};
use pagegate_replication::replica::{Replica, ShardRecord};

#[derive(Default)]
pub(super) struct IncarnationHistory {
    /// The highest incarnation of any ended process.
    highest: BTreeMap<ShardId, u32>,
    /// `highest` at the last start with injected damage.
    before_damage: BTreeMap<ShardId, u32>,
    /// The shards in which the running process may report lost state.
    affected_shards: BTreeSet<ShardId>,
}

fn get_own_incarnation(node: usize, record: &ShardRecord) -> u32 {
    let slot = record.config.find_slot(NodeId(node as u32)).expect("the node is a member");
    record.incarnations.slots[slot]
}

impl IncarnationHistory {
    pub fn record_stop(&mut self, node: usize, replica: &Replica) {
        for (shard, record) in replica.iter_shard_records() {
            let highest = self.highest.entry(shard).or_default();
            *highest = get_own_incarnation(node, &record).max(*highest);
        }
    }

    pub fn record_start(&mut self, node: usize, replica: &Replica, is_damaged: bool) {
        if is_damaged {
            self.before_damage = self.highest.clone();
        }
        let records = replica.iter_shard_records().filter(|(shard, record)| {
            self.before_damage.get(shard) > Some(&get_own_incarnation(node, record))
                || record.has_lost_state && self.affected_shards.contains(shard)
        });
        self.affected_shards = records.map(|(shard, _)| shard).collect();
    }

    pub fn explains_lost_state(&self, shard: ShardId) -> bool {
        self.affected_shards.contains(&shard)
    }
}
