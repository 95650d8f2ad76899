//! Queues a closure, and runs it at most once on a library thread.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use pagegate_host::{CallTiming, Error};
use pagegate_vfs::{CallMode, Transaction};
use parking_lot::Mutex;

use crate::call::{Call, CallCell};
use crate::call_result::LocalResult;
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
    deadline: Option<Instant>,
    closure: F,
) -> Call<T, E>
where
    T: Send + 'static,
    E: From<rusqlite::Error> + Send + 'static,
    F: FnOnce(&Transaction<'_>) -> Result<T, E> + Send + 'static,
{
    queue.prefetch_admission();
    let closure = Mutex::new(Some((closure, CallTiming::start_call().with_deadline(deadline))));
    let job = ClosureJob { closure, mode, is_required };
    let cell = Arc::new(CallCell::new(queue.clone(), job));
    let admission = queue.admit_job(cell.clone(), is_required);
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

/// What a job runs inside its lease, and the receiver of its result.
pub(crate) trait CallBody: Send + 'static {
    type Value: Send + 'static;
    type Error: From<rusqlite::Error>;

    /// Called at most once.
    fn run_statements(&mut self, tx: &Transaction<'_>) -> Result<Self::Value, Self::Error>;

    /// Returns whether `error` says that nothing depends on the call, even if it was required.
    fn is_refusal(_error: &Self::Error) -> bool {
        false
    }

    /// Stores the result, and calls `end_turn` before that is visible.
    fn complete(
        self,
        result: LocalResult<Self::Value, Self::Error>,
        sql_error: Option<String>,
        end_turn: impl FnOnce() -> Continuation,
    );
}

/// Completes a call exactly once. Only a panic of the library drops it before that, and every step
/// that follows a commit's publication is infallible, so the call has not been applied then.
struct Completion<B: CallBody>(Option<B>);

impl<B: CallBody> Completion<B> {
    #[inline]
    fn complete(
        mut self,
        mut lease: Lease,
        result: LocalResult<B::Value, B::Error>,
        sql_error: Option<String>,
    ) {
        self.0.take().expect(MISSING_BODY).complete(result, sql_error, || lease.end());
    }

    #[inline]
    fn complete_commit(self, lease: Lease, value: B::Value, end: Result<CallEnd, Error>) {
        let sql_error = end.as_ref().ok().and_then(|(result, _)| result.as_ref().err());
        let sql_error = sql_error.map(ToString::to_string);
        // `E::from` is the application's. Its panic must be recorded before the turn ends.
        let result = catch_unwind(AssertUnwindSafe(|| end.map(|end| gate_result(value, end))));
        self.complete(lease, result.unwrap_or_else(|_| Err(Error::Panicked)), sql_error);
    }
}

const MISSING_BODY: &str = "only `drop` finds a completion empty";

impl<B: CallBody> Drop for Completion<B> {
    fn drop(&mut self) {
        if let Some(body) = self.0.take() {
            body.complete(Err(Error::Panicked), None, Continuation::default);
        }
    }
}

/// Runs `body` in `turn`, commits it or rolls it back, and completes it.
#[inline]
pub(crate) fn run_call<B: CallBody>(
    turn: Turn,
    timing: CallTiming,
    mode: CallMode,
    is_required: bool,
    body: B,
) {
    let mut completion = Completion(Some(body));
    let is_past_deadline = timing.is_past_deadline();
    let mut lease = Lease::new(turn, timing);
    if is_past_deadline {
        return completion.complete(lease, Err(Error::DeadlineExceeded), None);
    }
    if is_required {
        lease.set_required();
    }
    if let Err(error) = lease.begin(mode) {
        return completion.complete(lease, Err(error), None);
    }
    let body = completion.0.as_mut().expect(MISSING_BODY);
    let value = match lease.run_closure(|tx| body.run_statements(tx)) {
        Ok(Ok(value)) => value,
        failure => {
            if matches!(&failure, Ok(Err(error)) if B::is_refusal(error)) {
                lease.clear_required();
            }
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

struct ClosureBody<T, E, F> {
    closure: Option<F>,
    cell: Arc<CallCell<T, E, ClosureJob<F>>>,
}

impl<T, E, F> CallBody for ClosureBody<T, E, F>
where
    T: Send + 'static,
    E: From<rusqlite::Error> + Send + 'static,
    F: FnOnce(&Transaction<'_>) -> Result<T, E> + Send + 'static,
{
    type Value = T;
    type Error = E;

    #[inline]
    fn run_statements(&mut self, tx: &Transaction<'_>) -> Result<T, E> {
        self.closure.take().expect("a closure runs once")(tx)
    }

    #[inline]
    fn complete(
        self,
        result: LocalResult<T, E>,
        sql_error: Option<String>,
        end_turn: impl FnOnce() -> Continuation,
    ) {
        self.cell.complete(result, sql_error, end_turn);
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
        let body = ClosureBody { closure: Some(closure), cell: self };
        run_call(turn, timing, mode, is_required, body);
    }
}
