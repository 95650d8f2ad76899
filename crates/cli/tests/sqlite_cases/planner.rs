//! Query plans and statistics depend on what a connection has done. They must be the same on a
//! shared connection as on a database's own.

use pagegate::rusqlite::{self, Row, types::Value};
use pagegate::{ConnectionSetup, Database, Host, OpenOptions, Transaction};
use rand::RngExt;

use crate::differential::{SeedGuard, read_seeds};
use crate::generator::Generator;
use crate::support::TestCluster;

const SCHEMA_STATEMENTS: &[&str] = &[
    "CREATE TABLE t0 (id INTEGER PRIMARY KEY, a, b)",
    "CREATE TABLE t1 (id INTEGER PRIMARY KEY, a, b) WITHOUT ROWID",
    "CREATE TABLE t2 (id INTEGER PRIMARY KEY, a, b)",
    "CREATE TABLE t3 (id INTEGER PRIMARY KEY, a, b)",
    "CREATE INDEX i0 ON t0 (a); CREATE INDEX i1 ON t0 (b); CREATE INDEX i2 ON t1 ({a|a + 1})",
    "CREATE INDEX i3 ON t2 (a) WHERE b > 0; CREATE INDEX i4 ON t2 (b)",
    "CREATE VIRTUAL TABLE search USING fts5(body)",
    "CREATE VIRTUAL TABLE region USING rtree(id, low, high)",
];

const DATA_STATEMENTS: &[&str] = &[
    "WITH RECURSIVE series(i) AS (SELECT $key UNION ALL SELECT i + 1 FROM series LIMIT {2|30|900})
     REPLACE INTO $table (id, a, b) SELECT i, i % {2|50}, i % {3|70} FROM series",
    "DELETE FROM $table WHERE id % 30 > 0",
    "REPLACE INTO region SELECT id, a, a + b FROM $table",
    "INSERT INTO search SELECT 'word' || a FROM $table LIMIT 20",
];

const QUERY_STATEMENTS: &[&str] = &[
    "{|EXPLAIN QUERY PLAN} SELECT id FROM $table WHERE {a|a + 1} = 1 AND b > {0|1}",
    "{|EXPLAIN QUERY PLAN} SELECT x.id FROM $table x, $table y WHERE x.a = y.b AND y.a = 1 LIMIT 9",
    "{|EXPLAIN QUERY PLAN} SELECT x.id FROM $table x, region WHERE {low = a|region.id = b} LIMIT 9",
    "{|EXPLAIN QUERY PLAN} SELECT id FROM $table, search('word1') WHERE search.rowid = a LIMIT 9",
    "SELECT * FROM sqlite_stat1",
    "{|EXPLAIN QUERY PLAN} SELECT * FROM t0 WHERE b = 1 LIMIT 3",
];

const STRUCTURE_STATEMENTS: &[&str] = &[
    "{PRAGMA optimize|PRAGMA optimize = 3|SELECT * FROM pragma_optimize}",
    "PRAGMA optimize",
    "ANALYZE {|$table|region_rowid|sqlite_schema}",
    "ALTER TABLE $table {ADD COLUMN extra|RENAME COLUMN extra TO other|DROP COLUMN extra}",
    "ALTER TABLE $table RENAME TO renamed; ALTER TABLE renamed RENAME TO $table",
    "ALTER TABLE $table {ADD COLUMN checked DEFAULT 0 CHECK (checked)|DROP COLUMN a}",
    "CREATE UNIQUE INDEX duplicate ON $table (a)",
    "CREATE INDEX i{4|5} ON $table ({a|b|a, b})",
    "DROP {INDEX i0|INDEX i4|INDEX i4|TABLE sqlite_stat1|TABLE sqlite_stat4}",
    "DELETE FROM sqlite_stat1 WHERE tbl = '{$table|region_rowid}'",
];

type Results = Vec<Result<Vec<Vec<Value>>, String>>;

