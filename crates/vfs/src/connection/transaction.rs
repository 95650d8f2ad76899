//! What a closure runs its SQL on.

use std::any::Any;
use std::cell::OnceCell;
use std::fmt;
use std::rc::Rc;

use rusqlite::blob::Blob;
use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::{Batch, Connection, ErrorCode, Name, Params, Result, Row, ToSql, ffi};

use super::authorizer::record_table_write;
use super::state::{CacheFlush, ConnectionState, ImplicitRollback, Phase};
use super::statement_cache::{CacheEntry, Statement, StatementCache};

/// Runs the SQL of one call. Its methods are those of [`rusqlite::Connection`], and all but
/// `prepare` and `execute_batch` cache their statements.
///
/// It cannot configure the connection, which other databases share. Define functions, collations and
/// modules in a [`ConnectionSetup`](super::ConnectionSetup).
///
/// ```
/// fn count_changes(tx: &pagegate_vfs::Transaction<'_>) -> u64 {
///     tx.changes()
/// }
/// ```
///
/// It is no `Connection`, through which a closure could replace the hooks that detect a rollback:
///
/// ```compile_fail,E0308
/// fn count_changes(tx: &pagegate_vfs::Transaction<'_>) -> u64 {
///     rusqlite::Connection::changes(tx)
/// }
/// ```
pub struct Transaction<'a> {
    pub(super) raw: &'a Connection,
    pub(super) state: &'a ConnectionState,
    pub(super) statements: &'a StatementCache,
    pub(super) attachment: &'a OnceCell<Box<dyn Any + Send>>,
}

