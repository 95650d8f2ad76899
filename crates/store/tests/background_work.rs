//! The pace of merges and of the scrub, and the files that a node removes when it needs space.

#[allow(dead_code)]
#[path = "bad_input/harness/cluster.rs"]
mod cluster;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{
    ClusterMap, DatabaseName, NodeId, NodeInfo, PAGE_SIZE, Record, RecordKind, Request, codec,
    patch,
};
use pagegate_store::{
    Directory, DirectoryDisk, Files, Identity, Job, MemoryDisk, StorageOptions, recover_node,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, GENERATION, build_append};

const SECOND: Duration = Duration::from_secs(1);
const ALL_NODES: Range<usize> = 0..3;

fn start_cluster(directories: [Files; 3], nonce: u64, options: &StorageOptions) -> Cluster {
    let mut cluster = Cluster::recover_with(directories, nonce, options.clone()).unwrap();
    cluster.advance_time(Duration::from_millis(300), 4);
    cluster
}

/// Commits random contents of `pages` on `nodes`, and ends the file after them. It creates the
/// database if necessary.
fn write_pages(cluster: &mut Cluster, name: &str, pages: Range<u32>, nodes: Range<usize>) {
    write_pages_within(cluster, name, pages.clone(), pages.end, nodes);
}

/// As [`write_pages`], in a file of `page_count` pages.
fn write_pages_within(
    cluster: &mut Cluster,
    name: &str,
    pages: Range<u32>,
    page_count: u32,
    nodes: Range<usize>,
) {
    let name: DatabaseName = name.parse().unwrap();
    let mut previous = cluster.get_head(0, &name).position;
    let (is_new, mut random) = (previous.index == 0, StdRng::seed_from_u64(previous.index));
    let mut append = |kind, file_size, patches: Vec<u8>| {
        let record =
            Record::seal(GENERATION, previous, kind, previous.index, file_size, patches.into());
        previous = record.get_position();
        for index in nodes.clone() {
            cluster.call_node(index, build_append(&name, record.clone(), previous.index - 1));
        }
    };
    if is_new {
        append(RecordKind::new_start(name.clone(), true), 0, Vec::new());
    }
    let (mut patches, file_size) = (Vec::new(), u64::from(page_count) * PAGE_SIZE as u64);
    for page_index in pages {
        let page = std::array::from_fn(|_| random.random());
        patch::encode_difference(page_index, None, &page, &mut patches);
    }
    append(RecordKind::Batch, file_size, patches);
    // This one declares the previous batch durable.
    append(RecordKind::Batch, file_size, Vec::new());
}

fn count_files(cluster: &Cluster, index: usize, prefix: &str) -> usize {
    cluster.copy_directories()[index].keys().filter(|name| name.starts_with(prefix)).count()
}

fn count_segment_bytes(cluster: &Cluster, index: usize) -> usize {
    let files = &cluster.copy_directories()[index];
    files
        .iter()
        .filter(|(name, _)| name.starts_with("segment-"))
        .map(|(_, bytes)| bytes.len())
        .sum()
}

#[test]
fn a_merge_stops_sleeping_once_a_checkpoint_waits_for_it() {
    let options =
        StorageOptions { checkpoint_wal_bytes: 512 << 10, merge_fan_in: 2, ..Default::default() };
    for is_shrunk in [false, true] {
        let mut cluster = start_cluster(Default::default(), 1, &options);
        cluster.is_held = Job::is_merge;
        for first_page in [0, 300, 600] {
            write_pages(&mut cluster, "archive", first_page..first_page + 300, ALL_NODES);
            cluster.run_checkpoints();
        }
        assert_eq!(cluster.held_jobs.len(), 1);
        // The layers of a file that has shrunk are debt, which the held merge keeps from the cleanup.
        write_pages(&mut cluster, "archive", if is_shrunk { 1..2 } else { 899..900 }, ALL_NODES);
        for _ in 0..3 {
            cluster.run_checkpoints();
            write_pages(&mut cluster, "busy", 0..4, ALL_NODES);
        }
        let checkpoint_count = cluster.get_status(0).checkpoint_count;
        cluster.run_checkpoints();
        let is_waiting = cluster.get_status(0).checkpoint_count == checkpoint_count;
        assert_eq!(is_waiting, is_shrunk, "whether the checkpoint waits");
        assert_eq!(cluster.run_held_job().is_empty(), is_shrunk, "whether the merge is unpaced");
    }
}

