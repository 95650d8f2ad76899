//! Runs the operations of one database for the event loop, whose thread never waits.
//!
//! An operation of a body either responds at once or becomes the *step*: a future that JavaScript
//! polls after each `EVENT_POLL`. A batch responds with an event.
//!
//! Invariants, which `lib/session.ts` keeps and this module checks:
//! 1. Between `BEGIN` and `COMMIT` or `ROLL_BACK`, a body holds the lease. It is in `body` or in `step`.
//! 2. A statement runs on this thread only if every page is on this host when it starts.
//! 3. Batches arrive in the order of the indexes that JavaScript has given them.
//!
//! V8 can terminate JavaScript before it has read a response. It then repeats `COMMIT` or
//! `ROLL_BACK`, which gives the same response again, or sends `ABANDON` in place of any other.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use pagegate::binding::{self, CallMode, Commit, Lease, WorkingSet};
use pagegate::{Database, Error, Gated, rusqlite};
use tokio::sync::oneshot;

use crate::batch::{Batch, BatchKind};
use crate::error::Failure;
use crate::notifier::{Notifier, StepWaker};
use crate::response::{create_response, write_call_end, write_failure, write_success};
use crate::statement::run_statements;
use crate::words::{Reader, Word, Writer, build_malformed_failure};

/// The operations, and the flags that are added to them. `lib/native.ts` repeats them.
pub const BEGIN: u32 = 0;
const RUN_STATEMENT: u32 = 1;
const COMMIT: u32 = 2;
const ROLL_BACK: u32 = 3;
const RUN_BATCH: u32 = 4;
const RUN_AUTOCOMMIT: u32 = 5;
const POLL: u32 = 6;
const ABANDON: u32 = 7;
const IS_REQUIRED: u32 = 8;
const NEEDS_LOCAL: u32 = 16;
pub const OPERATION_MASK: u32 = 7;

/// The lease of a running body.
struct BodyLease {
    lease: Lease,
    is_local: bool,
    /// Its statements cannot move to a library thread.
    is_synchronous: bool,
    /// On a database that is not local, `BEGIN` travels with the first statement.
    has_begun: bool,
}

impl BodyLease {
    /// Returns whether the next step runs on the event loop. The cache gives up pinned pages that
    /// exceed its limits, as it may have while the body awaited.
    fn check_local(&mut self) -> bool {
        self.is_local = self.is_local && (self.is_synchronous || self.lease.pin_if_local());
        self.is_local
    }

    fn begin_once(&mut self) -> Result<(), Error> {
        if !self.has_begun {
            self.lease.begin(CallMode::Transaction)?;
            self.has_begun = true;
        }
        Ok(())
    }

    fn run_statement(&mut self, request: &[Word], response: &mut Writer) {
        write_success(response, 0);
        let result = self.begin_once().map_err(Failure::from).and_then(|()| {
            self.lease.run(|transaction| run_statements(transaction, request, response))
        });
        result.unwrap_or_else(|failure| write_failure(response, failure));
    }

    /// Runs `action` on a library thread.
    fn spawn_action<T: Send + 'static, F: FnOnce(Self) -> T + Send + 'static>(
        self,
        action: F,
    ) -> impl Future<Output = Result<T, Failure>> + use<T, F> {
        let Self { lease, is_local, is_synchronous, has_begun } = self;
        let (sender, receiver) = oneshot::channel();
        lease.spawn(move |lease| {
            drop(sender.send(action(Self { lease, is_local, is_synchronous, has_begun })))
        });
        async { receiver.await.map_err(|_| Failure::new("INTERNAL", "a library thread panicked")) }
    }
}

type StepOutput = Result<(Writer, Option<BodyLease>), Failure>;

pub struct Runner {
    body: Option<BodyLease>,
    step: Option<Pin<Box<dyn Future<Output = StepOutput>>>>,
    waker: Waker,
    notifier: Arc<Notifier>,
    /// Set once the last body's `COMMIT` or `ROLL_BACK` has arrived.
    is_ending: bool,
    /// The response to that operation, once it has one.
    end_response: Writer,
    pub batch_count: u64,
    pub database_id: u32,
    pub database: Database,
    pub working_set: WorkingSet,
}

impl Runner {
    pub fn new(database: Database, database_id: u32, notifier: Arc<Notifier>) -> Self {
        binding::observe_progress(&database, notifier.clone(), database_id);
        let waker = Arc::new(StepWaker { notifier: notifier.clone(), database_id }).into();
        let working_set = WorkingSet::new(&database);
        Self {
            body: None,
            step: None,
            waker,
            notifier,
            is_ending: false,
            end_response: Writer::default(),
            batch_count: 0,
            database_id,
            database,
            working_set,
        }
    }

    /// Leaves `response` empty if it comes later.
    pub fn run_operation(&mut self, operation: u32, request: &[Word], response: &mut Writer) {
        response.0.clear();
        let is_required = operation & IS_REQUIRED != 0;
        let kind = operation & OPERATION_MASK;
        let is_end = matches!(kind, COMMIT | ROLL_BACK);
        let is_repeated = is_end && std::mem::replace(&mut self.is_ending, true);
        if is_repeated && !self.end_response.0.is_empty() {
            return response.0.clone_from(&self.end_response.0);
        }
        let result = match kind {
            _ if is_repeated => self.poll_step(response),
            BEGIN => self.begin_body(is_required, operation & NEEDS_LOCAL != 0, request, response),
            RUN_STATEMENT => self.run_statement(request, response),
            COMMIT => self.commit_body(response),
            ROLL_BACK => self.roll_back_body(response),
            RUN_BATCH if is_required => self.submit_batch(BatchKind::RequiredTransaction, request),
            RUN_BATCH => self.submit_batch(BatchKind::Transaction, request),
            RUN_AUTOCOMMIT => self.submit_batch(BatchKind::Autocommit, request),
            POLL => self.poll_step(response),
            ABANDON => {
                self.abandon_body();
                Ok(())
            }
            _ => Err(build_malformed_failure()),
        };
        result.unwrap_or_else(|failure| write_failure(response, failure));
        if is_end {
            self.end_response.0.clone_from(&response.0);
        }
    }

