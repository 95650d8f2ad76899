//! Carries out what the protocol client asks for: sends requests and delivers events.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use pagegate_protocol::cpu_cache::{self, AddressRange};
use pagegate_protocol::{
    Ack, ClusterMap, DatabaseName, FetchedPage, NodeId, Position, Request, SessionId,
};
use pagegate_replication::client::{ClientOutput, Event, Opened, StopReason};
use pagegate_transport::defer_log;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::links::Links;
use super::{FlusherThread, Responder};
use crate::backlog::Account;
use crate::error::Error;
use crate::metrics::{AckProbes, CommitSampler, SessionSamples, Timestamp};
use crate::progress::Progress;

pub(super) struct PendingOpen {
    pub name: DatabaseName,
    pub account: Arc<Account>,
    pub responder: Responder<(Box<Opened>, Arc<Progress>)>,
}

/// A running generation. Dropping it stops the generation, so a panic of the thread fails every waiter.
pub(super) struct RunningSession {
    pub progress: Arc<Progress>,
    pub account: Arc<Account>,
    /// The pending fetches and confirmations, by token.
    responders: FxHashMap<u64, Responder<Vec<FetchedPage>>>,
    last_token: u64,
    /// Set while a clean close is in progress.
    pub close_responder: Option<oneshot::Sender<Position>>,
    pub samples: SessionSamples,
}

impl RunningSession {
    /// Registers `responder` and returns its token.
    pub fn add_responder(&mut self, responder: Responder<Vec<FetchedPage>>) -> u64 {
        self.last_token += 1;
        self.responders.insert(self.last_token, responder);
        self.last_token
    }
}

impl Drop for RunningSession {
    fn drop(&mut self) {
        self.progress.stop(StopReason::FlusherFailed);
        self.account.close();
    }
}

pub(super) struct Output {
    flusher: Arc<FlusherThread>,
    pub links: Links,
    pub opens: FxHashMap<SessionId, PendingOpen>,
    pub sessions: FxHashMap<SessionId, RunningSession>,
    pub sampler: CommitSampler,
    pub probes: AckProbes,
    /// Progress is delivered in groups, so that the cache misses of its sessions overlap. It
    /// precedes every other event, and every stop.
    undelivered: Vec<SessionProgress>,
    wakers: Vec<Waker>,
}

struct SessionProgress {
    session: SessionId,
    flushed: u64,
    released_bytes: usize,
}

impl Output {
    pub fn new(flusher: Arc<FlusherThread>, links: Links, sampler: CommitSampler) -> Self {
        let (opens, sessions, undelivered, wakers) = Default::default();
        let probes = AckProbes::new(sampler.metrics.clone());
        Self { flusher, links, opens, sessions, sampler, probes, undelivered, wakers }
    }

    /// Releases the backlog and resolves the tickets of the progress that the client has reported.
    /// [`Self::wake_tasks`] follows before the thread waits.
    pub fn deliver_progress(&mut self) {
        if self.undelivered.is_empty() {
            return;
        }
        let now = Timestamp::read_clock();
        let sessions =
            self.undelivered.iter().filter_map(|entry| self.sessions.get(&entry.session));
        sessions.clone().for_each(cpu_cache::prefetch);
        for running in sessions {
            AddressRange::from_value(&*running.account).prefetch_for_write();
            running.progress.get_working_set().prefetch_for_write();
            running.samples.prefetch_oldest_calls();
        }
        for SessionProgress { session, flushed, released_bytes } in self.undelivered.drain(..) {
            if let Some(running) = self.sessions.get_mut(&session) {
                running.samples.end_calls(session, Some(flushed), now, &mut self.sampler);
                running.account.release(released_bytes);
                running.progress.advance(flushed, &mut self.wakers);
            }
        }
    }

    /// Delivers the progress, and wakes the tasks of all resolved tickets in one burst. Between
    /// smaller bursts the workers of their runtime would park, and be woken again.
    pub fn wake_tasks(&mut self) {
        self.deliver_progress();
        self.wakers.drain(..).for_each(Waker::wake);
    }

