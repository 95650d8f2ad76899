//! Runs the production planner as the controller's leader does, in the ticks of one node.
//!
//! Raft is reduced to its effect: one history of maps, and a new leader without observations once the
//! last has lost its majority. A poll takes the time of the links and of the polled node's CPU.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagegate_controller::ControllerOptions;
use pagegate_controller::planner::{BlockReason, Health, POLL_INTERVAL, Planner};
use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, NodeId};

use crate::{Endpoint, Simulation};

const ELECTION_TIMEOUT: Duration = Duration::from_millis(1200);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);

struct Poll {
    start: Duration,
    earliest_answer: Duration,
    map: Arc<ClusterMap>,
}

pub(crate) struct Leader {
    node: usize,
    options: ControllerOptions,
    planner: Planner,
    polls: BTreeMap<usize, Poll>,
    last_step: Duration,
    /// The time and the map version of the last poll of all nodes.
    last_round: (Duration, u64),
    block_reasons: Vec<BlockReason>,
}

impl Leader {
    fn new(node: usize, options: ControllerOptions, now: Duration) -> Self {
        let (planner, (polls, last_round, block_reasons)) =
            (Planner::new(&options), Default::default());
        Self { node, options, planner, polls, last_step: now, last_round, block_reasons }
    }
}

impl Simulation {
    /// Lets the planner change the map from now on, with `node` as the first leader.
    pub fn start_planner(&mut self, node: usize, options: ControllerOptions) {
        assert!(self.profile.costs.is_some(), "the planner needs a cost model");
        self.leader = Some(Leader::new(node, options, self.now));
    }

    fn get_leader(&self) -> &Leader {
        self.leader.as_ref().expect("the planner has been started")
    }

    pub fn get_health(&self, node: usize) -> Health {
        self.get_leader().planner.observations.get_health(NodeId(node as u32))
    }

    pub fn get_block_reasons(&self) -> &[BlockReason] {
        &self.get_leader().block_reasons
    }

    /// Adds a spare node to the cluster.
    pub fn add_node(&mut self, node: usize) {
        let info = self.profile.build_node_info(node);
        self.change_map(|map| map.add_node(info));
    }

    /// Makes the planner empty `node`. It stays in the map, as a voter does.
    pub fn drain_node(&mut self, node: usize) {
        self.change_map(|map| map.set_draining(NodeId(node as u32), true));
    }

    /// Returns the number of shards that have `node` as a member.
    pub fn count_replicas(&self, node: usize) -> usize {
        self.map.shards.iter().filter(|it| it.members.contains(&NodeId(node as u32))).count()
    }

    fn can_answer(&self, client: usize, node: usize) -> bool {
        let [client_end, node_end] = [client, node].map(Endpoint::Node);
        client == node
            || self.nodes[node].is_running()
                && self.find_pause(node_end).is_none()
                && !self.is_link_cut(client_end, node_end)
                && !self.is_link_cut(node_end, client_end)
    }

    /// Runs a step if `node` leads, or is elected now.
    pub(crate) fn tick_leader(&mut self, node: usize) {
        let Some(leader) = &self.leader else { return };
        let ids = || self.map.nodes.iter().map(|info| info.id.0 as usize);
        if leader.node != node && self.now < leader.last_step + ELECTION_TIMEOUT
            || !self.nodes[node].is_running()
            || !ids().any(|id| id == node)
            || 2 * ids().filter(|id| self.can_answer(node, *id)).count() <= ids().count()
        {
            return;
        }
        let mut leader = self.leader.take().expect("found above");
        if self.now >= leader.last_step + ELECTION_TIMEOUT {
            self.write_trace(format_args!("node {node} leads the controller"));
            leader = Leader::new(node, leader.options, self.now);
        }
        let previous_step = std::mem::replace(&mut leader.last_step, self.now);
        leader.polls.retain(|polled, poll| {
            let result = self.complete_poll(node, *polled, poll);
            let id = NodeId(*polled as u32);
            result.map(|status| leader.planner.observations.record_poll(id, status)).is_none()
        });
        // The next map waits for a tick, as it would for its commit.
        self.start_polls(&mut leader);
        leader.planner.observations.advance_time(&self.map, self.now - previous_step);
        let plan = leader.planner.plan_changes(&self.map, &self.map.draining_nodes);
        if plan.map.version > self.map.version {
            self.commit_map(plan.map);
        }
        leader.block_reasons = plan.block_reasons;
        self.leader = Some(leader);
    }

    /// Returns the result of `poll`, unless it is still in progress.
    fn complete_poll(
        &mut self,
        leader: usize,
        node: usize,
        poll: &Poll,
    ) -> Option<Option<NodeStatus>> {
        let is_refused = !self.nodes[node].keeps_connection(self.nodes[node].start_count);
        if is_refused || self.now >= poll.start + POLL_TIMEOUT {
            return Some(None);
        } else if self.now < poll.earliest_answer || !self.can_answer(leader, node) {
            return None;
        }
        self.update_node(node, |core, _| {
            core.install_map(poll.map.clone()).expect("the maps form one history")
        });
        let wal_wait = self.get_wal_wait(node);
        Some(self.get_status(node).map(|status| NodeStatus { wal_wait, ..status }))
    }

    /// Polls the joining nodes, and all nodes in each `POLL_INTERVAL` and after each change of the map.
    fn start_polls(&mut self, leader: &mut Leader) {
        let (map, (round_start, version)) = (self.map.clone(), leader.last_round);
        let ids: Vec<_> = if map.version > version || self.now >= round_start + POLL_INTERVAL {
            leader.last_round = (self.now, map.version);
            map.nodes.iter().map(|info| info.id).collect()
        } else {
            map.shards.iter().filter_map(|config| Some(config.replacement?.joining)).collect()
        };
        for node in ids.into_iter().map(|id| id.0 as usize) {
            let earliest_answer =
                self.get_idle_time(Endpoint::Node(node)) + 2 * self.profile.network.min_delay;
            leader.polls.entry(node).or_insert(Poll {
                start: self.now,
                earliest_answer,
                map: map.clone(),
            });
        }
    }
}
