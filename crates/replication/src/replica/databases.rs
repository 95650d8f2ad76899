//! The databases of a replica, divided into partitions that threads can change at the same time.

mod idle;
mod idle_totals;
mod saved_heads;
mod wake_index;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::ops::{Index, RangeBounds};
use std::sync::Arc;

use foldhash::HashMap;
use pagegate_protocol::{ClusterMap, DatabaseId, Position, ShardId, WakeTime};

use self::idle::IdleDatabases;
pub use self::idle::IdleLogs;
pub use self::idle_totals::IdleTotals;
use self::saved_heads::SavedHead;
use self::wake_index::WakeIndex;
use super::database::Database;
use super::lag_counts::{LagCounts, ShardLagCounts};

#[derive(Clone, Debug)]
struct Entry {
    database: Box<Database>,
    /// Whether the database is in [`LogPartition::listed_ids`].
    is_listed: bool,
    /// Every mutable borrow of `database` saves it first.
    saved_head: SavedHead,
}

impl Entry {
    fn add_to_list(&mut self, listed_ids: &mut Vec<DatabaseId>) {
        if !std::mem::replace(&mut self.is_listed, true) {
            listed_ids.push(self.database.id);
        }
    }
}

/// Some of a replica's databases; see [`Replica::lend_partition`](super::Replica::lend_partition).
///
/// Every record needs several lookups, and a B-tree's mispredicted branches keep their cache misses
/// from overlapping. No output depends on the table's order, so the replica stays deterministic.
#[derive(Clone, Debug, Default)]
pub struct LogPartition {
    entries: HashMap<DatabaseId, Entry>,
    /// The dirty databases. One that is clean, has moved or was removed may be listed too.
    listed_ids: Vec<DatabaseId>,
    /// The databases that changed while the partition was lent, and are not in `ChangedLogs`.
    pub(super) changed_ids: Vec<DatabaseId>,
    /// The wake times that were appended while the partition was lent, in order.
    pub(super) wake_times: Vec<(DatabaseId, Option<WakeTime>)>,
    /// That of [`Databases`], while the partition is lent.
    pause_number: u32,
}

impl LogPartition {
    pub(super) fn get(&self, id: &DatabaseId) -> Option<&Database> {
        self.entries.get(id).map(|entry| &*entry.database)
    }

    pub(super) fn get_mut(&mut self, id: &DatabaseId) -> Option<&mut Box<Database>> {
        let entry = self.entries.get_mut(id)?;
        entry.add_to_list(&mut self.listed_ids);
        entry.saved_head.save(self.pause_number, &entry.database.log);
        Some(&mut entry.database)
    }

    /// Records what has become of the database `id`, whose part of `lag_counts` was `old` and whose head
    /// was `old_head`. Returns false if it is in another partition.
    fn record_change(
        &mut self,
        id: &DatabaseId,
        (old, old_head): (LagCounts, Position),
        (lag_counts, wake_index): (&mut ShardLagCounts, &mut WakeIndex),
    ) -> bool {
        let Some(entry) = self.entries.get_mut(id) else { return false };
        if entry.database.dirty_since.is_some() {
            entry.add_to_list(&mut self.listed_ids);
        }
        lag_counts.apply_change((old, &entry.database));
        if entry.database.log.get_head().position != old_head {
            wake_index.update_log(*id, &entry.database.log);
        }
        true
    }
}

/// A map in the order of the identifiers. A new database is in partition 0, and an [idle] one in none.
#[derive(Clone, Debug)]
pub(super) struct Databases {
    partition_indexes: BTreeMap<DatabaseId, usize>,
    partitions: Vec<LogPartition>,
    /// While this is not 0, a database could be mistaken for absent, so every access panics.
    lent_count: usize,
    lag_counts: ShardLagCounts,
    wake_index: WakeIndex,
    idle: IdleDatabases,
    /// The database that was last borrowed for a change, with its part of `lag_counts` and its head.
    /// Only it can differ from those counts and from `wake_index`, or be dirty and not listed.
    unrecorded: Option<(DatabaseId, (LagCounts, Position))>,
    /// The pauses of this process so far.
    pause_number: u32,
    /// Whether the heads of the last pause can still be listed.
    has_saved_heads: bool,
}

