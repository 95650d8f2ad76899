//! One SQLite connection, and the steps of a call on it.
//!
//! ```text
//! open | bind -> load_schema -> [read_schema_key] -> begin -> get_transaction*
//!             -> commit | roll_back -> unbind
//! ```
//!
//! Invariants:
//!
//! 1. Between two calls the connection has no transaction, no running statement, no staged write and
//!    no generation.
//! 2. A call begins with the parsed schema and the statistics of a new connection. They decide the
//!    order of triggers and constraints, and query plans.
//! 3. A connection serves another call only if a discarded call has left nothing in it. Otherwise it
//!    is closed, and if a new one would lack the state of earlier calls, the generation stops.

use std::any::Any;
use std::cell::OnceCell;
use std::ffi::{c_int, c_void};
use std::mem::ManuallyDrop;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr::{NonNull, null, null_mut};
use std::rc::Rc;
use std::sync::Arc;

use pagegate_host::{Error, LocalGeneration};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, DropBehavior, ErrorCode, OpenFlags, Statement, ffi};

use super::flags::FlagValues;
use super::hooks::{install_hooks, restore_hooks, run_with_hook_check, verify_file_commit};
use super::like_overrides::remove_hidden_overrides;
use super::linked_vfs::open_with;
use super::math_functions::{
    MathSignature, list_missing_functions, register_math_functions, remove_overridden_functions,
};
use super::planner::{can_mark_all_tables, connect_rtrees};
use super::row_counts::RowCounts;
use super::schema_key::{SchemaKey, quote_name};
use super::setup::ConnectionSetup;
use super::state::{ConnectionState, FIRST_ATTACHED_INDEX, Phase, SchemaState, SideEffect};
use super::transaction::Transaction;
use crate::commit::PendingCommit;
use crate::file::{Failure, MissPolicy};
use crate::header::SqliteHeader;
use crate::like::{LinkedSqlite, define_like};

/// An ORM has hundreds of statements. A host has few shared connections, but may have thousands of
/// others.
const SHARED_STATEMENT_CACHE_CAPACITY: usize = 1024;
const OWN_STATEMENT_CACHE_CAPACITY: usize = 512;

/// The size and number of the slots of a connection's allocator pool. SQLite's default has 48 KB.
const LOOKASIDE_SLOTS: (c_int, c_int) = (640, 24);

/// Who controls the SQLite transactions of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallMode {
    /// The library runs the call between BEGIN and COMMIT.
    Transaction,
    /// The call's statements do. All that they commit is still published as one commit.
    Autocommit,
}

pub struct SqlConnection {
    /// Dropped before the connection, so that it can finalize statements.
    attachment: OnceCell<Box<dyn Any + Send>>,
    handles: ManuallyDrop<Handles>,
    /// From `Box::leak`.
    connection: NonNull<Connection>,
    state: Rc<ConnectionState>,
    has_changed_schema: bool,
    mode: CallMode,
    /// The flags before this call, if it is a script or repeatable, and the connection has earlier state.
    initial_flags: Option<FlagValues>,
    /// The call must leave no trace, and SQLite's own rollback has not ensured that.
    is_discarded: bool,
    /// SQLite still has a transaction, or a script's flags or attachments could not be undone.
    has_failed_cleanup: bool,
}

/// These borrow the connection. Creating a `Transaction` parses BEGIN, so one serves every call.
struct Handles {
    transaction: rusqlite::Transaction<'static>,
    begin: Statement<'static>,
    commit: Statement<'static>,
}

// SAFETY: `Connection` is `Send`, and everything that borrows it or shares `state` moves with it.
unsafe impl Send for SqlConnection {}

impl SqlConnection {
    /// Opens a connection that is bound to `generation`.
    pub fn open(
        generation: &Arc<LocalGeneration>,
        miss_policy: MissPolicy,
        setup: Option<&ConnectionSetup>,
    ) -> Result<Box<Self>, Failure> {
        Self::open_with_functions(generation, miss_policy, setup, list_missing_functions())
    }

