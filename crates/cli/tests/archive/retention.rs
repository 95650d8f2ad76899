//! Merges, expiry and erasure on running nodes. The bucket's clock is the files' modification time,
//! so a test advances it by making the manifests older.

use std::fs::{self, File};
use std::time::Duration;

use pagegate_archive::{Archive, PointSelector, Requirement, Tier};

use pagegate_cli::local_cluster::ArchiveSetting;

use crate::points::{assert_ledger, open_point, read_ledger};
use crate::support::ledger::Ledger;
use crate::support::{TestCluster, wait_until};
use crate::{create_point, get_directory, list_files, start_cluster};

/// They repeat nothing, so compression leaves them as they are.
const SECRETS: [&str; 2] = ["q7Zk2mXv9RbT4wLp", "H3nYc8GdU1sFj6Ke"];

/// Takes a point `hour_count` hours later, and waits for its merge into `tier`.
pub async fn advance_clock(cluster: &TestCluster, archive: &Archive, hour_count: u64, tier: Tier) {
    add_age(archive, hour_count);
    let id = create_point(cluster, archive).await.get_summary().id;
    wait_until("the point is merged", async || {
        let points = archive.list_points().await.unwrap();
        points.iter().any(|point| (point.summary.id, point.summary.tier) == (id, tier))
    })
    .await;
}

fn add_age(archive: &Archive, hour_count: u64) {
    // The probe has the bucket's time, so a merge sees no age until the next point rewrites it.
    let directory = get_directory(archive);
    let [manifests, probe] = ["points", "probe"].map(|name| list_files(&directory.join(name)));
    for path in probe.into_iter().chain(manifests) {
        // The collector may still be deleting.
        if let Ok(file) = File::open(path) {
            let time = file.metadata().unwrap().modified().unwrap();
            file.set_modified(time - Duration::from_hours(hour_count)).unwrap();
        }
    }
}

/// Waits until the archive knows every commit to be durable. That takes seconds, which are days here.
pub async fn wait_until_declared(cluster: &TestCluster, archive: &Archive) {
    wait_until("no archived record is undeclared", async || {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let summary = create_point(cluster, archive).await.get_summary();
        let manifest = archive.read_manifest(&summary).await.unwrap();
        let mut is_declared = true;
        for (shard, chain) in manifest.map.iter_shards().zip(&manifest.shards) {
            let chain = archive.read_chain(shard, &chain.layers).await.unwrap();
            is_declared &= chain.iter_entries().all(|(_, entry)| entry.undeclared.is_none());
        }
        is_declared
    })
    .await;
}

fn contains_text(archive: &Archive, text: &str) -> bool {
    let contents = list_files(&get_directory(archive)).into_iter().flat_map(fs::read);
    contents.into_iter().any(|bytes| bytes.windows(text.len()).any(|it| it == text.as_bytes()))
}

