//! A remote database's file on a connection that a driver owns.
//!
//! The driver controls the hooks, the authorizer and the pragmas, so every rule is enforced here.
//! The locking mode is always NORMAL: each transaction then begins with a lock, which checks that
//! the generation is running, and ends with an unlock, which drops whatever it did not commit.

use std::ffi::{c_int, c_void};
use std::ptr::{null, null_mut};

use pagegate::Error;
use pagegate::binding::{MainFile, SharedFile, SqliteHeader, finish_read};
use pagegate::rusqlite::ffi::{self, SQLITE_OK, sqlite3};

use crate::error::SqlError;
use crate::generation::OpenGeneration;
use crate::handle::{BusyHandler, ConnectionHandle};
use crate::process::run_blocking;
use crate::registry::{self, ClusterId, Successor};
use crate::target::Target;
use crate::token::{ReadGuard, TokenFormatter};
use crate::transaction::Transaction;
use crate::{api, process};

/// A file control that stores the address of the [`ConnectionFile`] in its argument.
const FCNTL_GET_FILE: c_int = i32::from_be_bytes(*b"pggt");

pub struct ConnectionFile {
    state: FileState,
    busy_handler: Option<BusyHandler>,
}

// SAFETY: the pointers belong to the connection, and are used only by the thread that holds it.
unsafe impl Send for ConnectionFile {}

#[expect(clippy::large_enum_variant, reason = "a file is boxed, and is nearly always open")]
enum FileState {
    /// It refuses every lock. An attached file stays in this state.
    Unbound(Result<Target, SqlError>),
    /// SQLite is reading this header without a lock, as it does when it opens a local file. The
    /// first real lock invalidates its cache.
    ReadingHeader([u8; SqliteHeader::SIZE]),
    Open(Binding),
}

pub struct Binding {
    pub authority_id: ClusterId,
    pub generation: OpenGeneration,
    pub transaction: Transaction,
    pub read_guard: ReadGuard,
    pub token_formatter: TokenFormatter,
    /// Set while `generation` is a read-only copy.
    successor: Option<Successor>,
    file: SharedFile,
    connection: ConnectionHandle,
}

impl ConnectionFile {
    pub fn new(target: Result<Target, SqlError>) -> Self {
        Self { state: FileState::Unbound(target), busy_handler: None }
    }

    /// Returns the file of the main database of `connection`, if it is remote.
    ///
    /// # Safety
    /// No statement runs on `connection`, and no other result is used, while the result is in use.
    pub unsafe fn find_main_file<'a>(connection: ConnectionHandle) -> Option<&'a mut Self> {
        let (connection, mut file): (*mut sqlite3, *mut Self) = (connection.as_ptr(), null_mut());
        // SAFETY: the caller's contract. Another VFS does not know the operation.
        unsafe {
            api::file_control(connection, null(), FCNTL_GET_FILE, (&raw mut file).cast());
            file.as_mut()
        }
    }

    /// Finds or starts the process's generation of the database, and shows its header to SQLite until
    /// [`Self::finish_open`].
    pub fn start_open(&mut self, connection: ConnectionHandle) -> Result<Binding, SqlError> {
        process::check_not_forked()?;
        let FileState::Unbound(target) = &self.state else { panic!("a file is opened twice") };
        let target = target.as_ref().map_err(SqlError::clone)?;
        let convert = |error| SqlError::from_error(&error, &target.name, ffi::SQLITE_CANTOPEN);
        let (authority_id, (generation, successor)) =
            run_blocking(|| registry::open_generation(target)).map_err(convert)?;
        let mut file = generation.database.open_file();
        let header = run_blocking(|| file.read_header()).map_err(convert)?;
        self.state = FileState::ReadingHeader(header);
        let token_formatter = TokenFormatter::new(generation.database.get_last_ticket());
        let (transaction, read_guard) = (Transaction::Idle, ReadGuard::default());
        Ok(Binding {
            authority_id,
            generation,
            transaction,
            read_guard,
            token_formatter,
            successor,
            file,
            connection,
        })
    }

