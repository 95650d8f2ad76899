//! Decides when the node takes requests, and how far background work yields to them.

use std::time::Duration;

use pagegate_protocol::{Request, Role};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::ConnectionId;

use super::Node;
use crate::throttle::WalUsage;

/// How often a driver asks again while the node is overloaded, or a checkpoint may end a pause.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// How far background work yields to commits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Urgency {
    /// Whether hosts will be slowed unless the checkpoint gets more CPU.
    pub is_checkpoint_behind: bool,
    /// The share of a thread's time that the copies for which no quorum waits may take.
    pub copy_share: f64,
}

impl Node {
    fn get_wal_usage(&self) -> WalUsage {
        // On a low disk commits are refused, and nothing that remains may be delayed.
        let used_bytes = if self.is_disk_low() {
            0
        } else {
            self.engine.checkpointer.count_wal_bytes(&self.outbox)
        };
        WalUsage { used_bytes, limit_bytes: self.options.get_wal_limit_bytes() }
    }

    pub(super) fn update_copy_admission(&mut self) {
        self.outbox.defers_copies =
            self.get_wal_usage().slows_hosts() && !self.replica.has_unreachable_peer();
    }

    pub fn get_urgency(&self) -> Urgency {
        let usage = self.get_wal_usage();
        Urgency {
            is_checkpoint_behind: usage.is_checkpoint_behind() || self.is_disk_low(),
            copy_share: usage.compute_copy_share(),
        }
    }

    /// Handles and removes all of `requests`, which `role` may send and are not admin requests. If
    /// the disk is behind, it handles none, and returns the time after which the driver tries again.
    pub fn handle_requests(
        &mut self,
        (connection, role): (ConnectionId, Role),
        requests: &mut Vec<Request>,
        now: Duration,
    ) -> Result<(), Duration> {
        // A read adds nothing to the WAL, and a peer may need it to form a quorum without this node.
        if self.outbox.is_group_full()
            || self.is_wal_blocked() && !requests.iter().all(Request::is_bulk)
        {
            count_branch("node: requests deferred by overload");
            return Err(MIN_POLL_INTERVAL);
        }
        if requests.iter().any(|request| matches!(request, Request::Append { .. })) {
            let (usage, wal_offset) = (self.get_wal_usage(), self.outbox.get_open_offset());
            self.outbox.throttle.admit_batch(usage, wal_offset, now).map_err(|pause| {
                count_branch("node: hosts slowed for a checkpoint");
                pause.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
            })?;
        }
        self.replica.prefetch_logs(requests);
        requests.drain(..).for_each(|request| self.handle_request(connection, role, request, now));
        Ok(())
    }
}
