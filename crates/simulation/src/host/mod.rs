//! Drives the production client as the host library does.

mod export;
mod prefetch;
mod session;
mod wake_times;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{ClusterMap, NodeId, Reply, Request, SessionId, codec};
use pagegate_replication::client::{
    Client, ClientOptions, ClientOutput, Event, OpenMode, OpenRequest, ReadPriority, ReadRequest,
    compute_commit_charge,
};
use pagegate_replication::instrumentation::count_branch;

use self::export::Export;
use self::prefetch::Prefetch;
pub use self::session::{Session, SessionState};
use crate::contents::Contents;
use crate::network::LinkChange;
use crate::{Endpoint, Envelope, Simulation, Write};

pub(crate) struct Host {
    client: Client,
    /// The sessions that have not ended.
    pub sessions: Vec<SessionId>,
    /// The sum of their backlogs.
    backlog_bytes: usize,
    exports: BTreeMap<u64, Export>,
    /// By database.
    prefetches: BTreeMap<usize, Prefetch>,
    /// By database: the head hash and the contents at the last clean close.
    cached_files: BTreeMap<usize, (u64, Rc<Contents>)>,
    last_token: u64,
}

impl Host {
    pub fn new(map: &Arc<ClusterMap>, options: &ClientOptions) -> Self {
        Self {
            client: Client::new(map.clone(), options.clone()),
            sessions: Vec::new(),
            backlog_bytes: 0,
            exports: BTreeMap::new(),
            prefetches: BTreeMap::new(),
            cached_files: BTreeMap::new(),
            last_token: 0,
        }
    }

    fn allocate_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }
}

enum Output {
    Request(Vec<NodeId>, Request),
    Event(SessionId, Event),
}

struct Outputs {
    items: Vec<Output>,
    now: Duration,
}

impl ClientOutput for Outputs {
    fn send(&mut self, nodes: &[NodeId], request: &Request) {
        self.items.push(Output::Request(nodes.to_vec(), request.clone()));
    }

    fn emit(&mut self, session: SessionId, event: Event) {
        self.items.push(Output::Event(session, event));
    }

    /// Any answer must be safe, so this one is unrelated to the node's state.
    fn is_responsive(&self, node: NodeId) -> bool {
        !(self.now.as_millis() / 100).is_multiple_of(u128::from(node.0) + 3)
    }
}

impl Simulation {
    pub fn get_session(&self, id: SessionId) -> &Session {
        &self.sessions[&id]
    }

    pub fn get_host_map(&self, host: usize) -> &Arc<ClusterMap> {
        self.hosts[host].client.get_map()
    }

    fn get_session_mut(&mut self, id: SessionId) -> &mut Session {
        self.sessions.get_mut(&id).expect("the simulation created the session")
    }

    /// Calls `update` on the client of `host`, then checks and carries out its outputs.
    fn update_client(
        &mut self,
        host: usize,
        update: impl FnOnce(&mut Client, Duration, &mut Outputs),
    ) {
        let mut outputs = Outputs { items: Vec::new(), now: self.now };
        update(&mut self.hosts[host].client, self.now, &mut outputs);
        for output in outputs.items {
            match output {
                Output::Request(nodes, request) => {
                    self.observe_request(&request);
                    let frame = codec::encode(&request);
                    for node in nodes {
                        self.send_requests(Endpoint::Host(host), node, frame.clone());
                    }
                }
                Output::Event(id, event) => self.handle_session_event(id, event),
            }
        }
    }

    pub(crate) fn tick_host(&mut self, host: usize) {
        for node in 0..self.nodes.len() {
            if let Some(change) = self.update_connection(Endpoint::Host(host), node) {
                let node = NodeId(node as u32);
                self.update_client(host, |client, now, out| match change {
                    LinkChange::Connection { is_up } => client.handle_link(node, is_up, now, out),
                    LinkChange::Silence { is_up } => client.handle_read_link(node, is_up, now, out),
                });
            }
        }
        self.flush_commits(host);
        if !self.hosts[host].client.is_idle() {
            self.update_client(host, |client, now, out| client.tick(now, out));
        }
        self.retry_exports(host);
    }

