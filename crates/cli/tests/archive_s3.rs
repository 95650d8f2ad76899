//! The archive in a real S3 server. This binary has one test, because that sets the environment.

#[path = "support/minio.rs"]
mod minio;
#[path = "archive/points.rs"]
mod points;
mod support;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use pagegate_archive::{Archive, PointId, PointSelector, Requirement, Retention, Tier, WriterId};
use pagegate_cli::cluster_files::build_archive_table;
use pagegate_cli::local_cluster::ArchiveSetting;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use self::minio::Minio;
use self::points::{Ring, open_point};
use self::support::command::send_signal;
use self::support::{TIMEOUT, TestCluster};

#[test]
fn points_in_s3_survive_its_outage_and_the_loss_of_the_cluster() {
    // SAFETY: no other thread reads the environment yet.
    unsafe { minio::set_static_credentials() };
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(async { tokio::join!(run_test(), run_throttling_test()) });
}

/// The proxy answers each request for a layer with 429, as a bucket that throttles does, until it has
/// refused `REFUSAL_COUNT` of them.
async fn run_throttling_test() {
    const REFUSAL_COUNT: usize = 10;
    const BODY: &str =
        "<?xml version=\"1.0\"?>\n<Error><Code>SlowDown</Code><Message>Wait</Message></Error>";
    let minio = Minio::start().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (target, own_address) = (minio.address, listener.local_addr().unwrap());
    let url = minio.url.to_string().replace(&target.to_string(), &own_address.to_string());
    // The number of refusals that remain, and whether they apply to every key.
    let throttle = Arc::new((AtomicUsize::new(0), AtomicBool::new(false)));
    let shared_throttle = throttle.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let throttle = shared_throttle.clone();
            tokio::spawn(async move {
                let mut client = BufReader::new(client);
                let mut head = String::new();
                while !head.ends_with("\r\n\r\n") && client.read_line(&mut head).await? > 0 {}
                let take_refusal =
                    || throttle.0.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1));
                if (throttle.1.load(SeqCst) || head.contains("/layers/")) && take_refusal().is_ok()
                {
                    let length = BODY.len();
                    let reply = format!(
                        "HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{BODY}"
                    );
                    client.write_all(reply.as_bytes()).await?;
                    return tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop);
                }
                // Each request then has a connection of its own.
                let mut server = TcpStream::connect(target).await?;
                server
                    .write_all(head.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes())
                    .await?;
                tokio::io::copy_bidirectional(&mut client, &mut server).await.map(drop)
            });
        }
    });
    let table = build_archive_table(url.parse::<pagegate_archive::ArchiveUrl>().unwrap());
    let cluster = TestCluster::start_with(|it| it.archive = ArchiveSetting::Table(table)).await;
    cluster.get_admin().create_point(TIMEOUT).await.unwrap();
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 7;").await;

    throttle.0.store(REFUSAL_COUNT, SeqCst);
    let result = cluster.get_admin().take_point(false).await.unwrap().unwrap();
    assert_eq!((result.problem, throttle.0.load(SeqCst)), (None, 0));
    throttle.0.store(REFUSAL_COUNT, SeqCst);
    let shell = cluster.build_command(&["sql", "room", "--at", "latest"]);
    assert_eq!(shell.with_input("SELECT * FROM t;").expect_success().await, "7\n");

    throttle.1.store(true, SeqCst);
    throttle.0.store(usize::MAX, SeqCst);
    cluster
        .build_command(&["history"])
        .expect_failure("429 Too Many Requests: SlowDown: Wait")
        .await;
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
