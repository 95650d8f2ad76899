//! Runs the same random calls on pagegate and on stock SQLite, with tiny caches, refusals, moves and
//! takeovers. [`Room`] has the oracle.
//!
//! `PAGEGATE_TEST_SEEDS=100..5000` replaces the default seeds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use pagegate::rusqlite::Connection;
use pagegate::{BacklogPolicy, Host, HostConfig};
use pagegate_protocol::admin::Fault;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::call::{Form, Plan};
use crate::disable_caches;
use crate::generator::Generator;
use crate::in_place::{SCHEMA, generate_small_plan};
use crate::model::SETUPS;
use crate::room::{Case, Delivery, Room};
use crate::script::{Statement, read_contents};
use crate::support::{TestCluster, await_with_timeout};

const SEEDS_VARIABLE: &str = "PAGEGATE_TEST_SEEDS";
const STEP_COUNT: usize = 50;
const LAYOUT_QUERY: &str = "SELECT * FROM pragma_page_size, pragma_page_count, pragma_auto_vacuum";
const SHORT_FAULT: Duration = Duration::from_millis(50);

/// The hosts with an index below this refuse a commit at a full backlog.
const REFUSING_HOST_COUNT: usize = 2;
const THREAD_COUNT: u64 = 3;
const DATABASES_PER_THREAD: usize = 2;

/// A cluster, and hosts with small backlogs and with caches from the default size down to none.
struct Fixture {
    cluster: TestCluster,
    hosts: Vec<Host>,
}

impl Fixture {
    async fn start() -> Self {
        let configurations: [fn(&mut HostConfig); 5] = [
            |config| config.backlog_policy = BacklogPolicy::Refuse,
            |config| (config.backlog_policy, config.page_cache_mib) = (BacklogPolicy::Refuse, 0),
            |_| {},
            |config| (config.page_cache_mib, config.prefetch_mib_per_s) = (1, 0),
            disable_caches,
        ];
        let (cluster, mut hosts) = (TestCluster::start().await, Vec::new());
        for configure in configurations {
            let host = cluster.connect_host_with(|config| {
                (config.database_backlog_mib, config.flusher_thread_count) = (1, 1);
                configure(config);
            });
            hosts.push(host.await);
        }
        Self { cluster, hosts }
    }

    /// Asserts that the default seeds reach every case.
    fn check_coverage(&self, cases: Vec<Case>) {
        let mut counts = BTreeMap::<_, usize>::new();
        cases.into_iter().for_each(|case| *counts.entry(case).or_default() += 1);
        let statistics = self.hosts.iter().map(Host::get_statistics);
        let fetched_page_count: u64 = statistics.map(|host| host.fetched_page_count).sum();
        println!("{counts:?}, {fetched_page_count} fetched pages");
        if std::env::var_os(SEEDS_VARIABLE).is_none() {
            assert!(counts.len() == Case::DroppedFailure as usize + 1 && fetched_page_count > 0);
        }
    }
}

/// Prints how to replay a seed that fails.
pub struct SeedGuard(pub u64);

impl Drop for SeedGuard {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("replay with {SEEDS_VARIABLE}={}..{}", self.0, self.0 + 1);
        }
    }
}

pub fn read_seeds(default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var(SEEDS_VARIABLE) else { return default };
    let parse = |(start, end): (&str, &str)| Some(start.parse().ok()?..end.parse().ok()?);
    let seeds = text.split_once("..").and_then(parse).filter(|seeds| !seeds.is_empty());
    seeds.unwrap_or_else(|| panic!("{SEEDS_VARIABLE} is {text:?}; expected a range like 0..1000"))
}

/// The random steps of one database.
struct Run<'a> {
    fixture: &'a Fixture,
    generator: Generator,
    room: Room,
    host_index: usize,
    generate_plan: fn(&mut Generator) -> Plan,
}

