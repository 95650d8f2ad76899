//! A queue that releases messages in order, each once it is durable.

use std::collections::VecDeque;
use std::fmt;
use std::future::poll_fn;
use std::marker::PhantomData;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use pagegate_host::Error;
use pagegate_protocol::cpu_cache::AddressRange;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, TryAcquireError};

use crate::call::Call;
use crate::call_result::CallError;
use crate::gated::Gated;

/// More than the number of commits that fit the default `database_backlog_mib`.
const DEFAULT_CAPACITY: usize = 1 << 17;

/// A queue of up to this capacity is not shrunk.
const RETAINED_CAPACITY: usize = 32;

/// What an [`OutputGate`] holds: a [`Call`], a [`Gated`] value, or a pair of a key and one of those.
/// The key, such as the player to answer, is also returned with a failure.
pub trait GateMessage {
    /// The type of the value that is withheld.
    type Value;
    /// What [`OutputReceiver::receive`] returns for it.
    type Output;

    /// Leaves a failure to the gate's receiver. A message that takes the receiver's `waker` wakes it
    /// at its release.
    #[doc(hidden)]
    fn enter_gate(&mut self, waker: &mut Option<Waker>);

    /// Returns the memory that a poll uses first, as a hint for the CPU's cache.
    #[doc(hidden)]
    fn get_cell_range(&self) -> AddressRange {
        AddressRange::default()
    }

    /// Returns the memory that a poll uses next.
    #[doc(hidden)]
    fn get_ticket_range(&self) -> AddressRange {
        AddressRange::default()
    }

    /// Takes `message` once it is released.
    #[doc(hidden)]
    fn poll_output(message: &mut Option<Self>, context: &mut Context<'_>) -> Poll<Self::Output>
    where
        Self: Sized;
}

const MISSING_MESSAGE: &str = "a message is polled only until it is released";

impl<T> GateMessage for Gated<T> {
    type Value = T;
    type Output = Result<T, Error>;

    fn enter_gate(&mut self, _waker: &mut Option<Waker>) {
        self.mark_delivered();
    }

    fn poll_output(message: &mut Option<Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        message.as_mut().expect(MISSING_MESSAGE).poll_release(context).map(|result| {
            let gated = message.take().expect(MISSING_MESSAGE);
            result.map(|()| gated.into_value_without_durability())
        })
    }
}

impl<T, E> GateMessage for Call<T, E> {
    type Value = T;
    type Output = Result<T, CallError<E>>;

    fn enter_gate(&mut self, waker: &mut Option<Waker>) {
        Call::enter_gate(self, waker);
    }

    fn get_cell_range(&self) -> AddressRange {
        Call::get_cell_range(self)
    }

    fn get_ticket_range(&self) -> AddressRange {
        Call::get_ticket_range(self)
    }

    fn poll_output(message: &mut Option<Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        message.as_mut().expect(MISSING_MESSAGE).poll_durable(context).map(|result| {
            *message = None;
            result
        })
    }
}

impl<K, M: GateMessage> GateMessage for (K, M) {
    type Value = M::Value;
    type Output = (K, M::Output);

    fn enter_gate(&mut self, waker: &mut Option<Waker>) {
        self.1.enter_gate(waker);
    }

    fn get_cell_range(&self) -> AddressRange {
        self.1.get_cell_range()
    }

    fn get_ticket_range(&self) -> AddressRange {
        self.1.get_ticket_range()
    }

