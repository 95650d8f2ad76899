//! Begins the moves towards the target placement, as far as their nodes are ready and free. Those of
//! one [`MoveReason`] wait while a more urgent one has work.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use pagegate_protocol::{ClusterMap, NodeId, ShardConfig, ShardId};

use super::block_reason::BlockReason;
use super::detector::Health;
use super::lag::find_remaining_work;
use super::observations::Observations;
use super::roles::MoveReason;
use super::target::TargetPlacement;

/// A lagging node gives away at most one in this many of its replicas at once, since it may keep up
/// with the others.
const RELIEF_DIVISOR: u32 = 8;
/// One in this many nodes is relieved at once. Each copy adds load to three nodes, which on a busy
/// cluster makes further ones lag.
const NODES_PER_RELIEF: usize = 64;

#[derive(Clone, Copy)]
struct Move {
    reason: MoveReason,
    shard: ShardId,
    leaving: NodeId,
    joining: NodeId,
}

/// Why a replica that must move cannot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Obstacle {
    NoTarget,
    UnstableTarget,
    NoSource,
}

/// Changes `map`, apart from `changed_shards`. Returns what keeps replicas from leaving their nodes.
pub(super) fn begin_replacements(
    map: &mut ClusterMap,
    target: &TargetPlacement,
    observations: &Observations,
    changed_shards: &BTreeSet<ShardId>,
) -> Vec<BlockReason> {
    let is_unstable = |id: &NodeId| {
        observations.get_health(*id) == Health::Unstable && !map.draining_nodes.contains(id)
    };
    let unstable_ids = map.nodes.iter().map(|node| node.id).filter(is_unstable).collect();
    let mut loads = BTreeMap::new();
    for id in map.shards.iter().flat_map(ShardConfig::get_final_members) {
        *loads.entry(id).or_default() += 1;
    }
    let context = Context { map, target, observations, unstable_ids, loads };
    let (mut moves, mut obstacles) = (Vec::new(), BTreeMap::new());
    let mut change_counts = BTreeMap::<NodeId, u32>::new();
    let mut leaving_counts = BTreeMap::<NodeId, u32>::new();
    let mut top_reason = MoveReason::Balance;
    for (shard, config) in map.iter_shards().zip(&map.shards) {
        let members = config.get_final_members();
        if let Some(replacement) = config.replacement {
            *leaving_counts.entry(replacement.leaving).or_default() += 1;
            members.into_iter().for_each(|id| *change_counts.entry(id).or_default() += 1);
        }
        if config.replacement.is_some() || changed_shards.contains(&shard) {
            // A repair that waits for this change keeps the nodes free for itself.
            let leaving = members.into_iter().filter(|id| !target.get_members(shard).contains(id));
            let reasons = leaving.map(|id| target.roles.get_move_reason(id));
            top_reason = reasons.filter(|it| *it != MoveReason::Lagging).fold(top_reason, Ord::min);
        } else if let Some(next) = context.find_move(shard) {
            top_reason = top_reason.min(next.reason);
            moves.push(next);
        } else {
            for id in members {
                if let Some(obstacle) = context.find_obstacle(shard, id) {
                    *obstacles.entry((obstacle, id)).or_default() += 1;
                }
            }
        }
    }
    let Context { loads, .. } = context;
    moves.retain(|it| it.reason == top_reason);
    if top_reason == MoveReason::Lagging {
        let relieved_ids = select_relieved_ids(&moves, &leaving_counts, target, observations);
        moves.retain(|it| relieved_ids.contains(&it.leaving));
    }
    for Move { shard, leaving, joining, .. } in moves {
        let members = map.get_members(shard).map(|id| if id == leaving { joining } else { id });
        let is_free = |id| change_counts.get(&id).unwrap_or(&0) < &observations.moves.get_limit(id);
        let leaving_count = leaving_counts.entry(leaving).or_default();
        if members.into_iter().all(is_free)
            && (top_reason != MoveReason::Lagging
                || *leaving_count < loads[&leaving].div_ceil(RELIEF_DIVISOR))
        {
            *leaving_count += 1;
            map.begin_replacement(shard, leaving, joining).expect("the target fits the shard");
            members.into_iter().for_each(|id| *change_counts.entry(id).or_default() += 1);
        }
    }
    let describe = |((obstacle, node), shard_count)| match obstacle {
        Obstacle::NoTarget => BlockReason::NoTarget { node, shard_count },
        Obstacle::UnstableTarget => BlockReason::UnstableTarget { node, shard_count },
        Obstacle::NoSource => BlockReason::NoSource { node, shard_count },
    };
    obstacles.into_iter().map(describe).collect()
}

