//! Writes the stored cluster of a new format version, for its release. The files of a
//! released version must not change.

use std::collections::BTreeMap;
use std::fs;

use pagegate::{Database, Host, TicketId};
use pagegate_protocol::admin::Fault;

use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};
use crate::{
    DELETED_NAME, INITIAL_NODE_COUNT, MANIFEST_NAMES, NODE_COUNT, TICKET_NAME, VERSION_OFFSET,
    copy_data_directory, get_fixture_directory, wait_for_idle_controller,
};

const SCHEMA: &str = "CREATE TABLE item (id INTEGER PRIMARY KEY, owner INTEGER, label TEXT);
CREATE INDEX item_by_owner ON item (owner);";
/// More checkpoints than a level has layers, so that layers are merged.
const LAYER_COUNT: u32 = 11;

/// The SQL that each database has committed.
#[derive(Default)]
struct Scripts(BTreeMap<String, String>);

impl Scripts {
    async fn commit(&mut self, database: &mut Database, sql: &str) -> TicketId {
        *self.0.entry(database.name().to_string()).or_default() += &format!("{sql}\n");
        let sql = sql.to_owned();
        let gated = database.transaction(move |tx| tx.execute_batch(&sql)).await.unwrap();
        let ticket = gated.ticket().id();
        gated.into_value_without_durability().unwrap();
        ticket
    }

    async fn create(&mut self, host: &Host, name: &str, row_count: u32) -> Database {
        let mut database = host.open_or_create(name).await.unwrap();
        self.commit(&mut database, &format!("{SCHEMA}\n{}", build_insert(row_count))).await;
        database
    }

    /// Commits changes that shift index entries and rows, which patches encode as copies.
    async fn shift_rows(&mut self, database: &mut Database, round: u32) -> TicketId {
        let update = "UPDATE item SET owner = owner * 7 % 101, label = label || '+'";
        self.commit(database, &format!("{update} WHERE id = {};", round * 7 + 1)).await;
        let ticket = self.commit(database, &build_insert(2)).await;
        database.ticket().await.unwrap();
        ticket
    }
}

fn build_insert(row_count: u32) -> String {
    format!(
        "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {row_count}) \
         INSERT INTO item (owner, label) SELECT i * 37 % 101, printf('row %060d', i) FROM series;"
    )
}

/// Waits until the running nodes have nothing to replay.
async fn wait_for_checkpoints(cluster: &TestCluster) {
    wait_until("every node has made a checkpoint", async || {
        let statuses = cluster.get_admin().get_node_statuses().await;
        statuses.iter().flat_map(|(_, status)| status).all(|status| status.wal_bytes == 0)
    })
    .await;
}

/// Builds the contents of the catalogs and segments.
async fn write_checkpointed_part(cluster: &mut TestCluster, scripts: &mut Scripts) -> TicketId {
    let host = cluster.connect_host().await;
    scripts.create(&host, DELETED_NAME, 50).await.close().await.unwrap();
    let mut layers = scripts.create(&host, TICKET_NAME, 200).await;
    let first_ticket = scripts.shift_rows(&mut layers, 0).await;
    for round in 1..LAYER_COUNT {
        wait_for_checkpoints(cluster).await;
        scripts.shift_rows(&mut layers, round).await;
    }
    host.delete(DELETED_NAME).await.unwrap();
    scripts.0.remove(DELETED_NAME);

    // This member will need a partial snapshot.
    let members = host.get_database_status(TICKET_NAME).await.unwrap().nodes;
    let lagging_index = members.into_iter().min().unwrap() as usize;
    wait_for_checkpoints(cluster).await;
    cluster.kill_node(lagging_index).unwrap();
    scripts.shift_rows(&mut layers, LAYER_COUNT).await;
    layers.close().await.unwrap();

    // No host declares this commit durable, so a tail keeps its record.
    let mut tail = scripts.create(&host, "undeclared-tail", 20).await;
    scripts.shift_rows(&mut tail, 0).await;
    let running: Vec<_> = (0..INITIAL_NODE_COUNT).filter(|index| *index != lagging_index).collect();
    for index in running {
        cluster.inject_fault(Some(index as u32), Fault::DropAcks(UNTIL_CLEARED)).await;
    }
    let sequence = scripts.commit(&mut tail, &build_insert(3)).await.sequence;
    let get_sequence =
        async || host.get_database_status("undeclared-tail").await.unwrap().commit_sequence;
    wait_until("the replicas hold the commit", async || get_sequence().await == sequence).await;
    wait_for_checkpoints(cluster).await;
    first_ticket
}

/// Builds the contents of the WALs: snapshots, maps, a new generation, chunks and a delete.
async fn write_wal_part(cluster: &mut TestCluster, scripts: &mut Scripts) {
    wait_for_idle_controller(cluster).await;
    let arguments = ["cluster", "remove-node", "--node", &NODE_COUNT.to_string()];
    cluster.build_command(&arguments).expect_success().await;
    cluster.synchronize_nodes().unwrap();
    wait_for_idle_controller(cluster).await;
    let host = cluster.connect_host().await;
    scripts.create(&host, "large-batch", 1000).await.close().await.unwrap();
    scripts.create(&host, "recreated", 5).await.close().await.unwrap();
    host.delete("recreated").await.unwrap();
    scripts.0.remove("recreated");
    scripts.create(&host, "recreated", 3).await.close().await.unwrap();
    let mut layers = host.open(TICKET_NAME).await.unwrap();
    scripts.shift_rows(&mut layers, LAYER_COUNT + 1).await;
    layers.close().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it writes a stored cluster"]
async fn regenerate_stored_cluster() {
    let mut cluster = TestCluster::start_with(|options| {
        (options.node_count, options.shard_count) = (INITIAL_NODE_COUNT, 4);
        options.storage = Some(toml::toml! { checkpoint_interval = "100ms" });
    })
    .await;
    let mut scripts = Scripts::default();
    let ticket = write_checkpointed_part(&mut cluster, &mut scripts).await;
    cluster.stop().await;
    for index in 0..INITIAL_NODE_COUNT {
        let path = cluster.get_node_config_path(index);
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("100ms", "1h")).unwrap();
        cluster.start_node(index).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
    write_wal_part(&mut cluster, &mut scripts).await;
    cluster.stop().await;

    let manifest = fs::read(cluster.get_node_directory(0).join(MANIFEST_NAMES[0])).unwrap();
    let fixture = get_fixture_directory(&manifest[VERSION_OFFSET].to_string());
    assert!(!fixture.exists(), "{fixture:?} exists; remove it only if its version is unreleased");
    fs::create_dir_all(fixture.join("expected")).unwrap();
    fs::copy(cluster.get_config_path(), fixture.join("cluster.toml")).unwrap();
    for index in 0..NODE_COUNT {
        let target = fixture.join(format!("node-{index}"));
        copy_data_directory(&cluster.get_node_directory(index), &target, &"0".repeat(32));
        fs::copy(cluster.get_node_config_path(index), target.with_extension("toml")).unwrap();
    }
    fs::write(fixture.join("expected/ticket"), ticket.to_string()).unwrap();
    for (name, script) in scripts.0 {
        fs::write(fixture.join(format!("expected/{name}.sql")), script).unwrap();
    }
}
