//! A remote database's file on a connection that a driver owns.
//!
//! The driver controls the hooks, the authorizer and the pragmas, so every rule is enforced here.
//! The locking mode is always NORMAL: each transaction then begins with a lock, which checks that
//! the generation is running, and ends with an unlock, which drops whatever it did not commit.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr::{NonNull, null, null_mut};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use pagegate::Error;
use pagegate::binding::{MainFile, SharedFile, SqliteHeader, decline_mode, finish_read};
use pagegate::rusqlite::ffi::{self, SQLITE_OK, sqlite3, sqlite3_file, sqlite3_vfs};

use crate::attached_file::{ConnectionHandle, observe_attached_files};
use crate::error::SqlError;
use crate::functions::register_functions;
use crate::generation::SharedGeneration;
use crate::initial_page::{HEADERS_SIZE, InitialPage};
use crate::journal_storage::JournalStorage;
use crate::overlap::{Overlap, can_suspend_statements, find_statement_journal};
use crate::process::run_blocking;
use crate::registry::{self, ClusterId};
use crate::target::Target;
use crate::ticket::{GenerationToken, Ticket};
use crate::transaction::{
    WriteTransaction, find_journal, has_running_keyword, has_running_write,
    has_several_running_statements, is_page_error_reported, is_serializing,
    is_writing_attached_database, needs_exclusive_lock,
};
use crate::{api, process};

/// A file control that stores the address of the [`ConnectionFile`] in its argument.
const FCNTL_GET_FILE: c_int = i32::from_be_bytes(*b"pggt");

/// The schema cookie in the database header.
pub const SCHEMA_COOKIE_RANGE: Range<usize> = 40..44;

/// The smallest page size. Only the first page has bytes before this offset.
const MIN_PAGE_SIZE: u64 = 512;

/// The oldest version known to fail `sqlite3_serialize` if a read fails.
const CHECKED_SERIALIZE_VERSION_NUMBER: c_int = 3_055_000;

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
    /// What SQLite reads from the binding until the open returns. The first real lock invalidates
    /// SQLite's cache.
    initial_page: Option<InitialPage>,
}

// SAFETY: the pointers belong to the connection, and are used only by the thread that holds it.
unsafe impl Send for ConnectionFile {}

pub struct Binding {
    pub cluster_id: ClusterId,
    pub generation: Arc<SharedGeneration>,
    file: SharedFile,
    /// See [`SharedGeneration::interrupt_lock_holders`].
    pub is_locked: Arc<AtomicBool>,
    /// From the RESERVED lock until the commit or the rollback.
    write_transaction: Option<WriteTransaction>,
    /// Whether the generation counts `write_transaction` as an open deferred commit.
    is_deferred_commit: bool,
    overlap: Overlap,
    /// Whether the transaction's journals report to the file. A change of the mode closes one.
    has_observed_journals: bool,
    journal_storage: JournalStorage,
    handle: ConnectionHandle,
    /// Set when a failure made SQLite roll back a transaction that the application may believe to
    /// be open, or when SQLite may ignore it. The connection then fails for good.
    failure: Option<SqlError>,
    /// Whether the connection has compiled the pragma that `sqlite3_serialize` runs.
    has_compiled_page_count: bool,
    /// The file from [`MIN_PAGE_SIZE`] on, during `sqlite3_serialize`. Before SQLite 3.55 that returns
    /// zeros for a page that it cannot read, but it does fail if its lock fails.
    serialized_bytes: Option<Vec<u8>>,
    /// The sequence number of the connection's latest commit.
    pub last_sequence: Option<u64>,
}

