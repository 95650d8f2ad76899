//! The node's `/metrics`, `/healthz`, `/readyz` and `/readyz/node`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pagegate_metrics::{Exposition, Histogram, Page, create_latency_histogram, serve_pages};
use pagegate_protocol::health::{ClusterHealth, HealthSummary};
use pagegate_protocol::{NodeId, NodeInfo};
use pagegate_transport::{Acceptor, Connector, NodeConfig, fetch_statuses};
use tokio::net::TcpListener;

use super::{Server, admin};
use crate::NodeError;

/// How long a peer may take to report its status.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the node's lock may be held before the node counts as hung.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// The state of the monitoring endpoints.
pub(super) struct Monitor {
    /// One observation for each group commit.
    pub wal_write_latency: Histogram,
    acceptor: Acceptor,
    pub connector: Connector,
    pub accepted_count: AtomicU64,
    own_id: NodeId,
    /// The nodes of the configuration file whose address no map has repeated.
    pub configured_nodes: parking_lot::Mutex<Vec<NodeInfo>>,
    /// The latest poll of the cluster and its start time. The lock admits one poll at a time.
    latest_poll: tokio::sync::Mutex<Option<(Instant, ClusterHealth)>>,
}

impl Monitor {
    pub fn new(config: &NodeConfig, acceptor: Acceptor, connector: Connector) -> Self {
        Self {
            wal_write_latency: create_latency_histogram(),
            acceptor,
            connector,
            accepted_count: AtomicU64::new(0),
            configured_nodes: config.nodes.clone().into(),
            own_id: config.id,
            latest_poll: Default::default(),
        }
    }
}

pub(super) async fn bind_listener(
    address: Option<SocketAddr>,
) -> Result<Option<TcpListener>, NodeError> {
    let Some(address) = address else { return Ok(None) };
    let describe =
        |error| NodeError::Listen { address: format!("{address} (metrics_listen)"), error };
    TcpListener::bind(address).await.map(Some).map_err(describe)
}

/// Warns about the certificate's expiry, and serves `listener`. It never returns.
pub(super) async fn run_monitor(server: Arc<Server>, listener: Option<TcpListener>) {
    let serve = async {
        if let Some(listener) = listener {
            let server = server.clone();
            serve_pages(listener, move |path| render_page(server.clone(), path)).await;
        }
    };
    tokio::join!(serve, server.monitor.connector.clone().monitor_expiry());
}

async fn render_page(server: Arc<Server>, path: String) -> Page {
    match path.as_str() {
        "/metrics" => {
            let health = server.get_controller().get_cluster_health().await;
            Page::Metrics(render_metrics(&server, &health))
        }
        "/readyz" => compute_cluster_health(&server)
            .await
            .not_ready_reason
            .map_or(Page::Ok, Page::Unavailable),
        "/readyz/node" => find_own_problem(&server).map_or(Page::Ok, Page::Unavailable),
        "/healthz" => {
            let probe = move || server.node.is_responsive(LOCK_TIMEOUT);
            match tokio::task::spawn_blocking(probe).await {
                Ok(true) => Page::Ok,
                _ => Page::Unavailable(format!("the node was busy for {LOCK_TIMEOUT:?}")),
            }
        }
        _ => Page::NotFound,
    }
}

/// Returns why this node is not ready. A shard that it is only joining is no reason, because another
/// node's failure starts that copy.
fn find_own_problem(server: &Server) -> Option<String> {
    // A shard that the node joins between the two reads is not a member's in the earlier map.
    let map = server.node.get_map();
    let mut status = admin::get_status(server);
    status.incomplete_shards.retain(|(shard, _)| {
        map.version == 0 || map.get_members(*shard).contains(&server.monitor.own_id)
    });
    status.find_not_ready_reason()
}

/// Polls every node that has a shard, this one included, on new connections, which also shows that a
/// restarted node could connect. Concurrent calls share a poll, but no call
/// gets the result of one that began before it: a stale "ready" could stop a second member.
async fn compute_cluster_health(server: &Arc<Server>) -> ClusterHealth {
    let (monitor, call_time) = (&server.monitor, Instant::now());
    let mut latest_poll = monitor.latest_poll.lock().await;
    if let Some((_, health)) = latest_poll.as_ref().filter(|(time, _)| *time >= call_time) {
        return health.clone();
    }
    let (start_time, map) = (Instant::now(), server.node.get_map());
    let ids: BTreeSet<_> = map.shards.iter().flat_map(|config| config.iter_nodes()).collect();
    let resolve_node = |id| map.resolve_node(id, &monitor.configured_nodes.lock()).cloned();
    let nodes: Vec<_> = ids.into_iter().filter_map(resolve_node).collect();
    let statuses = fetch_statuses(&monitor.connector, nodes, STATUS_TIMEOUT).await;
    let health = ClusterHealth::from_polls(&map, &statuses, monitor.own_id);
    *latest_poll = Some((start_time, health.clone()));
    health
}

