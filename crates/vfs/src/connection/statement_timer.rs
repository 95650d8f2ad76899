//! Enforces `statement_timeout`. SQLite's trace reports the start of each statement, and its progress
//! handler reads the clock, so a short statement reads none.

use std::cell::Cell;
use std::ffi::{c_int, c_uint, c_void};
use std::time::{Duration, Instant};

use pagegate_host::{Error, LocalGeneration};
use rusqlite::ffi;

use super::state::ConnectionState;

#[derive(Default)]
pub(super) struct StatementTimer {
    /// `None` without a timeout, and while it is suspended.
    pub timeout: Cell<Option<Duration>>,
    /// The address of the statement that started last, and the instructions of its earlier steps.
    execution: Cell<(usize, c_int)>,
    /// The time of that statement's first progress callback, and the call's wait for pages by then.
    start: Cell<Option<(Instant, Duration)>>,
}

impl StatementTimer {
    /// Fails if the running statement has exceeded the timeout. Its waits for pages do not count.
    pub fn check_timeout(&self, generation: &LocalGeneration) -> Result<(), Error> {
        let Some(timeout) = self.timeout.get() else { return Ok(()) };
        let (now, page_wait) = (Instant::now(), generation.get_page_wait());
        let (start_time, initial_page_wait) = self.start.get().unwrap_or((now, page_wait));
        self.start.set(Some((start_time, initial_page_wait)));
        match now - start_time > timeout + page_wait.saturating_sub(initial_page_wait) {
            true => Err(Error::StatementTimeout(timeout)),
            false => Ok(()),
        }
    }
}

/// # Safety
/// `state` outlives its connection, which is open.
pub(super) unsafe fn install_statement_timer(state: &ConnectionState, timeout: Duration) {
    state.statement_timer.timeout.set(Some(timeout));
    let (handle, context) = (state.handle.get(), std::ptr::from_ref(state).cast_mut().cast());
    // SAFETY: the caller's contract keeps `context` valid.
    unsafe { ffi::sqlite3_trace_v2(handle, ffi::SQLITE_TRACE_STMT, Some(handle_start), context) };
}

unsafe extern "C" fn handle_start(
    _event: c_uint,
    context: *mut c_void,
    statement: *mut c_void,
    text: *mut c_void,
) -> c_int {
    // SAFETY: `install_statement_timer` passed `context`, and SQLite passes a running statement.
    let (state, sql, [instruction_count, run_count]) = unsafe {
        let counts = [ffi::SQLITE_STMTSTATUS_VM_STEP, ffi::SQLITE_STMTSTATUS_RUN]
            .map(|counter| ffi::sqlite3_stmt_status(statement.cast(), counter, 0));
        (&*context.cast::<ConnectionState>(), ffi::sqlite3_sql(statement.cast()), counts)
    };
    // A trigger and a virtual table's statement have a comment as their text. The action of a foreign
    // key has that of its statement, whose instructions are counted when a step returns. A new statement
    // may have the address of the previous one.
    let (timer, execution) = (&state.statement_timer, (statement.addr(), instruction_count));
    if std::ptr::addr_eq(text, sql)
        && (timer.execution.replace(execution) != execution || run_count == 0)
    {
        timer.start.take();
    }
    0
}
