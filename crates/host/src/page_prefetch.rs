//! Copies the pages of opened databases to the local files in the background. It costs no CPU once
//! every database is complete, and starts again for a database whose local pages are damaged.
//!
//! After a miss, a small database is copied in one *burst*, so that a chain of misses costs one round
//! trip. `journal/moves.md` has the measurements.
//!
//! Invariant: a generation has at most one job, queued or in flight.

use std::sync::{Arc, Weak};
use std::time::Duration;

use pagegate_protocol::count_pages;
use pagegate_replication::client::ReadPriority;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};

use crate::cache::{PageCache, WRITE_FAILURE_PERIOD};
use crate::error::Error;
use crate::fetch::{REQUEST_PAGE_COUNT, iter_pages};
use crate::generation::LocalGeneration;
use crate::page_pacer::PagePacer;

/// A demand fetch may queue behind this many requests of the background copy.
const MAX_CONCURRENT_PREFETCH_COUNT: usize = 8;

/// The most pages of a burst, and by which the bursts of a host may run ahead of its rate: 6 MiB.
const MAX_BURST_PAGE_COUNT: usize = 1536;

/// A miss waits this long for a burst, before it sends a request of its own.
const BURST_TIMEOUT: Duration = Duration::from_millis(100);

/// A database whose copy continues at its cache's `copy_index`.
type PrefetchJob = Weak<LocalGeneration>;

/// Returns the queue of a host's jobs. Without a `pacer` pages are fetched only on demand, and the
/// queue is closed.
pub(crate) fn start_prefetcher(
    runtime: &Handle,
    pacer: Option<Arc<PagePacer>>,
) -> mpsc::UnboundedSender<PrefetchJob> {
    let (jobs, receiver) = mpsc::unbounded_channel();
    if let Some(pacer) = pacer {
        runtime.spawn(run_prefetcher(receiver, pacer));
    }
    jobs
}

/// Serves the databases in turn, one request each.
async fn run_prefetcher(mut jobs: mpsc::UnboundedReceiver<PrefetchJob>, pacer: Arc<PagePacer>) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_PREFETCH_COUNT));
    while let Some(weak_generation) = jobs.recv().await {
        pacer.wait_until_paid().await;
        let permit = permits.clone().acquire_owned().await;
        let Some(generation) = weak_generation.upgrade() else { continue };
        let Some(prefetch) = generation.plan_prefetch() else { continue };
        pacer.try_charge(prefetch.pages.len(), MAX_BURST_PAGE_COUNT + REQUEST_PAGE_COUNT);
        tokio::spawn(async move {
            let start_index = prefetch.pages[0];
            match generation.run_prefetch(prefetch, ReadPriority::Prefetch).await {
                Ok(true) => {}
                Err(error) if !error.is_retryable() => generation.cache.lock().copy_index = None,
                Ok(false) | Err(_) => {
                    let mut cache = generation.cache.lock();
                    cache.copy_index = cache.copy_index.min(Some(start_index));
                }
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

    /// Returns the next absent pages for which the local files have space. `None` ends the job,
    /// or postpones it while the disk fails.
    fn plan_prefetch(self: &Arc<Self>) -> Option<Prefetch> {
        self.check_running().ok()?;
        let mut cache = self.cache.lock();
        let page_count = count_pages(cache.get_file_size());
        let candidates = cache.copy_index.unwrap_or(page_count)..page_count;
        let mut pages: Vec<_> =
            candidates.filter(|index| cache.is_absent(*index)).take(REQUEST_PAGE_COUNT).collect();
        let absent_count = pages.len();
        pages.retain(|index| cache.allocate_local_page(*index));
        if pages.len() < absent_count && cache.is_disk_failing() {
            let (jobs, job) = (self.context.prefetch_jobs.clone(), Arc::downgrade(self));
            tokio::spawn(async move {
                tokio::time::sleep(WRITE_FAILURE_PERIOD).await;
                drop(jobs.send(job));
            });
            return None;
        }
        cache.copy_index = pages.last().map(|index| index + 1);
        cache.has_copy_job = !pages.is_empty();
        cache.has_copy_job.then(|| Prefetch::new(pages, &cache))
    }

    /// Requests every absent page but `requested_pages`, if they are few and the host's rate allows it.
    pub(crate) fn start_burst(self: &Arc<Self>, requested_pages: &[u32]) {
        let Some(pacer) = &self.context.prefetch_pacer else { return };
        let mut cache = self.cache.lock();
        if cache.copy_index.is_none() || !cache.burst.is_empty() {
            return;
        }
        let Some(first_index) = cache.find_absent_page() else { return };
        let candidates = first_index..count_pages(cache.get_file_size());
        let absent_pages = candidates.filter(|index| cache.is_absent(*index));
        let mut pages: Vec<_> = absent_pages.take(MAX_BURST_PAGE_COUNT + 1).collect();
        if pages.len() > MAX_BURST_PAGE_COUNT {
            return;
        }
        pages.retain(|index| !requested_pages.contains(index));
        let share = Arc::new(self.context.read_ahead_budget.take_share(pages.len()));
        if share.get_page_count() < pages.len()
            || !pages.iter().all(|index| cache.allocate_local_page(*index))
            || !pacer.try_charge(pages.len(), MAX_BURST_PAGE_COUNT)
        {
            return;
        }
        for pages in pages.chunks(REQUEST_PAGE_COUNT) {
            let (generation, (sender, receiver)) = (self.clone(), watch::channel(()));
            cache.burst.push((pages[pages.len() - 1], receiver));
            let (prefetch, share) = (Prefetch::new(pages.to_vec(), &cache), share.clone());
            self.get_runtime().handle.spawn(async move {
                // The background copy fetches the pages of a request that fails.
                drop(generation.run_prefetch(prefetch, ReadPriority::Open).await);
                let mut cache = generation.cache.lock();
                drop((sender, share));
                if cache.burst.iter().all(|(_, request)| request.has_changed().is_err()) {
                    cache.burst = Vec::new();
                }
            });
        }
    }

    /// Waits for the request of a burst that covers `page_index`, if there is one.
    pub(crate) async fn wait_for_burst(&self, page_index: u32) {
        let request = self.cache.lock().burst.iter().find(|(last, _)| *last >= page_index).cloned();
        if let Some((_, mut request)) = request {
            drop(self.get_runtime().apply_timeout(BURST_TIMEOUT, request.changed()).await);
        }
    }

    /// Copies the pages of `prefetch` to the local files. Returns false if a write fails.
    async fn run_prefetch(
        self: &Arc<Self>,
        prefetch: Prefetch,
        priority: ReadPriority,
    ) -> Result<bool, Error> {
        let pages =
            self.writer.fetch_pages(prefetch.pages, prefetch.min_flushed, priority, None).await?;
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

impl Prefetch {
    fn new(pages: Vec<u32>, cache: &PageCache) -> Self {
        let (min_flushed, request_sequence) = (cache.get_eviction_sequence(), cache.get_sequence());
        Self { pages, min_flushed, request_sequence }
    }
}
