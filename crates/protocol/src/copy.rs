//! Copies of logs, many in one request.
//!
//! The source keeps no state. A request says what the receiver has of each log and how many bytes it
//! takes, and each piece of the reply says where it belongs. So a late or repeated piece is harmless,
//! and any member can continue a copy.
//!
//! A snapshot is read in *passes* over its pages. The slices of one pass can be of different durable
//! states, if the source has folded its log or another has taken over. The next pass then fetches the
//! pages that have changed since the first of those states, until a whole pass is of one state.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    DatabaseId, LogState, MAX_FILE_SIZE, Position, Rank, Record, Snapshot, Transfer, patch,
};

/// The most logs in one `Request::Copy`. The source plans them while it takes no commit.
pub const MAX_COPIED_LOG_COUNT: usize = 256;
/// The most bytes that a source reads for one `Request::Copy`.
pub const MAX_COPY_BYTES: usize = 4 << 20;

/// What a piece counts beside its patches and records.
const PIECE_OVERHEAD_BYTES: usize = 128;

/// What the receiver has of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyRequest {
    pub database: DatabaseId,
    /// A source whose log has no higher rank sends nothing.
    pub rank: Rank,
    /// The end of the receiver's records, or with `first_page` the state of its last slice.
    pub position: Position,
    /// A durable index at which the receiver has all pages. 0 asks for a full copy.
    pub since_index: u64,
    /// Asks for a snapshot from this page on, at `position` or at a later durable state.
    pub first_page: Option<u32>,
}

impl CopyRequest {
    /// Returns the request of a receiver that has nothing of `database`.
    pub fn new_full(database: DatabaseId) -> Self {
        let (rank, position) = Default::default();
        Self { database, rank, position, since_index: 0, first_page: None }
    }
}

/// The changes to a range of pages, from `since_index` up to the durable `state`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotSlice {
    pub since_index: u64,
    pub state: LogState,
    pub first_page: u32,
    /// The end of the range, unless this slice ends its pass.
    pub next_page: Option<u32>,
    pub patch_lists: Vec<Bytes>,
}

/// A part of the copy of one log. One without a slice and records is a refusal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyPiece {
    pub database: DatabaseId,
    pub slice: Option<Box<SnapshotSlice>>,
    /// Consecutive records, which follow `slice` if there is one.
    pub records: Vec<Record>,
    /// The index up to which the receiver may declare the copy durable.
    pub durable_index: u64,
    /// Whether the source has nothing beyond this piece.
    pub is_last: bool,
}

/// Returns the approximate memory of `record`, and an upper bound of its encoding.
pub fn count_record_bytes(record: &Record) -> usize {
    size_of::<Record>() + record.patches.len()
}

impl CopyPiece {
    pub fn new_refusal(database: DatabaseId) -> Self {
        Self { database, slice: None, records: Vec::new(), durable_index: 0, is_last: true }
    }

    pub fn is_refusal(&self) -> bool {
        self.slice.is_none() && self.records.is_empty()
    }

    /// Returns what the piece counts towards the `max_bytes` of its request.
    pub fn count_bytes(&self) -> usize {
        let lists = self.slice.iter().flat_map(|slice| &slice.patch_lists);
        PIECE_OVERHEAD_BYTES
            + lists.map(Bytes::len).sum::<usize>()
            + self.records.iter().map(count_record_bytes).sum::<usize>()
    }

    fn is_valid(&self) -> bool {
        let is_slice_valid = self.slice.as_ref().is_none_or(|slice| {
            let position = slice.state.head.position;
            slice.state.file_size <= MAX_FILE_SIZE
                && slice.since_index < position.index
                && position.index < u64::MAX / 2
                && slice.next_page.is_none_or(|next_page| next_page > slice.first_page)
                && slice.patch_lists.iter().all(|list| patch::is_valid(list))
                && self.records.first().is_none_or(|first| first.previous == position)
        });
        is_slice_valid
            && !self.is_refusal()
            && self.records.iter().all(Record::is_valid)
            && self.records.windows(2).all(|pair| pair[1].previous == pair[0].get_position())
    }
}

/// A pass over the pages that has not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Pass {
    /// The index of its first slice's state, which is the earliest of them.
    start_index: u64,
    next_page: u32,
}

/// Joins the pieces of one log's copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CopyAssembler {
    /// Its snapshot has the state of the last slice.
    transfer: Transfer,
    /// Each page of the snapshot is of this index or of a later one.
    complete_index: u64,
    pass: Option<Pass>,
    /// The size of the pieces so far.
    byte_count: usize,
}