#[tokio::test(flavor = "multi_thread")]
async fn points_are_merged_and_expire_and_deleted_data_is_gone_after_32_days() {
    let (cluster, archive) = start_cluster(|options| options.shard_count = 2).await;
    let host = cluster.connect_host().await;
    let (mut busy, mut idle) =
        (Ledger::create(&host, "busy").await, Ledger::create(&host, "idle").await);
    idle.commit_durably(20).await;
    for (name, secret) in ["deleted", "edited"].into_iter().zip(SECRETS) {
        cluster
            .run_sql(name, &format!("CREATE TABLE t (x); INSERT INTO t VALUES ('{secret}');"))
            .await;
    }
    wait_until_declared(&cluster, &archive).await;
    let mut history = Vec::new();
    for (hour_count, tier) in [(1, Tier::Hourly), (1, Tier::Hourly), (22, Tier::Daily)] {
        for _ in 0..3 {
            busy.commit_durably(4).await;
            history
                .push((create_point(&cluster, &archive).await.get_summary().id, busy.commit_count));
        }
        advance_clock(&cluster, &archive, hour_count, tier).await;
        history.push((
            archive.list_points().await.unwrap().pop().unwrap().summary.id,
            busy.commit_count,
        ));
    }
    cluster.build_command(&["delete", "deleted"]).expect_success().await;
    cluster
        .run_sql("edited", "PRAGMA secure_delete = ON; DELETE FROM t; PRAGMA secure_delete = OFF;")
        .await;
    wait_until_declared(&cluster, &archive).await;
    let first_id = history[0].0;

    for day in 1..=32 {
        assert!(
            SECRETS.iter().all(|secret| contains_text(&archive, secret)) || day == 32,
            "day {day}"
        );
        busy.commit_durably(1).await;
        advance_clock(&cluster, &archive, 24, Tier::Daily).await;
        history.push((
            archive.list_points().await.unwrap().pop().unwrap().summary.id,
            busy.commit_count,
        ));
    }
    let is_erased = async || !SECRETS.iter().any(|secret| contains_text(&archive, secret));
    wait_until("the deleted data is erased", is_erased).await;

    wait_until("31 daily points remain", async || archive.list_points().await.unwrap().len() == 31)
        .await;
    for (id, count) in &history[history.len() - 31..] {
        let point = open_point(&archive, *id).await;
        assert_ledger(&point, "busy", *count).await;
        assert_ledger(&point, "idle", 20).await;
        assert_eq!(read_ledger(&point, "deleted", 0..=0).await, Ok(None));
    }
    let expired = archive.find_point(&PointSelector::Id(first_id), Requirement::Consistent).await;
    assert!(expired.err().unwrap().to_string().contains("has expired"));
    // One for each day of `busy`, and one for each of `idle` and `edited`.
    let count_snapshots = || list_files(&get_directory(&archive).join("snapshots")).len();
    wait_until("the other snapshots are deleted", async || count_snapshots() == 31 + 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn archives_of_predecessors_expire_and_those_of_running_or_unrelated_clusters_stay() {
    let (mut first, first_archive) = start_cluster(|options| options.shard_count = 2).await;
    first.run_sql("room", &format!("CREATE TABLE t AS SELECT '{}' x;", SECRETS[0])).await;
    let last_id = create_point(&first, &first_archive).await.get_summary().id;
    let url = first_archive.get_url().to_string();
    let start_beside = || {
        start_cluster(|options| {
            let url = url.as_str();
            options.shard_count = 2;
            options.archive = ArchiveSetting::Table(toml::toml! {
                url = url
                interval = "1h"
            });
        })
    };
    let recover = async |cluster: &TestCluster, source: &Archive| {
        let source = format!("{url}/{}", source.get_cluster_id());
        cluster.build_command(&["cluster", "recover", "--from", &source]).expect_success().await;
    };
    let ((mut second, second_archive), (third, third_archive), (mut other, other_archive)) =
        tokio::join!(start_beside(), start_beside(), start_beside());
    recover(&second, &first_archive).await;
    create_point(&second, &second_archive).await;
    recover(&third, &second_archive).await;
    tokio::join!(first.stop(), second.stop(), other.stop());
    add_age(&other_archive, 40 * 24);
    let count_points = async |archive: &Archive| archive.list_points().await.unwrap().len();
    // A merge begins only after the previous one's collection.
    let run_collection = async || {
        advance_clock(&third, &third_archive, 1, Tier::Hourly).await;
        advance_clock(&third, &third_archive, 1, Tier::Hourly).await;
    };

    // The second cluster may still be running.
    add_age(&first_archive, 29 * 24);
    add_age(&second_archive, 11);
    let point_counts = [count_points(&first_archive).await, count_points(&second_archive).await];
    run_collection().await;
    assert_eq!(
        [count_points(&first_archive).await, count_points(&second_archive).await],
        point_counts
    );

    add_age(&second_archive, 2);
    run_collection().await;
    assert_eq!([count_points(&first_archive).await, count_points(&second_archive).await], [1, 1]);
    let id = "room".parse::<pagegate_protocol::DatabaseName>().unwrap().to_id();
    let database = open_point(&first_archive, last_id).await.find_database(id).await;
    database.unwrap().unwrap().write_file(&third.get_scratch_path("room.db")).await.unwrap();

    // The last point of each stays for 30 days from the start of its successor.
    add_age(&first_archive, 24);
    run_collection().await;
    assert_eq!(count_points(&first_archive).await, 1);
    add_age(&second_archive, 30 * 24);
    run_collection().await;
    assert!(!get_directory(&first_archive).exists() && contains_text(&second_archive, SECRETS[0]));
    advance_clock(&third, &third_archive, 30 * 24, Tier::Daily).await;
    run_collection().await;
    assert!(!get_directory(&second_archive).exists());
    assert!(count_points(&other_archive).await >= 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn source_of_an_unfinished_recovery_does_not_expire() {
    let (mut source, source_archive) = start_cluster(|options| options.shard_count = 2).await;
    source.run_sql("room", "CREATE TABLE t (x);").await;
    let id = create_point(&source, &source_archive).await.get_summary().id.to_string();
    create_point(&source, &source_archive).await;
    source.stop().await;
    add_age(&source_archive, 40 * 24);
    let url = &*source_archive.get_url().to_string();
    let (target, archive) = start_cluster(|options| {
        options.archive = ArchiveSetting::Table(toml::toml! {
            url = url
            interval = "1h"
        });
    })
    .await;
    let recover = |part| {
        let arguments = ["cluster", "recover", "--from", url, "--at", &id, "--part", part];
        target.build_command(&arguments).expect_success()
    };
    assert!(recover("1/1000000").await.contains("refuses hosts"));
    for _ in 0..2 {
        advance_clock(&target, &archive, 31 * 24, Tier::Daily).await;
    }
    assert!(recover("1/1").await.starts_with("recovered 1 databases"));
}
