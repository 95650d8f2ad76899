//! The storage nodes of a run, and the sums of their counters.

mod archive;
mod faults;
mod monitoring;
mod node;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use pagegate_cli::admin::AdminClient;
use pagegate_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, NodeInfo, Role};
use pagegate_transport::ClusterConfig;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::options::RunOptions;
use super::phase_log::{Machine, PhaseLog};
use crate::system;
pub use archive::ArchiveReport;
pub use faults::NodeRestart;
pub use monitoring::ClusterSample;
use node::Node;

const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(300);
/// The traffic per poll interval and node, on the wire and to disk, below which the store is idle.
const IDLE_BYTES: u64 = 256 << 10;

/// Sums over all nodes. The counters include what a node counted before it restarted.
#[derive(Clone, Copy, Default)]
pub struct StoreSample {
    pub cpu_time_us: u64,
    pub wire_bytes: u64,
    pub disk_bytes: u64,
    pub checkpoint_count: u64,
    /// The reads, writes and syncs that the nodes issued on their files.
    pub disk_call_counts: [u64; 3],
    /// The time in which a node did not read from its hosts.
    pub read_pause_us: u64,
    /// The WAL bytes that a restart would replay; not a counter.
    pub wal_bytes: u64,
    pub unreachable_node_count: usize,
    /// The replicas that reachable nodes are joining, restoring or catching up on.
    pub incomplete_replica_count: usize,
    /// The newest version on any node.
    pub map_version: u64,
    /// The largest of any node that this run started, as is `disk_use_bytes`; not counters.
    pub rss_bytes: u64,
    pub disk_use_bytes: u64,
    /// The reads, writes and flushes of the block device under the nodes that this run started.
    pub device_operation_counts: Option<[u64; 3]>,
}

impl StoreSample {
    fn add_status(&mut self, status: &NodeStatus) {
        self.cpu_time_us += status.cpu_time_us;
        self.wire_bytes += status.wire_bytes;
        self.disk_bytes += status.disk_written_bytes;
        self.checkpoint_count += status.checkpoint_count;
        self.disk_call_counts[0] += status.disk_read_count;
        self.disk_call_counts[1] += status.disk_write_count;
        self.disk_call_counts[2] += status.disk_sync_count;
        self.read_pause_us += status.read_pause_us;
    }
}

pub struct Store {
    pub cluster_file: PathBuf,
    /// `None` with `--cluster`.
    local_cluster: Option<Mutex<LocalCluster>>,
    admin: AdminClient,
    pub node_infos: Vec<NodeInfo>,
    nodes: Vec<Mutex<Node>>,
}

