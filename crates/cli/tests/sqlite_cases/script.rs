//! Runs SQL on any connection, and records the results in a comparable form.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use pagegate::Transaction;
use pagegate::rusqlite::types::ValueRef;
use pagegate::rusqlite::{self, Connection, ErrorCode, Row, Rows, ffi, params_from_iter};

/// How the caller runs a statement.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Mode {
    /// It reads every row of a cached statement.
    #[default]
    All,
    /// `query_row`, which abandons the statement after one row.
    First,
    /// `execute`, whose outcome is the number of changed rows.
    Count,
    /// It reads one row, runs the rest of the script with the cursor open, and then reads the others.
    Cursor,
}

/// A statement. `blob` is the value of its parameter, if it has one.
#[derive(Clone, Default)]
pub struct Statement {
    pub sql: String,
    pub blob: Vec<u8>,
    pub mode: Mode,
}

impl Statement {
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), ..Self::default() }
    }

    pub fn contains_any(&self, words: &[&str]) -> bool {
        words.iter().any(|word| self.sql.contains(word))
    }

    fn get_parameters(&self) -> impl rusqlite::Params {
        params_from_iter(self.sql.contains("?1").then_some(&self.blob))
    }

    /// Returns whether SQLite may have ended the transaction because of `error`.
    fn may_roll_back(&self, error: &rusqlite::Error) -> bool {
        match error.sqlite_error_code() {
            Some(ErrorCode::ConstraintViolation) => self.sql.contains("OR ROLLBACK"),
            code => code == Some(ErrorCode::DiskFull),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowDigest {
    row_count: usize,
    hash: u64,
}

/// The rows of a statement, or its error message.
pub type Outcome = Result<RowDigest, String>;

const DENIAL_MESSAGE: &str = "not authorized";

/// The rows of each table, by its query.
pub type Contents = BTreeMap<String, RowDigest>;

impl RowDigest {
    /// The hash of one small integer is that integer, so that a failed assertion shows it.
    fn add_row(mut self, row: &Row<'_>) -> rusqlite::Result<Self> {
        let mut hasher = DefaultHasher::new();
        self.hash.hash(&mut hasher);
        for index in 0..row.as_ref().column_count() {
            match row.get_ref(index)? {
                ValueRef::Null => 0u8.hash(&mut hasher),
                ValueRef::Integer(value) => (1u8, value).hash(&mut hasher),
                ValueRef::Real(value) => (2u8, value.to_bits()).hash(&mut hasher),
                ValueRef::Text(bytes) => (3u8, bytes).hash(&mut hasher),
                ValueRef::Blob(bytes) => (4u8, bytes).hash(&mut hasher),
            }
        }
        self.hash = match row.get_ref(0)? {
            ValueRef::Integer(value) if self.row_count == 0 && row.as_ref().column_count() == 1 => {
                value as u64
            }
            _ => hasher.finish(),
        };
        self.row_count += 1;
        Ok(self)
    }

    fn add_rows(mut self, rows: &mut Rows<'_>, row_limit: usize) -> rusqlite::Result<Self> {
        for _ in 0..row_limit {
            let Some(row) = rows.next()? else { break };
            self = self.add_row(row)?;
        }
        Ok(self)
    }
}

fn query_digest(connection: &Connection, sql: &str) -> rusqlite::Result<RowDigest> {
    RowDigest::default().add_rows(&mut connection.prepare_cached(sql)?.query([])?, usize::MAX)
}

/// Returns SQLite's message, which is the same whether preparing or running the statement failed.
fn describe_error(error: rusqlite::Error) -> String {
    match error {
        // The library adds its reason only on some paths.
        error if error.sqlite_error_code() == Some(ErrorCode::AuthorizationForStatementDenied) => {
            DENIAL_MESSAGE.to_owned()
        }
        rusqlite::Error::SqlInputError { msg, .. } => msg,
        error => error.to_string(),
    }
}

/// Receives each statement, its outcome, and whether SQLite may have ended the transaction because of
/// its error. Returns whether the script continues.
pub type Observer<'a> = &'a mut dyn FnMut(&Statement, Outcome, bool) -> bool;

/// Returns whether the library must deny `sql`, because only a setup may run it.
fn predict_denial(sql: &str) -> bool {
    sql.starts_with("PRAGMA case_sensitive_like =")
}

/// The two types have the same methods, and no common trait.
macro_rules! define_script_runner {
    ($name:ident, $connection:ty, $is_denied:expr) => {
        pub fn $name(connection: &$connection, statements: &[Statement], observe: Observer<'_>) {
            let Some((statement, later_statements)) = statements.split_first() else { return };
            let (sql, digest) = (statement.sql.as_str(), RowDigest::default());
            let mut has_run_later_statements = false;
            let mut run_statement = || match statement.mode {
                _ if $is_denied(sql) => {
                    let code = ffi::Error::new(ffi::SQLITE_AUTH);
                    Err(rusqlite::Error::SqliteFailure(code, None))
                }
                Mode::First => connection.query_row(sql, statement.get_parameters(), |row| {
                    RowDigest::default().add_row(row)
                }),
                Mode::Count => {
                    let row_count = connection.execute(sql, statement.get_parameters())?;
                    Ok(RowDigest { row_count, hash: 0 })
                }
                Mode::All | Mode::Cursor => {
                    let mut prepared = connection.prepare_cached(sql)?;
                    let mut rows = prepared.query(statement.get_parameters())?;
                    let digest = digest.clone().add_rows(&mut rows, 1)?;
                    if statement.mode == Mode::Cursor {
                        has_run_later_statements = true;
                        $name(connection, later_statements, observe);
                    }
                    digest.add_rows(&mut rows, usize::MAX)
                }
            };
            let result = run_statement();
            let may_roll_back = result.as_ref().is_err_and(|error| statement.may_roll_back(error));
            if observe(statement, result.map_err(describe_error), may_roll_back)
                && !has_run_later_statements
            {
                $name(connection, later_statements, observe);
            }
        }
    };
}

define_script_runner!(run_on_model, Connection, predict_denial);
define_script_runner!(run_on_transaction, Transaction<'_>, |_| false);

/// Returns a query for the schema of the main database, and one for each of its tables.
pub fn list_content_queries(connection: &Connection) -> rusqlite::Result<Vec<String>> {
    let mut queries = vec!["SELECT name, sql FROM main.sqlite_schema ORDER BY name".to_owned()];
    let mut names =
        connection.prepare("SELECT name FROM main.sqlite_schema WHERE type = 'table'")?;
    for name in names.query_map([], |row| row.get::<_, String>(0))? {
        let name = name?;
        // ANALYZE visits the tables in the order of the parsed schema, which a reload changes.
        let order = if name.starts_with("sqlite_stat") { "ORDER BY tbl, idx, rowid" } else { "" };
        queries.push(format!("SELECT * FROM main.{name} {order}"));
    }
    Ok(queries)
}

/// Checks the integrity of the main database, and returns its schema and every table.
pub fn read_contents(connection: &Connection) -> rusqlite::Result<Contents> {
    let report: String =
        connection.query_row("PRAGMA main.integrity_check", [], |row| row.get(0))?;
    if report != "ok" {
        return Err(rusqlite::Error::ToSqlConversionFailure(report.into()));
    }
    let run_query = |sql: String| query_digest(connection, &sql).map(|digest| (sql, digest));
    list_content_queries(connection)?.into_iter().map(run_query).collect()
}
