//! The work of the leader: it polls the nodes, commits the planner's maps and distributes them.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt, OptionFuture};
use futures_util::stream::{FuturesUnordered, StreamExt};
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, NodeId, RecentMaps};
use tokio::task::JoinError;
use tokio::time::{Instant, MissedTickBehavior, timeout};

use crate::message::{LeaderStatus, MapUpdate, Message};
use crate::planner::{self, POLL_INTERVAL, Plan, Planner};
use crate::raft::{Membership, Proposal, Raft};
use crate::{Controller, voters};

/// Also the interval at which a node is polled while it joins a shard.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The planner takes a much longer gap between two steps for a pause of this process.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(250);
pub const CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// A leader that no quorum has acknowledged for this long may be isolated, and does nothing.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(3);

/// Leads during each term in which this node is elected. Returns why Raft stopped.
pub async fn lead_when_elected(controller: &Controller, raft: &Raft) -> String {
    let mut metrics = raft.server_metrics();
    loop {
        let vote = metrics.borrow_watched().vote;
        let is_leader = metrics.borrow_watched().state.is_leader();
        let wait_for_change = async {
            while metrics.changed().await.is_ok() {
                let metrics = metrics.borrow_watched();
                if (metrics.vote, metrics.state.is_leader()) != (vote, is_leader) {
                    return true;
                }
            }
            false
        };
        let lead = is_leader.then(|| Leader::new(controller, raft, vote.leader_id.term).run());
        let is_running = tokio::select! {
            is_running = wait_for_change => is_running,
            Some(()) = OptionFuture::from(lead) => true,
        };
        if controller.leader_status.lock().take().is_some() {
            controller.peers.close_idle_connections();
        }
        if !is_running {
            let error = raft.metrics().borrow_watched().running_state.clone().err();
            return error.map_or("Raft stopped".to_owned(), |error| error.to_string());
        }
    }
}

/// Commits `next` unless it equals `base`. After an error it may or may not be committed.
pub async fn commit_map(raft: &Raft, base: &ClusterMap, next: ClusterMap) -> Result<(), String> {
    if next.version == base.version {
        return Ok(());
    }
    // Nodes would refuse this map and every later one.
    base.check_successor(&next).map_err(|error| format!("the next map is invalid: {error}"))?;
    let proposal = Proposal::from_maps(base, &next);
    match timeout(CHANGE_TIMEOUT, raft.client_write(proposal)).await {
        Ok(Ok(response)) if response.data => Ok(()),
        Ok(Ok(_)) => Err(format!("map version {} was replaced meanwhile", base.version)),
        Ok(Err(error)) => Err(error.to_string()),
        Err(_) => Err(format!("no quorum of voters answered within {CHANGE_TIMEOUT:?}")),
    }
}

struct Leader<'a> {
    controller: &'a Controller,
    raft: &'a Raft,
    term: u64,
    planner: Planner,
    polls: FuturesUnordered<BoxFuture<'a, (NodeId, Option<NodeStatus>)>>,
    /// The nodes of the polls in progress.
    polled_ids: BTreeSet<NodeId>,
    /// The change of the map or of the voters that is in progress, if any.
    changes: FuturesUnordered<BoxFuture<'a, ()>>,
    /// The map of the previous step, whose nodes all receive the next one.
    previous_map: Arc<ClusterMap>,
    recent_maps: RecentMaps,
    start_time: Instant,
    /// The version of the newest map that a node has reported.
    max_served_version: u64,
    last_round: Option<Instant>,
    is_changing_voters: bool,
    last_voter_change: Option<Instant>,
}

impl<'a> Leader<'a> {
    fn new(controller: &'a Controller, raft: &'a Raft, term: u64) -> Self {
        Self {
            controller,
            raft,
            term,
            planner: Planner::new(&controller.setup.options),
            polls: FuturesUnordered::new(),
            polled_ids: BTreeSet::new(),
            changes: FuturesUnordered::new(),
            previous_map: controller.storage.expect_state().machine.map.clone(),
            recent_maps: RecentMaps::default(),
            start_time: Instant::now(),
            max_served_version: 0,
            last_round: None,
            is_changing_voters: false,
            last_voter_change: None,
        }
    }

