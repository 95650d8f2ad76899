//! Downloads one database, and then polls its replicas for changes.
//!
//! One request is in flight at a time. Each reply has the changes since the previous one together
//! with its pages, so the copy is always at one position.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{
    ChangeRequest, Changes, DatabaseName, LogState, MAX_READ_PAGE_COUNT, NodeId, REPLICA_COUNT,
    Reply, Request, patch,
};
use pagegate_replication::page_copy::{CopyError, PageCopy};
use tokio::sync::{OwnedMappedMutexGuard, OwnedMutexGuard, watch};
use tokio::time::{Instant, sleep};

use super::replicas::ReplicaTraffic;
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
/// How long a node may send nothing to any prefetch. It doubles whenever every replica has failed,
/// so that retries add little load to what is slow.
const INITIAL_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 4;
/// The wait for a reply while its node answers others, after which the request counts as lost.
const MAX_REPLY_TIMEOUT: Duration = Duration::from_secs(16);
/// A download makes another pass if the owner has rewritten pages that it had copied.
const MAX_PASS_COUNT: u32 = 32;
/// How long a prefetch waits for the last commits to be declared durable. An idle owner
/// takes a second. Those of one that has died may never be, and the open reads them in any case.
const DECLARATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(super) enum PrefetchFailure {
    NotFound,
    StorageFull,
    Unavailable(String),
    Revoked(String),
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
            Self::Revoked(reason) => Error::PermissionDenied(reason),
        }
    }
}

/// What one reply did to the copy.
pub(super) struct Step {
    pub state: LogState,
    pub has_changed: bool,
    /// Whether the copy has an absent page from the task's `next_page_index` on.
    has_absent_pages: bool,
    pub is_complete: bool,
    patch_bytes: usize,
}

pub(super) enum StepError {
    StorageFull,
    Revoked(String),
    /// `duration` excludes the wait for the window while other prefetches got replies.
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
    traffic: Arc<ReplicaTraffic>,
    /// Earlier prefetches are served first, so that databases become ready one after the other.
    start_time: Instant,
    /// Selects the replica that is asked next.
    replica_number: usize,
    /// The page at which the current pass over the file continues.
    next_page_index: u32,
    failure_count: u32,
    /// For a read-only handle, the pages that the replies have changed. Its copy never returns to an
    /// earlier position, not even of another timeline.
    pub changed_pages: Option<BTreeSet<u32>>,
}

/// When a complete copy polls next.
pub(super) struct PollSchedule {
    interval: Duration,
    /// The latest reply predicts the size of the next, in proportion if more time has passed.
    reply_time: Instant,
    reply_bytes: usize,
    reply_period: Duration,
}

impl PollSchedule {
    pub fn new() -> Self {
        let (interval, reply_time) = (MIN_POLL_INTERVAL, Instant::now());
        Self { interval, reply_time, reply_bytes: 0, reply_period: interval }
    }
}

impl PrefetchTask {
    pub fn new(
        name: DatabaseName,
        copy: SharedCopy,
        store: Arc<StoreClient>,
        flusher: Arc<FlusherThread>,
        window: Arc<DownloadWindow>,
        traffic: Arc<ReplicaTraffic>,
    ) -> Self {
        let (start_time, replica_number) = (Instant::now(), rand::random::<u16>().into());
        let (next_page_index, failure_count) = Default::default();
        Self {
            name,
            copy,
            store,
            flusher,
            window,
            traffic,
            start_time,
            replica_number,
            next_page_index,
            failure_count,
            changed_pages: None,
        }
    }

    /// Runs until it is aborted, or the first download fails.
    pub async fn run(mut self, result: watch::Sender<Option<Result<(), PrefetchFailure>>>) {
        let download = self.download_database().await;
        let is_downloaded = download.is_ok();
        result.send_replace(Some(download));
        if is_downloaded {
            let mut schedule = PollSchedule::new();
            loop {
                drop(self.poll_changes(&mut schedule).await);
            }
        }
    }

