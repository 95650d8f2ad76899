//! The fsyncs of a start and of a new WAL, whose absence random seeds do not show.

use std::sync::Arc;

use pagegate_protocol::{ClusterMap, NodeId, NodeInfo};
use pagegate_simulation::{SimulatedDisk, Termination};
use pagegate_store::wal::{WalAnchor, create_wal, replay_wal};
use pagegate_store::{Directory, Identity, StorageOptions, recover_node};

fn open_directory(disk: &SimulatedDisk) -> Directory {
    Directory::new(Arc::new(disk.clone()))
}

fn has_intact_wal(disk: &SimulatedDisk, anchor: WalAnchor) -> bool {
    !replay_wal(&open_directory(disk), anchor, |_, _| ()).unwrap().has_damage
}

fn start_node(disk: &SimulatedDisk, nonce: u64) {
    let build_node = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let map = Arc::new(ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap());
    let identity = Identity { authority_id: "test".into(), node: NodeId(0), shard_count: 1 };
    recover_node(&open_directory(disk), identity, map, StorageOptions::default(), nonce).unwrap();
}

/// Yields a disk for each operation of `update`, at which its process has ended without a power loss.
fn iter_interrupted_disks(
    prepare: impl Fn(&SimulatedDisk),
    update: impl Fn(&Directory),
) -> impl Iterator<Item = SimulatedDisk> {
    (0..).map_while(move |operation_count| {
        let disk = SimulatedDisk::new(0);
        prepare(&disk);
        disk.plan_termination(operation_count, Termination::Crash);
        update(&open_directory(&disk));
        disk.take_termination()?;
        disk.clear_faults();
        Some(disk)
    })
}

#[test]
fn the_root_of_a_new_wal_survives_a_power_loss() {
    let disk = SimulatedDisk::new(0);
    let anchor = create_wal(&open_directory(&disk), 1).unwrap();
    assert!(has_intact_wal(&disk.copy_synced_state(), anchor));
}

#[test]
fn a_root_of_the_wal_that_a_start_has_read_survives_a_power_loss() {
    let anchor = create_wal(&open_directory(&SimulatedDisk::new(0)), 2).unwrap();
    let mut unsynced_count = 0;
    for disk in iter_interrupted_disks(
        |disk| _ = create_wal(&open_directory(disk), 1).unwrap(),
        |directory| drop(create_wal(directory, 2)),
    ) {
        let was_synced = has_intact_wal(&disk.copy_synced_state(), anchor);
        let is_intact = has_intact_wal(&disk, anchor);
        assert_eq!(has_intact_wal(&disk.copy_synced_state(), anchor), is_intact);
        unsynced_count += u32::from(is_intact && !was_synced);
    }
    assert!(unsynced_count > 0, "no process ended between a write and its fsync");
}

#[test]
fn a_renamed_file_that_a_start_has_found_survives_a_power_loss() {
    let read_file = |disk: &SimulatedDisk| open_directory(disk).read_file("controller").unwrap();
    let mut unsynced_count = 0;
    for disk in iter_interrupted_disks(
        |disk| {
            start_node(disk, 1);
            open_directory(disk).replace_file("controller", b"old").unwrap();
        },
        |directory| drop(directory.replace_file("controller", b"new")),
    ) {
        unsynced_count += u32::from(read_file(&disk.copy_synced_state()) != read_file(&disk));
        start_node(&disk, 2);
        assert_eq!(read_file(&disk.copy_synced_state()), read_file(&disk));
    }
    assert!(unsynced_count > 0, "no process ended between a rename and its fsync");
}
