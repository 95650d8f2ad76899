//! Finds the imports and large commits whose host has stopped sending their chunks.
//!
//! A node has acknowledged those chunks, so it may not drop them: only a later generation ends the
//! batch. The node therefore opens and closes such a database, with `OpenMode::Recover`. That is safe at
//! any time, and fences a host that was only paused. A quorum must first confirm that the batch has not
//! advanced, because this node may have been cut off from a running host.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{DatabaseId, Generation, Rank, RecordKind};

use crate::Votes;
use crate::export::ReplicaState;
use crate::replica::{Log, Replica};

/// Ten times the default `durability_timeout`, after which a running host would have stopped itself.
pub const UNFINISHED_BATCH_TIMEOUT: Duration = Duration::from_mins(5);
/// The interval at which the caller invokes [`BatchWatcher::take_abandoned`].
pub const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// The logs that one call visits, which bounds the time for which it stops commits.
const SCANNED_LOG_COUNT: usize = 1024;

/// The state of a log that ends in a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnfinishedBatch {
    pub rank: Rank,
    pub promised: Generation,
}

impl UnfinishedBatch {
    fn from_log(log: &Log) -> Option<Self> {
        (log.get_last_kind() == Some(&RecordKind::Chunk))
            .then(|| Self { rank: log.get_head().get_rank(), promised: log.get_promised() })
    }

    /// Returns whether the batch is abandoned, once `votes` has a quorum.
    pub fn is_abandoned(self, votes: &Votes<ReplicaState>) -> Option<bool> {
        let has_advanced = |(_, state): (usize, &ReplicaState)| {
            state.log.head.get_rank() > self.rank || state.promised > self.promised
        };
        let quorum = votes.iter_quorums().next()?;
        Some(!quorum.into_iter().any(has_advanced))
    }
}

/// Scans the logs in memory, which include all with unfolded records.
#[derive(Debug, Default)]
pub struct BatchWatcher {
    cursor: Option<DatabaseId>,
    /// Each with the time since which it has not changed, or was last returned.
    batches: BTreeMap<DatabaseId, (UnfinishedBatch, Duration)>,
}

impl BatchWatcher {
    /// Returns up to `max_count` batches that have not changed for `timeout`. One that remains is
    /// returned again after as long.
    pub fn take_abandoned(
        &mut self,
        replica: &Replica,
        (timeout, max_count): (Duration, usize),
        now: Duration,
    ) -> Vec<(DatabaseId, UnfinishedBatch)> {
        let find_batch = |id| UnfinishedBatch::from_log(replica.get_log(id)?);
        self.batches.retain(|id, (batch, _)| find_batch(*id) == Some(*batch));
        let logs = replica.iter_resident_logs(self.cursor.take()).take(SCANNED_LOG_COUNT);
        for (count, (id, log)) in (1..).zip(logs) {
            self.cursor = (count == SCANNED_LOG_COUNT).then_some(id);
            if let Some(batch) = UnfinishedBatch::from_log(log)
                && replica.is_voting(replica.get_map().get_shard(id))
            {
                self.batches.entry(id).or_insert((batch, now));
            }
        }
        let due = self.batches.iter_mut().filter(|(_, (_, time))| now >= *time + timeout);
        let restart_timer = |(id, (batch, time)): (&DatabaseId, &mut (_, Duration))| {
            *time = now;
            (*id, *batch)
        };
        due.take(max_count).map(restart_timer).collect()
    }
}
