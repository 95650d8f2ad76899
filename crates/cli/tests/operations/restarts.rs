use std::fs;
use std::time::Duration;

use pagegate_protocol::NodeId;
use pagegate_protocol::admin::Fault;
use rustix::process::Signal;

use super::http::{enable_node_metrics, fetch_page};
use super::load::Load;
use crate::support::command::send_signal;
use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};

async fn start_cluster() -> TestCluster {
    TestCluster::start_with(|options| options.latency = "5ms..15ms".parse().unwrap()).await
}

/// Stops node `index` as systemd does.
async fn terminate_node(cluster: &mut TestCluster, index: usize) {
    send_signal(cluster.get_node_pid(index).unwrap(), Signal::TERM);
    wait_until("the node has exited", async || {
        let exits = cluster.reap_exited_nodes();
        assert!(exits.iter().all(|(_, status)| status.success()), "{exits:?}");
        !exits.is_empty()
    })
    .await;
}

/// After a premature "ready", the previous node would wait for the stopped one, and
/// `expect_progress` would fail.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_restart_with_wait_ready_fails_no_ticket() {
    let mut cluster = start_cluster().await;
    let load = Load::start(&cluster.connect_host().await).await;
    for (round, index) in [0, 1, 2, 0].into_iter().enumerate() {
        terminate_node(&mut cluster, index).await;
        load.expect_progress().await;
        if round == 1 {
            fs::remove_dir_all(cluster.get_node_directory(index)).unwrap();
        }
        cluster.start_node(index).unwrap();
        cluster.build_command(&["cluster", "wait-ready"]).expect_success().await;
    }
    load.drain_and_verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_restart_with_readyz_fails_no_ticket() {
    let mut cluster = start_cluster().await;
    let mut addresses = Vec::new();
    for index in 0..3 {
        addresses.push(enable_node_metrics(&mut cluster, index).await);
    }
    let load = Load::start(&cluster.connect_host().await).await;
    for index in [0, 1, 2, 0] {
        terminate_node(&mut cluster, index).await;
        let (code, reason) = fetch_page(addresses[(index + 1) % 3], "/readyz").await;
        assert!(code == 503 && reason.contains("node"), "{code} {reason}");
        load.expect_progress().await;
        cluster.start_node(index).unwrap();
        wait_until("the node is ready", async || {
            std::net::TcpStream::connect(addresses[index]).is_ok()
                && fetch_page(addresses[index], "/readyz").await.0 == 200
        })
        .await;
    }
    load.drain_and_verify(&cluster).await;
}

#[tokio::test]
async fn wait_ready_fails_with_the_reason_while_a_node_is_down() {
    let mut cluster = TestCluster::start().await;
    let arguments = ["cluster", "wait-ready", "--timeout", "100ms"];
    cluster.kill_node(1).unwrap();
    let expected = format!("node 1 at {}", cluster.get_admin().get_map().nodes[1].address);
    cluster.build_command(&arguments).expect_failure(&expected).await;
    [0, 2].into_iter().for_each(|index| cluster.kill_node(index).unwrap());
    cluster.build_command(&arguments).expect_failure("not ready within 100ms").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drain_under_load_flushes_every_commit_with_a_node_down() {
    let mut cluster = start_cluster().await;
    let load = Load::start(&cluster.connect_host().await).await;
    cluster.kill_node(2).unwrap();
    load.drain_and_verify(&cluster).await;
}

/// The second member of a shard has a hung disk, so it never completes its copy of a missed commit.
#[tokio::test(flavor = "multi_thread")]
async fn wait_for_availability_fails_if_no_copy_makes_progress() {
    let mut cluster = TestCluster::start().await;
    let partition = Fault::Partition { hosts: true, nodes: Vec::new(), duration: UNTIL_CLEARED };
    cluster.inject_fault(Some(1), partition).await;
    cluster.inject_fault(Some(1), Fault::StallDisk(UNTIL_CLEARED)).await;
    cluster.run_sql("room", "CREATE TABLE item (id);").await;
    wait_until("node 1 is catching up", async || {
        let status = cluster.get_admin().get_cluster_status().await;
        status.nodes[1].status.as_ref().is_some_and(|it| !it.incomplete_shards.is_empty())
    })
    .await;
    cluster.kill_node(2).unwrap();
    let admin = cluster.get_admin();
    let wait = admin.wait_until_available_with(Duration::from_secs(2));
    let error = await_with_timeout("the wait's own timeout", wait).await.unwrap_err();
    assert!(error.to_string().contains("have completed no copy"), "{error}");
}

/// No shard is unavailable here, so nothing but the timeout for copies ends the wait.
#[tokio::test(flavor = "multi_thread")]
async fn wait_for_availability_fails_if_a_voter_never_catches_up() {
    let mut cluster = TestCluster::start().await;
    for (hosts, table) in [(true, "item"), (false, "note")] {
        let nodes = vec![NodeId(0), NodeId(2)];
        cluster
            .inject_fault(Some(1), Fault::Partition { hosts, nodes, duration: UNTIL_CLEARED })
            .await;
        let db = cluster.connect_host().await.open_or_create("room").await.unwrap();
        let sql = format!("CREATE TABLE {table} (id)");
        db.transaction(move |tx| tx.execute_batch(&sql)).durable().await.unwrap();
    }
    cluster.kill_node(2).unwrap();
    wait_until("node 1 votes, and is catching up", async || {
        let status = cluster.get_admin().get_cluster_status().await;
        status.unavailable_shards == 0
            && status.nodes[1].status.as_ref().is_some_and(|it| !it.incomplete_shards.is_empty())
    })
    .await;
    let admin = cluster.get_admin();
    let wait = admin.wait_until_available_with(Duration::from_secs(2));
    let error = await_with_timeout("the wait's own timeout", wait).await.unwrap_err();
    assert!(error.to_string().contains("have completed no copy"), "{error}");
}
