//! Charges a connection's heap to the host's memory budget.

use std::sync::Arc;

use pagegate_host::{MemoryCharge, MemoryCounter};
use rusqlite::{Connection, ffi};

/// A sample visits every statement, so the calls between two samples double up to this number.
const MAX_SAMPLE_INTERVAL: u32 = 1 << 14;

/// What SQLite's status omits: the connection, its functions and its lookaside slots.
const FIXED_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct HeapUsage {
    charge: Option<MemoryCharge>,
    /// The calls since the connection was opened or emptied.
    call_count: u32,
}

impl HeapUsage {
    /// Counts a call that has ended. `get_counter` returns the host's counter.
    #[inline]
    pub fn record_call<'a>(
        &mut self,
        connection: &Connection,
        get_counter: impl FnOnce() -> &'a Arc<MemoryCounter>,
    ) {
        self.call_count = self.call_count.wrapping_add(1);
        if self.call_count.is_power_of_two() || self.call_count.is_multiple_of(MAX_SAMPLE_INTERVAL)
        {
            self.charge = Some(get_counter().charge(measure_heap(connection)));
        }
    }

    /// Records that the connection has freed its cached pages and statements.
    pub fn record_release(&mut self, connection: &Connection) {
        let counter = self.charge.as_ref().map(MemoryCharge::get_counter);
        let charge = counter.map(|counter| counter.charge(measure_heap(connection)));
        *self = Self { charge, call_count: 0 };
    }

    /// Returns whether the host's connections have filled their share of the budget.
    pub fn is_budget_full(&self) -> bool {
        self.charge.as_ref().is_some_and(|charge| charge.get_counter().is_full())
    }
}

#[cold]
fn measure_heap(connection: &Connection) -> usize {
    let read_status = |operation| {
        let (mut bytes, mut peak_bytes) = (0, 0);
        // SAFETY: this thread holds the connection, and both results are writable.
        unsafe {
            ffi::sqlite3_db_status(connection.handle(), operation, &mut bytes, &mut peak_bytes, 0)
        };
        bytes.max(0) as usize
    };
    let operations = [
        ffi::SQLITE_DBSTATUS_CACHE_USED,
        ffi::SQLITE_DBSTATUS_SCHEMA_USED,
        ffi::SQLITE_DBSTATUS_STMT_USED,
    ];
    FIXED_BYTES + operations.into_iter().map(read_status).sum::<usize>()
}
