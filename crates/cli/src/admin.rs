//! Operator requests to the nodes of a cluster.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use pagegate_controller::message::{ControllerStatus, OperatorRequest};
use pagegate_controller::{CallError, call_controller};
use pagegate_protocol::admin::{AdminReply, AdminRequest, Fault, NodeStatus, ShardCondition};
use pagegate_protocol::{ClusterMap, DatabaseId, NodeId, NodeInfo, Reply, Request, Role, ShardId};
use pagegate_transport::{ClusterConfig, Connector, RpcClient, fetch_status};

use crate::cluster_status::{ClusterStatus, NodeAnswer};

const STATUS_TIMEOUT: Duration = Duration::from_secs(4);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// Covers the summaries of a restart, and the abort of the moves that need a lost node.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// Covers the spread of the map with which a loss was accepted.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a recovery may complete no copy of a database.
const COPY_TIMEOUT: Duration = Duration::from_secs(600);

/// Sends operator requests. Each call opens its own connections, to all of its nodes at once.
#[derive(Clone)]
pub struct AdminClient {
    config: ClusterConfig,
    /// The newest map that a node has reported. At first it lists only the nodes of `config`.
    map: Arc<Mutex<Arc<ClusterMap>>>,
    pub(crate) status_connector: Connector,
}

impl AdminClient {
    /// Reads `cluster.toml` at `path`. Without an admin credential only the status calls work.
    pub fn from_file(path: impl AsRef<Path>) -> Result<Self> {
        let config = ClusterConfig::from_file(path)?;
        // Injected faults do not apply to admin connections, so that role is preferred.
        let has_admin = config.admin_credential.as_deref().is_some_and(Path::exists);
        let status_connector =
            config.load_connector(if has_admin { Role::Admin } else { Role::Host })?;
        let map = ClusterMap::from_seeds(config.nodes.clone(), config.shard_count)?;
        Ok(Self { map: Arc::new(Mutex::new(Arc::new(map))), config, status_connector })
    }

