//! Reads the pages of a database for hosts, for peers and for the scrub.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use pagegate_protocol::patch;
use pagegate_protocol::{DatabaseId, FetchedPage, PageSelection, count_pages};
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};
use pagegate_replication::replica::PageView;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::layer::LayerIndex;
use super::source::MAX_SKIPPED_BYTES;
use super::stack::{PageVersion, Stack, build_page, report_missing_page};
use super::{Entry, Extent, Layer, PageError, Source};
use crate::StorageError;

/// An open returns the first pages, where SQLite keeps the schema and the roots, then interior
/// b-tree pages, then the most recently changed pages.
const HOT_LEADING_COUNT: u32 = 48;
const HOT_INTERIOR_COUNT: usize = 128;
const HOT_RECENT_COUNT: usize = 48;
/// The size after which `read_changes` starts another patch list.
const LIST_BYTES: usize = 256 << 10;

#[derive(Clone)]
struct IndexWeighter;

impl Weighter<Extent, Arc<LayerIndex>> for IndexWeighter {
    fn weight(&self, _: &Extent, index: &Arc<LayerIndex>) -> u64 {
        (128 + index.count_memory_bytes()) as u64
    }
}

/// The indexes of the databases that are being read. Checkpoints and merges do not use it.
pub(crate) struct IndexCache(Cache<Extent, Arc<LayerIndex>, IndexWeighter>);

impl Default for IndexCache {
    fn default() -> Self {
        Self::new(crate::StorageOptions::default().layer_cache_bytes)
    }
}

impl IndexCache {
    pub fn new(capacity_bytes: u64) -> Self {
        // A low estimate of the item count gives few cache shards, each large enough for any index.
        Self(Cache::with_weighter((capacity_bytes >> 19) as usize, capacity_bytes, IndexWeighter))
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.weight()
    }
}

/// A view with the layers beneath its patches.
pub(crate) struct StoredView<'a> {
    pub view: &'a PageView,
    pub layers: &'a [Layer],
    pub source: Source<'a>,
    pub cache: &'a IndexCache,
}

