//! The load of one host: actors that open databases, use them, and take them from each other.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pagegate::{BacklogPolicy, HostConfig, OpenOptions, TicketId};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, timeout};

use super::client::Client;
use super::contents::{TABLE_COUNT, Write, WriteId, WriteSize};
use super::handle::{Ending, Handle};
use super::options::LoadOptions;
use super::script::Violation;

pub(super) const ACTORS_PER_HOST: u32 = 6;

/// The most recent tickets of a database whose outcome its next generation is asked for.
const RETAINED_TICKET_COUNT: usize = 6;

const MAX_BURST_LENGTH: usize = 48;

/// How long an open waits for its prefetch. It then takes whatever has arrived.
const PREFETCH_TIMEOUT: Duration = Duration::from_millis(300);

/// Only every fourth database is ever deleted or restored, so neither can excuse a loss in the others.
pub(super) const DELETABLE_INTERVAL: u32 = 4;

#[derive(Clone, Copy)]
enum Operation {
    Write(WriteSize),
    RollBack(WriteSize),
    Violate(WriteSize),
    Burst,
    /// A burst of required calls, one of which fails.
    FailingBurst,
    Barrier,
    Configure,
    Read,
    Vacuum,
    ConfirmOwnership,
    Export,
    GetStatus,
    List,
    Import,
    RivalOpen,
    StaleOpen,
    Delete,
}

/// The weights sum to 10,000.
const OPERATION_WEIGHTS: [(Operation, u32); 24] = [
    (Operation::Write(WriteSize::Small), 7300),
    (Operation::Write(WriteSize::HeadOnly), 500),
    (Operation::Write(WriteSize::Chunked), 40),
    (Operation::Write(WriteSize::AboveDatabaseLimit), 20),
    (Operation::Write(WriteSize::AboveHostLimit), 3),
    (Operation::RollBack(WriteSize::Small), 400),
    (Operation::RollBack(WriteSize::Chunked), 30),
    (Operation::Violate(WriteSize::Small), 180),
    (Operation::Violate(WriteSize::HeadOnly), 150),
    (Operation::Violate(WriteSize::Chunked), 10),
    (Operation::Burst, 80),
    (Operation::FailingBurst, 10),
    (Operation::Barrier, 40),
    (Operation::Configure, 30),
    (Operation::Read, 950),
    (Operation::Vacuum, 7),
    (Operation::ConfirmOwnership, 100),
    (Operation::Export, 30),
    (Operation::GetStatus, 40),
    (Operation::List, 10),
    (Operation::Import, 5),
    (Operation::RivalOpen, 20),
    (Operation::StaleOpen, 20),
    (Operation::Delete, 25),
];

#[derive(Default)]
struct DatabaseState {
    epoch: u64,
    tickets: Vec<(TicketId, WriteId)>,
}

pub(super) struct Actor {
    client: Arc<Client>,
    options: LoadOptions,
    random: Xoshiro256PlusPlus,
    /// The database that the actor opens most often.
    home_index: u32,
    interval: Duration,
    /// Whether the host refuses a commit at a full backlog.
    may_refuse: bool,
    has_local_files: bool,
    is_stopping: Arc<AtomicBool>,
    databases: HashMap<String, DatabaseState>,
}

impl Actor {
    pub fn new(
        client: Arc<Client>,
        options: LoadOptions,
        (host_index, actor_index): (u32, u32),
        random: Xoshiro256PlusPlus,
        config: &HostConfig,
        is_stopping: Arc<AtomicBool>,
    ) -> Self {
        let position = host_index.wrapping_mul(ACTORS_PER_HOST).wrapping_add(actor_index);
        Self {
            client,
            random,
            home_index: options.databases - 1 - position % options.databases,
            interval: Duration::from_secs(u64::from(actor_index) + 1) / options.rate,
            options,
            may_refuse: config.backlog_policy == BacklogPolicy::Refuse,
            has_local_files: config.local_file_limit_mib > 0,
            is_stopping,
            databases: HashMap::new(),
        }
    }

    pub async fn run_load(mut self) {
        let mut next_database = self.choose_database();
        while !self.is_stopping.load(Ordering::Relaxed) {
            let (index, name) = std::mem::replace(&mut next_database, self.choose_database());
            if self.random.random_bool(0.3) {
                self.client.discard_local_state(&name).await;
            }
            let handle = self.open_database(&name).await;
            // Its owners write, vacuum, delete and lose the next database while this one is in use.
            let prefetches = self.has_local_files && self.random.random_bool(0.6);
            let prefetch = prefetches.then(|| self.client.start_prefetch(&next_database.1));
            if let Some(handle) = handle {
                self.use_database(&name, handle, index % DELETABLE_INTERVAL == 1).await;
            }
            if let Some(prefetch) = prefetch {
                let _ = timeout(PREFETCH_TIMEOUT, prefetch).await;
            }
            sleep(Duration::from_millis(self.random.random_range(0..200))).await;
        }
    }

    /// Returns the index and the name of a database.
    fn choose_database(&mut self) -> (u32, String) {
        let skewed = self.random.random::<f64>().powi(3) * f64::from(self.options.databases);
        let index = if self.random.random_bool(0.5) { self.home_index } else { skewed as u32 };
        (index, format!("{}room/{index}", self.options.name_prefix))
    }

