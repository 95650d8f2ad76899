//! Private fields of statements and connections, before SQLite 3.55.
//!
//! No API tells a statement that `SQLITE_BUSY` has suspended from one that is in a step, tells
//! whether it has a statement journal, or counts the running ones in constant time. These versions
//! share the layouts below, and the extension does not load into a build that has others.

use std::ffi::{c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_stmt};

use crate::api;
use crate::error::SqlError;
use crate::overlap::can_suspend_statements;

/// A connection is larger than this, and has its [`StatementCounts`] before it.
const MAX_COUNTS_OFFSET: usize = 320;

/// The offset of the [`StatementCounts`] in a connection, which differs between versions.
static COUNTS_OFFSET: AtomicUsize = AtomicUsize::new(0);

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
    // SAFETY: the caller's contract. The offset is aligned, and below `MAX_COUNTS_OFFSET`.
    unsafe { *connection.byte_add(COUNTS_OFFSET.load(SeqCst)).cast() }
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

/// Returns the depth of the savepoint to which a failure or a reset of `statement` rolls back, or 0
/// if it has no statement journal.
///
/// # Safety
/// As for [`read_fields`].
pub unsafe fn get_savepoint_depth(statement: *mut sqlite3_stmt) -> c_int {
    // SAFETY: the caller's contract.
    unsafe { read_fields(statement) }.savepoint_depth
}

/// Checks the layouts once, with three open cursors on a `:memory:` database.
pub fn check_private_layout() -> Result<(), SqlError> {
    // An automatic extension of the application can load this one again during the open below.
    static IS_CHECKED: AtomicBool = AtomicBool::new(false);
    if !can_suspend_statements() || IS_CHECKED.swap(true, SeqCst) {
        return Ok(());
    }
    let setup = c"CREATE TABLE t (v UNIQUE); BEGIN; SAVEPOINT s";
    let queries =
        [c"INSERT INTO t VALUES (1), (2), (3) RETURNING v", c"SELECT v FROM t", c"SELECT 1"];
    let expected_counts = StatementCounts { running: 3, reading: 2, writing: 1, stepping: 0 };
    // SAFETY: this thread owns the connection. After a failure SQLite accepts a null handle, and no
    // step of it returns a row.
    let is_match = unsafe {
        let mut connection = null_mut();
        api::open_v2(c":memory:".as_ptr(), &raw mut connection, ffi::SQLITE_OPEN_READWRITE, null());
        api::exec(connection, setup.as_ptr(), null(), null(), null());
        let mut statements = [null_mut(); 3];
        let has_rows = queries.iter().zip(&mut statements).all(|(sql, statement)| {
            api::prepare_v2(connection, sql.as_ptr(), -1, statement, null());
            api::step(*statement) == ffi::SQLITE_ROW
        });
        let has_counts = |offset: &usize| {
            *connection.byte_add(*offset).cast::<StatementCounts>() == expected_counts
        };
        let offset = has_rows
            .then(|| read_fields(statements[0]))
            .filter(|it| (it.result_code, it.change_count, it.savepoint_depth) == (0, 3, 2))
            .and_then(|_| (0..MAX_COUNTS_OFFSET).step_by(size_of::<c_int>()).find(has_counts));
        for statement in statements {
            api::finalize(statement);
        }
        api::close(connection);
        offset.inspect(|it| COUNTS_OFFSET.store(*it, SeqCst)).is_some()
    };
    IS_CHECKED.store(is_match, SeqCst);
    let message = "this build of SQLite has an unknown private layout; use version 3.55 or later";
    if is_match { Ok(()) } else { Err(SqlError::new(ffi::SQLITE_ERROR, message)) }
}
