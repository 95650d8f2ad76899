//! Divides a host's memory budget among its parts; see `journal/host-resources.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The least budget, and the least that a derived budget has beside the backlog and the page cache.
pub(crate) const MIN_MEMORY_MIB: usize = 64;
const MAX_DEFAULT_MEMORY_MIB: u64 = 4096;

/// Returns half of `process_limit_bytes`, within bounds. The application needs the rest.
pub(crate) fn compute_default_memory_mib(process_limit_bytes: u64) -> usize {
    (process_limit_bytes >> 21).clamp(4, MAX_DEFAULT_MEMORY_MIB) as usize
}

/// The limits of the parts that have no key of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    /// The caches, schemas and statements of the library's SQLite connections.
    pub sqlite_bytes: usize,
    /// Commits that wait for the backlog. Threads that wait for the local files have as much.
    pub waiting_commit_bytes: usize,
    /// Calls that wait for their turn.
    pub queued_call_bytes: usize,
    /// The small changes of pages that have left memory.
    pub local_patch_bytes: usize,
    /// Pages that were requested ahead of need, and are not stored yet.
    pub read_ahead_bytes: usize,
    /// The replies of all page reads in flight.
    pub read_window_bytes: usize,
}

impl MemoryLimits {
    /// `remainder_mib` is the budget without the backlog and the page cache. The limits take less than
    /// nine tenths of it. Imports, exports, and the buffers of sockets and threads have the rest.
    pub(crate) fn new(remainder_mib: usize, page_cache_mib: usize) -> Self {
        let remainder_bytes = remainder_mib << 20;
        Self {
            sqlite_bytes: remainder_bytes / 8 * 3,
            waiting_commit_bytes: remainder_bytes / 8,
            queued_call_bytes: (remainder_bytes / 8).min(256 << 20),
            local_patch_bytes: ((page_cache_mib << 20) / 8).min(remainder_bytes / 16),
            read_ahead_bytes: (remainder_bytes / 32).min(64 << 20),
            read_window_bytes: (remainder_bytes / 32).min(32 << 20),
        }
    }
}

/// The use of one part, which its owners report.
#[repr(align(128))]
pub struct MemoryCounter {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
}

impl MemoryCounter {
    pub(crate) fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes, used_bytes: AtomicUsize::new(0) })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.get_used_bytes() >= self.limit_bytes
    }

    /// Counts `bytes` until [`Self::release`], unless the limit has been reached.
    pub fn try_add(&self, bytes: usize) -> bool {
        let add = |used_bytes| (used_bytes < self.limit_bytes).then_some(used_bytes + bytes);
        self.used_bytes.try_update(Relaxed, Relaxed, add).is_ok()
    }

    pub fn release(&self, bytes: usize) {
        self.used_bytes.fetch_sub(bytes, Relaxed);
    }

    /// Counts `bytes` until the result is dropped, even beyond the limit.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> MemoryCharge {
        self.used_bytes.fetch_add(bytes, Relaxed);
        MemoryCharge { counter: self.clone(), bytes }
    }
}

pub struct MemoryCharge {
    counter: Arc<MemoryCounter>,
    bytes: usize,
}

impl MemoryCharge {
    pub fn get_counter(&self) -> &Arc<MemoryCounter> {
        &self.counter
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.counter.release(self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_budget_is_half_of_the_memory_up_to_four_gib() {
        let budgets_mib = [0, 512 << 20, 8 << 30, u64::MAX].map(compute_default_memory_mib);
        assert_eq!(budgets_mib, [4, 256, 4096, 4096]);
    }

    #[test]
    fn the_parts_fit_their_share_of_the_budget() {
        for (remainder_mib, page_cache_mib) in [(16, 48), (64, 32), (2048, 1024), (1 << 20, 0)] {
            let limits = MemoryLimits::new(remainder_mib, page_cache_mib);
            let total_bytes = limits.sqlite_bytes
                + 2 * limits.waiting_commit_bytes
                + limits.queued_call_bytes
                + limits.local_patch_bytes
                + limits.read_ahead_bytes
                + limits.read_window_bytes;
            assert!(total_bytes < (remainder_mib << 20) / 10 * 9, "{limits:?}");
        }
    }
}
