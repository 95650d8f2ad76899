//! An export meets an open that has its promises, but no start record.

use std::time::Duration;

use pagegate_protocol::SessionId;
use pagegate_replication::client::OpenMode;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, SessionState, Simulation, Termination, Write};

use crate::support::*;

const OPENER: usize = 1;
const EXPORTER: usize = 2;

/// Returns a cluster whose last commit is not declared durable, and a session of [`OPENER`] with
/// the promises of A and B, whose start records are held.
fn start_unfinished_open() -> (Simulation, SessionId) {
    let (mut simulation, old) = start_cluster();
    set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Hold);
    simulation.send_write(old, Write::Small);
    (0..3).for_each(|node| release_frames(&mut simulation, Host(0), Node(node)));
    simulation.crash_host(0);
    set_host_links(&mut simulation, OPENER, &[A, B, C], LinkMode::Hold);
    let session = simulation.start_open(OPENER, 0, OpenMode::Existing);
    [A, B].into_iter().for_each(|node| release_frames(&mut simulation, Host(OPENER), Node(node)));
    (simulation, session)
}

#[test]
fn an_export_decides_the_last_commit_after_an_abandoned_open() {
    let (mut simulation, _) = start_unfinished_open();
    simulation.crash_host(OPENER);
    simulation.stop_node(C, Termination::PowerLoss);
    simulation.start_export(EXPORTER, 0, None);
    simulation.wait_until_drained();
    assert_eq!(recover_sequence(&mut simulation, EXPORTER), 2);
}

#[test]
fn an_export_decides_the_last_commit_although_the_nearest_node_is_cut_off_from_its_peers() {
    let (mut simulation, session) = start_cluster();
    for peer in [B, C] {
        simulation.set_link_mode(Node(A), Node(peer), LinkMode::Drop);
        simulation.set_link_mode(Node(peer), Node(A), LinkMode::Drop);
    }
    set_host_links(&mut simulation, 0, &[B, C], LinkMode::Drop);
    simulation.send_write(session, Write::Small);
    simulation.run_for(SETTLE_TIME);
    simulation.crash_host(0);
    // This open is abandoned with promises on every node, and its start record on A alone.
    for host in [OPENER, EXPORTER] {
        set_host_links(&mut simulation, host, &[B, C], LinkMode::Delay(SETTLE_TIME));
    }
    let open = simulation.start_open(OPENER, 0, OpenMode::Existing);
    simulation.run_for(Duration::from_millis(500));
    assert_eq!(simulation.get_session(open).state, SessionState::Opening);
    simulation.crash_host(OPENER);
    simulation.start_export(EXPORTER, 0, None);
    simulation.wait_until_drained();
    simulation.check_recovery();
}

#[test]
pub fn an_export_does_not_fence_an_open_in_progress() {
    let (mut simulation, session) = start_unfinished_open();
    set_host_links(&mut simulation, EXPORTER, &[A, B], LinkMode::Hold);
    set_host_links(&mut simulation, EXPORTER, &[C], LinkMode::Drop);
    simulation.start_export(EXPORTER, 0, None);
    [A, B].into_iter().for_each(|node| release_frames(&mut simulation, Host(EXPORTER), Node(node)));
    // Whatever the export sends next reaches only A, while the open completes on B and C.
    let frames = simulation.take_held_frames(Host(EXPORTER), Node(A));
    simulation.deliver_frames(frames);
    for node in [B, C] {
        release_frames(&mut simulation, Host(OPENER), Node(node));
    }
    for host in [OPENER, EXPORTER] {
        set_host_links(&mut simulation, host, &[A, B, C], LinkMode::Deliver);
    }
    simulation.run_for(Duration::from_secs(5));
    simulation.write_durably(session, Write::Small);
    simulation.wait_until_drained();
    simulation.check_recovery();
}

#[test]
pub fn an_attempt_that_is_acknowledged_after_its_timeout_does_not_become_an_owner() {
    let (mut simulation, session) = start_unfinished_open();
    let attempt = simulation.get_log(A, 0).unwrap().get_promised();
    // The acknowledgements wait for the paused host, ahead of its next tick.
    simulation.pause_process(Host(OPENER), Duration::from_secs(4));
    let frames = [A, B, C].map(|node| simulation.take_held_frames(Host(OPENER), Node(node)));
    simulation.deliver_frames(frames.concat());
    set_host_links(&mut simulation, OPENER, &[A, B, C], LinkMode::Deliver);
    simulation.wait_for_session(session);
    assert_eq!(simulation.get_session(session).state, SessionState::Open);
    assert!(simulation.get_session(session).generation > attempt);
    simulation.check_recovery();
}
