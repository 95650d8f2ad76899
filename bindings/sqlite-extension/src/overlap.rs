//! Write statements that overlap, before SQLite 3.55.
//!
//! These versions treat statement journals as a stack, but two kinds of writes keep theirs open
//! while other statements run: a `RETURNING` cursor, and a write that `SQLITE_BUSY` from an attached
//! file has suspended. The reset of a suspended write undoes the writes in between. Two that end in
//! the wrong order leave a savepoint behind, to which a later failure or `ROLLBACK TO` rolls back.
//!
//! Invariant: a transaction does not commit if SQLite has restored a page from a journal after such
//! an overlap. The file sees each page that enters or leaves its rollback or statement journal.
//!
//! Writes can overlap while no page changes. The savepoint that they leave is harmless until one does,
//! and the pager then has more savepoints than the connection, which counts as an overlap. A page can
//! also change before the last cursor has ended. So a transaction does not commit either if a write
//! beside a cursor is the oldest that a rollback undoes, once the cursor has ended.
//!
//! A virtual table can keep a write in memory, where a reset undoes it without a journal. So a
//! transaction also does not commit if rows have changed between two calls of the file, and a write
//! was suspended at either. Each call reads that from the statements, and infers nothing from locks.
//!
//! Each function requires that the connection is open and that this thread holds it.

use std::ffi::c_int;
use std::ptr::{NonNull, null, null_mut};

use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_file, sqlite3_vfs};
use rustc_hash::FxHashMap;

use crate::api;
use crate::private_fields::{
    get_change_count, get_savepoint_counts, get_savepoint_depth, get_statement_counts,
    has_orphaned_savepoint, is_suspended,
};
use crate::transaction::{
    find_journal, has_returning_clause, has_running_keyword, iter_running_writes,
};

/// The oldest version known to end a statement at `SQLITE_BUSY` from a lock, and not to suspend it.
const NO_SUSPENSION_VERSION_NUMBER: c_int = 3_055_000;

pub fn can_suspend_statements() -> bool {
    // SAFETY: the function has no precondition.
    unsafe { api::libversion_number() < NO_SUSPENSION_VERSION_NUMBER }
}

/// Returns the statement journal of the main database, in a version that can suspend statements.
///
/// No API returns it. Those versions allocate it between the database's file and its rollback
/// journal, so the result is `None` unless exactly one file fits there.
///
/// # Safety
/// See the module's comment.
pub unsafe fn find_statement_journal(connection: *mut sqlite3) -> Option<NonNull<sqlite3_file>> {
    let (mut file, mut vfs) = (null_mut::<sqlite3_file>(), null_mut::<sqlite3_vfs>());
    let (file_argument, vfs_argument) = ((&raw mut file).cast(), (&raw mut vfs).cast());
    // SAFETY: the caller's contract. The operations store a file and a VFS.
    unsafe {
        api::file_control(connection, null(), ffi::SQLITE_FCNTL_FILE_POINTER, file_argument);
        api::file_control(connection, null(), ffi::SQLITE_FCNTL_VFS_POINTER, vfs_argument);
        let file_bytes = (vfs.as_ref()?.szOsFile as usize).next_multiple_of(8);
        let journal = find_journal(connection)?;
        (journal.addr().get() == file.addr() + 2 * file_bytes).then(|| journal.byte_sub(file_bytes))
    }
}

/// The state of a connection's write transaction.
#[derive(Default)]
pub struct Overlap {
    /// Whether a write with a statement journal was suspended at the last call, or was about to be.
    is_suspended: bool,
    /// The rows that finished statements and open cursors had changed at the last call.
    change_counts: (i64, i64),
    /// The autocommit mode and the writes at an `SQLITE_BUSY` after which another write or a `BEGIN`
    /// can leave a savepoint behind. They stay the same only if the busy handler repeats the lock.
    busy_state: Option<(bool, Vec<Write>)>,
    /// Whether a statement inside another, as of a virtual table, has changed a page.
    has_nested_write: bool,
    /// Whether an attached file can have returned `SQLITE_BUSY` without a report since then.
    has_unobserved_file: bool,
    /// The journaled pages by their positions, from the first one beside an open cursor on.
    records: FxHashMap<(usize, i64), Record>,
    record_count: u64,
    /// The oldest record that SQLite has restored since it last wrote one.
    restored_record: Option<Record>,
    /// Whether a rollback of a statement or to a savepoint can undo too much from now on.
    is_overlapped: bool,
    is_undone: bool,
}

