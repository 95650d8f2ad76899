//! Predicts which buffers of SQLite's page cache a connection's next transaction uses, and loads
//! them into the CPU's cache. A wrong prediction costs only time; see `journal/host-cpu.md`.

use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_protocol::patch::is_interior_page;

use pagegate_host::cache::LookupPath;

const WRITTEN_PAGE_COUNT: usize = 4;
/// A new database has the roots of its tables and indexes in its first pages.
const ROOT_PAGE_COUNT: usize = 16;
/// The b-tree header and the first cell pointers, at the start of a page.
const PAGE_HEADER_BYTES: usize = 128;
/// The first cells of an interior page, at its end.
const FIRST_CELL_BYTES: usize = 32;
/// SQLite keeps its bookkeeping for a page directly after the page.
const PAGE_TRAILER_BYTES: usize = 256;
/// A page that every commit writes reaches seven times this score.
const WRITE_SCORE: u32 = 1024;
/// The score of a page that a little over a quarter of the commits write.
const MIN_PREDICTED_SCORE: u32 = 2 * WRITE_SCORE;

#[derive(Default)]
pub(super) struct PagePredictor {
    /// The most often written buffers.
    written_pages: [WrittenPage; WRITTEN_PAGE_COUNT],
    /// The buffers of page 1, which each transaction reads, and of interior root pages; 0 for others.
    root_addresses: [usize; ROOT_PAGE_COUNT],
    page_size: usize,
}

#[derive(Clone, Copy, Default)]
struct WrittenPage {
    address: usize,
    score: u32,
    /// Leads to the host's copy of the page, with which a commit compares it.
    path: Option<LookupPath>,
}

impl PagePredictor {
    /// Records that `buffer` holds the file's contents at `offset`.
    pub fn record_contents(&mut self, offset: u64, buffer: &[u8]) {
        // SQLite also reads parts of the header into buffers of its own.
        if buffer.len() < super::staging::SECTOR_SIZE || !buffer.len().is_power_of_two() {
            return;
        }
        self.page_size = buffer.len();
        let page_index = offset as usize >> buffer.len().ilog2();
        if let Some(address) = self.root_addresses.get_mut(page_index) {
            let is_root = page_index == 0 || is_interior_page(buffer);
            *address = if is_root { buffer.as_ptr().addr() } else { 0 };
        }
    }

    pub fn record_write(&mut self, offset: u64, buffer: &[u8], path: Option<LookupPath>) {
        self.record_contents(offset, buffer);
        let address = buffer.as_ptr().addr();
        let get_rank = |page: &&mut WrittenPage| (page.address != address, page.score);
        let page = self.written_pages.iter_mut().min_by_key(get_rank).expect("it is not empty");
        let score = if page.address == address { page.score } else { 0 };
        *page = WrittenPage { path, address, score: score.saturating_add(WRITE_SCORE) };
    }

    pub fn record_commit(&mut self) {
        self.written_pages.iter_mut().for_each(|page| page.score -= page.score / 8);
    }

    /// SQLite passes through a root page, but copies the whole of a written page to its journal.
    pub fn prefetch_pages(&self) {
        let written_addresses = self.written_pages.iter().map(|page| page.address);
        let addresses = self.root_addresses.into_iter().chain(written_addresses);
        for start in addresses.filter(|address| *address != 0) {
            AddressRange { start, length: PAGE_HEADER_BYTES }.prefetch();
            let trailer =
                AddressRange { start: start + self.page_size, length: PAGE_TRAILER_BYTES };
            trailer.extend(FIRST_CELL_BYTES, 0).prefetch();
        }
        for start in self.written_pages.iter().filter_map(|page| page.path).flatten() {
            AddressRange { start, length: 1 }.prefetch();
        }
        for page in self.written_pages.iter().filter(|page| page.score >= MIN_PREDICTED_SCORE) {
            AddressRange { start: page.address, length: self.page_size }.prefetch();
        }
    }
}
