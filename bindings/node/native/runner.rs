//! Runs the operations of one database for the event loop, whose thread never waits.
//!
//! An operation either responds at once or becomes a *step*: a future that JavaScript polls after
//! each `EVENT_POLL`. Steps respond in the order in which they were submitted.
//!
//! Invariants, which `lib/session.ts` keeps and this module checks:
//! 1. Between `Begin` and `Commit` or `RollBack`, a body holds the lease. It is in `body`, or in the
//!    only step.
//! 2. A statement runs on this thread only if the lease has pinned every page.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use pagegate::binding::{self, CallMode, Commit, Lease};
use pagegate::{Database, Error, Gated, Transaction, rusqlite};
use tokio::sync::oneshot;

use crate::error::Failure;
use crate::response::{create_response, write_call_end, write_failure, write_success};
use crate::statement::run_statements;
use crate::words::{Word, Writer, build_malformed_failure};

/// The operations, and the flags that are added to them. `lib/native.ts` repeats them.
const BEGIN: u32 = 0;
const RUN_STATEMENT: u32 = 1;
const COMMIT: u32 = 2;
const ROLL_BACK: u32 = 3;
const RUN_BATCH: u32 = 4;
const RUN_AUTOCOMMIT: u32 = 5;
const POLL: u32 = 6;
const IS_REQUIRED: u32 = 8;
const NEEDS_LOCAL: u32 = 16;

/// The lease of a running body.
struct BodyLease {
    lease: Lease,
    is_local: bool,
    /// On a database that is not local, `BEGIN` travels with the first statement.
    has_begun: bool,
}

impl BodyLease {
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
        let (Self { lease, is_local, has_begun }, (sender, receiver)) = (self, oneshot::channel());
        lease.spawn(move |lease| drop(sender.send(action(Self { lease, is_local, has_begun }))));
        async { receiver.await.map_err(|_| Failure::new("INTERNAL", "a library thread panicked")) }
    }
}

type StepOutput = Result<(Writer, Option<BodyLease>), Failure>;

pub struct Runner {
    body: Option<BodyLease>,
    steps: VecDeque<Pin<Box<dyn Future<Output = StepOutput>>>>,
    waker: Waker,
    pub database: Database,
}

impl Runner {
    pub fn new(database: Database, waker: Waker) -> Self {
        Self { body: None, steps: VecDeque::new(), waker, database }
    }

    /// Leaves `response` empty if the operation has become a step, or if a polled step is pending.
    pub fn run_operation(&mut self, operation: u32, request: &[Word], response: &mut Writer) {
        response.0.clear();
        let is_required = operation & IS_REQUIRED != 0;
        let result = match operation & !(IS_REQUIRED | NEEDS_LOCAL) {
            BEGIN => self.begin_body(is_required, operation & NEEDS_LOCAL != 0, response),
            RUN_STATEMENT => self.run_statement(request, response),
            COMMIT => self.commit_body(response),
            ROLL_BACK => self.roll_back_body(response),
            kind @ (RUN_BATCH | RUN_AUTOCOMMIT) => {
                self.submit_call(kind == RUN_BATCH, is_required, request, response)
            }
            POLL => self.poll_first_step(response),
            _ => Err(build_malformed_failure()),
        };
        result.unwrap_or_else(|failure| write_failure(response, failure));
    }

    /// Rolls back a body whose operation has panicked.
    pub fn abandon_body(&mut self) {
        self.body = None;
    }

    fn take_body(&mut self) -> Result<BodyLease, Failure> {
        self.body.take().ok_or_else(|| Failure::new("INTERNAL", "the transaction has been aborted"))
    }

    fn push_step(
        &mut self,
        step: impl Future<Output = StepOutput> + 'static,
        response: &mut Writer,
    ) -> Result<(), Failure> {
        self.steps.push_back(Box::pin(step));
        if self.steps.len() == 1 { self.poll_first_step(response) } else { Ok(()) }
    }

    fn poll_first_step(&mut self, response: &mut Writer) -> Result<(), Failure> {
        let Some(mut step) = self.steps.pop_front() else { return Ok(()) };
        match step.as_mut().poll(&mut Context::from_waker(&self.waker)) {
            Poll::Ready(output) => (*response, self.body) = output?,
            Poll::Pending => self.steps.push_front(step),
        }
        Ok(())
    }

    fn begin_body(
        &mut self,
        is_required: bool,
        needs_local: bool,
        response: &mut Writer,
    ) -> Result<(), Failure> {
        assert!(self.body.is_none() && self.steps.is_empty(), "a body began during another call");
        let prepare_lease = move |mut lease: Lease| {
            if is_required {
                lease.set_required();
            }
            BodyLease { is_local: lease.pin_if_local(), lease, has_begun: false }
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
            if needs_local && !body.is_local {
                body.lease.make_local().await?;
                body.is_local = true;
            }
            Ok((create_response(), Some(body)))
        };
        self.push_step(step, response)
    }

    fn run_statement(&mut self, request: &[Word], response: &mut Writer) -> Result<(), Failure> {
        if let Some(body) = self.body.as_mut().filter(|body| body.is_local) {
            body.run_statement(request, response);
            return Ok(());
        }
        let request = request.to_vec();
        let action = self.take_body()?.spawn_action(move |mut body| {
            let mut response = create_response();
            body.run_statement(&request, &mut response);
            (response, Some(body))
        });
        self.push_step(action, response)
    }

    fn commit_body(&mut self, response: &mut Writer) -> Result<(), Failure> {
        let start_commit = |mut body: BodyLease| body.begin_once().map(|()| body.lease.commit());
        let body = self.take_body()?;
        if !body.is_local {
            let action = body.spawn_action(start_commit);
            return self.push_step(async { finish_commit(action.await??).await }, response);
        }
        let mut commit = start_commit(body)?;
        match Pin::new(&mut commit).poll(&mut Context::from_waker(&self.waker)) {
            Poll::Ready(result) => write_commit_end(response, result),
            Poll::Pending => self.push_step(finish_commit(commit), response)?,
        }
        Ok(())
    }

    /// The response's number is the sequence that gates the body's error.
    fn roll_back_body(&mut self, response: &mut Writer) -> Result<(), Failure> {
        let ((), ticket) = self.take_body()?.lease.roll_back()?.into_parts_without_durability();
        write_success(response, ticket.sequence());
        Ok(())
    }

    /// Queues a whole call for the library's threads.
    fn submit_call(
        &mut self,
        is_transaction: bool,
        is_required: bool,
        request: &[Word],
        response: &mut Writer,
    ) -> Result<(), Failure> {
        let request = request.to_vec();
        let closure = move |transaction: &Transaction<'_>| {
            let mut results = create_response();
            run_statements(transaction, &request, &mut results).map(|()| results)
        };
        let call = match (is_transaction, is_required) {
            (true, false) => self.database.transaction(closure),
            (true, true) => self.database.required_transaction(closure),
            (false, _) => self.database.execute(closure),
        };
        let step = async move {
            let mut response = Writer::default();
            write_call_end(&mut response, call.await, |response, results| *response = results);
            Ok((response, None))
        };
        self.push_step(step, response)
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
