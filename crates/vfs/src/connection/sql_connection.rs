//! One SQLite connection, and the steps of a call on it.
//!
//! ```text
//! open -> ( bind -> load_schema -> [read_schema_key] -> begin -> get_transaction*
//!                -> commit | roll_back -> unbind )*
//!
//! commit -> prepare_successor -> begin | unbind
//! ```
//!
//! Invariants, which [`SqlConnection::unbind`] and [`SqlConnection::bind`] assert:
//!
//! 1. Between two calls the connection has no transaction, no running statement, no staged write and
//!    no generation.
//! 2. A call begins with the pragmas, objects, parsed schema and statistics of a new connection. One
//!    that may differ is closed, which no later call can notice. Only a session keeps its state.
//!
//! A successor skips both, and so finds SQLite's cache as a second transaction on a local file would.

use std::any::Any;
use std::cell::OnceCell;
use std::mem::ManuallyDrop;
use std::ptr::{NonNull, null_mut};
use std::rc::Rc;
use std::sync::Arc;

use pagegate_host::cache::FirstPage;
use pagegate_host::{CallTiming, Error, HostConfig, LocalGeneration};
use pagegate_protocol::WakeTime;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, Statement, ffi};

use super::configuration::open_connection;
use super::heap_usage::HeapUsage;
use super::in_place::access_pages;
use super::locking::{allows_exclusive_lock, set_locking};
use super::planner::{can_mark_all_tables, connect_rtrees};
use super::row_counts::RowCounts;
use super::schema_key::SchemaKey;
use super::settings::DeclaredState;
use super::setup::ConnectionSetup;
use super::state::{
    CacheFlush, ConnectionState, ImplicitRollback, Locking, Phase, Reuse, SchemaState, StateScope,
    WakeTableUse,
};
use super::statement_cache::StatementCache;
use super::statement_timer::install_statement_timer;
use super::transaction::Transaction;
use super::wake_time::read_wake_time;
use crate::commit::PendingCommit;
use crate::file::{Failure, MissPolicy};
use crate::header::SqliteHeader;

/// An ORM has hundreds of statements. A host has few shared connections, but may have thousands of
/// others.
const SHARED_STATEMENT_CACHE_CAPACITY: usize = 1024;
const OWN_STATEMENT_CACHE_CAPACITY: usize = 512;

/// Who controls the SQLite transactions of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallMode {
    /// The library runs the call between BEGIN and COMMIT.
    Transaction,
    /// The call's statements do. All that they commit is still published as one commit.
    Autocommit,
}

/// What has become of a call's changes.
pub enum CommitEnd {
    /// The call has changed no byte.
    Unchanged,
    Published,
    /// The backlog is full, and `backlog_policy` waits.
    Waiting(PendingCommit),
    RolledBack(rusqlite::Error),
}

pub struct SqlConnection {
    /// Dropped before the connection, so that it can finalize statements.
    attachment: OnceCell<Box<dyn Any + Send>>,
    statements: ManuallyDrop<Statements>,
    /// From `Box::leak`.
    connection: NonNull<Connection>,
    state: Rc<ConnectionState>,
    declared: DeclaredState,
    /// Whether it keeps nothing of a database but what the `SchemaKey` covers.
    is_shareable: bool,
    heap_usage: HeapUsage,
}

/// These borrow the connection.
struct Statements {
    cache: StatementCache,
    begin: Statement<'static>,
    commit: Statement<'static>,
}

// SAFETY: `Connection` is `Send`, and everything that borrows it or shares `state` moves with it.
unsafe impl Send for SqlConnection {}

