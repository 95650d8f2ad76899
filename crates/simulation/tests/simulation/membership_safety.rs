//! The schedules that each rule of a replacement exists for. In all of them D replaces C, and a
//! controller completes the replacement as soon as D's status allows it.

use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{Request, SessionId};
use pagegate_replication::client::OpenMode;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Simulation, Termination, Write};

use crate::support::*;

/// Long enough for a few retries, and too short for a replica's periodic comparison with its peers.
const RETRY_TIME: Duration = Duration::from_millis(600);

fn set_node_links(simulation: &mut Simulation, left: &[usize], right: &[usize], mode: LinkMode) {
    for (left, right) in left.iter().flat_map(|left| right.iter().map(move |right| (left, right))) {
        simulation.set_link_mode(Node(*left), Node(*right), mode);
        simulation.set_link_mode(Node(*right), Node(*left), mode);
    }
}

/// Commits on A and C only, and ends the host before it can send the commit to another node.
fn commit_on_a_and_c(simulation: &mut Simulation, session: SessionId) {
    set_host_links(simulation, 0, &[B, D], LinkMode::Drop);
    simulation.send_write(session, Write::Small);
    simulation.run_for(SETTLE_TIME);
    simulation.crash_host(0);
}

/// Completes the replacement if D allows it, and lets host 1 try to open without `cut_off`. The
/// oracle fails if that open lacks a durable commit.
fn open_without(simulation: &mut Simulation, cut_off: usize) {
    simulation.advance_replacements(D);
    simulation.end_faults();
    simulation.set_all_link_modes(Node(cut_off), LinkMode::Drop);
    simulation.publish_map(&[A, B, D]);
    simulation.start_open(1, 0, OpenMode::Existing);
    simulation.run_for(Duration::from_secs(2));
    simulation.check_recovery();
}

#[test]
pub fn a_commit_after_the_learners_copy_is_carried_over() {
    let (mut simulation, session) = start_cluster_before_joint_epoch();
    commit_on_a_and_c(&mut simulation, session);
    simulation.publish_map(&[D]);
    simulation.run_for(RETRY_TIME);
    open_without(&mut simulation, A);
}

#[test]
pub fn a_copy_is_reported_only_after_its_fsync() {
    let (mut simulation, session) = start_cluster_before_joint_epoch();
    commit_on_a_and_c(&mut simulation, session);
    simulation.publish_map(&[D]);
    hold_copies(&mut simulation, D);
    simulation.run_for(Duration::from_millis(100));
    simulation.stall_wal(D, Duration::from_secs(60));
    release_frames(&mut simulation, Node(A), Node(D));
    simulation.run_for(Duration::from_millis(100));
    assert_eq!(find_condition(&simulation, D), Some(ShardCondition::Syncing));
    simulation.advance_replacements(D);
    simulation.publish_map(&[B]);
    simulation.run_for(SETTLE_TIME);
    simulation.stop_node(D, Termination::PowerLoss);
    simulation.replace_disk(A, None);
    simulation.end_faults();
    recover_sequence(&mut simulation, 1);
    simulation.check_recovery();
}

#[test]
pub fn a_copy_waits_for_a_member_that_is_recovering() {
    let (mut simulation, session) = start_cluster_before_joint_epoch();
    commit_on_a_and_c(&mut simulation, session);
    simulation.replace_disk(A, None);
    simulation.start_node(A);
    hold_copies(&mut simulation, A);
    simulation.publish_map(&[D]);
    simulation.run_for(RETRY_TIME);
    open_without(&mut simulation, A);
}

#[test]
pub fn a_copy_waits_until_the_staying_members_have_adopted_the_joint_epoch() {
    let (mut simulation, session) = start_cluster_before_joint_epoch();
    [A, B, C]
        .into_iter()
        .for_each(|to| simulation.set_link_mode(Node(D), Node(to), LinkMode::Hold));
    simulation.set_link_mode(Node(D), Host(0), LinkMode::Drop);
    simulation.publish_map(&[D]);
    for node in [A, B].repeat(10) {
        let mut frames = simulation.take_held_frames(Node(D), Node(node));
        for frame in &mut frames {
            frame.retain_requests(|request| !matches!(request, Request::InstallMap(_)));
        }
        simulation.deliver_frames(frames);
        simulation.run_for(SETTLE_TIME);
    }
    commit_on_a_and_c(&mut simulation, session);
    open_without(&mut simulation, A);
}

