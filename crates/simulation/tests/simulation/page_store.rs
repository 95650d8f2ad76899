//! Damage to the files of the page store, and disks that they fill.

use std::time::Duration;

use pagegate_protocol::RecordKind;
use pagegate_protocol::SessionId;
use pagegate_protocol::admin::ShardCondition;
use pagegate_replication::client::OpenMode;
use pagegate_replication::unfinished_batches::UNFINISHED_BATCH_TIMEOUT;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Profile, SessionState, Simulation, Termination, Write};

use crate::support::*;

/// Longer than the default profile's intervals of checkpoints and of the scrub.
const BACKGROUND_TIME: Duration = Duration::from_secs(8);

fn get_damage_count(simulation: &Simulation, node: usize) -> u64 {
    simulation.get_status(node).unwrap().damage_count
}

fn count_file_bytes(simulation: &Simulation, node: usize, prefix: &str) -> u64 {
    simulation.get_disk(node).list_files(prefix).iter().map(|(_, length)| length).sum()
}

fn get_last_file(simulation: &Simulation, node: usize, prefix: &str) -> String {
    simulation.get_disk(node).list_files(prefix).pop().expect("a file has the prefix").0
}

/// Returns a cluster whose database 0 is closed, and folded on every node.
fn start_folded_cluster(profile: Profile) -> Simulation {
    let (mut simulation, session) = start_cluster_with(profile, 0);
    simulation.close_session(session);
    simulation.run_for(BACKGROUND_TIME);
    simulation
}

/// Returns a cluster in which only A has a commit, which it has stored in a tail.
fn start_cluster_with_tail() -> Simulation {
    let (mut simulation, session) = start_cluster();
    [A, B, C]
        .into_iter()
        .for_each(|node| simulation.set_link_mode(Node(node), Host(0), LinkMode::Drop));
    simulation.set_all_link_modes(Node(B), LinkMode::Drop);
    simulation.set_all_link_modes(Node(C), LinkMode::Drop);
    simulation.send_write(session, Write::Small);
    simulation.run_for(SETTLE_TIME);
    simulation.crash_host(0);
    simulation.run_for(BACKGROUND_TIME);
    simulation
}

/// Sends more chunks of an import than the window allows, so that its batch never completes.
fn interrupt_import(simulation: &mut Simulation) {
    simulation.start_open(0, 0, OpenMode::Delete);
    simulation.run_for(SETTLE_TIME);
    let import = simulation.start_open(0, 0, OpenMode::Import);
    simulation.run_for(SETTLE_TIME);
    simulation.commit_write(import, Write::Fill(1000));
    [A, B, C]
        .into_iter()
        .for_each(|node| simulation.set_link_mode(Node(node), Host(0), LinkMode::Hold));
    simulation.flush_commits(0);
    simulation.run_for(Duration::from_millis(500));
    simulation.crash_host(0);
}

fn delete_database(simulation: &mut Simulation, database: usize) {
    let delete = simulation.start_open(1, database, OpenMode::Delete);
    simulation.wait_until_drained();
    assert_eq!(simulation.get_session(delete).state, SessionState::Closed);
}

fn import_database(simulation: &mut Simulation, page_count: u32) -> SessionId {
    let import = simulation.start_open(1, 0, OpenMode::Import);
    simulation.run_for(SETTLE_TIME);
    simulation.send_write(import, Write::Fill(page_count));
    simulation.wait_until_drained();
    import
}

/// The block is changed on the device only, so the scrub must read past the kernel's cache.
#[test]
fn a_block_of_another_database_is_found_by_the_scrub_and_repaired() {
    let mut profile = Profile { database_count: 2, ..Profile::default() };
    profile.storage.dedicated_file_bytes = 4096;
    let mut simulation = start_folded_cluster(profile);
    let other = simulation.open_database(1, 1);
    simulation.write_durably(other, Write::Fill(4));
    simulation.close_session(other);
    simulation.run_for(BACKGROUND_TIME);
    let [(source, _), (target, _)] = &simulation.get_disk(A).list_files("segment-")[..] else {
        panic!("each database has one base");
    };
    simulation.mark_damaged(A);
    simulation.get_disk(A).misdirect_block((source, 4096), (target, 4096));
    simulation.run_for(BACKGROUND_TIME);
    assert_eq!([A, B, C].map(|node| get_damage_count(&simulation, node)), [1, 0, 0]);
    assert_eq!(find_condition(&simulation, A), None);
    simulation.check_recovery();
}