#[test]
fn an_idle_node_repeats_a_merge_that_failed() {
    let mut cluster = start_cluster(Default::default(), 1, &StorageOptions::default());
    cluster.is_held = Job::is_merge;
    // The layer of a file that has shrunk is due for the cleanup.
    for pages in [0..300, 1..2] {
        write_pages(&mut cluster, "archive", pages, ALL_NODES);
        cluster.run_checkpoints();
    }
    // `ELOOP` is no damage.
    let directory = tempfile::TempDir::new().unwrap();
    for name in cluster.copy_directories()[0].keys().filter(|name| name.starts_with("segment-")) {
        std::os::unix::fs::symlink(name, directory.path().join(name)).unwrap();
    }
    // The first attempts use up the cleanups that the last commits have made due.
    for attempt in 0..5 {
        cluster.advance_time(SECOND, 40);
        assert_eq!(cluster.held_jobs.len(), 1, "attempt {attempt} was not made");
        cluster.run_held_job_on(Arc::new(DirectoryDisk::lock(directory.path()).unwrap()));
        assert!(cluster.get_status(0).disk_error.is_some());
    }
    cluster.is_held = |_| false;
    cluster.advance_time(SECOND, 60);
    assert_eq!(cluster.get_status(0).disk_error, None);
    assert!(count_segment_bytes(&cluster, 0) < 10 * PAGE_SIZE, "the merge was not repeated");
}

/// Returns the default sizes, divided by 32.
fn build_small_disk_options() -> StorageOptions {
    let (reserved_disk_bytes, segment_bytes) = (4 << 20, 128 << 10);
    StorageOptions { reserved_disk_bytes, segment_bytes, ..Default::default() }
}

#[test]
fn overwrites_of_databases_that_share_segments_never_fill_the_disk() {
    const ROOM_COUNT: u32 = 400;
    let options = build_small_disk_options();
    let mut cluster = start_cluster(Default::default(), 1, &options);
    (0..ROOM_COUNT).for_each(|n| write_pages(&mut cluster, &format!("room/{n}"), 0..20, ALL_NODES));
    cluster.advance_time(SECOND, 30);
    cluster.limit_free_bytes(2, 2 * options.reserved_disk_bytes);
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..100 {
        for _ in 0..30 {
            let name = format!("room/{}", random.random_range(0..ROOM_COUNT));
            write_pages(&mut cluster, &name, random.random_range(14..20)..20, ALL_NODES);
        }
        cluster.run_checkpoints();
        cluster.advance_time(SECOND, 10);
        assert_eq!(cluster.get_status(2).disk_error, None, "round {round}");
    }
}

#[test]
fn an_idle_node_frees_superseded_pages_once_its_disk_is_nearly_full() {
    let options = build_small_disk_options();
    let mut cluster = start_cluster(Default::default(), 1, &options);
    for pages in [0..100, 80..100] {
        (0..8).for_each(|n| {
            write_pages(&mut cluster, &format!("room/{n}"), pages.clone(), ALL_NODES)
        });
        cluster.advance_time(SECOND, 30);
    }
    assert!(count_segment_bytes(&cluster, 0) > 8 * 120 * PAGE_SIZE);
    cluster.limit_free_bytes(0, options.reserved_disk_bytes);
    cluster.advance_time(SECOND, 10);
    assert!(count_segment_bytes(&cluster, 0) < 8 * 102 * PAGE_SIZE, "superseded pages remain");
    let files = cluster.copy_directories()[0].clone();
    cluster.advance_time(SECOND, 10);
    assert!(cluster.copy_directories()[0].keys().eq(files.keys()), "compact layers are rewritten");
}

