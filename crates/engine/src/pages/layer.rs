//! The format of a layer.
//!
//! ```text
//! layer = block*  postcard(LayerIndex)
//! block = patch*                            in the order of their pages
//! ```
//!
//! A page has one patch, unless its patches do not fit each other. Those are kept apart, so that a
//! merge never destroys an intact page.

use pagegate_protocol::patch::{self, Patch};
use pagegate_protocol::{DatabaseId, codec};
use serde::{Deserialize, Serialize};

use super::output::OutputFile;
use super::{Extent, Layer, Source, compute_extent_checksum};
use crate::StorageError;

/// The size at which a block ends. A read of one page verifies its whole block.
const BLOCK_BYTES: usize = 8 << 10;

const RESET_FLAG: u8 = 1;
const HOT_FLAG: u8 = 2;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Block {
    /// The block's end, from the start of the layer. It starts where the previous one ends.
    pub end: u64,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct IndexedPage {
    pub page_index: u32,
    /// An upper bound of the log index of the page's last change.
    pub last_change: u64,
    /// The checksum that the host wrote for the resulting page.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
    flags: u8,
    /// The offset of the page's patches in their block. 0 begins the next block.
    pub block_offset: u16,
    #[serde(skip)]
    pub block_index: u32,
}

impl IndexedPage {
    /// Returns whether the page needs no older layer.
    pub fn is_reset(&self) -> bool {
        self.flags & RESET_FLAG != 0
    }

    pub fn is_hot(&self) -> bool {
        self.flags & HOT_FLAG != 0
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct LayerIndex {
    pub(super) blocks: Vec<Block>,
    pub(super) pages: Vec<IndexedPage>,
}

impl LayerIndex {
    pub(super) fn read(
        source: &mut Source<'_>,
        database: DatabaseId,
        layer: &Layer,
    ) -> Result<Self, StorageError> {
        let (extent, end) = (&layer.extent, layer.extent.get_range().end);
        let start = end - u64::from(layer.index_length);
        let bytes = source.read(extent.file, start..end)?;
        extent.verify_part(database, start, &bytes, extent.checksum)?;
        let mut index: Self =
            codec::decode_next(&mut &bytes[..]).map_err(|_| extent.report_malformed())?;
        let mut block_count = 0u32;
        for page in &mut index.pages {
            block_count += u32::from(page.block_offset == 0);
            page.block_index = block_count.saturating_sub(1);
        }
        let is_well_formed = block_count as usize == index.blocks.len()
            && index.pages.first().is_none_or(|page| page.block_offset == 0)
            && index.pages.is_sorted_by(|left, right| left.page_index < right.page_index)
            && index.blocks.is_sorted_by_key(|block| block.end)
            && index.blocks.last().map_or(0, |block| block.end) == start - extent.offset;
        is_well_formed.then_some(index).ok_or_else(|| extent.report_malformed())
    }

    pub(super) fn find_page(&self, page_index: u32) -> Option<&IndexedPage> {
        // In a base layer a page's position is its index.
        self.pages.get(page_index as usize).filter(|page| page.page_index == page_index).or_else(
            || {
                let found = self.pages.binary_search_by_key(&page_index, |page| page.page_index);
                Some(&self.pages[found.ok()?])
            },
        )
    }

    pub(super) fn get_block_start(&self, block_index: u32) -> u64 {
        block_index.checked_sub(1).map_or(0, |previous| self.blocks[previous as usize].end)
    }

    pub(super) fn count_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.blocks.capacity() * size_of::<Block>()
            + self.pages.capacity() * size_of::<IndexedPage>()
    }
}

/// A [`LayerWriter`] between two jobs.
pub(super) struct OpenLayer {
    offset: u64,
    index: LayerIndex,
    block: Vec<u8>,
}

impl OpenLayer {
    pub fn get_last_page(&self) -> Option<u32> {
        self.index.pages.last().map(|page| page.page_index)
    }
}

/// Appends one layer to a file.
pub(crate) struct LayerWriter<'a> {
    file: &'a mut OutputFile,
    database: DatabaseId,
    offset: u64,
    index: LayerIndex,
    block: Vec<u8>,
    /// The first page whose patches do not give the checksum that the host wrote.
    pub mismatched_page: Option<u32>,
}

impl<'a> LayerWriter<'a> {
    pub fn new(file: &'a mut OutputFile, database: DatabaseId) -> Self {
        let (offset, block) = (file.get_length(), Vec::with_capacity(2 * BLOCK_BYTES));
        Self { file, database, offset, index: LayerIndex::default(), block, mismatched_page: None }
    }

    pub(super) fn suspend(self) -> OpenLayer {
        OpenLayer { offset: self.offset, index: self.index, block: self.block }
    }

    /// Continues a layer, after which nothing has been appended to `file`.
    pub(super) fn resume(file: &'a mut OutputFile, database: DatabaseId, open: OpenLayer) -> Self {
        let OpenLayer { offset, index, block } = open;
        Self { file, database, offset, index, block, mismatched_page: None }
    }

    /// Adds the `patches` of one page, oldest first. Pages are added in ascending order.
    pub fn add_page(
        &mut self,
        patches: &[Patch<'_>],
        last_change: u64,
    ) -> Result<(), StorageError> {
        let reset_index = patches.iter().rposition(|patch| patch.is_reset);
        let patches = &patches[reset_index.unwrap_or(0)..];
        let last = patches.last().expect("a changed page has a patch");
        let previous = self.index.pages.last();
        assert!(previous.is_none_or(|page| page.page_index < last.page_index));
        let start = self.block.len();
        patch::merge_page_patches(patches.iter().copied(), &mut self.block);
        if reset_index.is_some()
            && patches.len() > 1
            && patch::build_page(patch::iter_patches(&self.block[start..])).is_none()
        {
            self.mismatched_page.get_or_insert(last.page_index);
            self.block.truncate(start);
            patches.iter().for_each(|patch| self.block.extend_from_slice(patch.encoded));
        }
        self.index.pages.push(IndexedPage {
            page_index: last.page_index,
            last_change,
            checksum: last.checksum,
            flags: u8::from(reset_index.is_some()) * RESET_FLAG + u8::from(last.is_hot) * HOT_FLAG,
            block_offset: u16::try_from(start).expect("a block ends at BLOCK_BYTES"),
            block_index: self.index.blocks.len() as u32,
        });
        if self.block.len() >= BLOCK_BYTES { self.finish_block() } else { Ok(()) }
    }

    fn finish_block(&mut self) -> Result<(), StorageError> {
        self.file.append(&self.block)?;
        let checksum = compute_extent_checksum(self.database, &self.block);
        self.index.blocks.push(Block { end: self.file.get_length() - self.offset, checksum });
        self.block.clear();
        Ok(())
    }

    /// Returns the number of pages so far that need no older layer.
    pub fn count_whole_pages(&self) -> u32 {
        self.index.pages.iter().filter(|page| page.is_reset()).count() as u32
    }

    /// Writes the index. Returns `None`, and writes nothing, for a layer without pages.
    pub fn finish(mut self, level: u8) -> Result<Option<Layer>, StorageError> {
        let Some(last_change) = self.index.pages.iter().map(|page| page.last_change).max() else {
            return Ok(None);
        };
        if !self.block.is_empty() {
            self.finish_block()?;
        }
        codec::encode_into(&self.index, &mut self.block);
        self.file.append(&self.block)?;
        let extent = Extent {
            file: self.file.id,
            offset: self.offset,
            length: self.file.get_length() - self.offset,
            checksum: compute_extent_checksum(self.database, &self.block),
        };
        let last_page_index = self.index.pages[self.index.pages.len() - 1].page_index;
        let index_length = self.block.len() as u32;
        Ok(Some(Layer { extent, index_length, level, last_change, last_page_index }))
    }
}
