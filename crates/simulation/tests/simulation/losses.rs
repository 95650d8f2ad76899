//! Missing mounts, accepted losses, and the disks that return afterwards.

use std::panic::catch_unwind;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{NodeId, SessionId};
use pagegate_replication::client::OpenMode;
use pagegate_simulation::Endpoint::Node;
use pagegate_simulation::{LinkMode, Profile, SimulatedDisk, Simulation, Termination, Write};
use pagegate_store::Directory;
use rayon::prelude::*;

use crate::support::*;

/// Longer than the intervals of checkpoints, announcements and comparisons.
pub const IDLE_TIME: Duration = Duration::from_secs(6);
/// The scheduler epoch of the commits that are given up, so that they outrank all later ones.
pub const ABANDONED_EPOCH: u64 = 7;

/// Restarts `node` on `disk`, or on an empty one, and gives it the map, as a node of other shards
/// would. Returns the disk that it had.
pub fn swap_disk(
    simulation: &mut Simulation,
    node: usize,
    disk: Option<SimulatedDisk>,
) -> SimulatedDisk {
    let previous = simulation.get_disk(node).copy_synced_state();
    simulation.replace_disk(node, disk);
    simulation.start_node(node);
    simulation.publish_map(&[node]);
    previous
}

pub fn wait_for_operator(simulation: &mut Simulation, nodes: &[usize]) {
    simulation.wait_until("the nodes wait for the operator", |simulation| {
        let mut conditions = nodes.iter().map(|node| find_condition(simulation, *node));
        conditions.all(|condition| matches!(condition, Some(ShardCondition::WaitingForOperator(_))))
    });
}

pub fn build_profile() -> Profile {
    Profile { max_page_count: 40, ..Profile::default() }
}

fn start_cluster_from_seed(seed: u64) -> (Simulation, SessionId) {
    start_cluster_with(build_profile(), seed)
}

/// Unmounts the disks of `nodes`, and mounts them in turn while a host tries to create the database.
fn check_return_of_mounts(nodes: &[usize]) {
    for seed in 0..4 {
        let (mut simulation, session) = start_cluster_from_seed(seed);
        let sequence = simulation.write_durably(session, Write::Small);
        simulation.crash_host(0);
        let disks: Vec<_> =
            nodes.iter().map(|node| swap_disk(&mut simulation, *node, None)).collect();
        for (node, disk) in nodes.iter().zip(disks) {
            simulation.start_open(1, 0, OpenMode::ExistingOrCreate);
            simulation.run_for(IDLE_TIME);
            simulation.crash_host(1);
            swap_disk(&mut simulation, *node, Some(disk));
        }
        simulation.wait_until_complete();
        assert_eq!(recover_sequence(&mut simulation, 2), sequence);
        simulation.check_recovery();
    }
}

#[test]
pub fn three_missing_mounts_return_in_turn() {
    check_return_of_mounts(&[A, B, C]);
}

#[test]
pub fn two_missing_mounts_return_in_turn() {
    check_return_of_mounts(&[A, B]);
}

/// Every member has joined since the map that a node which was down still has.
#[test]
fn three_missing_mounts_wait_although_their_first_map_is_an_old_one() {
    for restarts_between_maps in [false, true] {
        let profile = Profile { spare_node_count: 3, ..build_profile() };
        let (mut simulation, _) = start_cluster_with(profile, 0);
        simulation.begin_replacement(SHARD, A, D);
        let old_map = simulation.get_map().clone();
        simulation.finish_epoch(D);
        simulation.finish_epoch(D);
        simulation.replace_member(SHARD, B, E);
        simulation.replace_member(SHARD, C, F);
        simulation.wait_until_complete();
        (A..=F).for_each(|node| simulation.stop_node(node, Termination::Crash));
        let disks = [D, E, F].map(|node| simulation.get_disk(node).copy_synced_state());
        for node in [D, E, F] {
            simulation.replace_disk(node, None);
            simulation.start_node(node);
            simulation.update_node(node, |core, _| core.install_map(old_map.clone()));
        }
        simulation.run_for(SETTLE_TIME);
        for node in [D, E, F].into_iter().filter(|_| restarts_between_maps) {
            simulation.stop_node(node, Termination::Crash);
        }
        simulation.end_faults();
        simulation.publish_map(&[D, E, F]);
        simulation.start_open(1, 0, OpenMode::ExistingOrCreate);
        wait_for_operator(&mut simulation, &[D, E, F]);
        simulation.crash_host(1);
        for (node, disk) in [D, E, F].into_iter().zip(disks) {
            swap_disk(&mut simulation, node, Some(disk));
        }
        assert_eq!(recover_sequence(&mut simulation, 2), 1);
        simulation.check_recovery();
    }
}

