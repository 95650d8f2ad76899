use std::os::unix::fs::PermissionsExt;

use pagegate_protocol::{ClusterId, Role};
use pagegate_transport::credentials::{Authority, Credential};
use pagegate_transport::{ClusterIdCell, Connector};

use crate::support::{NODE_0, NODE_1, TestAuthority, TestServer};

async fn assert_permanent_failure(connector: &Connector, server: &TestServer, expected: &str) {
    let (client, accepted) =
        tokio::join!(connector.connect(&server.node), server.accept_connection());
    assert!(accepted.is_err());
    let error = client.err().expect("the connection is refused");
    assert!(error.is_permanent() && error.to_string().contains(expected), "{error}");
}

#[tokio::test]
async fn server_receives_the_role_of_the_client_certificate() {
    let authority = TestAuthority::generate();
    let server = authority.start_server(NODE_0).await;
    for role in [Role::Host, Role::Admin, NODE_1] {
        let connector = authority.load_connector(role);
        let (client, accepted) =
            tokio::join!(connector.connect(&server.node), server.accept_connection());
        assert!(client.is_ok());
        assert_eq!(accepted.unwrap().0, role);
    }
}

#[tokio::test]
async fn server_must_have_the_credential_of_the_expected_node() {
    let authority = TestAuthority::generate();
    let connector = authority.load_connector(Role::Host);
    for role in [NODE_1, Role::Host, Role::Admin] {
        let server = authority.start_server(role).await;
        assert_permanent_failure(&connector, &server, "does not match").await;
    }
    let other_server = TestAuthority::generate().start_server(NODE_0).await;
    assert_permanent_failure(&connector, &other_server, "does not match").await;
}

#[tokio::test]
async fn credential_of_another_cluster_fails_in_connect() {
    let (authority, other) = (TestAuthority::generate(), TestAuthority::generate());
    let credential =
        Credential::load(&authority.get_ca_path(), &other.get_path(Role::Host), Role::Host);
    let connector = Connector::new(&credential.unwrap()).unwrap();
    let server = authority.start_server(NODE_0).await;
    assert_permanent_failure(&connector, &server, "rejected this credential").await;
}

#[tokio::test]
async fn closed_socket_is_not_a_permanent_failure() {
    let authority = TestAuthority::generate();
    let server = authority.start_server(NODE_0).await;
    let connector = authority.load_connector(Role::Host);
    let (client, ()) = tokio::join!(connector.connect(&server.node), async {
        drop(server.listener.accept().await.unwrap());
    });
    assert!(!client.err().unwrap().is_permanent());
}

#[test]
fn host_credential_does_not_load_for_another_role() {
    let authority = TestAuthority::generate();
    for role in [Role::Admin, NODE_0] {
        let result =
            Credential::load(&authority.get_ca_path(), &authority.get_path(Role::Host), role);
        assert!(result.err().unwrap().to_string().contains("has role host; expected"));
    }
}

#[test]
fn key_files_are_private_and_never_overwritten() {
    let authority = TestAuthority::generate();
    for path in [authority.get_path(Role::Host), authority.0.path().join("ca.key")] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let contents = std::fs::read(&path).unwrap();
        assert!(Authority::generate().unwrap().write_credential(Role::Admin, &path).is_err());
        assert_eq!(std::fs::read(&path).unwrap(), contents);
    }
}

const CLUSTER_A: ClusterId = ClusterId([0xaa; 16]);
const CLUSTER_B: ClusterId = ClusterId([0xbb; 16]);

async fn start_cluster_server(authority: &TestAuthority, cell: ClusterIdCell) -> TestServer {
    let server = authority.start_server(NODE_0).await;
    TestServer { acceptor: server.acceptor.with_cluster_id(cell), ..server }
}

#[tokio::test]
async fn a_host_keeps_the_first_cluster_id_and_a_node_keeps_none() {
    let authority = TestAuthority::generate();
    let first = start_cluster_server(&authority, ClusterIdCell::new(Some(CLUSTER_A))).await;
    let second = start_cluster_server(&authority, ClusterIdCell::new(Some(CLUSTER_B))).await;
    let (host, node) = (authority.load_connector(Role::Host), authority.load_connector(NODE_1));
    for (connector, expected_id) in [(&host, Some(CLUSTER_A)), (&node, None)] {
        let (client, accepted) =
            tokio::join!(connector.connect(&first.node), first.accept_connection());
        assert_eq!(client.unwrap().get_peer_cluster_id(), Some(CLUSTER_A));
        assert!(accepted.is_ok());
        assert_eq!(connector.get_cluster_id_cell().get(), expected_id);
    }
    let message =
        format!("belongs to cluster {CLUSTER_B}, and this process to cluster {CLUSTER_A}");
    assert_permanent_failure(&host, &second, &message).await;
}

#[tokio::test]
async fn a_node_that_receives_its_cluster_id_keeps_only_the_connections_of_that_cluster() {
    let authority = TestAuthority::generate();
    for (client_id, is_kept) in [(Some(CLUSTER_A), true), (Some(CLUSTER_B), false), (None, false)] {
        let cell = ClusterIdCell::default();
        let server = start_cluster_server(&authority, cell.clone()).await;
        let connector =
            authority.load_connector(Role::Host).with_cluster_id(ClusterIdCell::new(client_id));
        let (client, accepted) =
            tokio::join!(connector.connect(&server.node), server.accept_connection());
        let (mut writer, mut reader) = (client.unwrap().into_split().1, accepted.unwrap().1);
        cell.set(CLUSTER_A).unwrap();
        writer.write_frame(b"request").await.unwrap();
        assert_eq!(reader.read_frame().await.is_ok(), is_kept, "{client_id:?}");
    }
}
