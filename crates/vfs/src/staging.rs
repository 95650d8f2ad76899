//! The uncommitted writes of one call, on top of the committed pages.
//!
//! A write needs no committed page, so a rollback cannot fail. SQLite's pages may be smaller than
//! ours; the sectors that it did not write are filled in when the page is read or committed.
//!
//! Bytes of the last page beyond the end of the file are arbitrary, but equal in every copy. They
//! are zeroed by the commit that grows the file over them.

use std::cell::Cell;
use std::ops::Range;

use pagegate_protocol::patch::{self, ZERO_PAGE};
use pagegate_protocol::{PAGE_SIZE, Page, count_pages};
use rustc_hash::FxHashMap;

use pagegate_host::cache::PageCache;

/// SQLite's smallest page. Every write and truncation is aligned to it.
pub(super) const SECTOR_SIZE: usize = 512;

/// A thread keeps the buffers of a transaction of up to this many pages for its next one.
const MAX_REUSED_PAGE_COUNT: usize = 64;
/// The most that a patch list grows by at once, ahead of its patches.
const MAX_RESERVED_PATCH_BYTES: usize = 1 << 20;

thread_local! {
    static SPARE_STAGING: Cell<Option<Box<Staging>>> = const { Cell::new(None) };
}

/// The index of a committed page that has to be fetched.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct AbsentPage(pub u32);

#[derive(Default)]
pub(super) struct Staging {
    pub file_size: u64,
    /// The committed file's size when the transaction began.
    pub committed_size: u64,
    /// The length of the committed file's prefix that no truncation has removed.
    kept_size: u64,
    pages: FxHashMap<u32, StagedPage>,
    spare_pages: Vec<Box<Page>>,
    sorted_indexes: Vec<u32>,
    /// The file's size and `kept_size` at the last [`Self::confirm`].
    confirmed_sizes: Option<(u64, u64)>,
    /// The entries of `pages` at the last [`Self::confirm`], for those that have changed since.
    undo_pages: FxHashMap<u32, Option<StagedPage>>,
}

#[derive(Clone)]
struct StagedPage {
    bytes: Box<Page>,
    /// One bit for each sector of `bytes` that is valid.
    sector_mask: u8,
}

/// Splits `length` bytes at `offset` into page indexes and ranges within those pages.
pub(super) fn split_range(offset: u64, length: usize) -> impl Iterator<Item = (u32, Range<usize>)> {
    let (mut start, end) = (offset as usize, offset as usize + length);
    std::iter::from_fn(move || {
        let (page_index, page_offset) = (start / PAGE_SIZE, start % PAGE_SIZE);
        let length = (end - start).min(PAGE_SIZE - page_offset);
        start += length;
        (length > 0).then_some((page_index as u32, page_offset..page_offset + length))
    })
}

/// Returns the mask of the sectors that `range` of a page overlaps.
fn get_sector_mask(range: Range<usize>) -> u8 {
    ((1u16 << range.end.div_ceil(SECTOR_SIZE)) - (1 << (range.start / SECTOR_SIZE))) as u8
}

/// Returns how many bytes of page `page_index` lie within the first `size` bytes of the file.
fn count_bytes_within(size: u64, page_index: u32) -> usize {
    (size as usize).saturating_sub(page_index as usize * PAGE_SIZE).min(PAGE_SIZE)
}

impl Staging {
    pub fn begin(committed_size: u64) -> Box<Self> {
        let mut staging = SPARE_STAGING.try_with(Cell::take).ok().flatten().unwrap_or_default();
        staging.file_size = committed_size;
        staging.committed_size = committed_size;
        staging.kept_size = committed_size;
        staging.confirmed_sizes = None;
        staging
    }

