//! The handshake of both sides.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use pagegate_protocol::access::{AccessRefusal, AccessTable, Label};
use pagegate_protocol::{ClusterId, Grant, NodeId, NodeInfo, Role, WireVersion};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use rustls::{AlertDescription, ClientConfig, ServerConfig};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::credentials::{Credential, CredentialError};
use crate::dial::connect_tcp;
use crate::frame_rate::FrameRate;
use crate::greeting::{ClusterIdCell, ClusterMismatch, Greetings};
use crate::handshake_rate::HandshakeRate;
use crate::identity::{Identity, format_dns_name};
use crate::path_probe::PathProbes;
use crate::reload::ReloadingConfig;
use crate::resolve::Resolver;
use crate::socket::{Socket, SocketHandle, configure_socket};
use crate::tls::{build_client_config, build_server_config};
use crate::{FrameReader, FrameWriter, defer_log};

/// Covers the TCP handshake, and then that of TLS with the greeting.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest that a client waits for a slow node, and therefore that node for the client's answer.
pub(crate) const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);

/// A client of another wire version or cluster retries twice in each second, so its warning is limited.
const MISMATCH_WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The ciphertext that rustls may hold. A whole frame of a `SendQueue` fits, and is one `writev`.
const TLS_SEND_BUFFER_BYTES: usize = 512 << 10;

/// Why a connection to a node failed or ended.
#[derive(Debug, thiserror::Error)]
#[error("node {node} at {address}: {cause}")]
pub struct ConnectError {
    node: NodeId,
    address: String,
    cause: ConnectCause,
}

#[derive(Debug, thiserror::Error)]
enum ConnectCause {
    #[error("its certificate does not match the configured CA and node id ({0})")]
    UntrustedServer(rustls::CertificateError),
    #[error("its certificate has expired; run `pagegate cluster renew-certificates`")]
    ExpiredServer,
    #[error("it rejected this credential (TLS alert {0:?})")]
    RejectedCredential(AlertDescription),
    #[error("{0}")]
    Refused(AccessRefusal),
    #[error("it {}", describe_protocol_mismatch())]
    ProtocolMismatch,
    #[error(
        "{0}; mount a disk of this cluster on that node or empty its data directory; after `pagegate \
         cluster restore`, deploy the new cluster.toml"
    )]
    OtherCluster(ClusterMismatch),
    #[error("{0}")]
    Io(io::Error),
}

fn describe_protocol_mismatch() -> String {
    format!(
        "does not support protocol {}; to upgrade from an earlier protocol, stop the cluster, start \
         the new release, and run `pagegate cluster upgrade`",
        WireVersion::CURRENT
    )
}

impl ConnectError {
    pub(crate) fn new(node: &NodeInfo, error: io::Error) -> Self {
        use AlertDescription as Alert;
        let cause = match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(
                rustls::CertificateError::Expired | rustls::CertificateError::ExpiredContext { .. },
            )) => ConnectCause::ExpiredServer,
            Some(rustls::Error::InvalidCertificate(error)) => {
                ConnectCause::UntrustedServer(error.clone())
            }
            Some(rustls::Error::AlertReceived(
                alert @ (Alert::UnknownCA
                | Alert::BadCertificate
                | Alert::UnsupportedCertificate
                | Alert::CertificateExpired
                | Alert::CertificateUnknown
                | Alert::CertificateRequired
                | Alert::DecryptError),
            )) => ConnectCause::RejectedCredential(*alert),
            Some(
                rustls::Error::AlertReceived(Alert::NoApplicationProtocol | Alert::ProtocolVersion)
                | rustls::Error::NoApplicationProtocol,
            ) => ConnectCause::ProtocolMismatch,
            _ => match error.downcast() {
                Ok(refusal) => ConnectCause::Refused(refusal),
                Err(error) => {
                    error.downcast().map_or_else(ConnectCause::Io, ConnectCause::OtherCluster)
                }
            },
        };
        Self { node: node.id, address: node.address.clone(), cause }
    }

    /// Returns whether a retry cannot succeed: the credential, CA, cluster or protocol is wrong.
    pub fn is_permanent(&self) -> bool {
        !matches!(self.cause, ConnectCause::Io(_))
    }

    /// Returns why the node refused the valid certificate that the credential file has now.
    pub fn get_refusal(&self) -> Option<&AccessRefusal> {
        match &self.cause {
            ConnectCause::Refused(refusal) => Some(refusal),
            _ => None,
        }
    }
}

