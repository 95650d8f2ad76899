//! Reports the node's memory budget, and the parts that `StorageOptions::from_table` divides it into.

use pagegate_metrics::{Exposition, read_anonymous_memory_bytes};

use super::Server;

pub(super) fn add_memory_metrics(server: &Server, exposition: &mut Exposition) {
    let node = server.node.lock();
    let (usage, replica) = (node.get_memory_usage(), node.get_replica());
    let (resident_count, leaf_count) =
        (replica.count_resident_logs(), replica.count_deferred_leaves());
    drop(node);
    for (name, help, value) in [
        (
            "memory_budget_bytes",
            "The memory from which the node's limits derive",
            usage.budget_bytes,
        ),
        ("memory_used_bytes", "Resident memory that no file backs", read_anonymous_memory_bytes()),
        ("resident_logs", "Databases in memory", resident_count as u64),
        ("log_memory_bytes", "Their memory, without their records", usage.log_bytes),
        ("log_memory_limit_bytes", "The value at which opens are refused", usage.log_limit_bytes),
        ("tail_memory_bytes", "Stored records that are not folded into pages", usage.tail_bytes),
        (
            "wake_time_memory_bytes",
            "Memory for finding the databases that are due",
            usage.wake_time_bytes,
        ),
        ("gap_buffer_bytes", "Records that wait for a copy from a peer", usage.gap_buffer_bytes),
        ("deferred_ranges", "Ranges of idle databases to compare with a peer", leaf_count as u64),
        (
            "index_memory_bytes",
            "Memory for finding the other databases on the disk",
            server.index.count_memory_bytes(),
        ),
        (
            "index_disk_bytes",
            "The size of both copies of their index",
            2 * server.index.count_disk_bytes(),
        ),
        (
            "layer_cache_bytes",
            "Memory for finding the pages that are being read",
            server.context.count_cache_bytes(),
        ),
        ("reply_queue_bytes", "Replies that are not sent yet", server.replies.count_bytes() as u64),
    ] {
        exposition.add_gauge(name, help, value as f64);
    }
}
