//! Runs random SQL on several databases that share a connection pool, from several threads, and on
//! a stock SQLite database for each.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use pagegate::rusqlite::{self, Connection};
use pagegate::{Error, Host, PooledTransaction};
use pagegate_protocol::admin::Fault;
use rand::RngExt;

use crate::ModeledDatabase;
use crate::differential::{SEEDS_VARIABLE, Trace, connect_hosts, read_seeds};
use crate::generator::Generator;
use crate::script::{Statement, describe_error, run_prepared, run_script};
use crate::support::TestCluster;

const DEFAULT_SEEDS: Range<u64> = 0..16;
const THREAD_COUNT: u64 = 3;
const DATABASES_PER_THREAD: usize = 2;
const STEP_COUNT: usize = 50;

const EXTRA_SCHEMA: &[&str] = &[
    "CREATE TABLE audit (id INTEGER PRIMARY KEY AUTOINCREMENT, length)",
    "CREATE TRIGGER record AFTER UPDATE ON t0 BEGIN INSERT INTO audit (length) VALUES (length(new.payload)); END",
    "CREATE VIEW total AS SELECT count(*), sum(length) FROM audit",
    // Its long keys give interior pages overflow pages.
    "CREATE INDEX by_payload ON t2 (payload)",
    "CREATE VIRTUAL TABLE region USING rtree(id, low, high)",
];

const EXTRA_STATEMENTS: &[&str] = &[
    "SELECT * FROM total",
    "REPLACE INTO region SELECT id, id, id + $key FROM $table ORDER BY id",
    "DELETE FROM region WHERE low > $key",
    "SELECT id FROM region WHERE high < $key ORDER BY id",
];

fn contains_any(statement: &Statement, words: &[&str]) -> bool {
    words.iter().any(|word| statement.sql.contains(word))
}

fn needs_own_connection(statement: &Statement) -> bool {
    contains_any(statement, &["CREATE", "DROP", "ALTER", "PRAGMA", "ANALYZE", "REINDEX"])
}

/// The databases of one thread.
struct Run<'a> {
    cluster: &'a TestCluster,
    generator: Generator,
    /// It has the same seed on every thread, so all databases pass through the same schemas.
    schema_generator: Generator,
    /// Whether to omit the statements that keep databases from sharing a pool.
    shares_pool: bool,
    databases: Vec<ModeledDatabase>,
    trace: Trace,
}

impl Run<'_> {
    /// Runs `statement` on the own connection of database `index`, and on its model.
    async fn compare_own_statement(&mut self, index: usize, statement: &Statement) {
        self.trace.0.push(format!("{index} own: {}", statement.sql));
        let ModeledDatabase { database, model } = &mut self.databases[index];
        let script = std::slice::from_ref(statement);
        let run =
            |connection: &Connection| Ok::<_, rusqlite::Error>(run_script(connection, script));
        let actual = loop {
            let is_blocking = self.generator.random.random();
            match if is_blocking {
                database.execute_blocking(run)
            } else {
                database.execute(run).await
            } {
                Err(Error::Refused) => database.ticket().await.unwrap(),
                result => break result.unwrap().into_value_without_durability().unwrap(),
            }
        };
        let expected = run_script(model, script);
        // The model is in memory, so it reports other journal modes.
        assert!(
            statement.sql.starts_with("PRAGMA") || actual == expected,
            "{actual:?} {expected:?}"
        );
    }

    async fn compare_pooled_script(&mut self, index: usize, script: &[Statement], commits: bool) {
        let texts: Vec<_> = script.iter().map(|statement| statement.sql.as_str()).collect();
        self.trace.0.push(format!("{index} pooled, commits {commits}: {}", texts.join("; ")));
        let ModeledDatabase { database, model } = &mut self.databases[index];
        model.execute_batch("BEGIN").unwrap();
        let expected = run_script(model, script);
        let is_committed = commits && model.execute_batch("COMMIT").is_ok();
        if !model.is_autocommit() {
            model.execute_batch("ROLLBACK").unwrap();
        }

        let actual = RefCell::default();
        let run = |transaction: PooledTransaction<'_>| {
            let run_statement = |statement: &Statement| {
                run_prepared(transaction.prepare_cached(&statement.sql)?, statement)
            };
            let results = script[..expected.len()].iter().map(run_statement);
            actual.replace(results.map(|result| result.map_err(describe_error)).collect());
            if commits { Ok(()) } else { Err(rusqlite::Error::InvalidQuery) }
        };
        let result = loop {
            match database.pooled_transaction(run).await {
                Err(Error::Refused) => database.ticket().await.unwrap(),
                result => break result.unwrap().into_value_without_durability(),
            }
        };
        assert_eq!((actual.into_inner(), result.is_ok()), (expected, is_committed));
    }

    async fn change_schemas(&mut self, statement: Statement) {
        // A temporary table exists only on the own connection.
        let statement = Statement::new(statement.sql.replace("TEMP", ""));
        if !(self.shares_pool && contains_any(&statement, &["VIRTUAL", "ANALYZE"])) {
            for index in 0..self.databases.len() {
                self.compare_own_statement(index, &statement).await;
            }
        }
    }

    async fn run_step(&mut self) {
        let index = self.generator.random.random_range(0..self.databases.len());
        match self.schema_generator.random.random_range(0..100) {
            0..70 => {
                let mut script = self.generator.generate_transaction_body();
                script.retain(|statement| !needs_own_connection(statement));
                script.push(self.generator.choose_statement(EXTRA_STATEMENTS));
                let commits = self.generator.random.random_bool(0.8);
                self.compare_pooled_script(index, &script, commits).await;
            }
            70..78 => {
                let statement = self.generator.generate_statement();
                if !needs_own_connection(&statement) {
                    self.compare_own_statement(index, &statement).await;
                }
            }
            78..86 => {
                let statement = self.generator.generate_pragma();
                // The model has one connection, so these would affect its pooled transactions.
                if !contains_any(&statement, &["foreign_keys", "max_page_count"]) {
                    self.compare_own_statement(index, &statement).await;
                }
            }
            86..91 => {
                let statements =
                    std::iter::repeat_with(|| self.schema_generator.generate_statement());
                let statement = statements.into_iter().find(needs_own_connection).unwrap();
                self.change_schemas(statement).await;
            }
            91..94 => {
                let statement = self.schema_generator.generate_layout_change();
                self.change_schemas(statement).await;
                self.change_schemas(Statement::new("VACUUM")).await;
            }
            94..96 => {
                let sql = "REPLACE INTO t0 (id, number, payload) VALUES (1000, 0, ?1)".to_owned();
                let script = [Statement { sql, blob: self.generator.generate_blob(1_100_000) }];
                self.cluster.inject_fault(None, Fault::Stall(Duration::from_millis(50))).await;
                self.compare_pooled_script(index, &script, true).await;
            }
            _ => self.databases[index].assert_local_contents().await,
        }
    }
}

