//! The fenced log as state machines. Nothing here performs I/O, reads a clock or starts a thread:
//! inputs are method calls, and outputs go to a trait that the caller implements.
//!
//! - [`client::Client`] is the host's side: open, flush, page reads.
//! - [`replica::Replica`] is the storage node's side: promises, appends, restart, catch-up.
//! - [`export`] chooses the head of a copy that takes no generation, and [`database_copy`] stores it.
//! - [`page_copy`] keeps a copy of the pages current, for a later open.
//! - [`points`] chooses the heads of a consistent point for the archive.
//! - [`unfinished_batches`] finds the imports and large commits that their hosts have abandoned.
//!
//! They tolerate lost, duplicated, delayed and reordered messages. `now` is any monotonic time;
//! it drives retries and timeouts only, and safety never depends on it.
#![forbid(unsafe_code)]

pub mod client;
pub mod database_copy;
pub mod due_listing;
pub mod export;
pub mod instrumentation;
pub mod listing;
pub mod page_copy;
pub mod points;
mod quorum;
pub mod replica;
mod sorted_map;
pub mod unfinished_batches;

pub use quorum::Votes;
