//! Initializes or reconfigures the directory of a local cluster. Every check precedes every write.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use pagegate_protocol::DEFAULT_RANGES_PER_NODE;
use pagegate_protocol::{NodeId, NodeInfo, REPLICA_COUNT};
use pagegate_transport::{ClusterConfig, NodeConfig};

use super::addresses::{build_addresses, check_address_is_free, choose_addresses, format_address};
use super::{ArchiveSetting, LocalClusterOptions, to_node_id};
use crate::cluster_files::{ClusterDirectory, ClusterSpecification, get_pid_path};
use crate::config_file::update_config;
use crate::lock::{lock_pid_file, try_lock_file};

const MAX_NODE_COUNT: usize = 1000;

/// Returns the directory, and a lock on it that excludes other local clusters.
pub(super) fn prepare_directory(options: &LocalClusterOptions) -> Result<(ClusterDirectory, File)> {
    let node_count = options.node_count;
    ensure!(
        (REPLICA_COUNT..=MAX_NODE_COUNT).contains(&node_count),
        "the node count is {node_count}; it must be between {REPLICA_COUNT} and {MAX_NODE_COUNT}"
    );
    let path = std::path::absolute(&options.data_directory).context("invalid data directory")?;
    let directory = ClusterDirectory::new(&path);
    let is_new = !directory.get_config_path().exists();
    if is_new {
        directory.initialize(&ClusterSpecification {
            nodes: choose_nodes(options)?,
            shard_count: options.shard_count,
            ranges_per_node: DEFAULT_RANGES_PER_NODE,
            listens_on_all_interfaces: false,
            data_root: None,
            latency: options.latency,
            fault_injection: options.fault_injection,
            storage: options.storage.clone(),
            controller: options.controller.clone(),
            archive: options.archive.apply_to(None),
        })?;
    }
    let lock = File::open(&path).with_context(|| format!("cannot open {path:?}"))?;
    ensure!(try_lock_file(&lock)?, "data directory {path:?} is in use by a running cluster");
    if !is_new {
        reconfigure_cluster(&directory, options)?;
    }
    Ok((directory, lock))
}

pub(super) fn create_pid_file(directory: &ClusterDirectory, id: NodeId) -> Result<()> {
    let pid_path = get_pid_path(&directory.get_node_config_path(id));
    let result = fs::OpenOptions::new().create(true).append(true).open(&pid_path);
    result.map(drop).with_context(|| format!("cannot create {pid_path:?}"))
}

pub(crate) fn is_local_node(node: &NodeInfo) -> bool {
    node.address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
}

/// Returns a free loopback address and a zone that none of `nodes` has.
pub(crate) fn choose_added_node(nodes: &[NodeInfo]) -> Result<(String, String)> {
    let address = choose_addresses(1)?.remove(0);
    let first_index = nodes.iter().map(|node| u64::from(node.id.0) + 1).max().unwrap_or(0);
    let mut zones = (first_index..).map(|index| format!("zone-{index}"));
    let zone = zones.find(|zone| nodes.iter().all(|node| node.zone != *zone));
    Ok((address, zone.expect("the range is endless")))
}

fn reconfigure_cluster(directory: &ClusterDirectory, options: &LocalClusterOptions) -> Result<()> {
    let config_path = directory.get_config_path();
    let ClusterConfig { mut nodes, cluster_id, .. } = ClusterConfig::from_file(&config_path)?;
    // Until an upgrade has ended, the earlier release must be able to read the files.
    let is_upgrade = cluster_id.is_none() && !directory.is_uncreated();
    let archive = match &options.archive {
        ArchiveSetting::Default if is_upgrade => &ArchiveSetting::Unchanged,
        setting => setting,
    };
    ensure!(
        nodes.len() == options.node_count,
        "{config_path:?} has {} nodes, but the node count is {}",
        nodes.len(),
        options.node_count
    );
    let (mut has_added_node, mut has_new_address) = (false, false);
    for node in &mut nodes {
        ensure!(
            is_local_node(node),
            "{config_path:?} is not a local cluster: node {} has address {}",
            node.id,
            node.address
        );
        let node_config_path = directory.get_node_config_path(node.id);
        let config = NodeConfig::from_file(&node_config_path)?;
        config.load_acceptor()?;
        lock_pid_file(&get_pid_path(&node_config_path), &config.data_directory)?;
        if let Some(base_port) = options.base_port {
            // An added node keeps its port, which only the map tells the initial nodes.
            let address = format_address(Ipv4Addr::LOCALHOST, base_port, node.id.0 as usize)?;
            if !config.seeds_only && address != node.address {
                (node.address, has_new_address) = (address, true);
            }
        }
        has_added_node |= config.seeds_only;
        check_address_is_free(&node.address)?;
    }
    ensure!(
        !(has_added_node && has_new_address),
        "the base port of {config_path:?} cannot change after `cluster add-node`"
    );
    for node in &nodes {
        update_config(&directory.get_node_config_path(node.id), |config: &mut NodeConfig| {
            config.listen = node.address.clone();
            // The list defines the initial map, so only its addresses change.
            for listed in &mut config.nodes {
                if let Some(node) = nodes.iter().find(|node| node.id == listed.id) {
                    listed.address = node.address.clone();
                }
            }
            config.latency = options.latency;
            config.fault_injection = options.fault_injection;
            config.storage = options.storage.clone().or(config.storage.take());
            config.controller = options.controller.clone().or(config.controller.take());
            config.archive = archive.apply_to(config.archive.take());
        })?;
    }
    update_config(&config_path, |config: &mut ClusterConfig| config.nodes = nodes)
}

/// Gives each node a free address and a zone of its own.
fn choose_nodes(options: &LocalClusterOptions) -> Result<Vec<NodeInfo>> {
    let addresses = match options.base_port {
        Some(base_port) => build_addresses(Ipv4Addr::LOCALHOST, base_port, options.node_count)?,
        None => choose_addresses(options.node_count)?,
    };
    let build_node = |(index, address)| NodeInfo {
        id: to_node_id(index),
        address,
        zone: format!("zone-{index}"),
    };
    Ok(addresses.into_iter().enumerate().map(build_node).collect())
}
