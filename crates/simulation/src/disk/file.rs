//! One file, in the page cache and on the device.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use pagegate_replication::instrumentation::count_branch;
use pagegate_store::{BLOCK_BYTES, CacheMode};

use crate::random::Distributions;

const SECTOR_BYTES: usize = 512;
pub(super) const EIO: i32 = 5;

#[derive(Clone, Default)]
pub(super) struct File {
    pub cached: Vec<u8>,
    stored: Vec<u8>,
    dirty_blocks: BTreeSet<usize>,
    /// The clean blocks that differ from the device, after a failed fsync or injected damage.
    stale_blocks: BTreeSet<usize>,
    /// The blocks whose reads fail until they are written again.
    pub unreadable_blocks: BTreeSet<usize>,
    /// The blocks with injected damage that have not been written since.
    pub damaged_blocks: BTreeSet<usize>,
    /// What the last write-back replaced on the device.
    replaced_blocks: BTreeMap<usize, Vec<u8>>,
    /// The length beyond which the file was discarded. The bytes keep their space until the removal.
    pub discarded_offset: Option<usize>,
    /// Each open descriptor holds a clone.
    pub handle: Arc<()>,
}

fn list_blocks(range: &Range<usize>) -> Range<usize> {
    range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)
}

impl File {
    pub fn is_open(&self) -> bool {
        Arc::strong_count(&self.handle) > 1
    }

    pub fn get_stored_length(&self) -> usize {
        self.stored.len()
    }

    fn get_block_range(&self, block: usize) -> Range<usize> {
        block * BLOCK_BYTES..((block + 1) * BLOCK_BYTES).min(self.cached.len())
    }

    fn get_stored_range(&self, block: usize) -> Range<usize> {
        let Range { start, end } = self.get_block_range(block);
        start.min(self.stored.len())..end.min(self.stored.len())
    }

    /// A direct read sees a dirty block too, which is then only in the device's volatile cache.
    pub fn read_range(&self, buffer: &mut [u8], offset: usize, mode: CacheMode) -> io::Result<()> {
        let range = offset..offset.saturating_add(buffer.len());
        let remaining =
            &self.cached[..self.discarded_offset.unwrap_or(usize::MAX).min(self.cached.len())];
        buffer.copy_from_slice(remaining.get(range.clone()).ok_or(io::ErrorKind::UnexpectedEof)?);
        let is_clean = |block: &&usize| !self.dirty_blocks.contains(block) && !range.is_empty();
        if self.unreadable_blocks.range(list_blocks(&range)).any(|block| is_clean(&block)) {
            count_branch("disk: read failed");
            return Err(io::Error::from_raw_os_error(EIO));
        }
        if mode == CacheMode::Direct {
            for block in self.stale_blocks.range(list_blocks(&range)).filter(is_clean) {
                let stored = self.get_stored_range(*block);
                let start = stored.start.max(range.start);
                let bytes = self.stored.get(start..stored.end.min(range.end)).unwrap_or_default();
                buffer[start - offset..][..bytes.len()].copy_from_slice(bytes);
            }
        }
        Ok(())
    }

    pub fn write_range(&mut self, bytes: &[u8], offset: usize) {
        let range = offset..offset + bytes.len();
        self.cached.resize(self.cached.len().max(range.end), 0);
        self.dirty_blocks.extend(list_blocks(&range));
        self.cached[range].copy_from_slice(bytes);
    }

    /// Cleans the dirty blocks, and stores each of their sectors for which `is_stored` holds.
    pub fn write_back(&mut self, mut is_stored: impl FnMut() -> bool) {
        self.stored.resize(self.cached.len(), 0);
        if !self.dirty_blocks.is_empty() {
            self.replaced_blocks.clear();
        }
        for block in std::mem::take(&mut self.dirty_blocks) {
            let Range { start, end } = self.get_block_range(block);
            self.replaced_blocks.insert(block, self.stored[start..end].to_vec());
            self.stale_blocks.remove(&block);
            for sector_start in (start..end).step_by(SECTOR_BYTES) {
                let sector = sector_start..end.min(sector_start + SECTOR_BYTES);
                if is_stored() {
                    self.stored[sector.clone()].copy_from_slice(&self.cached[sector]);
                } else {
                    self.stale_blocks.insert(block);
                }
            }
            if !self.stale_blocks.contains(&block) {
                self.unreadable_blocks.remove(&block);
                self.damaged_blocks.remove(&block);
            }
        }
    }

    pub fn evict_clean_blocks(&mut self) {
        for block in std::mem::take(&mut self.stale_blocks) {
            if !self.dirty_blocks.contains(&block) {
                count_branch("disk: unsynced block lost");
                let range = self.get_stored_range(block);
                self.cached[range.clone()].copy_from_slice(&self.stored[range]);
            }
        }
    }

    /// Stores each unsynced sector with `probability`, and drops the cache. With `tears_sectors`, a
    /// sector of a dirty block may be left with neither its old nor its new contents.
    pub fn lose_power(&mut self, random: &mut Rng, probability: f64, tears_sectors: bool) {
        let (synced_length, mut length) = (self.stored.len(), self.cached.len());
        if let Some(block) = random.choice(&self.dirty_blocks).filter(|_| tears_sectors) {
            count_branch("disk: sector torn");
            let Range { start, end } = self.get_block_range(*block);
            let start = random.usize(start..end) / SECTOR_BYTES * SECTOR_BYTES;
            random.fill(&mut self.cached[start..end.min(start + SECTOR_BYTES)]);
        }
        self.write_back(|| random.draw_chance(probability));
        self.evict_clean_blocks();
        if !random.draw_chance(probability) {
            let is_partial = random.draw_chance(probability);
            length = random.usize(synced_length..=if is_partial { length } else { synced_length });
        }
        self.stored.truncate(length);
        self.cached.truncate(length);
        self.replaced_blocks.clear();
    }

    pub fn get_stored_block(&self, block: usize) -> &[u8] {
        &self.stored[self.get_stored_range(block)]
    }

    /// Changes a block on the device. The cache keeps its contents until an eviction.
    pub fn damage_block(&mut self, block: usize, change: impl FnOnce(&mut [u8])) {
        let range = self.get_stored_range(block);
        if !range.is_empty() {
            change(&mut self.stored[range]);
            self.stale_blocks.insert(block);
            self.damaged_blocks.insert(block);
        }
    }

    /// Undoes the last write-back on the device.
    pub fn lose_last_write(&mut self) {
        for (block, previous) in std::mem::take(&mut self.replaced_blocks) {
            self.damage_block(block, |bytes| {
                bytes.iter_mut().zip(previous).for_each(|(byte, previous)| *byte = previous);
            });
        }
    }
}
