//! The archive of real storage processes, in a directory. `archive_s3.rs` uses an S3 server.

mod bucket_faults;
mod catching_up;
mod commands;
mod consistency;
mod damage;
mod erasure;
#[path = "../operations/http.rs"]
#[allow(dead_code, reason = "this test binary uses a part of the module")]
mod http;
mod points;
mod retention;
#[path = "../support/mod.rs"]
mod support;

use std::fs;
use std::path::{Path, PathBuf};

use pagegate_archive::{Archive, Point};
use pagegate_cli::local_cluster::{ArchiveSetting, LocalClusterOptions};

use self::support::{TIMEOUT, TestCluster};

/// Starts a cluster that takes a point at its start, and then only on request.
async fn start_cluster(configure: impl FnOnce(&mut LocalClusterOptions)) -> (TestCluster, Archive) {
    let cluster = TestCluster::start_with(|options| {
        options.archive = ArchiveSetting::Table(toml::toml! {
            url = "archive"
            interval = "1h"
        });
        configure(options);
    })
    .await;
    cluster.get_admin().create_point(TIMEOUT).await.unwrap();
    let archive = cluster.get_admin().open_archive().await.unwrap();
    (cluster, archive)
}

async fn create_point(cluster: &TestCluster, archive: &Archive) -> Point {
    points::open_point(archive, cluster.get_admin().create_point(TIMEOUT).await.unwrap()).await
}

/// Returns the directory with the objects of `archive`.
fn get_directory(archive: &Archive) -> PathBuf {
    Path::new(&archive.get_url().to_string()).join(archive.get_cluster_id().to_string())
}

/// Lists the files under `path`, in ascending order.
fn list_files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else {
        return Vec::from_iter(path.is_file().then(|| path.to_owned()));
    };
    let mut paths: Vec<_> = entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect();
    paths.sort();
    paths
}
