//! The format of a run, and lookups in it.
//!
//! ```text
//! run         = (entry_block | name_block)*  postcard(Totals)  postcard(Footer)
//! entry_block = postcard((id, bytes))*     of one shard, by identifier; bytes = postcard(Entry), or none if empty
//! name_block  = postcard((id, name))*      of one shard, by name
//! ```

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use pagegate_protocol::{DatabaseId, ShardId, codec};
use pagegate_replication::instrumentation::count_branch;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::repair::request_verification;
use super::totals::Totals;
use crate::disk::STEP_BYTES;
use crate::pages::{Entry, FileId, FileKind, MAX_COUNTER, WrittenFile};
use crate::{DataFile, Directory, StorageError};

/// The references to this many runs fit the root's block.
pub(crate) const MAX_RUN_COUNT: usize = 32;
/// With this many identifiers, a [`Filter`] passes 1% of all others.
pub(super) const MAX_ENTRIES_PER_BLOCK: usize = 100;

/// A checksummed range of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Location {
    pub offset: u64,
    pub length: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

impl Location {
    pub fn get_end(self) -> u64 {
        self.offset + u64::from(self.length)
    }

    pub fn is_matched_by(self, bytes: &[u8]) -> bool {
        xxh3_64(bytes) == self.checksum
    }
}

/// The root's reference to a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunReference {
    pub number: u64,
    pub entry_count: u64,
    pub(super) footer: Location,
}

pub(super) fn list_file_ids(number: u64) -> [FileId; 2] {
    [FileKind::IndexA, FileKind::IndexB].map(|kind| FileId { kind, number })
}

impl RunReference {
    pub fn is_in_range(&self) -> bool {
        self.number.max(self.footer.offset) <= MAX_COUNTER && self.entry_count <= self.footer.offset
    }

    pub fn get_length(&self) -> u64 {
        self.footer.get_end()
    }

    pub fn list_files(&self) -> [WrittenFile; 2] {
        list_file_ids(self.number).map(|id| WrittenFile { id, length: self.get_length() })
    }

    fn report_malformed(&self) -> StorageError {
        StorageError::Damaged(format!("{} is malformed", list_file_ids(self.number)[0]))
    }
}

/// A Bloom filter of 1,024 bits. Its hash function is a part of the format.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Filter([[u8; 32]; 4]);

impl Filter {
    fn list_bits(id: DatabaseId) -> [(usize, u8); 5] {
        let hash = xxh3_64(&id.to_bytes());
        [0, 10, 20, 30, 40]
            .map(|shift| (((hash >> (shift + 3)) & 127) as usize, 1 << ((hash >> shift) & 7)))
    }

    pub fn insert(&mut self, id: DatabaseId) {
        Self::list_bits(id)
            .into_iter()
            .for_each(|(index, mask)| self.0.as_flattened_mut()[index] |= mask);
    }

