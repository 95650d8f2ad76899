//! Accepts connections, and runs each on the threads of its kind of traffic.
//!
//! Handshakes, peers, operators and the connections on which hosts read pages run on the general
//! runtime. Only a host's other connections run on the commit threads.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pagegate_protocol::Role;
use pagegate_replication::replica::ConnectionId;
use pagegate_transport::{Acceptor, Client, Connection};
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::Server;
use super::commit_threads::CommitThreads;
use super::requests::read_requests;
use crate::{Destination, NodeError};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Storage, peers and the runtimes keep half of the process's descriptors, up to this many.
const MAX_RESERVED_DESCRIPTOR_COUNT: u64 = 2048;
/// An idle node has about 30 descriptors open, so half of a lower limit leaves too few for its jobs.
const MIN_DESCRIPTOR_LIMIT: u64 = 128;

impl Server {
    /// Sends encoded messages. They are dropped if the connection is gone; senders retry.
    pub(super) fn send_frame(&self, destination: Destination, frame: Vec<u8>) {
        match destination {
            Destination::Connection(id) => self.replies.write_or_push(id, frame),
            Destination::Peer(peer) if self.faults.is_partitioned(Role::Node(peer)) => {}
            Destination::Peer(peer) => {
                _ = self.peers.read().get(&peer).map(|link| link.send(&frame))
            }
        }
    }
}

/// Returns the most accepted connections that the process has descriptors for.
pub(super) fn compute_connection_limit() -> Result<usize, NodeError> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    if limit < MIN_DESCRIPTOR_LIMIT {
        return Err(NodeError::DescriptorLimit { found: limit, minimum: MIN_DESCRIPTOR_LIMIT });
    }
    Ok(usize::try_from(limit - (limit / 2).min(MAX_RESERVED_DESCRIPTOR_COUNT))
        .unwrap_or(usize::MAX))
}

pub(super) async fn accept_connections(
    server: Arc<Server>,
    listener: TcpListener,
    acceptor: Acceptor,
    commit_threads: Arc<CommitThreads>,
    connection_limit: usize,
) {
    let mut tasks = JoinSet::new();
    let (mut has_reached_limit, mut has_failed) = (false, false);
    for number in 0.. {
        while tasks.try_join_next().is_some() {}
        if tasks.len() >= connection_limit {
            if !std::mem::replace(&mut has_reached_limit, true) {
                tracing::warn!(connection_limit, "further connections wait; raise RLIMIT_NOFILE");
            }
            tasks.join_next().await;
        }
        match listener.accept().await {
            Ok((stream, address)) => {
                has_failed = false;
                let (server, acceptor) = (server.clone(), acceptor.clone());
                let (id, runtime) = commit_threads.assign_connection(number);
                tasks.spawn(async move {
                    if let Err(error) =
                        serve_connection(&server, id, stream, acceptor, runtime).await
                    {
                        tracing::debug!(%address, %error, "a connection ended");
                    }
                    server.replies.remove(id);
                    server.clients.remove(id);
                });
            }
            Err(error) => {
                if !std::mem::replace(&mut has_failed, true) {
                    tracing::warn!(%error, "cannot accept a connection");
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

async fn serve_connection(
    server: &Arc<Server>,
    id: ConnectionId,
    stream: TcpStream,
    acceptor: Acceptor,
    commit_runtime: Arc<Handle>,
) -> io::Result<()> {
    let (client, connection) =
        acceptor.accept_client(stream, &commit_runtime, || server.clients.get_table()).await?;
    let role = client.identity.get_role();
    server.monitor.accepted_count.fetch_add(1, Relaxed);
    let (bulk_request, socket) = (Arc::new(Notify::new()), connection.get_socket_handle());
    let mut exchange =
        Box::pin(exchange_frames(server.clone(), id, client, connection, bulk_request.clone()));
    if role == Role::Host {
        let mut task = JoinSet::new();
        let run_until_bulk_request = async move {
            tokio::select! {
                biased;
                () = bulk_request.notified() => Err(exchange),
                result = &mut exchange => Ok(result),
            }
        };
        task.spawn_on(run_until_bulk_request, &commit_runtime);
        exchange = match task.join_next().await.expect("one task was spawned")? {
            Ok(result) => return result,
            Err(exchange) => exchange,
        };
        socket.keep_window_after_idle();
    }
    drop(commit_runtime);
    exchange.await
}

/// Notifies `bulk_request` of a request that does not belong on a commit thread.
async fn exchange_frames(
    server: Arc<Server>,
    id: ConnectionId,
    client: Client,
    connection: Connection,
    bulk_request: Arc<Notify>,
) -> io::Result<()> {
    let role = client.identity.get_role();
    let client = server.clients.insert(id, client);
    let (reader, writer) = connection.into_split();
    let reader = reader.with_latency(server.faults.get_latency(role));
    let queue = server.replies.insert(id, role);
    tokio::select! {
        biased;
        () = client.wait_for_revocation() => Ok(()),
        () = server.faults.wait_for_disconnect(role) => Ok(()),
        // A host that closed its socket may have sent records that are still unread.
        () = async { drop(queue.frames.write_to(writer).await); std::future::pending().await } => Ok(()),
        result = read_requests(&server, (id, &client), reader, &queue, &bulk_request) => result,
    }
}
