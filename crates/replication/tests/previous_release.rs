//! A start beside peers of release `f4ccd7a`, which answer a probe with an ordinary summary.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{
    ClusterMap, DatabaseName, Generation, Head, Incarnations, ListPage, LogState, NodeId, NodeInfo,
    Position, Reply, Request, ShardId, ShardSummary,
};
use pagegate_replication::replica::{
    BasePages, Change, ConnectionId, Log, PROBE_PAGE, ReadTask, Replica, ReplicaOutput,
    ShardRecord, build_founding_marker,
};

const NONCE: u64 = 1 << 20;
const SHARD: ShardId = ShardId(0);
/// The processes that ran before this start, each with incarnation 2.
const NONCES: [u64; 4] = [11, 12, 13, 0];
const INCARNATIONS: Incarnations = Incarnations { config_epoch: 1, slots: [2, 2, 2, 0] };

#[derive(Default)]
struct Output {
    announced_incarnation: u32,
}

impl ReplicaOutput for Output {
    fn persist(&mut self, _: &Change) -> u64 {
        0
    }

    fn send_reply(&mut self, _: ConnectionId, _: &Reply) {}

    fn send_request(&mut self, _: NodeId, request: &Request) {
        if let Request::Announce { incarnation, .. } = *request {
            self.announced_incarnation = self.announced_incarnation.max(incarnation);
        }
    }

    fn start_read(&mut self, _: ReadTask) {}

    fn is_overloaded(&self) -> bool {
        false
    }
}

fn build_summary(loss_marker: u32) -> ShardSummary {
    ShardSummary {
        incarnations: INCARNATIONS,
        nonces: NONCES,
        loss_marker,
        has_lost_state: false,
        is_recovered: true,
        logs: Vec::new(),
    }
}

/// Starts the first member on an intact disk with one log and `loss_marker`. The peers answer its
/// probe with `summaries`, and its next request with the same.
fn start_member(loss_marker: u32, summaries: [ShardSummary; 2]) -> (Replica, Output) {
    let build_node = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let map = Arc::new(ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap());
    let config = *map.get_config(SHARD);
    let (mut replica, mut output) =
        (Replica::new(map, config.members[0], NONCE), Output::default());
    replica.set_founding_marker(build_founding_marker(NONCE));
    let (incarnations, nonces) = (INCARNATIONS, NONCES);
    let record = ShardRecord { config, incarnations, nonces, has_lost_state: false, loss_marker };
    replica.replay(0, Change::Shard(SHARD, record));
    let generation = Generation { epoch: 0, counter: 1, nonce: 1 };
    let mut base = LogState::default();
    base.head = Head { generation, position: Position { index: 1, hash: 1 } };
    let log = Log::restore(generation, base, BasePages::default(), Vec::new(), 1);
    replica.restore_log("room".parse::<DatabaseName>().unwrap().to_id(), log);
    for page in [PROBE_PAGE, ListPage::First] {
        let incarnation = output.announced_incarnation;
        for (peer, mut summary) in config.members[1..].iter().zip(summaries.clone()) {
            if incarnation > 0 {
                (summary.incarnations.slots[0], summary.nonces[0]) = (incarnation, NONCE);
            }
            let (shard, page) = (SHARD, Some(page));
            let reply = Reply::Summary { shard, token: NONCE, summary, page, next: None };
            replica.handle_reply(*peer, reply, Duration::ZERO, &mut output);
        }
    }
    (replica, output)
}

fn get_record(replica: &Replica) -> ShardRecord {
    replica.iter_shard_records().next().unwrap().1
}