    /// Returns the map as of the last [`Self::get_cluster_status`], and version 0 before that.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.map.lock().expect("no holder panics").clone()
    }

    /// Returns the newest map that a node has.
    pub async fn fetch_map(&self) -> Result<Arc<ClusterMap>> {
        let status = self.get_cluster_status().await;
        let error = status.nodes.iter().find_map(|node| node.error.as_deref());
        anyhow::ensure!(
            status.map_version > 0,
            "no storage node has the cluster map: {}",
            error.unwrap_or("all are in standby; see `pagegate cluster create`")
        );
        Ok(self.get_map())
    }

    /// Returns the status of each node in id order, or why that node did not answer.
    pub async fn get_node_statuses(&self) -> Vec<(NodeId, Result<NodeStatus>)> {
        let map = self.get_map();
        let ids = map.nodes.iter().map(|node| node.id);
        join_all(ids.map(|id| async move { (id, self.get_node_status(id).await) })).await
    }

    pub async fn get_node_status(&self, id: NodeId) -> Result<NodeStatus> {
        let node = self.get_node(id)?;
        fetch_status(&self.status_connector, &node, STATUS_TIMEOUT).await.map_err(|e| anyhow!(e))
    }

    /// Asks every node, including those that only a newer map than the known one lists.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        let mut answers = BTreeMap::new();
        loop {
            let map = self.get_map();
            let ids = map.nodes.iter().map(|node| node.id).filter(|id| !answers.contains_key(id));
            let calls: Vec<_> =
                ids.map(|id| async move { (id, self.query_node(id).await) }).collect();
            if calls.is_empty() {
                return ClusterStatus::new(&map, &self.config.nodes, answers);
            }
            answers.extend(join_all(calls).await);
            let mut map = self.map.lock().expect("no holder panics");
            for answer in answers.values().flatten() {
                if answer.controller.map.version > map.version {
                    *map = answer.controller.map.clone();
                }
            }
        }
    }

    async fn query_node(&self, id: NodeId) -> Result<NodeAnswer> {
        // In this order, the status covers every shard that the node has in its map.
        let controller = self.get_controller_status(id).await?;
        Ok(NodeAnswer { controller, status: self.get_node_status(id).await? })
    }

    pub async fn get_controller_status(&self, id: NodeId) -> Result<ControllerStatus> {
        let (node, request) = (self.get_node(id)?, OperatorRequest::GetStatus);
        match call_controller(&self.status_connector, &node, request, STATUS_TIMEOUT).await {
            Err(CallError::Connect(error)) => Err(error.into()),
            result => result.with_context(|| format!("node {id} at {}", node.address)),
        }
    }

    /// Sends `request` to the controller of node `id`. `T` is the request's response type.
    pub(crate) async fn call_controller<T: serde::de::DeserializeOwned>(
        &self,
        id: NodeId,
        request: OperatorRequest,
    ) -> Result<Result<T, CallError>> {
        let connector = self.load_admin_connector()?;
        Ok(call_controller(&connector, &self.get_node(id)?, request, COMMAND_TIMEOUT).await)
    }

    /// Injects `fault` on `node`, or on every node if it is `None`.
    pub async fn inject_fault(&self, node: Option<NodeId>, fault: Fault) -> Result<()> {
        if let Fault::Partition { nodes, .. } = &fault {
            self.discover_nodes(nodes).await;
            nodes.iter().try_for_each(|id| self.get_node(*id).map(drop))?;
        }
        self.run_command(node, AdminRequest::InjectFault(fault)).await.map(drop)
    }

    /// Asserts that the disk of `node` lost nothing. Returns the number of replicas affected.
    pub async fn declare_intact(&self, node: NodeId) -> Result<u32> {
        self.run_command(Some(node), AdminRequest::DeclareIntact).await
    }

    /// Asserts that no node that answers has lost data. Returns those nodes, and the number of replicas
    /// affected.
    pub async fn declare_reachable_intact(&self) -> Result<(Vec<NodeId>, u32)> {
        let nodes = self.get_cluster_status().await.nodes;
        let ids: Vec<_> =
            nodes.iter().filter(|node| node.status.is_some()).map(|it| it.id).collect();
        ensure!(!ids.is_empty(), "no storage node answered");
        let counts = join_all(ids.iter().map(|id| self.declare_intact(*id))).await;
        Ok((ids, counts.into_iter().sum::<Result<_>>()?))
    }

    pub(crate) async fn connect_as_admin(&self, id: NodeId) -> Result<RpcClient> {
        Ok(RpcClient::connect(&self.load_admin_connector()?, &self.get_node(id)?).await?)
    }

    /// If `cluster.toml` has no id, commands go to the cluster whose status this client reads.
    fn load_admin_connector(&self) -> Result<Connector> {
        let cluster_id = self.status_connector.get_cluster_id_cell().clone();
        Ok(self.config.load_connector(Role::Admin)?.with_cluster_id(cluster_id))
    }

    /// Waits until each shard has two complete replicas after a recovery command, for as long as their
    /// copies make progress. Fails early if a shard needs an operator's acceptance of a loss.
    pub async fn wait_until_available(&self) -> Result<()> {
        self.wait_until_available_with(COPY_TIMEOUT).await
    }

    /// As [`Self::wait_until_available`]. It fails once no copy has ended for `copy_timeout`.
    pub async fn wait_until_available_with(&self, copy_timeout: Duration) -> Result<()> {
        let [mut unblocked_time, mut accepted_time, mut progress_time] = [Instant::now(); 3];
        let mut pending_shards: Vec<_> = self.get_map().iter_shards().collect();
        let mut last_conditions = Vec::new();
        crate::membership::wait_for_status(self, |status| {
            // Under load some replica always lags, so the shards need not be complete at one time.
            pending_shards.retain(|shard| status.count_complete_replicas(*shard) < 2);
            let statuses = status.nodes.iter().flat_map(|node| &node.status);
            let conditions = statuses.flat_map(|status| &status.incomplete_shards);
            let is_copying = |shard: &ShardId| {
                let mut own = conditions.clone().filter(|(id, _)| id == shard);
                status.damaged_shard_ids.contains(shard)
                    && !own
                        .any(|(_, condition)| matches!(condition, ShardCondition::NoIntactCopy(_)))
            };
            if status.unavailable_shard_ids.iter().all(is_copying) {
                unblocked_time = Instant::now();
            }
            if !status.has_unaccepted_loss() {
                accepted_time = Instant::now();
            }
            let conditions: Vec<_> = conditions.cloned().collect();
            if conditions != last_conditions {
                (last_conditions, progress_time) = (conditions, Instant::now());
            }
            let count = status.unavailable_shards;
            ensure!(
                unblocked_time.elapsed() < RECOVERY_TIMEOUT
                    && accepted_time.elapsed() < ACCEPTANCE_TIMEOUT,
                "{count} shards are still unavailable; see `pagegate status`"
            );
            ensure!(
                progress_time.elapsed() < copy_timeout,
                "{} shards have completed no copy for {copy_timeout:?}; see `pagegate status`",
                pending_shards.len()
            );
            Ok(count == 0 && pending_shards.is_empty())
        })
        .await
    }

    /// Returns whether the database `id` can be used. Its shard is also reported as unavailable if
    /// only other databases have no intact copy, or are being copied.
    pub async fn is_database_available(&self, status: &ClusterStatus, id: DatabaseId) -> bool {
        let shard = self.get_map().get_shard(id);
        if !status.unavailable_shard_ids.contains(&shard) {
            return true;
        } else if !status.damaged_shard_ids.contains(&shard) {
            return false;
        }
        let start_copy = async |node: NodeId| {
            let mut client =
                RpcClient::connect(&self.status_connector, &self.get_node(node)?).await?;
            // A member refuses the query until it has copied the database.
            let config_epoch = self.get_map().get_config(shard).epoch;
            client.send(&Request::Query { database: id, config_epoch, token: 1 }).await?;
            ensure!(
                matches!(client.receive().await?, Reply::State { .. }),
                "node {node} does not vote"
            );
            let request = Request::Pull { database: id, token: 1 };
            client.send(&request).await?;
            anyhow::Ok(client.receive().await?)
        };
        let members = status.shards[shard.0 as usize];
        let replies =
            join_all(members.map(|node| tokio::time::timeout(STATUS_TIMEOUT, start_copy(node))));
        replies.await.iter().filter(|it| matches!(it, Ok(Ok(Reply::Transfer { .. })))).count() >= 2
    }

    /// Calls `node`, or every node if it is `None`.
    async fn run_command(&self, node: Option<NodeId>, request: AdminRequest) -> Result<u32> {
        self.discover_nodes(node.as_slice()).await;
        let nodes: Vec<_> = match node {
            Some(id) => vec![self.get_node(id)?],
            None => self
                .get_map()
                .nodes
                .iter()
                .map(|node| self.get_node(node.id))
                .collect::<Result<_>>()?,
        };
        self.call_nodes(nodes, request).await
    }

    /// Sends `request` and sums the replies' shard counts. A node that fails does not prevent the
    /// others from applying the request; the error then names both groups.
    async fn call_nodes(&self, nodes: Vec<NodeInfo>, request: AdminRequest) -> Result<u32> {
        let connector = self.load_admin_connector()?;
        let calls =
            nodes.iter().map(|node| call_node(&connector, node, request.clone(), COMMAND_TIMEOUT));
        let (mut total_shard_count, mut applied_ids, mut errors) = (0, Vec::new(), Vec::new());
        for (node, result) in nodes.iter().zip(join_all(calls).await) {
            match result {
                Ok(AdminReply::Done { shard_count }) => {
                    total_shard_count += shard_count;
                    applied_ids.push(node.id.to_string());
                }
                Ok(reply) => {
                    errors.push(format!("node {} sent the unexpected reply {reply:?}", node.id));
                }
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        if errors.is_empty() {
            return Ok(total_shard_count);
        }
        if !applied_ids.is_empty() {
            errors.push(format!("the request took effect on nodes {}", applied_ids.join(", ")));
        }
        bail!("{}", errors.join("; "))
    }

    /// Fetches the map if one of `ids` is unknown.
    async fn discover_nodes(&self, ids: &[NodeId]) {
        if ids.iter().any(|id| self.get_node(*id).is_err()) {
            self.get_cluster_status().await;
        }
    }

    /// The address in `cluster.toml` outranks that in the map.
    pub(crate) fn get_node(&self, id: NodeId) -> Result<NodeInfo> {
        let map = self.get_map();
        let node = self.config.nodes.iter().chain(&map.nodes).find(|node| node.id == id);
        node.cloned().ok_or_else(|| anyhow!("the cluster has no node {id}"))
    }
}

pub(crate) async fn call_node(
    connector: &Connector,
    node: &NodeInfo,
    request: AdminRequest,
    timeout: Duration,
) -> Result<AdminReply> {
    let label = format!("node {} at {}", node.id, node.address);
    let call = async {
        let mut client = RpcClient::connect(connector, node).await?;
        client.call_admin(request).await.with_context(|| label.clone())
    };
    match tokio::time::timeout(timeout, call).await {
        Ok(Ok(AdminReply::Refused(reason))) => bail!("{label} refused the request: {reason}"),
        Ok(result) => result,
        Err(_) => bail!("{label}: no reply within {timeout:?}"),
    }
}
