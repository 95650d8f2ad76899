//! A database and its model. Whatever the library tells a caller is checked against the model:
//!
//! - A call that is reported as durable has the model's outcomes, and is in the recovered database.
//! - A call that is reported as rolled back or not applied is not.
//! - The next generation resolves an unknown outcome to the one that its contents show.
//! - Nothing that depends on a lost commit is released.
//!
//! The model has one connection, so any trace of a shared one is a difference.

use std::path::PathBuf;
use std::sync::LazyLock;

use pagegate::{
    CallError, ConnectionSetup, Database, Error, Host, OpenOptions, Outcome, OutputGate, StopReason,
};

use crate::call::{CallResult, Form, Plan, Runs, submit_plan};
use crate::load_contents;
use crate::model::{Model, SETUPS};
use crate::script::{Statement, list_content_queries, read_contents};
use crate::support::{TestCluster, await_with_timeout};

/// A setup's identity is part of the pool's key, so all databases use these.
static CONNECTION_SETUPS: LazyLock<[ConnectionSetup; SETUPS.len()]> =
    LazyLock::new(|| SETUPS.map(ConnectionSetup::new));

/// How a caller learns its results.
#[derive(Clone, Copy, Debug)]
pub enum Delivery {
    /// It makes all calls, and then awaits `durable()` of each.
    Durable,
    /// It makes all calls, and pushes them to an output gate.
    Gate,
    /// It awaits each local commit before the next call.
    LocalCommit,
}

/// How often each case occurred, so that a test can show that it reached them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Case {
    Durable,
    RolledBack,
    Refused,
    Stopped,
    Survived,
    Lost,
    Dropped,
    DroppedFailure,
}

pub struct Room {
    pub database: Database,
    pub model: Model,
    model_path: PathBuf,
    setup_index: usize,
    /// Whether the two sides have run the same statements since they opened.
    are_counters_equal: bool,
    pub cases: Vec<Case>,
    /// Those of the calls whose closure began or ended with lent pages, and whether it began so.
    pub in_place_cases: Vec<(Case, bool)>,
    /// Printed after a failure, if that happened in a call of this room.
    trace: Vec<String>,
    is_in_call: bool,
}

impl Drop for Room {
    fn drop(&mut self) {
        if std::thread::panicking() && self.is_in_call {
            eprintln!("database {}:\n{}", self.database.name(), self.trace.join("\n"));
        }
        let _ = std::fs::remove_file(&self.model_path);
    }
}

async fn open_database(host: &Host, name: &str, setup_index: usize) -> Database {
    let options = OpenOptions::new().create();
    let options = match setup_index {
        0 => options.into(),
        _ => options.connection_setup(&CONNECTION_SETUPS[setup_index]),
    };
    await_with_timeout("an open", host.open_with(name, options)).await.unwrap()
}

impl Room {
    pub async fn create(
        cluster: &TestCluster,
        host: &Host,
        name: &str,
        setup_index: usize,
    ) -> Self {
        let model_path = cluster.get_scratch_path(format!("{name}.db"));
        Self {
            database: open_database(host, name, setup_index).await,
            model: Model::open(&model_path, SETUPS[setup_index]),
            model_path,
            setup_index,
            are_counters_equal: true,
            cases: Vec::new(),
            in_place_cases: Vec::new(),
            is_in_call: false,
            trace: vec![format!("setup {setup_index}")],
        }
    }

    /// Runs `script` through `execute`, again after each refusal.
    pub async fn run_script(&mut self, host: &Host, script: Vec<Statement>) {
        let plans = [Plan::new(Form::Execute, script)];
        loop {
            self.run_plans(host, &plans, Delivery::Durable, false).await;
            if self.cases.last() != Some(&Case::Refused) {
                return;
            }
        }
    }

