//! A [`Disk`] on the real file system.

use std::fs::{File, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use nix::fcntl::{OFlag, openat, renameat};
use nix::sys::stat::Mode;
use nix::unistd::{UnlinkatFlags, unlinkat};
use rand::TryRng;
use rand::rngs::SysRng;
use rustix::fs::{Advice, AtFlags, FallocateFlags, OFlags, StatxFlags};
use rustix::io::Errno;

use super::{BLOCK_BYTES, CacheMode, Disk, DiskFile, FreeSpace};
use crate::OpenError;

/// The most that a direct read or write copies through an aligned buffer at once.
const ALIGNED_BUFFER_BYTES: usize = 1 << 20;
/// What the fsync of a file that has grown also writes: its inode and its allocation, or a journal.
const GROWTH_WRITE_COUNT: u64 = 2;
/// How often the time of a file's last change advances. ext4 without a journal then writes the inode.
const TIMESTAMP_INTERVAL: Duration = Duration::from_millis(4);

/// A directory of the real file system, locked against other processes while this value lives.
///
/// Every operation is relative to the locked descriptor. A disk that is mounted at `path` later has
/// files that the node has not read, and must not change.
pub struct DirectoryDisk {
    path: PathBuf,
    directory: File,
    counters: Arc<Counters>,
}

#[derive(Default)]
struct Counters {
    written_bytes: AtomicU64,
    read_count: AtomicU64,
    write_count: AtomicU64,
    sync_count: AtomicU64,
    /// The fsyncs of a file that had grown.
    growth_count: AtomicU64,
}

/// How a file's [`CacheMode`] is implemented.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Cached,
    Direct,
    /// The file system has no `O_DIRECT`, so each read first evicts its range from the cache.
    Evicting,
}

struct RealFile {
    file: File,
    access: Access,
    path: PathBuf,
    /// The device and the inode.
    identity: (u64, u64),
    /// The highest length so far, and whether it has risen since the last fsync.
    length: AtomicU64,
    has_grown: AtomicBool,
    counters: Arc<Counters>,
}

impl DirectoryDisk {
    /// Creates `path` if it is missing, and locks it.
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        let to_error = |error| OpenError::Directory { path: path.to_owned(), error };
        pagegate_fs::create_directory(path).map_err(to_error)?;
        let directory = File::open(path).map_err(to_error)?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::DirectoryInUse(path.to_owned()),
            TryLockError::Error(error) => to_error(error),
        })?;
        Ok(Self { path: path.to_owned(), directory, counters: Arc::default() })
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.counters.written_bytes.load(Ordering::Relaxed)
    }

    /// Returns the numbers of reads, writes and fsyncs so far. Reads from the cache are included.
    pub fn get_operation_counts(&self) -> [u64; 3] {
        let Counters { read_count, write_count, sync_count, .. } = &*self.counters;
        [read_count, write_count, sync_count].map(|count| count.load(Ordering::Relaxed))
    }

    /// Returns an estimate of the device's operations for a node that has run for
    /// `elapsed`: the calls, and the file system's own writes. See `journal/small-groups.md`.
    pub fn estimate_device_operations(&self, elapsed: Duration) -> u64 {
        self.get_operation_counts().iter().sum::<u64>()
            + GROWTH_WRITE_COUNT * self.counters.growth_count.load(Ordering::Relaxed)
            + (elapsed.as_micros() / TIMESTAMP_INTERVAL.as_micros()) as u64
    }

    fn open_file(
        &self,
        name: &str,
        mode: CacheMode,
        is_new: bool,
    ) -> io::Result<Box<dyn DiskFile>> {
        let path = self.path.join(name);
        let mut flags = OFlag::O_RDWR | OFlag::O_CLOEXEC;
        flags.set(OFlag::O_CREAT | OFlag::O_TRUNC, is_new);
        let file = File::from(openat(&self.directory, name, flags, Mode::S_IRUSR | Mode::S_IWUSR)?);
        let access = match mode {
            // The engine reads exact ranges. Readahead would add up to several MiB to each.
            CacheMode::Cached => {
                rustix::fs::fadvise(&file, 0, None, Advice::Random).map(|()| Access::Cached)?
            }
            CacheMode::Direct => match rustix::fs::fcntl_setfl(&file, OFlags::DIRECT) {
                Ok(()) => Access::Direct,
                Err(Errno::INVAL) => Access::Evicting,
                Err(error) => return Err(error.into()),
            },
        };
        let metadata = file.metadata()?;
        let (identity, counters) = ((metadata.dev(), metadata.ino()), self.counters.clone());
        let (length, has_grown) = (metadata.len().into(), false.into());
        Ok(Box::new(RealFile { file, access, path, identity, length, has_grown, counters }))
    }
}

impl Disk for DirectoryDisk {
    fn open(&self, name: &str, mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        self.open_file(name, mode, false)
    }

