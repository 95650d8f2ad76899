//! Polls the calls of a database on the event loop's thread.
//!
//! A call runs inside `startCall`. If it must wait, the core rolls it back and its future is kept
//! for `resumeCall`. These functions find the database by its identifier, because unwrapping a
//! Node-API object takes several cache misses.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use napi::sys::napi_value;
use pagegate::rusqlite::{self, Connection};
use pagegate::{Database, Error, Gated, NonblockingDatabase, StopReason};
use rustc_hash::FxHashMap;

use crate::error::{
    CodedResult, build_arity_error, build_usage_error, convert_error, convert_sql_error,
};
use crate::notifier::{CallWaker, Notifier};
use crate::statement::Statements;
use crate::values::Scope;

/// The results of a call other than a sequence. `lib/native.ts` repeats them.
const CALL_WAITING: i64 = -1;
const CALL_BODY_FAILED: i64 = -2;

thread_local! {
    static RUNNERS: RefCell<FxHashMap<u32, Weak<CallRunner>>> = RefCell::default();
}

enum CallError {
    /// The body threw. JavaScript holds the exception.
    Body,
    Sql(rusqlite::Error),
}

impl From<rusqlite::Error> for CallError {
    fn from(error: rusqlite::Error) -> Self {
        Self::Sql(error)
    }
}

type BodyResult = Result<(), CallError>;
type Call = Pin<Box<dyn Future<Output = Result<Gated<BodyResult>, Error>>>>;

pub struct CallRunner {
    pub database: NonblockingDatabase,
    database_id: u32,
    statements: Statements,
    waker: Waker,
    /// It refers to this runner, until [`Self::cancel_call`].
    waiting_call: Cell<Option<Call>>,
    /// The JavaScript function that runs the body. It is set only while the call is polled.
    run_body: Cell<Option<(Scope, napi_value)>>,
}

impl CallRunner {
    pub fn new(database: Database, database_id: u32, notifier: Arc<Notifier>) -> Rc<Self> {
        let runner = Rc::new(Self {
            database: NonblockingDatabase::new(database, notifier.clone(), database_id),
            database_id,
            statements: Statements::default(),
            waker: Arc::new(CallWaker { notifier, database_id }).into(),
            waiting_call: Cell::new(None),
            run_body: Cell::new(None),
        });
        RUNNERS.with_borrow_mut(|runners| runners.insert(database_id, Rc::downgrade(&runner)));
        runner
    }

    pub fn cancel_call(&self) {
        self.waiting_call.take();
    }

    fn find_runner(scope: Scope, database_id: napi_value) -> CodedResult<Rc<Self>> {
        let database_id = scope.read_u32(database_id)?;
        let runner = RUNNERS.with_borrow(|runners| runners.get(&database_id)?.upgrade());
        runner.ok_or_else(|| convert_error(StopReason::Closed.into()))
    }

    fn run_body(&self, connection: &Connection) -> BodyResult {
        let (scope, run_body) = self.run_body.get().ok_or(CallError::Body)?;
        let result = self.statements.activate(connection, || scope.call(run_body, &[]));
        let has_returned = result.and_then(|result| scope.read_boolean(result));
        if has_returned.unwrap_or(false) { Ok(()) } else { Err(CallError::Body) }
    }

    /// Returns the sequence that gates the result, `CALL_WAITING` or `CALL_BODY_FAILED`.
    fn poll_call(&self, scope: Scope, mut call: Call, run_body: napi_value) -> CodedResult<i64> {
        self.run_body.set(Some((scope, run_body)));
        let poll = call.as_mut().poll(&mut Context::from_waker(&self.waker));
        self.run_body.set(None);
        let Poll::Ready(result) = poll else {
            self.waiting_call.set(Some(call));
            return Ok(CALL_WAITING);
        };
        match result.map_err(convert_error)?.into_parts_without_durability() {
            (Ok(()), ticket) => Ok(ticket.sequence() as i64),
            (Err(CallError::Body), _) => Ok(CALL_BODY_FAILED),
            (Err(CallError::Sql(error)), _) => Err(convert_sql_error(error)),
        }
    }
}

impl Drop for CallRunner {
    fn drop(&mut self) {
        let _ = RUNNERS.try_with(|runners| runners.borrow_mut().remove(&self.database_id));
        self.database.lock_connection(|| self.statements.finalize_all());
    }
}

/// `startCall(databaseId, runBody, isAutocommit)`.
pub fn start_call(scope: Scope, arguments: &[napi_value]) -> CodedResult<napi_value> {
    let &[database_id, run_body, is_autocommit] = arguments else {
        return Err(build_arity_error());
    };
    let runner = CallRunner::find_runner(scope, database_id)?;
    let owner = runner.clone();
    let call: Call = if scope.read_boolean(is_autocommit)? {
        Box::pin(async move { owner.database.execute(|c| owner.run_body(c)).await })
    } else {
        Box::pin(async move { owner.database.transaction(|tx| owner.run_body(tx)).await })
    };
    scope.create_integer(runner.poll_call(scope, call, run_body)?, false)
}

/// `resumeCall(databaseId, runBody)` continues the call that returned `CALL_WAITING`.
pub fn resume_call(scope: Scope, arguments: &[napi_value]) -> CodedResult<napi_value> {
    let &[database_id, run_body] = arguments else { return Err(build_arity_error()) };
    let runner = CallRunner::find_runner(scope, database_id)?;
    let call = runner.waiting_call.take().ok_or_else(|| build_usage_error("no call is waiting"))?;
    scope.create_integer(runner.poll_call(scope, call, run_body)?, false)
}
