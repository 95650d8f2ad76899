//! Corrupted and full disks.

use std::time::Duration;

use pagegate_protocol::SessionId;
use pagegate_protocol::admin::ShardCondition;
use pagegate_replication::client::OpenMode;
use pagegate_simulation::{LinkMode, Profile, SessionState, Simulation, Termination, Write};

use crate::support::*;

/// Flips a bit in the first byte of each file of `node` whose name starts with `prefix`.
fn corrupt_files(simulation: &Simulation, node: usize, prefix: &str) {
    let files = simulation.get_disk(node).list_files(prefix);
    assert!(!files.is_empty(), "node {node} has no file {prefix}*");
    files.iter().for_each(|(name, _)| simulation.get_disk(node).flip_bit(name, 0));
}

/// Damages B, which alone shares the last commits with A. Then loses A, once B is repaired.
/// Returns the damage that B reported, and the number of files that it set aside.
fn repair_damage(corrupt: impl Fn(&Simulation)) -> (u64, usize) {
    let mut profile = Profile::default();
    profile.storage.checkpoint_wal_bytes = 8 << 20;
    let (mut simulation, session) = start_cluster_with(profile, 0);
    set_host_links(&mut simulation, 0, &[C], LinkMode::Drop);
    wait_for_checkpoint(&mut simulation, B);
    simulation.write_durably(session, Write::Small);
    let sequence = simulation.write_durably(session, Write::Empty);
    simulation.crash_host(0);
    simulation.stop_node(B, Termination::Crash);
    simulation.mark_damaged(B);
    corrupt(&simulation);
    simulation.start_node(B);
    simulation.wait_until_complete();
    let damage_count = simulation.get_status(B).unwrap().damage_count;
    let orphan_count = simulation.get_disk(B).list_files("orphan-").len();
    simulation.replace_disk(A, None);
    simulation.start_node(A);
    assert_eq!(recover_sequence(&mut simulation, 1), sequence);
    simulation.check_recovery();
    (damage_count, orphan_count)
}

/// Flips a bit in the body of a frame, counted from the end of B's WAL.
fn corrupt_frame(simulation: &Simulation, distance: u64) {
    let (name, length) = simulation.get_disk(B).list_wal_segments().pop().unwrap();
    simulation.get_disk(B).flip_bit(&name, length - distance * 4096 + 42);
}

#[test]
fn a_flipped_bit_in_the_middle_of_the_wal_is_reported_and_repaired() {
    assert_eq!(repair_damage(|simulation| corrupt_frame(simulation, 2)), (1, 0));
}

#[test]
fn a_flipped_bit_in_the_last_wal_frame_is_repaired_as_a_rollback() {
    assert_eq!(repair_damage(|simulation| corrupt_frame(simulation, 1)), (0, 0));
}

#[test]
fn a_flipped_bit_in_a_segment_is_reported_and_repaired() {
    assert_eq!(repair_damage(|simulation| corrupt_files(simulation, B, "segment-")), (1, 0));
}

#[test]
fn a_flipped_bit_in_one_manifest_loses_nothing() {
    assert_eq!(repair_damage(|simulation| corrupt_files(simulation, B, "manifest-a")), (0, 0));
}

#[test]
fn a_directory_without_a_valid_manifest_is_repaired_and_keeps_its_files() {
    // Two roots, two catalogs, one WAL segment and one segment of pages.
    assert_eq!(repair_damage(|simulation| corrupt_files(simulation, B, "manifest-")), (1, 6));
}

#[test]
pub fn two_corrupted_images_beside_a_lagging_replica_serve_no_page() {
    let profile = Profile { exceeds_failure_model: true, ..Profile::default() };
    let (mut simulation, session) = start_cluster_with(profile, 0);
    simulation.set_all_link_modes(pagegate_simulation::Endpoint::Node(C), LinkMode::Drop);
    simulation.write_durably(session, Write::Fill(1));
    simulation.close_session(session);
    simulation.run_for(Duration::from_secs(5));
    for node in [A, B] {
        simulation.mark_damaged(node);
        let (name, length) = simulation.get_disk(node).list_files("segment-").pop().unwrap();
        simulation.get_disk(node).flip_bit(&name, length - 1000);
    }
    simulation.end_faults();
    let open = simulation.start_open(1, 0, OpenMode::Existing);
    simulation.wait_until_drained();
    let session = simulation.get_session(open);
    assert_eq!((session.completed_read_count, session.failed_read_count), (0, 1));
    for node in [A, B] {
        assert_eq!(find_condition(&simulation, node), Some(ShardCondition::NoIntactCopy(1)));
    }
    simulation.check_recovery();
}