#[test]
fn the_scrub_keeps_a_low_rate_and_reads_a_large_database_in_several_jobs() {
    let options = StorageOptions { scrub_bytes_per_s: 64, ..Default::default() };
    let mut cluster = start_cluster(Default::default(), 1, &options);
    write_pages(&mut cluster, "room", 0..200, ALL_NODES);
    cluster.run_checkpoints();
    let mut directories = cluster.copy_directories();
    let segment = directories[0].iter_mut().find(|(name, _)| name.starts_with("segment-"));
    segment.unwrap().1[199 * PAGE_SIZE] ^= 1;
    let mut cluster = Cluster::recover_with(directories, 2, options).unwrap();
    cluster.is_held = Job::is_scrub;
    let mut job_count = 0;
    while cluster.get_status(0).damage_count == 0 {
        cluster.advance_time(100 * SECOND, 1);
        // The layer's index alone has over 1,000 bytes.
        assert!(cluster.run_held_job().into_iter().any(|sleep| sleep > 10 * SECOND));
        job_count += 1;
    }
    assert!((190..=200).contains(&job_count), "{job_count} jobs");
}

#[test]
fn unused_wal_segments_give_way_to_a_copy() {
    let (checkpoint_wal_bytes, reserved_disk_bytes) = (8 << 20, 64 << 10);
    let options =
        StorageOptions { checkpoint_wal_bytes, reserved_disk_bytes, ..Default::default() };
    let mut cluster = start_cluster(Default::default(), 1, &options);
    (0..20).for_each(|_| write_pages(&mut cluster, "busy", 0..64, ALL_NODES));
    cluster.run_checkpoints();
    assert!(count_files(&cluster, 2, "wal-") >= 6);
    cluster.limit_free_bytes(2, 1 << 20);
    cluster.advance_time(SECOND, 1);
    write_pages(&mut cluster, "room", 0..256, 0..2);
    cluster.advance_time(SECOND, 120);
    let name = "room".parse().unwrap();
    assert_eq!(cluster.get_head(2, &name), cluster.get_head(0, &name));
}

#[test]
fn checkpoints_free_the_open_wal_segment_of_a_nearly_full_disk() {
    let options = build_small_disk_options();
    let mut cluster = start_cluster(Default::default(), 1, &options);
    cluster.limit_free_bytes(0, options.reserved_disk_bytes / 3 * 4);
    for round in 0..30 {
        (0..20).for_each(|_| write_pages(&mut cluster, "room", 0..1, ALL_NODES));
        cluster.advance_time(SECOND, 2);
        let free_bytes = cluster.get_status(0).free_disk_bytes;
        assert!(free_bytes > options.reserved_disk_bytes / 8 * 9, "round {round}: {free_bytes}");
    }
}

#[test]
fn merges_that_free_nothing_leave_the_space_for_a_delete() {
    let options = StorageOptions { reserved_disk_bytes: 1 << 20, ..Default::default() };
    // New bases are written, but no layer is moved out of a segment that cannot be emptied.
    for (pages, is_merged) in [(0..4, false), (3..4, true)] {
        let mut cluster = start_cluster(Default::default(), 1, &options);
        // All share one segment, of which more is live than the disk has space to move.
        (0..200).for_each(|n| write_pages(&mut cluster, &format!("room/{n}"), 0..4, ALL_NODES));
        cluster.advance_time(SECOND, 30);
        (0..50).for_each(|n| {
            write_pages(&mut cluster, &format!("room/{n}"), pages.clone(), ALL_NODES)
        });
        cluster.advance_time(SECOND, 30);
        let segment_bytes = count_segment_bytes(&cluster, 0);
        cluster.limit_free_bytes(0, options.reserved_disk_bytes);
        cluster.advance_time(SECOND, 60);
        assert_eq!(
            count_segment_bytes(&cluster, 0) > segment_bytes,
            is_merged,
            "whether a merge ran"
        );
        let free_bytes = cluster.get_status(0).free_disk_bytes;
        assert!(free_bytes > options.get_held_disk_bytes() / 4, "{free_bytes} bytes are free");
    }
}

