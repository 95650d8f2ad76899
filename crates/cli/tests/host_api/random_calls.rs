//! Random calls of every kind fail, miss pages, are refused and are cancelled. Stock SQLite runs only
//! those that were applied, so any trace of another one is a difference.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use pagegate::rusqlite::{self, Connection};
use pagegate::{BacklogPolicy, Database, Error, Host, Transaction};
use pagegate_protocol::admin::Fault;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::{TIMEOUT, TestCluster, UNTIL_CLEARED, await_with_timeout};
use crate::{query_value, run_durably, submit_sql};

/// About 3 MB. The module of each virtual table runs nested statements.
const SCHEMA: &str = "
    CREATE TABLE item (id INTEGER PRIMARY KEY, gold, padding); CREATE TABLE log (value);
    CREATE TABLE filler (bytes); CREATE VIRTUAL TABLE old USING fts4(body);
    CREATE VIRTUAL TABLE note USING fts5(body); CREATE VIRTUAL TABLE region USING rtree(id, low, high);
    WITH s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 4000)
    INSERT INTO item SELECT n, n * 7919 % 1000, format('word%d %.150c', n % 97, 'x') FROM s;
    CREATE INDEX item_gold ON item (gold); INSERT INTO old SELECT padding FROM item;
    INSERT INTO note SELECT padding FROM item; INSERT INTO region SELECT id, gold, gold + 1 FROM item;
    ANALYZE";

/// The first and the last statement of each call, for each kind of room.
const FRAMES: [[&str; 2]; 4] = [
    ["SELECT 1", "SELECT 1"],
    ["PRAGMA recursive_triggers = ON", "PRAGMA recursive_triggers = OFF"],
    [
        "CREATE TEMP TABLE staged (value); INSERT INTO staged VALUES (0);
         CREATE TEMP TRIGGER copy AFTER UPDATE ON main.item BEGIN UPDATE staged SET value = value + 1; END",
        "INSERT INTO log SELECT value FROM staged; DROP TRIGGER copy; DROP TABLE staged",
    ],
    ["CREATE TEMP TABLE staged AS SELECT 0 AS value", "DROP TABLE staged"],
];

/// `KEY` is a number below 97. None fails, unless it misses a page.
const STATEMENTS: &[&str] = &[
    "UPDATE item SET gold = gold + 1 WHERE id % 970 = KEY",
    "UPDATE item SET gold = gold + 1 FROM (SELECT id AS found FROM region WHERE high > KEY LIMIT 9000)
     WHERE id = found AND id = KEY",
    "UPDATE old SET body = body || ' word1' WHERE body MATCH 'wordKEY' AND docid < 1000",
    "UPDATE note SET body = body || ' word1' WHERE rowid % 970 = KEY",
    "DELETE FROM region WHERE low = KEY * 10",
    "UPDATE region SET low = low - 300 WHERE id % 970 = KEY",
    "INSERT INTO log SELECT count(*) FROM note('wordKEY')",
    "ALTER TABLE log ADD COLUMN extra; ALTER TABLE log DROP COLUMN extra",
    "INSERT INTO log SELECT query_only + 2 * ignore_check_constraints
     FROM pragma_query_only, pragma_ignore_check_constraints",
];

/// Statements for the rooms that have `staged`.
const STAGING_STATEMENTS: &[&str] = &[
    "UPDATE staged SET value = value + (SELECT sum(gold) FROM item WHERE id % 97 = KEY)",
    "UPDATE staged SET value = value + 1
     FROM (SELECT id FROM region WHERE high > KEY LIMIT 9000) WHERE id = KEY",
    "INSERT INTO log SELECT value FROM staged",
];

const CONNECTION_QUERY: &str = "SELECT format('%d %d %d %s', query_only, ignore_check_constraints,
        recursive_triggers, (SELECT group_concat(name) FROM temp.sqlite_schema))
    FROM pragma_query_only, pragma_ignore_check_constraints, pragma_recursive_triggers";
const LOG_QUERY: &str = "SELECT format('%s', group_concat(value)) FROM log";
const CONTENT_QUERY: &str = "SELECT format('%s %d %d %d %d', integrity_check,
        (SELECT sum(id * gold) FROM item), (SELECT sum(length(body)) FROM old('word1')),
        (SELECT sum(length(body)) FROM note('word1')), (SELECT sum(id * low) FROM region))
    FROM pragma_integrity_check";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Transaction,
    Execute,
    Repeatable,
    /// A `repeatable_transaction` whose future is dropped after this time.
    Cancelled(Duration),
}

