//! Private SQLite databases that commit locally, and tickets that resolve once a commit is stored
//! on two of three storage nodes.
//!
//! ```no_run
//! use pagegate::{Host, HostConfig};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let host = Host::connect(HostConfig::from_file("cluster.toml")?).await?;
//! let mut db = host.open_or_create("room/42").await?;
//!
//! // The commit is local. The value is released only when the commit is durable.
//! let gated = db.transaction(|tx| tx.execute("CREATE TABLE score (points)", [])).await?;
//! let changed_row_count = gated.durable().await??;
//! db.close().await?;
//! # Ok(())
//! # }
//! ```
//!
//! The path of a commit: `database` runs SQL; `vfs` stages the pages, admits the commit to the
//! `backlog` and publishes it to the `session`, which updates its `cache` and hands the patches to
//! a `flusher_thread`, which replicates them and resolves each `ticket`.
#![warn(missing_docs)]

mod database;
#[doc(hidden)]
pub mod extension;
mod files;
mod gate;
mod host;
mod math_functions;
mod sqlite_header;
#[cfg(test)]
mod unit_tests;
mod vfs;

pub use database::{Database, NonblockingDatabase, PooledTransaction};
pub use gate::{Gated, OutputGate, OutputReceiver, PushError};
pub use host::{Host, OpenOptions};
pub use pagegate_host::{
    BacklogPolicy, DatabaseInfo, DatabaseStatus, Error, HostConfig, HostStatistics, Outcome,
    ProgressObserver, StopReason, Ticket, TicketId, TicketKind,
};
pub use pagegate_protocol::{DatabaseName, Generation, MAX_FILE_SIZE, NameError, Timeline};
pub use rusqlite;

/// Makes doctests of the Rust snippets in the manual.
#[cfg(doctest)]
mod manual {
    #[doc = include_str!("../../../README.md")]
    mod readme {}
    #[doc = include_str!("../../../docs/rust.md")]
    mod rust {}
}
