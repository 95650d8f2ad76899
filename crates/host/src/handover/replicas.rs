//! What the prefetches of a host know of the nodes' replies, and the bound on their polls.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{MAX_CHANGE_BYTES, NodeId, PAGE_SIZE};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// The expected size of the replies to all polls in flight.
const MAX_POLL_BYTES: usize = 4 * MAX_CHANGE_BYTES;
/// Silence is counted in steps, so that a pause of this host, in which replies queue unread, adds one.
const SILENCE_STEP: Duration = Duration::from_millis(100);
/// For this long after a timeout, polls prefer the other replicas.
const SILENCE_PERIOD: Duration = Duration::from_secs(5);
/// A download leaves a replica whose latency exceeds another's by this factor and this margin. Each
/// change of the replica risks a request to one that lags.
const SLOW_LATENCY_FACTOR: u32 = 3;
const SLOW_LATENCY_MARGIN: Duration = Duration::from_millis(50);
/// After this time a node's latency is unknown again, so that it gets another request.
const LATENCY_LIFETIME: Duration = Duration::from_secs(10);

pub(super) struct ReplicaTraffic {
    nodes: Mutex<FxHashMap<NodeId, NodeActivity>>,
    poll_bytes: Semaphore,
}

#[derive(Default)]
struct NodeActivity {
    reply_time: Option<Instant>,
    timeout_time: Option<Instant>,
    /// Each request whose reply is awaited holds a clone.
    request_marker: Arc<()>,
    /// When the latest request for pages ended, and its latency.
    latency: Option<(Instant, Duration)>,
}

impl NodeActivity {
    fn is_silent(&self) -> bool {
        self.timeout_time.is_some_and(|time| time.elapsed() < SILENCE_PERIOD)
    }

    /// Returns whether the node has just replied, or owes no reply.
    fn is_responsive(&self) -> bool {
        let is_idle = Arc::strong_count(&self.request_marker) == 1 && !self.is_silent();
        is_idle || self.reply_time.is_some_and(|time| time.elapsed() < SILENCE_STEP)
    }
}

impl Default for ReplicaTraffic {
    fn default() -> Self {
        Self { nodes: Mutex::default(), poll_bytes: Semaphore::new(MAX_POLL_BYTES) }
    }
}

impl ReplicaTraffic {
    /// Waits until a poll whose reply is expected to have `expected_bytes` may be sent.
    pub async fn admit_poll(&self, expected_bytes: usize) -> SemaphorePermit<'_> {
        let byte_count = expected_bytes.clamp(PAGE_SIZE, MAX_CHANGE_BYTES);
        self.poll_bytes.acquire_many(byte_count as u32).await.expect("it is never closed")
    }

    /// Counts a request to `node` as unanswered until the result is dropped.
    pub fn track_request(&self, node: NodeId) -> Arc<()> {
        self.nodes.lock().entry(node).or_default().request_marker.clone()
    }

    pub fn record_reply(&self, node: NodeId) {
        let mut nodes = self.nodes.lock();
        let activity = nodes.entry(node).or_default();
        (activity.reply_time, activity.timeout_time) = (Some(Instant::now()), None);
    }

    pub fn record_latency(&self, node: NodeId, latency: Duration) {
        self.nodes.lock().entry(node).or_default().latency = Some((Instant::now(), latency));
    }

    /// Returns the index in `members` of a node that sends pages much faster than `node`, or may.
    pub fn find_faster_replica(&self, node: NodeId, members: &[NodeId]) -> Option<usize> {
        let nodes = self.nodes.lock();
        let get_latency = |node: &NodeId| {
            let latency = nodes.get(node).and_then(|activity| activity.latency);
            latency.filter(|it| it.0.elapsed() < LATENCY_LIFETIME).map_or(Duration::ZERO, |it| it.1)
        };
        let limit = get_latency(&node).saturating_sub(SLOW_LATENCY_MARGIN) / SLOW_LATENCY_FACTOR;
        let candidates = (0..members.len()).filter(|index| {
            let has_timed_out =
                nodes.get(&members[*index]).is_some_and(|it| it.timeout_time.is_some());
            !has_timed_out && get_latency(&members[*index]) < limit
        });
        candidates.min_by_key(|index| get_latency(&members[*index]))
    }

    pub fn record_timeout(&self, node: NodeId) {
        self.nodes.lock().entry(node).or_default().timeout_time = Some(Instant::now());
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.nodes.lock().get(&node).is_some_and(NodeActivity::is_silent)
    }

    /// Returns whether a node of `members` other than `node` is responsive. If none is, the cause may
    /// be this host's link, to which a repeated request adds another reply.
    pub fn has_responsive_replica(&self, node: NodeId, members: &[NodeId]) -> bool {
        let nodes = self.nodes.lock();
        let mut others = members.iter().filter(|member| **member != node);
        others.any(|member| nodes.get(member).is_none_or(NodeActivity::is_responsive))
    }

    /// Returns the time of the latest reply of `node`, or of any node, but at least `start_time`.
    pub fn get_reply_time(&self, node: Option<NodeId>, start_time: Instant) -> Instant {
        let nodes = self.nodes.lock();
        let selected = nodes.iter().filter(|(id, _)| node.is_none_or(|node| node == **id));
        selected.filter_map(|(_, activity)| activity.reply_time).fold(start_time, Instant::max)
    }

    /// Resolves once `node`, or every node, has sent no reply for `duration` since `start_time`.
    /// Only the steps count at whose end `is_step_counted` returns true.
    pub async fn wait_for_silence(
        &self,
        node: Option<NodeId>,
        start_time: Instant,
        duration: Duration,
        is_step_counted: impl Fn() -> bool,
    ) {
        let mut reply_time = self.get_reply_time(node, start_time);
        let mut silent_duration = reply_time.elapsed();
        while silent_duration < duration {
            let step = SILENCE_STEP.min(duration - silent_duration);
            tokio::time::sleep(step).await;
            let previous_time =
                std::mem::replace(&mut reply_time, self.get_reply_time(node, start_time));
            if reply_time != previous_time {
                silent_duration = Duration::ZERO;
            } else if is_step_counted() {
                silent_duration += step;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    #[tokio::test]
    async fn pause_of_the_host_is_no_silence_of_a_node() {
        let (traffic, duration) = (ReplicaTraffic::default(), 10 * SILENCE_STEP);
        // A start in the future counts no time before the first poll.
        let start_time = Instant::now() + duration;
        let mut silence =
            std::pin::pin!(traffic.wait_for_silence(None, start_time, duration, || true));
        let mut context = Context::from_waker(Waker::noop());
        assert!(silence.as_mut().poll(&mut context).is_pending());
        tokio::time::sleep(2 * duration + SILENCE_STEP).await;
        assert!(silence.as_mut().poll(&mut context).is_pending());
        silence.await;
    }
}
