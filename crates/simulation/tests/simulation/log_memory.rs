//! The bounds on the logs in a node's memory.

use std::time::Duration;

use pagegate_protocol::ListPage;
use pagegate_protocol::admin::ShardCondition;
use pagegate_replication::client::OpenMode;
use pagegate_simulation::Endpoint::Node;
use pagegate_simulation::{LinkMode, Profile, SessionState, Simulation, Termination, Write};
use pagegate_store::StorageOptions;

use crate::idle_logs::{wait_for_eviction, write_and_close};
use crate::support::*;

/// Returns a cluster that evicts every idle log, and whose memory is always scarce.
fn start_scarce_cluster(
    (shard_count, database_count): (u32, usize),
    update_options: impl FnOnce(&mut StorageOptions),
) -> Simulation {
    let mut profile =
        Profile { shard_count, database_count, spare_node_count: 1, ..Profile::default() };
    (profile.storage.max_resident_log_count, profile.storage.scarce_log_count) = (0, 0);
    update_options(&mut profile.storage);
    let mut simulation = Simulation::new(profile, 0, std::env::var_os("TRACE").is_some());
    simulation.wait_until_complete();
    simulation
}

fn count_resident_logs(simulation: &Simulation, node: usize) -> usize {
    simulation.get_replica(node).unwrap().count_resident_logs()
}

#[test]
pub fn logs_that_a_partitioned_peer_lacks_leave_memory_and_reach_it_later() {
    let mut simulation = start_scarce_cluster((2, 6), |_| ());
    simulation.set_all_link_modes(Node(C), LinkMode::Drop);
    (0..6).for_each(|database| _ = write_and_close(&mut simulation, database));
    // The host would send its records again.
    simulation.crash_host(0);
    wait_for_eviction(&mut simulation);
    assert!((0..6).all(|database| simulation.get_log(C, database).is_none()));

    simulation.set_all_link_modes(Node(C), LinkMode::Deliver);
    simulation.check_replica_contents();
    simulation.wait_until("no leaf remains to be compared", |simulation| {
        [A, B, C].iter().all(|it| simulation.get_replica(*it).unwrap().count_deferred_leaves() == 0)
    });
    simulation.check_recovery();
}

#[test]
pub fn an_emptied_node_copies_its_shards_in_turns() {
    const SIZE: (u32, usize) = (4, 48);
    let mut simulation = start_scarce_cluster(SIZE, |options| options.max_listed_log_count = 4);
    (0..SIZE.1).for_each(|database| _ = write_and_close(&mut simulation, database));
    wait_for_eviction(&mut simulation);
    simulation.stop_node(A, Termination::Crash);
    simulation.replace_disk(A, None);
    simulation.start_node(A);
    let (mut peak_count, mut has_waited) = (0, false);
    simulation.wait_until("the node is complete", |simulation| {
        peak_count = peak_count.max(count_resident_logs(simulation, A));
        has_waited |= find_condition(simulation, A) == Some(ShardCondition::WaitingForMemory);
        simulation.is_complete()
    });
    assert!(has_waited && peak_count < SIZE.1 * 3 / 4, "{peak_count} logs were in memory");
    simulation.check_recovery();
}

#[test]
fn an_emptied_node_copies_no_faster_than_it_evicts() {
    const SIZE: (u32, usize) = (6, 96);
    let mut simulation = start_scarce_cluster(SIZE, |options| options.max_listed_log_count = 4);
    (0..SIZE.1).for_each(|database| _ = write_and_close(&mut simulation, database));
    wait_for_eviction(&mut simulation);
    simulation.stop_node(A, Termination::Crash);
    simulation.replace_disk(A, None);
    simulation.start_node(A);
    // Every shard would have had its turn by then.
    let duration = Duration::from_secs(70);
    simulation.stall_maintenance(A, duration);
    simulation.run_for(duration);
    let count = count_resident_logs(&simulation, A);
    assert!((32..SIZE.1 * 2 / 3).contains(&count), "{count} logs are in memory");
    simulation.wait_until_complete();
    simulation.check_replica_contents();
}

#[test]
fn a_restart_loads_only_the_logs_that_differ() {
    const SIZE: (u32, usize) = (1, 300);
    let mut simulation = start_scarce_cluster(SIZE, |options| options.max_listed_log_count = 4);
    (0..SIZE.1).for_each(|database| _ = write_and_close(&mut simulation, database));
    wait_for_eviction(&mut simulation);
    simulation.stop_node(A, Termination::Crash);
    (0..20).for_each(|database| _ = write_and_close(&mut simulation, database));
    simulation.crash_host(0);
    wait_for_eviction(&mut simulation);
    simulation.start_node(A);
    simulation.wait_until("the node votes", |it| it.get_replica(A).unwrap().is_voting(SHARD));
    // A deferred leaf may have been loaded since.
    assert!((20..25).contains(&count_resident_logs(&simulation, A)));
    simulation.check_replica_contents();
}

#[test]
pub fn an_open_waits_while_open_databases_fill_the_memory_and_those_still_commit() {
    let mut simulation = start_scarce_cluster((1, 3), |options| options.max_log_count = 2);
    let sessions = [0, 1].map(|database| simulation.open_database(0, database));
    let third = simulation.start_open(1, 2, OpenMode::ExistingOrCreate);
    simulation.run_for(Duration::from_secs(2));
    assert!(matches!(simulation.get_session(third).state, SessionState::Opening));
    assert_eq!([A, B, C].map(|node| count_resident_logs(&simulation, node)), [2; 3]);
    simulation.write_durably(sessions[0], Write::Small);
    // A database in memory can move.
    let moved = simulation.open_database(1, 0);
    simulation.write_durably(moved, Write::Small);

    simulation.start_clean_close(sessions[1]);
    simulation.wait_for_session(third);
    simulation.write_durably(third, Write::Small);
}

#[test]
fn a_pause_that_no_other_follows_keeps_no_log_in_scarce_memory() {
    let mut simulation = start_scarce_cluster((1, 1), |_| ());
    let pause =
        simulation.update_node(A, |node, now| node.pause(Duration::ZERO, now).0.id).unwrap();
    write_and_close(&mut simulation, 0);
    let list_heads = |simulation: &Simulation| {
        let shard = (SHARD, simulation.get_map().get_config(SHARD));
        simulation.get_replica(A).unwrap().list_saved_heads(shard, (pause, 0), ListPage::First)
    };
    simulation.run_for(Duration::from_secs(25));
    simulation.update_node(A, |node, now| node.expire_pins(now));
    assert_eq!([A, B].map(|node| count_resident_logs(&simulation, node)), [1, 0]);
    assert_eq!(list_heads(&simulation).unwrap().0[0].head, Default::default());

    simulation.run_for(Duration::from_secs(5));
    simulation.update_node(A, |node, now| node.expire_pins(now));
    wait_for_eviction(&mut simulation);
    assert!(list_heads(&simulation).is_err(), "the head on disk is not that of the pause");
}
