//! The calls on an open database, with every call and result recorded.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pagegate::TicketId;

use super::binding::{BurstCall, Capability, Command, Reply};
use super::client::{Client, NO_TABLES, convert_reply};
use super::contents::{EMPTY_STATE, TABLE_COUNT, Write, WriteId, WriteSize};
use super::history::{CallResult, Event, Request, Response};
use super::script::{Script, Violation};

/// An open database. Dropping it does not close the database, which flushes in the background. A
/// method that the binding lacks, or that needs tables in an empty database, does nothing.
pub(super) struct Handle {
    client: Arc<Client>,
    name: String,
    /// The index of the call that opened it.
    open_index: usize,
    pub epoch: u64,
    is_stopped: Arc<AtomicBool>,
    /// Whether a call has found the tables.
    has_schema: bool,
    /// The identifiers that the binding has given to writes, oldest first.
    pub tickets: Vec<(TicketId, WriteId)>,
}

/// How a write ends.
#[derive(Clone, Copy)]
pub(super) enum Ending {
    Commit,
    /// The body returns an error of the application.
    RollBack,
    Violate(Violation),
}

impl Handle {
    pub fn new(client: Arc<Client>, name: &str, open_index: usize, epoch: u64) -> Self {
        let (name, is_stopped) = (name.into(), Arc::default());
        Self { client, name, open_index, epoch, is_stopped, has_schema: false, tickets: Vec::new() }
    }

    /// Returns whether a call or a ticket has reported that the generation stopped.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    /// Records the reply at once, and the result of its ticket in the background. Returns `None`
    /// after a failure.
    async fn run_call(
        &mut self,
        request: Request,
        command: Command,
        selection: [bool; TABLE_COUNT],
    ) -> Option<Response> {
        let (client, is_stopped) = (self.client.clone(), self.is_stopped.clone());
        let index = client.recorder.record_call(&self.name, Some(self.open_index), request.clone());
        let (reply, resolution) = match client.binding.run_command(command).await {
            Ok(parts) => parts,
            Err(failure) => {
                is_stopped.fetch_or(failure.is_stop(), Ordering::Relaxed);
                client.finish_call(index, Err(failure));
                return None;
            }
        };
        self.tickets.extend(list_tickets(&request, &reply));
        let response = convert_reply(reply, selection);
        client.finish_call(index, response.clone());
        if let Some(resolution) = resolution {
            let mut waiters = self.client.waiters.lock();
            while waiters.try_join_next().is_some() {}
            waiters.spawn(async move {
                let result = resolution.await;
                is_stopped.fetch_or(result.is_err(), Ordering::Relaxed);
                client.recorder.record_event(&Event::Resolve { index, result });
            });
        }
        match &response {
            Ok(Response::Gated { snapshot, .. }) => {
                self.has_schema |= snapshot.state != EMPTY_STATE
            }
            Ok(Response::Unticketed(_) | Response::Burst { barrier: Err(_), .. }) => {
                self.is_stopped.store(true, Ordering::Relaxed);
            }
            _ => {}
        }
        response.ok()
    }

    /// Returns whether the write has a ticket.
    pub async fn run_write(&mut self, size: WriteSize, ending: Ending) -> bool {
        let (write, dialect) = (Write::generate(size), self.client.get_dialect());
        let (request, violation) = match ending {
            Ending::Commit => (Request::Write(write), None),
            Ending::RollBack => (Request::RollBack(write), None),
            Ending::Violate(violation) => (Request::Violate(write), Some(violation)),
        };
        let autocommit = size == WriteSize::HeadOnly;
        if (autocommit || violation.is_some()) && !(dialect.has_modes && self.has_schema) {
            return false;
        }
        let command = Command::Write {
            handle: self.open_index,
            script: Script::from_write(write, violation, dialect),
            rolls_back: matches!(ending, Ending::RollBack),
            autocommit,
        };
        matches!(self.run_call(request, command, NO_TABLES).await, Some(Response::Gated { .. }))
    }

    /// Makes one call for each of `dropped_flags`. With a `violation`, that call fails. Only a host
    /// without local files may refuse a synchronous call.
    pub async fn run_burst(
        &mut self,
        dropped_flags: Vec<bool>,
        is_required: bool,
        violation: Option<(usize, Violation)>,
        has_local_files: bool,
    ) {
        let dialect = self.client.get_dialect();
        if !dialect.has_calls {
            return;
        }
        let writes: Vec<_> =
            dropped_flags.iter().map(|_| Write::generate(WriteSize::Small)).collect();
        let calls = dropped_flags.into_iter().enumerate().map(|(index, is_dropped)| {
            let violation = violation.filter(|it| it.0 == index).map(|it| it.1);
            let script = Script::from_write(writes[index], violation, dialect)
                .with_burst_mark(writes[0].id, index);
            // The refusal of a dropped call that is not required would appear in no response.
            let is_synchronous = dialect.has_synchronous_calls
                && (is_required || !is_dropped)
                && rand::random_bool(0.25);
            BurstCall { script, is_dropped, is_synchronous }
        });
        let calls: Vec<_> = calls.collect();
        let refusable_indexes = (0..calls.len())
            .filter(|index| !has_local_files && calls[*index].is_synchronous && !is_required)
            .collect();
        let command = Command::Burst { handle: self.open_index, is_required, calls };
        let violating_index = violation.map(|it| it.0);
        let request = Request::Burst { writes, is_required, violating_index, refusable_indexes };
        self.run_call(request, command, NO_TABLES).await;
    }

    pub async fn await_barrier(&mut self) {
        if self.client.get_dialect().has_modes {
            let command = Command::Barrier { handle: self.open_index };
            self.run_call(Request::Barrier, command, NO_TABLES).await;
        }
    }

    pub async fn configure_connection(&mut self, is_setting_on: bool) {
        let dialect = self.client.get_dialect();
        if dialect.has_calls && self.has_schema {
            let script = Script::from_setting(is_setting_on, dialect);
            let command = Command::Read { handle: self.open_index, script };
            self.run_call(Request::Configure { is_setting_on }, command, NO_TABLES).await;
        }
    }

    /// Returns whether the read succeeded.
    pub async fn run_read(&mut self, selection: [bool; TABLE_COUNT]) -> bool {
        let script =
            Script::from_selection(selection).with_setting_query(self.client.get_dialect());
        let command = Command::Read { handle: self.open_index, script };
        matches!(
            self.run_call(Request::Read, command, selection).await,
            Some(Response::Gated { .. })
        )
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

/// Returns the identifiers that `reply` gives to the writes of `request`.
fn list_tickets(request: &Request, reply: &Reply) -> Vec<(TicketId, WriteId)> {
    match (request, reply) {
        (Request::Write(write), Reply::Gated { ticket, .. })
        | (Request::RollBack(write), Reply::Gated { own_ticket: Some(ticket), .. })
        | (Request::Violate(write), Reply::Rejected { ticket: Some(ticket) }) => {
            vec![(*ticket, write.id)]
        }
        (Request::Burst { writes, .. }, Reply::Burst { results, .. }) => {
            let find_ticket = |(write, result): (&Write, &CallResult)| match result {
                CallResult::Unknown(text) => Some((text.parse().expect(text), write.id)),
                _ => None,
            };
            writes.iter().zip(results).filter_map(find_ticket).collect()
        }
        _ => Vec::new(),
    }
}
