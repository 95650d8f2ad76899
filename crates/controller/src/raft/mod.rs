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
use pagegate_protocol::{ClusterMap, MapDifference, NodeId};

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
pub enum Proposal {
    Difference(Arc<MapDifference>),
    /// An entry of format 1 or 2.
    Whole {
        base_version: u64,
        map: Arc<ClusterMap>,
    },
}

impl Proposal {
    pub fn from_maps(base: &ClusterMap, next: &ClusterMap) -> Self {
        Self::Difference(Arc::new(MapDifference::from_maps(base, next)))
    }

    /// Returns the proposed map, if it was derived from `current`.
    pub fn apply_to(&self, current: &ClusterMap) -> Option<Arc<ClusterMap>> {
        match self {
            Self::Difference(difference) if difference.base_version == current.version => {
                difference.apply_to(current).map(Arc::new)
            }
            Self::Whole { base_version, map } if *base_version == current.version => {
                Some(map.clone())
            }
            _ => None,
        }
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let version = match self {
            Self::Difference(difference) => difference.version,
            Self::Whole { map, .. } => map.version,
        };
        write!(formatter, "map version {version}")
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
        // Every write replaces the whole state file, and so does each purge of the log.
        snapshot_policy: SnapshotPolicy::LogsSinceLast(4),
        max_in_snapshot_log_to_keep: 1,
        // A learner may return with less log than it acknowledged. A voter never does.
        allow_log_reversion: Some(true),
        api_channel_size: Some(1024),
        notification_channel_size: Some(1024),
        ..Config::default()
    })
}
