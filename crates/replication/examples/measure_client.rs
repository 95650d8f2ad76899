//! Measures the client's time for each commit, without threads, sockets or TLS: 1,000 databases,
//! 150 commits in each frame, and three nodes that acknowledge 50 frames later.
//!
//! `cargo run --release -p pagegate-replication --example measure_client`

use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::patch::{self, ZERO_PAGE};
use pagegate_protocol::{
    ClusterMap, Incarnations, NodeId, NodeInfo, Position, Reply, Request, SessionId, codec, compact,
};
use pagegate_replication::client::{
    Client, ClientOptions, ClientOutput, Event, OpenMode, OpenRequest, PREFETCH_COUNT,
};

const SESSION_COUNT: u64 = 1000;
const FRAME_COMMIT_COUNT: usize = 150;
const FRAMES_IN_FLIGHT: usize = 50;
const FRAME_INTERVAL: Duration = Duration::from_micros(500);
const FRAME_COUNT: u32 = 10_000;
const INCARNATIONS: Incarnations = Incarnations { config_epoch: 1, slots: [1, 1, 1, 0] };

#[derive(Default)]
struct Output {
    encoded: Vec<u8>,
    frames: [Vec<u8>; 3],
    appended: Vec<(u64, Position)>,
    prepared_nonces: Vec<u64>,
    credit_sequence: u64,
    progress_count: usize,
}

impl ClientOutput for Output {
    fn send(&mut self, nodes: &[NodeId], request: &Request) {
        self.encoded.clear();
        compact::encode_compact(request, &mut self.encoded);
        nodes.iter().for_each(|node| self.frames[node.0 as usize].extend(&self.encoded));
        match request {
            Request::Append { record, .. } => {
                self.appended.push((record.generation.nonce, record.get_position()))
            }
            Request::Prepare { generation, .. } => self.prepared_nonces.push(generation.nonce),
            Request::GetCredit { sequence } => self.credit_sequence = *sequence,
            _ => {}
        }
    }

    fn emit(&mut self, _session: SessionId, event: Event) {
        self.progress_count += usize::from(matches!(event, Event::Progress { .. }));
    }
}

fn encode_acks(output: &mut Output) -> Vec<u8> {
    let mut frame = Vec::new();
    for (nonce, head) in output.appended.drain(..) {
        codec::encode_into(&Reply::Ack { nonce, head, incarnations: INCARNATIONS }, &mut frame);
    }
    codec::encode_into(&Reply::Credit { sequence: output.credit_sequence, share: 32 }, &mut frame);
    frame
}

fn deliver_acks(client: &mut Client, frame: &[u8], now: Duration, output: &mut Output) {
    for node in (0..3).map(NodeId) {
        let mut input = frame;
        while client.handle_encoded_acks(node, &mut input, now, output) {}
        client.handle_reply(node, codec::decode_next(&mut input).unwrap(), now, output);
    }
}

fn get_session(index: u64) -> SessionId {
    SessionId::from_nonce((index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn open_sessions(output: &mut Output) -> Client {
    let build_node = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let map = Arc::new(ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap());
    let mut client = Client::new(map, ClientOptions::default());
    for index in 0..SESSION_COUNT {
        let (name, mode) = (format!("room/{index}").parse().unwrap(), OpenMode::ExistingOrCreate);
        let request = OpenRequest {
            name,
            mode,
            epoch: None,
            counter_hint: 1,
            cached_head_hash: None,
            copy: None,
            is_unconditional: false,
            restore_number: 0,
        };
        client.open(get_session(index), request, Duration::ZERO, output);
        for (node, nonce) in std::mem::take(&mut output.prepared_nonces).into_iter().enumerate() {
            let (state, incarnations) = (Box::default(), INCARNATIONS);
            let promise = Reply::Promise {
                nonce,
                is_promised: true,
                ends_with_chunk: false,
                loss_marker: 0,
                state,
                incarnations,
            };
            client.handle_reply(NodeId(node as u32), promise, Duration::ZERO, output);
        }
    }
    deliver_acks(&mut client, &encode_acks(output), Duration::ZERO, output);
    client
}

fn main() {
    let mut output = Output::default();
    let mut client = open_sessions(&mut output);
    let (mut page, mut patches) = (ZERO_PAGE, Vec::new());
    page[100..160].fill(1);
    patch::encode_difference(7, Some(&ZERO_PAGE), &page, &mut patches);
    let (mut random, mut ack_frames) = (1_u64, VecDeque::new());
    let (mut send_times, mut ack_times) = (Vec::new(), Vec::new());
    for frame_index in 0..FRAME_COUNT {
        let now = FRAME_INTERVAL * frame_index;
        let sessions: [_; FRAME_COMMIT_COUNT] = std::array::from_fn(|_| {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            get_session((random >> 33) % SESSION_COUNT)
        });
        let start = Instant::now();
        for group in sessions.chunks(PREFETCH_COUNT) {
            client.prefetch_sessions(group.iter().copied());
            group.iter().for_each(|id| client.commit(*id, &patches, 1 << 20, now));
        }
        client.flush(now, &mut output);
        send_times.push(start.elapsed());
        black_box(&mut output.frames).iter_mut().for_each(Vec::clear);
        ack_frames.push_back(encode_acks(&mut output));
        if ack_frames.len() > FRAMES_IN_FLIGHT {
            let (frame, start) = (ack_frames.pop_front().unwrap(), Instant::now());
            deliver_acks(&mut client, &frame, now, &mut output);
            ack_times.push(start.elapsed());
        }
    }
    assert!(output.progress_count > FRAME_COUNT as usize * FRAME_COMMIT_COUNT / 2);
    // The median frame excludes those in which the thread was preempted.
    let [send_ns, ack_ns] = [send_times, ack_times].map(|mut times| {
        times.sort();
        times[times.len() / 2].as_nanos() / FRAME_COMMIT_COUNT as u128
    });
    println!(
        "for each commit: {send_ns} ns to seal and encode, {ack_ns} ns for three acknowledgements"
    );
}
