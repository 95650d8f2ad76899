//! Each fault on a staying member while shards move. The simulator has every role and phase, and
//! bounds the waits; here commits must go on while the fault lasts.

use pagegate_protocol::admin::Fault;

use super::support::UNTIL_CLEARED;
use super::*;

const LATENCY: &str = "40ms";

/// Returns the controller's leader, once it is a staying member of a move in progress.
async fn wait_for_staying_leader(cluster: &TestCluster) -> NodeId {
    let status = wait_for_status(cluster, "a move needs the leader", |status| {
        status.controller.as_ref().is_some_and(|leader| {
            status
                .changes
                .iter()
                .any(|change| change.leaving != leader.id && change.joining != leader.id)
        })
    });
    get_leader(&status.await).id
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_go_on_during_each_fault_of_a_staying_member_that_leads() {
    let mut cluster = TestCluster::start_with(|options| {
        options.latency = LATENCY.parse().unwrap();
        options.shard_count = 64;
        options.controller = Some(toml::toml! {
            failure_timeout = "4s"
            max_changes_per_node = 1
        });
    })
    .await;
    let load = Load::start(&cluster).await;
    add_node_without_waiting(&mut cluster).await;

    let (duration, nodes) = (UNTIL_CLEARED, (0..4).map(NodeId).collect::<Vec<_>>());
    for fault in [
        Fault::Partition { hosts: true, nodes: Vec::new(), duration },
        Fault::DropAcks(duration),
        Fault::Partition { hosts: false, nodes, duration },
        Fault::Stall(duration),
        Fault::StallDisk(duration),
        Fault::SetLatency("3s".parse().unwrap()),
    ] {
        cluster.inject_fault(Some(wait_for_staying_leader(&cluster).await.0), fault).await;
        load.expect_progress().await;
        cluster.inject_fault(None, Fault::Clear).await;
        cluster.inject_fault(None, Fault::SetLatency(LATENCY.parse().unwrap())).await;
    }
    let index = wait_for_staying_leader(&cluster).await.0 as usize;
    cluster.pause_node(index).unwrap();
    load.expect_progress().await;
    cluster.resume_node(index).unwrap();

    let index = wait_for_staying_leader(&cluster).await.0 as usize;
    cluster.kill_node(index).unwrap();
    load.expect_progress().await;
    cluster.start_node(index).unwrap();
    load.verify(&cluster).await;
}
