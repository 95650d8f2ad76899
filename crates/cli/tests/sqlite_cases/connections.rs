//! Results that must not depend on what the connection of a call has run before.

use pagegate::rusqlite::{self, Connection};
use pagegate::{BacklogPolicy, CallError, Database, Error};
use pagegate_protocol::admin::Fault;

use crate::support::TestCluster;
use crate::{ModeledDatabase, build_insert_sql};

/// Runs each statement in one transaction, and returns which of them succeeded.
async fn run_statements(database: &Database, statements: &'static [&str]) -> Option<Vec<bool>> {
    let call = database.transaction(|it| {
        Ok::<_, rusqlite::Error>(statements.iter().map(|sql| it.execute(sql, []).is_ok()).collect())
    });
    call.durable().await.ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_control_is_denied_even_if_the_statement_is_cached() {
    let cluster = TestCluster::start().await;
    let mut room = ModeledDatabase::create(&cluster.connect_host().await, "room").await;
    room.run_durably(&build_insert_sql(1, 1, 10, 'a')).await;
    const DELETE: &str = "DELETE FROM item";
    for statements in [&[DELETE, "COMMIT"][..], &[DELETE, "ROLLBACK"], &["COMMIT", "BEGIN"]] {
        let expected = Some(statements.iter().map(|sql| *sql == DELETE).collect());
        assert_eq!(run_statements(&room.database, statements).await, expected, "{statements:?}");
        let fill_cache = room.database.execute(|it| {
            ["BEGIN", "COMMIT", "BEGIN", "ROLLBACK"]
                .iter()
                .try_for_each(|sql| it.execute(sql, []).map(drop))
        });
        fill_cache.durable().await.unwrap();
        assert_eq!(
            run_statements(&room.database, statements).await,
            expected,
            "{statements:?} again"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_script_is_retryable() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|config| {
        (config.database_backlog_mib, config.backlog_policy) = (1, BacklogPolicy::Refuse);
    });
    let mut room = ModeledDatabase::create(&host.await, "room").await;
    room.run_durably(&build_insert_sql(1, 1, 10, 'a')).await;
    for sql in [
        "CREATE TEMP TABLE pending AS SELECT 5 AS amount;
         INSERT INTO item SELECT NULL, amount FROM pending; DROP TABLE pending",
        "PRAGMA page_size = 1024; VACUUM",
        "PRAGMA foreign_keys = OFF; DELETE FROM item WHERE id = 1; VACUUM; PRAGMA foreign_keys = ON",
    ] {
        room.run_durably("DELETE FROM item WHERE id = -1").await;
        room.run_durably("VACUUM").await;
        room.fill_backlog(&cluster).await;
        let result = room.try_sql(sql).await;
        assert!(matches!(result, Err(Error::Refused)), "{result:?}");
        cluster.inject_fault(None, Fault::Clear).await;
        room.database.ticket().await.unwrap();
        room.assert_local_contents().await;
        room.run_durably(sql).await;
    }
    room.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_call_undoes_a_change_of_the_page_size() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for page_size in [512, 16384] {
        let mut room = ModeledDatabase::create(&host, &page_size.to_string()).await;
        room.run_durably(&build_insert_sql(1, 100, 3000, 'a')).await;
        let sql = format!(
            "PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = FULL; VACUUM; DROP TABLE absent"
        );
        let result = room.database.execute(move |it| it.execute_batch(&sql)).durable().await;
        assert!(matches!(result, Err(CallError::RolledBack(_))), "{result:?}");
        room.run_durably("DELETE FROM item WHERE id % 3 = 0").await;
        room.run_durably(&build_insert_sql(90, 150, 5000, 'b')).await;
        room.assert_stored_contents(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn leaked_cursor_or_panic_does_not_reach_the_next_database() {
    let cluster = TestCluster::start().await;
    let (host, mut rooms) = (cluster.connect_host().await, Vec::new());
    for label in ['a', 'b'] {
        let mut room = ModeledDatabase::create(&host, &label.to_string()).await;
        room.run_durably(&build_insert_sql(1, 50, 1000, label)).await;
        room.run_durably("SELECT 1").await;
        rooms.push(room);
    }
    const QUERY: &str = "SELECT substr(payload, -1) FROM item";
    for (sql, panics) in [(QUERY, false), (QUERY, true), ("DELETE FROM item RETURNING id", true)] {
        let call = rooms[0].database.transaction(move |it| {
            let mut statement = it.prepare_cached(sql)?;
            let mut rows = statement.query([])?;
            rows.next()?;
            std::mem::forget(rows);
            std::mem::forget(statement);
            assert!(!panics, "expected by the test");
            Ok::<_, rusqlite::Error>(())
        });
        assert_eq!(call.durable().await.is_err(), panics);
        let call = rooms[1]
            .database
            .transaction(|it| it.query_row(QUERY, [], |row| row.get::<_, String>(0)));
        assert_eq!(call.durable().await.unwrap(), "b");
    }
    for room in rooms {
        room.assert_stored_contents(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_call_on_an_empty_database_leaves_no_setting_to_another() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let query = "SELECT encoding || page_size || auto_vacuum FROM pragma_encoding, pragma_page_size, pragma_auto_vacuum";
    let expected: String =
        Connection::open_in_memory().unwrap().query_one(query, [], |row| row.get(0)).unwrap();
    for (index, sql) in
        ["PRAGMA encoding = 'UTF-16le'", "PRAGMA page_size = 512", "PRAGMA auto_vacuum = FULL"]
            .into_iter()
            .enumerate()
    {
        let first = host.open_or_create(&format!("first-{index}")).await.unwrap();
        let second = host.open_or_create(&format!("second-{index}")).await.unwrap();
        let call = first.execute(move |it| {
            it.execute_batch(&format!("{sql}; CREATE TABLE a (id); DROP TABLE absent"))
        });
        call.durable().await.unwrap_err();
        let call = second.transaction(move |it| {
            it.execute_batch("CREATE TABLE a (id)")?;
            it.query_one(query, [], |row| row.get::<_, String>(0))
        });
        assert_eq!(call.durable().await.unwrap(), expected, "{sql}");
        first
            .transaction(|it| it.execute_batch("CREATE TABLE a (id); INSERT INTO a VALUES ('é')"))
            .durable()
            .await
            .unwrap();
        first.close().await.unwrap();
        let first = host.open(&format!("first-{index}")).await.unwrap();
        let call = first.transaction(|it| {
            it.query_one("SELECT id || integrity_check FROM a, pragma_integrity_check", [], |row| {
                row.get::<_, String>(0)
            })
        });
        assert_eq!(call.durable().await.unwrap(), "éok", "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn temporary_trigger_and_undone_schema_change_stay_with_their_database() {
    let cluster = TestCluster::start().await;
    let (host, mut rooms) = (cluster.connect_host().await, Vec::new());
    for name in ["trigger", "undone", "plain"] {
        let mut room = ModeledDatabase::create(&host, name).await;
        room.run_durably("CREATE TABLE item (id); CREATE TABLE audit (id)").await;
        room.run_durably("INSERT INTO item VALUES (1)").await;
        rooms.push(room);
    }
    let sql =
        "CREATE TEMP TRIGGER note AFTER INSERT ON item BEGIN INSERT INTO audit VALUES (0); END;
               INSERT INTO item VALUES (3)";
    rooms[0].database.execute(|it| it.execute_batch(sql)).durable().await.unwrap_err();
    rooms[0].run_durably(&format!("{sql}; DROP TRIGGER note")).await;
    let call = rooms[1]
        .database
        .execute(|it| it.execute_batch("CREATE TABLE extra (id); DROP TABLE absent"));
    call.durable().await.unwrap_err();
    // SQLite compiles this without reading the file, so only its parsed schema decides.
    let call = rooms[1]
        .database
        .transaction(|it| Ok::<_, rusqlite::Error>(it.prepare("SELECT * FROM extra").is_ok()));
    assert!(!call.durable().await.unwrap());
    for sql in ["INSERT INTO item VALUES (2)", "CREATE TABLE extra (other)"] {
        for room in &mut rooms {
            room.run_durably(sql).await;
        }
    }
    for room in rooms {
        room.assert_stored_contents(&cluster).await;
    }
}

/// SQLite ignores this pragma while a statement runs, but marks the built-in `LIKE` of the whole
/// process as case-sensitive. The query planner then skips matching rows of an index.
#[tokio::test(flavor = "multi_thread")]
async fn like_pragma_during_a_statement_is_denied_and_changes_no_other_database() {
    const PRAGMA: &str = "PRAGMA case_sensitive_like = ON";
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let count_matches = async |name: &str| {
        let call = host.open_or_create(name).await.unwrap().transaction(|it| {
            it.execute_batch("CREATE TABLE player (name TEXT UNIQUE)")?;
            it.execute_batch("INSERT INTO player VALUES ('axe')")?;
            let query = "SELECT count(*) FROM player WHERE name LIKE 'A%'";
            it.query_one(query, [], |row| row.get::<_, i64>(0))
        });
        call.durable().await.unwrap()
    };
    assert_eq!(count_matches("before").await, 1);

    let database = host.open_or_create("changed").await.unwrap();
    let call = database.transaction(|it| {
        let mut statement = it.prepare("VALUES (1), (2)")?;
        let mut rows = statement.query([])?;
        rows.next()?;
        Ok::<_, rusqlite::Error>(it.execute_batch(PRAGMA))
    });
    let result = call.durable().await.unwrap();
    assert_eq!(count_matches("after").await, 1);
    let message = result.unwrap_err().to_string();
    assert!(message.contains("case_sensitive_like while a statement is running"), "{message}");
}
