//! The command line of `pagegate-bench chaos`. The doc comments are the help text.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Subcommand, value_parser};
use humantime::parse_duration;
use pagegate_protocol::admin::Latency;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct ChaosOptions {
    #[command(subcommand)]
    pub(super) command: Option<ChaosCommand>,
    #[command(flatten)]
    pub(super) local: LocalOptions,
}

#[derive(Subcommand)]
pub(super) enum ChaosCommand {
    /// Runs one host's load on an existing cluster and records it; faults come from outside.
    Host(HostOptions),
    /// Reads the final contents of a cluster, and checks them and the histories of all its hosts.
    Check(CheckOptions),
}

#[derive(Args)]
pub(super) struct LocalOptions {
    /// How long faults are injected. The run continues for up to 3 more minutes while a fault or a
    /// promise has not been exercised.
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub duration: Duration,
    /// The number of hosts that use the Rust library.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(2..=64))]
    pub hosts: u32,
    /// Adds a host whose calls run in this driver, a shell command. It may be repeated.
    #[arg(long = "driver", value_name = "COMMAND")]
    pub drivers: Vec<String>,
    /// The initial and the smallest number of storage nodes.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(3..=64))]
    pub nodes: u32,
    /// Adds, removes and destroys no node, and leaves the controller's defaults.
    #[arg(long)]
    pub fixed_membership: bool,
    /// Adds messages between rooms, wake times, and restores of rooms that exchange messages. Their
    /// constant takeovers can keep a busy machine's nodes from ever being complete at once, so a run
    /// with changes of membership may then not reach every fault; see journal/restore.md.
    #[arg(long)]
    pub messages: bool,
    /// The round trip added to every connection.
    #[arg(long, default_value = "1ms..10ms")]
    pub latency: Latency,
    /// Where the run creates its directory, which is kept only after a failure.
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    #[command(flatten)]
    pub load: LoadOptions,
}

#[derive(Args, Clone)]
pub(super) struct LoadOptions {
    /// Selects the faults and the operations. Timing still varies between runs.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of databases that the hosts compete for.
    #[arg(long, default_value_t = 24, value_parser = value_parser!(u32).range(2..))]
    pub databases: u32,
    /// Operations per second of each host's busiest actor. The n-th has 1/n of this rate.
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The run overwrites and deletes databases with this prefix. Each run needs an unused one.
    #[arg(long, default_value = "chaos/")]
    pub name_prefix: String,
    /// The value of `--messages`, in the parent process.
    #[arg(skip)]
    pub has_messages: bool,
}

#[derive(Args)]
pub(super) struct HostOptions {
    /// The client configuration, cluster.toml. The host writes a copy with its limits beside it.
    #[arg(long, env = "PAGEGATE_CLUSTER", value_name = "FILE")]
    pub cluster: PathBuf,
    /// The shell command of a driver that runs the calls in place of the Rust library.
    #[arg(long, value_name = "COMMAND")]
    pub driver: Option<String>,
    /// The file to append to. A restarted host may reuse it; concurrent hosts may not.
    #[arg(long, value_name = "FILE")]
    pub history: PathBuf,
    /// The host's number. Unless it is a multiple of 3, the host has a small backlog and cache.
    #[arg(long)]
    pub index: u32,
    /// How long the load runs. The host must then be able to commit within 2 minutes.
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Fsyncs each call before it is made, for a host whose machine may lose power.
    #[arg(long)]
    pub sync_history: bool,
    /// Set by the parent process: the clock that its children share. The load then also ends when
    /// standard input does.
    #[arg(long, hide = true)]
    pub parent_clock_id: Option<u64>,
    /// Set by the parent process: the host also runs the message load, and records it in this file.
    #[arg(long, hide = true)]
    pub message_history: Option<PathBuf>,
    #[command(flatten)]
    pub load: LoadOptions,
}

#[derive(Args)]
pub(super) struct CheckOptions {
    /// The client configuration, cluster.toml.
    #[arg(long, env = "PAGEGATE_CLUSTER", value_name = "FILE")]
    pub cluster: PathBuf,
    /// The history of every host of the run. All hosts must have ended. The check records its own
    /// calls beside the first one, in FILE.check, and reads that file when it is repeated.
    #[arg(required = true, value_name = "HISTORY")]
    pub histories: Vec<PathBuf>,
}
