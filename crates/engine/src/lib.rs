//! The disk of a storage node: its WAL, page images, catalog and root.
//!
//! [`recover_state`] opens a data directory. The [`Engine`] schedules checkpoints, merges, scrubs and
//! reads as [`Job`]s, which the caller runs against a [`Disk`]. The crate starts no thread.
#![deny(unsafe_code)]

mod catalog;
mod disk;
mod engine;
mod error;
mod format1;
mod index;
mod inspection;
mod options;
mod outbox;
mod pages;
mod recovery;
mod root;
pub mod wal;

pub use disk::{
    BLOCK_BYTES, CacheMode, DataFile, Directory, DirectoryDisk, Disk, DiskFile, Files, FreeSpace,
    MemoryDisk,
};
pub use engine::{
    ChangeSlice, Completion, Engine, Job, JobClass, JobContext, PinnedLog, Pins, SliceCursor,
    TransferInfo, is_space_scarce,
};
pub use error::{OpenError, StorageError};
pub use index::{IdleIndex, is_index_verification_due};
pub use inspection::{inspect_directory, read_cluster_id};
pub use options::{RESIDENT_LOG_BYTES, StorageOptions};
pub use outbox::{Destination, Group, Outbox};
pub use recovery::{RecoveredState, recover_state};
pub use root::Identity;
