//! Members that answer every poll, and stay behind their peers.

use std::collections::BTreeSet;

use pagegate_controller::planner::{BlockReason, Health};
use pagegate_protocol::{NodeId, ShardId};

use crate::fleet::{EditStatus, Fleet, build_node, report_remaining_work};

const SLOW_ID: NodeId = NodeId(3);

/// Runs for `duration_s`. Each of `ids` is behind in all its shards while it has over `capacity`.
fn run_with_capacity(fleet: &mut Fleet, ids: &[NodeId], capacity: usize, duration_s: u32) {
    for _ in 0..duration_s {
        let overloaded = ids.iter().filter(|id| fleet.get_load(**id) > capacity);
        fleet.remaining_work = overloaded.map(|id| (*id, 10)).collect();
        fleet.run_seconds(1);
    }
}

#[test]
fn lagging_member_is_relieved_until_it_keeps_up_and_settles_near_its_capacity() {
    let mut fleet = Fleet::new(4, 3, 64, 1);
    run_with_capacity(&mut fleet, &[SLOW_ID], 20, 29);
    assert!(fleet.copies.is_empty());
    run_with_capacity(&mut fleet, &[SLOW_ID], 20, 2);
    assert_eq!(fleet.planner.observations.get_health(SLOW_ID), Health::Lagging);
    let mut loads = Vec::new();
    for _ in 0..4 * 3600 {
        run_with_capacity(&mut fleet, &[SLOW_ID], 20, 1);
        loads.push(fleet.get_load(SLOW_ID));
    }
    let overload_s = loads.iter().filter(|load| **load > 20).count();
    let mean_load = loads.iter().sum::<usize>() / loads.len();
    println!("{overload_s} s overloaded, mean load {mean_load}, {} copies", fleet.copies.len());
    assert!(overload_s < loads.len() / 50 && mean_load >= 15 && fleet.copies.len() < 128);
}

#[test]
fn member_gets_its_shards_back_after_a_passing_lag() {
    let mut fleet = Fleet::new(4, 3, 64, 1);
    run_with_capacity(&mut fleet, &[SLOW_ID], 4, 80);
    assert!(fleet.get_load(SLOW_ID) <= 12);
    run_with_capacity(&mut fleet, &[SLOW_ID], 64, 150);
    assert_eq!(fleet.get_load(SLOW_ID), 32);
}

/// Under a load that takes whatever a quorum gives, the third replicas stay behind, often in one zone.
#[test]
fn overload_of_one_zone_moves_nothing() {
    for slow_count in 2..=6 {
        let mut fleet = Fleet::new(18, 3, 128, 1);
        let slow_ids: Vec<_> = (0..slow_count).map(|index| NodeId(3 * index)).collect();
        run_with_capacity(&mut fleet, &slow_ids, 0, 300);
        assert!(fleet.copies.is_empty(), "{slow_count} slow nodes: {:?}", fleet.copies);
    }
}

#[test]
fn member_that_is_behind_in_imports_is_relieved_only_after_ten_minutes() {
    let mut fleet = Fleet::new(4, 3, 64, 1);
    fleet.edit_status = |_, it| it.loading_database_count = 6 * it.incomplete_shards.len() as u32;
    run_with_capacity(&mut fleet, &[SLOW_ID], 20, 600);
    assert!(fleet.copies.is_empty());
    run_with_capacity(&mut fleet, &[SLOW_ID], 20, 40);
    assert!(fleet.get_load(SLOW_ID) <= 20);
}

#[test]
fn member_that_reports_no_lag_is_relieved_if_two_peers_find_it_slow() {
    let edits: [(EditStatus, bool); 2] = [
        (|id, it| it.slow_peers.extend((id.0 == 1).then_some(SLOW_ID)), false),
        (|id, it| it.slow_peers.extend([1, 2].contains(&id.0).then_some(SLOW_ID)), true),
    ];
    for (edit_status, is_relieved) in edits {
        let mut fleet = Fleet::new(4, 3, 64, 1);
        fleet.edit_status = edit_status;
        fleet.run_seconds(40);
        assert_eq!(fleet.get_load(SLOW_ID) < 32, is_relieved);
    }
}

