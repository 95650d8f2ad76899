//! Measures what one storage node spends on an append, without SQLite and without a quorum.
//!
//! ```text
//! cargo build --release -p pagegate-cli --bins --examples
//! target/release/examples/measure_node --executable target/release/pagegate --rate 600000
//! ```
//!
//! The other two nodes are stopped, and one acknowledgement counts as durable. Every acknowledged
//! hash is checked, and pages are read back at the end.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::path::PathBuf;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use futures_util::FutureExt;
use pagegate_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use pagegate_protocol::{
    DatabaseId, DatabaseName, Generation, NodeId, NodeInfo, PAGE_SIZE, PageSelection, Position,
    Record, RecordKind, Reply, Request, Role, StartFormat, codec, compact, compute_checksum, patch,
};
use pagegate_transport::{ClusterConfig, Connector, FrameReader, FrameWriter, PreciseTimer};
use rand::{RngExt, SeedableRng};

const PAGE_COUNT: u32 = 256;
const COMMIT_COUNT: usize = 200_000;
/// Without a rate, the appends in each frame and in flight on each connection.
const FRAME_LENGTH: u64 = 512;
const WINDOW_LENGTH: usize = 16_384;

#[derive(Parser)]
struct Options {
    /// The `pagegate` binary.
    #[arg(long)]
    executable: PathBuf,
    #[arg(long, default_value = "/dev/shm")]
    data_dir: PathBuf,
    #[arg(long, default_value_t = 2000)]
    databases: usize,
    /// Appends a second, or 0 for as many as the node takes.
    #[arg(long, default_value_t = 600_000)]
    rate: u64,
    #[arg(long, default_value_t = 2)]
    connections: usize,
    #[arg(long, default_value_t = 500)]
    frame_interval_us: u64,
    /// The length of the warm-up, and then of the measurement.
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
}

/// Returns the patches of each commit of a database. The first writes every page, and each other
/// changes about 25 bytes in each of three pages, the low ones most often.
fn generate_commits() -> Vec<Bytes> {
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let (mut pages, mut seed) = (vec![patch::ZERO_PAGE; PAGE_COUNT as usize], Vec::new());
    (0..PAGE_COUNT).for_each(|index| patch::encode_difference(index, None, &pages[0], &mut seed));
    let mut generate_commit = || {
        let mut patches = Vec::new();
        for (first, count) in [(0, 4), (4, 28), (32, PAGE_COUNT - 32)] {
            let index = first + random.random_range(0..count).min(random.random_range(0..count));
            let (base, page) = (pages[index as usize], &mut pages[index as usize]);
            for (offset, length) in [(8, 4), (random.random_range(100..PAGE_SIZE - 20), 20)] {
                random.fill(&mut page[offset..offset + length]);
            }
            patch::encode_difference(index, Some(&base), page, &mut patches);
        }
        Bytes::from(patches)
    };
    std::iter::once(seed.into()).chain((1..COMMIT_COUNT).map(|_| generate_commit())).collect()
}

struct Database {
    id: DatabaseId,
    generation: Generation,
    head: Position,
    durable_index: u64,
}

struct Load<'a> {
    commits: &'a [Bytes],
    databases: Vec<Database>,
    reader: FrameReader,
    writer: FrameWriter,
    frame: Vec<u8>,
    /// The database, the head and the scheduled time of each unacknowledged append.
    pending: VecDeque<(usize, Position, Instant)>,
    latencies_us: Vec<u32>,
}

