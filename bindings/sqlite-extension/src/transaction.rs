//! What the driver's connection reveals about its write transaction.
//!
//! An autocommit statement with `RETURNING` yields its rows first, and commits when it is stepped to
//! its end or reset. A writable blob handle commits when it is closed. Drivers ignore the result of
//! a reset or a close, so the caller can hold a result of a write that SQLite then rolls back. This
//! module calls such a transaction a *deferred commit*. A write behind one that got `SQLITE_BUSY` and
//! was not reset is one too.
//!
//! Invariant: outside an explicit transaction, a rollback has discarded a result, unless it happens
//! in the first step of the only write statement, or nothing has changed.
//!
//! A lock can outlive that step: SQLite keeps it if the statement finds a changed schema beside an
//! open cursor, or gets `SQLITE_BUSY` from an attached file. The next write then takes no lock. Such
//! a transaction is *provisional*, and is classified again when it changes its first page.
//!
//! The driver owns the hooks, so everything here only inspects the connection. Each function
//! requires that the connection is open and that this thread holds it.

use std::ffi::{CStr, c_char, c_int};
use std::ptr::{NonNull, null, null_mut};

use pagegate::binding::find_first_keyword;
use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_file, sqlite3_stmt};

use crate::api;
use crate::overlap::can_suspend_statements;
use crate::private_fields::is_suspended;

/// The index of the first attached schema, after `main` and `temp`.
const FIRST_ATTACHED_INDEX: c_int = 2;

/// The oldest version known to keep the row of a statement until its next step returns.
const KEPT_ROW_VERSION_NUMBER: c_int = 3_042_000;

/// The instructions that a statement runs until it finds a changed schema of `main`: `Init` and
/// `Transaction`. A later step that returns runs at least three more.
const SCHEMA_CHECK_STEP_COUNT: c_int = 2;

/// The connection's state when it took the RESERVED lock.
pub struct WriteTransaction {
    total_change_count: i64,
    committer: Committer,
    is_provisional: bool,
    /// Whether a `PRAGMA journal_mode` may run, after which a page can change unobserved. One that is
    /// compiled later is declined.
    can_close_journal: bool,
    /// See [`has_statement_journal_with_rows`].
    has_statement_journal: bool,
}

/// What ends a transaction.
#[derive(Clone, Copy)]
enum Committer {
    /// A statement or a call that reports a failed commit: `COMMIT`, `RELEASE`, `VACUUM`, a backup.
    Explicit,
    /// The only running write, apart from those inside it.
    Statement(StatementState),
    /// The last of several writes to end.
    Unknown,
}

#[derive(Clone, Copy)]
struct StatementState {
    /// Only compared, because the statement may have been finalized.
    address: usize,
    /// SQLite updates this counter only when a step returns.
    step_count: c_int,
    reprepare_count: c_int,
    has_row: bool,
    can_return_row: bool,
}

unsafe fn iter_statements(connection: *mut sqlite3) -> impl Iterator<Item = *mut sqlite3_stmt> {
    let get_next = move |statement| {
        // SAFETY: the module's contract. `statement` is null or one of the connection's statements.
        Some(unsafe { api::next_stmt(connection, statement) }).filter(|next| !next.is_null())
    };
    std::iter::successors(get_next(null_mut()), move |statement| get_next(*statement))
}

/// Iterates over the statements that have started, and have neither finished nor been reset.
unsafe fn iter_running_statements(
    connection: *mut sqlite3,
) -> impl Iterator<Item = *mut sqlite3_stmt> {
    // SAFETY: the module's contract.
    unsafe { iter_statements(connection).filter(|statement| api::stmt_busy(*statement) != 0) }
}

pub unsafe fn iter_running_writes(
    connection: *mut sqlite3,
) -> impl Iterator<Item = *mut sqlite3_stmt> {
    // SAFETY: the module's contract.
    unsafe {
        iter_running_statements(connection).filter(|statement| api::stmt_readonly(*statement) == 0)
    }
}

