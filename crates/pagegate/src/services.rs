//! What all databases of a host share.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagegate_protocol::{ClusterMap, DatabaseName, Generation, PAGE_SIZE, REPLICA_COUNT};
use pagegate_replication::client::ClientOptions;
use pagegate_transport::Connector;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::Semaphore;
use tokio::time::Timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::backlog::{Account, HostBacklog};
use crate::cache::{LocalFiles, MemoryBudget};
use crate::database::ConnectionPools;
use crate::flusher_thread::{ClusterView, FlusherConfig, FlusherThread, spawn_flusher_thread};
use crate::idle::IdleTracker;
use crate::metrics::HostMetrics;
use crate::page_prefetch::PagePrefetcher;
use crate::session::Session;
use crate::{Error, HostConfig};

/// Bounds the threads that read, encode and write files.
const MAX_BLOCKING_THREAD_COUNT: usize = 16;

/// The interval at which a host asks for the map, so that an idle one learns of new nodes before
/// all those that it knows are gone.
const MAP_REFRESH_INTERVAL: Duration = Duration::from_secs(30);

type SessionEntry = (Generation, Weak<Session>);

/// Lives until the last `Host` is dropped and the last generation has been flushed.
pub(crate) struct Services {
    pub config: HostConfig,
    pub cluster: Arc<ClusterView>,
    pub connector: Connector,
    pub backlog: Arc<HostBacklog>,
    pub memory: Arc<MemoryBudget>,
    pub local_files: Arc<LocalFiles>,
    pub connection_pools: ConnectionPools,
    pub idle_tracker: IdleTracker,
    pub page_prefetcher: PagePrefetcher,
    pub metrics: Arc<HostMetrics>,
    /// One permit for each MiB of files that imports and exports may hold in memory.
    file_memory: Arc<Semaphore>,
    pub fetched_page_count: AtomicU64,
    /// The generations that have not been closed.
    sessions: Mutex<FxHashMap<DatabaseName, Vec<SessionEntry>>>,
    flushers: Vec<Arc<FlusherThread>>,
    next_flusher_index: AtomicUsize,
    /// Runs timers and background work, so that callers need no particular runtime.
    pub runtime: Handle,
    owned_runtime: Option<Runtime>,
}

impl Services {
    pub fn start(config: HostConfig, map: ClusterMap, connector: Connector) -> Result<Self, Error> {
        let describe = |cause| Error::Io { operation: "start a thread".into(), cause };
        let local_files = LocalFiles::create(
            config.cache_directory.as_deref(),
            config.local_file_limit_mib << 20,
        )?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .thread_name("pagegate-work")
            .worker_threads(config.flusher_thread_count.max(2))
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .enable_all()
            .build()
            .map_err(describe)?;
        let mut services = Self {
            cluster: Arc::new(ClusterView::new(map)),
            connector,
            backlog: HostBacklog::new(
                config.host_backlog_mib << 20,
                config.database_backlog_mib << 20,
            ),
            memory: Arc::new(MemoryBudget::new((config.page_cache_mib << 20) / PAGE_SIZE)),
            local_files,
            connection_pools: ConnectionPools::default(),
            idle_tracker: IdleTracker::start(runtime.handle()),
            page_prefetcher: PagePrefetcher::start(runtime.handle(), config.prefetch_mib_per_s),
            metrics: Arc::new(HostMetrics::new()),
            file_memory: Arc::new(Semaphore::new(get_file_memory_mib(&config))),
            fetched_page_count: AtomicU64::new(0),
            sessions: Mutex::default(),
            flushers: Vec::new(),
            next_flusher_index: AtomicUsize::new(0),
            runtime: runtime.handle().clone(),
            owned_runtime: Some(runtime),
            config,
        };
        for _ in 0..services.config.flusher_thread_count {
            services
                .flushers
                .push(spawn_flusher_thread(services.build_flusher_config()).map_err(describe)?);
        }
        services.runtime.spawn(refresh_map_periodically(services.flushers[0].clone()));
        services.runtime.spawn(services.connector.clone().monitor_expiry());
        Ok(services)
    }

