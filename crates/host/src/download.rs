//! Copies a database from one replica, without fencing its owner.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::{
    DatabaseName, Head, LogState, NodeId, Page, PullRequest, Reply, Request, Transfer,
    TransferAssembler,
};
use pagegate_replication::client::OpenMode;
use pagegate_replication::export::{DatabaseCopy, HeadSearch, MAX_ABANDONMENT_DELAY, SearchStep};
use pagegate_transport::RpcClient;
use tokio::time::timeout;

use crate::error::Error;
use crate::flusher_thread::build_open_request;
use crate::query::query_database;
use crate::store_client::StoreClient;

/// How long the first replica may be silent before the export asks the quorum again, if that is
/// at most half of `open_timeout`. It doubles with each attempt.
const INITIAL_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Each export has a connection of its own, so a small one counts as this size to bound their number.
const MIN_RESERVED_BYTES: u64 = 8 << 20;

/// The pages of a database in file order. An error means that the copy is damaged.
pub type PageIterator<'a> = &'a mut dyn Iterator<Item = Result<Page, Error>>;

/// Runs on the host's runtime.
pub(crate) async fn download_database<T: Send + 'static>(
    store: Arc<StoreClient>,
    name: DatabaseName,
    write_image: impl Fn(PageIterator<'_>, u64, u64) -> Result<T, Error> + Send + Sync + 'static,
) -> Result<T, Error> {
    let write_image = Arc::new(write_image);
    let (mut nodes, mut state) = query_existing_state(&store, &name).await?;
    let _memory = store.reserve_file_memory(state.file_size.max(MIN_RESERVED_BYTES)).await;
    let deadline = Instant::now() + store.config.open_timeout;
    let mut silence_timeout = INITIAL_SILENCE_TIMEOUT.min(store.config.open_timeout / 2);
    let mut failed_nodes = Vec::new();
    loop {
        // Any node may have the head, and the copy is verified. Those that have failed come last.
        nodes.sort_by_key(|node| failed_nodes.iter().rposition(|failed| failed == node));
        let node = nodes[0];
        let reason = match pull_log(&store, node, &name, silence_timeout).await {
            Ok(transfer) => {
                let (name, write_image) = (name.clone(), write_image.clone());
                match store
                    .runtime
                    .run_blocking(move || write_transfer(transfer, state.head, name, &*write_image))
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
        failed_nodes.push(node);
        tokio::time::sleep(RETRY_INTERVAL).await;
        silence_timeout = (silence_timeout * 2).min(store.config.open_timeout);
        (nodes, state) = query_existing_state(&store, &name).await?;
    }
}

/// Returns the state of `name` at a durable head, and its shard's nodes, of which the first holds it.
pub(crate) async fn query_existing_state(
    store: &StoreClient,
    name: &DatabaseName,
) -> Result<(Vec<NodeId>, LogState), Error> {
    let (flusher, start) = (store.select_flusher(), Instant::now());
    let mut search = HeadSearch::default();
    while start.elapsed() < store.config.open_timeout + MAX_ABANDONMENT_DELAY {
        let query_time = start.elapsed();
        let query = query_database(store, flusher, name, |votes, nodes| {
            Some((search.advance(votes, query_time, start.elapsed())?, nodes.to_vec()))
        });
        match query.await {
            Ok((SearchStep::Copy { state, .. }, _)) if !state.exists => {
                return Err(Error::NotFound(name.clone()));
            }
            Ok((SearchStep::Copy { slot, state }, mut nodes)) => {
                nodes.rotate_left(slot);
                return Ok((nodes, *state));
            }
            Ok((SearchStep::Recover { abandoned }, _)) => {
                let request = build_open_request(name.clone(), OpenMode::Recover { abandoned });
                // The next query shows whether this open or a rival has decided the log.
                drop(
                    flusher.open(request, store.config.open_timeout, store.create_account()).await,
                );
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
    store: &StoreClient,
    node: NodeId,
    name: &DatabaseName,
    silence_timeout: Duration,
) -> io::Result<Transfer> {
    let node = store
        .cluster
        .resolve_node(node)
        .ok_or_else(|| io::Error::other("it was removed from the cluster"))?;
    let connection = timeout(silence_timeout, RpcClient::connect(&store.connector, &node)).await?;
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

/// Writes the image, or returns [`Error::Unavailable`] if `transfer` is damaged or lacks `head`.
fn write_transfer<T>(
    transfer: Transfer,
    head: Head,
    name: DatabaseName,
    write_image: impl Fn(PageIterator<'_>, u64, u64) -> Result<T, Error>,
) -> Result<T, Error> {
    let copy = DatabaseCopy::from_transfer(transfer, head)
        .ok_or_else(|| Error::Unavailable("its copy is malformed or out of date".into()))?;
    if !copy.state.exists {
        return Err(Error::NotFound(name));
    }
    let describe = |page_index| Error::Unavailable(format!("its page {page_index} is damaged"));
    write_image(
        &mut copy.iter_pages().map(|page| page.map_err(describe)),
        copy.state.file_size,
        head.position.hash,
    )
}
