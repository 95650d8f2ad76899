//! Decides the next map and the next voters from what the leader has observed. It performs no I/O
//! and reads no clock. A wrong observation can cost a needless copy, but never a commit.

mod detector;
mod disk_space;
mod placement;
mod voter_choice;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, NodeId, REPLICA_COUNT, Replacement, ShardConfig, ShardId};
use serde::{Deserialize, Serialize};

pub use self::detector::{FailureDetector, Health};
use self::disk_space::DiskSpace;
use self::placement::Placement;
pub use self::voter_choice::{choose_initial_voters, choose_voters};
use crate::ControllerOptions;

/// A node whose WAL write lasts this long answers its peers no more than a paused one.
const HUNG_DISK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a learner's WAL write may last before its moves are aborted. One copy is one write, and
/// this is the time of the largest database at 9 MiB/s.
const COPY_WRITE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a joining node may get no reply from a staying member that answers the leader. It
/// exceeds the timeout of a poll, so that a paused member does not count against the joining node.
const JOIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a leader that reaches no majority keeps leading although another voter reaches more
/// nodes. Within it, each voter has noticed which of its peers are silent.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(10);

/// What the leader knows about the nodes.
#[derive(Clone, Debug)]
pub struct Observations {
    detector: FailureDetector,
    disk_space: DiskSpace,
    /// The answer of each node whose last poll succeeded.
    statuses: BTreeMap<NodeId, NodeStatus>,
    /// The nodes that answer the leader, but make no progress with their peers.
    isolated_ids: BTreeSet<NodeId>,
    /// The nodes whose WAL write has lasted between `HUNG_DISK_TIMEOUT` and `COPY_WRITE_TIMEOUT`.
    writing_ids: BTreeSet<NodeId>,
    /// The version of each node that takes writes and has an old map, and how long it has kept that.
    old_maps: BTreeMap<NodeId, (u64, Duration)>,
    /// How long the leader has reached no majority.
    minority_duration: Duration,
}

impl Observations {
    pub fn new(options: &ControllerOptions) -> Self {
        Self {
            detector: FailureDetector::new(options.failure_timeout),
            disk_space: DiskSpace::new(options.failure_timeout),
            statuses: BTreeMap::new(),
            isolated_ids: BTreeSet::new(),
            writing_ids: BTreeSet::new(),
            old_maps: BTreeMap::new(),
            minority_duration: Duration::ZERO,
        }
    }

    /// `status` is `None` if the node did not answer.
    pub fn record_poll(&mut self, id: NodeId, status: Option<NodeStatus>) {
        let wal_wait = status.as_ref().map_or(Duration::ZERO, |status| status.wal_wait);
        match (HUNG_DISK_TIMEOUT..COPY_WRITE_TIMEOUT).contains(&wal_wait) {
            true => self.writing_ids.insert(id),
            false => self.writing_ids.remove(&id),
        };
        let status = status.filter(|_| wal_wait < HUNG_DISK_TIMEOUT);
        let has_working_disk = status.as_ref().is_some_and(|it| it.disk_error.is_none());
        self.detector.record_poll(id, has_working_disk && !self.isolated_ids.contains(&id));
        match status {
            Some(status) => self.statuses.insert(id, status),
            None => self.statuses.remove(&id),
        };
    }

    pub fn advance_time(&mut self, map: &ClusterMap, elapsed: Duration) {
        self.isolated_ids = self.find_isolated_ids(map);
        // A node with a full WAL defers maps until its checkpoint.
        let statuses = self.statuses.iter();
        let old_maps = statuses
            .filter(|(_, status)| status.map_version < map.version && !status.is_refusing_writes)
            .map(|(id, status)| {
                let previous = self.old_maps.get(id).filter(|it| it.0 == status.map_version);
                (*id, (status.map_version, previous.map_or(Duration::ZERO, |it| it.1 + elapsed)))
            });
        self.old_maps = old_maps.collect();
        self.disk_space.advance_time(&self.statuses, elapsed);
        if self.is_majority_reachable(map) {
            self.minority_duration = Duration::ZERO;
            self.detector.advance_time(elapsed);
        } else {
            self.minority_duration += elapsed;
            self.detector.reset_downtime();
        }
    }

    /// Returns the nodes that most of their peers get no reply from, and the joining nodes that get
    /// none from a staying member. The reports of hosts play no part: a host cannot move a shard.
    fn find_isolated_ids(&self, map: &ClusterMap) -> BTreeSet<NodeId> {
        let mut isolated_ids = BTreeSet::new();
        if self.statuses.values().all(|status| status.silent_peers.is_empty()) {
            return isolated_ids;
        }
        let find_silence = |id: NodeId, peer: NodeId| {
            let status = self.statuses.get(&id).filter(|status| !status.is_disk_stalled())?;
            status.silent_peers.iter().find(|entry| entry.0 == peer).map(|entry| entry.1)
        };
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for config in &map.shards {
            for id in config.members {
                peers.entry(id).or_default().extend(config.members.iter().filter(|it| **it != id));
            }
            if let Some(Replacement { joining, .. }) = config.replacement {
                let is_cut_from = |id: NodeId| {
                    self.statuses.contains_key(&id)
                        && find_silence(joining, id) >= Some(JOIN_SILENCE_TIMEOUT)
                };
                isolated_ids.extend(
                    config.get_final_members().into_iter().any(is_cut_from).then_some(joining),
                );
            }
        }
        let is_isolated = |(id, peers): &(NodeId, BTreeSet<NodeId>)| {
            2 * peers.iter().filter(|peer| find_silence(**peer, *id).is_some()).count()
                > peers.len()
        };
        isolated_ids.extend(peers.into_iter().filter(is_isolated).map(|(id, _)| id));
        isolated_ids
    }

