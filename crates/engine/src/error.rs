//! The errors of the storage engine.

use std::io;
use std::path::PathBuf;

use rustix::io::Errno;

/// Why a disk operation failed, by what the node must do next. Each message names its file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// Stored data is missing or fails a check. Peers repair it.
    #[error("damaged data: {0}")]
    Damaged(String),
    /// The operation can be retried, for example once the disk has space.
    #[error("{0}")]
    Retryable(String),
    /// The state of the disk is unknown, so the node must exit.
    #[error("{0}")]
    Fatal(String),
}

/// A kind of system call on a file or a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Open,
    Read,
    Create,
    Write,
    Rename,
    Remove,
    List,
    Sync,
}

impl Operation {
    fn get_verb(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Read => "read",
            Self::Create => "create",
            Self::Write => "write",
            Self::Rename => "rename",
            Self::Remove => "remove",
            Self::List => "list",
            Self::Sync => "fsync",
        }
    }
}

/// Returns whether the file system or the device reports that stored bytes are unusable.
fn is_corruption(error: &io::Error) -> bool {
    // ext4 and XFS report invalid metadata as EUCLEAN, and a wrong metadata checksum as EBADMSG.
    const CODES: [Errno; 5] =
        [Errno::IO, Errno::UCLEAN, Errno::BADMSG, Errno::NODATA, Errno::ILSEQ];
    Errno::from_io_error(error).is_some_and(|code| CODES.contains(&code))
}

impl StorageError {
    /// Classifies the `error` of `operation` on the file `path`. This is the only such table.
    ///
    /// | Error | Open, read | Remove | Create, write, rename, list | Fsync |
    /// |---|---|---|---|---|
    /// | A missing file or range | Damaged | Retryable | Fatal | Fatal |
    /// | Corruption, such as `EIO` or `EUCLEAN` | Damaged | Retryable | Fatal | Fatal |
    /// | `EROFS`, `ESTALE` | Fatal | Fatal | Fatal | Fatal |
    /// | Any other, such as `ENOSPC`, `EMFILE` or `EACCES` | Retryable | Retryable | Retryable | Fatal |
    ///
    /// After a failed fsync the kernel may have dropped the writes, and would report a retry as
    /// successful. A file that cannot be removed only takes space.
    pub(crate) fn classify(operation: Operation, path: &str, error: &io::Error) -> Self {
        use io::ErrorKind::{NotFound, ReadOnlyFilesystem, StaleNetworkFileHandle, UnexpectedEof};
        let message = format!("cannot {} {path}: {error}", operation.get_verb());
        let is_lost = matches!(error.kind(), NotFound | UnexpectedEof) || is_corruption(error);
        match operation {
            Operation::Sync => Self::Fatal(message),
            _ if matches!(error.kind(), ReadOnlyFilesystem | StaleNetworkFileHandle) => {
                Self::Fatal(message)
            }
            Operation::Open | Operation::Read if is_lost => Self::Damaged(message),
            Operation::Remove => Self::Retryable(message),
            _ if is_lost => Self::Fatal(message),
            _ => Self::Retryable(message),
        }
    }
}

/// Why a data directory cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("data directory {0:?} is in use by another process")]
    DirectoryInUse(PathBuf),
    #[error("cannot open data directory {path:?}: {error}")]
    Directory { path: PathBuf, error: io::Error },
    #[error("the data directory belongs to {found}, but the configuration is for {expected}")]
    WrongIdentity { found: String, expected: String },
    #[error(
        "the data directory has format version {found}; this binary reads up to version {supported}"
    )]
    UnsupportedFormat { found: u32, supported: u32 },
    #[error(
        "the data directory has revision {found} of an unreleased format; this binary reads \
         revision {supported}"
    )]
    UnsupportedRevision { found: u32, supported: u32 },
    #[error(
        "the data directory was entering a cluster, and has lost its file `founding`; restart the \
         node on an empty directory"
    )]
    InterruptedFounding,
    #[error(transparent)]
    Storage(#[from] StorageError),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_error_has_one_class_and_names_its_file() {
        let (damaged, retryable, fatal) = ("damaged", "retryable", "fatal");
        for (operation, code, expected) in [
            (Operation::Open, Errno::NOENT, damaged),
            (Operation::Open, Errno::UCLEAN, damaged),
            (Operation::Read, Errno::IO, damaged),
            (Operation::Read, Errno::BADMSG, damaged),
            (Operation::Open, Errno::MFILE, retryable),
            (Operation::Open, Errno::ACCESS, retryable),
            (Operation::Read, Errno::NOMEM, retryable),
            (Operation::Open, Errno::ROFS, fatal),
            (Operation::Create, Errno::NOSPC, retryable),
            (Operation::Write, Errno::DQUOT, retryable),
            (Operation::Create, Errno::NOENT, fatal),
            (Operation::Write, Errno::IO, fatal),
            (Operation::Remove, Errno::UCLEAN, retryable),
            (Operation::Sync, Errno::NOSPC, fatal),
            (Operation::Sync, Errno::INTR, fatal),
        ] {
            let error = StorageError::classify(operation, "/data/file-7", &code.into());
            let class = match error {
                StorageError::Damaged(_) => damaged,
                StorageError::Retryable(_) => retryable,
                StorageError::Fatal(_) => fatal,
            };
            assert_eq!(class, expected, "{operation:?} with {code}");
            assert!(error.to_string().contains("/data/file-7"), "{error}");
        }
    }
}
