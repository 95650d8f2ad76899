//! The SQL that a pooled connection refuses.

use std::ffi::{CStr, c_int};
use std::sync::Arc;

use rusqlite::ffi;

use crate::Error;
use crate::database::connection::SqlConnection;
use crate::database::hooks::Hooks;

/// Describes an authorizer's `action` if it changes the schema, or uses state of the connection
/// that would pass from one database to the next.
pub(in crate::database) fn find_unpooled_feature(
    action: c_int,
    first: Option<&CStr>,
    second: Option<&CStr>,
) -> Option<&'static str> {
    let is_one_of = |text: Option<&CStr>, names: &[&str]| {
        let text = text.unwrap_or_default().to_bytes();
        names.iter().any(|name| text.eq_ignore_ascii_case(name.as_bytes()))
    };
    match action {
        ffi::SQLITE_FUNCTION if is_one_of(second, &["fts3_tokenizer"]) => {
            Some("fts3_tokenizer() in a pooled transaction")
        }
        // The full-text tables ask for these.
        ffi::SQLITE_PRAGMA
            if second.is_none() && is_one_of(first, &["data_version", "page_size"]) =>
        {
            None
        }
        ffi::SQLITE_SELECT
        | ffi::SQLITE_READ
        | ffi::SQLITE_INSERT
        | ffi::SQLITE_UPDATE
        | ffi::SQLITE_DELETE
        | ffi::SQLITE_FUNCTION
        | ffi::SQLITE_RECURSIVE
        | ffi::SQLITE_TRANSACTION
        | ffi::SQLITE_SAVEPOINT => None,
        _ => Some("a schema change, pragma or ATTACH in a pooled transaction"),
    }
}

/// Replaces the SQL functions that would count the changes of other databases. The authorizer
/// is not called for a function in a CHECK constraint.
pub(in crate::database) fn disable_change_counts(
    connection: &SqlConnection,
) -> rusqlite::Result<()> {
    let context = Arc::as_ptr(&connection.hooks).cast_mut().cast();
    [c"changes", c"total_changes"].into_iter().try_for_each(|name| {
        // SAFETY: the connection is open, and its hooks outlive it.
        let code = unsafe {
            ffi::sqlite3_create_function_v2(
                connection.get_connection().handle(),
                name.as_ptr(),
                0,
                ffi::SQLITE_UTF8,
                context,
                Some(refuse_change_count),
                None,
                None,
                None,
            )
        };
        match code {
            ffi::SQLITE_OK => Ok(()),
            _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
        }
    })
}

unsafe extern "C" fn refuse_change_count(
    call: *mut ffi::sqlite3_context,
    _argument_count: c_int,
    _arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: `disable_change_counts` passed this pointer.
    let hooks = unsafe { &*ffi::sqlite3_user_data(call).cast::<Hooks>() };
    let error = Error::Unsupported("changes() or total_changes() in a pooled transaction");
    hooks.file.lock().failure.get_or_insert(error.into());
    // SAFETY: `call` is the running function call.
    unsafe { ffi::sqlite3_result_error_code(call, ffi::SQLITE_AUTH) };
}
