//! Writes a database to an SQLite file, and replaces an existing one atomically.

use std::fs;
use std::io::{BufWriter, Write};
use std::path::Path;

use pagegate_fs::{Access, Replacement};
use pagegate_protocol::Page;

use super::{RECOVERY_SUFFIXES, append_suffix};
use crate::Error;

const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// Replaces the file at `path` with the first `file_size` bytes of `pages`, unless one is an error.
pub(super) fn write_database(
    path: &Path,
    pages: impl Iterator<Item = Result<Page, Error>>,
    file_size: u64,
) -> Result<(), Error> {
    let describe = Error::wrap_io("write", path);
    let replacement = Replacement::create(path, Access::Inherited).map_err(&describe)?;
    let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, replacement.get_file());
    for page in pages {
        writer.write_all(&page?).map_err(&describe)?;
    }
    let file = writer.into_inner().map_err(|error| describe(error.into_error()))?;
    file.set_len(file_size).map_err(&describe)?;
    check_target(path)?;
    replacement.commit().map_err(&describe)
}

/// Refuses a target that is not a regular file, or to which SQLite would apply an unrelated log.
pub(super) fn check_target(path: &Path) -> Result<(), Error> {
    let real_path = fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
    if real_path.exists() && !real_path.is_file() {
        return Err(Error::from_file_reason(path, "it is not a regular file"));
    }
    for log_path in RECOVERY_SUFFIXES.map(|suffix| append_suffix(&real_path, suffix)) {
        if log_path.exists() {
            let reason = format!("{log_path:?} exists, and SQLite would apply it to the new file");
            return Err(Error::from_file_reason(path, reason));
        }
    }
    Ok(())
}
