//! Opens a database file without disturbing the SQLite connections that this process has to it.
//!
//! Closing any descriptor of a file releases all POSIX locks of the process on it. Another process
//! could then write to the database, or delete its WAL, under the connection that held them. So,
//! as in SQLite, a descriptor stays open while the process has another one for the same file.

use std::collections::HashSet;
use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use parking_lot::Mutex;

/// The descriptors that could not be closed yet. Each drop of a [`SourceFile`] checks them again.
static DEFERRED_FILES: Mutex<Vec<File>> = Mutex::new(Vec::new());

pub(super) struct SourceFile(Option<File>);

impl SourceFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::open(path).map(|file| Self(Some(file)))
    }

    /// Returns false if the kernel confirms that no other descriptor of any process refers to the
    /// file. Linux grants a write lease only in that case, and only to the file's owner.
    pub fn may_be_open_elsewhere(&self) -> bool {
        #[cfg(target_os = "linux")]
        if let Some(descriptor) = self.0.as_ref().map(File::as_raw_fd) {
            const F_SETSIG: libc::c_int = 10;
            // SAFETY: the descriptor is open, and these commands take an integer. An open during the
            // lease sends a signal, so SIGURG, which is ignored by default, replaces SIGIO.
            return unsafe {
                libc::fcntl(descriptor, F_SETSIG, libc::SIGURG) != 0
                    || libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_WRLCK) != 0
                    || libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_UNLCK) != 0
            };
        }
        true
    }
}

impl Read for SourceFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.as_ref().map_or(Ok(0), |mut file| file.read(buffer))
    }
}

impl Drop for SourceFile {
    fn drop(&mut self) {
        let get_identity = |status: Metadata| (status.dev(), status.ino());
        let mut files = DEFERRED_FILES.lock();
        files.extend(self.0.take());
        let own_descriptors: HashSet<RawFd> = files.iter().map(File::as_raw_fd).collect();
        let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
        let used_files: HashSet<_> = entries
            .filter_map(|entry| {
                let descriptor = entry.file_name().to_str()?.parse().ok()?;
                let status = entry.path().metadata().ok()?;
                (!own_descriptors.contains(&descriptor)).then(|| get_identity(status))
            })
            .collect();
        files.retain(|file| file.metadata().is_ok_and(|it| used_files.contains(&get_identity(it))));
    }
}
