//! A node returns with a wrong disk. It must catch up from its peers before it counts.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pagegate::Error;
use pagegate_protocol::compute_checksum;
use pagegate_protocol::founding::StandbyReason;

use crate::support::TestCluster;
use crate::support::ledger::Ledger;
use crate::{
    close_ledgers, create_ledgers, get_node_status, run_under_load, verify_counts, wait_for_status,
};

/// The layout of a WAL frame; see `pagegate_store::wal`.
const FRAME_ALIGNMENT: usize = 4096;
const FRAME_HEADER_BYTES: u64 = 40;

type Files = BTreeMap<PathBuf, Vec<u8>>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Damage {
    OldCopy,
    Empty,
    MiddleFrameHeader,
    MiddleFrameBody,
    LastFrame,
    LayerBlocks,
    LayerIndexes,
    MisdirectedBlocks,
    MissingSegments,
    /// The copies whose names have this prefix.
    Catalogs(&'static str),
    Manifests(&'static [&'static str]),
}

fn read_files(directory: &Path, prefix: &str) -> Files {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| entry.file_name().to_str().unwrap().starts_with(prefix));
    entries.filter_map(|entry| Some((entry.path(), fs::read(entry.path()).ok()?))).collect()
}

fn replace_files(directory: &Path, files: &Files) {
    fs::remove_dir_all(directory).unwrap();
    fs::create_dir(directory).unwrap();
    files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

fn flip_bit(path: &Path, offset: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 0x10], offset).unwrap();
}

/// Returns the file and offset of each WAL frame, in LSN order.
fn list_frames(directory: &Path) -> Vec<(PathBuf, u64)> {
    let mut frames = BTreeMap::new();
    for (path, bytes) in read_files(directory, "wal-") {
        let blocks = bytes.chunks_exact(FRAME_ALIGNMENT).enumerate();
        let is_header =
            |block: &[u8]| block[36..40] == compute_checksum(&block[..36]).to_le_bytes();
        for (index, block) in blocks.filter(|(_, block)| is_header(block)) {
            let lsn = u64::from_le_bytes(block[8..16].try_into().unwrap());
            frames.insert(lsn, (path.clone(), (index * FRAME_ALIGNMENT) as u64));
        }
    }
    frames.into_values().collect()
}

fn apply_damage(directory: &Path, damage: Damage, old_files: &Files) {
    let flip_in_frame = |distance_from_end: usize, offset| {
        let (path, start) = list_frames(directory).into_iter().nth_back(distance_from_end).unwrap();
        flip_bit(&path, start + offset);
    };
    let segments = read_files(directory, "segment-");
    assert!(!segments.is_empty());
    let mut segments = segments.iter().filter(|(_, bytes)| !bytes.is_empty());
    match damage {
        Damage::OldCopy => replace_files(directory, old_files),
        Damage::Empty => replace_files(directory, &Files::new()),
        Damage::MiddleFrameHeader => flip_in_frame(5, 20),
        Damage::MiddleFrameBody => flip_in_frame(5, FRAME_HEADER_BYTES + 2),
        Damage::LastFrame => flip_in_frame(0, FRAME_HEADER_BYTES + 2),
        // A segment starts with a block of its first layer, and ends with the index of its last.
        Damage::LayerBlocks => segments.for_each(|(path, _)| flip_bit(path, 30)),
        Damage::LayerIndexes => {
            segments.for_each(|(path, bytes)| flip_bit(path, bytes.len() as u64 - 5));
        }
        // Each block receives the contents of the next.
        Damage::MisdirectedBlocks => segments.for_each(|(path, bytes)| {
            let (first, remainder) = bytes.split_at(FRAME_ALIGNMENT.min(bytes.len() / 2));
            fs::write(path, [remainder, first].concat()).unwrap();
        }),
        Damage::MissingSegments => {
            segments.try_for_each(|(path, _)| fs::remove_file(path)).unwrap()
        }
        Damage::Catalogs(prefix) => {
            read_files(directory, prefix).keys().for_each(|path| flip_bit(path, 100))
        }
        Damage::Manifests(names) => names.iter().for_each(|n| flip_bit(&directory.join(n), 100)),
    }
}

async fn commit_to_all(ledgers: &mut [Ledger], count: usize) {
    for ledger in ledgers {
        ledger.commit_durably(count).await;
    }
}

/// Restarts node `index`, which then catches up, and waits for the checkpoint of a second start.
async fn force_checkpoint(cluster: &mut TestCluster, index: usize) {
    for _ in 0..2 {
        cluster.kill_node(index).unwrap();
        cluster.start_node(index).unwrap();
        cluster.wait_until_ready().await.unwrap();
    }
    wait_for_status(cluster, index, "a checkpoint", |status| status.checkpoint_count > 0).await;
}

