//! `cluster add-node` and `cluster remove-node`.

use pagegate_controller::planner::Health;
use pagegate_protocol::admin::Fault;
use pagegate_transport::{ClusterConfig, NodeConfig};
use rustix::process::Signal;

use super::support::UNTIL_CLEARED;
use super::support::command::{Invocation, format_path};
use super::*;

fn list_configured_ids(path: &std::path::Path) -> Vec<u32> {
    ClusterConfig::from_file(path).unwrap().nodes.iter().map(|node| node.id.0).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_node_receives_its_share() {
    let mut cluster = start_cluster(3).await;
    let load = Load::start(&cluster).await;
    let stale_path = cluster.get_config_path().with_file_name("stale.toml");
    std::fs::copy(cluster.get_config_path(), &stale_path).unwrap();

    add_node(&mut cluster).await;
    wait_for_status(&cluster, "the loads are equal", |status| {
        status.is_controller_idle() && list_replica_counts(status) == [12; 4]
    })
    .await;
    wait_until_healthy(&cluster).await;
    let status = Invocation::new(&["status", "--json"]).with_cluster(&stale_path);
    let status: serde_json::Value = serde_json::from_str(&status.expect_success().await).unwrap();
    assert_eq!(status["nodes"][3]["replica_count"], 12);
    assert_eq!(status["controller"]["voters"].as_array().unwrap().len(), 3);

    // The new node must now supply one of the two votes for some shards.
    cluster.kill_node(0).unwrap();
    load.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removed_leader_can_be_switched_off_at_once() {
    let mut cluster = start_cluster(4).await;
    let load = Load::start(&cluster).await;
    let removed_id = get_leader(&wait_until_healthy(&cluster).await).id;

    remove_node(&mut cluster, removed_id).await;
    assert!(!list_configured_ids(&cluster.get_config_path()).contains(&removed_id.0));
    let status = wait_until_healthy(&cluster).await;
    assert_eq!(list_replica_counts(&status), [16; 3]);
    cluster.kill_node(status.nodes[0].id.0 as usize).unwrap();
    load.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_is_replaced_in_turn() {
    let mut cluster = start_cluster(3).await;
    let load = Load::start(&cluster).await;
    for old_index in 0..3 {
        add_node(&mut cluster).await;
        if old_index == 1 {
            let nodes = vec![NodeId(2)];
            let duration = Duration::from_secs(2);
            let fault = pagegate_protocol::admin::Fault::Partition { hosts: true, nodes, duration };
            cluster.inject_fault(Some(4), fault).await;
        }
        remove_node(&mut cluster, NodeId(old_index)).await;
        load.expect_progress().await;
    }
    assert_eq!(list_configured_ids(&cluster.get_config_path()), [3, 4, 5]);
    wait_until_healthy(&cluster).await;

    // No remaining node has the initial map in its configuration.
    destroy_node(&mut cluster, NodeId(4));
    [3, 5].into_iter().for_each(|index| cluster.kill_node(index).unwrap());
    (3..6).for_each(|index| cluster.start_node(index).unwrap());
    let status = wait_until_healthy(&cluster).await;
    assert_eq!(get_leader(&status).voters, [3, 4, 5].map(NodeId));
    load.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_changes_are_refused_and_change_nothing() {
    let cluster = start_cluster(3).await;
    let config_path = cluster.get_config_path();
    let original_text = std::fs::read_to_string(&config_path).unwrap();
    let config = ClusterConfig::from_file(&config_path).unwrap();
    let duplicate = format!("{}@other", config.nodes[0].address);
    for (arguments, expected_message) in [
        (["remove-node", "--node", "1"], "the active nodes are in 2 zones"),
        (["remove-node", "--node", "9"], "the cluster has no node 9"),
        (["add-node", "--node", &duplicate], "node 0 already has address"),
        (["add-node", "--node", "localhost@zone"], "is not HOST:PORT"),
        (["add-node", "--node", "127.0.0.1:1"], "is not HOST:PORT@ZONE"),
    ] {
        let arguments = [&["cluster"], &arguments[..]].concat();
        cluster.build_command(&arguments).expect_failure(expected_message).await;
    }
    cluster.build_command(&["cluster", "reset-controller"]).expect_failure("needs no reset").await;
    std::fs::remove_file(config.ca.with_file_name("ca.key")).unwrap();
    cluster.build_command(&["cluster", "add-node"]).expect_failure("ca.key").await;

    let request = pagegate_controller::message::OperatorRequest::RemoveNode(NodeId(0));
    let connector = config.load_connector(pagegate_protocol::Role::Host).unwrap();
    let call =
        pagegate_controller::call_controller::<u64>(&connector, &config.nodes[0], request, TIMEOUT);
    assert!(call.await.unwrap_err().to_string().contains("does not permit"));

    assert_eq!(wait_until_healthy(&cluster).await.map_version, 1);
    assert_eq!(std::fs::read_to_string(&config_path).unwrap(), original_text);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_never_started_is_removed_and_its_id_is_not_reused() {
    let mut cluster = start_cluster(3).await;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let location = format!("{}@zone-0", listener.local_addr().unwrap());
    let data_root = cluster.get_scratch_path("other-disk");
    let arguments =
        ["cluster", "add-node", "--node", &location, "--data-dir", format_path(&data_root)];
    cluster.build_command(&arguments).expect_success().await;
    let config = NodeConfig::from_file(cluster.get_node_config_path(3)).unwrap();
    assert_eq!(config.data_directory, data_root.join("node-3"));
    assert_eq!(config.build_map().unwrap().version, 0);

    remove_node(&mut cluster, NodeId(3)).await;
    add_node(&mut cluster).await;
    assert_eq!(list_configured_ids(&cluster.get_config_path()), [0, 1, 2, 4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_up_follows_the_changes_and_restarts_with_them() {
    let directory = tempfile::TempDir::new().unwrap();
    let config_path = directory.path().join("cluster.toml");
    let build_command = |arguments: &[&str]| Invocation::new(arguments).with_cluster(&config_path);
    let start = async || {
        let mut up =
            Invocation::new(&["cluster", "up", "--data-dir", format_path(directory.path())])
                .spawn();
        assert!(up.read_line().await.contains("ready with 3 nodes"));
        up
    };
    let up = start().await;
    let create = build_command(&["sql", "room", "--create"]);
    create.with_input("CREATE TABLE t (x); INSERT INTO t VALUES (42);").expect_success().await;

    build_command(&["cluster", "add-node", "--wait"]).expect_success().await;
    let status = build_command(&["status", "--json"]).expect_success().await;
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    assert_eq!(status["nodes"][3]["replica_count"], 192);
    let removal = build_command(&["cluster", "remove-node", "--node", "0"]).run().await;
    assert!(removal.status.success() && removal.stderr.contains("node 0 has"), "{removal:?}");
    up.send_signal(Signal::TERM);
    assert!(up.wait_for_exit().await.status.success());

    let _up = start().await;
    let query = build_command(&["sql", "room"]).with_input("SELECT x FROM t;");
    assert_eq!(query.expect_success().await, "42\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_node_keeps_the_volume_of_the_newest_one() {
    let cluster = start_cluster(3).await;
    let paths = [("/mnt/nvme", "/mnt/nvme"), ("/mnt/nvme/node-3", "/mnt/nvme/node-4")];
    for (index, (data_directory, expected)) in (2..).zip(paths) {
        let path = cluster.get_node_config_path(index);
        let mut table: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        table.insert("data_directory".to_owned(), data_directory.into());
        std::fs::write(path, table.to_string()).unwrap();
        cluster.build_command(&["cluster", "add-node"]).expect_success().await;
        let added = NodeConfig::from_file(cluster.get_node_config_path(index + 1)).unwrap();
        assert_eq!(added.data_directory, std::path::Path::new(expected));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removed_node_leaves_the_files_of_the_other_nodes() {
    let mut cluster = start_cluster(3).await;
    add_node(&mut cluster).await;
    add_node(&mut cluster).await;
    remove_node(&mut cluster, NodeId(3)).await;
    remove_node(&mut cluster, NodeId(0)).await;
    for index in [1, 2, 4] {
        let nodes = NodeConfig::from_file(cluster.get_node_config_path(index)).unwrap().nodes;
        let ids: Vec<_> = nodes.iter().map(|node| node.id.0).collect();
        assert_eq!(ids, [0, 1, 2, 4], "only a removed initial node stays in file {index}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn add_node_refuses_the_file_of_another_node_with_its_id() {
    let cluster = start_cluster(3).await;
    let path = cluster.get_node_config_path(3);
    std::fs::copy(cluster.get_node_config_path(2), &path).unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let location = format!("{}@d", listener.local_addr().unwrap());
    let add_node = || cluster.build_command(&["cluster", "add-node", "--node", &location]);
    add_node().expect_failure("belongs to an earlier node 3").await;
    std::fs::remove_file(&path).unwrap();
    assert!(add_node().expect_success().await.contains("Added node 3"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn add_node_waits_for_its_share_although_a_member_was_recently_down() {
    let mut cluster = start_cluster_with_timeout(3, "30s").await;
    let leader_id = get_leader(&wait_until_healthy(&cluster).await).id;
    let index = (leader_id.0 as usize + 1) % 3;
    cluster.kill_node(index).unwrap();
    let has_health =
        |health| move |status: &ClusterStatus| status.nodes[index].health == Some(health);
    wait_for_status(&cluster, "the node is suspect", has_health(Health::Suspect)).await;
    cluster.start_node(index).unwrap();
    wait_for_status(&cluster, "the node is unstable", has_health(Health::Unstable)).await;
    let mut command = cluster.build_command(&["cluster", "add-node", "--wait"]).spawn();
    assert!(command.read_line().await.contains("Added node 3"));
    cluster.synchronize_nodes().unwrap();
    assert!(command.wait_for_exit().await.status.success());
    assert_eq!(list_replica_counts(&cluster.get_admin().get_cluster_status().await), [12; 4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accept_loss_needs_no_node_without_shards() {
    let mut cluster = start_cluster_with_timeout(3, "10m").await;
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 7").await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let location = format!("{}@d", listener.local_addr().unwrap());
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    let add_node = cluster.build_command(&["cluster", "add-node", "--node", &location]);
    add_node.expect_success().await;
    wait_for_status(&cluster, "node 2 has stored the map with node 3", |status| {
        let own = status.nodes[2].status.as_ref();
        status.map_version > 1 && own.is_some_and(|it| it.map_version == status.map_version)
    })
    .await;
    [0, 1].into_iter().for_each(|id| destroy_node(&mut cluster, NodeId(id)));
    [0, 1].into_iter().for_each(|index| cluster.start_node(index).unwrap());
    wait_for_status(&cluster, "the loss is reported", ClusterStatus::has_unaccepted_loss).await;
    cluster.build_command(&["cluster", "accept-loss"]).expect_success().await;
    assert_eq!(cluster.get_admin().get_cluster_status().await.unavailable_shards, 0);
}

/// The owner of the lost commits gets no acknowledgement until its `durability_timeout`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accept_loss_succeeds_beside_the_owner_of_the_lost_commits() {
    let mut cluster = start_cluster_with_timeout(3, "10m").await;
    let host =
        cluster.connect_host_with(|it| it.durability_timeout = Duration::from_secs(50)).await;
    let nodes = vec![NodeId(0), NodeId(1)];
    let fault = Fault::Partition { hosts: true, nodes, duration: UNTIL_CLEARED };
    cluster.inject_fault(Some(2), fault).await;
    let mut ledger = Ledger::create(&host, "room").await;
    ledger.commit_durably(3).await;
    [0, 1].into_iter().for_each(|id| destroy_node(&mut cluster, NodeId(id)));
    cluster.inject_fault(Some(2), Fault::Clear).await;
    [0, 1].into_iter().for_each(|index| cluster.start_node(index).unwrap());
    wait_for_status(&cluster, "the loss is reported", ClusterStatus::has_unaccepted_loss).await;
    // A member that waits for the operator answers with a refusal, so only a partition makes it silent.
    for index in [0, 1] {
        let fault = Fault::Partition { hosts: true, nodes: Vec::new(), duration: UNTIL_CLEARED };
        cluster.inject_fault(Some(index), fault).await;
    }
    let ticket = ledger.commit_next().await.unwrap();
    wait_for_status(&cluster, "the owner reports the members", |status| {
        status.nodes[2].status.as_ref().is_some_and(|it| !it.nodes_silent_for_hosts.is_empty())
    })
    .await;
    cluster.inject_fault(None, Fault::Clear).await;
    cluster.build_command(&["cluster", "accept-loss"]).expect_success().await;
    assert_eq!(cluster.get_admin().get_cluster_status().await.unavailable_shards, 0);
    assert!(ticket.await.is_err());
}
