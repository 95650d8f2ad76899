//! Differences between the maps of one history.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{ClusterMap, MapDifference, NodeId, NodeInfo, RecentMaps, ShardId, codec};
use proptest::prelude::*;

fn build_node(id: u32) -> NodeInfo {
    NodeInfo { id: NodeId(id), address: format!("node-{id}:7000"), zone: (id % 3).to_string() }
}

/// Makes the change that `kind` selects, unless it is invalid in `map`.
fn change_map(map: &mut ClusterMap, (kind, shard, node): (u8, u32, u32)) {
    let (shard, id) = (ShardId(shard), NodeId(node));
    let config = *map.get_config(shard);
    _ = match kind {
        0 => map.add_node(build_node(node)),
        1 => map.remove_node(id),
        2 => map.set_address(id, format!("node-{node}:{}", 7000 + shard.0 % 2)),
        3 => map.set_draining(id, shard.0 % 2 == 0),
        4 => map.abort_replacement(shard, config.epoch),
        5 => map.advance_replacement(shard, config.epoch),
        _ => map.begin_replacement(shard, config.members[usize::from(kind % 3)], id),
    };
}

fn has_equal_nodes(left: &ClusterMap, right: &ClusterMap) -> bool {
    left.nodes == right.nodes && left.former_addresses == right.former_addresses
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_difference_gives_the_senders_map_or_none(
        changes in prop::collection::vec((0..9u8, 0..4u32, 2..7u32), 1..24),
    ) {
        let mut history = vec![ClusterMap::build((0..5).map(build_node).collect(), 4).unwrap()];
        for change in changes {
            let mut map = history.last().unwrap().clone();
            change_map(&mut map, change);
            history.push(map);
        }
        history.dedup();
        for (index, map) in history.iter().enumerate() {
            for base in &history[..index] {
                let difference = MapDifference::from_maps(base, map);
                for own in &history {
                    let is_base = (base.version..map.version).contains(&own.version)
                        && (!has_equal_nodes(base, map) || has_equal_nodes(own, map));
                    prop_assert_eq!(difference.apply_to(own), is_base.then(|| map.clone()));
                }
            }
        }
    }
}

#[test]
fn the_size_of_a_difference_follows_the_changes_of_the_last_seconds() {
    let mut map = Arc::new(ClusterMap::build((0..240).map(build_node).collect(), 8192).unwrap());
    let mut recent_maps = RecentMaps::default();
    for second in 0..100 {
        recent_maps.record_map(&map, Duration::from_secs(second.into()));
        let members = map.get_members(ShardId(second));
        let joining = NodeId((members[0].0 + 3) % 240);
        Arc::make_mut(&mut map).begin_replacement(ShardId(second), members[0], joining).unwrap();
        let difference = recent_maps.build_difference(&map).unwrap();
        assert!(codec::encode(&difference).len() < 100 && codec::encode(&map).len() > 70_000);
        assert_eq!(difference.base_version, map.version.saturating_sub(3).max(1));
    }
}
