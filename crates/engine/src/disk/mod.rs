//! The data directory.
//!
//! [`Disk`] and [`DiskFile`] are the system calls, which the simulator replaces. The engine uses
//! them only through [`Directory`] and [`DataFile`], which classify each error and name its file.

mod directory;
mod file_system;
mod memory;
mod pacer;
mod reserve;

use std::io;

pub(crate) use directory::SPARE_SUFFIX;
pub use directory::{DataFile, Directory};
pub use file_system::DirectoryDisk;
pub use memory::{Files, MemoryDisk};
pub(crate) use pacer::{DiskPace, PaceSuspension, STEP_BYTES, Sleep};

/// The unit that a power loss during a write may damage, and the alignment of direct writes.
pub const BLOCK_BYTES: usize = 4096;

/// How the reads and writes of an open file reach the device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CacheMode {
    /// Through the kernel's page cache.
    Cached,
    /// Past the page cache. A read may have any range. The offset and the length of a write are
    /// multiples of [`BLOCK_BYTES`], and it still needs [`DiskFile::sync`].
    Direct,
}

/// What the file system has left for this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FreeSpace {
    pub bytes: u64,
    pub inode_count: u64,
}

/// A flat directory. Creations, renames and removals are durable only after
/// [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    fn open(&self, name: &str, mode: CacheMode) -> io::Result<Box<dyn DiskFile>>;
    /// Creates `name`, or empties it.
    fn create(&self, name: &str, mode: CacheMode) -> io::Result<Box<dyn DiskFile>>;
    fn list(&self) -> io::Result<Vec<String>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    fn get_free_space(&self) -> io::Result<FreeSpace>;

    /// Returns random bits that nothing outside the data directory reveals. A simulated disk derives
    /// them from `seed`, so that its runs repeat.
    fn generate_secret(&self, seed: u64) -> io::Result<u64> {
        Ok(!seed)
    }

    /// Returns the path of `name` for messages.
    fn format_path(&self, name: &str) -> String {
        name.to_owned()
    }
}

/// An open file. Writes are durable only after [`DiskFile::sync`].
pub trait DiskFile: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Takes disk space for the first `length` bytes.
    fn allocate(&self, length: u64) -> io::Result<()>;
    /// Returns whether the path under which the file was opened still refers to it.
    fn is_at_path(&self) -> io::Result<bool>;

    /// Sends the written bytes of a range to the device and waits for it, so that a later
    /// [`DiskFile::sync`] is short. It makes nothing durable, and its errors are those of a sync.
    fn write_back(&self, _offset: u64, _length: usize) -> io::Result<()> {
        Ok(())
    }

    /// May free the disk space beyond `length` of a file that is about to be removed.
    fn discard_from(&self, _length: u64) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the number in a file name of the form `PREFIX` + number.
pub(crate) fn parse_file_number(name: &str, prefix: &str) -> Option<u64> {
    name.strip_prefix(prefix)?.parse().ok().filter(|number| name == format!("{prefix}{number}"))
}
