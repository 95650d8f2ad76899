//! The connection's hooks. They end a statement when its generation stops,
//! keep a closure from committing what SQLite or the library
//! has already given up, and notice a rollback that the closure was not told of.

use std::ffi::{c_int, c_void};

use pagegate_host::Error;
use rusqlite::ffi;

use super::authorizer::install_authorizer;
use super::state::{ConnectionState, FIRST_ATTACHED_INDEX, Phase};

/// The number of SQLite's instructions between two checks for a stop: about 100 microseconds.
const PROGRESS_STEP_COUNT: c_int = 10_000;

/// # Safety
/// `state` outlives its connection, which is open.
pub(super) unsafe fn install_hooks(state: &ConnectionState) {
    let (handle, context) = (state.handle.get(), std::ptr::from_ref(state).cast_mut().cast());
    // SAFETY: the caller's contract keeps `context` valid.
    unsafe {
        install_transaction_hooks(state);
        ffi::sqlite3_progress_handler(handle, PROGRESS_STEP_COUNT, Some(handle_progress), context);
        install_authorizer(state);
    }
}

/// Installs the commit hook and the rollback hook. Returns whether both were installed already.
///
/// # Safety
/// As for [`install_hooks`].
pub(super) unsafe fn install_transaction_hooks(state: &ConnectionState) -> bool {
    let (handle, context) = (state.handle.get(), std::ptr::from_ref(state).cast_mut().cast());
    // SAFETY: the caller's contract keeps `context` valid.
    let previous_contexts = unsafe {
        [
            ffi::sqlite3_commit_hook(handle, Some(handle_commit), context),
            ffi::sqlite3_rollback_hook(handle, Some(handle_rollback), context),
        ]
    };
    previous_contexts == [context; 2]
}

fn permit_commit(state: &ConnectionState) -> bool {
    if state.phase.get() == Phase::Transaction || state.is_aborted.get() {
        return false;
    }
    let is_writing = |state| state == ffi::SQLITE_TXN_WRITE;
    let mut attached = (FIRST_ATTACHED_INDEX..).map_while(|it| state.get_transaction_state(it));
    if attached.any(is_writing) && state.get_transaction_state(0).is_some_and(is_writing) {
        state.record_failure(Error::Unsupported("a transaction that writes to two databases"));
    }
    state.failure.borrow().is_none()
}

/// SQLite leaves an explicit transaction only after it has called the hook.
fn record_rollback(state: &ConnectionState) {
    state.file.borrow_mut().end_transaction();
    match state.phase.get() {
        Phase::Transaction => state.is_aborted.set(true),
        // A statement that is reset after its first row commits there, and nobody sees its error.
        Phase::Autocommit if state.is_autocommit() => {
            // SAFETY: these calls only inspect a statement of the open connection.
            let has_returned_rows = |statement| unsafe {
                ffi::sqlite3_stmt_readonly(statement) == 0 && ffi::sqlite3_data_count(statement) > 0
            };
            if state.iter_running_statements().any(has_returned_rows) {
                state.has_discarded_rows.set(true);
            }
        }
        Phase::Autocommit => {
            state.is_aborted.set(!state.is_statement_running(b"ROLLBACK"));
            if state.is_aborted.get() {
                // SAFETY: as for `install_hooks`. This expires the cached statements, so that the
                // authorizer sees the BEGIN or ROLLBACK that acknowledges the abort.
                unsafe { install_authorizer(state) };
            }
        }
        Phase::Library | Phase::Setup | Phase::Commit => {}
    }
}

unsafe extern "C" fn handle_progress(context: *mut c_void) -> c_int {
    // SAFETY: `install_hooks` passed this pointer.
    let state = unsafe { &*context.cast::<ConnectionState>() };
    if !matches!(state.phase.get(), Phase::Transaction | Phase::Autocommit) {
        return 0;
    }
    let running = state.file.borrow().get_generation().check_running();
    c_int::from(running.map_err(|reason| state.record_failure(reason)).is_err())
}

unsafe extern "C" fn handle_commit(context: *mut c_void) -> c_int {
    // SAFETY: `install_hooks` passed this pointer.
    c_int::from(!permit_commit(unsafe { &*context.cast() }))
}

unsafe extern "C" fn handle_rollback(context: *mut c_void) {
    // SAFETY: `install_hooks` passed this pointer.
    record_rollback(unsafe { &*context.cast() });
}