/// Merged copies end its backlog at a load whose commits then queue again.
#[test]
fn relief_continues_at_once_if_the_member_falls_behind_again() {
    let mut fleet = Fleet::new(4, 3, 64, 1);
    run_with_capacity(&mut fleet, &[SLOW_ID], 20, 55);
    assert_eq!(fleet.planner.observations.get_health(SLOW_ID), Health::Up);
    assert!(fleet.get_load(SLOW_ID) > 12);
    run_with_capacity(&mut fleet, &[SLOW_ID], 12, 12);
    assert!(fleet.get_load(SLOW_ID) <= 12);
    run_with_capacity(&mut fleet, &[SLOW_ID], 64, 150);
    assert_eq!(fleet.get_load(SLOW_ID), 32);
}

/// On a busy cluster a copy makes its nodes fall behind too.
#[test]
fn few_nodes_of_a_large_cluster_are_relieved_at_once_and_none_if_many_lag() {
    for (slow_count, expected_count) in [(6, 2), (15, 0)] {
        let mut fleet = Fleet::new(96, 3, 1024, 1);
        let slow_ids: Vec<_> = (0..slow_count).map(|index| NodeId(5 * index)).collect();
        let mut max_count = 0;
        for _ in 0..60 {
            run_with_capacity(&mut fleet, &slow_ids, 0, 1);
            let replacements = fleet.map.shards.iter().filter_map(|config| config.replacement);
            max_count = max_count.max(BTreeSet::from_iter(replacements.map(|it| it.leaving)).len());
        }
        assert_eq!(max_count, expected_count, "{slow_count} slow nodes");
    }
}

#[test]
fn lag_in_imports_of_other_nodes_excuses_a_slow_one() {
    let mut fleet = Fleet::new(48, 3, 256, 1);
    fleet.edit_status = |id, it| {
        it.loading_database_count = 10 * it.incomplete_shards.len() as u32;
        it.slow_peers.extend([7, 8].contains(&id.0).then_some(SLOW_ID));
    };
    run_with_capacity(&mut fleet, &[NodeId(1), NodeId(2)], 0, 120);
    assert!(fleet.copies.is_empty());
    run_with_capacity(&mut fleet, &[], 0, 40);
    assert!(!fleet.copies.is_empty());
}

#[test]
fn member_that_lags_again_and_again_gets_no_shards_back_for_long() {
    let mut fleet = Fleet::new(4, 3, 64, 1);
    // It can carry everything during half of the time.
    for _ in 0..15 {
        run_with_capacity(&mut fleet, &[SLOW_ID], 4, 60);
        run_with_capacity(&mut fleet, &[SLOW_ID], 64, 60);
    }
    let returned_count = fleet.copies.iter().filter(|it| it.joining == SLOW_ID).count();
    assert!((1..=32).contains(&returned_count), "{returned_count} shards in half an hour");
}

#[test]
fn repair_gives_no_shard_to_a_relieved_node() {
    let mut fleet = Fleet::new(12, 3, 128, 1);
    run_with_capacity(&mut fleet, &[SLOW_ID], 4, 80);
    fleet.down_ids.insert(NodeId(6));
    run_with_capacity(&mut fleet, &[SLOW_ID], 64, 60);
    assert_eq!(fleet.get_load(NodeId(6)), 0);
    assert!(!fleet.copies.iter().any(|it| (it.leaving, it.joining) == (NodeId(6), SLOW_ID)));
}

#[test]
fn joint_epoch_does_not_begin_while_two_of_its_final_members_are_behind() {
    let mut fleet = Fleet::new(3, 3, 1, 1);
    fleet.map.add_node(build_node(3, 0)).unwrap();
    fleet.map.begin_replacement(ShardId(0), NodeId(0), SLOW_ID).unwrap();
    fleet.copy_probability = 1.0;
    fleet.edit_status = |id, it| {
        (id.0 % 2 == 1).then(|| report_remaining_work(it, ShardId(0), 1));
    };
    fleet.run_seconds(10);
    assert!(!fleet.map.shards[0].is_joint() && fleet.get_load(SLOW_ID) == 0);
    fleet.edit_status = |id, it| _ = (id.0 == 1).then(|| report_remaining_work(it, ShardId(0), 1));
    fleet.run_seconds(2);
    assert_eq!(fleet.get_load(SLOW_ID), 1);
}

#[test]
fn lagging_node_takes_the_shards_of_a_dead_one_if_no_other_can() {
    let mut fleet = Fleet::new(4, 3, 16, 1);
    fleet.edit_status = |id, it| it.slow_peers.extend([1, 2].contains(&id.0).then_some(SLOW_ID));
    fleet.run_seconds(5);
    fleet.down_ids.insert(NodeId(0));
    fleet.run_seconds(90);
    assert_eq!(fleet.planner.observations.get_health(SLOW_ID), Health::Lagging);
    assert_eq!(fleet.get_load(NodeId(0)), 0);
}

