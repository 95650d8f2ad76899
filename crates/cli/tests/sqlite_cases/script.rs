//! Runs SQL on any connection, and records the results in a comparable form.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use pagegate::rusqlite::types::ValueRef;
use pagegate::rusqlite::{self, CachedStatement, Connection, params_from_iter};

/// A statement. `blob` is the value of its parameter, if it has one.
#[derive(Clone, Default)]
pub struct Statement {
    pub sql: String,
    pub blob: Vec<u8>,
}

impl Statement {
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), blob: Vec::new() }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct RowDigest {
    row_count: usize,
    hash: u64,
}

/// The rows of a statement, or its error message.
pub type Outcome = Result<RowDigest, String>;

/// The rows of each table, by name.
pub type Contents = BTreeMap<String, RowDigest>;

pub fn run_statement(
    connection: &Connection,
    statement: &Statement,
) -> rusqlite::Result<RowDigest> {
    run_prepared(connection.prepare_cached(&statement.sql)?, statement)
}

pub fn run_prepared(
    mut prepared: CachedStatement<'_>,
    statement: &Statement,
) -> rusqlite::Result<RowDigest> {
    let parameters = (prepared.parameter_count() > 0).then_some(&statement.blob);
    let mut rows = prepared.query(params_from_iter(parameters))?;
    let (mut row_count, mut hasher) = (0, DefaultHasher::new());
    while let Some(row) = rows.next()? {
        row_count += 1;
        for index in 0..row.as_ref().column_count() {
            match row.get_ref(index)? {
                ValueRef::Null => 0u8.hash(&mut hasher),
                ValueRef::Integer(value) => (1u8, value).hash(&mut hasher),
                ValueRef::Real(value) => (2u8, value.to_bits()).hash(&mut hasher),
                ValueRef::Text(bytes) => (3u8, bytes).hash(&mut hasher),
                ValueRef::Blob(bytes) => (4u8, bytes).hash(&mut hasher),
            }
        }
    }
    Ok(RowDigest { row_count, hash: hasher.finish() })
}

/// Returns SQLite's message, which is the same whether preparing or running the statement failed.
pub fn describe_error(error: rusqlite::Error) -> String {
    match error {
        rusqlite::Error::SqlInputError { msg, .. } => msg,
        error => error.to_string(),
    }
}

/// Runs `statements` and ignores their errors, except one that rolls back the transaction.
pub fn run_script(connection: &Connection, statements: &[Statement]) -> Vec<Outcome> {
    let mut outcomes = Vec::new();
    for statement in statements {
        let was_in_transaction = !connection.is_autocommit();
        let outcome = run_statement(connection, statement).map_err(describe_error);
        let is_rolled_back = outcome.is_err() && was_in_transaction && connection.is_autocommit();
        outcomes.push(outcome);
        if is_rolled_back {
            break;
        }
    }
    outcomes
}

/// Checks the integrity of the main database, and returns its schema and every table.
pub fn read_contents(connection: &Connection) -> rusqlite::Result<Contents> {
    let report: String =
        connection.query_row("PRAGMA main.integrity_check", [], |row| row.get(0))?;
    if report != "ok" {
        return Err(rusqlite::Error::ToSqlConversionFailure(report.into()));
    }
    let schema = Statement::new("SELECT name, sql FROM main.sqlite_schema ORDER BY name");
    let mut contents = Contents::from([(String::new(), run_statement(connection, &schema)?)]);
    let mut names =
        connection.prepare("SELECT name FROM main.sqlite_schema WHERE type = 'table'")?;
    for name in names.query_map([], |row| row.get::<_, String>(0))? {
        let name = name?;
        // ANALYZE visits the tables in the order of the parsed schema, which a reload changes.
        let order = if name.starts_with("sqlite_stat") { "ORDER BY tbl, idx, rowid" } else { "" };
        let query = Statement::new(format!("SELECT * FROM main.{name} {order}"));
        contents.insert(name, run_statement(connection, &query)?);
    }
    Ok(contents)
}
