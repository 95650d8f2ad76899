//! A call that fails, misses a page or is cancelled leaves nothing behind, and stops no generation.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::FutureExt;
use pagegate::rusqlite::config::DbConfig;
use pagegate::rusqlite::functions::FunctionFlags;
use pagegate::rusqlite::{self, MAIN_DB};
use pagegate::{
    CallError, ConnectionSetup, Database, Error, Host, OpenOptions, StopReason, Transaction,
};
use pagegate_protocol::admin::Fault;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use crate::{build_seed_sql, query_value, run_durably, submit_sql, try_sql};

const MOVE_STAGED_ROWS: &str = "CREATE TEMP TABLE staged AS SELECT 5 AS value;
    INSERT INTO item SELECT value FROM staged; DROP TABLE staged";

async fn create_database(host: &Host, name: &str, sql: &str) -> Database {
    let mut db = host.open_or_create(name).await.unwrap();
    run_durably(&mut db, sql).await;
    db
}

/// Runs `sql` as a script that then fails.
async fn run_failing_script(db: &mut Database, sql: &str) {
    let gated = try_sql(db, &format!("{sql}; SELECT absent")).await.unwrap();
    let error = gated.durable().await.unwrap().unwrap_err();
    assert!(error.to_string().contains("absent"), "{sql}: {error}");
}

/// `ALTER TABLE` reloads the schema, ignores a failed read of `sqlite_stat1`, and rewrites the rows
/// after SQLite has rolled the transaction back.
#[tokio::test(flavor = "multi_thread")]
async fn miss_that_sqlite_ignores_leaves_no_change_for_the_next_run() {
    let schema = "CREATE TABLE player (id INTEGER PRIMARY KEY, obsolete, gold, gems);
        INSERT INTO player VALUES (1, 'x', 100, 5); CREATE TABLE replay (bytes);
        WITH s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000)
        INSERT INTO replay SELECT randomblob(3000) FROM s;
        ANALYZE; INSERT INTO replay SELECT randomblob(3000) FROM replay";
    let query = "SELECT format('%s %s', gold, gems) FROM player";
    let cluster = TestCluster::start().await;
    let first_host = cluster.connect_host().await;
    let host = cluster.connect_host_with(|config| {
        (config.page_cache_mib, config.local_file_limit_mib) = (1, 0);
    });
    let host = host.await;
    for (name, preparation) in [("shared", ""), ("own", "CREATE VIRTUAL TABLE note USING fts4")] {
        drop(create_database(&first_host, name, schema).await);
        let mut db = host.open(name).await.unwrap();
        run_durably(&mut db, preparation).await;
        query_value::<i64>(&mut db, "SELECT sum(length(hex(bytes))) FROM replay").await;
        assert_eq!(query_value::<String>(&mut db, query).await, "100 5");
        let sql = "ALTER TABLE player DROP COLUMN obsolete";
        let gated = db.repeatable_transaction(|tx| tx.execute_batch(sql)).await.unwrap();
        gated.durable().await.unwrap().unwrap();
        run_durably(&mut db, "UPDATE player SET gold = gold + 1").await;
        let mut db = first_host.open(name).await.unwrap();
        assert_eq!(query_value::<String>(&mut db, query).await, "101 5", "{name}");
    }
}

/// A nested statement that is retried, as R*Tree's is, must not succeed after the rollback.
#[tokio::test(flavor = "multi_thread")]
async fn read_after_a_miss_fails() {
    let cluster = TestCluster::start().await;
    drop(create_database(&cluster.connect_host().await, "room", &build_seed_sql(3000)).await);
    let scan = |tx: &Transaction<'_>| tx.query_row("SELECT max(payload) FROM item", [], |_| Ok(()));
    let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
    let mut db = host.open("room").await.unwrap();
    let miss_count = AtomicUsize::new(0);
    let call = db.repeatable_transaction(|tx| {
        let fetched_page_count = host.get_statistics().fetched_page_count;
        let result = scan(tx);
        if result.is_err() {
            miss_count.fetch_add(1, Relaxed);
            let retry = tx.query_row("SELECT count(*) FROM sqlite_schema", [], |_| Ok(()));
            miss_count.fetch_add(1000 * usize::from(retry.is_ok()), Relaxed);
        }
        result.map(|()| host.get_statistics().fetched_page_count - fetched_page_count)
    });
    assert_eq!(call.await.unwrap().durable().await.unwrap(), Ok(0), "the call blocked");
    assert!((1..1000).contains(&miss_count.load(Relaxed)), "{miss_count:?}");
}

