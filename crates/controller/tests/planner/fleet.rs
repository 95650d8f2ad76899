//! A seeded model of the nodes, which checks the planner's invariants at every step.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagegate_controller::ControllerOptions;
use pagegate_controller::planner::{
    BlockReason, Health, Observations, choose_initial_voters, choose_voters, plan_changes,
};
use pagegate_protocol::admin::NodeStatus;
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
    options: ControllerOptions,
    observations: Observations,
}

pub fn build_node(id: u32, zone: u32) -> NodeInfo {
    NodeInfo { id: NodeId(id), address: format!("node:{id}"), zone: zone.to_string() }
}

impl Fleet {
    pub fn new(node_count: u32, zone_count: u32, shard_count: u32, seed: u64) -> Self {
        let nodes = (0..node_count).map(|id| build_node(id, id % zone_count)).collect();
        let map = ClusterMap::build(nodes, shard_count).unwrap();
        let options = ControllerOptions::default();
        let mut fleet = Self {
            voters: choose_initial_voters(&map),
            map,
            down_ids: BTreeSet::new(),
            edit_status: |_, _| (),
            block_reasons: Vec::new(),
            copies: Vec::new(),
            random: StdRng::seed_from_u64(seed),
            copy_probability: 0.5,
            observations: Observations::new(&options),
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
        for (shard, config) in self.map.iter_shards().zip(&self.map.shards) {
            if let Some(Replacement { leaving, joining, .. }) = config.replacement
                && config.iter_nodes().all(|id| id == leaving || !self.down_ids.contains(&id))
                && (config.is_joint() || self.random.random_bool(self.copy_probability))
            {
                copied.entry(joining).or_default().push((shard, config.epoch));
            }
        }
        for id in self.map.nodes.iter().map(|node| node.id) {
            let copied_shards = copied.get(&id).cloned().unwrap_or_default();
            let mut status =
                NodeStatus { map_version: self.map.version, copied_shards, ..Default::default() };
            (self.edit_status)(id, &mut status);
            self.observations.record_poll(id, (!self.down_ids.contains(&id)).then_some(status));
        }
        self.observations.advance_time(&self.map, Duration::from_secs(1));
        let plan = plan_changes(&self.map, &self.observations, &self.voters, &self.options);
        self.check_transition(&plan.map, &copied);
        (self.map, self.block_reasons) = (plan.map, plan.block_reasons);

        if let Some(leader) = self.voters.difference(&self.down_ids).next() {
            self.voters = choose_voters(&self.map, &self.observations, &self.voters, *leader);
        }
        let zones: BTreeSet<_> = self.voters.iter().map(|id| self.get_zone(*id)).collect();
        assert!(zones.len() == self.voters.len() && [3, 5].contains(&zones.len()));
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
                    assert_eq!(self.observations.get_health(joining), Health::Up);
                    assert!(!next.draining_nodes.contains(&joining));
                    self.copies.push(replacement);
                }
            }
        }
        assert!(
            change_counts.values().all(|count| *count <= self.options.max_changes_per_node.get())
        );
    }
}
