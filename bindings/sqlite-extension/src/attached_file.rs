//! Reports the locks of attached local files to the main database's file. The `overlap` module
//! needs them.
//!
//! Such a file belongs to another VFS, so it gets a copy of its methods in which a few are replaced.
//! A file that is opened through the `pagegate` VFS gets that copy at once. One whose URI names
//! another VFS gets it at the next access of the main database.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::Arc;
use std::sync::atomic::{AtomicPtr, Ordering::SeqCst};

use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_file, sqlite3_io_methods};

use crate::api;
use crate::file::ConnectionFile;
use crate::overlap::can_suspend_statements;
use crate::transaction::{is_lockable, iter_attached_schemas};

/// The address of a connection, or null once it has been closed.
pub type ConnectionHandle = Arc<AtomicPtr<sqlite3>>;

const WAL_WRITE_LOCK_OFFSET: c_int = 0;

/// Identifies the methods of an observed file.
static LOCK_FILE: unsafe extern "C" fn(*mut sqlite3_file, c_int) -> c_int = lock_file;

#[repr(C)]
struct ObservedMethods {
    methods: sqlite3_io_methods,
    original: *const sqlite3_io_methods,
    /// The argument of `SQLITE_FCNTL_PDB`, if the file was observed in time for that.
    connection: Cell<*const *mut sqlite3>,
    /// The connection otherwise. A file in a shared cache can outlive it.
    handle: Option<ConnectionHandle>,
}

/// # Safety
/// `file` is an open database file that is not observed, and SQLite is in none of its methods.
pub unsafe fn observe_file(file: *mut sqlite3_file, handle: Option<&ConnectionHandle>) {
    // SAFETY: the caller's contract. `close_file` frees the copy.
    unsafe {
        let original = (*file).pMethods;
        let Some(&methods) = original.as_ref().filter(|_| can_suspend_statements()) else { return };
        let methods = sqlite3_io_methods {
            xLock: Some(LOCK_FILE),
            xShmLock: methods.xShmLock.map(|_| lock_wal as _),
            xFileControl: Some(control_file),
            xClose: Some(close_file),
            ..methods
        };
        let (connection, handle) = (Cell::new(null()), handle.cloned());
        let observed = ObservedMethods { methods, original, connection, handle };
        (*file).pMethods = Box::into_raw(Box::new(observed)).cast();
    }
}

/// Observes the attached files, and returns whether one of them was unobserved before this call.
///
/// # Safety
/// `handle` has an open connection, and this thread holds it.
pub unsafe fn observe_attached_files(handle: &ConnectionHandle) -> bool {
    let (connection, mut has_unobserved_file) = (handle.load(SeqCst), false);
    // SAFETY: the caller's contract. The operation stores a file, and a parameter is a C string or
    // null.
    unsafe {
        // Another connection's thread may take the locks of a shared cache.
        let is_shared = |schema| {
            let cache = api::uri_parameter(api::db_filename(connection, schema), c"cache".as_ptr());
            !cache.is_null() && CStr::from_ptr(cache) == c"shared"
        };
        let schemas = iter_attached_schemas(connection).take_while(|_| can_suspend_statements());
        for schema in schemas.filter(|it| is_lockable(connection, *it)) {
            let (mut file, operation) =
                (null_mut::<sqlite3_file>(), ffi::SQLITE_FCNTL_FILE_POINTER);
            api::file_control(connection, schema, operation, (&raw mut file).cast());
            let Some(methods) = file.as_ref().and_then(|it| it.pMethods.as_ref()) else { continue };
            if methods.xLock.is_some_and(|it| std::ptr::fn_addr_eq(it, LOCK_FILE)) {
                let observer = get_observed(file).handle.as_ref();
                has_unobserved_file |= observer.is_some_and(|it| !Arc::ptr_eq(it, handle));
            } else {
                has_unobserved_file = true;
                if !is_shared(schema) && !is_shared(c"main".as_ptr()) {
                    observe_file(file, Some(handle));
                }
            }
        }
    }
    has_unobserved_file
}

/// # Safety
/// `file` has the methods of [`observe_file`], and stays open for `'a`.
unsafe fn get_observed<'a>(file: *mut sqlite3_file) -> &'a ObservedMethods {
    // SAFETY: the caller's contract.
    unsafe { &*(*file).pMethods.cast() }
}

/// Reports the result `code` of a lock of `file`, and returns it.
unsafe fn report_lock(file: *mut sqlite3_file, code: c_int) -> c_int {
    // SAFETY: SQLite calls the file on the thread that holds the connection, and is in no method of
    // the main database's file.
    unsafe {
        let observed = get_observed(file);
        let connection = match &observed.handle {
            Some(handle) => handle.load(SeqCst),
            None => observed.connection.get().as_ref().copied().unwrap_or_default(),
        };
        if !connection.is_null()
            && let Some(main_file) = ConnectionFile::find_main_file(connection)
        {
            main_file.record_attached_lock(code);
        }
    }
    code
}

unsafe extern "C" fn lock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: SQLite's arguments are passed on unchanged.
    unsafe {
        let lock = (*get_observed(file).original).xLock;
        report_lock(file, lock.map_or(ffi::SQLITE_MISUSE, |lock| lock(file, level)))
    }
}

unsafe extern "C" fn lock_wal(
    file: *mut sqlite3_file,
    offset: c_int,
    count: c_int,
    flags: c_int,
) -> c_int {
    // SAFETY: as in `lock_file`.
    unsafe {
        let lock = (*get_observed(file).original).xShmLock;
        let code = lock.map_or(ffi::SQLITE_MISUSE, |lock| lock(file, offset, count, flags));
        if flags & ffi::SQLITE_SHM_LOCK != 0 {
            report_lock(file, code);
        } else if offset == WAL_WRITE_LOCK_OFFSET {
            // SQLite gets that lock and releases it before it returns `SQLITE_BUSY_SNAPSHOT`.
            report_lock(file, ffi::SQLITE_BUSY_SNAPSHOT);
        }
        code
    }
}

unsafe extern "C" fn control_file(
    file: *mut sqlite3_file,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: as in `lock_file`.
    unsafe {
        let observed = get_observed(file);
        if operation == ffi::SQLITE_FCNTL_PDB {
            observed.connection.set(argument.cast());
        }
        let control = (*observed.original).xFileControl;
        control.map_or(ffi::SQLITE_NOTFOUND, |control| control(file, operation, argument))
    }
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    // SAFETY: `observe_file` has allocated the methods, and SQLite does not use the file again.
    unsafe {
        let original =
            Box::from_raw((*file).pMethods.cast::<ObservedMethods>().cast_mut()).original;
        (*file).pMethods = original;
        (*original).xClose.map_or(ffi::SQLITE_OK, |close| close(file))
    }
}
