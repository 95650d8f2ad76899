//! Page reads of one client against three nodes behind a link of 1 Gbit/s, in simulated time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagegate_protocol::{
    ClusterMap, Incarnations, LogState, NodeId, NodeInfo, PAGE_SIZE, PageSelection, Position,
    Record, RecordKind, Reply, Request, SessionId,
};
use pagegate_replication::client::{
    Client, ClientOptions, ClientOutput, Event, OpenMode, OpenRequest, ReadPriority, ReadRequest,
};

const LINK_BYTES_PER_MS: usize = 125_000;
const LATENCY_MS: u64 = 25;
const READ_PAGE_COUNT: usize = 60;
const READ_BYTES: usize = READ_PAGE_COUNT * PAGE_SIZE;
const HOT_READ_BYTES: usize = 128 * PAGE_SIZE;
const WINDOW_BYTES: usize = 32 << 20;

/// Nodes that answer every request in order. Only the replies to reads use the link's bandwidth.
#[derive(Default)]
struct Network {
    now_ms: u64,
    /// The times at which each node answers no read.
    stalls_ms: [Range<u64>; 3],
    votes: VecDeque<(NodeId, Reply)>,
    /// For each node: when the reply is ready, the reply, and its remaining bytes.
    reads: [VecDeque<(u64, Reply, usize)>; 3],
    read_count: usize,
    hot_read_count: usize,
    opened_count: usize,
    /// The unanswered requests for a confirmation, as node, nonce and token.
    confirm_requests: Vec<(NodeId, u64, u64)>,
    confirmed_tokens: Vec<u64>,
    /// The token and the time of each completed read.
    completions_ms: Vec<(u64, u64)>,
}

/// Returns the only record of each database.
fn build_record() -> Record {
    Record::seal(
        Default::default(),
        Position::default(),
        RecordKind::Batch,
        1,
        5 << 20,
        Bytes::new(),
    )
}

impl ClientOutput for Network {
    fn send(&mut self, nodes: &[NodeId], request: &Request) {
        let incarnations = Incarnations { config_epoch: 1, slots: [1; 4] };
        for &node in nodes {
            let reply = match request {
                Request::Prepare { generation, .. } => {
                    let mut state = Box::<LogState>::default();
                    state.apply(&build_record());
                    Reply::Promise {
                        nonce: generation.nonce,
                        is_promised: true,
                        ends_with_chunk: false,
                        loss_marker: 0,
                        state,
                        incarnations,
                    }
                }
                Request::Append { record, .. } => Reply::Ack {
                    nonce: record.generation.nonce,
                    head: record.get_position(),
                    incarnations,
                },
                Request::Read { generation, token, selection, .. } => {
                    let is_hot = *selection == PageSelection::Hot;
                    *(if is_hot { &mut self.hot_read_count } else { &mut self.read_count }) += 1;
                    let byte_count = if is_hot { HOT_READ_BYTES } else { READ_BYTES };
                    let reply =
                        Reply::Pages { nonce: generation.nonce, token: *token, pages: Vec::new() };
                    self.reads[node.0 as usize].push_back((
                        self.now_ms + LATENCY_MS,
                        reply,
                        byte_count,
                    ));
                    continue;
                }
                Request::GetCredit { sequence } => Reply::Credit { sequence: *sequence, share: 32 },
                Request::Confirm { generation, token, .. } => {
                    self.confirm_requests.push((node, generation.nonce, *token));
                    continue;
                }
                _ => continue,
            };
            self.votes.push_back((node, reply));
        }
    }

    fn emit(&mut self, _session: SessionId, event: Event) {
        match event {
            Event::Opened(_) => self.opened_count += 1,
            Event::Pages { token, .. } => self.completions_ms.push((token, self.now_ms)),
            Event::Confirmed { token } => self.confirmed_tokens.push(token),
            event => panic!("unexpected {event:?}"),
        }
    }
}

