//! The index: the entries of idle databases, which take no memory.
//!
//! It is a list of immutable *runs*, each sorted by identifier. A database's entry is the one in the
//! catalog, or else the one in the newest run that has any. An empty entry counts as none.
//!
//! ```text
//! root -> footer of a run -> block of entries -> layers
//!                         -> block of names
//!                         -> totals
//! ```
//!
//! Invariants:
//! 1. Each arrow carries its target's checksum, and each run is stored twice.
//! 2. A lookup that can read neither copy sets [`IdleIndex::get_failure`]. Its result is wrong, so
//!    the driver checks that after each use of the node, and exits before anything leaves it.
//! 3. A start reads the footers and the [`totals`], and only the entries that the catalog or the WAL
//!    replaces. After a failed lookup it reads all, and [`repair`]s the index.
//! 4. A lost footer is a lost catalog: every shard recovers from both peers.
//!
//! See `journal/idle-index.md`.

mod repair;
mod run;
mod scan;
#[cfg(test)]
mod tests;
mod totals;
mod writer;

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use pagegate_protocol::{ClusterMap, DatabaseId, ShardId};
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};
use pagegate_replication::replica::{IdleLogs, Log};
use parking_lot::RwLock;

pub use self::repair::is_index_verification_due;
pub(crate) use self::repair::{VERIFICATION_FILE_NAME, repair_runs};
pub(crate) use self::run::{MAX_RUN_COUNT, Run, RunReference};
pub(crate) use self::scan::{ReadMode, scan_runs};
use self::totals::Totals;
pub(crate) use self::writer::RunMerge;
use crate::pages::Entry;
use crate::{Directory, StorageError};

/// Newest first.
pub(crate) type Runs = Arc<[Arc<Run>]>;

/// `runs` are newest first.
fn find_newest_entry<'a>(
    mut runs: impl Iterator<Item = &'a Arc<Run>>,
    id: DatabaseId,
) -> Result<Option<Entry>, StorageError> {
    let found = runs.find_map(|run| run.find_entry(id).transpose()).transpose()?;
    Ok(found.filter(|entry| !entry.is_empty()))
}

/// `runs` are newest first.
fn sum_totals(runs: &[Arc<Run>]) -> Result<Totals, StorageError> {
    let mut totals = runs.iter().rev().map(|run| run.read_totals());
    let oldest = totals.next().transpose()?.unwrap_or_default();
    totals.try_fold(oldest, |mut sum, newer| newer.map(|newer| sum.add_totals(newer)).map(|()| sum))
}

/// Any thread may read it. Its runs change only under the node's lock.
#[derive(Debug, Default)]
pub struct IdleIndex {
    runs: RwLock<Runs>,
    failure: OnceLock<StorageError>,
}

impl IdleIndex {
    pub(crate) fn open(
        directory: &Directory,
        references: &[RunReference],
    ) -> Result<Self, StorageError> {
        let runs =
            references.iter().map(|reference| Run::open(directory, *reference, 0).map(Arc::new));
        Ok(Self { runs: RwLock::new(runs.collect::<Result<_, _>>()?), failure: OnceLock::new() })
    }

    pub(crate) fn get_runs(&self) -> Runs {
        self.runs.read().clone()
    }

    /// Puts `run` in the place of the `count` newest runs.
    pub(crate) fn replace_runs(&self, count: usize, run: Run) {
        let mut runs = self.runs.write();
        *runs = std::iter::once(Arc::new(run)).chain(runs[count..].iter().cloned()).collect();
    }

    /// Returns the error of a lookup that has failed. The node must then exit.
    pub fn get_failure(&self) -> Option<&StorageError> {
        self.failure.get()
    }

    pub(crate) fn record_failure(&self, error: StorageError) {
        count_branch("index: lookup failed");
        tracing::error!(%error, "neither copy of the index can be read");
        self.failure.get_or_init(|| error);
    }

    /// Returns the size of one copy of all runs.
    pub fn count_disk_bytes(&self) -> u64 {
        self.runs.read().iter().map(|run| run.reference.get_length()).sum()
    }

