//! The file of a connection that a driver owns. Several may share a generation, so it takes SQLite's
//! locks, and publishes each commit before it releases them.

use std::ffi::c_int;
use std::sync::Arc;

use pagegate_host::{CallTiming, Error, LocalGeneration, StopReason, block_on};
use pagegate_vfs::{DatabaseFile, Failure, LockTable, MissPolicy, SqliteHeader};
use parking_lot::Mutex;
use rusqlite::ffi::{SQLITE_LOCK_NONE, SQLITE_LOCK_RESERVED, SQLITE_LOCK_SHARED};

use crate::lease::wait_for_backlog;

/// The backlog that a write lock needs if the database has less: about that of a small commit.
const MIN_FREE_BACKLOG_BYTES: usize = 512;

/// One connection's view of a [`SharedDatabase`](super::SharedDatabase). The methods are those of
/// [`MainFile`](super::MainFile). It keeps the change counter out of the commits, and tells SQLite
/// when its cache is stale.
pub struct SharedFile {
    file: DatabaseFile,
    locks: Arc<Mutex<LockTable>>,
    lock_level: c_int,
}

#[expect(missing_docs)]
impl SharedFile {
    pub(super) fn new(generation: Arc<LocalGeneration>, locks: Arc<Mutex<LockTable>>) -> Self {
        let mut file = DatabaseFile::default();
        file.bind(generation, MissPolicy::Block);
        Self { file, locks, lock_level: SQLITE_LOCK_NONE }
    }

    /// Stops the generation if a page did not arrive. SQLite ignores some failed reads, in virtual
    /// tables and `ALTER TABLE`, and would then commit a wrong result.
    fn convert_failure(&self, failure: Failure) -> Error {
        let (generation, error) = (self.file.get_generation(), failure.into_error());
        if !matches!(error, Error::Unavailable(_)) {
            return error;
        }
        generation.stop(StopReason::DurabilityTimeout);
        generation.check_running().err().map_or(error, Error::from)
    }

    /// Returns how many bytes of `buffer` are within the file.
    pub fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Error> {
        self.file.get_generation().check_running()?;
        self.file.read(offset, buffer).map_err(|failure| self.convert_failure(failure))
    }

    /// Returns the header as the transaction sees it, for a caller other than SQLite.
    pub fn read_header(&mut self) -> Result<[u8; SqliteHeader::SIZE], Error> {
        self.file.read_header().map_err(|failure| self.convert_failure(failure))
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        self.file.write(offset, bytes).map_err(Failure::into_error)
    }

    pub fn truncate(&mut self, file_size: u64) -> Result<(), Error> {
        self.file.truncate(file_size).map_err(Failure::into_error)
    }

    pub fn get_size(&mut self) -> u64 {
        self.file.get_size()
    }

    /// Returns whether the lock was acquired.
    pub fn lock(&mut self, level: c_int) -> Result<bool, Error> {
        if self.lock_level == SQLITE_LOCK_NONE {
            self.file.prefetch_pages();
            self.file.get_generation().mark_used();
            // A read-only handle has no other connection.
            self.file.get_generation().apply_remote_commits()?;
        }
        self.file.get_generation().check_running()?;
        Ok(self.locks.lock().lock(&mut self.lock_level, level))
    }

    /// Takes the RESERVED lock, or returns false if another connection has it. While the backlog is
    /// full, calls `wait_for_retry`. If that returns false, the result is [`Error::Refused`].
    pub fn lock_for_write(
        &mut self,
        mut wait_for_retry: impl FnMut() -> bool,
    ) -> Result<bool, Error> {
        while self.lock(SQLITE_LOCK_RESERVED)? {
            if self.has_free_backlog() {
                return Ok(true);
            }
            self.locks.lock().unlock(&mut self.lock_level, SQLITE_LOCK_SHARED);
            if !wait_for_retry() {
                return Err(self.file.get_generation().record_refusal());
            }
        }
        Ok(false)
    }

    /// Returns whether the database's backlog can double. The size of the next commit is not known
    /// yet, and one that does not fit blocks its thread regardless of the busy timeout.
    fn has_free_backlog(&self) -> bool {
        let generation = self.file.get_generation();
        let required_bytes = generation.get_backlog_bytes().max(MIN_FREE_BACKLOG_BYTES);
        matches!(generation.try_reserve_backlog(required_bytes), Ok(Some(_)))
    }

    pub fn is_locked(&self) -> bool {
        self.lock_level != SQLITE_LOCK_NONE
    }

    pub fn unlock(&mut self, level: c_int) {
        self.file.end_transaction();
        self.file.get_generation().mark_used();
        self.locks.lock().unlock(&mut self.lock_level, level);
    }

    /// Fails a commit that can never be published. It is the last point at which SQLite can roll back.
    pub fn check_commit(&mut self, writes_other_database: bool) -> Result<(), Error> {
        if self.file.is_rollback() {
            return Ok(());
        }
        if writes_other_database {
            return Err(Error::Unsupported("a transaction that writes to two databases"));
        }
        self.file.admit().map(drop).map_err(|failure| self.convert_failure(failure))
    }

    /// Publishes the commit, and returns false if it changes no byte. One that does not fit the backlog
    /// waits here, until the generation stops. After a failure SQLite drops its own cache.
    pub fn commit(&mut self) -> Result<bool, Error> {
        self.file.get_generation().check_running()?;
        self.file.confirm();
        let commit = self.file.take_commit().map_err(|failure| self.convert_failure(failure))?;
        let Some(mut commit) = commit else { return Ok(false) };
        let generation = self.file.get_generation();
        let timing = CallTiming::start_call();
        if !commit.is_reserved() {
            block_on(wait_for_backlog(generation, &mut commit))?;
        }
        commit.publish(generation, timing)?;
        self.file.record_published();
        Ok(true)
    }
}
