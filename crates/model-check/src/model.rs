//! The global state and its transitions.
//!
//! The network is fully asynchronous: a message in flight may arrive at any time, in any order, or
//! never. Three reductions shrink the search without hiding a violation:
//! 1. A message that its receiver will always ignore is removed; see `Host::is_obsolete` and
//!    `Cluster::is_of_past_epoch`.
//! 2. A step that changes no process and sends nothing is skipped. The state before it has more
//!    messages or more budget, so it can do everything that the state after it can.
//! 3. After an *internal* step, which sends nothing and changes nothing that a global property
//!    reads, the same process takes the next step. An internal step commutes with every step of
//!    another process, so any execution can be reordered in this way. The step's own checks still
//!    run in every state that enables it.

use pagegate_replication::instrumentation::Bug;
use stateright::{Model, Property};

use crate::controller::{Controller, MapChange};
use crate::history::History;
use crate::host::Host;
use crate::interner::Id;
use crate::node::{Disk, Node};
use crate::process::{Address, Context, FIRST_HOST, Input, Payload, Process};
use crate::properties::build_safety_property;
use crate::scenario::{Budget, Scenario};

const MAX_PROCESS_COUNT: usize = FIRST_HOST + 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    processes: [Id; MAX_PROCESS_COUNT],
    /// The messages in flight. They are sorted, except during the setup.
    pub messages: Vec<Id>,
    /// The process whose internal step led to this state.
    next_process: Option<Address>,
    /// What remains of the scenario's budget.
    pub budget: Budget,
    /// A node and an earlier copy of its disk.
    backup: Option<(Address, Id)>,
    pub controller: Controller,
    pub violation: Option<Id>,
    /// The `Transition::goal_mask` of the last action.
    goal_mask: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Deliver(Id),
    /// Delivers a message and keeps it in flight.
    Duplicate(Id),
    BackUp(Address),
    Apply(Address, Input),
    ChangeMap(MapChange),
}

/// The nodes and the hosts of a scenario.
pub struct Cluster {
    pub context: Context,
    initial_state: State,
    has_run_setup: bool,
    /// The disks to which each node can roll back without a backup.
    old_disks: [Vec<Id>; FIRST_HOST],
}

impl Cluster {
    pub fn new(scenario: Scenario, bug: Option<Bug>) -> Self {
        let mut state = State::default();
        let context = Context::new(scenario, bug);
        for address in 0..FIRST_HOST + context.scenario.hosts.len() {
            state.processes[address] = context.processes.intern(if address < FIRST_HOST {
                Process::Node(Box::new(Node::new(address, &context)))
            } else {
                Process::Host(Box::new(Host::new(address)))
            });
        }
        let mut cluster = Self {
            context,
            initial_state: State::default(),
            has_run_setup: false,
            old_disks: Default::default(),
        };
        cluster.run_setup(&mut state);
        cluster.has_run_setup = true;
        cluster.old_disks = std::array::from_fn(|node| {
            let disks = [Disk::default(), cluster.get_node(&state, node).disk.clone()];
            disks.map(|disk| cluster.context.disks.intern(disk)).into()
        });
        cluster.initial_state =
            State { budget: cluster.context.scenario.budget, goal_mask: 0, ..state };
        cluster
    }

    pub fn get_node(&self, state: &State, address: Address) -> &Node {
        match &self.context.processes[state.processes[address]] {
            Process::Node(node) => node,
            Process::Host(_) => unreachable!("address {address} is a host"),
        }
    }

    pub fn get_host(&self, state: &State, host_index: usize) -> &Host {
        match &self.context.processes[state.processes[FIRST_HOST + host_index]] {
            Process::Host(host) => host,
            Process::Node(_) => unreachable!("host_index {host_index} is a node"),
        }
    }

    pub fn iter_nodes(&self, state: &State) -> impl Iterator<Item = &Node> {
        (0..self.context.scenario.count_node_processes())
            .map(move |address| self.get_node(state, address))
    }

    pub fn iter_hosts(&self, state: &State) -> impl Iterator<Item = &Host> {
        (0..self.context.scenario.hosts.len()).map(move |index| self.get_host(state, index))
    }