    async fn open_database(&mut self, name: &str) -> Option<Handle> {
        let known_epoch = self.databases.get(name).map_or(0, |state| state.epoch);
        let epoch = known_epoch + self.random.random_range(0..=1);
        let options = OpenOptions {
            create: self.random.random_bool(0.7),
            epoch: self.random.random_bool(0.3).then_some(epoch),
        };
        let handle = self.client.open_database(name, options).await?;
        self.databases.entry(name.into()).or_default().epoch = handle.epoch;
        Some(handle)
    }

    /// Reads the recovered state, which the checker needs before any write, and asks for outcomes.
    async fn start_generation(&mut self, name: &str, handle: &mut Handle) -> bool {
        if !self.run_read(handle).await {
            return false;
        }
        let tickets = std::mem::take(&mut self.databases.entry(name.into()).or_default().tickets);
        for (ticket, write_id) in tickets {
            handle.query_outcome(ticket, write_id).await;
        }
        true
    }

    async fn use_database(&mut self, name: &str, mut handle: Handle, is_deletable: bool) {
        if !self.start_generation(name, &mut handle).await {
            return;
        }
        let end = Instant::now() + Duration::from_millis(100 << self.random.random_range(0..8));
        while Instant::now() < end && !self.is_stopping.load(Ordering::Relaxed) {
            if handle.is_stopped() {
                // A request may take its ticket only after another one has reopened the database.
                if self.random.random_bool(0.3) {
                    self.open_database(name).await;
                }
                self.use_superseded_handle(name, &mut handle).await;
                break;
            }
            let entry = OPERATION_WEIGHTS.choose_weighted(&mut self.random, |entry| entry.1);
            match entry.expect("the weights are positive").0 {
                Operation::Write(size) => _ = handle.run_write(size, Ending::Commit).await,
                Operation::RollBack(size) => _ = handle.run_write(size, Ending::RollBack).await,
                Operation::Violate(size) => {
                    handle.run_write(size, Ending::Violate(self.choose_violation())).await;
                }
                Operation::Burst => self.run_burst(&mut handle, false).await,
                Operation::FailingBurst => self.run_burst(&mut handle, true).await,
                Operation::Barrier => handle.await_barrier().await,
                Operation::Configure => handle.configure_connection(self.random.random()).await,
                Operation::Read => _ = self.run_read(&mut handle).await,
                Operation::Vacuum => handle.run_vacuum().await,
                Operation::ConfirmOwnership => handle.confirm_ownership().await,
                Operation::Export => _ = self.client.export_database(name).await,
                Operation::GetStatus => self.client.query_status(name).await,
                Operation::List => self.client.find_in_list(name).await,
                Operation::Import => {
                    let write = Write::generate(WriteSize::Chunked);
                    let name = format!("{}import/{}", self.options.name_prefix, write.id);
                    self.client.import_database(&name, write).await;
                    self.client.export_database(&name).await;
                }
                Operation::RivalOpen => {
                    if let Some(mut rival) = self.open_database(name).await {
                        self.use_superseded_handle(name, &mut handle).await;
                        if !self.start_generation(name, &mut rival).await {
                            return;
                        }
                        handle = rival;
                    }
                }
                Operation::StaleOpen => {
                    if let epoch @ Some(_) = handle.epoch.checked_sub(1) {
                        self.client.open_database(name, OpenOptions { create: true, epoch }).await;
                    }
                }
                Operation::Delete if is_deletable => {
                    self.client.delete_database(name).await;
                    self.use_superseded_handle(name, &mut handle).await;
                }
                Operation::Delete => {}
            }
            self.retain_tickets(name, &mut handle);
            sleep(self.interval.mul_f64(self.random.random_range(0.0..2.0))).await;
        }
        if self.random.random_bool(0.7) {
            handle.close_database().await;
        }
    }

    /// Makes the calls that a generation must not complete once it has stopped or been fenced.
    async fn use_superseded_handle(&mut self, name: &str, handle: &mut Handle) {
        if self.random.random() {
            handle.await_barrier().await;
        }
        handle.run_write(WriteSize::Small, Ending::Commit).await;
        self.run_read(handle).await;
        handle.confirm_ownership().await;
        handle.run_write(WriteSize::Small, Ending::Commit).await;
        handle.await_barrier().await;
        self.retain_tickets(name, handle);
    }

    async fn run_read(&mut self, handle: &mut Handle) -> bool {
        let selection: [bool; TABLE_COUNT] =
            [0.7, 0.5, 0.15, 0.8].map(|p| self.random.random_bool(p));
        handle.run_read(selection).await
    }

    fn choose_violation(&mut self) -> Violation {
        if self.random.random() { Violation::Statement } else { Violation::Commit }
    }

    async fn run_burst(&mut self, handle: &mut Handle, has_violation: bool) {
        let length = self.random.random_range(1..=MAX_BURST_LENGTH);
        let dropped_flags = (0..length).map(|_| self.random.random_bool(0.3)).collect();
        let violation = (self.random.random_range(0..length), self.choose_violation());
        // No history could tell which of the dropped calls were refused.
        let is_required = has_violation || self.may_refuse || self.random.random_bool(0.3);
        let violation = has_violation.then_some(violation);
        handle.run_burst(dropped_flags, is_required, violation, self.has_local_files).await;
    }

    fn retain_tickets(&mut self, name: &str, handle: &mut Handle) {
        let tickets = &mut self.databases.entry(name.into()).or_default().tickets;
        tickets.append(&mut handle.tickets);
        tickets.drain(..tickets.len().saturating_sub(RETAINED_TICKET_COUNT));
    }
}
