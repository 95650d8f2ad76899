//! Disks of a history that no loss marker orders before the current one: those of another founding,
//! of a loss that was accepted with a wrong clock, and of the previous release.

use std::collections::HashSet;
use std::panic::catch_unwind;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{NodeId, Request};
use pagegate_replication::Votes;
use pagegate_replication::client::OpenMode;
use pagegate_replication::export::ReplicaState;
use pagegate_simulation::{
    Endpoint, Envelope, LinkMode, Profile, SessionState, SimulatedDisk, Simulation, Termination,
    Write,
};
use rayon::prelude::*;

use crate::losses::*;
use crate::support::*;

fn restart_nodes(simulation: &mut Simulation, nodes: &[usize]) {
    for &node in nodes {
        simulation.stop_node(node, Termination::Crash);
        simulation.start_node(node);
        simulation.wait_until_complete();
    }
}

/// Replaces all three disks with empty ones, on which nodes without start markers found the shard
/// again. Returns the old disks.
fn found_again(simulation: &mut Simulation) -> [SimulatedDisk; 3] {
    [A, B, C].into_iter().for_each(|node| simulation.stop_node(node, Termination::Crash));
    simulation.abandon_history();
    let disks = [A, B, C].map(|node| swap_disk(simulation, node, None));
    simulation.wait_until_complete();
    disks
}

/// Checks that `node` waits for the operator with the logs of [`commit_without_c`].
fn check_refusal(simulation: &mut Simulation, node: usize) {
    simulation.run_for(2 * IDLE_TIME);
    let expected = ShardCondition::WaitingForOperator(vec![NodeId(node as u32)]);
    let condition = find_condition(simulation, node);
    assert!(condition == Some(expected), "a foreign disk has the condition {condition:?}");
    assert_eq!(simulation.get_log(node, 0).unwrap().get_head().generation.epoch, ABANDONED_EPOCH);
}

/// The seeds give each founding the higher marker in turn.
#[test]
pub fn a_disk_of_another_founding_waits_for_the_operator() {
    for seed in 0..6 {
        let (mut simulation, _) = start_cluster_with(Profile::default(), seed);
        restart_nodes(&mut simulation, &[A, B, C].repeat(seed as usize % 3));
        commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
        let [disk, ..] = found_again(&mut simulation);
        restart_nodes(&mut simulation, &[A, B, C]);
        let session = commit_after_loss(&mut simulation, 2);
        swap_disk(&mut simulation, A, Some(disk));
        check_refusal(&mut simulation, A);
        let sequence = simulation.write_durably(session, Write::Small);
        simulation.accept_loss();
        simulation.wait_until_complete();
        assert_eq!(recover_sequence(&mut simulation, 2), sequence);
        simulation.check_recovery();
    }
}

/// The record that gives up the foreign marker must not become durable without the logs' removal.
#[test]
fn a_power_loss_while_a_foreign_disk_is_erased_keeps_none_of_its_logs() {
    for operation_count in 0..40 {
        let (mut simulation, _) = start_cluster_with(Profile::default(), operation_count.into());
        commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
        let [disk, ..] = found_again(&mut simulation);
        let session = commit_after_loss(&mut simulation, 2);
        let sequence = simulation.get_session(session).flushed;
        swap_disk(&mut simulation, A, Some(disk));
        wait_for_operator(&mut simulation, &[A]);
        simulation.accept_loss();
        simulation.get_disk(A).plan_termination(operation_count, Termination::PowerLoss);
        simulation.wait_until("the power is lost", |it| it.get_status(A).is_none());
        simulation.start_node(A);
        let has_old_log =
            simulation.get_log(A, 0).is_some_and(|log| log.get_promised().epoch == ABANDONED_EPOCH);
        let markers = [0, simulation.get_loss_marker(B, SHARD)];
        assert!(!has_old_log || !markers.contains(&simulation.get_loss_marker(A, SHARD)));
        simulation.wait_until("every member is complete", |simulation| {
            simulation.accept_loss();
            find_condition(simulation, A).is_none()
        });
        assert_eq!(recover_sequence(&mut simulation, 2), sequence);
    }
}