async fn run_thread(cluster: &TestCluster, hosts: &[Host], seed: u64, thread_index: u64) {
    let get_host = |offset| &hosts[(seed as usize + offset) % hosts.len()];
    let mut run = Run {
        cluster,
        generator: Generator::new(!(seed * THREAD_COUNT + thread_index)),
        schema_generator: Generator::new(seed),
        shares_pool: !seed.is_multiple_of(3),
        databases: Vec::new(),
        trace: Trace(vec![format!("{SEEDS_VARIABLE}={seed}..{}", seed + 1)]),
    };
    for index in 0..DATABASES_PER_THREAD {
        let name = format!("{seed}/{thread_index}/{index}");
        run.databases.push(ModeledDatabase::create(get_host(0), &name).await);
        run.compare_pooled_script(index, &[Statement::new("SELECT * FROM t0")], true).await;
    }
    let extra_schema = EXTRA_SCHEMA.iter().copied().map(Statement::new);
    for statement in run.schema_generator.generate_schema().into_iter().chain(extra_schema) {
        run.change_schemas(statement).await;
    }
    // Each database moves twice to a host that has none of its pages.
    for offset in 1..=2 {
        for _ in 0..STEP_COUNT / 2 {
            run.run_step().await;
        }
        for mut database in std::mem::take(&mut run.databases) {
            database.assert_local_contents().await;
            run.databases.push(database.move_to(get_host(offset)).await);
        }
    }
    for mut database in std::mem::take(&mut run.databases) {
        database.assert_local_contents().await;
        get_host(2).delete(database.database.name().as_str()).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_pooled_sql_has_the_same_results_as_on_stock_sqlite() {
    let cluster = &TestCluster::start().await;
    let hosts = &connect_hosts(cluster).await;
    let runtime = &tokio::runtime::Handle::current();
    let seeds = read_seeds(DEFAULT_SEEDS);
    for seed in seeds.clone() {
        std::thread::scope(|scope| {
            for index in 0..THREAD_COUNT {
                scope.spawn(move || runtime.block_on(run_thread(cluster, hosts, seed, index)));
            }
        });
    }
    let statistics: Vec<_> = hosts.iter().map(Host::get_statistics).collect();
    let refusal_count: u64 = statistics.iter().map(|host| host.refusal_count).sum();
    let fetched_page_count: u64 = statistics.iter().map(|host| host.fetched_page_count).sum();
    println!("seeds {seeds:?}: {refusal_count} refusals, {fetched_page_count} fetched pages");
    assert!(seeds != DEFAULT_SEEDS || fetched_page_count > 0);
}
