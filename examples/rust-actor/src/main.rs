//! A room whose state and handler live in the library. Only its replies wait for durability.
//!
//! ```sh
//! cargo run -p pagegate-actor-example -- DIR/cluster.toml
//! ```

use anyhow::{Context, Result};
use pagegate::{HandlerError, HandlerResult, Host, HostConfig, Transaction};
use tokio::sync::oneshot;

const ADD_POINTS: &str = "INSERT INTO score VALUES (?1, ?2)
    ON CONFLICT DO UPDATE SET points = points + ?2 RETURNING points";

/// What the room keeps in memory.
struct Room {
    previous_player: Option<&'static str>,
}

struct AddPoints {
    player: &'static str,
    points: i64,
    /// Receives the player's total once it is durable.
    reply: oneshot::Sender<HandlerResult<i64, &'static str>>,
}

fn add_points(
    room: &mut Room,
    tx: &Transaction<'_>,
    message: &mut AddPoints,
) -> Result<i64, HandlerError<&'static str>> {
    if room.previous_player == Some(message.player) {
        return Err(HandlerError::Refused("it is another player's turn"));
    }
    room.previous_player = Some(message.player);
    Ok(tx.query_row(ADD_POINTS, (message.player, message.points), |row| row.get(0))?)
}

#[tokio::main]
async fn main() -> Result<()> {
    let config_path = std::env::args_os().nth(1).context("pass the path of cluster.toml")?;
    let host = Host::connect(HostConfig::from_file(config_path)?).await?;
    let db = host.open_or_create("example/scores").await?;
    let schema = "CREATE TABLE IF NOT EXISTS score (player TEXT PRIMARY KEY, points INTEGER)";
    db.transaction(|tx| tx.execute_batch(schema)).durable().await?;

    let room = Room { previous_player: None };
    // The requester may have gone. The commit stands either way.
    let mailbox = db.spawn_handler(room, add_points, |it, total| drop(it.reply.send(total)));

    // All three commits are in flight together, so they take about one round trip.
    let mut replies = Vec::new();
    for (player, points) in [("ada", 3), ("grace", 5), ("ada", 4)] {
        let (reply, receiver) = oneshot::channel();
        mailbox.send(AddPoints { player, points, reply })?;
        replies.push((player, receiver));
    }
    for (player, receiver) in replies {
        let total = receiver.await??;
        println!("{player} has {total} points");
    }
    mailbox.close().await;
    Ok(db.close().await?)
}
