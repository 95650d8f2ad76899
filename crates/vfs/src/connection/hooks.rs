//! The connection's hooks. They end a statement when its generation stops,
//! keep a closure from committing what SQLite or the library
//! has already given up, and notice a rollback that the closure was not told of.

use std::ffi::{CStr, c_int, c_void};
use std::ptr::null_mut;

use pagegate_host::Error;
use rusqlite::ffi;

use super::authorizer::install_authorizer;
use super::keyword::find_first_keyword;
use super::state::{ConnectionState, FIRST_ATTACHED_INDEX, Phase, SideEffect, TEMPORARY_INDEX};

/// The number of SQLite's instructions between two checks for a stop: about 100 microseconds.
const PROGRESS_STEP_COUNT: c_int = 10_000;

/// # Safety
/// `state` outlives its connection, which is open.
pub(super) unsafe fn install_hooks(state: &ConnectionState) {
    // SAFETY: the caller's contract.
    unsafe {
        install_transaction_hooks(state);
        install_progress_handler(state, PROGRESS_STEP_COUNT);
        install_authorizer(state);
    }
}

/// # Safety
/// As for [`install_hooks`].
unsafe fn install_progress_handler(state: &ConnectionState, step_count: c_int) {
    let (handle, context) = (state.handle.get(), std::ptr::from_ref(state).cast_mut().cast());
    // SAFETY: the caller's contract keeps `context` valid.
    unsafe { ffi::sqlite3_progress_handler(handle, step_count, Some(handle_progress), context) };
}

/// Installs the hooks again after the application has had the raw connection, on which some versions
/// of rusqlite let it replace them. Only a progress handler may have been replaced meanwhile: without
/// one of the others, a rollback or a change of the connection may have gone unnoticed.
///
/// # Safety
/// As for [`install_hooks`].
pub(super) unsafe fn restore_hooks(state: &ConnectionState) {
    // SAFETY: the caller's contract. The statement is compiled, which reads no page, and finalized.
    unsafe {
        install_progress_handler(state, PROGRESS_STEP_COUNT);
        if !install_transaction_hooks(state) {
            state.record_failure(Error::Unsupported("a commit hook or a rollback hook"));
        }
        // SQLite does not return the previous authorizer.
        state.was_authorizer_called.set(false);
        let (sql, mut statement) = (c"SAVEPOINT probe".as_ptr(), null_mut());
        ffi::sqlite3_prepare_v2(state.handle.get(), sql, -1, &raw mut statement, null_mut());
        ffi::sqlite3_finalize(statement);
        if !state.was_authorizer_called.get() {
            state.record_failure(Error::Unsupported("an authorizer"));
            install_authorizer(state);
        }
    }
}

/// Runs `setup`, and records a failure if it has replaced a hook, which would otherwise be dropped
/// without an error.
///
/// # Safety
/// As for [`install_hooks`].
pub(super) unsafe fn run_with_hook_check<T>(
    state: &ConnectionState,
    setup: impl FnOnce() -> T,
) -> T {
    // SAFETY: the caller's contract.
    unsafe {
        install_progress_handler(state, 1);
        let result = setup();
        state.was_progress_reported.set(false);
        let code = ffi::sqlite3_exec(
            state.handle.get(),
            c"SELECT 1".as_ptr(),
            None,
            null_mut(),
            null_mut(),
        );
        if matches!(code, ffi::SQLITE_OK | ffi::SQLITE_INTERRUPT)
            && !state.was_progress_reported.get()
        {
            state
                .record_failure(Error::Unsupported("a progress handler in the connection's setup"));
        }
        restore_hooks(state);
        result
    }
}

