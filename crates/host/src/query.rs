//! Requests to a shard's replicas that belong to no generation and fence no owner.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{
    DatabaseName, Generation, Incarnations, LogState, NodeId, Reply, Request, ShardId,
};
use pagegate_replication::Votes;
use pagegate_replication::export::ReplicaState;

use crate::error::Error;
use crate::flusher_thread::FlusherThread;
use crate::store_client::StoreClient;

const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(1);

/// Sends a request to the nodes of `shard` until `find_result` accepts their replies.
/// `build_request` receives the configuration epoch and the token. `find_result` receives the
/// replies and the node of each slot.
pub(crate) async fn query_shard<T, R>(
    store: &StoreClient,
    flusher: &Arc<FlusherThread>,
    shard: ShardId,
    build_request: impl Fn(u32, u64) -> Request,
    parse_reply: impl Fn(Reply) -> Option<(T, Incarnations)>,
    mut find_result: impl FnMut(&Votes<T>, &[NodeId]) -> Option<R>,
) -> Result<R, Error> {
    let mut maps = store.cluster.subscribe();
    let mut exchange = flusher.start_exchange();
    let mut last_refusal = String::new();
    let collect = async {
        let mut resend_interval = MIN_RESEND_INTERVAL;
        'epoch: loop {
            let config = *maps.borrow().get_config(shard);
            let mut votes = Votes::<T>::new(&config);
            let nodes: Vec<_> = config.iter_nodes().collect();
            loop {
                let has_quorum = votes.iter_quorums().next().is_some();
                for (slot, node) in nodes.iter().enumerate() {
                    if has_quorum || votes.get_current(slot).is_none() {
                        exchange.send(*node, build_request(config.epoch, exchange.token));
                    }
                }
                loop {
                    let received = tokio::select! {
                        received = store.runtime.apply_timeout(resend_interval, exchange.receive()) => received,
                        _ = maps.wait_for(|map| *map.get_config(shard) != config) => continue 'epoch,
                    };
                    let Ok(received) = received else { break };
                    let (node, reply) = received?;
                    if let Reply::Unavailable { reason, .. } = &reply {
                        last_refusal = format!("; node {node}: {reason}");
                    }
                    if let (Some(slot), Some((value, incarnations))) =
                        (config.find_slot(node), parse_reply(reply))
                    {
                        votes.insert(slot, value, incarnations);
                    }
                    if let Some(result) = find_result(&votes, &nodes) {
                        return Ok(result);
                    }
                }
                if resend_interval > MIN_RESEND_INTERVAL {
                    flusher.refresh_map();
                }
                resend_interval = (resend_interval * 2).min(MAX_RESEND_INTERVAL);
            }
        }
    };
    store.runtime.apply_timeout(store.config.open_timeout, collect).await.unwrap_or_else(|_| {
        let reason =
            format!("no quorum of shard {shard} answered within open_timeout{last_refusal}");
        Err(flusher.explain_timeout(reason))
    })
}

pub(crate) async fn query_database<R>(
    store: &StoreClient,
    flusher: &Arc<FlusherThread>,
    name: &DatabaseName,
    find_result: impl FnMut(&Votes<ReplicaState>, &[NodeId]) -> Option<R>,
) -> Result<R, Error> {
    let database = name.to_id();
    let shard = store.cluster.get_map().get_shard(database);
    let build_request = |config_epoch, token| Request::Query { database, config_epoch, token };
    query_shard(store, flusher, shard, build_request, ReplicaState::from_reply, find_result).await
}

/// Returns the state of the best of a quorum's logs of `name`, after every request that `flusher` has
/// sent. It includes every durable commit, and may include commits that are later lost.
pub(crate) async fn query_latest_state(
    store: &StoreClient,
    flusher: &Arc<FlusherThread>,
    name: &DatabaseName,
) -> Result<LogState, Error> {
    query_database(store, flusher, name, |votes, _| {
        let logs = votes.iter_quorums().next()?.map(|(_, state)| &state.log);
        logs.into_iter().max_by_key(|log| log.head.get_rank()).cloned()
    })
    .await
}

/// What a quorum knows of a name.
pub(crate) struct Existence {
    /// Whether it exists in the state of [`query_latest_state`].
    pub may_exist: bool,
    /// The generation of that state, and the highest that a replica has promised.
    pub generation: Generation,
    pub promised: Generation,
}

pub(crate) async fn query_existence(
    store: &StoreClient,
    flusher: &Arc<FlusherThread>,
    name: &DatabaseName,
) -> Result<Existence, Error> {
    query_database(store, flusher, name, |votes, _| {
        let states = votes.iter_quorums().next()?.map(|(_, state)| state);
        let latest = states.iter().max_by_key(|state| state.log.head.get_rank())?;
        let promised = states.iter().map(|state| state.promised).max()?;
        Some(Existence {
            may_exist: latest.log.exists,
            generation: latest.log.head.generation,
            promised,
        })
    })
    .await
}
