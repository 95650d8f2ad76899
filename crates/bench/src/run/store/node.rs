//! The admin connection to one storage node, and its status across restarts.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use pagegate_protocol::admin::{AdminReply, AdminRequest, NodeStatus};
use pagegate_protocol::{ClusterMap, NodeInfo, Reply, Request};
use pagegate_transport::{Connector, RpcClient};
use tokio::time::timeout;

/// Below the sampling interval, so that a paused node does not delay the next sample.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(900);

pub struct Node {
    pub info: NodeInfo,
    connector: Connector,
    client: Option<RpcClient>,
    /// The latest status of each of the node's processes, oldest first.
    pub statuses: Vec<NodeStatus>,
    /// Whether this run has killed or paused the node.
    pub is_down: bool,
}

impl Node {
    pub fn new(info: NodeInfo, connector: Connector) -> Self {
        Self { info, connector, client: None, statuses: Vec::new(), is_down: false }
    }

    pub async fn call_admin(
        &mut self,
        request: AdminRequest,
        limit: Duration,
    ) -> Result<AdminReply> {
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

    pub async fn fetch_map(&self) -> Result<Arc<ClusterMap>> {
        let mut client = RpcClient::connect(&self.connector, &self.info).await?;
        client.send(&Request::GetMap { known_version: 0 }).await?;
        match client.receive().await? {
            Reply::Map(map) => Ok(map),
            _ => bail!("node {} has no cluster map", self.info.id),
        }
    }

    /// Returns whether the node answered.
    pub async fn refresh_status(&mut self) -> bool {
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

    pub fn record_restart(&mut self) {
        self.client = None;
        self.statuses.push(NodeStatus::default());
    }
}
