//! One call, from its turn to its end. Every kind of call in every front end takes these steps.
//!
//! ```text
//! begin -> run* -> roll_back
//!               -> commit: SQLite commits -> [wait for the backlog] -> publish
//! ```
//!
//! Nothing is visible before the last step, so a call is applied as a whole or not at all. The wait
//! for the backlog holds the turn, but neither a thread nor a connection. Queued calls of one database
//! pass the connection on with its pages, but each has its own SQLite transaction and its own commit.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures_channel::oneshot as result_channel;
use pagegate_host::{CallTiming, Error, LocalGeneration, StopReason, Task};
use pagegate_vfs::{
    CallMode, CommitEnd, Failure, MissPolicy, PendingCommit, RowCounts, SqlConnection,
    SqliteHeader, Transaction,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::gated::Gated;
use crate::pool::ConnectionSource;
use crate::queue::{CallQueue, Continuation, Turn};
use crate::reentrancy::run_as_closure;
use crate::ticket::{Ticket, Verdict};

const NOT_RUNNING: &str = "the call has not begun, or has ended";

/// The end of a call: its ticket, and the SQL error for which its commit failed, if any.
pub(crate) type CallEnd = (rusqlite::Result<()>, Ticket);

pub(crate) enum CommitStep {
    Ended(CallEnd),
    /// The backlog is full.
    Waiting(PendingCommit),
}

/// How far a call has come. It only advances, except that a rollback returns to `NotApplied`.
enum LeaseState {
    /// The call has not begun, or has been rolled back.
    NotApplied,
    Running(Box<SqlConnection>),
    /// SQLite has committed, and the commit waits for the backlog.
    Unpublished,
    Applied,
    /// The turn has passed to the next call.
    Ended,
}

/// Whether the lease keeps the database's pages on this host.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pinning {
    None,
    Pinned,
    /// The pages of a slow cache disk count as local too.
    PinnedAfterFetch,
}

/// The exclusive right to run SQL on a database, for one call. Later calls wait until it has ended.
/// Dropping it rolls the call back.
pub struct Lease {
    state: LeaseState,
    pinning: Pinning,
    pub(crate) miss_policy: MissPolicy,
    is_required: bool,
    /// Taken by the commit, or at the end.
    timing: Option<CallTiming>,
    turn: Turn,
}

impl Lease {
    #[inline]
    pub(crate) fn new(turn: Turn, mut timing: CallTiming) -> Self {
        turn.queue.generation.start_turn(&mut timing);
        Self {
            state: LeaseState::NotApplied,
            pinning: Pinning::None,
            miss_policy: MissPolicy::Block,
            is_required: false,
            timing: Some(timing),
            turn,
        }
    }

    /// Gives this call and all later ones of the database one connection, on which pragmas, temporary
    /// objects, attachments and `changes()` last. If a failed call has to close it, the later ones fail.
    pub fn start_session(&mut self) {
        assert!(matches!(self.state, LeaseState::NotApplied), "the call has begun already");
        self.turn.connections.start_session();
    }

    /// Moves the session of `source`, which is of the same timeline, to this database.
    pub fn take_session(&mut self, source: &mut Self) {
        assert!(matches!(self.state, LeaseState::NotApplied), "the call has begun already");
        let [own, other] = [&*self, &*source].map(|lease| lease.get_generation().get_timeline());
        assert_eq!(own, other, "SQLite would keep the schema of another database");
        self.turn.connections = std::mem::take(&mut source.turn.connections);
    }

    pub(crate) fn get_generation(&self) -> &Arc<LocalGeneration> {
        &self.turn.queue.generation
    }

    /// Returns the counts with which the next [`Self::begin`] starts.
    pub(crate) fn get_row_counts(&mut self) -> &mut RowCounts {
        &mut self.turn.connections.row_counts
    }

    /// Makes any other end than a commit stop the generation, before the next call runs.
    pub fn set_required(&mut self) {
        self.is_required = true;
    }

