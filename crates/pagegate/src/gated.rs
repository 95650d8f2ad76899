//! A value that is released only once its ticket resolves.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use pagegate_host::{Error, LocalGeneration, block_on};
use parking_lot::Mutex;

use crate::ticket::{Ticket, Verdict};

enum Value<T> {
    Ready(T),
    /// The mutex only makes the closure `Sync`.
    Deferred(Mutex<Box<dyn FnOnce() -> T + Send>>),
}

impl<T> Value<T> {
    fn evaluate(self) -> T {
        match self {
            Self::Ready(value) => value,
            Self::Deferred(compute) => compute.into_inner()(),
        }
    }
}

/// A call's failure, which fails barriers and the close until a caller has observed it.
pub(crate) struct FailureGuard {
    generation: Arc<LocalGeneration>,
    /// `None` for a call that followed the start of a close.
    index: Option<u64>,
    is_delivered: AtomicBool,
}

impl FailureGuard {
    #[cold]
    pub fn new(generation: &Arc<LocalGeneration>, cause: String) -> Box<Self> {
        let index = generation.get_call_failures().map(|failures| failures.record(cause));
        Box::new(Self { generation: generation.clone(), index, is_delivered: false.into() })
    }

    /// Guards a call that followed the start of a close, and so fails only a later close.
    #[cold]
    pub fn from_rejection(generation: &Arc<LocalGeneration>) -> Box<Self> {
        generation.get_call_failures().inspect(|failures| failures.record_rejection());
        Box::new(Self { generation: generation.clone(), index: None, is_delivered: false.into() })
    }

    pub fn mark_delivered(&self) {
        let was_delivered = self.is_delivered.swap(true, Relaxed);
        match (self.generation.get_call_failures(), self.index) {
            (Some(failures), Some(index)) => failures.mark_observed(index),
            (Some(failures), None) if !was_delivered => failures.mark_rejection_observed(),
            _ => {}
        }
    }
}

impl Drop for FailureGuard {
    fn drop(&mut self) {
        let failures =
            self.generation.get_call_failures().filter(|_| !*self.is_delivered.get_mut());
        if let Some(cause) = failures.and_then(|failures| failures.mark_discarded(self.index?)) {
            let name = self.generation.get_name().clone();
            pagegate_host::defer_log(move || {
                let database = name.as_str();
                tracing::warn!(
                    database,
                    cause,
                    "a call whose result was discarded was not applied"
                );
            });
        }
    }
}

/// A value that may depend on commits that are not durable yet.
#[must_use = "await `durable()` before the value leaves the process"]
pub struct Gated<T> {
    value: Value<T>,
    pub(crate) ticket: Ticket,
    /// Whether the value is the result of the ticket's call, and so reports its rollback itself.
    is_call_result: bool,
    pub(crate) failure: Option<Box<FailureGuard>>,
}

impl<T> Gated<T> {
    /// Withholds `value` until `ticket` resolves.
    pub fn new(value: T, ticket: Ticket) -> Self {
        Self { value: Value::Ready(value), ticket, is_call_result: false, failure: None }
    }

    #[inline]
    pub(crate) fn from_call(result: T, ticket: Ticket) -> Self {
        Self { value: Value::Ready(result), ticket, is_call_result: true, failure: None }
    }

    /// Makes a rollback, with its `sql_error` if any, count as unobserved until it is delivered.
    #[inline]
    pub(crate) fn guard_rollback(
        &mut self,
        generation: &Arc<LocalGeneration>,
        sql_error: Option<String>,
    ) {
        if self.is_call_result && !self.ticket.is_applied() {
            let cause = sql_error.unwrap_or_else(|| "its closure returned an error".into());
            self.failure = Some(FailureGuard::new(generation, cause));
        }
    }

    #[inline]
    pub(crate) fn mark_delivered(&self) {
        self.failure.as_ref().inspect(|failure| failure.mark_delivered());
    }

    #[inline]
    pub(crate) fn poll_release(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Error>> {
        let result = ready!(self.ticket.poll_commits(context));
        self.mark_delivered();
        result?;
        Poll::Ready(if self.is_call_result { Ok(()) } else { self.ticket.check_verdict() })
    }

    /// Returns the value once every commit that it may depend on is durable.
    ///
    /// # Errors
    /// [`Error::Stopped`] if the generation stops first. The outcome is then unknown.
    pub async fn durable(mut self) -> Result<T, Error> {
        std::future::poll_fn(|context| self.poll_release(context)).await?;
        Ok(self.value.evaluate())
    }

    /// As [`Self::durable`], but blocks the thread.
    pub fn durable_blocking(self) -> Result<T, Error> {
        block_on(self.durable())
    }

    /// Returns the ticket of the value's call. It fails if that call was rolled back.
    pub fn ticket(&self) -> Ticket {
        self.mark_delivered();
        self.ticket.clone()
    }

    /// Returns whether the call has committed locally, so that an actor can update its memory.
    pub fn is_committed(&self) -> bool {
        self.mark_delivered();
        self.ticket.is_applied()
    }

    /// Keeps the gate, and applies `transform` to the value when it is released.
    pub fn map<U>(self, transform: impl FnOnce(T) -> U + Send + 'static) -> Gated<U>
    where
        T: Send + 'static,
    {
        let Self { value, ticket, is_call_result, failure } = self;
        let value = Value::Deferred(Mutex::new(Box::new(move || transform(value.evaluate()))));
        Gated { value, ticket, is_call_result, failure }
    }

    /// Returns the value without waiting. It may describe a commit that is later lost.
    pub fn into_value_without_durability(self) -> T {
        self.into_parts_without_durability().0
    }

    /// Separates the value, which may describe a commit that is later lost, from its ticket.
    pub fn into_parts_without_durability(self) -> (T, Ticket) {
        self.mark_delivered();
        (self.value.evaluate(), self.ticket)
    }
}

/// The compact form of a gated `Ok` whose ticket depends only on its commits.
pub(crate) struct AppliedCall<T> {
    value: T,
    pub commits: pagegate_host::Ticket,
    has_own_commit: bool,
}

impl<T, E> Gated<Result<T, E>> {
    #[inline]
    pub(crate) fn try_into_applied(self) -> Result<AppliedCall<T>, Self> {
        match self {
            Self { value: Value::Ready(Ok(value)), ticket, failure: None, .. }
                if ticket.is_unconditional() =>
            {
                let has_own_commit = ticket.has_own_commit();
                Ok(AppliedCall { value, commits: ticket.into_commits(), has_own_commit })
            }
            gated => Err(gated),
        }
    }
}

impl<T, E> From<AppliedCall<T>> for Gated<Result<T, E>> {
    #[inline]
    fn from(AppliedCall { value, commits, has_own_commit }: AppliedCall<T>) -> Self {
        let verdict = if has_own_commit { Verdict::Commit } else { Verdict::Prefix };
        Self::from_call(Ok(value), Ticket::new(commits, verdict))
    }
}

/// Omits the value, so that a log cannot publish it.
impl<T> fmt::Debug for Gated<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Gated").field("ticket", &self.ticket).finish_non_exhaustive()
    }
}