    /// Returns the longest history that a host has reported as durable.
    pub fn find_resolved(&self, state: &State) -> Option<&History> {
        let resolved = self.iter_hosts(state).filter_map(|host| host.resolved.as_ref());
        resolved.map(|resolved| &resolved.durable).max_by_key(|history| history.0.len())
    }

    /// Returns whether the action that led to `state` executed the branch of the goal `name`.
    pub fn has_executed(&self, state: &State, name: &str) -> bool {
        let mut goals = self.context.scenario.goals.iter().enumerate();
        goals.any(|(index, goal)| state.goal_mask & 1 << index != 0 && goal.name == name)
    }

    pub(crate) fn build_open(&self, state: &State) -> Input {
        let resolved = self.find_resolved(state).cloned().unwrap_or_default();
        let map = state.controller.get_first_map().filter(|_| !self.has_run_setup);
        Input::Open { resolved: self.context.histories.intern(resolved), map }
    }

    /// Returns whether the process added a message to the network.
    pub(crate) fn apply_input(&self, state: &mut State, address: Address, input: Input) -> bool {
        let transition = self.context.get_transition(state.processes[address], input);
        state.processes[address] = transition.process;
        state.violation = state.violation.or(transition.violation);
        state.goal_mask = transition.goal_mask;
        if address < FIRST_HOST {
            self.poll_node(state, address);
        }
        let is_restart = matches!(input, Input::Restart { .. });
        let mut messages = std::mem::take(&mut state.messages);
        let can_arrive = |id: &Id| {
            let message = &self.context.messages[*id];
            if self.is_of_past_epoch(state, message) {
                return false;
            }
            let Payload::Reply(reply) = &message.payload else {
                return self.is_reachable(message.source, message.destination);
            };
            match &self.context.processes[state.processes[message.destination]] {
                Process::Host(host) => !host.is_obsolete(reply),
                // A restart closes the connections on which the node receives replies.
                Process::Node(_) => !is_restart || message.destination != address,
            }
        };
        if is_restart || address >= FIRST_HOST || matches!(input, Input::InstallMap(_)) {
            messages.retain(can_arrive);
        }
        let message_count = messages.len();
        for id in transition.messages.iter().copied().filter(can_arrive) {
            if !self.is_persistent(id) || !messages.contains(&id) {
                messages.push(id);
            }
        }
        state.messages = messages;
        state.messages.len() > message_count
    }

    /// Returns whether the message `id` stays in flight after each delivery.
    fn is_persistent(&self, id: Id) -> bool {
        let message = &self.context.messages[id];
        self.context.scenario.has_unlimited_duplicates
            && message.source.max(message.destination) >= FIRST_HOST
    }

    /// Returns whether the plan of `source`, if it is a host, lets it reach `destination`.
    fn is_reachable(&self, source: Address, destination: Address) -> bool {
        let plan = source.checked_sub(FIRST_HOST).map(|index| &self.context.scenario.hosts[index]);
        !self.has_run_setup || plan.is_none_or(|plan| plan.nodes.contains(&destination))
    }

    /// Returns the process that takes `action`, unless the controller does.
    fn get_actor(&self, action: Action) -> Option<Address> {
        match action {
            Action::Deliver(id) | Action::Duplicate(id) => {
                Some(self.context.messages[id].destination)
            }
            Action::BackUp(address) | Action::Apply(address, _) => Some(address),
            Action::ChangeMap(_) => None,
        }
    }

