//! The ports of a node in standby, and its requests to its peers.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use pagegate_metrics::{Exposition, Page, serve_pages};
use pagegate_protocol::admin::{AdminReply, AdminRequest, NodeStatus};
use pagegate_protocol::{ClusterMap, Grant, NodeInfo, Reply, Request, Role, codec};
use pagegate_transport::{Acceptor, Connector, NodeConfig, RpcClient};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::Standby;
use crate::NodeError;
use crate::server::bind_listeners;

/// The interval between two polls of the peers is this for each of them, so that the handshakes of a
/// node do not grow with the cluster.
const POLL_INTERVAL_PER_PEER: Duration = Duration::from_millis(100);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the other peers may take once one has sent a map.
const LATE_REPLY_TIMEOUT: Duration = Duration::from_millis(500);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A node logs its wait only after this time, within which `cluster up` has usually ended it.
const LOG_DELAY: Duration = Duration::from_secs(3);
const LOG_INTERVAL: Duration = Duration::from_secs(60);

struct Server {
    standby: Mutex<Standby>,
    acceptor: Acceptor,
    connector: Connector,
    /// Receives the start map, or the error of a write.
    results: mpsc::UnboundedSender<Result<Arc<ClusterMap>, NodeError>>,
}

/// Serves `standby` until it has a start map.
pub(super) async fn serve_standby(
    config: &NodeConfig,
    standby: Standby,
) -> Result<Arc<ClusterMap>, NodeError> {
    let stored = standby.report.contents.get_stored();
    let stored_nodes = stored.iter().flat_map(|stored| &stored.map.nodes);
    let unlisted = stored_nodes.filter(|node| config.nodes.iter().all(|it| it.id != node.id));
    let mut peers: Vec<_> = config.nodes.iter().chain(unlisted).cloned().collect();
    peers.retain(|node| node.id != config.id);
    let (listener, metrics_listener) = bind_listeners(config).await?;
    tracing::info!(node = %config.id, address = config.listen, "in standby and listening");
    let (results, mut receiver) = mpsc::unbounded_channel();
    let (acceptor, connector) = (config.load_acceptor()?, config.load_connector()?);
    let server = Arc::new(Server { standby: Mutex::new(standby), acceptor, connector, results });
    let serve_metrics = async {
        if let Some(listener) = metrics_listener {
            let server = server.clone();
            serve_pages(listener, move |path| std::future::ready(server.render_page(&path))).await;
        }
        std::future::pending::<Infallible>().await
    };
    let mut connections = JoinSet::new();
    let result = tokio::select! {
        result = receiver.recv() => result.expect("the server holds a sender"),
        never = accept_connections(&server, listener, &mut connections) => match never {},
        never = server.poll_peers(&peers) => match never {},
        never = server.log_reason() => match never {},
        never = serve_metrics => match never {},
    };
    connections.shutdown().await;
    result
}

async fn accept_connections(
    server: &Arc<Server>,
    listener: TcpListener,
    connections: &mut JoinSet<io::Result<()>>,
) -> Infallible {
    loop {
        while connections.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((stream, _)) => drop(connections.spawn(server.clone().serve_connection(stream))),
            Err(_) => sleep(ACCEPT_RETRY_INTERVAL).await,
        }
    }
}

async fn fetch_map(connector: Connector, peer: NodeInfo) -> Option<Arc<ClusterMap>> {
    let mut client = RpcClient::connect(&connector, &peer).await.ok()?;
    client.send(&Request::GetMap { known_version: 0 }).await.ok()?;
    match client.receive().await.ok()? {
        Reply::Map(map) => Some(map),
        _ => None,
    }
}

impl Server {
    /// Ends the standby if the node has a start map by now.
    fn report_start_map(&self) {
        let start_map = self.standby.lock().file.start_map.clone();
        start_map.into_iter().for_each(|map| drop(self.results.send(Ok(map))));
    }

    async fn serve_connection(self: Arc<Self>, stream: TcpStream) -> io::Result<()> {
        let (role, connection) = self.acceptor.accept(stream).await?;
        let (mut reader, mut writer) = connection.into_split();
        while let Some(frame) = reader.read_frame().await? {
            // The other requests of hosts and peers are repeated once the node runs.
            let requests = codec::decode_all::<Request>(&frame).map_while(Result::ok);
            let replies: Vec<_> = requests.filter_map(|it| self.handle_request(role, it)).collect();
            for reply in replies {
                writer.write_frame(&codec::encode(&reply)).await?;
            }
            self.report_start_map();
        }
        Ok(())
    }