    /// Copies every page, and brings the copy to the commits that preceded the call.
    async fn download_database(&mut self) -> Result<(), PrefetchFailure> {
        // The query also connects to every replica, which the open would otherwise wait for.
        let latest = match query_latest_state(&self.store, &self.flusher, &self.name).await {
            Ok(state) if state.exists => state.head.position,
            Ok(_) => return Err(PrefetchFailure::NotFound),
            Err(Error::Unavailable(reason)) => return Err(PrefetchFailure::Unavailable(reason)),
            Err(Error::PermissionDenied(reason)) => return Err(PrefetchFailure::Revoked(reason)),
            Err(error) => return Err(PrefetchFailure::Unavailable(error.to_string())),
        };
        let (deadline, mut failure_duration) =
            (Instant::now() + DECLARATION_TIMEOUT, Duration::ZERO);
        let mut pass_count = 1;
        loop {
            let remaining_time = self.store.config.open_timeout.saturating_sub(failure_duration);
            match self.run_step(Some(remaining_time)).await {
                Ok(step) if step.has_absent_pages => {
                    failure_duration = Duration::ZERO;
                    continue;
                }
                Ok(step) if !step.is_complete => {
                    if pass_count == MAX_PASS_COUNT {
                        let reason = "the owner rewrites the pages faster than they are copied";
                        return Err(PrefetchFailure::Unavailable(reason.into()));
                    }
                    (pass_count, self.next_page_index) = (pass_count + 1, 0);
                    continue;
                }
                Ok(step)
                    if step.state.head.position.index >= latest.index
                        || Instant::now() >= deadline =>
                {
                    return Ok(());
                }
                Ok(_) => (self.replica_number, self.next_page_index) = (self.replica_number + 1, 0),
                Err(StepError::StorageFull) => return Err(PrefetchFailure::StorageFull),
                Err(StepError::Revoked(reason)) => return Err(PrefetchFailure::Revoked(reason)),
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

    /// Waits for the next poll, applies its changes, and makes one pass over the absent pages.
    pub async fn poll_changes(&mut self, schedule: &mut PollSchedule) -> Result<Step, StepError> {
        let PollSchedule { interval, reply_time, reply_bytes, reply_period } = schedule;
        // Asking the replicas in turn keeps their connections open, and passes one that lags.
        (self.replica_number, self.next_page_index) = (self.replica_number + 1, 0);
        sleep(*interval).await;
        let (traffic, factor) =
            (self.traffic.clone(), reply_time.elapsed().div_duration_f64(*reply_period).max(1.0));
        let permit = traffic.admit_poll((*reply_bytes as f64 * factor) as usize).await;
        for _ in 0..REPLICA_COUNT {
            self.replica_number += usize::from(traffic.is_silent(self.select_replica().0));
        }
        let mut step = self.run_step(None).await;
        drop(permit);
        if let Ok(step) = &step {
            (*reply_bytes, *reply_period) = (step.patch_bytes, reply_time.elapsed());
            *reply_time = Instant::now();
        }
        while let Ok(Step { has_absent_pages: true, .. }) = step {
            step = self.run_step(None).await;
        }
        *interval = match step {
            Ok(Step { has_changed: true, .. }) => MIN_POLL_INTERVAL,
            _ => (*interval * 2).min(MAX_POLL_INTERVAL),
        };
        step
    }

    /// Reads the changes, and as many absent pages as the window allows. The wait for the window
    /// fails once no prefetch has had a reply for `window_timeout`, which only a first download has.
    async fn run_step(&mut self, window_timeout: Option<Duration>) -> Result<Step, StepError> {
        let mut page_indexes: Vec<_> = {
            let copy = self.lock_copy().await;
            copy.iter_absent_pages(self.next_page_index).take(MAX_READ_PAGE_COUNT).collect()
        };
        let is_poll = window_timeout.is_none() && page_indexes.is_empty();
        let (wait_start, window_timeout) =
            (Instant::now(), window_timeout.unwrap_or(Duration::MAX));
        let window = self.window.clone();
        let permit = tokio::select! {
            biased;
            permit = window.acquire_permit(self.start_time, page_indexes.len()) => permit,
            () = self.traffic.wait_for_silence(None, wait_start, window_timeout, || true) => {
                let reason = "the requests of earlier prefetches are unanswered".into();
                return Err(StepError::Replica { reason, duration: window_timeout });
            }
        };
        page_indexes.truncate(permit.get_page_count());
        let next_page_index = page_indexes.last().map_or(self.next_page_index, |last| last + 1);
        let has_pages = !page_indexes.is_empty();
        let request = self.lock_copy().await.build_request(page_indexes);
        // After a failure the replicas are asked in turn, because the fastest may lack this database.
        if has_pages && self.failure_count == 0 {
            self.replica_number = self.find_faster_replica().unwrap_or(self.replica_number);
        }
        let (node, config_epoch) = self.select_replica();
        let progress_time = self.traffic.get_reply_time(None, wait_start);
        let send_time = Instant::now();
        let result = self.read_changes(node, config_epoch, request, is_poll).await;
        if has_pages {
            let latency = if result.is_ok() { send_time.elapsed() } else { MAX_REPLY_TIMEOUT };
            self.traffic.record_latency(node, latency);
        }
        let reason = match result {
            Ok(changes) => match self.apply_changes(changes, next_page_index).await {
                Ok(step) => {
                    permit.record_completion();
                    (self.next_page_index, self.failure_count) = (next_page_index, 0);
                    return Ok(step);
                }
                Err(CopyError::StorageFull) => return Err(StepError::StorageFull),
                Err(error) => error.to_string(),
            },
            Err(Error::PermissionDenied(reason)) => return Err(StepError::Revoked(reason)),
            Err(Error::Unavailable(reason)) => reason,
            Err(error) => error.to_string(),
        };
        self.replica_number += 1;
        self.failure_count = self.failure_count.saturating_add(1);
        self.flusher.refresh_map();
        Err(StepError::Replica {
            reason: format!("node {node}: {reason}"),
            duration: progress_time.elapsed(),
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

    /// All prefetches share one window, so requests to a slow node would delay the others too.
    fn find_faster_replica(&self) -> Option<usize> {
        let map = self.store.cluster.get_map();
        let members = &map.get_config(map.get_shard(self.name.to_id())).members;
        self.traffic.find_faster_replica(self.select_replica().0, members)
    }

    fn has_responsive_replica(&self, node: NodeId) -> bool {
        let map = self.store.cluster.get_map();
        let members = &map.get_config(map.get_shard(self.name.to_id())).members;
        self.traffic.has_responsive_replica(node, members)
    }

    async fn read_changes(
        &self,
        node: NodeId,
        config_epoch: u32,
        request: ChangeRequest,
        is_poll: bool,
    ) -> Result<Box<Changes>, Error> {
        let mut exchange = self.flusher.start_exchange();
        let (database, token) = (self.name.to_id(), exchange.token);
        exchange
            .send(node, Request::ReadChanges { database, config_epoch, nonce: 0, token, request });
        let round_count = self.failure_count / REPLICA_COUNT as u32;
        let reply_timeout =
            INITIAL_REPLY_TIMEOUT * (1 << round_count.min(MAX_TIMEOUT_DOUBLING_COUNT));
        let _request_marker = self.traffic.track_request(node);
        // A reply that is queued behind others is not requested again. No window bounds the replies
        // to polls, so those that were discarded together could make the repeated ones time out too.
        let is_step_counted = || !is_poll || self.has_responsive_replica(node);
        let silence = self.traffic.wait_for_silence(
            Some(node),
            Instant::now(),
            reply_timeout,
            is_step_counted,
        );
        let reply = tokio::select! {
            biased;
            reply = exchange.receive() => reply,
            () = silence => {
                self.traffic.record_timeout(node);
                return Err(Error::Unavailable(format!("it did not answer within {reply_timeout:?}")));
            }
            () = sleep(MAX_REPLY_TIMEOUT) => {
                return Err(Error::Unavailable(format!("it did not answer within {MAX_REPLY_TIMEOUT:?}")));
            }
        };
        match reply?.1 {
            Reply::Changes { changes, .. } => {
                self.traffic.record_reply(node);
                Ok(changes)
            }
            Reply::Unavailable { reason, .. } => Err(Error::Unavailable(reason)),
            _ => Err(Error::Unavailable("its reply is of another kind".into())),
        }
    }

    async fn apply_changes(
        &mut self,
        changes: Box<Changes>,
        next_page_index: u32,
    ) -> Result<Step, CopyError> {
        self.store.metrics.fetched_page_count.inc_by(changes.pages.len() as u64);
        let mut copy = self.lock_copy().await;
        if let Some(changed_pages) = &mut self.changed_pages {
            if changes.state.head.position.index < copy.get_position().index {
                return Err(CopyError::Outdated);
            }
            let lists = changes.patch_lists.iter().filter(|list| patch::is_valid(list));
            changed_pages
                .extend(lists.flat_map(|it| patch::iter_patches(it)).map(|it| it.page_index));
            changed_pages.extend(changes.pages.iter().map(|page| page.page_index));
        }
        let apply = move || {
            copy.apply_changes(&changes)?;
            Ok(Step {
                has_changed: copy.get_position() != changes.since,
                has_absent_pages: copy.iter_absent_pages(next_page_index).next().is_some(),
                is_complete: copy.iter_absent_pages(0).next().is_none(),
                patch_bytes: changes.patch_lists.iter().map(|list| list.len()).sum(),
                state: changes.state,
            })
        };
        self.store.runtime.run_blocking(apply).await
    }
}
