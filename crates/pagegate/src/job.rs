//! Queues a closure, and runs it at most once on a library thread.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use pagegate_host::{CallTiming, Error};
use pagegate_vfs::{CallMode, Transaction};
use parking_lot::Mutex;

use crate::call::{Call, CallCell, LocalResult};
use crate::gated::Gated;
use crate::lease::{CallEnd, CommitStep, Lease};
use crate::queue::{BarrierKind, CallQueue, Continuation, Entry, Job, Turn};
use crate::ticket::Ticket;

pub(crate) struct ClosureJob<F> {
    closure: Mutex<Option<(F, CallTiming)>>,
    mode: CallMode,
    is_required: bool,
}

#[inline]
pub(crate) fn submit_closure<T, E, F>(
    queue: &Arc<CallQueue>,
    mode: CallMode,
    is_required: bool,
    closure: F,
) -> Call<T, E>
where
    T: Send + 'static,
    E: From<rusqlite::Error> + Send + 'static,
    F: FnOnce(&Transaction<'_>) -> Result<T, E> + Send + 'static,
{
    queue.prefetch_admission();
    let closure = Mutex::new(Some((closure, CallTiming::start_call())));
    let job = ClosureJob { closure, mode, is_required };
    let cell = Arc::new(CallCell::new(queue.clone(), job));
    let admission = queue.admit(Entry::Job(cell.clone()));
    let is_admitted = admission.is_ok();
    if let Err(error) = admission {
        if is_required && matches!(error, Error::Refused) {
            queue.stop_after_calls();
        }
        cell.complete(Err(error), None, Continuation::default);
    }
    Call::new(cell, is_admitted)
}

/// Returns a call that releases `value` once every earlier call is durable.
pub(crate) fn submit_value<T: Send + 'static, E: Send + 'static>(
    queue: &Arc<CallQueue>,
    value: T,
) -> Call<T, E> {
    let cell = Arc::new(CallCell::new(queue.clone(), Mutex::new(Some(value))));
    let shared_cell = cell.clone();
    let release = move |ticket: Ticket| {
        let value = shared_cell.job.lock().take().expect("a barrier resolves once");
        shared_cell.complete(Ok(Gated::new(Ok(value), ticket)), None, Continuation::default);
    };
    let build_entry = |failures| (Entry::Barrier(Box::new(release.clone()), failures), ());
    if let Err(ticket) = queue.add_barrier(BarrierKind::Callback, build_entry) {
        release(ticket);
    }
    Call::new(cell, true)
}

/// Merges the closure's `value` with the end of its commit.
#[inline]
pub(crate) fn gate_result<T, E: From<rusqlite::Error>>(
    value: T,
    (result, ticket): CallEnd,
) -> Gated<Result<T, E>> {
    Gated::from_call(result.map(|()| value).map_err(E::from), ticket)
}

/// Completes a call exactly once. Only a panic of the library drops it before that, and every step
/// that follows a commit's publication is infallible, so the call has not been applied then.
struct Completion<T, E, F> {
    cell: Option<Arc<CallCell<T, E, ClosureJob<F>>>>,
}

impl<T, E, F> Completion<T, E, F> {
    #[inline]
    fn complete(mut self, mut lease: Lease, result: LocalResult<T, E>, sql_error: Option<String>) {
        let cell = self.cell.take().expect("only `drop` finds it empty");
        cell.complete(result, sql_error, || lease.end());
    }
}

impl<T, E: From<rusqlite::Error>, F> Completion<T, E, F> {
    #[inline]
    fn complete_commit(self, lease: Lease, value: T, end: Result<CallEnd, Error>) {
        let sql_error = end.as_ref().ok().and_then(|(result, _)| result.as_ref().err());
        let sql_error = sql_error.map(ToString::to_string);
        // `E::from` is the application's. Its panic must be recorded before the turn ends.
        let result = catch_unwind(AssertUnwindSafe(|| end.map(|end| gate_result(value, end))));
        self.complete(lease, result.unwrap_or_else(|_| Err(Error::Panicked)), sql_error);
    }
}

impl<T, E, F> Drop for Completion<T, E, F> {
    fn drop(&mut self) {
        if let Some(cell) = self.cell.take() {
            cell.complete(Err(Error::Panicked), None, Continuation::default);
        }
    }
}

impl<T, E, F> Job for CallCell<T, E, ClosureJob<F>>
where
    T: Send + 'static,
    E: From<rusqlite::Error> + Send + 'static,
    F: FnOnce(&Transaction<'_>) -> Result<T, E> + Send + 'static,
{
    fn run(self: Arc<Self>, turn: Turn) {
        let ClosureJob { ref closure, mode, is_required } = self.job;
        let (closure, timing) = closure.lock().take().expect("a job runs once");
        let completion = Completion { cell: Some(self) };
        let mut lease = Lease::new(turn, timing);
        if is_required {
            lease.set_required();
        }
        if let Err(error) = lease.begin(mode) {
            return completion.complete(lease, Err(error), None);
        }
        let value = match lease.run_closure(closure) {
            Ok(Ok(value)) => value,
            failure => {
                let sql_error = lease.get_last_error();
                let result = match (lease.try_roll_back(), failure) {
                    (Err(failure), _) => Err(lease.convert_failure(failure)),
                    (Ok(ticket), Ok(result)) => Ok(Gated::from_call(result, ticket)),
                    (Ok(_), Err(_)) => Err(Error::Panicked),
                };
                return completion.complete(lease, result, sql_error);
            }
        };
        match lease.try_commit().map_err(|failure| lease.convert_failure(failure)) {
            Ok(CommitStep::Ended(end)) => completion.complete_commit(lease, value, Ok(end)),
            Ok(CommitStep::Waiting(commit)) => lease.publish_later(commit, |lease, end| {
                completion.complete_commit(lease, value, end);
            }),
            Err(error) => completion.complete(lease, Err(error), None),
        }
    }
}
