//! Which slow members the planner relieves, and what a quorum that needs one waits for.

use std::time::Duration;

use pagegate_controller::ControllerOptions;
use pagegate_replication::client::OpenMode;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{Profile, SessionState, Simulation, Termination, Throttle, Write};
use rayon::prelude::*;

use crate::gray_nodes::start_cluster;
use crate::support::{A, B, C, D};

const SECOND: Duration = Duration::from_secs(1);

/// D shares its zone with A, and runs for `run_time_ms` of each 200. After 75 s the zone of B fails.
/// Returns the longest wait of a ticket.
fn lose_zone_after_relief(run_time_ms: u64) -> Duration {
    let profile = Profile {
        node_count: 4,
        shard_count: 128,
        database_count: 256,
        ..Profile::build_scaled(400)
    };
    let mut simulation = start_cluster(profile, 1, 250);
    simulation.set_throttle(Node(D), Throttle::from_milliseconds(run_time_ms, 200));
    let count_replicas = |_| {
        simulation.run_for(5 * SECOND);
        simulation.count_replicas(D)
    };
    let replica_counts: Vec<_> = (0..15).map(count_replicas).collect();
    simulation.stop_node(B, Termination::Crash);
    simulation.run_for(25 * SECOND);
    let summary = simulation.summarize_tickets(..);
    println!("{run_time_ms} ms: {replica_counts:?}, {summary:.0?}");
    assert_eq!(summary.failed_count, 0);
    summary.max_latency
}

/// The slowest members learn of their lag so slowly that their own reports of it fall.
#[test]
fn a_member_of_any_speed_is_relieved_before_a_zone_is_lost() {
    let waits: Vec<_> = [4, 8, 10, 32].into_par_iter().map(lose_zone_after_relief).collect();
    assert!(waits.iter().all(|wait| *wait < SECOND), "tickets waited for {waits:.1?}");
}

/// Imports take whatever a quorum gives. D is slower than the others, so it stays behind until they end.
#[test]
fn imports_move_no_shard() {
    const PAGE_COUNT: u32 = 20;
    const DATABASE_COUNT: usize = 600;
    let profile = Profile {
        node_count: 6,
        zone_count: Some(3),
        shard_count: 16,
        database_count: DATABASE_COUNT,
        max_page_count: PAGE_COUNT,
        ..Profile::build_scaled(64)
    };
    let mut simulation = Simulation::new(profile, 0, false);
    simulation.wait_until_complete();
    simulation.start_planner(C, ControllerOptions::default());
    for node in 0..6 {
        let run_time_ms = if node == D { 4 } else { 8 };
        simulation.set_throttle(Node(node), Throttle::from_milliseconds(run_time_ms, 200));
    }
    let (start, version) = (simulation.get_time(), simulation.get_map().version);
    let (mut databases, mut sessions) = (0..DATABASE_COUNT, Vec::new());
    while !databases.is_empty() || !sessions.is_empty() {
        let next = databases.by_ref().take(16 - sessions.len());
        sessions.extend(next.map(|database| simulation.start_open(0, database, OpenMode::Import)));
        simulation.run_for(SECOND / 10);
        sessions.retain(|&id| {
            let session = simulation.get_session(id);
            match &session.state {
                SessionState::Open if session.get_committed() == 0 => {
                    simulation.send_write(id, Write::Fill(PAGE_COUNT));
                }
                SessionState::Open if session.is_drained() => {
                    simulation.close_session(id);
                    return false;
                }
                SessionState::Opening | SessionState::Open => {}
                state => panic!("an import ended with {state:?}"),
            }
            true
        });
    }
    let duration = simulation.get_time() - start;
    assert!(duration > 60 * SECOND, "the imports took only {duration:?}");
    assert!(!simulation.get_status(D).unwrap().incomplete_shards.is_empty(), "D has kept up");
    simulation.wait_until_complete();
    assert_eq!(simulation.get_map().version, version, "shards have moved");
}

type SlowDown = fn(&mut Simulation);

/// A is drained to D. After `delay`, D misses some commits and the staying member B becomes slow, so
/// the joint epoch needs D. Returns the longest wait of a ticket.
fn slow_member_during_move(slow_down: SlowDown, delay: Duration) -> Duration {
    let profile = Profile {
        spare_node_count: 1,
        shard_count: 8,
        database_count: 64,
        ..Profile::build_scaled(200)
    };
    let mut simulation = start_cluster(profile, 4, 250);
    simulation.add_node(D);
    simulation.drain_node(A);
    simulation.run_for(delay);
    simulation.disconnect_link(Host(0), D, SECOND / 10);
    slow_down(&mut simulation);
    simulation.run_for(5 * SECOND);
    simulation.summarize_tickets(..).max_latency
}

#[test]
fn a_joining_node_copies_from_the_faster_member() {
    let slow_downs: [SlowDown; 3] = [
        |it| it.set_throttle(Node(B), Throttle::from_milliseconds(2, 200)),
        |it| it.set_disk_slowdown(B, 200),
        |it| it.set_bandwidth(Node(B), Some(4_000)),
    ];
    for slow_down in slow_downs {
        let measure_wait = |step| slow_member_during_move(slow_down, step * SECOND / 25);
        let waits: Vec<_> = (10..20).into_par_iter().map(measure_wait).collect();
        assert!(waits.iter().all(|wait| *wait < SECOND), "tickets waited for {waits:.1?}");
    }
}
