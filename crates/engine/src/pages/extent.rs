//! Names of the page store's immutable files, and checksummed references into them.

use std::fmt;
use std::ops::Range;

use pagegate_protocol::DatabaseId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::StorageError;
use crate::disk::parse_file_number;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum FileKind {
    /// Holds layers.
    Segment,
    /// Holds records that are not folded.
    Tail,
    /// The two copies of a run of the index. No extent refers to them.
    IndexA,
    IndexB,
}

impl FileKind {
    fn get_prefix(self) -> &'static str {
        match self {
            Self::Segment => "segment-",
            Self::Tail => "tail-",
            Self::IndexA => "index-a-",
            Self::IndexB => "index-b-",
        }
    }
}

/// A file that one job wrote from start to end. Its `Display` form is its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct FileId {
    pub kind: FileKind,
    pub number: u64,
}

impl FileId {
    pub fn parse(name: &str) -> Option<Self> {
        [FileKind::Segment, FileKind::Tail, FileKind::IndexA, FileKind::IndexB]
            .into_iter()
            .find_map(|kind| {
                Some(Self { kind, number: parse_file_number(name, kind.get_prefix())? })
            })
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.kind.get_prefix(), self.number)
    }
}

/// A range of a file that belongs to one database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub file: FileId,
    pub offset: u64,
    pub length: u64,
    /// Of a layer's index, or of a whole tail.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

impl Extent {
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.length
    }

    /// Fails unless `bytes`, which were read at `offset` of the file, have the `expected` checksum.
    pub fn verify_part(
        &self,
        database: DatabaseId,
        offset: u64,
        bytes: &[u8],
        expected: u64,
    ) -> Result<(), StorageError> {
        if compute_extent_checksum(database, bytes) == expected {
            return Ok(());
        }
        let (file, length) = (self.file, bytes.len());
        Err(StorageError::Damaged(format!(
            "the {length} bytes at offset {offset} of {file} fail their checksum"
        )))
    }

    pub fn report_malformed(&self) -> StorageError {
        let Self { file, offset, .. } = self;
        StorageError::Damaged(format!("the extent at offset {offset} of {file} is malformed"))
    }
}

/// Returns a checksum that covers the identity of `database` as well as `bytes`.
pub(crate) fn compute_extent_checksum(database: DatabaseId, bytes: &[u8]) -> u64 {
    let id = u128::from_be_bytes(database.to_bytes());
    xxh3_64_with_seed(bytes, id as u64 ^ (id >> 64) as u64)
}
