//! A cluster is destroyed while its rooms pay each other, and is recovered from a real S3 server. This
//! binary has one test, because that sets the environment.

#[path = "support/minio.rs"]
mod minio;
#[path = "restore/payments.rs"]
mod payments;
mod support;

use pagegate_cli::cluster_files::build_archive_table;
use pagegate_cli::local_cluster::{ArchiveSetting, LocalClusterOptions};

use self::minio::Minio;
use self::payments::{Market, audit_gold};
use self::support::command::format_path;
use self::support::{TestCluster, wait_until};

#[test]
fn cluster_that_is_destroyed_under_payments_is_recovered_with_its_exact_gold() {
    // SAFETY: no other thread reads the environment yet.
    unsafe { minio::set_static_credentials() };
    tokio::runtime::Runtime::new().unwrap().block_on(run_test());
}

async fn run_test() {
    let minio = Minio::start().await;
    let configure = |options: &mut LocalClusterOptions| {
        let mut table = build_archive_table(&minio.url);
        table.insert("interval".into(), "1s".into());
        (options.archive, options.latency) =
            (ArchiveSetting::Table(table), "2ms..10ms".parse().unwrap());
    };
    let mut source = TestCluster::start_with(configure).await;
    let market = Market::start(&source.connect_host().await).await;
    market.wait_for_payments(200).await;
    let archive = source.get_admin().open_archive().await.unwrap();
    let count_points = async || {
        archive.list_points().await.unwrap().iter().filter(|it| it.summary.is_consistent).count()
    };
    // Only the first of these may have begun before those payments.
    let expected_count = count_points().await + 2;
    wait_until("the cluster has taken two points by itself", async || {
        count_points().await >= expected_count
    })
    .await;
    market.wait_for_payments(50).await;
    (0..3).for_each(|index| source.kill_node(index).unwrap());
    drop((source, market));

    // The new cluster archives to the same bucket, so the source needs its id.
    let target = TestCluster::start_with(configure).await;
    let url = minio.url.to_string().replacen('?', &format!("/{}?", archive.get_cluster_id()), 1);
    let output =
        target.build_command(&["cluster", "recover", "--from", &url]).expect_success().await;
    assert!(output.starts_with("recovered 12 databases"), "{output}");
    let directory = target.get_scratch_path("rooms");
    target
        .build_command(&["export", "-r", "market", format_path(&directory)])
        .expect_success()
        .await;
    let (difference, credit_count) = audit_gold(&directory);
    assert!(
        difference == 0 && credit_count >= 200,
        "{difference} gold after {credit_count} credits"
    );

    // The rooms deliver their pending payments, and go on.
    let market = Market::start(&target.connect_host().await).await;
    market.wait_for_payments(200).await;
    let point = target.build_command(&["history", "create-point"]).expect_success().await;
    let export = ["export", "-r", "market", format_path(&directory), "--at", point.trim_end()];
    target.build_command(&export).expect_success().await;
    let (difference, later_count) = audit_gold(&directory);
    assert!(
        difference == 0 && later_count >= credit_count + 200,
        "{difference} gold after {later_count} credits"
    );
}
