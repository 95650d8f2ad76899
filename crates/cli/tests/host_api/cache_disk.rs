//! A host whose cache disk is full, absent or has lost its contents.

use std::fs::{self, File};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use pagegate::{Database, Host, Transaction, rusqlite};
use pagegate_protocol::PAGE_SIZE;
use pagegate_protocol::admin::Fault;
use tokio::task::JoinSet;

use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use crate::{Items, build_seed_sql, load_items, query_value, run_durably};

const ROOM_COUNT: usize = 100;

/// 1.2 MiB, which exceeds `page_cache_mib = 1`.
const ROOM_ROW_COUNT: usize = 1200;
const ROOM_PAGE_COUNT: usize = 310;

/// The limit, the 4 pages that each database may always cache, and the one overdraft.
const MAX_CACHED_BYTES: usize = (1 << 20) + (4 * ROOM_COUNT + ROOM_PAGE_COUNT) * PAGE_SIZE;

/// Reads every leaf of `item`, and returns the row count.
fn scan_items(connection: &Transaction<'_>) -> rusqlite::Result<i64> {
    connection.query_row("SELECT sum(length(payload) = 1000) FROM item", [], |row| row.get(0))
}

/// Awaits `run_room` for each room name concurrently.
async fn run_in_each_room<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    host: &Host,
    run_room: impl Fn(Host, String) -> F,
) -> Vec<T> {
    let rooms = (0..ROOM_COUNT).map(|index| run_room(host.clone(), format!("room/{index}")));
    await_with_timeout("every room", rooms.collect::<JoinSet<_>>().join_all()).await
}

