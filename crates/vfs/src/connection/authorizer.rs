//! Inspects each statement as SQLite compiles it. A statement that leaves state in the connection
//! makes it private, and one that SQLite would silently ignore is denied.
//!
//! SQLite applies a pragma while it compiles it, and compiles it again for each execution.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rusqlite::ffi;

use super::flags::FLAGS;
use super::hooks::verify_file_commit;
use super::schema_key::STATISTICS_PREFIX;
use super::state::{ConnectionState, Phase, SchemaState, SideEffect};
use crate::header::SqliteHeader;

/// Whether the library has turned off SQLite's memory statistics, on which the heap limits rely.
pub(super) static ARE_HEAP_LIMITS_IGNORED: AtomicBool = AtomicBool::new(false);

/// After any other action the next call parses the schema again, because even a statement that fails
/// may have reset it, and thereby connected a second instance of a virtual table.
const SCHEMA_NEUTRAL_ACTIONS: &[c_int] = &[
    // `IF NOT EXISTS` reports this too. A table that is created also updates `sqlite_master`.
    ffi::SQLITE_CREATE_TABLE,
    ffi::SQLITE_DELETE,
    ffi::SQLITE_FUNCTION,
    ffi::SQLITE_INSERT,
    // `check_pragma` decides.
    ffi::SQLITE_PRAGMA,
    ffi::SQLITE_READ,
    ffi::SQLITE_RECURSIVE,
    ffi::SQLITE_SAVEPOINT,
    ffi::SQLITE_SELECT,
    ffi::SQLITE_TRANSACTION,
    ffi::SQLITE_UPDATE,
];

/// Pragmas whose argument names an object, selects an action, or is stored in the file.
const STATELESS_PRAGMAS: &[&str] = &[
    "application_id",
    "foreign_key_check",
    "foreign_key_list",
    "incremental_vacuum",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "locking_mode",
    "optimize",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
    "wal_checkpoint",
];

/// Pragmas that describe SQLite itself.
const LIBRARY_PRAGMAS: &[&str] = &["compile_options", "function_list", "pragma_list"];

/// Settings that no database can change, so that all databases with one setup may share them.
const SHAREABLE_SETTINGS: &[&str] = &[
    "analysis_limit",
    "automatic_index",
    "busy_timeout",
    "cache_size",
    "cache_spill",
    "case_sensitive_like",
    "cell_size_check",
    "foreign_keys",
    "ignore_check_constraints",
    "journal_mode",
    "journal_size_limit",
    "legacy_alter_table",
    "mmap_size",
    "query_only",
    "recursive_triggers",
    "reverse_unordered_selects",
    "secure_delete",
    "synchronous",
    "temp_store",
    "threads",
    "trusted_schema",
    "wal_autocheckpoint",
];

/// # Safety
/// `state` outlives its connection, which is open.
pub(super) unsafe fn install_authorizer(state: &ConnectionState) {
    let context = std::ptr::from_ref(state).cast_mut().cast();
    // SAFETY: the caller's contract.
    unsafe { ffi::sqlite3_set_authorizer(state.handle.get(), Some(authorize_action), context) };
}

fn is_one_of(text: &[u8], names: &[&str]) -> bool {
    names.iter().any(|name| text.eq_ignore_ascii_case(name.as_bytes()))
}

/// The usual spellings of a pragma's false and true.
const BOOLEAN_SPELLINGS: [[&str; 4]; 2] = [["0", "off", "no", "false"], ["1", "on", "yes", "true"]];

/// Returns whether `value` is certain to leave `foreign_keys` as it is.
fn keeps_foreign_keys(state: &ConnectionState, value: &[u8]) -> bool {
    let is_enabled = state.is_option_enabled(ffi::SQLITE_DBCONFIG_ENABLE_FKEY);
    is_one_of(value, &BOOLEAN_SPELLINGS[usize::from(is_enabled)])
}

