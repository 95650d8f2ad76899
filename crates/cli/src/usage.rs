//! The databases and bytes of each namespace.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::try_join_all;
use pagegate_protocol::admin::{AdminReply, AdminRequest, NamespaceUsage};
use pagegate_protocol::{NodeId, ShardId};

use crate::admin::{AdminClient, call_node};
use crate::cluster_status::ClusterStatus;

const TIMEOUT: Duration = Duration::from_secs(10);

/// Asks one complete replica of each shard, and returns `None` if a shard has none that answers. A host's
/// credential gets only its own namespace.
pub async fn measure_usage(
    admin: &AdminClient,
    status: &ClusterStatus,
) -> Option<Vec<NamespaceUsage>> {
    let mut shards_by_node: BTreeMap<NodeId, BTreeSet<ShardId>> = BTreeMap::new();
    for (shard, members) in (0..).map(ShardId).zip(&status.shards) {
        let is_complete = |id: &&NodeId| {
            let node = status.get_node(**id).and_then(|node| node.status.as_ref());
            node.is_some_and(|it| it.map_version > 0 && it.find_condition(shard).is_none())
        };
        let count_shards = |id: &&NodeId| shards_by_node.get(id).map_or(0, BTreeSet::len);
        let id = *members.iter().filter(is_complete).min_by_key(count_shards)?;
        shards_by_node.entry(id).or_default().insert(shard);
    }
    let calls = shards_by_node.into_iter().map(async |(id, shards)| {
        let request = AdminRequest::GetUsage { namespace: None, shards };
        call_node(&admin.status_connector, &admin.get_node(id)?, request, TIMEOUT).await
    });
    let mut totals: Vec<NamespaceUsage> = Vec::new();
    for reply in try_join_all(calls).await.ok()? {
        let AdminReply::Usage(usages) = reply else { return None };
        // All nodes list the namespaces in one order, and a node with an earlier map lacks the last.
        for (index, usage) in usages.into_iter().enumerate() {
            match totals.get_mut(index) {
                Some(total) => {
                    total.databases += usage.databases;
                    total.bytes += usage.bytes;
                }
                None => totals.push(usage),
            }
        }
    }
    Some(totals)
}
