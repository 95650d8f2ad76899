//! TCP connections. A frame is lost only with its connection, and a partition only delays it.

use std::collections::VecDeque;
use std::time::Duration;

use pagegate_replication::replica::ConnectionId;

use super::compute_transfer_time;
use super::link::{Activity, SendQueue};
use crate::random::Distributions;
use crate::simulation::Event;
use crate::{Endpoint, Envelope, LinkMode, Simulation};

/// The least retransmission timeout of Linux, which is the delay of a frame with a lost packet.
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);

/// A machine's network interface.
#[derive(Default)]
pub(super) struct Interface {
    /// Replaces the bandwidth of the cost model.
    pub bytes_per_s: Option<u64>,
    sending_until: Duration,
    receiving_until: Duration,
    received_bytes: u64,
    pub connection_ids: Vec<ConnectionId>,
    /// The index of the connection that is served next.
    next_index: usize,
    pub stall_end: Duration,
}

/// One direction of a connection.
#[derive(Default)]
pub(super) struct Stream {
    pub queue: SendQueue,
    /// The frames in the network and in the receiver's socket, each with the time of its arrival.
    unread_frames: VecDeque<(Duration, Vec<u8>)>,
    unread_bytes: usize,
}

impl Stream {
    pub fn has_unread_frames(&self) -> bool {
        !self.unread_frames.is_empty()
    }
}

pub(super) struct Connection {
    pub client: Endpoint,
    pub node: usize,
    /// The process of `node` that accepted it.
    pub start_count: u64,
    pub requests: Stream,
    pub replies: Stream,
    pub activity: Activity,
}

impl Connection {
    /// Returns the other end, and the streams that `endpoint` writes and reads.
    fn get_streams(&mut self, endpoint: Endpoint) -> (Endpoint, &mut Stream, &mut Stream) {
        match endpoint == self.client {
            true => (Endpoint::Node(self.node), &mut self.requests, &mut self.replies),
            false => (self.client, &mut self.replies, &mut self.requests),
        }
    }
}

impl Simulation {
    /// Limits the bandwidth of `endpoint` in each direction. `None` restores that of the cost model.
    pub fn set_bandwidth(&mut self, endpoint: Endpoint, bytes_per_s: Option<u64>) {
        self.get_machine(endpoint).interface.bytes_per_s = bytes_per_s;
    }

    /// Returns the bytes that `endpoint` has read from its connections.
    pub fn get_received_bytes(&mut self, endpoint: Endpoint) -> u64 {
        self.get_machine(endpoint).interface.received_bytes
    }

    /// Makes `node` read no request for `duration`. It still sends heartbeats.
    pub fn stall_requests(&mut self, node: usize, duration: Duration) {
        self.get_machine(Endpoint::Node(node)).interface.stall_end = self.now + duration;
    }

    /// Returns the open connection `id`, if the current process of `endpoint` holds an end of it.
    pub(super) fn find_connection(
        &self,
        endpoint: Endpoint,
        id: ConnectionId,
    ) -> Option<&Connection> {
        let connection = self.resources.connections.get(&id)?;
        let server = &self.nodes[connection.node];
        let is_accepted = server.is_running() && server.start_count == connection.start_count;
        ((endpoint == connection.client || is_accepted) && self.network.is_open(id))
            .then_some(connection)
    }

    /// Returns whether `endpoint` can write and whether it can read a frame of connection `id`.
    fn poll_connection(
        &self,
        endpoint: Endpoint,
        id: ConnectionId,
        is_stalled: bool,
    ) -> (bool, bool) {
        let Some(connection) = self.find_connection(endpoint, id) else { return (false, false) };
        let Connection { client, node, requests, replies, .. } = connection;
        let (other, output, input, is_reading) = match endpoint == *client {
            true => (Endpoint::Node(*node), requests, replies, true),
            false => (
                *client,
                replies,
                requests,
                !is_stalled && !self.nodes[*node].has_paused_reading(id),
            ),
        };
        let can_write = !output.queue.is_empty()
            && output.unread_bytes < self.get_costs().socket_buffer_bytes
            && !self.is_link_cut(endpoint, other);
        let has_input = input.unread_frames.front().is_some_and(|(time, _)| *time <= self.now);
        (can_write, has_input && is_reading)
    }

