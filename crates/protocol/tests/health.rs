//! Derives the health of shards from hand-built statuses.

use pagegate_protocol::admin::{NodeStatus, ShardCondition};
use pagegate_protocol::health::ClusterHealth;
use pagegate_protocol::{ClusterMap, NodeId, NodeInfo, ShardId};

#[test]
fn shard_is_unavailable_only_if_two_replicas_do_not_vote() {
    let build_node =
        |id| NodeInfo { id: NodeId(id), address: format!("node-{id}:1"), zone: id.to_string() };
    let map = ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap();
    for (condition, is_available) in [
        (ShardCondition::CatchingUp(1), true),
        (ShardCondition::NoIntactCopy(1), true),
        (ShardCondition::WaitingForPeers(vec![NodeId(0)]), false),
        (ShardCondition::WaitingForOperator(vec![NodeId(1), NodeId(2)]), false),
    ] {
        let build_status = |id| {
            let mut status = NodeStatus::default();
            status.incomplete_shards.extend((id > 0).then(|| (ShardId(0), condition.clone())));
            (NodeId(id), Ok(status))
        };
        let health =
            ClusterHealth::from_statuses(&map, &(0..3).map(build_status).collect(), |_, _, _| true);
        assert_eq!(health.under_replicated_shard_count, 1, "{condition:?}");
        assert_eq!(health.unavailable_shards.is_empty(), is_available, "{condition:?}");
    }
}
