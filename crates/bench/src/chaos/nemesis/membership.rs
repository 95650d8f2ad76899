//! Adds, removes and destroys nodes through the operator's interface.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use pagegate_cli::cluster_status::{ClusterStatus, NodeReport};
use pagegate_cli::local_cluster::{LocalCluster, to_node_id};
use pagegate_cli::membership::{add_node, remove_node};
use pagegate_controller::message::{Phase, WaitReason};
use pagegate_protocol::NodeId;
use pagegate_protocol::admin::ShardCondition;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::FaultKind::{self, *};
use super::{Nemesis, POLL_INTERVAL, PROGRESS_TIMEOUT, Target};
use crate::chaos::host_processes::read_monotonic_clock;

/// How long a fault waits for its target to enter a joint configuration.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(2);
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);

pub(in crate::chaos) struct Membership {
    /// The hosts' copy of `cluster.toml`. It is updated only when its last node goes.
    pub host_config_path: PathBuf,
    /// The nodes in that copy.
    seed_nodes: Vec<usize>,
    /// When that copy was replaced, if that was in the current round.
    replacement_time: Option<Duration>,
    min_node_count: usize,
    /// A node that never starts again, until it has left `cluster.toml`.
    pub(super) destroyed_node: Option<usize>,
    /// The `remove-node` call in progress, if any.
    removals: JoinSet<()>,
}

impl Membership {
    pub fn new(cluster: &LocalCluster) -> Result<Self> {
        let mut membership = Self {
            host_config_path: cluster.get_config_path().with_file_name("stale-cluster.toml"),
            seed_nodes: Vec::new(),
            replacement_time: None,
            min_node_count: cluster.get_node_count(),
            destroyed_node: None,
            removals: JoinSet::new(),
        };
        membership.update_seeds(cluster)?;
        Ok(membership)
    }

    /// Replaces the hosts' file with the operator's.
    fn update_seeds(&mut self, cluster: &LocalCluster) -> Result<()> {
        let temporary_path = self.host_config_path.with_extension("new");
        fs::copy(cluster.get_config_path(), &temporary_path)?;
        fs::rename(&temporary_path, &self.host_config_path)?;
        self.seed_nodes = cluster.list_node_indexes().collect();
        Ok(())
    }

    fn drop_seed(&mut self, cluster: &LocalCluster, node: usize) -> Result<()> {
        self.seed_nodes.retain(|index| *index != node);
        if self.seed_nodes.is_empty() {
            self.update_seeds(cluster)?;
            self.replacement_time = Some(read_monotonic_clock());
        }
        self.seed_nodes.retain(|index| *index != node);
        Ok(())
    }
}

impl Nemesis {
    /// Adds a node if `change` is `AddNode` or needs a spare one, and starts a removal. A node is
    /// destroyed later, as the disk fault of the round.
    pub(super) async fn start_change(&mut self, change: FaultKind) -> Result<()> {
        if change == AddNode
            || self.cluster.get_node_count() == self.get_membership().min_node_count
        {
            let (node, _) = add_node(&self.cluster.get_config_path(), None, None).await?;
            self.cluster.synchronize_nodes()?;
            self.count_fault(AddNode, true);
            self.write_log(&format!("node {} is added", node.id))?;
        }
        if change == RemoveNode {
            let node = self.draw_node();
            self.start_removal(node)?;
            self.count_fault(RemoveNode, true);
        }
        Ok(())
    }

    /// Calls `remove-node` until it succeeds. It fails while most nodes are down.
    fn start_removal(&mut self, node: usize) -> Result<()> {
        let config_path = self.cluster.get_config_path();
        let membership = self.membership.as_mut().expect("the nodes are not fixed");
        membership.drop_seed(&self.cluster, node)?;
        membership.removals.spawn(async move {
            while let Err(error) = remove_node(&config_path, to_node_id(node), |_| ()).await {
                eprintln!("retrying the removal of node {node}: {error:#}");
                sleep(QUERY_TIMEOUT).await;
            }
        });
        self.write_log(&format!("node {node} is being removed"))
    }

    /// Makes the outage of `node`, which is killed, permanent.
    pub(super) fn destroy_node(&mut self, node: usize) -> Result<()> {
        self.outages.retain(|outage| outage.target != Target::Node(node));
        let membership = self.membership.as_mut().expect("the nodes are not fixed");
        membership.destroyed_node = Some(node);
        membership.drop_seed(&self.cluster, node)
    }

    /// Kills and restarts a node that is in a joint configuration, if there is one.
    pub(super) async fn kill_changing_node(&mut self) -> Result<()> {
        let Some(node) = self.wait_for_changing_node(&self.list_nodes()).await? else {
            return Ok(());
        };
        let duration = self.draw_duration(0, 1500);
        self.count_fault(KillDuringChange, true);
        self.start_outage(Target::Node(node), true, duration).await
    }

