//! The controller and membership changes, against real storage processes under write load.

mod addresses;
mod commands;
mod disk_space;
mod founding;
mod histories;
mod moves;
mod repair;
#[path = "../support/mod.rs"]
mod support;
#[path = "../disk_faults/tmpfs.rs"]
#[expect(dead_code, reason = "the tests of disk faults use the other methods")]
mod tmpfs;
mod voters;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use pagegate::Host;
use pagegate_cli::cluster_status::ClusterStatus;
use pagegate_controller::message::{LeaderStatus, Phase};
use pagegate_protocol::NodeId;
use support::ledger::Ledger;
use support::{TIMEOUT, TestCluster, wait_until};
use tokio::task::JoinHandle;

const WRITER_COUNT: usize = 8;
/// With 16 shards, these cover nearly all of them.
const CLOSED_DATABASE_COUNT: usize = 32;
const CLOSED_COMMIT_COUNT: u64 = 3;

async fn start_cluster(node_count: usize) -> TestCluster {
    start_cluster_with_timeout(node_count, "3s").await
}

async fn start_cluster_with_timeout(node_count: usize, failure_timeout: &str) -> TestCluster {
    let cluster = TestCluster::start_with(|options| {
        options.node_count = node_count;
        options.controller = Some(toml::toml! { failure_timeout = failure_timeout });
    })
    .await;
    wait_until_healthy(&cluster).await;
    cluster
}

/// Returns the first status that satisfies `condition`, and panics with the last after a timeout.
async fn wait_for_status(
    cluster: &TestCluster,
    description: &str,
    condition: impl Fn(&ClusterStatus) -> bool,
) -> ClusterStatus {
    let deadline = std::time::Instant::now() + TIMEOUT;
    loop {
        let status = cluster.get_admin().get_cluster_status().await;
        if condition(&status) {
            return status;
        }
        assert!(std::time::Instant::now() < deadline, "timeout until {description}:\n{status}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Waits until every shard is complete, every voter is active, and no change is left.
async fn wait_until_healthy(cluster: &TestCluster) -> ClusterStatus {
    wait_for_status(cluster, "the cluster is healthy", |status| {
        let is_active = |id: &NodeId| {
            status.get_node(*id).is_some_and(|node| node.controller_phase == Some(Phase::Active))
        };
        status.under_replicated_shards == 0
            && status.is_controller_idle()
            && get_leader(status).voters.iter().all(is_active)
    })
    .await
}

fn get_leader(status: &ClusterStatus) -> &LeaderStatus {
    status.controller.as_ref().expect("the controller has a leader")
}

fn list_replica_counts(status: &ClusterStatus) -> Vec<usize> {
    status.nodes.iter().map(|node| node.replica_count).collect()
}

fn destroy_node(cluster: &mut TestCluster, id: NodeId) {
    cluster.kill_node(id.0 as usize).unwrap();
    std::fs::remove_dir_all(cluster.get_node_directory(id.0 as usize)).unwrap();
}

/// Runs `cluster add-node`, and starts the node.
async fn add_node_without_waiting(cluster: &mut TestCluster) {
    cluster.build_command(&["cluster", "add-node"]).expect_success().await;
    cluster.synchronize_nodes().unwrap();
}

/// Adds a node, and waits until the cluster is ready.
async fn add_node(cluster: &mut TestCluster) {
    add_node_without_waiting(cluster).await;
    cluster.wait_until_ready().await.unwrap();
}

/// Runs `cluster remove-node`, and kills the node as soon as the command has finished.
async fn remove_node(cluster: &mut TestCluster, id: NodeId) {
    let arguments = ["cluster", "remove-node", "--node", &id.to_string()];
    cluster.build_command(&arguments).expect_success().await;
    cluster.synchronize_nodes().unwrap();
}

/// Databases that commit until [`Load::verify`], and some that stay closed. No ticket may fail.
struct Load {
    _host: Host,
    writers: Vec<(JoinHandle<Ledger>, Arc<AtomicU64>)>,
    is_stopped: Arc<AtomicBool>,
}

impl Load {
    async fn start(cluster: &TestCluster) -> Self {
        let host = cluster.connect_host_with(|config| config.durability_timeout = TIMEOUT).await;
        for index in 0..CLOSED_DATABASE_COUNT {
            let mut ledger = Ledger::create(&host, &format!("closed/{index}")).await;
            ledger.commit_durably(CLOSED_COMMIT_COUNT as usize).await;
            ledger.database.close().await.unwrap();
        }
        let is_stopped = Arc::new(AtomicBool::new(false));
        let mut writers = Vec::new();
        for index in 0..WRITER_COUNT {
            let mut ledger = Ledger::create(&host, &format!("open/{index}")).await;
            let durable_count = Arc::new(AtomicU64::new(0));
            let (is_stopped, counter) = (is_stopped.clone(), durable_count.clone());
            let write = async move {
                while !is_stopped.load(Ordering::Relaxed) {
                    ledger.commit_durably(2).await;
                    counter.store(ledger.commit_count, Ordering::Relaxed);
                    tokio::time::sleep(Duration::from_millis(30)).await;
                }
                ledger
            };
            writers.push((tokio::spawn(write), durable_count));
        }
        Self { _host: host, writers, is_stopped }
    }

    /// Waits until each writer has made a durable commit that began after this call.
    async fn expect_progress(&self) {
        for (task, durable_count) in &self.writers {
            let expected_count = durable_count.load(Ordering::Relaxed) + 4;
            wait_until("a writer makes progress", async || {
                assert!(!task.is_finished(), "a writer failed");
                durable_count.load(Ordering::Relaxed) >= expected_count
            })
            .await;
        }
    }

    /// Stops the writers, and compares every database on a new host with exactly its commits.
    async fn verify(self, cluster: &TestCluster) {
        self.expect_progress().await;
        self.is_stopped.store(true, Ordering::Relaxed);
        let host = cluster.connect_host().await;
        for (task, _) in self.writers {
            let ledger = task.await.unwrap();
            Ledger::recover(&host, &ledger.name, ledger.get_exact_count()).await;
        }
        for index in 0..CLOSED_DATABASE_COUNT {
            let expected_counts = CLOSED_COMMIT_COUNT..=CLOSED_COMMIT_COUNT;
            Ledger::recover(&host, &format!("closed/{index}"), expected_counts).await;
        }
    }
}
