//! A data directory, and the processes that run on three of them for one step of the model.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use pagegate_protocol::founding::{DirectoryContents, StoredState, sample_generations};
use pagegate_protocol::{
    ClusterId, ClusterMap, DatabaseName, NodeId, NodeInfo, Position, Reply, Request, Role, ShardId,
};
use pagegate_replication::replica::{
    Change, ConnectionId, CopyTask, Log, ReadTask, Replica, ReplicaOutput, ShardRecord,
};
use rustc_hash::FxBuildHasher;

pub const NODE_COUNT: usize = 3;
pub const SHARD: ShardId = ShardId(0);
const CLIENT: usize = NODE_COUNT;
/// Enough polls for a repeated probe, the announcements and a copy.
const TICK_COUNT: u32 = 5;
const TICK_STEP: Duration = Duration::from_millis(300);

pub static NAME: LazyLock<DatabaseName> = LazyLock::new(|| "model".parse().expect("it is valid"));
pub static FIRST_MAP: LazyLock<Arc<ClusterMap>> = LazyLock::new(|| {
    let describe = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let nodes = (0..NODE_COUNT as u32).map(describe).collect();
    Arc::new(ClusterMap::build(nodes, 1).expect("the nodes are in three zones"))
});
pub static SEEDS: LazyLock<ClusterMap> =
    LazyLock::new(|| ClusterMap::from_seeds(FIRST_MAP.nodes.clone(), 1).expect("they are valid"));

/// The default is an empty directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub map: Option<Arc<ClusterMap>>,
    pub record: Option<ShardRecord>,
    pub log: Log,
    pub tokens: Vec<ClusterId>,
}

impl Disk {
    /// Returns the cluster in which a process on this disk runs, unless it is in standby.
    pub fn get_running_id(&self) -> Option<ClusterId> {
        self.map.as_ref()?.cluster_id.filter(|_| self.tokens.is_empty())
    }

    pub fn contains(&self, position: Position) -> bool {
        self.log.contains(position)
    }

    fn replay(&self, node: usize, nonce: u64) -> Option<Replica> {
        let mut replica = Replica::new(self.map.clone()?, NodeId(node as u32), nonce);
        if !self.log.is_empty() {
            replica.restore_log(NAME.to_id(), self.log.clone());
        }
        self.record
            .iter()
            .for_each(|record| replica.replay(0, Change::Shard(SHARD, record.clone())));
        Some(replica)
    }

    pub fn inspect(&self, node: usize) -> DirectoryContents {
        let Some(replica) = self.replay(node, 0) else { return DirectoryContents::Empty };
        DirectoryContents::Stored(StoredState {
            map: replica.get_map().clone(),
            shards: replica.iter_stored_shards().collect(),
            nonces: replica.iter_shard_records().map(|(id, record)| (id, record.nonces)).collect(),
            generation_samples: [(
                SHARD,
                sample_generations([self.log.compute_state()].into_iter()),
            )]
            .into(),
            fingerprint: FxBuildHasher.hash_one((&self.map, &self.record)),
        })
    }

    /// Does what a recovery does with the start map `map`.
    pub fn enter_cluster(&mut self, node: usize, map: Arc<ClusterMap>) {
        if let Some(mut replica) = self.replay(node, 0) {
            replica.enter_cluster(map.clone());
            self.record = replica.iter_shard_records().next().map(|(_, record)| record);
        }
        (self.map, self.tokens) = (Some(map), Vec::new());
    }
}

enum Payload {
    Request(Request),
    Reply(Reply),
}

struct Output<'a> {
    node: usize,
    disk: &'a mut Disk,
    messages: &'a mut VecDeque<(usize, usize, Payload)>,
    has_written: bool,
}

impl ReplicaOutput for Output<'_> {
    fn persist(&mut self, change: &Change) -> u64 {
        self.has_written = true;
        match change.clone() {
            Change::Log(_, change) => drop(self.disk.log.apply(change)),
            Change::Shard(_, record) => self.disk.record = Some(record),
            Change::MapDifference(_) => unreachable!("the map has one shard"),
            Change::Map(map) => self.disk.map = Some(map),
        }
        0
    }

    fn send_reply(&mut self, connection: ConnectionId, reply: &Reply) {
        self.messages.push_back((self.node, connection.0 as usize, Payload::Reply(reply.clone())));
    }

    fn send_request(&mut self, node: NodeId, request: &Request) {
        self.messages.push_back((self.node, node.0 as usize, Payload::Request(request.clone())));
    }

    fn start_read(&mut self, _: ReadTask) {
        unreachable!("only peers read");
    }

    fn start_copy(&mut self, task: CopyTask) {
        for reply in task.build_replies(|_, _, _| unreachable!("no log is folded")) {
            self.send_reply(task.connection, &reply);
        }
    }

    fn is_overloaded(&self) -> bool {
        false
    }
}

