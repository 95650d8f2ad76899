//! The life cycle of a node's process: in standby until it has a cluster, and again for a restore.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_transport::NodeConfig;

use crate::server::{Exit, ServerOptions, run_server};
use crate::{Directory, DirectoryDisk, Identity, NodeError, OpenError, standby};

/// How long the last write of a stopped server may keep the data directory locked.
const UNLOCK_TIMEOUT: Duration = Duration::from_secs(60);
const UNLOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Runs a storage node until `shutdown` resolves or its disk fails. Everything acknowledged is
/// already durable, so stopping it is no different from a crash.
pub async fn run_node(
    config: NodeConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<(), NodeError> {
    let options = ServerOptions::from_config(&config)?;
    let identity = Identity {
        authority_id: config.load_authority_id()?,
        node: config.id,
        shard_count: config.shard_count,
    };
    let (mut shutdown, mut last_exit) = (std::pin::pin!(shutdown), None);
    loop {
        let timeout = if last_exit.is_some() { UNLOCK_TIMEOUT } else { Duration::ZERO };
        let is_suspended = matches!(last_exit, Some(Exit::Suspension));
        let disk = Arc::new(lock_directory(&config, timeout).await?);
        let directory = Directory::new(disk.clone());
        let map = tokio::select! {
            () = &mut shutdown => return Ok(()),
            map = standby::wait_for_cluster(&config, &directory, &identity, is_suspended) => map?,
        };
        drop(directory);
        match run_server(&config, &options, (disk, identity.clone(), map), &mut shutdown).await? {
            Exit::Shutdown => return Ok(()),
            exit => last_exit = Some(exit),
        }
    }
}

async fn lock_directory(
    config: &NodeConfig,
    timeout: Duration,
) -> Result<DirectoryDisk, OpenError> {
    let deadline = Instant::now() + timeout;
    loop {
        match DirectoryDisk::lock(&config.data_directory) {
            Err(OpenError::DirectoryInUse(_)) if Instant::now() < deadline => {}
            result => return result,
        }
        tokio::time::sleep(UNLOCK_POLL_INTERVAL).await;
    }
}
