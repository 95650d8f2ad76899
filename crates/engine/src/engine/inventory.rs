//! The one owner of every database's entry and of every file's lifetime.
//!
//! ```text
//! job writes it -> Used -> Unused ----------> Retired ---------> removed
//!                       no entry refers    the durable root    the jobs that began
//!                       to it              does not either     before have ended
//! ```
//!
//! Invariants, asserted at each change:
//! 1. Every entry is well formed, and refers only to synced files that are used.
//! 2. A used file's live bytes are the sum of the extents that entries have in it.
//! 3. An entry in memory takes precedence over the index, and only such entries are in the catalog.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use pagegate_protocol::DatabaseId;
use pagegate_replication::instrumentation::{Bug, has_bug};

use crate::index::IdleIndex;
use crate::pages::{Entry, Extent, FileId, FileKind, WrittenFile};

/// While a job holds this, no file is removed that an entry referred to when it was taken.
#[derive(Clone, Debug, Default)]
pub(crate) struct FileGuard(Arc<()>);

#[derive(Clone, Copy, Debug)]
struct UsedFile {
    length: u64,
    live_bytes: u64,
    /// The part of `live_bytes` whose entries are not in memory.
    idle_bytes: u64,
}

impl UsedFile {
    fn is_sparse(&self, min_live_percent: u64) -> bool {
        self.live_bytes * 100 < self.length * min_live_percent
    }
}

#[derive(Debug, Default)]
pub(crate) struct Inventory {
    entries: BTreeMap<DatabaseId, Arc<Entry>>,
    pub index: Arc<IdleIndex>,
    /// Owns the entries of `index` that [`Self::get_entry`] has returned.
    borrowed: boxcar::Vec<Arc<Entry>>,
    /// Whether a run is being prepared, which may have an entry of any database.
    pub has_pending_run: bool,
    idle_bytes: u64,
    /// The databases whose entry differs from the one in the last commit that began.
    changed: BTreeSet<DatabaseId>,
    used_files: BTreeMap<FileId, UsedFile>,
    unused_files: Vec<WrittenFile>,
    unused_bytes: u64,
    /// Oldest first, each group with the guard of the jobs that may still read it.
    retired_files: VecDeque<(FileGuard, Vec<WrittenFile>)>,
    guard: FileGuard,
    last_file_number: u64,
    live_bytes: u64,
    tail_bytes: u64,
    /// The highest `end_lsn` of any entry or removal so far.
    end_lsn: u64,
}

impl Inventory {
    /// Takes the `entries` of the durable catalog, and the lengths of the files that they refer to.
    pub fn new(
        entries: BTreeMap<DatabaseId, Arc<Entry>>,
        files: &[WrittenFile],
        last_file_number: u64,
    ) -> Self {
        let mut inventory = Self { last_file_number, ..Self::default() };
        inventory.add_files(files, |inventory| {
            entries.into_iter().for_each(|(id, entry)| inventory.replace_entry(id, Some(entry)));
        });
        inventory.changed.clear();
        inventory
    }

    pub fn get_entry(&self, id: DatabaseId) -> Option<&Arc<Entry>> {
        let borrow = || Some(&self.borrowed[self.borrowed.push(self.index.find_entry(id)?.into())]);
        self.get_resident_entry(id).or_else(borrow)
    }

    pub fn get_resident_entry(&self, id: DatabaseId) -> Option<&Arc<Entry>> {
        self.entries.get(&id)
    }

    /// Frees the results of [`Self::get_entry`].
    pub fn end_borrows(&mut self) {
        if !self.borrowed.is_empty() {
            self.borrowed = boxcar::Vec::new();
        }
    }

    /// Returns whether `id` has no entry once the one in memory is removed.
    pub fn may_remove_entry(&self, id: DatabaseId) -> bool {
        !self.has_pending_run && !self.index.may_contain(id)
    }

    /// Accounts for the `bytes` that the entries of the index have in the segment `id`, at a start.
    pub fn add_idle_file(&mut self, id: FileId, bytes: u64, read_length: impl FnOnce() -> u64) {
        self.last_file_number = self.last_file_number.max(id.number);
        let create_file = || UsedFile { length: read_length(), live_bytes: 0, idle_bytes: 0 };
        let file = self.used_files.entry(id).or_insert_with(create_file);
        (file.live_bytes, file.idle_bytes) = (file.live_bytes + bytes, bytes);
        (self.live_bytes, self.idle_bytes) = (self.live_bytes + bytes, self.idle_bytes + bytes);
    }

