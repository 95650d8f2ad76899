//! The open requests for copies, the credit of each source, and its progress.
//!
//! A large copy may take long to start, so a peer that owes one is also asked for its map version.
//! That reply passes through the commit loops of both nodes, and shows whether the peer works. The
//! timeouts follow the round trips of these pings, and omit the time in which the peer's replies
//! wait for this node to read them.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{DatabaseId, MAX_COPY_BYTES, NodeId, RoundTrip};

/// The interval at which a peer that owes a copy and sends nothing is asked for a reply.
pub(super) const PING_INTERVAL: Duration = Duration::from_millis(100);

/// The window of one source and lane, in requests of the largest size and in those of any size.
const WINDOW_REQUEST_COUNT: u64 = 4;
const MAX_REQUEST_COUNT: u32 = 16;
/// A request is assumed lost once its source has delivered no part of any copy for this many of its
/// timeouts. The number doubles with each failure.
const LOSS_TIMEOUT_COUNT: u32 = 4;
/// What a paced request may wait in addition. A source divides the repair rate among its receivers, and
/// at the lowest rate, 1 MiB/s, this is the time of 16 replies.
const PACING_DELAY: Duration = Duration::from_secs(4);
/// How long a request may receive no part from a source that answers later ones.
const PART_TIMEOUT: Duration = Duration::from_secs(20);
/// A source that has lost its copies to a faster one is the last choice for this long, which bounds how
/// often a copy is requested twice.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(5);

/// Each lane has a window of its own, so no copy waits for the credit of a slower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Lane {
    Awaited,
    /// It has one request open while its source owes awaited copies.
    Background,
    /// Full copies at the repair rate.
    Paced,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct OpenRequest {
    pub node: NodeId,
    pub lane: Lane,
    pub ids: Vec<DatabaseId>,
    pub max_bytes: u64,
    pub received_bytes: u64,
    pub answered_count: u64,
    /// The highest of its logs.
    pub failure_count: u32,
    pub last_part: Duration,
    /// The newest token of this node when the request was sent, or last received a part.
    last_part_token: u64,
    /// When the source was first found to have answered a request with a newer token than that.
    overtaken_since: Option<Duration>,
}

impl OpenRequest {
    pub fn new(
        (node, lane): (NodeId, Lane),
        ids: Vec<DatabaseId>,
        max_bytes: u64,
        failure_count: u32,
        last_part_token: u64,
        last_part: Duration,
    ) -> Self {
        Self {
            node,
            lane,
            ids,
            max_bytes,
            received_bytes: 0,
            answered_count: 0,
            failure_count,
            last_part,
            last_part_token,
            overtaken_since: None,
        }
    }
}

