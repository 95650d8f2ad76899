//! One host prefetches a database while another changes it, and then opens it. The oracle compares
//! every page of the copy after each reply and after the open.

use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{RecordKind, Reply, Request, SessionId};
use pagegate_replication::client::OpenMode;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Profile, SessionState, Simulation, Termination, Write};

use crate::support::*;

const SUCCESSOR: usize = 1;
/// Enough for an idle owner to declare its last commit durable.
const DECLARATION_TIME: Duration = Duration::from_millis(1200);

/// Brings the copy of [`SUCCESSOR`] to the durable head, with every page.
fn prefetch_database(simulation: &mut Simulation) {
    simulation.run_for(DECLARATION_TIME);
    // The first reply gives the size of the file.
    for _ in 0..2 {
        simulation.send_prefetch_request(SUCCESSOR, 0, C, 512);
        simulation.run_for(SETTLE_TIME);
    }
}

fn count_kept_pages(simulation: &mut Simulation) -> usize {
    let session = simulation.open_database(SUCCESSOR, 0);
    simulation.get_session(session).kept_page_count
}

fn start_large_cluster() -> (Simulation, SessionId) {
    let mut profile = Profile { max_page_count: 500, ..Profile::default() };
    profile.storage.checkpoint_wal_bytes = 16 << 20;
    start_cluster_with(profile, 0)
}

#[test]
fn an_open_keeps_exactly_the_current_pages_whether_or_not_the_changes_are_folded() {
    let cases: [(&[Write], usize); 6] = [
        (&[], 4),
        (&[Write::Small; 20], 4),
        (&[Write::Collide(1)], 4),
        (&[Write::Collide(1), Write::Collide(1)], 4),
        (&[Write::Resize(1)], 1),
        (&[Write::Resize(1), Write::Append(2)], 3),
    ];
    for (writes, expected_count) in cases {
        for is_folded in [false, true] {
            let (mut simulation, owner) = start_cluster();
            prefetch_database(&mut simulation);
            writes.iter().for_each(|write| _ = simulation.write_durably(owner, *write));
            if is_folded {
                simulation.run_for(Duration::from_secs(10));
            }
            assert_eq!(simulation.get_session(owner).state, SessionState::Open);
            assert_eq!(count_kept_pages(&mut simulation), expected_count, "{writes:?}");
            simulation.check_recovery();
        }
    }
}

#[test]
fn an_open_with_a_copy_takes_two_round_trips() {
    let (mut simulation, owner) = start_cluster();
    prefetch_database(&mut simulation);
    simulation.write_durably(owner, Write::Small);
    set_host_links(&mut simulation, SUCCESSOR, &[A, B, C], LinkMode::Hold);
    let session = simulation.start_open(SUCCESSOR, 0, OpenMode::Existing);
    for _ in 0..2 {
        let frames = [A, B, C].map(|node| simulation.take_held_frames(Host(SUCCESSOR), Node(node)));
        simulation.deliver_frames(frames.concat());
        simulation.run_for(SETTLE_TIME);
    }
    assert_eq!(simulation.get_session(session).kept_page_count, 4);
}

#[test]
fn a_copy_of_a_deleted_database_is_discarded() {
    for mode in [OpenMode::ExistingOrCreate, OpenMode::Import] {
        let (mut simulation, _) = start_cluster();
        prefetch_database(&mut simulation);
        simulation.start_open(2, 0, OpenMode::Delete);
        simulation.wait_until_drained();
        let creator = simulation.start_open(2, 0, mode);
        simulation.wait_for_session(creator);
        simulation.write_durably(creator, Write::Fill(4));
        assert_eq!(count_kept_pages(&mut simulation), 0);
        simulation.check_recovery();
    }
}

#[test]
fn a_copy_does_not_receive_a_tail_that_is_later_lost() {
    let (mut simulation, owner) = start_cluster();
    simulation.set_link_mode(Node(C), Node(A), LinkMode::Drop);
    simulation.set_link_mode(Node(C), Node(B), LinkMode::Drop);
    set_host_links(&mut simulation, 0, &[A, B], LinkMode::Drop);
    simulation.send_write(owner, Write::Collide(0));
    prefetch_database(&mut simulation);
    simulation.crash_host(0);
    simulation.stop_node(C, Termination::Crash);
    let session = simulation.open_database(SUCCESSOR, 0);
    let session = simulation.get_session(session);
    assert_eq!((session.flushed, session.kept_page_count), (1, 4));
    simulation.check_recovery();
}

