//! Reads pages and changes from an image and the patches on top of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use pagegate_protocol::patch::{self, Patch};
use pagegate_protocol::{
    DatabaseId, FetchedPage, Page, PageSelection, codec, compute_checksum, count_pages,
};
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};
use pagegate_replication::replica::{ImageLocation, PageView};

use super::table::{PageTable, Piece};
use super::{Images, format_name};
use crate::{DataFile, StorageError};

/// An open returns the first pages, where SQLite keeps the schema and the roots, then interior
/// b-tree pages, then the most recently changed pages.
const HOT_LEADING_COUNT: u32 = 48;
const HOT_INTERIOR_COUNT: usize = 128;
const HOT_RECENT_COUNT: usize = 48;
/// The size after which `read_changes` starts another patch list.
const LIST_BYTES: usize = 256 << 10;

/// A patch of a view, with its log index.
pub(super) type RecentPatch<'a> = (u64, Patch<'a>);

/// An open image, or an empty one, with the patches of a view.
pub(super) struct ViewReader<'a> {
    pub file: Option<DataFile>,
    pub table: Arc<PageTable>,
    /// Ordered by page, then from oldest to newest.
    pub recent: Vec<RecentPatch<'a>>,
    pub page_count: u32,
}

fn report_lost_page(page_index: u32) -> StorageError {
    StorageError::Damaged(format!("page {page_index} is missing or fails its checksum"))
}

impl<'a> ViewReader<'a> {
    fn find_recent(&self, page_index: u32) -> &[RecentPatch<'a>] {
        let start = self.recent.partition_point(|(_, patch)| patch.page_index < page_index);
        let count =
            self.recent[start..].partition_point(|(_, patch)| patch.page_index == page_index);
        &self.recent[start..start + count]
    }

    /// Returns the log index of a page's last change.
    pub fn get_log_index(&self, page_index: u32) -> u64 {
        let recent = self.find_recent(page_index).last().map(|(log_index, _)| *log_index);
        recent
            .or(self.table.find_piece(page_index).map(|piece| piece.log_index))
            .unwrap_or(u64::MAX)
    }

    /// Reads a piece. Returns its patch and the previous piece.
    fn read_piece(
        &self,
        page_index: u32,
        piece: Piece,
    ) -> Result<(Vec<u8>, Option<Piece>), StorageError> {
        let file = self.file.as_ref().ok_or_else(|| report_lost_page(page_index))?;
        let mut bytes = file.read_range(piece.offset.into(), piece.length.into())?;
        let parse = || {
            let (checksum, mut body) = bytes.split_first_chunk()?;
            (compute_checksum(body) == u32::from_le_bytes(*checksum)).then_some(())?;
            let previous: Option<Piece> = codec::decode_next(&mut body).ok()?;
            let is_expected = patch::iter_patches(body).next()?.page_index == page_index
                && previous.is_none_or(|previous| previous.offset < piece.offset);
            is_expected.then_some((bytes.len() - body.len(), previous))
        };
        let (header_length, previous) = parse().ok_or_else(|| report_lost_page(page_index))?;
        bytes.drain(..header_length);
        Ok((bytes, previous))
    }