impl<'a> StoredView<'a> {
    /// Opens the layers that changed after `since_index`, with the recent patches of the pages that
    /// are `is_needed`.
    fn open_stack(
        &mut self,
        since_index: u64,
        is_needed: impl Fn(u32) -> bool,
    ) -> Result<Stack<'a>, StorageError> {
        Ok(self.open_layers(since_index)?.with_recent(&self.view.patch_groups, is_needed))
    }

    /// Opens all layers, with the recent patches of `pages`, which ascend.
    fn open_pages(&mut self, pages: &[u32]) -> Result<Stack<'a>, StorageError> {
        Ok(self.open_layers(0)?.with_listed_recent(&self.view.patch_groups, pages))
    }

    fn open_layers(&mut self, since_index: u64) -> Result<Stack<'a>, StorageError> {
        let (database, mut layers) = (self.view.database, Vec::new());
        for layer in self.layers.iter().filter(|layer| layer.last_change > since_index) {
            let index = self.cache.0.get_or_insert_with(&layer.extent, || {
                // The blocks of a small layer come with its index.
                let is_small = |extent: &&Extent| extent.length <= MAX_SKIPPED_BYTES;
                self.source.preload(Some(&layer.extent).filter(is_small));
                LayerIndex::read(&mut self.source, database, layer).map(Arc::new)
            })?;
            layers.push((*layer, index));
        }
        Ok(Stack::new(database, layers))
    }

    pub fn read_pages(&mut self, selection: &PageSelection) -> Result<Vec<FetchedPage>, PageError> {
        let page_count = count_pages(self.view.file_size);
        let (stack, selected) = match selection {
            PageSelection::Hot => {
                let stack = self.open_stack(0, |_| true)?;
                let hot_pages = select_hot_pages(stack.list_versions(page_count));
                (stack, hot_pages)
            }
            PageSelection::Listed(pages) => {
                let listed: BTreeSet<_> = pages.iter().copied().collect();
                (self.open_pages(&Vec::from_iter(listed.iter().copied()))?, listed)
            }
        };
        let selected: Vec<_> = selected.range(..page_count).copied().collect();
        let mut pages = Vec::with_capacity(selected.len());
        stack.visit_pages(&mut self.source, &selected, 0, |page_index, patches| {
            let bytes = Bytes::copy_from_slice(&build_page(page_index, patches)?);
            let checksum = patches.last().expect("the page was built").checksum;
            pages.push(FetchedPage { page_index, checksum, bytes });
            Ok::<_, PageError>(())
        })?;
        Ok(pages)
    }

    /// Returns patch lists that bring any state from `since_index` on up to the view. They cover at
    /// most `max_page_count` pages from `first_page` on, and come with the page at which a later call
    /// continues, if one is needed. Each patch that holds a whole page is verified.
    pub fn read_changes(
        &mut self,
        since_index: u64,
        first_page: u32,
        max_page_count: usize,
    ) -> Result<(Vec<Bytes>, Option<u32>), PageError> {
        let (stack, mut changed) = self.find_changed_pages(since_index, first_page)?;
        let next_page = changed.get(max_page_count).copied();
        changed.truncate(max_page_count);
        Ok((self.build_patch_lists(&stack, &changed, since_index)?, next_page))
    }

    /// Returns the pages from `first_page` on whose last change may be after `since_index`, and the
    /// stack of those changes.
    pub(super) fn find_changed_pages(
        &mut self,
        since_index: u64,
        first_page: u32,
    ) -> Result<(Stack<'a>, Vec<u32>), PageError> {
        if first_page == 0 {
            // The indexes, and each window of pages, would otherwise read a small part of every layer.
            let changed_layers = self.layers.iter().filter(|layer| layer.last_change > since_index);
            self.source.preload(changed_layers.map(|layer| &layer.extent));
        }
        let stack = self.open_stack(since_index, |page| page >= first_page)?;
        let page_count = count_pages(self.view.file_size);
        let changed: Vec<_> = if since_index == 0 {
            (first_page..page_count).collect()
        } else {
            let versions = stack.list_versions(page_count).into_iter();
            let changed = versions.filter(|page| page.last_change > since_index);
            changed.map(|page| page.page_index).filter(|page| *page >= first_page).collect()
        };
        Ok((stack, changed))
    }

    /// As [`Self::read_changes`], for some of the results of [`Self::find_changed_pages`].
    pub(super) fn build_patch_lists(
        &mut self,
        stack: &Stack<'_>,
        changed: &[u32],
        since_index: u64,
    ) -> Result<Vec<Bytes>, PageError> {
        let (mut lists, mut with_copies) = (PatchLists::default(), Vec::new());
        stack.visit_pages(&mut self.source, changed, since_index, |page_index, patches| {
            let start = lists.open.len();
            patch::merge_page_patches(patches.iter().copied(), &mut lists.open);
            let merged = patch::iter_patches(&lists.open[start..]).next();
            let merged = merged.ok_or_else(|| report_missing_page(page_index))?;
            if since_index == 0 || merged.is_reset {
                build_page(page_index, &[merged])?;
            } else if merged.has_copies && !has_bug(Bug::CopiesInSnapshot) {
                with_copies.extend(lists.open.drain(start..));
            }
            lists.close_if_full();
            Ok::<_, PageError>(())
        })?;
        if !with_copies.is_empty() {
            count_branch("pages: copies replaced in a snapshot");
            self.replace_copies(&with_copies, &mut lists)?;
        }
        // The last list may be empty. It still makes the receiver write the new file size.
        lists.closed.push(lists.open.into());
        Ok(lists.closed)
    }

    /// Adds to `lists` each patch of `list` in a form without copies, which needs its whole page.
    fn replace_copies(&mut self, list: &[u8], lists: &mut PatchLists) -> Result<(), PageError> {
        let pages: Vec<_> = patch::iter_patches(list).map(|patch| patch.page_index).collect();
        let stack = self.open_pages(&pages)?;
        let mut originals = patch::iter_patches(list);
        stack.visit_pages(&mut self.source, &pages, 0, |page_index, patches| {
            let original = originals.next().expect("pages has one index for each patch");
            patch::replace_copies(original, &build_page(page_index, patches)?, &mut lists.open);
            lists.close_if_full();
            Ok(())
        })
    }

    /// Returns a hash of the checksums of all pages.
    pub fn compute_digest(&mut self) -> Result<u64, PageError> {
        Ok(super::compute_extent_checksum(self.view.database, &self.list_checksums()?))
    }

    /// Returns the checksum of each page, as `u32le`. It reads only the indexes.
    pub fn list_checksums(&mut self) -> Result<Vec<u8>, PageError> {
        let page_count = count_pages(self.view.file_size);
        let versions = self.open_stack(0, |_| true)?.list_versions(page_count);
        let is_present =
            |page: &u32| versions.get(*page as usize).is_some_and(|v| v.page_index == *page);
        if let Some(missing) = (0..page_count).find(|page| !is_present(page)) {
            return Err(report_missing_page(missing));
        }
        let checksums: Vec<_> = versions.iter().map(|page| page.checksum.to_le_bytes()).collect();
        Ok(checksums.into_flattened())
    }
}

