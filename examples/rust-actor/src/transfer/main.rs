//! A transfer between two rooms, with a deploy between its debit and its credit.
//!
//! ```sh
//! cargo run -p pagegate-actor-example --bin pagegate-transfer-example -- DIR/cluster.toml
//! ```

mod outbox;

use anyhow::{Context, Result, ensure};
use pagegate::{Host, HostConfig};

const SOURCE: &str = "example/market";
const DESTINATION: &str = "example/castle";

#[tokio::main]
async fn main() -> Result<()> {
    let config_path = std::env::args_os().nth(1).context("pass the path of cluster.toml")?;
    let old_host = Host::connect(HostConfig::from_file(&config_path)?).await?;
    let new_host = Host::connect(HostConfig::from_file(&config_path)?).await?;
    let source = old_host.open_or_create(SOURCE).await?;
    let destination = new_host.open_or_create(DESTINATION).await?;
    outbox::create_account(&source).await?;
    outbox::create_account(&destination).await?;

    // The old host keeps committing during the prefetch. The open fences it.
    let _prefetch = new_host.prefetch(SOURCE).await?;
    outbox::start_transfer(&source, DESTINATION, 30).await?;
    let source = new_host.open(SOURCE).await?;
    outbox::deliver_transfers(&source, &destination).await?;

    let balances = [outbox::get_gold(&source).await?, outbox::get_gold(&destination).await?];
    println!("{SOURCE} has {} gold, and {DESTINATION} has {}", balances[0], balances[1]);
    ensure!(balances[0] + balances[1] == 2 * outbox::INITIAL_GOLD, "the total has changed");
    source.close().await?;
    Ok(destination.close().await?)
}
