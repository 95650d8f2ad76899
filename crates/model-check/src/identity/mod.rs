//! An exhaustive check of cluster ids and shard histories, on three nodes with one database.
//!
//! Each node has two disks, and mounts one. The other is empty, as a missing mount is, or an old one.
//! The operator's commands take one step at a time, can be interrupted after any, and are repeated.
//! The production code plans each founding, selects each start map, and runs each start.
//!
//! The state is that of the disks: each `Run` starts new processes, delivers their messages in order,
//! and ends in a power loss, after any number of writes. The other scenarios of this crate and the
//! simulator cover running processes and the order of messages. The controller never loses its log.

mod disk;
mod scenarios;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use pagegate_protocol::founding::{
    DirectoryContents, FoundingKind, FoundingPlan, StandbyReason, StandbyReport,
};
use pagegate_protocol::{
    ClusterId, ClusterMap, Generation, Head, NodeId, Position, Record, RecordKind, Reply, Request,
    ShardHistory, StartFormat, StoredShard,
};
use pagegate_replication::instrumentation::{Bug, set_bug};
use stateright::{Checker, HasDiscoveries, Model, Property};

use self::disk::{Disk, FIRST_MAP, NAME, NODE_COUNT, Processes, SEEDS, SHARD};
pub use self::scenarios::{IdentityBudget, IdentityScenario};

const ALL_NODES: [usize; NODE_COUNT] = [0, 1, 2];
/// The pairs that a host commits on. The third pair mirrors the first.
const QUORUMS: [[usize; 2]; 2] = [[0, 1], [1, 2]];
/// Above the writes of any `Run`.
const MAX_WRITE_COUNT: usize = 24;

/// A defect that the check must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdentityMutation {
    Replica(Bug),
    /// An empty directory takes the first map from a peer as a founder would.
    FoundWithoutToken,
    /// A stored disk enters the cluster of its peers without that token.
    AdmitDiskWithoutToken,
    /// `cluster upgrade` gives the token to a disk of another history too.
    UpgradeEveryDisk,
    /// `cluster upgrade` compares only the markers.
    UpgradeWithoutNonces,
    /// `cluster restore` keeps the previous id.
    RestoreWithSameId,
    /// A command publishes once two nodes have stored its token.
    PublishBeforeAllTokens,
    /// A repeated `accept-loss` uses the token of the interrupted one.
    ReuseHistoryToken,
}

/// An operator's command between two of its steps.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Command {
    /// With the contents of each node that has yet to store the token of `map`.
    Founding { map: Arc<ClusterMap>, first: usize, pending: Vec<(usize, DirectoryContents)> },
    /// With the answers so far, and whether one of those disks had the confirmed commit.
    Acceptance { token: u64, answers: Vec<(NodeId, StoredShard)>, kept: Option<Position> },
}

/// A history that the controller may still commit, and the confirmed commit that must survive it.
type Proposal = (u32, ShardHistory, Option<Position>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    mounted: [Disk; NODE_COUNT],
    unmounted: [Disk; NODE_COUNT],
    /// The newest map of the newest cluster id.
    committed: Option<Arc<ClusterMap>>,
    command: Option<Command>,
    proposal: Option<Proposal>,
    /// The cluster of the host, which keeps the first id that it commits in.
    host_id: Option<ClusterId>,
    /// Whether the host waits for `cluster restore`.
    is_host_stopped: bool,
    /// The last commit that the host saw durable, unless an operator has given it up.
    confirmed: Option<Position>,
    /// Whether a command has finished, and no disk has changed since it began.
    expects_service: bool,
    has_swapped_during_command: bool,
    budget: IdentityBudget,
    has_committed_after_command: bool,
    violation: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Exchanges the two disks of a node.
    Swap(usize),
    Run {
        write_count: Option<usize>,
        quorum: Option<[usize; 2]>,
    },
    /// Begins a command, which interrupts the previous one.
    BeginFounding(FoundingKind),
    BeginAcceptance,
    ContinueCommand,
    CommitProposal,
}

struct IdentityModel {
    initial: State,
    founding_kind: Option<FoundingKind>,
    mutation: Option<IdentityMutation>,
}

