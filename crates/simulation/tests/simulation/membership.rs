//! Replacements that must keep the cluster available: dead members, aborts, stale hosts and pacing.

use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{ClusterMap, NodeId};
use pagegate_replication::client::{OpenError, OpenMode};
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Profile, SessionState, Simulation, Termination, Write};

use crate::support::*;

fn wait_for_deletion(simulation: &mut Simulation, node: usize) {
    simulation.wait_until("the former member has deleted its files", |simulation| {
        simulation.get_status(node).unwrap().database_count == 0
            && simulation.get_disk(node).list_files("segment-").is_empty()
    });
}

#[test]
fn no_commit_waits_for_a_retry_during_a_replacement() {
    for is_leaving_dead in [false, true] {
        let (mut simulation, session) = start_cluster_with_spares();
        if is_leaving_dead {
            simulation.stop_node(C, Termination::PowerLoss);
        }
        simulation.begin_replacement(SHARD, C, D);
        for _ in 0..50 {
            let sequence = simulation.send_write(session, Write::Small);
            simulation.advance_replacements(D);
            simulation.publish_map(&[D]);
            simulation.run_for(SETTLE_TIME);
            assert_eq!(simulation.get_session(session).flushed, sequence);
        }
        assert_eq!(simulation.get_host_map(0), simulation.get_map());
        assert!(simulation.get_members(0).contains(&D));
        simulation.check_recovery();
    }
}

#[test]
fn a_restart_does_not_wait_for_a_member_that_has_been_replaced() {
    let (mut simulation, session) = start_cluster_with_spares();
    let disk_before_change = simulation.get_disk(A).copy_synced_state();
    simulation.stop_node(C, Termination::PowerLoss);
    simulation.replace_member(SHARD, C, D);
    let sequence = simulation.write_durably(session, Write::Small);
    simulation.replace_disk(A, Some(disk_before_change));
    simulation.start_node(A);
    simulation
        .wait_until("the node has recovered", |simulation| find_condition(simulation, A).is_none());
    simulation.stop_node(B, Termination::PowerLoss);
    assert_eq!(recover_sequence(&mut simulation, 1), sequence);
    simulation.check_recovery();
}

#[test]
fn a_former_member_deletes_its_logs_only_when_all_members_are_complete_and_can_rejoin() {
    let (mut simulation, session) = start_cluster_with_spares();
    simulation.stop_node(C, Termination::PowerLoss);
    simulation.replace_member(SHARD, C, D);
    simulation.stop_node(B, Termination::PowerLoss);
    simulation.start_node(C);
    simulation.run_for(Duration::from_secs(10));
    let status = simulation.get_status(C).unwrap();
    assert_eq!((status.shard_count, status.retired_shard_count, status.database_count), (0, 1, 1));
    simulation.start_node(B);
    wait_for_deletion(&mut simulation, C);

    let sequence = simulation.write_durably(session, Write::Small);
    simulation.replace_member(SHARD, A, C);
    simulation.stop_node(B, Termination::PowerLoss);
    assert_eq!(recover_sequence(&mut simulation, 1), sequence);
    simulation.check_recovery();
}

#[test]
pub fn a_restart_does_not_wait_for_a_learner() {
    let (mut simulation, session) = start_cluster_with_spares();
    simulation.begin_replacement(SHARD, C, D);
    simulation.publish_map(&[D]);
    hold_copies(&mut simulation, D);
    simulation.stop_node(D, Termination::PowerLoss);
    simulation.stop_node(A, Termination::PowerLoss);
    simulation.start_node(A);
    simulation
        .wait_until("the node has recovered", |simulation| find_condition(simulation, A).is_none());
    simulation.stop_node(B, Termination::PowerLoss);
    simulation.write_durably(session, Write::Small);
    simulation.check_recovery();
}

