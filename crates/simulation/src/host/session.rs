//! What a host knows of one session, and the checks of the client's outputs for it.

use std::collections::BTreeMap;
use std::rc::Rc;

use pagegate_protocol::{FetchedPage, Generation, NodeId, Position, Request, SessionId};
use pagegate_replication::client::{Event, OpenError, OpenMode, OpenRequest, Opened, StopReason};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::Replica;

use super::prefetch::Prefetch;
use crate::Simulation;
use crate::contents::Contents;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionState {
    Opening,
    Open,
    OpenFailed(OpenError),
    Stopped(StopReason),
    Closed,
    /// Its host crashed.
    Abandoned,
}

#[derive(Debug)]
pub struct Session {
    pub host: usize,
    pub database: usize,
    pub mode: OpenMode,
    pub state: SessionState,
    pub generation: Generation,
    /// Whether a clean close has begun, after which it makes no commit.
    pub is_closing: bool,
    /// Whether it ends a batch that has not advanced, whose host may only be paused.
    pub(super) may_fence_owner: bool,
    /// The last commit whose ticket has resolved.
    pub flushed: u64,
    pub backlog_bytes: usize,
    pub completed_read_count: u64,
    pub failed_read_count: u64,
    /// The recovered contents, then those after each commit.
    pub(crate) commits: Vec<Rc<Contents>>,
    /// By token: the page indexes, and the oldest commit that the reply may show.
    pub(super) reads: BTreeMap<u64, (Vec<u32>, u64)>,
    /// By token: the database's owner when the confirmation began.
    pub(super) confirmations: BTreeMap<u64, Generation>,
    epoch: Option<u64>,
    durable_at_start: Position,
    cached_contents: Option<Rc<Contents>>,
    /// The prefetch that the open has ended.
    prefetch: Option<Prefetch>,
    /// The pages of that prefetch that the open has kept.
    pub kept_page_count: usize,
    /// The batches sent, by the sequence number of their last commit.
    batches: BTreeMap<u64, Position>,
}

impl Session {
    pub(super) fn new(
        host: usize,
        database: usize,
        request: &OpenRequest,
        durable_at_start: Position,
        cached_contents: Option<Rc<Contents>>,
        prefetch: Option<Prefetch>,
    ) -> Self {
        Self {
            host,
            database,
            mode: request.mode,
            state: SessionState::Opening,
            generation: Generation::default(),
            is_closing: false,
            may_fence_owner: false,
            flushed: 0,
            backlog_bytes: 0,
            completed_read_count: 0,
            failed_read_count: 0,
            commits: Vec::new(),
            reads: BTreeMap::new(),
            confirmations: BTreeMap::new(),
            epoch: request.epoch,
            durable_at_start,
            cached_contents,
            prefetch,
            kept_page_count: 0,
            batches: BTreeMap::new(),
        }
    }

    pub(crate) fn get_contents(&self) -> &Rc<Contents> {
        self.commits.last().expect("the session has opened")
    }

    pub fn get_committed(&self) -> u64 {
        self.get_contents().commit_sequence
    }

    pub fn count_pages(&self) -> u32 {
        self.get_contents().pages.len() as u32
    }

    fn find_commit(&self, sequence: u64) -> Option<&Rc<Contents>> {
        self.commits.get(sequence.checked_sub(self.commits.first()?.commit_sequence)? as usize)
    }

    /// Returns whether the session is open and waits for nothing.
    pub fn is_drained(&self) -> bool {
        self.state == SessionState::Open
            && !self.is_closing
            && self.flushed == self.get_committed()
            && self.reads.is_empty()
            && self.confirmations.is_empty()
    }

    /// `durable` is the last commit that is known to be durable, which the host may not know yet.
    fn check_pages(&mut self, token: u64, pages: &[FetchedPage], durable: u64) {
        let (page_indexes, oldest) = self.reads.remove(&token).expect("a read has one answer");
        let newest = self.flushed.max(durable);
        let mut candidates = (oldest..=newest).filter_map(|sequence| self.find_commit(sequence));
        assert!(
            candidates.any(|contents| contents.matches_read(&page_indexes, pages)),
            "wrong read: pages {page_indexes:?} match none of commits {oldest}..={newest} of {}",
            self.generation
        );
        self.completed_read_count += 1;
    }

