//! Properties of the planner.

mod fleet;
mod lag;
mod scale;

use std::collections::BTreeSet;
use std::time::Duration;

use fleet::{EditStatus, Fleet, build_node, report_condition, report_remaining_work};
use pagegate_controller::ControllerOptions;
use pagegate_controller::planner::{BlockReason, Health, Planner, check_removal};
use pagegate_protocol::admin::{NodeStatus, ShardCondition};
use pagegate_protocol::{NodeId, ShardId};
use rand::RngExt;

#[test]
fn random_faults_and_operations_end_repaired_and_balanced() {
    for seed in 0..60 {
        let zone_count = 3 + seed as u32 % 4;
        let node_count = zone_count + seed as u32 % 7;
        let max_changes_per_node = (seed as u32 % 5).try_into().ok();
        let options = ControllerOptions { max_changes_per_node, ..ControllerOptions::default() };
        let shard_count = 8 + seed as u32 % 40;
        let mut fleet = Fleet::with_options(node_count, zone_count, shard_count, seed, options);
        for next_id in node_count..node_count + 30 {
            let id = fleet.map.nodes[fleet.random.random_range(0..fleet.map.nodes.len())].id;
            match fleet.random.random_range(0..6) {
                0 | 1 => _ = fleet.down_ids.insert(id),
                2 => fleet.down_ids.clear(),
                3 => {
                    let zone = fleet.random.random_range(0..zone_count);
                    fleet.map.add_node(build_node(next_id, zone)).unwrap();
                }
                4 if check_removal(&fleet.map, id, &[]).is_ok() => {
                    fleet.map.set_draining(id, true).unwrap()
                }
                _ => _ = fleet.down_ids.remove(&id),
            }
            let seconds = fleet.random.random_range(0..45);
            fleet.run_seconds(seconds);
        }
        fleet.down_ids.clear();
        // The longest backoff of a node that returned.
        fleet.run_seconds(30 * 64);
        fleet.run_until_stable();
        assert!(
            fleet.map.draining_nodes.is_empty() && fleet.block_reasons.is_empty(),
            "seed {seed}"
        );
        let voters = fleet.map.nodes.iter().filter(|node| fleet.voters.contains(&node.id));
        let voter_zones: BTreeSet<_> = voters.map(|node| &node.zone).collect();
        assert_eq!(voter_zones.len(), fleet.voters.len(), "seed {seed}: two voters share a zone");
        for node in &fleet.map.nodes {
            for other in fleet.map.nodes.iter().filter(|other| other.zone == node.zone) {
                assert!(fleet.get_load(node.id) <= fleet.get_load(other.id) + 1, "seed {seed}");
            }
        }
    }
}

#[test]
fn repair_starts_after_the_timeout_and_uses_all_survivors() {
    for seed in 0..5 {
        let (mut fleet, lost_id) = (Fleet::new(10, 10, 256, seed), NodeId(seed as u32));
        fleet.run_until_stable();
        fleet.copies.clear();
        let lost_count = fleet.get_load(lost_id);
        fleet.down_ids.insert(lost_id);
        fleet.run_seconds(29);
        assert!(fleet.copies.is_empty() && !fleet.voters.contains(&lost_id));
        fleet.run_seconds(1);
        assert!(!fleet.copies.is_empty());
        fleet.run_until_stable();
        let targets: BTreeSet<_> = fleet.copies.iter().map(|copy| copy.joining).collect();
        assert_eq!((fleet.get_load(lost_id), targets.len(), fleet.voters.len()), (0, 9, 5));
        assert!(fleet.copies.len() <= lost_count * 5 / 4, "{} copies", fleet.copies.len());
    }
}

