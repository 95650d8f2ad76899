//! The contents of a database: the rows that a write changes, and a model that predicts them
//! without SQLite.
//!
//! Every write stores its identifier in table `head`, and its changes are a function of that
//! identifier. The contents are therefore a function of the chain of writes that ends at the head.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Identifies a write, and the state of a database after it.
pub type WriteId = u64;

/// The state of a database without any write.
pub const EMPTY_STATE: WriteId = 0;

pub const TABLE_COUNT: usize = 4;

/// The name and the number of keys of each table.
pub(super) const TABLES: [(&str, usize); TABLE_COUNT] =
    [("small", 512), ("medium", 128), ("large", 4), ("document", DOCUMENT_COUNT)];

const DOCUMENT_TABLE_INDEX: usize = 3;
const DOCUMENT_COUNT: usize = 32;

/// How much a write changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteSize {
    /// Only the head, in one statement without a transaction around it.
    HeadOnly,
    /// A few rows in three tables and an index.
    Small,
    /// Also one row that needs several chunks.
    Chunked,
    /// Also one row above the per-database backlog of a constrained host.
    AboveDatabaseLimit,
    /// Also rows that together exceed the whole backlog of a constrained host.
    AboveHostLimit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub id: WriteId,
    pub size: WriteSize,
}

pub(super) struct RowChange {
    pub table_index: usize,
    pub key: usize,
    /// `None` deletes the row.
    pub value: Option<Vec<u8>>,
}

/// An edit inside a row of table `document`. It shifts the rest of the row, and usually its
/// neighbours in the page. An absent row is created with the bytes of `insertion`.
pub(super) struct Splice {
    pub key: usize,
    /// The length of the unchanged prefix, modulo the row's length.
    pub offset: usize,
    pub insertion: Vec<u8>,
    /// The old bytes that are omitted after the prefix. A negative count repeats bytes instead.
    pub skipped_count: isize,
    /// The result is truncated to this length.
    pub max_length: usize,
}

impl Splice {
    fn generate(random: &mut impl Rng) -> Self {
        let key = random.random_range(0..DOCUMENT_COUNT);
        let mut insertion = vec![0; random.random_range(1..=64)];
        random.fill_bytes(&mut insertion);
        // Runs and repetitions give a patch encoder several plausible sources for a copy.
        let mask = [0xff, 0xff, 0x01, 0x00][key % 4];
        insertion.iter_mut().for_each(|byte| *byte &= mask);
        let reach = if random.random_bool(0.1) { 1500_i32 } else { 40 };
        Self {
            key,
            offset: random.random_range(0..1 << 20),
            insertion,
            skipped_count: random.random_range(-reach..=reach) as isize,
            // From many rows in a page to a row with two overflow pages.
            max_length: if random.random_bool(0.01) { 50 } else { 100 << (key / 4) },
        }
    }

    fn apply_to(&self, value: &[u8]) -> Vec<u8> {
        if value.is_empty() {
            return self.insertion.clone();
        }
        let offset = self.offset % value.len();
        let suffix = &value[offset.saturating_add_signed(self.skipped_count).min(value.len())..];
        let mut result = [&value[..offset], &self.insertion, suffix].concat();
        result.truncate(self.max_length);
        result
    }
}

impl Write {
    /// The identifier is exact as a JavaScript number.
    pub fn generate(size: WriteSize) -> Self {
        Self { id: rand::random_range(1..1 << 53), size }
    }

    pub(super) fn list_changes(self) -> Vec<RowChange> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.id);
        let mut changes = Vec::new();
        if self.size == WriteSize::HeadOnly {
            return changes;
        }
        let mut add_change = |table_index: usize, key, lengths: Option<RangeInclusive<usize>>| {
            let key = Option::unwrap_or(key, random.random_range(0..TABLES[table_index].1));
            let value = lengths.map(|lengths| {
                let mut value = vec![0; random.random_range(lengths)];
                random.fill_bytes(&mut value);
                value
            });
            changes.push(RowChange { table_index, key, value });
        };
        add_change(0, None, None);
        (0..=self.id % 3).for_each(|_| add_change(0, None, Some(8..=120)));
        add_change(1, None, (!self.id.is_multiple_of(5)).then_some(100..=5000));
        if self.id.is_multiple_of(67) {
            add_change(2, None, None);
        }
        match self.size {
            WriteSize::HeadOnly | WriteSize::Small => {}
            WriteSize::Chunked => add_change(2, None, Some(100_000..=500_000)),
            WriteSize::AboveDatabaseLimit => add_change(2, None, Some(1_100_000..=1_300_000)),
            WriteSize::AboveHostLimit => (0..TABLES[2].1)
                .for_each(|key| add_change(2, Some(key), Some(1_100_000..=1_200_000))),
        }
        changes
    }

    pub(super) fn list_splices(self) -> Vec<Splice> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(!self.id);
        let count = if self.size == WriteSize::HeadOnly { 0 } else { random.random_range(1..=4) };
        (0..count).map(|_| Splice::generate(&mut random)).collect()
    }
}

/// Which calls of a burst were applied, as they recorded it in the database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BurstMark {
    /// Identifies the burst.
    pub first_write_id: WriteId,
    /// Bit `i` is set by call `i`.
    pub applied_mask: u64,
}

/// What a call found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub state: WriteId,
    /// The sum of the row hashes of each table that was read.
    pub digests: [Option<u64>; TABLE_COUNT],
    /// The first complaint of `integrity_check`, which runs when every table is read.
    pub integrity_error: Option<String>,
    /// The connection's `recursive_triggers` at the end of the call, if the call tested it.
    pub is_setting_on: Option<bool>,
    /// How often the call's body began, if the binding promises to run it once.
    pub run_count: Option<u32>,
    /// The last burst that applied a call, if this call is a read.
    pub last_burst: Option<BurstMark>,
}

/// Returns the CRC-32 of zlib, which Node.js and Python have built in.
pub(super) fn compute_checksum(value: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32IsoHdlc, value)
}

pub(super) fn compute_row_hash(key: u64, checksum: u64) -> u64 {
    xxh3_64_with_seed(&checksum.to_le_bytes(), key)
}

#[derive(Clone)]
pub struct Model {
    /// The hash of every row, or 0 for an absent one.
    hashes: [Vec<u64>; TABLE_COUNT],
    /// An absent row is empty.
    documents: [Arc<[u8]>; DOCUMENT_COUNT],
}

impl Default for Model {
    fn default() -> Self {
        let hashes = TABLES.map(|(_, key_count)| vec![0; key_count]);
        Self { hashes, documents: Default::default() }
    }
}

impl Model {
    pub fn apply_write(&mut self, write: Write) {
        let hash_row = |key, value: &[u8]| compute_row_hash(key as u64, compute_checksum(value));
        for RowChange { table_index, key, value } in write.list_changes() {
            self.hashes[table_index][key] = value.map_or(0, |value| hash_row(key, &value));
        }
        for splice in write.list_splices() {
            let document = &mut self.documents[splice.key];
            *document = splice.apply_to(document).into();
            self.hashes[DOCUMENT_TABLE_INDEX][splice.key] = hash_row(splice.key, document);
        }
    }

    pub fn compute_digests(&self) -> [u64; TABLE_COUNT] {
        self.hashes.each_ref().map(|hashes| hashes.iter().copied().fold(0, u64::wrapping_add))
    }
}
