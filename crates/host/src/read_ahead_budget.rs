//! Bounds the pages that a host has requested ahead of need and not yet stored. Nothing waits for
//! it: the replies of a slow disk or an unavailable shard only shorten the read-ahead of others.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A miss may request this many pages without a share.
const UNCOUNTED_PAGE_COUNT: usize = 16;

pub(crate) struct ReadAheadBudget(Arc<Semaphore>);

/// Dropping it returns its pages to the budget.
pub(crate) struct ReadAheadShare(Option<OwnedSemaphorePermit>);

impl ReadAheadBudget {
    pub fn new(page_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(page_count)))
    }

    pub fn count_free_pages(&self) -> usize {
        self.0.available_permits()
    }

    /// Takes up to `page_count` pages, but no more than half of those that are left.
    pub fn take_share(&self, page_count: usize) -> ReadAheadShare {
        let count = page_count.saturating_sub(UNCOUNTED_PAGE_COUNT);
        let count = count.min(self.0.available_permits() / 2);
        ReadAheadShare(self.0.clone().try_acquire_many_owned(count as u32).ok())
    }
}

impl ReadAheadShare {
    /// Returns how many pages its holder may request.
    pub fn get_page_count(&self) -> usize {
        UNCOUNTED_PAGE_COUNT + self.0.as_ref().map_or(0, OwnedSemaphorePermit::num_permits)
    }
}
