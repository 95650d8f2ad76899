//! Converts between JavaScript and SQLite values through Node-API, without intermediate copies.

use std::ffi::c_int;
use std::ptr::null_mut;

use napi::sys::{self, napi_env, napi_value};
use pagegate::rusqlite::ffi::{self, sqlite3_stmt};
use smallvec::SmallVec;

use crate::error::{CodedError, CodedResult, build_usage_error};

const MAX_SAFE_INTEGER: i64 = (1 << 53) - 1;

/// Strings shorter than this are converted in one pass, on the stack.
const SHORT_STRING_BYTES: usize = 1024;

pub const INLINE_VALUE_COUNT: usize = 12;
pub type Values = SmallVec<[napi_value; INLINE_VALUE_COUNT]>;

/// The environment of the native call that is running. Every `napi_value` that is passed to its
/// methods comes from that call.
#[derive(Clone, Copy)]
pub struct Scope(napi_env);

/// Calls a Node-API function whose last parameter is its result, of initial value `$initial`.
macro_rules! call_api {
    ($scope:ident, $function:ident($($argument:expr),*) -> $initial:expr) => {{
        let mut result = $initial;
        // SAFETY: the contract of `Scope::new`; pointer arguments are valid for their lengths.
        check_status(unsafe { sys::$function($scope.0, $($argument,)* &mut result) }).map(|()| result)
    }};
}

pub fn check_status(status: sys::napi_status) -> CodedResult<()> {
    if status == sys::Status::napi_ok {
        return Ok(());
    }
    Err(CodedError::new("INTERNAL", format!("Node-API failed: {}", napi::Status::from(status))))
}

impl Scope {
    /// # Safety
    /// The scope is used only during the native call that received `env`, with that call's values.
    pub unsafe fn new(env: napi_env) -> Self {
        Self(env)
    }

    pub fn call(self, function: napi_value, arguments: &[napi_value]) -> CodedResult<napi_value> {
        let (this, pointer) = (self.create_null()?, arguments.as_ptr());
        call_api!(self, napi_call_function(this, function, arguments.len(), pointer) -> null_mut())
    }

    /// Runs `closure`, and then releases the values that it created.
    pub fn release_values_after<T>(
        self,
        closure: impl FnOnce() -> CodedResult<T>,
    ) -> CodedResult<T> {
        let handle_scope = call_api!(self, napi_open_handle_scope() -> null_mut())?;
        let result = closure();
        // SAFETY: this is the innermost handle scope.
        check_status(unsafe { sys::napi_close_handle_scope(self.0, handle_scope) })?;
        result
    }

    pub fn read_boolean(self, value: napi_value) -> CodedResult<bool> {
        call_api!(self, napi_get_value_bool(value) -> false)
    }

    pub fn read_u32(self, value: napi_value) -> CodedResult<u32> {
        call_api!(self, napi_get_value_uint32(value) -> 0)
    }

    pub fn create_null(self) -> CodedResult<napi_value> {
        call_api!(self, napi_get_null() -> null_mut())
    }

    pub fn create_string(self, text: &[u8]) -> CodedResult<napi_value> {
        let (pointer, length) = (text.as_ptr().cast(), text.len() as isize);
        call_api!(self, napi_create_string_utf8(pointer, length) -> null_mut())
    }

    /// Returns a number if that is exact and `prefers_bigint` is false, and otherwise a bigint.
    pub fn create_integer(self, integer: i64, prefers_bigint: bool) -> CodedResult<napi_value> {
        if prefers_bigint || !(-MAX_SAFE_INTEGER..=MAX_SAFE_INTEGER).contains(&integer) {
            call_api!(self, napi_create_bigint_int64(integer) -> null_mut())
        } else if let Ok(integer) = i32::try_from(integer) {
            call_api!(self, napi_create_int32(integer) -> null_mut())
        } else {
            call_api!(self, napi_create_int64(integer) -> null_mut())
        }
    }

    /// # Safety
    /// `statement` is on a row that has column `index`, and this thread holds its connection.
    pub unsafe fn read_column(
        self,
        statement: *mut sqlite3_stmt,
        index: c_int,
        prefers_bigint: bool,
    ) -> CodedResult<napi_value> {
        // SAFETY: the caller's contract. The bytes are copied before the next call to SQLite.
        let get_bytes = |pointer: *const u8| unsafe {
            let length = ffi::sqlite3_column_bytes(statement, index) as usize;
            match length {
                0 => Ok(&[][..]),
                _ if pointer.is_null() => Err(CodedError::new("SQLITE_NOMEM", "out of memory")),
                _ => Ok(std::slice::from_raw_parts(pointer, length)),
            }
        };
        // SAFETY: the caller's contract.
        match unsafe { ffi::sqlite3_column_type(statement, index) } {
            ffi::SQLITE_INTEGER => {
                // SAFETY: as above.
                let integer = unsafe { ffi::sqlite3_column_int64(statement, index) };
                self.create_integer(integer, prefers_bigint)
            }
            ffi::SQLITE_FLOAT => {
                // SAFETY: as above.
                let number = unsafe { ffi::sqlite3_column_double(statement, index) };
                call_api!(self, napi_create_double(number) -> null_mut())
            }
            ffi::SQLITE_TEXT => {
                // SAFETY: as above.
                let text = get_bytes(unsafe { ffi::sqlite3_column_text(statement, index) })?;
                self.create_string(text)
            }
            ffi::SQLITE_BLOB => {
                // SAFETY: as above.
                let blob = get_bytes(unsafe { ffi::sqlite3_column_blob(statement, index) }.cast())?;
                let (length, pointer) = (blob.len(), blob.as_ptr().cast());
                call_api!(self, napi_create_buffer_copy(length, pointer, null_mut()) -> null_mut())
            }
            _ => self.create_null(),
        }
    }

