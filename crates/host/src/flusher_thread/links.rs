//! A flusher thread's connections, and the frame that it is building for each.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::{ClusterMap, NodeId, Reply, Request, codec, compact};
use pagegate_transport::{Connector, Link, LinkEvent};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::{ClusterView, FlusherConfig};
use crate::backlog::HostBacklog;

/// A frame of this size is queued without waiting for the end of the flusher thread's iteration.
const MAX_FRAME_BYTES: usize = 128 << 10;

/// A node that leaves its log connection's requests unanswered for this long is unresponsive. With
/// a longer round trip all nodes are, and none is preferred.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(50);

pub(super) enum NodeEvent {
    Link {
        node: NodeId,
        is_bulk: bool,
        event: LinkEvent,
    },
    /// A frame of a bulk connection, decoded off the flusher thread.
    BulkReplies {
        node: NodeId,
        replies: Vec<Result<Reply, codec::DecodeError>>,
    },
}

impl NodeEvent {
    fn new(node: NodeId, is_bulk: bool, event: LinkEvent) -> Self {
        match event {
            LinkEvent::Frame(frame) if is_bulk => {
                Self::BulkReplies { node, replies: codec::decode_all(&frame).collect() }
            }
            event => Self::Link { node, is_bulk, event },
        }
    }
}

pub(super) struct Links {
    cluster: Arc<ClusterView>,
    connector: Connector,
    bulk_runtime: Handle,
    budget: QueueBudget,
    queue_limit_bytes: usize,
    frame_limit_bytes: usize,
    events: mpsc::UnboundedSender<NodeEvent>,
    /// The log channel and the bulk channel of each node that has been used.
    channels: FxHashMap<NodeId, [Channel; 2]>,
    encoded_request: Vec<u8>,
}

struct Channel {
    link: Link,
    frame: Vec<u8>,
    is_down: bool,
    /// When the first frame since the link's last event was queued.
    unanswered_since: Option<Instant>,
}

/// The part of the host's backlog that one flusher thread's send queues hold.
struct QueueBudget {
    backlog: Arc<HostBacklog>,
    short_queue_bytes: usize,
    charged_bytes: usize,
}

impl Channel {
    /// Queues the frame. Without space in the backlog or in the queue the frame is dropped, and
    /// the protocol resends what is still needed.
    fn flush(&mut self, budget: &mut QueueBudget) {
        if self.frame.is_empty() {
            return;
        }
        self.unanswered_since.get_or_insert_with(Instant::now);
        let queued_bytes = self.link.get_queued_bytes();
        let is_short =
            queued_bytes == 0 || queued_bytes + self.frame.len() <= budget.short_queue_bytes;
        if budget.backlog.try_charge_queue(self.frame.len(), is_short) {
            budget.charged_bytes += self.frame.len();
            self.link.send(&self.frame);
        }
        self.frame.clear();
    }
}

impl Links {
    pub fn new(config: FlusherConfig, events: mpsc::UnboundedSender<NodeEvent>) -> Self {
        let FlusherConfig {
            cluster,
            connector,
            bulk_runtime,
            backlog,
            queue_limit_bytes,
            short_queue_bytes,
            ..
        } = config;
        Self {
            cluster,
            connector,
            bulk_runtime,
            budget: QueueBudget { backlog, short_queue_bytes, charged_bytes: 0 },
            queue_limit_bytes,
            frame_limit_bytes: (short_queue_bytes / 2).min(MAX_FRAME_BYTES),
            events,
            channels: FxHashMap::default(),
            encoded_request: Vec::new(),
        }
    }

    /// Encodes `request` once and appends it to the frame of each of `nodes`.
    pub fn send(&mut self, nodes: &[NodeId], request: &Request) {
        self.encoded_request.clear();
        // A record for one node is a resend, possibly because that node lacks the short form's context.
        match nodes {
            [_] => codec::encode_into(request, &mut self.encoded_request),
            _ => compact::encode_compact(request, &mut self.encoded_request),
        }
        for &node in nodes {
            let channels = match self.channels.entry(node) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let Some(info) = self.cluster.resolve_node(node) else { continue };
                    entry.insert([false, true].map(|is_bulk| {
                        let events = self.events.clone();
                        let on_event =
                            move |event| drop(events.send(NodeEvent::new(node, is_bulk, event)));
                        let connector = self.connector.clone();
                        let _context = is_bulk.then(|| self.bulk_runtime.enter());
                        let link =
                            Link::spawn(connector, info.clone(), self.queue_limit_bytes, on_event);
                        Channel { link, frame: Vec::new(), is_down: false, unanswered_since: None }
                    }))
                }
            };
            let channel = &mut channels[usize::from(request.is_bulk())];
            channel.frame.extend_from_slice(&self.encoded_request);
            if channel.frame.len() >= self.frame_limit_bytes {
                channel.flush(&mut self.budget);
            }
        }
    }

    pub fn record_event(&mut self, node: NodeId, is_bulk: bool, event: &LinkEvent) {
        if !is_bulk && !matches!(event, LinkEvent::Frame(_)) {
            self.cluster.record_link(node, matches!(event, LinkEvent::Up));
        }
        if let Some(channels) = self.channels.get_mut(&node) {
            let channel = &mut channels[usize::from(is_bulk)];
            (channel.is_down, channel.unanswered_since) =
                (matches!(event, LinkEvent::Down(_)), None);
        }
    }

    pub fn is_responsive(&self, node: NodeId) -> bool {
        self.channels.get(&node).is_none_or(|[log, bulk]| {
            let is_silent =
                log.unanswered_since.is_some_and(|start| start.elapsed() > SILENCE_TIMEOUT);
            !(log.is_down || bulk.is_down || is_silent)
        })
    }

    /// Shares `map` with the other threads, and closes the links to the nodes that it lacks.
    pub fn install_map(&mut self, map: &Arc<ClusterMap>) {
        self.cluster.install_map(map);
        self.channels.retain(|node, _| map.get_node(*node).is_some());
    }

    /// Frees the budget of what has been written or dropped, then queues every frame.
    pub fn flush(&mut self) {
        if self.has_charged_bytes() {
            let channels = self.channels.values().flatten();
            let queued_bytes = channels.map(|channel| channel.link.get_queued_bytes()).sum();
            let charged_bytes = std::mem::replace(&mut self.budget.charged_bytes, queued_bytes);
            self.budget.backlog.release_queue(charged_bytes - queued_bytes);
        }
        self.channels.values_mut().flatten().for_each(|channel| channel.flush(&mut self.budget));
    }

    /// Returns whether a later [`Self::flush`] has budget to free.
    pub fn has_charged_bytes(&self) -> bool {
        self.budget.charged_bytes > 0
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.budget.backlog.release_queue(self.budget.charged_bytes);
    }
}
