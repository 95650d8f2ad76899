//! Divides the commit path among threads that do not exclude each other.
//!
//! A partition has the logs that some connections write, and the output of their requests. While
//! the partitions are *lent*, any number of threads may hold a shared reference to the node and call
//! [`Node::handle_in_partition`]. Everything else needs an exclusive reference, with the partitions
//! collected. A connection and a log each belong to one partition while they are lent, so the
//! replies of a connection and the WAL entries of a log keep their order.

use std::time::Duration;

use pagegate_engine::Outbox;
use pagegate_protocol::{DatabaseId, Request, Role};
use pagegate_replication::replica::{ConnectionId, LogPartition, ReplicaOutput};
use parking_lot::Mutex;

use super::Node;

/// A connection belongs to the partition of its identifier modulo this.
pub const PARTITION_COUNT: usize = 8;
/// The output at which a partition must be collected, so that the node's limits apply to it.
const MAX_OUTPUT_BYTES: usize = 1 << 20;

/// Partitions share no cache line, nor a pair that the CPU fetches together.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Partition(Mutex<(Option<LogPartition>, Outbox)>);

fn get_partition_index(connection: ConnectionId) -> usize {
    connection.0 as usize % PARTITION_COUNT
}

fn find_written_log(request: &Request) -> Option<DatabaseId> {
    match request {
        Request::Append { database, .. } | Request::Sync { database, .. } => Some(*database),
        _ => None,
    }
}

impl Node {
    /// Allows [`Self::handle_in_partition`], until [`Self::collect_partitions`]. Any other call that
    /// uses a log panics meanwhile.
    pub fn lend_partitions(&mut self) {
        for (index, partition) in self.partitions.iter_mut().enumerate() {
            let (logs, outbox) = partition.0.get_mut();
            assert!(logs.is_none(), "partition {index} is already lent");
            *logs = Some(self.replica.lend_partition(index));
            // The LSNs that the partition sees are lower bounds of those that its entries get.
            (outbox.next_lsn, outbox.drops_acks) = (self.outbox.next_lsn, self.outbox.drops_acks);
        }
    }

    /// Takes the logs back, and adds the partitions' output to the open group.
    pub fn collect_partitions(&mut self) {
        for (index, partition) in self.partitions.iter_mut().enumerate() {
            let (logs, outbox) = partition.0.get_mut();
            self.replica.return_partition(index, logs.take().expect("the partitions are lent"));
            self.outbox.append_output(outbox);
        }
    }

    /// Handles and removes the longest prefix of `requests` that needs only the partition of
    /// `connection`. The caller passes the rest to [`Self::handle_requests`].
    pub fn handle_in_partition(&self, connection: ConnectionId, requests: &mut Vec<Request>) {
        if self.admits_all_batches() {
            self.apply_in_partition(connection, requests);
        }
    }

    fn apply_in_partition(&self, connection: ConnectionId, requests: &mut Vec<Request>) {
        let (slot, outbox) = &mut *self.partitions[get_partition_index(connection)].0.lock();
        if self.is_disk_low() || outbox.count_open_bytes() >= MAX_OUTPUT_BYTES {
            return;
        }
        // A panic leaves the slot empty, so that no half-applied request is ever collected.
        let mut logs = slot.take().expect("the partitions are lent");
        logs.prefetch_logs(requests);
        let mut remainder = requests.drain(..);
        let declined = remainder.find_map(|request| match request {
            Request::GetCredit { sequence } => {
                outbox.send_reply(connection, &self.build_credit_reply(sequence));
                None
            }
            _ => self.replica.handle_in_partition(&mut logs, connection, request, outbox),
        });
        let remainder: Vec<_> = declined.into_iter().chain(remainder).collect();
        requests.extend(remainder);
        *slot = Some(logs);
    }

    /// Handles and removes `requests`, which are admitted, and moves the logs that they write to the
    /// partition of `connection`.
    pub(super) fn apply_requests(
        &mut self,
        (connection, role): (ConnectionId, Role),
        requests: &mut Vec<Request>,
        now: Duration,
    ) {
        // A driver without threads, such as the simulator, reaches the partitions only here.
        if requests.first().and_then(find_written_log).is_some() {
            self.lend_partitions();
            self.apply_in_partition(connection, requests);
            self.collect_partitions();
        }
        for request in requests.drain(..) {
            let written_log = find_written_log(&request);
            self.handle_request(connection, role, request, now);
            if let Some(id) = written_log {
                self.replica.move_to_partition(id, get_partition_index(connection));
            }
        }
    }
}
