//! One generation under lost, late and slow messages.

use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_replication::client::StopReason;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Profile, SessionState, Simulation, Termination, Write};

use crate::support::*;

#[test]
fn a_batch_whose_reply_is_dropped_is_applied_once() {
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Hold);
    simulation.set_link_mode(Node(A), Host(0), LinkMode::Drop);
    simulation.send_write(session, Write::Resize(6));
    let duplicate = simulation.take_held_frames(Host(0), Node(A));
    simulation.deliver_frames(duplicate.clone());
    simulation.send_write(session, Write::Resize(2));
    let sequence = simulation.send_write(session, Write::Small);
    simulation.run_for(SETTLE_TIME);
    simulation.stop_node(A, Termination::Crash);
    simulation.start_node(A);
    simulation.wait_until_complete();
    assert_eq!(simulation.get_session(session).flushed, 1);

    simulation.set_link_mode(Node(A), Host(0), LinkMode::Deliver);
    set_host_links(&mut simulation, 0, &[A, B], LinkMode::Deliver);
    simulation.wait_for_session(session);
    simulation.deliver_frames(duplicate);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(simulation.get_log(A, 0).unwrap().compute_state().commit_sequence, sequence);
    assert_eq!(simulation.write_durably(session, Write::Small), sequence + 1);
    simulation.check_recovery();
}

/// The host library's cache discards a page that was written during its fetch. This is the
/// client's part: the late reply answers only its own read.
#[test]
fn a_delayed_page_reply_does_not_answer_a_later_read() {
    let (mut simulation, session) = start_cluster();
    let hold_replies = |simulation: &mut Simulation, mode| {
        (0..3).for_each(|node| simulation.set_link_mode(Node(node), Host(0), mode));
    };
    hold_replies(&mut simulation, LinkMode::Hold);
    simulation.start_full_read(session);
    simulation.run_for(SETTLE_TIME);
    hold_replies(&mut simulation, LinkMode::Deliver);
    let late_replies =
        [A, B, C].map(|node| simulation.take_held_frames(Node(node), Host(0))).concat();
    assert_eq!(late_replies.len(), 1);
    simulation.send_write(session, Write::Fill(4));
    simulation.run_for(SETTLE_TIME);
    let read_count = simulation.get_session(session).completed_read_count;
    simulation.start_full_read(session);
    simulation.deliver_frames([late_replies.clone(), late_replies].concat());
    simulation.wait_for_session(session);
    assert_eq!(simulation.get_session(session).completed_read_count, read_count + 2);
    simulation.check_recovery();
}

#[test]
fn a_stop_under_a_full_backlog_frees_it_and_ignores_late_acknowledgements() {
    let profile = Profile { backlog_limit_bytes: 64 << 10, ..Profile::default() };
    let (mut simulation, session) = start_cluster_with(profile, 0);
    (0..3).for_each(|node| simulation.set_link_mode(Node(node), Host(0), LinkMode::Hold));
    while simulation.commit_write(session, Write::Fill(2)) {}
    simulation.wait_until_drained();
    let stopped = SessionState::Stopped(StopReason::DurabilityTimeout);
    assert_eq!(simulation.get_session(session).state, stopped);
    for node in [A, B, C] {
        simulation.set_link_mode(Node(node), Host(0), LinkMode::Deliver);
        release_frames(&mut simulation, Node(node), Host(0));
    }
    assert_eq!(simulation.get_session(session).flushed, 1);
    let next = simulation.open_database(0, 0);
    assert_eq!(
        simulation.get_session(next).flushed,
        simulation.get_session(session).get_committed()
    );
    simulation.write_durably(next, Write::Small);
    simulation.check_recovery();
}

#[test]
fn ten_minutes_with_a_slow_replica_keep_latency_backlog_and_disk_use_level() {
    let (mut simulation, session) = start_cluster();
    let (mut peak_bytes, step_count) = ([0; 2], 12_000);
    for step in 0..step_count {
        if step % 20 == 0 {
            simulation.pause_process(Node(C), Duration::from_millis(990));
        }
        let write = if step % 50 == 0 { Write::Fill(4) } else { Write::Small };
        let sequence = simulation.send_write(session, write);
        simulation.run_for(Duration::from_millis(5));
        let state = simulation.get_session(session);
        assert_eq!((state.flushed, state.backlog_bytes), (sequence, 0));
        simulation.run_for(Duration::from_millis(45));
        let files = [A, B, C].map(|node| simulation.get_disk(node).list_files("")).concat();
        let peak = &mut peak_bytes[usize::from(step >= step_count / 10)];
        *peak = files.iter().map(|(_, length)| length).sum::<u64>().max(*peak);
    }
    assert!(peak_bytes[1] < 2 * peak_bytes[0], "the first minute, then the rest: {peak_bytes:?}");
    simulation.check_recovery();
}

#[test]
pub fn a_large_batch_is_atomic_across_checkpoints_and_power_loss() {
    for is_completed in [false, true] {
        let (mut simulation, session) =
            start_cluster_with(Profile { max_page_count: 400, ..Profile::default() }, 0);
        set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Hold);
        simulation.send_write(session, Write::Fill(400));
        for node in [A, B] {
            let mut frames = simulation.take_held_frames(Host(0), Node(node));
            frames.truncate(frames.len() - usize::from(!is_completed));
            simulation.deliver_frames(frames);
        }
        simulation.run_for(Duration::from_secs(5));
        simulation.crash_host(0);
        (0..3).for_each(|node| simulation.stop_node(node, Termination::PowerLoss));
        simulation.end_faults();
        assert_eq!(recover_sequence(&mut simulation, 1), 1 + u64::from(is_completed));
        simulation.check_recovery();
    }
}

#[test]
fn a_large_batch_that_is_not_durable_does_not_hold_the_wal_back() {
    let mut profile = Profile { max_page_count: 400, ..Profile::default() };
    profile.storage.checkpoint_wal_bytes = 1 << 20;
    profile.storage.checkpoint_interval = Duration::from_secs(3600);
    let (mut simulation, session) = start_cluster_with(profile, 0);
    set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Hold);
    simulation.send_write(session, Write::Fill(400));
    release_frames(&mut simulation, Host(0), Node(A));
    simulation.run_for(Duration::from_millis(200));
    let status = simulation.get_status(A).unwrap();
    assert!(status.checkpoint_count >= 2 && status.wal_bytes < 1 << 20, "{status:?}");
    simulation.end_faults();
    simulation.check_recovery();
}

#[test]
fn a_replica_that_is_one_record_behind_is_reported_only_if_the_lag_lasts() {
    let (mut simulation, session) = start_cluster();
    // Several comparisons with the peers fall within these rounds.
    for _ in 0..60 {
        set_host_links(&mut simulation, 0, &[C], LinkMode::Hold);
        simulation.write_durably(session, Write::Small);
        simulation.run_for(Duration::from_millis(200));
        assert_eq!(find_condition(&simulation, C), None);
        release_frames(&mut simulation, Host(0), Node(C));
    }
    simulation.write_durably(session, Write::Small);
    hold_copies(&mut simulation, C);
    assert_eq!(find_condition(&simulation, C), Some(ShardCondition::CatchingUp(1)));
}
