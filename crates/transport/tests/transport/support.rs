use std::path::PathBuf;

use pagegate_protocol::{NodeId, NodeInfo, Role};
use pagegate_transport::credentials::{Authority, Credential, format_role};
use pagegate_transport::{Acceptor, Connector, FrameReader, FrameWriter};
use tempfile::TempDir;
use tokio::net::TcpListener;

pub const NODE_0: Role = Role::Node(NodeId(0));
pub const NODE_1: Role = Role::Node(NodeId(1));

/// The credential files of one cluster.
pub struct TestAuthority(pub TempDir);

impl TestAuthority {
    pub fn generate() -> Self {
        let files = Self(TempDir::new().unwrap());
        let authority = Authority::generate().unwrap();
        authority.write_certificate(&files.get_ca_path()).unwrap();
        authority.write_key(&files.0.path().join("ca.key")).unwrap();
        for role in [Role::Host, Role::Admin, NODE_0, NODE_1] {
            authority.write_credential(role, &files.get_path(role)).unwrap();
        }
        files
    }

    pub fn get_ca_path(&self) -> PathBuf {
        self.0.path().join("ca.pem")
    }

    pub fn get_path(&self, role: Role) -> PathBuf {
        self.0.path().join(format!("{}.pem", format_role(role)))
    }

    pub fn load_credential(&self, role: Role) -> Credential {
        Credential::load(&self.get_ca_path(), &self.get_path(role), role).unwrap()
    }

    pub fn load_connector(&self, role: Role) -> Connector {
        Connector::new(&self.load_credential(role)).unwrap()
    }

    /// Listens with the credential of `role`, at an address that clients take for node 0.
    pub async fn start_server(&self, role: Role) -> TestServer {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        TestServer {
            listener,
            acceptor: Acceptor::new(&self.load_credential(role)).unwrap(),
            node: NodeInfo { id: NodeId(0), address, zone: "a".into() },
        }
    }
}

pub struct TestServer {
    pub listener: TcpListener,
    pub acceptor: Acceptor,
    pub node: NodeInfo,
}

impl TestServer {
    pub async fn accept_connection(&self) -> std::io::Result<(Role, FrameReader, FrameWriter)> {
        let (role, connection) = self.acceptor.accept(self.listener.accept().await?.0).await?;
        let (reader, writer) = connection.into_split();
        Ok((role, reader, writer))
    }
}

/// Returns the client's writer and the server's reader of a new connection.
pub async fn create_pipe() -> (FrameWriter, FrameReader) {
    let authority = TestAuthority::generate();
    let server = authority.start_server(NODE_0).await;
    let connector = authority.load_connector(Role::Host);
    let (client, accepted) =
        tokio::join!(connector.connect(&server.node), server.accept_connection());
    (client.unwrap().into_split().1, accepted.unwrap().1)
}
