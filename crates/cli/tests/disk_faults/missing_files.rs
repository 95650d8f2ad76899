//! Files that disappear or are replaced, under a running node or between two starts.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use pagegate::{Error, OpenOptions};
use pagegate_protocol::admin::{Fault, ShardCondition};
use pagegate_protocol::{DatabaseName, NodeId};

use crate::support::command::Invocation;
use crate::support::ledger::Ledger;
use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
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

/// Starts node `index` on the directory `mount`, which may be absent, and moves its own to `unmount`.
fn swap_directory(cluster: &mut TestCluster, index: usize, unmount: &str, mount: &str) {
    let directory = cluster.get_node_directory(index);
    let [unmounted, mounted] =
        [unmount, mount].map(|name| cluster.get_scratch_path(format!("{name}-{index}")));
    fs::rename(&directory, unmounted).unwrap();
    fs::create_dir_all(&mounted).unwrap();
    fs::rename(mounted, directory).unwrap();
    cluster.start_node(index).unwrap();
}

async fn find_members(cluster: &TestCluster, name: &str) -> [NodeId; 3] {
    let shards = cluster.get_admin().get_cluster_status().await.shards;
    let id = name.parse::<DatabaseName>().unwrap().to_id();
    shards[cluster.get_admin().get_map().get_shard(id).0 as usize]
}

