//! Files that disappear or are replaced, under a running node or between two starts.

use std::fs;
use std::time::Duration;

use pagegate::Error;

use crate::support::ledger::Ledger;
use crate::support::{TestCluster, wait_until};
use crate::{close_ledgers, get_node_status, verify_counts, wait_for_status};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_files_are_removed_acknowledges_nothing_and_exits() {
    let mut cluster = TestCluster::start().await;
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    room.commit_durably(10).await;
    cluster.kill_node(2).unwrap();
    cluster.pause_node(0).unwrap();
    let ticket = room.commit_next().await.unwrap();
    fs::remove_dir_all(cluster.get_node_directory(0)).unwrap();
    cluster.resume_node(0).unwrap();
    tokio::select! {
        biased;
        result = ticket.clone() => panic!("the ticket settled with one stored copy: {result:?}"),
        () = wait_until("the node has exited", async || !cluster.reap_exited_nodes().is_empty()) => {}
    }
    [0, 2].into_iter().for_each(|index| cluster.start_node(index).unwrap());
    ticket.await.unwrap();
    verify_counts(&cluster, &close_ledgers(vec![room]).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_missing_mounts_give_no_cluster_until_the_data_returns() {
    let mut cluster = TestCluster::start().await;
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    room.commit_durably(10).await;
    let counts = close_ledgers(vec![room]).await;
    let paths =
        [0, 1, 2].map(|i| (cluster.get_node_directory(i), cluster.get_scratch_path(i.to_string())));
    let host = cluster.connect_host_with(|c| c.open_timeout = Duration::from_secs(3)).await;
    for (index, (directory, unmounted)) in paths.iter().enumerate() {
        cluster.kill_node(index).unwrap();
        fs::rename(directory, unmounted).unwrap();
    }
    // The second start finds the directories that the first one has created.
    for _ in 0..2 {
        for index in 0..3 {
            cluster.start_node(index).unwrap();
            wait_for_status(&cluster, index, "the node has started", |_| true).await;
        }
        let error = host.open_or_create("room").await.unwrap_err();
        assert!(matches!(error, Error::Unavailable(_)), "{error}");
        assert!(cluster.find_wait_reason().await.unwrap().is_some());
        for index in 0..3 {
            assert_eq!(get_node_status(&cluster, index).await.map_version, 0);
        }
        (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    }
    for (directory, unmounted) in &paths[..2] {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(unmounted, directory).unwrap();
    }
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    cluster.wait_until_ready().await.unwrap();
    verify_counts(&cluster, &counts).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_root_of_a_peer_in_one_copy_is_replaced() {
    let storage = toml::toml! { checkpoint_interval = "100ms" scrub_interval = "100ms" };
    let mut cluster = TestCluster::start_with(|options| options.storage = Some(storage)).await;
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    room.commit_durably(10).await;
    cluster.kill_node(0).unwrap();
    let count = get_node_status(&cluster, 1).await.checkpoint_count;
    wait_for_status(&cluster, 1, "later checkpoints", |status| {
        status.checkpoint_count > 2 * count + 10
    })
    .await;
    cluster.pause_node(1).unwrap();
    let [own, peer] = [0, 1].map(|index| cluster.get_node_directory(index).join("manifest-b"));
    fs::write(own, fs::read(peer).unwrap()).unwrap();
    cluster.resume_node(1).unwrap();
    cluster.start_node(0).unwrap();
    cluster.wait_until_ready().await.unwrap();
    cluster.kill_node(2).unwrap();
    verify_counts(&cluster, &close_ledgers(vec![room]).await).await;
}
