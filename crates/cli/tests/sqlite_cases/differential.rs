//! Runs the same random SQL on pagegate and on stock SQLite, with tiny caches, refusals and moves.
//!
//! `PAGEGATE_TEST_SEEDS=100..5000` replaces the default seeds.

use std::cell::RefCell;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use pagegate::rusqlite::{self, Connection};
use pagegate::{BacklogPolicy, Database, Error, Host, HostConfig};
use pagegate_protocol::admin::Fault;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::generator::Generator;
use crate::script::{Outcome, Statement, read_contents, run_script};
use crate::support::TestCluster;
use crate::{disable_caches, load_contents};

pub const SEEDS_VARIABLE: &str = "PAGEGATE_TEST_SEEDS";
const DEFAULT_SEEDS: Range<u64> = 0..24;
const STEP_COUNT: usize = 50;
const LAYOUT_QUERY: &str = "SELECT * FROM pragma_page_size, pragma_page_count, pragma_auto_vacuum";

/// The method of `Database` that runs a script.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Transaction { commits: bool },
    Execute,
    Blocking,
}

struct Run<'a> {
    cluster: &'a TestCluster,
    hosts: &'a [Host],
    generator: Generator,
    database: Database,
    model: Connection,
    model_path: PathBuf,
    /// Printed after a failure.
    trace: Trace,
}

pub struct Trace(pub Vec<String>);

impl Drop for Trace {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}\nreplay with {}", self.0[1..].join("\n"), self.0[0]);
        }
    }
}

/// Runs `script`, and rolls back a transaction that a failed COMMIT has left open.
fn run_and_close_script(
    connection: &Connection,
    script: &[Statement],
) -> rusqlite::Result<Vec<Outcome>> {
    let outcomes = run_script(connection, script);
    if !connection.is_autocommit() {
        connection.execute_batch("ROLLBACK")?;
    }
    Ok(outcomes)
}

/// Opens the model with the pragmas that the library sets.
fn open_model(path: &PathBuf) -> Connection {
    let model = Connection::open(path).unwrap();
    let pragmas = "PRAGMA main.locking_mode = EXCLUSIVE; PRAGMA main.journal_mode = MEMORY;
                   PRAGMA main.synchronous = OFF";
    model.execute_batch(pragmas).unwrap();
    model
}

impl Run<'_> {
    /// Returns the outcomes of the statements, and whether the call as a whole succeeded.
    async fn call_database(
        &mut self,
        call: Call,
        script: &[Statement],
    ) -> Result<(Vec<Outcome>, bool), Error> {
        let outcomes = RefCell::default();
        let run = |connection: &Connection| {
            run_and_close_script(connection, script).map(|result| drop(outcomes.replace(result)))
        };
        let gated = match call {
            Call::Execute => self.database.execute(run).await,
            Call::Blocking => self.database.execute_blocking(run),
            Call::Transaction { commits } => {
                let run = |transaction: &rusqlite::Transaction<'_>| {
                    outcomes.replace(run_script(transaction, script));
                    if commits { Ok(()) } else { Err(rusqlite::Error::InvalidQuery) }
                };
                self.database.transaction(run).await
            }
        };
        Ok((outcomes.into_inner(), gated?.into_value_without_durability().is_ok()))
    }

    fn call_model(&self, call: Call, script: &[Statement]) -> (Vec<Outcome>, bool) {
        let Call::Transaction { commits } = call else {
            return (run_and_close_script(&self.model, script).unwrap(), true);
        };
        self.model.execute_batch("BEGIN").unwrap();
        let outcomes = run_script(&self.model, script);
        let is_committed = commits && self.model.execute_batch("COMMIT").is_ok();
        run_and_close_script(&self.model, &[]).unwrap();
        (outcomes, is_committed)
    }

    /// Runs `script` on both sides. A refused one is skipped or, if `retries`, run again.
    async fn compare_script(&mut self, call: Call, script: &[Statement], retries: bool) {
        let texts: Vec<_> = script.iter().map(|statement| statement.sql.as_str()).collect();
        self.trace.0.push(format!("{call:?}: {}", texts.join("; ")));
        let actual = loop {
            match self.call_database(call, script).await {
                Err(Error::Refused) => self.trace.0.push("refused".to_owned()),
                result => break result.unwrap(),
            }
            if !retries {
                return;
            }
            self.database.ticket().await.unwrap();
        };
        assert_eq!(actual, self.call_model(call, script));
    }

    async fn compare_statement(&mut self, statement: Statement, retries: bool) {
        let call = *[Call::Execute, Call::Blocking].choose(&mut self.generator.random).unwrap();
        self.compare_script(call, &[statement], retries).await;
    }

    async fn compare_transaction(&mut self) {
        let mut script = self.generator.generate_transaction_body();
        let random = &mut self.generator.random;
        let (commits, retries) = (random.random_bool(0.75), random.random());
        let calls = [Call::Transaction { commits }, Call::Execute, Call::Blocking];
        let call = *calls.choose(random).unwrap();
        if call != calls[0] {
            script.insert(0, self.generator.expand_template("BEGIN {|IMMEDIATE|EXCLUSIVE}"));
            script.push(Statement::new(if commits { "COMMIT" } else { "ROLLBACK" }));
        }
        self.compare_script(call, &script, retries).await;
    }

    async fn compare_contents(&mut self) {
        assert_eq!(load_contents(&mut self.database).await, read_contents(&self.model).unwrap());
        self.compare_statement(Statement::new(LAYOUT_QUERY), true).await;
    }

    /// Commits more than `database_backlog_mib` during a short stall.
    async fn fill_backlog(&mut self) {
        let statement = Statement {
            sql: "REPLACE INTO t0 (id, number, payload) VALUES (1000, 0, ?1)".to_owned(),
            blob: self.generator.generate_blob(1_100_000),
        };
        self.database.ticket().await.unwrap();
        self.cluster.inject_fault(None, Fault::Stall(Duration::from_millis(50))).await;
        self.compare_statement(statement, true).await;
    }

    async fn move_database(&mut self, discards_local_state: bool) {
        let index = self.generator.random.random_range(0..self.hosts.len());
        self.trace.0.push(format!("move to host {index}"));
        let name = self.database.name().to_string();
        self.database.ticket().await.unwrap();
        if self.generator.random.random() {
            for host in self.hosts {
                assert_eq!(host.drain(crate::support::TIMEOUT).await, []);
            }
        }
        if discards_local_state {
            self.hosts[index].discard_local_state(&name);
        }
        self.database = self.hosts[index].open(&name).await.unwrap();
        self.model = Connection::open_in_memory().unwrap();
        self.model = open_model(&self.model_path);
    }

    async fn run_step(&mut self) {
        let flag = self.generator.random.random();
        match self.generator.random.random_range(0..100) {
            0..40 => self.compare_transaction().await,
            40..62 => {
                let statement = self.generator.generate_statement();
                self.compare_statement(statement, flag).await;
            }
            62..77 => {
                let statement = self.generator.generate_pragma();
                self.compare_statement(statement, true).await;
            }
            77..84 => {
                let statement = self.generator.generate_layout_change();
                self.compare_statement(statement, true).await;
                let query = "PRAGMA max_page_count";
                let limit: u32 = self.model.query_row(query, [], |row| row.get(0)).unwrap();
                self.compare_statement(Statement::new("VACUUM"), true).await;
                // Smaller pages can exceed the limit. SQLite then raises it whenever it rereads
                // the file's size, as after a refusal. Setting it again raises it on both sides.
                let set_limit = [Statement::new(format!("{query} = {limit}"))];
                self.compare_script(Call::Execute, &set_limit, true).await;
            }
            84..88 => self.fill_backlog().await,
            88..95 => self.move_database(flag).await,
            _ => self.compare_contents().await,
        }
    }
}