    /// Undoes [`Self::set_required`], because nothing depends on the call.
    pub(crate) fn clear_required(&mut self) {
        self.is_required = false;
    }

    /// Keeps the pages that are on this host there until the lease ends.
    pub(crate) fn pin_pages(&mut self) {
        if self.pinning == Pinning::None {
            self.pinning = Pinning::Pinned;
            self.get_generation().cache.lock().pin();
        }
    }

    /// Returns true if every page is on this host. They then stay, so no statement waits for the store.
    /// A slow cache disk, whose pages are read from the store, counts only after [`Self::make_local`].
    pub fn pin_if_local(&mut self) -> bool {
        self.pin_pages();
        let mut cache = self.get_generation().cache.lock();
        cache.find_absent_page().is_none()
            && (self.pinning == Pinning::PinnedAfterFetch || !cache.is_disk_suspended())
    }

    /// Fetches every page that is not on this host, and keeps them as [`Self::pin_if_local`] does.
    ///
    /// # Errors
    /// [`Error::Unavailable`] if the host cannot keep them, and [`Error::Stopped`]. A page that does not
    /// arrive stops the generation.
    pub async fn make_local(&mut self) -> Result<(), Error> {
        self.pin_pages();
        self.pinning = Pinning::PinnedAfterFetch;
        let generation = self.get_generation().clone();
        let initial_loss_count = generation.cache.lock().loss_count;
        let fetch = async move { generation.fetch_all_pages().await };
        let result = self.turn.queue.generation.get_runtime().run_task(fetch).await;
        let has_lost_pages = self.get_generation().cache.lock().loss_count != initial_loss_count;
        result.map_err(
            |error| if has_lost_pages { error } else { self.convert_failure(error.into()) },
        )
    }

    /// Takes a connection, and starts the call.
    ///
    /// # Errors
    /// [`Error::Stopped`], and the errors of the connection's setup. Nothing was applied.
    pub fn begin(&mut self, mode: CallMode) -> Result<(), Error> {
        self.try_begin(mode).map_err(|failure| self.convert_failure(failure))
    }

    #[inline]
    pub(crate) fn try_begin(&mut self, mode: CallMode) -> Result<(), Failure> {
        assert!(matches!(self.state, LeaseState::NotApplied), "the call has begun already");
        let Turn { queue, connections, .. } = &mut self.turn;
        let CallQueue { generation, context, setup, .. } = &**queue;
        generation.check_running()?;
        generation.mark_used();
        if generation.is_read_only() {
            apply_remote_commits(generation, connections)?;
        }
        let mut connection = connections.acquire(
            generation,
            mode,
            self.miss_policy,
            setup.as_ref(),
            &context.pools,
        )?;
        if let Err(failure) = connection.begin(mode, connections.row_counts) {
            drop(connection.roll_back());
            connections.release(connection);
            return Err(failure);
        }
        self.state = LeaseState::Running(connection);
        Ok(())
    }

    fn find_connection(&self) -> Option<&SqlConnection> {
        match &self.state {
            LeaseState::Running(connection) => Some(connection),
            _ => None,
        }
    }

    /// Leaves the state `Running`.
    #[inline]
    fn take_connection(&mut self) -> Box<SqlConnection> {
        match std::mem::replace(&mut self.state, LeaseState::NotApplied) {
            LeaseState::Running(connection) => connection,
            _ => panic!("{NOT_RUNNING}"),
        }
    }

