//! Frames between processes, and the connections that carry them.
//!
//! A frame in flight outlives its connection and both processes, which is harsher than TCP. With
//! a cost model, frames travel through `costs` instead.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{NodeId, Reply, Request, codec};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::ConnectionId;

use crate::Simulation;
use crate::random::Distributions;
use crate::simulation::Event;

/// A process, by its index among the hosts or the nodes. A node's index is its `NodeId`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Endpoint {
    Host(usize),
    Node(usize),
}

/// What one direction between two endpoints does to the frames sent on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LinkMode {
    #[default]
    Deliver,
    Drop,
    /// Keeps them for [`Simulation::take_held_frames`].
    Hold,
    /// Drops each frame with this probability, in percent.
    Lose(u8),
    Delay(Duration),
}

/// A connection has opened or closed, or the silence of an open one has ended or begun.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LinkChange {
    Connection { is_up: bool },
    Silence { is_up: bool },
}

/// A frame of encoded messages.
#[derive(Clone)]
pub struct Envelope {
    pub from: Endpoint,
    pub to: Endpoint,
    /// The connection of a frame of requests; `None` for a frame of replies.
    pub(crate) connection: Option<ConnectionId>,
    pub(crate) frame: Vec<u8>,
}

impl Envelope {
    pub fn has_requests(&self) -> bool {
        self.connection.is_some()
    }

    pub fn decode_requests(&self) -> impl Iterator<Item = Request> {
        codec::decode_all(&self.frame).map(|request| request.expect("a request is well formed"))
    }

    /// Applies `update` to each request of this frame of requests.
    pub fn update_requests(&mut self, update: impl Fn(&mut Request)) {
        let mut frame = Vec::new();
        for mut request in self.decode_requests() {
            update(&mut request);
            codec::encode_into(&request, &mut frame);
        }
        self.frame = frame;
    }

    /// Removes all messages of this frame but the requests for which `is_kept` holds.
    pub fn retain_requests(&mut self, is_kept: impl Fn(&Request) -> bool) {
        if self.connection.is_none() {
            return self.frame.clear();
        }
        let mut frame = Vec::new();
        self.decode_requests()
            .filter(is_kept)
            .for_each(|kept| codec::encode_into(&kept, &mut frame));
        self.frame = frame;
    }

    pub fn decode_replies(&self) -> impl Iterator<Item = Reply> {
        codec::decode_all(&self.frame).map(|reply| reply.expect("a reply is well formed"))
    }
}

impl std::fmt::Debug for Envelope {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} -> {:?} ", self.from, self.to)?;
        match self.connection {
            Some(_) => formatter.debug_list().entries(self.decode_requests()).finish(),
            None => formatter.debug_list().entries(self.decode_replies()).finish(),
        }
    }
}

/// The behaviour of every link.
#[derive(Clone, Debug, Default)]
pub struct NetworkProfile {
    pub min_delay: Duration,
    pub max_jitter: Duration,
    pub reorders_frames: bool,
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// The probability that a frame takes up to several seconds, while later ones pass it.
    pub long_delay_probability: f64,
}

#[derive(Default)]
struct Link {
    mode: LinkMode,
    /// When `mode` reverts to `LinkMode::Deliver`.
    mode_end: Duration,
    last_arrival: Duration,
    held_frames: Vec<Envelope>,
    /// From a client to a node: the connection, with the start count of the node that accepted it.
    connection: Option<(ConnectionId, u64)>,
    disconnected_until: Duration,
}

#[derive(Default)]
pub(crate) struct Network {
    links: BTreeMap<(Endpoint, Endpoint), Link>,
    /// The client of each connection that is open, by `ConnectionId`.
    clients: Vec<Option<Endpoint>>,
}

impl Network {
    fn get_link(&mut self, from: Endpoint, to: Endpoint) -> &mut Link {
        self.links.entry((from, to)).or_default()
    }

    pub fn get_mode(&self, from: Endpoint, to: Endpoint, now: Duration) -> LinkMode {
        let link = self.links.get(&(from, to)).filter(|link| now < link.mode_end);
        link.map_or(LinkMode::Deliver, |link| link.mode)
    }

    pub fn is_open(&self, connection: ConnectionId) -> bool {
        self.clients[connection.0 as usize].is_some()
    }

    pub fn list_connections(&self, node: usize) -> std::collections::BTreeSet<ConnectionId> {
        let links = self.links.iter().filter(|((_, to), _)| *to == Endpoint::Node(node));
        links.filter_map(|(_, link)| link.connection.as_ref().map(|(id, _)| *id)).collect()
    }

    pub fn close_connection(&mut self, client: Endpoint, node: usize) {
        let connection = self.get_link(client, Endpoint::Node(node)).connection.take();
        connection.inspect(|(id, _)| self.clients[id.0 as usize] = None);
    }

    /// Closes the connections of a client whose process has ended.
    pub fn close_connections(&mut self, client: Endpoint) {
        for (_, link) in self.links.iter_mut().filter(|((from, _), _)| *from == client) {
            link.connection.take().inspect(|(id, _)| self.clients[id.0 as usize] = None);
        }
    }

    pub fn clear_faults(&mut self) {
        for link in self.links.values_mut() {
            (link.mode_end, link.disconnected_until) = (Duration::ZERO, Duration::ZERO);
        }
    }
}

