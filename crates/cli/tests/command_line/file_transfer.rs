//! Damaged sources of an import, and targets of an export that are in use.

use std::fs;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use pagegate::rusqlite::Connection;

use crate::support::command::format_path;
use crate::support::{TestCluster, wait_until};

const PAGE_SIZE: usize = 4096;

async fn export_room(cluster: &TestCluster, path: &Path) {
    cluster.build_command(&["export", "room", format_path(path)]).expect_success().await;
}

fn query_value(connection: &Connection) -> i64 {
    connection.query_row("SELECT x FROM t", [], |row| row.get(0)).unwrap()
}

#[tokio::test]
async fn import_refuses_zeroed_pages_with_any_schema() {
    let cluster = TestCluster::start().await;
    // The last two schemas need definitions that only their application has.
    for (name, column) in [
        ("plain", "y"),
        ("collation", "y COLLATE application UNIQUE"),
        ("function", "y AS (application(x)) NOT NULL"),
    ] {
        for value_bytes in [100, 400_000] {
            let name = format!("{name}-{value_bytes}");
            let path = cluster.get_scratch_path(&name);
            let definable =
                column.replace("COLLATE application", "").replace("application", "length");
            let row_count = 800_000 / value_bytes;
            let sql = format!(
                "CREATE TABLE t (x, {definable});
                 WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})
                 INSERT INTO t (x) SELECT randomblob({value_bytes}) FROM n;
                 PRAGMA writable_schema = ON;
                 UPDATE sqlite_schema SET sql = 'CREATE TABLE t (x, {column})' WHERE name = 't'"
            );
            Connection::open(&path).unwrap().execute_batch(&sql).unwrap();
            let intact = fs::read(&path).unwrap();
            let mut damaged = intact.clone();
            damaged[40 * PAGE_SIZE..60 * PAGE_SIZE].fill(0);
            let import = || cluster.build_command(&["import", format_path(&path), &name]);
            fs::write(&path, damaged).unwrap();
            import().expect_failure("corrupt").await;
            fs::write(&path, intact).unwrap();
            import().expect_success().await;
        }
    }
}

#[tokio::test]
async fn idle_reader_sees_each_new_export() {
    let cluster = TestCluster::start().await;
    let [path, copy_path] = ["room.db", "copy.db"].map(|name| cluster.get_scratch_path(name));
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 0 AS x").await;
    export_room(&cluster, &path).await;
    let reader = Connection::open(&path).unwrap();
    for value in 1..4 {
        assert_eq!(query_value(&reader), value - 1);
        cluster.run_sql("room", &format!("UPDATE t SET x = {value}")).await;
        export_room(&cluster, &path).await;
    }
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    reader.execute_batch("BEGIN").unwrap();
    assert_eq!(query_value(&reader), 3);
    let export = cluster.build_command(&["export", "room", format_path(&path)]);
    export.expect_failure("has a transaction open").await;
    drop(reader);

    // A program such as `cp` overwrites the reader's file without SQLite's locks.
    let reader = Connection::open(&copy_path).unwrap();
    for value in 4..7 {
        cluster.run_sql("room", &format!("UPDATE t SET x = {value}")).await;
        export_room(&cluster, &path).await;
        fs::copy(&path, &copy_path).unwrap();
        assert_eq!(query_value(&reader), value);
    }
}

#[tokio::test]
async fn export_replaces_an_open_file_that_it_must_not_overwrite() {
    let cluster = TestCluster::start().await;
    let [path, link_path] = ["room.db", "link.db"].map(|name| cluster.get_scratch_path(name));
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 1 AS x").await;
    let previous_text = "not a database".repeat(100);
    fs::write(&path, &previous_text).unwrap();
    let (mut file, mut text) = (fs::File::open(&path).unwrap(), String::new());
    export_room(&cluster, &path).await;
    file.read_to_string(&mut text).unwrap();
    assert_eq!(text, previous_text);

    fs::hard_link(&path, &link_path).unwrap();
    let snapshot = Connection::open(&link_path).unwrap();
    cluster.run_sql("room", "UPDATE t SET x = 2").await;
    export_room(&cluster, &path).await;
    assert_eq!([&snapshot, &Connection::open(&path).unwrap()].map(query_value), [1, 2]);
}

#[tokio::test]
async fn directory_export_skips_a_database_that_is_deleted_meanwhile() {
    let cluster = TestCluster::start().await;
    let (host, directory) = (cluster.connect_host().await, cluster.get_scratch_path("copy"));
    let names: Vec<_> = (0..9).map(|index| format!("room-{index}")).collect();
    for name in &names {
        cluster.run_sql(name, "CREATE TABLE t AS SELECT 1 AS x").await;
    }
    let export = || cluster.build_command(&["export", "-r", "", format_path(&directory)]);
    export().expect_success().await;
    fs::remove_file(directory.join("room-8.db")).unwrap();

    // The command runs eight transfers at a time, and these readers hold up the first eight.
    let open_reader = |name| {
        let reader = Connection::open(directory.join(format!("{name}.db"))).unwrap();
        reader.execute_batch("BEGIN; SELECT * FROM t").unwrap();
        reader
    };
    let readers: Vec<_> = names[..8].iter().map(open_reader).collect();
    let command = export().spawn();
    wait_until("a transfer has begun", async || fs::read_dir(&directory).unwrap().count() > 8)
        .await;
    host.delete("room-8").await.unwrap();
    drop(readers);
    let completion = command.wait_for_exit().await;
    assert!(completion.status.success() && completion.stderr.contains("skipped \"room-8\""));
    assert_eq!(completion.stdout, "exported 8 databases\n");
}

#[tokio::test]
async fn commands_without_sql_need_no_cache_directory() {
    let cluster = TestCluster::start().await;
    cluster.run_sql("room", "CREATE TABLE t(x);").await;
    let config_path = cluster.get_config_path().with_file_name("read-only.toml");
    let config = fs::read_to_string(cluster.get_config_path()).unwrap();
    let unusable_directory = config_path.join("cache");
    fs::write(&config_path, format!("{config}\n[host]\ncache_directory = {unusable_directory:?}"))
        .unwrap();
    let path = cluster.get_scratch_path("room.db");
    for arguments in [
        &["list"][..],
        &["status", "room"],
        &["export", "room", format_path(&path)],
        &["delete", "room"],
        &["import", format_path(&path), "room"],
    ] {
        cluster.build_command(arguments).with_cluster(&config_path).expect_success().await;
    }
}
