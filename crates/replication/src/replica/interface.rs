//! The outputs of [`Replica`](super::Replica).

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use pagegate_protocol::{
    ClusterMap, DatabaseId, Generation, Incarnations, LogState, MapDifference, NodeId,
    PageSelection, Position, Record, Reply, Request, ShardId, Snapshot, Transfer,
};
use serde::{Deserialize, Serialize};

use super::{ChangePlan, CopyTask, PatchGroup, ShardRecord};

/// Identifies an accepted connection. The caller never reuses a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A change to one log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LogChange {
    /// Replaces everything after `record.previous` with `record`.
    Append {
        record: Record,
        durable_index: u64,
    },
    Promise(Generation),
    DeclareDurable(Position),
    /// Replaces everything after `base` with `snapshot`; with a full snapshot, everything.
    InstallSnapshot {
        base: Position,
        snapshot: Box<Snapshot>,
    },
    /// Empties the log, promise included, after the node has left its shard.
    Remove,
    /// Replaces everything with `state`, whose pages are in the fsynced `layers` of the storage engine.
    InstallStaged {
        state: Box<LogState>,
        layers: Bytes,
    },
}

/// A WAL entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    Log(DatabaseId, LogChange),
    Shard(ShardId, ShardRecord),
    Map(Arc<ClusterMap>),
    /// The next map, if it changes few of the previous one's shards.
    MapDifference(Arc<MapDifference>),
}

/// The last batch of a log that [`ReplicaOutput::persist_extension`] has encoded, so that the next entry
/// can refer to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct WalReference {
    pub number: u64,
    /// The replica resets it when the log's next entry must depend on no earlier one.
    pub head: Position,
    pub commit_sequence: u64,
    pub file_size: u64,
}

/// The epoch and the vote of each shard that a partition has used, since it was lent. The replica
/// cannot change meanwhile, and its own tables take several cache misses for each request.
#[derive(Debug, Default)]
pub struct VoteCache(pub(super) HashMap<ShardId, (u32, Option<Incarnations>)>);

/// The pages of a database at one head: `patch_groups` applied in order on the pages that the
/// store holds for the copy `copy_number`, if it holds any.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PageView {
    pub database: DatabaseId,
    pub copy_number: u64,
    pub patch_groups: Vec<PatchGroup>,
    pub file_size: u64,
}

impl PageView {
    /// Iterates over the patch lists, oldest first.
    pub fn iter_patch_lists(&self) -> impl Iterator<Item = &(u64, Bytes)> + Clone {
        self.patch_groups.iter().flat_map(|group| group.iter())
    }
}

/// How far a transfer yields to commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Pace {
    /// A quorum or a host may wait for it.
    Urgent,
    /// A peer lags while the other members form a quorum.
    CatchUp,
    /// A peer joins or restores a shard, at the repair rate.
    Repair,
}

/// What the storage engine builds from a [`PageView`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ReadKind {
    /// `Reply::Pages`.
    Pages { nonce: u64, selection: PageSelection },
    /// `Reply::Transfer`. If there is a snapshot, the engine fills in its patch lists.
    Transfer(Box<Transfer>),
    /// `Reply::Changes`.
    Changes(Box<ChangePlan>),
    /// `Reply::PageDigest`.
    Digest { is_confirmed: bool },
}

/// A reply that needs the disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReadTask {
    pub connection: ConnectionId,
    pub token: u64,
    pub view: PageView,
    pub kind: ReadKind,
}

/// Receives the outputs of a [`Replica`](super::Replica).
///
/// The implementation guarantees two things. The changes of one call into the replica become
/// durable atomically and in order. A message leaves only after every earlier change is fsynced.
pub trait ReplicaOutput {
    /// Returns the change's log sequence number (LSN), which increases with each call.
    fn persist(&mut self, change: &Change) -> u64;

    /// Like [`Self::persist`], for a [`LogChange::Append`] of a batch on the head of `database`, in
    /// that head's generation.
    fn persist_extension(
        &mut self,
        (database, _): (DatabaseId, &mut WalReference),
        record: &Record,
        durable_index: u64,
    ) -> u64 {
        let record = record.clone();
        self.persist(&Change::Log(database, LogChange::Append { record, durable_index }))
    }

    fn send_reply(&mut self, connection: ConnectionId, reply: &Reply);

    /// Sends a request to a peer. Its replies go to `Replica::handle_reply`.
    fn send_request(&mut self, node: NodeId, request: &Request);

    fn start_read(&mut self, task: ReadTask);

    fn start_copy(&mut self, task: CopyTask);

    /// Reports that the replica of `shard` is incomplete until every earlier change is fsynced.
    fn report_repair(&mut self, _shard: ShardId) {}

    /// Returns whether the disk is too far behind for more copies from peers.
    fn is_overloaded(&self) -> bool;

    /// Returns whether the disk is nearly full, so that only essential copies from peers start.
    fn is_disk_low(&self) -> bool {
        false
    }

    /// Returns the size of the largest copy from a peer that the disk has space for.
    /// That of a learner leaves space for the commits of the node's other shards.
    fn get_copy_limit_bytes(&self, _is_learner: bool) -> u64 {
        u64::MAX
    }
}
