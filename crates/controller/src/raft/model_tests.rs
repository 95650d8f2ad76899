//! An exhaustive model check of a voter's recovery and of incarnations.
//!
//! `openraft` cannot be cloned into a search, so the model has its own Raft with the same votes:
//! a term and a node, ordered that way. A leader appends one entry and sends its whole log. Recovery
//! and the checks of stamps are the production functions. Messages arrive in any order, or never.
//! The voters never change; `recovery_tests` and `simulation_tests` cover that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use openraft::EntryPayload;
use openraft::alias::LeaderIdOf;
use pagegate_protocol::{ClusterMap, NodeId, NodeInfo};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::file::StateFile;
use super::incarnations::{Incarnation, Incarnations, Stamp};
use super::recovery::{Report, Reports};
use super::state::State;
use super::{Entry, LogId, Types, Vote};

/// Processes 0 to 2 are the nodes. Process 3 is a second process of node 0.
const COPY: u8 = 3;
const SAFETY: &str = "committed logs are prefixes of each other";

/// A term and a node.
type Ballot = (u8, u8);
/// The ballot of each entry, and the nonce of the process that wrote it.
type Log = Vec<(Ballot, u8)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    RecoverFromMajority,
    KeepOwnVote,
    KeepOwnLog,
    IgnoreSuccessor,
    CountOldResponder,
    ReportBeforeIncarnationIsStored,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    vote: Ballot,
    log: Log,
    incarnations: Incarnations,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    Stopped,
    Recovering(BTreeMap<u8, Disk>),
    #[default]
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    disk: Disk,
    incarnation: Incarnation,
    role: Role,
}

