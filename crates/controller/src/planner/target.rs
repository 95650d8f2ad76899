//! Computes where every replica should be, in about `replicas * log(nodes)` steps.
//!
//! 1. Each node gets a *quota*: the loads as even as zones and roles allow.
//! 2. Leaving nodes give all of their replicas, and others what exceeds their quota. Both give
//!    consecutive shards to one receiver, so that a host with a range of keys sends to few nodes.
//! 3. Single replicas move where zones have kept a quota from being reached.
//!
//! A replica that may stay moves only to a node whose load is lower by at least 2. That lowers the sum
//! of the squared loads, so rebalancing ends.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use pagegate_protocol::{ClusterMap, DEFAULT_RANGES_PER_NODE, NodeId, REPLICA_COUNT, ShardId};

use super::receivers::{Receiver, Receivers};
use super::roles::{MoveReason, Role, Roles};

#[derive(Clone, Debug)]
pub(super) struct TargetPlacement {
    pub roles: Roles,
    /// By shard, in no order.
    members: Vec<[NodeId; REPLICA_COUNT]>,
    /// Whether no move was in progress when it was computed. A joining node gives nothing away.
    is_final: bool,
}

impl TargetPlacement {
    /// Takes the moves in progress in `map` as complete.
    pub fn compute(map: &ClusterMap, roles: Roles) -> Self {
        let mut layout = Layout::new(map, &roles);
        layout.assign_quotas();
        layout.empty_leaving_nodes();
        layout.give_surplus_ranges();
        layout.level_loads();
        let members = layout.members.iter().map(|members| members.map(|node| map.nodes[node].id));
        let is_final = map.shards.iter().all(|config| config.replacement.is_none());
        Self { members: members.collect(), is_final, roles }
    }

    pub fn applies_to(&self, map: &ClusterMap, roles: &Roles) -> bool {
        self.roles == *roles
            && (self.is_final || map.shards.iter().any(|config| config.replacement.is_some()))
    }

    pub fn get_members(&self, shard: ShardId) -> [NodeId; REPLICA_COUNT] {
        self.members[shard.0 as usize]
    }
}

struct NodeState {
    role: Role,
    zone: usize,
    load: u32,
    quota: u32,
}

/// A placement under construction. Nodes, zones and shards are indexes.
struct Layout<'a> {
    map: &'a ClusterMap,
    roles: &'a Roles,
    nodes: Vec<NodeState>,
    zone_count: usize,
    members: Vec<[usize; REPLICA_COUNT]>,
    receivers: Receivers,
}

impl<'a> Layout<'a> {
    fn new(map: &'a ClusterMap, roles: &'a Roles) -> Self {
        let mut zones = BTreeMap::new();
        let mut nodes = Vec::new();
        for node in &map.nodes {
            let next_zone = zones.len();
            let zone = *zones.entry(&node.zone).or_insert(next_zone);
            nodes.push(NodeState { role: roles.by_node[&node.id], zone, load: 0, quota: 0 });
        }
        let find_index = |id| {
            map.nodes.binary_search_by_key(&id, |node| node.id).expect("the map has its members")
        };
        let members: Vec<_> =
            map.shards.iter().map(|config| config.get_final_members().map(find_index)).collect();
        members.iter().flatten().for_each(|node| nodes[*node].load += 1);
        let zone_count = zones.len();
        Self { map, roles, nodes, zone_count, members, receivers: Receivers::new(zone_count) }
    }

