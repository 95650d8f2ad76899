//! The copies that a restarted replica requests from peers which are slow, pause, or have much to send.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    ClusterMap, CopyPiece, CopyRequest, DatabaseName, DigestAnswer, Generation, Head, Incarnations,
    LogState, LogSummary, MAX_COPY_BYTES, MemberState, NodeId, NodeInfo, PAGE_SIZE, Position,
    Reply, Request, Role, ShardId, ShardSummary, SnapshotSlice, SummaryPage, patch,
};
use pagegate_replication::replica::{
    BasePages, Change, ConnectionId, CopyTask, Log, PageCondition, ReadTask, Replica,
    ReplicaOutput, TICK_INTERVAL,
};

const NONCE: u64 = 1 << 20;
const PEERS: [NodeId; 2] = [NodeId(1), NodeId(2)];
const SHARD: ShardId = ShardId(0);
const SECOND: Duration = Duration::from_secs(1);
const MIB: u64 = 1 << 20;
/// What two peers may owe in one lane.
const MAX_OPEN_BYTES: usize = 2 * 5 * MAX_COPY_BYTES;

struct SentRequest {
    node: NodeId,
    token: u64,
    max_bytes: usize,
    is_paced: bool,
    logs: Vec<CopyRequest>,
    /// The page of the first log that the next slice holds.
    next_page: u32,
    is_open: bool,
}

#[derive(Default)]
struct Output {
    requests: Vec<SentRequest>,
    announcement_count: usize,
    copy_limit_bytes: Option<u64>,
}

impl ReplicaOutput for Output {
    fn persist(&mut self, _: &Change) -> u64 {
        0
    }

    fn send_reply(&mut self, _: ConnectionId, _: &Reply) {}

    fn send_request(&mut self, node: NodeId, request: &Request) {
        self.announcement_count += usize::from(matches!(request, Request::Announce { .. }));
        if let Request::Copy { token, max_bytes, is_paced, logs } = request.clone() {
            let (max_bytes, next_page) = (max_bytes as usize, logs[0].first_page.unwrap_or(0));
            let is_open = true;
            self.requests.push(SentRequest {
                node,
                token,
                max_bytes,
                is_paced,
                logs,
                next_page,
                is_open,
            });
        }
    }

    fn start_read(&mut self, _: ReadTask) {}

    fn start_copy(&mut self, _: CopyTask) {}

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

/// Returns the slice of `log` with the page `first_page`. With `is_last`, the file ends there.
fn build_piece(log: &CopyRequest, first_page: u32, is_last: bool) -> CopyPiece {
    let (mut list, mut state) = (Vec::new(), LogState::default());
    patch::encode_difference(first_page, None, &[1; PAGE_SIZE], &mut list);
    (state.head, state.file_size) = (build_head(9), u64::from(first_page + 1) * PAGE_SIZE as u64);
    let (next_page, patch_lists) = ((!is_last).then_some(first_page + 1), vec![list.into()]);
    let slice =
        SnapshotSlice { since_index: log.since_index, state, first_page, next_page, patch_lists };
    CopyPiece { slice: Some(slice.into()), is_last, ..CopyPiece::new_refusal(log.database) }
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
        let mut receiver = Self::start_announced(stored, pages);
        PEERS.into_iter().for_each(|peer| receiver.deliver_summary(peer, logs));
        receiver.run_for(TICK_INTERVAL, None);
        receiver
    }

    /// Returns the node while it waits for its peers' summaries.
    fn start_announced(stored: &[LogSummary], pages: BasePages) -> Self {
        let build_node =
            |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
        let map = Arc::new(ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap());
        let (mut replica, mut output) = (Replica::new(map, NodeId(0), NONCE), Output::default());
        replica.set_repair_rate(NonZeroU64::MAX);
        for log in stored {
            let mut base = LogState::default();
            (base.head, base.file_size) = (build_head(1), log.file_size);
            let restored = Log::restore(log.promised, base, pages.clone(), Vec::new(), 1);
            replica.restore_log(log.database, restored);
        }
        let (shard, token, now) = (SHARD, NONCE, Duration::ZERO);
        let (incarnations, nonces) = (Incarnations { config_epoch: 1, slots: [0; 4] }, [0; 4]);
        PEERS.into_iter().for_each(|peer| replica.handle_link(peer, true, now, &mut output));
        let (state, is_complete, access_version) = (MemberState::Intact, true, 0);
        let answer = Reply::Probed {
            shard,
            token,
            is_complete,
            access_version,
            state,
            incarnations,
            nonces,
        };
        PEERS
            .into_iter()
            .for_each(|peer| replica.handle_reply(peer, answer.clone(), now, &mut output));
        Self { replica, output, now }
    }

