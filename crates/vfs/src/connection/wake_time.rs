//! The table that holds a database's wake time, which pending messages lower.
//!
//! The tables are the only source of that time. A call that may have changed one reads both before its
//! commit, and the commit carries the result to the nodes. So a rolled-back savepoint needs no code.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pagegate_protocol::WakeTime;
use rusqlite::{Connection, OptionalExtension, Result};

use super::state::{ConnectionState, WakeTableUse};
use super::transaction::Transaction;

const TABLE_NAME: &str = "pagegate_wake_time";
pub(super) const OUTBOX_NAME: &str = "pagegate_outbox";

/// A database is due once a message has been pending for this long.
const DELIVERY_TIMEOUT_MS: i64 = 10_000;

/// Without a rowid, a write leaves `last_insert_rowid()` as it is.
const CREATE_SQL: &str = "CREATE TABLE main.pagegate_wake_time (id INTEGER PRIMARY KEY CHECK (id = 0), \
                          unix_ms INTEGER NOT NULL) WITHOUT ROWID";

/// Returns the time from which the main database of `connection` is due.
pub fn read_wake_time(connection: &Connection) -> Result<Option<WakeTime>> {
    let sql = "SELECT CAST(send_ms AS INTEGER) FROM main.pagegate_outbox ORDER BY sequence LIMIT 1";
    let retry_time = query_time(connection, OUTBOX_NAME, sql, DELIVERY_TIMEOUT_MS)?;
    Ok(read_own_time(connection)?.into_iter().chain(retry_time).min())
}

fn read_own_time(connection: &Connection) -> Result<Option<WakeTime>> {
    query_time(
        connection,
        TABLE_NAME,
        "SELECT CAST(unix_ms AS INTEGER) FROM main.pagegate_wake_time",
        0,
    )
}

/// Returns `delay_ms` after the first value of `sql`, if `table` exists and has a row.
fn query_time(
    connection: &Connection,
    table: &str,
    sql: &str,
    delay_ms: i64,
) -> Result<Option<WakeTime>> {
    if !connection.table_exists(Some("main"), table)? {
        return Ok(None);
    }
    let time_ms =
        connection.prepare_cached(sql)?.query_row([], |row| row.get::<_, i64>(0)).optional()?;
    Ok(time_ms
        .map(|it| WakeTime::from_unix_ms(it.saturating_add(delay_ms).try_into().unwrap_or(0))))
}

/// Rounds `time` down to a millisecond. A time before 1970 becomes the earliest wake time.
pub fn convert_to_wake_time(time: SystemTime) -> WakeTime {
    let time_ms = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
    WakeTime::from_unix_ms(time_ms.min(i64::MAX as u128) as u64)
}

/// Records that the application has compiled a write to `table`.
pub(super) fn record_wake_table_write(state: &ConnectionState, table: &[u8]) {
    if [TABLE_NAME, OUTBOX_NAME].iter().any(|name| table.eq_ignore_ascii_case(name.as_bytes())) {
        state.wake_table_use.set(WakeTableUse::EveryCall);
    }
}

impl Transaction<'_> {
    /// Sets or clears the time from which `Host::list_due` names this database, as a part of the
    /// transaction. It has a resolution of a millisecond, and stays until a commit changes it.
    pub fn set_wake_time(&self, time: impl Into<Option<SystemTime>>) -> Result<()> {
        let time_ms = time.into().map(|time| convert_to_wake_time(time).to_unix_ms() as i64);
        self.write_wake_tables(|| self.write_own_time(time_ms))
    }

    /// Runs statements of the library's own cache, from which no call runs them otherwise.
    pub(super) fn write_wake_tables<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        let earlier_use = self.state.wake_table_use.get();
        let result = write();
        self.state.wake_table_use.set(earlier_use.max(WakeTableUse::ThisCall));
        result.map_err(|error| self.explain_error(error))
    }

    fn write_own_time(&self, time_ms: Option<i64>) -> Result<()> {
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
    pub fn get_wake_time(&self) -> Result<Option<SystemTime>> {
        let time = read_own_time(self.raw)?;
        Ok(time.map(|time| UNIX_EPOCH + Duration::from_millis(time.to_unix_ms())))
    }
}
