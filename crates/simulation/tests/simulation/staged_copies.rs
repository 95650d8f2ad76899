//! Large copies, which go to the disk as they arrive and continue after an interruption.

use std::time::Duration;

use pagegate_replication::instrumentation::take_branch_counts;
use pagegate_simulation::Endpoint::Node;
use pagegate_simulation::{LinkMode, Profile, Simulation, Termination, Write};

use crate::losses::IDLE_TIME;
use crate::support::*;

const PAGE_COUNT: u32 = 60;

/// Copies of three pages or more are staged, and a request takes two.
fn build_profile() -> Profile {
    let mut profile = Profile { max_page_count: PAGE_COUNT, ..Profile::default() };
    (profile.storage.dedicated_file_bytes, profile.storage.transfer_slice_page_count) =
        (12 << 10, 2);
    profile
}

fn wait_until_current(simulation: &mut Simulation, node: usize) {
    simulation.wait_until("the node has the copy", |simulation| {
        let get_head = |node| simulation.get_log(node, 0).map(|log| log.get_head());
        get_head(node) == get_head(A)
    });
}

/// The node loses power at each millisecond around the end of its copy.
#[test]
pub fn a_staged_copy_survives_a_power_loss_once_it_is_installed() {
    for seed in 0..12 {
        let (mut simulation, session) = start_cluster_with(build_profile(), seed);
        simulation.stop_node(C, Termination::Crash);
        simulation.write_durably(session, Write::Fill(PAGE_COUNT));
        simulation.run_for(IDLE_TIME);
        simulation.start_node(C);
        wait_until_current(&mut simulation, C);
        simulation.run_for(Duration::from_millis(seed));
        simulation.stop_node(C, Termination::PowerLoss);
        simulation.start_node(C);
        simulation.check_recovery();
    }
}

/// The node has unfolded records when it misses changes to other pages.
#[test]
pub fn staged_changes_keep_the_records_that_the_node_has_not_folded() {
    let mut profile = build_profile();
    profile.storage.checkpoint_interval = Duration::from_secs(600);
    profile.storage.checkpoint_wal_bytes = 16 << 20;
    for is_restarted in [false, true] {
        let (mut simulation, session) = start_cluster_with(profile.clone(), 0);
        simulation.write_durably(session, Write::Fill(PAGE_COUNT / 2));
        (0..3).for_each(|_| _ = simulation.write_durably(session, Write::Small));
        set_host_links(&mut simulation, 0, &[C], LinkMode::Drop);
        set_peer_links(&mut simulation, C, LinkMode::Drop);
        (0..20).for_each(|_| _ = simulation.write_durably(session, Write::Append(1)));
        simulation.crash_host(0);
        take_branch_counts();
        simulation.end_faults();
        wait_until_current(&mut simulation, C);
        assert!(take_branch_counts().contains_key("copy: staged changes installed"));
        if is_restarted {
            simulation.run_for(SETTLE_TIME);
            simulation.stop_node(C, Termination::PowerLoss);
            simulation.start_node(C);
        }
        simulation.check_recovery();
    }
}

#[test]
fn a_copy_continues_at_the_other_peer_while_the_database_changes() {
    let mut profile = Profile { costs: Profile::build_scaled(1).costs, ..build_profile() };
    profile.network.min_delay = Duration::from_millis(20);
    profile.storage.checkpoint_interval = Duration::from_millis(300);
    for failed in [A, B] {
        let (mut simulation, session) = start_cluster_with(profile.clone(), 0);
        simulation.stop_node(C, Termination::Crash);
        simulation.write_durably(session, Write::Fill(PAGE_COUNT));
        simulation.run_for(IDLE_TIME);
        let (data_bytes, earlier_bytes) =
            (u64::from(PAGE_COUNT) << 12, simulation.get_received_bytes(Node(C)));
        simulation.start_node(C);
        while simulation.get_received_bytes(Node(C)) - earlier_bytes < data_bytes / 2 {
            simulation.write_durably(session, Write::Small);
        }
        simulation.stop_node(failed, Termination::Crash);
        simulation.write_durably(session, Write::Small);
        let received_bytes = simulation.get_received_bytes(Node(C)) - earlier_bytes;
        assert!(received_bytes < data_bytes * 5 / 4, "excess traffic: {received_bytes} bytes");
        simulation.check_recovery();
    }
}

/// The disk becomes full at each step of the copy.
#[test]
pub fn a_copy_whose_files_cannot_be_written_starts_again() {
    for delay_ms in (0..400).step_by(20) {
        let (mut simulation, session) = start_cluster_with(build_profile(), 0);
        simulation.stop_node(C, Termination::Crash);
        simulation.write_durably(session, Write::Fill(PAGE_COUNT));
        simulation.run_for(IDLE_TIME);
        simulation.start_node(C);
        simulation.run_for(Duration::from_millis(delay_ms));
        simulation.get_disk(C).limit_free_bytes(Some(0));
        simulation.run_for(Duration::from_secs(1));
        simulation.check_recovery();
    }
}
