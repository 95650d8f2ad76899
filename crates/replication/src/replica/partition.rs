//! Handles the requests of running generations on several threads at once.
//!
//! Nearly every request extends or confirms the log of a generation that is already promised and
//! owns it. That changes nothing outside its database, so it needs only a shared reference to the
//! [`Replica`], and the [`LogPartition`] with that database. Such a request has the same effect and
//! the same output as in [`Replica::handle_request`], which takes all others.

use pagegate_protocol::{DatabaseId, RecordKind, Request, cpu_cache};

use super::{ConnectionId, LogChange, LogPartition, Replica, ReplicaOutput, VoteCache};
use crate::instrumentation::count_branch;

impl LogPartition {
    /// Loads the state that `requests` will append to into the CPU's cache.
    pub fn prefetch_logs(&self, requests: &[Request]) {
        let databases = requests.iter().filter_map(|request| match request {
            Request::Append { database, .. } => self.get(database),
            _ => None,
        });
        // In a short loop, the cache misses of many lookups overlap.
        let mut found = Vec::with_capacity(requests.len());
        found.extend(databases);
        found.iter().for_each(|database| cpu_cache::prefetch(*database));
        found.iter().for_each(|database| database.log.prefetch_tail());
    }
}

impl Replica {
    /// Moves the database `id`, if it exists, to the partition `index`.
    pub fn move_to_partition(&mut self, id: DatabaseId, index: usize) {
        self.databases.move_to_partition(id, index);
    }

    /// Removes the partition `index`. Until it is returned, a call that uses a database panics,
    /// except for [`Self::handle_in_partition`].
    pub fn lend_partition(&mut self, index: usize) -> LogPartition {
        self.databases.lend_partition(index)
    }

    /// Takes back the result of [`Self::lend_partition`].
    pub fn return_partition(&mut self, index: usize, partition: LogPartition) {
        let partition = self.databases.return_partition(index, partition);
        for id in std::mem::take(&mut partition.changed_ids) {
            self.changed_logs.add(partition.get_mut(&id).expect("a lent database is not removed"));
        }
    }

    /// Handles `request` if it changes only its database, which is in `partition`. Otherwise it
    /// returns the request, and has no effect.
    pub fn handle_in_partition(
        &self,
        (partition, votes): (&mut LogPartition, &mut VoteCache),
        connection: ConnectionId,
        request: Request,
        output: &mut impl ReplicaOutput,
    ) -> Option<Request> {
        let (id, config_epoch, generation) = match &request {
            Request::Append { database, config_epoch, record, .. } => {
                (*database, *config_epoch, record.generation)
            }
            Request::Sync { database, config_epoch, generation, .. } => {
                (*database, *config_epoch, *generation)
            }
            _ => return Some(request),
        };
        let shard = self.map.get_shard(id);
        let (own_epoch, vote) = *votes.0.entry(shard).or_insert_with(|| {
            let vote = self.shards.get(&shard).and_then(|shard| shard.get_vote());
            (self.map.get_config(shard).epoch, vote)
        });
        let is_current = vote.is_some() && own_epoch == config_epoch;
        let database = partition.get_mut(&id).filter(|database| {
            is_current
                && database.is_owned_by(connection, generation)
                && database.log.get_promised() == generation
                && database.catch_up.is_none()
        });
        let Some(database) = database else { return Some(request) };
        let mut wake_time = None;
        match request {
            Request::Append { record, durable_index, .. }
                if database.log.is_extended_by(&record) && record.is_valid() =>
            {
                count_branch("partition: record appended");
                if let RecordKind::WakeBatch(time) = record.kind {
                    wake_time = Some(time);
                }
                database.write(LogChange::Append { record, durable_index }, output);
            }
            Request::Sync { sent_index, durable_index, .. }
                if database.log.get_head().get_rank() >= (generation, sent_index) =>
            {
                count_branch("partition: head confirmed");
                database.declare_durable(generation, durable_index, output);
            }
            _ => return Some(request),
        }
        database.acknowledge(vote, output);
        if !database.is_changed {
            partition.changed_ids.push(id);
        }
        if let Some(time) = wake_time {
            partition.wake_times.push((id, time));
        }
        None
    }
}