impl Simulation {
    /// Sets the mode of the direction from `from` to `to`, until it is set again.
    pub fn set_link_mode(&mut self, from: Endpoint, to: Endpoint, mode: LinkMode) {
        let link = self.network.get_link(from, to);
        (link.mode, link.mode_end) = (mode, Duration::MAX);
    }

    /// Drops the frames from `from` to `to` for `duration`, without closing a connection.
    pub fn partition_link(&mut self, from: Endpoint, to: Endpoint, duration: Duration) {
        let link = self.network.get_link(from, to);
        (link.mode, link.mode_end) = (LinkMode::Drop, self.now + duration);
    }

    /// Sets the mode of both directions between `endpoint` and every other endpoint.
    pub fn set_all_link_modes(&mut self, endpoint: Endpoint, mode: LinkMode) {
        for other in self.list_endpoints() {
            self.set_link_mode(endpoint, other, mode);
            self.set_link_mode(other, endpoint, mode);
        }
    }

    /// Closes the connection of `client` to `node`, and refuses another for `duration`.
    pub fn disconnect_link(&mut self, client: Endpoint, node: usize, duration: Duration) {
        self.network.get_link(client, Endpoint::Node(node)).disconnected_until =
            self.now + duration;
    }

    pub fn take_held_frames(&mut self, from: Endpoint, to: Endpoint) -> Vec<Envelope> {
        std::mem::take(&mut self.network.get_link(from, to).held_frames)
    }

    /// Delivers `envelopes` in order, whatever the modes of their links are.
    pub fn deliver_frames(&mut self, envelopes: impl IntoIterator<Item = Envelope>) {
        for envelope in envelopes {
            self.schedule_event(Duration::ZERO, Event::Deliver(envelope));
        }
    }

    /// Opens or closes the connection of `client` to `node`. Returns the new state if it changed.
    pub(crate) fn update_connection(
        &mut self,
        client: Endpoint,
        node: usize,
    ) -> Option<LinkChange> {
        let server = &self.nodes[node];
        let link = self.network.links.entry((client, Endpoint::Node(node))).or_default();
        let is_refused = self.now < link.disconnected_until;
        match link.connection {
            Some((_, start_count)) if is_refused || !server.keeps_connection(start_count) => {
                self.network.close_connection(client, node);
                Some(LinkChange::Connection { is_up: false })
            }
            Some((id, _)) => self.update_silence(id),
            None if !is_refused && server.is_running() => {
                let id = ConnectionId(self.network.clients.len() as u64);
                self.network.clients.push(Some(client));
                link.connection = Some((id, server.start_count));
                Some(LinkChange::Connection { is_up: true })
            }
            None => None,
        }
    }

    pub(crate) fn send_requests(&mut self, from: Endpoint, node: NodeId, frame: Vec<u8>) {
        let to = Endpoint::Node(node.0 as usize);
        let Some(connection) = self.network.get_link(from, to).connection else { return };
        match self.profile.costs {
            Some(_) => self.queue_requests((from, node.0 as usize), connection, frame),
            None => self.send_frame(Envelope { from, to, connection: Some(connection.0), frame }),
        }
    }

    pub(crate) fn send_replies(&mut self, node: usize, connection: ConnectionId, frame: Vec<u8>) {
        if connection == crate::operator::OPERATOR_CONNECTION {
            return;
        }
        if self.draw_audit() {
            self.observe_durable_indexes(node);
        }
        if self.profile.costs.is_some() {
            self.queue_replies(connection, frame);
        } else if let Some(to) = self.network.clients[connection.0 as usize] {
            self.send_frame(Envelope { from: Endpoint::Node(node), to, connection: None, frame });
        }
    }

    fn send_frame(&mut self, envelope: Envelope) {
        let (random, profile) = (&mut self.random, &self.profile.network);
        let mode = self.network.get_mode(envelope.from, envelope.to, self.now);
        let link = self.network.get_link(envelope.from, envelope.to);
        let mut extra_delay = Duration::ZERO;
        match mode {
            LinkMode::Deliver => {}
            LinkMode::Drop => return count_branch("network: frame dropped by a partition"),
            LinkMode::Hold => return link.held_frames.push(envelope),
            LinkMode::Lose(percent) if random.u8(..100) < percent => return,
            LinkMode::Lose(_) => {}
            LinkMode::Delay(delay) => extra_delay = delay,
        }
        if random.draw_chance(profile.loss_probability) {
            return count_branch("network: frame lost");
        }
        let mut arrival = self.now + profile.min_delay + random.draw_duration(profile.max_jitter);
        arrival += extra_delay;
        if arrival < link.last_arrival && profile.reorders_frames {
            count_branch("network: frame reordered");
        } else {
            arrival = arrival.max(link.last_arrival);
            link.last_arrival = arrival;
        }
        let mut delay = arrival - self.now;
        if random.draw_chance(profile.long_delay_probability) {
            count_branch("network: frame delayed");
            delay += random.draw_duration(Duration::from_secs(4));
        }
        if random.draw_chance(profile.duplication_probability) {
            count_branch("network: frame duplicated");
            let delay = delay + random.draw_duration(Duration::from_secs(4));
            self.schedule_event(delay, Event::Deliver(envelope.clone()));
        }
        self.schedule_event(delay, Event::Deliver(envelope));
    }
}
