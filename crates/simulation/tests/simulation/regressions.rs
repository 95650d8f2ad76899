//! One scenario for each bug in `journal/simulation.md`.

use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{NodeId, Request, ShardId};
use pagegate_replication::client::{OpenError, OpenMode};
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{Envelope, LinkMode, SessionState, Simulation, Termination, Write};

use crate::histories::store_unannounced_incarnation;
use crate::losses::{swap_disk, wait_for_operator};
use crate::support::*;

#[test]
fn the_highest_counter_hint_leaves_room_for_later_opens() {
    let (mut simulation, _) = start_cluster();
    for _ in 0..8 {
        let session = simulation.start_open_with(1, 0, OpenMode::Existing, None, u64::MAX);
        simulation.wait_for_session(session);
        simulation.write_durably(session, Write::Small);
    }
    simulation.check_recovery();
}

#[test]
fn an_idle_node_replaces_its_damaged_manifests() {
    let (mut simulation, session) = start_cluster();
    simulation.close_session(session);
    simulation.run_for(Duration::from_secs(30));
    simulation.mark_damaged(A);
    ["manifest-a", "manifest-b"].iter().for_each(|name| simulation.get_disk(A).flip_bit(name, 20));
    simulation.run_for(Duration::from_secs(30));
    simulation.stop_node(A, Termination::PowerLoss);
    simulation.start_node(A);
    assert_eq!(simulation.get_status(A).unwrap().damage_count, 0);
    simulation.check_recovery();
}

#[test]
fn a_database_that_was_reported_missing_does_not_return() {
    let (mut simulation, _) = start_cluster();
    // The record of a delete reaches A alone, and its host dies.
    set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Hold);
    simulation.start_open(1, 0, OpenMode::Delete);
    [A, B, A].into_iter().for_each(|node| release_frames(&mut simulation, Host(1), Node(node)));
    simulation.crash_host(1);
    // A later open adopts the log of B and C. B copies the delete before that start record arrives.
    set_host_links(&mut simulation, 2, &[A, B, C], LinkMode::Hold);
    simulation.start_open(2, 0, OpenMode::Existing);
    [B, C].into_iter().for_each(|node| release_frames(&mut simulation, Host(2), Node(node)));
    simulation.crash_host(2);
    simulation.wait_until("B has copied the delete", |simulation| {
        !simulation.get_log(B, 0).unwrap().compute_state().exists
    });

    set_host_links(&mut simulation, 0, &[C], LinkMode::Drop);
    let open = simulation.start_open(0, 0, OpenMode::Existing);
    simulation.wait_until_drained();
    assert_eq!(simulation.get_session(open).state, SessionState::OpenFailed(OpenError::NotFound));
    [B, C].into_iter().for_each(|node| release_frames(&mut simulation, Host(2), Node(node)));
    simulation.check_recovery();
}

#[test]
fn a_manifest_does_not_record_a_recovery_before_its_logs_are_durable() {
    let (mut simulation, session) = start_cluster();
    simulation.close_session(session);
    simulation.run_for(SETTLE_TIME);
    simulation.replace_disk(A, None);
    simulation.start_node(A);
    hold_copies(&mut simulation, A);
    // A checkpoint starts, and its image job waits while the copy arrives but is not written.
    simulation.run_for(SETTLE_TIME);
    simulation.stall_maintenance(A, Duration::from_secs(3));
    simulation.run_for(Duration::from_millis(2500));
    simulation.stall_wal(A, Duration::from_secs(60));
    [B, C].into_iter().for_each(|peer| {
        let frames = simulation.take_held_frames(Node(peer), Node(A));
        simulation.deliver_frames(frames);
    });
    wait_for_checkpoint(&mut simulation, A);
    assert_eq!(find_condition(&simulation, A), Some(ShardCondition::Syncing));
    simulation.stop_node(A, Termination::PowerLoss);
    simulation.start_node(A);
    assert_eq!(simulation.get_log(A, 0).unwrap().get_head().position.index, 0);
    assert!(
        simulation
            .get_replica(A)
            .unwrap()
            .iter_shard_records()
            .all(|(_, record)| record.get_state().has_lost_state())
    );
    simulation.check_recovery();
}

/// Restarts A. Its probes arrive, and its announcements to B and C are returned instead.
fn intercept_announcements(simulation: &mut Simulation) -> [Vec<Envelope>; 2] {
    let set_links = |simulation: &mut Simulation, mode| {
        [B, C].into_iter().for_each(|peer| simulation.set_link_mode(Node(A), Node(peer), mode));
    };
    set_links(simulation, LinkMode::Hold);
    simulation.stop_node(A, Termination::Crash);
    simulation.start_node(A);
    simulation.run_for(SETTLE_TIME);
    [B, C].into_iter().for_each(|peer| release_frames(simulation, Node(A), Node(peer)));
    simulation.stop_node(A, Termination::Crash);
    set_links(simulation, LinkMode::Deliver);
    [B, C].map(|peer| simulation.take_held_frames(Node(A), Node(peer)))
}

