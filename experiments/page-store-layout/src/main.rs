//! Measures the page store's disk operations, disk use and memory; see README.md.

mod disk;
mod driver;
mod trace;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use pagegate_protocol::{
    DatabaseId, DatabaseName, Generation, PageSelection, Position, PullRequest, Record, RecordKind,
    Reply, Request,
};
use pagegate_store::{Directory, DirectoryDisk, StorageOptions};

use crate::disk::{CountingDisk, Counts};
use crate::driver::Driver;
use crate::trace::{Trace, record_trace};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GENERATION: Generation = Generation { epoch: 0, counter: 1, nonce: 1 };
const STEP: Duration = Duration::from_millis(20);
const REPORT_COUNT: usize = 20;
const MIB: f64 = 1048576.0;

#[derive(Parser)]
struct Arguments {
    /// An empty directory for the page store.
    directory: PathBuf,
    /// An empty directory for the WAL and for SQLite's files.
    scratch_directory: PathBuf,
    /// The `stat` file of the block device of `directory`.
    #[arg(long)]
    device_statistics: Option<PathBuf>,
    #[arg(long)]
    database_count: usize,
    /// The databases have these sizes in turn, in steps of `--row-count` rows.
    #[arg(long, value_delimiter = ',')]
    sizes: Vec<i64>,
    #[arg(long, default_value_t = 4000)]
    row_count: u32,
    /// Of each database.
    #[arg(long)]
    commits_per_s: usize,
    #[arg(long)]
    duration_s: usize,
    #[arg(long, default_value_t = 512 << 10)]
    checkpoint_wal_kib: u64,
    #[arg(long, default_value_t = 4)]
    segment_mib: u64,
    #[arg(long, default_value_t = 8)]
    merge_fan_in: usize,
    /// Gives no layer a file of its own.
    #[arg(long)]
    shared_only: bool,
}

struct Database<'a> {
    id: DatabaseId,
    head: Position,
    trace: &'a Trace,
    commit_count: usize,
}

impl Database<'_> {
    fn append_record(
        &mut self,
        driver: &mut Driver,
        kind: RecordKind,
        patches: Bytes,
        file_size: u64,
    ) {
        let record =
            Record::seal(GENERATION, self.head, kind, self.commit_count as u64, file_size, patches);
        let durable_index = std::mem::replace(&mut self.head, record.get_position()).index;
        driver.send_request(Request::Append {
            database: self.id,
            config_epoch: 1,
            record,
            durable_index,
        });
    }

    fn read_pages(&self, driver: &mut Driver, selection: PageSelection) {
        let (database, generation, head) = (self.id, GENERATION, self.head);
        driver.send_request(Request::Read {
            database,
            config_epoch: 1,
            generation,
            token: 1,
            head,
            selection,
        });
        let replies = driver.run_step(Duration::ZERO);
        let [Reply::Pages { pages, .. }] = &replies[..] else { panic!("{replies:?}") };
        assert!(!pages.is_empty());
        let is_final = self.commit_count == self.trace.commits.len();
        assert!(
            !is_final
                || pages
                    .iter()
                    .all(|page| page.bytes == self.trace.final_pages[page.page_index as usize][..])
        );
    }
}

/// Returns the number of files in `directory` and their MiB.
fn measure_directory(directory: &Path) -> (usize, f64) {
    let lengths: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().metadata().unwrap().len())
        .collect();
    (lengths.len(), lengths.iter().sum::<u64>() as f64 / MIB)
}

fn read_numbers(path: &Path) -> Vec<f64> {
    fs::read_to_string(path)
        .unwrap()
        .split_whitespace()
        .map(|field| field.parse().unwrap())
        .collect()
}

/// Returns the device's reads, writes and flushes. The kernel counts each flush as a write too.
fn read_device_counts(arguments: &Arguments) -> [f64; 3] {
    let fields = arguments.device_statistics.as_deref().map_or(vec![0.0; 16], read_numbers);
    [fields[0], fields[4], fields[15]]
}

