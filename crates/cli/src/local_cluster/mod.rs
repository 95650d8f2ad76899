//! A cluster of real storage processes on the loopback interface.

mod addresses;
pub(crate) mod directory;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use pagegate_protocol::admin::{Latency, NodeStatus};
use pagegate_protocol::founding::FoundingKind;
use pagegate_protocol::{NodeId, REPLICA_COUNT};
use pagegate_transport::ClusterConfig;
use pagegate_transport::config::DEFAULT_SHARD_COUNT;
use rustix::process::Signal;

use crate::admin::AdminClient;
use crate::cluster_files::{ClusterDirectory, build_archive_table};
use crate::founding::{FoundingCommand, FoundingProgress};
use crate::node_process::NodeProcess;

const READY_TIMEOUT: Duration = Duration::from_secs(300);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The parameters of a [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct LocalClusterOptions {
    /// A binary with a `store --config FILE` subcommand that calls [`crate::run_store`].
    pub executable: PathBuf,
    /// Initialized if it holds no cluster. Otherwise that cluster restarts, with its data.
    pub data_directory: PathBuf,
    pub node_count: usize,
    /// The port of node 0 on 127.0.0.1; node i adds i. `None` picks free ports on a random loopback
    /// address, or keeps an existing cluster's addresses.
    pub base_port: Option<u16>,
    pub latency: Latency,
    pub fault_injection: bool,
    /// Applies to a new cluster only.
    pub shard_count: u32,
    /// The `[storage]` table of every node. `None` keeps an existing cluster's.
    pub storage: Option<toml::Table>,
    /// The `[controller]` table of every node. `None` keeps an existing cluster's.
    pub controller: Option<toml::Table>,
    pub archive: ArchiveSetting,
}

/// The `[archive]` table of every node.
#[derive(Clone, Debug)]
pub enum ArchiveSetting {
    /// A new cluster has none, and an existing one keeps its own.
    Unchanged,
    /// The directory `archive` beside the configuration files, unless the cluster has another.
    Default,
    /// These keys replace those of an existing table.
    Table(toml::Table),
    Disabled,
}

impl ArchiveSetting {
    fn apply_to(&self, existing: Option<toml::Table>) -> Option<toml::Table> {
        match self {
            Self::Unchanged => existing,
            Self::Default => existing.or(Some(build_archive_table("archive"))),
            Self::Table(table) => {
                Some(existing.into_iter().flatten().chain(table.clone()).collect())
            }
            Self::Disabled => None,
        }
    }
}

impl LocalClusterOptions {
    /// Returns the options for three nodes on free ports, with fault injection and no latency.
    pub fn new(executable: impl Into<PathBuf>, data_directory: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            data_directory: data_directory.into(),
            node_count: REPLICA_COUNT,
            base_port: None,
            latency: Latency::default(),
            fault_injection: true,
            shard_count: DEFAULT_SHARD_COUNT,
            storage: None,
            controller: None,
            archive: ArchiveSetting::Unchanged,
        }
    }
}

/// Running nodes, indexed by their ids. They are killed when this value is dropped or the process dies.
/// A node that exits is not restarted.
pub struct LocalCluster {
    executable: PathBuf,
    directory: ClusterDirectory,
    admin: AdminClient,
    nodes: BTreeMap<usize, Option<NodeProcess>>,
    /// The command that gives the cluster its id, while it is in progress.
    founding: Option<FoundingCommand>,
    _directory_lock: File,
}

impl LocalCluster {
    /// Starts the nodes and waits until they can serve.
    pub async fn start(options: LocalClusterOptions) -> Result<Self> {
        let mut cluster = Self::spawn(options)?;
        cluster.wait_until_ready().await?;
        Ok(cluster)
    }

    /// Starts the nodes without waiting for them.
    pub fn spawn(options: LocalClusterOptions) -> Result<Self> {
        let mut cluster = Self::prepare(options)?;
        cluster.synchronize_nodes()?;
        Ok(cluster)
    }

    /// Writes and locks the cluster's directory. [`Self::synchronize_nodes`] starts the nodes.
    pub fn prepare(options: LocalClusterOptions) -> Result<Self> {
        let (directory, directory_lock) = directory::prepare_directory(&options)?;
        Ok(Self {
            executable: options.executable,
            admin: AdminClient::from_file(directory.get_config_path())?,
            directory,
            nodes: BTreeMap::new(),
            founding: None,
            _directory_lock: directory_lock,
        })
    }

    /// Starts the nodes that `cluster.toml` has gained, and kills those that it has lost.
    pub fn synchronize_nodes(&mut self) -> Result<()> {
        let config = ClusterConfig::from_file(self.get_config_path())?;
        self.admin = AdminClient::from_file(self.get_config_path())?;
        self.nodes.retain(|index, _| config.nodes.iter().any(|node| node.id == to_node_id(*index)));
        for node in config.nodes.iter().filter(|node| directory::is_local_node(node)) {
            let index = node.id.0 as usize;
            if let Entry::Vacant(entry) = self.nodes.entry(index) {
                entry.insert(None);
                directory::create_pid_file(&self.directory, node.id)?;
                self.start_node(index)?;
            }
        }
        Ok(())
    }

    /// Returns the path of `cluster.toml`.
    pub fn get_config_path(&self) -> PathBuf {
        self.directory.get_config_path()
    }

    pub fn get_node_config_path(&self, index: usize) -> PathBuf {
        self.directory.get_node_config_path(to_node_id(index))
    }

