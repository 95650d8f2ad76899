//! Decides the next map and the next voters from what the leader has observed. It performs no I/O
//! and reads no clock. A wrong observation can cost a needless copy, but never a commit.
//!
//! | Module | Answers |
//! |---|---|
//! | `detector`, `lag`, `disk_space` | Which nodes are down, stay behind, or are full |
//! | `moves` | Which moves make no progress, and how many a node may take part in |
//! | `target` | Where every replica should be. It is computed again only when a node's role changes. |
//! | `placement` | Which of the moves towards that target begin now |

mod block_reason;
mod detector;
mod disk_space;
mod lag;
mod moves;
mod observations;
mod placement;
mod receivers;
mod roles;
mod target;
mod voter_choice;

use std::collections::BTreeSet;

use pagegate_protocol::{ClusterMap, NodeId, REPLICA_COUNT, Replacement, ShardConfig, ShardId};

pub use self::block_reason::BlockReason;
pub use self::detector::{Health, POLL_INTERVAL};
use self::lag::find_remaining_work;
pub use self::observations::Observations;
use self::placement::begin_replacements;
use self::roles::Roles;
use self::target::TargetPlacement;
pub use self::voter_choice::{choose_initial_voters, choose_voters};
use crate::ControllerOptions;

#[derive(Clone, Debug)]
pub struct Plan {
    /// Has the version of the current map if there is nothing to change.
    pub map: ClusterMap,
    pub block_reasons: Vec<BlockReason>,
}

/// The state of one leader's term. Nothing in it depends on whether a plan is committed.
#[derive(Clone, Debug)]
pub struct Planner {
    pub observations: Observations,
    target: Option<TargetPlacement>,
}

impl Planner {
    pub fn new(options: &ControllerOptions) -> Self {
        Self { observations: Observations::new(options), target: None }
    }

    /// Returns the map that follows `map`. `raft_members` stay in it.
    pub fn plan_changes(&mut self, map: &ClusterMap, raft_members: &BTreeSet<NodeId>) -> Plan {
        let (observations, mut next) = (&self.observations, map.clone());
        // A shard changes at most once in a plan, so that its members see each epoch.
        let mut changed_shards = BTreeSet::new();
        for (id, status) in observations.iter_statuses() {
            for (shard, epoch) in map.list_ready_replacements(id, status) {
                if can_advance(map, shard, observations) && changed_shards.insert(shard) {
                    next.advance_replacement(shard, epoch).expect("the replacement is in progress");
                }
            }
        }
        if !observations.is_complete(map) {
            return Plan { map: next, block_reasons: Vec::new() };
        } else if !observations.is_majority_reachable(map) {
            return Plan { map: next, block_reasons: vec![BlockReason::MajorityUnreachable] };
        }
        let version_before_aborts = next.version;
        for (shard, config) in map.iter_shards().zip(&map.shards) {
            if config.replacement.is_some_and(|it| must_abort(map, observations, shard, it))
                && changed_shards.insert(shard)
            {
                next.abort_replacement(shard, config.epoch)
                    .expect("the replacement is in progress");
            }
        }
        // A target takes the moves in progress as complete, and an abort may not be committed.
        let has_aborts = next.version > version_before_aborts;
        for id in list_removable_nodes(map, observations, raft_members) {
            next.remove_node(id).expect("the node is in no shard");
        }
        let roles = Roles::assign(&next, observations);
        let target = self.target.take().filter(|it| !has_aborts && it.applies_to(&next, &roles));
        let target = target.unwrap_or_else(|| TargetPlacement::compute(&next, roles));
        let block_reasons = begin_replacements(&mut next, &target, observations, &changed_shards);
        self.target = (!has_aborts).then_some(target);
        Plan { map: next, block_reasons }
    }
}

/// A joint epoch can end only with both staying members, so it does not begin without them. Its
/// commits need two of the final members, and a learner may have fallen behind since its copy.
fn can_advance(map: &ClusterMap, shard: ShardId, observations: &Observations) -> bool {
    let config = map.get_config(shard);
    let is_behind = |id: &&NodeId| {
        let status = observations.get_status(**id);
        status.and_then(|status| find_remaining_work(status, shard)) > Some(0)
            || observations.lag.is_slow_for_peers(**id)
    };
    let members = config.get_final_members();
    config.is_joint()
        || members.iter().all(|id| observations.is_reachable(*id))
            && members.iter().filter(is_behind).count() <= 1
}

/// No commit waits for an abort, because both epochs of a replacement survive any one fault. A
/// learner is judged by its own reports alone. A joint epoch in which a final member is down ends at
/// once, because a second fault would stop the shard.
fn must_abort(
    map: &ClusterMap,
    observations: &Observations,
    shard: ShardId,
    Replacement { leaving, joining, .. }: Replacement,
) -> bool {
    let config = map.get_config(shard);
    let is_reachable = |id| observations.is_reachable(id);
    // A learner continues its copy from the other members while a staying one restarts.
    let is_blocked_by = |id| {
        !is_reachable(id)
            && (observations.get_health(id) == Health::Dead
                || config.is_joint() && is_reachable(leaving))
    };
    observations.moves.is_stalled(shard)
        || map.draining_nodes.contains(&joining)
        || match config.is_joint() {
            true => !observations.has_answered(joining),
            false => observations.disk_space.is_full(joining),
        }
        || config.members.into_iter().filter(|id| *id != leaving).any(is_blocked_by)
}

/// A member that has not adopted the last change would wait for a removed node after a restart. That
/// node keeps the logs of a shard that it left until all of the new members are complete. If it
/// cannot reach them, it may keep an old map, and the leader's view of every shard replaces its own.
fn list_removable_nodes(
    map: &ClusterMap,
    observations: &Observations,
    raft_members: &BTreeSet<NodeId>,
) -> Vec<NodeId> {
    let mut ids: Vec<_> = map.draining_nodes.difference(raft_members).copied().collect();
    if ids.is_empty() {
        return ids;
    }
    let has_map = |id| observations.get_status(id).is_some_and(|it| it.map_version >= map.version);
    let is_current = |id| !observations.get_health(id).is_reachable() || has_map(id);
    let used_ids: BTreeSet<_> = map.shards.iter().flat_map(ShardConfig::iter_nodes).collect();
    if !used_ids.iter().all(|id| is_current(*id)) {
        return Vec::new();
    }
    let is_complete = map.iter_shards().all(|shard| {
        let mut members = map.get_members(shard).into_iter();
        members.all(|id| has_map(id) && observations.has_complete_replica(id, shard))
    });
    let has_deleted_logs = |id| {
        is_current(id) && observations.get_status(id).is_none_or(|it| it.retired_shard_count == 0)
    };
    ids.retain(|id| !used_ids.contains(id) && (is_complete || has_deleted_logs(*id)));
    ids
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
