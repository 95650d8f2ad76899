//! During a statement, `PRAGMA case_sensitive_like` changes the built-in `LIKE` for the rest of the
//! process, so this test has a process of its own.

mod support;

use pagegate::rusqlite::{self, Connection};
use support::TestCluster;

#[tokio::test(flavor = "multi_thread")]
async fn like_pragma_on_a_local_connection_changes_no_result() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;

    let local = Connection::open_in_memory().unwrap();
    let run_pragma = |_: &rusqlite::Row<'_>| local.execute_batch("PRAGMA case_sensitive_like = ON");
    local.query_row("VALUES (1), (2)", [], run_pragma).unwrap();

    let call = host.open_or_create("room").await.unwrap().transaction(|it| {
        // A partial index accepts only deterministic functions.
        it.execute_batch(
            "CREATE TABLE player (name TEXT UNIQUE, title TEXT COLLATE NOCASE UNIQUE);
             CREATE INDEX administrator ON player (name) WHERE title LIKE 'admin%';
             INSERT INTO player VALUES ('axe', 'axe');",
        )?;
        let query = "SELECT count(*) FROM player WHERE name LIKE 'A%'";
        let row_count: i64 = it.query_one(query, [], |row| row.get(0))?;
        let query = "EXPLAIN QUERY PLAN SELECT * FROM player WHERE title LIKE 'A%'";
        it.query_one(query, [], |row| Ok((row_count, row.get::<_, String>("detail")?)))
    });
    let (row_count, plan) = call.durable().await.unwrap();
    assert_eq!(row_count, 1);
    assert!(plan.contains("(title>? AND title<?)"), "{plan}");
}
