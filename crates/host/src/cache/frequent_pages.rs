//! The slots of a cache's most often used pages. They can be loaded into the CPU's cache together,
//! whereas each lookup in the hash table misses it four times in a row.

use pagegate_protocol::cpu_cache::AddressRange;

use super::Slot;

const ENTRY_COUNT: usize = 8;
const USE_SCORE: u8 = 16;
/// The CPU requests the rest of a page by itself while it is copied.
const PREFETCHED_BYTES: usize = 128;

/// Every field is a hint: an entry may name a slot that is gone, or that holds another page.
#[derive(Default)]
pub(super) struct FrequentPages {
    scores: [u8; ENTRY_COUNT],
    page_indexes: [u32; ENTRY_COUNT],
    slot_indexes: [u32; ENTRY_COUNT],
    addresses: [usize; ENTRY_COUNT],
}

impl FrequentPages {
    /// Returns the index of the slot of `page_index` if it is listed, and counts the use.
    pub fn find_slot(&mut self, page_index: u32, slots: &[Slot]) -> Option<usize> {
        let entry = self.page_indexes.iter().position(|listed| *listed == page_index)?;
        let slot_index = self.slot_indexes[entry] as usize;
        if slots.get(slot_index).is_some_and(|slot| slot.page_index == page_index) {
            self.scores[entry] = self.scores[entry].saturating_add(USE_SCORE);
            return Some(slot_index);
        }
        (self.scores[entry], self.page_indexes[entry]) = (0, u32::MAX);
        None
    }

    /// As [`Self::find_slot`], without counting a use.
    pub fn peek_slot(&self, page_index: u32, slots: &[Slot]) -> Option<usize> {
        let entry = self.page_indexes.iter().position(|listed| *listed == page_index)?;
        let slot_index = self.slot_indexes[entry] as usize;
        (slots.get(slot_index)?.page_index == page_index).then_some(slot_index)
    }

    /// Lists `slot` in place of the least used page.
    pub fn insert(&mut self, slot_index: usize, slot: &Slot) {
        let entry = (0..ENTRY_COUNT).min_by_key(|entry| self.scores[*entry]).unwrap_or_default();
        (self.scores[entry], self.page_indexes[entry]) = (USE_SCORE, slot.page_index);
        self.slot_indexes[entry] = slot_index as u32;
        self.addresses[entry] = slot.get_address();
    }

    /// Records that `slot` has another buffer.
    pub fn update_address(&mut self, slot: &Slot) {
        if let Some(entry) = self.page_indexes.iter().position(|listed| *listed == slot.page_index)
        {
            self.addresses[entry] = slot.get_address();
        }
    }

    /// Lowers the weight of the earlier transactions.
    pub fn begin_transaction(&mut self) {
        self.scores.iter_mut().for_each(|score| *score -= score.div_ceil(8));
    }

    pub fn prefetch_pages(&self, slots: &[Slot]) {
        for entry in (0..ENTRY_COUNT).filter(|entry| self.scores[*entry] > USE_SCORE) {
            if let Some(slot) = slots.get(self.slot_indexes[entry] as usize) {
                AddressRange::from_value(slot).prefetch();
                AddressRange { start: self.addresses[entry], length: PREFETCHED_BYTES }.prefetch();
            }
        }
    }
}