/// A page in a journal. The default is older than every other.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Record {
    sequence: u64,
    /// The [`Write::run`] of an open cursor.
    cursor: Option<(usize, c_int)>,
}

/// A running write statement.
#[derive(PartialEq)]
struct Write {
    /// The statement's address, and the number of times that it has started.
    run: (usize, c_int),
    /// SQLite updates this counter only when a step returns.
    step_count: c_int,
    change_count: i64,
    savepoint_depth: c_int,
    is_suspended: bool,
    is_returning: bool,
    has_row: bool,
}

/// Returns the running writes, or none if there are at most `own_write_count`, which make this call.
/// A connection can have many thousands of prepared statements.
unsafe fn list_writes(connection: *mut sqlite3, own_write_count: c_int) -> Vec<Write> {
    // SAFETY: the module's contract.
    unsafe {
        let write_count = get_statement_counts(connection).writing;
        iter_running_writes(connection)
            .take(if write_count > own_write_count { write_count as usize } else { 0 })
            .map(|it| Write {
                run: (it.addr(), api::stmt_status(it, ffi::SQLITE_STMTSTATUS_RUN, 0)),
                step_count: api::stmt_status(it, ffi::SQLITE_STMTSTATUS_VM_STEP, 0),
                change_count: get_change_count(it),
                savepoint_depth: get_savepoint_depth(it),
                is_suspended: is_suspended(it),
                is_returning: has_returning_clause(it),
                has_row: api::data_count(it) > 0,
            })
            .collect()
    }
}

/// Returns whether a virtual table runs beside another write, while the writes' savepoints are not
/// the top of the connection's stack, one each. One of them will then leave a savepoint behind.
unsafe fn has_misplaced_savepoint(connection: *mut sqlite3) -> bool {
    // SAFETY: the module's contract.
    unsafe {
        let [named_count, statement_count] = get_savepoint_counts(connection);
        let counts = get_statement_counts(connection);
        if statement_count == 0 || counts.stepping < 2 || counts.running == counts.stepping {
            return false;
        }
        let writes = list_writes(connection, 1);
        let is_missing = |depth| writes.iter().all(|it| it.savepoint_depth != named_count + depth);
        !writes.is_empty() && (1..=statement_count).any(is_missing)
    }
}

fn find_open_cursor(writes: &[Write]) -> Option<&Write> {
    writes.iter().find(|it| it.is_returning && it.has_row)
}

impl Overlap {
    /// Accounts for the time since the last call. Returns the running writes, or none if no write
    /// can be suspended or an open cursor.
    unsafe fn check_writes(
        &mut self,
        own_write_count: c_int,
        connection: *mut sqlite3,
    ) -> Vec<Write> {
        // SAFETY: the module's contract.
        unsafe {
            let counts = get_statement_counts(connection);
            let writes = if self.is_suspended {
                list_writes(connection, 0)
            } else if counts.running > counts.stepping {
                list_writes(connection, own_write_count)
            } else {
                Vec::new()
            };
            let is_suspended = writes.iter().any(|it| it.is_suspended && it.savepoint_depth > 0);
            let cursor_changes = writes.iter().filter(|it| it.has_row).map(|it| it.change_count);
            let change_counts = (api::total_changes64(connection), cursor_changes.sum());
            self.is_undone |=
                (self.is_suspended || is_suspended) && change_counts != self.change_counts;
            (self.is_suspended, self.change_counts) = (is_suspended, change_counts);
            if let Some((was_autocommit, earlier_writes)) = self.busy_state.take() {
                let is_autocommit = api::get_autocommit(connection) != 0;
                self.is_overlapped |= is_autocommit != was_autocommit || writes != earlier_writes;
            }
            writes
        }
    }

    /// Accounts for the pages that SQLite has restored since it last changed one.
    fn check_rollback(&mut self) {
        self.is_undone |= self.restored_record.take().is_some_and(|it| it.cursor.is_some());
    }