/// An authenticated connection.
pub struct Connection {
    reader: FrameReader,
    writer: FrameWriter,
    pub(crate) peer_address: SocketAddr,
    version: WireVersion,
    /// On a client, the time from the TCP connection to the node's greeting.
    pub(crate) handshake_duration: Duration,
}

impl Connection {
    fn new(mut stream: TlsStream<Socket>, peer_address: SocketAddr) -> io::Result<Self> {
        let version = stream.get_ref().1.alpn_protocol().and_then(WireVersion::find_supported);
        let version = version.ok_or(io::Error::other(rustls::Error::NoApplicationProtocol))?;
        let limit = Some(TLS_SEND_BUFFER_BYTES);
        match &mut stream {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(limit),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(limit),
        }
        let activity = stream.get_ref().0.get_ref().activity.clone();
        let is_accepted = matches!(stream, TlsStream::Server(_));
        let (read_half, write_half) = tokio::io::split(stream);
        let reader = FrameReader::new(read_half, activity.clone());
        Ok(Self {
            reader,
            writer: FrameWriter::new(write_half, activity, is_accepted),
            peer_address,
            version,
            handshake_duration: Duration::ZERO,
        })
    }

    /// Returns the version through which this connection's messages are encoded and decoded.
    pub fn get_version(&self) -> WireVersion {
        self.version
    }

    /// Returns the cluster id that the peer had at the handshake.
    pub fn get_peer_cluster_id(&self) -> Option<ClusterId> {
        self.reader.greetings.as_ref().and_then(|greetings| greetings.peer_id)
    }

    pub fn get_socket_handle(&self) -> SocketHandle {
        SocketHandle(self.reader.activity.clone())
    }

    /// Returns the two directions. The socket closes when both are dropped.
    pub fn into_split(self) -> (FrameReader, FrameWriter) {
        (self.reader, self.writer)
    }
}

/// Opens connections to nodes with the current contents of one credential file.
#[derive(Clone)]
pub struct Connector {
    config: Arc<ReloadingConfig<ClientConfig>>,
    resolver: Arc<Resolver>,
    pub(crate) path_probes: Arc<PathProbes>,
    cluster_id: ClusterIdCell,
    /// A host or an operator without a cluster id keeps the first that a node states. A node does not.
    adopts_cluster_id: bool,
    namespace: Option<Label>,
}

impl Connector {
    pub fn new(credential: &Credential) -> Result<Self, CredentialError> {
        let config = Arc::new(ReloadingConfig::new(credential, build_client_config)?);
        let adopts_cluster_id = !matches!(credential.identity, Identity::Node(_));
        let (resolver, path_probes, cluster_id) = Default::default();
        Ok(Self { config, resolver, path_probes, cluster_id, adopts_cluster_id, namespace: None })
    }

    /// Selects the namespace of an operator's connections.
    pub fn with_namespace(self, namespace: Option<Label>) -> Self {
        Self { namespace, ..self }
    }

    /// Returns the identity of the first credential. A replacement has its namespace and rights.
    pub fn get_identity(&self) -> &Identity {
        &self.config.identity
    }

    /// Connects only to nodes of the cluster in `cluster_id`, and to nodes without a cluster.
    pub fn with_cluster_id(self, cluster_id: ClusterIdCell) -> Self {
        Self { cluster_id, ..self }
    }

    pub fn get_cluster_id_cell(&self) -> &ClusterIdCell {
        &self.cluster_id
    }

    /// Returns when the certificate for new connections expires. It waits at most 1 s for the file.
    pub fn get_expiry(&self) -> SystemTime {
        self.config.get_expiry()
    }

    /// Logs a warning every hour while the certificate is near its expiry. It never returns.
    pub async fn monitor_expiry(self) {
        self.config.monitor_expiry().await;
    }

    /// Waits for the first lookup of the name of `node`, after which a slow resolver delays
    /// [`Self::connect`] by at most 250 ms. A caller with a short timeout starts that afterwards.
    pub async fn resolve_node(&self, node: &NodeInfo) -> Result<(), ConnectError> {
        let result = self.resolver.wait_for_first_result(&node.address).await;
        result.map_err(|error| ConnectError::new(node, error))
    }

