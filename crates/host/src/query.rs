//! Requests to a shard's replicas that belong to no generation and fence no owner.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{
    DatabaseName, Generation, Incarnations, LogState, NodeId, Reply, Request, ShardConfig, ShardId,
};
use pagegate_replication::Votes;
use pagegate_replication::export::ReplicaState;

use crate::error::Error;
use crate::flusher_thread::FlusherThread;
use crate::store_client::StoreClient;

const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(1);

/// The replies in one configuration epoch.
struct EpochVotes<T> {
    config: ShardConfig,
    nodes: Vec<NodeId>,
    votes: Votes<T>,
}

impl<T> EpochVotes<T> {
    fn new(config: ShardConfig) -> Self {
        Self { config, nodes: config.iter_nodes().collect(), votes: Votes::new(&config) }
    }

    fn has_quorum(&self) -> bool {
        self.votes.iter_quorums().next().is_some()
    }

    /// Iterates over the nodes to ask: those without a reply, or all if a quorum has not sufficed.
    fn iter_pending_nodes(&self) -> impl Iterator<Item = NodeId> {
        let has_quorum = self.has_quorum();
        let is_pending = move |slot| has_quorum || self.votes.get_current(slot).is_none();
        self.nodes.iter().enumerate().filter(move |it| is_pending(it.0)).map(|it| *it.1)
    }
}

/// Sends a request to the nodes of `shard` until `find_result` accepts their replies.
/// `build_request` receives the configuration epoch and the token. `find_result` receives the
/// replies of one epoch and the node of each slot.
///
/// Like a session, a query that is stalled also counts a quorum of an earlier epoch, since a node can
/// give a map to a host and fail before its peers have it.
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
            // The first is that of the map.
            let mut epochs = vec![EpochVotes::<T>::new(config)];
            let mut unanswered_ids = BTreeSet::new();
            loop {
                let nodes: BTreeSet<_> =
                    epochs.iter().flat_map(EpochVotes::iter_pending_nodes).collect();
                for node in nodes {
                    let request = build_request(config.epoch, exchange.token);
                    match unanswered_ids.insert(node) {
                        true => exchange.send(node, request),
                        false => exchange.repeat(node, request),
                    }
                }
                loop {
                    let received = tokio::select! {
                        received = store.runtime.apply_timeout(resend_interval, exchange.receive()) => received,
                        _ = maps.wait_for(|map| *map.get_config(shard) != config) => continue 'epoch,
                    };
                    let Ok(received) = received else { break };
                    let (node, reply) = received?;
                    unanswered_ids.remove(&node);
                    if let Reply::Unavailable { reason, .. } = &reply {
                        last_refusal = format!("; node {node}: {reason}");
                    }
                    let mut index = 0;
                    if let Some((value, incarnations)) = parse_reply(reply) {
                        let is_own =
                            |it: &EpochVotes<T>| it.config.epoch == incarnations.config_epoch;
                        index = epochs.iter().position(is_own).unwrap_or(0);
                        if let Some(slot) = epochs[index].config.find_slot(node) {
                            epochs[index].votes.insert(slot, value, incarnations);
                        }
                    }
                    if let Some(result) = find_result(&epochs[index].votes, &epochs[index].nodes) {
                        return Ok(result);
                    }
                }
                if resend_interval > MIN_RESEND_INTERVAL {
                    flusher.refresh_map();
                    if epochs.len() == 1 && !epochs[0].has_quorum() {
                        let earlier = store.cluster.list_earlier_configs(shard);
                        epochs.extend(earlier.into_iter().map(EpochVotes::new));
                    }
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
    /// Whether it exists on each replica of the quorum, or its absence is final. Otherwise a create,
    /// an import or a delete is in progress or was abandoned, or a replica is behind.
    pub is_settled: bool,
    /// Whether that state may end with the chunks of an import.
    pub may_have_chunks: bool,
}

impl Existence {
    fn from_quorum(states: [&ReplicaState; 3]) -> Option<Self> {
        let best =
            states.iter().max_by_key(|it| (it.log.head.get_rank(), it.is_declared_durable()))?;
        let latest = &best.log;
        let (may_exist, generation) = (latest.exists, latest.head.generation);
        let promised = states.iter().map(|state| state.promised).max()?;
        // A later generation may have adopted a log from before the delete.
        let is_absence_final = states.iter().all(|state| state.log.head.generation == generation)
            && (latest.head.position.index == 0 || promised <= generation);
        let is_settled = states.iter().all(|state| state.log.exists == may_exist)
            && (may_exist || is_absence_final)
            || !may_exist && best.is_declared_durable();
        let may_have_chunks = latest.has_unclosed_generation();
        Some(Self { may_exist, generation, promised, is_settled, may_have_chunks })
    }
}

pub(crate) async fn query_existence(
    store: &StoreClient,
    flusher: &Arc<FlusherThread>,
    name: &DatabaseName,
) -> Result<Existence, Error> {
    query_database(store, flusher, name, |votes, _| {
        Existence::from_quorum(votes.iter_quorums().next()?.map(|(_, state)| state))
    })
    .await
}

/// Stores each quorum's answer in `latest`, until that of any quorum is settled.
pub(crate) async fn wait_until_settled(
    store: &StoreClient,
    flusher: &Arc<FlusherThread>,
    name: &DatabaseName,
    latest: &mut Existence,
) -> Result<(), Error> {
    query_database(store, flusher, name, |votes, _| {
        let quorums = votes.iter_quorums().map(|quorum| quorum.map(|(_, state)| state));
        *latest = quorums.filter_map(Existence::from_quorum).max_by_key(|it| it.is_settled)?;
        latest.is_settled.then_some(())
    })
    .await
}
