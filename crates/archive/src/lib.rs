//! The archive in object storage: its format, writer, reader, merges and retention.
//!
//! ```text
//! manifest of a point -> for each shard a chain of layers -> index -> blocks of patches
//! ```
//!
//! Invariants:
//! 1. An object is written once, under a key with a random part, and after all that it refers to.
//!    So no conditional write is needed, and two writers cannot damage each other's points.
//! 2. Each reference has the checksum of its target. A reader also checks each page against the
//!    checksum that its host wrote, and the list of those checksums against the replica's.
//! 3. All chains that end with a layer of the same point give the same databases.
//!
//! `docs/internals/formats.md` describes the objects.
#![forbid(unsafe_code)]

mod bucket;
mod chain;
mod damage;
mod error;
mod layer;
mod listing;
mod location;
mod manifest;
mod merge;
mod point;
mod reader;
mod retention;
mod scrub;
mod writer;

pub use bucket::{Archive, UNSHARED_ARCHIVE};
pub use chain::Chain;
pub use damage::{Damage, DamageMarkers};
pub use error::ArchiveError;
pub use layer::{Delta, Entry, LayerReference, Version, WriterId, compute_digest};
pub use listing::{DatabaseState, ListedPoint};
pub use location::ArchiveUrl;
pub use manifest::{Coverage, Manifest, ShardManifest, StoredManifest};
pub use point::{PointId, PointSelector, PointSummary, Tier};
pub use reader::{ArchivedDatabase, Point, Requirement};
pub use retention::{Retention, ShardReferences, select_merge};
pub use scrub::{ScrubPlan, ScrubbedLayer};
pub use writer::{DeltaWriter, LayerWriter};