    pub fn finish_open(&mut self, binding: Binding) {
        self.state = FileState::Open(binding);
    }

    pub fn get_binding(&mut self) -> Result<&mut Binding, SqlError> {
        process::check_not_forked()?;
        match &mut self.state {
            FileState::Open(binding) => Ok(binding),
            _ => Err(SqlError::new(ffi::SQLITE_CANTOPEN, "a pagegate database cannot be attached")),
        }
    }

    /// Runs `operation` and converts its error to a result code, by default `default_code`.
    #[inline]
    fn run_operation(
        &mut self,
        default_code: c_int,
        operation: impl FnOnce(&mut Binding) -> Result<c_int, Error>,
    ) -> c_int {
        let result = self.get_binding().and_then(|binding| {
            operation(binding).map_err(|error| {
                // As on a full disk, SQLite can undo only the statement that exceeds the size limit.
                if !matches!(error, Error::FileTooLarge | Error::Refused) {
                    binding.transaction.record_failure();
                }
                SqlError::from_error(&error, binding.generation.database.get_name(), default_code)
            })
        });
        result.unwrap_or_else(|error| {
            api::log_error(&error);
            error.code
        })
    }
}

impl Binding {
    pub fn is_locked(&self) -> bool {
        self.file.is_locked()
    }

    /// Returns the generation that this process has started since it opened this read-only copy.
    pub fn find_successor(&self) -> Option<&OpenGeneration> {
        self.successor.as_ref()?.get_generation()
    }

    /// Replaces a read-only copy with its successor, so that it never lags this process's commits.
    fn join_successor(&mut self) -> Result<(), Error> {
        let Some(successor) = self.find_successor().cloned() else { return Ok(()) };
        self.successor = None;
        let ticket = successor.database.get_last_ticket();
        if ticket.timeline != self.generation.database.get_last_ticket().timeline {
            // SQLite would keep the schema of the deleted or replaced database.
            return run_blocking(|| self.generation.database.close());
        }
        self.file = successor.database.open_file();
        (self.generation, self.token_formatter) = (successor, TokenFormatter::new(ticket));
        Ok(())
    }

    fn lock(&mut self, level: c_int, busy_handler: Option<BusyHandler>) -> Result<c_int, Error> {
        let convert = |is_acquired| if is_acquired { SQLITE_OK } else { ffi::SQLITE_BUSY };
        if !self.is_locked() {
            self.join_successor()?;
        }
        if level != ffi::SQLITE_LOCK_RESERVED {
            return self.file.lock(level).map(convert);
        }
        let is_explicit = self.connection.has_explicit_transaction();
        let result =
            self.file.lock_for_write(|| busy_handler.is_some_and(|it| it.wait_for_retry()));
        match result {
            Ok(true) => self.transaction.record_write_lock(is_explicit),
            _ => {
                self.transaction.record_refusal(is_explicit, self.connection.has_read_transaction())
            }
        }
        result.map(convert)
    }
}

impl MainFile for ConnectionFile {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> c_int {
        match (&self.state, offset, buffer.len()) {
            // SQLite reads the header before the file can be bound.
            (FileState::Unbound(_), 0, SqliteHeader::SIZE) => finish_read(buffer, 0),
            (FileState::ReadingHeader(header), ..) => {
                let bytes = header.get(offset as usize..).unwrap_or_default();
                let length = bytes.len().min(buffer.len());
                buffer[..length].copy_from_slice(&bytes[..length]);
                finish_read(buffer, length)
            }
            _ => self.run_operation(ffi::SQLITE_IOERR_READ, |binding| {
                let length = run_blocking(|| binding.file.read(offset, buffer))?;
                Ok(finish_read(buffer, length))
            }),
        }
    }

