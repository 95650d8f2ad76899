//! What the driver reports of its connections, and the credit with which each starts.

use std::time::Duration;

use pagegate_protocol::{CREDIT_UNIT_BYTES, NodeId, Reply};

use super::Node;

/// The bulk data that all connections together may send before they have measured the node's rate.
const TOTAL_UNIT_COUNT: usize = (32 << 20) / CREDIT_UNIT_BYTES;
/// What one of them may send.
const MAX_UNIT_COUNT: usize = (2 << 20) / CREDIT_UNIT_BYTES;

/// The units of one connection.
#[derive(Clone, Copy)]
pub(super) struct CreditShare(u32);

impl CreditShare {
    /// Returns the answer to `Request::GetCredit`, which must follow the connection's earlier replies.
    pub fn build_reply(self, sequence: u64) -> Reply {
        Reply::Credit { sequence, share: self.0 }
    }
}

impl Node {
    /// Reports the number of accepted connections, among which the credit is divided.
    pub fn set_connection_count(&mut self, connection_count: usize) {
        self.connection_count = connection_count;
    }

    /// See [`Replica::record_pending_input`](pagegate_replication::replica::Replica::record_pending_input).
    pub fn record_pending_input(&mut self, has_input: impl Fn(NodeId) -> bool, now: Duration) {
        self.replica.record_pending_input(has_input, now);
    }

    pub(super) fn compute_credit_share(&self) -> CreditShare {
        CreditShare(
            (TOTAL_UNIT_COUNT / self.connection_count.max(1)).clamp(1, MAX_UNIT_COUNT) as u32
        )
    }
}
