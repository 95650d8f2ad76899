//! `cluster add-node`, `cluster remove-node` and `cluster set-address`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pagegate_controller::planner::Health;
use pagegate_protocol::NodeId;

use super::cluster::{parse_address, parse_location};
use super::output::{print_diagnostic, print_line};
use crate::admin::AdminClient;
use crate::cluster_status::{ClusterStatus, NodeReport};
use crate::membership;

pub async fn add_node(
    config_path: &Path,
    location: Option<String>,
    data_root: Option<PathBuf>,
    must_wait: bool,
) -> Result<()> {
    let location = location.as_deref().map(parse_location).transpose()?;
    let data_root = data_root.map(std::path::absolute).transpose()?;
    let (node, node_config_path) = membership::add_node(config_path, location, data_root).await?;
    let id = node.id;
    print_line(format_args!(
        "Added node {id} ({}, {}). A running `cluster up` starts a loopback node. Otherwise copy
  node-{id}.toml  credentials/ca.pem  credentials/node-{id}.pem
to its machine, and run: pagegate store --config {}",
        node.address,
        node.zone,
        node_config_path.display()
    ))?;
    if !must_wait {
        return Ok(());
    }
    let mut report_progress = build_progress_reporter(id);
    let mut has_been_listed = false;
    membership::wait_for_status(&AdminClient::from_file(config_path)?, |status| {
        report_progress(status);
        has_been_listed |= status.get_node(id).is_some() && status.map_version > 0;
        if !has_been_listed {
            return Ok(false);
        }
        let node = status.get_node(id).with_context(|| format!("node {id} was removed"))?;
        // The controller postpones the moves of these nodes' shards.
        let is_undecided = |it: &NodeReport| {
            it.replica_count > 0 && matches!(it.health, Some(Health::Unstable | Health::Suspect))
        };
        Ok(node.health == Some(Health::Up)
            && status.is_controller_idle()
            && !status.nodes.iter().any(is_undecided))
    })
    .await?;
    print_line(format_args!("node {id} is up, and no shard is moving"))
}

pub async fn remove_node(config_path: &Path, id: NodeId) -> Result<()> {
    membership::remove_node(config_path, id, build_progress_reporter(id)).await?;
    print_line(format_args!("node {id} is removed; it can be switched off and its files deleted"))
}

pub async fn set_address(config_path: &Path, id: NodeId, address: &str) -> Result<()> {
    let kept_listen = membership::set_address(config_path, id, &parse_address(address)?).await?;
    if let Some(listen) = kept_listen {
        print_diagnostic(format_args!(
            "node-{id}.toml keeps its custom `listen = {listen:?}`; check that {address} leads there"
        ));
    }
    print_line(format_args!(
        "Node {id} has address {address}. Start it there with the new node-{id}.toml.
Copy cluster.toml to the hosts, and each node-i.toml to its node, before they next start."
    ))
}

/// Returns a function that prints the progress of node `id` whenever it has changed.
fn build_progress_reporter(id: NodeId) -> impl FnMut(&ClusterStatus) {
    let mut previous_line = String::new();
    move |status| {
        let Some(node) = status.get_node(id) else { return };
        let mut parts = vec![format!(
            "node {id} has {} shards, and {} are moving",
            node.replica_count,
            status.changes.len()
        )];
        match &node.status {
            None => parts.push("it does not answer".to_owned()),
            Some(status) if node.replica_count == 0 && status.retired_shard_count > 0 => {
                parts.push("it keeps its logs until the new members are complete".to_owned());
            }
            Some(_) => {}
        }
        parts.extend(status.list_block_reasons());
        let line = parts.join("; ");
        if line != previous_line {
            print_diagnostic(&line);
            previous_line = line;
        }
    }
}
