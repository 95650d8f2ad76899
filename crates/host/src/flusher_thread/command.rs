//! What other threads ask of a flusher thread.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{FetchedPage, NodeId, Position, Reply, Request, SessionId};
use pagegate_replication::client::{OpenRequest, Opened, ReadRequest};
use tokio::sync::{mpsc, oneshot};

use crate::backlog::Account;
use crate::backpressure::StoreSample;
use crate::error::Error;
use crate::metrics::CallTiming;
use crate::progress::Progress;

pub(super) type Responder<T> = oneshot::Sender<Result<T, Error>>;

/// A reply with its sender, or why no node will send one.
pub(super) type RoutedReply = Result<(NodeId, Reply), Error>;

pub(super) enum Command {
    Open {
        session: SessionId,
        request: Box<OpenRequest>,
        timeout: Duration,
        account: Arc<Account>,
        responder: Responder<(Box<Opened>, Arc<Progress>)>,
    },
    /// `patches` is a range of `Batch::patch_bytes`.
    Commit {
        session: SessionId,
        file_size: u64,
        patches: Range<usize>,
        timing: CallTiming,
    },
    LargeCommit {
        session: SessionId,
        file_size: u64,
        patches: Vec<u8>,
        timing: CallTiming,
    },
    /// The leading patches of the session's next commit.
    Chunk {
        session: SessionId,
        patches: Vec<u8>,
    },
    /// A slow call without a commit. It ends once the earlier commits are durable.
    SlowCall {
        session: SessionId,
        timing: CallTiming,
    },
    Fetch {
        session: SessionId,
        request: ReadRequest,
        responder: Responder<Vec<FetchedPage>>,
    },
    /// Answered with no pages.
    Confirm {
        session: SessionId,
        responder: Responder<Vec<FetchedPage>>,
    },
    /// With a responder, a clean close, answered with the position of the log's last record.
    /// Without one, it stops the generation at once.
    Close {
        session: SessionId,
        responder: Option<oneshot::Sender<Position>>,
    },
    /// Sends a request that belongs to no generation.
    Send {
        node: NodeId,
        request: Box<Request>,
    },
    /// As `Send`, unless an earlier copy may still be waiting at `node`.
    Repeat {
        node: NodeId,
        request: Box<Request>,
    },
    /// As `Send`, after the durable records that wait for `node`.
    SendAfterRecords {
        node: NodeId,
        request: Box<Request>,
    },
    /// Routes the replies with `token` to `sender`, or ends that route.
    Route {
        token: u64,
        sender: Option<mpsc::UnboundedSender<RoutedReply>>,
    },
    SampleStore(oneshot::Sender<StoreSample>),
    RefreshMap,
    PollMap,
    SweepLinks,
    Shutdown,
}

impl Command {
    #[inline]
    pub fn find_commit_session(&self) -> Option<SessionId> {
        match self {
            Self::Commit { session, .. } | Self::LargeCommit { session, .. } => Some(*session),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Batch {
    pub commands: Vec<Command>,
    pub patch_bytes: Vec<u8>,
}
