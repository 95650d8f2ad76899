//! The histories of a shard, and a member's state in the current one.
//!
//! Logs of two histories cannot be compared. `cluster accept-loss` begins a history in three steps:
//! it draws a token, every node of the shard fsyncs that token, and only then does the controller
//! commit a configuration that names it. A disk belongs to a history exactly if it stored the token,
//! or has since discarded its logs.

use serde::{Deserialize, Serialize};

use crate::{NodeId, ShardConfig};

/// One history of a shard. The default is that of a new cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardHistory {
    /// Start records carry it, and a higher one begins a new timeline of their database.
    pub number: u32,
    pub token: u64,
    /// The token of the history whose logs this one continues.
    pub base_token: u64,
}

impl ShardHistory {
    /// Returns the history that format 2 named by `loss_marker`.
    pub fn from_loss_marker(loss_marker: u32) -> Self {
        Self { number: loss_marker, token: loss_marker.into(), base_token: 0 }
    }

    /// Returns a token for a `random` number. It exceeds every token of [`Self::from_loss_marker`].
    pub fn build_token(random: u64) -> u64 {
        random | 1 << 63
    }

    /// Returns the history that follows the one of `config`, once each of its nodes has stored
    /// `token` and answered with its entry of `replicas`. Returns `None` unless a set of members
    /// still waits for an operator.
    pub fn build_next(
        config: &ShardConfig,
        token: u64,
        replicas: &[(NodeId, StoredShard)],
    ) -> Option<Self> {
        let find_replica = |node| Some(replicas.iter().find(|(id, _)| *id == node)?.1);
        assert!(config.iter_nodes().all(|node| find_replica(node).is_some()), "{replicas:?}");
        let get_state = |node| find_replica(node).expect("asserted above").state;
        if !config.iter_member_sets().any(|set| MemberState::needs_operator(set.map(get_state))) {
            return None;
        }
        // If only disks of abandoned histories remain, the newest of those is better than none.
        let holders = replicas.iter().map(|(_, replica)| replica);
        let holders = holders.filter(|it| it.has_records || it.state == MemberState::Intact);
        let base = holders.filter_map(|replica| replica.history).max_by_key(|it| it.number);
        let base_token = base.unwrap_or(config.history).token;
        Some(Self { number: config.history.number.saturating_add(1), token, base_token })
    }
}

/// What a node knows of its disk's part in a shard's current history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MemberState {
    /// It knows of no vote that it has forgotten.
    Intact,
    /// It is a learner, and has not finished its copy.
    Learning,
    /// It may have forgotten votes, and has not recovered them from its peers yet.
    Lost,
    /// As `Lost`, and an operator has accepted that loss.
    GivenUp,
}

impl MemberState {
    pub fn has_lost_state(self) -> bool {
        matches!(self, Self::Lost | Self::GivenUp)
    }

    /// Returns whether a set of members with `states` has lost more than one disk, and an operator
    /// has not accepted each of those losses.
    pub fn needs_operator(states: [Self; crate::REPLICA_COUNT]) -> bool {
        states.iter().filter(|state| state.has_lost_state()).count() > 1
            && states.contains(&Self::Lost)
    }
}

/// What one disk holds of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredShard {
    /// The history of its logs, unless they are of an earlier membership.
    pub history: Option<ShardHistory>,
    pub state: MemberState,
    pub has_records: bool,
}
