//! The token of an accepted loss, and disks that only look like those of another history.

use std::collections::HashSet;

use pagegate_protocol::{MemberState, NodeId, Request};
use pagegate_replication::client::OpenMode;
use pagegate_simulation::{Endpoint, Envelope, LinkMode, Profile, Simulation, Termination, Write};

use crate::losses::*;
use crate::support::*;

fn restart_nodes(simulation: &mut Simulation, nodes: &[usize]) {
    for &node in nodes {
        simulation.stop_node(node, Termination::Crash);
        simulation.start_node(node);
        simulation.wait_until_complete();
    }
}

/// A and B lack their mounts. Only A is in the second shard, which recovers and moves meanwhile.
#[test]
fn a_move_of_another_shard_does_not_make_a_remounted_disk_lose_state() {
    let profile = Profile { node_count: 4, spare_node_count: 1, shard_count: 4, ..build_profile() };
    let (mut simulation, _) = start_cluster_with(profile, 0);
    let map = simulation.get_map().clone();
    let find_shard = |node: usize, absent: usize| {
        let has_node = |shard, node| map.get_config(shard).contains(NodeId(node as u32));
        map.iter_shards().find(|id| has_node(*id, node) && !has_node(*id, absent)).unwrap()
    };
    let disks = [A, B].map(|node| swap_disk(&mut simulation, node, None));
    simulation.run_for(IDLE_TIME);
    simulation.replace_member(find_shard(A, B), C, E);
    simulation.replace_member(find_shard(B, A), C, E);
    for (node, disk) in disks.into_iter().enumerate() {
        swap_disk(&mut simulation, node, Some(disk));
    }
    simulation.check_recovery();
}

#[test]
fn two_members_that_are_declared_intact_start_a_new_shard_without_the_third() {
    for absent in [A, B, C] {
        let mut simulation = Simulation::new(Profile::default(), 0, false);
        simulation.stop_node(absent, Termination::Crash);
        for node in [A, B, C] {
            simulation.update_node(node, |core, now| core.declare_intact(now));
        }
        let session = simulation.open_database(0, 0);
        simulation.write_durably(session, Write::Small);
        simulation.check_recovery();
    }
}

fn restart_as_intact(simulation: &mut Simulation, node: usize) {
    simulation.stop_node(node, Termination::Crash);
    simulation.start_node(node);
    simulation.update_node(node, |core, now| core.declare_intact(now));
}

#[test]
fn members_that_vote_do_not_keep_probing_each_other() {
    let (mut simulation, _) = start_cluster();
    restart_nodes(&mut simulation, &[C]);
    simulation.run_for(2 * IDLE_TIME);
    simulation.set_link_mode(Endpoint::Node(A), Endpoint::Node(B), LinkMode::Hold);
    simulation.run_for(IDLE_TIME);
    let frames = simulation.take_held_frames(Endpoint::Node(A), Endpoint::Node(B));
    let requests = frames.iter().filter(|it| it.has_requests()).flat_map(|it| it.decode_requests());
    let pages = requests.filter_map(|request| match request {
        Request::Announce { page, .. } => Some(page),
        _ => None,
    });
    assert_eq!(pages.collect::<HashSet<_>>(), HashSet::from([None]));
}

/// Restarts `node`, and stops it once it has stored an incarnation. Returns its announcements, which
/// no peer has received.
pub fn store_unannounced_incarnation(simulation: &mut Simulation, node: usize) -> Vec<Envelope> {
    let peers = [A, B, C].into_iter().filter(|peer| *peer != node).map(Endpoint::Node);
    let is_announcement = |request: Request| matches!(request, Request::Announce { incarnation, .. } if incarnation > 0);
    simulation.stop_node(node, Termination::Crash);
    simulation.start_node(node);
    let (node_endpoint, mut announcements) = (Endpoint::Node(node), Vec::new());
    peers.clone().for_each(|peer| simulation.set_link_mode(node_endpoint, peer, LinkMode::Hold));
    simulation.wait_until("the node announces itself", |simulation| {
        for peer in peers.clone() {
            for frame in simulation.take_held_frames(node_endpoint, peer) {
                if frame.has_requests() && frame.decode_requests().any(is_announcement) {
                    announcements.push(frame);
                } else {
                    simulation.deliver_frames([frame]);
                }
            }
        }
        announcements.len() >= 2
    });
    simulation.stop_node(node, Termination::Crash);
    peers.for_each(|peer| simulation.set_link_mode(node_endpoint, peer, LinkMode::Deliver));
    announcements
}

