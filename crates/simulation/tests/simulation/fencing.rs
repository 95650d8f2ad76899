//! An old generation meets a new one.

use std::collections::BTreeSet;
use std::time::Duration;

use pagegate_replication::client::OpenMode;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Profile, SessionState, Simulation, Termination, Write};

use crate::support::*;

#[test]
fn a_paused_host_is_rejected_after_a_checkpoint_and_a_restart() {
    let (mut simulation, old) = start_cluster();
    assert!(simulation.commit_write(old, Write::Small));
    simulation.pause_process(Host(0), Duration::from_secs(15));
    (0..3).for_each(|node| simulation.set_link_mode(Node(node), Host(0), LinkMode::Drop));
    let new = simulation.open_database(1, 0);
    simulation.write_durably(new, Write::Fill(2));
    simulation.run_for(Duration::from_secs(5));
    for node in [A, B, C] {
        assert_eq!(simulation.get_log(node, 0).unwrap().get_base().commit_sequence, 2);
        simulation.stop_node(node, Termination::PowerLoss);
    }
    (0..3).for_each(|node| simulation.start_node(node));
    (0..3).for_each(|node| simulation.set_link_mode(Node(node), Host(0), LinkMode::Deliver));
    simulation.wait_until_drained();
    assert!(is_fenced(&simulation, old));
    assert_eq!(simulation.get_session(old).flushed, 1);
    simulation.check_recovery();
}

/// Delivers the new host's `Prepare` to A and B, and the old host's batch to B and C, in `order`.
/// Returns whether the old ticket resolved.
fn race_batch_with_fence(order: [usize; 4]) -> bool {
    let (mut simulation, old) = start_cluster();
    set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Hold);
    set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Hold);
    let sequence = simulation.send_write(old, Write::Small);
    let new = simulation.start_open(1, 0, OpenMode::Existing);
    for (host, node) in order.map(|index| [(1, A), (1, B), (0, B), (0, C)][index]) {
        release_frames(&mut simulation, Host(host), Node(node));
    }
    set_host_links(&mut simulation, 1, &[A, B], LinkMode::Deliver);
    simulation.wait_for_session(new);
    let is_resolved = simulation.get_session(old).flushed == sequence;
    assert!(is_fenced(&simulation, old));
    assert!(!is_resolved || simulation.get_session(new).flushed == sequence);
    simulation.check_recovery();
    is_resolved
}

#[test]
fn a_batch_that_races_a_partial_fence_fails_or_survives() {
    let orders = (0..256).map(|digits| [0, 2, 4, 6].map(|shift| (digits >> shift) & 3));
    let permutations = orders.filter(|order| BTreeSet::from(*order).len() == 4);
    let outcomes: BTreeSet<_> = permutations.map(race_batch_with_fence).collect();
    assert_eq!(outcomes, BTreeSet::from([false, true]));
}

#[test]
fn an_old_generation_reads_its_own_pages_or_is_fenced() {
    let (mut simulation, old) = start_cluster();
    simulation.set_link_mode(Node(A), Host(0), LinkMode::Drop);
    simulation.set_link_mode(Node(B), Host(0), LinkMode::Drop);
    set_host_links(&mut simulation, 1, &[C], LinkMode::Drop);
    set_peer_links(&mut simulation, C, LinkMode::Drop);
    let new = simulation.open_database(1, 0);
    simulation.write_durably(new, Write::Fill(4));
    let read_count = simulation.get_session(old).completed_read_count;
    simulation.start_read(old, vec![2, 3], 0);
    simulation.wait_for_session(old);

    // C now gets the new owner's pages, and its fence notice is lost.
    simulation.set_link_mode(Node(C), Host(0), LinkMode::Drop);
    set_host_links(&mut simulation, 1, &[C], LinkMode::Deliver);
    set_peer_links(&mut simulation, C, LinkMode::Deliver);
    simulation.write_durably(new, Write::Fill(4));
    simulation.run_for(Duration::from_secs(10));
    simulation.set_link_mode(Node(C), Host(0), LinkMode::Deliver);
    simulation.start_read(old, vec![2, 3], 0);
    simulation.wait_until_drained();
    assert!(is_fenced(&simulation, old));
    assert_eq!(simulation.get_session(old).completed_read_count, read_count + 1);
    simulation.check_recovery();
}

#[test]
fn a_delayed_close_does_not_affect_the_next_generation() {
    let (mut simulation, old) = start_cluster();
    set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Hold);
    simulation.close_session(old);
    set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Deliver);
    let new = simulation.open_database(0, 0);
    simulation.send_write(new, Write::Small);
    (0..3).for_each(|node| release_frames(&mut simulation, Host(0), Node(node)));
    assert_eq!(simulation.write_durably(new, Write::Small), 3);
    simulation.check_recovery();
}

