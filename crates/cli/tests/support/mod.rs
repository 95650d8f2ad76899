//! What the integration tests share: a real cluster, the `pagegate` binary, and a workload whose
//! recovered contents can be compared with an exact commit prefix.
#![allow(dead_code, reason = "each test binary uses a part of this module")]

pub mod command;
pub mod ledger;
pub mod tls;

use std::ops::{Deref, DerefMut, RangeInclusive};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use pagegate::{Host, HostConfig};
use pagegate_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use pagegate_protocol::NodeId;
use pagegate_protocol::admin::Fault;
use tempfile::TempDir;

use self::command::{EXECUTABLE, Invocation};
use self::ledger::Ledger;

/// The limit on every wait. It detects a hang, and is not a bound on latency.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// The duration of a fault that the test ends with `Fault::Clear`.
pub const UNTIL_CLEARED: Duration = Duration::from_secs(3600);

/// Storage processes in a temporary directory, with frequent checkpoints.
pub struct TestCluster {
    cluster: LocalCluster,
    directory: TempDir,
}

impl TestCluster {
    /// Starts three nodes without latency.
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub async fn start_with(configure: impl FnOnce(&mut LocalClusterOptions)) -> Self {
        let mut cluster = Self::prepare_with(configure);
        cluster.synchronize_nodes().unwrap();
        cluster.wait_until_ready().await.unwrap();
        cluster
    }

    /// Writes the files, and starts no node.
    pub fn prepare_with(configure: impl FnOnce(&mut LocalClusterOptions)) -> Self {
        let directory = TempDir::new().unwrap();
        let mut options = LocalClusterOptions::new(EXECUTABLE, directory.path().join("cluster"));
        options.shard_count = 16;
        options.storage = Some(toml::toml! { checkpoint_wal_mib = 4 });
        configure(&mut options);
        Self { cluster: LocalCluster::prepare(options).unwrap(), directory }
    }

    /// Returns a path for a test's own file, outside of the cluster's directory.
    pub fn get_scratch_path(&self, file_name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(file_name)
    }

    /// Connects a new host, which has no local state.
    pub async fn connect_host(&self) -> Host {
        self.connect_host_with(|_| {}).await
    }

    pub async fn connect_host_with(&self, configure: impl FnOnce(&mut HostConfig)) -> Host {
        let mut config = HostConfig::from_file(self.get_config_path()).unwrap();
        config.cache_directory = Some(self.directory.path().to_owned());
        configure(&mut config);
        Host::connect(config).await.unwrap()
    }

    /// Returns an invocation of `pagegate` with `arguments` against this cluster.
    pub fn build_command(&self, arguments: &[&str]) -> Invocation {
        Invocation::new(arguments).with_cluster(&self.get_config_path())
    }

    /// Runs `input` in `pagegate sql NAME --create`, and returns the output of a successful run.
    pub async fn run_sql(&self, name: &str, input: &str) -> String {
        self.build_command(&["sql", name, "--create"]).with_input(input).expect_success().await
    }

    /// Injects `fault` on node `index`, or on every node if it is `None`.
    pub async fn inject_fault(&self, index: Option<u32>, fault: Fault) {
        self.get_admin().inject_fault(index.map(NodeId), fault).await.unwrap();
    }

    /// Opens `name` on a new host, and asserts that it equals a commit prefix of a length within
    /// `expected_counts`. Returns that length.
    pub async fn verify_prefix(&self, name: &str, expected_counts: RangeInclusive<u64>) -> u64 {
        Ledger::recover(&self.connect_host().await, name, expected_counts).await.commit_count
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

/// Awaits `future`, and panics with `description` after [`TIMEOUT`].
pub async fn await_with_timeout<T>(description: &str, future: impl Future<Output = T>) -> T {
    let result = tokio::time::timeout(TIMEOUT, future).await;
    result.unwrap_or_else(|_| panic!("timeout while waiting for {description}"))
}

/// Polls `condition`, and panics with `description` after [`TIMEOUT`].
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Returns the connection of `tx`, for a function that also reads stock SQLite databases.
pub fn get_connection<'a>(tx: &pagegate::Transaction<'a>) -> &'a pagegate::rusqlite::Connection {
    // SAFETY: those functions only run statements to their end.
    unsafe { tx.get_raw_connection() }
}
