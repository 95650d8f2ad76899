//! `cluster upgrade`: what it leaves unchanged, the disks that it leaves out, and crashes during it.

use std::fs;
use std::time::Duration;

use pagegate_protocol::NodeId;
use pagegate_protocol::founding::StandbyReason;
use pagegate_transport::ClusterConfig;

use crate::support::{TestCluster, wait_until};
use crate::{
    NODE_COUNT, assert_expected_contents, copy_data_directory, get_fixture_directory, read_files,
    restore_cluster, wait_for_idle_controller,
};

const VERSIONS: [&str; 3] = ["1", "2", "2-markers"];

async fn wait_for_standby(cluster: &TestCluster, index: usize, expected: StandbyReason) {
    wait_until("the node is in standby", async || {
        let status = cluster.get_admin().get_node_status(NodeId(index as u32)).await;
        status.is_ok_and(|status| status.standby == Some(expected))
    })
    .await;
}

fn read_config(cluster: &TestCluster) -> ClusterConfig {
    ClusterConfig::from_file(cluster.get_config_path()).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_file_changes_until_the_upgrade_can_publish() {
    for version in VERSIONS {
        let mut cluster = restore_cluster(version).await;
        let directories = [0, 1, 2].map(|index| cluster.get_node_directory(index));
        let files = directories.each_ref().map(|directory| read_files(directory));
        for index in 0..NODE_COUNT {
            if index == 2 {
                let arguments = ["cluster", "upgrade", "--timeout", "1s"];
                cluster.build_command(&arguments).expect_failure("node 2").await;
            }
            cluster.start_node(index).unwrap();
            wait_for_standby(&cluster, index, StandbyReason::AwaitsUpgrade).await;
        }
        let report = cluster.build_command(&["status"]).run().await.stdout;
        assert!(report.contains("pagegate cluster upgrade"), "{report}");
        cluster.build_command(&["cluster", "create"]).expect_failure("is not empty").await;
        assert!(directories.each_ref().map(|directory| read_files(directory)) == files);

        for _ in 0..2 {
            cluster.build_command(&["cluster", "upgrade"]).expect_success().await;
            assert_expected_contents(&cluster, version).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upgrade_with_two_missing_mounts_is_refused() {
    let mut cluster = restore_cluster("2-markers").await;
    [0, 1].into_iter().for_each(|it| fs::remove_dir_all(cluster.get_node_directory(it)).unwrap());
    (0..NODE_COUNT).for_each(|index| cluster.start_node(index).unwrap());
    cluster.build_command(&["cluster", "upgrade"]).expect_failure("no two intact members").await;
    assert_eq!(read_config(&cluster).cluster_id, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_missed_the_upgrade_is_kept_and_does_not_vote() {
    let (version, mut cluster) = ("2-markers", restore_cluster("2-markers").await);
    let directory = cluster.get_node_directory(0);
    fs::remove_dir_all(&directory).unwrap();
    (0..NODE_COUNT).for_each(|index| cluster.start_node(index).unwrap());
    cluster.wait_until_ready().await.unwrap();

    cluster.kill_node(0).unwrap();
    let (source, config) = (get_fixture_directory(version).join("node-0"), read_config(&cluster));
    copy_data_directory(&source, &directory, &config.load_authority_id().unwrap());
    let files = read_files(&directory);
    cluster.start_node(0).unwrap();
    wait_for_standby(&cluster, 0, StandbyReason::Excluded(config.cluster_id.unwrap())).await;
    assert_expected_contents(&cluster, version).await;
    assert!(read_files(&directory) == files);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upgrade_continues_without_a_lost_node() {
    let mut cluster = restore_cluster("2").await;
    [1, 2].into_iter().for_each(|index| cluster.start_node(index).unwrap());
    cluster.build_command(&["cluster", "upgrade", "--lost", "0"]).expect_success().await;
    cluster.build_command(&["cluster", "declare-intact"]).expect_success().await;
    assert_expected_contents(&cluster, "2").await;
}

/// The simulation's tests end a node's part at each of its disk operations.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upgrade_is_completed_after_a_kill_of_the_command_and_every_node() {
    for (index, delay_ms) in (0..NODE_COUNT).zip([0, 2, 10]) {
        let mut cluster = restore_cluster(VERSIONS[index]).await;
        (0..NODE_COUNT).for_each(|index| cluster.start_node(index).unwrap());
        let command = cluster.build_command(&["cluster", "upgrade"]).spawn();
        let directory = cluster.get_node_directory(index);
        let root = fs::read(directory.join("manifest-a")).unwrap();
        while !directory.join("founding").exists()
            && fs::read(directory.join("manifest-a")).unwrap() == root
        {
            tokio::task::yield_now().await;
        }
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        drop(command);
        (0..NODE_COUNT).for_each(|index| cluster.kill_node(index).unwrap());
        (0..NODE_COUNT).for_each(|index| cluster.start_node(index).unwrap());
        cluster.build_command(&["cluster", "upgrade"]).expect_success().await;
        assert_expected_contents(&cluster, VERSIONS[index]).await;
        wait_for_idle_controller(&cluster).await;
    }
}
