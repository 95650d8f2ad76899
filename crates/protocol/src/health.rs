//! The state of a cluster's shards, derived from its nodes' reports.

use std::collections::BTreeMap;

use crate::admin::{NodeStatus, ShardCondition};
use crate::{ClusterMap, NodeId, REPLICA_COUNT, ShardId};

const QUORUM_SIZE: usize = REPLICA_COUNT / 2 + 1;

/// The status of each node, or why it did not answer.
pub type NodeStatuses = BTreeMap<NodeId, Result<NodeStatus, String>>;

/// The shards that lack replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterHealth {
    /// The number of shards with a member that is unreachable, incomplete or has a disk error.
    pub under_replicated_shard_count: usize,
    /// The shards in which no quorum of members is reachable and voting.
    pub unavailable_shards: Vec<ShardId>,
    /// Why stopping one node could stop a shard. `None` means that any one node may restart.
    pub not_ready_reason: Option<String>,
}

impl ClusterHealth {
    /// Only the statuses of the shards' nodes matter, so a node without shards may be down.
    /// `is_aware` tells whether a node's own map has it in a shard: after it returns with an old
    /// disk, it reports no condition for a shard that it does not know.
    pub fn from_statuses(
        map: &ClusterMap,
        statuses: &NodeStatuses,
        is_aware: impl Fn(NodeId, &NodeStatus, ShardId) -> bool,
    ) -> Self {
        let mut health = Self::default();
        for shard in map.iter_shards() {
            let config = map.get_config(shard);
            let get_status = |node: NodeId| match statuses.get(&node) {
                Some(Ok(status)) if is_aware(node, status, shard) => Ok(status),
                Some(Ok(_)) => Err(format!("node {node} has not received the cluster map")),
                Some(Err(error)) => Err(error.clone()),
                None => Err(format!("node {node} has not reported its status")),
            };
            let is_voting = |node: &&NodeId| {
                let Ok(status) = get_status(**node) else { return false };
                !status.is_refusing_writes
                    && find_condition(status, shard).is_none_or(ShardCondition::is_voting)
            };
            let has_quorum =
                |set: [NodeId; REPLICA_COUNT]| set.iter().filter(is_voting).count() >= QUORUM_SIZE;
            if !config.iter_member_sets().all(has_quorum) {
                health.unavailable_shards.push(shard);
            }
            let problem = config.members.into_iter().find_map(|node| match get_status(node) {
                Ok(status) => find_problem(node, status, shard),
                Err(error) => Some(error),
            });
            health.under_replicated_shard_count += usize::from(problem.is_some());
            if health.not_ready_reason.is_none() {
                health.not_ready_reason =
                    problem.or_else(|| find_pending_change(map, statuses, shard));
            }
        }
        health
    }
}

fn find_condition(status: &NodeStatus, shard: ShardId) -> Option<&ShardCondition> {
    status.incomplete_shards.iter().find(|entry| entry.0 == shard).map(|entry| &entry.1)
}

/// Returns why `node` does not hold a complete replica of `shard`.
fn find_problem(node: NodeId, status: &NodeStatus, shard: ShardId) -> Option<String> {
    match &status.disk_error {
        Some(error) => Some(format!("node {node}: {error}")),
        None => find_condition(status, shard)
            .map(|condition| format!("node {node}, shard {shard}: {condition}")),
    }
}

/// A restart during a replacement can make the controller discard the copy. A member with another map
/// reports on other shards than those that `map` gives it.
fn find_pending_change(
    map: &ClusterMap,
    statuses: &NodeStatuses,
    shard: ShardId,
) -> Option<String> {
    let config = map.get_config(shard);
    if let Some(replacement) = config.replacement {
        let (leaving, joining) = (replacement.leaving, replacement.joining);
        return Some(format!("shard {shard} is moving from node {leaving} to node {joining}"));
    }
    config.members.iter().find_map(|node| {
        let version = statuses.get(node)?.as_ref().ok()?.map_version;
        (version != map.version)
            .then(|| format!("node {node} has map version {version}; expected {}", map.version))
    })
}
