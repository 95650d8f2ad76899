//! Lets SQLite read and change the host's pages in place, through its public interfaces only.
//!
//! `page_cache` gives SQLite the buffer that the host's cache has lent, and `journal` keeps the one
//! copy that undoes a change and is the base of its patch. That covers a transaction which only
//! changes existing pages. Anything else *recalls* the pages: the host's cache gets copies of their
//! committed contents, and the transaction continues on the staging path. See
//! `journal/pages-in-place.md`.
//!
//! Invariants:
//!
//! 1. SQLite changes a lent page only after it has written that page to the journal. It also zeroes
//!    a page that it takes from the freelist, but only after it has journaled page 1 and fetched the
//!    page, and that fetch recalls every page. A violation stops the generation.
//! 2. While pages are lent, SQLite's cache holds no others but page 1, and the file has no staged
//!    write. SQLite therefore spills none, and writes a lent page only in its COMMIT.
//! 3. While pages are lent, the file reads no page but the first from the host's cache.
//! 4. The host's cache gets a changed page back only after the publication of its patch.

mod journal;
mod page_cache;

use pagegate_host::cache::{PageBuffer, PageCache};
use pagegate_host::{CallTiming, Error, StopReason};
use pagegate_protocol::{PAGE_SIZE, Page, count_pages, patch};

use self::journal::Journal;
pub(super) use self::journal::open_journal;
use self::page_cache::PageHeaders;
pub(super) use self::page_cache::{access_pages, attach_next_cache, install_page_cache};
use crate::commit::EncodedPatches;
use crate::file::DatabaseFile;

/// A transaction that needs more pages continues in SQLite's own cache.
const MAX_PAGE_COUNT: usize = 48;

