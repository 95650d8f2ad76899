use std::fs;

use crate::support::TestCluster;

/// With this many shards, a node handles several messages of a peer under one lock.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_with_thousands_of_shards_start_and_restore_an_empty_disk() {
    let mut cluster = TestCluster::start_with(|options| options.shard_count = 4096).await;
    cluster.run_sql("room", "CREATE TABLE item AS SELECT 7 AS value;").await;
    cluster.kill_node(0).unwrap();
    fs::remove_dir_all(cluster.get_node_directory(0)).unwrap();
    cluster.start_node(0).unwrap();
    cluster.wait_until_ready().await.unwrap();
    cluster.kill_node(1).unwrap();
    assert_eq!(cluster.run_sql("room", "SELECT value FROM item;").await.trim(), "7");
}
