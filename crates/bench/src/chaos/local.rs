//! A complete run on one machine: nodes, hosts, faults, final reads and the check.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use pagegate_cli::local_cluster::{ArchiveSetting, LocalCluster, LocalClusterOptions};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::checker::{Promise, check_history, check_messages};
use super::host::{PROGRESS_TIMEOUT, generate_clock_id, verify_databases};
use super::host_processes::HostProcesses;
use super::messages::{
    CallOutcome, MESSAGE_HISTORY_NAME, MessageEvent, read_message_history, verify_rooms,
};
use super::nemesis::{Membership, Nemesis, SCRUB_INTERVAL};
use super::operator::Operator;
use super::options::{LoadOptions, LocalOptions};
use super::sleeper::Sleeper;
use super::{print_report, read_histories};
use crate::system;

/// How long a run may exceed `--duration` to exercise every fault and promise.
const MAX_EXTENSION: Duration = Duration::from_secs(180);
const WARMUP_TIME: Duration = Duration::from_secs(1);
/// The calls of the message load whose outcome must be unknown, so that some of its messages are lost.
const MIN_UNKNOWN_OUTCOME_COUNT: usize = 50;
const SHARD_COUNT: u32 = 16;

pub(super) async fn run_locally(options: LocalOptions) -> Result<()> {
    let signal = pagegate_cli::listen_for_shutdown()?;
    let directory = system::create_run_directory(options.data_dir.as_deref())?;
    let result = tokio::select! {
        result = run_in_directory(&options, directory.path()) => result,
        _ = signal => bail!("interrupted"),
    };
    result.with_context(|| {
        let path = directory.keep();
        format!("seed {} failed; its histories and disks are in {path:?}", options.load.seed)
    })
}

async fn run_in_directory(options: &LocalOptions, directory: &Path) -> Result<()> {
    let scrub_interval = humantime::format_duration(SCRUB_INTERVAL).to_string();
    let mut storage = toml::toml! {
        checkpoint_wal_mib = 4
        checkpoint_interval = "2s"
        max_idle_databases = 0
        scrub_mib_per_s = 1024
        scrub_interval = scrub_interval
    };
    // Ordinary outages then start replacements, and a change lasts for several faults.
    let controller = (!options.fixed_membership).then(|| {
        storage.insert("repair_mib_per_s".into(), 4.into());
        toml::toml! {
            failure_timeout = "1500ms"
            max_changes_per_node = 2
        }
    });
    let cluster = LocalCluster::start(LocalClusterOptions {
        node_count: options.nodes as usize,
        latency: options.latency,
        shard_count: SHARD_COUNT,
        storage: Some(storage),
        controller,
        archive: ArchiveSetting::Default,
        ..LocalClusterOptions::new(std::env::current_exe()?, directory.join("cluster"))
    })
    .await?;
    let membership = (!options.fixed_membership).then(|| Membership::new(&cluster)).transpose()?;
    let cluster_path = (membership.as_ref())
        .map_or_else(|| cluster.get_config_path(), |it| it.host_config_path.clone());
    let (load, clock_id) = (
        LoadOptions { has_messages: options.messages, ..options.load.clone() },
        generate_clock_id(),
    );
    let drivers = options.drivers.iter().cloned().map(Some);
    let drivers = (0..options.hosts).map(|_| None).chain(drivers).collect();
    let (operator_path, (stop_sender, stop)) =
        (directory.join("operator.jsonl"), watch::channel(false));
    let (admin_path, sleeper_path) = (cluster.get_config_path(), directory.join("sleeper.jsonl"));
    let sleeper =
        Sleeper::connect(&admin_path, (&sleeper_path, clock_id), load.clone(), stop.clone())
            .await?;
    let operator = Operator::new(admin_path, (&operator_path, clock_id), load.clone(), stop)?;
    let hosts = HostProcesses::start(drivers, cluster_path, directory, clock_id, load)?;
    let mut paths = hosts.list_history_paths();
    paths.extend([operator_path, sleeper_path]);
    let mut nemesis = Nemesis::new(cluster, hosts, membership, directory, options)?;

    let message_path = directory.join(MESSAGE_HISTORY_NAME);
    let result = async {
        let mut tasks = JoinSet::new();
        tasks.spawn(operator.run());
        tasks.spawn(sleeper.run());
        inject_faults(
            &mut nemesis,
            options.duration,
            &paths,
            options.messages.then_some(&message_path),
        )
        .await?;
        stop_sender.send_replace(true);
        let finish = timeout(PROGRESS_TIMEOUT * 4, tasks.join_all()).await;
        let results = finish.context("the operator did not finish after the faults ended")?;
        results.into_iter().collect::<Result<()>>()?;
        let finish = timeout(PROGRESS_TIMEOUT * 4, nemesis.hosts.finish_hosts());
        finish.await.context("a host did not finish after the faults ended")??;
        let processes = read_histories(&paths)?;
        let check_path = directory.join("check.jsonl");
        paths.push(check_path.clone());
        // With each node down in turn, no replica can hide the wrong contents of another.
        for node in nemesis.list_nodes() {
            nemesis.wait_for_repair().await?;
            nemesis.cluster.kill_node(node)?;
            let cluster_path = nemesis.cluster.get_config_path();
            verify_databases(&cluster_path, &check_path, clock_id, &processes).await?;
            if options.messages {
                verify_rooms(&cluster_path, &message_path, &options.load.name_prefix).await?;
            }
            nemesis.cluster.start_node(node)?;
        }
        nemesis.wait_for_repair().await
    };
    let result = result.await;
    let fault_counts = std::mem::take(&mut nemesis.fault_counts);
    drop(nemesis);

    let counts = fault_counts.iter().map(|(kind, count)| format!("{kind:?} {count}"));
    println!("Faults: {}\n", counts.collect::<Vec<_>>().join(", "));
    let verdict = read_histories(&paths).and_then(|processes| {
        let mut report = check_history(&processes);
        check_messages(&read_message_history(&message_path)?, &mut report);
        print_report(&report)?;
        let message_promises = if options.messages { Promise::OF_MESSAGES } else { &[] };
        let unexercised =
            report.list_without_case(&[Promise::OF_OPERATOR, message_promises].concat());
        ensure!(unexercised.is_empty(), "promises that no case exercised: {unexercised:?}");
        Ok(())
    });
    result.and(verdict)?;
    ensure!(fault_counts.values().all(|count| *count > 0), "a kind of fault was never injected");
    Ok(())
}