/// After the loss, the log reaches the copy's index again, with a page of the same checksum.
#[test]
pub fn a_copy_from_before_an_accepted_loss_is_discarded() {
    let (mut simulation, owner) = start_cluster();
    simulation.set_all_link_modes(Node(C), LinkMode::Drop);
    simulation.write_durably(owner, Write::Collide(0));
    simulation.run_for(DECLARATION_TIME);
    for _ in 0..2 {
        simulation.send_prefetch_request(SUCCESSOR, 0, A, 512);
        simulation.run_for(SETTLE_TIME);
    }
    simulation.crash_host(0);
    [A, B].into_iter().for_each(|node| simulation.replace_disk(node, None));
    simulation.end_faults();
    simulation.wait_until("both wait for the operator", |simulation| {
        let mut conditions = [A, B].into_iter().map(|node| find_condition(simulation, node));
        conditions.all(|condition| matches!(condition, Some(ShardCondition::WaitingForOperator(_))))
    });
    simulation.accept_loss();
    simulation.wait_until_complete();
    assert_eq!(recover_sequence(&mut simulation, 2), 1);
    assert_eq!(count_kept_pages(&mut simulation), 0);
    simulation.check_recovery();
}

#[test]
pub fn a_copy_never_ends_within_a_batch() {
    let (mut simulation, owner) = start_large_cluster();
    simulation.write_durably(owner, Write::Fill(100));
    prefetch_database(&mut simulation);
    set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Hold);
    simulation.send_write(owner, Write::Fill(100));
    // The owner declares the chunks durable while the record that completes them is withheld.
    let mut withheld = Vec::new();
    for node in [A, B, C] {
        let mut frames = simulation.take_held_frames(Host(0), Node(node));
        withheld.extend(frames.pop());
        simulation.deliver_frames(frames);
    }
    let committed_index = simulation.get_log(C, 0).unwrap().get_durable_index();
    simulation.wait_until("a chunk is declared durable", |simulation| {
        let mut frames = simulation.take_held_frames(Host(0), Node(C));
        for frame in &mut frames {
            frame.retain_requests(|request| !matches!(request, Request::Append { .. }));
        }
        simulation.deliver_frames(frames);
        simulation.get_log(C, 0).unwrap().get_durable_index() > committed_index + 1
    });
    let log = simulation.get_log(C, 0).unwrap();
    assert_eq!(log.get_last_kind(), Some(&RecordKind::Chunk));
    simulation.send_prefetch_request(SUCCESSOR, 0, C, 0);
    simulation.run_for(SETTLE_TIME);
    simulation.deliver_frames(withheld);
    simulation.end_faults();
    simulation.wait_for_session(owner);
    prefetch_database(&mut simulation);
    assert_eq!(count_kept_pages(&mut simulation), 100);
}

#[test]
pub fn changes_beyond_one_reply_are_removed_from_the_copy() {
    let (mut simulation, owner) = start_large_cluster();
    simulation.write_durably(owner, Write::Fill(500));
    prefetch_database(&mut simulation);
    simulation.write_durably(owner, Write::Fill(400));
    assert_eq!(count_kept_pages(&mut simulation), 256);
}

#[test]
pub fn an_open_reads_the_changes_from_another_replica_if_the_first_fails() {
    let (mut simulation, owner) = start_cluster();
    prefetch_database(&mut simulation);
    simulation.write_durably(owner, Write::Small);
    [A, B, C]
        .into_iter()
        .for_each(|node| simulation.set_link_mode(Node(node), Host(SUCCESSOR), LinkMode::Hold));
    let session = simulation.start_open(SUCCESSOR, 0, OpenMode::Existing);
    let mut has_dropped_reply = false;
    simulation.wait_until("the open has completed", |simulation| {
        for node in [A, B, C] {
            let mut frames = simulation.take_held_frames(Node(node), Host(SUCCESSOR));
            frames.retain(|frame| {
                !frame.decode_replies().any(|reply| matches!(reply, Reply::Changes { .. }))
                    || std::mem::replace(&mut has_dropped_reply, true)
            });
            simulation.deliver_frames(frames);
        }
        simulation.get_session(session).state == SessionState::Open
    });
    assert!(has_dropped_reply);
    assert_eq!(simulation.get_session(session).kept_page_count, 4);
}
