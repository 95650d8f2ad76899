//! Creates or replaces a database from an image, in one commit that travels as a stream of chunks.
//!
//! Invariant: an upload takes effect at most once. After a rival open has fenced it, it writes again
//! only if a later generation of its own proves that the earlier commit is not in the log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pagegate_protocol::{DatabaseName, LogState, PAGE_SIZE, WakeTime, patch};
use pagegate_replication::client::{
    OpenMode, REPLACEMENT_LEASE, StopReason, compute_commit_charge,
};
use tokio_util::task::AbortOnDropHandle;

use crate::cache::{LocalFiles, LocalPages};
use crate::download::query_durable_state;
use crate::error::Error;
use crate::flusher_thread::{FlusherThread, Writer, build_open_request};
use crate::import_open::{open_absent_database, wait_for_members};
use crate::metrics::CallTiming;
use crate::store_client::StoreClient;
use crate::ticket::{Ticket, wait_until_stopped};

/// The bytes that an upload reads and encodes at once. The smallest backlog can hold them.
const PART_BYTES: usize = 512 << 10;
/// How long a fenced upload waits for the start record of the open that has fenced it, which may have failed.
const RIVAL_TIMEOUT: Duration = Duration::from_secs(2);
const RIVAL_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The file that an upload stores.
pub trait Image: Send + Sync + 'static {
    fn get_size(&self) -> u64;

    /// Fills `buffer` from `offset`, on a thread that may block. It fails if the file has changed
    /// since its first read.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> Result<(), Error>;

    /// Reads the wake time from the file's tables, on a thread that may block.
    fn read_wake_time(&self) -> Result<Option<WakeTime>, Error>;
}

/// What an upload does to an existing database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadMode {
    /// Fails with [`Error::AlreadyExists`], and leaves its owner running.
    Create,
    Replace,
    /// As `Replace`, for the restore with this number, which locks the database.
    Restore(u32),
}

/// The generation of an upload, before its commit.
pub struct Upload {
    store: Arc<StoreClient>,
    local_files: Arc<LocalFiles>,
    name: DatabaseName,
    mode: UploadMode,
    flusher: Arc<FlusherThread>,
    writer: Arc<Writer>,
    /// The log after the start record.
    state: LogState,
    has_committed: bool,
    _lease_renewal: Option<AbortOnDropHandle<()>>,
}

impl Upload {
    pub(crate) async fn open(
        store: Arc<StoreClient>,
        local_files: Arc<LocalFiles>,
        name: DatabaseName,
        mode: UploadMode,
    ) -> Result<Self, Error> {
        let flusher = store.select_flusher().clone();
        let promised = wait_for_members(&store, &flusher, &name).await;
        let (writer, opened) = match mode {
            UploadMode::Create => open_absent_database(&store, &flusher, &name, promised).await?,
            UploadMode::Replace | UploadMode::Restore(_) => {
                let mut request = build_open_request(name.clone(), OpenMode::Replace);
                if let UploadMode::Restore(number) = mode {
                    request.restore_number = number;
                }
                flusher.open(request, store.config.open_timeout, store.create_account()).await?
            }
        };
        let writer = Arc::new(writer);
        let start_renewal =
            || AbortOnDropHandle::new(store.runtime.handle.spawn(renew_lease(writer.clone())));
        let _lease_renewal = (mode != UploadMode::Create).then(start_renewal);
        let (state, has_committed) = (opened.state, false);
        Ok(Self {
            store,
            local_files,
            name,
            mode,
            flusher,
            writer,
            state,
            has_committed,
            _lease_renewal,
        })
    }

    /// Returns the number of commits that precede the upload, unless the database is absent. It never
    /// decreases for a name.
    pub fn get_commit_sequence(&self) -> Option<u64> {
        self.state.exists.then_some(self.state.commit_sequence)
    }

    /// Returns whether a quorum confirms that no other open has succeeded since this one.
    pub async fn is_owner(&self) -> bool {
        self.writer.confirm_ownership().await.is_ok()
    }

    /// Stores `image`, and starts again whenever a rival open has fenced it, for `open_timeout`.
    pub async fn write_image(mut self, image: Arc<dyn Image>) -> Result<(), Error> {
        let mut first_failure_time = None;
        while let Some(next) = self.try_write_image(image.clone()).await? {
            self = next;
            let start_time = first_failure_time.get_or_insert_with(Instant::now);
            if start_time.elapsed() > self.store.config.open_timeout {
                self.cancel().await;
                let reason = "rival opens have fenced each attempt within open_timeout; the file \
                              was not stored";
                return Err(Error::Unavailable(reason.into()));
            }
        }
        Ok(())
    }

    /// Stores `image`. If a rival open has prevented that, returns the upload's next generation.
    pub async fn try_write_image(mut self, image: Arc<dyn Image>) -> Result<Option<Self>, Error> {
        let error = match self.send_image(image).await {
            Ok(()) => return Ok(None),
            Err(error) => error,
        };
        match (error, self.flusher.find_refusal()) {
            (error @ Error::Stopped(StopReason::Fenced(_)), _) => self.reopen(error).await,
            (Error::Stopped(StopReason::DurabilityTimeout), Some(refusal)) => {
                Err(StopReason::ImportTimeout(refusal).into())
            }
            // The store has made no progress, so a close would wait in vain.
            (error @ Error::Refused, _) => Err(error),
            (error, _) => {
                self.cancel().await;
                Err(error)
            }
        }
    }

    /// Leaves the database as it is, frees the chunks on the nodes, and lets other opens proceed.
    pub async fn cancel(self) {
        self.writer.close().await;
    }

