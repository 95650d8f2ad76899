//! `pagegate-bench run`: checks the input, starts the processes, and removes all that they wrote.

mod coordinator;
mod core_partition;
mod fault;
mod hosts;
mod measurements;
mod options;
mod phase_log;
mod placement;
mod progress;
mod report;
mod report_text;
mod store;
mod time_table;

use std::io::Write;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, anyhow, bail, ensure};

use crate::capacity::Footprint;
use crate::control::Setup;
use crate::engine::{self, EngineKind};
use crate::schedule::Schedule;
use crate::system;
use crate::workload::{Workload, check_on_sqlite};
use coordinator::Coordinator;
use hosts::{HostProcesses, Hosts};
use measurements::Measurements;
pub use options::RunOptions;
use options::{PlacementKind, SHARED_NAME_PREFIX};
use placement::list_actors_on_nodes;
use report::Report;
use store::Store;

/// Runs the benchmark and prints its report. A failed verification is an error after the report. With
/// `--listen` or `--time-table`, a run that ends early prints its partial report to standard error.
pub fn run_benchmark(options: RunOptions) -> Result<()> {
    options.validate()?;
    let (workload, workload_text) =
        Workload::from_file(&options.workload, &options.get_overrides())?;
    let name_prefix = match (&options.reuse_databases, &options.cluster) {
        (Some(name_prefix), _) => name_prefix.clone(),
        (None, Some(_)) => format!("{SHARED_NAME_PREFIX}{:016x}/", rand::random::<u64>()),
        (None, None) => "room/".to_owned(),
    };
    let affine_name_prefix = (options.placement == PlacementKind::Affine).then_some(&*name_prefix);
    let schedule = Schedule::build(workload, options.seed, options.hosts, affine_name_prefix)?;
    ensure!(
        options.deploy.is_none_or(|start| start < schedule.workload.duration),
        "--deploy starts after the duration of {:?}",
        schedule.workload.duration
    );
    let duration_s = schedule.workload.duration.as_secs_f64();
    ensure!(
        options.burst.iter().flatten().all(|burst| burst.start_s < duration_s),
        "a --burst starts after the duration of {duration_s} s"
    );
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let report =
        runtime.block_on(run_in_directory(&options, &schedule, workload_text, name_prefix))?;
    let text = if options.json { serde_json::to_string(&report)? } else { report.to_string() };
    if let Some(table) = report.time_table.as_ref().filter(|_| options.json) {
        eprintln!("{}", table.markdown);
    }
    if let Some(error) = report.error {
        eprintln!("{text}");
        bail!(error);
    }
    writeln!(std::io::stdout(), "{text}")?;
    ensure!(
        report.mismatch_count == 0,
        "verification failed for {} databases; {}",
        report.mismatch_count,
        report.mismatches.join("; ")
    );
    Ok(())
}

async fn run_in_directory(
    options: &RunOptions,
    schedule: &Schedule,
    workload_text: String,
    name_prefix: String,
) -> Result<Report> {
    let signal = pagegate_cli::listen_for_shutdown()?;
    let directory = system::create_run_directory(options.data_dir.as_deref())?;
    check_before_start(options, schedule, directory.path())?;
    let mut processes = HostProcesses::new(options.host_cores)?;
    // These outlive `run`, so that hosts are killed before they can report a lost connection.
    let (mut store, mut hosts) = (None, None);
    let mut measurements = Measurements { name_prefix: name_prefix.clone(), ..Default::default() };
    let phase_log = measurements.time_samples.phase_log.clone();
    let run = async {
        phase_log.start_phase("starting", Instant::now());
        if options.engine == EngineKind::Pagegate {
            let store = store.insert(Store::start(options, directory.path()).await?);
            if options.time_table {
                store.start_monitors(&phase_log).await?;
            }
        }
        let watched_actors = match &store {
            Some(store) if !options.watch_node.is_empty() => {
                let map = store.fetch_map().await?;
                list_actors_on_nodes(schedule, &name_prefix, &map, &options.watch_node)?
            }
            _ => Vec::new(),
        };
        let setup = Setup {
            host_index: 0,
            host_count: options.hosts,
            colocated_host_count: if options.listen.is_some() { 1 } else { options.hosts },
            workload_text,
            overrides: options.get_overrides(),
            seed: options.seed,
            engine: options.engine,
            thread_count: options.host_threads,
            batch_interval: options.batch_interval,
            drain_timeout: options.drain_timeout,
            latency: options.latency.unwrap_or_default(),
            cluster_file: store.as_ref().map(|store| store.cluster_file.clone()),
            host_options: options.get_host_table().to_string(),
            call_form: options.call,
            name_prefix: name_prefix.clone(),
            is_affine: schedule.is_affine,
            reports_outcomes: options.host_timeout.is_some(),
            watched_actors,
            has_time_table: options.time_table,
            nodes: store.as_ref().map_or(Vec::new(), |store| store.node_infos.clone()),
            reuses_databases: options.reuse_databases.is_some(),
        };
        let node_count = store.as_ref().map_or(0, Store::get_node_count);
        let faults = fault::plan_faults(&options.fault, node_count, schedule.workload.duration)?;
        let connect_hosts =
            Hosts::connect(options, directory.path(), &mut processes, phase_log.clone());
        let hosts = hosts.insert(connect_hosts.await?);
        Coordinator::new(options, schedule, setup, hosts, store.as_ref(), &mut measurements)
            .run_phases(&faults)
            .await
    };
    let result = tokio::select! {
        result = run => result,
        () = signal => Err(anyhow!("interrupted by a signal")),
    };
    processes.kill_hosts().await;
    measurements.error = result.as_ref().err().map(|error| format!("{error:#}"));
    let node_count = store.as_ref().map_or(0, Store::get_node_count);
    let is_tmpfs = system::is_tmpfs(directory.path());
    let samples = std::mem::take(&mut measurements.time_samples);
    let host_tickets = measurements.host_tickets.clone();
    let mut report = Report::build(options, schedule, node_count, is_tmpfs, measurements);
    report.time_table =
        options.time_table.then(|| report::TimeTable::build(&report, &samples, &host_tickets));
    if options.keep_databases {
        eprintln!("keeping the databases {name_prefix}*");
    }
    let must_delete =
        hosts.take().is_some() && !options.keep_databases && options.reuse_databases.is_none();
    if let Some(cluster_file) = options.cluster.as_ref().filter(|_| must_delete) {
        eprintln!("deleting the databases {name_prefix}*");
        let deletion =
            engine::pagegate::delete_databases(cluster_file, directory.path(), &name_prefix);
        if let Err(error) = deletion.await {
            eprintln!("warning: the databases {name_prefix}* remain: {error:#}");
        }
    }
    drop(store);
    match result {
        Err(error) if options.listen.is_none() && !options.time_table => Err(error),
        _ => Ok(report),
    }
}

fn check_before_start(options: &RunOptions, schedule: &Schedule, directory: &Path) -> Result<()> {
    let host_count = if options.listen.is_some() { 0 } else { options.hosts };
    let actors: Vec<u32> = (0..host_count * schedule.workload.actors_per_host).collect();
    Footprint {
        engine: options.engine,
        schedule,
        actors: &actors,
        host_count,
        node_count: options.get_local_node_count(),
        has_archive: !options.no_archive,
        host_options: options.get_host_table(),
    }
    .check_capacity(directory)?;
    let path = options.workload.display();
    check_on_sqlite(&schedule.workload, schedule.seed)
        .map_err(|error| error.context(format!("workload {path}")))
}
