//! The entry point: one process's connection to a cluster.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pagegate_protocol::{ClusterMap, DatabaseName, PAGE_SIZE, REPLICA_COUNT, Reply, Request, Role};
use pagegate_replication::client::OpenMode;
use pagegate_transport::{ConnectError, RpcClient};
use tokio::task::JoinSet;

use crate::flusher_thread::build_open_request;
use crate::query::query_latest_state;
use crate::services::Services;
use crate::session::{Session, wait_for_pending_closes};
use crate::{Database, DatabaseInfo, DatabaseStatus, Error, HostConfig, catalog, files, vfs};

/// How long `Host::connect` waits for the first node to accept its credential and send its map.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// How to open a database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OpenOptions {
    /// Whether to create an empty database if none has the name.
    pub create: bool,
    /// The scheduler's epoch for this assignment. An open with a lower epoch than the database's
    /// fails, and does not fence the owner. `None` keeps the database's epoch.
    pub epoch: Option<u64>,
}

/// A snapshot of a host's resource use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct HostStatistics {
    /// The bytes held by the unflushed commits of open databases, and by the send queues.
    pub backlog_bytes: usize,
    /// The highest backlog so far. It includes budget that was reserved but not used.
    pub peak_backlog_bytes: usize,
    /// The number of calls that failed with [`Error::Refused`].
    pub refusal_count: u64,
    /// The bytes of pages in memory, without SQLite's own caches.
    pub cached_bytes: usize,
    /// The bytes allocated in the local files, to open and to closed databases.
    pub local_file_bytes: usize,
    /// The number of pages received from the store.
    pub fetched_page_count: u64,
    /// The number of generations that have not been closed.
    pub open_database_count: usize,
}

/// The flusher threads, connections, page cache and backlog budget that the databases of one
/// process share. Clones are cheap and refer to the same host. Its futures run on any executor.
#[derive(Clone)]
pub struct Host {
    pub(crate) services: Arc<Services>,
}

impl Host {
    /// Starts the host and fetches the cluster map from the first node that answers. An
    /// unreachable store is not an error here; each later call retries it until its own timeout.
    ///
    /// Call this before the process uses SQLite elsewhere. It turns off SQLite's global memory
    /// statistics, whose mutex serializes all threads, and that is possible only at startup.
    ///
    /// # Errors
    /// [`Error::Config`], [`Error::Connect`] for a wrong credential or cluster, and [`Error::Io`]
    /// for an unusable `cache_directory` or `metrics_listen`.
    pub async fn connect(config: HostConfig) -> Result<Self, Error> {
        vfs::initialize_sqlite();
        Self::connect_without_sqlite(config).await
    }

    /// As [`Self::connect`], without any use of the linked SQLite library.
    pub(crate) async fn connect_without_sqlite(config: HostConfig) -> Result<Self, Error> {
        config.validate().map_err(Error::Config)?;
        let cluster = config.cluster.as_ref().ok_or_else(|| {
            Error::Config("the configuration names no cluster; use HostConfig::from_file".into())
        })?;
        let describe = |error: pagegate_transport::ConfigError| Error::Config(error.to_string());
        let map = ClusterMap::from_seeds(cluster.nodes.clone(), cluster.shard_count)
            .map_err(|error| Error::Config(error.to_string()))?;
        let connector = cluster.load_connector(Role::Host).map_err(describe)?;
        let host = Self { services: Arc::new(Services::start(config, map, connector)?) };
        host.fetch_map().await?;
        if let Some(address) = host.services.config.metrics_listen {
            crate::metrics::start_listener(&host.services, address)?;
        }
        Ok(host)
    }

