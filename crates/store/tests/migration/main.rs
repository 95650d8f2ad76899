//! Clusters that start on data directories of format 1. The simulation's tests end the migration
//! at each of its operations.

#[allow(dead_code)]
#[path = "../bad_input/harness/cluster.rs"]
mod cluster;
mod fixture;

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{DatabaseName, PageSelection, Record, RecordKind, Reply, patch};
use pagegate_store::{
    CacheMode, Directory, Disk, DiskFile, Files, FreeSpace, MemoryDisk, StorageOptions,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::cluster::{Cluster, build_append, build_read};
use self::fixture::{NAMES, get_fixture_directory, load_directory};

fn load_directories() -> [Files; 3] {
    [0, 1, 2].map(load_directory)
}

fn start_cluster(directories: [Files; 3], nonce: u64) -> Cluster {
    let mut cluster = Cluster::start(directories, nonce).unwrap();
    cluster.advance_time(Duration::from_millis(500), 40);
    cluster
}

fn read_expected(name: &str) -> Vec<u8> {
    fs::read(get_fixture_directory().join(format!("expected/{name}.db"))).unwrap()
}

/// Returns the file that node `index` serves, or `None` if it refuses.
fn read_database(cluster: &mut Cluster, index: usize, name: &str) -> Option<Vec<u8>> {
    let name: DatabaseName = name.parse().unwrap();
    let request = build_read(&name, cluster.get_head(index, &name), PageSelection::Hot);
    match &cluster.call_node(index, request)[..] {
        [Reply::Pages { pages, .. }] => {
            Some(pages.iter().flat_map(|page| page.bytes.to_vec()).collect())
        }
        [Reply::Unavailable { .. }] => None,
        replies => panic!("{replies:?}"),
    }
}

fn assert_expected_databases(cluster: &mut Cluster) {
    for index in 0..3 {
        assert_eq!(cluster.get_status(index).incomplete_shards, [], "node {index}");
        for name in NAMES {
            assert!(
                read_database(cluster, index, name) == Some(read_expected(name)),
                "{name} on node {index}"
            );
        }
    }
}

fn list_damage_counts(cluster: &Cluster) -> [u64; 3] {
    [0, 1, 2].map(|index| cluster.get_status(index).damage_count)
}

fn find_image(files: &Files, name: &str) -> String {
    let secret = format!("secret-of-{name}");
    let has_secret =
        |bytes: &[u8]| bytes.windows(secret.len()).any(|text| text == secret.as_bytes());
    let mut images = files.iter().filter(|(name, _)| name.starts_with("image-"));
    images.find(|(_, bytes)| has_secret(bytes)).unwrap().0.clone()
}

/// Writes the first block of bob's image over alice's. Every checksum of format 1 still matches.
fn misdirect_block(files: &mut Files) {
    let block = files[&find_image(files, "bob")][..4096].to_vec();
    files.get_mut(&find_image(files, "alice")).unwrap()[..4096].copy_from_slice(&block);
}

#[test]
fn every_node_serves_every_database_and_keeps_no_old_file() {
    let mut cluster = start_cluster(load_directories(), 1);
    assert_expected_databases(&mut cluster);
    assert_eq!(list_damage_counts(&cluster), [0; 3]);
    let directories = cluster.copy_directories();
    let is_old =
        |name: &String| ["image-", "format1-", "orphan-"].iter().any(|old| name.starts_with(old));
    assert_eq!(directories.iter().flat_map(Files::keys).find(|name| is_old(name)), None);
    assert_expected_databases(&mut start_cluster(directories, 2));
}

#[test]
fn two_members_that_agree_repair_a_misdirected_block_that_is_never_served() {
    for index in 0..3 {
        let mut directories = load_directories();
        misdirect_block(&mut directories[index]);
        let mut cluster = Cluster::recover(directories, 1).unwrap();
        for _ in 0..200 {
            cluster.advance_time(Duration::from_millis(10), 1);
            let served = read_database(&mut cluster, index, "alice");
            assert!(served.is_none_or(|file| file == read_expected("alice")));
        }
        assert_expected_databases(&mut cluster);
        assert_eq!(list_damage_counts(&cluster), [0, 1, 2].map(|node| u64::from(node == index)));
    }
}

#[test]
fn two_members_that_differ_serve_nothing_while_the_third_has_no_copy() {
    let mut directories = load_directories();
    misdirect_block(&mut directories[0]);
    directories[1].clear();
    let mut cluster = start_cluster(directories, 1);
    for index in [0, 2] {
        assert_eq!(read_database(&mut cluster, index, "alice"), None);
        assert!(read_database(&mut cluster, index, "bob") == Some(read_expected("bob")));
        let conditions = cluster.get_status(index).incomplete_shards;
        assert!(matches!(conditions[..], [(_, ShardCondition::NoIntactCopy(1))]), "{conditions:?}");
    }
}

#[test]
fn the_only_intact_copy_repairs_the_others_and_a_damaged_image_is_kept() {
    let mut directories = load_directories();
    let [damaged, missing] = [0, 1].map(|index| find_image(&directories[index], "alice"));
    directories[0].get_mut(&damaged).unwrap()[5000] ^= 1;
    directories[1].remove(&missing);
    let mut cluster = start_cluster(directories.clone(), 1);
    assert_expected_databases(&mut cluster);
    assert!(cluster.copy_directories()[0][&damaged] == directories[0][&damaged]);
}

#[test]
fn a_format_1_disk_that_returns_later_is_compared_at_a_later_head() {
    let mut cluster = start_cluster(load_directories(), 1);
    let (name, mut expected) = ("alice".parse().unwrap(), read_expected("alice"));
    for byte in 1..=3 {
        let (head, mut patches) = (cluster.get_head(0, &name), Vec::new());
        let page = expected.as_chunks_mut().0.last_mut().unwrap();
        let base = *page;
        page[2000] = byte;
        patch::encode_difference(4, Some(&base), page, &mut patches);
        let (sequence, file_size) = (100 + u64::from(byte), expected.len() as u64);
        let record = Record::seal(
            head.generation,
            head.position,
            RecordKind::Batch,
            sequence,
            file_size,
            patches.into(),
        );
        (0..3).for_each(|index| {
            drop(cluster.call_node(index, build_append(&name, record.clone(), head.position.index)))
        });
    }
    cluster.run_checkpoints();
    let mut directories = cluster.copy_directories();
    directories[0] = load_directory(0);
    misdirect_block(&mut directories[0]);
    let mut cluster = start_cluster(directories, 2);
    for index in 0..3 {
        assert!(
            read_database(&mut cluster, index, "alice") == Some(expected.clone()),
            "node {index}"
        );
    }
    assert_eq!(list_damage_counts(&cluster), [1, 0, 0]);
}

#[test]
fn a_changed_byte_in_any_file_of_one_node_is_repaired() {
    for seed in 0..150 {
        let (mut random, mut directories) = (StdRng::seed_from_u64(seed), load_directories());
        let files = &mut directories[random.random_range(0..3)];
        let file_index = random.random_range(0..files.len());
        let bytes = files.values_mut().nth(file_index).unwrap();
        // A WAL frame fills only the start of its block.
        let offset = random.random_range(0..bytes.len());
        let offset =
            if bytes.len() % 4096 == 0 { offset / 4096 * 4096 + offset % 80 } else { offset };
        if random.random_bool(0.2) {
            bytes.truncate(offset);
        } else {
            bytes[offset] ^= 1 << random.random_range(0..8);
        }
        assert_expected_databases(&mut start_cluster(directories, 1));
    }
}

/// Returns directories of format 1, and of format 2 in which the root of node 1 has the highest sequence.
fn load_both_formats() -> [[Files; 3]; 2] {
    let mut migrated = start_cluster(load_directories(), 1).copy_directories();
    for nonce in 2..8 {
        let [_, restarted, _] =
            Cluster::recover(migrated.clone(), nonce).unwrap().copy_directories();
        migrated[1] = restarted;
    }
    [load_directories(), migrated]
}

#[test]
fn a_copy_of_the_root_that_holds_the_root_of_a_peer_is_replaced() {
    for directories in load_both_formats() {
        for (target, source) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
            for name in ["manifest-a", "manifest-b"] {
                let mut directories = directories.clone();
                let root = directories[source][name].clone();
                directories[target].insert(name.to_owned(), root);
                let mut cluster = start_cluster(directories, 10);
                assert_expected_databases(&mut cluster);
                assert_eq!(list_damage_counts(&cluster), [0; 3]);
                let files = &cluster.copy_directories()[target];
                assert!(files["manifest-a"] == files["manifest-b"]);
            }
        }
    }
}

