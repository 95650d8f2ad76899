//! A flusher thread's connections, and the frame that it is building for each.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pagegate_protocol::{ClusterMap, NodeId, Reply, Request, codec, compact};
use pagegate_transport::{ConnectError, FrameBuffer, Link, LinkEvent};
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::{ClusterView, FlusherConfig};
use crate::backlog::HostBacklog;
use crate::store_connector::StoreConnector;

/// A frame of this size is queued without waiting for the end of the flusher thread's iteration.
const MAX_FRAME_BYTES: usize = 128 << 10;

/// A node that leaves its log connection's requests unanswered for this long is unresponsive. With
/// a longer round trip all nodes are, and none is preferred.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(50);

/// The sweeps after its last request for which a node without open databases stays connected. A
/// request for the map does not count, or an idle host would keep a connection to every node.
const KEPT_SWEEP_COUNT: u8 = 4;

/// The nodes that an idle host asks for the map. One may be cut off from its peers, and have an old map.
const MAP_SOURCE_COUNT: usize = 2;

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
    connector: StoreConnector,
    bulk_runtime: Handle,
    budget: QueueBudget,
    queue_limit_bytes: usize,
    frame_limit_bytes: usize,
    events: mpsc::UnboundedSender<NodeEvent>,
    nodes: FxHashMap<NodeId, NodeChannels>,
    encoded_request: Vec<u8>,
    /// The nodes for which a frame has begun or waits. Only a tick visits the others.
    unflushed_nodes: Vec<NodeId>,
    /// The frames begun since [`Self::take_frame_count`].
    frame_count: usize,
}

struct NodeChannels {
    address: String,
    /// The log channel and the bulk channel.
    channels: [Channel; 2],
    /// The calls of [`Links::close_unused`] that they survive without another request.
    remaining_sweep_count: u8,
}

struct Channel {
    link: Link,
    frame: FrameBuffer,
    /// Earlier frames for which the backlog had no space.
    waiting_frames: VecDeque<FrameBuffer>,
    /// Why the link is down.
    error: Option<Arc<ConnectError>>,
    /// When the first frame since the link's last event was queued.
    unanswered_since: Option<Instant>,
}

/// The part of the host's backlog that one flusher thread's send queues hold.
struct QueueBudget {
    backlog: Arc<HostBacklog>,
    short_queue_bytes: usize,
    charged_bytes: usize,
    /// The part of `charged_bytes` that has been added since the queues were last measured.
    recent_bytes: usize,
    /// Whether any channel may have frames that wait for space.
    has_waiting_frames: bool,
}

impl QueueBudget {
    fn try_charge(&mut self, bytes: usize, is_short: bool) -> bool {
        let is_charged = self.backlog.try_charge_queue(bytes, is_short);
        if is_charged {
            self.charged_bytes += bytes;
            self.recent_bytes += bytes;
        }
        is_charged
    }

    /// Passes `frame` to `link` and returns true, unless the backlog has no space for it.
    fn try_send_frame(&mut self, link: &Link, frame: &mut FrameBuffer) -> bool {
        let queued_bytes = link.get_queued_bytes();
        let is_short = queued_bytes == 0
            || queued_bytes + frame.len() <= self.short_queue_bytes
                && self.backlog.can_short_queues_grow();
        // A frame that does not fit beside an empty queue may never fit, and waiting frees nothing.
        let is_sent = self.try_charge(frame.len(), is_short) || queued_bytes == 0;
        if is_sent {
            link.send_buffer(frame);
        }
        is_sent
    }
}