    fn build_flusher_config(&self) -> FlusherConfig {
        let config = &self.config;
        let thread_count = config.flusher_thread_count;
        let queue_share_bytes = (config.host_backlog_mib << 20) / 8 / thread_count;
        let short_queue_bytes = self.backlog.get_reserve_bytes() / thread_count / REPLICA_COUNT;
        let defaults = ClientOptions::default();
        FlusherConfig {
            cluster: self.cluster.clone(),
            connector: self.connector.clone(),
            bulk_runtime: self.runtime.clone(),
            backlog: self.backlog.clone(),
            metrics: self.metrics.clone(),
            client_options: ClientOptions {
                open_timeout: config.open_timeout,
                durability_timeout: config.durability_timeout,
                max_records_in_flight: config.max_records_in_flight,
                bulk_window_bytes: queue_share_bytes / 4,
                chunk_bytes: (short_queue_bytes / 2).clamp(PAGE_SIZE, defaults.chunk_bytes),
            },
            queue_limit_bytes: queue_share_bytes.max(1 << 20),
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

    /// Limits `future` to `duration`. The result can be awaited on any executor.
    pub fn apply_timeout<F: Future>(&self, duration: Duration, future: F) -> Timeout<F> {
        let _context = self.runtime.enter();
        tokio::time::timeout(duration, future)
    }

    /// Runs `future` on the host's runtime until it ends or the caller is cancelled.
    pub async fn run_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> T {
        join_task(AbortOnDropHandle::new(self.runtime.spawn(future))).await
    }

    pub async fn run_blocking<T: Send + 'static>(
        &self,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        join_task(AbortOnDropHandle::new(self.runtime.spawn_blocking(function))).await
    }

    /// Waits until a file of `file_size` bytes may be held in memory. A file above the bound waits
    /// until it is the only one.
    pub async fn reserve_file_memory(&self, file_size: u64) -> impl Send + 'static + use<> {
        let size_mib = (file_size.div_ceil(1 << 20) as usize).max(1);
        let permit_count = size_mib.min(get_file_memory_mib(&self.config)) as u32;
        self.file_memory.clone().acquire_many_owned(permit_count).await
    }

    pub fn register_session(&self, session: &Arc<Session>) {
        let entry = (session.get_generation(), Arc::downgrade(session));
        self.sessions.lock().entry(session.name.clone()).or_default().push(entry);
    }

    pub fn unregister_session(&self, name: &DatabaseName, generation: Generation) {
        let mut sessions = self.sessions.lock();
        let Some(entries) = sessions.get_mut(name) else { return };
        entries.retain(|(other, _)| *other != generation);
        if entries.is_empty() {
            sessions.remove(name);
        }
    }

    /// Returns the generations that have not been closed: those of `name`, or all.
    pub fn list_sessions(&self, name: Option<&DatabaseName>) -> Vec<Arc<Session>> {
        let sessions = self.sessions.lock();
        let upgrade = |(_, session): &SessionEntry| session.upgrade();
        match name {
            Some(name) => sessions.get(name).into_iter().flatten().filter_map(upgrade).collect(),
            None => sessions.values().flatten().filter_map(upgrade).collect(),
        }
    }
}

impl Drop for Services {
    fn drop(&mut self) {
        self.flushers.iter().for_each(|flusher| flusher.shut_down());
        if let Some(runtime) = self.owned_runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn refresh_map_periodically(flusher: Arc<FlusherThread>) {
    loop {
        tokio::time::sleep(MAP_REFRESH_INTERVAL).await;
        flusher.refresh_map();
    }
}

fn get_file_memory_mib(config: &HostConfig) -> usize {
    config.host_backlog_mib.div_ceil(2)
}

/// Returns a task's result, and propagates its panic. The caller keeps the runtime alive.
pub(crate) async fn join_task<T>(
    task: impl Future<Output = Result<T, tokio::task::JoinError>>,
) -> T {
    task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
