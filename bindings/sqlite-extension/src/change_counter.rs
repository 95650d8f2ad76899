//! Keeps SQLite's change counter out of the commits.
//!
//! With NORMAL locking SQLite increments the counter in every commit, which would add page 1 to
//! each. Here the stored counter never changes, a write of page 1 that changes nothing else is
//! dropped, and the commit sequence decides whether a connection's cache is current.

use std::ops::Range;

use pagegate::Error;
use pagegate::extension::SharedFile;
use xxhash_rust::xxh3::xxh3_128;

/// SQLite keeps its cache if these bytes of the header are those that it last read or wrote.
pub const VERSION_RANGE: Range<usize> = 24..40;

/// The change counter, and the copy of it that validates the header's page count.
const COUNTER_RANGES: [Range<usize>; 2] = [24..28, 92..96];
const PREFIX_LENGTH: usize = 96;
const MIN_PAGE_SIZE: usize = 512;

/// Identifies the contents of page 1.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Digest {
    prefix: [u8; PREFIX_LENGTH],
    remainder_hash: u128,
    length: usize,
}

/// What one connection knows about page 1.
#[derive(Default)]
pub struct FirstPage {
    /// The bytes of `VERSION_RANGE` as SQLite has them.
    pub version: [u8; 16],
    stored_counters: [[u8; 4]; 2],
    /// The page as the connection's file has it now, if that is known.
    digest: Option<Digest>,
    /// Whether the open transaction has changed the page, so that `digest` depends on its commit.
    is_staged: bool,
}

impl FirstPage {
    /// Computes the digest of `page` with the stored counters.
    fn compute_digest(&self, page: &[u8]) -> Digest {
        let mut prefix = [0; PREFIX_LENGTH];
        prefix.copy_from_slice(&page[..PREFIX_LENGTH]);
        for (range, counter) in COUNTER_RANGES.into_iter().zip(&self.stored_counters) {
            prefix[range].copy_from_slice(counter);
        }
        Digest { prefix, remainder_hash: xxh3_128(&page[PREFIX_LENGTH..]), length: page.len() }
    }

    /// Records that the file has returned `bytes` for `offset`.
    pub fn record_read(&mut self, offset: u64, bytes: &[u8]) {
        if offset == 0 && bytes.len() >= MIN_PAGE_SIZE {
            self.version.copy_from_slice(&bytes[VERSION_RANGE]);
            for (range, counter) in COUNTER_RANGES.into_iter().zip(&mut self.stored_counters) {
                counter.copy_from_slice(&bytes[range]);
            }
            self.digest = Some(self.compute_digest(bytes));
        }
    }

    /// Passes a write of any page to `file`.
    pub fn write(&mut self, file: &mut SharedFile, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        if offset > 0 || bytes.len() < MIN_PAGE_SIZE {
            self.record_change(offset);
            return file.write(offset, bytes);
        }
        self.version.copy_from_slice(&bytes[VERSION_RANGE]);
        let digest = self.compute_digest(bytes);
        if self.digest != Some(digest) {
            self.record_change(0);
            file.write(0, &[&digest.prefix, &bytes[PREFIX_LENGTH..]].concat())?;
            self.digest = Some(digest);
        }
        file.record_omitted_write(0, bytes);
        Ok(())
    }

    /// Records a write or a truncation that changes the file from `offset` on.
    pub fn record_change(&mut self, offset: u64) {
        if self.digest.is_none_or(|digest| offset < digest.length as u64) {
            (self.digest, self.is_staged) = (None, true);
        }
    }

    /// Records that the file has committed or dropped its staged writes.
    pub fn end_transaction(&mut self, is_committed: bool) {
        if std::mem::take(&mut self.is_staged) && !is_committed {
            self.digest = None;
        }
    }

    /// Records that another connection may have changed the page.
    pub fn invalidate(&mut self) {
        self.digest = None;
    }
}