    /// Discards the writes.
    pub fn recycle(mut self: Box<Self>) {
        if self.pages.capacity().max(self.sorted_indexes.len()) <= MAX_REUSED_PAGE_COUNT {
            self.undo_pages = FxHashMap::default();
            self.spare_pages.extend(self.pages.drain().map(|(_, page)| page.bytes));
            let _ = SPARE_STAGING.try_with(|spare| spare.set(Some(self)));
        }
    }

    /// Makes the writes so far the state to which [`Self::roll_back`] returns.
    pub fn confirm(&mut self) {
        self.confirmed_sizes = Some((self.file_size, self.kept_size));
        self.undo_pages.clear();
    }

    pub fn is_confirmed(&self) -> bool {
        self.confirmed_sizes.is_some()
    }

    /// Undoes the changes since the last [`Self::confirm`]. Returns whether there were any.
    pub fn roll_back(&mut self) -> bool {
        let sizes = self.confirmed_sizes.expect("only a confirmed state can be restored");
        let has_changes = !self.undo_pages.is_empty() || sizes != (self.file_size, self.kept_size);
        (self.file_size, self.kept_size) = sizes;
        for (page_index, page) in self.undo_pages.drain() {
            match page {
                Some(page) => self.pages.insert(page_index, page),
                None => self.pages.remove(&page_index),
            };
        }
        has_changes
    }

    fn save_for_undo(&mut self, page_index: u32) {
        if self.is_confirmed() {
            self.undo_pages
                .entry(page_index)
                .or_insert_with(|| self.pages.get(&page_index).cloned());
        }
    }

    /// Returns whether the first page is the committed one.
    pub fn has_committed_start(&self) -> bool {
        !self.pages.contains_key(&0) && self.kept_size >= self.committed_size.min(PAGE_SIZE as u64)
    }

    fn stage_page(&mut self, page_index: u32) -> &mut StagedPage {
        self.save_for_undo(page_index);
        self.pages.entry(page_index).or_insert_with(|| {
            let bytes = self.spare_pages.pop().unwrap_or_else(|| Box::new(ZERO_PAGE));
            StagedPage { bytes, sector_mask: 0 }
        })
    }

    pub fn write(&mut self, offset: u64, mut bytes: &[u8]) {
        self.file_size = self.file_size.max(offset + bytes.len() as u64);
        for (page_index, range) in split_range(offset, bytes.len()) {
            let (head, remainder) = bytes.split_at(range.len());
            let page = self.stage_page(page_index);
            page.sector_mask |= get_sector_mask(range.clone());
            page.bytes[range].copy_from_slice(head);
            bytes = remainder;
        }
    }

    pub fn truncate(&mut self, file_size: u64) {
        if self.is_confirmed() {
            let is_cut = |index: &u32| count_bytes_within(file_size, *index) < PAGE_SIZE;
            let page_indexes: Vec<_> = self.pages.keys().copied().filter(is_cut).collect();
            page_indexes.into_iter().for_each(|page_index| self.save_for_undo(page_index));
        }
        self.file_size = file_size;
        self.kept_size = self.kept_size.min(file_size);
        self.pages.retain(|page_index, page| {
            page.sector_mask &= get_sector_mask(0..count_bytes_within(file_size, *page_index));
            page.sector_mask != 0
        });
    }

