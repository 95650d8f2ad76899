//! Databases with one schema share connections, and nothing passes between them. These tests use
//! `repeatable_transaction`, so that consecutive calls run on one thread and get one connection.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::FutureExt;
use pagegate::rusqlite::types::FromSql;
use pagegate::rusqlite::{self, StatementStatus};
use pagegate::{BacklogPolicy, Database, Error, Host, StopReason, Transaction};
use pagegate_protocol::admin::Fault;
use tokio::sync::oneshot;

use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};
use crate::{assert_store_matches, build_seed_sql, query_value, run_durably};

const COUNT_ROWS: &str = "SELECT count(*) FROM item";
const INSERT_ROW: &str = "INSERT INTO item (payload) VALUES (x'00')";
const REWRITE_ALL: &str = "UPDATE item SET payload = randomblob(1000)";

async fn create_database(host: &Host, name: &str, sql: &str) -> Database {
    let mut db = host.open_or_create(name).await.unwrap();
    run_durably(&mut db, sql).await;
    db
}

/// Returns two databases of one pool, with `row_count` rows and with 3.
async fn create_pair(host: &Host, row_count: usize) -> (Database, Database) {
    let mut first = create_database(host, "first", &build_seed_sql(row_count)).await;
    let mut second = create_database(host, "second", &build_seed_sql(3)).await;
    for _ in 0..2 {
        count_connection_uses(&mut first).await;
        count_connection_uses(&mut second).await;
    }
    (first, second)
}

