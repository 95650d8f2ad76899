//! The copies that a restarted replica requests from peers which are slow, pause, or have much to send.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    ClusterMap, DatabaseName, DigestAnswer, Generation, Head, Incarnations, ListPage, LogState,
    LogSummary, MemberState, NodeId, NodeInfo, PAGE_SIZE, Position, PullRequest, Reply, Request,
    Role, ShardId, ShardSummary, Snapshot, Transfer, TransferSplitter, patch,
};
use pagegate_replication::replica::{
    BasePages, Change, ConnectionId, Log, PageCondition, ReadTask, Replica, ReplicaOutput,
    TICK_INTERVAL,
};

const NONCE: u64 = 1 << 20;
const PEERS: [NodeId; 2] = [NodeId(1), NodeId(2)];
const SHARD: ShardId = ShardId(0);
const SECOND: Duration = Duration::from_secs(1);
const MIB: u64 = 1 << 20;

struct Pull {
    node: NodeId,
    token: u64,
    request: PullRequest,
    splitter: TransferSplitter,
}

#[derive(Default)]
struct Output {
    pulls: Vec<Pull>,
    copy_limit_bytes: Option<u64>,
}

impl ReplicaOutput for Output {
    fn persist(&mut self, _: &Change) -> u64 {
        0
    }

    fn send_reply(&mut self, _: ConnectionId, _: &Reply) {}

    fn send_request(&mut self, node: NodeId, request: &Request) {
        if let Request::Pull { token, request, .. } = *request {
            let transfer = Transfer { snapshot: Some(Snapshot::default()), ..Transfer::default() };
            self.pulls.push(Pull {
                node,
                token,
                request,
                splitter: TransferSplitter::new(transfer),
            });
        }
    }

    fn start_read(&mut self, _: ReadTask) {}

    fn is_overloaded(&self) -> bool {
        false
    }

    fn get_copy_limit_bytes(&self, _: bool) -> u64 {
        self.copy_limit_bytes.unwrap_or(u64::MAX)
    }
}

fn build_head(index: u64) -> Head {
    let generation = Generation { epoch: 0, counter: 1, nonce: 1 };
    Head { generation, position: Position { index, hash: index } }
}

fn build_summary(number: u64, file_size: u64) -> LogSummary {
    let name: DatabaseName = format!("room/{number}").parse().unwrap();
    let (database, head) = (name.to_id(), build_head(9));
    LogSummary { database, promised: head.generation, head, file_size, durable_index: 9 }
}

/// Node 0, with its peers' messages in the hands of the test.
struct Receiver {
    replica: Replica,
    output: Output,
    now: Duration,
}

impl Receiver {
    /// Restarts the node beside peers that have `logs`. It has earlier pages of those in `stored`.
    fn start(logs: &[LogSummary], stored: &[LogSummary]) -> Self {
        Self::start_with(logs, stored, BasePages::default())
    }

    fn start_with(logs: &[LogSummary], stored: &[LogSummary], pages: BasePages) -> Self {
        let build_node =
            |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
        let map = Arc::new(ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap());
        let slot = map.get_config(SHARD).find_slot(NodeId(0)).unwrap();
        let (mut replica, mut output) = (Replica::new(map, NodeId(0), NONCE), Output::default());
        replica.set_repair_rate(NonZeroU64::MAX);
        for log in stored {
            let mut base = LogState::default();
            (base.head, base.file_size) = (build_head(1), log.file_size);
            let restored = Log::restore(log.promised, base, pages.clone(), Vec::new(), 1);
            replica.restore_log(log.database, restored);
        }
        let (shard, token, now) = (SHARD, NONCE, Duration::ZERO);
        let (mut incarnations, mut nonces) =
            (Incarnations { config_epoch: 1, slots: [0; 4] }, [0; 4]);
        PEERS.into_iter().for_each(|peer| replica.handle_link(peer, true, now, &mut output));
        let (state, mut logs) = (MemberState::Intact, logs.to_vec());
        logs.sort_by_key(|log| log.database);
        let answer = Reply::Probed {
            shard,
            token,
            is_complete: true,
            access_version: 0,
            state,
            incarnations,
            nonces,
        };
        (incarnations.slots[slot], nonces[slot]) = (1, NONCE);
        let summary = ShardSummary { incarnations, nonces, state, is_recovered: true, logs };
        let page = Some(ListPage::First);
        for reply in [answer, Reply::Summary { shard, token, summary, page, next: None }] {
            for peer in PEERS {
                replica.handle_reply(peer, reply.clone(), now, &mut output);
            }
        }
        let mut receiver = Self { replica, output, now };
        receiver.run_for(TICK_INTERVAL, None);
        receiver
    }

