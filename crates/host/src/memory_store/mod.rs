//! A store inside the process, for an application's unit tests: three production replicas whose
//! messages are function calls. It has no disk and takes no checkpoint, so it keeps every record.

mod reads;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use pagegate_protocol::compact::{Decoded, RequestDecoder};
use pagegate_protocol::{
    ClusterId, ClusterMap, Generation, NodeId, NodeInfo, Position, REPLICA_COUNT, RecordKind,
    Reply, Request, Role, codec,
};
use pagegate_replication::replica::{
    Change, ConnectionId, CopyTask, ReadTask, Replica, ReplicaOutput, TICK_INTERVAL,
};
use pagegate_transport::{Link, LinkEvent};
use parking_lot::Mutex;

/// The credit of each connection, in `CREDIT_UNIT_BYTES`.
const CREDIT_UNIT_COUNT: u32 = 32;

/// The host's connections have the identifiers from this one on. A lower one is a peer's index.
const FIRST_HOST_CONNECTION: u64 = REPLICA_COUNT as u64;

/// The replicas of a host that was created in memory.
pub struct MemoryStore {
    map: ClusterMap,
    state: Mutex<State>,
}

struct State {
    replicas: Vec<Replica>,
    network: Network,
    start_time: Instant,
    next_connection: u64,
    /// The requests that a pause holds, with their nodes. It is `None` without a pause.
    held_requests: Option<Vec<(NodeId, ConnectionId, Request)>>,
    /// Their requests are dropped, however late they arrive.
    lost_generations: BTreeSet<Generation>,
}

enum PeerMessage {
    Request(Request),
    Reply(Reply),
}

struct Network {
    /// The node whose replica is running.
    sender: NodeId,
    /// Each has its sender and its receiver.
    peer_messages: VecDeque<(NodeId, NodeId, PeerMessage)>,
    host_connections: BTreeMap<ConnectionId, Box<dyn FnMut(LinkEvent) + Send>>,
    last_lsn: u64,
}

impl ReplicaOutput for Network {
    fn persist(&mut self, _change: &Change) -> u64 {
        self.last_lsn += 1;
        self.last_lsn
    }

    fn send_reply(&mut self, connection: ConnectionId, reply: &Reply) {
        if connection.0 < FIRST_HOST_CONNECTION {
            let (receiver, reply) = (NodeId(connection.0 as u32), reply.clone());
            self.peer_messages.push_back((self.sender, receiver, PeerMessage::Reply(reply)));
        } else if let Some(handle_event) = self.host_connections.get_mut(&connection) {
            handle_event(LinkEvent::Frame(codec::encode(reply).into()));
        }
    }

    fn send_request(&mut self, node: NodeId, request: &Request) {
        self.peer_messages.push_back((self.sender, node, PeerMessage::Request(request.clone())));
    }

    fn start_read(&mut self, task: ReadTask) {
        let connection = task.connection;
        reads::build_replies(task).iter().for_each(|reply| self.send_reply(connection, reply));
    }

    fn start_copy(&mut self, task: CopyTask) {
        let replies = task.build_replies(|_, plan, _| Some(vec![reads::read_snapshot(plan)]));
        replies.iter().for_each(|reply| self.send_reply(task.connection, reply));
    }

    fn is_overloaded(&self) -> bool {
        false
    }
}

impl State {
    /// Calls `update` on the replica of `node`, and delivers the messages between peers that follow.
    fn update_replica(
        &mut self,
        node: NodeId,
        update: impl FnOnce(&mut Replica, Duration, &mut Network),
    ) {
        let (now, network) = (self.start_time.elapsed(), &mut self.network);
        network.sender = node;
        update(&mut self.replicas[node.0 as usize], now, network);
        while let Some((sender, receiver, message)) = network.peer_messages.pop_front() {
            let replica = &mut self.replicas[receiver.0 as usize];
            network.sender = receiver;
            match message {
                PeerMessage::Request(request) => {
                    let connection = ConnectionId(sender.0.into());
                    replica.handle_request(connection, Role::Node(sender), request, now, network);
                }
                PeerMessage::Reply(reply) => replica.handle_reply(sender, reply, now, network),
            }
        }
    }

