//! Gives a connection its own definition of `LIKE`, which behaves as the built-in one.
//!
//! While a statement is running, `PRAGMA case_sensitive_like` fails to replace the function, and
//! sets the planner's flags on the definition that it finds. The built-in definition is shared by the
//! process, so any connection could make the planners of all others skip matching rows of an index.
//!
//! The definition that the pragma itself creates is no substitute: it is not deterministic, so a
//! schema with `LIKE` in a partial index or a generated column would be malformed.
//!
//! Among a connection's definitions SQLite prefers an exact argument count, then the database's
//! encoding, and then the later one.

use std::ffi::{CStr, CString, c_char, c_int, c_uint, c_void};
use std::ptr::null_mut;

use rusqlite::ffi::{self, sqlite3, sqlite3_context, sqlite3_value};

use crate::function_definition::{LibraryDefinition, UserData};

type RowCallback =
    unsafe extern "C" fn(*mut c_void, c_int, *mut *mut c_char, *mut *mut c_char) -> c_int;
type Function = unsafe extern "C" fn(*mut sqlite3_context, c_int, *mut *mut sqlite3_value);

/// Each field is the function `sqlite3_NAME` of one copy of SQLite.
pub struct LikeRoutines {
    pub context_db_handle: unsafe extern "C" fn(*mut sqlite3_context) -> *mut sqlite3,
    pub create_function_v2: unsafe extern "C" fn(
        *mut sqlite3,
        *const c_char,
        c_int,
        c_int,
        *mut c_void,
        Option<Function>,
        Option<Function>,
        Option<unsafe extern "C" fn(*mut sqlite3_context)>,
        Option<unsafe extern "C" fn(*mut c_void)>,
    ) -> c_int,
    pub exec: unsafe extern "C" fn(
        *mut sqlite3,
        *const c_char,
        Option<RowCallback>,
        *mut c_void,
        *mut *mut c_char,
    ) -> c_int,
    pub limit: unsafe extern "C" fn(*mut sqlite3, c_int, c_int) -> c_int,
    pub result_error: unsafe extern "C" fn(*mut sqlite3_context, *const c_char, c_int),
    pub result_int: unsafe extern "C" fn(*mut sqlite3_context, c_int),
    pub strlike: unsafe extern "C" fn(*const c_char, *const c_char, c_uint) -> c_int,
    pub user_data: unsafe extern "C" fn(*mut sqlite3_context) -> *mut c_void,
    pub value_bytes: unsafe extern "C" fn(*mut sqlite3_value) -> c_int,
    pub value_text: unsafe extern "C" fn(*mut sqlite3_value) -> *const u8,
    pub value_type: unsafe extern "C" fn(*mut sqlite3_value) -> c_int,
}

/// A copy of SQLite: the linked one, or the one that has loaded the extension.
pub trait SqliteLibrary {
    fn get_like_routines() -> LikeRoutines;
}

pub(crate) struct LinkedSqlite;

impl SqliteLibrary for LinkedSqlite {
    fn get_like_routines() -> LikeRoutines {
        LikeRoutines {
            context_db_handle: ffi::sqlite3_context_db_handle,
            create_function_v2: ffi::sqlite3_create_function_v2,
            exec: ffi::sqlite3_exec,
            limit: ffi::sqlite3_limit,
            result_error: ffi::sqlite3_result_error,
            result_int: ffi::sqlite3_result_int,
            strlike: ffi::sqlite3_strlike,
            user_data: ffi::sqlite3_user_data,
            value_bytes: ffi::sqlite3_value_bytes,
            value_text: ffi::sqlite3_value_text,
            value_type: ffi::sqlite3_value_type,
        }
    }
}

/// The function's user data, from whose first three bytes the planner reads the wildcards.
static WILDCARDS: [u8; 3] = [b'%', b'_', 0];

/// Returns whether a blob can match, which depends on the build. It returns no row if `LIKE` is
/// case-sensitive by default, or comes from an extension such as ICU. Neither needs a replacement.
const PROBE_SQL: &CStr =
    c"SELECT CAST('a' AS BLOB) LIKE 'a' WHERE 'a' LIKE 'A' AND char(230) NOT LIKE char(198)";

const ANY_ARGUMENT_COUNT: c_int = -1;

/// Each count needs a definition, and all up to SQLite's limit would take 5 ms for each connection.
const MAX_REJECTED_ARGUMENT_COUNT: c_int = 16;

/// `SQLITE_FUNC_LIKE`, with which the planner turns a prefix into an index range.
const INDEX_RANGE_FLAG: c_int = 0x4;

/// The start of SQLite's private `FuncDef`.
#[repr(C)]
struct FunctionDefinition {
    _argument_count: i16,
    flags: c_int,
    user_data: *mut c_void,
}

/// The index of `pFunc` among the pointers with which the private `sqlite3_context` starts.
const DEFINITION_INDEX: usize = 1;

