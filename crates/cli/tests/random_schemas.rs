//! Databases that share connections make random schema changes, temporary or not, of which most are
//! undone. After each call, every database must compile and run statements as stock SQLite does.
//!
//! Every call is awaited and no fault is injected, so a seed determines all results.
//! `PAGEGATE_TEST_SEED` selects other calls.

mod support;

use pagegate::rusqlite::{self, Connection};
use pagegate::{Database, Host, Transaction};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use support::{TestCluster, await_with_timeout};

const ROUND_COUNT: usize = 16;
const DATABASE_COUNT: usize = 4;
const CALLS_PER_ROUND: usize = 12;

const SCHEMA: &str = "CREATE TABLE item (id); CREATE TABLE audit (label); CREATE TABLE spare (id)";

/// A statement may be invalid for the current schema; its error is then compared.
const SCHEMA_CHANGES: &[&str] = &[
    "CREATE TABLE added (id)",
    "CREATE VIEW summary AS SELECT id AS total FROM item",
    "CREATE INDEX item_id ON item (id)",
    "CREATE TRIGGER stored AFTER INSERT ON item BEGIN INSERT INTO audit VALUES ('stored'); END",
    "ALTER TABLE spare ADD COLUMN extra",
    "DROP TABLE spare",
];

const CONNECTION_CHANGES: &[&str] = &[
    "CREATE TEMP TRIGGER noted AFTER INSERT ON item BEGIN INSERT INTO audit VALUES ('noted'); END",
    "CREATE TEMP TABLE staged (id)",
    "CREATE TEMP VIEW recent AS SELECT id FROM item",
];

/// They are only compiled, because SQLite notices a stale schema as soon as a statement runs.
const SCHEMA_PROBES: &[&str] = &[
    "SELECT * FROM added",
    "SELECT * FROM summary",
    "SELECT * FROM item INDEXED BY item_id WHERE id = 1",
    "SELECT * FROM spare",
    "SELECT * FROM staged",
    "SELECT * FROM recent",
];

/// The columns or the error of each probe, and the rows that triggers have written.
type Observation = (Vec<Result<Vec<String>, String>>, String);

/// Compiles the probes, and fires the triggers. A `Connection` and a `Transaction` have no common trait.
macro_rules! observe_connection {
    ($connection:expr) => {{
        let list_columns = |sql: &&str| {
            let statement = $connection.prepare(sql).map_err(|error| error.to_string())?;
            Ok(statement.column_names().into_iter().map(str::to_owned).collect())
        };
        let columns = SCHEMA_PROBES.iter().map(list_columns).collect();
        $connection.execute_batch("DELETE FROM audit; INSERT INTO item VALUES (1)").unwrap();
        let sql = "SELECT format('%s', group_concat(label)) FROM (SELECT * FROM audit ORDER BY 1)";
        let labels = $connection.query_row(sql, [], |row| row.get(0));
        labels.map(|labels| -> Observation { (columns, labels) })
    }};
}

fn run_script(
    script: &[&str],
    execute: impl Fn(&str) -> rusqlite::Result<()>,
) -> Vec<Result<(), String>> {
    script.iter().map(|sql| execute(sql).map_err(|error| error.to_string())).collect()
}

#[derive(Debug)]
struct Plan {
    script: Vec<&'static str>,
    /// Whether the call is an `execute`, in which SQLite commits each statement.
    is_autocommit: bool,
    is_undone: bool,
}

impl Plan {
    fn generate(random: &mut StdRng) -> Self {
        let (is_autocommit, is_undone) = (random.random_bool(0.6), random.random_bool(0.7));
        let changes_connection = random.random_bool(0.4);
        let choices = if changes_connection { CONNECTION_CHANGES } else { SCHEMA_CHANGES };
        let length = random.random_range(1..3);
        let script = (0..length).map(|_| *choices.choose(random).unwrap()).collect();
        Self { script, is_autocommit, is_undone }
    }
}

/// The error of a closure: the results of its script if it asks for the undo.
#[derive(Debug)]
enum Abort {
    Requested(Vec<Result<(), String>>),
    Failed(rusqlite::Error),
}

impl From<rusqlite::Error> for Abort {
    fn from(error: rusqlite::Error) -> Self {
        Self::Failed(error)
    }
}

struct Room {
    database: Database,
    model: Connection,
}

impl Room {
    async fn create(host: &Host, name: &str) -> Self {
        let database = host.open_or_create(name).await.unwrap();
        database.transaction(|tx| tx.execute_batch(SCHEMA)).durable().await.unwrap();
        let model = Connection::open_in_memory().unwrap();
        model.execute_batch(SCHEMA).unwrap();
        Self { database, model }
    }

    async fn run_call(&self, plan: &Plan, context: &str) {
        let (script, is_undone) = (plan.script.clone(), plan.is_undone);
        let closure = move |tx: &Transaction<'_>| {
            let results = run_script(&script, |sql| tx.execute_batch(sql));
            if is_undone { Err(Abort::Requested(results)) } else { Ok(results) }
        };
        let call = match plan.is_autocommit {
            true => self.database.execute(closure),
            false => self.database.transaction(closure),
        };
        let gated = await_with_timeout("a call", call).await.expect(context);
        // A call that ends with a temporary object fails.
        let keeps_object = !is_undone && plan.script[0].contains("TEMP");
        let actual = match gated.into_value_without_durability() {
            Ok(results) | Err(Abort::Requested(results)) => results,
            Err(Abort::Failed(error)) if keeps_object => {
                return assert!(error.to_string().contains("temporary"), "{context}: {error}");
            }
            Err(Abort::Failed(error)) => panic!("{context}: {error}"),
        };
        assert!(!keeps_object, "{context}");
        self.model.execute_batch("BEGIN").unwrap();
        let expected = run_script(&plan.script, |sql| self.model.execute_batch(sql));
        assert_eq!(actual, expected, "{context}");
        self.model.execute_batch(if is_undone { "ROLLBACK" } else { "COMMIT" }).unwrap();
    }

    /// Each thread has its own slot in the pool. With `is_repeatable`, all databases use this thread's.
    async fn compare_connections(&mut self, is_repeatable: bool, context: &str) {
        let observe = |tx: &Transaction<'_>| observe_connection!(tx);
        let call = async {
            match is_repeatable {
                true => self.database.repeatable_transaction(observe).await,
                false => self.database.transaction(observe).await,
            }
        };
        let gated = await_with_timeout("a probe", call).await.expect(context);
        let (actual, name) = (gated.into_value_without_durability(), self.database.name());
        let expected = observe_connection!(self.model).unwrap();
        assert_eq!(actual, Ok(expected), "{name} after {context}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn temporary_and_undone_schema_changes_reach_no_later_call() {
    let seed = std::env::var("PAGEGATE_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    // A database that has changed its schema leaves its pool, so each round has new ones.
    for round_index in 0..ROUND_COUNT {
        let mut rooms = Vec::new();
        for index in 0..DATABASE_COUNT {
            let mut room = Room::create(&host, &format!("{round_index}/{index}")).await;
            room.compare_connections(false, "its creation").await;
            rooms.push(room);
        }
        for _ in 0..CALLS_PER_ROUND {
            let (room, plan) = (rooms.choose(&mut random).unwrap(), Plan::generate(&mut random));
            let context = format!("{plan:?} on {}, seed {seed}", room.database.name());
            room.run_call(&plan, &context).await;
            for room in &mut rooms {
                room.compare_connections(random.random(), &context).await;
            }
        }
    }
}
