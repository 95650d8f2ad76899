//! `cluster recover`.

use std::time::Duration;

use crate::support::TestCluster;
use crate::support::command::format_path;
use crate::{create_point, list_values, run_command, set_value, start_cluster, toggle_damage};

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_recovery_refuses_hosts_and_resumes_at_the_same_point() {
    let (source, target) =
        tokio::join!(start_cluster(), TestCluster::start_with(|it| it.shard_count = 4));
    let credential_directory = source.get_scratch_path("studio");
    run_command(
        &source,
        &[
            "credential",
            "create",
            "studio",
            "--namespace",
            "studio",
            "--output-dir",
            format_path(&credential_directory),
        ],
    )
    .await;
    let in_namespace = |cluster: &TestCluster, input: &str| {
        cluster
            .build_command(&["sql", "a", "--namespace", "studio", "--create"])
            .with_input(input)
            .expect_success()
    };
    in_namespace(&source, "CREATE TABLE t AS SELECT 'studio' x, randomblob(1000000);").await;
    for name in ["a", "b", "deleted"] {
        set_value(&source, name, "old").await;
    }
    run_command(&source, &["delete", "deleted"]).await;
    let point = create_point(&source).await;
    let archive = source.get_config_path().with_file_name("archive");
    let recover = |arguments: &[&str]| {
        target.build_command(
            &[&["cluster", "recover", "--from", format_path(&archive)], arguments].concat(),
        )
    };

    toggle_damage(&source);
    recover(&["--jobs", "1"]).expect_failure("run this command again").await;
    let host = async {
        let mut config = pagegate::HostConfig::from_file(target.get_config_path()).unwrap();
        config.open_timeout = Duration::from_secs(2);
        pagegate::Host::connect(config).await?.open_or_create("b").await
    };
    let error = host.await.unwrap_err().to_string();
    assert!(error.contains("cluster recover"), "{error}");

    toggle_damage(&source);
    set_value(&source, "b", "new").await;
    let later_point = create_point(&source).await;
    recover(&["--at", &later_point]).expect_failure(&format!("point {point}")).await;
    assert!(
        recover(&[])
            .expect_success()
            .await
            .starts_with(&format!("recovered 3 databases from point {point}"))
    );
    assert_eq!(list_values(&target).await, "a=old b=old");
    assert_eq!(in_namespace(&target, "SELECT x FROM t;").await, "studio\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_that_cannot_succeed_leaves_the_cluster_serving() {
    let (source, target) = tokio::join!(start_cluster(), start_cluster());
    set_value(&source, "room", "source").await;
    let foreign_point = tokio::join!(create_point(&source), create_point(&target)).1;
    let owner = target.connect_host().await.open_or_create("other").await.unwrap();
    let [source_archive, own_archive] =
        [&source, &target].map(|it| it.get_config_path().with_file_name("archive"));
    let empty_directory = target.get_scratch_path("");
    for (path, selector, message) in [
        (&source_archive, "latest", "is not empty"),
        (&source_archive, foreign_point.as_str(), "of another cluster"),
        (&own_archive, "latest", "own archive"),
        (&empty_directory, "latest", "holds no archive"),
    ] {
        let arguments = ["cluster", "recover", "--from", format_path(path), "--at", selector];
        target.build_command(&arguments).expect_failure(message).await;
        owner.confirm_ownership().await.expect(message);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_keeps_the_initial_credential_revoked() {
    let (source, target) = tokio::join!(start_cluster(), start_cluster());
    set_value(&source, "room", "old").await;
    let point = create_point(&source).await;
    run_command(&source, &["credential", "revoke", "host"]).await;
    create_point(&source).await;
    let archive = source.get_config_path().with_file_name("archive");
    run_command(&target, &["cluster", "recover", "--from", format_path(&archive), "--at", &point])
        .await;
    target.build_command(&["list"]).expect_failure("credential \"host\" is revoked").await;
    assert_eq!(run_command(&target, &["list", "--namespace", "default"]).await, "room");
}