fn run_script(tx: &Transaction<'_>, script: &str) -> Results {
    let run_statement = |sql: &str| -> rusqlite::Result<_> {
        let read_row =
            |row: &Row<'_>| (0..row.as_ref().column_count()).map(|it| row.get(it)).collect();
        tx.prepare_cached(sql)?.query_map([], read_row)?.collect()
    };
    script.split(';').map(|sql| run_statement(sql).map_err(|error| error.to_string())).collect()
}

/// Two databases that get the same calls. Only the first may share its connection.
struct Twins([Database; 2]);

impl Twins {
    async fn open(host: &Host, name: &str) -> Self {
        let shared = host.open_or_create(&format!("shared/{name}")).await.unwrap();
        // No other database has this setup.
        let options =
            OpenOptions::new().create().connection_setup(&ConnectionSetup::new(|_| Ok(())));
        let own = host.open_with(&format!("own/{name}"), options).await.unwrap();
        Self([shared, own])
    }

    /// Runs `script` as one call of each database, and returns the results, which must be equal.
    async fn compare_call(&mut self, script: &str, is_committed: bool) -> Results {
        let mut results = Vec::new();
        for database in &mut self.0 {
            let call = database.repeatable_transaction(|tx| match run_script(tx, script) {
                results if is_committed => Ok(results),
                results => Err(Rollback(results)),
            });
            let result = call.await.unwrap().into_value_without_durability();
            results.push(result.unwrap_or_else(|Rollback(results)| results));
        }
        assert_eq!(results[0], results[1], "{script}");
        results.remove(0)
    }

    async fn reopen(self, host: &Host, name: &str) -> Self {
        for database in self.0 {
            database.close().await.unwrap();
        }
        Self::open(host, name).await
    }
}

struct Rollback(Results);

impl From<rusqlite::Error> for Rollback {
    fn from(error: rusqlite::Error) -> Self {
        panic!("the commit failed: {error}")
    }
}

/// Returns databases that `script` has built, in a new generation so that they share connections.
async fn create_twins(host: &Host, prefix: &str, script: &str) -> Vec<Twins> {
    let mut all_twins = Vec::new();
    for name in (0..3).map(|index| format!("{prefix}/{index}")) {
        let mut twins = Twins::open(host, &name).await;
        twins.compare_call(script, true).await;
        all_twins.push(twins.reopen(host, &name).await);
    }
    all_twins
}

const ITEM_SCHEMA: &str = "CREATE TABLE item (a, b); CREATE INDEX by_a ON item (a);
                           CREATE INDEX by_b ON item (b) WHERE b > 0; INSERT INTO item VALUES (1, 1)";
const INSERT_ITEMS: &str = "INSERT INTO item WITH RECURSIVE series(i) AS
                            (SELECT 1 UNION ALL SELECT i + 1 FROM series LIMIT 999) SELECT i, i FROM series";

