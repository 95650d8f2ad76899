//! The read that names positions of a log instead of a generation, and so fences nobody.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{FetchedPage, LogState, PageSelection, Position};

/// A reply ends its patches at about this size, and lists the other changed pages as stale.
pub const MAX_CHANGE_BYTES: usize = 1 << 20;

/// Asks for what brings a copy of a database from one position to a later one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChangeRequest {
    /// The durable position of the copy. The empty log asks for no changes.
    pub since: Position,
    /// The head that an open has adopted. `None` asks for the latest one that is declared durable.
    /// Either way the reply ends at the last whole commit.
    pub adopted_head: Option<Position>,
    /// The pages to send whole.
    pub selection: PageSelection,
}

/// Each page that may have changed after `since` is either in `patch_lists` or stale.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Changes {
    pub since: Position,
    /// The state to which everything in this reply belongs. On a lagging replica it precedes `since`.
    pub state: LogState,
    /// Applied in order to the pages at `since`, they give those at `state`.
    pub patch_lists: Vec<Bytes>,
    pub stale_page_indexes: Vec<u32>,
    pub pages: Vec<FetchedPage>,
    /// For an open, the checksum of each page of the file, as `u32le`.
    pub checksums: Bytes,
}

impl Changes {
    pub fn iter_checksums(&self) -> impl ExactSizeIterator<Item = u32> {
        self.checksums.as_chunks().0.iter().map(|bytes| u32::from_le_bytes(*bytes))
    }
}