impl SqlConnection {
    /// Opens a connection, which reads no database until [`Self::bind`].
    pub fn open(config: &HostConfig, setup: Option<&ConnectionSetup>) -> Result<Box<Self>, Error> {
        let state = Rc::new(ConnectionState::default());
        // SAFETY: `state` is dropped after the connection, here and in `drop`.
        let (connection, declared) =
            unsafe { open_connection(&state, config.sqlite_cache_kib, setup)? };
        if let Some(timeout) = config.statement_timeout {
            // SAFETY: as above.
            unsafe { install_statement_timer(&state, timeout) };
        }
        // rusqlite's cache has only the library's queries: two for each virtual table.
        connection.set_prepared_statement_cache_capacity(OWN_STATEMENT_CACHE_CAPACITY);
        // SQLite raises `max_page_count` to the size of the largest file that it has seen.
        let is_shareable =
            !state.assigned_pragmas.take().contains("max_page_count") && RowCounts::can_restore();
        let connection = NonNull::from(Box::leak(Box::new(connection)));
        // SAFETY: the statements are dropped before the connection, and never leave this type.
        let borrowed: &'static Connection = unsafe { connection.as_ref() };
        match borrowed.prepare("BEGIN").and_then(|begin| Ok((begin, borrowed.prepare("COMMIT")?))) {
            Ok((begin, commit)) => Ok(Box::new(Self {
                attachment: OnceCell::new(),
                statements: ManuallyDrop::new(Statements {
                    cache: StatementCache::new(OWN_STATEMENT_CACHE_CAPACITY),
                    begin,
                    commit,
                }),
                connection,
                state,
                declared,
                is_shareable,
                heap_usage: HeapUsage::default(),
            })),
            Err(error) => {
                // SAFETY: the pointer came from a `Box`, and nothing borrows it any longer.
                drop(unsafe { Box::from_raw(connection.as_ptr()) });
                Err(error.into())
            }
        }
    }

    fn get_connection(&self) -> &Connection {
        // SAFETY: it is freed only in `drop`.
        unsafe { self.connection.as_ref() }
    }

    fn check_failure(&self) -> Result<(), Failure> {
        self.state.failure.take().map_or(Ok(()), Err)
    }

    /// Lets pragmas, temporary objects, attachments and `changes()` last from one call to the next.
    pub fn start_session(&mut self) {
        self.state.scope.set(StateScope::EmptySession);
        self.is_shareable = false;
    }

    /// Returns whether a new connection would lack state of this session.
    pub fn has_session_state(&self) -> bool {
        self.state.scope.get() == StateScope::Session
    }

    /// Sizes the statement cache for a connection that many databases use, or only one.
    pub fn set_shared(&mut self, is_shared: bool) {
        if std::mem::replace(&mut self.state.file.borrow_mut().is_shared, is_shared) == is_shared {
            return;
        }
        let capacities = [OWN_STATEMENT_CACHE_CAPACITY, SHARED_STATEMENT_CACHE_CAPACITY];
        let capacity = capacities[usize::from(is_shared)];
        self.statements.cache.set_capacity(capacity);
    }

    /// Makes the next call, which has `mode`, use `generation`. Even after an error, [`Self::unbind`] follows.
    #[inline]
    pub fn bind(
        &mut self,
        generation: &Arc<LocalGeneration>,
        mode: CallMode,
        miss_policy: MissPolicy,
    ) -> Result<(), Failure> {
        assert_eq!(self.state.reuse.get(), Reuse::SameKey, "the connection must not be reused");
        let mut file = self.state.file.borrow_mut();
        file.bind(generation.clone(), miss_policy);
        let mut locking = Locking::Normal;
        if file.is_shared {
            let mut cache = generation.cache.lock();
            cache.begin_transaction();
            let file_size = cache.get_file_size();
            let allows_lock =
                |page: &FirstPage| allows_exclusive_lock(SqliteHeader(&page.header), file_size);
            if mode == CallMode::Transaction && cache.get_first_page().is_some_and(allows_lock) {
                locking = Locking::Exclusive;
            }
        } else {
            file.prefetch_pages();
        }
        drop(file);
        set_locking(&self.state, locking)
            .or_else(|error| self.check_failure().and(Err(error.into())))
    }

    /// Parses the schema if a call may have changed it. A malformed one is left for the call's
    /// statements to report.
    #[inline]
    pub fn load_schema(&self) -> Result<(), Failure> {
        if self.state.schema_state.get() == SchemaState::Loaded {
            return Ok(());
        }
        if self.state.schema_state.get() == SchemaState::Modified {
            self.reset_schema()?;
        }
        self.state
            .virtual_table_names
            .replace(connect_rtrees(self.get_connection()).unwrap_or_default());
        self.check_failure()?;
        self.state.schema_state.set(SchemaState::Loaded);
        Ok(())
    }