    /// Records the result `code` of a lock of an attached file.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn record_attached_lock(&mut self, code: c_int, connection: *mut sqlite3) {
        // SAFETY: the caller's contract.
        unsafe {
            self.check_writes(0, connection);
            if code & 0xff == ffi::SQLITE_BUSY {
                let writes = list_writes(connection, 0);
                let is_autocommit = api::get_autocommit(connection) != 0;
                if writes.iter().any(|it| it.savepoint_depth > 0 && !it.has_row && !it.is_suspended)
                {
                    self.is_suspended = true;
                    self.busy_state =
                        (is_autocommit || writes.len() > 1).then_some((is_autocommit, writes));
                }
            }
        }
    }

    /// Records a read or a pragma. `has_unobserved_file` tells that an attached file has not reported
    /// its locks since the last call, here and below.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn record_access(&mut self, has_unobserved_file: bool, connection: *mut sqlite3) {
        self.has_unobserved_file |= has_unobserved_file && self.has_nested_write;
        // SAFETY: the caller's contract.
        unsafe {
            // A virtual table that reads now can write its pages when a statement reuses the savepoint.
            self.is_overlapped |= can_suspend_statements()
                && (has_orphaned_savepoint(connection) || has_misplaced_savepoint(connection));
            if self.is_suspended || has_unobserved_file {
                self.check_writes(0, connection);
            }
        }
    }

    /// Records the RESERVED lock of the main database, which has no earlier writes to lose.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn begin_transaction(&mut self, connection: *mut sqlite3) {
        // SAFETY: the caller's contract.
        let writes = unsafe { self.check_writes(1, connection) };
        *self = Self {
            is_suspended: self.is_suspended,
            change_counts: self.change_counts,
            is_overlapped: self.is_overlapped && writes.len() > 1,
            ..Self::default()
        };
    }

    /// Records that a page enters a journal. The first change of a page in a savepoint does that.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn record_page_change(
        &mut self,
        position: (usize, i64),
        has_unobserved_file: bool,
        connection: *mut sqlite3,
    ) {
        self.check_rollback();
        // SAFETY: the caller's contract.
        let (writes, counts) = unsafe {
            self.is_overlapped |= has_orphaned_savepoint(connection);
            (self.check_writes(1, connection), get_statement_counts(connection))
        };
        self.has_nested_write |= counts.stepping > 1;
        self.has_unobserved_file |= has_unobserved_file && self.has_nested_write;
        let cursor = find_open_cursor(&writes);
        // A write that has resumed ends before a cursor that began while it was suspended.
        let is_below = |depth| writes.iter().any(|it| (1..depth).contains(&it.savepoint_depth));
        self.is_overlapped |= self.is_suspended
            || writes.iter().filter(|it| it.is_returning).count() > 1
            || cursor.is_some_and(|it| is_below(it.savepoint_depth));
        if cursor.is_some() || !self.records.is_empty() {
            self.record_count += 1;
            let record = Record { sequence: self.record_count, cursor: cursor.map(|it| it.run) };
            self.records.insert(position, record);
        }
    }

    /// Records that SQLite restores a page from a journal.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn record_page_rollback(
        &mut self,
        position: (usize, i64),
        connection: *mut sqlite3,
    ) {
        // SAFETY: the caller's contract.
        unsafe {
            let cursor = find_open_cursor(&self.check_writes(0, connection)).map(|it| it.run);
            // After `ROLLBACK TO`, a cursor releases a savepoint with the wrong index.
            self.is_overlapped |=
                cursor.is_some() && has_running_keyword(connection, &["ROLLBACK"]);
            let record = self.records.get(&position).copied().unwrap_or_default();
            // A write that fails beside a cursor restores its own pages.
            if cursor.is_none() || record.cursor != cursor {
                self.restored_record =
                    Some(self.restored_record.map_or(record, |it| it.min(record)));
            }
        }
        self.is_undone |= self.is_overlapped;
    }

    /// # Safety
    /// See the module's comment.
    pub unsafe fn can_commit(
        &mut self,
        has_unobserved_file: bool,
        connection: *mut sqlite3,
    ) -> bool {
        // SAFETY: the caller's contract.
        unsafe {
            self.record_access(has_unobserved_file, connection);
            // Beside a suspended write without a savepoint in `main`, a virtual table can change a
            // journaled page without a call. That write is to `temp`: no other file commits with `main`.
            self.is_undone |= self.has_unobserved_file
                && api::txn_state(connection, c"temp".as_ptr()) == ffi::SQLITE_TXN_WRITE;
        }
        self.check_rollback();
        !self.is_undone
    }
}
