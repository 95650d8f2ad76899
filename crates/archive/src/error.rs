//! The errors of the archive.

use std::path::PathBuf;

/// Why the archive cannot be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    /// The request may succeed later.
    #[error("the archive at {url} is unavailable: {reason}")]
    Unavailable { url: String, reason: String },
    #[error("the archive is damaged: object {key} {reason}")]
    Damaged { key: String, reason: String },
    #[error("object {key} has archive format {version}, which this release cannot read")]
    UnsupportedFormat { key: String, version: u32 },
    /// The archive has no such cluster or point, or the point lacks what was asked for.
    #[error("{0}")]
    Missing(String),
    #[error("cannot write {path:?}: {reason}")]
    Output { path: PathBuf, reason: String },
}

impl ArchiveError {
    pub(crate) fn from_damage(key: &str, reason: impl ToString) -> Self {
        Self::Damaged { key: key.to_owned(), reason: reason.to_string() }
    }

    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. })
    }
}