    fn open_with_functions(
        generation: &Arc<LocalGeneration>,
        miss_policy: MissPolicy,
        setup: Option<&ConnectionSetup>,
        mut math_functions: Vec<MathSignature>,
    ) -> Result<Box<Self>, Failure> {
        let state = Rc::new(ConnectionState::default());
        state.file.borrow_mut().bind(generation.clone(), miss_policy);
        let cache_kib = generation.get_config().sqlite_cache_kib;
        let result = Self::open_file(state.clone(), cache_kib, &mut math_functions);
        let connection = state.failure.take().map_or_else(|| Ok(result?), Err)?;
        if let Some(setup) = setup {
            connection.run_setup(setup)?;
            connection.record_initial_attachments();
            // Even a deleted function hides the setup's, so only a new connection can lack it.
            let mut functions = math_functions;
            remove_overridden_functions(connection.get_connection(), &mut functions, true)?;
            if functions.len() < state.math_functions.borrow().len() {
                drop(connection);
                return Self::open_with_functions(generation, miss_policy, Some(setup), functions);
            }
        }
        let result = connection.define_default_like();
        connection.check_failure()?;
        result?;
        Ok(connection)
    }

    fn open_file(
        state: Rc<ConnectionState>,
        cache_kib: usize,
        math_functions: &mut Vec<MathSignature>,
    ) -> rusqlite::Result<Box<Self>> {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE
            | OpenFlags::SQLITE_OPEN_CREATE
            | OpenFlags::SQLITE_OPEN_NO_MUTEX
            | OpenFlags::SQLITE_OPEN_PRIVATE_CACHE;
        let connection = open_with(state.clone(), |vfs_name| {
            Connection::open_with_flags_and_vfs("main", flags, vfs_name)
        })?;
        // SAFETY: the connection is open, and `state` is dropped after it, here and in `drop`. The
        // lookaside option takes a buffer, a slot size and a slot count, and the file control stores a
        // pointer.
        unsafe {
            state.handle.set(connection.handle());
            let (option, buffer) = (ffi::SQLITE_DBCONFIG_LOOKASIDE, null_mut::<c_void>());
            let (slot_bytes, slot_count) = LOOKASIDE_SLOTS;
            ffi::sqlite3_db_config(connection.handle(), option, buffer, slot_bytes, slot_count);
            let (operation, journal) = (ffi::SQLITE_FCNTL_JOURNAL_POINTER, state.journal.as_ptr());
            ffi::sqlite3_file_control(connection.handle(), null(), operation, journal.cast());
            install_hooks(&state);
        }
        state.is_private.set(!RowCounts::can_restore());
        // An automatic extension may have defined some.
        remove_overridden_functions(&connection, math_functions, false)?;
        state.math_functions.replace(register_math_functions(
            &connection,
            math_functions,
            &state.has_run_math_function,
        )?);
        connection.set_prepared_statement_cache_capacity(OWN_STATEMENT_CACHE_CAPACITY);
        let sql = format!(
            "PRAGMA main.journal_mode = MEMORY; PRAGMA main.synchronous = OFF;
             PRAGMA main.cache_size = -{cache_kib}; PRAGMA foreign_keys = ON;"
        );
        run_with_any_schema(&connection, &state, || connection.execute_batch(&sql))?;
        let connection = NonNull::from(Box::leak(Box::new(connection)));
        // SAFETY: the handles are dropped before the connection, and never leave this type with
        // their `'static` lifetime.
        match Handles::new(unsafe { connection.as_ref() }) {
            Ok(handles) => Ok(Box::new(Self {
                attachment: OnceCell::new(),
                handles: ManuallyDrop::new(handles),
                connection,
                state,
                has_changed_schema: false,
                mode: CallMode::Transaction,
                initial_flags: None,
                is_discarded: false,
                has_failed_cleanup: false,
            })),
            Err(error) => {
                // SAFETY: the pointer came from a `Box`, and nothing borrows it any longer.
                drop(unsafe { Box::from_raw(connection.as_ptr()) });
                Err(error)
            }
        }
    }

