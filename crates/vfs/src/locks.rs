//! SQLite's file locks, between the connections that share one generation.

use std::ffi::c_int;

use rusqlite::ffi::{
    SQLITE_LOCK_EXCLUSIVE, SQLITE_LOCK_NONE, SQLITE_LOCK_PENDING, SQLITE_LOCK_RESERVED,
    SQLITE_LOCK_SHARED,
};

#[derive(Default)]
pub struct LockTable {
    /// The number of connections with at least a SHARED lock.
    reader_count: usize,
    /// The level of the one connection above SHARED, or NONE.
    writer_level: c_int,
}

impl LockTable {
    /// Raises a connection's `level` towards `requested_level`. Returns whether it was reached.
    pub fn lock(&mut self, level: &mut c_int, requested_level: c_int) -> bool {
        if *level >= requested_level {
            return true;
        }
        if *level == SQLITE_LOCK_NONE {
            if self.writer_level >= SQLITE_LOCK_PENDING {
                return false;
            }
            self.reader_count += 1;
            *level = SQLITE_LOCK_SHARED;
        }
        let has_other_writer = *level == SQLITE_LOCK_SHARED && self.has_writer();
        if requested_level > SQLITE_LOCK_SHARED && !has_other_writer {
            *level = match requested_level {
                SQLITE_LOCK_RESERVED => SQLITE_LOCK_RESERVED,
                _ if self.reader_count > 1 => SQLITE_LOCK_PENDING,
                _ => SQLITE_LOCK_EXCLUSIVE,
            };
            self.writer_level = *level;
        }
        *level >= requested_level
    }

    /// Lowers a connection's `level` to `requested_level`, which is SHARED or NONE.
    pub fn unlock(&mut self, level: &mut c_int, requested_level: c_int) {
        if *level <= requested_level {
            return;
        }
        if *level > SQLITE_LOCK_SHARED {
            self.writer_level = SQLITE_LOCK_NONE;
        }
        if requested_level == SQLITE_LOCK_NONE {
            self.reader_count -= 1;
        }
        *level = requested_level;
    }

    pub fn has_writer(&self) -> bool {
        self.writer_level != SQLITE_LOCK_NONE
    }
}
