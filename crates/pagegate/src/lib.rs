//! Private SQLite databases that commit locally, and tickets that resolve once a commit is stored
//! on two of three storage nodes.
//!
//! ```no_run
//! use pagegate::{Host, HostConfig};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let host = Host::connect(HostConfig::from_file("cluster.toml")?).await?;
//! let db = host.open_or_create("room/42").await?;
//!
//! // The commit is local. The value is released only when the commit is durable.
//! let call = db.transaction(|tx| tx.execute("CREATE TABLE score (points)", []));
//! let changed_row_count = call.durable().await?;
//! db.close().await?;
//! # Ok(())
//! # }
//! ```
//!
//! The path of a call: a `job` waits in the database's `queue` and then takes the `lease`, with a
//! connection from the `pool`. `pagegate-vfs` stages its writes, and `pagegate-host` replicates the
//! commit and resolves its `ticket`.
#![warn(missing_docs)]

pub mod binding;
mod call;
mod call_result;
mod database;
mod delivery;
mod due;
mod files;
mod gate;
mod gated;
mod handler;
mod host;
mod job;
mod lease;
mod memory_host;
mod migrations;
mod open_options;
mod pool;
mod prefetch;
mod queue;
mod queue_delay;
mod reentrancy;
mod repeatable;
mod room;
mod ticket;
#[cfg(test)]
mod ticket_tests;

pub use call::Call;
pub use call_result::CallError;
pub use database::Database;
pub use gate::{GateMessage, OutputGate, OutputReceiver, PushError};
pub use gated::Gated;
pub use handler::{HandlerError, HandlerResult, Mailbox, SendError};
pub use host::Host;
pub use memory_host::InMemoryHost;
pub use migrations::Migrations;
pub use open_options::{OpenOptions, OpenSettings};
pub use pagegate_host::{
    ActivityMetric, BacklogPolicy, DatabaseActivity, DatabaseInfo, DatabaseStatus, Error,
    HostConfig, HostStatistics, Outcome, StopReason, TicketId, TicketKind,
};
pub use pagegate_protocol::{DatabaseName, Generation, MAX_FILE_SIZE, NameError, Timeline};
pub use pagegate_vfs::{ConnectionSetup, Message, Payload, Statement, Transaction};
pub use prefetch::Prefetch;
pub use room::Room;
pub use rusqlite;
pub use ticket::Ticket;

/// Makes doctests of the Rust snippets in the manual.
#[cfg(doctest)]
mod manual {
    #[doc = include_str!("../../../README.md")]
    mod readme {}
    #[doc = include_str!("../../../docs/rust.md")]
    mod rust {}
}
