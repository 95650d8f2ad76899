//! A seeded model of the nodes, which checks the planner's invariants at every step.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagegate_controller::ControllerOptions;
use pagegate_controller::planner::{
    BlockReason, Health, Planner, choose_initial_voters, choose_voters,
};
use pagegate_protocol::admin::{NodeStatus, ShardCondition};
use pagegate_protocol::{ClusterMap, NodeId, NodeInfo, Replacement, ShardConfig, ShardId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub type EditStatus = fn(NodeId, &mut NodeStatus);

pub struct Fleet {
    pub map: ClusterMap,
    pub voters: BTreeSet<NodeId>,
    pub down_ids: BTreeSet<NodeId>,
    /// Changes the status of each node that answers.
    pub edit_status: EditStatus,
    pub block_reasons: Vec<BlockReason>,
    /// Every replacement that was begun.
    pub copies: Vec<Replacement>,
    pub random: StdRng,
    /// The chance that a learner's copy completes within a step. A final merge always does.
    pub copy_probability: f64,
    /// What these nodes have yet to copy of each shard in which they are members.
    pub remaining_work: BTreeMap<NodeId, u32>,
    /// The most changes in which one node has stayed or joined at once.
    pub max_change_count: u32,
    /// The steps since the start. A learner reports less remaining work at each.
    pub step_count: u32,
    pub planner: Planner,
    options: ControllerOptions,
}

pub fn report_remaining_work(status: &mut NodeStatus, shard: ShardId, work: u32) {
    report_condition(status, shard, ShardCondition::CatchingUp(work));
}

pub fn report_condition(status: &mut NodeStatus, shard: ShardId, condition: ShardCondition) {
    status.incomplete_shards.retain(|entry| entry.0 != shard);
    status.incomplete_shards.push((shard, condition));
}

pub fn build_node(id: u32, zone: u32) -> NodeInfo {
    NodeInfo { id: NodeId(id), address: format!("node:{id}"), zone: zone.to_string() }
}

impl Fleet {
    pub fn new(node_count: u32, zone_count: u32, shard_count: u32, seed: u64) -> Self {
        Self::with_options(node_count, zone_count, shard_count, seed, ControllerOptions::default())
    }

    pub fn with_options(
        node_count: u32,
        zone_count: u32,
        shard_count: u32,
        seed: u64,
        options: ControllerOptions,
    ) -> Self {
        let nodes = (0..node_count).map(|id| build_node(id, id % zone_count)).collect();
        let map = ClusterMap::build(nodes, shard_count).unwrap();
        let mut fleet = Self {
            voters: choose_initial_voters(&map),
            map,
            down_ids: BTreeSet::new(),
            edit_status: |_, _| (),
            block_reasons: Vec::new(),
            copies: Vec::new(),
            random: StdRng::seed_from_u64(seed),
            copy_probability: 0.5,
            remaining_work: BTreeMap::new(),
            max_change_count: 0,
            step_count: 0,
            planner: Planner::new(&options),
            options,
        };
        fleet.run_seconds(1);
        fleet
    }

    pub fn get_load(&self, id: NodeId) -> usize {
        self.map.shards.iter().filter(|config| config.members.contains(&id)).count()
    }

    /// Returns the number of ranges of consecutive shards, summed over the nodes.
    pub fn count_ranges(&self) -> usize {
        let count_starts = |pair: &[ShardConfig]| {
            pair[1].members.iter().filter(|id| !pair[0].members.contains(id)).count()
        };
        3 + self.map.shards.windows(2).map(count_starts).sum::<usize>()
    }

    pub fn get_zone(&self, id: NodeId) -> &str {
        &self.map.get_node(id).unwrap().zone
    }

    pub fn run_seconds(&mut self, count: u32) {
        (0..count).for_each(|_| self.run_step());
    }

    /// Runs until the map has not changed for longer than the failure timeout.
    pub fn run_until_stable(&mut self) {
        for _ in 0..100 {
            let version = self.map.version;
            self.run_seconds(35);
            if self.map.version == version {
                return assert!(self.map.shards.iter().all(|config| config.replacement.is_none()));
            }
        }
        panic!("the map keeps changing");
    }

    fn run_step(&mut self) {
        let mut copied = BTreeMap::<NodeId, Vec<(ShardId, u32)>>::new();
        let mut copying = BTreeMap::<NodeId, Vec<ShardId>>::new();
        self.step_count += 1;
        for (shard, config) in self.map.iter_shards().zip(&self.map.shards) {
            let Some(Replacement { leaving, joining, .. }) = config.replacement else { continue };
            if config.iter_nodes().any(|id| id != leaving && self.down_ids.contains(&id)) {
                continue;
            } else if config.is_joint() || self.random.random_bool(self.copy_probability) {
                copied.entry(joining).or_default().push((shard, config.epoch));
            } else {
                copying.entry(joining).or_default().push(shard);
            }
        }
        for id in self.map.nodes.iter().map(|node| node.id) {
            let copied_shards = copied.get(&id).cloned().unwrap_or_default();
            let mut status =
                NodeStatus { map_version: self.map.version, copied_shards, ..Default::default() };
            for shard in copying.remove(&id).unwrap_or_default() {
                report_remaining_work(&mut status, shard, u32::MAX - self.step_count);
            }
            if let Some(work) = self.remaining_work.get(&id) {
                for shard in
                    self.map.iter_shards().filter(|it| self.map.get_members(*it).contains(&id))
                {
                    report_remaining_work(&mut status, shard, *work);
                }
            }
            (self.edit_status)(id, &mut status);
            status.incomplete_shards.sort_by_key(|entry| entry.0);
            self.planner
                .observations
                .record_poll(id, (!self.down_ids.contains(&id)).then_some(status));
        }
        self.planner.observations.advance_time(&self.map, Duration::from_secs(1));
        let plan = self.planner.plan_changes(&self.map, &self.voters);
        self.check_transition(&plan.map, &copied);
        (self.map, self.block_reasons) = (plan.map, plan.block_reasons);

        let previous_voters = self.voters.clone();
        if let Some(leader) = self.voters.difference(&self.down_ids).next() {
            self.voters =
                choose_voters(&self.map, &self.planner.observations, &self.voters, *leader);
        }
        let zones: BTreeSet<_> = self.voters.iter().map(|id| self.get_zone(*id)).collect();
        assert!([3, 5].contains(&self.voters.len()));
        // Two voters come to share a zone only to replace a failed one, for lack of a third zone.
        if zones.len() < self.voters.len() && self.voters != previous_voters {
            let is_up = |id: &NodeId| self.planner.observations.get_health(*id) == Health::Up;
            let ids = self.map.nodes.iter().map(|node| node.id).filter(is_up);
            let active_ids = ids.filter(|id| !self.map.draining_nodes.contains(id));
            assert!(active_ids.map(|id| self.get_zone(id)).collect::<BTreeSet<_>>().len() < 3);
            assert!(!previous_voters.iter().all(is_up));
        }
    }

    fn check_transition(
        &mut self,
        next: &ClusterMap,
        copied: &BTreeMap<NodeId, Vec<(ShardId, u32)>>,
    ) {
        self.map.check_successor(next).unwrap();
        let mut change_counts = BTreeMap::<NodeId, u32>::new();
        for shard in next.iter_shards() {
            let (old, new) = (self.map.get_config(shard), next.get_config(shard));
            if new.replacement.is_some() {
                let members = new.get_final_members();
                members.into_iter().for_each(|id| *change_counts.entry(id).or_default() += 1);
            }
            if new == old {
                continue;
            }
            assert_eq!(new.epoch, old.epoch + 1);
            for members in [new.members, new.get_final_members()] {
                assert_eq!(BTreeSet::from(members.map(|id| self.get_zone(id))).len(), 3);
            }
            if new.members != old.members || new.is_joint() {
                assert_eq!(old.is_joint(), !new.is_joint());
                assert!(copied[&old.replacement.unwrap().joining].contains(&(shard, old.epoch)));
            }
            if let Some(replacement @ Replacement { leaving, joining, .. }) = new.replacement {
                assert!(new.iter_nodes().all(|id| id == leaving || !self.down_ids.contains(&id)));
                if !new.is_joint() {
                    let get_health = |id| self.planner.observations.get_health(id);
                    let must_move = get_health(leaving) == Health::Dead
                        || next.draining_nodes.contains(&leaving);
                    let health = get_health(joining);
                    assert!(
                        health == Health::Up || health == Health::Lagging && must_move,
                        "{health}"
                    );
                    assert!(!next.draining_nodes.contains(&joining));
                    self.copies.push(replacement);
                }
            }
        }
        self.max_change_count = change_counts.into_values().fold(self.max_change_count, u32::max);
        assert!(self.max_change_count <= self.options.max_changes_per_node.map_or(64, u32::from));
    }
}