    /// Runs `plans` on both sides, and returns once all have their results. With `takes_over`, `host`
    /// opens the database meanwhile. It also does so after a stop.
    pub async fn run_plans(
        &mut self,
        host: &Host,
        plans: &[Plan],
        delivery: Delivery,
        takes_over: bool,
    ) {
        self.is_in_call = true;
        self.trace.push(format!("{} calls, {delivery:?}, takes_over = {takes_over}", plans.len()));
        let (name, runs): (_, Vec<_>) =
            (self.database.name().to_string(), plans.iter().map(|_| Runs::default()).collect());
        let take_over = async {
            if takes_over { Some(open_database(host, &name, self.setup_index).await) } else { None }
        };
        let collection = collect_results(&mut self.database, plans, &runs, delivery);
        let (mut successor, (results, barrier)) =
            tokio::join!(take_over, await_with_timeout("the results", collection));
        self.trace.push(format!("barrier: {barrier:?}"));
        let reason = self.database.get_stop_reason();
        if successor.is_none() && reason.is_some() {
            let descriptions =
                plans.iter().zip(&results).map(|(plan, it)| format!("{plan}\n  -> {it:?}\n"));
            assert!(
                reason == Some(StopReason::RequiredCallFailed)
                    && plans.iter().any(|plan| plan.form == Form::Required),
                "the generation stopped with {reason:?} in:\n{}",
                descriptions.collect::<String>()
            );
            successor = Some(open_database(host, &name, self.setup_index).await);
        }

        let descriptions: Vec<_> = results.iter().map(|result| format!("{result:?}")).collect();
        let cases: Vec<_> =
            results.into_iter().map(|result| classify_result(result, successor.as_ref())).collect();
        for (case, runs) in cases.iter().zip(&runs) {
            let is_in_place = runs.has_lent_pages() || runs.is_successor();
            self.in_place_cases.extend(is_in_place.then_some((*case, runs.is_successor())));
        }
        let (mut has_dropped_failure, mut is_log_ended) = (false, false);
        let runs: Vec<_> = runs.iter().map(Runs::take_outcomes).collect();
        for (index, (plan, mut outcomes)) in plans.iter().zip(runs).enumerate() {
            let (case, later_cases) = (cases[index], &cases[index + 1..]);
            self.trace.push(format!("{plan}\n  -> {case:?}, {}", descriptions[index]));
            check_later_cases(plan, case, later_cases, &barrier);
            assert!(plan.form == Form::Repeatable || outcomes.len() <= 1);
            // A call without a commit of its own also fails at a stop, though later ones can survive.
            is_log_ended |= case == Case::Lost
                || case == Case::Stopped && !later_cases.contains(&Case::Survived);
            if !is_log_ended {
                has_dropped_failure |=
                    !self.compare_call(plan, case, outcomes.pop()) && case == Case::Dropped;
            }
        }
        self.cases.extend(cases);
        match successor {
            Some(successor) => self.replace_database(successor),
            None if has_dropped_failure => {
                assert!(matches!(barrier, Err(Error::DiscardedCall { .. })), "{barrier:?}");
                self.cases.push(Case::DroppedFailure);
                self.database.ticket().await.unwrap();
            }
            None => barrier.unwrap(),
        }
        self.is_in_call = false;
    }

    /// Runs on the model a call whose predecessors are all there. Returns whether it must succeed.
    fn compare_call(
        &mut self,
        plan: &Plan,
        case: Case,
        actual: Option<Vec<crate::script::Outcome>>,
    ) -> bool {
        let Some(actual) = actual else {
            assert_eq!(case, Case::Refused, "the closure did not run");
            return false;
        };
        // The library checks the connection after its COMMIT, in which FTS5 changes rows.
        let may_fail_check = plan.script.iter().any(|it| it.contains_any(&["PRAGMA", "TEMP"]));
        // A call that failed at a stop had no commit, whether or not the library had rolled it back.
        let has_failed = matches!(case, Case::RolledBack | Case::Stopped);
        let is_undone = case == Case::Refused || has_failed && plan.form == Form::Execute;
        let prediction = self.model.run_plan(plan, is_undone);
        // The statements after an ignored rollback, and a refused COMMIT, run on one side only.
        let is_cut = actual.len() < plan.script.len();
        let reads_counters =
            plan.script.iter().any(|it| it.contains_any(&["total_changes", "last_insert_rowid"]));
        // The library declines this setting, and returns the current one.
        let is_declined = plan.script[0].sql == "PRAGMA locking_mode = EXCLUSIVE";
        if !is_declined && (self.are_counters_equal || !reads_counters) {
            for (index, pair) in actual.iter().zip(&prediction.outcomes).enumerate() {
                assert_eq!(
                    pair.0, pair.1,
                    "outcome {index}; a cursor's follows those of the later statements"
                );
            }
            assert_eq!(actual.len(), prediction.outcomes.len());
        }
        self.are_counters_equal &= case != Case::Refused && !(is_cut && plan.ignores_rollback);
        // How many rows an older R*Tree rewrites for a deletion depends on its connection's last insert,
        // so stock SQLite also has another count after a reopen.
        self.are_counters_equal &= pagegate::rusqlite::version_number() >= 3_044_000
            || !plan
                .script
                .iter()
                .any(|it| it.contains_any(&["DELETE FROM region", "INTO region"]));
        self.are_counters_equal &= !may_fail_check || prediction.succeeds == Some(true);
        match case {
            Case::Durable | Case::Survived => assert_ne!(prediction.succeeds, Some(false)),
            Case::RolledBack => assert_ne!(prediction.succeeds, Some(true)),
            _ => {}
        }
        prediction.succeeds == Some(true)
    }

