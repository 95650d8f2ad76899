//! The archive's state on one node, and its calls to other nodes.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use pagegate_archive::{Archive, PointSummary};
use pagegate_engine::PinnedLog;
use pagegate_protocol::{ClusterId, DatabaseId, NodeId, Position, Role, ShardId};
use pagegate_transport::RpcClient;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::task::JoinSet;

use super::assignment::Archivers;
use super::delegation::Delegation;
use super::message::{Message, PointResult, Response, exchange_message};
use super::options::ArchiveOptions;
use super::shard_state::ShardState;
use crate::server::Server;
use crate::server::workers::lower_thread_priority;

/// For a call that does no more than one read of the disk.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const PING_INTERVAL: Duration = Duration::from_millis(500);
const MAX_IDLE_CONNECTIONS_PER_PEER: usize = 2;
const BACKGROUND_THREAD_COUNT: usize = 2;
/// The slices that the node reads from its disk at once.
const READ_CONCURRENCY: usize = 3;

/// What the leader reports in its status and metrics.
#[derive(Debug, Default)]
pub(super) struct LeaderReport {
    /// The start of the newest consistent point, or else the time since which this node has led.
    pub consistent_time: Option<Instant>,
    /// When the oldest retained point was completed.
    pub oldest_time: Option<Instant>,
    pub point_problem: Option<String>,
    pub maintenance_problem: Option<String>,
    pub scrub_problem: Option<String>,
    /// The newest one that is consistent.
    pub newest_point: Option<PointSummary>,
    /// The markers of damage that are less than a day old.
    pub recent_damage_count: usize,
    pub pause_duration: Duration,
    pub point_duration: Duration,
    pub point_count: u64,
    pub failure_count: u64,
}

/// An operator that waits for the leader's next point.
pub(super) struct PointRequest {
    pub sender: oneshot::Sender<Result<PointResult, String>>,
    pub scrubs_parent: bool,
}

/// A pin between two slices, by database, head and `since`, with the time of its last use.
type OpenPins = HashMap<(DatabaseId, Position, Position), (Arc<PinnedLog>, Instant)>;

pub(in crate::server) struct ArchiveService {
    pub(super) own_id: NodeId,
    pub(super) options: Option<ArchiveOptions>,
    /// This cluster's, and those of its predecessors.
    archives: Mutex<HashMap<ClusterId, Archive>>,
    /// The runtime of all that takes the node's lock, or is part of a pause.
    general: Handle,
    /// Its threads have a low priority, and so never take that lock.
    background: OnceLock<Runtime>,
    idle_clients: Mutex<HashMap<NodeId, Vec<RpcClient>>>,
    pub(super) open_pins: Mutex<OpenPins>,
    pub(super) read_permits: Semaphore,
    /// Of the shards of the last assignment.
    pub(super) shard_states: Mutex<HashMap<ShardId, ShardState>>,
    /// Whether an operator waits for the current assignment.
    pub(super) is_urgent: AtomicBool,
    pub(super) written_bytes: AtomicU64,
    pub(super) erasure_overrun_s: AtomicU64,
    pub(super) delegation: Mutex<Delegation>,
    pub(super) point_requests: Mutex<Vec<PointRequest>>,
    pub(super) point_request: Notify,
    /// On the leader.
    pub(super) archivers: Mutex<Archivers>,
    pub(super) report: Mutex<LeaderReport>,
}

impl Drop for ArchiveService {
    fn drop(&mut self) {
        self.background.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Runs `task` on `runtime`, until it ends or the caller is cancelled.
async fn run_on<T: Send + 'static>(
    runtime: &Handle,
    task: impl Future<Output = Result<T, String>> + Send + 'static,
) -> Result<T, String> {
    let mut tasks = JoinSet::new();
    tasks.spawn_on(task, runtime);
    tasks.join_next().await.expect("one task was spawned").map_err(|error| error.to_string())?
}

impl ArchiveService {
    /// The current runtime is the general one.
    pub fn new(own_id: NodeId, options: Option<ArchiveOptions>) -> Self {
        Self {
            own_id,
            options,
            archives: Mutex::default(),
            general: Handle::current(),
            background: OnceLock::new(),
            idle_clients: Mutex::default(),
            open_pins: Mutex::default(),
            read_permits: Semaphore::new(READ_CONCURRENCY),
            shard_states: Mutex::default(),
            is_urgent: AtomicBool::new(false),
            written_bytes: AtomicU64::new(0),
            erasure_overrun_s: AtomicU64::new(0),
            delegation: Mutex::default(),
            point_requests: Mutex::default(),
            point_request: Notify::new(),
            archivers: Mutex::default(),
            report: Mutex::default(),
        }
    }

    pub(super) fn get_options(&self) -> Result<&ArchiveOptions, String> {
        let describe = || format!("the configuration of node {} has no [archive]", self.own_id);
        self.options.as_ref().ok_or_else(describe)
    }

