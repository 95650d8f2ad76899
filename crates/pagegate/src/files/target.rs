//! Writes a database to an SQLite file, and replaces an existing one atomically.
//!
//! The new file is renamed over the target, and only while no program has the target open. After a
//! rename, a SQLite connection would read the old file for ever, and could apply its log to the new
//! one. An overwrite would tear the copy of a program such as `tar`. The two look alike to the kernel.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_fs::{Access, Replacement, SyncedReplacement};
use pagegate_host::DownloadTarget;
use pagegate_protocol::LogState;
use parking_lot::Mutex;

use super::descriptor_table::run_with_private_descriptors;
use super::file_lease::{release_lease, request_lease};
use super::page_file::PageFile;
use super::{RECOVERY_SUFFIXES, append_suffix};
use crate::Error;
use pagegate_vfs::SqliteHeader;

/// How long an export waits for other programs to close its target.
const BUSY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The offsets of the change counter and of the copy that validates the header's page count.
const COUNTER_OFFSETS: [u64; 2] = [24, 92];

/// Permission to change the target. The caller's future holds the [`CancellationGuard`].
#[derive(Clone, Default)]
pub(super) struct WritePermit {
    state: Arc<Mutex<PermitState>>,
}

#[derive(Default)]
struct PermitState {
    is_cancelled: bool,
    temporary_path: Option<PathBuf>,
}

/// Revokes a [`WritePermit`]. Once its drop has returned, the target does not change and no
/// temporary file remains, so the process may exit.
pub(super) struct CancellationGuard(pub WritePermit);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_cancelled = true;
        drop(state.temporary_path.take().map(fs::remove_file));
    }
}

impl WritePermit {
    /// Runs `change` unless the export was cancelled. A cancellation waits for it to return, and
    /// removes the file whose path it has stored in its argument.
    fn run_change<T>(
        &self,
        path: &Path,
        change: impl FnOnce(&mut Option<PathBuf>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut state = self.state.lock();
        if state.is_cancelled {
            return Err(Error::from_file_reason(path, "the export was cancelled"));
        }
        change(&mut state.temporary_path)
    }
}

/// The file of an export, which replaces the one at `path` once it is complete.
pub(super) struct TargetFile {
    pages: PageFile,
    replacement: Replacement,
    path: PathBuf,
    permit: WritePermit,
}

impl TargetFile {
    pub fn create(path: PathBuf, permit: WritePermit) -> Result<Self, Error> {
        let describe = Error::wrap_io("write", &path);
        let replacement = permit.run_change(&path, |temporary_path| {
            let replacement = Replacement::create(&path, Access::Private).map_err(&describe)?;
            *temporary_path = Some(replacement.get_path().to_owned());
            Ok(replacement)
        })?;
        let pages = PageFile::new(replacement.get_file().try_clone().map_err(&describe)?);
        drop(describe);
        Ok(Self { pages, replacement, path, permit })
    }

    pub fn get_temporary_path(&self) -> &Path {
        self.replacement.get_path()
    }

    /// Replaces the target with the first `file_size` bytes.
    ///
    /// The stored change counter is constant. SQLite validates its cache by that field, so the file gets
    /// `change_counter`, which identifies the contents. A page with reserved space may have a checksum
    /// and stays as it is; its stored counter is SQLite's own.
    pub fn commit(self, file_size: u64, change_counter: u32) -> Result<(), Error> {
        let Self { pages, replacement, path, permit } = self;
        drop(pages);
        let (file, describe) = (replacement.get_file(), Error::wrap_io("write", &path));
        file.set_len(file_size).map_err(&describe)?;
        if file_size > 0 {
            let mut header = [0; SqliteHeader::SIZE];
            file.read_exact_at(&mut header, 0).map_err(&describe)?;
            let header = SqliteHeader(&header);
            // Equal counters declare the header's page count valid, so unequal ones stay unequal.
            let counters = [change_counter, change_counter ^ u32::from(!header.has_valid_size())];
            for (offset, counter) in COUNTER_OFFSETS.into_iter().zip(counters) {
                if !header.has_reserved_space() {
                    file.write_all_at(&counter.to_be_bytes(), offset).map_err(&describe)?;
                }
            }
        }
        let replacement = replacement.sync().map_err(&describe)?;
        // SAFETY: `replacement` has no descriptor, and `replace_target` closes each one that it opens.
        unsafe { run_with_private_descriptors(|| replace_target(replacement, &path, &permit)) }
            .map_err(&describe)?
    }
}

impl DownloadTarget for TargetFile {
    type Storage = PageFile;
    type Output = ();

