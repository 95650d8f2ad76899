//! Fetches absent pages from the store. The task that asked for the pages installs them, so the
//! flusher thread never waits for a database's lock or for the local disk. If that task is cancelled,
//! one of the host continues its fetch, and the next miss waits for it instead of asking again.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use pagegate_protocol::{FetchedPage, Page, count_pages};
use pagegate_replication::client::{ReadPriority, StopReason};
use tokio::sync::watch;

use crate::cache::{PageCache, READ_TIMEOUT};
use crate::error::Error;
use crate::generation::LocalGeneration;
use crate::metrics::WaitTimer;

/// The pages of one request: 512 KiB.
pub(crate) const REQUEST_PAGE_COUNT: usize = 128;

/// The pages that [`LocalGeneration::fetch_all_pages`] requests in one round trip: 16 MiB.
const BULK_PAGE_COUNT: usize = 4096;

type Fetch = Pin<Box<dyn Future<Output = Result<(), Error>> + Send>>;

/// Passes an unfinished fetch to the host's runtime.
struct DetachmentGuard<'a> {
    generation: &'a LocalGeneration,
    fetch: Option<Fetch>,
}

impl Drop for DetachmentGuard<'_> {
    fn drop(&mut self) {
        let Some(fetch) = self.fetch.take().filter(|_| self.generation.check_running().is_ok())
        else {
            return;
        };
        let (sender, receiver) = watch::channel(());
        *self.generation.detached_fetch.lock() = Some(receiver);
        self.generation.get_runtime().handle.spawn(async move { drop((fetch.await, sender)) });
    }
}

impl LocalGeneration {
    /// Runs `read_schema`, the last step of an open. Its page reads end
    /// with `open_timeout`, not with `durability_timeout`.
    pub async fn finish_open<T>(
        &self,
        read_schema: impl AsyncFnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let timeout = self.get_config().open_timeout.saturating_sub(self.open_start_time.elapsed());
        self.is_opening.store(true, Relaxed);
        let result = self.get_runtime().apply_timeout(timeout, read_schema()).await;
        self.is_opening.store(false, Relaxed);
        result.unwrap_or_else(|_| {
            self.stop(StopReason::Closed);
            Err(Error::Unavailable(
                "the database's schema did not arrive within open_timeout".into(),
            ))
        })
    }

    /// Fetches `page_index` and the pages that are likely to be needed next, after `miss_count`
    /// earlier misses of the same transaction. `plan_read_ahead` returns at most its second argument
    /// of absent pages, the most likely first, starting with `page_index`.
    pub async fn fetch_missing_page(
        self: &Arc<Self>,
        page_index: u32,
        miss_count: u32,
        plan_read_ahead: impl Fn(&PageCache, usize) -> Vec<u32>,
    ) -> Result<(), Error> {
        if self.is_read_only() {
            return self.handle_miss_of_reader(page_index);
        }
        let _timer = WaitTimer::new(&self.turn_waits.pages_us);
        let fetch = self.plan_and_fetch(page_index, miss_count, plan_read_ahead);
        if !self.cache.lock().is_skipped(page_index) {
            return fetch.await;
        }
        // The store is not the faster source, so the caller's next attempt reads from the disk.
        if !matches!(self.get_runtime().apply_timeout(READ_TIMEOUT, fetch).await, Ok(Ok(()))) {
            self.cache.lock().resume_disk();
        }
        Ok(())
    }

    /// The store may have folded the commit of a read-only handle, so its only source is the disk.
    fn handle_miss_of_reader(&self, page_index: u32) -> Result<(), Error> {
        let cache = self.cache.lock();
        if !cache.is_absent(page_index) {
            cache.resume_disk();
            return Ok(());
        }
        drop(cache);
        self.stop(StopReason::CopyLost);
        Err(StopReason::CopyLost.into())
    }

