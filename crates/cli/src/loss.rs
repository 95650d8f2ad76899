//! `cluster accept-loss`: a new [history](pagegate_protocol::ShardHistory) for each shard that waits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use pagegate_controller::message::{OperatorRequest, Phase, WaitReason};
use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{ClusterMap, NodeId, Reply, Request, ShardHistory, ShardId, StoredShard};

use crate::admin::AdminClient;
use crate::cluster_status::ClusterStatus;
use crate::membership::{call_leader, reset_controller};

/// Covers the probes of a node that has just started.
const START_TIMEOUT: Duration = Duration::from_secs(3);
/// Covers the abort of the moves to a lost node, and the spread of that map.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(45);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// For each shard that waits, the nodes whose loss the operator has seen.
type Losses = BTreeMap<ShardId, BTreeSet<NodeId>>;

impl AdminClient {
    /// Lets the shards that wait for an operator continue: those of `node`, or all if it is `None`.
    /// Durable commits may be lost. Returns the number of replicas that were given up; without
    /// `node`, once every shard is available.
    pub async fn accept_loss(&self, node: Option<NodeId>) -> Result<u32> {
        self.accept_loss_with(node, START_TIMEOUT).await
    }

    /// As [`Self::accept_loss`], after up to `start_timeout` for members that are starting.
    pub async fn accept_loss_with(
        &self,
        node: Option<NodeId>,
        start_timeout: Duration,
    ) -> Result<u32> {
        let deadline = Instant::now() + start_timeout;
        let status = loop {
            let status = self.get_cluster_status().await;
            if !has_starting_member(&status) || Instant::now() >= deadline {
                break status;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        if status.map_version == 0 {
            bail!("no node has a cluster map: {}", status.not_ready_reason.unwrap_or_default());
        }
        let mut losses = list_losses(&status);
        if let Some(id) = node {
            status.get_node(id).with_context(|| format!("the cluster has no node {id}"))?;
            losses.retain(|shard, _| self.get_map().get_config(*shard).contains(id));
        }
        let replica_count = self.begin_histories(losses).await?;
        if node.is_none() {
            self.wait_until_available().await.with_context(|| {
                format!(
                    "accepted the loss on {replica_count} shard replicas, but that is not enough"
                )
            })?;
        }
        Ok(replica_count)
    }

    /// Repeats the two steps, each time with a new token, until no shard of `losses` waits in the
    /// history that it has now.
    async fn begin_histories(&self, mut losses: Losses) -> Result<u32> {
        let (first_map, deadline) = (self.get_map(), Instant::now() + PREPARE_TIMEOUT);
        let mut replica_count = 0;
        while !losses.is_empty() {
            let (map, token) = (self.get_map(), ShardHistory::build_token(rand::random()));
            losses.retain(|id, _| map.get_config(*id).history == first_map.get_config(*id).history);
            let (replicas, errors) = self.prepare_histories(&map, &losses, token).await;
            let mut histories = Vec::new();
            for (shard, replicas) in replicas {
                let config = map.get_config(shard);
                if replicas.len() < config.iter_nodes().count() {
                    continue;
                }
                let is_voter = |id| config.iter_member_sets().any(|set| set.contains(id));
                let lost =
                    replicas.iter().filter(|(id, it)| it.state.has_lost_state() && is_voter(id));
                if let Some((id, _)) = lost.clone().find(|(id, _)| !losses[&shard].contains(id)) {
                    bail!("node {id} has lost state of shard {shard} too; see `pagegate status`");
                }
                match ShardHistory::build_next(config, token, &replicas) {
                    Some(history) => histories.push((shard, config.epoch, history)),
                    // A disk has returned.
                    None => drop(losses.remove(&shard)),
                }
            }
            if !histories.is_empty() {
                self.reset_lost_controller().await?;
                let request = OperatorRequest::BeginHistories(histories);
                for shard in call_leader::<Vec<ShardId>>(self, request).await? {
                    replica_count += losses.remove(&shard).map_or(0, |ids| ids.len() as u32);
                }
            }
            if !losses.is_empty() {
                let reason =
                    errors.first().map_or("its configuration keeps changing", String::as_str);
                ensure!(
                    Instant::now() < deadline,
                    "accepted the loss on {replica_count} shard replicas, but {} shards need every \
                     one of their nodes: {reason}",
                    losses.len()
                );
                tokio::time::sleep(POLL_INTERVAL).await;
                self.get_cluster_status().await;
            }
        }
        Ok(replica_count)
    }

    /// Stores `token` on the nodes of each shard of `losses`. Returns the answers of those that have
    /// done so, and the errors of the nodes that did not answer.
    async fn prepare_histories(
        &self,
        map: &ClusterMap,
        losses: &Losses,
        token: u64,
    ) -> (BTreeMap<ShardId, Vec<(NodeId, StoredShard)>>, Vec<String>) {
        let ids: BTreeSet<_> =
            losses.keys().flat_map(|it| map.get_config(*it).iter_nodes()).collect();
        let prepare_node = async |id: NodeId| {
            let (mut client, mut answers) = (self.connect_as_admin(id).await?, Vec::new());
            let shards = losses.keys().filter(|shard| map.get_config(**shard).contains(id));
            for &shard in shards.clone() {
                let config_epoch = map.get_config(shard).epoch;
                client.send(&Request::PrepareHistory { shard, config_epoch, token }).await?;
            }
            for _ in shards {
                match client.receive().await? {
                    Reply::HistoryPrepared { shard, stored, .. } => {
                        answers.extend(stored.map(|it| (shard, it)))
                    }
                    reply => bail!("node {id} sent the unexpected reply {reply:?}"),
                }
            }
            anyhow::Ok(answers)
        };
        let calls = ids.iter().map(|id| tokio::time::timeout(CALL_TIMEOUT, prepare_node(*id)));
        let (mut replicas, mut errors) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (id, result) in ids.iter().zip(join_all(calls).await) {
            match result
                .unwrap_or_else(|_| Err(anyhow!("node {id}: no reply within {CALL_TIMEOUT:?}")))
            {
                Ok(answers) => {
                    for (shard, stored) in answers {
                        replicas.entry(shard).or_default().push((*id, stored));
                    }
                }
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        (replicas, errors)
    }

    /// Waits for the controller's leader. It restarts the controller if the lost disks held its whole
    /// log, or if its voters wait only for silent nodes without shards.
    async fn reset_lost_controller(&self) -> Result<()> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        loop {
            let status = self.get_cluster_status().await;
            if status.controller.is_some() || Instant::now() >= deadline {
                return Ok(());
            }
            let unused =
                status.nodes.iter().filter(|it| it.status.is_none() && it.replica_count == 0);
            let unused_ids: Vec<_> = unused.map(|node| node.id).collect();
            let needs_reset = status.nodes.iter().any(|node| match &node.controller_phase {
                Some(Phase::Recovering(WaitReason::LostLog { .. })) => true,
                Some(Phase::Recovering(WaitReason::Peers(ids))) => {
                    !ids.is_empty() && ids.iter().all(|id| unused_ids.contains(id))
                }
                _ => false,
            });
            // A voter may have yet to hear from an intact one, and the reset is then refused.
            if needs_reset && reset_controller(self, unused_ids).await.is_ok() {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn list_losses(status: &ClusterStatus) -> Losses {
    let mut losses = Losses::new();
    let statuses = status.nodes.iter().flat_map(|node| &node.status);
    for (shard, condition) in statuses.flat_map(|status| &status.incomplete_shards) {
        if let ShardCondition::WaitingForOperator(ids) = condition {
            losses.entry(*shard).or_default().extend(ids);
        }
    }
    losses
}

/// A member that has only just started does not know of a loss yet. It does not answer at all between
/// its standby and the end of its recovery.
fn has_starting_member(status: &ClusterStatus) -> bool {
    status.nodes.iter().any(|node| {
        let Some(own) = &node.status else { return node.replica_count > 0 };
        let mut conditions = own.incomplete_shards.iter().map(|(_, condition)| condition);
        own.map_version < status.map_version
            || conditions.any(|it| {
                matches!(it, ShardCondition::WaitingForPeers(_) | ShardCondition::WaitingForMemory)
            })
    })
}