    pub(crate) fn is_link_cut(&self, from: Endpoint, to: Endpoint) -> bool {
        matches!(self.network.get_mode(from, to, self.now), LinkMode::Drop | LinkMode::Hold)
    }

    /// Serves the next connection of `endpoint` that has work, as a task of a runtime does: it writes
    /// what its socket takes, and reads one frame. Returns `None` if no connection has work.
    pub(super) fn serve_connection(&mut self, endpoint: Endpoint) -> Option<Option<Envelope>> {
        let Interface { connection_ids, next_index, stall_end, .. } =
            &self.resources.machines[&endpoint].interface;
        let (count, is_stalled) = (connection_ids.len(), self.now < *stall_end);
        let index = (0..count).map(|offset| (next_index + offset) % count).find(|index| {
            self.poll_connection(endpoint, connection_ids[*index], is_stalled) != (false, false)
        })?;
        let id = connection_ids[index];
        self.get_machine(endpoint).interface.next_index = index + 1;
        while self.poll_connection(endpoint, id, is_stalled).0 {
            self.write_frame(endpoint, id);
        }
        Some(
            self.poll_connection(endpoint, id, is_stalled).1.then(|| self.read_frame(endpoint, id)),
        )
    }

    fn write_frame(&mut self, from: Endpoint, id: ConnectionId) {
        let (costs, now) = (self.get_costs(), self.now);
        let connection = self.resources.connections.get_mut(&id).expect("the caller found it");
        let (to, stream, _) = connection.get_streams(from);
        let extra_delay = match self.network.get_mode(from, to, now) {
            LinkMode::Lose(percent) if self.random.u8(..100) < percent => RETRANSMISSION_DELAY,
            LinkMode::Delay(delay) => delay,
            _ => Duration::ZERO,
        };
        let frame = stream.queue.pop_frame().expect("the caller found a frame");
        let compute_time = |interface: &Interface| {
            let bytes_per_s = interface.bytes_per_s.unwrap_or(costs.network_bytes_per_s);
            compute_transfer_time(frame.len() as u64, bytes_per_s)
        };
        let sender = &mut self.resources.machines.entry(from).or_default().interface;
        sender.sending_until = sender.sending_until.max(now) + compute_time(sender);
        let sending_until = sender.sending_until;
        let receiver = &mut self.resources.machines.entry(to).or_default().interface;
        receiver.receiving_until = receiver.receiving_until.max(now) + compute_time(receiver);
        let network = &self.profile.network;
        let delay = network.min_delay + self.random.draw_duration(network.max_jitter) + extra_delay;
        let previous_arrival = stream.unread_frames.back().map_or(now, |(time, _)| *time);
        let arrival = previous_arrival.max(sending_until.max(receiver.receiving_until) + delay);
        let work = costs.compute_frame_time(frame.len());
        stream.unread_bytes += frame.len();
        stream.unread_frames.push_back((arrival, frame));
        self.schedule_event(arrival - now, Event::Wake(to));
        self.charge_cpu(from, work);
    }

    /// Takes the next frame of connection `id` from the socket of `endpoint`, and charges it.
    fn read_frame(&mut self, endpoint: Endpoint, id: ConnectionId) -> Envelope {
        let (costs, now) = (self.get_costs(), self.now);
        let connection = self.resources.connections.get_mut(&id).expect("the caller found it");
        let is_client = endpoint == connection.client;
        connection.activity.record_input(is_client, now);
        let (from, _, stream) = connection.get_streams(endpoint);
        let (_, frame) = stream.unread_frames.pop_front().expect("the caller found a frame");
        stream.unread_bytes -= frame.len();
        if !stream.queue.is_empty() {
            self.wake_processor(from);
        }
        self.get_machine(endpoint).interface.received_bytes += frame.len() as u64;
        let connection = (!is_client).then_some(id);
        let envelope = Envelope { from, to: endpoint, connection, frame };
        let message_count = match is_client {
            true => envelope.decode_replies().count(),
            false => envelope.decode_requests().count(),
        };
        let message_time = match endpoint {
            Endpoint::Host(_) => costs.host_message_time,
            Endpoint::Node(_) => costs.node_message_time,
        };
        let frame_time = costs.compute_frame_time(envelope.frame.len());
        self.charge_cpu(endpoint, frame_time + message_time * message_count as u32);
        envelope
    }
}
