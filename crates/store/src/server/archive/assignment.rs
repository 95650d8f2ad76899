//! Chooses the archiver of each shard.
//!
//! A point needs every shard, so it ends with its slowest archiver. Each node therefore has a *weight*,
//! which falls while it is late and rises while it is not, and gets shards in proportion to it.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use pagegate_archive::{Coverage, ShardManifest};
use pagegate_protocol::{ClusterMap, NodeId};

use super::message::AssignedShard;
use super::pause::Pause;

/// A node that has failed an assignment, as without a route to the bucket, gets none for this long if
/// another member can take it.
const AVOIDANCE_DURATION: Duration = Duration::from_mins(10);
const MIN_WEIGHT: f64 = 0.01;
/// The factors of a weight after a point in which its node was late, and after any other.
const WEIGHT_DECREASE: f64 = 0.25;
const WEIGHT_INCREASE: f64 = 1.15;

/// What the leader has observed of the archivers.
#[derive(Debug, Default)]
pub(super) struct Archivers {
    failure_times: HashMap<NodeId, Instant>,
    /// Only those below 1.
    weights: HashMap<NodeId, f64>,
}

impl Archivers {
    pub fn record_failure(&mut self, node: NodeId) {
        self.failure_times.insert(node, Instant::now());
    }

    /// Follows each point.
    pub fn update_weights(&mut self, late_nodes: &[NodeId]) {
        for node in late_nodes {
            self.weights.entry(*node).or_insert(1.0);
        }
        self.weights.retain(|node, weight| {
            let factor = if late_nodes.contains(node) { WEIGHT_DECREASE } else { WEIGHT_INCREASE };
            *weight = (*weight * factor).max(MIN_WEIGHT);
            *weight < 1.0
        });
    }

    fn get_weight(&self, node: NodeId) -> f64 {
        self.weights.get(&node).copied().unwrap_or(1.0)
    }

    fn has_failed(&self, node: NodeId) -> bool {
        self.failure_times.get(&node).is_some_and(|time| time.elapsed() < AVOIDANCE_DURATION)
    }

