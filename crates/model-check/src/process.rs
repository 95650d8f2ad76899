//! What hosts and nodes have in common: inputs, outputs and the memoized transition function.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use dashmap::DashMap;
use pagegate_protocol::{
    ClusterMap, DatabaseId, DatabaseName, Position, Reply, Request, SLOT_COUNT,
};
use pagegate_replication::instrumentation::{Bug, set_bug, take_branch_counts};
use rustc_hash::FxBuildHasher;

use crate::controller::build_initial_map;
use crate::history::History;
use crate::host::Host;
use crate::interner::{Id, Interner};
use crate::node::{Disk, Node};
use crate::properties::SafetyProperty;
use crate::scenario::Scenario;

/// The index of a process: the nodes by identifier, then the hosts.
pub type Address = usize;

pub const FIRST_HOST: Address = SLOT_COUNT;
/// The second process of `Scenario::copied_node`.
pub const COPY_ADDRESS: Address = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Payload {
    Request(Request),
    Reply(Reply),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Message {
    pub source: Address,
    pub destination: Address,
    pub payload: Payload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Receive(Id),
    /// Advances the process's clock, then ticks.
    Timeout,
    /// The connection to a node goes down and comes up again.
    Reconnect(Address),
    /// `resolved` is the longest history that any host has seen durable.
    Open {
        resolved: Id,
        /// The host's first map, unless it is the initial one.
        map: Option<Id>,
    },
    Commit,
    Read,
    Close,
    /// Ticks a node without advancing its clock.
    Tick,
    /// Folds a node's log. Without `is_written`, the checkpoint never reaches the disk.
    Capture {
        is_written: bool,
    },
    ReportDamage,
    InstallMap(Id),
    /// Restarts a node on its own disk, or on the given older one.
    Restart {
        disk: Option<Id>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Process {
    Node(Box<Node>),
    Host(Box<Host>),
}

impl Process {
    /// Returns whether the global properties and the other processes' actions read the same values
    /// from both states.
    pub fn has_same_visible_state(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Node(left), Self::Node(right)) => {
                left.vote == right.vote
                    && left.incarnations == right.incarnations
                    && left.is_damaged == right.is_damaged
                    && (left.vote.is_none() || left.config_epoch == right.config_epoch)
                    && left.copied_epoch == right.copied_epoch
            }
            (Self::Host(left), Self::Host(right)) => {
                left.resolved == right.resolved
                    && left.has_observed_delete == right.has_observed_delete
            }
            _ => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Violation {
    pub property: SafetyProperty,
    pub description: String,
}

/// The outputs of one step.
#[derive(Default)]
pub struct Effects {
    pub messages: Vec<Message>,
    pub violation: Option<Violation>,
}

impl Effects {
    pub fn report_violation(&mut self, property: SafetyProperty, description: String) {
        self.violation.get_or_insert(Violation { property, description });
    }
}

/// The result of one input to one process state.
pub struct Transition {
    pub process: Id,
    pub messages: Vec<Id>,
    pub violation: Option<Id>,
    /// One bit for each of the scenario's goals that names a branch which this step executed.
    pub goal_mask: u16,
}

/// The constants and tables of one check.
pub struct Context {
    pub scenario: Scenario,
    pub bug: Option<Bug>,
    /// The initial map, and the later ones.
    pub map: Arc<ClusterMap>,
    pub maps: Interner<Arc<ClusterMap>>,
    pub name: DatabaseName,
    pub database: DatabaseId,
    pub processes: Interner<Process>,
    pub messages: Interner<Message>,
    pub disks: Interner<Disk>,
    pub histories: Interner<History>,
    pub violations: Interner<Violation>,
    /// The history up to each record that a host has sent. A position includes a hash of the whole
    /// log, so one table serves all executions.
    record_histories: DashMap<Position, Id, FxBuildHasher>,
    transition_indexes: DashMap<(Id, Input), usize, FxBuildHasher>,
    transitions: boxcar::Vec<Transition>,
}

impl Context {
    pub fn new(scenario: Scenario, bug: Option<Bug>) -> Self {
        let name: DatabaseName = "model".parse().expect("the name is valid");
        let context = Self {
            scenario,
            bug,
            map: Arc::new(build_initial_map()),
            maps: Interner::default(),
            database: name.to_id(),
            name,
            processes: Interner::default(),
            messages: Interner::default(),
            disks: Interner::default(),
            histories: Interner::default(),
            violations: Interner::default(),
            record_histories: DashMap::default(),
            transition_indexes: DashMap::with_hasher_and_shard_amount(FxBuildHasher, 4096),
            transitions: boxcar::Vec::new(),
        };
        context.register_history(Position::default(), History::default());
        context
    }

    pub fn register_history(&self, position: Position, history: History) {
        self.record_histories.entry(position).or_insert(self.histories.intern(history));
    }

    pub fn get_history(&self, position: Position) -> &History {
        &self.histories[*self.record_histories.get(&position).expect("a host sent the record")]
    }

    /// Returns the result of `input` in the process state `process`. The state machines are
    /// deterministic, so each distinct pair runs once.
    pub fn get_transition(&self, process: Id, input: Input) -> &Transition {
        let known_index = self.transition_indexes.get(&(process, input)).map(|index| *index);
        &self.transitions[known_index.unwrap_or_else(|| {
            let index = self.transitions.push(self.compute_transition(process, input));
            self.transition_indexes.insert((process, input), index);
            index
        })]
    }

    fn compute_transition(&self, id: Id, input: Input) -> Transition {
        let (mut process, mut effects) = (self.processes[id].clone(), Effects::default());
        take_branch_counts();
        set_bug(self.bug);
        let result = catch_unwind(AssertUnwindSafe(|| match &mut process {
            Process::Node(node) => node.handle_input(input, self, &mut effects),
            Process::Host(host) => host.handle_input(input, self, &mut effects),
        }));
        set_bug(None);
        if result.is_err() {
            effects.report_violation(SafetyProperty::NoPanic, format!("{input:?} panicked"));
        }
        effects.messages.retain(|message| match message.payload {
            // A periodic announcement, which has no logs, only finds another process of its node.
            Payload::Request(Request::Announce { incarnation, page, .. }) => {
                incarnation <= self.scenario.max_incarnation
                    && (page.is_some() || self.scenario.copied_node.is_some())
            }
            _ => !message.payload.is_map_exchange(),
        });
        let for_copy = effects.messages.iter().filter(|message| {
            Some(message.destination) == self.scenario.copied_node
                && matches!(message.payload, Payload::Request(_))
        });
        let for_copy: Vec<_> =
            for_copy.map(|sent| Message { destination: COPY_ADDRESS, ..sent.clone() }).collect();
        effects.messages.extend(for_copy);
        let branch_counts = take_branch_counts();
        let goals = self.scenario.goals.iter().enumerate();
        Transition {
            process: self.processes.intern(process),
            messages: effects.messages.into_iter().map(|sent| self.messages.intern(sent)).collect(),
            violation: effects.violation.map(|violation| self.violations.intern(violation)),
            goal_mask: goals
                .filter(|(_, goal)| branch_counts.contains_key(goal.name))
                .fold(0, |mask, (index, _)| mask | 1 << index),
        }
    }
}
