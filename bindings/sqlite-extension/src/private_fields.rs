//! Private fields of statements, connections and pagers, before SQLite 3.55.
//!
//! No API tells a statement that `SQLITE_BUSY` has suspended from one that is in a step, counts the
//! savepoints, or counts the running statements in constant time. The load locates each field by its
//! value in a known state, and fails in a build that has another layout.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;

use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_file, sqlite3_stmt};

use crate::api;
use crate::error::SqlError;
use crate::overlap::can_suspend_statements;

/// A pager precedes its file in one allocation, and has its count of savepoints within this distance.
const MAX_PAGER_DISTANCE: usize = 320;

/// The savepoints of the known state. No other field has this value, or the next one.
const PROBE_SAVEPOINT_COUNT: c_int = 37;

static OFFSETS: OnceLock<Offsets> = OnceLock::new();

/// The positions in bytes that differ between versions.
#[derive(Clone, Copy)]
struct Offsets {
    /// Of the [`StatementCounts`] in a connection.
    statement_counts: usize,
    /// Of `nSavepoint` in a connection. `nStatement` follows it.
    savepoint_counts: usize,
    /// From a pager's `nSavepoint` to its file.
    pager_distance: usize,
}

fn get_offsets() -> Offsets {
    *OFFSETS.get().expect("the load has checked the layout")
}

/// A connection's fields from `nVdbeActive` to `nVdbeExec`.
#[derive(Clone, Copy, PartialEq)]
#[repr(C)]
pub struct StatementCounts {
    pub running: c_int,
    reading: c_int,
    pub writing: c_int,
    pub stepping: c_int,
}

/// # Safety
/// `connection` is open, and this thread holds it.
pub unsafe fn get_statement_counts(connection: *mut sqlite3) -> StatementCounts {
    // SAFETY: the caller's contract. Every connection has the same layout.
    unsafe { *connection.byte_add(get_offsets().statement_counts).cast() }
}

/// Returns null after `sqlite3_close_v2` in a build with `SQLITE_ENABLE_API_ARMOR`.
///
/// # Safety
/// As for [`get_statement_counts`].
unsafe fn get_main_file(connection: *mut sqlite3) -> *mut sqlite3_file {
    let (mut file, operation) = (null_mut::<sqlite3_file>(), ffi::SQLITE_FCNTL_FILE_POINTER);
    // SAFETY: the caller's contract. The operation stores a file.
    unsafe { api::file_control(connection, null(), operation, (&raw mut file).cast()) };
    file
}

/// Returns the numbers of `SAVEPOINT`s and of statement journals.
///
/// # Safety
/// As for [`get_statement_counts`].
pub unsafe fn get_savepoint_counts(connection: *mut sqlite3) -> [c_int; 2] {
    // SAFETY: the caller's contract. Every connection has the same layout.
    unsafe { *connection.byte_add(get_offsets().savepoint_counts).cast() }
}

/// Returns whether the pager of `main` may have a savepoint that belongs to no `SAVEPOINT` and to no
/// statement. The next of either takes it for its own.
///
/// # Safety
/// As for [`get_statement_counts`].
pub unsafe fn has_orphaned_savepoint(connection: *mut sqlite3) -> bool {
    // SAFETY: the caller's contract. Every pager has the same layout.
    unsafe {
        let file = get_main_file(connection);
        let depth: c_int = get_savepoint_counts(connection).iter().sum();
        file.is_null() || *file.byte_sub(get_offsets().pager_distance).cast::<c_int>() > depth
    }
}

/// The start of SQLite's `Vdbe`.
#[derive(Clone, Copy)]
#[repr(C)]
struct StatementFields {
    _pointers: [*const c_void; 4],
    _counters: [c_int; 5],
    /// `rc`. Each step clears it as it begins.
    result_code: c_int,
    /// `nChange`.
    change_count: i64,
    /// `iStatement`: the depth of the statement's savepoint, or 0 without one.
    savepoint_depth: c_int,
}

/// # Safety
/// `statement` is not finalized, and this thread holds its connection.
unsafe fn read_fields(statement: *mut sqlite3_stmt) -> StatementFields {
    // SAFETY: the caller's contract. A statement is larger than these fields, and any bits are valid.
    unsafe { *statement.cast() }
}