#[test]
fn a_disk_without_space_acknowledges_nothing_and_resumes_by_itself() {
    for full_nodes in [&[A][..], &[A, B, C]] {
        let (mut simulation, session) = start_cluster();
        full_nodes.iter().for_each(|node| simulation.get_disk(*node).limit_free_bytes(Some(100)));
        let sequence = simulation.send_write(session, Write::Fill(4));
        simulation.run_for(Duration::from_secs(10));
        assert_eq!(simulation.get_session(session).flushed == sequence, full_nodes.len() == 1);
        assert!(simulation.get_status(A).unwrap().disk_error.is_some());
        simulation.end_faults();
        simulation.wait_for_session(session);
        simulation.check_recovery();
    }
}

#[test]
fn a_checkpoint_without_space_loses_nothing() {
    for full_nodes in [&[A][..], &[A, B, C]] {
        let (mut simulation, session) = start_cluster();
        simulation.close_session(session);
        simulation.run_for(SETTLE_TIME);
        full_nodes.iter().for_each(|node| simulation.get_disk(*node).limit_free_bytes(Some(5000)));
        simulation.run_for(Duration::from_secs(10));
        assert_eq!(simulation.get_disk(A).list_files("segment-"), []);
        full_nodes.iter().for_each(|node| simulation.stop_node(*node, Termination::PowerLoss));
        simulation.end_faults();
        assert_eq!(recover_sequence(&mut simulation, 1), 1);
        simulation.check_recovery();
    }
}

#[test]
fn deleting_a_database_frees_the_disks_that_it_filled() {
    let mut profile = Profile { database_count: 2, ..Profile::default() };
    profile.storage.reserved_disk_bytes = 128 << 10;
    let (mut simulation, session) = start_cluster_with(profile, 0);
    (0..3).for_each(|node| simulation.get_disk(node).limit_free_bytes(Some(2 << 20)));
    let mut page_count = 4;
    while simulation.get_session(session).state == SessionState::Open {
        page_count += 2;
        assert!(page_count < 1024, "2 MiB of space accepted {page_count} pages");
        simulation.send_write(session, Write::Append(2));
        simulation.run_for(Duration::from_millis(100));
        simulation.wait_until_drained();
    }
    assert!(simulation.get_status(A).unwrap().disk_error.is_some());
    let delete = simulation.start_open(1, 0, OpenMode::Delete);
    simulation.wait_until_drained();
    assert_eq!(simulation.get_session(delete).state, SessionState::Closed);
    let other = simulation.open_database(1, 1);
    simulation.write_durably(other, Write::Fill(4));
    simulation.check_recovery();
}

/// Restarts B and C with full disks, after only A has taken a commit. Returns a delete that has waited.
fn start_delete_on_full_nodes() -> (Simulation, SessionId) {
    let mut profile = Profile::default();
    profile.storage.reserved_disk_bytes = 1 << 20;
    let (mut simulation, session) = start_cluster_with(profile, 0);
    [B, C].into_iter().for_each(|node| simulation.get_disk(node).limit_free_bytes(Some(128 << 10)));
    simulation.run_for(Duration::from_millis(200));
    simulation.send_write(session, Write::Append(14));
    simulation.run_for(SETTLE_TIME);
    simulation.crash_host(0);
    for node in [B, C] {
        simulation.stop_node(node, Termination::Crash);
        simulation.start_node(node);
    }
    let delete = simulation.start_open(1, 0, OpenMode::Delete);
    simulation.run_for(Duration::from_secs(5));
    (simulation, delete)
}

/// Known issue: a restarted member cannot tell a commit that it has refused from one that it has lost.
#[test]
#[should_panic(expected = "the delete waits for disk space")]
fn two_full_nodes_that_restart_can_delete_a_database_whose_last_commit_they_refused() {
    let (mut simulation, delete) = start_delete_on_full_nodes();
    simulation.run_for(Duration::from_secs(15));
    let state = &simulation.get_session(delete).state;
    assert!(*state == SessionState::Closed, "the delete waits for disk space: {state:?}");
}

#[test]
fn two_full_nodes_that_are_declared_intact_give_up_a_commit_that_they_refused() {
    let (mut simulation, delete) = start_delete_on_full_nodes();
    for node in [A, B, C] {
        simulation.update_node(node, |core, now| core.declare_intact(now));
    }
    simulation.run_for(Duration::from_secs(20));
    assert_eq!(simulation.get_session(delete).state, SessionState::Closed);
}
