//! The committed pages of one generation: in memory, in the local files, or *absent*, that is,
//! only in the store and the backlog.
//!
//! Invariants:
//!
//! 1. Every copy of a page, in memory or in the local files, has the contents of commit `sequence`.
//! 2. No absent page was written after commit `eviction_sequence`. It can therefore be fetched once
//!    that commit is flushed. The same holds for the skipped pages, which a slow disk keeps.
//! 3. The slot of a *lent* page has no buffer, and stays until the page is returned or the cache is cleared.

mod disk;
mod extent_patches;
mod first_page;
mod frequent_pages;
mod local_files;
mod memory;
mod page_buffer;
mod page_table;

use std::ops::Range;
use std::sync::Arc;

use disk::ReadError;
pub(crate) use disk::{READ_TIMEOUT, WRITE_FAILURE_PERIOD};
pub use first_page::FirstPage;
use frequent_pages::{FrequentPages, prefetch_page_ends};
use local_files::EXTENT_PAGE_COUNT;
pub use local_files::{LocalFiles, LocalPages};
pub use memory::MemoryBudget;
pub use page_buffer::PageBuffer;
use page_buffer::Slot;
use page_table::{PageTable, REFERENCED, SAVED};
use pagegate_protocol::patch::{Patch, ZERO_PAGE, is_interior_page};
use pagegate_protocol::{DatabaseName, Page, compute_checksum, count_pages, cpu_cache};
use tokio::sync::watch;

/// While the cache is pinned and the local files are full, it may grow to this many pages beyond
/// its share, so that a transaction that is run again finds the pages fetched for it.
const MAX_PINNED_PAGE_COUNT: usize = 4096;

/// The addresses that the lookup of a page reads one after the other. They are only hints.
pub type LookupPath = [usize; 2];

pub struct PageCache {
    file_size: u64,
    sequence: u64,
    eviction_sequence: u64,
    table: PageTable,
    frequent_pages: FrequentPages,
    /// A second copy of page 0, only while that has a slot.
    first_page: Option<FirstPage>,
    lent_count: usize,
    clock_hand: usize,
    pin_count: usize,
    /// Whether this cache holds the budget's one permit to exceed the host's limit.
    has_overdraft: bool,
    /// No page below this index is absent.
    local_page_count: u32,
    /// The pages around the latest read since the last commit that a slow disk has skipped.
    skipped_pages: Range<u32>,
    /// The number of times that a page became absent or was skipped.
    pub loss_count: u64,
    /// The page at which the background copy continues, or `None` once it has ended.
    pub(crate) copy_index: Option<u32>,
    /// Whether the background copy has a job, queued or in flight.
    pub(crate) has_copy_job: bool,
    /// For each request of the copy's burst, its last page and a channel that closes at its end.
    pub(crate) burst: Vec<(u32, watch::Receiver<()>)>,
    local: LocalPages,
    budget: Arc<MemoryBudget>,
}

const LENT_PAGE: &str = "the page is lent";

impl PageCache {
    pub fn new(
        file_size: u64,
        sequence: u64,
        local: LocalPages,
        budget: Arc<MemoryBudget>,
    ) -> Self {
        Self {
            file_size,
            sequence,
            eviction_sequence: sequence,
            table: PageTable::default(),
            frequent_pages: FrequentPages::default(),
            first_page: None,
            lent_count: 0,
            clock_hand: 0,
            pin_count: 0,
            has_overdraft: false,
            local_page_count: 0,
            skipped_pages: 0..0,
            loss_count: 0,
            copy_index: Some(0),
            has_copy_job: false,
            burst: Vec::new(),
            local,
            budget,
        }
    }

    pub fn get_file_size(&self) -> u64 {
        self.file_size
    }

    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    pub fn get_eviction_sequence(&self) -> u64 {
        self.eviction_sequence
    }

    pub fn is_absent(&self, page_index: u32) -> bool {
        page_index < count_pages(self.file_size)
            && !self.local.contains(page_index)
            && self.table.find_slot(page_index).is_none()
    }

