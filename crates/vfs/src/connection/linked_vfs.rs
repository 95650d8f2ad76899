//! The VFS in the linked SQLite library. Only the connection that [`open_with`] opens is remote.

use std::cell::RefCell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::rc::Rc;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;

use pagegate_host::Error;
use pagegate_protocol::PAGE_SIZE;
use rusqlite::ffi::{self, SQLITE_OK};

use super::authorizer::ARE_HEAP_LIMITS_IGNORED;
use super::in_place::{self, InPlacePages, attach_next_cache, install_page_cache};
use super::locking::{CONSTANT_FILE_SIZE, HAS_ASSERTIONS, hide_exclusive_lock};
use super::planner::mark_tables_as_queried;
use super::state::{ConnectionState, Locking, Phase, Reuse};
use crate::file::{DatabaseFile, Failure};
use crate::header::SqliteHeader;
use crate::io_methods::{MainFile, finish_read, open_journal};
use crate::registration::{Router, build_vfs};

const VFS_NAME: &CStr = c"pagegate-host";

thread_local! {
    /// The state of the connection that this thread is opening.
    static PENDING_STATE: RefCell<Option<Rc<ConnectionState>>> = const { RefCell::new(None) };
}

/// Calls `open_connection` with the VFS's name. The connection that it opens uses `state`.
pub(super) fn open_with<T>(
    state: Rc<ConnectionState>,
    open_connection: impl FnOnce(&CStr) -> T,
) -> T {
    initialize_sqlite();
    PENDING_STATE.set(Some(state));
    let connection = open_connection(VFS_NAME);
    PENDING_STATE.set(None);
    // SAFETY: null attaches nothing.
    unsafe { attach_next_cache(std::ptr::null()) };
    connection
}

/// Configures SQLite and registers the VFS, once. If that fails, opens report a missing VFS.
pub fn initialize_sqlite() {
    static INITIALIZATION: LazyLock<()> = LazyLock::new(|| {
        // SAFETY: the option takes one int. Once SQLite is initialized the call has no effect, and
        // every allocation then takes a global mutex.
        let code = unsafe { ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int) };
        ARE_HEAP_LIMITS_IGNORED.store(code == SQLITE_OK, Relaxed);
        install_page_cache();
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
        PENDING_STATE.with_borrow(Option::is_some).then(|| b"main".to_vec())
    }

    unsafe fn open_main(&self, _: &[u8], _: *const c_char, _: c_int) -> Option<Box<dyn MainFile>> {
        let state = PENDING_STATE.take()?;
        // SAFETY: the `SqlConnection` keeps the state until SQLite has closed the connection.
        unsafe { attach_next_cache(Rc::as_ptr(&state)) };
        Some(Box::new(LeasedFile(state)))
    }
}

/// The file of a connection whose call holds the database's lease, so that it needs no locks. It is
/// empty and read-only until the connection's first call.
struct LeasedFile(Rc<ConnectionState>);

// SAFETY: the state's other owner is the `SqlConnection`, which moves between threads with its file.
unsafe impl Send for LeasedFile {}

impl LeasedFile {
    /// Runs `operation` and converts its failure to a result code, by default `io_error_code`.
    fn run_operation(
        &self,
        io_error_code: c_int,
        operation: impl FnOnce(&mut InPlacePages, &mut DatabaseFile) -> Result<c_int, Failure>,
    ) -> c_int {
        if self.0.reuse.get() == Reuse::Failed {
            return io_error_code;
        }
        let mut file = self.0.file.borrow_mut();
        if !file.is_bound() {
            return ffi::SQLITE_READONLY;
        }
        let result = operation(&mut self.0.in_place.borrow_mut(), &mut file);
        result.unwrap_or_else(|failure| {
            let code = match &failure {
                Failure::Error(Error::Refused) => ffi::SQLITE_BUSY,
                Failure::Error(Error::TooLarge { .. } | Error::FileTooLarge) => ffi::SQLITE_FULL,
                _ => io_error_code,
            };
            self.0.record_failure(failure);
            code
        })
    }

    /// As [`Self::run_operation`], for a read or a write. Unlike that of a commit, its failure may
    /// reach only a nested statement, which rolls the transaction back while the outer one continues.
    fn access_pages(
        &self,
        io_error_code: c_int,
        operation: impl FnOnce(&mut InPlacePages, &mut DatabaseFile) -> Result<c_int, Failure>,
    ) -> c_int {
        self.run_operation(io_error_code, |pages, file| {
            operation(pages, file).inspect_err(|_| self.0.limit_reuse(Reuse::Failed))
        })
    }
}

