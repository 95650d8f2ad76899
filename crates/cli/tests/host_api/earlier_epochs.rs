//! Hosts that have a map which only one member of each shard has received.

use std::sync::Arc;
use std::time::Duration;

use pagegate::{Host, OpenOptions};
use pagegate_protocol::admin::Fault;
use pagegate_protocol::{ClusterMap, NodeId, Request};
use pagegate_transport::{NodeConfig, RpcClient};

use crate::run_durably;
use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};

/// Separates nodes 0 and 1 from node 2, and from all hosts if `hosts` is set.
async fn partition_majority(cluster: &TestCluster, hosts: bool) {
    for index in [0, 1] {
        let fault = Fault::Partition { hosts, nodes: vec![NodeId(2)], duration: UNTIL_CLEARED };
        cluster.inject_fault(Some(index), fault).await;
    }
}

/// Gives node 2 alone a map with the next epoch of each shard, and returns its version.
async fn install_map_on_one_node(cluster: &TestCluster) -> u64 {
    partition_majority(cluster, false).await;
    cluster.get_admin().get_cluster_status().await;
    let mut map = ClusterMap::clone(&cluster.get_admin().get_map());
    map.version += 1;
    map.shards.iter_mut().for_each(|config| config.epoch += 1);
    let (map, path) = (Arc::new(map), cluster.get_config_path().with_file_name("node-0.toml"));
    let connector = NodeConfig::from_file(path).unwrap().load_connector().unwrap();
    let mut client = RpcClient::connect(&connector, &map.nodes[2]).await.unwrap();
    client.send(&Request::InstallMap(map.clone())).await.unwrap();
    wait_until("node 2 has the map", async || {
        cluster.get_admin().get_cluster_status().await.map_version == map.version
    })
    .await;
    map.version
}

fn has_map_version(host: &Host, version: u64) -> bool {
    host.render_metrics().lines().any(|line| {
        let value = line.split_once("map_version ").and_then(|(_, value)| value.parse().ok());
        value == Some(version as f64)
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_count_a_quorum_of_an_earlier_epoch() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let mut db = host.open_or_create("room").await.unwrap();
    run_durably(&mut db, "CREATE TABLE item (id)").await;
    let version = install_map_on_one_node(&cluster).await;
    wait_until("the host has the map", async || {
        host.list("").await.unwrap();
        has_map_version(&host, version)
    })
    .await;

    for epoch in [None, Some(2)] {
        let mut db = host.open_with("room", OpenOptions { create: false, epoch }).await.unwrap();
        run_durably(&mut db, "INSERT INTO item VALUES (1)").await;
    }
    assert_eq!(host.list("").await.unwrap().len(), 1);
    assert_eq!(host.get_database_status("room").await.unwrap().commit_sequence, 3);
    host.export("room", cluster.get_scratch_path("room.db")).await.unwrap();
    host.delete("room").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn new_host_counts_a_quorum_of_an_earlier_epoch() {
    let cluster = TestCluster::start().await;
    let version = install_map_on_one_node(&cluster).await;
    partition_majority(&cluster, true).await;
    let host = cluster.connect_host_with(|it| it.open_timeout = Duration::from_secs(10)).await;
    assert!(has_map_version(&host, version));
    partition_majority(&cluster, false).await;
    host.open_or_create("room").await.unwrap();
    assert_eq!(host.list("").await.unwrap().len(), 1);
}
