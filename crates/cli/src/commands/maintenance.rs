//! `cluster wait-ready`, `cluster declare-intact` and `cluster renew-certificates`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use pagegate_controller::message::format_nodes;
use pagegate_fs::Access;
use pagegate_protocol::health::LAG_DETECTION_TIME;
use pagegate_protocol::{NodeId, Role};
use pagegate_transport::ClusterConfig;
use pagegate_transport::credentials::Credential;

use super::output::{print_diagnostic, print_line};
use crate::admin::AdminClient;
use crate::cluster_files::ClusterDirectory;
use crate::cluster_status::ClusterStatus;
use crate::config_file::replace_file;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long the cluster must stay ready. It exceeds the longest delay before a host reconnects.
const STABLE_DURATION: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// Returns once any one node can be stopped without stopping a shard, or once `node` is ready. The
/// replicas then have every commit that was durable at the call.
pub async fn wait_until_ready(
    admin: &AdminClient,
    node: Option<NodeId>,
    timeout: Duration,
) -> Result<()> {
    let start_time = Instant::now();
    let (mut report_time, mut ready_since) = (start_time, None);
    let mut reachable_since = start_time;
    loop {
        let status = admin.get_cluster_status().await;
        let reason = match node {
            Some(id) => find_node_reason(&status, id)?,
            None => find_not_ready_reason(&status),
        };
        let mut members = (status.nodes.iter())
            .filter(|it| it.replica_count > 0 && node.is_none_or(|id| id == it.id));
        if members.any(|it| it.status.is_none() || it.problem.is_some()) {
            reachable_since = Instant::now();
        }
        let describe = |reason| match &status.next_step {
            Some(step) => format!("{reason}; to end the wait: {step}"),
            None => reason,
        };
        match reason.map(describe) {
            None if ready_since.get_or_insert_with(Instant::now).elapsed() >= STABLE_DURATION
                && reachable_since.elapsed() >= LAG_DETECTION_TIME =>
            {
                return match node {
                    Some(id) => print_line(format_args!("ready: node {id} has complete replicas")),
                    None => print_line("ready: every shard has three complete replicas"),
                };
            }
            None => {}
            Some(reason) => {
                ready_since = None;
                let is_ending = node.is_none()
                    && status.is_only_comparing
                    && start_time.elapsed() < timeout.saturating_add(2 * LAG_DETECTION_TIME);
                ensure!(
                    is_ending || start_time.elapsed() < timeout,
                    "not ready within {timeout:?}: {reason}"
                );
                if report_time.elapsed() >= REPORT_INTERVAL {
                    print_diagnostic(format_args!("waiting: {reason}"));
                    report_time = Instant::now();
                }
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A controller without a leader moves no shard, and a restart may be what it needs.
fn find_not_ready_reason(status: &ClusterStatus) -> Option<String> {
    let is_changing = status.controller.is_some() && !status.is_controller_idle();
    let describe = || "the controller is moving shards or changing its voters".to_owned();
    let reason = status.not_ready_reason.clone().or_else(|| is_changing.then(describe));
    // Before the first map, only the controller knows what the cluster waits for.
    reason.map(|it| {
        if status.map_version == 0 {
            [vec![it], status.list_block_reasons()].concat().join("; ")
        } else {
            it
        }
    })
}

fn find_node_reason(status: &ClusterStatus, id: NodeId) -> Result<Option<String>> {
    let node = status.get_node(id).with_context(|| format!("the cluster has no node {id}"))?;
    let Some(own) = &node.status else { return Ok(node.error.clone()) };
    let is_behind = own.map_version < status.map_version;
    let reason = (own.find_not_ready_reason().or(node.problem.clone()))
        .or_else(|| is_behind.then(|| "it has not received the newest cluster map".to_owned()));
    Ok(reason.map(|reason| format!("node {id}: {reason}")))
}

/// Declares every node that answers intact, and returns once no shard is unavailable.
pub async fn declare_reachable_intact(admin: &AdminClient) -> Result<()> {
    let (ids, replica_count) = admin.declare_reachable_intact().await?;
    let nodes = format_nodes(&ids);
    print_line(format_args!("declared the disks of {nodes} intact, for {replica_count} replicas"))?;
    admin.wait_until_available().await?;
    print_line("every shard is available")
}

/// Replaces each credential file of the directory of `config_path` atomically. It needs no running
/// node and no valid credential, and can be repeated.
pub async fn renew_certificates(config_path: &Path, day_count: u32) -> Result<()> {
    let config = ClusterConfig::from_file(config_path)?;
    let directory = ClusterDirectory::from_config_path(config_path);
    let authority = directory.load_authority(&config)?;
    let lifetime = Duration::from_secs(24 * 3600) * day_count;
    let renew_credential = |role, path: &Path| {
        // A host's file keeps its credential, and with that any revocation.
        let current = Credential::load(&config.ca, path, role);
        let identity = current.map_or(role.into(), |credential| credential.identity);
        let pem = authority.issue_credential(identity, lifetime)?;
        replace_file(path, &pem, Access::Private)
    };
    renew_credential(Role::Host, &config.host_credential)?;
    if let Some(path) = &config.admin_credential {
        renew_credential(Role::Admin, path)?;
    }
    // The cluster also knows the nodes that were added through another copy of the configuration.
    let status = AdminClient::from_file(config_path)?.get_cluster_status().await;
    let listed_ids = config.nodes.iter().map(|node| node.id);
    let ids: BTreeSet<_> = listed_ids.chain(status.nodes.iter().map(|node| node.id)).collect();
    for role in ids.iter().copied().map(Role::Node) {
        renew_credential(role, &directory.get_credential_path(role))?;
    }
    print_line(format_args!(
        "Renewed the credentials of hosts, operators and {} nodes until {}. Copy
  to node i:     credentials/node-i.pem
  to each host:  credentials/host.pem
  to operators:  credentials/host.pem  credentials/admin.pem
Running processes use the new files for their next connections, without a restart.",
        ids.len(),
        humantime::format_rfc3339_seconds(SystemTime::now() + lifetime)
    ))
}