#[test]
pub fn the_scrub_rewrites_a_damaged_tail_from_memory() {
    let mut simulation = start_cluster_with_tail();
    let name = get_last_file(&simulation, A, "tail-");
    simulation.mark_damaged(A);
    simulation.get_disk(A).flip_bit(&name, 3);
    simulation.run_for(BACKGROUND_TIME);
    assert_eq!(get_damage_count(&simulation, A), 1);
    let head = simulation.get_log(A, 0).unwrap().get_head();
    simulation.stop_node(A, Termination::PowerLoss);
    simulation.start_node(A);
    assert_eq!(get_damage_count(&simulation, A), 0);
    assert_eq!(simulation.get_log(A, 0).unwrap().get_head(), head);
    simulation.check_recovery();
}

#[test]
pub fn a_tail_that_is_damaged_at_a_start_is_lost_state() {
    let mut simulation = start_cluster_with_tail();
    simulation.stop_node(A, Termination::PowerLoss);
    simulation.mark_damaged(A);
    simulation.get_disk(A).flip_bit(&get_last_file(&simulation, A, "tail-"), 3);
    simulation.start_node(A);
    let mut records = simulation.get_replica(A).unwrap().iter_shard_records();
    assert!(records.all(|(_, record)| record.get_state().has_lost_state()));
    drop(records);
    simulation.check_recovery();
}

#[test]
pub fn a_node_starts_from_either_copy_of_its_root_and_its_catalog() {
    for prefix in ["manifest-a", "manifest-b", "catalog-a", "catalog-b"] {
        let mut simulation = start_folded_cluster(Profile::default());
        simulation.stop_node(A, Termination::PowerLoss);
        simulation.get_disk(A).fail_opens(&get_last_file(&simulation, A, prefix));
        simulation.start_node(A);
        assert_eq!(get_damage_count(&simulation, A), 0, "{prefix}");
        assert_eq!(simulation.get_log(A, 0).unwrap().get_base().commit_sequence, 1, "{prefix}");
        simulation.check_recovery();
    }
}

#[test]
fn a_segment_that_cannot_be_opened_is_repaired() {
    let mut simulation = start_folded_cluster(Profile::default());
    let name = get_last_file(&simulation, A, "segment-");
    simulation.mark_damaged(A);
    simulation.get_disk(A).fail_opens(&name);
    simulation.run_for(BACKGROUND_TIME);
    assert_eq!((get_damage_count(&simulation, A), find_condition(&simulation, A)), (1, None));
    assert_eq!(simulation.get_disk(A).list_files(&name), []);
    simulation.check_recovery();
}

#[test]
fn pages_that_were_unreadable_on_every_node_are_served_again_once_they_are_readable() {
    let mut simulation = start_folded_cluster(Profile::default());
    for node in [A, B, C] {
        simulation.mark_damaged(node);
        simulation.get_disk(node).fail_opens(&get_last_file(&simulation, node, "segment-"));
    }
    simulation.run_for(2 * BACKGROUND_TIME);
    assert_eq!(find_condition(&simulation, A), Some(ShardCondition::NoIntactCopy(1)));
    [A, B, C].into_iter().for_each(|node| simulation.get_disk(node).end_transient_errors());
    simulation.wait_until_complete();
    assert_eq!(recover_sequence(&mut simulation, 1), 1);
    simulation.check_recovery();
}

#[test]
fn the_loss_of_both_roots_outlasts_a_start_that_ends_at_any_operation() {
    for operation_count in 0.. {
        let profile = Profile { exceeds_failure_model: true, ..Profile::default() };
        let mut simulation = start_folded_cluster(profile);
        let mut has_started = true;
        for node in [A, B, C] {
            simulation.stop_node(node, Termination::Crash);
            simulation.mark_damaged(node);
            ["manifest-a", "manifest-b"]
                .iter()
                .for_each(|name| simulation.get_disk(node).fail_opens(name));
            simulation.get_disk(node).plan_termination(operation_count, Termination::PowerLoss);
            simulation.start_node(node);
            has_started &= simulation.get_status(node).is_some();
            simulation.stop_node(node, Termination::PowerLoss);
        }
        simulation.end_faults();
        simulation.run_for(BACKGROUND_TIME);
        // A node whose start ended before it renamed a file finds its roots readable again.
        let holders = [A, B, C].map(|node| simulation.get_log(node, 0).is_some());
        let has_no_map = |node| simulation.get_status(node).unwrap().map_version == 0;
        let is_waiting = [A, B, C].into_iter().all(has_no_map)
            || matches!(
                find_condition(&simulation, A),
                Some(ShardCondition::WaitingForOperator(_))
            );
        assert!(is_waiting || holders == [true; 3], "after {operation_count} operations");
        if has_started {
            return assert!(is_waiting && operation_count > 10);
        }
    }
}

