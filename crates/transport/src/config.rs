//! The configuration files: `cluster.toml` for clients and `node-i.toml` for storage nodes.
//!
//! A relative path in a file is relative to that file's directory. `from_file` resolves it.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use pagegate_protocol::access::Label;
use pagegate_protocol::admin::Latency;
use pagegate_protocol::{
    ClusterId, ClusterMap, DEFAULT_RANGES_PER_NODE, MapError, NodeId, NodeInfo, Role,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::credentials::{self, Credential, CredentialError};
use crate::{Acceptor, ClusterIdCell, Connector};

/// The version of the configuration format that this build reads and writes.
pub const CONFIG_FORMAT: u32 = 1;

/// The `shard_count` of a file that omits it.
pub const DEFAULT_SHARD_COUNT: u32 = 256;

/// Why a configuration cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read configuration file {path:?}: {cause}")]
    Read { path: PathBuf, cause: std::io::Error },
    #[error("invalid configuration file {path:?}: {reason}")]
    Invalid { path: PathBuf, reason: String },
    #[error("the cluster configuration has no {} credential", credentials::format_role(*.0))]
    MissingCredential(Role),
    #[error(transparent)]
    Credential(#[from] CredentialError),
    #[error(transparent)]
    Map(#[from] MapError),
}

/// The configuration of hosts and operators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub format: u32,
    /// Without one, a client keeps the first id that a node states.
    pub cluster_id: Option<ClusterId>,
    #[serde(default = "get_default_shard_count")]
    pub shard_count: u32,
    /// The certificate of the cluster's certificate authority.
    pub ca: PathBuf,
    pub host_credential: PathBuf,
    /// Read only by commands that need the admin role, so hosts can be deployed without the file.
    pub admin_credential: Option<PathBuf>,
    pub nodes: Vec<NodeInfo>,
    /// The `[host]` table, which the host library parses.
    pub host: Option<toml::Table>,
    /// The namespace that an operator has selected. A host then uses the admin credential.
    #[serde(skip)]
    pub namespace: Option<Label>,
}

impl ClusterConfig {
    /// Reads and validates the file at `path`.
    pub fn from_file(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        let mut config: Self = parse_file(path)?;
        validate_nodes(&config.nodes, config.shard_count)
            .map_err(|reason| build_invalid_error(path, reason))?;
        let paths = [&mut config.ca, &mut config.host_credential];
        resolve_paths(path, paths.into_iter().chain(&mut config.admin_credential))?;
        Ok(config)
    }

    pub fn build_map(&self) -> Result<ClusterMap, ConfigError> {
        Ok(ClusterMap::build(self.nodes.clone(), self.shard_count)?)
    }

    /// Loads the credential of `role`, which is `Role::Host` or `Role::Admin`.
    pub fn load_connector(&self, role: Role) -> Result<Connector, ConfigError> {
        let connector = Connector::new(&self.load_credential(role)?)?;
        let connector = connector.with_namespace(self.namespace.clone());
        Ok(connector.with_cluster_id(ClusterIdCell::new(self.cluster_id)))
    }

    /// See [`Self::load_connector`].
    pub fn load_credential(&self, role: Role) -> Result<Credential, ConfigError> {
        let role = if self.namespace.is_some() { Role::Admin } else { role };
        let path = match role {
            Role::Host => Some(&self.host_credential),
            Role::Admin => self.admin_credential.as_ref(),
            Role::Node(_) => None,
        };
        let path = path.ok_or(ConfigError::MissingCredential(role))?;
        Ok(Credential::load(&self.ca, path, role)?)
    }

    /// Returns the fingerprint of the certificate authority's public key.
    pub fn load_authority_id(&self) -> Result<String, ConfigError> {
        Ok(credentials::load_authority_id(&self.ca)?)
    }
}

/// The configuration of one storage node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub format: u32,
    pub id: NodeId,
    /// The `HOST:PORT` to bind.
    pub listen: String,
    /// The `IP:PORT` of `/metrics`, `/healthz` and `/readyz`, which have no authentication.
    pub metrics_listen: Option<std::net::SocketAddr>,
    pub data_directory: PathBuf,
    /// Ignored. The previous release needs the key for as long as it may run on the same file.
    pub start_marker: Option<PathBuf>,
    #[serde(default = "get_default_shard_count")]
    pub shard_count: u32,
    /// The ranges of consecutive shards that each node has in the cluster's first map. It must be
    /// equal on all initial nodes, and never change.
    #[serde(default = "get_default_ranges_per_node")]
    pub ranges_per_node: NonZeroU32,
    /// The certificate of the cluster's certificate authority.
    pub ca: PathBuf,
    pub credential: PathBuf,
    /// The round trip added to every accepted connection.
    #[serde(default)]
    pub latency: Latency,
    /// Whether the node accepts `AdminRequest::InjectFault`.
    #[serde(default)]
    pub fault_injection: bool,
    /// Whether the node was added to a running cluster. `nodes` then only says whom to ask for the
    /// map. Otherwise it defines the cluster's first map, and its ids and zones must never change.
    #[serde(default)]
    pub seeds_only: bool,
    pub nodes: Vec<NodeInfo>,
    /// The `[storage]` table, which the storage node parses.
    pub storage: Option<toml::Table>,
    /// The `[controller]` table, which the controller parses.
    pub controller: Option<toml::Table>,
    /// The `[archive]` table, which the storage node parses. Without it there is no archive.
    pub archive: Option<toml::Table>,
}