/// The open requests of one source and lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Window {
    request_count: u32,
    owed_bytes: u64,
    /// The highest token of which a part has arrived, while requests are open.
    newest_token: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Source {
    /// The time of the first ping since its last reply.
    unanswered_since: Option<Duration>,
    next_ping: Duration,
    round_trip: RoundTrip,
    /// When it last delivered a part of any copy, and last had input that this node had not read.
    last_part: Duration,
    last_pending_input: Duration,
    avoidance_end: Duration,
    /// By [`Lane`].
    windows: [Window; 3],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct CopySources {
    sources: BTreeMap<NodeId, Source>,
    requests: BTreeMap<u64, OpenRequest>,
    /// The most bytes of one request.
    request_bytes: u64,
}

impl Default for CopySources {
    fn default() -> Self {
        let request_bytes = MAX_COPY_BYTES as u64;
        Self { sources: BTreeMap::new(), requests: BTreeMap::new(), request_bytes }
    }
}

impl CopySources {
    pub fn get_request_bytes(&self) -> u64 {
        self.request_bytes
    }

    pub fn set_request_bytes(&mut self, byte_count: u64) {
        self.request_bytes = byte_count.clamp(1, MAX_COPY_BYTES as u64);
    }

    /// Returns whether `node` may be sent another request in `lane`.
    pub fn has_credit(&self, node: NodeId, lane: Lane) -> bool {
        let Some(Source { windows, .. }) = self.sources.get(&node) else { return true };
        let yields = lane == Lane::Background && windows[Lane::Awaited as usize].request_count > 0;
        let Window { request_count, owed_bytes, .. } = windows[lane as usize];
        request_count < if yields { 1 } else { MAX_REQUEST_COUNT }
            && owed_bytes < WINDOW_REQUEST_COUNT * self.request_bytes
    }

    pub fn count_owed_bytes(&self, node: NodeId) -> u64 {
        let windows = self.sources.get(&node).into_iter().flat_map(|source| source.windows);
        windows.map(|window| window.owed_bytes).sum()
    }

    pub fn add_request(&mut self, token: u64, request: OpenRequest) {
        let window =
            &mut self.sources.entry(request.node).or_default().windows[request.lane as usize];
        window.request_count += 1;
        window.owed_bytes += request.max_bytes;
        self.requests.insert(token, request);
    }

    pub fn remove_request(&mut self, token: u64) -> OpenRequest {
        let request = self.requests.remove(&token).expect("the request is open");
        let source = self.sources.get_mut(&request.node).expect("it has a request");
        let window = &mut source.windows[request.lane as usize];
        window.request_count -= 1;
        window.owed_bytes -= request.max_bytes;
        if window.request_count == 0 {
            *window = Window::default();
        }
        // An entry without information would be another state for the model check.
        if *source == Source::default() {
            self.sources.remove(&request.node);
        }
        request
    }

    pub fn find_request(&self, token: u64) -> Option<&OpenRequest> {
        self.requests.get(&token)
    }

    pub fn find_request_mut(&mut self, token: u64) -> Option<&mut OpenRequest> {
        self.requests.get_mut(&token)
    }

    pub fn list_tokens(&self) -> Vec<u64> {
        self.requests.keys().copied().collect()
    }

    /// Returns whether the request `token` should have had a reply by now, if its source works.
    pub fn update_loss_timer(&mut self, token: u64, now: Duration) -> bool {
        let request = self.requests.get_mut(&token).expect("the request is open");
        let source = &self.sources[&request.node];
        // A source serves its requests in turn, and a turn on a slow link can take any time.
        if source.windows[request.lane as usize].newest_token > request.last_part_token {
            request.overtaken_since.get_or_insert(now);
        }
        let pacing_delay = if request.lane == Lane::Paced { PACING_DELAY } else { Duration::ZERO };
        let timeout_count = LOSS_TIMEOUT_COUNT << request.failure_count.min(4);
        let loss_timeout = pacing_delay + timeout_count * source.round_trip.get_timeout();
        request.overtaken_since.is_some_and(|time| now >= time + PART_TIMEOUT)
            || now
                >= request.last_part.max(source.last_part).max(source.last_pending_input)
                    + loss_timeout
    }

    /// Returns since when `request` and all others of its source have received nothing.
    pub fn get_wait_start(&self, request: &OpenRequest) -> Duration {
        request.last_part.max(self.sources[&request.node].last_part)
    }

    pub fn avoid_source(&mut self, node: NodeId, now: Duration) {
        self.sources.entry(node).or_default().avoidance_end = now + AVOIDANCE_DURATION;
    }

    pub fn is_avoided(&self, node: NodeId, now: Duration) -> bool {
        self.sources.get(&node).is_some_and(|source| now < source.avoidance_end)
    }

    /// Forgets the pings to `node`, whose link is up again.
    pub fn record_connection(&mut self, node: NodeId) {
        self.sources.entry(node).and_modify(|source| source.unanswered_since = None);
    }

    pub fn record_reply(&mut self, node: NodeId, now: Duration) {
        if let Some(source) = self.sources.get_mut(&node)
            && let Some(ping_time) = source.unanswered_since.take()
        {
            source.round_trip.add_sample(now.saturating_sub(ping_time));
        }
    }

    /// Records that `node` has sent something which this node has not read yet.
    pub fn record_pending_input(&mut self, node: NodeId, now: Duration) {
        self.record_reply(node, now);
        self.sources.entry(node).and_modify(|source| source.last_pending_input = now);
    }

    /// Records a reply of `node` to the request `token`. `last_token` is the newest of this node.
    pub fn record_part(&mut self, node: NodeId, token: u64, last_token: u64, now: Duration) {
        let Some(source) = self.sources.get_mut(&node) else { return };
        source.last_part = now;
        if let Some(request) = self.requests.get_mut(&token).filter(|it| it.node == node) {
            (request.last_part, request.last_part_token) = (now, last_token);
            request.overtaken_since = None;
            let newest_token = &mut source.windows[request.lane as usize].newest_token;
            *newest_token = token.max(*newest_token);
        }
    }

    /// Returns whether to ping `node`, which has sent nothing for a copy since `waiting_since`.
    pub fn take_ping(&mut self, node: NodeId, waiting_since: Duration, now: Duration) -> bool {
        if now < waiting_since + PING_INTERVAL {
            return false;
        }
        let source = self.sources.entry(node).or_default();
        let is_due = now >= source.next_ping;
        if is_due {
            source.next_ping = now + PING_INTERVAL;
            source.unanswered_since.get_or_insert(now);
        }
        is_due
    }

    /// Returns the time after which a reply of `node` is overdue.
    pub fn get_timeout(&self, node: NodeId) -> Duration {
        self.sources.get(&node).map(|source| source.round_trip).unwrap_or_default().get_timeout()
    }

    /// Returns when the oldest unanswered ping was sent to `node`.
    pub fn get_ping_time(&self, node: NodeId) -> Option<Duration> {
        self.sources.get(&node)?.unanswered_since
    }

    pub fn is_silent(&self, node: NodeId, now: Duration) -> bool {
        self.get_ping_time(node).is_some_and(|time| now >= time + self.get_timeout(node))
    }

    /// Lists the peers that have an open request.
    pub fn list_owing(&self) -> Vec<NodeId> {
        self.sources.keys().copied().filter(|node| self.count_owed_bytes(*node) > 0).collect()
    }
}