/// Runs `sql` on a cold room, and again after some of its pages were dropped.
/// Returns the largest numbers of pages that were fetched for a call, and while its last run lasted.
async fn count_fetches(sql: &str) -> (u64, u64) {
    let cluster = TestCluster::start().await;
    drop(create_database(&cluster.connect_host().await, "room", &build_seed_sql(3000)).await);
    let host = cluster.connect_host_with(|config| {
        (config.prefetch_mib_per_s, config.local_file_limit_mib) = (0, 0);
        (config.page_cache_mib, config.idle_timeout) = (4, Duration::from_secs(1));
    });
    let host = host.await;
    let mut db = host.open("room").await.unwrap();
    let count_fetched = || host.get_statistics().fetched_page_count;
    let mut run_query = async || {
        let initial_count = count_fetched();
        let call = db.repeatable_transaction(|tx| {
            let initial_count = count_fetched();
            tx.query_row(sql, [], |_| Ok(count_fetched() - initial_count))
        });
        let blocking_count = call.await.unwrap().durable().await.unwrap().unwrap();
        (count_fetched() - initial_count, blocking_count)
    };
    let first_counts = run_query().await;
    // The room has 3 MB, and an idle one keeps at most half of `page_cache_mib`.
    wait_until("the room is trimmed", async || host.get_statistics().cached_bytes <= 2 << 20).await;
    let counts = run_query().await;
    (counts.0.max(first_counts.0), counts.1.max(first_counts.1))
}

#[tokio::test(flavor = "multi_thread")]
async fn repeatable_transaction_fetches_only_the_pages_that_it_needs() {
    let (page_count, _) = count_fetches("SELECT payload FROM item WHERE id = 2000").await;
    assert!(page_count < 100, "{page_count} pages");
}

#[tokio::test(flavor = "multi_thread")]
async fn repeatable_transaction_never_blocks() {
    let (_, page_count) = count_fetches("SELECT max(payload) FROM item").await;
    assert_eq!(page_count, 0, "the call blocked its caller's thread");
}

