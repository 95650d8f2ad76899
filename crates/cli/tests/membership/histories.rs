//! What could start a second history of maps or of votes: a wrong file, a reset, and a running copy.

use std::fs;
use std::net::TcpListener;
use std::path::Path;

use tokio::sync::watch;
use tokio::task::JoinSet;

use super::support::command::{Invocation, RunningCommand, format_path};
use super::voters::copy_directory;
use super::*;

fn edit_config(source: &Path, target: &Path, edit: impl FnOnce(&mut toml::Table)) {
    let mut config = fs::read_to_string(source).unwrap().parse().unwrap();
    edit(&mut config);
    fs::write(target, config.to_string()).unwrap();
}

fn set_ranges_per_node(cluster: &TestCluster, index: usize, count: i64) {
    let path = cluster.get_node_config_path(index);
    edit_config(&path, &path, |config| _ = config.insert("ranges_per_node".into(), count.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_node_uses_a_first_map_until_all_files_agree() {
    let mut cluster = TestCluster::prepare_with(|options| options.node_count = 6);
    set_ranges_per_node(&cluster, 5, 3);
    cluster.synchronize_nodes().unwrap();
    let status = wait_for_status(&cluster, "every node answers", |status| {
        status.nodes.iter().all(|node| node.status.is_some())
    })
    .await;
    let create = cluster.build_command(&["cluster", "create"]);
    create.expect_failure("`ranges_per_node` differs on node 5").await;
    assert_eq!(
        (status.map_version, cluster.get_admin().get_cluster_status().await.map_version),
        (0, 0)
    );

    destroy_node(&mut cluster, NodeId(5));
    set_ranges_per_node(&cluster, 5, 2);
    cluster.start_node(5).unwrap();
    cluster.wait_until_ready().await.unwrap();
    let first = wait_until_healthy(&cluster).await;
    let load = Load::start(&cluster).await;

    // Once the cluster exists, a voter's file has no say, even on an empty disk.
    destroy_node(&mut cluster, NodeId(0));
    set_ranges_per_node(&cluster, 0, 3);
    cluster.start_node(0).unwrap();
    wait_until_healthy(&cluster).await;
    let map = cluster.get_admin().get_controller_status(NodeId(0)).await.unwrap().map;
    assert_eq!(map.shards.iter().map(|config| config.members).collect::<Vec<_>>(), first.shards);
    load.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reset_names_the_silent_nodes_and_outranks_their_newer_map() {
    let mut cluster = start_cluster_with_timeout(4, "10m").await;
    let load = Load::start(&cluster).await;
    cluster.kill_node(2).unwrap();
    cluster.build_command(&["cluster", "add-node"]).expect_success().await;
    wait_for_status(&cluster, "node 3 has stored the map", |status| {
        status.nodes[3].status.as_ref().is_some_and(|status| status.map_version == 2)
    })
    .await;
    [0, 1, 3].into_iter().for_each(|index| cluster.kill_node(index).unwrap());
    cluster.start_node(2).unwrap();
    wait_for_status(&cluster, "node 2 answers", |status| status.nodes[2].status.is_some()).await;

    let reset = |arguments: &[&str]| {
        cluster.build_command(&[&["cluster", "reset-controller"], arguments].concat())
    };
    reset(&["--lost", "0,1"]).expect_failure("reset-controller --lost 0,1,3`").await;
    reset(&["--lost", "0,1,3"]).expect_success().await;

    // They return all the same, with a version 2 that the new group never had.
    [0, 1, 3].into_iter().for_each(|index| cluster.start_node(index).unwrap());
    let status = wait_for_status(&cluster, "every node has the new map", |status| {
        let versions = status.nodes.iter().map(|node| Some(node.status.as_ref()?.map_version));
        status.is_controller_idle() && versions.eq([Some(status.map_version); 4])
    })
    .await;
    assert!(status.map_version > 2);
    load.verify(&cluster).await;
}

/// Starts a copy of node `index` on another port, and returns it with its address.
async fn start_copy(cluster: &mut TestCluster, index: usize) -> (RunningCommand, String) {
    let directory = cluster.get_scratch_path("copy");
    cluster.pause_node(index).unwrap();
    copy_directory(&cluster.get_node_directory(index), &directory);
    cluster.resume_node(index).unwrap();
    let original = &cluster.get_admin().get_map().nodes[index].address;
    let host = original.rsplit_once(':').unwrap().0;
    let address = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string();
    let source = cluster.get_node_config_path(index);
    let path = source.with_file_name("copy.toml");
    edit_config(&source, &path, |config| {
        config.insert("listen".into(), address.clone().into());
        config.insert("data_directory".into(), format_path(&directory).into());
    });
    (Invocation::new(&["store", "--config", format_path(&path)]).spawn(), address)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_copy_of_the_leader_is_refused_until_the_address_leads_to_it() {
    let mut cluster = start_cluster_with_timeout(3, "10m").await;
    let load = Load::start(&cluster).await;
    let id = get_leader(&wait_until_healthy(&cluster).await).id;
    let index = id.0 as usize;
    let (copy, address) = start_copy(&mut cluster, index).await;
    let status = wait_for_status(&cluster, "the copy is reported", |status| {
        status.nodes[index].has_second_process
    })
    .await;
    assert_eq!(status.under_replicated_shards, 0, "{status}");
    cluster.build_command(&["cluster", "add-node"]).expect_success().await;
    load.expect_progress().await;

    // The peers now reach the copy, while the host still sends to the original.
    let peers = [(index + 1) % 3, (index + 2) % 3];
    let originals = peers.map(|peer| fs::read(cluster.get_node_config_path(peer)).unwrap());
    for peer in peers {
        let path = cluster.get_node_config_path(peer);
        edit_config(&path, &path, |config| {
            config["nodes"][index]["address"] = address.clone().into()
        });
        cluster.kill_node(peer).unwrap();
        cluster.start_node(peer).unwrap();
    }
    wait_for_status(&cluster, "the original has left the controller", |status| {
        matches!(status.nodes[index].controller_phase, Some(Phase::Recovering(_)))
            && peers.iter().all(|peer| status.nodes[*peer].controller_phase == Some(Phase::Active))
    })
    .await;
    load.expect_progress().await;

    drop(copy);
    for (peer, original) in peers.into_iter().zip(originals) {
        fs::write(cluster.get_node_config_path(peer), original).unwrap();
        cluster.kill_node(peer).unwrap();
        cluster.start_node(peer).unwrap();
    }
    wait_until_healthy(&cluster).await;
    cluster.build_command(&["cluster", "add-node"]).expect_success().await;
    wait_for_status(&cluster, "the map has both nodes", |status| status.nodes.len() == 5).await;
    load.verify(&cluster).await;
}

/// Forwards each connection of `listener` to the address that `target` has when it is accepted.
async fn run_proxy(listener: tokio::net::TcpListener, target: watch::Receiver<String>) {
    let mut connections = JoinSet::new();
    loop {
        let (mut client, _) = listener.accept().await.unwrap();
        let address = target.borrow().clone();
        connections.spawn(async move {
            let mut server = tokio::net::TcpStream::connect(address).await?;
            tokio::io::copy_bidirectional(&mut client, &mut server).await
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_leaves_a_running_process_whose_address_leads_to_a_copy() {
    let mut cluster = start_cluster_with_timeout(3, "10m").await;
    let address = cluster.get_admin().get_map().nodes[2].address.clone();
    let host = address.rsplit_once(':').unwrap().0;
    let original = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string();
    let path = cluster.get_node_config_path(2);
    edit_config(&path, &path, |config| config["listen"] = original.clone().into());
    cluster.kill_node(2).unwrap();
    let (target, receiver) = watch::channel(original);
    tokio::spawn(run_proxy(tokio::net::TcpListener::bind(&address).await.unwrap(), receiver));
    cluster.start_node(2).unwrap();
    wait_until_healthy(&cluster).await;
    let load = Load::start(&cluster).await;
    load.expect_progress().await;

    let (_copy, copy_address) = start_copy(&mut cluster, 2).await;
    let nonce = cluster.get_admin().get_node_status(NodeId(2)).await.unwrap().process_nonce;
    target.send_replace(copy_address);
    wait_for_status(&cluster, "the copy is a complete replica for the host", |status| {
        status.nodes[2].status.as_ref().is_some_and(|own| own.process_nonce != nonce)
            && status.not_ready_reason.is_none()
    })
    .await;
    cluster.kill_node(0).unwrap();
    load.expect_progress().await;
    load.verify(&cluster).await;
}