    fn poll_output(message: &mut Option<Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let (key, inner) = message.take().expect(MISSING_MESSAGE);
        let mut inner = Some(inner);
        match M::poll_output(&mut inner, context) {
            Poll::Ready(output) => Poll::Ready((key, output)),
            Poll::Pending => {
                *message = inner.map(|inner| (key, inner));
                Poll::Pending
            }
        }
    }
}

/// A bounded queue that releases messages in the order of their pushes, each once it is durable or
/// has failed. Clones push to the same queue.
///
/// ```no_run
/// # async fn run(db: pagegate::Database, player_id: u32) -> Result<(), Box<dyn std::error::Error>> {
/// let (gate, mut receiver) = pagegate::OutputGate::with_default_capacity();
/// gate.push((player_id, db.transaction(|tx| tx.execute("DELETE FROM item", [])))).await?;
/// while let Some((player_id, result)) = receiver.receive().await {
///     println!("to player {player_id}: {result:?}");
/// }
/// # Ok(())
/// # }
/// ```
pub struct OutputGate<T, M = Gated<T>> {
    queue: Arc<GateQueue<M>>,
    value_type: PhantomData<fn() -> T>,
}

/// The receiving end of an [`OutputGate`].
pub struct OutputReceiver<T, M = Gated<T>> {
    queue: Arc<GateQueue<M>>,
    /// The oldest message, while it is awaited.
    front: Option<M>,
    /// The entry and the cell of the message after `front`.
    next_ranges: [AddressRange; 2],
    value_type: PhantomData<fn() -> T>,
}

/// Unlike a channel, it lies in two cache lines, and a push need not wake the receiver.
struct GateQueue<M> {
    state: Mutex<GateState<M>>,
    /// One permit for each message that fits.
    free_slots: Semaphore,
}

struct GateState<M> {
    messages: VecDeque<M>,
    /// The receiver, while it waits for a push.
    waker: Option<Waker>,
    sender_count: u32,
    has_receiver: bool,
}

impl<M: GateMessage> GateQueue<M> {
    #[inline]
    fn push_message(
        &self,
        mut message: M,
        permit: SemaphorePermit<'_>,
    ) -> Result<(), PushError<M>> {
        let mut state = self.state.lock();
        if !state.has_receiver {
            return Err(PushError::Closed(message));
        }
        permit.forget();
        let mut waker = state.waker.take();
        message.enter_gate(&mut waker);
        state.messages.push_back(message);
        drop(state);
        waker.into_iter().for_each(Waker::wake);
        Ok(())
    }

    #[inline]
    fn poll_message(
        &self,
        context: &mut Context<'_>,
        next_ranges: &mut [AddressRange; 2],
    ) -> Poll<Option<M>> {
        let mut state = self.state.lock();
        let Some(message) = state.messages.pop_front() else {
            if state.sender_count == 0 {
                return Poll::Ready(None);
            }
            let previous_waker = state.waker.replace(context.waker().clone());
            drop(state);
            drop(previous_waker);
            return Poll::Pending;
        };
        *next_ranges = state.messages.front().map_or_else(Default::default, |next| {
            [AddressRange::from_value(next).extend(0, size_of::<M>()), next.get_cell_range()]
        });
        let length = state.messages.len();
        if state.messages.capacity() > RETAINED_CAPACITY.max(8 * length) {
            state.messages.shrink_to(RETAINED_CAPACITY.max(2 * length));
        }
        drop(state);
        self.free_slots.add_permits(1);
        Poll::Ready(Some(message))
    }
}

/// A message that an [`OutputGate`] did not accept.
#[derive(thiserror::Error)]
pub enum PushError<M> {
    /// The queue is at its capacity.
    #[error("the output gate is full")]
    Full(M),
    /// The [`OutputReceiver`] was dropped.
    #[error("the receiver of the output gate was dropped")]
    Closed(M),
}

impl<T, M: GateMessage<Value = T>> OutputGate<T, M> {
    /// Creates a queue that does not fill in a stall that the database's backlog absorbs. It uses
    /// memory only for the messages that it holds.
    pub fn with_default_capacity() -> (Self, OutputReceiver<T, M>) {
        Self::new(DEFAULT_CAPACITY)
    }

