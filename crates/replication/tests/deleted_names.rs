//! A shard with more deleted names than one frame can list.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagegate_protocol::{
    ClusterMap, DatabaseId, Generation, NodeId, NodeInfo, Position, Record, RecordKind, Reply,
    Request, Role, codec,
};
use pagegate_replication::replica::{
    Change, ConnectionId, CopyTask, LogChange, ReadTask, Replica, ReplicaOutput, TICK_INTERVAL,
};

const NAME_COUNT: u64 = 320_000;
const MAX_MESSAGE_BYTES: usize = 256 << 10;

enum Message {
    Request(Request),
    Reply(Reply),
}

/// Each message takes one tick.
#[derive(Default)]
struct Network {
    sender: usize,
    messages: VecDeque<(usize, usize, Message)>,
    total_bytes: usize,
}

impl Network {
    fn send(&mut self, receiver: usize, byte_count: usize, message: Message) {
        assert!(byte_count <= MAX_MESSAGE_BYTES, "a message has {byte_count} bytes");
        self.total_bytes += byte_count;
        self.messages.push_back((self.sender, receiver, message));
    }
}

impl ReplicaOutput for Network {
    fn persist(&mut self, _change: &Change) -> u64 {
        0
    }

    fn send_reply(&mut self, connection: ConnectionId, reply: &Reply) {
        self.send(connection.0 as usize, codec::encode(reply).len(), Message::Reply(reply.clone()));
    }

    fn send_request(&mut self, node: NodeId, request: &Request) {
        self.send(node.0 as usize, codec::encode(request).len(), Message::Request(request.clone()));
    }

    fn start_read(&mut self, _: ReadTask) {
        unreachable!("no host reads");
    }

    fn start_copy(&mut self, task: CopyTask) {
        for reply in task.build_replies(|_, _, _| Some(vec![(Vec::new(), None)])) {
            self.send_reply(task.connection, &reply);
        }
    }

    fn is_overloaded(&self) -> bool {
        false
    }
}

fn run_tick(replicas: &mut [Replica], network: &mut Network, now: &mut Duration) {
    *now += TICK_INTERVAL;
    for (sender, receiver, message) in std::mem::take(&mut network.messages) {
        let (replica, node) = (&mut replicas[receiver], NodeId(sender as u32));
        network.sender = receiver;
        match message {
            Message::Request(request) => {
                replica.handle_request(
                    ConnectionId(sender as u64),
                    Role::Node(node),
                    request,
                    *now,
                    network,
                );
            }
            Message::Reply(reply) => replica.handle_reply(node, reply, *now, network),
        }
    }
    for (index, replica) in replicas.iter_mut().enumerate() {
        network.sender = index;
        replica.tick(*now, network);
    }
}

#[test]
fn a_shard_with_320_000_deleted_names_restarts_repairs_an_empty_disk_and_becomes_quiet() {
    let build_node = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let map = Arc::new(ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap());
    let mut replicas =
        [0, 1, 2].map(|id| Replica::new(map.clone(), NodeId(id), u64::from(id + 1) << 32));
    let generation = Generation { epoch: 0, counter: 1 << 40, nonce: 1 };
    let kind = RecordKind::new_start("room".parse().unwrap(), false);
    let record = Record::seal(generation, Position::default(), kind, 0, 0, Bytes::new());
    for replica in &mut replicas[..2] {
        for number in 0..NAME_COUNT {
            let database = DatabaseId::from_bytes(u128::from(number).to_be_bytes());
            let change = LogChange::Append { record: record.clone(), durable_index: 1 };
            replica.replay(0, Change::Log(database, change));
        }
    }
    let (mut network, mut now) = (Network::default(), Duration::ZERO);
    for (index, peer) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        network.sender = index;
        replicas[index].handle_link(NodeId(peer), true, now, &mut network);
    }
    let mut run_seconds = |replicas: &mut [Replica], second_count: u32| {
        network.total_bytes = 0;
        (0..second_count * 20).for_each(|_| run_tick(replicas, &mut network, &mut now));
        network.total_bytes
    };
    let mut elapsed_s = 0;
    while replicas.iter().any(|replica| !replica.list_incomplete_shards().is_empty()) {
        assert!(elapsed_s < 120, "{:?}", replicas.each_ref().map(Replica::list_incomplete_shards));
        run_seconds(&mut replicas, 10);
        elapsed_s += 10;
    }
    println!("complete after {elapsed_s} s");
    let heads = replicas[2].iter_logs(None).map(|(_, log)| log.get_head());
    assert_eq!(heads.filter(|head| *head == record.get_head()).count() as u64, NAME_COUNT);
    run_seconds(&mut replicas, 60);
    let idle_bytes = run_seconds(&mut replicas, 60);
    assert!(idle_bytes < 64 << 10, "the idle members sent {idle_bytes} bytes in a minute");
}