/// Defines `like` on a connection that has no definition yet, and returns a result code. Every later
/// definition overrides it, but does not make SQLite compile the prepared statements again.
///
/// # Safety
/// `connection` is an open connection of `L`, which this thread holds. No statement is running.
pub unsafe fn define_weak_like<L: SqliteLibrary>(connection: *mut sqlite3) -> c_int {
    let exec = L::get_like_routines().exec;
    // SAFETY: the caller's contract.
    unsafe {
        let get_user_data = |_| (WILDCARDS.as_ptr().cast_mut().cast(), None);
        create_like::<L>(connection, &[ANY_ARGUMENT_COUNT], get_user_data, || {
            match exec(connection, c"SELECT like()".as_ptr(), None, null_mut(), null_mut()) {
                ffi::SQLITE_OK => reject_argument_counts::<L>(connection),
                code => code,
            }
        })
    }
}

/// Makes SQLite reject a wrong number of arguments as it compiles a call. It would otherwise store a
/// schema that every other connection finds malformed, and the planner would read two arguments of a
/// call with fewer. A deleted definition does that, because it stays the best match.
unsafe fn reject_argument_counts<L: SqliteLibrary>(connection: *mut sqlite3) -> c_int {
    let (create, name) = (L::get_like_routines().create_function_v2, c"like".as_ptr());
    let functions = [Some(run_like::<L, false> as Function), None];
    // SAFETY: the contract of `define_weak_like`.
    let limit =
        unsafe { (L::get_like_routines().limit)(connection, ffi::SQLITE_LIMIT_FUNCTION_ARG, -1) };
    (0..=MAX_REJECTED_ARGUMENT_COUNT.min(limit))
        .filter(|count| !matches!(count, 2 | 3))
        .flat_map(|count| functions.map(|function| (count, function)))
        // SAFETY: the contract of `define_weak_like`.
        .map(|(count, function)| unsafe {
            create(
                connection,
                name,
                count,
                ffi::SQLITE_UTF8,
                null_mut(),
                function,
                None,
                None,
                None,
            )
        })
        .find(|&code| code != ffi::SQLITE_OK)
        .unwrap_or(ffi::SQLITE_OK)
}

/// Replaces the definitions of `like` for 2 and 3 arguments, adds the new ones to `definitions`, and
/// returns a result code.
///
/// # Safety
/// As for [`define_weak_like`].
pub(crate) unsafe fn define_like<L: SqliteLibrary>(
    connection: *mut sqlite3,
    definitions: &mut Vec<LibraryDefinition>,
) -> c_int {
    let create_user_data = |argument_count| {
        let (definition, user_data) = LibraryDefinition::new(c"like", argument_count, WILDCARDS);
        definitions.push(definition);
        user_data
    };
    let exec = L::get_like_routines().exec;
    let callback = Some(enable_index_ranges::<L> as RowCallback);
    // SAFETY: the caller's contract. The callback gets the context that it expects.
    unsafe {
        create_like::<L>(connection, &[2, 3], create_user_data, || {
            exec(connection, c"SELECT 1".as_ptr(), callback, connection.cast(), null_mut())
        })
    }
}

/// Defines `like` for `argument_counts` and runs `set_flags`, unless [`PROBE_SQL`] returns no row.
unsafe fn create_like<L: SqliteLibrary>(
    connection: *mut sqlite3,
    argument_counts: &[c_int],
    mut get_user_data: impl FnMut(c_int) -> UserData,
    set_flags: impl FnOnce() -> c_int,
) -> c_int {
    let (api, mut function) = (L::get_like_routines(), None::<Function>);
    let (callback, context) = (select_function::<L> as RowCallback, &raw mut function);
    let flags = ffi::SQLITE_UTF8 | ffi::SQLITE_DETERMINISTIC | ffi::SQLITE_INNOCUOUS;
    let name = c"like".as_ptr();
    // SAFETY: the contract of `define_like`. The callback gets the context that it expects, and the
    // user data holds `WILDCARDS`.
    unsafe {
        let code =
            (api.exec)(connection, PROBE_SQL.as_ptr(), Some(callback), context.cast(), null_mut());
        if code != ffi::SQLITE_OK || function.is_none() {
            return code;
        }
        let create = api.create_function_v2;
        argument_counts
            .iter()
            .map(|&count| {
                let (data, destroy) = get_user_data(count);
                create(connection, name, count, flags, data, function, None, None, destroy)
            })
            .find(|&code| code != ffi::SQLITE_OK)
            .unwrap_or_else(set_flags)
    }
}