impl Channel {
    /// Queues the frame. Without space in the backlog it waits for the queue to drain, and the client
    /// sends no further record meanwhile.
    fn flush(&mut self, budget: &mut QueueBudget) {
        let Self { link, frame, waiting_frames, .. } = self;
        while waiting_frames.pop_front_if(|frame| budget.try_send_frame(link, frame)).is_some() {}
        if !frame.is_empty() {
            self.unanswered_since.get_or_insert_with(Instant::now);
            if !(waiting_frames.is_empty() && budget.try_send_frame(link, frame)) {
                waiting_frames.push_back(std::mem::take(frame));
            }
        }
        budget.has_waiting_frames |= !waiting_frames.is_empty();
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
            budget: QueueBudget {
                backlog,
                short_queue_bytes,
                charged_bytes: 0,
                recent_bytes: 0,
                has_waiting_frames: false,
            },
            queue_limit_bytes,
            frame_limit_bytes: (short_queue_bytes / 2).min(MAX_FRAME_BYTES),
            events,
            nodes: FxHashMap::default(),
            encoded_request: Vec::new(),
            unflushed_nodes: Vec::new(),
            frame_count: 0,
        }
    }

    /// Encodes `request` once and appends it to the frame of each of `nodes`.
    pub fn send(&mut self, nodes: &[NodeId], request: &Request) {
        self.encoded_request.clear();
        let patches = compact::encode_without_patches(request, &mut self.encoded_request);
        self.send_encoded(nodes, request, patches);
    }

    /// As [`Self::send`], for a node that may lack the context of the short form.
    pub fn send_in_full_form(&mut self, node: NodeId, request: &Request) {
        self.encoded_request.clear();
        codec::encode_into(request, &mut self.encoded_request);
        self.send_encoded(&[node], request, None);
    }

    /// Returns false while frames for `node` wait for space in the backlog.
    #[inline]
    pub fn accepts_records(&self, node: NodeId) -> bool {
        !self.budget.has_waiting_frames
            || self.nodes.get(&node).is_none_or(|entry| entry.channels[0].waiting_frames.is_empty())
    }

    /// Charges the backlog for a durable record that the client keeps for a slow node.
    pub fn reserve_queue_bytes(&mut self, bytes: usize) -> bool {
        self.budget.try_charge(bytes, false)
    }

    /// Appends `encoded_request` and `patches`, which encode `request`, to the frames of `nodes`.
    fn send_encoded(&mut self, nodes: &[NodeId], request: &Request, patches: Option<&Bytes>) {
        for &node in nodes {
            let entry = match self.nodes.entry(node) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let Some(info) = self.cluster.resolve_node(node) else { continue };
                    let channels = [false, true].map(|is_bulk| {
                        let events = self.events.clone();
                        let on_event =
                            move |event| drop(events.send(NodeEvent::new(node, is_bulk, event)));
                        let _context = is_bulk.then(|| self.bulk_runtime.enter());
                        let link = self.connector.spawn_link(
                            info.clone(),
                            self.queue_limit_bytes,
                            on_event,
                        );
                        link.offload_writes(self.bulk_runtime.clone());
                        let (frame, waiting_frames) = Default::default();
                        Channel { link, frame, waiting_frames, error: None, unanswered_since: None }
                    });
                    entry.insert(NodeChannels {
                        address: info.address,
                        channels,
                        remaining_sweep_count: 0,
                    })
                }
            };
            if !matches!(request, Request::GetMap { .. }) {
                entry.remaining_sweep_count = KEPT_SWEEP_COUNT;
            }
            let channel = &mut entry.channels[usize::from(request.is_bulk())];
            if channel.frame.is_empty() {
                self.unflushed_nodes.push(node);
                self.frame_count += 1;
            }
            channel.frame.push_bytes(&self.encoded_request);
            if let Some(patches) = patches {
                channel.frame.push_payload(patches);
            }
            if channel.frame.len() >= self.frame_limit_bytes {
                channel.flush(&mut self.budget);
            }
        }
    }

    pub fn record_event(&mut self, node: NodeId, is_bulk: bool, event: &LinkEvent) {
        if !is_bulk && !matches!(event, LinkEvent::Frame(_)) {
            self.cluster.record_link(node, matches!(event, LinkEvent::Up | LinkEvent::Resumed));
        }
        if let Some(entry) = self.nodes.get_mut(&node) {
            let channel = &mut entry.channels[usize::from(is_bulk)];
            channel.unanswered_since = None;
            match event {
                LinkEvent::Up | LinkEvent::Resumed => channel.error = None,
                LinkEvent::Down(error) | LinkEvent::Silent(error) => {
                    channel.error = Some(error.clone())
                }
                LinkEvent::Frame(_) => {}
            }
        }
    }

    pub fn is_responsive(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_none_or(|NodeChannels { channels: [log, bulk], .. }| {
            let is_silent =
                log.unanswered_since.is_some_and(|start| start.elapsed() > SILENCE_TIMEOUT);
            log.error.is_none() && bulk.error.is_none() && !is_silent
        })
    }

    /// Lists the error of each node to which a link is down now, in the order of the nodes.
    pub fn list_errors(&self) -> Vec<Arc<ConnectError>> {
        let errors = self.nodes.iter().filter_map(|(node, entry)| {
            Some((node, entry.channels.iter().find_map(|channel| channel.error.clone())?))
        });
        errors.collect::<BTreeMap<_, _>>().into_values().collect()
    }

    /// Returns a node to ask for the map: a connected one, unless too few are. A further one is in
    /// another zone if possible.
    pub fn select_map_source(&self) -> Option<NodeId> {
        let (map, mut random) = (self.cluster.get_map(), rand::rng());
        let is_connected = |id| self.nodes.contains_key(&id) && self.is_responsive(id);
        let (connected, others): (Vec<_>, Vec<_>) =
            map.nodes.iter().partition(|it| is_connected(it.id));
        let kept = connected.iter().choose(&mut random);
        // The connected node is still asked while no other answers.
        if connected.len() >= MAP_SOURCE_COUNT || kept.is_some() && rand::random() {
            return kept.map(|node| node.id);
        }
        let distant = others.iter().filter(|node| kept.is_none_or(|it| it.zone != node.zone));
        let other = distant.choose(&mut random).or_else(|| others.iter().choose(&mut random));
        other.or(kept).map(|node| node.id)
    }

    /// Closes the links to the nodes that are not `used_nodes` and have had no recent request.
    /// Those of `MAP_SOURCE_COUNT` responsive nodes stay, so that asking for the map opens no socket.
    pub fn close_unused(&mut self, used_nodes: &BTreeSet<NodeId>) {
        let is_used = |node: &NodeId, entry: &NodeChannels| {
            entry.remaining_sweep_count > 0 || used_nodes.contains(node)
        };
        let responsive = self.nodes.iter().filter(|(node, _)| self.is_responsive(**node));
        let mut map_sources: Vec<_> = responsive.map(|(id, it)| (!is_used(id, it), *id)).collect();
        map_sources.sort_unstable();
        map_sources.truncate(MAP_SOURCE_COUNT);
        self.nodes.retain(|node, entry| {
            let is_kept = is_used(node, entry) || map_sources.iter().any(|it| it.1 == *node);
            entry.remaining_sweep_count = entry.remaining_sweep_count.saturating_sub(1);
            is_kept
        });
    }

    /// Shares `map` with the other threads, and closes the links to the nodes that it lacks.
    pub fn install_map(&mut self, map: &Arc<ClusterMap>) {
        self.cluster.install_map(map);
        self.nodes.retain(|node, _| map.get_node(*node).is_some());
        let moved = self.nodes.extract_if(|node, entry| {
            self.cluster.resolve_node(*node).is_some_and(|info| info.address != entry.address)
        });
        let moved_nodes: Vec<_> = moved.map(|(node, _)| node).collect();
        // The request opens the links to their new addresses.
        self.send(&moved_nodes, &Request::GetMap { known_version: map.version });
    }

    /// Frees the budget of what has been written or dropped, then queues every frame. The client's own
    /// queues hold `client_bytes`.
    pub fn flush(&mut self, client_bytes: usize) {
        if self.has_charged_bytes() {
            let channels = self.nodes.values().flat_map(|entry| &entry.channels);
            let link_bytes: usize = channels.map(|channel| channel.link.get_queued_bytes()).sum();
            let freed_bytes = self.budget.charged_bytes.saturating_sub(link_bytes + client_bytes);
            self.budget.charged_bytes -= freed_bytes;
            self.budget.backlog.release_queue(freed_bytes);
            self.budget.recent_bytes = 0;
        }
        self.queue_frames();
    }

    /// Returns whether [`Self::flush`], which visits every link, should not wait for the next tick.
    pub fn needs_budget_release(&self) -> bool {
        self.budget.has_waiting_frames || self.budget.recent_bytes >= self.frame_limit_bytes
    }

    /// Queues every frame for which the backlog has space.
    pub fn queue_frames(&mut self) {
        if self.budget.has_waiting_frames {
            self.unflushed_nodes.sort_unstable();
            self.unflushed_nodes.dedup();
        }
        self.budget.has_waiting_frames = false;
        self.unflushed_nodes.retain(|node| {
            let Some(NodeChannels { channels, .. }) = self.nodes.get_mut(node) else {
                return false;
            };
            channels.iter_mut().for_each(|channel| channel.flush(&mut self.budget));
            channels.iter().any(|channel| !channel.waiting_frames.is_empty())
        });
    }

    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn take_frame_count(&mut self) -> usize {
        std::mem::take(&mut self.frame_count)
    }

    /// Returns whether a later [`Self::flush`] has budget to free, or frames to queue.
    pub fn has_charged_bytes(&self) -> bool {
        self.budget.charged_bytes > 0 || self.budget.has_waiting_frames
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.budget.backlog.release_queue(self.budget.charged_bytes);
    }
}

#[cfg(test)]
#[path = "links_tests.rs"]
mod tests;
