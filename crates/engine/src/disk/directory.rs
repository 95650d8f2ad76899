//! The file operations of the engine, with classified errors.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::pacer::{DiskPace, PaceSuspension, Pacer, STEP_BYTES, Sleep};
use super::reserve::{PART_COUNT, Reserve};
use super::{CacheMode, Disk, DiskFile};
use crate::StorageError;
use crate::error::Operation;

/// Ends the name of a file that takes the place of one with a damaged inode.
pub(crate) const SPARE_SUFFIX: &str = ".spare";

/// A handle to a node's data directory. Clones share the disk and its reserve.
#[derive(Clone)]
pub struct Directory {
    disk: Arc<dyn Disk>,
    reserve: Arc<Reserve>,
    /// The number of [`DataFile`]s that were opened under each name.
    open_counts: Arc<Mutex<BTreeMap<String, usize>>>,
    /// The inodes of the reserve that a new file must leave. Below `PART_COUNT`, operations may
    /// also spend its bytes.
    kept_inode_count: u64,
    /// Set for a background job, whose operations are divided into steps.
    pacer: Option<Arc<Pacer>>,
    /// Counts the bytes that are written through this handle.
    written_bytes: Option<Arc<AtomicU64>>,
}

/// An open file of a [`Directory`].
pub struct DataFile {
    file: Box<dyn DiskFile>,
    name: String,
    directory: Directory,
}

impl std::fmt::Debug for DataFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.name)
    }
}

impl Drop for DataFile {
    fn drop(&mut self) {
        let mut counts = self.directory.open_counts.lock();
        let count = counts.get_mut(&self.name).expect("open_file counted the file");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.name);
        }
    }
}

