//! The `slatedb` peer. SlateDB has no SQL, so each transaction becomes one batch of key writes with
//! the size of the changes that the transaction makes on SQLite.

mod calibration;
mod delayed_store;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::{Rng, RngExt};
use slatedb::bytes::Bytes;
use slatedb::object_store::ObjectStore;
use slatedb::object_store::memory::InMemory;
use slatedb::{Db, Settings, WriteBatch, WriteHandle};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::{Completion, Engine, Environment, ExecutionError, Submission};
use crate::metrics::Arrival;
use crate::random::{Stream, create_generator};
use crate::schedule::Request;
use crate::verification::Outcomes;
use calibration::{ChangeSize, measure_changes};
use delayed_store::DelayedStore;

/// The documentation of `Settings` advises a low value for latency. The default is 100 ms.
const FLUSH_INTERVAL: Duration = Duration::from_millis(5);
/// Above the default of 8, at which writes stall while compaction catches up.
const L0_MAX_SST_COUNT: usize = 64;
/// A key is an actor and a row, both big-endian `u32`.
const KEY_BYTES: usize = 8;
const MIN_ROWS_PER_ACTOR: usize = 4096;

pub struct SlatedbEngine {
    environment: Environment,
    objects: Arc<InMemory>,
    /// One for each tokio worker, shared by the actors. That is faster than one for each actor.
    databases: Vec<Db>,
    change_sizes: Vec<ChangeSize>,
}

impl SlatedbEngine {
    fn open_databases(&mut self, store: Arc<dyn ObjectStore>) -> Result<()> {
        let settings = Settings {
            flush_interval: Some(FLUSH_INTERVAL),
            l0_max_ssts: L0_MAX_SST_COUNT,
            l0_max_ssts_per_key: L0_MAX_SST_COUNT,
            ..Settings::default()
        };
        let opens = (0..self.environment.thread_count).map(|index| {
            Db::builder(format!("database-{index}"), store.clone())
                .with_settings(settings.clone())
                .build()
        });
        self.databases = self.environment.runtime.block_on(try_join_all(opens))?;
        Ok(())
    }

    fn get_database(&self, actor: u32) -> &Db {
        &self.databases[actor as usize % self.databases.len()]
    }

    /// Returns the keys and values of `request`. A read-only request has one key.
    fn draw_entries(&self, actor: u32, request: &Request) -> impl Iterator<Item = (Bytes, Bytes)> {
        let ChangeSize { row_count, byte_count } = self.change_sizes[request.transaction_index];
        let seed = self.environment.schedule.seed;
        let mut random = create_generator(seed, Stream::KeyValue, actor, request.sequence);
        let key_count = row_count.max(MIN_ROWS_PER_ACTOR);
        let first_row = random.random_range(0..key_count);
        (first_row..first_row + row_count).map(move |row| {
            let key = [actor.to_be_bytes(), ((row % key_count) as u32).to_be_bytes()].concat();
            let mut value = vec![0; (byte_count / row_count).saturating_sub(KEY_BYTES).max(1)];
            random.fill_bytes(&mut value);
            (key.into(), value.into())
        })
    }

    fn is_read_only(&self, request: &Request) -> bool {
        self.environment.schedule.workload.transactions[request.transaction_index].read_only
    }

    /// Returns no handle for a read, which the gate releases after the actor's earlier writes.
    async fn run_request(&self, actor: u32, request: &Request) -> Result<Option<WriteHandle>> {
        let database = self.get_database(actor);
        if self.is_read_only(request) {
            for (key, _) in self.draw_entries(actor, request) {
                std::hint::black_box(database.get(key).await?);
            }
            return Ok(None);
        }
        let mut batch = WriteBatch::new();
        self.draw_entries(actor, request).for_each(|(key, value)| batch.put_bytes(key, value));
        Ok(Some(database.write(batch).await?))
    }
}

impl Engine for SlatedbEngine {
    type Session = ();
    type Call = Option<WriteHandle>;
    type Gate = UnboundedSender<(Submission, Self::Call)>;
    type Receiver = UnboundedReceiver<(Submission, Self::Call)>;

