//! Runs a [`Node`] as a process: connections on the async runtime, disk work on threads.

mod admin;
mod connections;
mod controller;
mod dispatch;
mod faults;
mod group_commit;
mod monitor;
mod pacer;
mod peers;
mod workers;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use pagegate_controller::{Controller, ControllerOptions};
use pagegate_protocol::NodeId;
use pagegate_protocol::admin::NodeStatus;
use pagegate_replication::replica::{ConnectionId, TICK_INTERVAL};
use pagegate_transport::{Link, NodeConfig, SendQueue};
use parking_lot::{Condvar, Mutex, RwLock};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use self::faults::Faults;
use self::workers::JobQueues;
use crate::{
    Directory, DirectoryDisk, Identity, JobContext, Node, NodeError, PathCheck, StorageOptions,
    recover_node,
};

/// What the tasks and threads of a node share.
struct Server {
    node: Mutex<Node>,
    /// Wakes the WAL thread.
    group_ready: Condvar,
    batches: mpsc::Sender<Option<dispatch::Batch>>,
    jobs: JobQueues,
    pacer: pacer::Pacer,
    connections: RwLock<HashMap<ConnectionId, SendQueue>>,
    peers: RwLock<HashMap<NodeId, Link>>,
    disk: Arc<DirectoryDisk>,
    directory: Directory,
    path_check: PathCheck,
    controller: OnceLock<Controller>,
    faults: Faults,
    monitor: monitor::Monitor,
    start: Instant,
    /// Set when the node stops. No message leaves afterwards.
    stopped: OnceLock<()>,
    fatal_errors: mpsc::UnboundedSender<NodeError>,
}

impl Server {
    /// Calls `update` on the node, and then hands out the work that it produced.
    fn update_node<T>(&self, update: impl FnOnce(&mut Node, Duration) -> T) -> T {
        let mut node = self.node.lock();
        // The mutex is not poisoned by a panic, and a node in the middle of a change must not go on.
        let guard = PanicGuard(self);
        let now = self.start.elapsed();
        let result = update(&mut node, now);
        let jobs: Vec<_> = std::iter::from_fn(|| node.take_job(now)).collect();
        let has_group = node.has_group();
        // A woken thread can preempt this one, which must not hold the lock then.
        drop((guard, node));
        jobs.into_iter().for_each(|job| self.jobs.push(job));
        if has_group {
            self.group_ready.notify_one();
        }
        result
    }

    /// Returns the core's status. A node whose files are gone stops, and does not report ready.
    fn get_node_status(&self) -> NodeStatus {
        let mut status = self.node.lock().get_status();
        if let Err(error) = self.path_check.verify_paths() {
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

/// Runs a storage node until `shutdown` resolves or its disk fails. Everything acknowledged is
/// already durable, so stopping it is no different from a crash.
pub async fn run_node(
    config: NodeConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<(), NodeError> {
    let options = StorageOptions::from_table(config.storage.clone().unwrap_or_default())
        .map_err(NodeError::Options)?;
    let controller_options =
        ControllerOptions::from_table(config.controller.clone().unwrap_or_default())
            .map_err(NodeError::ControllerOptions)?;
    let map = Arc::new(config.build_seed_map()?);
    let (acceptor, connector) = (config.load_acceptor()?, config.load_connector()?);
    let identity = Identity {
        cluster_id: config.load_cluster_id()?,
        node: config.id,
        shard_count: config.shard_count,
    };
    let disk = Arc::new(DirectoryDisk::lock(&config.data_directory)?);
    let directory = Directory::new(disk.clone());
    let (node, commit_loop) = tokio::task::block_in_place(|| {
        recover_node(&directory, identity, map, options.clone(), rand::random())
    })?;
    let listener = TcpListener::bind(&config.listen)
        .await
        .map_err(|error| NodeError::Listen { address: config.listen.clone(), error })?;
    let metrics_listener = monitor::bind_listener(config.metrics_listen).await?;
    tracing::info!(node = %config.id, address = config.listen, "recovered and listening");

    let (fatal_errors, mut fatal_error_receiver) = mpsc::unbounded_channel();
    let (batches, batch_receiver) = mpsc::channel(dispatch::MAX_QUEUED_BATCH_COUNT);
    let server = Arc::new(Server {
        node: Mutex::new(node),
        group_ready: Condvar::new(),
        batches,
        jobs: JobQueues::new(),
        pacer: pacer::Pacer::new(options.repair_bytes_per_s),
        connections: RwLock::default(),
        peers: RwLock::default(),
        disk,
        directory: directory.clone(),
        path_check: commit_loop.get_path_check(),
        controller: OnceLock::new(),
        faults: Faults::new(config.fault_injection, config.latency),
        monitor: monitor::Monitor::new(&config, connector.clone()),
        start: Instant::now(),
        stopped: OnceLock::new(),
        fatal_errors,
    });
    controller::create_controller(&server, &config, controller_options, connector.clone())?;
    // This task is not among `tasks`, so the node keeps serving even if it panics.
    let (stop_controller, controller_stopped) = oneshot::channel::<()>();
    let controller_task = tokio::spawn({
        let server = server.clone();
        async move {
            server.get_controller().run(async { controller_stopped.await.unwrap_or(()) }).await
        }
    });
    let reserve_bytes = options.get_held_disk_bytes();
    let threads =
        workers::spawn_threads(&server, batch_receiver, commit_loop, JobContext::new(directory));
    let mut tasks = JoinSet::new();
    tasks.spawn(peers::maintain_peer_links(
        server.clone(),
        config.id,
        config.nodes.clone(),
        connector.clone(),
    ));
    tasks.spawn(connections::accept_connections(server.clone(), listener, acceptor));
    tasks.spawn(run_ticks(server.clone(), reserve_bytes));
    tasks.spawn(monitor::run_monitor(server.clone(), metrics_listener));

    let result = tokio::select! {
        () = shutdown => Ok(()),
        Some(error) = fatal_error_receiver.recv() => Err(error),
        _ = tasks.join_next() => Err(fatal_error_receiver.try_recv().unwrap_or(NodeError::Panicked)),
    };
    server.stopped.get_or_init(|| ());
    tasks.shutdown().await;
    drop(stop_controller);
    let _ = controller_task.await;
    server.peers.write().clear();
    tokio::task::block_in_place(|| workers::join_threads(&server, threads));
    result
}

async fn run_ticks(server: Arc<Server>, reserve_bytes: u64) {
    let mut interval = tokio::time::interval(TICK_INTERVAL);
    interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        let result = server.path_check.verify_paths();
        let free_disk_bytes =
            match result.and_then(|()| server.directory.refill_reserve(reserve_bytes)) {
                Ok(free_disk_bytes) => free_disk_bytes,
                Err(error) => return server.fail(error.into()),
            };
        server.update_node(|node, now| {
            node.set_drops_acks(server.faults.drops_acks());
            node.tick(free_disk_bytes, now);
        });
    }
}
