//! A remote database's file on a connection that a driver owns.
//!
//! The driver controls the hooks, the authorizer and the pragmas, so every rule is enforced here.
//! The locking mode is always NORMAL: each transaction then begins with a lock, which checks that
//! the generation is running, and ends with an unlock, which drops whatever it did not commit.

use std::ffi::{c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::Arc;

use pagegate::Error;
use pagegate::binding::{MainFile, SharedFile, SqliteHeader, finish_read};
use pagegate::rusqlite::ffi::{self, SQLITE_OK, sqlite3};

use crate::error::SqlError;
use crate::generation::SharedGeneration;
use crate::registry::{self, ClusterId};
use crate::target::Target;
use crate::ticket::{GenerationToken, Ticket};
use crate::transaction::{
    WriteTransaction, has_running_commit, has_running_write, is_writing_attached_database,
};
use crate::{api, process};

/// A file control that stores the address of the [`ConnectionFile`] in its argument.
const FCNTL_GET_FILE: c_int = i32::from_be_bytes(*b"pggt");

/// The argument of `SQLITE_FCNTL_BUSYHANDLER`. The function waits, and returns 0 to give up.
#[derive(Clone, Copy)]
#[repr(C)]
struct BusyHandler(unsafe extern "C" fn(*mut c_void) -> c_int, *mut c_void);

/// Waits, and returns whether to try again.
fn call_busy_handler(handler: Option<BusyHandler>) -> bool {
    // SAFETY: the handler stays valid while the file is open, and is meant for the VFS to call.
    handler.is_some_and(|BusyHandler(function, argument)| unsafe { function(argument) != 0 })
}

pub struct ConnectionFile {
    target: Result<Target, SqlError>,
    binding: Option<Binding>,
    /// The argument of `SQLITE_FCNTL_PDB`. It is set before the file is bound.
    connection: *const *mut sqlite3,
    busy_handler: Option<BusyHandler>,
}

// SAFETY: the pointers belong to the connection, and are used only by the thread that holds it.
unsafe impl Send for ConnectionFile {}

pub struct Binding {
    pub cluster_id: ClusterId,
    pub generation: Arc<SharedGeneration>,
    file: SharedFile,
    /// From the RESERVED lock until the commit or the rollback.
    write_transaction: Option<WriteTransaction>,
    /// Set when a failure made SQLite roll back a transaction that the application may believe to
    /// be open. Its next statement must not commit alone, so the connection fails for good.
    failure: Option<SqlError>,
    /// The sequence number of the connection's latest commit.
    pub last_sequence: Option<u64>,
}

impl ConnectionFile {
    pub fn new(target: Result<Target, SqlError>) -> Self {
        Self { target, binding: None, connection: null(), busy_handler: None }
    }

    /// Returns the file of the main database of `connection`, if it is remote.
    ///
    /// # Safety
    /// This thread holds `connection`, and runs no statement on it while the result is in use.
    pub unsafe fn find_main_file<'a>(connection: *mut sqlite3) -> Option<&'a mut Self> {
        let mut file: *mut Self = null_mut();
        // SAFETY: the caller's contract. Another VFS does not know the operation.
        unsafe {
            api::file_control(connection, null(), FCNTL_GET_FILE, (&raw mut file).cast());
            file.as_mut()
        }
    }

    /// Connects the file to the process's generation of its database.
    pub fn bind(&mut self) -> Result<(), SqlError> {
        process::check_not_forked()?;
        let target = self.target.as_ref().map_err(SqlError::clone)?;
        let (cluster_id, generation) = registry::open_generation(target)
            .map_err(|error| SqlError::from_error(&error, &target.name, ffi::SQLITE_CANTOPEN))?;
        self.binding = Some(Binding {
            cluster_id,
            file: generation.database.open_file(),
            generation,
            write_transaction: None,
            failure: None,
            last_sequence: None,
        });
        Ok(())
    }

    pub fn get_binding(&self) -> Option<&Binding> {
        self.binding.as_ref()
    }

    /// Implements `pagegate_ticket`.
    pub fn issue_ticket(&self, token: Option<GenerationToken>) -> Result<Ticket, SqlError> {
        let binding = self.binding.as_ref().expect("the open of an unbound file fails");
        binding.check_usable()?;
        // SAFETY: the pointer of a bound file is valid, and this thread holds the connection.
        let has_written =
            |transaction: &WriteTransaction| unsafe { transaction.has_written(*self.connection) };
        if binding.write_transaction.as_ref().is_some_and(has_written) {
            let message = "no ticket covers the uncommitted writes of an open write transaction; \
                           commit it, or close the cursor of its RETURNING statement";
            return Err(SqlError::new(ffi::SQLITE_ERROR, message));
        }
        // The other connection's commit needs this one's lock, so a wait under it would deadlock.
        let wait_for_retry = || !binding.file.is_locked() && call_busy_handler(self.busy_handler);
        let id = binding.generation.issue_ticket(token.map(|token| token.id), wait_for_retry)?;
        Ok(Ticket::new(id, token.map_or(binding.last_sequence, |token| token.first_sequence)))
    }

    fn get_usable_binding(&mut self) -> Result<&mut Binding, SqlError> {
        process::check_not_forked()?;
        self.binding.as_mut().ok_or_else(|| {
            SqlError::new(ffi::SQLITE_CANTOPEN, "a pagegate database cannot be attached")
        })
    }

    /// Runs `operation` and converts its error to a result code, by default `default_code`.
    fn run_operation(
        &mut self,
        default_code: c_int,
        operation: impl FnOnce(&mut Binding, *mut sqlite3) -> Result<c_int, Error>,
    ) -> c_int {
        let connection = self.connection;
        let result = self.get_usable_binding().and_then(|binding| {
            binding.failure.clone().map_or(Ok(()), Err)?;
            // SAFETY: the pointer of a bound file is valid until the file is closed.
            let connection = unsafe { *connection };
            operation(binding, connection).map_err(|error| {
                let sql_error = SqlError::from_error(
                    &error,
                    binding.generation.database.get_name(),
                    default_code,
                );
                // SAFETY: the connection is open.
                let is_explicit = unsafe { api::get_autocommit(connection) } == 0;
                let is_page_access =
                    matches!(default_code, ffi::SQLITE_IOERR_READ | ffi::SQLITE_IOERR_WRITE);
                if is_explicit && is_page_access && !matches!(error, Error::Stopped(_)) {
                    binding.failure = Some(sql_error.clone());
                }
                sql_error
            })
        });
        result.unwrap_or_else(|error| {
            api::log_error(&error);
            error.code
        })
    }
}

impl Binding {
    /// Returns the error that every statement of the connection gets, if there is one.
    pub fn check_usable(&self) -> Result<(), SqlError> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let database = &self.generation.database;
        let convert = |error| SqlError::from_error(&error, database.get_name(), ffi::SQLITE_ERROR);
        database.check_running().map_err(convert)
    }

    /// `connection` is the file's own, here and below.
    fn lock(
        &mut self,
        level: c_int,
        busy_handler: Option<BusyHandler>,
        connection: *mut sqlite3,
    ) -> Result<c_int, Error> {
        self.generation.database.check_running()?;
        if !self.file.lock(level) {
            return Ok(ffi::SQLITE_BUSY);
        }
        if level == ffi::SQLITE_LOCK_RESERVED && self.write_transaction.is_none() {
            // SAFETY: SQLite calls the file on the thread that holds the connection.
            let transaction = unsafe { WriteTransaction::begin(connection) };
            // Both locks are taken or neither. Under an open cursor SQLite would keep the first
            // after the second has failed, and its next write would then begin without any call.
            while transaction.is_exclusive && !self.file.lock(ffi::SQLITE_LOCK_EXCLUSIVE) {
                if !call_busy_handler(busy_handler) {
                    self.file.unlock(ffi::SQLITE_LOCK_SHARED);
                    return Ok(ffi::SQLITE_BUSY);
                }
            }
            if self.write_transaction.insert(transaction).is_deferred_commit() {
                self.generation.begin_deferred_commit();
                if let Err(error) = self.generation.database.check_running() {
                    self.end_write_transaction(false);
                    return Err(error);
                }
            }
        }
        Ok(SQLITE_OK)
    }

    /// Returns whether the caller may hold a result of the open transaction, and would not see an
    /// error of its commit.
    fn has_returned_result(&self, connection: *mut sqlite3) -> bool {
        // SAFETY: SQLite calls the file on the thread that holds the connection.
        let check =
            |transaction: &WriteTransaction| unsafe { transaction.has_returned_result(connection) };
        self.write_transaction.as_ref().is_some_and(check)
    }

    fn end_write_transaction(&mut self, is_result_discarded: bool) {
        if self.write_transaction.take().is_some_and(|transaction| transaction.is_deferred_commit())
        {
            self.generation.end_deferred_commit(is_result_discarded);
        }
    }

    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<c_int, Error> {
        self.generation.database.check_running()?;
        let length = self.file.read(offset, buffer)?;
        Ok(finish_read(buffer, length))
    }

    fn sync(
        &mut self,
        writes_other_database: bool,
        busy_handler: Option<BusyHandler>,
        connection: *mut sqlite3,
    ) -> Result<c_int, Error> {
        if !self.file.try_admit(writes_other_database)? && self.can_refuse_commit(connection)? {
            self.file.sync(writes_other_database, || call_busy_handler(busy_handler))?;
        }
        Ok(SQLITE_OK)
    }

    /// Returns whether `SQLITE_BUSY` is safe now. Any other commit waits for the backlog.
    fn can_refuse_commit(&mut self, connection: *mut sqlite3) -> Result<bool, Error> {
        // A refusal of a returned result would stop the generation.
        if self.has_returned_result(connection) {
            return Ok(false);
        }
        // SQLite rolls back a refused write statement, but a refused COMMIT leaves the transaction
        // open. With `auto_vacuum` it may have shortened its image by now, which the file cannot
        // always see. A later write or `ROLLBACK TO` would then corrupt the database.
        // A backup is neither statement. Its retry would miss the source's later changes.
        // SAFETY: SQLite calls the file on the thread that holds the connection.
        let (is_write, is_commit) =
            unsafe { (has_running_write(connection), has_running_commit(connection)) };
        Ok(is_write || is_commit && !SqliteHeader(&self.file.read_header()?).has_auto_vacuum())
    }
}

