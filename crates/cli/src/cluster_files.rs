//! The files of a cluster directory.
//!
//! ```text
//! cluster.toml   node-0.toml   node-0.pid   node-0/   ...
//! credentials/   ca.pem  ca.key  host.pem  admin.pem  node-0.pem  ...
//! ```

use std::fs::{self, DirBuilder, File};
use std::num::NonZeroU32;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use pagegate_fs::{create_directory, sync_directory};
use pagegate_protocol::admin::Latency;
use pagegate_protocol::{DEFAULT_RANGES_PER_NODE, NodeId, NodeInfo, Role};
use pagegate_transport::config::{CONFIG_FORMAT, validate_nodes};
use pagegate_transport::credentials::{Authority, format_role};
use pagegate_transport::{ClusterConfig, NodeConfig};

use crate::config_file::{read_config, write_config};

pub(crate) const CREDENTIALS_DIRECTORY: &str = "credentials";
pub(crate) const CA_CERTIFICATE_PATH: &str = "credentials/ca.pem";
const CA_KEY_PATH: &str = "credentials/ca.key";
/// Exists from `cluster init` until the cluster has an id. Only then does `cluster up` create one, and
/// never for the empty directories of an earlier release, whose files have no id either.
const UNCREATED_PATH: &str = "cluster.uncreated";

/// What a new cluster consists of.
#[derive(Clone, Debug)]
pub struct ClusterSpecification {
    pub nodes: Vec<NodeInfo>,
    pub shard_count: u32,
    pub ranges_per_node: NonZeroU32,
    /// Whether a node listens on every interface, rather than only on its address in `nodes`.
    pub listens_on_all_interfaces: bool,
    /// The directory, on each node's machine, in which that node creates `node-i/`. `None` is the
    /// directory of its configuration file.
    pub data_root: Option<PathBuf>,
    pub latency: Latency,
    pub fault_injection: bool,
    pub storage: Option<toml::Table>,
    pub controller: Option<toml::Table>,
    pub archive: Option<toml::Table>,
}

/// The paths within one cluster directory.
#[derive(Clone, Debug)]
pub struct ClusterDirectory(PathBuf);

