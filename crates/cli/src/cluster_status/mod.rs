//! The health of a cluster, derived from its nodes' reports.

mod text;

use std::collections::{BTreeMap, BTreeSet};

use pagegate_controller::message::{ControllerStatus, LeaderStatus, Phase, format_nodes};
use pagegate_controller::planner::Health;
use pagegate_protocol::admin::{NodeStatus, ShardCondition};
use pagegate_protocol::health::ClusterHealth;
use pagegate_protocol::{
    ClusterId, ClusterMap, NodeId, NodeInfo, REPLICA_COUNT, Replacement, ReplacementPhase, ShardId,
};
use serde::Serialize;

/// The output of `pagegate status`.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// The version of the newest map that a node reported, or 0 if none did.
    pub map_version: u64,
    pub cluster_id: Option<ClusterId>,
    pub shard_count: usize,
    /// The number of shards with a member that is incomplete, or makes no progress for someone.
    pub under_replicated_shards: usize,
    /// The number of shards in which no quorum of members acknowledges commits.
    pub unavailable_shards: usize,
    pub unavailable_shard_ids: Vec<ShardId>,
    /// Those of them that are unavailable only for the databases without an intact copy.
    #[serde(skip)]
    pub damaged_shard_ids: Vec<ShardId>,
    /// Why stopping one node could stop a shard.
    pub not_ready_reason: Option<String>,
    /// Whether that reason is only a comparison of logs, which ends by itself.
    #[serde(skip)]
    pub is_only_comparing: bool,
    /// What the operator can do about shards that wait for an unreachable node.
    pub next_step: Option<String>,
    pub nodes: Vec<NodeReport>,
    pub waiting_shards: Vec<WaitingShards>,
    /// The report of the controller's leader, if there is one.
    pub controller: Option<LeaderStatus>,
    pub changes: Vec<ShardChange>,
    /// The members of each shard; the old ones during a change.
    pub shards: Vec<[NodeId; REPLICA_COUNT]>,
}

/// What a reachable node reported.
pub(crate) struct NodeAnswer {
    pub controller: ControllerStatus,
    pub status: NodeStatus,
}

/// A replacement that is in progress.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ShardChange {
    pub shard: ShardId,
    pub leaving: NodeId,
    pub joining: NodeId,
    pub phase: ReplacementPhase,
}

/// One node's answer. Exactly one of `status` and `error` is present.
#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    pub id: NodeId,
    pub address: String,
    pub zone: String,
    pub is_draining: bool,
    /// The shards of which the map makes the node a member.
    pub replica_count: usize,
    /// As the controller's leader sees it.
    pub health: Option<Health>,
    pub controller_phase: Option<Phase>,
    /// Whether a second process with this node's credential tries to start, away from its address.
    pub has_second_process: bool,
    /// Why a node that answered here is of no use to hosts or peers.
    pub problem: Option<String>,
    pub status: Option<NodeStatus>,
    pub error: Option<String>,
}

/// The shards whose replicas on `node` are incomplete for the same `reason`.
#[derive(Clone, Debug, Serialize)]
pub struct WaitingShards {
    pub node: NodeId,
    pub reason: String,
    pub shards: Vec<ShardId>,
}

impl ClusterStatus {
    /// Combines `answers`, which has an entry for each of `map.nodes`. An address in `seeds`
    /// outranks that in `map`.
    pub(crate) fn new(
        map: &ClusterMap,
        seeds: &[NodeInfo],
        answers: BTreeMap<NodeId, anyhow::Result<NodeAnswer>>,
    ) -> Self {
        let leaders = answers.values().flatten().filter_map(|it| it.controller.leader.as_ref());
        let controller = leaders.max_by_key(|leader| (leader.term, leader.id)).cloned();
        let get_answer = |id| answers.get(&id)?.as_ref().ok();
        let build_report = |node: &NodeInfo| NodeReport {
            id: node.id,
            address: seeds.iter().find(|seed| seed.id == node.id).unwrap_or(node).address.clone(),
            zone: node.zone.clone(),
            is_draining: map.draining_nodes.contains(&node.id),
            replica_count: map.shards.iter().filter(|it| it.members.contains(&node.id)).count(),
            health: (controller.iter().flat_map(|leader| &leader.health))
                .find_map(|(id, health)| (*id == node.id).then_some(*health)),
            controller_phase: get_answer(node.id).map(|answer| answer.controller.phase.clone()),
            has_second_process: (answers.values().flatten())
                .any(|answer| answer.controller.duplicated_ids.contains(&node.id)),
            problem: get_answer(node.id).and_then(|answer| match answer.status.standby {
                Some(reason) => Some(reason.to_string()),
                None => find_divergence(&answer.controller.map, map),
            }),
            status: get_answer(node.id).map(|answer| answer.status.clone()),
            error: answers[&node.id].as_ref().err().map(|error| format!("{error:#}")),
        };
        let mut nodes: Vec<_> = map.nodes.iter().map(build_report).collect();
        let statuses = nodes.iter().map(|node| {
            (node.id, node.status.clone().ok_or_else(|| node.error.clone().unwrap_or_default()))
        });
        let health = ClusterHealth::from_statuses(map, &statuses.collect(), |id, _, shard| {
            let Some(known_map) = get_answer(id).map(|it| &it.controller.map) else { return false };
            let known_config = known_map.shards.get(shard.0 as usize);
            known_map.version > 0
                && known_config.and_then(|it| it.get_join_epoch(id))
                    == map.get_config(shard).get_join_epoch(id)
        });
        let divergence = nodes
            .iter()
            .find_map(|node| Some(format!("node {}: {}", node.id, node.problem.as_ref()?)));
        for node in nodes.iter_mut().filter(|node| node.problem.is_none()) {
            node.problem = health.silent_nodes.get(&node.id).cloned();
        }
        let changes = map.iter_shards().zip(&map.shards).filter_map(|(shard, config)| {
            let Replacement { leaving, joining, phase, .. } = config.replacement?;
            Some(ShardChange { shard, leaving, joining, phase })
        });
        Self {
            map_version: map.version,
            cluster_id: map.cluster_id,
            shard_count: map.shards.len(),
            under_replicated_shards: health.under_replicated_shard_count,
            unavailable_shards: health.unavailable_shards.len(),
            unavailable_shard_ids: health.unavailable_shards,
            damaged_shard_ids: health.damaged_shards,
            is_only_comparing: health.is_only_comparing && divergence.is_none(),
            not_ready_reason: divergence.or(health.not_ready_reason),
            next_step: find_next_step(&nodes),
            waiting_shards: nodes.iter().flat_map(group_waiting_shards).collect(),
            nodes,
            controller,
            changes: changes.collect(),
            shards: map.shards.iter().map(|config| config.members).collect(),
        }
    }