/// Damages node 0 and lets it recover under load. Reads everything back without node 1, and again
/// after both other disks have been emptied, so that only node 0 has the data.
async fn assert_repair(damage: Damage) {
    let mut cluster = TestCluster::start_with(|options| options.storage = None).await;
    let host = cluster.connect_host().await;
    let mut closed = create_ledgers(&host, "closed", 4).await;
    let mut busy = create_ledgers(&host, "busy", 2).await;
    commit_to_all(&mut closed, 20).await;
    commit_to_all(&mut busy, 20).await;
    force_checkpoint(&mut cluster, 0).await;
    let directory = cluster.get_node_directory(0);
    let old_files = read_files(&directory, "");

    // Without node 2, each of these commits is acknowledged by node 0.
    cluster.kill_node(2).unwrap();
    closed.extend(create_ledgers(&host, "new", 1).await);
    commit_to_all(&mut busy, 5).await;
    commit_to_all(&mut closed, 10).await;
    let mut counts = close_ledgers(closed).await;
    cluster.kill_node(0).unwrap();
    let segments = read_files(&directory, "segment-");
    apply_damage(&directory, damage, &old_files);
    cluster.start_node(0).unwrap();
    cluster.start_node(2).unwrap();
    run_under_load(&mut busy, async {
        let expected_damage_count = match damage {
            Damage::OldCopy | Damage::Empty | Damage::LastFrame => 0,
            Damage::MisdirectedBlocks | Damage::MissingSegments => 6,
            _ => 1,
        };
        wait_for_status(&cluster, 0, "node 0 has detected and repaired the damage", |status| {
            status.damage_count >= expected_damage_count && status.incomplete_shards.is_empty()
        })
        .await;
        cluster.wait_until_ready().await.unwrap();
    })
    .await;
    if matches!(damage, Damage::Manifests([_, _]) | Damage::Catalogs("catalog-")) {
        let orphans = read_files(&directory, "orphan-");
        assert!(
            segments.values().all(|old| orphans.values().any(|bytes| bytes == old)),
            "the old files must be kept"
        );
    }

    cluster.kill_node(1).unwrap();
    commit_to_all(&mut busy, 2).await;
    counts.extend(close_ledgers(busy).await);
    verify_counts(&cluster, &counts).await;

    cluster.kill_node(2).unwrap();
    for index in [1, 2] {
        replace_files(&cluster.get_node_directory(index), &Files::new());
        cluster.start_node(index).unwrap();
    }
    crate::support::wait_until("the shards have accepted the loss", async || {
        cluster.get_admin().accept_loss(None).await.is_ok()
            && cluster.find_wait_reason().await.unwrap().is_none()
    })
    .await;
    verify_counts(&cluster, &counts).await;
}

macro_rules! define_repair_tests {
    ($($name:ident: $damage:expr,)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() {
            assert_repair($damage).await;
        }
    )*};
}