impl IdentityModel {
    fn has_mutation(&self, mutation: IdentityMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Lets each node in standby ask its peers for their maps.
    fn poll_peers(&self, state: &mut State) {
        for node in ALL_NODES {
            let running = state.mounted.iter().filter(|disk| disk.get_running_id().is_some());
            let maps = running.filter_map(|disk| disk.map.clone()).filter(|map| map.version > 0);
            let (maps, disk) = (maps.collect::<Vec<_>>(), &mut state.mounted[node]);
            if disk.get_running_id().is_some() {
                continue;
            }
            let (contents, mut tokens) = (disk.inspect(node), disk.tokens.clone());
            let mutation = match contents {
                DirectoryContents::Empty => IdentityMutation::FoundWithoutToken,
                _ => IdentityMutation::AdmitDiskWithoutToken,
            };
            if self.has_mutation(mutation) {
                tokens.extend(maps.iter().filter_map(|map| map.cluster_id));
            }
            let map = contents.select_start_map_from_peers(&tokens, &maps, &SEEDS);
            // Only a reused id can name an earlier map than the stored one.
            let is_reused = self.has_mutation(IdentityMutation::RestoreWithSameId);
            let is_later =
                |map: &Arc<ClusterMap>| disk.map.as_ref().is_none_or(|it| it.version < map.version);
            if let Some(map) = map.filter(|map| !is_reused || is_later(map)) {
                disk.enter_cluster(node, map);
            }
        }
    }

    fn run_nodes(
        &self,
        state: &mut State,
        write_count: Option<usize>,
        quorum: Option<[usize; 2]>,
    ) -> Option<()> {
        self.poll_peers(state);
        let nonce = u64::from(state.budget.run_count) + 1;
        let limits = (nonce, write_count.unwrap_or(usize::MAX));
        let mut processes =
            Processes::start(&mut state.mounted, &ALL_NODES, state.committed.as_ref(), limits);
        processes.exchange_messages();
        if write_count.is_some() {
            return (!processes.has_power()).then_some(());
        }
        let votes = ALL_NODES.map(|node| {
            let map = processes.disks[node].map.clone()?;
            let (database, config_epoch) = (NAME.to_id(), map.get_config(SHARD).epoch);
            match processes.call_node(node, Request::Query { database, config_epoch, token: 1 })? {
                Reply::State { state, promised, .. } => Some((map, state.head, promised)),
                _ => None,
            }
        });
        let is_host_cluster = |map: &ClusterMap| {
            !state.is_host_stopped && state.host_id.is_none_or(|id| map.cluster_id == Some(id))
        };
        let find_best = |pair: [usize; 2]| {
            let [left, right] = [votes[pair[0]].as_ref()?, votes[pair[1]].as_ref()?];
            let best = if left.1.get_rank() >= right.1.get_rank() { pair[0] } else { pair[1] };
            (left.0 == right.0 && is_host_cluster(&left.0)).then_some((best, left.2.max(right.2)))
        };
        for (best, _) in [[0, 1], [0, 2], [1, 2]].into_iter().filter_map(find_best) {
            if state.confirmed.is_some_and(|position| !processes.disks[best].contains(position)) {
                state.violation = Some("a quorum lacks a confirmed commit");
            }
        }
        // A foreign disk can also stop the shard, which would end the search before the loss.
        let has_foreign_disk = self.has_mutation(IdentityMutation::UpgradeWithoutNonces);
        if state.expects_service && !has_foreign_disk && votes.iter().any(Option::is_none) {
            state.violation = Some("a node does not vote after an undisturbed command");
        }
        let Some(quorum) = quorum else { return Some(()) };
        let (best, promised) = find_best(quorum)?;
        let (map, head, _) = votes[best].clone()?;
        let generation = Generation { counter: promised.counter + 1, nonce, ..promised };
        let record = build_start_record(generation, head, map.get_config(SHARD).history.number);
        let (position, config_epoch) = (record.get_position(), map.get_config(SHARD).epoch);
        let request =
            Request::Append { database: NAME.to_id(), config_epoch, record, durable_index: 0 };
        let replies = quorum.map(|node| processes.call_node(node, request.clone()));
        replies.iter().all(|reply| matches!(reply, Some(Reply::Ack { .. }))).then_some(())?;
        (state.confirmed, state.host_id) = (Some(position), map.cluster_id);
        state.has_committed_after_command |= state.expects_service;
        Some(())
    }

    fn begin_founding(&self, state: &mut State, kind: FoundingKind) -> Option<()> {
        // Otherwise `create` and `upgrade` only wait for the nodes.
        let is_running = state.mounted.iter().any(|disk| disk.get_running_id().is_some());
        let has_id_in_file = state.expects_service || state.has_committed_after_command;
        (kind == FoundingKind::Restore || !is_running && !has_id_in_file).then_some(())?;
        let contents = ALL_NODES.map(|node| state.mounted[node].inspect(node));
        let build_report = |(node, contents): (u32, &DirectoryContents)| {
            let (reason, initial_map) =
                (StandbyReason::new(contents, None), Some(FIRST_MAP.clone()));
            (
                NodeId(node),
                StandbyReport { reason, contents: contents.clone(), initial_map, next_node_id: 0 },
            )
        };
        let mut reports: BTreeMap<_, _> = (0..).zip(&contents).map(build_report).collect();
        if self.has_mutation(IdentityMutation::UpgradeWithoutNonces) {
            for report in reports.values_mut() {
                if let DirectoryContents::Stored(stored) = &mut report.contents {
                    stored.nonces.clear();
                    stored.generation_samples.clear();
                }
            }
        }
        let FoundingPlan { mut map, mut holders, excluded } =
            FoundingPlan::build(kind, &reports, &[]).ok()?;
        // The nodes whose disks are excluded need the operator.
        state.has_swapped_during_command = !excluded.is_empty();
        if self.has_mutation(IdentityMutation::UpgradeEveryDisk) {
            holders.extend(&excluded);
            let history = map.shards[0].history;
            for disk in &mut state.mounted {
                disk.record.iter_mut().for_each(|record| record.history = Some(history));
            }
        } else if self.has_mutation(IdentityMutation::PublishBeforeAllTokens) {
            holders.truncate(2);
        }
        if !self.has_mutation(IdentityMutation::RestoreWithSameId) {
            map.cluster_id = Some(ClusterId([state.budget.command_count + 1; 16]));
        }
        let nodes = holders.iter().rev().map(|id| id.0 as usize);
        let pending = nodes.map(|node| (node, contents[node].clone())).collect();
        let (map, first) = (Arc::new(map), holders[0].0 as usize);
        state.command = Some(Command::Founding { map, first, pending });
        Some(())
    }

    fn continue_command(&self, state: &mut State) -> Option<()> {
        match state.command.take()? {
            Command::Founding { map, first, mut pending } => {
                let id = map.cluster_id?;
                if let Some((node, expected)) = pending.pop() {
                    let disk = &mut state.mounted[node];
                    let is_running = disk.get_running_id().is_some();
                    (!is_running || self.founding_kind == Some(FoundingKind::Restore))
                        .then_some(())?;
                    disk.tokens.push(id);
                    let is_expected = disk.inspect(node) == expected;
                    state.command =
                        is_expected.then_some(Command::Founding { map, first, pending });
                    return Some(());
                }
                let disk = &mut state.mounted[first];
                let start_map = disk.inspect(first).select_start_map(&disk.tokens, &map, &SEEDS);
                disk.enter_cluster(first, start_map.filter(|_| disk.tokens.contains(&id))?);
                if self.founding_kind == Some(FoundingKind::Restore) {
                    (state.host_id, state.is_host_stopped) = (Some(id), false);
                }
                (state.committed, state.proposal) = (Some(map), None);
                state.expects_service = !state.has_swapped_during_command;
            }
            Command::Acceptance { token, mut answers, mut kept } => {
                let (node, committed) = (answers.len(), state.committed.as_ref()?);
                (state.mounted[node].get_running_id() == committed.cluster_id).then_some(())?;
                let config = *committed.get_config(SHARD);
                let mut processes =
                    Processes::start(&mut state.mounted, &[node], Some(committed), (0, usize::MAX));
                let is_skipped =
                    node == 2 && self.has_mutation(IdentityMutation::PublishBeforeAllTokens);
                let stored_token = if is_skipped { !token } else { token };
                let request = Request::PrepareHistory {
                    shard: SHARD,
                    config_epoch: config.epoch,
                    token: stored_token,
                };
                let Reply::HistoryPrepared { stored, .. } = processes.call_node(node, request)?
                else {
                    return None;
                };
                answers.push((NodeId(node as u32), stored?));
                kept = kept.or(state.confirmed.filter(|it| state.mounted[node].contains(*it)));
                if answers.len() < NODE_COUNT {
                    state.command = Some(Command::Acceptance { token, answers, kept });
                } else if state.proposal.is_none() {
                    let history = ShardHistory::build_next(&config, token, &answers)?;
                    state.proposal = Some((config.epoch, history, kept));
                }
            }
        }
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let spend = |count: &mut u8| count.checked_sub(1).map(|rest| *count = rest);
        match action {
            Action::Swap(node) => {
                spend(&mut state.budget.swap_count)?;
                std::mem::swap(&mut state.mounted[node], &mut state.unmounted[node]);
                (state.expects_service, state.has_swapped_during_command) = (false, true);
            }
            Action::Run { write_count, quorum } => {
                spend(&mut state.budget.run_count)?;
                if write_count.is_some() {
                    spend(&mut state.budget.power_loss_count)?;
                }
                self.run_nodes(state, write_count, quorum)?;
            }
            Action::BeginFounding(kind) => {
                spend(&mut state.budget.command_count)?;
                self.begin_founding(state, kind)?;
                state.expects_service = false;
            }
            Action::BeginAcceptance => {
                spend(&mut state.budget.acceptance_count)?;
                let is_reused = self.has_mutation(IdentityMutation::ReuseHistoryToken);
                let epoch = u64::from(state.committed.as_ref()?.get_config(SHARD).epoch);
                let number = if is_reused { 0 } else { state.budget.acceptance_count.into() };
                let token = ShardHistory::build_token(epoch << 8 | number);
                state.has_swapped_during_command &= state.proposal.is_some();
                state.command =
                    Some(Command::Acceptance { token, answers: Vec::new(), kept: None });
            }
            Action::ContinueCommand => self.continue_command(state)?,
            Action::CommitProposal => {
                let (epoch, history, kept) = state.proposal.take()?;
                Arc::make_mut(state.committed.as_mut()?)
                    .begin_history(SHARD, epoch, history)
                    .ok()?;
                (state.confirmed, state.command) = (kept, None);
                state.expects_service = !state.has_swapped_during_command;
            }
        }
        Some(())
    }
}

fn build_start_record(generation: Generation, head: Head, loss_marker: u32) -> Record {
    let format = StartFormat::Version2 { issues_tickets: true, loss_marker };
    let kind = RecordKind::Start { name: NAME.clone(), exists: true, format };
    Record::seal(generation, head.position, kind, 0, 0, Bytes::new())
}

impl Model for IdentityModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.initial.clone()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(ALL_NODES.map(Action::Swap));
        actions.extend(self.founding_kind.map(Action::BeginFounding));
        actions.extend([Action::BeginAcceptance, Action::ContinueCommand, Action::CommitProposal]);
        let quorums = QUORUMS.map(Some).into_iter().chain([None]);
        actions.extend(quorums.map(|quorum| Action::Run { write_count: None, quorum }));
        if state.budget.power_loss_count > 0 {
            let counts = (1..MAX_WRITE_COUNT).map(Some);
            actions.extend(counts.map(|write_count| Action::Run { write_count, quorum: None }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        set_bug(match self.mutation {
            Some(IdentityMutation::Replica(bug)) => Some(bug),
            _ => None,
        });
        let mut next = state.clone();
        let result = self.apply_action(&mut next, action);
        set_bug(None);
        result.map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.violation.is_none()),
            Property::sometimes(GOAL, |model: &Self, state: &State| {
                let IdentityBudget { command_count, acceptance_count, .. } = model.initial.budget;
                let has_committed = match command_count + acceptance_count {
                    0 => state.confirmed != model.initial.confirmed,
                    _ => state.has_committed_after_command,
                };
                has_committed && state.budget.swap_count == 0
            }),
        ]
    }
}

