//! The state of a cluster's shards, derived from its nodes' reports.
//!
//! A member counts only if it makes progress for those who use it: its disk, its peers and the hosts
//! each have a say. `status`, `wait-ready`, `/readyz` and the metrics all use this one function.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::admin::{NodeStatus, ShardCondition};
use crate::{ClusterMap, NodeId, REPLICA_COUNT, ShardId};

const QUORUM_SIZE: usize = REPLICA_COUNT / 2 + 1;

/// The time in which a reachable member learns from its peers, and reports, that it lacks a commit.
pub const LAG_DETECTION_TIME: Duration = Duration::from_secs(8);

/// The status of each node, or why it did not answer.
pub type NodeStatuses = BTreeMap<NodeId, Result<NodeStatus, String>>;

/// The shards that lack replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterHealth {
    /// The number of shards with a member that is incomplete, or makes no progress for someone.
    pub under_replicated_shard_count: usize,
    /// The shards in which no quorum of members acknowledges commits and has every database.
    pub unavailable_shards: Vec<ShardId>,
    /// Those of them that have a quorum for every database that no member lacks or is still copying.
    pub damaged_shards: Vec<ShardId>,
    /// Why stopping one node could stop a shard. `None` means that any one node may restart.
    pub not_ready_reason: Option<String>,
    /// Whether that reason is only a comparison, which ends within [`LAG_DETECTION_TIME`].
    pub is_only_comparing: bool,
    /// The nodes that answered, but that hosts or peers report as silent, each with that report.
    pub silent_nodes: BTreeMap<NodeId, String>,
}

/// The figures of a [`ClusterHealth`], which the controller's leader computes once for all nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthSummary {
    pub under_replicated_shard_count: u32,
    pub unavailable_shard_count: u32,
    pub silent_node_count: u32,
    pub is_ready: bool,
}

impl ClusterHealth {
    pub fn summarize(&self) -> HealthSummary {
        HealthSummary {
            under_replicated_shard_count: self.under_replicated_shard_count as u32,
            unavailable_shard_count: self.unavailable_shards.len() as u32,
            silent_node_count: self.silent_nodes.len() as u32,
            is_ready: self.not_ready_reason.is_none(),
        }
    }

    /// As [`Self::from_statuses`], for node `own_id`, which does not know the other nodes' maps.
    pub fn from_polls(map: &ClusterMap, statuses: &NodeStatuses, own_id: NodeId) -> Self {
        let mut health =
            Self::from_statuses(map, statuses, |_, it, _| map.version > 0 && it.map_version > 0);
        // Across a partition, each side takes the other for stopped. The smaller one reports itself.
        if 2 * statuses.values().filter(|status| status.is_err()).count() >= statuses.len() {
            health.silent_nodes.insert(own_id, "it reaches no majority of the nodes".to_owned());
        }
        health
    }

