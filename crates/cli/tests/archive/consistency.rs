//! Points under load, while nodes fail and shards move.

use std::time::Duration;

use pagegate_archive::{PointSelector, Requirement};
use pagegate_protocol::DatabaseName;
use pagegate_protocol::admin::Fault;

use crate::points::{Ring, assert_ledger, read_ledger};
use crate::support::ledger::Ledger;
use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};
use crate::{create_point, start_cluster};

/// Takes a point, which must have each ticket from before the request and no commit from after it.
async fn check_point(cluster: &TestCluster, archive: &pagegate_archive::Archive, rings: &[Ring]) {
    rings[0].wait_for_commits(7).await;
    let counts_before: Vec<_> = rings.iter().map(Ring::get_resolved_count).collect();
    let point = create_point(cluster, archive).await;
    let counts_after: Vec<_> = rings.iter().map(Ring::get_resolved_count).collect();
    for ((ring, before), after) in rings.iter().zip(counts_before).zip(counts_after) {
        let length = ring.verify_point(&point).await;
        assert!(
            (before..=after + 1).contains(&length),
            "{length} commits, not {before} to {after}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_point_is_of_one_instant_while_each_node_fails_in_turn() {
    let (mut cluster, archive) = start_cluster(|options| {
        options.latency = "0ms..8ms".parse().unwrap();
        options.storage = Some(toml::toml! {
            checkpoint_wal_mib = 1
            checkpoint_interval = "100ms"
        });
    })
    .await;
    let host = cluster.connect_host().await;
    let mut rings = [Ring::start(&host, "a").await, Ring::start(&host, "b").await];
    for index in 0..3 {
        check_point(&cluster, &archive, &rings).await;
        cluster.kill_node(index).unwrap();
        check_point(&cluster, &archive, &rings).await;
        if index == 1 {
            std::fs::remove_dir_all(cluster.get_node_directory(index)).unwrap();
        }
        cluster.start_node(index).unwrap();
        check_point(&cluster, &archive, &rings).await;
        cluster.wait_until_ready().await.unwrap();
    }
    cluster.inject_fault(Some(0), Fault::StallDisk(UNTIL_CLEARED)).await;
    check_point(&cluster, &archive, &rings).await;
    cluster.inject_fault(None, Fault::Clear).await;
    cluster.pause_node(2).unwrap();
    check_point(&cluster, &archive, &rings).await;
    cluster.resume_node(2).unwrap();
    check_point(&cluster, &archive, &rings).await;
    for ring in &mut rings {
        ring.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn points_continue_while_a_node_is_removed() {
    let (cluster, archive) = start_cluster(|options| options.node_count = 4).await;
    let mut rings = [Ring::start(&cluster.connect_host().await, "a").await];
    check_point(&cluster, &archive, &rings).await;
    let command = cluster.build_command(&["cluster", "remove-node", "--node", "1"]);
    let removal = tokio::spawn(command.expect_success());
    while !removal.is_finished() {
        check_point(&cluster, &archive, &rings).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    removal.await.unwrap();
    check_point(&cluster, &archive, &rings).await;
    rings[0].stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_without_a_quorum_leaves_the_others_their_history() {
    let (mut cluster, archive) = start_cluster(|options| options.node_count = 5).await;
    let host = cluster.connect_host().await;
    let mut ledgers = Vec::new();
    for index in 0..20 {
        ledgers.push(Ledger::create(&host, &format!("room/{index}")).await);
    }
    let consistent_id = create_point(&cluster, &archive).await.get_summary().id;
    for ledger in &mut ledgers {
        ledger.commit_durably(3).await;
    }
    cluster.get_admin().get_cluster_status().await;
    let map = cluster.get_admin().get_map();
    let get_id = |name: &str| name.parse::<DatabaseName>().unwrap().to_id();
    // A majority of the controller's voters must remain, whichever three they are.
    let leader = cluster.get_admin().get_archive_status().await.unwrap().0;
    let voters =
        cluster.get_admin().get_controller_status(leader).await.unwrap().leader.unwrap().voters;
    let pairs = map
        .shards
        .iter()
        .flat_map(|it| [[0, 1], [0, 2], [1, 2]].map(|pair| pair.map(|slot| it.members[slot])));
    let mut pairs =
        pairs.filter(|pair| voters.len() == 5 || !pair.iter().all(|id| voters.contains(id)));
    let stopped = pairs.find(|pair| !pair.contains(&leader)).unwrap();
    stopped.iter().for_each(|id| cluster.kill_node(id.0 as usize).unwrap());

    let command = cluster.build_command(&["history", "create-point"]);
    command.expect_failure("shards are not consistent").await;
    let find_latest = |requirement| archive.find_point(&PointSelector::Latest, requirement);
    let point = find_latest(Requirement::Databases(&[])).await.unwrap();
    assert!(!point.get_summary().is_consistent);
    for Ledger { name, .. } in &ledgers {
        let members = map.get_members(map.get_shard(get_id(name)));
        if stopped.iter().all(|id| members.contains(id)) {
            read_ledger(&point, name, 0..=3).await.unwrap().unwrap();
        } else {
            assert_ledger(&point, name, 3).await;
        }
    }
    assert_eq!(find_latest(Requirement::Consistent).await.unwrap().get_summary().id, consistent_id);
    assert!(cluster.build_command(&["history"]).expect_success().await.contains("not consistent"));
}

#[tokio::test(flavor = "multi_thread")]
async fn after_an_accepted_loss_new_points_follow_the_cluster_and_old_ones_keep_the_lost_commits() {
    let (mut cluster, archive) = start_cluster(|_| {}).await;
    let host = cluster.connect_host().await;
    let mut ledger = Ledger::create(&host, "room").await;
    ledger.commit_durably(3).await;
    cluster.kill_node(2).unwrap();
    ledger.commit_durably(20).await;
    let before = create_point(&cluster, &archive).await;
    drop((ledger, host));
    for index in [0, 1] {
        cluster.kill_node(index).unwrap();
        std::fs::remove_dir_all(cluster.get_node_directory(index)).unwrap();
    }
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    let has_loss = async || cluster.get_admin().get_cluster_status().await.has_unaccepted_loss();
    wait_until("the loss is reported", has_loss).await;
    cluster.build_command(&["cluster", "accept-loss"]).expect_success().await;
    cluster.wait_until_ready().await.unwrap();

    // Node 2 may have missed any of the first commits too.
    read_ledger(&create_point(&cluster, &archive).await, "room", 0..=3).await.unwrap();
    assert_ledger(&before, "room", 23).await;
}
