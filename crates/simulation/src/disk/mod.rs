//! A directory with a page cache in front of its device.
//!
//! - A process crash keeps the cache. A power loss stores any subset of the unsynced sectors and
//!   directory changes, and any length between a file's synced and current one. It may also fill a
//!   sector of an unsynced block with random bytes.
//! - A failed fsync marks the dirty blocks clean without storing all of them. They stay readable
//!   through the cache until an eviction or a power loss, and a later fsync succeeds without them.
//! - Injected damage is on the device, so only direct reads see it before an eviction.

mod damage;
mod file;
mod system_calls;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use fastrand::Rng;
use pagegate_replication::instrumentation::count_branch;
use parking_lot::Mutex;

use self::file::File;
use crate::random::Distributions;

/// How a node's process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Termination {
    /// The page cache survives, and the connections close.
    Crash,
    /// The page cache is lost, and the connections stay open until the node restarts.
    PowerLoss,
}

/// An atomic change of the directory; a rename has both parts.
#[derive(Clone)]
struct DirectoryChange {
    removed: Option<String>,
    added: Option<(String, u64)>,
}

impl DirectoryChange {
    fn apply(&self, names: &mut BTreeMap<String, u64>) {
        self.removed.as_ref().map(|name| names.remove(name));
        names.extend(self.added.clone());
    }
}

/// The work of a device.
#[derive(Clone, Copy, Default)]
pub(crate) struct DiskUsage {
    /// The bytes read and written.
    pub byte_count: u64,
    pub fsync_count: u32,
}

#[derive(Clone)]
struct State {
    random: Rng,
    files: BTreeMap<u64, File>,
    last_inode: u64,
    names: BTreeMap<String, u64>,
    stored_names: BTreeMap<String, u64>,
    unsynced_changes: Vec<DirectoryChange>,
    capacity_bytes: Option<u64>,
    inode_capacity: Option<u64>,
    largest_write_bytes: u64,
    usage: DiskUsage,
    tears_sectors: bool,
    /// The number of changing operations that succeed before the process ends.
    planned_termination: Option<(u32, Termination)>,
    termination: Option<Termination>,
    /// The number of fsyncs that succeed before one fails.
    planned_sync_failure: Option<u32>,
    /// The files that cannot be opened until [`SimulatedDisk::end_transient_errors`].
    unopenable_inodes: BTreeSet<u64>,
}

impl State {
    /// Returns an error if the process ends before this operation, or has ended.
    fn begin_operation(&mut self) -> io::Result<()> {
        match &mut self.planned_termination {
            Some((0, _)) => self.termination = self.planned_termination.take().map(|plan| plan.1),
            Some((operation_count, _)) => *operation_count -= 1,
            None => {}
        }
        self.termination.map_or(Ok(()), |_| Err(io::Error::other("the process has ended")))
    }

    fn take_sync_failure(&mut self) -> bool {
        self.usage.fsync_count += 1;
        let is_due = self.planned_sync_failure == Some(0);
        self.planned_sync_failure =
            self.planned_sync_failure.and_then(|count| count.checked_sub(1));
        is_due
    }

    fn change_directory(&mut self, removed: Option<&str>, added: Option<(&str, u64)>) {
        let added = added.map(|(name, inode)| (name.to_owned(), inode));
        let change = DirectoryChange { removed: removed.map(str::to_owned), added };
        change.apply(&mut self.names);
        self.unsynced_changes.push(change);
    }

    fn store_directory(&mut self) {
        self.unsynced_changes.clear();
        self.stored_names.clone_from(&self.names);
        let linked: BTreeSet<_> = self.names.values().collect();
        self.files.retain(|inode, file| file.is_open() || linked.contains(inode));
    }

    fn find_inode(&self, name: &str) -> io::Result<u64> {
        self.names.get(name).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    /// Iterates over the files that take space. A removed one does until it is closed.
    fn iter_allocated_files(&self) -> impl Iterator<Item = &File> {
        let linked: BTreeSet<_> = self.names.values().collect();
        let files = self.files.iter();
        files
            .filter(move |(inode, file)| file.is_open() || linked.contains(inode))
            .map(|(_, file)| file)
    }

    fn count_used_bytes(&self) -> u64 {
        self.iter_allocated_files().map(|file| file.cached.len() as u64).sum()
    }

    fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(1 << 40, |bytes| bytes.saturating_sub(self.count_used_bytes()))
    }

    fn count_free_inodes(&self) -> u64 {
        let count_used = || self.iter_allocated_files().count() as u64;
        self.inode_capacity.map_or(1 << 30, |count| count.saturating_sub(count_used()))
    }
}