impl Directory {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (reserve, open_counts) = Default::default();
        Self {
            disk,
            reserve,
            open_counts,
            kept_inode_count: PART_COUNT,
            pacer: None,
            written_bytes: None,
        }
    }

    /// Returns a handle whose operations spend the reserve when the file system has no free bytes
    /// or inodes. It is for the WAL, the root, and whatever else is needed to free space.
    pub fn with_reserve(&self) -> Self {
        Self { kept_inode_count: 0, ..self.clone() }
    }

    /// Like [`Self::with_reserve`], for a merge. It leaves inodes for the commit of its result.
    pub(crate) fn with_half_reserve(&self) -> Self {
        Self { kept_inode_count: PART_COUNT / 2, ..self.clone() }
    }

    /// Returns a handle that adds the length of each write to `written_bytes`.
    pub(crate) fn with_write_counter(&self, written_bytes: Arc<AtomicU64>) -> Self {
        Self { written_bytes: Some(written_bytes), ..self.clone() }
    }

    /// Returns a handle for one background job. Its reads, writes and removals proceed in steps, and
    /// with `sleep` they follow `pace`.
    pub(crate) fn with_pace(
        &self,
        pace: DiskPace,
        sleep: Option<Sleep>,
        suspension: PaceSuspension,
    ) -> Self {
        Self { pacer: Some(Arc::new(Pacer::new(pace, sleep, suspension))), ..self.clone() }
    }

    /// Takes the missing parts of a reserve of `reserve_bytes` from the file system, as far as it
    /// has space. Returns the bytes that the node can write, the reserve included, or 0 if the
    /// file system has no inode beyond those of the reserve.
    pub fn refill_reserve(&self, reserve_bytes: u64) -> Result<u64, StorageError> {
        self.run(Operation::List, ".", || self.reserve.refill(&*self.disk, reserve_bytes))
    }

    /// See [`Disk::generate_secret`].
    pub(crate) fn generate_secret(&self, seed: u64) -> Result<u64, StorageError> {
        self.disk.generate_secret(seed).map_err(|error| {
            StorageError::Fatal(format!(
                "cannot get random bytes from the operating system: {error}"
            ))
        })
    }

    fn run<T>(
        &self,
        operation: Operation,
        name: &str,
        mut call: impl FnMut() -> io::Result<T>,
    ) -> Result<T, StorageError> {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        loop {
            let error = match call() {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            let needs_space = matches!(error.kind(), StorageFull | QuotaExceeded)
                && matches!(operation, Operation::Create | Operation::Write | Operation::Rename);
            let may_use_reserve = self.kept_inode_count < PART_COUNT;
            if !(needs_space && may_use_reserve && self.reserve.release_part(&*self.disk)) {
                return Err(StorageError::classify(operation, &self.format_path(name), &error));
            }
        }
    }

    /// Returns the path of `name` for messages.
    pub fn format_path(&self, name: &str) -> String {
        self.disk.format_path(name)
    }

    fn open_file(
        &self,
        operation: Operation,
        name: &str,
        mode: CacheMode,
    ) -> Result<DataFile, StorageError> {
        let file = self.run(operation, name, || match operation {
            Operation::Create => {
                self.reserve.create_file(&*self.disk, self.kept_inode_count, || {
                    self.disk.create(name, mode)
                })
            }
            _ => self.disk.open(name, mode),
        })?;
        *self.open_counts.lock().entry(name.to_owned()).or_default() += 1;
        Ok(DataFile { file, name: name.to_owned(), directory: self.clone() })
    }

    /// Opens a file that should exist.
    pub fn open(&self, name: &str) -> Result<DataFile, StorageError> {
        self.open_file(Operation::Open, name, CacheMode::Cached)
    }

    /// Like [`Self::open`], with [`CacheMode::Direct`].
    pub fn open_direct(&self, name: &str) -> Result<DataFile, StorageError> {
        self.open_file(Operation::Open, name, CacheMode::Direct)
    }

    /// Creates `name`, or empties it.
    pub fn create(&self, name: &str) -> Result<DataFile, StorageError> {
        self.open_file(Operation::Create, name, CacheMode::Cached)
    }

    /// Like [`Self::create`], with [`CacheMode::Direct`].
    pub fn create_direct(&self, name: &str) -> Result<DataFile, StorageError> {
        self.open_file(Operation::Create, name, CacheMode::Direct)
    }

    pub fn list(&self) -> Result<Vec<String>, StorageError> {
        self.run(Operation::List, ".", || self.disk.list())
    }

    pub fn rename(&self, from: &str, to: &str) -> Result<(), StorageError> {
        self.run(Operation::Rename, from, || self.disk.rename(from, to))
    }

    /// Frees the blocks of `name` in steps. Where the file system discards freed blocks, a removal
    /// would otherwise occupy the device in proportion to the file's size.
    fn discard_in_steps(&self, name: &str, pacer: &Pacer) -> io::Result<()> {
        let file = self.disk.open(name, CacheMode::Cached)?;
        (0..file.get_length()?.div_ceil(STEP_BYTES as u64)).rev().try_for_each(|step_index| {
            pacer.wait_for_step(STEP_BYTES);
            file.discard_from(step_index * STEP_BYTES as u64)
        })
    }

    /// Removes `name`, if it exists. A [`DataFile`] that is already open keeps its contents.
    pub fn remove(&self, name: &str) -> Result<(), StorageError> {
        let is_open = self.open_counts.lock().contains_key(name);
        if let Some(pacer) = self.pacer.as_ref().filter(|_| !is_open) {
            // The removal frees whatever remains, and reports an error that lasts.
            let _ = self.discard_in_steps(name, pacer);
        }
        self.run(Operation::Remove, name, || match self.disk.remove(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        })
    }

    /// Makes the creations, renames and removals so far durable.
    pub fn sync(&self) -> Result<(), StorageError> {
        self.run(Operation::Sync, ".", || self.disk.sync_directory())
    }

    /// Reads the whole of file `name`, which should exist, from the device.
    pub fn read_file(&self, name: &str) -> Result<Vec<u8>, StorageError> {
        let file = self.open_direct(name)?;
        file.read_range(0, file.get_length()? as usize)
    }

    /// Renames `from` to `to`. Returns false if that fails because the inode of `suspect`, which is
    /// one of the two, is damaged. Such a name stays unusable until an `fsck`.
    pub(crate) fn rename_unless_damaged(
        &self,
        from: &str,
        to: &str,
        suspect: &str,
    ) -> Result<bool, StorageError> {
        let Err(error) = self.rename(from, to) else { return Ok(true) };
        if !matches!(self.open(suspect), Err(StorageError::Damaged(_)))
            || !self.list()?.iter().any(|name| name == suspect)
        {
            return Err(error);
        }
        tracing::error!(%error, suspect, "a file is unusable; check the file system");
        Ok(false)
    }

    /// Returns the file that stands for `name`: itself, unless [`Self::replace_file`] had to write
    /// a spare. A spare is newer, so it also counts after an `fsck` has restored `name`.
    pub fn resolve_name(&self, name: &str) -> Result<String, StorageError> {
        let names = self.list()?.into_iter();
        let spares = names.filter(|other| {
            other.trim_end_matches(SPARE_SUFFIX) == name.trim_end_matches(SPARE_SUFFIX)
        });
        Ok(spares.max_by_key(String::len).unwrap_or_else(|| name.to_owned()))
    }

    /// Replaces file `name` atomically and durably, through the file `NAME.new`. If its inode is
    /// damaged, it writes the spare `NAME.spare`.
    pub fn replace_file(&self, name: &str, bytes: &[u8]) -> Result<(), StorageError> {
        let file = self.create(&format!("{name}.new"))?;
        file.write_all_at(bytes, 0)?;
        file.sync()?;
        let mut name = name.to_owned();
        while !self.rename_unless_damaged(file.get_name(), &name, &name)? {
            name += SPARE_SUFFIX;
        }
        self.sync()
    }
}

