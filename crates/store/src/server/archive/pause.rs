//! The leader's side of a pause; see [`pagegate_replication::points`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use pagegate_protocol::restore::Restore;
use pagegate_protocol::{ClusterMap, NodeId};
use pagegate_replication::points::{PauseRound, compute_timeouts};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::message::{Message, Response};
use super::service::{CALL_TIMEOUT, CallError};
use crate::server::Server;

/// It covers a handshake.
const REHEARSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a point waits for a shard without a quorum, as while nodes restart.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(3);
/// How long it waits for a change of the map to commit, and then to reach the nodes.
const MAP_TIMEOUT: Duration = Duration::from_millis(1500);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_COUNT: u32 = 4;

/// A pause that has ended.
pub(super) struct Pause {
    pub map: Arc<ClusterMap>,
    pub round: PauseRound,
    pub decision_time: SystemTime,
    /// Whether the access table was that of `map` until the decision, so that no restore began or ended.
    pub has_stable_access: bool,
}

impl Pause {
    /// Returns why some databases may have been restored at the decision, and others not yet.
    pub fn find_restore_problem(&self) -> Option<String> {
        let restore = self.map.access.restore.as_ref().filter(|it| it.undo_point.is_some());
        let describe_change = || "the cluster map changed during its pause".to_owned();
        restore.map(Restore::describe).or_else(|| (!self.has_stable_access).then(describe_change))
    }
}

/// A call's node and result.
type Calls = JoinSet<(NodeId, Result<Response, CallError>)>;

fn spawn_call(server: &Arc<Server>, calls: &mut Calls, node: NodeId, message: Message) {
    let call = server.call_node(node, message, CALL_TIMEOUT);
    calls.spawn(async move { (node, call.await) });
}

fn call_members(server: &Arc<Server>, map: &ClusterMap, message: &Message) -> Calls {
    let nodes: BTreeSet<_> = map.shards.iter().flat_map(|config| config.iter_nodes()).collect();
    let mut calls = Calls::new();
    nodes.into_iter().for_each(|node| spawn_call(server, &mut calls, node, message.clone()));
    calls
}

/// Returns the next response, or `None` at `deadline` and once all calls have ended.
async fn receive_response(calls: &mut Calls, deadline: Instant) -> Option<(NodeId, Response)> {
    loop {
        if let Ok((node, Ok(response))) = timeout_at(deadline, calls.join_next()).await.ok()?? {
            return Some((node, response));
        }
    }
}

/// Returns how long the leader waits for as many quorums as the nodes have, and whether that is all.
async fn rehearse_pause(server: &Arc<Server>) -> (Duration, bool) {
    let (start, map) = (Instant::now(), server.node.get_map());
    let mut calls = call_members(server, &map, &Message::RehearsePause);
    let (mut round, mut round_trip) = (PauseRound::new(map), Duration::ZERO);
    while !round.has_all_quorums()
        && let Some((node, response)) =
            receive_response(&mut calls, start + REHEARSAL_TIMEOUT).await
    {
        if let Response::Paused(reply) = response {
            round.add_reply(node, reply);
            round_trip = start.elapsed();
        }
    }
    // A handshake that is still running leaves a connection for the pause.
    calls.detach_all();
    (round_trip, round.has_all_quorums())
}

async fn pause_once(server: &Arc<Server>, round_trip: Duration, attempt: u32) -> Pause {
    let (start, map) = (Instant::now(), server.node.get_map());
    let (decision_timeout, timeout) = compute_timeouts(round_trip, attempt);
    let mut calls = call_members(server, &map, &Message::Pause { timeout });
    let (mut round, mut paused) = (PauseRound::new(map.clone()), Vec::new());
    while !round.has_all_quorums()
        && let Some((node, response)) = receive_response(&mut calls, start + decision_timeout).await
    {
        if let Response::Paused(reply) = response {
            paused.push((node, reply.id));
            round.add_reply(node, reply);
        }
    }
    let decision_time = SystemTime::now();
    let has_stable_access = server.node.get_map().access.version == map.access.version;
    round.decide();
    paused
        .into_iter()
        .for_each(|(node, id)| spawn_call(server, &mut calls, node, Message::Resume(id)));
    let duration = start.elapsed();
    while let Some((node, response)) = receive_response(&mut calls, start + 2 * timeout).await {
        match response {
            Response::Paused(reply) => {
                spawn_call(server, &mut calls, node, Message::Resume(reply.id));
                round.add_reply(node, reply);
            }
            Response::Resumed(true) => round.confirm_pause(node),
            _ => {}
        }
    }
    server.archive.report.lock().pause_duration = duration;
    Pause { map, round, decision_time, has_stable_access }
}

async fn wait_for_quorums(server: &Arc<Server>, timeout: Duration) {
    let deadline = Instant::now() + timeout;
    while !rehearse_pause(server).await.1 && Instant::now() < deadline {
        sleep(RETRY_INTERVAL).await;
    }
}

/// Pauses the nodes until each shard has a counting quorum, or a further attempt is of no use.
pub(super) async fn pause_nodes(server: &Arc<Server>) -> Pause {
    // The first rehearsal also opens the connections, and so measures nothing.
    wait_for_quorums(server, QUORUM_TIMEOUT).await;
    // A member counts only in the epoch of the leader's map. While shards move, some always differ.
    let suspend = server.get_controller().suspend_changes();
    let _suspension = timeout_at(Instant::now() + MAP_TIMEOUT, suspend).await;
    wait_for_quorums(server, MAP_TIMEOUT).await;
    for attempt in 0.. {
        let (round_trip, has_all_quorums) = rehearse_pause(server).await;
        let pause = pause_once(server, round_trip, attempt).await;
        let is_usable = pause.round.has_all_quorums() || !has_all_quorums;
        if is_usable && pause.has_stable_access || attempt + 1 == MAX_ATTEMPT_COUNT {
            return pause;
        }
        tracing::debug!(attempt, ?round_trip, "a pause lacked a quorum");
        sleep(RETRY_INTERVAL).await;
    }
    unreachable!("the last attempt returns")
}
