//! Runs a [`Node`] as a process.
//!
//! | Threads | Work |
//! |---|---|
//! | `store-commit`, `store-wal` | The commit path. They block only on the node's lock and the WAL's write. |
//! | The caller's runtime | Handshakes, peers, replies with pages, the controller and monitoring |
//! | `store-tick` | Timers, and the checks of the data directory |
//! | `store-archive` | Reads and uploads for the archive, at a low priority |
//! | The pools of `workers` | All other disk work |

mod access;
mod admin;
mod archive;
mod commit_threads;
mod connections;
mod controller;
mod faults;
mod group_commit;
mod heap;
mod lookups;
mod memory;
mod monitor;
mod peers;
mod read_pauses;
mod replies;
mod requests;
mod tail_decisions;
mod threads;
mod transfers;
mod usage;
mod workers;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};
use std::thread::Thread;
use std::time::{Duration, Instant};

use pagegate_controller::{Controller, ControllerOptions};
use pagegate_engine::is_index_verification_due;
use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, NodeId, Request};
use pagegate_replication::replica::ConnectionId;
use pagegate_transport::{ClusterIdCell, Link, NodeConfig};
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpListener;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;

use self::archive::{ArchiveOptions, ArchiveService};
pub use self::archive::{ArchiveStatus, PointResult, request_archive_status, request_point};
use self::commit_threads::CommitThreads;
pub(crate) use self::controller::{read_state_file, write_state_file};
use self::faults::Faults;
pub use self::heap::{set_heap_trim, trim_thread_heap};
use self::threads::run_blocking;
use self::workers::JobQueues;
use crate::{
    Directory, DirectoryDisk, Identity, IdleIndex, JobContext, Node, NodeError, PathCheck,
    SharedNode, StorageOptions, Urgency, recover_node, standby,
};

/// A start exchanges about 20 messages for each shard, and passing the node's lock on takes longer than
/// most of them. So one lock serves a peer's messages for this fraction of the shards, and of the logs.
const PEER_BATCH_DIVISOR: u32 = 512;

/// What the tasks and threads of a node share.
struct Server {
    /// For the tasks that a method spawns.
    this: Weak<Self>,
    node: SharedNode,
    /// It parks while the node has no group.
    wal_thread: OnceLock<Thread>,
    /// When the WAL thread took the group that it is writing.
    group_start: Mutex<Option<Instant>>,
    /// The node's urgency at the last tick.
    urgency: Mutex<Urgency>,
    read_pauses: read_pauses::ReadPauses,
    jobs: JobQueues,
    transfers: transfers::Transfers,
    /// The databases of the readers' `DecideTail` requests.
    undecided_logs: mpsc::Sender<pagegate_protocol::DatabaseId>,
    replies: replies::ReplyQueues,
    clients: access::ConnectedClients,
    peers: RwLock<HashMap<NodeId, Link>>,
    /// The most announcements or replies of a peer that are handled under one lock of the node.
    peer_batch_length: usize,
    disk: Arc<DirectoryDisk>,
    directory: Directory,
    context: JobContext,
    index: Arc<IdleIndex>,
    path_check: PathCheck,
    /// Ends the server, so that the node goes into standby.
    suspension: Notify,
    controller: OnceLock<Controller>,
    archive: ArchiveService,
    faults: Faults,
    monitor: monitor::Monitor,
    start: Instant,
    /// Set when the node stops. No message leaves afterwards.
    stopped: OnceLock<()>,
    fatal_errors: mpsc::UnboundedSender<NodeError>,
}

impl Server {
    /// Calls `update` on the node, and then hands out the work that it produced. It excludes all
    /// commit threads meanwhile.
    fn update_node<T>(&self, update: impl FnOnce(&mut Node, Duration) -> T) -> T {
        let mut node = self.node.lock();
        // The mutex is not poisoned by a panic, and a node in the middle of a change must not go on.
        let guard = PanicGuard(self);
        let now = self.start.elapsed();
        let result = update(&mut node, now);
        self.clients.apply_table(&node.get_map().access);
        let jobs: Vec<_> = std::iter::from_fn(|| node.take_job(now)).collect();
        let has_group = node.has_group();
        // A woken thread can preempt this one, which must not hold the lock then.
        drop(guard);
        drop(node);
        jobs.into_iter().for_each(|job| self.queue_job(job));
        if has_group {
            self.wake_wal_thread();
        }
        result
    }

