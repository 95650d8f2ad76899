//! The entry point: one process's connection to a cluster.

use std::any::Any;
use std::fmt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pagegate_host::{
    ActivityMetric, DatabaseActivity, DatabaseInfo, DatabaseStatus, Error, HostConfig,
    HostStatistics, LocalGeneration, UploadMode,
};
use pagegate_protocol::DatabaseName;
use pagegate_vfs::{ConnectionSetup, SqlConnection};

use crate::database::Database;
use crate::files;
use crate::open_options::{OpenOptions, OpenSettings};
use crate::prefetch::Prefetch;
use crate::queue::{CallQueue, QueueContext};
use crate::room::{Room, Rooms};

/// The threads, connections, page cache and backlog budget that the databases of one
/// process share. Clones are cheap and refer to the same host. Its futures run on any executor.
#[derive(Clone)]
pub struct Host {
    pub(crate) inner: Arc<pagegate_host::Host>,
    context: Arc<QueueContext>,
    /// The [`Rooms`], whose destructor calls SQLite. The extension must not link that.
    rooms: Arc<OnceLock<Arc<dyn Any + Send + Sync>>>,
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
        pagegate_vfs::initialize_sqlite();
        Self::connect_without_sqlite(config).await
    }

    /// As [`Self::connect`], without any use of the linked SQLite library.
    pub(crate) async fn connect_without_sqlite(config: HostConfig) -> Result<Self, Error> {
        Self::start(pagegate_host::Host::connect(config).await?)
    }

    pub(crate) fn start(inner: pagegate_host::Host) -> Result<Self, Error> {
        let inner = Arc::new(inner);
        inner.start_metrics_listener()?;
        let context = Arc::new(QueueContext::start(&inner)?);
        Ok(Self { inner, context, rooms: Arc::default() })
    }

    /// Opens an existing database; see [`Self::open_with`].
    pub async fn open(&self, name: &str) -> Result<Database, Error> {
        self.open_with(name, OpenOptions::default()).await
    }

    /// Opens a database, and creates it if it does not exist; see [`Self::open_with`].
    pub async fn open_or_create(&self, name: &str) -> Result<Database, Error> {
        self.open_with(name, OpenOptions::new().create()).await
    }

    /// Starts a new generation, which fences the previous one on any host, this one included. The
    /// database then holds a prefix of the earlier commits that includes every resolved ticket.
    /// The call returns with the hot pages; the rest arrive on demand and in the background.
    ///
    /// # Errors
    /// [`Error::InvalidName`], [`Error::NotFound`], [`Error::StaleEpoch`], [`Error::Unavailable`]
    /// after `open_timeout`, and [`Error::Stopped`] if a rival open fences this one at once. An
    /// error of the connection setup precedes the fence, and [`Error::Migration`] follows it.
    pub async fn open_with(
        &self,
        name: &str,
        settings: impl Into<OpenSettings>,
    ) -> Result<Database, Error> {
        let OpenSettings { options, setup, migrations } = settings.into();
        let name = name.parse()?;
        self.validate_setup(setup.as_ref()).await?;
        let generation = self.inner.open(name, options.create, options.epoch).await?;
        let database = self.start_database(generation, setup).await?;
        migrations.apply_scripts(&database).await?;
        Ok(database)
    }

    async fn validate_setup(&self, setup: Option<&ConnectionSetup>) -> Result<(), Error> {
        let Some(setup) = setup.filter(|setup| !setup.is_validated()).cloned() else {
            return Ok(());
        };
        self.inner.check_not_forked()?;
        let host = self.inner.clone();
        let validate = move || SqlConnection::open(host.get_config(), Some(&setup)).map(drop);
        self.inner.get_runtime().run_blocking(validate).await
    }

    pub(crate) async fn start_database(
        &self,
        generation: Arc<LocalGeneration>,
        setup: Option<ConnectionSetup>,
    ) -> Result<Database, Error> {
        Database::open(CallQueue::new(generation, self.context.clone(), setup)).await
    }

    /// Copies a database to this host's local files, without fencing or delaying its owner. The copy
    /// begins with every ticket that resolved before the call. It then follows the durable commits,
    /// between its transactions, and may lag them by seconds.
    ///
    /// A call that writes fails with [`Error::ReadOnly`]. The handle stops if the database is deleted
    /// or replaced, or if no replica has answered for `durability_timeout`.
    ///
    /// # Errors
    /// [`Error::InvalidName`], [`Error::NotFound`], [`Error::Unavailable`], and [`Error::Io`] if the
    /// local files have no space for twice the database.
    pub async fn open_read_only(&self, name: &str) -> Result<Database, Error> {
        self.start_database(self.inner.open_read_only(name.parse()?).await?, None).await
    }

    /// As [`Self::open_read_only`], with `setup` for its connections.
    pub async fn open_read_only_with(
        &self,
        name: &str,
        setup: &ConnectionSetup,
    ) -> Result<Database, Error> {
        let name = name.parse()?;
        self.validate_setup(Some(setup)).await?;
        self.start_database(self.inner.open_read_only(name).await?, Some(setup.clone())).await
    }

    /// Returns a handle of the generation that an earlier `acquire` on this host has started, and
    /// opens the database as [`Self::open_with`] does if none is running. Concurrent calls share one
    /// open. The database closes once it has had no handle for `idle_timeout`.
    ///
    /// A higher epoch than the running generation's closes that, and starts another. Migrations that
    /// it lacks run on it.
    ///
    /// # Errors
    /// Those of [`Self::open_with`], and [`Error::Config`] if the running generation has another
    /// connection setup.
    pub async fn acquire(
        &self,
        name: &str,
        settings: impl Into<OpenSettings>,
    ) -> Result<Room, Error> {
        self.inner.check_not_forked()?;
        let settings = settings.into();
        let open_database = || self.open_with(name, settings.clone());
        let rooms = self.rooms.get_or_init(|| Arc::new(Rooms::default())).clone();
        let rooms: Arc<Rooms> = rooms.downcast().expect("it has one type");
        rooms.acquire_room(name.parse()?, &settings, open_database).await
    }

    /// Copies a database to this host's local files, without fencing or delaying its owner, and
    /// returns once its pages are local. They then follow the owner's durable commits, until the
    /// result is dropped or this host opens the database. That open takes no longer than any other,
    /// and its calls wait for no page.
    ///
    /// Any number of prefetches can run at once. They share the capacity that the network has to
    /// spare, the earliest first. Dropping the future ends the prefetch.
    ///
    /// # Errors
    /// [`Error::InvalidName`], [`Error::NotFound`], [`Error::Unavailable`] after `open_timeout`
    /// without progress, and [`Error::Io`] if the local files have no space for the database.
    pub async fn prefetch(&self, name: &str) -> Result<Prefetch, Error> {
        Ok(Prefetch { inner: self.inner.prefetch(name.parse()?).await? })
    }

    /// Lists the databases whose names start with `prefix`, in the order of their names, without
    /// fencing any. The list reflects every create, import and delete that completed before the call.
    ///
    /// # Errors
    /// [`Error::Unavailable`] if any shard has no quorum within `open_timeout`.
    pub async fn list(&self, prefix: &str) -> Result<Vec<DatabaseInfo>, Error> {
        self.inner.list(prefix).await
    }

    /// Returns the state of one database in the store, without fencing its owner.
    ///
    /// # Errors
    /// [`Error::InvalidName`], [`Error::NotFound`], and [`Error::Unavailable`] after `open_timeout`.
    pub async fn get_database_status(&self, name: &str) -> Result<DatabaseStatus, Error> {
        self.inner.get_database_status(name.parse()?).await
    }

    /// Fences the owner and deletes the database. The deletion is durable when the call returns.
    ///
    /// # Errors
    /// [`Error::InvalidName`], [`Error::NotFound`], and [`Error::Unavailable`] after
    /// `open_timeout`, in which case the outcome is unknown.
    pub async fn delete(&self, name: &str) -> Result<(), Error> {
        self.inner.delete(name.parse()?, None).await
    }

    /// As [`Self::delete`], for the owner that a scheduler assigned with `epoch`.
    ///
    /// # Errors
    /// Also [`Error::StaleEpoch`], which leaves the database and its current owner alone.
    pub async fn delete_with_epoch(&self, name: &str, epoch: u64) -> Result<(), Error> {
        self.inner.delete(name.parse()?, Some(epoch)).await
    }

    /// Creates database `name` from the SQLite file at `path`, atomically. It is durable when the
    /// call returns. The file may have any page size, a WAL or a hot journal, and is not changed.
    /// It is streamed, so its size does not matter for memory.
    ///
    /// The file is read without SQLite's locks, so no connection may write to it meanwhile.
    ///
    /// # Errors
    /// Nothing is published after [`Error::InvalidFile`] (truncated, not a database, or modified
    /// meanwhile), [`Error::Io`], [`Error::FileTooLarge`],
    /// [`Error::AlreadyExists`], [`Error::Unavailable`], or [`Error::Refused`] if the backlog has
    /// no space for `durability_timeout`. After [`Error::Stopped`] the database is either complete
    /// or absent.
    pub async fn import(&self, path: impl AsRef<Path>, name: &str) -> Result<(), Error> {
        let (path, name) = (path.as_ref().to_owned(), name.parse()?);
        files::import_database(&self.inner, path, name, UploadMode::Create).await
    }

    /// As [`Self::import`], but an existing database is replaced. The file is checked first, and then
    /// the owner is fenced. Other opens wait, and find the previous database or the whole new one,
    /// which has another timeline and the same scheduler epoch.
    ///
    /// # Errors
    /// Those of [`Self::import`]. After [`Error::Stopped`] the outcome is unknown: a second call may
    /// overwrite commits that have followed the first.
    pub async fn replace(&self, path: impl AsRef<Path>, name: &str) -> Result<(), Error> {
        let (path, name) = (path.as_ref().to_owned(), name.parse()?);
        files::import_database(&self.inner, path, name, UploadMode::Replace).await
    }

    /// Writes database `name` to the SQLite file at `path`, and replaces an existing file
    /// atomically. The copy is a prefix of the durable commits that includes every ticket resolved
    /// before the call. The owner is not fenced. It waits up to 5 s for every program, this one
    /// included, to close the target.
    ///
    /// # Errors
    /// The file is unchanged after [`Error::NotFound`], [`Error::Unavailable`], and
    /// [`Error::InvalidFile`] for a target that stays open or has a `-wal` or `-journal` file beside
    /// it. After [`Error::Io`] it is the previous file or the new one.
    pub async fn export(&self, name: &str, path: impl AsRef<Path>) -> Result<(), Error> {
        files::export_database(&self.inner, name.parse()?, path.as_ref().to_owned()).await
    }

    /// Drops the local pages of the closed database `name`, so that its next open reads from the
    /// store alone. An open database is not affected.
    pub fn discard_local_state(&self, name: &str) {
        if let Ok(name) = name.parse() {
            self.inner.discard_local_state(&name);
        }
    }

    /// Closes every open database behind its queued calls, and fails the opens in flight. Later calls
    /// fail with `StopReason::Closed`. Databases can be opened again afterwards.
    ///
    /// Returns the names, in order, of those with a call that was not durable after `timeout`; their
    /// flush continues in the background. It also lists those that were dropped earlier and lost one.
    pub async fn drain(&self, timeout: Duration) -> Vec<DatabaseName> {
        self.inner.drain(timeout).await
    }

    /// Returns the current resource use. The cost is proportional to the number of open databases.
    pub fn get_statistics(&self) -> HostStatistics {
        self.inner.get_statistics()
    }

    /// Returns the `count` open databases with the highest `metric` in the last 10 to 20 seconds, the
    /// highest first. It omits those with 0. The cost is proportional to the number of open databases.
    pub fn get_busiest_databases(
        &self,
        metric: ActivityMetric,
        count: usize,
    ) -> Vec<DatabaseActivity> {
        self.inner.get_busiest_databases(metric, count)
    }

    /// Returns the host's metrics in the OpenMetrics text format, for an application that has its
    /// own HTTP server. The cost is proportional to the number of open databases.
    pub fn render_metrics(&self) -> String {
        self.inner.render_metrics()
    }
}

impl fmt::Debug for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Host").field("config", self.inner.get_config()).finish()
    }
}
