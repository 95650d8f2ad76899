//! The rollback journal of a connection that keeps its lock. SQLite then never closes it.
//!
//! SQLite calls each method with a file that [`open_journal`] initialized, and with a buffer that is
//! valid for the stated length.

use std::ffi::{c_int, c_void};

use pagegate_protocol::{PAGE_SIZE, Page};
use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file};

use super::page_cache::access_pages;
use crate::connection::state::{ConnectionState, Locking, Reuse};
use crate::io_methods::finish_read;
use crate::staging::SECTOR_SIZE;

/// A connection keeps a buffer of up to this size for its next call.
const MAX_REUSED_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Journal {
    /// The bytes beyond `length` stay until the next header, so a commit can be undone after its end.
    bytes: Vec<u8>,
    length: usize,
}

impl Journal {
    #[inline]
    pub fn get_page(&self, offset: usize) -> &Page {
        self.bytes[offset..].first_chunk().expect("the journal has the page")
    }

    pub fn release_memory(&mut self) {
        if self.bytes.capacity() > MAX_REUSED_BYTES && self.length == 0 {
            self.bytes = Vec::new();
        }
    }

    #[inline]
    fn append_bytes(&mut self, offset: usize, bytes: &[u8]) {
        assert!(offset >= self.length, "SQLite overwrites a record of its journal");
        self.bytes.resize(offset, 0);
        self.bytes.extend_from_slice(bytes);
        self.length = self.bytes.len();
    }
}

#[repr(C)]
struct JournalFile {
    base: sqlite3_file,
    state: *const ConnectionState,
}

static METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_journal),
    xRead: Some(read_journal),
    xWrite: Some(write_journal),
    xTruncate: Some(truncate_journal),
    xSync: Some(sync_journal),
    xFileSize: Some(get_journal_size),
    xFileControl: Some(control_journal),
    // SAFETY: the other fields are optional functions, which SQLite does not call on a journal.
    ..unsafe { std::mem::zeroed() }
};

/// Opens the connection's journal. SQLite uses one that it finds open.
///
/// # Safety
/// `journal` is the rollback journal of `state`'s main database, whose pager is taking its RESERVED
/// lock, and `state` outlives it.
pub(in crate::connection) unsafe fn open_journal(
    journal: *mut sqlite3_file,
    state: &ConnectionState,
) {
    let base = sqlite3_file { pMethods: &raw const METHODS };
    // SAFETY: the caller's contract. A journal has the size of any file of the VFS.
    unsafe {
        assert!((*journal).pMethods.is_null(), "a connection without a lock has an open journal");
        journal.cast::<JournalFile>().write(JournalFile { base, state });
    }
}

/// # Safety
/// `file` is open.
unsafe fn get_state<'a>(file: *mut sqlite3_file) -> &'a ConnectionState {
    // SAFETY: the contract of `open_journal`.
    unsafe { &*(*file.cast::<JournalFile>()).state }
}

unsafe extern "C" fn close_journal(file: *mut sqlite3_file) -> c_int {
    // SAFETY: see the module's comment.
    let state = unsafe { get_state(file) };
    // A change of `journal_mode` does this. SQLite would then open a journal of its own.
    if state.locking.get() == Locking::Exclusive {
        state.limit_reuse(Reuse::Never);
    }
    let result = access_pages(state, |pages, file| {
        pages.recall_pages(file);
        pages.journal = Journal::default();
    });
    result.map_or(ffi::SQLITE_IOERR_CLOSE, |()| SQLITE_OK)
}

unsafe extern "C" fn read_journal(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: see the module's comment. The buffer is only written.
    let (state, buffer) = unsafe {
        (get_state(file), std::slice::from_raw_parts_mut(buffer.cast::<u8>(), length as usize))
    };
    let journal = &state.in_place.borrow().journal;
    let source = journal.bytes[..journal.length].get(offset as usize..).unwrap_or_default();
    let length = source.len().min(buffer.len());
    buffer[..length].copy_from_slice(&source[..length]);
    finish_read(buffer, length)
}

unsafe extern "C" fn write_journal(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: see the module's comment.
    let (state, bytes) = unsafe {
        (get_state(file), std::slice::from_raw_parts(bytes.cast::<u8>(), length as usize))
    };
    let result = access_pages(state, |pages, file| {
        if offset == 0 {
            pages.journal.length = 0;
            // SQLite ends a transaction by zeroing the start of the header.
            if bytes.len() < SECTOR_SIZE {
                return;
            } else if pages.entries.iter().any(|it| it.state.get_journal_offset().is_some()) {
                pages.recall_pages(file);
            }
        }
        pages.journal.append_bytes(offset as usize, bytes);
        if bytes.len() == PAGE_SIZE {
            pages.record_journaled_page(bytes.as_ptr(), offset as usize);
        }
    });
    result.map_or(ffi::SQLITE_IOERR_WRITE, |()| SQLITE_OK)
}

unsafe extern "C" fn truncate_journal(file: *mut sqlite3_file, size: i64) -> c_int {
    // SAFETY: see the module's comment.
    let journal = &mut unsafe { get_state(file) }.in_place.borrow_mut().journal;
    journal.length = journal.length.min(size as usize);
    SQLITE_OK
}

unsafe extern "C" fn get_journal_size(file: *mut sqlite3_file, size: *mut i64) -> c_int {
    // SAFETY: see the module's comment.
    unsafe { *size = get_state(file).in_place.borrow().journal.length as i64 };
    SQLITE_OK
}

unsafe extern "C" fn sync_journal(_file: *mut sqlite3_file, _flags: c_int) -> c_int {
    SQLITE_OK
}

unsafe extern "C" fn control_journal(
    _: *mut sqlite3_file,
    _operation: c_int,
    _: *mut c_void,
) -> c_int {
    ffi::SQLITE_NOTFOUND
}
