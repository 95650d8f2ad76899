//! One real node on one thread, in simulated time. Its two peers exist only for its restart.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use pagegate_protocol::{ClusterMap, NodeId, NodeInfo, Reply, Request, Role, codec};
use pagegate_replication::replica::ConnectionId;
use pagegate_store::{
    CommitLoop, Destination, Directory, Identity, JobClass, JobContext, MemoryDisk, Node,
    StorageOptions, recover_node,
};
use rustix::time::{ClockId, clock_gettime};

use crate::disk::{Counts, Observations};

const HOST: ConnectionId = ConnectionId(100);
const SHARD_COUNT: u32 = 16;

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub counts: Counts,
    pub cpu_time: Duration,
}

pub struct Driver {
    members: Vec<(Node, CommitLoop)>,
    directory: Directory,
    context: JobContext,
    pub observations: Arc<Mutex<Observations>>,
    pub now: Duration,
    /// Of folds; of compaction, commits and the scrub; and of reads.
    pub costs: [Cost; 3],
    /// The longest call that a server would make under the node's lock.
    pub max_lock_time: Duration,
}

pub fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

impl Driver {
    pub fn start(
        directory: Directory,
        observations: Arc<Mutex<Observations>>,
        options: StorageOptions,
    ) -> Self {
        let describe =
            |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
        let map = Arc::new(ClusterMap::build((0..3).map(describe).collect(), SHARD_COUNT).unwrap());
        let start_member = |id: u32| {
            let identity = Identity {
                cluster_id: "experiment".into(),
                node: NodeId(id),
                shard_count: SHARD_COUNT,
            };
            let directory = if id == 0 {
                directory.clone()
            } else {
                Directory::new(Arc::new(MemoryDisk::default()))
            };
            let mut member =
                recover_node(&directory, identity, map.clone(), options.clone(), rand::random())
                    .unwrap();
            (0..3)
                .filter(|peer| *peer != id)
                .for_each(|peer| member.0.handle_link(NodeId(peer), true, Duration::ZERO));
            member
        };
        let (members, context) =
            ((0..3).map(start_member).collect(), JobContext::new(directory.clone()));
        let (now, costs, max_lock_time) = Default::default();
        let mut driver =
            Self { members, directory, context, observations, now, costs, max_lock_time };
        for _ in 0..50 {
            driver.now += Duration::from_millis(50);
            (0..3).for_each(|index| driver.exchange_messages(index));
        }
        assert_eq!(driver.get_node().get_status().incomplete_shards, []);
        driver.members.truncate(1);
        (1..3).for_each(|peer| driver.members[0].0.handle_link(NodeId(peer), false, driver.now));
        driver
    }

    pub fn get_node(&self) -> &Node {
        &self.members[0].0
    }

    fn exchange_messages(&mut self, index: usize) {
        let ((node, commit_loop), mut frames) = (&mut self.members[index], Vec::new());
        node.tick(u64::MAX, self.now);
        while commit_loop.exchange_group(node, self.now) {
            commit_loop
                .commit_group(|destination, frame| frames.push((destination, frame)))
                .unwrap();
        }
        let sender = NodeId(index as u32);
        for (destination, frame) in frames {
            match destination {
                Destination::Peer(peer) if (peer.0 as usize) < self.members.len() => {
                    for request in codec::decode_all(&frame).map(Result::unwrap) {
                        let node = &mut self.members[peer.0 as usize].0;
                        node.handle_request(
                            ConnectionId(index as u64),
                            Role::Node(sender),
                            request,
                            self.now,
                        );
                    }
                }
                Destination::Connection(ConnectionId(peer))
                    if (peer as usize) < self.members.len() =>
                {
                    for reply in codec::decode_all(&frame).map(Result::unwrap) {
                        self.members[peer as usize].0.handle_reply(sender, reply, self.now);
                    }
                }
                _ => {}
            }
        }
    }

    pub fn send_request(&mut self, request: Request) {
        self.members[0].0.handle_request(HOST, Role::Host, request, self.now);
    }

    pub fn clear_cache(&mut self) {
        self.context = JobContext::new(self.directory.clone());
    }

    /// Advances the time, commits a group and runs every job that is due. Returns the jobs' replies.
    pub fn run_step(&mut self, interval: Duration) -> Vec<Reply> {
        self.now += interval;
        self.exchange_messages(0);
        let (node, mut replies) = (&mut self.members[0].0, Vec::new());
        loop {
            let start = get_cpu_time();
            let job = node.take_job(self.now);
            self.max_lock_time = self.max_lock_time.max(get_cpu_time() - start);
            let Some(job) = job else { return replies };
            let patches = job.share_patches();
            let kind = if job.get_class() != JobClass::Maintenance {
                2
            } else {
                usize::from(patches.is_empty())
            };
            let completion = job.run(&self.context, |_, reply| replies.push(reply)).unwrap();
            let completion_start = get_cpu_time();
            node.complete_job(completion, self.now);
            self.max_lock_time = self.max_lock_time.max(get_cpu_time() - completion_start);
            drop(patches);
            self.costs[kind]
                .counts
                .add(std::mem::take(&mut self.observations.lock().unwrap().counts));
            self.costs[kind].cpu_time += get_cpu_time() - start;
        }
    }
}
