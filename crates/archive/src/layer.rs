//! The format of a layer: the changes of one shard's databases between two points.
//!
//! A layer is one or more objects, its *parts*. They hold blocks, and the last ends with the index.

use pagegate_protocol::{DatabaseId, DatabaseName, Head, LogState, Position, ShardId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{PointId, Tier};

/// The version of the manifests and indexes that this release writes and reads.
pub(crate) const FORMAT_VERSION: u32 = 1;
pub(crate) const INDEX_MAGIC: &[u8; 8] = b"PGARCIDX";
/// A *window* is this many consecutive pages, which a reader builds together.
pub(crate) const WINDOW_PAGE_COUNT: u32 = 1024;

/// Returns the digest of a file whose pages have `checksums`, each as `u32le`.
pub fn compute_digest(checksums: &[u8]) -> u64 {
    xxh3_64(checksums)
}

/// Identifies the point or the merge that wrote an object. It begins the object's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterId {
    pub is_merge: bool,
    /// For a merge, the sequence number of its point with a nonce of its own.
    pub id: PointId,
}

impl WriterId {
    /// Returns the key without the part's number: of a layer, or of the snapshot of `database`.
    pub(crate) fn format_stem(self, shard: ShardId, database: Option<DatabaseId>) -> String {
        match database {
            None => format!("layers/{shard}/{}", self.format_name()),
            Some(database) => format!("snapshots/{shard}/{}.{database}", self.format_name()),
        }
    }

    pub(crate) fn format_name(self) -> String {
        format!("{}.{}", self.id, if self.is_merge { "merge" } else { "point" })
    }

    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.split('.');
        let id = fields.next()?.parse().ok()?;
        let kind = fields.next().filter(|kind| ["merge", "point"].contains(kind))?;
        Some(Self { is_merge: kind == "merge", id })
    }
}

/// A range of a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub part: u32,
    pub offset: u32,
    pub length: u32,
    /// XXH3-64.
    pub checksum: u64,
}

/// An element of a shard's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerReference {
    /// The last point whose changes the layer has.
    pub point: PointId,
    pub tier: Tier,
    pub(crate) writer: WriterId,
    pub(crate) index: Extent,
}

/// A database at one position of its log, without its pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub position: Position,
    pub name: Option<DatabaseName>,
    pub exists: bool,
    pub file_size: u64,
    pub commit_sequence: u64,
    pub timeline: Option<u64>,
    /// The result of [`compute_digest`].
    pub digest: u64,
}

impl Version {
    pub fn new(state: &LogState, digest: u64) -> Self {
        Self {
            position: state.head.position,
            name: state.name.clone(),
            exists: state.exists,
            file_size: state.file_size,
            commit_sequence: state.commit_sequence,
            timeline: state.get_timeline().map(|timeline| timeline.0),
            digest,
        }
    }
}

/// The patches from the position `since` to `version`. From the empty log they give every page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    pub(crate) since: Position,
    pub version: Version,
    /// Present if the blocks are in this writer's snapshot of the database, and not in the layer.
    pub(crate) snapshot: Option<WriterId>,
    /// Compressed patch lists, each with the index of the window that has all its pages, in ascending order.
    pub(crate) blocks: Vec<(u32, Extent)>,
}

impl Delta {
    /// Returns the key of its blocks without the part's number, as an entry in the layer of `writer`.
    pub(crate) fn format_stem(
        &self,
        shard: ShardId,
        writer: WriterId,
        database: DatabaseId,
    ) -> String {
        match self.snapshot {
            Some(snapshot) => snapshot.format_stem(shard, Some(database)),
            None => writer.format_stem(shard, None),
        }
    }
}

/// One database in a layer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub database: DatabaseId,
    pub head: Head,
    /// It ends at a position that is known to be durable. Later layers build on it.
    pub durable: Delta,
    /// From there to `head`, unless that adds no complete record. A later open may discard these
    /// records, so nothing builds on them.
    pub undeclared: Option<Delta>,
}

impl Entry {
    pub fn get_version(&self) -> &Version {
        &self.undeclared.as_ref().unwrap_or(&self.durable).version
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Index {
    /// In the order of their identifiers.
    pub entries: Vec<Entry>,
}
