//! Durability tickets.

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use pagegate_replication::client::StopReason;

use crate::error::Error;
use crate::progress::{Progress, WaiterKey};
use crate::ticket_id::TicketId;

/// A sequence that `flushed` never reaches.
const UNREACHABLE_SEQUENCE: u64 = u64::MAX;

/// A future that resolves once a commit, and every commit before it, is fsynced on two replicas.
///
/// It fails with [`Error::Stopped`] if the generation stops first, and the commit's outcome is then
/// unknown. A ticket that was durable stays durable; one issued after a stop always fails. It is
/// cheap to clone, cancel-safe, independent of any runtime, and can be polled after it has resolved.
#[must_use = "a commit is not known to be durable until its ticket resolves"]
pub struct Ticket {
    progress: Arc<Progress>,
    sequence: u64,
    is_issued_after_stop: bool,
    /// Whether it gates a result of a write transaction that was still open.
    is_uncommitted: bool,
    waiter_key: Option<WaiterKey>,
}

impl Ticket {
    pub fn new(progress: Arc<Progress>, sequence: u64) -> Self {
        let is_issued_after_stop = progress.check_running().is_err();
        Self { progress, sequence, is_issued_after_stop, is_uncommitted: false, waiter_key: None }
    }

    /// Makes the ticket fail with [`Error::TransactionOpen`].
    pub fn mark_uncommitted(&mut self) {
        self.is_uncommitted = true;
    }

    /// Returns the number of commits that the ticket covers, counted over all generations.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Returns the ticket's identifier, which outlives the generation and the process.
    pub fn id(&self) -> TicketId {
        self.progress.build_ticket_id(self.sequence)
    }

    /// Returns whether awaiting the ticket would succeed at once.
    pub fn is_durable(&self) -> bool {
        !self.is_uncommitted && self.get_awaited_sequence() <= self.progress.get_flushed()
    }

    /// Blocks the thread until the ticket resolves.
    ///
    /// # Errors
    /// [`Error::Stopped`], as for `await`.
    pub fn wait_blocking(&self) -> Result<(), Error> {
        pollster::block_on(self.clone())
    }

    fn get_awaited_sequence(&self) -> u64 {
        if self.is_issued_after_stop { UNREACHABLE_SEQUENCE } else { self.sequence }
    }
}

/// Resolves when the generation of `progress` stops.
pub(crate) async fn wait_until_stopped(progress: Arc<Progress>) -> StopReason {
    match Ticket::new(progress, UNREACHABLE_SEQUENCE).await {
        Err(Error::Stopped(reason)) => reason,
        result => unreachable!("a ticket for an unreachable sequence resolved with {result:?}"),
    }
}

impl Future for Ticket {
    type Output = Result<(), Error>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let ticket = self.get_mut();
        if ticket.is_uncommitted {
            return Poll::Ready(Err(Error::TransactionOpen));
        }
        let sequence = ticket.get_awaited_sequence();
        let poll = ticket.progress.poll_sequence(sequence, &mut ticket.waiter_key, context.waker());
        poll.map_err(Error::Stopped)
    }
}

impl Clone for Ticket {
    fn clone(&self) -> Self {
        Self { progress: self.progress.clone(), waiter_key: None, ..*self }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(key) = self.waiter_key {
            self.progress.remove_waiter(key);
        }
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id().fmt(formatter)
    }
}

impl fmt::Debug for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Ticket({self})")
    }
}
