//! The WAL of format 1. Segments were overwritten in place, so frames are ordered by their LSNs.
//!
//! ```text
//! frame = salt:u64 first_lsn:u64 entry_count:u32 body_length:u32 body_crc:u32 header_crc:u32 body
//! body  = (postcard(Change) | 0x7f postcard(Extension))*
//! ```

use std::sync::Arc;

use bytes::Bytes;
use pagegate_protocol::{
    ClusterMap, DatabaseId, Generation, Head, PAGE_SIZE, Position, Record, RecordKind, ShardId,
    Snapshot, codec, compute_checksum,
};
use pagegate_replication::replica::{Change, LogChange, Replica, ShardRecord};
use serde::Deserialize;

use super::manifest::Manifest;
use crate::disk::parse_file_number;
use crate::{DataFile, Directory, StorageError};

const HEADER_BYTES: usize = 32;
const ALIGNMENT: usize = 4096;
const EXTENSION_TAG: u8 = 0x7f;

#[derive(Deserialize)]
enum StoredLogChange {
    Append { record: Record, durable_index: u64 },
    Promise(Generation),
    DeclareDurable(Position),
    InstallSnapshot { base: Position, snapshot: Box<Snapshot> },
    Remove,
}

#[derive(Deserialize)]
enum StoredChange {
    Log(DatabaseId, StoredLogChange),
    Shard(ShardId, ShardRecord),
    Map(Arc<ClusterMap>),
}

/// A batch on the head of a log, in that head's generation.
#[derive(Deserialize)]
struct Extension {
    database_prefix: [u8; 4],
    /// The XOR of the record's hash and the two halves of the database's identifier.
    check: [u8; 8],
    durable_lag: u64,
    commit_sequence: u64,
    rotated_file_size: u64,
    patches: Bytes,
}

enum Entry {
    Change(StoredChange),
    Extension(Extension),
}

impl From<StoredChange> for Change {
    fn from(change: StoredChange) -> Self {
        let (id, change) = match change {
            StoredChange::Log(id, change) => (id, change),
            StoredChange::Shard(id, record) => return Self::Shard(id, record),
            StoredChange::Map(map) => return Self::Map(map),
        };
        let change = match change {
            StoredLogChange::Append { record, durable_index } => {
                LogChange::Append { record, durable_index }
            }
            StoredLogChange::Promise(generation) => LogChange::Promise(generation),
            StoredLogChange::DeclareDurable(position) => LogChange::DeclareDurable(position),
            StoredLogChange::InstallSnapshot { base, snapshot } => {
                LogChange::InstallSnapshot { base, snapshot }
            }
            StoredLogChange::Remove => LogChange::Remove,
        };
        Self::Log(id, change)
    }
}

impl Extension {
    /// Returns the append on the log that the extension continues. There is none if the manifest
    /// already includes it, or if it follows a gap.
    fn find_change(&self, replica: &Replica) -> Option<Change> {
        let [first, last] = [0, 0xff].map(|filler| {
            let get_byte = |index| self.database_prefix.get(index).copied().unwrap_or(filler);
            DatabaseId::from_bytes(std::array::from_fn(get_byte))
        });
        let file_size = self.rotated_file_size.rotate_left(PAGE_SIZE.ilog2());
        replica.iter_logs_in(first..=last).find_map(|(database, log)| {
            let Head { generation, position: previous } = log.get_head();
            let (sequence, patches) = (self.commit_sequence, self.patches.clone());
            let record =
                Record::seal(generation, previous, RecordKind::Batch, sequence, file_size, patches);
            let halves = u128::from_be_bytes(database.to_bytes());
            let check = record.hash ^ halves as u64 ^ (halves >> 64) as u64;
            let durable_index = previous.index.wrapping_sub(self.durable_lag);
            (check.to_le_bytes() == self.check)
                .then_some(Change::Log(database, LogChange::Append { record, durable_index }))
        })
    }
}

struct Frame {
    first_lsn: u64,
    end_lsn: u64,
    body: Bytes,
}

pub(super) fn is_segment_file(name: &str) -> bool {
    parse_file_number(name, "wal-").is_some()
}

