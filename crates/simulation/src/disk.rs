//! A directory with a page cache in front of its storage.
//!
//! - A process crash keeps the cache. A power loss stores any subset of the unsynced sectors and
//!   directory changes, and any length between a file's synced and current one.
//! - A failed fsync marks the dirty blocks clean without storing all of them. They stay readable
//!   until an eviction or a power loss, and a later fsync succeeds without them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use pagegate_replication::instrumentation::count_branch;
use pagegate_store::{CacheMode, Disk, DiskFile, FreeSpace};
use parking_lot::Mutex;

use crate::random::Distributions;

const BLOCK_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;

/// How a node's process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Termination {
    /// The page cache survives, and the connections close.
    Crash,
    /// The page cache is lost, and the connections stay open until the node restarts.
    PowerLoss,
}

#[derive(Clone, Default)]
struct File {
    cached: Vec<u8>,
    stored: Vec<u8>,
    dirty_blocks: BTreeSet<usize>,
    /// The blocks that a failed fsync marked clean.
    unstored_blocks: BTreeSet<usize>,
}

impl File {
    fn get_block_range(&self, block: usize) -> Range<usize> {
        block * BLOCK_BYTES..((block + 1) * BLOCK_BYTES).min(self.cached.len())
    }

    /// Cleans the dirty blocks, and stores each of their sectors for which `is_stored` holds.
    fn write_back(&mut self, mut is_stored: impl FnMut() -> bool) {
        self.stored.resize(self.cached.len(), 0);
        for block in std::mem::take(&mut self.dirty_blocks) {
            let Range { start, end } = self.get_block_range(block);
            self.unstored_blocks.remove(&block);
            for sector_start in (start..end).step_by(SECTOR_BYTES) {
                let sector = sector_start..end.min(sector_start + SECTOR_BYTES);
                if is_stored() {
                    self.stored[sector.clone()].copy_from_slice(&self.cached[sector]);
                } else {
                    self.unstored_blocks.insert(block);
                }
            }
        }
    }

    fn evict_clean_blocks(&mut self) {
        for block in std::mem::take(&mut self.unstored_blocks) {
            if !self.dirty_blocks.contains(&block) {
                count_branch("disk: unsynced block lost");
                let Range { start, end } = self.get_block_range(block);
                let range = start..end.min(self.stored.len());
                self.cached[range.clone()].copy_from_slice(&self.stored[range]);
            }
        }
    }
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

#[derive(Clone)]
struct State {
    random: Rng,
    files: BTreeMap<u64, File>,
    last_inode: u64,
    names: BTreeMap<String, u64>,
    stored_names: BTreeMap<String, u64>,
    unsynced_changes: Vec<DirectoryChange>,
    capacity_bytes: Option<u64>,
    largest_write_bytes: u64,
    /// The number of changing operations that succeed before the process ends.
    planned_termination: Option<(u32, Termination)>,
    termination: Option<Termination>,
    /// The number of fsyncs that succeed before one fails.
    planned_sync_failure: Option<u32>,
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
        self.files.retain(|inode, _| self.names.values().any(|linked| linked == inode));
    }

    fn find_inode(&self, name: &str) -> io::Result<u64> {
        self.names.get(name).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn count_used_bytes(&self) -> u64 {
        self.names.values().map(|inode| self.files[inode].cached.len() as u64).sum()
    }

    fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(1 << 40, |bytes| bytes.saturating_sub(self.count_used_bytes()))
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
            largest_write_bytes: 0,
            planned_termination: None,
            termination: None,
            planned_sync_failure: None,
        })))
    }

    /// Returns an independent disk with only the synced state of this one.
    pub fn copy_synced_state(&self) -> Self {
        let copy = Self(Arc::new(Mutex::new(self.0.lock().clone())));
        copy.clear_faults();
        copy.lose_power_with(0.0);
        copy
    }

    /// Ends the process at the start of a changing operation, after `operation_count` others.
    pub fn plan_termination(&self, operation_count: u32, termination: Termination) {
        self.0.lock().planned_termination = Some((operation_count, termination));
    }

    /// Returns how the process ended during the last operations, and accepts operations again.
    pub(crate) fn take_termination(&self) -> Option<Termination> {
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

    pub fn get_free_bytes(&self) -> u64 {
        self.0.lock().get_free_bytes()
    }

    pub fn clear_faults(&self) {
        let mut state = self.0.lock();
        (state.planned_termination, state.planned_sync_failure) = (None, None);
        state.capacity_bytes = None;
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
            let (synced_length, mut length) = (file.stored.len(), file.cached.len());
            file.write_back(|| state.random.draw_chance(probability));
            file.evict_clean_blocks();
            if !state.random.draw_chance(probability) {
                let is_partial = state.random.draw_chance(probability);
                length = state
                    .random
                    .usize(synced_length..=if is_partial { length } else { synced_length });
            }
            file.stored.truncate(length);
            file.cached.truncate(length);
        }
    }

    /// Lists the name and length of each file whose name starts with `prefix`.
    pub fn list_files(&self, prefix: &str) -> Vec<(String, u64)> {
        let state = self.0.lock();
        let names = state.names.iter().filter(|(name, _)| name.starts_with(prefix));
        names.map(|(name, inode)| (name.clone(), state.files[inode].cached.len() as u64)).collect()
    }

    pub(crate) fn get_largest_write_bytes(&self) -> u64 {
        self.0.lock().largest_write_bytes
    }

    /// Flips one bit of the byte at `offset`, in the cache and in the storage.
    pub fn flip_bit(&self, name: &str, offset: u64) {
        let state = &mut *self.0.lock();
        let mask = 1 << state.random.u32(..8);
        let file = state.files.get_mut(&state.names[name]).expect("a name has a file");
        for bytes in [&mut file.cached, &mut file.stored] {
            bytes.get_mut(offset as usize).into_iter().for_each(|byte| *byte ^= mask);
        }
    }

    /// Durably removes a file behind the node's back.
    pub fn lose_file(&self, name: &str) {
        let mut state = self.0.lock();
        state.names.remove(name);
        state.stored_names.remove(name);
    }
}

