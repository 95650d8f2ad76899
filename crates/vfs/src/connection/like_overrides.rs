//! Refuses a closure's `like` function that SQLite would never call, because the library's
//! definitions for two and three arguments in UTF-8 are a better match. It also refuses such a math
//! function.
//!
//! A weaker definition would hide none, but SQLite would then keep using it in cached statements
//! after the closure has defined the usual override for two arguments.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;

use pagegate_host::Error;
use rusqlite::Connection;
use rusqlite::ffi::{self, SQLITE_UTF8, SQLITE_UTF16BE, SQLITE_UTF16LE};

use super::state::ConnectionState;

/// An argument count and an encoding.
type Signature = (c_int, c_int);

struct Search {
    handle: *mut ffi::sqlite3,
    /// The candidates, and then those that are defined.
    signatures: Vec<(&'static CStr, Signature)>,
}

/// Fails if `connection` has hidden definitions, and deletes those of this call. No statement is running.
pub(super) fn remove_hidden_overrides(
    connection: &Connection,
    state: &ConnectionState,
    had_raw_access: bool,
) -> Result<(), Error> {
    let may_have_earlier_function = state.may_have_utf16_math_function.get();
    state.may_have_utf16_math_function.update(|it| it || had_raw_access);
    // Their 136 probes take 12 µs, so they wait until a hidden definition can have had an effect.
    let checks_math =
        state.has_run_math_function.take() && state.may_have_utf16_math_function.take();
    if !had_raw_access && !checks_math {
        return Ok(());
    }
    let mut signatures = Vec::new();
    for (definitions, checks_utf16) in
        [(&state.like_functions, true), (&state.math_functions, checks_math)]
    {
        // What the application's own replacement hides is hidden on stock SQLite too.
        for definition in definitions.borrow().iter().filter(|it| !it.is_replaced()) {
            let (name, count) = (definition.name, definition.argument_count);
            signatures.push((name, (-1, SQLITE_UTF8)));
            for encoding in [SQLITE_UTF16LE, SQLITE_UTF16BE].into_iter().filter(|_| checks_utf16) {
                signatures.extend([(name, (-1, encoding)), (name, (count, encoding))]);
            }
        }
    }
    // SAFETY: the connection is open, and the callback gets the context that it expects.
    let Search { handle, mut signatures } = unsafe {
        let mut search = Search { handle: connection.handle(), signatures };
        let (handle, context) = (search.handle, (&raw mut search).cast());
        let sql = c"SELECT 1".as_ptr();
        if ffi::sqlite3_exec(handle, sql, Some(find_overrides), context, null_mut())
            != ffi::SQLITE_OK
        {
            return Ok(());
        }
        search
    };
    let is_utf16 = || {
        let encoding = connection.pragma_query_value(None, "encoding", |row| row.get(0));
        encoding.is_ok_and(|it: String| it != "UTF-8")
    };
    // An exact argument count is hidden only in a UTF-8 database.
    signatures.retain(|&(_, (count, _))| count < 0 || !is_utf16());
    for &(name, signature) in &signatures {
        if may_have_earlier_function && name != c"like" && signature.1 != SQLITE_UTF8 {
            // A rerun of this call may not define the function again, so it stays and is refused again.
            state.may_have_utf16_math_function.set(true);
        } else {
            // SAFETY: the connection is open.
            unsafe { delete_function(handle, name, signature) };
        }
    }
    let feature =
        "a like or math function for any number of arguments or for UTF-16, outside of the setup,";
    if signatures.is_empty() { Ok(()) } else { Err(Error::Unsupported(feature)) }
}

/// While a statement is running, deleting a function fails if it exists, and does nothing otherwise.
unsafe extern "C" fn find_overrides(
    context: *mut c_void,
    _column_count: c_int,
    _values: *mut *mut c_char,
    _names: *mut *mut c_char,
) -> c_int {
    // SAFETY: `remove_hidden_overrides` passed a `Search` with an open connection.
    unsafe {
        let Search { handle, signatures } = &mut *context.cast();
        signatures.retain(|it| delete_function(*handle, it.0, it.1) == ffi::SQLITE_BUSY);
    }
    ffi::SQLITE_OK
}

/// # Safety
/// `handle` is an open connection.
unsafe fn delete_function(
    handle: *mut ffi::sqlite3,
    name: &CStr,
    (argument_count, encoding): Signature,
) -> c_int {
    let (create, name) = (ffi::sqlite3_create_function_v2, name.as_ptr());
    // SAFETY: the caller's contract.
    unsafe { create(handle, name, argument_count, encoding, null_mut(), None, None, None, None) }
}
