//! Deltas of pages.
//!
//! ```text
//! list   = patch*
//! patch  = varint(page_index << 3 | has_copies << 2 | is_hot << 1 | is_reset)  checksum:u32le
//!          varint(length of the rest)  copies?  range*
//! copies = varint(count)  copy*
//! copy   = varint(bytes skipped since the previous copy)  varint(length)  varint(source offset)
//! range  = varint(bytes skipped since the previous range)  varint(length)  bytes
//! ```
//!
//! A *reset* patch applies to a page of zeros, and any other to the page's previous contents, its
//! *base*. Every copy reads the base; the ranges then overwrite the result. `checksum` is the
//! CRC-32C of the resulting page. Every page of a file, a hole included, begins with a reset patch
//! each time the file grows over it, so a page without one is known to be lost.
//!
//! A reset patch has no copies. With both flags it is *compressed*: its rest is the page as one LZ4
//! block.
//!
//! Patches can be merged without their base. A merged patch writes every byte that one of its parts
//! writes, so if it has no copies it also applies to each version between its base and its result.
//! [`replace_copies`] gives any patch that property.

mod mask;
mod merge;
mod shifts;
mod writer;

use self::mask::ByteMask;
pub use self::merge::{merge_list, merge_page_patches, replace_copies};
use self::writer::{Header, MAX_JOINED_GAP, write_compressed_page, write_patch};
use crate::{MAX_FILE_SIZE, PAGE_SIZE, Page, compute_checksum};

/// A page of zeros.
pub const ZERO_PAGE: Page = [0; PAGE_SIZE];

/// A page that keeps at most this many bytes of its base gets a reset patch. Those bytes are chance
/// matches, which its ranges would include anyway, and a node never reads what a reset supersedes.
const MAX_KEPT_BYTES_OF_RESET: u32 = PAGE_SIZE as u32 / 8;
/// A reset patch with at most this many zeros has one range. Random bytes have about 16.
const MAX_ZEROS_OF_SINGLE_RANGE: u32 = 32;

/// Bytes that a patch takes from another offset of its base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct CopyOperation {
    offset: usize,
    length: usize,
    source: usize,
}

impl CopyOperation {
    fn get_end(&self) -> usize {
        self.offset + self.length
    }

    fn apply<T: Copy>(&self, base: &[T; PAGE_SIZE], page: &mut [T; PAGE_SIZE]) {
        page[self.offset..self.get_end()].copy_from_slice(&base[self.source..][..self.length]);
    }
}

/// One page's change, borrowed from a patch list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Patch<'a> {
    pub page_index: u32,
    pub is_reset: bool,
    /// Whether an open should receive this page at once.
    pub is_hot: bool,
    /// Whether the patch reads its base, and so applies to no other version of the page.
    pub has_copies: bool,
    pub checksum: u32,
    is_compressed: bool,
    operations: &'a [u8],
    /// The whole encoded patch.
    pub encoded: &'a [u8],
}

impl<'a> Patch<'a> {
    /// Parses the patch at the front of `input` and advances `input` past it.
    #[inline(always)]
    fn parse(input: &mut &'a [u8]) -> Option<Self> {
        let start = *input;
        let header = read_varint(input)?;
        let checksum = u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?);
        let length = read_varint(input)?;
        let operations = input.split_off(..length)?;
        (header >> 3 < MAX_FILE_SIZE as usize / PAGE_SIZE).then(|| Self {
            page_index: (header >> 3) as u32,
            is_reset: header & 1 != 0,
            is_hot: header & 2 != 0,
            has_copies: header & 5 == 4,
            is_compressed: header & 5 == 5,
            checksum,
            operations,
            encoded: &start[..start.len() - input.len()],
        })
    }

    /// Calls `visit` with each copy. Returns the encoded ranges, or `None` at a malformed copy.
    #[inline]
    fn visit_copies(&self, mut visit: impl FnMut(CopyOperation)) -> Option<&'a [u8]> {
        let (mut input, mut end) = (self.operations, 0);
        let copy_count = if self.has_copies { read_varint(&mut input)? } else { 0 };
        for _ in 0..copy_count {
            let offset = end + read_varint(&mut input)?;
            let (length, source) = (read_varint(&mut input)?, read_varint(&mut input)?);
            if offset.max(source) + length > PAGE_SIZE {
                return None;
            }
            visit(CopyOperation { offset, length, source });
            end = offset + length;
        }
        Some(input)
    }

    /// Writes the page of a compressed patch to `page`. Returns false if the block is malformed.
    fn decompress(&self, page: &mut Page) -> bool {
        lz4_flex::block::decompress_into(self.operations, page)
            .is_ok_and(|length| length == PAGE_SIZE)
    }

    #[inline]
    fn is_valid(&self) -> bool {
        if self.is_compressed {
            return self.decompress(&mut [0; PAGE_SIZE]);
        }
        self.visit_copies(|_| {}).and_then(|ranges| visit_ranges(ranges, |_, _| {})).is_some()
    }

    /// Turns the base `page` into the result. The caller compares [`Self::checksum`].
    pub fn apply(&self, page: &mut Page) {
        if self.is_reset {
            page.fill(0);
        }
        if self.is_compressed {
            self.decompress(page);
            return;
        }
        let mut ranges = self.operations;
        if self.has_copies {
            let base = *page;
            ranges = self.visit_copies(|copy| copy.apply(&base, page)).unwrap_or_default();
        }
        visit_ranges(ranges, |offset, bytes| page[offset..][..bytes.len()].copy_from_slice(bytes));
    }
}