impl ClusterDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// Returns the directory that holds `config_path`.
    pub fn from_config_path(config_path: &Path) -> Self {
        Self::new(config_path.parent().unwrap_or(Path::new("")))
    }

    pub(crate) fn is_uncreated(&self) -> bool {
        self.0.join(UNCREATED_PATH).exists()
    }

    pub(crate) fn record_creation(&self) -> Result<()> {
        let path = self.0.join(UNCREATED_PATH);
        if path.exists() {
            fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
        }
        Ok(())
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    pub fn get_node_config_path(&self, id: NodeId) -> PathBuf {
        self.0.join(format!("node-{id}.toml"))
    }

    pub fn get_node_directory(&self, id: NodeId) -> PathBuf {
        self.0.join(format!("node-{id}"))
    }

    pub fn get_credential_path(&self, role: Role) -> PathBuf {
        self.0.join(get_relative_credential_path(role))
    }

    /// Generates the credentials and configuration files of a new cluster. It overwrites nothing,
    /// and after an error it leaves none of its files.
    pub fn initialize(&self, specification: &ClusterSpecification) -> Result<()> {
        validate_nodes(&specification.nodes, specification.shard_count).map_err(|e| anyhow!(e))?;
        let ids = || specification.nodes.iter().map(|node| node.id);
        let credentials_path = self.0.join(CREDENTIALS_DIRECTORY);
        let config_paths: Vec<_> = std::iter::once(self.get_config_path())
            .chain(ids().map(|id| self.get_node_config_path(id)))
            .collect();
        for path in config_paths.iter().chain([&credentials_path]) {
            ensure!(!path.exists(), "{path:?} exists; a new cluster needs its own directory");
        }
        for path in ids().map(|id| self.get_node_directory(id)) {
            let has_data = fs::read_dir(&path).is_ok_and(|mut entries| entries.next().is_some());
            ensure!(!has_data, "{path:?} has data of another cluster, without its cluster.toml");
        }
        create_directory(&self.0).with_context(|| format!("cannot create {:?}", self.0))?;
        // Of two concurrent calls, only one creates this directory.
        DirBuilder::new()
            .mode(0o700)
            .create(&credentials_path)
            .with_context(|| format!("cannot create {credentials_path:?}"))?;
        self.write_files(specification).inspect_err(|_| {
            let _ = fs::remove_dir_all(&credentials_path);
            let _ = self.record_creation();
            config_paths.iter().for_each(|path| drop(fs::remove_file(path)));
        })
    }

    /// Loads the key that signs the credentials of the cluster of `config`.
    pub(crate) fn load_authority(&self, config: &ClusterConfig) -> Result<Authority> {
        Ok(Authority::load(&config.ca, &self.0.join(CA_KEY_PATH))?)
    }

    /// Returns the configuration of the last of `nodes` that has one in this directory.
    fn read_template(&self, nodes: &[NodeInfo]) -> Result<Option<NodeConfig>> {
        let mut paths = nodes.iter().map(|node| self.get_node_config_path(node.id));
        paths.rfind(|path| path.exists()).map(|path| read_config(&path)).transpose()
    }

    /// Returns the settings of the newest node of `config` whose configuration is in this
    /// directory, or the defaults. [`Self::write_added_node`] copies that node's paths.
    pub(crate) fn read_specification(
        &self,
        config: &ClusterConfig,
    ) -> Result<ClusterSpecification> {
        let mut specification = ClusterSpecification {
            nodes: config.nodes.clone(),
            shard_count: config.shard_count,
            ranges_per_node: DEFAULT_RANGES_PER_NODE,
            listens_on_all_interfaces: true,
            data_root: None,
            latency: Latency::default(),
            fault_injection: false,
            storage: None,
            controller: None,
            archive: None,
        };
        if let Some(template) = self.read_template(&config.nodes)? {
            specification.listens_on_all_interfaces =
                config.nodes.iter().all(|node| node.address != template.listen);
            specification.ranges_per_node = template.ranges_per_node;
            specification.latency = template.latency;
            specification.fault_injection = template.fault_injection;
            (specification.storage, specification.controller) =
                (template.storage, template.controller);
            specification.archive = template.archive;
        }
        Ok(specification)
    }

    /// Writes the credential and the configuration of `node`, which joins the running cluster of
    /// `specification`. It keeps the files of an earlier attempt.
    pub(crate) fn write_added_node(
        &self,
        authority: &Authority,
        specification: &ClusterSpecification,
        node: &NodeInfo,
    ) -> Result<()> {
        let (role, config_path) = (Role::Node(node.id), self.get_node_config_path(node.id));
        if config_path.exists() {
            // After a reset without any voter's state, the controller can reuse a removed node's id.
            let nodes = read_config::<NodeConfig>(&config_path)?.nodes;
            ensure!(
                nodes.iter().any(|it| it.id == node.id && it.address == node.address),
                "{config_path:?} belongs to an earlier node {} with another address; remove it",
                node.id
            );
            return Ok(());
        }
        // Without a configuration, a credential is the possibly partial file of an earlier attempt.
        let _ = fs::remove_file(self.get_credential_path(role));
        authority.write_credential(role, &self.get_credential_path(role))?;
        sync_directory(&self.0.join(CREDENTIALS_DIRECTORY))?;
        let mut config = NodeConfig { seeds_only: true, ..build_node_config(specification, node) };
        config.nodes.push(node.clone());
        if let Some(template) = self.read_template(&specification.nodes)?
            && specification.data_root.is_none()
        {
            config.data_directory =
                replace_node_name(&template.data_directory, template.id, node.id);
        }
        write_config(&config_path, &config)
    }

    fn write_files(&self, specification: &ClusterSpecification) -> Result<()> {
        let authority = Authority::generate()?;
        authority.write_certificate(&self.0.join(CA_CERTIFICATE_PATH))?;
        authority.write_key(&self.0.join(CA_KEY_PATH))?;
        let node_roles = specification.nodes.iter().map(|node| Role::Node(node.id));
        for role in node_roles.chain([Role::Host, Role::Admin]) {
            authority.write_credential(role, &self.get_credential_path(role))?;
        }
        sync_directory(&self.0.join(CREDENTIALS_DIRECTORY))?;
        for node in &specification.nodes {
            let config = build_node_config(specification, node);
            write_config(&self.get_node_config_path(node.id), &config)?;
        }
        File::create(self.0.join(UNCREATED_PATH))?;
        let config = ClusterConfig {
            format: CONFIG_FORMAT,
            cluster_id: None,
            shard_count: specification.shard_count,
            ca: CA_CERTIFICATE_PATH.into(),
            host_credential: get_relative_credential_path(Role::Host),
            admin_credential: Some(get_relative_credential_path(Role::Admin)),
            nodes: specification.nodes.clone(),
            host: None,
            namespace: None,
        };
        // This file marks the directory as initialized, so it is written last.
        write_config(&self.get_config_path(), &config)
    }
}