/// Returns the lagging nodes whose `moves` may begin: those with moves in progress, and then those that
/// have been behind the longest.
fn select_relieved_ids(
    moves: &[Move],
    leaving_counts: &BTreeMap<NodeId, u32>,
    TargetPlacement { roles, .. }: &TargetPlacement,
    observations: &Observations,
) -> Vec<NodeId> {
    let begun_ids = leaving_counts.keys().copied();
    let begun_ids = begun_ids.filter(|id| roles.get_move_reason(*id) == MoveReason::Lagging);
    let ids: BTreeSet<_> = begun_ids.chain(moves.iter().map(|it| it.leaving)).collect();
    let mut ids = Vec::from_iter(ids);
    ids.sort_by_key(|id| {
        Reverse((leaving_counts.contains_key(id), observations.lag.get_time_behind(*id)))
    });
    ids.truncate(roles.by_node.len().div_ceil(NODES_PER_RELIEF));
    ids
}

struct Context<'a> {
    map: &'a ClusterMap,
    target: &'a TargetPlacement,
    observations: &'a Observations,
    /// The active nodes that will take replicas once they have stayed up.
    unstable_ids: Vec<NodeId>,
    loads: BTreeMap<NodeId, u32>,
}

impl Context<'_> {
    /// Returns the most urgent move of `shard` whose nodes are ready.
    fn find_move(&self, shard: ShardId) -> Option<Move> {
        let (members, final_members) =
            (self.map.get_members(shard), self.target.get_members(shard));
        let build_move = |leaving| {
            let joining =
                final_members.into_iter().find(|id| self.can_replace(shard, leaving, *id))?;
            Some(Move {
                reason: self.target.roles.get_move_reason(leaving),
                shard,
                leaving,
                joining,
            })
        };
        let leaving_ids = members.into_iter().filter(|id| !final_members.contains(id));
        let moves = leaving_ids.filter_map(build_move).filter(|it| self.is_ready(*it));
        moves.min_by_key(|it| (it.reason, self.observations.is_reachable(it.leaving)))
    }

    fn is_ready(&self, Move { reason, shard, leaving, joining }: Move) -> bool {
        let Observations { lag, .. } = self.observations;
        let is_up = |id| self.observations.get_health(id) == Health::Up;
        let is_leaving_behind = || {
            let status = self.observations.get_status(leaving);
            status.and_then(|status| find_remaining_work(status, shard)) > Some(0)
                || lag.is_slow_for_peers(leaving)
        };
        self.has_sources(shard, leaving)
            && match reason {
                MoveReason::Dead | MoveReason::Draining => true,
                MoveReason::Lagging => {
                    // Under a general overload, only a node that has been added can help.
                    let is_emptier =
                        self.loads.get(&joining).unwrap_or(&0) + 2 <= self.loads[&leaving];
                    is_leaving_behind()
                        && lag.is_keeping_up(joining)
                        && (is_emptier || !lag.is_overloaded(joining))
                        && self.has_space_for_relief(leaving, joining)
                }
                MoveReason::Balance => self.map.get_members(shard).into_iter().all(is_up),
            }
    }

    /// Returns whether a third of the disk of `joining` stays free with the most replicas that
    /// `leaving` gives away at once, beside those that it has or is copying.
    fn has_space_for_relief(&self, leaving: NodeId, joining: NodeId) -> bool {
        let statuses = [leaving, joining].map(|id| self.observations.get_status(id));
        let [Some(source), Some(target)] = statuses else { return false };
        let shard_bytes = source.stored_bytes / u64::from(source.shard_count.max(1));
        let added_count =
            self.loads[&leaving].div_ceil(RELIEF_DIVISOR) as usize + target.incomplete_shards.len();
        let free_bytes = target.free_disk_bytes.saturating_sub(shard_bytes * added_count as u64);
        free_bytes >= target.free_disk_bytes.saturating_add(target.stored_bytes) / 3
    }

    fn find_obstacle(&self, shard: ShardId, leaving: NodeId) -> Option<Obstacle> {
        if self.target.roles.get_move_reason(leaving) == MoveReason::Balance {
            None
        } else if !self.target.get_members(shard).contains(&leaving) {
            (!self.has_sources(shard, leaving)).then_some(Obstacle::NoSource)
        } else if self.unstable_ids.iter().any(|id| self.can_replace(shard, leaving, *id)) {
            Some(Obstacle::UnstableTarget)
        } else {
            Some(Obstacle::NoTarget)
        }
    }

    fn has_sources(&self, shard: ShardId, leaving: NodeId) -> bool {
        self.map
            .get_members(shard)
            .into_iter()
            .filter(|id| *id != leaving)
            .all(|id| self.observations.has_complete_replica(id, shard))
    }

    /// Returns whether the zones of `shard` stay distinct if `joining` replaces `leaving`.
    fn can_replace(&self, shard: ShardId, leaving: NodeId, joining: NodeId) -> bool {
        let find_zone = |id| self.map.get_node(id).map(|node| &node.zone);
        let members = self.map.get_members(shard);
        !members.contains(&joining)
            && members.into_iter().all(|id| id == leaving || find_zone(id) != find_zone(joining))
    }
}
