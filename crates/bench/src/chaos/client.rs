//! The public API of a binding, with every call and result recorded.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pagegate::{OpenOptions, TicketId};
use parking_lot::Mutex;
use rusqlite::{Connection, OpenFlags};
use tokio::task::JoinSet;

use super::binding::{Binding, Capability, Command, Reply};
use super::contents::{TABLE_COUNT, Write, WriteId};
use super::history::{Event, Failure, Recorder, Request, Response};
use super::script::Script;

const NO_TABLES: [bool; TABLE_COUNT] = [false; TABLE_COUNT];

impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Self {
        Self::Unexpected(error.to_string())
    }
}

/// A method whose command the binding lacks does nothing.
pub(super) struct Client {
    binding: Binding,
    pub recorder: Recorder,
    /// The tasks that record the results of tickets.
    waiters: Mutex<JoinSet<()>>,
}

/// An open database. Dropping it does not close the database, which flushes in the background.
pub(super) struct Handle {
    client: Arc<Client>,
    name: String,
    /// The index of the call that opened it.
    open_index: usize,
    pub epoch: u64,
    is_stopped: Arc<AtomicBool>,
}

impl Client {
    pub fn new(binding: Binding, recorder: Recorder) -> Arc<Self> {
        Arc::new(Self { binding, recorder, waiters: Mutex::default() })
    }

    pub async fn wait_for_tickets(&self) {
        let waiters = std::mem::take(&mut *self.waiters.lock());
        waiters.join_all().await;
    }

    /// Runs a command whose reply has no ticket.
    async fn run_command(&self, command: Command) -> Result<Reply, Failure> {
        Ok(self.binding.run_command(command).await?.0)
    }

    /// Returns whether the call succeeded.
    fn finish_call(&self, index: usize, result: Result<Response, Failure>) -> bool {
        let is_ok = result.is_ok();
        let response = result.unwrap_or_else(Response::Failed);
        self.recorder.record_event(&Event::Return { index, response });
        is_ok
    }

    pub async fn open_database(
        self: &Arc<Self>,
        name: &str,
        options: OpenOptions,
    ) -> Option<Handle> {
        let OpenOptions { create, epoch } = options;
        let open_index = self.recorder.record_call(name, None, Request::Open { create, epoch });
        let command = Command::Open { handle: open_index, name: name.into(), create, epoch };
        let result = self.run_command(command).await;
        let handle = match &result {
            Ok(Reply::Opened(ticket)) => Some(Handle {
                client: self.clone(),
                name: name.into(),
                open_index,
                epoch: ticket.generation.epoch,
                is_stopped: Arc::default(),
            }),
            _ => None,
        };
        self.finish_call(open_index, result.and_then(|reply| convert_reply(reply, NO_TABLES)));
        handle
    }

    async fn run_host_call(
        &self,
        capability: Capability,
        name: &str,
        request: Request,
        command: Command,
    ) {
        if self.binding.has_capability(capability) {
            let index = self.recorder.record_call(name, None, request);
            let result = self.run_command(command).await.and_then(|reply| match reply {
                Reply::Names(names) if names.iter().any(|it| it == name) => Ok(Response::Done),
                Reply::Names(_) => Err(Failure::NotFound),
                reply => convert_reply(reply, NO_TABLES),
            });
            self.finish_call(index, result);
        }
    }

    pub async fn delete_database(&self, name: &str) {
        let command = Command::Delete { name: name.into() };
        self.run_host_call(Capability::Catalog, name, Request::Delete, command).await;
    }

    pub async fn query_status(&self, name: &str) {
        let command = Command::GetStatus { name: name.into() };
        self.run_host_call(Capability::GetStatus, name, Request::GetStatus, command).await;
    }

    /// Lists all databases, and records whether `name` is among them.
    pub async fn find_in_list(&self, name: &str) {
        self.run_host_call(Capability::Catalog, name, Request::List, Command::List).await;
    }

    /// Exports the database and reads the file with stock SQLite. Returns false if the store did
    /// not answer.
    pub async fn export_database(&self, name: &str) -> bool {
        if !self.binding.has_capability(Capability::Catalog) {
            return true;
        }
        let index = self.recorder.record_call(name, None, Request::Export);
        let result = run_with_temporary_file(async |path| {
            self.run_command(Command::Export { name: name.into(), path: path.into() }).await?;
            let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
            let result = Script::from_selection([true; TABLE_COUNT]).run_on(&connection)?;
            Ok(Response::Exported(result.into_snapshot([true; TABLE_COUNT])))
        });
        let result = result.await;
        let is_answered = !matches!(result, Err(Failure::Unavailable(_)));
        self.finish_call(index, result);
        is_answered
    }

    pub async fn import_database(&self, name: &str, write: Write) {
        if !self.binding.has_capability(Capability::Catalog) {
            return;
        }
        let index = self.recorder.record_call(name, None, Request::Import(write));
        let result = run_with_temporary_file(async |path| {
            let connection = Connection::open(path)?;
            connection.execute_batch("PRAGMA synchronous = OFF")?;
            Script::from_write(write).run_on(&connection)?;
            drop(connection);
            self.run_command(Command::Import { name: name.into(), path: path.into() }).await?;
            Ok(Response::Done)
        });
        self.finish_call(index, result.await);
    }

