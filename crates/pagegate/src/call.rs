//! The caller's side of a queued call, and the slot through which its result arrives.

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use pagegate_host::{Error, StopReason, TicketId, block_on};
use pagegate_protocol::cpu_cache::AddressRange;
use parking_lot::Mutex;

use crate::gated::{AppliedCall, FailureGuard, Gated};
use crate::queue::{CallQueue, Continuation};
use crate::reentrancy::check_not_in_closure;

/// What awaiting a [`Call`] yields. The outer error means that nothing was applied to the database.
pub(crate) type LocalResult<T, E> = Result<Gated<Result<T, E>>, Error>;

/// Why a call has no durable value.
#[derive(Debug, thiserror::Error)]
pub enum CallError<E> {
    /// The closure returned this error, or the commit failed with it. Nothing was applied, and
    /// everything that the closure saw is durable.
    #[error(transparent)]
    RolledBack(E),
    /// The call is durable, and the closure of [`Gated::map`] turned its value into this error.
    #[error(transparent)]
    MapFailed(E),
    /// The library did not apply the call, and never will. [`Error::is_retryable`] tells whether
    /// this generation may accept it again.
    #[error(transparent)]
    NotApplied(Error),
    /// The call committed locally, and the generation stopped before that was durable. Or a script
    /// failed after it had committed to an attached file.
    #[error("the outcome of commit {ticket} is unknown: {reason}")]
    Unknown {
        /// For the next generation's [`get_outcome`](crate::Database::get_outcome).
        ticket: TicketId,
        /// Why the generation stopped.
        reason: StopReason,
    },
}

impl<E: Into<Error>> From<CallError<E>> for Error {
    fn from(error: CallError<E>) -> Self {
        match error {
            CallError::RolledBack(error) => match error.into() {
                error @ (Self::Unknown { .. }
                | Self::MapFailed(_)
                | Self::FailedAfterFileCommit { .. }) => Self::Nested(Box::new(error)),
                error => error,
            },
            CallError::MapFailed(error) => Self::MapFailed(Box::new(error.into())),
            CallError::NotApplied(error) => error,
            CallError::Unknown { ticket, reason } => {
                Self::Unknown { ticket: ticket.into(), reason }
            }
        }
    }
}

const MISSING_RESULT: &str = "a call is not polled after it has resolved";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Local,
    Durable,
}

/// The common states are small, so that a call fits two cache lines and the allocator's fast bins.
enum Slot<T, E> {
    Queued(QueuedCall),
    Applied(AppliedCall<T>),
    /// A failure, or a value behind a barrier that may fail.
    Other(Box<OtherResult<T, E>>),
    Taken,
}

struct QueuedCall {
    queue: Arc<CallQueue>,
    waiter: Option<Waker>,
    awaited_stage: Stage,
    /// Whether an output gate has taken the call. Its receiver is then responsible for a failure.
    is_in_gate: bool,
}

struct OtherResult<T, E> {
    result: LocalResult<T, E>,
    /// Guards the failure in `result` until the caller takes it.
    failure: Option<Box<FailureGuard>>,
}

impl QueuedCall {
    /// Returns the previous waiter, to be dropped outside of the lock.
    fn set_waiter(&mut self, stage: Stage, waker: &Waker) -> Option<Waker> {
        check_not_in_closure(self.queue.generation.get_generation());
        if stage == Stage::Local {
            self.queue.context.executor.expedite(self.queue.affinity);
        }
        self.awaited_stage = stage;
        self.waiter.replace(waker.clone())
    }
}

impl<T, E> OtherResult<T, E> {
    fn deliver_failure(&mut self) {
        if let Some(failure) = self.failure.take() {
            failure.mark_delivered();
        }
    }
}