/// Installs the commit hook and the rollback hook. Returns whether both were installed already.
///
/// # Safety
/// As for [`install_hooks`].
unsafe fn install_transaction_hooks(state: &ConnectionState) -> bool {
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

/// `temp` has no path, and neither has an attached database that is temporary.
fn has_path(state: &ConnectionState, index: i32) -> bool {
    let handle = state.handle.get();
    // SAFETY: the connection is open and has this schema, whose path is a C string or null.
    let path =
        unsafe { ffi::sqlite3_db_filename(handle, ffi::sqlite3_db_name(handle, index)).as_ref() };
    path.is_some_and(|first| *first != 0)
}

fn is_writing(state: &ConnectionState, index: i32) -> bool {
    state.get_transaction_state(index) == Some(ffi::SQLITE_TXN_WRITE)
}

/// A statement locks a schema even if it changes no row, but SQLite opens the journal only to change a page.
/// A WAL is always open, so any write lock on its file counts.
fn has_page_change(state: &ConnectionState, index: i32) -> bool {
    if !is_writing(state, index) {
        return false;
    }
    let (handle, mut journal) = (state.handle.get(), null_mut::<ffi::sqlite3_file>());
    let (operation, argument) = (ffi::SQLITE_FCNTL_JOURNAL_POINTER, (&raw mut journal).cast());
    // SAFETY: the connection is open. The operation stores a file, which has methods if it is open.
    let is_journal_used = unsafe {
        ffi::sqlite3_file_control(handle, ffi::sqlite3_db_name(handle, index), operation, argument);
        journal.as_ref().is_none_or(|it| !it.pMethods.is_null())
            && (has_path(state, index) || !is_empty_file(journal))
    };
    is_journal_used || state.may_lack_journal.get()
}

/// Once the journal of a temporary database has spilled to a file, SQLite only truncates it between transactions.
///
/// # Safety
/// `file` is null or open.
unsafe fn is_empty_file(file: *mut ffi::sqlite3_file) -> bool {
    let mut size = 0;
    // SAFETY: the caller's contract.
    unsafe {
        let get_size = file.as_ref().and_then(|it| (*it.pMethods).xFileSize);
        get_size.is_some_and(|it| it(file, &raw mut size) == ffi::SQLITE_OK) && size == 0
    }
}

fn iter_attached_indexes(state: &ConnectionState) -> impl Iterator<Item = i32> {
    (FIRST_ATTACHED_INDEX..).take_while(|index| state.get_transaction_state(*index).is_some())
}

/// Iterates over what the transaction may change beside the main database.
fn iter_side_effects(state: &ConnectionState) -> impl Iterator<Item = SideEffect> {
    let classify_change =
        |index| if has_path(state, index) { SideEffect::File } else { SideEffect::Connection };
    // `BEGIN IMMEDIATE` writes the first page of an empty `temp`.
    let temporary_index = state.has_temporary_object.get().then_some(TEMPORARY_INDEX);
    iter_attached_indexes(state)
        .chain(temporary_index)
        .filter(|index| has_page_change(state, *index))
        .map(classify_change)
}

/// Records a commit to an attached file that has ended, unless the call has written no page at all.
pub(super) fn verify_file_commit(state: &ConnectionState) {
    if state.has_unverified_file_commit.take()
        && state.initial_write_count.get() != Some(state.count_written_pages())
    {
        state.record_side_effect(SideEffect::File);
    }
}

fn permit_commit(state: &ConnectionState) -> bool {
    if state.phase.get() == Phase::Transaction || state.is_aborted.get() {
        return false;
    }
    verify_file_commit(state);
    let side_effect = iter_side_effects(state).max().unwrap_or_default();
    // The call's earlier commits can still be discarded, and a commit to a file cannot.
    if iter_attached_indexes(state).any(|index| is_writing(state, index)) && is_writing(state, 0)
        || side_effect == SideEffect::File && state.file.borrow().has_confirmed_writes()
    {
        state.record_failure(Error::Unsupported("a transaction that writes to two databases"));
    }
    if state.failure.borrow().is_some() {
        return false;
    }
    for side_effect in iter_side_effects(state) {
        if side_effect == SideEffect::File && state.initial_write_count.get().is_some() {
            state.has_unverified_file_commit.set(true);
        } else {
            state.record_side_effect(side_effect);
        }
    }
    true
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
    state.file.borrow_mut().end_transaction();
    match state.phase.get() {
        Phase::Transaction => state.is_aborted.set(true),
        // A statement that is reset after its first row commits there, and nobody sees its error.
        Phase::Autocommit if state.is_autocommit() => {
            // SAFETY: the iterator yields running statements.
            if state.iter_running_statements().any(|it| unsafe { may_be_suspended_write(it) }) {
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
    state.was_progress_reported.set(true);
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