    pub fn count_memory_bytes(&self) -> u64 {
        self.runs.read().iter().map(|run| run.count_memory_bytes()).sum()
    }

    /// Returns false if no run has an entry of `id`. It reads nothing.
    pub fn may_contain(&self, id: DatabaseId) -> bool {
        self.runs.read().iter().any(|run| run.find_block(id).is_some())
    }

    /// Returns whether a read has found a run with only one intact copy.
    pub fn has_damaged_copy(&self) -> bool {
        self.runs.read().iter().any(|run| run.is_damaged())
    }

    /// Returns whether no entry was ever stored.
    pub fn is_empty(&self) -> bool {
        self.runs.read().is_empty()
    }

    fn read_entry(&self, id: DatabaseId) -> Result<Option<Entry>, StorageError> {
        let mut runs = self.get_runs().to_vec();
        if has_bug(Bug::OldestRunWins) {
            runs.reverse();
        }
        find_newest_entry(runs.iter(), id)
    }

    /// Returns the totals of the entries, without those of the databases `resident_ids`.
    pub(crate) fn read_totals(
        &self,
        map: &ClusterMap,
        resident_ids: impl Iterator<Item = DatabaseId>,
    ) -> Result<Totals, StorageError> {
        let mut totals = sum_totals(&self.get_runs())?;
        for id in resident_ids {
            self.read_entry(id)?.inspect(|entry| totals.add_entry(map, id, entry, -1));
        }
        let is_consistent = totals.normalize(map);
        let error = || StorageError::Damaged("the totals of the index are inconsistent".to_owned());
        is_consistent.then_some(totals).ok_or_else(error)
    }

    /// It blocks on the disk, unless [`Self::prefetch_entry`] has loaded the block.
    pub(crate) fn find_entry(&self, id: DatabaseId) -> Option<Entry> {
        if !self.may_contain(id) {
            return None;
        }
        self.read_entry(id).map_err(|error| self.record_failure(error)).ok()?
    }

    /// Loads what a lookup of `id` reads into the kernel's cache. The lookup reports any error.
    pub fn prefetch_entry(&self, id: DatabaseId) {
        drop(self.read_entry(id));
    }

    /// Like [`Self::prefetch_entry`], for the first `count` entries of [`IdleLogs::list_named`].
    pub fn prefetch_named(
        &self,
        shard: ShardId,
        prefix: &str,
        ids: RangeInclusive<DatabaseId>,
        count: usize,
    ) {
        let named = self.list_named(shard, prefix).into_iter().flatten();
        named.filter(|id| ids.contains(id)).take(count).for_each(|id| self.prefetch_entry(id));
    }

    /// Like [`Self::prefetch_entry`], for the first `count` entries within `ids`.
    pub fn prefetch_range(&self, ids: RangeInclusive<DatabaseId>, count: usize) {
        scan_runs(&self.get_runs(), ids, ReadMode::Cached).take(count).for_each(drop);
    }
}

impl IdleLogs for IdleIndex {
    fn find_log(&self, id: DatabaseId) -> Option<Log> {
        Some(self.find_entry(id)?.restore_log(Vec::new()))
    }

    fn iter_logs(
        &self,
        ids: RangeInclusive<DatabaseId>,
        since_pause: u32,
    ) -> Box<dyn Iterator<Item = (DatabaseId, Log)> + '_> {
        let runs = self.get_runs();
        let count = runs.partition_point(|run| run.pause_number >= since_pause);
        let entries = scan_runs(&runs[..count], ids, ReadMode::Cached).decode_entries();
        let entries = entries.map_while(|it| it.map_err(|error| self.record_failure(error)).ok());
        Box::new(entries.map(|(id, entry)| (id, entry.restore_log(Vec::new()))))
    }

    fn list_named(&self, shard: ShardId, prefix: &str) -> Option<Vec<DatabaseId>> {
        let mut ids = Vec::new();
        // The names repeat what the entries say, so their loss only makes a listing slow.
        self.get_runs().iter().try_for_each(|run| run.list_named(shard, prefix, &mut ids)).ok()?;
        ids.sort_unstable();
        ids.dedup();
        Some(ids)
    }
}