#[test]
fn moves_out_of_a_sparse_segment_leave_the_space_for_a_delete() {
    let options = StorageOptions { reserved_disk_bytes: 1 << 20, ..Default::default() };
    let mut cluster = start_cluster(Default::default(), 1, &options);
    // All share one segment, of which 600 KiB stay live.
    for room_count in [50, 13] {
        (0..room_count)
            .for_each(|n| write_pages(&mut cluster, &format!("room/{n}"), 0..4, ALL_NODES));
        cluster.advance_time(SECOND, 30);
    }
    // The restart removes the segment of the WAL, which would otherwise give its space to the move.
    let mut cluster = start_cluster(cluster.copy_directories(), 2, &options);
    cluster.advance_time(SECOND, 30);
    let mut lowest_free_bytes = u64::MAX;
    for free_bytes in (500 << 10..1000 << 10).step_by(20 << 10) {
        let mut cluster = start_cluster(cluster.copy_directories(), 3, &options);
        cluster.advance_time(SECOND, 30);
        cluster.is_held = Job::is_merge;
        cluster.limit_free_bytes(0, free_bytes);
        let capacity_bytes = cluster.count_disk_bytes(0) + free_bytes;
        for _ in 0..20 {
            cluster.advance_time(SECOND, 1);
            if !cluster.held_jobs.is_empty() {
                cluster.run_held_job();
                let free_bytes = capacity_bytes.saturating_sub(cluster.count_disk_bytes(0));
                lowest_free_bytes = lowest_free_bytes.min(free_bytes);
            }
        }
    }
    let held_bytes = options.get_held_disk_bytes();
    assert!(lowest_free_bytes < held_bytes, "no move came near the limit: {lowest_free_bytes}");
    assert!(lowest_free_bytes > held_bytes / 4, "{lowest_free_bytes} bytes are free");
}

#[test]
fn a_copy_needs_only_the_space_of_its_database() {
    let options = StorageOptions { reserved_disk_bytes: 64 << 10, ..Default::default() };
    let mut cluster = start_cluster(Default::default(), 1, &options);
    cluster.limit_free_bytes(2, 400 * PAGE_SIZE as u64);
    cluster.advance_time(SECOND, 1);
    write_pages(&mut cluster, "room", 0..256, 0..2);
    cluster.advance_time(SECOND, 120);
    let [own, other] = [2, 0].map(|index| cluster.get_head(index, &"room".parse().unwrap()));
    assert!(own == other, "the node does not copy a database that fits its disk");
}

/// A known bug: chunks stay in memory until their batch is complete, and no host is slowed for them.
#[test]
#[should_panic(expected = "the records in memory exceed three times checkpoint_wal_bytes")]
fn the_chunks_of_a_large_commit_stay_within_the_memory_bound() {
    let options = StorageOptions { checkpoint_wal_bytes: 64 << 10, ..Default::default() };
    let (mut cluster, name) =
        (start_cluster(Default::default(), 1, &options), "room".parse().unwrap());
    cluster.write_reference_database(&name);
    for _ in 0..100 {
        let mut patches = Vec::new();
        patch::encode_difference(0, None, &[1; PAGE_SIZE], &mut patches);
        cluster.append_record(&name, RecordKind::Chunk, patches);
    }
    cluster.run_checkpoints();
    let records = cluster.get_log(0, &name).iter_records_after(0);
    let record_bytes: u64 = records.map(|record| record.patches.len() as u64).sum();
    assert!(
        record_bytes <= 3 * options.checkpoint_wal_bytes,
        "the records in memory exceed three times checkpoint_wal_bytes: {record_bytes}"
    );
}

#[test]
fn orphans_are_erased_after_an_hour_only_if_every_shard_is_complete() {
    let mut cluster = start_cluster(Default::default(), 1, &StorageOptions::default());
    write_pages(&mut cluster, "room", 0..16, ALL_NODES);
    cluster.run_checkpoints();
    for damaged_count in [1, 2] {
        let mut directories = cluster.copy_directories();
        for files in &mut directories[..damaged_count] {
            files.retain(|name, _| !name.starts_with("catalog-"));
        }
        let mut cluster = Cluster::recover_with(directories, 2, Default::default()).unwrap();
        cluster.advance_time(SECOND, 3500);
        assert!(count_files(&cluster, 0, "orphan-") > 0);
        cluster.advance_time(SECOND, 200);
        assert_eq!(count_files(&cluster, 0, "orphan-") > 0, damaged_count == 2);
    }
}