    /// Runs statements of the call. A page miss blocks the thread.
    ///
    /// # Panics
    /// Unless [`Self::begin`] has succeeded.
    #[inline]
    pub fn run<R>(&mut self, run_statements: impl FnOnce(&Transaction<'_>) -> R) -> R {
        run_statements(&self.find_connection().expect(NOT_RUNNING).get_transaction())
    }

    /// As [`Self::run`], for an application's closure, whose panic it catches.
    #[inline]
    pub(crate) fn run_closure<R>(
        &mut self,
        closure: impl FnOnce(&Transaction<'_>) -> R,
    ) -> std::thread::Result<R> {
        let generation = self.get_generation().get_generation();
        run_as_closure(generation, || catch_unwind(AssertUnwindSafe(|| self.run(closure))))
    }

    /// Returns whether SQLite has an open transaction.
    pub fn is_in_transaction(&self) -> bool {
        self.find_connection().is_some_and(|it| !it.get_transaction().is_autocommit())
    }

    pub(crate) fn get_last_error(&self) -> Option<String> {
        self.find_connection()?.get_last_error()
    }

    /// Commits the call. The future is ready at once, unless the backlog is full. Dropping it does
    /// not cancel the commit. Its outer error means that nothing was applied.
    pub fn commit(mut self) -> Commit {
        match self.try_commit() {
            Err(failure) => Commit::Ready(Some(Err(self.convert_failure(failure)))),
            Ok(CommitStep::Ended(end)) => Commit::Ready(Some(Ok(end))),
            Ok(CommitStep::Waiting(commit)) => {
                let (sender, receiver) = result_channel::channel();
                self.publish_later(commit, |lease, result| {
                    drop(lease);
                    drop(sender.send(result));
                });
                Commit::Waiting(receiver)
            }
        }
    }

    #[inline]
    pub(crate) fn try_commit(&mut self) -> Result<CommitStep, Failure> {
        let mut connection = self.take_connection();
        let end = connection.commit(|| self.timing.take().expect("a call commits once"));
        let is_applied = matches!(end, Ok(CommitEnd::Unchanged | CommitEnd::Published));
        self.release_connection(connection, is_applied && self.turn.has_successor);
        let (state, result, verdict) = match end? {
            CommitEnd::Unchanged => (LeaseState::Applied, Ok(()), Verdict::Prefix),
            CommitEnd::Published => (LeaseState::Applied, Ok(()), Verdict::Commit),
            CommitEnd::RolledBack(error) => {
                (LeaseState::NotApplied, Err(error), Verdict::RolledBack)
            }
            CommitEnd::Waiting(commit) => {
                self.state = LeaseState::Unpublished;
                return Ok(CommitStep::Waiting(commit));
            }
        };
        self.state = state;
        Ok(CommitStep::Ended((result, self.issue_ticket(verdict))))
    }

    fn publish(&mut self, commit: PendingCommit) -> Result<CallEnd, StopReason> {
        let timing = self.timing.take().expect("a call commits once");
        commit.publish(self.get_generation(), timing)?;
        self.state = LeaseState::Applied;
        Ok((Ok(()), self.issue_ticket(Verdict::Commit)))
    }

    /// Publishes `commit` once the backlog has space. Dropping the future discards it.
    #[cold]
    pub(crate) async fn wait_and_publish(
        &mut self,
        mut commit: PendingCommit,
    ) -> Result<CallEnd, Error> {
        wait_for_backlog(&self.turn.queue.generation, &mut commit).await?;
        Ok(self.publish(commit)?)
    }

    /// Publishes `commit` once the backlog has space, and calls `finish`, on a library thread.
    #[cold]
    pub(crate) fn publish_later(
        self,
        mut commit: PendingCommit,
        finish: impl FnOnce(Self, Result<CallEnd, Error>) + Send + 'static,
    ) {
        let generation = self.get_generation().clone();
        let runtime = generation.get_runtime().handle.clone();
        runtime.spawn(async move {
            let reservation = wait_for_backlog(&generation, &mut commit).await;
            self.spawn(move |mut lease| {
                let result = reservation.and_then(|()| Ok(lease.publish(commit)?));
                let result = result.map_err(|error| lease.convert_failure(error.into()));
                finish(lease, result);
            });
        });
    }

    /// Rolls the call back. The result gates the error that caused it.
    ///
    /// # Errors
    /// The reason for which the library failed one of the call's statements, if it did.
    pub fn roll_back(mut self) -> Result<Gated<()>, Error> {
        let ticket = self.try_roll_back().map_err(|failure| self.convert_failure(failure))?;
        Ok(Gated::from_call((), ticket))
    }

    pub(crate) fn try_roll_back(&mut self) -> Result<Ticket, Failure> {
        if self.find_connection().is_some() {
            let mut connection = self.take_connection();
            let result = connection.roll_back();
            self.release_connection(connection, false);
            result?;
        }
        Ok(self.issue_ticket(Verdict::RolledBack))
    }

    #[inline]
    fn release_connection(&mut self, connection: Box<SqlConnection>, is_passed_on: bool) {
        let Turn { queue, connections, .. } = &mut self.turn;
        connections.row_counts = connection.get_row_counts();
        match is_passed_on {
            true => connections.pass_to_successor(connection),
            false => connections.release(connection),
        }
        // A call that outlasts `idle_timeout` has loaded pages since the database was trimmed.
        queue.generation.mark_used();
    }

    fn issue_ticket(&self, verdict: Verdict) -> Ticket {
        Ticket::new(self.get_generation().issue_ticket(), verdict)
    }

    /// An admitted call runs or the generation stops, so a page that does not arrive stops it.
    pub(crate) fn convert_failure(&self, failure: Failure) -> Error {
        match failure.into_error() {
            Error::Unavailable(reason) => stop_for_timeout(self.get_generation(), &reason),
            error => error,
        }
    }

    /// Continues the call on a library thread, where it may block.
    pub fn spawn(self, continue_call: impl FnOnce(Self) + Send + 'static) {
        struct LeaseTask<F>(Mutex<Option<(Lease, F)>>);
        impl<F: FnOnce(Lease) + Send> Task for LeaseTask<F> {
            fn run(self: Arc<Self>) {
                let (lease, continue_call) = self.0.lock().take().expect("a task runs once");
                continue_call(lease);
            }
        }
        let queue = self.turn.queue.clone();
        let task = Arc::new(LeaseTask(Mutex::new(Some((self, continue_call)))));
        queue.context.executor.submit(task, queue.affinity, Default::default());
        queue.context.executor.expedite(queue.affinity);
    }

    /// Ends the call and its turn, unless they have ended.
    #[inline]
    pub(crate) fn end(&mut self) -> Continuation {
        match self.state {
            LeaseState::Ended => return Continuation::default(),
            LeaseState::Running(_) => {
                drop(self.try_roll_back().map_err(|it| self.convert_failure(it)))
            }
            LeaseState::Unpublished => self.turn.connections.discard_commit(),
            LeaseState::NotApplied => self.turn.connections.release_bound(),
            LeaseState::Applied => {}
        }
        let state = std::mem::replace(&mut self.state, LeaseState::Ended);
        let generation = &self.turn.queue.generation;
        if let Some(timing) = self.timing.take() {
            generation.end_timing(timing);
        }
        if self.pinning != Pinning::None {
            generation.cache.lock().unpin();
        }
        if !matches!(state, LeaseState::Applied) {
            if self.is_required {
                generation.stop_after_flush(StopReason::RequiredCallFailed);
            }
            if generation.check_running().is_err() {
                generation.record_abandoned_call();
            }
        }
        self.turn.end()
    }
}

impl Drop for Lease {
    #[inline]
    fn drop(&mut self) {
        drop(self.end());
    }
}

/// Moves a read-only database to its latest commit, whose schema may need other connections.
#[cold]
fn apply_remote_commits(
    generation: &LocalGeneration,
    connections: &mut ConnectionSource,
) -> Result<(), StopReason> {
    let read_layout =
        || generation.cache.lock().get_first_page().map(|it| SqliteHeader(&it.header).get_layout());
    let layout = read_layout();
    generation.apply_remote_commits()?;
    if layout.is_none() || read_layout() != layout {
        connections.forget_schema();
    }
    Ok(())
}

/// Waits for as long as the database's own commits make progress.
pub(crate) async fn wait_for_backlog(
    generation: &LocalGeneration,
    commit: &mut PendingCommit,
) -> Result<(), Error> {
    loop {
        let flushed = generation.get_progress().get_flushed();
        if commit.reserve(generation).await? {
            return Ok(());
        } else if generation.get_progress().get_flushed() == flushed {
            return Err(stop_for_timeout(generation, "the backlog stayed full"));
        }
    }
}

fn stop_for_timeout(generation: &LocalGeneration, reason: &str) -> Error {
    let (name, reason) = (generation.get_name().clone(), reason.to_owned());
    pagegate_host::defer_log(move || {
        let database = name.as_str();
        tracing::warn!(database, reason, "a call made no progress within durability_timeout");
    });
    generation.stop(StopReason::DurabilityTimeout);
    generation.check_running().err().unwrap_or(StopReason::DurabilityTimeout).into()
}

/// The result of [`Lease::commit`]. An SQL error of the commit is inside the gate.
#[must_use = "the commit may have failed"]
pub enum Commit {
    #[doc(hidden)]
    Ready(Option<Result<CallEnd, Error>>),
    #[doc(hidden)]
    Waiting(result_channel::Receiver<Result<CallEnd, Error>>),
}

impl Future for Commit {
    type Output = Result<Gated<rusqlite::Result<()>>, Error>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let result = match self.get_mut() {
            Self::Ready(result) => result.take().expect("it is not polled after it has resolved"),
            Self::Waiting(receiver) => ready!(Pin::new(receiver).poll(context))
                .unwrap_or(Err(StopReason::InternalError.into())),
        };
        Poll::Ready(result.map(|(result, ticket)| Gated::from_call(result, ticket)))
    }
}

/// A place in a database's queue, which resolves to its [`Lease`]. Dropping it gives the place up.
#[must_use = "later calls wait until the lease has been received and has ended"]
pub struct LeaseRequest(RequestState, CallTiming);

enum RequestState {
    Queued(oneshot::Receiver<Turn>),
    Deferred(Pin<Box<dyn Future<Output = Turn> + Send>>),
    Refused(Option<Error>),
}

impl LeaseRequest {
    pub(crate) fn new(queue: &Arc<CallQueue>) -> Self {
        let (sender, receiver) = oneshot::channel();
        let state = match queue.admit_request(sender) {
            Ok(()) => RequestState::Queued(receiver),
            Err(error) => RequestState::Refused(Some(error)),
        };
        Self(state, CallTiming::start_call())
    }

