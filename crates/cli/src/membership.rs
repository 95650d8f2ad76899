//! Changes of a running cluster's nodes, and of the files that describe them.

use std::collections::BTreeSet;
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pagegate_controller::CallError;
use pagegate_controller::message::{OperatorRequest, Refusal};
use pagegate_protocol::{ClusterMap, NodeId, NodeInfo};
use pagegate_transport::config::validate_nodes;
use pagegate_transport::{ClusterConfig, NodeConfig};
use serde::de::DeserializeOwned;

use crate::admin::AdminClient;
use crate::cluster_files::{ClusterDirectory, format_listen_address};
use crate::cluster_status::ClusterStatus;
use crate::config_file::{read_config, update_config};
use crate::local_cluster::directory::{choose_added_node, is_local_node};

/// Covers several elections.
const LEADER_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Registers a node at `location`, an address and a zone, and writes its files beside
/// `config_path`. Returns it with the path of its configuration. A call that failed after the
/// registration can be repeated with the same `location`.
pub async fn add_node(
    config_path: &Path,
    location: Option<(String, String)>,
    data_root: Option<PathBuf>,
) -> Result<(NodeInfo, PathBuf)> {
    let config = ClusterConfig::from_file(config_path)?;
    let directory = ClusterDirectory::from_config_path(config_path);
    let authority = directory.load_authority(&config)?;
    let mut specification = directory.read_specification(&config)?;
    specification.data_root = data_root;
    let (address, zone) = match location {
        Some(location) => location,
        None if config.nodes.iter().all(is_local_node) => choose_added_node(&config.nodes)?,
        None => bail!("the cluster is not local, so --node HOST:PORT@ZONE is required"),
    };
    if let Some(node) = config.nodes.iter().find(|node| node.address == address) {
        bail!("node {} already has address {address:?}", node.id);
    }
    let retry_hint = || format!("to finish, run `cluster add-node --node {address}@{zone}` again");
    let request = OperatorRequest::AddNode { address: address.clone(), zone: zone.clone() };
    let node: NodeInfo = call_leader(&AdminClient::from_file(config_path)?, request).await?;
    ensure!(
        config.nodes.iter().all(|listed| listed.id != node.id),
        "node {0} still has address {address:?} in the cluster map; run `cluster set-address \
         --node {0}` first",
        node.id
    );
    directory.write_added_node(&authority, &specification, &node).with_context(retry_hint)?;
    add_to_config_files(config_path, &directory, &node).with_context(retry_hint)?;
    let node_config_path = directory.get_node_config_path(node.id);
    Ok((node, node_config_path))
}

/// Lists `added` in the nodes' files in `directory`, and then in `config_path`. If every address
/// changes at once, the nodes find each other only through their files.
fn add_to_config_files(
    config_path: &Path,
    directory: &ClusterDirectory,
    added: &NodeInfo,
) -> Result<()> {
    let _lock = lock_config_files(config_path)?;
    let mut nodes = ClusterConfig::from_file(config_path)?.nodes;
    nodes.retain(|listed| listed.id != added.id);
    nodes.push(added.clone());
    let paths = nodes.iter().map(|node| directory.get_node_config_path(node.id));
    for path in paths.filter(|path| path.exists()) {
        update_config(&path, |config: &mut NodeConfig| {
            // A removed node's address may have been given to another.
            config.nodes.retain(|listed| {
                nodes.iter().any(|node| node.id == listed.id)
                    || nodes.iter().all(|node| node.address != listed.address)
            });
            for node in &nodes {
                if config.nodes.iter().all(|it| it.id != node.id && it.address != node.address) {
                    config.nodes.push(node.clone());
                }
            }
        })?;
    }
    update_config(config_path, |config: &mut ClusterConfig| config.nodes = nodes)
}

/// Drains node `id`, and returns once it has left the map and `config_path`.
pub async fn remove_node(
    config_path: &Path,
    id: NodeId,
    mut report_progress: impl FnMut(&ClusterStatus),
) -> Result<()> {
    let admin = AdminClient::from_file(config_path)?;
    let draining_version: u64 = call_leader(&admin, OperatorRequest::RemoveNode(id)).await?;
    wait_for_status(&admin, |status| {
        report_progress(status);
        if status.map_version < draining_version {
            return Ok(false);
        }
        let node = status.get_node(id);
        ensure!(node.is_none_or(|node| node.is_draining), "the removal of node {id} was cancelled");
        Ok(node.is_none())
    })
    .await?;
    remove_from_config_files(config_path, &admin.get_map(), id)
        .with_context(|| format!("node {id} was removed, but {config_path:?} still lists it"))
}

/// Removes node `id` from `config_path`. An added node also leaves the nodes' files beside it. An
/// initial node stays in those, because they define the first map.
fn remove_from_config_files(config_path: &Path, map: &ClusterMap, id: NodeId) -> Result<()> {
    let _lock = lock_config_files(config_path)?;
    let remove_entry = |nodes: &mut Vec<NodeInfo>| {
        nodes.retain(|node| node.id != id);
        // The file lacks the nodes that were added through another copy of it.
        if validate_nodes(nodes, map.shards.len() as u32).is_err() {
            *nodes = map.nodes.clone();
        }
    };
    let directory = ClusterDirectory::from_config_path(config_path);
    let removed_path = directory.get_node_config_path(id);
    if removed_path.exists() && read_config::<NodeConfig>(&removed_path)?.seeds_only {
        let paths = map.nodes.iter().map(|node| directory.get_node_config_path(node.id));
        for path in paths.filter(|path| path.exists()) {
            update_config(&path, |config: &mut NodeConfig| remove_entry(&mut config.nodes))?;
        }
    }
    update_config(config_path, |config: &mut ClusterConfig| remove_entry(&mut config.nodes))
}