    /// Raises the lowest quota by one for each replica. Of equal ones, a node that already has that
    /// replica goes first. A zone holds at most one replica of each shard.
    fn assign_quotas(&mut self) {
        let shard_count = self.members.len() as u32;
        let mut zone_loads = vec![0; self.zone_count];
        for node in self.nodes.iter_mut().filter(|node| node.role == Role::Frozen) {
            node.quota = node.load;
            zone_loads[node.zone] += node.load;
        }
        let mut remaining_count =
            REPLICA_COUNT as u32 * shard_count - zone_loads.iter().sum::<u32>();
        let rank_node =
            |node: &NodeState, index| Reverse((node.quota, node.load <= node.quota, index));
        let mut heap: BinaryHeap<_> =
            self.nodes.iter().zip(0..).map(|it| rank_node(it.0, it.1)).collect();
        while remaining_count > 0
            && let Some(Reverse((_, _, index))) = heap.pop()
        {
            let node: &mut NodeState = &mut self.nodes[index];
            let max_quota = match node.role {
                Role::Leaving(_) | Role::Frozen => 0,
                Role::Donor => node.load,
                Role::Receiver { max_load } => max_load.max(node.load),
            };
            if node.quota < max_quota && zone_loads[node.zone] < shard_count {
                node.quota += 1;
                zone_loads[node.zone] += 1;
                remaining_count -= 1;
                heap.push(rank_node(node, index));
            }
        }
        self.index_receivers();
    }

    fn index_receivers(&mut self) {
        self.receivers = Receivers::new(self.zone_count);
        for (index, node) in self.nodes.iter().enumerate() {
            self.receivers.replace_entry(node.zone, None, self.find_entry(index));
        }
    }

    /// Returns the entry of a receiver. Its cost is negative below its quota, and highest at its limit.
    fn find_entry(&self, index: usize) -> Option<Receiver> {
        let NodeState { role: Role::Receiver { max_load }, load, quota, .. } = self.nodes[index]
        else {
            return None;
        };
        let base = if load < max_load { -i64::from(quota) } else { i64::from(u32::MAX) };
        Some((base + i64::from(load), index))
    }

    fn move_replica(&mut self, shard: usize, donor: usize, receiver: usize) {
        let slot = self.members[shard].iter().position(|node| *node == donor);
        self.members[shard][slot.expect("the donor is a member")] = receiver;
        for (index, step) in [(donor, -1), (receiver, 1)] {
            let old = self.find_entry(index);
            self.nodes[index].load = self.nodes[index].load.strict_add_signed(step);
            self.receivers.replace_entry(self.nodes[index].zone, old, self.find_entry(index));
        }
    }

    fn list_staying_zones(&self, shard: usize, donor: usize) -> [usize; REPLICA_COUNT] {
        self.members[shard]
            .map(|node| if node == donor { usize::MAX } else { self.nodes[node].zone })
    }

    fn is_allowed(&self, shard: usize, receiver: usize) -> bool {
        let key = (ShardId(shard as u32), self.map.nodes[receiver].id);
        !self.members[shard].contains(&receiver) && !self.roles.exclusions.contains(&key)
    }

    /// Returns a node below its quota that has a shard next to `shard`, and can replace `donor`.
    fn find_adjacent_receiver(&self, shard: usize, donor: usize) -> Option<Receiver> {
        let used_zones = self.list_staying_zones(shard, donor);
        let neighbors = [shard.wrapping_sub(1), shard + 1].into_iter();
        let nodes = neighbors.filter_map(|index| self.members.get(index)).flatten();
        let fits = |(cost, node): &Receiver| {
            *cost < 0
                && !used_zones.contains(&self.nodes[*node].zone)
                && self.is_allowed(shard, *node)
        };
        nodes.filter_map(|node| self.find_entry(*node)).filter(fits).min()
    }

    fn find_receiver(&self, shard: usize, donor: usize) -> Option<Receiver> {
        self.find_adjacent_receiver(shard, donor).or_else(|| {
            let used_zones = self.list_staying_zones(shard, donor);
            self.receivers.find_best(&used_zones, |node| self.is_allowed(shard, node))
        })
    }

    /// Returns the least loaded of the lagging nodes that can replace `donor`.
    fn find_fallback(&self, shard: usize, donor: usize) -> Option<usize> {
        let used_zones = self.list_staying_zones(shard, donor);
        let find_index = |id: &NodeId| self.map.nodes.binary_search_by_key(id, |node| node.id).ok();
        let nodes = self.roles.fallback_ids.iter().filter_map(find_index);
        let fits = |node: &usize| {
            !used_zones.contains(&self.nodes[*node].zone) && self.is_allowed(shard, *node)
        };
        nodes.filter(fits).min_by_key(|node| self.nodes[*node].load)
    }

