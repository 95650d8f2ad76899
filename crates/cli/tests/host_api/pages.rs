use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use pagegate::rusqlite;
use pagegate::{Database, Error, HostConfig, StopReason};
use pagegate_protocol::admin::Fault;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};
use crate::{Items, assert_store_matches, build_seed_sql, load_items, query_value, run_durably};

/// Creates "room" with `row_count` rows, and opens it on a host without local state.
async fn open_cold(
    cluster: &TestCluster,
    row_count: usize,
    configure: impl FnOnce(&mut HostConfig),
) -> (pagegate::Host, Database, Items) {
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(row_count)).await;
    let items = load_items(&mut db).await;
    let host = cluster.connect_host_with(configure).await;
    (host.clone(), host.open("room").await.unwrap(), items)
}

#[tokio::test(flavor = "multi_thread")]
async fn repeatable_closure_that_ignores_a_miss_commits_exactly_once() {
    let cluster = TestCluster::start().await;
    let (host, mut db, _) =
        open_cold(&cluster, 20_000, |config| config.prefetch_mib_per_s = 0).await;
    assert!(host.get_statistics().fetched_page_count < 1000);
    let run_count = AtomicUsize::new(0);
    let gated = db.repeatable_transaction(|tx| {
        run_count.fetch_add(1, Relaxed);
        let _ = tx.execute("INSERT INTO item (payload) VALUES (x'01')", []);
        let sum =
            tx.query_row("SELECT sum(unicode(hex(payload)) > 0) FROM item", [], |row| row.get(0));
        let _ = tx.execute("INSERT INTO item (payload) VALUES (x'02')", []);
        Ok::<_, rusqlite::Error>(sum.unwrap_or(-1))
    });
    assert_eq!(gated.await.unwrap().durable().await.unwrap(), Ok(20_001));
    assert!((2..20).contains(&run_count.load(Relaxed)), "{run_count:?} runs");
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM item").await, 20_002);
    assert_store_matches(&cluster, db).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn closure_runs_once_and_sees_no_miss_while_other_databases_proceed() {
    let cluster = TestCluster::start().await;
    let (host, db, _) = open_cold(&cluster, 20_000, |config| config.prefetch_mib_per_s = 0).await;
    let mut other = host.open_or_create("other").await.unwrap();
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let call = db.transaction(|tx| {
        let sql = "SELECT sum(unicode(hex(payload)) > 0) FROM item";
        Ok::<i64, rusqlite::Error>(tx.query_row(sql, [], |row| row.get(0)).expect("no miss"))
    });
    assert_eq!(query_value::<i64>(&mut other, "SELECT 1").await, 1);
    cluster.inject_fault(None, Fault::Clear).await;
    assert_eq!(call.durable().await.unwrap(), 20_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn page_that_never_arrives_stops_the_generation() {
    let cluster = TestCluster::start().await;
    let (_host, db, _) = open_cold(&cluster, 20_000, |config| {
        (config.prefetch_mib_per_s, config.durability_timeout) = (0, Duration::from_secs(2));
    })
    .await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let calls = ["UPDATE item SET payload = x''", "CREATE TABLE note (id)"];
    for call in calls.map(|sql| crate::submit_sql(&db, sql)) {
        assert!(matches!(call.await, Err(Error::Stopped(StopReason::DurabilityTimeout))));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn execute_does_not_repeat_what_it_has_committed() {
    let cluster = TestCluster::start().await;
    let (_host, mut db, _) =
        open_cold(&cluster, 5000, |config| config.prefetch_mib_per_s = 0).await;
    run_durably(
        &mut db,
        "CREATE TEMP TABLE note (id); DELETE FROM item WHERE id BETWEEN 1000 AND 1999; DROP TABLE note",
    )
    .await;
    run_durably(&mut db, "INSERT INTO item VALUES (0, NULL); DELETE FROM item WHERE id < 1000")
        .await;
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM item").await, 3001);
    assert_store_matches(&cluster, db).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn vacuum_into_a_local_path_works_on_a_cold_database() {
    let cluster = TestCluster::start().await;
    let (host, db, items) = open_cold(&cluster, 3000, |config| config.prefetch_mib_per_s = 0).await;
    let path = cluster.get_scratch_path("copy.db");
    let target = path.clone();
    let gated = db.execute(move |tx| tx.execute("VACUUM INTO ?", [target.to_str()])).await;
    gated.unwrap().durable().await.unwrap().unwrap();
    assert!(crate::read_items(&rusqlite::Connection::open(&path).unwrap()).unwrap() == items);
    assert_eq!(host.list("").await.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn random_updates_survive_tiny_caches() {
    for (local_file_limit_mib, page_size) in
        [(0, 4096), (0, 512), (0, 65536), (1, 1024), (64, 16384)]
    {
        let cluster = TestCluster::start().await;
        let configure = |config: &mut HostConfig| {
            (config.page_cache_mib, config.sqlite_cache_kib) = (0, 16);
            config.local_file_limit_mib = local_file_limit_mib;
        };
        let (host, mut db, mut expected) = open_cold(&cluster, 2000, configure).await;
        run_durably(&mut db, &format!("PRAGMA page_size = {page_size}; VACUUM")).await;
        assert_eq!(query_value::<i64>(&mut db, "PRAGMA page_size").await, page_size);
        let mut random = StdRng::seed_from_u64(page_size as u64);
        for step in 0..300 {
            let (id, payload) = &mut expected[random.random_range(0..2000)];
            *payload = vec![random.random(); random.random_range(1..9000)];
            let sql = "UPDATE item SET payload = ? WHERE id = ?";
            let parameters = (payload.clone(), *id);
            let gated = match step % 2 {
                0 => db.repeatable_transaction(|tx| tx.execute(sql, parameters.clone())).await,
                _ => db.transaction(move |tx| tx.execute(sql, parameters)).await,
            };
            assert_eq!(gated.unwrap().into_value_without_durability(), Ok(1));
        }
        assert!(load_items(&mut db).await == expected);
        assert!(host.get_statistics().cached_bytes <= 64 << 10, "{:?}", host.get_statistics());
        assert_store_matches(&cluster, db).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn local_pages_are_reused_only_at_the_same_head() {
    let cluster = TestCluster::start().await;
    let (host, mut db, items) =
        open_cold(&cluster, 3000, |config| config.idle_timeout = Duration::from_secs(2)).await;
    let page_count = query_value::<i64>(&mut db, "PRAGMA page_count").await as u64;
    let count_fetched = || host.get_statistics().fetched_page_count;
    wait_until("the background copy is complete", async || count_fetched() >= page_count).await;
    assert!(load_items(&mut db).await == items);
    wait_until("the idle database is trimmed", async || host.get_statistics().cached_bytes == 0)
        .await;
    run_durably(&mut db, "UPDATE item SET payload = x'01' WHERE id = 7").await;
    db.close().await.unwrap();

    let fetched_count = count_fetched();
    let mut db = host.open("room").await.unwrap();
    assert_eq!(load_items(&mut db).await[6].1, [1]);
    assert_eq!(count_fetched(), fetched_count);
    db.close().await.unwrap();

    let mut elsewhere = cluster.connect_host().await.open("room").await.unwrap();
    run_durably(&mut elsewhere, "UPDATE item SET payload = x'02' WHERE id = 7").await;
    let mut db = host.open("room").await.unwrap();
    assert_eq!(load_items(&mut db).await[6].1, [2]);
    db.close().await.unwrap();
    host.discard_local_state("room");
    assert_eq!(host.get_statistics().local_file_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn database_is_trimmed_after_a_call_that_outlasts_the_idle_timeout() {
    let cluster = TestCluster::start().await;
    let (host, db, items) =
        open_cold(&cluster, 300, |config| config.idle_timeout = Duration::from_secs(1)).await;
    let is_trimmed = async || host.get_statistics().cached_bytes == 0;
    let mut lease = pagegate::binding::request_lease(&db).await.unwrap();
    lease.make_local().await.unwrap();
    lease.begin(pagegate::binding::CallMode::Transaction).unwrap();
    wait_until("the database is trimmed during the call", is_trimmed).await;
    assert!(
        lease.run(|tx| crate::read_items(crate::support::get_connection(tx))).unwrap() == items
    );
    drop(lease);
    wait_until("the database is trimmed after the call", is_trimmed).await;
}

/// Closures that wait for pages cannot share a thread: the second would block it for the first.
#[tokio::test(flavor = "multi_thread")]
async fn closure_may_hold_a_lock_while_it_waits_for_a_page() {
    let cluster = TestCluster::start().await;
    let creator = cluster.connect_host().await;
    let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
    let mut rooms = Vec::new();
    for name in (0..8).map(|index| format!("room/{index}")) {
        run_durably(&mut creator.open_or_create(&name).await.unwrap(), &build_seed_sql(1000)).await;
        rooms.push(host.open(&name).await.unwrap());
    }
    let initial_page_count = host.get_statistics().fetched_page_count;
    let total = std::sync::Arc::new(std::sync::Mutex::new(0));
    let submit_call = |db: &pagegate::Database| {
        let total = total.clone();
        db.transaction(move |tx| {
            let mut total = total.lock().unwrap();
            tx.query_row("SELECT count(payload) FROM item", [], |row| row.get(0))
                .map(|row_count: i64| *total += row_count)
        })
    };
    for call in rooms.iter().map(submit_call).collect::<Vec<_>>() {
        crate::support::await_with_timeout("a call", call.durable()).await.unwrap();
    }
    assert_eq!(*total.lock().unwrap(), 8000);
    assert!(host.get_statistics().fetched_page_count > initial_page_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn point_lookups_beyond_the_caches_fetch_at_most_two_pages_each() {
    const ROW_COUNT: usize = 20_000;
    const LOOKUP_COUNT: usize = 300;
    let cluster = TestCluster::start().await;
    let (host, mut db, items) = open_cold(&cluster, ROW_COUNT as _, |config| {
        (config.page_cache_mib, config.local_file_limit_mib, config.prefetch_mib_per_s) = (1, 0, 0);
    })
    .await;
    // The first round fills the cache.
    let mut fetched_counts = Vec::new();
    for round in 0..2 {
        for index in round * LOOKUP_COUNT..(round + 1) * LOOKUP_COUNT {
            let (id, payload) = &items[index * 7919 % ROW_COUNT];
            let sql = format!("SELECT payload FROM item WHERE id = {id}");
            assert_eq!(query_value::<Vec<u8>>(&mut db, &sql).await, *payload);
        }
        fetched_counts.push(host.get_statistics().fetched_page_count as usize);
    }
    let page_count = fetched_counts[1] - fetched_counts[0];
    assert!((LOOKUP_COUNT / 2..=2 * LOOKUP_COUNT).contains(&page_count), "{page_count} pages");
}
