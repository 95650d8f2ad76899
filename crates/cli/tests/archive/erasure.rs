//! Deleted data leaves the nodes' disks too.

use std::fs;

use crate::list_files;
use crate::support::ledger::Ledger;
use crate::support::{TestCluster, wait_until};

const SECRETS: [&str; 3] =
    ["secret-of-a-database", "secret-of-a-row", "secret-of-a-truncated-page"];

/// Returns the files of the nodes, each with one of `SECRETS` that it contains.
fn find_secrets(cluster: &TestCluster) -> Vec<(String, &'static str)> {
    let paths = (0..3).flat_map(|index| list_files(&cluster.get_node_directory(index)));
    let paths =
        paths.filter(|path| !path.file_name().unwrap().to_str().unwrap().starts_with("reserve"));
    let mut found = Vec::new();
    for path in paths {
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        let name = path.file_name().unwrap().to_str().unwrap();
        found.extend(
            SECRETS.into_iter().filter(|it| text.contains(it)).map(|it| (name.to_owned(), it)),
        );
    }
    found
}

async fn wait_for_checkpoints(cluster: &TestCluster) {
    let get_counts = async || {
        let statuses = cluster.get_admin().get_node_statuses().await.into_iter();
        statuses.map(|(_, status)| status.unwrap().checkpoint_count).collect::<Vec<_>>()
    };
    let before = get_counts().await;
    let has_advanced =
        async || get_counts().await.iter().zip(&before).all(|(new, old)| *new >= old + 3);
    wait_until("each node has completed checkpoints", has_advanced).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_erase_deleted_databases_and_rows_that_compaction_would_keep() {
    let mut cluster = TestCluster::start_with(|options| {
        options.storage = Some(toml::toml! {
            checkpoint_interval = "1s"
            scrub_interval = "1s"
        });
    })
    .await;
    // The small databases share a segment with a larger one, which keeps it more than half live.
    let host = cluster.connect_host().await;
    let mut ledger = Ledger::create(&host, "ledger").await;
    ledger.commit_durably(60).await;
    for (name, secret) in ["deleted", "edited", "truncated"].into_iter().zip(SECRETS) {
        let sql = format!(
            "CREATE TABLE t (x); INSERT INTO t VALUES (CAST(zeroblob(9000) AS TEXT) || '{secret}');"
        );
        cluster.run_sql(name, &sql).await;
    }
    wait_for_checkpoints(&cluster).await;
    cluster.build_command(&["delete", "deleted"]).expect_success().await;
    cluster.run_sql("edited", "PRAGMA secure_delete = ON; DELETE FROM t;").await;
    cluster.run_sql("truncated", "DELETE FROM t; VACUUM;").await;
    wait_for_checkpoints(&cluster).await;
    let found = find_secrets(&cluster);
    let is_found =
        |prefix, secret| found.iter().any(|it| it.0.starts_with(prefix) && it.1 == secret);
    assert!(
        is_found("wal-", SECRETS[0])
            && is_found("segment-", SECRETS[1])
            && is_found("segment-", SECRETS[2]),
        "{found:?}"
    );

    for index in 0..3 {
        let path = cluster.get_node_config_path(index);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace("[storage]", "[storage]\nerasure_interval = \"3s\""))
            .unwrap();
        cluster.kill_node(index).unwrap();
        cluster.start_node(index).unwrap();
        cluster.wait_until_ready().await.unwrap();
    }
    wait_until("no file has deleted data", async || find_secrets(&cluster).is_empty()).await;
    ledger.commit_durably(5).await;
    for index in 0..3 {
        cluster.kill_node(index).unwrap();
    }
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    cluster.wait_until_ready().await.unwrap();
    cluster.verify_prefix("ledger", ledger.get_exact_count()).await;
    assert_eq!(cluster.run_sql("edited", "SELECT count(*) FROM t;").await, "0\n");
}
