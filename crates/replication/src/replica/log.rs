//! The durable state of one database on one replica.
//!
//! ```text
//! index:   0 ............ base ............ durable_index ............ head
//!          image + unwritten | records
//! ```
//!
//! Invariants:
//! 1. `records` is a hash chain on `base.head`, and `base` is never in the middle of a batch.
//! 2. `base.index <= durable_index <= head.index`. No record up to `durable_index` is replaced.
//! 3. `promised` is at least the generation of the last record.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_protocol::{
    DatabaseId, Generation, Head, LogState, Position, Record, RecordKind, Snapshot,
};
use serde::{Deserialize, Serialize};

use super::{ImageLocation, LogChange, PageView, PatchGroup};
use crate::instrumentation::{Bug, count_branch, has_bug};

/// A shorter patch list may pin a frame much larger than itself.
const MAX_COPIED_PATCH_BYTES: usize = 16 << 10;

/// The pages at a log's base.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BasePages {
    pub image: Option<ImageLocation>,
    /// The patch lists that are folded but not yet in `image`.
    pub unwritten: Vec<PatchGroup>,
    /// Whether the pages failed a check, so that a full copy from a peer must replace them.
    pub is_damaged: bool,
    /// The number of full copies so far. A checkpoint of an earlier copy is discarded.
    pub copy_number: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Log {
    promised: Generation,
    base: LogState,
    pub pages: BasePages,
    records: VecDeque<Record>,
    durable_index: u64,
    /// The head of `records` on `base`. The last record is rarely in the CPU's cache.
    head: Head,
}

impl Log {
    pub fn get_promised(&self) -> Generation {
        self.promised
    }

    pub fn get_base(&self) -> &LogState {
        &self.base
    }

    pub fn get_durable_index(&self) -> u64 {
        self.durable_index
    }

    pub fn get_head(&self) -> Head {
        self.head
    }

    /// Returns whether the log has neither a record nor a promise.
    pub fn is_empty(&self) -> bool {
        self.promised == Generation::default() && self.get_head() == Head::default()
    }

    fn get_base_index(&self) -> u64 {
        self.base.head.position.index
    }

    /// Returns the head of the log's prefix of length `index`, unless it is folded or missing.
    pub fn find_head(&self, index: u64) -> Option<Head> {
        match index.checked_sub(self.get_base_index())? {
            0 => Some(self.base.head),
            offset => self.records.get(usize::try_from(offset - 1).ok()?).map(Record::get_head),
        }
    }

    pub fn contains(&self, position: Position) -> bool {
        position == self.head.position
            || self.find_head(position.index).is_some_and(|head| head.position == position)
    }

    /// Returns the number of `records` up to `index`.
    fn count_records(&self, index: u64) -> usize {
        index.saturating_sub(self.get_base_index()).min(self.records.len() as u64) as usize
    }

    pub fn iter_records_after(&self, index: u64) -> impl Iterator<Item = &Record> {
        self.records.range(self.count_records(index)..)
    }

    pub fn compute_state(&self) -> LogState {
        let mut state = self.base.clone();
        self.records.iter().for_each(|record| state.apply(record));
        state
    }

    /// Returns the file size after the last complete record up to `index`.
    pub fn get_file_size(&self, index: u64) -> u64 {
        let mut records = self.records.range(..self.count_records(index));
        let last = records.rfind(|record| record.kind != RecordKind::Chunk);
        last.map_or(self.base.file_size, |record| record.file_size)
    }

    /// Returns the pages after the last complete record up to `index`.
    pub fn build_view(&self, database: DatabaseId, index: u64) -> PageView {
        let records = self.records.range(..self.count_records(index)).cloned();
        let mut patch_groups = self.pages.unwritten.clone();
        patch_groups.push(Arc::new(Record::collect_patches(records)));
        let file_size = self.get_file_size(index);
        PageView { database, image: self.pages.image, patch_groups, file_size }
    }

    /// Returns whether [`LogChange::Append`] of a record on `previous` keeps the invariants.
    pub fn can_append(&self, previous: Position) -> bool {
        previous.index >= self.durable_index && self.contains(previous)
    }

    /// Returns whether `record` is a batch on the last record, and of that record's generation.
    pub fn is_extended_by(&self, record: &Record) -> bool {
        (record.generation, record.previous) == (self.head.generation, self.head.position)
            && record.kind == RecordKind::Batch
            && record.previous.index > 0
    }

