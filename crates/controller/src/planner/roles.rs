//! Reduces the observations to what a target placement depends on.

use std::collections::{BTreeMap, BTreeSet};

use pagegate_protocol::{ClusterMap, NodeId, ShardId};

use super::detector::Health;
use super::observations::Observations;

/// Why a replica moves, from the most urgent reason on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MoveReason {
    Dead,
    Lagging,
    Draining,
    Balance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// All of its replicas should move.
    Leaving(MoveReason),
    /// It is or was just down, so its shards change only to replace a leaving member.
    Frozen,
    /// It may give replicas, and takes none.
    Donor,
    /// It takes replicas up to `max_load`, and beyond that those which must move and have no other
    /// target.
    Receiver { max_load: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Roles {
    /// Of every node of the map.
    pub by_node: BTreeMap<NodeId, Role>,
    /// The lagging nodes that take the replicas of dead or draining ones, if no other node can.
    pub fallback_ids: BTreeSet<NodeId>,
    /// The shards that may not move to a node.
    pub exclusions: BTreeSet<(ShardId, NodeId)>,
}

impl Roles {
    pub fn assign(map: &ClusterMap, observations: &Observations) -> Self {
        // A slow node has few replicas, and so would be the first choice of a repair.
        let is_dead = |id: NodeId| observations.get_health(id) == Health::Dead;
        let has_repair = map.nodes.iter().any(|node| is_dead(node.id))
            && map.shards.iter().flat_map(|config| config.members).any(is_dead);
        let is_avoided =
            |id| observations.moves.is_avoided(id) || has_repair && observations.lag.is_slow(id);
        let select_role = |id| match observations.get_health(id) {
            Health::Dead => Role::Leaving(MoveReason::Dead),
            _ if map.draining_nodes.contains(&id) => Role::Leaving(MoveReason::Draining),
            Health::Lagging => Role::Leaving(MoveReason::Lagging),
            Health::Suspect | Health::Unstable => Role::Frozen,
            Health::Up if !observations.is_reachable(id) || observations.disk_space.is_full(id) => {
                Role::Donor
            }
            Health::Up if is_avoided(id) => Role::Receiver { max_load: 0 },
            Health::Up => Role::Receiver {
                max_load: observations.lag.find_load_limit(id).unwrap_or(u32::MAX),
            },
        };
        let is_fallback = |id: &NodeId| {
            select_role(*id) == Role::Leaving(MoveReason::Lagging)
                && observations.detector.get_health(*id) == Health::Up
                && observations.is_reachable(*id)
                && !observations.disk_space.is_full(*id)
        };
        Self {
            fallback_ids: map.nodes.iter().map(|node| node.id).filter(is_fallback).collect(),
            by_node: map.nodes.iter().map(|node| (node.id, select_role(node.id))).collect(),
            exclusions: observations.moves.iter_exclusions().collect(),
        }
    }

    /// Returns why a replica of node `id` would move.
    pub fn get_move_reason(&self, id: NodeId) -> MoveReason {
        match self.by_node[&id] {
            Role::Leaving(reason) => reason,
            _ => MoveReason::Balance,
        }
    }
}
