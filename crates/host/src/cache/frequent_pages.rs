//! A cache's most often used pages, whose first lines can be loaded into the CPU's cache together.

use pagegate_protocol::PAGE_SIZE;
use pagegate_protocol::cpu_cache::AddressRange;

use super::page_table::PageTable;

const ENTRY_COUNT: usize = 8;
const USE_SCORE: u8 = 16;
/// A b-tree page starts with its header and its cell pointers.
const HEADER_BYTES: usize = 128;
/// Its first cells are at its end. A small table has no others, and neither has the root of most.
const FIRST_CELL_BYTES: usize = 64;

/// Every field is a hint: an entry may name a page that is gone, or a buffer that holds another.
#[derive(Default)]
pub(super) struct FrequentPages {
    scores: [u8; ENTRY_COUNT],
    page_indexes: [u32; ENTRY_COUNT],
    addresses: [usize; ENTRY_COUNT],
}

/// Loads the lines that a search of the b-tree page at `address` reads first into the CPU's cache.
#[inline]
pub(super) fn prefetch_page_ends(address: usize) {
    AddressRange { start: address, length: HEADER_BYTES }.prefetch();
    AddressRange { start: address + PAGE_SIZE, length: 0 }.extend(FIRST_CELL_BYTES, 0).prefetch();
}

impl FrequentPages {
    /// Counts a use of `page_index`, whose buffer is at `address`. It replaces the least used page.
    #[inline]
    pub fn record_use(&mut self, page_index: u32, address: usize) {
        let listed_entry = self.page_indexes.iter().position(|listed| *listed == page_index);
        let entry = listed_entry.unwrap_or_else(|| {
            let entry = (0..ENTRY_COUNT).min_by_key(|it| self.scores[*it]).unwrap_or_default();
            (self.scores[entry], self.page_indexes[entry]) = (0, page_index);
            entry
        });
        self.scores[entry] = self.scores[entry].saturating_add(USE_SCORE);
        self.addresses[entry] = address;
    }

    /// Lowers the weight of the earlier transactions.
    pub fn begin_transaction(&mut self) {
        self.scores.iter_mut().for_each(|score| *score -= score.div_ceil(8));
    }

    pub fn prefetch_pages(&self, table: &PageTable) {
        for entry in (0..ENTRY_COUNT).filter(|entry| self.scores[*entry] > USE_SCORE) {
            table.get_slot_range(self.page_indexes[entry]).prefetch_for_write();
            prefetch_page_ends(self.addresses[entry]);
        }
    }
}
