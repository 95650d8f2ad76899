//! Reads the chain of layers that gives one shard at one point.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use pagegate_protocol::codec::{self, FileError};
use pagegate_protocol::patch::{self, ZERO_PAGE};
use pagegate_protocol::{
    DatabaseId, MAX_FILE_SIZE, Page, Position, ShardId, compute_checksum, count_pages,
};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::layer::{Extent, FORMAT_VERSION, INDEX_MAGIC, Index, WINDOW_PAGE_COUNT};
use crate::{Archive, ArchiveError, Delta, Entry, LayerReference, Version, compute_digest};

/// The requests that one reader has in flight.
pub(crate) const READ_CONCURRENCY: usize = 16;
/// A scan reads this much of a layer at once, so that one request serves many databases.
const READ_AHEAD_BYTES: u64 = 512 << 10;

pub(crate) fn decode_object<T: DeserializeOwned>(
    magic: &[u8; 8],
    key: &str,
    bytes: &[u8],
) -> Result<T, ArchiveError> {
    codec::decode_file(magic, FORMAT_VERSION, bytes).map_err(|error| match error {
        FileError::Damaged => ArchiveError::from_damage(key, "fails its checksum"),
        FileError::UnsupportedVersion(version) => {
            ArchiveError::UnsupportedFormat { key: key.to_owned(), version }
        }
    })
}

impl Extent {
    fn get_range(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.length)
    }

    /// Returns this extent of `bytes`, which are at the offset `start` of its part.
    pub(crate) fn extract(
        &self,
        key: &str,
        start: u64,
        bytes: &Bytes,
    ) -> Result<Bytes, ArchiveError> {
        let offset = (u64::from(self.offset) - start) as usize;
        let own = bytes.get(offset..offset + self.length as usize);
        let own = own.filter(|own| xxh3_64(own) == self.checksum);
        let describe = || format!("fails its checksum at offset {}", self.offset);
        Ok(bytes.slice_ref(own.ok_or_else(|| ArchiveError::from_damage(key, describe()))?))
    }
}

/// A delta with the index of its layer.
pub(crate) type LayerDelta<'a> = (usize, &'a Delta);

/// The indexes of a chain.
pub struct Chain {
    pub(crate) archive: Archive,
    pub(crate) shard: ShardId,
    layers: Vec<LayerReference>,
    /// Oldest first, each with the index of its layer.
    pub(crate) entries: BTreeMap<DatabaseId, Vec<(usize, Entry)>>,
    /// For each layer, the part, offset and bytes of its last read ahead.
    recent_reads: Mutex<HashMap<usize, (u32, u64, Bytes)>>,
}

impl Archive {
    pub(crate) async fn read_index(
        &self,
        shard: ShardId,
        layer: LayerReference,
    ) -> Result<Index, ArchiveError> {
        let key = format!("{}.{}", layer.writer.format_stem(shard, None), layer.index.part);
        let range = layer.index.get_range();
        let decode = |bytes| {
            decode_object(INDEX_MAGIC, &key, &layer.index.extract(&key, range.start, &bytes)?)
        };
        self.read_verified(&key, Some(range.clone()), decode).await
    }

    pub async fn read_chain(
        &self,
        shard: ShardId,
        layers: &[LayerReference],
    ) -> Result<Chain, ArchiveError> {
        let reads: Vec<_> = layers.iter().map(|layer| self.read_index(shard, *layer)).collect();
        let mut indexes = stream::iter(reads).buffered(READ_CONCURRENCY).enumerate();
        let mut entries = BTreeMap::<_, Vec<_>>::new();
        while let Some((layer_index, index)) = indexes.next().await {
            for entry in index?.entries {
                let earlier = entries.entry(entry.database).or_default();
                // A delta from the empty log needs none before it.
                if entry.durable.since.index == 0 {
                    earlier.clear();
                }
                earlier.push((layer_index, entry));
            }
        }
        let (archive, layers) = (self.clone(), layers.to_vec());
        Ok(Chain { archive, shard, layers, entries, recent_reads: Mutex::default() })
    }
}

impl Chain {
    /// Iterates over each database's newest entry with the index of its layer, deleted ones included.
    pub fn iter_entries(&self) -> impl Iterator<Item = &(usize, Entry)> {
        self.entries.values().filter_map(|entries| entries.last())
    }

    pub(crate) fn report_damage(&self, database: DatabaseId, reason: &str) -> ArchiveError {
        let layer = self.entries[&database].last().expect("a database has an entry").0;
        let key = self.layers[layer].writer.format_stem(self.shard, None);
        ArchiveError::from_damage(&key, format!("has database {database}, whose {reason}"))
    }

