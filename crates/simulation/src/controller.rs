//! One history of cluster maps, which reaches the nodes late and in any order.
//!
//! Safety may not depend on the planner, so the random controller of this file begins and aborts any
//! replacement. It completes one by the production rule, on a status of any age. Under load,
//! [`leader`] runs the production planner instead.

mod leader;

use std::sync::Arc;

use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, MapError, NodeId, Replacement, ShardId};
use pagegate_replication::instrumentation::count_branch;

pub(crate) use self::leader::Leader;
use crate::Simulation;
use crate::random::Distributions;

/// A kind of step of the random controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControllerAction {
    Begin,
    /// Reads the status of a joining node, for a later `Advance`.
    Poll,
    Advance,
    Abort,
    Publish,
}

impl ControllerAction {
    /// Every action, with its typical weight.
    pub(crate) const WEIGHTS: [(Self, u32); 5] = [
        (Self::Begin, 6),
        (Self::Poll, 12),
        (Self::Advance, 12),
        (Self::Abort, 1),
        (Self::Publish, 3),
    ];
}

impl Simulation {
    /// Returns the newest map, which the nodes may not have received.
    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    fn change_map(&mut self, change: impl FnOnce(&mut ClusterMap) -> Result<(), MapError>) {
        change(Arc::make_mut(&mut self.map)).expect("the change is valid");
        let ClusterMap { version, shards, .. } = &*self.map;
        self.write_trace(format_args!("map {version}: {shards:?}"));
    }

    /// Gives the newest map to those of `nodes` that are running and not paused.
    pub fn publish_map(&mut self, nodes: &[usize]) {
        for &node in nodes {
            let map = self.map.clone();
            if self.find_pause(crate::Endpoint::Node(node)).is_none() {
                self.update_node(node, |core, _| {
                    core.install_map(map).expect("the maps form one history")
                });
            }
        }
    }

    /// Changes the map, and adds `joining` to the cluster if it is new.
    pub fn begin_replacement(&mut self, shard: ShardId, leaving: usize, joining: usize) {
        count_branch("controller: replacement begun");
        let (leaving, info) = (NodeId(leaving as u32), self.profile.build_node_info(joining));
        self.change_map(|map| {
            if map.get_node(info.id).is_none() {
                map.add_node(info.clone())?;
            }
            map.begin_replacement(shard, leaving, info.id)
        });
    }

    pub fn abort_replacement(&mut self, shard: ShardId) {
        count_branch("controller: replacement aborted");
        self.change_map(|map| map.abort_replacement(shard, map.get_config(shard).epoch));
    }

    /// Replaces the newest map with one that the production planner derived from it.
    pub fn commit_map(&mut self, next: ClusterMap) {
        self.change_map(|map| map.check_successor(&next).map(|()| *map = next));
    }

    /// Ends the learner and joint epochs that `status` of `node` allows. Returns whether there were
    /// any.
    pub fn advance_reported_replacements(&mut self, node: usize, status: &NodeStatus) -> bool {
        let ready = self.map.list_ready_replacements(NodeId(node as u32), status);
        for &(shard, epoch) in &ready {
            count_branch(match self.map.get_config(shard).is_joint() {
                true => "controller: replacement completed",
                false => "controller: joint epoch begun",
            });
            self.change_map(|map| map.advance_replacement(shard, epoch));
        }
        !ready.is_empty()
    }

    /// Ends the learner and joint epochs that the current status of `node` allows.
    pub fn advance_replacements(&mut self, node: usize) -> bool {
        let status = self.get_status(node).unwrap_or_default();
        self.advance_reported_replacements(node, &status)
    }

    /// Publishes the newest map to `joining` alone, and ends that epoch once its copy is complete.
    pub fn finish_epoch(&mut self, joining: usize) {
        self.publish_map(&[joining]);
        self.wait_until("the copy is complete", |simulation| {
            simulation.advance_replacements(joining)
        });
    }

    /// Replaces `leaving` in `shard` from start to end, and publishes each map to `joining` alone.
    pub fn replace_member(&mut self, shard: ShardId, leaving: usize, joining: usize) {
        self.begin_replacement(shard, leaving, joining);
        self.finish_epoch(joining);
        self.finish_epoch(joining);
        self.publish_map(&[joining]);
    }

    /// Completes every replacement in progress. One node receives each map, and spreads it.
    pub(crate) fn finish_replacements(&mut self) {
        self.wait_until("every replacement is complete", |simulation| {
            (0..simulation.nodes.len()).for_each(|node| _ = simulation.advance_replacements(node));
            simulation.publish_map(&[simulation.map.version as usize % simulation.nodes.len()]);
            simulation.map.shards.iter().all(|config| config.replacement.is_none())
        });
    }

    /// Lists the nodes that are not in the configuration of `shard`.
    pub(crate) fn list_outside_nodes(&self, shard: ShardId) -> Vec<usize> {
        let config = self.map.get_config(shard);
        (0..self.nodes.len()).filter(|node| !config.contains(NodeId(*node as u32))).collect()
    }

    pub(crate) fn run_random_controller_action(&mut self) {
        let Some(action) = self.random.draw_weighted(&self.profile.controller_weights) else {
            return;
        };
        let shard = ShardId(self.random.u32(..self.profile.shard_count));
        let (config, version) = (*self.map.get_config(shard), self.map.version);
        match (action, config.replacement) {
            (ControllerAction::Begin, None) => {
                let leaving = self.random.draw_item(&config.members).0 as usize;
                let candidates = self.list_outside_nodes(shard);
                let joining = self.random.draw_item(&candidates);
                self.begin_replacement(shard, leaving, joining);
            }
            (ControllerAction::Poll, Some(Replacement { joining, .. })) => {
                let node = joining.0 as usize;
                self.polled_statuses.extend(self.get_status(node).map(|status| (node, status)));
            }
            (ControllerAction::Advance, _) => {
                for (node, status) in std::mem::take(&mut self.polled_statuses) {
                    self.advance_reported_replacements(node, &status);
                }
            }
            (ControllerAction::Abort, Some(_)) => self.abort_replacement(shard),
            _ => {}
        }
        if self.map.version > version || action == ControllerAction::Publish {
            let probability = self.random.draw_item(&[0.2, 0.5, 1.0]);
            let nodes = (0..self.nodes.len()).filter(|_| self.random.draw_chance(probability));
            let nodes: Vec<_> = nodes.collect();
            self.publish_map(&nodes);
        }
        self.check_copy_counts();
    }

    /// Checks that two current members hold each durable record, apart from damaged or stopped ones.
    fn check_copy_counts(&self) {
        for (database, oracle) in self.oracles.iter().enumerate() {
            let durable = (oracle.get_owner(), oracle.get_durable_head().index);
            let may_hold = |node: &usize| {
                let head = self.get_log(*node, database).map(|log| log.get_head());
                let state = &self.nodes[*node];
                state.is_damaged
                    || !state.is_running()
                    || head.unwrap_or_default().get_rank() >= durable
            };
            let holders: Vec<_> = self.get_members(database).into_iter().filter(may_hold).collect();
            assert!(
                holders.len() >= 2,
                "too few copies: {durable:?} of database {database} is on the members {holders:?}"
            );
        }
    }
}
