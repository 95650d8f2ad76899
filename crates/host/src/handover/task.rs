//! Downloads one database, and then polls its replicas for changes.
//!
//! One request is in flight at a time. Each reply has the changes since the previous one together
//! with its pages, so the copy is always at one position.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{
    ChangeRequest, Changes, DatabaseName, MAX_READ_PAGE_COUNT, NodeId, REPLICA_COUNT, Reply,
    Request,
};
use pagegate_replication::page_copy::{CopyError, PageCopy};
use tokio::sync::{OwnedMappedMutexGuard, OwnedMutexGuard, watch};
use tokio::time::{Instant, sleep, timeout};

use super::window::DownloadWindow;
use super::{OptionalCopy, SharedCopy};
use crate::cache::LocalPages;
use crate::error::Error;
use crate::flusher_thread::FlusherThread;
use crate::query::query_latest_state;
use crate::store_client::StoreClient;

/// The changes that an open applies are at most about this old.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The interval doubles up to this one while the database does not change, or requests fail.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(1600);
/// It doubles whenever every replica has failed, so that retries add little load to what is slow.
const INITIAL_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 4;
/// How long a prefetch waits for the last commits to be declared durable. An idle owner
/// takes a second. Those of one that has died may never be, and the open reads them in any case.
const DECLARATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(super) enum PrefetchFailure {
    NotFound,
    StorageFull,
    Unavailable(String),
}

impl PrefetchFailure {
    pub fn into_error(self, name: &DatabaseName) -> Error {
        match self {
            Self::NotFound => Error::NotFound(name.clone()),
            Self::StorageFull => Error::Io {
                operation: format!(
                    "prefetch {:?} within local_file_limit_mib and the free space of \
                     cache_directory",
                    name.as_str()
                ),
                cause: std::io::ErrorKind::StorageFull.into(),
            },
            Self::Unavailable(reason) => Error::Unavailable(reason),
        }
    }
}

/// What one reply did to the copy.
struct Step {
    log_index: u64,
    has_changed: bool,
    /// Whether the copy has an absent page from the task's `next_page_index` on.
    has_absent_pages: bool,
}

enum StepError {
    StorageFull,
    /// `duration` excludes the wait for the window.
    Replica {
        reason: String,
        duration: Duration,
    },
}

pub(super) struct PrefetchTask {
    name: DatabaseName,
    copy: SharedCopy,
    store: Arc<StoreClient>,
    flusher: Arc<FlusherThread>,
    window: Arc<DownloadWindow>,
    /// Earlier prefetches are served first, so that databases become ready one after the other.
    start_time: Instant,
    /// Selects the replica that is asked next.
    replica_number: usize,
    /// The page at which the current pass over the file continues.
    next_page_index: u32,
    failure_count: u32,
}

impl PrefetchTask {
    pub fn new(
        name: DatabaseName,
        copy: SharedCopy,
        store: Arc<StoreClient>,
        flusher: Arc<FlusherThread>,
        window: Arc<DownloadWindow>,
    ) -> Self {
        let (start_time, replica_number) = (Instant::now(), rand::random::<u16>().into());
        let (next_page_index, failure_count) = Default::default();
        Self {
            name,
            copy,
            store,
            flusher,
            window,
            start_time,
            replica_number,
            next_page_index,
            failure_count,
        }
    }

    /// Runs until it is aborted, or the first download fails.
    pub async fn run(mut self, result: watch::Sender<Option<Result<(), PrefetchFailure>>>) {
        let download = self.download_database().await;
        let is_downloaded = download.is_ok();
        result.send_replace(Some(download));
        if is_downloaded {
            self.follow_changes().await;
        }
    }

    /// Makes one pass over the file, and brings the copy to the commits that preceded the call.
    async fn download_database(&mut self) -> Result<(), PrefetchFailure> {
        // The query also connects to every replica, which the open would otherwise wait for.
        let latest = match query_latest_state(&self.store, &self.flusher, &self.name).await {
            Ok(state) if state.exists => state.head.position,
            Ok(_) => return Err(PrefetchFailure::NotFound),
            Err(Error::Unavailable(reason)) => return Err(PrefetchFailure::Unavailable(reason)),
            Err(error) => return Err(PrefetchFailure::Unavailable(error.to_string())),
        };
        let (deadline, mut failure_duration) =
            (Instant::now() + DECLARATION_TIMEOUT, Duration::ZERO);
        loop {
            match self.run_step().await {
                Ok(step) if step.has_absent_pages => {
                    failure_duration = Duration::ZERO;
                    continue;
                }
                Ok(step) if step.log_index >= latest.index || Instant::now() >= deadline => {
                    return Ok(());
                }
                Ok(_) => (self.replica_number, self.next_page_index) = (self.replica_number + 1, 0),
                Err(StepError::StorageFull) => return Err(PrefetchFailure::StorageFull),
                Err(StepError::Replica { reason, duration }) => {
                    failure_duration += duration + MIN_POLL_INTERVAL;
                    if failure_duration >= self.store.config.open_timeout {
                        let reason = format!("no replica sent pages within open_timeout; {reason}");
                        return Err(PrefetchFailure::Unavailable(reason));
                    }
                }
            }
            sleep(MIN_POLL_INTERVAL).await;
        }
    }