    pub fn may_contain(&self, id: DatabaseId) -> bool {
        Self::list_bits(id)
            .into_iter()
            .all(|(index, mask)| self.0.as_flattened()[index] & mask != 0)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct EntryBlock {
    pub last_id: DatabaseId,
    pub location: Location,
    pub filter: Filter,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct NameBlock {
    pub shard: ShardId,
    pub last_name: Box<str>,
    pub location: Location,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Footer {
    pub entry_blocks: Vec<EntryBlock>,
    pub name_blocks: Vec<NameBlock>,
    pub totals: Location,
}

/// Returns the first of `blocks`, as many as one read of a scan takes.
pub(super) fn select_span(blocks: &[EntryBlock]) -> &[EntryBlock] {
    let end = blocks[0].location.offset + STEP_BYTES as u64;
    &blocks[..blocks.partition_point(|it| it.location.get_end() <= end).max(1)]
}

/// The two open files of a run.
#[derive(Debug)]
pub(super) struct Copies(pub [Result<DataFile, StorageError>; 2]);

type OpenFile = fn(&Directory, &str) -> Result<DataFile, StorageError>;

impl Copies {
    /// A copy that is damaged fails each read. Any other error is returned.
    pub fn open(directory: &Directory, number: u64, open: OpenFile) -> Result<Self, StorageError> {
        let files = list_file_ids(number).map(|id| open(directory, &id.to_string()));
        let mut errors = files.iter().filter_map(|file| file.as_ref().err());
        match errors.find(|error| !matches!(error, StorageError::Damaged(_))) {
            Some(error) => Err(error.clone()),
            None => Ok(Self(files)),
        }
    }

    /// Returns the `blocks` of the file `copy` with one read, unless any of them fails.
    pub fn read_span(&self, copy: usize, blocks: &[EntryBlock]) -> Option<Vec<Bytes>> {
        let (start, end) = (blocks[0].location.offset, blocks.last()?.location.get_end());
        let file = self.0[copy].as_ref().ok()?;
        let span = Bytes::from(file.read_range(start, (end - start) as usize).ok()?);
        let extract = |&EntryBlock { location, .. }| {
            let range = (location.offset - start) as usize..(location.get_end() - start) as usize;
            let bytes = span.get(range)?;
            location.is_matched_by(bytes).then(|| span.slice_ref(bytes))
        };
        blocks.iter().map(extract).collect()
    }

    pub fn read_copy(&self, copy: usize, location: Location) -> Result<Bytes, StorageError> {
        let file = self.0[copy].as_ref().map_err(Clone::clone)?;
        let Location { offset, length, .. } = location;
        let bytes = file.read_range(offset, length as usize)?;
        if location.is_matched_by(&bytes) {
            return Ok(bytes.into());
        }
        let name = file.get_name();
        Err(StorageError::Damaged(format!(
            "the {length} bytes at offset {offset} of {name} fail their checksum"
        )))
    }
}

pub(crate) struct Run {
    pub reference: RunReference,
    /// No entry of the run has changed since the archive's pause after this one. It is 0 at each start.
    pub(super) pause_number: u32,
    pub(super) footer: Footer,
    /// They read through the kernel's cache.
    pub(super) copies: Copies,
    directory: Directory,
    /// Whether a part of one copy is unusable, so that the run must be written again.
    is_damaged: AtomicBool,
}

impl std::fmt::Debug for Run {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Run({})", self.reference.number)
    }
}

/// Iterates over the records of a block. The last item is `None` if the block is malformed.
pub(super) fn iter_records(mut block: &[u8]) -> impl Iterator<Item = Option<(DatabaseId, &[u8])>> {
    std::iter::from_fn(move || {
        (!block.is_empty()).then(|| {
            let record;
            (record, block) = postcard::take_from_bytes(std::mem::take(&mut block)).ok()?;
            Some(record)
        })
    })
}

/// Returns `None` unless `bytes` are the entry of an idle database.
pub(super) fn decode_entry(mut bytes: &[u8]) -> Option<Entry> {
    if bytes.is_empty() {
        return Some(Entry::default());
    }
    let entry: Entry = codec::decode_next(&mut bytes).ok()?;
    (entry.is_well_formed() && entry.tail.is_empty()).then_some(entry)
}

impl Run {
    /// Reads the footer from the device.
    pub fn open(
        directory: &Directory,
        reference: RunReference,
        pause_number: u32,
    ) -> Result<Self, StorageError> {
        let copies = Copies::open(directory, reference.number, Directory::open)?;
        let mut run = Self {
            reference,
            pause_number,
            footer: Footer::default(),
            copies,
            directory: directory.clone(),
            is_damaged: AtomicBool::new(false),
        };
        let bytes = run.verify_footer(directory)?;
        let is_well_formed = |footer: &Footer| {
            let entry_locations = footer.entry_blocks.iter().map(|block| block.location);
            let name_locations = footer.name_blocks.iter().map(|block| block.location);
            let end = reference.footer.offset;
            footer.entry_blocks.is_sorted_by(|left, right| {
                left.last_id < right.last_id && left.location.offset < right.location.offset
            }) && entry_locations
                .chain(name_locations)
                .chain([footer.totals])
                .all(|it| it.offset < end && it.get_end() <= end)
        };
        let footer = codec::decode_next(&mut &bytes[..]).ok().filter(is_well_formed);
        run.footer = footer.ok_or_else(|| reference.report_malformed())?;
        run.footer.entry_blocks.shrink_to_fit();
        run.footer.name_blocks.shrink_to_fit();
        Ok(run)
    }

    /// Reads both copies of the footer from the device.
    pub fn verify_footer(&self, directory: &Directory) -> Result<Bytes, StorageError> {
        let copies = Copies::open(directory, self.reference.number, Directory::open_direct)?;
        self.read_verified(&copies, self.reference.footer, true)
    }

    /// Reads both copies of the totals from the device.
    pub fn verify_totals(&self, directory: &Directory) -> Result<(), StorageError> {
        let copies = Copies::open(directory, self.reference.number, Directory::open_direct)?;
        self.read_required(&copies, self.footer.totals, true).map(drop)
    }

    pub(super) fn read_totals(&self) -> Result<Totals, StorageError> {
        let bytes = self.read_required(&self.copies, self.footer.totals, false)?;
        codec::decode_next(&mut &bytes[..]).map_err(|_| self.report_malformed())
    }

    /// Reads every block of entries from the device. Forgets and returns those that are lost, each with
    /// an identifier below its first.
    pub(super) fn remove_lost_blocks(
        &mut self,
        directory: &Directory,
    ) -> Result<Vec<(DatabaseId, EntryBlock)>, StorageError> {
        let copies = Copies::open(directory, self.reference.number, Directory::open_direct)?;
        let is_well_formed = |block: &Bytes| {
            iter_records(block).all(|it| it.and_then(|(_, bytes)| decode_entry(bytes)).is_some())
        };
        let (blocks, mut lost) = (std::mem::take(&mut self.footer.entry_blocks), Vec::new());
        let (mut remaining, mut previous_id) = (&blocks[..], DatabaseId::MIN);
        while !remaining.is_empty() {
            let span = select_span(remaining);
            remaining = &remaining[span.len()..];
            let mut contents = copies.read_span(0, span).into_iter().flatten();
            for block in span {
                let read_block = || self.read_verified(&copies, block.location, false);
                match contents.next().map_or_else(read_block, Ok) {
                    Ok(bytes) if is_well_formed(&bytes) => self.footer.entry_blocks.push(*block),
                    Ok(_) | Err(StorageError::Damaged(_)) => lost.push((previous_id, *block)),
                    Err(error) => return Err(error),
                }
                previous_id = block.last_id;
            }
        }
        Ok(lost)
    }

    /// Checks both copies of the blocks of names that lie between the entries `first_id` and `next_id`.
    /// Their damage loses nothing, and is noted in [`Self::is_damaged`].
    pub fn verify_names(
        &self,
        directory: &Directory,
        first_id: DatabaseId,
        next_id: Option<DatabaseId>,
    ) -> Result<(), StorageError> {
        let find_offset = |id| match self.find_first_block(id) {
            0 => 0,
            index => self.footer.entry_blocks[index - 1].location.offset,
        };
        let offsets = find_offset(first_id)..next_id.map_or(u64::MAX, find_offset);
        let copies = Copies::open(directory, self.reference.number, Directory::open_direct)?;
        let locations = self.footer.name_blocks.iter().map(|block| block.location);
        for location in locations.filter(|location| offsets.contains(&location.offset)) {
            drop(self.read_verified(&copies, location, true));
        }
        Ok(())
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    pub fn report_malformed(&self) -> StorageError {
        let error = self.reference.report_malformed();
        request_verification(&self.directory, &error);
        error
    }

    pub fn count_memory_bytes(&self) -> u64 {
        let Footer { entry_blocks, name_blocks, .. } = &self.footer;
        let name_bytes: usize = name_blocks.iter().map(|block| block.last_name.len()).sum();
        (size_of_val(&entry_blocks[..]) + size_of_val(&name_blocks[..]) + name_bytes) as u64
    }

    /// Like [`Self::read_verified`], for a part without which the node cannot continue.
    pub(super) fn read_required(
        &self,
        copies: &Copies,
        location: Location,
        reads_both: bool,
    ) -> Result<Bytes, StorageError> {
        let result = self.read_verified(copies, location, reads_both);
        result.inspect_err(|error| request_verification(&self.directory, error))
    }

    /// Reads `location` from the first intact copy, and with `reads_both` checks the other too.
    fn read_verified(
        &self,
        copies: &Copies,
        location: Location,
        reads_both: bool,
    ) -> Result<Bytes, StorageError> {
        let read_copy = |copy| {
            copies.read_copy(copy, location).inspect_err(|error| {
                if matches!(error, StorageError::Damaged(_)) && !self.is_damaged.swap(true, Relaxed)
                {
                    count_branch("index: copy missing or damaged");
                    tracing::warn!(%error, "a copy of the index is damaged; using the other");
                }
            })
        };
        match read_copy(0) {
            Ok(bytes) if !reads_both => Ok(bytes),
            first => match (first, read_copy(1)) {
                (Ok(bytes), _) | (_, Ok(bytes)) => Ok(bytes),
                // It is lost only if both copies are damaged.
                (Err(StorageError::Damaged(_)), Err(error)) | (Err(error), _) => Err(error),
            },
        }
    }

    /// Returns the index of the first block that may hold `id` or a later one.
    pub(super) fn find_first_block(&self, id: DatabaseId) -> usize {
        self.footer.entry_blocks.partition_point(|block| block.last_id < id)
    }

    pub(super) fn find_block(&self, id: DatabaseId) -> Option<Location> {
        let block = self.footer.entry_blocks.get(self.find_first_block(id))?;
        block.filter.may_contain(id).then_some(block.location)
    }

    pub(super) fn find_entry(&self, id: DatabaseId) -> Result<Option<Entry>, StorageError> {
        let Some(location) = self.find_block(id) else { return Ok(None) };
        let block = self.read_required(&self.copies, location, false)?;
        let found = iter_records(&block).find(|record| record.is_none_or(|(own, _)| own == id));
        let decode = |record: Option<(_, &[u8])>| decode_entry(record?.1);
        found.map(|record| decode(record).ok_or_else(|| self.report_malformed())).transpose()
    }

    /// Appends to `ids` the databases of `shard` whose name starts with `prefix`.
    pub(super) fn list_named(
        &self,
        shard: ShardId,
        prefix: &str,
        ids: &mut Vec<DatabaseId>,
    ) -> Result<(), StorageError> {
        let blocks = &self.footer.name_blocks;
        let start = blocks.partition_point(|it| (it.shard, &*it.last_name) < (shard, prefix));
        for block in blocks[start..].iter().take_while(|block| block.shard == shard) {
            for record in iter_records(&self.read_verified(&self.copies, block.location, false)?) {
                let (id, name) = record.ok_or_else(|| self.report_malformed())?;
                ids.extend(name.starts_with(prefix.as_bytes()).then_some(id));
            }
            if !block.last_name.starts_with(prefix) {
                break;
            }
        }
        Ok(())
    }
}
