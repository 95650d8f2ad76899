//! Creates, revokes and lists the host credentials of a running cluster.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use pagegate_controller::message::{OperatorRequest, format_nodes};
use pagegate_fs::{Access, create_directory};
use pagegate_protocol::access::{CredentialEntry, HostIdentity, Label};
use pagegate_protocol::{NodeId, Role};
use pagegate_transport::credentials::Authority;
use pagegate_transport::{ClusterConfig, Identity};

use crate::admin::AdminClient;
use crate::cluster_files::{CA_CERTIFICATE_PATH, CREDENTIALS_DIRECTORY, ClusterDirectory};
use crate::cluster_status::{ClusterStatus, NodeReport};
use crate::config_file::{replace_file, write_config};
use crate::membership::call_leader;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a creation waits for the reachable nodes to learn of the credential.
const CREATION_TIMEOUT: Duration = Duration::from_secs(10);

/// What a new credential may do, and for how long.
#[derive(Clone, Debug)]
pub struct CredentialOptions {
    pub id: Label,
    pub namespace: Label,
    pub is_read_only: bool,
    pub lifetime: Duration,
}

fn read_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Registers a credential, and writes a host's files into `output_directory`. Returns the path of
/// its configuration. It overwrites nothing, and after an error it leaves none of its files.
pub async fn create_credential(
    config_path: &Path,
    options: CredentialOptions,
    output_directory: &Path,
) -> Result<PathBuf> {
    let CredentialOptions { id, namespace, is_read_only, lifetime } = options;
    let config = ClusterConfig::from_file(config_path)?;
    config.load_credential(Role::Admin)?;
    let authority = ClusterDirectory::from_config_path(config_path).load_authority(&config)?;
    let output_path = ClusterDirectory::new(output_directory).get_config_path();
    let credentials_path = output_directory.join(CREDENTIALS_DIRECTORY);
    for path in [&output_path, &credentials_path] {
        ensure!(!path.exists(), "{path:?} exists; a new credential needs its own directory");
    }
    create_directory(output_directory)
        .and_then(|()| DirBuilder::new().mode(0o700).create(&credentials_path))
        .with_context(|| format!("cannot create {credentials_path:?}"))?;
    let identity =
        HostIdentity { id, namespace, is_read_only, creation_time_ms: read_unix_time_ms() };
    // The key is useless until the controller has its identity, so the files come first.
    let write_and_register = async {
        write_host_files(config, &authority, (&identity, lifetime), output_directory)?;
        let admin = AdminClient::from_file(config_path)?;
        let version: u64 = call_leader(&admin, OperatorRequest::CreateCredential(identity)).await?;
        anyhow::Ok((admin, version))
    };
    let (admin, version) = write_and_register.await.inspect_err(|_| {
        let _ = fs::remove_file(&output_path);
        let _ = fs::remove_dir_all(&credentials_path);
    })?;
    let start_time = Instant::now();
    let is_behind = |node: &NodeReport| {
        node.status.as_ref().is_some_and(|it| it.standby.is_none() && it.map_version < version)
    };
    while admin.get_cluster_status().await.nodes.iter().any(is_behind)
        && start_time.elapsed() < CREATION_TIMEOUT
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(output_path)
}

fn write_host_files(
    config: ClusterConfig,
    authority: &Authority,
    (identity, lifetime): (&HostIdentity, Duration),
    output_directory: &Path,
) -> Result<()> {
    let directory = ClusterDirectory::new(output_directory);
    authority.write_certificate(&output_directory.join(CA_CERTIFICATE_PATH))?;
    let pem = authority.issue_credential(Identity::Host(identity.clone()), lifetime)?;
    replace_file(&directory.get_credential_path(Role::Host), &pem, Access::Private)?;
    let config = ClusterConfig {
        ca: CA_CERTIFICATE_PATH.into(),
        host_credential: ClusterDirectory::new("").get_credential_path(Role::Host),
        admin_credential: None,
        ..config
    };
    write_config(&directory.get_config_path(), &config)
}

/// Returns the processes that have fsynced map `version`, each as its node and its nonce.
fn list_confirmations(status: &ClusterStatus, version: u64) -> BTreeSet<(NodeId, u64)> {
    let statuses = status.nodes.iter().filter_map(|node| Some((node.id, node.status.as_ref()?)));
    let confirmed = statuses.filter(|(_, status)| status.map_version >= version);
    confirmed.map(|(id, status)| (id, status.process_nonce)).collect()
}

/// Revokes credential `id`, and succeeds once no node can accept it again. It can be repeated.
///
/// The same process of each node must confirm two consecutive rounds. All nodes then had the
/// revocation at one instant, so any later start learns it from a peer. After a single round, a node
/// could have returned with an old disk and asked its peers before they had it.
pub async fn revoke_credential(admin: &AdminClient, id: &Label, timeout: Duration) -> Result<()> {
    let request =
        OperatorRequest::RevokeCredential { id: id.clone(), time_ms: read_unix_time_ms() };
    let version: u64 = call_leader(admin, request).await?;
    let (start_time, mut previous) = (Instant::now(), BTreeSet::new());
    loop {
        let is_last_round = start_time.elapsed() >= timeout;
        let status = admin.get_cluster_status().await;
        let current = list_confirmations(&status, version);
        let confirmed: BTreeSet<_> = current.intersection(&previous).map(|(id, _)| *id).collect();
        let nodes = status.nodes.iter().filter(|node| !confirmed.contains(&node.id));
        let unconfirmed: Vec<_> = nodes.collect();
        if unconfirmed.is_empty() {
            return Ok(());
        } else if is_last_round && current.is_subset(&previous) {
            let ids: Vec<_> = unconfirmed.iter().map(|node| node.id).collect();
            let error = unconfirmed.iter().find_map(|node| node.error.as_deref());
            bail!(
                "credential {:?} is revoked, but {} may still accept it ({}); start or remove each \
                 of those nodes, and run this command again",
                id.as_str(),
                format_nodes(&ids),
                error.unwrap_or("the revocation is not on its disk yet")
            );
        }
        previous = current;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the credentials in the newest map that a node has.
pub async fn list_credentials(config_path: &Path) -> Result<Vec<CredentialEntry>> {
    // A node sends a host its map without the credentials.
    ClusterConfig::from_file(config_path)?.load_credential(Role::Admin)?;
    let admin = AdminClient::from_file(config_path)?;
    let status = admin.get_cluster_status().await;
    let error = status.nodes.iter().find_map(|node| node.error.as_deref());
    ensure!(
        status.map_version > 0,
        "no storage node has the cluster map: {}",
        error.unwrap_or("all are in standby")
    );
    Ok(admin.get_map().access.list_credentials())
}