/// Changes the address of node `id` in the map, in `config_path` and in the nodes' files beside it.
/// A call that failed can be repeated. Returns the node's `listen` if that does not follow from its
/// previous address, and therefore stays.
pub async fn set_address(config_path: &Path, id: NodeId, address: &str) -> Result<Option<String>> {
    let nodes = ClusterConfig::from_file(config_path)?.nodes;
    if let Some(node) = nodes.iter().find(|node| node.id != id && node.address == address) {
        bail!("node {} already has address {address:?}", node.id);
    }
    let admin = AdminClient::from_file(config_path)?;
    let request = OperatorRequest::SetAddress { id, address: address.to_owned() };
    call_leader::<u64>(&admin, request).await?;
    let update_address = |nodes: &mut Vec<NodeInfo>| {
        let Some(node) = nodes.iter_mut().find(|node| node.id == id) else { return };
        let previous_address = std::mem::replace(&mut node.address, address.to_owned());
        // A node's file keeps the entries of removed initial nodes, and may list no address twice.
        if let Some(removed) = nodes.iter_mut().find(|it| it.id != id && it.address == address) {
            removed.address = previous_address;
        }
    };
    let directory = ClusterDirectory::from_config_path(config_path);
    let (map, mut kept_listen) = (admin.get_map(), None);
    let _lock = lock_config_files(config_path)?;
    // The nodes that have answered may not have the map with a node that was just added.
    let ids: BTreeSet<_> = map.nodes.iter().chain(&nodes).map(|node| node.id).collect();
    let paths = ids.into_iter().map(|id| directory.get_node_config_path(id));
    for path in paths.filter(|path| path.exists()) {
        update_config(&path, |config: &mut NodeConfig| {
            if config.id == id {
                match derive_listen_address(config, address) {
                    Some(listen) => config.listen = listen,
                    None => kept_listen = Some(config.listen.clone()),
                }
            }
            update_address(&mut config.nodes);
        })?;
    }
    update_config(config_path, |config: &mut ClusterConfig| update_address(&mut config.nodes))?;
    Ok(kept_listen)
}

/// Returns the `listen` for a node's new `address`, if the one in `config` is its previous address
/// or that port on every interface.
fn derive_listen_address(config: &NodeConfig, address: &str) -> Option<String> {
    let previous_address = &config.nodes.iter().find(|node| node.id == config.id)?.address;
    let (_, previous_port) = previous_address.rsplit_once(':')?;
    let is_wildcard = (config.listen.parse::<SocketAddr>())
        .is_ok_and(|it| it.ip().is_unspecified() && previous_port.parse() == Ok(it.port()));
    (is_wildcard || config.listen == *previous_address).then(|| match previous_address == address {
        true => config.listen.clone(),
        false => format_listen_address(address, is_wildcard),
    })
}

pub async fn cancel_removal(admin: &AdminClient, id: NodeId) -> Result<()> {
    call_leader::<u64>(admin, OperatorRequest::CancelRemoval(id)).await.map(drop)
}

/// Makes a reachable node the controller's only voter, and returns its id. Every node but those of
/// `lost_ids` must answer.
pub async fn reset_controller(admin: &AdminClient, lost_ids: Vec<NodeId>) -> Result<NodeId> {
    let status = admin.get_cluster_status().await;
    if let Some(leader) = &status.controller {
        bail!("the controller needs no reset: node {} leads it", leader.id);
    }
    let node = status.nodes.iter().find(|node| node.status.is_some() && !node.is_draining);
    let id = node.context("no storage node answered")?.id;
    let result = admin.call_controller::<()>(id, OperatorRequest::Reset { lost_ids }).await?;
    result.map(|()| id).with_context(|| format!("node {id} did not reset the controller"))
}

/// Polls the cluster until `is_done` holds or fails.
pub async fn wait_for_status(
    admin: &AdminClient,
    mut is_done: impl FnMut(&ClusterStatus) -> Result<bool>,
) -> Result<()> {
    while !is_done(&admin.get_cluster_status().await)? {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub(crate) async fn call_leader<T: DeserializeOwned>(
    admin: &AdminClient,
    request: OperatorRequest,
) -> Result<T> {
    let deadline = Instant::now() + LEADER_TIMEOUT;
    let mut outcome = "nothing was changed";
    loop {
        let status = admin.get_cluster_status().await;
        let errors: Option<Vec<_>> = status.nodes.iter().map(|node| node.error.as_ref()).collect();
        let reason = match (&status.controller, errors) {
            (Some(leader), _) => match admin.call_controller(leader.id, request.clone()).await? {
                Ok(response) => return Ok(response),
                Err(CallError::Refused(Refusal::Invalid(reason))) => bail!("{reason}"),
                Err(error) => {
                    outcome = "the request may still take effect";
                    format!("node {}: {error}", leader.id)
                }
            },
            (None, Some(errors)) => bail!("no storage node answered, and {outcome}: {}", errors[0]),
            (None, None) => status.list_block_reasons().join("; "),
        };
        ensure!(
            Instant::now() < deadline,
            "the controller did not answer within {LEADER_TIMEOUT:?}, and {outcome}: {reason}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Each write replaces its file, so concurrent commands lock one that stays.
pub(crate) fn lock_config_files(config_path: &Path) -> Result<File> {
    let lock = File::open(ClusterConfig::from_file(config_path)?.ca)?;
    lock.lock()?;
    Ok(lock)
}
