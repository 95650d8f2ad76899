//! Rooms that pay each other with messages, and the audit of their gold in exported files.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use pagegate::rusqlite::Connection;
use pagegate::{Database, Host, Message, Transaction};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::support::wait_until;

const INITIAL_GOLD: i64 = 1_000_000;

/// `credit` is for the audit. The delivery does not depend on it.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS account (id INTEGER PRIMARY KEY, gold INTEGER CHECK (gold >= 0));
    CREATE TABLE IF NOT EXISTS credit (payload TEXT);";

pub const ROOM_COUNT: usize = 12;

/// Dropping it ends the payments.
pub struct Market {
    payment_count: Arc<AtomicU64>,
    _tasks: JoinSet<()>,
}

type Rooms = Arc<[Mutex<Arc<Database>>]>;

fn format_name(index: usize) -> String {
    format!("market/{index}")
}

impl Market {
    /// Each room reopens as soon as it has stopped.
    pub async fn start(host: &Host) -> Self {
        let mut rooms = Vec::new();
        for index in 0..ROOM_COUNT {
            let room = host.open_or_create(&format_name(index)).await.unwrap();
            let call = room.transaction(|tx| {
                tx.execute_batch(SCHEMA)?;
                tx.execute("INSERT OR IGNORE INTO account VALUES (1, ?1)", [INITIAL_GOLD])
            });
            call.durable().await.unwrap();
            rooms.push(Mutex::new(Arc::new(room)));
        }
        let (rooms, payment_count, mut tasks) =
            (Rooms::from(rooms), Arc::<AtomicU64>::default(), JoinSet::new());
        for index in 0..ROOM_COUNT {
            tasks.spawn(reopen_room(host.clone(), rooms.clone(), index));
            let (rooms, payment_count) = (rooms.clone(), payment_count.clone());
            tasks.spawn(async move {
                loop {
                    match make_payment(&rooms, index).await {
                        Ok(()) => _ = payment_count.fetch_add(1, Relaxed),
                        Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
                    }
                }
            });
        }
        Self { payment_count, _tasks: tasks }
    }

    pub fn count_payments(&self) -> u64 {
        self.payment_count.load(Relaxed)
    }

    pub async fn wait_for_payments(&self, count: u64) {
        let expected_count = self.count_payments() + count;
        wait_until("the rooms have made payments", async || {
            self.count_payments() >= expected_count
        })
        .await;
    }
}

async fn reopen_room(host: Host, rooms: Rooms, index: usize) {
    loop {
        let room = rooms[index].lock().clone();
        room.deliver_messages(|name, delivery| {
            let index: usize = name.as_str()["market/".len()..].parse().unwrap();
            rooms[index].lock().receive_messages(delivery, credit_payment).durable()
        })
        .await;
        if let Ok(room) = host.open_or_create(&format_name(index)).await {
            *rooms[index].lock() = Arc::new(room);
        }
    }
}

fn parse_amount(payload: &str) -> i64 {
    payload.split_once(' ').unwrap().0.parse().unwrap()
}

fn credit_payment(tx: &Transaction<'_>, message: Message) -> Result<()> {
    let payload = std::str::from_utf8(message.payload.as_bytes())?;
    tx.execute("INSERT INTO credit VALUES (?1)", [payload])?;
    tx.execute("UPDATE account SET gold = gold + ?1", [parse_amount(payload)])?;
    Ok(())
}

/// Returns once the destination's credit is durable.
async fn make_payment(rooms: &Rooms, index: usize) -> Result<()> {
    let destination_index = (index + rand::random_range(1..ROOM_COUNT)) % ROOM_COUNT;
    let source = rooms[index].lock().clone();
    let debit = source.transaction(move |tx| {
        let amount = rand::random_range(1..100);
        tx.execute("UPDATE account SET gold = gold - ?1", [amount])?;
        tx.send_to(&format_name(destination_index), format!("{amount} {}", rand::random::<u64>()))
    });
    debit.durable().await?;
    let has_messages =
        |tx: &Transaction<'_>| tx.prepare_cached("SELECT 1 FROM pagegate_outbox")?.exists([]);
    while source.transaction(has_messages).durable().await? {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    Ok(())
}

/// Returns the gold of the rooms in `directory`, with that of their undelivered payments, less the
/// initial gold. Also returns the number of credits.
pub fn audit_gold(directory: &Path) -> (i64, u64) {
    let open_room = |index| {
        (format_name(index), Connection::open(directory.join(format!("{index}.db"))).unwrap())
    };
    let rooms: BTreeMap<_, _> = (0..ROOM_COUNT).map(open_room).collect();
    let (mut difference, mut credit_count) = (0, 0);
    for room in rooms.values() {
        let query = |sql| room.query_row(sql, [], |row| row.get::<_, i64>(0)).unwrap();
        difference += query("SELECT gold FROM account") - INITIAL_GOLD;
        credit_count += query("SELECT count(*) FROM credit") as u64;
        if !room.table_exists(None, "pagegate_outbox").unwrap() {
            continue;
        }
        let mut pending = room.prepare("SELECT destination, payload FROM pagegate_outbox").unwrap();
        for row in pending.query_map([], |row| <(String, String)>::try_from(row)).unwrap() {
            let (destination, payload) = row.unwrap();
            let sql = "SELECT count(*) FROM credit WHERE payload = ?1";
            let is_credited: bool =
                rooms[&destination].query_row(sql, [&payload], |row| row.get(0)).unwrap();
            difference += if is_credited { 0 } else { parse_amount(&payload) };
        }
    }
    (difference, credit_count)
}