    pub fn get_node(&self, id: NodeId) -> Option<&NodeReport> {
        self.nodes.iter().find(|node| node.id == id)
    }

    /// Returns whether the controller has a leader that has nothing left to do on the newest map.
    pub fn is_controller_idle(&self) -> bool {
        self.controller.as_ref().is_some_and(|it| it.is_idle && it.map_version == self.map_version)
    }

    /// Counts the members of `shard` that answer, and neither wait nor catch up.
    pub fn count_complete_replicas(&self, shard: ShardId) -> usize {
        let members = self.shards[shard.0 as usize].into_iter();
        let statuses = members.filter_map(|id| self.get_node(id)?.status.as_ref());
        statuses.filter(|it| it.map_version > 0 && it.find_condition(shard).is_none()).count()
    }

    /// Returns whether an unavailable shard waits for `accept-loss`.
    pub fn has_unaccepted_loss(&self) -> bool {
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        statuses.flat_map(|status| &status.incomplete_shards).any(|(shard, condition)| {
            matches!(condition, ShardCondition::WaitingForOperator(_))
                && self.unavailable_shard_ids.binary_search(shard).is_ok()
        })
    }

    /// Returns what keeps the controller from making progress.
    pub fn list_block_reasons(&self) -> Vec<String> {
        let mut block_reasons = match &self.controller {
            Some(leader) => leader.block_reasons.iter().map(ToString::to_string).collect(),
            None => vec![
                "no leader answers; without one, no node is replaced, added or removed".to_owned(),
            ],
        };
        block_reasons.extend(self.nodes.iter().filter_map(|node| match &node.controller_phase {
            Some(Phase::Recovering(reason)) => Some(format!("node {}: {reason}", node.id)),
            Some(Phase::Failed(error)) => Some(format!("node {} failed: {error}", node.id)),
            _ => None,
        }));
        block_reasons
    }
}

/// A node that `reset-controller --lost` has named can return with a map of its own.
fn find_divergence(own: &ClusterMap, newest: &ClusterMap) -> Option<String> {
    let is_different = own.version == newest.version && own != newest;
    (own.version > 0 && (is_different || own.check_successor(newest).is_err())).then(|| {
        "its cluster map is from another history than the newest one; start the nodes of one \
         history on empty directories, one at a time"
            .to_owned()
    })
}

/// Names the commands that end the wait of restarted nodes for unreachable ones.
fn find_next_step(nodes: &[NodeReport]) -> Option<String> {
    let is_down = |id: &&NodeId| nodes.iter().any(|node| node.id == **id && node.status.is_none());
    let (mut waiting_ids, mut down_ids) = (BTreeSet::new(), BTreeSet::new());
    for node in nodes {
        for (_, condition) in node.status.iter().flat_map(|status| &status.incomplete_shards) {
            if let ShardCondition::WaitingForPeers(peers) = condition {
                for peer in peers.iter().filter(is_down) {
                    waiting_ids.insert(node.id);
                    down_ids.insert(*peer);
                }
            }
        }
    }
    let [waiting, down] = [waiting_ids, down_ids].map(Vec::from_iter);
    (!waiting.is_empty()).then(|| {
        format!(
            "start {}; if that is impossible, and no disk of {} was restored, replaced or rolled \
             back, run `pagegate cluster declare-intact`",
            format_nodes(&down),
            format_nodes(&waiting)
        )
    })
}

fn group_waiting_shards(node: &NodeReport) -> Vec<WaitingShards> {
    let mut groups: Vec<WaitingShards> = Vec::new();
    for (shard, condition) in node.status.iter().flat_map(|status| &status.incomplete_shards) {
        let reason = condition.to_string();
        match groups.iter_mut().find(|group| group.reason == reason) {
            Some(group) => group.shards.push(*shard),
            None => groups.push(WaitingShards { node: node.id, reason, shards: vec![*shard] }),
        }
    }
    groups
}
