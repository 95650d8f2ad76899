//! The storage nodes of a run: their counters, and the faults applied to them.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt};
use pagegate_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use pagegate_protocol::admin::{AdminReply, AdminRequest, Fault, NodeStatus};
use pagegate_protocol::{NodeInfo, Role};
use pagegate_transport::{ClusterConfig, Connector, RpcClient};
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::fault::{FaultKind, FaultStep};
use super::options::RunOptions;

/// Below the sampling interval, so that a paused node does not delay the next sample.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(900);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(300);
/// The traffic per poll interval and node, on the wire and to disk, below which the store is idle.
const IDLE_BYTES: u64 = 256 << 10;
const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(25);
const RESTART_TIMEOUT: Duration = Duration::from_secs(120);

/// The restart that ends a `kill-node` fault. Each duration counts from the start of the process,
/// and is `None` if the node's next fault or [`RESTART_TIMEOUT`] came first.
#[derive(Default, Serialize)]
pub struct NodeRestart {
    pub node: usize,
    /// Seconds from the end of the warm-up.
    pub start_s: f64,
    /// The WAL that the node had to replay.
    pub wal_mib: u64,
    /// Until its first answer.
    pub answering_s: Option<f64>,
    /// Until it votes in every shard.
    pub voting_s: Option<f64>,
    /// Until it reports that no database lags.
    pub complete_s: Option<f64>,
}

/// Sums over all nodes. The counters include what a node counted before it restarted.
#[derive(Clone, Copy, Default)]
pub struct StoreSample {
    pub cpu_time_us: u64,
    pub wire_bytes: u64,
    pub disk_bytes: u64,
    pub checkpoint_count: u64,
    /// The WAL bytes that a restart would replay; not a counter.
    pub wal_bytes: u64,
    pub unreachable_node_count: usize,
    /// The replicas that reachable nodes are joining, restoring or catching up on.
    pub incomplete_replica_count: usize,
    /// The newest version on any node.
    pub map_version: u64,
}

impl StoreSample {
    fn add_status(&mut self, status: &NodeStatus) {
        self.cpu_time_us += status.cpu_time_us;
        self.wire_bytes += status.wire_bytes;
        self.disk_bytes += status.disk_written_bytes;
        self.checkpoint_count += status.checkpoint_count;
    }
}

struct Node {
    info: NodeInfo,
    connector: Connector,
    client: Option<RpcClient>,
    /// The latest status of each of the node's processes, oldest first.
    statuses: Vec<NodeStatus>,
    /// Whether this run has killed or paused the node.
    is_down: bool,
}

impl Node {
    async fn call_admin(&mut self, request: AdminRequest, limit: Duration) -> Result<AdminReply> {
        let call = async {
            let mut client = match self.client.take() {
                Some(client) => client,
                None => RpcClient::connect(&self.connector, &self.info).await?,
            };
            let reply = client.call_admin(request).await?;
            self.client = Some(client);
            match reply {
                AdminReply::Refused(reason) => bail!(reason),
                reply => Ok(reply),
            }
        };
        let result = timeout(limit, call).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        result.with_context(|| format!("node {}", self.info.id))
    }

    /// Returns whether the node answered.
    async fn refresh_status(&mut self) -> bool {
        if self.is_down {
            return false;
        }
        let reply = self.call_admin(AdminRequest::GetStatus, SAMPLE_TIMEOUT).await;
        let Ok(AdminReply::Status(status)) = reply else { return false };
        // A lower counter shows a restart that this run did not cause.
        if self.statuses.last().is_some_and(|last| {
            status.cpu_time_us < last.cpu_time_us || status.wire_bytes < last.wire_bytes
        }) {
            self.record_restart();
        }
        self.statuses.pop();
        self.statuses.push(*status);
        true
    }

    fn record_restart(&mut self) {
        self.client = None;
        self.statuses.push(NodeStatus::default());
    }
}

