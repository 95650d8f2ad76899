//! Loads under which a running quorum must keep resolving tickets, on machines of limited speed.
//!
//! Each scenario runs on `1 / scale` of a real cluster's throughput, with the real timeouts. Its
//! control omits the trigger, and shows that the machines can carry the load.

use std::ops::Range;
use std::time::Duration;

use pagegate_replication::client::OpenMode;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{Profile, SessionState, Simulation, Termination, Throttle, Write};

use crate::support::{A, B, C};

const SECOND: Duration = Duration::from_secs(1);
const PAGE_BYTES: u64 = 4096;

fn start_rooms(profile: Profile, page_count: u32) -> Simulation {
    let mut simulation = Simulation::new(profile, 0, std::env::var_os("TRACE").is_some());
    simulation.wait_until_complete();
    simulation.open_rooms(page_count);
    simulation
}

/// Runs for `duration_s`, and prints the tickets of each fifth of it.
fn run_phase(simulation: &mut Simulation, name: &str, duration_s: u32) -> Range<Duration> {
    let start = simulation.get_time();
    for _ in 0..5 {
        let interval = simulation.run_interval(duration_s * SECOND / 5);
        println!("{name} {interval:.1?}: {:.0?}", simulation.summarize_tickets(interval.clone()));
    }
    start..simulation.get_time()
}

/// Stands for 50,000 commits/s on 100 times `room_count` rooms. All nodes stall for 15 s.
fn run_stall(room_count: usize) {
    let profile = Profile { database_count: room_count, ..Profile::build_scaled(100) };
    let mut simulation = start_rooms(profile, 1);
    simulation.set_load(500, Write::Small);
    let baseline = run_phase(&mut simulation, "healthy", 3);
    [A, B, C].into_iter().for_each(|node| simulation.stall_requests(node, 15 * SECOND));
    run_phase(&mut simulation, "stalled", 15);
    run_phase(&mut simulation, "draining", 15);
    let drained = run_phase(&mut simulation, "drained", 3);
    simulation.check_tickets(drained.clone(), SECOND);
    assert!(simulation.has_baseline_latency(drained, baseline), "collapse: the latency stays high");
    simulation.check_contents();
}

#[test]
fn few_rooms_recover_from_a_stall_under_their_load() {
    run_stall(100);
}

#[test]
fn many_rooms_recover_from_a_stall_under_their_load() {
    run_stall(400);
}

#[test]
fn a_long_exchange_of_heads_after_a_stall_fails_no_ticket() {
    let mut profile = Profile { database_count: 400, ..Profile::build_scaled(100) };
    // The heads of these rooms exceed the credit as those of 100 times as many do.
    profile.client.credit_unit_bytes /= 100;
    let mut simulation = start_rooms(profile, 1);
    simulation.set_load(500, Write::Small);
    for node in [A, B, C] {
        simulation.disconnect_link(Host(0), node, 27 * SECOND);
        simulation.set_throttle(Node(node), Throttle::from_milliseconds(2, 200));
    }
    let disconnected = run_phase(&mut simulation, "disconnected", 27);
    simulation.set_load(0, Write::Small);
    run_phase(&mut simulation, "draining", 60);
    simulation.check_tickets(disconnected, 90 * SECOND);
    simulation.check_contents();
}

/// A slow node can carry the load on which a quorum needs it. With `has_lagged`, the load before
/// was too high for it.
fn run_slow_quorum(has_lagged: bool) {
    let profile = Profile { database_count: 100, ..Profile::build_scaled(100) };
    let mut simulation = start_rooms(profile, 2);
    simulation.set_load(700, Write::Small);
    if has_lagged {
        simulation.set_throttle(Node(A), Throttle::from_milliseconds(8, 200));
    }
    let lagging = run_phase(&mut simulation, "lagging", 25);
    simulation.check_tickets(lagging, SECOND);
    simulation.set_throttle(Node(A), Throttle::from_milliseconds(14, 200));
    simulation.stop_node(B, Termination::Crash);
    simulation.set_load(200, Write::Small);
    let catching_up = run_phase(&mut simulation, "catching up", 30);
    simulation.check_tickets(catching_up, 8 * SECOND);
    let current = run_phase(&mut simulation, "current", 10);
    simulation.check_tickets(current, SECOND);
    simulation.check_contents();
}

#[test]
fn a_slow_node_carries_a_quorum() {
    run_slow_quorum(false);
}

#[test]
fn a_slow_node_that_has_lagged_carries_a_quorum() {
    run_slow_quorum(true);
}

/// A node returns to rooms that have all changed, and a second one dies soon afterwards.
fn run_second_failure(room_count: usize) {
    let profile = Profile { database_count: room_count, ..Profile::build_scaled(2) };
    let mut simulation = start_rooms(profile, 1);
    simulation.stop_node(A, Termination::Crash);
    simulation.set_load(4000, Write::Small);
    run_phase(&mut simulation, "one node down", 3);
    simulation.set_load(1000, Write::Small);
    simulation.start_node(A);
    simulation.run_for(SECOND / 2);
    simulation.stop_node(B, Termination::Crash);
    let second_failure = run_phase(&mut simulation, "second node down", 3);
    simulation.check_tickets(second_failure, SECOND);
    simulation.check_contents();
}

