//! One open of one database: routes each input to the opener, the flusher or the reads.

use std::ops::ControlFlow;
use std::time::Duration;

use pagegate_protocol::{Ack, DatabaseId, Generation, NodeId, Reply, SessionId};

use super::flusher::Flusher;
use super::map_refresh::STALL_INTERVAL;
use super::opener::{HOT_PAGES_TOKEN, OpenStep, Opener, PromiseVote};
use super::read_scheduler::ReadId;
use super::reads::{Reads, verify_pages};
use super::route::Route;
use super::tick_schedule::Timer;
use super::window::Window;
use super::{ClientOutput, Event, StopReason};
use crate::instrumentation::{Bug, count_branch, has_bug};

/// `Break` ends the session with its last event.
pub(super) type Flow = ControlFlow<Event>;

/// Preparing: an opener only. Starting: both. Open: a flusher only.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Session {
    id: SessionId,
    route: Route,
    opener: Option<Box<Opener>>,
    flusher: Option<Flusher>,
    pub reads: Reads,
    /// The first of the consecutive ticks at which an open or a read was in progress.
    waiting_since: Option<Duration>,
    /// Its entry in the client's schedule of ticks.
    pub timer: Timer,
    /// Whether the client's list of sessions to flush contains this one.
    pub is_dirty: bool,
}

impl Session {
    pub fn new(id: SessionId, route: Route, opener: Opener) -> Self {
        Self {
            id,
            route,
            opener: Some(Box::new(opener)),
            flusher: None,
            reads: Reads::default(),
            waiting_since: None,
            timer: Timer::Idle,
            is_dirty: false,
        }
    }

    /// Returns the flusher of an open session.
    pub fn get_flusher(&self) -> Option<&Flusher> {
        self.flusher.as_ref().filter(|_| self.opener.is_none())
    }

    pub fn get_flusher_mut(&mut self) -> Option<&mut Flusher> {
        self.flusher.as_mut().filter(|_| self.opener.is_none())
    }

    /// Returns when the session needs its next tick.
    #[inline]
    pub fn find_timer(&self, durability_timeout: Duration) -> Timer {
        match self.get_flusher() {
            Some(flusher) if self.reads.is_empty() => flusher.find_timer(durability_timeout),
            _ => Timer::EachTick,
        }
    }

    pub fn get_route(&self) -> Route {
        self.route
    }

    pub fn get_database(&self) -> DatabaseId {
        self.route.database
    }

    /// Returns whether the session has waited so long that its route may be stale. Called at ticks.
    pub fn detect_stall(&mut self, now: Duration) -> bool {
        let is_waiting = self.opener.is_some() || !self.reads.is_empty();
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
        self.waiting_since.is_some_and(|start| now >= start + STALL_INTERVAL)
            || self.get_flusher().is_some_and(|flusher| flusher.is_stalled(STALL_INTERVAL, now))
    }