impl MainFile for ConnectionFile {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> c_int {
        // SQLite reads the header without a lock as it opens the file, and again with one.
        if self.binding.is_none() && (offset, buffer.len()) == (0, 100) {
            return finish_read(buffer, 0);
        }
        self.run_operation(ffi::SQLITE_IOERR_READ, |binding, _| binding.read(offset, buffer))
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_WRITE, |binding, _| {
            binding.file.write(offset, bytes).map(|()| SQLITE_OK)
        })
    }

    fn truncate(&mut self, file_size: u64) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_TRUNCATE, |binding, _| {
            binding.file.truncate(file_size).map(|()| SQLITE_OK)
        })
    }

    fn get_size(&mut self) -> u64 {
        // `immutable=1` skips the lock, and an attached URI must not appear to be empty. With this
        // size SQLite reads the first page, which fails.
        self.get_usable_binding().map_or(1, |binding| binding.file.get_size())
    }

    fn lock(&mut self, level: c_int) -> c_int {
        let busy_handler = self.busy_handler;
        self.run_operation(ffi::SQLITE_IOERR_LOCK, |binding, connection| {
            binding.lock(level, busy_handler, connection)
        })
    }

    fn unlock(&mut self, level: c_int) {
        let connection = self.connection;
        let Ok(binding) = self.get_usable_binding() else { return };
        // SAFETY: the pointer of a bound file is valid until the file is closed.
        binding.end_write_transaction(binding.has_returned_result(unsafe { *connection }));
        binding.file.unlock(level);
    }

    fn sync(&mut self, has_super_journal: bool) -> c_int {
        let busy_handler = self.busy_handler;
        self.run_operation(ffi::SQLITE_IOERR_FSYNC, |binding, connection| {
            // SAFETY: the connection is open, and this thread holds it.
            let writes_attached = unsafe { is_writing_attached_database(connection) };
            binding.sync(has_super_journal || writes_attached, busy_handler, connection)
        })
    }

    fn commit(&mut self) -> c_int {
        let code = self.run_operation(ffi::SQLITE_IOERR_COMMIT_ATOMIC, |binding, _| {
            // The connection's lock excludes other commits. One without a change has no sequence.
            let previous_sequence = binding.generation.database.get_committed();
            binding.file.commit()?;
            if binding.generation.database.get_committed() > previous_sequence {
                binding.last_sequence = Some(previous_sequence + 1);
            }
            binding.end_write_transaction(false);
            Ok(SQLITE_OK)
        });
        // Only an I/O error makes SQLite drop its cache after the commit point.
        match code & 0xff {
            SQLITE_OK | ffi::SQLITE_IOERR => code,
            _ => ffi::SQLITE_IOERR_COMMIT_ATOMIC,
        }
    }

    unsafe fn control(&mut self, operation: c_int, argument: *mut c_void) -> c_int {
        // SAFETY: the caller's contract.
        unsafe {
            match operation {
                FCNTL_GET_FILE => *argument.cast::<*mut Self>() = self,
                ffi::SQLITE_FCNTL_PDB => self.connection = argument.cast(),
                ffi::SQLITE_FCNTL_BUSYHANDLER => self.busy_handler = Some(*argument.cast()),
                _ => {}
            }
        }
        ffi::SQLITE_NOTFOUND
    }

    fn handle_panic(&mut self) {
        if let Ok(binding) = self.get_usable_binding() {
            binding.generation.database.abort();
        }
    }
}

impl Drop for ConnectionFile {
    fn drop(&mut self) {
        if process::is_forked() {
            std::mem::forget(self.binding.take());
        }
    }
}
