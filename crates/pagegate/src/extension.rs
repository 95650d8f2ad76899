//! What the loadable SQLite extension builds on: generations whose connections belong to another
//! SQLite library. Nothing here calls the linked one. Every call blocks the thread while it waits.
//! This module is not a stable interface.

use std::ffi::c_int;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

pub use crate::sqlite_header::SqliteHeader;
use crate::vfs::{DatabaseFile, Failure, block_on};
pub use crate::vfs::{
    MainFile, Router, UNSUPPORTED_CODE, build_vfs, finish_read, is_unsupported_journal_mode,
};
use crate::{
    DatabaseName, Error, Generation, Host, HostConfig, OpenOptions, Outcome, StopReason, Ticket,
    TicketId,
};
use pagegate_host::LocalGeneration as Session;

/// As [`HostConfig::from_file`], with defaults for a process that runs SQL on about one core. At
/// its rates a frame holds few commits, and the flushers' wake-ups cost more than the SQL. See
/// journal/sqlite-extension.md.
pub fn load_config(path: &Path) -> Result<HostConfig, Error> {
    let defaults = [("flusher_thread_count", "1"), ("frame_delay", "'1ms'")];
    HostConfig::from_file_with_defaults(path, &defaults)
}

/// As [`Host::connect`].
pub fn connect_host(config: HostConfig) -> Result<Host, Error> {
    block_on(Host::connect_without_sqlite(config))
}

/// As [`Host::drain`].
pub fn drain_host(host: &Host, deadline: Duration) -> Vec<DatabaseName> {
    block_on(host.drain(deadline))
}

/// Returns a value that is equal for all configurations of one cluster.
pub fn load_cluster_id(config: &HostConfig) -> Result<String, Error> {
    config.get_cluster()?.load_cluster_id().map_err(|error| Error::Config(error.to_string()))
}

/// One generation, which any number of connections share. Clones refer to the same generation.
#[derive(Clone)]
pub struct SharedDatabase(Arc<Session>, Arc<parking_lot::Mutex<crate::vfs::LockTable>>);

impl SharedDatabase {
    /// As [`Host::open_with`].
    pub fn open(host: &Host, name: DatabaseName, options: OpenOptions) -> Result<Self, Error> {
        Ok(Self(block_on(host.inner.open(name, options.create, options.epoch))?, Arc::default()))
    }

    /// Returns the database's name.
    pub fn get_name(&self) -> &DatabaseName {
        self.0.get_name()
    }

    /// Returns the generation.
    pub fn get_generation(&self) -> Generation {
        self.0.get_generation()
    }

    /// As [`Database::committed`](crate::Database::committed).
    pub fn get_committed(&self) -> u64 {
        self.0.get_committed()
    }

    /// Returns the identifier of the newest commit, also after a stop.
    pub fn get_last_ticket(&self) -> TicketId {
        self.0.get_progress().build_ticket_id(self.get_committed())
    }

    /// Returns [`Error::Stopped`] if the generation has stopped or is being closed.
    pub fn check_running(&self) -> Result<(), Error> {
        Ok(self.0.check_running()?)
    }

    /// Returns a ticket for every commit so far. A [`TicketId`] cannot record that it was issued
    /// after a stop, so that is an error here.
    pub fn issue_ticket(&self) -> Result<TicketId, Error> {
        let ticket = self.get_last_ticket();
        self.check_running().map(|()| ticket)
    }

    /// As [`Database::get_outcome`](crate::Database::get_outcome).
    pub fn get_outcome(&self, ticket: TicketId) -> Result<Outcome, Error> {
        self.0.get_outcome(ticket)
    }