fn render_metrics(server: &Server, health: &HealthSummary) -> String {
    let (status, controller) = (admin::get_status(server), server.get_controller());
    let map = server.node.get_map();
    let moving_count = map.shards.iter().filter(|config| config.replacement.is_some()).count();
    let mut exposition = Exposition::new("pagegate_node");
    for (name, help, value) in [
        (
            "under_replicated_shards",
            "Shards of the cluster with fewer than three complete replicas",
            health.under_replicated_shard_count.into(),
        ),
        (
            "unavailable_shards",
            "Shards of the cluster without a quorum",
            health.unavailable_shard_count.into(),
        ),
        ("moving_shards", "Shards of the cluster that are replacing a member", moving_count as u64),
        ("ready", "Whether any one node may restart", health.is_ready.into()),
        ("shards", "Shards of this node", status.shard_count.into()),
        (
            "incomplete_shards",
            "Shards of this node that wait or catch up",
            status.incomplete_shards.len() as u64,
        ),
        ("logs", "Databases of this node, deleted ones included", status.database_count),
        ("map_version", "The version of the durable cluster map", status.map_version),
        ("connections", "Accepted connections", server.replies.count_connections() as u64),
        ("free_disk_bytes", "Free space of the data directory", status.free_disk_bytes),
        (
            "disk_error",
            "Whether the disk is full, fails or hangs",
            status.find_disk_problem().is_some().into(),
        ),
        (
            "silent_nodes",
            "Running nodes that a host or a peer gets no reply from",
            health.silent_node_count.into(),
        ),
        (
            "controller_leader",
            "Whether this node leads the controller",
            controller.is_leader().into(),
        ),
        (
            "second_process",
            "Whether a second process of a node is refused",
            controller.has_refused_process().into(),
        ),
        ("wal_bytes", "The WAL that a restart would replay", status.wal_bytes),
    ] {
        exposition.add_gauge(name, help, value as f64);
    }
    for (name, help, value) in [
        (
            "handshakes",
            "Connections authenticated since the start",
            server.monitor.accepted_count.load(Relaxed),
        ),
        ("checkpoints", "Completed checkpoints", status.checkpoint_count),
        ("damage", "Detections of damage on the disk", status.damage_count),
        ("disk_written_bytes", "Bytes written to the disk", status.disk_written_bytes),
        ("disk_reads", "Reads of files, cached ones included", status.disk_read_count),
        ("disk_writes", "Writes to files", status.disk_write_count),
        ("disk_syncs", "Fsyncs of files and of the directory", status.disk_sync_count),
        ("network_bytes", "TCP payload sent and received", status.wire_bytes),
    ] {
        exposition.add_counter(name, help, value);
    }
    super::memory::add_memory_metrics(server, &mut exposition);
    let (frame_count, frame_interval) = server.monitor.acceptor.get_frame_statistics();
    exposition.add_counter("frames", "Frames received on accepted connections", frame_count);
    let help = "The interval that hosts are asked to keep between two frames";
    exposition.add_gauge("frame_interval_seconds", help, frame_interval.as_secs_f64());
    exposition.add_counter("cpu_seconds", "User and system time", status.cpu_time_us as f64 / 1e6);
    let help = "The time in which commits waited unread for the disk";
    exposition.add_counter("read_pause_seconds", help, status.read_pause_us as f64 / 1e6);
    let help = "The longest such wait since the start";
    exposition.add_gauge(
        "longest_read_pause_seconds",
        help,
        status.longest_read_pause_us as f64 / 1e6,
    );
    exposition.add_metric(
        "wal_write_latency_seconds",
        "The time to write and fsync one group commit",
        server.monitor.wal_write_latency.clone(),
    );
    server.archive.add_metrics(&mut exposition);
    exposition.add_certificate_expiry(server.monitor.connector.get_expiry());
    exposition.render_text()
}