impl Load<'_> {
    fn add_append(&mut self, index: usize, kind: RecordKind, time: Instant) {
        let Database { id: database, generation, head, durable_index } = &mut self.databases[index];
        let (file_size, patches) = match head.index as usize {
            0 => (0, Bytes::new()),
            count => (u64::from(PAGE_COUNT) * PAGE_SIZE as u64, self.commits[count - 1].clone()),
        };
        let record = Record::seal(*generation, *head, kind, head.index, file_size, patches);
        *head = record.get_position();
        let (database, durable_index) = (*database, *durable_index);
        let request = Request::Append { database, config_epoch: 1, record, durable_index };
        compact::encode_compact(&request, &mut self.frame);
        self.pending.push_back((index, *head, time));
    }

    /// Sends the frame, and handles replies until at most `pending_limit` appends are in flight.
    async fn exchange_frames(&mut self, pending_limit: usize) -> Result<()> {
        self.writer.write_frame(&self.frame).await?;
        self.frame.clear();
        tokio::task::yield_now().await;
        loop {
            let frame = match self.reader.expect_frame().now_or_never() {
                Some(frame) => frame,
                None if self.pending.len() > pending_limit => self.reader.expect_frame().await,
                None => return Ok(()),
            };
            self.handle_replies(&frame?)?;
        }
    }

    fn handle_replies(&mut self, frame: &[u8]) -> Result<()> {
        let now = Instant::now();
        for reply in codec::decode_all(frame) {
            let (index, expected, time) = self.pending.pop_front().context("a surplus reply")?;
            match reply? {
                Reply::Ack { head, .. } if head == expected => {}
                reply => bail!("expected an acknowledgement of {expected:?}, found {reply:?}"),
            }
            self.databases[index].durable_index = expected.index;
            self.latencies_us.push((now - time).as_micros() as u32);
        }
        Ok(())
    }

    async fn handle_replies_until(&mut self, end: Instant, timer: &mut PreciseTimer) -> Result<()> {
        while Instant::now() < end {
            tokio::select! {
                frame = self.reader.expect_frame() => self.handle_replies(&frame?)?,
                result = poll_fn(|context| timer.poll_deadline(context, end)) => result?,
            }
        }
        Ok(())
    }

    async fn send_commits(&mut self, options: &Options) -> Result<()> {
        // Hosts do not send in step.
        let offset = Duration::from_micros(rand::random_range(0..=options.frame_interval_us));
        let (start, mut sent_count) = (Instant::now() + offset, 0);
        let (mut due_time, mut timer) = (start, PreciseTimer::new()?);
        while due_time < start + Duration::from_secs(options.duration_s) {
            let (count, pending_limit) = if options.rate == 0 {
                due_time = Instant::now();
                (FRAME_LENGTH, WINDOW_LENGTH)
            } else {
                due_time += Duration::from_micros(options.frame_interval_us);
                self.handle_replies_until(due_time, &mut timer).await?;
                let due_count = (due_time - start).as_secs_f64() * options.rate as f64;
                (due_count as u64 / options.connections as u64 - sent_count, usize::MAX)
            };
            for _ in 0..count {
                let index = rand::random_range(0..self.databases.len());
                self.add_append(index, RecordKind::Batch, due_time);
            }
            sent_count += count;
            self.exchange_frames(pending_limit).await?;
        }
        self.exchange_frames(0).await
    }

    /// Returns the reply to `request`. No append may be in flight.
    async fn call_node(&mut self, request: &Request) -> Result<Reply> {
        self.writer.write_frame(&codec::encode(request)).await?;
        let mut frame = Bytes::new();
        while frame.is_empty() {
            frame = self.reader.expect_frame().await?;
        }
        Ok(codec::decode_next(&mut &frame[..])?)
    }

    /// Compares every page of each 50th database with the checksums of its commits.
    async fn verify_pages(&mut self) -> Result<()> {
        for index in (0..self.databases.len()).step_by(50) {
            let Database { id: database, generation, head, .. } = self.databases[index];
            let mut expected = vec![0; PAGE_COUNT as usize];
            let commits = self.commits[..head.index as usize - 1].iter();
            for item in commits.flat_map(|list| patch::iter_patches(list)) {
                expected[item.page_index as usize] = item.checksum;
            }
            let selection = PageSelection::Listed((0..PAGE_COUNT).collect());
            let request =
                Request::Read { database, config_epoch: 1, generation, token: 1, head, selection };
            let Reply::Pages { pages, .. } = self.call_node(&request).await? else {
                bail!("the node refused to read database {database}");
            };
            let found = pages.iter().map(|page| compute_checksum(&page.bytes));
            ensure!(found.eq(expected), "database {database} has a wrong page");
        }
        Ok(())
    }
}

