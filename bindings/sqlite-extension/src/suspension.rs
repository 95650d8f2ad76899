//! Writes that `SQLITE_BUSY` from an attached file has suspended.
//!
//! Before SQLite 3.55 such a write keeps running, with its statement journal open. Later writes of
//! the transaction succeed inside that journal. The reset of the suspended write rolls it back, and
//! them with it, without an error and without a call of the VFS.
//!
//! Invariant: a transaction in which a write was suspended commits only if that write is known to
//! have ended or resumed before anything else ran. `sqlite3_step` documents that a transaction should
//! be rolled back after `SQLITE_BUSY`.
//!
//! Each function requires that the connection is open and that this thread holds it.

use std::ffi::c_int;
use std::ptr::null;

use pagegate::rusqlite::ffi::{self, sqlite3};

use crate::api;
use crate::transaction::{
    has_running_write, has_several_running_statements, iter_pending_pragmas,
    iter_running_statements, iter_running_writes,
};

/// The oldest version known to end a statement at `SQLITE_BUSY` from a lock, and not to suspend it.
const NO_SUSPENSION_VERSION_NUMBER: c_int = 3_055_000;

pub fn can_suspend_statements() -> bool {
    // SAFETY: the function has no precondition.
    unsafe { api::libversion_number() < NO_SUSPENSION_VERSION_NUMBER }
}

#[derive(Default)]
pub enum Suspension {
    #[default]
    Absent,
    /// A write got `SQLITE_BUSY` in this state of the connection, and may be suspended.
    Pending(Activity),
    /// Another statement may have run while it was.
    Overlapped,
}

#[derive(PartialEq)]
pub struct Activity {
    /// Changed rows, cache hits and misses, and pragmas that are compiled and have not run. Every write
    /// moves one of them, except that of a blob handle and a pragma that is compiled later.
    counts: (i64, [c_int; 2], usize),
    /// The address and the step count of each running statement that is not an open cursor or an
    /// open read-only blob handle: a writable one, a suspended statement, or one that is in a step.
    rowless_statements: Vec<(usize, c_int)>,
}

impl Activity {
    unsafe fn read(connection: *mut sqlite3) -> Self {
        // SAFETY: the module's contract.
        unsafe {
            let read_count = |counter| {
                let (mut count, mut maximum) = (0, 0);
                api::db_status(connection, counter, &raw mut count, &raw mut maximum, 0);
                count
            };
            let counters = [ffi::SQLITE_DBSTATUS_CACHE_HIT, ffi::SQLITE_DBSTATUS_CACHE_MISS];
            let is_read_blob = |it| api::sql(it).is_null() && api::stmt_readonly(it) != 0;
            let rowless_statements = iter_running_statements(connection)
                .filter(|statement| api::data_count(*statement) == 0)
                .map(|it| (it, api::stmt_status(it, ffi::SQLITE_STMTSTATUS_VM_STEP, 0)))
                .filter(|&(statement, step_count)| step_count == 0 || !is_read_blob(statement))
                .map(|(statement, step_count)| (statement.addr(), step_count))
                .collect();
            let pragma_count = iter_pending_pragmas(connection).count();
            let counts = (api::total_changes64(connection), counters.map(read_count), pragma_count);
            Self { counts, rowless_statements }
        }
    }

    /// Returns whether the write that got `SQLITE_BUSY` in this state is no longer suspended in
    /// `current`, and nothing has been written in between. `is_in_step` tells that a rowless
    /// statement of `current` is in a step.
    fn has_ended_idle(&self, current: &Self, is_in_step: bool) -> bool {
        let [(address, _)] = self.rowless_statements[..] else { return false };
        self.counts == current.counts
            && (is_in_step && current.rowless_statements.len() == 1
                || current.rowless_statements.iter().all(|(other, _)| *other != address))
    }
}

/// Returns whether a write that takes a lock now may have opened a statement journal.
unsafe fn can_have_statement_journal(connection: *mut sqlite3) -> bool {
    // SAFETY: the module's contract.
    unsafe {
        iter_running_writes(connection).any(|statement| api::data_count(statement) == 0)
            && api::txn_state(connection, null()) == ffi::SQLITE_TXN_WRITE
            && (api::get_autocommit(connection) == 0 || has_several_running_statements(connection))
    }
}

impl Suspension {
    /// Records the result `code` of a lock of an attached file.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn record_attached_lock(&mut self, code: c_int, connection: *mut sqlite3) {
        // SAFETY: the caller's contract.
        unsafe {
            if let Self::Pending(activity) = self {
                let current = Activity::read(connection);
                // An equal state is that of the busy handler's retry.
                let is_safe = current == *activity || activity.has_ended_idle(&current, true);
                *self = if is_safe { Self::Absent } else { Self::Overlapped };
            }
            if code & 0xff == ffi::SQLITE_BUSY
                && self.can_commit()
                && can_have_statement_journal(connection)
            {
                *self = Self::Pending(Activity::read(connection));
            }
        }
    }

    /// Records that a statement calls the main database: for a lock, a commit or a pragma.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn record_main_access(&mut self, connection: *mut sqlite3) {
        if let Self::Pending(activity) = self {
            // SAFETY: the caller's contract.
            let is_safe = activity.has_ended_idle(&unsafe { Activity::read(connection) }, false);
            *self = if is_safe { Self::Absent } else { Self::Overlapped };
        }
    }

    /// Records, at a lock of the main database, that a file's earlier locks are unknown.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn record_unobserved_file(&mut self, connection: *mut sqlite3) {
        // SAFETY: the caller's contract.
        if unsafe {
            has_running_write(connection) && Activity::read(connection).rowless_statements.len() > 1
        } {
            *self = Self::Overlapped;
        }
    }

    /// Records the RESERVED lock of the main database, which has no earlier writes to lose.
    ///
    /// # Safety
    /// See the module's comment.
    pub unsafe fn begin_transaction(&mut self, connection: *mut sqlite3) {
        // SAFETY: the caller's contract.
        if !self.can_commit() && unsafe { iter_running_writes(connection).nth(1).is_none() } {
            *self = Self::Absent;
        }
    }

    pub fn can_commit(&self) -> bool {
        matches!(self, Self::Absent)
    }
}
