//! The loadable SQLite extension: the `pagegate` VFS and the `pagegate_*` SQL functions.
//!
//! SQLite opens a `vfs=pagegate` URI in two steps. The VFS returns an unbound file, which refuses
//! every lock. The automatic extension [`initialize_connection`] then binds it to a generation.
//! That step runs only for a main database, so `ATTACH` and `VACUUM INTO` cannot open a remote one,
//! and it can report an error message, which a VFS cannot.

mod api;
mod attached_file;
mod error;
mod file;
mod functions;
mod generation;
mod initial_page;
mod journal_storage;
mod misplaced_uri;
mod overlap;
mod private_fields;
mod process;
mod registry;
mod target;
mod ticket;
mod transaction;

use std::ffi::{CStr, c_char, c_int};
use std::ptr::{null, null_mut};
use std::sync::atomic::{AtomicPtr, Ordering};

use pagegate::binding::{build_vfs, define_weak_like};
use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_vfs};

use crate::api::{LoadingSqlite, Routines};
use crate::error::{SqlError, catch_panic};
use crate::file::ConnectionFile;
use crate::target::UriRouter;

const VFS_NAME: &CStr = c"pagegate";

static VFS: AtomicPtr<sqlite3_vfs> = AtomicPtr::new(null_mut());

/// The entry point that SQLite looks for first.
///
/// # Safety
/// Only SQLite calls this, with an open connection, an output for a message and its routines.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn sqlite3_extension_init(
    connection: *mut sqlite3,
    message: *mut *mut c_char,
    routines: Routines,
) -> c_int {
    // SAFETY: the caller's contract.
    unsafe {
        let result = catch_panic(|| {
            api::install_routines(routines)?;
            private_fields::check_private_layout()?;
            register_vfs()?;
            SqlError::check_code(api::auto_extension(initialize_connection), "register a hook")?;
            functions::register_functions(connection)
        });
        report_result(result, message, routines, ffi::SQLITE_OK_LOAD_PERMANENTLY)
    }
}

/// The entry point that SQLite derives from the file name.
///
/// # Safety
/// As for [`sqlite3_extension_init`].
#[unsafe(no_mangle)]
pub unsafe extern "C" fn sqlite3_pagegatesqlite_init(
    connection: *mut sqlite3,
    message: *mut *mut c_char,
    routines: Routines,
) -> c_int {
    // SAFETY: the caller's contract.
    unsafe { sqlite3_extension_init(connection, message, routines) }
}

fn register_vfs() -> Result<(), SqlError> {
    // SAFETY: a registered VFS stays valid, and registering one again has no effect.
    unsafe {
        if VFS.load(Ordering::Acquire).is_null() {
            let default_vfs = api::vfs_find(null());
            if default_vfs.is_null() {
                return Err(SqlError::new(ffi::SQLITE_ERROR, "SQLite has no default VFS"));
            }
            let vfs = build_vfs(VFS_NAME, default_vfs, &UriRouter);
            let _ = VFS.compare_exchange(null_mut(), vfs, Ordering::AcqRel, Ordering::Acquire);
        }
        SqlError::check_code(api::vfs_register(VFS.load(Ordering::Acquire), 0), "register the VFS")
    }
}

/// Runs at the end of every `sqlite3_open` of the process.
unsafe extern "C" fn initialize_connection(
    connection: *mut sqlite3,
    message: *mut *mut c_char,
    routines: Routines,
) -> c_int {
    // SAFETY: SQLite passes an open connection, an output for a message and its routines.
    unsafe {
        let result = catch_panic(|| {
            functions::register_functions(connection)?;
            bind_main_database(connection)
        });
        report_result(result, message, routines, ffi::SQLITE_OK)
    }
}

/// # Safety
/// `connection` is open, and this thread holds it.
unsafe fn bind_main_database(connection: *mut sqlite3) -> Result<(), SqlError> {
    // SAFETY: the caller's contract. The file is not used across another call of SQLite.
    unsafe {
        if let Some(file) = ConnectionFile::find_main_file(connection) {
            let has_placeholder = file.bind()?;
            SqlError::check_code(define_weak_like::<LoadingSqlite>(connection), "define LIKE")?;
            // The first statement overrides a default of the build. The second reads the page size,
            // which the unbound file could not supply. If it fails, so does the first query. The
            // third discards the placeholder schema, which a recent SQLite has read for a SELECT.
            // The fourth enables `ConnectionFile::check_page_access`.
            for sql in [
                c"PRAGMA main.locking_mode = NORMAL",
                c"PRAGMA main.schema_version",
                if has_placeholder { c"PRAGMA writable_schema = RESET" } else { c"" },
                c"PRAGMA main.mmap_size = 1",
            ] {
                api::exec(connection, sql.as_ptr(), null(), null(), null());
            }
            let file = ConnectionFile::find_main_file(connection).expect("it is still open");
            file.finish_open();
            return file.get_binding().expect("it is bound").check_usable();
        }
        let mut vfs: *mut sqlite3_vfs = null_mut();
        let argument = (&raw mut vfs).cast();
        api::file_control(connection, null(), ffi::SQLITE_FCNTL_VFS_POINTER, argument);
        if vfs == VFS.load(Ordering::Acquire) {
            let message = "the VFS needs a URI of the form file:NAME?vfs=pagegate, with a NAME \
                           that is not empty or :memory:, and without mode=memory";
            return Err(SqlError::new(ffi::SQLITE_CANTOPEN, message));
        }
        misplaced_uri::check_local_path(connection)
    }
}

/// Returns the result code of an entry point, and stores the message of an error.
///
/// # Safety
/// `message` is valid for a write, and `routines` is the table of the calling SQLite.
unsafe fn report_result(
    result: Result<(), SqlError>,
    message: *mut *mut c_char,
    routines: Routines,
    success_code: c_int,
) -> c_int {
    let Err(error) = result else { return success_code };
    // SAFETY: the caller's contract. SQLite frees the message.
    unsafe { *message = api::copy_text(routines, &error.format_message()) };
    error.code
}
