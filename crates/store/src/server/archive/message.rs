//! The payloads of `AdminRequest::Archive`, and the calls of operators. A reply's payload is a
//! `Result<Response, String>`.

use std::io;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use pagegate_archive::{
    ArchiveUrl, Coverage, LayerReference, PointId, PointSummary, ScrubbedLayer, ShardReferences,
    Tier, Version, WriterId,
};
use pagegate_engine::SliceCursor;
use pagegate_protocol::admin::{AdminReply, AdminRequest};
use pagegate_protocol::restore::Restore;
use pagegate_protocol::{
    ClusterId, DatabaseId, ListPage, NodeId, Role, ShardConfig, ShardId, codec,
};
use pagegate_replication::points::{HeadRequest, PauseId, PauseReply, PausedMember, SavedLog};
use pagegate_transport::RpcClient;
use serde::{Deserialize, Serialize};

/// Each is answered by the variant of [`Response`] that it names, or else by `Done`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// From an operator: `Status`.
    GetStatus,
    /// From an operator to the leader: `Point`.
    CreatePoint {
        scrubs_parent: bool,
    },
    /// From the controller's leader, which cannot reach the bucket.
    WriteProbe,
    /// From the same: the receiver takes the points for a few seconds.
    Delegate {
        leader: NodeId,
        is_renewal: bool,
    },
    /// From the leader while it waits. `is_urgent` ends the pacing of the current assignment.
    Ping {
        is_urgent: bool,
    },
    /// `Paused`, without a pause. It measures the round trip that one will take.
    RehearsePause,
    /// `Paused`.
    Pause {
        timeout: Duration,
    },
    /// `Resumed`.
    Resume(PauseId),
    /// To an archiver: `Archived`.
    Archive(Assignment),
    /// `Listed`, for a prefix of the requests.
    List(Vec<ListRequest>),
    /// `Reserved`.
    Reserve(Vec<HeadRequest>),
    Release {
        shards: Vec<ShardId>,
        ends_reservations: bool,
    },
    /// `Slice`.
    Read(HeadRequest, SliceCursor),
    /// To any node: `Merged`.
    Merge {
        shard: ShardId,
        layers: Vec<LayerReference>,
        tier: Tier,
        writer: WriterId,
    },
    Scrub {
        shard: ShardId,
        layers: Vec<ScrubbedLayer>,
        mib_per_s: Option<NonZeroU32>,
        /// After it, the remaining layers stay unread.
        timeout: Option<Duration>,
    },
    Collect {
        /// This cluster or a predecessor.
        cluster_id: ClusterId,
        shard: ShardId,
        references: ShardReferences,
        includes_snapshots: bool,
    },
}