async fn run_pooled<T>(
    db: &mut Database,
    closure: impl Fn(&Transaction<'_>) -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    db.repeatable_transaction(closure).await.unwrap().into_value_without_durability()
}

async fn query_pooled<T: FromSql>(db: &mut Database, sql: &str) -> T {
    run_pooled(db, |tx| tx.query_row(sql, [], |row| row.get(0))).await.unwrap()
}

/// Returns how often this function has run on the connection that `db` borrows.
async fn count_connection_uses(db: &mut Database) -> i32 {
    let count_runs = |tx: &Transaction<'_>| {
        let mut statement = tx.prepare_cached("SELECT 'use count'")?;
        statement.exists([])?;
        Ok(statement.get_status(StatementStatus::Run))
    };
    run_pooled(db, count_runs).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn databases_share_a_connection_only_if_it_keeps_nothing_that_differs() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let table = "CREATE TABLE item (id UNIQUE)";
    let full_text_table = "CREATE VIRTUAL TABLE item USING fts5";
    let insert_ids = "INSERT INTO item VALUES (1), (2)";
    let insert_random_id = "INSERT INTO item VALUES (random())";
    let insert_random_statistics = "INSERT INTO sqlite_stat1 VALUES ('item', NULL, random())";
    let set_random_option =
        "INSERT INTO item (item, rank) VALUES ('rank', 'bm25(' || random() || ')')";
    // SAFETY: the argument is a C string.
    let has_samples =
        unsafe { rusqlite::ffi::sqlite3_compileoption_used(c"ENABLE_STAT4".as_ptr()) != 0 };
    let cases = [
        (String::new(), false),
        (table.to_owned(), true),
        (table.replace("id", "key"), true),
        (format!("PRAGMA page_size = 512; {table}"), true),
        (format!("PRAGMA page_size = 65536; {table}"), true),
        (format!("PRAGMA auto_vacuum = FULL; {table}"), true),
        (format!("PRAGMA auto_vacuum = INCREMENTAL; {table}"), true),
        (format!("PRAGMA encoding = 'UTF-16be'; {table}"), true),
        (format!("{table}; VACUUM"), true),
        (format!("{table}; ANALYZE"), true),
        (format!("{table}; {insert_ids}; ANALYZE"), true),
        (format!("{table}; {insert_random_id}; ANALYZE; DROP TABLE sqlite_stat1"), !has_samples),
        (format!("{table}; ANALYZE; {insert_random_statistics}"), false),
        (format!("{full_text_table} (body)"), true),
        (format!("{full_text_table} (body); {set_random_option}"), false),
        ("CREATE VIRTUAL TABLE \"an item\"USING RTREE (id, low, high)".to_owned(), true),
        ("CREATE VIRTUAL TABLE item USING fts4(body)".to_owned(), false),
    ];
    let mut databases = Vec::new();
    for (sql, is_shared) in cases {
        for _ in 0..2 {
            let name = databases.len().to_string();
            drop(create_database(&host, &name, &sql).await);
            databases.push(host.open(&name).await.unwrap());
        }
        let [.., first, second] = databases.as_mut_slice() else { unreachable!() };
        // Each database first gives up the connection with which it was opened.
        for _ in 0..2 {
            count_connection_uses(first).await;
            count_connection_uses(second).await;
        }
        let before = count_connection_uses(first).await;
        count_connection_uses(second).await;
        let needs_newer_sqlite = sql.ends_with("ANALYZE") && rusqlite::version_number() < 3_046_000;
        let expected = before + 1 + i32::from(is_shared && !needs_newer_sqlite);
        assert_eq!(count_connection_uses(first).await, expected, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn setup_that_lists_the_pragmas_lets_its_databases_share() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    drop(create_pair(&host, 3).await);
    let setup =
        pagegate::ConnectionSetup::new(|it| it.pragma_query(None, "pragma_list", |_| Ok(())));
    let settings = pagegate::OpenOptions::new().connection_setup(&setup);
    let mut first = host.open_with("first", settings.clone()).await.unwrap();
    let mut second = host.open_with("second", settings).await.unwrap();
    for _ in 0..2 {
        count_connection_uses(&mut first).await;
        count_connection_uses(&mut second).await;
    }
    let before = count_connection_uses(&mut first).await;
    count_connection_uses(&mut second).await;
    assert_eq!(count_connection_uses(&mut first).await, before + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_transaction_leaves_nothing_for_the_next_database() {
    let cluster = TestCluster::start().await;
    let (mut first, mut second) = create_pair(&cluster.connect_host().await, 2000).await;
    let committed = first.committed();
    let endings: [fn(&Transaction<'_>) -> rusqlite::Result<()>; 4] = [
        |_| Err(rusqlite::Error::InvalidQuery),
        |_| panic!("a panic in the closure"),
        |tx| {
            tx.execute("INSERT OR ROLLBACK INTO item VALUES (1, NULL)", []).unwrap_err();
            tx.execute(INSERT_ROW, []).unwrap_err();
            tx.execute("SAVEPOINT inner", [])?;
            tx.execute(INSERT_ROW, []).map(drop)
        },
        |tx| {
            let mut statement = tx.prepare_cached("DELETE FROM item RETURNING id")?;
            let mut rows = statement.raw_query();
            rows.next()?;
            std::mem::forget(rows);
            std::mem::forget(statement);
            Err(rusqlite::Error::InvalidQuery)
        },
    ];
    for (index, end) in (0..).zip(endings) {
        let call = run_pooled(&mut first, |tx| {
            tx.execute("SAVEPOINT outer_most", [])?;
            tx.execute(INSERT_ROW, [])?;
            tx.execute(REWRITE_ALL, [])?;
            end(tx)
        });
        assert!(!matches!(AssertUnwindSafe(call).catch_unwind().await, Ok(Ok(()))), "{index}");
        let observed = run_pooled(&mut second, |tx| {
            tx.execute("RELEASE outer_most", []).unwrap_err();
            let before = (tx.last_insert_rowid(), tx.execute("SAVEPOINT a", [])?);
            Ok((before, tx.execute(INSERT_ROW, [])?, tx.last_insert_rowid()))
        });
        assert_eq!(observed.await, Ok(((3 + index, 0), 1, 4 + index)));
        assert_eq!(query_pooled::<i64>(&mut first, COUNT_ROWS).await, 2000);
    }
    assert_eq!(first.committed(), committed);
    assert_store_matches(&cluster, first).await;
    assert_store_matches(&cluster, second).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn leaked_rows_do_not_reach_the_next_database() {
    let cluster = TestCluster::start().await;
    let (mut first, mut second) = create_pair(&cluster.connect_host().await, 50).await;
    // The second statement reads no table, so SQLite has no transaction for it.
    for sql in ["SELECT id FROM item", "VALUES (1), (2), (3)"] {
        for leaks_statement in [false, true] {
            let leak = |tx: &Transaction<'_>| {
                let mut statement = tx.prepare_cached(sql)?;
                let mut rows = statement.raw_query();
                rows.next()?;
                std::mem::forget(rows);
                std::mem::forget(leaks_statement.then_some(statement));
                tx.execute(INSERT_ROW, [])
            };
            assert_eq!(run_pooled(&mut first, leak).await, Ok(1));
            let ids = run_pooled(&mut second, |tx| {
                tx.prepare_cached(sql)?.query_map([], |row| row.get(0))?.collect()
            });
            assert_eq!(ids.await, Ok(vec![1, 2, 3]), "{sql}");
        }
    }
    assert_eq!(query_value::<i64>(&mut first, COUNT_ROWS).await, 54);
    assert_store_matches(&cluster, first).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn own_connection_sees_pooled_commits_in_every_journal_and_locking_mode() {
    let cluster = TestCluster::start().await;
    let mut db = create_database(&cluster.connect_host().await, "room", &build_seed_sql(3)).await;
    let mut value = 0;
    for locking_mode in ["exclusive", "normal"] {
        for journal_mode in ["MEMORY", "DELETE", "TRUNCATE", "PERSIST"] {
            let pragmas = format!(
                "PRAGMA locking_mode = {locking_mode}; PRAGMA journal_mode = {journal_mode}"
            );
            run_durably(&mut db, &format!("{pragmas}; {INSERT_ROW}")).await;
            // The first commit leaves the header unchanged, and the second grows the file.
            for length in [1, 50_000] {
                value += 1;
                let sql = "UPDATE item SET payload = ?1 WHERE id = 1";
                run_pooled(&mut db, |tx| tx.execute(sql, [vec![value; length]])).await.unwrap();
                let sql = "SELECT payload FROM item WHERE id = 1";
                assert_eq!(query_value::<Vec<u8>>(&mut db, sql).await, vec![value; length]);
                run_durably(&mut db, "UPDATE item SET payload = x'' WHERE id = 1").await;
            }
            let sql = "PRAGMA main.locking_mode";
            assert_eq!(query_value::<String>(&mut db, sql).await, "normal");
        }
    }

    assert_store_matches(&cluster, db).await;
}

/// Returns two databases that `sql` has created, and that share a connection.
async fn create_sharing_pair(host: &Host, sql: &str) -> [Database; 2] {
    let mut pair = [create_database(host, "a", sql).await, create_database(host, "b", sql).await];
    let mut use_counts = Vec::new();
    for index in [0, 1, 0, 1, 0, 1] {
        use_counts.push(count_connection_uses(&mut pair[index]).await);
    }
    assert!(use_counts.ends_with(&[1, 2].map(|step| use_counts[3] + step)), "{use_counts:?}");
    pair
}

#[tokio::test(flavor = "multi_thread")]
async fn full_text_index_and_options_stay_with_their_database() {
    let cluster = TestCluster::start().await;
    let insert = "INSERT INTO search VALUES ('word')";
    let sql = format!("CREATE VIRTUAL TABLE search USING fts5(body); {insert}");
    let mut pair = create_sharing_pair(&cluster.connect_host().await, &sql).await;
    for row_count in 2..5 {
        run_pooled(&mut pair[0], |tx| tx.execute(insert, [])).await.unwrap();
        for (index, expected) in [(1, 1), (0, row_count)] {
            assert_eq!(
                query_pooled::<String>(&mut pair[index], "PRAGMA integrity_check").await,
                "ok"
            );
            let sql = "SELECT count(*) FROM search('word')";
            assert_eq!(query_pooled::<i64>(&mut pair[index], sql).await, expected);
        }
    }
    // Both tables then have one configuration cookie, and different options.
    let query = "SELECT rank = 0 FROM search('word')";
    for (db, weight) in pair.iter_mut().zip(0..) {
        let sql = "INSERT INTO search (search, rank) VALUES ('rank', ?1)";
        run_pooled(db, |tx| tx.execute(sql, [format!("bm25({weight})")])).await.unwrap();
    }
    for index in [0, 1, 0, 1] {
        assert_eq!(query_pooled::<bool>(&mut pair[index], query).await, index == 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn changed_statistics_stay_with_their_database() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let schema = "CREATE TABLE item (a, b); CREATE INDEX by_a ON item (a); CREATE INDEX by_b ON item (b);
                  ANALYZE; INSERT INTO sqlite_stat1 VALUES ('item', 'by_a', '900 2'), ('item', 'by_b', '900 90')";
    for name in ["a", "b"] {
        drop(create_database(&host, name, schema).await);
    }
    let [mut first, mut second] = create_sharing_pair(&host, "").await;
    let sql = "UPDATE sqlite_stat1 SET stat = '900 900' WHERE idx = 'by_a'";
    run_pooled(&mut first, |tx| tx.execute(sql, [])).await.unwrap();
    // The connection reads the statistics again after a schema change that is undone.
    let query = "EXPLAIN QUERY PLAN SELECT * FROM item WHERE a = 1 AND b = 1";
    for (db, expected) in [(&mut first, "by_b"), (&mut second, "by_a")] {
        let read_plan = |tx: &Transaction<'_>| {
            tx.execute_batch(
                "SAVEPOINT s; CREATE TABLE undone (id); ROLLBACK TO s; SELECT * FROM item",
            )?;
            tx.prepare(query)?.query_one([], |row| row.get::<_, String>("detail"))
        };
        let plan = run_pooled(db, read_plan).await.unwrap();
        assert!(plan.contains(expected), "{plan}");
    }
    let before = count_connection_uses(&mut first).await;
    count_connection_uses(&mut second).await;
    assert_eq!(count_connection_uses(&mut first).await, before + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn open_takes_a_pooled_connection_and_checks_its_schema() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let connection_count = Arc::new(AtomicUsize::new(0));
    let counter = connection_count.clone();
    let setup = pagegate::ConnectionSetup::new(move |_| {
        counter.fetch_add(1, Relaxed);
        Ok(())
    });
    // All schemas have one cookie. The fourth differs in a column, and the fifth in its statistics.
    let cases = [("a", 2), ("a", 2), ("a", 2), ("b", 2), ("a", 900), ("a", 2), ("a", 2)];
    for (index, (column, row_count)) in cases.into_iter().enumerate() {
        let sql = format!(
            "CREATE TABLE item ({column}, c); CREATE INDEX first ON item ({column});
             CREATE INDEX second ON item (c); ANALYZE; INSERT INTO sqlite_stat1
             VALUES ('item', 'first', '900 {row_count}'), ('item', 'second', '900 90')"
        );
        create_database(&host, &index.to_string(), &sql).await.close().await.unwrap();
    }
    let mut databases = Vec::new();
    for (index, (column, row_count)) in cases.into_iter().enumerate() {
        let initial_count = connection_count.load(Relaxed);
        let options = pagegate::OpenOptions::new().connection_setup(&setup);
        let mut db = host.open_with(&index.to_string(), options).await.unwrap();
        let is_shared = rusqlite::version_number() >= 3_046_000;
        if is_shared && [2, 3, 6].contains(&index) {
            assert_eq!(connection_count.load(Relaxed), initial_count, "database {index}");
        }
        let query = format!("EXPLAIN QUERY PLAN SELECT * FROM item WHERE {column} = 1 AND c = 1");
        let plan =
            run_pooled(&mut db, |tx| tx.query_one(&query, [], |row| row.get::<_, String>(3)));
        let plan = plan.await.unwrap();
        assert!(plan.contains(if row_count == 2 { "first" } else { "second" }), "{index}: {plan}");
        databases.push(db);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn change_counter_is_not_part_of_a_commit() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for page_size in [512, 4096] {
        let sql = format!("PRAGMA page_size = {page_size}; {}", build_seed_sql(50));
        let mut db = create_database(&host, &page_size.to_string(), &sql).await;
        run_durably(&mut db, "UPDATE item SET payload = zeroblob(1000) WHERE id = 30").await;
        let committed = db.committed();
        // SQLite increments the change counter, and the two updates cancel out.
        let sql = "UPDATE item SET payload = randomblob(1000) WHERE id = 30;
                   UPDATE item SET payload = zeroblob(1000) WHERE id = 30";
        run_pooled(&mut db, |tx| tx.execute_batch(sql)).await.unwrap();
        assert_eq!(db.committed(), committed);
        assert_store_matches(&cluster, db).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn full_backlog_of_one_database_does_not_affect_the_next() {
    let cluster = TestCluster::start().await;
    for policy in [BacklogPolicy::Refuse, BacklogPolicy::Wait] {
        let host = cluster.connect_host_with(|config| {
            (config.database_backlog_mib, config.backlog_policy) = (1, policy);
        });
        let host = host.await;
        let (mut first, mut second) = create_pair(&host, 2000).await;
        cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
        run_pooled(&mut first, |tx| tx.execute(REWRITE_ALL, [])).await.unwrap();
        let committed = first.committed();
        let grow = "INSERT INTO item (payload) VALUES (zeroblob(900000))";
        let shorten = "UPDATE item SET payload = x'' WHERE id = 2";
        for sql in [shorten, REWRITE_ALL, grow, "DELETE FROM item"] {
            let call = first.repeatable_transaction(|tx| tx.execute(sql, []));
            match (policy, tokio::time::timeout(Duration::from_millis(50), call).await) {
                (BacklogPolicy::Refuse, Ok(Err(Error::Refused)))
                | (BacklogPolicy::Wait, Err(_)) => {}
                result => panic!("{sql}: {result:?}"),
            }
            run_pooled(&mut second, |tx| tx.execute(INSERT_ROW, [])).await.unwrap();
            let sum = query_pooled::<i64>(&mut first, "SELECT sum(length(payload)) FROM item");
            assert_eq!((sum.await, first.committed()), (2_000_000, committed));
        }
        cluster.inject_fault(None, Fault::Clear).await;
        wait_until("the backlog is free", async || host.get_statistics().backlog_bytes == 0).await;
        assert_eq!(query_pooled::<i64>(&mut second, COUNT_ROWS).await, 7);
        for db in [first, second] {
            let name = db.name().clone();
            assert_store_matches(&cluster, db).await;
            host.delete(name.as_str()).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn schema_change_reaches_no_other_database() {
    let cluster = TestCluster::start().await;
    let (mut first, mut second) = create_pair(&cluster.connect_host().await, 50).await;
    let select_all = |tx: &Transaction<'_>| {
        tx.query_row("SELECT * FROM item", [], |row| Ok(row.as_ref().column_count()))
    };
    let add_column = |tx: &Transaction<'_>| tx.execute("ALTER TABLE item ADD COLUMN added", []);
    let roll_back = |tx: &Transaction<'_>| add_column(tx).and(tx.execute("SELECT missing", []));
    run_pooled(&mut first, roll_back).await.unwrap_err();
    assert_eq!(run_pooled(&mut second, select_all).await, Ok(2));
    run_pooled(&mut first, add_column).await.unwrap();
    // Both schemas now have the same cookie.
    run_pooled(&mut second, |tx| tx.execute("CREATE TABLE other (id)", [])).await.unwrap();
    for _ in 0..3 {
        assert_eq!(run_pooled(&mut first, select_all).await, Ok(3));
        assert_eq!(run_pooled(&mut second, select_all).await, Ok(2));
    }
    assert_store_matches(&cluster, first).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fenced_generation_does_not_affect_the_others_of_its_pool() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let (old, mut second) = create_pair(&host, 50).await;
    let ((written, has_written), (resume, resumed)) =
        (oneshot::channel(), oneshot::channel::<()>());
    let call = old.transaction(|tx| {
        let _ = written.send(tx.execute(REWRITE_ALL, [])?);
        let _ = resumed.blocking_recv();
        tx.execute(INSERT_ROW, [])
    });
    assert_eq!(has_written.await, Ok(50));
    let mut new = host.open("first").await.unwrap();
    old.stopped().await;
    drop(resume);
    assert!(matches!(call.await, Err(Error::Stopped(StopReason::Fenced(_)))));
    run_pooled(&mut second, |tx| tx.execute(INSERT_ROW, [])).await.unwrap();
    assert_eq!(query_pooled::<i64>(&mut new, COUNT_ROWS).await, 50);
    assert_store_matches(&cluster, new).await;
    assert_store_matches(&cluster, second).await;
    drop(old);
    wait_until("the host holds no pages and no backlog", async || {
        let statistics = host.get_statistics();
        (statistics.open_database_count, statistics.cached_bytes, statistics.backlog_bytes)
            == (0, 0, 0)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_describe_the_schema_of_their_own_database() {
    let cluster = TestCluster::start().await;
    let (mut first, mut second) = create_pair(&cluster.connect_host().await, 50).await;
    let select = "SELECT id FROM extra";
    let roll_back = run_pooled(&mut first, |tx| {
        tx.execute_batch("SAVEPOINT s; CREATE TABLE extra (id)")?;
        tx.prepare_cached(select)?;
        tx.execute_batch("ROLLBACK TO s")
    });
    roll_back.await.unwrap();
    run_pooled(&mut second, |tx| tx.prepare_cached(select).map(drop)).await.unwrap_err();
    let column_counts = run_pooled(&mut first, |tx| {
        let count_columns = || tx.prepare("SELECT * FROM item").map(|it| it.column_count());
        Ok((
            count_columns()?,
            tx.execute("ALTER TABLE item ADD COLUMN added", []).and_then(|_| count_columns())?,
        ))
    });
    assert_eq!(column_counts.await, Ok((2, 3)));
}

#[tokio::test(flavor = "multi_thread")]
async fn leaked_write_statement_commits_for_its_own_database_only() {
    let cluster = TestCluster::start().await;
    let (mut first, mut second) = create_pair(&cluster.connect_host().await, 50).await;
    let leak = |tx: &Transaction<'_>| {
        let mut statement = tx.prepare_cached("DELETE FROM item RETURNING id")?;
        let mut rows = statement.raw_query();
        rows.next()?;
        std::mem::forget(rows);
        std::mem::forget(statement);
        Ok(())
    };
    run_pooled(&mut first, leak).await.unwrap();
    assert_eq!(query_pooled::<i64>(&mut second, COUNT_ROWS).await, 3);
    assert_eq!(query_pooled::<i64>(&mut first, COUNT_ROWS).await, 0);
    assert_store_matches(&cluster, first).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repeatable_call_that_is_dropped_during_a_fetch_applies_nothing() {
    let cluster = TestCluster::start().await;
    drop(create_pair(&cluster.connect_host().await, 10_000).await);
    let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
    let (mut first, mut second) =
        (host.open("first").await.unwrap(), host.open("second").await.unwrap());
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let run = |tx: &Transaction<'_>| tx.execute(INSERT_ROW, []).and(tx.execute(REWRITE_ALL, []));
    assert_eq!(run_pooled(&mut first, run).now_or_never(), None);
    cluster.inject_fault(None, Fault::Clear).await;
    assert_eq!(query_pooled::<i64>(&mut second, COUNT_ROWS).await, 3);
    assert_eq!(query_pooled::<i64>(&mut first, COUNT_ROWS).await, 10_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_end_with_the_last_database_of_their_pool() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let marker = std::sync::Arc::new(());
    let weak_marker = std::sync::Arc::downgrade(&marker);
    // Each connection's collation holds the marker.
    let setup = pagegate::ConnectionSetup::new(move |connection| {
        let marker = weak_marker.upgrade();
        connection
            .create_collation("marked", move |left, right| (&marker, left).cmp(&(&marker, right)))
    });
    let settings = pagegate::OpenOptions::new().create().connection_setup(&setup);
    let first = host.open_with("first", settings.clone()).await.unwrap();
    let second = host.open_with("second", settings).await.unwrap();
    assert!(std::sync::Arc::strong_count(&marker) > 1);
    drop((first, second));
    wait_until("the connections are closed", async || std::sync::Arc::strong_count(&marker) == 1)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_of_either_form_keep_the_parsed_schema_and_its_statements() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let use_tables = |tx: &Transaction<'_>| {
        tx.execute_batch("CREATE TABLE IF NOT EXISTS item (id); INSERT INTO search VALUES ('a')")?;
        let mut statement = tx.prepare_cached("SELECT 1 FROM search, json_each('[1]')")?;
        statement.exists([])?;
        Ok::<_, rusqlite::Error>(statement.get_status(StatementStatus::Run))
    };
    // The first has a schema key, and the second has none.
    for module in ["fts5", "fts4"] {
        let sql =
            format!("CREATE TABLE item (id); CREATE VIRTUAL TABLE search USING {module}(body)");
        let db = create_database(&host, module, &sql).await;
        let mut run_counts = Vec::new();
        for _ in 0..3 {
            run_counts.push(db.transaction(use_tables).durable().await.unwrap());
            run_counts.push(db.execute(use_tables).durable().await.unwrap());
        }
        assert!(
            run_counts[2..].windows(2).all(|it| it[1] == it[0] + 1),
            "{module}: {run_counts:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn secure_delete_upgrades_the_full_text_index_of_each_database() {
    const ENABLE: &str = "INSERT INTO search (search, rank) VALUES ('secure-delete', 1)";
    let cluster = TestCluster::start().await;
    let (host, mut databases) = (cluster.connect_host().await, Vec::new());
    for index in 0..6 {
        let name = format!("room/{index}");
        let mut db = host.open_or_create(&name).await.unwrap();
        // Each assignment increments the cookie with which FTS5 validates its cached options.
        let options = vec![ENABLE; 1 + index % 2].join(";");
        let sql = format!(
            "CREATE VIRTUAL TABLE search USING fts5(body); {options};
             INSERT INTO search VALUES ('hello')"
        );
        run_durably(&mut db, &sql).await;
        db.close().await.unwrap();
        databases.push(host.open(&name).await.unwrap());
    }
    for sql in ["INSERT INTO search VALUES ('world')", "DELETE FROM search WHERE rowid = 1"] {
        for db in &mut databases {
            let gated = db.repeatable_transaction(|tx| tx.execute(sql, [])).await.unwrap();
            gated.durable().await.unwrap().unwrap();
        }
    }
    for db in &mut databases {
        let sql = "SELECT v || integrity_check FROM search_config, pragma_integrity_check
                   WHERE k = 'version'";
        assert_eq!(query_value::<String>(db, sql).await, "5ok");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_in_an_empty_database_does_not_fix_the_layout_of_another() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let idle = host.open_or_create("idle").await.unwrap();
    let first = host.open_or_create("first").await.unwrap();
    let mut second = host.open_or_create("second").await.unwrap();
    for db in [&idle, &first, &second] {
        crate::submit_sql(db, "SELECT 1").durable().await.unwrap();
    }
    crate::submit_sql(&first, "CREATE TABLE t (a); SELECT absent").durable().await.unwrap_err();
    let sql = "PRAGMA page_size = 8192; PRAGMA encoding = 'UTF-16le'; PRAGMA auto_vacuum = 2;
               CREATE TABLE t (a)";
    run_durably(&mut second, sql).await;
    let sql = "SELECT page_size || encoding || auto_vacuum
               FROM pragma_page_size, pragma_encoding, pragma_auto_vacuum";
    assert_eq!(query_value::<String>(&mut second, sql).await, "8192UTF-16le2");
}
