//! Closes the connections of revoked credentials, and logs the records that destroy data.
//!
//! A connection is marked under the node's lock, in the call that adopts the map. So no batch that
//! takes that lock afterwards is handled, and the node reports that map's version only afterwards.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use pagegate_protocol::access::AccessTable;
use pagegate_protocol::{DatabaseId, Record, RecordKind, Request, StartFormat};
use pagegate_replication::replica::{ConnectionId, Log};
use pagegate_transport::{Client, Identity};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Node;

/// The client of one open connection.
pub(super) struct ConnectedClient {
    pub client: Client,
    is_revoked: AtomicBool,
    revocation: Notify,
}

impl ConnectedClient {
    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Relaxed)
    }

    pub async fn wait_for_revocation(&self) {
        self.revocation.notified().await;
    }

    fn apply_table(&self, table: &AccessTable) {
        if matches!(&self.client.identity, Identity::Host(host) if table.admit_host(host).is_err())
        {
            self.is_revoked.store(true, Relaxed);
            self.revocation.notify_one();
        }
    }
}

struct State {
    table: Arc<AccessTable>,
    clients: HashMap<ConnectionId, Arc<ConnectedClient>>,
}

pub(super) struct ConnectedClients {
    /// The version of the table in `state`.
    version: AtomicU32,
    state: Mutex<State>,
}

impl ConnectedClients {
    pub fn new(table: Arc<AccessTable>) -> Self {
        Self {
            version: AtomicU32::new(table.version),
            state: Mutex::new(State { table, clients: HashMap::new() }),
        }
    }

    pub fn get_table(&self) -> Arc<AccessTable> {
        self.state.lock().table.clone()
    }

    /// The caller holds the node's lock.
    pub fn apply_table(&self, table: &Arc<AccessTable>) {
        if self.version.load(Relaxed) != table.version {
            let mut state = self.state.lock();
            self.version.store(table.version, Relaxed);
            state.table = table.clone();
            state.clients.values().for_each(|client| client.apply_table(table));
        }
    }

    /// Adds `client`, whose handshake may have used an earlier table.
    pub fn insert(&self, id: ConnectionId, client: Client) -> Arc<ConnectedClient> {
        let (is_revoked, revocation) = Default::default();
        let client = Arc::new(ConnectedClient { client, is_revoked, revocation });
        let mut state = self.state.lock();
        client.apply_table(&state.table);
        state.clients.insert(id, client.clone());
        client
    }

    pub fn remove(&self, id: ConnectionId) {
        self.state.lock().clients.remove(&id);
    }
}

/// Returns the action of `record` if it discards the contents of a database.
fn find_audited_action(record: &Record) -> Option<&'static str> {
    match record.kind {
        RecordKind::Start { format: StartFormat::Replacement { .. }, .. } => Some("replace"),
        RecordKind::Start { exists: false, .. } => Some("delete"),
        _ => None,
    }
}

/// Returns whether `log` shows that `record` is fenced, is a duplicate, or deletes an absent database.
/// A log that lags shows nothing, and may apply the record later.
fn has_no_effect(log: &Log, record: &Record, action: &str) -> bool {
    log.get_promised() > record.generation
        || log.get_head().generation == record.generation
        || action == "delete"
            && log.get_head().position == record.previous
            && !log.compute_state().exists
}

/// The audit event of one request.
pub(super) struct AuditEvent(DatabaseId, Record, &'static str);

impl AuditEvent {
    /// Returns the event of an authorized `request`, if it may have one.
    #[inline]
    pub fn from_request(request: &Request) -> Option<Self> {
        let Request::Append { database, record, .. } = request else { return None };
        find_audited_action(record).map(|action| Self(*database, record.clone(), action))
    }

    /// Logs the event unless its request, which `node` has yet to handle, has no effect.
    pub fn write_log(&self, client: &Client, node: &Node) {
        let Self(id, record, action) = self;
        let RecordKind::Start { name, .. } = &record.kind else { return };
        if has_no_effect(node.get_replica().get_log(*id).unwrap_or(&Log::default()), record, action)
        {
            return;
        }
        let mut namespaces = node.get_map().access.iter_namespaces();
        let namespace = namespaces.find(|(number, _)| *number == id.get_namespace());
        tracing::info!(
            target: "audit",
            action,
            credential = %client.identity,
            namespace = namespace.as_ref().map(|(_, name)| name.as_str()),
            database = name.as_str(),
            generation = %record.generation,
            "a client discards the contents of a database"
        );
    }
}