    fn update_idle_bytes(&mut self, entry: &Entry, update: fn(u64, u64) -> Option<u64>) {
        for &Extent { file: id, length, .. } in entry.iter_extents() {
            let file = self.used_files.get_mut(&id).unwrap_or_else(|| panic!("{id} is not in use"));
            file.idle_bytes = update(file.idle_bytes, length).expect("idle bytes are a sum");
            self.idle_bytes = update(self.idle_bytes, length).expect("idle bytes are a sum");
        }
    }

    /// Puts `entry`, which the index has for `id`, into memory, where `id` has none.
    pub fn load_entry(&mut self, id: DatabaseId, entry: Arc<Entry>) {
        self.update_idle_bytes(&entry, u64::checked_sub);
        assert!(self.entries.insert(id, entry).is_none(), "the entry of {id} is loaded twice");
        self.changed.insert(id);
    }

    /// Frees the entry of `id`, which the index has.
    pub fn evict_entry(&mut self, id: DatabaseId) {
        let entry = self.entries.remove(&id).expect("an evicted entry is in memory");
        self.update_idle_bytes(&entry, u64::checked_add);
        self.changed.insert(id);
    }

    pub fn has_idle_bytes(&self, file: FileId) -> bool {
        self.used_files[&file].idle_bytes > 0
    }

    pub fn has_idle_layers(&self) -> bool {
        self.idle_bytes > 0
    }

    /// Iterates over the entries in memory with an identifier above `after`, or over all of them.
    pub fn iter_entries(
        &self,
        after: Option<DatabaseId>,
    ) -> impl Iterator<Item = (DatabaseId, &Arc<Entry>)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.entries.range((start, Bound::Unbounded)).map(|(id, entry)| (*id, entry))
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub fn get_end_lsn(&self) -> u64 {
        self.end_lsn
    }

    /// Records that the entries reflect changes below `end_lsn`, so that no commit precedes their
    /// fsync. A removed entry has no `end_lsn` of its own.
    pub fn raise_end_lsn(&mut self, end_lsn: u64) {
        self.end_lsn = self.end_lsn.max(end_lsn);
    }

    /// Returns the size of the stored records that are not folded yet.
    pub fn count_tail_bytes(&self) -> u64 {
        self.tail_bytes
    }

    /// Returns the size of all layers and tails.
    pub fn count_live_bytes(&self) -> u64 {
        self.live_bytes
    }

    pub fn take_guard(&self) -> FileGuard {
        self.guard.clone()
    }

    pub fn get_last_file_number(&self) -> u64 {
        self.last_file_number
    }

    pub fn allocate_number(&mut self) -> u64 {
        self.last_file_number += 1;
        self.last_file_number
    }

    pub fn allocate_file(&mut self, kind: FileKind) -> FileId {
        FileId { kind, number: self.allocate_number() }
    }

    /// Adds the `files` of a job, to which `update_entries` may make entries refer.
    pub fn add_files(&mut self, files: &[WrittenFile], update_entries: impl FnOnce(&mut Self)) {
        for &WrittenFile { id, length } in files {
            let previous =
                self.used_files.insert(id, UsedFile { length, live_bytes: 0, idle_bytes: 0 });
            assert!(previous.is_none(), "{id} was written twice");
            self.last_file_number = self.last_file_number.max(id.number);
        }
        update_entries(self);
        files.iter().for_each(|file| self.release_if_unused(file.id));
    }

    fn release_if_unused(&mut self, id: FileId) {
        if let Some(&UsedFile { length, live_bytes: 0, .. }) = self.used_files.get(&id) {
            self.used_files.remove(&id);
            self.unused_files.push(WrittenFile { id, length });
            self.unused_bytes += length;
        }
    }

    /// Replaces the entry of `id`, or with `None` removes it.
    pub fn replace_entry(&mut self, id: DatabaseId, entry: Option<Arc<Entry>>) {
        assert!(
            entry.is_some() || self.may_remove_entry(id),
            "the index may have an entry of {id}"
        );
        if !self.entries.contains_key(&id)
            && let Some(idle) = self.index.find_entry(id)
        {
            self.load_entry(id, idle.into());
        }
        let old = match &entry {
            Some(entry) => {
                assert!(entry.is_well_formed(), "the entry of {id} is malformed: {entry:?}");
                self.raise_end_lsn(entry.end_lsn);
                self.entries.insert(id, entry.clone())
            }
            None => self.entries.remove(&id),
        };
        self.changed.insert(id);
        let [old_extents, new_extents] =
            [&old, &entry].map(|entry| entry.iter().flat_map(|entry| entry.iter_extents()));
        let pairs = old_extents.clone().zip(new_extents.clone());
        let common_count = pairs.take_while(|(old, new)| old == new).count();
        for extent in new_extents.skip(common_count) {
            self.update_live_bytes(extent, u64::checked_add);
        }
        for extent in old_extents.skip(common_count) {
            self.update_live_bytes(extent, u64::checked_sub);
            self.release_if_unused(extent.file);
        }
    }