#[derive(Default)]
struct PatchLists {
    closed: Vec<Bytes>,
    open: Vec<u8>,
}

impl PatchLists {
    fn close_if_full(&mut self) {
        if self.open.len() >= LIST_BYTES {
            self.closed.push(Bytes::copy_from_slice(&self.open));
            self.open.clear();
        }
    }
}

fn select_hot_pages(mut versions: Vec<PageVersion>) -> BTreeSet<u32> {
    versions.sort_unstable_by_key(|page| std::cmp::Reverse((page.last_change, page.page_index)));
    let mut pages: BTreeSet<_> = (0..HOT_LEADING_COUNT).collect();
    for (needs_interior, count) in [(true, HOT_INTERIOR_COUNT), (false, HOT_RECENT_COUNT)] {
        let eligible = versions.iter().filter(|page| page.is_hot || !needs_interior);
        eligible.filter(|page| pages.insert(page.page_index)).take(count).for_each(drop);
    }
    pages
}

pub(crate) const ALL_PAGES: Range<u32> = 0..u32::MAX;

/// Reads every byte that the layers of `entry` have of `pages`, and builds those pages.
pub(crate) fn verify_layers(
    source: &mut Source<'_>,
    database: DatabaseId,
    entry: &Entry,
    pages: Range<u32>,
) -> Result<(), PageError> {
    let page_count = count_pages(entry.base.file_size);
    let end = entry.layers.iter().map(|layer| layer.last_page_index + 1).fold(page_count, u32::max);
    let mut stack = Stack::read(source, database, &entry.layers)?;
    stack.reads_superseded_blocks = true;
    let pages: Vec<_> = (pages.start..pages.end.min(end)).collect();
    stack.visit_pages(source, &pages, 0, |page_index, patches| {
        if page_index < page_count { build_page(page_index, patches).map(drop) } else { Ok(()) }
    })
}

/// Builds every page of each of `views`, which have `layers` beneath their patches.
pub(crate) fn verify_views(
    source: &mut Source<'_>,
    layers: &[Layer],
    views: &[PageView],
) -> Result<(), PageError> {
    views.iter().try_for_each(|view| {
        let stack = Stack::read(source, view.database, layers)?;
        let pages: Vec<_> = (0..count_pages(view.file_size)).collect();
        stack.with_recent(&view.patch_groups, |_| true).visit_pages(
            source,
            &pages,
            0,
            |page_index, patches| build_page(page_index, patches).map(drop),
        )
    })
}
