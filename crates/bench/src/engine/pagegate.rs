//! The `pagegate` engine, on the public API of the host library only.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use pagegate::{
    BacklogPolicy, Database, Error, Host, HostConfig, Outcome, OutputGate, OutputReceiver,
    Prefetch, Transaction,
};
use pagegate_host::CallTrace;
use pagegate_transport::ClusterConfig;
use parking_lot::Mutex;

use super::calls::{classify_call_error, classify_error, run_arrival_statements};
use super::handler::Handler;
use super::{CallForm, Completion, Engine, Environment, ExecutionError, Submission};
use crate::affinity::format_database_name;
use crate::metrics::Arrival;
use crate::seeding::seed_file;
use crate::verification::{Outcomes, compare_contents, inspect_database};

/// Only a database with failed tickets can still be flushing, and verification fences it.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
const VERIFICATION_MIB_PER_S: usize = 16 << 10;
const CONCURRENT_DELETE_COUNT: usize = 256;

type Call = pagegate::Call<(), rusqlite::Error>;

/// Configures a host without local state. Its configuration and cache go into the new `directory`.
fn configure_host(
    cluster_file: &Path,
    options: toml::Table,
    directory: &Path,
) -> Result<HostConfig> {
    let mut config = ClusterConfig::from_file(cluster_file)?;
    let host_table = config.host.get_or_insert_default();
    // Several hosts of a run share a machine, and only one could bind the port.
    host_table.remove("metrics_listen");
    host_table.extend(options);
    host_table.insert("cache_directory".to_owned(), ".".into());
    std::fs::create_dir(directory)?;
    let config_path = directory.join("cluster.toml");
    std::fs::write(&config_path, toml::to_string(&config)?)?;
    Ok(HostConfig::from_file(&config_path)?)
}

/// Deletes every database whose name starts with `prefix`.
pub async fn delete_databases(cluster_file: &Path, directory: &Path, prefix: &str) -> Result<()> {
    let config = configure_host(cluster_file, toml::Table::new(), &directory.join("deletion"))?;
    let host = &Host::connect(config).await?;
    let names = host.list("").await?.into_iter().map(|database| database.name.to_string());
    futures::stream::iter(names.filter(|name| name.starts_with(prefix)))
        .map(async |name| host.delete(&name).await)
        .buffer_unordered(CONCURRENT_DELETE_COUNT)
        .try_collect::<()>()
        .await?;
    Ok(())
}

pub struct PagegateEngine {
    environment: Environment,
    /// An import leaves its pages on this host, so the load starts without downloads. Verification
    /// replaces the host with one that has no local state.
    host: Host,
    call_form: CallForm,
    prefetches: Mutex<Vec<Prefetch>>,
}

fn configure_phase_host(
    environment: &Environment,
    phase: &str,
    options: toml::Table,
) -> Result<HostConfig> {
    let cluster_file =
        environment.setup.cluster_file.as_deref().context("no cluster file is configured")?;
    configure_host(cluster_file, options, &environment.directory.join(phase))
}

impl PagegateEngine {
    fn format_name(&self, actor: u32) -> String {
        format_database_name(&self.environment.setup.name_prefix, actor)
    }
}

impl Engine for PagegateEngine {
    type Session = Database;
    type Call = Call;
    type Gate = OutputGate<(), (Submission, Call)>;
    type Receiver = OutputReceiver<(), (Submission, Call)>;

    const CAN_MOVE: bool = true;

    fn create(environment: Environment) -> Result<Self> {
        let config =
            configure_phase_host(&environment, "load", environment.setup.host_options.parse()?)?;
        let call_form = match (environment.setup.call_form, config.backlog_policy) {
            (CallForm::Queued, BacklogPolicy::Refuse) => CallForm::Awaited,
            (CallForm::Handler, BacklogPolicy::Refuse) => {
                bail!("with --call handler, backlog_policy = \"refuse\" would stop generations")
            }
            (call_form, _) => call_form,
        };
        let has_vacuum =
            environment.schedule.workload.transactions.iter().any(|it| it.program.is_vacuum);
        ensure!(
            call_form != CallForm::Handler || !has_vacuum,
            "--call handler cannot run the workload's VACUUM, because a message is a transaction"
        );
        let host = environment.runtime.block_on(Host::connect(config))?;
        Ok(Self { environment, host, call_form, prefetches: Mutex::default() })
    }

    fn list_notes(&self) -> Vec<String> {
        let note = "With backlog_policy = \"refuse\" the actors await each local commit, so that a \
                    retry precedes later arrivals.";
        let is_overridden = self.call_form != self.environment.setup.call_form;
        is_overridden.then(|| note.to_owned()).into_iter().collect()
    }

    fn seed_database(&self, actor: u32) -> Result<()> {
        let Environment { schedule, runtime, .. } = &self.environment;
        let path = self.environment.directory.join(format!("seed-{actor}.db"));
        seed_file(&path, &schedule.workload, schedule.seed, actor)?;
        let result = runtime.block_on(self.host.import(&path, &self.format_name(actor)));
        std::fs::remove_file(path)?;
        Ok(result?)
    }

    fn delete_database(&self, actor: u32) -> Result<()> {
        match self.environment.runtime.block_on(self.host.delete(&self.format_name(actor))) {
            Err(Error::NotFound(_)) => Ok(()),
            result => Ok(result?),
        }
    }

