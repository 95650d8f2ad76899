//! Runs commands on the public API of the Rust library.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use futures::FutureExt;
use pagegate::{
    CallError, Database, Error, Gated, Host, HostConfig, OpenOptions, OutputGate, Prefetch,
    StopReason, Transaction,
};
use parking_lot::Mutex;
use rusqlite::ErrorCode;

use super::{BurstCall, Command, Reply, Resolution};
use crate::chaos::history::{CallResult, Failure, Outcome};
use crate::chaos::script::{Script, ScriptResult, is_constraint_error};

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Refused => Self::Refused,
            Error::TooLarge { .. } => Self::TooLarge,
            Error::Stopped(StopReason::Fenced(generation)) => Self::Fenced(generation.into()),
            Error::Stopped(StopReason::DurabilityTimeout | StopReason::ImportTimeout(_)) => {
                Self::DurabilityTimeout
            }
            Error::Stopped(StopReason::RequiredCallFailed) => Self::RequiredCallFailed,
            Error::Unavailable(reason) => Self::Unavailable(reason),
            Error::NotFound(_) => Self::NotFound,
            Error::StaleEpoch { current, .. } => Self::StaleEpoch { current },
            error => Self::Unexpected(error.to_string()),
        }
    }
}

impl From<rusqlite::Error> for Failure {
    fn from(error: rusqlite::Error) -> Self {
        Self::Unexpected(error.to_string())
    }
}

/// Why the closure of a transaction returned an error.
#[derive(Debug)]
enum Abort {
    /// The workload asked for a rollback.
    Requested(ScriptResult),
    Sql(rusqlite::Error),
}

impl From<rusqlite::Error> for Abort {
    fn from(error: rusqlite::Error) -> Self {
        Self::Sql(error)
    }
}

type CommandResult = Result<(Reply, Option<Resolution>), Failure>;

pub(in crate::chaos) struct Library {
    host: Host,
    /// A database is absent while a command uses it.
    databases: Mutex<HashMap<usize, Database>>,
    prefetches: Mutex<HashMap<String, Prefetch>>,
}

impl Library {
    pub async fn connect(config_path: &Path) -> Result<Self, Error> {
        let host = Host::connect(HostConfig::from_file(config_path)?).await?;
        Ok(Self { host, databases: Mutex::default(), prefetches: Mutex::default() })
    }

    fn take_database(&self, handle: usize) -> Database {
        self.databases.lock().remove(&handle).expect("the commands of a handle are sequential")
    }

    pub async fn run_command(&self, command: Command) -> CommandResult {
        let host = &self.host;
        let reply = match command {
            Command::Open { handle, name, create, epoch } => {
                let _prefetch = self.prefetches.lock().remove(&name);
                let database = host.open_with(&name, OpenOptions { create, epoch }).await?;
                let ticket = database.ticket().id();
                self.databases.lock().insert(handle, database);
                Reply::Opened(ticket)
            }
            Command::Write { handle, .. }
            | Command::Read { handle, .. }
            | Command::Burst { handle, .. }
            | Command::Barrier { handle }
            | Command::Vacuum { handle }
            | Command::GetOutcome { handle, .. }
            | Command::ConfirmOwnership { handle } => {
                let mut database = self.take_database(handle);
                let result = run_on_database(&mut database, command).await;
                self.databases.lock().insert(handle, database);
                return result;
            }
            Command::Close { handle } => {
                self.take_database(handle).close().await.map(|()| Reply::Done)?
            }
            Command::Release { handle } => {
                self.databases.lock().remove(&handle);
                Reply::Done
            }
            Command::Delete { name } => host.delete(&name).await.map(|()| Reply::Done)?,
            Command::GetStatus { name } => {
                let status = host.get_database_status(&name).await?;
                Reply::Status { generation: status.generation, sequence: status.commit_sequence }
            }
            Command::List => Reply::Names(
                host.list("").await?.iter().map(|it| it.name.as_str().into()).collect(),
            ),
            Command::Export { name, path } => {
                host.export(&name, path).await.map(|()| Reply::Done)?
            }
            Command::Import { name, path } => {
                host.import(path, &name).await.map(|()| Reply::Done)?
            }
            Command::Prefetch { name } => {
                let prefetch = host.prefetch(&name).await?;
                self.prefetches.lock().insert(name, prefetch);
                Reply::Done
            }
            Command::DiscardLocalState { name } => {
                host.discard_local_state(&name);
                Reply::Done
            }
            Command::GetPeakBacklog => {
                Reply::PeakBacklogBytes(host.get_statistics().peak_backlog_bytes)
            }
        };
        Ok((reply, None))
    }
}

