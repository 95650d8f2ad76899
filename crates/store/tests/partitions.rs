//! Requests have the same replies and the same durable effect in partitions as one at a time.

#[allow(dead_code)]
#[path = "bad_input/harness/cluster.rs"]
mod cluster;

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{DatabaseName, Generation, Position, Record, RecordKind, Request, Role};
use pagegate_replication::replica::ConnectionId;
use pagegate_store::{Destination, PARTITION_COUNT};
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

/// Runs all jobs and groups at `now`, and returns the replies of each connection.
fn run_member(member: &mut Member, now: Duration) -> BTreeMap<ConnectionId, Vec<u8>> {
    let mut replies = BTreeMap::<_, Vec<u8>>::new();
    for _ in 0..2 {
        while member.commit_loop.exchange_group(&mut member.node, now) {
            let send = |destination, frame| match destination {
                Destination::Connection(id) => replies.entry(id).or_default().extend(frame),
                Destination::Peer(_) => {}
            };
            member.commit_loop.commit_group(send).unwrap();
        }
        while let Some(job) = member.node.take_job(now) {
            member.node.complete_job(job.run(&member.context, |_, _| ()).unwrap(), now);
        }
    }
    replies
}

#[test]
fn partitions_change_neither_the_replies_nor_the_recovered_logs() {
    let (mut total_count, mut exclusive_count) = (0, 0);
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let [mut actual, mut expected] =
            [(); 2].map(|()| Cluster::start(Default::default(), 1).unwrap());
        let create_owner = |index| Owner {
            name: format!("room/{index}").parse().unwrap(),
            connection: ConnectionId(100),
            generation: GENERATION,
            head: Position::default(),
        };
        let mut owners: Vec<_> = (0..12).map(create_owner).collect();
        for round in 0..20 {
            let now = Duration::from_secs(2 + 2 * round);
            let node = &mut actual.members[0].node;
            node.lend_partitions();
            for _ in 0..random.random_range(1..40) {
                let (connection, mut requests) = draw_batch(&mut owners, &mut random);
                for request in requests.clone() {
                    expected.members[0].node.handle_request(connection, Role::Host, request, now);
                }
                total_count += requests.len();
                node.handle_in_partition(connection, &mut requests);
                if !requests.is_empty() {
                    exclusive_count += requests.len();
                    node.collect_partitions();
                    node.handle_requests((connection, Role::Host), &mut requests, now).unwrap();
                    node.lend_partitions();
                }
            }
            node.collect_partitions();
            let replies = run_member(&mut actual.members[0], now);
            assert_eq!(replies, run_member(&mut expected.members[0], now), "seed {seed}");
        }
        assert!(actual.get_status(0).checkpoint_count >= 3);
        let [actual, expected] =
            [actual, expected].map(|it| Cluster::recover(it.copy_directories(), 2).unwrap());
        for Owner { name, head, .. } in owners.iter().filter(|owner| owner.head.index > 0) {
            assert_eq!(actual.get_head(0, name).position, *head, "seed {seed}");
            assert_eq!(actual.get_log(0, name), expected.get_log(0, name), "seed {seed}");
        }
    }
    assert!(exclusive_count < total_count / 2, "{exclusive_count} of {total_count} were exclusive");
}