    /// Binds a copy of `value` to parameter `index`, and returns SQLite's result code.
    ///
    /// # Safety
    /// `statement` is valid, and this thread holds its connection.
    pub unsafe fn bind_parameter(
        self,
        statement: *mut sqlite3_stmt,
        index: c_int,
        value: napi_value,
    ) -> CodedResult<c_int> {
        let refuse = |reason| Err(build_usage_error(format!("parameter {index} {reason}")));
        // SAFETY: the caller's contract.
        let bind_integer = |integer| unsafe { ffi::sqlite3_bind_int64(statement, index, integer) };
        match call_api!(self, napi_typeof(value) -> 0)? {
            sys::ValueType::napi_number => {
                let number = call_api!(self, napi_get_value_double(value) -> 0.0)?;
                let integer = number as i64;
                if integer as f64 == number && integer.unsigned_abs() <= MAX_SAFE_INTEGER as u64 {
                    Ok(bind_integer(integer))
                } else if number.is_nan() {
                    refuse("is NaN, which SQLite would store as NULL")
                } else {
                    // SAFETY: the caller's contract.
                    Ok(unsafe { ffi::sqlite3_bind_double(statement, index, number) })
                }
            }
            sys::ValueType::napi_string => self.read_string(value, |text| {
                let (pointer, length) = (text.as_ptr().cast(), text.len() as u64);
                let (copy, encoding) = (ffi::SQLITE_TRANSIENT(), ffi::SQLITE_UTF8 as u8);
                // SAFETY: the caller's contract; SQLite copies the text.
                unsafe {
                    ffi::sqlite3_bind_text64(statement, index, pointer, length, copy, encoding)
                }
            }),
            // SAFETY: the caller's contract.
            sys::ValueType::napi_null => Ok(unsafe { ffi::sqlite3_bind_null(statement, index) }),
            sys::ValueType::napi_bigint => {
                let mut integer = 0;
                let is_exact =
                    call_api!(self, napi_get_value_bigint_int64(value, &mut integer) -> false)?;
                if is_exact {
                    Ok(bind_integer(integer))
                } else {
                    refuse("does not fit 64 signed bits")
                }
            }
            _ => match self.read_byte_array(value) {
                // SAFETY: the caller's contract. A null pointer would bind NULL.
                Some((_, 0)) => Ok(unsafe { ffi::sqlite3_bind_zeroblob(statement, index, 0) }),
                // SAFETY: the caller's contract; SQLite copies the bytes before JavaScript runs.
                Some((pointer, length)) => Ok(unsafe {
                    let copy = ffi::SQLITE_TRANSIENT();
                    ffi::sqlite3_bind_blob64(statement, index, pointer.cast(), length as u64, copy)
                }),
                None => refuse("must be a number, bigint, string, Uint8Array or null"),
            },
        }
    }

    fn read_byte_array(self, value: napi_value) -> Option<(*const u8, usize)> {
        let (mut kind, mut length, mut pointer) = (0, 0, null_mut());
        call_api!(
            self,
            napi_get_typedarray_info(value, &mut kind, &mut length, &mut pointer, null_mut()) -> 0
        )
        .ok()?;
        (kind == sys::TypedarrayType::uint8_array).then_some((pointer.cast_const().cast(), length))
    }

    pub fn read_string<T>(
        self,
        value: napi_value,
        consume: impl FnOnce(&[u8]) -> T,
    ) -> CodedResult<T> {
        let copy_to = |pointer: *mut u8, capacity| call_api!(self, napi_get_value_string_utf8(value, pointer.cast(), capacity) -> 0);
        let mut short = std::mem::MaybeUninit::<[u8; SHORT_STRING_BYTES]>::uninit();
        let mut long = Vec::new();
        let mut pointer = short.as_mut_ptr().cast();
        let mut length = copy_to(pointer, SHORT_STRING_BYTES)?;
        // A truncated copy leaves room for a terminator and for less than one more character.
        if length + 1 + char::MAX.len_utf8() > SHORT_STRING_BYTES {
            let capacity = copy_to(null_mut(), 0)? + 1;
            long.reserve_exact(capacity);
            pointer = long.as_mut_ptr();
            length = copy_to(pointer, capacity)?;
        }
        // SAFETY: Node-API has initialized `length` bytes.
        Ok(consume(unsafe { std::slice::from_raw_parts(pointer, length) }))
    }
}