    /// Leaves the pages in the local files, so that the first open on this host fetches nothing.
    async fn send_image(&mut self, image: Arc<dyn Image>) -> Result<(), Error> {
        let (store, file_size) = (&self.store, image.get_size());
        let source = image.clone();
        let wake_time = store.runtime.run_blocking(move || source.read_wake_time()).await?;
        let (mut local, mut offset) = (LocalPages::new(self.local_files.clone()), 0);
        loop {
            let (image, length) = (image.clone(), (file_size - offset).min(PART_BYTES as u64));
            let encode = move || {
                encode_part(&*image, offset, length as usize, &mut local).map(|it| (it, local))
            };
            let mut patches;
            (patches, local) = store.runtime.run_blocking(encode).await?;
            self.reserve_backlog(compute_commit_charge(patches.len())).await?;
            store.transferred_bytes.fetch_add(length, Relaxed);
            offset += length;
            if offset == file_size {
                // The commit of an upload clears the earlier wake time by itself.
                let timing = CallTiming::start_call().with_wake_time_change(wake_time.map(Some));
                self.writer.commit(&mut patches, file_size, timing);
                break;
            }
            self.writer.add_chunk(patches);
        }
        self.has_committed = true;
        let ticket = Ticket::new(self.writer.progress.clone(), self.state.commit_sequence + 1);
        // The close record follows the commit without a round trip of its own.
        let position = self.writer.close().await;
        ticket.await?;
        if let Some(position) = position {
            local.retain(self.name.clone(), position.hash);
        }
        Ok(())
    }

    async fn reserve_backlog(&self, bytes: usize) -> Result<(), Error> {
        let Writer { account, progress, .. } = &*self.writer;
        account.check_size(bytes)?;
        loop {
            let reservation = tokio::select! {
                biased;
                reason = wait_until_stopped(progress.clone()) => return Err(reason.into()),
                reservation = self.store.wait_for_backlog(account.reserve(bytes)) => reservation,
            };
            if reservation.is_some() {
                return Ok(());
            }
            // Chunks in flight make progress, or stop the generation with the nodes' reason.
            if account.get_used_bytes() == 0 {
                self.store.backlog.refusal_count.fetch_add(1, Relaxed);
                return Err(Error::Refused);
            }
        }
    }

    /// Finds the outcome of the fenced commit. `error` is the result if that stays unknown.
    async fn reopen(self, error: Error) -> Result<Option<Self>, Error> {
        let query_state = async || Some(query_durable_state(&self.store, &self.name).await.ok()?.1);
        // The query spares the fence to an owner that has opened the stored file.
        let deadline = Instant::now() + RIVAL_TIMEOUT;
        loop {
            let state = match query_state().await {
                Some(state) if self.is_applied(&state) => return Ok(None),
                Some(state) if self.may_write_again(&state) => state,
                _ => return Err(error),
            };
            // Until its start record is durable, the rival may still adopt the commit.
            let is_decided =
                !self.has_committed || state.head.generation > self.state.head.generation;
            if is_decided || Instant::now() >= deadline {
                break;
            }
            tokio::time::sleep(RIVAL_POLL_INTERVAL).await;
        }
        let (store, local_files) = (self.store.clone(), self.local_files.clone());
        match Self::open(store, local_files, self.name.clone(), self.mode).await {
            Ok(next) if self.may_write_again(&next.state) => Ok(Some(next)),
            Ok(next) => {
                let is_applied = self.is_applied(&next.state);
                next.cancel().await;
                if is_applied { Ok(None) } else { Err(error) }
            }
            Err(existence @ Error::AlreadyExists(_)) => match query_state().await {
                Some(state) if self.is_applied(&state) => Ok(None),
                Some(state) if state.exists && self.may_write_again(&state) => Err(existence),
                _ => Err(error),
            },
            Err(_) => Err(error),
        }
    }

    /// Returns whether the log with `state` has this upload's commit.
    fn is_applied(&self, state: &LogState) -> bool {
        state.exists && state.get_timeline() == self.state.get_next_timeline()
    }

    /// Returns whether the log with `state` lacks this upload's commit, and has no rival's file that
    /// the upload would overwrite.
    fn may_write_again(&self, state: &LogState) -> bool {
        let has_same_timeline =
            self.state.exists && state.get_timeline() == self.state.get_timeline();
        state.commit_sequence == self.state.commit_sequence
            || has_same_timeline
            || self.mode == UploadMode::Create && !self.has_committed
    }
}

async fn renew_lease(writer: Arc<Writer>) {
    while writer.confirm_ownership().await.is_ok() {
        tokio::time::sleep(REPLACEMENT_LEASE / 5).await;
    }
}

/// Returns the patches of `length` bytes of `image` from `offset`, and writes them to `local`.
fn encode_part(
    image: &dyn Image,
    offset: u64,
    length: usize,
    local: &mut LocalPages,
) -> Result<Vec<u8>, Error> {
    let mut bytes = vec![0; length.next_multiple_of(PAGE_SIZE)];
    image.read_exact_at(&mut bytes[..length], offset)?;
    let (pages, first_index) = (bytes.as_chunks().0, (offset / PAGE_SIZE as u64) as u32);
    let mut patches = Vec::with_capacity(bytes.len() + bytes.len() / 128);
    for (page, page_index) in pages.iter().zip(first_index..) {
        patch::encode_compressed_page(page_index, page, &mut patches);
    }
    local.write(first_index, pages);
    Ok(patches)
}
