//! Replaces and revokes the hosts' credential during other faults, and keeps using the revoked keys.
//!
//! The hosts' histories show whether that costs them a ticket. The probes show whether a node serves a
//! key after its revocation has succeeded. Each key must be served before that, or they would prove nothing.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use pagegate_cli::admin::AdminClient;
use pagegate_cli::credentials::{CredentialOptions, create_credential, revoke_credential};
use pagegate_protocol::access::{HostIdentity, Label};
use pagegate_protocol::{NodeId, NodeInfo, Reply, Request, Role};
use pagegate_transport::{ClusterConfig, Connector, RpcClient};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

use super::FaultKind::RevokeCredential;
use super::{Nemesis, POLL_INTERVAL, PROGRESS_TIMEOUT};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const KEY_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);
/// The revoked keys that are probed. An old disk most likely lacks the latest revocations.
const PROBED_KEY_COUNT: usize = 2;

pub(super) struct Revocations {
    /// The credential that the hosts have now.
    current_id: Label,
    /// The replacement in progress, if any.
    replacements: JoinSet<Result<(Label, RevokedKey)>>,
    /// One for each probed key, oldest first. A probe ends only with a violation.
    probes: Vec<JoinHandle<Result<Infallible>>>,
}

struct RevokedKey {
    id: Label,
    connector: Connector,
    /// The connections that were served before the revocation.
    connections: Vec<(NodeId, RpcClient)>,
}

impl Default for Revocations {
    fn default() -> Self {
        let (replacements, probes) = Default::default();
        Self { current_id: HostIdentity::initial().id, replacements, probes }
    }
}

impl Drop for Revocations {
    fn drop(&mut self) {
        self.probes.iter().for_each(JoinHandle::abort);
    }
}

/// Returns whether `node` answers a query on `client`.
async fn is_served(node: NodeId, client: &mut RpcClient) -> bool {
    let query = async {
        client.send(&Request::GetMap { known_version: 0 }).await.ok()?;
        let Reply::Map(map) = client.receive().await.ok()? else { return None };
        let shard = map.iter_shards().find(|shard| map.get_members(*shard).contains(&node))?;
        let (database, config_epoch) =
            (*map.get_id_range(shard).start(), map.get_config(shard).epoch);
        client.send(&Request::Query { database, config_epoch, token: 1 }).await.ok()?;
        client.receive().await.ok()
    };
    matches!(timeout(PROBE_TIMEOUT, query).await, Ok(Some(Reply::State { .. })))
}

/// Returns a new connection to each node that serves the key of `connector`.
async fn list_served_connections(
    admin: &AdminClient,
    connector: &Connector,
) -> Vec<(NodeId, RpcClient)> {
    let probe_node = async |node: &NodeInfo| {
        let mut client =
            timeout(PROBE_TIMEOUT, RpcClient::connect(connector, node)).await.ok()?.ok()?;
        is_served(node.id, &mut client).await.then_some((node.id, client))
    };
    join_all(admin.get_map().nodes.iter().map(probe_node)).await.into_iter().flatten().collect()
}

async fn probe_revoked_key(admin: AdminClient, key: RevokedKey) -> Result<Infallible> {
    let RevokedKey { id, connector, connections } = key;
    for (node, mut client) in connections {
        let is_served = is_served(node, &mut client).await;
        ensure!(!is_served, "node {node} serves an open connection of the revoked credential {id}");
    }
    loop {
        if let Some((node, _)) = list_served_connections(&admin, &connector).await.first() {
            bail!("node {node} serves a new connection of the revoked credential {id}");
        }
        sleep(PROBE_INTERVAL).await;
    }
}

/// Gives the hosts a new credential, and revokes `id`. Faults fail the commands, so each is repeated.
async fn replace_credential(
    admin: AdminClient,
    config_path: PathBuf,
    directory: &Path,
    id: Label,
) -> Result<(Label, RevokedKey)> {
    let mut config = ClusterConfig::from_file(&config_path)?;
    let leaked_path = directory.join(format!("{id}.pem"));
    fs::copy(&config.host_credential, &leaked_path)?;
    let key_path = std::mem::replace(&mut config.host_credential, leaked_path);
    let connector = config.load_connector(Role::Host)?;
    let (new_id, new_config_path) = loop {
        let id: Label =
            format!("hosts-{:08x}", rand::random::<u32>()).parse().expect("it is a label");
        let (namespace, output_directory) =
            (Label::default_namespace(), directory.join(id.as_str()));
        let options = CredentialOptions {
            id: id.clone(),
            namespace,
            is_read_only: false,
            lifetime: KEY_LIFETIME,
        };
        match create_credential(&config_path, options, &output_directory).await {
            Ok(path) => break (id, path),
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    };
    // A host that starts while only nodes without its credential answer would fail to connect.
    let version = admin.get_cluster_status().await.map_version;
    while admin
        .get_cluster_status()
        .await
        .nodes
        .iter()
        .any(|node| node.status.as_ref().is_none_or(|it| it.map_version < version))
    {
        sleep(POLL_INTERVAL).await;
    }
    fs::rename(ClusterConfig::from_file(new_config_path)?.host_credential, key_path)?;
    let mut connections = Vec::new();
    while connections.is_empty() {
        sleep(POLL_INTERVAL).await;
        connections = list_served_connections(&admin, &connector).await;
    }
    while revoke_credential(&admin, &id, PROBE_TIMEOUT).await.is_err() {
        sleep(POLL_INTERVAL).await;
    }
    Ok((new_id, RevokedKey { id, connector, connections }))
}

impl Nemesis {
    /// Starts to replace the hosts' credential, unless that is in progress.
    pub(super) fn start_revocation(&mut self) -> Result<()> {
        if !self.revocations.replacements.is_empty() {
            return Ok(());
        }
        let (admin, config_path) =
            (self.cluster.get_admin().clone(), self.cluster.get_config_path());
        let (directory, id) = (self.directory.clone(), self.revocations.current_id.clone());
        self.write_log(&format!("credential {id} is being replaced"))?;
        let replacement =
            async move { replace_credential(admin, config_path, &directory, id).await };
        self.revocations.replacements.spawn(replacement);
        Ok(())
    }

    /// Starts to probe a key whose revocation has succeeded. Fails if a probe has been served.
    pub(super) async fn poll_revocations(&mut self) -> Result<()> {
        if let Some(probe) = self.revocations.probes.iter_mut().find(|probe| probe.is_finished()) {
            probe.await??;
        }
        let Some(result) = self.revocations.replacements.try_join_next() else { return Ok(()) };
        let (new_id, key) = result??;
        self.write_log(&format!("credential {} is revoked", key.id))?;
        self.count_fault(RevokeCredential, true);
        let Revocations { current_id, probes, .. } = &mut self.revocations;
        *current_id = new_id;
        probes.push(tokio::spawn(probe_revoked_key(self.cluster.get_admin().clone(), key)));
        probes.drain(..probes.len().saturating_sub(PROBED_KEY_COUNT)).for_each(|it| it.abort());
        Ok(())
    }

    pub(super) async fn finish_revocation(&mut self) -> Result<()> {
        let wait = async {
            while !self.revocations.replacements.is_empty() {
                self.wait_for(POLL_INTERVAL).await?;
            }
            Ok(())
        };
        let result = timeout(PROGRESS_TIMEOUT, wait).await;
        result.context("a revocation did not succeed after the faults ended")?
    }
}
