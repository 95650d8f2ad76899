//! Short entries for consecutive batches of one log, which nearly every entry is.
//!
//! A *definition* is a whole batch that also gives its log a *slot* number. An *extension* names
//! that slot, and omits what follows from the slot's previous entry:
//!
//! ```text
//! extension = varint(FIRST_SLOT_TAG + slot)  durable_lag  varint(commit_count << 1 | is_resized)
//!             file_size?  hash_check:u32le  patches:bytes
//! ```
//!
//! Invariants:
//! 1. A *slot table* begins wherever a replay can start, and no extension refers to an earlier one.
//! 2. A log's first batch after its capture is a definition. Damage to a frame thus costs only
//!    the logs that have an uncaptured entry in it.
//! 3. An extension counts only if the rebuilt record has its `hash_check`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use foldhash::HashMap;
use pagegate_protocol::codec::{self, DecodeError};
use pagegate_protocol::{DatabaseId, Head, Record, RecordKind};
use pagegate_replication::replica::{Change, LogChange, WalReference};

use super::entry::encode_definition;

/// Every other entry begins with a lower variant index.
pub(super) const FIRST_SLOT_TAG: u64 = 32;
/// An extension states fewer commits than this.
const MAX_COMMIT_COUNT: u64 = u64::MAX >> 1;

/// Numbers the logs of the current slot table. The partitions of a node share it through clones.
#[derive(Clone, Debug, Default)]
pub(crate) struct SlotTable {
    /// The last number of any table. A [`WalReference`] starts with 0, which is never assigned.
    last_number: Arc<AtomicU64>,
    /// `last_number` when the table began.
    start_number: u64,
}

impl SlotTable {
    /// Begins a table. Each clone needs [`Self::follow_table`] before it encodes another batch.
    pub fn begin_table(&mut self) {
        self.start_number = self.last_number.load(Relaxed);
    }

    pub fn follow_table(&mut self, other: &Self) {
        if !Arc::ptr_eq(&self.last_number, &other.last_number) {
            self.last_number = other.last_number.clone();
        }
        self.start_number = other.start_number;
    }

    /// Appends to `frame` the entry of `record`, a `RecordKind::Batch` of the same generation as its
    /// predecessor, and updates the `reference` of its log.
    pub fn encode_batch(
        &self,
        (database, reference): (DatabaseId, &mut WalReference),
        record: &Record,
        durable_index: u64,
        frame: &mut Vec<u8>,
    ) {
        let has_slot = reference.number > self.start_number;
        let number = match has_slot {
            true => reference.number,
            false => self.last_number.fetch_add(1, Relaxed) + 1,
        };
        let slot = number - self.start_number - 1;
        let commit_count = record.commit_sequence.wrapping_sub(reference.commit_sequence);
        if has_slot && reference.head == record.previous && commit_count < MAX_COMMIT_COUNT {
            let is_resized = record.file_size != reference.file_size;
            let durable_lag = record.previous.index.wrapping_sub(durable_index);
            codec::encode_varint(FIRST_SLOT_TAG + slot, frame);
            codec::encode_varint(durable_lag, frame);
            codec::encode_varint(commit_count << 1 | u64::from(is_resized), frame);
            if is_resized {
                codec::encode_varint(record.file_size, frame);
            }
            frame.extend_from_slice(&(record.hash as u32).to_le_bytes());
            codec::encode_varint(record.patches.len() as u64, frame);
            frame.extend_from_slice(&record.patches);
        } else {
            encode_definition(slot, database, record, durable_index, frame);
        }
        let Record { commit_sequence, file_size, .. } = *record;
        *reference =
            WalReference { number, head: record.get_position(), commit_sequence, file_size };
    }
}

/// An extension, before its slot is looked up.
pub(super) struct Extension {
    slot: u64,
    durable_lag: u64,
    commit_count: u64,
    file_size: Option<u64>,
    hash_check: u32,
    patches: Bytes,
}

impl Extension {
    /// Decodes the extension at the front of `input`, and advances `input` past it.
    pub fn decode_next(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let (tag, durable_lag, flagged_count): (u64, u64, u64) = codec::decode_next(input)?;
        let file_size = (flagged_count & 1 == 1).then(|| codec::decode_next(input)).transpose()?;
        let (hash_check, patches) = codec::decode_next(input)?;
        Ok(Self {
            slot: tag - FIRST_SLOT_TAG,
            durable_lag,
            commit_count: flagged_count >> 1,
            file_size,
            hash_check: u32::from_le_bytes(hash_check),
            patches,
        })
    }
}

/// The last batch of a slot.
struct SlotState {
    database: DatabaseId,
    head: Head,
    commit_sequence: u64,
    file_size: u64,
}

/// The slots that a replay has seen. A later table replaces each slot before it uses it.
#[derive(Default)]
pub(super) struct ReplayedSlots(HashMap<u64, SlotState>);

impl ReplayedSlots {
    pub fn define_slot(&mut self, slot: u64, database: DatabaseId, record: &Record) {
        let Record { commit_sequence, file_size, .. } = *record;
        self.0.insert(
            slot,
            SlotState { database, head: record.get_head(), commit_sequence, file_size },
        );
    }

    /// Returns `None` if the previous entry of the extension's slot is lost.
    pub fn resolve_extension(&mut self, extension: Extension) -> Option<Change> {
        let Extension { slot, durable_lag, commit_count, file_size, hash_check, patches } =
            extension;
        let SlotState { database, head, commit_sequence, file_size: old_size } =
            self.0.remove(&slot)?;
        let record = Record::seal(
            head.generation,
            head.position,
            RecordKind::Batch,
            commit_sequence.wrapping_add(commit_count),
            file_size.unwrap_or(old_size),
            patches,
        );
        (record.hash as u32 == hash_check).then(|| {
            self.define_slot(slot, database, &record);
            let durable_index = head.position.index.wrapping_sub(durable_lag);
            Change::Log(database, LogChange::Append { record, durable_index })
        })
    }
}
