//! Asks peers for their status on the links that the node has anyway, so that a scrape of its metrics
//! opens no connection.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use pagegate_protocol::admin::{AdminReply, AdminRequest};
use pagegate_protocol::health::NodeStatuses;
use pagegate_protocol::{NodeId, Request, codec};
use pagegate_transport::request_confirmed_status;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::{Server, admin};

/// The requests that wait for a peer's reply, by token.
#[derive(Default)]
pub(super) struct StatusRequests {
    last_token: AtomicU64,
    senders: Mutex<HashMap<u64, oneshot::Sender<AdminReply>>>,
}

impl StatusRequests {
    pub fn handle_reply(&self, token: u64, reply: AdminReply) {
        self.senders.lock().remove(&token).map(|sender| sender.send(reply));
    }
}

/// Returns the status of each of `ids`, which may include the node's `own_id`.
pub(super) async fn poll_peer_statuses(
    server: &Arc<Server>,
    own_id: NodeId,
    ids: impl IntoIterator<Item = NodeId>,
    timeout: Duration,
) -> NodeStatuses {
    let calls = ids.into_iter().map(|id| {
        let server = server.clone();
        let call = request_confirmed_status(async move || match id == own_id {
            true => Ok(AdminReply::Status(Box::new(admin::get_status(&server)))),
            false => request_status(&server, id).await,
        });
        async move {
            let result = tokio::time::timeout(timeout, call).await;
            let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
            (id, result.map_err(|error| format!("node {id}: {error}")))
        }
    });
    let statuses = calls.collect::<JoinSet<_>>().join_all().await.into_iter().collect();
    server.monitor.status_requests.senders.lock().retain(|_, sender| !sender.is_closed());
    statuses
}

async fn request_status(server: &Server, peer: NodeId) -> io::Result<AdminReply> {
    let requests = &server.monitor.status_requests;
    let (token, (sender, reply)) = (requests.last_token.fetch_add(1, Relaxed), oneshot::channel());
    requests.senders.lock().insert(token, sender);
    let request = codec::encode(&Request::Admin { token, request: AdminRequest::GetStatus });
    if !server.peers.read().get(&peer).is_some_and(|link| link.send(&request)) {
        return Err(io::ErrorKind::NotConnected.into());
    }
    reply.await.map_err(io::Error::other)
}