    /// Returns the data directory of node `index`.
    pub fn get_node_directory(&self, index: usize) -> PathBuf {
        self.directory.get_node_directory(to_node_id(index))
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Returns the indexes of the nodes, running or not, in ascending order.
    pub fn list_node_indexes(&self) -> impl Iterator<Item = usize> {
        self.nodes.keys().copied()
    }

    /// Returns the pid of node `index`, or `None` after it was killed or reaped.
    pub fn get_node_pid(&self, index: usize) -> Option<u32> {
        self.nodes.get(&index)?.as_ref().map(NodeProcess::get_pid)
    }

    pub fn get_admin(&self) -> &AdminClient {
        &self.admin
    }

    /// Sends SIGKILL to node `index` and waits for its exit.
    pub fn kill_node(&mut self, index: usize) -> Result<()> {
        self.get_running_node(index)?;
        self.nodes.insert(index, None);
        Ok(())
    }

    /// Starts node `index`, which is not running, without waiting until it can serve.
    pub fn start_node(&mut self, index: usize) -> Result<()> {
        let config_path = self.get_node_config_path(index);
        let node = self.nodes.get_mut(&index).with_context(|| format!("no node {index}"))?;
        ensure!(
            node.as_mut().is_none_or(|node| node.poll_exit().is_some()),
            "node {index} is running"
        );
        *node = Some(NodeProcess::spawn(&self.executable, &config_path)?);
        Ok(())
    }

    /// Sends SIGSTOP to node `index`, and returns once all of its threads have stopped.
    pub fn pause_node(&mut self, index: usize) -> Result<()> {
        let node = self.get_running_node(index)?;
        node.is_paused = true;
        node.send_signal(Signal::STOP)?;
        Ok(node.wait_until_stopped()?)
    }

    /// Sends SIGCONT to node `index`.
    pub fn resume_node(&mut self, index: usize) -> Result<()> {
        let node = self.get_running_node(index)?;
        node.is_paused = false;
        Ok(node.send_signal(Signal::CONT)?)
    }

    /// Waits until every node that is neither killed nor paused holds all of its shards completely.
    /// Fails if one of them exits. It creates or upgrades a cluster whose `cluster.toml` has no id.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        while let Some(reason) = self.find_wait_reason().await? {
            ensure!(Instant::now() < deadline, "timeout after {READY_TIMEOUT:?}: {reason}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns what [`Self::wait_until_ready`] would wait for, if anything.
    pub async fn find_wait_reason(&mut self) -> Result<Option<String>> {
        if let Some((index, status)) = self.reap_exited_nodes().first() {
            bail!("node {index} exited ({status})");
        }
        if let Some(reason) = self.advance_founding().await? {
            return Ok(Some(reason));
        }
        let admin = &self.admin;
        let running = self.nodes.iter().filter_map(|(&index, node)| {
            node.as_ref().is_some_and(|node| !node.is_paused).then_some(to_node_id(index))
        });
        let reasons = join_all(running.map(|id| async move {
            match admin.get_node_status(id).await {
                Ok(NodeStatus { standby: Some(reason), .. }) => {
                    Some(format!("node {id}: {reason}"))
                }
                Ok(status) if status.map_version == 0 => Some(format!("node {id} has no map")),
                Ok(status) => (status.incomplete_shards.first())
                    .map(|(shard, condition)| format!("node {id}, shard {shard}: {condition}")),
                Err(error) => Some(format!("{error:#}")),
            }
        }));
        Ok(reasons.await.into_iter().flatten().next())
    }

    /// Returns what the cluster's founding waits for, unless it has an id.
    async fn advance_founding(&mut self) -> Result<Option<String>> {
        let config_path = self.get_config_path();
        if ClusterConfig::from_file(&config_path)?.cluster_id.is_some() {
            self.founding = None;
            return Ok(None);
        }
        let kind = match self.directory.is_uncreated() {
            true => FoundingKind::Create,
            false => FoundingKind::Upgrade,
        };
        let command = match &mut self.founding {
            Some(command) => command,
            none => none.insert(FoundingCommand::new(kind, &config_path, Vec::new())?),
        };
        Ok(match command.advance().await {
            Ok(FoundingProgress::Finished { .. }) => {
                (self.admin, self.founding) = (AdminClient::from_file(config_path)?, None);
                None
            }
            Ok(FoundingProgress::Waiting(reason)) => Some(reason),
            // The operator needs the nodes running to remove the cause.
            Err(error) => Some(format!("{error:#}")),
        })
    }

    /// Returns the index and exit status of each node that exited since the previous call.
    pub fn reap_exited_nodes(&mut self) -> Vec<(usize, ExitStatus)> {
        let exits = self.nodes.iter_mut().filter_map(|(&index, node)| {
            let status = node.as_mut()?.poll_exit()?;
            *node = None;
            Some((index, status))
        });
        exits.collect()
    }

    /// Sends SIGTERM to every node, and SIGKILL to those that are still running after 5 s.
    pub async fn stop(&mut self) {
        for node in self.nodes.values_mut().flatten() {
            // A node that cannot be signalled is killed below.
            let _ = node.send_signal(Signal::TERM).and_then(|()| node.send_signal(Signal::CONT));
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while self.nodes.values().any(Option::is_some) && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.reap_exited_nodes();
        }
        self.nodes.values_mut().for_each(|node| *node = None);
    }

    fn get_running_node(&mut self, index: usize) -> Result<&mut NodeProcess> {
        let node = self.nodes.get_mut(&index).and_then(Option::as_mut);
        node.with_context(|| format!("node {index} is not running"))
    }
}

/// Returns the id of node `index`.
pub fn to_node_id(index: usize) -> NodeId {
    NodeId(index as u32)
}