    /// Returns whether the last poll has found its turn, and a reason to defer its start.
    pub fn is_deferred(&self) -> bool {
        matches!(self.0, RequestState::Deferred(_))
    }

    /// Returns the request if it has been admitted, and otherwise the error that awaiting it gives.
    pub fn check_admission(self) -> Result<Self, Error> {
        match self.0 {
            RequestState::Refused(error) => Err(error.expect("it has not resolved before")),
            _ => Ok(self),
        }
    }
}

impl Future for LeaseRequest {
    type Output = Result<Lease, Error>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self(state, timing) = self.get_mut();
        let turn = loop {
            match state {
                RequestState::Queued(receiver) => {
                    let turn = ready!(Pin::new(receiver).poll(context));
                    let turn = turn.map_err(|_| StopReason::InternalError)?;
                    if !turn.queue.must_defer() {
                        break turn;
                    }
                    *state = RequestState::Deferred(Box::pin(async move {
                        drop(turn.queue.generation.wait_for_start().await);
                        turn
                    }));
                }
                RequestState::Deferred(start) => break ready!(start.as_mut().poll(context)),
                RequestState::Refused(error) => {
                    return Poll::Ready(Err(error.take().expect("it has not resolved before")));
                }
            }
        };
        Poll::Ready(Ok(Lease::new(turn, timing.clone())))
    }
}
