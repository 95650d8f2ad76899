//! SQLite's optional math and percentile functions, for a build that lacks them.
//!
//! The `sqlite3` shell and `better-sqlite3` enable them with compile flags. Only the top-level build
//! can pass flags to the bundled SQLite, so a library has to register them on each connection.
//! See <https://www.sqlite.org/lang_mathfunc.html> and <https://www.sqlite.org/percentile.html>.

mod percentile;
mod scalar;
#[cfg(test)]
mod tests;

use std::ffi::{CStr, c_int};

use rusqlite::Connection;
use rusqlite::ffi::{self, sqlite3_value};

/// The flags of SQLite's own versions, with which a schema may use them in an index or a constraint.
const FUNCTION_FLAGS: c_int = ffi::SQLITE_UTF8 | ffi::SQLITE_DETERMINISTIC | ffi::SQLITE_INNOCUOUS;

/// Registers the functions that the linked SQLite lacks.
pub(crate) fn register_math_functions(connection: &Connection) -> rusqlite::Result<()> {
    // SAFETY: the argument is a C string.
    let has_option = |name: &CStr| unsafe { ffi::sqlite3_compileoption_used(name.as_ptr()) != 0 };
    if !has_option(c"ENABLE_MATH_FUNCTIONS") {
        scalar::register_functions(connection)?;
    }
    if !has_option(c"ENABLE_PERCENTILE") {
        percentile::register_functions(connection)?;
    }
    Ok(())
}

fn check_code(code: c_int) -> rusqlite::Result<()> {
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

/// Returns `value` if it is a number, or text that SQLite converts to one without loss.
///
/// # Safety
/// `value` is an argument of the running function.
unsafe fn get_number(value: *mut sqlite3_value) -> Option<f64> {
    // SAFETY: the caller's contract.
    unsafe {
        matches!(ffi::sqlite3_value_numeric_type(value), ffi::SQLITE_INTEGER | ffi::SQLITE_FLOAT)
            .then(|| ffi::sqlite3_value_double(value))
    }
}