#[test]
fn added_node_causes_only_the_copies_of_its_share() {
    for (node_count, zone_count, zone) in [(3, 3, 3), (6, 3, 0), (10, 10, 10), (99, 3, 1)] {
        let mut fleet = Fleet::new(node_count, zone_count, 256, 1);
        fleet.run_until_stable();
        fleet.copies.clear();
        fleet.map.add_node(build_node(node_count, zone)).unwrap();
        fleet.run_until_stable();
        let load = fleet.get_load(NodeId(node_count));
        assert!(load >= 256 * 3 / (node_count as usize + 3), "{node_count} nodes: {load}");
        assert_eq!(fleet.copies.len(), load);
    }
}

#[test]
fn flapping_node_causes_few_copies() {
    for (down_seconds, up_seconds, max_evacuation_count) in
        [(10, 10, 0), (25, 40, 0), (40, 40, 1), (60, 100, 3)]
    {
        let mut fleet = Fleet::new(6, 6, 64, 1);
        let load = fleet.get_load(NodeId(0));
        for _ in 0..3600 / (down_seconds + up_seconds) {
            fleet.down_ids.insert(NodeId(0));
            fleet.run_seconds(down_seconds);
            fleet.down_ids.clear();
            fleet.run_seconds(up_seconds);
        }
        let copy_count = fleet.copies.len();
        assert!(
            copy_count <= max_evacuation_count * load * 5 / 4,
            "{down_seconds} s: {copy_count}"
        );
    }
}

#[test]
fn node_that_is_mostly_down_is_replaced() {
    let mut fleet = Fleet::new(5, 5, 16, 1);
    for _ in 0..10 {
        fleet.down_ids.insert(NodeId(0));
        fleet.run_seconds(20);
        fleet.down_ids.clear();
        fleet.run_seconds(1);
    }
    assert_eq!(fleet.get_load(NodeId(0)), 0);
}

#[test]
fn a_voter_of_a_dead_zone_is_replaced_until_the_zone_returns() {
    let mut fleet = Fleet::new(6, 3, 12, 1);
    fleet.run_until_stable();
    fleet.down_ids = [2, 5].map(NodeId).into();
    fleet.run_seconds(60);
    assert_eq!(fleet.voters, [0, 1, 3].map(NodeId).into());
    fleet.down_ids.clear();
    fleet.run_seconds(60);
    assert_eq!(fleet.voters, [0, 1, 2].map(NodeId).into());
}

#[test]
fn nothing_changes_while_or_right_after_most_nodes_are_unreachable() {
    let mut fleet = Fleet::new(9, 9, 64, 1);
    fleet.run_until_stable();
    let (version, voters) = (fleet.map.version, fleet.voters.clone());
    fleet.down_ids = (4..9).map(NodeId).collect();
    fleet.run_seconds(600);
    assert_eq!(
        (&fleet.block_reasons[..], &fleet.voters),
        (&[BlockReason::MajorityUnreachable][..], &voters)
    );
    fleet.down_ids = [NodeId(8)].into();
    fleet.run_seconds(20);
    assert_eq!(fleet.map.version, version);
}

#[test]
fn change_is_aborted_when_its_target_stops_or_a_staying_member_blocks_it() {
    // A learner outlasts its own restart and that of a staying member, so that its copy is not lost.
    for (stopped_id, is_joint, abort_seconds) in
        [(3, false, 30), (3, true, 1), (0, true, 1), (0, false, 30)]
    {
        let mut fleet = Fleet::new(3, 3, 16, 1);
        fleet.copy_probability = 1.0;
        fleet.map.add_node(build_node(3, 1)).unwrap();
        fleet.run_seconds(1 + u32::from(is_joint));
        fleet.copy_probability = 0.0;
        fleet.down_ids.insert(NodeId(stopped_id));
        let count_changes = |fleet: &Fleet| {
            let changes = fleet.map.shards.iter().filter(|it| it.replacement.is_some());
            changes.inspect(|config| assert_eq!(config.is_joint(), is_joint)).count()
        };
        fleet.run_seconds(abort_seconds - 1);
        assert!(count_changes(&fleet) > 0);
        fleet.run_seconds(1);
        assert_eq!(count_changes(&fleet), 0);
    }
}

