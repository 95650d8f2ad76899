//! Decodes the requests of one connection, and hands them to the node in batches.

use std::io;
use std::time::Duration;

use pagegate_protocol::admin::AdminReply;
use pagegate_protocol::compact::{Decoded, RequestDecoder};
use pagegate_protocol::{Position, Reply, Request, Role, codec};
use pagegate_replication::replica::ConnectionId;
use pagegate_transport::FrameReader;
use tokio::sync::Notify;

use super::access::{AuditEvent, ConnectedClient};
use super::replies::ReplyQueue;
use super::{Server, admin};

/// The requests that are handled under one lock of the node. A read or a summary holds it a hundred
/// times as long as an append, so it ends its batch.
const MAX_BATCH_LENGTH: usize = 128;
/// The requests after which a connection lets the thread's other connections and its replies run.
const YIELD_INTERVAL: usize = 256;
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Returns how many comparisons of `log_count` logs each are handled under one lock of the node. A tick
/// compares many shards, and stopping the commit threads takes as long as a hundred logs do.
pub(super) fn count_comparisons_per_lock(log_count: usize) -> usize {
    256 / (log_count + 4)
}

/// Returns whether `request` belongs on a commit thread.
fn is_on_commit_path(role: Role, request: &Request) -> bool {
    !matches!(role, Role::Node(_))
        && !matches!(request, Request::Admin { .. } | Request::Controller { .. })
        && !request.is_bulk()
}

/// Returns whether `previous` and `request` are announcements of one process.
fn is_same_announcer(previous: Option<&Request>, request: &Request) -> bool {
    matches!(
        (previous, request),
        (Some(Request::Announce { token: previous, .. }), Request::Announce { token, .. })
            if previous == token
    )
}

pub(super) async fn read_requests(
    server: &Server,
    (id, sender): (ConnectionId, &ConnectedClient),
    mut reader: FrameReader,
    queue: &ReplyQueue,
    bulk_request: &Notify,
) -> io::Result<()> {
    let (mut decoder, mut batch, role) = (RequestDecoder::default(), Vec::new(), queue.role);
    let (mut request_count, mut has_notified, mut audit_events) = (0, false, Vec::new());
    let send_reply = |reply| server.replies.push(id, &codec::encode(&reply));
    while let Some(frame) = reader.read_frame().await? {
        let mut input = &frame[..];
        while !input.is_empty() {
            let decoded = decoder.decode_next(&frame, &mut input);
            let (mut is_commit, mut max_length) = (true, MAX_BATCH_LENGTH);
            match decoded.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))? {
                Decoded::UnknownGeneration { nonce } => {
                    send_reply(Reply::Gap { nonce, head: Position::default(), end_index: None })
                }
                Decoded::Request(mut request) => {
                    let authorization = sender.client.grant.authorize_request(&mut request);
                    is_commit = is_on_commit_path(role, &request);
                    max_length = match request {
                        _ if is_commit => MAX_BATCH_LENGTH,
                        Request::Announce { .. } => server.peer_batch_length,
                        Request::Compare { ref logs, .. } => count_comparisons_per_lock(logs.len()),
                        _ => 0,
                    };
                    if !is_commit && !std::mem::replace(&mut has_notified, true) {
                        bulk_request.notify_one();
                        tokio::task::yield_now().await;
                    }
                    match (request, authorization) {
                        (Request::Admin { token, request }, _) => {
                            let reply = match authorization {
                                Ok(()) => admin::handle_request(server, role, request).await,
                                Err(denial) => AdminReply::Refused(denial.to_string()),
                            };
                            send_reply(Reply::Admin { token, reply });
                        }
                        (_, Err(denial)) => {
                            let credential = &sender.client.identity;
                            tracing::warn!(%credential, "a connection was closed: {denial}");
                            return Err(io::ErrorKind::PermissionDenied.into());
                        }
                        (Request::DecideTail { database }, _) => {
                            let _ = server.undecided_logs.try_send(database);
                        }
                        (Request::Controller { token, payload }, _) => {
                            let payload =
                                server.handle_controller_request(role, &payload).await.into();
                            send_reply(Reply::Controller { token, payload });
                        }
                        (request, _)
                            if !is_commit
                                && !is_same_announcer(batch.last(), &request)
                                && server.is_foreign_start(role, &request).await => {}
                        (request, _) => {
                            audit_events.extend(AuditEvent::from_request(&request));
                            batch.push(request);
                        }
                    }
                }
            }
            if batch.len() >= max_length || input.is_empty() {
                request_count += if is_commit { batch.len() } else { YIELD_INTERVAL / 8 };
                submit_batch(
                    server,
                    (id, sender),
                    queue,
                    (&mut batch, &mut audit_events),
                    is_commit,
                )
                .await;
                if request_count >= YIELD_INTERVAL {
                    request_count = 0;
                    tokio::task::yield_now().await;
                }
            }
        }
    }
    Ok(())
}

/// Waits until the node has taken `batch`. The connection is not read meanwhile.
async fn submit_batch(
    server: &Server,
    (id, sender): (ConnectionId, &ConnectedClient),
    queue: &ReplyQueue,
    (batch, audit_events): (&mut Vec<Request>, &mut Vec<AuditEvent>),
    is_commit: bool,
) {
    while server.replies.is_full(queue)
        || batch.last().is_some_and(Request::is_bulk) && server.jobs.is_full()
    {
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    if batch.is_empty() {
        return;
    }
    server.faults.wait_for_stall_end(queue.role).await;
    let has_appends = batch.iter().any(|request| matches!(request, Request::Append { .. }));
    let _guard = PauseGuard(server, has_appends);
    if is_commit && !sender.is_revoked() {
        server.handle_in_partition(id, batch);
    }
    super::lookups::prefetch_for_requests(server, batch).await;
    while !batch.is_empty() {
        let result = server.update_node(|node, now| {
            if sender.is_revoked() {
                batch.clear();
                return Ok(());
            }
            audit_events.drain(..).for_each(|event| event.write_log(&sender.client, node));
            node.handle_requests((id, queue.role), batch, now)
        });
        let Err(pause) = result else { return };
        if has_appends {
            server.read_pauses.set_paused(true);
        }
        tokio::time::sleep(pause).await;
    }
}

/// Ends the node's read pause when a batch with appends is taken, or its connection closes.
struct PauseGuard<'a>(&'a Server, bool);

impl Drop for PauseGuard<'_> {
    fn drop(&mut self) {
        if self.1 {
            self.0.read_pauses.set_paused(false);
        }
    }
}
