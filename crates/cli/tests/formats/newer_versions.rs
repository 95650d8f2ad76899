//! A newer version of each format is refused with an error that names the version.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use pagegate_protocol::WireVersion;
use pagegate_transport::ClusterConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{AlertDescription, ServerConfig};
use tokio::net::TcpListener;

use crate::support::command::{Invocation, format_path};
use crate::support::tls::{build_provider, connect_tls};
use crate::support::{TestCluster, await_with_timeout};
use crate::{MANIFEST_NAMES, NODE_COUNT, VERSION_OFFSET, edit_file, read_files, restore_cluster};

const NEWER_PROTOCOL: &[u8] = b"pagegate/4";

fn build_store_command(cluster: &TestCluster) -> Invocation {
    Invocation::new(&["store", "--config", format_path(&cluster.get_node_config_path(0))])
}

fn raise_config_format(path: &Path) {
    let text = fs::read_to_string(path).unwrap();
    fs::write(path, text.replace("format = 1", "format = 2\nnew_key = 1")).unwrap();
}

#[tokio::test]
async fn one_newer_manifest_stops_the_node_before_it_changes_a_file() {
    let cluster = restore_cluster("1").await;
    let directory = cluster.get_node_directory(0);
    for name in MANIFEST_NAMES {
        edit_file(&directory.join(name), VERSION_OFFSET, &[4]);
        let files = read_files(&directory);
        let message = "the data directory has format version 4; this binary reads up to version 3";
        build_store_command(&cluster).expect_failure(message).await;
        assert!(read_files(&directory) == files);
        edit_file(&directory.join(name), VERSION_OFFSET, &[1]);
    }
}

#[tokio::test]
async fn a_newer_controller_state_stops_the_node_and_is_kept() {
    let cluster = restore_cluster("1").await;
    let path = cluster.get_node_directory(0).join("controller");
    edit_file(&path, VERSION_OFFSET, &[4]);
    let file = fs::read(&path).unwrap();
    let message = "the controller's state file has format version 4; this binary reads 1 to 3";
    build_store_command(&cluster).expect_failure(message).await;
    assert!(fs::read(&path).unwrap() == file);
}

#[tokio::test]
async fn a_newer_configuration_is_refused_by_a_node_and_by_a_host() {
    let (cluster, message) =
        (restore_cluster("1").await, "format is 2; this version reads format 1");
    raise_config_format(&cluster.get_node_config_path(0));
    build_store_command(&cluster).expect_failure(message).await;
    raise_config_format(&cluster.get_config_path());
    cluster.build_command(&["list"]).expect_failure(message).await;
}

#[tokio::test]
async fn a_node_refuses_other_protocols_and_selects_its_own_from_an_offer() {
    let cluster = TestCluster::start().await;
    for protocol in [NEWER_PROTOCOL, b"pagegate/2.5", b"pagegate/1"] {
        let error = connect_tls(&cluster, &[protocol]).await.unwrap_err();
        let expected = rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol);
        assert_eq!(error.downcast::<rustls::Error>().unwrap(), expected);
    }
    let current = WireVersion::CURRENT.to_alpn_identifier();
    let stream = connect_tls(&cluster, &[NEWER_PROTOCOL, &current]).await.unwrap();
    assert_eq!(stream.get_ref().1.alpn_protocol(), Some(&current[..]));
}

#[tokio::test]
async fn a_host_reports_nodes_of_another_protocol() {
    let cluster = restore_cluster("1").await;
    let nodes = ClusterConfig::from_file(cluster.get_config_path()).unwrap().nodes;
    for node in &nodes[..NODE_COUNT] {
        let path =
            cluster.get_config_path().with_file_name(format!("credentials/node-{}.pem", node.id));
        let certificates = vec![CertificateDer::from_pem_file(&path).unwrap()];
        let builder = ServerConfig::builder_with_provider(build_provider());
        let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let key = PrivateKeyDer::from_pem_file(&path).unwrap();
        let mut config = builder.with_single_cert(certificates, key).unwrap();
        config.alpn_protocols = vec![NEWER_PROTOCOL.to_vec(), b"pagegate/2.5".to_vec()];
        let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
        let listener = TcpListener::bind(&node.address).await.unwrap();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                drop(acceptor.accept(socket).await);
            }
        });
    }
    let message = "does not support protocol pagegate/3; to upgrade from an earlier protocol, stop the \
                   cluster, start the new release, and run `pagegate cluster upgrade`";
    let list = cluster.build_command(&["list"]).expect_failure(message);
    await_with_timeout("the command to fail", list).await;
}