#[test]
fn node_that_answers_only_the_leader_is_replaced() {
    const SILENCE: (NodeId, Duration) = (NodeId(3), Duration::from_secs(3));
    let cases: [(EditStatus, bool); 4] = [
        (|id, status| status.wal_wait = Duration::from_secs(if id.0 == 3 { 5 } else { 0 }), true),
        (|id, status| status.silent_peers.extend((id.0 != 3).then_some(SILENCE)), true),
        (|id, status| status.silent_peers.extend((id.0 == 0).then_some(SILENCE)), false),
        (|_, status| status.nodes_silent_for_hosts.push(NodeId(3)), false),
    ];
    for (index, (edit_status, is_replaced)) in cases.into_iter().enumerate() {
        let mut fleet = Fleet::new(4, 4, 16, 1);
        fleet.edit_status = edit_status;
        fleet.run_until_stable();
        assert_eq!(fleet.get_load(NodeId(3)) == 0, is_replaced, "case {index}");
    }
}

#[test]
fn learner_that_cannot_reach_a_staying_member_gives_way_to_another() {
    let mut fleet = Fleet::new(3, 3, 1, 1);
    fleet.copy_probability = 0.0;
    fleet.map.add_node(build_node(3, 2)).unwrap();
    fleet.map.set_draining(NodeId(2), true).unwrap();
    fleet.run_seconds(1);
    fleet.map.add_node(build_node(4, 2)).unwrap();
    fleet.edit_status = report_cut_off_learner;
    fleet.run_seconds(29);
    assert_eq!(list_joining_ids(&fleet), [3]);
    fleet.run_seconds(2);
    assert_eq!(list_joining_ids(&fleet), [3, 4]);
}

/// Node 3 gets no reply from node 0, and so no summary of shard 0.
fn report_cut_off_learner(id: NodeId, status: &mut NodeStatus) {
    if id.0 == 3 {
        status.silent_peers.push((NodeId(0), Duration::from_secs(15)));
        report_condition(status, ShardId(0), ShardCondition::WaitingForPeers(vec![NodeId(0)]));
    }
}

/// Returns a fleet whose only shard has begun to move to node 3. Node 4 could take it instead.
fn start_move_beside_spare() -> Fleet {
    let mut fleet = Fleet::new(3, 3, 1, 1);
    fleet.copy_probability = 0.0;
    fleet.map.add_node(build_node(3, 2)).unwrap();
    fleet.map.set_draining(NodeId(2), true).unwrap();
    fleet.run_seconds(1);
    fleet.map.add_node(build_node(4, 2)).unwrap();
    fleet
}

fn list_joining_ids(fleet: &Fleet) -> Vec<u32> {
    fleet.copies.iter().map(|copy| copy.joining.0).collect()
}

#[test]
fn learner_that_a_staying_member_cannot_reach_gives_way_to_another() {
    let mut fleet = start_move_beside_spare();
    fleet.edit_status = |id, status| {
        status.silent_peers.extend((id.0 == 0).then_some((NodeId(3), Duration::from_secs(60))));
        if id.0 == 3 {
            report_condition(status, ShardId(0), ShardCondition::WaitingForPeers(vec![NodeId(0)]));
        }
    };
    fleet.run_seconds(60);
    assert_eq!(list_joining_ids(&fleet), [3, 4], "the move never ends");
}

#[test]
fn learner_keeps_its_copy_while_its_full_wal_defers_the_members() {
    let mut fleet = start_move_beside_spare();
    fleet.edit_status = |id, status| {
        status.silent_peers.extend((id.0 < 2).then_some((NodeId(3), Duration::from_secs(60))));
        status.is_refusing_writes = id.0 == 3;
    };
    fleet.run_seconds(60);
    assert_eq!(list_joining_ids(&fleet), [3]);
}

