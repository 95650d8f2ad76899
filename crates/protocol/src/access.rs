//! The namespaces and host credentials of a cluster. The table is a part of the cluster map.
//!
//! Invariants:
//! 1. `version` rises with each change, so a table of a higher version has every earlier revocation.
//! 2. A namespace keeps its number, and no other namespace gets it.
//! 3. A credential is admitted only while the table lists exactly its identity, as not revoked. So a
//!    revoked entry can be dropped. [`HostIdentity::initial`] is admitted until it is listed.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::restore::Restore;
use crate::{ClusterId, NamespaceId};

const MAX_LABEL_BYTES: usize = 64;
/// Every node writes the whole map at each change.
pub const MAX_CREDENTIAL_COUNT: usize = 4096;
const DEFAULT_NAMESPACE: &str = "default";
const INITIAL_CREDENTIAL: &str = "host";

/// The name of a credential or a namespace: 1 to 64 ASCII letters, digits, `.`, `_` and `-`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Label(Arc<str>);

impl Label {
    pub fn default_namespace() -> Self {
        Self(DEFAULT_NAMESPACE.into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Label {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        let has_valid_start = text.starts_with(|first: char| first.is_ascii_alphanumeric());
        match has_valid_start && text.len() <= MAX_LABEL_BYTES && text.bytes().all(is_allowed) {
            true => Ok(Self(text.into())),
            false => Err(format!(
                "{text:?} is not 1 to {MAX_LABEL_BYTES} ASCII letters, digits, '.', '_' and '-' \
                 that start with a letter or a digit"
            )),
        }
    }
}

impl TryFrom<String> for Label {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Label {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// What a host's certificate states.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HostIdentity {
    pub id: Label,
    pub namespace: Label,
    pub is_read_only: bool,
    /// In Unix milliseconds. It distinguishes two credentials with one `id`.
    pub creation_time_ms: u64,
}

impl HostIdentity {
    /// Returns the credential `host`, which every cluster has from its start.
    pub fn initial() -> Self {
        Self {
            id: Label(INITIAL_CREDENTIAL.into()),
            namespace: Label::default_namespace(),
            is_read_only: false,
            creation_time_ms: 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CredentialEntry {
    pub identity: HostIdentity,
    /// In Unix milliseconds.
    pub revocation_time_ms: Option<u64>,
}

/// Why a node refuses a connection with a valid certificate.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum AccessRefusal {
    /// This is final, whichever node reports it.
    #[error("credential {:?} is revoked", .0.as_str())]
    Revoked(Label),
    /// The node's map may precede the credential.
    #[error("the cluster has no credential {:?}; see `pagegate credential list`", .0.as_str())]
    UnknownCredential(Label),
    #[error("the cluster has no namespace {:?}; see `pagegate credential list`", .0.as_str())]
    UnknownNamespace(Label),
    #[error("the cluster serves no host until `pagegate cluster recover` has completed")]
    Recovering,
}

/// The point of another cluster's archive from which a cluster is being filled.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recovery {
    pub cluster_id: ClusterId,
    pub point: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryStart {
    /// Those of the recovered point.
    pub namespaces: Vec<Label>,
    /// The [`AccessTable::version`] at which the command found the cluster empty or recovering. At any
    /// other, hosts may have written since.
    pub known_version: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccessTable {
    pub version: u32,
    /// The namespaces from number 1 on.
    namespaces: Vec<Label>,
    credentials: Vec<CredentialEntry>,
    /// While it is set, the nodes refuse every host, which would otherwise create a missing room.
    pub recovery: Option<Recovery>,
    pub restore: Option<Restore>,
    /// The clusters from which this one was restored or recovered. It expires their archives.
    pub former_cluster_ids: Vec<ClusterId>,
}

impl AccessTable {
    /// Iterates over the namespaces in the order of their numbers, from `default` on.
    pub fn iter_namespaces(&self) -> impl Iterator<Item = (NamespaceId, Label)> {
        let ids = (0..=u16::MAX).map_while(|number| NamespaceId::try_from(number).ok());
        ids.zip(std::iter::once(Label::default_namespace()).chain(self.namespaces.iter().cloned()))
    }

    pub fn find_namespace(&self, name: &Label) -> Result<NamespaceId, AccessRefusal> {
        let found = self.iter_namespaces().find(|(_, known)| known == name);
        found.map(|(id, _)| id).ok_or_else(|| AccessRefusal::UnknownNamespace(name.clone()))
    }

    /// Lists every credential, including the initial one.
    pub fn list_credentials(&self) -> Vec<CredentialEntry> {
        let identity = HostIdentity::initial();
        let is_listed = self.find_index(&identity.id).is_some();
        let initial =
            (!is_listed).then_some(CredentialEntry { identity, revocation_time_ms: None });
        initial.into_iter().chain(self.credentials.iter().cloned()).collect()
    }

    fn find_index(&self, id: &Label) -> Option<usize> {
        self.credentials.iter().position(|entry| entry.identity.id == *id)
    }

    /// Returns the namespace of a host with `identity`.
    pub fn admit_host(&self, identity: &HostIdentity) -> Result<NamespaceId, AccessRefusal> {
        let entry = self.find_index(&identity.id).map(|index| &self.credentials[index]);
        match entry.filter(|entry| entry.identity == *identity).map(|it| it.revocation_time_ms) {
            Some(Some(_)) => Err(AccessRefusal::Revoked(identity.id.clone())),
            None if *identity != HostIdentity::initial() => {
                Err(AccessRefusal::UnknownCredential(identity.id.clone()))
            }
            _ if self.recovery.is_some() => Err(AccessRefusal::Recovering),
            _ => self.find_namespace(&identity.namespace),
        }
    }

    /// Begins `recovery` with `start`, or ends it if that is `None`. Repeating the call changes nothing.
    pub fn update_recovery(
        &mut self,
        recovery: &Recovery,
        start: Option<&RecoveryStart>,
    ) -> Result<(), String> {
        if let Some(Recovery { cluster_id, point }) =
            self.recovery.as_ref().filter(|it| *it != recovery)
        {
            return Err(format!(
                "the recovery from point {point} of cluster {cluster_id} is incomplete; finish it, or \
                 use a new cluster"
            ));
        }
        if self.recovery.is_none() && start.is_some_and(|it| it.known_version != self.version) {
            let reason = "another command has completed a recovery or changed a credential since \
                          this one began; nothing was changed";
            return Err(reason.to_owned());
        }
        start.iter().flat_map(|it| &it.namespaces).try_for_each(|name| self.add_namespace(name))?;
        if self.recovery.is_some() != start.is_some() {
            (self.recovery, self.version) = (start.map(|_| recovery.clone()), self.version + 1);
            self.add_former_cluster(recovery.cluster_id);
        }
        Ok(())
    }

    pub fn add_former_cluster(&mut self, id: ClusterId) {
        if !self.former_cluster_ids.contains(&id) {
            self.former_cluster_ids.push(id);
            self.version += 1;
        }
    }

    /// Adds a namespace that the table lacks. A failure changes nothing.
    pub fn add_namespace(&mut self, name: &Label) -> Result<(), String> {
        if self.find_namespace(name).is_err() {
            if self.namespaces.len() >= usize::from(NamespaceId::MAX.to_number()) {
                let limit = NamespaceId::MAX;
                return Err(format!("the cluster has its limit of {limit} namespaces"));
            }
            self.namespaces.push(name.clone());
            self.version += 1;
        }
        Ok(())
    }

    /// Adds a credential, and its namespace if that is new. Repeating the call changes nothing.
    pub fn add_credential(&mut self, identity: &HostIdentity) -> Result<(), String> {
        let id = identity.id.as_str();
        let known = self.list_credentials().into_iter().find(|it| it.identity.id == identity.id);
        match known {
            Some(CredentialEntry { revocation_time_ms: Some(_), .. }) => {
                return Err(format!("credential {id:?} exists and is revoked; choose another ID"));
            }
            Some(entry) if entry.identity == *identity => return Ok(()),
            Some(_) => return Err(format!("credential {id:?} already exists")),
            None if id == "admin" => return Err(format!("the ID {id:?} is reserved")),
            None => {}
        }
        let is_full = self.credentials.len() >= MAX_CREDENTIAL_COUNT;
        let revoked = self.credentials.iter().enumerate().filter_map(|(index, entry)| {
            let is_initial = entry.identity.id.as_str() == INITIAL_CREDENTIAL;
            Some((entry.revocation_time_ms.filter(|_| is_full && !is_initial)?, index))
        });
        let dropped = revoked.min();
        if is_full && dropped.is_none() {
            return Err(format!(
                "the cluster has its limit of {MAX_CREDENTIAL_COUNT} credentials; revoke one"
            ));
        }
        self.add_namespace(&identity.namespace)?;
        dropped.into_iter().for_each(|(_, index)| drop(self.credentials.remove(index)));
        let entry = CredentialEntry { identity: identity.clone(), revocation_time_ms: None };
        self.credentials.push(entry);
        self.version += 1;
        Ok(())
    }

    /// Revokes credential `id` at `time_ms`, unless it is revoked. Returns its identity.
    pub fn revoke_credential(&mut self, id: &Label, time_ms: u64) -> Result<HostIdentity, String> {
        if id.as_str() == INITIAL_CREDENTIAL {
            self.credentials = self.list_credentials();
        }
        let unknown = || AccessRefusal::UnknownCredential(id.clone()).to_string();
        let index = self.find_index(id).ok_or_else(unknown)?;
        let entry = &mut self.credentials[index];
        if entry.revocation_time_ms.is_none() {
            entry.revocation_time_ms = Some(time_ms);
            self.version += 1;
        }
        Ok(entry.identity.clone())
    }
}
