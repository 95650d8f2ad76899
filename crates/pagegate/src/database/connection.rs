//! The SQLite connection of a [`Database`](crate::Database), and one run of a closure on it.

use std::ffi::{c_int, c_void};
use std::mem::ManuallyDrop;
use std::ptr::NonNull;
use std::sync::Arc;

use pagegate_protocol::cpu_cache::AddressRange;
use parking_lot::Mutex;
use rusqlite::config::DbConfig;
use rusqlite::{
    Connection, DropBehavior, OpenFlags, Statement, Transaction, TransactionState, ffi,
};

use super::hooks::Hooks;
use super::pool::disable_change_counts;
use super::retry::Retry;
use crate::Error;
use crate::vfs::{self, DatabaseFile, Failure};
use pagegate_host::LocalGeneration as Session;

const OWN_STATEMENT_CACHE_CAPACITY: usize = 64;
const POOLED_STATEMENT_CACHE_CAPACITY: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ConnectionKind {
    /// The connection of one database.
    Own,
    /// A connection that serves another database in each call.
    Pooled,
}

pub(super) struct SqlConnection {
    handles: ManuallyDrop<TransactionHandles>,
    /// From `Box::leak`.
    connection: NonNull<Connection>,
    pub hooks: Arc<Hooks>,
}

/// These borrow the connection. Creating a `Transaction` parses BEGIN, so one serves every call.
struct TransactionHandles {
    transaction: Transaction<'static>,
    begin: Statement<'static>,
    commit: Statement<'static>,
}

// SAFETY: `Connection` is `Send`, and everything that borrows it moves with it.
unsafe impl Send for SqlConnection {}

impl SqlConnection {
    pub fn open(
        session: &Arc<Session>,
        kind: ConnectionKind,
        retry: &mut Retry<'_>,
    ) -> Result<Self, Failure> {
        let mut file = DatabaseFile::new(session.clone());
        file.is_pooled = kind == ConnectionKind::Pooled;
        retry.configure_file(&mut file);
        let file = Arc::new(Mutex::new(file));
        let result = Self::open_file(file.clone(), kind, session.get_config().sqlite_cache_kib);
        let mut file = file.lock();
        file.release_reservation();
        let failure = file.failure.take();
        drop(file);
        let connection = failure.map_or_else(|| Ok(result?), Err)?;
        if kind == ConnectionKind::Pooled {
            disable_change_counts(&connection)?;
        }
        Ok(connection)
    }

    fn open_file(
        file: Arc<Mutex<DatabaseFile>>,
        kind: ConnectionKind,
        cache_kib: usize,
    ) -> rusqlite::Result<Self> {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE
            | OpenFlags::SQLITE_OPEN_CREATE
            | OpenFlags::SQLITE_OPEN_NO_MUTEX
            | OpenFlags::SQLITE_OPEN_PRIVATE_CACHE;
        let connection = vfs::open_with(file.clone(), |vfs_name| {
            Connection::open_with_flags_and_vfs("main", flags, vfs_name)
        })?;
        crate::math_functions::register_math_functions(&connection)?;
        let (locking_mode, statement_count) = match kind {
            ConnectionKind::Own => {
                disable_lookaside(&connection);
                ("EXCLUSIVE", OWN_STATEMENT_CACHE_CAPACITY)
            }
            // SQLite reads the file's size again only when it takes a new lock.
            ConnectionKind::Pooled => ("NORMAL", POOLED_STATEMENT_CACHE_CAPACITY),
        };
        connection.set_prepared_statement_cache_capacity(statement_count);
        connection.execute_batch(&format!(
            "PRAGMA main.locking_mode = {locking_mode}; PRAGMA main.journal_mode = MEMORY;
             PRAGMA main.synchronous = OFF; PRAGMA main.cache_size = -{cache_kib};"
        ))?;
        // SAFETY: `hooks` is dropped after the connection, here and in `drop`.
        let hooks = unsafe { Hooks::install(connection.handle(), file, kind) };
        let connection = NonNull::from(Box::leak(Box::new(connection)));
        // SAFETY: the handles are dropped before the connection, and never leave this type with
        // their `'static` lifetime.
        match TransactionHandles::new(unsafe { connection.as_ref() }) {
            Ok(handles) => Ok(Self { handles: ManuallyDrop::new(handles), connection, hooks }),
            Err(error) => {
                // SAFETY: the pointer came from a `Box`, and nothing borrows it any longer.
                drop(unsafe { Box::from_raw(connection.as_ptr()) });
                Err(error)
            }
        }
    }