    fn get_storage(&mut self) -> &mut PageFile {
        &mut self.pages
    }

    fn take_error(&mut self) -> Error {
        Error::wrap_io("write", &self.path)(self.pages.take_error())
    }

    fn finish(self, state: &LogState) -> Result<(), Error> {
        self.commit(state.file_size, state.head.position.hash as u32)
    }
}

/// Commits `replacement` once `path` is open nowhere.
fn replace_target(
    replacement: SyncedReplacement,
    path: &Path,
    permit: &WritePermit,
) -> Result<(), Error> {
    let describe = Error::wrap_io("write", path);
    let leased_file = poll_until_timeout(|| lease_target(path)).map_err(&describe)?;
    let Some(leased_file) = leased_file else {
        let reason = format!(
            "a program has it open, or has a transaction open on it, and did not close it within \
             {BUSY_TIMEOUT:?}; close it there, or export to another path"
        );
        return Err(Error::from_file_reason(path, reason));
    };
    check_target(path)?;
    permit.run_change(path, |temporary_path| {
        *temporary_path = None;
        replacement.commit().map_err(&describe)
    })?;
    let Some(file) = leased_file else { return Ok(()) };
    if release_lease(&file).map_err(&describe)? {
        // That open had found the previous file before the rename, and now completes.
        std::thread::sleep(POLL_INTERVAL);
        let check_closed = || Ok(request_lease(&file)?.then_some(()));
        if poll_until_timeout(check_closed).map_err(&describe)?.is_none() {
            let reason = "it was replaced, but a program opened it at that moment and still reads \
                          the previous file";
            return Err(describe(io::Error::other(reason)));
        }
    }
    Ok(())
}

/// Returns `None` while a program has the file at `path` open. Otherwise returns a descriptor that
/// holds a lease on it, if it exists.
fn lease_target(path: &Path) -> io::Result<Option<Option<File>>> {
    let file = match File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Some(None)),
        // Another export has the lease.
        Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
        result => result?,
    };
    let inode = file.metadata()?.ino();
    let is_leased = request_lease(&file)? && path.metadata().is_ok_and(|it| it.ino() == inode);
    Ok(is_leased.then_some(Some(file)))
}

fn poll_until_timeout<T>(mut poll: impl FnMut() -> io::Result<Option<T>>) -> io::Result<Option<T>> {
    let deadline = Instant::now() + BUSY_TIMEOUT;
    loop {
        let result = poll()?;
        if result.is_some() || Instant::now() >= deadline {
            return Ok(result);
        }
        std::thread::sleep(POLL_INTERVAL);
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
            let reason = format!(
                "{log_path:?} exists, and SQLite would apply it to the new file; close the program \
                 that has the target open, or read the target once with SQLite to recover it"
            );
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
    fn header_of_a_page_with_reserved_space_is_not_changed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("target.db");
        for reserved_bytes in [0, 8, 80] {
            let mut page = [0; PAGE_SIZE];
            page[20] = reserved_bytes;
            let target = TargetFile::create(path.clone(), WritePermit::default()).unwrap();
            target.pages.file.write_all_at(&page, 0).unwrap();
            target.commit(PAGE_SIZE as u64, 6).unwrap();
            assert_eq!(fs::read(&path).unwrap() == page, reserved_bytes > 0, "{reserved_bytes}");
        }
    }

    #[test]
    fn cancellation_during_the_copy_keeps_the_target() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("target.db");
        fs::write(&path, "previous").unwrap();
        let permit = WritePermit::default();
        let guard = CancellationGuard(permit.clone());
        let target = TargetFile::create(path.clone(), permit).unwrap();
        drop(guard);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
        target.pages.file.write_all_at(&[1; PAGE_SIZE], 0).unwrap();
        target.commit(PAGE_SIZE as u64, 1).unwrap_err();
        assert_eq!(fs::read(&path).unwrap(), b"previous");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
