//! What a host sends to nodes that are stalled, slow, or have lost a reply.

use std::collections::BTreeSet;
use std::time::Duration;

use pagegate_protocol::{NodeId, Reply, Request};
use pagegate_replication::client::OpenMode;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{Envelope, LinkMode, Profile, Simulation, Termination, Write};

use crate::support::*;

const CREDIT_BYTES: usize = 16 << 10;

fn build_profile(queue_limit_bytes: usize) -> Profile {
    let mut profile = Profile::default();
    (profile.client.max_credit_bytes, profile.client.queue_limit_bytes) =
        (CREDIT_BYTES, queue_limit_bytes);
    profile
}

/// Returns the requests in `frames` that belong to a database.
fn list_requests(frames: &[Envelope]) -> Vec<Request> {
    let requests = frames.iter().flat_map(Envelope::decode_requests);
    requests.filter(|it| matches!(it, Request::Append { .. } | Request::Sync { .. })).collect()
}

fn list_record_indexes(frames: &[Envelope]) -> Vec<u64> {
    let find_index = |request| match request {
        Request::Append { record, .. } => Some(record.get_position().index),
        _ => None,
    };
    list_requests(frames).into_iter().filter_map(find_index).collect()
}

/// Delivers the held requests of host 0 to `node` for `duration`, and returns them.
fn observe_requests(simulation: &mut Simulation, node: usize, duration: Duration) -> Vec<Envelope> {
    observe_host_requests(simulation, (0, node), duration)
}

fn observe_host_requests(
    simulation: &mut Simulation,
    (host, node): (usize, usize),
    duration: Duration,
) -> Vec<Envelope> {
    let (end, mut observed) = (simulation.get_time() + duration, Vec::new());
    while simulation.get_time() < end {
        let frames = simulation.take_held_frames(Host(host), Node(node));
        observed.extend(frames.iter().cloned());
        simulation.deliver_frames(frames);
        simulation.run_for(Duration::from_millis(5));
    }
    observed
}

#[test]
pub fn a_stalled_node_receives_no_request_twice() {
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[A, B, C], LinkMode::Hold);
    (0..3).for_each(|_| _ = simulation.send_write(session, Write::Small));
    simulation.run_for(Duration::from_secs(20));
    let frames = simulation.take_held_frames(Host(0), Node(A));
    let request_count = list_requests(&frames).len();
    assert!(request_count == 3, "excess traffic: {request_count} requests for 3 records");
    simulation.check_recovery();
}

#[test]
pub fn a_stalled_node_receives_no_more_than_its_credit() {
    let (mut simulation, session) = start_cluster_with(build_profile(1 << 20), 0);
    set_host_links(&mut simulation, 0, &[C], LinkMode::Hold);
    (0..50).for_each(|_| _ = simulation.write_durably(session, Write::Fill(1)));
    let frames = simulation.take_held_frames(Host(0), Node(C));
    let mut indexes = list_record_indexes(&frames);
    let record_count = indexes.len();
    assert!(record_count <= CREDIT_BYTES / 4096, "excess traffic: {record_count} records of 4 KiB");

    // The rest arrives once and in order, also after the session has ended, and without the peers.
    simulation.close_session(session);
    [A, B].into_iter().for_each(|node| simulation.stop_node(node, Termination::Crash));
    simulation.deliver_frames(frames);
    indexes.extend(list_record_indexes(&observe_requests(&mut simulation, C, 10 * SETTLE_TIME)));
    assert!(indexes.iter().copied().eq(indexes[0]..indexes[0] + 50), "{indexes:?}");
    assert_eq!(simulation.get_log(C, 0).unwrap().get_head().position.index, indexes[49]);
    simulation.check_recovery();
}

#[test]
pub fn only_a_lost_record_is_sent_again() {
    let (mut simulation, session) = start_cluster();
    simulation.stop_node(C, Termination::Crash);
    set_host_links(&mut simulation, 0, &[A], LinkMode::Hold);
    simulation.set_link_mode(Node(A), Host(0), LinkMode::Drop);
    simulation.send_write(session, Write::Small);
    let mut frames = observe_requests(&mut simulation, A, Duration::from_secs(1));
    simulation.set_link_mode(Node(A), Host(0), LinkMode::Deliver);
    frames.extend(observe_requests(&mut simulation, A, Duration::from_secs(1)));
    assert!(simulation.get_session(session).is_drained(), "no progress: after {frames:?}");
    let [index] = list_record_indexes(&frames)[..] else { panic!("excess traffic: {frames:?}") };

    simulation.set_link_mode(Node(A), Node(B), LinkMode::Drop);
    simulation.send_write(session, Write::Small);
    let lost = list_requests(&simulation.take_held_frames(Host(0), Node(A)));
    (0..2).for_each(|_| _ = simulation.send_write(session, Write::Small));
    let frames = observe_requests(&mut simulation, A, Duration::from_secs(1));
    assert_eq!(list_record_indexes(&frames), [index + 2, index + 3, index + 1]);
    assert_eq!(list_requests(&frames)[2..3], lost);
    assert!(simulation.get_session(session).is_drained());
    simulation.check_recovery();
}

