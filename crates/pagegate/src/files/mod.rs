//! Import and export of ordinary SQLite files.

mod export;
mod import;
mod integrity;
mod source;
mod source_file;
mod target;

use std::path::{Path, PathBuf};

pub(crate) use export::export_database;
pub(crate) use import::import_database;

/// The suffixes of the files that SQLite applies to a database when it opens it.
const RECOVERY_SUFFIXES: [&str; 2] = ["-wal", "-journal"];

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}
