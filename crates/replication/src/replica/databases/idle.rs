//! The databases that are not in memory.
//!
//! Invariants:
//! 1. A database that is not in memory is the log that [`IdleLogs`] has, and otherwise absent. Every
//!    accessor of [`Databases`] without `resident` in its name follows that, so no caller can tell.
//! 2. Such a database has no owner, no copy in progress, no damage, and nothing to fold.
//! 3. A shared borrow leaves it on disk, and a mutable one loads it.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::{Bound, RangeBounds, RangeInclusive};
use std::sync::Arc;

use itertools::Itertools;
use pagegate_protocol::{
    ClusterMap, DatabaseId, LEAF_COUNT, Leaves, LogSummary, RecordKind, ShardId,
};

use super::{Databases, IdleTotals, SavedHead};
use crate::instrumentation::{Bug, count_branch, has_bug};
use crate::replica::database::Database;
use crate::replica::{ConnectionId, Log, Replica, ReplicaOutput};

/// The logs that the storage engine holds on disk. A log in memory takes precedence, and an empty
/// one is never returned. If a read fails, the driver discards all output and ends the process.
pub trait IdleLogs: Debug + Send + Sync {
    fn find_log(&self, id: DatabaseId) -> Option<Log>;

    /// Iterates in the order of the identifiers. It may omit the logs that have not changed since
    /// the archive's pause `since_pause`, unless that is 0.
    fn iter_logs(
        &self,
        ids: RangeInclusive<DatabaseId>,
        since_pause: u32,
    ) -> Box<dyn Iterator<Item = (DatabaseId, Log)> + '_>;

    /// Lists in order at least the databases of `shard` whose name starts with `prefix`. Returns
    /// `None` if only a scan can find them.
    fn list_named(&self, shard: ShardId, prefix: &str) -> Option<Vec<DatabaseId>>;
}

#[derive(Clone, Debug)]
pub(super) struct IdleDatabases {
    /// Any map of the cluster. They all give a database the same shard.
    map: Arc<ClusterMap>,
    logs: Option<Arc<dyn IdleLogs>>,
    /// Those of `logs` that are not in memory.
    pub count: usize,
    /// Their digest, for each leaf of a shard.
    digests: BTreeMap<ShardId, Box<[u128; LEAF_COUNT]>>,
    /// Owns what shared borrows refer to, until the next mutable one.
    borrowed: Option<Box<boxcar::Vec<Box<Database>>>>,
}

pub(super) type Bounds = (Bound<DatabaseId>, Bound<DatabaseId>);

pub(super) fn get_bounds(ids: &impl RangeBounds<DatabaseId>) -> Bounds {
    (ids.start_bound().cloned(), ids.end_bound().cloned())
}

pub(super) fn build_database(id: DatabaseId, log: Log) -> Database {
    let mut database = Database::new(id);
    database.log = log;
    database
}

#[allow(clippy::borrowed_box)]
impl IdleDatabases {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self { map, logs: None, count: 0, digests: BTreeMap::new(), borrowed: None }
    }

    fn get_digests_mut(&mut self, shard: ShardId) -> &mut [u128; LEAF_COUNT] {
        self.digests.entry(shard).or_insert_with(|| Box::new([0; LEAF_COUNT]))
    }

    /// Adds `database` to the count and the digests, or with a `sign` of -1 subtracts it.
    fn update_totals(&mut self, database: &Database, sign: isize) {
        let shard = self.map.get_shard(database.id);
        let leaf = Leaves::new(&self.map.get_id_range(shard)).get_leaf(database.id);
        let own = database.summarize().compute_digest();
        let digest = &mut self.get_digests_mut(shard)[usize::from(leaf)];
        *digest = digest.wrapping_add(own.wrapping_mul(sign as u128));
        self.count = self.count.saturating_add_signed(sign);
    }

    fn find_log(&self, id: DatabaseId) -> Option<Log> {
        self.logs.as_ref().filter(|_| !has_bug(Bug::IdleLogIsAbsent))?.find_log(id)
    }

    pub fn iter_logs(
        &self,
        bounds: Bounds,
        since_pause: u32,
    ) -> impl Iterator<Item = (DatabaseId, Log)> {
        let get_limit = |bound, default| match bound {
            Bound::Included(id) | Bound::Excluded(id) => id,
            Bound::Unbounded => default,
        };
        let ids = get_limit(bounds.0, DatabaseId::MIN)..=get_limit(bounds.1, DatabaseId::MAX);
        let logs = self.logs.as_ref().map(|logs| logs.iter_logs(ids, since_pause));
        logs.into_iter().flatten().filter(move |(id, _)| bounds.contains(id))
    }

    pub fn lend(&self, id: DatabaseId, log: Log) -> &Box<Database> {
        let borrowed = self.borrowed.as_ref().expect("it is set together with the logs");
        &borrowed[borrowed.push(Box::new(build_database(id, log)))]
    }

    pub fn borrow(&self, id: DatabaseId) -> Option<&Box<Database>> {
        Some(self.lend(id, self.find_log(id)?))
    }

    pub fn end_borrows(&mut self) {
        self.borrowed
            .iter_mut()
            .filter(|it| !it.is_empty())
            .for_each(|it| **it = boxcar::Vec::new());
    }
}