    fn deliver_summary(&mut self, peer: NodeId, logs: &[LogSummary]) {
        let slot = self.replica.get_map().get_config(SHARD).find_slot(NodeId(0)).unwrap();
        let (mut incarnations, mut nonces) =
            (Incarnations { config_epoch: 1, slots: [0; 4] }, [0; 4]);
        (incarnations.slots[slot], nonces[slot]) = (1, NONCE);
        let (state, mut logs, digests) = (MemberState::Intact, logs.to_vec(), Vec::new());
        logs.sort_by_key(|log| log.database);
        let summary =
            ShardSummary { incarnations, nonces, state, is_recovered: true, logs, digests };
        let page = Some(SummaryPage::Digests);
        let reply = Reply::Summary { shard: SHARD, token: NONCE, summary, page, next: None };
        self.replica.handle_reply(peer, reply, self.now, &mut self.output);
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

    /// Ticks until `output.requests[index]` exists.
    fn run_until_request(&mut self, index: usize) {
        let deadline = self.now + 60 * SECOND;
        while self.output.requests.len() <= index {
            assert!(self.now < deadline, "request {index} is not sent");
            self.run_for(TICK_INTERVAL, None);
        }
    }

    fn deliver_pieces(&mut self, index: usize, pieces: Vec<CopyPiece>, is_last: bool) {
        let request = &mut self.output.requests[index];
        request.is_open &= !is_last;
        let (node, reply) = (request.node, Reply::Copies { token: request.token, pieces, is_last });
        self.replica.handle_reply(node, reply, self.now, &mut self.output);
    }

    /// Delivers a further page of the first log of `output.requests[index]`.
    fn deliver_part(&mut self, index: usize) {
        let request = &mut self.output.requests[index];
        let piece = build_piece(&request.logs[0], request.next_page, false);
        request.next_page += 1;
        self.deliver_pieces(index, vec![piece], false);
    }

    /// Completes each copy of `output.requests[index]` with one page.
    fn deliver_small_copies(&mut self, index: usize) {
        let logs = self.output.requests[index].logs.iter();
        self.deliver_pieces(index, logs.map(|log| build_piece(log, 0, true)).collect(), true);
    }

    fn deliver_refusals(&mut self, index: usize) {
        let logs = self.output.requests[index].logs.iter();
        let pieces = logs.map(|log| CopyPiece::new_refusal(log.database)).collect();
        self.deliver_pieces(index, pieces, true);
    }

    fn count_requested_logs(&self) -> usize {
        self.output.requests.iter().map(|request| request.logs.len()).sum()
    }

    /// Returns the bytes that the peers may still send.
    fn count_open_bytes(&self) -> usize {
        self.output.requests.iter().filter(|it| it.is_open).map(|it| it.max_bytes).sum()
    }

    fn list_paces(&self) -> Vec<bool> {
        self.output.requests.iter().map(|request| request.is_paced).collect()
    }

    /// Reports the head of `log` as its host does.
    fn sync_log(&mut self, log: LogSummary) {
        let LogSummary { database, head: Head { generation, position }, .. } = log;
        let (sent_index, durable_index) = (position.index, position.index);
        let request =
            Request::Sync { database, config_epoch: 1, generation, sent_index, durable_index };
        self.replica.handle_request(
            ConnectionId(2),
            Role::Host,
            request,
            self.now,
            &mut self.output,
        );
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
    let logs: Vec<_> = (0..32 * 256).map(|number| build_summary(number, 2048)).collect();
    let mut receiver = Receiver::start(&logs, &[]);
    receiver.run_for(TICK_INTERVAL, None);
    assert_eq!(receiver.output.requests.len(), 32);
    // A turn takes 32 s, and neighbouring requests of a source are answered in either order.
    for index in (0..96).map(|step| (step % 32) ^ 2) {
        receiver.deliver_part(index);
        receiver.run_for(SECOND, None);
    }
    assert_eq!(receiver.output.requests.len(), 32);
}

#[test]
fn a_lost_request_is_repeated_while_its_source_answers_later_ones() {
    let logs: Vec<_> = (0..3).map(|number| build_summary(number, 8 * MIB)).collect();
    let mut receiver = Receiver::start(&logs, &[]);
    assert_eq!(receiver.output.requests[0].node, receiver.output.requests[2].node);
    for _ in 0..42 {
        (1..3).for_each(|index| receiver.deliver_part(index));
        receiver.run_for(SECOND / 2, None);
    }
    let [lost, _, _, repeated] = &receiver.output.requests[..] else { panic!("not four requests") };
    assert_eq!(lost.logs, repeated.logs);
}

#[test]
fn pauses_of_a_source_discard_no_part_of_its_copy() {
    let mut receiver = Receiver::start(&[build_summary(0, 300 * MIB)], &[]);
    for index in 0..5 {
        (0..2).for_each(|_| receiver.deliver_part(index));
        let source = receiver.output.requests[index].node;
        while receiver.output.requests.len() == index + 1 {
            assert!(receiver.now < 60 * SECOND, "the other peer is not asked");
            receiver.run_for(TICK_INTERVAL, Some(source));
        }
        let next = &receiver.output.requests[index + 1];
        assert!(next.node != source && next.logs[0].first_page == Some(2 * index as u32 + 2));
    }
}

#[test]
fn late_and_repeated_parts_of_two_sources_complete_one_copy() {
    let log = build_summary(0, 300 * MIB);
    let mut receiver = Receiver::start(&[log], &[]);
    receiver.deliver_part(0);
    receiver.run_for(SECOND, Some(receiver.output.requests[0].node));
    [1, 0, 0, 1, 1].into_iter().for_each(|index| receiver.deliver_part(index));
    let last = build_piece(&receiver.output.requests[0].logs[0], 4, true);
    receiver.deliver_pieces(0, vec![last], true);
    let installed = receiver.replica.get_log(log.database).unwrap();
    assert_eq!(installed.get_head(), log.head);
    let view = installed.build_view(log.database, 9);
    let patches = view.iter_patch_lists().flat_map(|(_, list)| patch::iter_patches(list));
    assert!(patches.map(|patch| patch.page_index).eq(0..5));
}

#[test]
fn a_source_whose_replies_this_node_has_yet_to_read_is_not_silent() {
    let mut receiver = Receiver::start(&[build_summary(0, MIB)], &[]);
    let source = receiver.output.requests[0].node;
    for _ in 0..1000 {
        receiver.replica.record_pending_input(|node| node == source, receiver.now);
        receiver.run_for(TICK_INTERVAL, Some(source));
    }
    assert_eq!(receiver.output.requests.len(), 1);
}

#[test]
fn a_series_of_small_copies_does_not_admit_every_large_one() {
    let logs: Vec<_> = (0..20_000).map(|number| build_summary(number, 64 * MIB)).collect();
    let mut receiver = Receiver::start(&logs, &logs);
    for index in 0..40 {
        assert!(receiver.count_open_bytes() <= MAX_OPEN_BYTES, "after request {index}");
        receiver.run_until_request(index);
        receiver.deliver_small_copies(index);
    }
}

#[test]
fn full_copies_that_a_host_starts_without_a_size_stay_within_the_credit() {
    let mut receiver = Receiver::start(&[], &[]);
    (0..4800).for_each(|number| receiver.sync_log(build_summary(number, 24 * MIB)));
    assert!((1..=MAX_OPEN_BYTES).contains(&receiver.count_open_bytes()));
}

#[test]
fn the_logs_that_exceed_the_credit_of_a_request_are_requested_again_at_once() {
    let logs: Vec<_> = (0..10).map(|number| build_summary(number, MIB)).collect();
    let mut receiver = Receiver::start(&logs, &logs);
    let sent = receiver.output.requests[0].logs.clone();
    assert_eq!(sent.len(), logs.len());
    receiver.deliver_pieces(0, vec![build_piece(&sent[0], 0, true)], true);
    assert_eq!(receiver.output.requests[1].logs, sent[1..]);
}

#[test]
fn a_log_for_which_a_host_waits_passes_all_others() {
    let logs: Vec<_> = (0..20_000).map(|number| build_summary(number, MIB)).collect();
    let mut receiver = Receiver::start(&logs, &logs);
    assert!(receiver.count_requested_logs() < logs.len() / 2);
    let last = *logs.iter().max_by_key(|log| log.database).unwrap();
    receiver.sync_log(last);
    assert_eq!(receiver.output.requests.last().unwrap().logs[0].database, last.database);
}

#[test]
fn a_large_paced_copy_does_not_block_the_catch_up_of_another_database() {
    let lagging = build_summary(1, MIB);
    let mut receiver = Receiver::start(&[build_summary(0, 140 * MIB)], &[lagging]);
    receiver.compare_log(lagging);
    receiver.run_for(SECOND * 3 / 2, None);
    assert_eq!(receiver.list_paces(), [true, false]);
}

#[test]
fn a_full_copy_for_a_recovered_replica_is_paced_until_a_host_uses_the_database() {
    let mut receiver = Receiver::start(&[], &[]);
    receiver.replica.set_repair_rate((MIB / 16).try_into().unwrap());
    let logs = [0, 1].map(|number| build_summary(number, 10 * MIB));
    logs.into_iter().for_each(|log| receiver.compare_log(log));
    receiver.run_until_request(0);
    assert_eq!(receiver.list_paces(), [true], "the copies ignore the repair rate");
    // One copy is in progress, and the other is queued.
    logs.into_iter().for_each(|log| receiver.sync_log(log));
    assert_eq!(receiver.list_paces(), [true, false, false]);
}

#[test]
fn paced_requests_stay_within_the_repair_rate() {
    let mut receiver = Receiver::start(&[], &[]);
    receiver.replica.set_repair_rate(MIB.try_into().unwrap());
    (0..10).for_each(|number| receiver.compare_log(build_summary(number, 10 * MIB)));
    receiver.run_until_request(0);
    receiver.run_for(SECOND / 2, None);
    let byte_count = receiver.count_open_bytes() as u64;
    assert!((MIB / 2..=MIB * 3 / 4).contains(&byte_count), "{byte_count}");
}

#[test]
fn a_copy_outlasts_requests_that_this_node_is_slow_to_send() {
    for delay in [SECOND / 2, SECOND, 3 * SECOND] {
        let logs = [build_summary(0, MIB)];
        let mut receiver = Receiver::start(&logs, &logs);
        let mut request_time = receiver.now;
        while receiver.now < request_time + delay {
            assert!(receiver.now < 30 * SECOND, "no request lasts {delay:?}");
            let request_count = receiver.output.requests.len();
            // The source has not received the request yet. The other peer answers earlier pings.
            receiver.run_for(TICK_INTERVAL, Some(receiver.output.requests[request_count - 1].node));
            if receiver.output.requests.len() > request_count {
                request_time = receiver.now;
            }
        }
    }
}

#[test]
fn a_log_whose_copies_do_not_fit_stays_incomplete() {
    let mut receiver = Receiver::start(&[], &[build_summary(0, MIB)]);
    receiver.output.copy_limit_bytes = Some(1);
    receiver.compare_log(build_summary(0, MIB));
    for index in 0..10 {
        receiver.run_until_request(index);
        receiver.deliver_small_copies(index);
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
            receiver.run_until_request(*index);
            let is_full = receiver.output.requests[*index].logs[0].since_index == 0;
            match is_full {
                true => receiver.deliver_small_copies(*index),
                false => receiver.deliver_refusals(*index),
            }
            is_full
        };
        indexes.filter(is_full_copy).count()
    };
    receiver.output.copy_limit_bytes = Some(1);
    assert_eq!(count_full_copies(&mut receiver, 0..40), 2);
    receiver.output.copy_limit_bytes = None;
    assert_eq!(count_full_copies(&mut receiver, 40..41), 1);
}

/// Interrupts a copy six times, and returns the longest time until it continued.
fn measure_longest_interruption(is_connection_closed: bool) -> Duration {
    let mut receiver = Receiver::start(&[build_summary(0, 300 * MIB)], &[]);
    let interrupt_copy = |index: usize| {
        receiver.deliver_part(index);
        let (node, now) = (receiver.output.requests[index].node, receiver.now);
        receiver.replica.handle_link(node, false, now, &mut receiver.output);
        if is_connection_closed {
            receiver.replica.handle_closed_connection(node, now, &mut receiver.output);
        }
        receiver.run_until_request(index + 1);
        assert_eq!(receiver.output.requests[index + 1].next_page, index as u32 + 1);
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
    receiver.run_for(SECOND, Some(receiver.output.requests[0].node));
    receiver.deliver_part(1);
    let Receiver { replica, output, now } = &mut receiver;
    let nodes = [output.requests[0].node, output.requests[1].node];
    nodes.into_iter().for_each(|node| replica.handle_link(node, false, *now, output));
    replica.handle_closed_connection(nodes[0], *now, output);
    replica.handle_link(nodes[1], true, *now, output);
    receiver.deliver_part(1);
    receiver.run_for(SECOND / 10, None);
    assert_eq!(receiver.output.requests.len(), 2);
    let [(_, byte_count)] = receiver.replica.list_partial_copies()[..] else { panic!("no copy") };
    assert_eq!(byte_count / PAGE_SIZE as u64, 3);
}

#[test]
fn a_part_counts_after_a_second_in_which_only_the_other_peer_was_connected() {
    let mut receiver = Receiver::start(&[build_summary(0, 300 * MIB)], &[]);
    receiver.deliver_part(0);
    receiver.run_for(SECOND, Some(receiver.output.requests[0].node));
    receiver.deliver_part(1);
    let Receiver { replica, output, now } = &mut receiver;
    let nodes = [output.requests[0].node, output.requests[1].node];
    nodes.into_iter().for_each(|node| replica.handle_link(node, false, *now, output));
    replica.handle_closed_connection(nodes[0], *now, output);
    replica.handle_link(nodes[0], true, *now, output);
    receiver.run_for(SECOND, Some(nodes[1]));
    receiver.replica.handle_link(nodes[1], true, receiver.now, &mut receiver.output);
    receiver.deliver_part(1);
    receiver.run_for(SECOND / 10, None);
    // A source keeps no state, so a copy continues by a request for the next page.
    let first_pages = receiver.output.requests.iter().map(|it| it.logs[0].first_page);
    assert_eq!(first_pages.collect::<Vec<_>>(), [None, Some(1), Some(2), Some(3)]);
    let [(_, byte_count)] = receiver.replica.list_partial_copies()[..] else { panic!("no copy") };
    assert_eq!(byte_count / PAGE_SIZE as u64, 3);
}

#[test]
fn a_log_stays_incomplete_until_each_peer_has_answered_that_it_has_nothing() {
    for stalled_peers in [&PEERS[..], &PEERS[..1], &PEERS[1..]] {
        let mut receiver = Receiver::start(&[], &[build_summary(0, MIB)]);
        receiver.compare_log(build_summary(0, MIB));
        for index in 0..12 {
            receiver.run_until_request(index);
            if !stalled_peers.contains(&receiver.output.requests[index].node) {
                receiver.deliver_refusals(index);
            }
            assert_ne!(receiver.replica.list_incomplete_shards(), [], "after copy {index}");
        }
        let is_complete = (12..14).any(|index| {
            receiver.run_until_request(index);
            receiver.deliver_refusals(index);
            receiver.replica.list_incomplete_shards().is_empty()
        });
        assert!(is_complete, "{stalled_peers:?}");
    }
}

#[test]
fn no_request_for_a_summary_is_repeated_while_large_pages_arrive() {
    let logs: Vec<_> = (0..200).map(|number| build_summary(number, MIB)).collect();
    let mut receiver = Receiver::start_announced(&[], BasePages::default());
    receiver.run_for(TICK_INTERVAL, None);
    receiver.output.announcement_count = 0;
    for _ in 0..20 {
        receiver.deliver_summary(PEERS[0], &logs);
        receiver.run_for(SECOND, None);
    }
    assert_eq!(receiver.output.announcement_count, 0);
    receiver.run_for(2 * SECOND, None);
    assert!(receiver.output.announcement_count > 0, "a lost request is never repeated");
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
