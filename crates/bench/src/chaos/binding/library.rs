//! Runs commands on the public API of the Rust library.

use std::collections::HashMap;
use std::path::Path;

use futures::{FutureExt, TryFutureExt};
use pagegate::{Database, Error, Gated, Host, HostConfig, OpenOptions, StopReason};
use parking_lot::Mutex;

use super::{Command, Reply, Resolution};
use crate::chaos::history::{Failure, Outcome};
use crate::chaos::script::{Script, ScriptResult};

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Refused => Self::Refused,
            Error::TooLarge { .. } => Self::TooLarge,
            Error::Stopped(StopReason::Fenced(generation)) => Self::Fenced(generation.into()),
            Error::Stopped(StopReason::DurabilityTimeout) => Self::DurabilityTimeout,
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
}

impl Library {
    pub async fn connect(config_path: &Path) -> Result<Self, Error> {
        let host = Host::connect(HostConfig::from_file(config_path)?).await?;
        Ok(Self { host, databases: Mutex::default() })
    }

    fn take_database(&self, handle: usize) -> Database {
        self.databases.lock().remove(&handle).expect("the commands of a handle are sequential")
    }

    pub async fn run_command(&self, command: Command) -> CommandResult {
        let host = &self.host;
        let reply = match command {
            Command::Open { handle, name, create, epoch } => {
                let database = host.open_with(&name, OpenOptions { create, epoch }).await?;
                let ticket = database.ticket().id();
                self.databases.lock().insert(handle, database);
                Reply::Opened(ticket)
            }
            Command::Write { handle, .. }
            | Command::Read { handle, .. }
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
            Command::List => {
                Reply::Names(host.list().await?.iter().map(|it| it.name.as_str().into()).collect())
            }
            Command::Export { name, path } => {
                host.export(&name, path).await.map(|()| Reply::Done)?
            }
            Command::Import { name, path } => {
                host.import(path, &name).await.map(|()| Reply::Done)?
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

/// Runs `script` in a pooled transaction in half of the calls. Returns `None` if the caller has to
/// run it on the database's own connection.
async fn try_pooled(
    database: &mut Database,
    script: &Script,
    rolls_back: bool,
) -> Result<Option<Gated<rusqlite::Result<ScriptResult>>>, Error> {
    if rand::random() {
        return Ok(None);
    }
    let gated =
        database.pooled_transaction(|transaction| match script.run_pooled(transaction)? {
            Some(result) if rolls_back => Err(Abort::Requested(result)),
            result => Ok(result),
        });
    let mut has_run = true;
    let gated = gated.await?.map(|result| match result {
        Ok(Some(result)) | Err(Abort::Requested(result)) => Ok(result),
        Ok(None) => {
            has_run = false;
            Err(rusqlite::Error::InvalidQuery)
        }
        Err(Abort::Sql(error)) => Err(error),
    });
    Ok(has_run.then_some(gated))
}

async fn run_on_database(database: &mut Database, command: Command) -> CommandResult {
    let gated: Gated<rusqlite::Result<ScriptResult>> = match command {
        Command::Write { ref script, rolls_back, .. }
            if let Some(gated) = try_pooled(database, script, rolls_back).await? =>
        {
            gated
        }
        Command::Read { ref script, .. }
            if let Some(gated) = try_pooled(database, script, false).await? =>
        {
            gated
        }
        Command::Write { script, rolls_back, .. } => {
            let gated = database.transaction(|transaction| {
                let result = script.run_on(transaction)?;
                if rolls_back { Err(Abort::Requested(result)) } else { Ok(result) }
            });
            gated.await?.map(|result| match result {
                Ok(result) | Err(Abort::Requested(result)) => Ok(result),
                Err(Abort::Sql(error)) => Err(error),
            })
        }
        Command::Read { script, .. } => database.execute(|it| script.run_on(it)).await?,
        Command::Vacuum { .. } => {
            let gated = database.execute(|connection| {
                let result = Script::default().run_on(connection)?;
                connection.execute_batch("VACUUM").map(|()| result)
            });
            gated.await?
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
    let reply = Reply::Gated { ticket: ticket.id(), result: result? };
    Ok((reply, Some(ticket.err_into().boxed())))
}