    async fn run(mut self) {
        tracing::info!(term = self.term, "this node leads the controller");
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut needs_step, mut last_step) = (false, Instant::now());
        loop {
            tokio::select! {
                Some((id, status)) = self.polls.next() => {
                    self.polled_ids.remove(&id);
                    let version = status.as_ref().map_or(0, |status| status.map_version);
                    self.max_served_version = self.max_served_version.max(version);
                    self.planner.observations.record_poll(id, status);
                    needs_step = true;
                }
                Some(()) = self.changes.next() => {
                    // The interval counts from the end, so that a change of voters that keeps
                    // timing out leaves time for changes of the map.
                    if std::mem::take(&mut self.is_changing_voters) {
                        self.last_voter_change = Some(Instant::now());
                    }
                    needs_step = true;
                    self.start_polls();
                }
                _ = ticks.tick() => {
                    self.start_polls();
                    if std::mem::take(&mut needs_step) || last_step.elapsed() >= MAX_STEP_INTERVAL {
                        let previous_step = std::mem::replace(&mut last_step, Instant::now());
                        self.run_step(last_step - previous_step).await;
                    }
                }
            }
        }
    }

    /// Polls every node once in each `POLL_INTERVAL`, and in between those that a change concerns.
    fn start_polls(&mut self) {
        let map = self.controller.storage.expect_state().machine.map.clone();
        let previous_map = std::mem::replace(&mut self.previous_map, map.clone());
        let is_round_due = is_due(self.last_round);
        if is_round_due {
            self.last_round = Some(Instant::now());
        }
        let mut ids = BTreeSet::new();
        if is_round_due || !has_only_moves(&previous_map, &map) {
            self.controller.peers.add_addresses(&map);
            ids.extend(map.nodes.iter().chain(&previous_map.nodes).map(|node| node.id));
        } else {
            let joining = map.shards.iter().filter_map(|config| Some(config.replacement?.joining));
            ids.extend(joining.filter(|id| self.planner.observations.get_status(*id).is_some()));
            let pairs = previous_map.shards.iter().zip(&map.shards).filter(|(old, new)| old != new);
            ids.extend(pairs.flat_map(|(old, new)| old.iter_nodes().chain(new.iter_nodes())));
        }
        ids.retain(|id| self.polled_ids.insert(*id));
        self.recent_maps.record_map(&map, self.start_time.elapsed());
        let difference = LazyCell::new(|| self.recent_maps.build_difference(&map));
        for id in ids {
            let version = self.planner.observations.get_status(id).map(|status| status.map_version);
            let update = match version >= Some(map.version) {
                true => MapUpdate::None,
                false => (difference.clone())
                    .filter(|difference| version >= Some(difference.base_version))
                    .map_or_else(|| MapUpdate::Whole(map.clone()), MapUpdate::Difference),
            };
            let controller = self.controller;
            let poll = async move {
                if id == controller.setup.own_id {
                    return (id, Some(controller.answer_poll(update)));
                }
                (id, controller.peers.call(id, &Message::Poll(update)).await.ok())
            };
            self.polls.push(poll.boxed());
        }
    }

    fn has_quorum(&self, membership: &Membership) -> bool {
        // `openraft` records an acknowledgement only when a follower replies.
        if membership.voter_ids().eq([self.controller.setup.own_id]) {
            return true;
        }
        let acknowledged_at = self.raft.metrics().borrow_watched().last_quorum_acked;
        acknowledged_at.is_some_and(|instant| instant.elapsed() < QUORUM_TIMEOUT)
    }

    /// Runs the planner on a thread that may block, so that it delays no other task of the node.
    async fn plan_changes(
        &mut self,
        map: Arc<ClusterMap>,
        raft_members: BTreeSet<NodeId>,
        elapsed: Duration,
    ) -> Plan {
        let mut planner =
            std::mem::replace(&mut self.planner, Planner::new(&self.controller.setup.options));
        let result = tokio::task::spawn_blocking(move || {
            planner.observations.advance_time(&map, elapsed);
            (planner.plan_changes(&map, &raft_members), planner)
        });
        match result.await.map_err(JoinError::try_into_panic) {
            Ok((plan, planner)) => {
                self.planner = planner;
                plan
            }
            Err(Ok(payload)) => std::panic::resume_unwind(payload),
            // The runtime is shutting down, and will drop this task.
            Err(Err(_)) => std::future::pending().await,
        }
    }

    async fn run_step(&mut self, elapsed: Duration) {
        let controller = self.controller;
        let state = controller.storage.expect_state();
        let (map, membership) =
            (state.machine.map.clone(), state.get_effective_membership().clone());
        // A leader's log holds every committed map, unless a reset has replaced its group.
        let is_replaced = self.max_served_version > map.version
            && self.max_served_version > state.build_last_machine().map.version;
        if is_replaced || !self.has_quorum(&membership) {
            self.planner = Planner::new(&controller.setup.options);
            *controller.leader_status.lock() = None;
            return;
        }
        let members: BTreeSet<_> = membership.nodes().map(|(id, _)| *id).collect();
        let plan = self.plan_changes(map.clone(), members.clone(), elapsed).await;
        let health: BTreeMap<_, _> = map
            .nodes
            .iter()
            .map(|node| (node.id, self.planner.observations.get_health(node.id)))
            .collect();
        let (raft, current) = (self.raft, voters::get_target_voters(&membership));
        let chosen = planner::choose_voters(
            &map,
            &self.planner.observations,
            current,
            controller.setup.own_id,
        );
        let has_chosen_voters =
            membership.get_joint_config().len() == 1 && chosen == *current && members == chosen;
        let is_writing =
            !self.changes.is_empty() || state.get_last_log_id() != state.get_last_applied();
        self.publish_status(LeaderStatus {
            is_idle: has_chosen_voters
                && !is_writing
                && self.planner.observations.is_complete(&map)
                && plan.map.version == map.version
                && map.shards.iter().all(|config| config.replacement.is_none()),
            map_version: map.version,
            id: controller.setup.own_id,
            term: self.term,
            voters: membership.voter_ids().collect(),
            health: health.clone().into_iter().collect(),
            block_reasons: plan.block_reasons,
        });
        // With one entry in flight at a time, the log stays short while no quorum answers.
        if is_writing {
            return;
        }
        let is_voter_change_due = is_due(self.last_voter_change);
        let better_leader = self.planner.observations.find_better_leader(&map, current);
        if let Some(id) = better_leader.filter(|id| *id != controller.setup.own_id)
            && is_voter_change_due
        {
            self.is_changing_voters = true;
            self.start_change(async move {
                raft.trigger().transfer_leader(id).await.map_err(|error| error.to_string())
            });
        } else if !has_chosen_voters && is_voter_change_due {
            let is_successor = |id: &NodeId| {
                *id != controller.setup.own_id && health.get(id).is_some_and(|it| it.is_reachable())
            };
            let successors = current.iter().copied().filter(is_successor);
            let successor = successors.max_by_key(|id| chosen.contains(id));
            self.is_changing_voters = true;
            let change = async move {
                voters::change_voters(controller, raft, &membership, chosen, successor).await
            };
            self.start_change(timeout(CHANGE_TIMEOUT, change).map(|result| match result {
                Ok(result) => result.map_err(|error| error.to_string()),
                Err(error) => Err(error.to_string()),
            }));
        } else if plan.map.version != map.version {
            self.start_change(async move {
                let _guard = controller.proposal_lock.lock().await;
                commit_map(raft, &map, plan.map).await
            });
        }
    }

    fn start_change(&mut self, change: impl Future<Output = Result<(), String>> + Send + 'a) {
        let log_error = |error| tracing::info!(error, "a change of the controller will be retried");
        self.changes.push(change.map(move |result| result.unwrap_or_else(log_error)).boxed());
    }

    fn publish_status(&self, status: LeaderStatus) {
        let previous = self.controller.leader_status.lock().replace(status.clone());
        let previous_health = previous.map(|previous| previous.health).unwrap_or_default();
        for entry @ (node, health) in status.health {
            if matches!(health, planner::Health::Dead | planner::Health::Lagging)
                && !previous_health.contains(&entry)
            {
                tracing::warn!(%node, "the controller considers a node {health}");
            }
        }
    }
}

fn is_due(last_time: Option<Instant>) -> bool {
    last_time.is_none_or(|time| time.elapsed() >= POLL_INTERVAL)
}

/// Returns whether `map` differs from `previous` only in its shards' configurations.
fn has_only_moves(previous: &ClusterMap, map: &ClusterMap) -> bool {
    previous.version == map.version
        || (&previous.nodes, &previous.draining_nodes, &previous.access)
            == (&map.nodes, &map.draining_nodes, &map.access)
}
