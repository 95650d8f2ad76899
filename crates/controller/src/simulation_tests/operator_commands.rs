//! An operator resets the controller, and adds and removes nodes, while faults last.

use serde::de::DeserializeOwned;

use super::*;
use crate::message::{LeaderStatus, WaitReason};
use crate::raft::recovery::{RESET_DISTANCE, RESET_EPOCH_DISTANCE};

/// Exceeds the delay of every message.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);

impl Disk {
    fn get_state(&self) -> Option<Arc<State>> {
        StateFile::decode(self.state_file.as_ref()?).unwrap().state
    }

    /// Returns the version of the newest map that the disk shows to be committed.
    fn get_committed_version(&self) -> u64 {
        self.get_state().map_or(0, |state| state.machine.map.version).max(self.map.version)
    }
}

impl Cluster {
    fn list_controllers(&self) -> Vec<Arc<Controller>> {
        self.processes.lock().values().map(|running| running.controller.clone()).collect()
    }

    fn list_running_ids(&self) -> Vec<NodeId> {
        self.processes.lock().keys().copied().collect()
    }

    pub(super) fn find_leader(&self) -> Option<LeaderStatus> {
        let controllers = self.list_controllers();
        let statuses = controllers.iter().filter_map(|it| it.leader_status.lock().clone());
        statuses.max_by_key(|status| status.term)
    }

    fn assert_one_history(&self) {
        assert_eq!(self.history.lock().violations, [""; 0]);
    }

    pub(super) async fn send_request<T: DeserializeOwned>(
        &self,
        id: NodeId,
        request: OperatorRequest,
    ) -> Result<T, CallError> {
        decode_response(&self.call_as_operator(id, request).await.expect("the node runs"))
    }