    /// The members of a shard choose in the order of their urgency.
    fn empty_leaving_nodes(&mut self) {
        for shard in 0..self.members.len() {
            let mut leaving = self.members[shard].map(|node| match self.nodes[node].role {
                Role::Leaving(reason) => Some((reason, node)),
                _ => None,
            });
            leaving.sort_unstable();
            for (reason, donor) in leaving.into_iter().flatten() {
                let find_fallback =
                    || self.find_fallback(shard, donor).filter(|_| reason != MoveReason::Lagging);
                let receiver = self.find_receiver(shard, donor).map(|(_, receiver)| receiver);
                if let Some(receiver) = receiver.or_else(find_fallback) {
                    self.move_replica(shard, donor, receiver);
                }
            }
        }
    }

    /// Moves the replica of `donor` to a node of at most `max_cost`, if that evens out their loads.
    fn try_rebalance(&mut self, shard: usize, donor: usize, max_cost: i64) -> bool {
        let is_stable =
            |node: &usize| matches!(self.nodes[*node].role, Role::Donor | Role::Receiver { .. });
        let joining = self.map.shards[shard].replacement.map(|it| it.joining);
        if !self.members[shard].iter().all(is_stable) || joining == Some(self.map.nodes[donor].id) {
            return false;
        }
        let receiver = self.find_receiver(shard, donor).filter(|(cost, receiver)| {
            *cost <= max_cost && self.nodes[*receiver].load + 2 <= self.nodes[donor].load
        });
        receiver.map(|(_, receiver)| self.move_replica(shard, donor, receiver)).is_some()
    }

    fn give_surplus_ranges(&mut self) {
        let mut shards_by_node = vec![Vec::new(); self.nodes.len()];
        for (shard, members) in self.members.iter().enumerate() {
            members.iter().for_each(|node| shards_by_node[*node].push(shard));
        }
        for (donor, shards) in shards_by_node.iter().enumerate() {
            for shard in self.order_donated_shards(donor, shards) {
                if self.nodes[donor].load > self.nodes[donor].quota {
                    self.try_rebalance(shard, donor, -1);
                }
            }
        }
    }

    /// Returns `shards` in the order in which `donor` offers them: its fragments, then half of each
    /// main range, and then their other halves. A range begins at an end that a receiver adjoins.
    fn order_donated_shards(&self, donor: usize, shards: &[usize]) -> Vec<usize> {
        let adjoins_receiver = |shard: usize| self.find_adjacent_receiver(shard, donor).is_some();
        let ranges = shards.chunk_by(|left, right| left + 1 == *right);
        let mut ranges: Vec<_> = ranges.map(<[usize]>::to_vec).collect();
        ranges.iter_mut().filter(|range| !adjoins_receiver(range[0])).for_each(|it| it.reverse());
        ranges.sort_by_key(Vec::len);
        let fragment_count = ranges.len().saturating_sub(DEFAULT_RANGES_PER_NODE.get() as usize);
        let (fragments, main_ranges) = ranges.split_at_mut(fragment_count);
        fragments.sort_by_key(|range| !adjoins_receiver(range[0]));
        main_ranges.sort_by_key(|range| (!adjoins_receiver(range[0]), Reverse(range.len())));
        let (first_halves, second_halves): (Vec<_>, Vec<_>) =
            main_ranges.iter().map(|range| range.split_at(range.len().div_ceil(2))).unzip();
        [fragments.concat(), first_halves.concat(), second_halves.concat()].concat()
    }

    fn level_loads(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.quota = 0);
        self.index_receivers();
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for shard in 0..self.members.len() {
                for donor in self.members[shard] {
                    has_changed |= self.try_rebalance(shard, donor, i64::from(u32::MAX) - 1);
                }
            }
        }
    }
}