/// Calls `visit` with the offset and bytes of each range in `input`. Returns `None` at a malformed
/// range.
#[inline]
fn visit_ranges(mut input: &[u8], mut visit: impl FnMut(usize, &[u8])) -> Option<()> {
    let mut offset = 0;
    while !input.is_empty() {
        offset += read_varint(&mut input)?;
        let length = read_varint(&mut input)?;
        if offset + length > PAGE_SIZE {
            return None;
        }
        visit(offset, input.split_off(..length)?);
        offset += length;
    }
    Some(())
}

/// Iterates over the patches of `list`, up to the first malformed one.
pub fn iter_patches(mut list: &[u8]) -> impl Iterator<Item = Patch<'_>> {
    std::iter::from_fn(move || Patch::parse(&mut list)).fuse()
}

/// Returns whether all of `list` is well formed.
pub fn is_valid(mut list: &[u8]) -> bool {
    while !list.is_empty() {
        if !Patch::parse(&mut list).is_some_and(|patch| patch.is_valid()) {
            return false;
        }
    }
    true
}

/// Splits `list` at patch boundaries into lengths of about `target_length` bytes each.
pub fn split_lengths(list: &[u8], target_length: usize) -> Vec<usize> {
    let mut lengths = vec![0];
    for patch in iter_patches(list) {
        match lengths.last_mut() {
            Some(length) if *length < target_length => *length += patch.encoded.len(),
            _ => lengths.push(patch.encoded.len()),
        }
    }
    lengths
}

/// Returns whether `page` starts as an interior b-tree page of SQLite, through which lookups pass.
pub fn is_interior_page(page: &[u8]) -> bool {
    matches!(page, [2 | 5, ..])
}

/// Appends to `list` the patch from `base` to `page`; a reset patch if `base` is `None` or unrelated
/// to `page`. Appends nothing if `base` equals `page`.
pub fn encode_difference(page_index: u32, base: Option<&Page>, page: &Page, list: &mut Vec<u8>) {
    let Some(base) = base else { return encode_reset(page_index, page, list) };
    let mut changed = ByteMask::compare_pages(base, page);
    if changed.is_empty() {
        return;
    }
    let copies = shifts::find_copies(base, page, &mut changed);
    if changed.is_nearly_full(MAX_KEPT_BYTES_OF_RESET) {
        return encode_reset(page_index, page, list);
    }
    let (is_hot, checksum) = (is_interior_page(page), compute_checksum(page));
    let header = Header { page_index, is_reset: false, is_hot, checksum };
    write_patch(header, &copies, page, &changed, MAX_JOINED_GAP, list);
}

fn encode_reset(page_index: u32, page: &Page, list: &mut Vec<u8>) {
    let nonzero = ByteMask::compare_pages(&ZERO_PAGE, page);
    let is_dense = nonzero.is_nearly_full(MAX_ZEROS_OF_SINGLE_RANGE);
    let (is_hot, checksum) = (is_interior_page(page), compute_checksum(page));
    let header = Header { page_index, is_reset: true, is_hot, checksum };
    let literals = if is_dense { &ByteMask::FULL } else { &nonzero };
    write_patch(header, &[], page, literals, MAX_JOINED_GAP, list);
}

/// Appends to `list` a reset patch for `page`, compressed if that is shorter. It is for imports: one
/// host pays for what the network, three WALs and three page stores save.
pub fn encode_compressed_page(page_index: u32, page: &Page, list: &mut Vec<u8>) {
    let (is_hot, checksum) = (is_interior_page(page), compute_checksum(page));
    write_compressed_page(Header { page_index, is_reset: true, is_hot, checksum }, page, list);
}

/// Builds a page from `patches`, oldest first. Returns `None` unless one of them is a reset patch
/// and the result has the checksum that the last one states.
pub fn build_page<'a>(patches: impl IntoIterator<Item = Patch<'a>>) -> Option<Page> {
    let (mut page, mut has_base, mut checksum) = (ZERO_PAGE, false, 0);
    for patch in patches {
        patch.apply(&mut page);
        has_base |= patch.is_reset;
        checksum = patch.checksum;
    }
    (has_base && compute_checksum(&page) == checksum).then_some(page)
}

/// Reads a varint of at most three bytes, which covers every field of a patch.
#[inline(always)]
fn read_varint(input: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for shift in [0, 7, 14] {
        let byte = *input.split_off_first()?;
        value |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
