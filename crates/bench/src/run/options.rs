//! The command line of `pagegate-bench run`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::value_parser;
use pagegate_cli::cluster_files::build_archive_table;
use pagegate_cli::local_cluster::ArchiveSetting;
use pagegate_protocol::REPLICA_COUNT;
use pagegate_protocol::admin::Latency;

use super::fault::{FaultKind, FaultOption, split_timed_value};
use crate::engine::{CallForm, EngineKind};
use crate::workload::{Burst, Overrides};

/// Starts the names of a run's databases in a cluster that others may use.
pub const SHARED_NAME_PREFIX: &str = "bench-";
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(100);
const MIN_HOST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum PlacementKind {
    /// Each actor starts on a random host, and moves to any other.
    Arbitrary,
    /// Each host has a range of placement keys, and actors move to the hosts of nearby ranges.
    Affine,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum DeployProcedure {
    /// The successor prefetches every database, and takes each actor as soon as its copy is complete.
    Prefetch,
    /// The host closes every database at once, and the successor opens them without local pages.
    Drain,
}

#[derive(clap::Args)]
pub struct RunOptions {
    /// A file in the format of workloads/FORMAT.md.
    #[arg(value_name = "WORKLOAD.toml")]
    pub workload: PathBuf,
    #[arg(long, value_enum, default_value = "pagegate")]
    pub engine: EngineKind,
    /// Print one JSON object on standard output.
    #[arg(long)]
    pub json: bool,
    /// Also print where the time of a ticket and of the whole run goes, as Markdown. With --cluster,
    /// run `pagegate-bench monitor` beside each node.
    #[arg(long)]
    pub time_table: bool,
    /// Check only this share of the databases afterwards. Below 100 the run is not `verified`.
    #[arg(long, value_name = "PERCENT", default_value_t = 100)]
    #[arg(value_parser = value_parser!(u32).range(0..=100))]
    pub verify_percent: u32,

    /// The number of host processes.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub hosts: u32,
    /// How actors are assigned to hosts.
    #[arg(long, value_enum, default_value = "arbitrary")]
    pub placement: PlacementKind,
    /// The number of storage processes [default: 3]
    #[arg(long, conflicts_with = "cluster", value_parser = value_parser!(u32).range(3..=1000))]
    pub nodes: Option<u32>,
    /// Workers of each host's tokio runtime [default: its cores]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1024))]
    pub host_threads: Option<u32>,
    /// Confines the hosts to the first COUNT cores, and the nodes to the others [default: all share]
    #[arg(long, value_name = "COUNT", conflicts_with = "listen")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub host_cores: Option<u32>,
    /// The longest time for which a host holds an arrival back, to deliver it with others. A longer
    /// one adds latency, and at low rates saves the CPU of waking threads.
    #[arg(long, default_value = "250us", value_parser = humantime::parse_duration)]
    pub batch_interval: Duration,
    /// The injected round trip, like 25ms or 15ms..40ms [default: none]
    #[arg(long, conflicts_with = "cluster")]
    pub latency: Option<Latency>,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The parent of the run's directory, which is removed afterwards [default: /var/tmp]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Use a running cluster. The databases get a unique prefix and are deleted afterwards.
    #[arg(long, value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// Do not delete the databases from --cluster.
    #[arg(long, requires = "cluster")]
    pub keep_databases: bool,
    /// Instead of seeding, use and keep the databases with the `name_prefix` of an earlier run of the
    /// same workload, which must tolerate that its `sequence` parameters repeat. Only their integrity
    /// and invariants are checked, so the run is not `verified`.
    #[arg(long, value_name = "PREFIX", requires = "cluster")]
    pub reuse_databases: Option<String>,
    /// Start no host; wait for --hosts processes of `pagegate-bench host --coordinator ADDRESS`.
    /// The connection is not authenticated, so use a trusted network.
    #[arg(long, value_name = "ADDRESS")]
    pub listen: Option<String>,
    /// During the load, move the actors of a host that disconnects or is silent for this long to the
    /// other hosts. With --listen, a new host process then takes its place [default: a lost host ends the run]
    #[arg(long, value_parser = humantime::parse_duration)]
    pub host_timeout: Option<Duration>,
    /// Also report the tickets of the databases that have a replica on this node at the start.
    /// Repeatable.
    #[arg(long, value_name = "ID")]
    pub watch_node: Vec<u32>,
    /// Also report each consecutive period of this many seconds.
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..))]
    pub period_s: Option<u32>,

    /// Overrides actors_per_host.
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub actors: Option<u32>,
    /// Overrides size_mib.max, and lowers size_mib.min to it if necessary.
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub max_size_mib: Option<u32>,
    /// Multiplies every base rate and burst rate.
    #[arg(long)]
    pub rate_scale: Option<f64>,
    /// 50@10s+5s raises every actor but the quiet ones to at least 50 arrivals per second, for 5 s from
    /// 10 s after the warm-up. Repeatable.
    #[arg(long, value_name = "RATE@START+LENGTH", value_parser = parse_burst)]
    #[arg(conflicts_with = "heavy_actors")]
    pub burst: Option<Vec<Burst>>,
    /// Overrides warmup_s, like 20s.
    #[arg(long, value_parser = humantime::parse_duration)]
    pub warmup: Option<Duration>,
    /// Overrides duration_s, like 20s.
    #[arg(long, value_parser = humantime::parse_duration)]
    pub duration: Option<Duration>,
    /// Reports the latency of the last COUNT actors as heavy_ms. Events select only among them.
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub heavy_actors: Option<u32>,
    /// Gives this transaction to the heavy actors alone. They then run no others, at 0.25 arrivals
    /// per second each. Repeatable.
    #[arg(long, value_name = "NAME", requires = "heavy_actors")]
    pub heavy_transaction: Option<Vec<String>>,
    /// Gives the last COUNT actors one arrival per second each, and reports their local commits as
    /// quiet_commit_us and their refusals as quiet_refused_count.
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..=1_000_000))]
    #[arg(conflicts_with = "heavy_actors")]
    pub quiet_actors: Option<u32>,
    /// Arrivals that have not completed this long after the last one are failures.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub drain_timeout: Duration,

    /// stall@10s+5s, kill-node@10s+5s or pause-node@10s+5s: the start after the warm-up, and the
    /// length. Repeatable.
    #[arg(long, value_name = "KIND@START+LENGTH")]
    pub fault: Vec<FaultOption>,
    /// Starts one more host without actors, to which host 0 hands all of its own this long after the
    /// warm-up. With --listen it is the last to connect.
    #[arg(long, value_name = "START", value_parser = humantime::parse_duration)]
    pub deploy: Option<Duration>,
    #[arg(long, value_enum, default_value = "prefetch", requires = "deploy")]
    pub deploy_procedure: DeployProcedure,
    /// Where closures run, and whether the actor awaits each local commit.
    #[arg(long, value_enum, default_value = "queued")]
    pub call: CallForm,
    /// An entry of the [host] table. Repeatable.
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_table_entry)]
    pub host_option: Vec<(String, toml::Value)>,
    /// An entry of the [storage] table. Repeatable.
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_table_entry)]
    #[arg(conflicts_with = "cluster")]
    pub storage_option: Vec<(String, toml::Value)>,
    /// An entry of the [archive] table, such as url or interval [default: a directory beside the
    /// nodes' own]. Repeatable.
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_table_entry)]
    #[arg(conflicts_with_all = ["cluster", "no_archive"])]
    pub archive_option: Vec<(String, toml::Value)>,
    /// Start the nodes without an archive, to measure what it costs.
    #[arg(long, conflicts_with = "cluster")]
    pub no_archive: bool,
}