/// Scans room `name` and commits one row. Returns the highest memory use that the closure saw.
async fn scan_and_commit(host: Host, name: String, is_repeatable: bool) -> (Database, usize) {
    let mut db = host.open(&name).await.unwrap();
    let peak_bytes = std::sync::Arc::new(AtomicUsize::new(0));
    let shared_peak_bytes = peak_bytes.clone();
    let run_statements = move |connection: &Transaction<'_>| {
        let row_count = scan_items(connection);
        shared_peak_bytes.fetch_max(host.get_statistics().cached_bytes, Relaxed);
        connection.execute("INSERT INTO scan VALUES (?)", [row_count?])
    };
    if is_repeatable {
        let gated = db.repeatable_transaction(run_statements).await;
        gated.unwrap().durable().await.unwrap().unwrap();
    } else {
        db.transaction(run_statements).durable().await.unwrap();
    }
    (db, peak_bytes.load(Relaxed))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn rooms_that_exceed_both_caches_commit_within_the_memory_limit() {
    let cluster = TestCluster::start().await;
    run_in_each_room(&cluster.connect_host().await, |host, name| async move {
        let mut db = host.open_or_create(&name).await.unwrap();
        let sql = build_seed_sql(ROOM_ROW_COUNT) + "CREATE TABLE scan (row_count)";
        run_durably(&mut db, &sql).await;
        db.close().await.unwrap();
    })
    .await;

    // The first pages of a few rooms fill local files of 1 MiB.
    for (local_file_limit_mib, is_repeatable) in [(0, false), (0, true), (1, false), (1, true)] {
        let host = cluster
            .connect_host_with(|config| {
                (config.page_cache_mib, config.local_file_limit_mib) = (1, local_file_limit_mib);
            })
            .await;
        let rooms =
            run_in_each_room(&host, |host, name| scan_and_commit(host, name, is_repeatable)).await;
        let peak_bytes = rooms.iter().map(|(_, peak_bytes)| *peak_bytes).max().unwrap();
        let fetched_count = host.get_statistics().fetched_page_count as usize;
        let case = format!("{local_file_limit_mib} MiB, is_repeatable = {is_repeatable}");
        assert!(peak_bytes <= MAX_CACHED_BYTES, "{case}: {peak_bytes} bytes were cached");
        assert!(fetched_count <= 3 * ROOM_COUNT * ROOM_PAGE_COUNT, "{case}: {fetched_count} pages");
    }

    run_in_each_room(&cluster.connect_host().await, |host, name| async move {
        let mut db = host.open(&name).await.unwrap();
        let scans =
            query_value::<String>(&mut db, "SELECT group_concat(row_count) FROM scan").await;
        assert_eq!(scans, vec![ROOM_ROW_COUNT.to_string(); 4].join(","));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rooms_with_few_cached_pages_fetch_little_more_than_they_read() {
    const SMALL_ROOM_COUNT: usize = 20;
    const LOOKUP_COUNT: usize = 50;
    let cluster = TestCluster::start().await;
    let host = cluster
        .connect_host_with(|config| {
            (config.page_cache_mib, config.local_file_limit_mib) = (1, 0);
            config.sqlite_cache_kib = 40;
        })
        .await;
    let mut rooms = Vec::new();
    for index in 0..SMALL_ROOM_COUNT {
        let mut db = host.open_or_create(&format!("room/{index}")).await.unwrap();
        run_durably(&mut db, &build_seed_sql(ROOM_ROW_COUNT)).await;
        rooms.push(db);
    }
    let count_fetched = || host.get_statistics().fetched_page_count as usize;
    let initial_count = count_fetched();
    for lookup in 0..LOOKUP_COUNT {
        let id = 1 + lookup * 457 % ROOM_ROW_COUNT;
        let sql = format!("SELECT length(payload) FROM item WHERE id = {id}");
        for db in &mut rooms {
            assert_eq!(query_value::<i64>(db, &sql).await, 1000);
        }
    }
    let lookup_page_count = count_fetched() - initial_count;
    assert!(lookup_page_count <= 2 * SMALL_ROOM_COUNT * LOOKUP_COUNT, "{lookup_page_count} pages");

    let initial_count = count_fetched();
    let row_count = rooms[0].execute(scan_items).durable().await.unwrap();
    let scan_page_count = count_fetched() - initial_count;
    assert_eq!(row_count, ROOM_ROW_COUNT as i64);
    assert!(scan_page_count <= 2 * ROOM_PAGE_COUNT, "{scan_page_count} pages");
}

/// Truncates the unnamed files that this process has open in `directory`, once they hold `page_count`
/// pages. A write that is still queued would otherwise survive.
async fn truncate_local_files(directory: &Path, page_count: usize) {
    let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
    let is_local_file =
        |path: &_| fs::read_link(path).is_ok_and(|target| target.starts_with(directory));
    let paths: Vec<_> = descriptors.filter(is_local_file).collect();
    assert!(!paths.is_empty(), "no file is open in {directory:?}");
    let count_pages = |path| {
        let contents = fs::read(path).unwrap();
        contents.chunks(4096).filter(|page| page.iter().any(|byte| *byte != 0)).count()
    };
    let is_written = async || paths.iter().map(count_pages).sum::<usize>() == page_count;
    wait_until("every page is in the local files", is_written).await;
    paths.iter().for_each(|path| drop(File::create(path).unwrap()));
}

/// Creates a room of 5 MiB, and truncates the local files once they alone hold its pages.
async fn create_room_with_lost_pages(
    cluster: &TestCluster,
    prefetch_mib_per_s: usize,
) -> (Host, Database, Items) {
    let directory = cluster.get_scratch_path("cache");
    let host = cluster
        .connect_host_with(|config| {
            config.cache_directory = Some(directory.clone());
            config.idle_timeout = Duration::from_secs(1);
            config.prefetch_mib_per_s = prefetch_mib_per_s;
        })
        .await;
    let mut db = host.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(5000)).await;
    let items = load_items(&mut db).await;
    let page_count = query_value::<i64>(&mut db, "PRAGMA page_count").await as usize;
    wait_until("the idle room is trimmed", async || host.get_statistics().cached_bytes == 0).await;
    truncate_local_files(&directory.canonicalize().unwrap(), page_count).await;
    (host, db, items)
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_local_pages_are_fetched_in_few_round_trips() {
    let cluster = TestCluster::start().await;
    let (host, mut db, items) = create_room_with_lost_pages(&cluster, 0).await;
    // A miss ends a run, so each further run is one round trip. A call that falls back to blocking
    // has no further run, but then fetches during its last one.
    let (run_count, blocking_page_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let count_fetched = || host.get_statistics().fetched_page_count as usize;
    let gated = db.repeatable_transaction(|tx| {
        run_count.fetch_add(1, Relaxed);
        let initial_count = count_fetched();
        let row_count = scan_items(tx);
        blocking_page_count.fetch_add(count_fetched() - initial_count, Relaxed);
        row_count
    });
    assert_eq!(gated.await.unwrap().durable().await.unwrap(), Ok(5000));
    assert_eq!(blocking_page_count.load(Relaxed), 0, "the call blocked its caller's thread");
    assert!((2..=6).contains(&run_count.load(Relaxed)), "{run_count:?} runs");
    assert!(load_items(&mut db).await == items);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_local_pages_delay_no_other_room() {
    let cluster = TestCluster::start().await;
    let (host, db, _) = create_room_with_lost_pages(&cluster, 0).await;
    let mut others = Vec::new();
    // Enough rooms that some share the scan's lane.
    for index in 0..32 {
        others.push(host.open_or_create(&format!("other/{index}")).await.unwrap());
    }
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let call = db.transaction(scan_items);
    for other in &mut others {
        let commit = crate::try_sql(other, "CREATE TABLE note (id)");
        let gated = await_with_timeout("another room's commit", commit).await.unwrap();
        gated.into_value_without_durability().unwrap();
    }
    assert_eq!(host.get_statistics().fetched_page_count, 0, "the scan did not wait");
    cluster.inject_fault(None, Fault::Clear).await;
    assert_eq!(call.durable().await.unwrap(), 5000);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_local_pages_are_copied_again_in_the_background() {
    let cluster = TestCluster::start().await;
    let (host, mut db, items) = create_room_with_lost_pages(&cluster, 64).await;
    let page_count = query_value::<i64>(&mut db, "PRAGMA page_count").await as u64;
    let is_local = async || {
        let mut lease = pagegate::binding::request_lease(&db).await.unwrap();
        lease.pin_if_local() && host.get_statistics().fetched_page_count >= page_count
    };
    wait_until("the background copy is complete", is_local).await;

    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let gated = await_with_timeout(
        "a local read",
        db.execute(|tx| crate::read_items(crate::support::get_connection(tx))),
    )
    .await;
    assert!(gated.unwrap().into_value_without_durability().unwrap() == items);
}