impl Message {
    pub fn is_permitted(&self, role: Role) -> bool {
        match self {
            Self::GetStatus | Self::CreatePoint { .. } => role == Role::Admin,
            _ => matches!(role, Role::Node(_)),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Response {
    Done,
    Status(Box<ArchiveStatus>),
    Point(PointResult),
    Paused(PauseReply),
    /// Whether the node was still paused.
    Resumed(bool),
    /// In the order of the assignment's shards.
    Archived(Vec<ShardResult>),
    Listed(Vec<ListResult>),
    Reserved(Vec<bool>),
    Slice(Slice),
    /// The new chain, or how the old one is damaged.
    Merged(Result<Vec<LayerReference>, String>),
}

pub(super) const UNEXPECTED_RESPONSE: &str = "it sent the response to another request";

/// The shards that one node archives for a point.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Assignment {
    pub point: PointId,
    /// The value of the probe object.
    pub probe_token: u64,
    /// The point whose chains the new layers continue. It was complete before the pause.
    pub parent: Option<PointSummary>,
    /// The time over which the work is spread. It is zero if an operator waits.
    pub duration: Duration,
    /// A shard that is behind starts no database after this time, and any other after a multiple of it.
    /// That bounds the age of pins and of points.
    pub budget: Duration,
    /// In the order in which they are archived.
    pub shards: Vec<AssignedShard>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct AssignedShard {
    pub shard: ShardId,
    pub config: ShardConfig,
    pub members: Vec<PausedMember>,
    /// The point of the last layer of the parent's chain. `None` starts a chain.
    pub last_point: Option<PointId>,
    /// Whether the parent lacks some databases.
    pub is_behind: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ShardResult {
    /// With the reason if `coverage` is not consistent.
    Written {
        layer: Option<LayerReference>,
        coverage: Coverage,
        reason: Option<String>,
    },
    Failed(String),
}

/// The reason of a shard for which the assignment's budget was too short.
pub(super) const CATCHING_UP: &str = "it has more changes than one point can copy";

impl ShardResult {
    pub fn is_late(&self) -> bool {
        matches!(self, Self::Written { reason: Some(reason), .. } if reason == CATCHING_UP)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ListRequest {
    pub shard: ShardId,
    pub config: ShardConfig,
    pub pause: PauseId,
    pub since_number: u32,
    pub page: ListPage,
}

/// The logs, and the last examined one if more follow.
pub(super) type ListResult = Result<(Vec<SavedLog>, Option<DatabaseId>), String>;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Slice {
    pub patch_lists: Vec<Bytes>,
    /// Present in the last slice of a delta.
    pub version: Option<Version>,
    pub next: Option<SliceCursor>,
}

/// What one node knows of the archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub cluster_id: ClusterId,
    /// `None` if the node is configured without an archive.
    pub url: Option<ArchiveUrl>,
    /// Whether this node takes the points.
    pub is_leader: bool,
    /// On the leader, why its last point, merge, collection or scrub was incomplete.
    pub problem: Option<String>,
    /// On the leader, the newest consistent point that it has seen.
    pub newest_point: Option<PointSummary>,
    /// On the leader, the layers and manifests that were found damaged within a day.
    pub recent_damage_count: usize,
    /// Of the access table in the node's map.
    pub access_version: u32,
    pub restore: Option<Restore>,
}

/// A point that began after an operator's request, and is complete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PointResult {
    pub summary: PointSummary,
    /// Why the point is not consistent.
    pub problem: Option<String>,
    /// Whether an archiver had more to copy than one point takes, so that another gets further.
    pub is_catching_up: bool,
}

pub(super) async fn exchange_message(
    client: &mut RpcClient,
    message: &Message,
) -> io::Result<Result<Response, String>> {
    match client.call_admin(AdminRequest::Archive(codec::encode(message).into())).await? {
        AdminReply::Archive(payload) => {
            codec::decode_next(&mut &payload[..]).map_err(io::Error::other)
        }
        AdminReply::Refused(reason) => Ok(Err(reason)),
        _ => Err(io::Error::other(UNEXPECTED_RESPONSE)),
    }
}

/// `client` has the admin credential. The caller applies a timeout.
pub async fn request_archive_status(client: &mut RpcClient) -> io::Result<ArchiveStatus> {
    match exchange_message(client, &Message::GetStatus).await?.map_err(io::Error::other)? {
        Response::Status(status) => Ok(*status),
        _ => Err(io::Error::other(UNEXPECTED_RESPONSE)),
    }
}

/// Makes the leader take a point. The inner error is the leader's reason for having none. With
/// `scrubs_parent`, the nodes first read for a few seconds the objects on which it will build.
pub async fn request_point(
    client: &mut RpcClient,
    scrubs_parent: bool,
) -> io::Result<Result<PointResult, String>> {
    match exchange_message(client, &Message::CreatePoint { scrubs_parent }).await? {
        Ok(Response::Point(result)) => Ok(Ok(result)),
        Ok(_) => Err(io::Error::other(UNEXPECTED_RESPONSE)),
        Err(reason) => Ok(Err(reason)),
    }
}
