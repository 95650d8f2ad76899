//! Lets a shared connection keep SQLite's exclusive lock while it moves between databases.
//!
//! SQLite then takes no lock for a transaction, looks for no journal, and leaves the change counter in
//! page 1 alone. It also never checks its cache or the file's size again. The library therefore resets
//! the cache for each call, and reports [`CONSTANT_FILE_SIZE`]. SQLite's b-tree takes the size from
//! the header, and so does the commit. See `journal/pages-in-place.md`.

use std::ffi::CStr;
use std::ptr::{null, null_mut};
use std::sync::LazyLock;

use pagegate_protocol::{MAX_FILE_SIZE, PAGE_SIZE};
use rusqlite::ffi;

use super::state::{ConnectionState, Locking, Phase, Reuse};
use crate::header::SqliteHeader;

pub(super) const CONSTANT_FILE_SIZE: u64 = MAX_FILE_SIZE;

/// `SQLITE_FCNTL_RESET_CACHE`, which exists from this version on.
const RESET_CACHE: (i32, i32) = (42, 3_040_001);

/// A build with `SQLITE_DEBUG` asserts that a journal in memory is SQLite's own.
pub(super) static HAS_ASSERTIONS: LazyLock<bool> =
    // SAFETY: the argument is a C string.
    LazyLock::new(|| unsafe { ffi::sqlite3_compileoption_used(c"DEBUG".as_ptr()) != 0 });

static IS_SUPPORTED: LazyLock<bool> =
    LazyLock::new(|| rusqlite::version_number() >= RESET_CACHE.1 && !*HAS_ASSERTIONS);

/// Returns whether a transaction on the file with `header` and `file_size` can keep the lock. With
/// `auto_vacuum`, SQLite truncates the file by the size that it knows.
#[inline]
pub(super) fn allows_exclusive_lock(header: SqliteHeader<'_>, file_size: u64) -> bool {
    header.get_page_size() == PAGE_SIZE
        && !header.has_auto_vacuum()
        && header.has_valid_size()
        && header.get_database_size() == file_size
        && *IS_SUPPORTED
}

/// Prepares a connection that has just been bound for a call with `locking`.
#[inline]
pub(super) fn set_locking(state: &ConnectionState, locking: Locking) -> rusqlite::Result<()> {
    let previous = state.locking.replace(locking);
    if (previous, locking) == (Locking::Normal, Locking::Normal) {
        return Ok(());
    }
    // SAFETY: the connection is open, and the operation takes no argument.
    unsafe { ffi::sqlite3_file_control(state.handle.get(), null(), RESET_CACHE.0, null_mut()) };
    match (previous, locking) {
        (Locking::Normal, _) => run_sql(state, c"PRAGMA main.locking_mode = EXCLUSIVE")?,
        (_, Locking::Normal) => {
            // SQLite releases the lock at the end of its next read.
            run_sql(state, c"PRAGMA main.locking_mode = NORMAL; PRAGMA main.schema_version")?;
            state.file.borrow_mut().invalidate_cache();
            return Ok(());
        }
        _ => {}
    }
    state.in_place.borrow_mut().start_lending();
    Ok(())
}

/// Precedes a call's `PRAGMA locking_mode`, whose result must not depend on the connection.
pub(super) fn hide_exclusive_lock(state: &ConnectionState) {
    state.limit_reuse(Reuse::Never);
    let phase = state.phase.replace(Phase::Library);
    drop(run_sql(state, c"PRAGMA main.locking_mode = NORMAL"));
    state.phase.set(phase);
}

/// After a failure the locking mode is unknown, so the connection is closed.
#[cold]
fn run_sql(state: &ConnectionState, sql: &CStr) -> rusqlite::Result<()> {
    // SAFETY: this thread holds the connection. rusqlite's wrapper may be borrowed by a compilation.
    match unsafe {
        ffi::sqlite3_exec(state.handle.get(), sql.as_ptr(), None, null_mut(), null_mut())
    } {
        ffi::SQLITE_OK => Ok(()),
        code => {
            state.limit_reuse(Reuse::Never);
            Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None))
        }
    }
}