    fn replace_database(&mut self, successor: Database) {
        self.database = successor;
        self.reopen_model();
        self.are_counters_equal = true;
    }

    /// Makes the model forget a layout that no `VACUUM` has stored, and its counters.
    pub fn reopen_model(&mut self) {
        // The previous connection may hold an exclusive lock.
        self.model = Model::open(&PathBuf::new(), SETUPS[0]);
        self.model = Model::open(&self.model_path, SETUPS[self.setup_index]);
        self.are_counters_equal = false;
    }

    /// Opens the database on `host`. Every call has its result.
    pub async fn move_to(&mut self, host: &Host) {
        self.trace.push("move".to_owned());
        let successor = open_database(host, self.database.name().as_str(), self.setup_index).await;
        self.replace_database(successor);
    }

    /// Compares every table, without taking the connection.
    pub async fn compare_contents(&mut self, host: &Host) {
        let queries = list_content_queries(&self.model.connection).unwrap();
        let plans =
            [Plan::new(Form::Transaction, queries.into_iter().map(Statement::new).collect())];
        self.run_plans(host, &plans, Delivery::Durable, false).await;
    }

    /// Checks the integrity and the contents on `host`, from the store alone.
    pub async fn verify_stored_contents(&mut self, host: &Host) {
        self.compare_contents(host).await;
        host.discard_local_state(self.database.name().as_str());
        self.move_to(host).await;
        assert_eq!(
            load_contents(&self.database).await,
            read_contents(&self.model.connection).unwrap()
        );
    }
}

/// Makes the calls, and then takes a barrier. A dropped call has no result.
async fn collect_results(
    database: &mut Database,
    plans: &[Plan],
    runs: &[Runs],
    delivery: Delivery,
) -> (Vec<Option<CallResult>>, Result<(), Error>) {
    let mut results: Vec<_> = plans.iter().map(|_| None).collect();
    let (gate, mut receiver) = OutputGate::with_default_capacity();
    let mut calls = Vec::new();
    for (index, plan) in plans.iter().enumerate() {
        let call = match (submit_plan(database, plan, &runs[index]).await, delivery) {
            (Ok(call), _) if plan.is_dropped => {
                drop(call);
                continue;
            }
            (Ok(call), Delivery::LocalCommit) => call.await.map(Into::into),
            (call, _) => call,
        };
        match (call, delivery) {
            (Ok(call), Delivery::Gate) => gate.try_push((index, call)).unwrap(),
            (Ok(call), _) => calls.push((index, call)),
            (Err(error), _) => results[index] = Some(Err(CallError::NotApplied(error))),
        }
    }
    let barrier = database.ticket();
    drop(gate);
    while let Some((index, result)) = receiver.receive().await {
        assert!(
            results[index..].iter().all(|later| !matches!(later, Some(Ok(())))),
            "the gate reordered"
        );
        results[index] = Some(result);
    }
    for (index, call) in calls {
        results[index] = Some(call.durable().await);
    }
    (results, barrier.await)
}

/// Checks what the result of a call implies for the later calls and for the barrier behind them.
fn check_later_cases(plan: &Plan, case: Case, later_cases: &[Case], barrier: &Result<(), Error>) {
    let possible_cases: &[Case] = match case {
        Case::Lost => &[Case::Refused, Case::Stopped, Case::Lost],
        Case::Durable | Case::Dropped => return,
        Case::RolledBack | Case::Refused if plan.form == Form::Required => &[Case::Stopped],
        Case::RolledBack | Case::Refused => return,
        _ => &[Case::Refused, Case::Stopped, Case::Lost, Case::Survived],
    };
    assert!(
        later_cases.iter().all(|it| possible_cases.contains(it)),
        "{later_cases:?} after {case:?}"
    );
    assert!(matches!(barrier, Err(Error::Stopped(_))), "the barrier is {barrier:?} after {case:?}");
}

fn classify_result(result: Option<CallResult>, successor: Option<&Database>) -> Case {
    match result {
        None => Case::Dropped,
        Some(Ok(())) => Case::Durable,
        Some(Err(CallError::RolledBack(_))) => Case::RolledBack,
        Some(Err(CallError::NotApplied(Error::Refused))) => Case::Refused,
        Some(Err(CallError::NotApplied(Error::Stopped(_)))) => Case::Stopped,
        Some(Err(CallError::Unknown { ticket, .. })) => {
            match successor.expect("the generation stopped").get_outcome(ticket).unwrap() {
                Outcome::Survived => Case::Survived,
                Outcome::Lost => Case::Lost,
                outcome => panic!("the outcome of {ticket} is {outcome:?}"),
            }
        }
        Some(Err(error)) => panic!("{error:?}"),
    }
}