    /// Calls `consume` with patches, oldest first, that include every change to a page after
    /// `since_index`, and with the piece of the first one if that is stored.
    fn with_patches<T>(
        &self,
        page_index: u32,
        since_index: u64,
        consume: impl FnOnce(&[Patch<'_>], Option<Piece>) -> T,
    ) -> Result<T, StorageError> {
        let recent = self.find_recent(page_index);
        let reset_offset = recent.iter().rposition(|(_, patch)| patch.is_reset);
        let (mut stored, mut oldest) = (Vec::new(), None);
        if reset_offset.is_none() {
            let mut next = Some(
                self.table.find_piece(page_index).ok_or_else(|| report_lost_page(page_index))?,
            );
            while let Some(piece) = next.filter(|piece| piece.log_index > since_index) {
                let (bytes, previous) = self.read_piece(page_index, piece)?;
                stored.push(bytes);
                (oldest, next) = (Some(piece), previous);
            }
        }
        let recent =
            recent[reset_offset.unwrap_or(0)..].iter().filter(|(index, _)| *index > since_index);
        let stored = stored.iter().rev().flat_map(|bytes| patch::iter_patches(bytes));
        Ok(consume(&stored.chain(recent.map(|(_, patch)| *patch)).collect::<Vec<_>>(), oldest))
    }

    /// Returns a page, verified against the checksum that its writer computed.
    fn read_page(&self, page_index: u32) -> Result<(Page, u32), StorageError> {
        let build = |patches: &[Patch<'_>], _| {
            Some((patch::build_page(patches.iter().copied())?, patches.last()?.checksum))
        };
        self.with_patches(page_index, 0, build)?.ok_or_else(|| report_lost_page(page_index))
    }

    /// Appends to `list` one patch with a page's changes after `since_index`, if it has any. It
    /// applies to the page at any index from `since_index` on. One that holds the whole page is
    /// verified.
    pub fn merge_changes(
        &self,
        page_index: u32,
        since_index: u64,
        list: &mut Vec<u8>,
    ) -> Result<(), StorageError> {
        let start = list.len();
        self.with_patches(page_index, since_index, |patches, _| {
            patch::merge_page_patches(patches.iter().copied(), list);
        })?;
        let merged = patch::iter_patches(&list[start..]).next();
        let is_whole = since_index == 0 || merged.is_some_and(|patch| patch.is_reset);
        if is_whole && patch::build_page(merged).is_none() {
            return Err(report_lost_page(page_index));
        }
        if merged.is_some_and(|patch| patch.has_copies) && !has_bug(Bug::CopiesInSnapshot) {
            count_branch("image: copies replaced in a snapshot");
            let (encoded, (page, _)) = (list.split_off(start), self.read_page(page_index)?);
            patch::iter_patches(&encoded).for_each(|old| patch::replace_copies(old, &page, list));
        }
        Ok(())
    }

    /// Appends to `list` one patch with all changes since a page was last stored whole. Returns the
    /// piece on which it applies, or `None` if the patch holds the whole page because that is
    /// hardly longer. The page is verified.
    pub fn collapse_pieces(
        &self,
        page_index: u32,
        list: &mut Vec<u8>,
    ) -> Result<Option<Piece>, StorageError> {
        self.with_patches(page_index, 0, |patches, oldest| {
            patch::build_page(patches.iter().copied())?;
            let start = list.len();
            patch::merge_page_patches(patches[1..].iter().copied(), list);
            let length = list.len() - start;
            let base = oldest.filter(|base| length > 0 && length < usize::from(base.length) / 2);
            if base.is_some() {
                count_branch("image: pieces collapsed on a whole page");
            } else {
                list.truncate(start);
                patch::merge_page_patches(patches.iter().copied(), list);
            }
            Some(base)
        })?
        .ok_or_else(|| report_lost_page(page_index))
    }

    fn select_hot_pages(&self) -> BTreeSet<u32> {
        let stored =
            (0..self.page_count).filter_map(|page| Some((page, self.table.find_piece(page)?)));
        let stored = stored.map(|(page, piece)| (piece.log_index, page, piece.is_hot));
        let recent = self
            .recent
            .iter()
            .map(|(log_index, patch)| (*log_index, patch.page_index, patch.is_hot));
        let mut candidates: Vec<_> = stored.chain(recent).collect();
        candidates.sort_unstable_by(|left, right| right.cmp(left));
        let mut pages: BTreeSet<_> = (0..HOT_LEADING_COUNT.min(self.page_count)).collect();
        for (needs_interior, count) in [(true, HOT_INTERIOR_COUNT), (false, HOT_RECENT_COUNT)] {
            let eligible = candidates.iter().filter(|(_, _, is_hot)| *is_hot || !needs_interior);
            eligible.filter(|(_, page, _)| pages.insert(*page)).take(count).for_each(drop);
        }
        pages
    }
}

impl Images {
    /// Opens `view`, with the recent patches of the pages for which `is_needed` holds.
    pub(super) fn open_view<'a>(
        &self,
        view: &'a PageView,
        is_needed: impl Fn(u32) -> bool,
    ) -> Result<ViewReader<'a>, StorageError> {
        let page_count = count_pages(view.file_size);
        // The lists are scattered over many frames. Independent loads overlap their cache misses.
        let cache_lines =
            view.iter_patch_lists().flat_map(|(_, list)| list.iter().step_by(64).take(4));
        std::hint::black_box(cache_lines.fold(0, |sum, byte| sum ^ byte));
        let mut recent: Vec<_> = (view.iter_patch_lists())
            .flat_map(|(log_index, list)| {
                patch::iter_patches(list).map(|patch| (*log_index, patch))
            })
            .filter(|(_, patch)| patch.page_index < page_count && is_needed(patch.page_index))
            .collect();
        recent.sort_by_key(|(_, patch)| patch.page_index);
        let Some(image) = view.image else {
            return Ok(ViewReader { file: None, table: Arc::default(), recent, page_count });
        };
        let file = self.disk.open(&format_name(image.file_number))?;
        let load = || PageTable::load(&file, view.database, image.length).map(Arc::new);
        let table = self.tables.get_or_insert_with(&image, load)?;
        Ok(ViewReader { file: Some(file), table, recent, page_count })
    }

    pub fn read_pages(
        &self,
        view: &PageView,
        selection: &PageSelection,
    ) -> Result<Vec<FetchedPage>, StorageError> {
        let listed = match selection {
            PageSelection::Hot => None,
            PageSelection::Listed(pages) => Some(pages.iter().copied().collect::<BTreeSet<_>>()),
        };
        let reader =
            self.open_view(view, |page| listed.as_ref().is_none_or(|pages| pages.contains(&page)))?;
        let read = |&page_index: &u32| {
            let (page, checksum) = reader.read_page(page_index)?;
            Ok(FetchedPage { page_index, checksum, bytes: Bytes::copy_from_slice(&page) })
        };
        listed
            .unwrap_or_else(|| reader.select_hot_pages())
            .range(..reader.page_count)
            .map(read)
            .collect()
    }

    /// Returns patch lists that bring any state from `since_index` on up to `view`.
    pub fn read_changes(
        &self,
        view: &PageView,
        since_index: u64,
    ) -> Result<Vec<Bytes>, StorageError> {
        let reader = self.open_view(view, |_| true)?;
        let (mut lists, mut list) = (Vec::new(), Vec::new());
        for page_index in 0..reader.page_count {
            reader.merge_changes(page_index, since_index, &mut list)?;
            if list.len() >= LIST_BYTES {
                lists.push(Bytes::copy_from_slice(&list));
                list.clear();
            }
        }
        // The last list may be empty. It still makes the receiver write the new file size.
        lists.push(list.into());
        Ok(lists)
    }

    /// Reads the directories and every page of an image from the disk.
    pub fn verify(&self, database: DatabaseId, image: ImageLocation) -> Result<(), StorageError> {
        let file = self.disk.open_direct(&format_name(image.file_number))?;
        let table = Arc::new(PageTable::load(&file, database, image.length)?);
        let page_count = table.pieces.len() as u32;
        let reader = ViewReader { file: Some(file), table, recent: Vec::new(), page_count };
        (0..page_count).try_for_each(|page_index| reader.read_page(page_index).map(drop))
    }
}
