//! Errors as SQLite reports them: a result code and a message.

use std::ffi::{CString, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind};

use pagegate::extension::UNSUPPORTED_CODE;
use pagegate::rusqlite::ffi;
use pagegate::{DatabaseName, Error};

/// The result code of a stopped generation. Stock SQLite uses it only on Apple's systems, for a
/// file that has been revoked.
pub const STOPPED_CODE: c_int = ffi::SQLITE_IOERR_VNODE;

#[derive(Clone, Debug)]
pub struct SqlError {
    pub code: c_int,
    message: String,
}

impl SqlError {
    pub fn new(code: c_int, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    /// Converts `error` of database `name`. An error without a code of its own gets `default_code`.
    pub fn from_error(error: &Error, name: &DatabaseName, default_code: c_int) -> Self {
        let (code, hint) = match error {
            Error::Refused => (ffi::SQLITE_BUSY, ""),
            Error::Stopped(_) => (STOPPED_CODE, "; call pagegate_reopen, then connect again"),
            Error::TooLarge { .. } | Error::FileTooLarge => (ffi::SQLITE_FULL, ""),
            Error::Unsupported(_) => (UNSUPPORTED_CODE, ""),
            _ => (default_code, ""),
        };
        Self::new(code, format!("{:?}: {error}{hint}", name.as_str()))
    }

    /// Converts the result `code` of an attempt to do `operation`.
    pub fn check_code(code: c_int, operation: &str) -> Result<(), Self> {
        match code {
            ffi::SQLITE_OK => Ok(()),
            _ => Err(Self::new(code, format!("cannot {operation}: SQLite result code {code}"))),
        }
    }

    pub fn format_message(&self) -> CString {
        CString::new(format!("pagegate: {}", self.message).replace('\0', "\\0")).unwrap_or_default()
    }
}

/// Runs `operation`, and converts a panic to an error.
pub fn catch_panic<T>(operation: impl FnOnce() -> Result<T, SqlError>) -> Result<T, SqlError> {
    catch_unwind(AssertUnwindSafe(operation)).unwrap_or_else(|_| {
        Err(SqlError::new(ffi::SQLITE_INTERNAL, "internal error; see the panic on standard error"))
    })
}
