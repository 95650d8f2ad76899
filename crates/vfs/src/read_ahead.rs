//! Chooses the pages to fetch together with a missed one. It reads SQLite's structures only as
//! hints: any bytes are safe, and a wrong guess costs a page or a round trip.

use std::sync::Arc;

use pagegate_protocol::{PAGE_SIZE, Page, count_pages};
use rustc_hash::FxHashSet;

use crate::header::SqliteHeader;
use pagegate_host::cache::PageCache;
use pagegate_host::{Error, LocalGeneration};

const MIN_READ_AHEAD_PAGE_COUNT: usize = 16;
const MAX_READ_AHEAD_PAGE_COUNT: usize = 4096;

/// Bounds the search for a missed page's parent. An open installs the interior pages first.
const MAX_SEARCHED_SLOT_COUNT: usize = 1024;

/// Offsets in the header of an interior b-tree page.
const CELL_COUNT_OFFSET: usize = 3;
const RIGHT_CHILD_OFFSET: usize = 8;
const CELL_POINTERS_OFFSET: usize = 12;

/// Fetches `page_index` and the pages that are likely to be needed next. `miss_count` is the number
/// of earlier misses of the same transaction.
pub async fn fetch_with_read_ahead(
    generation: &Arc<LocalGeneration>,
    page_index: u32,
    miss_count: u32,
) -> Result<(), Error> {
    let plan =
        |cache: &PageCache, max_count| plan_read_ahead(cache, page_index, miss_count, max_count);
    generation.fetch_missing_page(page_index, miss_count, plan).await
}

/// Returns absent pages, the most likely first, starting with `page_index` if it is absent.
/// Their number grows fourfold with `miss_count` up to `max_count`, so that a scan needs few round trips.
///
/// A write to a leaf may rebalance it with its b-tree siblings and allocate from the freelist,
/// and a scan continues with those siblings. Overflow pages usually follow in the file.
pub fn plan_read_ahead(
    cache: &PageCache,
    page_index: u32,
    miss_count: u32,
    max_count: usize,
) -> Vec<u32> {
    let full_count =
        (MIN_READ_AHEAD_PAGE_COUNT << (2 * miss_count.min(8))).min(MAX_READ_AHEAD_PAGE_COUNT);
    let limit = full_count.min(max_count);
    let header = cache.peek_page(0);
    let header = header.and_then(|page| page.first_chunk().map(SqliteHeader));
    let header = header.filter(|header| header.get_page_size() == PAGE_SIZE);
    let freelist_trunk = header.and_then(SqliteHeader::get_freelist_trunk);
    // The pages that a scan has passed may have been evicted, and it does not return to them.
    let is_scan = |previous: Option<u32>, next: Option<u32>| {
        miss_count > 0
            && previous.is_some_and(|index| cache.peek_page(index).is_some())
            && next.is_none_or(|index| cache.needs_fetch(index))
    };
    let (left, right) = header.and_then(|_| find_siblings(cache, page_index)).unwrap_or_default();
    let neighbors = match (left.first().copied(), right.first().copied()) {
        (None, _) if page_index > 0 => (Some(page_index - 1), Some(page_index + 1)),
        siblings => siblings,
    };
    let (left_count, right_count, preceding_count) = match neighbors {
        (previous, next) if is_scan(previous, next) => (0, limit, 0),
        (previous, next) if is_scan(next, previous) => (limit, 0, limit),
        _ => (limit / 4, limit / 4, limit / 8),
    };
    let siblings = (0..left.len().max(right.len())).flat_map(|distance| {
        let right = right.get(distance).filter(|_| distance < right_count);
        right.into_iter().chain(left.get(distance).filter(|_| distance < left_count)).copied()
    });
    let candidates = std::iter::once(page_index)
        .chain(freelist_trunk)
        .chain(siblings)
        .chain((0..page_index).rev().take(preceding_count))
        .chain(page_index..count_pages(cache.get_file_size()))
        .chain((0..page_index).rev());
    let mut chosen = FxHashSet::default();
    // In a full cache the fetched pages evict the present candidates. If each of those misses then
    // fetched `limit` further pages, they would evict each other before the scan reaches them.
    let candidate_count = if limit < full_count { limit } else { usize::MAX };
    candidates
        .filter(|index| chosen.insert(*index))
        .take(candidate_count)
        .filter(|index| cache.needs_fetch(*index))
        .take(limit)
        .collect()
}

/// Returns the left and the right siblings of `page_index`, the nearest first, if its parent is in memory.
fn find_siblings(cache: &PageCache, page_index: u32) -> Option<(Vec<u32>, Vec<u32>)> {
    cache.iter_resident_pages().take(MAX_SEARCHED_SLOT_COUNT).find_map(|page| {
        let position = iter_children(page).position(|child| child == page_index)?;
        let mut left: Vec<_> = iter_children(page).take(position).collect();
        left.reverse();
        Some((left, iter_children(page).skip(position + 1).collect()))
    })
}

/// Iterates over the children of an interior b-tree page in key order. Other pages have none.
fn iter_children(page: &Page) -> impl Iterator<Item = u32> {
    let cell_count = read_u16(page, CELL_COUNT_OFFSET).filter(|_| matches!(page[0], 2 | 5));
    cell_count.into_iter().flat_map(move |cell_count| {
        (0..cell_count)
            .map_while(|cell| read_u16(page, CELL_POINTERS_OFFSET + 2 * cell))
            .chain([RIGHT_CHILD_OFFSET])
            .map_while(|offset| read_page_index(page, offset))
    })
}

fn read_u16(page: &Page, offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*page.get(offset..)?.first_chunk()?).into())
}

/// SQLite numbers its pages from 1, and 0 means none.
fn read_page_index(page: &Page, offset: usize) -> Option<u32> {
    u32::from_be_bytes(*page.get(offset..)?.first_chunk()?).checked_sub(1)
}
