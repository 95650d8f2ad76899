//! Transactions on a connection of the pool.

use std::sync::Arc;

use rusqlite::{CachedStatement, Connection, Params, Row};

use super::ConnectionPool;
use crate::database::Database;
use crate::database::connection::{ConnectionKind, SqlConnection};
use crate::database::retry::Retry;
use crate::vfs::Failure;
use crate::{Error, Gated};

/// What the closure of [`Database::pooled_transaction`] receives. Its methods are those of
/// [`Connection`] that leave no state behind, and all of them cache their statement.
#[derive(Clone, Copy, Debug)]
pub struct PooledTransaction<'a>(&'a Connection);

impl<'a> PooledTransaction<'a> {
    /// As [`Connection::prepare_cached`]. The row count that the statement's `execute` returns is
    /// meaningful only for INSERT, UPDATE and DELETE; any other repeats the connection's last one.
    pub fn prepare_cached(self, sql: &str) -> rusqlite::Result<CachedStatement<'a>> {
        self.0.prepare_cached(sql)
    }

    /// As [`Connection::execute`]. Returns 0 for a statement that cannot change rows.
    pub fn execute(self, sql: &str, params: impl Params) -> rusqlite::Result<usize> {
        let mut statement = self.prepare_cached(sql)?;
        let row_count = statement.execute(params)?;
        // SQLite keeps the count of the last write, which may have been to another database.
        Ok(if statement.readonly() { 0 } else { row_count })
    }

    /// As [`Connection::query_row`].
    pub fn query_row<T>(
        self,
        sql: &str,
        params: impl Params,
        map_row: impl FnOnce(&Row<'_>) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        self.prepare_cached(sql)?.query_row(params, map_row)
    }

    /// Returns the rowid of this transaction's last insert, or 0.
    pub fn last_insert_rowid(self) -> i64 {
        self.0.last_insert_rowid()
    }
}

/// A database's connection pool.
#[derive(Default)]
pub(in crate::database) struct PoolMembership {
    pool: Option<Arc<ConnectionPool>>,
    /// Whether the database's own connection has been unused since `pool` was chosen.
    pub is_current: bool,
}

impl Database {
    /// As [`Self::transaction`], on a connection that all databases with this schema use in turn.
    /// With many busy databases it takes less CPU.
    ///
    /// The closure may read and write rows, and use savepoints. It does not see the pragmas,
    /// functions, temporary tables or attached files of the database's own connection. The first
    /// call after any other kind of call reads the schema again.
    ///
    /// # Errors
    /// Those of [`Self::transaction`]. [`Error::Unsupported`] is the result of any other statement,
    /// such as a schema change or a pragma, and of `changes()` and `total_changes()`.
    pub async fn pooled_transaction<T, E: From<rusqlite::Error>>(
        &mut self,
        closure: impl Fn(PooledTransaction<'_>) -> Result<T, E>,
    ) -> Result<Gated<Result<T, E>>, Error> {
        if !self.membership.is_current {
            Box::pin(self.join_pool()).await?;
        }
        let pool = self.membership.pool.as_deref().expect("join_pool has set it");
        let run = |connection: &mut SqlConnection| {
            connection.run_transaction(|transaction| closure(PooledTransaction(transaction)))
        };
        Retry::new(&self.session).run(|retry| self.run_on_pool(pool, retry, run)).await
    }

    async fn join_pool(&mut self) -> Result<(), Error> {
        let gated = self.run_with_retries(|own| own.release_file(&self.session)).await?;
        let key = gated.into_value_without_durability()?;
        let pool = Some(self.pools.get_or_create(key));
        self.membership = PoolMembership { pool, is_current: true };
        Ok(())
    }

    fn run_on_pool<T>(
        &self,
        pool: &ConnectionPool,
        retry: &mut Retry<'_>,
        run: impl FnOnce(&mut SqlConnection) -> T,
    ) -> Result<Gated<T>, Failure> {
        let mut connection = match pool.take_connection() {
            Some(connection) => connection,
            None => Box::new(SqlConnection::open(&self.session, ConnectionKind::Pooled, retry)?),
        };
        connection.bind_session(&self.session);
        let result = self.run_once(&mut connection, retry, false, run);
        if !connection.has_running_statement() && connection.discard_pages() {
            pool.return_connection(connection);
        }
        result
    }
}
