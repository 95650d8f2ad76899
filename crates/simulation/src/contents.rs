//! The expected contents of a database.

use std::rc::Rc;

use pagegate_protocol::{FetchedPage, Page, WakeTime, count_pages};

/// A database after one commit. It comes from what the host wrote, never from a patch.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Contents {
    pub exists: bool,
    pub commit_sequence: u64,
    pub file_size: u64,
    pub pages: Vec<Rc<Page>>,
    pub wake_time: Option<WakeTime>,
}

impl Contents {
    pub fn has_pages(&self, pages: &[FetchedPage]) -> bool {
        pages.iter().all(|page| {
            self.pages.get(page.page_index as usize).is_some_and(|own| own[..] == page.bytes)
        })
    }

    /// Returns whether `pages` is the complete and correct answer to a read of `page_indexes`.
    pub fn matches_read(&self, page_indexes: &[u32], pages: &[FetchedPage]) -> bool {
        let expected = page_indexes.iter().filter(|index| **index < count_pages(self.file_size));
        expected.eq(pages.iter().map(|page| &page.page_index)) && self.has_pages(pages)
    }
}

impl std::fmt::Debug for Contents {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { exists, commit_sequence, file_size, .. } = self;
        write!(formatter, "commit {commit_sequence} (exists: {exists}, file_size: {file_size})")
    }
}
