//! The inputs and outputs of [`Client`](super::Client).

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{
    Ack, CREDIT_UNIT_BYTES, Changes, ClusterMap, DatabaseName, FetchedPage, Generation, LogState,
    NodeId, Position, Request, SessionId,
};

use crate::page_copy::CopyVersion;

/// The interval at which the caller invokes `Client::tick` while `Client::is_idle` is false.
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// How long the replicas delay other opens after a sign of life of a session in [`OpenMode::Replace`].
pub const REPLACEMENT_LEASE: Duration = Duration::from_secs(5);

/// The number of sessions whose state is loaded into the CPU's cache together.
pub const PREFETCH_COUNT: usize = 32;

/// The backlog bytes charged for each commit beside its patches: its record and one waiter.
pub const COMMIT_OVERHEAD_BYTES: usize = 160;

/// Returns the backlog bytes that a commit with `patch_bytes` of patches holds. `Event::Progress`
/// releases exactly this amount in total, unless the session ends first.
pub fn compute_commit_charge(patch_bytes: usize) -> usize {
    patch_bytes + COMMIT_OVERHEAD_BYTES
}

/// Timeouts and flow control.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ClientOptions {
    /// How long an open retries.
    pub open_timeout: Duration,
    /// How long pending commits, a page read or a confirmation may make no progress.
    pub durability_timeout: Duration,
    /// The records that one database may have in flight. Later commits wait and are merged.
    /// A value of 1 is the plain output-gate design; see `journal/host-options.md`.
    pub max_records_in_flight: usize,
    /// The unit of a node's grants of credit. Only a simulation of smaller machines changes it.
    pub credit_unit_bytes: usize,
    /// The most that a connection may have unanswered, of small commits and of bulk data each.
    pub max_credit_bytes: usize,
    /// The durable records that may wait for one slow node. It copies further ones from its peers.
    pub queue_limit_bytes: usize,
    /// The size at which a batch is split into chunks.
    pub chunk_bytes: usize,
    /// The bytes of page reads that all sessions together may have in flight.
    pub read_window_bytes: usize,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            open_timeout: Duration::from_secs(30),
            durability_timeout: Duration::from_secs(30),
            max_records_in_flight: 96,
            credit_unit_bytes: CREDIT_UNIT_BYTES,
            max_credit_bytes: 32 << 20,
            queue_limit_bytes: 128 << 20,
            chunk_bytes: 64 << 10,
            read_window_bytes: 32 << 20,
        }
    }
}

/// The order in which page reads are sent, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReadPriority {
    /// A call waits for the pages.
    Miss,
    /// The hot pages of an open.
    Open,
    /// A background copy.
    Prefetch,
}

/// The parameters of a page read.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReadRequest {
    pub page_indexes: Vec<u32>,
    /// The read waits until the commits up to this one are durable.
    pub min_flushed: u64,
    pub priority: ReadPriority,
    /// Replaces `durability_timeout` for this read.
    pub timeout: Option<Duration>,
}

/// What an open does to the database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OpenMode {
    /// Fails if the database does not exist.
    Existing,
    /// Creates an empty database if none exists.
    ExistingOrCreate,
    /// Fails if the database exists. It exists from the session's first commit on. The open would
    /// fence an owner even when it fails, so the caller queries first, and it never retries above a
    /// rival's promise.
    Import,
    /// Succeeds whether or not the database exists, and leaves it so. The session's first commit has
    /// every page of a new file, and starts a timeline. Until then the replicas delay other opens,
    /// for as long as the session confirms its ownership in every [`REPLACEMENT_LEASE`].
    Replace,
    /// Deletes the database; fails if it does not exist, or if `OpenRequest::epoch` is below its
    /// epoch. It also cancels an interrupted import, whose chunks hold disk space. The caller
    /// closes the session afterwards.
    /// A database that a rival creates after the delete has taken effect is fenced, but kept.
    Delete,
    /// As `Existing`, to decide the log that the attempt `abandoned` left undecided. It makes one
    /// attempt, whose generation is above `abandoned` and below that of any retry above it.
    Recover { abandoned: Generation },
}

/// The parameters of an open.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OpenRequest {
    pub name: DatabaseName,
    pub mode: OpenMode,
    /// The scheduler's epoch. `None` keeps the current one.
    pub epoch: Option<u64>,
    /// The first generation counter to try. One above the previous owner's saves a round trip, so
    /// hosts pass the wall-clock time. Any value is safe.
    pub counter_hint: u64,
    /// The hash of the head at which the host's local pages are valid. If the open adopts that
    /// head, it requests no hot pages.
    pub cached_head_hash: Option<u64>,
    /// A prefetched copy. If it has the adopted timeline, the open reads its changes instead of the
    /// hot pages.
    pub copy: Option<CopyVersion>,
    /// Whether replicas without the database promise too. Otherwise an open or a delete can end with
    /// `NotFound` on two replies, although the third replica's promise has fenced a creator.
    pub is_unconditional: bool,
    /// The [restore](pagegate_protocol::restore) of which a replacement or a delete is a part, or 0.
    pub restore_number: u32,
}