#[test]
pub fn a_delete_ends_the_damage_of_a_database_that_no_node_has_intact() {
    let mut simulation = start_folded_cluster(Profile::default());
    for node in [A, B, C] {
        simulation.mark_damaged(node);
        simulation.get_disk(node).flip_bit(&get_last_file(&simulation, node, "segment-"), 100);
    }
    simulation.run_for(2 * BACKGROUND_TIME);
    assert_eq!(find_condition(&simulation, A), Some(ShardCondition::NoIntactCopy(1)));
    delete_database(&mut simulation, 0);
    import_database(&mut simulation, 3);
    simulation.wait_until_complete();
    simulation.check_recovery();
}

#[test]
fn an_interrupted_import_is_stored_once_outside_the_catalog_until_a_delete() {
    let mut profile = Profile { database_count: 2, ..Profile::default() };
    profile.storage.checkpoint_wal_bytes = 8 << 20;
    let (mut simulation, _) = start_cluster_with(profile, 0);
    interrupt_import(&mut simulation);
    simulation.run_for(BACKGROUND_TIME);
    let tails = simulation.get_disk(A).list_files("tail-");
    assert!(count_file_bytes(&simulation, A, "tail-") > 2 << 20, "{tails:?}");
    let other = simulation.open_database(1, 1);
    for _ in 0..3 {
        simulation.write_durably(other, Write::Small);
        simulation.run_for(BACKGROUND_TIME);
    }
    assert_eq!(simulation.get_disk(A).list_files("tail-"), tails);
    assert!(count_file_bytes(&simulation, A, "catalog-") < 64 << 10);
    delete_database(&mut simulation, 0);
    simulation.run_for(BACKGROUND_TIME);
    assert_eq!([A, B, C].map(|node| count_file_bytes(&simulation, node, "tail-")), [0; 3]);
    simulation.check_recovery();
}

#[test]
fn an_interrupted_import_frees_its_space_by_itself() {
    let (mut simulation, _) = start_cluster_with(Profile::default(), 0);
    interrupt_import(&mut simulation);
    simulation.run_for(UNFINISHED_BATCH_TIMEOUT - BACKGROUND_TIME);
    assert!(count_file_bytes(&simulation, A, "tail-") > 0, "the import is ended early");
    simulation.run_for(3 * BACKGROUND_TIME);
    assert_eq!([A, B, C].map(|node| count_file_bytes(&simulation, node, "tail-")), [0; 3]);
    simulation.check_recovery();
}

#[test]
fn a_node_that_is_cut_off_within_a_large_commit_does_not_fence_its_host() {
    let profile = Profile {
        unfinished_batch_timeout: BACKGROUND_TIME,
        max_page_count: 100,
        ..Profile::default()
    };
    let (mut simulation, session) = start_cluster_with(profile, 0);
    simulation.set_all_link_modes(Node(A), LinkMode::Drop);
    simulation.set_link_mode(Host(0), Node(A), LinkMode::Hold);
    simulation.write_durably(session, Write::Fill(100));
    let mut frames = simulation.take_held_frames(Host(0), Node(A));
    frames.truncate(1);
    simulation.deliver_frames(frames);
    simulation.run_for(3 * BACKGROUND_TIME);
    assert_eq!(simulation.get_log(A, 0).unwrap().get_last_kind(), Some(&RecordKind::Chunk));
    simulation.write_durably(session, Write::Small);
    simulation.check_recovery();
}