pub struct Store {
    pub cluster_file: PathBuf,
    /// `None` with `--cluster`.
    local_cluster: Option<Mutex<LocalCluster>>,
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
                    ..LocalClusterOptions::new(std::env::current_exe()?, directory.join("cluster"))
                })
                .await?;
                (cluster.get_config_path(), Some(Mutex::new(cluster)))
            }
        };
        let config = ClusterConfig::from_file(&cluster_file)?;
        let connector = config.load_connector(Role::Admin)?;
        let create_node = |info| {
            let connector = connector.clone();
            Mutex::new(Node { info, connector, client: None, statuses: Vec::new(), is_down: false })
        };
        let nodes = config.nodes.into_iter().map(create_node).collect();
        let store = Self { cluster_file, local_cluster, nodes };
        if !options.fault.is_empty() {
            store.inject_stall(Duration::ZERO).await.context("--fault")?;
        }
        Ok(store)
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Also returns whether every node answered and holds all its shards.
    pub async fn take_sample(&self) -> (StoreSample, bool) {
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
        (sample, sample.unreachable_node_count + sample.incomplete_replica_count == 0)
    }

    /// Waits until every replica is complete and catch-up, checkpoints and page downloads have
    /// ended. Returns false if that takes longer than `limit`.
    pub async fn wait_until_idle(&self, limit: Duration) -> Result<bool> {
        let deadline = Instant::now() + limit;
        let mut previous_bytes = None;
        while Instant::now() < deadline {
            self.check_processes().await?;
            let (sample, is_complete) = self.take_sample().await;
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

    async fn inject_stall(&self, length: Duration) -> Result<()> {
        let stall_node = async |node: &Mutex<Node>| {
            let mut node = node.lock().await;
            if !node.is_down {
                node.call_admin(AdminRequest::InjectFault(Fault::Stall(length)), REQUEST_TIMEOUT)
                    .await?;
            }
            Ok(())
        };
        try_join_all(self.nodes.iter().map(stall_node)).await.map(drop)
    }

    /// Applies `steps`, whose times count from `origin`. Returns after the last fault and the
    /// last restart have ended.
    pub async fn apply_faults(
        &self,
        steps: &[FaultStep],
        origin: Instant,
    ) -> Result<Vec<NodeRestart>> {
        let (sender, restarts) = futures::channel::mpsc::unbounded();
        let apply_steps = async move {
            for step in steps {
                sleep_until(origin + step.time).await;
                match step.kind {
                    FaultKind::Stall if step.is_start => self.inject_stall(step.length).await?,
                    FaultKind::Stall => {}
                    FaultKind::KillNode | FaultKind::PauseNode => {
                        self.apply_node_fault(step).await?
                    }
                }
                if step.kind == FaultKind::KillNode && !step.is_start {
                    let _ = sender.unbounded_send(self.measure_restart(step));
                }
            }
            anyhow::Ok(())
        };
        let restarts = restarts.buffered(steps.len().max(1)).collect().map(Ok);
        Ok(tokio::try_join!(apply_steps, restarts)?.1)
    }

    /// Polls the node whose process `step` has just started.
    async fn measure_restart(&self, step: &FaultStep) -> NodeRestart {
        let (start, node) = (Instant::now(), &self.nodes[step.node_index]);
        let killed_status = node.lock().await.statuses.iter().nth_back(1).cloned();
        let mut restart = NodeRestart {
            node: step.node_index,
            start_s: step.time.as_secs_f64(),
            wal_mib: killed_status.map_or(0, |status| status.wal_bytes >> 20),
            ..NodeRestart::default()
        };
        while restart.complete_s.is_none() && start.elapsed() < RESTART_TIMEOUT {
            sleep(RESTART_POLL_INTERVAL).await;
            let mut node = node.lock().await;
            if node.is_down {
                break;
            }
            let is_answering = node.refresh_status().await;
            let Some(status) = node.statuses.last().filter(|_| is_answering) else { continue };
            let shards = &status.incomplete_shards;
            let is_voting =
                status.map_version > 0 && shards.iter().all(|(_, shard)| shard.is_voting());
            let elapsed_s = start.elapsed().as_millis() as f64 / 1000.0;
            restart.answering_s.get_or_insert(elapsed_s);
            restart.voting_s = restart.voting_s.or(is_voting.then_some(elapsed_s));
            restart.complete_s = (is_voting && shards.is_empty()).then_some(elapsed_s);
        }
        restart
    }

    async fn apply_node_fault(&self, step: &FaultStep) -> Result<()> {
        let cluster = self.local_cluster.as_ref().context("the nodes are not local")?;
        let (mut cluster, index) = (cluster.lock().await, step.node_index);
        let mut node = self.nodes[index].lock().await;
        node.refresh_status().await;
        node.is_down = step.is_start;
        match (step.kind, step.is_start) {
            (FaultKind::KillNode, true) => {
                node.record_restart();
                cluster.kill_node(index)
            }
            (FaultKind::KillNode, false) => cluster.start_node(index),
            (_, true) => cluster.pause_node(index),
            (_, false) => cluster.resume_node(index),
        }
    }
}