impl MainFile for LeasedFile {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> c_int {
        if !self.0.file.borrow().is_bound() {
            return finish_read(buffer, 0);
        }
        self.access_pages(ffi::SQLITE_IOERR_READ, |pages, file| {
            if pages.record_read(buffer.as_ptr()) {
                return Ok(SQLITE_OK);
            } else if offset + buffer.len() as u64 > PAGE_SIZE as u64 {
                // Some versions read an overflow page past their cache, which may have it.
                pages.recall_pages(file);
            }
            let length = file.read(offset, buffer)?;
            Ok(finish_read(buffer, length))
        })
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> c_int {
        self.access_pages(ffi::SQLITE_IOERR_WRITE, |pages, file| {
            if !pages.record_write(bytes.as_ptr()) {
                let result = file.write(offset, bytes);
                // A first page that differs only in the change counter is not staged.
                if result.is_err() || file.has_staged_writes() {
                    pages.recall_pages(file);
                }
                result?;
            }
            Ok(SQLITE_OK)
        })
    }

    fn truncate(&mut self, file_size: u64) -> c_int {
        if self.0.locking.get() == Locking::Exclusive {
            // SQLite no longer assumes the constant size.
            self.0.limit_reuse(Reuse::Never);
        }
        self.access_pages(ffi::SQLITE_IOERR_TRUNCATE, |pages, file| {
            pages.recall_pages(file);
            file.truncate(file_size).map(|()| SQLITE_OK)
        })
    }

    fn get_size(&mut self) -> u64 {
        let file = self.0.file.borrow();
        match self.0.locking.get() {
            Locking::Exclusive => CONSTANT_FILE_SIZE,
            Locking::Normal if file.is_bound() => file.peek_size(),
            Locking::Normal => 0,
        }
    }

    fn lock(&mut self, level: c_int) -> c_int {
        if let Some(journal) = self.0.journal.get().filter(|_| level == ffi::SQLITE_LOCK_RESERVED)
            && !*HAS_ASSERTIONS
        {
            // SAFETY: it is the journal of this file's pager.
            unsafe {
                match self.0.locking.get() {
                    Locking::Normal => open_journal(journal.as_ptr()),
                    Locking::Exclusive => in_place::open_journal(journal.as_ptr(), &self.0),
                }
            }
        }
        SQLITE_OK
    }

    fn unlock(&mut self, _level: c_int) {
        self.0.file.borrow_mut().end_transaction();
    }

    /// The library's COMMIT is admitted here, so that SQLite itself undoes a refused one.
    fn sync(&mut self, _has_super_journal: bool) -> c_int {
        let is_commit = self.0.phase.get() == Phase::Commit && self.0.failure.borrow().is_none();
        self.run_operation(ffi::SQLITE_IOERR_FSYNC, |pages, file| {
            if !is_commit || pages.admit(file)? {
                return Ok(SQLITE_OK);
            }
            if self.0.locking.get() == Locking::Exclusive && file.has_staged_writes() {
                // SQLite neither extends the file over pages that it has freed again, nor omits those
                // that a savepoint has undone.
                let header = file.read_header()?;
                file.truncate(SqliteHeader(&header).get_database_size())?;
            }
            if !file.admit()? {
                file.get_generation().check_backlog_policy()?;
            }
            Ok(SQLITE_OK)
        })
    }

    fn commit(&mut self) -> c_int {
        self.0.in_place.borrow_mut().confirm();
        self.0.file.borrow_mut().confirm();
        SQLITE_OK
    }

    fn may_lock_exclusively(&self) -> bool {
        self.0.phase.get() == Phase::Library
    }

    fn get_pragma_hook(&self, name: &[u8]) -> Option<Box<dyn FnOnce()>> {
        let hook = match (name, self.0.locking.get()) {
            (b"optimize", _) => mark_tables_as_queried,
            (b"locking_mode", Locking::Exclusive) if !self.may_lock_exclusively() => {
                hide_exclusive_lock
            }
            _ => return None,
        };
        let state = self.0.clone();
        Some(Box::new(move || hook(&state)))
    }

    unsafe fn control(&mut self, _operation: c_int, _argument: *mut c_void) -> c_int {
        ffi::SQLITE_NOTFOUND
    }

    fn handle_panic(&mut self) {
        self.0.handle_panic();
    }
}
