//! One game room of the demo: it commits trades without waiting, and records their tickets.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pagegate::{Database, Host, Ticket, Transaction, rusqlite};
use tokio::task::JoinSet;

const TRADE_INTERVAL: Duration = Duration::from_millis(20);
const PLAYER_COUNT: i64 = 8;

const SCHEMA: &str = "
    CREATE TABLE balances (player INTEGER PRIMARY KEY, gold INTEGER NOT NULL);
    CREATE TABLE trades (id INTEGER PRIMARY KEY, player INTEGER NOT NULL, gold INTEGER NOT NULL);";

/// The latencies of one durable trade.
pub struct Sample {
    pub commit: Duration,
    pub ticket: Duration,
}

pub struct Room {
    pub name: String,
    pub database: Database,
    /// The id of the last committed trade. Ids count from 1.
    pub trade_count: i64,
}

impl Room {
    pub async fn create(host: &Host, name: String) -> Result<Self> {
        let database = host.open_or_create(&name).await?;
        database.transaction(|tx| tx.execute_batch(SCHEMA)).durable().await?;
        Ok(Self { name, database, trade_count: 0 })
    }

    /// Opens the room on `host`, and checks that it holds exactly its first `trade_count` trades.
    pub async fn recover(host: &Host, name: String) -> Result<Self> {
        let database = host.open(&name).await?;
        let (trades, balances, integrity) = database.transaction(read_contents).durable().await?;
        let trade_count = trades.len() as i64;
        let expected_trades: Vec<_> = (1..=trade_count).map(build_trade).collect();
        let mut expected_balances = [0; PLAYER_COUNT as usize];
        for [_, player, gold] in &expected_trades {
            expected_balances[*player as usize] += gold;
        }
        ensure!(integrity == "ok", "{name} fails integrity_check: {integrity}");
        ensure!(
            trades == expected_trades && balances == expected_balances,
            "{name} does not hold a prefix of its commits"
        );
        Ok(Self { name, database, trade_count })
    }

    /// Commits the next trade locally, and returns its ticket.
    pub async fn commit_trade(&mut self) -> Result<Ticket> {
        let trade = build_trade(self.trade_count + 1);
        let gated = self.database.transaction(move |tx| insert_trade(tx, trade)).await?;
        let ticket = gated.ticket();
        // Only the demo sees this result; a player's reply would wait for the ticket.
        gated.into_value_without_durability()?;
        self.trade_count += 1;
        Ok(ticket)
    }

    /// Trades at a fixed rate for `duration`. Fails unless every ticket resolves as durable.
    pub async fn run_trades(&mut self, duration: Duration) -> Result<Vec<Sample>> {
        tokio::time::sleep(TRADE_INTERVAL.mul_f64(rand::random())).await;
        let mut interval = tokio::time::interval(TRADE_INTERVAL);
        let mut waiters = JoinSet::new();
        for _ in 0..duration.div_duration_f64(TRADE_INTERVAL) as usize {
            interval.tick().await;
            let start = Instant::now();
            let ticket = self.commit_trade().await?;
            let commit = start.elapsed();
            waiters.spawn(async move {
                ticket.await?;
                anyhow::Ok(Sample { commit, ticket: start.elapsed() })
            });
        }
        waiters.join_all().await.into_iter().collect()
    }
}

/// The id, the player and the amount of gold.
type Trade = [i64; 3];

fn build_trade(id: i64) -> Trade {
    [id, id % PLAYER_COUNT, id * 37 % 101]
}

fn insert_trade(tx: &Transaction<'_>, trade: Trade) -> rusqlite::Result<usize> {
    tx.execute("INSERT INTO trades VALUES (?1, ?2, ?3)", trade)?;
    tx.execute(
        "INSERT INTO balances VALUES (?1, ?2) ON CONFLICT DO UPDATE SET gold = gold + ?2",
        [trade[1], trade[2]],
    )
}

fn read_contents(tx: &Transaction<'_>) -> rusqlite::Result<(Vec<Trade>, Vec<i64>, String)> {
    let trades = tx
        .prepare("SELECT id, player, gold FROM trades ORDER BY id")?
        .query_map([], |row| Ok([row.get(0)?, row.get(1)?, row.get(2)?]))?
        .collect::<Result<_, _>>()?;
    let balances = tx
        .prepare("SELECT gold FROM balances ORDER BY player")?
        .query_map([], |row| row.get(0))?
        .collect::<Result<_, _>>()?;
    Ok((trades, balances, tx.query_row("PRAGMA integrity_check", [], |row| row.get(0))?))
}
