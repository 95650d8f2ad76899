//! TLS connections without the transport's framing.

use std::io;
use std::sync::Arc;

use pagegate_transport::ClusterConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use super::TestCluster;

#[expect(deprecated, reason = "the transport uses the same provider")]
pub fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// Connects to node 0 with the host's credential, and offers the ALPN identifiers `protocols`.
pub async fn connect_tls(
    cluster: &TestCluster,
    protocols: &[&[u8]],
) -> io::Result<TlsStream<TcpStream>> {
    let directory = cluster.get_config_path().with_file_name("credentials");
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(directory.join("ca.pem")).unwrap()).unwrap();
    let certificate = CertificateDer::from_pem_file(directory.join("host.pem")).unwrap();
    let key = PrivateKeyDer::from_pem_file(directory.join("host.pem")).unwrap();
    let builder = rustls::ClientConfig::builder_with_provider(build_provider());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let builder = builder.with_root_certificates(roots);
    let mut config = builder.with_client_auth_cert(vec![certificate], key).unwrap();
    config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
    let nodes = ClusterConfig::from_file(cluster.get_config_path()).unwrap().nodes;
    let socket = TcpStream::connect(&nodes[0].address).await?;
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let mut stream = connector.connect("node-0.pagegate".try_into().unwrap(), socket).await?;
    // The greeting of a host without a cluster id.
    stream.write_all(&[1, 0, 0, 0, 0]).await?;
    let greeting_bytes = stream.read_u32_le().await?;
    stream.read_exact(&mut vec![0; greeting_bytes as usize]).await?;
    Ok(stream)
}
