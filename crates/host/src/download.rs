//! Copies a database from one replica, without fencing its owner.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pagegate_protocol::{
    DatabaseName, LogState, NodeId, Reply, Request, Transfer, TransferAssembler,
};
use pagegate_replication::database_copy::{DatabaseCopy, TransferError};
use pagegate_replication::export::{HeadSearch, MAX_ABANDONMENT_DELAY, SearchStep};
use pagegate_replication::page_copy::PageStorage;
use tokio::time::timeout;

use crate::error::Error;
use crate::query::query_database;
use crate::store_client::StoreClient;
use crate::store_connector::StoreConnection;

/// How long the first replica may be silent before the export asks the quorum again, if that is
/// at most half of `open_timeout`. It doubles with each attempt.
const INITIAL_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// How long an open may be in progress before the nodes are asked to watch it, and between requests.
const DECISION_INTERVAL: Duration = Duration::from_millis(500);

/// The bytes that a download collects before it stores them.
const BUFFER_BYTES: usize = 1 << 20;

/// Where a download stores its pages.
pub trait DownloadTarget: Send + 'static {
    type Storage: PageStorage;
    type Output: Send + 'static;

    fn get_storage(&mut self) -> &mut Self::Storage;

    /// Returns the reason for which a write has failed.
    fn take_error(&mut self) -> Error;

    /// Ends the download. The target has every page of `state`, whose head is a whole commit.
    fn finish(self, state: &LogState) -> Result<Self::Output, Error>;
}