impl Store {
    /// Starts the storage processes under `directory`, or attaches to `--cluster`.
    pub async fn start(options: &RunOptions, directory: &Path) -> Result<Self> {
        let (cluster_file, local_cluster) = match &options.cluster {
            Some(path) => (std::path::absolute(path)?, None),
            None => {
                let cluster = LocalCluster::start(LocalClusterOptions {
                    node_count: options.get_local_node_count() as usize,
                    latency: options.latency.unwrap_or_default(),
                    fault_injection: !options.fault.is_empty(),
                    storage: Some(options.get_storage_table()),
                    archive: options.get_archive_setting(),
                    ..LocalClusterOptions::new(std::env::current_exe()?, directory.join("cluster"))
                })
                .await?;
                (cluster.get_config_path(), Some(Mutex::new(cluster)))
            }
        };
        let config = ClusterConfig::from_file(&cluster_file)?;
        let connector = config.load_connector(Role::Admin)?;
        let admin = AdminClient::from_file(&cluster_file)?;
        let node_infos = match local_cluster {
            Some(_) => config.nodes,
            None => monitoring::list_current_nodes(&admin).await,
        };
        let create_node = |info: &NodeInfo| Mutex::new(Node::new(info.clone(), connector.clone()));
        let nodes = node_infos.iter().map(create_node).collect();
        let store = Self { cluster_file, local_cluster, admin, node_infos, nodes };
        if !options.fault.is_empty() {
            store.inject_stall(Duration::ZERO).await.context("--fault")?;
        }
        Ok(store)
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    pub async fn fetch_map(&self) -> Result<Arc<ClusterMap>> {
        self.nodes[0].lock().await.fetch_map().await
    }

    pub async fn take_sample(&self) -> StoreSample {
        let refresh_node = async |node: &Mutex<Node>| {
            let mut node = node.lock().await;
            (node.refresh_status().await, node.statuses.clone())
        };
        let nodes = join_all(self.nodes.iter().map(refresh_node)).await;
        let mut sample = StoreSample::default();
        nodes.iter().flat_map(|node| &node.1).for_each(|status| sample.add_status(status));
        for (is_reachable, statuses) in &nodes {
            let Some(status) = statuses.last().filter(|_| *is_reachable) else {
                sample.unreachable_node_count += 1;
                continue;
            };
            sample.wal_bytes += status.wal_bytes;
            sample.incomplete_replica_count += status.incomplete_shards.len();
            sample.map_version = sample.map_version.max(status.map_version);
        }
        sample
    }

    /// As [`Self::take_sample`], with what the kernel reports about the nodes that this run started.
    pub async fn take_load_sample(&self) -> Result<StoreSample> {
        let mut sample = self.take_sample().await;
        let Some(cluster) = &self.local_cluster else { return Ok(sample) };
        let nodes: Vec<_> = {
            let cluster = cluster.lock().await;
            let describe = |index| (cluster.get_node_pid(index), cluster.get_node_directory(index));
            cluster.list_node_indexes().map(describe).collect()
        };
        let measure_nodes = move || {
            sample.device_operation_counts = system::read_device_operation_counts(&nodes[0].1);
            for (pid, directory) in nodes {
                let rss_bytes = pid.and_then(|pid| system::read_rss_bytes(pid).ok());
                sample.rss_bytes = sample.rss_bytes.max(rss_bytes.unwrap_or(0));
                let disk_use_bytes = system::measure_disk_use_bytes(&directory);
                sample.disk_use_bytes = sample.disk_use_bytes.max(disk_use_bytes);
            }
            sample
        };
        Ok(tokio::task::spawn_blocking(measure_nodes).await?)
    }

    /// Kills every node that this run started and starts them again, so that the verification reads
    /// only what they had written to their files. Returns how long that took, if there are any.
    pub async fn restart_nodes(&self) -> Result<Option<Duration>> {
        let Some(cluster) = &self.local_cluster else { return Ok(None) };
        self.check_processes().await?;
        let (mut cluster, start) = (cluster.lock().await, Instant::now());
        let indexes: Vec<_> = cluster.list_node_indexes().collect();
        // A large process takes a while to exit, in which the others could finish a checkpoint.
        indexes.iter().try_for_each(|index| cluster.pause_node(*index))?;
        indexes.iter().try_for_each(|index| cluster.kill_node(*index))?;
        indexes.iter().try_for_each(|index| cluster.start_node(*index))?;
        cluster.wait_until_ready().await.context("restart of the nodes before the verification")?;
        Ok(Some(start.elapsed()))
    }

    /// Waits until every replica is complete and catch-up, checkpoints and page downloads have
    /// ended. Returns false if that takes longer than `limit`.
    pub async fn wait_until_idle(&self, limit: Duration, phase_log: &PhaseLog) -> Result<bool> {
        let deadline = Instant::now() + limit;
        let mut previous_bytes = None;
        while Instant::now() < deadline {
            self.check_processes().await?;
            let sample = self.take_sample().await;
            for node in &self.nodes {
                let node = node.lock().await;
                let is_busy =
                    node.statuses.last().is_none_or(|it| !it.incomplete_shards.is_empty());
                phase_log.record_activity(Machine::Node(node.info.id), is_busy);
            }
            let is_complete = sample.unreachable_node_count + sample.incomplete_replica_count == 0;
            let bytes = sample.wire_bytes + sample.disk_bytes;
            let limit_bytes = IDLE_BYTES * self.nodes.len() as u64;
            if is_complete && previous_bytes.is_some_and(|previous| bytes < previous + limit_bytes)
            {
                return Ok(true);
            }
            previous_bytes = is_complete.then_some(bytes);
            sleep(IDLE_POLL_INTERVAL).await;
        }
        Ok(false)
    }

    /// Fails if a node exited that this run did not kill.
    pub async fn check_processes(&self) -> Result<()> {
        if let Some(cluster) = &self.local_cluster
            && let Some((index, status)) = cluster.lock().await.reap_exited_nodes().first()
        {
            bail!("storage node {index} exited unexpectedly ({status})");
        }
        Ok(())
    }
}
