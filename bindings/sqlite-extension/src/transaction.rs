//! What the driver's connection reveals about its write transaction.
//!
//! An autocommit statement with `RETURNING` yields its rows first, and commits when it is stepped to
//! its end or reset. A writable blob handle commits when it is closed. Drivers ignore the result of
//! a reset or a close, so the caller can hold a result of a write that SQLite then rolls back. This
//! module calls such a transaction a *deferred commit*. A write behind one that got `SQLITE_BUSY` and
//! was not reset is one too.
//!
//! The driver owns the hooks, so everything here only inspects the connection. Each function
//! requires that the connection is open and that this thread holds it.

use std::ffi::{CStr, c_char, c_int};
use std::ptr::{null, null_mut};

use pagegate::binding::find_first_keyword;
use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_file, sqlite3_stmt};

use crate::api;

/// The index of the first attached schema, after `main` and `temp`.
const FIRST_ATTACHED_INDEX: c_int = 2;

/// The connection's state when it took the RESERVED lock.
#[derive(Default)]
pub struct WriteTransaction {
    total_change_count: i64,
    deferring_statement: Option<StatementState>,
    /// Outside an explicit transaction, the running writes. SQLite commits when the last one ends.
    running_write_count: usize,
    /// Whether `BEGIN EXCLUSIVE` is running.
    pub is_exclusive: bool,
}

#[derive(Clone, Copy)]
struct StatementState {
    /// Only compared, because the statement may have been finalized.
    address: usize,
    /// SQLite updates this counter only when a step returns.
    step_count: c_int,
    reprepare_count: c_int,
    has_row: bool,
}

/// Iterates over the statements that have started, and have neither finished nor been reset.
unsafe fn iter_running_statements(
    connection: *mut sqlite3,
) -> impl Iterator<Item = *mut sqlite3_stmt> {
    // SAFETY: the module's contract. `statement` is null or one of the connection's statements.
    unsafe {
        let get_next = move |statement| {
            Some(api::next_stmt(connection, statement)).filter(|next| !next.is_null())
        };
        std::iter::successors(get_next(null_mut()), move |statement| get_next(*statement))
            .filter(|statement| api::stmt_busy(*statement) != 0)
    }
}