    pub fn get_health(&self, id: NodeId) -> Health {
        self.detector.get_health(id)
    }

    pub fn get_status(&self, id: NodeId) -> Option<&NodeStatus> {
        self.statuses.get(&id)
    }

    /// Returns whether every node of `map` has been polled at least once.
    pub fn is_complete(&self, map: &ClusterMap) -> bool {
        map.nodes.iter().all(|node| self.detector.has_result(node.id))
    }

    /// Returns whether most nodes answer, or most members of each shard. A silent node does not count
    /// if it is being removed or has no shard: it was lost, or has not been started yet.
    fn is_majority_reachable(&self, map: &ClusterMap) -> bool {
        let is_answering = |id: &NodeId| self.statuses.contains_key(id);
        let members = map.shards.iter().flat_map(|config| config.members);
        let silent_ids: BTreeSet<_> =
            members.filter(|id| !is_answering(id) && !map.draining_nodes.contains(id)).collect();
        let has_majority = |config: &ShardConfig| {
            2 * config.members.into_iter().filter(is_answering).count() > REPLICA_COUNT
        };
        map.nodes.iter().filter(|node| is_answering(&node.id)).count() > silent_ids.len()
            || map.shards.iter().all(has_majority)
    }

    /// Returns the one of `voters` that reaches the most nodes, if the leader has long reached no
    /// majority and that voter reaches more. Only its peers in shards count, so that the leadership
    /// does not circulate among voters that have not tried to reach the silent nodes.
    pub fn find_better_leader(
        &self,
        map: &ClusterMap,
        voters: &BTreeSet<NodeId>,
    ) -> Option<NodeId> {
        (self.minority_duration >= MINORITY_TIMEOUT).then_some(())?;
        let count_reached_nodes = |voter: &NodeId| {
            let status = self.get_status(*voter).filter(|it| it.find_disk_problem().is_none())?;
            let shards = map.shards.iter().filter(|config| config.members.contains(voter));
            let mut ids: BTreeSet<_> = shards.flat_map(|config| config.members).collect();
            ids.extend(self.statuses.keys());
            ids.retain(|id| status.silent_peers.iter().all(|entry| entry.0 != *id));
            Some((ids.len(), *voter))
        };
        let (node_count, voter) = voters.iter().filter_map(count_reached_nodes).max()?;
        (node_count > self.statuses.len()).then_some(voter)
    }

    /// Returns whether the node answers both the leader and its peers.
    fn is_reachable(&self, id: NodeId) -> bool {
        self.statuses.contains_key(&id) && !self.isolated_ids.contains(&id)
    }

    /// Returns whether the node refuses or defers the maps, and so cannot learn of a move to it.
    fn keeps_old_map(&self, id: NodeId) -> bool {
        self.old_maps.get(&id).is_some_and(|(_, age)| *age >= JOIN_SILENCE_TIMEOUT)
    }

    fn has_complete_replica(&self, id: NodeId, shard: ShardId) -> bool {
        self.get_status(id)
            .filter(|_| self.is_reachable(id))
            .is_some_and(|status| status.map_version > 0 && status.find_condition(shard).is_none())
    }
}

/// Why something that should happen does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockReason {
    MajorityUnreachable,
    /// No node can take over these replicas of `node`.
    NoTarget {
        node: NodeId,
        shard_count: u32,
    },
    /// A node could take over these replicas of `node`, but it was down a moment ago.
    UnstableTarget {
        node: NodeId,
        shard_count: u32,
    },
    /// These replicas of `node` cannot be copied, because another member is down or incomplete.
    NoSource {
        node: NodeId,
        shard_count: u32,
    },
}

impl fmt::Display for BlockReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::MajorityUnreachable => formatter
                .write_str("the leader reaches no majority of the nodes, so it changes nothing"),
            Self::NoTarget { node, shard_count } => write!(
                formatter,
                "node {node} cannot be replaced in {shard_count} shards: no other node is up in a \
                 zone that they do not use, or it lacks disk space; run `pagegate cluster add-node`"
            ),
            Self::UnstableTarget { node, shard_count } => write!(
                formatter,
                "node {node} will be replaced in {shard_count} shards once an unstable node has \
                 stayed up for long enough"
            ),
            Self::NoSource { node, shard_count } => write!(
                formatter,
                "node {node} cannot be replaced in {shard_count} shards until their other members \
                 are up and complete"
            ),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Plan {
    /// Has the version of the current map if there is nothing to change.
    pub map: ClusterMap,
    pub block_reasons: Vec<BlockReason>,
}