    /// Continues in another configuration epoch. The votes that have not formed a quorum are
    /// discarded and requested again; what a quorum has decided stays decided.
    pub fn change_route(
        &mut self,
        route: Route,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> Flow {
        if route == self.route {
            return Flow::Continue(());
        }
        count_branch("session: moved to a later epoch");
        self.route = route;
        if let Some(opener) = &mut self.opener {
            opener.change_route(route, now, output);
        }
        if let Some(flusher) = &mut self.flusher {
            flusher.change_route(route, window, now, output);
        }
        self.reads.restart_requests();
        self.advance(false, window, now, output)
    }

    fn get_generation(&self) -> Generation {
        match (&self.opener, &self.flusher) {
            (Some(opener), _) => opener.get_generation(),
            (None, Some(flusher)) => flusher.get_generation(),
            (None, None) => unreachable!("the opener is removed only after the flusher is created"),
        }
    }

    /// Uses the credit that the connection to `node` offers.
    pub fn take_turn(
        &mut self,
        node: NodeId,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> Flow {
        if let (Some(flusher), Some(slot)) = (&mut self.flusher, self.route.find_slot(node)) {
            flusher.send_records(Some(slot), window, now, output);
        }
        Flow::Continue(())
    }

    /// Sends what is ready and reports progress. `has_advanced` is whether `flushed` moved.
    pub fn advance(
        &mut self,
        has_advanced: bool,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> Flow {
        let Some(flusher) = &mut self.flusher else { return Flow::Continue(()) };
        flusher.send_records(None, window, now, output);
        if let Some(opener) = &mut self.opener {
            if flusher.get_flushed().index == 0 && !has_bug(Bug::SkipStartRecordQuorum) {
                return Flow::Continue(());
            }
            let step = opener.try_finish(now, output);
            return self.apply_step(step, window, now, output);
        }
        let released_bytes = flusher.take_released_bytes();
        if has_advanced || released_bytes > 0 {
            let flushed = flusher.get_flushed_sequence();
            output.emit(self.id, Event::Progress { flushed, released_bytes });
        }
        if let Some(position) = flusher.find_completed_close() {
            flusher.declare_durable(window, now, output);
            return Flow::Break(Event::Closed(position));
        }
        if !self.reads.is_empty() {
            self.reads.send_due(&self.route, flusher, window, now, output);
        }
        Flow::Continue(())
    }

    fn apply_step(
        &mut self,
        step: OpenStep,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> Flow {
        match step {
            OpenStep::Wait => {}
            OpenStep::Restart => self.flusher = None,
            OpenStep::Start(record) => {
                self.opener.iter().for_each(|opener| opener.enqueue_hot_read(&mut window.reads));
                self.flusher = Some(Flusher::new(self.route, record, window, now));
                return self.advance(false, window, now, output);
            }
            OpenStep::Finish(event @ Event::Opened(_)) => {
                self.opener = None;
                output.emit(self.id, event);
            }
            OpenStep::Finish(event) => return Flow::Break(event),
        }
        Flow::Continue(())
    }

    /// Ends an open generation. A close whose commits are all durable yields to a later owner.
    fn stop(&self, reason: StopReason) -> Flow {
        let position = self.get_flusher().and_then(Flusher::find_close_position);
        let position = position.filter(|_| matches!(reason, StopReason::Fenced(_)));
        Flow::Break(position.map_or(Event::Stopped(reason), Event::Closed))
    }

    /// Stops an open generation. A session that is still opening tries again above `promised`.
    fn handle_rejection(
        &mut self,
        reason: StopReason,
        promised: Generation,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> Flow {
        let Some(opener) = &mut self.opener else { return self.stop(reason) };
        let step = opener.retry_above(promised, now, output);
        self.apply_step(step, window, now, output)
    }

    #[inline]
    pub fn handle_ack(
        &mut self,
        node: NodeId,
        ack: &Ack,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> Flow {
        let flusher = self.flusher.as_mut().filter(|it| it.get_generation().nonce == ack.nonce);
        let (Some(flusher), Some(slot)) = (flusher, self.route.find_slot(node)) else {
            return Flow::Continue(());
        };
        match flusher.handle_ack(slot, ack, window, now, output) {
            Ok(false) => Flow::Continue(()),
            Ok(true) => self.advance(true, window, now, output),
            Err(reason) => {
                self.handle_rejection(reason, self.get_generation(), window, now, output)
            }
        }
    }

    /// Handles any reply but an acknowledgement.
    pub fn handle_reply(
        &mut self,
        node: NodeId,
        nonce: u64,
        reply: Reply,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> Flow {
        let generation = self.get_generation();
        let Some(slot) = self.route.find_slot(node).filter(|_| nonce == generation.nonce) else {
            return Flow::Continue(());
        };
        match (reply, &mut self.opener, &mut self.flusher) {
            (Reply::Gap { head, end_index, .. }, _, Some(flusher)) => {
                flusher.handle_gap(slot, (head, end_index), window, now, output)
            }
            (Reply::Fenced { promised, .. }, ..) if promised > generation => {
                count_branch("session: fenced");
                let reason = StopReason::Fenced(promised);
                return self.handle_rejection(reason, promised, window, now, output);
            }
            (Reply::Conflict { index, .. }, Some(opener), _) => {
                opener.record_problem(node, &format!("its log conflicts at index {index}"));
            }
            (Reply::Conflict { index, .. }, None, _) => {
                return self.stop(StopReason::Contradiction { node, index });
            }
            (
                Reply::Promise {
                    is_promised,
                    ends_with_chunk,
                    loss_marker,
                    state,
                    incarnations,
                    ..
                },
                Some(opener),
                _,
            ) => {
                let vote = PromiseVote { is_promised, ends_with_chunk, loss_marker, state: *state };
                let step = opener.handle_promise(slot, vote, incarnations, now, output);
                return self.apply_step(step, window, now, output);
            }
            (Reply::Pages { token, pages, .. }, ..) if !verify_pages(&pages) => {
                self.handle_failure(node, slot, Some(token), "a page failed its checksum");
            }
            (Reply::Pages { token: HOT_PAGES_TOKEN, pages, .. }, Some(opener), _) => {
                opener.handle_hot_pages(slot, pages);
            }
            (Reply::Changes { changes, .. }, Some(opener), _) => opener.handle_changes(changes),
            (Reply::Pages { token, pages, .. }, ..) => {
                if let Some(event) = self.reads.handle_pages(token, pages) {
                    output.emit(self.id, event);
                }
            }
            (Reply::Confirmed { token, incarnations, .. }, ..) => {
                let events = self.reads.handle_confirmed(slot, token, incarnations);
                events.into_iter().flatten().for_each(|event| output.emit(self.id, event));
            }
            (Reply::Unavailable { token, reason, .. }, _, flusher) => {
                if let Some(flusher) = flusher.as_mut().filter(|_| token == 0) {
                    flusher.handle_refusal(slot);
                }
                self.handle_failure(node, slot, Some(token), &reason);
            }
            _ => {}
        }
        self.advance(false, window, now, output)
    }

    /// Records that `node` will not answer the request `token`, or any request if it is `None`.
    fn handle_failure(&mut self, node: NodeId, slot: usize, token: Option<u64>, problem: &str) {
        if let Some(opener) = &mut self.opener {
            opener.record_problem(node, problem);
            if token.is_none_or(|token| token == HOT_PAGES_TOKEN) {
                opener.handle_hot_pages(slot, Vec::new());
            }
        } else if let Some(token) = token {
            self.reads.handle_refusal(slot, token, format!("node {node}: {problem}"));
        }
    }

    /// Sends the read that the scheduler has released, unless it has ended.
    pub fn send_read(
        &mut self,
        id: ReadId,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> Flow {
        match (id.nonce == self.get_generation().nonce, &mut self.opener, &self.flusher) {
            (true, Some(opener), _) => {
                opener.send_hot_read(id, &mut window.reads, now, output);
                return self.advance(false, window, now, output);
            }
            (true, None, Some(flusher)) => {
                self.reads.send_page_read(id, (&self.route, flusher), window, now, output);
            }
            _ => {}
        }
        Flow::Continue(())
    }

    pub fn handle_link(
        &mut self,
        node: NodeId,
        is_up: bool,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> Flow {
        let Some(slot) = self.route.find_slot(node) else { return Flow::Continue(()) };
        if !is_up {
            self.handle_failure(node, slot, None, "the connection is down");
        }
        if let Some(flusher) = &mut self.flusher {
            flusher.restart_stream(slot, window, now, output);
        }
        self.advance(false, window, now, output)
    }

    pub fn tick(
        &mut self,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> Flow {
        let is_started =
            self.flusher.as_ref().is_some_and(|flusher| flusher.get_flushed().index > 0);
        if let Some(opener) = self.opener.as_mut().filter(|_| !is_started) {
            let step = opener.tick(window, now, output);
            self.apply_step(step, window, now, output)?;
        }
        if let Some(opener) = self.opener.as_mut().filter(|_| is_started) {
            for (slot, node) in self.route.get_nodes().iter().enumerate() {
                if !output.is_responsive(*node) {
                    opener.handle_hot_pages(slot, Vec::new());
                }
            }
        }
        if let Some(flusher) = &mut self.flusher {
            flusher.tick(window, now, output);
        }
        let timeout = window.options.durability_timeout;
        if self.get_flusher().is_some_and(|flusher| flusher.has_timed_out(timeout, now))
            || self.reads.has_expired_confirmation(now)
        {
            count_branch("session: durability timeout");
            return self.stop(StopReason::DurabilityTimeout);
        }
        for event in self.reads.remove_expired(now) {
            output.emit(self.id, event);
        }
        self.advance(false, window, now, output)
    }
}
