//! A database for an event loop, whose thread must never wait for the store.

use std::ops::Deref;
use std::sync::Arc;

use rusqlite::{Connection, Transaction};

use super::Database;
use crate::{Error, Gated, ProgressObserver, StopReason};

/// A [`Database`] for the bindings of single-threaded runtimes.
///
/// Where a `Database` would block its thread, this one fails: with [`Error::Unavailable`] for a
/// page, with [`Error::Refused`] for backlog space, and with [`Error::Unsupported`] for `ATTACH`
/// and `VACUUM INTO`, which cannot be run twice.
///
/// Its methods take `&self`, so that tickets stay available while a call waits. The caller runs
/// one call at a time; a closure that starts another call on the same database deadlocks.
#[derive(Debug)]
pub struct NonblockingDatabase(Database);

impl NonblockingDatabase {
    /// Wraps `database`, and reports each later flush and stop to `observer`, with `key`.
    pub fn new(database: Database, observer: Arc<dyn ProgressObserver>, key: u32) -> Self {
        database.session.get_progress().set_observer(observer, key);
        database.connection.lock().hooks.file.lock().forbids_blocking = true;
        Self(database)
    }

    /// As [`Database::transaction`].
    pub async fn transaction<T, E: From<rusqlite::Error>>(
        &self,
        closure: impl Fn(&Transaction<'_>) -> Result<T, E>,
    ) -> Result<Gated<Result<T, E>>, Error> {
        self.0.run_with_retries(move |connection| connection.run_transaction(&closure)).await
    }

    /// As [`Database::execute`].
    pub async fn execute<T, E: From<rusqlite::Error>>(
        &self,
        closure: impl Fn(&Connection) -> Result<T, E>,
    ) -> Result<Gated<Result<T, E>>, Error> {
        self.0.run_with_retries(move |connection| connection.run_statements(&closure)).await
    }

    /// Runs `closure` with exclusive use of the connection, even after a stop. It is for
    /// finalizing raw statements, and must not execute any.
    pub fn lock_connection<T>(&self, closure: impl FnOnce() -> T) -> T {
        let _connection = self.0.connection.lock();
        closure()
    }

    /// Returns the reason of the stop and the final [`Database::flushed`]. It is `None` while the
    /// generation runs, and while a close is still flushing it.
    pub fn get_final_state(&self) -> Option<(StopReason, u64)> {
        let progress = self.0.session.get_progress();
        progress.check_running().err().map(|reason| (reason, progress.get_flushed()))
    }

    /// As [`Database::confirm_ownership`]. The future does not borrow `self`.
    pub fn confirm_ownership(&self) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        let session = self.0.session.clone();
        async move { session.confirm_ownership().await }
    }

    /// As [`Database::close`]. Later calls fail at once, and the future does not borrow `self`.
    pub fn close(&self) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        self.0.session.close()
    }
}

impl Deref for NonblockingDatabase {
    type Target = Database;

    fn deref(&self) -> &Database {
        &self.0
    }
}