    /// Ticks for `duration`. Each peer but `paused` replies to pings.
    fn run_for(&mut self, duration: Duration, paused: Option<NodeId>) {
        for _ in 0..duration.div_duration_f64(TICK_INTERVAL).round() as u32 {
            self.now += TICK_INTERVAL;
            for peer in PEERS.into_iter().filter(|peer| Some(*peer) != paused) {
                self.replica.handle_reply(peer, Reply::MapVersion(1), self.now, &mut self.output);
            }
            self.replica.tick(self.now, &mut self.output);
        }
    }

    /// Ticks until `output.pulls[index]` exists.
    fn run_until_pull(&mut self, index: usize) {
        let deadline = self.now + 60 * SECOND;
        while self.output.pulls.len() <= index {
            assert!(self.now < deadline, "copy {index} is not requested");
            self.run_for(TICK_INTERVAL, None);
        }
    }

    /// Delivers a further page of the copy that `output.pulls[index]` requested.
    fn deliver_part(&mut self, index: usize) {
        self.deliver_page(index, false);
    }

    fn deliver_page(&mut self, index: usize, is_last: bool) {
        let mut list = Vec::new();
        patch::encode_difference(0, None, &[1; PAGE_SIZE], &mut list);
        let Pull { node, token, ref mut splitter, .. } = self.output.pulls[index];
        for part in splitter.take_parts(vec![list.into()], is_last) {
            self.replica.handle_reply(
                node,
                Reply::Transfer { token, part },
                self.now,
                &mut self.output,
            );
        }
    }

    /// Completes the copy that `output.pulls[index]` requested with one page.
    fn deliver_small_copy(&mut self, index: usize) {
        let mut state = LogState::default();
        (state.head, state.file_size) = (build_head(9), PAGE_SIZE as u64);
        let snapshot = Some(Snapshot { state, ..Snapshot::default() });
        self.output.pulls[index].splitter =
            TransferSplitter::new(Transfer { snapshot, ..Transfer::default() });
        self.deliver_page(index, true);
    }

    /// Reports `log` as a peer's comparison does.
    fn compare_log(&mut self, log: LogSummary) {
        let request = Request::Compare { shard: SHARD, config_epoch: 1, token: 1, logs: vec![log] };
        let role = Role::Node(PEERS[0]);
        self.replica.handle_request(ConnectionId(1), role, request, self.now, &mut self.output);
    }
}

#[test]
fn copies_that_a_slow_source_serves_in_turn_are_requested_once() {
    let logs: Vec<_> = (0..40).map(|number| build_summary(number, MIB)).collect();
    let mut receiver = Receiver::start(&logs, &logs);
    assert_eq!(receiver.output.pulls.len(), 40);
    // A turn takes 32 s, and neighbouring copies arrive in either order.
    for index in (0..120).map(|step| (step % 40) ^ 1) {
        receiver.deliver_part(index);
        receiver.run_for(SECOND * 4 / 5, None);
    }
    assert_eq!(receiver.output.pulls.len(), 40);
}

#[test]
fn a_lost_request_is_repeated_while_its_source_delivers_later_ones() {
    let logs = [build_summary(0, MIB), build_summary(1, MIB)];
    let mut receiver = Receiver::start(&logs, &logs);
    for _ in 0..42 {
        receiver.deliver_part(1);
        receiver.run_for(SECOND / 2, None);
    }
    assert_eq!(receiver.output.pulls.len(), 3);
}

/// Returns whether `pull` only cancels the earlier copies of its source.
fn is_cancellation(pull: &Pull) -> bool {
    pull.request.head.get_rank() > build_head(u64::MAX).get_rank()
}

