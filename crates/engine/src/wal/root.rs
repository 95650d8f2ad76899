//! The WAL's root, which lists its extents.
//!
//! It has two copies, which are overwritten in place one after the other, so an update needs no
//! free space and one copy is always intact. A copy that cannot be opened is replaced by a file
//! with a higher number.
//!
//! ```text
//! file = length:u32le  "pgwalrt\0"  version:u32le  postcard(Sequence WalRoot)  crc  padding
//! ```

use std::collections::VecDeque;
use std::sync::Arc;

use pagegate_protocol::codec;
use pagegate_replication::instrumentation::count_branch;
use serde::{Deserialize, Serialize};

use super::MAX_COUNTER;
use super::frame::Cursor;
use crate::disk::parse_file_number;
use crate::{BLOCK_BYTES, DataFile, Directory, StorageError};

const FILE_PREFIX: &str = "wal-root-";
const MAGIC: &[u8; 8] = b"pgwalrt\0";
const FORMAT_VERSION: u32 = 2;
const COPY_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Extent {
    pub segment_number: u64,
    pub start_nonce: u64,
    pub start: Cursor,
    /// The end of a closed extent. The open one is synced up to here at least.
    pub end: Cursor,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct WalRoot {
    pub wal_id: u64,
    /// The changes below this LSN may be gone, because a checkpoint covers them.
    pub trimmed_lsn: u64,
    /// The LSN at which the last start continued. That start reported what is missing below it.
    pub resumed_lsn: u64,
    /// In the order of their LSNs. Those that damage took are missing between them.
    pub closed_extents: VecDeque<Extent>,
    pub open_extent: Option<Extent>,
}

impl WalRoot {
    pub fn iter_extents(&self) -> impl Iterator<Item = &Extent> {
        self.closed_extents.iter().chain(&self.open_extent)
    }

    fn is_well_formed(&self) -> bool {
        let cursors = || self.iter_extents().flat_map(|extent| [extent.start, extent.end]);
        let is_valid = |cursor: Cursor| {
            cursor.offset.is_multiple_of(BLOCK_BYTES as u64)
                && cursor.offset.max(cursor.lsn) <= MAX_COUNTER
        };
        self.resumed_lsn <= MAX_COUNTER
            && cursors().all(is_valid)
            && cursors().is_sorted_by_key(|cursor| cursor.lsn)
            && self.iter_extents().all(|extent| extent.segment_number <= MAX_COUNTER)
    }
}

/// Orders the versions of the root. `last_file_number` ranks a root above those in files that
/// could not be opened when it was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Sequence {
    last_file_number: u64,
    write_count: u64,
}

/// The files that hold the root.
pub(super) struct RootFiles {
    directory: Directory,
    /// In the order of the next write. The last one is intact, if any is.
    copies: VecDeque<Arc<DataFile>>,
    /// Other files with the prefix, which are removed after the next write.
    obsolete_names: Vec<String>,
    sequence: Sequence,
    /// The copies that the start found unusable beside an intact one.
    pub damaged_count: u64,
}

fn read_copy(file: &DataFile) -> Result<Option<(Sequence, WalRoot)>, StorageError> {
    // The previous process may have ended before its fsync.
    file.sync()?;
    let bytes = match file.get_length().and_then(|length| file.read_range(0, length as usize)) {
        Err(StorageError::Damaged(_)) => return Ok(None),
        result => result?,
    };
    let decode = || {
        let (length, contents) = bytes.split_first_chunk()?;
        let contents = contents.get(..u32::from_le_bytes(*length) as usize)?;
        codec::decode_file::<(Sequence, WalRoot)>(MAGIC, FORMAT_VERSION, contents).ok()
    };
    Ok(decode().filter(|(sequence, root)| {
        sequence.write_count.max(sequence.last_file_number) <= MAX_COUNTER && root.is_well_formed()
    }))
}

impl RootFiles {
    /// Returns the files, and the newest intact root of the WAL `wal_id`.
    pub fn read(
        directory: &Directory,
        wal_id: u64,
    ) -> Result<(Self, Option<WalRoot>), StorageError> {
        let (mut copies, mut obsolete_names, mut last_file_number) = (Vec::new(), Vec::new(), 0);
        for name in directory.list()? {
            let Some(number) = parse_file_number(&name, FILE_PREFIX) else { continue };
            last_file_number = number.clamp(last_file_number, MAX_COUNTER);
            match directory.open_direct(&name) {
                Ok(file) => {
                    copies.push((read_copy(&file)?.filter(|(_, root)| root.wal_id == wal_id), file))
                }
                Err(StorageError::Damaged(_)) => obsolete_names.push(name),
                Err(error) => return Err(error),
            }
        }
        copies.sort_by_key(|(copy, _)| copy.as_ref().map(|(sequence, _)| *sequence));
        if copies.first().is_some_and(|(copy, _)| copy.is_none()) {
            count_branch("wal: copy of the root torn or damaged");
        }
        let damaged_count =
            u64::from(copies.iter().filter(|(copy, _)| copy.is_some()).count() == 1);
        if damaged_count > 0 {
            tracing::warn!("a copy of the WAL's root is torn or damaged; using the other");
        }
        let surplus = copies.drain(..copies.len().saturating_sub(COPY_COUNT));
        obsolete_names.extend(surplus.map(|(_, file)| file.get_name().to_owned()));
        let (sequence, root) = copies.last_mut().and_then(|(copy, _)| copy.take()).unzip();
        let mut sequence = sequence.unwrap_or_default();
        sequence.last_file_number = sequence.last_file_number.max(last_file_number);
        let copies = copies.into_iter().map(|(_, file)| Arc::new(file)).collect();
        Ok((
            Self { directory: directory.clone(), copies, obsolete_names, sequence, damaged_count },
            root,
        ))
    }

    pub fn iter_copies(&self) -> impl Iterator<Item = &Arc<DataFile>> {
        self.copies.iter()
    }

    /// Durably writes `root` to both copies. After an error, a start finds it or its predecessor.
    pub fn write(&mut self, root: &WalRoot) -> Result<(), StorageError> {
        while self.copies.len() < COPY_COUNT {
            let number = self.sequence.last_file_number + 1;
            let file = self.directory.create_direct(&format!("{FILE_PREFIX}{number}"))?;
            self.directory.sync()?;
            self.sequence.last_file_number = number;
            self.copies.push_front(Arc::new(file));
        }
        self.sequence.write_count += 1;
        let contents = codec::encode_file(MAGIC, FORMAT_VERSION, &(self.sequence, root));
        let mut bytes = [&(contents.len() as u32).to_le_bytes()[..], &contents].concat();
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        for _ in 0..COPY_COUNT {
            self.copies[0].write_all_at(&bytes, 0)?;
            self.copies[0].sync()?;
            self.copies.rotate_left(1);
        }
        self.obsolete_names.drain(..).try_for_each(|name| remove_or_log(&self.directory, &name))
    }
}

/// Removes a file that nothing refers to. If that fails, the file only takes space.
pub(super) fn remove_or_log(directory: &Directory, name: &str) -> Result<(), StorageError> {
    match directory.remove(name) {
        Err(StorageError::Retryable(error)) => tracing::warn!(error, "an unused file stays"),
        result => result?,
    }
    Ok(())
}
