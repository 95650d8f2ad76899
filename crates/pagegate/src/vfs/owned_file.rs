//! The VFS in the linked SQLite library, for a connection that a [`Database`](crate::Database)
//! owns. Only the connection that [`open_with`] opens is remote.

use std::cell::RefCell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::{Arc, LazyLock};

use pagegate_host::StopReason;
use parking_lot::Mutex;
use rusqlite::ffi::{self, SQLITE_OK};

use super::{DatabaseFile, Failure, MainFile, Router, build_vfs, finish_read};
use crate::Error;

const VFS_NAME: &CStr = c"pagegate-host";

thread_local! {
    /// The file that the next open of a main database on this thread receives.
    static PENDING_FILE: RefCell<Option<Arc<Mutex<DatabaseFile>>>> = const { RefCell::new(None) };
}

/// Calls `open_connection` with the VFS's name. The connection that it opens uses `file`.
pub(crate) fn open_with<T>(
    file: Arc<Mutex<DatabaseFile>>,
    open_connection: impl FnOnce(&CStr) -> T,
) -> T {
    initialize_sqlite();
    PENDING_FILE.set(Some(file));
    let connection = open_connection(VFS_NAME);
    PENDING_FILE.set(None);
    connection
}

/// Configures SQLite and registers the VFS, once. If that fails, opens report a missing VFS.
pub(crate) fn initialize_sqlite() {
    static INITIALIZATION: LazyLock<()> = LazyLock::new(|| {
        // SAFETY: the option takes one int. Once SQLite is initialized the call has no effect, and
        // every allocation then takes a global mutex.
        unsafe { ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int) };
        // SAFETY: a registered VFS stays valid.
        unsafe {
            let default_vfs = ffi::sqlite3_vfs_find(std::ptr::null());
            if !default_vfs.is_null() {
                ffi::sqlite3_vfs_register(build_vfs(VFS_NAME, default_vfs, &PendingFileRouter), 0);
            }
        }
    });
    *INITIALIZATION
}

struct PendingFileRouter;

impl Router for PendingFileRouter {
    unsafe fn resolve_key(&self, _path: *const c_char) -> Option<Vec<u8>> {
        PENDING_FILE.with_borrow(Option::is_some).then(|| b"main".to_vec())
    }

    unsafe fn open_main(&self, _: &[u8], _: *const c_char, _: c_int) -> Option<Box<dyn MainFile>> {
        Some(Box::new(OwnedFile(PENDING_FILE.take()?)))
    }
}

struct OwnedFile(Arc<Mutex<DatabaseFile>>);

impl OwnedFile {
    /// Runs `operation` and converts its failure to a result code, by default `io_error_code`.
    fn run_operation(
        &self,
        io_error_code: c_int,
        operation: impl FnOnce(&mut DatabaseFile) -> Result<c_int, Failure>,
    ) -> c_int {
        let mut file = self.0.lock();
        let failure = match operation(&mut file) {
            Ok(code) => return code,
            Err(failure) => failure,
        };
        let code = match &failure {
            // Only an I/O error makes SQLite drop its cache after the commit point.
            _ if io_error_code == ffi::SQLITE_IOERR_COMMIT_ATOMIC => io_error_code,
            Failure::BacklogFull(_) | Failure::Error(Error::Refused) => ffi::SQLITE_BUSY,
            Failure::Error(Error::TooLarge { .. } | Error::FileTooLarge) => ffi::SQLITE_FULL,
            _ => io_error_code,
        };
        file.failure.get_or_insert(failure);
        code
    }
}

impl MainFile for OwnedFile {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_READ, |file| {
            let length = file.read(offset, buffer)?;
            Ok(finish_read(buffer, length))
        })
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_WRITE, |file| {
            file.write(offset, bytes).map(|()| SQLITE_OK)
        })
    }

    fn truncate(&mut self, file_size: u64) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_TRUNCATE, |file| {
            file.truncate(file_size).map(|()| SQLITE_OK)
        })
    }

    fn get_size(&mut self) -> u64 {
        self.0.lock().get_size()
    }

    fn lock(&mut self, level: c_int) -> c_int {
        if self.0.lock().lock(level) { SQLITE_OK } else { ffi::SQLITE_BUSY }
    }

    fn unlock(&mut self, level: c_int) {
        self.0.lock().unlock(level);
    }

    fn sync(&mut self, has_super_journal: bool) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_FSYNC, |file| {
            file.sync(has_super_journal).map(|()| SQLITE_OK)
        })
    }

    fn commit(&mut self) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_COMMIT_ATOMIC, |file| {
            file.commit().map(|()| SQLITE_OK)
        })
    }

    unsafe fn control(&mut self, operation: c_int, argument: *mut c_void) -> c_int {
        match operation {
            // SAFETY: for this operation the argument is an array of a result, a name and a value.
            ffi::SQLITE_FCNTL_PRAGMA => unsafe { check_pragma(&mut *argument.cast()) },
            _ => ffi::SQLITE_NOTFOUND,
        }
    }

    fn handle_panic(&mut self) {
        let mut file = self.0.lock();
        file.get_session().get_progress().stop(StopReason::FlusherFailed);
        file.failure.get_or_insert(StopReason::FlusherFailed.into());
    }
}

/// Refuses `journal_mode=WAL` and `journal_mode=OFF`.
///
/// # Safety
/// `name` is a C string, and `value` is one or null.
unsafe fn check_pragma([result, name, value]: &mut [*mut c_char; 3]) -> c_int {
    if value.is_null() {
        return ffi::SQLITE_NOTFOUND;
    }
    // SAFETY: the caller's contract.
    let (name, value) = unsafe { (CStr::from_ptr(*name), CStr::from_ptr(*value)) };
    if !super::is_unsupported_journal_mode(name, value) {
        return ffi::SQLITE_NOTFOUND;
    }
    let message = c"pagegate does not support journal_mode=WAL or journal_mode=OFF";
    // SAFETY: the message has no format specifier. SQLite frees the copy.
    *result = unsafe { ffi::sqlite3_mprintf(message.as_ptr()) };
    ffi::SQLITE_ERROR
}