impl Disk for SimulatedDisk {
    fn open(&self, name: &str, _mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        let inode = self.0.lock().find_inode(name)?;
        Ok(Box::new(OpenFile { disk: self.clone(), inode }))
    }

    fn create(&self, name: &str, _mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        if state.get_free_bytes() == 0 && !state.names.contains_key(name) {
            count_branch("disk: creation failed for space");
            return Err(io::ErrorKind::StorageFull.into());
        }
        state.last_inode += 1;
        let inode = state.last_inode;
        state.files.insert(inode, File::default());
        state.change_directory(None, Some((name, inode)));
        Ok(Box::new(OpenFile { disk: self.clone(), inode }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        let inode = state.find_inode(from)?;
        state.change_directory(Some(from), Some((to, inode)));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        state.find_inode(name)?;
        state.change_directory(Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        if state.take_sync_failure() {
            count_branch("disk: directory fsync failed");
            return Err(io::Error::other("injected fsync failure"));
        }
        state.store_directory();
        Ok(())
    }

    fn get_free_space(&self) -> io::Result<FreeSpace> {
        Ok(FreeSpace { bytes: self.get_free_bytes(), inode_count: u64::MAX })
    }
}

struct OpenFile {
    disk: SimulatedDisk,
    inode: u64,
}

impl DiskFile for OpenFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().files[&self.inode].cached.len() as u64)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let state = self.disk.0.lock();
        let range = offset as usize..offset as usize + buffer.len();
        let bytes = state.files[&self.inode].cached.get(range);
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let state = &mut *self.disk.0.lock();
        let was_running = state.termination.is_none();
        let (start, mut end) = (offset as usize, offset as usize + bytes.len());
        let mut result = state.begin_operation();
        if result.is_err() {
            end = if was_running { state.random.usize(start..=end) } else { start };
        }
        let limit = state.files[&self.inode].cached.len() + state.get_free_bytes() as usize;
        if end > limit {
            count_branch("disk: write failed for space");
            (end, result) = (limit, Err(io::ErrorKind::StorageFull.into()));
        }
        if start < end {
            state.largest_write_bytes = state.largest_write_bytes.max(bytes.len() as u64);
            let file = state.files.get_mut(&self.inode).expect("an open file exists");
            file.cached.resize(file.cached.len().max(end), 0);
            file.cached[start..end].copy_from_slice(&bytes[..end - start]);
            file.dirty_blocks.extend(start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES));
        }
        result
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.disk.0.lock();
        state.begin_operation()?;
        let has_failed = state.take_sync_failure();
        let file = state.files.get_mut(&self.inode).expect("an open file exists");
        if has_failed {
            count_branch("disk: file fsync failed");
            let probability = state.random.draw_item(&[0.0, 0.0, 0.5]);
            file.write_back(|| state.random.draw_chance(probability));
            return Err(io::Error::other("injected fsync failure"));
        }
        file.write_back(|| true);
        // The process can also end after the fsync, before it acts on the result.
        state.begin_operation()
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.write_all_at(&vec![0; length as usize], 0)
    }

    fn is_at_path(&self) -> io::Result<bool> {
        Ok(self.disk.0.lock().names.values().any(|inode| *inode == self.inode))
    }
}