/// Returns whether the pragma leaves state in the connection, or why it is denied.
fn check_pragma(
    state: &ConnectionState,
    name: &[u8],
    value: Option<&[u8]>,
) -> Result<bool, &'static str> {
    // A setup that reads anything else may configure each database differently.
    let is_setup = state.phase.get() == Phase::Setup;
    let is_shared_setting = is_setup && is_one_of(name, SHAREABLE_SETTINGS);
    let Some(value) = value else {
        // Two values of `data_version` are comparable only if they are from one connection.
        let may_read_database = !is_shared_setting && !is_one_of(name, LIBRARY_PRAGMAS);
        return Ok(is_one_of(name, &["data_version"]) || is_setup && may_read_database);
    };
    if is_one_of(name, &["foreign_keys"]) {
        if keeps_foreign_keys(state, value) {
            return Ok(false);
        } else if state.phase.get() == Phase::Transaction {
            return Err("SQLite ignores PRAGMA foreign_keys inside a transaction; change it with \
                        execute, or in the connection's setup");
        } else if !state.is_autocommit() {
            // SQLite ignores it inside a script's transaction, so there is nothing to restore.
            return Ok(false);
        }
    }
    // SQLite then fails to replace the function, but marks it as case-sensitive. The planner would
    // skip matching rows of an index.
    if is_one_of(name, &["case_sensitive_like"]) {
        if state.iter_running_statements().next().is_some() {
            return Err("SQLite cannot change case_sensitive_like while a statement is running; \
                        change it at the start of a call, or in the connection's setup");
        }
        state.has_like_of_pragma.set(true);
        state.has_run_like_pragma.set(true);
        state.has_changed_like.set(!is_setup && !is_one_of(value, &BOOLEAN_SPELLINGS[0]));
    }
    if is_one_of(name, &["hard_heap_limit", "soft_heap_limit"])
        && value != b"0"
        && ARE_HEAP_LIMITS_IGNORED.load(Relaxed)
    {
        return Err("SQLite cannot enforce a heap limit, because its memory statistics are off");
    }
    let is_shareable = is_shared_setting
        || !is_setup && is_one_of(name, STATELESS_PRAGMAS)
        || is_one_of(name, &["journal_mode"]) && is_one_of(value, &["wal"]);
    if is_one_of(name, &["journal_mode"]) && is_one_of(value, &["o", "of", "off"]) {
        state.may_lack_journal.set(true);
    }
    if !is_shareable {
        state.record_schema_change(SchemaState::Modified);
        if !is_one_of(name, &FLAGS) {
            state.record_side_effect(SideEffect::Connection);
        }
    }
    Ok(!is_shareable)
}

/// Returns whether `table` holds the options of an FTS5 table in the database's schema key.
fn is_full_text_config(state: &ConnectionState, table: &[u8]) -> bool {
    let key = state.full_text_key.borrow();
    let mut full_text_tables = key.iter().flat_map(|key| &key.full_text_tables);
    full_text_tables.any(|it| it.config_name.as_bytes() == table)
}