struct Host {
    client: Client,
    network: Network,
    /// The time of each read, by token.
    starts_ms: Vec<u64>,
}

fn get_session(index: u64) -> SessionId {
    SessionId::from_nonce((index + 1) << 12)
}

impl Host {
    /// Begins the opens of `session_count` databases.
    fn start(session_count: u64, has_cached_pages: bool) -> Self {
        let build_node =
            |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
        let map = Arc::new(ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap());
        let options = ClientOptions { read_window_bytes: WINDOW_BYTES, ..ClientOptions::default() };
        let (client, network) = (Client::new(map, options), Network::default());
        let mut host = Self { client, network, starts_ms: vec![0] };
        for index in 0..session_count {
            let request = OpenRequest {
                name: format!("room/{index}").parse().unwrap(),
                mode: OpenMode::Existing,
                epoch: None,
                counter_hint: 1,
                cached_head_hash: has_cached_pages.then_some(build_record().hash),
                copy: None,
                is_unconditional: false,
                restore_number: 0,
            };
            host.client.open(get_session(index), request, Duration::ZERO, &mut host.network);
        }
        host.run_millisecond();
        host
    }

    fn start_read(&mut self, session_index: u64, priority: ReadPriority) {
        let (token, now) =
            (self.starts_ms.len() as u64, Duration::from_millis(self.network.now_ms));
        self.starts_ms.push(self.network.now_ms);
        let request = ReadRequest {
            page_indexes: vec![0; READ_PAGE_COUNT],
            min_flushed: 0,
            priority,
            timeout: None,
        };
        self.client.fetch_pages(get_session(session_index), token, request, now, &mut self.network);
    }

    fn run_millisecond(&mut self) {
        let Self { client, network, .. } = self;
        network.now_ms += 1;
        let (now_ms, now) = (network.now_ms, Duration::from_millis(network.now_ms));
        while let Some((node, reply)) = network.votes.pop_front() {
            client.handle_reply(node, reply, now, network);
        }
        let is_sending = |node: &usize| {
            !network.stalls_ms[*node].contains(&now_ms)
                && network.reads[*node].front().is_some_and(|read| read.0 <= now_ms)
        };
        let sending: Vec<_> = (0..3).filter(is_sending).collect();
        for &node in &sending {
            let remaining_bytes = &mut network.reads[node][0].2;
            *remaining_bytes = remaining_bytes.saturating_sub(LINK_BYTES_PER_MS / sending.len());
            if let Some((_, reply, _)) = network.reads[node].pop_front_if(|read| read.2 == 0) {
                client.handle_reply(NodeId(node as u32), reply, now, network);
            }
        }
        if now_ms % 50 == 0 {
            client.tick(now, network);
        }
    }

    /// Reads at half of the link's rate until `end_ms`, then waits for all reads.
    fn run_misses(&mut self, end_ms: u64) {
        while self.network.now_ms < end_ms {
            if self.network.now_ms.is_multiple_of(4) {
                self.start_read(self.network.now_ms / 4 % 100, ReadPriority::Miss);
            }
            self.run_millisecond();
        }
        self.run_until_complete();
    }

    fn run_until_complete(&mut self) {
        while self.network.completions_ms.len() < self.starts_ms.len() - 1 {
            self.run_millisecond();
        }
    }

    fn get_max_latency_ms(&self, starts_ms: Range<u64>) -> u64 {
        let reads = self.network.completions_ms.iter();
        let reads = reads.map(|(token, end_ms)| (self.starts_ms[*token as usize], *end_ms));
        let selected = reads.filter(|(start_ms, _)| starts_ms.contains(start_ms));
        let latency_ms = selected.map(|(start_ms, end_ms)| end_ms - start_ms).max().unwrap();
        println!("the reads of {starts_ms:?} ms took at most {latency_ms} ms");
        latency_ms
    }

    fn count_repeated_reads(&self) -> usize {
        let repeated_count = self.network.read_count - self.network.completions_ms.len();
        println!("{repeated_count} of {} reads were repeats", self.network.read_count);
        repeated_count
    }
}