    fn create(&self, name: &str, mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        self.open_file(name, mode, true)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let entries = rustix::fs::Dir::read_from(&self.directory)?;
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.filter(|name| !matches!(name.as_deref(), Ok("." | ".."))).collect()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(renameat(&self.directory, from, &self.directory, to)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.directory, name, UnlinkatFlags::NoRemoveDir)?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.counters.sync_count.fetch_add(1, Ordering::Relaxed);
        self.directory.sync_all()
    }

    fn get_free_space(&self) -> io::Result<FreeSpace> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        // A file system without an inode table, such as Btrfs, reports a total of 0.
        let inode_count = if statistics.f_files == 0 { u64::MAX } else { statistics.f_favail };
        Ok(FreeSpace { bytes: statistics.f_bavail * statistics.f_frsize, inode_count })
    }

    fn generate_secret(&self, _seed: u64) -> io::Result<u64> {
        SysRng.try_next_u64().map_err(io::Error::other)
    }

    fn format_path(&self, name: &str) -> String {
        if name == "." { self.path.clone() } else { self.path.join(name) }.display().to_string()
    }
}

/// Returns `length` bytes of `storage` whose address is a multiple of [`BLOCK_BYTES`].
fn align_buffer(storage: &mut Vec<u8>, length: usize) -> &mut [u8] {
    storage.resize(length + BLOCK_BYTES, 0);
    let start = storage.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    &mut storage[start..start + length]
}

/// Like [`align_buffer`] with a copy of `bytes`, but it fills no byte twice.
fn copy_aligned<'a>(storage: &'a mut Vec<u8>, bytes: &[u8]) -> &'a [u8] {
    storage.clear();
    storage.reserve(bytes.len() + BLOCK_BYTES);
    let start = storage.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    storage.resize(start, 0);
    storage.extend_from_slice(bytes);
    &storage[start..]
}

fn is_aligned(bytes: &[u8]) -> bool {
    bytes.as_ptr().addr().is_multiple_of(BLOCK_BYTES)
}

impl RealFile {
    fn read_direct(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        let mut storage = Vec::new();
        while !buffer.is_empty() {
            let skipped = (offset % BLOCK_BYTES as u64) as usize;
            let length = (skipped + buffer.len()).min(ALIGNED_BUFFER_BYTES);
            let blocks = align_buffer(&mut storage, length.next_multiple_of(BLOCK_BYTES));
            self.counters.read_count.fetch_add(1, Ordering::Relaxed);
            let end = match self.file.read_at(blocks, offset - skipped as u64) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?.min(length),
            };
            if end <= skipped {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let (filled, remainder) = buffer.split_at_mut(end - skipped);
            filled.copy_from_slice(&blocks[skipped..end]);
            (buffer, offset) = (remainder, offset + filled.len() as u64);
        }
        Ok(())
    }
}

