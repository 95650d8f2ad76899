//! Serializes one patch.

use super::mask::ByteMask;
use super::{CopyOperation, Patch, ZERO_PAGE};
use crate::{PAGE_SIZE, Page};

/// A range header takes two bytes, so a shorter gap between ranges is cheaper to include.
pub(super) const MAX_JOINED_GAP: usize = 2;
/// Two varints and the checksum.
const MAX_HEADER_BYTES: usize = 10;

#[derive(Clone, Copy)]
pub(super) struct Header {
    pub page_index: u32,
    pub is_reset: bool,
    pub is_hot: bool,
    pub checksum: u32,
}

impl From<Patch<'_>> for Header {
    fn from(Patch { page_index, is_reset, is_hot, checksum, .. }: Patch<'_>) -> Self {
        Self { page_index, is_reset, is_hot, checksum }
    }
}

impl Header {
    fn write(self, has_copies: bool, list: &mut Vec<u8>) {
        let flags = usize::from(has_copies) << 2
            | usize::from(self.is_hot) << 1
            | usize::from(self.is_reset);
        write_varint((self.page_index as usize) << 3 | flags, list);
        list.extend_from_slice(&self.checksum.to_le_bytes());
    }
}

/// Appends to `list` a reset patch with the ranges of `page` that are not zero.
pub(super) fn write_page(header: Header, page: &Page, list: &mut Vec<u8>) {
    let literals = ByteMask::compare_pages(&ZERO_PAGE, page);
    write_patch(header, &[], page, &literals, MAX_JOINED_GAP, list);
}

/// Like [`write_page`], but the patch is compressed if that saves at least an eighth of it.
pub(super) fn write_compressed_page(header: Header, page: &Page, list: &mut Vec<u8>) {
    let start = list.len();
    write_page(header, page, list);
    let mut block = [0; lz4_flex::block::get_maximum_output_size(PAGE_SIZE)];
    let length =
        lz4_flex::block::compress_into(page, &mut block).expect("block has the maximum size");
    if length + MAX_HEADER_BYTES <= (list.len() - start) / 8 * 7 {
        list.truncate(start);
        header.write(true, list);
        write_varint(length, list);
        list.extend_from_slice(&block[..length]);
    }
}

/// Appends to `list` a patch with `copies`, and with ranges for the bytes of `page` that are in
/// `literals`. A gap of at most `max_gap` bytes between two ranges is also taken from `page`.
pub(super) fn write_patch(
    header: Header,
    copies: &[CopyOperation],
    page: &Page,
    literals: &ByteMask,
    max_gap: usize,
    list: &mut Vec<u8>,
) {
    header.write(!copies.is_empty(), list);
    let length_offset = list.len();
    list.push(0);
    if !copies.is_empty() {
        write_varint(copies.len(), list);
    }
    let mut previous_end = 0;
    for copy in copies {
        for field in [copy.offset - previous_end, copy.length, copy.source] {
            write_varint(field, list);
        }
        previous_end = copy.get_end();
    }
    let (mut previous_end, mut start) = (0, literals.find_set(0));
    while start < PAGE_SIZE {
        let mut end = literals.find_clear(start);
        let mut next_start = literals.find_set(end);
        while next_start < PAGE_SIZE && next_start - end <= max_gap {
            end = literals.find_clear(next_start);
            next_start = literals.find_set(end);
        }
        write_varint(start - previous_end, list);
        write_varint(end - start, list);
        list.extend_from_slice(&page[start..end]);
        (previous_end, start) = (end, next_start);
    }
    let length = list.len() - length_offset - 1;
    list[length_offset] = length as u8;
    if length >= 0x80 {
        list[length_offset] |= 0x80;
        list.insert(length_offset + 1, (length >> 7) as u8);
    }
    // 4,096 one-byte copies take 16 KiB, so the length has at most three varint bytes.
    if length >= 0x4000 {
        list[length_offset + 1] |= 0x80;
        list.insert(length_offset + 2, (length >> 14) as u8);
    }
}

fn write_varint(mut value: usize, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}
