//! The short form of `Request::Append`, which omits the database and most of the generation.
//!
//! The receiver has learned both from an earlier `Append` or `Sync` on the same connection. If it
//! has not, it answers with `Reply::Gap`, and the host resends the record in the full form.
//!
//! ```text
//! message = (0x7f batch | 0x7d chunk)  postcard(Header)  patches
//! ```

use std::collections::HashMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError, take_array, take_varint};
use crate::{DatabaseId, Generation, PAGE_SIZE, Position, Record, RecordKind, Request, cpu_cache};

/// These replace the variant index of a [`Request`].
const BATCH_TAG: u8 = 0x7f;
const CHUNK_TAG: u8 = 0x7d;
/// A connection remembers at least this many of its most recently used generations. The number doubles,
/// up to the maximum, whenever a forgotten generation has been used again.
const MIN_GENERATION_COUNT: usize = 16384;
const MAX_GENERATION_COUNT: usize = 1 << 20;
/// The short appends whose generations are looked up together, so that their cache misses overlap.
const PREFETCH_COUNT: usize = 64;

/// The integers of an appended batch that both the short `Append` and the WAL's short entry store.
/// The encoding is a part of the wire format and of the disk format.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BatchFields {
    /// `previous.index` minus the durable index.
    durable_lag: u64,
    commit_sequence: u64,
    /// Rotated so that a whole number of pages makes a short varint.
    rotated_file_size: u64,
}

impl BatchFields {
    #[inline]
    pub fn new(record: &Record, durable_index: u64) -> Self {
        Self {
            durable_lag: record.previous.index.wrapping_sub(durable_index),
            commit_sequence: record.commit_sequence,
            rotated_file_size: record.file_size.rotate_right(PAGE_SIZE.ilog2()),
        }
    }

    /// Rebuilds the batch as the successor of `previous`, and computes its hash.
    #[inline]
    pub fn seal_record(self, generation: Generation, previous: Position, patches: Bytes) -> Record {
        self.seal_record_of_kind(RecordKind::Batch, generation, previous, patches)
    }

    #[inline]
    fn seal_record_of_kind(
        self,
        kind: RecordKind,
        generation: Generation,
        previous: Position,
        patches: Bytes,
    ) -> Record {
        let file_size = self.rotated_file_size.rotate_left(PAGE_SIZE.ilog2());
        Record::seal(generation, previous, kind, self.commit_sequence, file_size, patches)
    }

    /// Returns the durable index that was declared with the batch that follows `previous`.
    #[inline]
    pub fn get_durable_index(self, previous: Position) -> u64 {
        previous.index.wrapping_sub(self.durable_lag)
    }
}

#[derive(Serialize)]
struct Header {
    #[serde(with = "postcard::fixint::le")]
    nonce: u64,
    config_epoch: u32,
    previous: Position,
    fields: BatchFields,
    /// The low bits of the hash. The receiver computes the rest, and its `Ack` returns all of it.
    #[serde(with = "postcard::fixint::le")]
    hash_check: u16,
    patch_length: u32,
}

impl Header {
    /// A node decodes each header twice, which is too often for the generic decoder.
    #[inline(always)]
    fn decode_next(input: &mut &[u8]) -> Option<Self> {
        Some(Self {
            nonce: u64::from_le_bytes(take_array(input)?),
            config_epoch: take_varint(input)?.try_into().ok()?,
            previous: Position {
                index: take_varint(input)?,
                hash: u64::from_le_bytes(take_array(input)?),
            },
            fields: BatchFields {
                durable_lag: take_varint(input)?,
                commit_sequence: take_varint(input)?,
                rotated_file_size: take_varint(input)?,
            },
            hash_check: u16::from_le_bytes(take_array(input)?),
            patch_length: take_varint(input)?.try_into().ok()?,
        })
    }
}

/// Appends the encoding of `request` to `output`, in the short form if it appends a batch or a chunk.
pub fn encode_compact(request: &Request, output: &mut Vec<u8>) {
    if let Some(patches) = encode_without_patches(request, output) {
        output.extend_from_slice(patches);
    }
}

/// As [`encode_compact`], but returns the patches that end a short form instead of copying them.
#[inline]
pub fn encode_without_patches<'a>(request: &'a Request, output: &mut Vec<u8>) -> Option<&'a Bytes> {
    let (tag, config_epoch, record, durable_index) = match request {
        Request::Append { config_epoch, record, durable_index, .. }
            if matches!(record.kind, RecordKind::Batch | RecordKind::Chunk) =>
        {
            let tag = if record.kind == RecordKind::Batch { BATCH_TAG } else { CHUNK_TAG };
            (tag, config_epoch, record, durable_index)
        }
        _ => {
            codec::encode_into(request, output);
            return None;
        }
    };
    let header = Header {
        nonce: record.generation.nonce,
        config_epoch: *config_epoch,
        previous: record.previous,
        fields: BatchFields::new(record, *durable_index),
        hash_check: record.hash as u16,
        patch_length: record.patches.len() as u32,
    };
    output.push(tag);
    codec::encode_into(&header, output);
    Some(&record.patches)
}