/// Returns the map that follows `map`. `raft_members` stay in it.
pub fn plan_changes(
    map: &ClusterMap,
    observations: &Observations,
    raft_members: &BTreeSet<NodeId>,
    options: &ControllerOptions,
) -> Plan {
    let mut next = map.clone();
    // A shard changes at most once in a plan, so that its members see each epoch.
    let mut changed_shards = BTreeSet::new();
    for (id, status) in &observations.statuses {
        for (shard, epoch) in map.list_ready_replacements(*id, status) {
            if can_advance(map.get_config(shard), observations) && changed_shards.insert(shard) {
                next.advance_replacement(shard, epoch).expect("the replacement is in progress");
            }
        }
    }
    if !observations.is_complete(map) {
        return Plan { map: next, block_reasons: Vec::new() };
    } else if !observations.is_majority_reachable(map) {
        return Plan { map: next, block_reasons: vec![BlockReason::MajorityUnreachable] };
    }
    for (shard, config) in map.iter_shards().zip(&map.shards) {
        if config.replacement.is_some_and(|it| must_abort(map, observations, shard, it))
            && changed_shards.insert(shard)
        {
            next.abort_replacement(shard, config.epoch).expect("the replacement is in progress");
        }
    }
    for id in map.draining_nodes.difference(raft_members) {
        if is_removal_safe(map, observations, *id) {
            next.remove_node(*id).expect("the node is in no shard");
        }
    }
    Placement::new(next, observations, changed_shards, options).begin_replacements()
}

/// A joint epoch can end only with both staying members, so it does not begin without them.
fn can_advance(config: &ShardConfig, observations: &Observations) -> bool {
    config.is_joint() || config.get_final_members().iter().all(|id| observations.is_reachable(*id))
}

/// No commit waits for an abort, because both epochs of a replacement survive any one fault. It
/// frees the shard for another change, and ends a joint epoch before a second fault.
fn must_abort(
    map: &ClusterMap,
    observations: &Observations,
    shard: ShardId,
    Replacement { leaving, joining, .. }: Replacement,
) -> bool {
    let config = map.get_config(shard);
    let is_reachable = |id| observations.is_reachable(id);
    let is_dead = |id| observations.get_health(id) == Health::Dead;
    // A learner continues its copy from the other members while a staying one restarts.
    let is_blocked_by =
        |id| !is_reachable(id) && (is_dead(id) || config.is_joint() && is_reachable(leaving));
    // One large copy is one long WAL write, which an abort would only make the learner repeat.
    let is_writing_copy = !config.is_joint() && observations.writing_ids.contains(&joining);
    (!is_reachable(joining) || is_dead(joining)) && !is_writing_copy
        || !config.is_joint() && observations.disk_space.is_full(joining)
        || map.draining_nodes.contains(&joining)
        || observations.keeps_old_map(joining)
        || config.members.into_iter().filter(|id| *id != leaving).any(is_blocked_by)
}

/// A member that has not adopted the last change would wait for `id` after a restart. The node
/// itself keeps the logs of a shard that it left until all of the new members are complete. If it
/// cannot reach them, it may keep an old map, and the leader's view of every shard replaces its own.
fn is_removal_safe(map: &ClusterMap, observations: &Observations, id: NodeId) -> bool {
    let is_current = |id| {
        !observations.get_health(id).is_reachable()
            || observations.get_status(id).is_some_and(|status| status.map_version >= map.version)
    };
    let is_complete = |shard| {
        map.get_members(shard).into_iter().all(|member| {
            observations.get_status(member).is_some_and(|it| it.map_version >= map.version)
                && observations.has_complete_replica(member, shard)
        })
    };
    let has_shard = |id| map.shards.iter().any(|config| config.contains(id));
    !has_shard(id)
        && map.nodes.iter().all(|node| is_current(node.id) || !has_shard(node.id))
        && (is_current(id)
            && observations.get_status(id).is_none_or(|status| status.retired_shard_count == 0)
            || map.iter_shards().all(is_complete))
}

/// Returns why draining `id` could not finish, given the nodes that the leader considers dead.
pub fn check_removal(map: &ClusterMap, id: NodeId, dead_ids: &[NodeId]) -> Result<(), String> {
    let count_zones = |excluded_ids: &[NodeId]| {
        let remaining = map.nodes.iter().filter(|node| {
            node.id != id
                && !map.draining_nodes.contains(&node.id)
                && !excluded_ids.contains(&node.id)
        });
        remaining.map(|node| &node.zone).collect::<BTreeSet<_>>().len()
    };
    let has_shards = map.shards.iter().any(|config| config.contains(id));
    let (zone_count, kind) = match count_zones(&[]) {
        REPLICA_COUNT.. if has_shards => (count_zones(dead_ids), "live"),
        zone_count => (zone_count, "active"),
    };
    if zone_count >= REPLICA_COUNT {
        return Ok(());
    }
    Err(format!(
        "without node {id}, the {kind} nodes are in {zone_count} zones, but each shard needs \
         {REPLICA_COUNT}; add a node first"
    ))
}
