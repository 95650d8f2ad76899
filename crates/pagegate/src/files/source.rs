//! Reads the committed contents of an SQLite file without changing it or its directory.

use std::fmt::Display;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use pagegate_host::Image;
use pagegate_protocol::{MAX_FILE_SIZE, WakeTime};
use rusqlite::{Connection, OpenFlags};
use tempfile::TempDir;

use super::descriptor_table::run_with_private_descriptors;
use super::file_lease::has_exclusive_lock;
use super::image_file::ImageFile;
use super::integrity::{find_damage, is_corruption};
use super::{RECOVERY_SUFFIXES, append_suffix};
use crate::Error;
use pagegate_vfs::{FORMAT_VERSION_RANGE, MAGIC, SqliteHeader, read_wake_time};

const MIN_PAGE_SIZE: usize = 512;
const WAL_FORMAT_VERSION: u8 = 2;
/// The reserved bytes of each page by which `cksumvfs` recognizes its files.
const CHECKSUM_BYTES: u8 = 8;
/// With `writable_schema`, a schema that needs the application's functions is no error here.
const RECOVERY_SQL: &str =
    "PRAGMA writable_schema = ON; PRAGMA synchronous = OFF; PRAGMA journal_mode = DELETE";
const SCRATCH_PREFIX: &str = "pagegate-import-";

/// Two writes within this time may leave the same modification time.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(20);

/// The inode, length and modification time of a file, or `None` if it is missing or empty.
type Version = Option<(u64, u64, SystemTime)>;

/// A directory that is locked while it exists.
type ScratchDirectory = (TempDir, fs::File);

/// A checked database, which reads as a file in rollback-journal mode.
pub(super) struct SourceFile {
    /// The user's file, or its copy in `_scratch_directory`.
    path: PathBuf,
    versions: [Version; 3],
    size: u64,
    _scratch_directory: Option<ScratchDirectory>,
}

impl SourceFile {
    /// A WAL or a hot journal of the database at `path` is applied to a copy in `scratch_directory`.
    pub fn open(path: &Path, scratch_directory: &Path) -> Result<Self, Error> {
        let real_path = fs::canonicalize(path).map_err(Error::wrap_io("read", path))?;
        if !real_path.is_file() {
            return Err(Error::from_file_reason(path, "it is not a regular file"));
        }
        let versions = read_versions(&real_path)?;
        let is_recent = |(_, _, time): &(u64, u64, SystemTime)| {
            time.elapsed().is_ok_and(|age| age < TIMESTAMP_RESOLUTION)
        };
        if versions.iter().flatten().any(is_recent) {
            std::thread::sleep(TIMESTAMP_RESOLUTION);
        }
        let is_wal = is_in_wal_mode(&real_path)?;
        let original =
            Self { path: real_path.clone(), versions, size: 0, _scratch_directory: None };
        let copy = match versions {
            [_, None, None] => check_no_writer(&real_path).map(|()| None),
            [None, Some(_), _] => Err(Error::from_file_reason(path, "it is empty, but has a WAL")),
            [_, None, Some(_)] if !has_journal_header(&real_path) => check_no_writer(&real_path)
                .and_then(|()| recover_copy(&real_path, scratch_directory).map(Some)),
            _ => recover_copy(&real_path, scratch_directory).map(Some),
        };
        original.check_unchanged()?;
        let mut source = copy?.unwrap_or(original);
        source.size = source.access_file(|file| check_contents(path, file, is_wal))?;
        Ok(source)
    }

    /// Takes the file at `path` as it is, since it was downloaded and verified.
    pub fn from_verified_file(path: PathBuf) -> Result<Self, Error> {
        let versions = read_versions(&path)?;
        let size = versions[0].map_or(0, |(_, length, _)| length);
        Ok(Self { path, versions, size, _scratch_directory: None })
    }

    fn check_unchanged(&self) -> Result<(), Error> {
        if read_versions(&self.path)? != self.versions {
            return Err(Error::from_file_reason(&self.path, "it was modified during the import"));
        }
        Ok(())
    }

    /// Passes the open file to `access`, which must use no other descriptor. A change to the file
    /// takes precedence over the result.
    fn access_file<T: Send>(
        &self,
        access: impl FnOnce(fs::File) -> Result<T, Error> + Send,
    ) -> Result<T, Error> {
        let describe = || Error::wrap_io("read", &self.path);
        let action = || access(fs::File::open(&self.path).map_err(describe())?);
        // SAFETY: it closes the only descriptor that it uses.
        let result = unsafe { run_with_private_descriptors(action) };
        self.check_unchanged()?;
        result.map_err(describe())?
    }
}