#[test]
fn pauses_of_a_source_discard_no_part_of_its_copy() {
    let mut receiver = Receiver::start(&[build_summary(0, 300 * MIB)], &[]);
    let source = receiver.output.pulls[0].node;
    for _ in 0..5 {
        (0..2).for_each(|_| receiver.deliver_part(0));
        receiver.run_for(SECOND / 2, Some(source));
    }
    receiver.deliver_part(0);
    let others = &receiver.output.pulls[1..];
    assert!(!others.is_empty() && others.iter().all(|pull| pull.node != source));
    // The other peer is asked at a pause, and told to stop when the source continues.
    assert!(others.chunks(2).all(|it| it.iter().map(is_cancellation).eq([false, true])));
}

#[test]
fn a_late_copy_that_another_has_overtaken_is_cancelled() {
    let mut receiver = Receiver::start(&[build_summary(0, 300 * MIB)], &[]);
    receiver.deliver_part(0);
    receiver.run_for(SECOND, Some(receiver.output.pulls[0].node));
    (0..3).for_each(|_| receiver.deliver_part(1));
    receiver.deliver_part(0);
    let [first, _, cancellation] = &receiver.output.pulls[..] else { panic!("no cancellation") };
    assert_eq!(cancellation.node, first.node);
    assert!(cancellation.token > first.token && is_cancellation(cancellation));
}

#[test]
fn a_source_whose_replies_this_node_has_yet_to_read_is_not_silent() {
    let mut receiver = Receiver::start(&[build_summary(0, MIB)], &[]);
    let source = receiver.output.pulls[0].node;
    for _ in 0..1000 {
        receiver.replica.record_pending_input(|node| node == source, receiver.now);
        receiver.run_for(TICK_INTERVAL, Some(source));
    }
    assert_eq!(receiver.output.pulls.len(), 1);
}

#[test]
fn partial_copies_of_an_unknown_size_count_as_whole_files() {
    let logs: Vec<_> = (0..40).map(|number| build_summary(number, 64 * MIB)).collect();
    assert_eq!(Receiver::start(&logs, &logs).output.pulls.len(), 2);
}

#[test]
fn a_large_paced_copy_does_not_block_the_catch_up_of_another_database() {
    let lagging = build_summary(1, MIB);
    let mut receiver = Receiver::start(&[build_summary(0, 140 * MIB)], &[lagging]);
    receiver.compare_log(lagging);
    receiver.run_for(SECOND * 3 / 2, None);
    let paces: Vec<_> = receiver.output.pulls.iter().map(|pull| pull.request.is_paced).collect();
    assert_eq!(paces, [true, false]);
}

#[test]
fn a_full_copy_for_a_recovered_replica_is_paced_until_a_host_uses_the_database() {
    let mut receiver = Receiver::start(&[], &[]);
    receiver.replica.set_repair_rate(MIB.try_into().unwrap());
    let logs = [0, 1].map(|number| build_summary(number, 10 * MIB));
    logs.into_iter().for_each(|log| receiver.compare_log(log));
    receiver.run_for(SECOND * 3 / 2, None);
    let list_paces = |receiver: &Receiver| -> Vec<_> {
        receiver.output.pulls.iter().map(|pull| pull.request.is_paced).collect()
    };
    assert_eq!(list_paces(&receiver), [true], "the copies ignore the repair rate");
    // One copy is in progress, and the other is queued.
    for LogSummary { database, head: Head { generation, position }, .. } in logs {
        let (sent_index, durable_index) = (position.index, position.index);
        let request =
            Request::Sync { database, config_epoch: 1, generation, sent_index, durable_index };
        let Receiver { replica, output, now } = &mut receiver;
        replica.handle_request(ConnectionId(2), Role::Host, request, *now, output);
    }
    assert_eq!(list_paces(&receiver), [true, false, false]);
}

#[test]
fn full_copies_that_a_host_starts_without_a_size_stay_within_the_budget() {
    let mut receiver = Receiver::start(&[], &[]);
    for number in 0..48 {
        let LogSummary { database, head: Head { generation, position }, .. } =
            build_summary(number, 24 * MIB);
        let (sent_index, durable_index) = (position.index, position.index);
        let request =
            Request::Sync { database, config_epoch: 1, generation, sent_index, durable_index };
        let Receiver { replica, output, now } = &mut receiver;
        replica.handle_request(ConnectionId(2), Role::Host, request, *now, output);
    }
    assert_eq!(receiver.output.pulls.len(), 4);
}