    /// Rolls back a body whose operation has panicked or was interrupted. One that is ending may commit.
    pub fn abandon_body(&mut self) {
        (self.body, self.step) = (None, None);
    }

    fn take_body(&mut self) -> Result<BodyLease, Failure> {
        self.body.take().ok_or_else(|| Failure::new("INTERNAL", "the transaction has been aborted"))
    }

    fn start_step(
        &mut self,
        step: impl Future<Output = StepOutput> + 'static,
        response: &mut Writer,
    ) -> Result<(), Failure> {
        assert!(self.step.is_none(), "an operation began before the previous one responded");
        self.step = Some(Box::pin(step));
        self.poll_step(response)
    }

    fn poll_step(&mut self, response: &mut Writer) -> Result<(), Failure> {
        let Some(mut step) = self.step.take() else { return Ok(()) };
        match step.as_mut().poll(&mut Context::from_waker(&self.waker)) {
            Poll::Ready(output) => (*response, self.body) = output?,
            Poll::Pending => self.step = Some(step),
        }
        Ok(())
    }

    /// `request` starts with the microseconds for which the call was queued in JavaScript.
    fn begin_body(
        &mut self,
        is_required: bool,
        needs_local: bool,
        request: &[Word],
        response: &mut Writer,
    ) -> Result<(), Failure> {
        assert!(self.body.is_none() && self.step.is_none(), "a body began during another call");
        self.is_ending = false;
        self.end_response.0.clear();
        let queue_duration = Duration::from_micros(Reader(request).read_integer()?.max(0) as u64);
        let prepare_lease = move |mut lease: Lease| {
            lease.add_queue_duration(queue_duration);
            if is_required {
                lease.set_required();
            }
            BodyLease {
                is_local: lease.pin_if_local(),
                lease,
                is_synchronous: needs_local,
                has_begun: false,
            }
        };
        let lease = match binding::try_lease(&self.database)?.map(prepare_lease) {
            Some(body) if body.is_local || !needs_local => {
                self.body = Some(body);
                write_success(response, 0);
                return Ok(());
            }
            Some(body) => Ok(body),
            None => Err(binding::request_lease(&self.database)),
        };
        let step = async move {
            let mut body = match lease {
                Ok(body) => body,
                Err(request) => prepare_lease(request.await?),
            };
            while needs_local && !body.is_local {
                body.lease.make_local().await?;
                body.is_local = body.lease.pin_if_local();
            }
            Ok((create_response(), Some(body)))
        };
        self.start_step(step, response)
    }

    fn run_statement(&mut self, request: &[Word], response: &mut Writer) -> Result<(), Failure> {
        if let Some(body) = self.body.as_mut()
            && body.check_local()
        {
            body.run_statement(request, response);
            return Ok(());
        }
        let request = request.to_vec();
        let action = self.take_body()?.spawn_action(move |mut body| {
            let mut response = create_response();
            body.run_statement(&request, &mut response);
            (response, Some(body))
        });
        self.start_step(action, response)
    }

    fn commit_body(&mut self, response: &mut Writer) -> Result<(), Failure> {
        let start_commit = |mut body: BodyLease| body.begin_once().map(|()| body.lease.commit());
        let mut body = self.take_body()?;
        if !body.check_local() {
            let action = body.spawn_action(start_commit);
            return self.start_step(async { finish_commit(action.await??).await }, response);
        }
        let mut commit = start_commit(body)?;
        match Pin::new(&mut commit).poll(&mut Context::from_waker(&self.waker)) {
            Poll::Ready(result) => write_commit_end(response, result),
            Poll::Pending => self.start_step(finish_commit(commit), response)?,
        }
        Ok(())
    }

    /// The response's number is the sequence that gates the body's error.
    fn roll_back_body(&mut self, response: &mut Writer) -> Result<(), Failure> {
        let ((), ticket) = self.take_body()?.lease.roll_back()?.into_parts_without_durability();
        write_success(response, ticket.sequence());
        Ok(())
    }

    /// `request` ends with the batch's index.
    fn submit_batch(&mut self, kind: BatchKind, request: &[Word]) -> Result<(), Failure> {
        let (index, request) = request.split_last().ok_or_else(build_malformed_failure)?;
        if f64::from_bits(*index) != self.batch_count as f64 {
            return Err(build_malformed_failure());
        }
        let destination = (self.notifier.clone(), self.database_id, self.batch_count);
        Batch::submit(&self.database, kind, request, destination);
        self.batch_count += 1;
        Ok(())
    }
}

fn write_commit_end(response: &mut Writer, result: Result<Gated<rusqlite::Result<()>>, Error>) {
    write_call_end(response, result, |response, ()| write_success(response, 0));
}

async fn finish_commit(commit: Commit) -> StepOutput {
    let mut response = Writer::default();
    write_commit_end(&mut response, commit.await);
    Ok((response, None))
}