/// The key of an entry that SQLite has discarded. It numbers its pages from 1.
const NO_KEY: u32 = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Lending {
    /// SQLite's own cache serves each page that has no entry, and no entry is lent.
    #[default]
    Off,
    On,
    /// SQLite has journaled page 1, so the next fetch recalls the pages.
    Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PageState {
    /// The buffer is the connection's: that of page 1, or of a recalled page.
    Private,
    /// The buffer is lent, and SQLite is about to read the page into it.
    Unread,
    Clean,
    /// The journal has the committed contents at this offset.
    Journaled(usize),
    /// The same, and SQLite's COMMIT has written the page.
    Written(usize),
}

impl PageState {
    #[inline]
    fn get_journal_offset(self) -> Option<usize> {
        match self {
            Self::Journaled(offset) | Self::Written(offset) => Some(offset),
            Self::Private | Self::Unread | Self::Clean => None,
        }
    }
}

struct Entry {
    buffer: PageBuffer,
    state: PageState,
    /// Whether SQLite may refer to the buffer.
    is_pinned: bool,
}

/// The pages of one call that are not in SQLite's own cache.
#[derive(Default)]
pub(super) struct InPlacePages {
    lending: Lending,
    /// The page number of each entry.
    keys: Vec<u32>,
    entries: Vec<Entry>,
    spare_buffers: Vec<PageBuffer>,
    /// `None` unless SQLite uses this for the cache of the main database.
    headers: Option<PageHeaders>,
    journal: Journal,
    /// The patches of the `Written` pages, from the COMMIT's SYNC on.
    admitted: Option<EncodedPatches>,
    /// Whether that COMMIT has ended, so that no rollback undoes it.
    is_confirmed: bool,
}

impl InPlacePages {
    /// Lends the pages of the next transaction. SQLite's cache is empty, and its journal is this one.
    pub fn start_lending(&mut self) {
        assert!(self.entries.is_empty(), "the previous call has not returned its pages");
        if self.headers.is_some() {
            (self.lending, self.is_confirmed) = (Lending::On, false);
        }
    }

    /// Keeps the pages lent for another transaction, and returns true, if all have their committed
    /// contents and that transaction has room for as many again.
    #[inline]
    pub fn continue_lending(&mut self) -> bool {
        let is_committed = |entry: &Entry| {
            !entry.is_pinned && matches!(entry.state, PageState::Private | PageState::Clean)
        };
        let can_continue = self.lending == Lending::On
            && self.entries.len() <= MAX_PAGE_COUNT / 2
            && self.entries.iter().all(is_committed);
        self.is_confirmed &= !can_continue;
        can_continue
    }

    pub fn count_lent_pages(&self) -> usize {
        self.entries.iter().filter(|entry| entry.state != PageState::Private).count()
    }

    #[inline]
    fn find_index(&self, key: u32) -> Option<usize> {
        self.keys.iter().position(|other| *other == key)
    }

    /// Returns the entry whose lent buffer starts at `address`.
    #[inline]
    fn find_lent_entry(&mut self, address: *const u8) -> Option<&mut Entry> {
        let entry =
            self.entries.iter_mut().rev().find(|it| it.buffer.as_raw().addr() == address.addr());
        entry.filter(|entry| entry.state != PageState::Private)
    }

    fn take_spare_buffer(&mut self) -> PageBuffer {
        self.spare_buffers.pop().unwrap_or_else(PageBuffer::allocate)
    }

    /// Adds an entry for page `key`, and returns its index. Otherwise it ends the lending.
    #[inline]
    fn add_entry(&mut self, key: u32, file: &mut DatabaseFile) -> Option<usize> {
        let page = match key {
            _ if self.entries.len() == MAX_PAGE_COUNT => None,
            1 => Some((self.take_spare_buffer(), PageState::Private)),
            _ => file
                .get_generation()
                .cache
                .lock()
                .lend_page(key - 1)
                .map(|it| (it, PageState::Unread)),
        };
        let Some((buffer, state)) = page else {
            self.recall_pages(file);
            return None;
        };
        self.keys.push(key);
        self.entries.push(Entry { buffer, state, is_pinned: true });
        Some(self.entries.len() - 1)
    }

    /// Handles `xRead` into `buffer`. Returns whether that is the host's page already.
    #[inline]
    pub fn record_read(&mut self, buffer: *const u8) -> bool {
        self.find_lent_entry(buffer).is_some_and(|entry| {
            assert_eq!(entry.state, PageState::Unread, "SQLite reads a cached page again");
            entry.state = PageState::Clean;
            true
        })
    }

    /// Handles the write of the page at `address` to `offset` of the journal.
    #[inline]
    fn record_journaled_page(&mut self, address: *const u8, offset: usize) {
        if let Some(entry) = self.find_lent_entry(address) {
            assert_eq!(entry.state, PageState::Clean, "SQLite journals a lent page");
            entry.state = PageState::Journaled(offset);
        } else if self.lending == Lending::On {
            self.lending = Lending::Ending;
        }
    }

    /// Handles `xWrite` from `bytes`. Returns whether those are the host's page already.
    #[inline]
    pub fn record_write(&mut self, bytes: *const u8) -> bool {
        self.find_lent_entry(bytes).is_some_and(|entry| {
            let PageState::Journaled(offset) = entry.state else {
                panic!("SQLite writes a lent page in the state {:?}", entry.state);
            };
            entry.state = PageState::Written(offset);
            true
        })
    }

    /// Handles the SYNC of a COMMIT. Returns false if the pages have been recalled, and `file` has to
    /// admit the commit.
    #[inline]
    pub fn admit(&mut self, file: &mut DatabaseFile) -> Result<bool, Error> {
        if self.lending == Lending::Off {
            return Ok(false);
        }
        let generation = file.get_generation();
        generation.check_running()?;
        let mut patches = EncodedPatches::new();
        let mut previous_key = NO_KEY;
        // A patch list is in page order, and a commit has few pages.
        while let Some((key, base, page)) = self.find_next_written_page(previous_key) {
            patch::encode_difference(key - 1, Some(base), page, &mut patches.bytes);
            previous_key = key;
        }
        let is_admitted = patches.bytes.is_empty() || patches.try_reserve(generation)?;
        match is_admitted {
            true => self.admitted = Some(patches).filter(|it| !it.bytes.is_empty()),
            false => self.recall_pages(file),
        }
        Ok(is_admitted)
    }

    /// Handles `SQLITE_FCNTL_COMMIT_PHASETWO`.
    #[inline]
    pub fn confirm(&mut self) {
        self.is_confirmed = true;
    }

    /// Returns the lowest key above `previous_key` that is written, with the page before and after.
    #[inline]
    fn find_next_written_page(&self, previous_key: u32) -> Option<(u32, &Page, &Page)> {
        let pages =
            self.keys.iter().zip(&self.entries).filter_map(|(key, entry)| match entry.state {
                PageState::Written(offset) if *key > previous_key => Some((*key, offset, entry)),
                _ => None,
            });
        let (key, offset, entry) = pages.min_by_key(|(key, ..)| *key)?;
        Some((key, self.journal.get_page(offset), &entry.buffer))
    }

    /// Returns whether [`Self::admit`] has accepted a commit that `file` has not taken over since.
    #[inline]
    pub fn has_commit(&mut self, file: &mut DatabaseFile) -> bool {
        self.recall_if_pinned(file);
        self.admitted.is_some()
    }

    /// Publishes that commit. The pages stay lent.
    #[inline]
    pub fn publish(&mut self, file: &DatabaseFile, timing: CallTiming) -> Result<u64, StopReason> {
        let mut patches = self.admitted.take().expect("a commit has been admitted");
        patches.publish(file.get_generation(), timing, |cache, _| {
            cache.begin_commit(count_pages(cache.get_file_size()), cache.get_file_size());
            for (key, entry) in self.keys.iter().zip(&mut self.entries) {
                if matches!(entry.state, PageState::Written(_)) {
                    entry.state = PageState::Clean;
                    cache.record_changed_page(key - 1);
                }
            }
        })
    }

    /// Returns every page that is still lent with its committed contents. Returns false if SQLite still
    /// refers to an entry, which then stays until the connection is closed.
    #[inline]
    pub fn end_call(&mut self, file: &mut DatabaseFile) -> bool {
        self.recall_if_pinned(file);
        if self.lending != Lending::Off {
            self.return_pages(&mut file.get_generation().cache.lock());
        } else if !self.entries.iter().any(|entry| entry.is_pinned) {
            self.keys.clear();
            self.spare_buffers.extend(self.entries.drain(..).map(|entry| entry.buffer));
        }
        self.journal.release_memory();
        self.entries.is_empty()
    }

    #[inline]
    fn recall_if_pinned(&mut self, file: &mut DatabaseFile) {
        if self.entries.iter().any(|entry| entry.is_pinned) {
            self.recall_pages(file);
        }
    }

    /// Removes every entry, none of which is pinned. A cache may drop such pages at any time.
    #[inline]
    fn return_pages(&mut self, cache: &mut PageCache) {
        (self.lending, self.admitted) = (Lending::Off, None);
        for (key, Entry { mut buffer, state, .. }) in
            self.keys.drain(..).zip(self.entries.drain(..))
        {
            match state {
                PageState::Private => self.spare_buffers.push(buffer),
                PageState::Unread => panic!("{UNREAD_PAGE}"),
                PageState::Clean => cache.return_page(key - 1, buffer),
                PageState::Journaled(offset) | PageState::Written(offset) => {
                    *buffer = *self.journal.get_page(offset);
                    cache.return_page(key - 1, buffer);
                }
            }
        }
    }

    /// Gives the host's cache a copy of each lent page as it was committed, and stages the written
    /// ones. SQLite keeps its buffers.
    #[inline]
    pub fn recall_pages(&mut self, file: &mut DatabaseFile) {
        if std::mem::take(&mut self.lending) != Lending::Off {
            self.replace_lent_pages(file);
        }
    }

    #[cold]
    fn replace_lent_pages(&mut self, file: &mut DatabaseFile) {
        self.admitted = None;
        for index in 0..self.entries.len() {
            let state = std::mem::replace(&mut self.entries[index].state, PageState::Private);
            if state == PageState::Private {
                continue;
            }
            let mut copy = self.take_spare_buffer();
            let (page_index, page) = (self.keys[index] - 1, &*self.entries[index].buffer);
            *copy = match state {
                PageState::Journaled(offset) | PageState::Written(offset) => {
                    *self.journal.get_page(offset)
                }
                PageState::Clean => *page,
                PageState::Private | PageState::Unread => panic!("{UNREAD_PAGE}"),
            };
            file.get_generation().cache.lock().return_page(page_index, copy);
            if matches!(state, PageState::Written(_)) {
                file.stage_page(u64::from(page_index) * PAGE_SIZE as u64, page);
            }
        }
        if self.is_confirmed {
            file.confirm();
        }
    }
}

const UNREAD_PAGE: &str = "SQLite has zeroed a lent page instead of reading it";
