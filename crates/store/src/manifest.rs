//! The manifest: the root of a data directory, replaced atomically at the end of each checkpoint.
//!
//! It is stored twice, so that damage to one copy loses nothing.
//!
//! ```text
//! file = "pagegate"  format_version:u32le  postcard(Manifest)  crc32c(all before):u32le
//! ```

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use pagegate_protocol::codec::{self, FileError};
use pagegate_protocol::{ClusterMap, DatabaseId, NodeId, ShardId};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::{ImageLocation, ShardRecord};
use serde::{Deserialize, Serialize};

use crate::wal::WalAnchor;
use crate::{Directory, NodeError, StorageError};

/// The version of the manifest, and of the WAL and the images that it refers to.
const FORMAT_VERSION: u32 = 2;
const MAGIC: &[u8; 8] = b"pagegate";
pub(crate) const FILE_NAMES: [&str; 2] = ["manifest-a", "manifest-b"];
/// No node counts this far, so a larger LSN or number is damage, and a smaller one cannot overflow.
pub(crate) const MAX_COUNTER: u64 = u64::MAX / 2;

/// The node that a data directory belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster_id: String,
    pub node: NodeId,
    pub shard_count: u32,
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cluster_id, node, shard_count } = self;
        write!(formatter, "node {node} of cluster {cluster_id} with {shard_count} shards")
    }
}

/// One log as a checkpoint captured it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    /// The log includes every change below this LSN.
    pub end_lsn: u64,
    pub image: Option<ImageLocation>,
    /// The encoded `Log`.
    pub log: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub identity: Identity,
    /// Increases with each checkpoint.
    pub sequence: u64,
    pub wal_salt: u64,
    pub wal: WalAnchor,
    /// Whether damage was found that the shards' records may not state yet.
    pub has_lost_state: bool,
    /// Replay starts at `wal_start_lsn`. The WAL was durable up to `wal_end_lsn` at least.
    pub wal_start_lsn: u64,
    pub wal_end_lsn: u64,
    pub map: Arc<ClusterMap>,
    pub shards: Vec<(ShardId, ShardRecord)>,
    pub logs: BTreeMap<DatabaseId, LogEntry>,
}

impl Manifest {
    pub fn new(identity: Identity, map: Arc<ClusterMap>, wal_salt: u64, wal: WalAnchor) -> Self {
        let (shards, logs) = Default::default();
        Self {
            identity,
            sequence: 0,
            wal_salt,
            wal,
            has_lost_state: false,
            wal_start_lsn: 0,
            wal_end_lsn: 0,
            map,
            shards,
            logs,
        }
    }

    /// Durably replaces both copies.
    pub fn write(&self, disk: &Directory) -> Result<(), StorageError> {
        let bytes = codec::encode_file(MAGIC, FORMAT_VERSION, self);
        FILE_NAMES.iter().try_for_each(|name| disk.replace_file(name, &bytes))
    }

    /// Returns the newest intact copy.
    pub fn read(disk: &Directory) -> Result<Option<Self>, NodeError> {
        let mut copies = Vec::new();
        for name in FILE_NAMES {
            match Self::read_copy(disk, name) {
                Ok(copy) => copies.push(copy),
                Err(NodeError::Storage(StorageError::Damaged(_))) => {
                    count_branch("manifest: copy missing or damaged");
                }
                Err(error) => return Err(error),
            }
        }
        Ok(copies.into_iter().max_by_key(|copy| copy.sequence))
    }

    fn read_copy(disk: &Directory, name: &str) -> Result<Self, NodeError> {
        match codec::decode_file(MAGIC, FORMAT_VERSION, &disk.read_file(name)?) {
            Ok(manifest) if Self::is_in_range(&manifest) => Ok(manifest),
            Err(FileError::UnsupportedVersion(found)) => {
                Err(NodeError::UnsupportedFormat { found, supported: FORMAT_VERSION })
            }
            _ => Err(StorageError::Damaged(format!("{name} fails its checksum")).into()),
        }
    }

    fn is_in_range(&self) -> bool {
        let images = self.logs.values().filter_map(|entry| entry.image);
        let mut counters = images.map(|image| image.file_number).chain([
            self.sequence,
            self.wal_start_lsn,
            self.wal_end_lsn,
        ]);
        counters.all(|counter| counter <= MAX_COUNTER)
            && self.map.shards.len() == self.identity.shard_count as usize
            && self.map.check_successor(&self.map).is_ok()
    }
}
