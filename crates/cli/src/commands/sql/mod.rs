//! The `sql` shell.
//!
//! One thread reads and executes statements, and never waits for a ticket. It queues each
//! statement's rows with their ticket, and the printer releases them in order once it resolves.

mod executor;
mod printer;
mod rows;
mod series;
mod session;
mod splitter;

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::Result;
use pagegate::Host;
use pagegate_protocol::DatabaseName;
use tempfile::TempDir;
use tokio::sync::mpsc;

use self::executor::Executor;
use self::session::Session;
use super::load_host_config;

/// What the shell runs on.
pub enum Source {
    Existing,
    ExistingOrCreate,
    /// A file from the archive, and the directory that is removed once it has been read.
    File(PathBuf, TempDir),
}

pub async fn run_shell(config_path: &Path, name: &DatabaseName, source: Source) -> Result<()> {
    let host = Host::connect(load_host_config(config_path)?).await?;
    let (stop_sender, mut stops) = mpsc::unbounded_channel();
    let mut session = Session::new(host, name.clone(), stop_sender.clone());
    match source {
        Source::Existing => session.check_existence().await?,
        Source::ExistingOrCreate => session.take_ownership(true).await?,
        Source::File(path, _directory) => session.open_file(path).await?,
    }
    let (sender, receiver) = printer::create_output_queue();
    let mut executor = Executor::new(session, sender, io::stdin().is_terminal());
    let execution = tokio::task::spawn_blocking(move || {
        let result = executor.run_input(io::stdin().lock());
        (executor.into_database(), result)
    });
    let stopped = async { stops.recv().await.expect("stop_sender is still held").into() };
    receiver.print_output(stopped).await?;
    let (database, result) = execution.await?;
    if let Some(database) = database {
        // The statements before an error stay committed, and the error itself may reveal their data.
        database.ticket().await?;
        // Everything is durable, so a failure of the close loses nothing.
        let _ = database.close().await;
    }
    result
}
