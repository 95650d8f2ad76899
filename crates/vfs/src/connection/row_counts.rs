//! Keeps SQLite's counts of changed rows from passing between the databases of a connection.
//!
//! `last_insert_rowid` has a setter, and `total_changes()` is replaced. `sqlite3_changes` can be set
//! only by an INSERT, UPDATE or DELETE, but the EXPLAIN of one sets it to 0 without running it. That
//! needs a writable table in every schema, so each connection has an eponymous virtual one.

use std::ffi::{c_char, c_int, c_void};
use std::sync::LazyLock;

use rusqlite::ffi;

use super::state::{ConnectionState, check_code};

pub(super) const RESET_CHANGES_SQL: &str =
    "EXPLAIN QUERY PLAN INSERT INTO pagegate_no_rows DEFAULT VALUES";

/// The counts that belong to a database, between two of its calls.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowCounts {
    pub(super) last_insert_rowid: i64,
    pub(super) total_changes: i64,
}

/// # Safety
/// `state` outlives its connection, which is open.
pub(super) unsafe fn install_row_counts(state: &ConnectionState) -> rusqlite::Result<()> {
    // The struct has more fields in later versions of SQLite.
    static MODULE: LazyLock<ffi::sqlite3_module> = LazyLock::new(|| ffi::sqlite3_module {
        iVersion: 1,
        xConnect: Some(connect_table),
        xBestIndex: Some(refuse_query),
        xDisconnect: Some(disconnect_table),
        xUpdate: Some(refuse_update),
        // SAFETY: every field is an integer or an optional function.
        ..unsafe { std::mem::zeroed() }
    });
    let (handle, context) = (state.handle.get(), std::ptr::from_ref(state).cast_mut().cast());
    // SAFETY: the caller's contract keeps `context` valid, and the module is static.
    unsafe {
        let name = c"pagegate_no_rows".as_ptr();
        check_code(ffi::sqlite3_create_module_v2(
            handle,
            name,
            &*MODULE,
            std::ptr::null_mut(),
            None,
        ))?;
        check_code(ffi::sqlite3_create_function_v2(
            handle,
            c"total_changes".as_ptr(),
            0,
            ffi::SQLITE_UTF8 | ffi::SQLITE_INNOCUOUS,
            context,
            Some(return_total_changes),
            None,
            None,
            None,
        ))
    }
}

unsafe extern "C" fn return_total_changes(
    call: *mut ffi::sqlite3_context,
    _argument_count: c_int,
    _arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: `install_row_counts` passed the pointer, and `call` is the running function call.
    unsafe {
        let state = &*ffi::sqlite3_user_data(call).cast::<ConnectionState>();
        ffi::sqlite3_result_int64(call, state.get_total_changes());
    }
}

unsafe extern "C" fn connect_table(
    handle: *mut ffi::sqlite3,
    _context: *mut c_void,
    _argument_count: c_int,
    _arguments: *const *const c_char,
    table: *mut *mut ffi::sqlite3_vtab,
    _message: *mut *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes its connection and a place for the table, whose fields may be zero.
    unsafe {
        let code = ffi::sqlite3_declare_vtab(handle, c"CREATE TABLE x (value)".as_ptr());
        if code == ffi::SQLITE_OK {
            *table = Box::into_raw(Box::new(std::mem::zeroed()));
        }
        code
    }
}

unsafe extern "C" fn disconnect_table(table: *mut ffi::sqlite3_vtab) -> c_int {
    // SAFETY: `connect_table` created it from a `Box`.
    drop(unsafe { Box::from_raw(table) });
    ffi::SQLITE_OK
}

extern "C" fn refuse_query(_: *mut ffi::sqlite3_vtab, _: *mut ffi::sqlite3_index_info) -> c_int {
    ffi::SQLITE_ERROR
}

extern "C" fn refuse_update(
    _table: *mut ffi::sqlite3_vtab,
    _value_count: c_int,
    _values: *mut *mut ffi::sqlite3_value,
    _rowid: *mut i64,
) -> c_int {
    ffi::SQLITE_READONLY
}