/// The function ignores its failed read, as some of SQLite's own code does. That has rolled the
/// transaction back, so the outer statement changes a cached page without a journal.
#[tokio::test(flavor = "multi_thread")]
async fn write_behind_an_ignored_miss_is_applied_once() {
    let cluster = TestCluster::start().await;
    let schema =
        format!("{}; CREATE TABLE total AS SELECT 0 AS n, 0 AS bytes", build_seed_sql(3000));
    drop(create_database(&cluster.connect_host().await, "room", &schema).await);
    let setup = ConnectionSetup::new(|connection| {
        connection.create_scalar_function("scan_items", 0, FunctionFlags::SQLITE_UTF8, |context| {
            // SAFETY: the connection is used only on this thread, and during this call.
            let connection = unsafe { context.get_connection() }?;
            Ok(connection.query_row("SELECT max(payload) FROM item", [], |_| Ok(())).is_ok())
        })
    });
    let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
    let mut db = host.open_with("room", OpenOptions::new().connection_setup(&setup)).await.unwrap();
    assert_eq!(query_value::<i64>(&mut db, "SELECT n FROM total").await, 0);
    // The blob makes SQLite spill pages to the file.
    let sql = "UPDATE total SET n = n + 1, bytes = zeroblob(900000)
               FROM (SELECT scan_items() AS result LIMIT 9) WHERE result >= 0";
    let gated = db.repeatable_transaction(|tx| tx.execute(sql, [])).await.unwrap();
    assert_eq!(gated.durable().await.unwrap(), Ok(1));
    assert_eq!(query_value::<i64>(&mut db, "SELECT n FROM total").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn miss_beside_a_temporary_write_never_blocks() {
    let cluster = TestCluster::start().await;
    drop(create_database(&cluster.connect_host().await, "room", &build_seed_sql(3000)).await);
    let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
    let mut db = host.open("room").await.unwrap();
    let call = db.repeatable_transaction(|tx| {
        let initial_count = host.get_statistics().fetched_page_count;
        tx.execute_batch("CREATE TEMP TABLE staged (value); INSERT INTO staged VALUES (1)")?;
        let scan = || tx.query_row("SELECT max(payload) FROM item", [], |_| Ok(()));
        tx.query_row("SELECT value FROM staged", [], |_| scan())?;
        tx.execute_batch("DROP TABLE staged")?;
        Ok::<_, rusqlite::Error>(host.get_statistics().fetched_page_count - initial_count)
    });
    let page_count = call.await.unwrap().durable().await.unwrap().unwrap();
    assert_eq!(page_count, 0, "the call blocked its caller's thread");
}

/// Each closure would see its own change in a second run.
#[tokio::test(flavor = "multi_thread")]
async fn rerun_starts_with_the_settings_of_the_first_run() {
    let changes = [
        ["PRAGMA query_only = ON", "PRAGMA query_only = OFF"],
        ["PRAGMA defer_foreign_keys = ON", ""],
        ["CREATE TEMP TABLE staged (value)", "DROP TABLE staged"],
    ];
    let query = "SELECT query_only + defer_foreign_keys + (SELECT count(*) FROM temp.sqlite_schema)
        FROM pragma_query_only, pragma_defer_foreign_keys";
    let cluster = TestCluster::start().await;
    drop(create_database(&cluster.connect_host().await, "room", &build_seed_sql(3000)).await);
    for ([change, undo], is_after_miss) in
        changes.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
        let mut db = host.open("room").await.unwrap();
        let call = db.repeatable_transaction(|tx| {
            let change_count: i64 = tx.query_row(query, [], |row| row.get(0))?;
            let scan = || tx.query_row("SELECT max(payload) FROM item", [], |_| Ok(()));
            match is_after_miss {
                true => scan().and(tx.execute_batch(change))?,
                false => tx.execute_batch(change).and(scan())?,
            }
            tx.execute_batch(undo).map(|()| change_count)
        });
        assert_eq!(
            call.await.unwrap().durable().await.unwrap(),
            Ok(0),
            "{change}, {is_after_miss}"
        );
    }
}

/// `integrity_check` continues after a failed read.
#[tokio::test(flavor = "multi_thread")]
async fn statement_that_ignores_failed_reads_waits_for_one_timeout() {
    let cluster = TestCluster::start().await;
    drop(create_database(&cluster.connect_host().await, "room", &build_seed_sql(20_000)).await);
    let host = cluster.connect_host_with(|config| {
        (config.prefetch_mib_per_s, config.durability_timeout) = (0, Duration::from_secs(2));
    });
    let db = host.await.open("room").await.unwrap();
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let call = db.transaction(|tx| tx.query_row("PRAGMA integrity_check(9999)", [], |_| Ok(())));
    let result = await_with_timeout("the check", call).await;
    assert!(matches!(result, Err(Error::Stopped(StopReason::DurabilityTimeout))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn page_that_never_arrives_for_a_local_copy_stops_the_generation() {
    let cluster = TestCluster::start().await;
    drop(create_database(&cluster.connect_host().await, "room", &build_seed_sql(3000)).await);
    let host = cluster.connect_host_with(|config| {
        (config.prefetch_mib_per_s, config.durability_timeout) = (0, Duration::from_secs(2));
    });
    let db = host.await.open("room").await.unwrap();
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let result = pagegate::binding::request_lease(&db).await.unwrap().make_local().await;
    assert!(matches!(result, Err(Error::Stopped(StopReason::DurabilityTimeout))), "{result:?}");
}

/// The open write delays the autocommit until it is closed, which discards the commit's error.
#[tokio::test(flavor = "multi_thread")]
async fn rollback_behind_an_open_blob_or_pragma_fails_the_call() {
    const INSERT_ORPHAN: &str = "INSERT INTO gift VALUES (999)";
    let schema = "PRAGMA auto_vacuum = INCREMENTAL; CREATE TABLE player (id INTEGER PRIMARY KEY, gold, image);
        CREATE TABLE gift (recipient REFERENCES player DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO player VALUES (1, 100, zeroblob(4));
        CREATE TABLE dropped AS SELECT zeroblob(50000); DROP TABLE dropped";
    let insertions: [fn(&Transaction<'_>) -> rusqlite::Result<usize>; 2] = [
        |tx| {
            let _blob = tx.blob_open(MAIN_DB, "player", "image", 1, false)?;
            tx.execute(INSERT_ORPHAN, [])
        },
        |tx| {
            let mut statement = tx.prepare("PRAGMA incremental_vacuum")?;
            let mut rows = statement.raw_query();
            rows.next()?;
            tx.execute(INSERT_ORPHAN, [])
        },
    ];
    let cluster = TestCluster::start().await;
    let mut db = create_database(&cluster.connect_host().await, "room", schema).await;
    for insert in insertions {
        let call = db.execute(move |tx| {
            tx.execute("UPDATE player SET gold = gold - 10", [])?;
            assert_eq!(insert(tx), Ok(1));
            Ok::<_, rusqlite::Error>(())
        });
        let result = call.durable().await;
        assert!(matches!(result, Err(CallError::RolledBack(_))), "{result:?}");
        assert_eq!(query_value::<i64>(&mut db, "SELECT gold FROM player").await, 100);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_leaves_nothing_in_the_connection() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let setup = ConnectionSetup::new(|connection| {
        connection.pragma_update(None, "secure_delete", true)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_TRUSTED_SCHEMA, false).map(drop)
    });
    let schema = "CREATE TABLE item (name); CREATE INDEX bot ON item (name) WHERE name LIKE 'bot%'";
    let path = cluster.get_scratch_path("other.db");
    rusqlite::Connection::open(&path).unwrap().execute_batch("CREATE TABLE note (id)").unwrap();
    let attach = format!("ATTACH 'file:{}?mode=ro' AS other", path.display());
    let cases = [
        ("PRAGMA secure_delete = OFF", "PRAGMA secure_delete"),
        ("PRAGMA automatic_index = OFF", "PRAGMA automatic_index"),
        ("PRAGMA defer_foreign_keys = ON", "PRAGMA defer_foreign_keys"),
        ("PRAGMA trusted_schema = OFF", "PRAGMA trusted_schema"),
        ("CREATE TEMP TABLE staged (value)", "SELECT count(*) FROM temp.sqlite_schema"),
        (&attach, "SELECT count(*) FROM pragma_database_list WHERE seq > 1"),
    ];
    for (script, query) in cases {
        let settings = OpenOptions::new().create().connection_setup(&setup);
        let mut db = host.open_with(script, settings).await.unwrap();
        run_durably(&mut db, schema).await;
        let expected = query_value::<i64>(&mut db, query).await;
        run_failing_script(&mut db, script).await;
        assert_eq!(query_value::<i64>(&mut db, query).await, expected, "{script}");
        submit_sql(&db, &format!("{script}; SELECT absent")).durable().await.unwrap_err();
        assert_eq!(query_value::<i64>(&mut db, query).await, expected, "{script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_first_call_does_not_fix_the_layout() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let mut db = host.open_or_create("room").await.unwrap();
    submit_sql(&db, "CREATE TABLE item (id); SELECT absent").durable().await.unwrap_err();
    run_failing_script(&mut db, "PRAGMA page_size = 1024; CREATE TABLE item (id)").await;
    submit_sql(&db, "CREATE TABLE item (id); SELECT absent").durable().await.unwrap_err();
    run_durably(&mut db, "PRAGMA page_size = 8192; CREATE TABLE item (id)").await;
    assert_eq!(query_value::<i64>(&mut db, "PRAGMA page_size").await, 8192);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_commit_leaves_nothing_and_stops_no_generation() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|config| config.database_backlog_mib = 1).await;
    let mut db = create_database(&host, "room", "CREATE TABLE item (value)").await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let large = submit_sql(&db, "INSERT INTO item VALUES (randomblob(2000000))").await.unwrap();
    for sql in ["INSERT INTO item VALUES (1)", MOVE_STAGED_ROWS, "DROP TABLE item"] {
        assert!(db.repeatable_transaction(|tx| tx.execute_batch(sql)).now_or_never().is_none());
        assert_eq!(db.get_stop_reason(), None);
    }
    cluster.inject_fault(None, Fault::Clear).await;
    large.durable().await.unwrap().unwrap();
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM item").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn barrier_does_not_report_the_error_of_another_database() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let first = create_database(&host, "first", "CREATE TABLE item (id)").await;
    let second = create_database(&host, "second", "CREATE TABLE item (id)").await;
    for _ in 0..3 {
        first
            .execute(|tx| Ok::<_, Error>(tx.execute_batch("SELECT secret").is_ok()))
            .durable()
            .await
            .unwrap();
        drop(second.execute(|_| Err::<(), _>(rusqlite::Error::InvalidQuery)));
        let error = second.ticket().await.unwrap_err();
        assert!(!error.to_string().contains("secret"), "{error}");
    }
}

/// Virtual tables run nested statements, and some ignore their errors.
#[tokio::test(flavor = "multi_thread")]
async fn random_misses_in_virtual_tables_leave_the_rows_of_stock_sqlite() {
    let series = "WITH s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 6000)";
    let text = "format('word%d %.200c', n % 97, 'x')";
    let schema = format!(
        "CREATE VIRTUAL TABLE old USING fts3(body); CREATE VIRTUAL TABLE note USING fts4(body);
         CREATE VIRTUAL TABLE region USING rtree(id, low, high); CREATE TABLE total (n);
         {series} INSERT INTO old SELECT {text} FROM s; {series} INSERT INTO note SELECT {text} FROM s;
         {series} INSERT INTO region SELECT n, n * 7919 % 1000, n * 7919 % 1000 + 1 FROM s;
         INSERT INTO total VALUES (0); ANALYZE"
    );
    let statements = [
        "UPDATE old SET body = body || ' word1' WHERE body MATCH 'word' || ?1",
        "DELETE FROM note WHERE docid % 291 = ?1",
        "INSERT INTO note SELECT body FROM old WHERE body MATCH 'word' || ?1",
        "INSERT INTO note (note) VALUES ('merge=' || (?1 + 1) || ',2')",
        "DELETE FROM region WHERE low BETWEEN ?1 * 10 AND ?1 * 10 + 8",
        "UPDATE region SET low = low - 300 WHERE id % 97 = ?1",
        "UPDATE total SET n = n + 1 FROM (SELECT id FROM region WHERE high > ?1 LIMIT 9000) WHERE id = ?1",
    ];
    let query =
        "SELECT format('%s %d %d %d %d', (SELECT integrity_check FROM pragma_integrity_check),
        (SELECT sum(length(body)) FROM old('word1')), (SELECT sum(docid) FROM note('word*')),
        (SELECT sum(id * low) FROM region), n) FROM total";
    let model = rusqlite::Connection::open_in_memory().unwrap();
    model.execute_batch(&schema).unwrap();
    let cluster = TestCluster::start().await;
    let first_host = cluster.connect_host().await;
    drop(create_database(&first_host, "room", &schema).await);
    let host = cluster.connect_host_with(|config| {
        (config.page_cache_mib, config.local_file_limit_mib, config.sqlite_cache_kib) = (1, 0, 16);
    });
    let mut db = host.await.open("room").await.unwrap();
    let (mut random, miss_count) = (StdRng::seed_from_u64(1), AtomicUsize::new(0));
    for _ in 0..40 {
        let (sql, key) = (statements.choose(&mut random).unwrap(), random.random_range(0..97));
        let call = db.repeatable_transaction(|tx| {
            tx.execute(sql, [key]).inspect_err(|_| _ = miss_count.fetch_add(1, Relaxed))
        });
        assert_eq!(
            call.await.unwrap().durable().await.unwrap(),
            model.execute(sql, [key]),
            "{sql}"
        );
    }
    assert!(miss_count.into_inner() > 0);
    let expected: String = model.query_row(query, [], |row| row.get(0)).unwrap();
    assert_eq!(
        query_value::<String>(&mut first_host.open("room").await.unwrap(), query).await,
        expected
    );
}
