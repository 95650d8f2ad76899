//! Decides the end of a log that an abandoned open has left undecided, for a reader that may take no
//! generation, and ends the [batches](pagegate_replication::unfinished_batches) that hosts have abandoned.
//!
//! The node is an ordinary client of the shard's members here, itself included. It observes an
//! abandoned attempt for that attempt's whole timeout, so no request can make it fence an owner.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::{
    DatabaseId, DatabaseName, Generation, NodeId, Reply, Request, SessionId, ShardConfig, codec,
};
use pagegate_replication::Votes;
use pagegate_replication::client::{
    Client, ClientOptions, ClientOutput, Event, OpenMode, OpenRequest, TICK_INTERVAL,
};
use pagegate_replication::export::{HeadSearch, MAX_ABANDONMENT_DELAY, ReplicaState, SearchStep};
use pagegate_replication::unfinished_batches::{
    BatchWatcher, SCAN_INTERVAL, UNFINISHED_BATCH_TIMEOUT, UnfinishedBatch,
};
use pagegate_transport::{Connector, Link, LinkEvent};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, timeout};

use super::Server;

/// The decisions in progress, and the requests that wait. A reader repeats its request.
pub(super) const MAX_DECISION_COUNT: usize = 16;
const QUERY_INTERVAL: Duration = Duration::from_millis(250);
/// It covers the wait for the abandoned attempt, and the open.
const DECISION_TIMEOUT: Duration = MAX_ABANDONMENT_DELAY.saturating_add(Duration::from_secs(10));
const QUEUE_BYTES: usize = 1 << 20;

pub(super) async fn run_decisions(
    server: Arc<Server>,
    connector: Connector,
    mut requests: mpsc::Receiver<DatabaseId>,
) {
    let (mut tasks, mut running) = (JoinSet::new(), HashMap::new());
    let (mut watcher, mut scans) = (BatchWatcher::default(), tokio::time::interval(SCAN_INTERVAL));
    scans.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let logs = tokio::select! {
            Some(database) = requests.recv() => vec![(database, None)],
            Some(result) = tasks.join_next_with_id() => {
                running.remove(&result.map_or_else(|error| error.id(), |(id, _)| id));
                continue;
            }
            _ = scans.tick() => {
                // Half of the decisions remain for readers.
                let max_count = (MAX_DECISION_COUNT / 2).saturating_sub(running.len());
                let limits = (UNFINISHED_BATCH_TIMEOUT, max_count);
                let batches = server
                    .update_node(|node, now| watcher.take_abandoned(node.get_replica(), limits, now));
                batches.into_iter().map(|(database, batch)| (database, Some(batch))).collect()
            }
        };
        for (database, batch) in logs {
            if running.len() < MAX_DECISION_COUNT && !running.values().any(|id| *id == database) {
                let decision = decide_tail(server.clone(), connector.clone(), database, batch);
                running.insert(tasks.spawn(timeout(DECISION_TIMEOUT, decision)).id(), database);
            }
        }
    }
}

/// The connections of one decision.
struct Members {
    database: DatabaseId,
    links: HashMap<NodeId, Link>,
    last_event: Option<Event>,
}

type LinkEvents = mpsc::UnboundedReceiver<(NodeId, LinkEvent)>;

async fn decide_tail(
    server: Arc<Server>,
    connector: Connector,
    database: DatabaseId,
    batch: Option<UnfinishedBatch>,
) {
    let map = server.node.get_map();
    let config = *map.get_config(map.get_shard(database));
    let (sender, mut events) = mpsc::unbounded_channel();
    let configured = server.monitor.configured_nodes.lock().clone();
    let connect = |node| {
        let (info, sender) = (map.resolve_node(node, &configured)?.clone(), sender.clone());
        let handle_event = move |event| drop(sender.send((node, event)));
        Some((node, Link::spawn(connector.clone(), info, QUEUE_BYTES, handle_event)))
    };
    let links = config.iter_nodes().filter_map(connect).collect();
    let mut members = Members { database, links, last_event: None };
    let Some((name, abandoned)) =
        wait_for_abandonment(&mut members, &mut events, config, batch).await
    else {
        return;
    };
    tracing::info!(database = name.as_str(), %abandoned, "ending an abandoned open, import or commit");
    let client = Client::new(map, ClientOptions::default());
    recover_log(
        client,
        &mut members,
        &mut events,
        OpenRequest::new(name, OpenMode::Recover { abandoned }),
    )
    .await;
}

