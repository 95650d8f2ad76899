//! The root of a data directory, from which checksummed references lead to everything in it.
//!
//! It is stored twice, and each copy is one block that is overwritten in place, so writing it needs
//! no free space. The second copy is written only once the first is synced.
//!
//! ```text
//! file = "pagegate"  format_version:u32le  revision:u32le  postcard(Root)  zeros  crc32c(all before):u32le
//! ```

use std::collections::BTreeSet;
use std::fmt;

use pagegate_protocol::codec::{self, FileError};
use pagegate_protocol::{ClusterId, NodeId, ShardId, compute_checksum};
use pagegate_replication::instrumentation::count_branch;
use serde::{Deserialize, Serialize};

use crate::catalog::CatalogReference;
use crate::index::{MAX_RUN_COUNT, RunReference};
use crate::pages::MAX_COUNTER;
use crate::wal::WalAnchor;
use crate::{BLOCK_BYTES, DataFile, Directory, OpenError, StorageError};

/// The version of the root, and of all files that it refers to.
const FORMAT_VERSION: u32 = 3;
/// Increases with each change of a format before its release. Other revisions are refused.
const FORMAT_REVISION: u32 = 2;
const FORMAT_2_REVISION: u32 = 2;
/// The most shards that the root names as having lost state. With more, all have.
const MAX_LOST_SHARD_COUNT: usize = 256;
pub(crate) const MAGIC: &[u8; 8] = b"pagegate";
/// The names of format 1's manifests, so that a format 1 binary finds the version and refuses it.
pub(crate) const FILE_NAMES: [&str; 2] = ["manifest-a", "manifest-b"];
/// Begins the name of a file that the node keeps for its operator, and never reads.
pub(crate) const ORPHAN_PREFIX: &str = "orphan-";

/// The node that a data directory belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub authority_id: String,
    pub node: NodeId,
    pub shard_count: u32,
}

impl Identity {
    /// Fails unless this identity, which a data directory states, is the `expected` one.
    pub(crate) fn require(&self, expected: &Self) -> Result<(), OpenError> {
        if self == expected {
            return Ok(());
        }
        Err(OpenError::WrongIdentity { found: self.to_string(), expected: expected.to_string() })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { authority_id, node, shard_count } = self;
        write!(
            formatter,
            "node {node} of cluster authority {authority_id} with {shard_count} shards"
        )
    }
}

/// How far the directory's migration from format 1 is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MigrationPhase {
    Finished,
    /// The logs that the catalog lacks are still in the format 1 files.
    Converting,
    /// The catalog is complete, and format 1 files may remain.
    Removing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Root {
    pub identity: Identity,
    /// Increases with each write.
    pub sequence: u64,
    /// The record of damage that may have lost any change. It is set before the evidence is
    /// overwritten, and cleared once the catalog's shard records carry it.
    pub has_lost_state: bool,
    /// The end of the WAL when that damage was found. A shard record from here on proves that the
    /// shards carry the loss, and may already have recovered from it.
    pub lost_state_lsn: u64,
    pub migration: MigrationPhase,
    pub wal: WalAnchor,
    pub catalog: CatalogReference,
    /// A root of format 2 ends before this field, and its padding decodes as `None`.
    pub cluster_id: Option<ClusterId>,
    /// Of the index, newest first.
    pub runs: Vec<RunReference>,
    /// The shards to which `has_lost_state` applies. If it is empty, that applies to all.
    pub lost_shards: BTreeSet<ShardId>,
}

/// What the two files hold.
pub(crate) enum StoredRoot {
    Current(Root),
    /// The intact copies of a format 1 manifest; there is at least one.
    Format1(Vec<Vec<u8>>),
    Missing,
}

impl Root {
    pub fn new(identity: Identity, wal: WalAnchor) -> Self {
        let (migration, catalog) = (MigrationPhase::Finished, CatalogReference::default());
        Self {
            identity,
            sequence: 0,
            has_lost_state: false,
            lost_state_lsn: 0,
            migration,
            wal,
            catalog,
            cluster_id: None,
            runs: Vec::new(),
            lost_shards: BTreeSet::new(),
        }
    }

    /// Adds `shards` to those that have lost state, or with `None` all shards. `lsn` ends the WAL.
    pub fn record_loss(&mut self, shards: Option<BTreeSet<ShardId>>, lsn: u64) {
        let earlier = std::mem::take(&mut self.lost_shards);
        let shards = match self.has_lost_state {
            true => shards.filter(|_| !earlier.is_empty()).map(|shards| &shards | &earlier),
            false => shards,
        };
        self.lost_shards = shards.filter(|it| it.len() <= MAX_LOST_SHARD_COUNT).unwrap_or_default();
        (self.has_lost_state, self.lost_state_lsn) = (true, lsn);
    }

    pub fn has_lost_every_shard(&self) -> bool {
        self.has_lost_state && self.lost_shards.is_empty()
    }

    /// Iterates over the shards that have lost state, unless all have.
    pub fn iter_lost_shards(&self) -> impl Iterator<Item = ShardId> {
        self.lost_shards.iter().copied().filter(|_| self.has_lost_state)
    }

    fn is_in_range(&self) -> bool {
        self.sequence <= MAX_COUNTER
            && self.catalog.is_in_range()
            && self.runs.len() <= MAX_RUN_COUNT
            && self.lost_shards.len() <= MAX_LOST_SHARD_COUNT
            && self.runs.iter().all(RunReference::is_in_range)
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes =
            codec::encode_file(MAGIC, FORMAT_VERSION, &(FORMAT_REVISION.to_le_bytes(), self));
        assert!(bytes.len() <= BLOCK_BYTES, "a root of {} bytes exceeds its block", bytes.len());
        bytes.truncate(bytes.len() - 4);
        bytes.resize(BLOCK_BYTES - 4, 0);
        bytes.extend(compute_checksum(&bytes).to_le_bytes());
        bytes
    }

