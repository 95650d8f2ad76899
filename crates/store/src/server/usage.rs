//! Counts the databases and bytes of each namespace, in slices between which commits continue.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use pagegate_protocol::admin::NamespaceUsage;
use pagegate_protocol::{NamespaceId, ShardId};

use super::Server;

/// The logs that are visited under one lock of the node, and between two pauses.
const SLICE_LOG_COUNT: usize = 512;
const PAUSE: Duration = Duration::from_millis(1);

/// Returns the usage in `shards` of `selected`, or of every namespace.
pub(super) async fn measure_usage(
    server: &Server,
    selected: Option<NamespaceId>,
    shards: &BTreeSet<ShardId>,
) -> Vec<NamespaceUsage> {
    let map = server.node.get_map();
    let namespaces =
        map.access.iter_namespaces().filter(|(id, _)| selected.is_none_or(|it| it == *id));
    let build_usage = |(id, namespace)| (id, NamespaceUsage { namespace, databases: 0, bytes: 0 });
    let mut usages: BTreeMap<_, _> = namespaces.map(build_usage).collect();
    let ranges = map.iter_shards().filter(|id| shards.contains(id)).map(|id| map.get_id_range(id));
    let mut ranges: Vec<_> =
        ranges.map(|it| (Bound::Included(*it.start()), Bound::Included(*it.end()))).collect();
    while !ranges.is_empty() {
        let mut measure_slice = || {
            let (node, mut remaining_count) = (server.node.lock(), SLICE_LOG_COUNT);
            while let Some(range) = ranges.last_mut().filter(|_| remaining_count > 0) {
                for (id, log) in node.get_replica().iter_logs_in(*range).take(remaining_count) {
                    (range.0, remaining_count) = (Bound::Excluded(id), remaining_count - 1);
                    if let Some(usage) = usages.get_mut(&id.get_namespace()) {
                        let state = log.compute_state();
                        usage.databases += u64::from(state.exists);
                        usage.bytes += if state.exists { state.file_size } else { 0 };
                    }
                }
                if remaining_count > 0 {
                    remaining_count -= 1;
                    ranges.pop();
                }
            }
        };
        measure_slice();
        tokio::time::sleep(PAUSE).await;
    }
    usages.into_values().collect()
}
