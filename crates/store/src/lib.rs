//! The storage node.
//!
//! [`Node`] is the core. It performs no I/O: a [`CommitLoop`] writes its WAL, and its [`Job`]s run
//! against a [`Disk`]. [`run_node`] drives it with sockets and threads, and the simulator with a
//! seeded scheduler.
#![forbid(unsafe_code)]

mod checkpoint;
mod commit_loop;
mod disk;
mod error;
mod image;
mod job;
mod manifest;
mod node;
mod options;
mod outbox;
mod recovery;
mod scrub;
mod server;
pub mod wal;

pub use commit_loop::{CommitLoop, PathCheck};
pub use disk::{
    BLOCK_BYTES, CacheMode, DataFile, Directory, DirectoryDisk, Disk, DiskFile, Files, FreeSpace,
    MemoryDisk,
};
pub use error::{NodeError, StorageError};
pub use job::{Completion, Job, JobClass, JobContext};
pub use manifest::Identity;
pub use node::Node;
pub use options::StorageOptions;
pub use outbox::Destination;
pub use recovery::recover_node;
pub use server::run_node;