    /// Returns whether a miss fetches the page instead of reading it from the local files.
    pub(crate) fn is_skipped(&self, page_index: u32) -> bool {
        self.skipped_pages.contains(&page_index)
            && self.local.contains(page_index)
            && self.table.find_slot(page_index).is_none()
    }

    /// Returns whether the page is absent or skipped.
    pub fn needs_fetch(&self, page_index: u32) -> bool {
        self.is_absent(page_index) || self.is_skipped(page_index)
    }

    /// Returns whether the local files are so slow that their pages are fetched from the store.
    pub fn is_disk_suspended(&self) -> bool {
        self.local.get_disk().is_suspended()
    }

    /// Makes every database of the host wait for the local files again.
    pub(crate) fn resume_disk(&self) {
        self.local.get_disk().resume();
    }

    /// Returns the first absent page. Over many calls, the cost is constant for each page.
    pub fn find_absent_page(&mut self) -> Option<u32> {
        let page_count = count_pages(self.file_size);
        let page_index = (self.local_page_count..page_count).find(|index| self.is_absent(*index));
        self.local_page_count = page_index.unwrap_or(page_count);
        page_index
    }

    /// Keeps pages in memory that would otherwise become absent, until [`Self::unpin`].
    pub fn pin(&mut self) {
        self.pin_count += 1;
    }

    pub fn unpin(&mut self) {
        self.pin_count -= 1;
        if self.pin_count == 0 {
            while self.shrink_to_budget() {}
            self.return_overdraft();
        }
    }

    /// Pinned pages count against the host's limit. One cache at a time may exceed it, so that
    /// some waiting call always completes.
    fn can_keep_pinned_page(&mut self) -> bool {
        if self.pin_count == 0 || self.table.count_pages() >= MAX_PINNED_PAGE_COUNT {
            return false;
        }
        self.budget.is_below_limit() || {
            self.has_overdraft = self.has_overdraft || self.budget.take_overdraft();
            self.has_overdraft
        }
    }

    /// The caller that pinned the cache has found every page, and may now run on a thread that must
    /// not wait for the store. So the cache keeps what it has, even beyond its share.
    fn is_pinned_as_local(&self) -> bool {
        self.pin_count > 0 && self.local_page_count >= count_pages(self.file_size)
    }

    fn return_overdraft(&mut self) {
        if std::mem::take(&mut self.has_overdraft) {
            self.budget.return_overdraft();
        }
    }

    /// Returns the page if it is in memory, without counting a use.
    pub fn peek_page(&self, page_index: u32) -> Option<&Page> {
        self.table.find_slot(page_index)?.get_page()
    }

    /// Iterates over the pages in memory, the earliest installed ones first.
    pub fn iter_resident_pages(&self) -> impl Iterator<Item = &Page> {
        self.table.iter_slots().filter_map(Slot::get_page)
    }

    /// Returns the page, from the local files if needed, or `None` if it is absent or skipped.
    #[inline]
    pub fn get_page(&mut self, page_index: u32) -> Option<&Page> {
        Some(self.use_slot(page_index)?.get_page().expect(LENT_PAGE))
    }

    /// As [`Self::get_page`], but the caller gets the buffer until [`Self::return_page`], and may change
    /// it. A cache that cannot grow keeps two pages that it can evict.
    #[inline]
    pub fn lend_page(&mut self, page_index: u32) -> Option<PageBuffer> {
        let page_count = self.table.count_pages();
        if self.lent_count + 2 >= page_count && !self.budget.can_grow(page_count) {
            return None;
        }
        let buffer = self.use_slot(page_index)?.take_buffer().expect(LENT_PAGE);
        // The CPU may drop a prefetch that misses the TLB, so the read of the first byte precedes them.
        match is_interior_page(&*buffer) {
            true => prefetch_page_ends(buffer.as_raw().addr()),
            // A search reads a leaf's cells one after the other, and a change copies all of it.
            false => cpu_cache::prefetch(&*buffer),
        }
        self.lent_count += 1;
        Some(buffer)
    }

