//! Follows the status of a cluster, and the monitors beside its nodes.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use pagegate_cli::admin::AdminClient;
use pagegate_protocol::{NodeId, NodeInfo};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use super::Store;
use crate::monitor::{Monitor, receive_usage};
use crate::run::phase_log::{Machine, PhaseLog};

/// A status needs a new connection to each node, so it is less frequent than the other samples.
const STATUS_INTERVAL: Duration = Duration::from_secs(5);

/// What `pagegate status` showed.
#[derive(Serialize)]
pub struct ClusterSample {
    /// From the end of the warm-up.
    pub second: u64,
    pub unavailable_shards: usize,
    pub under_replicated_shards: usize,
    pub moving_shards: usize,
    pub unreachable_nodes: Vec<NodeId>,
}

/// Returns the nodes of the newest map, except those that are gone and have been replaced.
pub(super) async fn list_current_nodes(admin: &AdminClient) -> Vec<NodeInfo> {
    let nodes = admin.get_cluster_status().await.nodes.into_iter();
    let nodes = nodes.filter(|node| node.status.is_some() || node.replica_count > 0);
    nodes.map(|node| NodeInfo { id: node.id, address: node.address, zone: node.zone }).collect()
}

impl Store {
    /// Appends the cluster's status from `start` until `end` to `samples`, and prints each problem.
    pub async fn sample_cluster(
        &self,
        start: Instant,
        end: Instant,
        samples: &mut Vec<ClusterSample>,
    ) {
        let mut time = start;
        while time < end {
            sleep_until(time).await;
            let status = self.admin.get_cluster_status().await;
            let unreachable_nodes = status.nodes.iter().filter(|node| node.status.is_none());
            let sample = ClusterSample {
                second: (time - start).as_secs(),
                unavailable_shards: status.unavailable_shards,
                under_replicated_shards: status.under_replicated_shards,
                moving_shards: status.changes.len(),
                unreachable_nodes: unreachable_nodes.map(|node| node.id).collect(),
            };
            if sample.unavailable_shards + sample.under_replicated_shards > 0 {
                eprintln!("status: {}", serde_json::json!(sample));
            }
            samples.push(sample);
            time = Instant::now().max(time + STATUS_INTERVAL);
        }
    }

    /// Starts a monitor for each node that this run started, and passes the reports of all monitors
    /// to `phase_log` until the runtime ends.
    pub async fn start_monitors(&self, phase_log: &PhaseLog) -> Result<()> {
        if let Some(cluster) = &self.local_cluster {
            let cluster = cluster.lock().await;
            for index in cluster.list_node_indexes() {
                let monitor = Monitor::bind(&cluster.get_node_config_path(index)).await?;
                thread::Builder::new().spawn(move || monitor.serve_connections())?;
            }
        }
        for NodeInfo { id, address, .. } in self.node_infos.iter().cloned() {
            let phase_log = phase_log.clone();
            tokio::spawn(receive_usage(address, move |usage| {
                phase_log.add_usage(Machine::Node(id), &usage)
            }));
        }
        Ok(())
    }
}