impl<T, E> Slot<T, E> {
    /// `call` is `None` if the result has been guarded before.
    #[inline]
    fn from_result(
        result: LocalResult<T, E>,
        sql_error: Option<String>,
        call: Option<&QueuedCall>,
    ) -> Self {
        let mut result = match result.map(Gated::try_into_applied) {
            Ok(Ok(applied)) => return Self::Applied(applied),
            Ok(Err(gated)) => Ok(gated),
            Err(error) => Err(error),
        };
        let generation = call.map(|call| &call.queue.generation);
        let failure = match &mut result {
            Ok(gated) => {
                if let Some(generation) = generation {
                    gated.guard_rollback(generation, sql_error);
                }
                gated.failure.take()
            }
            // The call follows the close, so it is no part of its result. Later barriers fail too.
            Err(Error::Stopped(StopReason::Closed)) => None,
            Err(error) => generation.map(|it| FailureGuard::new(it, error.to_string())),
        };
        let mut other = Box::new(OtherResult { result, failure });
        if call.is_some_and(|call| call.is_in_gate) {
            other.deliver_failure();
        }
        Self::Other(other)
    }

    /// Polls for the commits that the result covers, whatever became of the call.
    #[inline]
    fn poll_commits(&mut self, context: &mut Context<'_>) -> Poll<()> {
        match self {
            Self::Applied(applied) => Pin::new(&mut applied.commits).poll(context).map(drop),
            Self::Other(other) => match &mut other.result {
                Ok(gated) => gated.ticket.poll_commits(context).map(drop),
                Err(_) => Poll::Ready(()),
            },
            Self::Queued(_) | Self::Taken => unreachable!("{MISSING_RESULT}"),
        }
    }

    /// A gated result takes the guard of its failure with it.
    #[inline]
    fn take_result(&mut self) -> LocalResult<T, E> {
        match std::mem::replace(self, Self::Taken) {
            Self::Applied(applied) => Ok(applied.into()),
            Self::Other(mut other) => {
                match &mut other.result {
                    Ok(gated) => gated.failure = other.failure.take(),
                    Err(_) => other.deliver_failure(),
                }
                other.result
            }
            Self::Queued(_) | Self::Taken => unreachable!("{MISSING_RESULT}"),
        }
    }
}

/// The part of a call that its caller and its job share.
pub(crate) struct CallCell<T, E, J: ?Sized = dyn Send + Sync> {
    slot: Mutex<Slot<T, E>>,
    pub job: J,
}

impl<T, E, J> CallCell<T, E, J> {
    #[inline]
    pub fn new(queue: Arc<CallQueue>, job: J) -> Self {
        let call =
            QueuedCall { queue, waiter: None, awaited_stage: Stage::Durable, is_in_gate: false };
        Self { slot: Mutex::new(Slot::Queued(call)), job }
    }
}

impl<T, E, J: ?Sized> CallCell<T, E, J> {
    /// Stores the result. `end_turn` runs before the caller can see it, so that a barrier which the
    /// caller takes next finds the call ended, and after a failure has been recorded.
    #[inline]
    pub fn complete(
        &self,
        result: LocalResult<T, E>,
        sql_error: Option<String>,
        end_turn: impl FnOnce() -> Continuation,
    ) {
        let mut slot = self.slot.lock();
        let Slot::Queued(mut call) = std::mem::replace(&mut *slot, Slot::Taken) else {
            unreachable!("a call completes once");
        };
        *slot = Slot::from_result(result, sql_error, Some(&call));
        let continuation = end_turn();
        // A caller who waits for durability is woken once, by the flusher.
        let waiter = call.waiter.take().filter(|waker| {
            call.awaited_stage == Stage::Local
                || slot.poll_commits(&mut Context::from_waker(waker)).is_ready()
        });
        drop(slot);
        drop(continuation);
        if let Some(waker) = waiter {
            waker.wake();
        }
    }
}

/// A call that has been queued or refused. Dropping it cancels nothing.
///
/// [`Self::durable`] waits for the value. Awaiting the call itself waits only for the local commit,
/// and yields the result in its gate, or the reason for which the library did not apply the call.
///
/// If the call fails, later barriers and the close fail with [`Error::DiscardedCall`] until the error
/// has been received, the call has been pushed to an [`OutputGate`](crate::OutputGate), or one of them
/// has reported it. That holds whether the call is held or dropped.
#[must_use = "the call runs regardless; await `durable()` before its result leaves the process"]
pub struct Call<T, E = rusqlite::Error> {
    cell: Arc<CallCell<T, E>>,
    is_admitted: bool,
}

impl<T, E> Call<T, E> {
    #[inline]
    pub(crate) fn new(cell: Arc<CallCell<T, E>>, is_admitted: bool) -> Self {
        Self { cell, is_admitted }
    }