#[test]
fn orphans_give_way_to_a_recovery_only_if_the_peers_have_every_shard() {
    let options = StorageOptions { reserved_disk_bytes: 64 << 10, ..Default::default() };
    let mut cluster = start_cluster(Default::default(), 1, &options);
    write_pages(&mut cluster, "room", 0..256, ALL_NODES);
    cluster.run_checkpoints();
    let (name, directories) = ("room".parse().unwrap(), cluster.copy_directories());
    for (damaged_count, free_bytes, keeps_orphans) in
        [(1, 1 << 30, true), (1, 1 << 20, false), (2, 1 << 10, true)]
    {
        let mut directories = directories.clone();
        for files in &mut directories[..damaged_count] {
            files.retain(|name, _| !name.starts_with("catalog-"));
        }
        let mut cluster = Cluster::recover_with(directories, 2, options.clone()).unwrap();
        cluster.limit_free_bytes(0, free_bytes);
        cluster.advance_time(SECOND, 120);
        assert_eq!(count_files(&cluster, 0, "orphan-") > 0, keeps_orphans, "{free_bytes} bytes");
        if damaged_count == 1 {
            assert_eq!(cluster.get_head(0, &name), cluster.get_head(2, &name));
            assert_eq!(cluster.get_status(0).incomplete_shards, []);
        }
    }
}

#[test]
fn a_restart_with_many_shards_repeats_its_requests_at_a_bounded_rate() {
    const SHARD_COUNT: u32 = 65_536;
    let describe = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let map = Arc::new(ClusterMap::build((0..3).map(describe).collect(), SHARD_COUNT).unwrap());
    let identity =
        Identity { authority_id: "test".into(), node: NodeId(0), shard_count: SHARD_COUNT };
    let directory = Directory::new(Arc::new(MemoryDisk::default()));
    let (mut node, mut commit_loop) =
        recover_node(&directory, identity, map, StorageOptions::default(), 1).unwrap();
    node.handle_link(NodeId(1), true, Duration::ZERO);
    let mut request_count = 0;
    for now in (0..20).map(|tick| SECOND * tick / 10) {
        node.tick(u64::MAX, now);
        while commit_loop.exchange_group(&mut node, now) {
            let count =
                |_, frame: Vec<u8>| request_count += codec::decode_all::<Request>(&frame).count();
            commit_loop.commit_group(count).unwrap();
        }
    }
    assert!((1..=2).contains(&(request_count / SHARD_COUNT as usize)), "{request_count} requests");
}

#[test]
fn no_commit_is_refused_for_a_base_that_frees_little() {
    let (reserved_disk_bytes, checkpoint_wal_bytes) = (1 << 20, 32 << 10);
    let options =
        StorageOptions { reserved_disk_bytes, checkpoint_wal_bytes, ..Default::default() };
    for (free_bytes, is_merged) in [(2200 << 10, false), (1500 << 10, false), (2800 << 10, true)] {
        let mut cluster = start_cluster(Default::default(), 1, &options);
        for pages in [0..300, 275..300] {
            write_pages(&mut cluster, "room", pages, ALL_NODES);
            cluster.advance_time(SECOND, 30);
        }
        cluster.is_held = Job::is_merge;
        cluster.limit_free_bytes(0, free_bytes);
        cluster.advance_time(SECOND, 1);
        write_pages(&mut cluster, "other", 0..1, ALL_NODES);
        cluster.advance_time(SECOND, 30);
        assert_eq!(cluster.get_status(0).disk_error, None, "{free_bytes} bytes");
        assert_eq!(!cluster.held_jobs.is_empty(), is_merged, "{free_bytes} bytes");
    }
}

#[test]
fn a_large_base_is_written_while_it_still_fits() {
    let (reserved_disk_bytes, checkpoint_wal_bytes) = (256 << 10, 64 << 10);
    let options =
        StorageOptions { reserved_disk_bytes, checkpoint_wal_bytes, ..Default::default() };
    let mut cluster = start_cluster(Default::default(), 1, &options);
    write_pages(&mut cluster, "room", 0..600, ALL_NODES);
    cluster.advance_time(SECOND, 30);
    cluster.limit_free_bytes(2, 800 * PAGE_SIZE as u64);
    for round in 0..60 {
        cluster.advance_time(SECOND, 11);
        write_pages_within(
            &mut cluster,
            "room",
            round % 30 * 20..round % 30 * 20 + 20,
            600,
            ALL_NODES,
        );
        assert_eq!(cluster.get_status(2).disk_error, None, "round {round}");
    }
}