    fn create(environment: Environment) -> Result<Self> {
        super::sqlite::disable_memory_statistics()?;
        let objects = Arc::new(InMemory::new());
        let store = Arc::new(DelayedStore::new(objects.clone(), environment.setup.latency));
        let mut engine = Self {
            objects,
            databases: Vec::new(),
            change_sizes: measure_changes(environment.schedule)?,
            environment,
        };
        engine.open_databases(store)?;
        Ok(engine)
    }

    fn list_notes(&self) -> Vec<String> {
        let transactions = self.environment.schedule.workload.transactions.iter();
        let sizes: Vec<_> = transactions
            .zip(&self.change_sizes)
            .filter(|(transaction, _)| !transaction.read_only)
            .map(|(transaction, ChangeSize { row_count, byte_count })| {
                format!("{} {byte_count}/{row_count}", transaction.name)
            })
            .collect();
        vec![
            format!(
                "SlateDB runs no SQL. A transaction is one batch of key writes with the mean size \
                 of its changes on SQLite (bytes/keys: {}); a read-only one reads one key.",
                sizes.join(", ")
            ),
            format!(
                "The actors share {} databases that start empty, with no fence for each actor; a \
                 reopen or move costs nothing. flush_interval is {FLUSH_INTERVAL:?} and l0_max_ssts \
                 {L0_MAX_SST_COUNT}. The object store is in the host's memory, without TLS, fsync \
                 or replicas, and adds the injected latency to each request.",
                self.databases.len()
            ),
        ]
    }

    fn seed_database(&self, _actor: u32) -> Result<()> {
        Ok(())
    }

    async fn open_session(&self, _actor: u32) -> Result<(), ExecutionError> {
        Ok(())
    }

    async fn submit_call(
        &self,
        _session: &mut (),
        actor: u32,
        arrival: Arrival,
    ) -> Result<(Submission, Option<Self::Call>), ExecutionError> {
        let request = self.environment.schedule.draw_request(actor, arrival.sequence);
        let call = self.run_request(actor, &request).await.map_err(ExecutionError::Fatal)?;
        Ok((arrival.into(), Some(call)))
    }

    fn create_gate() -> (Self::Gate, Self::Receiver) {
        unbounded_channel()
    }

    async fn push_call(gate: &Self::Gate, submission: Submission, call: Self::Call) {
        assert!(gate.send((submission, call)).is_ok(), "the receiver ends after the gate");
    }

    async fn receive_result(receiver: &mut Self::Receiver) -> Option<Completion> {
        let (submission, call) = receiver.recv().await?;
        let Some(handle) = call else { return Some((submission, Ok(()))) };
        let result = handle.await_durable().await;
        Some((submission, result.map_err(|error| ExecutionError::Fatal(error.into()))))
    }

    async fn close_session(&self, _actor: u32, _session: ()) {}

    fn prepare_verification(&mut self, _sessions: Vec<(u32, ())>) -> Result<()> {
        self.environment.runtime.block_on(try_join_all(self.databases.iter().map(Db::close)))?;
        // A scan requests one block at a time, so verification omits the injected latency.
        self.open_databases(self.objects.clone())
    }

    fn verify_database(&self, actor: u32, outcomes: Outcomes) -> Result<()> {
        let mut expected = BTreeMap::new();
        for sequence in outcomes.list_surviving()? {
            let request = self.environment.schedule.draw_request(actor, sequence);
            if !self.is_read_only(&request) {
                expected.extend(self.draw_entries(actor, &request));
            }
        }
        self.environment.runtime.block_on(async {
            let keys = actor.to_be_bytes().to_vec()..(actor + 1).to_be_bytes().to_vec();
            let mut entries = self.get_database(actor).scan(keys).await?;
            while let Some(entry) = entries.next().await? {
                let is_expected = expected.remove(&entry.key) == Some(entry.value);
                ensure!(is_expected, "key {:?} differs from the acknowledged writes", entry.key);
            }
            ensure!(expected.is_empty(), "{} acknowledged keys are missing", expected.len());
            Ok(())
        })
    }
}