    /// Returns the deltas up to the durable position of `database`, after checking that each
    /// continues the previous one.
    pub(crate) fn list_durable_deltas(
        &self,
        database: DatabaseId,
    ) -> Result<Vec<LayerDelta<'_>>, ArchiveError> {
        let entries = self.entries[&database].iter();
        let deltas: Vec<_> = entries.map(|(layer, entry)| (*layer, &entry.durable)).collect();
        match deltas.windows(2).all(|pair| pair[0].1.version.position == pair[1].1.since) {
            true => Ok(deltas),
            false => Err(self.report_damage(database, "changes have a gap")),
        }
    }

    async fn read_block(
        &self,
        database: DatabaseId,
        (layer, delta): LayerDelta<'_>,
        extent: Extent,
        is_scan: bool,
    ) -> Result<Bytes, ArchiveError> {
        let stem = delta.format_stem(self.shard, self.layers[layer].writer, database);
        let (key, mut range) = (format!("{stem}.{}", extent.part), extent.get_range());
        let reads_ahead = is_scan && delta.snapshot.is_none();
        if reads_ahead {
            if let Some((part, start, bytes)) = self.recent_reads.lock().get(&layer)
                && *part == extent.part
                && *start <= range.start
                && range.end <= start + bytes.len() as u64
                && let Ok(block) = extent.extract(&key, *start, bytes)
            {
                return Ok(block);
            }
            range.end = range.end.max(range.start + READ_AHEAD_BYTES);
        }
        let start = range.start;
        let extract = |bytes| Ok((extent.extract(&key, start, &bytes)?, bytes));
        let (block, bytes) = self.archive.read_verified(&key, Some(range), extract).await?;
        if reads_ahead && bytes.len() > block.len() {
            self.recent_reads.lock().insert(layer, (extent.part, start, bytes));
        }
        Ok(block)
    }

    /// Streams the patch lists that `deltas` have for `window`, oldest first.
    pub(crate) fn read_window<'a>(
        &'a self,
        database: DatabaseId,
        deltas: &[LayerDelta<'a>],
        window: u32,
        is_scan: bool,
    ) -> impl Stream<Item = Result<Bytes, ArchiveError>> + Send + 'a {
        let mut reads = Vec::new();
        for &(layer, delta) in deltas {
            for (_, extent) in delta.blocks.iter().filter(|block| block.0 == window) {
                reads.push(async move {
                    let block = self.read_block(database, (layer, delta), *extent, is_scan).await?;
                    let list = lz4_flex::block::decompress_size_prepended(&block).map(Bytes::from);
                    list.map_err(|_| self.report_damage(database, "block cannot be decompressed"))
                });
            }
        }
        stream::iter(reads).buffered(READ_CONCURRENCY)
    }
}

/// Builds the pages of one version of a database, a window at a time.
#[derive(Default)]
pub(crate) struct PageBuilder {
    next_window: u32,
    /// Of the pages so far, each as `u32le`.
    checksums: Vec<u8>,
}

impl PageBuilder {
    /// Returns the index of the next window's first page with its pages, or `None` after the last.
    /// The last is returned only if the whole file has the digest of the last of `deltas`.
    pub async fn build_window(
        &mut self,
        chain: &Chain,
        database: DatabaseId,
        deltas: &[LayerDelta<'_>],
        is_scan: bool,
    ) -> Result<Option<(u32, Vec<Page>)>, ArchiveError> {
        let Version { file_size, digest, .. } = deltas[deltas.len() - 1].1.version;
        if deltas[0].1.since != Position::default() || file_size > MAX_FILE_SIZE {
            return Err(chain.report_damage(database, "first changes are missing"));
        }
        let (first_page, page_count) =
            (self.next_window * WINDOW_PAGE_COUNT, count_pages(file_size));
        if first_page >= page_count {
            return Ok(None);
        }
        let length = (page_count - first_page).min(WINDOW_PAGE_COUNT) as usize;
        // A page has a checksum from its first reset patch on.
        let (mut pages, mut checksums) = (vec![ZERO_PAGE; length], vec![None; length]);
        let mut lists = chain.read_window(database, deltas, self.next_window, is_scan);
        while let Some(list) = lists.try_next().await? {
            for patch in patch::iter_patches(&list) {
                let offset = patch.page_index.wrapping_sub(first_page) as usize;
                if offset < length && (patch.is_reset || checksums[offset].is_some()) {
                    patch.apply(&mut pages[offset]);
                    checksums[offset] = Some(patch.checksum);
                }
            }
        }
        for ((page, expected), page_index) in pages.iter().zip(checksums).zip(first_page..) {
            let checksum = compute_checksum(page);
            if expected != Some(checksum) {
                let reason = format!("page {page_index} lacks the checksum that its host wrote");
                return Err(chain.report_damage(database, &reason));
            }
            self.checksums.extend(checksum.to_le_bytes());
        }
        self.next_window += 1;
        if first_page + length as u32 == page_count && compute_digest(&self.checksums) != digest {
            return Err(chain.report_damage(database, "pages differ from those of its replica"));
        }
        Ok(Some((first_page, pages)))
    }
}
