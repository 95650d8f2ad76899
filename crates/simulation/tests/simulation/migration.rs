//! A migration from format 1 that ends at any operation, or has little space.

#[path = "../../../store/tests/migration/fixture.rs"]
#[allow(dead_code)]
mod fixture;

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{ClusterMap, DatabaseId, NodeId, NodeInfo, Reply, Request, Role};
use pagegate_replication::replica::{ConnectionId, Log, ShardRecord};
use pagegate_simulation::{SimulatedDisk, Termination};
use pagegate_store::{
    Directory, Identity, JobContext, Node, OpenError, StorageOptions, recover_node,
};

/// Everything that a node has recovered.
#[derive(Debug, PartialEq)]
struct RecoveredState {
    shards: Vec<ShardRecord>,
    logs: Vec<(DatabaseId, Log)>,
    /// The digest of each database's pages at its head.
    digests: Vec<Reply>,
    damage_count: u64,
}

fn create_disk(seed: u64) -> SimulatedDisk {
    let disk = SimulatedDisk::new(seed);
    let directory = Directory::new(Arc::new(disk.clone()));
    fixture::load_directory(0)
        .iter()
        .for_each(|(name, bytes)| directory.replace_file(name, bytes).unwrap());
    disk.set_tears_sectors(true);
    disk
}

fn start_node(disk: &SimulatedDisk, nonce: u64) -> Result<Node, OpenError> {
    let describe = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let map = Arc::new(ClusterMap::build((0..3).map(describe).collect(), 2).unwrap());
    let identity = Identity { cluster_id: "test".into(), node: NodeId(0), shard_count: 2 };
    // Each database is a batch of its own.
    let options = StorageOptions { segment_bytes: 1024, ..StorageOptions::default() };
    Ok(recover_node(&Directory::new(Arc::new(disk.clone())), identity, map, options, nonce)?.0)
}

/// Starts the node and scrubs its files.
fn recover_state(disk: &SimulatedDisk) -> RecoveredState {
    let mut node = start_node(disk, u64::MAX).unwrap();
    let replica = node.get_replica();
    let shards = replica.iter_shard_records().map(|(_, record)| record).collect();
    let logs: Vec<_> = replica.iter_logs(None).map(|(id, log)| (id, log.clone())).collect();
    for (database, log) in &logs {
        let request = Request::GetPageDigest {
            database: *database,
            token: 1,
            position: log.get_head().position,
        };
        node.handle_request(ConnectionId(1), Role::Node(NodeId(1)), request, Duration::ZERO);
    }
    let (context, mut digests) =
        (JobContext::new(Directory::new(Arc::new(disk.clone()))), Vec::new());
    for now in (0..10).map(Duration::from_secs) {
        while let Some(job) = node.take_job(now) {
            node.complete_job(job.run(&context, |_, reply| digests.push(reply)).unwrap(), now);
        }
    }
    assert_eq!(digests.len(), fixture::NAMES.len());
    for prefix in ["image-", "format1-", "orphan-"] {
        assert_eq!(disk.list_files(prefix), []);
    }
    RecoveredState { shards, logs, digests, damage_count: node.get_status().damage_count }
}

/// Starts the node, and ends it after `operation_count` operations. Returns whether it had started.
fn interrupt_start(disk: &SimulatedDisk, operation_count: u32, probability: Option<f64>) -> bool {
    disk.plan_termination(operation_count, Termination::Crash);
    let has_started = start_node(disk, operation_count.into()).is_ok();
    disk.take_termination();
    disk.clear_faults();
    probability.into_iter().for_each(|probability| disk.lose_power_with(probability));
    has_started
}

#[test]
fn a_migration_that_ends_at_any_operation_gives_the_same_node() {
    let expected = recover_state(&create_disk(0));
    assert_eq!(expected.damage_count, 0);
    // A crash of the process, and power losses that keep none, some or most of the unsynced writes.
    for probability in [None, Some(0.0), Some(0.5), Some(0.9)] {
        for operation_count in 0.. {
            let disk = create_disk(operation_count.into());
            let has_started = interrupt_start(&disk, operation_count, probability);
            // The start that continues the migration ends too, in a power loss.
            interrupt_start(&disk, operation_count * 7 % 23, Some(0.5));
            assert_eq!(
                recover_state(&disk),
                expected,
                "{operation_count} operations, {probability:?}"
            );
            if has_started {
                assert!(operation_count > 50, "the migration has {operation_count} operations");
                break;
            }
        }
    }
}

#[test]
fn each_image_is_removed_before_the_next_is_converted() {
    let image_count = create_disk(0).list_files("image-").len();
    for operation_count in 0.. {
        let disk = create_disk(0);
        let has_started = interrupt_start(&disk, operation_count, None);
        let is_base = |(_, length): &(String, u64)| *length > 12_000;
        let base_count = disk.list_files("segment-").into_iter().filter(is_base).count();
        assert!(base_count + disk.list_files("image-").len() <= image_count + 1);
        if has_started {
            return assert_eq!(base_count, image_count);
        }
    }
}