    fn run_setup(&self, setup: &ConnectionSetup) -> Result<(), Failure> {
        let state = &*self.state;
        let run = || {
            state.phase.set(Phase::Setup);
            let result = catch_unwind(AssertUnwindSafe(|| setup.0(self.get_connection())));
            state.phase.set(Phase::Library);
            result
        };
        // SAFETY: as in `open_file`.
        let result = unsafe { run_with_hook_check(state, run) };
        self.check_failure()?;
        let describe = |cause| Error::Config(format!("the connection setup {cause}"));
        let result = result.map_err(|_| describe("panicked"))?;
        result.map_err(|error| self.get_transaction().explain_error(error))?;
        if state.file.borrow().has_confirmed_writes() || !state.is_autocommit() {
            let cause = "writes to the database or leaves a transaction open; use a call for that";
            return Err(describe(cause).into());
        }
        self.end_statements();
        state.side_effect.take();
        // SQLite checks the functions of a schema only when it parses it.
        state.record_schema_change(SchemaState::Modified);
        Ok(())
    }

    /// Defines `like`, unless the setup or an automatic extension has. The library's definition would hide one that is for any
    /// number of arguments, or for another encoding.
    fn define_default_like(&self) -> rusqlite::Result<()> {
        let mut is_defined = false;
        self.get_connection().pragma_query(None, "function_list", |row| {
            let (name, is_built_in) = (row.get_ref(0)?.as_bytes()?, row.get::<_, bool>(1)?);
            is_defined |= !is_built_in && name.eq_ignore_ascii_case(b"like");
            Ok(())
        })?;
        if is_defined {
            return Ok(());
        }
        self.install_like()
    }

    /// Defines the deterministic `like`, unless it is case-sensitive. That needs a parsed schema.
    fn install_like(&self) -> rusqlite::Result<()> {
        run_with_any_schema(self.get_connection(), &self.state, || {
            let mut definitions = Vec::new();
            // SAFETY: the connection is open, and no statement is running.
            let code =
                unsafe { define_like::<LinkedSqlite>(self.state.handle.get(), &mut definitions) };
            self.state.like_functions.replace(definitions);
            match code {
                ffi::SQLITE_OK => Ok(()),
                code => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
            }
        })
    }

    fn get_connection(&self) -> &Connection {
        &self.handles.transaction
    }

    fn check_failure(&self) -> Result<(), Failure> {
        self.state.failure.take().map_or(Ok(()), Err)
    }

    /// Returns whether the connection has state that belongs to its database.
    pub fn is_private(&self) -> bool {
        self.state.is_private.get()
    }

    /// Returns whether this call has committed to an attached file.
    pub fn has_file_commit(&self) -> bool {
        verify_file_commit(&self.state);
        self.state.side_effect.get() == SideEffect::File
    }

    /// Returns whether a commit has changed the schema since [`Self::read_schema_key`].
    pub fn has_changed_schema(&self) -> bool {
        self.has_changed_schema
    }

    /// Sizes the statement cache for a connection that many databases use, or only one.
    pub fn set_shared(&mut self, is_shared: bool) {
        if std::mem::replace(&mut self.state.file.borrow_mut().is_shared, is_shared) == is_shared {
            return;
        }
        let capacities = [OWN_STATEMENT_CACHE_CAPACITY, SHARED_STATEMENT_CACHE_CAPACITY];
        let capacity = capacities[usize::from(is_shared)];
        self.get_connection().set_prepared_statement_cache_capacity(capacity);
    }

    /// A private connection blocks at a miss that it could not undo, whatever `miss_policy` is.
    pub fn bind(&mut self, generation: &Arc<LocalGeneration>, miss_policy: MissPolicy) {
        self.state.has_earlier_state.set(self.is_private());
        (self.initial_flags, self.is_discarded) = (None, false);
        self.state.side_effect.take();
        if self.is_private() {
            self.record_initial_attachments();
        }
        let mut file = self.state.file.borrow_mut();
        file.bind(generation.clone(), miss_policy);
        file.prefetch_pages();
    }