#[test]
fn a_copy_outlasts_requests_that_this_node_is_slow_to_send() {
    for delay in [SECOND / 2, SECOND, 3 * SECOND] {
        let logs = [build_summary(0, MIB)];
        let mut receiver = Receiver::start(&logs, &logs);
        let mut request_time = receiver.now;
        while receiver.now < request_time + delay {
            assert!(receiver.now < 30 * SECOND, "no request lasts {delay:?}");
            let pull_count = receiver.output.pulls.len();
            // The source has not received the request yet. The other peer answers earlier pings.
            receiver.run_for(TICK_INTERVAL, Some(receiver.output.pulls[pull_count - 1].node));
            if receiver.output.pulls.len() > pull_count {
                request_time = receiver.now;
            }
        }
    }
}

#[test]
fn one_small_copy_does_not_admit_every_large_one() {
    let logs: Vec<_> = (0..80).map(|number| build_summary(number, 64 * MIB)).collect();
    let mut receiver = Receiver::start(&logs, &logs);
    receiver.deliver_small_copy(0);
    assert_eq!(receiver.output.pulls.len(), 6);
}

#[test]
fn a_log_whose_copies_do_not_fit_stays_incomplete() {
    let mut receiver = Receiver::start(&[], &[build_summary(0, MIB)]);
    receiver.output.copy_limit_bytes = Some(1);
    receiver.compare_log(build_summary(0, MIB));
    for index in 0..10 {
        receiver.run_until_pull(index);
        receiver.deliver_page(index, true);
        assert_ne!(receiver.replica.list_incomplete_shards(), [], "after copy {index}");
        assert!(receiver.replica.is_voter_waiting_for_disk_space());
    }
}

#[test]
fn a_repair_that_does_not_fit_mostly_asks_for_records_until_space_returns() {
    let mut receiver = Receiver::start(&[], &[build_summary(0, MIB)]);
    receiver.replica.report_page_condition(build_summary(0, MIB).database, PageCondition::Damaged);
    let count_full_copies = |receiver: &mut Receiver, indexes: Range<usize>| {
        let is_full_copy = |index: &usize| {
            receiver.run_until_pull(*index);
            let Pull { request, splitter, .. } = &mut receiver.output.pulls[*index];
            let is_full = request.head == Head::default();
            if !is_full {
                *splitter = TransferSplitter::new(Transfer::default());
            }
            receiver.deliver_page(*index, true);
            is_full
        };
        indexes.filter(is_full_copy).count()
    };
    receiver.output.copy_limit_bytes = Some(1);
    assert_eq!(count_full_copies(&mut receiver, 0..40), 2);
    receiver.output.copy_limit_bytes = None;
    assert_eq!(count_full_copies(&mut receiver, 40..41), 1);
}

/// Interrupts a copy six times, and returns the longest time until it was requested again.
fn measure_longest_interruption(is_connection_closed: bool) -> Duration {
    let mut receiver = Receiver::start(&[build_summary(0, 300 * MIB)], &[]);
    let interrupt_copy = |index: usize| {
        receiver.deliver_part(index);
        let (node, now) = (receiver.output.pulls[index].node, receiver.now);
        receiver.replica.handle_link(node, false, now, &mut receiver.output);
        if is_connection_closed {
            receiver.replica.handle_closed_connection(node, now, &mut receiver.output);
        }
        receiver.run_until_pull(index + 1);
        receiver.replica.handle_link(node, true, receiver.now, &mut receiver.output);
        receiver.now - now
    };
    (0..6).map(interrupt_copy).max().unwrap()
}

#[test]
fn a_copy_that_was_often_interrupted_leaves_a_source_that_has_ended() {
    assert_eq!(measure_longest_interruption(true), Duration::ZERO);
}

#[test]
fn a_copy_that_was_often_interrupted_leaves_a_source_that_has_lost_power() {
    assert_eq!(measure_longest_interruption(false), Duration::ZERO);
}

