//! Starts and repairs that random seeds have found to fail, as scenarios that enumerate their timing.

use std::time::Duration;

use pagegate_simulation::{Fault, Profile, Simulation, Termination, Write};
use pagegate_store::BLOCK_BYTES;
use rayon::prelude::*;

use crate::histories::store_unannounced_incarnation;
use crate::losses::{IDLE_TIME, swap_disk};
use crate::support::*;

/// A quarter of the frames arrive after later starts, so a disk uses one incarnation for several
/// processes, and its peers know any of them.
#[test]
fn repeated_crashes_during_starts_need_no_operator() {
    (0..64).into_par_iter().for_each(|seed| {
        let mut profile = Profile {
            shard_count: 4,
            max_restart_delay: Some(Duration::from_millis(300)),
            step_count: 150,
            max_step_interval: Duration::from_millis(400),
            fault_probability: 1.0,
            fault_weights: vec![(Fault::TerminateAll(Termination::Crash), 1)],
            ..Profile::default()
        };
        let network = &mut profile.network;
        [network.min_delay, network.max_jitter] = [8, 40].map(Duration::from_millis);
        (network.duplication_probability, network.long_delay_probability) = (0.1, 0.25);
        let (mut simulation, _) = start_cluster_with(profile, seed);
        simulation.run_random_steps();
        simulation.check_recovery();
    });
}

/// The old disk has the incarnation number of its successor, and knows no running process. It returns
/// at any step of another start of C.
#[test]
fn damaged_disk_beside_intact_members_needs_no_operator() {
    for delay_ms in 0..40 {
        let (mut simulation, session) = start_cluster();
        store_unannounced_incarnation(&mut simulation, A);
        let old_disk = swap_disk(&mut simulation, A, None);
        for peer in [B, C] {
            simulation.wait_until_complete();
            simulation.stop_node(peer, Termination::PowerLoss);
            simulation.start_node(peer);
        }
        simulation.wait_until_complete();
        let sequence = simulation.write_durably(session, Write::Small);
        simulation.stop_node(C, Termination::PowerLoss);
        simulation.start_node(C);
        simulation.run_for(Duration::from_millis(delay_ms));
        swap_disk(&mut simulation, A, Some(old_disk));
        simulation.wait_until_complete();
        assert_eq!(recover_sequence(&mut simulation, 1), sequence);
        simulation.check_recovery();
    }
}

/// A has a damaged segment, leaves the shard, and joins it again while a scrub of the old log is
/// still in progress.
#[test]
fn node_that_has_left_a_shard_reports_no_damage_of_its_old_log() {
    (0..32).into_par_iter().for_each(|seed| {
        let max_job_delay = Duration::from_millis(200);
        let mut profile = Profile { spare_node_count: 1, max_job_delay, ..Profile::default() };
        profile.storage.scrub_interval = Duration::ZERO;
        let (mut simulation, session) = start_cluster_with(profile, seed);
        simulation.close_session(session);
        simulation.run_for(IDLE_TIME);
        simulation.replace_member(SHARD, A, D);
        simulation.publish_map(&[A, B, C, D]);
        let disk = simulation.get_disk(A).clone();
        let (name, _) = disk.list_files("segment-").pop().expect("the database is folded");
        disk.flip_bit(&name, 20);
        simulation.mark_damaged(A);
        while simulation.get_log(A, 0).is_some() {
            assert!(simulation.get_time() < 10 * IDLE_TIME, "A keeps its retired log");
            simulation.run_for(Duration::from_millis(5));
        }
        let damage_count = simulation.get_status(A).unwrap().damage_count;
        simulation.begin_replacement(SHARD, D, A);
        simulation.publish_map(&[A, B, C, D]);
        hold_copies(&mut simulation, A);
        simulation.run_for(2 * max_job_delay);
        let status = simulation.get_status(A).unwrap();
        assert_eq!(status.damage_count, damage_count, "the new log counts as damaged");
        simulation.check_recovery();
    });
}

/// A damaged last frame changes no log, and becomes a gap only once another frame follows it.
#[test]
fn late_reports_of_injected_damage_are_explained() {
    let start_damaged_cluster = |block_index: usize| {
        let (mut simulation, session) = start_cluster();
        // The last frame declares the durable index.
        simulation.run_for(Duration::from_millis(1200));
        let disk = simulation.get_disk(A).clone();
        let mut blocks = disk.list_wal_segments().into_iter().flat_map(|(name, length)| {
            (0..length).step_by(BLOCK_BYTES).map(move |offset| (name.clone(), offset))
        });
        let (name, offset) = blocks.nth(block_index)?;
        disk.flip_bit(&name, offset + 20);
        simulation.mark_damaged(A);
        Some((simulation, session))
    };
    for (mut simulation, session) in (0..32).map_while(start_damaged_cluster) {
        simulation.run_until(Duration::from_millis(100), Simulation::is_complete);
        (0..2).for_each(|_| _ = simulation.write_durably(session, Write::Small));
        simulation.stop_node(A, Termination::PowerLoss);
        simulation.check_recovery();
    }
}

/// A segment is lost that only the running node refers to, because its catalog lacked space.
#[test]
fn a_node_with_a_failed_commit_does_not_count_as_repaired() {
    let mut failed_count = 0;
    for block_count in 0..32 {
        let mut profile = Profile::default();
        profile.storage.reserved_disk_bytes = 0;
        let (mut simulation, _) = start_cluster_with(profile, 0);
        simulation.get_disk(A).limit_free_bytes(Some(block_count * BLOCK_BYTES as u64));
        simulation.run_for(IDLE_TIME);
        let has_committed = simulation.update_node(A, |core, _| core.has_committed_pages());
        let disk = simulation.get_disk(A).clone();
        if let (Some(false), Some((name, _))) = (has_committed, disk.list_files("segment-").pop()) {
            failed_count += 1;
            disk.lose_file(&name);
            simulation.mark_damaged(A);
            simulation.run_until(Duration::from_millis(100), Simulation::is_complete);
            assert!(simulation.is_damaged(A), "the audit has missed the lost segment");
            simulation.check_recovery();
        }
    }
    assert!(failed_count > 0, "no limit made the commit of a catalog fail");
}

/// A late wait has few polls left, so a node that is not repaired must not delay another's audit.
#[test]
fn one_poll_audits_every_node() {
    let (mut simulation, _) = start_cluster();
    simulation.run_for(IDLE_TIME);
    simulation.stall_maintenance(A, 10 * IDLE_TIME);
    simulation.get_disk(A).flip_bit("manifest-a", 20);
    [A, B].into_iter().for_each(|node| simulation.mark_damaged(node));
    simulation.run_until(IDLE_TIME, Simulation::is_complete);
    assert_eq!([A, B].map(|node| simulation.is_damaged(node)), [true, false]);
}
