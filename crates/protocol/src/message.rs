//! Wire messages. A frame holds any number of them, concatenated.
//!
//! Replies to a generation's requests carry its `nonce`. Other replies echo the request's `token`.
//!
//! A request carries the sender's configuration epoch of the shard, and a vote the replica's, in its
//! [`Incarnations`]. A replica never votes in an epoch below the one that it has adopted.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::admin::{AdminReply, AdminRequest};
use crate::{
    ChangeRequest, Changes, ClusterMap, CopyPiece, CopyRequest, DatabaseId, DatabaseName, DuePage,
    DueRequest, Generation, Head, Incarnations, LogState, MapDifference, MemberState, NodeId,
    Position, ProcessNonces, Record, ShardConfig, ShardId, StoredShard, SummaryPage, TransferPart,
};

/// The unit of the share in [`Reply::Credit`].
pub const CREDIT_UNIT_BYTES: usize = 64 << 10;

/// The pages that a read asks for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PageSelection {
    /// The pages that the replica expects the first transactions to use.
    Hot,
    /// At most `MAX_READ_PAGE_COUNT` page indexes. Those past the end of the file are omitted.
    Listed(Vec<u32>),
}

/// Where a page of a shard's logs begins, in the order of their identifiers. A page has at most
/// `MAX_LISTED_LOG_COUNT` logs, and its reply names the last one in `next` if more may follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ListPage {
    First,
    After(DatabaseId),
}

/// What a [`Request::Prepare`] does about a replacement's lease, which plays no part in safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LeaseMode {
    /// It is refused while another session has the lease.
    Wait,
    /// Its promise begins a lease, which each `Confirm` renews. It does not wait: rivals that each
    /// have the lease of one replica would wait for each other forever.
    Take,
    Ignore,
    /// As `Take`, for the [restore](crate::restore) with this number. Only it passes that one's locks.
    Restore(u32),
}

/// A page, with the checksum that its writer computed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FetchedPage {
    pub page_index: u32,
    pub checksum: u32,
    pub bytes: Bytes,
}

/// What a member has of a database at the position that a peer named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DigestAnswer {
    /// A hash of the checksums of all pages. `is_confirmed` is false while they come from format 1
    /// and no peer has agreed with them.
    Digest {
        digest: u64,
        is_confirmed: bool,
    },
    Damaged,
    /// Its log does not contain the position. This is the request with which it would catch up.
    OtherLog(CopyRequest),
}

