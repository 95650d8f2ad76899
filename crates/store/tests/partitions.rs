//! Requests have the same replies and the same durable effect in partitions as one at a time.

#[allow(dead_code)]
#[path = "bad_input/harness/cluster.rs"]
mod cluster;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use pagegate_protocol::{
    DatabaseName, Generation, Position, Record, RecordKind, Reply, Request, Role, codec,
};
use pagegate_replication::replica::ConnectionId;
use pagegate_store::{
    CommitLoop, Destination, Files, JobContext, MemoryDisk, PARTITION_COUNT, SharedNode,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, GENERATION, Member, build_append};

/// What a host knows of the generation that it runs.
#[derive(Clone)]
struct Owner {
    name: DatabaseName,
    connection: ConnectionId,
    generation: Generation,
    head: Position,
}

impl Owner {
    fn new(index: usize) -> Self {
        Self {
            name: format!("room/{index}").parse().unwrap(),
            connection: ConnectionId(100),
            generation: GENERATION,
            head: Position::default(),
        }
    }

    fn build_append(&mut self, kind: RecordKind) -> Request {
        let record = Record::seal(self.generation, self.head, kind, 0, 0, Default::default());
        let durable_index = std::mem::replace(&mut self.head, record.get_position()).index;
        build_append(&self.name, record, durable_index.saturating_sub(2))
    }

    fn build_sync(&self, sent_index: u64) -> Request {
        let (database, generation) = (self.name.to_id(), self.generation);
        let durable_index = self.head.index - 1;
        Request::Sync { database, config_epoch: 1, generation, sent_index, durable_index }
    }
}

fn draw_connection(random: &mut StdRng) -> ConnectionId {
    ConnectionId(100 + random.random_range(0..2 * PARTITION_COUNT as u64))
}

/// Returns mostly commits, among reconnects, moves, duplicates, and records of fenced generations.
fn draw_batch(owners: &mut [Owner], random: &mut StdRng) -> (ConnectionId, Vec<Request>) {
    let owner = &mut owners[random.random_range(0..owners.len())];
    let mut requests = Vec::new();
    if owner.head.index == 0 || random.random_ratio(1, 20) {
        let mut fenced = owner.clone();
        owner.generation.counter += 1;
        (owner.generation.nonce, owner.connection) = (random.random(), draw_connection(random));
        requests.push(owner.build_append(RecordKind::new_start(owner.name.clone(), true)));
        requests.push(fenced.build_append(RecordKind::Batch));
    } else if random.random_ratio(1, 20) {
        owner.connection = draw_connection(random);
    }
    for _ in 0..random.random_range(1..4) {
        let mut request = match random.random_range(0..20) {
            0 => requests.last().cloned().unwrap_or(Request::GetMap { known_version: 1 }),
            1..4 => owner.build_sync(owner.head.index),
            _ => owner.build_append(RecordKind::Batch),
        };
        if let Request::Append { config_epoch, .. } | Request::Sync { config_epoch, .. } =
            &mut request
        {
            *config_epoch -= u32::from(random.random_ratio(1, 50));
        }
        requests.push(request);
    }
    (owner.connection, requests)
}

type Replies = BTreeMap<ConnectionId, Vec<u8>>;

/// Node 0 of a cluster that has started, and the replies that it has sent.
struct Server {
    node: SharedNode,
    commit_loop: CommitLoop,
    context: JobContext,
    disk: MemoryDisk,
    replies: Replies,
}

impl Server {
    fn start() -> Self {
        let Member { node, commit_loop, context, disk, .. } =
            Cluster::start(Default::default(), 1).unwrap().members.remove(0);
        let node = SharedNode::new(node, |block| block());
        Self { node, commit_loop, context, disk, replies: Replies::new() }
    }

    fn commit_groups(&mut self, now: Duration) {
        while self.node.exchange_group(&mut self.commit_loop, now) {
            let send = |destination, frame| match destination {
                Destination::Connection(id) => self.replies.entry(id).or_default().extend(frame),
                Destination::Peer(_) => {}
            };
            self.commit_loop.commit_group(send).unwrap();
        }
    }

    fn run_jobs(&mut self, now: Duration) {
        self.commit_groups(now);
        let mut node = self.node.lock();
        while let Some(job) = node.take_job(now) {
            node.complete_job(job.run(&self.context, |_, _| ()).unwrap(), now);
        }
    }

    fn recover(self) -> Cluster {
        Cluster::recover([self.disk.copy_files(), Files::new(), Files::new()], 2).unwrap()
    }
}