impl<'a> Run<'a> {
    fn get_host(&self) -> &'a Host {
        &self.fixture.hosts[self.host_index]
    }

    async fn run_statement(&mut self, statement: Statement) {
        self.room.run_script(self.get_host(), vec![statement]).await;
    }

    fn generate_plans(&mut self) -> Vec<Plan> {
        let count = *[1, 1, 1, 2, 5, 12].choose(&mut self.generator.random).unwrap();
        (0..count).map(|_| (self.generate_plan)(&mut self.generator)).collect()
    }

    async fn run_plans(&mut self, plans: &[Plan], takes_over: bool) {
        let deliveries = [Delivery::Durable, Delivery::Gate, Delivery::LocalCommit];
        let delivery = *deliveries.choose(&mut self.generator.random).unwrap();
        self.room.run_plans(self.get_host(), plans, delivery, takes_over).await;
    }

    async fn run_queued_calls(&mut self) {
        let mut plans = self.generate_plans();
        let has_required_calls = self.generator.random.random_bool(0.08);
        for plan in plans.iter_mut().filter(|plan| plan.form == Form::Transaction) {
            if has_required_calls {
                plan.form = Form::Required;
            } else if self.host_index >= REFUSING_HOST_COUNT {
                // Without a refusal or a stop, the model predicts the result that nobody sees.
                plan.is_dropped = self.generator.random.random_bool(0.2);
            }
        }
        self.run_plans(&plans, false).await;
    }

    /// Queues calls behind a commit of more than `database_backlog_mib`, during a short stall.
    async fn fill_backlog(&mut self) {
        let sql = "REPLACE INTO t0 (id, number, payload) VALUES (1000, 0, ?1)";
        let statement =
            Statement { blob: self.generator.generate_blob(1_100_000), ..Statement::new(sql) };
        let plans =
            [vec![Plan::new(Form::Transaction, vec![statement])], self.generate_plans()].concat();
        self.fixture.cluster.inject_fault(None, Fault::Stall(SHORT_FAULT)).await;
        self.run_plans(&plans, false).await;
    }

    /// Opens the database on `host_index` while calls are in flight.
    async fn take_over(&mut self, host_index: usize) {
        let plans = [self.generate_plans(), self.generate_plans()].concat();
        let fault = match self.generator.random.random() {
            true => Fault::DropAcks(SHORT_FAULT),
            false => Fault::Stall(SHORT_FAULT),
        };
        self.fixture.cluster.inject_fault(None, fault).await;
        self.host_index = host_index;
        self.run_plans(&plans, true).await;
        self.room.compare_contents(self.get_host()).await;
    }

    async fn move_database(&mut self, host_index: usize) {
        // A host keeps the pages of a closed database, for its next open there.
        if self.generator.random.random() {
            let close = pagegate::binding::start_close(&self.room.database);
            await_with_timeout("a close", close).await.unwrap();
        }
        if self.generator.random.random() {
            self.fixture.hosts[host_index].discard_local_state(self.room.database.name().as_str());
        }
        self.host_index = host_index;
        self.room.move_to(self.get_host()).await;
    }

    async fn change_layout(&mut self, statement: Statement) {
        self.room.run_script(self.get_host(), vec![statement, Statement::new("VACUUM")]).await;
        self.room.reopen_model();
    }

    async fn run_step(&mut self) {
        let host_index = self.generator.random.random_range(0..self.fixture.hosts.len());
        match self.generator.random.random_range(0..100) {
            0..62 => self.run_queued_calls().await,
            62..74 => {
                let statement = self.generator.generate_pragma();
                self.run_statement(statement).await;
            }
            74..80 => {
                let statement = self.generator.generate_layout_change();
                self.change_layout(statement).await;
            }
            80..84 => self.fill_backlog().await,
            84..88 => self.take_over(host_index).await,
            88..95 => self.move_database(host_index).await,
            _ => {
                self.room.compare_contents(self.get_host()).await;
                self.run_statement(Statement::new(LAYOUT_QUERY)).await;
            }
        }
    }
}

