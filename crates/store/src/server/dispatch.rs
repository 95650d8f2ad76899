//! Hands requests to the node.
//!
//! Connections decode and verify in parallel. One thread then applies all requests, so the logs
//! stay in one core's cache and the node's lock is rarely contended; see `journal/store-threads.md`.

use std::time::Duration;

use pagegate_protocol::{Request, Role};
use pagegate_replication::replica::ConnectionId;
use tokio::sync::mpsc;

use super::Server;

/// The batches that may wait for the dispatch thread. Beyond that, sockets are not read.
pub(super) const MAX_QUEUED_BATCH_COUNT: usize = 32;
const OVERLOAD_POLL_INTERVAL: Duration = Duration::from_micros(500);

/// Requests of one connection, which are handled under one lock of the node.
pub(super) struct Batch {
    pub connection: ConnectionId,
    pub role: Role,
    pub requests: Vec<Request>,
}

/// Handles batches until it receives `None` or the server stops.
pub(super) fn run_dispatch(server: &Server, mut batches: mpsc::Receiver<Option<Batch>>) {
    while let Some(Some(Batch { connection, role, mut requests })) = batches.blocking_recv() {
        while !server.is_stopped() {
            server.update_node(|node, now| {
                if !node.is_overloaded() {
                    node.get_replica().prefetch_logs(&requests);
                    requests
                        .drain(..)
                        .for_each(|request| node.handle_request(connection, role, request, now));
                }
            });
            if requests.is_empty() {
                break;
            }
            std::thread::sleep(OVERLOAD_POLL_INTERVAL);
        }
        if server.is_stopped() {
            return;
        }
    }
}
