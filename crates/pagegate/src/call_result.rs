//! The result of a call that has ended locally, and its conversion to the durable result.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use pagegate_host::{Error, LocalGeneration, StopReason, TicketId};
use pagegate_protocol::cpu_cache::AddressRange;

use crate::gated::{AppliedCall, FailureGuard, Gated};

/// What awaiting a [`Call`](crate::Call) yields. The outer error means that nothing was applied to the database.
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
            CallError::RolledBack(error) => match error.into() {
                error @ (Self::Unknown { .. } | Self::MapFailed(_)) => {
                    Self::Nested(Box::new(error))
                }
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

/// The common variant is small, so that a call fits two cache lines and the allocator's fast bins.
pub(crate) enum CallResult<T, E> {
    Applied(AppliedCall<T>),
    /// A failure, or a value behind a barrier that may fail.
    Other(Box<OtherResult<T, E>>),
}

pub(crate) struct OtherResult<T, E> {
    result: LocalResult<T, E>,
    /// Guards the failure in `result` until the caller takes it.
    failure: Option<Box<FailureGuard>>,
}

impl<T, E> CallResult<T, E> {
    #[inline]
    pub fn new(result: LocalResult<T, E>) -> Self {
        let mut result = match result.map(Gated::try_into_applied) {
            Ok(Ok(applied)) => return Self::Applied(applied),
            Ok(Err(gated)) => Ok(gated),
            Err(error) => Err(error),
        };
        let failure = result.as_mut().ok().and_then(|gated| gated.failure.take());
        Self::Other(Box::new(OtherResult { result, failure }))
    }

    /// Makes a failure, with its `sql_error` if any, fail later barriers until it is delivered.
    #[inline]
    pub fn guard_failure(&mut self, generation: &Arc<LocalGeneration>, sql_error: Option<String>) {
        let Self::Other(other) = self else { return };
        other.failure = match &mut other.result {
            Ok(gated) => {
                gated.guard_rollback(generation, sql_error);
                gated.failure.take()
            }
            Err(Error::Stopped(StopReason::Closed)) => {
                Some(FailureGuard::from_rejection(generation))
            }
            Err(error) => Some(FailureGuard::new(generation, error.to_string())),
        };
    }

    #[inline]
    pub fn deliver_failure(&mut self) {
        if let Self::Other(other) = self
            && let Some(failure) = other.failure.take()
        {
            failure.mark_delivered();
        }
    }

    /// Returns the memory that a poll uses.
    #[inline]
    pub fn get_ticket_range(&self) -> AddressRange {
        match self {
            Self::Applied(applied) => applied.commits.get_working_set(),
            Self::Other(_) => AddressRange::default(),
        }
    }

    /// Polls for the commits that the result covers, whatever became of the call.
    #[inline]
    pub fn poll_commits(&mut self, context: &mut Context<'_>) -> Poll<()> {
        match self {
            Self::Applied(applied) => Pin::new(&mut applied.commits).poll(context).map(drop),
            Self::Other(other) => match &mut other.result {
                Ok(gated) => gated.ticket.poll_commits(context).map(drop),
                Err(_) => Poll::Ready(()),
            },
        }
    }

    /// A gated result takes the guard of its failure with it.
    #[inline]
    pub fn into_local(self) -> LocalResult<T, E> {
        match self {
            Self::Applied(applied) => Ok(applied.into()),
            Self::Other(mut other) => {
                match (&mut other.result, other.failure.take()) {
                    (Ok(gated), failure) => gated.failure = failure,
                    (Err(_), failure) => failure.iter().for_each(|it| it.mark_delivered()),
                }
                other.result
            }
        }
    }

    /// Returns the final result. [`Self::poll_commits`] has been ready.
    #[inline]
    pub fn into_durable(self) -> Result<T, CallError<E>> {
        let mut gated = self.into_local().map_err(|error| match error {
            Error::Unknown { ticket, reason } => CallError::Unknown { ticket: *ticket, reason },
            error => CallError::NotApplied(error),
        })?;
        let Poll::Ready(flush) = gated.poll_release(&mut Context::from_waker(Waker::noop())) else {
            unreachable!("a ticket that has resolved stays resolved");
        };
        match flush {
            Ok(()) if gated.ticket.is_applied() => {
                gated.into_value_without_durability().map_err(CallError::MapFailed)
            }
            Ok(()) => gated.into_value_without_durability().map_err(CallError::RolledBack),
            Err(Error::Stopped(reason)) if gated.ticket.has_own_commit() => {
                Err(CallError::Unknown { ticket: gated.ticket.id(), reason })
            }
            Err(error) => Err(CallError::NotApplied(error)),
        }
    }
}
