use std::fs;
use std::net::TcpListener;
use std::path::Path;

use pagegate_protocol::Role;
use pagegate_transport::{ClusterConfig, NodeConfig};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::support::command::{Invocation, RunningCommand, format_path, send_signal};
use crate::support::wait_until;

fn build_up_command(directory: &Path, arguments: &[&str]) -> Invocation {
    Invocation::new(&[&["cluster", "up", "--data-dir", format_path(directory)], arguments].concat())
}

async fn start_cluster(directory: &Path, arguments: &[&str]) -> RunningCommand {
    let mut cluster = build_up_command(directory, arguments).spawn();
    let line = cluster.read_line().await;
    assert!(line.split(' ').any(|word| word == "ready"), "{line:?}");
    cluster
}

fn build_store_command(config_path: &Path) -> Invocation {
    Invocation::new(&["store", "--config", format_path(config_path)])
}

async fn run_sql(directory: &Path, input: &str) -> String {
    let command = Invocation::new(&["sql", "room", "--create"]).with_input(input);
    command.with_cluster(&directory.join("cluster.toml")).expect_success().await
}

fn read_pid(directory: &Path, index: usize) -> u32 {
    fs::read_to_string(directory.join(format!("node-{index}.pid"))).unwrap().trim().parse().unwrap()
}

/// Returns false for a zombie too, whose command line is empty.
fn is_running(pid: u32) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|bytes| !bytes.is_empty())
}

#[tokio::test]
async fn cluster_stops_on_a_signal_and_restarts_with_its_data_and_a_new_latency() {
    let directory = TempDir::new().unwrap();
    let path = &directory.path().join("new directory");
    for (signal, latency, expected) in [(Signal::INT, "2ms", "1\n"), (Signal::TERM, "1ms", "2\n")] {
        let cluster = start_cluster(path, &["--nodes", "4", "--latency", latency]).await;
        let config = NodeConfig::from_file(path.join("node-3.toml")).unwrap();
        assert_eq!(config.latency.to_string(), latency);
        assert!(path.join("node-3").is_dir());
        let input = "CREATE TABLE IF NOT EXISTS t(x); INSERT INTO t VALUES (1) RETURNING rowid;";
        assert_eq!(run_sql(path, input).await, expected);
        let pids = [0, 1, 2, 3].map(|index| read_pid(path, index));
        assert!(pids.into_iter().all(is_running));
        cluster.send_signal(signal);
        assert!(cluster.wait_for_exit().await.status.success());
        assert!(!pids.into_iter().any(is_running));
    }
    build_up_command(path, &["--nodes", "3"]).expect_failure("has 4 nodes").await;
}

#[tokio::test]
async fn nodes_die_with_a_killed_supervisor() {
    let directory = TempDir::new().unwrap();
    let cluster = start_cluster(directory.path(), &[]).await;
    let pids = [0, 1, 2].map(|index| read_pid(directory.path(), index));
    cluster.send_signal(Signal::KILL);
    wait_until("the nodes have exited", async || !pids.into_iter().any(is_running)).await;
}

#[tokio::test]
async fn dead_node_stays_down_until_store_restarts_it() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    let _cluster = start_cluster(path, &[]).await;
    let pid = read_pid(path, 1);
    send_signal(pid, Signal::KILL);
    wait_until("the node is reaped", async || !Path::new(&format!("/proc/{pid}")).exists()).await;
    assert_eq!(run_sql(path, "CREATE TABLE t AS SELECT 3 AS x; SELECT x FROM t").await, "3\n");
    assert_eq!(read_pid(path, 1), pid);

    let node = build_store_command(&path.join("node-1.toml")).spawn();
    wait_until("no shard is under-replicated", async || {
        let command = Invocation::new(&["status"]).with_cluster(&path.join("cluster.toml"));
        command.expect_success().await.contains(" 0 under-replicated")
    })
    .await;
    assert_eq!(read_pid(path, 1), node.get_pid());
    node.send_signal(Signal::TERM);
    assert!(node.wait_for_exit().await.status.success());
}