#[test]
fn a_closed_connection_ends_no_copy_from_another_peer() {
    let mut receiver = Receiver::start(&[build_summary(0, 300 * MIB)], &[]);
    receiver.deliver_part(0);
    receiver.run_for(SECOND, Some(receiver.output.pulls[0].node));
    receiver.deliver_part(1);
    let Receiver { replica, output, now } = &mut receiver;
    let nodes = [output.pulls[0].node, output.pulls[1].node];
    nodes.into_iter().for_each(|node| replica.handle_link(node, false, *now, output));
    replica.handle_closed_connection(nodes[0], *now, output);
    replica.handle_link(nodes[0], true, *now, output);
    receiver.run_for(SECOND, Some(nodes[1]));
    receiver.replica.handle_link(nodes[1], true, receiver.now, &mut receiver.output);
    receiver.deliver_part(1);
    receiver.run_for(SECOND / 10, None);
    let pulls = &receiver.output.pulls;
    assert_eq!(pulls.iter().filter(|pull| pull.node == nodes[1]).count(), 1);
    assert!(is_cancellation(&pulls[pulls.len() - 1]), "the copy has not continued");
}

#[test]
fn a_log_stays_incomplete_until_each_peer_has_answered_that_it_has_nothing() {
    for stalled_peers in [&PEERS[..], &PEERS[..1], &PEERS[1..]] {
        let mut receiver = Receiver::start(&[], &[build_summary(0, MIB)]);
        receiver.compare_log(build_summary(0, MIB));
        let deliver_nothing = |receiver: &mut Receiver, index: usize| {
            let Receiver { replica, output, now } = receiver;
            let Pull { node, token, .. } = output.pulls[index];
            let reason = "it does not hold the database".to_owned();
            replica.handle_reply(
                node,
                Reply::Unavailable { nonce: 0, token, reason },
                *now,
                output,
            );
        };
        for index in 0..12 {
            receiver.run_until_pull(index);
            if !stalled_peers.contains(&receiver.output.pulls[index].node) {
                deliver_nothing(&mut receiver, index);
            }
            assert_ne!(receiver.replica.list_incomplete_shards(), [], "after copy {index}");
        }
        let is_complete = (12..14).any(|index| {
            receiver.run_until_pull(index);
            deliver_nothing(&mut receiver, index);
            receiver.replica.list_incomplete_shards().is_empty()
        });
        assert!(is_complete, "{stalled_peers:?}");
    }
}

/// A known bug: no request or first part gives the size of a partial copy.
#[test]
#[should_panic(expected = "copies of 64 MiB are in progress")]
fn a_series_of_small_copies_does_not_admit_every_large_one() {
    const SMALL_COUNT: usize = 4;
    let logs: Vec<_> = (0..80).map(|number| build_summary(number, 64 * MIB)).collect();
    let mut receiver = Receiver::start(&logs, &logs);
    (0..SMALL_COUNT).for_each(|index| receiver.deliver_small_copy(index));
    let count = receiver.output.pulls.len() - SMALL_COUNT;
    assert!(count <= 8, "{count} copies of 64 MiB are in progress");
}

#[test]
fn migrated_pages_wait_for_a_peer_that_is_down_until_the_disk_is_declared_intact() {
    let pages = BasePages { is_unconfirmed: true, ..BasePages::default() };
    let Receiver { mut replica, mut output, now } =
        Receiver::start_with(&[], &[build_summary(0, MIB)], pages);
    replica.handle_link(PEERS[0], false, now, &mut output);
    let compare_pages = |replica: &mut Replica, output: &mut Output, now| {
        let (token, _) = replica.start_comparison(now).unwrap();
        replica.handle_own_digest(token, Some(1), now, output);
        let reply = Reply::PageDigest { token, answer: DigestAnswer::Damaged };
        replica.handle_reply(PEERS[1], reply, now, output);
        replica.list_incomplete_shards()
    };
    let expected = [(SHARD, ShardCondition::WaitingForPeers(vec![PEERS[0]]))];
    assert_eq!(compare_pages(&mut replica, &mut output, now), expected);
    assert_eq!(replica.declare_intact(now, &mut output), 1);
    assert_eq!(compare_pages(&mut replica, &mut output, now + SECOND), []);
}