/// Returns whether the write `statement` has a `RETURNING` clause.
pub unsafe fn has_returning_clause(statement: *mut sqlite3_stmt) -> bool {
    // SAFETY: the module's contract.
    unsafe {
        api::column_count(statement) > 0 && !starts_with_keyword(get_text(statement), "PRAGMA")
    }
}

/// Returns the text of `statement`, which is valid until it is finalized. A blob handle's is empty.
unsafe fn get_text<'a>(statement: *mut sqlite3_stmt) -> &'a [u8] {
    // SAFETY: the module's contract. The text is a C string or null.
    unsafe {
        let text = api::sql(statement);
        if text.is_null() { &[] } else { CStr::from_ptr(text).to_bytes() }
    }
}

fn starts_with_keyword(text: &[u8], keyword: &str) -> bool {
    find_first_keyword(text).eq_ignore_ascii_case(keyword.as_bytes())
}

fn contains_word(text: &[u8], word: &str) -> bool {
    text.windows(word.len()).any(|bytes| bytes.eq_ignore_ascii_case(word.as_bytes()))
}

/// Returns whether `text` qualifies a table with `main`, as each statement of a virtual table does.
fn has_main_qualifier(text: &[u8]) -> bool {
    let qualifiers = [" main.", "\tmain.", "\nmain.", "'main'.", r#""main"."#];
    qualifiers.iter().any(|qualifier| contains_word(text, qualifier))
}

/// Returns whether a running statement starts with one of `keywords`.
///
/// # Safety
/// See the module's comment.
pub unsafe fn has_running_keyword(connection: *mut sqlite3, keywords: &[&str]) -> bool {
    let is_match = |text| keywords.iter().any(|keyword| starts_with_keyword(text, keyword));
    // SAFETY: the caller's contract.
    unsafe { iter_running_statements(connection).any(|statement| is_match(get_text(statement))) }
}

/// Returns whether a statement that ends an explicit transaction is running.
unsafe fn has_running_commit(connection: *mut sqlite3) -> bool {
    // SAFETY: the module's contract.
    unsafe { has_running_keyword(connection, &["COMMIT", "END", "RELEASE"]) }
}

/// Returns whether a write statement is running. `COMMIT` and `RELEASE` count as read-only.
///
/// # Safety
/// See the module's comment.
pub unsafe fn has_running_write(connection: *mut sqlite3) -> bool {
    // SAFETY: the caller's contract.
    unsafe { iter_running_writes(connection).next().is_some() }
}

/// Returns whether a statement may be running inside another. The outer one can ignore its error, as
/// R*Tree and `ALTER TABLE` do, and then continues although SQLite has rolled back.
///
/// # Safety
/// See the module's comment.
pub unsafe fn has_several_running_statements(connection: *mut sqlite3) -> bool {
    // SAFETY: the caller's contract.
    unsafe { iter_running_statements(connection).nth(1).is_some() }
}

/// Returns whether a failed page access ends exactly one statement, which reports it.
///
/// # Safety
/// See the module's comment.
pub unsafe fn is_page_error_reported(connection: *mut sqlite3) -> bool {
    // SAFETY: the caller's contract.
    unsafe {
        let mut statements = iter_running_statements(connection);
        let (Some(statement), None) = (statements.next(), statements.next()) else { return false };
        let text = get_text(statement);
        if starts_with_keyword(text, "PRAGMA") {
            // `sqlite3_serialize` reads under a pragma. The two checks return the error as a row.
            return contains_word(text, "_check");
        }
        // A virtual table runs statements while another is compiled, and R*Tree ignores an error
        // there. Each is a blob handle or names its schema. SQLite's read of the schema is reported.
        !text.is_empty() && !has_main_qualifier(text) || text.starts_with(br#"SELECT*FROM"main"."#)
    }
}

/// Returns whether the statement is running under which `sqlite3_serialize` reads the database.
///
/// # Safety
/// See the module's comment.
pub unsafe fn is_serializing(connection: *mut sqlite3) -> bool {
    let is_match = |text: &[u8]| text.eq_ignore_ascii_case(br#"PRAGMA "main".page_count"#);
    // SAFETY: the caller's contract.
    unsafe { iter_running_statements(connection).any(|statement| is_match(get_text(statement))) }
}

/// Returns whether a running write needs the EXCLUSIVE lock together with the RESERVED one.
///
/// After a `BEGIN EXCLUSIVE` that got only the first, SQLite would keep it under an open cursor.
/// `PRAGMA incremental_vacuum` returns rows before it commits, so a reader must fail it earlier.
///
/// # Safety
/// See the module's comment.
pub unsafe fn needs_exclusive_lock(connection: *mut sqlite3) -> bool {
    // SAFETY: the caller's contract.
    unsafe {
        iter_running_writes(connection).map(|statement| get_text(statement)).any(|text| {
            starts_with_keyword(text, "BEGIN") && contains_word(text, "EXCLUSIVE")
                || is_incremental_vacuum(text) && api::get_autocommit(connection) != 0
        })
    }
}

/// Iterates over the texts of the pragmas that write, are compiled and have not run. Each later run
/// compiles such a pragma again.
unsafe fn iter_pending_pragmas<'a>(connection: *mut sqlite3) -> impl Iterator<Item = &'a [u8]> {
    // SAFETY: the module's contract.
    unsafe {
        iter_statements(connection)
            .filter(|statement| api::stmt_status(*statement, ffi::SQLITE_STMTSTATUS_RUN, 0) == 0)
            .filter(|statement| api::stmt_readonly(*statement) == 0)
            .map(|statement| get_text(statement))
            .filter(|text| starts_with_keyword(text, "PRAGMA"))
    }
}

fn is_incremental_vacuum(text: &[u8]) -> bool {
    starts_with_keyword(text, "PRAGMA") && contains_word(text, "incremental_vacuum")
}

/// Two kinds of statements return rows without columns: that of a blob handle, which has no text,
/// and `PRAGMA incremental_vacuum`. Later writes of the connection commit only with them.
unsafe fn can_return_row(statement: *mut sqlite3_stmt) -> bool {
    // SAFETY: the module's contract.
    let (text, column_count) = unsafe { (get_text(statement), api::column_count(statement)) };
    column_count > 0 || text.is_empty() || is_incremental_vacuum(text)
}

unsafe fn iter_write_states(connection: *mut sqlite3) -> impl Iterator<Item = StatementState> {
    // SAFETY: the module's contract.
    unsafe { iter_running_writes(connection).map(|statement| StatementState::read(statement)) }
}

/// Returns whether an autocommit write may return rows with its statement journal open. Before SQLite
/// 3.55 a `BEGIN` then forgets that journal, and the next statement that fails rolls it back.
unsafe fn has_statement_journal_with_rows(connection: *mut sqlite3) -> bool {
    // SAFETY: the module's contract.
    unsafe {
        can_suspend_statements()
            && api::get_autocommit(connection) != 0
            && iter_running_writes(connection).any(|it| has_returning_clause(it))
            && has_several_running_statements(connection)
    }
}

/// Returns whether `statement` can have returned a row although it has none now.
unsafe fn can_hide_row(statement: *mut sqlite3_stmt) -> bool {
    // SAFETY: the module's contract.
    unsafe {
        can_return_row(statement)
            && (api::column_count(statement) == 0
                || api::libversion_number() < KEPT_ROW_VERSION_NUMBER)
    }
}

impl StatementState {
    unsafe fn read(statement: *mut sqlite3_stmt) -> Self {
        // SAFETY: the module's contract.
        unsafe {
            Self {
                address: statement.addr(),
                step_count: api::stmt_status(statement, ffi::SQLITE_STMTSTATUS_VM_STEP, 0),
                reprepare_count: api::stmt_status(statement, ffi::SQLITE_STMTSTATUS_REPREPARE, 0),
                has_row: api::data_count(statement) > 0,
                can_return_row: can_return_row(statement),
            }
        }
    }

    /// Returns whether the statement is still in the step in which it had this state, and every
    /// other running write can be one of a virtual table or a function inside it.
    unsafe fn is_in_same_step(self, connection: *mut sqlite3) -> bool {
        let mut is_running = false;
        // SAFETY: the module's contract.
        for current in unsafe { iter_write_states(connection) } {
            if current.address == self.address {
                // `has_row` alone is not enough: SQLite 3.40 clears it as the next step begins.
                is_running = !current.has_row
                    && (current.step_count, current.reprepare_count, current.can_return_row)
                        == (self.step_count, self.reprepare_count, self.can_return_row);
            } else if current.can_return_row {
                return false;
            }
        }
        // SAFETY: the module's contract.
        is_running && unsafe { api::get_autocommit(connection) } != 0
    }
}

unsafe fn find_committer(connection: *mut sqlite3) -> Committer {
    // SAFETY: the module's contract.
    unsafe {
        if api::get_autocommit(connection) == 0 {
            return Committer::Explicit;
        }
        let mut writes = iter_write_states(connection);
        match (writes.next(), writes.next()) {
            (None, _) => Committer::Explicit,
            (Some(_), None) if has_running_begin(connection) => Committer::Explicit,
            (Some(state), None) => Committer::Statement(state),
            (Some(_), Some(_)) => Committer::Unknown,
        }
    }
}

/// `BEGIN IMMEDIATE` takes its locks before it leaves autocommit mode.
unsafe fn has_running_begin(connection: *mut sqlite3) -> bool {
    // SAFETY: the module's contract.
    unsafe { iter_running_writes(connection).any(|it| starts_with_keyword(get_text(it), "BEGIN")) }
}

impl WriteTransaction {
    /// # Safety
    /// See the module's comment.
    pub unsafe fn begin(connection: *mut sqlite3) -> Self {
        // SAFETY: the caller's contract.
        unsafe {
            let committer = find_committer(connection);
            let is_provisional = match committer {
                Committer::Explicit => {
                    has_attached_file(connection)
                        && api::get_autocommit(connection) != 0
                        && has_running_begin(connection)
                }
                Committer::Statement(_) => {
                    has_attached_file(connection) || has_several_running_statements(connection)
                }
                Committer::Unknown => false,
            };
            let mut transaction = Self {
                total_change_count: api::total_changes64(connection),
                committer,
                is_provisional,
                has_statement_journal: has_statement_journal_with_rows(connection),
                can_close_journal: is_provisional
                    && iter_pending_pragmas(connection).any(|it| contains_word(it, "journal_mode")),
            };
            // After a nested write has failed and rolled back, R*Tree runs the next one.
            let is_outer = |it: &*mut sqlite3_stmt| !has_main_qualifier(get_text(*it));
            if matches!(committer, Committer::Unknown)
                && iter_running_writes(connection).filter(is_outer).count() == 1
                && let Some(state) = transaction.find_outer_write(connection)
            {
                transaction.committer = Committer::Statement(state);
            }
            transaction
        }
    }

    pub fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    /// Returns whether `BEGIN` has taken the lock, and only an attached file can keep it from ending.
    pub fn is_provisional_begin(&self) -> bool {
        self.is_provisional && matches!(self.committer, Committer::Explicit)
    }

    /// Returns whether a caller can get a result of this transaction before it has committed.
    pub fn is_deferred_commit(&self) -> bool {
        self.is_provisional
            || match self.committer {
                Committer::Explicit => false,
                Committer::Statement(state) => state.can_return_row,
                Committer::Unknown => true,
            }
    }

    /// Classifies a provisional transaction as its first page changes, and returns whether it must
    /// count as a deferred commit.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn begin_journal(&mut self, connection: *mut sqlite3) -> bool {
        // SAFETY: the caller's contract.
        unsafe {
            self.has_statement_journal |= has_statement_journal_with_rows(connection);
            let current = find_committer(connection);
            let is_nested =
                matches!(current, Committer::Unknown) || self.is_explicit_commit(connection);
            // A blob handle changes pages after its step has returned.
            let has_blob = iter_running_writes(connection).any(|it| get_text(it).is_empty());
            if self.has_returned_result(connection)
                || has_blob && !matches!(current, Committer::Explicit)
            {
                self.committer = Committer::Unknown;
            } else if !(is_nested && self.is_committer_running(connection)) {
                self.committer = match current {
                    Committer::Unknown => {
                        self.find_outer_write(connection).map_or(current, Committer::Statement)
                    }
                    _ => current,
                };
            }
            self.is_provisional = false;
            // A nested write looks like one behind a statement that an attached file has suspended.
            self.is_deferred_commit() || is_nested && has_attached_file(connection)
        }
    }

    /// Returns the write that runs the others, if it is in its first step.
    ///
    /// The counters show that for the statement that took the lock and was compiled again. Any other
    /// running write is in that step if it has returned no row, unless `SQLITE_BUSY` has suspended it.
    /// Choosing a nested write is safe: it ends first, and a rollback then counts as hidden.
    unsafe fn find_outer_write(&self, connection: *mut sqlite3) -> Option<StatementState> {
        // SAFETY: the module's contract.
        unsafe {
            if let Committer::Statement(state) = self.committer {
                let recompiled_state = StatementState {
                    step_count: state.step_count.wrapping_add(SCHEMA_CHECK_STEP_COUNT),
                    reprepare_count: state.reprepare_count.wrapping_add(1),
                    ..state
                };
                if recompiled_state.is_in_same_step(connection) {
                    return Some(recompiled_state);
                }
            }
            if iter_running_writes(connection).any(|it| is_suspended(it)) {
                return None;
            }
            let has_taken_lock = |statement: *mut sqlite3_stmt| match self.committer {
                Committer::Statement(state) => state.address == statement.addr(),
                _ => false,
            };
            iter_running_writes(connection)
                .find(|it| has_taken_lock(*it) || !has_main_qualifier(get_text(*it)))
                .filter(|statement| !can_hide_row(*statement))
                .map(|statement| StatementState::read(statement))
                .filter(|state| state.is_in_same_step(connection))
        }
    }

    /// Returns whether the caller has had no result since the lock, other than those inside an
    /// explicit transaction.
    unsafe fn is_committer_running(&self, connection: *mut sqlite3) -> bool {
        // SAFETY: the module's contract.
        unsafe {
            match self.committer {
                Committer::Explicit if self.is_provisional => {
                    api::get_autocommit(connection) == 0 || has_running_commit(connection)
                }
                Committer::Explicit => true,
                Committer::Statement(state) => state.is_in_same_step(connection),
                Committer::Unknown => false,
            }
        }
    }

    /// Returns whether the caller may hold a result of the transaction, and would not see an error
    /// of its commit.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn has_returned_result(&self, connection: *mut sqlite3) -> bool {
        // SAFETY: the caller's contract.
        unsafe {
            // A virtual table can hold its changes in memory until the commit.
            let is_unchanged = self.is_provisional
                && !self.can_close_journal
                && api::total_changes64(connection) == self.total_change_count;
            !is_unchanged && !self.is_committer_running(connection)
        }
    }

    /// Returns whether a `COMMIT` is running, and a failed statement may have undone rows that were
    /// returned before the `BEGIN`.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn may_have_undone_result(&self, connection: *mut sqlite3) -> bool {
        // SAFETY: the caller's contract.
        self.has_statement_journal
            && unsafe { has_running_commit(connection) && self.has_returned_result(connection) }
    }

    /// Returns whether a caller may see the transaction succeed if it is rolled back now.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn can_hide_rollback(&self, connection: *mut sqlite3) -> bool {
        // SAFETY: the caller's contract.
        unsafe {
            // A failed RELEASE leaves its savepoint open, and a second one succeeds without a call.
            self.has_returned_result(connection)
                || self.is_explicit_commit(connection)
                    && has_running_keyword(connection, &["RELEASE"])
        }
    }

    /// Returns whether a statement is committing this explicit transaction. SQLite enters autocommit
    /// mode for that.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn is_explicit_commit(&self, connection: *mut sqlite3) -> bool {
        // SAFETY: the caller's contract.
        matches!(self.committer, Committer::Explicit)
            && unsafe { api::get_autocommit(connection) != 0 && has_running_commit(connection) }
    }

    /// Returns false if the transaction has only taken its lock, as `BEGIN IMMEDIATE` does.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn has_written(&self, connection: *mut sqlite3) -> bool {
        // SAFETY: the caller's contract.
        unsafe {
            // A virtual table can hold its changes in memory until the commit.
            api::total_changes64(connection) != self.total_change_count
                || has_journal_header(connection)
                || iter_running_writes(connection).next().is_some()
        }
    }
}

