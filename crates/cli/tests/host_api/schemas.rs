//! Each call starts with the schema of a new connection, and any stored schema can be opened.

use pagegate::rusqlite;
use pagegate::rusqlite::functions::FunctionFlags;
use pagegate::{ConnectionSetup, OpenOptions};

use crate::support::TestCluster;
use crate::{query_value, run_durably, submit_sql};

/// Each failure resets the schema, so the search connects a second instance of the table, which
/// takes no part in the transaction.
#[tokio::test(flavor = "multi_thread")]
async fn handled_error_leaves_no_stale_full_text_index() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let schema = "CREATE TABLE player (name); CREATE VIRTUAL TABLE chat USING fts5(text);
        INSERT INTO chat VALUES ('hello first')";
    let search = "SELECT count(*) FROM chat('hello')";
    for failing_sql in [
        "ATTACH 'file:missing-directory/archive.db?mode=ro' AS archive",
        "ALTER TABLE player ADD COLUMN level CHECK (missing_column > 0)",
    ] {
        for commits in [false, true] {
            let name = format!("{failing_sql}/{commits}");
            let mut db = host.open_or_create(&name).await.unwrap();
            run_durably(&mut db, schema).await;
            let call = db.transaction(move |tx| {
                tx.execute("INSERT INTO chat VALUES ('hello second')", [])?;
                tx.execute(failing_sql, []).unwrap_err();
                tx.query_row(search, [], |_| Ok(()))?;
                commits.then_some(()).ok_or(rusqlite::Error::InvalidQuery)
            });
            assert_eq!(call.durable().await.is_ok(), commits);
            submit_sql(&db, "INSERT INTO chat VALUES ('hello third')").durable().await.unwrap();
            let mut db = host.open(&name).await.unwrap();
            assert_eq!(query_value::<String>(&mut db, "PRAGMA integrity_check").await, "ok");
            assert_eq!(query_value::<i64>(&mut db, search).await, 2 + i64::from(commits));
        }
    }
}

