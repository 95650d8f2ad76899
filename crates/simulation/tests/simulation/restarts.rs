//! Nodes that return with unsynced, old or empty disks.

use std::time::Duration;

use pagegate_protocol::NodeId;
use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::health::ClusterHealth;
use pagegate_replication::client::{OpenError, OpenMode};
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Profile, SessionState, Simulation, Termination, Write};

use crate::support::*;

#[test]
fn a_record_that_was_written_but_not_synced_survives_its_acknowledgement() {
    for (seed, fails_fsync) in [(0, false), (0, true), (1, true), (2, true)] {
        // With one WAL segment, the next two operations are the record's write and its fsync.
        let mut profile = Profile::default();
        profile.storage.checkpoint_wal_bytes = 8 << 20;
        let (mut simulation, session) = start_cluster_with(profile, seed);
        simulation.stall_maintenance(B, Duration::from_secs(60));
        if fails_fsync {
            simulation.get_disk(B).plan_sync_failure(0);
        } else {
            simulation.get_disk(B).plan_termination(1, Termination::Crash);
        }
        set_host_links(&mut simulation, 0, &[C], LinkMode::Drop);
        let sequence = simulation.send_write(session, Write::Small);
        simulation.run_for(SETTLE_TIME);
        assert!(simulation.get_status(B).is_none());
        simulation.start_node(B);
        // After a failed fsync the record may be in the page cache alone, which a start ignores.
        let recovered = simulation.get_log(B, 0).unwrap().compute_state().commit_sequence;
        assert!(recovered == sequence || fails_fsync);
        simulation.wait_for_session(session);

        simulation.crash_host(0);
        simulation.stop_node(B, Termination::PowerLoss);
        simulation.replace_disk(A, None);
        simulation.end_faults();
        assert_eq!(recover_sequence(&mut simulation, 1), sequence);
        simulation.check_recovery();
    }
}

#[test]
pub fn a_frame_that_a_start_replayed_survives_a_power_loss() {
    let mut profile = Profile::default();
    profile.storage.checkpoint_wal_bytes = 8 << 20;
    let (mut simulation, session) = start_cluster_with(profile, 0);
    simulation.get_disk(B).plan_termination(1, Termination::Crash);
    let sequence = simulation.send_write(session, Write::Small);
    simulation.run_for(SETTLE_TIME);
    for _ in 0..2 {
        simulation.start_node(B);
        assert_eq!(simulation.get_log(B, 0).unwrap().compute_state().commit_sequence, sequence);
        simulation.stop_node(B, Termination::Crash);
        simulation.get_disk(B).lose_power_with(0.0);
    }
    simulation.check_recovery();
}

#[test]
pub fn an_open_waits_while_the_only_copy_of_a_commit_is_cut_off() {
    for is_wiped in [false, true] {
        let (mut simulation, session) = start_cluster();
        let old_disk = simulation.get_disk(B).copy_synced_state();
        set_host_links(&mut simulation, 0, &[C], LinkMode::Drop);
        let sequence = simulation.write_durably(session, Write::Small);
        simulation.set_all_link_modes(Node(A), LinkMode::Drop);
        simulation.replace_disk(B, (!is_wiped).then_some(old_disk));
        simulation.start_node(B);
        let open = simulation.start_open(1, 0, OpenMode::ExistingOrCreate);
        simulation.wait_until_drained();
        let state = &simulation.get_session(open).state;
        assert!(matches!(state, SessionState::OpenFailed(OpenError::Timeout(_))), "{state:?}");
        let expected = ShardCondition::WaitingForPeers(vec![NodeId(A as u32)]);
        assert_eq!(find_condition(&simulation, B), Some(expected));
        simulation.end_faults();
        assert_eq!(recover_sequence(&mut simulation, 1), sequence);
        simulation.check_recovery();
    }
}

