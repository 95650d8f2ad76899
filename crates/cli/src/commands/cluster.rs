//! `cluster up` and `cluster init`.

use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use pagegate_archive::ArchiveUrl;
use pagegate_protocol::{NodeId, NodeInfo, REPLICA_COUNT};
use pagegate_transport::ClusterConfig;

use super::arguments::{InitArguments, UpArguments};
use super::output::{print_diagnostic, print_line};
use crate::cluster_files::{ClusterDirectory, ClusterSpecification, build_archive_table};
use crate::local_cluster::{ArchiveSetting, LocalCluster, LocalClusterOptions, POLL_INTERVAL};
use crate::process::listen_for_shutdown;

/// How often a cluster that cannot serve yet says why.
const WAIT_REPORT_INTERVAL: Duration = Duration::from_secs(5);

pub async fn run_local_cluster(arguments: UpArguments) -> Result<()> {
    let shutdown = pin!(listen_for_shutdown()?);
    let config_path = ClusterDirectory::new(&arguments.data_dir).get_config_path();
    let node_count = match arguments.nodes {
        Some(node_count) => node_count,
        None if config_path.exists() => ClusterConfig::from_file(config_path)?.nodes.len(),
        None => REPLICA_COUNT,
    };
    let mut cluster = LocalCluster::spawn(LocalClusterOptions {
        node_count,
        base_port: arguments.base_port,
        latency: arguments.latency.unwrap_or_default(),
        fault_injection: !arguments.no_fault_injection,
        archive: match arguments.archive {
            Some(url) => ArchiveSetting::Table(build_absolute_archive_table(url)?),
            None if arguments.no_archive => ArchiveSetting::Disabled,
            None => ArchiveSetting::Default,
        },
        ..LocalClusterOptions::new(std::env::current_exe()?, arguments.data_dir)
    })?;
    let result = tokio::select! {
        biased;
        () = shutdown => Ok(()),
        result = supervise_nodes(&mut cluster) => result,
    };
    cluster.stop().await;
    result
}

/// Reports when the cluster can serve, and then each node that exits. It has no timeout, because
/// an operator needs the nodes running to recover a shard that waits.
async fn supervise_nodes(cluster: &mut LocalCluster) -> Result<()> {
    let mut reported_at = Instant::now();
    let mut config_text = None;
    while let Some(reason) = cluster.find_wait_reason().await? {
        follow_config(cluster, &mut config_text);
        if reported_at.elapsed() > WAIT_REPORT_INTERVAL {
            print_diagnostic(format_args!("starting: {reason}"));
            reported_at = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let (node_count, config_path) = (cluster.get_node_count(), cluster.get_config_path());
    print_line(format_args!(
        "cluster ready with {node_count} nodes: PAGEGATE_CLUSTER={}",
        config_path.display()
    ))?;
    loop {
        follow_config(cluster, &mut config_text);
        for (index, status) in cluster.reap_exited_nodes() {
            print_diagnostic(format_args!(
                "node {index} exited ({status}); to restart it, run: pagegate store --config {:?}",
                cluster.get_node_config_path(index)
            ));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Starts and stops nodes when `add-node` or `remove-node` has changed `cluster.toml`.
fn follow_config(cluster: &mut LocalCluster, previous_text: &mut Option<String>) {
    let text = std::fs::read_to_string(cluster.get_config_path()).ok();
    if text != *previous_text
        && let Err(error) = cluster.synchronize_nodes()
    {
        print_diagnostic(format_args!("cannot apply the change of cluster.toml: {error:#}"));
    }
    *previous_text = text;
}

pub fn initialize_cluster(arguments: InitArguments) -> Result<()> {
    let nodes = arguments.nodes.iter().zip(0..).map(|(text, id)| parse_node(text, NodeId(id)));
    let specification = ClusterSpecification {
        nodes: nodes.collect::<Result<_>>()?,
        shard_count: arguments.shards,
        ranges_per_node: arguments.ranges_per_node,
        listens_on_all_interfaces: true,
        data_root: arguments.data_dir.map(std::path::absolute).transpose()?,
        latency: arguments.latency.unwrap_or_default(),
        fault_injection: arguments.fault_injection,
        storage: None,
        controller: None,
        archive: arguments.archive.map(build_absolute_archive_table).transpose()?,
    };
    ClusterDirectory::new(&arguments.output_dir).initialize(&specification)?;
    if specification.archive.is_none() {
        print_diagnostic(
            "The cluster has no archive, so no database can be restored to an earlier point. To keep \
             one, pass --archive URL, or add [archive] with a url to each node-i.toml.",
        );
    }
    print_line(format_args!(
        "Wrote a cluster of {} nodes to {}. Copy these files, with their relative paths:
  to node i:     node-i.toml   credentials/ca.pem  credentials/node-i.pem
  to each host:  cluster.toml  credentials/ca.pem  credentials/host.pem
  to operators:  the files of a host, and credentials/admin.pem
credentials/ca.key signs new credentials; no running process needs it.
Start node i with: pagegate store --config node-i.toml
Then run `pagegate cluster create` once, before you copy cluster.toml.",
        specification.nodes.len(),
        arguments.output_dir.display()
    ))
}

/// A directory on the command line is relative to the current one.
fn build_absolute_archive_table(url: ArchiveUrl) -> Result<toml::Table> {
    Ok(build_archive_table(match url {
        ArchiveUrl::Directory(path) => ArchiveUrl::Directory(std::path::absolute(path)?),
        url => url,
    }))
}

fn parse_node(text: &str, id: NodeId) -> Result<NodeInfo> {
    let (address, zone) = parse_location(text)?;
    Ok(NodeInfo { id, address, zone })
}

/// Returns the address and the zone in the value of `--node`.
pub fn parse_location(text: &str) -> Result<(String, String)> {
    let (address, zone) = text
        .split_once('@')
        .filter(|(_, zone)| !zone.is_empty())
        .with_context(|| format!("--node {text:?} is not HOST:PORT@ZONE"))?;
    Ok((parse_address(address)?, zone.to_owned()))
}

/// Refuses an IPv6 address without brackets, whose last group could be taken for the port.
pub fn parse_address(address: &str) -> Result<String> {
    anyhow::ensure!(
        address.matches(':').count() < 2 || address.starts_with('['),
        "address {address:?} is not HOST:PORT; write an IPv6 address in brackets, as in [::1]:7400"
    );
    Ok(address.to_owned())
}
