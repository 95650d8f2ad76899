//! The stored clusters that every release must open, and the refusal of newer versions.
//!
//! Each `version-*/` has a cluster's configuration files and data directories, and in `expected/` the
//! SQL that built each database. It has no credentials: a test generates its own, and writes their
//! authority's identifier into its copy of the manifests.

mod generator;
mod newer_versions;
#[path = "../support/mod.rs"]
mod support;
mod upgrade;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use pagegate::rusqlite::types::Value;
use pagegate::rusqlite::{self, Connection};
use pagegate::{Error, Outcome};
use pagegate_protocol::compute_checksum;
use pagegate_transport::{ClusterConfig, NodeConfig};

use crate::support::{TestCluster, wait_until};

/// The cluster began with four nodes, and the last one was removed.
const INITIAL_NODE_COUNT: usize = 4;
const NODE_COUNT: usize = 3;
const MANIFEST_NAMES: [&str; 2] = ["manifest-a", "manifest-b"];
/// The offset of the version in a manifest or a controller file.
const VERSION_OFFSET: usize = 8;
const DELETED_NAME: &str = "deleted";
/// The database of `expected/ticket`, whose ticket is of an ended generation.
const TICKET_NAME: &str = "layers";

fn get_fixture_directory(version: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/formats/version-{version}"))
}

fn read_files(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries
        .map(|entry| (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap()))
        .collect()
}

/// Overwrites `bytes` at `offset` of the file at `path`, and updates its trailing checksum.
fn edit_file(path: &Path, offset: usize, bytes: &[u8]) {
    let mut file = fs::read(path).unwrap();
    let (content, checksum) = file.split_last_chunk_mut().unwrap();
    content[offset..][..bytes.len()].copy_from_slice(bytes);
    *checksum = compute_checksum(content).to_le_bytes();
    fs::write(path, file).unwrap();
}

/// Replaces the data directory `target` with a copy of `source` that belongs to `authority_id`.
fn copy_data_directory(source: &Path, target: &Path, authority_id: &str) {
    let _ = fs::remove_dir_all(target);
    fs::create_dir_all(target).unwrap();
    let files = read_files(source);
    for (name, bytes) in files.iter().filter(|(name, _)| !name.starts_with("reserve-")) {
        fs::write(target.join(name), bytes).unwrap();
    }
    for name in MANIFEST_NAMES {
        // From version 2 on, a revision of four bytes precedes the identifier and its length.
        let offset = if files[name][VERSION_OFFSET] == 1 { 13 } else { 17 };
        edit_file(&target.join(name), offset, authority_id.as_bytes());
    }
}

/// Returns a stopped copy of the stored cluster, with its own credentials and addresses.
async fn restore_cluster(version: &str) -> TestCluster {
    let mut cluster =
        TestCluster::start_with(|options| options.node_count = INITIAL_NODE_COUNT).await;
    cluster.stop().await;
    let fixture = get_fixture_directory(version);
    let config = ClusterConfig::from_file(cluster.get_config_path()).unwrap();
    let stored_nodes = NodeConfig::from_file(fixture.join("node-0.toml")).unwrap().nodes;
    let copy_config = |target: PathBuf| {
        let mut text = fs::read_to_string(fixture.join(target.file_name().unwrap())).unwrap();
        for (stored, current) in stored_nodes.iter().zip(&config.nodes) {
            text =
                text.replace(&format!("{:?}", stored.address), &format!("{:?}", current.address));
        }
        fs::write(target, text).unwrap();
    };
    copy_config(cluster.get_config_path());
    for index in 0..NODE_COUNT {
        copy_config(cluster.get_node_config_path(index));
        let (source, authority_id) =
            (fixture.join(format!("node-{index}")), config.load_authority_id());
        copy_data_directory(&source, &cluster.get_node_directory(index), &authority_id.unwrap());
    }
    cluster.synchronize_nodes().unwrap();
    cluster
}

/// Returns the result of `integrity_check`, the schema and the rows of `item`.
fn read_contents(connection: &Connection) -> rusqlite::Result<Vec<Vec<Value>>> {
    let mut contents = Vec::new();
    for sql in ["PRAGMA integrity_check", "SELECT sql FROM sqlite_schema", "SELECT * FROM item"] {
        let mut statement = connection.prepare(sql)?;
        let columns = 0..statement.column_count();
        let rows = statement.query_map([], |row| columns.clone().map(|i| row.get(i)).collect())?;
        contents.extend(rows.collect::<rusqlite::Result<Vec<_>>>()?);
    }
    Ok(contents)
}

/// Asserts that a new host finds exactly the databases and the ticket of `expected/`.
async fn assert_expected_contents(cluster: &TestCluster, version: &str) {
    let host = cluster.connect_host().await;
    let mut scripts = read_files(&get_fixture_directory(version).join("expected"));
    let ticket = scripts.remove("ticket").map(|bytes| String::from_utf8(bytes).unwrap());
    let names = host.list("").await.unwrap().into_iter().map(|info| format!("{}.sql", info.name));
    assert_eq!(names.collect::<Vec<_>>(), scripts.keys().cloned().collect::<Vec<_>>());
    assert!(matches!(host.open(DELETED_NAME).await, Err(Error::NotFound(_))));
    for (file_name, script) in &scripts {
        let name = file_name.trim_end_matches(".sql");
        let model = Connection::open_in_memory().unwrap();
        model.execute_batch(str::from_utf8(script).unwrap()).unwrap();
        let database = host.open(name).await.unwrap();
        let found = database
            .execute(|tx| read_contents(support::get_connection(tx)))
            .await
            .unwrap()
            .durable()
            .await
            .unwrap();
        assert!(found.unwrap() == read_contents(&model).unwrap(), "{name} has other contents");
        if let (TICKET_NAME, Some(ticket)) = (name, &ticket) {
            assert_eq!(database.get_outcome(ticket.parse().unwrap()).unwrap(), Outcome::Survived);
        }
        database.close().await.unwrap();
    }
}

async fn wait_for_idle_controller(cluster: &TestCluster) {
    let is_idle = async || cluster.get_admin().get_cluster_status().await.is_controller_idle();
    wait_until("the controller is idle", is_idle).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_stored_cluster_of_version_1_opens_whole() {
    assert_cluster_opens_whole("1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_stored_cluster_of_version_2_opens_whole() {
    assert_cluster_opens_whole("2").await;
}

/// Its shards have the loss markers of a founding and of an accepted loss.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_stored_cluster_of_version_2_with_markers_opens_whole() {
    assert_cluster_opens_whole("2-markers").await;
}

async fn assert_cluster_opens_whole(version: &str) {
    let mut cluster = restore_cluster(version).await;
    (0..NODE_COUNT).for_each(|index| cluster.start_node(index).unwrap());
    cluster.wait_until_ready().await.unwrap();
    // Without the stored Raft state, no leader could have the map that the nodes serve.
    wait_for_idle_controller(&cluster).await;
    for index in 0..NODE_COUNT {
        cluster.kill_node(index).unwrap();
        assert_expected_contents(&cluster, version).await;
        for (id, status) in cluster.get_admin().get_node_statuses().await {
            if id.0 as usize != index {
                let status = status.unwrap();
                assert!(status.damage_count == 0 && status.map_version > 1, "{id}: {status:?}");
            }
        }
        cluster.start_node(index).unwrap();
        cluster.wait_until_ready().await.unwrap();
    }
}
