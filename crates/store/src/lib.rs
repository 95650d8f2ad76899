//! The storage node.
//!
//! [`Node`] is the core. It performs no I/O: a [`CommitLoop`] writes its WAL, and its [`Job`]s run
//! against a [`Disk`]. [`run_node`] drives it with sockets and threads, and the simulator with a
//! seeded scheduler.
#![deny(unsafe_code)]

mod catalog;
mod commit_loop;
mod disk;
mod engine;
mod error;
mod format1;
mod node;
mod options;
mod outbox;
mod pages;
mod recovery;
mod root;
mod server;
mod throttle;
pub mod wal;

pub use commit_loop::{CommitLoop, PathCheck};
pub use disk::{
    BLOCK_BYTES, CacheMode, DataFile, Directory, DirectoryDisk, Disk, DiskFile, Files, FreeSpace,
    MemoryDisk,
};
pub use engine::{Completion, Job, JobClass, JobContext, TransferInfo};
pub use error::{NodeError, StorageError};
pub use node::{Node, Urgency};
pub use options::StorageOptions;
pub use outbox::Destination;
pub use recovery::recover_node;
pub use root::Identity;
pub use server::run_node;
