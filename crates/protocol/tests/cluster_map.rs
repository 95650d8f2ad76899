//! Properties of shard placement.

use std::collections::BTreeSet;

use pagegate_protocol::{
    ClusterMap, DatabaseId, DatabaseName, Incarnations, MapError, NodeId, NodeInfo, ShardId,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn build_nodes(node_count: u32, zone_count: u32) -> Vec<NodeInfo> {
    let build_node = |index| NodeInfo {
        id: NodeId(index),
        address: format!("store-{index}:7000"),
        zone: format!("zone-{}", index % zone_count),
    };
    (0..node_count).map(build_node).collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::with_cases(64)
    })]

    #[test]
    fn shards_use_distinct_zones_and_balance_the_nodes(nodes_per_zone in 1..8u32, shard_count in 1..300u32) {
        let nodes = build_nodes(3 * nodes_per_zone, 3);
        let map = ClusterMap::build(nodes.clone(), shard_count).unwrap();
        for members in map.shards.iter().map(|config| config.members) {
            prop_assert_eq!(members.iter().map(|node| node.0 % 3).collect::<BTreeSet<_>>().len(), 3);
        }
        for node in &nodes {
            let load = map.shards.iter().filter(|config| config.contains(node.id)).count() as u32;
            prop_assert!(load.abs_diff(shard_count / nodes_per_zone) <= 1);
        }
        prop_assert_eq!(ClusterMap::build(nodes.into_iter().rev().collect(), shard_count).unwrap(), map);
    }

    #[test]
    fn each_node_has_few_ranges_in_any_layout_of_zones(
        zones in prop::collection::vec(0..7u32, 0..30),
        shard_count in 1..300u32,
        ranges_per_node in 1..6u32,
    ) {
        let mut nodes = build_nodes(3 + zones.len() as u32, 3);
        nodes[3..].iter_mut().zip(zones).for_each(|(node, zone)| node.zone = format!("zone-{zone}"));
        let ranges = ranges_per_node.try_into().unwrap();
        let map = ClusterMap::build_with_ranges(nodes.clone(), shard_count, ranges).unwrap();
        for config in &map.shards {
            let zones = config.members.map(|id| &map.get_node(id).unwrap().zone);
            prop_assert_eq!(BTreeSet::from(zones).len(), 3);
        }
        for node in &nodes {
            let runs = map.shards.chunk_by(|left, right| left.contains(node.id) == right.contains(node.id));
            // A range that wraps around the end of its section is two runs.
            prop_assert!(runs.filter(|run| run[0].contains(node.id)).count() as u32 <= 2 * ranges_per_node);
        }
    }

    #[test]
    fn the_id_range_of_a_shard_is_exact(shard_count in 1..300u32, bytes: [u8; 16]) {
        let map = ClusterMap::build(build_nodes(3, 3), shard_count).unwrap();
        let id = DatabaseId::from_bytes(bytes);
        for shard in map.iter_shards() {
            let range = map.get_id_range(shard);
            prop_assert_eq!(map.get_shard(*range.start()), shard);
            prop_assert_eq!(map.get_shard(*range.end()), shard);
            prop_assert_eq!(range.contains(&id), map.get_shard(id) == shard);
        }
    }
}

#[test]
fn a_host_with_a_range_of_placement_keys_uses_few_nodes() {
    let map = ClusterMap::build(build_nodes(150, 3), 4096).unwrap();
    let mut host_nodes = vec![BTreeSet::new(); 100];
    for index in 0..50_000 {
        let name: DatabaseName = format!("room/{index}").parse().unwrap();
        let members = map.get_members(map.get_shard(name.to_id()));
        host_nodes[name.select_host(100.try_into().unwrap()) as usize].extend(members);
    }
    assert!(host_nodes.iter().all(|nodes| (3..=9).contains(&nodes.len())), "{host_nodes:?}");
}

#[test]
fn the_placement_key_is_the_start_of_the_sha_256() {
    let name: DatabaseName = "abc".parse().unwrap();
    assert_eq!(name.to_placement_key(), 0xba78_16bf);
    let hosts = [1, 100, u32::MAX].map(|count| name.select_host(count.try_into().unwrap()));
    assert_eq!(hosts, [0, 72, 0xba78_16be]);
}

