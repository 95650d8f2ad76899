//! Operator requests and status reports.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::access::Label;
use crate::founding::{Founding, StandbyReason, StandbyReport};
use crate::{ClusterId, ClusterMap, NamespaceId, NodeId, ShardId};

/// An injected round trip, uniform in `min..=max`. Written `25ms` or `15ms..40ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Latency {
    pub min: Duration,
    pub max: Duration,
}

impl FromStr for Latency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |bound: &str| {
            humantime::parse_duration(bound.trim()).map_err(|error| {
                format!("latency {text:?} is not like 25ms or 15ms..40ms: {error}")
            })
        };
        let (min, max) = text.split_once("..").unwrap_or((text, text));
        let (min, max) = (parse(min)?, parse(max)?);
        if min > max {
            return Err(format!("latency {text:?} has a minimum above its maximum"));
        }
        Ok(Self { min, max })
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", humantime::format_duration(self.min))?;
        if self.max != self.min {
            write!(formatter, "..{}", humantime::format_duration(self.max))?;
        }
        Ok(())
    }
}

impl TryFrom<String> for Latency {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Latency> for String {
    fn from(latency: Latency) -> Self {
        latency.to_string()
    }
}

/// A fault to inject. Admin connections are exempt from all of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fault {
    /// Processes no request for the duration. Connections stay open.
    Stall(Duration),
    SetLatency(Latency),
    /// Applies batches, but discards their acknowledgements for the duration.
    DropAcks(Duration),
    /// Closes every connection once.
    Disconnect,
    /// Closes and refuses the connections of hosts, of `nodes`, or of both, for the duration.
    Partition {
        hosts: bool,
        nodes: Vec<NodeId>,
        duration: Duration,
    },
    /// Ends every timed fault.
    Clear,
    /// Delays the writes of the WAL for the duration, as a hung disk does.
    StallDisk(Duration),
}

/// A request from an operator.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AdminRequest {
    GetStatus,
    InjectFault(Fault),
    /// Asserts that this node's disk lost nothing, so that its waiting shards need only one peer.
    DeclareIntact,
    Founding(FoundingRequest),
    /// A message about the archive, from an operator or a node. The storage node encodes it.
    Archive(Bytes),
    /// Counts the databases in `shards`: of `namespace`, or of each. A host gets only its own.
    GetUsage {
        namespace: Option<NamespaceId>,
        shards: BTreeSet<ShardId>,
    },
}

/// The existing databases of a namespace, and the sum of their file sizes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NamespaceUsage {
    pub namespace: Label,
    pub databases: u64,
    pub bytes: u64,
}

/// A step of a [founding](crate::founding). The reply is [`AdminReply::Running`] from a node that
/// serves a cluster, and [`AdminReply::Standby`] once any other has taken the step.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FoundingRequest {
    GetReport,
    /// Puts a running node into standby, which lasts for as long as requests follow.
    Suspend,
    /// Fsyncs a token. The node then stays in standby, also after a restart.
    Prepare(ClusterId),
    /// Starts the node in the cluster of a token that it holds.
    Publish(Founding),
}

/// The answer to an [`AdminRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AdminReply {
    Status(Box<NodeStatus>),
    /// The request took effect, on `shard_count` shards if it concerns shards.
    Done {
        shard_count: u32,
    },
    Refused(String),
    /// With the node's map.
    Running(Arc<ClusterMap>),
    Standby(Box<StandbyReport>),
    Archive(Bytes),
    Usage(Vec<NamespaceUsage>),
}

/// Why a node's replica of a shard is not complete.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardCondition {
    /// The node restarted or is joining, and needs an answer from each of these members before it
    /// votes on every database.
    WaitingForPeers(Vec<NodeId>),
    /// These members lost state, which is more than the failure model covers.
    WaitingForOperator(Vec<NodeId>),
    /// This many databases lag behind a peer or have damaged or unconfirmed pages.
    CatchingUp(u32),
    /// This many databases are damaged or missing here, and no peer has supplied an intact copy.
    NoIntactCopy(u32),
    /// No database lags, but a power loss would still undo the end of the catch-up.
    Syncing,
    /// A learner's copy would leave too little disk space for the commits of the node's own shards.
    LacksSpace,
    /// The node restarted or is joining, and copies other shards first: `memory_mib` cannot hold all.
    WaitingForMemory,
}

impl ShardCondition {
    /// Returns whether the replica votes, on all but the databases that the condition counts.
    pub fn is_voting(&self) -> bool {
        match self {
            Self::WaitingForPeers(_) | Self::WaitingForOperator(_) | Self::WaitingForMemory => {
                false
            }
            Self::CatchingUp(_) | Self::NoIntactCopy(_) | Self::Syncing | Self::LacksSpace => true,
        }
    }
}

