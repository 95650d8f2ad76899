//! Flusher threads. A *lane* is one thread with its own protocol client and connections, and each
//! generation uses one lane. This file is the side that other threads use.

mod cluster;
mod links;
mod output;
mod sampling;
mod worker;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};

pub(crate) use cluster::ClusterView;
use pagegate_protocol::{DatabaseName, FetchedPage, NodeId, Position, Reply, Request, SessionId};
use pagegate_replication::client::{OpenMode, OpenRequest, Opened, StopReason};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, mpsc, oneshot};
pub(crate) use worker::{LaneConfig, spawn_lane};

use crate::Error;
use crate::backlog::Account;
use crate::progress::Progress;

/// A longer patch list is moved to the lane, not copied under the inbox's lock.
const MAX_COPIED_PATCH_BYTES: usize = 64 << 10;

type Responder<T> = oneshot::Sender<Result<T, Error>>;

enum Command {
    Open {
        session: SessionId,
        request: Box<OpenRequest>,
        account: Arc<Account>,
        responder: Responder<(Box<Opened>, Arc<Progress>)>,
    },
    /// `patches` is a range of `Batch::patch_bytes`.
    Commit {
        session: SessionId,
        file_size: u64,
        patches: Range<usize>,
    },
    LargeCommit {
        session: SessionId,
        file_size: u64,
        patches: Vec<u8>,
    },
    Fetch {
        session: SessionId,
        pages: Vec<u32>,
        min_flushed: u64,
        responder: Responder<Vec<FetchedPage>>,
    },
    /// Answered with no pages.
    Confirm {
        session: SessionId,
        responder: Responder<Vec<FetchedPage>>,
    },
    /// Answered with the position of the last durable record.
    Close {
        session: SessionId,
        responder: Option<oneshot::Sender<Position>>,
    },
    /// Sends a request that belongs to no generation.
    Send {
        node: NodeId,
        request: Box<Request>,
    },
    /// Routes the replies with `token` to `sender`, or ends that route.
    Route {
        token: u64,
        sender: Option<mpsc::UnboundedSender<(NodeId, Reply)>>,
    },
    RefreshMap,
    Shutdown,
}

#[derive(Default)]
struct Batch {
    commands: Vec<Command>,
    patch_bytes: Vec<u8>,
}

#[derive(Default)]
struct Inbox {
    batch: Batch,
    /// Whether the thread waits for `Lane::wakeup`. Otherwise it will look at the inbox by itself.
    is_parked: bool,
    has_terminated: bool,
}

#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Lane {
    inbox: Mutex<Inbox>,
    wakeup: Notify,
    last_token: AtomicU64,
    last_link_error: Mutex<Option<String>>,
}

impl Lane {
    fn submit(&self, command: Command) {
        self.push_command(self.inbox.lock(), command);
    }

    fn push_command(&self, mut inbox: MutexGuard<'_, Inbox>, command: Command) {
        if inbox.has_terminated {
            inbox.batch.patch_bytes.clear();
            return;
        }
        inbox.batch.commands.push(command);
        let is_parked = std::mem::take(&mut inbox.is_parked);
        drop(inbox);
        if is_parked {
            self.wakeup.notify_one();
        }
    }

    /// Stops every generation of this lane and ends its thread.
    pub fn shut_down(&self) {
        self.submit(Command::Shutdown);
    }

    /// Asks some of the known nodes for a newer map.
    pub fn refresh_map(&self) {
        self.submit(Command::RefreshMap);
    }

    /// Appends the most recent connection error, if any, to the `reason` of a timeout.
    pub fn explain_timeout(&self, reason: String) -> Error {
        Error::Unavailable(match &*self.last_link_error.lock() {
            Some(link_error) => format!("{reason} (last connection error: {link_error})"),
            None => reason,
        })
    }

    /// Starts a generation. Dropping the future abandons the open.
    pub async fn open(
        self: &Arc<Self>,
        request: OpenRequest,
        account: Arc<Account>,
    ) -> Result<(Writer, Box<Opened>), Error> {
        let session = SessionId::from_nonce(rand::random());
        let guard = SessionGuard { lane: self.clone(), session };
        let (responder, response) = oneshot::channel();
        let request = Box::new(request);
        self.submit(Command::Open { session, request, account: account.clone(), responder });
        let (opened, progress) = response.await.map_err(|_| StopReason::FlusherFailed)??;
        Ok((Writer { guard, progress, account }, opened))
    }