define_repair_tests! {
    old_copy_is_repaired: Damage::OldCopy,
    empty_directory_is_repaired: Damage::Empty,
    bit_flip_in_a_middle_frame_header_is_repaired: Damage::MiddleFrameHeader,
    bit_flip_in_a_middle_frame_body_is_repaired: Damage::MiddleFrameBody,
    bit_flip_in_the_last_frame_is_repaired: Damage::LastFrame,
    bit_flip_in_a_block_is_repaired: Damage::LayerBlocks,
    bit_flip_in_an_index_is_repaired: Damage::LayerIndexes,
    misdirected_blocks_are_repaired: Damage::MisdirectedBlocks,
    missing_segments_are_repaired: Damage::MissingSegments,
    bit_flip_in_catalog_a_is_repaired: Damage::Catalogs("catalog-a"),
    bit_flip_in_catalog_b_is_repaired: Damage::Catalogs("catalog-b"),
    bit_flip_in_both_catalogs_is_repaired: Damage::Catalogs("catalog-"),
    bit_flip_in_manifest_a_is_repaired: Damage::Manifests(&["manifest-a"]),
    bit_flip_in_manifest_b_is_repaired: Damage::Manifests(&["manifest-b"]),
    bit_flip_in_both_manifests_is_repaired: Damage::Manifests(&["manifest-a", "manifest-b"]),
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scrub_repairs_closed_databases_on_each_running_node_in_turn() {
    let storage = toml::toml! { scrub_interval = "100ms" checkpoint_interval = "100ms" };
    let mut cluster = TestCluster::start_with(|options| options.storage = Some(storage)).await;
    let mut ledgers = create_ledgers(&cluster.connect_host().await, "closed", 3).await;
    commit_to_all(&mut ledgers, 20).await;
    let counts = close_ledgers(ledgers).await;
    for index in 0..3 {
        let directory = cluster.get_node_directory(index);
        wait_for_status(&cluster, index, "every database is folded", |status| {
            status.wal_bytes == 0 && !read_files(&directory, "segment-").is_empty()
        })
        .await;
        for (path, bytes) in read_files(&directory, "segment-") {
            let file = fs::File::options().write(true).open(path);
            // A merge may have replaced the file.
            file.iter().for_each(|file| file.write_all_at(&vec![0; bytes.len()], 0).unwrap());
        }
        wait_for_status(&cluster, index, "the scrub has repaired each database", |status| {
            status.damage_count == 3 && status.incomplete_shards.is_empty()
        })
        .await;
    }
    cluster.kill_node(0).unwrap();
    verify_counts(&cluster, &counts).await;
}

/// The file changes only with the leader or the map, so damage to each voter's could accumulate.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_controller_file_of_each_running_node_is_rewritten_in_turn() {
    let storage = toml::toml! { scrub_interval = "100ms" };
    let cluster = TestCluster::start_with(|options| options.storage = Some(storage)).await;
    for index in [0, 1, 2, 0] {
        let path = cluster.get_node_directory(index).join("controller");
        fs::write(&path, b"damaged").unwrap();
        crate::support::wait_until("the controller's file is intact", async || {
            let bytes = fs::read(&path).unwrap();
            let (contents, checksum) = bytes.split_last_chunk().unwrap_or((&[], &[1; 4]));
            bytes.starts_with(b"PGCONTRL") && *checksum == compute_checksum(contents).to_le_bytes()
        })
        .await;
    }
}

/// A node without a root has no map either, and learns its shards from the controller.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_that_lost_every_root_waits_for_an_operator_across_restarts() {
    let mut cluster = TestCluster::start().await;
    let mut ledgers = create_ledgers(&cluster.connect_host().await, "room", 1).await;
    commit_to_all(&mut ledgers, 5).await;
    close_ledgers(ledgers).await;
    for index in 0..3 {
        cluster.kill_node(index).unwrap();
        let roots = read_files(&cluster.get_node_directory(index), "manifest-");
        roots.keys().for_each(|path| flip_bit(path, 100));
    }
    for _ in 0..2 {
        (0..3).for_each(|index| cluster.start_node(index).unwrap());
        for index in 0..3 {
            wait_for_status(&cluster, index, "the node waits in standby", |status| {
                status.standby == Some(StandbyReason::Unreadable)
            })
            .await;
        }
        let host = cluster.connect_host_with(|c| c.open_timeout = Duration::from_secs(1)).await;
        assert!(matches!(host.open_or_create("room").await, Err(Error::Unavailable(_))));
        cluster
            .build_command(&["cluster", "restore"])
            .expect_failure("no node has a cluster map")
            .await;
        (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_never_returns_the_shorter_history_while_the_only_copy_is_unreachable() {
    for damage in [Damage::OldCopy, Damage::Empty] {
        let mut cluster = TestCluster::start().await;
        let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
        force_checkpoint(&mut cluster, 1).await;
        let directory = cluster.get_node_directory(1);
        let old_files = read_files(&directory, "");
        cluster.kill_node(2).unwrap();
        room.commit_durably(10).await;
        let counts = close_ledgers(vec![room]).await;

        cluster.pause_node(0).unwrap();
        cluster.kill_node(1).unwrap();
        replace_files(&directory, &if damage == Damage::Empty { Files::new() } else { old_files });
        [1, 2].into_iter().for_each(|index| cluster.start_node(index).unwrap());
        wait_for_status(&cluster, 1, "each shard waits for node 0", |status| {
            let shards = status.incomplete_shards.iter();
            shards.filter(|(_, why)| why.to_string().ends_with("waiting for node 0")).count() == 16
        })
        .await;
        if damage == Damage::Empty {
            // The peer knows an incarnation that the disk lacks, which contradicts the operator.
            for node in ["1", "2"] {
                let arguments = ["cluster", "declare-intact", "--node", node];
                cluster.build_command(&arguments).expect_success().await;
            }
            assert_eq!(get_node_status(&cluster, 1).await.incomplete_shards.len(), 16);
        }
        let host = cluster.connect_host_with(|c| c.open_timeout = Duration::from_secs(1)).await;
        let error = host.open_or_create("room").await.unwrap_err();
        assert!(matches!(error, Error::Unavailable(_)), "{damage:?}: {error}");

        cluster.resume_node(0).unwrap();
        verify_counts(&cluster, &counts).await;
    }
}