    /// Returns the memory that every call uses. The sizes of SQLite's structures are estimates.
    pub fn list_working_set(&self) -> [AddressRange; 5] {
        const HANDLE_BYTES: usize = 768;
        // SQLite allocates the pager and its page cache before the file, and the journal after it.
        const PAGER_BYTES: usize = 448;
        const FILE_BYTES: usize = 384;
        let mut file = std::ptr::null_mut::<ffi::sqlite3_file>();
        // SAFETY: the connection is open, and this operation stores one pointer in its argument.
        let handle = unsafe {
            let handle = self.get_connection().handle();
            let operation = ffi::SQLITE_FCNTL_FILE_POINTER;
            ffi::sqlite3_file_control(handle, std::ptr::null(), operation, (&raw mut file).cast());
            handle
        };
        [
            AddressRange::from_value(self.get_connection()),
            AddressRange { start: handle.addr(), length: HANDLE_BYTES },
            AddressRange::from_value(&*self.hooks),
            AddressRange::from_value(&*self.hooks.file),
            AddressRange { start: file.addr(), length: FILE_BYTES }.extend(PAGER_BYTES, 0),
        ]
    }

    pub fn get_connection(&self) -> &Connection {
        &self.handles.transaction
    }

    pub fn is_in_write_transaction(&self) -> bool {
        let state = self.get_connection().transaction_state(None::<&str>);
        !matches!(state, Ok(TransactionState::None | TransactionState::Read))
    }

    /// Runs `closure` between BEGIN and COMMIT. The caller rolls back whatever is left open.
    pub fn run_transaction<T, E: From<rusqlite::Error>>(
        &mut self,
        closure: impl FnOnce(&Transaction<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        self.hooks.is_aborted.set(false);
        self.handles.begin.raw_execute()?;
        self.hooks.is_managed.set(true);
        let value = closure(&self.handles.transaction)?;
        self.hooks.is_managed.set(false);
        if self.hooks.is_aborted.get() || self.get_connection().is_autocommit() {
            return Err(build_abort_error(
                "the transaction was rolled back before the closure returned",
            ));
        }
        self.handles.commit.raw_execute()?;
        Ok(value)
    }

    /// Runs `closure` in autocommit mode. The caller rolls back whatever is left open.
    pub fn run_statements<T, E: From<rusqlite::Error>>(
        &mut self,
        closure: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        let value = closure(self.get_connection())?;
        if !self.get_connection().is_autocommit() {
            return Err(build_abort_error(
                "the closure left a transaction open; it was rolled back",
            ));
        }
        Ok(value)
    }

    /// Ends a call: rolls back any open transaction, unless `keeps_transaction` and the VFS
    /// reported no failure. Returns that failure, and whether the call committed something.
    pub fn finish_call(&self, keeps_transaction: bool) -> (Option<Failure>, bool) {
        self.hooks.is_managed.set(false);
        let mut file = self.hooks.file.lock();
        let (failure, has_committed) =
            (file.failure.take(), std::mem::take(&mut file.has_committed));
        file.release_reservation();
        drop(file);
        if !self.get_connection().is_autocommit() && (failure.is_some() || !keeps_transaction) {
            // ROLLBACK fails only when memory is exhausted; the next call then finds the transaction open.
            let _ = self.get_connection().execute_batch("ROLLBACK");
            self.hooks.file.lock().failure = None;
        }
        if self.hooks.kind == ConnectionKind::Own
            && matches!(
                failure,
                Some(Failure::AbsentPage(_) | Failure::Error(Error::Unavailable(_)))
            )
        {
            // This too fails only when memory is exhausted.
            let _ = self.reset_schema();
        }
        (failure, has_committed)
    }

    /// Drops the parsed schema. If a read fails while a virtual table connects, SQLite rolls the
    /// transaction back but keeps its schema changes in memory.
    pub fn reset_schema(&self) -> rusqlite::Result<()> {
        let (connection, option) =
            (self.get_connection(), DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA);
        let is_writable = connection.db_config(option)?;
        connection.execute_batch("PRAGMA writable_schema = RESET")?;
        connection.set_db_config(option, is_writable).map(drop)
    }
}

impl TransactionHandles {
    fn new(connection: &'static Connection) -> rusqlite::Result<Self> {
        let mut transaction = connection.unchecked_transaction()?;
        transaction.set_drop_behavior(DropBehavior::Ignore);
        let (begin, mut commit) = (connection.prepare("BEGIN")?, connection.prepare("COMMIT")?);
        commit.raw_execute()?;
        Ok(Self { transaction, begin, commit })
    }
}

impl Drop for SqlConnection {
    fn drop(&mut self) {
        // SAFETY: the handles are dropped once, before the connection, which came from a `Box`.
        unsafe {
            ManuallyDrop::drop(&mut self.handles);
            drop(Box::from_raw(self.connection.as_ptr()));
        }
    }
}

/// A connection's own allocator pool is rarely in the CPU's cache, and the thread's is.
fn disable_lookaside(connection: &Connection) {
    let (option, buffer) = (ffi::SQLITE_DBCONFIG_LOOKASIDE, std::ptr::null_mut::<c_void>());
    // SAFETY: the connection is open, and the option takes a buffer, a slot size and a slot count.
    // It fails without effect if the pool is in use.
    unsafe { ffi::sqlite3_db_config(connection.handle(), option, buffer, 0 as c_int, 0 as c_int) };
}

fn build_abort_error<E: From<rusqlite::Error>>(message: &str) -> E {
    let code = ffi::Error::new(ffi::SQLITE_ABORT_ROLLBACK);
    rusqlite::Error::SqliteFailure(code, Some(message.to_owned())).into()
}
