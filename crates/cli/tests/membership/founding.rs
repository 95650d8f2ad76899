//! `cluster create` and `cluster restore`, and the disks and hosts that a cluster id keeps out.

use std::fs;
use std::time::Duration;

use pagegate::{Error, Outcome};
use pagegate_protocol::admin::{AdminReply, AdminRequest, FoundingRequest};
use pagegate_protocol::founding::{Founding, StandbyReason};
use pagegate_protocol::{ClusterId, NodeId, Role};
use pagegate_transport::{ClusterConfig, RpcClient};
use rustix::process::Signal;

use crate::support::command::{Invocation, format_path};
use crate::support::ledger::Ledger;
use crate::support::{TestCluster, wait_until};
use crate::{add_node, destroy_node, remove_node, wait_for_status, wait_until_healthy};

fn read_cluster_id(cluster: &TestCluster) -> Option<ClusterId> {
    ClusterConfig::from_file(cluster.get_config_path()).unwrap().cluster_id
}

fn remove_cluster_id(cluster: &TestCluster) {
    let text = fs::read_to_string(cluster.get_config_path()).unwrap();
    let mut table: toml::Table = text.parse().unwrap();
    table.remove("cluster_id").unwrap();
    fs::write(cluster.get_config_path(), table.to_string()).unwrap();
}

/// Restarts node `index` on the directory `mount`, which may be absent, and moves its own to `unmount`.
fn swap_directory(cluster: &mut TestCluster, index: usize, unmount: &str, mount: &str) {
    let _ = cluster.kill_node(index);
    let directory = cluster.get_node_directory(index);
    let [unmounted, mounted] =
        [unmount, mount].map(|name| cluster.get_scratch_path(format!("{name}-{index}")));
    fs::rename(&directory, unmounted).unwrap();
    fs::create_dir_all(&mounted).unwrap();
    fs::rename(mounted, directory).unwrap();
    cluster.start_node(index).unwrap();
}

fn swap_directories(cluster: &mut TestCluster, unmount: &str, mount: &str) {
    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    (0..3).for_each(|index| swap_directory(cluster, index, unmount, mount));
}

/// Copies the directory of node `index` to the mount `copy`, while the node is paused.
fn copy_directory(cluster: &mut TestCluster, index: usize) {
    let target = cluster.get_scratch_path(format!("copy-{index}"));
    fs::create_dir(&target).unwrap();
    cluster.pause_node(index).unwrap();
    for entry in fs::read_dir(cluster.get_node_directory(index)).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
    cluster.resume_node(index).unwrap();
}

async fn wait_for_standby(cluster: &TestCluster, index: usize, expected: StandbyReason) {
    wait_for_status(cluster, "the node is in standby", |status| {
        status.nodes[index].status.as_ref().is_some_and(|it| it.standby == Some(expected))
    })
    .await;
}

/// Takes one step of a command by hand, once node `index` answers.
async fn send_request(cluster: &TestCluster, index: usize, request: FoundingRequest) -> AdminReply {
    let config = ClusterConfig::from_file(cluster.get_config_path()).unwrap();
    let connector = config.load_connector(Role::Admin).unwrap();
    let (node, request, mut reply) = (&config.nodes[index], AdminRequest::Founding(request), None);
    wait_until("the node answers", async || {
        if let Ok(mut client) = RpcClient::connect(&connector, node).await {
            reply = client.call_admin(request.clone()).await.ok();
        }
        reply.is_some()
    })
    .await;
    reply.unwrap()
}

async fn run_founding_command(cluster: &mut TestCluster, name: &str) {
    let output = cluster.build_command(&["cluster", name]).expect_success().await;
    assert!(output.contains(&read_cluster_id(cluster).unwrap().to_string()), "{output}");
    cluster.synchronize_nodes().unwrap();
}