impl DiskFile for RealFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match self.access {
            Access::Direct => return self.read_direct(buffer, offset),
            Access::Evicting => rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed)?,
            Access::Cached => {}
        }
        self.counters.read_count.fetch_add(1, Ordering::Relaxed);
        self.file.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.counters.written_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let end = offset + bytes.len() as u64;
        if self.length.fetch_max(end, Ordering::Relaxed) < end {
            self.has_grown.store(true, Ordering::Relaxed);
        }
        if self.access != Access::Direct || is_aligned(bytes) {
            self.counters.write_count.fetch_add(1, Ordering::Relaxed);
            return self.file.write_all_at(bytes, offset);
        }
        let mut storage = Vec::new();
        let offsets = (offset..).step_by(ALIGNED_BUFFER_BYTES);
        bytes.chunks(ALIGNED_BUFFER_BYTES).zip(offsets).try_for_each(|(chunk, offset)| {
            let blocks = copy_aligned(&mut storage, chunk);
            self.counters.write_count.fetch_add(1, Ordering::Relaxed);
            self.file.write_all_at(blocks, offset)
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.counters.sync_count.fetch_add(1, Ordering::Relaxed);
        let has_grown = self.has_grown.swap(false, Ordering::Relaxed);
        self.counters.growth_count.fetch_add(has_grown.into(), Ordering::Relaxed);
        self.file.sync_data()
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        match rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, length) {
            _ if length == 0 => Ok(()),
            Err(Errno::OPNOTSUPP) => self.write_all_at(&vec![0; length as usize], 0),
            result => Ok(result?),
        }
    }

    #[allow(unsafe_code)]
    fn write_back(&self, offset: u64, length: usize) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: The call takes no pointer, and `self.file` keeps the descriptor open.
        match unsafe {
            libc::sync_file_range(self.file.as_raw_fd(), offset as _, length as _, flags)
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    fn discard_from(&self, length: u64) -> io::Result<()> {
        // Another link, such as a backup's, must keep the contents.
        if self.file.metadata()?.nlink() == 1 { self.file.set_len(length) } else { Ok(()) }
    }

    fn is_at_path(&self) -> io::Result<bool> {
        // After a query of its timestamps, the next write to a file has to journal its inode.
        match rustix::fs::statx(rustix::fs::CWD, &self.path, AtFlags::empty(), StatxFlags::INO) {
            Ok(found) => {
                let device = rustix::fs::makedev(found.stx_dev_major, found.stx_dev_minor);
                Ok((device, found.stx_ino) == self.identity)
            }
            Err(Errno::NOENT) => Ok(false),
            Err(Errno::NOSYS) => {
                self.path.metadata().map(|found| (found.dev(), found.ino()) == self.identity)
            }
            Err(error) => Err(error.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{DiskPace, STEP_BYTES};
    use crate::{Directory, StorageError};

    fn create_directory() -> (tempfile::TempDir, Directory) {
        let path = tempfile::tempdir().unwrap();
        let directory = Directory::new(Arc::new(DirectoryDisk::lock(path.path()).unwrap()));
        (path, directory)
    }

    #[test]
    fn a_direct_read_returns_any_range() {
        let (_path, directory) = create_directory();
        let bytes: Vec<_> = (0..(2 << 20) + 5000u32).map(|index| (index % 251) as u8).collect();
        directory.create_direct("file").unwrap().write_all_at(&bytes[..2 << 20], 0).unwrap();
        directory.open("file").unwrap().write_all_at(&bytes[2 << 20..], 2 << 20).unwrap();
        let file = directory.open_direct("file").unwrap();
        for range in [0..0, 0..1, 4095..4097, 7..bytes.len(), bytes.len() - 3..bytes.len()] {
            assert!(file.read_range(range.start as u64, range.len()).unwrap() == bytes[range]);
        }
        let result = file.read_range(bytes.len() as u64 - 3, 4);
        assert!(matches!(result, Err(StorageError::Damaged(_))), "{result:?}");
    }

    #[test]
    fn the_estimate_of_device_operations_includes_growth_and_timestamps() {
        let path = tempfile::tempdir().unwrap();
        let disk = DirectoryDisk::lock(path.path()).unwrap();
        let file = disk.create("file", CacheMode::Cached).unwrap();
        for (offset, expected_count) in [(0, 4), (0, 6), (1, 10)] {
            file.write_all_at(&[1; 100], offset).and_then(|()| file.sync()).unwrap();
            assert_eq!(disk.estimate_device_operations(Duration::ZERO), expected_count);
        }
        assert_eq!(disk.estimate_device_operations(Duration::from_secs(1)), 260);
    }

    #[test]
    fn a_paced_removal_truncates_a_file_only_if_nothing_has_it_open() {
        let (path, directory) = create_directory();
        let paced = directory.with_pace(DiskPace::UNLIMITED, None, Arc::default());
        let bytes = vec![7; 3 * STEP_BYTES];
        for name in ["open", "closed"] {
            directory.create(name).unwrap().write_all_at(&bytes, 0).unwrap();
        }
        let open = directory.open("open").unwrap();
        drop(directory.open("open").unwrap());
        let closed = File::open(path.path().join("closed")).unwrap();
        ["open", "closed"].iter().try_for_each(|name| paced.remove(name)).unwrap();
        assert!(open.read_range(0, bytes.len()).unwrap() == bytes);
        assert_eq!(closed.metadata().unwrap().len(), 0);
        assert!(directory.list().unwrap().is_empty());
    }

    #[test]
    fn a_directory_that_later_appears_at_the_path_does_not_change() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("data");
        let disk = DirectoryDisk::lock(&path).unwrap();
        std::fs::rename(&path, parent.path().join("hidden")).unwrap();
        std::fs::create_dir(&path).unwrap();
        let names = ["root", "segment"];
        names.iter().for_each(|name| std::fs::write(path.join(name), name).unwrap());

        assert!(disk.list().unwrap().is_empty());
        assert!(disk.open("root", CacheMode::Cached).is_err() && disk.remove("segment").is_err());
        let file = disk.create("root", CacheMode::Cached).unwrap();
        assert!(!file.is_at_path().unwrap());
        disk.rename("root", "segment").unwrap();
        assert_eq!(disk.list().unwrap(), ["segment"]);
        assert_eq!(names.map(|name| std::fs::read_to_string(path.join(name)).unwrap()), names);
    }

    #[test]
    fn the_path_check_fails_for_a_removed_or_replaced_file() {
        let (_path, directory) = create_directory();
        let file = directory.create("file").unwrap();
        assert_eq!(file.check_path(), Ok(()));
        directory.replace_file("file", b"other").unwrap();
        assert!(matches!(file.check_path(), Err(StorageError::Fatal(_))));
        let file = directory.open("file").unwrap();
        directory.remove("file").unwrap();
        assert!(matches!(file.check_path(), Err(StorageError::Fatal(_))));
    }
}
