//! A cluster's certificate authority, and the credentials that it issues.
//!
//! A credential is one PEM file with a certificate and its private key. The certificate's only
//! alternative name states its [`Identity`]. Only a node's certificate is valid for a TLS server.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pagegate_protocol::Role;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use sha2::{Digest, Sha256};

use crate::expiry::{DEFAULT_LIFETIME, set_validity};
use crate::identity::Identity;

const SECRET_FILE_MODE: u32 = 0o600;
const PUBLIC_FILE_MODE: u32 = 0o644;

/// Why a credential cannot be generated or loaded.
#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error("cannot load credential file {path:?}: {reason}")]
    Load { path: PathBuf, reason: String },
    #[error("cannot write credential file {path:?}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("cannot generate a certificate: {0}")]
    Generate(rcgen::Error),
}

/// The default of `rcgen` is P-384, whose handshakes cost several times as much CPU. A node's limit on
/// their rate then does not protect it; see `journal/scale.md`.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

/// The key that signs every certificate of one cluster.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl Authority {
    /// Generates the authority of a new cluster.
    pub fn generate() -> Result<Self, CredentialError> {
        let mut parameters = CertificateParams::default();
        let name = format!("pagegate cluster {:016x}", rand::random::<u64>());
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = generate_key().map_err(CredentialError::Generate)?;
        let certificate = parameters.self_signed(&key).map_err(CredentialError::Generate)?;
        Ok(Self { issuer: Issuer::new(parameters, key), certificate_pem: certificate.pem() })
    }

    /// Loads the authority of an existing cluster. Fails unless the key is the certificate's.
    pub fn load(certificate_path: &Path, key_path: &Path) -> Result<Self, CredentialError> {
        let read =
            |path| std::fs::read_to_string(path).map_err(|error| build_load_error(path, error));
        let certificate_pem = read(certificate_path)?;
        let key = KeyPair::from_pem(&read(key_path)?)
            .map_err(|_| build_load_error(key_path, "no valid PEM private key"))?;
        if !key.subject_public_key_info().ends_with(&load_public_key(certificate_path)?) {
            let reason = format!("it is not the key of {certificate_path:?}");
            return Err(build_load_error(key_path, reason));
        }
        let issuer = Issuer::from_ca_cert_pem(&certificate_pem, key)
            .map_err(|error| build_load_error(certificate_path, error))?;
        Ok(Self { issuer, certificate_pem })
    }

    /// Writes the public certificate to the new file `path`.
    pub fn write_certificate(&self, path: &Path) -> Result<(), CredentialError> {
        write_new_file(path, &self.certificate_pem, PUBLIC_FILE_MODE)
    }

    /// Writes the private key to the new file `path`, with mode 0600.
    pub fn write_key(&self, path: &Path) -> Result<(), CredentialError> {
        write_new_file(path, &self.issuer.key().serialize_pem(), SECRET_FILE_MODE)
    }

    /// Issues a credential for `role` and writes it to the new file `path`, with mode 0600.
    pub fn write_credential(&self, role: Role, path: &Path) -> Result<(), CredentialError> {
        let pem = self.issue_credential(role, DEFAULT_LIFETIME)?;
        write_new_file(path, &pem, SECRET_FILE_MODE)
    }

    /// Returns the contents of a credential file for `identity`, with a new key.
    pub fn issue_credential(
        &self,
        identity: impl Into<Identity>,
        lifetime: Duration,
    ) -> Result<String, CredentialError> {
        self.sign_new_key(&identity.into(), lifetime).map_err(CredentialError::Generate)
    }

    fn sign_new_key(
        &self,
        identity: &Identity,
        lifetime: Duration,
    ) -> Result<String, rcgen::Error> {
        let mut parameters = CertificateParams::default();
        parameters.subject_alt_names = vec![identity.to_alternative_name()?];
        parameters.distinguished_name.push(DnType::CommonName, identity.to_string());
        set_validity(&mut parameters, lifetime);
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if let Identity::Node(_) = identity {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = generate_key()?;
        Ok(parameters.signed_by(&key, &self.issuer)?.pem() + &key.serialize_pem())
    }
}

/// A certificate with its key, and the authority that it trusts.
pub struct Credential {
    pub(crate) path: PathBuf,
    pub(crate) ca: CertificateDer<'static>,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) key: PrivateKeyDer<'static>,
    pub identity: Identity,
}

impl Credential {
    /// Loads the credential at `path`, and fails unless it has `expected_role`.
    pub fn load(ca_path: &Path, path: &Path, expected_role: Role) -> Result<Self, CredentialError> {
        let ca = read_pem(ca_path, "certificate")?;
        let certificate = read_pem(path, "certificate")?;
        let identity = Identity::from_certificate(&certificate)
            .map_err(|error| build_load_error(path, error))?;
        let role = identity.get_role();
        if role != expected_role {
            let (role, expected_role) = (format_role(role), format_role(expected_role));
            let reason = format!("the certificate has role {role}; expected {expected_role}");
            return Err(build_load_error(path, reason));
        }
        let key = read_pem(path, "private key")?;
        Ok(Self { path: path.to_owned(), ca, certificate, key, identity })
    }
}

/// Returns `host`, `admin` or `node-ID`.
pub fn format_role(role: Role) -> String {
    match role {
        Role::Host => "host".to_owned(),
        Role::Admin => "admin".to_owned(),
        Role::Node(id) => format!("node-{id}"),
    }
}

/// Returns the first 128 bits, in hexadecimal, of the SHA-256 of the authority's public key.
pub(crate) fn load_authority_id(ca_path: &Path) -> Result<String, CredentialError> {
    let digest = Sha256::digest(load_public_key(ca_path)?);
    Ok(digest[..16].iter().map(|byte| format!("{byte:02x}")).collect())
}

/// Returns the authority's `SubjectPublicKeyInfo`, without its outer DER header.
fn load_public_key(ca_path: &Path) -> Result<Vec<u8>, CredentialError> {
    let ca: CertificateDer = read_pem(ca_path, "certificate")?;
    let anchor =
        webpki::anchor_from_trusted_cert(&ca).map_err(|error| build_load_error(ca_path, error))?;
    Ok(anchor.subject_public_key_info.to_vec())
}

pub(crate) fn build_load_error(path: &Path, reason: impl ToString) -> CredentialError {
    CredentialError::Load { path: path.to_owned(), reason: reason.to_string() }
}

fn read_pem<T: PemObject>(path: &Path, section_name: &str) -> Result<T, CredentialError> {
    let bytes = std::fs::read(path).map_err(|error| build_load_error(path, error))?;
    parse_pem(&bytes, section_name).map_err(|error| build_load_error(path, error))
}

/// The parser's own error can quote a line of the file, which may be a part of a key.
pub(crate) fn parse_pem<T: PemObject>(bytes: &[u8], section_name: &str) -> Result<T, String> {
    T::from_pem_slice(bytes)
        .map_err(|_| format!("no PEM {section_name}: it is missing or malformed"))
}

fn write_new_file(path: &Path, contents: &str, mode: u32) -> Result<(), CredentialError> {
    let write = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(contents.as_bytes())?;
        file.sync_all()
    };
    write().map_err(|cause| CredentialError::Write { path: path.to_owned(), cause })
}
