//! The connection's hooks. They end a statement at a stop or a timeout, keep a closure from
//! committing what SQLite or the library has already given up, and notice a rollback that the closure
//! was not told of.

use std::ffi::{CStr, c_int, c_void};

use pagegate_host::Error;
use rusqlite::{Connection, ffi};

use super::authorizer::install_authorizer;
use super::in_place::access_pages;
use super::keyword::find_first_keyword;
use super::state::{Callback, ConnectionState, ImplicitRollback, Phase};

/// The number of SQLite's instructions between two checks for a stop: about 100 microseconds.
const PROGRESS_STEP_COUNT: c_int = 10_000;

/// Installs the hooks, with a progress handler for every `step_count` instructions. Returns whether
/// the commit hook and the rollback hook were installed already.
///
/// # Safety
/// `state` outlives its connection, which is open.
unsafe fn install_hooks(state: &ConnectionState, step_count: c_int) -> bool {
    let (handle, context) = (state.handle.get(), std::ptr::from_ref(state).cast_mut().cast());
    // SAFETY: the caller's contract keeps `context` valid.
    unsafe {
        ffi::sqlite3_progress_handler(handle, step_count, Some(handle_progress), context);
        install_authorizer(state);
        let commit_context = ffi::sqlite3_commit_hook(handle, Some(handle_commit), context);
        let rollback_context = ffi::sqlite3_rollback_hook(handle, Some(handle_rollback), context);
        [commit_context, rollback_context] == [context; 2]
    }
}

/// Installs the hooks, and runs `configure`. Returns `None` if that has replaced one, which older
/// versions of rusqlite allow.
///
/// # Safety
/// `state` outlives `connection`, which is its own.
pub(super) unsafe fn configure_with_hooks<T>(
    connection: &Connection,
    state: &ConnectionState,
    configure: impl FnOnce() -> T,
) -> Option<T> {
    // SAFETY: the caller's contract.
    unsafe { install_hooks(state, 1) };
    let result = configure();
    state.callback_mask.take();
    drop(connection.query_row("SELECT 1", [], |_| Ok(())));
    // SAFETY: the caller's contract.
    let has_transaction_hooks = unsafe { install_hooks(state, PROGRESS_STEP_COUNT) };
    (has_transaction_hooks && state.callback_mask.get().count_ones() == 2).then_some(result)
}

/// Returns whether `statement` writes, and its caller may hold it open without a further step.
///
/// # Safety
/// `statement` is a running statement.
unsafe fn may_be_suspended_write(statement: *mut ffi::sqlite3_stmt) -> bool {
    // SAFETY: these calls only inspect the statement, whose text is a C string or null.
    unsafe {
        let sql = ffi::sqlite3_sql(statement);
        // A blob handle has no text. It and `PRAGMA incremental_vacuum` return rows without columns.
        ffi::sqlite3_stmt_readonly(statement) == 0
            && (ffi::sqlite3_data_count(statement) > 0
                || sql.is_null()
                || find_first_keyword(CStr::from_ptr(sql).to_bytes())
                    .eq_ignore_ascii_case(b"PRAGMA"))
    }
}

/// SQLite leaves an explicit transaction only after it has called the hook.
fn record_rollback(state: &ConnectionState) {
    access_pages(state, |pages, file| {
        // A statement that ignores the rollback changes its pages without a journal.
        pages.recall_pages(file);
        file.end_transaction();
    });
    let rollback = match state.phase.get() {
        Phase::Library | Phase::Setup | Phase::Commit => return,
        Phase::Transaction => ImplicitRollback::OfTransaction,
        _ if state.implicit_rollback.get() == ImplicitRollback::OfReturnedRows => return,
        // A statement that is reset after its first row commits there, and nobody sees its error.
        Phase::Autocommit if state.is_autocommit() => {
            // SAFETY: the iterator yields running statements.
            if !state.iter_running_statements().any(|it| unsafe { may_be_suspended_write(it) }) {
                return;
            }
            ImplicitRollback::OfReturnedRows
        }
        Phase::Autocommit if state.is_statement_running(b"ROLLBACK") => ImplicitRollback::None,
        Phase::Autocommit => {
            // SAFETY: as for `install_hooks`. This expires the cached statements, so that the
            // authorizer sees the BEGIN or ROLLBACK that acknowledges the rollback.
            unsafe { install_authorizer(state) };
            ImplicitRollback::OfTransaction
        }
    };
    state.implicit_rollback.set(rollback);
}

unsafe extern "C" fn handle_progress(context: *mut c_void) -> c_int {
    // SAFETY: `install_hooks` passed this pointer.
    let state = unsafe { &*context.cast::<ConnectionState>() };
    state.record_callback(Callback::ProgressHandler);
    if !matches!(state.phase.get(), Phase::Transaction | Phase::Autocommit) {
        return 0;
    }
    let file = state.file.borrow();
    let generation = file.get_generation();
    let result = generation.check_running().map_err(Error::from);
    let result = result.and_then(|()| state.statement_timer.check_timeout(generation));
    c_int::from(result.map_err(|error| state.record_failure(error)).is_err())
}

unsafe extern "C" fn handle_commit(context: *mut c_void) -> c_int {
    // SAFETY: `install_hooks` passed this pointer.
    let state = unsafe { &*context.cast::<ConnectionState>() };
    let is_refused = state.phase.get() == Phase::Transaction
        || state.implicit_rollback.get() == ImplicitRollback::OfTransaction
        || state.failure.borrow().is_some();
    is_refused.into()
}

unsafe extern "C" fn handle_rollback(context: *mut c_void) {
    // SAFETY: `install_hooks` passed this pointer.
    record_rollback(unsafe { &*context.cast() });
}