    fn record_initial_attachments(&self) {
        let names = self.state.iter_attachments().map(ToOwned::to_owned);
        self.state.initial_attachments.replace(names.collect());
    }

    /// Establishes invariant 2. A malformed schema is left for the call's statements to report.
    #[inline]
    pub fn load_schema(&self) -> Result<(), Failure> {
        if self.state.schema_state.get() == SchemaState::Loaded {
            return Ok(());
        }
        let result = self.parse_schema();
        self.check_connection_failure()?;
        result?;
        self.state.schema_state.set(SchemaState::Loaded);
        Ok(())
    }

    fn parse_schema(&self) -> rusqlite::Result<()> {
        let (connection, state) = (self.get_connection(), &*self.state);
        // SQLite clears `defer_foreign_keys` at the end of any transaction, such as the reads below.
        let flags = self.is_private().then(|| FlagValues::read(connection)).transpose()?;
        if state.schema_state.get() == SchemaState::Modified {
            self.reset_schema()?;
        }
        let mut has_virtual_table = connect_rtrees(connection);
        if has_virtual_table.as_ref().is_err_and(is_corruption) && state.has_like_of_pragma.take() {
            self.install_like()?;
            self.reset_schema()?;
            has_virtual_table = connect_rtrees(connection);
        }
        if has_virtual_table.unwrap_or(true) {
            state.has_virtual_table.set(true);
        }
        if state.has_temporary_object.get() {
            let query = connection.prepare("SELECT 1 FROM temp.sqlite_schema");
            state.has_temporary_object.set(query.and_then(|mut it| it.exists([])).unwrap_or(true));
        }
        flags.map_or(Ok(()), |flags| flags.restore(connection))
    }

    /// Returns the key of the databases that may use this connection, if any others may.
    pub fn read_schema_key(
        &mut self,
        setup: Option<&ConnectionSetup>,
    ) -> Result<Option<SchemaKey>, Failure> {
        self.has_changed_schema = false;
        let header = self.state.file.borrow_mut().read_header()?;
        let key = SchemaKey::read(self.get_connection(), SqliteHeader(&header), setup.cloned());
        let key = key.map(|key| key.filter(|_| can_mark_all_tables(self.get_connection())));
        self.check_connection_failure()?;
        // The call's statements report a malformed schema, or repair it.
        Ok(key.or_else(|error| if is_corruption(&error) { Ok(None) } else { Err(error) })?)
    }

    /// Drops what the virtual tables of `key` have cached from another commit or database.
    #[inline]
    pub fn refresh_virtual_tables(&self, key: &Arc<SchemaKey>) -> Result<(), Failure> {
        if key.full_text_tables.is_empty() {
            return Ok(());
        }
        let mut last_key = self.state.full_text_key.borrow_mut();
        if !last_key.as_ref().is_some_and(|last_key| Arc::ptr_eq(last_key, key)) {
            *last_key = Some(key.clone());
        }
        let result = key.full_text_tables.iter().try_for_each(|table| {
            self.get_connection().prepare_cached(&table.refresh_sql)?.raw_execute().map(drop)
        });
        self.check_connection_failure()?;
        Ok(result?)
    }

    /// As [`Self::check_failure`], after statements that may have connected a virtual table.
    fn check_connection_failure(&self) -> Result<(), Failure> {
        self.check_failure().inspect_err(|_| drop(self.reset_schema()))
    }

    /// Starts a call of the database that has `counts`.
    pub fn begin(
        &mut self,
        mode: CallMode,
        is_repeatable: bool,
        counts: RowCounts,
    ) -> Result<(), Failure> {
        let state = &*self.state;
        self.mode = mode;
        let is_script_with_state = state.has_earlier_state.get() && mode == CallMode::Autocommit;
        state.initial_write_count.set(is_script_with_state.then(|| state.count_written_pages()));
        counts.restore(&self.handles.transaction, state.keeps_change_count.get());
        if state.has_earlier_state.get() && (mode == CallMode::Autocommit || is_repeatable) {
            self.initial_flags = Some(FlagValues::read(&self.handles.transaction)?);
        }
        let result = match mode {
            CallMode::Transaction => self.handles.begin.raw_execute().map(drop),
            CallMode::Autocommit => {
                let (handle, sql) = (state.handle.get(), c"".as_ptr());
                // SAFETY: the connection is open. As any statement does, this clears the error of the
                // previous call, which may be another database's.
                unsafe { ffi::sqlite3_exec(handle, sql, None, null_mut(), null_mut()) };
                Ok(())
            }
        };
        self.check_failure()?;
        result?;
        state.is_repeatable.set(is_repeatable);
        state.phase.set(match mode {
            CallMode::Transaction => Phase::Transaction,
            CallMode::Autocommit => Phase::Autocommit,
        });
        Ok(())
    }

