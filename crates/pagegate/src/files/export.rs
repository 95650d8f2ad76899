//! Copies a database from one replica, without fencing its owner.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::{
    DatabaseName, Head, LogState, NodeId, PullRequest, Reply, Request, Transfer, TransferAssembler,
};
use pagegate_replication::client::OpenMode;
use pagegate_replication::export::{DatabaseCopy, HeadSearch, MAX_ABANDONMENT_DELAY, SearchStep};
use pagegate_transport::RpcClient;
use tokio::time::timeout;

use super::target::{CancellationGuard, WritePermit, check_target, write_database};
use crate::Error;
use crate::flusher_thread::build_open_request;
use crate::query::query_database;
use crate::services::Services;

/// How long the first replica may be silent before the export asks the quorum again. It doubles
/// with each attempt.
const INITIAL_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Each export has a connection of its own, so a small one counts as this size to bound their number.
const MIN_RESERVED_BYTES: u64 = 8 << 20;

/// The target does not change after the future has been dropped.
pub(crate) async fn export_database(
    services: &Arc<Services>,
    name: DatabaseName,
    path: PathBuf,
) -> Result<(), Error> {
    let permit = WritePermit::default();
    let _guard = CancellationGuard(permit.clone());
    services.run_task(copy_database(services.clone(), name, path, permit)).await
}

/// Runs on the host's runtime.
async fn copy_database(
    services: Arc<Services>,
    name: DatabaseName,
    path: PathBuf,
    permit: WritePermit,
) -> Result<(), Error> {
    check_target(&path)?;
    let (mut node, mut state) = query_existing_state(&services, &name).await?;
    let _memory = services.reserve_file_memory(state.file_size.max(MIN_RESERVED_BYTES)).await;
    let deadline = Instant::now() + services.config.open_timeout;
    let mut silence_timeout = INITIAL_SILENCE_TIMEOUT;
    loop {
        let reason = match pull_log(&services, node, &name, silence_timeout).await {
            Ok(transfer) => {
                let (name, path, permit) = (name.clone(), path.clone(), permit.clone());
                match services
                    .run_blocking(move || {
                        write_transfer(transfer, state.head, name, &path, &permit)
                    })
                    .await
                {
                    Err(Error::Unavailable(reason)) => reason,
                    result => return result,
                }
            }
            Err(error) => error.to_string(),
        };
        if Instant::now() >= deadline {
            return Err(Error::Unavailable(format!("cannot copy from node {node}: {reason}")));
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
        silence_timeout = (silence_timeout * 2).min(services.config.open_timeout);
        (node, state) = query_existing_state(&services, &name).await?;
    }
}

/// Returns the state of `name` at a durable head, and a node that holds it.
async fn query_existing_state(
    services: &Services,
    name: &DatabaseName,
) -> Result<(NodeId, LogState), Error> {
    let (flusher, start) = (services.select_flusher(), Instant::now());
    let mut search = HeadSearch::default();
    while start.elapsed() < services.config.open_timeout + MAX_ABANDONMENT_DELAY {
        let query_time = start.elapsed();
        let query = query_database(services, flusher, name, |votes, nodes| {
            Some((search.advance(votes, query_time, start.elapsed())?, nodes.to_vec()))
        });
        match query.await {
            Ok((SearchStep::Copy { state, .. }, _)) if !state.exists => {
                return Err(Error::NotFound(name.clone()));
            }
            Ok((SearchStep::Copy { slot, state }, nodes)) => return Ok((nodes[slot], *state)),
            Ok((SearchStep::Recover { abandoned }, _)) => {
                let request = build_open_request(name.clone(), OpenMode::Recover { abandoned });
                // The next query shows whether this open or a rival has decided the log.
                drop(flusher.open(request, services.create_account()).await);
            }
            Ok((SearchStep::Restart, _)) => {}
            Err(Error::Unavailable(_)) if search.is_waiting_for_open() => {}
            Err(Error::Unavailable(_)) if search.has_quorum() => break,
            Err(error) => return Err(error),
        }
    }
    Err(Error::Unavailable(
        "the replicas did not confirm within open_timeout that the last commit is durable".into(),
    ))
}

async fn pull_log(
    services: &Services,
    node: NodeId,
    name: &DatabaseName,
    silence_timeout: Duration,
) -> io::Result<Transfer> {
    let node = services
        .cluster
        .resolve_node(node)
        .ok_or_else(|| io::Error::other("it was removed from the cluster"))?;
    let connection =
        timeout(silence_timeout, RpcClient::connect(&services.connector, &node)).await?;
    let mut client = connection.map_err(io::Error::other)?;
    let request =
        Request::Pull { database: name.to_id(), token: 1, request: PullRequest::default() };
    timeout(silence_timeout, client.send(&request)).await??;
    let mut assembler = TransferAssembler::default();
    loop {
        match timeout(silence_timeout, client.receive()).await?? {
            Reply::Transfer { part, .. } => {
                if let Some(transfer) = assembler.add_part(part) {
                    return Ok(transfer);
                }
            }
            Reply::Unavailable { reason, .. } => return Err(io::Error::other(reason)),
            _ => {}
        }
    }
}

/// Writes the file, or returns [`Error::Unavailable`] if `transfer` is damaged or lacks `head`.
fn write_transfer(
    transfer: Transfer,
    head: Head,
    name: DatabaseName,
    path: &Path,
    permit: &WritePermit,
) -> Result<(), Error> {
    let copy = DatabaseCopy::from_transfer(transfer, head)
        .ok_or_else(|| Error::Unavailable("its copy is malformed or out of date".into()))?;
    if !copy.state.exists {
        return Err(Error::NotFound(name));
    }
    let describe = |page_index| Error::Unavailable(format!("its page {page_index} is damaged"));
    let pages = copy.iter_pages().map(|page| page.map_err(describe));
    write_database(path, pages, copy.state.file_size, head.position.hash as u32, permit)
}
