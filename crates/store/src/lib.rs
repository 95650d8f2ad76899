//! The storage node.
//!
//! [`Node`] is the core. It performs no I/O: a [`CommitLoop`] writes its WAL, and its [`Job`]s run
//! against a [`Disk`]. [`run_node`] drives it with sockets and threads, and the simulator with a
//! seeded scheduler.
#![deny(unsafe_code)]

mod commit_loop;
mod error;
mod lifecycle;
mod node;
mod recovery;
mod server;
mod shared_node;
mod standby;
mod throttle;

pub use commit_loop::{CommitLoop, PathCheck};
pub use error::NodeError;
pub use lifecycle::run_node;
pub use node::{Node, PARTITION_COUNT, Urgency};
pub use pagegate_engine::{
    BLOCK_BYTES, CacheMode, Completion, DataFile, Destination, Directory, DirectoryDisk, Disk,
    DiskFile, Files, FreeSpace, Identity, IdleIndex, Job, JobClass, JobContext, MemoryDisk,
    OpenError, PinnedLog, SliceCursor, StorageError, StorageOptions, TransferInfo,
    inspect_directory, wal,
};
pub use recovery::recover_node;
pub use server::{
    ArchiveStatus, PointResult, read_storage_options, request_archive_status, request_point,
    set_heap_trim, trim_thread_heap,
};
pub use shared_node::{NodeGuard, RunBlocking, SharedNode};