    pub(crate) fn deliver_to_host(&mut self, host: usize, envelope: &Envelope) {
        let Endpoint::Node(node) = envelope.from else { unreachable!("only nodes send replies") };
        for reply in envelope.decode_replies() {
            if reply.get_nonce().is_some_and(|nonce| nonce != 0)
                || matches!(
                    reply,
                    Reply::Map(_)
                        | Reply::MapDifference(_)
                        | Reply::MapVersion(_)
                        | Reply::EarlierConfig { .. }
                        | Reply::Credit { .. }
                )
            {
                let node = NodeId(node as u32);
                self.update_client(host, |client, now, out| {
                    client.handle_reply(node, reply, now, out)
                });
            } else if let Reply::Changes { changes, .. } = reply {
                self.handle_prefetch_reply(host, &changes);
            } else {
                self.handle_export_reply(host, node, reply);
            }
        }
    }

    /// Replaces the process of `host`. Only its local files and prefetched pages survive.
    pub fn crash_host(&mut self, host: usize) {
        for id in self.hosts[host].sessions.clone() {
            self.end_session(id, SessionState::Abandoned);
        }
        let changes_members = self.profile.spare_node_count > 0;
        let map = if changes_members { self.build_seed_map() } else { self.initial_map.clone() };
        self.hosts[host].client = Client::new(map, self.profile.client.clone());
        self.hosts[host].exports.clear();
        self.network.close_connections(Endpoint::Host(host));
    }

    /// Returns whether `host` has no open, commit, read or export in progress.
    pub(crate) fn is_host_drained(&self, host: usize) -> bool {
        let host = &self.hosts[host];
        host.exports.is_empty() && host.sessions.iter().all(|id| self.sessions[id].is_drained())
    }

    /// Begins an open, with the time as its counter hint.
    pub fn start_open(&mut self, host: usize, database: usize, mode: OpenMode) -> SessionId {
        self.start_open_with(host, database, mode, None, self.now.as_micros() as u64)
    }

    pub fn start_open_with(
        &mut self,
        host: usize,
        database: usize,
        mode: OpenMode,
        epoch: Option<u64>,
        counter_hint: u64,
    ) -> SessionId {
        let id = SessionId::from_nonce(self.random.u64(1 << 12..));
        let cached_file = self.hosts[host].cached_files.remove(&database);
        let cached_head_hash = cached_file.as_ref().map(|(hash, _)| *hash);
        let name = self.names[database].clone();
        let prefetch = self.hosts[host].prefetches.remove(&database);
        let copy = prefetch.as_ref().map(Prefetch::get_version);
        let request = OpenRequest {
            name,
            mode,
            epoch,
            counter_hint,
            cached_head_hash,
            copy,
            is_unconditional: false,
            restore_number: 0,
        };
        self.write_trace(format_args!("host {host} opens database {database}: {id:?} {request:?}"));
        let durable = self.oracles[database].get_durable_head();
        let cached = cached_file.map(|(_, contents)| contents);
        self.sessions.insert(id, Session::new(host, database, &request, durable, cached, prefetch));
        self.hosts[host].sessions.push(id);
        self.update_client(host, |client, now, out| client.open(id, request, now, out));
        id
    }

