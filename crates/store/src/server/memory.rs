//! Reports the node's memory budget, and the parts that `StorageOptions::from_table` divides it into.

use pagegate_metrics::{Exposition, read_anonymous_memory_bytes};

use super::Server;

pub(super) fn add_memory_metrics(server: &Server, exposition: &mut Exposition) {
    let resident_count = server.node.lock().get_replica().count_resident_logs() as u64;
    for (name, help, value) in [
        (
            "memory_budget_bytes",
            "The memory from which the node's limits derive",
            server.memory_bytes,
        ),
        ("memory_used_bytes", "Resident memory that no file backs", read_anonymous_memory_bytes()),
        ("resident_logs", "Databases in memory, at about 2 KiB each", resident_count),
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