#[test]
fn silence_that_has_aged_during_a_write_of_the_learner_does_not_end_its_move() {
    let mut fleet = start_move_beside_spare();
    fleet.edit_status =
        |id, status| status.wal_wait = Duration::from_secs(15 * u64::from(id.0 == 3));
    fleet.run_seconds(15);
    fleet.edit_status = |id, status| {
        status.silent_peers.extend((id.0 == 3).then_some((NodeId(0), Duration::from_secs(15))));
    };
    fleet.run_seconds(8);
    assert_eq!(list_joining_ids(&fleet), [3], "the move was aborted");
    fleet.edit_status = report_cut_off_learner;
    fleet.run_seconds(31);
    assert_eq!(list_joining_ids(&fleet), [3, 4]);
}

#[test]
fn short_writes_of_a_learner_do_not_hide_that_it_is_cut_off() {
    let writes: [EditStatus; 2] = [
        |id, status| {
            report_cut_off_learner(id, status);
            status.wal_wait = Duration::from_secs(4 * u64::from(id.0 == 3));
        },
        |id, status| {
            report_cut_off_learner(id, status);
            status.wal_wait = Duration::from_secs(7 * u64::from(id.0 == 3));
        },
    ];
    for write in writes {
        let mut fleet = start_move_beside_spare();
        for edit_status in [write, report_cut_off_learner].into_iter().cycle().take(31) {
            fleet.edit_status = edit_status;
            fleet.run_seconds(1);
        }
        assert_eq!(list_joining_ids(&fleet), [3, 4]);
    }
}

/// Returns a fleet in which node 3 is a member of one shard, and the learner of another.
fn start_move_to_member() -> Fleet {
    let mut fleet = Fleet::new(3, 3, 2, 1);
    fleet.copy_probability = 0.0;
    fleet.map.add_node(build_node(3, 2)).unwrap();
    let members = &mut fleet.map.shards[0].members;
    *members.iter_mut().find(|id| id.0 == 2).unwrap() = NodeId(3);
    fleet.map.set_draining(NodeId(2), true).unwrap();
    fleet.run_seconds(1);
    assert!(fleet.map.shards[1].replacement.is_some());
    fleet
}

fn report_silent_learner(id: NodeId, status: &mut NodeStatus) {
    status.silent_peers.extend((id.0 < 2).then_some((NodeId(3), Duration::from_secs(15))));
}

#[test]
fn member_keeps_its_copy_of_another_shard_at_the_end_of_a_long_write() {
    let mut fleet = start_move_to_member();
    let version = fleet.map.version;
    fleet.edit_status = |id, status| {
        report_silent_learner(id, status);
        status.wal_wait = Duration::from_secs(15 * u64::from(id.0 == 3));
    };
    fleet.run_seconds(15);
    assert_eq!(fleet.map.version, version);
    fleet.edit_status = report_silent_learner;
    fleet.run_seconds(3);
    assert_eq!(fleet.map.version, version, "the move was aborted");
}

#[test]
fn member_keeps_its_copy_of_another_shard_while_its_wal_is_full() {
    let mut fleet = start_move_to_member();
    fleet.edit_status = |id, status| {
        report_silent_learner(id, status);
        status.is_refusing_writes = id.0 == 3;
    };
    fleet.run_seconds(10);
    assert!(fleet.map.shards[1].replacement.is_some(), "the move was aborted");
}

#[test]
fn replacement_of_a_lost_node_gathers_its_scattered_shards() {
    let mut fleet = Fleet::new(30, 3, 600, 1);
    let initial_count = fleet.count_ranges();
    fleet.down_ids.insert(NodeId(7));
    fleet.run_until_stable();
    let repaired_count = fleet.count_ranges();
    fleet.map.add_node(build_node(30, 1)).unwrap();
    fleet.run_until_stable();
    let counts = (initial_count, repaired_count, fleet.count_ranges());
    assert!(counts.1 > counts.0 && counts.2 <= counts.0 + (counts.1 - counts.0) / 4, "{counts:?}");
}

