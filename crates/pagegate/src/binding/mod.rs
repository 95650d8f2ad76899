//! What the bindings and the shell build on. It is not a stable interface, and its results are not
//! all gated.
//!
//! A front end that runs statements itself takes a [`Lease`] in the database's queue, and gets the
//! connections, the atomicity and the tickets of [`Database::transaction`]. A front end whose
//! connections belong to another SQLite library uses a [`SharedDatabase`] instead.

mod calls;
mod shared;
mod shared_file;

use std::sync::Arc;

pub use calls::{stop_after_flush, submit_call};
use pagegate_host::{CallTiming, Task};
pub use pagegate_host::{
    ProgressObserver, SlowCall, SlowCallObserver, block_on, set_heap_trim_hook,
};
use pagegate_protocol::cpu_cache::AddressRange;
pub use pagegate_protocol::cpu_cache::prefetch;
pub use pagegate_vfs::{
    CallMode, MainFile, Router, SqliteHeader, UNSUPPORTED_CODE, build_vfs, compute_acknowledgement,
    finish_read,
};
use rusqlite::ffi;
pub use shared::*;
pub use shared_file::SharedFile;

pub use crate::files::{
    ExportFile, PendingReplacement, delete_in_restore, import_verified_file, matches_import,
    open_verified_file,
};
pub use crate::lease::{Commit, Lease, LeaseRequest};
pub use crate::queue_delay::{AdmissionTime, QueueDelay};
use crate::{Database, Error, Room, StopReason, Transaction};

/// Returns the lease if every earlier call has ended.
///
/// # Errors
/// [`Error::Stopped`].
#[inline]
pub fn try_lease(database: &Database) -> Result<Option<Lease>, Error> {
    Ok(database.queue.try_take_turn()?.map(|turn| Lease::new(turn, CallTiming::start_call())))
}

/// The addresses of what every call of one database uses. With thousands of databases, each range
/// would otherwise cost a cache miss that waits for the previous one.
pub struct WorkingSet([AddressRange; 4]);

impl WorkingSet {
    /// The addresses stay valid as long as `database` does.
    pub fn new(database: &Database) -> Self {
        let [generation, progress, account] = database.queue.generation.list_working_set();
        Self([AddressRange::from_arc(&database.queue), generation, progress, account])
    }

    /// Loads it into the CPU's cache. Call this two calls ahead of the database's.
    pub fn prefetch(&self) {
        self.0.iter().for_each(|range| range.prefetch_for_write());
    }
}

/// Loads the pages that the database's next call probably uses. Call this one call ahead.
pub fn prefetch_pages(database: &Database) {
    database.queue.prefetch();
}

/// Reports each event of a slow call to `observer` too. Only a host's first observer is kept.
pub fn observe_slow_calls(host: &crate::Host, observer: SlowCallObserver) {
    host.inner.set_slow_call_observer(observer);
}

/// As [`crate::Host::list`], for the shards that answer. It also returns the error of each other one.
pub async fn list_available_databases(
    host: &crate::Host,
    prefix: &str,
) -> Result<(Vec<crate::DatabaseInfo>, Vec<Error>), Error> {
    host.inner.list_available(prefix).await
}

/// Returns the bytes of files that imports have sent and exports have received so far.
pub fn count_transferred_bytes(host: &crate::Host) -> u64 {
    host.inner.count_transferred_bytes()
}

/// Returns the database of `room`. Dropping the result closes it for every handle.
pub fn take_database(room: &Room) -> Database {
    Database { queue: room.queue.clone() }
}

/// Returns the limits of the database's host.
pub fn get_config(database: &Database) -> &crate::HostConfig {
    database.queue.generation.get_config()
}

/// Counts a call that the front end refuses, and returns its error.
pub fn record_refusal(database: &Database) -> Error {
    database.queue.generation.record_refusal()
}

/// Takes the next place in the database's queue.
pub fn request_lease(database: &Database) -> LeaseRequest {
    LeaseRequest::new(&database.queue)
}

/// Reports that the front end has refused a required call. The admitted calls still run.
pub fn stop_after_calls(database: &Database) {
    database.queue.stop_after_calls();
}

/// Returns the connection's handle.
///
/// # Safety
/// The handle is used only to prepare and run statements, and only inside [`Lease::run`]. Each is
/// reset before the lease ends, and finalized before the connection closes.
pub unsafe fn get_raw_handle(transaction: &Transaction<'_>) -> *mut ffi::sqlite3 {
    // SAFETY: the caller's contract.
    unsafe { transaction.get_raw_connection().handle() }
}

/// Passes the connection's one `S`, such as a statement cache, to `use_state`. It is dropped before
/// the connection closes.
pub fn with_connection_state<S: Default + Send + 'static, R>(
    transaction: &Transaction<'_>,
    use_state: impl FnOnce(&S) -> R,
) -> R {
    use_state(transaction.get_attachment())
}

/// Replaces SQLite's "not authorized" with the reason for which the library denied the statement.
pub fn explain_error(transaction: &Transaction<'_>, error: rusqlite::Error) -> rusqlite::Error {
    transaction.explain_error(error)
}

/// Reports each later flush and stop of `database` to `observer`, with `key`.
pub fn observe_progress(database: &Database, observer: Arc<dyn ProgressObserver>, key: u32) {
    database.queue.generation.get_progress().set_observer(observer, key);
}

/// Returns the reason of the stop and the final [`Database::flushed`]. It is `None` while the
/// generation runs, and while a close is still flushing it.
pub fn get_final_state(database: &Database) -> Option<(StopReason, u64)> {
    let progress = database.queue.generation.get_progress();
    progress.check_running().err().map(|reason| (reason, progress.get_flushed()))
}

/// As [`Database::close`]. Later calls fail at once, and the future does not borrow `database`.
pub fn start_close(database: &Database) -> impl Future<Output = Result<(), Error>> + Send + use<> {
    database.queue.generation.close()
}

/// As [`Database::confirm_ownership`]. The future does not borrow `database`.
pub fn confirm_ownership(
    database: &Database,
) -> impl Future<Output = Result<(), Error>> + Send + use<> {
    let generation = database.queue.generation.clone();
    async move { generation.confirm_ownership().await }
}