    /// Commits `write` in an open session, unless it is closing or the backlog is full. Returns
    /// whether it did. The commit is sent by [`Self::flush_commits`] or the next tick.
    pub fn commit_write(&mut self, id: SessionId, write: Write) -> bool {
        let Session { host, is_closing: false, .. } = self.sessions[&id] else { return false };
        if self.hosts[host].backlog_bytes >= self.profile.backlog_limit_bytes {
            count_branch("host: commit refused for backlog");
            return false;
        }
        let session = self.sessions.get_mut(&id).expect("indexed above");
        assert!(session.state == SessionState::Open, "a scenario committed in {session:?}");
        let (mut contents, mut patches) = write.apply(session.get_contents(), &mut self.random);
        let mut charge = 0;
        // The first commit of a replacement has every page, and is passed as a stream of chunks.
        if session.mode == OpenMode::Replace && session.commits.len() == 1 {
            patches.clear();
            contents.wake_time = None;
            for (page, page_index) in contents.pages.iter().zip(0..) {
                if page_index % 3 == 1 {
                    charge += compute_commit_charge(patches.len());
                    self.hosts[host].client.add_chunk(id, std::mem::take(&mut patches), self.now);
                }
                pagegate_protocol::patch::encode_difference(page_index, None, page, &mut patches);
            }
        }
        self.hosts[host].client.commit(id, &patches, contents.file_size, self.now);
        charge += compute_commit_charge(patches.len());
        session.backlog_bytes += charge;
        self.hosts[host].backlog_bytes += charge;
        self.oracles[session.database].add_ticket(session.generation, contents.commit_sequence);
        self.draw_wake_time(id, &mut contents);
        self.get_session_mut(id).commits.push(Rc::new(contents));
        true
    }

    pub fn flush_commits(&mut self, host: usize) {
        self.update_client(host, |client, now, out| {
            while client.needs_flush() {
                client.flush(now, out);
            }
        });
    }

    /// Begins a read of `page_indexes`, which are ascending, as of commit `min_flushed` or later.
    pub fn start_read(&mut self, id: SessionId, page_indexes: Vec<u32>, min_flushed: u64) {
        let host = self.sessions[&id].host;
        let token = self.hosts[host].allocate_token();
        let session = self.get_session_mut(id);
        session.reads.insert(token, (page_indexes.clone(), min_flushed.max(session.flushed)));
        self.update_client(host, |client, now, out| {
            let priority = [ReadPriority::Miss, ReadPriority::Prefetch][token as usize % 2];
            let request = ReadRequest { page_indexes, min_flushed, priority, timeout: None };
            client.fetch_pages(id, token, request, now, out);
        });
    }

    /// Begins a read of the last commit: every page, and one index past the end.
    pub fn start_full_read(&mut self, id: SessionId) {
        let contents = self.sessions[&id].get_contents().clone();
        let page_indexes: Vec<_> = (0..=contents.pages.len() as u32).collect();
        for page_indexes in page_indexes.chunks(pagegate_protocol::MAX_READ_PAGE_COUNT) {
            self.start_read(id, page_indexes.to_vec(), contents.commit_sequence);
        }
    }

    pub fn start_confirmation(&mut self, id: SessionId) {
        let Session { host, database, .. } = self.sessions[&id];
        let (token, owner) =
            (self.hosts[host].allocate_token(), self.oracles[database].get_owner());
        self.get_session_mut(id).confirmations.insert(token, owner);
        self.update_client(host, |client, now, out| client.confirm_ownership(id, token, now, out));
    }

    /// Begins the clean close of an open session.
    pub fn start_clean_close(&mut self, id: SessionId) {
        self.get_session_mut(id).is_closing = true;
        let host = self.sessions[&id].host;
        self.update_client(host, |client, now, out| client.close_cleanly(id, now, out));
    }

    /// Closes a session in any state. If all of it is durable, the host keeps its local file.
    pub fn close_session(&mut self, id: SessionId) {
        let session = &self.sessions[&id];
        let (host, state) = (session.host, &mut self.hosts[session.host]);
        if let Some(head) = state.client.get_flushed_position(id).filter(|_| session.is_drained()) {
            state
                .cached_files
                .insert(session.database, (head.hash, session.get_contents().clone()));
        }
        self.update_client(host, |client, now, out| client.close(id, now, out));
        self.end_session(id, SessionState::Closed);
    }

    fn end_session(&mut self, id: SessionId, state: SessionState) {
        let session = self.get_session_mut(id);
        let was_open = std::mem::replace(&mut session.state, state) == SessionState::Open;
        let (host, backlog_bytes) = (session.host, session.backlog_bytes);
        self.hosts[host].backlog_bytes -= if was_open { backlog_bytes } else { 0 };
        self.hosts[host].sessions.retain(|other| *other != id);
        self.update_tickets(id);
    }
}
