//! The payloads of `Request::Controller`. The reply's payload is a `Result<Vec<u8>, Refusal>`, whose
//! bytes encode the response type that each message names.

use std::fmt;
use std::sync::Arc;

use pagegate_protocol::access::{HostIdentity, Label, Recovery, RecoveryStart};
use pagegate_protocol::restore::RestoreStep;
use pagegate_protocol::{ClusterMap, MapDifference, NodeId, Role, ShardHistory, ShardId};
use serde::{Deserialize, Serialize};

use crate::planner::{BlockReason, Health};
use crate::raft::encoding::RaftRequest;
use crate::raft::incarnations::{Incarnation, Stamp};

/// All but `Operator` are from nodes only.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Operator(OperatorRequest),
    /// The response is a `StampedResponse`.
    Raft(Stamp, RaftRequest),
    /// The response is a `Report`. A recovering node sends its incarnation, which is fsynced first.
    GetReport(Option<Incarnation>),
    /// The response is the nonce of the receiving process.
    GetProcessNonce,
    /// From the leader to a future voter, which starts its recovery. Succeeds once that is over.
    Activate,
    /// From the leader. The response is a `NodeStatus`.
    Poll(MapUpdate),
    /// The same, from any node.
    GetStatus,
    /// To the leader. The response is a `HealthSummary`.
    GetHealth,
}

/// What a polled node lacks of the leader's map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MapUpdate {
    None,
    /// For a node that has reported a recent map.
    Difference(Arc<MapDifference>),
    Whole(Arc<ClusterMap>),
}

/// A request from an operator. All but `GetStatus` need the admin credential. All are idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorRequest {
    /// To any node. The response is a [`ControllerStatus`].
    GetStatus,
    /// To the leader. The response is the node's `NodeInfo`, with its new id.
    AddNode { address: String, zone: String },
    /// To the leader. Starts draining the node, which leaves the map once that is safe. The
    /// response is the version of a map in which it is draining or absent.
    RemoveNode(NodeId),
    /// To the leader. Makes a draining node active again. The response is the map's version.
    CancelRemoval(NodeId),
    /// To any node, after the permanent loss of most voters. It becomes the only voter. Every node
    /// but those of `lost_ids` must answer it.
    Reset { lost_ids: Vec<NodeId> },
    /// To the leader. The response is the version of a map in which the node has `address`.
    SetAddress { id: NodeId, address: String },
    /// To the leader. Begins each history if its shard is still in that epoch, whose nodes have all
    /// stored its token. The response lists the shards that have their history.
    BeginHistories(Vec<(ShardId, u32, ShardHistory)>),
    /// To the leader. The response is the version of a map that has the credential.
    CreateCredential(HostIdentity),
    /// To the leader. The response is the version of a map in which the credential is revoked.
    RevokeCredential { id: Label, time_ms: u64 },
    /// To the leader: begins a recovery, or ends it with `None`. The response is the version of a map
    /// with that change.
    UpdateRecovery(Recovery, Option<RecoveryStart>),
    /// To the leader. The response is the `Option<Restore>` that the map has after the step.
    UpdateRestore(RestoreStep),
}

impl OperatorRequest {
    pub(crate) fn is_permitted(&self, role: Role) -> bool {
        role == Role::Admin || *self == Self::GetStatus
    }
}

/// Why a request had no effect, or an unknown one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// A retry may succeed, possibly on another node.
    #[error("{0}")]
    Unavailable(String),
    /// The request is invalid, and changed nothing.
    #[error("{0}")]
    Invalid(String),
}

impl Refusal {
    pub(crate) fn from_credential() -> Self {
        Self::Invalid("the credential does not permit the request".to_owned())
    }
}

/// One node's view of the controller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ControllerStatus {
    /// The map that this node serves.
    pub map: Arc<ClusterMap>,
    pub phase: Phase,
    /// Present on a leader that a quorum has recently acknowledged.
    pub leader: Option<LeaderStatus>,
    /// The nodes of which a second process, away from their address, has recently tried to start.
    pub duplicated_ids: Vec<NodeId>,
}

/// A node's part in Raft.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The node has not been asked to vote since it started.
    Inactive,
    /// The node compares its state with its peers' before it votes.
    Recovering(WaitReason),
    Active,
    /// Raft stopped, usually for a disk error, and is about to restart.
    Failed(String),
}

/// Why a recovering node does not vote yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitReason {
    /// These nodes have not reported their state.
    Peers(Vec<NodeId>),
    /// A node serves a map that no voter's log holds.
    LostLog { log_version: u64, served_version: u64 },
}

impl fmt::Display for WaitReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Peers(ids) => {
                write!(formatter, "started, and waiting for the state of {}", format_nodes(ids))
            }
            Self::LostLog { log_version, served_version } => write!(
                formatter,
                "the voters' logs end at map version {log_version}, but a node serves version \
                 {served_version}; restore a disk, or run `pagegate cluster reset-controller`"
            ),
        }
    }
}

/// What the leader has observed and decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderStatus {
    pub id: NodeId,
    pub term: u64,
    pub map_version: u64,
    /// Whether no change of the map or of the voters is in progress or can start.
    pub is_idle: bool,
    pub voters: Vec<NodeId>,
    pub health: Vec<(NodeId, Health)>,
    pub block_reasons: Vec<BlockReason>,
}

/// Returns `node 1` or `nodes 1, 2`.
pub fn format_nodes(ids: &[NodeId]) -> String {
    let names: Vec<_> = ids.iter().map(NodeId::to_string).collect();
    format!("{} {}", if ids.len() == 1 { "node" } else { "nodes" }, names.join(", "))
}