/// A value that is not valid TOML, such as `30s`, is a string.
fn parse_table_entry(text: &str) -> Result<(String, toml::Value), &'static str> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.trim().to_owned(), value.trim().parse().unwrap_or_else(|_| value.trim().into())))
}

fn parse_burst(text: &str) -> Result<Burst, &'static str> {
    let burst = split_timed_value(text).and_then(|(rate, start, length)| {
        let (start_s, duration_s) = (start.as_secs_f64(), length.as_secs_f64());
        Some(Burst { rate: rate.parse().ok()?, start_s, duration_s })
    });
    burst.ok_or("expected RATE@START+LENGTH, like 50@10s+5s")
}

impl RunOptions {
    /// Rejects combinations whose report would describe a run that did not happen.
    pub fn validate(&self) -> Result<()> {
        let pagegate_flags = [
            ("--cluster", self.cluster.is_some()),
            ("--host-timeout", self.host_timeout.is_some()),
            ("--placement affine", self.placement == PlacementKind::Affine),
            ("--watch-node", !self.watch_node.is_empty()),
            ("--fault", !self.fault.is_empty()),
            ("--deploy", self.deploy.is_some()),
            ("--call", self.call != CallForm::Queued),
            ("--host-option", !self.host_option.is_empty()),
            ("--storage-option", !self.storage_option.is_empty()),
            ("--archive-option", !self.archive_option.is_empty()),
        ];
        for (flag, is_set) in pagegate_flags {
            ensure!(
                !is_set || self.engine == EngineKind::Pagegate,
                "{flag} requires --engine pagegate"
            );
        }
        ensure!(
            self.host_timeout.is_none_or(|timeout| timeout >= MIN_HOST_TIMEOUT),
            "--host-timeout must be at least {MIN_HOST_TIMEOUT:?}, because hosts report each second"
        );
        ensure!(
            self.reuse_databases.as_ref().is_none_or(|it| it.starts_with(SHARED_NAME_PREFIX)),
            "--reuse-databases must be the name_prefix of an earlier run, which starts with \
             {SHARED_NAME_PREFIX:?}"
        );
        ensure!(
            self.batch_interval <= MAX_BATCH_INTERVAL,
            "--batch-interval must be at most {MAX_BATCH_INTERVAL:?}"
        );
        ensure!(
            !self.get_host_table().contains_key("cache_directory"),
            "--host-option cache_directory is not supported; the cache is under --data-dir"
        );
        ensure!(
            self.cluster.is_none() || self.fault.iter().all(|fault| fault.kind == FaultKind::Stall),
            "--fault kill-node and pause-node need nodes that this command starts, not --cluster"
        );
        Ok(())
    }

