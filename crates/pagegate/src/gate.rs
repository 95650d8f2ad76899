//! A queue that releases messages in order, each once it is durable.

use std::fmt;
use std::marker::PhantomData;
use std::task::{Context, Poll};

use pagegate_host::Error;
use tokio::sync::mpsc;

use crate::call::{Call, CallError};
use crate::gated::Gated;

/// More than the number of commits that fit the default `database_backlog_mib`.
const DEFAULT_CAPACITY: usize = 1 << 17;

/// What an [`OutputGate`] holds: a [`Call`], a [`Gated`] value, or a pair of a key and one of those.
/// The key, such as the player to answer, is also returned with a failure.
pub trait GateMessage {
    /// The type of the value that is withheld.
    type Value;
    /// What [`OutputReceiver::receive`] returns for it.
    type Output;

    #[doc(hidden)]
    fn mark_observed(&mut self);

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

    fn mark_observed(&mut self) {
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

    fn mark_observed(&mut self) {
        self.mark_in_gate();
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

    fn mark_observed(&mut self) {
        self.1.mark_observed();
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
    sender: mpsc::Sender<M>,
    value_type: PhantomData<fn() -> T>,
}

/// The receiving end of an [`OutputGate`].
pub struct OutputReceiver<T, M = Gated<T>> {
    receiver: mpsc::Receiver<M>,
    /// The oldest message, while it is awaited.
    front: Option<M>,
    value_type: PhantomData<fn() -> T>,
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
        let ((sender, receiver), value_type) = (mpsc::channel(capacity), PhantomData);
        (Self { sender, value_type }, OutputReceiver { receiver, front: None, value_type })
    }

    /// Appends `message`, and waits while the queue is full.
    ///
    /// # Errors
    /// [`PushError::Closed`] returns the message.
    pub async fn push(&self, mut message: M) -> Result<(), PushError<M>> {
        let Ok(permit) = self.sender.reserve().await else {
            return Err(PushError::Closed(message));
        };
        message.mark_observed();
        permit.send(message);
        Ok(())
    }

    /// Appends `message` without waiting.
    ///
    /// # Errors
    /// [`PushError::Full`] and [`PushError::Closed`] return the message.
    pub fn try_push(&self, mut message: M) -> Result<(), PushError<M>> {
        match self.sender.try_reserve() {
            Ok(permit) => {
                message.mark_observed();
                permit.send(message);
                Ok(())
            }
            Err(mpsc::error::TrySendError::Full(())) => Err(PushError::Full(message)),
            Err(mpsc::error::TrySendError::Closed(())) => Err(PushError::Closed(message)),
        }
    }
}

impl<T, M: GateMessage<Value = T>> OutputReceiver<T, M> {
    /// Returns the oldest message once it is durable, or its error if it has failed. Returns `None`
    /// when the queue is empty and every [`OutputGate`] has been dropped. Cancel-safe.
    pub async fn receive(&mut self) -> Option<M::Output> {
        if self.front.is_none() {
            self.front = Some(self.receiver.recv().await?);
        }
        Some(std::future::poll_fn(|context| M::poll_output(&mut self.front, context)).await)
    }
}

impl<T, M> Clone for OutputGate<T, M> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), value_type: PhantomData }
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