    /// Only the statuses of the shards' nodes matter, so a node without shards may be down.
    /// `is_aware` tells whether a node's own map has it in a shard: after it returns with an old
    /// disk, it reports no condition for a shard that it does not know.
    pub fn from_statuses(
        map: &ClusterMap,
        statuses: &NodeStatuses,
        is_aware: impl Fn(NodeId, &NodeStatus, ShardId) -> bool,
    ) -> Self {
        // A replaced node may be cut off or have an old map, and no shard depends on what it reports.
        let shard_node_ids: BTreeSet<_> =
            map.shards.iter().flat_map(|it| it.iter_nodes()).collect();
        let reports: Vec<_> = (shard_node_ids.into_iter())
            .filter_map(|id| Some((id, statuses.get(&id)?.as_ref().ok()?)))
            .collect();
        let silent_for_hosts: BTreeSet<_> =
            reports.iter().flat_map(|(_, status)| &status.nodes_silent_for_hosts).collect();
        // Two members may be silent for two different hosts, each of which has its quorum.
        let stalled_shards: BTreeSet<_> =
            reports.iter().flat_map(|(_, status)| &status.shards_stalled_for_hosts).collect();
        let recovering_replicas: BTreeSet<_> = (reports.iter())
            .flat_map(|(node, status)| status.recovering_shards.iter().map(|id| (*node, *id)))
            .collect();
        let mut health = Self {
            silent_nodes: describe_silent_nodes(statuses, &reports, &silent_for_hosts),
            ..Self::default()
        };
        for shard in map.iter_shards() {
            let config = map.get_config(shard);
            let get_status = |node: NodeId| match statuses.get(&node) {
                Some(Ok(NodeStatus { standby: Some(reason), .. })) => {
                    Err(format!("node {node}: {reason}"))
                }
                Some(Ok(status)) if is_aware(node, status, shard) => Ok(status),
                Some(Ok(_)) => Err(format!("node {node} has not received the cluster map")),
                Some(Err(error)) => Err(error.clone()),
                None => Err(format!("node {node} has not reported its status")),
            };
            let is_voting = |node: &&NodeId| {
                let Ok(status) = get_status(**node) else { return false };
                let stalls_hosts =
                    silent_for_hosts.contains(*node) && stalled_shards.contains(&shard);
                !status.is_refusing_writes
                    && !status.is_disk_stalled()
                    && !stalls_hosts
                    && status.find_condition(shard).is_none_or(ShardCondition::is_voting)
            };
            let is_intact = |node: &&NodeId| {
                let Ok(status) = get_status(**node) else { return false };
                let condition = status.find_condition(shard);
                is_voting(node)
                    && !recovering_replicas.contains(&(**node, shard))
                    && !matches!(
                        condition,
                        Some(ShardCondition::NoIntactCopy(_) | ShardCondition::LacksSpace)
                    )
            };
            let has_quorum = |is_counted: &dyn Fn(&&NodeId) -> bool| {
                let mut sets = config.iter_member_sets();
                sets.all(|set| set.iter().filter(is_counted).count() >= QUORUM_SIZE)
            };
            if !has_quorum(&is_intact) {
                health.unavailable_shards.push(shard);
                health.damaged_shards.extend(has_quorum(&is_voting).then_some(shard));
            }
            let own_problem = config.members.into_iter().find_map(|node| match get_status(node) {
                Ok(status) => find_problem(node, status, shard),
                Err(error) => Some(error),
            });
            let problem = own_problem.or_else(|| {
                let describe =
                    |node| Some(format!("node {node}: {}", health.silent_nodes.get(node)?));
                config.members.iter().find_map(describe)
            });
            health.under_replicated_shard_count += usize::from(problem.is_some());
            if health.not_ready_reason.is_none() {
                health.not_ready_reason =
                    problem.or_else(|| find_pending_change(map, statuses, shard));
            }
        }
        let comparing = reports.iter().find(|(_, status)| status.is_comparing);
        if let (None, Some((node, _))) = (&health.not_ready_reason, comparing) {
            health.is_only_comparing = true;
            health.not_ready_reason =
                Some(format!("node {node} is comparing its logs with a peer that was silent"));
        }
        health
    }
}

/// A node with a stalled disk sends no request, so its own list of silent peers is ignored.
fn describe_silent_nodes(
    statuses: &NodeStatuses,
    reports: &[(NodeId, &NodeStatus)],
    silent_for_hosts: &BTreeSet<&NodeId>,
) -> BTreeMap<NodeId, String> {
    let mut reporters = BTreeMap::<NodeId, Vec<String>>::new();
    for id in silent_for_hosts {
        let status = statuses.get(*id).and_then(|status| status.as_ref().ok());
        // A node withholds the acknowledgements of the databases that it has not recovered.
        let is_complete = status.is_some_and(|it| it.incomplete_shards.is_empty());
        let host = if is_complete { "a host" } else { "a host, or only after its catch-up" };
        reporters.insert(**id, vec![host.to_owned()]);
    }
    for (id, status) in reports.iter().filter(|(_, status)| !status.is_disk_stalled()) {
        for (peer, _) in &status.silent_peers {
            reporters.entry(*peer).or_default().push(format!("node {id}"));
        }
    }
    reporters.retain(|id, _| statuses.get(id).is_some_and(Result::is_ok));
    let describe =
        |(id, names): (_, Vec<_>)| (id, format!("no reply reaches {}", names.join(", ")));
    reporters.into_iter().map(describe).collect()
}

/// Returns why `node` does not hold a complete replica of `shard`.
fn find_problem(node: NodeId, status: &NodeStatus, shard: ShardId) -> Option<String> {
    match status.find_disk_problem() {
        Some(problem) => Some(format!("node {node}: {problem}")),
        None => status
            .find_condition(shard)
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
