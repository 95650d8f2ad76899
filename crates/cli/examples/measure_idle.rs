//! Measures three storage nodes with many deleted and sleeping databases.
//!
//! ```text
//! cargo build --release -p pagegate-cli --bins --examples
//! target/release/examples/measure_idle --executable target/release/pagegate --names 10000000
//! ```
//!
//! It sends records without SQLite. Four of five names are deleted, and the others have one page. Of
//! those, a tenth have a wake time and a tenth are never closed.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use pagegate_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use pagegate_protocol::{
    DatabaseName, Generation, NodeId, PAGE_SIZE, PageSelection, Position, Record, RecordKind,
    Reply, Request, Role, WakeTime, codec, patch,
};
use pagegate_transport::{ClusterConfig, FrameReader, FrameWriter};

const NAMES_PER_FRAME: u64 = 500;
const NAMES_PER_CONNECTION: u64 = 20_000;
const SAMPLE_COUNT: u64 = 2000;

#[derive(Parser)]
struct Options {
    /// The `pagegate` binary.
    #[arg(long)]
    executable: PathBuf,
    #[arg(long, default_value = "/var/tmp")]
    data_dir: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    names: u64,
    /// The most names that are created in a second.
    #[arg(long, default_value_t = 50_000)]
    rate: u64,
}

fn build_name(number: u64) -> DatabaseName {
    format!("game/{}/match-{number}", number / 500).parse().expect("the name is valid")
}

fn build_page(number: u64) -> [u8; PAGE_SIZE] {
    let mut page = patch::ZERO_PAGE;
    page[100..108].copy_from_slice(&number.to_le_bytes());
    page
}

/// Returns the whole log of database `number`.
fn build_records(number: u64) -> Vec<Record> {
    let nonce = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) << 12;
    let (generation, exists) =
        (Generation { epoch: 0, counter: 1, nonce }, number.is_multiple_of(5));
    let start = RecordKind::new_start(build_name(number), exists);
    let mut records =
        vec![Record::seal(generation, Position::default(), start, 0, 0, Bytes::new())];
    let mut add_record = |kind, patches: Vec<u8>| {
        let previous = records[records.len() - 1].get_position();
        records.push(Record::seal(generation, previous, kind, 1, PAGE_SIZE as u64, patches.into()));
    };
    if exists {
        let mut patches = Vec::new();
        patch::encode_difference(0, None, &build_page(number), &mut patches);
        let wake_batch = RecordKind::WakeBatch(Some(WakeTime::from_unix_ms(1 << 42)));
        add_record(if number % 50 == 5 { wake_batch } else { RecordKind::Batch }, patches);
        if number % 50 != 10 {
            add_record(RecordKind::Close, Vec::new());
        }
    }
    records
}

/// Sends `frame`, and returns the next `count` replies.
async fn call_node(
    (reader, writer): &mut (FrameReader, FrameWriter),
    frame: &[u8],
    count: usize,
) -> Result<Vec<Reply>> {
    writer.write_frame(frame).await?;
    let mut replies = Vec::new();
    while replies.len() < count {
        replies.extend(
            codec::decode_all(&reader.expect_frame().await?).collect::<Result<Vec<_>, _>>()?,
        );
    }
    Ok(replies)
}

async fn connect_node(config: &ClusterConfig, index: usize) -> Result<(FrameReader, FrameWriter)> {
    Ok(config.load_connector(Role::Host)?.connect(&config.nodes[index]).await?.into_split())
}

async fn create_names(config: &ClusterConfig, options: &Options) -> Result<()> {
    let (mut connections, start) = (Vec::new(), tokio::time::Instant::now());
    for first in (0..options.names).step_by(NAMES_PER_FRAME as usize) {
        if first.is_multiple_of(NAMES_PER_CONNECTION) {
            connections =
                futures_util::future::try_join_all((0..3).map(|it| connect_node(config, it)))
                    .await?;
        }
        let (mut frame, mut count) = (Vec::new(), 0);
        for number in first..options.names.min(first + NAMES_PER_FRAME) {
            for record in build_records(number) {
                let (database, durable_index) =
                    (build_name(number).to_id(), record.get_position().index);
                codec::encode_into(
                    &Request::Append { database, config_epoch: 1, record, durable_index },
                    &mut frame,
                );
                count += 1;
            }
        }
        let calls = connections.iter_mut().map(|connection| call_node(connection, &frame, count));
        for reply in futures_util::future::try_join_all(calls).await?.concat() {
            ensure!(
                matches!(reply, Reply::Ack { .. }),
                "expected an acknowledgement, found {reply:?}"
            );
        }
        tokio::time::sleep_until(
            start + Duration::from_secs_f64(first as f64 / options.rate as f64),
        )
        .await;
    }
    Ok(())
}

