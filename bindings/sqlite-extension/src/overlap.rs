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
//! A cursor that is alone can still be the second of two, if neither changed a page while both were
//! open. The savepoint that it leaves then begins at a write beside it. So a transaction does not
//! commit either if such a write is the oldest that a rollback undoes, once the cursor has ended.
//!
//! A virtual table can keep a write in memory, where a reset undoes it without a journal. So a
//! transaction also does not commit if rows have changed while a write may have been suspended.
//!
//! Each function requires that the connection is open and that this thread holds it.

use std::ffi::c_int;
use std::ptr::{NonNull, null, null_mut};

use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_file, sqlite3_vfs};
use rustc_hash::FxHashMap;

use crate::api;
use crate::transaction::{
    find_journal, has_running_keyword, has_several_running_statements, iter_returning_writes,
    iter_running_statements, iter_running_writes,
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
#[derive(Default, PartialEq)]
pub struct Overlap {
    suspension: Option<Suspension>,
    /// Whether that write only appears to have resumed. SQLite also locks a file to read its schema.
    is_resumption_uncertain: bool,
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
    /// See [`find_open_cursor`].
    cursor: Option<(usize, c_int)>,
}

/// The connection's state when a write got `SQLITE_BUSY`. It may still be suspended.
#[derive(PartialEq)]
struct Suspension {
    total_change_count: i64,
    rowless_statements: Vec<RowlessStatement>,
    /// Whether another write or a `BEGIN` can leave the write's savepoint behind.
    is_overlapped: bool,
}

/// A running statement that is not an open cursor or an open read-only blob handle: a writable one,
/// a suspended statement, or one that is in a step.
#[derive(PartialEq)]
struct RowlessStatement {
    /// The statement's address, and the number of times that it has started.
    run: (usize, c_int),
    /// SQLite updates this counter only when a step returns.
    step_count: c_int,
}

unsafe fn list_rowless_statements(connection: *mut sqlite3) -> Vec<RowlessStatement> {
    // SAFETY: the module's contract.
    unsafe {
        let get_step_count = |it| api::stmt_status(it, ffi::SQLITE_STMTSTATUS_VM_STEP, 0);
        let is_read_blob = |it| api::sql(it).is_null() && api::stmt_readonly(it) != 0;
        iter_running_statements(connection)
            .filter(|&it| {
                api::data_count(it) == 0 && (get_step_count(it) == 0 || !is_read_blob(it))
            })
            .map(|it| RowlessStatement {
                run: (it.addr(), api::stmt_status(it, ffi::SQLITE_STMTSTATUS_RUN, 0)),
                step_count: get_step_count(it),
            })
            .collect()
    }
}

/// # Safety
/// See the module's comment.
pub unsafe fn count_rowless_writes(connection: *mut sqlite3) -> usize {
    // SAFETY: the module's contract.
    unsafe { iter_running_writes(connection).filter(|it| api::data_count(*it) == 0).count() }
}

/// Returns the address of a `RETURNING` write that has a row, and the number of times that it has started.
unsafe fn find_open_cursor(connection: *mut sqlite3) -> Option<(usize, c_int)> {
    // SAFETY: the module's contract.
    unsafe {
        iter_returning_writes(connection)
            .find(|it| api::data_count(*it) > 0)
            .map(|it| (it.addr(), api::stmt_status(it, ffi::SQLITE_STMTSTATUS_RUN, 0)))
    }
}

impl Overlap {
    /// Records that a write is suspended now, if it can have opened a statement journal.
    unsafe fn begin_suspension(&mut self, connection: *mut sqlite3) {
        // SAFETY: the module's contract.
        unsafe {
            let is_autocommit = api::get_autocommit(connection) != 0;
            if let Some(suspension) = &mut self.suspension {
                suspension.is_overlapped = true;
            } else if count_rowless_writes(connection) > 0
                && api::txn_state(connection, null()) == ffi::SQLITE_TXN_WRITE
                && (!is_autocommit || has_several_running_statements(connection))
            {
                self.suspension = Some(Suspension {
                    total_change_count: api::total_changes64(connection),
                    rowless_statements: list_rowless_statements(connection),
                    is_overlapped: is_autocommit || iter_running_writes(connection).count() > 1,
                });
            }
        }
    }

    /// Accounts for the time since the suspension began.
    unsafe fn check_suspension(&mut self, connection: *mut sqlite3) {
        if let Some(suspension) = &self.suspension {
            // SAFETY: the module's contract.
            let total_change_count = unsafe { api::total_changes64(connection) };
            self.is_undone |= total_change_count != suspension.total_change_count;
            self.is_overlapped |= suspension.is_overlapped;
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
            if let Some(suspension) = &mut self.suspension {
                let statements = list_rowless_statements(connection);
                // The busy handler repeats the lock inside the same step.
                let is_retry = statements == suspension.rowless_statements;
                suspension.is_overlapped &= !is_retry;
                let is_earlier_run =
                    |run| suspension.rowless_statements.iter().any(|earlier| earlier.run == run);
                self.is_resumption_uncertain |=
                    !is_retry && statements.iter().any(|it| is_earlier_run(it.run));
                self.check_suspension(connection);
                self.suspension.take_if(|_| is_retry || statements.len() == 1);
            }
            if code & 0xff == ffi::SQLITE_BUSY {
                self.begin_suspension(connection);
            }
        }
    }

    /// Records a read or a pragma. `has_unobserved_file` tells that an attached file can have
    /// returned `SQLITE_BUSY` without a report, here and below.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn record_access(&mut self, has_unobserved_file: bool, connection: *mut sqlite3) {
        let is_unobserved = has_unobserved_file || self.is_resumption_uncertain;
        if self.suspension.is_none() && !is_unobserved {
            return;
        }
        // SAFETY: the caller's contract.
        unsafe {
            self.check_suspension(connection);
            match count_rowless_writes(connection) {
                0 => (self.suspension, self.is_resumption_uncertain) = (None, false),
                // A virtual table reads through a third statement. Two can be the table's own.
                2.. if is_unobserved && list_rowless_statements(connection).len() > 2 => {
                    self.begin_suspension(connection);
                }
                _ => {}
            }
        }
    }

    /// Records the RESERVED lock of the main database, which has no earlier writes to lose.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn begin_transaction(&mut self, connection: *mut sqlite3) {
        // SAFETY: the caller's contract.
        if *self != Self::default() && unsafe { iter_running_writes(connection).nth(1).is_none() } {
            *self = Self::default();
        }
        (self.is_undone, self.restored_record) = (false, None);
        self.records.clear();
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
        unsafe {
            self.check_suspension(connection);
            let is_unobserved = has_unobserved_file || self.is_resumption_uncertain;
            if self.suspension.is_some() || is_unobserved {
                if iter_running_writes(connection).nth(1).is_some() {
                    self.is_overlapped = true;
                } else {
                    (self.suspension, self.is_resumption_uncertain) = (None, false);
                }
                // A write to a virtual table and one of its own statements account for two.
                if count_rowless_writes(connection) > 2 {
                    self.begin_suspension(connection);
                }
            }
            let cursor = find_open_cursor(connection);
            self.is_overlapped |= iter_returning_writes(connection).nth(1).is_some();
            if cursor.is_some() || !self.records.is_empty() {
                self.record_count += 1;
                self.records.insert(position, Record { sequence: self.record_count, cursor });
            }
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
            self.check_suspension(connection);
            let cursor = find_open_cursor(connection);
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
    pub unsafe fn can_commit(&mut self, connection: *mut sqlite3) -> bool {
        // SAFETY: the caller's contract.
        unsafe { self.check_suspension(connection) };
        self.check_rollback();
        !self.is_undone
    }
}
