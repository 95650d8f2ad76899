//! The loadable SQLite extension: the `pagegate` VFS and the `pagegate_*` SQL functions.
//!
//! SQLite opens a `vfs=pagegate` URI in two steps. The VFS returns an unbound file, which refuses
//! every lock. The automatic extension [`initialize_connection`] then binds it to a generation.
//! That step runs only for a main database, so `ATTACH` and `VACUUM INTO` cannot open a remote one,
//! and it can report an error message, which a VFS cannot.
//!
//! The extension sees only what a VFS does. It inspects no statement and no private field of SQLite.

mod api;
mod error;
mod exit;
mod file;
mod functions;
mod generation;
mod handle;
mod misplaced_uri;
mod process;
mod registry;
mod target;
mod token;
mod transaction;
mod vfs;

use std::ffi::{c_char, c_int};

use pagegate::rusqlite::ffi::{self, sqlite3};

use crate::api::Routines;
use crate::error::{SqlError, catch_panic};
use crate::file::ConnectionFile;
use crate::handle::ConnectionHandle;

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
            vfs::register_vfs()?;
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
            open_main_database(ConnectionHandle::new(connection))
        });
        report_result(result, message, routines, ffi::SQLITE_OK)
    }
}

/// # Safety
/// No reference to the file of `connection` is live.
unsafe fn open_main_database(connection: ConnectionHandle) -> Result<(), SqlError> {
    // SAFETY: the caller's contract. The file is not used across a statement.
    unsafe {
        if let Some(file) = ConnectionFile::find_main_file(connection) {
            let binding = file.start_open(connection)?;
            // The first pragma overrides a default of the build. The second reads the header, but not
            // the schema; if it fails, so does the first query. The third enables `check_page_access`.
            connection.execute_sql(c"PRAGMA main.locking_mode = NORMAL");
            connection.execute_sql(c"PRAGMA main.schema_version");
            connection.execute_sql(c"PRAGMA main.mmap_size = 1");
            let running = binding.generation.check_running();
            ConnectionFile::find_main_file(connection).expect("it is open").finish_open(binding);
            return running;
        }
        if vfs::is_selected_by(connection) {
            let message = "the VFS needs a URI of the form file:NAME?vfs=pagegate, with a NAME \
                           that is not empty or :memory:, and without mode=memory";
            return Err(SqlError::new(ffi::SQLITE_CANTOPEN, message));
        }
        misplaced_uri::check_local_path(connection.as_ptr())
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