/// A handle to one node's disk. Clones share the disk.
#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<State>>);

impl SimulatedDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            random: Rng::with_seed(seed),
            files: BTreeMap::new(),
            last_inode: 0,
            names: BTreeMap::new(),
            stored_names: BTreeMap::new(),
            unsynced_changes: Vec::new(),
            capacity_bytes: None,
            inode_capacity: None,
            largest_write_bytes: 0,
            usage: DiskUsage::default(),
            tears_sectors: false,
            planned_termination: None,
            termination: None,
            planned_sync_failure: None,
            unopenable_inodes: BTreeSet::new(),
        })))
    }

    /// Returns an independent disk with only the synced state of this one.
    pub fn copy_synced_state(&self) -> Self {
        let mut state = self.0.lock().clone();
        state.files.values_mut().for_each(|file| file.handle = Arc::default());
        let copy = Self(Arc::new(Mutex::new(state)));
        copy.clear_faults();
        copy.lose_power_with(0.0);
        copy
    }

    /// Selects whether a power loss may fill a sector of an unsynced block with random bytes.
    pub fn set_tears_sectors(&self, tears_sectors: bool) {
        self.0.lock().tears_sectors = tears_sectors;
    }

    /// Ends the process at the start of a changing operation, after `operation_count` others.
    pub fn plan_termination(&self, operation_count: u32, termination: Termination) {
        self.0.lock().planned_termination = Some((operation_count, termination));
    }

    /// Returns how the process ended during the last operations, and accepts operations again.
    pub fn take_termination(&self) -> Option<Termination> {
        self.0.lock().termination.take()
    }

    /// Fails the fsync that follows `sync_count` others.
    pub fn plan_sync_failure(&self, sync_count: u32) {
        self.0.lock().planned_sync_failure = Some(sync_count);
    }

    /// Leaves `free_bytes` for the node, or with `None` any amount.
    pub fn limit_free_bytes(&self, free_bytes: Option<u64>) {
        let mut state = self.0.lock();
        state.capacity_bytes = free_bytes.map(|bytes| state.count_used_bytes() + bytes);
    }

    /// Leaves `free_count` inodes for the node, or with `None` any number.
    pub fn limit_free_inodes(&self, free_count: Option<u64>) {
        let mut state = self.0.lock();
        let used_count = state.iter_allocated_files().count() as u64;
        state.inode_capacity = free_count.map(|count| used_count + count);
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.0.lock().get_free_bytes()
    }

    pub fn clear_faults(&self) {
        let mut state = self.0.lock();
        (state.planned_termination, state.planned_sync_failure) = (None, None);
        (state.capacity_bytes, state.inode_capacity) = (None, None);
    }

    pub fn evict_clean_blocks(&self) {
        self.0.lock().files.values_mut().for_each(File::evict_clean_blocks);
    }

    pub(crate) fn lose_power(&self) {
        let probability = self.0.lock().random.draw_item(&[0.0, 0.0, 0.5, 0.9, 1.0]);
        self.lose_power_with(probability);
    }

    /// Stores each unsynced sector and directory change with `probability`, and drops the cache.
    pub fn lose_power_with(&self, probability: f64) {
        let state = &mut *self.0.lock();
        state.names.clone_from(&state.stored_names);
        for change in &state.unsynced_changes {
            if state.random.draw_chance(probability) {
                change.apply(&mut state.names);
            } else {
                count_branch("disk: unsynced directory change lost");
            }
        }
        state.store_directory();
        for file in state.files.values_mut() {
            file.lose_power(
                &mut state.random,
                probability,
                state.tears_sectors && probability > 0.0,
            );
        }
    }

    /// Lists the name and length of each file whose name starts with `prefix`.
    pub fn list_files(&self, prefix: &str) -> Vec<(String, u64)> {
        let state = self.0.lock();
        let names = state.names.iter().filter(|(name, _)| name.starts_with(prefix));
        names.map(|(name, inode)| (name.clone(), state.files[inode].cached.len() as u64)).collect()
    }

    /// Lists the name and length of each segment of the WAL.
    pub fn list_wal_segments(&self) -> Vec<(String, u64)> {
        let mut files = self.list_files("wal-");
        files.retain(|(name, _)| pagegate_store::wal::is_segment_file(name));
        files
    }

    /// Returns the work since the last call.
    pub(crate) fn take_usage(&self) -> DiskUsage {
        std::mem::take(&mut self.0.lock().usage)
    }

    pub(crate) fn get_largest_write_bytes(&self) -> u64 {
        self.0.lock().largest_write_bytes
    }
}
