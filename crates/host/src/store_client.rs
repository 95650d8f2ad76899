//! A host's connections to the storage nodes, and the flusher threads that use them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use pagegate_protocol::access::AccessRefusal;
use pagegate_protocol::{ClusterMap, PAGE_SIZE, REPLICA_COUNT, Reply, Request, Role};
use pagegate_replication::client::ClientOptions;
use pagegate_transport::ConnectError;
use rand::seq::IteratorRandom;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinSet;

use crate::backlog::{Account, HostBacklog};
use crate::backpressure::Backpressure;
use crate::config::HostConfig;
use crate::error::Error;
use crate::flusher_thread::{ClusterView, FlusherConfig, FlusherThread, spawn_flusher_thread};
use crate::fork::ProcessMarker;
use crate::memory_limits::MemoryCounter;
use crate::memory_store::MemoryStore;
use crate::metrics::HostMetrics;
use crate::runtime::BackgroundRuntime;
use crate::store_connector::StoreConnector;

/// How long `Host::connect` waits for the first node to accept its credential and send its map.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The interval at which a host closes its unused connections.
const SWEEP_INTERVAL: Duration = Duration::from_secs(30);

/// The interval at which a host asks for the map, so that an idle one learns of new nodes before all
/// those that it knows are gone.
const MAP_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The credit that a connection may reach however small the backlog is.
const MIN_CREDIT_LIMIT_BYTES: usize = 1 << 20;

/// The share of `host_backlog_mib` for which one import or export may run.
const BACKLOG_MIB_PER_TRANSFER: usize = 16;

pub(crate) struct StoreClient {
    pub config: HostConfig,
    pub cluster: Arc<ClusterView>,
    pub connector: StoreConnector,
    pub backlog: Arc<HostBacklog>,
    pub backpressure: Arc<Backpressure>,
    pub sqlite_memory: Arc<MemoryCounter>,
    pub queued_calls: Arc<MemoryCounter>,
    pub metrics: Arc<HostMetrics>,
    pub process: ProcessMarker,
    pub runtime: BackgroundRuntime,
    /// The bytes of files that imports have sent and exports have received.
    pub transferred_bytes: AtomicU64,
    transfer_permits: Semaphore,
    flushers: Vec<Arc<FlusherThread>>,
    next_flusher_index: AtomicUsize,
}

impl StoreClient {
    pub fn start(config: HostConfig) -> Result<Self, Error> {
        let cluster = config.get_cluster()?;
        let map = ClusterMap::from_seeds(cluster.nodes.clone(), cluster.shard_count)
            .map_err(|error| Error::Config(error.to_string()))?;
        let connector =
            cluster.load_connector(Role::Host).map_err(|error| Error::Config(error.to_string()))?;
        let client = Self::start_threads(config, map, StoreConnector::Network(connector.clone()))?;
        client.runtime.handle.spawn(connector.monitor_expiry());
        Ok(client)
    }

    pub fn start_in_memory(config: HostConfig, store: &Arc<MemoryStore>) -> Result<Self, Error> {
        let connector = StoreConnector::Memory(store.clone());
        let client = Self::start_threads(config, store.get_map().clone(), connector)?;
        client.runtime.handle.spawn(MemoryStore::tick_periodically(Arc::downgrade(store)));
        Ok(client)
    }

    fn start_threads(
        config: HostConfig,
        map: ClusterMap,
        connector: StoreConnector,
    ) -> Result<Self, Error> {
        let describe = |cause| Error::Io { operation: "start a thread".into(), cause };
        let limits = config.compute_memory_limits();
        let backlog =
            HostBacklog::new(config.host_backlog_mib << 20, config.database_backlog_mib << 20);
        // Under a load of large frames, each flusher thread keeps a thread busy for each replica.
        let runtime = BackgroundRuntime::start(config.flusher_thread_count * REPLICA_COUNT)
            .map_err(describe)?;
        let mut client = Self {
            cluster: Arc::new(ClusterView::new(map)),
            connector,
            backpressure: Backpressure::new(
                backlog.clone(),
                runtime.handle.clone(),
                config.max_queue_delay,
                limits.waiting_commit_bytes,
            ),
            backlog,
            sqlite_memory: MemoryCounter::new(limits.sqlite_bytes),
            metrics: Arc::new(HostMetrics::new(config.slow_call_threshold)),
            process: ProcessMarker::from_current_process(),
            queued_calls: MemoryCounter::new(limits.queued_call_bytes),
            runtime,
            transferred_bytes: AtomicU64::new(0),
            transfer_permits: Semaphore::new(
                config.host_backlog_mib.div_ceil(BACKLOG_MIB_PER_TRANSFER),
            ),
            flushers: Vec::new(),
            next_flusher_index: AtomicUsize::new(0),
            config,
        };
        for _ in 0..client.config.flusher_thread_count {
            let flusher = spawn_flusher_thread(client.build_flusher_config()).map_err(describe)?;
            client.backpressure.add_flusher(flusher.clone());
            client.flushers.push(flusher);
        }
        client.runtime.handle.spawn(sweep_links_periodically(client.flushers.clone()));
        client.runtime.handle.spawn(poll_map_periodically(client.flushers[0].clone()));
        Ok(client)
    }