#[test]
fn a_node_that_refused_a_record_is_healthy_again_without_further_space() {
    let options = build_small_disk_options();
    let mut cluster = start_cluster(Default::default(), 1, &options);
    write_pages(&mut cluster, "room", 0..1, ALL_NODES);
    cluster.limit_free_bytes(2, options.reserved_disk_bytes / 2);
    cluster.advance_time(SECOND, 1);
    write_pages(&mut cluster, "room", 0..1, ALL_NODES);
    cluster.limit_free_bytes(2, options.reserved_disk_bytes / 5 * 7);
    cluster.advance_time(SECOND, 2);
    assert!(cluster.get_status(2).is_refusing_writes);
    cluster.advance_time(SECOND, 30);
    assert_eq!(cluster.get_status(2).disk_error, None);
}

#[test]
fn early_bases_of_small_databases_leave_the_reserve() {
    let (reserved_disk_bytes, checkpoint_wal_bytes) = (2 << 20, 64 << 10);
    let options =
        StorageOptions { reserved_disk_bytes, checkpoint_wal_bytes, ..Default::default() };
    let mut cluster = start_cluster(Default::default(), 1, &StorageOptions::default());
    for pages in [0..20, 17..20] {
        (0..100).for_each(|n| {
            write_pages(&mut cluster, &format!("room/{n}"), pages.clone(), ALL_NODES)
        });
        cluster.advance_time(SECOND, 30);
    }
    // The databases now share large segments. The restart removes the large segment of the WAL.
    let mut cluster = start_cluster(cluster.copy_directories(), 2, &options);
    cluster.advance_time(SECOND, 30);
    cluster.limit_free_bytes(0, options.reserved_disk_bytes / 5 * 7);
    cluster.is_held = Job::is_merge;
    for round in 0..30 {
        write_pages(&mut cluster, &format!("room/{round}"), 19..20, ALL_NODES);
        cluster.advance_time(SECOND, 1);
        assert!(
            !cluster.get_status(0).is_refusing_writes,
            "the node's own merges make it refuse commits"
        );
        if !cluster.held_jobs.is_empty() {
            cluster.run_held_job();
        }
    }
}

/// Returns a cluster with the small disk's options, whose databases of `page_count` pages take 8 MiB,
/// and have up to half as much of superseded pages.
fn start_cluster_with_superseded_pages(page_count: u32, random: &mut StdRng) -> Cluster {
    let options = StorageOptions {
        checkpoint_wal_bytes: 128 << 10,
        dedicated_file_bytes: 32 << 10,
        layer_slack_bytes: 2 << 10,
        ..build_small_disk_options()
    };
    let mut cluster = start_cluster(Default::default(), 1, &options);
    for is_first_write in [true, false] {
        for n in 0..2048 / page_count {
            let start =
                if is_first_write { 0 } else { random.random_range(page_count / 2..page_count) };
            write_pages(&mut cluster, &format!("room/{n}"), start..page_count, ALL_NODES);
        }
        cluster.advance_time(SECOND, 30);
    }
    let mut cluster = start_cluster(cluster.copy_directories(), 2, &options);
    cluster.advance_time(SECOND, 30);
    cluster
}

#[test]
fn merges_take_no_space_that_commits_or_chunks_need() {
    check_space_of_merges(128, SECOND / 11);
}

#[test]
fn merges_of_large_databases_take_no_space_that_commits_or_chunks_need() {
    check_space_of_merges(256, SECOND / 11);
}

#[test]
fn merges_on_a_disk_that_stays_full_take_no_space_that_commits_need() {
    check_space_of_merges(128, SECOND);
}

/// Runs 200 steps on each disk. A step takes a second, or `full_step` if the node reports a full disk.
fn check_space_of_merges(max_page_count: u32, full_step: Duration) {
    let (reserved_bytes, mut merge_count) = (build_small_disk_options().reserved_disk_bytes, 0);
    for seed in 0..16 {
        let mut random = StdRng::seed_from_u64(seed);
        let page_count = [4, 7, 32, max_page_count][seed as usize % 4];
        let mut cluster = start_cluster_with_superseded_pages(page_count, &mut random);
        cluster.is_held = Job::is_merge;
        let free_bytes = reserved_bytes * random.random_range(102..180) / 100;
        cluster.limit_free_bytes(0, free_bytes);
        let is_full = free_bytes < reserved_bytes / 4 * 5 + (64 << 10);
        for _ in 0..200 {
            cluster.advance_time(if is_full { full_step } else { SECOND }, 1);
            let status = cluster.get_status(0);
            assert!(
                !status.is_refusing_writes,
                "seed {seed}: a merge makes the node refuse commits"
            );
            assert!(
                status.disk_error.is_none() || is_full,
                "seed {seed}: a merge makes the node refuse chunks"
            );
            if !cluster.held_jobs.is_empty() {
                cluster.run_held_job();
                merge_count += 1;
            }
        }
    }
    assert!(merge_count > 100, "{merge_count} merges");
}

