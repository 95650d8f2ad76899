//! The caller's side of a queued call, and the slot through which its result arrives.

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use pagegate_host::{Error, block_on};
use pagegate_protocol::cpu_cache::AddressRange;
use parking_lot::Mutex;

use crate::call_result::{CallError, CallResult, LocalResult};
use crate::gated::Gated;
use crate::queue::{CallQueue, Continuation};
use crate::reentrancy::check_not_in_closure;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Local,
    Durable,
}

enum Slot<T, E> {
    Queued(QueuedCall),
    Ended(CallResult<T, E>),
    Taken,
}

struct QueuedCall {
    queue: Arc<CallQueue>,
    waiter: Option<Waker>,
    awaited_stage: Stage,
    /// Whether an output gate has taken the call. Its receiver is then responsible for a failure.
    is_in_gate: bool,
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
        let mut result = CallResult::new(result);
        result.guard_failure(&call.queue.generation, sql_error);
        if call.is_in_gate {
            result.deliver_failure();
        }
        let continuation = end_turn();
        // A caller who waits for durability is woken once, by the flusher.
        let waiter = call.waiter.take().filter(|waker| {
            call.awaited_stage == Stage::Local
                || result.poll_commits(&mut Context::from_waker(waker)).is_ready()
        });
        *slot = Slot::Ended(result);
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
            Slot::Ended(result) => result.get_ticket_range(),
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
            Slot::Ended(result) => return result.deliver_failure(),
            Slot::Taken => None,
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
    fn poll_result(&mut self, stage: Stage, context: &mut Context<'_>) -> Poll<CallResult<T, E>> {
        let mut slot = self.cell.slot.lock();
        match &mut *slot {
            Slot::Queued(call) => {
                if let Err(error) = call.queue.check_inherited_call() {
                    return Poll::Ready(CallResult::new(Err(error)));
                }
                let previous_waiter = call.set_waiter(stage, context.waker());
                drop(slot);
                drop(previous_waiter);
                return Poll::Pending;
            }
            Slot::Ended(result) if stage == Stage::Durable => ready!(result.poll_commits(context)),
            Slot::Ended(_) | Slot::Taken => {}
        }
        let Slot::Ended(result) = std::mem::replace(&mut *slot, Slot::Taken) else {
            unreachable!("a call is not polled after it has resolved");
        };
        Poll::Ready(result)
    }

    #[inline]
    pub(crate) fn poll_durable(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<T, CallError<E>>> {
        self.poll_result(Stage::Durable, context).map(CallResult::into_durable)
    }
}

impl<T, E> Future for Call<T, E> {
    type Output = Result<Gated<Result<T, E>>, Error>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.get_mut().poll_result(Stage::Local, context).map(CallResult::into_local)
    }
}

/// Turns an awaited call back into a call, so that both kinds fit one `OutputGate`.
impl<T, E> From<Gated<Result<T, E>>> for Call<T, E> {
    fn from(gated: Gated<Result<T, E>>) -> Self {
        let slot = Mutex::new(Slot::Ended(CallResult::new(Ok(gated))));
        Self::new(Arc::new(CallCell { slot, job: () }), true)
    }
}

impl<T, E> fmt::Debug for Call<T, E> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Call").finish_non_exhaustive()
    }
}
