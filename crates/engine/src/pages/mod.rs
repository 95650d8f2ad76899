//! The page store's files: their formats, and the code that reads and writes them.
//!
//! The pages of a database are a stack of *layers*. A layer has one merged patch for each page that
//! changed during some period, so writing it reads nothing. Layers of many databases share an
//! immutable *segment* file, in the order of their identifiers. A job that merges the layers of
//! consecutive databases therefore reads each segment in one operation.
//!
//! ```text
//! root -> catalog part -> entry -> layer index -> block of patches
//!                               -> tail (records that are not folded)
//! ```
//!
//! Each arrow carries the checksum of its target, so a misdirected, lost or stale write fails a
//! check just as a flipped bit does.

mod changes;
mod copy;
mod entry;
mod extent;
mod fold;
mod layer;
mod merge;
mod output;
mod read;
mod source;
mod stack;
mod stage;
mod tail;
#[cfg(test)]
mod tests;

pub(crate) use self::copy::{ReadResult, read_copies};
pub(crate) use self::entry::{BASE_LEVEL, Entry, Layer, MAX_COUNTER, TailExtent};
pub(crate) use self::extent::{Extent, FileId, FileKind, compute_extent_checksum};
pub(crate) use self::fold::{Fold, FoldResult, run_folds};
pub(crate) use self::layer::LayerWriter;
pub(crate) use self::merge::{Merge, MergeGroup, MergeResult, run_merges};
pub(crate) use self::output::{Output, WrittenFile};
pub(crate) use self::read::{ALL_PAGES, IndexCache, StoredView, verify_layers, verify_views};
pub(crate) use self::source::Source;
pub(crate) use self::stack::PageError;
pub(crate) use self::stage::StagedLayers;
pub(crate) use self::tail::read_tail;