    fn update_live_bytes(&mut self, extent: &Extent, update: fn(u64, u64) -> Option<u64>) {
        let id = extent.file;
        let file = self.used_files.get_mut(&id).unwrap_or_else(|| panic!("{id} is not in use"));
        file.live_bytes = update(file.live_bytes, extent.length).expect("live bytes are a sum");
        self.live_bytes = update(self.live_bytes, extent.length).expect("live bytes are a sum");
        if id.kind == FileKind::Tail {
            self.tail_bytes = update(self.tail_bytes, extent.length).expect("live bytes are a sum");
        }
    }

    /// Returns whether an entry or the durable catalog may refer to `file`, before the first commit.
    pub fn is_needed(&self, file: FileId) -> bool {
        self.is_used(file)
            || self.unused_files.iter().any(|unused| unused.id == file)
            || self
                .index
                .get_runs()
                .iter()
                .flat_map(|run| run.reference.list_files())
                .any(|it| it.id == file)
    }

    pub fn is_used(&self, file: FileId) -> bool {
        self.used_files.contains_key(&file)
    }

    /// Lists the files of which less than `min_live_percent` is live, each with its live bytes, the
    /// sparsest first. It omits those that an entry of the index refers to.
    pub fn list_sparse_files(&self, min_live_percent: u64) -> Vec<(FileId, u64)> {
        let is_sparse = |file: &UsedFile| file.is_sparse(min_live_percent) && file.idle_bytes == 0;
        let mut files: Vec<_> =
            self.used_files.iter().filter(|(_, file)| is_sparse(file)).collect();
        files.sort_by_key(|(_, file)| file.live_bytes * 100 / file.length);
        files.into_iter().map(|(id, file)| (*id, file.live_bytes)).collect()
    }

    /// Lists the others, each with the bytes that are not live, the most first.
    pub fn list_sparse_idle_files(&self, min_live_percent: u64) -> Vec<(FileId, u64)> {
        let files = self
            .used_files
            .iter()
            .filter(|(_, it)| it.is_sparse(min_live_percent) && it.idle_bytes > 0);
        let mut files: Vec<_> =
            files.map(|(id, file)| (*id, file.length - file.live_bytes)).collect();
        files.sort_by_key(|(_, free_bytes)| std::cmp::Reverse(*free_bytes));
        files
    }

    pub fn is_sparse(&self, file: FileId, min_live_percent: u64) -> bool {
        self.used_files[&file].is_sparse(min_live_percent)
    }

    /// Returns whether a commit would change the catalog or free a file.
    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty() || !self.unused_files.is_empty()
    }

    /// Returns whether a file is unused or retired.
    pub fn has_replaced_files(&self) -> bool {
        !self.unused_files.is_empty() || !self.retired_files.is_empty()
    }

    /// Returns the space that a commit would free.
    pub fn count_unused_bytes(&self) -> u64 {
        self.unused_bytes
    }

    /// Returns the entries of a commit, all of them if `is_rewrite`, and the files that it frees.
    pub fn take_changes(&mut self, is_rewrite: bool) -> (EntryChanges, Vec<WrittenFile>) {
        let changed = std::mem::take(&mut self.changed).into_iter();
        let entries = if is_rewrite {
            self.iter_entries(None).map(|(id, entry)| (id, Some(entry.clone()))).collect()
        } else {
            changed.map(|id| (id, self.entries.get(&id).cloned())).collect()
        };
        self.unused_bytes = 0;
        (entries, std::mem::take(&mut self.unused_files))
    }

    /// Adds files that the next commit frees: those of a commit that failed, or of replaced runs.
    pub fn add_unused_files(&mut self, files: Vec<WrittenFile>) {
        self.unused_bytes += files.iter().map(|file| file.length).sum::<u64>();
        self.unused_files.extend(files);
    }

    /// Takes back the files of a commit that is durable.
    pub fn retire_files(&mut self, files: Vec<WrittenFile>) {
        if !files.is_empty() {
            self.retired_files.push_back((std::mem::take(&mut self.guard), files));
        }
    }

    /// Returns retired files that no job can read any more.
    pub fn take_removable_files(&mut self) -> Option<Vec<WrittenFile>> {
        let is_released = |(guard, _): &mut (FileGuard, _)| {
            Arc::strong_count(&guard.0) == 1 || has_bug(Bug::RemoveFilesDuringReads)
        };
        let groups = std::iter::from_fn(|| self.retired_files.pop_front_if(is_released));
        Some(groups.flat_map(|(_, files)| files).collect())
            .filter(|files: &Vec<_>| !files.is_empty())
    }
}

pub(crate) type EntryChanges = Vec<(DatabaseId, Option<Arc<Entry>>)>;
