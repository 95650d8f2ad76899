//! The SQL that applies and reads the [contents](super::contents), as data that every binding runs.

use pagegate::PooledTransaction;
use rusqlite::types::ValueRef;
use rusqlite::{CachedStatement, Connection, Result, ToSql, params_from_iter};
use serde::{Deserialize, Serialize};

use super::contents::{
    EMPTY_STATE, RowChange, Snapshot, Splice, TABLE_COUNT, TABLES, Write, WriteId,
    compute_checksum, compute_row_hash,
};

const SCHEMA: &str = "
    CREATE TABLE head (key INTEGER PRIMARY KEY, write_id INTEGER NOT NULL);
    CREATE TABLE small (key INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE INDEX small_by_value ON small (value);
    CREATE TABLE medium (key INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE large (key INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE document (key INTEGER PRIMARY KEY, value BLOB NOT NULL);";

const INTEGRITY_SQL: &str = "PRAGMA integrity_check";

const SPLICE_SQL: &str = "
    INSERT INTO document VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = substr(CAST(
        substr(value, 1, ?3 % length(value)) || ?2
            || substr(value, 1 + max(0, ?3 % length(value) + ?4))
    AS BLOB), 1, ?5)";

#[derive(Serialize)]
#[serde(untagged)]
enum Parameter {
    Integer(i64),
    Blob(#[serde(with = "hex")] Vec<u8>),
}

use Parameter::{Blob, Integer};

#[derive(Serialize)]
struct Statement {
    sql: String,
    parameters: Vec<Parameter>,
}

/// Runs after a read of the head. In an empty database, `schema` runs first; a script without one
/// then runs no statement.
#[derive(Default, Serialize)]
pub(super) struct Script {
    schema: Option<&'static str>,
    statements: Vec<Statement>,
}

/// A column's value. A blob is replaced by its checksum.
#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum Value {
    Integer(u64),
    Text(String),
}

#[derive(Debug, Deserialize)]
pub(super) struct ScriptResult {
    /// The head before the script.
    state: WriteId,
    /// The rows of each statement that ran.
    results: Vec<Vec<Vec<Value>>>,
}

impl Script {
    pub fn from_write(write: Write) -> Self {
        let mut script = Self { schema: Some(SCHEMA), statements: Vec::new() };
        for RowChange { table_index, key, value } in write.list_changes() {
            let (table, key) = (TABLES[table_index].0, Integer(key as i64));
            match value {
                Some(value) => script.add_statement(
                    format!("REPLACE INTO {table} VALUES (?, ?)"),
                    [key, Blob(value)],
                ),
                None => script.add_statement(format!("DELETE FROM {table} WHERE key = ?"), [key]),
            }
        }
        for Splice { key, offset, insertion, skipped_count, max_length } in write.list_splices() {
            let [key, offset, max_length] = [key, offset, max_length].map(|it| Integer(it as i64));
            let skipped_count = Integer(skipped_count as i64);
            script.add_statement(
                SPLICE_SQL,
                [key, Blob(insertion), offset, skipped_count, max_length],
            );
        }
        script.add_statement("REPLACE INTO head VALUES (0, ?)", [Integer(write.id as i64)]);
        script
    }

    /// Returns a read of every row of the tables that `selection` marks.
    pub fn from_selection(selection: [bool; TABLE_COUNT]) -> Self {
        let mut script = Self::default();
        for index in (0..TABLE_COUNT).filter(|index| selection[*index]) {
            script.add_statement(format!("SELECT key, value FROM {}", TABLES[index].0), []);
        }
        if selection == [true; TABLE_COUNT] {
            script.add_statement(INTEGRITY_SQL, []);
        }
        script
    }

    fn add_statement(&mut self, sql: impl Into<String>, parameters: impl Into<Vec<Parameter>>) {
        self.statements.push(Statement { sql: sql.into(), parameters: parameters.into() });
    }

    pub fn run_on(&self, connection: &Connection) -> Result<ScriptResult> {
        let prepare = |sql: &str| connection.prepare_cached(sql);
        let state = read_head(prepare)?;
        if state == EMPTY_STATE {
            let Some(schema) = self.schema else {
                return Ok(ScriptResult { state, results: Vec::new() });
            };
            connection.execute_batch(schema)?;
        }
        self.run_statements(state, prepare)
    }

    /// Returns `None`, and changes nothing, if the script needs the database's own connection: the
    /// database is empty, or the script has a pragma.
    pub fn run_pooled(&self, transaction: PooledTransaction<'_>) -> Result<Option<ScriptResult>> {
        let prepare = |sql: &str| transaction.prepare_cached(sql);
        let state = read_head(prepare)?;
        if state == EMPTY_STATE || self.statements.iter().any(|it| it.sql == INTEGRITY_SQL) {
            return Ok(None);
        }
        self.run_statements(state, prepare).map(Some)
    }

    fn run_statements<'a>(
        &self,
        state: WriteId,
        prepare: impl Fn(&str) -> Result<CachedStatement<'a>>,
    ) -> Result<ScriptResult> {
        let mut result = ScriptResult { state, results: Vec::new() };
        for Statement { sql, parameters } in &self.statements {
            let mut statement = prepare(sql)?;
            let column_count = statement.column_count();
            let parameters = parameters.iter().map(|parameter| match parameter {
                Integer(number) => number as &dyn ToSql,
                Blob(bytes) => bytes,
            });
            let rows = statement.query_map(params_from_iter(parameters), |row| {
                (0..column_count).map(|index| row.get_ref(index).map(convert_value)).collect()
            })?;
            result.results.push(rows.collect::<Result<_>>()?);
        }
        Ok(result)
    }
}

fn read_head<'a>(prepare: impl Fn(&str) -> Result<CachedStatement<'a>>) -> Result<WriteId> {
    if !prepare("SELECT count(*) > 0 FROM sqlite_schema")?.query_row([], |row| row.get(0))? {
        return Ok(EMPTY_STATE);
    }
    prepare("SELECT write_id FROM head")?.query_row([], |row| Ok(row.get::<_, i64>(0)? as u64))
}

fn convert_value(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Integer(number) => Value::Integer(number as u64),
        ValueRef::Blob(bytes) => Value::Integer(compute_checksum(bytes)),
        ValueRef::Text(text) => Value::Text(String::from_utf8_lossy(text).into()),
        value => Value::Text(format!("{value:?}")),
    }
}

impl ScriptResult {
    /// `selection` is that of the script, or empty for a write.
    pub fn into_snapshot(self, selection: [bool; TABLE_COUNT]) -> Snapshot {
        let mut snapshot = Snapshot { state: self.state, ..Snapshot::default() };
        if snapshot.state == EMPTY_STATE {
            return snapshot;
        }
        let mut results = self.results.into_iter();
        for index in (0..TABLE_COUNT).filter(|index| selection[*index]) {
            let hashes = results.next().into_iter().flatten().map(|row| match row[..] {
                [Value::Integer(key), Value::Integer(checksum)] => compute_row_hash(key, checksum),
                _ => {
                    snapshot.integrity_error = Some(format!("malformed row {row:?}"));
                    0
                }
            });
            snapshot.digests[index] = Some(hashes.fold(0, u64::wrapping_add));
        }
        if selection == [true; TABLE_COUNT] {
            let row = results.flatten().next().unwrap_or_default();
            if !matches!(&row[..], [Value::Text(text)] if text == "ok") {
                snapshot.integrity_error = Some(format!("{row:?}"));
            }
        }
        snapshot
    }
}
