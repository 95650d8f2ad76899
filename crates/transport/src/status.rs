//! Asks nodes for their status.

use std::io;
use std::time::Duration;

use pagegate_protocol::NodeInfo;
use pagegate_protocol::admin::{AdminReply, AdminRequest, NodeStatus, ShardCondition};
use pagegate_protocol::health::NodeStatuses;
use tokio::task::JoinSet;

use crate::{Connector, RpcClient};

/// Longer than the copy of a few records from a peer.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(250);

/// Returns the status of each of `nodes`. It opens new connections, so an answer also shows that
/// both certificates are still accepted.
pub async fn fetch_statuses(
    connector: &Connector,
    nodes: impl IntoIterator<Item = NodeInfo>,
    timeout: Duration,
) -> NodeStatuses {
    let calls = nodes.into_iter().map(|node| {
        let connector = connector.clone();
        async move { (node.id, fetch_status(&connector, &node, timeout).await) }
    });
    calls.collect::<JoinSet<_>>().join_all().await.into_iter().collect()
}

/// Returns the status of `node`, or an error that names it. `timeout` excludes the first lookup of its name.
pub async fn fetch_status(
    connector: &Connector,
    node: &NodeInfo,
    timeout: Duration,
) -> Result<NodeStatus, String> {
    let describe = |reason: String| format!("node {} at {}: {reason}", node.id, node.address);
    connector.resolve_node(node).await.map_err(|error| error.to_string())?;
    let call = async {
        let client = RpcClient::connect(connector, node).await.map_err(|e| e.to_string())?;
        let client = &tokio::sync::Mutex::new(client);
        let request_status = move || async move {
            extract_status(client.lock().await.call_admin(AdminRequest::GetStatus).await?)
        };
        request_confirmed_status(request_status).await.map_err(|error| describe(error.to_string()))
    };
    let result = tokio::time::timeout(timeout, call).await;
    result.unwrap_or_else(|_| Err(describe(format!("no reply within {timeout:?}"))))
}

/// Returns the status of the node that `request_status` asks.
///
/// When a database moves, its new owner's first record can overtake the last one of the old owner, and
/// the replica catches up for a round trip. That condition is reported only if a second status has it.
pub async fn request_confirmed_status<Error, Call: Future<Output = Result<NodeStatus, Error>>>(
    request_status: impl Fn() -> Call,
) -> Result<NodeStatus, Error> {
    let is_catching_up = |condition: &_| {
        matches!(condition, ShardCondition::CatchingUp(_) | ShardCondition::Syncing)
    };
    let first = request_status().await?;
    if !first.incomplete_shards.iter().any(|(_, condition)| is_catching_up(condition)) {
        return Ok(first);
    }
    tokio::time::sleep(CONFIRMATION_DELAY).await;
    let mut second = request_status().await?;
    if second.map_version == first.map_version {
        second.incomplete_shards.retain(|(shard, condition)| {
            !is_catching_up(condition) || first.find_condition(*shard).is_some()
        });
    }
    Ok(second)
}

fn extract_status(reply: AdminReply) -> io::Result<NodeStatus> {
    match reply {
        AdminReply::Status(status) => Ok(*status),
        reply => Err(io::Error::other(format!("unexpected reply {reply:?}"))),
    }
}
