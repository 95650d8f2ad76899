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

/// The earliest times of the next requests for the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct MapRefresh {
    next_request: Duration,
    next_broadcast: Duration,
    /// The index in the map of the first node that the next refresh asks.
    next_node_index: usize,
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

    /// Asks the next few known nodes for a newer map, unless that was done within the last 500 ms.
    pub fn refresh_map(&mut self, now: Duration, output: &mut impl ClientOutput) {
        if now >= self.map_refresh.next_broadcast {
            count_branch("client: map refresh sent");
            self.map_refresh.next_broadcast = now + STALL_INTERVAL;
            let (known, first) = (&self.map.nodes, self.map_refresh.next_node_index);
            let count = known.len().min(REFRESH_NODE_COUNT);
            let mut nodes: Vec<_> =
                known.iter().cycle().skip(first).take(count).map(|it| it.id).collect();
            nodes.retain(|node| self.window.connections.admit_repeated_request(*node, now));
            self.map_refresh.next_node_index = (first + count) % known.len();
            output.send(&nodes, &Request::GetMap { known_version: self.map.version });
        }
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
