//! Nodes on file systems that really run out of space.

use std::fs;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use pagegate::rusqlite::Connection;
use pagegate::{Database, Ticket};
use pagegate_protocol::admin::NodeStatus;
use pagegate_store::{Directory, DirectoryDisk};

use crate::support::ledger::{Ledger, expect_durable};
use crate::support::{TestCluster, await_with_timeout, wait_until};
use crate::tmpfs::Tmpfs;
use crate::{close_ledgers, create_ledgers, get_node_status, verify_counts, wait_for_status};

/// Starts a cluster in which node i is on a file system of `sizes_mib[i]`.
async fn start_cluster(sizes_mib: [u64; 3]) -> (TestCluster, [Tmpfs; 3]) {
    let storage = toml::toml! { checkpoint_wal_mib = 1 reserved_disk_mib = 4 };
    start_cluster_on(sizes_mib.map(Tmpfs::mount), storage).await
}

async fn start_cluster_on(disks: [Tmpfs; 3], storage: toml::Table) -> (TestCluster, [Tmpfs; 3]) {
    let mut cluster = TestCluster::prepare_with(|options| options.storage = Some(storage));
    for (index, disk) in disks.iter().enumerate() {
        std::os::unix::fs::symlink(disk.get_path(), cluster.get_node_directory(index)).unwrap();
    }
    cluster.synchronize_nodes().unwrap();
    cluster.wait_until_ready().await.unwrap();
    (cluster, disks)
}

/// Takes all free space but `free_bytes`, as another program would. Returns the file that has it.
fn fill_disk(disk: &Tmpfs, free_bytes: u64) -> PathBuf {
    let path = disk.get_path().join("another-program");
    let mut file = fs::File::create(&path).unwrap();
    let error = io::copy(&mut io::repeat(1).take(1 << 30), &mut file).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    file.set_len(file.metadata().unwrap().len().saturating_sub(free_bytes)).unwrap();
    path
}

async fn commit_sql(database: &mut Database, sql: &str) -> Ticket {
    let sql = sql.to_owned();
    let gated = database.transaction(move |tx| tx.execute_batch(&sql)).await.unwrap();
    let (result, ticket) = gated.into_parts_without_durability();
    result.unwrap();
    ticket
}

const APPEND_ROW: &str = "CREATE TABLE IF NOT EXISTS item (payload);
                          INSERT INTO item VALUES (randomblob(200000))";

async fn count_rows(cluster: &TestCluster, name: &str) -> u64 {
    let output = cluster.run_sql(name, "PRAGMA integrity_check; SELECT count(*) FROM item").await;
    output.strip_prefix("ok\n").unwrap().trim().parse().unwrap()
}

async fn wait_until_healthy(cluster: &TestCluster) {
    for index in 0..3 {
        wait_for_status(cluster, index, "the node has space and every database", |status| {
            status.disk_error.is_none() && status.incomplete_shards.is_empty()
        })
        .await;
    }
}

