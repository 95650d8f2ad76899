//! `get_busiest_databases` and `statement_timeout`.

use std::time::Duration;

use pagegate::rusqlite::functions::FunctionFlags;
use pagegate::{ActivityMetric, CallError, ConnectionSetup, Error, OpenOptions};

use crate::support::TestCluster;
use crate::{build_seed_sql, query_value, run_durably, submit_sql};

const ENDLESS_ROWS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

/// Defines `sleep_ms(duration)`.
fn create_sleep_setup() -> ConnectionSetup {
    ConnectionSetup::new(|connection| {
        connection.create_scalar_function("sleep_ms", 1, FunctionFlags::SQLITE_INNOCUOUS, |call| {
            std::thread::sleep(Duration::from_millis(call.get::<u32>(0)?.into()));
            Ok(0)
        })
    })
}

#[tokio::test]
async fn each_metric_ranks_its_own_busiest_database_first() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let settings = OpenOptions::new().create().connection_setup(&create_sleep_setup());
    let open = async |name| host.open_with(name, settings.clone()).await.unwrap();
    let (frequent, large, slow, _idle) =
        (open("frequent").await, open("large").await, open("slow").await, open("idle").await);
    let mut calls = vec![submit_sql(&large, &build_seed_sql(300))];
    calls.extend((1..=50).map(|it| submit_sql(&frequent, &format!("PRAGMA user_version = {it}"))));
    calls.push(submit_sql(&slow, "SELECT sleep_ms(2000)"));
    for call in calls {
        call.durable().await.unwrap();
    }
    let by_commits = host.get_busiest_databases(ActivityMetric::Commits, 10);
    let counts: Vec<_> = by_commits.iter().map(|it| (it.name.as_str(), it.commit_count)).collect();
    assert_eq!(counts, [("frequent", 50), ("large", 1)]);
    let [by_bytes] = &host.get_busiest_databases(ActivityMetric::Bytes, 1)[..] else { panic!() };
    assert!(by_bytes.name.as_str() == "large" && by_bytes.byte_count > 300_000, "{by_bytes:?}");
    let [by_time] = &host.get_busiest_databases(ActivityMetric::SqlTime, 1)[..] else { panic!() };
    assert!(by_time.name.as_str() == "slow" && by_time.sql_time.as_millis() > 1900, "{by_time:?}");
    assert_eq!(host.get_busiest_databases(ActivityMetric::Commits, 0), []);
}

#[tokio::test]
async fn timeout_fails_the_call_of_one_long_statement_and_no_series_of_short_ones() {
    let cluster = TestCluster::start().await;
    let timeout = Duration::from_secs(1);
    let host = cluster.connect_host_with(|it| it.statement_timeout = Some(timeout)).await;
    let build_rows = |count| format!("{ENDLESS_ROWS} SELECT i FROM n LIMIT {count}");
    // The last script would exceed the timeout in a call.
    let migrations = [
        "CREATE TABLE log (n); CREATE TABLE parent (id INTEGER PRIMARY KEY);
         CREATE TABLE child (id INTEGER PRIMARY KEY REFERENCES parent ON DELETE CASCADE);
         CREATE VIRTUAL TABLE document USING fts5(text);"
            .to_owned(),
        format!("INSERT INTO parent {0}; INSERT INTO child {0}", build_rows(20_000)),
        "CREATE TRIGGER delay AFTER DELETE ON child BEGIN SELECT sleep_ms(1); END".to_owned(),
        format!(
            "SELECT sum(sleep_ms(i % 1000 = 0) + sleep_ms(20 * (i % 1000 = 0))) FROM ({})",
            build_rows(80_000)
        ),
    ];
    let options = OpenOptions::new().create().migrations(&migrations);
    let mut db =
        host.open_with("room", options.connection_setup(&create_sleep_setup())).await.unwrap();
    let long_statements = [
        format!("{ENDLESS_ROWS} SELECT count(*) FROM n"),
        format!("{ENDLESS_ROWS} INSERT INTO document SELECT sleep_ms(1) FROM n"),
        "DELETE FROM parent".to_owned(),
    ];
    for sql in long_statements {
        let call = db.transaction(move |tx| {
            tx.execute("INSERT INTO log VALUES (1)", [])?;
            // Ignoring the error commits nothing.
            assert!(tx.execute_batch(&sql).is_err());
            Ok::<_, Error>(())
        });
        let result = call.durable().await;
        assert!(
            matches!(result, Err(CallError::NotApplied(Error::StatementTimeout(_)))),
            "{result:?}"
        );
    }
    let short_sql = format!("SELECT sleep_ms(100) + count(*) FROM ({});", build_rows(5000));
    run_durably(&mut db, &short_sql.repeat(15)).await;
    let repeat = db
        .transaction(move |tx| (0..15).try_for_each(|_| tx.query_row(&short_sql, [], |_| Ok(()))));
    repeat.durable().await.unwrap();
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM log").await, 0);
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM child").await, 20_000);
}