    /// Ends [`Self::lend_page`]. Any buffer with the committed contents will do.
    #[inline]
    pub fn return_page(&mut self, page_index: u32, page: PageBuffer) {
        // The cache of a generation that has stopped may have been cleared.
        let slot = self.table.find_slot_mut(page_index);
        let Some(slot) = slot.filter(|slot| slot.get_page().is_none()) else { return };
        slot.put_buffer(page);
        self.lent_count -= 1;
    }

    /// Records that the commit that has just begun has changed the lent page `page_index`.
    #[inline]
    pub fn record_changed_page(&mut self, page_index: u32) {
        let slot = self.table.find_slot_mut(page_index);
        if slot.is_some_and(|slot| slot.replace_flag(SAVED, false)) {
            self.local.remove(page_index);
        }
    }

    /// As [`Self::get_page`] for page 0, without a miss of the CPU's cache.
    #[inline]
    pub fn get_first_page(&mut self) -> Option<&FirstPage> {
        if self.first_page.is_none() {
            self.first_page = self.get_page(0).map(FirstPage::new);
        }
        self.first_page.as_ref()
    }

    /// Counts a use of the page, and loads it from the local files if needed.
    #[inline]
    fn use_slot(&mut self, page_index: u32) -> Option<&mut Slot> {
        if self.table.find_slot(page_index).is_none() {
            self.load_page(page_index)?;
        }
        let slot = self.table.find_slot_mut(page_index)?;
        slot.replace_flag(REFERENCED, true);
        self.frequent_pages.record_use(page_index, slot.get_address());
        Some(slot)
    }

    /// Loads the start of the most often used pages into the CPU's cache.
    pub fn prefetch_frequent_pages(&self) {
        self.frequent_pages.prefetch_pages(&self.table);
    }

    /// As [`Self::prefetch_frequent_pages`], once for each transaction.
    pub fn begin_transaction(&mut self) {
        self.frequent_pages.prefetch_pages(&self.table);
        self.frequent_pages.begin_transaction();
    }

    /// Loads the page into the CPU's cache if it is in memory, and returns the path to it.
    pub fn prefetch_page(&self, page_index: u32) -> Option<LookupPath> {
        let slot = self.table.find_slot(page_index)?;
        cpu_cache::prefetch(slot.get_page()?);
        Some([self.table.get_slot_range(page_index).start, slot.get_address()])
    }

    fn load_page(&mut self, page_index: u32) -> Option<()> {
        if !self.local.contains(page_index) {
            return None;
        }
        let position = self.claim_slot(page_index);
        let (_, slot) = self.table.get_entry(position);
        slot.replace_flag(SAVED, true);
        let page = slot.get_page_mut().expect(LENT_PAGE);
        let Err(error) = self.local.try_read(page_index, page) else { return Some(()) };
        self.remove_slot(position);
        if error == ReadError::Skipped {
            // The read-ahead chooses among these, and memory must be able to keep them.
            let count = (self.table.count_pages() / 4).max(EXTENT_PAGE_COUNT / 2) as u32;
            self.skipped_pages = page_index.saturating_sub(count)..page_index.saturating_add(count);
            self.eviction_sequence = self.sequence;
            self.loss_count += 1;
            return None;
        }
        crate::defer_log(move || {
            tracing::warn!(
                page_index,
                ?error,
                "the local copy of a page is damaged or unreadable and will be fetched again"
            );
        });
        // Damage is rarely confined to a page, and each page found alone would cost a round trip.
        self.local.remove_unreadable_extents(page_index, error);
        self.copy_index = Some(0);
        for position in 0..self.table.count_pages() {
            let (page_index, slot) = self.table.get_entry(position);
            slot.replace_flag(SAVED, slot.has_flag(SAVED) && self.local.contains(page_index));
        }
        self.record_loss();
        None
    }