/// Builds databases with `schema`. Returns the last results of `calls` in one of them, after another
/// has run `other_sql` on their connection.
async fn compare_after_other_database(schema: &str, other_sql: &str, calls: &[&str]) -> Results {
    let cluster = TestCluster::start().await;
    let mut all_twins = create_twins(&cluster.connect_host().await, "room", schema).await;
    for index in [0, 1, 0, 1] {
        all_twins[index].compare_call(["SELECT 1", other_sql][index], true).await;
    }
    let mut results = Vec::new();
    for script in calls {
        results = all_twins[0].compare_call(script, true).await;
    }
    results
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn optimize_analyzes_a_grown_table_whichever_database_has_queried_it() {
    let schema = format!("{ITEM_SCHEMA}; ANALYZE");
    let calls =
        [INSERT_ITEMS, "PRAGMA optimize", "SELECT stat FROM sqlite_stat1 WHERE idx = 'by_a'"];
    for other_sql in ["SELECT 1", "SELECT * FROM item WHERE a = 1"] {
        let results = compare_after_other_database(&schema, other_sql, &calls).await;
        assert_eq!(results, [Ok(vec![vec![Value::Text("1000 1".into())]])]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn optimize_ignores_the_use_of_a_partial_index_by_another_database() {
    let schema = format!("{ITEM_SCHEMA}; ANALYZE; DROP INDEX by_a");
    let calls = [INSERT_ITEMS, "PRAGMA optimize; SELECT * FROM sqlite_stat1"];
    compare_after_other_database(&schema, "SELECT * FROM item WHERE b = 1 AND b > 0", &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rtree_estimate_does_not_depend_on_the_queries_of_another_database() {
    let schema = format!(
        "{ITEM_SCHEMA}; {INSERT_ITEMS}; CREATE VIRTUAL TABLE region USING rtree(id, low, high);
         INSERT INTO region VALUES (1, 1, 1)"
    );
    let calls = ["ANALYZE; EXPLAIN QUERY PLAN SELECT * FROM item, region WHERE low = a"];
    compare_after_other_database(&schema, "SELECT * FROM region", &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failed_index_of_another_database_changes_no_row_estimate() {
    let schema = format!("{ITEM_SCHEMA}; INSERT INTO item VALUES (1, 1); ANALYZE");
    let other_sql = "CREATE UNIQUE INDEX duplicate ON item (a)";
    let calls = ["EXPLAIN QUERY PLAN SELECT * FROM item x, item y WHERE x.b = y.b"];
    compare_after_other_database(&schema, other_sql, &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn plan_after_a_failed_index_does_not_depend_on_the_cache_of_another_database() {
    let schema = format!("{ITEM_SCHEMA}; INSERT INTO item VALUES (1, 1); ANALYZE");
    let query = "EXPLAIN QUERY PLAN SELECT * FROM item x, item y WHERE x.b = y.b";
    let script = format!("CREATE UNIQUE INDEX duplicate ON item (a);{query}");
    compare_after_other_database(&schema, query, &[&script]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn plan_after_a_schema_change_does_not_depend_on_sharing() {
    let schema =
        format!("{ITEM_SCHEMA}; {INSERT_ITEMS}; CREATE INDEX whole_b ON item (b); ANALYZE");
    // A new index gets its statistics only when the schema is reloaded.
    let schema = format!("{schema}; INSERT INTO sqlite_stat1 VALUES ('item', 'added', '1000 1 1')");
    let calls = [
        "ALTER TABLE item ADD COLUMN c; CREATE INDEX added ON item (c, a)",
        "EXPLAIN QUERY PLAN SELECT * FROM item WHERE a > 5 AND a < 7 AND c = 1 AND b IN (1, 2)",
    ];
    compare_after_other_database(&schema, "SELECT 1", &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_calls_have_the_same_plans_and_statistics_as_on_own_connections() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for seed in read_seeds(0..14) {
        let (_guard, mut generator) = (SeedGuard(seed), Generator::new(seed));
        let mut script: Vec<_> =
            SCHEMA_STATEMENTS.iter().map(|it| generator.expand_template(it).sql).collect();
        script.extend((0..12).map(|_| generator.choose_statement(DATA_STATEMENTS).sql));
        script.push(generator.expand_template("{ANALYZE|ANALYZE|ANALYZE $table|SELECT 1}").sql);
        script.push(generator.choose_statement(STRUCTURE_STATEMENTS).sql);
        let mut all_twins = create_twins(&host, &seed.to_string(), &script.join(";")).await;
        for step in 0..80 {
            let generate_statement = |generator: &mut Generator| {
                // The first calls leave their history in the shared connection.
                let templates = match generator.random.random_range(0..10) {
                    0..2 if step >= 20 => STRUCTURE_STATEMENTS,
                    0..4 => DATA_STATEMENTS,
                    _ => QUERY_STATEMENTS,
                };
                generator.choose_statement(templates).sql
            };
            let length = generator.random.random_range(1..4);
            let script: Vec<_> = (0..length).map(|_| generate_statement(&mut generator)).collect();
            let index = generator.random.random_range(0..all_twins.len());
            let is_committed = generator.random.random_bool(0.85);
            all_twins[index].compare_call(&script.join(";"), is_committed).await;
        }
    }
}
