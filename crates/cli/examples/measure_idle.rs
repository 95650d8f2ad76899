//! Measures three storage nodes with many deleted and sleeping databases.
//!
//! ```text
//! cargo build --release -p pagegate-cli --bins --examples
//! target/release/examples/measure_idle --executable target/release/pagegate --names 10000000 --repair
//! ```
//!
//! It sends records without SQLite. Four of five names are deleted, and the others have one page. Of
//! those, a tenth have a wake time and a tenth are never closed. Ten million names take up to 7 GB on
//! each node.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use pagegate::{Host, HostConfig};
use pagegate_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use pagegate_protocol::{
    DatabaseName, Generation, LeaseMode, NodeId, PAGE_SIZE, PageSelection, Position, Record,
    RecordKind, Reply, Request, Role, WakeTime, codec, patch,
};
use pagegate_transport::{ClusterConfig, FrameReader, FrameWriter};
use rustix::fs::{Advice, fadvise};

const NAMES_PER_FRAME: u64 = 500;
const NAMES_PER_CONNECTION: u64 = 20_000;
const SAMPLE_COUNT: u64 = 2000;
const FIRST_WAKE_TIME_MS: u64 = 1 << 42;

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
    /// Keeps the data of the third node here, to spread it over two disks.
    #[arg(long)]
    third_data_dir: Option<PathBuf>,
    /// The nodes' `memory_mib`.
    #[arg(long, default_value_t = 1024)]
    memory_mib: u32,
    /// Ends with the repair of a node whose directory is emptied.
    #[arg(long)]
    repair: bool,
}

fn build_name(number: u64) -> DatabaseName {
    format!("game/{}/match-{number}", number / 500).parse().expect("the name is valid")
}

fn build_page(number: u64) -> [u8; PAGE_SIZE] {
    let mut page = patch::ZERO_PAGE;
    page[100..108].copy_from_slice(&number.to_le_bytes());
    page
}

fn build_generation(number: u64) -> Generation {
    Generation {
        epoch: 0,
        counter: 1,
        nonce: (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) << 12,
    }
}

