//! Divides the credit with which connections start.

use pagegate_protocol::{CREDIT_UNIT_BYTES, Reply};

use super::Node;

/// The bulk data that all connections together may send before they have measured the node's rate.
const TOTAL_UNIT_COUNT: usize = (32 << 20) / CREDIT_UNIT_BYTES;
/// What one of them may send.
const MAX_UNIT_COUNT: usize = (2 << 20) / CREDIT_UNIT_BYTES;

impl Node {
    /// Reports the number of accepted connections, among which the credit is divided.
    pub fn set_connection_count(&mut self, connection_count: usize) {
        self.connection_count = connection_count;
    }

    /// Returns the answer to `Request::GetCredit`, which must follow the connection's earlier replies.
    pub(super) fn build_credit_reply(&self, sequence: u64) -> Reply {
        let share = (TOTAL_UNIT_COUNT / self.connection_count.max(1)).clamp(1, MAX_UNIT_COUNT);
        Reply::Credit { sequence, share: share as u32 }
    }
}
