//! Lets another node take the points while the controller's leader cannot reach the bucket.
//!
//! The leader renews the delegation every second, and the delegate ends it once it fails to reach the
//! bucket itself. Two nodes that take points at once only make each other's points fail.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::NodeId;
use rand::seq::SliceRandom;

use super::message::Message;
use crate::server::Server;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const DELEGATION_DURATION: Duration = Duration::from_secs(5);
/// The nodes that are asked after one failure. The next failure asks others.
const CANDIDATE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Delegation {
    #[default]
    None,
    /// On the controller's leader.
    To(NodeId),
    /// On the delegate, with its end.
    Until(Instant),
}

impl Server {
    /// Returns whether this node takes the points, and decides the merges, collections and scrubs.
    pub(super) fn leads_archive(&self) -> bool {
        let delegation = *self.archive.delegation.lock();
        match delegation {
            Delegation::To(_) => false,
            Delegation::Until(end) if Instant::now() < end => true,
            _ => self.get_controller().is_leader(),
        }
    }

    /// Answers [`Message::Delegate`].
    pub(super) fn accept_delegation(&self, leader: NodeId, is_renewal: bool) -> Result<(), String> {
        let (mut delegation, now) = (self.archive.delegation.lock(), Instant::now());
        if is_renewal && !matches!(*delegation, Delegation::Until(_)) {
            return Err("it has ended the delegation".to_owned());
        }
        *delegation = Delegation::Until(now + DELEGATION_DURATION);
        if !is_renewal {
            self.archive.archivers.lock().record_failure(leader);
        }
        Ok(())
    }
}

async fn send_delegation(server: &Arc<Server>, node: NodeId, is_renewal: bool) -> bool {
    let message = Message::Delegate { leader: server.archive.own_id, is_renewal };
    server.call_node(node, message, DELEGATION_DURATION).await.is_ok()
}

/// Follows a probe that this node could not write.
pub(super) async fn delegate_points(server: &Arc<Server>) {
    let service = &server.archive;
    *service.delegation.lock() = Delegation::None;
    if !server.get_controller().is_leader() {
        return;
    }
    let mut nodes: Vec<_> = server.node.get_map().nodes.iter().map(|node| node.id).collect();
    nodes.retain(|node| *node != service.own_id);
    nodes.shuffle(&mut rand::rng());
    for node in nodes.into_iter().take(CANDIDATE_COUNT) {
        if server.call_node(node, Message::WriteProbe, DELEGATION_DURATION).await.is_ok()
            && send_delegation(server, node, false).await
        {
            tracing::warn!(%node, "this node cannot reach the archive; another takes the points");
            *service.delegation.lock() = Delegation::To(node);
            return;
        }
    }
}

/// Never returns.
pub(super) async fn renew_delegation(server: &Arc<Server>) {
    loop {
        tokio::time::sleep(RENEWAL_INTERVAL).await;
        let delegation = *server.archive.delegation.lock();
        if let Delegation::To(node) = delegation
            && !(server.get_controller().is_leader() && send_delegation(server, node, true).await)
        {
            let mut current = server.archive.delegation.lock();
            if *current == delegation {
                *current = Delegation::None;
            }
        }
    }
}
