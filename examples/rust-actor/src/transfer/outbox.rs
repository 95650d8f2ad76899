//! Moves gold between two rooms exactly once, although no transaction spans two databases.
//!
//! 1. The source debits its account and inserts an outbox row, in one transaction.
//! 2. Once that row is durable, the destination inserts an inbox row, and credits a new one.
//! 3. Once that is durable, the source deletes its row.
//!
//! After a failure at any point, the next owner of the source repeats steps 2 and 3.

use anyhow::Result;
use pagegate::Database;
use pagegate::rusqlite::{self, OptionalExtension};

pub const INITIAL_GOLD: i64 = 1_000_000;

/// An import or an accepted loss can reuse an `id`, but only in another timeline. The outbox row
/// stores the timeline of its debit, so that a row which survives such an event keeps its key.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS account (id INTEGER PRIMARY KEY, gold INTEGER CHECK (gold >= 0));
    CREATE TABLE IF NOT EXISTS outbox (
        id INTEGER PRIMARY KEY AUTOINCREMENT, timeline TEXT, destination TEXT, amount INTEGER);
    CREATE TABLE IF NOT EXISTS inbox (
        source TEXT, timeline TEXT, id INTEGER, amount INTEGER, PRIMARY KEY (source, timeline, id));";

pub async fn create_account(room: &Database) -> Result<()> {
    let call = room.transaction(|tx| {
        tx.execute_batch(SCHEMA)?;
        tx.execute("INSERT OR IGNORE INTO account VALUES (1, ?1)", [INITIAL_GOLD]).map(drop)
    });
    Ok(call.durable().await?)
}

pub async fn get_gold(room: &Database) -> Result<i64> {
    let call =
        room.transaction(|tx| tx.query_row("SELECT gold FROM account", [], |row| row.get(0)));
    Ok(call.durable().await?)
}

/// Debits `source`, and returns the transfer's id once that is durable.
pub async fn start_transfer(source: &Database, destination: &str, amount: u32) -> Result<i64> {
    let values = (source.get_timeline().to_string(), destination.to_owned(), amount);
    let call = source.transaction(move |tx| {
        tx.execute("UPDATE account SET gold = gold - ?1", [amount])?;
        let insert = "INSERT INTO outbox VALUES (NULL, ?1, ?2, ?3) RETURNING id";
        tx.query_row(insert, values, |row| row.get(0))
    });
    Ok(call.durable().await?)
}

/// Delivers every pending transfer from `source` to `destination`. Between two hosts, the call on
/// `destination` is a request to its actor.
pub async fn deliver_transfers(source: &Database, destination: &Database) -> Result<()> {
    loop {
        let destination_name = destination.name().as_str().to_owned();
        let pending = source.transaction(move |tx| {
            let select = "SELECT timeline, id, amount FROM outbox WHERE destination = ?1 LIMIT 1";
            tx.query_row(select, [destination_name], |row| <(String, i64, i64)>::try_from(row))
                .optional()
        });
        // The read is gated too, so a debit that can still be lost is never credited.
        let Some((timeline, id, amount)) = pending.durable().await? else { return Ok(()) };
        let values = (source.name().as_str().to_owned(), timeline, id, amount);
        let credit = destination.transaction(move |tx| -> rusqlite::Result<()> {
            if tx.execute("INSERT OR IGNORE INTO inbox VALUES (?1, ?2, ?3, ?4)", values)? == 1 {
                tx.execute("UPDATE account SET gold = gold + ?1", [amount])?;
            }
            Ok(())
        });
        credit.durable().await?;
        let delete =
            source.transaction(move |tx| tx.execute("DELETE FROM outbox WHERE id = ?1", [id]));
        delete.durable().await?;
    }
}