    /// Handles and removes the first of `requests` that need no exclusive access to the node.
    fn handle_in_partition(&self, connection: ConnectionId, requests: &mut Vec<Request>) {
        let _guard = PanicGuard(self);
        self.node.handle_in_partition(connection, requests);
        self.wake_wal_thread();
    }

    fn wake_wal_thread(&self) {
        self.wal_thread.get().into_iter().for_each(Thread::unpark);
    }

    /// Returns the core's status. A node whose files are gone stops, and does not report ready.
    fn get_node_status(&self) -> NodeStatus {
        let node = self.node.lock();
        let mut status = node.get_status();
        status.damage_count += node.count_damaged_copies();
        drop(node);
        status.wal_wait = self.group_start.lock().map_or(Duration::ZERO, |start| start.elapsed());
        let (total, longest) = self.read_pauses.get_durations();
        (status.read_pause_us, status.longest_read_pause_us) =
            (total.as_micros() as u64, longest.as_micros() as u64);
        [status.disk_read_count, status.disk_write_count, status.disk_sync_count] =
            self.disk.get_operation_counts();
        if let Err(error) = run_blocking(|| self.path_check.verify_paths()) {
            status.disk_error = Some(error.to_string());
            self.fail(error.into());
        }
        status
    }

    fn is_stopped(&self) -> bool {
        self.stopped.get().is_some()
    }

    fn fail(&self, error: NodeError) {
        self.stopped.get_or_init(|| ());
        // The receiver is gone only if the node is already stopping.
        let _ = self.fatal_errors.send(error);
    }
}

/// Stops the node if the current thread panics.
struct PanicGuard<'a>(&'a Server);

impl Drop for PanicGuard<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.fail(NodeError::Panicked);
        }
    }
}

/// Parses the `[storage]` table of `config`, with the defaults for this process's memory limit.
pub fn read_storage_options(config: &NodeConfig) -> Result<StorageOptions, NodeError> {
    let table = config.storage.clone().unwrap_or_default();
    StorageOptions::from_table(table, pagegate_metrics::read_memory_limit_bytes())
        .map_err(NodeError::Options)
}

/// The parsed tables of a node's configuration.
pub(crate) struct ServerOptions {
    storage: StorageOptions,
    controller: ControllerOptions,
    archive: Option<ArchiveOptions>,
}

impl ServerOptions {
    /// Also checks the credential, before the node touches its data directory.
    pub fn from_config(config: &NodeConfig) -> Result<Self, NodeError> {
        let storage = read_storage_options(config)?;
        let controller =
            ControllerOptions::from_table(config.controller.clone().unwrap_or_default())
                .map_err(NodeError::ControllerOptions)?;
        let archive = config.archive.clone().map(ArchiveOptions::from_table);
        let archive = archive.transpose().map_err(NodeError::ArchiveOptions)?;
        config.load_acceptor()?;
        Ok(Self { storage, controller, archive })
    }
}

/// Why [`run_server`] has returned.
pub(crate) enum Exit {
    Shutdown,
    Suspension,
    /// A part of the index is lost, which the next start repairs.
    IndexDamage,
}

/// Binds the node's port, and that of its metrics.
pub(crate) async fn bind_listeners(
    config: &NodeConfig,
) -> Result<(TcpListener, Option<TcpListener>), NodeError> {
    let listener = pagegate_transport::bind_listener(&config.listen)
        .await
        .map_err(|error| NodeError::Listen { address: config.listen.clone(), error })?;
    Ok((listener, monitor::bind_listener(config.metrics_listen).await?))
}