/// Returns the rollback journal of the main database. It has methods if it is open.
///
/// # Safety
/// See the module's comment.
pub unsafe fn find_journal(connection: *mut sqlite3) -> Option<NonNull<sqlite3_file>> {
    let (mut journal, operation) = (null_mut::<sqlite3_file>(), ffi::SQLITE_FCNTL_JOURNAL_POINTER);
    // SAFETY: the caller's contract. The operation stores a file.
    unsafe { api::file_control(connection, null(), operation, (&raw mut journal).cast()) };
    NonNull::new(journal)
}

/// SQLite writes the journal's header before it changes the first page in its cache. At the end of
/// the transaction it closes the journal, truncates it or zeroes the header.
unsafe fn has_journal_header(connection: *mut sqlite3) -> bool {
    let mut first_byte = 0_u8;
    // SAFETY: the module's contract.
    unsafe {
        let Some(journal) = find_journal(connection).map(NonNull::as_ptr) else { return true };
        let Some(read) = (*journal).pMethods.as_ref().and_then(|methods| methods.xRead) else {
            return false;
        };
        match read(journal, (&raw mut first_byte).cast(), 1, 0) {
            ffi::SQLITE_OK => first_byte != 0,
            code => code != ffi::SQLITE_IOERR_SHORT_READ,
        }
    }
}

