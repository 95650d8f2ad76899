//! Applies the steps of `--fault` to the storage nodes, and times their restarts.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt};
use pagegate_protocol::admin::{AdminRequest, Fault};
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::Store;
use super::node::Node;
use crate::run::fault::{FaultKind, FaultStep};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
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

impl Store {
    pub(super) async fn inject_stall(&self, length: Duration) -> Result<()> {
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
