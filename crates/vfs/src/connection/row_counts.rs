//! Keeps SQLite's counts of changed rows from passing between the databases of a connection.
//!
//! `last_insert_rowid` has a setter. `sqlite3_changes` and `sqlite3_total_changes` have none. They
//! read two adjacent integers of the connection's
//! struct, whose offset an experiment finds once in each process. If it does not, no connection is
//! shared. `journal/connection-pool.md` has the alternatives.

use std::sync::LazyLock;

use rusqlite::{Connection, ffi};

/// The values of `sqlite3_changes64` and `sqlite3_total_changes64`.
type Counters = [i64; 2];

static COUNTER_OFFSET: LazyLock<Option<usize>> = LazyLock::new(find_counter_offset);

/// The counts that belong to a database, between two of its calls.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowCounts {
    last_insert_rowid: i64,
    total_changes: i64,
}

impl RowCounts {
    pub(super) fn can_restore() -> bool {
        COUNTER_OFFSET.is_some()
    }

    pub(super) fn save(connection: &Connection) -> Self {
        let [_, total_changes] = get_counters(connection);
        Self { last_insert_rowid: connection.last_insert_rowid(), total_changes }
    }

    /// Also sets `changes()` to 0, unless the connection `keeps_change_count`.
    pub(super) fn restore(self, connection: &Connection, keeps_change_count: bool) {
        // SAFETY: the connection is open, and this thread holds it.
        unsafe { ffi::sqlite3_set_last_insert_rowid(connection.handle(), self.last_insert_rowid) };
        if let Some(offset) = *COUNTER_OFFSET {
            // SAFETY: as above. Every connection has its counters at this offset.
            let counters = unsafe { &mut *connection.handle().byte_add(offset).cast::<Counters>() };
            *counters = [if keeps_change_count { counters[0] } else { 0 }, self.total_changes];
        }
    }
}

fn get_counters(connection: &Connection) -> Counters {
    [connection.changes(), connection.total_changes()].map(u64::cast_signed)
}

/// Returns the one offset at which the struct follows both counters through two changes.
fn find_counter_offset() -> Option<usize> {
    let connection = Connection::open_in_memory().ok()?;
    // SAFETY: the connection is open, and SQLite has allocated and zeroed its struct.
    let (start, length) = unsafe {
        let handle = connection.handle();
        (handle.cast::<u8>(), ffi::sqlite3_msize(handle.cast()) as usize)
    };
    let last_offset = length.checked_sub(size_of::<Counters>())?;
    let mut offsets: Vec<_> = (0..=last_offset).step_by(align_of::<Counters>()).collect();
    for sql in
        ["CREATE TABLE t (n); INSERT INTO t VALUES (1), (2), (3)", "DELETE FROM t WHERE n > 1"]
    {
        connection.execute_batch(sql).ok()?;
        let expected = get_counters(&connection);
        // SAFETY: each offset is aligned, and within the allocation.
        offsets
            .retain(|offset| unsafe { start.add(*offset).cast::<Counters>().read() } == expected);
    }
    offsets.pop().filter(|_| offsets.is_empty())
}

#[test]
fn restored_counts_are_those_that_sqlite_reports() {
    let connection = Connection::open_in_memory().unwrap();
    connection.execute_batch("CREATE TABLE t (n); INSERT INTO t VALUES (1), (2)").unwrap();
    RowCounts { last_insert_rowid: 7, total_changes: 40 }.restore(&connection, false);
    let sql = "SELECT changes(), total_changes(), last_insert_rowid()";
    assert_eq!(connection.query_row(sql, [], |row| row.try_into()), Ok((0, 40, 7)));
}
