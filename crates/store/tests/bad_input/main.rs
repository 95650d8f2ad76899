//! The checks of the fuzz targets on seeded random input, with a limit on each allocation.

mod harness;

use std::alloc::{GlobalAlloc, Layout, System};
use std::time::Duration;

use pagegate_protocol::{
    DatabaseName, Generation, PAGE_SIZE, PageSelection, Record, RecordKind, Reply, Request, codec,
    patch,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::cluster::{Cluster, PAGE_COUNT, build_append, build_read};

/// Above the page table of the largest database, and far below what a 32-bit length can ask for.
const MAX_ALLOCATION_BYTES: usize = 32 << 20;

/// Fails a larger allocation, which aborts the process with its size.
struct LimitedAllocator;

#[global_allocator]
static ALLOCATOR: LimitedAllocator = LimitedAllocator;

// SAFETY: each call goes to the system's allocator, or reports a failure.
unsafe impl GlobalAlloc for LimitedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // A backtrace needs more memory than the code under test.
        if layout.size() > MAX_ALLOCATION_BYTES && !std::thread::panicking() {
            return std::ptr::null_mut();
        }
        // SAFETY: the caller's contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller's contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Calls `check` with the input of each seed. Small values and 0xff are frequent, so that tags,
/// lengths and varints often decode.
fn run_seeds(seed_count: u64, max_length: usize, small_share: f64, check: fn(&[u8])) {
    for seed in 0..seed_count {
        let mut random = StdRng::seed_from_u64(seed);
        let input: Vec<u8> = (0..random.random_range(0..=max_length))
            .map(|_| match random.random_bool(small_share) {
                true => random.random_range(0..16u8).wrapping_sub(1) >> random.random_range(0..2),
                false => random.random(),
            })
            .collect();
        let result = std::panic::catch_unwind(|| check(&input));
        assert!(result.is_ok(), "seed {seed} fails, with the input {input:?}");
    }
}

#[test]
fn wire_decoder_accepts_any_bytes() {
    run_seeds(50_000, 200, 0.9, harness::check_wire);
}

#[test]
fn patch_decoder_accepts_any_bytes() {
    run_seeds(20_000, 40, 1.0, harness::check_patches);
}

#[test]
fn overlapping_copies_and_ranges_keep_their_effect_in_a_merge() {
    run_seeds(20_000, 72, 0.0, |input| {
        // Each patch has two copies and one range, all within the first bytes of page 0.
        let patches = input.as_chunks::<9>().0.iter().flat_map(|fields| {
            let (copies, range) = (fields[..6].iter().map(|field| field % 16), &fields[6..]);
            let header = [4, 0, 0, 0, 0, 11, 2].into_iter();
            header.chain(copies).chain([range[0] % 64, 2, range[1], range[2]])
        });
        let list: Vec<u8> = patches.collect();
        assert!(patch::is_valid(&list));
        harness::check_patches(&list);
    });
}

#[test]
fn changed_wal_is_repaired_or_refused() {
    run_seeds(1500, 40, 0.0, harness::check_wal);
}

#[test]
fn changed_manifests_are_repaired_or_refused() {
    run_seeds(1500, 40, 0.0, harness::check_manifest);
}

#[test]
fn changed_segments_tails_and_catalogs_are_repaired() {
    run_seeds(1500, 40, 0.0, harness::check_page_store);
}

#[test]
fn hostile_requests_disturb_no_other_database() {
    run_seeds(500, 500, 0.0, harness::check_requests);
}

#[test]
fn delete_frees_the_pages_of_a_node_that_missed_the_declaration_of_durability() {
    let (mut cluster, name) =
        (Cluster::start(Default::default(), 1).unwrap(), "room".parse().unwrap());
    cluster.write_reference_database(&name);
    let (previous, kind) = (cluster.get_head(0, &name), RecordKind::new_start(name.clone(), false));
    let generation = Generation { counter: 2, ..previous.generation };
    let record = Record::seal(generation, previous.position, kind, 0, 0, Default::default());
    for (index, durable_index) in [0, 0, record.get_position().index].into_iter().enumerate() {
        cluster.call_node(index, build_append(&name, record.clone(), durable_index));
    }
    let request = Request::Pull { database: name.to_id(), token: 1 };
    let copy_bytes = codec::encode(&cluster.call_node(2, request)).len();
    assert!(copy_bytes < 100, "the copy of a deleted database has {copy_bytes} bytes");
    (0..3).for_each(|_| cluster.run_checkpoints());
    let directories = cluster.copy_directories();
    assert!(
        !directories.iter().flat_map(|files| files.keys()).any(|name| name.starts_with("segment-"))
    );
}

/// Returns a cluster whose host has patched another page 2 than the one that the replicas have.
/// Each has tried to read it.
fn start_cluster_with_mismatch() -> (Cluster, DatabaseName) {
    let (mut cluster, name) =
        (Cluster::start(Default::default(), 1).unwrap(), "room".parse().unwrap());
    cluster.write_reference_database(&name);
    let (mut page, mut patches) = ([7; PAGE_SIZE], Vec::new());
    page[3000] = 8;
    patch::encode_difference(2, Some(&[7; PAGE_SIZE]), &page, &mut patches);
    cluster.append_record(&name, RecordKind::Batch, patches);
    let head = cluster.get_head(0, &name);
    for index in 0..3 {
        let mut read_page = |page_index| {
            let request = build_read(&name, head, PageSelection::Listed(vec![page_index]));
            cluster.call_node(index, request).remove(0)
        };
        assert!(matches!(read_page(2), Reply::Unavailable { .. }));
        assert!(matches!(read_page(1), Reply::Pages { .. }));
    }
    (cluster, name)
}

#[test]
fn a_patch_that_does_not_fit_its_page_stops_acknowledgements_across_a_restart() {
    let (mut cluster, name) = start_cluster_with_mismatch();
    (0..20).for_each(|_| cluster.run_checkpoints());
    let mut cluster = Cluster::start(cluster.copy_directories(), 2).unwrap();
    let (head, file_size) = (cluster.get_head(0, &name), u64::from(PAGE_COUNT) * PAGE_SIZE as u64);
    let batch = Record::seal(
        head.generation,
        head.position,
        RecordKind::Batch,
        9,
        file_size,
        Default::default(),
    );
    assert_eq!(cluster.call_node(0, build_append(&name, batch, 0)), []);
}

/// Returns the replies of each node to an empty batch on its head.
fn append_empty_batch(cluster: &mut Cluster, name: &DatabaseName) -> [Vec<Reply>; 3] {
    let (head, file_size) = (cluster.get_head(0, name), u64::from(PAGE_COUNT) * PAGE_SIZE as u64);
    let (kind, patches) = (RecordKind::Batch, Default::default());
    let batch = Record::seal(head.generation, head.position, kind, 99, file_size, patches);
    [0, 1, 2].map(|index| cluster.call_node(index, build_append(name, batch.clone(), 0)))
}

#[test]
fn a_mismatch_in_a_record_outlasts_a_scrub_of_the_intact_layers() {
    let (mut cluster, name) = start_cluster_with_mismatch();
    cluster.advance_time(Duration::from_secs(600), 3);
    assert_eq!(append_empty_batch(&mut cluster, &name), [[], [], []]);
}

#[test]
fn a_stored_mismatch_ends_at_a_start_if_every_page_builds() {
    let (mut cluster, name) = start_cluster_with_mismatch();
    let mut reset = Vec::new();
    patch::encode_difference(2, None, &[9; PAGE_SIZE], &mut reset);
    cluster.append_record(&name, RecordKind::Batch, reset);
    cluster.run_checkpoints();
    assert_eq!(append_empty_batch(&mut cluster, &name), [[], [], []]);
    let mut cluster = Cluster::start(cluster.copy_directories(), 2).unwrap();
    for replies in append_empty_batch(&mut cluster, &name) {
        assert!(matches!(replies[..], [Reply::Ack { .. }]), "{replies:?}");
    }
    (0..3).for_each(|index| assert_eq!(cluster.get_status(index).incomplete_shards, []));
}

#[test]
fn a_page_survives_a_patch_that_does_not_fit_it() {
    let (mut cluster, name) = start_cluster_with_mismatch();
    // An open that lacks the last commit replaces it.
    let (head, file_size) = (cluster.get_head(0, &name), u64::from(PAGE_COUNT) * PAGE_SIZE as u64);
    let previous = cluster.get_log(0, &name).find_head(head.position.index - 1).unwrap().position;
    let generation = Generation { counter: 2, ..head.generation };
    let kind = RecordKind::new_start(name.clone(), true);
    let start = Record::seal(generation, previous, kind, 7, file_size, Default::default());
    for index in 0..3 {
        let replies = cluster.call_node(index, build_append(&name, start.clone(), 0));
        assert!(matches!(replies[..], [.., Reply::Ack { .. }]), "{replies:?}");
    }
    cluster.advance_time(Duration::from_secs(600), 3);
    for index in 0..3 {
        cluster.assert_reference_database(index, &name);
        assert_eq!(cluster.get_status(index).incomplete_shards, []);
    }
}

#[test]
fn a_start_counts_each_damaged_copy() {
    let cluster = Cluster::start(Default::default(), 1).unwrap();
    assert_eq!(cluster.count_damaged_copies(0), 0);
    let mut directories = cluster.copy_directories();
    for (name, bytes) in &mut directories[0] {
        if ["manifest-a", "catalog-a-", "wal-root-1"].iter().any(|prefix| name.starts_with(prefix))
        {
            bytes[30] ^= 1;
        }
    }
    let cluster = Cluster::start(directories, 2).unwrap();
    assert_eq!([0, 1].map(|index| cluster.count_damaged_copies(index)), [3, 0]);
    assert_eq!(Cluster::start(cluster.copy_directories(), 3).unwrap().count_damaged_copies(0), 0);
}

/// Inputs from the fuzzer, which set a number of the root and a frame's LSN to `u64::MAX`.
#[test]
fn counter_at_its_limit_is_damage() {
    harness::check_manifest(&[255, 105, 53, 53, 53, 53]);
    harness::check_wal(&[109, 97, 110, 0, 8, 101, 115, 48]);
}