    /// Creates a queue that holds `capacity` messages beside the one that the receiver awaits.
    ///
    /// # Panics
    /// If `capacity` is 0.
    pub fn new(capacity: usize) -> (Self, OutputReceiver<T, M>) {
        assert!(capacity > 0, "the capacity of an output gate must be at least 1");
        let state = GateState {
            messages: VecDeque::new(),
            waker: None,
            sender_count: 1,
            has_receiver: true,
        };
        let queue =
            Arc::new(GateQueue { state: Mutex::new(state), free_slots: Semaphore::new(capacity) });
        let gate = Self { queue: queue.clone(), value_type: PhantomData };
        (
            gate,
            OutputReceiver {
                queue,
                front: None,
                next_ranges: Default::default(),
                value_type: PhantomData,
            },
        )
    }

    /// Appends `message`, and waits while the queue is full.
    ///
    /// # Errors
    /// [`PushError::Closed`] returns the message.
    pub async fn push(&self, message: M) -> Result<(), PushError<M>> {
        AddressRange::from_value(&*self.queue).prefetch_for_write();
        match self.queue.free_slots.acquire().await {
            Ok(permit) => self.queue.push_message(message, permit),
            Err(_) => Err(PushError::Closed(message)),
        }
    }

    /// Appends `message` without waiting.
    ///
    /// # Errors
    /// [`PushError::Full`] and [`PushError::Closed`] return the message.
    pub fn try_push(&self, message: M) -> Result<(), PushError<M>> {
        match self.queue.free_slots.try_acquire() {
            Ok(permit) => self.queue.push_message(message, permit),
            Err(TryAcquireError::NoPermits) => Err(PushError::Full(message)),
            Err(TryAcquireError::Closed) => Err(PushError::Closed(message)),
        }
    }
}

impl<T, M: GateMessage<Value = T>> OutputReceiver<T, M> {
    /// Returns the oldest message once it is durable, or its error if it has failed. Returns `None`
    /// when the queue is empty and every [`OutputGate`] has been dropped. Cancel-safe.
    pub async fn receive(&mut self) -> Option<M::Output> {
        if self.front.is_none() {
            // A receiver with a long queue of durable messages must still yield its worker.
            tokio::task::coop::consume_budget().await;
            let message =
                poll_fn(|context| self.queue.poll_message(context, &mut self.next_ranges));
            self.front = Some(message.await?);
        }
        let mut ticket_range = None;
        let output = poll_fn(|context| {
            // After a round trip, all of this has left the CPU's cache. Requested together, it takes
            // the time of one miss instead of five.
            if let (Some(front), Some(ticket_range)) = (&self.front, ticket_range) {
                let ranges =
                    [front.get_cell_range(), ticket_range, AddressRange::from_value(&*self.queue)];
                ranges.iter().chain(&self.next_ranges).for_each(|it| it.prefetch_for_write());
            }
            let poll = M::poll_output(&mut self.front, context);
            ticket_range = self.front.as_ref().map(M::get_ticket_range);
            poll
        });
        Some(output.await)
    }
}

impl<T, M> Clone for OutputGate<T, M> {
    fn clone(&self) -> Self {
        self.queue.state.lock().sender_count += 1;
        Self { queue: self.queue.clone(), value_type: PhantomData }
    }
}

impl<T, M> Drop for OutputGate<T, M> {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        state.sender_count -= 1;
        let is_last = state.sender_count == 0;
        let waker = state.waker.take_if(|_| is_last);
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl<T, M> Drop for OutputReceiver<T, M> {
    fn drop(&mut self) {
        self.queue.free_slots.close();
        let mut state = self.queue.state.lock();
        state.has_receiver = false;
        let contents = (std::mem::take(&mut state.messages), state.waker.take());
        drop(state);
        drop(contents);
    }
}

impl<T, M> fmt::Debug for OutputGate<T, M> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("OutputGate").finish_non_exhaustive()
    }
}

impl<T, M> fmt::Debug for OutputReceiver<T, M> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("OutputReceiver").finish_non_exhaustive()
    }
}

impl<M> fmt::Debug for PushError<M> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
