//! The caller's side of a queued call, and the slot through which its result arrives.

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use pagegate_host::{Error, StopReason, TicketId, block_on};
use parking_lot::Mutex;

use crate::gated::{FailureGuard, Gated};
use crate::queue::{CallQueue, Continuation};
use crate::reentrancy::check_not_in_closure;

/// What awaiting a [`Call`] yields. The outer error means that nothing was applied.
pub(crate) type LocalResult<T, E> = Result<Gated<Result<T, E>>, Error>;

/// Why a call has no durable value.
#[derive(Debug, thiserror::Error)]
pub enum CallError<E> {
    /// The closure returned this error, or the commit failed with it. Nothing was applied, and
    /// everything that the closure saw is durable.
    #[error(transparent)]
    RolledBack(E),
    /// The library did not apply the call, and never will. [`Error::is_retryable`] tells whether
    /// this generation may accept it again.
    #[error(transparent)]
    NotApplied(Error),
    /// The call committed locally, and the generation stopped before that was durable.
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
            CallError::RolledBack(error) => error.into(),
            CallError::NotApplied(error) => error,
            CallError::Unknown { ticket, reason } => {
                Self::Unknown { ticket: ticket.into(), reason }
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Local,
    Durable,
}

pub(crate) struct Slot<T, E> {
    /// Set until the result arrives.
    queue: Option<Arc<CallQueue>>,
    result: Option<LocalResult<T, E>>,
    waiter: Option<(Stage, Waker)>,
    /// Guards the failure in `result` until the caller takes it.
    failure: Option<Box<FailureGuard>>,
    /// Whether an output gate has taken the call. Its receiver is then responsible for a failure.
    is_in_gate: bool,
}

impl<T, E> Slot<T, E> {
    /// Returns the previous waiter, to be dropped outside of the lock.
    fn set_waiter(&mut self, stage: Stage, waker: &Waker) -> Option<(Stage, Waker)> {
        let queue = self.queue.as_ref().expect("a call is not polled after it has resolved");
        check_not_in_closure(queue.generation.get_generation());
        if stage == Stage::Local {
            queue.context.executor.expedite(queue.affinity);
        }
        self.waiter.replace((stage, waker.clone()))
    }

    fn deliver_failure(&mut self) {
        if let Some(failure) = self.failure.take() {
            failure.mark_delivered();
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
    pub fn new(queue: Option<Arc<CallQueue>>, job: J) -> Self {
        let slot = Slot { queue, result: None, waiter: None, failure: None, is_in_gate: false };
        Self { slot: Mutex::new(slot), job }
    }
}

impl<T, E, J: ?Sized> CallCell<T, E, J> {
    /// Stores the result. `end_turn` runs before the caller can see it, so that a barrier which the
    /// caller takes next finds the call ended, and after a failure has been recorded.
    #[inline]
    pub fn complete(
        &self,
        mut result: LocalResult<T, E>,
        sql_error: Option<String>,
        end_turn: impl FnOnce() -> Continuation,
    ) {
        let mut slot = self.slot.lock();
        let queue = slot.queue.take();
        let failure = match (&mut result, &queue) {
            (Ok(gated), Some(queue)) => {
                gated.guard_rollback(&queue.generation, sql_error);
                gated.failure.take()
            }
            (Ok(gated), None) => gated.failure.take(),
            (Err(error), queue) => {
                queue.as_ref().map(|it| FailureGuard::new(&it.generation, error.to_string()))
            }
        };
        (slot.result, slot.failure) = (Some(result), failure);
        if slot.is_in_gate {
            slot.deliver_failure();
        }
        let continuation = end_turn();
        // A caller who waits for durability is woken once, by the flusher.
        let waiter = slot.waiter.take().filter(|(stage, waker)| match &mut slot.result {
            Some(Ok(gated)) if *stage == Stage::Durable => {
                gated.ticket.poll_commits(&mut Context::from_waker(waker)).is_ready()
            }
            _ => true,
        });
        drop(slot);
        drop(continuation);
        if let Some((_, waker)) = waiter {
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

    /// Passes the responsibility for a failure to the receiver of an output gate.
    pub(crate) fn mark_in_gate(&mut self) {
        let mut slot = self.cell.slot.lock();
        slot.is_in_gate = true;
        slot.deliver_failure();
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
    pub(crate) fn poll_durable(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<T, CallError<E>>> {
        let mut slot = self.cell.slot.lock();
        let flush = match &mut slot.result {
            Some(Ok(gated)) => ready!(gated.poll_release(context)),
            Some(Err(_)) => Ok(()),
            None => {
                let previous = slot.set_waiter(Stage::Durable, context.waker());
                drop(slot);
                drop(previous);
                return Poll::Pending;
            }
        };
        let result = slot.result.take().expect("it was matched above");
        slot.deliver_failure();
        drop(slot);
        let gated = result.map_err(CallError::NotApplied)?;
        Poll::Ready(match flush {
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
        let mut slot = self.cell.slot.lock();
        if let Some(mut result) = slot.result.take() {
            match &mut result {
                Ok(gated) => gated.failure = slot.failure.take(),
                Err(_) => slot.deliver_failure(),
            }
            drop(slot);
            return Poll::Ready(result);
        }
        let previous = slot.set_waiter(Stage::Local, context.waker());
        drop(slot);
        drop(previous);
        Poll::Pending
    }
}

/// Turns an awaited call back into a call, so that both kinds fit one `OutputGate`.
impl<T, E> From<Gated<Result<T, E>>> for Call<T, E> {
    fn from(gated: Gated<Result<T, E>>) -> Self {
        let cell = Arc::new(CallCell::new(None, ()));
        cell.complete(Ok(gated), None, Continuation::default);
        Self::new(cell, true)
    }
}

impl<T, E> fmt::Debug for Call<T, E> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Call").finish_non_exhaustive()
    }
}