unsafe fn iter_running_writes(connection: *mut sqlite3) -> impl Iterator<Item = *mut sqlite3_stmt> {
    // SAFETY: the module's contract.
    unsafe {
        iter_running_statements(connection).filter(|statement| api::stmt_readonly(*statement) == 0)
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

/// Returns whether a statement that ends an explicit transaction is running.
///
/// # Safety
/// See the module's comment.
pub unsafe fn has_running_commit(connection: *mut sqlite3) -> bool {
    let is_commit =
        |text| ["COMMIT", "END", "RELEASE"].iter().any(|it| starts_with_keyword(text, it));
    // SAFETY: the caller's contract.
    unsafe { iter_running_statements(connection).any(|statement| is_commit(get_text(statement))) }
}

/// Returns whether a write statement is running. `COMMIT` and `RELEASE` count as read-only.
///
/// # Safety
/// See the module's comment.
pub unsafe fn has_running_write(connection: *mut sqlite3) -> bool {
    // SAFETY: the caller's contract.
    unsafe { iter_running_writes(connection).next().is_some() }
}

/// Two kinds of statements return rows without columns: that of a blob handle, which has no text,
/// and `PRAGMA incremental_vacuum`. Later writes of the connection commit only with them.
unsafe fn can_return_row(statement: *mut sqlite3_stmt) -> bool {
    // SAFETY: the module's contract.
    let (text, column_count) = unsafe { (get_text(statement), api::column_count(statement)) };
    column_count > 0 || text.is_empty() || contains_word(text, "incremental_vacuum")
}

/// Returns the state of the running write `statement`, if it returns to the caller before it ends.
unsafe fn inspect_deferring_statement(statement: *mut sqlite3_stmt) -> Option<StatementState> {
    // SAFETY: the module's contract.
    unsafe {
        can_return_row(statement).then(|| StatementState {
            address: statement.addr(),
            step_count: api::stmt_status(statement, ffi::SQLITE_STMTSTATUS_VM_STEP, 0),
            reprepare_count: api::stmt_status(statement, ffi::SQLITE_STMTSTATUS_REPREPARE, 0),
            has_row: api::data_count(statement) > 0,
        })
    }
}

unsafe fn iter_deferring_statements(
    connection: *mut sqlite3,
) -> impl Iterator<Item = StatementState> {
    // SAFETY: the module's contract.
    unsafe { iter_running_writes(connection).filter_map(|it| inspect_deferring_statement(it)) }
}

impl WriteTransaction {
    /// # Safety
    /// See the module's comment.
    pub unsafe fn begin(connection: *mut sqlite3) -> Self {
        // SAFETY: the caller's contract.
        unsafe {
            let total_change_count = api::total_changes64(connection);
            let mut state = Self { total_change_count, ..Self::default() };
            if api::get_autocommit(connection) == 0 {
                return state;
            }
            for statement in iter_running_writes(connection) {
                let text = get_text(statement);
                state.is_exclusive |=
                    starts_with_keyword(text, "BEGIN") && contains_word(text, "EXCLUSIVE");
                state.running_write_count += 1;
                state.deferring_statement =
                    state.deferring_statement.or(inspect_deferring_statement(statement));
            }
            state
        }
    }

    pub fn is_deferred_commit(&self) -> bool {
        self.deferring_statement.is_some() || self.running_write_count > 1
    }

    /// Returns whether this is a deferred commit of which the caller may hold a result. That is
    /// excluded only while the first step of its only statement is still running.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn has_returned_result(&self, connection: *mut sqlite3) -> bool {
        if self.running_write_count > 1 {
            return true;
        }
        let Some(start) = self.deferring_statement else { return false };
        // SAFETY: the caller's contract.
        let (is_autocommit, mut statements) = unsafe {
            (api::get_autocommit(connection) != 0, iter_deferring_statements(connection))
        };
        let (Some(current), None) = (statements.next(), statements.next()) else { return true };
        // `has_row` alone is not enough: SQLite 3.40 clears it as the next step begins. A step that
        // finds a changed schema returns internally, and compiles the statement again.
        let has_stepped = current.step_count != start.step_count
            && current.reprepare_count == start.reprepare_count;
        !is_autocommit || current.address != start.address || current.has_row || has_stepped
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

/// SQLite writes the journal's header before it changes the first page in its cache. At the end of
/// the transaction it closes the journal, truncates it or zeroes the header.
unsafe fn has_journal_header(connection: *mut sqlite3) -> bool {
    let (mut journal, mut first_byte) = (null_mut::<sqlite3_file>(), 0_u8);
    // SAFETY: the module's contract. The operation stores a file, which has methods if it is open.
    unsafe {
        let operation = ffi::SQLITE_FCNTL_JOURNAL_POINTER;
        api::file_control(connection, null(), operation, (&raw mut journal).cast());
        let Some(file) = journal.as_ref() else { return true };
        let Some(read) = file.pMethods.as_ref().and_then(|methods| methods.xRead) else {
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
    // SAFETY: the caller's contract. These calls return C strings or null.
    unsafe {
        let is_vacuum_copy = |schema: *const c_char| {
            CStr::from_ptr(schema).to_bytes().starts_with(b"vacuum_")
                && api::db_filename(connection, schema).as_ref().is_none_or(|byte| *byte == 0)
        };
        (FIRST_ATTACHED_INDEX..)
            .map(|index| api::db_name(connection, index))
            .take_while(|schema| !schema.is_null())
            .filter(|schema| api::txn_state(connection, *schema) == ffi::SQLITE_TXN_WRITE)
            .any(|schema| !is_vacuum_copy(schema))
    }
}
