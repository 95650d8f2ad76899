//! One connection's view of a database file, and the capture of its commits.
//!
//! SQLite's calls for a transaction, in every journal and locking mode:
//!
//! ```text
//! commit:    write*  SYNC  [truncate]  COMMIT_PHASETWO
//! rollback:  write*  [SYNC, if it was refused]  get_size  [truncate]  write*  SYNC
//! ```
//!
//! A commit is admitted to the backlog at SYNC, and published at COMMIT_PHASETWO. The SYNC of a
//! rollback must not be refused, and with exclusive locking no call follows it. It is recognized
//! by the size query and by an unchanged size and header. That guess only skips admission: the
//! writes are dropped at the next read or write, and if COMMIT_PHASETWO comes first they are
//! committed. A wrong guess therefore loses nothing.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::Arc;

use pagegate_host::compute_commit_charge;
use pagegate_protocol::{MAX_FILE_SIZE, PAGE_SIZE, count_pages, patch};
use rusqlite::ffi::SQLITE_LOCK_NONE;

use super::page_predictor::PagePredictor;
use super::staging::{AbsentPage, SECTOR_SIZE, Staging, split_range};
use crate::Error;
use crate::sqlite_header::{FORMAT_VERSION_RANGE, is_equal_except_for_counter};
use pagegate_host::LocalGeneration as Session;

const MAX_REUSED_PATCH_BYTES: usize = 64 << 10;

