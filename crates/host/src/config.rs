//! The configuration of a host.

use std::path::{Path, PathBuf};
use std::time::Duration;

use pagegate_replication::client::ClientOptions;
use pagegate_transport::ClusterConfig;
use serde::Deserialize;

use crate::error::Error;
use crate::memory_limits::{MIN_MEMORY_MIB, MemoryLimits, compute_default_memory_mib};

/// Keeps every size in bytes far below overflow.
const MAX_SIZE: usize = 1 << 30;
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// What a commit does when the backlog is full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BacklogPolicy {
    /// Waits for space, and fails with [`Error::Refused`] after `durability_timeout`.
    #[default]
    Wait,
    /// Fails with [`Error::Refused`] at once.
    Refuse,
}

/// The cluster to use and the limits of a [`Host`](crate::Host). Each public field is also a key
/// of the optional `[host]` table of `cluster.toml`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HostConfig {
    #[serde(skip)]
    cluster: Option<ClusterConfig>,
    /// See [`Self::set_memory_mib`].
    memory_mib: Option<usize>,
    /// The bytes of unflushed commits that one database may hold. A larger transaction is admitted
    /// when the database has no other backlog. Default: 16.
    pub database_backlog_mib: usize,
    /// The bytes of unflushed commits and send queues of all databases. One eighth is reserved for
    /// databases with little backlog and for short queues. Default: a quarter of
    /// [`memory_mib`](Self::set_memory_mib).
    pub host_backlog_mib: usize,
    /// What a commit does at either limit. Default: `"wait"`.
    pub backlog_policy: BacklogPolicy,
    /// How long a database's calls may wait for a thread, or for a store that is behind. Once they have
    /// waited longer throughout a second, its new calls fail with [`Error::Refused`]. Default: `"100ms"`.
    #[serde(with = "humantime_serde")]
    pub max_queue_delay: Duration,
    /// The memory for cached pages of all databases. Default: as for `host_backlog_mib`.
    pub page_cache_mib: usize,
    /// SQLite's own page cache, for each database that is in use. Default: 256.
    pub sqlite_cache_kib: usize,
    /// Where the local copies of pages are kept, in files without a name. Default: the first of
    /// `/var/tmp`, the home directory and the temporary directory that is writable and on a disk.
    pub cache_directory: Option<PathBuf>,
    /// The size of those files, further limited to half of the free space at startup. With 0, a
    /// page that leaves memory is fetched again from the store. Default: 131072.
    pub local_file_limit_mib: usize,
    /// The rate at which the pages of opened databases are copied to the local files in the
    /// background. With 0, pages are fetched only on demand. Default: 128.
    pub prefetch_mib_per_s: usize,
    /// How long a database is unused before its pages move from memory to the local files. Its next
    /// transaction reads them back. One from `acquire` is closed instead. Default: `"30s"`.
    #[serde(with = "humantime_serde")]
    pub idle_timeout: Duration,
    /// How long pending commits may make no progress before the generation stops. Default: `"30s"`.
    #[serde(with = "humantime_serde")]
    pub durability_timeout: Duration,
    /// How long an open, a listing or a status query retries. Default: `"30s"`.
    #[serde(with = "humantime_serde")]
    pub open_timeout: Duration,
    /// How long one statement may run, without its waits for pages, before its call fails with
    /// [`Error::StatementTimeout`]. Migrations are exempt. Default: no limit.
    #[serde(with = "humantime_serde")]
    pub statement_timeout: Option<Duration>,
    /// A call that takes this long to become durable is counted, and explained by a `tracing` event.
    /// Default: `"250ms"`.
    #[serde(with = "humantime_serde")]
    pub slow_call_threshold: Duration,
    /// The threads that replicate commits. Each has two connections to every node that it uses.
    /// Default: one for every four cores up to 16, and one for every eight from 32 on.
    pub flusher_thread_count: usize,
    /// Under load, the interval at which a flusher thread sends the commits that it has collected,
    /// or an eighth of the round trip if that is less. Default: `"1ms"`.
    #[serde(with = "humantime_serde")]
    pub frame_delay: Duration,
    /// The records that one database may have in flight. Default: 96.
    pub max_records_in_flight: usize,
    /// The `IP:PORT` on which to serve [`Host::render_metrics`](crate::Host::render_metrics) at
    /// `/metrics`, without authentication. Default: none.
    pub metrics_listen: Option<std::net::SocketAddr>,
}