#[test]
fn the_directory_of_a_peer_is_refused() {
    for mut directories in load_both_formats() {
        directories.swap(0, 1);
        let error = Cluster::start(directories, 10).err().expect("node 0 refuses to start");
        assert!(error.to_string().contains("belongs to node 1"), "{error}");
    }
}

/// A running node overwrites only the first block of each copy, so such bytes stay until its next start.
#[test]
fn bytes_after_the_block_of_each_root_are_no_loss() {
    let mut directories = start_cluster(load_directories(), 1).copy_directories();
    for files in &mut directories {
        files.get_mut("manifest-a").unwrap().push(7);
        files.get_mut("manifest-b").unwrap().extend([0; 4096]);
    }
    let mut cluster = start_cluster(directories, 2);
    assert_expected_databases(&mut cluster);
    assert_eq!(list_damage_counts(&cluster), [0; 3]);
    for files in cluster.copy_directories() {
        assert_eq!([files["manifest-a"].len(), files["manifest-b"].len()], [4096; 2]);
    }
}

/// A disk that refuses to create a segment while the one of an uncommitted batch takes its space.
struct SmallDisk(MemoryDisk);

const UNCOMMITTED_NAME: &str = "segment-1000";

impl Disk for SmallDisk {
    fn open(&self, name: &str, mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        self.0.open(name, mode)
    }

    fn create(&self, name: &str, mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        if name.starts_with("segment-") && self.0.open(UNCOMMITTED_NAME, mode).is_ok() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.create(name, mode)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }

    fn get_free_space(&self) -> io::Result<FreeSpace> {
        self.0.get_free_space()
    }
}

#[test]
fn a_start_removes_an_uncommitted_batch_before_it_converts_another() {
    let mut directories = load_directories();
    directories[0].insert(UNCOMMITTED_NAME.to_owned(), vec![1; 100]);
    let disk = MemoryDisk::new(directories[0].clone());
    let directory = Directory::new(Arc::new(SmallDisk(disk.clone())));
    cluster::recover_member(&directory, 0, StorageOptions::default(), 1).unwrap();
    directories[0] = disk.copy_files();
    assert_expected_databases(&mut start_cluster(directories, 2));
}