    /// As [`Self::get_outcome`], but waits for a pending ticket, at most for `timeout`.
    pub fn wait_for_outcome(
        &self,
        ticket: TicketId,
        timeout: Option<Duration>,
    ) -> Result<Outcome, Error> {
        if self.get_outcome(ticket)? == Outcome::Pending {
            let pending = Ticket::new(self.0.get_progress().clone(), ticket.sequence);
            match timeout {
                Some(timeout) => {
                    drop(block_on(self.0.get_runtime().apply_timeout(timeout, pending)))
                }
                None => drop(block_on(pending)),
            }
        }
        self.get_outcome(ticket)
    }

    /// As [`Database::close`](crate::Database::close).
    pub fn close(&self) -> Result<(), Error> {
        block_on(self.0.close())
    }

    /// Stops the generation without a flush.
    pub fn abort(&self) {
        self.0.get_progress().stop(StopReason::FlusherFailed);
    }

    /// Refuses further commits, flushes the earlier ones, and stops the generation with `reason`.
    pub fn stop_after_flush(&self, reason: StopReason) {
        self.0.stop_after_flush(reason);
    }

    /// Returns the file of a new connection.
    pub fn open_file(&self) -> SharedFile {
        let mut file = DatabaseFile::new(self.0.clone());
        (file.is_blocking, file.defers_backlog_wait) = (true, true);
        file.locks = self.1.clone();
        SharedFile(file)
    }
}

/// One connection's view of a [`SharedDatabase`]. The methods are those of [`MainFile`].
pub struct SharedFile(DatabaseFile);

#[expect(missing_docs)]
impl SharedFile {
    /// Returns how many bytes of `buffer` are within the file.
    pub fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Error> {
        self.0.read(offset, buffer).map_err(convert_failure)
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        self.0.write(offset, bytes).map_err(convert_failure)
    }

    /// Makes later transactions prefetch the buffer `bytes`, as [`Self::write`] does.
    pub fn record_omitted_write(&mut self, offset: u64, bytes: &[u8]) {
        self.0.record_omitted_write(offset, bytes);
    }

    pub fn truncate(&mut self, file_size: u64) -> Result<(), Error> {
        self.0.truncate(file_size).map_err(convert_failure)
    }

    pub fn get_size(&mut self) -> u64 {
        self.0.get_size()
    }

    /// As [`Self::get_size`], for a caller other than SQLite.
    pub fn peek_size(&self) -> u64 {
        self.0.peek_size()
    }

    /// Returns whether the lock was acquired.
    pub fn lock(&mut self, level: c_int) -> bool {
        self.0.lock(level)
    }

    pub fn unlock(&mut self, level: c_int) {
        self.0.miss_count = 0;
        self.0.unlock(level);
    }

    /// While the backlog is full, calls `wait_for_retry`. If that returns false, the result is
    /// [`Error::Refused`] and the transaction stays staged.
    pub fn sync(
        &mut self,
        writes_other_database: bool,
        mut wait_for_retry: impl FnMut() -> bool,
    ) -> Result<(), Error> {
        loop {
            let bytes = match self.0.sync(writes_other_database) {
                Err(Failure::BacklogFull(bytes)) => bytes,
                result => return result.map_err(convert_failure),
            };
            let session = self.0.get_session();
            self.0.reservation = loop {
                if let Some(reservation) = session.try_reserve_backlog(bytes)? {
                    break Some(reservation);
                }
                session.check_running()?;
                if !wait_for_retry() {
                    return Err(session.record_refusal());
                }
            };
        }
    }

    pub fn commit(&mut self) -> Result<(), Error> {
        // SQLite cannot repeat this step, so a commit that `sync` did not admit has to wait here.
        self.0.defers_backlog_wait = false;
        let result = self.0.commit();
        self.0.defers_backlog_wait = true;
        result.map_err(convert_failure)
    }
}

fn convert_failure(failure: Failure) -> Error {
    match failure {
        Failure::Error(error) => error,
        Failure::BacklogFull(_) => Error::Refused,
        Failure::AbsentPage(index) => Error::Unavailable(format!("page {index} is absent")),
    }
}
