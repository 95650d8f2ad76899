//! Builds a scenario's initial state by running a script on the same transition function.

use pagegate_protocol::Request;

use crate::controller::MapChange;
use crate::interner::Id;
use crate::model::{Cluster, State};
use crate::process::{Address, COPY_ADDRESS, FIRST_HOST, Input, Payload};

/// The number of deliveries after which a step of a script is assumed not to terminate.
const MAX_DELIVERY_COUNT: usize = 1000;

/// One input. Unless stated otherwise, its messages among hosts and `nodes` are delivered until
/// none is left, and the others are lost.
#[derive(Clone, Copy, Debug)]
pub enum SetupStep {
    Open {
        host: usize,
        nodes: &'static [Address],
    },
    Commit {
        host: usize,
        nodes: &'static [Address],
    },
    Close {
        host: usize,
        nodes: &'static [Address],
    },
    Checkpoint {
        node: Address,
    },
    /// Opens up to the promises. The start record stays in flight.
    Prepare {
        host: usize,
        nodes: &'static [Address],
    },
    /// Restarts a node on its own disk. Its probes stay in flight.
    Restart {
        node: Address,
    },
    /// Starts a second process on a copy of the disk of `Scenario::copied_node`. Unless
    /// `is_recovered`, its probes stay in flight.
    StartCopy {
        is_recovered: bool,
    },
    /// Changes the map, which `nodes` adopt, and the running hosts that may. If any node adopts a
    /// learner map, every running host does.
    ChangeMap {
        change: MapChange,
        nodes: &'static [Address],
    },
}

impl Cluster {
    /// Starts the nodes on empty disks and runs the scenario's script.
    pub(crate) fn run_setup(&self, state: &mut State) {
        for node in 0..self.context.scenario.count_nodes() {
            self.apply_input(state, node, Input::Restart { disk: None });
        }
        self.deliver_all(state, &[0, 1, 2], |_| false);
        let mut in_flight = Vec::new();
        for step in &self.context.scenario.setup {
            let (address, input, nodes) = match *step {
                SetupStep::Open { host, nodes } | SetupStep::Prepare { host, nodes } => {
                    (FIRST_HOST + host, self.build_open(state), nodes)
                }
                SetupStep::Commit { host, nodes } => (FIRST_HOST + host, Input::Commit, nodes),
                SetupStep::Close { host, nodes } => (FIRST_HOST + host, Input::Close, nodes),
                SetupStep::Checkpoint { node } => {
                    (node, Input::Capture { is_written: true }, &[][..])
                }
                SetupStep::Restart { node } => {
                    (node, Input::Restart { disk: None }, &[0, 1, 2][..])
                }
                SetupStep::StartCopy { .. } => {
                    let node = self.context.scenario.copied_node.expect("a node is copied");
                    let disk = self.context.disks.intern(self.get_node(state, node).disk.clone());
                    (COPY_ADDRESS, Input::Restart { disk: Some(disk) }, &[0, 1, 2, 3][..])
                }
                SetupStep::ChangeMap { change, nodes } => {
                    self.change_map(state, change);
                    for node in nodes {
                        self.apply_input(state, *node, self.build_install(state));
                    }
                    self.deliver_all(state, nodes, |_| false);
                    let is_learner_map = change == MapChange::Begin && !nodes.is_empty();
                    for (index, plan) in self.context.scenario.hosts.iter().enumerate() {
                        if (plan.can_adopt_maps || is_learner_map)
                            && self.get_host(state, index).is_running()
                        {
                            self.apply_input(state, FIRST_HOST + index, self.build_install(state));
                        }
                    }
                    self.deliver_all(state, nodes, |_| false);
                    continue;
                }
            };
            self.apply_input(state, address, input);
            in_flight.extend(self.deliver_all(state, nodes, |payload| match step {
                SetupStep::Prepare { .. } => {
                    matches!(payload, Payload::Request(Request::Append { .. }))
                }
                SetupStep::Restart { .. } | SetupStep::StartCopy { is_recovered: false } => true,
                _ => false,
            }));
        }
        in_flight.sort_unstable();
        state.messages = in_flight;
    }

    /// Delivers messages in the order sent, and returns those for which `stays_in_flight` holds.
    fn deliver_all(
        &self,
        state: &mut State,
        nodes: &[Address],
        stays_in_flight: impl Fn(&Payload) -> bool,
    ) -> Vec<Id> {
        let is_reachable = |address| address >= FIRST_HOST || nodes.contains(&address);
        let mut in_flight = Vec::new();
        for _ in 0..MAX_DELIVERY_COUNT {
            if state.messages.is_empty() {
                for node in nodes {
                    self.apply_input(state, *node, Input::Tick);
                }
            }
            if state.messages.is_empty() {
                return in_flight;
            }
            let id = state.messages.remove(0);
            let message = &self.context.messages[id];
            if !is_reachable(message.source) || !is_reachable(message.destination) {
                continue;
            }
            if stays_in_flight(&message.payload) {
                in_flight.push(id);
            } else {
                self.apply_input(state, message.destination, Input::Receive(id));
            }
        }
        panic!("a setup step needs more than {MAX_DELIVERY_COUNT} deliveries");
    }
}
