//! The SQLite of the loading process, called through its `sqlite3_api_routines`.
//!
//! `rusqlite::ffi` supplies only types and constants here. Its functions belong to another copy of
//! SQLite, and its `loadable_extension` feature would apply to every crate of the workspace.
//! The table is an array of function pointers to which SQLite only appends. Each index below is a
//! field's position in `sqlite3ext.h`, and each function has the contract of `sqlite3_NAME`.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicPtr, Ordering};

use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_context, sqlite3_value, sqlite3_vfs};

use crate::error::SqlError;

const MIN_VERSION_NUMBER: c_int = 3_040_000;
const LIBVERSION_NUMBER_INDEX: usize = 67;
const MPRINTF_INDEX: usize = 69;
const LOG_INDEX: usize = 167;

/// A `const sqlite3_api_routines *`.
pub type Routines = *mut *const c_void;

type EntryPoint = unsafe extern "C" fn(*mut sqlite3, *mut *mut c_char, Routines) -> c_int;
type ScalarFunction = unsafe extern "C" fn(*mut sqlite3_context, c_int, *mut *mut sqlite3_value);

static ROUTINES: AtomicPtr<*const c_void> = AtomicPtr::new(null_mut());

/// # Safety
/// Entry `index` of `routines` is a function of type `F`.
unsafe fn get_routine<F: Copy>(routines: Routines, index: usize) -> F {
    // SAFETY: the caller's contract.
    unsafe { *routines.add(index).cast::<F>() }
}

/// Makes `routines` the target of this module's functions.
///
/// # Safety
/// `routines` is the table of an SQLite library that stays loaded.
pub unsafe fn install_routines(routines: Routines) -> Result<(), SqlError> {
    // SAFETY: every version has this entry.
    let version_number =
        unsafe { get_routine::<extern "C" fn() -> c_int>(routines, LIBVERSION_NUMBER_INDEX)() };
    if version_number < MIN_VERSION_NUMBER {
        let message = format!("SQLite is version {version_number}; {MIN_VERSION_NUMBER} is needed");
        return Err(SqlError::new(ffi::SQLITE_ERROR, message));
    }
    match ROUTINES.compare_exchange(null_mut(), routines, Ordering::AcqRel, Ordering::Acquire) {
        Err(installed) if installed != routines => Err(SqlError::new(
            ffi::SQLITE_ERROR,
            "another copy of SQLite in this process has already loaded the extension",
        )),
        _ => Ok(()),
    }
}

/// Returns a copy of `text` from the allocator of `routines`, which need not be installed.
///
/// # Safety
/// `routines` is the table of an SQLite library.
pub unsafe fn copy_text(routines: Routines, text: &CStr) -> *mut c_char {
    type Format = unsafe extern "C" fn(*const c_char, ...) -> *mut c_char;
    // SAFETY: every version has this entry, and the format matches the argument.
    unsafe { get_routine::<Format>(routines, MPRINTF_INDEX)(c"%s".as_ptr(), text.as_ptr()) }
}

/// Writes `error` to SQLite's error log.
pub fn log_error(error: &SqlError) {
    type Log = unsafe extern "C" fn(c_int, *const c_char, ...);
    // SAFETY: no code runs before `install_routines`, and the format matches the argument.
    unsafe {
        let log = get_routine::<Log>(ROUTINES.load(Ordering::Acquire), LOG_INDEX);
        log(error.code, c"%s".as_ptr(), error.format_message().as_ptr());
    }
}

macro_rules! declare_routines {
    ($($index:literal: fn $name:ident($($parameter:ident: $type:ty),*) $(-> $result:ty)?;)*) => {$(
        #[allow(clippy::too_many_arguments)]
        pub unsafe fn $name($($parameter: $type),*) $(-> $result)? {
            type Routine = unsafe extern "C" fn($($type),*) $(-> $result)?;
            // SAFETY: `install_routines` has accepted a version that has this entry, and the caller
            // keeps the function's contract.
            unsafe { get_routine::<Routine>(ROUTINES.load(Ordering::Acquire), $index)($($parameter),*) }
        }
    )*};
}

declare_routines! {
    55: fn exec(connection: *mut sqlite3, sql: *const c_char, callback: *const c_void,
        context: *const c_void, message: *const c_void) -> c_int;
    60: fn get_autocommit(connection: *mut sqlite3) -> c_int;
    67: fn libversion_number() -> c_int;
    80: fn result_error(context: *mut sqlite3_context, message: *const c_char, length: c_int);
    82: fn result_int(context: *mut sqlite3_context, value: c_int);
    85: fn result_text(context: *mut sqlite3_context, text: *const c_char, length: c_int,
        destructor: ffi::sqlite3_destructor_type);
    101: fn user_data(context: *mut sqlite3_context) -> *mut c_void;
    103: fn value_bytes(value: *mut sqlite3_value) -> c_int;
    107: fn value_int64(value: *mut sqlite3_value) -> i64;
    109: fn value_text(value: *mut sqlite3_value) -> *const u8;
    113: fn value_type(value: *mut sqlite3_value) -> c_int;
    127: fn file_control(connection: *mut sqlite3, schema: *const c_char, operation: c_int,
        argument: *mut c_void) -> c_int;
    141: fn vfs_find(name: *const c_char) -> *mut sqlite3_vfs;
    142: fn vfs_register(vfs: *mut sqlite3_vfs, is_default: c_int) -> c_int;
    146: fn result_error_code(context: *mut sqlite3_context, code: c_int);
    149: fn context_db_handle(context: *mut sqlite3_context) -> *mut sqlite3;
    162: fn create_function_v2(connection: *mut sqlite3, name: *const c_char, argument_count: c_int,
        flags: c_int, user_data: *mut c_void, function: ScalarFunction, step: *const c_void,
        finalizer: *const c_void, destructor: *const c_void) -> c_int;
    180: fn db_filename(connection: *mut sqlite3, schema: *const c_char) -> *const c_char;
    187: fn uri_boolean(path: *const c_char, key: *const c_char, default: c_int) -> c_int;
    189: fn uri_parameter(path: *const c_char, key: *const c_char) -> *const c_char;
    192: fn auto_extension(entry_point: EntryPoint) -> c_int;
    245: fn uri_key(path: *const c_char, index: c_int) -> *const c_char;
    252: fn txn_state(connection: *mut sqlite3, schema: *const c_char) -> c_int;
    264: fn db_name(connection: *mut sqlite3, index: c_int) -> *const c_char;
}
