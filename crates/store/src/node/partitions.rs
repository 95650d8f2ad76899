//! What a node does in a partition: the logs that some of its connections write.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use pagegate_engine::Outbox;
use pagegate_protocol::{DatabaseId, Request, Role};
use pagegate_replication::replica::{
    ConnectionId, LogPartition, Replica, ReplicaOutput, VoteCache,
};

use super::Node;
use super::credit::CreditShare;

/// A connection belongs to the partition of its identifier modulo this.
pub const PARTITION_COUNT: usize = 8;

pub(crate) fn get_partition_index(connection: ConnectionId) -> usize {
    connection.0 as usize % PARTITION_COUNT
}

/// A replica that cannot change while a [`LentPartition`] refers to it.
pub(super) struct SharedReplica(pub Arc<Replica>);

impl Deref for SharedReplica {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.0
    }
}

impl DerefMut for SharedReplica {
    fn deref_mut(&mut self) -> &mut Replica {
        Arc::get_mut(&mut self.0).expect("the replica changes only while no partition is lent")
    }
}

/// Handles and removes the longest prefix of `requests` that changes nothing but `logs`.
fn apply_in_partition(
    (replica, logs, votes): (&Replica, &mut LogPartition, &mut VoteCache),
    credit_share: CreditShare,
    connection: ConnectionId,
    requests: &mut Vec<Request>,
    outbox: &mut Outbox,
) {
    logs.prefetch_logs(requests);
    let mut remainder = requests.drain(..);
    let declined = remainder.find_map(|request| match request {
        Request::GetCredit { sequence } => {
            outbox.send_reply(connection, &credit_share.build_reply(sequence));
            None
        }
        _ => replica.handle_in_partition((logs, votes), connection, request, outbox),
    });
    let remainder: Vec<_> = declined.into_iter().chain(remainder).collect();
    requests.extend(remainder);
}

fn find_written_log(request: &Request) -> Option<DatabaseId> {
    match request {
        Request::Append { database, .. } | Request::Sync { database, .. } => Some(*database),
        _ => None,
    }
}

/// All that a thread needs for the commits of one partition, without the [`Node`].
pub(crate) struct LentPartition {
    replica: Arc<Replica>,
    logs: LogPartition,
    votes: VoteCache,
    credit_share: CreditShare,
}

impl LentPartition {
    /// Handles and removes the longest prefix of `requests` that needs only this partition.
    pub fn handle_requests(
        &mut self,
        connection: ConnectionId,
        requests: &mut Vec<Request>,
        outbox: &mut Outbox,
    ) {
        let state = (&*self.replica, &mut self.logs, &mut self.votes);
        apply_in_partition(state, self.credit_share, connection, requests, outbox);
    }
}

impl Node {
    /// Lends all partitions. Until they return, a call that uses a log or changes the replica panics.
    pub(crate) fn lend_partitions(&mut self) -> [LentPartition; PARTITION_COUNT] {
        let logs = std::array::from_fn(|index| self.replica.lend_partition(index));
        let credit_share = self.compute_credit_share();
        logs.map(|logs| LentPartition {
            replica: self.replica.0.clone(),
            logs,
            votes: VoteCache::default(),
            credit_share,
        })
    }

    /// Takes back the result of [`Self::lend_partitions`].
    pub(crate) fn return_partitions(&mut self, partitions: [LentPartition; PARTITION_COUNT]) {
        for (index, logs) in partitions.map(|partition| partition.logs).into_iter().enumerate() {
            self.replica.return_partition(index, logs);
        }
    }

    /// Returns whether every partition is lent, and none was lost in a panic.
    pub(crate) fn has_lent_partitions(&self) -> bool {
        Arc::strong_count(&self.replica.0) == 1 + PARTITION_COUNT
    }

    /// See [`Outbox::prepare_partition`].
    pub(crate) fn prepare_outbox(&self, outbox: &mut Outbox) {
        self.outbox.prepare_partition(outbox);
    }

    /// Moves the output of a partition to the open group.
    pub(crate) fn append_output(&mut self, output: &mut Outbox) {
        self.outbox.append_output(output);
    }

    /// Handles and removes `requests`, which are admitted, and moves the logs that they write to the
    /// partition of `connection`.
    pub(super) fn apply_requests(
        &mut self,
        (connection, role): (ConnectionId, Role),
        requests: &mut Vec<Request>,
        now: Duration,
    ) {
        let index = get_partition_index(connection);
        // A driver without threads, such as the simulator, reaches the partitions' code only here.
        if requests.first().and_then(find_written_log).is_some() && !self.is_disk_low() {
            let (mut logs, share) =
                (self.replica.lend_partition(index), self.compute_credit_share());
            let state = (&*self.replica, &mut logs, &mut VoteCache::default());
            apply_in_partition(state, share, connection, requests, &mut self.outbox);
            self.replica.return_partition(index, logs);
        }
        for request in requests.drain(..) {
            let written_log = find_written_log(&request);
            self.handle_request(connection, role, request, now);
            if let Some(id) = written_log {
                self.replica.move_to_partition(id, index);
            }
        }
    }
}