impl CopyAssembler {
    /// Adds `piece`, if it is well formed and begins or continues the copy. Returns whether it did.
    pub fn add_piece(&mut self, piece: CopyPiece) -> bool {
        let (is_valid, byte_count) = (piece.is_valid(), piece.count_bytes());
        let CopyPiece { slice, mut records, durable_index, .. } = piece;
        let is_accepted = is_valid
            && match slice {
                Some(slice) => self.add_slice(*slice),
                None => self.prepare_records(records[0].previous),
            };
        if is_accepted {
            self.byte_count += byte_count;
        }
        if is_accepted && self.has_all_pages() {
            self.transfer.records.append(&mut records);
            self.transfer.durable_index = durable_index;
        }
        is_accepted
    }

    fn add_slice(&mut self, slice: SnapshotSlice) -> bool {
        let SnapshotSlice { since_index, state, first_page, next_page, mut patch_lists } = slice;
        let index = state.head.position.index;
        let is_next = first_page == self.pass.map_or(0, |pass| pass.next_page)
            && self.transfer.snapshot.as_ref().is_none_or(|snapshot| {
                since_index == self.complete_index && index >= snapshot.state.head.position.index
            });
        if !is_next {
            return false;
        }
        let new_snapshot = || Snapshot { since_index, ..Snapshot::default() };
        let snapshot = self.transfer.snapshot.get_or_insert_with(new_snapshot);
        snapshot.state = state;
        snapshot.patch_lists.append(&mut patch_lists);
        self.transfer.records.clear();
        let start_index = self.pass.map_or(index, |pass| pass.start_index);
        self.pass = next_page.map(|next_page| Pass { start_index, next_page });
        self.complete_index = if self.pass.is_some() { since_index } else { start_index };
        true
    }

    /// Returns whether records on `previous` can follow, and removes those that they replace.
    fn prepare_records(&mut self, previous: Position) -> bool {
        if self.get_end() == Some(previous) {
            return self.has_all_pages();
        }
        let is_first = self.get_state().is_none_or(|state| state.head.position == previous);
        if is_first {
            self.transfer.records.clear();
        }
        is_first
    }

    /// Returns the state of the last slice.
    pub fn get_state(&self) -> Option<&LogState> {
        self.transfer.snapshot.as_ref().map(|snapshot| &snapshot.state)
    }

    fn get_end(&self) -> Option<Position> {
        let last = self.transfer.records.last().map(Record::get_position);
        last.or(self.get_state().map(|state| state.head.position))
    }

    /// Returns whether the snapshot, if there is one, is complete and of one state.
    pub fn has_all_pages(&self) -> bool {
        self.get_state().is_none_or(|state| state.head.position.index == self.complete_index)
    }

    /// Returns whether the copy needs nothing of the receiver's own log.
    pub fn is_full_copy(&self) -> bool {
        match &self.transfer.snapshot {
            Some(snapshot) => snapshot.since_index == 0,
            None => self.transfer.records.first().is_some_and(|first| first.previous.index == 0),
        }
    }

    /// Returns the size of the pieces so far.
    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    /// Returns the size of the snapshot's patches that have not been taken.
    pub fn count_patch_bytes(&self) -> usize {
        self.transfer.snapshot.iter().flat_map(|it| &it.patch_lists).map(Bytes::len).sum()
    }

    /// Removes the snapshot's patches so far, for a receiver that stores them itself.
    pub fn take_patch_lists(&mut self) -> Vec<Bytes> {
        let snapshot = self.transfer.snapshot.as_mut();
        snapshot.map(|snapshot| std::mem::take(&mut snapshot.patch_lists)).unwrap_or_default()
    }

    /// Changes `request`, which is the one that began the copy, to ask for what remains.
    pub fn continue_request(&self, request: &mut CopyRequest) {
        request.position = self.get_end().unwrap_or(request.position);
        if self.transfer.snapshot.is_some() {
            request.since_index = self.complete_index;
            let next_page = self.pass.map_or(0, |pass| pass.next_page);
            request.first_page = (!self.has_all_pages()).then_some(next_page);
        }
    }

    /// Returns the copy so far. It is a prefix of the source's log if [`Self::has_all_pages`]. A page
    /// can have several patches, which apply in their order.
    pub fn get_transfer(&self) -> &Transfer {
        &self.transfer
    }
}