    /// Returns the record that the newly resolved tickets depend on.
    fn record_progress(&mut self, flushed: u64, released_bytes: usize) -> Option<Position> {
        let (previous, committed) = (self.flushed, self.get_committed());
        assert!(
            (previous..=committed).contains(&flushed),
            "commit order: flushed went from {previous} to {flushed}; committed is {committed}"
        );
        assert!(
            if flushed == committed {
                released_bytes == self.backlog_bytes
            } else {
                released_bytes < self.backlog_bytes
            },
            "wrong charge: {released_bytes} of {} bytes released at commit {flushed} of {committed}",
            self.backlog_bytes
        );
        self.backlog_bytes -= released_bytes;
        self.flushed = flushed;
        (flushed > previous)
            .then(|| *self.batches.get(&flushed).expect("a resolved commit was sent"))
    }
}

impl Simulation {
    /// Adds the claims of `node`, which is about to reply, that its logs are durable up to an index.
    /// After an accepted loss, an injected disk and retired logs may be of the abandoned history,
    /// and claim nothing until the node votes.
    pub(crate) fn observe_durable_indexes(&mut self, node: usize) {
        for database in 0..self.oracles.len() {
            let shard = self.map.get_shard(self.oracles[database].id);
            let may_be_abandoned = |replica: &Replica| {
                let config = replica.get_map().get_config(shard);
                let has_retired_logs = !config.contains(NodeId(node as u32));
                !replica.is_voting(shard) && (self.nodes[node].is_damaged || has_retired_logs)
            };
            if self.oracles[database].has_abandoned_history
                && self.get_replica(node).is_some_and(may_be_abandoned)
            {
                continue;
            }
            let log = self.get_replica(node).and_then(|it| it.get_log(self.oracles[database].id));
            if let Some(head) = log.and_then(|log| log.find_head(log.get_durable_index())) {
                self.oracles[database].mark_durable(head.position);
            }
        }
    }

    /// Adds the record of an `Append` to the oracle.
    pub(super) fn observe_request(&mut self, request: &Request) {
        let Request::Append { record, durable_index, .. } = request else { return };
        let id = SessionId::from_nonce(record.generation.nonce);
        let session = self.sessions.get_mut(&id).expect("a record belongs to a session");
        let (position, committed) =
            (record.get_position(), session.find_commit(record.commit_sequence));
        if self.oracles[session.database].add_record(record, session.mode, committed)
            && record.kind.is_batch()
        {
            session.batches.insert(record.commit_sequence, position);
        }
        let window = self.profile.client.max_records_in_flight as u64;
        assert!(
            *durable_index == 0 || position.index <= durable_index + window,
            "unbounded window: record {} is in flight after durable index {durable_index}",
            position.index
        );
    }

