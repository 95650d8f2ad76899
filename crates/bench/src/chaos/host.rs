//! The two kinds of client process: a host under load, and the reader of the final contents.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use pagegate::{DatabaseName, HostConfig, OpenOptions};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::actor::{ACTORS_PER_HOST, Actor};
use super::binding::Binding;
use super::client::Client;
use super::contents::{TABLE_COUNT, WriteSize};
use super::handle::Ending;
use super::history::{Event, Process, Recorder, Request};
use super::messages::{MessageRecorder, run_message_load};
use super::options::HostOptions;

/// How long calls, tickets and repairs may take once the faults have ended.
pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const CONCURRENT_VERIFICATION_COUNT: usize = 8;

/// Returns a clock identifier that no other machine uses.
pub(super) fn generate_clock_id() -> u64 {
    rand::random::<u64>() >> 1
}

/// Returns the `[host]` table. Two of three hosts get limits that the workload reaches.
fn build_host_settings(host_index: u32) -> toml::Table {
    let mut settings = toml::toml! {
        flusher_thread_count = 2
        host_backlog_mib = 1024
        durability_timeout = "8s"
        open_timeout = "8s"
    };
    if host_index.is_multiple_of(3) {
        return settings;
    }
    settings.extend(toml::toml! {
        database_backlog_mib = 1
        host_backlog_mib = 4
        page_cache_mib = 1
        sqlite_cache_kib = 40
        durability_timeout = "2s"
        open_timeout = "4s"
    });
    settings.extend(if host_index % 3 == 1 {
        toml::toml! {
            backlog_policy = "refuse"
            prefetch_mib_per_s = 0
        }
    } else {
        toml::toml! { local_file_limit_mib = 0 }
    });
    settings
}

/// Writes the host's configuration beside `cluster`, whose paths are relative to its directory.
fn write_host_config(cluster: &Path, host_index: u32) -> Result<PathBuf> {
    let text = fs::read_to_string(cluster).with_context(|| format!("cannot read {cluster:?}"))?;
    let mut config: toml::Table = text.parse().with_context(|| format!("invalid {cluster:?}"))?;
    let table = config.entry("host").or_insert(toml::Table::new().into()).as_table_mut();
    table.context("`host` is not a table")?.extend(build_host_settings(host_index));
    let path = cluster.with_file_name(format!("chaos-host-{host_index}.toml"));
    fs::write(&path, config.to_string()).with_context(|| format!("cannot write {path:?}"))?;
    Ok(path)
}

/// Runs the actors for `options.duration`, then proves that the host can still commit.
pub(super) async fn run_host(options: HostOptions) -> Result<()> {
    let probe_name = format!("{}probe/{:016x}", options.load.name_prefix, rand::random::<u64>());
    probe_name.parse::<DatabaseName>().context("invalid --name-prefix")?;
    let config_path = write_host_config(&options.cluster, options.index)?;
    let config = HostConfig::from_file(&config_path)?;
    let limit_bytes = config.host_backlog_mib << 20;
    let clock_id = options.parent_clock_id.unwrap_or_else(generate_clock_id);
    let binding = Binding::connect(&config_path, options.driver.as_deref()).await?;
    let recorder =
        Recorder::create(&options.history, clock_id, binding.get_name(), options.sync_history)?;
    let client = Client::new(binding, recorder);

    let is_stopping = Arc::new(AtomicBool::new(false));
    let mut seeds = Xoshiro256PlusPlus::seed_from_u64(
        options.load.seed ^ u64::from(options.index).rotate_right(16),
    );
    let mut actors = JoinSet::new();
    for actor_index in 0..ACTORS_PER_HOST {
        let (indexes, random) = ((options.index, actor_index), SeedableRng::from_rng(&mut seeds));
        let load = options.load.clone();
        let actor = Actor::new(client.clone(), load, indexes, random, &config, is_stopping.clone());
        actors.spawn(actor.run_load());
    }
    let sample_backlog = async {
        loop {
            sleep(SAMPLE_INTERVAL).await;
            client.sample_backlog(limit_bytes).await;
        }
    };
    let message_recorder =
        options.message_history.as_deref().map(MessageRecorder::open).transpose()?;
    let send_messages = async {
        let Some(recorder) = message_recorder else { return std::future::pending().await };
        run_message_load(config.clone(), recorder, &options.load.name_prefix, seeds.next_u64())
            .await
    };
    tokio::select! {
        () = sleep(options.duration) => {}
        () = send_messages => {}
        () = sample_backlog => {}
        () = wait_for_end_of_input(), if options.parent_clock_id.is_some() => {}
    }
    is_stopping.store(true, Ordering::Relaxed);
    // After a timeout, the checker reports the calls that did not return.
    let _ = timeout(PROGRESS_TIMEOUT, actors.join_all()).await;
    run_probes(&client, BTreeMap::from([(probe_name.as_str(), false)])).await;
    Ok(())
}

async fn wait_for_end_of_input() {
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || {
        sender.send(std::io::copy(&mut std::io::stdin(), &mut std::io::sink()))
    });
    let _ = receiver.await;
}

/// Reads every database of `processes` through a new host, and appends those calls to `history`.
pub(super) async fn verify_databases(
    cluster: &Path,
    history: &Path,
    clock_id: u64,
    processes: &[Process],
) -> Result<()> {
    let mut databases = BTreeMap::new();
    for call in processes.iter().flat_map(|process| &process.calls) {
        *databases.entry(call.database.as_str()).or_default() |=
            matches!(call.request, Request::Import(_));
    }
    let binding = Binding::connect(cluster, None).await?;
    let recorder = Recorder::create(history, clock_id, binding.get_name(), false)?;
    run_probes(&Client::new(binding, recorder), databases).await;
    Ok(())
}

/// Ends the history of a process. `databases` maps each name to whether it was imported.
async fn run_probes(client: &Arc<Client>, databases: BTreeMap<&str, bool>) {
    client.recorder.record_event(&Event::Probe);
    let deadline = Instant::now() + PROGRESS_TIMEOUT;
    let probe = async |(name, is_imported)| {
        while !(client.export_database(name).await
            && (is_imported || read_and_write(client, name).await))
            && Instant::now() < deadline
        {
            sleep(RETRY_INTERVAL).await;
        }
    };
    let run = async {
        let databases = futures::stream::iter(databases);
        databases.for_each_concurrent(CONCURRENT_VERIFICATION_COUNT, probe).await;
        client.wait_for_tickets().await;
    };
    let _ = timeout(PROGRESS_TIMEOUT * 2, run).await;
    client.recorder.record_event(&Event::Finish);
}

/// Returns whether the database was read in full and a new commit became durable.
async fn read_and_write(client: &Arc<Client>, name: &str) -> bool {
    let options = OpenOptions { create: true, epoch: None };
    let Some(mut handle) = client.open_database(name, options).await else { return false };
    handle.run_read([true; TABLE_COUNT]).await
        && handle.run_write(WriteSize::Small, Ending::Commit).await
        && handle.close_database().await
}
