//! Shards that move to a node whose disk is too small for them.

use pagegate_controller::planner::BlockReason;

use super::tmpfs::Tmpfs;
use super::*;

/// Adds node 3 with `disk` as its data directory, and starts it.
async fn add_node_on(cluster: &mut TestCluster, disk: &Tmpfs) {
    cluster.build_command(&["cluster", "add-node"]).expect_success().await;
    std::os::unix::fs::symlink(disk.get_path(), cluster.get_node_directory(3)).unwrap();
    cluster.synchronize_nodes().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_leave_a_node_the_space_for_the_commits_of_its_shards() {
    let disk = Tmpfs::mount(48);
    let mut cluster = TestCluster::start_with(|options| {
        options.storage = Some(toml::toml! { checkpoint_wal_mib = 1 reserved_disk_mib = 8 });
        options.controller = Some(toml::toml! { failure_timeout = "3s" });
    })
    .await;
    let host = cluster.connect_host().await;
    for index in 0..128 {
        let database = host.open_or_create(&format!("archive/{index}")).await.unwrap();
        let sql = "CREATE TABLE item AS SELECT randomblob(600000)";
        let gated = database.transaction(|tx| tx.execute_batch(sql)).await.unwrap();
        gated.durable().await.unwrap().unwrap();
        database.close().await.unwrap();
    }
    add_node_on(&mut cluster, &disk).await;
    let _removal = cluster.build_command(&["cluster", "remove-node", "--node", "0"]).spawn();

    wait_for_status(&cluster, "the controller gives up the moves", |status| {
        let Some(own) = status.get_node(NodeId(3)).and_then(|node| node.status.as_ref()) else {
            return false;
        };
        assert_eq!(own.disk_error, None, "the copies have filled the disk");
        let mut reasons = status.controller.iter().flat_map(|leader| &leader.block_reasons);
        own.checkpoint_count > 0
            && status.changes.is_empty()
            && reasons.any(|reason| matches!(reason, BlockReason::NoTarget { .. }))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn learner_whose_wal_holds_the_space_of_its_copies_starts_a_checkpoint() {
    let disk = Tmpfs::mount(200);
    let storage = toml::toml! { checkpoint_interval = "1h" reserved_disk_mib = 32 };
    let mut cluster = TestCluster::start_with(|options| options.storage = Some(storage)).await;
    let host = cluster.connect_host().await;
    for index in 0..20 {
        let database = host.open_or_create(&format!("archive/{index}")).await.unwrap();
        let sql = "CREATE TABLE item AS SELECT randomblob(4000000)";
        database.transaction(|tx| tx.execute_batch(sql)).durable().await.unwrap();
        database.close().await.unwrap();
    }
    add_node_on(&mut cluster, &disk).await;
    cluster.build_command(&["cluster", "remove-node", "--node", "0"]).expect_success().await;
}

/// Up to 1.25 times the reserve, a node refuses only the chunks of large commits.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_just_above_its_reserve_counts_as_accepting_commits() {
    let disk = Tmpfs::mount(256);
    let storage = toml::toml! { reserved_disk_mib = 64 };
    let mut cluster = TestCluster::start_with(|options| options.storage = Some(storage)).await;
    add_node_on(&mut cluster, &disk).await;
    cluster.wait_until_ready().await.unwrap();
    let get_own = |status: &ClusterStatus| status.get_node(NodeId(3))?.status.clone();
    let free_bytes = get_own(&wait_until_healthy(&cluster).await).unwrap().free_disk_bytes;
    let filler = vec![1; free_bytes as usize - (70 << 20)];
    std::fs::write(disk.get_path().join("another-program"), filler).unwrap();

    let status = wait_for_status(&cluster, "the disk is nearly full", |status| {
        get_own(status).is_some_and(|own| own.disk_error.is_some())
    })
    .await;
    let own = get_own(&status).unwrap();
    assert!(own.free_disk_bytes > 66 << 20, "{own:?}");
    assert!(!own.is_refusing_writes, "a node that accepts small commits counts as refusing all");
}
