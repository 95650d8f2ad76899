//! Keeps the pages of a read-only handle current, between its transactions.
//!
//! ```text
//! replicas --polls--> copy --whenever it is complete--> pending --before a transaction--> page cache
//! ```
//!
//! Invariant: the page cache, with the pending pages in place of its own, is one durable commit.

use std::collections::BTreeSet;
use std::ops::DerefMut;
use std::sync::Arc;

use pagegate_protocol::patch::{self, ZERO_PAGE};
use pagegate_protocol::{LogState, count_pages};
use pagegate_replication::client::StopReason;
use pagegate_replication::page_copy::{PageCopy, PageStorage};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::task::{PollSchedule, PrefetchTask, StepError};
use super::{Prefetches, SharedCopy};
use crate::cache::{LocalFiles, LocalPages, PageCache};
use crate::progress::Progress;
use crate::store_client::StoreClient;
use crate::ticket::wait_until_stopped;

/// The pages that one write of a copy stores.
const RUN_PAGE_COUNT: usize = 32;

/// Dropping it ends its polls.
pub(crate) struct Follower {
    pending: Arc<Mutex<PendingPages>>,
    _task: AbortOnDropHandle<()>,
}

/// What has changed since the page cache's commit.
struct PendingPages {
    pages: LocalPages,
    page_indexes: BTreeSet<u32>,
    file_size: u64,
    commit_sequence: u64,
}

impl Prefetches {
    /// Follows the database from `state`, all of whose pages are in `pages`. If it cannot, it stops
    /// `progress`.
    pub fn start_follower(
        &self,
        (pages, state): (LocalPages, LogState),
        progress: Arc<Progress>,
        store: &Arc<StoreClient>,
        local_files: &Arc<LocalFiles>,
    ) -> Follower {
        let copy =
            Arc::new(tokio::sync::Mutex::new(Some(PageCopy::from_complete_pages(pages, &state))));
        let pending = Arc::new(Mutex::new(PendingPages {
            pages: LocalPages::new(local_files.clone()),
            page_indexes: BTreeSet::new(),
            file_size: state.file_size,
            commit_sequence: state.commit_sequence,
        }));
        let mut task = PrefetchTask::new(
            state.name.clone().expect("the database exists"),
            copy.clone(),
            store.clone(),
            store.select_flusher().clone(),
            self.window.clone(),
            self.traffic.clone(),
        );
        task.changed_pages = Some(BTreeSet::new());
        let follow = follow_database(task, copy, state, pending.clone(), store.clone());
        let task = store.runtime.handle.spawn(async move {
            tokio::select! {
                reason = follow => progress.stop(reason),
                _ = wait_until_stopped(progress.clone()) => {}
            }
        });
        Follower { pending, _task: AbortOnDropHandle::new(task) }
    }
}

async fn follow_database(
    mut task: PrefetchTask,
    copy: SharedCopy,
    opened_state: LogState,
    pending: Arc<Mutex<PendingPages>>,
    store: Arc<StoreClient>,
) -> StopReason {
    let (mut schedule, mut success_time) = (PollSchedule::new(), Instant::now());
    loop {
        match task.poll_changes(&mut schedule).await {
            Ok(step)
                if !step.state.exists
                    || step.state.get_timeline() != opened_state.get_timeline() =>
            {
                return StopReason::Replaced;
            }
            Ok(step) if step.is_complete => {
                success_time = Instant::now();
                if !step.has_changed && task.changed_pages.as_ref().is_some_and(BTreeSet::is_empty)
                {
                    continue;
                }
                let page_indexes = task.changed_pages.replace(BTreeSet::new()).unwrap_or_default();
                let (copy, pending) = (copy.clone().lock_owned().await, pending.clone());
                let stage = move || {
                    let pages = copy.as_ref().expect("no open takes it").get_storage();
                    pending.lock().add_changes(pages, page_indexes, &step.state)
                };
                if !store.runtime.run_blocking(stage).await {
                    return StopReason::CopyLost;
                }
            }
            Err(StepError::StorageFull) => return StopReason::CopyLost,
            Err(StepError::Revoked(reason)) => return StopReason::CredentialRevoked(reason),
            _ if success_time.elapsed() >= store.config.durability_timeout => {
                return StopReason::DurabilityTimeout;
            }
            _ => {}
        }
    }
}

impl PendingPages {
    /// Returns whether it has stored `page_indexes` of `source`. A page that it lacks fails the update
    /// of the cache.
    fn add_changes(
        &mut self,
        source: &LocalPages,
        mut page_indexes: BTreeSet<u32>,
        state: &LogState,
    ) -> bool {
        let page_count = count_pages(state.file_size);
        page_indexes.split_off(&page_count);
        self.page_indexes.split_off(&page_count);
        self.pages.truncate(page_count);
        page_indexes.iter().for_each(|page_index| self.pages.remove(*page_index));
        self.page_indexes.extend(&page_indexes);
        (self.file_size, self.commit_sequence) = (state.file_size, state.commit_sequence);
        copy_pages(source, Vec::from_iter(page_indexes), &mut self.pages)
    }
}

/// Copies the ascending `page_indexes`, which `target` lacks. Returns whether that has succeeded.
pub(crate) fn copy_pages(
    source: &LocalPages,
    page_indexes: Vec<u32>,
    target: &mut LocalPages,
) -> bool {
    let runs = page_indexes.chunk_by(|left, right| left + 1 == *right);
    runs.flat_map(|run| run.chunks(RUN_PAGE_COUNT)).all(|run| {
        let mut pages = vec![ZERO_PAGE; run.len()];
        run.iter().zip(&mut pages).all(|(page_index, page)| source.read(*page_index, page))
            && target.write_pages(run[0], &pages)
    })
}

impl Follower {
    /// Moves the cache to the latest complete commit, and returns its sequence if that is a later one.
    /// After an error the cache is at no commit.
    pub fn update_cache<C: DerefMut<Target = PageCache>>(
        &self,
        lock_cache: impl FnOnce() -> C,
    ) -> Result<Option<u64>, StopReason> {
        let pending = &mut *self.pending.lock();
        let mut cache = lock_cache();
        if cache.get_sequence() >= pending.commit_sequence {
            return Ok(None);
        }
        while cache.get_sequence() < pending.commit_sequence {
            cache.begin_commit(count_pages(pending.file_size), pending.file_size);
        }
        let (mut page, mut list) = (ZERO_PAGE, Vec::new());
        for page_index in std::mem::take(&mut pending.page_indexes) {
            if !pending.pages.read(page_index, &mut page) {
                return Err(StopReason::CopyLost);
            }
            list.clear();
            patch::encode_difference(page_index, None, &page, &mut list);
            patch::iter_patches(&list).for_each(|patch| cache.write_page(&patch, &page));
        }
        pending.pages.truncate(0);
        Ok(Some(pending.commit_sequence))
    }
}
