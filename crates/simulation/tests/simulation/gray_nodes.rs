//! The production planner beside nodes, disks and links that are slow or work in one direction.

use std::time::Duration;

use pagegate_controller::ControllerOptions;
use pagegate_controller::planner::Health;
use pagegate_protocol::ShardId;
use pagegate_simulation::Endpoint::Node;
use pagegate_simulation::{
    Profile, RunOptions, Simulation, Termination, Throttle, Write, run_seeds,
};

use crate::support::{A, B, C, D, E};

const SECOND: Duration = Duration::from_secs(1);

/// Starts three zones under `commits_per_s`, with default timeouts. Node C leads.
pub fn start_cluster(profile: Profile, page_count: u32, commits_per_s: u32) -> Simulation {
    let profile = Profile { zone_count: Some(3), ..profile };
    let mut simulation = Simulation::new(profile, 0, std::env::var_os("TRACE").is_some());
    simulation.wait_until_complete();
    simulation.open_rooms(page_count);
    simulation.start_planner(C, ControllerOptions::default());
    simulation.set_load(commits_per_s, Write::Small);
    simulation.run_for(2 * SECOND);
    simulation
}

/// D shares its zone with A, and cannot carry its half of the load. After 75 s the zone of B fails.
fn lose_zone_beside_slow_member(has_planner: bool) -> Simulation {
    let profile = Profile {
        node_count: 4,
        shard_count: 64,
        database_count: 128,
        ..Profile::build_scaled(400)
    };
    let mut simulation = start_cluster(profile, 1, 250);
    if !has_planner {
        let failure_timeout = Duration::from_secs(3600);
        simulation.start_planner(C, ControllerOptions { failure_timeout, ..Default::default() });
    }
    simulation.set_throttle(Node(D), Throttle::from_milliseconds(8, 200));
    for _ in 0..15 {
        simulation.run_for(5 * SECOND);
        let (health, replica_count) = (simulation.get_health(D), simulation.count_replicas(D));
        println!("{:.0?}: {health}, {replica_count} replicas", simulation.get_time());
    }
    simulation.stop_node(B, Termination::Crash);
    simulation.run_for(15 * SECOND);
    println!("{:?}", simulation.summarize_tickets(..));
    simulation
}

#[test]
fn a_lagging_member_is_relieved_before_a_zone_is_lost() {
    let mut simulation = lose_zone_beside_slow_member(true);
    simulation.check_tickets(.., 2 * SECOND);
    simulation.check_contents();
}

#[test]
fn a_lagging_member_that_keeps_its_shards_delays_tickets_once_a_zone_is_lost() {
    let simulation = lose_zone_beside_slow_member(false);
    assert!(simulation.summarize_tickets(..).max_latency > 5 * SECOND);
}

/// Returns a cluster in which A is drained. D is in its zone, and so is node 6 if `has_spare`.
fn start_drain(has_spare: bool, page_count: u32, prepare: impl Fn(&mut Simulation)) -> Simulation {
    let profile = Profile {
        spare_node_count: if has_spare { 4 } else { 1 },
        shard_count: 8,
        database_count: 16,
        max_page_count: page_count,
        ..Profile::build_scaled(100)
    };
    let mut simulation = start_cluster(profile, page_count, 20);
    prepare(&mut simulation);
    simulation.add_node(D);
    if has_spare {
        simulation.add_node(E + 2);
    }
    simulation.drain_node(A);
    simulation
}

/// Returns the number of moves that were aborted.
fn finish_drain(mut simulation: Simulation, timeout: Duration) -> u32 {
    let start = simulation.get_time();
    let is_drained = simulation.run_until(timeout, |simulation| simulation.count_replicas(A) == 0);
    assert!(is_drained, "the moves do not end: {:?}", simulation.get_map().shards);
    println!("drained after {:?}", simulation.get_time() - start);
    simulation.check_tickets(.., SECOND);
    // A move takes three epochs, and one that is aborted two or three more.
    let count_aborts =
        |shard: ShardId| (simulation.get_map().get_config(shard).epoch - 4).div_ceil(3);
    simulation.get_map().iter_shards().map(count_aborts).sum()
}

#[test]
fn a_target_behind_a_one_way_firewall_gives_way_to_another() {
    for (client, server) in [(B, D), (D, B)] {
        let simulation = start_drain(true, 4, |simulation| {
            simulation.disconnect_link(Node(client), server, 3600 * SECOND);
        });
        finish_drain(simulation, 40 * SECOND);
    }
}

#[test]
fn a_target_whose_writes_take_many_seconds_keeps_its_moves() {
    let mut simulation = start_drain(false, 32, |simulation| simulation.set_disk_slowdown(D, 200));
    simulation.run_for(SECOND);
    simulation.wait_until("a write counts as hung", |it| it.get_health(D) == Health::Suspect);
    assert_eq!(finish_drain(simulation, 600 * SECOND), 0);
}

#[test]
fn a_move_outlasts_the_timeout_while_the_parts_of_one_database_arrive() {
    let profile = Profile {
        spare_node_count: 1,
        database_count: 1,
        max_page_count: 1000,
        ..Profile::build_scaled(20)
    };
    let mut simulation = start_cluster(profile, 1000, 0);
    simulation.set_bandwidth(Node(D), Some(40_000));
    simulation.add_node(D);
    simulation.drain_node(A);
    simulation.run_for(90 * SECOND);
    assert_eq!(simulation.count_replicas(D), 0);
    simulation.set_load(1, Write::Small);
    assert_eq!(finish_drain(simulation, 60 * SECOND), 0);
}

#[test]
fn a_silent_node_is_dead_after_the_failure_timeout() {
    let mut simulation =
        start_cluster(Profile { node_count: 4, ..Profile::build_scaled(100) }, 1, 20);
    simulation.stop_node(A, Termination::PowerLoss);
    simulation.run_for(29 * SECOND);
    assert_eq!(simulation.get_health(A), Health::Suspect);
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.get_health(A), Health::Dead);
}

#[test]
fn a_seed_under_load_determines_every_frame_and_branch() {
    let options = RunOptions { has_load: true, ..RunOptions::default() };
    let [first, second] = [(); 2].map(|()| run_seeds(0..4, options, |_| ()).to_string());
    assert_eq!(first, second);
}

#[test]
fn seeds_under_load_pass() {
    let report = run_seeds(0..40, RunOptions { has_load: true, ..RunOptions::default() }, |_| ());
    assert!(report.failures.is_empty(), "{report}");
}
