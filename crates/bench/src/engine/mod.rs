//! The systems under test, behind the one interface that the load generator drives.

mod calls;
pub mod handler;
pub mod pagegate;
#[cfg(feature = "slatedb")]
pub mod slatedb;
pub mod sqlite;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use pagegate_host::CallTrace;
use serde::{Deserialize, Serialize};

use crate::control::Setup;
use crate::metrics::Arrival;
use crate::schedule::Schedule;
use crate::verification::Outcomes;
use handler::Handler;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EngineKind {
    Pagegate,
    /// Stock SQLite on `:memory:`. Nothing is durable.
    SqliteMemory,
    /// Stock SQLite on local files in WAL mode, with no remote copy.
    SqliteWal,
    /// SlateDB, with key writes of the size of each transaction's changes.
    Slatedb,
}

/// How the `pagegate` engine makes a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CallForm {
    /// `transaction`, on library threads. The actor continues without awaiting the local commit.
    Queued,
    /// `transaction`, on library threads. The actor awaits each local commit.
    Awaited,
    /// `repeatable_transaction`, on the actor's tokio worker.
    Repeatable,
    /// A message to `spawn_handler`, whose callback records the result on a library thread.
    Handler,
}

/// What an engine is built from.
pub struct Environment {
    pub setup: Setup,
    pub schedule: &'static Schedule,
    /// A directory that only this host uses.
    pub directory: PathBuf,
    pub thread_count: u32,
    pub runtime: tokio::runtime::Handle,
}

/// Why an arrival did not complete.
#[derive(Debug)]
pub enum ExecutionError {
    /// Nothing was applied, and the transaction is retried.
    Refused,
    /// Nothing was applied. The arrival fails, and the next one opens the database again.
    NotApplied(String),
    /// As `NotApplied`, but only a later session can tell from `ticket_id` whether it was applied.
    Unknown { ticket_id: String, reason: String },
    /// The run fails.
    Fatal(anyhow::Error),
}

/// The key of a call in its gate.
pub struct Submission {
    pub arrival: Arrival,
    /// The database's number of commits after the call, over all sessions, if the actor has learned it.
    pub commit_count: Option<u64>,
    pub trace: Option<CallTrace>,
}

impl From<Arrival> for Submission {
    fn from(arrival: Arrival) -> Self {
        Self { arrival, commit_count: None, trace: None }
    }
}

/// A call that its gate has released, and its result.
pub type Completion = (Submission, Result<(), ExecutionError>);

/// The futures of an engine run on the tokio runtime. The other methods may block, and run on
/// threads of their own.
pub trait Engine: Send + Sync + Sized + 'static {
    /// An open database.
    type Session: Send + 'static;
    /// A transaction that is submitted, and not yet durable.
    type Call: Send;
    /// A queue that releases a session's calls in order, each once it is durable.
    type Gate: Send + Sync + 'static;
    type Receiver: Send + 'static;

    /// Whether a database can change hosts. Otherwise a `move` and a `delete` are a `reopen`.
    const CAN_MOVE: bool = false;

    fn create(environment: Environment) -> Result<Self>;

    /// Returns the sentences that the report prints about this engine.
    fn list_notes(&self) -> Vec<String>;

    fn seed_database(&self, actor: u32) -> Result<()>;

    /// Deletes the database if it exists. Only an engine with `CAN_MOVE` is asked to.
    fn delete_database(&self, _actor: u32) -> Result<()> {
        anyhow::bail!("this engine deletes no database")
    }

    /// Copies the pages for the next open. Only an engine with `CAN_MOVE` is asked to.
    fn prefetch_database(&self, _actor: u32) -> impl Future<Output = Result<()>> + Send {
        async { anyhow::bail!("this engine prefetches no database") }
    }

    fn open_session(
        &self,
        actor: u32,
    ) -> impl Future<Output = Result<Self::Session, ExecutionError>> + Send;

    /// Submits the transaction of `arrival`. If the arrival is sampled, returns after its local commit.
    /// Returns no call if the transaction is already complete. A refusal is returned here, never by
    /// the gate.
    fn submit_call(
        &self,
        session: &mut Self::Session,
        actor: u32,
        arrival: Arrival,
    ) -> impl Future<Output = Result<(Submission, Option<Self::Call>), ExecutionError>> + Send;

    /// Returns the handler that takes the session's arrivals, in place of `submit_call` and a gate.
    fn spawn_handler(
        &self,
        _session: &Self::Session,
        _actor: u32,
        _on_reply: impl FnMut(Completion, Option<Instant>) + Send + 'static,
    ) -> Option<Handler> {
        None
    }

    fn create_gate() -> (Self::Gate, Self::Receiver);

    /// Waits only while the gate is full.
    fn push_call(
        gate: &Self::Gate,
        submission: Submission,
        call: Self::Call,
    ) -> impl Future<Output = ()> + Send;

    /// Returns `None` once the gate is dropped and empty.
    fn receive_result(
        receiver: &mut Self::Receiver,
    ) -> impl Future<Output = Option<Completion>> + Send;

    /// Closes a session whose calls all have their results.
    fn close_session(&self, actor: u32, session: Self::Session) -> impl Future<Output = ()> + Send;

    fn discard_local_state(&self, _actor: u32) {}

    /// Returns the number of commits of the database, over all sessions.
    fn get_commit_count(_session: &Self::Session) -> u64 {
        0
    }

    /// Decides the unknown outcomes of earlier sessions.
    fn resolve_outcomes(&self, _session: &Self::Session, _outcomes: &mut Outcomes) -> Result<()> {
        Ok(())
    }

    /// Returns the current and the peak bytes that are committed but not durable.
    fn get_backlog_bytes(&self) -> (u64, u64) {
        (0, 0)
    }

    /// Ends the load phase. `sessions` are the databases that are still open, with their actors.
    fn prepare_verification(&mut self, sessions: Vec<(u32, Self::Session)>) -> Result<()>;

    fn verify_database(&self, actor: u32, outcomes: Outcomes) -> Result<()>;
}
