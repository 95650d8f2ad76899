//! The header of a frame. Frames start at multiples of [`BLOCK_BYTES`], so writing one never
//! touches a block of another.
//!
//! ```text
//! frame = start_nonce:u64le  first_lsn:u64le  body_length:u64le  entry_count:u32le
//!         previous_checksum:u32le  crc(body)  checksum  entry*
//! ```
//!
//! `checksum` covers the 36 bytes before it, and through them the body and every earlier frame.

use pagegate_protocol::compute_checksum;
use serde::{Deserialize, Serialize};

use super::MAX_COUNTER;
use crate::BLOCK_BYTES;

pub(crate) const HEADER_BYTES: usize = 40;
/// The memory that a record takes beside its patches, until a checkpoint.
const ENTRY_MEMORY_BYTES: usize = 32;

/// The high 16 bits of each secret `start_nonce`. An extent without them has its writer's process
/// nonce, which the status shows, so a stored blob may contain headers with it.
const SECRET_NONCE_TAG: u64 = 0xc7a1;

pub(super) fn build_start_nonce(secret: u64) -> u64 {
    SECRET_NONCE_TAG << 48 | secret & (u64::MAX >> 16)
}

pub(super) fn is_secret_nonce(start_nonce: u64) -> bool {
    start_nonce >> 48 == SECRET_NONCE_TAG
}

/// Returns what a frame of `length` bytes counts towards `checkpoint_wal_bytes`: its size on disk
/// or in memory, whichever is larger. Memory and replay time thus stay bounded for small entries.
pub(crate) fn compute_frame_charge(length: usize, entry_count: u32) -> u64 {
    let memory_bytes = length + entry_count as usize * ENTRY_MEMORY_BYTES;
    length.next_multiple_of(BLOCK_BYTES).max(memory_bytes) as u64
}

/// A position between two frames of a segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub offset: u64,
    /// The first LSN of the next frame.
    pub lsn: u64,
    /// The checksum of the previous frame.
    pub checksum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FrameHeader {
    /// Random for each start of the process, and secret, so users' data cannot pass for a header.
    pub start_nonce: u64,
    /// The WAL below this LSN was synced when the frame was written.
    pub first_lsn: u64,
    pub body_length: u64,
    pub entry_count: u32,
    pub previous_checksum: u32,
    pub body_checksum: u32,
}

impl FrameHeader {
    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let long_fields = [self.start_nonce, self.first_lsn, self.body_length];
        bytes[..24].copy_from_slice(long_fields.map(u64::to_le_bytes).as_flattened());
        let fields = [self.entry_count, self.previous_checksum, self.body_checksum];
        bytes[24..36].copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
        let checksum = compute_checksum(&bytes[..36]);
        bytes[36..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Returns the header at the front of `bytes`, if the process `start_nonce` wrote it.
    pub fn parse(bytes: &[u8], start_nonce: u64) -> Option<Self> {
        let bytes: &[u8; HEADER_BYTES] = bytes.first_chunk()?;
        let (long_words, words) = (bytes.as_chunks::<8>().0, bytes.as_chunks::<4>().0);
        let header = Self {
            start_nonce,
            first_lsn: u64::from_le_bytes(long_words[1]),
            body_length: u64::from_le_bytes(long_words[2]),
            entry_count: u32::from_le_bytes(words[6]),
            previous_checksum: u32::from_le_bytes(words[7]),
            body_checksum: u32::from_le_bytes(words[8]),
        };
        let is_in_range = header.first_lsn.max(header.body_length) <= MAX_COUNTER;
        (header.encode() == *bytes && is_in_range && header.entry_count > 0).then_some(header)
    }

    /// Returns the length of the header and the body, without padding.
    pub fn get_length(&self) -> u64 {
        HEADER_BYTES as u64 + self.body_length
    }

    /// Returns the position before this frame, which is at `offset`.
    pub fn get_start(&self, offset: u64) -> Cursor {
        Cursor { offset, lsn: self.first_lsn, checksum: self.previous_checksum }
    }

    /// Returns the position after this frame, which is at `offset`.
    pub fn compute_end(&self, offset: u64) -> Cursor {
        Cursor {
            offset: offset + self.get_length().next_multiple_of(BLOCK_BYTES as u64),
            lsn: self.first_lsn + u64::from(self.entry_count),
            checksum: compute_checksum(&self.encode()[..HEADER_BYTES - 4]),
        }
    }
}