    fn handle_request(&self, role: Role, mut request: Request) -> Option<Reply> {
        let authorization = Grant::from_role(role).authorize_request(&mut request);
        let mut standby = self.standby.lock();
        let reason = standby.report.reason;
        Some(match request {
            Request::GetMap { .. } => Reply::MapVersion(0),
            Request::Controller { token, payload } => {
                let (seeds, reason) = (Arc::new(standby.seeds.clone()), reason.to_string());
                let payload = pagegate_controller::answer_in_standby(&payload, seeds, reason);
                Reply::Controller { token, payload: payload.into() }
            }
            Request::Admin { token, .. } if let Err(denial) = authorization => {
                Reply::Admin { token, reply: AdminReply::Refused(denial.to_string()) }
            }
            Request::Admin { token, request: AdminRequest::GetStatus } => {
                let expiry = self.connector.get_expiry().duration_since(UNIX_EPOCH);
                let certificate_expiry_s = expiry.unwrap_or_default().as_secs();
                let status = NodeStatus {
                    standby: Some(reason),
                    certificate_expiry_s,
                    ..Default::default()
                };
                Reply::Admin { token, reply: AdminReply::Status(Box::new(status)) }
            }
            Request::Admin { token, request: AdminRequest::Founding(request) } => {
                let reply = standby.handle_request(request).unwrap_or_else(|error| {
                    tracing::error!(%error, "cannot store a step of the founding");
                    let reply = AdminReply::Refused(error.to_string());
                    drop(self.results.send(Err(error)));
                    reply
                });
                Reply::Admin { token, reply }
            }
            Request::Admin { token, .. } => {
                Reply::Admin { token, reply: AdminReply::Refused(reason.to_string()) }
            }
            _ => return None,
        })
    }

    async fn poll_peers(&self, peers: &[NodeInfo]) -> Infallible {
        loop {
            let tokens = self.standby.lock().file.tokens.clone();
            let calls = peers.iter().map(|peer| fetch_map(self.connector.clone(), peer.clone()));
            let mut calls: JoinSet<_> = calls.collect();
            let (mut maps, mut deadline) = (Vec::new(), Instant::now() + POLL_TIMEOUT);
            while let Ok(Some(result)) = timeout_at(deadline, calls.join_next()).await {
                if let Ok(Some(map)) = result {
                    maps.push(map);
                    deadline = deadline.min(Instant::now() + LATE_REPLY_TIMEOUT);
                }
            }
            drop(calls);
            let result = self.standby.lock().handle_peer_maps(&maps, &tokens);
            match result {
                Ok(()) => self.report_start_map(),
                Err(error) => drop(self.results.send(Err(error))),
            }
            sleep(POLL_INTERVAL_PER_PEER * peers.len() as u32).await;
        }
    }

    /// Logs the reason for the standby at each change, and periodically.
    async fn log_reason(&self) -> Infallible {
        let mut logged = None;
        loop {
            sleep(LOG_DELAY).await;
            let reason = self.standby.lock().report.reason;
            if logged.is_none_or(|(old, time): (_, Instant)| {
                old != reason || time.elapsed() >= LOG_INTERVAL
            }) {
                tracing::warn!("this node serves no cluster: {reason}");
                logged = Some((reason, Instant::now()));
            }
        }
    }

    fn render_page(&self, path: &str) -> Page {
        match path {
            "/healthz" => Page::Ok,
            "/readyz" | "/readyz/node" => {
                Page::Unavailable(self.standby.lock().report.reason.to_string())
            }
            "/metrics" => {
                let mut exposition = Exposition::new("pagegate_node");
                exposition.add_gauge("ready", "Whether any one node may restart", 0.0);
                exposition.add_gauge("map_version", "The version of the durable cluster map", 0.0);
                exposition.add_certificate_expiry(self.connector.get_expiry());
                Page::Metrics(exposition.render_text())
            }
            _ => Page::NotFound,
        }
    }
}
