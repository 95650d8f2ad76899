//! Chooses which replicas move where: those of dead nodes first, then those of draining nodes, and
//! only then those that even out the load. Of equally good moves it takes one that keeps consecutive
//! shards on the same nodes, so that a host with a range of placement keys sends to few nodes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use pagegate_protocol::{ClusterMap, NodeId, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{BlockReason, Health, Observations, Plan};
use crate::ControllerOptions;

/// The load of a target, and then the number of its shards that are adjacent to the moving one.
type TargetCost = (u32, Reverse<i32>);

#[derive(Default)]
struct Usage {
    /// The replicas that the node has once every change in progress is complete.
    load: u32,
    /// The changes in progress in which the node stays or joins.
    change_count: u32,
}

pub(super) struct Placement<'a> {
    map: ClusterMap,
    observations: &'a Observations,
    changed_shards: BTreeSet<ShardId>,
    max_change_count: u32,
    usages: BTreeMap<NodeId, Usage>,
    /// The nodes that may receive replicas.
    targets: Vec<NodeId>,
    zones: BTreeMap<NodeId, String>,
}

impl<'a> Placement<'a> {
    pub fn new(
        map: ClusterMap,
        observations: &'a Observations,
        changed_shards: BTreeSet<ShardId>,
        options: &ControllerOptions,
    ) -> Self {
        let ids = || map.nodes.iter().map(|node| node.id);
        let is_target = |id: &NodeId| {
            observations.get_health(*id) == Health::Up
                && observations.is_reachable(*id)
                && !observations.disk_space.is_full(*id)
                && !observations.keeps_old_map(*id)
                && !map.draining_nodes.contains(id)
        };
        let mut usages: BTreeMap<_, _> = ids().map(|id| (id, Usage::default())).collect();
        for config in &map.shards {
            for id in config.get_final_members() {
                let usage = usages.entry(id).or_default();
                usage.load += 1;
                usage.change_count += u32::from(config.replacement.is_some());
            }
        }
        Self {
            observations,
            changed_shards,
            max_change_count: options.max_changes_per_node.get(),
            usages,
            targets: ids().filter(is_target).collect(),
            zones: map.nodes.iter().map(|node| (node.id, node.zone.clone())).collect(),
            map,
        }
    }

    pub fn begin_replacements(mut self) -> Plan {
        let (observations, draining_ids) = (self.observations, self.map.draining_nodes.clone());
        let mut block_reasons = Vec::new();
        let is_dead = |id| observations.get_health(id) == Health::Dead;
        let is_draining = |id| draining_ids.contains(&id) && !is_dead(id);
        if !self.drain_nodes(is_dead, true, &mut block_reasons)
            && !self.drain_nodes(is_draining, false, &mut block_reasons)
        {
            while let Some((shard, leaving, joining)) = self.find_rebalancing_move() {
                self.begin_replacement(shard, leaving, joining);
            }
        }
        Plan { map: self.map, block_reasons }
    }

    /// Starts to replace the members for which `must_leave` holds. Returns whether any of them has
    /// started or waits only for a free node, so that work of a lower priority must wait.
    fn drain_nodes(
        &mut self,
        must_leave: impl Fn(NodeId) -> bool,
        is_urgent: bool,
        block_reasons: &mut Vec<BlockReason>,
    ) -> bool {
        let mut has_work = false;
        let [mut no_target_counts, mut unstable_counts, mut no_source_counts] =
            [(); 3].map(|()| BTreeMap::new());
        for shard in self.map.iter_shards() {
            let config = *self.map.get_config(shard);
            let mut leaving_ids =
                config.get_final_members().into_iter().filter(|id| must_leave(*id));
            if !self.is_idle(shard) {
                has_work |= leaving_ids.next().is_some();
                continue;
            }
            // Of several members that must leave, one that can goes first. One that does not answer
            // or is incomplete cannot be a source for the others.
            let rank_member = |id: &NodeId| {
                let lacks_target = self.find_lowest_cost(shard, *id).is_none();
                (!self.has_sources(shard, *id), self.observations.is_reachable(*id), lacks_target)
            };
            let Some(leaving) = leaving_ids.min_by_key(rank_member) else { continue };
            let Some(lowest_cost) = self.find_lowest_cost(shard, leaving) else {
                let counts = match self.has_unstable_target(shard, leaving) {
                    true => &mut unstable_counts,
                    false => &mut no_target_counts,
                };
                *counts.entry(leaving).or_default() += 1;
                continue;
            };
            if !self.has_sources(shard, leaving) {
                *no_source_counts.entry(leaving).or_default() += 1;
                continue;
            }
            has_work = true;
            // A repair takes any free node. Otherwise waiting for the best one saves a second copy.
            let max_cost = (!is_urgent).then_some(lowest_cost);
            if let Some(joining) = self.choose_target(shard, leaving, max_cost) {
                self.begin_replacement(shard, leaving, joining);
            }
        }
        let no_targets = no_target_counts.into_iter();
        block_reasons.extend(
            no_targets.map(|(node, shard_count)| BlockReason::NoTarget { node, shard_count }),
        );
        let unstable = unstable_counts.into_iter();
        block_reasons.extend(
            unstable.map(|(node, shard_count)| BlockReason::UnstableTarget { node, shard_count }),
        );
        let no_sources = no_source_counts.into_iter();
        block_reasons.extend(
            no_sources.map(|(node, shard_count)| BlockReason::NoSource { node, shard_count }),
        );
        has_work
    }