fn run_writes(arguments: &Arguments, driver: &mut Driver, databases: &mut [Database<'_>]) {
    let commit_count = arguments.commits_per_s * arguments.duration_s * databases.len();
    let commits_per_step = (arguments.commits_per_s * databases.len()) as f64 * STEP.as_secs_f64();
    let (mut sent_count, mut step_count, mut totals) = (0, 0, [driver::Cost::default(); 2]);
    let mut reads = ReadCosts::default();
    let (mut first_device_counts, start_cpu_time) =
        (read_device_counts(arguments), driver::get_cpu_time());
    for report_index in 1..=REPORT_COUNT {
        let (device_counts, mut max_disk_mib) = (read_device_counts(arguments), 0f64);
        (driver.costs, driver.max_lock_time) = Default::default();
        while sent_count < commit_count * report_index / REPORT_COUNT {
            step_count += 1;
            while sent_count < commit_count.min((step_count as f64 * commits_per_step) as usize) {
                // The stride visits the databases out of the order of their sizes and identifiers.
                let database = &mut databases[sent_count * 7919 % arguments.database_count];
                let (patches, file_size) = &database.trace.commits[database.commit_count];
                (database.commit_count, sent_count) = (database.commit_count + 1, sent_count + 1);
                database.append_record(
                    driver,
                    RecordKind::Batch,
                    Bytes::copy_from_slice(patches),
                    *file_size,
                );
            }
            driver.run_step(STEP);
            driver.observations.lock().unwrap().opened_names.clear();
            if step_count % 250 == 0 {
                max_disk_mib = max_disk_mib.max(measure_directory(&arguments.directory).1);
            }
        }
        let seconds = (arguments.duration_s / REPORT_COUNT) as f64;
        let operation_count: f64 = read_device_counts(arguments)
            .iter()
            .zip(device_counts)
            .map(|(new, old)| new - old)
            .sum();
        let (file_count, disk_mib) = measure_directory(&arguments.directory);
        println!(
            "{:>6} s: {:.0} device operations/s, {file_count} files, {disk_mib:.0} MiB (at most {max_disk_mib:.0}), WAL {:.0} MiB, RSS {:.0} MiB, longest lock {:.1?}",
            driver.now.as_secs(),
            operation_count / seconds,
            measure_directory(&arguments.scratch_directory).1,
            read_numbers(Path::new("/proc/self/statm"))[1] / 256.0,
            driver.max_lock_time,
        );
        for (total, cost) in totals.iter_mut().zip(driver.costs) {
            total.counts.add(cost.counts);
            total.cpu_time += cost.cpu_time;
        }
        // The number of layers rises and falls with the sweeps, so reads are sampled throughout.
        let before_reads = read_device_counts(arguments);
        run_reads(arguments, driver, databases, &mut reads);
        first_device_counts[0] += read_device_counts(arguments)[0] - before_reads[0];
    }
    let seconds = arguments.duration_s as f64;
    let get_ns_per_commit = |time: Duration| time.as_nanos() / commit_count as u128;
    for (name, cost) in ["folds", "compaction and commits"].iter().zip(totals) {
        println!(
            "{name}, each second: {}; {} ns of CPU for each commit",
            cost.counts.format(seconds),
            get_ns_per_commit(cost.cpu_time)
        );
    }
    for (name, counts) in READ_NAMES.iter().zip(reads.counts) {
        println!("{name}: {}", counts.format(reads.sample_count as f64));
    }
    let shared_mib = reads.shared_bytes as f64 / MIB / reads.sample_count as f64;
    println!("erase: the files with a layer of one database have {shared_mib:.1} MiB");
    let last_device_counts = read_device_counts(arguments);
    let [reads, writes, flushes] =
        [0, 1, 2].map(|index| (last_device_counts[index] - first_device_counts[index]) / seconds);
    println!("device, each second: {reads:.1} reads, {writes:.1} writes, {flushes:.1} flushes");
    println!(
        "all CPU, the driver's included: {} ns for each commit",
        get_ns_per_commit(driver::get_cpu_time() - start_cpu_time)
    );
}

#[derive(Default)]
struct ReadCosts {
    /// One for each of `READ_NAMES`.
    counts: [Counts; 3],
    /// The size of the files that hold a layer of the database, which an erase must rewrite.
    shared_bytes: u64,
    sample_count: usize,
}

const READ_NAMES: [&str; 3] = ["cold open", "16 page misses after it", "full copy for a peer"];

fn run_reads(
    arguments: &Arguments,
    driver: &mut Driver,
    databases: &[Database<'_>],
    costs: &mut ReadCosts,
) {
    let take_counts = |driver: &mut Driver| std::mem::take(&mut driver.costs[2].counts);
    for database in databases.iter().take(48) {
        driver.clear_cache();
        database.read_pages(driver, PageSelection::Hot);
        costs.counts[0].add(take_counts(driver));
        let page_count = (database.trace.seed_file_size / 4096) as u32;
        for _ in 0..16 {
            database
                .read_pages(driver, PageSelection::Listed(vec![rand::random_range(0..page_count)]));
        }
        costs.counts[1].add(take_counts(driver));
        driver.clear_cache();
        driver.observations.lock().unwrap().opened_names.clear();
        driver.send_request(Request::Pull {
            database: database.id,
            token: 1,
            request: PullRequest::default(),
        });
        assert!(
            driver
                .run_step(Duration::ZERO)
                .iter()
                .all(|reply| matches!(reply, Reply::Transfer { .. }))
        );
        costs.counts[2].add(take_counts(driver));
        let names = std::mem::take(&mut driver.observations.lock().unwrap().opened_names);
        let files = names.iter().flat_map(|name| fs::metadata(arguments.directory.join(name)));
        costs.shared_bytes += files.map(|file| file.len()).sum::<u64>();
        costs.sample_count += 1;
    }
}

fn main() {
    let arguments = Arguments::parse();
    let commit_count = arguments.commits_per_s * arguments.duration_s;
    let record = |size: &i64| {
        record_trace(
            &arguments.scratch_directory.join("trace.db"),
            *size,
            arguments.row_count,
            commit_count,
        )
    };
    let traces: Vec<_> = arguments.sizes.iter().map(record).collect();
    let patch_bytes: usize =
        traces.iter().flat_map(|trace| &trace.commits).map(|(list, _)| list.len()).sum();
    let options = StorageOptions {
        checkpoint_wal_bytes: arguments.checkpoint_wal_kib << 10,
        segment_bytes: arguments.segment_mib << 20,
        merge_fan_in: arguments.merge_fan_in,
        dedicated_file_bytes: if arguments.shared_only {
            u64::MAX
        } else {
            StorageOptions::default().dedicated_file_bytes
        },
        scrub_interval: Duration::from_secs(1 << 30),
        ..StorageOptions::default()
    };
    let [pages, wal] = [&arguments.directory, &arguments.scratch_directory]
        .map(|path| DirectoryDisk::lock(path).unwrap());
    let disk = CountingDisk { pages, wal, observations: Arc::default() };
    let observations = disk.observations.clone();
    let mut driver = Driver::start(Directory::new(Arc::new(disk)), observations, options);
    let seed_database = |index: usize| {
        let name: DatabaseName = format!("room-{index}").parse().unwrap();
        let trace = &traces[index % traces.len()];
        let mut database =
            Database { id: name.to_id(), head: Position::default(), trace, commit_count: 0 };
        database.append_record(&mut driver, RecordKind::new_start(name, true), Bytes::new(), 0);
        for list in &trace.seed_lists {
            database.append_record(
                &mut driver,
                RecordKind::Chunk,
                list.clone(),
                trace.seed_file_size,
            );
        }
        (0..2).for_each(|_| {
            database.append_record(
                &mut driver,
                RecordKind::Batch,
                Bytes::new(),
                trace.seed_file_size,
            )
        });
        driver.run_step(STEP);
        database
    };
    let mut databases: Vec<_> = (0..arguments.database_count).map(seed_database).collect();
    (0..4000).for_each(|_| drop(driver.run_step(STEP)));
    let live_mib =
        databases.iter().map(|database| database.trace.seed_file_size).sum::<u64>() as f64 / MIB;
    println!(
        "seeded {live_mib:.0} MiB in {:.0} MiB; a commit has {} bytes of patches",
        measure_directory(&arguments.directory).1,
        patch_bytes / commit_count / traces.len()
    );
    run_writes(&arguments, &mut driver, &mut databases);
    assert_eq!(driver.get_node().get_status().damage_count, 0);
}
