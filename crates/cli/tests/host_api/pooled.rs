use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::FutureExt;
use pagegate::rusqlite::types::FromSql;
use pagegate::rusqlite::{self, StatementStatus};
use pagegate::{BacklogPolicy, Database, Error, Host, PooledTransaction, StopReason};
use pagegate_protocol::admin::Fault;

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
    let first = create_database(host, "first", &build_seed_sql(row_count)).await;
    (first, create_database(host, "second", &build_seed_sql(3)).await)
}

async fn run_pooled<T>(
    db: &mut Database,
    closure: impl Fn(PooledTransaction<'_>) -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    db.pooled_transaction(closure).await.unwrap().into_value_without_durability()
}

async fn query_pooled<T: FromSql>(db: &mut Database, sql: &str) -> T {
    run_pooled(db, |tx| tx.query_row(sql, [], |row| row.get(0))).await.unwrap()
}

/// Returns how often this function has run on the connection that `db` borrows.
async fn count_connection_uses(db: &mut Database) -> i32 {
    let count_runs = |tx: PooledTransaction<'_>| {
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
    let cases = [
        (String::new(), true),
        (table.to_owned(), true),
        (table.replace("id", "key"), true),
        (format!("PRAGMA page_size = 512; {table}"), true),
        (format!("PRAGMA page_size = 65536; {table}"), true),
        (format!("PRAGMA auto_vacuum = FULL; {table}"), true),
        (format!("PRAGMA auto_vacuum = INCREMENTAL; {table}"), true),
        (format!("PRAGMA encoding = 'UTF-16be'; {table}"), true),
        (format!("{table}; VACUUM"), true),
        (format!("{table}; ANALYZE"), false),
        (format!("{table}; ANALYZE; DROP TABLE sqlite_stat1"), false),
        ("CREATE VIRTUAL TABLE item USING fts5(body)".to_owned(), false),
        ("CREATE VIRTUAL TABLE item USING rtree(id, low, high)".to_owned(), false),
    ];
    let mut databases = Vec::new();
    for (sql, is_shared) in cases {
        for expected in [1, 1 + i32::from(is_shared)] {
            let mut db = create_database(&host, &databases.len().to_string(), &sql).await;
            assert_eq!(count_connection_uses(&mut db).await, expected, "{sql}");
            databases.push(db);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pool_is_freed_with_its_last_database() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let (mut first, mut second) = create_pair(&host, 50).await;
    assert_eq!(count_connection_uses(&mut second).await, 1);
    assert_eq!(count_connection_uses(&mut first).await, 2);
    run_pooled(&mut first, |tx| tx.execute(INSERT_ROW, [])).await.unwrap();
    first.close().await.unwrap();
    assert_eq!(host.get_statistics().open_database_count, 1);

    // The idle connection still refers to the closed generation.
    let mut first = host.open("first").await.unwrap();
    assert_eq!(count_connection_uses(&mut second).await, 3);
    assert_eq!(host.get_statistics().open_database_count, 2);
    second.close().await.unwrap();
    assert_eq!(count_connection_uses(&mut first).await, 1);
    assert_eq!(query_pooled::<i64>(&mut first, COUNT_ROWS).await, 51);
    run_durably(&mut first, "CREATE TABLE other (id)").await;
    assert_eq!(count_connection_uses(&mut first).await, 1);
    first.close().await.unwrap();
    assert_eq!(count_connection_uses(&mut host.open("second").await.unwrap()).await, 1);
    wait_until("the host holds no pages and no backlog", async || {
        let statistics = host.get_statistics();
        (statistics.open_database_count, statistics.cached_bytes, statistics.backlog_bytes)
            == (0, 0, 0)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_statements_apply_nothing_even_if_their_error_is_ignored() {
    let cluster = TestCluster::start().await;
    let schema = "CREATE INDEX by_payload ON item (payload);
        CREATE VIEW counter AS SELECT total_changes();
        CREATE TABLE with_default (id, count DEFAULT (total_changes()));
        CREATE TABLE with_check (id CHECK (id <> changes()));
        CREATE TRIGGER count AFTER DELETE ON item BEGIN SELECT changes(); END;";
    let sql = build_seed_sql(3) + schema;
    let mut db = create_database(&cluster.connect_host().await, "room", &sql).await;
    let committed = db.committed();
    let attach = format!("ATTACH {:?} AS other", cluster.get_scratch_path("attached.db"));
    for sql in [
        "CREATE TABLE other (id)",
        "CREATE TABLE other AS SELECT * FROM item",
        "CREATE TEMP TABLE other (id)",
        "CREATE TABLE temp.other (id)",
        "CREATE INDEX other ON item (id)",
        "CREATE TEMP VIEW other AS SELECT 1",
        "CREATE TEMP TRIGGER other AFTER INSERT ON item BEGIN SELECT 1; END",
        "CREATE VIRTUAL TABLE other USING fts5(body)",
        "ALTER TABLE item ADD COLUMN other",
        "ALTER TABLE item RENAME TO other",
        "ALTER TABLE item RENAME COLUMN payload TO other",
        "ALTER TABLE with_default DROP COLUMN id",
        "ALTER TABLE item ALTER COLUMN payload SET NOT NULL",
        "DROP TABLE item",
        "DROP INDEX by_payload",
        "DROP VIEW counter",
        "DROP TRIGGER count",
        "ANALYZE",
        "REINDEX",
        "PRAGMA foreign_keys = OFF",
        "PRAGMA page_size = 512",
        "PRAGMA user_version = 1",
        "EXPLAIN PRAGMA recursive_triggers = ON",
        "SELECT * FROM pragma_optimize",
        &attach,
        "DETACH other",
        "SELECT changes()",
        "SELECT TOTAL_CHANGES()",
        "SELECT fts3_tokenizer('simple')",
        "SELECT * FROM counter",
        "DELETE FROM item",
        "INSERT INTO with_default (id) VALUES (1)",
        "INSERT INTO with_check VALUES (-1)",
    ] {
        // The second run would find the statement in the cache.
        for _ in 0..2 {
            let result = db.pooled_transaction(|tx| {
                tx.execute(INSERT_ROW, [])?;
                let _ = tx.prepare_cached(sql).and_then(|mut statement| statement.exists([]));
                Ok::<_, rusqlite::Error>(())
            });
            let result = result.await;
            assert!(matches!(result, Err(Error::Unsupported(_))), "{sql}: {result:?}");
        }
    }
    let vacuum_into = format!("VACUUM INTO {:?}", cluster.get_scratch_path("copy.db"));
    for sql in ["VACUUM", &vacuum_into, "BEGIN", "COMMIT", "END", "ROLLBACK"] {
        let run = |tx: PooledTransaction<'_>| tx.execute(INSERT_ROW, []).and(tx.execute(sql, []));
        assert!(run_pooled(&mut db, run).await.is_err(), "{sql}");
    }
    assert_eq!((db.committed(), query_pooled::<i64>(&mut db, COUNT_ROWS).await), (committed, 3));
    assert_store_matches(&cluster, db).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_transaction_leaves_nothing_for_the_next_database() {
    let cluster = TestCluster::start().await;
    let (mut first, mut second) = create_pair(&cluster.connect_host().await, 2000).await;
    let committed = first.committed();
    let endings: [fn(PooledTransaction<'_>) -> rusqlite::Result<()>; 4] = [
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
            Ok(())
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
        assert_eq!(observed.await, Ok(((0, 0), 1, 4 + index)));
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
            let leak = |tx: PooledTransaction<'_>| {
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
            assert_eq!(query_value::<String>(&mut db, sql).await, locking_mode);
        }
    }

    let run = |db: &mut Database, sql: &str| {
        let gated = db.execute_blocking(|connection| connection.execute_batch(sql));
        gated.unwrap().into_value_without_durability().unwrap();
    };
    run(&mut db, "BEGIN; DELETE FROM item");
    let result = db.pooled_transaction(|tx| tx.execute(INSERT_ROW, [])).await;
    assert!(matches!(result, Err(Error::TransactionOpen)), "{result:?}");
    run(&mut db, "COMMIT; CREATE TEMP TABLE item (id); INSERT INTO item VALUES (1)");
    assert_eq!(query_pooled::<i64>(&mut db, COUNT_ROWS).await, 0);
    run(&mut db, "DROP TABLE temp.item");
    assert_store_matches(&cluster, db).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn integrity_check_sees_pooled_commits_to_a_full_text_table() {
    let cluster = TestCluster::start().await;
    let insert = "INSERT INTO search VALUES ('word')";
    let sql = format!("CREATE VIRTUAL TABLE search USING fts5(body); {insert}");
    let mut db = create_database(&cluster.connect_host().await, "room", &sql).await;
    for row_count in 2..5 {
        run_pooled(&mut db, |tx| tx.execute(insert, [])).await.unwrap();
        assert_eq!(query_value::<String>(&mut db, "PRAGMA integrity_check").await, "ok");
        let sql = "SELECT count(*) FROM search('word')";
        assert_eq!(query_value::<i64>(&mut db, sql).await, row_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_of_one_row_leaves_the_first_page_unchanged() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for page_size in [512, 4096] {
        let (name, path) = (page_size.to_string(), cluster.get_scratch_path("export.db"));
        let sql = format!("PRAGMA page_size = {page_size}; {}", build_seed_sql(50));
        let mut db = create_database(&host, &name, &sql).await;
        let export = async || {
            host.export(&name, &path).await.unwrap();
            std::fs::read(&path).unwrap()
        };
        let before = export().await;
        let sql = "UPDATE item SET payload = randomblob(1000) WHERE id = 30";
        let gated = db.pooled_transaction(|tx| tx.execute(sql, [])).await.unwrap();
        assert_eq!(gated.durable().await.unwrap(), Ok(1));
        let after = export().await;
        assert!(after[..page_size] == before[..page_size] && after != before);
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
            let call = first.pooled_transaction(|tx| tx.execute(sql, []));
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
async fn page_miss_can_be_cancelled_or_ignored_and_commits_at_most_once() {
    let cluster = TestCluster::start().await;
    drop(create_pair(&cluster.connect_host().await, 10_000).await);
    let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
    let (mut first, mut second) =
        (host.open("first").await.unwrap(), host.open("second").await.unwrap());
    assert_eq!(query_pooled::<i64>(&mut second, COUNT_ROWS).await, 3);
    run_pooled(&mut first, |tx| tx.execute(INSERT_ROW, [])).await.unwrap();
    let run_count = AtomicUsize::new(0);
    let run = |tx: PooledTransaction<'_>| {
        run_count.fetch_add(1, Relaxed);
        let _ = tx.execute(INSERT_ROW, []);
        let sum = tx.query_row("SELECT sum(length(payload) > 0) FROM item", [], |row| row.get(0));
        let _ = tx.execute(INSERT_ROW, []);
        Ok(sum.unwrap_or(-1))
    };
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    assert_eq!(run_pooled(&mut first, run).now_or_never(), None);
    assert_eq!(query_pooled::<i64>(&mut second, COUNT_ROWS).await, 3);
    cluster.inject_fault(None, Fault::Clear).await;
    assert_eq!(run_pooled(&mut first, run).await, Ok(10_002));
    assert!(run_count.load(Relaxed) > 2, "{run_count:?} runs");
    assert_eq!(query_value::<i64>(&mut first, COUNT_ROWS).await, 10_003);
    assert_store_matches(&cluster, first).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fenced_generation_does_not_affect_the_others_of_its_pool() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let (mut old, mut second) = create_pair(&host, 50).await;
    assert_eq!(query_pooled::<i64>(&mut second, COUNT_ROWS).await, 3);
    let (runtime, new) = (tokio::runtime::Handle::current(), std::sync::OnceLock::new());
    let stopped = old.stopped().shared();
    let fence_before_commit = |tx: PooledTransaction<'_>| {
        tx.execute(REWRITE_ALL, [])?;
        tokio::task::block_in_place(|| {
            new.get_or_init(|| runtime.block_on(host.open("first")).unwrap());
            runtime.block_on(stopped.clone());
        });
        tx.execute(INSERT_ROW, [])
    };
    for _ in 0..2 {
        let result = old.pooled_transaction(fence_before_commit).await;
        assert!(matches!(result, Err(Error::Stopped(StopReason::Fenced(_)))), "{result:?}");
        run_pooled(&mut second, |tx| tx.execute(INSERT_ROW, [])).await.unwrap();
    }
    let mut new = new.into_inner().unwrap();
    assert_eq!(query_pooled::<i64>(&mut new, COUNT_ROWS).await, 50);
    assert_eq!(query_pooled::<i64>(&mut second, COUNT_ROWS).await, 5);
    assert_store_matches(&cluster, new).await;
    assert_store_matches(&cluster, second).await;
}
