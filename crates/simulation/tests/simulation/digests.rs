//! Restarts that compare digests, in a shard whose logs the members have agreed on.

use pagegate_protocol::SessionId;
use pagegate_replication::client::OpenMode;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Profile, Simulation, Termination, Write};

use crate::losses::IDLE_TIME;
use crate::support::*;

/// Returns a cluster with one commit in each database, and the open session of the first.
fn start_idle_cluster(database_count: usize) -> (Simulation, SessionId) {
    let (mut simulation, first) =
        start_cluster_with(Profile { database_count, ..Profile::default() }, 0);
    for database in 1..database_count {
        let session = simulation.open_database(0, database);
        simulation.write_durably(session, Write::Small);
        simulation.close_session(session);
    }
    simulation.run_for(3 * IDLE_TIME);
    (simulation, first)
}

/// Returns C to the disk that it had before `change`, once no member lists that change any more.
fn roll_back_change(change: impl FnOnce(&mut Simulation, SessionId)) -> Simulation {
    let (mut simulation, session) = start_idle_cluster(20);
    let disk = simulation.get_disk(C).copy_synced_state();
    change(&mut simulation, session);
    simulation.run_for(3 * IDLE_TIME);
    simulation.replace_disk(C, Some(disk));
    simulation.start_node(C);
    simulation.wait_until("C is complete", |simulation| find_condition(simulation, C).is_none());
    simulation
}

#[test]
pub fn an_old_disk_recovers_a_promise_that_only_a_digest_shows() {
    let mut simulation = roll_back_change(|simulation, _| {
        set_host_links(simulation, 1, &[A, B, C], LinkMode::Hold);
        simulation.start_open(1, 1, OpenMode::ExistingOrCreate);
        [A, C].into_iter().for_each(|node| release_frames(simulation, Host(1), Node(node)));
        simulation.crash_host(1);
    });
    let [own, expected] = [C, A].map(|node| simulation.get_log(node, 1).unwrap().get_promised());
    assert!(expected > simulation.get_log(B, 1).unwrap().get_promised());
    assert!(own == expected, "promise lost: C has {own:?}");
    simulation.check_recovery();
}

#[test]
pub fn an_old_disk_recovers_a_commit_that_only_a_digest_shows() {
    let mut simulation = roll_back_change(|simulation, session| {
        simulation.write_durably(session, Write::Small);
        simulation.run_for(IDLE_TIME);
        simulation.crash_host(0);
    });
    let [own, expected] = [C, A].map(|node| simulation.get_log(node, 0).unwrap().get_head());
    assert!(own == expected, "commit lost: C has {own:?}");
    simulation.check_recovery();
}

#[test]
fn a_restart_receives_a_small_part_of_the_logs_that_have_not_changed() {
    const DATABASE_COUNT: usize = 1500;
    let mut profile = Profile { database_count: DATABASE_COUNT, ..Profile::build_scaled(1) };
    profile.network.min_delay = SETTLE_TIME / 20;
    let mut simulation = Simulation::new(profile, 0, false);
    simulation.wait_until_complete();
    simulation.open_rooms(1);
    simulation.run_for(2 * IDLE_TIME);
    simulation.crash_host(0);
    simulation.run_for(IDLE_TIME);
    simulation.stop_node(C, Termination::Crash);
    let earlier_bytes = simulation.get_received_bytes(Node(C));
    simulation.start_node(C);
    simulation.run_for(2 * IDLE_TIME);
    assert_eq!(find_condition(&simulation, C), None);
    // The summaries of two peers and one comparison would take over 200 bytes for each log.
    let byte_count = simulation.get_received_bytes(Node(C)) - earlier_bytes;
    assert!(byte_count < 20 * DATABASE_COUNT as u64, "excess traffic: {byte_count} bytes");
}
