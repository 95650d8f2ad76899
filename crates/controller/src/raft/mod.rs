//! The replication of the cluster map with `openraft`.

pub mod encoding;
pub mod file;
pub mod incarnations;
#[cfg(test)]
mod model_tests;
pub mod network;
pub mod recovery;
#[cfg(test)]
mod recovery_tests;
pub mod state;
pub mod storage;

use std::fmt;
use std::sync::Arc;

use openraft::{Config, EmptyNode, SnapshotPolicy};
use pagegate_protocol::{ClusterMap, NodeId};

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
#[derive(Clone, Debug)]
pub struct Proposal {
    pub base_version: u64,
    pub map: Arc<ClusterMap>,
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "map version {}", self.map.version)
    }
}

pub fn build_config() -> Arc<Config> {
    Arc::new(Config {
        cluster_name: "pagegate".to_owned(),
        // `openraft` starts an election timeout only after the leader's lease, which lasts
        // `election_timeout_max`. A lost leader is therefore replaced after 1.8 to 2.4 s. No commit
        // waits for that, and an election must fit one timeout on a slow disk.
        heartbeat_interval: 200,
        election_timeout_min: 600,
        election_timeout_max: 1200,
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