    fn handle_host_request(&mut self, node: NodeId, connection: ConnectionId, request: Request) {
        // An answer to `GetCredit` before those of earlier records would tell the host of a loss.
        let (generation, is_flush) = match &request {
            Request::Append { record, .. } => {
                (Some(record.generation), !matches!(record.kind, RecordKind::Start { .. }))
            }
            Request::Sync { generation, .. } => (Some(*generation), true),
            request => (None, matches!(request, Request::GetCredit { .. })),
        };
        if generation.is_some_and(|generation| self.lost_generations.contains(&generation)) {
            return;
        }
        match (request, &mut self.held_requests) {
            (request, Some(held)) if is_flush => held.push((node, connection, request)),
            (Request::GetCredit { sequence }, _) => {
                let reply = Reply::Credit { sequence, share: CREDIT_UNIT_COUNT };
                self.network.send_reply(connection, &reply);
            }
            (request, _) => self.update_replica(node, |replica, now, network| {
                replica.handle_request(connection, Role::Host, request, now, network)
            }),
        }
    }
}

/// The store's end of a link. Dropping it closes the connection.
struct HostConnection {
    store: Arc<MemoryStore>,
    node: NodeId,
    id: ConnectionId,
    decoder: RequestDecoder,
}

impl HostConnection {
    fn handle_frame(&mut self, frame: &Bytes) {
        let (mut state, mut input) = (self.store.state.lock(), &frame[..]);
        while !input.is_empty() {
            match self.decoder.decode_next(frame, &mut input).expect("the host has encoded it") {
                Decoded::Request(request) => state.handle_host_request(self.node, self.id, request),
                Decoded::UnknownGeneration { nonce } => {
                    let gap = Reply::Gap { nonce, head: Position::default(), end_index: None };
                    state.network.send_reply(self.id, &gap);
                }
            }
        }
    }
}

impl Drop for HostConnection {
    fn drop(&mut self) {
        self.store.state.lock().network.host_connections.remove(&self.id);
    }
}

fn iter_nodes() -> impl Iterator<Item = NodeId> {
    (0..REPLICA_COUNT as u32).map(NodeId)
}

impl MemoryStore {
    pub(crate) fn new() -> Arc<Self> {
        let describe =
            |id: NodeId| NodeInfo { id, address: format!("memory:{id}"), zone: id.to_string() };
        let mut map = ClusterMap::build(iter_nodes().map(describe).collect(), 1)
            .expect("the nodes have distinct zones");
        map.cluster_id = Some(ClusterId(rand::random()));
        let create_replica = |id| Replica::new(Arc::new(map.clone()), id, rand::random());
        let mut state = State {
            replicas: iter_nodes().map(create_replica).collect(),
            network: Network {
                sender: NodeId(0),
                peer_messages: VecDeque::new(),
                host_connections: BTreeMap::new(),
                last_lsn: 0,
            },
            start_time: Instant::now(),
            next_connection: FIRST_HOST_CONNECTION,
            held_requests: None,
            lost_generations: BTreeSet::new(),
        };
        for node in iter_nodes() {
            state.update_replica(node, |replica, _, network| replica.start(false, network));
        }
        for node in iter_nodes() {
            for peer in iter_nodes().filter(|peer| *peer != node) {
                state.update_replica(node, |it, now, network| {
                    it.handle_link(peer, true, now, network)
                });
            }
        }
        Arc::new(Self { map, state: Mutex::new(state) })
    }

    pub(crate) fn get_map(&self) -> &ClusterMap {
        &self.map
    }

    /// Drives the replicas' timers for as long as `store` lives.
    pub(crate) async fn tick_periodically(store: Weak<Self>) {
        while let Some(store) = store.upgrade() {
            for node in iter_nodes() {
                store.state.lock().update_replica(node, |it, now, network| it.tick(now, network));
            }
            drop(store);
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    /// As [`Link::spawn`].
    pub(crate) fn spawn_link(
        self: &Arc<Self>,
        node: NodeId,
        queue_limit_bytes: usize,
        mut handle_event: impl FnMut(LinkEvent) + Send + 'static,
    ) -> Link {
        handle_event(LinkEvent::Up);
        let mut state = self.state.lock();
        let id = ConnectionId(state.next_connection);
        state.next_connection += 1;
        state.network.host_connections.insert(id, Box::new(handle_event));
        drop(state);
        let mut connection =
            HostConnection { store: self.clone(), node, id, decoder: RequestDecoder::default() };
        Link::spawn_in_process(queue_limit_bytes, move |frame| connection.handle_frame(&frame))
    }

    /// Holds every later commit and close. Opens, deletes and reads are still answered.
    pub fn pause_flush(&self) {
        self.state.lock().held_requests.get_or_insert_default();
    }

    /// Ends a pause, and stores what it has held.
    pub fn resume_flush(&self) {
        let mut state = self.state.lock();
        for (node, connection, request) in state.held_requests.take().into_iter().flatten() {
            state.handle_host_request(node, connection, request);
        }
    }

    /// Drops the held and the later requests of `generations`.
    pub(crate) fn drop_requests(&self, generations: impl IntoIterator<Item = Generation>) {
        self.state.lock().lost_generations.extend(generations);
    }
}