#[test]
fn a_late_announcement_of_a_lost_disk_does_not_exclude_its_successor() {
    let (mut simulation, session) = start_cluster();
    intercept_announcements(&mut simulation);
    let announcements = intercept_announcements(&mut simulation).concat();
    simulation.replace_disk(A, None);
    simulation.start_node(A);
    simulation.wait_until_complete();
    simulation.deliver_frames(announcements);
    simulation.run_for(SETTLE_TIME);
    simulation.stop_node(C, Termination::Crash);
    let sequence = simulation.send_write(session, Write::Small);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(simulation.get_session(session).flushed, sequence);
    simulation.check_recovery();
}

#[test]
pub fn a_late_announcement_of_a_missing_mount_does_not_exclude_the_intact_disk() {
    let (mut simulation, _) = start_cluster();
    simulation.stop_node(A, Termination::Crash);
    let disk = simulation.get_disk(A).copy_synced_state();
    simulation.replace_disk(A, None);
    let announcements = store_unannounced_incarnation(&mut simulation, A);
    simulation.replace_disk(A, Some(disk));
    simulation.start_node(A);
    simulation.wait_until_complete();
    let expected = get_incarnation_of_a(&simulation, A);
    simulation.deliver_frames(announcements);
    simulation.run_for(SETTLE_TIME);
    let known = get_incarnation_of_a(&simulation, C);
    assert_eq!(known, expected, "a late announcement exceeds the incarnation of the intact disk");
    // The shard survives the loss of another disk without an operator, also across a restart of A.
    simulation.stop_node(A, Termination::Crash);
    simulation.replace_disk(B, None);
    simulation.check_recovery();
}

/// The first disk of A stores an incarnation that no peer learns, and its second disk then votes
/// with that number. The first one returns beside an empty disk of B, the second holder of a commit.
#[test]
pub fn an_old_disk_with_the_number_of_a_later_process_is_detected() {
    let (mut simulation, session) = start_cluster();
    store_unannounced_incarnation(&mut simulation, A);
    let first_disk = swap_disk(&mut simulation, A, None);
    simulation.wait_until_complete();
    simulation.set_all_link_modes(Node(C), LinkMode::Drop);
    let sequence = simulation.write_durably(session, Write::Small);
    simulation.crash_host(0);
    simulation.stop_node(B, Termination::Crash);
    let second_disk = swap_disk(&mut simulation, A, Some(first_disk));
    swap_disk(&mut simulation, B, None);
    simulation.end_faults();
    wait_for_operator(&mut simulation, &[A, B]);
    swap_disk(&mut simulation, A, Some(second_disk));
    assert_eq!(recover_sequence(&mut simulation, 1), sequence);
    simulation.check_recovery();
}

#[test]
fn an_announcement_from_before_an_accepted_loss_is_ignored() {
    let (mut simulation, _) = start_cluster();
    let [to_b, _] = intercept_announcements(&mut simulation);
    simulation.deliver_frames(to_b);
    simulation.run_for(SETTLE_TIME);
    let [_, to_c] = intercept_announcements(&mut simulation);
    [A, B].into_iter().for_each(|node| simulation.replace_disk(node, None));
    simulation.end_faults();
    simulation.run_for(Duration::from_secs(1));
    simulation.accept_loss();
    simulation.wait_until_complete();
    simulation.deliver_frames(to_c);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(get_incarnation_of_a(&simulation, C), get_incarnation_of_a(&simulation, A));
    simulation.check_recovery();
}

fn get_incarnation_of_a(simulation: &Simulation, node: usize) -> u32 {
    let record = simulation.get_shard_record(node, ShardId(0)).unwrap();
    record.incarnations.slots[record.config.find_slot(NodeId(A as u32)).unwrap()]
}

/// Delivers to C an announcement that exceeds A's incarnation, as a copy of A could have sent it.
fn deliver_announcement_of_a_copy() -> Simulation {
    let (mut simulation, _) = start_cluster();
    let [_, mut to_c] = intercept_announcements(&mut simulation);
    simulation.end_faults();
    simulation.wait_until_complete();
    let raise_incarnation = |request: &mut Request| {
        if let Request::Announce { incarnation, .. } = request {
            *incarnation += 1;
        }
    };
    to_c.iter_mut()
        .filter(|it| it.has_requests())
        .for_each(|it| it.update_requests(raise_incarnation));
    simulation.deliver_frames(to_c);
    simulation.run_for(SETTLE_TIME);
    // A will take the higher number for evidence of a rollback.
    simulation.mark_damaged(A);
    simulation
}

#[test]
fn a_member_exceeds_the_incarnation_of_a_late_announcement() {
    let mut simulation = deliver_announcement_of_a_copy();
    let late = get_incarnation_of_a(&simulation, C);
    assert!(get_incarnation_of_a(&simulation, A) < late);
    simulation.wait_until("the member has repeated its restart", |simulation| {
        get_incarnation_of_a(simulation, A) > late && find_condition(simulation, A).is_none()
    });
    simulation.stop_node(B, Termination::Crash);
    assert_eq!(recover_sequence(&mut simulation, 1), 1);
    simulation.check_recovery();
}