impl<'a> Transaction<'a> {
    /// As [`Connection::prepare_cached`].
    #[inline]
    pub fn prepare_cached(&self, sql: &str) -> Result<Statement<'a>> {
        if self.state.cache_flush.get() >= CacheFlush::BeforeNextStatement {
            self.statements.clear();
            if !self.has_dropped_view() {
                self.state.cache_flush.set(CacheFlush::AfterCall);
            }
        }
        // The authorizer does not see a statement that an earlier call has left in the cache.
        let is_usable = |entry: &Rc<CacheEntry>| {
            !entry.may_control_transaction || self.state.phase.get() != Phase::Transaction
        };
        let lend_statement = |entry| Statement::from_entry(entry, &self.state.statement_count);
        if let Some(statement) =
            self.statements.find_entry(sql).filter(is_usable).and_then(lend_statement)
        {
            return Ok(statement);
        }
        let entry =
            self.statements.add_entry(self.raw, sql).map_err(|it| self.explain_error(it))?;
        Ok(lend_statement(entry).expect("a new entry has its statement"))
    }

    /// As [`Connection::prepare`]: it compiles `sql` each time, so its columns are always current.
    pub fn prepare(&self, sql: &str) -> Result<Statement<'a>> {
        let statement = self.raw.prepare(sql).map_err(|error| self.explain_error(error))?;
        Ok(Statement::new(statement, None, &self.state.statement_count))
    }

    /// As [`Connection::execute`].
    #[inline]
    pub fn execute(&self, sql: &str, params: impl Params) -> Result<usize> {
        self.prepare_cached(sql)?.execute(params).map_err(|error| self.explain_error(error))
    }

    /// As [`Connection::execute_batch`], which caches nothing.
    pub fn execute_batch(&self, sql: &str) -> Result<()> {
        self.raw.execute_batch(sql).map_err(|error| self.explain_error(error))
    }

    /// Runs each statement of `sql` to its end. [`Self::execute_batch`] stops one at its first row.
    #[doc(hidden)]
    pub fn execute_script(&self, sql: &str) -> Result<()> {
        let result = Batch::new(self.raw, sql).for_each(|mut statement| {
            let mut rows = statement.raw_query();
            while rows.next()?.is_some() {}
            Ok(())
        });
        result.map_err(|error| self.explain_error(error))
    }

    /// As [`Connection::query_row`].
    #[inline]
    pub fn query_row<T, P: Params, F: FnOnce(&Row<'_>) -> Result<T>>(
        &self,
        sql: &str,
        params: P,
        map_row: F,
    ) -> Result<T> {
        self.prepare_cached(sql)?.query_row(params, map_row).map_err(|it| self.explain_error(it))
    }

    /// As [`Connection::query_one`].
    pub fn query_one<T, P: Params, F: FnOnce(&Row<'_>) -> Result<T>>(
        &self,
        sql: &str,
        params: P,
        map_row: F,
    ) -> Result<T> {
        self.prepare_cached(sql)?.query_one(params, map_row).map_err(|it| self.explain_error(it))
    }

    /// As [`Connection::query_row_and_then`].
    pub fn query_row_and_then<
        T,
        E: From<rusqlite::Error>,
        P: Params,
        F: FnOnce(&Row<'_>) -> Result<T, E>,
    >(
        &self,
        sql: &str,
        params: P,
        map_row: F,
    ) -> Result<T, E> {
        self.query_row(sql, params, |row| Ok(map_row(row)))?
    }

    /// As [`Connection::pragma_query_value`].
    pub fn pragma_query_value<T, F: FnOnce(&Row<'_>) -> Result<T>>(
        &self,
        schema: Option<&str>,
        name: &str,
        map_row: F,
    ) -> Result<T> {
        self.raw.pragma_query_value(schema, name, map_row)
    }

    /// As [`Connection::pragma_query`].
    pub fn pragma_query(
        &self,
        schema: Option<&str>,
        name: &str,
        visit_row: impl FnMut(&Row<'_>) -> Result<()>,
    ) -> Result<()> {
        self.raw.pragma_query(schema, name, visit_row)
    }

    /// As [`Connection::pragma`].
    pub fn pragma(
        &self,
        schema: Option<&str>,
        name: &str,
        value: impl ToSql,
        visit_row: impl FnMut(&Row<'_>) -> Result<()>,
    ) -> Result<()> {
        self.raw.pragma(schema, name, value, visit_row).map_err(|error| self.explain_error(error))
    }

    /// As [`Connection::pragma_update`]. A setting must have its declared value again when the call ends.
    pub fn pragma_update(&self, schema: Option<&str>, name: &str, value: impl ToSql) -> Result<()> {
        self.raw.pragma_update(schema, name, value).map_err(|error| self.explain_error(error))
    }

    /// As [`Connection::blob_open`].
    pub fn blob_open(
        &self,
        schema: impl Name,
        table: &str,
        column: &str,
        row_id: i64,
        is_read_only: bool,
    ) -> Result<Blob<'a>> {
        // SQLite does not call the authorizer for it.
        if !is_read_only {
            record_table_write(self.state, table.to_ascii_lowercase().as_bytes());
        }
        self.raw.blob_open(schema, table, column, row_id, is_read_only)
    }

    /// Returns the rowid of this generation's last insert, or 0.
    pub fn last_insert_rowid(&self) -> i64 {
        self.raw.last_insert_rowid()
    }

    /// Returns the number of rows that this call's last INSERT, UPDATE or DELETE changed, or 0.
    pub fn changes(&self) -> u64 {
        self.raw.changes()
    }

    /// Returns the number of rows that this generation has changed.
    pub fn total_changes(&self) -> u64 {
        self.raw.total_changes()
    }

    /// As [`Connection::is_autocommit`].
    pub fn is_autocommit(&self) -> bool {
        self.raw.is_autocommit()
    }

    /// Replaces SQLite's "not authorized" with the reason for which the library denied a statement,
    /// and its "constraint failed" with the reason for which the library refused a commit.
    #[doc(hidden)]
    #[cold]
    pub fn explain_error(&self, error: rusqlite::Error) -> rusqlite::Error {
        if let Some(code) = error.sqlite_error()
            && self.state.implicit_rollback.get() == ImplicitRollback::OfTransaction
            && i32::from(code.extended_code) == ffi::SQLITE_CONSTRAINT_COMMITHOOK
        {
            let reason = "an earlier error has rolled the transaction back, so a later write cannot \
                          commit; do not continue after an error of OR ROLLBACK or RAISE(ROLLBACK)";
            return rusqlite::Error::SqliteFailure(*code, Some(reason.into()));
        }
        let is_denied = match &error {
            rusqlite::Error::SqliteFailure(error, _)
            | rusqlite::Error::SqlInputError { error, .. } => {
                error.code == ErrorCode::AuthorizationForStatementDenied
            }
            _ => false,
        };
        self.state.denial.take().filter(|_| is_denied).map_or(error, |reason| {
            rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_AUTH), Some(reason.into()))
        })
    }

    /// Returns the connection, for a binding that only runs statements.
    ///
    /// # Safety
    /// It only prepares and runs statements, none of which is running when the call ends.
    #[doc(hidden)]
    pub unsafe fn get_raw_connection(&self) -> &'a Connection {
        self.raw
    }

    /// Runs `run_statements` without `statement_timeout`. It must not panic.
    #[doc(hidden)]
    pub fn run_without_timeout<T>(&self, run_statements: impl FnOnce() -> T) -> T {
        let timeout = self.state.statement_timer.timeout.take();
        let result = run_statements();
        self.state.statement_timer.timeout.set(timeout);
        result
    }

    /// Returns whether this call has dropped a view, which a binding's cached statements may still read.
    #[doc(hidden)]
    pub fn has_dropped_view(&self) -> bool {
        self.state.cache_flush.get() == CacheFlush::BeforeEachStatement
    }

    /// Returns how many of the host's pages SQLite uses in place, so that a test can show its coverage.
    #[doc(hidden)]
    pub fn count_lent_pages(&self) -> usize {
        self.state.in_place.borrow().count_lent_pages()
    }

    /// Returns the one value that a binding keeps with this connection.
    #[doc(hidden)]
    pub fn get_attachment<S: Default + Send + 'static>(&self) -> &'a S {
        let attachment = self.attachment.get_or_init(|| Box::new(S::default()));
        attachment.downcast_ref().expect("a connection has attachments of one type")
    }
}

impl fmt::Debug for Transaction<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Transaction").finish_non_exhaustive()
    }
}