    pub fn get_transaction(&self) -> Transaction<'_> {
        let (raw, state) = (&self.handles.transaction, &*self.state);
        Transaction { raw, state, attachment: &self.attachment }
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

    /// Ends the call's SQL. Returns what it changed, or the SQL error for which it was rolled back.
    /// The backlog is reserved unless it is full and `backlog_policy` waits.
    pub fn commit(&mut self) -> Result<rusqlite::Result<Option<PendingCommit>>, Failure> {
        self.end_statements();
        if let Err(error) =
            self.check_schema_after_like_change().and_then(|()| self.finish_statements())
        {
            return self.roll_back().map(|()| Err(error));
        }
        if self.state.file.borrow().changes_schema() {
            self.record_first_commit();
            self.has_changed_schema = true;
            self.state.schema_state.set(SchemaState::Modified);
        }
        let commit = self.check_failure().and_then(|()| self.state.take_commit());
        commit.map(Ok).inspect_err(|failure| {
            self.discard_changes(Some(failure));
            // SQLite has committed, in either mode.
            self.is_discarded = true;
            self.restore_flags();
        })
    }

    /// SQLite refuses an index with `LIKE` under `case_sensitive_like` only when it parses the schema
    /// without `writable_schema`.
    fn check_schema_after_like_change(&self) -> rusqlite::Result<()> {
        if !self.state.has_write_with_changed_like.get() {
            return Ok(());
        }
        let phase = self.state.phase.replace(Phase::Library);
        let (connection, option) =
            (self.get_connection(), DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA);
        let is_writable = self.state.is_option_enabled(option as _);
        let parse = |()| connection.prepare("SELECT 1 FROM main.sqlite_schema").map(drop);
        let result = connection
            .set_db_config(option, false)
            .and_then(|_| self.reset_schema())
            .and_then(parse);
        let result = connection.set_db_config(option, is_writable).and(result);
        self.state.record_schema_change(SchemaState::Modified);
        self.state.phase.set(phase);
        result
    }

    fn finish_statements(&mut self) -> rusqlite::Result<()> {
        let state = &*self.state;
        let abort = |message: &str| {
            let code = ffi::Error::new(ffi::SQLITE_ABORT_ROLLBACK);
            Err(rusqlite::Error::SqliteFailure(code, Some(message.to_owned())))
        };
        match (state.phase.replace(Phase::Library), state.is_autocommit()) {
            (Phase::Transaction, false) if !state.is_aborted.get() => {
                state.phase.set(Phase::Commit);
                let result = self.handles.commit.raw_execute();
                state.phase.set(Phase::Library);
                result.map(drop)
            }
            (Phase::Transaction, _) => {
                abort("the transaction was rolled back before the closure returned")
            }
            (_, false) => abort("the closure left a transaction open; it was rolled back"),
            (_, true) if state.has_discarded_rows.get() => abort(
                "a statement was rolled back after it had returned rows or a blob handle, for example \
                 by a deferred constraint",
            ),
            (_, true) => Ok(()),
        }
    }

    /// Records that the result of [`Self::commit`] has been published, so that SQLite keeps its cache.
    pub fn record_published(&mut self) {
        self.state.file.borrow_mut().record_published();
    }

