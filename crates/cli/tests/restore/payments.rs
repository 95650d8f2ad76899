//! Rooms that pay each other through an outbox, and the audit of their gold in exported files.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use pagegate::rusqlite::Connection;
use pagegate::{Database, Host};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::support::wait_until;

#[path = "../../../../examples/rust-actor/src/transfer/outbox.rs"]
#[allow(dead_code, reason = "the audit reads the gold from files")]
mod outbox;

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
            outbox::create_account(&room).await.unwrap();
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
        let stopped = rooms[index].lock().stopped();
        stopped.await;
        if let Ok(room) = host.open_or_create(&format_name(index)).await {
            *rooms[index].lock() = Arc::new(room);
        }
    }
}

async fn make_payment(rooms: &Rooms, index: usize) -> Result<()> {
    let destination_index = (index + rand::random_range(1..ROOM_COUNT)) % ROOM_COUNT;
    let [source, destination] = [index, destination_index].map(|index| rooms[index].lock().clone());
    outbox::start_transfer(&source, destination.name().as_str(), rand::random_range(1..100))
        .await?;
    outbox::deliver_transfers(&source, &destination).await
}

/// Returns the gold of the rooms in `directory`, with that of their undelivered payments, less the
/// initial gold. Also returns the number of credits.
pub fn audit_gold(directory: &Path) -> (i64, u64) {
    let open_room = |index| {
        (format_name(index), Connection::open(directory.join(format!("{index}.db"))).unwrap())
    };
    let rooms: BTreeMap<_, _> = (0..ROOM_COUNT).map(open_room).collect();
    let (mut difference, mut credit_count) = (0, 0);
    for (name, room) in &rooms {
        let query = |sql| room.query_row(sql, [], |row| row.get::<_, i64>(0)).unwrap();
        difference += query("SELECT gold FROM account") - outbox::INITIAL_GOLD;
        credit_count += query("SELECT count(*) FROM inbox") as u64;
        let mut pending =
            room.prepare("SELECT destination, timeline, id, amount FROM outbox").unwrap();
        for row in pending.query_map([], |row| <(String, String, i64, i64)>::try_from(row)).unwrap()
        {
            let (destination, timeline, id, amount) = row.unwrap();
            let sql = "SELECT count(*) FROM inbox WHERE (source, timeline, id) = (?1, ?2, ?3)";
            let is_credited: bool =
                rooms[&destination].query_row(sql, (name, timeline, id), |row| row.get(0)).unwrap();
            difference += if is_credited { 0 } else { amount };
        }
    }
    (difference, credit_count)
}