    async fn follow_changes(&mut self) {
        let mut interval = MIN_POLL_INTERVAL;
        loop {
            // Asking the replicas in turn keeps their connections open, and passes one that lags.
            (self.replica_number, self.next_page_index) = (self.replica_number + 1, 0);
            sleep(interval).await;
            let mut step = self.run_step().await;
            while let Ok(Step { has_absent_pages: true, .. }) = step {
                step = self.run_step().await;
            }
            interval = match step {
                Ok(Step { has_changed: true, .. }) => MIN_POLL_INTERVAL,
                _ => (interval * 2).min(MAX_POLL_INTERVAL),
            };
        }
    }

    /// Reads the changes, and as many absent pages as the window allows.
    async fn run_step(&mut self) -> Result<Step, StepError> {
        let mut page_indexes: Vec<_> = {
            let copy = self.lock_copy().await;
            copy.iter_absent_pages(self.next_page_index).take(MAX_READ_PAGE_COUNT).collect()
        };
        let permit = self.window.acquire_permit(self.start_time, page_indexes.len()).await;
        page_indexes.truncate(permit.get_page_count());
        let next_page_index = page_indexes.last().map_or(self.next_page_index, |last| last + 1);
        let request = self.lock_copy().await.build_request(page_indexes);
        let (node, config_epoch) = self.select_replica();
        let send_time = Instant::now();
        let reason = match self.read_changes(node, config_epoch, request).await {
            Ok(changes) => match self.apply_changes(changes, next_page_index).await {
                Ok(step) => {
                    permit.record_completion();
                    (self.next_page_index, self.failure_count) = (next_page_index, 0);
                    return Ok(step);
                }
                Err(CopyError::StorageFull) => return Err(StepError::StorageFull),
                Err(error) => error.to_string(),
            },
            Err(reason) => reason,
        };
        self.replica_number += 1;
        self.failure_count = self.failure_count.saturating_add(1);
        self.flusher.refresh_map();
        Err(StepError::Replica {
            reason: format!("node {node}: {reason}"),
            duration: send_time.elapsed(),
        })
    }

    /// An open aborts the task before it takes the copy, so this then never returns.
    async fn lock_copy(&self) -> OwnedMappedMutexGuard<OptionalCopy, PageCopy<LocalPages>> {
        let copy = self.copy.clone().lock_owned().await;
        let Some(copy) = OwnedMutexGuard::try_map(copy, Option::as_mut).ok() else {
            return std::future::pending().await;
        };
        copy
    }

    fn select_replica(&self) -> (NodeId, u32) {
        let map = self.store.cluster.get_map();
        let config = map.get_config(map.get_shard(self.name.to_id()));
        (config.members[self.replica_number % config.members.len()], config.epoch)
    }

    async fn read_changes(
        &self,
        node: NodeId,
        config_epoch: u32,
        request: ChangeRequest,
    ) -> Result<Box<Changes>, String> {
        let mut exchange = self.flusher.start_exchange();
        let (database, token) = (self.name.to_id(), exchange.token);
        exchange
            .send(node, Request::ReadChanges { database, config_epoch, nonce: 0, token, request });
        let round_count = self.failure_count / REPLICA_COUNT as u32;
        let reply_timeout =
            INITIAL_REPLY_TIMEOUT * (1 << round_count.min(MAX_TIMEOUT_DOUBLING_COUNT));
        match timeout(reply_timeout, exchange.receive()).await {
            Ok(Ok((_, Reply::Changes { changes, .. }))) => Ok(changes),
            Ok(Ok((_, Reply::Unavailable { reason, .. }))) => Err(reason),
            Ok(Ok(_)) => Err("its reply is of another kind".into()),
            Ok(Err(error)) => Err(error.to_string()),
            Err(_) => Err(format!("it did not answer within {reply_timeout:?}")),
        }
    }

    async fn apply_changes(
        &self,
        changes: Box<Changes>,
        next_page_index: u32,
    ) -> Result<Step, CopyError> {
        self.store.metrics.fetched_page_count.inc_by(changes.pages.len() as u64);
        let mut copy = self.lock_copy().await;
        let apply = move || {
            copy.apply_changes(&changes)?;
            Ok(Step {
                log_index: copy.get_position().index,
                has_changed: copy.get_position() != changes.since,
                has_absent_pages: copy.iter_absent_pages(next_page_index).next().is_some(),
            })
        };
        self.store.runtime.run_blocking(apply).await
    }
}