    /// Waits for a leader for whose status and map `condition` holds.
    pub(super) async fn wait_for_leader(
        &self,
        description: &str,
        condition: impl Fn(&LeaderStatus, &ClusterMap) -> bool,
    ) -> LeaderStatus {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            self.assert_one_history();
            match self.find_leader() {
                Some(leader) if condition(&leader, &self.get_disk(leader.id).map) => return leader,
                leader => assert!(Instant::now() < deadline, "expected {description}: {leader:?}"),
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub(super) async fn call_leader<T: DeserializeOwned>(&self, request: OperatorRequest) -> T {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            let leader = self.wait_for_leader("a leader", |_, _| true).await;
            match self.send_request(leader.id, request.clone()).await {
                Ok(response) => return response,
                Err(error) => assert!(Instant::now() < deadline, "{request:?}: {error}"),
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn add_node(self: &Arc<Self>, zone: char) {
        let id = NodeId(self.list_ids().len() as u32);
        let (address, zone) = (format!("node:{id}"), zone.to_string());
        let node: NodeInfo = self.call_leader(OperatorRequest::AddNode { address, zone }).await;
        assert_eq!(node.id, id);
        let empty_disk = self.disks.lock()[0][0].clone();
        self.disks.lock().push(vec![empty_disk]);
        self.start_node(id);
    }

    async fn remove_nodes(&self, ids: &[NodeId]) {
        let request = |id: &NodeId| self.call_leader::<u64>(OperatorRequest::RemoveNode(*id));
        futures_util::future::join_all(ids.iter().map(request)).await;
        self.wait_for_leader("the end of the removal", |leader, map| {
            leader.is_idle && ids.iter().all(|id| map.get_node(*id).is_none())
        })
        .await;
    }

    /// Keeps changing the map for a random time below `max_duration_ms`.
    async fn change_maps(self: &Arc<Self>, max_duration_ms: usize) {
        for _ in 0..self.draw_number(0..max_duration_ms / 200) {
            self.propose_maps();
            sleep(Duration::from_millis(200)).await;
        }
    }

    /// Resets the controller on `id`, naming the stopped nodes as lost. Checks that the new map
    /// descends from the newest committed map of the others. Returns whether it was accepted.
    async fn reset_controller(&self, id: NodeId) -> bool {
        let (running_ids, mut lost_ids) = (self.list_running_ids(), self.list_ids());
        lost_ids.retain(|id| !running_ids.contains(id));
        let versions = running_ids.iter().map(|id| self.get_disk(*id).get_committed_version());
        let held_version = versions.max().unwrap();
        if self.send_request::<()>(id, OperatorRequest::Reset { lost_ids }).await.is_err() {
            return false;
        }
        let mut source = ClusterMap::clone(&self.get_disk(id).map);
        source.version -= RESET_DISTANCE;
        source.shards.iter_mut().for_each(|config| config.epoch -= RESET_EPOCH_DISTANCE);
        let history = self.history.lock();
        let is_successor = |(base_version, map): &(u64, Arc<ClusterMap>)| {
            *base_version >= held_version && **map == source
        };
        assert!(
            *history.maps[&held_version] == source || history.proposals.values().any(is_successor),
            "the reset's map {} does not descend from committed map {held_version}",
            source.version
        );
        true
    }

    /// Forgets the maps and entries that no running node holds. A sole voter has the only copy of
    /// its last ones, on which no other node has acted.
    fn forget_unshared_history(&self) {
        let disks: Vec<_> = self.list_running_ids().iter().map(|id| self.get_disk(*id)).collect();
        let version = disks.iter().map(Disk::get_committed_version).max().unwrap();
        let states = disks.iter().filter_map(Disk::get_state);
        let log_id = states.filter_map(|state| state.get_last_applied()).max();
        let mut history = self.history.lock();
        history.maps.retain(|known, _| *known <= version);
        history.applied_entries.retain(|_, entry| Some(entry.0) <= log_id);
    }
}

pub(super) fn run_seeds(
    zones: &[&str],
    seed_count: u64,
    scenario: impl AsyncFn(&Arc<Cluster>, LeaderStatus),
) {
    for seed in get_seeds(seed_count) {
        println!("seed {seed}");
        let cluster = Cluster::with_zones(seed, zones[seed as usize % zones.len()]);
        build_runtime().block_on(async {
            cluster.wait_for_recovery(seed).await;
            scenario(&cluster, cluster.find_leader().unwrap()).await;
        });
        cluster.assert_one_history();
    }
}

/// Isolates the leader with a proposal, while its successor commits others. Returns a majority of
/// the voters, which it has stopped.
async fn lose_voters_after_an_election(cluster: &Arc<Cluster>, leader_id: NodeId) -> Vec<NodeId> {
    cluster.change_maps(1000).await;
    *cluster.isolated_ids.lock() = [leader_id].into();
    cluster.propose_maps();
    let successor = cluster.wait_for_leader("a successor", |it, _| it.id != leader_id).await;
    cluster.change_maps(1200).await;
    let mut lost_ids = successor.voters.clone();
    lost_ids.retain(|id| *id != leader_id);
    lost_ids.truncate(successor.voters.len() / 2 + 1);
    lost_ids.iter().for_each(|id| cluster.crash_node(*id));
    sleep(DELIVERY_TIMEOUT).await;
    lost_ids
}

#[test]
fn a_voter_restarts_while_a_zone_is_down() {
    run_seeds(&["abcabc"], 6, async |cluster, _| {
        let dead_ids = [NodeId(2), NodeId(5)];
        dead_ids.iter().for_each(|id| cluster.crash_node(*id));
        let has_live_voters = |it: &LeaderStatus, _: &_| {
            it.is_idle && it.voters.len() == 3 && !it.voters.iter().any(|id| dead_ids.contains(id))
        };
        let leader = cluster.wait_for_leader("three live voters", has_live_voters).await;
        for id in leader.voters {
            cluster.crash_node(id);
            cluster.start_node(id);
            sleep(DELIVERY_TIMEOUT * 2).await;
            cluster.wait_for_leader("a leader after the restart", has_live_voters).await;
        }
        dead_ids.iter().for_each(|id| cluster.start_node(*id));
        let has_three_zones =
            |it: &LeaderStatus, _: &_| it.voters.iter().any(|id| dead_ids.contains(id));
        cluster.wait_for_leader("a voter in the third zone", has_three_zones).await;
    });
}

#[test]
fn reset_continues_the_committed_history_and_lets_lost_nodes_be_replaced() {
    let reset_count = Mutex::new(0);
    run_seeds(&["abcd", "abcab", "abcdef"], 24, async |cluster, leader| {
        let lost_ids = lose_voters_after_an_election(cluster, leader.id).await;
        cluster.isolated_ids.lock().clear();
        let id = *cluster.list_running_ids().choose(&mut *cluster.random.lock()).unwrap();
        *reset_count.lock() += u32::from(cluster.reset_controller(id).await);
        // A sole voter has no follower whose replies confirm its leadership.
        sleep(DELIVERY_TIMEOUT).await;
        for zone in ['x', 'y', 'z'] {
            cluster.add_node(zone).await;
        }
        cluster.call_leader::<u64>(OperatorRequest::RemoveNode(lost_ids[0])).await;
        cluster.wait_for_leader("new voters", |leader, _| leader.voters.len() >= 3).await;
    });
    assert!(*reset_count.lock() > 0);
}

/// A slow report can have a map that the group committed after its voters had reported.
#[test]
fn reset_is_refused_while_the_voters_commit_maps() {
    run_seeds(&["abcd", "abcdef"], 12, async |cluster, leader| {
        cluster.has_slow_messages.store(true, Relaxed);
        for _ in 0..20 {
            cluster.propose_maps();
            assert!(!cluster.reset_controller(leader.id).await, "a working group was reset");
        }
    });
}

#[test]
fn voters_with_empty_disks_do_not_commit_a_proposal_that_another_map_replaced() {
    run_seeds(&["abcab"], 12, async |cluster, leader| {
        let lost_ids = lose_voters_after_an_election(cluster, leader.id).await;
        cluster.forget_unshared_history();
        cluster.isolated_ids.lock().clear();
        for id in lost_ids {
            cluster.disks.lock()[id.0 as usize].truncate(1);
            cluster.start_node(id);
        }
        sleep(3 * DELIVERY_TIMEOUT).await;
        cluster.assert_one_history();
        assert!(cluster.find_leader().is_some() || cluster.reset_controller(leader.id).await);
        cluster.wait_for_leader("an idle leader", |leader, _| leader.is_idle).await;
    });
}

/// Leaves no voter with a state, and resets the controller on node 0.
async fn reset_after_the_loss_of_every_state_file(cluster: &Arc<Cluster>) {
    cluster.propose_maps();
    sleep(DELIVERY_TIMEOUT).await;
    cluster.list_ids().into_iter().for_each(|id| cluster.crash_node(id));
    sleep(DELIVERY_TIMEOUT).await;
    cluster.disks.lock().iter_mut().flatten().for_each(|disk| disk.state_file = None);
    cluster.list_ids().into_iter().for_each(|id| cluster.start_node(id));
    assert!(cluster.reset_controller(NodeId(0)).await);
}

#[test]
fn old_copy_of_a_sole_voter_starts_no_second_history() {
    run_seeds(&["abc", "abcab", "abcdef"], 18, async |cluster, _| {
        reset_after_the_loss_of_every_state_file(cluster).await;
        let (id, ids) = (NodeId(0), cluster.list_ids());
        let reset_length = cluster.disks.lock()[0].len();
        let leader = cluster.wait_for_leader("voters", |it, _| it.voters.len() > 1).await;
        // Some nodes miss the following maps, and are all that the old copy hears at first.
        let mut stale_ids = ids.clone();
        stale_ids.retain(|id| !leader.voters.contains(id));
        *cluster.isolated_ids.lock() = stale_ids.iter().copied().collect();
        cluster.change_maps(3000).await;
        cluster.crash_node(id);
        sleep(DELIVERY_TIMEOUT).await;
        cluster.forget_unshared_history();
        cluster.disks.lock()[0].truncate(reset_length + cluster.draw_number(0..8));
        cluster.isolated_ids.lock().insert(id);
        cluster.start_node(id);
        cluster.change_maps(20_000).await;
        cluster.isolated_ids.lock().clear();
        cluster.change_maps(5000).await;
        cluster.wait_for_leader("an idle leader", |leader, _| leader.is_idle).await;
    });
}

#[test]
fn restarted_sole_voter_waits_for_lost_nodes_until_it_is_declared_intact() {
    run_seeds(&["abcd"], 1, async |cluster, _| {
        let (id, lost_ids) = (NodeId(2), [NodeId(0), NodeId(1)]);
        lost_ids.iter().for_each(|id| cluster.crash_node(*id));
        assert!(cluster.reset_controller(id).await);
        sleep(DELIVERY_TIMEOUT).await;
        cluster.crash_node(id);
        cluster.start_node(id);
        sleep(DELIVERY_TIMEOUT).await;
        let controller = cluster.processes.lock()[&id].controller.clone();
        let phase = controller.phase.lock().clone();
        // During an attempt, the reason also lists the node whose reply is in flight.
        assert!(
            matches!(&phase, Phase::Recovering(WaitReason::Peers(ids)) if ids.starts_with(&lost_ids)),
            "{phase:?}"
        );
        controller.declare_intact();
        cluster.add_node('x').await;
    });
}

#[test]
fn nodes_of_a_lost_zone_are_removed_although_they_are_half_of_all() {
    run_seeds(&["abca"], 3, async |cluster, _| {
        let lost_ids = [NodeId(0), NodeId(3)];
        lost_ids.iter().for_each(|id| cluster.crash_node(*id));
        cluster.add_node('d').await;
        cluster.remove_nodes(&lost_ids).await;
    });
}

#[test]
fn all_voters_are_removed_at_once() {
    run_seeds(&["abc"], 6, async |cluster, leader| {
        for zone in ['a', 'b', 'c'] {
            cluster.add_node(zone).await;
        }
        cluster.wait_for_leader("an idle leader", |leader, _| leader.is_idle).await;
        cluster.remove_nodes(&leader.voters).await;
    });
}

#[test]
fn leader_that_reaches_only_one_voter_is_replaced() {
    run_seeds(&["abcd"], 6, async |cluster, leader| {
        let voter = *leader.voters.iter().find(|id| **id != leader.id).unwrap();
        let peers = cluster.list_ids().into_iter().filter(|id| ![leader.id, voter].contains(id));
        *cluster.cut_links.lock() = peers.map(|peer| (leader.id, peer)).collect();
        cluster
            .wait_for_leader("no shard on the isolated node", |_, map| {
                map.shards.iter().all(|config| !config.contains(leader.id))
            })
            .await;
    });
}

#[test]
fn sole_voter_stops_leading_once_a_node_serves_a_map_that_its_log_lacks() {
    run_seeds(&["abcd"], 1, async |cluster, _| {
        [NodeId(0), NodeId(1)].iter().for_each(|id| cluster.crash_node(*id));
        assert!(cluster.reset_controller(NodeId(2)).await);
        cluster.wait_for_leader("an idle leader", |leader, _| leader.is_idle).await;
        let map = cluster.get_disk(NodeId(2)).map;
        let newer_map = ClusterMap { version: map.version + 5, ..ClusterMap::clone(&map) };
        let process = cluster.processes.lock()[&NodeId(3)].process.clone();
        process.install_map(newer_map.into());
        sleep(DELIVERY_TIMEOUT).await;
        assert_eq!(cluster.find_leader(), None);
        assert!(cluster.reset_controller(NodeId(2)).await);
        cluster.add_node('x').await;
    });
}
