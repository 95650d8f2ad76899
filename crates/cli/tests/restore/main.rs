//! `export --at`, `sql --at`, `restore` and `cluster recover`, with an archive in a directory.
//! `recover_s3.rs` uses an S3 server.

mod exclusion;
mod messages;
mod payments;
mod recovery;
mod rollbacks;
#[path = "../support/mod.rs"]
mod support;

use pagegate_cli::local_cluster::ArchiveSetting;

use self::support::TestCluster;

/// Starts a cluster that takes a point at its start, and then only on request.
async fn start_cluster() -> TestCluster {
    TestCluster::start_with(|options| {
        options.latency = "1ms..5ms".parse().unwrap();
        options.archive = ArchiveSetting::Table(toml::toml! {
            url = "archive"
            interval = "1h"
        });
    })
    .await
}

/// Returns the output of a successful command, without its last newline.
async fn run_command(cluster: &TestCluster, arguments: &[&str]) -> String {
    cluster.build_command(arguments).expect_success().await.trim_end().to_owned()
}

async fn create_point(cluster: &TestCluster) -> String {
    run_command(cluster, &["history", "create-point"]).await
}

async fn set_value(cluster: &TestCluster, name: &str, value: &str) {
    cluster
        .run_sql(name, &format!("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT '{value}' x;"))
        .await;
}

/// Returns each database as `NAME=VALUE`, and fences nobody.
async fn list_values(cluster: &TestCluster) -> String {
    let mut values = Vec::new();
    for name in run_command(cluster, &["list"]).await.lines() {
        let query = cluster.build_command(&["sql", name]).with_input("SELECT x FROM t;");
        values.push(format!("{name}={}", query.expect_success().await.trim_end()));
    }
    values.join(" ")
}

/// Returns the files of the archive's layers, in which the pages are.
fn list_layer_files(path: &std::path::Path) -> Vec<std::path::PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| list_layer_files(&entry.unwrap().path())).collect(),
        Err(_) => {
            Vec::from_iter((path.metadata().unwrap().len() > 100_000).then(|| path.to_owned()))
        }
    }
}

/// Inverts one byte in the middle of each large layer. A second call undoes that.
fn toggle_damage(cluster: &TestCluster) {
    let paths = list_layer_files(&cluster.get_config_path().with_file_name("archive"));
    assert!(!paths.is_empty());
    for path in paths {
        let mut bytes = std::fs::read(&path).unwrap();
        let index = bytes.len() / 2;
        bytes[index] ^= 0xff;
        std::fs::write(path, bytes).unwrap();
    }
}