    /// Returns one of `nodes` that is in a joint configuration of its own map, or `None` after
    /// `CHANGE_TIMEOUT`.
    pub(super) async fn wait_for_changing_node(
        &mut self,
        nodes: &[usize],
    ) -> Result<Option<usize>> {
        let deadline = Instant::now() + CHANGE_TIMEOUT;
        while Instant::now() < deadline {
            let admin = self.cluster.get_admin();
            let query_node = async |node: &usize| {
                let id = to_node_id(*node);
                let status = timeout(QUERY_TIMEOUT, admin.get_controller_status(id)).await;
                let map = status.ok()?.ok()?.map;
                let mut configs = map.shards.iter();
                configs.any(|it| it.replacement.is_some() && it.contains(id)).then_some(*node)
            };
            let running = nodes.iter().filter(|node| !self.has_outage(**node));
            let changing: Vec<_> =
                join_all(running.map(query_node)).await.into_iter().flatten().collect();
            if let Some(&node) = changing.choose(&mut self.random) {
                self.write_log(&format!("node {node} is in a joint configuration"))?;
                return Ok(Some(node));
            }
            self.wait_for(POLL_INTERVAL).await?;
        }
        Ok(None)
    }

    /// Waits until the controller has replaced a destroyed node, and until that node or a draining
    /// one is removed. Only `has_restarts` permits `declare-intact`.
    pub(super) async fn finish_change(&mut self, has_restarts: bool) -> Result<()> {
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        if let Some(node) = self.get_membership().destroyed_node {
            let id = to_node_id(node);
            loop {
                let status = self.poll_status(deadline).await?;
                let report = status.get_node(id).context("the destroyed node left the map")?;
                if report.replica_count == 0 && status.is_controller_idle() {
                    break;
                }
                let waiting =
                    status.nodes.iter().filter(|it| has_restarts && is_waiting_for(it, id));
                for NodeReport { id, .. } in waiting {
                    // The assertion is true: no other disk is damaged in this round.
                    let shard_count = self.cluster.get_admin().declare_intact(*id).await?;
                    self.write_log(&format!("node {id} is declared intact: {shard_count} shards"))?;
                }
            }
            self.write_log(&format!("node {node} is in no shard"))?;
            self.start_removal(node)?;
        }
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        while !self.get_membership().removals.is_empty() {
            self.poll_status(deadline).await?;
            self.get_membership().removals.try_join_next().transpose()?;
        }
        self.get_membership().destroyed_node = None;
        self.cluster.synchronize_nodes()
    }

    /// A host that starts must reach a node that its file lists, and the last of them may have gone
    /// before it could. Restarts such a host with the new file. One that has had any reply had
    /// the map, so it must follow the change by itself.
    pub(super) async fn restart_hosts_without_seeds(&mut self) -> Result<()> {
        let Some(time) = self.membership.as_mut().and_then(|it| it.replacement_time.take()) else {
            return Ok(());
        };
        for host in self.hosts.list_hosts_without_reply(time)? {
            self.write_log(&format!("host {host} has had no reply, and its file is obsolete"))?;
            self.start_outage(Target::Host(host), true, Duration::ZERO).await?;
        }
        self.wait_for_outages().await
    }

    /// Returns the status after a short delay. After `deadline` it is reported as an error.
    async fn poll_status(&mut self, deadline: Instant) -> Result<ClusterStatus> {
        self.wait_for(4 * POLL_INTERVAL).await?;
        let status = self.cluster.get_admin().get_cluster_status().await;
        ensure!(
            Instant::now() < deadline,
            "the change did not finish within {PROGRESS_TIMEOUT:?} after the faults ended: {status}"
        );
        Ok(status)
    }

    /// Returns the status as text, unless every node has the newest map, no logs of former shards,
    /// and nothing left to recover.
    pub(super) async fn find_unfinished_change(&self) -> Option<String> {
        let status = self.cluster.get_admin().get_cluster_status().await;
        let is_current = |node: &NodeReport| {
            (node.status.as_ref()).is_some_and(|it| {
                it.map_version == status.map_version && it.retired_shard_count == 0
            })
        };
        let is_finished = status.is_controller_idle()
            && status.under_replicated_shards == 0
            && status.list_block_reasons().is_empty()
            && status.nodes.iter().all(is_current);
        (!is_finished).then(|| status.to_string())
    }

    fn get_membership(&mut self) -> &mut Membership {
        self.membership.as_mut().expect("the nodes are not fixed")
    }
}

/// Returns whether a replica or the voter on `node` has restarted and waits for `peer`.
fn is_waiting_for(node: &NodeReport, peer: NodeId) -> bool {
    let mut conditions = node.status.iter().flat_map(|status| &status.incomplete_shards);
    conditions
        .any(|it| matches!(&it.1, ShardCondition::WaitingForPeers(ids) if ids.contains(&peer)))
        || matches!(&node.controller_phase,
            Some(Phase::Recovering(WaitReason::Peers(ids))) if ids.contains(&peer))
}
