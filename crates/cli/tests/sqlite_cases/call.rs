//! A call as data, and what the library tells its caller about it.

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use pagegate::rusqlite;
use pagegate::{Call, CallError, Database, Transaction};

use crate::script::{Observer, Outcome, Statement, run_on_transaction};

/// The method of `Database` that runs a script.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Form {
    Transaction,
    Required,
    Repeatable,
    Execute,
}

/// A call. Its closure ignores the errors of its statements.
#[derive(Clone)]
pub struct Plan {
    pub form: Form,
    pub script: Vec<Statement>,
    /// Whether the closure returns an error after the script.
    pub returns_error: bool,
    /// Whether the closure continues after an error that may have ended the transaction.
    pub ignores_rollback: bool,
    /// Whether a closure of `execute` omits its final ROLLBACK.
    pub may_leave_transaction_open: bool,
    /// Whether the caller discards the result.
    pub is_dropped: bool,
}

impl Plan {
    pub fn new(form: Form, script: Vec<Statement>) -> Self {
        Self {
            form,
            script,
            returns_error: false,
            ignores_rollback: false,
            may_leave_transaction_open: false,
            is_dropped: false,
        }
    }

    /// Runs the closure's body through `run_statements`. Returns the outcomes up to the first error
    /// that may have ended the transaction.
    pub fn run_body(
        &self,
        mut run_statements: impl FnMut(&[Statement], Observer<'_>),
    ) -> Vec<Outcome> {
        let (mut outcomes, mut is_recording) = (Vec::new(), true);
        run_statements(&self.script, &mut |_, outcome, may_roll_back| {
            outcomes.extend(is_recording.then_some(outcome));
            is_recording &= !may_roll_back;
            is_recording || self.ignores_rollback
        });
        if self.form == Form::Execute && !self.may_leave_transaction_open {
            run_statements(&[Statement::new("ROLLBACK")], &mut |_, _, _| true);
        }
        outcomes
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            form,
            returns_error,
            ignores_rollback,
            may_leave_transaction_open,
            is_dropped,
            ..
        } = self;
        write!(formatter, "{form:?}")?;
        for (is_set, name) in [
            (returns_error, "returns_error"),
            (ignores_rollback, "ignores_rollback"),
            (may_leave_transaction_open, "may_leave_transaction_open"),
            (is_dropped, "is_dropped"),
        ] {
            is_set.then(|| write!(formatter, ", {name}")).transpose()?;
        }
        self.script.iter().try_for_each(|it| write!(formatter, "\n    {:?}: {}", it.mode, it.sql))
    }
}

pub type CallResult = Result<(), CallError<rusqlite::Error>>;

/// The outcomes of each run of a closure.
#[derive(Clone, Default)]
pub struct Runs {
    outcomes: Arc<Mutex<Vec<Vec<Outcome>>>>,
    has_lent_pages: Arc<AtomicBool>,
    is_successor: Arc<AtomicBool>,
}

impl Runs {
    pub fn take_outcomes(&self) -> Vec<Vec<Outcome>> {
        std::mem::take(&mut self.outcomes.lock().unwrap())
    }

    /// Returns whether SQLite used the host's pages in place when the last run ended.
    pub fn has_lent_pages(&self) -> bool {
        self.has_lent_pages.load(Relaxed)
    }

    /// Returns whether the last run began with the lent pages of the previous call.
    pub fn is_successor(&self) -> bool {
        self.is_successor.load(Relaxed)
    }

    fn run_closure(&self, plan: &Plan, transaction: &Transaction<'_>) -> rusqlite::Result<()> {
        self.is_successor.store(transaction.count_lent_pages() > 0, Relaxed);
        let outcomes = plan
            .run_body(|statements, observe| run_on_transaction(transaction, statements, observe));
        self.outcomes.lock().unwrap().push(outcomes);
        self.has_lent_pages.store(transaction.count_lent_pages() > 0, Relaxed);
        if plan.returns_error { Err(rusqlite::Error::InvalidQuery) } else { Ok(()) }
    }
}

/// Makes the call. Only a repeatable one has run when this returns; its error is that of a call that
/// was not applied.
pub async fn submit_plan(
    database: &mut Database,
    plan: &Plan,
    runs: &Runs,
) -> Result<Call<(), rusqlite::Error>, pagegate::Error> {
    let (owned_plan, runs) = (plan.clone(), runs.clone());
    let closure = move |transaction: &Transaction<'_>| runs.run_closure(&owned_plan, transaction);
    Ok(match plan.form {
        Form::Transaction => database.transaction(closure),
        Form::Required => database.required_transaction(closure),
        Form::Execute => database.execute(closure),
        Form::Repeatable => database.repeatable_transaction(closure).await?.into(),
    })
}
