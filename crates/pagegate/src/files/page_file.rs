//! The pages of a download, in an ordinary file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use pagegate_host::PageStorage;
use pagegate_protocol::patch::ZERO_PAGE;
use pagegate_protocol::{PAGE_SIZE, Page, compute_checksum};

pub(super) struct PageFile {
    pub file: File,
    /// By page index.
    is_present: Vec<bool>,
    write_error: Option<io::Error>,
}

fn get_offset(page_index: u32) -> u64 {
    u64::from(page_index) * PAGE_SIZE as u64
}

impl PageFile {
    pub fn new(file: File) -> Self {
        Self { file, is_present: Vec::new(), write_error: None }
    }

    pub fn take_error(&mut self) -> io::Error {
        self.write_error.take().expect("a write has failed")
    }
}

impl PageStorage for PageFile {
    fn contains_page(&self, page_index: u32) -> bool {
        self.is_present.get(page_index as usize) == Some(&true)
    }

    fn has_checksum(&self, page_index: u32, checksum: u32) -> bool {
        let mut page = ZERO_PAGE;
        self.read_page(page_index, &mut page) && compute_checksum(&page) == checksum
    }

    fn read_page(&self, page_index: u32, page: &mut Page) -> bool {
        self.contains_page(page_index)
            && self.file.read_exact_at(page, get_offset(page_index)).is_ok()
    }

    fn write_pages(&mut self, first_index: u32, pages: &[Page]) -> bool {
        self.write_error =
            self.file.write_all_at(pages.as_flattened(), get_offset(first_index)).err();
        let range = first_index as usize..first_index as usize + pages.len();
        self.is_present.resize(self.is_present.len().max(range.end), false);
        self.is_present[range].fill(self.write_error.is_none());
        self.write_error.is_none()
    }

    fn remove_page(&mut self, page_index: u32) {
        self.is_present.get_mut(page_index as usize).into_iter().for_each(|it| *it = false);
    }

    fn truncate_pages(&mut self, page_count: u32) {
        self.is_present.truncate(page_count as usize);
    }
}
