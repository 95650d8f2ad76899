//! `pagegate-bench chaos`: records what clients send and get back under faults, and checks that
//! history against each [`checker::Promise`].
//!
//! `actor` generates the load, `client` and `handle` record it in a [`history`], and a `binding` runs it. On
//! one machine, `local` starts the processes, `nemesis` injects the faults, `operator` restores rooms, and
//! `sleeper` checks idle ones. `messages` adds the load of the room layer.

mod actor;
mod binding;
pub mod checker;
mod client;
pub mod contents;
mod damage;
mod handle;
pub mod history;
mod host;
mod host_processes;
mod local;
pub mod messages;
mod nemesis;
mod operator;
mod options;
mod script;
mod sleeper;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use checker::{Report, check_history};
use history::{Process, read_history};
pub use options::ChaosOptions;
use options::{ChaosCommand, CheckOptions};

/// Runs the command. A violated promise, or one that no case exercised, is an error.
pub fn run_chaos(options: ChaosOptions) -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let result = runtime.block_on(async {
        match options.command {
            None => local::run_locally(options.local).await,
            Some(ChaosCommand::Host(options)) => host::run_host(options).await,
            Some(ChaosCommand::Check(options)) => check_cluster(options).await,
        }
    });
    // A call that never returned may block a worker thread.
    runtime.shutdown_background();
    result
}

async fn check_cluster(options: CheckOptions) -> Result<()> {
    let check_path = options.histories[0].with_added_extension("check");
    let mut paths = BTreeSet::new();
    for path in options.histories.iter().chain(check_path.exists().then_some(&check_path)) {
        paths.insert(path.canonicalize().with_context(|| format!("cannot read history {path:?}"))?);
    }
    let mut processes = read_histories(&paths)?;
    let clock_id = host::generate_clock_id();
    host::verify_databases(&options.cluster, &check_path, clock_id, &processes).await?;
    let mut verification = read_history(&check_path)?.pop().expect("a history has a process");
    verification.mark_as_final();
    processes.push(verification);
    print_report(&check_history(&processes))
}

fn read_histories<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> Result<Vec<Process>> {
    paths.into_iter().try_fold(Vec::new(), |mut processes, path| {
        processes.extend(read_history(path)?);
        Ok(processes)
    })
}

fn print_report(report: &Report) -> Result<()> {
    write!(std::io::stdout(), "{report}")?;
    let (violated, unexercised) = (report.list_violated(), report.list_unexercised());
    ensure!(violated.is_empty(), "violated promises: {violated:?}");
    ensure!(unexercised.is_empty(), "promises that no case exercised: {unexercised:?}");
    Ok(())
}
