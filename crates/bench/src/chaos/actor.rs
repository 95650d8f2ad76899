//! The load of one host: actors that open databases, use them, and take them from each other.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pagegate::{OpenOptions, TicketId};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use super::client::{Client, Handle};
use super::contents::{TABLE_COUNT, Write, WriteId, WriteSize};
use super::options::LoadOptions;

pub(super) const ACTORS_PER_HOST: u32 = 6;

/// The most recent tickets of a database whose outcome its next generation is asked for.
const RETAINED_TICKET_COUNT: usize = 6;

/// Only every fourth database is ever deleted, so no delete can excuse a loss in the others.
const DELETABLE_INTERVAL: u32 = 4;

#[derive(Clone, Copy)]
enum Operation {
    Write(WriteSize),
    RollBack(WriteSize),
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
const OPERATION_WEIGHTS: [(Operation, u32); 16] = [
    (Operation::Write(WriteSize::Small), 8300),
    (Operation::Write(WriteSize::Chunked), 40),
    (Operation::Write(WriteSize::AboveDatabaseLimit), 20),
    (Operation::Write(WriteSize::AboveHostLimit), 3),
    (Operation::RollBack(WriteSize::Small), 400),
    (Operation::RollBack(WriteSize::Chunked), 30),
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
    is_stopping: Arc<AtomicBool>,
    databases: HashMap<String, DatabaseState>,
}

impl Actor {
    pub fn new(
        client: Arc<Client>,
        options: LoadOptions,
        (host_index, actor_index): (u32, u32),
        random: Xoshiro256PlusPlus,
        is_stopping: Arc<AtomicBool>,
    ) -> Self {
        let position = host_index.wrapping_mul(ACTORS_PER_HOST).wrapping_add(actor_index);
        Self {
            client,
            random,
            home_index: options.databases - 1 - position % options.databases,
            interval: Duration::from_secs(u64::from(actor_index) + 1) / options.rate,
            options,
            is_stopping,
            databases: HashMap::new(),
        }
    }

    pub async fn run_load(mut self) {
        while !self.is_stopping.load(Ordering::Relaxed) {
            let skewed = self.random.random::<f64>().powi(3) * f64::from(self.options.databases);
            let index = if self.random.random_bool(0.5) { self.home_index } else { skewed as u32 };
            let name = format!("{}room/{index}", self.options.name_prefix);
            if self.random.random_bool(0.3) {
                self.client.discard_local_state(&name).await;
            }
            if let Some(handle) = self.open_database(&name).await {
                self.use_database(&name, handle, index % DELETABLE_INTERVAL == 1).await;
            }
            sleep(Duration::from_millis(self.random.random_range(0..200))).await;
        }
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
                self.use_superseded_handle(name, &mut handle).await;
                break;
            }
            let entry = OPERATION_WEIGHTS.choose_weighted(&mut self.random, |entry| entry.1);
            match entry.expect("the weights are positive").0 {
                Operation::Write(size) => self.run_write(name, &mut handle, size).await,
                Operation::RollBack(size) => {
                    handle.run_write(Write::generate(size), true).await;
                }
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
            sleep(self.interval.mul_f64(self.random.random_range(0.0..2.0))).await;
        }
        if self.random.random_bool(0.7) {
            handle.close_database().await;
        }
    }

    /// Makes the calls that a generation must not complete once it has stopped or been fenced.
    async fn use_superseded_handle(&mut self, name: &str, handle: &mut Handle) {
        self.run_write(name, handle, WriteSize::Small).await;
        self.run_read(handle).await;
        handle.confirm_ownership().await;
        self.run_write(name, handle, WriteSize::Small).await;
    }

    async fn run_read(&mut self, handle: &mut Handle) -> bool {
        let selection: [bool; TABLE_COUNT] =
            [0.7, 0.5, 0.15, 0.8].map(|p| self.random.random_bool(p));
        handle.run_read(selection).await
    }

    async fn run_write(&mut self, name: &str, handle: &mut Handle, size: WriteSize) {
        let write = Write::generate(size);
        if let Some(ticket) = handle.run_write(write, false).await {
            let tickets = &mut self.databases.entry(name.into()).or_default().tickets;
            tickets.push((ticket, write.id));
            tickets.drain(..tickets.len().saturating_sub(RETAINED_TICKET_COUNT));
        }
    }
}
