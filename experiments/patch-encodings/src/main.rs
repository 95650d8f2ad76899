//! Runs a workload on stock SQLite, and encodes the pages that each commit writes.

mod checkpoints;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use pagegate_bench::random::{Stream, create_generator};
use pagegate_bench::seeding::seed_file;
use pagegate_bench::workload::{Overrides, Workload};
use pagegate_protocol::{PAGE_SIZE, Page, patch};
use rand::RngExt;

const WAL_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const DATABASE_COUNT: u32 = 4;
/// The commits of a database that a checkpoint merges.
const CHECKPOINT_COMMIT_COUNT: usize = 1000;

/// Returns the seeded file, and SQLite's WAL after `commit_count` transactions.
fn run_workload(workload: &Workload, actor: u32, commit_count: u64) -> Result<(Vec<u8>, Vec<u8>)> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("database");
    seed_file(&path, workload, 1, actor)?;
    let connection = rusqlite::Connection::open(&path)?;
    connection.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0; PRAGMA synchronous = OFF",
    )?;
    let file = std::fs::read(&path)?;
    for sequence in 1..=commit_count {
        let mut random = create_generator(1, Stream::Transaction, actor, sequence);
        let program = &workload.transactions[random.sample(&workload.weights)].program;
        let scale = workload.compute_scale(actor);
        let values = program.draw_values(&mut random, actor, scale, sequence);
        program.run_transaction(&connection, &values)?;
    }
    Ok((file, std::fs::read(directory.path().join("database-wal"))?))
}

/// Returns the patch list of each commit in `wal`, and the time that encoding them took.
fn encode_commits(file: &[u8], wal: &[u8]) -> (Vec<Vec<u8>>, Duration) {
    let mut pages: BTreeMap<u32, Page> = (0..).zip(file.as_chunks().0.iter().copied()).collect();
    let (mut lists, mut list, mut elapsed) = (Vec::new(), Vec::new(), Duration::ZERO);
    for frame in wal[WAL_HEADER_BYTES..].chunks(FRAME_HEADER_BYTES + PAGE_SIZE) {
        let read_field = |index: usize| u32::from_be_bytes(frame.as_chunks().0[index]);
        let (page_index, is_commit) = (read_field(0) - 1, read_field(1) != 0);
        // Copying both pages first leaves cache misses out of the measurement.
        let page: Page = frame[FRAME_HEADER_BYTES..].try_into().unwrap();
        let (base, start) = std::hint::black_box((pages.insert(page_index, page), list.len()));
        let [first, second] = [Instant::now(), Instant::now()];
        patch::encode_difference(page_index, base.as_ref(), &page, &mut list);
        elapsed += second.elapsed().saturating_sub(second - first);
        let mut result = base.unwrap_or(patch::ZERO_PAGE);
        patch::iter_patches(&list[start..]).for_each(|patch| patch.apply(&mut result));
        assert!(result == page);
        if is_commit {
            lists.push(list.clone());
            list.clear();
        }
    }
    (lists, elapsed)
}

/// Prints the bytes and the time per commit of `encode` on groups of `group_length` commits.
fn report_encoding(
    name: &str,
    lists: &[Vec<u8>],
    group_length: usize,
    mut encode: impl FnMut(&[u8]) -> usize,
) {
    let groups: Vec<_> = lists.chunks(group_length).map(<[_]>::concat).collect();
    let start = Instant::now();
    let length: usize = groups.iter().map(|group| encode(group)).sum();
    let (elapsed, count) = (start.elapsed().as_nanos() as usize, lists.len());
    println!("{name}, {group_length} commits: {} bytes, {} ns", length / count, elapsed / count);
}

fn main() -> Result<()> {
    let path = std::env::args().nth(1).context("usage: WORKLOAD COMMITS [MIB]")?;
    let commit_count = std::env::args().nth(2).context("usage: WORKLOAD COMMITS [MIB]")?.parse()?;
    let max_size_mib = std::env::args().nth(3).map(|text| text.parse()).transpose()?;
    let overrides = Overrides { max_size_mib, ..Overrides::default() };
    let (workload, _) = Workload::from_file(Path::new(&path), &overrides)?;
    let (mut databases, mut elapsed) = (Vec::new(), Duration::ZERO);
    for actor in 0..DATABASE_COUNT {
        let (file, wal) = run_workload(&workload, actor, commit_count)?;
        let runs = (0..3).map(|_| encode_commits(&file, &wal));
        let (lists, duration) = runs.min_by_key(|(_, duration)| *duration).unwrap();
        let (bytes, time) = checkpoints::run_checkpoints(&file, &lists, CHECKPOINT_COMMIT_COUNT)?;
        let (size_mib, count) = (file.len() >> 20, lists.len() as u64);
        let time_ns = time.as_nanos() as u64 / count;
        println!("checkpoints of {size_mib} MiB: {} bytes, {time_ns} ns", bytes / count);
        databases.push(lists);
        elapsed += duration;
    }
    let lists = databases.concat();
    let mut lengths: Vec<_> = lists.iter().map(Vec::len).collect();
    lengths.sort_unstable();
    println!(
        "patches: {} bytes, median {}, {} ns",
        lengths.iter().sum::<usize>() / lists.len(),
        lengths[lengths.len() / 2],
        elapsed.as_nanos() as usize / lists.len()
    );
    let merge = |list: &[u8]| patch::merge_list(list, u32::MAX).len();
    report_encoding("merged", &lists, CHECKPOINT_COMMIT_COUNT, merge);
    // A frame holds the commits of many databases, so its neighbors are far apart in each log.
    let scattered: Vec<_> =
        (0..lists.len()).map(|index| lists[index * 7919 % lists.len()].clone()).collect();
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    for group_length in [1, 300] {
        report_encoding("lz4", &scattered, group_length, |list| lz4_flex::compress(list).len());
        let compress = |list: &[u8]| compressor.compress(list).unwrap().len();
        report_encoding("zstd 1", &scattered, group_length, compress);
    }
    Ok(())
}
