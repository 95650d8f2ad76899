//! Clean closes and deletes. The oracle checks the outcome of every earlier ticket at each open.

use std::time::Duration;

use pagegate_protocol::{HISTORY_LENGTH, Outcome};
use pagegate_replication::client::{OpenError, OpenMode, StopReason};
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, SessionState, Simulation, Write};

use crate::support::*;

#[test]
fn a_lost_ticket_keeps_its_outcome_across_clean_closes_whose_hosts_exit_at_once() {
    let (mut simulation, failed) = start_cluster();
    simulation.commit_write(failed, Write::Small);
    simulation.crash_host(0);
    for _ in 0..40 {
        let session = simulation.open_database(1, 0);
        simulation.commit_write(session, Write::Small);
        simulation.start_clean_close(session);
        simulation.wait_until("the close is complete", |simulation| {
            simulation.get_session(session).state == SessionState::Closed
        });
        simulation.crash_host(1);
    }
    assert_eq!(recover_sequence(&mut simulation, 0), 41);
    simulation.check_recovery();
}

#[test]
fn a_close_without_a_store_fails_at_the_durability_timeout() {
    for has_pending_commit in [false, true] {
        let (mut simulation, session) = start_cluster();
        set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Hold);
        if has_pending_commit {
            simulation.commit_write(session, Write::Small);
        }
        simulation.start_clean_close(session);
        simulation.run_for(Duration::from_secs(31));
        let expected = SessionState::Stopped(StopReason::DurabilityTimeout);
        assert_eq!(simulation.get_session(session).state, expected);
        simulation.check_recovery();
    }
}

#[test]
fn a_close_with_durable_commits_succeeds_although_a_later_owner_has_fenced_it() {
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Drop);
    simulation.start_clean_close(session);
    simulation.open_database(1, 0);
    set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Deliver);
    simulation.wait_until("the close is complete", |simulation| {
        simulation.get_session(session).state == SessionState::Closed
    });
    simulation.check_recovery();
}

#[test]
fn a_delete_with_a_stale_epoch_leaves_the_owner_running() {
    let (mut simulation, _) = start_cluster();
    let owner = simulation.start_open_with(0, 0, OpenMode::Existing, Some(9), 1);
    simulation.run_for(SETTLE_TIME);
    let delete = simulation.start_open_with(1, 0, OpenMode::Delete, Some(5), u64::MAX);
    simulation.run_for(SETTLE_TIME);
    let error = OpenError::StaleEpoch { requested: 5, current: 9 };
    assert_eq!(simulation.get_session(delete).state, SessionState::OpenFailed(error));
    simulation.write_durably(owner, Write::Small);
    simulation.check_recovery();
}

#[test]
fn a_delete_cancels_the_chunks_of_an_interrupted_import() {
    let (mut simulation, _) = start_cluster();
    simulation.start_open(0, 0, OpenMode::Delete);
    simulation.run_for(SETTLE_TIME);
    let import = simulation.start_open(0, 0, OpenMode::Import);
    simulation.run_for(SETTLE_TIME);
    // More than the window, so that the batch is incomplete when the host crashes.
    simulation.commit_write(import, Write::Fill(1000));
    [A, B, C].into_iter().for_each(|node| {
        simulation.set_link_mode(Node(node), Host(0), LinkMode::Hold);
    });
    simulation.flush_commits(0);
    simulation.run_for(SETTLE_TIME);
    simulation.crash_host(0);
    let ends_with_chunk = |simulation: &Simulation| {
        let last = simulation.get_log(A, 0).unwrap().iter_records_after(0).next_back();
        last.is_some_and(|record| record.kind == pagegate_protocol::RecordKind::Chunk)
    };
    assert!(ends_with_chunk(&simulation));
    let delete = simulation.start_open(1, 0, OpenMode::Delete);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(simulation.get_session(delete).state, SessionState::Closed);
    assert!(!ends_with_chunk(&simulation));
    simulation.check_recovery();
}

#[test]
fn a_ticket_keeps_its_outcome_across_closes_that_succeed_without_a_store() {
    let (mut simulation, first) = start_cluster();
    let generation = simulation.get_session(first).generation;
    for _ in 0..=HISTORY_LENGTH {
        let session = simulation.open_database(1, 0);
        simulation.write_durably(session, Write::Small);
        set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Drop);
        simulation.start_clean_close(session);
        simulation.run_for(Duration::from_millis(1500));
        set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Deliver);
        simulation.wait_until("the close is complete", |simulation| {
            simulation.get_session(session).state == SessionState::Closed
        });
        simulation.crash_host(1);
    }
    let state = simulation.get_log(A, 0).unwrap().compute_state();
    let outcome = state.get_outcome(state.get_timeline(), generation, 1);
    assert!(outcome == Outcome::Survived, "a successful close used a history entry: {outcome:?}");
}
