//! Times each call of the room layer. `bindings/bench/room-calls.js` does the same in Node.js.
//!
//! Usage: `time_room_calls CLUSTER_TOML ROOM_COUNT`, on an empty cluster.

use std::time::{Duration, Instant, SystemTime};

use futures_util::{StreamExt, stream};
use pagegate::{ActivityMetric, Error, Host, HostConfig, OpenOptions, Room};

const CONCURRENCY: usize = 100;
const CALL_COUNT: usize = 100_000;
const DUE_COUNT: usize = 10;
const MIGRATION_COUNT: usize = 20;

/// Prints the elapsed time of `count` calls, of which `concurrency` run at once, for each call.
async fn time_calls<T, F: Future<Output = T>>(
    label: &str,
    (count, concurrency): (usize, usize),
    call: impl FnMut(usize) -> F,
) -> Vec<T> {
    let start_time = Instant::now();
    let results = stream::iter(0..count).map(call).buffered(concurrency).collect().await;
    println!("{label}: {:.2} µs", start_time.elapsed().as_secs_f64() * 1e6 / count as f64);
    results
}

async fn time_transactions(rooms: &[Room]) {
    let load = (CALL_COUNT, CONCURRENCY);
    let get_room = |index: usize| &rooms[index % rooms.len()];
    time_calls("update", load, async |index| {
        let sql = "INSERT OR REPLACE INTO account (rowid, gold) VALUES (1, ?)";
        let call = get_room(index).transaction(move |tx| tx.execute(sql, [index as i64]));
        call.durable().await.unwrap();
    })
    .await;
    for label in ["first set_wake_time", "set_wake_time"] {
        time_calls(label, load, async |index| {
            let delay = Duration::from_secs(if index % rooms.len() < DUE_COUNT { 0 } else { 3600 });
            let time = SystemTime::now() + delay;
            get_room(index).transaction(move |tx| tx.set_wake_time(time)).durable().await.unwrap();
        })
        .await;
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let [_, config_path, room_count] = std::env::args().collect::<Vec<_>>().try_into().unwrap();
    let host = Host::connect(HostConfig::from_file(config_path)?).await?;
    let names: Vec<_> = (0..room_count.parse().unwrap()).map(|it| format!("room/{it}")).collect();
    let mut scripts = vec!["CREATE TABLE account (gold)".to_owned()];
    scripts.resize(MIGRATION_COUNT, format!("SELECT '{}'", "x".repeat(500)));
    let acquire_room = async |index: usize, script_count: usize| {
        let settings = OpenOptions::new().create().migrations(&scripts[..script_count]);
        host.acquire(&names[index % names.len()], settings).await.unwrap()
    };
    let each_room = (names.len(), CONCURRENCY);
    let rooms = time_calls("acquire, new", each_room, |it| acquire_room(it, MIGRATION_COUNT)).await;
    for script_count in [0, MIGRATION_COUNT] {
        let label = format!("acquire, open, {script_count} migrations");
        time_calls(&label, (CALL_COUNT, 1), async |it| drop(acquire_room(it, script_count).await))
            .await;
    }
    time_transactions(&rooms).await;
    time_calls("list_due", (100, 1), async |_| {
        assert_eq!(host.list_due(.., SystemTime::now()).await.unwrap().len(), DUE_COUNT);
    })
    .await;
    let rank_rooms = async |_| host.get_busiest_databases(ActivityMetric::Commits, 10);
    time_calls("get_busiest_databases", (20, 1), rank_rooms).await;
    for label in ["first send_to", "send_to"] {
        time_calls(label, (CALL_COUNT, CONCURRENCY), async |index| {
            let call = rooms[index % rooms.len()].transaction(|tx| tx.send_to("room/0", "7"));
            call.durable().await.unwrap();
        })
        .await;
    }
    time_calls("close", each_room, async |it| rooms[it].clone().close().await.unwrap()).await;
    time_calls("acquire, closed", each_room, |it| acquire_room(it, MIGRATION_COUNT)).await;
    time_calls("create_in_memory", (100, 1), async |_| drop(Host::create_in_memory())).await;
    Ok(())
}
