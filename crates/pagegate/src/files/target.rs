//! Writes a database to an SQLite file, and replaces an existing one atomically.
//!
//! The new file is renamed over the target. A connection that has the target open would keep
//! reading the unlinked file, so such a target is instead overwritten in one SQLite transaction.

use std::fs;
use std::io::{BufWriter, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use pagegate_fs::{Access, Replacement};
use pagegate_protocol::Page;
use parking_lot::Mutex;
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, ErrorCode, OpenFlags};

use super::source_file::SourceFile;
use super::{RECOVERY_SUFFIXES, append_suffix};
use crate::Error;
use pagegate_vfs::SqliteHeader;

const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// How long an export waits for the transactions of the connections that have its target open.
const BUSY_TIMEOUT: Duration = Duration::from_secs(5);

/// The offsets of the change counter and of the copy that validates the header's page count.
const COUNTER_OFFSETS: [u64; 2] = [24, 92];

/// Permission to change the target. The caller's future holds the [`CancellationGuard`].
#[derive(Clone, Default)]
pub(super) struct WritePermit {
    is_cancelled: Arc<Mutex<bool>>,
}

/// Revokes a [`WritePermit`]. Once its drop has returned, the target does not change.
pub(super) struct CancellationGuard(pub WritePermit);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        *self.0.is_cancelled.lock() = true;
    }
}

impl WritePermit {
    /// Runs `commit` unless the export was cancelled. A cancellation waits for it to return.
    fn run_commit<T>(&self, path: &Path, commit: impl FnOnce() -> T) -> Result<T, Error> {
        let is_cancelled = self.is_cancelled.lock();
        if *is_cancelled {
            return Err(Error::from_file_reason(path, "the export was cancelled"));
        }
        Ok(commit())
    }
}

/// Replaces the file at `path` with the first `file_size` bytes of `pages`, unless one is an error.
///
/// The stored change counter is constant. SQLite validates its cache by that field, so the file gets
/// `change_counter`, which identifies the contents.
pub(super) fn write_database(
    path: &Path,
    pages: impl Iterator<Item = Result<Page, Error>>,
    file_size: u64,
    change_counter: u32,
    permit: &WritePermit,
) -> Result<(), Error> {
    let describe = Error::wrap_io("write", path);
    let access = if path.exists() { Access::Inherited } else { Access::Private };
    let replacement = Replacement::create(path, access).map_err(&describe)?;
    let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, replacement.get_file());
    let mut has_valid_size = None;
    for page in pages {
        let page = page?;
        has_valid_size =
            has_valid_size.or(page.first_chunk().map(|h| SqliteHeader(h).has_valid_size()));
        writer.write_all(&page).map_err(&describe)?;
    }
    let file = writer.into_inner().map_err(|error| describe(error.into_error()))?;
    // Equal counters declare the header's page count valid, so unequal ones have to stay unequal.
    let counters = [change_counter, change_counter ^ u32::from(has_valid_size == Some(false))];
    for (offset, counter) in COUNTER_OFFSETS.into_iter().zip(counters) {
        file.write_all_at(&counter.to_be_bytes(), offset).map_err(&describe)?;
    }
    file.set_len(file_size).map_err(&describe)?;
    check_target(path)?;
    if is_in_use(path) && overwrite_database(replacement.get_path(), path, permit)? {
        return Ok(());
    }
    // This keeps the long fsync outside of the permit's lock.
    file.sync_all().map_err(&describe)?;
    permit.run_commit(path, || replacement.commit())?.map_err(&describe)
}

/// Returns whether a process may have the file at `path` open. A file with a second hard link
/// belongs to a snapshot that must keep its contents, and never counts as open.
fn is_in_use(path: &Path) -> bool {
    path.metadata().is_ok_and(|status| status.nlink() == 1)
        && SourceFile::open(path).is_ok_and(|file| file.may_be_open_elsewhere())
}

/// Copies the database at `source_path` into that at `path`, under SQLite's locks and journal.
/// Returns false, and changes nothing, if `path` is not a writable and intact database.
fn overwrite_database(
    source_path: &Path,
    path: &Path,
    permit: &WritePermit,
) -> Result<bool, Error> {
    let open_connections = || {
        let source = Connection::open_with_flags(source_path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        // A relative path could start with `file:`, which SQLite would parse as a URI.
        let path = Path::new(".").join(path);
        let target = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        target.busy_timeout(BUSY_TIMEOUT)?;
        // This keeps the lock, so that the copy does not wait while it holds the permit.
        target.execute_batch(
            "PRAGMA synchronous = EXTRA; PRAGMA journal_mode = DELETE;
             PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; ROLLBACK;
             PRAGMA locking_mode = NORMAL",
        )?;
        Ok::<_, rusqlite::Error>((source, target))
    };
    let result = match open_connections() {
        Ok((source, mut target)) => {
            permit.run_commit(path, || Backup::new(&source, &mut target)?.step(-1))?
        }
        Err(error) => Err(error),
    };
    let locked =
        || Error::from_file_reason(path, "another connection has a transaction open on it");
    match result.map_err(|error| (error.sqlite_error_code(), error)) {
        Ok(StepResult::Done) => Ok(true),
        Ok(_) | Err((Some(ErrorCode::DatabaseBusy), _)) => Err(locked()),
        Err((
            Some(ErrorCode::NotADatabase | ErrorCode::DatabaseCorrupt | ErrorCode::ReadOnly),
            _,
        )) => Ok(false),
        Err((_, error)) => Err(Error::from_file_reason(path, error)),
    }
}

/// Refuses a target that is not a regular file, or to which SQLite would apply an unrelated log.
pub(super) fn check_target(path: &Path) -> Result<(), Error> {
    let real_path = fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
    if real_path.exists() && !real_path.is_file() {
        return Err(Error::from_file_reason(path, "it is not a regular file"));
    }
    for log_path in RECOVERY_SUFFIXES.map(|suffix| append_suffix(&real_path, suffix)) {
        if log_path.exists() {
            let reason = format!("{log_path:?} exists, and SQLite would apply it to the new file");
            return Err(Error::from_file_reason(path, reason));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use pagegate_protocol::PAGE_SIZE;

    use super::*;

    #[test]
    fn cancellation_during_the_copy_keeps_the_target() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("target.db");
        fs::write(&path, "previous").unwrap();
        let permit = WritePermit::default();
        let guard = CancellationGuard(permit.clone());
        let pages = std::iter::once_with(|| {
            drop(guard);
            Ok([1; PAGE_SIZE])
        });
        write_database(&path, pages, PAGE_SIZE as u64, 1, &permit).unwrap_err();
        assert_eq!(fs::read(&path).unwrap(), b"previous");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
