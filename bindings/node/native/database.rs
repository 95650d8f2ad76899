//! The JavaScript object that owns a database, and its methods that are not on the hot path.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use napi::bindgen_prelude::PromiseRaw;
use napi::{Env, Result};
use napi_derive::napi;
use pagegate::{Database, Outcome, StopReason};

use crate::call::CallRunner;
use crate::error::{CodedResult, convert_error, spawn_promise};
use crate::notifier::Notifier;

#[napi(object)]
pub struct Stop {
    pub code: String,
    pub message: String,
    pub flushed: f64,
}

#[napi]
pub struct NativeDatabase {
    /// `None` after `take_stop` has reported the stop.
    runner: RefCell<Option<Rc<CallRunner>>>,
}

impl NativeDatabase {
    pub fn new(database: Database, database_id: u32, notifier: Arc<Notifier>) -> Self {
        Self { runner: RefCell::new(Some(CallRunner::new(database, database_id, notifier))) }
    }

    fn get_runner(&self) -> CodedResult<Rc<CallRunner>> {
        self.runner.borrow().clone().ok_or_else(|| convert_error(StopReason::Closed.into()))
    }

    fn get_runner_for_promise(&self) -> Result<Rc<CallRunner>> {
        self.get_runner().map_err(|error| napi::Error::from_reason(&error.reason))
    }
}

impl Drop for NativeDatabase {
    fn drop(&mut self) {
        self.runner.take().inspect(|runner| runner.cancel_call());
    }
}

#[napi]
impl NativeDatabase {
    /// If the generation has stopped, returns why and its final `flushed`, and frees the connection.
    #[napi]
    pub fn take_stop(&self) -> Option<Stop> {
        let runner = self.get_runner().ok()?;
        let (reason, flushed) = runner.database.get_final_state()?;
        self.runner.take();
        runner.cancel_call();
        let error = convert_error(reason.into());
        Some(Stop {
            code: error.status.into(),
            message: error.reason.clone(),
            flushed: flushed as f64,
        })
    }

    /// Throws if the generation has stopped or is being closed.
    #[napi]
    pub fn check_running(&self) -> Result<(), &'static str> {
        let reason = self.get_runner()?.database.get_stop_reason();
        reason.map_or(Ok(()), |reason| Err(convert_error(reason.into())))
    }

    #[napi]
    pub fn get_generation(&self) -> Result<String, &'static str> {
        Ok(self.get_runner()?.database.generation().to_string())
    }

    #[napi]
    pub fn get_committed(&self) -> Result<f64, &'static str> {
        Ok(self.get_runner()?.database.committed() as f64)
    }

    #[napi]
    pub fn get_outcome(&self, ticket_id: String) -> Result<&'static str, &'static str> {
        let runner = self.get_runner()?;
        let outcome = ticket_id.parse().and_then(|id| runner.database.get_outcome(id));
        Ok(match outcome.map_err(convert_error)? {
            Outcome::Survived => "survived",
            Outcome::Lost => "lost",
            Outcome::Expired => "expired",
            Outcome::Pending => "pending",
        })
    }

    #[napi]
    pub fn confirm_ownership<'env>(&self, env: &'env Env) -> Result<PromiseRaw<'env, ()>> {
        spawn_promise(env, self.get_runner_for_promise()?.database.confirm_ownership(), drop)
    }

    #[napi]
    pub fn close<'env>(&self, env: &'env Env) -> Result<PromiseRaw<'env, ()>> {
        spawn_promise(env, self.get_runner_for_promise()?.database.close(), drop)
    }
}
