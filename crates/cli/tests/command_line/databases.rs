use std::fs;
use std::path::Path;

use pagegate::rusqlite::Connection;

use crate::support::TestCluster;
use crate::support::command::format_path;
use crate::support::ledger::{Ledger, assert_prefix, read_contents};

fn create_sqlite_file(path: &Path, value: &str) {
    let connection = Connection::open(path).unwrap();
    connection.execute("CREATE TABLE t AS SELECT ?1 AS x", [value]).unwrap();
}

#[tokio::test]
async fn databases_are_listed_and_deleted_by_their_exact_names() {
    let cluster = TestCluster::start().await;
    for name in ["room/2", "../größe ?x=%41'", "room/1"] {
        cluster.run_sql(name, "CREATE TABLE t(x);").await;
    }
    let list = || cluster.build_command(&["list"]).expect_success();
    assert_eq!(list().await, "../größe ?x=%41'\nroom/1\nroom/2\n");
    assert_eq!(
        cluster.build_command(&["list", "room/"]).expect_success().await,
        "room/1\nroom/2\n"
    );
    cluster.build_command(&["delete", "room/1"]).expect_success().await;
    assert_eq!(list().await, "../größe ?x=%41'\nroom/2\n");
    assert_eq!(cluster.run_sql("room/1", "SELECT count(*) FROM sqlite_schema").await, "0\n");
}