#[test]
fn nodes_that_are_added_together_receive_ranges() {
    let mut fleet = Fleet::new(15, 3, 600, 1);
    (15..30).for_each(|id| fleet.map.add_node(build_node(id, id % 3)).unwrap());
    fleet.run_until_stable();
    // 900 replicas have moved.
    assert!(fleet.count_ranges() <= 30 * 5, "{} ranges", fleet.count_ranges());
}

#[test]
fn lost_zone_is_reported_and_blocks_removals() {
    let mut fleet = Fleet::new(4, 3, 16, 1);
    fleet.down_ids.insert(NodeId(1));
    fleet.run_until_stable();
    assert_eq!(fleet.block_reasons, [BlockReason::NoTarget { node: NodeId(1), shard_count: 16 }]);
    assert!(check_removal(&fleet.map, NodeId(0), &[]).is_ok());
    assert!(check_removal(&fleet.map, NodeId(0), &[NodeId(3)]).unwrap_err().contains("live nodes"));
    assert!(check_removal(&fleet.map, NodeId(1), &[]).unwrap_err().contains("in 2 zones"));
}

#[test]
fn target_that_has_just_returned_is_not_reported_as_missing() {
    let mut fleet = Fleet::new(4, 4, 16, 1);
    fleet.down_ids.insert(NodeId(3));
    fleet.run_seconds(1);
    fleet.down_ids.clear();
    fleet.map.set_draining(NodeId(0), true).unwrap();
    fleet.run_seconds(1);
    let expected = BlockReason::UnstableTarget { node: NodeId(0), shard_count: 4 };
    assert_eq!(fleet.block_reasons, [expected]);
}

#[test]
fn pause_of_the_leader_is_not_downtime() {
    let Fleet { map, mut planner, .. } = Fleet::new(3, 3, 1, 1);
    for _ in 0..2 {
        planner.observations.advance_time(&map, Duration::from_secs(3600));
        planner.observations.record_poll(NodeId(0), None);
    }
    assert_eq!(planner.observations.get_health(NodeId(0)), Health::Suspect);
}

#[test]
fn time_in_which_a_poll_fails_is_downtime() {
    let Fleet { map, planner: Planner { mut observations, .. }, .. } = Fleet::new(3, 3, 1, 1);
    for second in 1..=30 {
        assert_ne!(observations.get_health(NodeId(0)), Health::Dead);
        if second == 6 {
            observations.record_poll(NodeId(0), None);
        }
        observations.advance_time(&map, Duration::from_secs(1));
    }
    assert_eq!(observations.get_health(NodeId(0)), Health::Dead);
}

#[test]
fn invalid_options_are_refused() {
    let parse = |text: &str| ControllerOptions::from_table(text.parse().unwrap());
    assert_eq!(parse("failure_timeout = '2m'").unwrap().failure_timeout, Duration::from_secs(120));
    assert!(parse("failure_timeout = '0s'").unwrap_err().contains("at least 1s"));
    assert!(parse("max_changes_per_node = 0").is_err());
    assert!(parse("timeout = '1s'").unwrap_err().contains("unknown field"));
}

#[test]
fn zone_with_half_of_the_nodes_is_replaced() {
    let mut fleet = Fleet::new(3, 3, 16, 1);
    for (id, zone) in [(3, 0), (4, 0), (5, 3)] {
        fleet.map.add_node(build_node(id, zone)).unwrap();
    }
    fleet.run_until_stable();
    fleet.down_ids = [0, 3, 4].map(NodeId).into();
    fleet.run_until_stable();
    assert_eq!([1, 2, 5].map(|id| fleet.get_load(NodeId(id))), [16; 3]);
}

#[test]
fn lagging_one_of_two_full_members_is_replaced_first() {
    let mut fleet = Fleet::new(3, 3, 8, 1);
    fleet.edit_status = |id, status| {
        status.disk_error = (id.0 < 2).then(|| "full".to_owned());
        let lagging = (0..8).map(|shard| (ShardId(shard), ShardCondition::CatchingUp(1)));
        status.incomplete_shards.extend(lagging.filter(|_| id.0 == 1));
    };
    fleet.run_seconds(30);
    (3..5).for_each(|id| fleet.map.add_node(build_node(id, id - 3)).unwrap());
    fleet.run_until_stable();
    assert_eq!([0, 1].map(|id| fleet.get_load(NodeId(id))), [0; 2]);
}