impl NodeConfig {
    /// Reads and validates the file at `path`.
    pub fn from_file(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        let mut config: Self = parse_file(path)?;
        config.validate().map_err(|reason| build_invalid_error(path, reason))?;
        resolve_paths(path, [&mut config.data_directory, &mut config.ca, &mut config.credential])?;
        if let Some(toml::Value::String(url)) =
            config.archive.as_mut().and_then(|it| it.get_mut("url"))
            && !url.is_empty()
            && !url.contains("://")
        {
            let mut directory = PathBuf::from(&url);
            resolve_paths(path, [&mut directory])?;
            *url = directory.display().to_string();
        }
        Ok(config)
    }

    fn validate(&self) -> Result<(), String> {
        validate_nodes(&self.nodes, self.shard_count)?;
        validate_address(&self.listen)?;
        if !self.nodes.iter().any(|node| node.id == self.id) {
            return Err(format!("id {} is not listed in nodes", self.id));
        }
        Ok(())
    }

    /// Returns the map that the node has until it learns a newer one.
    pub fn build_map(&self) -> Result<ClusterMap, ConfigError> {
        let nodes = self.nodes.clone();
        Ok(match self.seeds_only {
            true => self.build_seed_map()?,
            false => ClusterMap::build_with_ranges(nodes, self.shard_count, self.ranges_per_node)?,
        })
    }

    /// Returns the map of a node on an empty disk, until the controller or a peer supplies one.
    pub fn build_seed_map(&self) -> Result<ClusterMap, ConfigError> {
        Ok(ClusterMap::from_seeds(self.nodes.clone(), self.shard_count)?)
    }

    /// Loads the node's credential for connections to its peers.
    pub fn load_connector(&self) -> Result<Connector, ConfigError> {
        Ok(Connector::new(&self.load_credential()?)?)
    }

    /// Loads the node's credential for the connections that it accepts.
    pub fn load_acceptor(&self) -> Result<Acceptor, ConfigError> {
        Ok(Acceptor::new(&self.load_credential()?)?)
    }

    /// Returns the fingerprint of the certificate authority's public key.
    pub fn load_authority_id(&self) -> Result<String, ConfigError> {
        Ok(credentials::load_authority_id(&self.ca)?)
    }

    fn load_credential(&self) -> Result<Credential, CredentialError> {
        Credential::load(&self.ca, &self.credential, Role::Node(self.id))
    }
}

/// Returns the reason, if any, why `nodes` and `shard_count` cannot form a cluster.
pub fn validate_nodes(nodes: &[NodeInfo], shard_count: u32) -> Result<(), String> {
    for (index, node) in nodes.iter().enumerate() {
        validate_address(&node.address)?;
        if nodes[..index].iter().any(|other| other.address == node.address) {
            return Err(format!("address {:?} is listed twice", node.address));
        }
    }
    ClusterMap::build(nodes.to_vec(), shard_count).map(drop).map_err(|error| error.to_string())
}

/// Returns the reason, if any, why `address` is not `HOST:PORT`.
pub fn validate_address(address: &str) -> Result<(), String> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(()),
        _ => Err(format!("address {address:?} is not HOST:PORT")),
    }
}

fn get_default_ranges_per_node() -> NonZeroU32 {
    DEFAULT_RANGES_PER_NODE
}

fn get_default_shard_count() -> u32 {
    DEFAULT_SHARD_COUNT
}

fn build_invalid_error(path: &Path, reason: impl ToString) -> ConfigError {
    ConfigError::Invalid { path: path.to_owned(), reason: reason.to_string().trim_end().to_owned() }
}

fn parse_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    #[derive(Deserialize)]
    struct Header {
        format: u32,
    }

    let text = std::fs::read_to_string(path)
        .map_err(|cause| ConfigError::Read { path: path.to_owned(), cause })?;
    // A newer format has keys that are unknown here, so its version is the more useful error.
    let Header { format } =
        toml::from_str(&text).map_err(|error| build_invalid_error(path, error))?;
    if format != CONFIG_FORMAT {
        let reason = format!("format is {format}; this version reads format {CONFIG_FORMAT}");
        return Err(build_invalid_error(path, reason));
    }
    toml::from_str(&text).map_err(|error| build_invalid_error(path, error))
}

/// Makes each of `paths` absolute, relative to the directory of `config_path`.
fn resolve_paths<'a>(
    config_path: &Path,
    paths: impl IntoIterator<Item = &'a mut PathBuf>,
) -> Result<(), ConfigError> {
    let mut directory = std::path::absolute(config_path)
        .map_err(|cause| ConfigError::Read { path: config_path.to_owned(), cause })?;
    directory.pop();
    for path in paths {
        *path = directory.join(&path);
    }
    Ok(())
}
