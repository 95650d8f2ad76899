//! Inspects each statement as SQLite compiles it. It records what the statement may leave in the
//! connection, and denies one whose effect could be neither checked nor undone.
//!
//! SQLite applies a pragma while it compiles it, and compiles it again for each execution.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rusqlite::ffi;

use super::schema_key::STATISTICS_PREFIX;
use super::settings::{LAYOUT_PRAGMAS, SETTINGS};
use super::state::{
    CacheFlush, Callback, ConnectionState, ImplicitRollback, Phase, SchemaState, StateScope,
    WakeTableUse,
};
use super::wake_time::record_wake_table_write;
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
    // `check_assignment` decides.
    ffi::SQLITE_PRAGMA,
    ffi::SQLITE_READ,
    ffi::SQLITE_RECURSIVE,
    ffi::SQLITE_SAVEPOINT,
    ffi::SQLITE_SELECT,
    ffi::SQLITE_TRANSACTION,
    ffi::SQLITE_UPDATE,
];

/// Pragmas whose argument names an object or selects an action.
const ACTION_PRAGMAS: &[&str] = &[
    "foreign_key_check",
    "foreign_key_list",
    "incremental_vacuum",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "optimize",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
    "wal_checkpoint",
];

/// Pragmas whose value is stored in the file.
const HEADER_PRAGMAS: &[&str] = &["application_id", "schema_version", "user_version"];

/// Pragmas about local files and their locks, which change nothing that a call can rely on.
const INEFFECTIVE_PRAGMAS: &[&str] = &[
    "busy_timeout",
    "checkpoint_fullfsync",
    "fullfsync",
    "journal_mode",
    "journal_size_limit",
    "locking_mode",
    "mmap_size",
    "synchronous",
    "wal_autocheckpoint",
];

const HEAP_LIMIT_PRAGMAS: &[&str] = &["hard_heap_limit", "soft_heap_limit"];

/// What a setup may use beside [`SETTINGS`], [`INEFFECTIVE_PRAGMAS`] and [`HEAP_LIMIT_PRAGMAS`].
const SETUP_PRAGMAS: &[&str] = &[
    "case_sensitive_like",
    "collation_list",
    "compile_options",
    "function_list",
    "module_list",
    "pragma_list",
    "temp_store_directory",
];

/// The usual spellings of a pragma's false and true.
const BOOLEAN_SPELLINGS: [[&str; 4]; 2] = [["0", "off", "no", "false"], ["1", "on", "yes", "true"]];

const WRITABLE_ATTACHMENT: &str =
    "an attached file must be read-only; name it with a literal such as 'file:PATH?mode=ro'";

/// The reason for which an action is denied.
type Denial = &'static str;

/// An action's two arguments, and its schema.
type Arguments<'a> = [Option<&'a [u8]>; 3];

/// # Safety
/// `state` outlives its connection, which is open.
pub(super) unsafe fn install_authorizer(state: &ConnectionState) {
    let context = std::ptr::from_ref(state).cast_mut().cast();
    // SAFETY: the caller's contract.
    unsafe { ffi::sqlite3_set_authorizer(state.handle.get(), Some(authorize_action), context) };
}