#[test]
pub fn a_node_does_not_vote_between_its_summaries_and_its_copy() {
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[C], LinkMode::Drop);
    let sequence = simulation.write_durably(session, Write::Small);
    simulation.crash_host(0);
    simulation.replace_disk(B, None);
    simulation.start_node(B);
    hold_copies(&mut simulation, B);
    simulation.set_all_link_modes(Node(A), LinkMode::Drop);
    let open = simulation.start_open(1, 0, OpenMode::ExistingOrCreate);
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(simulation.get_session(open).state, SessionState::Opening);
    simulation.end_faults();
    simulation.wait_for_session(open);
    assert_eq!(simulation.get_session(open).flushed, sequence);
    simulation.check_recovery();
}

#[test]
pub fn a_node_does_not_count_for_a_point_between_its_summaries_and_its_copy() {
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[C], LinkMode::Drop);
    simulation.write_durably(session, Write::Small);
    simulation.crash_host(0);
    simulation.replace_disk(B, None);
    simulation.start_node(B);
    hold_copies(&mut simulation, B);
    assert!(!simulation.take_point(&[B, C]));
    assert!(simulation.take_point(&[A, C]));
}

#[test]
fn a_shard_is_unavailable_while_its_second_member_copies_a_database() {
    let (mut simulation, _) = start_cluster();
    simulation.replace_disk(B, None);
    simulation.start_node(B);
    hold_copies(&mut simulation, B);
    let get_status = |node: usize| simulation.get_status(node).ok_or_else(String::new);
    let statuses = [B, C].map(|node| (NodeId(node as u32), get_status(node))).into();
    let health = ClusterHealth::from_statuses(simulation.get_map(), &statuses, |_, _, _| true);
    assert!(!health.unavailable_shards.is_empty(), "the shard is reported as available");
}

#[test]
fn a_promise_survives_the_loss_of_one_of_its_two_disks() {
    for is_wiped in [false, true] {
        let (mut simulation, old) = start_cluster();
        let old_disk = simulation.get_disk(B).copy_synced_state();
        (0..3).for_each(|node| simulation.set_link_mode(Node(node), Host(0), LinkMode::Drop));
        set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Hold);
        let new = simulation.start_open(1, 0, OpenMode::Existing);
        [A, B].into_iter().for_each(|node| release_frames(&mut simulation, Host(1), Node(node)));
        simulation.set_all_link_modes(Node(A), LinkMode::Drop);
        simulation.replace_disk(B, (!is_wiped).then_some(old_disk));
        simulation.start_node(B);
        [B, C]
            .into_iter()
            .for_each(|node| simulation.set_link_mode(Node(node), Host(0), LinkMode::Deliver));
        simulation.send_write(old, Write::Small);
        simulation.run_for(Duration::from_secs(2));
        simulation.end_faults();
        simulation.wait_for_session(new);
        simulation.wait_until_drained();
        assert!(is_fenced(&simulation, old));
        assert_eq!(simulation.get_session(old).flushed, 1);
        simulation.check_recovery();
    }
}

#[test]
pub fn an_acknowledgement_from_before_a_disk_loss_is_not_counted() {
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[B, C], LinkMode::Hold);
    simulation.send_write(session, Write::Small);
    simulation.run_for(SETTLE_TIME);
    set_host_links(&mut simulation, 0, &[A], LinkMode::Drop);
    simulation.replace_disk(A, None);
    simulation.start_node(A);
    simulation.wait_until_complete();
    release_frames(&mut simulation, Host(0), Node(B));
    simulation.set_all_link_modes(Node(B), LinkMode::Drop);
    assert_eq!(recover_sequence(&mut simulation, 1), 1);
    assert_eq!(simulation.get_session(session).flushed, 1);
    simulation.check_recovery();
}

#[test]
fn a_disk_that_is_declared_intact_needs_one_peer() {
    let (mut simulation, session) = start_cluster();
    simulation.stop_node(C, Termination::PowerLoss);
    simulation.stop_node(A, Termination::PowerLoss);
    simulation.start_node(A);
    simulation.send_write(session, Write::Small);
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(simulation.get_session(session).flushed, 1);
    assert_eq!(simulation.update_node(A, |node, now| node.declare_intact(now)), Some(1));
    simulation.wait_for_session(session);
    simulation.check_recovery();
}