impl ConnectionFile {
    pub fn new(target: Result<Target, SqlError>) -> Self {
        Self { target, binding: None, connection: null(), busy_handler: None, initial_page: None }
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

    /// Connects the file to the process's generation of its database. Returns whether the open shows a
    /// placeholder schema.
    pub fn bind(&mut self) -> Result<bool, SqlError> {
        process::check_not_forked()?;
        let target = self.target.as_ref().map_err(SqlError::clone)?;
        let convert = |error| SqlError::from_error(&error, &target.name, ffi::SQLITE_CANTOPEN);
        let (cluster_id, generation) =
            run_blocking(|| registry::open_generation(target)).map_err(convert)?;
        let mut file = generation.database.open_file();
        let mut headers = [0; HEADERS_SIZE];
        run_blocking(|| file.read(0, &mut headers)).map_err(convert)?;
        // SAFETY: the pointer is set, and `drop` removes the connection before SQLite frees it.
        let is_locked = unsafe { generation.add_connection(*self.connection) };
        let has_placeholder = self.initial_page.insert(InitialPage::new(&headers)).has_placeholder;
        self.binding = Some(Binding {
            cluster_id,
            file,
            is_locked,
            generation,
            write_transaction: None,
            is_deferred_commit: false,
            overlap: Overlap::default(),
            has_observed_journals: false,
            journal_storage: JournalStorage::default(),
            // SAFETY: the pointer is set.
            handle: Arc::new(unsafe { *self.connection }.into()),
            failure: None,
            has_compiled_page_count: false,
            serialized_bytes: None,
            last_sequence: None,
        });
        Ok(has_placeholder)
    }

    pub fn finish_open(&mut self) {
        self.initial_page = None;
    }

    pub fn get_binding(&self) -> Option<&Binding> {
        self.binding.as_ref()
    }

    /// Records the result `code` of a lock of one of the connection's attached files.
    pub fn record_attached_lock(&mut self, code: c_int) {
        if let Some(binding) = &mut self.binding {
            // SAFETY: the pointer of a bound file is valid, and this thread holds the connection.
            let is_writing = || unsafe { is_writing_attached_database(*self.connection) };
            // That is the end of the file's write transaction, with which `main` cannot commit.
            if code == ffi::SQLITE_BUSY_SNAPSHOT && is_writing() {
                return;
            }
            if code & 0xff == ffi::SQLITE_BUSY && binding.is_deferred_commit {
                binding.generation.is_idle_begin.store(false, SeqCst);
            }
            // SAFETY: the pointer of a bound file is valid, and this thread holds the connection.
            unsafe { binding.overlap.record_attached_lock(code, *self.connection) };
        }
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
        let (generation, is_locked) = (token.map(|token| token.id), binding.file.is_locked());
        let wait_for_retry = || call_busy_handler(self.busy_handler);
        let id = binding.generation.issue_ticket(generation, is_locked, wait_for_retry)?;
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
            // SAFETY: the pointer of a bound file is valid until the file is closed.
            let connection = unsafe { *connection };
            let result = binding.failure.clone().map_or(Ok(()), Err).and_then(|()| {
                operation(binding, connection)
                    .map_err(|error| binding.record_error(&error, default_code, connection))
            });
            // After an I/O error, SQLite may keep its lock until the last cursor has closed.
            if result.as_ref().is_err_and(|error| error.code != ffi::SQLITE_BUSY) {
                binding.record_rollback(connection);
            }
            result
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

    /// Converts the `error` of an operation, and makes it permanent if SQLite may not report it.
    /// `connection` is the file's own, here and below.
    fn record_error(
        &mut self,
        error: &Error,
        default_code: c_int,
        connection: *mut sqlite3,
    ) -> SqlError {
        let name = self.generation.database.get_name();
        let sql_error = SqlError::from_error(error, name, default_code);
        if !matches!(default_code, ffi::SQLITE_IOERR_READ | ffi::SQLITE_IOERR_WRITE) {
            return sql_error;
        }
        // SAFETY: SQLite calls the file on the thread that holds the connection.
        unsafe {
            let is_commit = |it: &WriteTransaction| it.is_explicit_commit(connection);
            let is_explicit = api::get_autocommit(connection) == 0
                || self.write_transaction.as_ref().is_some_and(is_commit);
            // Like stock SQLite on a full disk, a connection continues after the size limit.
            let can_continue = !is_explicit || matches!(error, Error::FileTooLarge);
            let is_recoverable = can_continue && is_page_error_reported(connection);
            if !is_recoverable && !matches!(error, Error::Stopped(_)) {
                self.failure = Some(sql_error.clone());
            }
            // VACUUM runs beside no statement but its own, and reports each of their errors.
            if self.write_transaction.is_some()
                && has_several_running_statements(connection)
                && !has_running_keyword(connection, &["VACUUM"])
            {
                self.generation.record_discarded_result();
            }
        }
        sql_error
    }

    /// Stops the generation if the open transaction, which does not commit, may appear to succeed.
    fn record_rollback(&self, connection: *mut sqlite3) {
        // SAFETY: SQLite calls the file on the thread that holds the connection.
        let is_hidden =
            |transaction: &WriteTransaction| unsafe { transaction.can_hide_rollback(connection) };
        if self.write_transaction.as_ref().is_some_and(is_hidden) {
            self.generation.record_discarded_result();
        }
    }

    fn must_observe_journal(&self) -> bool {
        let transaction = self.write_transaction.as_ref();
        transaction.is_some_and(|it| it.is_provisional() || can_suspend_statements())
    }

    /// Records a read or a pragma of the main database.
    fn record_access(&mut self, connection: *mut sqlite3) {
        if self.write_transaction.is_some() {
            // SAFETY: SQLite calls the file on the thread that holds the connection.
            unsafe { self.overlap.record_access(observe_attached_files(&self.handle), connection) }
        }
    }

    /// A change of the mode closes the journal that a transaction observes. A build with
    /// `SQLITE_DEBUG` asserts that the journal of the mode `MEMORY` is its own.
    fn must_keep_journal_mode(&self, mode: &[u8]) -> bool {
        self.must_observe_journal()
            || api::has_compile_option(c"DEBUG")
                && b"memory".starts_with(&mode.to_ascii_lowercase())
    }

    fn is_serializing(&self, connection: *mut sqlite3) -> bool {
        // SAFETY: SQLite calls the file on the thread that holds the connection.
        self.has_compiled_page_count && unsafe { is_serializing(connection) }
    }

    /// Returns whether `sqlite3_serialize` would return zeros for a page whose read fails now.
    fn can_serialize_zeros(&self, connection: *mut sqlite3) -> bool {
        // SAFETY: the function has no precondition.
        self.is_serializing(connection)
            && unsafe { api::libversion_number() } < CHECKED_SERIALIZE_VERSION_NUMBER
    }

    fn lock(
        &mut self,
        level: c_int,
        busy_handler: Option<BusyHandler>,
        connection: *mut sqlite3,
    ) -> Result<c_int, Error> {
        self.generation.database.check_running()?;
        self.serialized_bytes = None;
        if !self.file.lock(level) {
            return Ok(ffi::SQLITE_BUSY);
        }
        self.is_locked.store(true, SeqCst);
        if level == ffi::SQLITE_LOCK_SHARED && self.is_serializing(connection) {
            let mut bytes = vec![0; self.file.get_size().saturating_sub(MIN_PAGE_SIZE) as usize];
            let result = run_blocking(|| self.file.read(MIN_PAGE_SIZE, &mut bytes));
            result.inspect_err(|_| self.unlock(ffi::SQLITE_LOCK_NONE))?;
            self.serialized_bytes = Some(bytes);
        }
        if level == ffi::SQLITE_LOCK_RESERVED && self.write_transaction.is_none() {
            // SAFETY: SQLite calls the file on the thread that holds the connection.
            let (has_unobserved_file, transaction, is_exclusive) = unsafe {
                // The second call finds only the files that cannot be observed.
                let has_unobserved_file =
                    observe_attached_files(&self.handle) && observe_attached_files(&self.handle);
                if can_suspend_statements() {
                    self.overlap.begin_transaction(connection);
                }
                (
                    has_unobserved_file,
                    WriteTransaction::begin(connection),
                    needs_exclusive_lock(connection),
                )
            };
            self.has_observed_journals = false;
            // Both locks are taken or neither.
            while is_exclusive && !self.file.lock(ffi::SQLITE_LOCK_EXCLUSIVE) {
                if !call_busy_handler(busy_handler) {
                    self.file.unlock(ffi::SQLITE_LOCK_SHARED);
                    return Ok(ffi::SQLITE_BUSY);
                }
            }
            if transaction.is_deferred_commit() {
                self.generation.is_provisional.store(transaction.is_provisional(), SeqCst);
                let is_idle_begin = transaction.is_provisional_begin() && !has_unobserved_file;
                self.generation.is_idle_begin.store(is_idle_begin, SeqCst);
                self.generation.begin_deferred_commit();
                self.is_deferred_commit = true;
                if let Err(error) = self.generation.database.check_running() {
                    self.end_deferred_commit();
                    self.file.unlock(ffi::SQLITE_LOCK_SHARED);
                    return Err(error);
                }
            }
            self.write_transaction = Some(transaction);
        }
        Ok(SQLITE_OK)
    }

    fn unlock(&mut self, level: c_int) {
        self.serialized_bytes = None;
        self.file.unlock(level);
        self.is_locked.store(self.file.is_locked(), SeqCst);
    }

    fn begin_journal(&mut self, connection: *mut sqlite3) -> Result<c_int, Error> {
        // SAFETY: SQLite calls the journal on the thread that holds the connection.
        self.has_observed_journals = unsafe { find_statement_journal(connection) }.is_some();
        let Some(transaction) = self.write_transaction.as_mut().filter(|it| it.is_provisional())
        else {
            return Ok(SQLITE_OK);
        };
        // SAFETY: SQLite calls the journal on the thread that holds the connection.
        let (is_deferred, is_autocommit) = unsafe {
            (transaction.begin_journal(connection), api::get_autocommit(connection) != 0)
        };
        // SQLite creates the first page as it takes the lock, which can then still outlive the step.
        let is_new_file = is_autocommit && self.file.get_size() == 0;
        if !is_deferred && !is_new_file {
            self.end_deferred_commit();
        }
        self.generation.is_provisional.store(false, SeqCst);
        // Either this check fails, or the successor's history counts the write.
        if is_deferred && self.generation.is_idle_begin.swap(false, SeqCst) {
            self.generation.database.check_running()?;
        }
        Ok(SQLITE_OK)
    }

    fn end_deferred_commit(&mut self) {
        if std::mem::take(&mut self.is_deferred_commit) {
            self.generation.end_deferred_commit();
        }
    }

    fn end_write_transaction(&mut self) {
        self.write_transaction = None;
        self.end_deferred_commit();
    }

    fn read(
        &mut self,
        offset: u64,
        buffer: &mut [u8],
        connection: *mut sqlite3,
    ) -> Result<c_int, Error> {
        let find_serialized = || {
            let start = offset.checked_sub(MIN_PAGE_SIZE)? as usize;
            self.serialized_bytes.as_ref()?.get(start..start + buffer.len())
        };
        if let Some(bytes) = find_serialized() {
            buffer.copy_from_slice(bytes);
            return Ok(SQLITE_OK);
        }
        loop {
            self.generation.database.check_running()?;
            match run_blocking(|| self.file.read(offset, buffer)) {
                // Each attempt has waited for `durability_timeout`.
                Err(Error::Unavailable(_)) if self.can_serialize_zeros(connection) => {}
                result => return Ok(finish_read(buffer, result?)),
            }
        }
    }

    /// Fails if SQLite may have undone a successful write of the transaction.
    fn check_complete(&mut self, connection: *mut sqlite3) -> Result<(), Error> {
        // SAFETY: SQLite calls the file on the thread that holds the connection.
        let is_undone = |it: &WriteTransaction| unsafe { it.may_have_undone_result(connection) };
        // SAFETY: as above.
        if !unsafe { self.overlap.can_commit(observe_attached_files(&self.handle), connection) } {
            Err(Error::Unsupported(
                "before SQLite 3.55, a transaction that continued after a write got SQLITE_BUSY \
                 from an attached file, that was partly rolled back after overlapping writes, or \
                 that wrote a virtual table and a temporary table beside a file attached with vfs=",
            ))
        } else if self.write_transaction.as_ref().is_some_and(is_undone) {
            Err(Error::Unsupported(
                "before SQLite 3.55, a BEGIN beside the cursor of an autocommit RETURNING write \
                 and another cursor",
            ))
        } else {
            Ok(())
        }
    }

    fn sync(
        &mut self,
        writes_other_database: bool,
        busy_handler: Option<BusyHandler>,
        connection: *mut sqlite3,
    ) -> Result<c_int, Error> {
        // A rollback syncs too. The file fails only a commit.
        let completeness = if can_suspend_statements() && !self.has_observed_journals {
            Err(Error::Unsupported(
                "before SQLite 3.55, a transaction whose journals the extension cannot observe, as \
                 after a change of journal_mode under its write lock",
            ))
        } else {
            self.check_complete(connection)
        };
        let is_refused = writes_other_database || completeness.is_err();
        let is_admitted =
            run_blocking(|| self.file.try_admit(is_refused)).map_err(|error| {
                match (error, completeness) {
                    (Error::Unsupported(_), Err(error)) | (error, _) => error,
                }
            })?;
        if !is_admitted && self.can_refuse_commit(connection)? {
            self.file.sync(writes_other_database, || call_busy_handler(busy_handler))?;
        }
        Ok(SQLITE_OK)
    }

    /// Returns whether `SQLITE_BUSY` is safe now. Any other commit waits for the backlog.
    fn can_refuse_commit(&mut self, connection: *mut sqlite3) -> Result<bool, Error> {
        let Some(transaction) = &self.write_transaction else { return Ok(false) };
        let header = run_blocking(|| self.file.read_header())?;
        // SAFETY: SQLite calls the file on the thread that holds the connection.
        unsafe {
            // A refusal of a returned result would stop the generation.
            if transaction.has_returned_result(connection) {
                return Ok(false);
            }
            // SQLite rolls back a refused write statement, but a refused COMMIT leaves the transaction
            // open. With `auto_vacuum` it may have shortened its image by now, which the file cannot
            // always see. A later write or `ROLLBACK TO` would then corrupt the database.
            if transaction.is_explicit_commit(connection) {
                return Ok(!SqliteHeader(&header).has_auto_vacuum());
            }
            // The retry of a backup would miss the source's later changes. A statement that got
            // `SQLITE_BUSY` and was not reset looks like the one that commits, but every backup
            // changes the schema cookie. VACUUM does too, and cannot be left in that state.
            let committed_header =
                run_blocking(|| self.generation.database.open_file().read_header())?;
            let is_same_schema =
                header[SCHEMA_COOKIE_RANGE] == committed_header[SCHEMA_COOKIE_RANGE];
            Ok(is_same_schema && has_running_write(connection)
                || has_running_keyword(connection, &["VACUUM"]))
        }
    }
}

impl MainFile for ConnectionFile {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> c_int {
        // SQLite reads the header without a lock as it opens the file, and again with one.
        if self.binding.is_none() && (offset, buffer.len()) == (0, 100) {
            return finish_read(buffer, 0);
        }
        if let Some(page) = self.initial_page.as_ref().map(InitialPage::build_bytes) {
            let bytes = page.get(offset as usize..).unwrap_or_default();
            let length = bytes.len().min(buffer.len());
            buffer[..length].copy_from_slice(&bytes[..length]);
            return finish_read(buffer, length);
        }
        self.run_operation(ffi::SQLITE_IOERR_READ, |binding, connection| {
            binding.read(offset, buffer, connection)
        })
    }

    /// An open cursor or transaction keeps its lock, so this is the only call of a statement whose
    /// pages are cached. A write transaction needs no check: its commit fails.
    fn check_page_access(&mut self) -> c_int {
        let Some(binding) = &mut self.binding else { return SQLITE_OK };
        // SAFETY: the pointer of a bound file is valid until the file is closed.
        binding.record_access(unsafe { *self.connection });
        if binding.generation.database.check_running().is_ok() {
            return SQLITE_OK;
        }
        self.run_operation(ffi::SQLITE_IOERR_READ, |binding, connection| {
            // SAFETY: SQLite calls the file on the thread that holds the connection.
            let is_explicit = unsafe { api::get_autocommit(connection) } == 0;
            let transaction = binding.write_transaction.as_ref();
            let is_writing = transaction.is_some_and(|it| is_explicit || !it.is_provisional());
            if !is_writing && !binding.can_serialize_zeros(connection) {
                binding.generation.database.check_running()?;
            }
            Ok(SQLITE_OK)
        })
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
        if let Some(page) = &self.initial_page {
            return SqliteHeader(&page.header).get_database_size();
        }
        // `immutable=1` skips the lock, and an attached URI must not appear to be empty. With this
        // size SQLite reads the first page, which fails.
        self.get_usable_binding().map_or(1, |binding| binding.file.get_size())
    }

    fn lock(&mut self, level: c_int) -> c_int {
        if self.initial_page.is_some() {
            return SQLITE_OK;
        }
        let busy_handler = self.busy_handler;
        self.run_operation(ffi::SQLITE_IOERR_LOCK, |binding, connection| {
            binding.lock(level, busy_handler, connection)
        })
    }

    fn unlock(&mut self, level: c_int) {
        let connection = self.connection;
        let Ok(binding) = self.get_usable_binding() else { return };
        // SAFETY: the pointer of a bound file is valid until the file is closed.
        binding.record_rollback(unsafe { *connection });
        binding.end_write_transaction();
        binding.unlock(level);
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
        let code = self.run_operation(ffi::SQLITE_IOERR_COMMIT_ATOMIC, |binding, connection| {
            // A transaction that has changed no page does not sync.
            binding.check_complete(connection)?;
            // The connection's lock excludes other commits. One without a change has no sequence.
            let previous_sequence = binding.generation.database.get_committed();
            run_blocking(|| binding.file.commit())?;
            if binding.generation.database.get_committed() > previous_sequence {
                binding.last_sequence = Some(previous_sequence + 1);
            }
            binding.end_write_transaction();
            Ok(SQLITE_OK)
        });
        // Only an I/O error makes SQLite drop its cache after the commit point.
        match code & 0xff {
            SQLITE_OK | ffi::SQLITE_IOERR => code,
            _ => ffi::SQLITE_IOERR_COMMIT_ATOMIC,
        }
    }

    fn check_pragma(&mut self, name: &[u8], value: Option<&mut [u8]>) -> c_int {
        let connection = self.connection;
        let Ok(binding) = self.get_usable_binding() else { return SQLITE_OK };
        // SAFETY: the pointer of a bound file is valid until the file is closed.
        binding.record_access(unsafe { *connection });
        match (name, value) {
            // Under a lock, this is the last call that can fail `sqlite3_serialize`.
            (b"page_count", _) => {
                binding.has_compiled_page_count = true;
                return binding.check_usable().err().map_or(SQLITE_OK, |error| error.code);
            }
            (b"journal_mode", Some(value)) if binding.must_keep_journal_mode(value) => {
                decline_mode(value)
            }
            // Any other size would disable `check_page_access`.
            (b"mmap_size", Some([])) => return ffi::SQLITE_MISMATCH,
            (b"mmap_size", Some(value)) if !matches!(value.first(), Some(b'1'..=b'9')) => {
                value.iter_mut().zip(b"1\0").for_each(|(byte, replacement)| *byte = *replacement);
            }
            (_, Some(value)) => binding.journal_storage.record_pragma(name, value),
            _ => {}
        }
        SQLITE_OK
    }

    /// SQLite expires the prepared statements only if a function is replaced. `case_sensitive_like`
    /// would do that to the built-in `like`, but does not replace the weak one.
    fn get_pragma_hook(&self, name: &[u8]) -> Option<Box<dyn FnOnce()>> {
        let connection = self.connection;
        // SAFETY: the pointer of a bound file is valid, and this thread holds the connection.
        let replace_functions = move || drop(unsafe { register_functions(*connection) });
        (self.binding.is_some() && name == b"case_sensitive_like")
            .then(|| Box::new(replace_functions) as _)
    }

    fn find_observed_journals(&self) -> [Option<NonNull<sqlite3_file>>; 2] {
        if !self.binding.as_ref().is_some_and(Binding::must_observe_journal) {
            return [None; 2];
        }
        // SAFETY: the pointer of a bound file is valid, and this thread holds the connection.
        unsafe {
            let connection = *self.connection;
            let find_second = || find_statement_journal(connection);
            [find_journal(connection), can_suspend_statements().then(find_second).flatten()]
        }
    }

    fn find_spill_vfs(&self) -> Option<NonNull<sqlite3_vfs>> {
        let binding = self.binding.as_ref()?;
        NonNull::new(crate::VFS.load(SeqCst)).filter(|_| !binding.journal_storage.is_in_memory())
    }

    fn record_page_change(&mut self, position: (usize, i64)) {
        if let Some(binding) = self.binding.as_mut().filter(|_| can_suspend_statements()) {
            // SAFETY: the pointer of a bound file is valid, and this thread holds the connection.
            unsafe {
                let has_unobserved_file = observe_attached_files(&binding.handle);
                binding.overlap.record_page_change(position, has_unobserved_file, *self.connection);
            }
        }
    }

    fn record_page_rollback(&mut self, position: (usize, i64)) {
        if let Some(binding) = self.binding.as_mut().filter(|_| can_suspend_statements()) {
            // SAFETY: the pointer of a bound file is valid, and this thread holds the connection.
            unsafe { binding.overlap.record_page_rollback(position, *self.connection) };
        }
    }

    fn begin_journal(&mut self) -> c_int {
        self.run_operation(ffi::SQLITE_IOERR_LOCK, |binding, connection| {
            binding.begin_journal(connection)
        })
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
        if let Some(binding) = &self.binding {
            binding.handle.store(null_mut(), SeqCst);
        }
        if process::is_forked() {
            std::mem::forget(self.binding.take());
        } else if let Some(binding) = &self.binding {
            // SAFETY: the pointer of a bound file is valid until the file is closed.
            binding.generation.remove_connection(unsafe { *self.connection });
        }
    }
}
