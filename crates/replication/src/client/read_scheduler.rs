//! Decides when the page reads of all sessions are sent, so that no retry adds load to what is slow.
//!
//! Invariants:
//! 1. A read is sent only while fewer than `ClientOptions::read_window_bytes` are in flight, and
//!    only if no read of a higher priority waits.
//! 2. A read is sent again only after its node refused it, lost it, or stopped answering all reads.
//! 3. A node that stopped answering gets one read at a time, with a backoff, until it answers any.
//!    So a stall of every node leaves each with at most one window of obsolete reads.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;
use std::time::Duration;

use pagegate_protocol::{NodeId, PAGE_SIZE};

use super::{ClientOutput, ReadPriority};
use crate::instrumentation::count_branch;

/// How long a node may answer none of its reads, if reads usually take less than half of that.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);
/// The same for a node that does not acknowledge records either.
const UNRESPONSIVE_STALL_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A read is lost if its node has answered one that was sent this many stall timeouts later.
const LOSS_TIMEOUT_FACTOR: u32 = 4;
/// Prefetches are sent while less than this fraction of the window is in flight, because a miss
/// queues behind them on its connection.
const PREFETCH_WINDOW_DIVISOR: usize = 8;
/// The least charge of a read, which bounds their number too.
const MIN_CHARGED_PAGE_COUNT: usize = 2;

