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

/// A function's name and argument count.
pub(super) type MathSignature = (&'static CStr, c_int);

/// Returns the running function.
///
/// # Safety
/// The user data of `context` is a `&'static T`.
unsafe fn get_function<T>(context: *mut ffi::sqlite3_context) -> &'static T {
    // SAFETY: the caller's contract.
    unsafe { &*ffi::sqlite3_user_data(context).cast() }
}

/// Lists the functions that the linked SQLite lacks.
fn list_missing_functions() -> Vec<MathSignature> {
    // SAFETY: the argument is a C string.
    let lacks_option = |name: &CStr| unsafe { ffi::sqlite3_compileoption_used(name.as_ptr()) == 0 };
    let scalars = lacks_option(c"ENABLE_MATH_FUNCTIONS").then(scalar::iter_signatures);
    let percentiles = lacks_option(c"ENABLE_PERCENTILE").then(percentile::iter_signatures);
    scalars.into_iter().flatten().chain(percentiles.into_iter().flatten()).collect()
}

/// Defines the functions that the linked SQLite lacks, apart from those for which the setup or an
/// automatic extension has a definition that SQLite would prefer to a built-in function.
pub(super) fn register_missing_functions(connection: &Connection) -> rusqlite::Result<()> {
    let mut signatures = list_missing_functions();
    connection.pragma_query(None, "function_list", |row| {
        if !row.get::<_, bool>(1)? {
            let (name, argument_count) = (row.get_ref(0)?.as_bytes()?, row.get::<_, c_int>(4)?);
            signatures.retain(|it| {
                !name.eq_ignore_ascii_case(it.0.to_bytes()) || ![-1, it.1].contains(&argument_count)
            });
        }
        Ok(())
    })?;
    scalar::register_functions(connection, &signatures)?;
    percentile::register_functions(connection, &signatures)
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
