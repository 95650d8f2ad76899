//! Voters that are down, or that return with less than they stored.

use std::fs;
use std::path::Path;

use pagegate_controller::message::WaitReason;

use super::addresses::{build_set_address, choose_address};
use pagegate_protocol::ShardId;

use super::*;

pub fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

fn is_waiting_for(status: &ClusterStatus, id: u32, peer: u32) -> bool {
    let expected = Phase::Recovering(WaitReason::Peers(vec![NodeId(peer)]));
    status.get_node(NodeId(id)).unwrap().controller_phase == Some(expected)
}

/// Makes every later write of the controller's state on node `index` fail.
fn block_state_file(cluster: &TestCluster, index: usize) {
    fs::create_dir(cluster.get_node_directory(index).join("controller.new")).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_opens_moves_and_restarts_go_on_without_a_quorum_of_voters() {
    let mut cluster = start_cluster(3).await;
    let load = Load::start(&cluster).await;
    for index in [0, 1] {
        cluster.kill_node(index).unwrap();
        block_state_file(&cluster, index);
        cluster.start_node(index).unwrap();
        cluster.wait_until_ready().await.unwrap();
    }
    let status =
        wait_for_status(&cluster, "no node leads", |status| status.controller.is_none()).await;
    let is_complete = |shard| status.count_complete_replicas(ShardId(shard as u32)) == 3;
    assert!((0..status.shard_count).all(is_complete), "{status}");
    // A host's report that a restarted node was silent holds for 3 s.
    wait_for_status(&cluster, "no report remains", |status| status.under_replicated_shards == 0)
        .await;

    load.expect_progress().await;
    let mut ledger = Ledger::create(&cluster.connect_host().await, "moved").await;
    ledger.commit_durably(5).await;
    let mut moved = Ledger::recover(&cluster.connect_host().await, "moved", 5..=5).await;
    moved.commit_durably(5).await;
    load.verify(&cluster).await;
    let text = cluster.build_command(&["status"]).expect_success().await;
    assert!(text.contains("controller: no leader"), "{text}");

    for index in [0, 1] {
        fs::remove_dir(cluster.get_node_directory(index).join("controller.new")).unwrap();
    }
    wait_until_healthy(&cluster).await;
}

/// Nodes 0 and 1 commit a map that node 2 misses. Then node 1 forgets it while node 0 is down.
/// Nodes 1 and 2 are a majority, and would give the same version to another map.
async fn assert_voter_waits_after_state_loss(damage: impl FnOnce(&Path, &Path)) {
    let mut cluster = start_cluster_with_timeout(3, "10m").await;
    let load = Load::start(&cluster).await;
    let (directory, backup) = (cluster.get_node_directory(1), cluster.get_scratch_path("backup"));
    cluster.kill_node(1).unwrap();
    copy_directory(&directory, &backup);
    cluster.start_node(1).unwrap();
    wait_until_healthy(&cluster).await;

    cluster.pause_node(2).unwrap();
    cluster.build_command(&["cluster", "add-node"]).expect_success().await;
    cluster.pause_node(0).unwrap();
    cluster.kill_node(1).unwrap();
    damage(&directory, &backup);
    cluster.start_node(1).unwrap();
    cluster.resume_node(2).unwrap();
    wait_for_status(&cluster, "node 1 waits for node 0", |status| is_waiting_for(status, 1, 0))
        .await;
    // This status takes longer than an election, because node 0 does not answer.
    let status = cluster.get_admin().get_cluster_status().await;
    assert!(status.controller.is_none() && is_waiting_for(&status, 1, 0), "{status}");

    cluster.resume_node(0).unwrap();
    wait_until_healthy(&cluster).await;
    // Node 1 has recovered the entry, and now commits with node 2 alone.
    cluster.kill_node(0).unwrap();
    cluster.build_command(&["cluster", "add-node"]).expect_success().await;
    wait_for_status(&cluster, "the map has both nodes", |status| status.nodes.len() == 5).await;
    load.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voter_with_an_empty_disk_waits_for_its_peers() {
    assert_voter_waits_after_state_loss(|directory, _| fs::remove_dir_all(directory).unwrap())
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voter_with_an_old_disk_waits_for_its_peers() {
    assert_voter_waits_after_state_loss(|directory, backup| {
        fs::remove_dir_all(directory).unwrap();
        copy_directory(backup, directory);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voter_with_a_damaged_state_file_waits_for_its_peers() {
    assert_voter_waits_after_state_loss(|directory, _| {
        let mut bytes = fs::read(directory.join("controller")).unwrap();
        bytes[20] ^= 1;
        fs::write(directory.join("controller"), bytes).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_nodes_restart_during_a_rebalancing() {
    let mut cluster = start_cluster(4).await;
    let load = Load::start(&cluster).await;
    add_node(&mut cluster).await;
    let before = wait_for_status(&cluster, "a shard moves", |status| status.map_version > 2).await;

    (0..5).for_each(|index| cluster.kill_node(index).unwrap());
    (0..5).for_each(|index| cluster.start_node(index).unwrap());
    let after = wait_for_status(&cluster, "the loads are equal", |status| {
        status.is_controller_idle()
            && get_leader(status).voters.len() == 5
            && list_replica_counts(status).iter().all(|count| (9..=10).contains(count))
    })
    .await;
    assert!(after.map_version >= before.map_version);
    wait_until_healthy(&cluster).await;
    load.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn loss_of_every_state_file_does_not_start_a_second_history() {
    let mut cluster = start_cluster(3).await;
    let load = Load::start(&cluster).await;
    cluster.build_command(&["cluster", "add-node"]).expect_success().await;
    wait_for_status(&cluster, "every node has stored the map", |status| {
        status.nodes.iter().flat_map(|node| &node.status).all(|status| status.map_version == 2)
    })
    .await;
    for index in 0..3 {
        cluster.kill_node(index).unwrap();
        fs::remove_file(cluster.get_node_directory(index).join("controller")).unwrap();
    }
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    let expected = Phase::Recovering(WaitReason::LostLog { log_version: 0, served_version: 2 });
    wait_for_status(&cluster, "every voter has detected the loss", |status| {
        status.nodes.iter().take(3).all(|node| node.controller_phase.as_ref() == Some(&expected))
    })
    .await;
    load.expect_progress().await;

    cluster.synchronize_nodes().unwrap();
    cluster.wait_until_ready().await.unwrap();
    cluster.build_command(&["cluster", "reset-controller"]).expect_success().await;
    wait_for_status(&cluster, "the controller works again", |status| {
        status.is_controller_idle()
            && get_leader(status).voters.len() == 3
            && list_replica_counts(status) == [12; 4]
    })
    .await;
    load.verify(&cluster).await;
}

/// The manual's procedure for "The controller is down".
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_lost_machines_of_three_are_replaced_after_a_reset() {
    let mut cluster = start_cluster(3).await;
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 7").await;
    cluster.wait_until_ready().await.unwrap();
    let addresses = [choose_address(&cluster, 0).await, choose_address(&cluster, 1).await];
    [0, 1].into_iter().for_each(|id| destroy_node(&mut cluster, NodeId(id)));
    wait_for_status(&cluster, "no node leads", |status| status.controller.is_none()).await;
    cluster.build_command(&["cluster", "reset-controller", "--lost", "0,1"]).expect_success().await;

    for (index, address) in addresses.iter().enumerate() {
        build_set_address(&cluster, index, address).expect_success().await;
    }
    cluster.synchronize_nodes().unwrap();
    [0, 1].into_iter().for_each(|index| cluster.start_node(index).unwrap());
    wait_for_status(&cluster, "the loss is reported", |status| {
        status.to_string().contains("lost state")
    })
    .await;
    cluster.build_command(&["cluster", "accept-loss"]).expect_success().await;
    wait_for_status(&cluster, "the controller has three voters", |status| {
        status.is_controller_idle() && get_leader(status).voters.len() == 3
    })
    .await;
    assert_eq!(cluster.run_sql("room", "SELECT * FROM t").await, "7\n");
}