/// The copy has the incarnation number that its peers know, and no process in common with them.
#[test]
fn a_copy_from_before_a_reused_incarnation_recovers_without_the_operator() {
    for (seed, restarts_peers) in (0..4).zip([false, true].repeat(2)) {
        let profile = Profile::default();
        let (mut simulation, session) = start_cluster_with(profile, seed);
        store_unannounced_incarnation(&mut simulation, B);
        let copy = simulation.get_disk(B).copy_synced_state();
        restart_nodes(&mut simulation, &[B, A, C]);
        let sequence = simulation.write_durably(session, Write::Small);
        for node in [A, C].into_iter().filter(|_| restarts_peers) {
            simulation.stop_node(node, Termination::Crash);
        }
        swap_disk(&mut simulation, B, Some(copy));
        simulation.end_faults();
        simulation.wait_until_complete();
        assert_eq!(recover_sequence(&mut simulation, 2), sequence);
        simulation.check_recovery();
    }
}

/// Lets both peers of B restart without learning of its last process. They know the one before it,
/// under the same incarnation number if `is_number_reused`.
fn check_disk_with_unknown_last_process(is_number_reused: bool) {
    let profile = Profile::default();
    let (mut simulation, _) = start_cluster_with(profile, 0);
    let delayed_announcements = store_unannounced_incarnation(&mut simulation, B);
    if is_number_reused {
        store_unannounced_incarnation(&mut simulation, B);
        simulation.deliver_frames(delayed_announcements);
        simulation.run_for(SETTLE_TIME);
    }
    for node in [A, C] {
        restart_as_intact(&mut simulation, node);
        simulation.run_for(IDLE_TIME);
    }
    simulation.check_recovery();
}

#[test]
fn an_intact_disk_whose_peers_know_its_previous_process_keeps_its_logs() {
    check_disk_with_unknown_last_process(false);
}

#[test]
fn an_intact_disk_whose_peers_know_another_process_with_its_number_recovers() {
    check_disk_with_unknown_last_process(true);
}

/// Restores all nodes from copies, and later mounts the disk that A had before. Known issue:
/// without `cluster restore`, nothing tells the two apart.
#[test]
#[should_panic(expected = "durable write lost")]
fn a_disk_from_before_an_undeclared_restore_of_all_nodes_does_not_vote() {
    for seed in 0..8 {
        let profile = Profile::default();
        let (mut simulation, _) = start_cluster_with(profile, seed);
        let copies = [A, B, C].map(|node| simulation.get_disk(node).copy_synced_state());
        restart_nodes(&mut simulation, &[A, B, C]);
        commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
        let disk = simulation.get_disk(A).copy_synced_state();
        for (node, copy) in copies.into_iter().enumerate() {
            simulation.replace_disk(node, Some(copy));
        }
        simulation.abandon_history();
        simulation.end_faults();
        simulation.wait_until_complete();
        commit_after_loss(&mut simulation, 2);
        restart_nodes(&mut simulation, &[B, C]);
        swap_disk(&mut simulation, A, Some(disk));
        simulation.run_for(IDLE_TIME);
        let epoch = simulation.get_log(A, 0).unwrap().get_head().generation.epoch;
        assert!(epoch != ABANDONED_EPOCH || !simulation.get_replica(A).unwrap().is_voting(SHARD));
    }
}

/// A has missed its replacement and returns while all other nodes are down.
#[test]
fn a_replaced_member_adopts_the_map_once_one_member_answers() {
    let (mut simulation, _) = start_cluster_with_spares();
    simulation.stop_node(A, Termination::Crash);
    simulation.replace_member(SHARD, A, D);
    simulation.publish_map(&[B, C]);
    simulation.run_for(SETTLE_TIME);
    [B, C, D].into_iter().for_each(|node| simulation.stop_node(node, Termination::Crash));
    simulation.start_node(A);
    simulation.publish_map(&[A]);
    simulation.run_for(IDLE_TIME);
    simulation.start_node(B);
    simulation.wait_until("A has the map", |simulation| {
        simulation.get_status(A).unwrap().map_version == simulation.get_map().version
    });
    simulation.check_recovery();
}