    async fn plan_and_fetch(
        self: &Arc<Self>,
        page_index: u32,
        miss_count: u32,
        plan_read_ahead: impl Fn(&PageCache, usize) -> Vec<u32>,
    ) -> Result<(), Error> {
        let detached_fetch = self.detached_fetch.lock().clone();
        if let Some(mut fetch) = detached_fetch {
            drop(fetch.changed().await);
        }
        self.wait_for_burst(page_index).await;
        let is_congested = self.context.miss_latency.is_congested();
        let (pages, share, min_flushed, request_sequence) = {
            let mut cache = self.cache.lock();
            if !cache.needs_fetch(page_index) {
                return Ok(());
            }
            let mut pages = plan_read_ahead(&cache, usize::MAX);
            // A page that neither memory nor the local files can keep is not worth fetching.
            let retainable_count = cache.count_retainable_pages().max(1);
            let remainder = pages.iter().skip(retainable_count);
            let local_count =
                remainder.take_while(|index| cache.allocate_local_page(**index)).count();
            let displaces_pages = cache.count_free_pages() < pages.len()
                && !pages.iter().all(|index| cache.allocate_local_page(*index));
            // While space or the link is scarce, only a transaction that keeps missing reads ahead.
            if retainable_count + local_count < pages.len() || displaces_pages || is_congested {
                let max_count = 4_usize.saturating_pow(miss_count);
                pages = plan_read_ahead(&cache, max_count.min(retainable_count + local_count));
            }
            let share = self.context.read_ahead_budget.take_share(pages.len());
            if share.get_page_count() < pages.len() {
                pages = plan_read_ahead(&cache, share.get_page_count());
            }
            (pages, share, cache.get_eviction_sequence(), cache.get_sequence())
        };
        let generation = self.clone();
        let fetch = Box::pin(async move {
            let _share = share;
            let sequences = (min_flushed, request_sequence);
            generation.fetch_and_install(page_index, pages, sequences, is_congested).await
        });
        let mut guard = DetachmentGuard { generation: self, fetch: None };
        let result = guard.fetch.insert(fetch).await;
        guard.fetch = None;
        result
    }

    /// Fetches `pages` for the miss of `page_index`.
    async fn fetch_and_install(
        self: &Arc<Self>,
        page_index: u32,
        pages: Vec<u32>,
        (min_flushed, request_sequence): (u64, u64),
        is_congested: bool,
    ) -> Result<(), Error> {
        // The missed page is installed last, so that the others cannot evict it.
        let requests = pages.chunks(REQUEST_PAGE_COUNT);
        let timeout = self.is_opening.load(Relaxed).then(|| self.get_config().open_timeout);
        let responses: Vec<_> = requests
            .map(|pages| {
                self.writer.fetch_pages(pages.to_vec(), min_flushed, ReadPriority::Miss, timeout)
            })
            .collect();
        if !is_congested {
            self.start_burst(&pages);
        }
        let (mut missed_page, mut start_time) = (None, Some(Instant::now()));
        for response in responses {
            let mut pages = response.await?;
            if let Some(start_time) = start_time.take() {
                self.context.miss_latency.record_miss(start_time.elapsed());
            }
            let position = pages.iter().position(|page| page.page_index == page_index);
            missed_page = position.map(|position| pages.remove(position)).or(missed_page);
            self.install_pages(&pages, request_sequence);
        }
        let missed_page = missed_page.ok_or_else(|| {
            Error::Unavailable(format!("a replica's reply lacks page {page_index}"))
        })?;
        self.install_pages(&[missed_page], request_sequence);
        // A damaged local page may have caused the miss.
        self.start_prefetch();
        Ok(())
    }

    /// Fetches every absent page, for a caller that has pinned the cache.
    ///
    /// # Errors
    /// [`Error::Unavailable`] if the host cannot keep all of them.
    pub async fn fetch_all_pages(self: &Arc<Self>) -> Result<(), Error> {
        let initial_loss_count = self.cache.lock().loss_count;
        loop {
            let (page_index, loss_count) = {
                let mut cache = self.cache.lock();
                (cache.find_absent_page(), cache.loss_count)
            };
            let Some(page_index) = page_index else { return Ok(()) };
            if loss_count != initial_loss_count {
                return Err(Error::Unavailable(
                    "the database fits neither page_cache_mib nor the local files, which \
                     local_file_limit_mib and the free space of cache_directory limit"
                        .into(),
                ));
            }
            let list_absent_pages = |cache: &PageCache, max_count: usize| {
                let candidates = page_index..count_pages(cache.get_file_size());
                let absent_pages = candidates.filter(|index| cache.is_absent(*index));
                absent_pages.take(BULK_PAGE_COUNT.min(max_count)).collect()
            };
            self.fetch_missing_page(page_index, u32::MAX, list_absent_pages).await?;
        }
    }

    /// Adds `pages`, which were requested at commit `request_sequence`, to memory.
    pub(crate) fn install_pages(&self, pages: &[FetchedPage], request_sequence: u64) {
        self.context.store.metrics.fetched_page_count.inc_by(pages.len() as u64);
        for (page_index, page) in iter_pages(pages) {
            self.cache.lock().install_page(page_index, page, request_sequence);
        }
    }
}

pub(crate) fn iter_pages(pages: &[FetchedPage]) -> impl Iterator<Item = (u32, &Page)> {
    pages.iter().filter_map(|page| Some((page.page_index, page.bytes.as_array()?)))
}