#[test]
fn partitions_change_neither_the_replies_nor_the_recovered_logs() {
    let (mut total_count, mut exclusive_count) = (0, 0);
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut actual, mut expected) = (Server::start(), Server::start());
        let mut owners: Vec<_> = (0..12).map(Owner::new).collect();
        for round in 0..20 {
            let now = Duration::from_secs(2 + 2 * round);
            for _ in 0..random.random_range(1..40) {
                let (connection, mut requests) = draw_batch(&mut owners, &mut random);
                for request in requests.clone() {
                    expected.node.lock().handle_request(connection, Role::Host, request, now);
                }
                total_count += requests.len();
                actual.node.handle_in_partition(connection, &mut requests);
                if !requests.is_empty() {
                    exclusive_count += requests.len();
                    let sender = (connection, Role::Host);
                    actual.node.lock().handle_requests(sender, &mut requests, now).unwrap();
                }
                if random.random_ratio(1, 10) {
                    actual.commit_groups(now);
                }
            }
            actual.run_jobs(now);
            expected.run_jobs(now);
            assert_eq!(actual.replies, expected.replies, "seed {seed}");
        }
        assert!(actual.node.lock().get_status().checkpoint_count >= 3);
        let (actual, expected) = (actual.recover(), expected.recover());
        for Owner { name, head, .. } in owners.iter().filter(|owner| owner.head.index > 0) {
            assert_eq!(actual.get_head(0, name).position, *head, "seed {seed}");
            assert_eq!(actual.get_log(0, name), expected.get_log(0, name), "seed {seed}");
        }
    }
    assert!(exclusive_count < total_count / 2, "{exclusive_count} of {total_count} were exclusive");
}

/// What the threads of a test know of each other's requests.
#[derive(Default)]
struct Traffic {
    names: BTreeMap<u64, DatabaseName>,
    /// A batch that another thread repeats through another connection, possibly before its sender.
    repeated: Vec<Request>,
}

fn send_batches(
    node: &SharedNode,
    owners: &mut [Owner],
    traffic: &Mutex<Traffic>,
    seed: u64,
    now: Duration,
) {
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..20 {
        let batch = draw_batch(owners, &mut random);
        let mut traffic = traffic.lock().unwrap();
        traffic.names.extend(owners.iter().map(|it| (it.generation.nonce, it.name.clone())));
        let repeated = match random.random_ratio(1, 5) {
            true => std::mem::replace(&mut traffic.repeated, batch.1.clone()),
            false => Vec::new(),
        };
        drop(traffic);
        for (connection, mut requests) in [(draw_connection(&mut random), repeated), batch] {
            node.handle_in_partition(connection, &mut requests);
            if !requests.is_empty() {
                node.lock().handle_requests((connection, Role::Host), &mut requests, now).unwrap();
            }
            thread::yield_now();
        }
    }
}

#[test]
fn a_restart_finds_each_record_that_was_acknowledged_during_parallel_commits() {
    let Server { node, mut commit_loop, context, disk, .. } = Server::start();
    let (mut owners, traffic) = (Vec::from_iter((0..12).map(Owner::new)), Mutex::default());
    let mut ack_count = 0;
    for round in 0..30 {
        let (now, mut groups) = (Duration::from_secs(2 + 4 * round), Vec::new());
        thread::scope(|scope| {
            let (node, traffic) = (&node, &traffic);
            let spawn_sender = |(owners, seed)| {
                scope.spawn(move || send_batches(node, owners, traffic, seed, now))
            };
            let senders: Vec<_> = owners.chunks_mut(3).zip(4 * round..).map(spawn_sender).collect();
            // Only this thread writes to the disk, so each copy of the files is consistent.
            let mut is_last = false;
            while !is_last {
                is_last = senders.iter().all(|sender| sender.is_finished());
                if node.exchange_group(&mut commit_loop, now) {
                    let (mut files, mut frames) = (None, Vec::new());
                    let send = |destination, frame| {
                        files.get_or_insert_with(|| disk.copy_files());
                        if matches!(destination, Destination::Connection(_)) {
                            frames.extend(frame);
                        }
                    };
                    commit_loop.commit_group(send).unwrap();
                    groups.extend(files.map(|files| (files, frames)));
                }
                let job = node.lock().take_job(now);
                if let Some(completion) = job.map(|job| job.run(&context, |_, _| ()).unwrap()) {
                    node.lock().complete_job(completion, now);
                }
            }
        });
        for (files, frames) in groups {
            let recovered = Cluster::recover([files, Files::new(), Files::new()], 2).unwrap();
            for reply in codec::decode_all(&frames) {
                let Reply::Ack { nonce, head, .. } = reply.unwrap() else { continue };
                let name = &traffic.lock().unwrap().names[&nonce];
                let actual = recovered.get_head(0, name).position;
                assert!(actual.index >= head.index, "{name} ends at {actual:?}, before {head:?}");
                ack_count += 1;
            }
        }
    }
    assert!(ack_count > 4000, "{ack_count} acknowledgements");
    assert!(node.lock().get_status().checkpoint_count >= 3);
}

#[test]
fn no_group_is_taken_after_a_panic_within_a_change() {
    let Server { node, mut commit_loop, .. } = Server::start();
    let change = || {
        let (mut guard, request) = (node.lock(), Request::GetMap { known_version: 1 });
        guard.handle_request(ConnectionId(100), Role::Host, request, Duration::ZERO);
        panic!("an invariant does not hold");
    };
    catch_unwind(AssertUnwindSafe(change)).unwrap_err();
    let exchange = || node.exchange_group(&mut commit_loop, Duration::ZERO);
    catch_unwind(AssertUnwindSafe(exchange)).unwrap_err();
}