async fn run_seed(cluster: &TestCluster, hosts: &[Host], seed: u64) {
    let (name, model_path) = (seed.to_string(), cluster.get_scratch_path(format!("{seed}.db")));
    let mut run = Run {
        cluster,
        hosts,
        generator: Generator::new(seed),
        database: hosts[seed as usize % hosts.len()].open_or_create(&name).await.unwrap(),
        model: open_model(&model_path),
        model_path,
        trace: Trace(vec![format!("{SEEDS_VARIABLE}={seed}..{}", seed + 1)]),
    };
    for statement in run.generator.generate_schema() {
        run.compare_statement(statement, true).await;
    }
    for _ in 0..STEP_COUNT {
        run.run_step().await;
    }
    run.compare_contents().await;
    run.move_database(true).await;
    run.compare_contents().await;

    let export_path = cluster.get_scratch_path("export.db");
    hosts[0].export(&name, &export_path).await.unwrap();
    let exported = read_contents(&Connection::open(export_path).unwrap()).unwrap();
    assert_eq!(exported, read_contents(&run.model).unwrap());
    hosts[0].delete(&name).await.unwrap();
    std::fs::remove_file(&run.model_path).unwrap();
}

pub fn read_seeds(default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var(SEEDS_VARIABLE) else { return default };
    let parse = |(start, end): (&str, &str)| Some(start.parse().ok()?..end.parse().ok()?);
    let seeds = text.split_once("..").and_then(parse).filter(|seeds| !seeds.is_empty());
    seeds.unwrap_or_else(|| panic!("{SEEDS_VARIABLE} is {text:?}; expected a range like 0..1000"))
}

/// Returns hosts with small backlogs, and with caches from the default size down to none.
pub async fn connect_hosts(cluster: &TestCluster) -> Vec<Host> {
    let configurations: [fn(&mut HostConfig); 4] = [
        |config| config.backlog_policy = BacklogPolicy::Refuse,
        |config| (config.backlog_policy, config.page_cache_mib) = (BacklogPolicy::Refuse, 0),
        |config| (config.page_cache_mib, config.prefetch_mib_per_s) = (1, 0),
        disable_caches,
    ];
    let mut hosts = Vec::new();
    for configure in configurations {
        let host = cluster.connect_host_with(|config| {
            (config.database_backlog_mib, config.flusher_thread_count) = (1, 1);
            configure(config);
        });
        hosts.push(host.await);
    }
    hosts
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_sql_has_the_same_results_as_on_stock_sqlite() {
    let cluster = TestCluster::start().await;
    let hosts = connect_hosts(&cluster).await;
    let seeds = read_seeds(DEFAULT_SEEDS);
    for seed in seeds.clone() {
        run_seed(&cluster, &hosts, seed).await;
    }
    let statistics: Vec<_> = hosts.iter().map(Host::get_statistics).collect();
    let refusal_count: u64 = statistics.iter().map(|host| host.refusal_count).sum();
    let fetched_page_count: u64 = statistics.iter().map(|host| host.fetched_page_count).sum();
    println!("seeds {seeds:?}: {refusal_count} refusals, {fetched_page_count} fetched pages");
    assert!(seeds != DEFAULT_SEEDS || refusal_count > 0 && fetched_page_count > 0);
}
