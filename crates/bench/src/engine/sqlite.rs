//! The baselines on stock SQLite: `sqlite-memory` and `sqlite-wal`.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rusqlite::{Connection, ffi};

use super::{Completion, Engine, EngineKind, Environment, ExecutionError, Submission};
use crate::metrics::Arrival;
use crate::seeding::{seed_database, seed_file};
use crate::verification::{Outcomes, verify_database};

const WAL_PRAGMAS: &str =
    "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL";

/// Turns off the statistics whose global mutex serializes every allocation of every thread.
/// Call it before any other use of SQLite, while no other thread can use it.
pub fn disable_memory_statistics() -> Result<()> {
    // SAFETY: SQLITE_CONFIG_MEMSTATUS takes one int. No other thread uses SQLite, and the call
    // returns SQLITE_MISUSE without effect if SQLite is already initialized.
    let code = unsafe { ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as std::ffi::c_int) };
    ensure!(code == ffi::SQLITE_OK, "sqlite3_config(SQLITE_CONFIG_MEMSTATUS) returned {code}");
    Ok(())
}

pub struct SqliteEngine {
    environment: Environment,
    /// The `:memory:` databases that are closed as far as the workload is concerned.
    closed_connections: Mutex<HashMap<u32, Connection>>,
}

impl SqliteEngine {
    /// Returns `None` for `sqlite-memory`.
    fn get_path(&self, actor: u32) -> Option<PathBuf> {
        let is_file = self.environment.setup.engine == EngineKind::SqliteWal;
        is_file.then(|| self.environment.directory.join(format!("{actor}.db")))
    }

    fn open_connection(&self, actor: u32) -> Result<Connection> {
        let connection = match self.get_path(actor) {
            Some(path) => {
                let connection = Connection::open(path)?;
                connection.execute_batch(WAL_PRAGMAS)?;
                connection
            }
            None => self.closed_connections.lock().remove(&actor).context("it is already open")?,
        };
        let capacity = self.environment.schedule.workload.compute_statement_cache_capacity();
        connection.set_prepared_statement_cache_capacity(capacity);
        Ok(connection)
    }

    fn close_connection(&self, actor: u32, connection: Connection) {
        if self.get_path(actor).is_none() {
            self.closed_connections.lock().insert(actor, connection);
        }
    }
}

impl Engine for SqliteEngine {
    type Session = Connection;
    /// A transaction is complete when it commits, so none enters a gate.
    type Call = Infallible;
    type Gate = ();
    type Receiver = ();

    fn create(environment: Environment) -> Result<Self> {
        disable_memory_statistics()?;
        Ok(Self { environment, closed_connections: Mutex::default() })
    }

    fn list_notes(&self) -> Vec<String> {
        let storage = match self.environment.setup.engine {
            EngineKind::SqliteWal => format!("local files with `{WAL_PRAGMAS}`"),
            _ => ":memory:".to_owned(),
        };
        vec![format!(
            "Stock SQLite {} on {storage}, with memory statistics off. A transaction counts as \
             durable when it commits, without an fsync or a remote copy. A move is a reopen.",
            rusqlite::version()
        )]
    }

    fn seed_database(&self, actor: u32) -> Result<()> {
        let schedule = self.environment.schedule;
        if let Some(path) = self.get_path(actor) {
            return seed_file(&path, &schedule.workload, schedule.seed, actor);
        }
        let connection = Connection::open_in_memory()?;
        seed_database(&connection, &schedule.workload, schedule.seed, actor)?;
        self.close_connection(actor, connection);
        Ok(())
    }

    async fn open_session(&self, actor: u32) -> Result<Connection, ExecutionError> {
        self.open_connection(actor).map_err(ExecutionError::Fatal)
    }

    async fn submit_call(
        &self,
        connection: &mut Connection,
        actor: u32,
        arrival: Arrival,
    ) -> Result<(Submission, Option<Infallible>), ExecutionError> {
        let schedule = self.environment.schedule;
        let request = schedule.draw_request(actor, arrival.sequence);
        let result = schedule.get_program(&request).run_transaction(connection, &request.values);
        result.map_err(|error| ExecutionError::Fatal(error.into()))?;
        Ok((arrival.into(), None))
    }

    fn create_gate() -> ((), ()) {
        ((), ())
    }

    async fn push_call((): &(), _submission: Submission, call: Infallible) {
        match call {}
    }

    async fn receive_result((): &mut ()) -> Option<Completion> {
        None
    }

    async fn close_session(&self, actor: u32, connection: Connection) {
        self.close_connection(actor, connection);
    }

    fn prepare_verification(&mut self, sessions: Vec<(u32, Connection)>) -> Result<()> {
        for (actor, connection) in sessions {
            self.close_connection(actor, connection);
        }
        Ok(())
    }

    fn verify_database(&self, actor: u32, outcomes: Outcomes) -> Result<()> {
        verify_database(&self.open_connection(actor)?, self.environment.schedule, actor, &outcomes)
    }
}
