//! Copies the pages of opened databases to the local files in the background. It costs no CPU once
//! every database is complete.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagegate_protocol::{PAGE_SIZE, count_pages};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

use crate::Error;
use crate::fetch::{REQUEST_PAGE_COUNT, iter_pages};
use crate::session::Session;

/// A demand fetch may queue behind this many requests of the background copy.
const MAX_CONCURRENT_PREFETCH_COUNT: usize = 8;

/// A database and the page at which its copy continues.
type PrefetchJob = (Weak<Session>, u32);

pub(crate) struct PagePrefetcher(mpsc::UnboundedSender<PrefetchJob>);

impl PagePrefetcher {
    pub fn start(runtime: &Handle, prefetch_mib_per_s: usize) -> Self {
        let (jobs, receiver) = mpsc::unbounded_channel();
        if prefetch_mib_per_s > 0 {
            runtime.spawn(run_prefetcher(receiver, prefetch_mib_per_s << 20));
        }
        Self(jobs)
    }

    pub fn add_session(&self, session: &Arc<Session>) {
        drop(self.0.send((Arc::downgrade(session), 0)));
    }
}

/// Serves the databases in turn, one request each, at `bytes_per_s` in total.
async fn run_prefetcher(mut jobs: mpsc::UnboundedReceiver<PrefetchJob>, bytes_per_s: usize) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_PREFETCH_COUNT));
    let mut next_request_time = Instant::now();
    while let Some((weak_session, start_index)) = jobs.recv().await {
        tokio::time::sleep_until(next_request_time).await;
        let permit = permits.clone().acquire_owned().await;
        let Some(session) = weak_session.upgrade() else { continue };
        let Some(prefetch) = session.plan_prefetch(start_index) else { continue };
        let duration_s = (prefetch.pages.len() * PAGE_SIZE) as f64 / bytes_per_s as f64;
        next_request_time = Instant::now() + Duration::from_secs_f64(duration_s);
        tokio::spawn(async move {
            let next_index = prefetch.next_index;
            let next_index = match session.run_prefetch(prefetch).await {
                Ok(true) => next_index,
                Err(error) if error.is_retryable() => start_index,
                Ok(false) | Err(_) => return,
            };
            drop(permit);
            drop(session.services.page_prefetcher.0.send((weak_session, next_index)));
        });
    }
}

impl Session {
    /// Returns the first absent pages from `start_index` on for which the local files have space.
    fn plan_prefetch(&self, start_index: u32) -> Option<Prefetch> {
        self.check_running().ok()?;
        let mut cache = self.cache.lock();
        let candidates = start_index..count_pages(cache.get_file_size());
        let mut pages: Vec<_> =
            candidates.filter(|index| cache.is_absent(*index)).take(REQUEST_PAGE_COUNT).collect();
        pages.retain(|index| cache.allocate_local_page(*index));
        Some(Prefetch {
            next_index: pages.last()? + 1,
            pages,
            min_flushed: cache.get_eviction_sequence(),
            request_sequence: cache.get_sequence(),
        })
    }

    /// Copies the pages of `prefetch` to the local files. Returns false if a write fails.
    async fn run_prefetch(self: &Arc<Self>, prefetch: Prefetch) -> Result<bool, Error> {
        let pages = self.writer.fetch_pages(prefetch.pages, prefetch.min_flushed).await?;
        self.services.fetched_page_count.fetch_add(pages.len() as u64, Relaxed);
        // Holding the lock for one page at a time bounds the delay of a concurrent commit.
        let session = self.clone();
        let save_pages = move || {
            iter_pages(&pages).all(|(page_index, page)| {
                let mut cache = session.cache.lock();
                session.check_running().is_ok()
                    && cache.save_page(page_index, page, prefetch.request_sequence)
            })
        };
        Ok(self.services.run_blocking(save_pages).await)
    }
}

/// One request of the background copy.
struct Prefetch {
    pages: Vec<u32>,
    /// Where the next request starts.
    next_index: u32,
    min_flushed: u64,
    request_sequence: u64,
}
