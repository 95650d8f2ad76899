//! Errors as JavaScript sees them: a message, and a `code` that `lib/errors.ts` maps to a class.

use std::ffi::c_int;

use napi::bindgen_prelude::{PromiseRaw, ToNapiValue};
use napi::{Env, JsError};
use pagegate::rusqlite::{self, ffi};
use pagegate::{Error, StopReason};

pub type CodedError = napi::Error<&'static str>;
pub type CodedResult<T> = Result<T, CodedError>;

/// An error that can cross threads and be written into a response.
pub struct Failure {
    pub code: &'static str,
    pub message: String,
    pub statement_index: Option<u32>,
}

impl Failure {
    pub fn new(code: &'static str, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), statement_index: None }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::Sql(error) => return error.into(),
            Error::Stopped(StopReason::Fenced(_)) => "STOPPED_FENCED",
            Error::Stopped(StopReason::Contradiction { .. }) => "STOPPED_CONTRADICTION",
            Error::Stopped(StopReason::DurabilityTimeout | StopReason::ImportTimeout(_)) => {
                "STOPPED_DURABILITY_TIMEOUT"
            }
            Error::Stopped(StopReason::Replaced) => "STOPPED_REPLACED",
            Error::Stopped(StopReason::Closed) => "STOPPED_CLOSED",
            Error::Stopped(StopReason::RequiredCallFailed) => "STOPPED_REQUIRED_CALL",
            Error::Stopped(StopReason::CredentialRevoked(_)) => "STOPPED_CREDENTIAL_REVOKED",
            Error::Stopped(_) => "STOPPED_INTERNAL_FAILURE",
            Error::Refused => "REFUSED",
            Error::DeadlineExceeded => "DEADLINE_EXCEEDED",
            Error::StatementTimeout(_) => "STATEMENT_TIMEOUT",
            Error::Migration { .. } => "MIGRATION_FAILED",
            Error::Unavailable(_) => "UNAVAILABLE",
            Error::TooLarge { .. } => "TOO_LARGE",
            Error::FileTooLarge => "FILE_TOO_LARGE",
            Error::Unsupported(_) => "UNSUPPORTED",
            Error::ReadOnly => "READ_ONLY",
            Error::NotFound(_) => "NOT_FOUND",
            Error::AlreadyExists(_) => "ALREADY_EXISTS",
            Error::StaleEpoch { .. } => "STALE_EPOCH",
            Error::InvalidName(_) => "INVALID_NAME",
            Error::InvalidTicket(_) => "INVALID_TICKET",
            Error::PartlyApplied(_) => "PARTLY_APPLIED",
            Error::InvalidFile { .. } => "INVALID_FILE",
            Error::Config(_) => "CONFIG",
            Error::Connect(_) => "CONNECT",
            Error::PermissionDenied(_) => "PERMISSION_DENIED",
            Error::Io { .. } => "IO",
            _ => "INTERNAL",
        };
        Self::new(code, error)
    }
}

impl From<rusqlite::Error> for Failure {
    fn from(error: rusqlite::Error) -> Self {
        let code = error.sqlite_error().map(|error| error.extended_code.get());
        Self::new(get_sqlite_code_name(code.unwrap_or(ffi::SQLITE_ERROR)), error)
    }
}

pub fn convert_error(error: Error) -> CodedError {
    let Failure { code, message, .. } = error.into();
    CodedError::new(code, message)
}

/// Returns the name of an extended code that SQL can cause, or else that of the primary code.
fn get_sqlite_code_name(code: c_int) -> &'static str {
    macro_rules! list_codes {
        ($($name:ident)*) => { [$((ffi::$name, stringify!($name))),*] };
    }
    let names = list_codes!(
        SQLITE_CONSTRAINT_CHECK SQLITE_CONSTRAINT_COMMITHOOK SQLITE_CONSTRAINT_DATATYPE
        SQLITE_CONSTRAINT_FOREIGNKEY SQLITE_CONSTRAINT_NOTNULL SQLITE_CONSTRAINT_PRIMARYKEY
        SQLITE_CONSTRAINT_ROWID SQLITE_CONSTRAINT_TRIGGER SQLITE_CONSTRAINT_UNIQUE
        SQLITE_CONSTRAINT_FUNCTION SQLITE_CONSTRAINT_PINNED SQLITE_CONSTRAINT_VTAB
        SQLITE_CORRUPT_INDEX SQLITE_CORRUPT_SEQUENCE SQLITE_CORRUPT_VTAB
        SQLITE_ERROR_MISSING_COLLSEQ SQLITE_LOCKED_VTAB
        SQLITE_ABORT SQLITE_AUTH SQLITE_BUSY SQLITE_CANTOPEN SQLITE_CONSTRAINT SQLITE_CORRUPT
        SQLITE_FULL SQLITE_IOERR SQLITE_LOCKED SQLITE_MISMATCH SQLITE_MISUSE SQLITE_NOMEM
        SQLITE_NOTADB SQLITE_RANGE SQLITE_READONLY SQLITE_TOOBIG
    );
    let entry = names.into_iter().find(|(value, _)| *value == code || *value == code & 0xff);
    entry.map_or("SQLITE_ERROR", |(_, name)| name)
}

/// Runs `future` off the event loop, and resolves a promise with `convert` of its result.
pub fn spawn_promise<'env, T: Send + 'static, V: ToNapiValue>(
    env: &'env Env,
    future: impl Future<Output = Result<T, Error>> + Send + 'static,
    convert: impl FnOnce(T) -> V + 'static,
) -> napi::Result<PromiseRaw<'env, V>> {
    env.spawn_future_with_callback(async move { Ok(future.await) }, |env, result| {
        let build_error = |error| JsError::from(convert_error(error)).into_unknown(*env).into();
        result.map(convert).map_err(build_error)
    })
}