    pub(super) async fn run_in_background<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T, String>> + Send + 'static,
    ) -> Result<T, String> {
        let runtime = self.background.get_or_init(|| {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(BACKGROUND_THREAD_COUNT).thread_name("store-archive");
            builder.on_thread_start(lower_thread_priority).enable_all();
            builder.build().expect("cannot start the archive's threads")
        });
        run_on(runtime.handle(), task).await
    }
}

impl Server {
    pub(super) async fn open_archive(&self) -> Result<Archive, String> {
        self.open_archive_of(self.node.get_map().cluster_id.ok_or("the cluster has no id")?).await
    }

    /// It may block on a directory, or on the system's certificates.
    pub(super) async fn open_archive_of(&self, cluster_id: ClusterId) -> Result<Archive, String> {
        if let Some(archive) = self.archive.archives.lock().get(&cluster_id) {
            return Ok(archive.clone());
        }
        let url = self.archive.get_options()?.url.clone();
        let open = move || Archive::open_for_writing(&url, cluster_id).map_err(|it| it.to_string());
        // A thread that this one started would inherit its low priority.
        let task = async { tokio::task::spawn_blocking(open).await.map_err(|it| it.to_string()) };
        let result = tokio::time::timeout(CALL_TIMEOUT, run_on(&self.archive.general, task));
        let describe = |_| format!("the archive did not open within {CALL_TIMEOUT:?}");
        let result = result.await.map_err(describe)?;
        let archive = result??;
        self.archive.archives.lock().insert(cluster_id, archive.clone());
        Ok(archive)
    }

    async fn call_peer(
        &self,
        peer: NodeId,
        message: &Message,
    ) -> io::Result<Result<Response, String>> {
        if self.faults.is_partitioned(Role::Node(peer)) {
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        loop {
            let idle_client = self.archive.idle_clients.lock().get_mut(&peer).and_then(Vec::pop);
            let was_idle = idle_client.is_some();
            let mut client = match idle_client {
                Some(client) => client,
                None => {
                    let map = self.node.get_map();
                    let info =
                        map.resolve_node(peer, &self.monitor.configured_nodes.lock()).cloned();
                    let info = info.ok_or(io::ErrorKind::NotFound)?;
                    RpcClient::connect(&self.monitor.connector, &info)
                        .await
                        .map_err(io::Error::other)?
                }
            };
            match exchange_message(&mut client, message).await {
                Ok(result) => {
                    let mut idle_clients = self.archive.idle_clients.lock();
                    let clients = idle_clients.entry(peer).or_default();
                    clients.truncate(MAX_IDLE_CONNECTIONS_PER_PEER - 1);
                    clients.push(client);
                    return Ok(result);
                }
                // The peer may have restarted since. An assignment names its objects, so it is never
                // repeated: two attempts could write different bytes under one key.
                Err(_)
                    if was_idle
                        && !matches!(message, Message::Archive(_) | Message::Merge { .. }) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Calls `node`, which may be this one, from any runtime.
    pub(super) fn call_node(
        self: &Arc<Self>,
        node: NodeId,
        message: Message,
        timeout: Duration,
    ) -> std::pin::Pin<Box<dyn Future<Output = Result<Response, CallError>> + Send>> {
        let server = self.clone();
        let call = async move {
            if node == server.archive.own_id {
                return Ok(server.answer_message(message).await);
            }
            server.call_peer(node, &message).await.map_err(|error| error.to_string())
        };
        let runtime = self.archive.general.clone();
        Box::pin(async move {
            let describe = |reason| format!("node {node}: {reason}");
            match tokio::time::timeout(timeout, run_on(&runtime, call)).await {
                Ok(Ok(result)) => result.map_err(|reason| CallError::Refused(describe(reason))),
                Ok(Err(reason)) => Err(CallError::Unreachable(describe(reason))),
                Err(_) => {
                    Err(CallError::Unreachable(describe(format!("no reply within {timeout:?}"))))
                }
            }
        })
    }

    /// As [`Self::call_node`], for long work. It has no timeout, since each request to the bucket or to
    /// a member has one. It fails as soon as the node stops answering pings.
    pub(super) async fn call_while_responsive(
        self: &Arc<Self>,
        node: NodeId,
        message: Message,
    ) -> Result<Response, CallError> {
        let ping = async {
            loop {
                tokio::time::sleep(PING_INTERVAL).await;
                let is_urgent = !self.archive.point_requests.lock().is_empty();
                self.call_node(node, Message::Ping { is_urgent }, CALL_TIMEOUT).await?;
            }
        };
        tokio::select! {
            biased;
            result = self.call_node(node, message, Duration::MAX) => result,
            result = ping => result,
        }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum CallError {
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Unreachable(String),
}