/// That release lets each lost member raise the marker, and the others adopt it within 5 s.
#[test]
fn a_member_that_is_upgraded_just_after_an_accepted_loss_keeps_its_logs_and_announces_itself() {
    for first_marker in [0, build_founding_marker(7 << 20)] {
        for offsets in [[2, 1, 1], [2, 2, 1]] {
            let [own, left, right] = offsets.map(|offset| first_marker + offset);
            let (replica, output) = start_member(own, [left, right].map(build_summary));
            assert_eq!(output.announced_incarnation, 3, "markers {offsets:?}");
            let record = get_record(&replica);
            assert_eq!((record.loss_marker, record.has_lost_state), (first_marker + 2, false));
            assert!(replica.iter_logs(None).all(|(_, log)| !log.is_empty()));
        }
    }
}

#[test]
fn a_disk_that_such_an_acceptance_has_given_up_loses_its_logs() {
    let mut summary = build_summary(1);
    (summary.incarnations.slots[0], summary.nonces[0]) = (3, 14);
    let (replica, _) = start_member(0, [summary.clone(), summary]);
    assert!(replica.iter_logs(None).all(|(_, log)| log.is_empty()));
}

/// As a learner that was down, which that release's acceptance does not wait for.
#[test]
fn a_disk_with_a_lower_marker_has_lost_state_although_its_peers_know_its_last_process() {
    let (replica, _) = start_member(0, [1, 1].map(build_summary));
    let record = get_record(&replica);
    assert_eq!((record.loss_marker, record.has_lost_state), (0, true));
}

/// The member with the higher marker stopped before the others adopted it, and all three restart.
/// Both members with the lower marker start as this one does.
#[test]
fn two_members_that_are_upgraded_with_the_lower_marker_keep_their_state() {
    let build_starting_peer =
        |marker| ShardSummary { is_recovered: false, ..build_summary(marker) };
    let has_lost_state = |markers: [u32; 2]| {
        get_record(&start_member(1, markers.map(build_starting_peer)).0).has_lost_state
    };
    assert!(!has_lost_state([1, 1]), "equal markers are a conflict");
    assert!(!has_lost_state([2, 1]), "an intact disk reports lost state");
    for (own, markers) in [(1, [2, 1]), (0, [1, 2])] {
        let (replica, output) = start_member(own, markers.map(build_starting_peer));
        assert_eq!((get_record(&replica).loss_marker, output.announced_incarnation), (2, 3));
        assert!(replica.iter_logs(None).all(|(_, log)| !log.is_empty()));
    }
}

/// The member with the higher marker knows the processes of the disks that have replaced both.
#[test]
fn two_disks_that_such_an_acceptance_has_given_up_do_not_take_its_marker() {
    let abandoned = ShardSummary { is_recovered: false, ..build_summary(0) };
    for number in [2, 3] {
        let mut survivor = ShardSummary { is_recovered: false, ..build_summary(1) };
        survivor.incarnations.slots[..2].fill(number);
        survivor.nonces[..2].copy_from_slice(&[1 << 60, 1 << 61]);
        let record = get_record(&start_member(0, [abandoned.clone(), survivor]).0);
        assert_eq!(record.loss_marker, 0, "incarnation {number}");
    }
}

/// The peers know the last process of this copy, but a later one of the second old disk.
#[test]
fn a_copy_of_the_survivor_does_not_take_the_marker_beside_a_disk_that_was_given_up() {
    let abandoned = ShardSummary { is_recovered: false, ..build_summary(0) };
    let mut current = build_summary(1);
    (current.incarnations.slots[1], current.nonces[1]) = (3, 1 << 60);
    let record = get_record(&start_member(0, [abandoned, current]).0);
    assert_eq!((record.loss_marker, record.has_lost_state), (0, true));
}

/// That release takes an incarnation on an empty disk before it learns the marker.
#[test]
fn a_peer_that_was_rolled_back_on_an_empty_disk_is_not_foreign() {
    let marker = build_founding_marker(7 << 20);
    let mut empty = ShardSummary { has_lost_state: true, is_recovered: false, ..build_summary(0) };
    (empty.incarnations.slots[1], empty.nonces[1]) = (3, 14);
    let (_, output) = start_member(marker, [empty, build_summary(marker)]);
    assert_eq!(output.announced_incarnation, 3);
}
