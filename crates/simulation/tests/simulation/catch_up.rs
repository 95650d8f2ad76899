//! When a lagging replica copies, and from which peer.

use std::time::Duration;

use pagegate_protocol::Request;
use pagegate_replication::client::OpenMode;
use pagegate_replication::instrumentation::take_branch_counts;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Profile, SessionState, Simulation, Termination, Write};

use crate::support::*;

#[test]
fn an_open_beside_a_silent_node_and_a_lagging_one_takes_less_than_600_ms() {
    for (silent, lagging) in [(A, B), (A, C), (B, A), (B, C), (C, A), (C, B)] {
        let (mut simulation, session) = start_cluster();
        simulation.set_link_mode(Host(0), Node(lagging), LinkMode::Drop);
        simulation.write_durably(session, Write::Small);
        simulation.set_all_link_modes(Node(silent), LinkMode::Drop);
        let open = simulation.start_open(1, 0, OpenMode::Existing);
        simulation.run_for(Duration::from_millis(600));
        assert_eq!(simulation.get_session(open).state, SessionState::Open, "{silent} is silent");
        simulation.check_recovery();
    }
}

#[test]
fn a_copy_that_has_failed_repeatedly_leaves_a_silent_peer_within_a_second() {
    for (silent, survivor) in [(A, B), (B, A)] {
        let (mut simulation, session) = start_cluster();
        simulation.set_link_mode(Host(0), Node(C), LinkMode::Drop);
        simulation.write_durably(session, Write::Small);
        // C learns that it lags, and its requests for a copy are delayed for 17 s.
        [A, B]
            .into_iter()
            .for_each(|peer| simulation.set_link_mode(Node(C), Node(peer), LinkMode::Hold));
        simulation.set_link_mode(Host(0), Node(C), LinkMode::Deliver);
        simulation.write_durably(session, Write::Small);
        let mut delayed = Vec::new();
        for _ in 0..1700 {
            simulation.run_for(Duration::from_millis(10));
            for peer in [A, B] {
                let mut frames = simulation.take_held_frames(Node(C), Node(peer));
                for frame in frames.iter_mut().filter(|frame| frame.has_requests()) {
                    let is_copy = |request: &Request| matches!(request, Request::Copy { .. });
                    if peer == survivor {
                        delayed.push(frame.clone());
                        delayed.last_mut().unwrap().retain_requests(is_copy);
                    }
                    frame.retain_requests(|request| !is_copy(request));
                }
                simulation.deliver_frames(frames);
            }
        }
        simulation.set_link_mode(Node(C), Node(survivor), LinkMode::Deliver);
        simulation.set_all_link_modes(Node(silent), LinkMode::Drop);
        simulation.deliver_frames(delayed);
        let sequence = simulation.send_write(session, Write::Small);
        simulation.run_for(Duration::from_secs(1));
        assert_eq!(simulation.get_session(session).flushed, sequence, "{silent} is silent");
        simulation.check_recovery();
    }
}

#[test]
fn records_that_are_queued_on_a_slow_link_are_copied_only_once_that_link_stops() {
    const COPY_BRANCH: &str = "catch-up: record installed";
    let (mut simulation, session) = start_cluster();
    let write_for = |simulation: &mut Simulation, step_count| {
        for _ in 0..step_count {
            simulation.send_write(session, Write::Small);
            simulation.run_for(Duration::from_millis(100));
        }
    };
    take_branch_counts();
    for delay_ms in (250..=3000).step_by(250) {
        let mode = LinkMode::Delay(Duration::from_millis(delay_ms));
        simulation.set_link_mode(Host(0), Node(C), mode);
        write_for(&mut simulation, 10);
    }
    let is_lag_reported = (0..100).any(|_| {
        write_for(&mut simulation, 1);
        !simulation.get_status(C).unwrap().incomplete_shards.is_empty()
    });
    assert!(is_lag_reported);
    write_for(&mut simulation, 100);
    assert_eq!(take_branch_counts().get(COPY_BRANCH), None);

    simulation.set_link_mode(Host(0), Node(C), LinkMode::Drop);
    write_for(&mut simulation, 100);
    assert!(take_branch_counts().contains_key(COPY_BRANCH));
    simulation.check_recovery();
}

/// An operator replaces the next disk as soon as the status is complete.
#[test]
fn a_replica_is_reported_complete_only_after_the_fsync_of_its_copy() {
    for (seed, is_disk_lost) in (0..16).map(|seed| (seed, seed % 2 == 0)) {
        let (mut simulation, session) = start_cluster_with(Profile::default(), seed);
        simulation.set_link_mode(Host(0), Node(C), LinkMode::Drop);
        simulation.write_durably(session, Write::Small);
        if is_disk_lost {
            simulation.replace_disk(C, None);
            simulation.start_node(C);
        } else {
            simulation.set_link_mode(Host(0), Node(C), LinkMode::Deliver);
            simulation.send_write(session, Write::Small);
        }
        // The steps of `wait_until` are longer than an fsync.
        for is_complete in [false, true] {
            let is_reached = (0..100_000).any(|_| {
                simulation.run_for(Duration::from_micros(50));
                find_condition(&simulation, C).is_none() == is_complete
            });
            assert!(is_reached, "seed {seed}, is_complete {is_complete}");
        }
        simulation.stop_node(C, Termination::PowerLoss);
        simulation.start_node(C);

        let get_head = |node| simulation.get_log(node, 0).map(|log| log.get_head());
        assert_eq!(get_head(C), get_head(A), "seed {seed}");
        let (_, record) = simulation.get_replica(C).unwrap().iter_shard_records().next().unwrap();
        assert!(!record.get_state().has_lost_state(), "seed {seed}");
        simulation.check_recovery();
    }
}