    pub async fn discard_local_state(&self, name: &str) {
        if self.binding.has_capability(Capability::DiscardLocalState) {
            let _ = self.run_command(Command::DiscardLocalState { name: name.into() }).await;
        }
    }

    pub async fn sample_backlog(&self, limit_bytes: usize) {
        if self.binding.has_capability(Capability::GetPeakBacklog)
            && let Ok(Reply::PeakBacklogBytes(peak_bytes)) =
                self.run_command(Command::GetPeakBacklog).await
        {
            self.recorder.record_event(&Event::Backlog { peak_bytes, limit_bytes });
        }
    }
}

impl Handle {
    /// Returns whether a call or a ticket has reported that the generation stopped.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    /// Records the reply at once, and the result of its ticket in the background. Returns `None`
    /// after a failure, and otherwise the ticket of a gated reply.
    async fn run_call(
        &mut self,
        request: Request,
        command: Command,
        selection: [bool; TABLE_COUNT],
    ) -> Option<Option<TicketId>> {
        let (client, is_stopped) = (self.client.clone(), self.is_stopped.clone());
        let index = client.recorder.record_call(&self.name, Some(self.open_index), request);
        let (reply, resolution) = match client.binding.run_command(command).await {
            Ok(parts) => parts,
            Err(failure) => {
                is_stopped.fetch_or(failure.is_stop(), Ordering::Relaxed);
                client.finish_call(index, Err(failure));
                return None;
            }
        };
        let ticket = if let Reply::Gated { ticket, .. } = reply { Some(ticket) } else { None };
        let is_ok = client.finish_call(index, convert_reply(reply, selection));
        if let Some(resolution) = resolution {
            let mut waiters = self.client.waiters.lock();
            while waiters.try_join_next().is_some() {}
            waiters.spawn(async move {
                let result = resolution.await;
                is_stopped.fetch_or(result.is_err(), Ordering::Relaxed);
                client.recorder.record_event(&Event::Resolve { index, result });
            });
        }
        is_ok.then_some(ticket)
    }

    /// Applies `write` in a transaction, and commits it unless `rolls_back`.
    pub async fn run_write(&mut self, write: Write, rolls_back: bool) -> Option<TicketId> {
        let request = if rolls_back { Request::RollBack(write) } else { Request::Write(write) };
        let (handle, script) = (self.open_index, Script::from_write(write));
        self.run_call(request, Command::Write { handle, script, rolls_back }, NO_TABLES).await?
    }

    /// Returns whether the read succeeded.
    pub async fn run_read(&mut self, selection: [bool; TABLE_COUNT]) -> bool {
        let (handle, script) = (self.open_index, Script::from_selection(selection));
        let call = self.run_call(Request::Read, Command::Read { handle, script }, selection);
        call.await.flatten().is_some()
    }

    pub async fn run_vacuum(&mut self) {
        self.run_call(Request::Vacuum, Command::Vacuum { handle: self.open_index }, NO_TABLES)
            .await;
    }

    /// `ticket` is that of `write_id`, from an earlier generation.
    pub async fn query_outcome(&mut self, ticket: TicketId, write_id: WriteId) {
        let request = Request::GetOutcome { generation: ticket.generation.into(), write_id };
        let command = Command::GetOutcome { handle: self.open_index, ticket: ticket.to_string() };
        self.run_call(request, command, NO_TABLES).await;
    }

    pub async fn confirm_ownership(&mut self) {
        if self.client.binding.has_capability(Capability::ConfirmOwnership) {
            let command = Command::ConfirmOwnership { handle: self.open_index };
            self.run_call(Request::ConfirmOwnership, command, NO_TABLES).await;
        }
    }

    /// Returns whether every commit became durable.
    pub async fn close_database(mut self) -> bool {
        let command = Command::Close { handle: self.open_index };
        self.run_call(Request::Close, command, NO_TABLES).await.is_some()
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let (client, handle) = (self.client.clone(), self.open_index);
        tokio::spawn(async move { client.run_command(Command::Release { handle }).await });
    }
}

/// `selection` marks the tables that a gated reply has read.
fn convert_reply(reply: Reply, selection: [bool; TABLE_COUNT]) -> Result<Response, Failure> {
    Ok(match reply {
        Reply::Done => Response::Done,
        Reply::Opened(TicketId { generation, sequence, .. }) => {
            Response::Opened { generation: generation.into(), sequence }
        }
        Reply::Gated { ticket, result } => {
            Response::Gated { sequence: ticket.sequence, snapshot: result.into_snapshot(selection) }
        }
        Reply::Unticketed(failure) => Response::Unticketed(failure),
        Reply::Outcome(outcome) => Response::Outcome(outcome),
        Reply::Status { generation, sequence } => {
            Response::Status { generation: generation.into(), sequence }
        }
        reply => return Err(Failure::Unexpected(format!("the reply is {reply:?}"))),
    })
}

async fn run_with_temporary_file(
    run: impl AsyncFnOnce(&Path) -> Result<Response, Failure>,
) -> Result<Response, Failure> {
    let directory = tempfile::Builder::new().prefix("pagegate-chaos-").tempdir()?;
    run(&directory.path().join("database")).await
}