    /// An open cursor or transaction keeps its lock, so this is the only call of a statement whose
    /// pages are cached.
    fn check_page_access(&mut self) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_READ, |binding| {
            binding.generation.database.check_running().map(|()| SQLITE_OK)
        })
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_WRITE, |binding| {
            binding.file.write(offset, bytes).map(|()| SQLITE_OK)
        })
    }

    fn truncate(&mut self, file_size: u64) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_TRUNCATE, |binding| {
            binding.file.truncate(file_size).map(|()| SQLITE_OK)
        })
    }

    fn get_size(&mut self) -> u64 {
        if let FileState::ReadingHeader(header) = &self.state {
            return SqliteHeader(header).get_database_size();
        }
        // `immutable=1` skips the lock, and an attached URI must not appear to be empty. With this
        // size SQLite reads the first page, which fails.
        self.get_binding().map_or(1, |binding| binding.file.get_size())
    }

    fn lock(&mut self, level: c_int) -> c_int {
        if let FileState::ReadingHeader(_) = self.state {
            return SQLITE_OK;
        }
        let busy_handler = self.busy_handler;
        self.run_operation(ffi::SQLITE_IOERR_LOCK, |binding| binding.lock(level, busy_handler))
    }

    fn unlock(&mut self, level: c_int) {
        let Ok(Binding { file, transaction, read_guard, connection, .. }) = self.get_binding()
        else {
            return;
        };
        file.unlock(level);
        // A rollback unlocks before it ends the write transaction.
        if transaction.is_writing() && file.is_locked() && connection.has_read_transaction() {
            transaction.cancel_write_lock(connection.has_explicit_transaction());
        }
        transaction.record_write_end(read_guard);
        transaction.record_unlock(file.is_locked());
    }

    fn sync(&mut self, has_super_journal: bool) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_FSYNC, |binding| {
            let writes_other_database =
                has_super_journal || binding.connection.is_writing_attached_database();
            run_blocking(|| binding.file.check_commit(writes_other_database)).map(|()| SQLITE_OK)
        })
    }

    fn commit(&mut self) -> c_int {
        let code = self.run_operation(ffi::SQLITE_IOERR_COMMIT_ATOMIC, |binding| {
            let has_changes = run_blocking(|| binding.file.commit())?;
            binding.transaction.record_write_end(&mut binding.read_guard);
            binding.transaction.record_commit(has_changes);
            Ok(SQLITE_OK)
        });
        // Only an I/O error makes SQLite drop its cache after the commit point.
        match code & 0xff {
            SQLITE_OK | ffi::SQLITE_IOERR => code,
            _ => ffi::SQLITE_IOERR_COMMIT_ATOMIC,
        }
    }

    /// A size of 0 would disable [`Self::check_page_access`].
    fn check_pragma(&mut self, name: &[u8], value: Option<&mut [u8]>) -> c_int {
        match (name, value) {
            (b"mmap_size", Some([])) => return ffi::SQLITE_MISMATCH,
            (b"mmap_size", Some(value)) if !matches!(value.first(), Some(b'1'..=b'9')) => {
                value.iter_mut().zip(b"1\0").for_each(|(byte, replacement)| *byte = *replacement);
            }
            _ => {}
        }
        SQLITE_OK
    }

    unsafe fn control(&mut self, operation: c_int, argument: *mut c_void) -> c_int {
        // SAFETY: the caller's contract.
        unsafe {
            match operation {
                FCNTL_GET_FILE => *argument.cast::<*mut Self>() = self,
                ffi::SQLITE_FCNTL_BUSYHANDLER => self.busy_handler = Some(*argument.cast()),
                _ => {}
            }
        }
        ffi::SQLITE_NOTFOUND
    }

    fn handle_panic(&mut self) {
        if let Ok(binding) = self.get_binding() {
            binding.generation.database.abort();
        }
    }
}

impl Drop for ConnectionFile {
    fn drop(&mut self) {
        if process::is_forked() {
            let header = [0; SqliteHeader::SIZE];
            std::mem::forget(std::mem::replace(&mut self.state, FileState::ReadingHeader(header)));
        }
    }
}
