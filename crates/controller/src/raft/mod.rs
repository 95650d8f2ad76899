//! The replication of the cluster map with `openraft`.

pub mod network;
pub mod recovery;
#[cfg(test)]
mod recovery_tests;
pub mod state;
pub mod storage;

use std::fmt;
use std::sync::Arc;

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use openraft::{Config, EmptyNode, SnapshotPolicy};
use pagegate_protocol::{ClusterMap, NodeId};
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(
    /// A proposal's response tells whether it was applied.
    pub Types: D = Proposal, R = bool, NodeId = NodeId, Node = EmptyNode
);

pub type Raft = openraft::Raft<Types, storage::Storage>;
pub type LogId = openraft::alias::LogIdOf<Types>;
pub type Vote = openraft::alias::VoteOf<Types>;
pub type Entry = openraft::alias::EntryOf<Types>;
pub type Membership = openraft::alias::MembershipOf<Types>;

/// The next map. It is applied only on the map that it was derived from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub base_version: u64,
    pub map: Arc<ClusterMap>,
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "map version {}", self.map.version)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RaftMessage {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Snapshot(Vote, state::Machine),
    TransferLeader(TransferLeaderRequest<Types>),
}

pub fn build_config() -> Arc<Config> {
    Arc::new(Config {
        cluster_name: "pagegate".to_owned(),
        // No commit waits for an election, so the timeouts suit a loaded machine.
        heartbeat_interval: 400,
        election_timeout_min: 1500,
        election_timeout_max: 3000,
        install_snapshot_timeout: 5000,
        enable_pre_vote: Some(true),
        // Every entry is a whole map, and every write replaces the whole state file.
        snapshot_policy: SnapshotPolicy::LogsSinceLast(2),
        max_in_snapshot_log_to_keep: 1,
        // A learner may return with less log than it acknowledged. A voter never does.
        allow_log_reversion: Some(true),
        api_channel_size: Some(1024),
        notification_channel_size: Some(1024),
        ..Config::default()
    })
}