#[test]
fn a_disk_that_is_declared_intact_gives_up_a_record_of_a_peer_that_was_lost_after_its_summary() {
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[B, C], LinkMode::Drop);
    simulation.send_write(session, Write::Small);
    simulation.run_for(SETTLE_TIME);
    simulation.crash_host(0);
    simulation.stop_node(B, Termination::Crash);
    simulation.start_node(B);
    hold_copies(&mut simulation, B);
    simulation.stop_node(A, Termination::Crash);
    simulation.take_held_frames(Node(A), Node(B));
    set_peer_links(&mut simulation, B, LinkMode::Deliver);
    simulation.run_for(Duration::from_secs(10));
    let expected = ShardCondition::WaitingForPeers(vec![NodeId(A as u32)]);
    assert_eq!(find_condition(&simulation, B), Some(expected));
    assert_eq!(simulation.update_node(B, |node, now| node.declare_intact(now)), Some(1));
    assert_eq!(recover_sequence(&mut simulation, 1), 1);
    simulation.check_recovery();
}

#[test]
fn two_wiped_disks_wait_for_the_operator() {
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[C], LinkMode::Drop);
    simulation.write_durably(session, Write::Small);
    simulation.crash_host(0);
    [A, B].into_iter().for_each(|node| simulation.replace_disk(node, None));
    simulation.end_faults();
    let open = simulation.start_open(1, 0, OpenMode::ExistingOrCreate);
    simulation.wait_until_drained();
    assert!(matches!(simulation.get_session(open).state, SessionState::OpenFailed(_)));
    assert!(matches!(find_condition(&simulation, A), Some(ShardCondition::WaitingForOperator(_))));
    assert_eq!(simulation.update_node(A, |node, now| node.declare_intact(now)), Some(0));
    simulation.accept_loss();
    assert_eq!(recover_sequence(&mut simulation, 1), 1);
    simulation.check_recovery();
}

#[test]
pub fn an_empty_disk_recovers_every_page_of_a_summary() {
    const DATABASE_COUNT: usize = 5;
    let mut profile = Profile { database_count: DATABASE_COUNT, ..Profile::default() };
    profile.storage.max_listed_log_count = 2;
    let (mut simulation, _) = start_cluster_with(profile, 0);
    let sessions: Vec<_> =
        (0..DATABASE_COUNT).map(|index| simulation.open_database(1, index)).collect();
    simulation.set_all_link_modes(Node(C), LinkMode::Drop);
    sessions.iter().for_each(|session| _ = simulation.write_durably(*session, Write::Small));
    simulation.crash_host(1);
    simulation.replace_disk(A, None);
    simulation.set_link_mode(Node(A), Node(C), LinkMode::Deliver);
    simulation.set_link_mode(Node(C), Node(A), LinkMode::Deliver);
    simulation.start_node(A);
    simulation.wait_until("A is complete", |simulation| find_condition(simulation, A).is_none());
    simulation.stop_node(B, Termination::Crash);
    simulation.set_all_link_modes(Node(C), LinkMode::Deliver);
    (0..DATABASE_COUNT).for_each(|index| _ = simulation.open_database(2, index));
    simulation.check_recovery();
}