    fn add_host_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (address, host) in (FIRST_HOST..).zip(self.iter_hosts(state)) {
            let mut add_input = |input| actions.push(Action::Apply(address, input));
            if !host.has_started {
                add_input(self.build_open(state));
            }
            host.iter_calls(&self.context).for_each(&mut add_input);
            if host.is_running() && state.budget.host_timeout_count > 0 {
                add_input(Input::Timeout);
            }
            if host.is_running() && state.budget.reconnect_count > 0 {
                (0..self.context.scenario.count_nodes()).map(Input::Reconnect).for_each(add_input);
            }
        }
    }

    fn add_node_faults(&self, state: &State, address: Address, actions: &mut Vec<Action>) {
        let budget = state.budget;
        if budget.backup_count > 0 && budget.rollback_count > 0 {
            actions.push(Action::BackUp(address));
        }
        let mut add_input = |remaining_count: u8, input| {
            actions.extend((remaining_count > 0).then_some(Action::Apply(address, input)));
        };
        add_input(budget.restart_count, Input::Restart { disk: None });
        add_input(budget.capture_count, Input::Capture { is_written: true });
        if budget.restart_count > 0 {
            // Only an intact restart can tell an unwritten checkpoint from a written one.
            add_input(budget.capture_count, Input::Capture { is_written: false });
        }
        add_input(budget.page_damage_count, Input::ReportDamage);
        add_input(budget.node_timeout_count, Input::Timeout);
        let peers = (0..self.context.scenario.count_nodes()).filter(|peer| *peer != address);
        peers.clone().for_each(|peer| add_input(budget.reconnect_count, Input::Reconnect(peer)));
        if peers.into_iter().all(|peer| !self.get_node(state, peer).is_damaged) {
            let backup = state.backup.iter().filter(|(node, _)| *node == address);
            for disk in self.old_disks[address].iter().chain(backup.map(|(_, disk)| disk)) {
                add_input(budget.rollback_count, Input::Restart { disk: Some(*disk) });
            }
        }
    }
}

impl Budget {
    fn charge_input(&mut self, address: Address, input: Input) {
        match input {
            Input::Restart { disk: None } => self.restart_count -= 1,
            Input::Restart { disk: Some(_) } => self.rollback_count -= 1,
            Input::Capture { .. } => self.capture_count -= 1,
            Input::ReportDamage => self.page_damage_count -= 1,
            Input::Reconnect(_) => self.reconnect_count -= 1,
            Input::Timeout if address < FIRST_HOST => self.node_timeout_count -= 1,
            Input::Timeout => self.host_timeout_count -= 1,
            _ => {}
        }
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.initial_state.clone()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.violation.is_some() {
            return;
        }
        for &id in &state.messages {
            actions.push(Action::Deliver(id));
            if state.budget.duplicate_count > 0 && !self.is_persistent(id) {
                actions.push(Action::Duplicate(id));
            }
        }
        self.add_host_actions(state, actions);
        self.add_controller_actions(state, actions);
        let nodes = 0..self.context.scenario.count_node_processes();
        actions.extend(
            nodes
                .filter(|address| self.may_tick(state, *address))
                .map(|address| Action::Apply(address, Input::Tick)),
        );
        for address in self.context.scenario.faulty_nodes {
            self.add_node_faults(state, *address, actions);
        }
        if let Some(address) = state.next_process {
            actions.retain(|action| self.get_actor(*action) == Some(address));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = State { goal_mask: 0, ..previous.clone() };
        if let Action::ChangeMap(change) = action {
            self.change_map(&mut state, change);
            return Some(state);
        }
        let address = self.get_actor(action).expect("a process takes every other action");
        let has_sent = match action {
            Action::Deliver(id) => {
                if !self.is_persistent(id) {
                    state
                        .messages
                        .remove(state.messages.binary_search(&id).expect("it is in flight"));
                }
                self.apply_input(&mut state, address, Input::Receive(id))
            }
            Action::Duplicate(id) => {
                state.budget.duplicate_count -= 1;
                self.apply_input(&mut state, address, Input::Receive(id))
            }
            Action::BackUp(_) => {
                state.budget.backup_count -= 1;
                let disk = self.context.disks.intern(self.get_node(&state, address).disk.clone());
                if !self.old_disks[address].contains(&disk) {
                    state.backup = Some((address, disk));
                }
                false
            }
            Action::Apply(_, input) => {
                state.budget.charge_input(address, input);
                self.apply_input(&mut state, address, input)
            }
            Action::ChangeMap(_) => unreachable!("handled above"),
        };
        let (old, new) = (previous.processes[address], state.processes[address]);
        if !has_sent && old == new && state.backup == previous.backup && state.violation.is_none() {
            return None;
        }
        let processes = &self.context.processes;
        let is_internal = !has_sent && processes[old].has_same_visible_state(&processes[new]);
        state.next_process = is_internal.then_some(address);
        if state.budget.rollback_count == 0 {
            (state.backup, state.budget.backup_count) = (None, 0);
        }
        state.messages.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let goals = self.context.scenario.goals.iter();
        let goals = goals.map(|goal| Property::sometimes(goal.name, goal.condition));
        std::iter::once(build_safety_property()).chain(goals).collect()
    }
}