#[test]
pub fn an_open_adopts_another_log_when_the_only_copy_of_its_first_choice_is_gone() {
    let (mut simulation, old) = start_cluster();
    set_host_links(&mut simulation, 0, &[B, C], LinkMode::Drop);
    simulation.send_write(old, Write::Small);
    simulation.run_for(SETTLE_TIME);
    set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Hold);
    let new = simulation.start_open(1, 0, OpenMode::Existing);
    release_frames(&mut simulation, Host(1), Node(A));
    simulation.stop_node(A, Termination::PowerLoss);
    release_frames(&mut simulation, Host(1), Node(B));
    set_host_links(&mut simulation, 1, &[B, C], LinkMode::Deliver);
    simulation.run_for(Duration::from_secs(1));
    assert_eq!(simulation.get_session(new).state, SessionState::Opening);
    simulation.wait_for_session(new);
    assert_eq!(simulation.get_session(new).flushed, 1);
    simulation.check_recovery();
}

#[test]
pub fn a_copy_is_discarded_if_a_late_start_record_replaced_its_base() {
    // Nothing is folded, so that a copy has records and no snapshot.
    let mut profile = Profile::default();
    profile.storage.checkpoint_interval = Duration::from_secs(60);
    let (mut simulation, old) = start_cluster_with(profile, 0);
    set_host_links(&mut simulation, 0, &[B, C], LinkMode::Drop);
    let sequence = simulation.send_write(old, Write::Small);
    // The second generation adopts the log without that commit, and its start record is delayed.
    set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Hold);
    simulation.start_open(1, 0, OpenMode::Existing);
    [B, C].into_iter().for_each(|node| release_frames(&mut simulation, Host(1), Node(node)));
    simulation.crash_host(1);
    let get_head = |simulation: &Simulation, node| simulation.get_log(node, 0).unwrap().get_head();
    simulation.wait_until("C has copied the commit", |simulation| {
        get_head(simulation, C) == get_head(simulation, A)
    });
    // The third generation adopts the commit, and C asks for the records after it.
    set_host_links(&mut simulation, 2, &[C], LinkMode::Drop);
    assert_eq!(recover_sequence(&mut simulation, 2), sequence);
    hold_copies(&mut simulation, C);
    simulation.run_for(Duration::from_millis(1200));
    release_frames(&mut simulation, Host(1), Node(C));
    let replaced_head = get_head(&simulation, C);
    let copies = [A, B].map(|peer| simulation.take_held_frames(Node(peer), Node(C))).concat();
    simulation.deliver_frames(copies);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(get_head(&simulation, C), replaced_head);
    simulation.check_recovery();
}

/// A rival opens every 100 ms with its clock in milliseconds, and each attempt takes about 45 ms.
#[test]
fn an_open_that_backs_off_is_not_starved_by_a_series_of_rival_opens() {
    for seed in 0..100 {
        let (mut simulation, _) = start_cluster_with(Profile::default(), seed);
        set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Delay(Duration::from_millis(20)));
        let open = simulation.start_open_with(1, 0, OpenMode::Existing, None, 1);
        // The first rivals outrank the attempts that follow at once.
        for interval_ms in [10; 10].into_iter().chain([100; 30]) {
            let clock_ms = simulation.get_time().as_millis() as u64;
            simulation.start_open_with(0, 0, OpenMode::Existing, None, clock_ms);
            simulation.run_for(Duration::from_millis(interval_ms));
        }
        assert_ne!(simulation.get_session(open).state, SessionState::Opening, "seed {seed}");
    }
}

/// An expected failure: a rival opens every 15 ms, and each attempt takes about 45 ms.
#[test]
#[should_panic(expected = "the rivals starved the open")]
fn an_open_succeeds_beside_rivals_that_open_faster_than_its_round_trips() {
    let mut profile = Profile::default();
    profile.client.open_timeout = Duration::from_secs(2);
    let (mut simulation, _) = start_cluster_with(profile, 0);
    set_host_links(&mut simulation, 1, &[A, B, C], LinkMode::Delay(Duration::from_millis(20)));
    let open = simulation.start_open_with(1, 0, OpenMode::Existing, None, 1);
    while simulation.get_session(open).state == SessionState::Opening {
        let clock_ms = simulation.get_time().as_millis() as u64;
        simulation.start_open_with(0, 0, OpenMode::Existing, None, clock_ms);
        simulation.run_for(Duration::from_millis(15));
    }
    let state = &simulation.get_session(open).state;
    assert!(
        !matches!(state, SessionState::OpenFailed(_)),
        "the rivals starved the open: {state:?}"
    );
}