/// SQLite 3.50 keeps such an option in its table's instance, and 3.55 does not.
#[tokio::test(flavor = "multi_thread")]
async fn full_text_option_that_was_rolled_back_has_no_effect() {
    let cluster = TestCluster::start().await;
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    let schema = "CREATE VIRTUAL TABLE note USING fts5(title, text); INSERT INTO note VALUES
        ('sword', 'a b c'), ('shield', 'sword sword sword'), ('x', ''), ('y', ''), ('z', '')";
    run_durably(&mut db, schema).await;
    let search = "SELECT title FROM note('sword') ORDER BY rank";
    let set_option = "INSERT INTO note (note, rank) VALUES ('rank', 'bm25(100.0, 1.0)')";
    for sql in [
        format!("{set_option}; SELECT absent"),
        format!("SAVEPOINT s; {set_option}; ROLLBACK TO s"),
    ] {
        assert_eq!(query_value::<String>(&mut db, search).await, "shield");
        drop(submit_sql(&db, &sql).durable().await);
        assert_eq!(query_value::<String>(&mut db, search).await, "shield", "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn update_of_the_schema_table_takes_effect_with_the_next_call() {
    let cluster = TestCluster::start().await;
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    run_durably(&mut db, "CREATE TABLE player (gold)").await;
    for minimum in [0, 10] {
        let sql = format!(
            "PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET sql = 'CREATE TABLE player (gold CHECK (gold >= {minimum}))';
             PRAGMA writable_schema = OFF"
        );
        run_durably(&mut db, &sql).await;
        let insert = format!("INSERT INTO player VALUES ({minimum} - 1)");
        submit_sql(&db, &insert).durable().await.unwrap_err();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_statement_reads_a_view_that_its_call_has_replaced() {
    let cluster = TestCluster::start().await;
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    let format_view = |price| {
        format!(
            "CREATE VIEW price AS WITH list(value) AS (VALUES ({price}), (5)) SELECT * FROM list"
        )
    };
    run_durably(&mut db, &format_view(10)).await;
    let call = db.transaction(move |tx| {
        let read_price = || tx.query_row("SELECT * FROM price", [], |row| row.get::<_, i64>(0));
        let old_price = read_price()?;
        tx.execute_batch(&format!("DROP VIEW price; {}", format_view(99)))?;
        Ok::<_, rusqlite::Error>((old_price, read_price()?))
    });
    assert_eq!(call.durable().await.unwrap(), (10, 99));
}

#[tokio::test(flavor = "multi_thread")]
async fn schema_may_use_a_function_that_overloads_a_built_in_name() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let setup = ConnectionSetup::new(|connection| {
        // This pragma needs the schema.
        connection.execute_batch("PRAGMA cache_size = 77")?;
        let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC;
        connection.create_scalar_function("power", 3, flags, |call| call.get::<i64>(2))
    });
    let settings = OpenOptions::new().create().connection_setup(&setup);
    let mut db = host.open_with("room", settings.clone()).await.unwrap();
    let schema = "CREATE TABLE unit (attack, defence, level);
        CREATE UNIQUE INDEX ranking ON unit (power(attack, defence, level));
        INSERT INTO unit VALUES (3, 4, 2)";
    run_durably(&mut db, schema).await;
    let mut db = host.open_with("room", settings).await.unwrap();
    let error = submit_sql(&db, "INSERT INTO unit VALUES (0, 0, 2)").durable().await.unwrap_err();
    assert!(error.to_string().contains("UNIQUE"), "{error}");
    let sql = "SELECT format('%s %s %d %d', integrity_check, journal_mode, cache_size, writable_schema)
        FROM pragma_integrity_check, pragma_journal_mode, pragma_cache_size, pragma_writable_schema";
    assert_eq!(query_value::<String>(&mut db, sql).await, "ok memory 77 0");
}

#[tokio::test(flavor = "multi_thread")]
async fn malformed_schema_can_be_opened_and_repaired() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let format_update = |sql| {
        format!(
            "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = '{sql}';
                 PRAGMA writable_schema = OFF"
        )
    };
    let mut db = host.open_or_create("room").await.unwrap();
    run_durably(&mut db, "CREATE TABLE player (gold); INSERT INTO player VALUES (7)").await;
    run_durably(&mut db, &format_update("CREATE TABLE player (")).await;
    let mut db = host.open("room").await.unwrap();
    let error = submit_sql(&db, "SELECT gold FROM player").durable().await.unwrap_err();
    assert!(error.to_string().contains("malformed database schema (player)"), "{error}");
    run_durably(&mut db, &format_update("CREATE TABLE player (gold)")).await;
    assert_eq!(query_value::<i64>(&mut db, "SELECT gold FROM player").await, 7);
}

/// The pragma's `like` is not deterministic, because it would select other rows for the index.
#[tokio::test(flavor = "multi_thread")]
async fn index_with_like_is_maintained_only_with_the_default_like() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let mut db = host.open_or_create("room").await.unwrap();
    let schema =
        "CREATE TABLE player (name); CREATE INDEX bot ON player (name) WHERE name LIKE 'bot%'";
    run_durably(&mut db, schema).await;
    let assert_insert_fails = async |db: &pagegate::Database| {
        let error =
            submit_sql(db, "INSERT INTO player VALUES ('BOT')").durable().await.unwrap_err();
        assert!(error.to_string().contains("non-deterministic"), "{error}");
    };
    let setup = ConnectionSetup::new(|it| it.execute_batch("PRAGMA case_sensitive_like = ON"));
    let db = host.open_with("room", OpenOptions::new().connection_setup(&setup)).await.unwrap();
    assert_insert_fails(&db).await;

    let mut db = host.open("room").await.unwrap();
    for value in ["ON", "OFF"] {
        let sql =
            format!("PRAGMA case_sensitive_like = {value}; INSERT INTO player VALUES ('BOT')");
        let error = submit_sql(&db, &sql).durable().await.unwrap_err();
        assert!(error.to_string().contains("ConnectionSetup"), "{error}");
    }
    run_durably(&mut db, "INSERT INTO player VALUES ('BOT')").await;
    assert_eq!(query_value::<String>(&mut db, "PRAGMA integrity_check").await, "ok");
}

/// With `writable_schema`, SQLite skips an index that it cannot parse, and a write then misses it.
#[tokio::test(flavor = "multi_thread")]
async fn writable_schema_corrupts_no_index_with_like() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let schema =
        "CREATE TABLE player (name); CREATE INDEX bot ON player (name) WHERE name LIKE 'bot%'";
    run_durably(&mut host.open_or_create("room").await.unwrap(), schema).await;
    let open_with_setup = async |sql: String| {
        let setup = ConnectionSetup::new(move |it| it.execute_batch(&sql));
        host.open_with("room", OpenOptions::new().connection_setup(&setup)).await
    };
    let unlock = "PRAGMA writable_schema = ON";
    let script = format!("{unlock}; INSERT INTO player VALUES ('BOT'); PRAGMA writable_schema = 0");
    for value in ["ON", "OFF"] {
        let pragma = format!("PRAGMA case_sensitive_like = {value}");
        let db = open_with_setup(pragma.clone()).await.unwrap();
        let error = submit_sql(&db, &script).durable().await.unwrap_err();
        assert!(error.to_string().contains("can corrupt an index"), "{error}");
        for sql in [format!("{unlock}; {pragma}"), format!("{pragma}; {unlock}")] {
            let error = open_with_setup(sql).await.unwrap_err();
            assert!(error.to_string().contains("can corrupt an index"), "{error}");
        }
    }
    let mut db = host.open("room").await.unwrap();
    run_durably(&mut db, &script).await;
    assert_eq!(query_value::<String>(&mut db, "PRAGMA integrity_check").await, "ok");
}

