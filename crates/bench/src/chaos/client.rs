//! The public API of a binding, with every call and result recorded.

use std::path::Path;
use std::sync::Arc;

use pagegate::{OpenOptions, TicketId};
use parking_lot::Mutex;
use rusqlite::{Connection, OpenFlags};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::binding::{Binding, Capability, Command, Reply};
use super::contents::{TABLE_COUNT, Write};
use super::handle::Handle;
use super::history::{Event, Failure, Recorder, Request, Response};
use super::script::{Dialect, Script};

pub(super) const NO_TABLES: [bool; TABLE_COUNT] = [false; TABLE_COUNT];

impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Self {
        Self::Unexpected(error.to_string())
    }
}

/// A method whose command the binding lacks does nothing.
pub(super) struct Client {
    pub binding: Binding,
    pub recorder: Recorder,
    /// The tasks that record the results of tickets and prefetches.
    pub waiters: Mutex<JoinSet<()>>,
}

impl Client {
    pub fn new(binding: Binding, recorder: Recorder) -> Arc<Self> {
        Arc::new(Self { binding, recorder, waiters: Mutex::default() })
    }

    pub fn get_dialect(&self) -> Dialect {
        Dialect {
            has_modes: self.binding.has_capability(Capability::StatementModes),
            has_calls: self.binding.has_capability(Capability::Calls),
            has_synchronous_calls: self.binding.has_capability(Capability::SynchronousCalls),
        }
    }

    pub async fn wait_for_tickets(&self) {
        let waiters = std::mem::take(&mut *self.waiters.lock());
        waiters.join_all().await;
    }

    /// Runs a command whose reply has no ticket.
    pub async fn run_command(&self, command: Command) -> Result<Reply, Failure> {
        Ok(self.binding.run_command(command).await?.0)
    }

    /// Returns whether the call succeeded.
    pub fn finish_call(&self, index: usize, result: Result<Response, Failure>) -> bool {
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
            Ok(Reply::Opened(ticket)) => {
                Some(Handle::new(self.clone(), name, open_index, ticket.generation.epoch))
            }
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
    ) -> bool {
        self.binding.has_capability(capability) && {
            let index = self.recorder.record_call(name, None, request);
            let result = self.run_command(command).await.and_then(|reply| match reply {
                Reply::Names(names) if names.iter().any(|it| it == name) => Ok(Response::Done),
                Reply::Names(_) => Err(Failure::NotFound),
                reply => convert_reply(reply, NO_TABLES),
            });
            self.finish_call(index, result)
        }
    }

    /// Returns whether the call succeeded.
    pub async fn delete_database(&self, name: &str) -> bool {
        let command = Command::Delete { name: name.into() };
        self.run_host_call(Capability::Catalog, name, Request::Delete, command).await
    }

    /// Prefetches in the background. The result resolves when that has ended.
    pub fn start_prefetch(self: &Arc<Self>, name: &str) -> oneshot::Receiver<()> {
        let (client, name, (sender, receiver)) =
            (self.clone(), name.to_owned(), oneshot::channel());
        self.waiters.lock().spawn(async move {
            let command = Command::Prefetch { name: name.clone() };
            client.run_host_call(Capability::Prefetch, &name, Request::Prefetch, command).await;
            let _ = sender.send(());
        });
        receiver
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
            read_file(path)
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
            Script::from_write(write, None, Dialect::default())
                .run_with(|sql| connection.prepare_cached(sql))?;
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

/// Reads an exported file with stock SQLite.
pub(super) fn read_file(path: &Path) -> Result<Response, Failure> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let result = Script::from_selection([true; TABLE_COUNT])
        .run_with(|sql| connection.prepare_cached(sql))?;
    Ok(Response::Exported(result.into_snapshot([true; TABLE_COUNT])))
}

/// `selection` marks the tables that a gated reply has read.
pub(super) fn convert_reply(
    reply: Reply,
    selection: [bool; TABLE_COUNT],
) -> Result<Response, Failure> {
    Ok(match reply {
        Reply::Done => Response::Done,
        Reply::Opened(TicketId { generation, sequence, .. }) => {
            Response::Opened { generation: generation.into(), sequence }
        }
        Reply::Gated { ticket, result, .. } => {
            Response::Gated { sequence: ticket.sequence, snapshot: result.into_snapshot(selection) }
        }
        Reply::Rejected { .. } => Response::Rejected,
        Reply::Burst { results, barrier } => {
            Response::Burst { results, barrier: barrier.map_or(Ok(()), Err) }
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
