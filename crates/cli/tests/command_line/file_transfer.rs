//! Damaged sources of an import, and targets of an export that are in use.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use pagegate::rusqlite::{Connection, ffi};
use pagegate_protocol::admin::Fault;
use pagegate_transport::ClusterConfig;
use rustix::io::Errno;
use rustix::process::Signal;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::support::command::{Completion, format_path};
use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};

const PAGE_SIZE: usize = 4096;

async fn export_room(cluster: &TestCluster, path: &Path) {
    cluster.build_command(&["export", "room", format_path(path)]).expect_success().await;
}

/// Returns a copy of the cluster's configuration with `settings` in its `[host]` table.
fn write_host_config(cluster: &TestCluster, settings: &str) -> PathBuf {
    let path = cluster.get_config_path().with_file_name("host.toml");
    let config = fs::read_to_string(cluster.get_config_path()).unwrap();
    fs::write(&path, format!("{config}\n[host]\n{settings}")).unwrap();
    path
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
async fn export_refuses_a_target_that_a_reader_or_a_copy_has_open() {
    let cluster = TestCluster::start().await;
    let paths = ["idle.db", "copied.db", "linked.db"].map(|name| cluster.get_scratch_path(name));
    let link_path = cluster.get_scratch_path("snapshot.db");
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 1 AS x").await;
    for path in &paths {
        export_room(&cluster, path).await;
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let previous_bytes = fs::read(&paths[0]).unwrap();
    fs::hard_link(&paths[2], &link_path).unwrap();
    let readers = [&paths[0], &paths[2]].map(|path| Connection::open(path).unwrap());
    assert_eq!(readers.each_ref().map(query_value), [1, 1]);
    let (mut copied_file, mut copy) = (fs::File::open(&paths[1]).unwrap(), vec![0; PAGE_SIZE]);
    copied_file.read_exact(&mut copy).unwrap();

    cluster.run_sql("room", "UPDATE t SET x = 2").await;
    let exports = paths.iter().map(|path| {
        cluster.build_command(&["export", "room", format_path(path)]).expect_failure("has it open")
    });
    futures_util::future::join_all(exports).await;
    copied_file.read_to_end(&mut copy).unwrap();
    assert!(copy == previous_bytes && paths.iter().all(|path| fs::read(path).unwrap() == copy));

    drop((readers, copied_file));
    for path in &paths {
        export_room(&cluster, path).await;
        assert_eq!(query_value(&Connection::open(path).unwrap()), 2);
    }
    assert_eq!(query_value(&Connection::open(link_path).unwrap()), 1);
}

/// EINVAL is the error of a file system without leases. EACCES is that of another user's file without
/// `CAP_LEASE`, as for root in a container.
#[tokio::test]
async fn export_without_a_lease_writes_a_new_target_and_replaces_none() {
    let cluster = TestCluster::start().await;
    let library_path = cluster.get_scratch_path("failed_lease.so");
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/command_line/failed_lease.c");
    let arguments = ["-shared", "-fPIC", source_path, "-o", format_path(&library_path)];
    assert!(std::process::Command::new("cc").args(arguments).status().unwrap().success());
    cluster.run_sql("room", "CREATE TABLE t (x); INSERT INTO t VALUES (0)").await;
    for (errno, cause) in [(Errno::INVAL, "grants no lease"), (Errno::ACCESS, "belongs to user")] {
        let errno = errno.raw_os_error().to_string();
        let path = cluster.get_scratch_path(format!("{errno}.db"));
        let build_export = || {
            let export = cluster.build_command(&["export", "room", format_path(&path)]);
            export.with_variable("LD_PRELOAD", &library_path).with_variable("LEASE_ERRNO", &errno)
        };
        build_export().expect_success().await;
        let previous_bytes = fs::read(&path).unwrap();
        cluster.run_sql("room", "UPDATE t SET x = x + 1").await;
        build_export().expect_failure(cause).await;
        assert!(fs::read(&path).unwrap() == previous_bytes);
    }
}

#[tokio::test]
async fn directory_transfers_skip_the_lost_and_found_directory_of_a_volume() {
    let cluster = TestCluster::start().await;
    let directory = cluster.get_scratch_path("volume");
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 1 AS x").await;
    fs::create_dir_all(directory.join("lost+found")).unwrap();
    export_room(&cluster, &directory.join("lost+found/#12")).await;
    let directory = format_path(&directory);
    cluster.build_command(&["export", "-r", "", directory]).expect_success().await;
    let output = cluster.build_command(&["import", directory, "copy"]).expect_success().await;
    assert_eq!(output, "imported 1 databases\n");
}

#[tokio::test]
async fn idle_reader_sees_each_export_that_is_copied_over_its_file() {
    let cluster = TestCluster::start().await;
    let [path, copy_path] = ["room.db", "copy.db"].map(|name| cluster.get_scratch_path(name));
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 0 AS x").await;
    let reader = Connection::open(&copy_path).unwrap();
    for value in 4..7 {
        cluster.run_sql("room", &format!("UPDATE t SET x = {value}")).await;
        export_room(&cluster, &path).await;
        fs::copy(&path, &copy_path).unwrap();
        assert_eq!(query_value(&reader), value);
    }
}

#[tokio::test]
async fn terminated_export_leaves_only_its_previous_target() {
    let cluster = TestCluster::start().await;
    let directory = cluster.get_scratch_path("copy");
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 1 AS x").await;
    let export = || cluster.build_command(&["export", "-r", "", format_path(&directory)]);
    export().expect_success().await;
    let reader = Connection::open(directory.join("room.db")).unwrap();
    let command = export().spawn();
    let count_files = || {
        fs::read_dir(&directory).unwrap().filter(|it| it.as_ref().unwrap().path().is_file()).count()
    };
    wait_until("the transfer has begun", async || count_files() > 1).await;
    command.send_signal(Signal::TERM);
    command.wait_for_exit().await.assert_failure("interrupted");
    assert_eq!((count_files(), query_value(&reader)), (1, 1));
    drop(reader);
    export().expect_success().await;
}

#[tokio::test]
async fn directory_export_writes_the_databases_of_the_available_shards_and_fails() {
    let mut cluster = TestCluster::start_with(|options| options.node_count = 4).await;
    let (host, directory) = (cluster.connect_host().await, cluster.get_scratch_path("copy"));
    let mut expected_names = BTreeSet::new();
    for name in (0..24).map(|index| format!("room-{index}")) {
        host.open_or_create(&name).await.unwrap().close().await.unwrap();
        let nodes = host.get_database_status(&name).await.unwrap().nodes;
        if !(nodes.contains(&0) && nodes.contains(&3)) {
            expected_names.insert(OsString::from(format!("{name}.db")));
        }
    }
    assert!((1..24).contains(&expected_names.len()));
    cluster.kill_node(0).unwrap();
    cluster.kill_node(3).unwrap();
    let config_path = write_host_config(&cluster, "open_timeout = '5s'");
    let export = cluster.build_command(&["export", "-r", "", format_path(&directory)]);
    export.with_cluster(&config_path).expect_failure("unavailable shards").await;
    let file_names = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(file_names.collect::<BTreeSet<_>>(), expected_names);
}

#[tokio::test]
async fn backup_above_the_host_backlog_is_restored() {
    let cluster = TestCluster::start().await;
    let path = cluster.get_scratch_path("room.db");
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 7 AS x, randomblob(6000000) AS y").await;
    export_room(&cluster, &path).await;
    let config_path = write_host_config(&cluster, "host_backlog_mib = 4");
    let import = cluster.build_command(&["import", format_path(&path), "restored"]);
    import.with_cluster(&config_path).expect_success().await;
    assert_eq!(cluster.run_sql("restored", "SELECT x, length(y) FROM t").await, "7|6000000\n");
}

#[tokio::test]
async fn directory_export_skips_a_database_that_is_deleted_meanwhile() {
    let cluster = TestCluster::start().await;
    let (host, directory) = (cluster.connect_host().await, cluster.get_scratch_path("copy"));
    let names: Vec<_> = (0..9).map(|index| format!("room-{index}")).collect();
    for name in &names {
        cluster.run_sql(name, "CREATE TABLE t AS SELECT 1 AS x").await;
    }
    let export =
        || cluster.build_command(&["export", "-r", "", format_path(&directory), "--jobs", "8"]);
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
    let unusable_directory = cluster.get_config_path().join("cache");
    let config_path =
        write_host_config(&cluster, &format!("cache_directory = {unusable_directory:?}"));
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

/// Imports a directory with the file `room.db` while the nodes acknowledge nothing of its pages.
/// `change_sql` runs on the file once the import has read it.
async fn import_without_acknowledgements(cluster: &TestCluster, change_sql: &str) -> Completion {
    const FILE_BYTES: usize = 1 << 20;
    let directory = cluster.get_scratch_path("backup");
    fs::create_dir(&directory).unwrap();
    let source = Connection::open(directory.join("room.db")).unwrap();
    source
        .execute_batch(&format!("CREATE TABLE t AS SELECT 1 x, randomblob({FILE_BYTES})"))
        .unwrap();
    let config_path = write_host_config(cluster, "durability_timeout = '5s'");
    let mut config = fs::read_to_string(&config_path).unwrap();
    // Each relay holds a connection back, from a quarter of the file on, until the fault is active.
    let (is_held, is_released) = (watch::Sender::new(false), watch::Sender::new(false));
    for node in ClusterConfig::from_file(cluster.get_config_path()).unwrap().nodes {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        config = config.replace(&node.address, &listener.local_addr().unwrap().to_string());
        let (is_held, mut is_released) = (is_held.clone(), is_released.subscribe());
        let relay = async move |mut client: TcpStream| {
            let mut server = TcpStream::connect(node.address).await?;
            let ((mut requests, mut to_client), (mut replies, mut to_server)) =
                (client.split(), server.split());
            let relay_requests = async {
                let mut prefix =
                    tokio::io::AsyncReadExt::take(&mut requests, FILE_BYTES as u64 / 4);
                if tokio::io::copy(&mut prefix, &mut to_server).await? == FILE_BYTES as u64 / 4 {
                    is_held.send_replace(true);
                    drop(is_released.wait_for(|is_released| *is_released).await);
                }
                tokio::io::copy(&mut requests, &mut to_server).await
            };
            tokio::try_join!(relay_requests, tokio::io::copy(&mut replies, &mut to_client))
        };
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay.clone()(client));
            }
        });
    }
    fs::write(&config_path, config).unwrap();
    let import = cluster.build_command(&["import", format_path(&directory), ""]);
    let command = import.with_cluster(&config_path).spawn();
    wait_until("the import sends its pages", async || *is_held.borrow()).await;
    cluster.inject_fault(None, Fault::DropAcks(UNTIL_CLEARED)).await;
    is_released.send_replace(true);
    let host = cluster.connect_host().await;
    let is_stored = async || host.get_database_status("room").await.is_ok();
    wait_until("the nodes have the file", is_stored).await;
    source.execute_batch(change_sql).unwrap();
    let completion = command.wait_for_exit().await;
    cluster.inject_fault(None, Fault::Clear).await;
    assert!(completion.stderr.contains("will be repeated"), "{completion:?}");
    assert_eq!(cluster.run_sql("room", "SELECT x FROM t").await, "1\n");
    completion
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_import_succeeds_for_a_file_that_it_stored_before_a_timeout() {
    let completion = import_without_acknowledgements(&TestCluster::start().await, "").await;
    assert!(completion.status.success(), "{completion:?}");
    assert_eq!(completion.stdout, "imported 1 databases\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_import_fails_after_a_timeout_if_the_stored_database_differs() {
    let cluster = TestCluster::start().await;
    let completion = import_without_acknowledgements(&cluster, "UPDATE t SET x = 2").await;
    completion.assert_failure("the stored database differs from the file");
}

#[tokio::test]
async fn import_refuses_to_change_the_mode_of_a_file_with_page_checksums() {
    let cluster = TestCluster::start().await;
    for (reserved_bytes, mode) in [(8, "WAL"), (8, "DELETE"), (12, "WAL")] {
        let name = format!("{reserved_bytes}-{mode}");
        let path = cluster.get_scratch_path(&name);
        Connection::open(&path).unwrap().execute_batch("VACUUM").unwrap();
        // The header's reserved bytes, and the start of the empty page's content area.
        let mut bytes = fs::read(&path).unwrap();
        bytes[20] = reserved_bytes;
        let usable_size = PAGE_SIZE as u16 - u16::from(reserved_bytes);
        bytes[105..107].copy_from_slice(&usable_size.to_be_bytes());
        fs::write(&path, bytes).unwrap();
        let sql = format!("PRAGMA journal_mode = {mode}; CREATE TABLE t AS SELECT 1 AS x");
        Connection::open(&path).unwrap().execute_batch(&sql).unwrap();
        let import = cluster.build_command(&["import", format_path(&path), &name]);
        match (reserved_bytes, mode) {
            (8, "WAL") => import.expect_failure("journal_mode = DELETE").await,
            _ => import.expect_success().await,
        };
    }
}

#[tokio::test]
async fn import_refuses_page_checksums_that_begin_in_the_wal() {
    let cluster = TestCluster::start().await;
    let path = cluster.get_scratch_path("room.db");
    let connection = Connection::open(&path).unwrap();
    connection.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE t AS SELECT 1").unwrap();
    let mut reserved_bytes: std::ffi::c_int = 8;
    // SAFETY: the connection is open, and this operation takes a pointer to an `int`.
    let code = unsafe {
        let (operation, argument) = (ffi::SQLITE_FCNTL_RESERVE_BYTES, &raw mut reserved_bytes);
        ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), operation, argument.cast())
    };
    assert_eq!(code, ffi::SQLITE_OK);
    connection.execute_batch("VACUUM").unwrap();
    let import = cluster.build_command(&["import", format_path(&path), "room"]);
    import.expect_failure("journal_mode = DELETE").await;
}