/// Recovers the locked `disk` in the cluster of `map`, and serves it.
pub(crate) async fn run_server(
    config: &NodeConfig,
    ServerOptions { storage: options, controller: controller_options, archive }: &ServerOptions,
    (disk, identity, map): (Arc<DirectoryDisk>, Identity, Arc<ClusterMap>),
    shutdown: impl Future<Output = ()>,
) -> Result<Exit, NodeError> {
    let cluster_id = ClusterIdCell::new(map.cluster_id);
    let acceptor = config.load_acceptor()?.with_cluster_id(cluster_id.clone());
    let connector = config.load_connector()?.with_cluster_id(cluster_id);
    let directory = Directory::new(disk.clone());
    let (node, commit_loop) = tokio::task::block_in_place(|| {
        let recovered = recover_node(&directory, identity, map, options.clone(), rand::random())?;
        standby::remove_founding_file(&directory)?;
        Ok::<_, NodeError>(recovered)
    })?;
    let (listener, metrics_listener) = bind_listeners(config).await?;
    tracing::info!(node = %config.id, address = config.listen, "recovered and listening");

    let (fatal_errors, mut fatal_error_receiver) = mpsc::unbounded_channel();
    let (undecided_logs, decision_requests) = mpsc::channel(tail_decisions::MAX_DECISION_COUNT);
    let connection_limit = connections::compute_connection_limit()?;
    let commit_threads =
        Arc::new(CommitThreads::spawn(connection_limit).map_err(NodeError::Threads)?);
    let server = Arc::new_cyclic(|this| Server {
        this: this.clone(),
        context: threads::create_job_context(this.clone(), directory.clone(), options),
        index: node.get_index().clone(),
        urgency: Mutex::new(node.get_urgency()),
        clients: access::ConnectedClients::new(node.get_map().access.clone()),
        node: SharedNode::new(node, |block| run_blocking(block)),
        wal_thread: OnceLock::new(),
        group_start: Mutex::default(),
        read_pauses: Default::default(),
        jobs: JobQueues::new(),
        transfers: transfers::Transfers::new(options.repair_bytes_per_s),
        undecided_logs,
        replies: replies::ReplyQueues::new(options.reply_queue_bytes as usize),
        peers: RwLock::default(),
        peer_batch_length: (config.shard_count / PEER_BATCH_DIVISOR).max(1) as usize,
        disk,
        directory,
        suspension: Notify::new(),
        path_check: commit_loop.get_path_check(),
        controller: OnceLock::new(),
        archive: ArchiveService::new(config.id, archive.clone()),
        faults: Faults::new(config.fault_injection, config.latency),
        monitor: monitor::Monitor::new(config, acceptor.clone(), connector.clone()),
        start: Instant::now(),
        stopped: OnceLock::new(),
        fatal_errors,
    });
    controller::create_controller(&server, config, *controller_options, connector.clone())?;
    // This task is not among `tasks`, so the node keeps serving even if it panics.
    let (stop_controller, controller_stopped) = oneshot::channel::<()>();
    let controller_task = tokio::spawn({
        let server = server.clone();
        async move {
            server.get_controller().run(async { controller_stopped.await.unwrap_or(()) }).await
        }
    });
    let threads = threads::spawn_threads(&server, commit_loop, options.get_held_disk_bytes());
    let mut tasks = JoinSet::new();
    tasks.spawn(peers::maintain_peer_links(server.clone(), config.id, connector.clone()));
    tasks.spawn(tail_decisions::run_decisions(
        server.clone(),
        connector.clone(),
        decision_requests,
    ));
    tasks.spawn(connections::accept_connections(
        server.clone(),
        listener,
        acceptor,
        commit_threads.clone(),
        connection_limit,
    ));
    tasks
        .spawn(controller::rewrite_state_file_periodically(server.clone(), options.scrub_interval));
    tasks.spawn(archive::run_archive(server.clone()));
    tasks.spawn(monitor::run_monitor(server.clone(), metrics_listener));

    let result = tokio::select! {
        () = shutdown => Ok(Exit::Shutdown),
        () = server.suspension.notified() => Ok(Exit::Suspension),
        Some(error) = fatal_error_receiver.recv() => Err(error),
        _ = tasks.join_next() => Err(fatal_error_receiver.try_recv().unwrap_or(NodeError::Panicked)),
    };
    server.stopped.get_or_init(|| ());
    server.transfers.stop_slices();
    tasks.shutdown().await;
    drop(stop_controller);
    let _ = controller_task.await;
    server.peers.write().clear();
    tokio::task::block_in_place(|| {
        drop(commit_threads);
        threads::join_threads(&server, threads);
    });
    result.or_else(|error| match is_index_verification_due(&server.directory) {
        Ok(true) => {
            tracing::error!(%error, "the index is damaged; starting again to repair it");
            Ok(Exit::IndexDamage)
        }
        _ => Err(error),
    })
}
