//! What a connection shares with the callbacks that SQLite makes on it.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_int};
use std::ptr::NonNull;
use std::rc::Rc;
use std::sync::Arc;

use rusqlite::ffi;

use super::schema_key::SchemaKey;
use crate::commit::PendingCommit;
use crate::file::{DatabaseFile, Failure};
use crate::function_definition::LibraryDefinition;

/// Who runs statements on the connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Phase {
    #[default]
    Library,
    Setup,
    /// A closure between the library's BEGIN and COMMIT.
    Transaction,
    /// A closure that controls its own transactions.
    Autocommit,
    /// The library's COMMIT.
    Commit,
}

/// How SQLite's parsed schema compares with the one that a call must begin with.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SchemaState {
    Loaded,
    /// The connection is new, or its schema may have been reset, as by the rollback of a change.
    #[default]
    Unloaded,
    /// It may have changes that no rollback undoes, or lack statistics that the file has.
    Modified,
}

/// What a call has changed beside the pages of the main database, the flags and new attachments.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SideEffect {
    #[default]
    None,
    /// State that ends with the connection: a setting, a `DETACH`, or a commit to `temp`.
    Connection,
    /// A commit to an attached file.
    File,
}

#[derive(Default)]
pub(super) struct ConnectionState {
    pub file: RefCell<DatabaseFile>,
    pub handle: Cell<*mut ffi::sqlite3>,
    /// The main database's rollback journal, whether it is open or not.
    pub journal: Cell<Option<NonNull<ffi::sqlite3_file>>>,
    pub phase: Cell<Phase>,
    /// The file's first failure in this call. It is the call's result, whatever the closure returns.
    pub failure: RefCell<Option<Failure>>,
    /// A page access has failed. SQLite may have ignored that, and changed its cached pages outside
    /// of any transaction, so every later access fails and the connection serves no further call.
    /// A miss that [`Self::can_undo_miss`] permits does not count.
    pub has_page_error: Cell<bool>,
    /// The connection was private before this call, so a new one cannot replace it.
    pub has_earlier_state: Cell<bool>,
    /// SQLite holds a lock on the main database, and so does not check its cached pages.
    pub is_locked: Cell<bool>,
    /// The most lasting change of this call that discarding its staged pages does not undo.
    pub side_effect: Cell<SideEffect>,
    /// [`Self::count_written_pages`] before this script, unless it has compiled `ATTACH` or `DETACH`.
    pub initial_write_count: Cell<Option<(c_int, usize)>>,
    /// A commit to an attached file has begun, which `side_effect` lacks because it may change nothing.
    pub has_unverified_file_commit: Cell<bool>,
    /// A temporary object exists, or this call has compiled a statement that creates one or sets a
    /// header field of `temp`.
    pub has_temporary_object: Cell<bool>,
    /// The names of the schemas that were attached before this call.
    pub initial_attachments: RefCell<Vec<CString>>,
    /// A schema may have no journal, which otherwise shows whether a transaction has changed it.
    pub may_lack_journal: Cell<bool>,
    /// Some schema of the connection has had a virtual table, whose module may cache what it writes.
    pub has_virtual_table: Cell<bool>,
    /// The connection has state that belongs to one database, so that it cannot be shared.
    pub is_private: Cell<bool>,
    /// An explicit transaction ended without the application asking for it. Statements that were
    /// meant to be part of it must not commit alone.
    pub is_aborted: Cell<bool>,
    /// A write in autocommit mode was rolled back after it had returned rows.
    pub has_discarded_rows: Cell<bool>,
    /// The closure may run again, so it must not change the connection.
    pub is_repeatable: Cell<bool>,
    /// The private connection keeps `changes()` from one call to the next.
    pub keeps_change_count: Cell<bool>,
    /// The library's definitions of `like`. There are none if the application had defined it.
    pub like_functions: RefCell<Vec<LibraryDefinition>>,
    /// `case_sensitive_like` has defined `like`, with which a schema that uses it is malformed.
    pub has_like_of_pragma: Cell<bool>,
    /// This call has turned `case_sensitive_like` on, and not off again.
    pub has_changed_like: Cell<bool>,
    /// The connection has run `case_sensitive_like`.
    pub has_run_like_pragma: Cell<bool>,
    /// This call has had `writable_schema` on, so SQLite may have skipped an index with that `like`.
    pub had_writable_schema: Cell<bool>,
    /// This call has compiled a write that may miss an index with `like`, for either reason.
    pub has_write_with_changed_like: Cell<bool>,
    /// The math functions that the library has registered.
    pub math_functions: RefCell<Vec<LibraryDefinition>>,
    /// One of them has run in this call.
    pub has_run_math_function: Rc<Cell<bool>>,
    /// The application has had the raw connection since the last search for UTF-16 math functions.
    pub may_have_utf16_math_function: Cell<bool>,
    /// The application has had the raw connection, on which it may have replaced a hook.
    pub has_raw_access: Cell<bool>,
    /// SQLite has called the library's authorizer since this was last cleared.
    pub was_authorizer_called: Cell<bool>,
    /// The same for the library's progress handler.
    pub was_progress_reported: Cell<bool>,
    /// Why the authorizer denied the last statement that it denied.
    pub denial: Cell<Option<&'static str>>,
    /// The number of `Statement`s that exist.
    pub statement_count: Cell<usize>,
    /// This call has compiled a change of the schema or the statistics, so the cached statements
    /// may describe another schema.
    pub has_compiled_schema_change: Cell<bool>,
    pub schema_state: Cell<SchemaState>,
    /// The key with which the connection was last used, if that has a full-text table.
    pub full_text_key: RefCell<Option<Arc<SchemaKey>>>,
    /// This call has compiled a `DROP VIEW`. SQLite does not check the schema in a cached statement
    /// that opens no table, as a query of a view over `VALUES` does.
    pub has_dropped_view: Cell<bool>,
    /// A `CREATE INDEX` has been compiled since the cache was flushed. That changes the row estimate of
    /// its table, but expires no statement if it then fails.
    pub has_outdated_plans: Cell<bool>,
}

