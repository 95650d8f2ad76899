//! The copy of a database that a host keeps current while another host owns it.
//!
//! Invariants:
//! 1. `version.position` is durable, and is not within a batch.
//! 2. Every page of the copy is within `file_size`, and has its contents at that position.
//!
//! An open keeps a page only if the timeline is the same, the page is within the file, its checksum
//! is the adopted one, and it has not changed since the copy's position or has received the patches
//! since. The checksum alone would let one changed page in 2^32 pass.

use pagegate_protocol::patch::{self, Patch, ZERO_PAGE};
use pagegate_protocol::{
    ChangeRequest, Changes, FetchedPage, LogState, Page, PageSelection, Position, Timeline,
    compute_checksum, count_pages,
};

use crate::client::verify_pages;
use crate::instrumentation::{Bug, count_branch, has_bug};

/// Where a host keeps the pages of a copy. It may lose any of them.
pub trait PageStorage {
    fn contains_page(&self, page_index: u32) -> bool;
    /// Returns whether the page is present, and was written with `checksum`.
    fn has_checksum(&self, page_index: u32, checksum: u32) -> bool;
    /// Fills `page`, unless it is absent or damaged. Returns whether it did.
    fn read_page(&self, page_index: u32, page: &mut Page) -> bool;
    /// Stores consecutive pages that are absent. Returns whether all of them fit.
    fn write_pages(&mut self, first_index: u32, pages: &[Page]) -> bool;
    fn remove_page(&mut self, page_index: u32);
    /// Removes the pages from `page_count` on.
    fn truncate_pages(&mut self, page_count: u32);
}

/// What an open needs to know of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CopyVersion {
    timeline: Option<Timeline>,
    pub(crate) position: Position,
    is_complete: bool,
}

impl CopyVersion {
    /// Returns whether the log indexes of the copy and of `state` are comparable.
    pub(crate) fn has_timeline_of(&self, state: &LogState) -> bool {
        self.timeline == state.get_timeline() || has_bug(Bug::KeepPagesOfOtherTimeline)
    }

    /// Returns the request that validates the copy at `head`.
    pub(crate) fn build_open_request(&self, head: Position) -> ChangeRequest {
        let selection =
            if self.is_complete { PageSelection::Listed(Vec::new()) } else { PageSelection::Hot };
        ChangeRequest { since: self.position, adopted_head: Some(head), selection }
    }
}

/// Why a copy does not have what a reply was meant to give it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CopyError {
    #[error("its reply is older than the copy")]
    Outdated,
    #[error("its reply is malformed or fails a checksum")]
    Malformed,
    #[error("the pages cannot be stored")]
    StorageFull,
}

/// Returns whether the patches are well formed, and the whole pages intact and within the file.
pub(crate) fn verify_changes(changes: &Changes) -> bool {
    let page_count = count_pages(changes.state.file_size);
    changes.patch_lists.iter().all(|list| patch::is_valid(list))
        && changes.pages.iter().all(|page| page.page_index < page_count)
        && verify_pages(&changes.pages)
}

#[derive(Debug)]
pub struct PageCopy<S> {
    timeline: Option<Timeline>,
    position: Position,
    file_size: u64,
    /// No page below this index is absent.
    present_page_count: u32,
    storage: S,
}

impl<S: PageStorage> PageCopy<S> {
    /// `storage` is empty.
    pub fn new(storage: S) -> Self {
        let (timeline, position, file_size, present_page_count) = Default::default();
        Self { timeline, position, file_size, present_page_count, storage }
    }

    /// `storage` has every page of `state`, which is durable and whose head is no chunk.
    pub fn from_complete_pages(storage: S, state: &LogState) -> Self {
        let (timeline, position, file_size) =
            (state.get_timeline(), state.head.position, state.file_size);
        Self { timeline, position, file_size, present_page_count: count_pages(file_size), storage }
    }

    pub fn get_position(&self) -> Position {
        self.position
    }

    pub fn get_storage(&self) -> &S {
        &self.storage
    }

    /// Iterates over the absent pages from `first_index` on.
    pub fn iter_absent_pages(&self, first_index: u32) -> impl Iterator<Item = u32> {
        let candidates = first_index.max(self.present_page_count)..count_pages(self.file_size);
        candidates.filter(|index| !self.storage.contains_page(*index))
    }

    pub fn get_version(&self) -> CopyVersion {
        let is_complete = self.iter_absent_pages(0).next().is_none();
        CopyVersion { timeline: self.timeline, position: self.position, is_complete }
    }

