//! The host's side of pagegate below SQLite. Applications use the `pagegate` crate.
//!
//! A [`Host`] opens a [`LocalGeneration`], which owns one database's log and its page `cache`. A
//! commit is charged to the `backlog` and handed to a `flusher_thread`, which replicates it and
//! advances the generation's [`Progress`].

mod activity;
mod backlog;
mod backpressure;
pub mod cache;
mod call_failures;
mod catalog;
mod config;
mod download;
mod due;
mod epoch_open;
mod error;
mod executor;
mod fetch;
mod flusher_thread;
mod fork;
mod generation;
mod handover;
mod heap_trim;
mod host;
mod idle;
mod import_open;
mod memory_limits;
mod memory_store;
mod metrics;
mod miss_latency;
mod page_pacer;
mod page_prefetch;
mod progress;
mod query;
mod read_ahead_budget;
mod read_only;
mod registry;
mod runtime;
mod statistics;
mod store_client;
mod store_connector;
mod ticket;
mod ticket_id;
#[cfg(test)]
mod unit_tests;
mod upload;

pub use activity::{ActivityMetric, DatabaseActivity};
pub use backlog::Reservation;
pub use backpressure::{Backpressure, StartPermit};
pub use call_failures::{CallFailures, CoveredFailures};
pub use catalog::{DatabaseInfo, DatabaseStatus};
pub use config::{BacklogPolicy, HostConfig};
pub use download::DownloadTarget;
pub use error::Error;
pub use executor::{Executor, Task, WorkingSet, block_on, get_lane_index};
pub use fork::ProcessMarker;
pub use generation::{GenerationOwner, LocalGeneration};
pub use handover::Prefetch;
pub use heap_trim::set_heap_trim_hook;
pub use host::Host;
pub use memory_limits::{MemoryCharge, MemoryCounter, MemoryLimits};
pub use memory_store::MemoryStore;
pub use metrics::{CallTiming, CallTrace, SlowCall, SlowCallObserver};
pub use pagegate_replication::client::{StopReason, compute_commit_charge};
pub use pagegate_replication::page_copy::PageStorage;
pub use pagegate_transport::defer_log;
pub use progress::{Progress, ProgressObserver};
pub use runtime::BackgroundRuntime;
pub use statistics::HostStatistics;
pub use ticket::Ticket;
pub use ticket_id::{Outcome, TicketId, TicketKind};
pub use upload::{Image, Upload, UploadMode};