async fn create_room(cluster: &TestCluster, commit_count: usize) -> Ledger {
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    room.commit_durably(commit_count).await;
    room
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_wait_for_create_and_report_that() {
    let mut cluster = TestCluster::prepare_with(|_| {});
    cluster.synchronize_nodes().unwrap();
    cluster.kill_node(2).unwrap();
    let path = cluster.get_node_config_path(2);
    let node = Invocation::new(&["store", "--config", format_path(&path)]).spawn();
    wait_for_standby(&cluster, 2, StandbyReason::Empty).await;
    let report = cluster.build_command(&["status"]).run().await;
    assert!(!report.status.success() && report.stdout.contains("cluster create"), "{report:?}");
    cluster.build_command(&["cluster", "upgrade"]).expect_failure("check the mounts").await;
    let arguments = ["cluster", "wait-ready", "--timeout", "5s"];
    cluster.build_command(&arguments).expect_failure("cluster create").await;
    node.send_signal(Signal::TERM);
    let exit = node.wait_for_exit().await;
    assert!(exit.status.success() && exit.stderr.contains("cluster create"), "{exit:?}");

    let arguments = ["cluster", "create", "--timeout", "1s"];
    cluster.build_command(&arguments).expect_failure("node 2").await;
    cluster.start_node(2).unwrap();
    run_founding_command(&mut cluster, "create").await;
    create_room(&cluster, 3).await;
    cluster.build_command(&["cluster", "create"]).expect_failure("already names cluster").await;

    // A file without the id, as after an interruption, gets that of the running nodes.
    let id = read_cluster_id(&cluster);
    remove_cluster_id(&cluster);
    cluster.verify_prefix("room", 3..=3).await;
    run_founding_command(&mut cluster, "create").await;
    assert_eq!(read_cluster_id(&cluster), id);
    cluster.verify_prefix("room", 3..=3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_create_that_published_to_one_node_is_completed_after_a_crash_of_all() {
    let mut cluster = TestCluster::prepare_with(|_| {});
    cluster.synchronize_nodes().unwrap();
    let AdminReply::Standby(report) = send_request(&cluster, 0, FoundingRequest::GetReport).await
    else {
        panic!("node 0 is not in standby");
    };
    // The later token is that of a concurrent command, which ends before it publishes.
    let tokens = [1, 2].map(|byte| ClusterId([byte; 16]));
    for (token, index) in tokens.into_iter().flat_map(|it| (0..3).map(move |index| (it, index))) {
        send_request(&cluster, index, FoundingRequest::Prepare(token)).await;
    }
    [1, 2].into_iter().for_each(|index| cluster.kill_node(index).unwrap());
    let mut map = report.initial_map.unwrap();
    std::sync::Arc::make_mut(&mut map).cluster_id = Some(tokens[0]);
    let voters = map.nodes.iter().map(|node| node.id).collect();
    send_request(&cluster, 0, FoundingRequest::Publish(Founding { map, voters, next_node_id: 0 }))
        .await;
    cluster.kill_node(0).unwrap();
    (0..3).for_each(|index| cluster.start_node(index).unwrap());

    run_founding_command(&mut cluster, "create").await;
    assert_eq!(read_cluster_id(&cluster), Some(tokens[0]));
    wait_until_healthy(&cluster).await;
    create_room(&cluster, 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_creation_refuses_the_disks_and_hosts_of_the_first() {
    let mut cluster = TestCluster::start().await;
    create_room(&cluster, 20).await.database.close().await.unwrap();
    let old_config = fs::read(cluster.get_config_path()).unwrap();
    // This host has no id in its file, and keeps that of the first cluster.
    remove_cluster_id(&cluster);
    let old_host = cluster.connect_host_with(|c| c.open_timeout = Duration::from_secs(2)).await;
    old_host.list("").await.unwrap();
    swap_directories(&mut cluster, "old", "new");
    run_founding_command(&mut cluster, "create").await;
    let mut room = create_room(&cluster, 5).await;
    let error = old_host.open_or_create("room").await.unwrap_err();
    assert!(matches!(error, Error::Unavailable(_)), "{error}");

    cluster.wait_until_ready().await.unwrap();
    swap_directory(&mut cluster, 0, "new", "old");
    wait_for_status(&cluster, "node 0 is refused", |status| {
        status.to_string().contains(&read_cluster_id(&cluster).unwrap().to_string())
            && status.nodes[0]
                .error
                .as_ref()
                .is_some_and(|error| error.contains("belongs to cluster"))
    })
    .await;
    room.commit_durably(5).await;
    // Two old disks are no quorum of the new cluster, and do not replace the third member's logs.
    swap_directory(&mut cluster, 1, "new", "old");
    let new_host = cluster.connect_host_with(|c| c.open_timeout = Duration::from_secs(2)).await;
    assert!(new_host.list("").await.is_err());
    [0, 1].into_iter().for_each(|index| swap_directory(&mut cluster, index, "old", "new"));
    cluster.wait_until_ready().await.unwrap();
    cluster.verify_prefix("room", 10..=10).await;

    swap_directories(&mut cluster, "new", "old");
    fs::write(cluster.get_config_path(), old_config).unwrap();
    cluster.synchronize_nodes().unwrap();
    cluster.wait_until_ready().await.unwrap();
    cluster.verify_prefix("room", 20..=20).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_is_created_again_after_its_nodes_have_changed() {
    let mut cluster = TestCluster::start().await;
    add_node(&mut cluster).await;
    remove_node(&mut cluster, NodeId(0)).await;
    let ids = [1, 2, 3].map(NodeId);
    ids.into_iter().for_each(|id| destroy_node(&mut cluster, id));
    (1..4).for_each(|index| cluster.start_node(index).unwrap());
    remove_cluster_id(&cluster);
    run_founding_command(&mut cluster, "create").await;
    let status = wait_until_healthy(&cluster).await;
    assert_eq!(status.nodes.iter().map(|node| node.id).collect::<Vec<_>>(), ids);
    create_room(&cluster, 3).await;
    cluster.verify_prefix("room", 3..=3).await;
}

/// The copies that wait for the repair rate must not keep their node's data directory locked.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_suspends_nodes_that_send_copies() {
    let storage = toml::toml! { repair_mib_per_s = 1 };
    let mut cluster = TestCluster::start_with(|options| options.storage = Some(storage)).await;
    create_room(&cluster, 10).await.database.close().await.unwrap();
    let host = cluster.connect_host().await;
    for index in 0..24 {
        let database = host.open_or_create(&format!("large/{index}")).await.unwrap();
        let sql = "CREATE TABLE t AS SELECT randomblob(500000)";
        database.transaction(|tx| tx.execute_batch(sql)).durable().await.unwrap();
        database.close().await.unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
    destroy_node(&mut cluster, NodeId(0));
    cluster.start_node(0).unwrap();
    wait_for_status(&cluster, "node 0 copies its shards", |status| {
        let shards = status.nodes[0].status.iter().flat_map(|it| &it.incomplete_shards);
        shards.filter(|(_, condition)| condition.is_voting()).count() > 4
    })
    .await;
    run_founding_command(&mut cluster, "restore").await;
    cluster.verify_prefix("room", 10..=10).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_refuses_the_replaced_disks_and_expires_their_tickets() {
    let mut cluster = TestCluster::start().await;
    let mut room = create_room(&cluster, 10).await;
    (0..3).for_each(|index| copy_directory(&mut cluster, index));
    let ticket = room.commit_next().await.unwrap();
    room.commit_durably(30).await;
    let old_id = read_cluster_id(&cluster);

    swap_directories(&mut cluster, "old", "copy");
    run_founding_command(&mut cluster, "restore").await;
    assert_ne!(read_cluster_id(&cluster), old_id);
    let mut room = Ledger::recover(&cluster.connect_host().await, "room", 10..=10).await;
    assert_eq!(room.database.get_outcome(ticket.id()).unwrap(), Outcome::Expired);
    room.commit_durably(5).await;
    wait_until_healthy(&cluster).await;

    swap_directory(&mut cluster, 0, "copy", "old");
    room.commit_durably(5).await;
    cluster.verify_prefix("room", 20..=20).await;
    swap_directory(&mut cluster, 0, "old", "empty");
    cluster.wait_until_ready().await.unwrap();
    cluster.kill_node(2).unwrap();
    cluster.verify_prefix("room", 20..=20).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_the_copies_lack_is_added_again_under_a_new_id() {
    let mut cluster = TestCluster::start().await;
    create_room(&cluster, 10).await.database.close().await.unwrap();
    (0..3).for_each(|index| copy_directory(&mut cluster, index));
    add_node(&mut cluster).await;
    cluster.kill_node(3).unwrap();
    swap_directories(&mut cluster, "old", "copy");
    run_founding_command(&mut cluster, "restore").await;

    add_node(&mut cluster).await;
    let status = wait_until_healthy(&cluster).await;
    assert_eq!(status.nodes.iter().map(|node| node.id.0).collect::<Vec<_>>(), [0, 1, 2, 4]);
    cluster.verify_prefix("room", 10..=10).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_accepts_copies_of_different_ages() {
    let mut cluster = TestCluster::start().await;
    let mut room = create_room(&cluster, 10).await;
    [0, 1].into_iter().for_each(|index| copy_directory(&mut cluster, index));
    for index in [0, 1] {
        cluster.kill_node(index).unwrap();
        room.commit_durably(5).await;
        cluster.start_node(index).unwrap();
        cluster.wait_until_ready().await.unwrap();
    }
    copy_directory(&mut cluster, 2);
    swap_directories(&mut cluster, "old", "copy");
    run_founding_command(&mut cluster, "restore").await;
    cluster.verify_prefix("room", 20..=20).await;
    wait_until_healthy(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_interrupted_restore_lapses_without_a_token_and_is_repeated_with_one() {
    let mut cluster = TestCluster::start().await;
    let mut room = create_room(&cluster, 10).await;
    let suspend_nodes = async |cluster: &TestCluster| {
        for index in 0..3 {
            send_request(cluster, index, FoundingRequest::Suspend).await;
            wait_for_standby(cluster, index, StandbyReason::AwaitsRestore).await;
        }
    };
    suspend_nodes(&cluster).await;
    cluster.wait_until_ready().await.unwrap();
    room.commit_durably(5).await;

    suspend_nodes(&cluster).await;
    send_request(&cluster, 0, FoundingRequest::Prepare(ClusterId([1; 16]))).await;
    cluster.kill_node(0).unwrap();
    cluster.start_node(0).unwrap();
    wait_for_standby(&cluster, 0, StandbyReason::AwaitsRestore).await;
    run_founding_command(&mut cluster, "restore").await;
    cluster.verify_prefix("room", 15..=15).await;
}
