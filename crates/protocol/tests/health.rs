//! Derives the health of shards from hand-built statuses.

use std::time::Duration;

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
        (ShardCondition::NoIntactCopy(1), false),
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

#[test]
fn member_counts_only_if_it_makes_progress_for_its_disk_peers_and_hosts() {
    let build_node =
        |id| NodeInfo { id: NodeId(id), address: format!("node-{id}:1"), zone: id.to_string() };
    let map = ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap();
    let healthy = NodeStatus { map_version: 1, ..NodeStatus::default() };
    let full =
        NodeStatus { is_refusing_writes: true, disk_error: Some("full".into()), ..healthy.clone() };
    let hung = NodeStatus { wal_wait: Duration::from_secs(3), ..healthy.clone() };
    let cut_from_peer =
        NodeStatus { silent_peers: vec![(NodeId(0), Duration::from_secs(3))], ..healthy.clone() };
    let told_by_host = NodeStatus { nodes_silent_for_hosts: vec![NodeId(0)], ..healthy.clone() };
    let told_of_stall =
        NodeStatus { shards_stalled_for_hosts: vec![ShardId(0)], ..told_by_host.clone() };
    let told_by_other_host =
        NodeStatus { nodes_silent_for_hosts: vec![NodeId(1)], ..healthy.clone() };
    for (statuses, expected_reason, is_available) in [
        ([&full, &healthy, &healthy], "node 0: full", true),
        ([&full, &full, &healthy], ": full", false),
        ([&hung, &healthy, &healthy], "node 0: a WAL write has not finished for 3 s", true),
        ([&hung, &hung, &healthy], ": a WAL write has not finished for 3 s", false),
        (
            [&healthy, &cut_from_peer, &cut_from_peer],
            "node 0: no reply reaches node 1, node 2",
            true,
        ),
        ([&healthy, &told_by_host, &healthy], "node 0: no reply reaches a host", true),
        ([&healthy, &told_of_stall, &full], "node 2: full", false),
        ([&told_by_other_host, &told_by_host, &healthy], ": no reply reaches a host", true),
    ] {
        let statuses = (0..).map(NodeId).zip(statuses.map(|status| Ok(status.clone()))).collect();
        let health = ClusterHealth::from_statuses(&map, &statuses, |_, _, _| true);
        assert!(health.not_ready_reason.as_ref().unwrap().ends_with(expected_reason), "{health:?}");
        assert_eq!(health.under_replicated_shard_count, 1, "{health:?}");
        assert_eq!(health.unavailable_shards.is_empty(), is_available, "{health:?}");
    }
}

#[test]
fn missing_acknowledgements_of_a_recovering_node_are_not_blamed_on_the_network_alone() {
    let build_node =
        |id| NodeInfo { id: NodeId(id), address: format!("node-{id}:1"), zone: id.to_string() };
    let map = ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap();
    let incomplete_shards = vec![(ShardId(0), ShardCondition::CatchingUp(1))];
    let statuses = [
        NodeStatus { incomplete_shards, ..NodeStatus::default() },
        NodeStatus { nodes_silent_for_hosts: vec![NodeId(0)], ..NodeStatus::default() },
    ];
    let statuses = (0..).map(NodeId).zip(statuses.map(Ok)).collect();
    let health = ClusterHealth::from_statuses(&map, &statuses, |_, _, _| true);
    assert!(health.silent_nodes[&NodeId(0)].ends_with("only after its catch-up"), "{health:?}");
}

#[test]
fn only_a_member_delays_readiness_by_a_comparison() {
    let build_node =
        |id| NodeInfo { id: NodeId(id), address: format!("node-{id}:1"), zone: id.to_string() };
    let map = ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap();
    for (comparing_id, is_ready) in [(2, false), (3, true)] {
        let build_status = |id| {
            let is_comparing = id == comparing_id;
            (NodeId(id), Ok(NodeStatus { map_version: 1, is_comparing, ..NodeStatus::default() }))
        };
        let health =
            ClusterHealth::from_statuses(&map, &(0..4).map(build_status).collect(), |_, _, _| true);
        assert_eq!(health.not_ready_reason.is_none(), is_ready, "{health:?}");
    }
}

#[test]
fn reports_of_a_node_without_shards_are_ignored() {
    let build_node =
        |id| NodeInfo { id: NodeId(id), address: format!("node-{id}:1"), zone: id.to_string() };
    let map = ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap();
    let healthy = NodeStatus { map_version: 1, ..NodeStatus::default() };
    let silent_peers = vec![(NodeId(0), Duration::from_secs(3))];
    for report in [
        NodeStatus { silent_peers, ..healthy.clone() },
        NodeStatus { nodes_silent_for_hosts: vec![NodeId(0), NodeId(1)], ..healthy.clone() },
    ] {
        for (reporting_id, is_healthy) in [(2, false), (3, true)] {
            let build_status =
                |id| (NodeId(id), Ok(if id == reporting_id { &report } else { &healthy }.clone()));
            let statuses = (0..4).map(build_status).collect();
            let health = ClusterHealth::from_statuses(&map, &statuses, |_, _, _| true);
            assert_eq!(health == ClusterHealth::default(), is_healthy, "{health:?}");
        }
    }
}

#[test]
fn condition_of_each_of_many_shards_is_found() {
    let build_node = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let map = ClusterMap::build((0..3).map(build_node).collect(), 65_536).unwrap();
    let expected: Vec<_> = map.iter_shards().filter(|id| id.0 % 3 != 1).collect();
    let status = NodeStatus {
        incomplete_shards: expected.iter().map(|id| (*id, ShardCondition::CatchingUp(1))).collect(),
        recovering_shards: expected.clone(),
        ..NodeStatus::default()
    };
    let statuses = (0..3).map(|id| (NodeId(id), Ok(status.clone()))).collect();
    let health = ClusterHealth::from_statuses(&map, &statuses, |_, _, _| true);
    assert_eq!(health.damaged_shards, expected);
}
