//! The host-wide bound on cached pages.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// Each database that is in use may cache this many pages, whatever the bound.
const MIN_PAGE_COUNT: usize = 4;

/// A database may grow up to its fair share until the host is at its limit, and beyond that share
/// only while a quarter of the limit is free. Above seven eighths, those beyond their share shrink.
/// The fair shares add up to seven eighths, so a database below its share soon finds space.
pub struct MemoryBudget {
    page_limit: usize,
    page_count: AtomicUsize,
    /// The number of caches that hold a page.
    cache_count: AtomicUsize,
    is_overdrawn: AtomicBool,
}

impl MemoryBudget {
    pub fn new(page_limit: usize) -> Self {
        let (page_count, cache_count, is_overdrawn) = Default::default();
        Self { page_limit, page_count, cache_count, is_overdrawn }
    }

    pub fn get_page_count(&self) -> usize {
        self.page_count.load(Relaxed)
    }

    /// Returns how many pages any cache may add.
    pub fn count_spare_pages(&self) -> usize {
        (self.page_limit / 4 * 3).saturating_sub(self.get_page_count())
    }

    /// Returns how many pages a cache with `own_count` pages may add without evicting one.
    pub fn count_free_pages(&self, own_count: usize) -> usize {
        let free_count = self.page_limit.saturating_sub(self.get_page_count());
        let share_count = self.get_fair_share().saturating_sub(own_count);
        self.count_spare_pages().max(share_count.min(free_count))
    }

    pub fn is_below_limit(&self) -> bool {
        self.get_page_count() < self.page_limit
    }

    /// Returns true if the caller now holds the one permit to exceed the limit.
    pub fn take_overdraft(&self) -> bool {
        !self.is_overdrawn.swap(true, Relaxed)
    }

    pub fn return_overdraft(&self) {
        self.is_overdrawn.store(false, Relaxed);
    }

    /// Returns whether idle databases may keep pages that they could not save locally.
    pub fn is_below_half_limit(&self) -> bool {
        self.get_page_count() < self.page_limit / 2
    }

    /// Returns whether a cache with `own_count` pages may add one.
    pub fn can_grow(&self, own_count: usize) -> bool {
        let total_count = self.get_page_count();
        own_count < MIN_PAGE_COUNT
            || self.count_spare_pages() > 0
            || (total_count < self.page_limit && own_count < self.get_fair_share())
    }

    /// Returns whether a cache with `own_count` pages has to give one up.
    pub fn must_shrink(&self, own_count: usize) -> bool {
        self.get_page_count() > self.page_limit / 8 * 7 && own_count > self.get_fair_share()
    }

    /// Records that a cache went from `previous_count` to `current_count` pages.
    pub fn update_count(&self, previous_count: usize, current_count: usize) {
        self.page_count.fetch_add(current_count.wrapping_sub(previous_count), Relaxed);
        match (previous_count, current_count) {
            (0, 1..) => self.cache_count.fetch_add(1, Relaxed),
            (1.., 0) => self.cache_count.fetch_sub(1, Relaxed),
            _ => 0,
        };
    }

    fn get_fair_share(&self) -> usize {
        (self.page_limit / 8 * 7 / self.cache_count.load(Relaxed).max(1)).max(MIN_PAGE_COUNT)
    }
}