/// SQLite fixes a connection's encoding only at a row of the schema.
#[tokio::test(flavor = "multi_thread")]
async fn encoding_stays_after_the_last_table_is_dropped() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let script = |encoding| format!("PRAGMA encoding = '{encoding}'; CREATE TABLE t AS SELECT 'é'");
    for (stored, requested) in [("UTF-8", "UTF-16le"), ("UTF-16be", "UTF-8")] {
        for sql in [format!("{}; DROP TABLE t", script(stored)), script(requested)] {
            let mut db = host.open_or_create(stored).await.unwrap();
            run_durably(&mut db, &sql).await;
            db.close().await.unwrap();
        }
        let mut db = host.open(stored).await.unwrap();
        assert_eq!(query_value::<String>(&mut db, "SELECT * FROM t").await, "é");
        assert_eq!(query_value::<String>(&mut db, "PRAGMA encoding").await, stored);
    }
}

/// With this pragma, `sqlite3_exec` calls its callback without a row for an empty result.
#[tokio::test(flavor = "multi_thread")]
async fn empty_result_callbacks_crash_no_query_of_the_library() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let mut db = host.open_or_create("room").await.unwrap();
    let sql =
        "PRAGMA empty_result_callbacks = ON; PRAGMA optimize; PRAGMA empty_result_callbacks = 0";
    run_durably(&mut db, sql).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn defer_foreign_keys_lasts_until_the_next_transaction_of_the_application() {
    let cluster = TestCluster::start().await;
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    for sql in [
        "CREATE TABLE team (id PRIMARY KEY); CREATE TABLE player (team REFERENCES team)",
        "PRAGMA defer_foreign_keys = ON; BEGIN; INSERT INTO player VALUES (1); INSERT INTO team VALUES (1); COMMIT",
    ] {
        run_durably(&mut db, sql).await;
    }
    assert!(!query_value::<bool>(&mut db, "PRAGMA defer_foreign_keys").await);
}