    /// Returns the memory that a poll uses first, without reading it.
    #[inline]
    pub(crate) fn get_cell_range(&self) -> AddressRange {
        AddressRange::from_arc(&self.cell)
    }

    /// Returns the memory that a poll reaches through the cell.
    #[inline]
    pub(crate) fn get_ticket_range(&self) -> AddressRange {
        match &*self.cell.slot.lock() {
            Slot::Applied(applied) => applied.commits.get_working_set(),
            _ => AddressRange::default(),
        }
    }

    /// Passes the responsibility for a failure to the receiver of an output gate. Takes `waker` if
    /// the call has yet to run, and wakes it when the call is durable.
    #[inline]
    pub(crate) fn enter_gate(&mut self, waker: &mut Option<Waker>) {
        let previous_waiter = match &mut *self.cell.slot.lock() {
            Slot::Queued(call) => {
                (call.is_in_gate, call.awaited_stage) = (true, Stage::Durable);
                std::mem::replace(&mut call.waiter, waker.take())
            }
            Slot::Other(other) => return other.deliver_failure(),
            Slot::Applied(_) | Slot::Taken => None,
        };
        drop(previous_waiter);
    }

    /// Returns the closure's value once the call, and everything that it saw, is durable.
    ///
    /// # Errors
    /// A [`CallError`] says whether the call may have been applied.
    pub fn durable(mut self) -> impl Future<Output = Result<T, CallError<E>>> + Unpin {
        std::future::poll_fn(move |context| self.poll_durable(context))
    }

    /// As [`Self::durable`], but blocks the thread.
    pub fn durable_blocking(self) -> Result<T, CallError<E>> {
        block_on(self.durable())
    }

    /// Returns false if the call was refused, because the queue is full or the generation has stopped.
    pub fn is_admitted(&self) -> bool {
        self.is_admitted
    }

    #[inline]
    fn poll_result(&mut self, stage: Stage, context: &mut Context<'_>) -> Poll<LocalResult<T, E>> {
        let mut slot = self.cell.slot.lock();
        if let Slot::Queued(call) = &mut *slot {
            call.queue.check_inherited_call()?;
            let previous_waiter = call.set_waiter(stage, context.waker());
            drop(slot);
            drop(previous_waiter);
            return Poll::Pending;
        }
        if stage == Stage::Durable {
            ready!(slot.poll_commits(context));
        }
        Poll::Ready(slot.take_result())
    }

    #[inline]
    pub(crate) fn poll_durable(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<T, CallError<E>>> {
        let result = ready!(self.poll_result(Stage::Durable, context));
        let mut gated = result.map_err(|error| match error {
            Error::Unknown { ticket, reason } => CallError::Unknown { ticket: *ticket, reason },
            Error::FailedAfterFileCommit { ticket, .. } => {
                CallError::Unknown { ticket: *ticket, reason: StopReason::ConnectionStateLost }
            }
            error => CallError::NotApplied(error),
        })?;
        let Poll::Ready(flush) = gated.poll_release(context) else {
            unreachable!("a ticket that has resolved stays resolved");
        };
        Poll::Ready(match flush {
            Ok(()) if gated.ticket.is_applied() => {
                gated.into_value_without_durability().map_err(CallError::MapFailed)
            }
            Ok(()) => gated.into_value_without_durability().map_err(CallError::RolledBack),
            Err(Error::Stopped(reason)) if gated.ticket.has_own_commit() => {
                Err(CallError::Unknown { ticket: gated.ticket.id(), reason })
            }
            Err(error) => Err(CallError::NotApplied(error)),
        })
    }
}

impl<T, E> Future for Call<T, E> {
    type Output = Result<Gated<Result<T, E>>, Error>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.get_mut().poll_result(Stage::Local, context)
    }
}

/// Turns an awaited call back into a call, so that both kinds fit one `OutputGate`.
impl<T, E> From<Gated<Result<T, E>>> for Call<T, E> {
    fn from(gated: Gated<Result<T, E>>) -> Self {
        let slot = Mutex::new(Slot::from_result(Ok(gated), None, None));
        Self::new(Arc::new(CallCell { slot, job: () }), true)
    }
}

impl<T, E> fmt::Debug for Call<T, E> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Call").finish_non_exhaustive()
    }
}
