//! What the planner reports to an operator about the changes that it cannot make.

use std::fmt;

use pagegate_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// Why something that should happen does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockReason {
    MajorityUnreachable,
    /// No node can take over these replicas of `node`.
    NoTarget {
        node: NodeId,
        shard_count: u32,
    },
    /// A node could take over these replicas of `node`, but it was down a moment ago.
    UnstableTarget {
        node: NodeId,
        shard_count: u32,
    },
    /// These replicas of `node` cannot be copied, because another member is down or incomplete.
    NoSource {
        node: NodeId,
        shard_count: u32,
    },
}

impl fmt::Display for BlockReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::MajorityUnreachable => formatter
                .write_str("the leader reaches no majority of the nodes, so it changes nothing"),
            Self::NoTarget { node, shard_count } => write!(
                formatter,
                "node {node} cannot be replaced in {shard_count} shards: no other node is up in a \
                 zone that they do not use, or it lacks disk space; run `pagegate cluster add-node`"
            ),
            Self::UnstableTarget { node, shard_count } => write!(
                formatter,
                "node {node} will be replaced in {shard_count} shards once an unstable node has \
                 stayed up for long enough"
            ),
            Self::NoSource { node, shard_count } => write!(
                formatter,
                "node {node} cannot be replaced in {shard_count} shards until their other members \
                 are up and complete"
            ),
        }
    }
}
