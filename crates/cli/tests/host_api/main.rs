//! The host library's public interface, against real storage processes.

mod absent_names;
mod activity;
mod backlog;
mod cache_disk;
mod earlier_epochs;
mod failed_calls;
mod files;
mod handlers;
mod lifecycle;
mod memory;
mod overload;
mod pages;
mod prefetches;
mod random_calls;
mod read_only;
mod replacements;
mod results;
mod rooms;
mod schemas;
mod settings;
mod sharing;
mod sql;
#[path = "../support/mod.rs"]
mod support;
mod transfers;
mod wake_times;

use pagegate::rusqlite::types::FromSql;
use pagegate::rusqlite::{self, Connection};
use pagegate::{Call, Database, Error, Gated};

use crate::support::TestCluster;

/// Commits `sql` locally, and returns its gate.
async fn try_sql(db: &mut Database, sql: &str) -> Result<Gated<rusqlite::Result<()>>, Error> {
    let sql = sql.to_owned();
    db.execute(move |tx| tx.execute_batch(&sql)).await
}

/// Queues `sql` as a transaction.
fn submit_sql(db: &Database, sql: &str) -> Call<()> {
    let sql = sql.to_owned();
    db.transaction(move |tx| tx.execute_batch(&sql))
}

/// Queues a call that ends when the result is dropped.
fn block_queue(db: &Database) -> std::sync::mpsc::Sender<()> {
    let (sender, receiver) = std::sync::mpsc::channel();
    drop(db.transaction(move |_| Ok::<_, Error>(receiver.recv().is_ok())));
    sender
}

async fn run_durably(db: &mut Database, sql: &str) {
    try_sql(db, sql).await.unwrap().durable().await.unwrap().unwrap();
}

async fn query_value<T: FromSql + Send + 'static>(db: &mut Database, sql: &str) -> T {
    let sql = sql.to_owned();
    let gated = db.execute(move |tx| tx.query_row(&sql, [], |row| row.get(0))).await;
    gated.unwrap().into_value_without_durability().unwrap()
}

/// Returns SQL that creates table `item` with `row_count` rows of 1,000 incompressible bytes.
fn build_seed_sql(row_count: usize) -> String {
    format!(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, payload BLOB);
         WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {row_count})
         INSERT INTO item SELECT i, randomblob(1000) FROM series;"
    )
}

type Items = Vec<(i64, Vec<u8>)>;

/// Checks the database's integrity and returns the rows of `item`.
fn read_items(connection: &Connection) -> rusqlite::Result<Items> {
    let report: String = connection.query_row("PRAGMA integrity_check", [], |row| row.get(0))?;
    if report != "ok" {
        return Err(rusqlite::Error::ToSqlConversionFailure(report.into()));
    }
    let mut statement = connection.prepare("SELECT id, payload FROM item ORDER BY id")?;
    statement.query_map([], |row| row.try_into())?.collect()
}

async fn load_items(db: &mut Database) -> Items {
    db.execute(|tx| read_items(support::get_connection(tx))).durable().await.unwrap()
}

/// Closes `db`, and asserts that a host without local state reads the same rows.
async fn assert_store_matches(cluster: &TestCluster, mut db: Database) {
    let (name, expected) = (db.name().clone(), load_items(&mut db).await);
    db.close().await.unwrap();
    let mut reopened = cluster.connect_host().await.open(name.as_str()).await.unwrap();
    assert!(load_items(&mut reopened).await == expected, "the store has different rows of {name}");
}