#[test]
fn the_earlier_load_is_served_again_after_a_stall_of_every_node() {
    let mut host = Host::start(100, true);
    host.network.stalls_ms = [2000..7000, 2000..7000, 2000..7000];
    host.run_misses(22_000);
    // The queue of 5 s drains with the link's other half.
    assert!(host.get_max_latency_ms(14_000..22_000) < 2 * LATENCY_MS);
    assert!(host.count_repeated_reads() * READ_BYTES <= 3 * WINDOW_BYTES);
}

#[test]
fn one_node_that_answers_no_read_delays_none_by_half_a_second() {
    let mut host = Host::start(100, true);
    host.network.stalls_ms[1] = 2000..12_000;
    host.run_misses(15_000);
    assert!(host.get_max_latency_ms(0..15_000) < 500);
    assert!(host.count_repeated_reads() <= 20);
}

#[test]
fn an_open_whose_hot_read_is_lost_does_not_wait_for_its_attempt_timeout() {
    let mut host = Host::start(1, false);
    host.network.stalls_ms = [0..u64::MAX, 0..u64::MAX, 0..u64::MAX];
    while host.network.opened_count == 0 {
        host.run_millisecond();
    }
    assert_eq!(host.network.hot_read_count, 1);
    assert!((250..500).contains(&host.network.now_ms), "{} ms", host.network.now_ms);
}

#[test]
fn a_mass_open_sends_each_read_once() {
    let mut host = Host::start(2000, false);
    while host.network.opened_count < 2000 {
        host.run_millisecond();
    }
    // An open waits for hot pages until its attempt's timeout, and then does not ask for them.
    assert!(host.network.now_ms <= 3100);
    assert!(
        host.network.hot_read_count * HOT_READ_BYTES <= 3100 * LINK_BYTES_PER_MS + WINDOW_BYTES
    );
    (0..2000).for_each(|index| host.start_read(index, ReadPriority::Miss));
    host.run_until_complete();
    assert_eq!(host.count_repeated_reads(), 0);
}

#[test]
fn a_miss_goes_before_the_prefetches_that_wait() {
    let mut host = Host::start(100, true);
    (0..2000).for_each(|index| host.start_read(index % 100, ReadPriority::Prefetch));
    (0..500).for_each(|_| host.run_millisecond());
    host.start_read(0, ReadPriority::Miss);
    host.run_until_complete();
    assert!(host.get_max_latency_ms(500..600) < 3 * LATENCY_MS);
    assert_eq!(host.count_repeated_reads(), 0);
}

#[test]
fn a_read_that_waits_for_earlier_ones_beyond_the_timeout_succeeds() {
    let mut host = Host::start(100, true);
    (0..18_000).for_each(|index| host.start_read(index % 100, ReadPriority::Miss));
    host.run_until_complete();
    let timeout_ms = ClientOptions::default().durability_timeout.as_millis() as u64;
    assert!(host.get_max_latency_ms(0..2) > timeout_ms);
}

#[test]
fn confirmations_in_a_stall_share_requests_that_were_sent_after_their_calls() {
    let mut host = Host::start(1, true);
    for token in 1..=5000 {
        let now = Duration::from_millis(host.network.now_ms);
        host.client.confirm_ownership(get_session(0), token, now, &mut host.network);
        host.run_millisecond();
    }
    assert!(host.network.confirm_requests.len() <= 3 * 21);
    for expected_count in [1, 5000] {
        for (node, nonce, token) in std::mem::take(&mut host.network.confirm_requests) {
            let incarnations = Incarnations { config_epoch: 1, slots: [1; 4] };
            host.network.votes.push_back((node, Reply::Confirmed { nonce, token, incarnations }));
        }
        host.run_millisecond();
        assert!(host.network.confirmed_tokens.iter().copied().eq(1..=expected_count));
    }
}
