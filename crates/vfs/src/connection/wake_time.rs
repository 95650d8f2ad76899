//! The table that holds a database's wake time.
//!
//! The table is the only source of that time. A call that may have changed it reads it before its
//! commit, and the commit carries the result to the nodes. So a rolled-back savepoint needs no code.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pagegate_protocol::WakeTime;
use rusqlite::{Connection, Result};

use super::state::{ConnectionState, WakeTableUse};
use super::transaction::Transaction;

const TABLE_NAME: &str = "pagegate_wake_time";

/// Without a rowid, a write leaves `last_insert_rowid()` as it is.
const CREATE_SQL: &str = "CREATE TABLE main.pagegate_wake_time (id INTEGER PRIMARY KEY CHECK (id = 0), \
                          unix_ms INTEGER NOT NULL) WITHOUT ROWID";

/// Returns the wake time of the main database of `connection`.
pub fn read_wake_time(connection: &Connection) -> Result<Option<WakeTime>> {
    if !connection.table_exists(Some("main"), TABLE_NAME)? {
        return Ok(None);
    }
    let sql = "SELECT min(CAST(unix_ms AS INTEGER)) FROM main.pagegate_wake_time";
    let time_ms: Option<i64> = connection.prepare_cached(sql)?.query_row([], |row| row.get(0))?;
    Ok(time_ms.map(|time_ms| WakeTime::from_unix_ms(time_ms.try_into().unwrap_or(0))))
}

/// Rounds `time` down to a millisecond. A time before 1970 becomes the earliest wake time.
pub fn convert_to_wake_time(time: SystemTime) -> WakeTime {
    let time_ms = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
    WakeTime::from_unix_ms(time_ms.min(i64::MAX as u128) as u64)
}

/// Records that the application has compiled a write to `table`.
pub(super) fn record_wake_table_write(state: &ConnectionState, table: &[u8]) {
    if table.eq_ignore_ascii_case(TABLE_NAME.as_bytes()) {
        state.wake_table_use.set(WakeTableUse::EveryCall);
    }
}

impl Transaction<'_> {
    /// Sets or clears the time from which `Host::list_due` names this database, as a part of the
    /// transaction. It has a resolution of a millisecond, and stays until a commit changes it.
    #[doc(hidden)]
    pub fn set_wake_time(&self, time: impl Into<Option<SystemTime>>) -> Result<()> {
        let time_ms = time.into().map(|time| convert_to_wake_time(time).to_unix_ms() as i64);
        let earlier_use = self.state.wake_table_use.get();
        let result = self.write_wake_table(time_ms);
        // These statements are in the library's own cache, from which no other call runs them.
        self.state.wake_table_use.set(earlier_use.max(WakeTableUse::ThisCall));
        result.map_err(|error| self.explain_error(error))
    }

    fn write_wake_table(&self, time_ms: Option<i64>) -> Result<()> {
        let has_table = self.raw.table_exists(Some("main"), TABLE_NAME)?;
        match time_ms {
            Some(time_ms) => {
                if !has_table {
                    self.raw.execute_batch(CREATE_SQL)?;
                }
                let sql = "INSERT INTO main.pagegate_wake_time VALUES (0, ?1) \
                           ON CONFLICT (id) DO UPDATE SET unix_ms = ?1";
                self.raw.prepare_cached(sql)?.execute([time_ms]).map(drop)
            }
            None if has_table => self
                .raw
                .prepare_cached("DELETE FROM main.pagegate_wake_time")?
                .execute([])
                .map(drop),
            None => Ok(()),
        }
    }

    /// Returns the time of [`Self::set_wake_time`].
    #[doc(hidden)]
    pub fn get_wake_time(&self) -> Result<Option<SystemTime>> {
        let time = read_wake_time(self.raw)?;
        Ok(time.map(|time| UNIX_EPOCH + Duration::from_millis(time.to_unix_ms())))
    }
}
