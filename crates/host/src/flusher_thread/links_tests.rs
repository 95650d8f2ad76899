use std::io;
use std::net::TcpListener;

use pagegate_protocol::{DatabaseId, NodeInfo, Role};
use pagegate_replication::client::ClientOptions;
use pagegate_transport::Connector;
use pagegate_transport::credentials::{Authority, Credential};

use super::*;
use crate::backlog::Account;
use crate::metrics::HostMetrics;

const NODE_COUNT: u32 = 24;

/// Returns links to nodes that never answer, and what must outlive them.
fn create_links() -> (Links, mpsc::UnboundedReceiver<NodeEvent>, TcpListener) {
    let directory = tempfile::tempdir().unwrap();
    let (ca_path, path) = (directory.path().join("ca.pem"), directory.path().join("host.pem"));
    let authority = Authority::generate().unwrap();
    authority.write_certificate(&ca_path).unwrap();
    authority.write_credential(Role::Host, &path).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let build_node =
        |id| NodeInfo { id: NodeId(id), address: address.clone(), zone: String::new() };
    let map = ClusterMap::from_seeds((0..NODE_COUNT).map(build_node).collect(), 1).unwrap();
    let config = FlusherConfig {
        cluster: Arc::new(ClusterView::new(map)),
        connector: StoreConnector::Network(
            Connector::new(&Credential::load(&ca_path, &path, Role::Host).unwrap()).unwrap(),
        ),
        bulk_runtime: Handle::current(),
        backlog: HostBacklog::new(1 << 20, 1 << 20),
        metrics: Arc::new(HostMetrics::new(std::time::Duration::MAX)),
        client_options: ClientOptions::default(),
        queue_limit_bytes: 1 << 20,
        short_queue_bytes: 1 << 10,
        frame_delay: Duration::ZERO,
    };
    let (sender, events) = mpsc::unbounded_channel();
    (Links::new(config, sender), events, listener)
}

fn list_connected_nodes(links: &Links) -> BTreeSet<u32> {
    links.nodes.keys().map(|node| node.0).collect()
}

#[tokio::test]
async fn only_the_nodes_of_open_databases_stay_connected() {
    let (mut links, _events, _listener) = create_links();
    let all_nodes: Vec<_> = (0..NODE_COUNT).map(NodeId).collect();
    links.send(&all_nodes, &Request::GetMap { known_version: 0 });
    let database = DatabaseId::from_bytes([0; 16]);
    links.send(&all_nodes[..3], &Request::Query { database, config_epoch: 1, token: 1 });
    let used_nodes = BTreeSet::from([NodeId(0), NodeId(1)]);
    for sweep_count in 0..20 {
        links.close_unused(&used_nodes);
        links.send(&[links.select_map_source().unwrap()], &Request::GetMap { known_version: 0 });
        let expected = if sweep_count < KEPT_SWEEP_COUNT { &[0, 1, 2][..] } else { &[0, 1] };
        assert!(list_connected_nodes(&links).iter().eq(expected), "after {sweep_count} sweeps");
    }
}

#[tokio::test]
async fn an_idle_host_keeps_the_two_nodes_that_it_asks_for_the_map() {
    let (mut links, _events, _listener) = create_links();
    let mut sources = BTreeSet::new();
    for _ in 0..100 {
        let source = links.select_map_source().unwrap();
        links.send(&[source], &Request::GetMap { known_version: 0 });
        links.close_unused(&BTreeSet::new());
        sources.insert(source.0);
        assert_eq!(list_connected_nodes(&links), sources);
    }
    assert_eq!(sources.len(), 2, "one node with an old map hides every newer map");
}

#[tokio::test]
async fn the_error_of_a_link_ends_when_it_is_up_again() -> io::Result<()> {
    let (mut links, mut events, listener) = create_links();
    links.send(&[NodeId(0)], &Request::GetMap { known_version: 0 });
    listener.set_nonblocking(true)?;
    drop(tokio::net::TcpListener::from_std(listener)?.accept().await?);
    let Some(NodeEvent::Link { node, is_bulk, event }) = events.recv().await else {
        unreachable!()
    };
    links.record_event(node, is_bulk, &event);
    assert!(links.list_errors()[0].to_string().starts_with("node 0 at"));
    links.record_event(node, is_bulk, &LinkEvent::Up);
    assert!(links.list_errors().is_empty());
    Ok(())
}

fn build_query(token: u64) -> Request {
    Request::Query { database: DatabaseId::from_bytes([0; 16]), config_epoch: 1, token }
}

#[tokio::test]
async fn short_queues_of_many_slow_nodes_leave_space_for_busy_databases() {
    let (mut links, _events, _listener) = create_links();
    links.budget.short_queue_bytes = (1 << 20) / NODE_COUNT as usize;
    let all_nodes: Vec<_> = (0..NODE_COUNT).map(NodeId).collect();
    (0..5000).for_each(|token| links.send(&all_nodes, &build_query(token)));
    let backlog = links.budget.backlog.clone();
    assert!(backlog.get_queued_bytes() > 1 << 19);
    assert!(Account::new(backlog).try_reserve(0, 100 << 10));
}

#[tokio::test]
async fn window_that_exceeds_a_short_queue_waits_for_space_instead_of_being_dropped() {
    let (mut links, _events, _listener) = create_links();
    let account = Account::new(links.budget.backlog.clone());
    assert!(account.try_reserve(0, 7 << 17));
    let mut expected_bytes = 0;
    while expected_bytes < 32 << 10 {
        links.send(&[NodeId(0)], &build_query(1));
        expected_bytes += links.encoded_request.len();
    }
    links.flush(0);
    assert!(links.budget.charged_bytes <= links.budget.short_queue_bytes);
    assert!(!links.accepts_records(NodeId(0)) && links.accepts_records(NodeId(1)));
    drop(account);
    links.flush(0);
    assert_eq!(links.budget.charged_bytes, expected_bytes);
    assert!(links.accepts_records(NodeId(0)));
}
