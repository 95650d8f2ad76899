//! What a connection shares with the callbacks that SQLite makes on it.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int};
use std::ptr::NonNull;

use rusqlite::ffi;

use super::in_place::InPlacePages;
use super::keyword::find_first_keyword;
use super::settings::AssignedPragmas;
use super::statement_timer::StatementTimer;
use crate::file::{DatabaseFile, Failure};

/// Who runs statements on the connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Phase {
    #[default]
    Library,
    /// The application's `ConnectionSetup`, while the file is empty and has no generation.
    Setup,
    /// A closure between the library's BEGIN and COMMIT.
    Transaction,
    /// A closure that controls its own transactions.
    Autocommit,
    /// The library's COMMIT.
    Commit,
}

/// SQLite's `locking_mode`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Locking {
    #[default]
    Normal,
    /// The file reports a constant size, and SQLite may use the host's pages in place.
    Exclusive,
}

/// How long pragmas, temporary objects and attachments may last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum StateScope {
    /// A call that ends with any fails.
    #[default]
    Call,
    /// The connection serves one shell, and has no such state yet.
    EmptySession,
    /// The connection serves one shell, and a new one would lack its state.
    Session,
}

/// Which calls the connection can serve after this one. Within a call it only advances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reuse {
    /// Those of every database with its `SchemaKey`.
    #[default]
    SameKey,
    /// Those of its database, whose key may have changed.
    NewKey,
    /// None, because it may differ from a new connection.
    Never,
    /// None, because a page access has failed. SQLite may have ignored that, and changed its cached
    /// pages outside of any transaction, so every later access fails too.
    Failed,
}

/// How SQLite's parsed schema compares with the one that a call must begin with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SchemaState {
    Loaded,
    /// It may have been reset, as by the rollback of a change.
    Unloaded,
    /// It may have changes that no rollback undoes, or lack statistics that the file has.
    #[default]
    Modified,
}

/// When the cached statements have to be dropped, because SQLite would not compile them again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CacheFlush {
    #[default]
    Never,
    /// The call has compiled a change of the schema or of the statistics.
    AfterCall,
    /// A `CREATE INDEX` changes the row estimate of its table, and expires no statement if it fails.
    BeforeNextStatement,
    /// After a `DROP VIEW`. SQLite does not check the schema in a statement that opens no table.
    BeforeEachStatement,
}

/// A rollback that the call has not asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum ImplicitRollback {
    #[default]
    None,
    /// It has ended an explicit transaction, whose later statements must not commit alone.
    OfTransaction,
    /// It has undone a write in autocommit mode that had returned rows, so the call must fail.
    OfReturnedRows,
}

/// Which calls of the connection may change the table of the wake time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WakeTableUse {
    #[default]
    None,
    ThisCall,
    /// The application has compiled a write of its own, which a cache may keep.
    EveryCall,
}

/// A callback that SQLite does not return when it is replaced.
#[derive(Clone, Copy)]
pub(super) enum Callback {
    Authorizer,
    ProgressHandler,
}

#[derive(Default)]
pub(super) struct ConnectionState {
    pub file: RefCell<DatabaseFile>,
    pub handle: Cell<*mut ffi::sqlite3>,
    /// The main database's rollback journal, whether it is open or not.
    pub journal: Cell<Option<NonNull<ffi::sqlite3_file>>>,
    pub in_place: RefCell<InPlacePages>,
    pub locking: Cell<Locking>,
    pub phase: Cell<Phase>,
    pub scope: Cell<StateScope>,
    pub reuse: Cell<Reuse>,
    pub schema_state: Cell<SchemaState>,
    pub cache_flush: Cell<CacheFlush>,
    pub implicit_rollback: Cell<ImplicitRollback>,
    pub wake_table_use: Cell<WakeTableUse>,
    pub statement_timer: StatementTimer,
    /// The number of `Statement`s that exist.
    pub statement_count: Cell<usize>,
    /// The file's first failure in this call. It is the call's result, whatever the closure returns.
    pub failure: RefCell<Option<Failure>>,
    /// Why the authorizer denied the last statement that it denied.
    pub denial: Cell<Option<&'static str>>,
    pub assigned_pragmas: RefCell<AssignedPragmas>,
    /// Whether `PRAGMA case_sensitive_like` has replaced the deterministic `like`.
    pub has_replaced_like: Cell<bool>,
    /// The virtual tables of the parsed schema.
    pub virtual_table_names: RefCell<Vec<String>>,
    /// One bit for each [`Callback`] that SQLite has called.
    pub callback_mask: Cell<u8>,
}

