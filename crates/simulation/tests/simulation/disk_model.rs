//! The simulated disk loses what a real one may lose, and nothing else.

use std::collections::BTreeSet;

use pagegate_simulation::SimulatedDisk;
use pagegate_store::CacheMode::Cached;
use pagegate_store::Disk;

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