    /// Starts the next commit, which keeps `kept_page_count` pages and ends with `file_size`.
    /// The caller then passes each of its patches to [`Self::write_page`].
    pub fn begin_commit(&mut self, kept_page_count: u32, file_size: u64) {
        if kept_page_count < count_pages(self.file_size) {
            self.local.truncate(kept_page_count);
            for position in (0..self.table.count_pages()).rev() {
                if self.table.get_entry(position).0 >= kept_page_count {
                    self.remove_slot(position);
                }
            }
        }
        self.local_page_count = self.local_page_count.min(kept_page_count);
        self.skipped_pages = 0..0;
        self.sequence += 1;
        self.file_size = file_size;
    }

    /// Stores `page`, the result of `patch`. Applying the patch dirties fewer cache lines than a copy.
    pub fn write_page(&mut self, patch: &Patch<'_>, page: &Page) {
        if patch.page_index == 0 {
            self.first_page = self.first_page.take().and_then(|first_page| first_page.update(page));
        }
        if patch.is_reset {
            self.local.record_reset(patch.page_index);
        }
        match self.table.find_slot_mut(patch.page_index) {
            Some(slot) => {
                patch.apply(slot.get_page_mut().expect(LENT_PAGE));
                debug_assert!(slot.get_page() == Some(page));
                if slot.replace_flag(SAVED, false) {
                    self.local.remove(patch.page_index);
                }
            }
            None => {
                self.local.remove(patch.page_index);
                self.add_page(patch.page_index, page);
            }
        }
    }

    /// As [`Self::write_page`], without the result. A page whose base has left this host stays absent.
    pub fn apply_patch(&mut self, patch: &Patch<'_>) {
        let base = if patch.is_reset { Some(&ZERO_PAGE) } else { self.get_page(patch.page_index) };
        let Some(mut page) = base.copied() else {
            self.local.remove(patch.page_index);
            return self.record_loss();
        };
        patch.apply(&mut page);
        assert_eq!(compute_checksum(&page), patch.checksum, "a patch does not fit its cached base");
        self.write_page(patch, &page);
    }

    /// Adds a copy of `page`, which is not in memory. The local files have that version or none.
    fn add_page(&mut self, page_index: u32, page: &Page) {
        let position = self.claim_slot(page_index);
        let (_, slot) = self.table.get_entry(position);
        *slot.get_page_mut().expect(LENT_PAGE) = *page;
        slot.replace_flag(SAVED, self.local.contains(page_index));
    }

    /// Returns whether a page that was absent when it was requested, at commit `request_sequence`,
    /// is still absent and unchanged. One that was written since and then evicted is absent again,
    /// but has raised `eviction_sequence`.
    fn accepts_fetched_page(&self, page_index: u32, request_sequence: u64) -> bool {
        self.eviction_sequence <= request_sequence && self.is_absent(page_index)
    }

    /// Adds a fetched page to memory, unless it may be out of date.
    pub fn install_page(&mut self, page_index: u32, page: &Page, request_sequence: u64) {
        if self.eviction_sequence <= request_sequence && self.needs_fetch(page_index) {
            self.add_page(page_index, page);
        }
    }

    /// Adds a fetched page to the local files, unless it may be out of date. Returns false if the
    /// write fails.
    pub fn save_page(&mut self, page_index: u32, page: &Page, request_sequence: u64) -> bool {
        !self.accepts_fetched_page(page_index, request_sequence)
            || self.local.write(page_index, std::slice::from_ref(page))
    }

    /// Returns how many pages memory takes without an eviction.
    pub(crate) fn count_free_pages(&self) -> usize {
        self.budget.count_free_pages(self.table.count_pages())
    }

    /// Returns how many fetched pages memory can keep if the local files have no space for them.
    pub fn count_retainable_pages(&mut self) -> usize {
        if self.can_keep_pinned_page() {
            MAX_PINNED_PAGE_COUNT - self.table.count_pages()
        } else {
            (self.table.count_pages() / 2).max(self.budget.count_spare_pages())
        }
    }

    /// Returns whether the local files have space for `page_index`, and reserves it.
    pub fn allocate_local_page(&mut self, page_index: u32) -> bool {
        self.local.allocate(page_index)
    }

