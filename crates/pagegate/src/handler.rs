//! A room's handler: its messages run as calls, and a callback gets their durable results in order.
//!
//! One allocation is the job of every message, the waker of the oldest reply and the task that
//! releases the replies. Invariants:
//!
//! 1. The database's queue has the handler as a job once for each entry of `messages`.
//! 2. `is_releasing` is set exactly while the release task is queued or running, or the oldest reply
//!    has the handler as its waker. Only that task calls `send_reply`.

use std::collections::VecDeque;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::Context;
use std::time::Instant;

use futures_util::task::{ArcWake, waker_ref};
use pagegate_host::{CallTiming, Error, Task, WorkingSet};
use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_vfs::{CallMode, Transaction};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::call_result::{CallError, CallResult, LocalResult};
use crate::job::{CallBody, run_call};
use crate::queue::{CallQueue, Continuation, Job, QueueContext, Turn};

/// Bounds the messages without a reply. Reads use no backlog, and `send_reply` may be slow.
const MAX_PENDING_COUNT: usize = 1 << 17;

/// A buffer of up to this capacity is not shrunk.
const RETAINED_CAPACITY: usize = 32;

/// Why a handler did not apply a message. Its transaction is rolled back.
#[derive(Debug, thiserror::Error)]
pub enum HandlerError<E> {
    /// The handler declines the message, and has left its state unchanged. The room continues.
    #[error("the handler refused the message: {0}")]
    Refused(E),
    /// The state may have a change that the database lacks, so the generation stops.
    #[error(transparent)]
    Failed(Box<dyn std::error::Error + Send + Sync>),
}

impl<E> From<rusqlite::Error> for HandlerError<E> {
    fn from(error: rusqlite::Error) -> Self {
        Self::Failed(error.into())
    }
}

/// The durable result of a message.
pub type HandlerResult<R, E> = Result<R, CallError<HandlerError<E>>>;

/// A message that was not queued, and gets no reply.
#[derive(thiserror::Error)]
#[error("{error}")]
pub struct SendError<M> {
    /// The message.
    pub message: M,
    /// [`Error::Refused`], which is retryable, or [`Error::Stopped`].
    pub error: Error,
}

/// Sends messages to the handler of [`Database::spawn_handler`](crate::Database::spawn_handler).
///
/// Clones send to the same handler. Its state and callbacks are dropped once every clone has been
/// dropped and every message has its reply. A mailbox does not keep the database open.
pub struct Mailbox<M>(Arc<dyn MessageReceiver<M>>);

trait MessageReceiver<M>: Send + Sync {
    fn queue_message(self: Arc<Self>, message: M, timing: CallTiming) -> Result<(), SendError<M>>;
    fn subscribe_to_drop(&self) -> watch::Receiver<()>;
}

type HandleMessage<M, R, E> =
    Box<dyn FnMut(&Transaction<'_>, &mut M) -> Result<R, HandlerError<E>> + Send>;
type SendReply<M, R, E> = Box<dyn FnMut(M, HandlerResult<R, E>) + Send>;

/// The fields that a flusher thread reads to wake it come first.
#[repr(C)]
struct Handler<M, R, E> {
    context: Arc<QueueContext>,
    affinity: usize,
    queue: Arc<CallQueue>,
    buffers: Mutex<Buffers<M, R, E>>,
    handle_message: Mutex<HandleMessage<M, R, E>>,
    send_reply: Mutex<SendReply<M, R, E>>,
    drop_signal: watch::Sender<()>,
}

struct Buffers<M, R, E> {
    messages: VecDeque<(M, CallTiming)>,
    replies: VecDeque<(M, CallResult<R, HandlerError<E>>)>,
    is_releasing: bool,
}

impl<M: Send + 'static> Mailbox<M> {
    pub(crate) fn new<R: Send + 'static, E: Send + 'static>(
        queue: Arc<CallQueue>,
        handle_message: HandleMessage<M, R, E>,
        send_reply: SendReply<M, R, E>,
    ) -> Self {
        let (messages, replies) = Default::default();
        Self(Arc::new(Handler {
            context: queue.context.clone(),
            affinity: queue.affinity,
            queue,
            buffers: Mutex::new(Buffers { messages, replies, is_releasing: false }),
            handle_message: Mutex::new(handle_message),
            send_reply: Mutex::new(send_reply),
            drop_signal: watch::Sender::new(()),
        }))
    }

    /// Queues `message` behind the database's earlier calls. It then gets exactly one reply.
    ///
    /// # Errors
    /// A [`SendError`] returns the message if the host is overloaded or the generation has stopped.
    #[inline]
    pub fn send(&self, message: M) -> Result<(), SendError<M>> {
        self.0.clone().queue_message(message, CallTiming::start_call())
    }

    /// As [`Self::send`]. If the message's turn comes after `deadline`, the handler does not run, and
    /// the reply is [`Error::DeadlineExceeded`].
    pub fn send_with_deadline(&self, deadline: Instant, message: M) -> Result<(), SendError<M>> {
        let timing = CallTiming::start_call().with_deadline(Some(deadline));
        self.0.clone().queue_message(message, timing)
    }

    /// Drops this mailbox, and waits until its clones are dropped too and every message has its reply.
    pub async fn close(self) {
        let mut drop_signal = self.0.subscribe_to_drop();
        drop(self);
        drop_signal.changed().await.expect_err("the signal has no value");
    }
}

