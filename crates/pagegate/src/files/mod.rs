//! Import and export of ordinary SQLite files.

mod descriptor_table;
mod file_lease;
mod integrity;
mod source;
mod target;

use std::path::{Path, PathBuf};

use pagegate_protocol::{DatabaseName, PAGE_SIZE, Page};

use crate::Error;

/// The suffixes of the files that SQLite applies to a database when it opens it.
const RECOVERY_SUFFIXES: [&str; 2] = ["-wal", "-journal"];

pub(crate) async fn import_database(
    host: &pagegate_host::Host,
    path: PathBuf,
    name: DatabaseName,
) -> Result<(), Error> {
    let estimated_size = estimate_import_size(&path);
    let directory = host.get_cache_directory().to_owned();
    host.import(name, estimated_size, move || source::read_database(&path, &directory)).await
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
    let compare = move |pages: &mut dyn Iterator<Item = Result<Page, Error>>, file_size, _| {
        let image = source::read_database(&path, &directory)?;
        let mut expected_pages = image.chunks(PAGE_SIZE);
        let mut is_equal = image.len() as u64 == file_size;
        for page in pages {
            let page = page?;
            is_equal &= expected_pages.next().is_some_and(|expected| page.starts_with(expected));
        }
        Ok(is_equal && expected_pages.next().is_none())
    };
    host.inner.export(name, compare).await
}

/// Returns the bytes of the SQLite file at `path` and of its logs.
pub fn estimate_import_size(path: &Path) -> u64 {
    let get_length =
        |suffix| append_suffix(path, suffix).metadata().map_or(0, |status| status.len());
    RECOVERY_SUFFIXES.into_iter().chain([""]).map(get_length).sum()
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
    host.export(name, move |pages, file_size, head_hash| {
        target::write_database(&path, pages, file_size, head_hash as u32, &permit)
    })
    .await
}

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}