/// The production replica of each node that runs, from its start until a power loss of all.
pub struct Processes<'a> {
    pub disks: &'a mut [Disk; NODE_COUNT],
    replicas: [Option<Replica>; NODE_COUNT],
    messages: VecDeque<(usize, usize, Payload)>,
    now: Duration,
    /// The writes after which the power fails.
    remaining_write_count: usize,
}

impl<'a> Processes<'a> {
    /// Starts each of `nodes` that is not in standby. Those of the cluster of `committed` receive it.
    pub fn start(
        disks: &'a mut [Disk; NODE_COUNT],
        nodes: &[usize],
        committed: Option<&Arc<ClusterMap>>,
        (nonce, remaining_write_count): (u64, usize),
    ) -> Self {
        let replicas = std::array::from_fn(|node| {
            let is_running = nodes.contains(&node) && disks[node].get_running_id().is_some();
            disks[node].replay(node, nonce << 8 | node as u64).filter(|_| is_running)
        });
        let (messages, now) = (VecDeque::new(), Duration::ZERO);
        let mut processes = Self { disks, replicas, messages, now, remaining_write_count };
        for node in 0..NODE_COUNT {
            processes.update(node, |replica, output| replica.start(false, output));
            if let Some(map) = committed {
                processes
                    .update(node, |replica, output| drop(replica.install_map(map.clone(), output)));
            }
        }
        processes
    }

    pub fn has_power(&self) -> bool {
        self.remaining_write_count > 0
    }

    fn update(&mut self, node: usize, update: impl FnOnce(&mut Replica, &mut Output<'_>)) {
        let has_power = self.has_power();
        let Some(replica) = self.replicas[node].as_mut().filter(|_| has_power) else { return };
        let (disk, messages) = (&mut self.disks[node], &mut self.messages);
        let mut output = Output { node, disk, messages, has_written: false };
        update(replica, &mut output);
        self.remaining_write_count -= usize::from(output.has_written);
    }

    /// Connects the nodes that the handshake admits, and delivers their messages in order.
    pub fn exchange_messages(&mut self) {
        for (node, peer) in
            (0..NODE_COUNT * NODE_COUNT).map(|it| (it / NODE_COUNT, it % NODE_COUNT))
        {
            if node != peer && self.are_connected(node, peer) {
                let (peer, now) = (NodeId(peer as u32), self.now);
                self.update(node, |replica, output| replica.handle_link(peer, true, now, output));
            }
        }
        for _ in 0..TICK_COUNT {
            while let Some((source, destination, payload)) = self.messages.pop_front() {
                if self.are_connected(source, destination) {
                    self.deliver(source, destination, payload);
                }
            }
            self.now += TICK_STEP;
            let now = self.now;
            (0..NODE_COUNT).for_each(|node| self.update(node, |it, output| it.tick(now, output)));
        }
        self.messages.clear();
    }

    fn are_connected(&self, left: usize, right: usize) -> bool {
        let get_id = |node: usize| Some(self.replicas[node].as_ref()?.get_map().cluster_id);
        get_id(left).is_some() && get_id(left) == get_id(right)
    }

    fn deliver(&mut self, source: usize, destination: usize, payload: Payload) {
        let (peer, now) = (NodeId(source as u32), self.now);
        self.update(destination, |replica, output| match payload {
            Payload::Request(Request::InstallMap(map)) | Payload::Reply(Reply::Map(map)) => {
                replica.install_map(map, output).expect("the maps of one id form one history");
            }
            Payload::Request(request) => {
                let connection = ConnectionId(source as u64);
                replica.handle_request(connection, Role::Node(peer), request, now, output);
            }
            Payload::Reply(reply) => replica.handle_reply(peer, reply, now, output),
        });
    }

    /// Returns the answer of `node` to the request of a host or an operator.
    pub fn call_node(&mut self, node: usize, request: Request) -> Option<Reply> {
        let (connection, now) = (ConnectionId(CLIENT as u64), self.now);
        self.messages.clear();
        self.update(node, |replica, output| {
            replica.handle_request(connection, Role::Admin, request, now, output);
        });
        self.messages.drain(..).find_map(|(_, destination, payload)| match payload {
            Payload::Reply(reply) if destination == CLIENT => Some(reply),
            _ => None,
        })
    }
}