    pub(super) fn handle_session_event(&mut self, id: SessionId, event: Event) {
        self.write_trace(format_args!("{id:?} {event:?}"));
        if let Event::Stopped(StopReason::Fenced(rival)) = event {
            let abandoned = self.sessions[&id].generation;
            let rival = &self.sessions[&SessionId::from_nonce(rival.nonce)];
            assert!(
                rival.mode != OpenMode::Recover { abandoned } || rival.may_fence_owner,
                "export fenced an owner: {abandoned} was not abandoned"
            );
        }
        let session = self.sessions.get_mut(&id).expect("an event belongs to a session");
        let oracle = &mut self.oracles[session.database];
        let expected_state = match event {
            Event::Opened(_) | Event::OpenFailed(_) => SessionState::Opening,
            _ => SessionState::Open,
        };
        assert!(session.state == expected_state, "event in state {:?}: {event:?}", session.state);
        match event {
            Event::Opened(opened) => self.complete_open(id, &opened),
            Event::OpenFailed(error) => {
                match error {
                    OpenError::NotFound => {
                        count_branch("host: open found no database");
                        oracle.add_existence_claim(false, session.durable_at_start);
                    }
                    OpenError::AlreadyExists => {
                        count_branch("host: import found a database");
                        oracle.add_existence_claim(true, session.durable_at_start);
                    }
                    OpenError::StaleEpoch { requested, current } => {
                        count_branch("host: open had a stale epoch");
                        assert!(session.epoch == Some(requested) && requested < current, "{error}");
                    }
                    OpenError::Timeout(_) => count_branch("host: open timed out"),
                }
                self.end_session(id, SessionState::OpenFailed(error));
            }
            Event::Progress { flushed, released_bytes } => {
                if let Some(position) = session.record_progress(flushed, released_bytes) {
                    count_branch("host: tickets resolved");
                    oracle.mark_durable(position);
                }
                self.hosts[session.host].backlog_bytes -= released_bytes;
                self.update_tickets(id);
            }
            Event::Pages { token, pages } => {
                count_branch("host: read verified");
                session.check_pages(
                    token,
                    &pages,
                    oracle.find_durable_sequence(session.generation),
                );
            }
            Event::FetchFailed { token, .. } => {
                count_branch("host: read failed");
                session.reads.remove(&token).expect("a read has one answer");
                session.failed_read_count += 1;
            }
            Event::Confirmed { token } => {
                count_branch("host: ownership confirmed");
                let owner = session.confirmations.remove(&token).expect("one answer for a token");
                let generation = session.generation;
                assert!(
                    owner <= generation,
                    "two owners: {generation} confirmed after {owner} opened"
                );
            }
            Event::Closed(position) => {
                count_branch("host: closed cleanly");
                assert!(
                    session.is_closing && session.flushed == session.get_committed(),
                    "wrong close: {} has commits that are not durable",
                    session.generation
                );
                let file = (position.hash, session.get_contents().clone());
                self.hosts[session.host].cached_files.insert(session.database, file);
                self.end_session(id, SessionState::Closed);
            }
            Event::Stopped(reason) => {
                assert!(
                    match reason {
                        StopReason::Fenced(rival) => rival > session.generation,
                        _ => reason == StopReason::DurabilityTimeout,
                    },
                    "wrong stop of {}: {reason}",
                    session.generation
                );
                self.end_session(id, SessionState::Stopped(reason));
            }
        }
    }

    fn complete_open(&mut self, id: SessionId, opened: &Opened) {
        count_branch("host: open completed");
        let session = self.sessions.get_mut(&id).expect("the caller found the session");
        let (oracle, head) = (&mut self.oracles[session.database], opened.state.head);
        oracle.complete_open(&opened.state, session.mode, session.durable_at_start);
        let contents = oracle.get_contents(head.position).clone();
        let generation = head.generation;
        assert!(
            session.epoch.is_none_or(|epoch| epoch == generation.epoch),
            "wrong epoch: {generation} was opened with {:?}",
            session.epoch
        );
        assert!(contents.has_pages(&opened.hot_pages), "wrong read: the hot pages of {generation}");
        if opened.is_cache_valid && session.mode != OpenMode::Delete {
            count_branch("host: local file reused");
            let is_current = |cached: &Rc<Contents>| cached.pages == contents.pages;
            let cached = session.cached_contents.as_ref();
            assert!(cached.is_some_and(is_current), "wrong read: the local file of {generation}");
        }
        if let Some((prefetch, changes)) = session.prefetch.take().zip(opened.changes.as_ref()) {
            session.kept_page_count = prefetch.check_opened_pages(changes, &contents);
        }
        (session.state, session.generation) = (SessionState::Open, generation);
        session.flushed = contents.commit_sequence;
        session.commits.push(contents);
        if session.mode == OpenMode::Delete {
            count_branch("host: database deleted");
            self.close_session(id);
        } else if let OpenMode::Recover { .. } = session.mode {
            self.close_session(id);
        } else {
            self.start_full_read(id);
        }
    }
}
