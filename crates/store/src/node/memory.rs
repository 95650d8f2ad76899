//! The node's share of the memory budget that its logs take, and the opens that would exceed it.

use pagegate_engine::RESIDENT_LOG_BYTES;
use pagegate_protocol::{Reply, Request};
use pagegate_replication::instrumentation::count_branch;

use super::Node;

/// What a wake time takes in memory.
const WAKE_TIME_BYTES: u64 = 100;

/// The parts of the memory budget that the core knows, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct MemoryUsage {
    pub budget_bytes: u64,
    pub log_bytes: u64,
    pub log_limit_bytes: u64,
    /// The stored records that are not folded, such as those of an unfinished import.
    pub tail_bytes: u64,
    pub wake_time_bytes: u64,
    pub gap_buffer_bytes: u64,
}

impl Node {
    pub(super) fn is_memory_full(&self) -> bool {
        self.replica.count_resident_logs() >= self.options.max_log_count
    }

    /// Returns the refusal of `request` if it opens a database for which the node has no memory. The
    /// host tries again until its `open_timeout`, and open databases keep committing.
    pub(super) fn refuse_open(&self, request: &Request) -> Option<Reply> {
        let Request::Prepare { database, generation, .. } = request else { return None };
        (self.is_memory_full() && !self.replica.is_log_resident(*database)).then(|| {
            count_branch("node: open refused for memory");
            let reason = format!(
                "it has {} databases in memory, the most for its memory_mib; close some, or raise that",
                self.options.max_log_count
            );
            Reply::Unavailable { nonce: generation.nonce, token: 0, reason }
        })
    }

    pub fn get_memory_usage(&self) -> MemoryUsage {
        MemoryUsage {
            budget_bytes: self.options.memory_bytes,
            log_bytes: self.replica.count_resident_logs() as u64 * RESIDENT_LOG_BYTES,
            log_limit_bytes: self.options.max_log_count as u64 * RESIDENT_LOG_BYTES,
            tail_bytes: self.engine.count_unfolded_bytes(&self.outbox)
                - self.engine.checkpointer.count_wal_bytes(&self.outbox),
            gap_buffer_bytes: self.replica.count_gap_buffer_bytes(),
            wake_time_bytes: self.replica.count_wake_times() as u64 * WAKE_TIME_BYTES,
        }
    }
}