    pub fn get_archive_setting(&self) -> ArchiveSetting {
        let mut table = build_archive_table("archive");
        table.extend(self.archive_option.clone());
        if self.no_archive { ArchiveSetting::Disabled } else { ArchiveSetting::Table(table) }
    }

    pub fn get_overrides(&self) -> Overrides {
        Overrides {
            actors: self.actors,
            max_size_mib: self.max_size_mib,
            rate_scale: self.rate_scale,
            warmup_s: self.warmup.map(|warmup| warmup.as_secs_f64()),
            duration_s: self.duration.map(|duration| duration.as_secs_f64()),
            heavy_actors: self.heavy_actors,
            heavy_transactions: self.heavy_transaction.clone(),
            quiet_actors: self.quiet_actors,
            bursts: self.burst.clone(),
        }
    }

    /// Returns the number of storage processes that this command starts.
    pub fn get_local_node_count(&self) -> u32 {
        let is_local = self.engine == EngineKind::Pagegate && self.cluster.is_none();
        if is_local { self.nodes.unwrap_or(REPLICA_COUNT as u32) } else { 0 }
    }

    /// Returns the number of host processes at the start.
    pub fn count_host_processes(&self) -> u32 {
        self.hosts + u32::from(self.deploy.is_some())
    }

    pub fn get_host_table(&self) -> toml::Table {
        self.host_option.iter().cloned().collect()
    }

    pub fn get_storage_table(&self) -> toml::Table {
        self.storage_option.iter().cloned().collect()
    }
}