    /// Returns whether a write to the local files has recently failed.
    pub(crate) fn is_disk_failing(&self) -> bool {
        self.local.is_failing()
    }

    /// Adds a slot for `page_index`, which has none, and returns its position in the table. The caller
    /// overwrites the slot's page.
    fn claim_slot(&mut self, page_index: u32) -> usize {
        self.shrink_to_budget();
        let page_count = self.table.count_pages();
        let victim = if self.budget.can_grow(page_count) { None } else { self.evict_page() };
        if victim.is_none() {
            self.budget.update_count(page_count, page_count + 1);
        }
        self.table.insert_page(page_index, victim)
    }

    /// Frees one page if this cache holds more than its share. Returns whether it did.
    pub fn shrink_to_budget(&mut self) -> bool {
        self.budget.must_shrink(self.table.count_pages()) && self.free_page()
    }

    /// Frees one page if the host uses half of its memory limit or more. Returns whether it did.
    pub fn shrink_while_idle(&mut self) -> bool {
        self.table.count_pages() > 0 && !self.budget.is_below_half_limit() && self.free_page()
    }

    fn free_page(&mut self) -> bool {
        self.evict_page().map(|position| self.remove_slot(position)).is_some()
    }

    /// Moves one page from memory to the local files. Returns whether it did.
    pub fn spill_page(&mut self) -> bool {
        let Some(position) = self.table.count_pages().checked_sub(1) else { return false };
        self.table.get_entry(position).1.get_page().is_some() && self.save_slot(position) && {
            self.remove_slot(position);
            true
        }
    }

    /// See [`LocalPages::write_patched_page`].
    pub fn write_patched_page(&mut self, page_index: u32) -> Option<u32> {
        self.local.write_patched_page(page_index)
    }

    /// Chooses a slot by CLOCK and saves its page or gives it up. The caller reuses or removes it.
    fn evict_page(&mut self) -> Option<usize> {
        if self.lent_count == self.table.count_pages() {
            return None;
        }
        loop {
            self.clock_hand = (self.clock_hand + 1) % self.table.count_pages();
            let (page_index, slot) = self.table.get_entry(self.clock_hand);
            let is_referenced = slot.replace_flag(REFERENCED, false)
                | (page_index == 0 && self.first_page.take().is_some());
            if !is_referenced && slot.get_page().is_some() {
                break;
            }
        }
        if !self.save_slot(self.clock_hand) {
            if self.is_pinned_as_local() || self.can_keep_pinned_page() {
                return None;
            }
            self.record_loss();
        }
        Some(self.clock_hand)
    }

    fn save_slot(&mut self, position: usize) -> bool {
        let (page_index, slot) = self.table.get_entry(position);
        let write_page = |page| self.local.write(page_index, std::slice::from_ref(page));
        let is_saved = slot.has_flag(SAVED) || slot.get_page().is_some_and(write_page);
        slot.replace_flag(SAVED, is_saved);
        is_saved
    }

    fn record_loss(&mut self) {
        self.eviction_sequence = self.sequence;
        self.loss_count += 1;
        self.local_page_count = 0;
    }

    fn remove_slot(&mut self, position: usize) {
        let page_index = self.table.remove_page(position);
        self.first_page.take_if(|_| page_index == 0);
        self.budget.update_count(self.table.count_pages() + 1, self.table.count_pages());
    }

    /// Hands the pages to the host, as those of `name` at the head with `head_hash`.
    pub fn retain(&mut self, name: DatabaseName, head_hash: u64) {
        for position in 0..self.table.count_pages() {
            self.save_slot(position);
        }
        self.local.retain(name, head_hash);
        self.clear();
    }

    /// Makes every page absent.
    pub fn clear(&mut self) {
        self.budget.update_count(self.table.count_pages(), 0);
        (self.table, self.first_page, self.lent_count) = Default::default();
        self.local.truncate(0);
        self.return_overdraft();
        self.record_loss();
    }
}

impl Drop for PageCache {
    fn drop(&mut self) {
        self.clear();
    }
}