/// Returns whether the last step of the running `statement` has returned `SQLITE_BUSY`.
///
/// # Safety
/// As for [`read_fields`].
pub unsafe fn is_suspended(statement: *mut sqlite3_stmt) -> bool {
    // SAFETY: the caller's contract.
    can_suspend_statements()
        && unsafe { read_fields(statement) }.result_code & 0xff == ffi::SQLITE_BUSY
}

/// Returns the rows that `statement` has changed. They join `total_changes` only as it ends.
///
/// # Safety
/// As for [`read_fields`].
pub unsafe fn get_change_count(statement: *mut sqlite3_stmt) -> i64 {
    // SAFETY: the caller's contract.
    unsafe { read_fields(statement) }.change_count
}

/// Returns the depth of the savepoint to which a failure or a reset of `statement` rolls back, or 0
/// if it has no statement journal.
///
/// # Safety
/// As for [`read_fields`].
pub unsafe fn get_savepoint_depth(statement: *mut sqlite3_stmt) -> c_int {
    // SAFETY: the caller's contract.
    unsafe { read_fields(statement) }.savepoint_depth
}

/// Returns the offsets, if `connection` and its write `statement` have the values of the known state.
unsafe fn find_offsets(connection: *mut sqlite3, statement: *mut sqlite3_stmt) -> Option<Offsets> {
    let statement_counts = StatementCounts { running: 3, reading: 2, writing: 1, stepping: 0 };
    let depth = PROBE_SAVEPOINT_COUNT + 1;
    // SAFETY: the caller owns both. A connection is one allocation, and each read is aligned.
    unsafe {
        let (fields, file) = (read_fields(statement), get_main_file(connection));
        if (fields.result_code, fields.change_count, fields.savepoint_depth) != (0, 3, depth) {
            return None;
        }
        let end =
            (api::msize(connection.cast()) as usize).checked_sub(size_of::<StatementCounts>())?;
        let iter_offsets = |end: usize| (0..=end).step_by(size_of::<c_int>());
        Some(Offsets {
            statement_counts: iter_offsets(end).find(|it| {
                *connection.byte_add(*it).cast::<StatementCounts>() == statement_counts
            })?,
            savepoint_counts: iter_offsets(end).find(|it| {
                *connection.byte_add(*it).cast::<[c_int; 2]>() == [PROBE_SAVEPOINT_COUNT, 1]
            })?,
            pager_distance: iter_offsets(MAX_PAGER_DISTANCE)
                .find(|it| *file.byte_sub(*it).cast::<c_int>() == depth)?,
        })
    }
}

/// Checks the layouts once, with three open cursors on a `:memory:` database.
pub fn check_private_layout() -> Result<(), SqlError> {
    thread_local! {
        /// An automatic extension of the application can load this one again during the open below.
        static IS_CHECKING: Cell<bool> = const { Cell::new(false) };
    }
    if !can_suspend_statements() || OFFSETS.get().is_some() || IS_CHECKING.replace(true) {
        return Ok(());
    }
    let queries =
        [c"INSERT INTO t VALUES (1), (2), (3) RETURNING v", c"SELECT v FROM t", c"SELECT 1"];
    // SAFETY: this thread owns the connection. After a failure SQLite accepts a null handle, and no
    // step of it returns a row.
    let is_match = unsafe {
        let mut connection = null_mut();
        api::open_v2(c":memory:".as_ptr(), &raw mut connection, ffi::SQLITE_OPEN_READWRITE, null());
        let savepoints = [c"SAVEPOINT s"; PROBE_SAVEPOINT_COUNT as usize];
        for sql in [c"CREATE TABLE t (v UNIQUE); BEGIN"].into_iter().chain(savepoints) {
            api::exec(connection, sql.as_ptr(), null(), null(), null());
        }
        let mut statements = [null_mut(); 3];
        let has_rows = queries.iter().zip(&mut statements).all(|(sql, statement)| {
            api::prepare_v2(connection, sql.as_ptr(), -1, statement, null());
            api::step(*statement) == ffi::SQLITE_ROW
        });
        let offsets = has_rows.then(|| find_offsets(connection, statements[0])).flatten();
        for statement in statements {
            api::finalize(statement);
        }
        api::close(connection);
        offsets.map(|it| OFFSETS.get_or_init(|| it)).is_some()
    };
    IS_CHECKING.set(false);
    let message = "this build of SQLite has an unknown private layout; use version 3.55 or later";
    if is_match { Ok(()) } else { Err(SqlError::new(ffi::SQLITE_ERROR, message)) }
}
