//! What a certificate states about its holder, in its only alternative name.
//!
//! | Name | Holder |
//! |---|---|
//! | DNS `node-7.pagegate`, `admin.pagegate` | A node, an operator |
//! | DNS `host.pagegate` | The initial credential `host` |
//! | URI `pagegate:ID/NAMESPACE/read/CREATION_TIME_MS`, or with `write` | Any other host credential |

use std::fmt;

use pagegate_protocol::access::{AccessRefusal, AccessTable, HostIdentity, Label};
use pagegate_protocol::{Grant, NamespaceId, NodeId, Role};
use rcgen::SanType;
use rustls::pki_types::CertificateDer;

use crate::credentials::format_role;

const NAME_SUFFIX: &str = ".pagegate";
const URI_SCHEME: &str = "pagegate:";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Identity {
    Host(HostIdentity),
    Node(NodeId),
    Admin,
}

impl Identity {
    /// The caller verifies the signature.
    pub(crate) fn from_certificate(certificate: &CertificateDer<'_>) -> Result<Self, &'static str> {
        let parse = || {
            let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
            match certificate.valid_uri_names().next() {
                Some(uri) => parse_uri(uri).map(Self::Host),
                None => parse_dns_name(certificate.valid_dns_names().next()?).map(Self::from),
            }
        };
        parse().ok_or("the certificate has no pagegate role")
    }

    pub(crate) fn to_alternative_name(&self) -> Result<SanType, rcgen::Error> {
        Ok(match self {
            Self::Host(host) if *host != HostIdentity::initial() => {
                let HostIdentity { id, namespace, is_read_only, creation_time_ms } = host;
                let right = if *is_read_only { "read" } else { "write" };
                let uri = format!("{URI_SCHEME}{id}/{namespace}/{right}/{creation_time_ms}");
                SanType::URI(uri.try_into()?)
            }
            _ => SanType::DnsName(format_dns_name(self.get_role()).try_into()?),
        })
    }

    pub fn as_host(&self) -> Option<&HostIdentity> {
        match self {
            Self::Host(host) => Some(host),
            Self::Node(_) | Self::Admin => None,
        }
    }

    pub fn get_role(&self) -> Role {
        match self {
            Self::Host(_) => Role::Host,
            Self::Node(id) => Role::Node(*id),
            Self::Admin => Role::Admin,
        }
    }

    /// Returns what `table` permits. Only an operator may choose a `namespace`.
    pub fn find_grant(
        &self,
        namespace: Option<&Label>,
        table: &AccessTable,
    ) -> Result<Grant, AccessRefusal> {
        match self {
            Self::Host(host) if host.is_read_only => table.admit_host(host).map(Grant::Reader),
            Self::Host(host) => table.admit_host(host).map(Grant::Writer),
            Self::Node(_) => Ok(Grant::Node),
            Self::Admin => namespace
                .map_or(Ok(NamespaceId::DEFAULT), |name| table.find_namespace(name))
                .map(Grant::Admin),
        }
    }

    /// Fails unless a running process may continue with `next`: it has the same databases and rights.
    pub(crate) fn check_replacement(&self, next: &Self) -> Result<(), String> {
        match (self, next) {
            (Self::Host(old), Self::Host(new)) if old.namespace != new.namespace => Err(format!(
                "the certificate has namespace {}; expected {}",
                new.namespace, old.namespace
            )),
            (Self::Host(old), Self::Host(new)) if old.is_read_only != new.is_read_only => {
                Err("only one of the two certificates is read-only".to_owned())
            }
            _ if self.get_role() != next.get_role() => {
                Err("the certificate has another role".to_owned())
            }
            _ => Ok(()),
        }
    }
}

/// A host has the initial credential.
impl From<Role> for Identity {
    fn from(role: Role) -> Self {
        match role {
            Role::Host => Self::Host(HostIdentity::initial()),
            Role::Node(id) => Self::Node(id),
            Role::Admin => Self::Admin,
        }
    }
}

/// Writes the ID of the credential.
impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(host) => host.id.fmt(formatter),
            _ => format_role(self.get_role()).fmt(formatter),
        }
    }
}

pub(crate) fn format_dns_name(role: Role) -> String {
    format_role(role) + NAME_SUFFIX
}

fn parse_dns_name(name: &str) -> Option<Role> {
    match name.strip_suffix(NAME_SUFFIX)? {
        "host" => Some(Role::Host),
        "admin" => Some(Role::Admin),
        name => Some(Role::Node(NodeId(name.strip_prefix("node-")?.parse().ok()?))),
    }
}

fn parse_uri(uri: &str) -> Option<HostIdentity> {
    let fields: Vec<_> = uri.strip_prefix(URI_SCHEME)?.split('/').collect();
    let [id, namespace, right @ ("read" | "write"), creation_time_ms] = fields[..] else {
        return None;
    };
    Some(HostIdentity {
        id: id.parse().ok()?,
        namespace: namespace.parse().ok()?,
        is_read_only: right == "read",
        creation_time_ms: creation_time_ms.parse().ok()?,
    })
}
