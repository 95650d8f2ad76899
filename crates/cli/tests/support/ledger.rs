//! A deterministic sequence of commits, and the check that a database equals a prefix of it.
//!
//! No commit is idempotent or commutes with another, so a duplicate, a hole or a reordering
//! changes the contents. The expected contents come from the same SQL on stock in-memory SQLite.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;

use pagegate::rusqlite::types::Value;
use pagegate::rusqlite::{self, Connection};
use pagegate::{Database, Host, Ticket};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::await_with_timeout;

pub const SCHEMA: &str = "
    CREATE TABLE entries (id INTEGER PRIMARY KEY, chain INTEGER NOT NULL);
    CREATE TABLE slots (id INTEGER PRIMARY KEY, payload BLOB NOT NULL);";

/// Returns the statements of commit `number`, counted from 1, of the database `name`. It appends an
/// entry and replaces a slot with up to 6 KB of incompressible data.
pub fn build_commit_sql(name: &str, number: u64) -> String {
    let mut hasher = DefaultHasher::new();
    (name, number).hash(&mut hasher);
    let mut random = StdRng::seed_from_u64(hasher.finish());
    let (slot, salt) = (random.random_range(0..16), random.random::<u32>());
    let payload: String = (0..random.random_range(1..750))
        .map(|_| format!("{:016x}", random.random::<u64>()))
        .collect();
    format!(
        "INSERT INTO entries (chain) VALUES (
            (coalesce((SELECT chain FROM entries ORDER BY id DESC LIMIT 1), 0) * 31 + {salt})
            % 1000000007);
        REPLACE INTO slots VALUES ({slot}, x'{payload}');"
    )
}

/// An open database that holds the first `commit_count` commits.
pub struct Ledger {
    pub name: String,
    pub database: Database,
    pub commit_count: u64,
}

impl Ledger {
    /// Creates the database, and waits until its schema is durable.
    pub async fn create(host: &Host, name: &str) -> Self {
        let database = host.open_or_create(name).await.unwrap();
        let gated = database.transaction(|tx| tx.execute_batch(SCHEMA)).await.unwrap();
        gated.durable().await.unwrap().unwrap();
        Self { name: name.to_owned(), database, commit_count: 0 }
    }

    /// Opens the database, and calls [`assert_prefix`] on its contents.
    pub async fn recover(host: &Host, name: &str, expected_counts: RangeInclusive<u64>) -> Self {
        let database = host.open(name).await.unwrap();
        let gated =
            database.transaction(|tx| read_contents(super::get_connection(tx))).await.unwrap();
        let contents = gated.durable().await.unwrap().unwrap();
        let commit_count = assert_prefix(name, &contents, expected_counts);
        Self { name: name.to_owned(), database, commit_count }
    }

    /// Makes the next commit locally, and returns its ticket.
    pub async fn commit_next(&mut self) -> Result<Ticket, pagegate::Error> {
        let sql = build_commit_sql(&self.name, self.commit_count + 1);
        let transaction = self.database.transaction(move |tx| tx.execute_batch(&sql));
        let gated = await_with_timeout("a commit", transaction).await?;
        let ticket = gated.ticket();
        gated.into_value_without_durability().unwrap();
        self.commit_count += 1;
        Ok(ticket)
    }

    /// Makes `count` commits without waiting for durability, and returns their tickets.
    pub async fn commit_many(&mut self, count: usize) -> Vec<Ticket> {
        let mut tickets = Vec::new();
        for _ in 0..count {
            tickets.push(self.commit_next().await.unwrap());
        }
        tickets
    }

    /// Makes `count` commits, and waits until all are durable.
    pub async fn commit_durably(&mut self, count: usize) {
        expect_durable(self.commit_many(count).await).await;
    }

    /// Returns the expected prefix length once every commit is durable.
    pub fn get_exact_count(&self) -> RangeInclusive<u64> {
        self.commit_count..=self.commit_count
    }
}

pub async fn expect_durable(tickets: impl IntoIterator<Item = Ticket>) {
    for ticket in tickets {
        await_with_timeout("a ticket", ticket).await.unwrap();
    }
}

/// Every row of a ledger, and the result of `integrity_check`.
#[derive(PartialEq)]
pub struct Contents {
    entries: Vec<(i64, Value)>,
    slots: Vec<(i64, Value)>,
    integrity: String,
}

pub fn read_contents(connection: &Connection) -> rusqlite::Result<Contents> {
    let read_table = |table: &str| {
        connection
            .prepare(&format!("SELECT * FROM {table} ORDER BY id"))?
            .query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?
            .collect::<rusqlite::Result<_>>()
    };
    Ok(Contents {
        entries: read_table("entries")?,
        slots: read_table("slots")?,
        integrity: connection.query_row("PRAGMA integrity_check", [], |row| row.get(0))?,
    })
}

/// Asserts that `contents` equal a commit prefix of a length within `expected_counts`, and returns
/// that length.
pub fn assert_prefix(name: &str, contents: &Contents, expected_counts: RangeInclusive<u64>) -> u64 {
    let count = contents.entries.len() as u64;
    assert_eq!(contents.integrity, "ok", "{name}");
    assert!(expected_counts.contains(&count), "{name}: {count} commits, not {expected_counts:?}");
    let model = Connection::open_in_memory().unwrap();
    model.execute_batch(SCHEMA).unwrap();
    (1..=count).for_each(|number| model.execute_batch(&build_commit_sql(name, number)).unwrap());
    assert!(*contents == read_contents(&model).unwrap(), "{name} differs from prefix {count}");
    count
}