    /// Connects to `node`. Succeeds only if the server is that node and accepts the credential.
    pub async fn connect(&self, node: &NodeInfo) -> Result<Connection, ConnectError> {
        self.connect_with_timeout(node, &mut { HANDSHAKE_TIMEOUT }).await
    }

    /// As [`Self::connect`]. If the node's machine answers and the node does not finish the handshake
    /// within `tls_timeout`, that doubles, so that a slow node completes one of the next attempts.
    pub(crate) async fn connect_with_timeout(
        &self,
        node: &NodeInfo,
        tls_timeout: &mut Duration,
    ) -> Result<Connection, ConnectError> {
        let describe = |error| ConnectError::new(node, error);
        let addresses = self.resolver.resolve_address(&node.address).await.map_err(describe)?;
        let stream =
            run_handshake(HANDSHAKE_TIMEOUT, connect_tcp(addresses)).await.map_err(describe)?;
        let handshake = async {
            let server_name = ServerName::try_from(format_dns_name(Role::Node(node.id)))
                .expect("a role is a valid DNS name");
            let start = Instant::now();
            let (address, mut socket) = (stream.peer_addr()?, configure_socket(stream)?);
            socket.get_mut().mark_as_client();
            let config = self.config.load_config().await;
            let connector = TlsConnector::from(config.clone());
            let mut connection =
                Connection::new(connector.connect(server_name, socket).await?.into(), address)?;
            let mut greetings = Greetings::new(self.cluster_id.clone());
            // A TLS 1.3 client finishes its handshake before the server verifies its certificate. If
            // the server refuses that, its alert explains the failure better than the write's error.
            let greeting = greetings.encode_local_greeting(self.namespace.as_ref());
            let written = connection.writer.write_frame(&greeting).await;
            let greeting = connection.reader.expect_frame().await?;
            written?;
            let refusal = greetings.receive_greeting(&greeting, self.adopts_cluster_id)?;
            if let Some::<AccessRefusal>(refusal) = refusal {
                return Err(match Arc::ptr_eq(&config, &self.config.load_config().await) {
                    true => io::Error::other(refusal),
                    false => io::Error::other("the credential was replaced during the handshake"),
                });
            }
            connection.reader.greetings = Some(greetings);
            connection.handshake_duration = start.elapsed();
            Ok(connection)
        };
        let result = run_handshake(*tls_timeout, handshake).await;
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            *tls_timeout = MAX_HANDSHAKE_TIMEOUT.min(2 * *tls_timeout);
        }
        result.map_err(describe)
    }
}

/// The peer of an accepted connection.
#[derive(Clone, Debug)]
pub struct Client {
    pub identity: Identity,
    pub grant: Grant,
}

/// Authenticates the connections that a node accepts.
#[derive(Clone)]
pub struct Acceptor {
    config: Arc<ReloadingConfig<ServerConfig>>,
    /// When a client of another wire version or cluster was last logged.
    last_mismatch: Arc<Mutex<Option<Instant>>>,
    frame_rate: Arc<FrameRate>,
    handshake_rate: Arc<HandshakeRate>,
    cluster_id: ClusterIdCell,
}

impl Acceptor {
    pub fn new(credential: &Credential) -> Result<Self, CredentialError> {
        let config = Arc::new(ReloadingConfig::new(credential, build_server_config)?);
        let (last_mismatch, frame_rate, handshake_rate, cluster_id) = Default::default();
        Ok(Self { config, last_mismatch, frame_rate, handshake_rate, cluster_id })
    }

    /// Accepts only clients of the cluster in `cluster_id`, and clients without a cluster.
    pub fn with_cluster_id(self, cluster_id: ClusterIdCell) -> Self {
        Self { cluster_id, ..self }
    }

    /// Replaces the total frame rate above which hosts are asked to send less often.
    pub fn with_target_frame_rate(self, frames_per_s: u32) -> Self {
        Self { frame_rate: Arc::new(FrameRate::new(frames_per_s)), ..self }
    }

    /// Returns the frames that all connections have received, and the interval asked of hosts.
    pub fn get_frame_statistics(&self) -> (u64, Duration) {
        (self.frame_rate.get_frame_count(), self.frame_rate.get_interval())
    }