// The boxes are a part of the values' type, which callers name.
#[allow(clippy::borrowed_box)]
impl Databases {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self {
            partition_indexes: BTreeMap::new(),
            partitions: vec![LogPartition::default()],
            lent_count: 0,
            lag_counts: ShardLagCounts::new(map.clone()),
            wake_index: WakeIndex::new(map.clone()),
            idle: IdleDatabases::new(map),
            unrecorded: None,
            pause_number: 0,
            has_saved_heads: false,
        }
    }

    pub fn len(&self) -> usize {
        self.count_resident() + self.idle.count
    }

    pub fn count_resident(&self) -> usize {
        self.partition_indexes.len()
    }

    pub fn is_resident(&self, id: &DatabaseId) -> bool {
        self.find_partition(id).is_some()
    }

    fn assert_complete(&self) {
        assert_eq!(self.lent_count, 0, "a database is accessed while partitions are lent");
    }

    pub fn get(&self, id: &DatabaseId) -> Option<&Box<Database>> {
        self.get_resident(id).or_else(|| self.idle.borrow(*id))
    }

    fn get_resident(&self, id: &DatabaseId) -> Option<&Box<Database>> {
        self.assert_complete();
        self.partitions.iter().find_map(|it| it.entries.get(id)).map(|entry| &entry.database)
    }

    pub fn get_mut(&mut self, id: &DatabaseId) -> Option<&mut Box<Database>> {
        self.record_last_change();
        self.load_database(*id);
        let Entry { database, saved_head, .. } =
            self.partitions.iter_mut().find_map(|it| it.entries.get_mut(id))?;
        saved_head.save(self.pause_number, &database.log);
        self.unrecorded =
            Some((*id, (LagCounts::from_database(database), database.log.get_head().position)));
        Some(database)
    }

    fn record_last_change(&mut self) {
        self.idle.end_borrows();
        if let Some((id, old)) = self.unrecorded.take() {
            let is_found = self
                .partitions
                .iter_mut()
                .any(|it| it.record_change(&id, old, (&mut self.lag_counts, &mut self.wake_index)));
            assert!(is_found, "the change of {id} was not recorded before its removal");
        }
    }

    pub fn get_lag_counts(&self, shard: ShardId) -> LagCounts {
        self.lag_counts.get_counts(shard, self.unrecorded.map(|(id, (old, _))| (old, &*self[&id])))
    }

    fn find_partition(&self, id: &DatabaseId) -> Option<usize> {
        self.assert_complete();
        self.partitions.iter().position(|partition| partition.entries.contains_key(id))
    }

    pub fn get_or_insert_with(
        &mut self,
        id: DatabaseId,
        create_database: impl FnOnce() -> Box<Database>,
    ) -> &mut Box<Database> {
        if !self.load_database(id) {
            self.insert_resident(create_database(), SavedHead::default());
        }
        self.get_mut(&id).expect("it was inserted above")
    }

    fn insert_resident(&mut self, database: Box<Database>, saved_head: SavedHead) {
        self.partition_indexes.insert(database.id, 0);
        self.partitions[0]
            .entries
            .insert(database.id, Entry { database, is_listed: false, saved_head });
    }

    fn remove_resident(&mut self, id: &DatabaseId) -> Option<Box<Database>> {
        self.assert_complete();
        self.record_last_change();
        let index = self.partition_indexes.remove(id)?;
        let database = self.partitions[index].entries.remove(id)?.database;
        let entries = &mut self.partitions[index].entries;
        if entries.len() < entries.capacity() / 16 {
            entries.shrink_to(2 * entries.len());
        }
        assert!(database.catch_up.is_none(), "the lagging database {id} was removed");
        Some(database)
    }

    /// [`IdleLogs`] must not have the database, which would otherwise return.
    pub fn remove(&mut self, id: &DatabaseId) -> Option<Box<Database>> {
        self.remove_resident(id).inspect(|_| self.wake_index.set_time(*id, None))
    }

    pub fn values(&self) -> impl Iterator<Item = &Box<Database>> {
        self.range(..).map(|(_, database)| database)
    }

    /// Like [`Self::range`], for the databases in memory.
    pub fn iter_resident(
        &self,
        ids: impl RangeBounds<DatabaseId>,
    ) -> impl Iterator<Item = (&DatabaseId, &Box<Database>)> {
        self.assert_complete();
        let indexes = self.partition_indexes.range(ids);
        indexes.map(|(id, index)| (id, &self.partitions[*index].entries[id].database))
    }

    /// Like [`Self::update_range`], for the databases in memory.
    pub fn update_resident(
        &mut self,
        ids: impl RangeBounds<DatabaseId>,
        mut update: impl FnMut(&mut Box<Database>),
    ) {
        self.assert_complete();
        self.record_last_change();
        for (id, index) in self.partition_indexes.range(ids) {
            let partition = &mut self.partitions[*index];
            let Entry { database, saved_head, .. } =
                partition.entries.get_mut(id).expect("the partition has it");
            saved_head.save(self.pause_number, &database.log);
            let old = (LagCounts::from_database(database), database.log.get_head().position);
            update(database);
            partition.record_change(id, old, (&mut self.lag_counts, &mut self.wake_index));
        }
    }

    /// Lists the dirty databases, in no order. It visits only those that were dirty at the last
    /// call, or have changed since then.
    pub fn list_dirty_ids(&mut self) -> Vec<DatabaseId> {
        self.assert_complete();
        self.record_last_change();
        let mut dirty_ids = Vec::new();
        for LogPartition { entries, listed_ids, .. } in &mut self.partitions {
            // A database that has moved away and back is listed twice.
            listed_ids.sort_unstable();
            listed_ids.dedup();
            listed_ids.retain(|id| {
                entries.get_mut(id).is_some_and(|entry| {
                    entry.is_listed = entry.database.dirty_since.is_some();
                    entry.is_listed
                })
            });
            dirty_ids.extend_from_slice(listed_ids);
        }
        debug_assert_eq!(
            dirty_ids.len(),
            self.iter_resident(..).filter(|(_, it)| it.dirty_since.is_some()).count()
        );
        dirty_ids
    }

    fn get_partition_mut(&mut self, index: usize) -> &mut LogPartition {
        if index >= self.partitions.len() {
            self.partitions.resize_with(index + 1, LogPartition::default);
        }
        &mut self.partitions[index]
    }

    /// Moves the database `id`, if it exists, to the partition `index`.
    pub fn move_to_partition(&mut self, id: DatabaseId, index: usize) {
        let Some(old_index) = self.find_partition(&id).filter(|old| *old != index) else { return };
        let entry = self.partitions[old_index].entries.remove(&id).expect("found above");
        let partition = self.get_partition_mut(index);
        partition.listed_ids.extend(entry.is_listed.then_some(id));
        partition.entries.insert(id, entry);
        self.partition_indexes.insert(id, index);
    }

    /// No lagging database may change while it is lent.
    pub fn lend_partition(&mut self, index: usize) -> LogPartition {
        self.record_last_change();
        self.lent_count += 1;
        LogPartition {
            pause_number: self.pause_number,
            ..std::mem::take(self.get_partition_mut(index))
        }
    }

    /// Returns the partition in its place.
    pub fn return_partition(
        &mut self,
        index: usize,
        mut partition: LogPartition,
    ) -> &mut LogPartition {
        partition.wake_times.drain(..).for_each(|(id, time)| self.wake_index.set_time(id, time));
        self.lent_count -= 1;
        self.partitions[index] = partition;
        &mut self.partitions[index]
    }
}

impl Index<&DatabaseId> for Databases {
    type Output = Box<Database>;

    fn index(&self, id: &DatabaseId) -> &Box<Database> {
        self.get(id).expect("the database exists")
    }
}

/// The division into partitions changes no output, so equality and the hash omit it.
impl PartialEq for Databases {
    fn eq(&self, other: &Self) -> bool {
        self.values().eq(other.values())
    }
}

impl Eq for Databases {}

impl Hash for Databases {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.len().hash(hasher);
        self.values().for_each(|database| database.hash(hasher));
    }
}