/// Returns the database's name and the abandoned generation, or `None` once the log has a durable head
/// or `batch` has advanced.
async fn wait_for_abandonment(
    members: &mut Members,
    events: &mut LinkEvents,
    config: ShardConfig,
    batch: Option<UnfinishedBatch>,
) -> Option<(DatabaseName, Generation)> {
    let (mut search, start_time, nodes) =
        (HeadSearch::default(), Instant::now(), Vec::from_iter(config.iter_nodes()));
    let (mut votes, mut query_time, mut token, mut name) =
        (Votes::new(&config), Duration::ZERO, 1, None);
    let mut queries = tokio::time::interval(QUERY_INTERVAL);
    loop {
        let (node, frame) = tokio::select! {
            _ = queries.tick() => {
                let (database, config_epoch) = (members.database, config.epoch);
                members.send(&nodes, &Request::Query { database, config_epoch, token });
                continue;
            }
            Some((node, LinkEvent::Frame(frame))) = events.recv() => (node, frame),
        };
        for reply in codec::decode_all::<Reply>(&frame).flatten() {
            let is_current =
                matches!(reply, Reply::State { token: answered, .. } if answered == token);
            let Some((state, incarnations)) =
                ReplicaState::from_reply(reply).filter(|_| is_current)
            else {
                continue;
            };
            name = name.or(state.log.name.clone());
            votes.insert(config.find_slot(node)?, state, incarnations);
            if let Some(batch) = batch {
                let Some(is_abandoned) = batch.is_abandoned(&votes) else { continue };
                // A member that lacks the start record knows no name yet.
                if !is_abandoned || name.is_some() {
                    return name.zip(is_abandoned.then_some(batch.promised));
                }
                continue;
            }
            match search.advance(&votes, query_time, start_time.elapsed()) {
                None => {}
                Some(SearchStep::Copy { .. }) => return None,
                Some(SearchStep::Recover { abandoned }) => return Some((name?, abandoned)),
                Some(SearchStep::Restart) => {
                    (votes, query_time, token) =
                        (Votes::new(&config), start_time.elapsed(), token + 1);
                    queries.reset_immediately();
                }
            }
        }
    }
}

/// The reader's next query shows whether this open or a rival has decided the log.
async fn recover_log(
    mut client: Client,
    members: &mut Members,
    events: &mut LinkEvents,
    request: OpenRequest,
) {
    let (session, start_time) = (SessionId::from_nonce(rand::random()), Instant::now());
    client.open(session, request, Duration::ZERO, members);
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    while members.last_event.is_none() {
        tokio::select! {
            _ = ticks.tick() => client.tick(start_time.elapsed(), members),
            Some((node, event)) = events.recv() => match event {
                LinkEvent::Frame(frame) => codec::decode_all::<Reply>(&frame)
                    .flatten()
                    .for_each(|reply| client.handle_reply(node, reply, start_time.elapsed(), members)),
                LinkEvent::Up => client.handle_link(node, true, start_time.elapsed(), members),
                LinkEvent::Down(_) => client.handle_link(node, false, start_time.elapsed(), members),
                LinkEvent::Silent(_) | LinkEvent::Resumed => {}
            },
        }
    }
    client.close(session, start_time.elapsed(), members);
    // The links write the declaration of the durable head before they are dropped.
    tokio::time::sleep(QUERY_INTERVAL).await;
}

impl ClientOutput for Members {
    fn send(&mut self, nodes: &[NodeId], request: &Request) {
        let mut request = request.clone();
        match &mut request {
            // The client derives the identifier from the name, and so without the namespace.
            Request::Prepare { database, .. }
            | Request::Append { database, .. }
            | Request::Sync { database, .. } => {
                *database = self.database;
            }
            Request::Query { .. } | Request::GetCredit { .. } => {}
            _ => return,
        }
        let frame = codec::encode(&request);
        nodes.iter().filter_map(|node| self.links.get(node)).for_each(|link| _ = link.send(&frame));
    }

    fn emit(&mut self, _session: SessionId, event: Event) {
        self.last_event = Some(event);
    }
}