fn pop_and_shrink<T>(buffer: &mut VecDeque<T>) -> Option<T> {
    let value = buffer.pop_front();
    if buffer.capacity() > RETAINED_CAPACITY.max(8 * buffer.len()) {
        buffer.shrink_to(RETAINED_CAPACITY.max(2 * buffer.len()));
    }
    value
}

impl<M, R, E> MessageReceiver<M> for Handler<M, R, E>
where
    M: Send + 'static,
    R: Send + 'static,
    E: Send + 'static,
{
    fn queue_message(self: Arc<Self>, message: M, timing: CallTiming) -> Result<(), SendError<M>> {
        self.queue.prefetch_admission();
        // In a forked child, another thread of the parent may have held the lock.
        if let Err(reason) = self.queue.check_not_forked() {
            return Err(SendError { message, error: reason.into() });
        }
        let mut buffers = self.buffers.lock();
        let admission = if buffers.messages.len() + buffers.replies.len() < MAX_PENDING_COUNT {
            self.queue.admit_job(self.clone(), false)
        } else {
            Err(self.queue.generation.record_refusal())
        };
        match admission {
            Ok(()) => buffers.messages.push_back((message, timing)),
            Err(error) => return Err(SendError { message, error }),
        }
        Ok(())
    }

    fn subscribe_to_drop(&self) -> watch::Receiver<()> {
        self.drop_signal.subscribe()
    }
}

impl<M: Send + 'static, R: Send + 'static, E: Send + 'static> Job for Handler<M, R, E> {
    fn run(self: Arc<Self>, turn: Turn) {
        let entry = pop_and_shrink(&mut self.buffers.lock().messages);
        let (message, timing) = entry.expect("each job has a message");
        run_call(turn, timing, CallMode::Transaction, true, MessageBody { handler: self, message });
    }
}

struct MessageBody<M, R, E> {
    handler: Arc<Handler<M, R, E>>,
    message: M,
}

impl<M: Send + 'static, R: Send + 'static, E: Send + 'static> CallBody for MessageBody<M, R, E> {
    type Value = R;
    type Error = HandlerError<E>;

    #[inline]
    fn run_statements(&mut self, tx: &Transaction<'_>) -> Result<R, HandlerError<E>> {
        self.handler.handle_message.lock()(tx, &mut self.message)
    }

    fn is_refusal(error: &HandlerError<E>) -> bool {
        matches!(error, HandlerError::Refused(_))
    }

    /// `send_reply` gets every failure, so none needs a guard.
    #[inline]
    fn complete(
        self,
        result: LocalResult<R, HandlerError<E>>,
        _sql_error: Option<String>,
        end_turn: impl FnOnce() -> Continuation,
    ) {
        let Self { handler, message } = self;
        let mut result = CallResult::new(result);
        let mut buffers = handler.buffers.lock();
        let continuation = end_turn();
        let is_ready = !std::mem::replace(&mut buffers.is_releasing, true)
            && result.poll_commits(&mut Context::from_waker(&waker_ref(&handler))).is_ready();
        buffers.replies.push_back((message, result));
        drop(buffers);
        drop(continuation);
        if is_ready {
            handler.wake();
        }
    }
}

impl<M: Send + 'static, R: Send + 'static, E: Send + 'static> ArcWake for Handler<M, R, E> {
    fn wake_by_ref(handler: &Arc<Self>) {
        let mut working_set = WorkingSet::default();
        working_set[0] = AddressRange::from_arc(handler);
        handler.context.executor.submit_with_priority(
            handler.clone(),
            handler.affinity,
            working_set,
        );
    }
}

impl<M: Send + 'static, R: Send + 'static, E: Send + 'static> Task for Handler<M, R, E> {
    fn run(self: Arc<Self>) {
        while let Some((message, result)) = self.take_released_reply() {
            let send_reply = || self.send_reply.lock()(message, result.into_durable());
            // The panic has been printed, and the later messages are still owed their replies.
            drop(catch_unwind(AssertUnwindSafe(send_reply)));
        }
    }

    fn prefetch(&self) {
        if let Some(buffers) = self.buffers.try_lock() {
            let oldest_replies = buffers.replies.iter().take(2).map(AddressRange::from_value);
            oldest_replies.for_each(AddressRange::prefetch_for_write);
        }
    }
}

impl<M: Send + 'static, R: Send + 'static, E: Send + 'static> Handler<M, R, E> {
    /// Returns the oldest reply if its commits have resolved, and otherwise becomes its waker.
    fn take_released_reply(self: &Arc<Self>) -> Option<(M, CallResult<R, HandlerError<E>>)> {
        let mut buffers = self.buffers.lock();
        let Some((_, result)) = buffers.replies.front_mut() else {
            buffers.is_releasing = false;
            return None;
        };
        let is_ready = result.poll_commits(&mut Context::from_waker(&waker_ref(self))).is_ready();
        is_ready.then(|| pop_and_shrink(&mut buffers.replies))?
    }
}

impl<M> Clone for Mailbox<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M> fmt::Debug for Mailbox<M> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Mailbox").finish_non_exhaustive()
    }
}

impl<M> fmt::Debug for SendError<M> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SendError").field("error", &self.error).finish_non_exhaustive()
    }
}
