//! The file operations that the storage engine uses, on one flat directory.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::{NodeError, StorageError};

/// A directory. Creations, renames and removals are durable only after [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    /// Creates `name`, or empties it.
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    fn list(&self) -> io::Result<Vec<String>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
}

/// An open file. Writes are durable only after [`DiskFile::sync`].
pub trait DiskFile: Send {
    fn get_length(&self) -> io::Result<u64>;
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

/// Reads `length` bytes that should exist at `offset`.
pub(crate) fn read_range(
    file: &dyn DiskFile,
    offset: u64,
    length: usize,
) -> Result<Vec<u8>, StorageError> {
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, offset).map_err(StorageError::from_read)?;
    Ok(bytes)
}

/// Reads the whole of file `name`, which should exist.
pub(crate) fn read_file(disk: &dyn Disk, name: &str) -> Result<Vec<u8>, StorageError> {
    let file = disk.open(name).map_err(StorageError::from_read)?;
    read_range(&*file, 0, file.get_length()? as usize)
}

/// Replaces file `name` atomically and durably, through file `temporary_name`.
pub(crate) fn replace_file(
    disk: &dyn Disk,
    name: &str,
    temporary_name: &str,
    bytes: &[u8],
) -> Result<(), StorageError> {
    let file = disk.create(temporary_name)?;
    file.write_all_at(bytes, 0)?;
    file.sync().map_err(StorageError::SyncFailed)?;
    disk.rename(temporary_name, name)?;
    disk.sync_directory().map_err(StorageError::SyncFailed)
}

/// Returns the number in a file name of the form `PREFIX` + number.
pub(crate) fn parse_file_number(name: &str, prefix: &str) -> Option<u64> {
    name.strip_prefix(prefix)?.parse().ok().filter(|number| name == format!("{prefix}{number}"))
}

/// A directory of the real file system, locked against other processes while this value lives.
pub struct DirectoryDisk {
    path: PathBuf,
    directory: File,
    written_bytes: Arc<AtomicU64>,
}

struct RealFile {
    file: File,
    written_bytes: Arc<AtomicU64>,
}

impl DirectoryDisk {
    /// Creates `path` if it is missing, and locks it.
    pub fn lock(path: &Path) -> Result<Self, NodeError> {
        let to_error = |error| NodeError::Directory { path: path.to_owned(), error };
        pagegate_fs::create_directory(path).map_err(to_error)?;
        let directory = File::open(path).map_err(to_error)?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => NodeError::DirectoryInUse(path.to_owned()),
            TryLockError::Error(error) => to_error(error),
        })?;
        Ok(Self { path: path.to_owned(), directory, written_bytes: Arc::default() })
    }

    pub fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    fn open_file(&self, name: &str, is_new: bool) -> io::Result<Box<dyn DiskFile>> {
        let mut options = File::options();
        options.read(true).write(true).create(is_new).truncate(is_new).mode(0o600);
        let file = options.open(self.path.join(name))?;
        Ok(Box::new(RealFile { file, written_bytes: self.written_bytes.clone() }))
    }
}

impl Disk for DirectoryDisk {
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_file(name, false)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_file(name, true)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.path)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }
}

impl DiskFile for RealFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.written_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