/// Confirms commits without C, which stays down. Returns the last one.
pub fn commit_without_c(simulation: &mut Simulation, epoch: Option<u64>) -> u64 {
    simulation.stop_node(C, Termination::Crash);
    let session = simulation.start_open_with(1, 0, OpenMode::Existing, epoch, 0);
    simulation.wait_for_session(session);
    simulation.write_durably(session, Write::Fill(40));
    (0..8).for_each(|_| _ = simulation.write_durably(session, Write::Small));
    let sequence = simulation.get_session(session).flushed;
    simulation.close_session(session);
    simulation.run_for(IDLE_TIME);
    sequence
}

/// Empties the disks of `nodes` and accepts their loss. Returns the old disks.
pub fn abandon_disks(simulation: &mut Simulation, nodes: &[usize]) -> Vec<SimulatedDisk> {
    let disks = nodes.iter().map(|node| swap_disk(simulation, *node, None)).collect();
    simulation.end_faults();
    wait_for_operator(simulation, nodes);
    simulation.accept_loss();
    simulation.wait_until_complete();
    disks
}

/// Returns a session with `commit_count` commits that every member has folded.
pub fn commit_after_loss(simulation: &mut Simulation, commit_count: usize) -> SessionId {
    let session = simulation.open_database(1, 0);
    (0..commit_count).for_each(|_| _ = simulation.write_durably(session, Write::Small));
    simulation.run_for(IDLE_TIME);
    session
}

/// Checks that `session` was not stopped, and that its commits are the database's.
pub fn check_commits_after_loss(mut simulation: Simulation, session: SessionId) {
    let sequence = simulation.write_durably(session, Write::Small);
    simulation.run_for(2 * IDLE_TIME);
    simulation.wait_until_complete();
    assert_eq!(recover_sequence(&mut simulation, 2), sequence);
    simulation.check_recovery();
}

#[test]
fn an_old_disk_of_a_higher_rank_does_not_replace_the_history_after_a_loss() {
    for seed in 0..4 {
        let (mut simulation, _) = start_cluster_from_seed(seed);
        commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
        let mut disks = abandon_disks(&mut simulation, &[A, B]);
        let session = commit_after_loss(&mut simulation, 2);
        swap_disk(&mut simulation, B, disks.pop());
        if seed % 2 == 1 {
            simulation.stop_node(A, Termination::PowerLoss);
            simulation.start_node(A);
        }
        check_commits_after_loss(simulation, session);
    }
}

#[test]
fn an_old_disk_of_a_lower_rank_is_not_mixed_with_the_history_after_a_loss() {
    for commit_count in [1, 30] {
        let (mut simulation, _) = start_cluster_from_seed(0);
        commit_without_c(&mut simulation, None);
        let mut disks = abandon_disks(&mut simulation, &[A, B]);
        let session = commit_after_loss(&mut simulation, commit_count);
        swap_disk(&mut simulation, B, disks.pop());
        check_commits_after_loss(simulation, session);
    }
}

/// After the loss of all three disks the incarnations start again, so they reveal no rollback.
#[test]
fn old_disks_do_not_replace_the_history_after_the_loss_of_all_three() {
    let (mut simulation, _) = start_cluster_from_seed(0);
    commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
    // These disks are then of the history of an earlier loss.
    abandon_disks(&mut simulation, &[B, C]);
    let disks = abandon_disks(&mut simulation, &[A, B, C]);
    let session = commit_after_loss(&mut simulation, 2);
    for (node, disk) in disks.into_iter().enumerate() {
        swap_disk(&mut simulation, node, Some(disk));
        simulation.write_durably(session, Write::Small);
        simulation.wait_until_complete();
    }
    check_commits_after_loss(simulation, session);
}

