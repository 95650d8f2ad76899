//! Measures the host's CPU for waking a room whose pages are local: an open, one commit and a close.
//!
//! `cargo run --release -p pagegate-cli --example measure_wake -- CLUSTER_TOML [CONCURRENCY]`

use std::time::Duration;

use anyhow::{Context, Result};
use pagegate::{Host, HostConfig};
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;

const ROOM_COUNT: usize = 4096;
const ROUND_COUNT: usize = 12;
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS item (id INTEGER PRIMARY KEY, value BLOB);
    WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 256)
    REPLACE INTO item SELECT id, randomblob(200) FROM ids";
const UPDATE: &str = "UPDATE item SET value = randomblob(200) WHERE id = 7";

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

/// Opens each room once, and runs `sql` in it.
async fn run_round(host: &Host, concurrency: usize, sql: &'static str) -> Result<()> {
    let mut tasks = JoinSet::new();
    for first_index in 0..concurrency {
        let host = host.clone();
        tasks.spawn(async move {
            for index in (first_index..ROOM_COUNT).step_by(concurrency) {
                let name = format!("wake/{index}");
                let database = match sql {
                    SCHEMA => host.open_or_create(&name).await?,
                    _ => host.open(&name).await?,
                };
                database.transaction(move |tx| tx.execute_batch(sql)).durable().await?;
                database.close().await?;
            }
            anyhow::Ok(())
        });
    }
    tasks.join_all().await.into_iter().collect()
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().context("the first argument is the path of cluster.toml")?;
    let concurrency = arguments.next().map_or(Ok(1024), |text| text.parse())?;
    let host = Host::connect(HostConfig::from_file(path)?).await?;
    run_round(&host, concurrency, SCHEMA).await?;
    run_round(&host, concurrency, UPDATE).await?;
    let start = read_cpu_time();
    for _ in 0..ROUND_COUNT {
        run_round(&host, concurrency, UPDATE).await?;
    }
    let cpu_time = (read_cpu_time() - start) / (ROUND_COUNT * ROOM_COUNT) as u32;
    println!("{} us of host CPU for each wake", cpu_time.as_micros());
    Ok(())
}
