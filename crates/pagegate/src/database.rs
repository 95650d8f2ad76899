//! An open database.

use std::fmt;
use std::sync::Arc;
use std::time::Instant;

use pagegate_host::{Error, Outcome, StopReason, TicketId};
use pagegate_protocol::{DatabaseName, Generation, Timeline};
use pagegate_vfs::{CallMode, Transaction};

use crate::call::Call;
use crate::gated::Gated;
use crate::handler::{HandlerError, HandlerResult, Mailbox};
use crate::job::{submit_closure, submit_value};
use crate::queue::CallQueue;
use crate::repeatable::run_repeatable;
use crate::ticket::Ticket;

/// One generation of a database: the only writer until it is fenced, closed or otherwise stopped.
///
/// Its calls run in the order in which they are made, and each is applied as a whole or not at all.
/// Every result is gated, because reads and errors may also reveal commits that are not durable yet.
/// Dropping the database runs its queued calls and flushes them in the background, for as long as
/// the process lives; [`Self::close`] also reports whether that succeeded.
pub struct Database {
    pub(crate) queue: Arc<CallQueue>,
}

impl Database {
    /// Reads the schema, so that the first call need not wait for its pages.
    pub(crate) async fn open(queue: Arc<CallQueue>) -> Result<Self, Error> {
        let database = Self { queue };
        let read_schema = async || database.execute(|_| Ok::<_, Error>(())).await.map(drop);
        database.queue.generation.finish_open(read_schema).await?;
        Ok(database)
    }