impl ConnectionState {
    pub fn record_failure(&self, failure: impl Into<Failure>) {
        self.failure.borrow_mut().get_or_insert(failure.into());
    }

    /// Stops the generation after a callback has panicked: its cache may differ from its log.
    #[cold]
    pub fn handle_panic(&self) {
        self.limit_reuse(Reuse::Failed);
        let mut file = self.file.borrow_mut();
        if file.is_bound() {
            self.record_failure(file.handle_panic());
        }
    }

    pub fn record_callback(&self, callback: Callback) {
        self.callback_mask.update(|mask| mask | 1 << callback as u8);
    }

    pub fn limit_reuse(&self, reuse: Reuse) {
        self.reuse.update(|current| current.max(reuse));
    }

    pub fn require_cache_flush(&self, cache_flush: CacheFlush) {
        self.cache_flush.update(|current| current.max(cache_flush));
    }

    /// Records a statement that may leave the parsed schema in `schema_state`.
    pub fn record_schema_change(&self, schema_state: SchemaState) {
        self.require_cache_flush(CacheFlush::AfterCall);
        self.schema_state.update(|current| current.max(schema_state));
    }

    /// Records a statement that may change the `SchemaKey` without changing the file's header.
    pub fn record_key_change(&self) {
        self.record_schema_change(SchemaState::Modified);
        self.limit_reuse(Reuse::NewKey);
    }

    /// Records a statement that may leave a pragma, a temporary object or an attachment behind.
    pub fn record_connection_change(&self) {
        match self.scope.get() {
            StateScope::Call => self.limit_reuse(Reuse::Never),
            StateScope::EmptySession | StateScope::Session => self.scope.set(StateScope::Session),
        }
    }

    /// Returns the value of a boolean `SQLITE_DBCONFIG` option.
    pub fn is_option_enabled(&self, option: c_int) -> bool {
        let mut is_enabled: c_int = 0;
        // SAFETY: the connection is open. With -1 such an option only reports the setting.
        unsafe {
            ffi::sqlite3_db_config(self.handle.get(), option, -1 as c_int, &raw mut is_enabled)
        };
        is_enabled != 0
    }

    pub fn is_autocommit(&self) -> bool {
        // SAFETY: the connection is open whenever it runs a callback or a call.
        unsafe { ffi::sqlite3_get_autocommit(self.handle.get()) != 0 }
    }

    /// Returns whether SQLite has a read or a write transaction on any schema.
    pub fn has_lock(&self) -> bool {
        // SAFETY: the connection is open, and null names every schema.
        unsafe {
            ffi::sqlite3_txn_state(self.handle.get(), std::ptr::null()) != ffi::SQLITE_TXN_NONE
        }
    }

    /// Iterates over the statements that have started, and have neither finished nor been reset.
    /// It visits every prepared statement, so only rare events use it.
    pub fn iter_running_statements(&self) -> impl Iterator<Item = *mut ffi::sqlite3_stmt> {
        let get_next = |statement| {
            // SAFETY: the connection is open, and `statement` is null or one of its statements.
            let next = unsafe { ffi::sqlite3_next_stmt(self.handle.get(), statement) };
            Some(next).filter(|next| !next.is_null())
        };
        std::iter::successors(get_next(std::ptr::null_mut()), move |statement| get_next(*statement))
            // SAFETY: as above.
            .filter(|statement| unsafe { ffi::sqlite3_stmt_busy(*statement) } != 0)
    }

    /// Returns whether a statement that starts with `keyword` is running. The authorizer cannot
    /// tell, because it is not called for a statement from the cache.
    pub fn is_statement_running(&self, keyword: &[u8]) -> bool {
        // SAFETY: these calls only inspect statements, whose text is a C string or null.
        unsafe {
            self.iter_running_statements()
                .map(|statement| ffi::sqlite3_sql(statement))
                .filter(|sql| !sql.is_null())
                .map(|sql| find_first_keyword(CStr::from_ptr(sql).to_bytes()))
                .any(|first| first.eq_ignore_ascii_case(keyword))
        }
    }
}
