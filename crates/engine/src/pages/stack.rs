//! Finds the patches of each page in a stack of layers and in the patch lists on top of it.

use std::sync::Arc;

use bytes::Bytes;
use pagegate_protocol::patch::{self, Patch};
use pagegate_protocol::{DatabaseId, NodeId, Page};
use pagegate_replication::replica::PatchGroup;

use super::layer::{IndexedPage, LayerIndex};
use super::source::MAX_SKIPPED_BYTES;
use super::{Layer, LayerWriter, Source};
use crate::StorageError;

/// The pages whose blocks are in memory at once.
const WINDOW_PAGE_COUNT: usize = 512;

/// Why the pages of a database cannot be read.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PageError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// Every stored byte is as it was written, but the result is not what the host wrote.
    #[error("the patches of page {0} do not give the checksum that the host wrote")]
    Mismatch(u32),
    #[error("the page checksums differ from those of node {0}, which another member confirmed")]
    Contradicted(NodeId),
}

pub(super) fn report_missing_page(page_index: u32) -> PageError {
    StorageError::Damaged(format!("page {page_index} is missing")).into()
}

/// Builds page `page_index` from its `patches`, and verifies it against the host's checksum.
pub(super) fn build_page(page_index: u32, patches: &[Patch<'_>]) -> Result<Page, PageError> {
    if !patches.iter().any(|patch| patch.is_reset) {
        return Err(report_missing_page(page_index));
    }
    patch::build_page(patches.iter().copied()).ok_or(PageError::Mismatch(page_index))
}

/// What the indexes say about the current version of a page.
#[derive(Clone, Copy, Debug)]
pub(super) struct PageVersion {
    pub page_index: u32,
    pub last_change: u64,
    pub checksum: u32,
    pub is_hot: bool,
}

pub(super) struct Stack<'a> {
    database: DatabaseId,
    /// Oldest first.
    layers: Vec<(Layer, Arc<LayerIndex>)>,
    /// Patches with their log indexes, ordered by page and then from oldest to newest.
    recent: Vec<(u64, Patch<'a>)>,
    /// Whether the blocks beneath a reset patch are read and verified too, as the scrub does.
    pub reads_superseded_blocks: bool,
}

impl<'a> Stack<'a> {
    pub fn new(database: DatabaseId, layers: Vec<(Layer, Arc<LayerIndex>)>) -> Self {
        Self { database, layers, recent: Vec::new(), reads_superseded_blocks: false }
    }

    /// Reads the indexes of `layers`.
    pub fn read(
        source: &mut Source<'_>,
        database: DatabaseId,
        layers: &[Layer],
    ) -> Result<Self, StorageError> {
        let read = |layer: &Layer| Ok((*layer, LayerIndex::read(source, database, layer)?.into()));
        Ok(Self::new(database, layers.iter().map(read).collect::<Result<_, StorageError>>()?))
    }

    /// Puts on top the patches of `groups` for the pages that are `is_needed`.
    pub fn with_recent(
        mut self,
        groups: &'a [PatchGroup],
        is_needed: impl Fn(u32) -> bool,
    ) -> Self {
        let lists = groups.iter().flat_map(|group| group.iter());
        for (index, list) in lists {
            let needed = patch::iter_patches(list).filter(|patch| is_needed(patch.page_index));
            needed.for_each(|patch| self.recent.push((*index, patch)));
        }
        // It is stable. A comparison sort took a fifth of a checkpoint's time.
        radsort::sort_by_key(&mut self.recent, |(_, patch)| patch.page_index);
        self
    }

    /// Like [`Self::with_recent`] for `pages`, which ascend. It parses no other patch of a group that
    /// has been read before.
    pub fn with_listed_recent(mut self, groups: &'a [PatchGroup], pages: &[u32]) -> Self {
        for &page_index in pages {
            self.recent.extend(groups.iter().flat_map(|group| group.iter_page_patches(page_index)));
        }
        self
    }

    /// Lists the newest version of each page below `page_count` that has a patch, in page order.
    pub fn list_versions(&self, page_count: u32) -> Vec<PageVersion> {
        let stored = self.layers.iter().flat_map(|(_, index)| &index.pages).map(|page| {
            let IndexedPage { page_index, last_change, checksum, .. } = *page;
            PageVersion { page_index, last_change, checksum, is_hot: page.is_hot() }
        });
        let pages = self.recent.chunk_by(|left, right| left.1.page_index == right.1.page_index);
        let recent = pages.map(|patches| {
            let (last_change, patch) = patches[patches.len() - 1];
            let Patch { page_index, checksum, is_hot, .. } = patch;
            PageVersion { page_index, last_change, checksum, is_hot }
        });
        let mut versions: Vec<_> =
            stored.chain(recent).filter(|version| version.page_index < page_count).collect();
        versions.sort_by_key(|version| version.page_index);
        versions.dedup_by(|newer, older| {
            let is_same_page = newer.page_index == older.page_index;
            if is_same_page {
                *older = *newer;
            }
            is_same_page
        });
        versions
    }

    pub fn get_first_recent_page(&self) -> Option<u32> {
        self.recent.first().map(|(_, patch)| patch.page_index)
    }

    fn find_recent(&self, page_index: u32) -> &[(u64, Patch<'a>)] {
        let start = self.recent.partition_point(|(_, patch)| patch.page_index < page_index);
        let later = &self.recent[start..];
        &later[..later.partition_point(|(_, patch)| patch.page_index == page_index)]
    }

    /// Calls `visit` with each of `pages`, which ascend, and with its patches from the oldest. They
    /// include every change after `since_index`, and begin no earlier than the last reset.
    pub fn visit_pages<E: From<StorageError>>(
        &self,
        source: &mut Source<'_>,
        pages: &[u32],
        since_index: u64,
        mut visit: impl FnMut(u32, &[Patch<'_>]) -> Result<(), E>,
    ) -> Result<(), E> {
        for window in pages.chunks(WINDOW_PAGE_COUNT) {
            let stored = self.read_window(source, window, since_index)?;
            let (mut remainder, mut patches) = (&stored[..], Vec::new());
            for &page_index in window {
                let count = remainder.iter().take_while(|(page, _)| *page == page_index).count();
                let own = remainder.split_off(..count).expect("counted above");
                patches.clear();
                for (_, bytes) in own.iter().rev() {
                    let is_own = |patch: &Patch<'_>| patch.page_index == page_index;
                    patches.extend(patch::iter_patches(bytes).take_while(is_own));
                }
                let recent = self.find_recent(page_index).iter();
                patches.extend(recent.filter(|(index, _)| *index > since_index).map(|pair| pair.1));
                let start = patches.iter().rposition(|patch| patch.is_reset).unwrap_or(0);
                visit(page_index, &patches[start..])?;
            }
        }
        Ok(())
    }

    /// Adds to `writer` each page below `page_count` that has a patch.
    pub fn copy_pages(
        &self,
        source: &mut Source<'_>,
        page_count: u32,
        writer: &mut LayerWriter<'_>,
    ) -> Result<(), StorageError> {
        let versions = self.list_versions(page_count);
        let pages: Vec<_> = versions.iter().map(|version| version.page_index).collect();
        let mut versions = versions.iter();
        self.visit_pages(source, &pages, 0, |page_index, patches| {
            let version = versions.next().expect("pages has one index for each version");
            if patches.is_empty() {
                return Err(StorageError::Damaged(format!("page {page_index} has log index 0")));
            }
            writer.add_page(patches, version.last_change)
        })
    }

    /// Returns the stored patches that `window` needs, by page and then from the newest. The bytes
    /// of each continue to the end of its block.
    fn read_window(
        &self,
        source: &mut Source<'_>,
        window: &[u32],
        since_index: u64,
    ) -> Result<Vec<(u32, Bytes)>, StorageError> {
        let mut stored = Vec::new();
        if self.layers.is_empty() {
            return Ok(stored);
        }
        let mut incomplete = window.to_vec();
        incomplete.retain(|page| !self.find_recent(*page).iter().any(|(_, patch)| patch.is_reset));
        for (layer, index) in self.layers.iter().rev() {
            let mut needed = Vec::new();
            incomplete.retain(|page_index| {
                let Some(page) = index.find_page(*page_index) else { return true };
                needed.extend((page.last_change > since_index).then_some(page));
                page.last_change > since_index && !page.is_reset() || self.reads_superseded_blocks
            });
            self.read_patches(source, layer, index, &needed, &mut stored)?;
        }
        stored.sort_by_key(|(page_index, _)| *page_index);
        Ok(stored)
    }

    /// Reads and verifies the blocks of `pages`, and appends their patches to `stored`.
    fn read_patches(
        &self,
        source: &mut Source<'_>,
        layer: &Layer,
        index: &LayerIndex,
        pages: &[&IndexedPage],
        stored: &mut Vec<(u32, Bytes)>,
    ) -> Result<(), StorageError> {
        let extent = &layer.extent;
        let get_start =
            |page: &IndexedPage| extent.offset + index.get_block_start(page.block_index);
        let get_end =
            |page: &IndexedPage| extent.offset + index.blocks[page.block_index as usize].end;
        for run in
            pages.chunk_by(|left, right| get_start(right) <= get_end(left) + MAX_SKIPPED_BYTES)
        {
            let run_start = get_start(run[0]);
            let bytes = source.read(extent.file, run_start..get_end(run[run.len() - 1]))?;
            for block_pages in run.chunk_by(|left, right| left.block_index == right.block_index) {
                let (start, end) = (get_start(block_pages[0]), get_end(block_pages[0]));
                let block = bytes.slice((start - run_start) as usize..(end - run_start) as usize);
                let checksum = index.blocks[block_pages[0].block_index as usize].checksum;
                extent.verify_part(self.database, start, &block, checksum)?;
                for page in block_pages {
                    let offset = usize::from(page.block_offset);
                    let first = block.get(offset..).and_then(|at| patch::iter_patches(at).next());
                    if first.is_none_or(|patch| patch.page_index != page.page_index) {
                        return Err(extent.report_malformed());
                    }
                    stored.push((page.page_index, block.slice(offset..)));
                }
            }
        }
        Ok(())
    }
}
