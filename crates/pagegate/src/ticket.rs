//! Durability tickets.

use std::fmt;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use futures_channel::oneshot;
use futures_util::future::{FutureExt, Shared};
use pagegate_host::{CoveredFailures, Error, StopReason, TicketId, TicketKind, block_on};

use crate::reentrancy::check_not_in_closure;

const NO_FIRST_SEQUENCE: u64 = u64::MAX;

/// What a ticket reports once the commits that it covers are durable.
#[derive(Clone, Debug)]
pub(crate) enum Verdict {
    /// The last of the commits is the call's own.
    Commit,
    /// A read or a barrier.
    Prefix,
    RolledBack,
    /// A barrier behind a call that the generation's stop or close kept from running.
    Abandoned,
    /// A barrier behind calls that failed, and whose errors had not been observed when it was reached.
    FailedCalls(Arc<CoveredFailures>),
    /// A barrier whose calls have not run yet.
    Undetermined,
}

/// A future that resolves once a call, and every commit before it, is fsynced on two replicas.
///
/// It fails with [`Error::Stopped`] if the generation stops first, and the outcome is then unknown.
/// The ticket of a call that was rolled back fails with [`Error::RolledBack`]. A ticket that was
/// durable stays durable; one issued after a stop always fails. It is cheap to clone, cancel-safe,
/// independent of any runtime, and can be polled after it has resolved.
#[derive(Clone)]
#[must_use = "a commit is not known to be durable until its ticket resolves"]
pub struct Ticket {
    commits: pagegate_host::Ticket,
    verdict: Verdict,
    /// See [`TicketId::first_sequence`]. It is [`NO_FIRST_SEQUENCE`] for an ordinary call.
    first_sequence: u64,
    barrier: Option<Barrier>,
}

/// The ticket that replaces an undetermined one, and a channel that closes after it has been set.
#[derive(Clone)]
struct Barrier {
    replacement: Arc<Replacement>,
    closed: Shared<oneshot::Receiver<()>>,
}

/// A barrier's ticket, and the flag of its [`BarrierGroup`].
#[derive(Default)]
struct Replacement(OnceLock<(Ticket, Arc<AtomicBool>)>);

impl Replacement {
    fn get(&self) -> Option<&Ticket> {
        let (ticket, is_visible) = self.0.get()?;
        is_visible.load(Ordering::Acquire).then_some(ticket)
    }
}

/// The barriers behind one call. Dropping it makes all of their tickets visible in one step.
#[derive(Default)]
pub(crate) struct BarrierGroup(Arc<AtomicBool>);

impl Drop for BarrierGroup {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Release);
    }
}

/// Determines a barrier's ticket. Dropping it wakes that ticket's waiters.
pub(crate) struct BarrierResolver {
    replacement: Arc<Replacement>,
    _sender: oneshot::Sender<()>,
}

impl BarrierResolver {
    /// Wakes nobody, so it can be called under a lock.
    pub fn set_ticket(&self, ticket: Ticket, group: &BarrierGroup) {
        self.replacement.0.set((ticket, group.0.clone())).expect("a barrier resolves once");
    }
}

impl Ticket {
    #[inline]
    pub(crate) fn new(commits: pagegate_host::Ticket, verdict: Verdict) -> Self {
        Self { commits, verdict, first_sequence: NO_FIRST_SEQUENCE, barrier: None }
    }

    pub(crate) fn with_first_sequence(self, first_sequence: u64) -> Self {
        Self { first_sequence, ..self }
    }

    /// Returns a ticket that stands for the one that will be set. Until then it covers `commits`.
    pub(crate) fn new_barrier(commits: pagegate_host::Ticket) -> (BarrierResolver, Self) {
        let (sender, receiver) = oneshot::channel();
        let barrier = Barrier { replacement: Arc::default(), closed: receiver.shared() };
        let resolver =
            BarrierResolver { replacement: barrier.replacement.clone(), _sender: sender };
        (resolver, Self { barrier: Some(barrier), ..Self::new(commits, Verdict::Undetermined) })
    }

    fn inspect<T>(&self, inspect: impl FnOnce(&Self) -> T) -> T {
        let replacement = self.barrier.as_ref().and_then(|barrier| barrier.replacement.get());
        inspect(replacement.unwrap_or(self))
    }

    /// Returns the number of commits that the ticket covers, counted over all generations.
    pub fn sequence(&self) -> u64 {
        self.id().sequence
    }

    /// Returns the ticket's identifier, which outlives the generation and the process. That of a
    /// [barrier](crate::Database::ticket) has no outcome until the calls before it have run.
    pub fn id(&self) -> TicketId {
        self.inspect(|ticket| {
            let kind = match ticket.verdict {
                _ if ticket.is_applied() => TicketKind::Commits,
                Verdict::Undetermined => TicketKind::Undetermined,
                _ => TicketKind::NotApplied,
            };
            TicketId { kind, ..ticket.commits.get_id() }.with_first_sequence(ticket.first_sequence)
        })
    }

    /// Returns whether awaiting the ticket would succeed at once.
    pub fn is_durable(&self) -> bool {
        self.inspect(|ticket| ticket.is_applied() && ticket.commits.is_durable())
    }

    /// Returns whether the ticket's call changed the database, rather than only reading it.
    pub fn has_own_commit(&self) -> bool {
        matches!(self.verdict, Verdict::Commit)
    }

    /// Returns whether the ticket succeeds exactly if its commits become durable, and is lost otherwise.
    #[inline]
    pub(crate) fn is_unconditional(&self) -> bool {
        matches!(self.verdict, Verdict::Commit | Verdict::Prefix)
            && self.first_sequence == NO_FIRST_SEQUENCE
    }

    #[inline]
    pub(crate) fn into_commits(self) -> pagegate_host::Ticket {
        self.commits
    }

    pub(crate) fn is_applied(&self) -> bool {
        match &self.verdict {
            Verdict::Commit | Verdict::Prefix => true,
            Verdict::FailedCalls(failures) => failures.are_observed(),
            Verdict::RolledBack | Verdict::Abandoned | Verdict::Undetermined => false,
        }
    }

    /// Blocks the thread until the ticket resolves.
    ///
    /// # Errors
    /// As for `await`.
    pub fn wait_blocking(&self) -> Result<(), Error> {
        block_on(self.clone())
    }

    /// Polls for the commits that the ticket covers, whatever became of its call.
    #[inline]
    pub(crate) fn poll_commits(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), StopReason>> {
        if let Some(Barrier { replacement, closed }) = &mut self.barrier {
            if replacement.get().is_none()
                && self.commits.check_not_forked().is_ok()
                && closed.poll_unpin(context).is_pending()
            {
                check_not_in_closure(self.commits.get_id().generation);
                return Poll::Pending;
            }
            *self = replacement.get().cloned().unwrap_or_else(|| {
                Self::new(self.commits.clone().into_failed(), Verdict::Abandoned)
            });
        }
        Pin::new(&mut self.commits).poll(context)
    }

    /// Returns the result of a ticket whose commits are durable.
    pub(crate) fn check_verdict(&self) -> Result<(), Error> {
        match &self.verdict {
            Verdict::Commit | Verdict::Prefix => Ok(()),
            Verdict::RolledBack => Err(Error::RolledBack),
            Verdict::FailedCalls(failures) => failures.report(),
            Verdict::Abandoned | Verdict::Undetermined => unreachable!("its commits never resolve"),
        }
    }
}

impl Future for Ticket {
    type Output = Result<(), Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        ready!(self.poll_commits(context))?;
        Poll::Ready(self.check_verdict())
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
