//! The health of a cluster, derived from its nodes' reports.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use indicatif::HumanBytes;
use pagegate_controller::message::{ControllerStatus, LeaderStatus, Phase, format_nodes};
use pagegate_controller::planner::Health;
use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::health::ClusterHealth;
use pagegate_protocol::{ClusterMap, NodeId, NodeInfo, REPLICA_COUNT, Replacement, ShardId};
use pagegate_transport::expiry::format_expiry_warning;
use serde::Serialize;

/// The shard ids that the text form lists for one condition. The JSON form lists all.
const MAX_LISTED_SHARD_COUNT: usize = 8;

/// The output of `pagegate status`.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// The version of the newest map that a node reported, or 0 if none did.
    pub map_version: u64,
    pub shard_count: usize,
    /// The number of shards with a member that is unreachable, incomplete or has a disk error.
    pub under_replicated_shards: usize,
    /// The number of shards in which no quorum of members is reachable and voting.
    pub unavailable_shards: usize,
    pub unavailable_shard_ids: Vec<ShardId>,
    /// Why stopping one node could stop a shard.
    pub not_ready_reason: Option<String>,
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
            status: get_answer(node.id).map(|answer| answer.status.clone()),
            error: answers[&node.id].as_ref().err().map(|error| format!("{error:#}")),
        };
        let nodes: Vec<_> = map.nodes.iter().map(build_report).collect();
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
        let changes = map.iter_shards().zip(&map.shards).filter_map(|(shard, config)| {
            let Replacement { leaving, joining, .. } = config.replacement?;
            Some(ShardChange { shard, leaving, joining })
        });
        Self {
            map_version: map.version,
            shard_count: map.shards.len(),
            under_replicated_shards: health.under_replicated_shard_count,
            unavailable_shards: health.unavailable_shards.len(),
            unavailable_shard_ids: health.unavailable_shards,
            not_ready_reason: health.not_ready_reason,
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

    /// Returns what keeps the controller from making progress.
    pub fn list_block_reasons(&self) -> Vec<String> {
        let mut block_reasons = match &self.controller {
            Some(leader) => leader.block_reasons.iter().map(ToString::to_string).collect(),
            None => vec!["no leader; commits go on, but no node is replaced".to_owned()],
        };
        block_reasons.extend(self.nodes.iter().filter_map(|node| match &node.controller_phase {
            Some(Phase::Recovering(reason)) => Some(format!("node {}: {reason}", node.id)),
            Some(Phase::Failed(error)) => Some(format!("node {} failed: {error}", node.id)),
            _ => None,
        }));
        block_reasons
    }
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

impl fmt::Display for WaitingShards {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let listed = self.shards.iter().take(MAX_LISTED_SHARD_COUNT).map(ShardId::to_string);
        write!(formatter, "node {}, shards {}", self.node, listed.collect::<Vec<_>>().join(", "))?;
        if self.shards.len() > MAX_LISTED_SHARD_COUNT {
            write!(formatter, " and {} more", self.shards.len() - MAX_LISTED_SHARD_COUNT)?;
        }
        write!(formatter, ": {}", self.reason)
    }
}

impl fmt::Display for NodeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "node {} ({}, {}): ", self.id, self.address, self.zone)?;
        if self.is_draining {
            write!(formatter, "draining, ")?;
        }
        if let Some(health) = self.health.filter(|health| *health != Health::Up) {
            write!(formatter, "{health}, ")?;
        }
        if self.has_second_process {
            write!(formatter, "a second process with its credential is refused; stop that one, ")?;
        }
        let Some(status) = &self.status else {
            let error = self.error.as_deref().unwrap_or_default();
            let prefix = format!("node {} at {}: ", self.id, self.address);
            return write!(formatter, "unreachable: {}", error.trim_start_matches(&prefix));
        };
        write!(
            formatter,
            "up, {} shards, {} logs, {} of WAL, {} of free disk",
            status.shard_count,
            status.database_count,
            HumanBytes(status.wal_bytes),
            HumanBytes(status.free_disk_bytes)
        )?;
        if status.damage_count > 0 {
            write!(formatter, ", damage detected {} times", status.damage_count)?;
        }
        let expiry = UNIX_EPOCH.checked_add(Duration::from_secs(status.certificate_expiry_s));
        if let Some(warning) = expiry.and_then(format_expiry_warning) {
            write!(formatter, ", {warning}")?;
        }
        status.disk_error.iter().try_for_each(|error| write!(formatter, ", disk error: {error}"))
    }
}

impl fmt::Display for ClusterStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} shards: {} under-replicated, {} unavailable",
            self.shard_count, self.under_replicated_shards, self.unavailable_shards
        )?;
        write!(formatter, "map version {}", self.map_version)?;
        if let Some(leader) = &self.controller {
            let voters = format_nodes(&leader.voters);
            write!(formatter, "; the controller runs on {voters}, and node {} leads", leader.id)?;
        }
        writeln!(formatter)?;
        for reason in self.list_block_reasons() {
            writeln!(formatter, "controller: {reason}")?;
        }
        for ShardChange { shard, leaving, joining } in &self.changes {
            writeln!(formatter, "shard {shard}: node {joining} is replacing node {leaving}")?;
        }
        self.nodes.iter().try_for_each(|node| writeln!(formatter, "{node}"))?;
        self.waiting_shards.iter().try_for_each(|group| writeln!(formatter, "{group}"))
    }
}