#[test]
pub fn two_old_disks_wait_for_the_operator_and_then_yield_to_the_third() {
    for lost_nodes in [&[A, B][..], &[A, B, C]] {
        let (mut simulation, _) = start_cluster_from_seed(0);
        commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
        let disks = abandon_disks(&mut simulation, lost_nodes);
        let session = commit_after_loss(&mut simulation, 2);
        let sequence = simulation.get_session(session).flushed;
        for (node, disk) in [A, B].into_iter().zip(disks) {
            swap_disk(&mut simulation, node, Some(disk));
        }
        wait_for_operator(&mut simulation, &[A, B]);
        simulation.run_for(IDLE_TIME);
        let generation = simulation.get_log(A, 0).unwrap().get_head().generation;
        assert_eq!(generation.epoch, ABANDONED_EPOCH, "a log was discarded without the operator");
        simulation.accept_loss();
        assert_eq!(recover_sequence(&mut simulation, 2), sequence);
        simulation.check_recovery();
    }
}

/// The survivor is restored from a copy, so the abandoned disks know higher incarnations than it does.
#[test]
fn the_incarnations_of_abandoned_disks_do_not_make_a_current_disk_look_old() {
    for returning_count in [1, 2] {
        let (mut simulation, _) = start_cluster_from_seed(0);
        let copy = simulation.get_disk(C).copy_synced_state();
        for node in [A, B, C, A, B, C, A, B, C] {
            simulation.stop_node(node, Termination::Crash);
            simulation.start_node(node);
            simulation.wait_until_complete();
        }
        commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
        simulation.replace_disk(C, Some(copy));
        let disks = abandon_disks(&mut simulation, &[A, B]);
        let session = commit_after_loss(&mut simulation, 2);
        let sequence = simulation.get_session(session).flushed;
        simulation.stop_node(C, Termination::Crash);
        for (node, disk) in disks.into_iter().enumerate().take(returning_count) {
            swap_disk(&mut simulation, node, Some(disk));
        }
        simulation.end_faults();
        if returning_count == 2 {
            wait_for_operator(&mut simulation, &[A, B]);
            simulation.accept_loss();
        }
        simulation.wait_until_complete();
        assert_eq!(recover_sequence(&mut simulation, 2), sequence);
        simulation.check_recovery();
    }
}

#[test]
fn a_damaged_survivor_that_restarts_during_an_acceptance_keeps_the_only_copy() {
    let (mut simulation, _) = start_cluster_from_seed(0);
    [A, B].into_iter().for_each(|node| _ = swap_disk(&mut simulation, node, None));
    simulation.run_for(IDLE_TIME);
    simulation.stop_node(C, Termination::Crash);
    simulation.mark_damaged(C);
    // The WAL is lost, and the checkpoint has the commit.
    let directory = Directory::new(Arc::new(simulation.get_disk(C).clone()));
    for (name, _) in simulation.get_disk(C).list_files("wal-root-") {
        directory.remove(&name).unwrap();
    }
    simulation.start_node(C);
    wait_for_operator(&mut simulation, &[A, B, C]);
    // C stores the token, but learns of the new history only after its restart.
    let prepared = simulation.prepare_histories().remove(0);
    simulation.stop_node(C, Termination::PowerLoss);
    simulation.commit_history(prepared);
    simulation.run_for(IDLE_TIME);
    simulation.stop_node(C, Termination::Crash);
    simulation.end_faults();
    simulation.run_for(IDLE_TIME);
    simulation.accept_loss();
    assert_eq!(recover_sequence(&mut simulation, 2), 1);
    simulation.check_recovery();
}

