//! The questions that the extension asks SQLite about a driver's connection.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null;

use pagegate::rusqlite::ffi::{self, sqlite3};

use crate::api;

/// The index of the first attached schema, after `main` and `temp`.
const FIRST_ATTACHED_INDEX: c_int = 2;

/// A connection that stays open, and that the calling thread holds.
#[derive(Clone, Copy)]
pub struct ConnectionHandle(*mut sqlite3);

impl ConnectionHandle {
    /// # Safety
    /// The result is used only while `connection` is open, by the thread that holds it.
    pub unsafe fn new(connection: *mut sqlite3) -> Self {
        Self(connection)
    }

    pub fn as_ptr(self) -> *mut sqlite3 {
        self.0
    }

    /// Returns whether the connection is between `BEGIN` or `SAVEPOINT` and the transaction's end.
    pub fn has_explicit_transaction(self) -> bool {
        // SAFETY: the type's contract.
        unsafe { api::get_autocommit(self.0) == 0 }
    }

    /// Returns whether the main database is in a read transaction, rather than in a write or none.
    pub fn has_read_transaction(self) -> bool {
        // SAFETY: the type's contract.
        unsafe { api::txn_state(self.0, c"main".as_ptr()) == ffi::SQLITE_TXN_READ }
    }

    /// Returns whether an attached database other than VACUUM's copy is in a write transaction.
    /// SQLite uses a super-journal for that only in some journal modes.
    pub fn is_writing_attached_database(self) -> bool {
        // SAFETY: the type's contract. A schema's name is a C string, and its path is one or null.
        unsafe {
            let is_vacuum_copy = |schema: *const c_char| {
                CStr::from_ptr(schema).to_bytes().starts_with(b"vacuum_")
                    && api::db_filename(self.0, schema).as_ref().is_none_or(|byte| *byte == 0)
            };
            (FIRST_ATTACHED_INDEX..)
                .map(|index| api::db_name(self.0, index))
                .take_while(|schema| !schema.is_null())
                .filter(|schema| api::txn_state(self.0, *schema) == ffi::SQLITE_TXN_WRITE)
                .any(|schema| !is_vacuum_copy(schema))
        }
    }

    /// Runs `sql`, and returns its result code.
    ///
    /// # Safety
    /// No reference to the connection's file is live, because SQLite calls its methods.
    pub unsafe fn execute_sql(self, sql: &CStr) -> c_int {
        // SAFETY: the type's contract.
        unsafe { api::exec(self.0, sql.as_ptr(), null(), null(), null()) }
    }
}

/// The argument of `SQLITE_FCNTL_BUSYHANDLER`, which is meant for the VFS to call.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct BusyHandler(unsafe extern "C" fn(*mut c_void) -> c_int, *mut c_void);

impl BusyHandler {
    /// Waits, and returns whether to try again. It stays false for the rest of the statement.
    pub fn wait_for_retry(self) -> bool {
        // SAFETY: only SQLite creates a value, which stays valid while its file is open.
        unsafe { (self.0)(self.1) != 0 }
    }
}
