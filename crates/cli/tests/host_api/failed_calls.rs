//! A call that fails, misses a page or is cancelled leaves nothing behind, or the generation stops.

use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::FutureExt;
use pagegate::rusqlite::config::DbConfig;
use pagegate::rusqlite::functions::FunctionFlags;
use pagegate::rusqlite::{self, ffi};
use pagegate::{
    BacklogPolicy, CallError, ConnectionSetup, Database, Error, Host, OpenOptions, Outcome,
    StopReason, Transaction,
};
use pagegate_protocol::admin::Fault;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use crate::{build_seed_sql, query_value, run_durably, submit_sql, try_sql};

/// Gives the connection state that a new one would lack.
const MAKE_PRIVATE: &str = "PRAGMA recursive_triggers = ON";
const STAGING_SCHEMA: &str =
    "CREATE TABLE item (value); CREATE TEMP TABLE staged (value); INSERT INTO staged VALUES (5)";
const MOVE_STAGED_ROWS: &str = "INSERT INTO item SELECT value FROM staged; DELETE FROM staged";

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

async fn assert_state_lost(db: &Database, context: &str) {
    let result = submit_sql(db, "SELECT 1").await;
    let is_expected = matches!(result, Err(Error::Stopped(StopReason::ConnectionStateLost)));
    assert!(is_expected, "{context}: {result:?}");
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
    for (name, preparation) in [("shared", ""), ("private", MAKE_PRIVATE)] {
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
    for is_private in [false, true] {
        let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
        let mut db = host.open("room").await.unwrap();
        run_durably(&mut db, if is_private { "CREATE TEMP TABLE note (id)" } else { "" }).await;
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
        assert!((1..1000).contains(&miss_count.load(Relaxed)), "{is_private}: {miss_count:?}");
    }
}

/// Runs `sql` on a private connection of a cold room, and again after some of its pages were dropped.
/// Returns the largest numbers of pages that were fetched for a call, and while its last run lasted.
async fn count_private_fetches(sql: &str) -> (u64, u64) {
    let cluster = TestCluster::start().await;
    drop(create_database(&cluster.connect_host().await, "room", &build_seed_sql(3000)).await);
    let host = cluster.connect_host_with(|config| {
        (config.prefetch_mib_per_s, config.local_file_limit_mib) = (0, 0);
        (config.page_cache_mib, config.idle_timeout) = (4, Duration::from_secs(1));
    });
    let host = host.await;
    let mut db = host.open("room").await.unwrap();
    run_durably(&mut db, MAKE_PRIVATE).await;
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
async fn private_connection_fetches_only_the_pages_that_it_needs() {
    let (page_count, _) = count_private_fetches("SELECT payload FROM item WHERE id = 2000").await;
    assert!(page_count < 100, "{page_count} pages");
}

#[tokio::test(flavor = "multi_thread")]
async fn private_connection_never_blocks_a_repeatable_transaction() {
    let (_, page_count) = count_private_fetches("SELECT max(payload) FROM item").await;
    assert_eq!(page_count, 0, "the call blocked its caller's thread");
}

/// The function ignores its failed read, as some of SQLite's own code does. That has rolled the
/// transaction back, so the outer statement changes a cached page without a journal.
#[tokio::test(flavor = "multi_thread")]
async fn write_behind_an_ignored_miss_is_applied_once_on_a_private_connection() {
    let cluster = TestCluster::start().await;
    let schema =
        format!("{}; CREATE TABLE total AS SELECT 0 AS n, 0 AS bytes", build_seed_sql(3000));
    drop(create_database(&cluster.connect_host().await, "room", &schema).await);
    for (table, preparation) in [
        ("main.total", ""),
        ("temp.total", "CREATE TEMP TABLE total AS SELECT 0 AS n, 0 AS bytes"),
        (
            "other.total",
            "ATTACH '' AS other; CREATE TABLE other.total AS SELECT 0 AS n, 0 AS bytes",
        ),
    ] {
        let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
        let mut db = host.open("room").await.unwrap();
        let call = db.execute(|tx| {
            tx.create_scalar_function("scan_items", 0, FunctionFlags::SQLITE_UTF8, |context| {
                // SAFETY: the connection is used only on this thread, and during this call.
                let connection = unsafe { context.get_connection() }?;
                Ok(connection.query_row("SELECT max(payload) FROM item", [], |_| Ok(())).is_ok())
            })?;
            tx.execute_batch(preparation)
        });
        call.durable().await.unwrap();
        let query = format!("SELECT n FROM {table}");
        assert_eq!(query_value::<i64>(&mut db, &query).await, 0);
        // The blob makes SQLite spill pages to the file.
        let sql = format!(
            "UPDATE {table} SET n = n + 1, bytes = zeroblob(900000)
             FROM (SELECT scan_items() AS result LIMIT 9) WHERE result >= 0"
        );
        let gated = db.repeatable_transaction(|tx| tx.execute(&sql, [])).await.unwrap();
        assert_eq!(gated.durable().await.unwrap(), Ok(1));
        assert_eq!(query_value::<i64>(&mut db, &query).await, 1, "{table}");
    }
}

/// A known issue: SQLite could ignore a failed read there, and then change `temp` without a journal.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the call blocked its caller's thread")]
async fn miss_beside_a_temporary_write_never_blocks() {
    let cluster = TestCluster::start().await;
    drop(create_database(&cluster.connect_host().await, "room", &build_seed_sql(3000)).await);
    let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
    let mut db = host.open("room").await.unwrap();
    run_durably(&mut db, "CREATE TEMP TABLE staged (value)").await;
    let call = db.repeatable_transaction(|tx| {
        let initial_count = host.get_statistics().fetched_page_count;
        tx.execute("INSERT INTO staged VALUES (1)", [])?;
        let scan = || tx.query_row("SELECT max(payload) FROM item", [], |_| Ok(()));
        tx.query_row("SELECT value FROM staged", [], |_| scan())?;
        Ok::<_, rusqlite::Error>(host.get_statistics().fetched_page_count - initial_count)
    });
    let page_count = call.await.unwrap().durable().await.unwrap().unwrap();
    assert_eq!(page_count, 0, "the call blocked its caller's thread");
}

/// Each closure would see its own change in a second run.
#[tokio::test(flavor = "multi_thread")]
async fn rerun_on_a_private_connection_starts_with_the_settings_of_the_first_run() {
    type Change = fn(&Transaction<'_>) -> rusqlite::Result<()>;
    let changes: [Change; 4] = [
        |tx| tx.execute_batch("PRAGMA query_only = ON"),
        |tx| tx.execute_batch("PRAGMA case_sensitive_like = ON"),
        |tx| tx.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false).map(drop),
        |tx| tx.execute_batch("UPDATE staged SET value = value + 1"),
    ];
    let query = "SELECT format('%d %d %d %d', query_only, defer_foreign_keys, 'a' LIKE 'A', value)
        FROM pragma_query_only, pragma_defer_foreign_keys, staged";
    let cluster = TestCluster::start().await;
    drop(create_database(&cluster.connect_host().await, "room", &build_seed_sql(3000)).await);
    for (index, is_after_miss) in (0..changes.len()).flat_map(|it| [(it, false), (it, true)]) {
        let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
        let mut db = host.open("room").await.unwrap();
        let sql = "CREATE TEMP TABLE staged AS SELECT 5 AS value; PRAGMA defer_foreign_keys = ON";
        run_durably(&mut db, sql).await;
        let call = db.repeatable_transaction(|tx| {
            let settings: String = tx.query_row(query, [], |row| row.get(0))?;
            let has_triggers = tx.db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER)?;
            let scan = || tx.query_row("SELECT max(payload) FROM item", [], |_| Ok(()));
            match is_after_miss {
                true => scan().and(changes[index](tx))?,
                false => changes[index](tx).and(scan())?,
            }
            Ok::<_, rusqlite::Error>((settings, has_triggers))
        });
        let result = call.await.unwrap().durable().await.unwrap();
        assert_eq!(result, Ok(("0 1 1 5".into(), true)), "change {index}, {is_after_miss}");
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
        // SAFETY: the connection is open, and the handle is closed once.
        |tx| unsafe {
            let [schema, table, column] = [c"main", c"player", c"image"].map(|it| it.as_ptr());
            let mut blob = null_mut();
            ffi::sqlite3_blob_open(tx.handle(), schema, table, column, 1, 1, &raw mut blob);
            let result = tx.execute(INSERT_ORPHAN, []);
            ffi::sqlite3_blob_close(blob);
            result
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
async fn failed_script_leaves_nothing_in_a_connection_without_earlier_state() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let setup = ConnectionSetup::new(|connection| {
        connection.pragma_update(None, "secure_delete", true)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_TRUSTED_SCHEMA, false).map(drop)
    });
    let schema = "CREATE TABLE item (name); CREATE INDEX bot ON item (name) WHERE name LIKE 'bot%'";
    let cases = [
        ("PRAGMA secure_delete = OFF", "PRAGMA secure_delete"),
        ("PRAGMA automatic_index = OFF", "PRAGMA automatic_index"),
        ("PRAGMA defer_foreign_keys = ON", "PRAGMA defer_foreign_keys"),
        ("PRAGMA trusted_schema = OFF", "PRAGMA trusted_schema"),
        ("PRAGMA case_sensitive_like = ON; CREATE TABLE guild (id)", "SELECT count(*) FROM item"),
        ("CREATE TEMP TABLE staged (value)", "SELECT count(*) FROM temp.sqlite_schema"),
        ("ATTACH '' AS other", "SELECT count(*) FROM pragma_database_list WHERE seq > 1"),
    ];
    for (script, query) in cases {
        let settings = OpenOptions::new().create().connection_setup(&setup);
        let mut db = host.open_with(script, settings).await.unwrap();
        run_durably(&mut db, schema).await;
        let expected = query_value::<i64>(&mut db, query).await;
        run_failing_script(&mut db, script).await;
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

    let mut db = create_database(&host, "private", MAKE_PRIVATE).await;
    run_failing_script(&mut db, "CREATE TABLE item (id)").await;
    assert_state_lost(&db, "the first commit").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_keeps_earlier_state_or_stops_the_generation() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let schema = format!(
        "{STAGING_SCHEMA}; ATTACH '' AS other; CREATE TABLE other.note (id);
         CREATE TEMP TRIGGER copy AFTER INSERT ON main.item BEGIN SELECT 1; END"
    );
    let mut db = create_database(&host, "restored", &schema).await;
    let query = "SELECT format('%d %d %d %d', automatic_index, trusted_schema,
            (SELECT count(*) FROM staged), (SELECT count(*) FROM pragma_database_list))
        FROM pragma_automatic_index, pragma_trusted_schema";
    let distrust =
        |tx: &Transaction<'_>| tx.set_db_config(DbConfig::SQLITE_DBCONFIG_TRUSTED_SCHEMA, false);
    db.execute(distrust).durable().await.unwrap();
    run_durably(&mut db, "DETACH other").await;
    for script in [
        "PRAGMA automatic_index = OFF; PRAGMA trusted_schema = ON",
        "INSERT INTO item SELECT value FROM staged; VACUUM",
        "BEGIN IMMEDIATE; INSERT INTO item VALUES (1); COMMIT",
        &format!("BEGIN; {MOVE_STAGED_ROWS}"),
        "DELETE FROM staged WHERE value = 0",
        "ATTACH '' AS first; ATTACH '' AS \"se'cond\"; ATTACH '' AS third; DETACH first",
        "ATTACH '/absent/archive.db' AS archive",
        "DETACH absent",
    ] {
        run_failing_script(&mut db, script).await;
        assert_eq!(query_value::<String>(&mut db, query).await, "1 0 1 2", "{script}");
    }
    for (index, script) in [
        MOVE_STAGED_ROWS,
        "UPDATE staged SET value = 6",
        "ALTER TABLE item RENAME TO renamed",
        "INSERT INTO note VALUES (1)",
        "DETACH other",
        "DETACH 'oth' || 'er'; ATTACH '' AS other",
        "PRAGMA secure_delete = ON",
        "PRAGMA case_sensitive_like = ON",
    ]
    .into_iter()
    .enumerate()
    {
        let mut db = create_database(&host, &index.to_string(), &schema).await;
        run_failing_script(&mut db, script).await;
        assert_state_lost(&db, script).await;
        let mut db = host.open(&index.to_string()).await.unwrap();
        assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM item").await, 0);
    }
}

/// `BEGIN IMMEDIATE` writes the first page of an empty `temp`.
#[tokio::test(flavor = "multi_thread")]
async fn failed_script_does_not_stop_for_a_temporary_table_that_was_rolled_back() {
    let cluster = TestCluster::start().await;
    let mut db =
        create_database(&cluster.connect_host().await, "room", "CREATE TABLE item (id)").await;
    submit_sql(&db, "CREATE TEMP TABLE staged (id); SELECT absent").durable().await.unwrap_err();
    run_failing_script(&mut db, "BEGIN IMMEDIATE; INSERT INTO item VALUES (1); COMMIT").await;
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM item").await, 0);
}

/// The journal of `temp` stays open after a transaction that has spilled it to a file.
#[tokio::test(flavor = "multi_thread")]
async fn failed_script_after_a_large_temporary_write_stops_only_for_its_own() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for name in ["temp", "other"] {
        let schema = format!(
            "ATTACH '' AS other; CREATE TABLE {name}.staged AS SELECT randomblob(900000) AS value;
             UPDATE staged SET value = randomblob(length(value))"
        );
        let mut db = create_database(&host, name, &schema).await;
        run_failing_script(&mut db, "DELETE FROM staged WHERE value = 0").await;
        assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM staged").await, 1);
        run_failing_script(&mut db, "INSERT INTO staged VALUES (1)").await;
        assert_state_lost(&db, name).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_that_commits_after_a_large_temporary_write_is_undone() {
    let cluster = TestCluster::start().await;
    let schema = format!(
        "{STAGING_SCHEMA}; INSERT INTO staged VALUES (randomblob(900000));
         UPDATE staged SET value = randomblob(length(value))"
    );
    let mut db = create_database(&cluster.connect_host().await, "room", &schema).await;
    run_failing_script(&mut db, "BEGIN IMMEDIATE; INSERT INTO item VALUES (1); COMMIT").await;
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM item").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_that_set_a_header_field_of_temp_stops_the_generation() {
    let cluster = TestCluster::start().await;
    let mut db = create_database(&cluster.connect_host().await, "room", MAKE_PRIVATE).await;
    run_failing_script(&mut db, "PRAGMA temp.user_version = 4").await;
    assert_state_lost(&db, "user_version").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_stops_only_if_it_has_changed_a_wal_file() {
    check_scripts_beside_wal_file(&[
        ("INSERT INTO item VALUES (zeroblob(3000000))", false),
        ("INSERT INTO staged VALUES (1); INSERT INTO item VALUES (zeroblob(3000000))", true),
        ("", false),
        ("INSERT INTO item VALUES (1)", false),
        ("BEGIN IMMEDIATE; COMMIT", false),
        ("BEGIN; INSERT INTO staged VALUES (1)", false),
        ("INSERT INTO staged VALUES (1)", true),
        ("INSERT INTO staged VALUES (1); DELETE FROM staged WHERE value = 0", true),
        ("INSERT INTO staged VALUES (1); DETACH local; ATTACH '' AS local", true),
        ("CREATE TABLE local.other (value)", true),
        ("PRAGMA local.user_version = 1", true),
    ])
    .await;
}

/// A known issue: SQLite counts the pages that it spills together with those that it commits.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the report of a commit to the file is wrong")]
async fn failed_script_does_not_stop_for_an_uncommitted_spill_to_a_wal_file() {
    let sql = "BEGIN; INSERT INTO staged VALUES (zeroblob(8000000))";
    check_scripts_beside_wal_file(&[(sql, false)]).await;
}

/// A known issue: that count covers only the current schemas.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the report of a commit to the file is wrong")]
async fn failed_script_does_not_stop_for_an_unchanged_wal_file_after_attach() {
    let sql = format!("ATTACH '' AS other; {NO_CHANGE}");
    check_scripts_beside_wal_file(&[(&sql, false)]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the report of a commit to the file is wrong")]
async fn failed_script_does_not_stop_for_an_unchanged_wal_file_after_vacuum() {
    let sql = format!("VACUUM INTO ':memory:'; {NO_CHANGE}");
    check_scripts_beside_wal_file(&[(&sql, false)]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the report of a commit to the file is wrong")]
async fn failed_script_does_not_stop_for_an_unchanged_wal_file_after_a_rolled_back_spill() {
    let sql = format!("BEGIN; INSERT INTO item VALUES (zeroblob(3000000)); ROLLBACK; {NO_CHANGE}");
    check_scripts_beside_wal_file(&[(&sql, false)]).await;
}

const NO_CHANGE: &str = "DELETE FROM staged WHERE value = 0";

/// Each case is a part of a script that fails, and whether it changes the attached file.
async fn check_scripts_beside_wal_file(cases: &[(&str, bool)]) {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for (index, &(sql, changes_file)) in cases.iter().enumerate() {
        let schema = format!(
            "ATTACH '{}' AS local; PRAGMA local.journal_mode = WAL; CREATE TABLE local.staged (value)",
            cluster.get_scratch_path(format!("{index}.db")).display()
        );
        let mut db = host.open_or_create(&index.to_string()).await.unwrap();
        run_durably(&mut db, &schema).await;
        run_durably(&mut db, "CREATE TABLE item (value)").await;
        let result = try_sql(&mut db, &format!("{NO_CHANGE}; {sql}; SELECT absent")).await;
        let is_reported = matches!(result, Err(Error::FailedAfterFileCommit { .. }));
        assert_eq!(is_reported, changes_file, "the report of a commit to the file is wrong: {sql}");
        assert_eq!(db.get_stop_reason().is_some(), changes_file, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn script_cannot_commit_to_an_attached_file_unnoticed() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let attach = format!("ATTACH '{}' AS local", cluster.get_scratch_path("local.db").display());
    let schema = format!(
        "{attach}; CREATE TABLE local.staged (value); INSERT INTO staged VALUES (5);
         CREATE TABLE item (value)"
    );
    let mut db = create_database(&host, "room", &schema).await;
    let result = try_sql(&mut db, &format!("{MOVE_STAGED_ROWS}; SELECT absent")).await;
    assert!(matches!(result, Err(Error::Unsupported(_))), "{result:?}");
    run_failing_script(&mut db, "DELETE FROM staged WHERE value = 0").await;
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM staged").await, 1);

    let mut db = host.open("room").await.unwrap();
    let result = try_sql(&mut db, &format!("{attach}; DELETE FROM staged; SELECT absent")).await;
    let error = result.unwrap_err();
    let has_cause = error.to_string().contains("absent");
    assert!(has_cause && matches!(error, Error::FailedAfterFileCommit { .. }), "{error}");
    assert_state_lost(&db, "a commit to a file").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_commit_of_a_temporary_table_stops_the_generation() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|config| config.database_backlog_mib = 1).await;
    let mut db = create_database(&host, "room", STAGING_SCHEMA).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let large = submit_sql(&db, "INSERT INTO item VALUES (randomblob(2000000))").await.unwrap();
    for (sql, stops) in [("INSERT INTO item VALUES (1)", false), (MOVE_STAGED_ROWS, true)] {
        assert!(db.repeatable_transaction(|tx| tx.execute_batch(sql)).now_or_never().is_none());
        assert_eq!(db.get_stop_reason(), stops.then_some(StopReason::ConnectionStateLost));
    }
    cluster.inject_fault(None, Fault::Clear).await;
    large.durable().await.unwrap().unwrap();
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

/// SQLite cannot undo a commit to a file, so a program must not be told to repeat the call.
#[tokio::test(flavor = "multi_thread")]
async fn failed_script_changes_no_attached_file_or_reports_it() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let endings = [
        ("COMMIT; SELECT absent", true),
        ("COMMIT; DETACH local; SELECT absent", true),
        ("COMMIT; BEGIN; CREATE TABLE item (id)", true),
        ("COMMIT; CREATE TABLE item (id); INSERT INTO local.note VALUES (1)", true),
        ("SELECT absent", false),
        ("CREATE TABLE item (id); COMMIT", false),
    ];
    for (index, (ending, keeps_change)) in endings.into_iter().enumerate() {
        let (name, path) = (index.to_string(), cluster.get_scratch_path(format!("{index}.db")));
        let db = host.open_or_create(&name).await.unwrap();
        let script = format!(
            "ATTACH '{}' AS local; BEGIN; CREATE TABLE local.note (id); {ending}",
            path.display()
        );
        let result = db.execute(move |tx| tx.execute_batch(&script)).durable().await;
        let file = rusqlite::Connection::open(path).unwrap();
        assert_eq!(file.prepare("SELECT id FROM note").is_ok(), keeps_change, "{ending}");
        let barrier = db.ticket();
        let mut next = host.open(&name).await.unwrap();
        assert_eq!(query_value::<i64>(&mut next, "SELECT count(*) FROM sqlite_schema").await, 0);
        match result.unwrap_err() {
            CallError::Unknown { ticket, .. } if keeps_change => {
                for id in [ticket, barrier.id()] {
                    let outcome = next.get_outcome(id);
                    assert!(!matches!(outcome, Ok(Outcome::Lost)), "{ending}: {id}");
                }
                assert!(matches!(next.get_outcome(ticket), Err(Error::PartlyApplied(_))));
            }
            CallError::RolledBack(_) | CallError::NotApplied(_) if !keeps_change => {}
            error => panic!("{ending}: {error:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn call_that_has_committed_to_an_attached_file_is_never_lost() {
    let mut cluster = TestCluster::start().await;
    let timeout = Duration::from_secs(5);
    let host = cluster.connect_host_with(|config| config.durability_timeout = timeout).await;
    let schema = format!(
        "ATTACH '{}' AS local; CREATE TABLE local.note (id); CREATE TABLE item (id)",
        cluster.get_scratch_path("local.db").display()
    );
    let db = create_database(&host, "room", &schema).await;
    db.ticket().await.unwrap();
    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    let script = "INSERT INTO note VALUES (1); INSERT INTO item VALUES (1)";
    let calls =
        [db.execute(|tx| tx.execute_batch(script)), submit_sql(&db, "INSERT INTO note VALUES (2)")];
    let barrier = db.ticket();
    let mut ids = Vec::new();
    for call in calls {
        let result = call.durable().await;
        let Err(CallError::Unknown { ticket, .. }) = result else { panic!("{result:?}") };
        ids.push(ticket);
    }
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    let next = cluster.connect_host().await.open("room").await.unwrap();
    for id in ids.into_iter().chain([barrier.id()]) {
        assert!(matches!(next.get_outcome(id), Err(Error::PartlyApplied(_))), "{id}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_transaction_keeps_no_attachment() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|config| {
        (config.database_backlog_mib, config.backlog_policy) = (1, BacklogPolicy::Refuse);
    });
    let host = host.await;
    let sql = "ATTACH '' AS other; INSERT INTO item SELECT count(*) FROM other.sqlite_schema";
    for (name, preparation) in [("shared", ""), ("private", "ATTACH '' AS earlier")] {
        let schema = format!("CREATE TABLE item (value); {preparation}");
        let mut db = create_database(&host, name, &schema).await;
        let result = submit_sql(&db, &format!("{sql}; SELECT absent")).durable().await;
        assert!(matches!(result, Err(CallError::RolledBack(_))), "{result:?}");
        cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
        let large = submit_sql(&db, "INSERT INTO item VALUES (randomblob(2000000))").await.unwrap();
        let result = submit_sql(&db, sql).await;
        assert!(matches!(result, Err(Error::Refused)), "{result:?}");
        cluster.inject_fault(None, Fault::Clear).await;
        large.durable().await.unwrap().unwrap();
        submit_sql(&db, sql).durable().await.unwrap();
        let query = "SELECT count(*) FROM pragma_database_list WHERE seq > 1";
        assert_eq!(query_value::<i64>(&mut db, query).await, 1 + i64::from(name == "private"));

        let sql = "DETACH other; ATTACH '' AS replacement; ATTACH '' AS other; SELECT absent";
        submit_sql(&db, sql).durable().await.unwrap_err();
        let query = "SELECT count(*) FROM pragma_database_list WHERE seq > 1 AND name != 'earlier'";
        assert_eq!(query_value::<i64>(&mut db, query).await, 0);
    }
}