    /// Queues `closure`, which runs at most once, on a library thread and in a transaction. That
    /// commits if the closure returns `Ok`, and is rolled back otherwise.
    ///
    /// The call is admitted or refused before this returns. It then runs, or the generation stops. A
    /// page miss, a full backlog and a long statement delay only this database. The closure cannot
    /// end the transaction itself, but may use savepoints.
    #[inline]
    pub fn transaction<T: Send + 'static, E: From<rusqlite::Error> + Send + 'static>(
        &self,
        closure: impl FnOnce(&Transaction<'_>) -> Result<T, E> + Send + 'static,
    ) -> Call<T, E> {
        submit_closure(&self.queue, CallMode::Transaction, false, None, closure)
    }

    /// As [`Self::transaction`]. If the call's turn comes after `deadline`, `closure` does not run,
    /// and the call fails with [`Error::DeadlineExceeded`]. A call that has started runs to its end.
    pub fn transaction_with_deadline<T, E>(
        &self,
        deadline: Instant,
        closure: impl FnOnce(&Transaction<'_>) -> Result<T, E> + Send + 'static,
    ) -> Call<T, E>
    where
        T: Send + 'static,
        E: From<rusqlite::Error> + Send + 'static,
    {
        submit_closure(&self.queue, CallMode::Transaction, false, Some(deadline), closure)
    }

    /// Hands a room's `state` to the library, and returns the mailbox for its messages.
    ///
    /// Each message is one call in this database's queue: `handle_message` runs on a library thread,
    /// in a transaction that commits if it returns `Ok`. `send_reply` then gets the message back with
    /// its durable result, exactly once and in the order of the messages, also on a library thread.
    /// A message needs no task and no allocation, so it costs less than a [`Self::transaction`].
    ///
    /// `state` may already have a change when its call fails. Any failure of a call that has started
    /// therefore stops the generation, as that of [`Self::required_transaction`] does, unless the
    /// handler returns [`HandlerError::Refused`].
    pub fn spawn_handler<S, M, R, E>(
        &self,
        mut state: S,
        mut handle_message: impl FnMut(&mut S, &Transaction<'_>, &mut M) -> Result<R, HandlerError<E>>
        + Send
        + 'static,
        send_reply: impl FnMut(M, HandlerResult<R, E>) + Send + 'static,
    ) -> Mailbox<M>
    where
        S: Send + 'static,
        M: Send + 'static,
        R: Send + 'static,
        E: Send + 'static,
    {
        let handle_message =
            move |tx: &Transaction<'_>, message: &mut M| handle_message(&mut state, tx, message);
        Mailbox::new(self.queue.clone(), Box::new(handle_message), Box::new(send_reply))
    }

    /// As [`Self::transaction`], for a change that the caller's memory already has. If the call is
    /// refused or fails, the generation stops with [`StopReason::RequiredCallFailed`] before the next
    /// call runs, so that no later change becomes durable without it.
    pub fn required_transaction<T: Send + 'static, E: From<rusqlite::Error> + Send + 'static>(
        &self,
        closure: impl FnOnce(&Transaction<'_>) -> Result<T, E> + Send + 'static,
    ) -> Call<T, E> {
        submit_closure(&self.queue, CallMode::Transaction, true, None, closure)
    }

    /// As [`Self::transaction`], for SQL that cannot run inside one: `VACUUM`, some pragmas, and
    /// scripts with their own `BEGIN`. All that the closure commits becomes one commit if it returns
    /// `Ok` and leaves no transaction open, and is discarded otherwise. It may change pragmas and create
    /// temporary objects, but fails unless it has undone that when it ends.
    pub fn execute<T: Send + 'static, E: From<rusqlite::Error> + Send + 'static>(
        &self,
        closure: impl FnOnce(&Transaction<'_>) -> Result<T, E> + Send + 'static,
    ) -> Call<T, E> {
        submit_closure(&self.queue, CallMode::Autocommit, false, None, closure)
    }

    /// Runs `closure` in a transaction on the caller's thread, so that it may borrow. Returns at the
    /// local commit, as awaiting [`Self::transaction`] does.
    ///
    /// If it needs a page from the store, the statement fails, the transaction is rolled back, and
    /// **the closure runs again** after the fetch; only its last run counts. A long statement
    /// occupies the caller's thread. Dropping the future leaves nothing applied.
    ///
    /// # Errors
    /// The reason for which the library did not apply the call.
    pub async fn repeatable_transaction<T, E: From<rusqlite::Error>>(
        &mut self,
        closure: impl Fn(&Transaction<'_>) -> Result<T, E>,
    ) -> Result<Gated<Result<T, E>>, Error> {
        run_repeatable(&self.queue, closure).await
    }

    /// Releases `value` once every earlier call has run and is durable, as [`Self::ticket`] does.
    pub fn gate_value<T: Send + 'static, E: Send + 'static>(&self, value: T) -> Call<T, E> {
        submit_value(&self.queue, value)
    }

    /// Returns a barrier: a ticket that resolves once every earlier call has run and every commit so
    /// far is durable. Each call's own result tells whether that call was applied.
    ///
    /// It fails after a stop, even if all commits were durable, and with [`Error::DiscardedCall`] if
    /// an earlier call has failed and no caller has observed its error. Its [outcome](Self::get_outcome)
    /// is `Lost` only if every call since the previous ticket is lost.
    pub fn ticket(&self) -> Ticket {
        self.queue.issue_barrier()
    }

    /// Returns the database's name.
    pub fn name(&self) -> &DatabaseName {
        self.queue.generation.get_name()
    }

    /// Returns the generation that this open started.
    pub fn generation(&self) -> Generation {
        self.queue.generation.get_generation()
    }

    /// Returns an identifier that changes when the database is created or imported, and when an
    /// operator accepts a loss. Sequence numbers are comparable only within one timeline.
    pub fn get_timeline(&self) -> Timeline {
        self.queue.generation.get_timeline()
    }

    /// Returns the number of local commits, counted over all generations. A call that changes no byte
    /// of the database is not counted.
    pub fn committed(&self) -> u64 {
        self.queue.generation.get_committed()
    }

    /// Returns how many of [`Self::committed`] are durable.
    pub fn flushed(&self) -> u64 {
        self.queue.generation.get_progress().get_flushed()
    }

    /// Returns what became of `ticket`, which this or an earlier generation issued. The answer for an
    /// earlier generation is durable and final.
    ///
    /// # Errors
    /// [`Error::InvalidTicket`] for a ticket from the future or an undetermined one, and
    /// [`Error::Stopped`] for a failed ticket of this generation: only the next can answer for it.
    /// [`Error::PartlyApplied`] if only some of a barrier's calls are lost.
    pub fn get_outcome(&self, ticket: TicketId) -> Result<Outcome, Error> {
        self.queue.generation.get_outcome(ticket)
    }

    /// Returns a future that resolves when the generation stops. It does not borrow the database.
    pub fn stopped(&self) -> impl Future<Output = StopReason> + Send + 'static + use<> {
        self.queue.generation.wait_until_stopped()
    }

    /// Returns why the generation accepts no more calls, or `None` if it does.
    pub fn get_stop_reason(&self) -> Option<StopReason> {
        self.queue.check_open().err()
    }

    /// Confirms, in one round trip, that no later generation had opened when the call began. A read
    /// that had completed before the call is then not stale.
    ///
    /// # Errors
    /// [`Error::Stopped`] if the generation is fenced, or if the store does not answer within
    /// `durability_timeout`.
    pub async fn confirm_ownership(&self) -> Result<(), Error> {
        self.queue.generation.confirm_ownership().await
    }

    /// Runs the queued calls, waits until every commit is durable, and stops the generation. The
    /// local pages are kept for the next open on this host. Dropping the future cancels nothing.
    ///
    /// # Errors
    /// [`Error::Stopped`] if a commit or the end of the generation does not become durable, and
    /// [`Error::DiscardedCall`].
    pub async fn close(self) -> Result<(), Error> {
        self.close_generation().await
    }

    /// Another close may have begun, and have rejected calls that precede this one.
    pub(crate) async fn close_generation(&self) -> Result<(), Error> {
        let generation = &self.queue.generation;
        let failures = generation.get_call_failures();
        let has_rejection = failures.is_some_and(|failures| failures.has_unobserved_rejection());
        generation.close().await?;
        match has_rejection {
            true => Err(Error::DiscardedCall("the database had been closed before it".into())),
            false => Ok(()),
        }
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        drop(self.queue.generation.start_close());
    }
}

impl fmt::Debug for Database {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Database({:?}, generation {})", self.name().as_str(), self.generation())
    }
}
