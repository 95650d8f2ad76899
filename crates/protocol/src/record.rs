//! Log records.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{DatabaseName, Generation, MAX_FILE_SIZE, WakeTime, patch};

/// The longest patch list of a record. With the records before it in a transfer, it fits a frame.
const MAX_PATCH_BYTES: usize = 4 << 20;

/// A point in a log. `hash` is chained over every record up to `index`; the empty log is all zeros.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    pub index: u64,
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
}

/// The generation of a log's last record, and its length.
pub type Rank = (Generation, u64);

/// The last record of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    pub generation: Generation,
    pub position: Position,
}

impl Head {
    /// Returns the key by which logs are compared. Of any two replicas' logs, the one with the
    /// higher rank contains every durable commit.
    pub fn get_rank(&self) -> Rank {
        (self.generation, self.position.index)
    }
}

/// What a record does to the database.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RecordKind {
    /// Completes one or more commits, together with the `Chunk` records directly before it.
    Batch,
    /// A part of a large batch. It has no effect until a `Batch` follows; a `Start` cancels it.
    Chunk,
    /// Begins a generation. With `exists` false it deletes the database or precedes an import.
    Start { name: DatabaseName, exists: bool, format: StartFormat },
    /// Ends a generation cleanly: it has issued no ticket above this record's `commit_sequence`.
    Close,
    /// A `Batch` that also sets or clears the database's wake time.
    WakeBatch(Option<WakeTime>),
}

/// What a start record states beyond its name. A log applies each record by the rules of the format
/// that wrote it, so replicas agree on its state wherever their checkpoints were at the upgrade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum StartFormat {
    Version1,
    Version2 {
        /// False if the generation ends with this record, as that of a delete or a failed open does.
        issues_tickets: bool,
        /// The number of losses that an operator has accepted for the shard.
        loss_marker: u32,
    },
    /// As `Version2` with tickets. The generation's first batch has every page of another file: it
    /// starts a timeline, and clears the history of outcomes.
    Replacement {
        loss_marker: u32,
        /// The [restore](crate::restore) that locks the log until that batch, or 0.
        restore_number: u32,
    },
}

impl RecordKind {
    /// Returns the start of a generation that issues tickets, in a shard without an accepted loss.
    pub fn new_start(name: DatabaseName, exists: bool) -> Self {
        let format = StartFormat::Version2 { issues_tickets: true, loss_marker: 0 };
        Self::Start { name, exists, format }
    }

    /// Returns whether the record completes commits.
    pub fn is_batch(&self) -> bool {
        matches!(self, Self::Batch | Self::WakeBatch(_))
    }

    /// Returns whether the record begins or ends a generation, and so changes no page.
    pub fn is_boundary(&self) -> bool {
        matches!(self, Self::Start { .. } | Self::Close)
    }
}

/// An immutable entry of a database's log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub generation: Generation,
    /// The head on which this record applies.
    pub previous: Position,
    pub kind: RecordKind,
    /// The number of commits in the log, this record included.
    pub commit_sequence: u64,
    pub file_size: u64,
    /// A patch list; see [`patch`].
    pub patches: Bytes,
    /// The chained hash, which is also the record's checksum.
    pub hash: u64,
    /// Whether the connection's decoder has found the record valid, outside the node's lock.
    pub(crate) is_verified: bool,
}

impl Record {
    /// Builds a record and computes its hash.
    pub fn seal(
        generation: Generation,
        previous: Position,
        kind: RecordKind,
        commit_sequence: u64,
        file_size: u64,
        patches: Bytes,
    ) -> Self {
        let header = Self::from_fields(generation, previous, kind, commit_sequence, file_size, 0);
        let mut record = Self { patches, ..header };
        record.hash = record.compute_hash();
        record
    }

    /// Builds a record without patches, whose `hash` was computed earlier.
    #[inline]
    pub fn from_fields(
        generation: Generation,
        previous: Position,
        kind: RecordKind,
        commit_sequence: u64,
        file_size: u64,
        hash: u64,
    ) -> Self {
        let patches = Bytes::new();
        Self {
            generation,
            previous,
            kind,
            commit_sequence,
            file_size,
            patches,
            hash,
            is_verified: false,
        }
    }

    fn compute_hash(&self) -> u64 {
        let (kind, name) = match &self.kind {
            RecordKind::Batch => (0, 0),
            RecordKind::Chunk => (1, 0),
            RecordKind::Start { name, exists, format } => {
                let (kind, seed) = match *format {
                    StartFormat::Version1 => (2, 0),
                    StartFormat::Version2 { issues_tickets, loss_marker } => {
                        (4 + 2 * u64::from(issues_tickets), loss_marker.into())
                    }
                    StartFormat::Replacement { loss_marker, restore_number } => {
                        (10, u64::from(restore_number) << 32 | u64::from(loss_marker))
                    }
                };
                (kind + u64::from(*exists), xxh3_64_with_seed(name.as_str().as_bytes(), seed))
            }
            RecordKind::Close => (8, 0),
            RecordKind::WakeBatch(time) => (9, time.map_or(0, WakeTime::to_unix_ms)),
        };
        let Generation { epoch, counter, nonce } = self.generation;
        let index = self.previous.index;
        let fields =
            [epoch, counter, nonce, index, kind, name, self.commit_sequence, self.file_size];
        let header = fields.map(u64::to_le_bytes);
        let header_hash = xxh3_64_with_seed(header.as_flattened(), self.previous.hash);
        xxh3_64_with_seed(&self.patches, header_hash)
    }

    /// Returns whether the hash matches and every field is within its limits.
    pub fn is_valid(&self) -> bool {
        self.is_verified || self.is_well_formed() && self.hash == self.compute_hash()
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.previous.index < u64::MAX / 2
            && self.file_size <= MAX_FILE_SIZE
            && self.patches.len() <= MAX_PATCH_BYTES
            && patch::is_valid(&self.patches)
    }

    pub fn get_position(&self) -> Position {
        Position { index: self.previous.index.wrapping_add(1), hash: self.hash }
    }

    pub fn get_head(&self) -> Head {
        Head { generation: self.generation, position: self.get_position() }
    }

    /// Returns the patch lists of `records` that take effect, each with its record's index: those
    /// of batches, and of the chunks that a batch completes.
    pub fn collect_patches(records: impl IntoIterator<Item = Self>) -> Vec<(u64, Bytes)> {
        let records = records.into_iter();
        let mut lists = Vec::with_capacity(records.size_hint().0);
        let mut complete_count = 0;
        for record in records {
            if record.kind.is_boundary() {
                lists.truncate(complete_count);
                continue;
            }
            lists.push((record.get_position().index, record.patches));
            if record.kind.is_batch() {
                complete_count = lists.len();
            }
        }
        lists.truncate(complete_count);
        lists
    }
}