#[tokio::test]
async fn directory_in_use_is_an_error_that_changes_nothing() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    let _cluster = start_cluster(path, &[]).await;
    let read_files =
        || ["node-0.toml", "node-0.pid"].map(|name| fs::read(path.join(name)).unwrap());
    let original_files = read_files();
    fs::copy(path.join("node-0.toml"), path.join("copy.toml")).unwrap();
    tokio::join!(
        build_up_command(path, &["--latency", "9ms"]).expect_failure("in use"),
        build_store_command(&path.join("node-0.toml")).expect_failure("in use by"),
        build_store_command(&path.join("copy.toml")).expect_failure("data directory"),
    );
    assert_eq!(read_files(), original_files);
    assert_eq!(run_sql(path, "CREATE TABLE t(x); SELECT 1").await, "1\n");
}

#[tokio::test]
async fn bad_cluster_arguments_create_nothing() {
    let directory = TempDir::new().unwrap();
    let path = &directory.path().join("cluster");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let used_port = listener.local_addr().unwrap().port().to_string();
    for (arguments, expected) in [
        (["--nodes", "2"], "node count is 2"),
        (["--latency", "40ms..15ms"], "minimum above"),
        (["--base-port", "0"], "base port 0"),
        (["--base-port", &used_port], "cannot listen"),
    ] {
        build_up_command(path, &arguments).expect_failure(expected).await;
    }
    build_init_command(path, ["a", "b", "b"]).expect_failure("2 distinct zones").await;
    build_init_command(path, ["a", "b", ""]).expect_failure("HOST:PORT@ZONE").await;
    assert!(!path.exists());
}

fn build_init_command(directory: &Path, zones: [&str; 3]) -> Invocation {
    let nodes =
        [0, 1, 2].map(|index| format!("--node=127.0.0.{}:7400@{}", index + 1, zones[index]));
    let [first, second, third] = &nodes;
    let directory = format_path(directory);
    Invocation::new(&["cluster", "init", "--output-dir", directory, first, second, third])
}

#[tokio::test]
async fn init_writes_a_relocatable_cluster_and_never_overwrites_one() {
    let directory = TempDir::new().unwrap();
    let [original, path] = ["original", "moved"].map(|name| directory.path().join(name));
    build_init_command(&original, ["a", "b", "c"]).expect_success().await;
    fs::rename(original, &path).unwrap();

    let config = ClusterConfig::from_file(path.join("cluster.toml")).unwrap();
    assert!(
        config.load_connector(Role::Host).is_ok() && config.load_connector(Role::Admin).is_ok()
    );
    let node = NodeConfig::from_file(path.join("node-2.toml")).unwrap();
    assert!(node.load_acceptor().is_ok() && !node.fault_injection);
    assert_eq!((node.listen.as_str(), &node.nodes), ("0.0.0.0:7400", &config.nodes));

    let authority_id = config.load_authority_id().unwrap();
    build_init_command(&path, ["a", "b", "c"]).expect_failure("exists").await;
    assert_eq!(config.load_authority_id().unwrap(), authority_id);
}

#[tokio::test]
async fn bad_node_configuration_creates_no_data_directory() {
    let directory = TempDir::new().unwrap();
    build_init_command(directory.path(), ["a", "b", "c"]).expect_success().await;
    let config_path = directory.path().join("node-0.toml");
    let text = fs::read_to_string(&config_path).unwrap().replace("0.0.0.0:7400", "127.0.0.1:0");
    for (invalid_text, expected) in [
        (format!("typo_key = 1\n{text}"), "typo_key"),
        (format!("{text}[storage]\ntypo_key = 1"), "typo_key"),
        (text.replace("node-0.pem", "host.pem"), "role host; expected node-0"),
    ] {
        fs::write(&config_path, invalid_text).unwrap();
        build_store_command(&config_path).expect_failure(expected).await;
        assert!(!directory.path().join("node-0").exists());
    }
}