/// Checks a sample of the databases on node 0. Returns the median and the p99 of a query's time.
async fn verify_sample(config: &ClusterConfig, name_count: u64) -> Result<[Duration; 2]> {
    let (mut connection, mut durations) = (connect_node(config, 0).await?, Vec::new());
    for number in (0..SAMPLE_COUNT).map(|_| rand::random_range(0..name_count)) {
        let (database, last) =
            (build_name(number).to_id(), build_records(number).pop().context("no record")?);
        let (query, start) =
            (Request::Query { database, config_epoch: 1, token: 1 }, Instant::now());
        let reply = call_node(&mut connection, &codec::encode(&query), 1).await?.remove(0);
        durations.push(start.elapsed());
        let Reply::State { state, .. } = reply else {
            bail!("the query of {number} gave {reply:?}")
        };
        ensure!(state.head == last.get_head(), "database {number} has the state {state:?}");
        if state.exists {
            let (generation, head, selection) =
                (last.generation, last.get_position(), PageSelection::Listed(vec![0]));
            let read =
                Request::Read { database, config_epoch: 1, generation, token: 1, head, selection };
            let reply = call_node(&mut connection, &codec::encode(&read), 1).await?.remove(0);
            let is_expected = matches!(&reply, Reply::Pages { pages, .. } if pages[0].bytes == build_page(number)[..]);
            ensure!(is_expected, "the read of {number} gave {reply:?}");
        }
    }
    durations.sort_unstable();
    Ok([50, 99].map(|percent| durations[durations.len() * percent / 100]))
}

fn describe_memory(cluster: &LocalCluster, index: usize) -> Result<String> {
    let pid = cluster.get_node_pid(index).context("the node has exited")?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let lines =
        status.lines().filter(|line| line.starts_with("VmHWM") || line.starts_with("VmRSS"));
    Ok(lines.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" "))
}

fn count_file_mib(cluster: &LocalCluster, prefix: &str) -> Result<u64> {
    let mut bytes = 0;
    for entry in std::fs::read_dir(cluster.get_node_directory(0))?.flatten() {
        if entry.file_name().to_string_lossy().starts_with(prefix) {
            bytes += entry.metadata().map_or(0, |metadata| metadata.len());
        }
    }
    Ok(bytes >> 20)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    let directory = tempfile::tempdir_in(&options.data_dir)?;
    let mut cluster_options =
        LocalClusterOptions::new(&options.executable, directory.path().join("cluster"));
    cluster_options.storage = Some("checkpoint_interval = '10s'\nrepair_mib_per_s = 512".parse()?);
    let mut cluster = LocalCluster::start(cluster_options).await?;
    let (config, start) = (ClusterConfig::from_file(cluster.get_config_path())?, Instant::now());
    create_names(&config, &options).await?;
    println!("created in {:.0?}: {}", start.elapsed(), describe_memory(&cluster, 0)?);
    // The allocator returns memory once a minute.
    tokio::time::sleep(Duration::from_secs(95)).await;
    let [index_mib, catalog_mib] =
        ["index-", "catalog-"].map(|prefix| count_file_mib(&cluster, prefix));
    println!(
        "idle: {}; index {} MiB, catalog {} MiB",
        describe_memory(&cluster, 0)?,
        index_mib?,
        catalog_mib?
    );
    for _ in 0..3 {
        cluster.kill_node(0)?;
        let start = Instant::now();
        cluster.start_node(0)?;
        while cluster.find_wait_reason().await?.is_some() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        println!(
            "restarted and ready in {:.1?}: {}",
            start.elapsed(),
            describe_memory(&cluster, 0)?
        );
    }
    let status = cluster.get_admin().get_node_status(NodeId(0)).await?;
    ensure!(
        status.database_count == options.names,
        "the node has {} databases",
        status.database_count
    );
    println!("queries, p50 and p99: {:.2?}", verify_sample(&config, options.names).await?);
    for group in [7, 77, 177] {
        let (prefix, start) = (format!("game/{group}/"), Instant::now());
        let mut command = std::process::Command::new(&options.executable);
        let output = command
            .arg("--cluster")
            .arg(cluster.get_config_path())
            .args(["list", &prefix])
            .output()?;
        let count = String::from_utf8_lossy(&output.stdout).matches(&prefix).count();
        ensure!(count == 100, "the listing of {prefix} gave {output:?}");
        println!("`pagegate list {prefix}` in {:.0?}", start.elapsed());
    }
    Ok(())
}