    /// Returns page `page_index` as the transaction sees it. At least `range` of it is valid.
    pub fn read_page<'a>(
        &'a mut self,
        page_index: u32,
        range: Range<usize>,
        cache: &'a mut PageCache,
    ) -> Result<&'a Page, AbsentPage> {
        let kept_length = count_bytes_within(self.kept_size, page_index);
        if !self.pages.contains_key(&page_index) {
            if kept_length == 0 {
                return Ok(&ZERO_PAGE);
            } else if range.end <= kept_length {
                return cache.get_page(page_index).ok_or(AbsentPage(page_index));
            }
        }
        let staged_mask = self.pages.get(&page_index).map_or(0, |page| page.sector_mask);
        let missing_mask = get_sector_mask(range) & !staged_mask;
        if missing_mask != 0 {
            let page = self.stage_page(page_index);
            let kept_mask = get_sector_mask(0..kept_length);
            let base = match missing_mask & kept_mask {
                0 => &ZERO_PAGE,
                _ => cache.get_page(page_index).ok_or(AbsentPage(page_index))?,
            };
            for sector in (0..PAGE_SIZE / SECTOR_SIZE).filter(|bit| missing_mask >> bit & 1 != 0) {
                let source = if kept_mask >> sector & 1 != 0 { base } else { &ZERO_PAGE };
                let range = sector * SECTOR_SIZE..(sector + 1) * SECTOR_SIZE;
                page.bytes[range.clone()].copy_from_slice(&source[range]);
            }
            page.sector_mask |= missing_mask;
        }
        Ok(&self.pages[&page_index].bytes)
    }

    /// Returns the first sector, which holds the database header, if the transaction wrote it.
    pub fn get_header(&self) -> Option<&[u8]> {
        let page = self.pages.get(&0).filter(|page| page.sector_mask & 1 != 0)?;
        Some(&page.bytes[..SECTOR_SIZE])
    }

    /// Replaces `patches` with the transaction's patch list, in page order.
    pub fn encode_patches(
        &mut self,
        cache: &mut PageCache,
        patches: &mut Vec<u8>,
    ) -> Result<(), AbsentPage> {
        patches.clear();
        let kept_page_count = count_pages(self.kept_size);
        if self.file_size > self.kept_size && !self.kept_size.is_multiple_of(PAGE_SIZE as u64) {
            self.stage_page(kept_page_count - 1);
        }
        self.sorted_indexes.clear();
        self.sorted_indexes.extend(self.pages.keys().filter(|index| **index < kept_page_count));
        self.sorted_indexes.sort_unstable();
        self.sorted_indexes.extend(kept_page_count..count_pages(self.file_size));
        // Pages are completed before any base is loaded, which could evict the page that a retry
        // has just fetched. A completed page stays so, and each retry therefore makes progress.
        for position in 0..self.sorted_indexes.len() {
            self.read_page(self.sorted_indexes[position], 0..PAGE_SIZE, cache)?;
        }
        for (position, &page_index) in self.sorted_indexes.iter().enumerate() {
            // A list of whole pages would otherwise be copied at each doubling of its capacity.
            if position >= 4 && patches.len() + 2 * PAGE_SIZE > patches.capacity() {
                let expected_bytes = (self.sorted_indexes.len() - position + 2) * (PAGE_SIZE + 16);
                if patches.len() >= position * PAGE_SIZE / 4 {
                    patches.reserve(expected_bytes.min(MAX_RESERVED_PATCH_BYTES));
                }
            }
            let base = if page_index < kept_page_count { cache.get_page(page_index) } else { None };
            patch::encode_difference(page_index, base, self.get_result(page_index), patches);
        }
        Ok(())
    }

    /// Returns a page that [`Self::encode_patches`] has visited. One that is not staged is a hole.
    fn get_result(&self, page_index: u32) -> &Page {
        self.pages.get(&page_index).map_or(&ZERO_PAGE, |page| &page.bytes)
    }

    /// Frees the pages of a transaction whose patches are encoded. Only [`Self::apply_patches`] follows.
    pub fn release_pages(&mut self) {
        (self.pages, self.undo_pages, self.spare_pages, self.sorted_indexes) = Default::default();
    }

    /// Applies the transaction, whose patch list is `patches`, to `cache`.
    pub fn apply_patches(&self, cache: &mut PageCache, patches: &[u8]) {
        cache.begin_commit(count_pages(self.kept_size), self.file_size);
        for patch in patch::iter_patches(patches) {
            match self.pages.get(&patch.page_index) {
                Some(page) => cache.write_page(&patch, &page.bytes),
                None => cache.apply_patch(&patch),
            }
        }
    }
}
