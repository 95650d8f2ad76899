//! A host with one session: the production `Client`, and a record of what it told its application.

use std::time::Duration;

use pagegate_protocol::{
    ClusterMap, FetchedPage, Generation, NodeId, Record, RecordKind, Reply, Request, SessionId,
};
use pagegate_replication::client::{
    Client, ClientOutput, Event, OpenError, OpenMode, OpenRequest, Opened, ReadPriority,
    ReadRequest, StopReason,
};
use pagegate_replication::instrumentation::count_branch;

use crate::history::{History, Operation, PAGE_COUNT};
use crate::process::{Address, Context, Effects, FIRST_HOST, Input, Message, Payload};
use crate::properties::SafetyProperty;
use crate::scenario::HostPlan;

/// What a successful open has reported as durable. That includes the recovered commits, because a
/// read of them gets a resolved ticket.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Resolved {
    pub generation: Generation,
    /// The history that the open adopted.
    pub recovered: History,
    pub durable: History,
}

/// The part of a host that ends with its session.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Session {
    client: Client,
    now: Duration,
    /// The nonce of the current open attempt, and whether that attempt has its two promises.
    nonce: u64,
    has_adopted_log: bool,
    /// The nonce of the last attempt that the plan allows.
    last_nonce: u64,
    /// Until the open completes, what was durable when it began. Then every local commit.
    history: History,
    commit_count: u8,
    /// The `min_flushed` of the one page read.
    read_sequence: Option<u64>,
    is_reading: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Host {
    address: Address,
    pub has_started: bool,
    session: Option<Session>,
    pub resolved: Option<Resolved>,
    /// Whether the open reported `NotFound` although the database had a durable commit.
    pub has_observed_delete: bool,
}

#[derive(Default)]
struct Output {
    requests: Vec<(NodeId, Request)>,
    /// Credit only decides when a request is sent or repeated, so the network omits these.
    credit_requests: Vec<(NodeId, u64)>,
    events: Vec<Event>,
    preferred_node: Option<Address>,
}

impl ClientOutput for Output {
    fn send(&mut self, nodes: &[NodeId], request: &Request) {
        match *request {
            Request::GetCredit { sequence } => self.credit_requests.push((nodes[0], sequence)),
            _ => self.requests.extend(nodes.iter().map(|node| (*node, request.clone()))),
        }
    }

    fn emit(&mut self, _session: SessionId, event: Event) {
        self.events.push(event);
    }

    fn is_responsive(&self, node: NodeId) -> bool {
        self.preferred_node.is_none_or(|preferred| node.0 as Address == preferred)
    }
}

impl Host {
    pub fn new(address: Address) -> Self {
        Self {
            address,
            has_started: false,
            session: None,
            resolved: None,
            has_observed_delete: false,
        }
    }