    /// Returns the move between the two nodes whose loads differ most, by at least 2. Each one
    /// lowers the sum of the squared loads, so rebalancing ends.
    fn find_rebalancing_move(&self) -> Option<(ShardId, NodeId, NodeId)> {
        let min_load = self.targets.iter().map(|id| self.get_load(*id)).min()?;
        let mut moves = Vec::new();
        for shard in self.map.iter_shards().filter(|shard| self.is_idle(*shard)) {
            let members = self.map.get_members(shard);
            for leaving in members.into_iter().filter(|id| self.get_load(*id) >= min_load + 2) {
                let is_stable = |id| self.observations.get_health(id) == Health::Up;
                if members.into_iter().all(is_stable)
                    && self.has_sources(shard, leaving)
                    && let Some(cost @ (load, Reverse(gained_count))) =
                        self.find_lowest_cost(shard, leaving)
                    && self.get_load(leaving) >= load + 2
                {
                    let adjacency_gain = gained_count - self.count_adjacent_shards(shard, leaving);
                    let benefit = (self.get_load(leaving) - load, adjacency_gain);
                    moves.push((benefit, cost, shard, leaving));
                }
            }
        }
        // A smaller move could be undone once the nodes of the largest one are free.
        let max_benefit = moves.iter().map(|entry| entry.0).max()?;
        moves.retain(|entry| entry.0 == max_benefit);
        moves.into_iter().find_map(|(_, cost, shard, leaving)| {
            Some((shard, leaving, self.choose_target(shard, leaving, Some(cost))?))
        })
    }

    /// Returns how many of the two shards next to `shard` node `id` has or is joining.
    fn count_adjacent_shards(&self, shard: ShardId, id: NodeId) -> i32 {
        let indexes = [shard.0.wrapping_sub(1), shard.0 + 1].into_iter();
        let configs = indexes.filter_map(|index| self.map.shards.get(index as usize));
        configs.filter(|config| config.get_final_members().contains(&id)).count() as i32
    }

    fn compute_cost(&self, shard: ShardId, target: NodeId) -> TargetCost {
        (self.get_load(target), Reverse(self.count_adjacent_shards(shard, target)))
    }

    fn find_lowest_cost(&self, shard: ShardId, leaving: NodeId) -> Option<TargetCost> {
        let min_load = self.iter_targets(shard, leaving).map(|id| self.get_load(id)).min()?;
        let targets = self.iter_targets(shard, leaving).filter(|id| self.get_load(*id) == min_load);
        targets.map(|id| self.compute_cost(shard, id)).min()
    }

    fn get_load(&self, id: NodeId) -> u32 {
        self.usages[&id].load
    }

    fn is_idle(&self, shard: ShardId) -> bool {
        self.map.get_config(shard).replacement.is_none() && !self.changed_shards.contains(&shard)
    }

    fn iter_staying(
        &self,
        shard: ShardId,
        leaving: NodeId,
    ) -> impl Iterator<Item = NodeId> + use<> {
        self.map.get_members(shard).into_iter().filter(move |id| *id != leaving)
    }

    fn has_sources(&self, shard: ShardId, leaving: NodeId) -> bool {
        self.iter_staying(shard, leaving).all(|id| {
            self.observations.has_complete_replica(id, shard)
                && !self.observations.keeps_old_map(id)
        })
    }

    /// Iterates over the nodes that can replace `leaving` and keep the zones of `shard` distinct.
    fn iter_targets(&self, shard: ShardId, leaving: NodeId) -> impl Iterator<Item = NodeId> {
        self.filter_by_zone(shard, leaving, self.targets.iter().copied())
    }

    fn has_unstable_target(&self, shard: ShardId, leaving: NodeId) -> bool {
        let ids = self.zones.keys().copied().filter(|id| {
            self.observations.get_health(*id) == Health::Unstable
                && !self.map.draining_nodes.contains(id)
        });
        self.filter_by_zone(shard, leaving, ids).next().is_some()
    }

    fn filter_by_zone(
        &self,
        shard: ShardId,
        leaving: NodeId,
        ids: impl Iterator<Item = NodeId>,
    ) -> impl Iterator<Item = NodeId> {
        let zones: Vec<_> = self.iter_staying(shard, leaving).map(|id| &self.zones[&id]).collect();
        ids.filter(move |id| *id != leaving && !zones.contains(&&self.zones[id]))
    }

    /// Returns the free target of the lowest cost, if the staying members are free too. A hash breaks
    /// ties, so that a node's repair has several sources.
    fn choose_target(
        &self,
        shard: ShardId,
        leaving: NodeId,
        max_cost: Option<TargetCost>,
    ) -> Option<NodeId> {
        let is_free = |id: NodeId| self.usages[&id].change_count < self.max_change_count;
        self.iter_staying(shard, leaving).all(is_free).then_some(())?;
        let targets = self.iter_targets(shard, leaving).filter(|id| is_free(*id));
        let hash_node = |id: NodeId| xxh3_64_with_seed(&id.0.to_le_bytes(), shard.0.into());
        let ranked = targets.map(|id| (self.compute_cost(shard, id), hash_node(id), id));
        let (cost, _, id) = ranked.min()?;
        max_cost.is_none_or(|max_cost| cost <= max_cost).then_some(id)
    }

    fn begin_replacement(&mut self, shard: ShardId, leaving: NodeId, joining: NodeId) {
        self.map.begin_replacement(shard, leaving, joining).expect("the target fits the shard");
        for id in self.iter_staying(shard, leaving).chain([joining]) {
            self.usages.entry(id).or_default().change_count += 1;
        }
        self.usages.entry(leaving).or_default().load -= 1;
        self.usages.entry(joining).or_default().load += 1;
    }
}
