//! Keeps SQLite's change counter out of the commits, and decides whether SQLite's cache is current.
//!
//! With NORMAL locking SQLite increments the counter in every commit, which would add page 1 to
//! each. Here the stored counter never changes. At each new lock SQLite compares
//! [`VERSION_RANGE`] with what it last read or wrote, and drops its cache if they differ. The file
//! answers that read from the commit that the cache reflects.

use std::ops::Range;

use pagegate_protocol::Generation;

use crate::header::{COUNTER_RANGES, SqliteHeader};

pub(crate) const VERSION_RANGE: Range<usize> = 24..40;

/// No header has these bytes, because its page count would exceed the limit. SQLite itself uses
/// all zeros for an empty file, and all ones after a failed read.
const STALE_VERSION: [u8; 16] = [0xfe; 16];

/// A generation, and the sequence of one of its commits.
pub(crate) type CommitKey = (Generation, u64);

#[derive(Default)]
pub(crate) struct ChangeCounter {
    /// The commit that SQLite's cache reflects, apart from the writes that are still staged.
    pub cached_commit: Option<CommitKey>,
    /// The bytes of `VERSION_RANGE` as SQLite has them.
    version: [u8; 16],
    /// The header as the file had it when SQLite last read page 1.
    stored_header: Option<[u8; SqliteHeader::SIZE]>,
}

impl ChangeCounter {
    /// Answers SQLite's read of [`VERSION_RANGE`] when the file is at `commit`.
    pub fn validate_cache(&mut self, commit: CommitKey) -> [u8; 16] {
        if self.cached_commit.replace(commit) == Some(commit) {
            return self.version;
        }
        self.stored_header = None;
        STALE_VERSION
    }

    /// Records that SQLite has read `header` as a part of page 1.
    pub fn record_read(&mut self, header: &[u8; SqliteHeader::SIZE]) {
        self.version.copy_from_slice(&header[VERSION_RANGE]);
        self.stored_header = Some(*header);
    }

    /// Replaces the counters in `header`, which SQLite writes, with the stored ones. A page that
    /// may have a checksum stays as it is.
    pub fn restore_counters(&mut self, header: &mut [u8; SqliteHeader::SIZE]) {
        self.version.copy_from_slice(&header[VERSION_RANGE]);
        if SqliteHeader(header).has_reserved_space() {
            self.stored_header = Some(*header);
            return;
        }
        let stored_header = self.stored_header.get_or_insert(*header);
        for range in COUNTER_RANGES {
            header[range.clone()].copy_from_slice(&stored_header[range]);
        }
    }
}

#[test]
fn page_with_reserved_space_is_stored_as_sqlite_wrote_it() {
    for (reserved_bytes, expected_counter) in [(0, 1), (8, 2)] {
        let (mut change_counter, mut header) = (ChangeCounter::default(), [0; SqliteHeader::SIZE]);
        (header[20], header[27]) = (reserved_bytes, 1);
        change_counter.record_read(&header);
        header[27] = 2;
        change_counter.restore_counters(&mut header);
        assert_eq!(header[27], expected_counter);
    }
}
