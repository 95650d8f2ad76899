//! What the leader knows about the nodes, from its polls.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, NodeId, REPLICA_COUNT, ShardConfig, ShardId};

use super::detector::{FailureDetector, Health};
use super::disk_space::DiskSpace;
use super::lag::LagDetector;
use super::moves::MoveTracker;
use crate::ControllerOptions;

/// A node whose WAL write lasts this long answers its peers no more than a paused one.
const HUNG_DISK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a leader that reaches no majority keeps leading although another voter reaches more
/// nodes. Within it, each voter has noticed which of its peers are silent.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(10);
/// The least time in which a copy is expected to show progress. It exceeds the timeout of a poll.
const MIN_PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// A longer gap between two steps means that the leader was paused and observed nothing.
const MAX_STEP: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Observations {
    pub(super) detector: FailureDetector,
    pub(super) disk_space: DiskSpace,
    pub(super) lag: LagDetector,
    pub(super) moves: MoveTracker,
    /// The answer of each node whose last poll succeeded, unless its disk hangs.
    statuses: BTreeMap<NodeId, NodeStatus>,
    /// The other answers.
    hung_statuses: BTreeMap<NodeId, NodeStatus>,
    /// The nodes that answer the leader, but make no progress with their peers.
    isolated_ids: BTreeSet<NodeId>,
    /// How long the leader has reached no majority.
    minority_duration: Duration,
}

impl Observations {
    pub fn new(options: &ControllerOptions) -> Self {
        let progress_timeout = options.failure_timeout.max(MIN_PROGRESS_TIMEOUT);
        Self {
            detector: FailureDetector::new(options.failure_timeout),
            disk_space: DiskSpace::new(options.failure_timeout),
            lag: LagDetector::new(progress_timeout),
            moves: MoveTracker::new(progress_timeout, options.max_changes_per_node),
            statuses: BTreeMap::new(),
            hung_statuses: BTreeMap::new(),
            isolated_ids: BTreeSet::new(),
            minority_duration: Duration::ZERO,
        }
    }

    /// `status` is `None` if the node did not answer.
    pub fn record_poll(&mut self, id: NodeId, status: Option<NodeStatus>) {
        self.statuses.remove(&id);
        self.hung_statuses.remove(&id);
        match status {
            Some(status) if status.wal_wait < HUNG_DISK_TIMEOUT => self.statuses.insert(id, status),
            Some(status) => self.hung_statuses.insert(id, status),
            None => None,
        };
        let has_working_disk = self.get_status(id).is_some_and(|it| it.disk_error.is_none());
        self.detector.record_poll(id, has_working_disk && !self.isolated_ids.contains(&id));
    }

    /// Accounts for `elapsed`, during which each node's last answer held. `map` is committed. The
    /// caller advances the time at least once a second unless its process is paused.
    pub fn advance_time(&mut self, map: &ClusterMap, elapsed: Duration) {
        let elapsed = elapsed.min(MAX_STEP);
        self.isolated_ids = self.find_isolated_ids(map);
        self.disk_space.advance_time(&self.statuses, elapsed);
        self.lag.advance_time(map, &self.statuses, elapsed);
        let find_answer = |id| self.statuses.get(&id).or_else(|| self.hung_statuses.get(&id));
        let is_source = |id| self.statuses.contains_key(&id) && !self.isolated_ids.contains(&id);
        self.moves.advance_time(map, find_answer, is_source, elapsed);
        if self.is_majority_reachable(map) {
            self.minority_duration = Duration::ZERO;
            self.detector.advance_time(elapsed);
        } else {
            self.minority_duration += elapsed;
            self.detector.reset_downtime();
        }
    }

    /// Returns the members that most of their peers get no reply from. The reports of hosts play no
    /// part: a host cannot move a shard.
    fn find_isolated_ids(&self, map: &ClusterMap) -> BTreeSet<NodeId> {
        let statuses = self.statuses.iter().filter(|(_, status)| !status.is_disk_stalled());
        let silences: BTreeSet<_> = statuses
            .flat_map(|(id, status)| status.silent_peers.iter().map(|(peer, _)| (*peer, *id)))
            .collect();
        let mut peers: BTreeMap<_, _> = silences.iter().map(|it| (it.0, BTreeSet::new())).collect();
        for ShardConfig { members, .. } in &map.shards {
            for id in members {
                if let Some(peers) = peers.get_mut(id) {
                    peers.extend(members.iter().filter(|peer| *peer != id));
                }
            }
        }
        let is_isolated = |(id, peers): &(NodeId, BTreeSet<NodeId>)| {
            2 * peers.iter().filter(|peer| silences.contains(&(*id, **peer))).count() > peers.len()
        };
        peers.into_iter().filter(is_isolated).map(|(id, _)| id).collect()
    }

    pub fn get_health(&self, id: NodeId) -> Health {
        match self.detector.get_health(id) {
            health if health.is_reachable() && self.lag.is_lagging(id) => Health::Lagging,
            health => health,
        }
    }

    pub fn get_status(&self, id: NodeId) -> Option<&NodeStatus> {
        self.statuses.get(&id)
    }

    /// Returns whether the node's last poll succeeded, whatever its disk does.
    pub(super) fn has_answered(&self, id: NodeId) -> bool {
        self.statuses.contains_key(&id) || self.hung_statuses.contains_key(&id)
    }

    pub(super) fn iter_statuses(&self) -> impl Iterator<Item = (NodeId, &NodeStatus)> {
        self.statuses.iter().map(|(id, status)| (*id, status))
    }

    /// Returns whether every node of `map` has been polled at least once.
    pub fn is_complete(&self, map: &ClusterMap) -> bool {
        map.nodes.iter().all(|node| self.detector.has_result(node.id))
    }

    /// Returns whether most nodes answer, or most members of each shard. A silent node does not count
    /// if it is being removed or has no shard: it was lost, or has not been started yet.
    pub(super) fn is_majority_reachable(&self, map: &ClusterMap) -> bool {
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
    pub(super) fn is_reachable(&self, id: NodeId) -> bool {
        self.statuses.contains_key(&id) && !self.isolated_ids.contains(&id)
    }

    pub(super) fn has_complete_replica(&self, id: NodeId, shard: ShardId) -> bool {
        self.get_status(id)
            .filter(|_| self.is_reachable(id))
            .is_some_and(|status| status.map_version > 0 && status.find_condition(shard).is_none())
    }
}