    /// Returns the key of the databases that may use this connection, if any others may.
    pub fn read_schema_key(
        &self,
        setup: Option<&ConnectionSetup>,
    ) -> Result<Option<SchemaKey>, Failure> {
        if !self.is_shareable {
            return Ok(None);
        }
        let header = self.state.file.borrow_mut().read_header()?;
        let key = SchemaKey::read(self.get_connection(), SqliteHeader(&header), setup.cloned());
        let key = key.map(|key| key.filter(|_| can_mark_all_tables(self.get_connection())));
        self.check_failure()?;
        // The call's statements report a malformed schema, or repair it.
        Ok(key.or_else(|error| if is_corruption(&error) { Ok(None) } else { Err(error) })?)
    }

    /// Returns whether the bound database has `key`, which is that of the connection's previous one
    /// and has the same family. Otherwise [`Self::load_schema`] replaces the parsed schema.
    pub fn verify_schema_key(&self, key: &SchemaKey) -> Result<bool, Failure> {
        let is_match = key.matches_database(self.get_connection());
        self.check_failure()?;
        if !is_match {
            self.clear_statements();
            self.state.schema_state.set(SchemaState::Modified);
        }
        Ok(is_match)
    }

    /// Drops what the virtual tables of `key` have cached from another commit or database.
    #[inline]
    pub fn refresh_virtual_tables(&self, key: &SchemaKey) -> Result<(), Failure> {
        if key.refresh_queries.is_empty() {
            return Ok(());
        }
        let result = key
            .refresh_queries
            .iter()
            .try_for_each(|sql| self.get_connection().prepare_cached(sql)?.raw_execute().map(drop));
        self.check_failure()?;
        Ok(result?)
    }

    /// Starts a call of the database that has `counts`.
    pub fn begin(&mut self, mode: CallMode, counts: RowCounts) -> Result<(), Failure> {
        assert_eq!(self.state.schema_state.get(), SchemaState::Loaded);
        counts.restore(self.get_connection(), self.state.scope.get() != StateScope::Call);
        let phase = match mode {
            CallMode::Transaction => {
                self.statements.begin.raw_execute()?;
                Phase::Transaction
            }
            CallMode::Autocommit => {
                let (handle, sql) = (self.state.handle.get(), c"".as_ptr());
                // SAFETY: the connection is open. As any statement does, this clears the error of the
                // previous call, which may be another database's.
                unsafe { ffi::sqlite3_exec(handle, sql, None, null_mut(), null_mut()) };
                Phase::Autocommit
            }
        };
        self.state.phase.set(phase);
        Ok(())
    }