    /// Returns the request for the durable changes that the copy lacks, and for `page_indexes`.
    pub fn build_request(&self, page_indexes: Vec<u32>) -> ChangeRequest {
        let selection = PageSelection::Listed(page_indexes);
        ChangeRequest { since: self.position, adopted_head: None, selection }
    }

    /// Applies the reply to a request of [`Self::build_request`]. The invariants hold after an error.
    pub fn apply_changes(&mut self, changes: &Changes) -> Result<(), CopyError> {
        if !verify_changes(changes) {
            return Err(CopyError::Malformed);
        }
        if changes.since != self.position {
            return Err(CopyError::Outdated);
        }
        if !self.get_version().has_timeline_of(&changes.state) {
            count_branch("copy: emptied for another timeline");
            self.truncate(0);
        } else if changes.state.head.position.index < self.position.index {
            count_branch("copy: reply of a lagging replica ignored");
            return Err(CopyError::Outdated);
        }
        self.advance(changes);
        let is_stored = self.store_pages(&changes.pages);
        let first_absent = self.iter_absent_pages(0).next();
        self.present_page_count = first_absent.unwrap_or(count_pages(self.file_size));
        if is_stored { Ok(()) } else { Err(CopyError::StorageFull) }
    }

    /// Returns the pages that are those of a new generation. `changes` is `Opened::changes` of an
    /// open that was given [`Self::get_version`], and the copy has not changed since.
    pub fn into_opened_pages(mut self, changes: &Changes) -> S {
        assert_eq!(changes.since, self.position, "the changes belong to another copy");
        if has_bug(Bug::KeepCopyWithoutValidation) {
            return self.storage;
        }
        self.advance(changes);
        for (checksum, page_index) in changes.iter_checksums().zip(0..) {
            if self.storage.contains_page(page_index)
                && !self.storage.has_checksum(page_index, checksum)
                && !has_bug(Bug::KeepPagesWithOtherChecksum)
            {
                count_branch("copy: page with another checksum removed");
                self.storage.remove_page(page_index);
            }
        }
        self.storage
    }

    /// Moves the copy to `changes.state`. A changed page without a patch that fits is removed.
    fn advance(&mut self, changes: &Changes) {
        let page_count = count_pages(changes.state.file_size);
        if !has_bug(Bug::KeepPagesBeyondFile) {
            self.truncate(page_count);
        }
        let patches = changes.patch_lists.iter().flat_map(|list| patch::iter_patches(list));
        let mut patches: Vec<_> = patches.filter(|patch| patch.page_index < page_count).collect();
        patches.sort_by_key(|patch| patch.page_index);
        for patches in patches.chunk_by(|left, right| left.page_index == right.page_index) {
            self.patch_page(patches);
        }
        for page_index in &changes.stale_page_indexes {
            count_branch("copy: stale page removed");
            self.remove_page(*page_index);
        }
        self.timeline = changes.state.get_timeline();
        (self.position, self.file_size) = (changes.state.head.position, changes.state.file_size);
    }

    /// Applies the `patches` of one page, oldest first.
    fn patch_page(&mut self, patches: &[Patch<'_>]) {
        let Patch { page_index, checksum, .. } = patches[patches.len() - 1];
        if has_bug(Bug::KeepChangedPages) && self.storage.has_checksum(page_index, checksum) {
            return;
        }
        let mut page = ZERO_PAGE;
        let has_base = patches.iter().any(|patch| patch.is_reset)
            || self.storage.read_page(page_index, &mut page);
        self.storage.remove_page(page_index);
        let is_stored = has_base && {
            patches.iter().for_each(|patch| patch.apply(&mut page));
            compute_checksum(&page) == checksum && self.storage.write_pages(page_index, &[page])
        };
        count_branch(if is_stored { "copy: page patched" } else { "copy: patch without a page" });
        if !is_stored {
            self.remove_page(page_index);
        }
    }

    /// Returns whether the storage has taken every page.
    fn store_pages(&mut self, pages: &[FetchedPage]) -> bool {
        let mut buffer = Vec::<Page>::new();
        pages.chunk_by(|left, right| left.page_index + 1 == right.page_index).all(|run| {
            buffer.clear();
            buffer.extend(run.iter().filter_map(|page| page.bytes.as_array()));
            run.iter().for_each(|page| self.remove_page(page.page_index));
            self.storage.write_pages(run[0].page_index, &buffer)
        })
    }

    fn remove_page(&mut self, page_index: u32) {
        self.storage.remove_page(page_index);
        self.present_page_count = self.present_page_count.min(page_index);
    }

    fn truncate(&mut self, page_count: u32) {
        self.storage.truncate_pages(page_count);
        self.present_page_count = self.present_page_count.min(page_count);
    }
}
