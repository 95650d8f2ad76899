mod allocator;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use pagegate_bench::{chaos, host, monitor, run};

#[global_allocator]
static ALLOCATOR: allocator::SubcommandAllocator = allocator::SubcommandAllocator;

/// Benchmarks pagegate, its baselines and its peers.
#[derive(Parser)]
#[command(name = "pagegate-bench", version)]
enum Command {
    /// Runs a workload, verifies every database and prints a report.
    Run(Box<run::RunOptions>),
    /// Joins a `run --listen` as one of its hosts.
    Host(host::HostOptions),
    /// Runs beside a storage node of `run --cluster --time-table`, and listens on its port plus 1000.
    ///
    /// The connections are not authenticated, so use a trusted network.
    Monitor {
        /// The node's configuration.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Records clients under faults, and checks that history against each promise.
    Chaos(Box<chaos::ChaosOptions>),
    /// Runs one storage node.
    #[command(hide = true)]
    Store {
        #[arg(long)]
        config: PathBuf,
    },
    /// Runs a command of `pagegate`.
    #[command(hide = true)]
    Pagegate {
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
}

fn main() -> ExitCode {
    allocator::restore_huge_pages();
    let command = Command::parse();
    pagegate_cli::raise_open_file_limit();
    let result = match command {
        Command::Run(options) => run::run_benchmark(*options),
        Command::Host(options) => host::run_host(options),
        Command::Monitor { config } => monitor::run_monitor(&config),
        Command::Chaos(options) => chaos::run_chaos(*options),
        Command::Store { config } => pagegate_cli::run_store(&config),
        Command::Pagegate { .. } => {
            return pagegate_cli::run_arguments(std::env::args_os().skip(1));
        }
    };
    if let Err(error) = &result {
        eprintln!("error: {error:#}");
    }
    ExitCode::from(u8::from(result.is_err()))
}