/// One reply is a majority of three, with the receiver.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Payload {
    GetReport,
    Report(Disk, Incarnation),
    RequestVote(Ballot, Log),
    Grant(Ballot),
    Append(Ballot, Log),
    Appended(Ballot),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Message {
    source: u8,
    destination: u8,
    stamp: Stamp,
    payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Cluster {
    processes: [Process; 4],
    messages: BTreeSet<Message>,
    committed: BTreeSet<Log>,
    election_count: u8,
    has_failed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Action {
    Deliver(Message),
    Campaign(u8),
    /// Starts process 0 again, or its copy, on the disk of node 0 or on an empty one.
    Start {
        process: u8,
        is_empty: bool,
    },
}

struct Scenario {
    max_election_count: u8,
    /// The process that may start once.
    started_process: u8,
    bug: Option<Bug>,
}

fn get_node_id(process: u8) -> NodeId {
    NodeId(u32::from(process % COPY))
}

static MAP: LazyLock<Arc<ClusterMap>> = LazyLock::new(|| {
    let build_node = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    Arc::new(ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap())
});

impl Disk {
    fn build_report(&self) -> Report {
        let mut state = State::build(MAP.clone(), (0..3).map(NodeId).collect(), 0, 0);
        state.vote = Vote::new(self.vote.0.into(), get_node_id(self.vote.1));
        for (((term, node), _), index) in self.log.iter().zip(1..) {
            let leader_id =
                LeaderIdOf::<Types> { term: (*term).into(), node_id: get_node_id(*node) };
            let log_id = LogId::new(leader_id, index);
            state.entries.push(Entry { log_id, payload: EntryPayload::Blank });
        }
        let incarnations = self.incarnations.clone();
        let file = StateFile { incarnations, state: Some(Arc::new(state)) };
        Report { file, map: MAP.clone() }
    }

    /// Returns the disk after a recovery with `peers`, if those suffice.
    fn merge_reports(&self, peers: &BTreeMap<u8, Disk>, bug: Option<Bug>) -> Option<Self> {
        let disks = || peers.iter().chain([(&0, self)]);
        let reports =
            Reports(disks().map(|(id, it)| (get_node_id(*id), it.build_report())).collect());
        let state = reports.merge_states(NodeId(0), bug == Some(Bug::RecoverFromMajority)).ok()?;
        let is_chosen = |disk: &&Disk| {
            disk.build_report().file.state.unwrap().get_last_log_id() == state.get_last_log_id()
        };
        let best = disks().map(|(_, disk)| disk).find(is_chosen).expect("the log is a report's");
        let vote = (state.vote.leader_id.term as u8, state.vote.leader_id.node_id.0 as u8);
        Some(Self {
            vote: if bug == Some(Bug::KeepOwnVote) { self.vote } else { vote },
            log: if bug == Some(Bug::KeepOwnLog) { self } else { best }.log.clone(),
            incarnations: reports.merge_incarnations(),
        })
    }
}

impl Cluster {
    fn send(&mut self, source: u8, destination: u8, payload: Payload) {
        let Process { incarnation, disk, .. } = &self.processes[usize::from(source)];
        let stamp = Stamp { sender: *incarnation, known: disk.incarnations.clone() };
        self.messages.insert(Message { source, destination, stamp, payload });
    }

    /// A request for node 0 can reach either of its processes.
    fn broadcast(&mut self, source: u8, payload: Payload, last_process: u8) {
        for peer in (0..=last_process).filter(|peer| get_node_id(*peer) != get_node_id(source)) {
            self.send(source, peer, payload.clone());
        }
    }
}

impl Scenario {
    fn broadcast(&self, cluster: &mut Cluster, source: u8, payload: Payload) {
        cluster.broadcast(source, payload, self.started_process.max(2));
    }

    /// Returns `None` if the receiver ignores `message`.
    fn deliver(&self, cluster: &mut Cluster, message: Message) -> Option<()> {
        let Message { source, destination, stamp, payload } = message;
        let process = &mut cluster.processes[usize::from(destination)];
        let (own_id, peer) = (get_node_id(destination), get_node_id(source));
        match (&payload, &mut process.role) {
            (Payload::GetReport, _) => {
                if self.bug != Some(Bug::ReportBeforeIncarnationIsStored) {
                    process.disk.incarnations.merge(&Incarnations::from_entry(peer, stamp.sender));
                }
                let report = Payload::Report(process.disk.clone(), stamp.sender);
                cluster.send(destination, source, report);
                return Some(());
            }
            (Payload::Report(disk, asker), Role::Recovering(peers))
                if *asker == process.incarnation =>
            {
                peers.insert(source, disk.clone());
                if let Some(disk) = process.disk.merge_reports(peers, self.bug) {
                    (process.disk, process.role) = (disk, Role::Follower);
                }
                return Some(());
            }
            (Payload::Report(..), _) | (_, Role::Stopped | Role::Recovering(_)) => return None,
            _ => {}
        }
        let is_request = matches!(payload, Payload::RequestVote(..) | Payload::Append(..));
        // A request can pass its check and then overtake a report, so the model checks none.
        if !is_request {
            process.disk.incarnations.merge(&stamp.known);
            let known = &process.disk.incarnations;
            if process.incarnation < known.get(own_id) && self.bug != Some(Bug::IgnoreSuccessor) {
                process.role = Role::Stopped;
                return Some(());
            }
            (stamp.is_current(peer, known) || self.bug == Some(Bug::CountOldResponder))
                .then_some(())?;
        }
        let get_rank = |log: &Log| (log.last().map(|entry| entry.0), log.len());
        let (disk, role) = (&mut process.disk, &mut process.role);
        match payload {
            Payload::RequestVote(vote, log)
                if vote >= disk.vote && get_rank(&log) >= get_rank(&disk.log) =>
            {
                (disk.vote, *role) = (vote, Role::Follower);
                cluster.send(destination, source, Payload::Grant(vote));
            }
            Payload::Grant(vote) if vote == disk.vote && *role == Role::Candidate => {
                disk.log.push((vote, process.incarnation.process_nonce as u8));
                *role = Role::Leader;
                let append = Payload::Append(vote, disk.log.clone());
                self.broadcast(cluster, destination, append);
            }
            Payload::Append(vote, log) if vote >= disk.vote => {
                // Raft compares the identifiers of entries, and not their contents.
                if get_rank(&log) != get_rank(&disk.log) {
                    disk.log = log;
                }
                (disk.vote, *role) = (vote, Role::Follower);
                cluster.send(destination, source, Payload::Appended(vote));
            }
            Payload::Appended(vote) if vote == disk.vote && *role == Role::Leader => {
                cluster.committed.insert(disk.log.clone());
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Scenario {
    type State = Cluster;
    type Action = Action;

    fn init_states(&self) -> Vec<Cluster> {
        let mut processes: [Process; 4] = Default::default();
        processes[usize::from(COPY)].role = Role::Stopped;
        let (messages, committed) = Default::default();
        vec![Cluster { processes, messages, committed, election_count: 0, has_failed: false }]
    }

    fn actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        actions.extend(cluster.messages.iter().cloned().map(Action::Deliver));
        if cluster.election_count < self.max_election_count {
            actions.extend((0..=COPY).map(Action::Campaign));
        }
        if !cluster.has_failed {
            let process = self.started_process;
            actions.extend([false, true].map(|is_empty| Action::Start { process, is_empty }));
        }
    }

    fn next_state(&self, previous: &Cluster, action: Action) -> Option<Cluster> {
        let mut cluster = previous.clone();
        match action {
            Action::Deliver(message) => {
                cluster.messages.remove(&message);
                self.deliver(&mut cluster, message)?;
            }
            Action::Campaign(source) => {
                let Process { disk, role, .. } = &mut cluster.processes[usize::from(source)];
                (!matches!(role, Role::Stopped | Role::Recovering(_))).then_some(())?;
                (disk.vote, *role) = ((disk.vote.0 + 1, source % COPY), Role::Candidate);
                let request = Payload::RequestVote(disk.vote, disk.log.clone());
                self.broadcast(&mut cluster, source, request);
                cluster.election_count += 1;
            }
            Action::Start { process, is_empty } => {
                let disk =
                    if is_empty { Disk::default() } else { cluster.processes[0].disk.clone() };
                let incarnation = disk.incarnations.build_next(NodeId(0), 1);
                let role = Role::Recovering(BTreeMap::new());
                cluster.processes[usize::from(process)] = Process { disk, incarnation, role };
                // A response goes to the process that sent the request.
                cluster.messages.retain(|message| {
                    message.destination != process
                        || !matches!(message.payload, Payload::Grant(_) | Payload::Appended(_))
                });
                self.broadcast(&mut cluster, process, Payload::GetReport);
                cluster.has_failed = true;
            }
        }
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, cluster: &Cluster| {
                let logs = &cluster.committed;
                logs.iter().zip(logs.iter().skip(1)).all(|(left, right)| right.starts_with(left))
            }),
            Property::sometimes(
                "the recovered process extends a committed log",
                |_, cluster: &Cluster| {
                    let is_extended = |log: &Log| log.last().is_some_and(|(_, nonce)| *nonce == 1);
                    cluster.committed.len() > 1 && cluster.committed.last().is_some_and(is_extended)
                },
            ),
        ]
    }
}

/// Returns whether the search finds a violation. `ELECTION_COUNT` in the environment enlarges it.
fn find_violation(started_process: u8, bug: Option<Bug>) -> bool {
    let max_election_count = std::env::var("ELECTION_COUNT").map_or(2, |it| it.parse().unwrap());
    let checker = Scenario { max_election_count, started_process, bug }.checker().threads(2);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("process {started_process}, {bug:?}: {} states", checker.unique_state_count());
    if bug.is_none() {
        checker.assert_properties();
    }
    checker.discovery(SAFETY).is_some()
}

#[test]
fn voter_that_restarts_on_any_disk_keeps_one_history() {
    assert!(!find_violation(0, None));
}

#[test]
fn running_copy_of_a_voter_keeps_one_history() {
    assert!(!find_violation(COPY, None));
}

#[test]
fn every_deliberate_bug_is_detected() {
    for (process, bug) in [
        (0, Bug::RecoverFromMajority),
        (0, Bug::KeepOwnVote),
        (0, Bug::KeepOwnLog),
        (COPY, Bug::IgnoreSuccessor),
        (COPY, Bug::CountOldResponder),
        (COPY, Bug::ReportBeforeIncarnationIsStored),
    ] {
        assert!(find_violation(process, Some(bug)), "no check detected {bug:?}");
    }
}
