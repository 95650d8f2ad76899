//! The `pagegate` engine, on the public API of the host library only.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt};
use pagegate::{Database, Error, Host, HostConfig, Outcome, Ticket};
use pagegate_transport::ClusterConfig;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::{Completion, Engine, Environment, ExecutionError, Submission};
use crate::affinity::format_database_name;
use crate::metrics::Arrival;
use crate::seeding::seed_file;
use crate::verification::{Outcomes, verify_database};

/// Only a database with failed tickets can still be flushing, and verification fences it.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
const CONCURRENT_DELETE_COUNT: usize = 256;

/// Connects a host without local state. Its configuration and cache go into the new `directory`.
async fn connect_host(cluster_file: &Path, options: toml::Table, directory: &Path) -> Result<Host> {
    let mut config = ClusterConfig::from_file(cluster_file)?;
    let host_table = config.host.get_or_insert_default();
    // Several hosts of a run share a machine, and only one could bind the port.
    host_table.remove("metrics_listen");
    host_table.extend(options);
    host_table.insert("cache_directory".to_owned(), ".".into());
    std::fs::create_dir(directory)?;
    let config_path = directory.join("cluster.toml");
    std::fs::write(&config_path, toml::to_string(&config)?)?;
    Ok(Host::connect(HostConfig::from_file(&config_path)?).await?)
}

/// Deletes every database whose name starts with `prefix`.
pub async fn delete_databases(cluster_file: &Path, directory: &Path, prefix: &str) -> Result<()> {
    let host = &connect_host(cluster_file, toml::Table::new(), &directory.join("deletion")).await?;
    let names = host.list().await?.into_iter().map(|database| database.name.to_string());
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
    statement_cache_capacity: usize,
}

fn connect_phase_host(
    environment: &Environment,
    phase: &str,
    options: toml::Table,
) -> Result<Host> {
    let cluster_file =
        environment.setup.cluster_file.as_deref().context("no cluster file is configured")?;
    let directory = environment.directory.join(phase);
    let connection = connect_host(cluster_file, options, &directory);
    environment.runtime.block_on(connection)
}

fn classify_error(error: Error) -> ExecutionError {
    match error {
        error if error.is_retryable() => ExecutionError::Refused,
        Error::Stopped(_) => ExecutionError::NotApplied(error.to_string()),
        error => ExecutionError::Fatal(error.into()),
    }
}

impl PagegateEngine {
    fn format_name(&self, actor: u32) -> String {
        format_database_name(&self.environment.setup.name_prefix, actor)
    }
}

impl Engine for PagegateEngine {
    type Session = Database;
    type Call = Ticket;
    type Gate = UnboundedSender<(Submission, Ticket)>;
    type Receiver = UnboundedReceiver<(Submission, Ticket)>;

    const CAN_MOVE: bool = true;

    fn create(environment: Environment) -> Result<Self> {
        let host =
            connect_phase_host(&environment, "load", environment.setup.host_options.parse()?)?;
        let capacity = environment.schedule.workload.compute_statement_cache_capacity();
        Ok(Self { environment, host, statement_cache_capacity: capacity })
    }

    fn list_notes(&self) -> Vec<String> {
        Vec::new()
    }

    fn seed_database(&self, actor: u32) -> Result<()> {
        let Environment { schedule, runtime, .. } = &self.environment;
        let path = self.environment.directory.join(format!("seed-{actor}.db"));
        seed_file(&path, &schedule.workload, schedule.seed, actor)?;
        runtime.block_on(self.host.import(&path, &self.format_name(actor)))?;
        Ok(std::fs::remove_file(path)?)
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
    ) -> Result<(Submission, Option<Ticket>), ExecutionError> {
        let request = self.environment.schedule.draw_request(actor, arrival.sequence);
        let program = self.environment.schedule.get_program(&request);
        let run_statements = |connection: &rusqlite::Connection| {
            connection.set_prepared_statement_cache_capacity(self.statement_cache_capacity);
            program.run_statements(connection, &request.values)
        };
        let gated = match program.is_vacuum {
            true => database.execute(run_statements).await,
            false => database.transaction(|transaction| run_statements(transaction)).await,
        };
        let (result, ticket) = gated.map_err(classify_error)?.into_parts_without_durability();
        result.map_err(|error| ExecutionError::Fatal(error.into()))?;
        Ok((Submission { arrival, commit_count: Some(ticket.sequence()) }, Some(ticket)))
    }

    fn create_gate() -> (Self::Gate, Self::Receiver) {
        unbounded_channel()
    }

    async fn push_call(gate: &Self::Gate, submission: Submission, ticket: Ticket) {
        assert!(gate.send((submission, ticket)).is_ok(), "the receiver ends after the gate");
    }

    async fn receive_result(receiver: &mut Self::Receiver) -> Option<Completion> {
        let (submission, mut ticket) = receiver.recv().await?;
        let result = (&mut ticket).await.map_err(|error| ExecutionError::Unknown {
            ticket_id: ticket.id().to_string(),
            reason: error.to_string(),
        });
        Some((submission, result))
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
        self.environment.runtime.block_on(self.host.drain(CLOSE_TIMEOUT));
        // With a small cache from `--host-option`, each scan would fetch the database again.
        self.host = connect_phase_host(&self.environment, "verification", toml::Table::new())?;
        Ok(())
    }

    fn verify_database(&self, actor: u32, mut outcomes: Outcomes) -> Result<()> {
        let Environment { schedule, runtime, .. } = &self.environment;
        let mut database = runtime.block_on(self.host.open(&self.format_name(actor)))?;
        self.resolve_outcomes(&database, &mut outcomes)?;
        let result = database
            .execute_blocking(|connection| verify_database(connection, schedule, actor, &outcomes))?
            .into_value_without_durability();
        runtime.block_on(database.close())?;
        self.discard_local_state(actor);
        result
    }
}
