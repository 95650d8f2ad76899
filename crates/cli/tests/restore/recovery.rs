//! `cluster recover`.

use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::support::TestCluster;
use crate::support::command::{EXECUTABLE, format_path, send_signal};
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

#[tokio::test(flavor = "multi_thread")]
async fn recovery_ignores_the_archive_that_the_new_cluster_has_begun_at_the_same_url() {
    let source = start_cluster().await;
    set_value(&source, "room", "old").await;
    create_point(&source).await;
    let path = source.get_config_path().with_file_name("archive");
    let url = format_path(&path);
    let setting = pagegate_cli::local_cluster::ArchiveSetting::Table(toml::toml! { url = url });
    let target = TestCluster::start_with(|options| options.archive = setting).await;
    create_point(&target).await;
    run_command(&target, &["cluster", "recover", "--from", url]).await;
    assert_eq!(list_values(&target).await, "room=old");
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_in_parts_ends_with_the_last_of_them() {
    let (source, target) = tokio::join!(start_cluster(), TestCluster::start());
    for index in 0..12 {
        set_value(&source, &format!("room/{index}"), &index.to_string()).await;
    }
    let point = create_point(&source).await;
    let path = source.get_config_path().with_file_name("archive");
    let recover = |part| {
        let arguments = ["--from", format_path(&path), "--at", &point, "--part", part];
        target.build_command(&[&["cluster", "recover"], &arguments[..]].concat())
    };
    recover("4/3").expect_failure("is not K/N").await;
    let outputs = tokio::join!(recover("1/3").expect_success(), recover("3/3").expect_success());
    assert!(
        outputs.0.contains("refuses hosts") && outputs.1.contains("refuses hosts"),
        "{outputs:?}"
    );
    assert!(target.get_admin().fetch_map().await.unwrap().access.recovery.is_some());
    assert!(recover("2/3").expect_success().await.starts_with("recovered 12 databases from"));
    assert_eq!(list_values(&target).await, list_values(&source).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_part_does_not_begin_a_completed_recovery_again() {
    let start_target = TestCluster::start_with(|it| it.latency = "100ms".parse().unwrap());
    let (source, target) = tokio::join!(start_cluster(), start_target);
    set_value(&source, "room", "old").await;
    let point = create_point(&source).await;
    let path = source.get_config_path().with_file_name("archive");
    let arguments = ["cluster", "recover", "--from", format_path(&path), "--at", &point];
    let empty_part = [&arguments[..], &["--part", "1/1000000"]].concat();
    assert!(run_command(&target, &empty_part).await.contains("refuses hosts"));

    // The repeated part pauses after it has read the map, as during the listing of a large archive.
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command.args(empty_part).env("PAGEGATE_CLUSTER", target.get_config_path());
    let mut late_part = command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(late_part.stderr.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().contains("recovering point") {}
    send_signal(late_part.id().unwrap(), Signal::STOP);
    run_command(&target, &arguments).await;
    set_value(&target, "new-room", "new").await;
    send_signal(late_part.id().unwrap(), Signal::CONT);
    let mut output = String::new();
    while let Some(line) = lines.next_line().await.unwrap() {
        output += &line;
    }
    assert_eq!(target.get_admin().fetch_map().await.unwrap().access.recovery, None, "{output}");
    assert!(output.contains("another command has completed"), "{output}");
    assert_eq!(list_values(&target).await, "new-room=new room=old");
}
