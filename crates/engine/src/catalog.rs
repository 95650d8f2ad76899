//! The catalog: the cluster map, the shard records and the entry of each database.
//!
//! It is a list of *parts*. The first has every entry, and each later one those that changed. It is
//! stored twice, so that damage to one copy loses nothing. A part starts at a block boundary, so
//! appending it touches no block of an earlier one.
//!
//! ```text
//! file = (postcard(Part) zeros)*
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use pagegate_protocol::{ClusterMap, DatabaseId, ShardId, codec};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::ShardRecord;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::parse_file_number;
use crate::pages::{Entry, MAX_COUNTER};
use crate::{BLOCK_BYTES, Directory, StorageError};

const FILE_PREFIXES: [&str; 2] = ["catalog-a-", "catalog-b-"];
/// The catalog is rewritten once it has this many parts, or this multiple of its first part's size.
const MAX_PART_COUNT: usize = 64;
const MAX_GROWTH_FACTOR: u64 = 4;
const MAX_PART_BYTES: u64 = 1 << 36;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct PartReference {
    /// With the padding.
    length: u64,
    #[serde(with = "postcard::fixint::le")]
    checksum: u64,
}

/// The root's reference to the catalog.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CatalogReference {
    number: u64,
    parts: Vec<PartReference>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    pub map: Arc<ClusterMap>,
    pub shards: Vec<(ShardId, ShardRecord)>,
    /// `None` removes an entry.
    pub entries: Vec<(DatabaseId, Option<Arc<Entry>>)>,
}

/// The sum of the parts.
pub(crate) struct Catalog {
    pub map: Arc<ClusterMap>,
    pub shards: Vec<(ShardId, ShardRecord)>,
    pub entries: BTreeMap<DatabaseId, Arc<Entry>>,
    /// Whether the next commit must rewrite the catalog, as after damage to one copy.
    pub needs_rewrite: bool,
    pub has_damaged_copy: bool,
}

impl Catalog {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self {
            map,
            shards: Vec::new(),
            entries: BTreeMap::new(),
            needs_rewrite: true,
            has_damaged_copy: false,
        }
    }
}

/// Returns the number in `name` if that is a copy of a catalog.
pub(crate) fn parse_catalog_name(name: &str) -> Option<u64> {
    FILE_PREFIXES.iter().find_map(|prefix| parse_file_number(name, prefix))
}

impl CatalogReference {
    /// Returns a reference to the catalog `number`, which has no part yet.
    pub fn new(number: u64) -> Self {
        Self { number, parts: Vec::new() }
    }

    pub fn get_number(&self) -> u64 {
        self.number
    }

    pub fn is_in_range(&self) -> bool {
        self.number <= MAX_COUNTER
            && (1..=MAX_PART_COUNT).contains(&self.parts.len())
            && self.parts.iter().all(|part| part.length <= MAX_PART_BYTES)
    }

    fn get_length(&self) -> u64 {
        self.parts.iter().map(|part| part.length).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn is_full(&self) -> bool {
        let is_outgrown =
            |first: &PartReference| self.get_length() >= MAX_GROWTH_FACTOR * first.length;
        self.parts.len() >= MAX_PART_COUNT || self.parts.first().is_none_or(is_outgrown)
    }

    pub fn list_file_names(&self) -> [String; 2] {
        FILE_PREFIXES.map(|prefix| format!("{prefix}{}", self.number))
    }

    /// Appends `part` to both copies and syncs them. The first part creates the files.
    pub fn append_part(&mut self, directory: &Directory, part: &Part) -> Result<(), StorageError> {
        let mut bytes = codec::encode(part);
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        let open = if self.is_empty() { Directory::create_direct } else { Directory::open_direct };
        for name in self.list_file_names() {
            let file = open(directory, &name)?;
            file.write_all_at(&bytes, self.get_length())?;
            file.sync()?;
        }
        self.parts.push(PartReference { length: bytes.len() as u64, checksum: xxh3_64(&bytes) });
        Ok(())
    }

    /// Reads both copies from the device. It is damage only if a part is intact in neither.
    pub fn read(&self, directory: &Directory, shard_count: u32) -> Result<Catalog, StorageError> {
        let (mut catalog, mut offset, mut has_damaged_copy) = (None::<Catalog>, 0, false);
        for reference in &self.parts {
            let (mut intact, mut damage) = (None, Vec::new());
            for name in self.list_file_names() {
                match read_part(directory, &name, offset, reference) {
                    Ok(bytes) => intact = Some(bytes),
                    Err(StorageError::Damaged(reason)) => damage.push(reason),
                    Err(error) => return Err(error),
                }
            }
            let bytes = intact.ok_or_else(|| StorageError::Damaged(damage.join("; ")))?;
            for reason in damage {
                count_branch("catalog: copy missing or damaged");
                tracing::warn!(reason, "a copy of the catalog is damaged; using the other");
                has_damaged_copy = true;
            }
            let part = decode_part(&bytes, shard_count).ok_or_else(|| {
                let name = &self.list_file_names()[0];
                StorageError::Damaged(format!("the part at offset {offset} of {name} is malformed"))
            })?;
            let mut entries = catalog.map(|catalog| catalog.entries).unwrap_or_default();
            for (id, entry) in part.entries {
                match entry {
                    Some(entry) => entries.insert(id, entry),
                    None => entries.remove(&id),
                };
            }
            let (map, shards) = (part.map, part.shards);
            catalog = Some(Catalog {
                map,
                shards,
                entries,
                needs_rewrite: has_damaged_copy,
                has_damaged_copy,
            });
            offset += reference.length;
        }
        Ok(catalog.expect("a root's catalog has a part"))
    }
}

fn read_part(
    directory: &Directory,
    name: &str,
    offset: u64,
    reference: &PartReference,
) -> Result<Vec<u8>, StorageError> {
    let file = directory.open_direct(name)?;
    if offset + reference.length <= file.get_length()? {
        let bytes = file.read_range(offset, reference.length as usize)?;
        if xxh3_64(&bytes) == reference.checksum {
            return Ok(bytes);
        }
    }
    let path = directory.format_path(name);
    Err(StorageError::Damaged(format!("the part at offset {offset} of {path} fails its checksum")))
}

fn decode_part(mut bytes: &[u8], shard_count: u32) -> Option<Part> {
    let part: Part = codec::decode_next(&mut bytes).ok()?;
    let is_well_formed = part.map.shards.len() == shard_count as usize
        && part.map.check_successor(&part.map).is_ok()
        && part.entries.iter().flat_map(|(_, entry)| entry).all(|entry| entry.is_well_formed());
    is_well_formed.then_some(part)
}
