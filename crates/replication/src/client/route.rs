//! Where a session's messages go.

use pagegate_protocol::{ClusterMap, DatabaseId, NodeId, Request, SLOT_COUNT, ShardConfig};

use super::ClientOutput;
use crate::Votes;
use crate::quorum::QuorumRule;

/// A database and the nodes of its shard in one configuration epoch, by slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Route {
    pub database: DatabaseId,
    rule: QuorumRule,
    nodes: [NodeId; SLOT_COUNT],
    node_count: u8,
}

impl Route {
    pub fn new(map: &ClusterMap, database: DatabaseId) -> Self {
        Self::from_config(map.get_config(map.get_shard(database)), database)
    }

    pub fn from_config(config: &ShardConfig, database: DatabaseId) -> Self {
        let mut nodes = [config.members[0]; SLOT_COUNT];
        nodes.iter_mut().zip(config.iter_nodes()).for_each(|(slot, node)| *slot = node);
        let node_count = config.iter_nodes().count() as u8;
        Self { database, rule: QuorumRule::new(config), nodes, node_count }
    }

    pub fn get_config_epoch(&self) -> u32 {
        self.rule.config_epoch
    }

    pub fn get_nodes(&self) -> &[NodeId] {
        &self.nodes[..usize::from(self.node_count)]
    }

    pub fn create_votes<T>(&self) -> Votes<T> {
        Votes::with_rule(self.rule)
    }

    pub fn find_slot(&self, node: NodeId) -> Option<usize> {
        self.get_nodes().iter().position(|member| *member == node)
    }

    pub fn send_to_slot(&self, slot: usize, request: &Request, output: &mut impl ClientOutput) {
        output.send(&self.nodes[slot..=slot], request);
    }
}
