//! Finds the changed bytes of a page that exist at another offset of its base.
//!
//! SQLite shifts a b-tree page's cell pointers at each insert or delete, and its cells when it
//! defragments or rebalances the page. The search is a heuristic: the patch's ranges are computed
//! after the copies have been applied, so a poor copy costs bytes and nothing else.

use super::CopyOperation;
use super::mask::ByteMask;
use crate::{PAGE_SIZE, Page};

/// A page with fewer changed bytes is not searched.
const MIN_CHANGED_BYTES: u32 = 48;
/// A copy must replace this many changed bytes, to pay for itself and for splitting a range.
const MIN_SAVED_BYTES: u32 = 8;
/// Matches at one distance become one copy across a gap of up to this many bytes.
const MAX_COPIED_GAP: usize = 8;
const INDEX_BITS: u32 = 10;
const KEY_BYTES: usize = size_of::<u64>();
const CELL_POINTER_BYTES: usize = 2;
const CELL_COUNT_OFFSET: usize = 3;
const CONTENT_START_OFFSET: usize = 5;
const LEAF_HEADER_BYTES: usize = 8;

/// Maps the hash of [`KEY_BYTES`] bytes to a multiple of it at which the base may have them.
type Index = [u16; 1 << INDEX_BITS];

/// Returns copies from `base` for `page`, in offset order, and replaces `changed` with the bytes
/// that still differ after them.
#[inline]
pub(super) fn find_copies(base: &Page, page: &Page, changed: &mut ByteMask) -> Vec<CopyOperation> {
    if !changed.has_at_least(MIN_CHANGED_BYTES) || is_replaced_overflow(base, page, changed) {
        return Vec::new();
    }
    let copies = search_copies(base, page, changed, find_search_end(base, page, changed));
    if !copies.is_empty() {
        let mut copied = *base;
        copies.iter().for_each(|copy| copy.apply(base, &mut copied));
        *changed = ByteMask::compare_pages(&copied, page);
    }
    copies
}

/// Returns whether `page` looks like a part of a large value that is unrelated to `base`. SQLite's
/// overflow pages start with a page number, whose high byte is 0, and shift only as a whole.
fn is_replaced_overflow(base: &Page, page: &Page, changed: &ByteMask) -> bool {
    let (start, end) = (PAGE_SIZE / 2, PAGE_SIZE / 2 + KEY_BYTES);
    page[0] == 0
        && changed.count_in_range(start..end) > KEY_BYTES as u32 / 2
        && memchr::memmem::find(base, &page[start..end]).is_none()
}

/// Returns the offset from which no copy is expected. If a b-tree leaf has only gained cells, those
/// are new data, and only its cell pointers can have shifted.
fn find_search_end(base: &Page, page: &Page, changed: &ByteMask) -> usize {
    let read_field =
        |page: &Page, offset| usize::from(u16::from_be_bytes([page[offset], page[offset + 1]]));
    let has_only_new_cells = matches!(page[0], 10 | 13)
        && read_field(page, CELL_COUNT_OFFSET) > read_field(base, CELL_COUNT_OFFSET)
        && changed.find_set(read_field(base, CONTENT_START_OFFSET)) == PAGE_SIZE;
    if !has_only_new_cells {
        return PAGE_SIZE;
    }
    // An append shifts none.
    let pointers_end = LEAF_HEADER_BYTES + CELL_POINTER_BYTES * read_field(base, CELL_COUNT_OFFSET);
    if changed.find_set(LEAF_HEADER_BYTES) >= pointers_end { 0 } else { pointers_end }
}

#[inline(never)]
fn search_copies(base: &Page, page: &Page, changed: &ByteMask, end: usize) -> Vec<CopyOperation> {
    let mut index = None;
    let mut copies: Vec<CopyOperation> = Vec::new();
    let (mut offset, mut miss_count) = (changed.find_set(0), 0);
    // The end of the last copy, and its source offset minus its offset.
    let (mut floor, mut distance) = (0, CELL_POINTER_BYTES);
    while let Some(key) = read_key(page, offset).filter(|_| offset < end) {
        let has_key = |source: &usize| read_key(base, *source) == Some(key);
        let source = Some(offset.wrapping_add(distance)).filter(has_key).or_else(|| {
            let index = index.get_or_insert_with(|| build_index(base));
            Some(usize::from(index[hash_key(key)])).filter(has_key)
        });
        let Some(source) = source else {
            // The step grows in data that has no matches. An odd one meets every alignment.
            miss_count += 1;
            offset = changed.find_set(offset + (miss_count / KEY_BYTES * 2 + 1));
            continue;
        };
        let copy = extend_match(base, page, offset, source, floor);
        offset = changed.find_set(copy.get_end());
        let copy_distance = copy.source.wrapping_sub(copy.offset);
        match copies.last_mut() {
            Some(last) if copy_distance == distance && copy.offset - floor <= MAX_COPIED_GAP => {
                last.length = copy.get_end() - last.offset;
            }
            _ if changed.count_in_range(copy.offset..copy.get_end()) >= MIN_SAVED_BYTES => {
                copies.push(copy);
            }
            _ => continue,
        }
        (floor, distance, miss_count) = (copy.get_end(), copy_distance, 0);
    }
    copies
}

#[inline(never)]
fn build_index(base: &Page) -> Index {
    let mut index = [0; 1 << INDEX_BITS];
    for (number, key) in base.as_chunks::<KEY_BYTES>().0.iter().enumerate() {
        index[hash_key(u64::from_le_bytes(*key))] = (number * KEY_BYTES) as u16;
    }
    index
}

#[inline(always)]
fn read_key(page: &Page, offset: usize) -> Option<u64> {
    Some(u64::from_le_bytes(*page.get(offset..)?.first_chunk()?))
}

#[inline(always)]
fn hash_key(key: u64) -> usize {
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - INDEX_BITS)) as usize
}

/// Returns the longest match through `offset` of `page` and `source` of `base` that starts at or
/// after `floor`.
fn extend_match(
    base: &Page,
    page: &Page,
    offset: usize,
    source: usize,
    floor: usize,
) -> CopyOperation {
    let preceding = page[floor..offset].iter().rev().zip(base[..source].iter().rev());
    let back_length = preceding.take_while(|(left, right)| left == right).count();
    let length = back_length + count_equal_bytes(&page[offset..], &base[source..]);
    CopyOperation { offset: offset - back_length, length, source: source - back_length }
}

/// Returns the length of the common prefix of `left` and `right`.
fn count_equal_bytes(left: &[u8], right: &[u8]) -> usize {
    let chunks = left.as_chunks::<16>().0.iter().zip(right.as_chunks::<16>().0);
    let mut length = 0;
    for (left, right) in chunks {
        let difference = u128::from_le_bytes(*left) ^ u128::from_le_bytes(*right);
        if difference != 0 {
            return length + difference.trailing_zeros() as usize / 8;
        }
        length += 16;
    }
    let remainder = left[length..].iter().zip(&right[length..]);
    length + remainder.take_while(|(left, right)| left == right).count()
}