thread_local! {
    static SPARE_PATCHES: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Why a call failed. SQLite sees only a result code; the connection's owner sees this.
#[derive(Debug)]
pub(crate) enum Failure {
    /// The transaction can be run again once this page has been fetched.
    AbsentPage(u32),
    /// The transaction can be run again once this many bytes of backlog are reserved.
    BacklogFull(usize),
    Error(Error),
}

impl<E: Into<Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Error(error.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Writing {
        is_size_queried: bool,
    },
    /// `patches` is current, and its charge is reserved.
    Admitted,
    /// The last SYNC appeared to end a rollback.
    RolledBack,
}

pub(crate) struct DatabaseFile {
    session: Arc<Session>,
    lock_level: c_int,
    pub locks: Arc<parking_lot::Mutex<super::LockTable>>,
    staging: Option<Box<Staging>>,
    phase: Phase,
    patches: Vec<u8>,
    predictor: PagePredictor,
    /// Whether the connection serves many sessions. Each lends it the file for one call, so it takes
    /// no lock, and has no use for the change counter.
    pub is_pooled: bool,
    /// The backlog reserved for the next commit.
    pub reservation: Option<pagegate_host::Reservation>,
    /// Whether to wait for an absent page or for backlog space, instead of failing.
    pub is_blocking: bool,
    /// Whether a wait that would block the thread fails the call instead.
    pub forbids_blocking: bool,
    /// Whether a full backlog fails the call even if `is_blocking`, because the owner waits itself.
    pub defers_backlog_wait: bool,
    /// Whether something was committed since the owner last cleared this. The owner cannot run its
    /// call again then, so it implies `is_blocking`.
    pub has_committed: bool,
    /// The number of fetches of the current call, which sets the read-ahead.
    pub miss_count: u32,
    /// The first failure since the owner last took it.
    pub failure: Option<Failure>,
}

impl DatabaseFile {
    pub fn new(session: Arc<Session>) -> Self {
        Self {
            session,
            locks: Arc::default(),
            lock_level: SQLITE_LOCK_NONE,
            staging: None,
            phase: Phase::Writing { is_size_queried: false },
            patches: Vec::new(),
            predictor: PagePredictor::default(),
            is_pooled: false,
            reservation: None,
            is_blocking: false,
            forbids_blocking: false,
            defers_backlog_wait: false,
            has_committed: false,
            miss_count: 0,
            failure: None,
        }
    }

    pub fn get_session(&self) -> &Session {
        &self.session
    }

    /// Changes the session, between two transactions.
    pub fn bind_session(&mut self, session: &Arc<Session>) {
        self.discard_transaction();
        self.session = session.clone();
    }

    /// Loads the pages that the next transaction is likely to use into the CPU's cache.
    pub fn prefetch_pages(&self) {
        if self.is_pooled {
            self.session.cache.lock().prefetch_frequent_pages();
        } else {
            self.predictor.prefetch_pages();
        }
    }

    /// Records a write of SQLite's that does not reach [`Self::write`], for [`Self::prefetch_pages`].
    pub fn record_omitted_write(&mut self, offset: u64, bytes: &[u8]) {
        self.predictor.record_write(offset, bytes, None);
    }

    /// Drops the uncommitted writes and the reservation.
    pub fn discard_transaction(&mut self) {
        if let Some(staging) = self.staging.take() {
            staging.recycle();
        }
        self.phase = Phase::Writing { is_size_queried: false };
        if (1..=MAX_REUSED_PATCH_BYTES).contains(&self.patches.capacity()) {
            let _ = SPARE_PATCHES.try_with(|spare| spare.set(std::mem::take(&mut self.patches)));
        }
        self.patches = Vec::new();
        self.release_reservation();
    }

    pub fn release_reservation(&mut self) {
        self.reservation = None;
    }

    pub fn lock(&mut self, level: c_int) -> bool {
        if self.is_pooled {
            return true;
        }
        if self.lock_level == SQLITE_LOCK_NONE {
            self.prefetch_pages();
        }
        self.session.mark_used();
        self.locks.lock().lock(&mut self.lock_level, level)
    }

    pub fn unlock(&mut self, level: c_int) {
        if self.staging.is_some() {
            self.discard_transaction();
        }
        if !self.is_pooled {
            self.locks.lock().unlock(&mut self.lock_level, level);
        }
    }

    /// Handles `xFileSize`, which within a transaction is a sign of a rollback.
    pub fn get_size(&mut self) -> u64 {
        if let Phase::Writing { is_size_queried } = &mut self.phase {
            *is_size_queried |= self.staging.is_some();
        }
        self.peek_size()
    }

    /// Returns the size as the transaction sees it, for a caller other than SQLite.
    pub fn peek_size(&self) -> u64 {
        let get_committed_size = || self.session.cache.lock().get_file_size();
        self.staging.as_ref().map_or_else(get_committed_size, |staging| staging.file_size)
    }

    /// Fills `buffer` from `offset`, and returns how many of its bytes are within the file.
    pub fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Failure> {
        if self.phase == Phase::RolledBack {
            self.discard_transaction();
        }
        // A retry continues at the missed page, because its fetch may evict the earlier ones.
        let mut position = 0;
        self.retry_with_fetch(|file| {
            let mut cache = file.session.cache.lock();
            let file_size = file.staging.as_ref().map_or(cache.get_file_size(), |s| s.file_size);
            let length = buffer.len().min(file_size.saturating_sub(offset) as usize);
            for (page_index, range) in split_range(offset + position as u64, length - position) {
                let page = match &mut file.staging {
                    Some(staging) => staging.read_page(page_index, range.clone(), &mut cache)?,
                    None => cache.get_page(page_index).ok_or(AbsentPage(page_index))?,
                };
                buffer[position..][..range.len()].copy_from_slice(&page[range.clone()]);
                position += range.len();
            }
            file.predictor.record_contents(offset, buffer);
            Ok(length)
        })
    }

    fn retry_with_fetch<T>(
        &mut self,
        mut operation: impl FnMut(&mut Self) -> Result<T, AbsentPage>,
    ) -> Result<T, Failure> {
        loop {
            let page_index = match operation(self) {
                Ok(value) => return Ok(value),
                Err(AbsentPage(page_index)) => page_index,
            };
            self.session.check_running()?;
            if !self.is_blocking && !self.has_committed {
                return Err(Failure::AbsentPage(page_index));
            }
            if self.forbids_blocking {
                let reason = "the transaction's pages do not fit page_cache_mib and \
                              local_file_limit_mib, or it has committed and cannot run again";
                return Err(Error::Unavailable(reason.into()).into());
            }
            block_on(self.session.fetch_missing_page(page_index, |cache| {
                super::plan_read_ahead(cache, page_index, self.miss_count)
            }))?;
            self.miss_count += 1;
        }
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Failure> {
        check_boundary(offset)?;
        check_boundary(offset + bytes.len() as u64)?;
        if self.phase == Phase::RolledBack {
            self.discard_transaction();
        }
        if !self.is_pooled {
            let path = self.session.cache.lock().prefetch_page((offset / PAGE_SIZE as u64) as u32);
            self.predictor.record_write(offset, bytes, path);
        } else if offset == 0 && self.changes_only_counter(bytes) {
            return Ok(());
        }
        self.begin_staging().write(offset, bytes);
        if self.phase == Phase::Admitted {
            self.phase = Phase::Writing { is_size_queried: false };
        }
        Ok(())
    }

    fn changes_only_counter(&self, first_page: &[u8]) -> bool {
        let mut cache = self.session.cache.lock();
        self.staging.as_ref().is_none_or(|staging| staging.get_header().is_none())
            && cache.get_file_size() >= first_page.len() as u64
            && cache.get_page(0).is_some_and(|page| is_equal_except_for_counter(first_page, page))
    }

    pub fn truncate(&mut self, file_size: u64) -> Result<(), Failure> {
        check_boundary(file_size)?;
        let staging = self.begin_staging();
        let is_shrinking = file_size <= staging.file_size;
        staging.truncate(file_size);
        if self.phase == Phase::Admitted && is_shrinking {
            // A partly kept page stays as it was admitted, so that no further page is needed.
            let is_kept = |patch: &patch::Patch<'_>| patch.page_index < count_pages(file_size);
            let kept_patches = patch::iter_patches(&self.patches).take_while(is_kept);
            let length = kept_patches.map(|patch| patch.encoded.len()).sum();
            self.patches.truncate(length);
        } else if self.phase == Phase::Admitted {
            self.phase = Phase::Writing { is_size_queried: false };
        }
        Ok(())
    }

    fn begin_staging(&mut self) -> &mut Staging {
        self.staging
            .get_or_insert_with(|| Staging::begin(self.session.cache.lock().get_file_size()))
    }

    /// Handles `SQLITE_FCNTL_SYNC`.
    pub fn sync(&mut self, has_super_journal: bool) -> Result<(), Failure> {
        if self.is_rollback() {
            self.phase = Phase::RolledBack;
            self.release_reservation();
            return Ok(());
        }
        self.phase = Phase::Writing { is_size_queried: false };
        if has_super_journal {
            return Err(Error::Unsupported("a transaction that writes to two databases").into());
        }
        self.admit()
    }

    fn is_rollback(&self) -> bool {
        let Some(staging) = &self.staging else { return false };
        let is_header_unchanged = |header: &[u8]| {
            let mut cache = self.session.cache.lock();
            cache.get_page(0).is_none_or(|page| page.starts_with(header))
        };
        matches!(self.phase, Phase::Writing { is_size_queried: true } | Phase::RolledBack)
            && staging.file_size == staging.committed_size
            && staging.get_header().is_none_or(is_header_unchanged)
    }

    /// Encodes the staged writes and reserves their backlog.
    fn admit(&mut self) -> Result<(), Failure> {
        self.session.check_running()?;
        let Some(staging) = &self.staging else { return Ok(()) };
        let is_resized = staging.file_size != staging.committed_size;
        if staging.get_header().is_some_and(|header| header[FORMAT_VERSION_RANGE].contains(&2)) {
            return Err(Error::Unsupported("journal_mode=WAL").into());
        }
        if self.patches.capacity() == 0 {
            self.patches = SPARE_PATCHES.try_with(Cell::take).unwrap_or_default();
        }
        self.retry_with_fetch(|Self { staging, session, patches, .. }| match staging {
            Some(staging) => staging.encode_patches(&mut session.cache.lock(), patches),
            None => Ok(()),
        })?;
        if is_resized || !self.patches.is_empty() {
            self.reserve_backlog(compute_commit_charge(self.patches.len()))?;
        }
        self.phase = Phase::Admitted;
        Ok(())
    }

    fn reserve_backlog(&mut self, bytes: usize) -> Result<(), Failure> {
        if self.reservation.take_if(|held| held.get_bytes() < bytes).is_some()
            || self.reservation.is_none()
        {
            self.reservation = self.session.try_reserve_backlog(bytes)?;
        }
        if self.reservation.is_none() {
            self.session.check_running()?;
            if self.defers_backlog_wait || !self.is_blocking && !self.has_committed {
                return Err(Failure::BacklogFull(bytes));
            }
            if self.forbids_blocking {
                return Err(Error::Refused.into());
            }
            let reservation = block_on(self.session.reserve_backlog(bytes))?;
            self.reservation = Some(reservation.ok_or_else(|| self.session.record_refusal())?);
        }
        Ok(())
    }

    /// Handles `SQLITE_FCNTL_COMMIT_PHASETWO`. After a failure SQLite drops its own cache, so both
    /// sides are back at the previous commit.
    pub fn commit(&mut self) -> Result<(), Failure> {
        let result = self.publish();
        self.has_committed |= result.is_ok();
        self.predictor.record_commit();
        self.discard_transaction();
        result
    }

    fn publish(&mut self) -> Result<(), Failure> {
        if self.phase != Phase::Admitted {
            self.admit()?;
        }
        let Some(staging) = &self.staging else { return Ok(()) };
        if self.patches.is_empty() && staging.file_size == staging.committed_size {
            return Ok(());
        }
        let charge = compute_commit_charge(self.patches.len());
        // If the only change is a truncation after SYNC, nothing is reserved yet.
        self.reserve_backlog(charge)?;
        let reservation = self.reservation.take().expect("reserve_backlog has set it");
        let Self { staging: Some(staging), session, patches, .. } = self else { return Ok(()) };
        session.publish(patches, reservation, |cache, patches| {
            staging.apply_patches(cache, patches)
        })?;
        Ok(())
    }
}

impl Drop for DatabaseFile {
    fn drop(&mut self) {
        self.discard_transaction();
    }
}

fn check_boundary(offset: u64) -> Result<(), Error> {
    if offset > MAX_FILE_SIZE {
        Err(Error::FileTooLarge)
    } else if !offset.is_multiple_of(SECTOR_SIZE as u64) {
        Err(Error::Unsupported("a write that is not aligned to 512 bytes"))
    } else {
        Ok(())
    }
}

/// Blocks the thread. Inside a tokio task, a future that has spent the task's cooperative budget
/// would otherwise never be woken.
pub(crate) fn block_on<T>(future: impl Future<Output = T>) -> T {
    pollster::block_on(tokio::task::coop::unconstrained(future))
}