#[test]
fn the_disks_of_the_first_founding_return_in_turn_with_every_commit() {
    for commit_count in [0, 2] {
        let (mut simulation, _) = start_cluster_with(Profile::default(), 0);
        let sequence = commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
        let disks = found_again(&mut simulation);
        if commit_count > 0 {
            commit_after_loss(&mut simulation, commit_count);
        }
        for (node, disk) in disks.into_iter().enumerate() {
            swap_disk(&mut simulation, node, Some(disk));
            if node == A && commit_count > 0 {
                // This log outranks that of the old disk, which must not copy it.
                let epoch = Some(ABANDONED_EPOCH + 1);
                let session = simulation.start_open_with(1, 0, OpenMode::Existing, epoch, 0);
                simulation.wait_for_session(session);
                simulation.write_durably(session, Write::Small);
                check_refusal(&mut simulation, A);
            }
            simulation.abandon_history();
            simulation.run_for(2 * IDLE_TIME);
        }
        assert_eq!(recover_sequence(&mut simulation, 2), sequence);
        simulation.check_recovery();
    }
}

#[test]
fn an_acceptance_does_not_erase_two_earlier_disks_for_one_running_member() {
    let (mut simulation, _) = start_cluster_with(Profile::default(), 0);
    let sequence = commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
    let disks = found_again(&mut simulation);
    for (node, disk) in disks.into_iter().enumerate().take(2) {
        swap_disk(&mut simulation, node, Some(disk));
    }
    wait_for_operator(&mut simulation, &[A, B]);
    simulation.accept_loss();
    simulation.run_for(IDLE_TIME);
    simulation.stop_node(C, Termination::Crash);
    simulation.mark_damaged(C);
    simulation.start_node(C);
    assert_eq!(recover_sequence(&mut simulation, 2), sequence);
    simulation.check_recovery();
}

