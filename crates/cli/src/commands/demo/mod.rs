//! `demo`: game rooms on a temporary cluster, through a stall, a node failure and a move.

mod room;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use pagegate::Host;
use pagegate_protocol::admin::Fault;

use self::room::{Room, Sample};
use super::connect_host_with;
use super::output::print_line;
use crate::local_cluster::{LocalCluster, LocalClusterOptions};
use crate::process::listen_for_shutdown;

const ROOM_COUNT: usize = 20;
const SLOW_CALL_THRESHOLD: Duration = Duration::from_secs(60);
const LATENCY: &str = "15ms..40ms";
const PHASE_DURATION: Duration = Duration::from_secs(3);
const STALL_DURATION: Duration = Duration::from_secs(2);
const KILLED_NODE: usize = 1;

pub async fn run_demo() -> Result<()> {
    let shutdown = listen_for_shutdown()?;
    let directory = tempfile::Builder::new().prefix("pagegate-demo-").tempdir()?;
    tokio::select! {
        biased;
        () = shutdown => bail!("the demo was interrupted"),
        result = run_phases(directory.path()) => result,
    }
}

async fn run_phases(directory: &Path) -> Result<()> {
    print_line(format_args!("Starting 3 storage nodes with a round trip of {LATENCY}."))?;
    let mut cluster = LocalCluster::start(LocalClusterOptions {
        latency: LATENCY.parse().map_err(|message: String| anyhow!(message))?,
        ..LocalClusterOptions::new(std::env::current_exe()?, directory)
    })
    .await?;
    let config_path = cluster.get_config_path();
    let host = connect_host(&config_path).await?;
    let names = (0..ROOM_COUNT).map(|index| format!("room/{index}"));
    let mut rooms = try_join_all(names.map(|name| Room::create(&host, name))).await?;
    print_line(format_args!(
        "{ROOM_COUNT} rooms trade without waiting for the store; only their replies wait.\n"
    ))?;
    print_table_row(["phase", "commits", "commit p50", "commit p99", "ticket p50", "ticket p99"])?;

    run_phase("steady load", &mut rooms).await?;

    cluster.get_admin().inject_fault(None, Fault::Stall(STALL_DURATION)).await?;
    run_phase(&format!("store stalled for {STALL_DURATION:?}"), &mut rooms).await?;

    let kill_node = async {
        tokio::time::sleep(PHASE_DURATION / 4).await;
        cluster.kill_node(KILLED_NODE)
    };
    let label = format!("node {KILLED_NODE} killed");
    tokio::try_join!(run_phase(&label, &mut rooms), kill_node)?;

    cluster.start_node(KILLED_NODE)?;
    let label = format!("node {KILLED_NODE} restarted");
    tokio::try_join!(run_phase(&label, &mut rooms), cluster.wait_until_ready())?;

    let second_host = connect_host(&config_path).await?;
    move_room(&mut rooms[0], &second_host).await?;

    verify_rooms(&rooms, &connect_host(&config_path).await?).await?;
    cluster.stop().await;
    Ok(())
}

/// The phases delay calls on purpose, and a warning for each would break up the table of results.
async fn connect_host(config_path: &Path) -> Result<Host> {
    connect_host_with(config_path, |config| config.slow_call_threshold = SLOW_CALL_THRESHOLD).await
}

async fn run_phase(label: &str, rooms: &mut [Room]) -> Result<()> {
    let runs = rooms.iter_mut().map(|room| room.run_trades(PHASE_DURATION));
    let samples: Vec<Sample> = try_join_all(runs).await?.into_iter().flatten().collect();
    let format_percentiles = |get_latency: fn(&Sample) -> Duration| {
        let mut latencies: Vec<_> = samples.iter().map(get_latency).collect();
        latencies.sort();
        [50, 99].map(|percent| format!("{:.1?}", latencies[latencies.len() * percent / 100]))
    };
    let [commit_p50, commit_p99] = format_percentiles(|sample| sample.commit);
    let [ticket_p50, ticket_p99] = format_percentiles(|sample| sample.ticket);
    let count = samples.len().to_string();
    print_table_row([label, &count, &commit_p50, &commit_p99, &ticket_p50, &ticket_p99])
}

fn print_table_row([label, cells @ ..]: [&str; 6]) -> Result<()> {
    print_line(format_args!("{label:<22}{}", cells.map(|cell| format!("{cell:>12}")).concat()))
}

/// Opens `room` on `new_host` while its old owner continues to trade, until that owner is fenced.
async fn move_room(room: &mut Room, new_host: &Host) -> Result<()> {
    let (name, durable_before_move) = (room.name.clone(), room.trade_count);
    let trade_until_stopped = async {
        let mut tickets = Vec::new();
        while let Ok(ticket) = room.commit_trade().await {
            tickets.push(ticket);
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        Ok(tickets)
    };
    let open_on_new_host = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let start = Instant::now();
        anyhow::Ok((Room::recover(new_host, name).await?, start.elapsed()))
    };
    let (tickets, (new_room, open_duration)) =
        tokio::try_join!(trade_until_stopped, open_on_new_host)?;
    let (mut durable_count, mut failed_count) = (durable_before_move, 0);
    for ticket in tickets {
        match ticket.await {
            Ok(()) if failed_count > 0 => bail!("a ticket resolved after an earlier one failed"),
            Ok(()) => durable_count += 1,
            Err(_) => failed_count += 1,
        }
    }
    ensure!(
        (durable_count..=room.trade_count).contains(&new_room.trade_count),
        "the new owner has {} trades; {durable_count} were durable",
        new_room.trade_count
    );
    print_line(format_args!(
        "\nMoved {} to a second host, which opened and read it in {open_duration:.1?}.
The old owner stopped: {}.
Its {failed_count} pending tickets failed, and the new owner has all {durable_count} durable trades.",
        room.name,
        room.database.stopped().await
    ))?;
    *room = new_room;
    Ok(room.commit_trade().await?.await?)
}

async fn verify_rooms(rooms: &[Room], empty_host: &Host) -> Result<()> {
    let recoveries = rooms.iter().map(|room| Room::recover(empty_host, room.name.clone()));
    for (room, recovered) in rooms.iter().zip(try_join_all(recoveries).await?) {
        ensure!(
            recovered.trade_count == room.trade_count,
            "{} has {} trades; expected {}",
            room.name,
            recovered.trade_count,
            room.trade_count
        );
    }
    let trade_count: i64 = rooms.iter().map(|room| room.trade_count).sum();
    print_line(format_args!(
        "\nReopened every room from the store alone: all {trade_count} trades are verified."
    ))
}
