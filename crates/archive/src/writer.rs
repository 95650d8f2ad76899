//! Writes layers and snapshots in bounded memory.
//!
//! Each part is an object of its own. An abandoned multipart upload would be invisible to the
//! collector, and would keep deleted data.

use pagegate_protocol::{Position, ShardId, codec, patch};
use xxhash_rust::xxh3::xxh3_64;

use crate::layer::{Extent, FORMAT_VERSION, INDEX_MAGIC, Index, WINDOW_PAGE_COUNT};
use crate::{
    Archive, ArchiveError, Delta, Entry, LayerReference, PointId, Tier, Version, WriterId,
};

/// The size from which a part is uploaded.
const PART_BYTES: usize = 8 << 20;

/// Writes the objects `STEM.0`, `STEM.1` and so on.
pub(crate) struct PartWriter {
    archive: Archive,
    stem: String,
    part: u32,
    buffer: Vec<u8>,
}

impl PartWriter {
    pub fn new(archive: &Archive, stem: String) -> Self {
        Self { archive: archive.clone(), stem, part: 0, buffer: Vec::new() }
    }

    async fn append(&mut self, bytes: &[u8]) -> Result<Extent, ArchiveError> {
        if self.buffer.len() >= PART_BYTES {
            self.flush().await?;
        }
        let (offset, length) = (self.buffer.len() as u32, bytes.len() as u32);
        self.buffer.extend_from_slice(bytes);
        Ok(Extent { part: self.part, offset, length, checksum: xxh3_64(bytes) })
    }

    /// After an error the writer must be dropped.
    pub async fn flush(&mut self) -> Result<(), ArchiveError> {
        if !self.buffer.is_empty() {
            self.archive.check_free_space().await?;
            let key = format!("{}.{}", self.stem, self.part);
            self.archive.write_object(&key, std::mem::take(&mut self.buffer).into()).await?;
            self.part += 1;
        }
        Ok(())
    }
}

/// Writes the blocks of one [`Delta`]. If it is dropped, they stay as unused bytes.
pub struct DeltaWriter<'a> {
    parts: &'a mut PartWriter,
    since: Position,
    snapshot: Option<WriterId>,
    blocks: Vec<(u32, Extent)>,
}

impl<'a> DeltaWriter<'a> {
    pub(crate) fn new(
        parts: &'a mut PartWriter,
        since: Position,
        snapshot: Option<WriterId>,
    ) -> Self {
        Self { parts, since, snapshot, blocks: Vec::new() }
    }

    /// Adds a patch list. The lists of a delta have at most one patch for each page.
    pub async fn add_patches(&mut self, mut list: &[u8]) -> Result<(), ArchiveError> {
        while let Some(first) = patch::iter_patches(list).next() {
            let window = first.page_index / WINDOW_PAGE_COUNT;
            let patches = patch::iter_patches(list);
            let patches = patches.take_while(|it| it.page_index / WINDOW_PAGE_COUNT == window);
            let block;
            (block, list) = list.split_at(patches.map(|patch| patch.encoded.len()).sum());
            let block = lz4_flex::block::compress_prepend_size(block);
            self.blocks.push((window, self.parts.append(&block).await?));
        }
        Ok(())
    }

    pub fn finish(mut self, version: Version) -> Delta {
        self.blocks.sort_by_key(|(window, _)| *window);
        Delta { since: self.since, version, snapshot: self.snapshot, blocks: self.blocks }
    }
}

/// Writes one layer. After an error it must be dropped.
pub struct LayerWriter {
    writer: WriterId,
    parts: PartWriter,
    entries: Vec<Entry>,
}

impl LayerWriter {
    pub fn new(archive: &Archive, shard: ShardId, writer: WriterId) -> Self {
        let parts = PartWriter::new(archive, writer.format_stem(shard, None));
        Self { writer, parts, entries: Vec::new() }
    }

    /// Starts the changes after `since`: the durable position of the database's previous entry, or
    /// for undeclared records that of its new one.
    pub fn start_delta(&mut self, since: Position) -> DeltaWriter<'_> {
        DeltaWriter::new(&mut self.parts, since, None)
    }

    /// Adds the only entry of a database.
    pub fn add_entry(&mut self, entry: Entry) {
        self.entries.push(entry);
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Writes the index. `point` is the last one whose changes the layer has.
    pub async fn finish(
        mut self,
        point: PointId,
        tier: Tier,
    ) -> Result<LayerReference, ArchiveError> {
        self.entries.sort_unstable_by_key(|entry| entry.database);
        assert!(
            self.entries.is_sorted_by(|left, right| left.database < right.database),
            "a database has two entries in one layer"
        );
        let index = Index { entries: self.entries };
        let bytes = codec::encode_file(INDEX_MAGIC, FORMAT_VERSION, &index);
        let index = self.parts.append(&bytes).await?;
        self.parts.flush().await?;
        Ok(LayerReference { point, tier, writer: self.writer, index })
    }
}
