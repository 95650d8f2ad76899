//! A queue that releases messages in order, each once it is durable.

use std::collections::VecDeque;
use std::fmt;
use std::future::poll_fn;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use pagegate_host::Error;
use pagegate_protocol::cpu_cache::AddressRange;
use parking_lot::Mutex;
use tokio::sync::Notify;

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
    /// Where the next push will probably store its message, as a hint for the CPU's cache.
    next_address: AtomicUsize,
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

/// Unlike a channel, its hot part lies in two cache lines, and a push need not wake the receiver.
struct GateQueue<M> {
    state: Mutex<GateState<M>>,
    overflow: Box<Overflow>,
}

/// What only the pushes to a full queue use.
#[derive(Default)]
struct Overflow {
    /// Orders the waiting pushes. Its holder is the next one.
    order: tokio::sync::Mutex<()>,
    space_freed: Notify,
}

struct GateState<M> {
    messages: VecDeque<M>,
    /// The receiver, while it waits for a push.
    waker: Option<Waker>,
    capacity: usize,
    /// The pushes that wait for space. No later one precedes them.
    waiter_count: u32,
    sender_count: u32,
    has_receiver: bool,
}

/// Counts a push in `waiter_count`.
struct WaiterGuard<'a, M>(&'a GateQueue<M>);

impl<M> Drop for WaiterGuard<'_, M> {
    fn drop(&mut self) {
        self.0.state.lock().waiter_count -= 1;
    }
}

impl<M: GateMessage> GateQueue<M> {
    /// Returns the address after the stored message. Only the `is_oldest_waiter` passes the waiters.
    #[inline]
    fn push_message(&self, mut message: M, is_oldest_waiter: bool) -> Result<usize, PushError<M>> {
        let mut state = self.state.lock();
        if !state.has_receiver {
            return Err(PushError::Closed(message));
        } else if state.messages.len() >= state.capacity
            || state.waiter_count > 0 && !is_oldest_waiter
        {
            return Err(PushError::Full(message));
        }
        let mut waker = state.waker.take();
        message.enter_gate(&mut waker);
        let stored = AddressRange::from_value(state.messages.push_back_mut(message));
        drop(state);
        waker.into_iter().for_each(Waker::wake);
        Ok(stored.start + stored.length)
    }

    #[cold]
    async fn wait_and_push(&self, mut message: M) -> Result<(), PushError<M>> {
        self.state.lock().waiter_count += 1;
        let _waiter = WaiterGuard(self);
        let _order = self.overflow.order.lock().await;
        loop {
            match self.push_message(message, true) {
                Err(PushError::Full(returned)) => message = returned,
                result => return result.map(drop),
            }
            self.overflow.space_freed.notified().await;
        }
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
        let has_waiter = state.waiter_count > 0;
        drop(state);
        if has_waiter {
            self.overflow.space_freed.notify_one();
        }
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
            capacity,
            waiter_count: 0,
            sender_count: 1,
            has_receiver: true,
        };
        let queue = Arc::new(GateQueue { state: Mutex::new(state), overflow: Box::default() });
        let gate = Self { queue: queue.clone(), next_address: 0.into(), value_type: PhantomData };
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
        // A sender that never waits must still yield its worker.
        tokio::task::coop::consume_budget().await;
        match self.try_push(message) {
            // Boxed, so that the rare wait does not enlarge the state of every push.
            Err(PushError::Full(message)) => Box::pin(self.queue.wait_and_push(message)).await,
            result => result,
        }
    }

    /// Appends `message` without waiting.
    ///
    /// # Errors
    /// [`PushError::Full`] and [`PushError::Closed`] return the message.
    pub fn try_push(&self, message: M) -> Result<(), PushError<M>> {
        let start = self.next_address.load(Relaxed);
        AddressRange { start, length: size_of::<M>() }.prefetch_for_write();
        AddressRange::from_value(&*self.queue).prefetch_for_write();
        self.queue.push_message(message, false).map(|it| self.next_address.store(it, Relaxed))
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
        Self { queue: self.queue.clone(), next_address: 0.into(), value_type: PhantomData }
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
        let mut state = self.queue.state.lock();
        state.has_receiver = false;
        let contents = (std::mem::take(&mut state.messages), state.waker.take());
        drop(state);
        self.queue.overflow.space_freed.notify_one();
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
