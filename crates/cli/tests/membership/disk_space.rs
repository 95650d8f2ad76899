//! Shards that move to a node whose disk is too small for them.

use pagegate_controller::planner::BlockReason;

use super::tmpfs::Tmpfs;
use super::*;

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
    cluster.build_command(&["cluster", "add-node"]).expect_success().await;
    std::os::unix::fs::symlink(disk.get_path(), cluster.get_node_directory(3)).unwrap();
    cluster.synchronize_nodes().unwrap();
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
