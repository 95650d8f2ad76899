//! The file of a connection that a driver owns. Several may share a generation, so it takes SQLite's
//! locks, and publishes each commit before it releases them.

use std::ffi::c_int;
use std::sync::Arc;

use pagegate_host::{CallTiming, Error, LocalGeneration, block_on};
use pagegate_vfs::{DatabaseFile, Failure, LockTable, MissPolicy, SqliteHeader};
use parking_lot::Mutex;
use rusqlite::ffi::SQLITE_LOCK_NONE;

use crate::lease::wait_for_backlog;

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

    /// Returns how many bytes of `buffer` are within the file.
    pub fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Error> {
        self.file.read(offset, buffer).map_err(Failure::into_error)
    }

    /// Returns the header as the transaction sees it, for a caller other than SQLite.
    pub fn read_header(&mut self) -> Result<[u8; SqliteHeader::SIZE], Error> {
        self.file.read_header().map_err(Failure::into_error)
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
    pub fn lock(&mut self, level: c_int) -> bool {
        if self.lock_level == SQLITE_LOCK_NONE {
            self.file.prefetch_pages();
            self.file.get_generation().mark_used();
        }
        self.locks.lock().lock(&mut self.lock_level, level)
    }

    pub fn is_locked(&self) -> bool {
        self.lock_level != SQLITE_LOCK_NONE
    }

    pub fn unlock(&mut self, level: c_int) {
        self.file.end_transaction();
        self.file.get_generation().mark_used();
        self.locks.lock().unlock(&mut self.lock_level, level);
    }

    /// While the backlog is full, calls `wait_for_retry`. If that returns false, the result is
    /// [`Error::Refused`] and the transaction stays staged.
    pub fn sync(
        &mut self,
        writes_other_database: bool,
        mut wait_for_retry: impl FnMut() -> bool,
    ) -> Result<(), Error> {
        while !self.try_admit(writes_other_database)? {
            if !wait_for_retry() {
                return Err(self.file.get_generation().record_refusal());
            }
        }
        Ok(())
    }

    /// Returns false if the backlog is full. Without [`Self::sync`], [`Self::commit`] then waits.
    pub fn try_admit(&mut self, writes_other_database: bool) -> Result<bool, Error> {
        if self.file.is_rollback() {
            return Ok(true);
        }
        if writes_other_database {
            return Err(Error::Unsupported("a transaction that writes to two databases"));
        }
        self.file.admit().map_err(Failure::into_error)
    }

    /// Publishes the commit. One that has not been admitted waits here, until the generation stops.
    /// After a failure SQLite drops its own cache.
    pub fn commit(&mut self) -> Result<(), Error> {
        self.file.confirm();
        let Some(mut commit) = self.file.take_commit().map_err(Failure::into_error)? else {
            return Ok(());
        };
        let generation = self.file.get_generation();
        let timing = CallTiming::start_call();
        if !commit.is_reserved() {
            block_on(wait_for_backlog(generation, &mut commit))?;
        }
        commit.publish(generation, timing)?;
        self.file.record_published();
        Ok(())
    }
}
