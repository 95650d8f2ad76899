//! Spreads work that uses only the bucket over the nodes. Each takes one shard at a time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures_util::future::join_all;
use pagegate_protocol::ShardId;
use parking_lot::Mutex;

use super::message::{Message, Response};
use super::service::CallError;
use crate::server::Server;

/// A shard that fails on this many nodes is left for the next time.
const MAX_ATTEMPT_COUNT: usize = 2;

/// Has each of `messages` answered by some node.
pub(super) async fn distribute_calls(
    server: &Arc<Server>,
    messages: Vec<(ShardId, impl Fn() -> Message + Send)>,
) -> BTreeMap<ShardId, Result<Response, String>> {
    let describe = |(shard, _): &(ShardId, _)| (*shard, Err("no node has answered".to_owned()));
    let results = &Mutex::new(messages.iter().map(describe).collect::<BTreeMap<_, _>>());
    let mut remaining = VecDeque::from(messages);
    let map = server.node.get_map();
    let mut nodes: Vec<_> = map.nodes.iter().map(|node| node.id).collect();
    for attempt in 1..=MAX_ATTEMPT_COUNT {
        let (queue, failed) = (&Mutex::new(remaining), &Mutex::new(VecDeque::new()));
        let work = |node| async move {
            while server.leads_archive() {
                let Some((shard, build_message)) = queue.lock().pop_front() else { break };
                let result = server.call_while_responsive(node, build_message()).await;
                // A node that fails quickly would take every shard. In the last attempt, the shards
                // that fail everywhere must not stop the nodes.
                let must_stop = match &result {
                    Err(CallError::Refused(_)) => attempt < MAX_ATTEMPT_COUNT,
                    result => result.is_err(),
                };
                results.lock().insert(shard, result.map_err(|error| error.to_string()));
                if must_stop {
                    failed.lock().push_back((shard, build_message));
                    return None;
                }
            }
            Some(node)
        };
        let calls: Vec<_> = nodes.iter().copied().map(work).collect();
        let working: Vec<_> = join_all(calls).await.into_iter().flatten().collect();
        if !working.is_empty() {
            nodes = working;
        }
        remaining = std::mem::take(&mut *queue.lock());
        remaining.append(&mut failed.lock());
    }
    std::mem::take(&mut *results.lock())
}