#[test]
fn the_vote_of_a_stopped_member_does_not_block_the_quorum_of_the_other_two() {
    let mut simulation = deliver_announcement_of_a_copy();
    // C's votes carry the higher incarnation of A, and C stops before A has learned of it.
    simulation.set_link_mode(Node(C), Node(A), LinkMode::Drop);
    let session = simulation.open_database(1, 0);
    simulation.write_durably(session, Write::Small);
    simulation.stop_node(C, Termination::Crash);
    simulation.write_durably(session, Write::Small);
    // Once C returns, A learns of that incarnation and repeats its restart, which needs both peers.
    simulation.end_faults();
    simulation.wait_until("A has exceeded the incarnation", |simulation| {
        let (_, record) = simulation.get_replica(A).unwrap().iter_shard_records().next().unwrap();
        record.incarnations.slots[0] > 3
    });
    simulation.check_recovery();
}

#[test]
fn a_damaged_image_is_repaired_from_a_peer_with_an_abandoned_tail() {
    let (mut simulation, session) = start_cluster();
    [A, B, C].into_iter().for_each(|node| set_peer_links(&mut simulation, node, LinkMode::Drop));
    // A and B get one commit and B alone another. Only A learns that the first is durable.
    set_host_links(&mut simulation, 0, &[C], LinkMode::Drop);
    let sequence = simulation.send_write(session, Write::Fill(1));
    set_host_links(&mut simulation, 0, &[A], LinkMode::Drop);
    simulation.send_write(session, Write::Small);
    simulation.run_for(SETTLE_TIME);
    set_host_links(&mut simulation, 0, &[A], LinkMode::Deliver);
    set_host_links(&mut simulation, 0, &[B], LinkMode::Drop);
    simulation.close_session(session);
    // A start record on A's log gives it the highest rank.
    set_host_links(&mut simulation, 1, &[B], LinkMode::Drop);
    simulation.start_open(1, 0, OpenMode::Existing);
    simulation.run_for(SETTLE_TIME);
    simulation.crash_host(1);
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(simulation.get_log(A, 0).unwrap().get_base().commit_sequence, sequence);

    // C would otherwise append the start record that it has buffered.
    simulation.stop_node(C, Termination::Crash);
    simulation.mark_damaged(A);
    simulation.get_disk(A).lose_file(&simulation.get_disk(A).list_files("segment-")[0].0);
    simulation.end_faults();
    simulation.wait_until_complete();
    assert_eq!(recover_sequence(&mut simulation, 1), sequence);
    simulation.check_recovery();
}

#[test]
pub fn a_retried_delete_keeps_a_database_that_a_rival_has_created_since() {
    // The log shows which generation created the database, also after more opens than its history holds.
    for open_count in [1, 17] {
        let (mut simulation, _) = start_cluster();
        set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Hold);
        let delete = simulation.start_open(1, 0, OpenMode::Delete);
        [A, B].into_iter().for_each(|node| release_frames(&mut simulation, Host(1), Node(node)));
        simulation.set_link_mode(Node(A), Host(1), LinkMode::Drop);
        simulation.set_link_mode(Node(B), Host(1), LinkMode::Drop);
        [A, B].into_iter().for_each(|node| release_frames(&mut simulation, Host(1), Node(node)));
        let rivals: Vec<_> = (0..open_count).map(|_| simulation.open_database(2, 0)).collect();
        assert_eq!(simulation.get_session(rivals[0]).count_pages(), 0);
        simulation.write_durably(rivals[open_count - 1], Write::Fill(2));
        simulation.end_faults();
        simulation.wait_until_drained();
        assert_eq!(simulation.get_session(delete).state, SessionState::Closed);
        let session = simulation.open_database(0, 0);
        assert_eq!(simulation.get_session(session).count_pages(), 2);
        simulation.check_recovery();
    }
}

#[test]
fn an_open_completes_when_every_reply_takes_four_seconds() {
    let (mut simulation, _) = start_cluster();
    set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Hold);
    let open = simulation.start_open(1, 0, OpenMode::Existing);
    for _ in 0..6 {
        simulation.run_for(Duration::from_secs(4));
        for node in [A, B, C] {
            let frames = simulation.take_held_frames(Host(1), Node(node));
            simulation.deliver_frames(frames);
        }
    }
    assert_eq!(simulation.get_session(open).state, SessionState::Open);
    simulation.check_recovery();
}

#[test]
fn restarts_do_not_grow_a_full_wal() {
    let (mut simulation, session) = start_cluster();
    simulation.stall_maintenance(C, Duration::from_secs(30));
    let wal_bytes = fill_wal(&mut simulation, session, C);
    for _ in 0..20 {
        simulation.stop_node(C, Termination::Crash);
        simulation.start_node(C);
        simulation.run_for(SETTLE_TIME);
    }
    assert!(simulation.get_status(C).unwrap().wal_bytes <= wal_bytes);
    simulation.wait_until_complete();
    simulation.check_recovery();
}