/// At peak load on 16 cores, two flusher threads are saturated; see `journal/flusher-rounds.md`.
fn compute_default_flusher_count(core_count: usize) -> usize {
    core_count.min(16).div_ceil(4).max(core_count.div_ceil(8))
}

/// The default limits, without a cluster. Use [`HostConfig::from_file`] to connect.
impl Default for HostConfig {
    fn default() -> Self {
        let client = ClientOptions::default();
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let share_mib = compute_default_memory_mib(pagegate_metrics::read_memory_limit_bytes()) / 4;
        Self {
            cluster: None,
            memory_mib: None,
            database_backlog_mib: 16,
            host_backlog_mib: share_mib,
            backlog_policy: BacklogPolicy::Wait,
            max_queue_delay: Duration::from_millis(100),
            page_cache_mib: share_mib,
            sqlite_cache_kib: 256,
            cache_directory: None,
            local_file_limit_mib: 128 << 10,
            prefetch_mib_per_s: 128,
            idle_timeout: Duration::from_secs(30),
            durability_timeout: client.durability_timeout,
            open_timeout: client.open_timeout,
            statement_timeout: None,
            slow_call_threshold: Duration::from_millis(250),
            flusher_thread_count: compute_default_flusher_count(core_count),
            frame_delay: Duration::from_millis(1),
            max_records_in_flight: client.max_records_in_flight,
            metrics_listen: None,
        }
    }
}

impl HostConfig {
    /// Reads `cluster.toml`. A relative `cache_directory` is relative to that file.
    ///
    /// # Errors
    /// [`Error::Config`] for an unreadable file, an unknown key or a value out of range.
    pub fn from_file(path: impl AsRef<Path>) -> Result<Self, Error> {
        Self::from_file_with_defaults(path.as_ref(), &[])
    }

    /// As [`Self::from_file`]. `defaults` are keys and TOML values for the `[host]` table, and apply
    /// where the file does not set the key.
    #[doc(hidden)]
    pub fn from_file_with_defaults(path: &Path, defaults: &[(&str, &str)]) -> Result<Self, Error> {
        let mut cluster =
            ClusterConfig::from_file(path).map_err(|error| Error::Config(error.to_string()))?;
        let describe =
            |reason| Error::Config(format!("invalid [host] table in {path:?}: {reason}"));
        let mut table = cluster.host.take().unwrap_or_default();
        for (key, value) in defaults {
            let value = value.parse().map_err(|_| describe(format!("{value} is not TOML")))?;
            table.entry(*key).or_insert(value);
        }
        let mut config = Self::parse_table(table).map_err(|error| describe(error.to_string()))?;
        config.validate().map_err(describe)?;
        config.cluster = Some(cluster);
        if let (Some(directory), Some(parent)) = (&mut config.cache_directory, path.parent()) {
            *directory = parent.join(&*directory);
        }
        Ok(config)
    }

    /// Returns the limits of `table`, which is the text of a `[host]` table, without a cluster.
    #[doc(hidden)]
    pub fn from_table(table: &str) -> Result<Self, Error> {
        let describe = |error: toml::de::Error| format!("invalid limits: {}", error.message());
        table.parse().and_then(Self::parse_table).map_err(describe).map_err(Error::Config)
    }

    fn parse_table(mut table: toml::Table) -> Result<Self, toml::de::Error> {
        if let Some(memory_mib) = table.get("memory_mib").and_then(toml::Value::as_integer) {
            for key in ["host_backlog_mib", "page_cache_mib"] {
                table.entry(key).or_insert((memory_mib / 4).max(0).into());
            }
        }
        Self::deserialize(table)
    }

    /// Sets the host's memory budget, which is the key `memory_mib`, and gives `host_backlog_mib` and
    /// `page_cache_mib` a quarter of it each. The other limits derive from what those two leave.
    /// Default: 4096, or half of the memory of the process's cgroup or of the machine if that is less.
    pub fn set_memory_mib(&mut self, memory_mib: usize) {
        self.memory_mib = Some(memory_mib);
        (self.host_backlog_mib, self.page_cache_mib) = (memory_mib / 4, memory_mib / 4);
    }

    /// Returns the memory budget. Unless it is set, it is twice `host_backlog_mib` and `page_cache_mib`.
    pub fn get_memory_mib(&self) -> usize {
        let sum_mib = self.host_backlog_mib + self.page_cache_mib;
        self.memory_mib.unwrap_or(sum_mib + sum_mib.max(MIN_MEMORY_MIB))
    }

