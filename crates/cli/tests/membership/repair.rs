//! What the controller does by itself.

use pagegate_controller::planner::{BlockReason, Health};
use pagegate_protocol::admin::Fault;

use super::support::UNTIL_CLEARED;
use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn destroyed_leader_is_replaced_by_all_survivors() {
    let mut cluster = start_cluster(5).await;
    let load = Load::start(&cluster).await;
    let lost_id = get_leader(&wait_until_healthy(&cluster).await).id;

    destroy_node(&mut cluster, lost_id);
    load.expect_progress().await;
    let status = wait_for_status(&cluster, "the survivors have equal loads", |status| {
        status.under_replicated_shards == 0
            && status.is_controller_idle()
            && status.nodes.iter().all(|node| node.id == lost_id || node.replica_count == 12)
    })
    .await;
    assert_eq!(status.get_node(lost_id).unwrap().health, Some(Health::Dead));
    let voters = &get_leader(&status).voters;
    assert!(voters.len() == 3 && !voters.contains(&lost_id), "{status}");

    // The repair has restored the redundancy of the shards and of the controller.
    destroy_node(&mut cluster, voters[0]);
    wait_until_healthy(&cluster).await;
    remove_node(&mut cluster, lost_id).await;
    load.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_nodes_report_that_none_can_be_replaced_until_one_is_added() {
    let mut cluster = start_cluster(3).await;
    let load = Load::start(&cluster).await;
    destroy_node(&mut cluster, NodeId(1));

    let expected = BlockReason::NoTarget { node: NodeId(1), shard_count: 16 };
    let status = wait_for_status(&cluster, "the leader reports the reason", |status| {
        status.controller.as_ref().is_some_and(|leader| leader.block_reasons == [expected])
    })
    .await;
    assert_eq!((status.map_version, status.under_replicated_shards), (1, 16));
    let text = cluster.build_command(&["status"]).expect_success().await;
    assert!(text.contains("node 1 cannot be replaced in 16 shards"), "{text}");

    add_node(&mut cluster).await;
    let status = wait_until_healthy(&cluster).await;
    assert_eq!(list_replica_counts(&status), [16, 0, 16, 16]);
    load.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarts_within_the_failure_timeout_move_no_shard() {
    let mut cluster = start_cluster_with_timeout(4, "10m").await;
    let load = Load::start(&cluster).await;
    for index in 0..4 {
        cluster.kill_node(index).unwrap();
        load.expect_progress().await;
        cluster.start_node(index).unwrap();
        assert_eq!(wait_until_healthy(&cluster).await.map_version, 1);
    }
    load.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn isolated_leader_is_the_only_node_that_is_replaced() {
    let cluster = start_cluster(4).await;
    let load = Load::start(&cluster).await;
    let isolated_id = get_leader(&wait_until_healthy(&cluster).await).id;
    let nodes = (0..4).map(NodeId).filter(|id| *id != isolated_id).collect();

    let fault = Fault::Partition { hosts: false, nodes, duration: UNTIL_CLEARED };
    cluster.inject_fault(Some(isolated_id.0), fault).await;
    let status = wait_for_status(&cluster, "the isolated node has no shard", |status| {
        status.get_node(isolated_id).unwrap().replica_count == 0
    })
    .await;
    let own_view = cluster.get_admin().get_controller_status(isolated_id).await.unwrap();
    assert!(own_view.leader.is_none() && own_view.map.version < status.map_version);
    load.expect_progress().await;

    cluster.inject_fault(None, Fault::Clear).await;
    wait_for_status(&cluster, "the node has its share again", |status| {
        status.is_controller_idle() && list_replica_counts(status) == [12; 4]
    })
    .await;
    load.verify(&cluster).await;
}

/// The copy of a shard takes several round trips, so on this cluster a status sees it in progress.
async fn start_high_latency_cluster_with_load() -> (TestCluster, Load) {
    let cluster =
        TestCluster::start_with(|options| options.latency = "100ms".parse().unwrap()).await;
    let load = Load::start(&cluster).await;
    (cluster, load)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_is_aborted_when_its_target_is_destroyed() {
    let (mut cluster, load) = start_high_latency_cluster_with_load().await;
    add_node_without_waiting(&mut cluster).await;
    wait_for_status(&cluster, "a shard moves", |status| !status.changes.is_empty()).await;

    destroy_node(&mut cluster, NodeId(3));
    let status = wait_until_healthy(&cluster).await;
    assert_eq!(list_replica_counts(&status), [16, 16, 16, 0]);
    // A shard that were still joint could not do without this node.
    cluster.kill_node(0).unwrap();
    load.verify(&cluster).await;
}