    pub fn stop_session(&mut self, session: SessionId, reason: StopReason) {
        self.deliver_progress();
        self.probes.remove_session(session);
        if let Some(mut running) = self.sessions.remove(&session) {
            running.samples.end_calls(session, None, Timestamp::read_clock(), &mut self.sampler);
            running.progress.stop(reason);
        } else if let Some(open) = self.opens.remove(&session) {
            drop(open.responder.send(Err(reason.into())));
        }
    }

    fn respond(&mut self, session: SessionId, token: u64, result: Result<Vec<FetchedPage>, Error>) {
        let running = self.sessions.get_mut(&session);
        if let Some(responder) = running.and_then(|running| running.responders.remove(&token)) {
            drop(responder.send(result));
        }
    }
}

impl ClientOutput for Output {
    fn send(&mut self, nodes: &[NodeId], request: &Request) {
        self.links.send(nodes, request);
    }

    fn resend(&mut self, node: NodeId, request: &Request) {
        self.links.send_in_full_form(node, request);
    }

    #[inline]
    fn accepts_records(&self, node: NodeId) -> bool {
        self.links.accepts_records(node)
    }

    fn reserve_queue_bytes(&mut self, bytes: usize) -> bool {
        self.links.reserve_queue_bytes(bytes)
    }

    fn is_responsive(&self, node: NodeId) -> bool {
        self.links.is_responsive(node)
    }

    #[inline]
    fn observe_ack(&mut self, node: NodeId, ack: &Ack, now: Duration) {
        self.probes.handle_ack(node, ack, now);
    }

    fn install_map(&mut self, map: &Arc<ClusterMap>) {
        self.links.install_map(map);
    }

    fn emit(&mut self, session: SessionId, event: Event) {
        if !matches!(event, Event::Progress { .. }) {
            self.deliver_progress();
        }
        match event {
            Event::Progress { flushed, released_bytes } => {
                self.undelivered.push(SessionProgress { session, flushed, released_bytes });
            }
            Event::Opened(opened) => {
                let Some(open) = self.opens.remove(&session) else { return };
                let generation = opened.state.head.generation;
                let progress = Arc::new(Progress::new(
                    generation,
                    opened.state.get_timeline(),
                    opened.state.commit_sequence,
                ));
                let running = RunningSession {
                    progress: progress.clone(),
                    account: open.account,
                    responders: FxHashMap::default(),
                    last_token: 0,
                    close_responder: None,
                    samples: SessionSamples::new(
                        self.sampler.metrics.clone(),
                        progress.clone(),
                        open.name,
                    ),
                };
                self.sessions.insert(session, running);
                drop(open.responder.send(Ok((opened, progress))));
            }
            Event::OpenFailed(error) => {
                let Some(open) = self.opens.remove(&session) else { return };
                let error = match Error::from_open_error(error, &open.name) {
                    Error::Unavailable(reason) => self.flusher.explain_timeout(reason),
                    error => error,
                };
                drop(open.responder.send(Err(error)));
            }
            Event::Pages { token, pages } => self.respond(session, token, Ok(pages)),
            Event::FetchFailed { token, reason } => {
                self.respond(session, token, Err(self.flusher.explain_timeout(reason)));
            }
            Event::Confirmed { token } => self.respond(session, token, Ok(Vec::new())),
            Event::Closed(position) => {
                let responder =
                    self.sessions.get_mut(&session).and_then(|it| it.close_responder.take());
                self.stop_session(session, StopReason::Closed);
                responder.map(|responder| responder.send(position));
            }
            Event::Stopped(reason) => {
                if reason == StopReason::DurabilityTimeout {
                    let error = self.flusher.explain_timeout(reason.to_string());
                    defer_log(move || tracing::warn!(?session, %error, "a generation stopped"));
                } else {
                    let reason = reason.clone();
                    defer_log(move || tracing::info!(?session, %reason, "a generation stopped"));
                }
                self.stop_session(session, reason);
            }
        }
    }
}
