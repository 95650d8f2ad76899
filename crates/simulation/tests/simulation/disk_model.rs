//! The simulated disk loses what a real one may lose, and nothing else.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagegate_simulation::SimulatedDisk;
use pagegate_store::CacheMode::Cached;
use pagegate_store::{Directory, Disk, StorageError};

/// Returns a disk with one synced file of two blocks of ones.
fn create_disk(seed: u64) -> SimulatedDisk {
    let disk = SimulatedDisk::new(seed);
    let file = disk.create("file", Cached).unwrap();
    file.write_all_at(&[1; 8192], 0).unwrap();
    file.sync().unwrap();
    disk.sync_directory().unwrap();
    disk
}

fn read_file(disk: &SimulatedDisk) -> [u8; 8192] {
    let mut bytes = [0; 8192];
    disk.open("file", Cached).unwrap().read_exact_at(&mut bytes, 0).unwrap();
    bytes
}

#[test]
fn a_power_loss_tears_an_unsynced_write_at_sector_boundaries() {
    let disk = create_disk(0);
    disk.open("file", Cached).unwrap().write_all_at(&[2; 8192], 0).unwrap();
    disk.lose_power_with(0.5);
    let bytes = read_file(&disk);
    assert_eq!(BTreeSet::from_iter(bytes.chunks(512)), BTreeSet::from([&[1; 512][..], &[2; 512]]));
}

#[test]
fn a_power_loss_keeps_any_subset_of_unsynced_directory_changes() {
    let list_survivors = |seed| {
        let disk = create_disk(seed);
        disk.rename("file", "renamed").unwrap();
        disk.create("new", Cached).unwrap().sync().unwrap();
        disk.lose_power_with(0.5);
        disk.list().unwrap().join(" ")
    };
    let outcomes: BTreeSet<_> = (0..64).map(list_survivors).collect();
    assert_eq!(Vec::from_iter(outcomes), ["file", "file new", "new renamed", "renamed"]);
}

#[test]
fn a_second_fsync_does_not_store_the_blocks_of_a_failed_one() {
    let disk = create_disk(0);
    let file = disk.open("file", Cached).unwrap();
    file.write_all_at(&[2; 8192], 0).unwrap();
    disk.plan_sync_failure(0);
    assert!(file.sync().is_err());
    file.sync().unwrap();
    assert_eq!(read_file(&disk), [2; 8192]);
    disk.evict_clean_blocks();
    assert!(read_file(&disk).contains(&1));
}

#[test]
fn only_a_handle_with_the_reserve_writes_to_a_disk_without_bytes_and_inodes() {
    let disk = SimulatedDisk::new(0);
    let directory = Directory::new(Arc::new(disk.clone()));
    directory.refill_reserve(8 * 4096).unwrap();
    disk.limit_free_bytes(Some(0));
    disk.limit_free_inodes(Some(0));
    assert_eq!(directory.refill_reserve(8 * 4096), Ok(0));
    let result = directory.replace_file("file", &[1; 8192]);
    assert!(matches!(result, Err(StorageError::Retryable(_))), "{result:?}");
    directory.with_reserve().replace_file("file", &[1; 8192]).unwrap();
    directory.refill_reserve(8 * 4096).unwrap();
    assert_eq!(disk.list_files("reserve-").len(), 6);
    disk.clear_faults();
    directory.refill_reserve(8 * 4096).unwrap();
    assert_eq!(disk.list_files("reserve-").len(), 8);
}