#[test]
fn an_import_that_does_not_fit_is_refused_and_leaves_space_for_commits_and_its_delete() {
    let mut profile = Profile { database_count: 2, ..Profile::default() };
    (profile.storage.reserved_disk_bytes, profile.storage.checkpoint_wal_bytes) =
        (4 << 20, 1 << 20);
    profile.client.durability_timeout = Duration::from_secs(10);
    let mut simulation = start_folded_cluster(profile);
    delete_database(&mut simulation, 0);
    [A, B, C]
        .into_iter()
        .for_each(|node| simulation.get_disk(node).limit_free_bytes(Some(16 << 20)));
    let import = import_database(&mut simulation, 2800);
    assert!(matches!(simulation.get_session(import).state, SessionState::Stopped(_)));
    [A, B, C].into_iter().for_each(|node| simulation.stop_node(node, Termination::PowerLoss));
    [A, B, C].into_iter().for_each(|node| simulation.start_node(node));
    let other = simulation.open_database(0, 1);
    simulation.write_durably(other, Write::Fill(4));
    delete_database(&mut simulation, 0);
    simulation.run_for(BACKGROUND_TIME);
    for node in [A, B, C] {
        assert_eq!(count_file_bytes(&simulation, node, "tail-"), 0);
        assert_eq!(simulation.get_status(node).unwrap().disk_error, None);
    }
    simulation.check_recovery();
}

#[test]
fn a_delete_frees_a_disk_that_has_no_inode_left() {
    let mut profile = Profile { database_count: 2, ..Profile::default() };
    profile.storage.dedicated_file_bytes = 4096;
    let mut simulation = start_folded_cluster(profile);
    for node in [A, B, C] {
        simulation.get_disk(node).limit_free_inodes(Some(0));
        simulation.stop_node(node, Termination::PowerLoss);
        simulation.start_node(node);
    }
    simulation.wait_until_complete();
    delete_database(&mut simulation, 0);
    simulation.run_for(BACKGROUND_TIME);
    assert_eq!([A, B, C].map(|node| count_file_bytes(&simulation, node, "segment-")), [0; 3]);
    simulation.check_recovery();
}

/// C leaves the shard, discards its log as a learner, and leaves again, all while its WAL is stalled.
/// After a power loss it has the map in which it is a member.
#[test]
fn a_commit_removes_no_log_before_the_wal_has_synced_the_removal() {
    let mut profile = Profile { spare_node_count: 1, ..Profile::default() };
    // Any unused file then starts a commit, even during a checkpoint.
    profile.storage.segment_bytes = 1;
    let mut simulation = start_folded_cluster(profile);
    simulation.begin_replacement(SHARD, C, D);
    simulation.finish_epoch(D);
    simulation.publish_map(&[A, B, C, D]);
    // The next checkpoint then starts after all three maps.
    wait_for_checkpoint(&mut simulation, C);
    simulation.stall_wal(C, 2 * BACKGROUND_TIME);
    simulation.finish_epoch(D);
    simulation.publish_map(&[C]);
    simulation.begin_replacement(SHARD, D, C);
    simulation.publish_map(&[C]);
    simulation.abort_replacement(SHARD);
    simulation.publish_map(&[C]);
    simulation.run_for(BACKGROUND_TIME);
    assert!(simulation.get_log(C, 0).is_none(), "no checkpoint has captured the removal");
    simulation.stop_node(C, Termination::PowerLoss);
    simulation.start_node(C);
    assert_eq!(simulation.get_status(C).unwrap().shard_count, 1);
    assert_eq!(simulation.get_log(C, 0).unwrap().compute_state().commit_sequence, 1);
    simulation.check_recovery();
}

/// After a power loss the WAL gives its unsynced LSNs to other changes, which a replay would skip
/// if an entry claimed to include them.
#[test]
pub fn a_commit_waits_until_the_wal_has_synced_what_its_entries_include() {
    let mut profile = Profile { database_count: 2, ..Profile::default() };
    // Each job has one log, so the second is captured long after the checkpoint's start.
    (profile.storage.segment_bytes, profile.storage.checkpoint_wal_bytes) = (1, 8 << 20);
    let (mut simulation, first) = start_cluster_with(profile, 0);
    let sessions = [first, simulation.open_database(0, 1)];
    wait_for_checkpoint(&mut simulation, A);
    let write_both = |simulation: &mut Simulation| {
        sessions.iter().for_each(|session| _ = simulation.write_durably(*session, Write::Fill(2)));
        simulation.run_for(SETTLE_TIME);
    };
    write_both(&mut simulation);
    simulation.stall_maintenance(A, Duration::from_secs(4));
    simulation.run_for(Duration::from_secs(3));
    simulation.stall_wal(A, Duration::from_secs(3));
    (0..10).for_each(|_| write_both(&mut simulation));
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_node(A, Termination::PowerLoss);
    simulation.stall_maintenance(A, Duration::from_secs(10));
    simulation.start_node(A);
    simulation.wait_until_complete();
    write_both(&mut simulation);
    simulation.stop_node(A, Termination::PowerLoss);
    simulation.start_node(A);
    simulation.check_recovery();
}
