//! Membership changes: one history of maps, of which any process may adopt any newer one at any
//! time. That includes every behaviour of the exchange of maps, whose messages the model drops.

use std::sync::Arc;

use pagegate_protocol::{
    ClusterMap, NodeId, NodeInfo, Reply, Request, ShardConfig, ShardId, ShardSummary,
};

use crate::interner::Id;
use crate::model::{Action, Cluster, State};
use crate::process::{Address, FIRST_HOST, Input, Message, Payload};

pub const SHARD: ShardId = ShardId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MapChange {
    /// Begins the next of the scenario's replacements.
    Begin,
    /// Ends a learner epoch or a joint one, after the joining node has reported its copy.
    Advance,
    Abort,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Controller {
    /// The maps after the initial one, oldest first.
    maps: Vec<Id>,
    /// Whether the joining node has reported its copy at any time in the current epoch.
    is_copy_reported: bool,
}

impl Controller {
    /// Returns the learner map of the first replacement, if it has begun.
    pub fn get_first_map(&self) -> Option<Id> {
        self.maps.first().copied()
    }
}

/// Returns version 1, in which nodes 0 to 2 are the members and node 3 has no shard.
pub fn build_initial_map() -> ClusterMap {
    let build_info = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let members = [0, 1, 2].map(NodeId);
    ClusterMap {
        cluster_id: None,
        version: 1,
        nodes: (0..FIRST_HOST as u32).map(build_info).collect(),
        former_addresses: Vec::new(),
        draining_nodes: Default::default(),
        access: Default::default(),
        shards: vec![ShardConfig {
            history: Default::default(),
            epoch: 1,
            members,
            join_epochs: [1; 3],
            replacement: None,
        }],
    }
}

impl Payload {
    /// The reports of silent nodes are dropped with it; they change only a status. So are earlier
    /// configurations: a host that takes one equals a host that has had its map.
    pub fn is_map_exchange(&self) -> bool {
        matches!(
            self,
            Self::Request(
                Request::GetMap { .. } | Request::InstallMap(_) | Request::ReportSilentNodes { .. }
            ) | Self::Reply(Reply::Map(_) | Reply::MapVersion(_) | Reply::EarlierConfig { .. })
        )
    }

    /// Returns the epoch of a message that has no effect on a receiver in a later epoch.
    pub fn get_config_epoch(&self) -> Option<u32> {
        match self {
            Self::Request(Request::Probe { config, .. }) => Some(config.epoch),
            Self::Request(
                Request::Announce { config_epoch, .. } | Request::Prepare { config_epoch, .. },
            ) => Some(*config_epoch),
            Self::Reply(
                Reply::Ack { incarnations, .. }
                | Reply::Promise { incarnations, .. }
                | Reply::Probed { incarnations, .. }
                | Reply::Summary { summary: ShardSummary { incarnations, .. }, .. },
            ) => Some(incarnations.config_epoch),
            _ => None,
        }
    }
}

impl Cluster {
    /// Iterates over every map so far, oldest first.
    fn iter_maps<'a>(&'a self, state: &'a State) -> impl Iterator<Item = &'a Arc<ClusterMap>> {
        let later_maps = state.controller.maps.iter().map(|id| &self.context.maps[*id]);
        std::iter::once(&self.context.map).chain(later_maps)
    }

    pub fn iter_configs<'a>(&'a self, state: &'a State) -> impl Iterator<Item = &'a ShardConfig> {
        self.iter_maps(state).map(|map| map.get_config(SHARD))
    }

    pub fn get_config<'a>(&'a self, state: &'a State) -> &'a ShardConfig {
        self.iter_configs(state).last().expect("there is an initial map")
    }

    /// Returns the number of replacements that have ended.
    pub fn count_replacements(&self, state: &State) -> usize {
        self.iter_configs(state).skip(1).filter(|config| config.replacement.is_none()).count()
    }

    /// Returns whether the receiver of `message` has left its epoch for good.
    pub(crate) fn is_of_past_epoch(&self, state: &State, message: &Message) -> bool {
        let Some(epoch) = message.payload.get_config_epoch() else { return false };
        match message.destination.checked_sub(FIRST_HOST) {
            Some(host) => {
                let config = self.get_host(state, host).get_map().map(|map| map.get_config(SHARD));
                // A session returns to an earlier epoch only at a timeout.
                self.context.scenario.budget.host_timeout_count == 0
                    && config.is_some_and(|config| epoch < config.epoch)
            }
            None => {
                let may_roll_back = matches!(message.payload, Payload::Request(_))
                    && state.budget.rollback_count > 0
                    && self.context.scenario.faulty_nodes.contains(&message.destination);
                !may_roll_back && epoch < self.get_node(state, message.destination).config_epoch
            }
        }
    }

    pub(crate) fn may_tick(&self, state: &State, address: Address) -> bool {
        let config = self.get_node(state, address).get_map().get_config(SHARD);
        self.context.scenario.may_delete_retired_logs
            || config.contains(self.context.scenario.get_node_id(address))
    }

    pub(crate) fn build_install(&self, state: &State) -> Input {
        Input::InstallMap(*state.controller.maps.last().expect("the map has changed"))
    }

    /// Records the status of the node at `address` after one of its steps.
    pub(crate) fn poll_node(&self, state: &mut State, address: Address) {
        let copied_epoch = self.get_node(state, address).copied_epoch;
        state.controller.is_copy_reported |=
            copied_epoch.is_some() && copied_epoch == Some(self.get_config(state).epoch);
    }

    pub(crate) fn add_controller_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let Controller { maps, is_copy_reported } = &state.controller;
        if self.get_config(state).replacement.is_some() {
            actions.extend(is_copy_reported.then_some(Action::ChangeMap(MapChange::Advance)));
            let may_abort = state.budget.abort_count > 0;
            actions.extend(may_abort.then_some(Action::ChangeMap(MapChange::Abort)));
        } else if self.count_replacements(state) < self.context.scenario.replacements.len() {
            actions.push(Action::ChangeMap(MapChange::Begin));
        }
        let node_versions = self.iter_nodes(state).map(|node| Some(node.get_map().version));
        let host_versions = self.iter_hosts(state).map(|host| {
            host.get_map()
                .map(|map| map.version)
                .filter(|_| host.get_plan(&self.context).can_adopt_maps)
        });
        for (address, version) in (0..).zip(node_versions).chain((FIRST_HOST..).zip(host_versions))
        {
            let is_newer = |id: &&Id| version.is_some_and(|v| v < self.context.maps[**id].version);
            let newer_maps = maps.iter().filter(is_newer);
            actions.extend(newer_maps.map(|id| Action::Apply(address, Input::InstallMap(*id))));
        }
    }

    pub(crate) fn change_map(&self, state: &mut State, change: MapChange) {
        let mut map = ClusterMap::clone(self.iter_maps(state).last().expect("there is a map"));
        let epoch = map.get_config(SHARD).epoch;
        let result = match change {
            MapChange::Begin => {
                let nodes = self.context.scenario.replacements[self.count_replacements(state)];
                let [leaving, joining] = nodes.map(|address| NodeId(address as u32));
                map.begin_replacement(SHARD, leaving, joining)
            }
            MapChange::Advance => {
                assert!(state.controller.is_copy_reported, "the setup advances before the copy");
                map.advance_replacement(SHARD, epoch)
            }
            MapChange::Abort => {
                state.budget.abort_count -= 1;
                map.abort_replacement(SHARD, epoch)
            }
        };
        result.expect("the scenario's replacements are valid");
        state.controller.maps.push(self.context.maps.intern(Arc::new(map)));
        state.controller.is_copy_reported = false;
    }
}
