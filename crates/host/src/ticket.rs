//! The wait for a sequence of commits to become durable.

use std::num::NonZeroU64;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_replication::client::StopReason;

use crate::progress::Progress;
use crate::ticket_id::TicketId;

/// A sequence that `flushed` never reaches.
const UNREACHABLE_SEQUENCE: u64 = u64::MAX;

/// A future that resolves once a commit, and every commit before it, is fsynced on two replicas.
///
/// It fails if the generation stops first. A ticket that was durable stays durable; one issued after
/// a stop always fails. It is cheap to clone, cancel-safe, and can be polled after it has resolved.
#[must_use]
pub struct Ticket {
    progress: Arc<Progress>,
    sequence: u64,
    /// Whether it fails when the generation stops, however far that has been flushed.
    awaits_stop: bool,
    waiter_id: Option<NonZeroU64>,
}

impl Ticket {
    pub fn new(progress: Arc<Progress>, sequence: u64) -> Self {
        let awaits_stop = progress.check_running().is_err();
        Self { progress, sequence, awaits_stop, waiter_id: None }
    }

    /// Returns a ticket that fails once the generation has stopped.
    pub fn into_failed(self) -> Self {
        Self { progress: self.progress.clone(), awaits_stop: true, waiter_id: None, ..self }
    }

    pub fn get_id(&self) -> TicketId {
        self.progress.build_ticket_id(self.sequence)
    }

    /// Returns whether awaiting the ticket would succeed at once.
    pub fn is_durable(&self) -> bool {
        self.get_awaited_sequence() <= self.progress.get_flushed()
    }

    /// Returns [`StopReason::Forked`] in a child of the process that issued the ticket.
    pub fn check_not_forked(&self) -> Result<(), StopReason> {
        self.progress.process.check_not_forked()
    }

    /// Returns the memory that a poll uses.
    #[inline]
    pub fn get_working_set(&self) -> AddressRange {
        self.progress.get_working_set()
    }

    fn get_awaited_sequence(&self) -> u64 {
        if self.awaits_stop { UNREACHABLE_SEQUENCE } else { self.sequence }
    }
}

/// Resolves when the generation of `progress` stops.
pub(crate) async fn wait_until_stopped(progress: Arc<Progress>) -> StopReason {
    let result = Ticket::new(progress, UNREACHABLE_SEQUENCE).await;
    result.expect_err("a ticket for an unreachable sequence cannot resolve")
}

impl Future for Ticket {
    type Output = Result<(), StopReason>;

    #[inline]
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let ticket = self.get_mut();
        let sequence = ticket.get_awaited_sequence();
        ticket.progress.poll_sequence(sequence, &mut ticket.waiter_id, context.waker())
    }
}

impl Clone for Ticket {
    fn clone(&self) -> Self {
        Self { progress: self.progress.clone(), waiter_id: None, ..*self }
    }
}

impl Drop for Ticket {
    #[inline]
    fn drop(&mut self) {
        if let Some(id) = self.waiter_id {
            self.progress.remove_waiter((self.get_awaited_sequence(), id));
        }
    }
}