    /// Starts an exchange of requests and replies that belong to no generation.
    pub fn start_exchange(self: &Arc<Self>) -> Exchange {
        let token = self.last_token.fetch_add(1, Relaxed) + 1;
        let (sender, replies) = mpsc::unbounded_channel();
        self.submit(Command::Route { token, sender: Some(sender) });
        Exchange { lane: self.clone(), token, replies }
    }
}

/// Returns a request without a scheduler epoch or cached pages.
pub(crate) fn build_open_request(name: DatabaseName, mode: OpenMode) -> OpenRequest {
    let wall_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let counter_hint = wall_time.as_millis() as u64;
    OpenRequest { name, mode, epoch: None, counter_hint, cached_head_hash: None }
}

/// Ends a session when it is dropped.
struct SessionGuard {
    lane: Arc<Lane>,
    session: SessionId,
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        self.lane.submit(Command::Close { session: self.session, responder: None });
    }
}

/// The log of one generation. Dropping it stops the generation without a flush.
pub(crate) struct Writer {
    guard: SessionGuard,
    pub progress: Arc<Progress>,
    pub account: Arc<Account>,
}

impl Writer {
    /// Appends a commit whose charge the caller has reserved. May take the contents of `patches`.
    pub fn commit(&self, patches: &mut Vec<u8>, file_size: u64) {
        let SessionGuard { ref lane, session } = self.guard;
        if patches.len() > MAX_COPIED_PATCH_BYTES {
            let patches = std::mem::take(patches);
            return lane.submit(Command::LargeCommit { session, file_size, patches });
        }
        let mut inbox = lane.inbox.lock();
        let start = inbox.batch.patch_bytes.len();
        inbox.batch.patch_bytes.extend_from_slice(patches);
        let patches = start..start + patches.len();
        lane.push_command(inbox, Command::Commit { session, file_size, patches });
    }

    /// Requests `pages` at once, as of commit `min_flushed` or a later one.
    pub fn fetch_pages(
        &self,
        pages: Vec<u32>,
        min_flushed: u64,
    ) -> impl Future<Output = Result<Vec<FetchedPage>, Error>> {
        let (session, (responder, response)) = (self.guard.session, oneshot::channel());
        self.guard.lane.submit(Command::Fetch { session, pages, min_flushed, responder });
        self.receive_response(response)
    }

    pub async fn confirm_ownership(&self) -> Result<(), Error> {
        let (session, (responder, response)) = (self.guard.session, oneshot::channel());
        self.guard.lane.submit(Command::Confirm { session, responder });
        self.receive_response(response).await.map(drop)
    }

    /// The lane drops a responder only after it has stopped the generation, or as it terminates.
    async fn receive_response<T>(
        &self,
        response: oneshot::Receiver<Result<T, Error>>,
    ) -> Result<T, Error> {
        response.await.unwrap_or_else(|_| {
            Err(self.progress.check_running().err().unwrap_or(StopReason::FlusherFailed).into())
        })
    }

    /// Stops the generation. Returns its last durable position, unless it had stopped before.
    pub async fn close(&self) -> Option<Position> {
        let (session, (responder, response)) = (self.guard.session, oneshot::channel());
        self.guard.lane.submit(Command::Close { session, responder: Some(responder) });
        response.await.ok()
    }
}

/// Requests that share one token, and their replies.
pub(crate) struct Exchange {
    lane: Arc<Lane>,
    pub token: u64,
    replies: mpsc::UnboundedReceiver<(NodeId, Reply)>,
}

impl Exchange {
    /// Sends `request`, which may be lost.
    pub fn send(&self, node: NodeId, request: Request) {
        self.lane.submit(Command::Send { node, request: Box::new(request) });
    }

    pub async fn receive(&mut self) -> Result<(NodeId, Reply), Error> {
        self.replies.recv().await.ok_or(Error::Stopped(StopReason::FlusherFailed))
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.lane.submit(Command::Route { token: self.token, sender: None });
    }
}