    pub fn get_transaction(&self) -> Transaction<'_> {
        let (raw, statements) = (self.get_connection(), &self.statements.cache);
        Transaction { raw, state: &self.state, statements, attachment: &self.attachment }
    }

    pub fn get_row_counts(&self) -> RowCounts {
        RowCounts::save(self.get_connection())
    }

    /// Returns the message of the last statement, if that failed.
    pub fn get_last_error(&self) -> Option<String> {
        let handle = self.state.handle.get();
        // SAFETY: the connection is open, and its message is a C string.
        unsafe {
            let code = ffi::sqlite3_errcode(handle);
            let get_message = || std::ffi::CStr::from_ptr(ffi::sqlite3_errmsg(handle));
            (![ffi::SQLITE_OK, ffi::SQLITE_ROW, ffi::SQLITE_DONE].contains(&code))
                .then(|| get_message().to_string_lossy().into_owned())
        }
    }

    /// Ends the call's SQL, and publishes what it changed, with the timing that `take_timing` returns.
    #[inline]
    pub fn commit(
        &mut self,
        take_timing: impl FnOnce() -> CallTiming,
    ) -> Result<CommitEnd, Failure> {
        self.reset_leaked_statements();
        let result = self.find_wake_time_change().and_then(|wake_time| {
            self.finish_transaction().and_then(|()| self.check_declared_state()).map(|()| wake_time)
        });
        let wake_time = match result {
            Ok(wake_time) => wake_time,
            Err(error) => return self.roll_back().map(|()| CommitEnd::RolledBack(error)),
        };
        // SQLite has committed, so after a failure its schema and its virtual tables are ahead of the file.
        let end = self.check_failure().and_then(|()| self.publish_changes(wake_time, take_timing));
        end.inspect_err(|_| self.state.limit_reuse(Reuse::Never))
    }

    /// Returns the database's wake time, if the call may have changed it.
    #[inline]
    fn find_wake_time_change(&self) -> rusqlite::Result<Option<Option<WakeTime>>> {
        match self.state.wake_table_use.get() {
            WakeTableUse::None => return Ok(None),
            WakeTableUse::ThisCall => self.state.wake_table_use.set(WakeTableUse::None),
            WakeTableUse::EveryCall => {}
        }
        read_wake_time(self.get_connection()).map(Some)
    }

    fn finish_transaction(&mut self) -> rusqlite::Result<()> {
        let state = &*self.state;
        let phase = state.phase.replace(Phase::Library);
        let reason = match (phase, state.is_autocommit(), state.implicit_rollback.get()) {
            (Phase::Transaction, false, ImplicitRollback::None) => {
                state.phase.set(Phase::Commit);
                let result = self.statements.commit.raw_execute();
                state.phase.set(Phase::Library);
                return result.map(drop);
            }
            (Phase::Transaction, ..) => {
                "the transaction was rolled back before the closure returned"
            }
            (Phase::Autocommit, false, _) => {
                "the closure left a transaction open; it was rolled back"
            }
            (Phase::Autocommit, true, ImplicitRollback::OfReturnedRows) => {
                "a statement was rolled back after it had returned rows or a blob handle, for example \
                 by a deferred constraint"
            }
            (Phase::Autocommit, true, _) => return Ok(()),
            (Phase::Library | Phase::Setup | Phase::Commit, ..) => {
                unreachable!("no call has begun")
            }
        };
        let code = ffi::Error::new(ffi::SQLITE_ABORT_ROLLBACK);
        Err(rusqlite::Error::SqliteFailure(code, Some(reason.to_owned())))
    }

    /// Fails if the call relies on state that ends with it.
    #[inline]
    fn check_declared_state(&self) -> rusqlite::Result<()> {
        let state = &*self.state;
        if state.reuse.get() != Reuse::Never || state.scope.get() != StateScope::Call {
            return Ok(());
        }
        let header = state.file.borrow_mut().read_header();
        match header {
            Ok(header) => self.declared.check_unchanged(
                self.get_connection(),
                &state.assigned_pragmas.take(),
                SqliteHeader(&header),
            ),
            Err(failure) => {
                state.record_failure(failure);
                Ok(())
            }
        }
    }

    #[inline]
    fn publish_changes(
        &self,
        wake_time: Option<Option<WakeTime>>,
        take_timing: impl FnOnce() -> CallTiming,
    ) -> Result<CommitEnd, Failure> {
        let (mut pages, mut file) =
            (self.state.in_place.borrow_mut(), self.state.file.borrow_mut());
        if pages.has_commit(&mut file) {
            pages.publish(&file, take_timing().with_wake_time_change(wake_time))?;
            return Ok(CommitEnd::Published);
        }
        if file.changes_schema() {
            self.state.record_key_change();
        }
        let Some(mut commit) = file.take_commit()? else { return Ok(CommitEnd::Unchanged) };
        commit.wake_time = wake_time;
        if !commit.is_reserved() {
            file.get_generation().check_backlog_policy()?;
            return Ok(CommitEnd::Waiting(commit));
        }
        commit.publish(file.get_generation(), take_timing())?;
        file.record_published();
        Ok(CommitEnd::Published)
    }

    /// Discards everything that the call changed. Returns the file's failure, if there was one.
    pub fn roll_back(&mut self) -> Result<(), Failure> {
        self.reset_leaked_statements();
        let state = &*self.state;
        state.phase.set(Phase::Library);
        let result = self.check_failure();
        // SQLite's rollback undoes neither its own commits nor the layout that a first table fixes, and
        // SQLite may have ignored the interrupt of a stop.
        if state.file.borrow().has_confirmed_writes()
            || state.scope.get() == StateScope::Call && state.cache_flush.get() != CacheFlush::Never
            || !matches!(result, Ok(()) | Err(Failure::Error(Error::Refused)))
        {
            state.limit_reuse(Reuse::Never);
        }
        // This fails only when memory is exhausted, which `unbind` then detects.
        if !state.is_autocommit() {
            drop(self.get_connection().execute_batch("ROLLBACK"));
        }
        state.file.borrow_mut().discard_staging();
        state.failure.take();
        result
    }

    /// Drops the parsed schema, and the state of the virtual tables. It reads no page.
    fn reset_schema(&self) -> rusqlite::Result<()> {
        let (connection, option) =
            (self.get_connection(), DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA);
        let is_writable = connection.db_config(option)?;
        connection.execute_batch("PRAGMA writable_schema = RESET")?;
        connection.set_db_config(option, is_writable).map(drop)
    }

    #[inline]
    fn reset_leaked_statements(&self) {
        let state = &*self.state;
        if state.statement_count.take() > 0 || state.is_autocommit() && state.has_lock() {
            self.reset_running_statements();
        }
    }

    #[cold]
    fn reset_running_statements(&self) {
        // A reset can finalize the statements of a virtual table, so each search starts anew.
        while let Some(statement) = self.state.iter_running_statements().next() {
            // SAFETY: the statement belongs to this connection, and its owner has leaked it.
            unsafe { ffi::sqlite3_reset(statement) };
        }
    }

    /// Returns whether the next transaction of the bound generation may begin without
    /// [`Self::unbind`] and [`Self::bind`]. That holds only if the call that has just committed has
    /// left nothing but unchanged lent pages, so that every other event takes the ordinary path.
    #[inline]
    pub fn prepare_successor(&self) -> bool {
        let (state, file) = (&*self.state, self.state.file.borrow());
        state.phase.get() == Phase::Library
            && state.reuse.get() == Reuse::SameKey
            && state.schema_state.get() == SchemaState::Loaded
            && state.cache_flush.get() == CacheFlush::Never
            && state.implicit_rollback.get() == ImplicitRollback::None
            && state.failure.borrow().is_none()
            && state.is_autocommit()
            && !state.has_lock()
            && !file.has_staged_writes()
            && !file.get_generation().is_read_only()
            && state.in_place.borrow_mut().continue_lending()
    }

    /// Ends the call, and returns which calls the connection can serve next. It is closed unless that
    /// is [`Reuse::SameKey`] or [`Reuse::NewKey`].
    pub fn unbind(&mut self) -> Reuse {
        let state = &*self.state;
        assert_eq!(state.phase.get(), Phase::Library, "the call has neither committed nor failed");
        if state.is_autocommit() && state.has_lock() {
            self.reset_running_statements();
            // SQLite keeps its read lock after a rollback during which an R*Tree had a blob open.
            drop(self.get_connection().execute_batch("BEGIN; COMMIT"));
            if state.has_lock() {
                state.limit_reuse(Reuse::Never);
            }
        }
        let has_returned_pages =
            access_pages(state, |pages, file| pages.end_call(file)) == Some(true);
        if !has_returned_pages || !state.is_autocommit() || state.failure.borrow().is_some() {
            state.limit_reuse(Reuse::Never);
        }
        if state.reuse.get() >= Reuse::Never {
            return state.reuse.get();
        }
        debug_assert!(state.iter_running_statements().next().is_none());
        // SAFETY: it is freed only in `drop`.
        let (connection, mut file) = (unsafe { self.connection.as_ref() }, state.file.borrow_mut());
        self.heap_usage.record_call(connection, || file.get_generation().get_sqlite_memory());
        file.unbind();
        drop(file);
        if state.cache_flush.take() != CacheFlush::Never {
            self.clear_statements();
        }
        state.implicit_rollback.take();
        state.reuse.take()
    }

    fn clear_statements(&self) {
        self.statements.cache.clear();
        self.get_connection().flush_prepared_statement_cache();
    }

    /// Frees the cached statements, and SQLite's cached pages.
    pub fn release_memory(&mut self) {
        self.clear_statements();
        // SAFETY: it is freed only in `drop`.
        let connection = unsafe { self.connection.as_ref() };
        let _ = connection.release_memory();
        self.heap_usage.record_release(connection);
    }

    /// Returns whether the host's connections have filled their share of `memory_mib`.
    pub fn is_heap_budget_full(&self) -> bool {
        self.heap_usage.is_budget_full()
    }
}

fn is_corruption(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt)
}

impl Drop for SqlConnection {
    fn drop(&mut self) {
        self.attachment.take();
        // SAFETY: the statements are dropped once, before the connection, which came from a `Box`.
        unsafe {
            ManuallyDrop::drop(&mut self.statements);
            drop(Box::from_raw(self.connection.as_ptr()));
        }
    }
}
