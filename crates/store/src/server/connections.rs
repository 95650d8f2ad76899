//! The accepted connections, which carry requests and this node's replies.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::compact::{Decoded, RequestDecoder};
use pagegate_protocol::{Position, Reply, Request, Role, codec};
use pagegate_replication::replica::ConnectionId;
use pagegate_transport::{Acceptor, FrameReader, SendQueue};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::dispatch::Batch;
use super::{Server, admin};
use crate::Destination;

/// The unsent replies at which a connection's requests are no longer read or its reads started.
const MAX_QUEUED_REPLY_BYTES: usize = 256 << 20;
/// The same for all connections together. One with less than the minimum is exempt from it.
const MAX_TOTAL_REPLY_BYTES: usize = 768 << 20;
const MIN_QUEUED_REPLY_BYTES: usize = 256 << 10;
/// The requests that are handled under one lock of the node.
const REQUEST_BATCH_LENGTH: usize = 128;
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

impl Server {
    /// Queues encoded messages. They are dropped if the connection is gone; senders retry.
    pub(super) fn send_frame(&self, destination: Destination, frame: &[u8]) {
        match destination {
            Destination::Connection(id) => {
                // The copy may be long, so it is made without the lock.
                let queue = self.connections.read().get(&id).cloned();
                queue.map(|queue| queue.push(frame))
            }
            Destination::Peer(peer) if self.faults.is_partitioned(Role::Node(peer)) => None,
            Destination::Peer(peer) => self.peers.read().get(&peer).map(|link| link.send(frame)),
        };
    }

    /// Returns whether `connection` is open and may get more replies.
    pub(super) fn has_reply_space(&self, connection: ConnectionId) -> bool {
        let connections = self.connections.read();
        let count_total_bytes =
            || connections.values().map(SendQueue::get_queued_bytes).sum::<usize>();
        connections.get(&connection).map(SendQueue::get_queued_bytes).is_some_and(|bytes| {
            bytes < MIN_QUEUED_REPLY_BYTES
                || bytes < MAX_QUEUED_REPLY_BYTES && count_total_bytes() < MAX_TOTAL_REPLY_BYTES
        })
    }
}

pub(super) async fn accept_connections(
    server: Arc<Server>,
    listener: TcpListener,
    acceptor: Acceptor,
) {
    let mut tasks = JoinSet::new();
    for id in (0..).map(ConnectionId) {
        while tasks.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((stream, address)) => {
                let (server, acceptor) = (server.clone(), acceptor.clone());
                tasks.spawn(async move {
                    if let Err(error) = serve_connection(&server, id, stream, acceptor).await {
                        tracing::debug!(%address, %error, "a connection ended");
                    }
                    server.connections.write().remove(&id);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

async fn serve_connection(
    server: &Server,
    id: ConnectionId,
    stream: TcpStream,
    acceptor: Acceptor,
) -> io::Result<()> {
    let (role, connection) = acceptor.accept(stream).await?;
    let (reader, writer) = connection.into_split();
    let reader = reader.with_latency(server.faults.get_latency(role));
    // A copy of a large database must fit whole, so the limit applies before a reply is built.
    let queue = SendQueue::new(usize::MAX);
    server.connections.write().insert(id, queue.clone());
    tokio::select! {
        biased;
        () = server.faults.wait_for_disconnect(role) => Ok(()),
        // A host that closed its socket may have sent records that are still unread.
        () = async { drop(queue.write_to(writer).await); std::future::pending().await } => Ok(()),
        result = read_requests(server, id, role, reader, &queue) => result,
    }
}

async fn read_requests(
    server: &Server,
    id: ConnectionId,
    role: Role,
    mut reader: FrameReader,
    queue: &SendQueue,
) -> io::Result<()> {
    let mut decoder = RequestDecoder::default();
    while let Some(frame) = reader.read_frame().await? {
        let mut input = &frame[..];
        while !input.is_empty() {
            let mut batch = Vec::with_capacity(REQUEST_BATCH_LENGTH.min(input.len() / 32 + 1));
            for _ in 0..REQUEST_BATCH_LENGTH {
                if input.is_empty() {
                    break;
                }
                let decoded = decoder.decode_next(&frame, &mut input);
                let request = match decoded
                    .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?
                {
                    Decoded::Request(request) => request,
                    Decoded::UnknownGeneration { nonce } => {
                        queue
                            .push(&codec::encode(&Reply::Gap { nonce, head: Position::default() }));
                        continue;
                    }
                };
                match request {
                    Request::Admin { token, request } => {
                        let reply = admin::handle_request(server, role, request);
                        queue.push(&codec::encode(&Reply::Admin { token, reply }));
                    }
                    Request::Controller { token, payload } => {
                        let payload = server.handle_controller_request(role, &payload).await.into();
                        queue.push(&codec::encode(&Reply::Controller { token, payload }));
                    }
                    Request::Announce { .. } if server.is_foreign_start(role, &request).await => {}
                    request if request.is_permitted(role) => batch.push(request),
                    _ => {
                        tracing::warn!(
                            ?role,
                            "a connection sent a request that its credential does not permit"
                        );
                        return Err(io::ErrorKind::PermissionDenied.into());
                    }
                }
            }
            while !server.has_reply_space(id)
                || batch.iter().any(Request::is_bulk) && server.jobs.is_full()
            {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            if !batch.is_empty() {
                server.faults.wait_for_stall_end(role).await;
                let batch = Batch { connection: id, role, requests: batch };
                server.batches.send(Some(batch)).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
            }
        }
    }
    Ok(())
}
