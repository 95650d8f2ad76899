//! The pages of one cache that are in memory, indexed directly by page index.
//!
//! A lookup misses the CPU's cache once, where a hash table and a list of slots missed it three times
//! in a row. The table takes 8 bytes for each page up to the highest resident one, which is less than
//! the index of the local files. See `journal/host-wake-ups.md`.
//!
//! Invariant: `resident_indexes` lists each slot with [`RESIDENT`] once. No other slot has a buffer
//! or a flag.

use pagegate_protocol::cpu_cache::AddressRange;

use super::page_buffer::{PageBuffer, Slot};

const RESIDENT: usize = 1;
/// The page has been used since the CLOCK hand last passed it.
pub(super) const REFERENCED: usize = 2;
/// The local files hold this version of the page.
pub(super) const SAVED: usize = 4;

#[derive(Default)]
pub(super) struct PageTable {
    slots: Vec<Slot>,
    /// The order of insertion, except that an eviction or a removal reuses its position.
    resident_indexes: Vec<u32>,
}

impl PageTable {
    #[inline]
    pub fn count_pages(&self) -> usize {
        self.resident_indexes.len()
    }

    #[inline]
    pub fn find_slot(&self, page_index: u32) -> Option<&Slot> {
        self.slots.get(page_index as usize).filter(|slot| slot.has_flag(RESIDENT))
    }

    #[inline]
    pub fn find_slot_mut(&mut self, page_index: u32) -> Option<&mut Slot> {
        self.slots.get_mut(page_index as usize).filter(|slot| slot.has_flag(RESIDENT))
    }

    /// Returns the memory of the slot of `page_index`, without reading it.
    #[inline]
    pub fn get_slot_range(&self, page_index: u32) -> AddressRange {
        self.slots.get(page_index as usize).map(AddressRange::from_value).unwrap_or_default()
    }

    /// Returns the page index and the slot at `position`, which is below [`Self::count_pages`].
    pub fn get_entry(&mut self, position: usize) -> (u32, &mut Slot) {
        let page_index = self.resident_indexes[position];
        (page_index, &mut self.slots[page_index as usize])
    }

    pub fn iter_slots(&self) -> impl Iterator<Item = &Slot> {
        self.resident_indexes.iter().map(|page_index| &self.slots[*page_index as usize])
    }

    /// Adds `page_index`, which is not resident, and returns its position. It takes the buffer and the
    /// position of the page at `victim_position`, or else new ones. The buffer's contents are arbitrary.
    pub fn insert_page(&mut self, page_index: u32, victim_position: Option<usize>) -> usize {
        let (position, buffer) = match victim_position {
            Some(position) => {
                let victim = std::mem::replace(&mut self.resident_indexes[position], page_index);
                let buffer = std::mem::take(&mut self.slots[victim as usize]).take_buffer();
                (position, buffer.expect("a lent page is not evicted"))
            }
            None => {
                self.resident_indexes.push(page_index);
                (self.resident_indexes.len() - 1, PageBuffer::allocate())
            }
        };
        let length = page_index as usize + 1;
        if self.slots.len() < length {
            // It grows by an eighth, and does not double.
            if self.slots.capacity() < length {
                self.slots.reserve_exact(length + length / 8 - self.slots.len());
            }
            self.slots.resize_with(length, Slot::default);
        }
        let slot = &mut self.slots[page_index as usize];
        assert!(!slot.has_flag(RESIDENT), "page {page_index} is resident already");
        slot.put_buffer(buffer);
        slot.replace_flag(RESIDENT | REFERENCED, true);
        position
    }

    /// Removes the page at `position`, to which the last page moves, and returns its index.
    pub fn remove_page(&mut self, position: usize) -> u32 {
        let page_index = self.resident_indexes.swap_remove(position);
        self.slots[page_index as usize] = Slot::default();
        if self.resident_indexes.is_empty() {
            *self = Self::default();
        }
        page_index
    }
}

#[test]
fn table_matches_a_map_under_insertions_evictions_and_removals() {
    use rand::{RngExt, SeedableRng};
    let mut random = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(1);
    let (mut table, mut expected) = (PageTable::default(), std::collections::BTreeMap::new());
    for step in 0..20_000_u32 {
        let page_index = random.random_range(0..200);
        let position = (!expected.is_empty()).then(|| random.random_range(0..expected.len()));
        match position {
            Some(position) if random.random_bool(if step / 2000 % 2 == 0 { 0.1 } else { 0.7 }) => {
                assert!(expected.remove(&table.remove_page(position)).is_some());
            }
            _ if expected.contains_key(&page_index) => {}
            position => {
                let victim_position = position.filter(|_| random.random_bool(0.3));
                victim_position.map(|it| expected.remove(&table.get_entry(it).0).unwrap());
                let position = table.insert_page(page_index, victim_position);
                let (index, slot) = table.get_entry(position);
                assert!(index == page_index && !slot.replace_flag(SAVED, step % 2 == 0));
                slot.get_page_mut().unwrap()[..4].copy_from_slice(&step.to_le_bytes());
                expected.insert(page_index, step);
            }
        }
        let page_index = random.random_range(0..200);
        let actual = table.find_slot(page_index).map(|slot| {
            (
                u32::from_le_bytes(*slot.get_page().unwrap().first_chunk().unwrap()),
                slot.has_flag(SAVED),
            )
        });
        assert_eq!(actual, expected.get(&page_index).map(|step| (*step, step % 2 == 0)));
        assert_eq!(table.iter_slots().count(), expected.len());
    }
}