/// The survivor starts without its mount before, during or after the exchange that follows the command.
#[test]
fn an_acceptance_for_two_disks_does_not_give_up_the_third() {
    for delay_ms in (0..270).step_by(3).chain([1000, 6000]) {
        let mut profile = Profile { database_count: 2, ..build_profile() };
        // The copy of the second database starts after 32 s.
        profile.storage.repair_bytes_per_s = 512.try_into().unwrap();
        let (mut simulation, _) = start_cluster_with(profile, 0);
        let session = simulation.open_database(0, 1);
        simulation.write_durably(session, Write::Fill(4));
        simulation.run_for(SETTLE_TIME);
        [A, B].into_iter().for_each(|node| _ = swap_disk(&mut simulation, node, None));
        wait_for_operator(&mut simulation, &[A, B]);
        simulation.accept_loss();
        simulation.run_for(Duration::from_millis(delay_ms));
        simulation.stop_node(C, Termination::PowerLoss);
        let disk = swap_disk(&mut simulation, C, None);
        simulation.run_for(2 * IDLE_TIME);
        wait_for_operator(&mut simulation, &[C]);
        swap_disk(&mut simulation, C, Some(disk));
        simulation.wait_until("every member is complete", |simulation| {
            simulation.accept_loss();
            (A..=C).all(|node| find_condition(simulation, node).is_none())
        });
        for database in 0..2 {
            let session = simulation.open_database(2, database);
            assert_eq!(simulation.get_session(session).flushed, 1, "after {delay_ms} ms");
        }
    }
}

/// Returns a cluster in which only the learner D has the returned commit, and A and B have lost it.
fn lose_staying_members(restarts_learner: bool) -> (Simulation, u64) {
    let profile = Profile { spare_node_count: 1, ..build_profile() };
    let (mut simulation, _) = start_cluster_with(profile, 0);
    simulation.begin_replacement(SHARD, C, D);
    simulation.publish_map(&[A, B, C, D]);
    simulation.run_for(IDLE_TIME);
    let sequence = commit_without_c(&mut simulation, Some(ABANDONED_EPOCH));
    assert_eq!(simulation.get_log(D, 0).unwrap().compute_state().commit_sequence, sequence);
    if restarts_learner {
        simulation.stop_node(D, Termination::Crash);
    }
    [A, B].into_iter().for_each(|node| _ = swap_disk(&mut simulation, node, None));
    simulation.end_faults();
    wait_for_operator(&mut simulation, &[A, B]);
    (simulation, sequence)
}

#[test]
pub fn an_accepted_loss_keeps_the_commits_of_a_learner() {
    for restarts_learner in [true, false] {
        let (mut simulation, sequence) = lose_staying_members(restarts_learner);
        simulation.accept_loss();
        assert_eq!(recover_sequence(&mut simulation, 2), sequence);
        simulation.check_recovery();
    }
}

#[test]
fn retired_logs_from_before_a_loss_are_discarded_when_their_node_joins_again() {
    let (mut simulation, _) = lose_staying_members(true);
    simulation.set_all_link_modes(Node(D), LinkMode::Drop);
    simulation.accept_loss();
    simulation.run_for(2 * IDLE_TIME);
    let expected = ShardCondition::WaitingForPeers(vec![NodeId(D as u32)]);
    assert_eq!(find_condition(&simulation, A), Some(expected));
    simulation.abort_replacement(SHARD);
    simulation.publish_map(&[A, B, C, D]);
    let session = commit_after_loss(&mut simulation, 2);
    simulation.begin_replacement(SHARD, C, D);
    simulation.publish_map(&[A, B, C, D]);
    simulation.end_faults();
    check_commits_after_loss(simulation, session);
}

#[test]
fn retired_logs_from_before_a_loss_are_not_the_best_logs_of_a_second_one() {
    let (mut simulation, _) = lose_staying_members(true);
    simulation.set_all_link_modes(Node(D), LinkMode::Drop);
    simulation.abort_replacement(SHARD);
    simulation.publish_map(&[A, B, C, D]);
    simulation.run_for(IDLE_TIME);
    simulation.accept_loss();
    let session = commit_after_loss(&mut simulation, 2);
    let sequence = simulation.get_session(session).flushed;
    simulation.begin_replacement(SHARD, C, D);
    [A, B].into_iter().for_each(|node| _ = swap_disk(&mut simulation, node, None));
    simulation.publish_map(&[C, D]);
    simulation.end_faults();
    wait_for_operator(&mut simulation, &[A, B]);
    simulation.accept_loss();
    assert_eq!(recover_sequence(&mut simulation, 2), sequence);
    simulation.check_recovery();
}

