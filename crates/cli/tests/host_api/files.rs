use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use pagegate::binding::SharedDatabase;
use pagegate::rusqlite::Connection;
use pagegate::{Error, OpenOptions};
use pagegate_protocol::NodeId;
use pagegate_protocol::admin::{Fault, Latency};

use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use crate::{assert_store_matches, build_seed_sql, load_items, read_items, run_durably, try_sql};

fn create_source(path: &Path, pragmas: &str) -> Connection {
    let connection = Connection::open(path).unwrap();
    connection.execute_batch(&format!("{pragmas}; {}", build_seed_sql(700))).unwrap();
    connection
}

/// Copies the files of an open database to a new directory, as a crash would leave them.
fn copy_crash_state(source_directory: &Path, target_directory: &Path) {
    fs::create_dir(target_directory).unwrap();
    for (name, bytes) in read_directory(source_directory) {
        fs::write(target_directory.join(name), bytes).unwrap();
    }
}

fn read_directory(directory: &Path) -> std::collections::BTreeMap<std::ffi::OsString, Vec<u8>> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn any_ordinary_file_round_trips_and_is_left_unchanged() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let spill = "PRAGMA cache_size = 10; BEGIN; UPDATE item SET payload = randomblob(2000)";
    for (name, pragmas, final_sql, file_count) in [
        ("small-pages", "PRAGMA page_size = 512", "", 1),
        ("large-pages", "PRAGMA page_size = 65536", "", 1),
        ("closed-wal", "PRAGMA journal_mode = WAL", "PRAGMA wal_checkpoint(TRUNCATE)", 3),
        ("rows-in-wal", "PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0", spill, 3),
        ("hot-journal", "PRAGMA journal_mode = DELETE", spill, 2),
    ] {
        let (live, crashed) =
            (cluster.get_scratch_path(name), cluster.get_scratch_path(format!("{name}.crashed")));
        fs::create_dir(&live).unwrap();
        let source = create_source(&live.join("source.db"), pragmas);
        let expected = read_items(&source).unwrap();
        source.execute_batch(final_sql).unwrap();
        copy_crash_state(&live, &crashed);
        let files = read_directory(&crashed);
        assert_eq!(files.len(), file_count, "{name}");

        host.import(crashed.join("source.db"), name).await.unwrap();
        assert!(read_directory(&crashed) == files, "{name}");
        let fetched_count = host.get_statistics().fetched_page_count;
        let mut db = host.open(name).await.unwrap();
        assert!(load_items(&mut db).await == expected, "{name}");
        assert_eq!(host.get_statistics().fetched_page_count, fetched_count);

        run_durably(&mut db, "DELETE FROM item WHERE id % 3 = 0; VACUUM").await;
        let target = cluster.get_scratch_path("export.db");
        host.export(name, &target).await.unwrap();
        assert!(
            read_items(&Connection::open(&target).unwrap()).unwrap() == load_items(&mut db).await
        );
        db.confirm_ownership().await.unwrap();
        assert_store_matches(&cluster, db).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_source_is_refused_and_publishes_nothing() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let (valid_path, path) =
        (cluster.get_scratch_path("valid.db"), cluster.get_scratch_path("bad.db"));
    drop(create_source(&valid_path, "PRAGMA page_size = 4096"));
    let valid = fs::read(&valid_path).unwrap();
    for (bytes, cause) in [
        (&valid[..valid.len() - 4096], "truncated"),
        (&valid[..valid.len() - 1], "truncated"),
        (&valid[..50], "truncated"),
        (&b"id,payload\n1,2\n"[..], "not an SQLite database"),
    ] {
        fs::write(&path, bytes).unwrap();
        let error = host.import(&path, "room").await.unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
    assert!(matches!(
        host.import(path.with_extension("none"), "room").await,
        Err(Error::Io { .. })
    ));

    let wal_path = cluster.get_scratch_path("wal.db");
    let source = create_source(&wal_path, "PRAGMA journal_mode = WAL");
    source
        .execute_batch(
            "PRAGMA wal_checkpoint(TRUNCATE); INSERT INTO item VALUES (9999, zeroblob(9000))",
        )
        .unwrap();
    fs::write(&path, &fs::read(&wal_path).unwrap()[..100 << 10]).unwrap();
    fs::copy(cluster.get_scratch_path("wal.db-wal"), cluster.get_scratch_path("bad.db-wal"))
        .unwrap();
    assert!(matches!(host.import(&path, "room").await, Err(Error::InvalidFile { .. })));
    assert_eq!(host.list("").await.unwrap(), []);

    let db = host.open_or_create("room").await.unwrap();
    assert!(matches!(host.import(&valid_path, "room").await, Err(Error::AlreadyExists(_))));
    db.confirm_ownership().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn export_tolerates_a_paused_node_and_protects_its_target() {
    let mut cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let target = cluster.get_scratch_path("export.db");
    fs::write(&target, "").unwrap();
    host.import(&target, "room").await.unwrap();
    let mut db = host.open("room").await.unwrap();
    cluster.pause_node(1).unwrap();
    run_durably(&mut db, &build_seed_sql(3000)).await;

    fs::write(&target, "previous").unwrap();
    assert!(matches!(host.export("missing", &target).await, Err(Error::NotFound(_))));
    let journal = cluster.get_scratch_path("export.db-journal");
    fs::write(&journal, "leftover").unwrap();
    assert!(matches!(host.export("room", &target).await, Err(Error::InvalidFile { .. })));
    assert_eq!(fs::read(&target).unwrap(), b"previous");

    fs::remove_file(journal).unwrap();
    host.export("room", &target).await.unwrap();
    assert!(read_items(&Connection::open(&target).unwrap()).unwrap() == load_items(&mut db).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn export_replaces_a_silent_source_within_a_short_open_timeout() {
    let mut cluster = TestCluster::start().await;
    let host =
        cluster.connect_host_with(|config| config.open_timeout = Duration::from_secs(5)).await;
    let mut db = host.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(10)).await;
    let expected = load_items(&mut db).await;
    cluster.inject_fault(None, Fault::SetLatency("200ms".parse().unwrap())).await;
    for index in 0..3 {
        let target = cluster.get_scratch_path(format!("export-{index}.db"));
        // The query takes one round trip, and the copy at least two more.
        let pause = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            cluster.pause_node(index).unwrap();
        };
        tokio::join!(host.export("room", &target), pause).0.unwrap();
        assert!(read_items(&Connection::open(&target).unwrap()).unwrap() == expected);
        cluster.resume_node(index).unwrap();
        cluster.wait_until_ready().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn export_omits_a_commit_that_only_one_replica_holds() {
    let cluster = TestCluster::start().await;
    let partition_node = async |index, hosts, peers: &[u32]| {
        let nodes = peers.iter().copied().map(NodeId).collect();
        let fault = Fault::Partition { hosts, nodes, duration: UNTIL_CLEARED };
        cluster.inject_fault(Some(index), fault).await;
    };
    let timeout = Duration::from_secs(2);
    let owner = cluster.connect_host_with(|config| config.durability_timeout = timeout).await;
    let mut db = owner.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(10)).await;
    let expected = load_items(&mut db).await;
    let sequence = db.committed();

    // Only node 0 receives the DELETE, and it cannot pass it on.
    partition_node(2, true, &[]).await;
    run_durably(&mut db, "PRAGMA user_version = 1").await;
    partition_node(0, false, &[1, 2]).await;
    partition_node(1, true, &[]).await;
    let gated = try_sql(&mut db, "DELETE FROM item").await.unwrap();
    assert!(gated.durable().await.is_err());

    partition_node(1, false, &[]).await;
    let host = cluster.connect_host().await;
    assert_eq!(host.get_database_status("room").await.unwrap().commit_sequence, sequence + 2);
    let target = cluster.get_scratch_path("export.db");
    let short_timeout_host =
        cluster.connect_host_with(|config| config.open_timeout = timeout).await;
    let result = short_timeout_host.export("room", &target).await;
    assert!(matches!(result, Err(Error::Unavailable(_))) && !target.exists(), "{result:?}");

    // The third reply shows that the commit's ticket has not resolved.
    partition_node(2, false, &[]).await;
    host.export("room", &target).await.unwrap();
    assert!(read_items(&Connection::open(&target).unwrap()).unwrap() == expected);

    partition_node(0, true, &[1, 2]).await;
    assert!(load_items(&mut host.open("room").await.unwrap()).await == expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn export_succeeds_on_two_nodes_after_an_abandoned_open() {
    let mut cluster = TestCluster::start().await;
    let timeout = Duration::from_secs(2);
    let owner = cluster.connect_host_with(|config| config.durability_timeout = timeout).await;
    let mut db = owner.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(10)).await;
    cluster.kill_node(2).unwrap();

    // Only node 0 receives the DELETE, so nobody declares it durable, and then the open's promise.
    let fault = Fault::Partition { hosts: true, nodes: Vec::new(), duration: UNTIL_CLEARED };
    cluster.inject_fault(Some(1), fault).await;
    let gated = try_sql(&mut db, "DELETE FROM item").await.unwrap();
    assert!(gated.durable().await.is_err());
    let host = cluster.connect_host_with(|config| config.open_timeout = timeout).await;
    assert!(matches!(host.open("room").await, Err(Error::Unavailable(_))));
    cluster
        .inject_fault(
            Some(1),
            Fault::Partition { hosts: false, nodes: Vec::new(), duration: UNTIL_CLEARED },
        )
        .await;

    let target = cluster.get_scratch_path("export.db");
    let host = cluster.connect_host().await;
    host.export("room", &target).await.unwrap();
    let exported = read_items(&Connection::open(&target).unwrap()).unwrap();
    assert!(exported.is_empty());
    assert!(load_items(&mut host.open("room").await.unwrap()).await == exported);
}

#[tokio::test(flavor = "multi_thread")]
async fn import_is_refused_when_the_backlog_stays_full() {
    let cluster = TestCluster::start().await;
    let host = cluster
        .connect_host_with(|config| {
            (config.host_backlog_mib, config.durability_timeout) = (1, Duration::from_secs(5));
        })
        .await;
    let path = cluster.get_scratch_path("source.db");
    drop(create_source(&path, "PRAGMA page_size = 4096"));
    // A transaction keeps its reservation between the two phases of its commit.
    let options = OpenOptions { create: true, epoch: None };
    let open = || SharedDatabase::open(&host, "other".parse().unwrap(), options).unwrap();
    let mut file = tokio::task::block_in_place(open).open_file();
    file.write(4096, &vec![1; 512 << 10]).unwrap();
    file.check_commit(false).unwrap();

    let result = await_with_timeout("the import", host.import(&path, "room")).await;
    assert!(matches!(result, Err(Error::Refused)), "{result:?}");
    drop(file);
    host.import(&path, "room").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn scratch_copy_of_an_import_is_private() {
    let cluster = TestCluster::start().await;
    let cache_directory = cluster.get_scratch_path("cache");
    let host = cluster
        .connect_host_with(|config| config.cache_directory = Some(cache_directory.clone()))
        .await;
    let (live, crashed) = (cluster.get_scratch_path("live"), cluster.get_scratch_path("crashed"));
    fs::create_dir(&live).unwrap();
    let _source = create_source(&live.join("source.db"), "PRAGMA journal_mode = WAL");
    copy_crash_state(&live, &crashed);
    let path = crashed.join("source.db");
    // The copy waits at this empty journal until the test opens it.
    let journal = crashed.join("source.db-journal");
    rustix::fs::mkfifoat(rustix::fs::CWD, &journal, 0o600.into()).unwrap();
    let import = tokio::spawn(async move { host.import(path, "room").await });

    let find_entry = || fs::read_dir(&cache_directory).unwrap().next();
    wait_until("the copy has begun", async || find_entry().is_some()).await;
    let mode = find_entry().unwrap().unwrap().metadata().unwrap().permissions().mode();
    fs::write(journal, "").unwrap();
    import.await.unwrap().unwrap();
    assert_eq!(mode & 0o777, 0o700);
    assert!(find_entry().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn import_keeps_the_locks_of_a_connection_in_this_process() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let path = cluster.get_scratch_path("source.db");
    let source = create_source(&path, "PRAGMA journal_mode = WAL");
    let inode = format!(":{} ", path.metadata().unwrap().ino());
    let read_lock = |entry: fs::DirEntry| fs::read_to_string(entry.path()).unwrap_or_default();
    let is_locked = || {
        fs::read_dir("/proc/self/fdinfo")
            .unwrap()
            .flatten()
            .any(|it| read_lock(it).contains(&inode))
    };
    assert!(is_locked());
    host.import(&path, "first").await.unwrap();
    assert!(is_locked());
    let count_descriptors = || {
        let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
        descriptors.filter(|entry| fs::read_link(entry.path()).is_ok_and(|it| it == path)).count()
    };
    assert_eq!(count_descriptors(), 1, "only that of `source`");

    drop(source);
    host.import(&path, "second").await.unwrap();
    assert_eq!(count_descriptors(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn export_refuses_a_target_that_this_process_has_open_and_keeps_its_lock() {
    let cluster = TestCluster::start().await;
    let (host, path) = (cluster.connect_host().await, cluster.get_scratch_path("target.db"));
    let mut db = host.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(1)).await;
    drop(create_source(&path, "PRAGMA page_size = 4096"));
    let expected = fs::read(&path).unwrap();
    // The lock of another SQLite library in this process.
    let file = fs::File::options().write(true).open(&path).unwrap();
    rustix::fs::fcntl_lock(&file, rustix::fs::FlockOperation::LockExclusive).unwrap();
    let result = host.export("room", &path).await;
    assert!(matches!(result, Err(Error::InvalidFile { .. })), "{result:?}");
    let shell = std::process::Command::new("sqlite3").arg(&path).arg("DELETE FROM item").output();
    assert!(String::from_utf8(shell.unwrap().stderr).unwrap().contains("locked"));
    assert!(fs::read(&path).unwrap() == expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn import_removes_the_scratch_copies_of_dead_processes_only() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let directories = ["dead", "running"].map(|name| {
        let directory = cluster.get_scratch_path(format!("pagegate-import-{name}"));
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("import.db"), "pages").unwrap();
        directory
    });
    let lock = fs::File::open(&directories[1]).unwrap();
    lock.lock().unwrap();
    let path = cluster.get_scratch_path("source.db");
    let _source = create_source(&path, "PRAGMA journal_mode = WAL");
    host.import(&path, "room").await.unwrap();
    assert_eq!(directories.map(|directory| directory.exists()), [false, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn import_waits_for_a_slow_member_and_completes_without_a_paused_or_dead_one() {
    let mut cluster = TestCluster::start().await;
    let (host, path) = (cluster.connect_host().await, cluster.get_scratch_path("source.db"));
    drop(create_source(&path, "PRAGMA page_size = 4096"));
    let latency = Duration::from_secs(1);
    let fault = Fault::SetLatency(Latency { min: latency, max: latency });
    cluster.inject_fault(Some(2), fault).await;
    let start = std::time::Instant::now();
    host.import(&path, "slow").await.unwrap();
    assert!(start.elapsed() >= latency);

    cluster.pause_node(2).unwrap();
    host.import(&path, "paused").await.unwrap();
    cluster.kill_node(2).unwrap();
    host.import(&path, "dead").await.unwrap();
    assert_eq!(host.list("").await.unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn import_that_loses_to_a_create_leaves_its_owner_running() {
    let cluster = TestCluster::start().await;
    let (host, path) = (cluster.connect_host().await, cluster.get_scratch_path("source.db"));
    drop(create_source(&path, "PRAGMA page_size = 4096"));
    // The import waits for this member.
    cluster.inject_fault(Some(2), Fault::SetLatency("1s".parse().unwrap())).await;
    let (rival, mut round) = (cluster.connect_host().await, 0);
    wait_until("a create precedes an import", async || {
        round += 1;
        let name = format!("room-{round}");
        let create = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            rival.open_or_create(&name).await.unwrap()
        };
        let (result, owner) = tokio::join!(host.import(&path, &name), create);
        owner.confirm_ownership().await.unwrap();
        matches!(result, Err(Error::AlreadyExists(_)))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn import_that_reached_one_replica_does_not_make_its_name_exist() {
    let cluster = TestCluster::start().await;
    let path = cluster.get_scratch_path("source.db");
    let sql = "CREATE TABLE item (payload); INSERT INTO item VALUES (randomblob(45000))";
    Connection::open(&path).unwrap().execute_batch(sql).unwrap();
    let partition_node = async |index, hosts, peers: &[u32]| {
        let nodes = peers.iter().copied().map(NodeId).collect();
        let fault = Fault::Partition { hosts, nodes, duration: UNTIL_CLEARED };
        cluster.inject_fault(Some(index), fault).await;
    };
    let connect = async || {
        cluster
            .connect_host_with(|config| {
                (config.host_backlog_mib, config.flusher_thread_count) = (8, 1);
                config.open_timeout = Duration::from_secs(5);
            })
            .await
    };
    let (mut round, host) = (0, connect().await);
    wait_until("only node 0 has the commit of an import", async || {
        round += 1;
        cluster.inject_fault(None, Fault::Clear).await;
        let (importer, name) = (connect().await, format!("room-{round}"));
        // A waiter holds the import between its open and its commit, if the import counts as busy.
        let mut quiet_databases = Vec::new();
        for index in 0..60 {
            quiet_databases.push(importer.open_or_create(&format!("quiet-{index}")).await.unwrap());
        }
        let options = OpenOptions { create: true, epoch: None };
        let open = || SharedDatabase::open(&importer, "other".parse().unwrap(), options).unwrap();
        let mut file = tokio::task::block_in_place(open).open_file();
        file.write(4096, &vec![1; 6900 << 10]).unwrap();
        file.check_commit(false).unwrap();
        drop(crate::submit_sql(&quiet_databases[0], &build_seed_sql(1000)));
        tokio::time::sleep(Duration::from_secs(round)).await;
        let cut_off = async {
            tokio::time::sleep(Duration::from_secs(round)).await;
            partition_node(0, false, &[1, 2]).await;
            partition_node(1, true, &[]).await;
            partition_node(2, true, &[]).await;
            drop(file);
            tokio::time::sleep(Duration::from_secs(round)).await;
        };
        tokio::select! { _ = importer.import(&path, &name) => {}, () = cut_off => {} }
        partition_node(1, false, &[]).await;
        host.get_database_status(&name).await.is_ok()
    })
    .await;
    let result = host.import(&path, &format!("room-{round}")).await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn import_beside_a_create_in_flight_leaves_its_owner_running() {
    let cluster = TestCluster::start_with(|it| it.latency = "2ms..10ms".parse().unwrap()).await;
    let (host, rival) = (cluster.connect_host().await, cluster.connect_host().await);
    let path = cluster.get_scratch_path("source.db");
    Connection::open(&path).unwrap().execute_batch("CREATE TABLE item (payload)").unwrap();
    let race_calls = async |index: u64| {
        let name = format!("room-{index}");
        let create = async {
            tokio::time::sleep(Duration::from_millis(index % 16 * 3)).await;
            rival.open_or_create(&name).await
        };
        let (result, owner) = tokio::join!(host.import(&path, &name), create);
        let is_covered = matches!(result, Err(Error::AlreadyExists(_)));
        if is_covered {
            owner.unwrap().confirm_ownership().await.unwrap();
        }
        is_covered
    };
    let (mut index, mut won_count) = (0, 0);
    wait_until("the create has won 30 races", async || {
        index += 16;
        let results = futures_util::future::join_all((index..index + 16).map(&race_calls)).await;
        won_count += results.into_iter().filter(|is_covered| *is_covered).count();
        won_count >= 30
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn import_waits_for_as_long_as_a_promised_open_can_complete() {
    let cluster = TestCluster::start().await;
    let path = cluster.get_scratch_path("source.db");
    drop(create_source(&path, "PRAGMA page_size = 4096"));
    let host = cluster.connect_host().await;
    let creator =
        cluster.connect_host_with(|it| it.open_timeout = Duration::from_millis(500)).await;
    // Only node 2 promises.
    for index in 0..2 {
        let fault = Fault::Partition { hosts: true, nodes: Vec::new(), duration: UNTIL_CLEARED };
        cluster.inject_fault(Some(index), fault).await;
    }
    let start_time = std::time::Instant::now();
    assert!(matches!(creator.open_or_create("room").await, Err(Error::Unavailable(_))));
    drop(creator);
    cluster.inject_fault(None, Fault::Clear).await;
    host.import(&path, "room").await.unwrap();
    let duration = start_time.elapsed();
    assert!(duration.as_secs() >= 3, "the import outranked the open after {duration:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn import_outranks_an_abandoned_promise_of_the_slowest_replica() {
    let cluster = TestCluster::start().await;
    let path = cluster.get_scratch_path("source.db");
    drop(create_source(&path, "PRAGMA page_size = 4096"));
    let creator = cluster.connect_host_with(|it| it.open_timeout = Duration::from_secs(2)).await;
    for index in 0..2 {
        let fault = Fault::Partition { hosts: true, nodes: Vec::new(), duration: UNTIL_CLEARED };
        cluster.inject_fault(Some(index), fault).await;
    }
    assert!(matches!(creator.open_or_create("room").await, Err(Error::Unavailable(_))));
    drop(creator);
    cluster.inject_fault(None, Fault::Clear).await;
    cluster.inject_fault(None, Fault::SetLatency("40ms".parse().unwrap())).await;
    cluster.inject_fault(Some(2), Fault::SetLatency("100ms".parse().unwrap())).await;
    cluster.connect_host().await.import(&path, "room").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn source_with_a_wal_is_imported_if_its_schema_needs_an_overloaded_function() {
    let cluster = TestCluster::start().await;
    let path = cluster.get_scratch_path("source.db");
    let source = create_source(&path, "PRAGMA journal_mode = WAL");
    let sql = "CREATE INDEX i ON item (abs(id)); PRAGMA writable_schema = ON;
               UPDATE sqlite_schema SET sql = replace(sql, 'abs', 'rank') WHERE name = 'i'";
    source.execute_batch(sql).unwrap();
    cluster.connect_host().await.import(&path, "room").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn source_with_uncommitted_pages_and_no_journal_is_refused() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for (mode, has_inactive_journal) in [("MEMORY", false), ("OFF", false), ("memory", true)] {
        let path = cluster.get_scratch_path(mode);
        let source = create_source(&path, &format!("PRAGMA journal_mode = {mode}"));
        if has_inactive_journal {
            fs::write(cluster.get_scratch_path(format!("{mode}-journal")), [0; 512]).unwrap();
        }
        let spill = "PRAGMA cache_size = 10; BEGIN; UPDATE item SET payload = zeroblob(1000)";
        source.execute_batch(spill).unwrap();
        let error = host.import(&path, mode).await.unwrap_err();
        assert!(error.to_string().contains("uncommitted"), "{error}");
        source.execute_batch("COMMIT; BEGIN IMMEDIATE").unwrap();
        host.import(&path, mode).await.unwrap();
    }
}
