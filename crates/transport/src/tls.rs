//! The TLS parameters of both sides.

use std::sync::Arc;

use pagegate_protocol::WireVersion;
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::credentials::Credential;

/// Returns the ALPN identifiers. A server selects the first of its own that the client offers.
fn list_protocols() -> Vec<Vec<u8>> {
    WireVersion::SUPPORTED.iter().map(|version| version.to_alpn_identifier()).collect()
}

pub(crate) fn build_client_config(credential: &Credential) -> Result<ClientConfig, rustls::Error> {
    let mut config = ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(build_root_store(credential)?)
        .with_client_auth_cert(vec![credential.certificate.clone()], credential.key.clone_key())?;
    config.alpn_protocols = list_protocols();
    config.resumption = Resumption::disabled();
    Ok(config)
}

pub(crate) fn build_server_config(credential: &Credential) -> Result<ServerConfig, rustls::Error> {
    let mut config = ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(build_client_verifier(credential)?)
        .with_single_cert(vec![credential.certificate.clone()], credential.key.clone_key())?;
    config.alpn_protocols = list_protocols();
    config.send_tls13_tickets = 0;
    Ok(config)
}

pub(crate) fn build_client_verifier(
    credential: &Credential,
) -> Result<Arc<dyn ClientCertVerifier>, rustls::Error> {
    WebPkiClientVerifier::builder_with_provider(build_root_store(credential)?, build_provider())
        .build()
        .map_err(|error| rustls::Error::General(error.to_string()))
}

/// Offers only AES-128-GCM, the cheapest TLS 1.3 cipher on a CPU with AES instructions. The key
/// exchange prefers X25519: the provider's first choice, P-384, costs several times the whole rest of a
/// handshake.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange; see journal/transport.md")]
fn build_provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

fn build_root_store(credential: &Credential) -> Result<Arc<RootCertStore>, rustls::Error> {
    let mut roots = RootCertStore::empty();
    roots.add(credential.ca.clone())?;
    Ok(Arc::new(roots))
}