impl ConnectionState {
    pub fn record_failure(&self, failure: impl Into<Failure>) {
        self.failure.borrow_mut().get_or_insert(failure.into());
    }

    pub fn has_missed_page(&self) -> bool {
        matches!(*self.failure.borrow(), Some(Failure::AbsentPage(_)))
    }

    /// Returns whether the connection can be restored if a miss fails now.
    ///
    /// A failed read rolls the transaction back. If its statement is nested, the outer one may ignore
    /// that, and then changes cached pages without a journal. Those of the main database can be
    /// dropped, and those of any other schema cannot.
    pub fn can_undo_miss(&self) -> bool {
        let mut other_states = (TEMPORARY_INDEX..).map_while(|it| self.get_transaction_state(it));
        let is_writing_other_schema = other_states.any(|it| it == ffi::SQLITE_TXN_WRITE);
        self.side_effect.get() == SideEffect::None
            && !self.may_lack_journal.get()
            && !(is_writing_other_schema && self.iter_running_statements().nth(1).is_some())
    }

    pub fn record_side_effect(&self, side_effect: SideEffect) {
        self.side_effect.set(self.side_effect.get().max(side_effect));
    }

    /// Returns how many pages SQLite has written to the current schemas, and how many of those are attached.
    pub fn count_written_pages(&self) -> (c_int, usize) {
        let (operation, mut count, mut maximum) = (ffi::SQLITE_DBSTATUS_CACHE_WRITE, 0, 0);
        // SAFETY: the connection is open, and both pointers are valid.
        unsafe {
            ffi::sqlite3_db_status(
                self.handle.get(),
                operation,
                &raw mut count,
                &raw mut maximum,
                0,
            )
        };
        (count, self.iter_attachments().count())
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

    /// Records a statement that may leave the parsed schema in `schema_state`.
    pub fn record_schema_change(&self, schema_state: SchemaState) {
        self.has_compiled_schema_change.set(true);
        self.schema_state.set(self.schema_state.get().max(schema_state));
    }

    /// Returns the call's changes. If the backlog is full, `backlog_policy` may refuse them.
    pub fn take_commit(&self) -> Result<Option<PendingCommit>, Failure> {
        let mut file = self.file.borrow_mut();
        let commit = file.take_commit()?;
        if commit.as_ref().is_some_and(|commit| !commit.is_reserved()) {
            file.get_generation().check_backlog_policy()?;
        }
        Ok(commit)
    }

    pub fn is_autocommit(&self) -> bool {
        // SAFETY: the connection is open whenever it runs a callback or a call.
        unsafe { ffi::sqlite3_get_autocommit(self.handle.get()) != 0 }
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
                .map(|sql| super::keyword::find_first_keyword(CStr::from_ptr(sql).to_bytes()))
                .any(|first| first.eq_ignore_ascii_case(keyword))
        }
    }

    /// Iterates over the names of the attached schemas. Run no statement meanwhile.
    pub fn iter_attachments(&self) -> impl Iterator<Item = &CStr> {
        // SAFETY: the connection is open, and each name is a C string until its schema is detached.
        (FIRST_ATTACHED_INDEX..).map_while(|index| unsafe {
            let name = ffi::sqlite3_db_name(self.handle.get(), index);
            (!name.is_null()).then(|| CStr::from_ptr(name))
        })
    }

    /// Returns the `sqlite3_txn_state` of schema `index`, or `None` if it does not exist.
    pub fn get_transaction_state(&self, index: i32) -> Option<i32> {
        // SAFETY: the connection is open, and these calls only inspect it.
        unsafe {
            let name = ffi::sqlite3_db_name(self.handle.get(), index);
            (!name.is_null()).then(|| ffi::sqlite3_txn_state(self.handle.get(), name))
        }
    }
}

/// The index of the schema `temp`.
pub(super) const TEMPORARY_INDEX: i32 = 1;

/// The index of the first attached schema, after `main` and `temp`.
pub(super) const FIRST_ATTACHED_INDEX: i32 = 2;
