//! The SQL that applies and reads the [contents](super::contents), as data that every binding runs.

use std::ops::DerefMut;

use rusqlite::types::ValueRef;
use rusqlite::{ErrorCode, Result, ToSql, params_from_iter};
use serde::{Deserialize, Serialize};

use super::contents::{
    BurstMark, EMPTY_STATE, RowChange, Snapshot, Splice, TABLE_COUNT, TABLES, Write, WriteId,
    WriteSize, compute_checksum, compute_row_hash,
};

const SCHEMA: &str = "
    CREATE TABLE head (key INTEGER PRIMARY KEY, write_id INTEGER NOT NULL,
        reference CHECK (reference != 2) REFERENCES head DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE burst (key INTEGER PRIMARY KEY, first_write_id INTEGER, applied_mask INTEGER);
    CREATE TABLE small (key INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE INDEX small_by_value ON small (value);
    CREATE TABLE medium (key INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE large (key INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE document (key INTEGER PRIMARY KEY, value BLOB NOT NULL);";

const INTEGRITY_SQL: &str = "PRAGMA integrity_check";

/// Marks the row of table `burst` among the results of a read.
const BURST_LABEL: &str = "burst";

const BURST_SQL: &str = "
    INSERT INTO burst VALUES (0, ?1, ?2) ON CONFLICT DO UPDATE
    SET first_write_id = ?1, applied_mask = iif(first_write_id = ?1, applied_mask, 0) | ?2";

const SETTING_ON: &str = "setting-on";
const SETTING_OFF: &str = "setting-off";

/// Groups of statements that leave the contents as they were, unless one is undone only in part.
const INEFFECTIVE_STATEMENTS: [&[(Mode, &str)]; 4] = [
    &[(
        Mode::MayFail,
        "INSERT INTO medium SELECT key + 1000, value FROM small UNION ALL SELECT 2000, NULL",
    )],
    &[(
        Mode::MayFail,
        "UPDATE document SET value = iif(key < (SELECT max(key) FROM document), x'00', NULL)",
    )],
    &[(Mode::First, "SELECT key FROM medium")],
    &[
        (Mode::All, "SAVEPOINT undone"),
        (Mode::First, "DELETE FROM document WHERE key % 3 = 0 RETURNING key"),
        (Mode::All, "ROLLBACK TO undone"),
        (Mode::All, "RELEASE undone"),
    ],
];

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

/// How the caller treats a statement.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    /// It reads every row.
    All,
    /// It reads one row, and abandons the statement.
    First,
    /// It ignores a constraint error.
    MayFail,
}

/// Where a write violates a constraint.
#[derive(Clone, Copy)]
pub(super) enum Violation {
    Statement,
    Commit,
}

/// The statements that a binding can run beside the plain ones.
#[derive(Clone, Copy, Default)]
pub(super) struct Dialect {
    pub has_modes: bool,
    /// Whether the binding has a call queue: one connection state for each handle, and an error for
    /// a commit that fails after its statement was abandoned.
    pub has_calls: bool,
    /// Whether the binding has a form of call that is refused if its database cannot be local.
    pub has_synchronous_calls: bool,
}

#[derive(Serialize)]
struct Statement {
    mode: Mode,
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
    #[serde(default)]
    pub run_count: Option<u32>,
}

impl Script {
    pub fn from_write(write: Write, violation: Option<Violation>, dialect: Dialect) -> Self {
        let mut script = Self { schema: Some(SCHEMA), statements: Vec::new() };
        let is_single_statement = write.size == WriteSize::HeadOnly;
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
        if dialect.has_modes && !is_single_statement {
            let group = INEFFECTIVE_STATEMENTS.get((write.id % 23) as usize).copied();
            for &(mode, sql) in group.unwrap_or_default() {
                let statement = Statement { mode, sql: sql.into(), parameters: Vec::new() };
                script.statements.push(statement);
            }
        }
        let reference = match violation {
            None => 0,
            Some(Violation::Commit) => 1,
            Some(Violation::Statement) => 2,
        };
        // Stock SQLite's drivers also lose the error of a commit that follows an abandoned statement.
        let may_abandon = dialect.has_modes && (violation.is_none() || dialect.has_calls);
        script.statements.push(Statement {
            mode: if may_abandon && write.id % 7 < 4 { Mode::First } else { Mode::All },
            sql: "REPLACE INTO head VALUES (0, ?, ?) RETURNING key".into(),
            parameters: vec![Integer(write.id as i64), Integer(reference)],
        });
        if is_single_statement { script } else { script.with_setting_query(dialect) }
    }

    /// Makes the script also record that it is call `index` of the burst with `first_write_id`.
    pub fn with_burst_mark(mut self, first_write_id: WriteId, index: usize) -> Self {
        self.add_statement(BURST_SQL, [Integer(first_write_id as i64), Integer(1 << index)]);
        self.statements.rotate_right(1);
        self
    }

    pub fn from_setting(is_setting_on: bool, dialect: Dialect) -> Self {
        let mut script = Self::default();
        script.add_statement(format!("PRAGMA recursive_triggers = {is_setting_on}"), []);
        script.with_setting_query(dialect)
    }

    /// Appends a query whose result depends on the connection's `recursive_triggers`.
    pub fn with_setting_query(mut self, dialect: Dialect) -> Self {
        if dialect.has_calls {
            let sql = format!(
                "SELECT iif(recursive_triggers, '{SETTING_ON}', '{SETTING_OFF}') FROM pragma_recursive_triggers"
            );
            self.add_statement(sql, []);
        }
        self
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
        let sql = format!("SELECT '{BURST_LABEL}', first_write_id, applied_mask FROM burst");
        script.add_statement(sql, []);
        script
    }

    pub fn has_abandoned_statement(&self) -> bool {
        self.statements.iter().any(|statement| statement.mode == Mode::First)
    }

    fn add_statement(&mut self, sql: impl Into<String>, parameters: impl Into<Vec<Parameter>>) {
        self.statements.push(Statement {
            mode: Mode::All,
            sql: sql.into(),
            parameters: parameters.into(),
        });
    }

    /// Runs the script on the statements that `prepare` returns.
    pub fn run_with<'a, Prepared: DerefMut<Target = rusqlite::Statement<'a>>>(
        &self,
        prepare: impl Fn(&str) -> Result<Prepared>,
    ) -> Result<ScriptResult> {
        let state = read_head(&prepare)?;
        let mut result = ScriptResult { state, results: Vec::new(), run_count: None };
        if state == EMPTY_STATE {
            let Some(schema) = self.schema else { return Ok(result) };
            for sql in schema.split_terminator(';') {
                prepare(sql)?.execute([])?;
            }
        }
        for Statement { mode, sql, parameters } in &self.statements {
            let mut statement = prepare(sql)?;
            let column_count = statement.column_count();
            let parameters = parameters.iter().map(|parameter| match parameter {
                Integer(number) => number as &dyn ToSql,
                Blob(bytes) => bytes,
            });
            let rows = statement.query_map(params_from_iter(parameters), |row| {
                (0..column_count).map(|index| row.get_ref(index).map(convert_value)).collect()
            })?;
            let row_limit = if *mode == Mode::First { 1 } else { usize::MAX };
            result.results.push(match rows.take(row_limit).collect() {
                Err(error) if *mode == Mode::MayFail && is_constraint_error(&error) => Vec::new(),
                rows => rows?,
            });
        }
        Ok(result)
    }
}

pub(super) fn is_constraint_error(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::ConstraintViolation)
}

fn read_head<'a, Prepared: DerefMut<Target = rusqlite::Statement<'a>>>(
    prepare: impl Fn(&str) -> Result<Prepared>,
) -> Result<WriteId> {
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
        let is_setting_on = match self.results.last().and_then(|rows| rows.first()?.first()) {
            Some(Value::Text(text)) if text == SETTING_ON => Some(true),
            Some(Value::Text(text)) if text == SETTING_OFF => Some(false),
            _ => None,
        };
        let last_burst = self.results.iter().find_map(|rows| match rows.first()?[..] {
            [
                Value::Text(ref label),
                Value::Integer(first_write_id),
                Value::Integer(applied_mask),
            ] if label == BURST_LABEL => Some(BurstMark { first_write_id, applied_mask }),
            _ => None,
        });
        let (state, run_count) = (self.state, self.run_count);
        let mut snapshot =
            Snapshot { state, is_setting_on, run_count, last_burst, ..Snapshot::default() };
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