#[tokio::test]
async fn bad_name_or_missing_database_is_an_error_that_creates_nothing() {
    let cluster = TestCluster::start().await;
    let long_name = "x".repeat(256);
    for (name, expected) in [("", "empty"), ("a\nb", "control character"), (&long_name, "255")] {
        cluster.build_command(&["sql", name, "--create"]).expect_failure(expected).await;
    }
    let path = cluster.get_scratch_path("missing.db");
    for arguments in [
        &["sql", "missing"][..],
        &["delete", "missing"],
        &["status", "missing"],
        &["export", "missing", format_path(&path)],
    ] {
        cluster.build_command(arguments).expect_failure("does not exist").await;
    }
    assert!(!path.exists());
    assert_eq!(cluster.build_command(&["list"]).expect_success().await, "");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_has_every_durable_commit_and_does_not_fence_the_owner() {
    let cluster = TestCluster::start().await;
    let mut ledger = Ledger::create(&cluster.connect_host().await, "room").await;
    ledger.commit_durably(50).await;
    let path = cluster.get_scratch_path("room.db");
    cluster.build_command(&["export", "room", format_path(&path)]).expect_success().await;
    assert_prefix("room", &read_contents(&Connection::open(&path).unwrap()).unwrap(), 50..=50);
    ledger.commit_durably(1).await;

    cluster.build_command(&["import", format_path(&path), "room"]).expect_failure("exists").await;
    ledger.commit_durably(1).await;
    cluster.build_command(&["delete", "room"]).expect_success().await;
    cluster.build_command(&["import", format_path(&path), "room"]).expect_success().await;
    cluster.verify_prefix("room", 50..=50).await;
}

#[tokio::test]
async fn directory_round_trip_keeps_names_and_reports_each_bad_file() {
    let cluster = TestCluster::start().await;
    let [source, copy] = ["source", "copy"].map(|name| cluster.get_scratch_path(name));
    fs::create_dir_all(source.join("eu")).unwrap();
    create_sqlite_file(&source.join("eu/1.db"), "first");
    create_sqlite_file(&source.join("..%2Fa%25.sqlite"), "second");
    fs::write(source.join("notes.txt"), "not a database").unwrap();

    let import = cluster.build_command(&["import", format_path(&source), "old"]);
    assert_eq!(import.expect_failure("notes.txt").await, "imported 2 databases\n");
    cluster.run_sql("older", "CREATE TABLE t(x);").await;
    let export = cluster.build_command(&["export", "--recursive", "old", format_path(&copy)]);
    assert_eq!(export.expect_success().await, "exported 2 databases\n");
    cluster.build_command(&["import", format_path(&copy), "new"]).expect_success().await;

    let names = cluster.build_command(&["list"]).expect_success().await;
    assert_eq!(names, "new/../a%\nnew/eu/1\nold/../a%\nold/eu/1\nolder\n");
    assert_eq!(cluster.run_sql("new/eu/1", "SELECT x FROM t").await, "first\n");
    assert_eq!(cluster.run_sql("new/../a%", "SELECT x FROM t").await, "second\n");
}

#[tokio::test]
async fn directory_round_trip_keeps_a_name_that_resembles_file_attributes() {
    let cluster = TestCluster::start().await;
    let copy = cluster.get_scratch_path("copy");
    for name in ["old/a", "old/._a"] {
        cluster.run_sql(name, "CREATE TABLE t(x);").await;
    }
    cluster.build_command(&["export", "-r", "old", format_path(&copy)]).expect_success().await;
    let import = cluster.build_command(&["import", format_path(&copy), "new"]);
    assert_eq!(import.expect_success().await, "imported 2 databases\n");
    assert!(
        cluster.build_command(&["list"]).expect_success().await.starts_with("new/._a\nnew/a\n")
    );
}

#[tokio::test]
async fn directory_export_refuses_a_database_file_that_it_would_not_replace() {
    let cluster = TestCluster::start().await;
    let copy = cluster.get_scratch_path("copy");
    for name in ["kept", "deleted"] {
        cluster.run_sql(name, "CREATE TABLE t(x);").await;
    }
    let export = || cluster.build_command(&["export", "-r", "", format_path(&copy)]);
    export().expect_success().await;
    fs::create_dir_all(copy.join("eu")).unwrap();
    fs::create_dir_all(copy.join(".snapshots")).unwrap();
    create_sqlite_file(&copy.join(".snapshots/1.db"), "not imported");
    fs::write(copy.join("notes.txt"), "a file that is not a database").unwrap();
    fs::write(copy.join("lock"), "").unwrap();
    assert_eq!(export().expect_success().await, "exported 2 databases\n");

    cluster.build_command(&["delete", "deleted"]).expect_success().await;
    cluster.run_sql("new", "CREATE TABLE t(x);").await;
    let mut stale_path = copy.join("deleted.db");
    for file_name in ["deleted.db", "eu/1.sqlite", "no-extension", ".hidden.db"] {
        fs::rename(&stale_path, copy.join(file_name)).unwrap();
        stale_path = copy.join(file_name);
        export()
            .expect_failure(&format!("would not replace the database file {stale_path:?}"))
            .await;
        assert!(stale_path.exists() && !copy.join("new.db").exists());
    }
    fs::remove_file(stale_path).unwrap();
    assert_eq!(export().expect_success().await, "exported 2 databases\n");
}

#[tokio::test]
async fn directory_round_trip_keeps_names_that_exceed_the_file_name_limit() {
    let cluster = TestCluster::start().await;
    let copy = cluster.get_scratch_path("copy");
    let mut names = [
        ["tenant"; 29].join("/"),
        "x".repeat(252),
        "x".repeat(253),
        "x".repeat(255),
        "/".repeat(255),
        "%".repeat(255),
        "語".repeat(85),
        format!("._{}", "x".repeat(249)),
        format!(" {} ", "x".repeat(253)),
        format!("%%{}", "0".repeat(32)),
    ];
    names.sort();
    for (index, name) in names.iter().enumerate() {
        cluster.run_sql(name, &format!("CREATE TABLE t AS SELECT {index} AS x;")).await;
    }
    for _ in 0..2 {
        cluster.build_command(&["export", "-r", "", format_path(&copy)]).expect_success().await;
    }
    assert!(copy.join(format!("{}.db", "x".repeat(252))).exists());
    for name in &names {
        cluster.build_command(&["delete", name]).expect_success().await;
    }
    cluster.build_command(&["import", format_path(&copy), ""]).expect_success().await;
    assert_eq!(cluster.build_command(&["list"]).expect_success().await, names.join("\n") + "\n");
    for (index, name) in names.iter().enumerate() {
        assert_eq!(cluster.run_sql(name, "SELECT x FROM t").await, format!("{index}\n"));
    }
}

#[tokio::test]
async fn directory_import_refuses_a_hashed_file_name_without_its_name_file() {
    let cluster = TestCluster::start().await;
    let copy = cluster.get_scratch_path("copy");
    let relative_name = ["tenant"; 29].join("/");
    cluster.run_sql(&format!("old/{relative_name}"), "CREATE TABLE t(x);").await;
    cluster.build_command(&["export", "-r", "old", format_path(&copy)]).expect_success().await;
    let hash = relative_name.parse::<pagegate::DatabaseName>().unwrap().to_id();
    let name_path = copy.join(format!("%%{hash}.db-name"));
    let import = |prefix| cluster.build_command(&["import", format_path(&copy), prefix]);
    import("new").expect_success().await;

    fs::write(&name_path, format!("{relative_name}2\n")).unwrap();
    import("damaged").expect_failure("does not match the hash").await;
    fs::remove_file(&name_path).unwrap();
    import("missing").expect_failure("cannot read its name").await;
    let names = cluster.build_command(&["list"]).expect_success().await;
    assert_eq!(names, format!("new/{relative_name}\nold/{relative_name}\n"));
}

#[tokio::test]
async fn placement_prints_the_key_or_the_host_of_each_name() {
    let cluster = TestCluster::start().await;
    let keys = cluster.build_command(&["placement", "abc"]).expect_success().await;
    assert_eq!(keys, format!("{}\tabc\n", 0xba78_16bf_u32));
    let arguments = ["placement", "--hosts", "100", "abc", "abc"];
    assert_eq!(cluster.build_command(&arguments).expect_success().await, "72\tabc\n72\tabc\n");
    cluster.build_command(&["placement", "--hosts", "0", "abc"]).expect_failure("--hosts").await;
}