#[test]
fn node_that_keeps_retired_logs_is_removed_once_every_member_is_complete() {
    let mut fleet = Fleet::new(4, 4, 4, 1);
    fleet.map.set_draining(NodeId(3), true).unwrap();
    while fleet.get_load(NodeId(3)) > 0 {
        fleet.run_seconds(1);
    }
    fleet.edit_status = |id, status| {
        status.retired_shard_count = u32::from(id.0 == 3);
        status
            .incomplete_shards
            .extend((id.0 == 0).then_some((ShardId(0), ShardCondition::Syncing)));
    };
    fleet.run_until_stable();
    assert!(fleet.map.get_node(NodeId(3)).is_some());
    fleet.edit_status = |id, status| status.retired_shard_count = u32::from(id.0 == 3);
    fleet.run_until_stable();
    assert!(fleet.map.get_node(NodeId(3)).is_none());
}

/// Node 3 never learns of its move, and so reports no silent member. Node 4 joins its zone later.
#[test]
fn target_that_keeps_an_old_map_gives_way() {
    let mut fleet = Fleet::new(3, 3, 1, 1);
    fleet.copy_probability = 0.0;
    fleet.edit_status = |id, status| {
        if id.0 == 3 {
            *status = NodeStatus { map_version: 1, ..NodeStatus::default() };
        }
    };
    fleet.map.add_node(build_node(3, 2)).unwrap();
    fleet.map.set_draining(NodeId(2), true).unwrap();
    fleet.run_seconds(5);
    let find_target = |fleet: &Fleet| fleet.map.shards[0].replacement.map(|it| it.joining);
    assert_eq!(find_target(&fleet), Some(NodeId(3)));
    fleet.run_seconds(26);
    assert_eq!(find_target(&fleet), None);
    fleet.map.add_node(build_node(4, 2)).unwrap();
    fleet.run_seconds(60);
    assert_eq!(find_target(&fleet), Some(NodeId(4)));
}

/// A node reports a map only once it is fsynced.
#[test]
fn dead_node_is_replaced_beside_a_member_that_reports_an_old_map() {
    let mut fleet = Fleet::new(3, 3, 1, 1);
    fleet.edit_status = |id, status| {
        if id.0 == 0 {
            status.map_version = 1;
        }
    };
    fleet.map.add_node(build_node(3, 2)).unwrap();
    fleet.run_seconds(15);
    fleet.down_ids.insert(NodeId(2));
    fleet.run_seconds(60);
    assert!(!fleet.map.shards[0].members.contains(&NodeId(2)), "the dead node is not replaced");
}

#[test]
fn learner_keeps_its_copy_while_its_disk_defers_a_map() {
    let mut fleet = start_move_beside_spare();
    fleet.edit_status = |id, status| {
        if id.0 == 3 {
            (status.map_version, status.wal_wait) = (4, Duration::from_secs(2));
        }
    };
    fleet.run_seconds(15);
    assert_eq!(list_joining_ids(&fleet), [3], "the move was aborted");
}

/// Node 3 cannot connect to the members of the shards that it has left, and so keeps its old map.
#[test]
fn node_without_shards_that_keeps_an_old_map_delays_no_removal() {
    let mut fleet = Fleet::new(5, 5, 4, 1);
    [3, 4].into_iter().for_each(|id| fleet.map.set_draining(NodeId(id), true).unwrap());
    fleet.edit_status = |id, status| {
        if id.0 == 3 {
            status.map_version = 1;
        }
    };
    let edit_stale_status = fleet.edit_status;
    while fleet.get_load(NodeId(3)) + fleet.get_load(NodeId(4)) > 0 {
        fleet.run_seconds(1);
    }
    fleet.edit_status = |id, status| match id.0 {
        0 => status.incomplete_shards.push((ShardId(0), ShardCondition::Syncing)),
        3 => status.map_version = 1,
        _ => {}
    };
    fleet.run_until_stable();
    assert_eq!([3, 4].map(|id| fleet.map.get_node(NodeId(id)).is_some()), [true, false]);
    fleet.edit_status = edit_stale_status;
    fleet.run_until_stable();
    assert!(fleet.map.get_node(NodeId(3)).is_none());
}