/// Returns the latencies of the measurement, before and after which it waits twice at `barrier`.
async fn run_connection(
    options: &Options,
    (connector, node): (&Connector, &NodeInfo),
    commits: &[Bytes],
    connection_index: usize,
    barrier: &Barrier,
) -> Result<Vec<u32>> {
    let (reader, writer) = connector.connect(node).await?.into_split();
    let (databases, frame, pending, latencies_us) = Default::default();
    let mut load = Load { commits, databases, reader, writer, frame, pending, latencies_us };
    for number in (connection_index..options.databases).step_by(options.connections) {
        let (name, index) =
            (format!("room/{number}").parse::<DatabaseName>()?, load.databases.len());
        let generation = Generation { epoch: 0, counter: 1, nonce: rand::random() };
        let (id, head) = (name.to_id(), Position::default());
        let prepare = Request::Prepare {
            database: id,
            config_epoch: 1,
            generation,
            only_if_exists: false,
            lease: pagegate_protocol::LeaseMode::Wait,
        };
        let Reply::Promise { loss_marker, .. } = load.call_node(&prepare).await? else {
            bail!("the node refused to open {name}");
        };
        load.databases.push(Database { id, generation, head, durable_index: 0 });
        let format = StartFormat::Version2 { issues_tickets: true, loss_marker };
        let start = RecordKind::Start { name, exists: true, format };
        for kind in [start, RecordKind::Batch] {
            load.add_append(index, kind, Instant::now());
        }
        load.exchange_frames(0).await?;
    }
    for _ in 0..2 {
        load.latencies_us.clear();
        load.send_commits(options).await?;
        (0..2).for_each(|_| _ = barrier.wait());
    }
    load.verify_pages().await?;
    Ok(load.latencies_us)
}

fn main() -> Result<()> {
    let (options, commits) = (Options::parse(), generate_commits());
    let directory = tempfile::tempdir_in(&options.data_dir)?;
    let build_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = build_runtime()?;
    let cluster_options =
        LocalClusterOptions::new(&options.executable, directory.path().join("cluster"));
    let mut cluster = runtime.block_on(LocalCluster::start(cluster_options))?;
    [1, 2].into_iter().try_for_each(|index| cluster.kill_node(index))?;
    let config = ClusterConfig::from_file(cluster.get_config_path())?;
    let target = (&config.load_connector(Role::Host)?, &config.nodes[0]);
    let barrier = Barrier::new(options.connections + 1);
    let ([(start, before), (end, after)], mut latencies_us) = std::thread::scope(|scope| {
        let spawn_connection = |index| {
            let future = run_connection(&options, target, &commits, index, &barrier);
            scope.spawn(move || {
                let result = build_runtime()
                    .map_err(Into::into)
                    .and_then(|runtime| runtime.block_on(future));
                // The other threads would wait at the barrier for ever.
                result.unwrap_or_else(|error| {
                    eprintln!("error: {error:#}");
                    std::process::exit(1)
                })
            })
        };
        let threads: Vec<_> = (0..options.connections).map(spawn_connection).collect();
        let samples = [(); 2].map(|()| {
            barrier.wait();
            let status = runtime.block_on(cluster.get_admin().get_node_status(NodeId(0)));
            let sample = (Instant::now(), status.expect("the node answers"));
            barrier.wait();
            sample
        });
        let latencies =
            threads.into_iter().flat_map(|thread| thread.join().expect("it exits on an error"));
        (samples, latencies.collect::<Vec<_>>())
    });
    latencies_us.sort_unstable();
    let (count, elapsed_s) = (latencies_us.len() as f64, (end - start).as_secs_f64());
    let find_quantile_ms =
        |quantile: f64| f64::from(latencies_us[(count * quantile) as usize]) / 1e3;
    let count_calls = |status: &pagegate_protocol::admin::NodeStatus| {
        status.disk_read_count + status.disk_write_count + status.disk_sync_count
    };
    println!(
        "{:.0} appends/s, {:.2} us of node CPU each, acknowledgement p50 {:.2} ms, p99 {:.2} ms, \
         {:.0} disk calls/s, {} checkpoints, longest read pause {} ms",
        count / elapsed_s,
        (after.cpu_time_us - before.cpu_time_us) as f64 / count,
        find_quantile_ms(0.5),
        find_quantile_ms(0.99),
        (count_calls(&after) - count_calls(&before)) as f64 / elapsed_s,
        after.checkpoint_count - before.checkpoint_count,
        after.longest_read_pause_us / 1000,
    );
    Ok(())
}