#[derive(Clone, Debug)]
struct Plan {
    form: Form,
    statements: Vec<String>,
    ignores_errors: bool,
    returns_error: bool,
}

impl Plan {
    fn generate(random: &mut StdRng, frame: [&str; 2], would_wait: bool) -> Self {
        let has_staging = frame[0].contains("staged");
        let timeout_ms = if would_wait { 100 } else { random.random_range(0..4) };
        let cancelled = Form::Cancelled(Duration::from_millis(timeout_ms));
        let forms =
            [Form::Transaction, Form::Execute, Form::Repeatable, Form::Repeatable, cancelled];
        let returns_error = random.random_ratio(1, 4);
        let form =
            if would_wait && !returns_error { cancelled } else { *forms.choose(random).unwrap() };
        let choices = [STATEMENTS, if has_staging { STAGING_STATEMENTS } else { &[] }].concat();
        let mut statements = Vec::new();
        for _ in 0..random.random_range(1..4) {
            let sql = choices.choose(random).unwrap();
            statements.push(sql.replace("KEY", &random.random_range(1..97).to_string()));
        }
        let (first, last) = match random.random_range(0..6) {
            0 => ("PRAGMA ignore_check_constraints = ON", "PRAGMA ignore_check_constraints = OFF"),
            1 if returns_error => {
                ("PRAGMA reverse_unordered_selects = ON", "PRAGMA query_only = ON")
            }
            _ => ("SELECT 1", "SELECT 1"),
        };
        statements.insert(random.random_range(0..statements.len()), first.into());
        statements.insert(0, frame[0].into());
        statements.extend([frame[1].into(), last.into()]);
        Self { form, statements, ignores_errors: random.random(), returns_error }
    }

    fn run(&self, tx: &Transaction<'_>, error_count: &AtomicUsize) -> rusqlite::Result<()> {
        for sql in &self.statements {
            let result = tx.execute_batch(sql);
            error_count.fetch_add(result.is_err().into(), Relaxed);
            if !self.ignores_errors {
                result?;
            }
        }
        if self.returns_error { Err(rusqlite::Error::InvalidQuery) } else { Ok(()) }
    }
}