/// One copy is one WAL write, during which the remaining work stays as it is.
#[test]
fn only_learner_gets_twice_the_time_after_each_write_that_outlasts_it() {
    let mut fleet = Fleet::new(3, 3, 1, 1);
    fleet.copy_probability = 0.0;
    fleet.map.add_node(build_node(3, 2)).unwrap();
    fleet.map.set_draining(NodeId(2), true).unwrap();
    for timeout_s in [30, 60, 120] {
        fleet.edit_status = |_, _| ();
        while fleet.map.shards[0].replacement.is_none() {
            assert!(fleet.step_count < 3600, "the move is not tried again");
            fleet.run_seconds(1);
        }
        fleet.edit_status = |id, status| {
            if id.0 == 3 {
                status.wal_wait = Duration::from_secs(5);
                report_remaining_work(status, ShardId(0), 1);
            }
        };
        fleet.run_seconds(timeout_s);
        assert!(fleet.map.shards[0].replacement.is_some(), "timeout_s {timeout_s}");
        fleet.run_seconds(1);
        assert!(fleet.map.shards[0].replacement.is_none(), "timeout_s {timeout_s}");
    }
}

fn report_learner_work(id: NodeId, status: &mut NodeStatus, shard: ShardId, work: u32) {
    if id.0 == 3 {
        report_remaining_work(status, shard, work);
    }
}

#[test]
fn learner_that_repeats_its_copy_gives_way() {
    let mut fleet = start_move_beside_spare();
    let reports: [EditStatus; 2] = [
        |id, status| report_learner_work(id, status, ShardId(0), 9),
        |id, status| report_learner_work(id, status, ShardId(0), 5),
    ];
    for edit_status in reports.into_iter().cycle().take(33) {
        fleet.edit_status = edit_status;
        fleet.run_seconds(1);
    }
    assert_eq!(list_joining_ids(&fleet), [3, 4]);
}

#[test]
fn shard_may_wait_for_the_learners_other_copies() {
    let mut fleet = Fleet::new(3, 3, 2, 1);
    fleet.copy_probability = 0.0;
    fleet.map.add_node(build_node(3, 2)).unwrap();
    fleet.map.set_draining(NodeId(2), true).unwrap();
    fleet.run_seconds(1);
    fleet.edit_status = |id, status| report_learner_work(id, status, ShardId(1), 7);
    fleet.run_seconds(600);
    assert_eq!(list_joining_ids(&fleet), [3, 3]);
    assert!(fleet.map.shards.iter().all(|config| config.replacement.is_some()));
}

#[test]
fn learner_without_disk_space_gives_way_and_is_tried_again_later() {
    let mut fleet = Fleet::new(3, 3, 1, 1);
    fleet.copy_probability = 0.0;
    fleet.map.add_node(build_node(3, 2)).unwrap();
    fleet.map.set_draining(NodeId(2), true).unwrap();
    fleet.run_seconds(1);
    fleet.edit_status = |id, status| {
        if id.0 == 3 {
            report_condition(status, ShardId(0), ShardCondition::LacksSpace);
        }
    };
    fleet.run_seconds(29);
    assert!(fleet.map.shards[0].replacement.is_some());
    fleet.run_seconds(1);
    fleet.edit_status = |_, _| ();
    fleet.run_seconds(299);
    assert_eq!(fleet.block_reasons, [BlockReason::NoTarget { node: NodeId(2), shard_count: 1 }]);
    fleet.run_seconds(1);
    assert_eq!(fleet.copies.len(), 2);
}
