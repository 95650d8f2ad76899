//! The placement of shards in a cluster's first map.
//!
//! Each node gets a few ranges of consecutive shards. A host whose databases have adjacent placement
//! keys then sends to few nodes, and its frames stay large in a cluster of any size.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{NodeId, NodeInfo, REPLICA_COUNT};

/// Fewer ranges give a host fewer nodes, and more ranges give the repair of a node more sources; see
/// `journal/placement.md`.
pub const DEFAULT_RANGES_PER_NODE: NonZeroU32 = NonZeroU32::new(2).expect("2 is not zero");

fn hash_node(id: NodeId, seed: u64) -> u64 {
    xxh3_64_with_seed(&id.0.to_le_bytes(), seed)
}

/// Returns the members of each shard. `nodes` are in at least `REPLICA_COUNT` zones.
///
/// The shards are divided into `ranges_per_node` sections. The nodes of a section are listed zone by
/// zone, each once for every replica that it holds there, and the list is cut into `REPLICA_COUNT`
/// rows. A column is a shard. No zone is longer than a row, so the zones of a column are distinct.
pub(crate) fn place_shards(
    nodes: &[NodeInfo],
    shard_count: u32,
    ranges_per_node: NonZeroU32,
) -> Vec<[NodeId; REPLICA_COUNT]> {
    let section_count = u64::from(ranges_per_node.get().min(shard_count));
    let get_start = |section: u64| section * u64::from(shard_count) / section_count;
    let mut loads = BTreeMap::new();
    let mut shards = Vec::new();
    for section in 0..section_count {
        let range = get_start(section)..get_start(section + 1);
        let mut replicas: Vec<_> =
            range.clone().flat_map(|shard| choose_least_loaded(nodes, &mut loads, shard)).collect();
        // Each section has another order, so that a node's ranges have different peers.
        replicas.sort_by_cached_key(|node| {
            let zone_hash = xxh3_64_with_seed(node.zone.as_bytes(), section);
            (zone_hash, &node.zone, hash_node(node.id, section), node.id)
        });
        let row_length = replicas.len() / REPLICA_COUNT;
        for (column, shard) in range.enumerate() {
            let mut members = std::array::from_fn(|row| replicas[row * row_length + column].id);
            members.sort_by_key(|id| hash_node(*id, shard));
            shards.push(members);
        }
    }
    shards
}

/// Returns the least loaded nodes in distinct zones, and increments their `loads`.
fn choose_least_loaded<'a>(
    nodes: &'a [NodeInfo],
    loads: &mut BTreeMap<NodeId, u32>,
    seed: u64,
) -> [&'a NodeInfo; REPLICA_COUNT] {
    let mut used_zones = Vec::new();
    std::array::from_fn(|_| {
        let node = nodes
            .iter()
            .filter(|node| !used_zones.contains(&&node.zone))
            .min_by_key(|node| (loads.get(&node.id).copied(), hash_node(node.id, seed)))
            .expect("there are at least REPLICA_COUNT zones");
        used_zones.push(&node.zone);
        *loads.entry(node.id).or_default() += 1;
        node
    })
}