/// Runs on the host's runtime.
pub(crate) async fn download_database<T: DownloadTarget>(
    store: Arc<StoreClient>,
    name: DatabaseName,
    create_target: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T::Output, Error> {
    let _permit = store.admit_transfer().await;
    let query_state = async || match query_durable_state(&store, &name).await? {
        (_, LogState { exists: false, .. }) => Err(Error::NotFound(name.clone())),
        result => Ok(result),
    };
    let (mut nodes, mut state) = query_state().await?;
    let mut download = (DatabaseCopy::default(), store.runtime.run_blocking(create_target).await?);
    let deadline = Instant::now() + store.config.open_timeout;
    let mut silence_timeout = INITIAL_SILENCE_TIMEOUT.min(store.config.open_timeout / 2);
    let mut failed_nodes = Vec::new();
    loop {
        // Any node may have the head, and the copy is verified. Those that have failed come last.
        nodes.sort_by_key(|node| failed_nodes.iter().rposition(|failed| failed == node));
        let node = nodes[0];
        let result;
        download.0.start_transfer(&state);
        (download, result) = pull_log(&store, node, &name, silence_timeout, download).await;
        let reason = match result {
            Ok(LogState { exists: false, .. }) => return Err(Error::NotFound(name.clone())),
            Ok(_) => {
                let (state, target) = (download.0.into_committed_state(), download.1);
                return store.runtime.run_blocking(move || target.finish(&state)).await;
            }
            Err(PullError::Transfer(TransferError::StorageFailed)) => {
                return Err(download.1.take_error());
            }
            Err(PullError::Transfer(TransferError::CancelledChunks)) => continue,
            Err(reason) => reason,
        };
        if Instant::now() >= deadline {
            return Err(Error::Unavailable(format!("cannot copy from node {node}: {reason}")));
        }
        failed_nodes.push(node);
        tokio::time::sleep(RETRY_INTERVAL).await;
        silence_timeout = (silence_timeout * 2).min(store.config.open_timeout);
        (nodes, state) = query_state().await?;
    }
}

/// Returns the state of `name` at a durable head, and its shard's nodes, of which the first holds it.
pub(crate) async fn query_durable_state(
    store: &StoreClient,
    name: &DatabaseName,
) -> Result<(Vec<NodeId>, LogState), Error> {
    let (flusher, start) = (store.select_flusher(), Instant::now());
    let (mut search, mut request_time) = (HeadSearch::default(), start);
    while start.elapsed() < store.config.open_timeout + MAX_ABANDONMENT_DELAY {
        let query_time = start.elapsed();
        let query = query_database(store, flusher, name, |votes, nodes| {
            let step = search.advance(votes, query_time, start.elapsed());
            // A reader takes no generation, so the nodes decide what an abandoned open has left.
            if search.is_waiting_for_open() && request_time.elapsed() >= DECISION_INTERVAL {
                request_time = Instant::now();
                let (exchange, database) = (flusher.start_exchange(), name.to_id());
                nodes
                    .iter()
                    .for_each(|node| exchange.send(*node, Request::DecideTail { database }));
            }
            Some((step?, nodes.to_vec()))
        });
        match query.await {
            Ok((SearchStep::Copy { slot, state }, mut nodes)) => {
                nodes.rotate_left(slot);
                return Ok((nodes, *state));
            }
            Ok((SearchStep::Restart | SearchStep::Recover { .. }, _)) => {}
            Err(Error::Unavailable(_)) if search.is_waiting_for_open() => {}
            Err(Error::Unavailable(_)) if search.has_quorum() => break,
            Err(error) => return Err(error),
        }
    }
    Err(Error::Unavailable(
        "the replicas did not confirm within open_timeout that the last commit is durable".into(),
    ))
}

#[derive(Debug, thiserror::Error)]
enum PullError {
    #[error(transparent)]
    Connection(#[from] io::Error),
    #[error(transparent)]
    Transfer(#[from] TransferError),
}

/// Stores the log of `node` in `target`, up to the head that `copy` expects.
async fn pull_log<T: DownloadTarget>(
    store: &StoreClient,
    node: NodeId,
    name: &DatabaseName,
    silence_timeout: Duration,
    (mut copy, mut target): (DatabaseCopy, T),
) -> ((DatabaseCopy, T), Result<LogState, PullError>) {
    let mut pull = match Pull::start(store, node, name, silence_timeout).await {
        Ok(pull) => pull,
        Err(error) => return ((copy, target), Err(error.into())),
    };
    loop {
        let received = match pull.receive_parts().await {
            Ok(parts) => parts,
            Err(error) => return ((copy, target), Err(error.into())),
        };
        store.transferred_bytes.fetch_add(received.0.count_bytes() as u64, Relaxed);
        let apply = move || (copy.apply_transfer(received, target.get_storage()), copy, target);
        let result;
        (result, copy, target) = store.runtime.run_blocking(apply).await;
        if let Some(result) = result.transpose() {
            return ((copy, target), result.map_err(Into::into));
        }
    }
}

/// A request for a whole log, on a connection of its own. The node sends as fast as that is read.
struct Pull {
    client: StoreConnection,
    assembler: TransferAssembler,
    silence_timeout: Duration,
}

impl Pull {
    async fn start(
        store: &StoreClient,
        node: NodeId,
        name: &DatabaseName,
        silence_timeout: Duration,
    ) -> io::Result<Self> {
        let node = store
            .cluster
            .resolve_node(node)
            .ok_or_else(|| io::Error::other("it was removed from the cluster"))?;
        let connection = timeout(silence_timeout, store.connector.connect(&node)).await?;
        let mut client = connection.map_err(io::Error::other)?;
        let request = Request::Pull { database: name.to_id(), token: 1 };
        timeout(silence_timeout, client.send(&request)).await??;
        Ok(Self { client, assembler: TransferAssembler::default(), silence_timeout })
    }

    /// Returns about [`BUFFER_BYTES`] of the transfer, and whether that is its end.
    async fn receive_parts(&mut self) -> io::Result<(Transfer, bool)> {
        while self.assembler.count_bytes() < BUFFER_BYTES {
            match timeout(self.silence_timeout, self.client.receive()).await?? {
                Reply::Transfer { part, .. } => {
                    if let Some(transfer) = self.assembler.add_part(part) {
                        return Ok((transfer, true));
                    }
                }
                Reply::Unavailable { reason, .. } => return Err(io::Error::other(reason)),
                _ => {}
            }
        }
        Ok((self.assembler.take_received(), false))
    }
}