#[test]
pub fn a_withheld_node_gets_the_records_that_need_its_vote() {
    let (mut simulation, session) = start_cluster_with(build_profile(0), 0);
    set_host_links(&mut simulation, 0, &[C], LinkMode::Hold);
    (0..20).for_each(|_| _ = simulation.write_durably(session, Write::Fill(1)));
    set_peer_links(&mut simulation, C, LinkMode::Drop);
    let frames = observe_requests(&mut simulation, C, SETTLE_TIME);
    assert_eq!(list_requests(&frames).len(), list_record_indexes(&frames).len() + 1, "one notice");
    simulation.write_durably(session, Write::Small);
    assert_eq!(list_record_indexes(&observe_requests(&mut simulation, C, SETTLE_TIME)), [0_u64; 0]);

    set_host_links(&mut simulation, 0, &[B], LinkMode::Drop);
    simulation.send_write(session, Write::Small);
    let indexes =
        list_record_indexes(&observe_requests(&mut simulation, C, Duration::from_secs(1)));
    assert!(indexes.len() == 1, "no progress: the node has received the records {indexes:?}");
    set_peer_links(&mut simulation, C, LinkMode::Deliver);
    set_host_links(&mut simulation, 0, &[C], LinkMode::Deliver);
    simulation.wait_for_session(session);
    simulation.check_recovery();
}

#[test]
pub fn a_commit_does_not_wait_for_the_queue_of_a_slow_node_that_its_quorum_needs() {
    let (mut simulation, session) = start_cluster_with(build_profile(4 << 20), 0);
    set_host_links(&mut simulation, 0, &[C], LinkMode::Delay(Duration::from_millis(100)));
    // The queue of C takes about ten seconds.
    (0..400).for_each(|_| _ = simulation.write_durably(session, Write::Fill(1)));
    simulation.stop_node(B, Termination::Crash);
    simulation.send_write(session, Write::Small);
    assert!(
        simulation.run_until(Duration::from_secs(1), |it| it.get_session(session).is_drained())
    );
    simulation.check_recovery();
}

#[test]
fn a_record_that_a_restarting_node_dropped_is_sent_again_when_it_votes() {
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[B], LinkMode::Drop);
    simulation.stop_node(A, Termination::Crash);
    simulation.set_link_mode(Node(B), Node(A), LinkMode::Hold);
    simulation.start_node(A);
    simulation.run_for(SETTLE_TIME);
    simulation.send_write(session, Write::Small);
    simulation.run_for(Duration::from_secs(5));
    assert!(!simulation.get_session(session).is_drained());
    simulation.set_link_mode(Node(B), Node(A), LinkMode::Deliver);
    release_frames(&mut simulation, Node(B), Node(A));
    assert!(simulation.run_until(SETTLE_TIME, |it| it.get_session(session).is_drained()));
    simulation.check_recovery();
}

#[test]
pub fn a_copy_that_arrives_after_its_timeout_is_installed() {
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[C], LinkMode::Drop);
    simulation.write_durably(session, Write::Fill(4));
    set_peer_links(&mut simulation, C, LinkMode::Hold);
    set_host_links(&mut simulation, 0, &[C], LinkMode::Deliver);
    simulation.write_durably(session, Write::Small);
    let is_part = |reply| matches!(reply, Reply::Copies { .. });
    let mut late_parts = Vec::new();
    // The peers answer all else, so the first copy times out and the other peer is asked.
    while late_parts.len() < 2 {
        simulation.run_for(SETTLE_TIME);
        let frames = [A, B].map(|peer| simulation.take_held_frames(Node(peer), Node(C))).concat();
        let (parts, others): (Vec<_>, _) = frames
            .into_iter()
            .partition(|it| !it.has_requests() && it.decode_replies().any(is_part));
        late_parts.extend(parts);
        simulation.deliver_frames(others);
    }
    simulation.deliver_frames(late_parts.drain(..1));
    simulation.run_for(SETTLE_TIME);
    let [own, expected] = [C, A].map(|node| simulation.get_log(node, 0).unwrap().get_head());
    assert!(own == expected, "no progress: the log ends at {own:?}");
    simulation.check_recovery();
}

/// A restarts while B is down. A report would make its other shards count as unavailable too.
#[test]
fn a_node_whose_shard_waits_for_a_peer_is_not_reported_as_silent() {
    let (mut simulation, session) = start_cluster();
    [A, B].into_iter().for_each(|node| simulation.stop_node(node, Termination::Crash));
    simulation.start_node(A);
    simulation.run_for(Duration::from_secs(1));
    simulation.send_write(session, Write::Small);
    let mut reported_ids = BTreeSet::new();
    for _ in 0..40 {
        simulation.run_for(Duration::from_millis(500));
        reported_ids.extend(simulation.get_status(C).unwrap().nodes_silent_for_hosts);
    }
    assert_eq!(reported_ids, [NodeId(B as u32)].into());
    simulation.check_recovery();
}

#[test]
fn a_request_of_an_earlier_epoch_is_answered_with_the_configuration() {
    let profile = Profile { shard_count: 8, spare_node_count: 1, ..Profile::default() };
    let (mut simulation, session) = start_cluster_with(profile, 0);
    simulation.close_session(session);
    simulation.run_for(Duration::from_secs(2));
    let database = simulation.get_replica(A).unwrap().iter_logs(None).next().unwrap().0;
    simulation.begin_replacement(simulation.get_map().get_shard(database), C, D);
    simulation.publish_map(&[A, B, C, D]);
    simulation.set_link_mode(Host(1), Node(A), LinkMode::Hold);
    set_host_links(&mut simulation, 1, &[B, C], LinkMode::Drop);
    simulation.start_open(1, 0, OpenMode::Existing);
    let frames = observe_host_requests(&mut simulation, (1, A), Duration::from_millis(100));
    let requests: Vec<_> = frames.iter().flat_map(Envelope::decode_requests).collect();
    assert!(requests.iter().any(|it| matches!(it, Request::Prepare { config_epoch: 2, .. })));
    assert!(!requests.iter().any(|it| matches!(it, Request::GetMap { .. })), "{requests:?}");
    simulation.check_recovery();
}
