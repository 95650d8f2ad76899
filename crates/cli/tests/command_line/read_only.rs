//! The shell beside a running owner, and transfers that replace or are repeated.

use std::fs;

use pagegate::rusqlite::Connection;
use rustix::process::Signal;

use crate::support::command::format_path;
use crate::support::{TestCluster, wait_until};

async fn run_shell(cluster: &TestCluster, input: &str) -> String {
    cluster.build_command(&["sql", "room"]).with_input(input).expect_success().await
}

#[tokio::test]
async fn shell_takes_ownership_only_at_a_write_or_a_transaction() {
    let cluster = TestCluster::start().await;
    cluster.run_sql("room", "CREATE TABLE t(x); INSERT INTO t VALUES (1);").await;
    let host = cluster.connect_host().await;
    let owner = host.open("room").await.unwrap();
    for (input, expected) in [
        ("", ""),
        ("/* INSERT */ select x FROM t;\n.tables\n.schema", "1\nt\nCREATE TABLE t(x);\n"),
        ("PRAGMA foreign_keys = ON; PRAGMA foreign_keys; PRAGMA integrity_check;", "1\nok\n"),
        (
            "WITH u AS (SELECT x FROM t) SELECT x FROM u; VALUES (2); PRAGMA user_version;",
            "1\n2\n0\n",
        ),
        (
            "CREATE TEMP TABLE u AS SELECT x FROM t; INSERT INTO u VALUES (2); SELECT sum(x) FROM u;",
            "3\n",
        ),
    ] {
        assert_eq!(run_shell(&cluster, input).await, expected, "{input}");
        owner.confirm_ownership().await.expect(input);
    }
    run_shell(&cluster, "EXPLAIN DELETE FROM t;").await;
    cluster.build_command(&["sql", "room"]).with_input("SELEC 1;").expect_failure("syntax").await;
    owner.confirm_ownership().await.unwrap();

    for input in [
        "begin; SELECT 1; COMMIT;",
        "SELECT 1; SAVEPOINT s; RELEASE s;",
        "DELETE FROM t WHERE 0;",
        "SELECT 1; UPDATE t SET x = 2 WHERE 0;",
        "WITH u AS (SELECT 1) INSERT INTO t SELECT * FROM u;",
        "CREATE TABLE v(x);",
        "PRAGMA user_version = 7;",
        "VACUUM;",
    ] {
        let owner = host.open("room").await.unwrap();
        run_shell(&cluster, input).await;
        owner.confirm_ownership().await.expect_err(input);
    }
    assert_eq!(
        run_shell(&cluster, "SELECT count(*) FROM t, v; PRAGMA user_version;").await,
        "0\n7\n"
    );
}

#[tokio::test]
async fn first_write_keeps_the_session_and_sees_the_owners_last_commits() {
    let cluster = TestCluster::start().await;
    cluster
        .run_sql("room", "CREATE TABLE team(id PRIMARY KEY); CREATE TABLE t(x REFERENCES team);")
        .await;
    let mut shell = cluster.build_command(&["sql", "room"]).spawn();
    shell.write_input("PRAGMA foreign_keys = ON; CREATE TEMP TABLE u AS SELECT 5 x; SELECT count(*) FROM team;\n").await;
    assert_eq!(shell.read_line().await, "0");
    cluster.run_sql("room", "INSERT INTO team VALUES (5); CREATE INDEX i ON t(x);").await;
    shell
        .write_input("INSERT INTO t SELECT x FROM u RETURNING x; INSERT INTO t VALUES (6);\n")
        .await;
    let completion = shell.wait_for_exit().await;
    completion.assert_failure("FOREIGN KEY");
    assert_eq!(completion.stdout, "5\n");
    assert_eq!(run_shell(&cluster, "SELECT x FROM t; PRAGMA integrity_check;").await, "5\nok\n");
}

#[tokio::test]
async fn import_replaces_only_with_its_flag_and_a_directory_import_can_be_repeated() {
    let cluster = TestCluster::start_with(|it| it.latency = "20ms".parse().unwrap()).await;
    let directory = cluster.get_scratch_path("rooms");
    fs::create_dir(&directory).unwrap();
    for index in 0..20 {
        let connection = Connection::open(directory.join(format!("{index}.db"))).unwrap();
        connection.execute_batch(&format!("CREATE TABLE t AS SELECT {index} x")).unwrap();
    }
    let (host, path) = (cluster.connect_host().await, format_path(&directory));
    let import = cluster.build_command(&["import", path, "room", "--jobs", "1"]).spawn();
    wait_until("a file is imported", async || !host.list("room/").await.unwrap().is_empty()).await;
    import.send_signal(Signal::KILL);
    import.wait_for_exit().await;
    let import = || cluster.build_command(&["import", path, "room"]);
    assert_eq!(import().expect_success().await, "imported 20 databases\n");

    cluster.run_sql("room/3", "UPDATE t SET x = -1;").await;
    assert_eq!(import().expect_failure("differs from the file").await, "imported 19 databases\n");
    let file = directory.join("4.db");
    cluster
        .build_command(&["import", format_path(&file), "room/3"])
        .expect_failure("already exists")
        .await;
    cluster
        .build_command(&["import", format_path(&file), "room/3", "--replace"])
        .expect_success()
        .await;
    assert_eq!(cluster.run_sql("room/3", "SELECT x FROM t;").await, "4\n");
    cluster.build_command(&["import", path, "room", "--replace"]).expect_success().await;
    assert_eq!(cluster.run_sql("room/3", "SELECT x FROM t;").await, "3\n");
    cluster.build_command(&["import", path, "room", "--jobs", "0"]).expect_failure("--jobs").await;
}

/// Returns the peak resident memory of a successful command.
async fn measure_peak_memory_mib(cluster: &TestCluster, arguments: &[&str]) -> u64 {
    let command = cluster.build_command(arguments).spawn();
    let (path, mut peak_kib) = (format!("/proc/{}/status", command.get_pid()), 0);
    let sample = async {
        loop {
            let status = fs::read_to_string(&path).unwrap_or_default();
            let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
            peak_kib =
                value.map_or(peak_kib, |it| it.trim_end_matches("kB").trim().parse().unwrap());
            tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        }
    };
    let completion = tokio::select! { completion = command.wait_for_exit() => completion, never = sample => never };
    assert!(completion.status.success() && peak_kib > 0, "{completion:?}");
    peak_kib >> 10
}

#[tokio::test]
async fn memory_of_an_import_and_an_export_does_not_follow_the_file_size() {
    let cluster = TestCluster::start().await;
    let mut peaks_mib = Vec::new();
    for size_mib in [10, 160] {
        let (name, path) =
            (format!("room-{size_mib}"), cluster.get_scratch_path(format!("{size_mib}.db")));
        let sql = format!(
            "PRAGMA synchronous = OFF;
             CREATE TABLE t AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {size_mib})
             SELECT randomblob(1 << 20) FROM n"
        );
        Connection::open(&path).unwrap().execute_batch(&sql).unwrap();
        let path = format_path(&path);
        let import_mib = measure_peak_memory_mib(&cluster, &["import", path, &name]).await;
        peaks_mib
            .push([import_mib, measure_peak_memory_mib(&cluster, &["export", &name, path]).await]);
    }
    println!("peaks in MiB: {peaks_mib:?}");
    assert!((0..2).all(|index| peaks_mib[1][index] <= peaks_mib[0][index] + 64), "{peaks_mib:?}");
}