    pub async fn fetch_map(&self) -> Result<(), Error> {
        let Self { cluster, connector, runtime, config, .. } = self;
        let seed_map = cluster.get_map();
        let mut probes = JoinSet::new();
        // The choice is random, so that the hosts of a deploy do not all ask the same nodes.
        let nodes = seed_map.nodes.iter().sample(&mut rand::rng(), REPLICA_COUNT);
        for node in nodes {
            let (node, connector) = (node.clone(), connector.clone());
            let request_map = async move {
                let mut client = connector.connect(&node).await?;
                let is_sent = client.send(&Request::GetMap { known_version: 0 }).await.is_ok();
                Ok::<_, ConnectError>(if is_sent { client.receive().await.ok() } else { None })
            };
            let duration = PROBE_TIMEOUT.min(config.open_timeout);
            probes.spawn_on(runtime.apply_timeout(duration, request_map), &runtime.handle);
        }
        let (mut result, mut has_refusal) = (Ok(()), false);
        while let Some(probe) = probes.join_next().await {
            match probe {
                Ok(Ok(Ok(Some(Reply::Map(map))))) => {
                    let describe = |error| {
                        format!("the cluster map does not match the configuration: {error}")
                    };
                    seed_map
                        .check_successor(&map)
                        .map_err(|error| Error::Config(describe(error)))?;
                    cluster.install_map(&map);
                    return Ok(());
                }
                // Each call waits for the end of the recovery, as it does for an unreachable store.
                Ok(Ok(Err(error))) if error.get_refusal() == Some(&AccessRefusal::Recovering) => {}
                // One node that lacks the credential may have an old disk.
                Ok(Ok(Err(ref error))) if let Some(refusal) = error.get_refusal() => {
                    if has_refusal || matches!(refusal, AccessRefusal::Revoked(_)) {
                        return Err(Error::PermissionDenied(refusal.to_string()));
                    }
                    has_refusal = true;
                }
                Ok(Ok(Err(error))) if error.is_permanent() => {
                    result = Err(Error::Connect(error.to_string()));
                }
                _ => {}
            }
        }
        result
    }

    fn build_flusher_config(&self) -> FlusherConfig {
        let config = &self.config;
        let thread_count = config.flusher_thread_count;
        let queue_share_bytes = (config.host_backlog_mib << 20) / 8 / thread_count;
        let short_queue_bytes = self.backlog.get_reserve_bytes() / thread_count / REPLICA_COUNT;
        let max_credit_bytes = (queue_share_bytes / 2).max(MIN_CREDIT_LIMIT_BYTES);
        let defaults = ClientOptions::default();
        FlusherConfig {
            cluster: self.cluster.clone(),
            connector: self.connector.clone(),
            bulk_runtime: self.runtime.handle.clone(),
            backlog: self.backlog.clone(),
            metrics: self.metrics.clone(),
            client_options: ClientOptions {
                open_timeout: config.open_timeout,
                durability_timeout: config.durability_timeout,
                max_records_in_flight: config.max_records_in_flight,
                max_credit_bytes,
                queue_limit_bytes: queue_share_bytes,
                chunk_bytes: (short_queue_bytes / 2).clamp(PAGE_SIZE, defaults.chunk_bytes),
                read_window_bytes: config.compute_memory_limits().read_window_bytes / thread_count,
                ..defaults
            },
            // Records wait for credit, so only other requests to a silent node can reach this.
            queue_limit_bytes: 4 * max_credit_bytes,
            short_queue_bytes,
            frame_delay: config.frame_delay,
        }
    }

    /// Returns the flusher threads in turn.
    pub fn select_flusher(&self) -> &Arc<FlusherThread> {
        &self.flushers[self.next_flusher_index.fetch_add(1, Relaxed) % self.flushers.len()]
    }

    pub fn create_account(&self) -> Arc<Account> {
        Arc::new(Account::new(self.backlog.clone()))
    }

    /// Awaits `reservation`, which keeps its position among the waiters. Returns `None` once they
    /// have not advanced for `durability_timeout`.
    pub async fn wait_for_backlog<T>(&self, reservation: impl Future<Output = T>) -> Option<T> {
        let (mut reservation, mut has_advanced) =
            (std::pin::pin!(reservation), self.backlog.observe_progress());
        loop {
            let wait = self.runtime.apply_timeout(self.config.durability_timeout, &mut reservation);
            let result = wait.await.ok();
            if result.is_some() || !has_advanced() {
                return result;
            }
        }
    }

    /// Waits until another import or export may run. Each has buffers and descriptors of its own.
    pub async fn admit_transfer(&self) -> SemaphorePermit<'_> {
        self.transfer_permits.acquire().await.expect("it is never closed")
    }
}

impl Drop for StoreClient {
    fn drop(&mut self) {
        self.flushers.iter().for_each(|flusher| flusher.shut_down());
    }
}

async fn sweep_links_periodically(flushers: Vec<Arc<FlusherThread>>) {
    loop {
        tokio::time::sleep(SWEEP_INTERVAL).await;
        flushers.iter().for_each(|flusher| flusher.sweep_links());
    }
}

async fn poll_map_periodically(flusher: Arc<FlusherThread>) {
    loop {
        tokio::time::sleep(MAP_POLL_INTERVAL).await;
        flusher.poll_map();
    }
}