/// D has replaced C, and starts after the three initial nodes have founded the shard again.
#[test]
pub fn a_second_founding_stops_at_the_map_of_the_first() {
    let (mut simulation, _) = start_cluster_with_spares();
    simulation.replace_member(SHARD, C, D);
    simulation.wait_until_complete();
    simulation.abandon_history();
    (A..=D).for_each(|node| simulation.stop_node(node, Termination::Crash));
    let disks = [A, B].map(|node| simulation.get_disk(node).copy_synced_state());
    for node in [A, B, C] {
        simulation.replace_disk(node, None);
        simulation.start_node(node);
    }
    simulation.run_for(IDLE_TIME);
    assert_eq!(find_condition(&simulation, A), None);
    simulation.start_node(D);
    simulation.publish_map(&[A, B, C]);
    wait_for_operator(&mut simulation, &[A, B]);
    for (node, disk) in disks.into_iter().enumerate() {
        swap_disk(&mut simulation, node, Some(disk));
    }
    assert_eq!(recover_sequence(&mut simulation, 2), 1);
    simulation.check_recovery();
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
fn two_members_that_are_declared_intact_found_a_shard_without_the_third() {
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

/// Stops the founder once it has stored its marker, and lets the other members found the shard by a
/// declaration. Returns the members, of which the founder is the first.
fn draw_two_markers(seed: u64) -> (Simulation, [usize; 3]) {
    let mut simulation = Simulation::new(Profile::default(), seed, false);
    let members: [usize; 3] = simulation.get_members(0).try_into().unwrap();
    while simulation.get_loss_marker(members[0], SHARD) == 0 {
        simulation.run_for(SETTLE_TIME / 100);
    }
    simulation.set_all_link_modes(Endpoint::Node(members[0]), LinkMode::Drop);
    simulation.run_for(SETTLE_TIME);
    members.iter().for_each(|node| simulation.stop_node(*node, Termination::Crash));
    members[1..].iter().for_each(|node| restart_as_intact(&mut simulation, *node));
    (simulation, members)
}

/// A member without records takes the founder's marker with the incarnation number that it had, and
/// then returns to its first marker beside the one member that has a record.
#[test]
fn a_disk_that_has_restarted_under_two_markers_reports_no_lost_state() {
    let mut change_count = 0;
    for seed in 0..8 {
        let (mut simulation, [founder, holder, member]) = draw_two_markers(seed);
        simulation.run_for(IDLE_TIME);
        simulation.set_link_mode(Endpoint::Host(0), Endpoint::Node(member), LinkMode::Hold);
        simulation.start_open(0, 0, OpenMode::ExistingOrCreate);
        simulation.wait_until("one member has the start record", |simulation| {
            let mut frames = simulation.take_held_frames(Endpoint::Host(0), Endpoint::Node(member));
            for frame in &mut frames {
                frame.retain_requests(|request| !matches!(request, Request::Append { .. }));
            }
            simulation.deliver_frames(frames);
            simulation.get_log(holder, 0).is_some_and(|log| log.get_head().position.index > 0)
        });
        simulation.crash_host(0);
        simulation.set_all_link_modes(Endpoint::Node(founder), LinkMode::Deliver);
        for (reachable, absent) in [(founder, holder), (holder, founder)] {
            simulation.stop_node(member, Termination::Crash);
            simulation.run_for(SETTLE_TIME);
            simulation.stop_node(absent, Termination::Crash);
            simulation.start_node(reachable);
            restart_as_intact(&mut simulation, member);
            simulation.run_for(IDLE_TIME);
            let markers = [member, reachable].map(|node| simulation.get_loss_marker(node, SHARD));
            change_count += usize::from(reachable == founder && markers[0] == markers[1]);
        }
        simulation.check_recovery();
    }
    assert!(change_count > 0, "the member never had the founder's marker");
}

/// The founder returns while the only disk with the commit restarts. The seeds give either marker the higher value.
#[test]
fn an_unused_marker_does_not_prevail_over_one_with_records() {
    for seed in 0..6 {
        let (mut simulation, [_, survivor, lost]) = draw_two_markers(seed);
        let session = simulation.open_database(0, 0);
        let sequence = simulation.write_durably(session, Write::Small);
        simulation.stop_node(survivor, Termination::Crash);
        simulation.replace_disk(lost, None);
        simulation.end_faults();
        simulation.wait_until_complete();
        assert_eq!(recover_sequence(&mut simulation, 1), sequence, "seed {seed}");
    }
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

#[test]
fn a_clock_that_is_set_back_between_two_losses_does_not_let_an_old_disk_prevail() {
    let (mut simulation, _) = start_cluster_with(build_profile(), 0);
    abandon_disks(&mut simulation, &[B, C]);
    commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
    simulation.start_unix_time -= 100_000_000;
    let disk = abandon_disks(&mut simulation, &[A, B, C]).remove(A);
    let session = commit_after_loss(&mut simulation, 2);
    let current_disk = swap_disk(&mut simulation, A, Some(disk));
    check_refusal(&mut simulation, A);
    swap_disk(&mut simulation, A, Some(current_disk));
    check_commits_after_loss(simulation, session);
}

/// Mounts a disk of the first of two foundings of the previous release, which both have marker 0. Its
/// history had `restart_count` restarts of each node, and the current one had one.
fn check_disk_without_marker(restart_count: usize, restarts_peers: bool) {
    let profile = Profile { has_wall_clock: false, ..Profile::default() };
    let (mut simulation, _) = start_cluster_with(profile, 0);
    restart_nodes(&mut simulation, &[A, B, C].repeat(restart_count));
    commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
    let [disk, ..] = found_again(&mut simulation);
    restart_nodes(&mut simulation, &[A, B, C]);
    let session = commit_after_loss(&mut simulation, 2);
    let sequence = simulation.get_session(session).flushed;
    for node in [B, C].into_iter().filter(|_| restarts_peers) {
        simulation.stop_node(node, Termination::Crash);
    }
    swap_disk(&mut simulation, A, Some(disk));
    simulation.end_faults();
    if restart_count > 0 {
        check_refusal(&mut simulation, A);
        simulation.accept_loss();
    }
    simulation.wait_until_complete();
    assert_eq!(recover_sequence(&mut simulation, 2), sequence);
    simulation.check_recovery();
}

#[test]
fn an_old_disk_is_not_mixed_with_a_second_founding_of_the_previous_release() {
    (0..3).for_each(|restart_count| check_disk_without_marker(restart_count, false));
    (0..2).for_each(|restart_count| check_disk_without_marker(restart_count, true));
}

/// Restarts `node`, and stops it once it has stored an incarnation. Returns its announcements, which
/// no peer has received.
fn store_unannounced_incarnation(simulation: &mut Simulation, node: usize) -> Vec<Envelope> {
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
        let profile = Profile { has_wall_clock: false, ..Profile::default() };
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
    let profile = Profile { has_wall_clock: false, ..Profile::default() };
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

/// Known issue: it looks like the disk of [`check_disk_from_before_restore`].
#[test]
#[should_panic(expected = "WaitingForOperator([NodeId(1)])")]
fn an_intact_disk_whose_peers_know_another_process_with_its_number_recovers() {
    check_disk_with_unknown_last_process(true);
}

/// Restores all nodes from copies, and later mounts the disk that A had before. The seeds give either
/// process of A the higher nonce.
fn check_disk_from_before_restore(has_wall_clock: bool) {
    for seed in 0..8 {
        let profile = Profile { has_wall_clock, ..Profile::default() };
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

#[test]
fn a_disk_from_before_a_restore_of_all_nodes_does_not_vote_under_an_earlier_marker() {
    check_disk_from_before_restore(false);
}

/// Known issue: both histories have the marker of one founding.
#[test]
#[should_panic(expected = "durable write lost")]
fn a_disk_from_before_a_restore_of_all_nodes_does_not_vote() {
    check_disk_from_before_restore(true);
}

/// With one restart, the disk has the incarnation numbers of a copy from before a reused one. With two,
/// it has those of an intact disk whose last start no peer has learned.
#[test]
fn a_disk_of_another_founding_with_the_incarnations_of_a_current_one_waits_for_the_operator() {
    for restart_count in [1, 2] {
        let profile = Profile { has_wall_clock: false, ..Profile::default() };
        let (mut simulation, _) = start_cluster_with(profile, 0);
        restart_nodes(&mut simulation, &[A].repeat(restart_count));
        commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
        let [disk, ..] = found_again(&mut simulation);
        restart_nodes(&mut simulation, &[A, B, C]);
        commit_after_loss(&mut simulation, 2);
        swap_disk(&mut simulation, A, Some(disk));
        check_refusal(&mut simulation, A);
    }
}

/// Known issue: the disks look like those of one history, of which two were restored from a copy.
#[test]
#[should_panic(expected = "a foreign disk has the condition")]
fn an_old_disk_of_the_previous_release_is_told_from_a_rollback_of_both_peers() {
    check_disk_without_marker(2, true);
}

#[test]
pub fn an_earlier_disk_keeps_a_shard_that_the_second_founding_has_moved() {
    for has_accepted_loss in [false, true] {
        let (mut simulation, _) = start_cluster_with_spares();
        if has_accepted_loss {
            abandon_disks(&mut simulation, &[A, B]);
        }
        let [disk, ..] = found_again(&mut simulation);
        simulation.replace_member(SHARD, A, D);
        swap_disk(&mut simulation, A, Some(disk));
        simulation.run_for(4 * IDLE_TIME);
        let index = simulation.get_log(A, 0).map_or(0, |log| log.get_head().position.index);
        assert!(index > 0, "the earlier disk has lost its log");
    }
}

/// Returns a cluster whose second founding has replaced A, and the earlier disk of A.
fn replace_member_of_second_founding() -> (Simulation, SimulatedDisk) {
    let (mut simulation, _) = start_cluster_with_spares();
    commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
    let [disk, ..] = found_again(&mut simulation);
    simulation.replace_member(SHARD, A, D);
    (simulation, disk)
}

fn check_refusal_of_map(simulation: &mut Simulation) {
    simulation.run_for(2 * IDLE_TIME);
    let generation = simulation.get_log(A, 0).map(|log| log.get_head().generation);
    let has_log = generation.is_some_and(|generation| generation.epoch == ABANDONED_EPOCH);
    assert!(has_log, "the earlier disk has lost its log");
    assert_eq!(find_condition(simulation, A), Some(ShardCondition::REFUSES_MAP));
}

/// Each such disk decides alone, so one acceptance must not erase them.
#[test]
fn an_earlier_disk_that_refuses_the_map_reports_another_history() {
    let (mut simulation, disk) = replace_member_of_second_founding();
    swap_disk(&mut simulation, A, Some(disk));
    check_refusal_of_map(&mut simulation);
    simulation.accept_loss();
    check_refusal_of_map(&mut simulation);
    swap_disk(&mut simulation, A, None);
    simulation.check_recovery();
}

#[test]
fn an_earlier_disk_adopts_no_map_while_no_member_answers() {
    for is_paused in [false, true] {
        let (mut simulation, disk) = replace_member_of_second_founding();
        for node in [B, C, D] {
            match is_paused {
                true => simulation.pause_process(Endpoint::Node(node), 2 * IDLE_TIME),
                false => simulation.stop_node(node, Termination::Crash),
            }
        }
        swap_disk(&mut simulation, A, Some(disk));
        simulation.run_for(2 * IDLE_TIME);
        simulation.end_faults();
        check_refusal_of_map(&mut simulation);
    }
}

/// Known issue: the earlier map has no address of a member, and the nodes that it lists have no marker
/// of a shard that they have left.
#[test]
#[should_panic(expected = "the earlier disk has lost its log")]
fn an_earlier_disk_refuses_a_map_whose_members_it_does_not_know() {
    let profile = Profile { spare_node_count: 3, ..Profile::default() };
    let (mut simulation, _) = start_cluster_with(profile, 0);
    commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
    let [disk, ..] = found_again(&mut simulation);
    for (leaving, joining) in [(A, D), (B, E), (C, F)] {
        simulation.replace_member(SHARD, leaving, joining);
    }
    swap_disk(&mut simulation, A, Some(disk));
    check_refusal_of_map(&mut simulation);
}

/// A has missed its replacement in the only founding, and returns while all other nodes are down.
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

/// Known issue: the controller's log names no founding, so an earlier disk that has run beside the
/// second founding offers its map later, when no node has that founding's marker any more.
#[test]
#[should_panic(expected = "the earlier disks have left their shard")]
fn earlier_disks_refuse_a_map_of_the_second_founding_from_their_controller() {
    let (mut simulation, _) =
        start_cluster_with(Profile { spare_node_count: 3, ..Profile::default() }, 0);
    let disks = found_again(&mut simulation);
    for (leaving, joining) in [(A, D), (B, E), (C, F)] {
        simulation.replace_member(SHARD, leaving, joining);
    }
    (D..=F).for_each(|node| simulation.replace_disk(node, None));
    for (node, disk) in disks.into_iter().enumerate() {
        simulation.replace_disk(node, Some(disk));
    }
    simulation.end_faults();
    simulation.publish_map(&[A, B, C]);
    simulation.run_for(IDLE_TIME);
    let shard_count = simulation.get_status(A).unwrap().shard_count;
    assert!(shard_count == 1, "the earlier disks have left their shard");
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

/// Returns a cluster in which A and B vote on their disks of the first founding, by a declaration.
/// C is cut off, and votes in the second founding with a log of a higher rank.
fn return_beside_running_member(seed: u64, has_accepted_loss: bool) -> Simulation {
    let (mut simulation, _) = start_cluster_with(Profile::default(), seed);
    if has_accepted_loss {
        abandon_disks(&mut simulation, &[A, B]);
    }
    let disks = found_again(&mut simulation);
    let epoch = Some(ABANDONED_EPOCH);
    let session = simulation.start_open_with(1, 0, OpenMode::ExistingOrCreate, epoch, 0);
    simulation.wait_for_session(session);
    (0..3).for_each(|_| _ = simulation.write_durably(session, Write::Small));
    simulation.close_session(session);
    simulation.run_for(IDLE_TIME);
    simulation.set_all_link_modes(Endpoint::Node(C), LinkMode::Drop);
    simulation.abandon_history_of_process(C);
    [A, B].into_iter().for_each(|node| simulation.stop_node(node, Termination::Crash));
    for (node, disk) in disks.into_iter().enumerate().take(2) {
        swap_disk(&mut simulation, node, Some(disk));
        simulation.update_node(node, |core, now| core.declare_intact(now));
    }
    simulation.run_for(IDLE_TIME);
    assert!([A, B].iter().all(|node| find_condition(&simulation, *node).is_none()));
    simulation
}

fn check_log_of_first_founding(simulation: &Simulation, node: usize) {
    let state = simulation.get_log(node, 0).unwrap().compute_state();
    assert_eq!(state.commit_sequence, 1, "the earlier disk has a log of the second founding");
    assert_ne!(state.head.generation.epoch, ABANDONED_EPOCH);
}

#[test]
pub fn a_running_member_of_a_second_founding_replaces_no_log_of_the_first() {
    for seed in 0..6 {
        let has_accepted_loss = seed >= 4;
        let mut simulation = return_beside_running_member(seed, has_accepted_loss);
        simulation.end_faults();
        simulation.run_for(4 * IDLE_TIME);
        [A, B].into_iter().for_each(|node| check_log_of_first_founding(&simulation, node));
        if !has_accepted_loss {
            check_refusal(&mut simulation, C);
            simulation.accept_loss();
        }
        simulation.wait_until_complete();
        assert_eq!(recover_sequence(&mut simulation, 2), 1);
        simulation.check_recovery();
    }
}

/// C and A still count on B, which is cut off.
#[test]
pub fn members_of_two_foundings_form_no_quorum_and_copy_no_log() {
    for seed in 0..6 {
        let has_accepted_loss = seed >= 4;
        let mut simulation = return_beside_running_member(seed, has_accepted_loss);
        simulation.set_all_link_modes(Endpoint::Node(C), LinkMode::Deliver);
        simulation.set_all_link_modes(Endpoint::Node(B), LinkMode::Drop);
        simulation.disconnect_link(Endpoint::Node(A), C, SETTLE_TIME * 5);
        let session = simulation.start_open(2, 0, OpenMode::Existing);
        simulation.run_for(4 * IDLE_TIME);
        assert_ne!(simulation.get_session(session).state, SessionState::Open);
        check_log_of_first_founding(&simulation, A);
        assert_eq!(simulation.get_log(C, 0).unwrap().compute_state().commit_sequence, 3);
    }
}

/// Known issue: the replies to a query or a listing name no founding. C is cut off from its peers.
#[test]
#[should_panic(expected = "replies of two foundings are a quorum")]
fn members_of_two_foundings_form_no_quorum_for_an_export() {
    let mut simulation = return_beside_running_member(0, false);
    let mut votes = Votes::new(simulation.get_map().get_config(SHARD));
    let host = Endpoint::Host(2);
    simulation.set_link_mode(host, Endpoint::Node(C), LinkMode::Deliver);
    for node in [A, B, C] {
        simulation.set_link_mode(Endpoint::Node(node), host, LinkMode::Hold);
    }
    simulation.start_export(2, 0, None);
    simulation.run_for(IDLE_TIME);
    for node in [A, C] {
        let frames = simulation.take_held_frames(Endpoint::Node(node), host);
        let mut replies = frames.iter().flat_map(|frame| frame.decode_replies());
        let slot = simulation.get_members(0).iter().position(|it| *it == node).unwrap();
        if let Some((state, incarnations)) = replies.find_map(ReplicaState::from_reply) {
            votes.insert(slot, state, incarnations);
        }
    }
    assert!(votes.iter_quorums().next().is_none(), "replies of two foundings are a quorum");
}

/// Known issue: the marker of an accepted loss names no founding, so the disk looks like one that
/// this acceptance has given up.
#[test]
#[should_panic(expected = "a foreign disk has the condition")]
fn an_earlier_disk_waits_beside_a_second_founding_that_has_accepted_a_loss() {
    let (mut simulation, _) = start_cluster();
    commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
    let [disk, ..] = found_again(&mut simulation);
    abandon_disks(&mut simulation, &[B, C]);
    swap_disk(&mut simulation, A, Some(disk));
    check_refusal(&mut simulation, A);
}

/// Known issue: without a disk or a start marker, nothing differs from the first start.
#[test]
#[should_panic(expected = "durable write lost")]
fn members_without_disks_and_start_markers_serve_no_empty_shard() {
    let (mut simulation, _) = start_cluster();
    [A, B, C].into_iter().for_each(|node| _ = swap_disk(&mut simulation, node, None));
    simulation.start_open(1, 0, OpenMode::ExistingOrCreate);
    simulation.run_for(IDLE_TIME);
}

/// Founds the shard again and again, and mounts one disk of an earlier founding while nodes restart.
fn run_random_foundings(seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let (mut simulation, _) = start_cluster_with(Profile::default(), seed);
    let mut old_disks = Vec::new();
    for _ in 0..3 {
        old_disks.push(found_again(&mut simulation));
        let epoch = Some(random.u64(..3));
        let session = simulation.start_open_with(1, 0, OpenMode::ExistingOrCreate, epoch, 0);
        simulation.wait_for_session(session);
        (0..random.u32(1..6)).for_each(|_| _ = simulation.write_durably(session, Write::Small));
        let sequence = simulation.get_session(session).flushed;
        simulation.run_for(IDLE_TIME / random.u32(1..100));
        let node = random.usize(..3);
        let disk = old_disks[random.usize(..old_disks.len())][node].copy_synced_state();
        swap_disk(&mut simulation, node, Some(disk));
        for _ in 0..random.u32(..6) {
            simulation.run_for(IDLE_TIME / (1 << random.u32(..12)));
            if random.bool() {
                simulation.accept_loss();
            }
            let node = random.usize(..3);
            simulation.stop_node(node, Termination::PowerLoss);
            simulation.start_node(node);
        }
        simulation.wait_until("every member is complete", |simulation| {
            simulation.accept_loss();
            (A..=C).all(|node| find_condition(simulation, node).is_none())
        });
        simulation.wait_until_complete();
        assert_eq!(recover_sequence(&mut simulation, 2), sequence);
    }
    simulation.check_recovery();
}

#[test]
fn random_disks_of_earlier_foundings_lose_no_commit() {
    let seed_count = std::env::var("LOSS_SEED_COUNT").map_or(100, |text| text.parse().unwrap());
    let has_failed = |seed: &u64| catch_unwind(|| run_random_foundings(*seed)).is_err();
    let failed_seeds: Vec<_> = (0..seed_count).into_par_iter().filter(has_failed).collect();
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}