/// Returns the frame at the start of `bytes` and its length, if both of its checksums match.
fn parse_frame(bytes: &[u8], salt: u64) -> Option<(Frame, usize)> {
    let (header, remainder) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let [frame_salt, first_lsn] =
        [0, 1].map(|index| u64::from_le_bytes(header.as_chunks().0[index]));
    let [entry_count, body_length, body_checksum, header_checksum] =
        [4, 5, 6, 7].map(|index| u32::from_le_bytes(header.as_chunks().0[index]));
    (frame_salt == salt && compute_checksum(&header[..28]) == header_checksum).then_some(())?;
    let body = remainder
        .get(..body_length as usize)
        .filter(|body| compute_checksum(body) == body_checksum)?;
    let end_lsn = first_lsn.checked_add(entry_count.into())?;
    Some((
        Frame { first_lsn, end_lsn, body: Bytes::copy_from_slice(body) },
        HEADER_BYTES + body.len(),
    ))
}

/// Reads a segment, with zeros for each block that is unreadable. Returns whether all were readable.
fn read_segment(file: &DataFile) -> Result<(Vec<u8>, bool), StorageError> {
    // The previous process may have ended before its fsync.
    file.sync()?;
    let (mut bytes, mut is_readable) = (vec![0; file.get_length()? as usize], true);
    if file.read_exact_at(&mut bytes, 0).is_err() {
        for (block, offset) in bytes.chunks_mut(ALIGNMENT).zip((0..).step_by(ALIGNMENT)) {
            match file.read_exact_at(block, offset) {
                Err(StorageError::Damaged(_)) => {
                    block.fill(0);
                    is_readable = false;
                }
                result => result?,
            }
        }
    }
    Ok((bytes, is_readable))
}

fn decode_entries(mut body: &[u8]) -> Option<Vec<Entry>> {
    let mut entries = Vec::new();
    while let Some((&tag, remainder)) = body.split_first() {
        entries.push(if tag == EXTENSION_TAG {
            body = remainder;
            Entry::Extension(codec::decode_next(&mut body).ok()?)
        } else {
            Entry::Change(codec::decode_next(&mut body).ok()?)
        });
    }
    Some(entries)
}

/// Applies the changes that `manifest` lacks to `replica`. Returns whether none can be missing,
/// apart from a torn last frame.
pub(super) fn replay_wal(
    directory: &Directory,
    manifest: &Manifest,
    replica: &mut Replica,
) -> Result<bool, StorageError> {
    let mut numbers: Vec<_> =
        directory.list()?.iter().filter_map(|name| parse_file_number(name, "wal-")).collect();
    numbers.sort_unstable();
    // A node that has written any change keeps at least one segment.
    let (mut frames, mut is_complete) =
        (Vec::new(), manifest.wal_end_lsn == 0 || !numbers.is_empty());
    for number in numbers {
        let (bytes, is_readable) = match directory
            .open_direct(&format!("wal-{number}"))
            .and_then(|file| read_segment(&file))
        {
            Err(StorageError::Damaged(_)) => (Vec::new(), false),
            result => result?,
        };
        is_complete &= is_readable;
        let mut offset = 0;
        while offset < bytes.len() {
            let (frame, length) = parse_frame(&bytes[offset..], manifest.wal_salt).unzip();
            frames.extend(frame.filter(|frame| frame.end_lsn > manifest.wal_start_lsn));
            offset += length.unwrap_or(1).next_multiple_of(ALIGNMENT);
        }
    }
    frames.sort_by_key(|frame| frame.first_lsn);
    let mut next_lsn = manifest.wal_start_lsn;
    for frame in frames {
        // Frames overlap only if the node lost a part of its WAL, and used those LSNs again.
        is_complete &= frame.first_lsn == next_lsn
            || frame.first_lsn < next_lsn && next_lsn == manifest.wal_start_lsn;
        let Some(entries) = decode_entries(&frame.body) else {
            is_complete = false;
            continue;
        };
        for (entry, lsn) in entries
            .into_iter()
            .zip(frame.first_lsn..frame.end_lsn)
            .filter(|(_, lsn)| *lsn >= next_lsn)
        {
            let change = match entry {
                Entry::Change(change) => Some(change.into()),
                Entry::Extension(extension) => extension.find_change(replica),
            };
            let is_captured = |change: &Change| {
                matches!(change, Change::Log(id, _)
                    if manifest.logs.get(id).is_some_and(|entry| lsn < entry.end_lsn))
            };
            change
                .filter(|change| !is_captured(change))
                .into_iter()
                .for_each(|change| replica.replay(lsn, change));
        }
        next_lsn = next_lsn.max(frame.end_lsn);
    }
    Ok(is_complete && next_lsn >= manifest.wal_end_lsn)
}