#[test]
fn two_zones_are_refused() {
    assert_eq!(ClusterMap::build(build_nodes(6, 2), 4), Err(MapError::TooFewZones(2)));
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::with_cases(256)
    })]

    #[test]
    fn a_transition_yields_a_successor_or_changes_nothing(
        steps in prop::collection::vec((0..5u8, 0..3u32, 0..7u32, 0..7u32), 0..80),
    ) {
        let initial = ClusterMap::build(build_nodes(6, 3), 2).unwrap();
        let mut map = initial.clone();
        for (kind, shard, first, second) in steps {
            let (previous, shard) = (map.clone(), ShardId(shard));
            let result = match kind {
                0 | 1 => map.begin_replacement(shard, NodeId(first), NodeId(second)),
                2 => map.advance_replacement(shard, first),
                3 => map.abort_replacement(shard, first),
                _ => map.remove_node(NodeId(first)),
            };
            if result.is_err() {
                prop_assert_eq!(&map, &previous);
                continue;
            }
            prop_assert_eq!(map.version, previous.version + 1);
            prop_assert_eq!(initial.check_successor(&map).and(previous.check_successor(&map)), Ok(()));
            prop_assert_eq!(map.check_successor(&previous).is_err(), map.shards != previous.shards);
            for members in map.shards.iter().flat_map(|config| config.iter_member_sets()) {
                prop_assert_eq!(members.iter().map(|node| node.0 % 3).collect::<BTreeSet<_>>().len(), 3);
            }
        }
    }
}

#[test]
fn incarnations_follow_their_nodes_and_restart_at_a_rejoin() {
    let (mut map, shard) = (ClusterMap::build(build_nodes(4, 4), 1).unwrap(), ShardId(0));
    let leaving = map.get_members(shard)[1];
    let joining = (0..4).map(NodeId).find(|node| !map.get_config(shard).contains(*node)).unwrap();
    map.begin_replacement(shard, leaving, joining).unwrap();
    let (learner, known) =
        (*map.get_config(shard), Incarnations { config_epoch: 2, slots: [5, 6, 7, 8] });
    map.advance_replacement(shard, 2).unwrap();
    assert_eq!(known.convert(&learner, map.get_config(shard)).slots, [5, 6, 7, 8]);
    map.advance_replacement(shard, 3).unwrap();
    assert_eq!(known.convert(&learner, map.get_config(shard)).slots, [5, 8, 7, 0]);
    map.begin_replacement(shard, joining, leaving).unwrap();
    (5..7).for_each(|epoch| map.advance_replacement(shard, epoch).unwrap());
    let expected = Incarnations { config_epoch: 7, slots: [5, 0, 7, 0] };
    assert_eq!(known.convert(&learner, map.get_config(shard)), expected);
}

#[test]
fn a_former_address_in_a_file_counts_only_if_every_address_differs() {
    let describe = |id, host: &str| NodeInfo {
        id: NodeId(id),
        address: format!("{host}:{id}"),
        zone: id.to_string(),
    };
    let list_overrides = |map: &ClusterMap, hosts: [&str; 3]| {
        let mut nodes: Vec<_> = (0..).zip(hosts).map(|(id, host)| describe(id, host)).collect();
        map.retain_overrides(&mut nodes);
        nodes.iter().map(|node| node.id.0).collect::<Vec<_>>()
    };
    let mut map = ClusterMap::build((0..3).map(|id| describe(id, "a")).collect(), 1).unwrap();
    (0..3).for_each(|id| map.set_address(NodeId(id), format!("b:{id}")).unwrap());
    assert_eq!(list_overrides(&map, ["b", "a", "proxy"]), [2]);
    assert_eq!(list_overrides(&map, ["a", "a", "a"]), [0, 1, 2]);
    map.set_address(NodeId(0), "a:0".to_owned()).unwrap();
    assert_eq!(list_overrides(&map, ["a", "a", "a"]), [1, 2]);
    (0..9).for_each(|port| map.set_address(NodeId(0), format!("c:{port}")).unwrap());
    assert_eq!(map.former_addresses.len(), 4);
}