    async fn fetch_map(&self) -> Result<(), Error> {
        let Services { cluster, connector, runtime, config, .. } = &*self.services;
        let seed_map = cluster.get_map();
        let mut probes = JoinSet::new();
        for node in seed_map.nodes.iter().take(REPLICA_COUNT) {
            let (node, connector) = (node.clone(), connector.clone());
            let request_map = async move {
                let mut client = RpcClient::connect(&connector, &node).await?;
                let is_sent = client.send(&Request::GetMap { known_version: 0 }).await.is_ok();
                Ok::<_, ConnectError>(if is_sent { client.receive().await.ok() } else { None })
            };
            let duration = PROBE_TIMEOUT.min(config.open_timeout);
            probes.spawn_on(self.services.apply_timeout(duration, request_map), runtime);
        }
        let mut result = Ok(());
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
                Ok(Ok(Err(error))) if error.is_permanent() => {
                    result = Err(Error::Connect(error.to_string()));
                }
                _ => {}
            }
        }
        result
    }

    /// Opens an existing database; see [`Self::open_with`].
    pub async fn open(&self, name: &str) -> Result<Database, Error> {
        self.open_with(name, OpenOptions::default()).await
    }

    /// Opens a database, and creates it if it does not exist; see [`Self::open_with`].
    pub async fn open_or_create(&self, name: &str) -> Result<Database, Error> {
        self.open_with(name, OpenOptions { create: true, epoch: None }).await
    }

    /// Starts a new generation, which fences the previous one on any host, this one included. The
    /// database then holds a prefix of the earlier commits that includes every resolved ticket.
    /// The call returns with the hot pages; the rest arrive on demand and in the background.
    ///
    /// # Errors
    /// [`Error::InvalidName`], [`Error::NotFound`], [`Error::StaleEpoch`], [`Error::Unavailable`]
    /// after `open_timeout`, and [`Error::Stopped`] if a rival open fences this one at once.
    pub async fn open_with(&self, name: &str, options: OpenOptions) -> Result<Database, Error> {
        Database::open(Session::open(&self.services, name.parse()?, options).await?).await
    }

    /// Lists the databases in the order of their names, without fencing any. The list reflects
    /// every create, import and delete that completed before the call.
    ///
    /// # Errors
    /// [`Error::Unavailable`] if any shard has no quorum within `open_timeout`.
    pub async fn list(&self) -> Result<Vec<DatabaseInfo>, Error> {
        catalog::list_databases(&self.services).await
    }

    /// Returns the state of one database in the store, without fencing its owner.
    ///
    /// # Errors
    /// [`Error::InvalidName`], [`Error::NotFound`], and [`Error::Unavailable`] after `open_timeout`.
    pub async fn get_database_status(&self, name: &str) -> Result<DatabaseStatus, Error> {
        catalog::query_status(&self.services, name.parse()?).await
    }

    /// Fences the owner and deletes the database. The deletion is durable when the call returns.
    ///
    /// # Errors
    /// [`Error::InvalidName`], [`Error::NotFound`], and [`Error::Unavailable`] after
    /// `open_timeout`, in which case the outcome is unknown.
    pub async fn delete(&self, name: &str) -> Result<(), Error> {
        let name: DatabaseName = name.parse()?;
        wait_for_pending_closes(&self.services, &name).await;
        self.services.local_files.take_retained(&name);
        let request = build_open_request(name.clone(), OpenMode::Delete);
        let flusher = self.services.select_flusher();
        let (writer, _) = flusher.open(request, self.services.create_account()).await?;
        drop(writer);
        // The nodes free the space once the close has reached one of them. A reply on the same
        // connection shows that it has, so the process may exit. The delete is durable regardless.
        let _ = query_latest_state(&self.services, flusher, &name).await;
        Ok(())
    }

    /// Creates database `name` from the SQLite file at `path`, atomically. It is durable when the
    /// call returns. The file may have any page size, a WAL or a hot journal, and is not changed.
    /// Concurrent imports wait for each other, so that their memory is bounded.
    ///
    /// The file is read without SQLite's locks, so no connection may write to it meanwhile.
    ///
    /// # Errors
    /// Nothing is published after [`Error::InvalidFile`] (truncated, not a database, or modified
    /// meanwhile), [`Error::Io`], [`Error::FileTooLarge`], [`Error::TooLarge`],
    /// [`Error::AlreadyExists`], [`Error::Unavailable`], or [`Error::Refused`] if the backlog has
    /// no space for `durability_timeout`. After [`Error::Stopped`] the database is either complete
    /// or absent.
    pub async fn import(&self, path: impl AsRef<Path>, name: &str) -> Result<(), Error> {
        files::import_database(&self.services, path.as_ref().to_owned(), name.parse()?).await
    }

    /// Writes database `name` to the SQLite file at `path`, and replaces an existing file
    /// atomically. The copy is a prefix of the durable commits that includes every ticket resolved
    /// before the call. The owner is not fenced.
    ///
    /// # Errors
    /// The file is unchanged after [`Error::NotFound`], [`Error::Unavailable`], [`Error::Io`], and
    /// [`Error::InvalidFile`] for a target with a `-wal` or `-journal` file beside it.
    pub async fn export(&self, name: &str, path: impl AsRef<Path>) -> Result<(), Error> {
        let (name, path) = (name.parse()?, path.as_ref().to_owned());
        files::export_database(&self.services, name, path).await
    }

    /// Drops the local pages of the closed database `name`, so that its next open reads from the
    /// store alone. An open database is not affected.
    pub fn discard_local_state(&self, name: &str) {
        if let Ok(name) = name.parse() {
            self.services.local_files.take_retained(&name);
        }
    }

    /// Closes every open database: later calls on them fail with `StopReason::Closed`. Returns
    /// the names, in order, of those with commits that were not durable after `deadline`; their
    /// flush continues in the background. Databases can be opened again afterwards.
    pub async fn drain(&self, deadline: Duration) -> Vec<DatabaseName> {
        let sessions = self.services.list_sessions(None);
        let closes: Vec<_> = sessions.iter().map(Session::start_close).collect();
        let join_closes = async {
            for close in closes {
                drop(close.await);
            }
        };
        let _ = self.services.apply_timeout(deadline, join_closes).await;
        let mut names: Vec<_> = sessions
            .iter()
            .filter(|session| session.writer.progress.get_flushed() < session.get_committed())
            .map(|session| session.name.clone())
            .collect();
        names.sort();
        names.dedup();
        names
    }

    /// Returns the current resource use. The cost is proportional to the number of open databases.
    pub fn get_statistics(&self) -> HostStatistics {
        let Services { backlog, memory, local_files, fetched_page_count, .. } = &*self.services;
        let sessions = self.services.list_sessions(None);
        let unflushed_bytes =
            sessions.iter().map(|session| session.writer.account.get_used_bytes());
        HostStatistics {
            backlog_bytes: unflushed_bytes.sum::<usize>() + backlog.get_queued_bytes(),
            peak_backlog_bytes: backlog.get_peak_bytes(),
            refusal_count: backlog.refusal_count.load(Relaxed),
            cached_bytes: memory.get_page_count() * PAGE_SIZE,
            local_file_bytes: local_files.get_used_bytes(),
            fetched_page_count: fetched_page_count.load(Relaxed),
            open_database_count: sessions.len(),
        }
    }
}

impl fmt::Debug for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Host").field("config", &self.services.config).finish()
    }
}