impl Image for SourceFile {
    fn get_size(&self) -> u64 {
        self.size
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> Result<(), Error> {
        self.access_file(|file| {
            let image = ImageFile { file, size: self.size };
            image.read_exact_at(buffer, offset).map_err(Error::wrap_io("read", &self.path))
        })
    }

    fn read_wake_time(&self) -> Result<Option<WakeTime>, Error> {
        let read_time = |file| {
            let connection = Arc::new(ImageFile { file, size: self.size }).open_connection()?;
            // A schema that needs the application's functions is then no error.
            connection.execute_batch("PRAGMA writable_schema = ON")?;
            read_wake_time(&connection)
        };
        self.access_file(|file| {
            match read_time(file) {
                // An import has checked the structure, and a restore stores even a corrupt file.
                Err(error) if is_corruption(&error) => Ok(None),
                result => result.map_err(|error| Error::from_file_reason(&self.path, error)),
            }
        })
    }
}

/// Returns the size of the database in `file`, which the user knows as `path`.
fn check_contents(path: &Path, file: fs::File, is_wal: bool) -> Result<u64, Error> {
    let length = file.metadata().map_err(Error::wrap_io("read", path))?.len();
    if length > MAX_FILE_SIZE {
        return Err(Error::FileTooLarge);
    }
    let header = &mut [0; SqliteHeader::SIZE][..SqliteHeader::SIZE.min(length as usize)];
    file.read_exact_at(header, 0).map_err(Error::wrap_io("read", path))?;
    let size = check_header(header, length).map_err(|it| Error::from_file_reason(path, it))?;
    // The change of mode breaks the checksum of such a file's first page.
    if is_wal && header.get(FORMAT_VERSION_RANGE.end) == Some(&CHECKSUM_BYTES) {
        let reason = "it is in WAL mode, and its pages have the 8 reserved bytes of `cksumvfs`; run \
                      `PRAGMA journal_mode = DELETE` on it with that VFS";
        return Err(Error::from_file_reason(path, reason));
    }
    match find_damage(ImageFile { file, size }).map_err(|it| Error::from_file_reason(path, it))? {
        Some(damage) => Err(describe_damage(path, damage)),
        None => Ok(size),
    }
}

fn describe_damage(path: &Path, damage: impl Display) -> Error {
    Error::from_file_reason(path, format!("it is truncated or corrupt: {damage}"))
}

/// Returns the versions of the database, its WAL and its journal.
fn read_versions(path: &Path) -> Result<[Version; 3], Error> {
    let read_version = |suffix| {
        let path = append_suffix(path, suffix);
        match fs::metadata(&path)
            .and_then(|status| Ok((status.ino(), status.len(), status.modified()?)))
        {
            Ok(version) => Ok(Some(version).filter(|(_, length, _)| *length > 0)),
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidFilename) =>
            {
                Ok(None)
            }
            Err(error) => Err(Error::wrap_io("read", &path)(error)),
        }
    };
    let [wal, journal] = RECOVERY_SUFFIXES.map(read_version);
    Ok([read_version("")?, wal?, journal?])
}

/// Refuses a file that may hold the uncommitted pages of a transaction without a journal file. A
/// transaction that writes later changes the file's version. One in WAL mode writes only to its WAL.
fn check_no_writer(path: &Path) -> Result<(), Error> {
    let find_writer = || {
        let (file, mut version) = (fs::File::open(path)?, [0]);
        file.read_at(&mut version, FORMAT_VERSION_RANGE.start as u64)?;
        // No writer can hold a lock on a file system that has none.
        Ok(version != [WAL_FORMAT_VERSION] && has_exclusive_lock(&file).unwrap_or(false))
    };
    // SAFETY: it closes the only descriptor that it uses.
    let result = unsafe { run_with_private_descriptors(find_writer) };
    if result.flatten().map_err(Error::wrap_io("read", path))? {
        let reason = "a connection has locked it exclusively, and may have written uncommitted \
                      pages; end its transaction, or close it";
        return Err(Error::from_file_reason(path, reason));
    }
    Ok(())
}

fn is_in_wal_mode(path: &Path) -> Result<bool, Error> {
    let mut version = [0];
    let offset = FORMAT_VERSION_RANGE.start as u64;
    let read_version = || fs::File::open(path)?.read_at(&mut version, offset);
    // SAFETY: it closes the only descriptor that it uses.
    let result = unsafe { run_with_private_descriptors(read_version) };
    result.flatten().map_err(Error::wrap_io("read", path))?;
    Ok(version == [WAL_FORMAT_VERSION])
}

