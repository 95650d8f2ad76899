//! The `sql` shell.
//!
//! One thread reads and executes statements, and never waits for a ticket. It queues each
//! statement's rows with their ticket, and the printer releases them in order once it resolves.

mod executor;
mod printer;
mod rows;
mod series;
mod splitter;

use std::io::{self, IsTerminal};
use std::path::Path;

use anyhow::{Context, Result};
use pagegate::{ConnectionSetup, Host, OpenOptions};
use pagegate_protocol::DatabaseName;

use self::executor::Executor;
use super::load_host_config;

pub async fn run_shell(config_path: &Path, name: &DatabaseName, create: bool) -> Result<()> {
    let host = Host::connect(load_host_config(config_path)?).await?;
    let name = name.as_str();
    // These are the default and the table-valued function of the `sqlite3` shell.
    let setup = ConnectionSetup::new(|connection| {
        connection.pragma_update(None, "foreign_keys", false)?;
        series::load_module(connection)
    });
    let options = OpenOptions { create, epoch: None }.connection_setup(&setup);
    let database = host.open_with(name, options).await;
    let database = database.with_context(|| format!("cannot open {name:?}"))?;
    let stopped = database.stopped();
    let (sender, receiver) = printer::create_output_queue();
    let mut executor = Executor::new(database, sender, io::stdin().is_terminal());
    let execution = tokio::task::spawn_blocking(move || {
        let result = executor.run_input(io::stdin().lock());
        (executor.into_database(), result)
    });
    receiver.print_output(async { pagegate::Error::Stopped(stopped.await) }).await?;
    let (database, result) = execution.await?;
    // The statements before an error stay committed, and the error itself may reveal their data.
    database.ticket().await?;
    // Everything is durable, so a takeover during the close is not a failure.
    let _ = database.close().await;
    result
}
