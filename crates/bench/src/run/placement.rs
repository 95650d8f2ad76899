//! Where each actor runs, and the state from which another host continues it.

use anyhow::{Result, ensure};
use pagegate_protocol::{ClusterMap, DatabaseName, NodeId};

use crate::affinity::{choose_neighbour, format_database_name};
use crate::control::ActorState;
use crate::schedule::Schedule;
use crate::verification::Outcomes;

pub struct Placement {
    /// For each actor, its host unless it has finished, and its latest reported state.
    actors: Vec<(Option<usize>, ActorState)>,
    running_count: usize,
}

impl Placement {
    pub fn new(schedule: &Schedule) -> Self {
        let place_actor = |actor| {
            let host = schedule.get_initial_host(actor) as usize;
            (Some(host), ActorState { actor, ..Default::default() })
        };
        let actors: Vec<_> = (0..schedule.get_actor_count()).map(place_actor).collect();
        Self { running_count: actors.len(), actors }
    }

    pub fn has_running_actors(&self) -> bool {
        self.running_count > 0
    }

    pub fn update_outcomes(&mut self, actor: u32, outcomes: Outcomes) {
        self.actors[actor as usize].1.outcomes = outcomes;
    }

    pub fn move_actor(&mut self, state: &ActorState, host: usize) {
        self.actors[state.actor as usize] = (Some(host), state.clone());
    }

    pub fn finish_actor(&mut self, state: ActorState) {
        let index = state.actor as usize;
        self.actors[index] = (None, state);
        self.running_count -= 1;
    }

    pub fn list_running_actors(&self, host: usize) -> Vec<ActorState> {
        let actors = self.actors.iter().filter(|(owner, _)| *owner == Some(host));
        actors.map(|(_, state)| state.clone()).collect()
    }

    pub fn iter_states(&self) -> impl Iterator<Item = &ActorState> {
        self.actors.iter().map(|(_, state)| state)
    }
}

/// Returns the actors whose databases have a replica on one of `node_ids`, in ascending order.
pub fn list_actors_on_nodes(
    schedule: &Schedule,
    name_prefix: &str,
    map: &ClusterMap,
    node_ids: &[u32],
) -> Result<Vec<u32>> {
    for id in node_ids {
        ensure!(map.get_node(NodeId(*id)).is_some(), "--watch-node {id} is not in the cluster");
    }
    let mut actors = Vec::new();
    for actor in 0..schedule.get_actor_count() {
        let name: DatabaseName = format_database_name(name_prefix, actor).parse()?;
        let members = map.get_members(map.get_shard(name.to_id()));
        actors.extend(members.iter().any(|id| node_ids.contains(&id.0)).then_some(actor));
    }
    Ok(actors)
}

/// Returns `preferred_host` if it is one of `connected_hosts`, which is not empty. Otherwise it
/// spreads the actors over those, or with affine placement over the nearest of them.
pub fn choose_host(
    schedule: &Schedule,
    actor: u32,
    preferred_host: usize,
    connected_hosts: &[usize],
) -> usize {
    if connected_hosts.contains(&preferred_host) {
        preferred_host
    } else if schedule.is_affine {
        let candidates = connected_hosts.iter().map(|&host| host as u32);
        // The low bits of `actor` select its thread on that host.
        let selector = actor >> 8;
        let neighbour = choose_neighbour(schedule.get_initial_host(actor), candidates, selector);
        neighbour.expect("connected_hosts is not empty") as usize
    } else {
        connected_hosts[actor as usize % connected_hosts.len()]
    }
}