/// Returns false for a journal that SQLite ignores, such as one that `journal_mode = PERSIST` has left.
/// SQLite locks no journal, so any thread may open it.
fn has_journal_header(path: &Path) -> bool {
    let mut first_byte = [0];
    let journal = fs::File::open(append_suffix(path, "-journal"));
    journal.and_then(|file| file.read_exact_at(&mut first_byte, 0)).is_ok() && first_byte != [0]
}

fn recover_copy(path: &Path, scratch_directory: &Path) -> Result<SourceFile, Error> {
    // A temporary directory is world-readable by default, whatever the mode of the source.
    let create_directory = || {
        fs::create_dir_all(scratch_directory)?;
        remove_abandoned_copies(scratch_directory)?;
        let mut builder = tempfile::Builder::new();
        builder.prefix(SCRATCH_PREFIX).permissions(fs::Permissions::from_mode(0o700));
        let directory = builder.tempdir_in(scratch_directory)?;
        let lock = fs::File::open(directory.path())?;
        lock.lock().map(|()| (lock, directory))
    };
    let (lock, directory) =
        create_directory().map_err(Error::wrap_io("create a directory in", scratch_directory))?;
    let copy_path = directory.path().join("import.db");
    for suffix in RECOVERY_SUFFIXES.into_iter().chain([""]) {
        let source_path = append_suffix(path, suffix);
        // `fs::copy` would also copy read-only permissions.
        let copy_file = || {
            let mut source = fs::File::open(&source_path)?;
            std::io::copy(&mut source, &mut fs::File::create(append_suffix(&copy_path, suffix))?)
        };
        if source_path.exists() {
            // SAFETY: it closes the only descriptors that it uses.
            let result = unsafe { run_with_private_descriptors(copy_file) };
            result.flatten().map_err(Error::wrap_io("copy", &source_path))?;
        }
    }
    let recover_in_place = || {
        Connection::open_with_flags(&copy_path, OpenFlags::SQLITE_OPEN_READ_WRITE)?
            .execute_batch(RECOVERY_SQL)
    };
    match recover_in_place() {
        Ok(()) => {
            let _scratch_directory = Some((directory, lock));
            Ok(SourceFile { _scratch_directory, ..SourceFile::from_verified_file(copy_path)? })
        }
        Err(error) if is_corruption(&error) => Err(describe_damage(path, error)),
        Err(error) => Err(Error::from_file_reason(path, error)),
    }
}

/// Removes the copies of imports whose process has died. A running import locks its directory before
/// it creates a file there.
fn remove_abandoned_copies(scratch_directory: &Path) -> std::io::Result<()> {
    for entry in fs::read_dir(scratch_directory)? {
        let entry = entry?;
        let remove_copy = |path: &Path| -> std::io::Result<()> {
            if entry.file_type()?.is_dir() && fs::read_dir(path)?.next().is_some() {
                let directory = fs::File::open(path)?;
                directory.try_lock()?;
                fs::remove_dir_all(path)?;
            }
            Ok(())
        };
        if entry.file_name().as_encoded_bytes().starts_with(SCRATCH_PREFIX.as_bytes()) {
            // It fails for the directory of a running import, or of another user.
            let _ = remove_copy(&entry.path());
        }
    }
    Ok(())
}

/// Returns the size of the database in a file of `length` bytes that begins with `image`.
fn check_header(image: &[u8], length: u64) -> Result<u64, String> {
    let length = length as usize;
    if length == 0 {
        return Ok(0);
    }
    if !image.starts_with(&MAGIC[..MAGIC.len().min(length)]) {
        return Err("it is not an SQLite database".into());
    }
    let Some(header) = image.first_chunk().map(SqliteHeader) else {
        return Err(format!("it is truncated: {length} bytes is less than a header"));
    };
    let page_size = header.get_page_size();
    if page_size < MIN_PAGE_SIZE || !page_size.is_power_of_two() {
        return Err(format!("its header has the invalid page size {page_size}"));
    }
    if image[FORMAT_VERSION_RANGE].iter().any(|version| *version > WAL_FORMAT_VERSION) {
        return Err("its file format version is above 2".into());
    }
    let expected_length = if header.has_valid_size() {
        header.get_database_size() as usize
    } else {
        length.next_multiple_of(page_size)
    };
    if length < expected_length {
        return Err(format!("it is truncated: it has {length} of {expected_length} bytes"));
    }
    Ok(expected_length as u64)
}