    /// Loads the memory that the next record will occupy into the CPU's cache.
    pub(super) fn prefetch_tail(&self) {
        if let Some(last) = self.records.back() {
            AddressRange::from_value(last).get_successor().prefetch_for_write();
        }
    }

    /// Applies `change`. One that does not fit, as after a gap in the WAL, has no effect.
    pub fn apply(&mut self, change: LogChange) {
        match change {
            LogChange::Append { record, durable_index } if self.can_append(record.previous) => {
                self.records.truncate(self.count_records(record.previous.index));
                self.raise_promise(record.generation);
                let durable_index = durable_index.min(record.get_position().index);
                self.durable_index = self.durable_index.max(durable_index);
                self.head = record.get_head();
                self.records.push_back(record);
            }
            LogChange::Promise(generation) => self.promised = self.promised.max(generation),
            LogChange::DeclareDurable(position) if self.contains(position) => {
                self.durable_index = self.durable_index.max(position.index);
            }
            LogChange::InstallSnapshot { snapshot, .. } if snapshot.since_index == 0 => {
                let copy_number = self.pages.copy_number + 1;
                self.pages = BasePages { copy_number, ..BasePages::default() };
                self.install_snapshot(*snapshot);
            }
            LogChange::InstallSnapshot { base, snapshot } if self.contains(base) => {
                // During a replay the base can be older than it was when the snapshot arrived.
                self.fold_records(base.index);
                self.install_snapshot(*snapshot);
            }
            LogChange::Remove => {
                let copy_number = self.pages.copy_number + 1;
                *self = Self::default();
                self.pages.copy_number = copy_number;
            }
            _ => count_branch("log: change skipped after a WAL gap"),
        }
    }

    fn raise_promise(&mut self, generation: Generation) {
        if !has_bug(Bug::PromiseOnlyOnOpen) {
            self.promised = self.promised.max(generation);
        }
    }

    fn install_snapshot(&mut self, snapshot: Snapshot) {
        self.raise_promise(snapshot.state.head.generation);
        self.base = snapshot.state;
        self.head = self.base.head;
        self.records.clear();
        self.durable_index = self.get_base_index();
        let lists = snapshot.patch_lists.into_iter();
        self.add_unwritten(lists.map(|list| (self.durable_index, list)).collect());
    }

    fn add_unwritten(&mut self, lists: Vec<(u64, Bytes)>) {
        if !lists.is_empty() {
            self.pages.unwritten.push(Arc::new(lists));
        }
    }

    /// Moves the base up to the declared durable head. A damaged log keeps its records, because a
    /// peer's copy may end before them.
    pub fn fold(&mut self) {
        if has_bug(Bug::FoldUndeclaredRecords) {
            self.durable_index = self.get_head().position.index;
        }
        if !self.pages.is_damaged {
            self.fold_records(self.durable_index);
        }
        // The remaining records may stay for ever, so they must not keep their frames in memory.
        let lists = self.records.iter_mut().map(|record| &mut record.patches);
        for list in lists.filter(|list| list.len() < MAX_COPIED_PATCH_BYTES && !list.is_unique()) {
            *list = Bytes::copy_from_slice(list);
        }
    }

    fn fold_records(&mut self, index: u64) {
        let mut candidates = self.records.range(..self.count_records(index));
        let Some(last) = candidates.rposition(|record| record.kind != RecordKind::Chunk) else {
            return;
        };
        let folded = self.records.drain(..=last).inspect(|record| self.base.apply(record));
        let lists = Record::collect_patches(folded);
        self.add_unwritten(lists);
        // A database that became quiet returns its memory; a busy one keeps it.
        self.records.shrink_to(self.records.len() + 2 * last);
    }

    /// Returns the size of the records that a checkpoint could not fold.
    pub fn count_unfoldable_bytes(&self) -> usize {
        let is_unfoldable = |record: &&Record| {
            record.kind == RecordKind::Chunk || record.previous.index >= self.durable_index
        };
        self.records.iter().rev().take_while(is_unfoldable).map(|record| record.patches.len()).sum()
    }

    /// Returns a copy for a checkpoint.
    pub fn capture(&self) -> Self {
        let mut copy = self.clone();
        if has_bug(Bug::DropTailAtCheckpoint) {
            copy.records.truncate(self.count_records(self.durable_index));
            copy.head = copy.records.back().map_or(copy.base.head, Record::get_head);
        }
        copy
    }
}