/// Gives the running definition [`INDEX_RANGE_FLAG`] and no encoding, so that it is the weakest match
/// in every database. No API does either. Returns false if it has been changed before.
///
/// If this SQLite has another private layout, the definition stays an ordinary one.
unsafe fn weaken_definition(api: &LikeRoutines, context: *mut sqlite3_context) -> bool {
    // `sqlite3_user_data` follows the same two pointers, so a mock context verifies their offsets.
    let marker = WILDCARDS.as_ptr().cast_mut().cast();
    let mock_definition = FunctionDefinition { _argument_count: 0, flags: 0, user_data: marker };
    let (zeros, expected_flags) = ([0_usize; 16], ffi::SQLITE_UTF8 | ffi::SQLITE_DETERMINISTIC);
    let mut mock_context = [zeros.as_ptr().cast::<FunctionDefinition>(); 16];
    mock_context[DEFINITION_INDEX] = &raw const mock_definition;
    // SAFETY: the function only reads. The real definition has the verified layout, and belongs to
    // the connection that this thread holds.
    unsafe {
        if (api.user_data)(mock_context.as_mut_ptr().cast()) != marker {
            return true;
        }
        let definition = *context.cast::<*mut FunctionDefinition>().add(DEFINITION_INDEX);
        let flags = (*definition).flags;
        if flags == expected_flags {
            (*definition).flags = ffi::SQLITE_DETERMINISTIC | INDEX_RANGE_FLAG;
        }
        flags & ffi::SQLITE_UTF8 != 0
    }
}

/// Receives the row of [`PROBE_SQL`]. `context` points to an `Option<Function>`.
unsafe extern "C" fn select_function<L: SqliteLibrary>(
    context: *mut c_void,
    _column_count: c_int,
    values: *mut *mut c_char,
    _names: *mut *mut c_char,
) -> c_int {
    // With `empty_result_callbacks`, SQLite calls this for an empty result too.
    if values.is_null() {
        return ffi::SQLITE_OK;
    }
    // SAFETY: the row has one value, which is not NULL.
    unsafe {
        let matches_blobs = CStr::from_ptr(*values) == c"1";
        let function = if matches_blobs { run_like::<L, true> } else { run_like::<L, false> };
        *context.cast::<Option<Function>>() = Some(function);
    }
    ffi::SQLITE_OK
}

/// Runs the pragma during a statement. That keeps the connection's definition, and sets the flag with
/// which the planner turns a prefix into an index range. No API sets that flag.
unsafe extern "C" fn enable_index_ranges<L: SqliteLibrary>(
    connection: *mut c_void,
    _column_count: c_int,
    _values: *mut *mut c_char,
    _names: *mut *mut c_char,
) -> c_int {
    let (exec, sql) = (L::get_like_routines().exec, c"PRAGMA case_sensitive_like = OFF");
    // SAFETY: `define_like` passed its connection.
    unsafe { exec(connection.cast(), sql.as_ptr(), None, null_mut(), null_mut()) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn run_like<L: SqliteLibrary, const MATCHES_BLOBS: bool>(
    context: *mut sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    let api = L::get_like_routines();
    // SAFETY: SQLite passes a context and that many values, whose texts stay valid during the call.
    unsafe {
        if argument_count == 0 && weaken_definition(&api, context) {
            return;
        }
        if !matches!(argument_count, 2 | 3) {
            let message = c"wrong number of arguments to function like()";
            return (api.result_error)(context, message.as_ptr(), -1);
        }
        let arguments = std::slice::from_raw_parts(arguments, argument_count as usize);
        let is_blob = |value: &*mut sqlite3_value| (api.value_type)(*value) == ffi::SQLITE_BLOB;
        if !MATCHES_BLOBS && arguments[..2].iter().any(is_blob) {
            return (api.result_int)(context, 0);
        }
        let connection = (api.context_db_handle)(context);
        let max_pattern_bytes = (api.limit)(connection, ffi::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, -1);
        if (api.value_bytes)(arguments[0]) > max_pattern_bytes {
            return (api.result_error)(context, c"LIKE or GLOB pattern too complex".as_ptr(), -1);
        }
        let get_text = |index: usize| (api.value_text)(arguments[index]).cast::<c_char>();
        let mut escape = '\0';
        if argument_count == 3 {
            let text = get_text(2);
            if text.is_null() {
                return;
            }
            let Ok(character) = CStr::from_ptr(text).to_string_lossy().parse() else {
                let message = c"ESCAPE expression must be a single character";
                return (api.result_error)(context, message.as_ptr(), -1);
            };
            escape = character;
        }
        let (pattern, text) = (get_text(0), get_text(1));
        if pattern.is_null() || text.is_null() {
            return;
        }
        let difference = if matches!(escape, '%' | '_') {
            let pattern = replace_escape(CStr::from_ptr(pattern), escape as u8);
            (api.strlike)(pattern.as_ptr(), text, b'\\'.into())
        } else {
            (api.strlike)(pattern, text, escape.into())
        };
        (api.result_int)(context, (difference == 0).into());
    }
}

/// Rewrites `pattern` to use a backslash instead of `escape`, which `sqlite3_strlike` would take for
/// a wildcard.
fn replace_escape(pattern: &CStr, escape: u8) -> CString {
    let (mut bytes, mut output) = (pattern.to_bytes().iter().copied(), Vec::new());
    while let Some(byte) = bytes.next() {
        if byte == escape {
            output.push(b'\\');
            output.extend(bytes.next());
        } else if byte == b'\\' {
            output.extend(b"\\\\");
        } else {
            output.push(byte);
        }
    }
    CString::new(output).expect("a C string has no inner NUL")
}
