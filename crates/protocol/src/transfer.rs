//! The copy of a log that a replica sends to a lagging peer or to an export.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::{LogState, MAX_FILE_SIZE, Record, patch};

const PART_BYTES: usize = 256 << 10;

/// The changes up to a durable head, merged into one patch for each page.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshot {
    /// The patches apply to any state from this index up to `state`, so they have no copy
    /// operations. 0 means a full copy.
    pub since_index: u64,
    pub state: LogState,
    pub patch_lists: Vec<Bytes>,
}

/// An optional snapshot and the consecutive records after it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Transfer {
    pub snapshot: Option<Snapshot>,
    pub records: Vec<Record>,
    /// The index up to which a host declared the sender's log durable.
    pub durable_index: u64,
}

/// A piece of a [`Transfer`] that fits a frame.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TransferPart {
    pub part_index: u32,
    pub part_count: u32,
    /// A hash of the whole transfer. A duplicated request has two answers, whose parts must not mix.
    fingerprint: u64,
    content: PartContent,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum PartContent {
    First(Box<Transfer>),
    Patches(Bytes),
    Records(Vec<Record>),
}

impl Transfer {
    /// Splits the transfer. A small one has a single part.
    pub fn into_parts(mut self) -> Vec<TransferPart> {
        let fingerprint = self.compute_fingerprint();
        let mut contents = Vec::new();
        if self.count_bytes() > PART_BYTES {
            let lists = self.snapshot.as_mut().map(|snapshot| snapshot.patch_lists.drain(..));
            for mut list in lists.into_iter().flatten() {
                for length in patch::split_lengths(&list, PART_BYTES) {
                    contents.push(PartContent::Patches(list.split_to(length)));
                }
            }
            let mut part_bytes = PART_BYTES;
            for record in self.records.drain(..) {
                let record_bytes = size_of::<Record>() + record.patches.len();
                match contents.last_mut() {
                    Some(PartContent::Records(records)) if part_bytes < PART_BYTES => {
                        records.push(record);
                    }
                    _ => {
                        contents.push(PartContent::Records(vec![record]));
                        part_bytes = 0;
                    }
                }
                part_bytes += record_bytes;
            }
        }
        contents.insert(0, PartContent::First(Box::new(self)));
        let part_count = contents.len() as u32;
        let parts = contents.into_iter().zip(0..);
        parts
            .map(|(content, part_index)| TransferPart {
                part_index,
                part_count,
                fingerprint,
                content,
            })
            .collect()
    }

    /// Returns the approximate size of the patches and records.
    pub fn count_bytes(&self) -> usize {
        let lists = self.snapshot.iter().flat_map(|snapshot| &snapshot.patch_lists);
        lists.map(Bytes::len).sum::<usize>()
            + self.records.iter().map(|r| size_of::<Record>() + r.patches.len()).sum::<usize>()
    }

    fn compute_fingerprint(&self) -> u64 {
        let mut hasher = Xxh3::new();
        if let Some(snapshot) = &self.snapshot {
            hasher.update(&snapshot.state.head.position.hash.to_le_bytes());
            snapshot.patch_lists.iter().for_each(|list| hasher.update(list));
        }
        self.records.iter().for_each(|record| hasher.update(&record.hash.to_le_bytes()));
        hasher.digest()
    }

    /// Returns whether every part is well formed and the records form one chain after the snapshot.
    pub fn is_valid(&self) -> bool {
        let is_snapshot_valid = self.snapshot.as_ref().is_none_or(|snapshot| {
            snapshot.state.file_size <= MAX_FILE_SIZE
                && snapshot.patch_lists.iter().all(|list| patch::is_valid(list))
                && self.records.first().is_none_or(|r| r.previous == snapshot.state.head.position)
        });
        is_snapshot_valid
            && self.records.iter().all(Record::is_valid)
            && self.records.windows(2).all(|pair| pair[1].previous == pair[0].get_position())
    }
}

/// Rebuilds a [`Transfer`] from its parts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct TransferAssembler {
    transfer: Transfer,
    next_part_index: u32,
    fingerprint: u64,
}

impl TransferAssembler {
    /// Adds `part` if it is the next one, and returns the transfer after its last part.
    pub fn add_part(&mut self, part: TransferPart) -> Option<Transfer> {
        if part.part_index != self.next_part_index
            || part.part_index > 0 && part.fingerprint != self.fingerprint
        {
            return None;
        }
        self.fingerprint = part.fingerprint;
        self.next_part_index += 1;
        match part.content {
            PartContent::First(transfer) => self.transfer = *transfer,
            PartContent::Patches(list) => self.transfer.snapshot.as_mut()?.patch_lists.push(list),
            PartContent::Records(records) => self.transfer.records.extend(records),
        }
        (self.next_part_index == part.part_count).then(|| std::mem::take(&mut self.transfer))
    }
}