/// Returns the whole log of database `number`.
fn build_records(number: u64) -> Vec<Record> {
    let (generation, exists) = (build_generation(number), number.is_multiple_of(5));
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
        let wake_batch =
            RecordKind::WakeBatch(Some(WakeTime::from_unix_ms(FIRST_WAKE_TIME_MS + number)));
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

/// Obtains the promises of an open from each node. A node refuses them while its memory is full.
async fn prepare_names(
    connections: &mut [(FrameReader, FrameWriter)],
    numbers: Range<u64>,
) -> Result<()> {
    let mut frame = Vec::new();
    for number in numbers.clone() {
        let (database, generation) = (build_name(number).to_id(), build_generation(number));
        let (config_epoch, only_if_exists, lease) = (1, false, LeaseMode::Wait);
        let request =
            Request::Prepare { database, config_epoch, generation, only_if_exists, lease };
        codec::encode_into(&request, &mut frame);
    }
    let is_promise = |reply: &Reply| matches!(reply, Reply::Promise { .. });
    let prepare = async |connection: &mut _| {
        while !call_node(connection, &frame, numbers.clone().count()).await?.iter().all(is_promise)
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        anyhow::Ok(())
    };
    futures_util::future::try_join_all(connections.iter_mut().map(prepare)).await.map(drop)
}

async fn create_names(config: &ClusterConfig, options: &Options) -> Result<()> {
    let (mut connections, start) = (Vec::new(), tokio::time::Instant::now());
    for first in (0..options.names).step_by(NAMES_PER_FRAME as usize) {
        if first.is_multiple_of(NAMES_PER_CONNECTION) {
            connections =
                futures_util::future::try_join_all((0..3).map(|it| connect_node(config, it)))
                    .await?;
        }
        let numbers = first..options.names.min(first + NAMES_PER_FRAME);
        prepare_names(&mut connections, numbers.clone()).await?;
        let (mut frame, mut count) = (Vec::new(), 0);
        for number in numbers {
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

/// Describes the memory and the CPU time of node 0.
fn describe_process(cluster: &LocalCluster) -> Result<String> {
    let pid = cluster.get_node_pid(0).context("the node has exited")?;
    let [status, stat] =
        ["status", "stat"].map(|it| fs::read_to_string(format!("/proc/{pid}/{it}")));
    let (status, stat) = (status?, stat?);
    let find_mib = |name| {
        let value =
            status.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
        anyhow::Ok(value.context("a field is missing")?.parse::<u64>()? >> 10)
    };
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    let (rss_mib, peak_mib) = (find_mib("VmRSS:")?, find_mib("VmHWM:")?);
    Ok(format!("RSS {rss_mib} MiB, at most {peak_mib}; {:.2} s of CPU", ticks / 100.0))
}

fn describe_files(cluster: &LocalCluster) -> Result<String> {
    let entries: Vec<_> = fs::read_dir(cluster.get_node_directory(0))?.flatten().collect();
    let describe = |prefix: &str| {
        let files =
            entries.iter().filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
        let bytes: u64 = files.clone().map(|it| it.metadata().map_or(0, |it| it.len())).sum();
        format!("{} {prefix}* of {} MiB", files.count(), bytes >> 20)
    };
    Ok(["index-", "catalog-", "segment-", "wal-"].map(describe).join(", "))
}

/// Removes the contents of the files of node 0 from the kernel's cache.
fn drop_cached_files(cluster: &LocalCluster) -> Result<()> {
    for entry in fs::read_dir(cluster.get_node_directory(0))? {
        fadvise(fs::File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

/// Starts node 0, and returns the time until it has all of its shards.
async fn start_first_node(cluster: &mut LocalCluster) -> Result<Duration> {
    let start = Instant::now();
    cluster.start_node(0)?;
    while cluster.find_wait_reason().await?.is_some() {
        tokio::time::sleep(start.elapsed().div_f64(50.0).max(Duration::from_millis(20))).await;
    }
    Ok(start.elapsed())
}

/// Checks the contents of node 0. While node 1 is down, each quorum includes it.
async fn verify_first_node(cluster: &mut LocalCluster, options: &Options) -> Result<()> {
    let path = cluster.get_config_path();
    let count = cluster.get_admin().get_node_status(NodeId(0)).await?.database_count;
    ensure!(count == options.names, "the node has {count} databases");
    let durations = verify_sample(&ClusterConfig::from_file(&path)?, options.names).await?;
    println!("queries, p50 and p99: {durations:.2?}");
    let host = Host::connect(HostConfig::from_file(&path)?).await?;
    let list_prefix = async |label, group: u64| {
        let (prefix, start) = (format!("game/{group}/"), Instant::now());
        let count = host.list(&prefix).await?.len();
        ensure!(count == 100, "the listing of {prefix} has {count} databases");
        println!("{label}: {prefix} listed in {:.0?}", start.elapsed());
        Ok(())
    };
    for _ in 0..5 {
        list_prefix("all nodes", rand::random_range(0..options.names / 500)).await?;
    }
    cluster.kill_node(1)?;
    for _ in 0..3 {
        list_prefix("two nodes", rand::random_range(0..options.names / 500)).await?;
    }
    let (now, start) = (Duration::from_millis(FIRST_WAKE_TIME_MS + 5000), Instant::now());
    let due = host.list_due(.., UNIX_EPOCH + now).await?;
    ensure!(due == Vec::from_iter((5..5000).step_by(50).map(build_name)), "{due:?} are due");
    println!("two nodes: {} due names listed in {:.0?}", due.len(), start.elapsed());
    cluster.start_node(1)?;
    cluster.wait_until_ready().await
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    let directory = tempfile::tempdir_in(&options.data_dir)?;
    let third_directory = options.third_data_dir.as_ref().map(tempfile::tempdir_in).transpose()?;
    let mut cluster_options =
        LocalClusterOptions::new(&options.executable, directory.path().join("cluster"));
    cluster_options.storage = Some(format!("memory_mib = {}", options.memory_mib).parse()?);
    let mut cluster = LocalCluster::start(cluster_options).await?;
    if let Some(directory) = &third_directory {
        cluster.kill_node(2)?;
        fs::remove_dir_all(cluster.get_node_directory(2))?;
        std::os::unix::fs::symlink(directory.path(), cluster.get_node_directory(2))?;
        cluster.start_node(2)?;
        cluster.wait_until_ready().await?;
    }
    let (config, start) = (ClusterConfig::from_file(cluster.get_config_path())?, Instant::now());
    create_names(&config, &options).await?;
    println!("created in {:.0?}: {}", start.elapsed(), describe_process(&cluster)?);
    // The allocator returns memory once a minute.
    for _ in 0..3 {
        tokio::time::sleep(Duration::from_secs(30)).await;
        println!("idle: {}; {}", describe_process(&cluster)?, describe_files(&cluster)?);
    }
    for is_cached in [true, true, true, false, false, false] {
        cluster.kill_node(0)?;
        if !is_cached {
            drop_cached_files(&cluster)?;
        }
        let duration = start_first_node(&mut cluster).await?;
        let label = if is_cached { "with" } else { "without" };
        println!("ready in {duration:.2?} {label} cached files: {}", describe_process(&cluster)?);
    }
    verify_first_node(&mut cluster, &options).await?;
    if options.repair {
        cluster.kill_node(0)?;
        fs::remove_dir_all(cluster.get_node_directory(0))?;
        let duration = start_first_node(&mut cluster).await?;
        println!("repaired in {duration:.0?}: {}", describe_process(&cluster)?);
        verify_first_node(&mut cluster, &options).await?;
    }
    Ok(())
}
