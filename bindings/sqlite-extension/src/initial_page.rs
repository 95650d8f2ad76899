//! The first page that SQLite sees until the open returns, so that the open takes no lock.
//!
//! From version 3.49 on, every `SELECT` needs the schema until SQLite has read one of its rows, and
//! so would a call of `pagegate_reopen` after a stop. The page therefore has a placeholder row if
//! the database has an encoding, which SQLite then fixes, and the open then discards the parsed schema.

use pagegate::binding::SqliteHeader;

use crate::file::SCHEMA_COOKIE_RANGE;

/// The first byte of a b-tree page of a table that has no child pages.
const TABLE_LEAF_TYPE: u8 = 13;

/// The size of the database's header and of the b-tree header that follows it.
pub const HEADERS_SIZE: usize = SqliteHeader::SIZE + 8;

/// The last byte of the header's text encoding.
const ENCODING_OFFSET: usize = 59;

pub struct InitialPage {
    pub header: [u8; SqliteHeader::SIZE],
    pub has_placeholder: bool,
}

impl InitialPage {
    /// `bytes` is the start of the real page, or zeros for an empty file.
    pub fn new(bytes: &[u8; HEADERS_SIZE]) -> Self {
        let (header, tree_header) = bytes.split_first_chunk().expect("it has both headers");
        let is_empty = matches!(tree_header, [0 | TABLE_LEAF_TYPE, _, _, 0, 0, ..]);
        Self { header: *header, has_placeholder: !is_empty || SqliteHeader(header).has_encoding() }
    }

    /// Returns the start of the page. The rest is zeros.
    pub fn build_bytes(&self) -> Vec<u8> {
        if !self.has_placeholder {
            return [self.header.as_slice(), &[TABLE_LEAF_TYPE]].concat();
        }
        let encode = |text: &str| match self.header[ENCODING_OFFSET] & 3 {
            2 => text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            3 => text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            _ => text.as_bytes().to_vec(),
        };
        // Each number of the record is below 128, and so is a varint of one byte. Type 8 is the
        // integer 0, which is a view's root page.
        let texts = ["view", "v", "v", "CREATE VIEW v AS SELECT 1"].map(encode);
        let [kind, name, table, sql] = texts.each_ref().map(|text| 2 * text.len() as u8 + 13);
        let record = [&[6, kind, name, table, 8, sql], texts.concat().as_slice()].concat();
        let cell_offset = HEADERS_SIZE as u8 + 2;
        let tree_header = [TABLE_LEAF_TYPE, 0, 0, 0, 1, 0, cell_offset, 0];
        let (cell_pointer, size_and_rowid) = ([0, cell_offset], [record.len() as u8, 1]);
        // A build without `PRAGMA writable_schema` keeps this schema until it finds another cookie.
        let mut header = self.header;
        header[SCHEMA_COOKIE_RANGE.start] ^= 0x40;
        [header.as_slice(), &tree_header, &cell_pointer, &size_and_rowid, &record].concat()
    }
}