async fn inject_faults(
    nemesis: &mut Nemesis,
    duration: Duration,
    paths: &[PathBuf],
    message_path: Option<&PathBuf>,
) -> Result<()> {
    let start = Instant::now();
    nemesis.wait_for(WARMUP_TIME).await?;
    while start.elapsed() < duration
        || start.elapsed() < duration.saturating_add(MAX_EXTENSION)
            && !(is_coverage_complete(nemesis, paths)?
                && message_path.map_or(Ok(true), |path| is_message_coverage_complete(path))?)
    {
        nemesis.run_round().await?;
    }
    Ok(())
}

fn is_coverage_complete(nemesis: &Nemesis, history_paths: &[PathBuf]) -> Result<bool> {
    if nemesis.fault_counts.values().any(|count| *count == 0) {
        return Ok(false);
    }
    // The hosts are still running, so only the counts are meaningful.
    let report = check_history(&read_histories(history_paths)?);
    let needs_finished_process = [Promise::Progress, Promise::WaitersAnswered];
    Ok(report.list_unexercised().iter().all(|promise| needs_finished_process.contains(promise))
        && report.list_unexercised_by_operator().is_empty())
}

/// The cases of most promises about messages arise only after the faults.
fn is_message_coverage_complete(path: &Path) -> Result<bool> {
    let events: Vec<_> = read_message_history(path)?.into_iter().map(|(_, event)| event).collect();
    let is_unknown = |event: &&MessageEvent| {
        matches!(event, MessageEvent::Resolve { outcome: CallOutcome::Unknown, .. })
    };
    Ok(events.contains(&MessageEvent::Restore)
        && events.iter().filter(is_unknown).count() >= MIN_UNKNOWN_OUTCOME_COUNT)
}