impl OpenRequest {
    /// Returns a request without a scheduler epoch, a counter hint or local pages.
    pub fn new(name: DatabaseName, mode: OpenMode) -> Self {
        let (epoch, counter_hint, cached_head_hash, copy, is_unconditional) = Default::default();
        Self {
            name,
            mode,
            epoch,
            counter_hint,
            cached_head_hash,
            copy,
            is_unconditional,
            restore_number: 0,
        }
    }
}

/// Why an open failed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum OpenError {
    #[error("the database does not exist")]
    NotFound,
    #[error("the database already exists")]
    AlreadyExists,
    #[error("scheduler epoch {requested} is below the database's epoch {current}")]
    StaleEpoch { requested: u64, current: u64 },
    #[error("no quorum of storage nodes answered within the open timeout: {0}")]
    Timeout(String),
}

/// Why a generation stopped. The outcome of its pending commits is unknown.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum StopReason {
    #[error("fenced by generation {0}")]
    Fenced(Generation),
    #[error("node {node} contradicts this generation's log at index {index}")]
    Contradiction { node: NodeId, index: u64 },
    #[error("the store made no progress within durability_timeout")]
    DurabilityTimeout,
    /// [`Self::DurabilityTimeout`] of an import, with the reason for which a node last declined a
    /// record. The nodes may still hold the import.
    #[error(
        "the store made no progress within durability_timeout ({0}); the imported database is \
         either complete or absent"
    )]
    ImportTimeout(String),
    /// The database of a read-only handle.
    #[error("the database was deleted or replaced")]
    Replaced,
    /// The copy of a read-only handle.
    #[error(
        "its local copy is damaged, or fits neither local_file_limit_mib nor the free space of \
         cache_directory"
    )]
    CopyLost,
    /// With a message that names the credential.
    #[error("{0}")]
    CredentialRevoked(String),
    #[error("the flusher terminated unexpectedly")]
    FlusherFailed,
    #[error("a required call was not applied")]
    RequiredCallFailed,
    #[error("an internal check of the library failed")]
    InternalError,
    #[error("the process has forked; the child must connect a host of its own")]
    Forked,
    #[error("the database was closed")]
    Closed,
}

/// The result of a successful open.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Opened {
    /// The state after the start record; `state.head.generation` is the new generation.
    pub state: LogState,
    /// Whether the adopted head is `OpenRequest::cached_head_hash`.
    pub is_cache_valid: bool,
    pub hot_pages: Vec<FetchedPage>,
    /// What validates `OpenRequest::copy`. Without it, no page of that copy may be used.
    pub changes: Option<Box<Changes>>,
}

/// What happened to a session. `OpenFailed`, `Stopped` and `Closed` end it; no event follows them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Opened(Box<Opened>),
    OpenFailed(OpenError),
    /// Commits up to sequence `flushed` are durable, and `released_bytes` of backlog are free.
    Progress {
        flushed: u64,
        released_bytes: usize,
    },
    /// Answers `Client::fetch_pages`. The checksums and lengths are verified.
    Pages {
        token: u64,
        pages: Vec<FetchedPage>,
    },
    /// No replica served the read within `durability_timeout`. The generation continues.
    FetchFailed {
        token: u64,
        reason: String,
    },
    /// Answers `Client::confirm_ownership`.
    Confirmed {
        token: u64,
    },
    Stopped(StopReason),
    /// Answers `Client::close_cleanly`: every commit is durable. The position is that of the close
    /// record, which is durable too, unless a later generation has fenced this one.
    Closed(Position),
}

/// Receives the outputs of a [`Client`](super::Client).
pub trait ClientOutput {
    /// Sends `request` to each of `nodes`. It may be lost, normally only with its connection.
    fn send(&mut self, nodes: &[NodeId], request: &Request);

    /// As [`Self::send`], for a record that `node` has reported missing. Its connection may not know
    /// the record's generation.
    fn resend(&mut self, node: NodeId, request: &Request) {
        self.send(&[node], request);
    }

    /// Returns false while the host has no memory for more unwritten records to `node`.
    fn accepts_records(&self, _node: NodeId) -> bool {
        true
    }

    /// Returns whether the host has memory for `bytes` more of `Client::count_queued_bytes`.
    fn reserve_queue_bytes(&mut self, _bytes: usize) -> bool {
        true
    }

    fn emit(&mut self, session: SessionId, event: Event);

    /// Returns false if `node` is disconnected or has stopped answering. Page reads avoid such a
    /// node while another responds. Any answer is safe.
    fn is_responsive(&self, _node: NodeId) -> bool {
        true
    }

    /// Reports every acknowledgement, for metrics.
    fn observe_ack(&mut self, _node: NodeId, _ack: &Ack, _now: Duration) {}

    /// Reports a newer map, before any request to the nodes that it adds.
    fn install_map(&mut self, _map: &Arc<ClusterMap>) {}
}
