//! Keeps a client's cluster map current. A stale map costs time but never safety, because a quorum
//! counts only the votes of the map's configuration epoch.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{ClusterMap, NodeId, Request};

use super::route::Route;
use super::{Client, ClientOutput};
use crate::instrumentation::count_branch;

/// The least time between two requests to nodes that reported a newer map.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// How long a session waits before other nodes are asked for their map, and the interval of those
/// requests. All of the shard's former members may be gone.
pub(super) const STALL_INTERVAL: Duration = Duration::from_millis(500);
/// The nodes that one refresh asks. Asking all would connect each host to each node at once.
const REFRESH_NODE_COUNT: usize = 8;
/// While a node of its own is connected, a client replaces one of those nodes in this interval. All
/// hosts stall at once in an overload, and their handshakes would add to it; see `journal/thousand-hosts.md`.
const ROTATION_INTERVAL: Duration = Duration::from_secs(2);

/// The earliest times of the next requests for the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct MapRefresh {
    next_request: Duration,
    next_broadcast: Duration,
    next_rotation: Duration,
    /// How far the nodes that the next refresh asks are from the client's first node, in the map.
    node_offset: usize,
}

impl Client {
    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// Adopts `map` if it is newer, and moves the sessions of the shards that changed.
    pub fn install_map(
        &mut self,
        map: Arc<ClusterMap>,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        if map.version <= self.map.version || self.map.check_successor(&map).is_err() {
            return;
        }
        count_branch("client: map adopted");
        output.install_map(&map);
        self.earlier_epochs.configs.record_configs(&self.map, &map);
        self.map = map.clone();
        self.map_refresh.next_request = Duration::ZERO;
        for index in self.window.connections.iter_indexes() {
            let connection = &mut self.window.connections[index];
            if map.get_node(connection.node).is_none() {
                connection.reset(true, now);
            }
        }
        for id in self.sessions.keys().copied().collect::<Vec<_>>() {
            self.update(id, output, |session, window, output| {
                let route = Route::new(&map, session.get_database());
                session.change_route(route, window, now, output)
            });
        }
    }

    /// Asks a few known nodes for a newer map, unless that was done within the last 500 ms.
    pub fn refresh_map(&mut self, now: Duration, output: &mut impl ClientOutput) {
        if now >= self.map_refresh.next_broadcast {
            count_branch("client: map refresh sent");
            self.map_refresh.next_broadcast = now + STALL_INTERVAL;
            let mut nodes = self.select_refresh_nodes(now);
            nodes.retain(|node| self.window.connections.admit_repeated_request(*node, now));
            output.send(&nodes, &Request::GetMap { known_version: self.map.version });
        }
    }

    fn select_refresh_nodes(&mut self, now: Duration) -> Vec<NodeId> {
        let (known, refresh) = (&self.map.nodes, &mut self.map_refresh);
        if known.len() <= REFRESH_NODE_COUNT {
            return known.iter().map(|it| it.id).collect();
        }
        let connections = &self.window.connections;
        let iter_connections = || connections.iter_indexes().map(|index| &connections[index]);
        // Hosts that use different nodes thus ask different ones.
        let own_node = iter_connections().next().map(|connection| connection.node);
        let own_index = known.iter().position(|it| Some(it.id) == own_node).unwrap_or(0);
        let nodes = known.iter().cycle().skip(own_index + refresh.node_offset);
        let step = if !iter_connections().any(|connection| connection.is_open) {
            REFRESH_NODE_COUNT
        } else if now >= refresh.next_rotation {
            refresh.next_rotation = now + ROTATION_INTERVAL;
            1
        } else {
            0
        };
        refresh.node_offset = (refresh.node_offset + step) % known.len();
        nodes.take(REFRESH_NODE_COUNT).map(|it| it.id).collect()
    }

    pub(super) fn handle_map_version(
        &mut self,
        node: NodeId,
        version: u64,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        self.window.connections.finish_map_request(node);
        if version > self.map.version && now >= self.map_refresh.next_request {
            self.map_refresh.next_request = now + REQUEST_INTERVAL;
            output.send(&[node], &Request::GetMap { known_version: self.map.version });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use pagegate_protocol::{NodeInfo, SessionId};

    use super::*;
    use crate::client::{ClientOptions, Event};

    const NODE_COUNT: u32 = 120;

    #[derive(Default)]
    struct AskedNodes(BTreeSet<NodeId>);

    impl ClientOutput for AskedNodes {
        fn send(&mut self, nodes: &[NodeId], _request: &Request) {
            self.0.extend(nodes);
        }

        fn emit(&mut self, _session: SessionId, _event: Event) {}
    }

    /// Returns the nodes that a client of `own_node` asks during a stall of 10 s.
    fn list_asked_nodes(own_node: NodeId, is_open: bool) -> BTreeSet<NodeId> {
        let build_node = |id| NodeInfo {
            id: NodeId(id),
            address: format!("node-{id}:1"),
            zone: format!("zone-{}", id % 3),
        };
        let map = ClusterMap::build((0..NODE_COUNT).map(build_node).collect(), 256).unwrap();
        let (options, mut output) = (ClientOptions::default(), AskedNodes::default());
        let mut client = Client::new(Arc::new(map), options.clone());
        let index = client.window.connections.get_or_insert_index(own_node, &options);
        client.window.connections[index].reset(is_open, Duration::ZERO);
        (0..20).for_each(|step| client.refresh_map(STALL_INTERVAL * step, &mut output));
        output.0
    }

    #[test]
    fn connected_clients_that_stall_ask_few_nodes_and_different_ones() {
        let [first, second] = [10, 70].map(|id| list_asked_nodes(NodeId(id), true));
        assert_eq!([first.len(), second.len()], [REFRESH_NODE_COUNT + 5; 2]);
        assert!(first.is_disjoint(&second), "{first:?} and {second:?}");
    }

    #[test]
    fn a_client_whose_nodes_are_gone_asks_all_others() {
        assert_eq!(list_asked_nodes(NodeId(70), false).len(), NODE_COUNT as usize);
    }
}