/// B and then A answer D, and each then forgets the joint epoch and recovers in the one before.
#[test]
pub fn a_summary_from_before_a_rollback_is_not_combined_with_a_later_one() {
    let (mut simulation, session) = start_cluster_before_joint_epoch();
    simulation.set_all_link_modes(Host(0), LinkMode::Drop);
    set_node_links(&mut simulation, &[D], &[A, B, C], LinkMode::Drop);
    simulation.publish_map(&[D]);
    for node in [B, A] {
        let old_disk = simulation.get_disk(node).copy_synced_state();
        set_node_links(&mut simulation, &[node], &[A, B, C], LinkMode::Drop);
        set_node_links(&mut simulation, &[node], &[D], LinkMode::Deliver);
        simulation.publish_map(&[node]);
        simulation.run_for(RETRY_TIME);
        simulation.replace_disk(node, Some(old_disk));
        set_node_links(&mut simulation, &[node], &[D], LinkMode::Drop);
        simulation.run_for(SETTLE_TIME);
        set_node_links(&mut simulation, &[node], &[A, B, C], LinkMode::Deliver);
        simulation.start_node(node);
        simulation.run_for(RETRY_TIME);
        assert_eq!(find_condition(&simulation, node), None);
    }
    simulation.set_all_link_modes(Host(0), LinkMode::Deliver);
    commit_on_a_and_c(&mut simulation, session);
    assert_eq!(simulation.get_session(session).flushed, 2);
    set_node_links(&mut simulation, &[B], &[D], LinkMode::Deliver);
    simulation.run_for(RETRY_TIME);
    open_without(&mut simulation, A);
}

#[test]
pub fn a_promise_on_the_leaving_member_is_carried_over() {
    let (mut simulation, old) = start_cluster_before_joint_epoch();
    [A, C, D]
        .into_iter()
        .for_each(|node| simulation.set_link_mode(Node(node), Host(0), LinkMode::Drop));
    set_host_links(&mut simulation, 1, &[A, B, C, D], LinkMode::Hold);
    let new = simulation.start_open(1, 0, OpenMode::Existing);
    // The host needs the learner's map before its request is accepted.
    let get_promised = |simulation: &Simulation| simulation.get_log(C, 0).unwrap().get_promised();
    while get_promised(&simulation) == simulation.get_session(old).generation {
        for node in [A, C] {
            let frames = simulation.take_held_frames(Host(1), Node(node));
            simulation.deliver_frames(frames);
        }
        simulation.run_for(SETTLE_TIME);
    }
    simulation.finish_epoch(D);
    simulation.publish_map(&[D]);
    simulation.run_for(Duration::from_millis(100));
    simulation.set_link_mode(Node(D), Host(0), LinkMode::Deliver);
    simulation.send_write(old, Write::Small);
    simulation.run_for(SETTLE_TIME);
    simulation.crash_host(0);
    simulation.end_faults();
    simulation.wait_for_session(new);
    assert_eq!(simulation.get_session(old).flushed, 1);
    simulation.check_recovery();
}

/// A commits with D in the last epoch, then returns to the joint one, in which B and C still are.
#[test]
pub fn a_restart_in_the_joint_epoch_waits_for_the_joining_node() {
    let (mut simulation, session) = start_cluster_before_joint_epoch();
    simulation.publish_map(&[D]);
    simulation.run_for(RETRY_TIME);
    let joint_disk = simulation.get_disk(A).copy_synced_state();
    set_node_links(&mut simulation, &[A, D], &[B, C], LinkMode::Drop);
    set_host_links(&mut simulation, 0, &[B, C], LinkMode::Drop);
    assert!(simulation.advance_replacements(D));
    simulation.publish_map(&[D]);
    simulation.write_durably(session, Write::Small);
    simulation.crash_host(0);
    simulation.set_all_link_modes(Node(D), LinkMode::Drop);
    simulation.replace_disk(A, Some(joint_disk));
    set_node_links(&mut simulation, &[A], &[B, C], LinkMode::Deliver);
    simulation.start_node(A);
    simulation.run_for(RETRY_TIME);
    open_without(&mut simulation, D);
}

/// C has been replaced without its knowledge, and the host still has the first map.
#[test]
pub fn a_vote_of_a_replaced_member_is_not_combined_with_one_of_a_later_epoch() {
    let (mut simulation, session) = start_cluster_with_spares();
    simulation.set_all_link_modes(Node(C), LinkMode::Drop);
    simulation.set_all_link_modes(Host(0), LinkMode::Drop);
    simulation.replace_member(SHARD, C, D);
    simulation.run_for(SETTLE_TIME);
    simulation.set_all_link_modes(Host(0), LinkMode::Deliver);
    commit_on_a_and_c(&mut simulation, session);
    open_without(&mut simulation, A);
}