/// A message to a storage node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    /// Appends `record`, and declares its generation's log durable up to `durable_index`.
    Append {
        database: DatabaseId,
        config_epoch: u32,
        record: Record,
        durable_index: u64,
    },
    /// Declares `durable_index` and asks whether the replica holds the log up to `sent_index`.
    Sync {
        database: DatabaseId,
        config_epoch: u32,
        generation: Generation,
        sent_index: u64,
        durable_index: u64,
    },
    /// Asks for a promise to refuse every generation below `generation`.
    Prepare {
        database: DatabaseId,
        config_epoch: u32,
        generation: Generation,
        only_if_exists: bool,
        lease: LeaseMode,
    },
    /// Asks whether the replica has promised no generation above `generation`.
    Confirm {
        database: DatabaseId,
        config_epoch: u32,
        generation: Generation,
        token: u64,
    },
    /// Reads pages as of `head`, or of a later durable head of `generation`.
    Read {
        database: DatabaseId,
        config_epoch: u32,
        generation: Generation,
        token: u64,
        head: Position,
        selection: PageSelection,
    },
    /// Asks for a database's state, without a promise. Answered by `State` or `Unavailable`.
    Query {
        database: DatabaseId,
        config_epoch: u32,
        token: u64,
    },
    /// Asks for a shard's databases. Answered by `Listing` or `Unavailable`.
    List {
        /// The node replaces it with that of the connection.
        namespace: crate::NamespaceId,
        shard: ShardId,
        config_epoch: u32,
        token: u64,
        page: ListPage,
        /// The page has only the names that start with it, and so may be empty before the last.
        prefix: String,
    },
    /// Asks for a whole log, for an export. Answered by `Transfer` parts or `Unavailable`.
    Pull {
        database: DatabaseId,
        token: u64,
    },
    /// From a member that restarts or has left: asks for the incarnations that the replica knows.
    Probe {
        shard: ShardId,
        config: ShardConfig,
        token: u64,
    },
    /// From a member: makes its `incarnation` durable, then asks for the shard's summary.
    /// `token` is the nonce of the sending process.
    Announce {
        shard: ShardId,
        config_epoch: u32,
        token: u64,
        incarnation: u32,
        /// `None` asks for no logs.
        page: Option<SummaryPage>,
    },
    /// Answered by `Map` if the node's version is above `known_version`, or else by `MapVersion`.
    GetMap {
        known_version: u64,
    },
    /// From a node: offers a map, which the receiver adopts if it is newer than its own.
    InstallMap(Arc<ClusterMap>),
    Admin {
        token: u64,
        request: AdminRequest,
    },
    /// A message to the controller, which encodes `payload` and checks the sender's role.
    Controller {
        token: u64,
        payload: Bytes,
    },
    /// From a member: reports `logs`, which have changed, and asks for the replica's own.
    Compare {
        shard: ShardId,
        config_epoch: u32,
        token: u64,
        logs: Vec<LogSummary>,
    },
    /// From a member whose pages come from format 1: asks what the pages are at `position`.
    GetPageDigest {
        database: DatabaseId,
        token: u64,
        position: Position,
    },
    /// From a host: `nodes` have acknowledged none of its records for a second, and commits to
    /// `stalled_shards` wait for them. It has no reply.
    ReportSilentNodes {
        nodes: Vec<NodeId>,
        stalled_shards: Vec<ShardId>,
    },
    /// Reads without a promise. Answered by `Changes` or `Unavailable`. `nonce` is 0 unless it is
    /// part of an open.
    ReadChanges {
        database: DatabaseId,
        config_epoch: u32,
        nonce: u64,
        token: u64,
        request: ChangeRequest,
    },
    /// From a host: answered by `Credit`, after the replies to the connection's earlier requests,
    /// except those that read pages. `sequence` rises with each.
    GetCredit {
        sequence: u64,
    },
    /// From an operator: fsyncs `token` as that of a history which may end `config_epoch`.
    PrepareHistory {
        shard: ShardId,
        config_epoch: u32,
        token: u64,
    },
    /// As `InstallMap`, for a receiver that has a recent map. Any other ignores it.
    UpdateMap(Arc<MapDifference>),
    /// Asks for what the sender lacks of at most `MAX_COPIED_LOG_COUNT` logs. The source answers them in
    /// order with `Copies`, and stops at the first piece that reaches `max_bytes`.
    Copy {
        token: u64,
        max_bytes: u32,
        /// Whether no host waits for the copies, so that they are sent at the repair rate.
        is_paced: bool,
        logs: Vec<CopyRequest>,
    },
    /// Asks for the due databases of several shards. Answered by `DueListing`.
    ListDue {
        token: u64,
        request: DueRequest,
    },
    /// From a reader that finds no durable head: asks the node to decide the log if an open has
    /// abandoned it. It has no reply.
    DecideTail {
        database: DatabaseId,
    },
}

impl Request {
    /// Returns whether the reply can be large. Such requests use a connection of their own, so
    /// that their replies do not delay acknowledgements.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::Read { .. }
                | Self::ReadChanges { .. }
                | Self::Pull { .. }
                | Self::Copy { .. }
                | Self::List { .. }
                | Self::ListDue { .. }
        )
    }
}

/// One database in a [`ShardSummary`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSummary {
    pub database: DatabaseId,
    pub promised: Generation,
    pub head: Head,
    pub file_size: u64,
    /// The index up to which a host declared the log durable.
    pub durable_index: u64,
}

/// What one member holds of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardSummary {
    pub incarnations: Incarnations,
    pub nonces: ProcessNonces,
    pub state: MemberState,
    /// Whether every log has reached the rank that the member's last start requires.
    pub is_recovered: bool,
    pub logs: Vec<LogSummary>,
    /// In a page of digests, those of each leaf's logs that `logs` omits. A digest of 0 is omitted.
    pub digests: Vec<(u8, u128)>,
}

/// One database in a listing. Deleted databases are included, so that ranks can be compared.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListedDatabase {
    pub name: DatabaseName,
    pub head: Head,
    pub exists: bool,
    pub file_size: u64,
}