    pub fn get_plan<'a>(&self, context: &'a Context) -> &'a HostPlan {
        &context.scenario.hosts[self.address - FIRST_HOST]
    }

    fn get_session_id(&self) -> SessionId {
        SessionId::from_nonce(((self.address - FIRST_HOST + 1) << 12) as u64)
    }

    pub fn is_running(&self) -> bool {
        self.session.is_some()
    }

    pub fn get_map(&self) -> Option<&ClusterMap> {
        Some(self.session.as_ref()?.client.get_map())
    }

    /// Iterates over the calls that the application may make on an open session.
    pub fn iter_calls(&self, context: &Context) -> impl Iterator<Item = Input> {
        let plan = self.get_plan(context);
        let session = self.session.as_ref().filter(|_| self.resolved.is_some());
        let calls = session.into_iter().flat_map(|session| {
            [
                (session.commit_count < plan.commit_count).then_some(Input::Commit),
                (plan.can_read && session.read_sequence.is_none()).then_some(Input::Read),
                plan.can_close.then_some(Input::Close),
            ]
        });
        calls.flatten()
    }

    /// Returns whether `reply`, now or later, can at most change an error message or end the
    /// session. A session that has ended can do no more than one that receives nothing.
    pub fn is_obsolete(&self, reply: &Reply) -> bool {
        self.session.as_ref().is_none_or(|session| match reply {
            _ if reply.get_nonce() != Some(session.nonce) => true,
            Reply::Promise { .. } => session.has_adopted_log,
            Reply::Fenced { .. } => self.resolved.is_some() || session.nonce == session.last_nonce,
            Reply::Unavailable { token, .. } => *token == 0,
            _ => false,
        })
    }

    pub fn handle_input(&mut self, input: Input, context: &Context, effects: &mut Effects) {
        let preferred_node = self.get_plan(context).preferred_node;
        let mut output = Output { preferred_node, ..Output::default() };
        self.call_client(input, context, &mut output);
        for (node, request) in output.requests {
            self.observe_request(&request, context);
            if self.session.is_some() {
                let (source, destination) = (self.address, node.0 as Address);
                let payload = Payload::Request(request);
                effects.messages.push(Message { source, destination, payload });
            }
        }
        for event in output.events {
            self.observe_event(event, context, effects);
        }
        if input == Input::Close || self.has_completed_plan(context) {
            self.session = None;
        }
    }

    /// Returns whether the application has made all its calls and received all their results.
    fn has_completed_plan(&self, context: &Context) -> bool {
        let (Some(session), Some(resolved)) = (&self.session, &self.resolved) else { return false };
        self.iter_calls(context).next().is_none()
            && resolved.durable == session.history
            && !session.is_reading
    }

    fn call_client(&mut self, input: Input, context: &Context, output: &mut Output) {
        let (id, plan) = (self.get_session_id(), self.get_plan(context));
        if let Input::Open { resolved, map } = input {
            self.has_started = true;
            self.session = Some(Session {
                client: Client::new(
                    map.map_or(&context.map, |id| &context.maps[id]).clone(),
                    context.scenario.client_options.clone(),
                ),
                now: Duration::ZERO,
                nonce: id.to_nonce(0),
                has_adopted_log: false,
                last_nonce: id.to_nonce(plan.retry_count),
                history: context.histories[resolved].clone(),
                commit_count: 0,
                read_sequence: None,
                is_reading: false,
            });
        }
        let session = self.session.as_mut().expect("only a running host receives inputs");
        let (client, now) = (&mut session.client, session.now);
        match input {
            Input::Open { .. } => {
                let request = OpenRequest {
                    name: context.name.clone(),
                    mode: plan.mode,
                    epoch: None,
                    counter_hint: plan.counter_hint,
                    cached_head_hash: None,
                    copy: None,
                    is_unconditional: false,
                    restore_number: 0,
                };
                client.open(id, request, now, output);
            }
            Input::Receive(message) => {
                let Message { source, payload, .. } = context.messages[message].clone();
                let Payload::Reply(reply) = payload else { unreachable!("hosts receive replies") };
                client.handle_reply(context.scenario.get_node_id(source), reply, now, output);
            }
            Input::Commit => {
                session.commit_count += 1;
                let commit_id = (self.address - FIRST_HOST + 1) as u8 * 10 + session.commit_count;
                let patches = session.history.append_commit(commit_id);
                client.commit(id, &patches, session.history.compute_file_size(), now);
                client.flush(now, output);
            }
            Input::Read => {
                let sequence = *session.read_sequence.insert(session.history.count_commits());
                session.is_reading = true;
                let (page_indexes, priority) = ((0..PAGE_COUNT).collect(), ReadPriority::Miss);
                let request =
                    ReadRequest { page_indexes, min_flushed: sequence, priority, timeout: None };
                client.fetch_pages(id, 1, request, now, output);
            }
            Input::InstallMap(map) => client.install_map(context.maps[map].clone(), now, output),
            Input::Close => client.close(id, now, output),
            Input::Timeout => {
                session.now += context.scenario.host_clock_step;
                client.tick(session.now, output);
                // Every earlier request now counts as lost, and the second tick repeats it.
                for (node, sequence) in std::mem::take(&mut output.credit_requests) {
                    let reply = Reply::Credit { sequence, share: 1 };
                    client.handle_reply(node, reply, session.now, output);
                }
                client.tick(session.now, output);
            }
            Input::Reconnect(node) => {
                client.handle_link(NodeId(node as u32), false, now, output);
                client.handle_link(NodeId(node as u32), true, now, output);
            }
            _ => unreachable!("{input:?} is an input of nodes"),
        }
    }

    /// Tracks the open attempt and the history of each record. The host crashes before it sends
    /// the first request of an attempt that exceeds its plan.
    fn observe_request(&mut self, request: &Request, context: &Context) {
        let Some(session) = &mut self.session else { return };
        match request {
            Request::Prepare { generation, .. } if generation.nonce != session.nonce => {
                (session.nonce, session.has_adopted_log) = (generation.nonce, false);
                self.session.take_if(|session| session.nonce > session.last_nonce);
            }
            Request::Append { record, .. } => {
                session.has_adopted_log = true;
                let Record { previous, kind, commit_sequence, .. } = record;
                let mut history = context.get_history(*previous).clone();
                if *kind == RecordKind::Batch {
                    history = session.history.build_prefix(*commit_sequence);
                } else if matches!(kind, RecordKind::Start { exists: false, .. })
                    && history.compute_file_size() > 0
                {
                    history.0.push(Operation::Delete);
                }
                context.register_history(record.get_position(), history);
            }
            _ => {}
        }
    }

    fn observe_event(&mut self, event: Event, context: &Context, effects: &mut Effects) {
        let Some(session) = &mut self.session else { return };
        match event {
            Event::Opened(opened) => self.verify_open(&opened, context, effects),
            Event::Progress { flushed, .. } => {
                count_branch("model: ticket resolved");
                let resolved = self.resolved.as_mut().expect("Progress follows Opened");
                resolved.durable = session.history.build_prefix(flushed);
            }
            Event::Pages { pages, .. } => session.verify_read(&pages, effects),
            Event::OpenFailed(error) => {
                if error == OpenError::NotFound {
                    count_branch("model: database not found");
                    self.has_observed_delete = session.history.compute_file_size() > 0;
                }
                self.session = None;
            }
            Event::Stopped(reason) => {
                if matches!(reason, StopReason::Contradiction { .. }) {
                    effects.report_violation(SafetyProperty::NoContradiction, reason.to_string());
                }
                self.session = None;
            }
            Event::FetchFailed { .. } | Event::Confirmed { .. } | Event::Closed(_) => {}
        }
    }

    fn verify_open(&mut self, opened: &Opened, context: &Context, effects: &mut Effects) {
        let (id, is_delete) =
            (self.get_session_id(), self.get_plan(context).mode == OpenMode::Delete);
        let session = self.session.as_mut().expect("the caller found the session");
        let Opened { state, hot_pages, .. } = opened;
        let recovered = context.get_history(state.head.position).clone();
        // Only a retry can find that a rival has created the database again since its delete.
        let is_recreated = is_delete
            && session.nonce != id.to_nonce(0)
            && recovered.0.contains(&Operation::Delete);
        if !session.history.is_prefix_of(&recovered)
            || state.commit_sequence != recovered.count_commits()
            || state.file_size != recovered.compute_file_size()
            || state.exists == is_delete && !is_recreated
        {
            let expected = &session.history;
            let description = format!("resolved {expected:?}; recovered {recovered:?}, {state:?}");
            effects.report_violation(SafetyProperty::OpenRecoversResolvedPrefix, description);
        }
        if !hot_pages.is_empty() && !recovered.matches_pages(hot_pages) {
            let description = format!("the hot pages are not those of {recovered:?}");
            effects.report_violation(SafetyProperty::ReadReturnsOwnVersion, description);
        }
        session.history = recovered.clone();
        let (generation, durable) = (state.head.generation, recovered.clone());
        self.resolved = Some(Resolved { generation, recovered, durable });
        if is_delete {
            count_branch("model: database deleted");
            self.session = None;
        }
    }
}

impl Session {
    fn verify_read(&mut self, pages: &[FetchedPage], effects: &mut Effects) {
        self.is_reading = false;
        count_branch("model: pages read");
        let first = self.read_sequence.expect("Pages follows a read");
        let mut sequences = first..=self.history.count_commits();
        if !sequences.any(|sequence| self.history.build_prefix(sequence).matches_pages(pages)) {
            let description =
                format!("the pages match no prefix of {:?} from commit {first} on", self.history);
            effects.report_violation(SafetyProperty::ReadReturnsOwnVersion, description);
        }
    }
}
