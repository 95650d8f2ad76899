//! The links to other nodes, which carry this node's requests and their replies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::{NodeId, NodeInfo, Reply, Role, codec};
use pagegate_replication::replica::TICK_INTERVAL;
use pagegate_transport::{Connector, Link, LinkEvent};

use super::Server;
use super::requests::count_comparisons_per_lock;

const PEER_QUEUE_BYTES: usize = 16 << 20;
/// The interval at which the replica is asked for its peers while the map stays the same.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// How long a link stays open after its last use, since the next move often needs it again.
const LINK_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Keeps a link to each node of `Replica::list_linked_peers`.
pub(super) async fn maintain_peer_links(server: Arc<Server>, own: NodeId, connector: Connector) {
    let (mut linked, mut use_times) = (Vec::<NodeInfo>::new(), BTreeMap::new());
    let mut previous_version = None;
    loop {
        let (now, map) = (Instant::now(), server.node.get_map());
        let used_ids = server.node.lock().get_replica().list_linked_peers();
        use_times.extend(used_ids.into_iter().map(|id| (id, now)));
        use_times.retain(|id, time| map.get_node(*id).is_some() && now < *time + LINK_IDLE_TIMEOUT);
        let is_new = previous_version.replace(map.version) != Some(map.version);
        if is_new && map.version > 0 && map.get_node(own).is_none() {
            tracing::warn!(
                node = %own,
                map_version = map.version,
                "this node is not in the cluster map: it was removed, unless it has just been added"
            );
        }
        let configured = {
            let mut configured = server.monitor.configured_nodes.lock();
            map.retain_overrides(&mut configured);
            configured.clone()
        };
        let peers = use_times.keys().filter_map(|id| map.resolve_node(*id, &configured));
        let peers: Vec<_> = peers.cloned().collect();
        for removed in linked.iter().filter(|node| !peers.contains(node)) {
            server.peers.write().remove(&removed.id);
            server.update_node(|node, now| {
                node.handle_link(removed.id, false, now);
                node.handle_closed_connection(removed.id, now);
            });
        }
        connect_peers(&server, peers.iter().filter(|node| !linked.contains(node)), &connector);
        linked = peers;
        let interval = if linked.is_empty() { TICK_INTERVAL } else { REFRESH_INTERVAL };
        while server.node.get_map().version == map.version && now.elapsed() < interval {
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }
}

fn connect_peers<'a>(
    server: &Arc<Server>,
    peers: impl Iterator<Item = &'a NodeInfo>,
    connector: &Connector,
) {
    // The lock holds back the requests that follow a link's first event until the link is listed.
    let mut links = server.peers.write();
    for info in peers {
        let (peer, server) = (info.id, server.clone());
        let handle_event = move |event| match event {
            LinkEvent::Up | LinkEvent::Resumed => {
                server.update_node(|node, now| node.handle_link(peer, true, now))
            }
            LinkEvent::Down(ref error) | LinkEvent::Silent(ref error) => {
                tracing::debug!(%peer, %error, "the link to a peer is down");
                server.update_node(|node, now| {
                    node.handle_link(peer, false, now);
                    if let LinkEvent::Down(_) = event {
                        node.handle_closed_connection(peer, now);
                    }
                });
            }
            LinkEvent::Frame(_) if server.faults.is_partitioned(Role::Node(peer)) => {}
            LinkEvent::Frame(frame) => {
                let (mut replies, mut batch) =
                    (codec::decode_all::<Reply>(&frame).peekable(), Vec::new());
                while let Some(reply) = replies.next() {
                    match reply {
                        Ok(reply) => batch.push(reply),
                        Err(error) => tracing::warn!(%peer, %error, "a peer's reply was discarded"),
                    }
                    let max_length = match batch.last() {
                        Some(Reply::Compared { logs, .. }) => {
                            count_comparisons_per_lock(logs.len())
                        }
                        _ => server.peer_batch_length,
                    };
                    if !batch.is_empty() && (batch.len() >= max_length || replies.peek().is_none())
                    {
                        super::lookups::prefetch_for_replies(&server, &batch);
                        server.update_node(|node, now| {
                            batch.drain(..).for_each(|reply| node.handle_reply(peer, reply, now))
                        });
                    }
                }
            }
        };
        links.insert(
            peer,
            Link::spawn(connector.clone(), info.clone(), PEER_QUEUE_BYTES, handle_event),
        );
    }
}
