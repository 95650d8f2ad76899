//! The boundary between SQLite and a [`pagegate_host::LocalGeneration`], for every front end.
//!
//! A [`DatabaseFile`] stages one connection's writes, and turns them into a [`PendingCommit`]. The
//! library's own connections are [`SqlConnection`]s, in the linked SQLite. The extension puts the
//! same file under another SQLite's connections with [`build_vfs`], which calls no SQLite function.

mod change_counter;
mod commit;
mod connection;
mod file;
mod header;
mod io_methods;
mod locks;
mod page_predictor;
mod read_ahead;
#[cfg(test)]
mod read_ahead_tests;
mod registration;
mod staging;
#[cfg(test)]
mod staging_tests;

pub use commit::PendingCommit;
pub use connection::{
    CallMode, CommitEnd, ConnectionSetup, Delivery, Message, Payload, Reuse, RowCounts,
    SchemaFamily, SchemaKey, SqlConnection, Statement, Transaction, compute_acknowledgement,
    convert_to_wake_time, initialize_sqlite, read_wake_time,
};
pub use file::{DatabaseFile, Failure, MissPolicy};
pub use header::{FORMAT_VERSION_RANGE, MAGIC, SqliteHeader};
pub use io_methods::{MainFile, finish_read};
pub use locks::LockTable;
pub use read_ahead::fetch_with_read_ahead;
pub use registration::{Router, UNSUPPORTED_CODE, build_vfs};