impl fmt::Display for ShardCondition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let join = |nodes: &[NodeId]| {
            nodes.iter().map(|node| format!("node {node}")).collect::<Vec<_>>().join(" and ")
        };
        match self {
            Self::WaitingForPeers(nodes) => {
                write!(formatter, "restarted, and waiting for {}", join(nodes))
            }
            Self::WaitingForOperator(nodes) => write!(
                formatter,
                "{} lost state; restore a disk, or run `pagegate cluster accept-loss`",
                join(nodes)
            ),
            Self::Syncing => formatter.write_str("caught up, and waiting for the fsync"),
            Self::CatchingUp(count) => write!(formatter, "catching up on {count} databases"),
            Self::WaitingForMemory => formatter.write_str("waiting for other shards to catch up"),
            Self::LacksSpace => formatter.write_str("joining, and waiting for disk space"),
            Self::NoIntactCopy(count) => write!(
                formatter,
                "no peer has supplied an intact copy of {count} damaged or missing databases; \
                 start every node that is down, and erase no disk"
            ),
        }
    }
}

/// A node's state and its counters since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Random at each start of the node's process.
    pub process_nonce: u64,
    /// The version of the newest cluster map that is fsynced.
    pub map_version: u64,
    pub shard_count: u32,
    /// The shards of which this node does not hold a complete, voting replica, in ascending order.
    pub incomplete_shards: Vec<(ShardId, ShardCondition)>,
    /// The shards that this node is joining and has durably copied, each with the epoch that the
    /// controller may now end.
    pub copied_shards: Vec<(ShardId, u32)>,
    /// The shards in which the node votes on some databases only once it has copied them.
    pub recovering_shards: Vec<ShardId>,
    /// The bytes that have arrived of each shard's unfinished copies, in ascending order of the shards.
    pub partial_copy_bytes: Vec<(ShardId, u64)>,
    /// Whether a peer was silent so recently that it may not yet know which commits it lacks.
    pub is_comparing: bool,
    /// Present while the node serves no cluster.
    pub standby: Option<StandbyReason>,
    /// The number of shards that this node has left, and whose logs it has not yet deleted.
    pub retired_shard_count: u32,
    /// The number of logs, deleted databases included.
    pub database_count: u64,
    /// The WAL bytes that a restart would replay.
    pub wal_bytes: u64,
    pub checkpoint_count: u64,
    /// The number of times that damage was detected on disk.
    pub damage_count: u64,
    /// The latest disk error, while it prevents WAL writes or checkpoints.
    pub disk_error: Option<String>,
    /// Whether the disk makes the node refuse commits, or leave them unread.
    pub is_refusing_writes: bool,
    /// How long the oldest change that is not fsynced has waited.
    pub wal_wait: Duration,
    /// The peers of this node's shards that do not reply to it, each with the time since its last reply.
    pub silent_peers: Vec<(NodeId, Duration)>,
    /// The nodes from which a host has recently received no acknowledgement, as it told this node.
    pub nodes_silent_for_hosts: Vec<NodeId>,
    /// The shards in which that host's commits wait for those nodes.
    pub shards_stalled_for_hosts: Vec<ShardId>,
    /// The members that answer this node's comparisons of logs much later than another member does.
    pub slow_peers: Vec<NodeId>,
    /// The lagging databases that are being imported or filled, in the shards of which it is a member.
    pub loading_database_count: u32,
    pub free_disk_bytes: u64,
    /// The size of the layers and tails that the catalog refers to.
    pub stored_bytes: u64,
    pub disk_written_bytes: u64,
    /// The system calls on the data directory. Reads from the kernel's cache are included.
    pub disk_read_count: u64,
    pub disk_write_count: u64,
    pub disk_sync_count: u64,
    /// The time in which commits waited unread for the disk, and the longest such wait.
    pub read_pause_us: u64,
    pub longest_read_pause_us: u64,
    /// TCP payload bytes, sent and received, TLS included.
    pub wire_bytes: u64,
    /// User plus system time.
    pub cpu_time_us: u64,
    /// The Unix time at which the node's certificate expires.
    pub certificate_expiry_s: u64,
}

impl NodeStatus {
    /// Returns the entry of `shard` in `incomplete_shards`.
    pub fn find_condition(&self, shard: ShardId) -> Option<&ShardCondition> {
        let index = self.incomplete_shards.binary_search_by_key(&shard, |entry| entry.0).ok()?;
        Some(&self.incomplete_shards[index].1)
    }

    /// Returns whether a WAL write has lasted so long that no commit can wait for it.
    pub fn is_disk_stalled(&self) -> bool {
        self.wal_wait >= Duration::from_secs(1)
    }

    /// Returns what is wrong with the node's disk, if anything.
    pub fn find_disk_problem(&self) -> Option<String> {
        let stall = || format!("a WAL write has not finished for {} s", self.wal_wait.as_secs());
        self.disk_error.clone().or_else(|| self.is_disk_stalled().then(stall))
    }

    /// Returns why this node, by its own knowledge, is no complete replica of all its shards. The
    /// failure of another node alone is no reason.
    pub fn find_not_ready_reason(&self) -> Option<String> {
        let describe =
            |(shard, condition): &(ShardId, ShardCondition)| format!("shard {shard}: {condition}");
        let describe_missing_map = || "it has not received the cluster map".to_owned();
        (self.standby.map(|reason| reason.to_string()))
            .or_else(|| (self.map_version == 0).then(describe_missing_map))
            .or_else(|| self.find_disk_problem())
            .or_else(|| self.incomplete_shards.first().map(describe))
    }
}
