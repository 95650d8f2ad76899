//! Logs that have left the nodes' memory for the index.

use std::time::Duration;

use pagegate_protocol::ShardId;
use pagegate_replication::client::OpenMode;
use pagegate_simulation::{Profile, RunOptions, Simulation, Termination, Write, run_seeds};

use crate::support::*;

const DATABASE_COUNT: usize = 6;

pub fn wait_for_eviction(simulation: &mut Simulation) {
    simulation.wait_until("every log has left memory", |simulation| {
        let mut replicas = (0..4).filter_map(|node| simulation.get_replica(node));
        replicas.all(|replica| replica.count_resident_logs() == 0)
    });
    // The commit that makes it durable.
    simulation.run_for(Duration::from_secs(3));
}

pub fn write_and_close(simulation: &mut Simulation, database: usize) -> u64 {
    let session = simulation.open_database(0, database);
    let sequence = simulation.write_durably(session, Write::Fill(2));
    simulation.start_clean_close(session);
    simulation.run_for(SETTLE_TIME);
    sequence
}

/// Returns a cluster whose databases have one commit each, and are in no node's memory.
fn start_idle_cluster() -> Simulation {
    start_cluster_with_shards(1)
}

fn start_cluster_with_shards(shard_count: u32) -> Simulation {
    let mut profile = Profile {
        shard_count,
        database_count: DATABASE_COUNT,
        spare_node_count: 1,
        ..Profile::default()
    };
    profile.storage.max_resident_log_count = 0;
    let mut simulation = Simulation::new(profile, 0, std::env::var_os("TRACE").is_some());
    simulation.wait_until_complete();
    (0..DATABASE_COUNT).for_each(|database| _ = write_and_close(&mut simulation, database));
    wait_for_eviction(&mut simulation);
    simulation
}

fn list_runs(simulation: &Simulation, prefix: &str) -> Vec<String> {
    simulation.get_disk(A).list_files(prefix).into_iter().map(|(name, _)| name).collect()
}

#[test]
pub fn an_idle_log_survives_a_power_loss_without_returning_to_memory() {
    let mut simulation = start_idle_cluster();
    // The newer run is too small to be merged, so the older one keeps a stale entry.
    assert_eq!(write_and_close(&mut simulation, 0), 2);
    wait_for_eviction(&mut simulation);
    assert_eq!(list_runs(&simulation, "index-a-").len(), 2);
    let sequence = simulation.get_log(A, 0).unwrap().get_base().commit_sequence;
    assert!(sequence == 2, "stale entry at commit {sequence}");
    [A, B, C].into_iter().for_each(|node| simulation.stop_node(node, Termination::PowerLoss));
    [A, B, C].into_iter().for_each(|node| simulation.start_node(node));
    assert_eq!(simulation.get_replica(A).unwrap().count_resident_logs(), 0);
    assert_eq!(simulation.get_status(A).unwrap().database_count, DATABASE_COUNT as u64);
    assert_eq!(recover_sequence(&mut simulation, 1), 2);
    simulation.check_recovery();
}

#[test]
pub fn a_deleted_database_stays_deleted_and_frees_its_pages() {
    let mut simulation = start_idle_cluster();
    // The remaining database is on disk, and holds a sparse segment until a search loads it.
    let count_bytes = |simulation: &Simulation| -> u64 {
        simulation.get_disk(A).list_files("segment-").iter().map(|(_, length)| length).sum()
    };
    let old_bytes = count_bytes(&simulation);
    (1..DATABASE_COUNT)
        .for_each(|database| _ = simulation.start_open(0, database, OpenMode::Delete));
    simulation.wait_until("the pages are freed", |it| count_bytes(it) <= old_bytes / 4);
    wait_for_eviction(&mut simulation);
    simulation.stop_node(A, Termination::PowerLoss);
    simulation.start_node(A);
    let exists = |database| simulation.get_log(A, database).unwrap().get_base().exists;
    assert_eq!((0..DATABASE_COUNT).filter(|database| exists(*database)).collect::<Vec<_>>(), [0]);
    simulation.check_recovery();
}

#[test]
pub fn either_copy_of_a_run_suffices_and_the_run_is_written_again() {
    for prefix in ["index-a-", "index-b-"] {
        let mut simulation = start_idle_cluster();
        let damaged = list_runs(&simulation, prefix);
        damaged.iter().for_each(|name| simulation.get_disk(A).flip_bit(name, 20));
        assert_eq!(simulation.get_log(A, 0).unwrap().get_base().commit_sequence, 1);
        simulation.wait_until("the run is replaced", |simulation| {
            list_runs(simulation, prefix).iter().all(|name| !damaged.contains(name))
        });
        assert_eq!(simulation.get_status(A).unwrap().damage_count, 0, "{prefix}");
        simulation.check_recovery();
    }
}