    /// Discards everything that the call changed. Returns the file's failure, if there was one.
    pub fn roll_back(&mut self) -> Result<(), Failure> {
        self.end_statements();
        self.state.phase.set(Phase::Library);
        if self.mode == CallMode::Transaction && self.has_file_commit() {
            // Its only commit has failed after the hook.
            self.state.side_effect.take();
        }
        let result = self.check_failure();
        self.discard_changes(result.as_ref().err());
        result
    }

    /// The parsed schema is ahead of the file after SQLite has committed what is now discarded. A
    /// virtual table may keep an option that was rolled back, and only a private connection can have
    /// changed one unseen.
    fn discard_changes(&mut self, failure: Option<&Failure>) {
        let state = &*self.state;
        let has_confirmed_writes = state.file.borrow().has_confirmed_writes();
        if failure.is_some()
            || has_confirmed_writes
            || state.is_private.get() && state.has_virtual_table.get()
        {
            state.record_schema_change(SchemaState::Modified);
        }
        self.record_first_commit();
        // This fails only when memory is exhausted, which `unbind` then detects.
        if !state.is_autocommit() {
            let _ = self.get_connection().execute_batch("ROLLBACK");
        }
        state.file.borrow_mut().discard_staging();
        // After a miss the closure runs again, and must find the connection that its first run found.
        // SQLite may have ignored the interrupt of a stop, as it may a failed read.
        // Creating the first table fixes the layout, even if that is rolled back.
        self.is_discarded = self.mode == CallMode::Autocommit
            || state.has_compiled_schema_change.get() && !state.is_private.get()
            || matches!(failure, Some(Failure::AbsentPage(_) | Failure::Error(Error::Stopped(_))));
        // No rollback undoes an `ATTACH`, which would fail when the call is repeated.
        self.release_read_lock();
        self.has_failed_cleanup |= self.detach_new_schemas().is_err();
        if matches!(failure, Some(Failure::AbsentPage(_))) {
            // See `can_undo_miss`. SQLite drops its cache only if it has to take the lock again.
            state.file.borrow_mut().invalidate_cache();
            self.has_failed_cleanup |= state.is_locked.get();
        }
        state.failure.take();
        if self.is_discarded {
            self.restore_flags();
        }
    }

    fn restore_flags(&mut self) {
        if let Some(flags) = self.initial_flags.take() {
            self.has_failed_cleanup |= flags.restore(self.get_connection()).is_err();
        }
    }

    /// SQLite keeps its read lock after a rollback during which an R*Tree had a blob open.
    fn release_read_lock(&self) {
        if self.has_lock_in_autocommit() {
            let _ = self.get_connection().execute_batch("BEGIN; COMMIT");
        }
    }

    fn detach_new_schemas(&self) -> rusqlite::Result<()> {
        let initial_names = self.state.initial_attachments.borrow();
        let new_names = self
            .state
            .iter_attachments()
            .filter(|name| !initial_names.iter().any(|it| **it == **name));
        let names: Vec<_> = new_names.map(|name| name.to_string_lossy().into_owned()).collect();
        names.iter().try_for_each(|name| {
            self.get_connection().execute_batch(&format!("DETACH {}", quote_name(name)))
        })
    }

    /// The first commit of a database fixes the connection's page size, encoding and vacuum mode.
    fn record_first_commit(&self) {
        if self.state.file.borrow().has_confirmed_first_write() {
            self.state.record_side_effect(SideEffect::Connection);
        }
    }

    /// Drops the parsed schema, and the state of the virtual tables. It reads no page.
    fn reset_schema(&self) -> rusqlite::Result<()> {
        let (connection, option) =
            (self.get_connection(), DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA);
        let is_writable = connection.db_config(option)?;
        connection.execute_batch("PRAGMA writable_schema = RESET")?;
        self.state.schema_state.set(SchemaState::Unloaded);
        connection.set_db_config(option, is_writable).map(drop)
    }

