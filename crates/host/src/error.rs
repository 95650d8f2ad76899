//! The library's error type.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pagegate_protocol::{DatabaseName, MAX_FILE_SIZE, NameError};
use pagegate_replication::client::{OpenError, StopReason};

use crate::ticket_id::TicketId;

/// Why a call failed. SQL and application errors of a transaction are not here: they may reveal
/// data that is not durable yet, so they are inside the [`Gated`](crate::Gated) result.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The backlog or the queue of calls is full, or the host is overloaded. Nothing was applied, and
    /// the call can be retried.
    #[error(
        "the call was refused because the backlog is full, too many calls are queued, or they wait \
         longer than max_queue_delay; nothing was applied"
    )]
    Refused,
    /// The call's turn came after its deadline. Nothing was applied, and the call can be retried.
    #[error("the call had not started by its deadline; nothing was applied")]
    DeadlineExceeded,
    /// A statement ran for longer than this `statement_timeout`. Nothing was applied.
    #[error("a statement exceeded the statement_timeout of {0:?}; nothing was applied")]
    StatementTimeout(Duration),
    /// A migration of the open has failed. The earlier ones are applied, and nothing of this one.
    #[error("migration {version} failed: {reason}")]
    Migration {
        /// Its position in the list, from 1.
        version: u32,
        /// SQLite's error.
        reason: String,
    },
    /// The transaction can never fit the host's backlog. Nothing was applied.
    #[error(
        "the commit needs {required_bytes} bytes of backlog, but host_backlog_mib allows one \
         commit at most {limit_bytes}; nothing was applied"
    )]
    TooLarge {
        /// The backlog that the commit needs.
        required_bytes: usize,
        /// Seven eighths of `host_backlog_mib`.
        limit_bytes: usize,
    },
    /// The database would exceed [`MAX_FILE_SIZE`]. Nothing was applied.
    #[error("the database would exceed the limit of {MAX_FILE_SIZE} bytes; nothing was applied")]
    FileTooLarge,
    /// The transaction uses a feature that cannot be made durable. Nothing was applied.
    #[error("{0} is not supported; nothing was applied")]
    Unsupported(&'static str),
    /// The call needs the database's owner, and the handle is read-only. Nothing was applied.
    #[error("the database is open read-only; nothing was applied")]
    ReadOnly,
    /// The generation has stopped permanently. The outcome of its pending commits is unknown; see
    /// [`Database::get_outcome`](crate::Database::get_outcome).
    #[error("the generation stopped: {0}")]
    Stopped(StopReason),
    /// The store did not answer in time. The outcome of a create or a delete is unknown.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
    /// The generation stopped after the call had committed locally. The next generation's
    /// `get_outcome` tells whether `ticket` survived.
    #[error("the outcome of commit {ticket} is unknown: {reason}")]
    Unknown {
        /// Identifies the call's own commit.
        ticket: Box<TicketId>,
        /// Why the generation stopped.
        reason: StopReason,
    },
    /// The ticket belongs to a call that was rolled back. Nothing was applied.
    #[error("the call was rolled back; nothing was applied")]
    RolledBack,
    /// The call is durable, and a function that mapped its value returned this error.
    #[error("the call is durable, but mapping its value failed: {0}")]
    MapFailed(Box<Self>),
    /// The closure returned the error of another call, which may have been applied. Its own call
    /// was rolled back.
    #[error("the call was rolled back with the error of another call: {0}")]
    Nested(Box<Self>),
    /// The closure panicked. Nothing was applied, and the database stays usable.
    #[error("the closure panicked; nothing was applied")]
    Panicked,
    /// An earlier call was not applied, and no caller has observed its error: its result was dropped,
    /// or is still held.
    #[error("a call whose result was not observed was not applied: {0}")]
    DiscardedCall(String),
    /// One of the library's own statements failed, for example on a corrupt database.
    #[error("SQLite error: {0}")]
    #[cfg(feature = "sql-error")]
    Sql(#[from] rusqlite::Error),
    /// No database has this name.
    #[error("database {:?} does not exist", .0.as_str())]
    NotFound(DatabaseName),
    /// An import found a database with this name.
    #[error("database {:?} already exists", .0.as_str())]
    AlreadyExists(DatabaseName),
    /// The open came from a previous owner. The current owner was not fenced.
    #[error("scheduler epoch {requested} is below the database's epoch {current}")]
    StaleEpoch {
        /// `OpenOptions::epoch`.
        requested: u64,
        /// The epoch of the database's latest open.
        current: u64,
    },
    /// The text is not a database name.
    #[error(transparent)]
    InvalidName(#[from] NameError),
    /// The text is not a ticket, or this generation cannot answer for the ticket.
    #[error("invalid ticket: {0}")]
    InvalidTicket(String),
    /// The ticket has neither survived nor been lost as a whole, so repeating its calls is not safe.
    #[error("only some of the calls of ticket {0} have taken effect")]
    PartlyApplied(Box<TicketId>),
    /// The configuration is unreadable or invalid.
    #[error("{0}")]
    Config(String),
    /// The storage nodes rejected the credential, or presented the wrong one.
    #[error("{0}")]
    Connect(String),
    /// The credential is revoked, is unknown to the cluster, or is read-only and the call would fence
    /// or write. An open or a delete that a revocation interrupted may have taken effect.
    #[error("{0}")]
    PermissionDenied(String),
    /// A file cannot be imported, or an export cannot replace it.
    #[error("cannot use file {path:?}: {reason}")]
    InvalidFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A call to the operating system failed.
    #[error("cannot {operation}: {cause}")]
    Io {
        /// What was attempted.
        operation: String,
        /// The operating system's error.
        cause: io::Error,
    },
}

impl Error {
    /// Returns whether the same call may succeed later on the same `Database` or `Host`.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Refused | Self::DeadlineExceeded | Self::Unavailable(_))
    }

    pub(crate) fn from_open_error(error: OpenError, name: &DatabaseName) -> Self {
        match error {
            OpenError::NotFound => Self::NotFound(name.clone()),
            OpenError::AlreadyExists => Self::AlreadyExists(name.clone()),
            OpenError::StaleEpoch { requested, current } => Self::StaleEpoch { requested, current },
            OpenError::Timeout(_) => Self::Unavailable(error.to_string()),
        }
    }

    /// Returns a function that converts the error of `operation` on `path`.
    pub fn wrap_io(operation: &str, path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io { operation: format!("{operation} {path:?}"), cause }
    }

    /// Returns [`Error::InvalidFile`].
    pub fn from_file_reason(path: &Path, reason: impl ToString) -> Self {
        Self::InvalidFile { path: path.to_owned(), reason: reason.to_string() }
    }
}

impl From<StopReason> for Error {
    fn from(reason: StopReason) -> Self {
        Self::Stopped(reason)
    }
}

impl std::str::FromStr for TicketId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Self::parse_text(text).ok_or_else(|| {
            Error::InvalidTicket(format!("{text:?} is not TIMELINE@EPOCH.COUNTER.NONCE:SEQUENCE"))
        })
    }
}