/// A message from a storage node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    /// The replica has fsynced the generation's log up to `head`.
    Ack {
        #[serde(with = "postcard::fixint::le")]
        nonce: u64,
        head: Position,
        incarnations: Incarnations,
    },
    /// The replica lacks the records after `head` and before `end_index`. Without that index, it has
    /// dropped any number of the generation's requests, and now takes them.
    Gap {
        nonce: u64,
        head: Position,
        end_index: Option<u64>,
    },
    /// The replica has promised a higher generation.
    Fenced {
        nonce: u64,
        promised: Generation,
    },
    /// The record at `index` is malformed or contradicts the replica's log.
    Conflict {
        nonce: u64,
        index: u64,
    },
    /// Answers `Prepare`. `is_promised` is false if `only_if_exists` did not hold.
    Promise {
        nonce: u64,
        is_promised: bool,
        /// Whether the log ends within a batch, as after an interrupted import.
        ends_with_chunk: bool,
        /// The [number](crate::ShardHistory::number) of the shard's history.
        loss_marker: u32,
        state: Box<LogState>,
        incarnations: Incarnations,
    },
    Confirmed {
        nonce: u64,
        token: u64,
        incarnations: Incarnations,
    },
    Pages {
        nonce: u64,
        token: u64,
        pages: Vec<FetchedPage>,
    },
    /// This replica cannot answer now. `nonce` is 0 for a request without a generation, and
    /// `token` is 0 for a request without a token.
    Unavailable {
        nonce: u64,
        token: u64,
        reason: String,
    },
    State {
        token: u64,
        state: Box<LogState>,
        promised: Generation,
        /// The index up to which a host declared the log durable.
        durable_index: u64,
        incarnations: Incarnations,
    },
    Listing {
        token: u64,
        databases: Vec<ListedDatabase>,
        next: Option<DatabaseId>,
        incarnations: Incarnations,
    },
    Transfer {
        token: u64,
        part: TransferPart,
    },
    Probed {
        shard: ShardId,
        token: u64,
        /// Whether the member holds a complete replica without known damage.
        is_complete: bool,
        /// The version of its [`AccessTable`](crate::access::AccessTable).
        access_version: u32,
        state: MemberState,
        incarnations: Incarnations,
        nonces: ProcessNonces,
    },
    Summary {
        shard: ShardId,
        token: u64,
        summary: ShardSummary,
        /// The request's page, whose logs `summary` has.
        page: Option<SummaryPage>,
        next: Option<DatabaseId>,
    },
    /// The version of the node's map. Also answers a request of an earlier configuration epoch, and
    /// a peer's request of a later one.
    MapVersion(u64),
    /// Answers `GetMap`. A node also sends it to the owners of a shard's databases after a change.
    Map(Arc<ClusterMap>),
    Admin {
        token: u64,
        reply: AdminReply,
    },
    Controller {
        token: u64,
        payload: Bytes,
    },
    /// Answers `Compare` in the request's order, with `None` for a log that is absent or unrecovered.
    Compared {
        shard: ShardId,
        token: u64,
        logs: Vec<Option<LogSummary>>,
        incarnations: Incarnations,
    },
    /// Answers `GetPageDigest`.
    PageDigest {
        token: u64,
        answer: DigestAnswer,
    },
    Changes {
        nonce: u64,
        token: u64,
        changes: Box<Changes>,
    },
    /// Returns the credit of the requests before `GetCredit`. `share` is the bulk data, in units of
    /// [`CREDIT_UNIT_BYTES`], that a connection may send before it has measured the node's rate.
    Credit {
        sequence: u64,
        share: u32,
    },
    /// Answers `PrepareHistory`, with `None` if the node is not in the shard in that epoch.
    HistoryPrepared {
        shard: ShardId,
        token: u64,
        stored: Option<StoredShard>,
    },
    /// Precedes the answer to a host's request of a later epoch: the node votes in `config`.
    EarlierConfig {
        shard: ShardId,
        config: ShardConfig,
    },
    /// Replaces the `Map` that a node sends after a change, if it is much shorter.
    MapDifference(Arc<MapDifference>),
    /// A part of the answer to `Copy`.
    Copies {
        token: u64,
        pieces: Vec<CopyPiece>,
        is_last: bool,
    },
    /// Answers `ListDue`, with a page for each of its shards on which the node votes.
    DueListing {
        token: u64,
        pages: Vec<DuePage>,
    },
}

impl Reply {
    /// Returns the configuration epoch of a vote for a generation.
    pub fn get_vote_epoch(&self) -> Option<u32> {
        match self {
            Self::Ack { incarnations, .. }
            | Self::Promise { incarnations, .. }
            | Self::Confirmed { incarnations, .. } => Some(incarnations.config_epoch),
            _ => None,
        }
    }

    /// Returns the nonce of the generation that this reply addresses.
    pub fn get_nonce(&self) -> Option<u64> {
        match *self {
            Self::Ack { nonce, .. }
            | Self::Gap { nonce, .. }
            | Self::Fenced { nonce, .. }
            | Self::Conflict { nonce, .. }
            | Self::Promise { nonce, .. }
            | Self::Confirmed { nonce, .. }
            | Self::Pages { nonce, .. }
            | Self::Changes { nonce, .. }
            | Self::Unavailable { nonce, .. } => Some(nonce),
            _ => None,
        }
    }
}