/// Returns an `[archive]` table with `url`. A relative directory is beside the configuration files.
pub fn build_archive_table(url: impl ToString) -> toml::Table {
    toml::Table::from_iter([("url".to_owned(), url.to_string().into())])
}

/// Returns the path of the pid file that belongs to the node configuration at `config_path`.
pub(crate) fn get_pid_path(config_path: &Path) -> PathBuf {
    config_path.with_extension("pid")
}

/// Returns `path` for node `new_id`, if its last component is named after node `old_id`. Any other
/// path stays as it is: it may be the mount point of a volume, which each machine has.
fn replace_node_name(path: &Path, old_id: NodeId, new_id: NodeId) -> PathBuf {
    if path.file_stem() != Some(format!("node-{old_id}").as_ref()) {
        return path.to_owned();
    }
    let extension = path.extension().unwrap_or_default();
    path.with_file_name(format!("node-{new_id}")).with_extension(extension)
}

fn get_relative_credential_path(role: Role) -> PathBuf {
    Path::new(CREDENTIALS_DIRECTORY).join(format!("{}.pem", format_role(role)))
}

/// Returns the `listen` of a node that others reach at `address`.
pub(crate) fn format_listen_address(address: &str, listens_on_all_interfaces: bool) -> String {
    match address.rsplit_once(':') {
        Some((host, port)) if listens_on_all_interfaces => {
            // A name may resolve to either IP version.
            let is_ipv4 = host.parse::<std::net::Ipv4Addr>().is_ok();
            format!("{}:{port}", if is_ipv4 { "0.0.0.0" } else { "[::]" })
        }
        _ => address.to_owned(),
    }
}

fn build_node_config(specification: &ClusterSpecification, node: &NodeInfo) -> NodeConfig {
    let listen = format_listen_address(&node.address, specification.listens_on_all_interfaces);
    let data_root = ClusterDirectory::new(specification.data_root.clone().unwrap_or_default());
    NodeConfig {
        format: CONFIG_FORMAT,
        id: node.id,
        listen,
        metrics_listen: None,
        data_directory: data_root.get_node_directory(node.id),
        start_marker: None,
        shard_count: specification.shard_count,
        ca: CA_CERTIFICATE_PATH.into(),
        credential: get_relative_credential_path(Role::Node(node.id)),
        ranges_per_node: specification.ranges_per_node,
        latency: specification.latency,
        fault_injection: specification.fault_injection,
        seeds_only: false,
        nodes: specification.nodes.clone(),
        storage: specification.storage.clone(),
        controller: specification.controller.clone(),
        archive: specification.archive.clone(),
    }
}