/// A message of a request frame.
#[derive(Debug, PartialEq, Eq)]
pub enum Decoded {
    Request(Request),
    /// A short `Append` of a generation that the connection does not know.
    UnknownGeneration {
        nonce: u64,
    },
}

type KnownGenerations = HashMap<u64, (DatabaseId, Generation), foldhash::fast::RandomState>;

/// Decodes the requests of one connection, and verifies their records.
#[derive(Debug, Default)]
pub struct RequestDecoder {
    recent: KnownGenerations,
    older: KnownGenerations,
    /// The generations at which `recent` replaces `older`, unless that is below the minimum.
    capacity: usize,
    has_missed: bool,
    /// The next short appends whose generations are in the CPU's cache.
    prefetched_count: usize,
}

/// With its patches.
type ShortAppend<'a> = (RecordKind, Header, &'a [u8]);

/// Decodes the message at the front of `input` and advances `input` past it, if it has the short form.
#[inline(always)]
fn decode_short_append<'a>(input: &mut &'a [u8]) -> Result<Option<ShortAppend<'a>>, DecodeError> {
    let Some((&tag @ (BATCH_TAG | CHUNK_TAG), remainder)) = input.split_first() else {
        return Ok(None);
    };
    *input = remainder;
    let kind = if tag == BATCH_TAG { RecordKind::Batch } else { RecordKind::Chunk };
    let header = Header::decode_next(input);
    let header = header.ok_or_else(|| DecodeError::new("a short append has an invalid header"))?;
    let patches = input.split_off(..header.patch_length as usize);
    let patches = patches.ok_or_else(|| DecodeError::new("a patch list exceeds its frame"))?;
    Ok(Some((kind, header, patches)))
}

impl RequestDecoder {
    /// Decodes the message at the front of `input`, which is a part of `frame`, and advances `input`
    /// past it. The patches of a short `Append` share the frame's memory.
    pub fn decode_next(
        &mut self,
        frame: &Bytes,
        input: &mut &[u8],
    ) -> Result<Decoded, DecodeError> {
        if self.prefetched_count == 0 {
            self.prefetch_generations(input);
        }
        let request = if let Some((kind, header, patches)) = decode_short_append(input)? {
            self.prefetched_count = self.prefetched_count.saturating_sub(1);
            let Some((database, generation)) = self.find_generation(header.nonce) else {
                self.has_missed |= !self.older.is_empty();
                return Ok(Decoded::UnknownGeneration { nonce: header.nonce });
            };
            let Header { config_epoch, previous, fields, .. } = header;
            let mut record =
                fields.seal_record_of_kind(kind, generation, previous, frame.slice_ref(patches));
            // If the check differs, the record is left with a wrong hash and is refused.
            let difference = record.hash as u16 ^ header.hash_check;
            record.hash ^= u64::from(difference);
            record.is_verified = difference == 0 && record.is_well_formed();
            let durable_index = fields.get_durable_index(previous);
            Request::Append { database, config_epoch, record, durable_index }
        } else {
            let mut request = codec::decode_next(input)?;
            if let Request::Append { database, record: Record { generation, .. }, .. }
            | Request::Sync { database, generation, .. } = request
            {
                self.add_generation(database, generation);
            }
            if let Request::Append { record, .. } = &mut request {
                record.is_verified = record.is_valid();
            }
            request
        };
        Ok(Decoded::Request(request))
    }

    fn prefetch_generations(&mut self, mut input: &[u8]) {
        let mut nonces = [0; PREFETCH_COUNT];
        for nonce in &mut nonces {
            let Ok(Some((_, header, _))) = decode_short_append(&mut input) else { break };
            *nonce = header.nonce;
            self.prefetched_count += 1;
        }
        let nonces = nonces[..self.prefetched_count].iter();
        nonces.filter_map(|nonce| self.recent.get(nonce)).for_each(cpu_cache::prefetch);
    }

    fn find_generation(&mut self, nonce: u64) -> Option<(DatabaseId, Generation)> {
        self.recent.get(&nonce).copied().or_else(|| {
            let (database, generation) = self.older.remove(&nonce)?;
            self.add_generation(database, generation);
            Some((database, generation))
        })
    }

    fn add_generation(&mut self, database: DatabaseId, generation: Generation) {
        if self.recent.len() >= self.capacity.max(MIN_GENERATION_COUNT) {
            match std::mem::take(&mut self.has_missed) && self.capacity < MAX_GENERATION_COUNT {
                true => self.capacity = 2 * self.recent.len(),
                false => self.older = std::mem::take(&mut self.recent),
            }
        }
        self.recent.insert(generation.nonce, (database, generation));
    }
}
