//! Chooses the controller's voters: five in distinct zones if possible, and otherwise three.

use std::collections::BTreeSet;

use pagegate_protocol::{ClusterMap, NodeId, NodeInfo};

use super::{Health, Observations};

const MIN_VOTER_COUNT: usize = 3;
const VOTER_COUNTS: [usize; 2] = [5, MIN_VOTER_COUNT];

/// Depends only on the initial map, so that all initial nodes agree without a message.
pub fn choose_initial_voters(map: &ClusterMap) -> BTreeSet<NodeId> {
    choose_by_zone(map.nodes.iter()).unwrap_or_default()
}

/// Keeps as many of `voters` as it can, `leader` above all. Without three candidates in distinct
/// zones it only replaces a failed voter, since no other voter can restart without it.
pub fn choose_voters(
    map: &ClusterMap,
    observations: &Observations,
    voters: &BTreeSet<NodeId>,
    leader: NodeId,
) -> BTreeSet<NodeId> {
    if !observations.is_complete(map) || !observations.is_majority_reachable(map) {
        return voters.clone();
    }
    let is_candidate = |id| {
        if voters.contains(&id) {
            !observations.detector.is_failed_voter(id)
        } else {
            observations.get_health(id) == Health::Up
        }
    };
    let active = map.nodes.iter().filter(|node| !map.draining_nodes.contains(&node.id));
    let mut candidates: Vec<_> = active.filter(|node| is_candidate(node.id)).collect();
    candidates.sort_by_key(|node| {
        (node.id != leader, observations.get_status(node.id).is_none(), !voters.contains(&node.id))
    });
    // A voter that has just stopped answering keeps its vote if the set can stay as it is.
    let kept = choose_by_zone(candidates.iter().copied().filter(|node| voters.contains(&node.id)));
    let has_failed_voter = voters.iter().any(|id| observations.detector.is_failed_voter(*id));
    match choose_by_zone(candidates.iter().copied()) {
        Some(chosen) if kept.as_ref() != Some(voters) || chosen.len() > voters.len() => chosen,
        None if has_failed_voter && candidates.len() >= MIN_VOTER_COUNT => {
            candidates[..MIN_VOTER_COUNT].iter().map(|node| node.id).collect()
        }
        _ => voters.clone(),
    }
}

/// Takes the first of `candidates` in each zone.
fn choose_by_zone<'a>(candidates: impl Iterator<Item = &'a NodeInfo>) -> Option<BTreeSet<NodeId>> {
    let mut zones = BTreeSet::new();
    let ids: Vec<_> =
        candidates.filter(|node| zones.insert(&node.zone)).map(|node| node.id).collect();
    let count = VOTER_COUNTS.into_iter().find(|count| *count <= ids.len())?;
    Some(ids[..count].iter().copied().collect())
}
