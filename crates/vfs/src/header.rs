//! The fields of SQLite's database header; see <https://www.sqlite.org/fileformat.html>.

use std::ops::Range;

/// The first bytes of every database that is not empty.
pub const MAGIC: &[u8] = b"SQLite format 3\0";

/// The offsets of the write and read versions, which are 2 in WAL mode.
pub const FORMAT_VERSION_RANGE: Range<usize> = 18..20;

/// The change counter, and the fields that SQLite writes along with it.
pub(crate) const COUNTER_RANGES: [Range<usize>; 2] = [24..28, 92..100];

/// The bytes that the format reserves for expansion, which must be zero.
const UNUSED_RANGE: Range<usize> = 72..92;

/// The result of [`SqliteHeader::get_layout`].
pub type Layout = [u32; 8];

/// The start of a database file. Its fields are not validated.
#[derive(Clone, Copy)]
pub struct SqliteHeader<'a>(pub &'a [u8; SqliteHeader::SIZE]);

impl SqliteHeader<'_> {
    /// The length of the header in bytes.
    pub const SIZE: usize = 100;

    fn read_u32(self, offset: usize) -> u32 {
        u32::from_be_bytes(self.0.as_chunks().0[offset / 4])
    }

    /// Returns SQLite's `page_size`.
    pub fn get_page_size(self) -> usize {
        match self.read_u32(16) >> 16 {
            1 => 1 << 16,
            page_size => page_size as usize,
        }
    }

    /// Returns whether pages end with bytes for a codec or a checksum, which then covers the header.
    pub fn has_reserved_space(self) -> bool {
        self.0[20] != 0
    }

    /// Returns false if a codec has encrypted the header, or all but its start as SQLCipher's
    /// `cipher_plaintext_header_size` does.
    pub(crate) fn is_plaintext(self) -> bool {
        let has_ciphertext = self.0[UNUSED_RANGE].iter().any(|byte| *byte != 0);
        self.0.starts_with(MAGIC) && !(self.has_reserved_space() && has_ciphertext)
    }

    /// Returns the size of the database in bytes.
    pub fn get_database_size(self) -> u64 {
        u64::from(self.read_u32(28)) * self.get_page_size() as u64
    }

    /// Returns whether the database has a text encoding, which its first table gives it for good.
    pub fn has_encoding(self) -> bool {
        self.read_u32(56) != 0
    }

    /// Returns whether `auto_vacuum` is `FULL` or `INCREMENTAL`.
    pub(crate) fn has_auto_vacuum(self) -> bool {
        self.read_u32(52) != 0
    }

    /// Returns the fields that a connection keeps: the page layout, the schema's cookie and format,
    /// the cache size, the vacuum mode and the text encoding.
    pub fn get_layout(self) -> Layout {
        [16, 20, 40, 44, 48, 52, 56, 64].map(|offset| self.read_u32(offset))
    }

    /// Returns false if the last writer, a version before 3.7.0, did not maintain the size.
    pub fn has_valid_size(self) -> bool {
        self.read_u32(28) > 0 && self.read_u32(24) == self.read_u32(92)
    }

    /// Returns the index, counted from 0, of the freelist's first page.
    pub(crate) fn get_freelist_trunk(self) -> Option<u32> {
        self.read_u32(32).checked_sub(1)
    }
}