fn find_name(text: &[u8], names: &[&'static str]) -> Option<&'static str> {
    names.iter().copied().find(|name| text.eq_ignore_ascii_case(name.as_bytes()))
}

fn is_one_of(text: &[u8], names: &[&'static str]) -> bool {
    find_name(text, names).is_some()
}

/// Returns whether SQLite is certain to open `path` read-only.
fn is_read_only_uri(path: &[u8]) -> bool {
    let uri =
        std::str::from_utf8(path).ok().filter(|it| it.starts_with("file:") && !it.contains('#'));
    uri.and_then(|uri| uri.split_once('?')).is_some_and(|(_, query)| {
        let modes = query.split('&').filter(|parameter| parameter.starts_with("mode"));
        !query.contains('%') && modes.eq(["mode=ro"])
    })
}

/// Denies the assignments that SQLite would silently ignore.
fn check_applicable(state: &ConnectionState, name: &[u8], value: &[u8]) -> Result<(), Denial> {
    if is_one_of(name, &["foreign_keys"]) && state.phase.get() == Phase::Transaction {
        let is_enabled = state.is_option_enabled(ffi::SQLITE_DBCONFIG_ENABLE_FKEY);
        if !is_one_of(value, &BOOLEAN_SPELLINGS[usize::from(is_enabled)]) {
            return Err("SQLite ignores PRAGMA foreign_keys inside a transaction; change and \
                        restore it in a script, or declare it when the database is opened");
        }
    }
    // SQLite then fails to replace the function, but marks the built-in one as case-sensitive for the
    // whole process. Every planner would skip matching rows of an index.
    if is_one_of(name, &["case_sensitive_like"]) && state.iter_running_statements().next().is_some()
    {
        return Err("SQLite cannot change case_sensitive_like while a statement is running");
    }
    check_like_indexes(state, name, value)?;
    if is_one_of(name, HEAP_LIMIT_PRAGMAS) && value != b"0" && ARE_HEAP_LIMITS_IGNORED.load(Relaxed)
    {
        return Err("SQLite cannot enforce a heap limit, because its memory statistics are off");
    }
    Ok(())
}

/// After either value of `case_sensitive_like`, SQLite cannot parse an index that uses `LIKE`. With
/// `writable_schema` it then skips that index, and a write corrupts it.
fn check_like_indexes(state: &ConnectionState, name: &[u8], value: &[u8]) -> Result<(), Denial> {
    let replaces_like = is_one_of(name, &["case_sensitive_like"]);
    let has_replaced_like = replaces_like || state.has_replaced_like.get();
    let is_schema_writable = match is_one_of(name, &["writable_schema"]) {
        true => !is_one_of(value, &BOOLEAN_SPELLINGS[0]) && !is_one_of(value, &["reset"]),
        false => replaces_like && state.is_option_enabled(ffi::SQLITE_DBCONFIG_WRITABLE_SCHEMA),
    };
    if has_replaced_like && is_schema_writable {
        return Err(
            "writable_schema together with case_sensitive_like can corrupt an index; open \
                    the database without case_sensitive_like to edit its schema",
        );
    }
    state.has_replaced_like.set(has_replaced_like);
    Ok(())
}

fn record_assignment(state: &ConnectionState, name: &[u8], value: &[u8]) -> bool {
    let name = find_name(name, &SETTINGS).or_else(|| find_name(name, &LAYOUT_PRAGMAS));
    name.map(|name| state.assigned_pragmas.borrow_mut().record_assignment(name, value)).is_some()
}

/// A setup configures every database alike, so it can neither read nor write one.
fn check_setup_action(
    state: &ConnectionState,
    action: c_int,
    [first, second, schema]: Arguments<'_>,
) -> Result<(), Denial> {
    let name = first.unwrap_or_default();
    let is_allowed = match action {
        ffi::SQLITE_PRAGMA => {
            if let Some(value) = second {
                check_applicable(state, name, value)?;
                record_assignment(state, name, value);
            }
            let lists = [&SETTINGS, INEFFECTIVE_PRAGMAS, HEAP_LIMIT_PRAGMAS, SETUP_PRAGMAS];
            lists.iter().any(|names| is_one_of(name, names))
                && !is_one_of(name, &["defer_foreign_keys"])
                || second.is_some() && is_one_of(name, &["encoding", "page_size"])
        }
        // The end of the setup checks a path that is not a literal.
        ffi::SQLITE_ATTACH if !first.is_none_or(is_read_only_uri) => {
            return Err(WRITABLE_ATTACHMENT);
        }
        ffi::SQLITE_READ => name.starts_with(b"pragma_") || schema.is_some_and(|it| it != b"main"),
        ffi::SQLITE_ATTACH | ffi::SQLITE_DETACH | ffi::SQLITE_FUNCTION | ffi::SQLITE_SELECT => true,
        _ => false,
    };
    is_allowed.then_some(()).ok_or(
        "the connection setup may only assign settings, define functions, collations and modules, \
         and attach read-only files; use a call to read or write the database",
    )
}

/// Checks `PRAGMA schema.name = value` in a call.
fn check_assignment(
    state: &ConnectionState,
    name: &[u8],
    value: &[u8],
    schema: Option<&[u8]>,
) -> Result<(), Denial> {
    check_applicable(state, name, value)?;
    let is_main = schema.is_none_or(|schema| is_one_of(schema, &["main"]));
    let leaves_no_state = is_one_of(name, ACTION_PRAGMAS)
        || is_one_of(name, HEAP_LIMIT_PRAGMAS)
        || is_main && is_one_of(name, HEADER_PRAGMAS)
        // The file declines these.
        || is_main && is_one_of(name, &["locking_mode"])
        || is_main && is_one_of(name, &["journal_mode"]) && is_one_of(value, &["wal"])
        // SQLite ignores the first inside a transaction, and clears the second at its end.
        || is_one_of(name, &["foreign_keys", "defer_foreign_keys"]) && !state.is_autocommit();
    if leaves_no_state {
        return Ok(());
    }
    let is_checked = is_main && record_assignment(state, name, value);
    if !is_checked && !is_one_of(name, INEFFECTIVE_PRAGMAS) && state.scope.get() == StateScope::Call
    {
        return Err("this pragma would outlast the call; declare it when the database is opened, \
                    in a ConnectionSetup or in the pragmas option of Node.js");
    }
    if is_one_of(name, &["writable_schema"]) {
        state.record_schema_change(SchemaState::Modified);
    }
    state.record_connection_change();
    Ok(())
}

/// Records a write to `table` of the main database.
pub(super) fn record_table_write(state: &ConnectionState, table: &[u8]) {
    record_wake_table_write(state, table);
    // FTS5 compiles the write of an option while the statement that sets it is running.
    let is_virtual = |name: &[u8]| {
        state.virtual_table_names.borrow().iter().any(|it| it.as_bytes().eq_ignore_ascii_case(name))
    };
    if table.starts_with(STATISTICS_PREFIX.as_bytes())
        || table.strip_suffix(b"_config").is_some_and(is_virtual)
    {
        state.record_key_change();
    }
}

fn check_call_action(
    state: &ConnectionState,
    action: c_int,
    [first, second, schema]: Arguments<'_>,
) -> Result<(), Denial> {
    if !SCHEMA_NEUTRAL_ACTIONS.contains(&action) {
        state.record_schema_change(SchemaState::Modified);
    }
    let name = first.unwrap_or_default();
    match action {
        ffi::SQLITE_TRANSACTION if state.phase.get() == Phase::Transaction => {
            return Err("BEGIN, COMMIT and ROLLBACK cannot run inside a transaction that the \
                        library controls; use a savepoint");
        }
        // A transaction that is open after the rollback was begun by a savepoint that was meant to be
        // nested, so it still cannot commit.
        ffi::SQLITE_TRANSACTION
            if state.implicit_rollback.get() == ImplicitRollback::OfTransaction
                && state.is_autocommit() =>
        {
            state.implicit_rollback.take();
        }
        ffi::SQLITE_PRAGMA if let Some(value) = second => {
            check_assignment(state, name, value, schema)?;
        }
        ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE => match schema {
            // Every temporary object is first inserted into the `temp` schema's table.
            Some(b"temp") => state.record_connection_change(),
            // Such a write leaves the schema's cookie as it is. VACUUM makes it only in its own copy.
            Some(b"main")
                if name == b"sqlite_master"
                    && state.is_option_enabled(ffi::SQLITE_DBCONFIG_WRITABLE_SCHEMA) =>
            {
                state.record_key_change();
            }
            // SQLite 3.40 also reports this when a virtual table connects, so it must not cause a reset.
            _ if name == b"sqlite_master" && action != ffi::SQLITE_INSERT => {
                state.record_schema_change(SchemaState::Unloaded);
            }
            Some(b"main") => record_table_write(state, name),
            _ => {}
        },
        // The action does not name the table that a rename creates.
        ffi::SQLITE_ALTER_TABLE => state.wake_table_use.update(|it| it.max(WakeTableUse::ThisCall)),
        ffi::SQLITE_ANALYZE => state.record_key_change(),
        ffi::SQLITE_CREATE_INDEX => state.require_cache_flush(CacheFlush::BeforeNextStatement),
        ffi::SQLITE_DROP_VIEW | ffi::SQLITE_DROP_TEMP_VIEW => {
            state.require_cache_flush(CacheFlush::BeforeEachStatement);
        }
        // VACUUM attaches its copy, and detaches it again.
        ffi::SQLITE_ATTACH if state.is_statement_running(b"VACUUM") => {}
        ffi::SQLITE_ATTACH if !is_read_only_uri(name) => return Err(WRITABLE_ATTACHMENT),
        ffi::SQLITE_ATTACH | ffi::SQLITE_DETACH => state.record_connection_change(),
        ffi::SQLITE_FUNCTION
            if is_one_of(second.unwrap_or_default(), &["fts3_tokenizer", "load_extension"]) =>
        {
            return Err("this function changes the connection; call it in a ConnectionSetup");
        }
        _ => {}
    }
    Ok(())
}

/// Returns whether the action assigns `PRAGMA encoding` in a database that has one. With an empty schema
/// loaded, SQLite would apply it without reading the header again, and write text in two encodings.
fn replaces_encoding(
    state: &ConnectionState,
    action: c_int,
    [name, value, _]: Arguments<'_>,
) -> bool {
    let lacks_encoding = |header| !SqliteHeader(&header).has_encoding();
    action == ffi::SQLITE_PRAGMA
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
    state.record_callback(Callback::Authorizer);
    let arguments = [first, second, schema]
        // SAFETY: each argument is a C string or null.
        .map(|text| (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_bytes()));
    let result = match state.phase.get() {
        Phase::Library | Phase::Commit => Ok(()),
        Phase::Setup => check_setup_action(state, action, arguments),
        _ if replaces_encoding(state, action, arguments) => return ffi::SQLITE_IGNORE,
        Phase::Transaction | Phase::Autocommit => check_call_action(state, action, arguments),
    };
    result.map_or_else(
        |reason| {
            state.denial.set(Some(reason));
            ffi::SQLITE_DENY
        },
        |()| ffi::SQLITE_OK,
    )
}

#[test]
fn only_an_unambiguous_uri_counts_as_read_only() {
    for path in ["file:a.db?mode=ro", "file:///a%20b.db?immutable=1&mode=ro"] {
        assert!(is_read_only_uri(path.as_bytes()), "{path}");
    }
    let queries = ["", "?mode=rw", "?mode=ro&mode=memory", "#?mode=ro", "?mode=ro&%6dode=memory"];
    for path in queries.map(|it| format!("file:a.db{it}")).into_iter().chain(["a?mode=ro".into()]) {
        assert!(!is_read_only_uri(path.as_bytes()), "{path}");
    }
}
