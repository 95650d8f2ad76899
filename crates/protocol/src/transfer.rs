//! The copy of a log that a replica sends to a lagging peer or to an export.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::{LogState, MAX_FILE_SIZE, Record, patch};

const PART_BYTES: usize = 256 << 10;
/// The parts with records that one [`TransferSplitter::take_parts`] returns.
const MAX_RECORD_PART_COUNT: usize = 8;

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
    /// The `fingerprint` of the previous part, or 0 for the first.
    previous_fingerprint: u64,
    /// A hash of this part and all earlier ones. A duplicated request has two answers, whose parts
    /// must not mix.
    fingerprint: u64,
    is_last: bool,
    content: PartContent,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum PartContent {
    First(Box<Transfer>),
    Patches(Bytes),
    Records(Vec<Record>),
}

fn count_record_bytes(record: &Record) -> usize {
    size_of::<Record>() + record.patches.len()
}

impl PartContent {
    fn compute_fingerprint(&self, previous_fingerprint: u64) -> u64 {
        let mut hasher = Xxh3::with_seed(previous_fingerprint);
        let (snapshot, records) = match self {
            Self::First(transfer) => (transfer.snapshot.as_ref(), &transfer.records[..]),
            Self::Records(records) => (None, &records[..]),
            Self::Patches(list) => {
                hasher.update(list);
                (None, &[][..])
            }
        };
        if let Some(snapshot) = snapshot {
            hasher.update(&snapshot.state.head.position.hash.to_le_bytes());
            snapshot.patch_lists.iter().for_each(|list| hasher.update(list));
        }
        records.iter().for_each(|record| hasher.update(&record.hash.to_le_bytes()));
        hasher.digest()
    }
}

impl Transfer {
    /// Splits a transfer that is whole in memory. A small one has a single part.
    pub fn into_parts(mut self) -> Vec<TransferPart> {
        let lists = self.snapshot.as_mut().map(|it| std::mem::take(&mut it.patch_lists));
        let mut splitter = TransferSplitter::new(self);
        let mut parts = splitter.take_parts(lists.unwrap_or_default(), true);
        while !splitter.is_finished() {
            parts.extend(splitter.take_parts(Vec::new(), true));
        }
        parts
    }

    /// Returns the approximate size of the patches and records.
    pub fn count_bytes(&self) -> usize {
        let lists = self.snapshot.iter().flat_map(|snapshot| &snapshot.patch_lists);
        lists.map(Bytes::len).sum::<usize>()
            + self.records.iter().map(count_record_bytes).sum::<usize>()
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

/// Produces the parts of a [`Transfer`] while the patches of its snapshot are being read.
#[derive(Debug)]
pub struct TransferSplitter {
    /// The transfer without patches and records, until the first part is taken.
    header: Option<Box<Transfer>>,
    records: VecDeque<Record>,
    fingerprint: u64,
    is_finished: bool,
}

impl TransferSplitter {
    /// The snapshot of `transfer`, if it has one, has no patch lists yet.
    pub fn new(mut transfer: Transfer) -> Self {
        let records = std::mem::take(&mut transfer.records).into();
        Self { header: Some(transfer.into()), records, fingerprint: 0, is_finished: false }
    }

    /// Returns whether the last part has been taken.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Returns the approximate size of the records that remain.
    pub fn count_record_bytes(&self) -> usize {
        self.records.iter().map(count_record_bytes).sum()
    }

    /// Returns the parts of `patch_lists`, which continue the snapshot. If `is_snapshot_complete`,
    /// a bounded number of parts with records follows.
    pub fn take_parts(
        &mut self,
        mut patch_lists: Vec<Bytes>,
        is_snapshot_complete: bool,
    ) -> Vec<TransferPart> {
        let mut contents = Vec::new();
        if let Some(mut header) = self.header.take() {
            let list_bytes: usize = patch_lists.iter().map(Bytes::len).sum();
            if is_snapshot_complete && list_bytes + self.count_record_bytes() <= PART_BYTES {
                header.snapshot.iter_mut().for_each(|it| it.patch_lists.append(&mut patch_lists));
                header.records.extend(self.records.drain(..));
            }
            contents.push(PartContent::First(header));
        }
        for mut list in patch_lists {
            for length in patch::split_lengths(&list, PART_BYTES) {
                contents.push(PartContent::Patches(list.split_to(length)));
            }
        }
        if is_snapshot_complete {
            let record_parts = std::iter::from_fn(|| self.take_records());
            contents.extend(record_parts.take(MAX_RECORD_PART_COUNT).map(PartContent::Records));
            self.is_finished = self.records.is_empty();
        }
        if contents.is_empty() && self.is_finished {
            contents.push(PartContent::Records(Vec::new()));
        }
        let last_index = contents.len().checked_sub(1).filter(|_| self.is_finished);
        let build_part = |(index, content): (usize, PartContent)| {
            let previous_fingerprint = self.fingerprint;
            self.fingerprint = content.compute_fingerprint(previous_fingerprint);
            let (fingerprint, is_last) = (self.fingerprint, Some(index) == last_index);
            TransferPart { previous_fingerprint, fingerprint, is_last, content }
        };
        contents.into_iter().enumerate().map(build_part).collect()
    }

    /// Removes the records of one part, unless none remains.
    fn take_records(&mut self) -> Option<Vec<Record>> {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        while let Some(record) = self.records.pop_front_if(|_| byte_count < PART_BYTES) {
            byte_count += count_record_bytes(&record);
            records.push(record);
        }
        Some(records).filter(|records| !records.is_empty())
    }
}

/// Rebuilds a [`Transfer`] from its parts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct TransferAssembler {
    transfer: Transfer,
    fingerprint: u64,
}

impl TransferAssembler {
    /// Returns the approximate size of the parts so far.
    pub fn count_bytes(&self) -> usize {
        self.transfer.count_bytes()
    }

    /// Removes the patch lists and the records that have arrived, so that a receiver holds none for
    /// long. Each result, and that of the last part, has the snapshot's state.
    pub fn take_received(&mut self) -> Transfer {
        let Transfer { snapshot, records, durable_index } = &mut self.transfer;
        let snapshot = snapshot.as_mut().map(|snapshot| Snapshot {
            patch_lists: std::mem::take(&mut snapshot.patch_lists),
            ..snapshot.clone()
        });
        Transfer { snapshot, records: std::mem::take(records), durable_index: *durable_index }
    }

    /// Adds `part` if it is the next one, and returns the transfer after its last part.
    pub fn add_part(&mut self, part: TransferPart) -> Option<Transfer> {
        if part.previous_fingerprint != self.fingerprint {
            return None;
        }
        self.fingerprint = part.fingerprint;
        match part.content {
            PartContent::First(transfer) => self.transfer = *transfer,
            PartContent::Patches(list) => self.transfer.snapshot.as_mut()?.patch_lists.push(list),
            PartContent::Records(records) => self.transfer.records.extend(records),
        }
        part.is_last.then(|| std::mem::take(&mut self.transfer))
    }
}