/// Runs `script` through one of the calls that can, chosen at random.
async fn run_script(
    database: &mut Database,
    script: Script,
    rolls_back: bool,
    autocommit: bool,
) -> Result<Gated<Result<ScriptResult, Abort>>, Error> {
    let choice = rand::random_range(0..1000);
    let is_repeatable = !autocommit && choice < 200;
    let has_own_begin = !autocommit && (200..400).contains(&choice);
    let run_count = Arc::new(AtomicU32::new(0));
    let closure = move |transaction: &Transaction<'_>| {
        let run_count = run_count.fetch_add(1, Ordering::Relaxed) + 1;
        has_own_begin.then(|| transaction.execute("BEGIN", [])).transpose()?;
        let mut result = script.run_with(|sql| transaction.prepare_cached(sql))?;
        // With `rolls_back`, the library must undo what SQLite has committed here.
        has_own_begin.then(|| transaction.execute("COMMIT", [])).transpose()?;
        result.run_count = (!is_repeatable).then_some(run_count);
        if rolls_back { Err(Abort::Requested(result)) } else { Ok(result) }
    };
    match () {
        () if is_repeatable => database.repeatable_transaction(closure).await,
        () if autocommit || has_own_begin => database.execute(closure).await,
        () => database.transaction(closure).await,
    }
}

/// Receives the results through an output gate.
async fn run_burst(
    database: &Database,
    calls: Vec<BurstCall>,
    is_required: bool,
) -> Result<Reply, Failure> {
    let mut results = vec![CallResult::Dropped; calls.len()];
    let (gate, mut receiver) = OutputGate::with_default_capacity();
    for (index, BurstCall { script, is_dropped, .. }) in calls.into_iter().enumerate() {
        let closure = move |transaction: &Transaction<'_>| {
            script.run_with(|sql| transaction.prepare_cached(sql))
        };
        let call = match is_required {
            true => database.required_transaction(closure),
            false => database.transaction(closure),
        };
        if !is_dropped {
            gate.try_push((index, call)).expect("a burst fits the default capacity");
        }
    }
    let barrier = database.ticket();
    drop(gate);
    while let Some((index, result)) = receiver.receive().await {
        results[index] = match result {
            Ok(_) => CallResult::Durable,
            Err(CallError::Unknown { ticket, .. }) => CallResult::Unknown(ticket.to_string()),
            Err(CallError::MapFailed(error)) => return Err(error.into()),
            Err(CallError::RolledBack(error)) if !is_constraint_error(&error) => {
                return Err(error.into());
            }
            Err(CallError::RolledBack(_) | CallError::NotApplied(_)) => CallResult::NotApplied,
        };
    }
    Ok(Reply::Burst { results, barrier: barrier.await.err().map(Failure::from) })
}

/// Returns whether `error` reports that the commit at the reset of an abandoned statement failed.
/// SQLite's own error is not available there.
fn is_failed_reset(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::OperationAborted)
        && error.to_string().contains("rolled back after it had returned rows")
}

async fn run_on_database(database: &mut Database, command: Command) -> CommandResult {
    let commits_at_reset = matches!(&command,
        Command::Write { script, autocommit: true, .. } if script.has_abandoned_statement());
    let gated = match command {
        Command::Write { script, rolls_back, autocommit, .. } => {
            run_script(database, script, rolls_back, autocommit).await?
        }
        Command::Read { script, .. } => run_script(database, script, false, false).await?,
        Command::Vacuum { .. } => {
            let call = database.execute(|transaction| {
                let result = Script::default().run_with(|sql| transaction.prepare_cached(sql))?;
                Ok(transaction.execute_batch("VACUUM").map(|()| result)?)
            });
            call.await?
        }
        Command::Burst { calls, is_required, .. } => {
            return Ok((run_burst(database, calls, is_required).await?, None));
        }
        Command::Barrier { .. } => {
            return Ok(database.ticket().await.map(|()| (Reply::Done, None))?);
        }
        Command::GetOutcome { ticket, .. } => {
            let outcome = match database.get_outcome(ticket.parse()?) {
                Ok(pagegate::Outcome::Survived) => Outcome::Survived,
                Ok(pagegate::Outcome::Lost) => Outcome::Lost,
                Ok(pagegate::Outcome::Expired) => Outcome::Expired,
                result => return Err(Failure::Unexpected(format!("the outcome is {result:?}"))),
            };
            return Ok((Reply::Outcome(outcome), None));
        }
        Command::ConfirmOwnership { .. } => {
            return Ok(database.confirm_ownership().await.map(|()| (Reply::Done, None))?);
        }
        _ => unreachable!("the command does not borrow a database"),
    };
    let (result, ticket) = gated.into_parts_without_durability();
    let (result, own_ticket) = match result {
        Ok(result) => (result, None),
        Err(Abort::Requested(result)) => (result, Some(ticket.id())),
        Err(Abort::Sql(error))
            if is_constraint_error(&error) || commits_at_reset && is_failed_reset(&error) =>
        {
            return Ok((Reply::Rejected { ticket: Some(ticket.id()) }, None));
        }
        Err(Abort::Sql(error)) => return Err(error.into()),
    };
    let reply = Reply::Gated { ticket: ticket.id(), own_ticket, result };
    let resolution = ticket.map(move |result| match result {
        // The ticket of a rolled-back call fails so once the state that the call read is durable.
        Err(Error::RolledBack) if own_ticket.is_some() => Ok(()),
        Ok(()) if own_ticket.is_some() => {
            Err(Failure::Unexpected("the ticket of a rollback resolved".into()))
        }
        result => Ok(result?),
    });
    Ok((reply, Some(resolution.boxed())))
}