    #[doc(hidden)]
    pub fn compute_memory_limits(&self) -> MemoryLimits {
        let remainder_mib = self.get_memory_mib() - self.host_backlog_mib - self.page_cache_mib;
        MemoryLimits::new(remainder_mib, self.page_cache_mib)
    }

    /// Returns the nodes and credentials of `cluster.toml`.
    #[doc(hidden)]
    pub fn get_cluster(&self) -> Result<&ClusterConfig, Error> {
        self.cluster.as_ref().ok_or_else(|| {
            Error::Config("the configuration names no cluster; use HostConfig::from_file".into())
        })
    }

    /// Makes the host use the admin credential in `namespace`.
    #[doc(hidden)]
    pub fn select_namespace(&mut self, namespace: Option<pagegate_protocol::access::Label>) {
        self.cluster.iter_mut().for_each(|cluster| cluster.namespace.clone_from(&namespace));
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        let counts = [
            ("memory_mib", self.memory_mib.unwrap_or(MAX_SIZE), MIN_MEMORY_MIB..=MAX_SIZE),
            ("database_backlog_mib", self.database_backlog_mib, 1..=MAX_SIZE),
            ("host_backlog_mib", self.host_backlog_mib, 1..=MAX_SIZE),
            ("page_cache_mib", self.page_cache_mib, 0..=MAX_SIZE),
            ("sqlite_cache_kib", self.sqlite_cache_kib, 0..=MAX_SIZE),
            ("local_file_limit_mib", self.local_file_limit_mib, 0..=MAX_SIZE),
            ("prefetch_mib_per_s", self.prefetch_mib_per_s, 0..=MAX_SIZE),
            ("flusher_thread_count", self.flusher_thread_count, 1..=256),
            ("max_records_in_flight", self.max_records_in_flight, 1..=MAX_SIZE),
        ];
        for (key, value, range) in counts {
            if !range.contains(&value) {
                return Err(format!("{key} is {value}; it must be in {range:?}"));
            }
        }
        let (memory_mib, sum_mib) =
            (self.get_memory_mib(), self.host_backlog_mib + self.page_cache_mib);
        if sum_mib > memory_mib - memory_mib / 4 {
            return Err(format!(
                "host_backlog_mib and page_cache_mib add up to {sum_mib}; they may take three \
                 quarters of memory_mib, which is {memory_mib}"
            ));
        }
        let durations = [
            ("durability_timeout", self.durability_timeout, Duration::from_millis(1)..=MAX_TIMEOUT),
            ("idle_timeout", self.idle_timeout, Duration::from_secs(1)..=MAX_TIMEOUT),
            ("max_queue_delay", self.max_queue_delay, Duration::from_millis(1)..=MAX_TIMEOUT),
            ("open_timeout", self.open_timeout, Duration::from_millis(1)..=MAX_TIMEOUT),
            (
                "slow_call_threshold",
                self.slow_call_threshold,
                Duration::from_millis(1)..=MAX_TIMEOUT,
            ),
            ("frame_delay", self.frame_delay, Duration::ZERO..=Duration::from_millis(50)),
        ];
        let statement_timeout = (self.statement_timeout)
            .map(|value| ("statement_timeout", value, Duration::from_millis(1)..=MAX_TIMEOUT));
        for (key, value, range) in durations.into_iter().chain(statement_timeout) {
            if !range.contains(&value) {
                return Err(format!("{key} is {value:?}; it must be in {range:?}"));
            }
        }
        Ok(())
    }
}

#[test]
fn the_budget_and_its_two_largest_parts_follow_each_other() {
    for (table, expected) in [
        ("memory_mib = 512", Some([512, 128, 128])),
        ("memory_mib = 512\npage_cache_mib = 256", Some([512, 128, 256])),
        ("host_backlog_mib = 100\npage_cache_mib = 50", Some([300, 100, 50])),
        ("memory_mib = 512\npage_cache_mib = 257", None),
        ("memory_mib = 63", None),
    ] {
        let config = HostConfig::from_table(table).unwrap();
        let sizes_mib = [config.get_memory_mib(), config.host_backlog_mib, config.page_cache_mib];
        assert_eq!(config.validate().ok().map(|()| sizes_mib), expected, "{table}");
    }
}