/// One read of one attempt of an open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ReadId {
    pub nonce: u64,
    pub token: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct SentRead {
    priority: ReadPriority,
    charge_bytes: usize,
    send_time: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Stall {
    since: Duration,
    probe_interval: Duration,
    next_probe: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct NodeReads {
    sent: BTreeMap<ReadId, SentRead>,
    in_flight_bytes: usize,
    /// The later of its last reply and the send of its oldest read.
    last_progress: Duration,
    /// When the newest read that it has answered was sent.
    answered_send_time: Duration,
    stall: Option<Stall>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ReadScheduler {
    /// By priority. An entry whose read has ended is skipped by its session.
    queues: [VecDeque<ReadId>; 3],
    /// The nodes that have reads in flight or are stalled.
    nodes: BTreeMap<NodeId, NodeReads>,
    in_flight_bytes: usize,
    smoothed_latency: Duration,
}

impl ReadScheduler {
    pub fn is_idle(&self) -> bool {
        self.in_flight_bytes == 0
    }

    pub fn enqueue(&mut self, id: ReadId, priority: ReadPriority) {
        self.queues[priority as usize].push_back(id);
    }

    /// Removes the next read that may be sent now.
    pub fn pop_next(&mut self, window_bytes: usize) -> Option<ReadId> {
        let priority = self.queues.iter().position(|queue| !queue.is_empty())?;
        let is_prefetch = priority == ReadPriority::Prefetch as usize;
        let limit_bytes = window_bytes / if is_prefetch { PREFETCH_WINDOW_DIVISOR } else { 1 };
        if self.in_flight_bytes >= limit_bytes.max(1) {
            count_branch("read: waits for the window");
            return None;
        }
        self.queues[priority].pop_front()
    }

    /// Returns whether `node` is stalled and its bytes in flight, or `None` if it may get no read.
    pub fn get_load(&self, node: NodeId, now: Duration) -> Option<(bool, usize)> {
        let Some(reads) = self.nodes.get(&node) else { return Some((false, 0)) };
        let is_available =
            reads.stall.is_none_or(|stall| reads.sent.is_empty() && now >= stall.next_probe);
        is_available.then_some((reads.stall.is_some(), reads.in_flight_bytes))
    }

    pub fn record_send(
        &mut self,
        (node, id): (NodeId, ReadId),
        priority: ReadPriority,
        page_count: usize,
        now: Duration,
    ) {
        let reads = self.nodes.entry(node).or_default();
        if reads.sent.is_empty() {
            reads.last_progress = now;
        }
        let charge_bytes = page_count.max(MIN_CHARGED_PAGE_COUNT) * PAGE_SIZE;
        let replaced = reads.sent.insert(id, SentRead { priority, charge_bytes, send_time: now });
        assert!(replaced.is_none(), "{id:?} is in flight twice");
        reads.in_flight_bytes += charge_bytes;
        self.in_flight_bytes += charge_bytes;
    }

    /// Records a reply of `node` to the read `token` of `nonce`, or with `None` to all of them. The
    /// reads return to their queue, in case their session does not accept the reply.
    pub fn record_reply(&mut self, node: NodeId, nonce: u64, token: Option<u64>, now: Duration) {
        let Some(reads) = self.nodes.get_mut(&node) else { return };
        if let Some(token) = token {
            let send_time = reads.sent.get(&ReadId { nonce, token }).map(|read| read.send_time);
            if let Some(start) = send_time.or(reads.stall.map(|stall| stall.since)) {
                self.smoothed_latency = (self.smoothed_latency * 7 + now.saturating_sub(start)) / 8;
            }
            reads.answered_send_time = reads.answered_send_time.max(send_time.unwrap_or_default());
            (reads.last_progress, reads.stall) = (now, None);
        }
        let [first, last] =
            [0, u64::MAX].map(|bound| ReadId { nonce, token: token.unwrap_or(bound) });
        self.requeue(node, first..=last, |_| true);
    }

    /// Returns the reads of `node` within `ids` for which `is_selected` holds to their queues.
    fn requeue(
        &mut self,
        node: NodeId,
        ids: impl RangeBounds<ReadId>,
        is_selected: impl Fn(&SentRead) -> bool,
    ) {
        let Some(reads) = self.nodes.get_mut(&node) else { return };
        for (id, read) in reads.sent.extract_if(ids, |_, read| is_selected(read)) {
            reads.in_flight_bytes -= read.charge_bytes;
            self.in_flight_bytes -= read.charge_bytes;
            self.queues[read.priority as usize].push_front(id);
        }
        if reads.sent.is_empty() && reads.stall.is_none() {
            self.nodes.remove(&node);
        }
    }

    /// Handles the end of the connection to `node`, or a new one. Either loses the reads in flight.
    pub fn handle_link(&mut self, node: NodeId, is_up: bool, now: Duration) {
        if !is_up {
            return self.start_stall(node, now);
        }
        // Reads that waited for the first connection have been sent on it.
        if self.nodes.get_mut(&node).and_then(|reads| reads.stall.take()).is_some() {
            self.requeue(node, .., |_| true);
        }
    }

    fn start_stall(&mut self, node: NodeId, now: Duration) {
        let reads = self.nodes.entry(node).or_default();
        let first_since = if reads.sent.is_empty() { now } else { reads.last_progress };
        let (since, probe_interval) = reads.stall.map_or((first_since, STALL_TIMEOUT), |stall| {
            (stall.since, (stall.probe_interval * 2).min(MAX_PROBE_INTERVAL))
        });
        reads.stall = Some(Stall { since, probe_interval, next_probe: now + probe_interval });
        self.requeue(node, .., |_| true);
    }

    /// Takes back the reads of the nodes that make no progress, and those that were lost.
    pub fn tick(&mut self, now: Duration, output: &impl ClientOutput) {
        let get_timeout =
            |floor: Duration| (2 * self.smoothed_latency).clamp(floor, MAX_STALL_TIMEOUT);
        let (timeout, short_timeout) =
            (get_timeout(STALL_TIMEOUT), get_timeout(UNRESPONSIVE_STALL_TIMEOUT));
        let busy = self.nodes.iter().filter(|(_, reads)| !reads.sent.is_empty());
        let busy: Vec<_> =
            busy.map(|(node, it)| (*node, it.last_progress, it.answered_send_time)).collect();
        for (node, last_progress, answered_send_time) in busy {
            let node_timeout = if output.is_responsive(node) { timeout } else { short_timeout };
            if now >= last_progress + node_timeout {
                count_branch("read: node made no progress");
                self.start_stall(node, now);
            } else {
                let loss_timeout = LOSS_TIMEOUT_FACTOR * timeout;
                self.requeue(node, .., |read| read.send_time + loss_timeout <= answered_send_time);
            }
        }
    }
}
