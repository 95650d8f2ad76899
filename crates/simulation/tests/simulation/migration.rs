//! An upgrade from format 1 or 2 that ends at any operation, or has little space.

#[path = "../../../store/tests/migration/fixture.rs"]
#[allow(dead_code)]
mod fixture;

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::founding::{FoundingKind, FoundingPlan, StandbyReason, StandbyReport};
use pagegate_protocol::{ClusterId, ClusterMap, DatabaseId, NodeId, Reply, Request, Role};
use pagegate_replication::replica::{ConnectionId, Log, ShardRecord};
use pagegate_simulation::{SimulatedDisk, Termination};
use pagegate_store::{
    Directory, Files, Identity, JobContext, MemoryDisk, Node, OpenError, StorageOptions,
    inspect_directory, recover_node,
};

/// Everything that a node has recovered.
#[derive(Debug, PartialEq)]
struct RecoveredState {
    map: Arc<ClusterMap>,
    shards: Vec<ShardRecord>,
    logs: Vec<(DatabaseId, Log)>,
    /// The digest of each database's pages at its head.
    digests: Vec<Reply>,
    damage_count: u64,
}

/// The disk of node 0 of a stored cluster, and the map that `cluster upgrade` publishes for it.
struct Upgrade {
    files: Files,
    identity: Identity,
    map: Arc<ClusterMap>,
}

impl Upgrade {
    fn plan(directories: [Files; 3], authority_id: &str, shard_count: u32) -> Self {
        let build_identity =
            |node| Identity { authority_id: authority_id.into(), node, shard_count };
        let reports = directories.iter().zip((0..).map(NodeId)).map(|(files, node)| {
            let disk = MemoryDisk::new(files.clone());
            let directory = Directory::new(Arc::new(disk.clone()));
            let contents = inspect_directory(&directory, &build_identity(node)).unwrap();
            assert!(disk.copy_files() == *files, "the inspection has changed a file");
            let reason = StandbyReason::AwaitsUpgrade;
            (node, StandbyReport { reason, contents, initial_map: None, next_node_id: 0 })
        });
        let plan = FoundingPlan::build(FoundingKind::Upgrade, &reports.collect(), &[]).unwrap();
        let map = Arc::new(ClusterMap { cluster_id: Some(ClusterId([7; 16])), ..plan.map });
        Self { files: directories[0].clone(), identity: build_identity(NodeId(0)), map }
    }

    fn plan_format_1() -> Self {
        Self::plan([0, 1, 2].map(fixture::load_directory), "test", 2)
    }

    /// `name` is a stored cluster of the tests of formats.
    fn plan_format_2(name: &str) -> Self {
        let cluster = Path::new(env!("CARGO_MANIFEST_DIR")).join("../cli/tests/formats").join(name);
        let directories = [0, 1, 2].map(|index| -> Files {
            let entries = fs::read_dir(cluster.join(format!("node-{index}"))).unwrap().flatten();
            entries
                .map(|it| (it.file_name().into_string().unwrap(), fs::read(it.path()).unwrap()))
                .collect()
        });
        let authority_id =
            String::from_utf8(directories[0]["manifest-a"][17..49].to_vec()).unwrap();
        Self::plan(directories, &authority_id, 4)
    }

    fn create_disk(&self, seed: u64) -> SimulatedDisk {
        let disk = SimulatedDisk::new(seed);
        let directory = Directory::new(Arc::new(disk.clone()));
        self.files.iter().for_each(|(name, bytes)| directory.replace_file(name, bytes).unwrap());
        disk.set_tears_sectors(true);
        disk
    }

    fn start_node(&self, disk: &SimulatedDisk, nonce: u64) -> Result<Node, OpenError> {
        // Each database of format 1 is a batch of its own.
        let options = StorageOptions { segment_bytes: 1024, ..StorageOptions::default() };
        let directory = Directory::new(Arc::new(disk.clone()));
        Ok(recover_node(&directory, self.identity.clone(), self.map.clone(), options, nonce)?.0)
    }
}

/// Starts the node and scrubs its files.
fn recover_state(upgrade: &Upgrade, disk: &SimulatedDisk) -> RecoveredState {
    let mut node = upgrade.start_node(disk, u64::MAX).unwrap();
    let replica = node.get_replica();
    let map = replica.get_map().clone();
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
    assert_eq!(digests.len(), logs.len());
    for prefix in ["image-", "format1-", "orphan-"] {
        assert_eq!(disk.list_files(prefix), []);
    }
    RecoveredState { map, shards, logs, digests, damage_count: node.get_status().damage_count }
}

/// Starts the node, and ends it after `operation_count` operations. Returns whether it had started.
fn interrupt_start(
    upgrade: &Upgrade,
    disk: &SimulatedDisk,
    operation_count: u32,
    probability: Option<f64>,
) -> bool {
    disk.plan_termination(operation_count, Termination::Crash);
    let has_started = upgrade.start_node(disk, operation_count.into()).is_ok();
    disk.take_termination();
    disk.clear_faults();
    probability.into_iter().for_each(|probability| disk.lose_power_with(probability));
    has_started
}

#[test]
fn a_migration_that_ends_at_any_operation_gives_the_same_node() {
    assert_interruptions_change_nothing(&Upgrade::plan_format_1(), fixture::NAMES.len(), 50);
}

#[test]
fn an_upgrade_of_format_2_that_ends_at_any_operation_gives_the_same_node() {
    assert_interruptions_change_nothing(&Upgrade::plan_format_2("version-2"), 5, 10);
    assert_interruptions_change_nothing(&Upgrade::plan_format_2("version-2-markers"), 7, 10);
}

fn assert_interruptions_change_nothing(
    upgrade: &Upgrade,
    log_count: usize,
    min_operation_count: u32,
) {
    let expected = recover_state(upgrade, &upgrade.create_disk(0));
    assert_eq!(
        (&expected.map, expected.logs.len(), expected.damage_count),
        (&upgrade.map, log_count, 0)
    );
    // A crash of the process, and power losses that keep none, some or most of the unsynced writes.
    for probability in [None, Some(0.0), Some(0.5), Some(0.9)] {
        for operation_count in 0.. {
            let disk = upgrade.create_disk(operation_count.into());
            let has_started = interrupt_start(upgrade, &disk, operation_count, probability);
            // The start that continues the migration ends too, in a power loss.
            interrupt_start(upgrade, &disk, operation_count * 7 % 23, Some(0.5));
            assert_eq!(
                recover_state(upgrade, &disk),
                expected,
                "{operation_count} operations, {probability:?}"
            );
            if has_started {
                assert!(
                    operation_count > min_operation_count,
                    "the migration has {operation_count} operations"
                );
                break;
            }
        }
    }
}

#[test]
fn each_image_is_removed_before_the_next_is_converted() {
    let upgrade = &Upgrade::plan_format_1();
    let image_count = upgrade.create_disk(0).list_files("image-").len();
    for operation_count in 0.. {
        let disk = upgrade.create_disk(0);
        let has_started = interrupt_start(upgrade, &disk, operation_count, None);
        let is_base = |(_, length): &(String, u64)| *length > 12_000;
        let base_count = disk.list_files("segment-").into_iter().filter(is_base).count();
        assert!(base_count + disk.list_files("image-").len() <= image_count + 1);
        if has_started {
            return assert_eq!(base_count, image_count);
        }
    }
}