async fn wait_for_operator(cluster: &TestCluster, index: usize, shard_count: usize) {
    wait_for_status(cluster, index, "the shards report lost state", |status| {
        let conditions = status.incomplete_shards.iter().map(|(_, condition)| condition);
        conditions.filter(|it| matches!(it, ShardCondition::WaitingForOperator(_))).count()
            >= shard_count
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shard_on_three_missing_mounts_is_unavailable_until_they_return_in_turn() {
    let mut cluster = TestCluster::start_with(|options| options.node_count = 4).await;
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    room.commit_durably(10).await;
    let counts = close_ledgers(vec![room]).await;
    let members = find_members(&cluster, "room").await.map(|node| node.0 as usize);
    let host = cluster.connect_host_with(|c| c.open_timeout = Duration::from_secs(2)).await;
    members.iter().for_each(|index| cluster.kill_node(*index).unwrap());
    members.iter().for_each(|index| swap_directory(&mut cluster, *index, "data", "empty"));
    wait_for_operator(&cluster, members[0], 1).await;
    for index in members {
        if index != members[2] {
            let error = host.open_or_create("room").await.unwrap_err();
            assert!(matches!(error, Error::Unavailable(_)), "{error}");
        }
        cluster.kill_node(index).unwrap();
        swap_directory(&mut cluster, index, "empty", "data");
        wait_for_status(&cluster, index, "the node has started", |_| true).await;
    }
    cluster.wait_until_ready().await.unwrap();
    verify_counts(&cluster, &counts).await;
}

/// Starts nodes 0 and 1 on empty directories.
fn lose_two_disks(cluster: &mut TestCluster) {
    [0, 1].into_iter().for_each(|index| cluster.kill_node(index).unwrap());
    [0, 1].into_iter().for_each(|index| swap_directory(cluster, index, "old", "new"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accept_loss_waits_for_members_that_do_not_know_of_their_loss_yet() {
    let mut cluster = TestCluster::start().await;
    let nodes = vec![NodeId(0), NodeId(1)];
    let partition = Fault::Partition { hosts: false, nodes, duration: UNTIL_CLEARED };
    cluster.inject_fault(Some(2), partition).await;
    lose_two_disks(&mut cluster);
    for index in [0, 1] {
        wait_for_status(&cluster, index, "the node has started", |_| true).await;
    }
    let end_partition = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.inject_fault(Some(2), Fault::Clear).await;
    };
    let accept = cluster.get_admin().accept_loss_with(None, UNTIL_CLEARED);
    let (result, ()) = tokio::join!(await_with_timeout("the acceptance", accept), end_partition);
    result.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_wait_after_accept_loss_outlasts_an_announcement_interval() {
    let mut cluster = TestCluster::start().await;
    lose_two_disks(&mut cluster);
    wait_for_operator(&cluster, 0, cluster.get_admin().get_map().shards.len()).await;
    let start_time = Instant::now();
    let error = cluster.get_admin().wait_until_available().await.unwrap_err();
    assert!(error.to_string().contains("still unavailable"), "{error}");
    assert!(start_time.elapsed() > Duration::from_secs(6), "{:?}", start_time.elapsed());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_returns_after_an_accepted_loss_does_not_replace_later_commits() {
    let mut cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    close_ledgers(vec![Ledger::create(&host, "room").await]).await;
    // A restart makes node 2 catch up, so that the remaining disk has the schema.
    cluster.kill_node(2).unwrap();
    cluster.start_node(2).unwrap();
    cluster.wait_until_ready().await.unwrap();
    cluster.kill_node(2).unwrap();
    // With its epoch, this generation outranks all later ones.
    let options = OpenOptions { epoch: Some(7), ..OpenOptions::default() };
    host.open_with("room", options).await.unwrap().close().await.unwrap();
    lose_two_disks(&mut cluster);
    cluster.start_node(2).unwrap();
    for index in 0..3 {
        wait_for_operator(&cluster, index, cluster.get_admin().get_map().shards.len()).await;
    }
    // The command must find the lost nodes in the map.
    let mut config: toml::Table =
        fs::read_to_string(cluster.get_config_path()).unwrap().parse().unwrap();
    (0..2).for_each(|index| config["nodes"][index]["id"] = (10 + index as i64).into());
    let config_path = cluster.get_config_path().with_file_name("partial.toml");
    fs::write(&config_path, config.to_string()).unwrap();
    Invocation::new(&["cluster", "accept-loss"]).with_cluster(&config_path).expect_success().await;

    let mut room = Ledger::recover(&cluster.connect_host().await, "room", 0..=0).await;
    room.commit_durably(10).await;
    cluster.wait_until_ready().await.unwrap();
    cluster.kill_node(0).unwrap();
    swap_directory(&mut cluster, 0, "new", "old");
    room.commit_durably(10).await;
    cluster.wait_until_ready().await.unwrap();
    cluster.kill_node(2).unwrap();
    verify_counts(&cluster, &close_ledgers(vec![room]).await).await;
}

#[tokio::test]
async fn a_local_cluster_of_an_earlier_release_is_not_created_again_on_empty_directories() {
    let mut cluster = TestCluster::prepare_with(|_| {});
    fs::remove_file(cluster.get_config_path().with_extension("uncreated")).unwrap();
    cluster.synchronize_nodes().unwrap();
    wait_until("the upgrade finds no data", async || {
        cluster.find_wait_reason().await.unwrap().unwrap().contains("check the mounts")
    })
    .await;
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

/// Returns a cluster in which every node has the pages of the closed database `room` in segments.
async fn start_cluster_with_segments() -> TestCluster {
    let storage = toml::toml! { checkpoint_interval = "100ms" };
    let cluster = TestCluster::start_with(|options| options.storage = Some(storage)).await;
    cluster.run_sql("room", "CREATE TABLE t AS SELECT randomblob(1500000) AS x;").await;
    wait_until("every node has folded the commit", async || {
        (0..3).all(|index| list_segments(&cluster, index).iter().any(|(_, size)| *size > 1_500_000))
    })
    .await;
    for index in 0..3 {
        wait_for_status(&cluster, index, "the WAL is empty", |status| status.wal_bytes == 0).await;
    }
    cluster
}

fn list_segments(cluster: &TestCluster, index: usize) -> Vec<(PathBuf, u64)> {
    let entries = fs::read_dir(cluster.get_node_directory(index)).unwrap().flatten();
    let segments = entries.filter(|it| it.file_name().to_string_lossy().starts_with("segment-"));
    segments.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len()))).collect()
}

#[tokio::test]
async fn an_export_leaves_a_node_that_cannot_open_its_segments() {
    let mut cluster = start_cluster_with_segments().await;
    let members = find_members(&cluster, "room").await;
    let index = members[0].0 as usize;
    cluster.kill_node(index).unwrap();
    for (path, _) in list_segments(&cluster, index) {
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
    }
    cluster.start_node(index).unwrap();
    wait_for_status(&cluster, index, "the node votes, and cannot read", |status| {
        status.disk_error.is_some() && status.incomplete_shards.is_empty()
    })
    .await;
    // The first quorum then has the first two slots, and the export prefers the first.
    let latency = Fault::SetLatency("300ms".parse().unwrap());
    cluster.inject_fault(Some(members[2].0), latency).await;
    let host = cluster.connect_host_with(|c| c.open_timeout = Duration::from_secs(10)).await;
    host.export("room", cluster.get_scratch_path("room.db")).await.unwrap();
}

#[tokio::test]
async fn status_fails_for_a_database_that_no_member_has_intact() {
    let mut cluster = start_cluster_with_segments().await;
    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    for index in 0..3 {
        list_segments(&cluster, index).iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
        cluster.start_node(index).unwrap();
    }
    wait_until("no node has a copy", async || {
        let report = cluster.get_admin().get_cluster_status().await.to_string();
        report.matches("an intact copy").count() == 3
    })
    .await;
    cluster.build_command(&["status", "room"]).expect_failure("unavailable").await;
    let map = cluster.get_admin().get_map();
    let get_shard = |name: &str| map.get_shard(name.parse::<DatabaseName>().unwrap().to_id());
    let mut names = (0..).map(|index| format!("room/{index}"));
    let neighbour = names.find(|name| get_shard(name) == get_shard("room")).unwrap();
    cluster.run_sql(&neighbour, "CREATE TABLE t(x);").await;
    cluster.build_command(&["status", &neighbour]).expect_success().await;
    let report = cluster.build_command(&["status"]).run().await;
    assert!(!report.status.success() && report.stdout.contains("erase no disk"), "{report:?}");
}