#[test]
fn a_large_database_that_has_shrunk_no_longer_makes_merges_early() {
    let options = build_small_disk_options();
    let mut cluster = start_cluster(Default::default(), 1, &options);
    for (name, pages) in [("large", 0..1000), ("large", 0..1), ("room", 0..200)] {
        write_pages(&mut cluster, name, pages, ALL_NODES);
        cluster.advance_time(SECOND, 30);
    }
    cluster.limit_free_bytes(0, 2 * options.reserved_disk_bytes);
    cluster.is_held = Job::is_merge;
    write_pages(&mut cluster, "room", 180..200, ALL_NODES);
    cluster.advance_time(SECOND, 30);
    assert_eq!(cluster.held_jobs.len(), 0);
}

#[test]
fn slow_merges_of_shared_segments_keep_up_without_the_reserve() {
    /// 16 times what the commits write.
    const MERGED_BYTES_PER_TICK: i64 = (192 << 10) / 5;
    let reserved_bytes = build_small_disk_options().reserved_disk_bytes;
    for seed in 0..6 {
        let mut random = StdRng::seed_from_u64(seed);
        let page_count = [4, 7, 32][seed as usize % 3];
        let mut cluster = start_cluster_with_superseded_pages(page_count, &mut random);
        cluster.is_held = Job::is_merge;
        cluster.limit_free_bytes(0, reserved_bytes * random.random_range(140..170) / 100);
        let mut credit_bytes = 0;
        for round in 0..600 {
            for _ in 0..3 {
                let name = format!("room/{}", random.random_range(0..2048 / page_count));
                let page = random.random_range(0..page_count);
                write_pages_within(&mut cluster, &name, page..page + 1, page_count, ALL_NODES);
            }
            for _ in 0..5 {
                cluster.advance_time(SECOND / 5, 1);
                credit_bytes = credit_bytes.min(0) + MERGED_BYTES_PER_TICK;
                if credit_bytes > 0 && !cluster.held_jobs.is_empty() {
                    let earlier_bytes = cluster.count_disk_bytes(0);
                    cluster.run_held_job();
                    credit_bytes -= (cluster.count_disk_bytes(0) - earlier_bytes) as i64;
                }
            }
            assert_eq!(cluster.get_status(0).disk_error, None, "seed {seed}, round {round}");
        }
    }
}

#[test]
fn a_node_that_keeps_reporting_a_full_disk_uses_its_reserve_to_free_space() {
    let options = StorageOptions { checkpoint_wal_bytes: 128 << 10, ..build_small_disk_options() };
    let (reserved_bytes, name) = (options.reserved_disk_bytes, "missed".parse().unwrap());
    // With 1.3 times the reserve, only the copy of the missed database lacks space.
    for (free_percent, has_missed_database) in [(110, false), (130, true)] {
        let mut cluster = start_cluster(Default::default(), 1, &options);
        // No base is due on a larger disk, or fits above the reserve.
        for pages in [0..256, 226..256] {
            (0..8).for_each(|n| {
                write_pages(&mut cluster, &format!("room/{n}"), pages.clone(), ALL_NODES)
            });
            cluster.advance_time(SECOND, 30);
        }
        let mut cluster = start_cluster(cluster.copy_directories(), 2, &options);
        cluster.advance_time(SECOND, 30);
        cluster.limit_free_bytes(2, reserved_bytes * free_percent / 100);
        cluster.advance_time(SECOND, 1);
        if has_missed_database {
            write_pages(&mut cluster, "missed", 0..480, 0..2);
        }
        cluster.advance_time(SECOND, 10);
        assert!(cluster.get_status(2).disk_error.is_some(), "{free_percent}%");
        cluster.advance_time(SECOND, 120);
        assert_eq!(cluster.get_head(2, &name), cluster.get_head(0, &name));
        assert!(
            has_missed_database || cluster.get_status(2).disk_error.is_none(),
            "{free_percent}%"
        );
    }
}
