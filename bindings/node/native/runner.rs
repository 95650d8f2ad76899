//! Runs the operations of one database for the event loop, whose thread never waits.
//!
//! Every call waits in the library's queue, which alone admits and orders it. A batch then runs on
//! a library thread and responds with an event. A body is begun by JavaScript. Each of its operations
//! either responds at once or becomes the *step*: a future that JavaScript polls after `EVENT_POLL`.
//!
//! Invariants, which `lib/session.ts` keeps and this module checks:
//! 1. Bodies begin in the order of their admission, each after the previous one has ended.
//! 2. Between `BEGIN` and `COMMIT` or `ROLL_BACK`, a body holds the lease. It is in `body` or in `step`.
//! 3. A statement runs on this thread only if every page is on this host when it starts.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use pagegate::binding::{self, AdmissionTime, CallMode, Commit, Lease, LeaseRequest, WorkingSet};
use pagegate::{Database, Error, Gated, rusqlite};
use tokio::sync::oneshot;

use crate::admission::BodyAdmission;
use crate::batch::Batch;
use crate::error::Failure;
use crate::notifier::{Notifier, StepWaker};
use crate::response::{create_response, write_call_end, write_failure, write_success};
use crate::statement::{SavepointPolicy, run_statements};
use crate::words::{Word, Writer, build_malformed_failure};

/// The operations, and the flags that are added to them. `lib/native.ts` repeats them.
const ADMIT_BODY: u32 = 0;
pub const BEGIN: u32 = 1;
const RUN_STATEMENT: u32 = 2;
const COMMIT: u32 = 3;
const ROLL_BACK: u32 = 4;
const RUN_BATCH: u32 = 5;
const RUN_AUTOCOMMIT: u32 = 6;
const POLL: u32 = 7;
const CANCEL_BODIES: u32 = 8;
const START_WAIT: u32 = 9;
pub const OPERATION_MASK: u32 = 15;
const IS_REQUIRED: u32 = 16;
const IS_SYNCHRONOUS: u32 = 32;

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
    fn new(mut lease: Lease, flags: u32) -> Self {
        if flags & IS_REQUIRED != 0 {
            lease.set_required();
        }
        let is_synchronous = flags & IS_SYNCHRONOUS != 0;
        Self { is_local: lease.pin_if_local(), lease, is_synchronous, has_begun: false }
    }

    fn can_start(&self) -> bool {
        self.is_local || !self.is_synchronous
    }

    /// A synchronous body first waits for every page.
    async fn wait_until_startable(mut self) -> StepOutput {
        while !self.can_start() {
            self.lease.make_local().await?;
            self.is_local = self.lease.pin_if_local();
        }
        Ok((create_response(), Some(self)))
    }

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
            self.lease.run(|transaction| {
                run_statements(transaction, SavepointPolicy::OnlyOwn, request, response)
            })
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
    /// Whether the last body has been asked to commit. Only its response can then tell its outcome.
    is_committing: bool,
    /// The bodies that have been admitted and have not begun.
    requests: VecDeque<(LeaseRequest, AdmissionTime)>,
    admission: BodyAdmission,
    /// Whether `step` starts a deferred body, whose wait counts as queue time.
    is_deferred: bool,
    waker: Waker,
    notifier: Arc<Notifier>,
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
            is_committing: false,
            requests: VecDeque::new(),
            admission: BodyAdmission::new(&database),
            is_deferred: false,
            waker,
            notifier,
            database_id,
            database,
            working_set,
        }
    }

    /// Leaves `response` empty if it comes later. An admission responds only if it is refused.
    pub fn run_operation(&mut self, operation: u32, request: &[Word], response: &mut Writer) {
        response.0.clear();
        let is_required = operation & IS_REQUIRED != 0;
        let result = match operation & OPERATION_MASK {
            ADMIT_BODY => self.admit_body(is_required),
            BEGIN => self.begin_body(operation, response),
            RUN_STATEMENT => self.run_statement(request, response),
            COMMIT => self.commit_body(response),
            ROLL_BACK => self.roll_back_body(response),
            RUN_BATCH => self.submit_batch(CallMode::Transaction, is_required, request),
            RUN_AUTOCOMMIT => self.submit_batch(CallMode::Autocommit, is_required, request),
            POLL => self.poll_step(response),
            CANCEL_BODIES => {
                self.cancel_bodies();
                Ok(())
            }
            START_WAIT => {
                self.admission.start_wait();
                Ok(())
            }
            _ => Err(build_malformed_failure()),
        };
        result.unwrap_or_else(|failure| write_failure(response, failure));
    }

    /// Drops every body that is not committing. The generation stops first, because the batches
    /// behind those bodies would otherwise commit without them.
    pub fn cancel_bodies(&mut self) {
        binding::stop_after_flush(&self.database);
        self.requests.clear();
        if !self.is_committing {
            (self.body, self.step) = (None, None);
        }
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
            Poll::Ready(output) => {
                if std::mem::take(&mut self.is_deferred) {
                    self.end_wait();
                }
                (*response, self.body) = output?;
            }
            Poll::Pending => self.step = Some(step),
        }
        Ok(())
    }

    fn admit_body(&mut self, is_required: bool) -> Result<(), Failure> {
        if !is_required {
            self.admission.check_delay(&self.database)?;
        }
        let request = binding::request_lease(&self.database).check_admission()?;
        self.requests.push_back((request, self.admission.record_admission()));
        Ok(())
    }

    fn end_wait(&mut self) {
        self.admission.end_wait(self.requests.front().map(|(_, admission)| *admission));
    }

    fn begin_body(&mut self, flags: u32, response: &mut Writer) -> Result<(), Failure> {
        assert!(self.body.is_none() && self.step.is_none(), "a body began during another call");
        self.is_committing = false;
        let (mut request, _) = self.requests.pop_front().ok_or_else(build_malformed_failure)?;
        self.end_wait();
        let poll = Pin::new(&mut request).poll(&mut Context::from_waker(Waker::noop()));
        let Poll::Ready(lease) = poll else {
            self.is_deferred = request.is_deferred();
            if self.is_deferred {
                self.admission.start_wait();
            }
            let step =
                async move { BodyLease::new(request.await?, flags).wait_until_startable().await };
            return self.start_step(step, response);
        };
        let body = BodyLease::new(lease?, flags);
        if !body.can_start() {
            return self.start_step(body.wait_until_startable(), response);
        }
        self.body = Some(body);
        write_success(response, 0);
        Ok(())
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
        self.is_committing = true;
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

    /// `request` ends with the milliseconds within which the call must start or 0, and with its
    /// index, which its event repeats.
    fn submit_batch(
        &mut self,
        mode: CallMode,
        is_required: bool,
        request: &[Word],
    ) -> Result<(), Failure> {
        let [request @ .., timeout_ms, index] = request else {
            return Err(build_malformed_failure());
        };
        let timeout = Duration::from_millis(f64::from_bits(*timeout_ms) as u64);
        let deadline = (!timeout.is_zero()).then(|| Instant::now() + timeout);
        let destination = (self.notifier.clone(), self.database_id, f64::from_bits(*index));
        Batch::submit(&self.database, mode, is_required, deadline, request, destination)
    }
}

/// A worker thread can end while it has bodies.
impl Drop for Runner {
    fn drop(&mut self) {
        if self.body.is_some() || self.step.is_some() || !self.requests.is_empty() {
            self.cancel_bodies();
        }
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