impl DataFile {
    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_length(&self) -> Result<u64, StorageError> {
        self.directory.run(Operation::Read, &self.name, || self.file.get_length())
    }

    /// Fills `buffer` with bytes that should exist at `offset`.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> Result<(), StorageError> {
        let read = |buffer: &mut [u8], offset| {
            self.directory
                .run(Operation::Read, &self.name, || self.file.read_exact_at(buffer, offset))
        };
        let Some(pacer) = &self.directory.pacer else { return read(buffer, offset) };
        buffer.chunks_mut(STEP_BYTES).zip((offset..).step_by(STEP_BYTES)).try_for_each(
            |(step, offset)| {
                pacer.wait_for_step(step.len());
                read(step, offset)
            },
        )
    }

    /// Reads `length` bytes that should exist at `offset`.
    pub fn read_range(&self, offset: u64, length: usize) -> Result<Vec<u8>, StorageError> {
        let mut bytes = vec![0; length];
        self.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> Result<(), StorageError> {
        let Self { file, name, directory } = self;
        let write = |bytes: &[u8], offset| {
            directory.run(Operation::Write, name, || file.write_all_at(bytes, offset))?;
            if let Some(written_bytes) = &directory.written_bytes {
                written_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
            }
            Ok(())
        };
        let Some(pacer) = &directory.pacer else { return write(bytes, offset) };
        bytes.chunks(STEP_BYTES).zip((offset..).step_by(STEP_BYTES)).try_for_each(
            |(step, offset)| {
                pacer.wait_for_step(step.len());
                write(step, offset)?;
                directory.run(Operation::Sync, name, || file.write_back(offset, step.len()))
            },
        )
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        self.directory.run(Operation::Sync, &self.name, || self.file.sync())
    }

    /// Fails with [`StorageError::Fatal`] unless the file's name still refers to it. Writes to a
    /// file that was removed or replaced succeed, and are gone at the next start.
    pub fn check_path(&self) -> Result<(), StorageError> {
        let reason =
            match self.directory.run(Operation::Open, &self.name, || self.file.is_at_path()) {
                Ok(true) => return Ok(()),
                Ok(false) => "it was removed or replaced".to_owned(),
                Err(error) => error.to_string(),
            };
        let path = self.directory.format_path(&self.name);
        Err(StorageError::Fatal(format!("{path} no longer names the node's open file: {reason}")))
    }
}
