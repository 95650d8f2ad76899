//! Hides SQLite's built-in `like`, whose flags any connection of the process can corrupt, behind an
//! equivalent that every definition of the application overrides.

use std::ffi::c_int;
use std::ptr::{null, null_mut};
use std::sync::OnceLock;

use pagegate::binding::SqliteLibrary;
use pagegate::rusqlite::ffi::{self, sqlite3};

use crate::api::{self, LoadingSqlite, ScalarFunction};
use crate::error::SqlError;

const ANY_ARGUMENT_COUNT: c_int = -1;

/// Probes on a connection of its own, because a recent SQLite reads the schema for any `SELECT`.
fn find_like_function() -> Result<Option<ScalarFunction>, c_int> {
    static FUNCTION: OnceLock<Option<ScalarFunction>> = OnceLock::new();
    if let Some(function) = FUNCTION.get() {
        return Ok(*function);
    }
    let (mut connection, flags) = (null_mut(), ffi::SQLITE_OPEN_READWRITE);
    // SAFETY: only this thread has the connection. It is closed also after a failed open.
    let result = unsafe {
        let result = match api::open_v2(c":memory:".as_ptr(), &raw mut connection, flags, null()) {
            ffi::SQLITE_OK => LoadingSqlite::probe_like(connection),
            code => Err(code),
        };
        api::close(connection);
        result
    };
    result.map(|function| *FUNCTION.get_or_init(|| function))
}

/// Defines `like` as SQLite's weakest match: for any argument count, and in an encoding other than
/// the database's.
///
/// # Safety
/// `connection` is open, and this thread holds it. No statement is running.
pub unsafe fn define_like(connection: *mut sqlite3, is_utf16: bool) -> Result<(), SqlError> {
    let encoding = if is_utf16 { ffi::SQLITE_UTF8 } else { ffi::SQLITE_UTF16 };
    let code = match find_like_function() {
        // SAFETY: the caller's contract.
        Ok(Some(function)) => unsafe {
            LoadingSqlite::create_like(connection, function, ANY_ARGUMENT_COUNT, encoding)
        },
        result => result.err().unwrap_or(ffi::SQLITE_OK),
    };
    SqlError::check_code(code, "define LIKE")
}