#[allow(clippy::borrowed_box)]
impl Databases {
    pub fn range(
        &self,
        ids: impl RangeBounds<DatabaseId>,
    ) -> impl Iterator<Item = (&DatabaseId, &Box<Database>)> {
        let bounds = get_bounds(&ids);
        let idle = self.idle.iter_logs(bounds, 0).filter(|(id, _)| !self.is_resident(id));
        let idle = idle.map(|(id, log)| self.idle.lend(id, log)).map(|it| (&it.id, it));
        self.iter_resident(bounds).merge_by(idle, |resident, idle| resident.0 < idle.0)
    }

    /// Like [`Self::range`] within `shard`, but it may omit the databases whose name does not start
    /// with `prefix`.
    pub fn iter_named<'a>(
        &'a self,
        (shard, prefix): (ShardId, &str),
        ids: Bounds,
    ) -> Box<dyn Iterator<Item = &'a Box<Database>> + 'a> {
        let logs = self.idle.logs.as_ref().filter(|_| !prefix.is_empty());
        let Some(named) = logs.and_then(|logs| logs.list_named(shard, prefix)) else {
            return Box::new(self.range(ids).map(|(_, database)| database));
        };
        let idle = named.into_iter().filter(move |id| ids.contains(id) && !self.is_resident(id));
        let resident = self.iter_resident(ids).map(|(_, database)| database);
        Box::new(
            resident.merge_by(idle.filter_map(|id| self.idle.borrow(id)), |left, right| {
                left.id < right.id
            }),
        )
    }

    fn load_log(&mut self, id: DatabaseId, log: Log) {
        count_branch("index: log loaded");
        let (database, mut saved_head) = (build_database(id, log), SavedHead::default());
        saved_head.save(self.pause_number, &database.log);
        self.idle.update_totals(&database, -1);
        self.insert_resident(Box::new(database), saved_head);
    }

    /// Returns the digests of the shard with `ids`, for its databases that are neither in memory nor
    /// in `omitted`.
    pub fn compute_idle_digests(
        &self,
        ids: &RangeInclusive<DatabaseId>,
        omitted: &[LogSummary],
    ) -> [u128; LEAF_COUNT] {
        let stored = self.idle.digests.get(&self.idle.map.get_shard(*ids.start()));
        let Some(mut digests) = stored.map(|digests| **digests) else { return [0; LEAF_COUNT] };
        let omitted_ids = omitted.iter().map(|log| log.database).dedup();
        let idle_ids = omitted_ids.filter(|id| ids.contains(id) && !self.is_resident(id));
        for database in idle_ids.filter_map(|id| self.idle.borrow(id)) {
            let digest = &mut digests[usize::from(Leaves::new(ids).get_leaf(database.id))];
            *digest = digest.wrapping_sub(database.summarize().compute_digest());
        }
        digests
    }

    /// Returns whether a database of `leaf` is not in memory.
    pub fn has_idle_logs(&self, shard: ShardId, leaf: u8) -> bool {
        self.idle.digests.get(&shard).is_some_and(|digests| digests[usize::from(leaf)] != 0)
    }

    /// Returns whether the database of `summary` is not in memory, and has that summary.
    pub fn has_idle_log(&self, summary: &LogSummary) -> bool {
        let id = summary.database;
        !self.is_resident(&id)
            && self
                .idle
                .find_log(id)
                .is_some_and(|log| build_database(id, log).summarize() == *summary)
    }

    /// Puts every database within `ids` into memory.
    fn load_range(&mut self, ids: &RangeInclusive<DatabaseId>) {
        let idle = self.idle.iter_logs(get_bounds(ids), 0).filter(|(id, _)| !self.is_resident(id));
        idle.collect_vec().into_iter().for_each(|(id, log)| self.load_log(id, log));
    }

    /// Returns whether the database `id` exists. It is in memory then.
    pub fn load_database(&mut self, id: DatabaseId) -> bool {
        self.is_resident(&id) || self.idle.find_log(id).map(|log| self.load_log(id, log)).is_some()
    }

    /// Calls `update` on each database within `ids`, in their order. It loads them all.
    pub fn update_range(
        &mut self,
        ids: RangeInclusive<DatabaseId>,
        update: impl FnMut(&mut Box<Database>),
    ) {
        self.load_range(&ids);
        self.update_resident(ids, update);
    }
}