#[test]
fn member_that_is_mostly_current_again_is_no_longer_lagging() {
    let mut fleet = Fleet::new(3, 3, 4, 1);
    run_with_capacity(&mut fleet, &[NodeId(1)], 0, 31);
    assert_eq!(fleet.planner.observations.get_health(NodeId(1)), Health::Lagging);
    for second in 0..40 {
        run_with_capacity(&mut fleet, &[NodeId(1)], if second % 5 == 0 { 0 } else { 4 }, 1);
    }
    assert_eq!(fleet.planner.observations.get_health(NodeId(1)), Health::Up);
}

#[test]
fn relieved_member_that_is_behind_in_single_polls_gets_its_shards_back() {
    let mut fleet = Fleet::new(4, 3, 64, 1);
    run_with_capacity(&mut fleet, &[SLOW_ID], 20, 55);
    for second in 0..180 {
        run_with_capacity(&mut fleet, &[SLOW_ID], if second % 5 == 0 { 0 } else { 64 }, 1);
        assert_eq!(fleet.planner.observations.get_health(SLOW_ID), Health::Up);
    }
    assert_eq!(fleet.get_load(SLOW_ID), 32);
}

#[test]
fn relief_leaves_a_third_of_the_targets_disk_free() {
    for (free_gib, is_relieved) in [(16, false), (64, true)] {
        let mut fleet = Fleet::new(4, 3, 64, 1);
        fleet.edit_status = match free_gib {
            16 => |_, it| {
                (it.shard_count, it.stored_bytes, it.free_disk_bytes) = (32, 32 << 30, 16 << 30)
            },
            _ => |_, it| {
                (it.shard_count, it.stored_bytes, it.free_disk_bytes) = (32, 32 << 30, 64 << 30)
            },
        };
        run_with_capacity(&mut fleet, &[SLOW_ID], 20, 100);
        assert_eq!(!fleet.copies.is_empty(), is_relieved, "{free_gib} GiB are free");
    }
}

#[test]
fn lowered_load_ends_with_the_nodes_process() {
    let mut fleet = Fleet::new(4, 3, 64, 1);
    run_with_capacity(&mut fleet, &[SLOW_ID], 20, 60);
    assert!(fleet.get_load(SLOW_ID) <= 20);
    fleet.edit_status = |_, status| status.process_nonce = 1;
    fleet.run_seconds(20);
    assert_eq!(fleet.get_load(SLOW_ID), 32);
}

#[test]
fn member_that_gains_keeps_its_shards_however_long_it_takes() {
    let mut fleet = Fleet::new(4, 3, 64, 1);
    // It learns of its work during the first seconds, and then completes some in each 8 s.
    for work in (1..=8).map(|second| 100 * second).chain((0..600).map(|second| 800 - second / 8)) {
        fleet.remaining_work = [(SLOW_ID, work)].into();
        fleet.run_seconds(1);
    }
    assert!(fleet.copies.is_empty());
}

#[test]
fn member_that_is_mostly_current_keeps_its_shards() {
    let mut fleet = Fleet::new(4, 3, 64, 1);
    for second in 0..600 {
        fleet.remaining_work = [(SLOW_ID, 5)].into_iter().filter(|_| second % 5 == 0).collect();
        fleet.run_seconds(1);
    }
    assert!(fleet.copies.is_empty());
}

#[test]
fn general_overload_moves_nothing_until_a_node_is_added() {
    let mut fleet = Fleet::new(9, 3, 60, 1);
    let slow_ids = [0, 1, 3, 4].map(NodeId);
    run_with_capacity(&mut fleet, &slow_ids, 0, 300);
    assert!(fleet.copies.is_empty());
    fleet.map.add_node(build_node(9, 0)).unwrap();
    run_with_capacity(&mut fleet, &slow_ids, 0, 300);
    assert!(fleet.get_load(NodeId(9)) > 0);
}

#[test]
fn lagging_member_without_a_target_is_reported() {
    let mut fleet = Fleet::new(3, 3, 4, 1);
    run_with_capacity(&mut fleet, &[NodeId(1)], 0, 31);
    assert_eq!(fleet.block_reasons, [BlockReason::NoTarget { node: NodeId(1), shard_count: 4 }]);
    assert_eq!(fleet.map.get_config(ShardId(0)).epoch, 1);
}