#[test]
fn a_member_that_was_cut_off_across_its_replacement_and_an_accepted_loss_adopts_the_map() {
    let (mut simulation, _) = start_cluster_with_spares();
    simulation.set_all_link_modes(Endpoint::Node(C), LinkMode::Drop);
    simulation.replace_member(SHARD, C, D);
    simulation.publish_map(&[A, B]);
    [A, B].into_iter().for_each(|node| _ = swap_disk(&mut simulation, node, None));
    wait_for_operator(&mut simulation, &[A, B]);
    simulation.accept_loss();
    simulation.wait_until("the members are complete", |simulation| {
        [A, B, D].iter().all(|node| find_condition(simulation, *node).is_none())
    });
    simulation.stop_node(B, Termination::Crash);
    simulation.set_all_link_modes(Endpoint::Node(C), LinkMode::Deliver);
    simulation.wait_until("C has the map", |simulation| {
        simulation.get_status(C).unwrap().map_version == simulation.get_map().version
    });
    simulation.check_recovery();
}

#[test]
fn members_without_disks_serve_no_empty_shard() {
    let (mut simulation, _) = start_cluster();
    [A, B, C].into_iter().for_each(|node| _ = swap_disk(&mut simulation, node, None));
    simulation.start_open(1, 0, OpenMode::ExistingOrCreate);
    simulation.run_for(IDLE_TIME);
    wait_for_operator(&mut simulation, &[A, B, C]);
}

/// The first command is interrupted while the controller commits its history, and is repeated.
#[test]
pub fn a_repeated_command_keeps_the_token_of_a_late_commit() {
    let (mut simulation, _) = start_cluster();
    [A, B].into_iter().for_each(|node| _ = swap_disk(&mut simulation, node, None));
    wait_for_operator(&mut simulation, &[A, B]);
    let [first, second] = [(); 2].map(|()| simulation.prepare_histories().remove(0));
    [first, second].into_iter().for_each(|prepared| simulation.commit_history(prepared));
    let record = simulation.get_shard_record(C, SHARD).unwrap();
    assert!(record.get_state() == MemberState::Intact, "the survivor has {record:?}");
    assert_eq!(recover_sequence(&mut simulation, 2), 1);
    simulation.check_recovery();
}

/// The operator takes three missing mounts for a loss, and mounts the disks afterwards.
#[test]
fn three_abandoned_disks_keep_their_commits_at_the_next_acceptance() {
    let (mut simulation, _) = start_cluster();
    let disks = abandon_disks(&mut simulation, &[A, B, C]);
    [A, B, C].into_iter().for_each(|node| simulation.stop_node(node, Termination::Crash));
    for (node, disk) in disks.into_iter().enumerate() {
        swap_disk(&mut simulation, node, Some(disk));
    }
    wait_for_operator(&mut simulation, &[A, B, C]);
    simulation.accept_loss();
    assert_eq!(recover_sequence(&mut simulation, 2), 1);
    simulation.check_recovery();
}

#[test]
fn a_disk_from_between_two_losses_does_not_prevail() {
    let (mut simulation, _) = start_cluster_with(build_profile(), 0);
    abandon_disks(&mut simulation, &[B, C]);
    commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
    let disk = abandon_disks(&mut simulation, &[A, B, C]).remove(A);
    let session = commit_after_loss(&mut simulation, 2);
    swap_disk(&mut simulation, A, Some(disk));
    check_commits_after_loss(simulation, session);
}

/// The record that enters the current history must not become durable without the logs' removal.
#[test]
fn a_power_loss_while_abandoned_logs_are_discarded_keeps_none_of_them() {
    for operation_count in 0..40 {
        let (mut simulation, _) = start_cluster_with(build_profile(), operation_count.into());
        commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
        let disk = abandon_disks(&mut simulation, &[A, B]).remove(A);
        let session = commit_after_loss(&mut simulation, 2);
        let sequence = simulation.get_session(session).flushed;
        swap_disk(&mut simulation, A, Some(disk));
        simulation.get_disk(A).plan_termination(operation_count, Termination::PowerLoss);
        simulation.wait_until("the power is lost", |it| it.get_status(A).is_none());
        simulation.start_node(A);
        let has_old_log =
            simulation.get_log(A, 0).is_some_and(|log| log.get_promised().epoch == ABANDONED_EPOCH);
        let history = simulation.get_shard_record(A, SHARD).unwrap().history;
        assert!(!has_old_log || history != Some(simulation.get_map().get_config(SHARD).history));
        simulation.wait_until_complete();
        assert_eq!(recover_sequence(&mut simulation, 2), sequence);
    }
}
