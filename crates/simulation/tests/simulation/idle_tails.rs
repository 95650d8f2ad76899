//! The last commits of a host that died before it declared them durable.

use std::time::Duration;

use pagegate_protocol::Request;
use pagegate_replication::client::OpenMode;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Simulation, Termination, Write};

use crate::support::*;

fn get_folded_sequence(simulation: &Simulation, node: usize) -> u64 {
    simulation.get_log(node, 0).unwrap().get_base().commit_sequence
}

#[test]
fn the_last_commit_of_a_dead_host_is_folded() {
    for nodes in [&[A, B, C][..], &[A, B]] {
        let (mut simulation, session) = start_cluster();
        if !nodes.contains(&C) {
            simulation.stop_node(C, Termination::Crash);
        }
        simulation.write_durably(session, Write::Fill(20));
        simulation.crash_host(0);
        simulation.run_for(Duration::from_secs(30));
        for node in nodes {
            assert_eq!(get_folded_sequence(&simulation, *node), 2);
        }
        simulation.check_recovery();
    }
}

#[test]
fn comparisons_that_are_answered_after_the_next_pass_decide_a_tail() {
    let (mut simulation, session) = start_cluster();
    simulation.stop_node(C, Termination::Crash);
    let links = [(Node(A), Node(B)), (Node(B), Node(A))];
    links.into_iter().for_each(|(from, to)| simulation.set_link_mode(from, to, LinkMode::Hold));
    simulation.write_durably(session, Write::Fill(20));
    simulation.crash_host(0);
    for _ in 0..5 {
        simulation.run_for(Duration::from_secs(7));
        let frames = links.map(|(from, to)| simulation.take_held_frames(from, to));
        frames.into_iter().for_each(|frames| simulation.deliver_frames(frames));
    }
    assert_eq!([A, B].map(|node| get_folded_sequence(&simulation, node)), [2, 2]);
    simulation.check_recovery();
}

#[test]
pub fn a_tail_that_an_open_can_still_discard_is_not_folded() {
    // A alone has commit 2. B alone has the start record of an open that did not see it.
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[B, C], LinkMode::Drop);
    simulation.send_write(session, Write::Fill(2));
    simulation.run_for(SETTLE_TIME);
    simulation.crash_host(0);
    set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Hold);
    simulation.start_open(1, 0, OpenMode::Existing);
    [B, C, B].into_iter().for_each(|node| release_frames(&mut simulation, Host(1), Node(node)));
    simulation.crash_host(1);
    simulation.set_all_link_modes(Node(B), LinkMode::Drop);

    // C copies the commit from A, so two replicas hold it.
    simulation.run_for(Duration::from_secs(30));
    let log = simulation.get_log(C, 0).unwrap();
    assert_eq!(log.compute_state().commit_sequence, 2);
    let durable_index = log.get_durable_index();
    assert!(durable_index < log.get_head().position.index, "unproven tail: {durable_index}");
    simulation.set_all_link_modes(Node(B), LinkMode::Deliver);
    simulation.set_all_link_modes(Node(A), LinkMode::Drop);
    assert_eq!(recover_sequence(&mut simulation, 2), 1);
    simulation.check_recovery();
}

#[test]
fn logs_that_no_longer_change_cost_no_message() {
    let (mut simulation, _) = start_cluster();
    simulation.crash_host(0);
    simulation.run_for(Duration::from_secs(20));
    simulation.set_link_mode(Node(A), Node(B), LinkMode::Hold);
    simulation.run_for(Duration::from_secs(20));
    let frames = simulation.take_held_frames(Node(A), Node(B));
    let requests = frames.iter().filter(|frame| frame.has_requests());
    let requests: Vec<_> = requests.flat_map(|frame| frame.decode_requests()).collect();
    assert!(!requests.is_empty());
    assert!(!requests.iter().any(|request| matches!(request, Request::Compare { .. })));
}
