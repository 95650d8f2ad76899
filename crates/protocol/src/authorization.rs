//! Decides which connection may send which request, and confines it to its namespace.
//!
//! The matches have no wildcard, so a new kind of request does not compile until it is named here.
//! A request that scans databases has a field for its namespace, which this module overwrites.

use crate::admin::AdminRequest;
use crate::{DatabaseId, ListPage, NamespaceId, RecordKind, Request, Role};

/// What the certificate of a connection permits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Grant {
    Reader(NamespaceId),
    Writer(NamespaceId),
    /// An operator chooses the namespace of each connection.
    Admin(NamespaceId),
    /// Its requests have stored identifiers, of any namespace.
    Node,
}

/// Why a request is refused. Repeating it cannot succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error("the request needs a credential that may write")]
    NeedsWriter,
    #[error("the request needs a host's or the admin credential")]
    NeedsClient,
    #[error("the request needs the admin credential")]
    NeedsAdmin,
    #[error("the request needs a node's credential")]
    NeedsNode,
    #[error("the name in a start record is not that of its database")]
    OtherName,
}

/// Who may send a kind of request.
#[derive(Clone, Copy)]
enum Senders {
    All,
    /// Readers, writers and admins.
    Clients,
    /// Writers and admins.
    Writers,
    /// Also nodes, which open a database to decide its log for a reader.
    Openers,
    Admins,
    Nodes,
}

impl Grant {
    /// Returns the grant of `role` in the default namespace. A host may write.
    pub fn from_role(role: Role) -> Self {
        match role {
            Role::Host => Self::Writer(NamespaceId::DEFAULT),
            Role::Admin => Self::Admin(NamespaceId::DEFAULT),
            Role::Node(_) => Self::Node,
        }
    }

    /// Checks that `request` is permitted, and replaces its identifiers with the stored ones. The
    /// result does not depend on the node's state, so a refusal reveals nothing about any database.
    #[inline]
    pub fn authorize_request(self, request: &mut Request) -> Result<(), Denial> {
        let senders = match request {
            Request::Append { database, record, .. } => {
                self.confine_id(database);
                if let RecordKind::Start { name, .. } = &record.kind
                    && name.to_id().to_namespace(database.get_namespace()) != *database
                {
                    return Err(Denial::OtherName);
                }
                Senders::Openers
            }
            Request::Sync { database, .. } | Request::Prepare { database, .. } => {
                self.confine_id(database);
                Senders::Openers
            }
            Request::Confirm { database, .. } | Request::Read { database, .. } => {
                self.confine_id(database);
                Senders::Writers
            }
            Request::ReportSilentNodes { .. } => Senders::Writers,
            Request::Query { database, .. } => {
                self.confine_id(database);
                Senders::All
            }
            Request::ReadChanges { database, .. } | Request::DecideTail { database } => {
                self.confine_id(database);
                Senders::Clients
            }
            Request::List { namespace, page, .. } => {
                self.confine_scan(namespace, page);
                Senders::Clients
            }
            Request::ListDue { request, .. } => {
                request.namespace = self.get_namespace().unwrap_or(request.namespace);
                Senders::Clients
            }
            Request::GetCredit { .. } => Senders::All,
            Request::Pull { database, .. } => {
                self.confine_id(database);
                Senders::Clients
            }
            // The controller decodes the payload, and answers a host only with its status.
            Request::GetMap { .. } | Request::Controller { .. } => Senders::All,
            Request::Admin { request, .. } => match request {
                AdminRequest::GetStatus => Senders::All,
                AdminRequest::GetUsage { namespace, .. } => {
                    if let Self::Reader(own) | Self::Writer(own) = self {
                        *namespace = Some(own);
                    }
                    Senders::Clients
                }
                AdminRequest::Archive(_) if self == Self::Node => Senders::Nodes,
                AdminRequest::InjectFault(_)
                | AdminRequest::DeclareIntact
                | AdminRequest::Archive(_)
                | AdminRequest::Founding(_) => Senders::Admins,
            },
            Request::PrepareHistory { .. } => Senders::Admins,
            Request::Probe { .. }
            | Request::Announce { .. }
            | Request::GetPageDigest { .. }
            | Request::Compare { .. }
            | Request::Copy { .. }
            | Request::UpdateMap(_)
            | Request::InstallMap(_) => Senders::Nodes,
        };
        self.check_sender(senders)
    }

    #[inline]
    fn check_sender(self, senders: Senders) -> Result<(), Denial> {
        match (senders, self) {
            (Senders::All, _)
            | (Senders::Clients, Self::Reader(_) | Self::Writer(_) | Self::Admin(_))
            | (Senders::Writers, Self::Writer(_) | Self::Admin(_))
            | (Senders::Openers, Self::Writer(_) | Self::Admin(_) | Self::Node)
            | (Senders::Admins, Self::Admin(_))
            | (Senders::Nodes, Self::Node) => Ok(()),
            (Senders::Clients, _) => Err(Denial::NeedsClient),
            (Senders::Writers | Senders::Openers, _) => Err(Denial::NeedsWriter),
            (Senders::Admins, _) => Err(Denial::NeedsAdmin),
            (Senders::Nodes, _) => Err(Denial::NeedsNode),
        }
    }

    /// Returns `None` for a node.
    #[inline]
    pub fn get_namespace(self) -> Option<NamespaceId> {
        match self {
            Self::Reader(id) | Self::Writer(id) | Self::Admin(id) => Some(id),
            Self::Node => None,
        }
    }

    #[inline]
    fn confine_id(self, id: &mut DatabaseId) {
        *id = self.get_namespace().map_or(*id, |namespace| id.to_namespace(namespace));
    }

    fn confine_scan(self, namespace: &mut NamespaceId, page: &mut ListPage) {
        *namespace = self.get_namespace().unwrap_or(*namespace);
        if let ListPage::After(id) = page {
            self.confine_id(id);
        }
    }
}
