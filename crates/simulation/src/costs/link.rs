//! Stands in for `pagegate_transport::{Link, SendQueue}`, and must behave as they do.

use std::collections::VecDeque;
use std::time::Duration;

use pagegate_protocol::RoundTrip;
use pagegate_replication::replica::ConnectionId;

use super::stream::Connection;
use crate::network::LinkChange;
use crate::{Endpoint, Simulation};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(500);

/// The frames that wait for space in a socket.
#[derive(Default)]
pub(super) struct SendQueue {
    frames: VecDeque<Vec<u8>>,
    queued_bytes: usize,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn pop_frame(&mut self) -> Option<Vec<u8>> {
        self.frames.pop_front().inspect(|frame| self.queued_bytes -= frame.len())
    }

    fn push_messages(&mut self, messages: Vec<u8>, frame_bytes: usize) {
        self.queued_bytes += messages.len();
        match self.frames.back_mut() {
            Some(frame) if frame.len() + messages.len() <= frame_bytes => frame.extend(messages),
            _ => self.frames.push_back(messages),
        }
    }
}

/// What both ends know about the traffic of a connection.
#[derive(Default)]
pub(super) struct Activity {
    /// The client's first write since its last input.
    unanswered_since: Option<Duration>,
    round_trip: RoundTrip,
    /// The node's first input since its last write.
    heartbeat_owed_since: Option<Duration>,
    is_silent: bool,
    /// Whether a partition has caused the silence, so that TCP waits to retransmit.
    is_in_backoff: bool,
}

impl Activity {
    pub fn record_input(&mut self, is_client: bool, now: Duration) {
        match is_client {
            true => {
                self.unanswered_since
                    .take()
                    .inspect(|time| self.round_trip.add_sample(now - *time));
                self.is_in_backoff = false;
            }
            false => _ = self.heartbeat_owed_since.get_or_insert(now),
        }
    }
}

impl Simulation {
    /// Lists the peers whose replies have reached the machine of `node`, and are not yet read.
    pub(crate) fn list_unread_peers(&self, node: usize) -> Vec<usize> {
        let machine = self.resources.machines.get(&Endpoint::Node(node));
        let ids = machine.iter().flat_map(|machine| &machine.interface.connection_ids);
        let connections = ids.filter_map(|id| self.resources.connections.get(id));
        let is_unread =
            |it: &&Connection| it.client == Endpoint::Node(node) && it.replies.has_unread_frames();
        connections.filter(is_unread).map(|connection| connection.node).collect()
    }

    /// Queues `messages` on the open connection `id`, unless its queue is full.
    pub(crate) fn queue_requests(
        &mut self,
        (client, node): (Endpoint, usize),
        (id, start_count): (ConnectionId, u64),
        messages: Vec<u8>,
    ) {
        let costs = self.get_costs();
        let (limit_bytes, work) = match client {
            Endpoint::Host(_) => (costs.host_queue_bytes, costs.host_message_time),
            Endpoint::Node(_) => (costs.peer_queue_bytes, Duration::ZERO),
        };
        self.charge_cpu(client, work);
        let Connection { requests, activity, .. } =
            self.resources.connections.entry(id).or_insert_with(|| {
                for end in [client, Endpoint::Node(node)] {
                    self.resources
                        .machines
                        .entry(end)
                        .or_default()
                        .interface
                        .connection_ids
                        .push(id);
                }
                let (requests, replies, activity) = Default::default();
                Connection { client, node, start_count, requests, replies, activity }
            });
        let queue = &mut requests.queue;
        if queue.is_empty() || queue.queued_bytes + messages.len() <= limit_bytes {
            activity.unanswered_since.get_or_insert(self.now);
            queue.push_messages(messages, costs.frame_bytes);
        }
    }

    /// Queues `messages`, unless the connection `id` is gone. Without any, it is a heartbeat.
    pub(crate) fn queue_replies(&mut self, id: ConnectionId, messages: Vec<u8>) {
        let frame_bytes = self.get_costs().frame_bytes;
        let Some(connection) = self.resources.connections.get_mut(&id) else { return };
        connection.activity.heartbeat_owed_since = None;
        connection.replies.queue.push_messages(messages, frame_bytes);
        let node = Endpoint::Node(connection.node);
        self.wake_processor(node);
    }

    /// Frees the closed connections of `endpoint`, and queues the heartbeats that it owes.
    pub(super) fn tick_links(&mut self, endpoint: Endpoint) {
        let mut ids = std::mem::take(&mut self.get_machine(endpoint).interface.connection_ids);
        for id in ids.extract_if(.., |id| !self.network.is_open(*id)) {
            self.resources.connections.remove(&id);
        }
        for &id in &ids {
            if self.find_connection(endpoint, id).is_none_or(|it| it.client == endpoint) {
                continue;
            }
            let connection = self.resources.connections.get_mut(&id).expect("found above");
            if connection.requests.has_unread_frames() {
                connection.activity.record_input(false, self.now);
            }
            let owed_since = connection.activity.heartbeat_owed_since;
            if owed_since.is_some_and(|time| self.now >= time + HEARTBEAT_INTERVAL) {
                self.queue_replies(id, Vec::new());
            }
        }
        self.get_machine(endpoint).interface.connection_ids = ids;
    }

    /// Returns whether the open connection `id` is up, if that has changed. After a pause of its node
    /// a silent one continues, and after a partition it is replaced.
    pub(crate) fn update_silence(&mut self, id: ConnectionId) -> Option<LinkChange> {
        let Connection { client, node, .. } = *self.resources.connections.get(&id)?;
        let server = Endpoint::Node(node);
        let is_cut = self.is_link_cut(client, server) || self.is_link_cut(server, client);
        let Connection { replies, activity, .. } = self.resources.connections.get_mut(&id)?;
        if activity.is_in_backoff && !is_cut {
            self.network.close_connection(client, node);
            return Some(LinkChange::Connection { is_up: false });
        }
        let timeout = activity.round_trip.get_timeout().max(MIN_SILENCE_TIMEOUT);
        let is_silent = !replies.has_unread_frames()
            && activity.unanswered_since.is_some_and(|time| self.now >= time + timeout);
        if is_silent {
            activity.is_in_backoff = is_cut;
        }
        (std::mem::replace(&mut activity.is_silent, is_silent) != is_silent)
            .then_some(LinkChange::Silence { is_up: !is_silent })
    }
}
