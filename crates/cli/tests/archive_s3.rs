//! The archive in a real S3 server. This binary has one test, because that sets the environment.

#[path = "support/minio.rs"]
mod minio;
#[path = "archive/points.rs"]
mod points;
mod support;

use std::time::{Duration, SystemTime};

use pagegate_archive::{Archive, PointId, PointSelector, Requirement, Retention, Tier, WriterId};
use pagegate_cli::cluster_files::build_archive_table;
use pagegate_cli::local_cluster::ArchiveSetting;
use rustix::process::Signal;

use self::minio::Minio;
use self::points::{Ring, open_point};
use self::support::command::send_signal;
use self::support::{TIMEOUT, TestCluster};

#[test]
fn points_in_s3_survive_its_outage_and_the_loss_of_the_cluster() {
    // SAFETY: no other thread reads the environment yet.
    unsafe { minio::set_static_credentials() };
    tokio::runtime::Runtime::new().unwrap().block_on(run_test());
}

async fn run_test() {
    let mut minio = Minio::start().await;
    let url = minio.url.clone();
    let configure = |options: &mut pagegate_cli::local_cluster::LocalClusterOptions| {
        options.archive = ArchiveSetting::Table(build_archive_table(&url));
        options.latency = "2ms..10ms".parse().unwrap();
    };
    let cluster = TestCluster::start_with(configure).await;
    let mut ring = Ring::start(&cluster.connect_host().await, "ring").await;
    cluster.run_sql("large", "CREATE TABLE t AS SELECT randomblob(20000000);").await;
    let mut history = Vec::new();
    let mut create_point = async || {
        ring.wait_for_commits(10).await;
        let count = ring.get_resolved_count();
        history.push((cluster.get_admin().create_point(TIMEOUT).await.unwrap(), count));
    };
    create_point().await;

    send_signal(minio.process.id().unwrap(), Signal::STOP);
    let command = cluster.build_command(&["history", "create-point", "--timeout", "2s"]);
    command.expect_failure("no consistent point was complete within").await;
    ring.wait_for_commits(20).await;
    minio.process.kill().await.unwrap();
    cluster.build_command(&["history", "create-point"]).expect_failure("is unavailable").await;
    ring.wait_for_commits(20).await;
    minio.restart().await;
    create_point().await;
    create_point().await;
    ring.stop().await;
    drop(cluster);

    let archive = Archive::discover(&url).await.unwrap();
    for (id, count) in &history {
        assert!(ring.verify_point(&open_point(&archive, *id).await).await >= *count);
    }

    // The requests of a merge and of the collector work too.
    let mut manifest =
        archive.read_parent(&archive.list_manifests().await.unwrap()).await.unwrap().unwrap();
    let length = ring.verify_point(&archive.open_point(&manifest.summary).await.unwrap()).await;
    let writer = WriterId { is_merge: true, id: PointId::new(manifest.summary.id.sequence, 0) };
    for (shard, chain) in manifest.map.iter_shards().zip(&mut manifest.shards) {
        chain.layers =
            archive.merge_layers(shard, &chain.layers, Tier::Daily, writer).await.unwrap();
    }
    manifest.summary.tier = Tier::Daily;
    archive.write_manifest(&manifest).await.unwrap();
    let now = SystemTime::now() + Duration::from_hours(7);
    let references = archive.expire_points(&Retention::default(), now).await.unwrap();
    for (shard, references) in manifest.map.iter_shards().zip(&references) {
        archive.collect_garbage(shard, references, true).await.unwrap();
    }
    assert_eq!(archive.list_points().await.unwrap().len(), 1);
    let point =
        archive.find_point(&PointSelector::Latest, Requirement::Databases(&[])).await.unwrap();
    assert_eq!(ring.verify_point(&point).await, length);
    let large = point
        .find_database("large".parse::<pagegate_protocol::DatabaseName>().unwrap().to_id())
        .await;
    large.unwrap().unwrap().write_file(&minio.directory.path().join("large.db")).await.unwrap();
}
