//! Moves gold between two rooms exactly once, although no transaction spans two databases.
//!
//! The source debits its account and sends a message in one transaction, and the destination credits
//! its account when it receives that. After a failure, the next owner of the source delivers it.

use std::time::Duration;

use anyhow::{Context, Result};
use pagegate::{Database, Message, Transaction, rusqlite};

pub const INITIAL_GOLD: i64 = 1_000_000;

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// `debits` and `inbox` are the room's ledger. The delivery does not depend on them.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS account (id INTEGER PRIMARY KEY, gold INTEGER CHECK (gold >= 0));
    CREATE TABLE IF NOT EXISTS debits (id INTEGER PRIMARY KEY, destination TEXT, amount INTEGER);
    CREATE TABLE IF NOT EXISTS inbox (source TEXT, id INTEGER, amount INTEGER);";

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
    let destination = destination.to_owned();
    let call = source.transaction(move |tx| -> rusqlite::Result<i64> {
        tx.execute("UPDATE account SET gold = gold - ?1", [amount])?;
        tx.execute("INSERT INTO debits VALUES (NULL, ?1, ?2)", (&destination, amount))?;
        let id = tx.last_insert_rowid();
        tx.send_to(&destination, format!("{id} {amount}"))?;
        Ok(id)
    });
    Ok(call.durable().await?)
}

fn credit_transfer(tx: &Transaction<'_>, message: Message) -> Result<()> {
    let payload = std::str::from_utf8(message.payload.as_bytes())?;
    let (id, amount) = payload.split_once(' ').context("the payload has no amount")?;
    let (id, amount) = (id.parse::<i64>()?, amount.parse::<u32>()?);
    tx.execute("INSERT INTO inbox VALUES (?1, ?2, ?3)", (message.sender.as_str(), id, amount))?;
    tx.execute("UPDATE account SET gold = gold + ?1", [amount])?;
    Ok(())
}

async fn wait_for_empty_outbox(room: &Database) -> Result<()> {
    let has_messages = |tx: &Transaction<'_>| -> rusqlite::Result<bool> {
        let table_sql = "SELECT 1 FROM sqlite_schema WHERE name = 'pagegate_outbox'";
        Ok(tx.prepare_cached(table_sql)?.exists([])?
            && tx.prepare_cached("SELECT 1 FROM pagegate_outbox")?.exists([])?)
    };
    while room.transaction(has_messages).durable().await? {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Delivers every pending transfer from `source` to `destination`. A server would spawn
/// `deliver_messages` once after each open, with a request to the destination's host as its transport.
pub async fn deliver_transfers(source: &Database, destination: &Database) -> Result<()> {
    let deliveries = source.deliver_messages(|_, delivery| {
        destination.receive_messages(delivery, credit_transfer).durable()
    });
    tokio::select! {
        reason = deliveries => anyhow::bail!("{} has stopped: {reason}", source.name()),
        result = wait_for_empty_outbox(source) => result,
    }
}
