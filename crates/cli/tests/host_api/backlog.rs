use std::time::Duration;

use pagegate::{BacklogPolicy, Database, Error, HostConfig, StopReason};
use pagegate_protocol::admin::Fault;

use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use crate::{assert_store_matches, build_seed_sql, query_value, run_durably, submit_sql, try_sql};

/// Changes 2 MB, which exceeds `database_backlog_mib` and spills SQLite's cache.
const REWRITE_ALL: &str = "UPDATE item SET payload = randomblob(1000)";
const SHORTEN_ROW: &str = "UPDATE item SET payload = x'01' WHERE id = 2";
const COUNT_SHORT_ROWS: &str = "SELECT count(*) FROM item WHERE length(payload) < 1000";

/// Returns a database whose backlog stays full until the stall is cleared.
async fn open_with_full_backlog(
    cluster: &TestCluster,
    configure: impl FnOnce(&mut HostConfig),
) -> (pagegate::Host, Database) {
    let configure = |config: &mut HostConfig| {
        config.database_backlog_mib = 1;
        configure(config);
    };
    let host = cluster.connect_host_with(configure).await;
    let mut db = host.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(2000)).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    drop(try_sql(&mut db, REWRITE_ALL).await.unwrap());
    (host, db)
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_commits_leave_no_trace_in_any_journal_or_locking_mode() {
    let cluster = TestCluster::start().await;
    let refuse = |config: &mut HostConfig| config.backlog_policy = BacklogPolicy::Refuse;
    let (host, mut db) = open_with_full_backlog(&cluster, refuse).await;
    let committed = db.committed();
    let mut refusal_count = 0;
    for locking_mode in ["EXCLUSIVE", "NORMAL"] {
        for journal_mode in ["MEMORY", "DELETE", "TRUNCATE", "PERSIST"] {
            let pragmas = format!(
                "PRAGMA locking_mode = {locking_mode}; PRAGMA journal_mode = {journal_mode}"
            );
            let grow = "INSERT INTO item (payload) VALUES (x''), (zeroblob(900000))";
            for sql in [SHORTEN_ROW, "UPDATE item SET payload = x''", grow, "DROP TABLE item"] {
                let sql = &format!("{pragmas}; {sql}");
                let errors = [
                    try_sql(&mut db, sql).await.unwrap_err(),
                    submit_sql(&db, sql).await.unwrap_err(),
                    db.repeatable_transaction(|tx| tx.execute_batch(sql)).await.unwrap_err(),
                ];
                assert!(errors.iter().all(|error| matches!(error, Error::Refused)), "{errors:?}");
                assert_eq!(query_value::<i64>(&mut db, COUNT_SHORT_ROWS).await, 0);
                refusal_count += 3;
            }
            for pragma in ["", "PRAGMA page_size = 1024"] {
                let result = try_sql(&mut db, &format!("{pragmas}; {pragma}; VACUUM")).await;
                assert!(matches!(result, Err(Error::Refused)), "{result:?}");
                refusal_count += 1;
            }
        }
    }
    assert_eq!((db.committed(), host.get_statistics().refusal_count), (committed, refusal_count));

    cluster.inject_fault(None, Fault::Clear).await;
    db.ticket().await.unwrap();
    run_durably(&mut db, "UPDATE item SET payload = x'02' WHERE id = 1").await;
    assert_eq!(query_value::<i64>(&mut db, COUNT_SHORT_ROWS).await, 1);
    wait_until("the backlog is free", async || host.get_statistics().backlog_bytes == 0).await;
    assert_store_matches(&cluster, db).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_change_of_the_page_size_leaves_no_trace() {
    let cluster = TestCluster::start().await;
    let refuse = |config: &mut HostConfig| config.backlog_policy = BacklogPolicy::Refuse;
    let (host, mut db) = open_with_full_backlog(&cluster, refuse).await;
    let committed = db.committed();
    for _ in 0..2 {
        assert!(matches!(
            try_sql(&mut db, "PRAGMA page_size = 1024; VACUUM").await,
            Err(Error::Refused)
        ));
        assert_eq!(db.get_stop_reason(), None);
        drop(try_sql(&mut db, "PRAGMA journal_mode = DELETE").await);
    }
    cluster.inject_fault(None, Fault::Clear).await;
    db.ticket().await.unwrap();
    assert_eq!(db.committed(), committed);
    run_durably(&mut db, "VACUUM").await;
    let committed = db.committed();
    let mut db = host.open("room").await.unwrap();
    assert_eq!(
        (db.committed(), query_value::<i64>(&mut db, "PRAGMA page_size").await),
        (committed, 4096)
    );
    assert_store_matches(&cluster, db).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_commit_is_not_cancelled_and_completes_after_the_stall() {
    let cluster = TestCluster::start().await;
    let (_host, mut db) = open_with_full_backlog(&cluster, |_| {}).await;
    let committed = db.committed();
    let dropped = submit_sql(&db, "UPDATE item SET payload = x'' WHERE id > 1990");
    assert!(tokio::time::timeout(Duration::from_millis(100), dropped).await.is_err());
    assert_eq!(db.committed(), committed);

    let (gated, ()) = tokio::join!(biased; try_sql(&mut db, SHORTEN_ROW), cluster.inject_fault(None, Fault::Clear));
    gated.unwrap().durable().await.unwrap().unwrap();
    assert_eq!(query_value::<i64>(&mut db, COUNT_SHORT_ROWS).await, 11);
    assert_store_matches(&cluster, db).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn blocked_writer_fails_when_the_generation_stops() {
    let cluster = TestCluster::start().await;
    let shorten_timeout =
        |config: &mut HostConfig| config.durability_timeout = Duration::from_secs(5);
    let (_host, db) = open_with_full_backlog(&cluster, shorten_timeout).await;
    // The generation's timeout then expires well before the writer's own.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let result = await_with_timeout("the writer", submit_sql(&db, SHORTEN_ROW)).await;
    assert!(matches!(result, Err(Error::Stopped(StopReason::DurabilityTimeout))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_that_can_never_fit_is_a_permanent_error() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|config| config.host_backlog_mib = 2).await;
    let mut db = host.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(10)).await;
    let oversized = "INSERT INTO item (payload) VALUES (randomblob(3000000))";
    let error = try_sql(&mut db, oversized).await.unwrap_err();
    assert!(matches!(error, Error::TooLarge { .. }) && !error.is_retryable(), "{error}");

    let error = try_sql(&mut db, &format!("{SHORTEN_ROW}; {oversized}")).await.unwrap_err();
    assert!(matches!(error, Error::TooLarge { .. }), "{error}");
    assert_eq!(query_value::<i64>(&mut db, COUNT_SHORT_ROWS).await, 0);
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM item").await, 10);
    assert_store_matches(&cluster, db).await;
}