    async fn prefetch_database(&self, actor: u32) -> Result<()> {
        match self.host.prefetch(&self.format_name(actor)).await {
            // The actor is replacing its database.
            Err(Error::NotFound(_)) => {}
            result => self.prefetches.lock().push(result?),
        }
        Ok(())
    }

    async fn open_session(&self, actor: u32) -> Result<Database, ExecutionError> {
        self.host.open(&self.format_name(actor)).await.map_err(|error| match error {
            Error::Unavailable(_) => ExecutionError::NotApplied(error.to_string()),
            error => classify_error(error),
        })
    }

    async fn submit_call(
        &self,
        database: &mut Database,
        actor: u32,
        arrival: Arrival,
    ) -> Result<(Submission, Option<Call>), ExecutionError> {
        let (schedule, sequence) = (self.environment.schedule, arrival.sequence);
        let closure = move |transaction: &Transaction<'_>| {
            run_arrival_statements(transaction, schedule, actor, sequence)
        };
        let mut trace = None;
        let gated = if schedule.select_transaction(actor, sequence).program.is_vacuum {
            database.execute(closure).await
        } else if self.call_form == CallForm::Repeatable {
            // Boxed, so that it does not enlarge the state of the other forms.
            Box::pin(database.repeatable_transaction(closure)).await
        } else {
            let call =
                if self.environment.setup.has_time_table && arrival.is_traced(schedule, actor) {
                    trace.insert(CallTrace::default()).trace_call(|| database.transaction(closure))
                } else {
                    database.transaction(closure)
                };
            if self.call_form == CallForm::Queued && !arrival.is_sampled && call.is_admitted() {
                return Ok((Submission { arrival, commit_count: None, trace }, Some(call)));
            }
            call.await
        };
        let gated = gated.map_err(classify_error)?;
        let commit_count = Some(gated.ticket().sequence());
        Ok((Submission { arrival, commit_count, trace }, Some(gated.into())))
    }

    fn spawn_handler(
        &self,
        database: &Database,
        actor: u32,
        on_reply: impl FnMut(Completion, Option<Instant>) + Send + 'static,
    ) -> Option<Handler> {
        let Environment { schedule, setup, .. } = &self.environment;
        (self.call_form == CallForm::Handler)
            .then(|| Handler::spawn(database, schedule, actor, setup.has_time_table, on_reply))
    }

    fn create_gate() -> (Self::Gate, Self::Receiver) {
        OutputGate::with_default_capacity()
    }

    async fn push_call(gate: &Self::Gate, submission: Submission, call: Call) {
        gate.push((submission, call)).await.expect("the receiver ends after the gate");
    }

    async fn receive_result(receiver: &mut Self::Receiver) -> Option<Completion> {
        let (submission, result) = receiver.receive().await?;
        Some((submission, result.map_err(classify_call_error)))
    }

    async fn close_session(&self, _actor: u32, database: Database) {
        // A stopped generation has already failed its tickets, which is where it is counted.
        let _ = database.close().await;
    }

    fn discard_local_state(&self, actor: u32) {
        self.host.discard_local_state(&self.format_name(actor));
    }

    fn get_commit_count(database: &Database) -> u64 {
        database.committed()
    }

    fn resolve_outcomes(&self, database: &Database, outcomes: &mut Outcomes) -> Result<()> {
        outcomes.resolve_unknown(|ticket_id| match database.get_outcome(ticket_id.parse()?)? {
            Outcome::Survived => Ok(true),
            Outcome::Lost => Ok(false),
            outcome => bail!("the outcome of the failed ticket {ticket_id} is {outcome:?}"),
        })
    }

    fn get_backlog_bytes(&self) -> (u64, u64) {
        let statistics = self.host.get_statistics();
        (statistics.backlog_bytes as u64, statistics.peak_backlog_bytes as u64)
    }

    fn prepare_verification(&mut self, sessions: Vec<(u32, Database)>) -> Result<()> {
        drop(sessions);
        self.prefetches.get_mut().clear();
        self.environment.runtime.block_on(self.host.drain(CLOSE_TIMEOUT));
        // With a small cache from `--host-option`, each scan would fetch the database again.
        let mut config =
            configure_phase_host(&self.environment, "verification", toml::Table::new())?;
        // No load runs beside these downloads, and the number of workers bounds them.
        config.prefetch_mib_per_s = VERIFICATION_MIB_PER_S;
        self.host = self.environment.runtime.block_on(Host::connect(config))?;
        Ok(())
    }

    fn verify_database(&self, actor: u32, mut outcomes: Outcomes) -> Result<()> {
        let Environment { schedule, runtime, .. } = &self.environment;
        let database = runtime.block_on(self.host.open(&self.format_name(actor)))?;
        self.resolve_outcomes(&database, &mut outcomes)?;
        let schedule = *schedule;
        let call = database.execute(move |tx| {
            // SAFETY: the inspection only runs queries to their end.
            inspect_database(unsafe { tx.get_raw_connection() }, schedule, actor)
        });
        let contents = runtime.block_on(call)?.into_value_without_durability();
        runtime.block_on(database.close())?;
        self.discard_local_state(actor);
        match self.environment.setup.reuses_databases {
            true => contents.map(drop),
            false => compare_contents(&contents?, schedule, actor, &outcomes),
        }
    }
}