#[test]
pub fn a_lost_entry_is_lost_state_and_returns_from_the_peers() {
    let mut simulation = start_idle_cluster();
    simulation.mark_damaged(A);
    for name in list_runs(&simulation, "index-") {
        simulation.get_disk(A).flip_bit(&name, 20);
    }
    // With C down, an answer of A that the database is absent would form a quorum.
    simulation.stop_node(C, Termination::Crash);
    simulation.start_open(1, 0, OpenMode::Delete);
    simulation.run_for(SETTLE_TIME);
    assert!(simulation.get_status(A).is_none(), "the node has not exited");
    simulation.start_node(A);
    simulation.run_for(Duration::from_secs(2));
    assert_eq!(simulation.get_status(A).unwrap().damage_count, 1);
    assert!(!simulation.get_replica(A).unwrap().is_voting(SHARD));
    simulation.start_node(C);
    simulation.wait_until_complete();
    assert_eq!(simulation.get_log(A, 1).unwrap().compute_state().commit_sequence, 1);
    simulation.check_recovery();
}

fn list_lost_shards(simulation: &Simulation) -> Vec<ShardId> {
    let records = simulation.get_replica(A).unwrap().iter_shard_records();
    records.filter(|(_, record)| record.get_state().has_lost_state()).map(|(id, _)| id).collect()
}

/// Waits until the scrub of A has found its damage, and starts it again while C is down.
fn restart_after_damage(simulation: &mut Simulation) {
    simulation.mark_damaged(A);
    simulation.stop_node(C, Termination::Crash);
    simulation.wait_until("the node has exited", |it| it.get_status(A).is_none());
    simulation.start_node(A);
    simulation.run_for(Duration::from_secs(2));
}

#[test]
pub fn a_lost_block_costs_only_its_shard_and_exposes_no_older_entry() {
    let mut simulation = start_cluster_with_shards(4);
    let old_runs = list_runs(&simulation, "index-");
    assert_eq!(write_and_close(&mut simulation, 0), 2);
    wait_for_eviction(&mut simulation);
    let mut new_run = list_runs(&simulation, "index-");
    new_run.retain(|name| !old_runs.contains(name));
    assert_eq!(list_runs(&simulation, "index-").len(), old_runs.len() + 2);
    new_run.iter().for_each(|name| simulation.get_disk(A).flip_bit(name, 20));
    restart_after_damage(&mut simulation);

    let shard = simulation.get_map().get_shard(simulation.get_database_id(0));
    // The WAL, and not the root, carries the loss through the second start.
    for _ in 0..2 {
        let lost_shards = list_lost_shards(&simulation);
        assert!(lost_shards == [shard], "wrong loss: {lost_shards:?} instead of {shard}");
        let log = simulation.get_log(A, 0).filter(|log| !log.is_empty());
        assert!(
            log.is_none_or(|it| it.compute_state().commit_sequence == 2),
            "stale entry: {log:?}"
        );
        assert!((1..DATABASE_COUNT).all(|database| simulation.get_log(A, database).is_some()));
        assert_eq!(list_runs(&simulation, "orphan-"), [""; 0]);
        simulation.stop_node(A, Termination::PowerLoss);
        simulation.start_node(A);
    }
    simulation.start_node(C);
    simulation.wait_until_complete();
    assert_eq!(simulation.get_log(A, 0).unwrap().compute_state().commit_sequence, 2);
    simulation.check_recovery();
}

#[test]
pub fn a_lost_footer_is_lost_state_in_every_shard() {
    let mut simulation = start_cluster_with_shards(4);
    simulation.mark_damaged(A);
    [A, C].into_iter().for_each(|node| simulation.stop_node(node, Termination::Crash));
    for (name, length) in simulation.get_disk(A).list_files("index-") {
        simulation.get_disk(A).flip_bit(&name, length - 1);
    }
    simulation.start_node(A);
    assert_eq!(simulation.get_status(A).unwrap().damage_count, 1);
    assert!(
        simulation
            .get_map()
            .iter_shards()
            .all(|id| !simulation.get_replica(A).unwrap().is_voting(id))
    );
    assert!(!list_runs(&simulation, "orphan-").is_empty());
    simulation.start_node(C);
    simulation.check_recovery();
}