    fn decode(bytes: Vec<u8>) -> Result<StoredRoot, OpenError> {
        let (version, supported) = match codec::decode_file::<()>(MAGIC, 2, &bytes) {
            Ok(()) => (2, FORMAT_2_REVISION),
            Err(_) => (FORMAT_VERSION, FORMAT_REVISION),
        };
        match codec::decode_file(MAGIC, version, &bytes).map(u32::from_le_bytes) {
            Ok(found) if found == supported => {}
            Ok(found) => return Err(OpenError::UnsupportedRevision { found, supported }),
            Err(FileError::UnsupportedVersion(1)) => return Ok(StoredRoot::Format1(vec![bytes])),
            Err(FileError::UnsupportedVersion(found)) => {
                return Err(OpenError::UnsupportedFormat { found, supported: FORMAT_VERSION });
            }
            // A write replaces only the first block, so it does not remove bytes after that block.
            Err(FileError::Damaged) if bytes.len() > BLOCK_BYTES => {
                return Self::decode(bytes[..BLOCK_BYTES].to_vec());
            }
            Err(FileError::Damaged) => return Ok(StoredRoot::Missing),
        }
        Ok(match codec::decode_file::<([u8; 4], Self)>(MAGIC, version, &bytes) {
            Ok((_, root)) if root.is_in_range() => StoredRoot::Current(root),
            _ => StoredRoot::Missing,
        })
    }
}

/// The copies of the root.
#[derive(Clone, Debug)]
pub(crate) struct RootFiles {
    /// In the order in which they are written: a copy that may be damaged or old comes first.
    names: Vec<String>,
    /// The copies that the start found unusable beside an intact one.
    pub damaged_count: u64,
}

impl RootFiles {
    /// Returns the newest intact root. One of another node than `identity` is returned only if no
    /// copy has that identity, since a block of a shared device can be misdirected. It changes no file.
    pub fn read(
        directory: &Directory,
        identity: &Identity,
    ) -> Result<(StoredRoot, Self), OpenError> {
        let (mut copies, mut manifests) = (Vec::new(), Vec::new());
        let resolved = FILE_NAMES.iter().map(|name| directory.resolve_name(name));
        let mut names = resolved.collect::<Result<Vec<_>, _>>()?;
        for name in &names {
            let copy = match directory.read_file(name) {
                Ok(bytes) => Root::decode(bytes)?,
                Err(StorageError::Damaged(_)) => StoredRoot::Missing,
                Err(error) => return Err(error.into()),
            };
            match copy {
                StoredRoot::Current(root) => {
                    // The previous process may have ended before its fsync. The other copy must not
                    // be overwritten while this one can still be torn.
                    directory.open_direct(name)?.sync()?;
                    copies.push((name.clone(), root));
                }
                StoredRoot::Format1(bytes) => manifests.extend(bytes),
                StoredRoot::Missing => count_branch("root: copy missing or damaged"),
            }
        }
        let own_count = copies.iter().filter(|(_, root)| root.identity == *identity).count();
        // A migration replaces one manifest after the other.
        let damaged_count = u64::from(own_count == 1 && manifests.is_empty());
        if damaged_count > 0 {
            tracing::warn!("a copy of the root is torn or damaged; using the other");
        }
        let newest =
            copies.into_iter().max_by_key(|(_, root)| (root.identity == *identity, root.sequence));
        let kept_name = newest.as_ref().map(|(name, _)| name);
        names.sort_by_key(|name| Some(name) == kept_name);
        let stored = match newest {
            Some((_, root)) => StoredRoot::Current(root),
            None if manifests.is_empty() => StoredRoot::Missing,
            None => StoredRoot::Format1(manifests),
        };
        Ok((stored, Self { names, damaged_count }))
    }

    /// Writes the first root of this process. A file that holds no root is replaced.
    pub fn write_first(
        &mut self,
        directory: &Directory,
        root: &mut Root,
    ) -> Result<(), StorageError> {
        root.sequence += 1;
        let (directory, bytes) = (directory.with_reserve(), root.encode());
        for name in &mut self.names {
            match directory.read_file(name).map(|old| (old.len(), Root::decode(old))) {
                Ok((BLOCK_BYTES, Ok(StoredRoot::Current(_)))) => {
                    overwrite_copy(&directory, name, &bytes)?
                }
                _ => {
                    directory.replace_file(name, &bytes)?;
                    *name = directory.resolve_name(name)?;
                }
            }
        }
        Ok(())
    }

    /// Overwrites the copies with `root`, whose sequence it raises.
    pub fn write(&mut self, directory: &Directory, root: &mut Root) -> Result<(), StorageError> {
        root.sequence += 1;
        let bytes = root.encode();
        for index in 0..self.names.len() {
            overwrite_copy(directory, &self.names[index], &bytes)
                .inspect_err(|_| self.names.swap(0, index))?;
        }
        Ok(())
    }

    pub fn open_copies(&self, directory: &Directory) -> Result<Vec<DataFile>, StorageError> {
        self.names.iter().map(|name| directory.open_direct(name)).collect()
    }
}

fn overwrite_copy(directory: &Directory, name: &str, bytes: &[u8]) -> Result<(), StorageError> {
    let file = directory.open_direct(name)?;
    file.write_all_at(bytes, 0)?;
    file.sync()
}