struct Room {
    db: Database,
    model: Connection,
    model_path: PathBuf,
    frame: [&'static str; 2],
    /// The number of statements that have failed, which only a miss causes.
    miss_count: Arc<AtomicUsize>,
    /// The number of calls that were refused or cancelled.
    rejected_count: usize,
}

impl Room {
    async fn open(host: &Host, name: &str, model_path: PathBuf, frame: [&'static str; 2]) -> Self {
        let (db, model) = (host.open(name).await.unwrap(), Connection::open(&model_path).unwrap());
        model.execute_batch("PRAGMA synchronous = OFF").unwrap();
        Self { db, model, model_path, frame, miss_count: Arc::default(), rejected_count: 0 }
    }

    async fn reopen(&mut self, host: &Host) {
        self.db.ticket().await.unwrap();
        let path = self.model_path.clone();
        let Self { db, model, .. } =
            Self::open(host, self.db.name().as_str(), path, self.frame).await;
        (self.db, self.model) = (db, model);
    }

    /// Returns whether the call was applied.
    async fn run_call(&mut self, plan: &Plan) -> bool {
        let (owned_plan, miss_count) = (plan.clone(), self.miss_count.clone());
        let closure = move |tx: &Transaction<'_>| owned_plan.run(tx, &miss_count);
        let result = match plan.form {
            Form::Transaction => Some(self.db.transaction(closure).await),
            Form::Execute => Some(self.db.execute(closure).await),
            Form::Repeatable => Some(self.db.repeatable_transaction(closure).await),
            Form::Cancelled(timeout) => {
                tokio::time::timeout(timeout, self.db.repeatable_transaction(closure)).await.ok()
            }
        };
        let Some(result) = result.filter(|it| !matches!(it, Err(Error::Refused))) else {
            self.rejected_count += 1;
            return false;
        };
        let result = result.unwrap().into_value_without_durability();
        assert_eq!(
            result.as_ref().err(),
            plan.returns_error.then_some(&rusqlite::Error::InvalidQuery)
        );
        result.is_ok()
    }

    async fn compare_query(&mut self, query: &str, plan: Option<&Plan>) {
        let actual = query_value::<String>(&mut self.db, query).await;
        assert_eq!(actual, query_model(&self.model, query), "{:?} after {plan:#?}", self.db);
    }

    async fn run_calls(&mut self, random: &mut StdRng, call_count: usize, would_wait: bool) {
        for _ in 0..call_count {
            let plan = Plan::generate(random, self.frame, would_wait);
            let is_applied = await_with_timeout("a call", self.run_call(&plan)).await;
            assert_eq!(self.db.get_stop_reason(), None, "{plan:#?}");
            if is_applied {
                self.model.execute_batch(&plan.statements.join(";")).unwrap();
            }
            let content_query = random.random_ratio(1, 16).then_some(CONTENT_QUERY);
            let queries = [Some(CONNECTION_QUERY), Some(LOG_QUERY), content_query];
            for query in queries.into_iter().flatten() {
                self.compare_query(query, Some(&plan)).await;
            }
        }
    }
}

fn query_model(model: &Connection, query: &str) -> String {
    model.query_row(query, [], |row| row.get(0)).unwrap()
}

async fn run_random_calls(backlog_policy: BacklogPolicy, seed: u64, reconnects: bool) {
    let mut random = StdRng::seed_from_u64(seed);
    let cluster = TestCluster::start().await;
    let first_host = cluster.connect_host().await;
    let connect_host = |page_cache_mib| {
        cluster.connect_host_with(move |config| {
            (config.page_cache_mib, config.sqlite_cache_kib) = (page_cache_mib, 64);
            (config.local_file_limit_mib, config.prefetch_mib_per_s) = (0, 0);
            (config.database_backlog_mib, config.backlog_policy) = (1, backlog_policy);
            config.durability_timeout = TIMEOUT;
        })
    };
    // An evicted page of a commit that is not durable could not be fetched while the backlog is full.
    let (small_host, large_host) = (connect_host(1).await, connect_host(64).await);
    let mut rooms = Vec::new();
    for (index, frame) in FRAMES.into_iter().enumerate() {
        let (name, path) = (index.to_string(), cluster.get_scratch_path(format!("{index}.db")));
        run_durably(&mut first_host.open_or_create(&name).await.unwrap(), SCHEMA).await;
        Connection::open(&path)
            .unwrap()
            .execute_batch(&format!("BEGIN; {SCHEMA}; COMMIT"))
            .unwrap();
        rooms.push(Room::open(&first_host, &name, path, frame).await);
    }
    for (host, has_full_backlog) in
        [(&small_host, false), (&large_host, true), (&small_host, false)]
    {
        for room in &mut rooms {
            room.reopen(host).await;
        }
        if has_full_backlog {
            // The nodes still serve pages.
            cluster.inject_fault(None, Fault::DropAcks(UNTIL_CLEARED)).await;
        }
        for room in &mut rooms {
            if has_full_backlog {
                let sql = "INSERT INTO filler VALUES (randomblob(1200000))";
                drop(submit_sql(&room.db, sql).await.unwrap());
            }
            if has_full_backlog && reconnects {
                cluster.inject_fault(None, Fault::Disconnect).await;
            }
            let would_wait = has_full_backlog && backlog_policy == BacklogPolicy::Wait;
            room.run_calls(&mut random, if has_full_backlog { 8 } else { 16 }, would_wait).await;
        }
        if !has_full_backlog {
            continue;
        }
        cluster.inject_fault(None, Fault::Clear).await;
        if reconnects {
            // The host then repeats its whole backlog at once.
            cluster.inject_fault(None, Fault::Disconnect).await;
        }
        // Each connection must also serve calls that succeed.
        for room in &mut rooms {
            room.db.ticket().await.unwrap();
            room.run_calls(&mut random, 4, false).await;
        }
    }
    for room in &mut rooms {
        room.reopen(&first_host).await;
        room.compare_query(LOG_QUERY, None).await;
        room.compare_query(CONTENT_QUERY, None).await;
        assert!(room.miss_count.load(Relaxed) > 0, "{:?} missed no page", room.db);
    }
    assert!(rooms.iter().any(|room| room.rejected_count > 0), "no call was refused or cancelled");
}

/// `PAGEGATE_TEST_SEED` selects other calls.
fn get_seed() -> u64 {
    std::env::var("PAGEGATE_TEST_SEED").map_or(1, |seed| seed.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_and_cancelled_calls_leave_no_trace() {
    run_random_calls(BacklogPolicy::Wait, get_seed(), false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_and_refused_calls_leave_no_trace() {
    run_random_calls(BacklogPolicy::Refuse, get_seed() + 1000, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_calls_leave_no_trace_across_reconnects_with_a_full_backlog() {
    run_random_calls(BacklogPolicy::Wait, get_seed() + 2000, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_calls_leave_no_trace_across_reconnects_with_a_full_backlog() {
    run_random_calls(BacklogPolicy::Refuse, get_seed() + 3000, true).await;
}