    fn report_mismatch(&self, address: SocketAddr, reason: String) {
        let mut last_mismatch = self.last_mismatch.lock();
        if last_mismatch.is_none_or(|time| time.elapsed() >= MISMATCH_WARNING_INTERVAL) {
            *last_mismatch = Some(Instant::now());
            defer_log(move || tracing::warn!(%address, "a client was refused: {reason}"));
        }
    }

    /// Performs the handshake on `stream`, and returns the role of the client's certificate. It
    /// refuses no valid certificate, so the caller must serve no database.
    pub async fn accept(&self, stream: TcpStream) -> io::Result<(Role, Connection)> {
        let find_grant =
            |identity: &Identity, _: Option<&Label>| Ok(Grant::from_role(identity.get_role()));
        let (client, connection) = self.run_handshake(stream, None, find_grant).await?;
        Ok((client.identity.get_role(), connection))
    }

    /// Accepts only a client that the result of `get_table` admits, and tells any other why. If the
    /// client is a host, `host_runtime` then gets the socket's events.
    pub async fn accept_client(
        &self,
        stream: TcpStream,
        host_runtime: &Handle,
        get_table: impl FnOnce() -> Arc<AccessTable>,
    ) -> io::Result<(Client, Connection)> {
        let find_grant = |identity: &Identity, namespace: Option<&Label>| {
            identity.find_grant(namespace, &get_table())
        };
        self.run_handshake(stream, Some(host_runtime), find_grant).await
    }

    async fn run_handshake(
        &self,
        stream: TcpStream,
        host_runtime: Option<&Handle>,
        find_grant: impl FnOnce(&Identity, Option<&Label>) -> Result<Grant, AccessRefusal>,
    ) -> io::Result<(Client, Connection)> {
        self.handshake_rate.admit_handshake(&stream).await?;
        run_handshake(MAX_HANDSHAKE_TIMEOUT, async {
            let acceptor = TlsAcceptor::from(self.config.load_config().await);
            let address = stream.peer_addr()?;
            let handshake = acceptor.accept(configure_socket(stream)?);
            let mut stream =
                self.handshake_rate.measure_handshake(handshake).await.inspect_err(|error| {
                    let cause = error.get_ref().and_then(|inner| inner.downcast_ref());
                    if cause == Some(&rustls::Error::NoApplicationProtocol) {
                        self.report_mismatch(address, ConnectCause::ProtocolMismatch.to_string());
                    }
                })?;
            let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            let certificate = certificate.expect("the verifier requires a certificate");
            let identity = Identity::from_certificate(certificate).map_err(io::Error::other)?;
            let role = identity.get_role();
            if let Some(runtime) = host_runtime.filter(|_| role == Role::Host) {
                stream.get_mut().0.get_mut().move_to_runtime(runtime)?;
            }
            stream.get_ref().0.get_ref().publish_descriptor();
            let mut connection = Connection::new(stream.into(), address)?;
            connection.reader.frame_rate = Some(self.frame_rate.clone());
            connection.writer.advertised_rate =
                (role == Role::Host).then(|| (self.frame_rate.clone(), Duration::ZERO));
            let mut greetings = Greetings::new(self.cluster_id.clone());
            let greeting = connection.reader.expect_frame().await?;
            let namespace = greetings.receive_greeting(&greeting, false);
            let grant = namespace.map(|namespace| find_grant(&identity, namespace.as_ref()));
            // A client of another cluster gets this greeting too, so that its error names both ids.
            let refusal = grant.as_ref().ok().and_then(|grant| grant.as_ref().err());
            connection.writer.write_frame(&greetings.encode_local_greeting(refusal)).await?;
            let grant = grant.and_then(|grant| grant.map_err(io::Error::other));
            let grant =
                grant.inspect_err(|error| self.report_mismatch(address, error.to_string()))?;
            connection.reader.greetings = Some(greetings);
            Ok((Client { identity, grant }, connection))
        })
        .await
    }
}

async fn run_handshake<T>(
    duration: Duration,
    handshake: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    timeout(duration, handshake).await.unwrap_or_else(|_| {
        let message = format!("the handshake did not complete within {duration:?}");
        Err(io::Error::new(io::ErrorKind::TimedOut, message))
    })
}