/// Returns whether the action leaves state in the connection, or why it is denied.
fn check_action(
    state: &ConnectionState,
    action: c_int,
    [first, second, schema]: [Option<&[u8]>; 3],
) -> Result<bool, &'static str> {
    if !SCHEMA_NEUTRAL_ACTIONS.contains(&action) {
        state.record_schema_change(SchemaState::Modified);
    }
    // The pragma expires the cached statements.
    let writes = [ffi::SQLITE_INSERT, ffi::SQLITE_UPDATE, ffi::SQLITE_DELETE, ffi::SQLITE_REINDEX];
    let is_write = writes.contains(&action) && schema != Some(b"temp");
    if state.has_run_like_pragma.get()
        && state.is_option_enabled(ffi::SQLITE_DBCONFIG_WRITABLE_SCHEMA)
        // That statement sets the option itself, and writes only its copy.
        && !state.is_statement_running(b"VACUUM")
    {
        state.had_writable_schema.set(true);
    }
    let may_miss_index = state.had_writable_schema.get() && first != Some(b"sqlite_master");
    if is_write && (state.has_changed_like.get() || may_miss_index) {
        state.has_write_with_changed_like.set(true);
    }
    if [ffi::SQLITE_ATTACH, ffi::SQLITE_DETACH].contains(&action) {
        verify_file_commit(state);
        state.initial_write_count.take();
    }
    match action {
        ffi::SQLITE_TRANSACTION if state.phase.get() == Phase::Transaction => {
            Err("BEGIN, COMMIT and ROLLBACK cannot run inside a transaction that the library \
                 controls; use a savepoint")
        }
        // A transaction that is open after an abort was begun by a savepoint that was meant to be
        // nested, so it still cannot commit.
        ffi::SQLITE_TRANSACTION => {
            state.is_aborted.set(state.is_aborted.get() && !state.is_autocommit());
            Ok(false)
        }
        // The closure runs again, and must not find a setting of this run.
        ffi::SQLITE_PRAGMA if state.has_missed_page() => {
            Err("this run of the closure has missed a page, and will be repeated")
        }
        // A new FTS5 table does this. The schema is reset before the connection is shared again.
        ffi::SQLITE_PRAGMA
            if (first, schema) == (Some(b"data_version"), Some(b"main"))
                && state.has_compiled_schema_change.get()
                && state.iter_running_statements().next().is_some() =>
        {
            Ok(false)
        }
        ffi::SQLITE_PRAGMA => {
            let name = first.unwrap_or_default();
            let is_temporary = schema.is_some_and(|schema| is_one_of(schema, &["temp"]));
            if is_temporary
                && second.is_some()
                && is_one_of(name, &["application_id", "user_version"])
            {
                state.has_temporary_object.set(true);
            }
            Ok(check_pragma(state, name, second)? || is_temporary)
        }
        ffi::SQLITE_READ => Ok(state.phase.get() == Phase::Setup),
        // Such a write leaves the schema's cookie as it is. VACUUM makes it only in its own copy.
        ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE
            if (first, schema) == (Some(b"sqlite_master"), Some(b"main"))
                && state.is_option_enabled(ffi::SQLITE_DBCONFIG_WRITABLE_SCHEMA)
                && !state.is_statement_running(b"VACUUM") =>
        {
            state.record_schema_change(SchemaState::Modified);
            Ok(true)
        }
        // SQLite 3.40 also reports this when a virtual table connects, so it must not cause a reset.
        ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE if first == Some(b"sqlite_master") => {
            state.record_schema_change(SchemaState::Unloaded);
            Ok(false)
        }
        ffi::SQLITE_CREATE_VTABLE => {
            state.has_virtual_table.set(true);
            Ok(false)
        }
        ffi::SQLITE_CREATE_INDEX => {
            state.has_outdated_plans.set(true);
            Ok(false)
        }
        ffi::SQLITE_DROP_VIEW | ffi::SQLITE_DROP_TEMP_VIEW => {
            state.has_dropped_view.set(true);
            Ok(false)
        }
        ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE
            if let (Some(b"main"), Some(table)) = (schema, first) =>
        {
            let is_statistics = table.starts_with(STATISTICS_PREFIX.as_bytes());
            // FTS5 compiles the write of an option while the statement that sets it is running.
            let is_option =
                table.ends_with(b"_config") && state.iter_running_statements().next().is_some();
            if is_statistics || is_option {
                state.record_schema_change(SchemaState::Modified);
            }
            Ok(is_statistics || is_full_text_config(state, table))
        }
        // The end of the call detects an attached database, because VACUUM attaches one too.
        ffi::SQLITE_ATTACH | ffi::SQLITE_DETACH if state.is_repeatable.get() => {
            Err("a repeatable transaction cannot use ATTACH or DETACH, which no rollback undoes")
        }
        ffi::SQLITE_ATTACH if !state.is_statement_running(b"VACUUM") => {
            state.has_virtual_table.set(true);
            // It may take the name of a schema that this call has detached.
            let is_attached = |name: &CString| state.iter_attachments().any(|it| it == &**name);
            state.initial_attachments.borrow_mut().retain(is_attached);
            Ok(false)
        }
        // An expression, for which SQLite passes no name, may name a schema of an earlier call.
        ffi::SQLITE_DETACH => {
            let names = state.initial_attachments.borrow();
            if names
                .iter()
                .any(|name| first.is_none_or(|it| it.eq_ignore_ascii_case(name.to_bytes())))
            {
                state.record_side_effect(SideEffect::Connection);
            }
            Ok(false)
        }
        // Every temporary object is first inserted into the `temp` schema's table.
        ffi::SQLITE_INSERT if schema == Some(b"temp") => {
            state.has_temporary_object.set(true);
            Ok(true)
        }
        ffi::SQLITE_FUNCTION => {
            Ok(is_one_of(second.unwrap_or_default(), &["fts3_tokenizer", "load_extension"]))
        }
        ffi::SQLITE_ANALYZE => Ok(true),
        _ => Ok(false),
    }
}

/// Returns whether the action assigns `PRAGMA encoding` in a database that has one. With an empty schema
/// loaded, SQLite would apply it without reading the header again, and write text in two encodings.
fn replaces_encoding(
    state: &ConnectionState,
    action: c_int,
    [name, value, _]: [Option<&[u8]>; 3],
) -> bool {
    let lacks_encoding = |header| !SqliteHeader(&header).has_encoding();
    action == ffi::SQLITE_PRAGMA
        && state.phase.get() != Phase::Setup
        && name.zip(value).is_some_and(|(name, _)| is_one_of(name, &["encoding"]))
        && !state.file.borrow_mut().read_header().is_ok_and(lacks_encoding)
}

unsafe extern "C" fn authorize_action(
    context: *mut c_void,
    action: c_int,
    first: *const c_char,
    second: *const c_char,
    schema: *const c_char,
    _trigger: *const c_char,
) -> c_int {
    // SAFETY: `install_authorizer` passed this pointer.
    let state = unsafe { &*context.cast::<ConnectionState>() };
    state.was_authorizer_called.set(true);
    if matches!(state.phase.get(), Phase::Library | Phase::Commit) {
        return ffi::SQLITE_OK;
    }
    let arguments = [first, second, schema]
        // SAFETY: each argument is a C string or null.
        .map(|text| (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_bytes()));
    match check_action(state, action, arguments) {
        Ok(leaves_state) => {
            state.is_private.set(state.is_private.get() || leaves_state);
            if replaces_encoding(state, action, arguments) {
                ffi::SQLITE_IGNORE
            } else {
                ffi::SQLITE_OK
            }
        }
        Err(reason) => {
            state.denial.set(Some(reason));
            ffi::SQLITE_DENY
        }
    }
}