#[test]
fn one_accepted_loss_changes_the_timeline_once() {
    let mut profile = Profile { database_count: 2, ..build_profile() };
    // The second copy starts after 32 s, and both members keep merging summaries until then.
    profile.storage.repair_bytes_per_s = 512.try_into().unwrap();
    let (mut simulation, _) = start_cluster_with(profile, 0);
    let session = simulation.open_database(0, 1);
    simulation.write_durably(session, Write::Fill(4));
    simulation.run_for(SETTLE_TIME);
    [A, B].into_iter().for_each(|node| _ = swap_disk(&mut simulation, node, None));
    wait_for_operator(&mut simulation, &[A, B]);
    simulation.accept_loss();
    simulation.wait_until("a member votes", |simulation| {
        [A, B].iter().any(|node| find_condition(simulation, *node).is_none_or(|it| it.is_voting()))
    });
    simulation.run_for(3 * IDLE_TIME);
    assert!([A, B].iter().all(|node| find_condition(&simulation, *node).is_some()));
    simulation.accept_loss();
    let get_number = |node| Some(simulation.get_shard_record(node, SHARD)?.history?.number);
    assert_eq!([A, B, C].map(get_number), [Some(1); 3]);
    simulation.check_recovery();
}

/// Mounts random disks of each member's past, while the operator accepts losses and nodes restart.
fn run_random_losses(seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let (mut simulation, _) = start_cluster_from_seed(seed);
    let mut old_disks: [Vec<SimulatedDisk>; 3] = Default::default();
    for _ in 0..5 {
        let mut nodes = [A, B, C];
        random.shuffle(&mut nodes);
        // Commits of a higher epoch reach only the first two nodes.
        simulation.stop_node(nodes[2], Termination::PowerLoss);
        let epoch = simulation.get_log(nodes[0], 0).map_or(0, |log| log.get_promised().epoch);
        let epoch = Some(epoch + random.u64(..3));
        let session = simulation.start_open_with(1, 0, OpenMode::ExistingOrCreate, epoch, 0);
        simulation.wait_for_session(session);
        (0..random.u32(1..6)).for_each(|_| _ = simulation.write_durably(session, Write::Small));
        simulation.run_for(Duration::from_millis(random.u64(..4000)));
        simulation.crash_host(1);
        // Old disks on two members are a rollback that nothing reveals, unless the third remains.
        let lost_count = random.usize(1..=3);
        for (index, &node) in nodes[..lost_count].iter().enumerate() {
            let disks = &mut old_disks[node];
            let is_old = !disks.is_empty() && (index == 0 || lost_count < 3) && random.bool();
            let disk = is_old.then(|| disks.remove(random.usize(..disks.len())));
            disks.push(swap_disk(&mut simulation, node, disk));
        }
        simulation.end_faults();
        for _ in 0..random.u32(..6) {
            simulation.run_for(Duration::from_millis(random.u64(..3000)));
            simulation.accept_loss();
            simulation.run_for(Duration::from_millis(1 << random.u32(..12)));
            let node = random.usize(..3);
            simulation.stop_node(node, Termination::PowerLoss);
            simulation.start_node(node);
        }
        simulation.wait_until("every member is complete", |simulation| {
            simulation.accept_loss();
            nodes.iter().all(|node| {
                simulation.get_status(*node).is_some_and(|status| status.shard_count == 1)
                    && find_condition(simulation, *node).is_none()
            })
        });
        simulation.wait_until_complete();
    }
    simulation.check_recovery();
}

#[test]
fn random_mounts_and_accepted_losses_keep_one_history() {
    let seed_count = std::env::var("LOSS_SEED_COUNT").map_or(200, |text| text.parse().unwrap());
    let has_failed = |seed: &u64| catch_unwind(|| run_random_losses(*seed)).is_err();
    let failed_seeds: Vec<_> = (0..seed_count).into_par_iter().filter(has_failed).collect();
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}