impl Replica {
    /// Follows the restoration of the logs in memory. `totals` are those of all other `logs`.
    pub fn set_idle_logs(&mut self, logs: Arc<dyn IdleLogs>, totals: IdleTotals) {
        let Databases { idle, wake_index, .. } = &mut self.databases;
        (idle.logs, idle.borrowed) = (Some(logs), Some(Box::default()));
        idle.count = totals.count as usize;
        for ((shard, leaf), digest) in totals.digests {
            idle.get_digests_mut(shard)[usize::from(leaf)] = digest;
        }
        totals.wake_times.into_iter().for_each(|(id, time)| wake_index.set_time(id, time));
        for shard in idle.digests.keys().copied().collect_vec() {
            self.retire_if_foreign(*self.map.get_id_range(shard).start());
        }
    }

    /// Precedes [`Self::start`], if [`IdleLogs`] has lost logs of the shard `id`.
    pub fn record_lost_logs(&mut self, id: ShardId, output: &mut impl ReplicaOutput) {
        self.update_shard(id, output, |shard, context| shard.record_loss(context.output));
    }

    /// Returns whether the count, the digests and the wake times agree with the logs on disk. It reads
    /// them all, so only tests call it.
    pub fn has_exact_idle_totals(&self) -> bool {
        let (Databases { idle, wake_index, .. }, mut totals) =
            (&self.databases, IdleTotals::default());
        let logs = idle.iter_logs(get_bounds(&(..)), 0);
        logs.filter(|(id, _)| !self.is_log_resident(*id))
            .for_each(|(id, log)| totals.add_log(&self.map, id, log, 1));
        let digests = idle.digests.iter().flat_map(|(shard, digests)| {
            (0..=u8::MAX).map(|leaf| (*shard, leaf)).zip(digests.iter().copied())
        });
        totals.count == idle.count as i64
            && digests.filter(|(_, digest)| *digest != 0).eq(totals.digests)
            && totals.wake_times.iter().all(|(id, time)| wake_index.find_time(*id) == *time)
    }

    /// Puts `log`, which [`IdleLogs`] has for `id`, into memory, unless that database is there.
    pub fn load_idle_log(&mut self, id: DatabaseId, log: Log) {
        if !self.databases.is_resident(&id) {
            self.databases.load_log(id, log);
        }
    }

    pub fn is_log_resident(&self, id: DatabaseId) -> bool {
        self.databases.is_resident(&id)
    }

    pub fn count_resident_logs(&self) -> usize {
        self.databases.count_resident()
    }

    pub fn count_wake_times(&self) -> usize {
        self.databases.wake_index.count_times()
    }

    /// Like [`Self::iter_logs`], for the logs in memory.
    pub fn iter_resident_logs(
        &self,
        after: Option<DatabaseId>,
    ) -> impl Iterator<Item = (DatabaseId, &Log)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let resident = self.databases.iter_resident((start, Bound::Unbounded));
        resident.map(|(id, database)| (*id, &database.log))
    }

    /// Returns the log `id` if it is in memory, and the replica needs nothing else of that database.
    /// An owner counts until its generation is closed, or until its connection no longer `is_open`.
    pub fn find_idle_log(
        &self,
        id: DatabaseId,
        is_open: impl Fn(ConnectionId) -> bool,
    ) -> Option<&Log> {
        let database = self.databases.get_resident(&id)?;
        let log = &database.log;
        let has_ended = || {
            log.get_promised() == log.get_head().generation
                && !log.get_base().has_unclosed_generation()
        };
        let is_idle = database.dirty_since.is_none()
            && database.catch_up.is_none()
            && !database.is_changed
            && log.get_head() == log.get_base().head
            && log.pages.unwritten.is_empty()
            && !log.pages.is_damaged()
            && !log.pages.is_unconfirmed
            && self.databases.has_saved_head(id)
            && (!database.get_owner_connection().is_some_and(is_open) || has_ended());
        is_idle.then_some(log)
    }

    /// Returns whether the log `id`, which is in memory, has ended since the last checkpoint captured it.
    pub fn has_ended_since_capture(&self, id: DatabaseId) -> bool {
        self.databases.get_resident(&id).is_some_and(|database| {
            let kind = database.log.get_last_kind();
            matches!(kind, Some(RecordKind::Close | RecordKind::Start { exists: false, .. }))
                && database.dirty_since.is_some()
        })
    }

    /// Frees the memory of a result of [`Self::find_idle_log`], which [`IdleLogs`] has, or which is empty.
    pub fn evict_log(&mut self, id: DatabaseId) {
        let database = self.databases.remove_resident(&id).expect("an idle log is in memory");
        if !database.log.is_empty() {
            self.databases.idle.update_totals(&database, 1);
        }
    }
}