const SAFETY: &str = "no violation";
const GOAL: &str = "a commit follows any command, and every swap is used";

/// The result of [`check_identity`].
#[derive(Clone, Debug)]
pub struct IdentityReport {
    pub unique_state_count: usize,
    /// The violated property, and the actions that lead there.
    pub counterexample: Option<(&'static str, Vec<String>)>,
    pub has_reached_goal: bool,
}

impl IdentityReport {
    pub fn has_passed(&self) -> bool {
        self.counterexample.is_none() && self.has_reached_goal
    }
}

/// Searches the states of `scenario` within `budget` until all are visited or one has a violation.
pub fn check_identity(
    scenario: IdentityScenario,
    budget: IdentityBudget,
    mutation: Option<IdentityMutation>,
    thread_count: usize,
) -> IdentityReport {
    let (initial, founding_kind) = scenario.build_initial_state();
    let model = IdentityModel { initial: State { budget, ..initial }, founding_kind, mutation };
    let builder = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    let counterexample = checker.discovery(SAFETY).map(|path| {
        let violation = path.last_state().violation.expect("the property has failed");
        (violation, path.into_actions().iter().map(|action| format!("{action:?}")).collect())
    });
    IdentityReport {
        unique_state_count: checker.unique_state_count(),
        counterexample,
        has_reached_goal: checker.discovery(GOAL).is_some(),
    }
}
