//! `status`, `wait-ready`, the readiness pages and the metrics agree with hosts and peers.

use std::time::Duration;

use pagegate_protocol::NodeId;
use pagegate_protocol::admin::Fault;

use super::http::{enable_node_metrics, fetch_metrics, fetch_page};
use super::load::Load;
use crate::support::ledger::Ledger;
use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_answers_only_the_operator_is_not_ready() {
    let mut cluster = TestCluster::start().await;
    let addresses =
        [enable_node_metrics(&mut cluster, 0).await, enable_node_metrics(&mut cluster, 1).await];
    let load = Load::start(&cluster.connect_host().await).await;
    let (duration, peers) = (UNTIL_CLEARED, vec![NodeId(0), NodeId(2)]);
    for (fault, expected) in [
        (Fault::Partition { hosts: true, nodes: Vec::new(), duration }, "no reply reaches a host"),
        (Fault::DropAcks(duration), "no reply reaches a host"),
        (
            Fault::Partition { hosts: false, nodes: peers, duration },
            "no reply reaches node 0, node 2",
        ),
        (Fault::StallDisk(duration), "a WAL write has not finished"),
    ] {
        cluster.build_command(&["cluster", "wait-ready"]).expect_success().await;
        let is_disk_fault = matches!(fault, Fault::StallDisk(_));
        cluster.inject_fault(Some(1), fault).await;
        wait_until(expected, async || {
            let status = cluster.get_admin().get_cluster_status().await;
            status.nodes[1].to_string().contains(expected)
        })
        .await;
        let output = cluster.build_command(&["status"]).expect_success().await;
        assert!(output.contains("16 under-replicated, 0 unavailable"), "{output}");
        let wait = ["cluster", "wait-ready", "--timeout", "0s"];
        cluster.build_command(&wait).expect_failure("not ready within").await;
        cluster
            .build_command(&[&wait[..], &["--node", "1"]].concat())
            .expect_failure(expected)
            .await;
        assert_eq!(fetch_page(addresses[0], "/readyz").await.0, 503);
        assert_eq!(fetch_page(addresses[0], "/readyz/node").await.0, 200);
        assert_eq!(fetch_metrics(addresses[0]).await["under_replicated_shards"], 16.0);
        if is_disk_fault {
            assert_eq!(fetch_page(addresses[1], "/readyz/node").await.0, 503);
            assert_eq!(fetch_metrics(addresses[1]).await["disk_error"], 1.0);
        } else if expected.ends_with("host") {
            assert!(fetch_metrics(addresses[0]).await["silent_nodes"] >= 1.0);
        }
        cluster.inject_fault(None, Fault::Clear).await;
    }
    load.drain_and_verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_command_restores_service_when_two_zones_return() {
    let mut cluster = TestCluster::start().await;
    Ledger::create(&cluster.connect_host().await, "room").await.commit_durably(5).await;
    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    (0..2).for_each(|index| cluster.start_node(index).unwrap());
    let step = "start node 2; if that is impossible, and no disk of nodes 0, 1 was restored";
    wait_until("both nodes wait", async || {
        cluster.get_admin().get_cluster_status().await.to_string().contains(step)
    })
    .await;
    let status = cluster.build_command(&["status"]).run().await;
    assert_eq!(status.status.code(), Some(1), "{status:?}");
    assert!(status.stderr.contains("16 of 16 shards are unavailable"), "{status:?}");
    assert!(status.stdout.contains("run `pagegate cluster declare-intact`"), "{status:?}");
    cluster.build_command(&["cluster", "wait-ready", "--timeout", "0s"]).expect_failure(step).await;

    let output = cluster.build_command(&["cluster", "declare-intact"]).expect_success().await;
    assert!(output.ends_with("every shard is available\n"), "{output}");
    Ledger::recover(&cluster.connect_host().await, "room", 5..=5).await.commit_durably(1).await;
    wait_until("the controller has a leader", async || {
        cluster.get_admin().get_cluster_status().await.controller.is_some()
    })
    .await;
    cluster.build_command(&["cluster", "wait-ready", "--node", "0"]).expect_success().await;
}

/// Only the peers know of closed databases that a member has missed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_is_ready_only_once_a_returned_node_has_the_databases_that_it_missed() {
    const DATABASE_COUNT: u64 = 20;
    let mut cluster = TestCluster::start().await;
    let address = enable_node_metrics(&mut cluster, 0).await;
    let (admin, mut expected_count) = (cluster.get_admin(), 0);
    for is_noticed in [true, false] {
        let nodes = vec![NodeId(0), NodeId(1)];
        let fault = Fault::Partition { hosts: true, nodes, duration: UNTIL_CLEARED };
        cluster.inject_fault(Some(2), fault).await;
        let names =
            (expected_count..expected_count + DATABASE_COUNT).map(|it| format!("room-{it}"));
        let create = async |name: String| cluster.run_sql(&name, "CREATE TABLE t (x)").await;
        futures_util::future::join_all(names.map(create)).await;
        expected_count += DATABASE_COUNT;
        wait_until("node 2 is silent", async || {
            !is_noticed || !admin.get_node_status(NodeId(0)).await.unwrap().silent_peers.is_empty()
        })
        .await;
        cluster.inject_fault(None, Fault::Clear).await;
        if is_noticed {
            wait_until("/readyz succeeds", async || fetch_page(address, "/readyz").await.0 == 200)
                .await;
        } else {
            cluster.build_command(&["cluster", "wait-ready"]).expect_success().await;
        }
        let status = admin.get_node_status(NodeId(2)).await.unwrap();
        assert_eq!(status.database_count, expected_count, "is_noticed: {is_noticed}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gaps_of_a_reconnect_do_not_hide_that_no_acknowledgement_arrives() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|it| it.durability_timeout = UNTIL_CLEARED).await;
    let mut ledger = Ledger::create(&host, "room").await;
    let duration = Duration::from_secs(2);
    cluster.inject_fault(None, Fault::Partition { hosts: true, nodes: Vec::new(), duration }).await;
    let _ticket = ledger.commit_next().await.unwrap();
    cluster.inject_fault(None, Fault::DropAcks(UNTIL_CLEARED)).await;
    tokio::time::sleep(4 * duration).await;
    wait_until("the shards are unavailable", async || {
        cluster.get_admin().get_cluster_status().await.unavailable_shards > 0
    })
    .await;
}