async fn run_single_database(fixture: &Fixture, seed: u64) -> Vec<Case> {
    let (name, host_index) = (seed.to_string(), seed as usize % fixture.hosts.len());
    let setup_index = seed as usize / 2 % SETUPS.len();
    let room = Room::create(&fixture.cluster, &fixture.hosts[host_index], &name, setup_index).await;
    let mut run = Run {
        fixture,
        generator: Generator::new(seed),
        room,
        host_index,
        generate_plan: |it| it.generate_plan(false),
    };
    for script in run.generator.generate_schema() {
        run.room.run_script(run.get_host(), script).await;
    }
    for _ in 0..STEP_COUNT {
        run.run_step().await;
    }
    let host = run.get_host();
    run.room.verify_stored_contents(host).await;

    let export_path = fixture.cluster.get_scratch_path("export.db");
    host.export(&name, &export_path).await.unwrap();
    let export = Connection::open(export_path).unwrap();
    SETUPS[setup_index](&export).unwrap();
    assert_eq!(read_contents(&export).unwrap(), read_contents(&run.room.model.connection).unwrap());
    host.delete(&name).await.unwrap();
    std::mem::take(&mut run.room.cases)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_calls_have_the_same_results_as_on_stock_sqlite() {
    let (fixture, mut cases) = (Fixture::start().await, Vec::new());
    for seed in read_seeds(0..24) {
        let _guard = SeedGuard(seed);
        cases.extend(run_single_database(&fixture, seed).await);
    }
    fixture.check_coverage(cases);
}

/// Takes databases through the same schemas and hosts as those of the other threads. Most share
/// connections with those; some have another setup, and some change their connection.
async fn run_sharing_databases(fixture: &Fixture, seed: u64, thread_index: u64) -> Vec<Case> {
    let mut common = Generator::new(seed);
    let host_index = seed as usize % fixture.hosts.len();
    let mut runs = Vec::new();
    for index in 0..DATABASES_PER_THREAD {
        let name = format!("{seed}-{thread_index}-{index}");
        let setup_index = if (index, thread_index) == (0, 0) {
            seed as usize % SETUPS.len()
        } else {
            seed as usize / 4 % SETUPS.len()
        };
        let room =
            Room::create(&fixture.cluster, &fixture.hosts[host_index], &name, setup_index).await;
        let generator = Generator::new(!((seed * THREAD_COUNT + thread_index) << 8 | index as u64));
        runs.push(Run {
            fixture,
            generator,
            room,
            host_index,
            generate_plan: |it| it.generate_plan(true),
        });
    }
    // The other seeds have the schemas and settings that keep databases from sharing a connection.
    let select_statement = |statement: Statement| {
        let is_shareable = !statement.contains_any(&[
            "ANALYZE",
            "PRAGMA page_size",
            "PRAGMA auto_vacuum",
            "PRAGMA encoding",
        ]);
        (is_shareable || seed % 5 == 4).then_some(statement)
    };
    for script in common.generate_schema() {
        let script: Vec<_> = script.into_iter().filter_map(select_statement).collect();
        for run in &mut runs {
            run.room.run_script(run.get_host(), script.clone()).await;
        }
    }
    for _ in 0..STEP_COUNT / 2 {
        let (step, host_index) = (
            common.random.random_range(0..100),
            common.random.random_range(0..fixture.hosts.len()),
        );
        let schema_change = select_statement(common.generate_statement_of_kind(true));
        let layout_change = common.generate_layout_change();
        for run in &mut runs {
            match step {
                0..66 => run.run_queued_calls().await,
                66..74 if run.generator.random.random_bool(0.6) => {
                    let statement = match run.generator.random.random() {
                        true => run.generator.generate_setting(),
                        false => run.generator.generate_pragma(),
                    };
                    run.run_statement(statement).await;
                }
                74..80 if let Some(statement) = &schema_change => {
                    run.run_statement(statement.clone()).await
                }
                80..82 => run.change_layout(layout_change.clone()).await,
                82..85 => run.fill_backlog().await,
                85..89 => run.take_over(host_index).await,
                89..96 => run.move_database(host_index).await,
                _ => run.room.compare_contents(run.get_host()).await,
            }
        }
    }
    let mut cases = Vec::new();
    for mut run in runs {
        let host = run.get_host();
        run.room.verify_stored_contents(host).await;
        host.delete(run.room.database.name().as_str()).await.unwrap();
        cases.append(&mut run.room.cases);
    }
    cases
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shared_connections_have_the_same_results_as_own_ones() {
    let (fixture, mut cases) = (&Fixture::start().await, Vec::new());
    let runtime = &tokio::runtime::Handle::current();
    for seed in read_seeds(0..16) {
        let _guard = SeedGuard(seed);
        std::thread::scope(|scope| {
            let spawn_thread = |index| {
                scope.spawn(move || runtime.block_on(run_sharing_databases(fixture, seed, index)))
            };
            let threads: Vec<_> = (0..THREAD_COUNT).map(spawn_thread).collect();
            cases.extend(threads.into_iter().flat_map(|thread| thread.join().unwrap()));
        });
    }
    fixture.check_coverage(cases);
}

/// Alternates small transactions between databases that share their connections.
async fn run_small_transactions(fixture: &Fixture, seed: u64) -> Vec<(Case, bool)> {
    let (host_index, mut runs) = (seed as usize % fixture.hosts.len(), Vec::new());
    for index in 0..DATABASES_PER_THREAD {
        let (host, name) = (&fixture.hosts[host_index], format!("{seed}-{index}"));
        let mut room =
            Room::create(&fixture.cluster, host, &name, seed as usize % SETUPS.len()).await;
        room.run_script(host, SCHEMA.map(Statement::new).to_vec()).await;
        let generator = Generator::new(seed << 8 | index as u64);
        runs.push(Run { fixture, generator, room, host_index, generate_plan: generate_small_plan });
    }
    for _ in 0..STEP_COUNT {
        for run in &mut runs {
            let host_index = run.generator.random.random_range(0..fixture.hosts.len());
            match run.generator.random.random_range(0..100) {
                0..84 => run.run_queued_calls().await,
                84..88 => run.fill_backlog().await,
                88..93 => run.take_over(host_index).await,
                93..96 => run.move_database(host_index).await,
                _ => run.room.compare_contents(run.get_host()).await,
            }
        }
    }
    let mut cases = Vec::new();
    for mut run in runs {
        run.room.verify_stored_contents(run.get_host()).await;
        cases.append(&mut run.room.in_place_cases);
    }
    cases
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transactions_in_place_have_the_same_results_as_on_stock_sqlite() {
    let (fixture, mut counts) = (Fixture::start().await, BTreeMap::<_, usize>::new());
    for seed in read_seeds(0..10) {
        let _guard = SeedGuard(seed);
        for case in run_small_transactions(&fixture, seed).await {
            *counts.entry(case).or_default() += 1;
        }
    }
    println!("{counts:?}");
    // An older SQLite cannot reset its cache.
    if std::env::var_os(SEEDS_VARIABLE).is_none()
        && pagegate::rusqlite::version_number() >= 3_040_001
    {
        for case in [Case::Durable, Case::RolledBack, Case::Refused, Case::Dropped] {
            assert!(counts.contains_key(&(case, false)), "no call with lent pages was {case:?}");
        }
        for case in [Case::Durable, Case::RolledBack] {
            assert!(counts.contains_key(&(case, true)), "no successor was {case:?}");
        }
    }
}