#[test]
fn commits_of_few_rooms_resume_after_a_failure_during_a_catch_up() {
    run_second_failure(200);
}

#[test]
fn commits_of_many_rooms_resume_after_a_failure_during_a_catch_up() {
    run_second_failure(6000);
}

/// Stands for 60 databases of 5 MiB, which a node with `throttle` has missed.
fn run_copies(throttle: Throttle) {
    const DATABASE_COUNT: usize = 30;
    const PAGE_COUNT: u32 = 80;
    let profile = Profile {
        database_count: DATABASE_COUNT,
        max_page_count: PAGE_COUNT,
        ..Profile::build_scaled(32)
    };
    let mut simulation = Simulation::new(profile, 0, std::env::var_os("TRACE").is_some());
    simulation.wait_until_complete();
    simulation.stop_node(A, Termination::Crash);
    simulation.open_rooms(PAGE_COUNT);
    simulation.run_for(2 * SECOND);
    simulation.crash_host(0);
    let (start, earlier_bytes) = (simulation.get_time(), simulation.get_received_bytes(Node(A)));
    simulation.set_throttle(Node(A), throttle);
    simulation.start_node(A);
    let is_complete = simulation.run_until(120 * SECOND, |simulation| {
        simulation.get_status(A).is_some_and(|status| status.incomplete_shards.is_empty())
    });
    let data_bytes = DATABASE_COUNT as u64 * u64::from(PAGE_COUNT) * PAGE_BYTES;
    let traffic =
        (simulation.get_received_bytes(Node(A)) - earlier_bytes) as f64 / data_bytes as f64;
    let duration = simulation.get_time() - start;
    println!("is_complete {is_complete} after {duration:?}, with traffic {traffic:.2}");
    assert!(is_complete, "collapse: the copies are incomplete, with traffic {traffic:.2}");
    assert!(traffic <= 1.25, "collapse: the node has received {traffic:.2} times the data");
    simulation.check_contents();
}

#[test]
fn a_fast_node_keeps_the_copies_that_it_receives() {
    run_copies(Throttle::default());
}

#[test]
fn a_slow_node_keeps_the_copies_that_it_receives() {
    run_copies(Throttle::from_milliseconds(4, 400));
}

/// Stands for 160 imports of 5 MiB into three slow nodes, each by a process of its own.
fn run_imports(concurrency: usize) {
    const IMPORT_COUNT: usize = 160;
    const PAGE_COUNT: u32 = 20;
    let profile = Profile {
        host_count: concurrency,
        database_count: IMPORT_COUNT,
        max_page_count: PAGE_COUNT,
        ..Profile::build_scaled(64)
    };
    let mut simulation = Simulation::new(profile, 0, std::env::var_os("TRACE").is_some());
    simulation.wait_until_complete();
    for node in [A, B, C] {
        simulation.set_throttle(Node(node), Throttle::from_milliseconds(4, 200));
    }
    let (start, mut databases) = (simulation.get_time(), 0..IMPORT_COUNT);
    let mut sessions = vec![None; concurrency];
    while !databases.is_empty() || sessions.iter().any(Option::is_some) {
        // The processes start one after another, so later opens meet the pages of earlier ones.
        if let Some(host) = sessions.iter().position(Option::is_none)
            && let Some(database) = databases.next()
        {
            sessions[host] = Some(simulation.start_open(host, database, OpenMode::Import));
        }
        simulation.run_for(SECOND / 50);
        for entry in &mut sessions {
            let Some(id) = *entry else { continue };
            let session = simulation.get_session(id);
            match &session.state {
                SessionState::Opening => {}
                SessionState::Open if session.get_committed() == 0 => {
                    simulation.send_write(id, Write::Fill(PAGE_COUNT));
                }
                SessionState::Open if session.is_drained() => {
                    simulation.close_session(id);
                    *entry = None;
                }
                SessionState::Open => {}
                state => panic!("collapse: an import ended with {state:?}"),
            }
        }
        assert!(simulation.get_time() < start + 140 * SECOND, "collapse: the imports do not end");
    }
    let data_bytes = IMPORT_COUNT as u64 * u64::from(PAGE_COUNT) * PAGE_BYTES;
    let received_bytes = [A, B, C].map(|node| simulation.get_received_bytes(Node(node)));
    let traffic = received_bytes.iter().sum::<u64>() as f64 / (3 * data_bytes) as f64;
    println!("{:?}, traffic {traffic:.2}", simulation.get_time() - start);
    assert!(traffic <= 2.0, "collapse: the nodes have received {traffic:.2} times the data");
    simulation.check_contents();
}

#[test]
fn few_imports_at_once_complete_on_slow_nodes() {
    run_imports(8);
}

#[test]
fn many_imports_at_once_complete_on_slow_nodes() {
    run_imports(160);
}
