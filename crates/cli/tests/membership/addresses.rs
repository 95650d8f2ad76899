//! `cluster set-address`, IPv6 addresses, and a removed node that starts again.

use std::process::Stdio;

use pagegate_transport::{ClusterConfig, NodeConfig, bind_listener};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::support::await_with_timeout;
use super::support::command::{Invocation, format_path};
use super::*;

fn get_address(cluster: &TestCluster, index: usize) -> String {
    ClusterConfig::from_file(cluster.get_config_path()).unwrap().nodes.remove(index).address
}

/// Returns a free port on the loopback address of the running node `index`.
pub(super) async fn choose_address(cluster: &TestCluster, index: usize) -> String {
    let current: std::net::SocketAddr = get_address(cluster, index).parse().unwrap();
    TcpListener::bind((current.ip(), 0)).await.unwrap().local_addr().unwrap().to_string()
}

pub(super) fn build_set_address(cluster: &TestCluster, index: usize, address: &str) -> Invocation {
    let id = index.to_string();
    cluster.build_command(&["cluster", "set-address", "--node", &id, "--address", address])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_moves_with_or_without_its_disk_while_a_host_commits() {
    let mut cluster = start_cluster(3).await;
    let load = Load::start(&cluster).await;
    for (index, keeps_disk) in [(0, true), (1, false), (2, true)] {
        let address = choose_address(&cluster, index).await;
        match keeps_disk {
            true => cluster.kill_node(index).unwrap(),
            false => destroy_node(&mut cluster, NodeId(index as u32)),
        }
        load.expect_progress().await;
        build_set_address(&cluster, index, &address).expect_success().await;
        assert_eq!(get_address(&cluster, index), address);
        cluster.start_node(index).unwrap();
        cluster.build_command(&["cluster", "wait-ready"]).expect_success().await;
    }
    load.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_address_is_free_only_once_its_node_has_left_it_in_the_map() {
    let cluster = start_cluster(3).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let other_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let [old, new] = [&listener, &other_listener].map(|it| it.local_addr().unwrap().to_string());
    for listener in [listener, other_listener] {
        tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    }
    let build_add_node =
        || cluster.build_command(&["cluster", "add-node", "--node", &format!("{old}@other")]);
    build_add_node().expect_success().await;
    let text = std::fs::read_to_string(cluster.get_config_path()).unwrap();
    std::fs::write(cluster.get_config_path(), text.replace(&old, &new)).unwrap();
    build_add_node().expect_failure("node 3 still has address").await;
    build_set_address(&cluster, 0, &old).expect_failure("node 3 already has address").await;
    build_set_address(&cluster, 3, "::1:7400").expect_failure("in brackets").await;

    build_set_address(&cluster, 3, &new).expect_success().await;
    build_set_address(&cluster, 9, &old).expect_failure("the cluster has no node 9").await;
    assert!(build_add_node().expect_success().await.contains("Added node 4"));
    assert_eq!([3, 4].map(|index| get_address(&cluster, index)), [new, old]);
}

#[tokio::test]
async fn a_node_with_a_host_name_listens_on_both_ip_versions() {
    let directory = tempfile::TempDir::new().unwrap();
    let build_init = |first: &str| {
        let nodes = ["--node", first, "--node", "localhost:1@b", "--node", "localhost:2@c"];
        let command = ["cluster", "init", "--output-dir", format_path(directory.path())];
        Invocation::new(&[&command[..], &nodes].concat())
    };
    build_init("::1:7400@a").expect_failure("in brackets").await;
    build_init("localhost:0@a").expect_success().await;
    let config = NodeConfig::from_file(directory.path().join("node-0.toml")).unwrap();
    assert_eq!(config.listen, "[::]:0");
    let listener = bind_listener(&config.listen).await.unwrap();
    let port = listener.local_addr().unwrap().port();
    TcpStream::connect(("127.0.0.1", port)).await.unwrap();
    if TcpListener::bind("[::1]:0").await.is_ok() {
        TcpStream::connect(("::1", port)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_was_removed_while_down_says_so_when_it_starts() {
    let mut cluster = start_cluster(4).await;
    cluster.kill_node(3).unwrap();
    remove_node(&mut cluster, NodeId(3)).await;
    let mut node = tokio::process::Command::new(env!("CARGO_BIN_EXE_pagegate"))
        .args(["store", "--config", format_path(&cluster.get_node_config_path(3))])
        .env_remove("RUST_LOG")
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(node.stderr.take().unwrap()).lines();
    await_with_timeout("the node reports its removal", async {
        while !lines.next_line().await.unwrap().expect("the node runs").contains("was removed") {}
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_address_changes_at_once_after_a_node_was_replaced() {
    let mut cluster = start_cluster(3).await;
    add_node(&mut cluster).await;
    remove_node(&mut cluster, NodeId(0)).await;
    wait_until_healthy(&cluster).await;
    let mut paths: Vec<_> = (1..4).map(|index| cluster.get_node_config_path(index)).collect();
    paths.push(cluster.get_config_path());
    for index in 0..3 {
        let (old, new) = (get_address(&cluster, index), choose_address(&cluster, index).await);
        for path in &paths {
            let text = std::fs::read_to_string(path).unwrap();
            std::fs::write(path, text.replace(&format!("{old}\""), &format!("{new}\""))).unwrap();
        }
    }
    (1..4).for_each(|index| cluster.kill_node(index).unwrap());
    (1..4).for_each(|index| cluster.start_node(index).unwrap());
    cluster.build_command(&["cluster", "wait-ready"]).expect_success().await;
    build_set_address(&cluster, 3, &get_address(&cluster, 2)).expect_success().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_host_follows_the_moves_of_every_node() {
    let mut cluster = start_cluster(3).await;
    let mut ledger = Ledger::create(&cluster.connect_host().await, "idle").await;
    ledger.commit_durably(1).await;
    for index in 0..3 {
        let address = choose_address(&cluster, index).await;
        cluster.kill_node(index).unwrap();
        build_set_address(&cluster, index, &address).expect_success().await;
        cluster.start_node(index).unwrap();
        cluster.build_command(&["cluster", "wait-ready"]).expect_success().await;
    }
    ledger.commit_durably(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_starts_with_an_old_file_reaches_a_moved_node() {
    let mut cluster = start_cluster(3).await;
    let path = cluster.get_node_config_path(0);
    let old_text = std::fs::read_to_string(&path).unwrap();
    let old_host_config = pagegate::HostConfig::from_file(cluster.get_config_path()).unwrap();
    let address = choose_address(&cluster, 1).await;
    cluster.kill_node(1).unwrap();
    build_set_address(&cluster, 1, &address).expect_success().await;
    cluster.start_node(1).unwrap();
    cluster.build_command(&["cluster", "wait-ready"]).expect_success().await;

    cluster.kill_node(0).unwrap();
    std::fs::write(path, old_text).unwrap();
    cluster.start_node(0).unwrap();
    let result = cluster.build_command(&["cluster", "wait-ready", "--timeout", "10s"]).run().await;
    assert!(result.status.success(), "the node with an old file does not reach the moved node");

    let host = pagegate::Host::connect(old_host_config).await.unwrap();
    cluster.kill_node(2).unwrap();
    Ledger::create(&host, "room").await.commit_durably(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn listen_follows_the_address_unless_it_is_custom() {
    let cluster = start_cluster(3).await;
    let listeners = [(); 5].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let ports = listeners.each_ref().map(|listener| listener.local_addr().unwrap().port());
    let format_address = |(host, index): (&str, usize)| format!("{host}:{}", ports[index]);
    let location = format!("localhost:{}@d", ports[0]);
    cluster.build_command(&["cluster", "add-node", "--node", &location]).expect_success().await;
    let path = cluster.get_node_config_path(3);
    let read_listen = || NodeConfig::from_file(&path).unwrap().listen;
    for case in [
        [("localhost", 0), ("localhost", 1), ("localhost", 1)],
        [("0.0.0.0", 1), ("localhost", 1), ("0.0.0.0", 1)],
        [("0.0.0.0", 1), ("localhost", 2), ("[::]", 2)],
        [("0.0.0.0", 0), ("localhost", 3), ("0.0.0.0", 0)],
        [("127.0.0.1", 3), ("localhost", 4), ("127.0.0.1", 3)],
    ] {
        let [listen, address, expected_listen] = &case.map(format_address);
        let lines = [&read_listen(), listen].map(|it| format!("listen = {it:?}"));
        let text = std::fs::read_to_string(&path).unwrap().replace(&lines[0], &lines[1]);
        std::fs::write(&path, text).unwrap();
        assert_eq!(&read_listen(), listen);
        build_set_address(&cluster, 3, address).expect_success().await;
        assert_eq!(&read_listen(), expected_listen);
    }
}

/// The commands that edit the files of a cluster lock its `ca.pem`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn set_address_changes_no_file_while_another_command_edits_them() {
    let mut cluster = start_cluster(3).await;
    let address = choose_address(&cluster, 2).await;
    cluster.kill_node(2).unwrap();
    let ca_path = ClusterConfig::from_file(cluster.get_config_path()).unwrap().ca;
    let lock = std::fs::File::open(ca_path).unwrap();
    lock.lock().unwrap();
    let command = build_set_address(&cluster, 2, &address).spawn();
    let pid = command.get_pid().to_string();
    wait_until("the command waits for the lock", async || {
        let locks = std::fs::read_to_string("/proc/locks").unwrap();
        locks.lines().any(|line| line.contains("->") && line.split(' ').any(|it| it == pid))
    })
    .await;
    let has_address =
        || std::fs::read_to_string(cluster.get_node_config_path(0)).unwrap().contains(&address);
    assert!(!has_address());
    drop(lock);
    assert!(command.wait_for_exit().await.status.success() && has_address());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_without_a_database_follows_the_replacement_of_every_node() {
    let mut cluster = start_cluster(3).await;
    let host = cluster.connect_host().await;
    for _ in 0..3 {
        add_node_without_waiting(&mut cluster).await;
    }
    for id in 0..3 {
        remove_node(&mut cluster, NodeId(id)).await;
    }
    Ledger::create(&host, "room").await.commit_durably(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn set_address_accepts_addresses_that_the_nodes_have_exchanged() {
    let mut cluster = start_cluster(3).await;
    let [first, second] = [0, 1].map(|index| format!("\"{}\"", get_address(&cluster, index)));
    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    let paths = (0..3).map(|index| cluster.get_node_config_path(index));
    for path in paths.chain([cluster.get_config_path()]) {
        let text = std::fs::read_to_string(&path).unwrap();
        let parts: Vec<_> = text.split(&first).map(|part| part.replace(&second, &first)).collect();
        std::fs::write(path, parts.join(&second)).unwrap();
    }
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    cluster.build_command(&["cluster", "wait-ready"]).expect_success().await;
    for index in [0, 1] {
        build_set_address(&cluster, index, &get_address(&cluster, index)).expect_success().await;
        cluster.build_command(&["cluster", "wait-ready"]).expect_success().await;
    }
    cluster.get_admin().get_cluster_status().await;
    let nodes = ClusterConfig::from_file(cluster.get_config_path()).unwrap().nodes;
    assert_eq!(cluster.get_admin().get_map().nodes, nodes);
}
