//! `--archive`, `history` and `history create-point`.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::points::{assert_ledger, read_ledger};
use crate::support::command::{Invocation, format_path};
use crate::support::ledger::Ledger;
use crate::support::{TestCluster, wait_until};
use crate::{create_point, get_directory, list_files, start_cluster};

#[tokio::test(flavor = "multi_thread")]
async fn cluster_up_keeps_a_history_in_its_directory() {
    let directory = TempDir::new().unwrap();
    let mut up =
        Invocation::new(&["cluster", "up", "--data-dir", format_path(directory.path())]).spawn();
    assert!(up.read_line().await.contains("ready"));
    let build = |arguments: &[&str]| {
        Invocation::new(arguments).with_cluster(&directory.path().join("cluster.toml"))
    };
    let mut ids = Vec::new();
    for step in [None, Some(["sql", "room", "--create"].as_slice()), Some(&["delete", "room"])] {
        if let Some(arguments) = step {
            build(arguments).with_input("CREATE TABLE t (x);").expect_success().await;
        }
        ids.push(build(&["history", "create-point"]).expect_success().await.trim_end().to_owned());
    }
    let output = build(&["history", "room", "--json"]).expect_success().await;
    let report: Value = serde_json::from_str(&output).unwrap();
    let find_point = |id: &String| {
        report["points"].as_array().unwrap().iter().find(|it| it["id"] == *id).unwrap()
    };
    let states: Vec<_> = ids.iter().map(|id| find_point(id)["database"].clone()).collect();
    let existing = json!({"exists": true, "file_size": 8192, "commit_sequence": 1});
    assert_eq!(states, [json!({"exists": false}), existing, json!({"exists": false})]);
    assert_eq!((&find_point(&ids[0])["consistent"], &report["gaps"]), (&json!(true), &json!([])));

    let admin_credential = directory.path().join("credentials/admin.pem");
    fs::remove_file(admin_credential).unwrap();
    build(&["history"]).expect_failure("admin").await;
    up.send_signal(Signal::TERM);
    assert!(up.wait_for_exit().await.status.success());

    let url = directory.path().join("archive");
    let text = Invocation::new(&["history", "--from", format_path(&url)]).expect_success().await;
    assert!(ids.iter().all(|id| text.contains(id)), "{text}");
    let arguments = ["history", "--from", format_path(directory.path())];
    Invocation::new(&arguments).expect_failure("holds no archive").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn points_follow_the_interval_and_an_idle_database_adds_no_object() {
    let (cluster, archive) = start_cluster(|options| {
        options.archive = pagegate_cli::local_cluster::ArchiveSetting::Table(toml::toml! {
            url = "archive"
            interval = "1s"
        });
    })
    .await;
    let host = cluster.connect_host().await;
    let mut ledger = Ledger::create(&host, "room").await;
    ledger.commit_durably(10).await;
    let wait_for_points = async |count| {
        let end = archive.list_points().await.unwrap().len() + count;
        wait_until("points are taken", async || archive.list_points().await.unwrap().len() >= end)
            .await;
        archive
            .open_point(&archive.list_points().await.unwrap().pop().unwrap().summary)
            .await
            .unwrap()
    };
    assert_ledger(&wait_for_points(2).await, "room", 10).await;
    // The commits may be archived once more, when they are declared durable.
    wait_for_points(3).await;
    let paths = list_files(&get_directory(&archive).join("layers"));
    assert!((1..=3).contains(&paths.len()), "{paths:?}");
    assert_ledger(&wait_for_points(2).await, "room", 10).await;
    assert_eq!(list_files(&get_directory(&archive).join("layers")), paths);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_point_has_databases_that_grew_shrank_and_were_created_again() {
    let (cluster, archive) = start_cluster(|_| {}).await;
    let mut history = Vec::new();
    for sql in [
        "CREATE TABLE t (x); INSERT INTO t VALUES (randomblob(20000000));",
        "INSERT INTO t VALUES (zeroblob(3000000));",
        "DELETE FROM t WHERE rowid = 1; VACUUM;",
        "INSERT INTO t VALUES (randomblob(9000000));",
    ] {
        cluster.run_sql("large", sql).await;
        let path = cluster.get_scratch_path(format!("{}.db", history.len()));
        cluster.build_command(&["export", "large", format_path(&path)]).expect_success().await;
        history.push((create_point(&cluster, &archive).await, path));
    }
    cluster.build_command(&["delete", "large"]).expect_success().await;
    assert_eq!(
        read_ledger(&create_point(&cluster, &archive).await, "large", 0..=0).await,
        Ok(None)
    );
    Ledger::create(&cluster.connect_host().await, "large").await.commit_durably(2).await;
    assert_ledger(&create_point(&cluster, &archive).await, "large", 2).await;

    let (id, path) = (
        "large".parse::<pagegate_protocol::DatabaseName>().unwrap().to_id(),
        cluster.get_scratch_path("read.db"),
    );
    for (point, expected_path) in history {
        let listed = point.list_databases(point.get_map().get_shard(id)).await.unwrap();
        assert_eq!(listed.len(), 1);
        listed[0].write_file(&path).await.unwrap();
        // An export rewrites fields of the header.
        let [actual, expected] = [&path, &expected_path].map(|path| fs::read(path).unwrap());
        assert!(actual[100..] == expected[100..], "{expected_path:?} differs");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_or_invalid_archive_is_named() {
    let cluster = TestCluster::start().await;
    for arguments in [["history"].as_slice(), &["history", "create-point"]] {
        cluster.build_command(arguments).expect_failure("has no archive").await;
    }
    let output_path = cluster.get_scratch_path("new");
    let nodes = ["--node", "a:1@a", "--node", "b:1@b", "--node", "c:1@c"];
    let build_init = |extra: &[&str]| {
        Invocation::new(
            &[&["cluster", "init", "--output-dir", format_path(&output_path)], &nodes[..], extra]
                .concat(),
        )
    };
    for (url, reason) in [
        ("gs://bucket", "neither s3://BUCKET/PREFIX nor a directory"),
        ("s3://key:secret@bucket", "has credentials"),
        ("s3://bucket?endpont=x", "takes only endpoint and region"),
        ("s3://bucket?endpoint=localhost", "not like https://HOST:PORT"),
    ] {
        build_init(&["--archive", url]).expect_failure(reason).await;
    }
    assert!(build_init(&[]).run().await.stderr.contains("has no archive"));
    fs::remove_dir_all(&output_path).unwrap();
    build_init(&["--archive", "s3://bucket/prefix"]).expect_success().await;
    let config_path = output_path.join("node-0.toml");
    let text = fs::read_to_string(&config_path).unwrap();
    assert!(text.ends_with("[archive]\nurl = \"s3://bucket/prefix\"\n"), "{text}");
    fs::write(&config_path, text + "interval = \"0s\"\n").unwrap();
    let store = Invocation::new(&["store", "--config", format_path(&config_path)]);
    store.expect_failure("invalid [archive] table: interval").await;
}