/// Appends to a database until no two nodes have space, then deletes it.
async fn assert_delete_ends_the_outage(sizes_mib: [u64; 3], restarts_nodes: bool) {
    let (mut cluster, _disks) = start_cluster(sizes_mib).await;
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    room.commit_durably(30).await;
    let host = cluster.connect_host_with(|c| c.durability_timeout = Duration::from_secs(5)).await;
    let (mut large, mut durable_count) = (host.open_or_create("large").await.unwrap(), 0);
    while commit_sql(&mut large, APPEND_ROW).await.await.is_ok() {
        durable_count += 1;
    }
    assert!(durable_count > 30, "{durable_count}");
    let status = cluster.build_command(&["status"]).run().await;
    assert!(status.stdout.contains("disk is nearly full"), "{status:?}");
    status.assert_failure("shards are unavailable");
    if restarts_nodes {
        (0..3).for_each(|index| cluster.kill_node(index).unwrap());
        (0..3).for_each(|index| cluster.start_node(index).unwrap());
    }
    let row_count = count_rows(&cluster, "large").await;
    assert!((durable_count..=durable_count + 1).contains(&row_count), "{row_count}");

    cluster.build_command(&["delete", "large"]).expect_success().await;
    wait_until_healthy(&cluster).await;
    cluster.kill_node(2).unwrap();
    room.commit_durably(30).await;
    verify_counts(&cluster, &close_ledgers(vec![room]).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delete_frees_equal_disks_that_commits_have_filled() {
    assert_delete_ends_the_outage([20, 20, 20], false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delete_frees_disks_that_filled_at_different_commits() {
    assert_delete_ends_the_outage([16, 24, 32], false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delete_frees_full_disks_after_a_restart() {
    assert_delete_ends_the_outage([16, 24, 25], true).await;
}

#[test]
fn a_reserve_that_a_copy_has_made_sparse_is_allocated_again() {
    [true, false].into_iter().for_each(check_sparse_reserve);
}

fn check_sparse_reserve(has_space_at_start: bool) {
    let disk = Tmpfs::mount(4);
    for index in 0..8 {
        let part = fs::File::create(disk.get_path().join(format!("reserve-{index}"))).unwrap();
        part.set_len(128 << 10).unwrap();
    }
    let directory = Directory::new(Arc::new(DirectoryDisk::lock(&disk.get_path()).unwrap()));
    if !has_space_at_start {
        let path = fill_disk(&disk, 0);
        directory.refill_reserve(1 << 20).unwrap();
        fs::remove_file(path).unwrap();
    }
    assert_eq!(directory.refill_reserve(1 << 20), Ok(4 << 20));
    fill_disk(&disk, 0);
    directory.with_reserve().create("wal-0").unwrap().write_all_at(&[1; 1 << 19], 0).unwrap();
}

#[test]
fn files_of_pages_leave_the_inodes_that_a_rewrite_of_the_catalog_needs() {
    let disk = Tmpfs::mount_with_options("size=1m,nr_inodes=48");
    let directory = Directory::new(Arc::new(DirectoryDisk::lock(&disk.get_path()).unwrap()));
    let list_catalog_names = |number| ["a", "b"].map(|copy| format!("catalog-{copy}-{number}"));
    let mut segment_names = (0..).map(|number| format!("segment-{number}"));
    for number in 1..20 {
        directory.refill_reserve(8 * 4096).unwrap();
        for name in list_catalog_names(number) {
            directory.with_reserve().create(&name).unwrap();
        }
        list_catalog_names(number - 1).iter().for_each(|name| directory.remove(name).unwrap());
        segment_names.find(|name| directory.create(name).is_err());
        assert_eq!(directory.refill_reserve(8 * 4096), Ok(0), "the node must refuse commits");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletes_free_file_systems_whose_inodes_the_databases_have_taken() {
    let disks = [(); 3].map(|()| Tmpfs::mount_with_options("size=512m,nr_inodes=48"));
    let storage =
        toml::toml! { checkpoint_interval = "50ms" checkpoint_wal_mib = 64 reserved_disk_mib = 4 };
    let (cluster, _disks) = start_cluster_on(disks, storage).await;
    let host = cluster.connect_host_with(|c| c.durability_timeout = Duration::from_secs(3)).await;
    let (mut names, mut failure_count) = (Vec::new(), 0);
    // Each has a file of its own.
    while failure_count < 2 {
        names.push(format!("room/{}", names.len()));
        let mut room = host.open_or_create(names.last().unwrap()).await.unwrap();
        let ticket = commit_sql(&mut room, "CREATE TABLE item AS SELECT randomblob(1200000)").await;
        failure_count = if ticket.await.is_err() { failure_count + 1 } else { 0 };
    }
    assert!(names.len() > 15, "{names:?}");
    let host = cluster.connect_host().await;
    for name in &names {
        host.delete(name).await.unwrap();
    }
    wait_until_healthy(&cluster).await;
    let mut room = Ledger::create(&host, "room").await;
    room.commit_durably(3).await;
    verify_counts(&cluster, &close_ledgers(vec![room]).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_full_disk_fails_no_ticket_and_is_freed_by_a_delete() {
    let (mut cluster, _disks) = start_cluster([16, 128, 128]).await;
    let host = cluster.connect_host().await;
    let mut room = Ledger::create(&host, "room").await;
    let mut large = host.open_or_create("large").await.unwrap();
    for _ in 0..150 {
        commit_sql(&mut large, APPEND_ROW).await.await.unwrap();
        room.commit_durably(1).await;
    }
    let counts = close_ledgers(vec![room]).await;
    wait_for_status(&cluster, 0, "the disk is full", |status| status.disk_error.is_some()).await;
    cluster.build_command(&["delete", "large"]).expect_success().await;
    wait_until_healthy(&cluster).await;
    cluster.kill_node(1).unwrap();
    verify_counts(&cluster, &counts).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disks_without_a_free_byte_acknowledge_nothing_and_resume() {
    let (mut cluster, disks) = start_cluster([16, 16, 16]).await;
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    room.commit_durably(30).await;
    // The commits arrive before the nodes have noticed, so their WAL writes fail.
    (0..3).for_each(|index| cluster.pause_node(index).unwrap());
    let paths = disks.each_ref().map(|disk| fill_disk(disk, 0));
    let tickets = room.commit_many(400).await;
    (0..3).for_each(|index| cluster.resume_node(index).unwrap());
    for index in 0..3 {
        wait_for_status(&cluster, index, "a disk error", |status| status.disk_error.is_some())
            .await;
    }
    cluster.kill_node(0).unwrap();
    cluster.start_node(0).unwrap();
    wait_for_status(&cluster, 0, "the node has started", |status| status.disk_error.is_some())
        .await;
    assert!(tickets.last().unwrap().clone().now_or_never().is_none());

    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    expect_durable(tickets).await;
    wait_until_healthy(&cluster).await;
    cluster.kill_node(1).unwrap();
    verify_counts(&cluster, &close_ledgers(vec![room]).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn compaction_that_does_not_fit_leaves_the_disk_usable() {
    let (mut cluster, _disks) = start_cluster([40, 40, 40]).await;
    let mut large = cluster.connect_host().await.open_or_create("large").await.unwrap();
    for _ in 0..80 {
        commit_sql(&mut large, APPEND_ROW).await.await.unwrap();
    }
    // A compaction is due when the image has grown to between 20 and 28 MB, and needs 16 MB more.
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    let host = cluster.connect_host_with(|c| c.durability_timeout = Duration::from_secs(5)).await;
    let mut large = host.open("large").await.unwrap();
    for row in (1..=80).cycle().take(200) {
        let sql = format!("UPDATE item SET payload = randomblob(200000) WHERE rowid = {row}");
        if commit_sql(&mut large, &sql).await.await.is_err() {
            break;
        }
    }
    for index in 0..3 {
        assert!(get_node_status(&cluster, index).await.free_disk_bytes > 0);
    }
    assert_eq!(count_rows(&cluster, "large").await, 80);
    cluster.build_command(&["delete", "large"]).expect_success().await;
    wait_until_healthy(&cluster).await;
    cluster.kill_node(2).unwrap();
    room.commit_durably(30).await;
    verify_counts(&cluster, &close_ledgers(vec![room]).await).await;
}

/// Stores `room_count` databases of `row_count` rows of 200 KB on disks of 48 MiB, and overwrites each
/// row twice. Every node must then have space.
async fn assert_overwrites_continue(room_count: usize, row_count: usize) {
    let (cluster, _disks) = start_cluster([48; 3]).await;
    let (host, mut rooms) = (cluster.connect_host().await, Vec::new());
    for index in 0..room_count {
        let mut room = host.open_or_create(&format!("room/{index}")).await.unwrap();
        for _ in 0..row_count {
            commit_sql(&mut room, APPEND_ROW).await.await.unwrap();
        }
        rooms.push(room);
    }
    for row in (1..=row_count).cycle().take(2 * row_count) {
        let sql = format!("UPDATE item SET payload = randomblob(200000) WHERE rowid = {row}");
        for room in &mut rooms {
            let result = commit_sql(room, &sql).await.await;
            assert!(result.is_ok(), "superseded pages have filled the disks: {result:?}");
        }
    }
    wait_until_healthy(&cluster).await;
    assert_eq!(count_rows(&cluster, "room/0").await, row_count as u64);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn superseded_pages_give_way_to_commits() {
    assert_overwrites_continue(16, 10).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_database_is_compacted_while_its_new_base_still_fits() {
    assert_overwrites_continue(1, 80).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn checkpoint_on_a_disk_that_another_program_filled_is_retried() {
    let (mut cluster, disks) = start_cluster([16, 16, 16]).await;
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    room.commit_durably(60).await;
    // A node with little space checkpoints at once.
    let paths = disks.each_ref().map(|disk| fill_disk(disk, 4096));
    wait_until("a checkpoint has failed", async || {
        let status = cluster.build_command(&["status"]).run().await;
        status.stdout.contains("No space left on device")
            && status.stderr.contains("16 of 16 shards are unavailable")
    })
    .await;
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    wait_until_healthy(&cluster).await;
    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    await_with_timeout("commits", room.commit_durably(30)).await;
    verify_counts(&cluster, &close_ledgers(vec![room]).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delete_frees_the_pages_of_a_node_that_missed_it() {
    let storage = toml::toml! { checkpoint_interval = "100ms" };
    let mut cluster = TestCluster::start_with(|options| options.storage = Some(storage)).await;
    let ledgers = create_ledgers(&cluster.connect_host().await, "room", 16).await;
    let directories = [0, 1, 2].map(|index| cluster.get_node_directory(index));
    let has_page_files = |index: usize| {
        let mut names = list_file_names(&directories[index]).into_iter();
        names.any(|name| {
            ["segment-", "tail-"].iter().any(|kind| name.to_string_lossy().starts_with(kind))
        })
    };
    let counts = close_ledgers(ledgers).await;
    for index in 0..3 {
        let is_folded = |status: &NodeStatus| status.wal_bytes == 0 && has_page_files(index);
        wait_for_status(&cluster, index, "every database is folded", is_folded).await;
    }
    cluster.kill_node(2).unwrap();
    for (name, _) in counts {
        cluster.build_command(&["delete", &name]).expect_success().await;
    }
    cluster.start_node(2).unwrap();
    wait_until("no node has a page file", async || !(0..3).any(has_page_files)).await;
}

fn list_file_names(directory: &Path) -> Vec<std::ffi::OsString> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn import_reads_a_read_only_directory_and_a_failed_export_leaves_its_target() {
    let (cluster, mut disk) = (TestCluster::start().await, Tmpfs::mount(1));
    let source = Connection::open(cluster.get_scratch_path("room.db")).unwrap();
    source.execute_batch(&format!("PRAGMA journal_mode = WAL; {APPEND_ROW}")).unwrap();
    for name in ["room.db", "room.db-wal"] {
        fs::copy(cluster.get_scratch_path(name), disk.get_path().join(name)).unwrap();
    }
    disk.make_read_only();
    // Resolving a path through /proc leaves the namespace, so the command runs inside of it.
    let status = disk.run_pagegate(&cluster, "import room.db room");
    assert_eq!((status.as_str(), count_rows(&cluster, "room").await), ("0", 1));
    assert_eq!(disk.run_pagegate(&cluster, "export room other.db"), "1");

    let mut disk = Tmpfs::mount(1);
    fs::write(disk.get_path().join("room.db"), "previous").unwrap();
    fill_disk(&disk, 100_000);
    assert_eq!(disk.run_pagegate(&cluster, "export room room.db"), "1");
    assert_eq!(fs::read(disk.get_path().join("room.db")).unwrap(), b"previous");
    assert_eq!(list_file_names(&disk.get_path()).len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_import_that_does_not_fit_names_the_full_disk() {
    let (cluster, _disks) = start_cluster([32; 3]).await;
    let path = cluster.get_scratch_path("room.db");
    let sql = "CREATE TABLE item AS SELECT randomblob(40000000)";
    Connection::open(&path).unwrap().execute_batch(sql).unwrap();
    let host =
        cluster.connect_host_with(|config| config.durability_timeout = Duration::from_secs(3));
    let error = host.await.import(&path, "room").await.unwrap_err().to_string();
    assert!(error.contains("disk is nearly full"), "{error}");
    assert!(error.contains("either complete or absent"), "{error}");
}
