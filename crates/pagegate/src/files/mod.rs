//! Import and export of ordinary SQLite files.

mod descriptor_table;
mod file_lease;
mod image_file;
mod integrity;
mod page_file;
mod restore;
mod source;
mod target;

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use pagegate_host::{DownloadTarget, Image, UploadMode};
use pagegate_protocol::{DatabaseName, LogState};

use self::page_file::PageFile;
pub use self::restore::{
    ExportFile, PendingReplacement, delete_in_restore, import_verified_file, open_verified_file,
};
use self::source::SourceFile;
use crate::Error;

/// The suffixes of the files that SQLite applies to a database when it opens it.
const RECOVERY_SUFFIXES: [&str; 2] = ["-wal", "-journal"];

pub(crate) async fn import_database(
    host: &pagegate_host::Host,
    path: PathBuf,
    name: DatabaseName,
    mode: UploadMode,
) -> Result<(), Error> {
    let directory = host.get_cache_directory().to_owned();
    host.import(name, mode, move || SourceFile::open(&path, &directory)).await
}

/// Returns whether a durable state of database `name` is exactly what an import of `path` stores.
///
/// # Errors
/// Those of reading the file for [`crate::Host::import`], [`Error::NotFound`] and
/// [`Error::Unavailable`].
pub async fn matches_import(
    host: &crate::Host,
    path: PathBuf,
    name: DatabaseName,
) -> Result<bool, Error> {
    let directory = host.inner.get_cache_directory().to_owned();
    let create_comparison = move || {
        let source = SourceFile::open(&path, &directory)?;
        let file =
            std::fs::create_dir_all(&directory).and_then(|()| tempfile::tempfile_in(&directory));
        let pages = PageFile::new(file.map_err(Error::wrap_io("create a file in", &directory))?);
        Ok(Comparison { source, pages, directory })
    };
    host.inner.export(name, create_comparison).await
}

/// Downloads a database to an unnamed file in `directory`, and compares it with `source`.
struct Comparison {
    source: SourceFile,
    pages: PageFile,
    directory: PathBuf,
}

impl DownloadTarget for Comparison {
    type Storage = PageFile;
    type Output = bool;

    fn get_storage(&mut self) -> &mut PageFile {
        &mut self.pages
    }

    fn take_error(&mut self) -> Error {
        Error::wrap_io("write a file in", &self.directory)(self.pages.take_error())
    }

    fn finish(self, state: &LogState) -> Result<bool, Error> {
        const BUFFER_BYTES: usize = 1 << 20;
        if state.file_size != self.source.get_size() {
            return Ok(false);
        }
        for offset in (0..state.file_size).step_by(BUFFER_BYTES) {
            let length = BUFFER_BYTES.min((state.file_size - offset) as usize);
            let (mut expected, mut stored) = (vec![0; length], vec![0; length]);
            self.source.read_exact_at(&mut expected, offset)?;
            let result = self.pages.file.read_exact_at(&mut stored, offset);
            result.map_err(Error::wrap_io("read a file in", &self.directory))?;
            if expected != stored {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The target does not change after the future has been dropped.
pub(crate) async fn export_database(
    host: &pagegate_host::Host,
    name: DatabaseName,
    path: PathBuf,
) -> Result<(), Error> {
    target::check_target(&path)?;
    let permit = target::WritePermit::default();
    let _guard = target::CancellationGuard(permit.clone());
    host.export(name, move || target::TargetFile::create(path, permit)).await
}

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}