/// Returns whether an attached database other than VACUUM's copy is in a write transaction. SQLite
/// uses a super-journal for that only in some journal modes.
///
/// # Safety
/// See the module's comment.
pub unsafe fn is_writing_attached_database(connection: *mut sqlite3) -> bool {
    // SAFETY: the caller's contract. A schema's name is a C string.
    unsafe {
        let is_vacuum_copy = |schema: *const c_char| {
            CStr::from_ptr(schema).to_bytes().starts_with(b"vacuum_")
                && !has_path(connection, schema)
        };
        iter_attached_schemas(connection)
            .filter(|schema| api::txn_state(connection, *schema) == ffi::SQLITE_TXN_WRITE)
            .any(|schema| !is_vacuum_copy(schema))
    }
}

/// Returns whether an attached database can be locked by another connection.
unsafe fn has_attached_file(connection: *mut sqlite3) -> bool {
    // SAFETY: the module's contract.
    unsafe { iter_attached_schemas(connection).any(|schema| is_lockable(connection, schema)) }
}

/// Connections can share a database of the VFS `memdb`, whose path SQLite may hide.
pub unsafe fn is_lockable(connection: *mut sqlite3, schema: *const c_char) -> bool {
    let mut vfs = null_mut::<ffi::sqlite3_vfs>();
    // SAFETY: the module's contract. The operation stores a VFS, whose name is a C string.
    unsafe {
        if can_suspend_statements() {
            let operation = ffi::SQLITE_FCNTL_VFS_POINTER;
            api::file_control(connection, schema, operation, (&raw mut vfs).cast());
        }
        has_path(connection, schema)
            || vfs.as_ref().is_some_and(|vfs| CStr::from_ptr(vfs.zName) == c"memdb")
    }
}

unsafe fn has_path(connection: *mut sqlite3, schema: *const c_char) -> bool {
    // SAFETY: the module's contract. The result is a C string or null.
    unsafe { api::db_filename(connection, schema).as_ref().is_some_and(|byte| *byte != 0) }
}

pub unsafe fn iter_attached_schemas(
    connection: *mut sqlite3,
) -> impl Iterator<Item = *const c_char> {
    // SAFETY: the module's contract.
    let get_name = move |index| unsafe { api::db_name(connection, index) };
    (FIRST_ATTACHED_INDEX..).map(get_name).take_while(|schema| !schema.is_null())
}