#[test]
fn a_loss_that_is_accepted_during_a_copy_changes_the_timeline() {
    let (mut simulation, _) = start_cluster();
    let get_timeline =
        |simulation: &Simulation| simulation.get_log(A, 0).unwrap().compute_state().get_timeline();
    let timeline = get_timeline(&simulation);
    // C never learns of the second generation.
    simulation.set_all_link_modes(Node(C), LinkMode::Drop);
    let lost = simulation.open_database(1, 0);
    simulation.write_durably(lost, Write::Small);
    simulation.crash_host(1);
    simulation.replace_disk(A, None);
    [(A, C), (C, A)]
        .into_iter()
        .for_each(|(from, to)| simulation.set_link_mode(Node(from), Node(to), LinkMode::Deliver));
    simulation.start_node(A);
    hold_copies(&mut simulation, A);
    simulation.replace_disk(B, None);
    simulation.take_held_frames(Node(B), Node(A));
    simulation.end_faults();
    simulation.wait_until("both wait for the operator", |simulation| {
        let mut conditions = [A, B].into_iter().map(|node| find_condition(simulation, node));
        conditions.all(|condition| matches!(condition, Some(ShardCondition::WaitingForOperator(_))))
    });
    // While B is cut off from C, it does not start in the new history, and A does not continue.
    simulation.set_link_mode(Node(B), Node(C), LinkMode::Drop);
    simulation.run_for(SETTLE_TIME);
    simulation.accept_loss();
    let open = simulation.start_open(1, 0, OpenMode::Existing);
    simulation.run_for(Duration::from_secs(12));
    assert_eq!(simulation.get_session(open).state, SessionState::Opening);
    simulation.crash_host(1);
    // A continues first, after which B is the only member that has lost state.
    simulation.end_faults();
    simulation.wait_until_complete();
    assert_eq!(recover_sequence(&mut simulation, 2), 1);
    simulation.run_for(SETTLE_TIME);
    assert_ne!(get_timeline(&simulation), timeline);
    simulation.check_recovery();
}

#[test]
fn a_declaration_covers_a_joining_node_whose_move_then_completes() {
    let (mut simulation, _) = start_cluster_before_joint_epoch();
    simulation.finish_epoch(D);
    (A..=D).for_each(|node| simulation.stop_node(node, Termination::Crash));
    for node in [B, C, D] {
        simulation.start_node(node);
        simulation.update_node(node, |core, now| core.declare_intact(now));
    }
    simulation.publish_map(&[B, C, D]);
    simulation.run_for(Duration::from_secs(10));
    let condition = find_condition(&simulation, D);
    assert!(condition.is_none(), "the new member needs a second declaration: {condition:?}");
}

#[test]
fn a_declaration_holds_although_the_only_peer_has_missed_the_last_start() {
    let (mut simulation, _) = start_cluster();
    [A, B].into_iter().for_each(|node| simulation.stop_node(node, Termination::Crash));
    simulation.start_node(B);
    simulation.update_node(B, |core, now| core.declare_intact(now));
    simulation.run_for(Duration::from_secs(1));
    [B, C].into_iter().for_each(|node| simulation.stop_node(node, Termination::Crash));
    [A, B].into_iter().for_each(|node| simulation.start_node(node));
    simulation.run_for(Duration::from_secs(1));
    for node in [A, B] {
        simulation.update_node(node, |core, now| core.declare_intact(now));
    }
    assert_eq!(recover_sequence(&mut simulation, 1), 1);
    simulation.check_recovery();
}

/// Restarts all nodes, and lets them vote only after host 0 has reconnected.
fn restart_before_reconnect(simulation: &mut Simulation) {
    [A, B, C].into_iter().for_each(|node| simulation.stop_node(node, Termination::Crash));
    set_host_links(simulation, 0, &[A, B, C], LinkMode::Deliver);
    for node in [A, B, C] {
        set_peer_links(simulation, node, LinkMode::Drop);
        simulation.start_node(node);
    }
    simulation.run_for(Duration::from_secs(2));
    simulation.end_faults();
    simulation.wait_until_complete();
}

#[test]
fn an_idle_owner_that_reconnects_before_the_shard_votes_is_told_of_its_fence() {
    for is_fenced_before_restart in [false, true] {
        let (mut simulation, session) = start_cluster();
        simulation.run_for(Duration::from_secs(2));
        if is_fenced_before_restart {
            simulation.set_all_link_modes(Host(0), LinkMode::Drop);
            let rival = simulation.open_database(1, 0);
            simulation.close_session(rival);
        }
        assert!(!is_fenced(&simulation, session));
        restart_before_reconnect(&mut simulation);
        if !is_fenced_before_restart {
            simulation.open_database(1, 0);
        }
        simulation.run_for(SETTLE_TIME);
        assert!(is_fenced(&simulation, session), "the idle owner has not stopped");
        simulation.check_recovery();
    }
}
