//! Copies the pages of opened databases to the local files in the background. It costs no CPU once
//! every database is complete, and starts again for a database whose local pages are damaged.
//!
//! Invariant: a generation has at most one job, queued or in flight.

use std::sync::{Arc, Weak};
use std::time::Duration;

use pagegate_protocol::{PAGE_SIZE, count_pages};
use pagegate_replication::client::ReadPriority;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

use crate::error::Error;
use crate::fetch::{REQUEST_PAGE_COUNT, iter_pages};
use crate::generation::LocalGeneration;

/// A demand fetch may queue behind this many requests of the background copy.
const MAX_CONCURRENT_PREFETCH_COUNT: usize = 8;

/// A database whose copy continues at its cache's `copy_index`.
type PrefetchJob = Weak<LocalGeneration>;

pub(crate) fn start_prefetcher(
    runtime: &Handle,
    prefetch_mib_per_s: usize,
) -> mpsc::UnboundedSender<PrefetchJob> {
    let (jobs, receiver) = mpsc::unbounded_channel();
    if prefetch_mib_per_s > 0 {
        runtime.spawn(run_prefetcher(receiver, prefetch_mib_per_s << 20));
    }
    jobs
}

/// Serves the databases in turn, one request each, at `bytes_per_s` in total.
async fn run_prefetcher(mut jobs: mpsc::UnboundedReceiver<PrefetchJob>, bytes_per_s: usize) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_PREFETCH_COUNT));
    let mut next_request_time = Instant::now();
    while let Some(weak_generation) = jobs.recv().await {
        tokio::time::sleep_until(next_request_time).await;
        let permit = permits.clone().acquire_owned().await;
        let Some(generation) = weak_generation.upgrade() else { continue };
        let Some(prefetch) = generation.plan_prefetch() else { continue };
        let duration_s = (prefetch.pages.len() * PAGE_SIZE) as f64 / bytes_per_s as f64;
        next_request_time = Instant::now() + Duration::from_secs_f64(duration_s);
        tokio::spawn(async move {
            let start_index = prefetch.pages[0];
            match generation.run_prefetch(prefetch).await {
                Ok(true) => {}
                Err(error) if error.is_retryable() => {
                    let mut cache = generation.cache.lock();
                    cache.copy_index = cache.copy_index.min(Some(start_index));
                }
                Ok(false) | Err(_) => generation.cache.lock().copy_index = None,
            }
            drop(permit);
            drop(generation.context.prefetch_jobs.send(weak_generation));
        });
    }
}

impl LocalGeneration {
    /// Starts the background copy of the absent pages, unless it runs or has ended.
    pub(crate) fn start_prefetch(self: &Arc<Self>) {
        let mut cache = self.cache.lock();
        if cache.copy_index.is_some() && !std::mem::replace(&mut cache.has_copy_job, true) {
            drop(self.context.prefetch_jobs.send(Arc::downgrade(self)));
        }
    }

    /// Returns the next absent pages for which the local files have space. `None` ends the job.
    fn plan_prefetch(&self) -> Option<Prefetch> {
        self.check_running().ok()?;
        let mut cache = self.cache.lock();
        let page_count = count_pages(cache.get_file_size());
        let candidates = cache.copy_index.unwrap_or(page_count)..page_count;
        let mut pages: Vec<_> =
            candidates.filter(|index| cache.is_absent(*index)).take(REQUEST_PAGE_COUNT).collect();
        pages.retain(|index| cache.allocate_local_page(*index));
        cache.copy_index = pages.last().map(|index| index + 1);
        cache.has_copy_job = !pages.is_empty();
        cache.has_copy_job.then(|| Prefetch {
            pages,
            min_flushed: cache.get_eviction_sequence(),
            request_sequence: cache.get_sequence(),
        })
    }

    /// Copies the pages of `prefetch` to the local files. Returns false if a write fails.
    async fn run_prefetch(self: &Arc<Self>, prefetch: Prefetch) -> Result<bool, Error> {
        let pages = self
            .writer
            .fetch_pages(prefetch.pages, prefetch.min_flushed, ReadPriority::Prefetch)
            .await?;
        self.context.store.metrics.fetched_page_count.inc_by(pages.len() as u64);
        // Holding the lock for one page at a time bounds the delay of a concurrent commit.
        let generation = self.clone();
        let save_pages = move || {
            iter_pages(&pages).all(|(page_index, page)| {
                let mut cache = generation.cache.lock();
                generation.check_running().is_ok()
                    && cache.save_page(page_index, page, prefetch.request_sequence)
            })
        };
        Ok(self.get_runtime().run_blocking(save_pages).await)
    }
}

/// One request of the background copy.
struct Prefetch {
    pages: Vec<u32>,
    min_flushed: u64,
    request_sequence: u64,
}