#[test]
pub fn the_scrub_finds_damaged_pages_of_an_idle_database() {
    let mut simulation = start_idle_cluster();
    simulation.mark_damaged(A);
    simulation.get_disk(A).flip_bit(&list_runs(&simulation, "segment-")[0], 100);
    simulation.wait_until("the damage is found", |it| it.get_status(A).unwrap().damage_count == 1);
    simulation.check_recovery();
}

#[test]
pub fn a_node_that_leaves_a_shard_drops_its_idle_logs() {
    let mut simulation = start_idle_cluster();
    simulation.replace_member(SHARD, A, D);
    simulation.wait_until("the pages are removed", |it| list_runs(it, "segment-").is_empty());
    wait_for_eviction(&mut simulation);
    simulation.stop_node(A, Termination::PowerLoss);
    simulation.start_node(A);
    assert_eq!(simulation.get_status(A).unwrap().database_count, 0);
    simulation.check_recovery();
}

#[test]
fn a_node_that_leaves_a_shard_drops_the_logs_that_have_just_left_the_index() {
    let mut simulation = start_idle_cluster();
    write_and_close(&mut simulation, 0);
    simulation.replace_member(SHARD, A, D);
    simulation.wait_until("no log remains", |it| it.get_status(A).unwrap().database_count == 0);
    simulation.check_recovery();
}

#[test]
pub fn a_removed_log_does_not_return_from_an_older_run() {
    let mut simulation = start_cluster_with_shards(4);
    let get_shard =
        |it: &Simulation, database| it.get_map().get_shard(it.get_database_id(database));
    let list_databases = |shard| {
        (0..DATABASE_COUNT).filter(|it| get_shard(&simulation, *it) == shard).collect::<Vec<_>>()
    };
    let shards = (0..DATABASE_COUNT).map(|database| get_shard(&simulation, database));
    let shard = shards.min_by_key(|shard| list_databases(*shard).len()).unwrap();
    let (removed, old_runs) = (list_databases(shard)[0], list_runs(&simulation, "index-a-"));
    simulation.replace_member(shard, A, D);
    simulation.wait_until("the log is removed", |it| {
        it.get_log(A, removed).is_none_or(|log| log.is_empty())
    });
    wait_for_eviction(&mut simulation);
    assert!(list_runs(&simulation, "index-a-").contains(&old_runs[0]), "the runs were merged");
    assert!(simulation.get_log(A, removed).is_none(), "stale entry of database {removed}");
    simulation.check_recovery();
}

#[test]
fn an_erasure_removes_the_superseded_and_deleted_pages_beside_idle_databases() {
    let mut profile =
        Profile { database_count: DATABASE_COUNT, spare_node_count: 1, ..Profile::default() };
    (profile.storage.max_resident_log_count, profile.storage.layer_slack_bytes) = (0, 1 << 20);
    // The first pass begins after 60 s.
    profile.storage.erasure_interval = Duration::from_secs(72 * 60);
    let mut simulation = Simulation::new(profile, 0, false);
    simulation.wait_until_complete();
    (0..DATABASE_COUNT).for_each(|database| _ = write_and_close(&mut simulation, database));
    wait_for_eviction(&mut simulation);
    write_and_close(&mut simulation, 0);
    simulation.start_open(0, 1, OpenMode::Delete);
    simulation.run_for(SETTLE_TIME);
    wait_for_eviction(&mut simulation);
    let count_pages = |simulation: &Simulation| {
        simulation.get_disk(A).list_files("segment-").iter().map(|(_, length)| length).sum::<u64>()
            / 4096
    };
    assert_eq!(count_pages(&simulation), 2 * (DATABASE_COUNT as u64 + 1));
    simulation.run_for(Duration::from_secs(90));
    assert_eq!(count_pages(&simulation), 2 * (DATABASE_COUNT as u64 - 1));
    wait_for_eviction(&mut simulation);
    simulation.check_recovery();
}

#[test]
fn seeds_with_idle_logs_pass_beside_wake_times_and_points() {
    let options = RunOptions { evicts_logs: true, ..RunOptions::default() };
    for (seeds, options) in [
        (0..60, RunOptions { has_wake_times: true, ..options }),
        (0..20, RunOptions { has_points: true, ..options }),
    ] {
        let report = run_seeds(seeds, options, |_| ());
        assert!(report.failures.is_empty(), "{report}");
        assert!(report.branch_counts.contains_key("index: entry evicted"), "{report}");
    }
}
