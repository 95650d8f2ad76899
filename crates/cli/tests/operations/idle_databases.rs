//! Databases that a node has moved to its index on disk.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use pagegate::Error;

use super::http::{enable_node_metrics, fetch_metrics};
use crate::support::{TestCluster, wait_until};

/// A budget of 64 MiB keeps 2,048 idle databases in memory.
const DELETED_COUNT: usize = 2100;

#[tokio::test(flavor = "multi_thread")]
async fn idle_databases_leave_memory_and_are_listed_and_opened_after_a_restart() {
    let storage = "memory_mib = 64\ncheckpoint_interval = '1s'".parse().unwrap();
    let mut cluster = TestCluster::start_with(|options| options.storage = Some(storage)).await;
    let address = enable_node_metrics(&mut cluster, 0).await;
    cluster.run_sql("room/kept", "CREATE TABLE t AS SELECT 7 AS x").await;
    let host = &cluster.connect_host().await;
    let create_and_delete = async |number| {
        let name = format!("room/{number}");
        host.open_or_create(&name).await.unwrap().close().await.unwrap();
        host.delete(&name).await.unwrap();
    };
    stream::iter(0..DELETED_COUNT).for_each_concurrent(64, create_and_delete).await;
    wait_until("the node has evicted logs", async || {
        let metrics = fetch_metrics(address).await;
        metrics["resident_logs"] <= 2048.0 && metrics["logs"] == (DELETED_COUNT + 1) as f64
    })
    .await;

    cluster.kill_node(0).unwrap();
    cluster.start_node(0).unwrap();
    cluster.wait_until_ready().await.unwrap();
    let metrics = fetch_metrics(address).await;
    assert_eq!(metrics["logs"], (DELETED_COUNT + 1) as f64);
    assert_eq!(
        (metrics["memory_budget_bytes"], metrics["damage_total"]),
        (f64::from(64 << 20), 0.0)
    );
    // Each quorum now includes node 0.
    cluster.kill_node(1).unwrap();
    assert_eq!(host.list("room/").await.unwrap().len(), 1);
    assert!(matches!(host.open("room/5").await, Err(Error::NotFound(_))));
    assert_eq!(cluster.run_sql("room/kept", "SELECT x FROM t").await, "7\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_lookup_finds_a_lost_block_repairs_its_index_without_exiting() {
    let storage = "max_idle_databases = 0\ncheckpoint_interval = '1s'".parse().unwrap();
    let mut cluster = TestCluster::start_with(|options| options.storage = Some(storage)).await;
    let address = enable_node_metrics(&mut cluster, 0).await;
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 7 AS x").await;
    let list_files = |prefix: &str| {
        let paths =
            fs::read_dir(cluster.get_node_directory(0)).unwrap().map(|it| it.unwrap().path());
        paths
            .filter(|it| it.file_name().unwrap().to_string_lossy().starts_with(prefix))
            .collect::<Vec<_>>()
    };
    wait_until("the log has left memory", async || {
        fetch_metrics(address).await["resident_logs"] == 0.0
    })
    .await;
    // After the scrub's first pass, and the commit of the run.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let damaged = list_files("index-");
    for path in &damaged {
        fs::File::options().write(true).open(path).unwrap().write_all_at(b"damage", 0).unwrap();
    }

    assert_eq!(cluster.run_sql("room", "SELECT x FROM t").await, "7\n");
    wait_until("the index is replaced", async || damaged.iter().all(|path| !path.exists())).await;
    assert_eq!(list_files("orphan-"), [""; 0].map(PathBuf::from));
    cluster.wait_until_ready().await.unwrap();
    assert_eq!(fetch_metrics(address).await["damage_total"], 1.0);
    cluster.kill_node(1).unwrap();
    assert_eq!(cluster.run_sql("room", "SELECT x FROM t").await, "7\n");
}