    /// Resets the statements that the closure leaked, and detects replaced hooks and an attached
    /// database.
    fn end_statements(&self) {
        let state = &*self.state;
        let had_raw_access = state.has_raw_access.take();
        if had_raw_access {
            // SAFETY: as in `open_file`.
            unsafe { restore_hooks(state) };
        }
        if state.statement_count.take() > 0 || self.has_lock_in_autocommit() {
            self.reset_running_statements();
        }
        verify_file_commit(state);
        if let Err(error) = remove_hidden_overrides(self.get_connection(), state, had_raw_access) {
            state.record_failure(error);
        }
        if state.get_transaction_state(FIRST_ATTACHED_INDEX).is_some() {
            state.is_private.set(true);
        }
    }

    fn has_lock_in_autocommit(&self) -> bool {
        // SAFETY: the connection is open, and null names every schema.
        let level = unsafe { ffi::sqlite3_txn_state(self.state.handle.get(), std::ptr::null()) };
        level != ffi::SQLITE_TXN_NONE && self.state.is_autocommit()
    }

    fn reset_running_statements(&self) {
        // A reset can finalize the statements of a virtual table, so each search starts anew.
        while let Some(statement) = self.state.iter_running_statements().next() {
            // SAFETY: the statement belongs to this connection, and its owner has leaked it.
            unsafe { ffi::sqlite3_reset(statement) };
        }
    }

    /// Ends the call.
    pub fn unbind(&mut self) {
        self.end_statements();
        self.release_read_lock();
        let state = &*self.state;
        self.has_failed_cleanup |= !state.is_autocommit() || self.has_lock_in_autocommit();
        if !self.has_failed_cleanup {
            state.file.borrow_mut().unbind();
        }
        if state.has_compiled_schema_change.take() {
            self.get_connection().flush_prepared_statement_cache();
        }
        state.is_aborted.set(false);
        state.has_discarded_rows.set(false);
        state.has_dropped_view.set(false);
        state.has_changed_like.set(false);
        state.had_writable_schema.set(false);
        state.has_write_with_changed_like.set(false);
    }

    /// Records that the result of [`Self::commit`] will not be published, after [`Self::unbind`].
    pub fn discard_commit(&mut self) {
        self.is_discarded = true;
        self.state.record_schema_change(SchemaState::Modified);
        self.restore_flags();
    }

    /// Returns whether the connection can serve another call, after [`Self::unbind`].
    pub fn is_reusable(&self) -> bool {
        let is_restored =
            self.state.has_earlier_state.get() && self.state.side_effect.get() == SideEffect::None;
        !self.state.has_page_error.get()
            && !self.has_failed_cleanup
            && (!self.is_discarded || is_restored)
    }

    /// Returns whether a new connection has the state that the next call expects. That is the state
    /// before this call if the call was discarded, and the current state otherwise.
    pub fn is_replaceable(&self) -> bool {
        if self.is_discarded || self.state.has_page_error.get() {
            !self.state.has_earlier_state.get() && self.state.side_effect.get() != SideEffect::File
        } else {
            !self.is_private()
        }
    }

    /// Frees the cached statements, and SQLite's cached pages.
    pub fn release_memory(&self) {
        self.get_connection().flush_prepared_statement_cache();
        let _ = self.get_connection().release_memory();
    }
}

fn is_corruption(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt)
}

/// Runs `configure`, whose statements parse the schema without using it. One that needs a function of
/// the setup, or is malformed, is parsed as far as possible, and again before the next call.
fn run_with_any_schema(
    connection: &Connection,
    state: &ConnectionState,
    configure: impl Fn() -> rusqlite::Result<()>,
) -> rusqlite::Result<()> {
    let option = DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA;
    match configure() {
        Err(error) if is_corruption(&error) && !connection.db_config(option)? => {}
        result => return result,
    }
    state.record_schema_change(SchemaState::Modified);
    // With this option SQLite skips the entries that it cannot parse.
    connection.set_db_config(option, true)?;
    let result = configure();
    connection.set_db_config(option, false).and(result)
}

impl Handles {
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
        self.attachment.take();
        // SAFETY: the handles are dropped once, before the connection, which came from a `Box`.
        unsafe {
            ManuallyDrop::drop(&mut self.handles);
            drop(Box::from_raw(self.connection.as_ptr()));
        }
    }
}
