//! What the catalog stores for one database.
//!
//! Invariants:
//! 1. The layers, applied from the first, give the pages at `base`. The tail's records follow it.
//! 2. Levels never rise from one layer to the next. The first layer, and no other, has
//!    [`BASE_LEVEL`].
//! 3. A database without pages has no layer.

use std::ops::Range;

use pagegate_protocol::{Generation, LogState, MAX_FILE_SIZE, Position, Record, count_pages};
use pagegate_replication::replica::{BasePages, Log, PageCondition};
use serde::{Deserialize, Serialize};

use super::{Extent, FileKind};

/// No node counts this far, so a larger LSN or number is damage, and a smaller one cannot overflow.
pub(crate) const MAX_COUNTER: u64 = u64::MAX / 2;
/// The level of a database's first layer, which holds every page whole.
pub(crate) const BASE_LEVEL: u8 = u8::MAX;

/// A reference to a layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layer {
    pub extent: Extent,
    /// The index occupies the end of the extent.
    pub index_length: u32,
    /// A checkpoint writes level 0, and a merge of one level writes the next.
    pub level: u8,
    /// No change in the layer is from a later log index.
    pub last_change: u64,
    /// The highest page in the layer.
    pub last_page_index: u32,
}

/// A reference to consecutive records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TailExtent {
    pub extent: Extent,
    pub first_index: u64,
    pub last: Position,
}

/// The stored form of [`PageCondition`].
#[derive(Serialize, Deserialize)]
#[serde(remote = "PageCondition")]
enum StoredCondition {
    Intact,
    Damaged,
    Mismatched,
}

/// One log as a checkpoint captured it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The entry includes every change below this LSN.
    pub end_lsn: u64,
    pub promised: Generation,
    pub base: LogState,
    pub durable_index: u64,
    #[serde(with = "StoredCondition")]
    pub condition: PageCondition,
    pub is_unconfirmed: bool,
    /// Oldest first.
    pub layers: Vec<Layer>,
    pub tail: Vec<TailExtent>,
    /// The `BasePages::copy_number` to which the layers belong. It is 0 at each start.
    #[serde(skip)]
    pub copy_number: u64,
}

impl Entry {
    /// Returns whether the log has neither a record nor a promise.
    pub fn is_empty(&self) -> bool {
        (self.promised, self.base.head) == Default::default() && self.tail.is_empty()
    }

    /// Returns the log, given the `records` of its tail.
    pub fn restore_log(&self, records: Vec<Record>) -> Log {
        let (condition, is_unconfirmed) = (self.condition, self.is_unconfirmed);
        let pages = BasePages { condition, is_unconfirmed, ..BasePages::default() };
        Log::restore(self.promised, self.base.clone(), pages, records, self.durable_index)
    }

    pub fn iter_extents(&self) -> impl Iterator<Item = &Extent> + Clone {
        let layers = self.layers.iter().map(|layer| &layer.extent);
        layers.chain(self.tail.iter().map(|tail| &tail.extent))
    }

    pub fn count_layer_bytes(&self) -> u64 {
        self.layers.iter().map(|layer| layer.extent.length).sum()
    }

    /// Replaces the layers in `range` with `layer`, and restores invariants 2 and 3.
    pub fn replace_layers(&mut self, range: Range<usize>, layer: Option<Layer>) {
        self.layers.splice(range, layer);
        if self.base.file_size == 0 {
            self.layers.clear();
        }
        // A page that the first layer lacks is reported as missing when it is read.
        self.layers.iter_mut().take(1).for_each(|first| first.level = BASE_LEVEL);
    }

    /// Returns whether invariants 2 and 3 hold, and no sum of the numbers can overflow.
    pub fn is_well_formed(&self) -> bool {
        const MAX_EXTENT_END: u64 = 1 << 40;
        let is_in_range = |extent: &Extent| {
            matches!(extent.file.kind, FileKind::Segment | FileKind::Tail)
                && extent.file.number <= MAX_COUNTER
                && extent.offset.max(extent.length) < MAX_EXTENT_END
        };
        self.end_lsn.max(self.base.head.position.index) <= MAX_COUNTER
            && self.base.file_size <= MAX_FILE_SIZE
            && self.layers.iter().all(|layer| layer.last_page_index < count_pages(MAX_FILE_SIZE))
            && self.iter_extents().all(is_in_range)
            && self.layers.iter().all(|layer| u64::from(layer.index_length) <= layer.extent.length)
            && self.layers.is_sorted_by(|older, newer| older.level >= newer.level)
            && (0..).zip(&self.layers).all(|(at, layer)| (at == 0) == (layer.level == BASE_LEVEL))
            && (self.base.file_size > 0 || self.layers.is_empty())
    }
}