#[test]
fn an_abort_ends_the_wait_for_a_dead_joining_node() {
    let (mut simulation, session) = start_cluster_before_joint_epoch();
    simulation.publish_map(&[D]);
    simulation.run_for(SETTLE_TIME);
    simulation.stop_node(D, Termination::PowerLoss);
    simulation.write_durably(session, Write::Small);

    simulation.stop_node(A, Termination::PowerLoss);
    simulation.start_node(A);
    let sequence = simulation.send_write(session, Write::Small);
    simulation.run_for(Duration::from_secs(2));
    let expected = ShardCondition::WaitingForPeers(vec![NodeId(D as u32)]);
    assert_eq!(find_condition(&simulation, A), Some(expected));
    assert_eq!(simulation.get_session(session).flushed, sequence - 1);
    simulation.abort_replacement(SHARD);
    simulation.publish_map(&[C]);
    simulation.wait_for_session(session);
    simulation.check_recovery();
}

#[test]
fn every_node_is_replaced_in_turn_with_a_partition_during_one_swap() {
    let profile = Profile { spare_node_count: 3, database_count: 3, ..Profile::default() };
    let (mut simulation, session) = start_cluster_with(profile, 0);
    // Database 1 is closed in scheduler epoch 5, and database 2 is deleted.
    let closed = simulation.start_open_with(1, 1, OpenMode::ExistingOrCreate, Some(5), 0);
    simulation.wait_for_session(closed);
    simulation.write_durably(closed, Write::Fill(3));
    simulation.close_session(closed);
    let deleted = simulation.open_database(1, 2);
    simulation.write_durably(deleted, Write::Small);
    simulation.start_open(1, 2, OpenMode::Delete);
    simulation.wait_until_drained();

    simulation.replace_member(SHARD, A, D);
    simulation.write_durably(session, Write::Small);
    simulation.begin_replacement(SHARD, B, E);
    simulation.publish_map(&[E]);
    simulation.run_for(Duration::from_millis(3));
    simulation.set_all_link_modes(Node(C), LinkMode::Drop);
    simulation.send_write(session, Write::Small);
    simulation.run_for(Duration::from_secs(5));
    assert!(!simulation.advance_replacements(E));
    simulation.set_all_link_modes(Node(C), LinkMode::Deliver);
    (0..2).for_each(|_| simulation.finish_epoch(E));
    simulation.replace_member(SHARD, C, F);
    let sequence = simulation.write_durably(session, Write::Small);
    [A, B, C].into_iter().for_each(|node| wait_for_deletion(&mut simulation, node));

    // Host 2 has the first map, and of the nodes in it only one is up.
    [A, C].into_iter().for_each(|node| simulation.stop_node(node, Termination::PowerLoss));
    assert_eq!(simulation.get_host_map(2).version, 1);
    assert_eq!(recover_sequence(&mut simulation, 2), sequence);
    let late = simulation.start_open_with(2, 1, OpenMode::Existing, Some(4), 0);
    let missing = simulation.start_open(2, 2, OpenMode::Existing);
    simulation.wait_until_drained();
    let stale_epoch = OpenError::StaleEpoch { requested: 4, current: 5 };
    assert_eq!(simulation.get_session(late).state, SessionState::OpenFailed(stale_epoch));
    assert_eq!(
        simulation.get_session(missing).state,
        SessionState::OpenFailed(OpenError::NotFound)
    );
    assert!(is_fenced(&simulation, session));
    simulation.check_recovery();
}

#[test]
fn a_host_finds_its_shard_through_a_node_that_was_never_a_member() {
    let profile = Profile { node_count: 4, spare_node_count: 3, ..Profile::default() };
    let (mut simulation, session) = start_cluster_with(profile, 0);
    simulation.set_all_link_modes(Host(0), LinkMode::Drop);
    let former_members = simulation.get_members(0);
    for (leaving, joining) in former_members.iter().zip(4..) {
        simulation.replace_member(SHARD, *leaving, joining);
    }
    simulation.wait_until_complete();
    former_members.iter().for_each(|node| simulation.stop_node(*node, Termination::PowerLoss));
    simulation.set_all_link_modes(Host(0), LinkMode::Deliver);
    assert_eq!(simulation.get_host_map(0).version, 1);
    simulation.write_durably(session, Write::Small);
    simulation.check_recovery();
}

