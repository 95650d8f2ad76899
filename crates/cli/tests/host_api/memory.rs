//! The parts of a host's memory budget, and the calls that are deferred for it or for a slow store.

use std::time::Duration;

use pagegate::{CallError, Database, Error, Host, StopReason};
use pagegate_protocol::admin::{Fault, Latency};
use tokio::task::JoinSet;

use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use crate::{assert_store_matches, build_seed_sql, query_value, run_durably, submit_sql};

const REWRITE_ALL: &str = "UPDATE item SET payload = randomblob(1000)";
/// An eighth of what `memory_mib = 64` leaves beside the backlog and the page cache.
const WAITING_LIMIT_BYTES: usize = 4 << 20;

async fn create_rooms(host: &Host, room_count: usize, row_count: usize) -> Vec<Database> {
    let mut rooms = Vec::new();
    for index in 0..room_count {
        let mut db = host.open_or_create(&format!("room/{index}")).await.unwrap();
        run_durably(&mut db, &build_seed_sql(row_count)).await;
        rooms.push(db);
    }
    rooms
}

/// The rooms have no local files, so most waiting patches lose their base before they are published.
#[tokio::test(flavor = "multi_thread")]
async fn commits_that_wait_for_the_backlog_stay_within_the_budget() {
    const COMMIT_BYTES: usize = 130_000;
    let cluster = TestCluster::start().await;
    let host = cluster
        .connect_host_with(|config| {
            config.set_memory_mib(64);
            (config.host_backlog_mib, config.local_file_limit_mib) = (4, 0);
            config.page_cache_mib = 28;
        })
        .await;
    let rooms = create_rooms(&host, 200, 120).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let sql = "UPDATE item SET payload = CAST(substr(payload, 1, 300) || randomblob(700) AS BLOB)";
    let calls: Vec<_> = rooms.iter().map(|db| submit_sql(db, sql)).collect();
    let get_waiting_bytes = || host.get_statistics().waiting_commit_bytes;
    wait_until("the memory is full", async || get_waiting_bytes() >= WAITING_LIMIT_BYTES).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    // Each thread may have started a call below the limit.
    let thread_count = 4 * std::thread::available_parallelism().unwrap().get();
    let max_bytes = WAITING_LIMIT_BYTES + thread_count.min(60) * COMMIT_BYTES;
    assert!(get_waiting_bytes() <= max_bytes, "{} bytes wait", get_waiting_bytes());

    cluster.inject_fault(None, Fault::Clear).await;
    for call in calls {
        await_with_timeout("a deferred call", call.durable()).await.unwrap();
    }
    assert_eq!(get_waiting_bytes(), 0);
    for db in rooms.into_iter().step_by(20) {
        assert_store_matches(&cluster, db).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_commit_whose_pages_were_evicted_is_applied_whole() {
    let cluster = TestCluster::start().await;
    for local_file_limit_mib in [0, 64] {
        let host = cluster
            .connect_host_with(|config| {
                (config.database_backlog_mib, config.page_cache_mib) = (1, 4);
                config.local_file_limit_mib = local_file_limit_mib;
            })
            .await;
        let name = format!("room/{local_file_limit_mib}");
        let mut db = host.open_or_create(&name).await.unwrap();
        let mut other = host.open_or_create(&format!("{name}/other")).await.unwrap();
        run_durably(&mut db, &build_seed_sql(2400)).await;
        run_durably(&mut other, "CREATE TABLE item (payload)").await;
        cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
        drop(submit_sql(&db, REWRITE_ALL).await.unwrap());
        let shorten = submit_sql(&db, "UPDATE item SET payload = substr(payload, 1, 990)");
        wait_until("the commit waits", async || host.get_statistics().waiting_commit_bytes > 0)
            .await;
        drop(submit_sql(&other, "INSERT INTO item VALUES (zeroblob(3000000))").await.unwrap());
        wait_until("the cache has shrunk", async || host.get_statistics().cached_bytes <= 7 << 19)
            .await;
        cluster.inject_fault(None, Fault::Clear).await;
        shorten.durable().await.unwrap();
        let total = query_value::<i64>(&mut db, "SELECT sum(length(payload)) FROM item").await;
        assert_eq!(total, 2400 * 990);
        assert_store_matches(&cluster, db).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deferred_calls_end_with_the_durability_timeout() {
    let cluster = TestCluster::start().await;
    let host = cluster
        .connect_host_with(|config| {
            config.set_memory_mib(64);
            config.durability_timeout = Duration::from_secs(3);
        })
        .await;
    let rooms = create_rooms(&host, 40, 1).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let sql = "UPDATE item SET payload = randomblob(2000000)";
    for call in rooms.iter().map(|db| submit_sql(db, sql)).collect::<Vec<_>>() {
        assert!(await_with_timeout("a call", call.durable()).await.is_err());
    }
    for db in rooms {
        assert_eq!(db.stopped().await, StopReason::DurabilityTimeout);
    }
    assert_eq!(host.get_statistics().waiting_commit_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_of_distinct_schemas_stay_within_the_budget() {
    const SQLITE_LIMIT_BYTES: usize = 12 << 20;
    let cluster = TestCluster::start().await;
    let host = cluster
        .connect_host_with(|config| {
            config.set_memory_mib(64);
            config.sqlite_cache_kib = 2048;
        })
        .await;
    let mut rooms = create_rooms(&host, 24, 1500).await;
    for (index, db) in rooms.iter_mut().enumerate() {
        run_durably(db, &format!("CREATE TABLE own_{index} (value)")).await;
    }
    let mut peak_bytes = 0;
    for _ in 0..4 {
        for db in &mut rooms {
            let total = query_value::<i64>(db, "SELECT sum(length(payload)) FROM item").await;
            assert_eq!(total, 1500 * 1000);
            peak_bytes = peak_bytes.max(host.get_statistics().sqlite_bytes);
        }
    }
    let expected_bytes = SQLITE_LIMIT_BYTES / 2..=SQLITE_LIMIT_BYTES + (2 << 20);
    assert!(expected_bytes.contains(&peak_bytes), "{peak_bytes} bytes");
    for db in rooms {
        db.close().await.unwrap();
    }
    wait_until("every connection is closed", async || host.get_statistics().sqlite_bytes == 0)
        .await;
}

/// Returns 16 rooms with commits of 250 kB, whose store takes at most 1 MiB in each round trip of 50 ms.
async fn create_rooms_on_slow_store(cluster: &TestCluster) -> (Host, Vec<Database>) {
    let host = cluster
        .connect_host_with(|config| {
            (config.max_records_in_flight, config.flusher_thread_count) = (1, 1);
            config.max_queue_delay = Duration::from_millis(10);
        })
        .await;
    let rooms = create_rooms(&host, 16, 250).await;
    let latency = Duration::from_millis(50);
    cluster.inject_fault(None, Fault::SetLatency(Latency { min: latency, max: latency })).await;
    (host, rooms)
}

#[tokio::test(flavor = "multi_thread")]
async fn large_commits_beyond_the_rate_of_the_store_are_refused_before_the_backlog_fills() {
    let cluster = TestCluster::start().await;
    let (host, rooms) = create_rooms_on_slow_store(&cluster).await;
    let mut quiet = host.open_or_create("quiet").await.unwrap();
    run_durably(&mut quiet, "CREATE TABLE log (value)").await;
    let mut calls = Vec::new();
    // A slow machine also refuses calls for its CPU, so the load continues until some were deferred.
    wait_until("a call is refused beside a large backlog", async || {
        calls.extend(rooms.iter().map(|db| submit_sql(db, REWRITE_ALL)));
        let statistics = host.get_statistics();
        statistics.refusal_count > 0 && statistics.backlog_bytes > 12 << 20
    })
    .await;
    // `database_backlog_mib` alone would allow 256 MiB.
    assert!(host.get_statistics().peak_backlog_bytes < 128 << 20);
    run_durably(&mut quiet, "INSERT INTO log VALUES (1)").await;
    cluster.inject_fault(None, Fault::SetLatency(Latency::default())).await;
    for call in calls {
        let result = call.durable().await;
        assert!(
            matches!(result, Ok(()) | Err(CallError::NotApplied(Error::Refused))),
            "{result:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn writers_that_await_each_local_commit_are_slowed_and_never_refused() {
    let cluster = TestCluster::start().await;
    let (host, rooms) = create_rooms_on_slow_store(&cluster).await;
    let mut writers = JoinSet::new();
    for db in rooms {
        writers.spawn(async move {
            for _ in 0..14 {
                drop(submit_sql(&db, REWRITE_ALL).await.unwrap());
            }
            db.ticket().await.unwrap();
        });
    }
    writers.join_all().await;
    assert_eq!(host.get_statistics().refusal_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_waiting_commit_of_one_database_defers_no_call_of_another() {
    let cluster = TestCluster::start().await;
    let host = cluster
        .connect_host_with(|config| {
            config.set_memory_mib(64);
            config.database_backlog_mib = 1;
        })
        .await;
    let mut rooms = create_rooms(&host, 2, 1).await;
    let (mut other, loaded) = (rooms.remove(0), rooms.remove(0));
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    drop(submit_sql(&loaded, REWRITE_ALL).await.unwrap());
    let large_call = submit_sql(&loaded, "UPDATE item SET payload = randomblob(5000000)");
    wait_until("the commit waits", async || host.get_statistics().waiting_commit_bytes > 0).await;

    drop(submit_sql(&other, REWRITE_ALL).await.unwrap());
    assert!(host.get_statistics().waiting_commit_bytes > 0, "the call waited for that commit");
    cluster.inject_fault(None, Fault::Clear).await;
    large_call.durable().await.unwrap();
    assert_eq!(query_value::<i64>(&mut other, "SELECT count(*) FROM item").await, 1);
}
