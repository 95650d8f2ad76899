//! A room actor. It queues each request's transaction and takes the next; only the replies wait.
//!
//! ```sh
//! cargo run -p pagegate-actor-example -- DIR/cluster.toml
//! ```

use anyhow::{Context, Result};
use pagegate::{CallError, Database, Host, HostConfig, OutputGate, rusqlite};
use tokio::sync::{mpsc, oneshot};

const ADD_POINTS: &str = "INSERT INTO score VALUES (?1, ?2)
    ON CONFLICT DO UPDATE SET points = points + ?2 RETURNING points";

struct AddPoints {
    player: &'static str,
    points: i64,
    /// Receives the player's total once it is durable.
    reply: Reply,
}

type Reply = oneshot::Sender<Result<i64, CallError<rusqlite::Error>>>;

async fn run_room(db: Database, mut mailbox: mpsc::Receiver<AddPoints>) -> Result<()> {
    let (gate, mut receiver) = OutputGate::<_, (Reply, _)>::with_default_capacity();
    let replies = tokio::spawn(async move {
        while let Some((reply, total)) = receiver.receive().await {
            // The requester may have gone. The commit stands either way.
            let _ = reply.send(total);
        }
    });
    while let Some(AddPoints { player, points, reply }) = mailbox.recv().await {
        let call =
            db.transaction(move |tx| tx.query_row(ADD_POINTS, (player, points), |row| row.get(0)));
        gate.push((reply, call)).await?;
    }
    drop(gate);
    replies.await?;
    Ok(db.close().await?)
}

#[tokio::main]
async fn main() -> Result<()> {
    let config_path = std::env::args_os().nth(1).context("pass the path of cluster.toml")?;
    let host = Host::connect(HostConfig::from_file(config_path)?).await?;
    let db = host.open_or_create("example/scores").await?;
    let schema = "CREATE TABLE IF NOT EXISTS score (player TEXT PRIMARY KEY, points INTEGER)";
    db.transaction(|tx| tx.execute_batch(schema)).durable().await?;

    let (sender, mailbox) = mpsc::channel(64);
    let room = tokio::spawn(run_room(db, mailbox));

    // All three commits are in flight together, so they take about one round trip.
    let mut replies = Vec::new();
    for (player, points) in [("ada", 3), ("grace", 5), ("ada", 4)] {
        let (reply, receiver) = oneshot::channel();
        sender.send(AddPoints { player, points, reply }).await.ok().context("the room stopped")?;
        replies.push((player, receiver));
    }
    for (player, receiver) in replies {
        let total = receiver.await??;
        println!("{player} has {total} points");
    }
    drop(sender);
    room.await?
}