#[test]
fn a_host_that_commits_without_a_member_learns_its_new_address_within_three_seconds() {
    let (mut simulation, session) = start_cluster();
    simulation.set_link_mode(Host(0), Node(C), LinkMode::Drop);
    let mut map = ClusterMap::clone(simulation.get_map());
    map.set_address(NodeId(C as u32), "moved:7400".to_owned()).unwrap();
    simulation.commit_map(map);
    simulation.publish_map(&[A, B]);
    for _ in 0..30 {
        simulation.send_write(session, Write::Small);
        simulation.run_for(Duration::from_millis(100));
    }
    assert_eq!(simulation.get_host_map(0), simulation.get_map());
    simulation.check_recovery();
}

/// Starts to replace C with D, which must copy six databases at `repair_bytes_per_s`.
fn start_paced_replacement(repair_bytes_per_s: u64) -> Simulation {
    let mut profile = Profile { spare_node_count: 1, database_count: 6, ..Profile::default() };
    profile.storage.repair_bytes_per_s = repair_bytes_per_s.try_into().unwrap();
    let (mut simulation, _) = start_cluster_with(profile, 0);
    for database in 1..6 {
        let session = simulation.open_database(0, database);
        simulation.write_durably(session, Write::Fill(4));
    }
    simulation.begin_replacement(SHARD, C, D);
    simulation.publish_map(&[D]);
    simulation
}

#[test]
fn copies_are_paced_unless_a_staying_member_is_down() {
    for stops_member in [false, true] {
        let mut simulation = start_paced_replacement(16 << 10);
        simulation.run_for(Duration::from_millis(2500));
        assert_eq!(find_condition(&simulation, D), Some(ShardCondition::CatchingUp(3)));
        if stops_member {
            simulation.stop_node(A, Termination::Crash);
        }
        simulation.run_for(Duration::from_millis(300));
        assert_eq!(simulation.advance_replacements(D), stops_member);
        simulation.check_recovery();
    }
}

#[test]
fn a_learner_reports_no_full_disk_while_its_copies_only_wait_for_their_turn() {
    let mut simulation = start_paced_replacement(4 << 10);
    simulation.run_for(Duration::from_secs(1));
    simulation.get_disk(D).limit_free_bytes(Some(0));
    simulation.run_for(Duration::from_secs(10));
    assert!(simulation.get_status(D).unwrap().disk_error.is_some());
    simulation.get_disk(D).limit_free_bytes(None);
    simulation.run_for(Duration::from_secs(3));
    assert!(matches!(find_condition(&simulation, D), Some(ShardCondition::CatchingUp(2..))));
    assert_eq!(simulation.get_status(D).unwrap().disk_error, None);
    simulation.check_recovery();
}

#[test]
pub fn a_node_with_a_full_wal_adopts_eight_maps_at_once_and_the_rest_later() {
    let (mut simulation, session) = start_cluster_with_spares();
    simulation.stall_maintenance(C, Duration::from_secs(10));
    let wal_bytes = fill_wal(&mut simulation, session, C);
    for index in 0..20 {
        let version = simulation.get_status(C).unwrap().map_version;
        simulation.begin_replacement(SHARD, C, D);
        simulation.abort_replacement(SHARD);
        simulation.publish_map(&[C]);
        simulation.run_for(SETTLE_TIME);
        assert_eq!(simulation.get_status(C).unwrap().map_version > version, index < 8);
    }
    assert_eq!(simulation.get_status(C).unwrap().wal_bytes, wal_bytes + 8 * 4096);
    simulation.wait_until_complete();
    simulation.check_recovery();
}

#[test]
fn an_aborted_learner_deletes_its_copy_while_the_leaving_member_is_down() {
    let (mut simulation, _) = start_cluster_with_spares();
    simulation.stop_node(C, Termination::Crash);
    simulation.begin_replacement(SHARD, C, D);
    simulation.publish_map(&[A, B, D]);
    simulation.wait_until("the learner has a copy", |simulation| {
        simulation.get_log(D, 0).is_some_and(|log| log.get_head().position.index > 0)
    });
    simulation.abort_replacement(SHARD);
    simulation.publish_map(&[A, B, D]);
    simulation.wait_until("the copy is deleted", |simulation| {
        simulation.get_status(D).unwrap().retired_shard_count == 0
    });
    simulation.check_recovery();
}