    /// Gives each shard to a member that has answered the pause: its usual one as far as that one's weight
    /// allows, because it knows the chain. The shards that are behind come first.
    pub fn assign_shards(
        &self,
        pause: &Pause,
        parent_map: Option<&ClusterMap>,
        parents: &[ShardManifest],
    ) -> BTreeMap<NodeId, Vec<AssignedShard>> {
        let mut assignments = BTreeMap::<_, Vec<_>>::new();
        let (mut credits, mut others) = (HashMap::<_, f64>::new(), Vec::new());
        for (shard, parent) in pause.map.iter_shards().zip(parents) {
            let (config, members) =
                (*pause.map.get_config(shard), pause.round.get_members(shard).to_vec());
            let mut candidates = config.members.to_vec();
            candidates.rotate_left(shard.0 as usize % config.members.len());
            let usual_node = candidates[0];
            candidates.retain(|node| members.iter().any(|member| member.node == *node));
            // A node that has copied the shard since the parent has each page as changed by that copy.
            let earlier = parent_map.and_then(|map| map.shards.get(shard.0 as usize));
            let get_rank = |node: &NodeId| {
                (self.has_failed(*node), earlier.is_some_and(|it| !it.members.contains(node)))
            };
            let Some(best_rank) = candidates.iter().map(get_rank).min() else { continue };
            candidates.retain(|node| get_rank(node) == best_rank);
            let max_weight =
                candidates.iter().map(|node| self.get_weight(*node)).fold(0.0, f64::max);
            let last_point = parent.layers.last().map(|layer| layer.point);
            let is_behind = parent.coverage == Coverage::Outdated;
            let assigned = AssignedShard { shard, config, members, last_point, is_behind };
            let credit = credits.entry(usual_node).or_default();
            *credit += self.get_weight(usual_node) / max_weight;
            let is_usual = *credit >= 1.0;
            *credit = credit.fract();
            match is_usual && !is_behind && candidates[0] == usual_node {
                true => assignments.entry(usual_node).or_default().push(assigned),
                false => others.push((assigned, candidates)),
            }
        }
        let mut counts = HashMap::<_, u32>::new();
        for (assigned, candidates) in others {
            let get_load = |node: &NodeId| {
                let count = counts.get(&(*node, assigned.is_behind)).copied().unwrap_or(0);
                // The square keeps a slow node from getting back the shards that it has just lost.
                f64::from(count + 1) / self.get_weight(*node).powi(2)
            };
            let node = candidates
                .into_iter()
                .min_by(|left, right| get_load(left).total_cmp(&get_load(right)));
            let node = node.expect("a shard without a candidate was skipped");
            *counts.entry((node, assigned.is_behind)).or_default() += 1;
            assignments.entry(node).or_default().push(assigned);
        }
        assignments.values_mut().for_each(|shards| shards.sort_by_key(|it| !it.is_behind));
        assignments
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::SystemTime;

    use pagegate_protocol::{Incarnations, NodeInfo};
    use pagegate_replication::points::{PauseId, PauseReply, PauseRound};

    use super::*;

    const SHARD_COUNT: u32 = 300;

    /// Returns a pause of three nodes, which all have every shard.
    fn build_pause() -> Pause {
        let build_node =
            |id| NodeInfo { id: NodeId(id), address: format!("node:{id}"), zone: id.to_string() };
        let map =
            Arc::new(ClusterMap::build((0..3).map(build_node).collect(), SHARD_COUNT).unwrap());
        let mut round = PauseRound::new(map.clone());
        for node in &map.nodes {
            let incarnations = Incarnations { config_epoch: 1, ..Incarnations::default() };
            let shards = map.iter_shards().map(|shard| (shard, incarnations)).collect();
            round.add_reply(
                node.id,
                PauseReply { id: PauseId { process_nonce: 0, number: 1 }, shards },
            );
        }
        round.decide();
        Pause { map, round, decision_time: SystemTime::now(), has_stable_access: true }
    }

    fn count_shards(
        archivers: &Archivers,
        parent_map: &ClusterMap,
        coverage: Coverage,
    ) -> [usize; 3] {
        let parents = vec![ShardManifest { layers: Vec::new(), coverage }; SHARD_COUNT as usize];
        let assignments = archivers.assign_shards(&build_pause(), Some(parent_map), &parents);
        let counts = [0, 1, 2].map(|id| assignments.get(&NodeId(id)).map_or(0, Vec::len));
        assert_eq!(counts.iter().sum::<usize>(), SHARD_COUNT as usize);
        counts
    }

    #[test]
    fn late_node_loses_shards_to_both_peers_and_regains_them_in_steps() {
        let (mut archivers, map) = (Archivers::default(), build_pause().map);
        let usual_counts = count_shards(&archivers, &map, Coverage::Consistent);
        archivers.update_weights(&[NodeId(0)]);
        for coverage in [Coverage::Consistent, Coverage::Outdated] {
            let [late, left, right] = count_shards(&archivers, &map, coverage);
            assert!(
                late <= usual_counts[0] / 3 && left.min(right) > 110,
                "{late}, {left}, {right}"
            );
        }
        archivers.update_weights(&[]);
        assert!(count_shards(&archivers, &map, Coverage::Consistent)[0] < usual_counts[0] / 2);
        (0..10).for_each(|_| archivers.update_weights(&[]));
        assert_eq!(count_shards(&archivers, &map, Coverage::Consistent), usual_counts);

        archivers.update_weights(&[0, 1, 2].map(NodeId));
        assert_eq!(count_shards(&archivers, &map, Coverage::Consistent), usual_counts);
        assert_eq!(count_shards(&archivers, &map, Coverage::Outdated), [100; 3]);
    }

    #[test]
    fn member_that_has_failed_or_has_joined_since_the_parent_gets_no_shard() {
        let (mut archivers, mut map) =
            (Archivers::default(), ClusterMap::clone(&build_pause().map));
        let members = map.shards.iter_mut().flat_map(|config| &mut config.members);
        members.filter(|node| **node == NodeId(1)).for_each(|node| *node = NodeId(9));
        assert_eq!(count_shards(&archivers, &map, Coverage::Consistent)[1], 0);
        archivers.record_failure(NodeId(2));
        assert_eq!(count_shards(&archivers, &map, Coverage::Consistent), [300, 0, 0]);
    }
}
