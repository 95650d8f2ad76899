//! The host's side of the fenced log, for any number of databases.

mod connections;
mod credit;
mod earlier_epochs;
mod flusher;
mod interface;
mod map_refresh;
mod open_read;
mod opener;
mod pending;
mod read_scheduler;
mod reads;
mod route;
mod session;
mod silent_nodes;
mod stream;
mod tick_schedule;
mod unsealed;
mod window;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{
    Ack, ClusterMap, NodeId, Position, Reply, Request, SessionId, WakeTime, cpu_cache,
};

use self::connections::ConnectionIndex;
pub use self::earlier_epochs::EarlierConfigs;
use self::earlier_epochs::EarlierEpochs;
use self::flusher::Flusher;
pub use self::interface::*;
use self::map_refresh::MapRefresh;
use self::opener::Opener;
pub(crate) use self::opener::{MAX_ATTEMPT_TIMEOUT, get_attempt_timeout};
pub(crate) use self::reads::verify_pages;
use self::route::Route;
use self::session::{Flow, Session};
use self::silent_nodes::SilentNodes;
use self::tick_schedule::{TickSchedule, Timer};
use self::window::Window;
use crate::instrumentation::{Bug, has_bug};
use crate::sorted_map::SortedMap;

/// Opens databases, flushes their commits and reads their pages. Calls that name an unknown or
/// ended session have no effect.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Client {
    map: Arc<ClusterMap>,
    map_refresh: MapRefresh,
    earlier_epochs: EarlierEpochs,
    silent_nodes: SilentNodes,
    window: Window,
    sessions: SortedMap<SessionId, Box<Session>>,
    /// The sessions that need ticks.
    active: TickSchedule,
    /// The sessions with records for the next flush.
    dirty: Vec<SessionId>,
}

impl Client {
    /// `map` may be stale, or only a list of seeds.
    pub fn new(map: Arc<ClusterMap>, options: ClientOptions) -> Self {
        let window = Window::new(options);
        let (map_refresh, sessions, active, dirty) = Default::default();
        Self {
            map,
            map_refresh,
            earlier_epochs: EarlierEpochs::default(),
            silent_nodes: SilentNodes::default(),
            window,
            sessions,
            active,
            dirty,
        }
    }

    /// Runs `step` on a session, then ends or schedules the session as the result requires.
    fn update<O: ClientOutput>(
        &mut self,
        id: SessionId,
        output: &mut O,
        step: impl FnOnce(&mut Session, &mut Window, &mut O) -> Flow,
    ) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        match step(session, &mut self.window, output) {
            Flow::Continue(()) => {
                let required_timer = session.find_timer(self.window.options.durability_timeout);
                self.active.advance_timer(id, &mut session.timer, required_timer);
                if !session.is_dirty
                    && session.get_flusher().is_some_and(|flusher| flusher.is_paced)
                {
                    session.is_dirty = true;
                    self.dirty.push(id);
                }
            }
            Flow::Break(event) => {
                if !has_bug(Bug::ResolveAfterStop) {
                    self.active.remove_timer(id, session.timer);
                    self.sessions.remove(&id);
                }
                output.emit(id, event);
            }
        }
    }

    /// Sends the page reads for which the window has space.
    fn send_reads(&mut self, now: Duration, output: &mut impl ClientOutput) {
        while let Some(read) = self.window.reads.pop_next(self.window.options.read_window_bytes) {
            self.update(SessionId::from_nonce(read.nonce), output, |session, window, output| {
                session.send_read(read, window, now, output)
            });
        }
    }

    /// Gives the credit of a connection to what waits for it.
    fn send_waiting(
        &mut self,
        index: ConnectionIndex,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let node = self.window.connections[index].node;
        while let Some(id) = self.window.connections[index].pop_turn(now, output) {
            self.update(id, output, |session, window, output| {
                session.take_turn(node, window, now, output)
            });
        }
    }

    /// Sends `request`, which belongs to no session, after the durable records that wait for `node`.
    pub fn send_after_records(
        &mut self,
        node: NodeId,
        request: Request,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let connection = self.window.get_connection(node);
        connection.send_in_order(request, &mut connection.get_end_position(), now, output);
    }

    /// Sends `request`, which belongs to no session, once more, unless the earlier copies may still be
    /// waiting at `node`.
    pub fn repeat_request(
        &mut self,
        node: NodeId,
        request: &Request,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let index = self.window.get_connection_index(node);
        if self.window.connections.admit_repeated_request(node, now) {
            output.send(&[node], request);
        } else {
            // An idle client has no ticks.
            self.window.connections[index].tick(now, output);
        }
    }

    /// Returns the median of the times in which the nodes answer, with their fsync.
    pub fn find_round_trip(&self) -> Option<Duration> {
        self.window.connections.find_median_round_trip()
    }

    /// Returns the memory of the durable records that wait for slow nodes.
    pub fn count_queued_bytes(&self) -> usize {
        self.window.connections.count_queued_bytes()
    }

    /// Loads the state that commits and acknowledgements of `ids` will use into the CPU's cache.
    pub fn prefetch_sessions(&self, ids: impl Iterator<Item = SessionId> + Clone) {
        self.prefetch_session_fields(ids.clone());
        let flushers = ids.filter_map(|id| self.sessions.get(&id)?.get_flusher());
        flushers.for_each(Flusher::prefetch_records);
    }

    /// Loads each [`Session`] of `ids` into the CPU's cache, without the buffers that it owns.
    fn prefetch_session_fields(&self, ids: impl Iterator<Item = SessionId>) {
        let sessions = ids.filter_map(|id| self.sessions.get(&id));
        sessions.for_each(|session| cpu_cache::prefetch(&**session));
    }

    /// Begins a session. `id` must be random and never used before.
    pub fn open(
        &mut self,
        id: SessionId,
        request: OpenRequest,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        self.open_with_timeout(id, request, self.window.options.open_timeout, now, output);
    }

    /// As [`Self::open`], for a call that has used part of its `open_timeout`.
    pub fn open_with_timeout(
        &mut self,
        id: SessionId,
        request: OpenRequest,
        timeout: Duration,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let route = Route::new(&self.map, request.name.to_id());
        let opener = Opener::new(id, route, request, now, timeout);
        self.sessions.get_or_insert_with(id, || Box::new(Session::new(id, route, opener)));
        self.update(id, output, |session, window, output| session.tick(window, now, output));
    }

    /// Buffers an open session's next commit until [`Self::flush`]. `patches` is a patch list
    /// against the previous commit, with a reset patch for each page that the file grew over.
    /// A large list that is passed by value is not copied.
    pub fn commit<'a>(
        &mut self,
        id: SessionId,
        patches: impl Into<Cow<'a, [u8]>>,
        file_size: u64,
        now: Duration,
    ) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let flusher = session.get_flusher_mut().expect("a commit follows Event::Opened");
        flusher.add_commit(patches.into(), file_size, &self.window, now);
        if !std::mem::replace(&mut session.is_dirty, true) {
            self.dirty.push(id);
        }
    }

    /// Makes the commit that was just buffered state the database's wake time.
    pub fn set_wake_time(&mut self, id: SessionId, time: Option<WakeTime>) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.get_flusher_mut().expect("a commit follows Event::Opened").set_wake_time(time);
    }

    /// Buffers the leading patches of an open session's next commit, so that a commit of any size
    /// needs bounded memory. They have the charge of a commit, and no effect unless that follows.
    pub fn add_chunk(&mut self, id: SessionId, patches: Vec<u8>, now: Duration) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.get_flusher_mut().expect("a chunk follows Event::Opened").add_chunk(patches, now);
        if !std::mem::replace(&mut session.is_dirty, true) {
            self.dirty.push(id);
        }
    }

    /// Seals and sends the buffered commits, as one batch for each database. Of a large batch it
    /// sends a part; see [`Self::needs_flush`].
    pub fn flush(&mut self, now: Duration, output: &mut impl ClientOutput) {
        let mut dirty = std::mem::take(&mut self.dirty);
        for id in dirty.drain(..) {
            self.update(id, output, |session, window, output| {
                session.is_dirty = false;
                session.get_flusher_mut().into_iter().for_each(Flusher::start_burst);
                session.advance(false, window, now, output)
            });
        }
        dirty.append(&mut self.dirty);
        self.dirty = dirty;
    }

    /// Returns whether [`Self::flush`] has more to send. Ticks also continue a large batch, but
    /// more slowly.
    pub fn needs_flush(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// Reads pages. The reply shows commit `request.min_flushed` or some later
    /// commit of this generation, so the caller discards each page that it has written meanwhile.
    /// `token` is unique in the session, and neither 0 nor `u64::MAX`.
    pub fn fetch_pages(
        &mut self,
        id: SessionId,
        token: u64,
        request: ReadRequest,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        self.update(id, output, |session, window, output| {
            session.reads.add_page_read(token, request);
            session.advance(false, window, now, output)
        });
        self.send_reads(now, output);
    }

    /// Asks a quorum whether the generation still owns its database. Without an answer within
    /// `durability_timeout`, the generation stops.
    pub fn confirm_ownership(
        &mut self,
        id: SessionId,
        token: u64,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        self.update(id, output, |session, window, output| {
            let deadline = now.saturating_add(window.options.durability_timeout);
            session.reads.add_confirmation(token, deadline);
            session.advance(false, window, now, output)
        });
    }

    /// Ends an open session's log with a record that tells later generations that none of its
    /// tickets is lost, so that it uses no entry of the history. No commit may follow. The session
    /// ends with `Event::Closed`, or with `Event::Stopped` if a commit or that record does not
    /// become durable.
    pub fn close_cleanly(&mut self, id: SessionId, now: Duration, output: &mut impl ClientOutput) {
        self.update(id, output, |session, window, output| {
            session.get_flusher_mut().expect("a close follows Event::Opened").start_close(now);
            session.advance(false, window, now, output)
        });
    }

    /// Declares the durable head and ends the session at once, without an event.
    pub fn close(&mut self, id: SessionId, now: Duration, output: &mut impl ClientOutput) {
        let Some(mut session) = self.sessions.remove(&id) else { return };
        self.active.remove_timer(id, session.timer);
        if let Some(flusher) = session.get_flusher_mut() {
            flusher.declare_durable(&mut self.window, now, output);
        }
    }

    /// Handles the acknowledgements at the front of `input`, up to [`PREFETCH_COUNT`], and advances
    /// `input` past them. Returns whether there were any. It is faster than [`Self::handle_reply`].
    pub fn handle_encoded_acks(
        &mut self,
        node: NodeId,
        input: &mut &[u8],
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> bool {
        let (mut acks, mut count) = ([Ack::default(); PREFETCH_COUNT], 0);
        while count < PREFETCH_COUNT
            && let Some(ack) = Ack::decode_next(input)
        {
            acks[count] = ack;
            count += 1;
        }
        self.prefetch_sessions(acks[..count].iter().map(|ack| SessionId::from_nonce(ack.nonce)));
        acks[..count].iter().for_each(|ack| self.handle_ack(node, ack, now, output));
        self.send_reads(now, output);
        count > 0
    }

    #[inline]
    fn handle_ack(
        &mut self,
        node: NodeId,
        ack: &Ack,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        self.silent_nodes.record_answer(node);
        output.observe_ack(node, ack, now);
        let vote = (node, Some(ack.incarnations.config_epoch));
        self.update_with_vote(ack.nonce, vote, now, output, |session, window, output| {
            session.handle_ack(node, ack, window, now, output)
        });
    }

    /// As [`Self::update`], for a reply of `node` that is a vote if it has an `epoch`.
    #[inline]
    fn update_with_vote<O: ClientOutput>(
        &mut self,
        nonce: u64,
        (node, epoch): (NodeId, Option<u32>),
        now: Duration,
        output: &mut O,
        step: impl FnOnce(&mut Session, &mut Window, &mut O) -> Flow,
    ) {
        let (id, mut other_epoch) = (SessionId::from_nonce(nonce), None);
        self.update(id, output, |session, window, output| {
            if let Some(epoch) =
                epoch.filter(|epoch| *epoch != session.get_route().get_config_epoch())
            {
                other_epoch = Some((session.get_route(), epoch));
            }
            step(session, window, output)
        });
        if let Some((route, epoch)) = other_epoch {
            self.handle_vote_of_other_epoch((id, route), (node, epoch), now, output);
        }
    }

    pub fn handle_reply(
        &mut self,
        node: NodeId,
        reply: Reply,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let Some(nonce) = reply.get_nonce() else {
            return match reply {
                Reply::MapVersion(version) => self.handle_map_version(node, version, now, output),
                Reply::Map(map) => self.install_map(map, now, output),
                Reply::MapDifference(difference) => match difference.apply_to(&self.map) {
                    Some(map) => self.install_map(Arc::new(map), now, output),
                    None => self.handle_map_version(node, difference.version, now, output),
                },
                Reply::EarlierConfig { shard, config } => {
                    self.earlier_epochs.configs.record_config(&self.map, shard, config);
                }
                Reply::Credit { sequence, share } => {
                    let index = self.window.get_connection_index(node);
                    let credits = &mut self.window.connections[index].credits;
                    credits.handle_reply(sequence, share, now);
                    self.send_waiting(index, now, output);
                }
                _ => {}
            };
        };
        match reply {
            Reply::Pages { token, .. }
            | Reply::Changes { token, .. }
            | Reply::Unavailable { token: token @ 1.., .. } => {
                self.window.reads.record_reply(node, nonce, Some(token), now);
            }
            Reply::Unavailable { .. } => self.silent_nodes.record_answer(node),
            Reply::Fenced { .. } => {
                self.window.reads.record_reply(node, nonce, None, now);
                self.silent_nodes.record_answer(node);
            }
            _ => {}
        }
        if let Reply::Ack { head, incarnations, .. } = reply {
            self.handle_ack(node, &Ack { nonce, head, incarnations }, now, output);
        } else {
            let vote = (node, reply.get_vote_epoch());
            self.update_with_vote(nonce, vote, now, output, |session, window, output| {
                session.handle_reply(node, nonce, reply, window, now, output)
            });
        }
        self.send_reads(now, output);
    }

    /// Reports a new connection to `node`, or that none is open. Either may have lost any request
    /// and reply so far. A connection that is only silent has lost none.
    pub fn handle_link(
        &mut self,
        node: NodeId,
        is_up: bool,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let connection = self.window.get_connection(node);
        if is_up || connection.is_open {
            connection.reset(is_up, now);
            let is_affected =
                |id: &SessionId| self.sessions[id].get_route().find_slot(node).is_some();
            for id in self.sessions.keys().copied().filter(is_affected).collect::<Vec<_>>() {
                self.update(id, output, |session, window, output| {
                    session.handle_link(node, is_up, window, now, output)
                });
            }
        }
        self.handle_read_link(node, is_up, now, output);
    }

    /// As [`Self::handle_link`], for a connection that carries only page reads, and for the start
    /// and the end of any connection's silence.
    pub fn handle_read_link(
        &mut self,
        node: NodeId,
        is_up: bool,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        self.window.reads.handle_link(node, is_up, now);
        self.send_reads(now, output);
    }

    /// Drives retries and timeouts; see [`TICK_INTERVAL`].
    pub fn tick(&mut self, now: Duration, output: &mut impl ClientOutput) {
        let mut stalled_ids = Vec::new();
        for ids in self.active.take_due_sessions(now).chunks(PREFETCH_COUNT) {
            self.prefetch_session_fields(ids.iter().copied());
            for id in ids {
                self.update(*id, output, |session, window, output| {
                    session.timer = Timer::Idle;
                    stalled_ids.extend(session.detect_stall(now).then_some(*id));
                    session.tick(window, now, output)
                });
            }
        }
        if !stalled_ids.is_empty() {
            self.refresh_map(now, output);
        }
        stalled_ids.into_iter().for_each(|id| self.select_epoch_after_stall(id, now, output));
        self.earlier_epochs.remove_expired(now);
        for index in self.window.connections.iter_indexes() {
            self.send_waiting(index, now, output);
            self.window.connections[index].tick(now, output);
        }
        self.window.reads.tick(now, output);
        self.send_reads(now, output);
        self.report_silent_nodes(now, output);
    }

    /// Returns whether nothing needs a tick.
    pub fn is_idle(&self) -> bool {
        self.active.is_empty()
            && self.window.reads.is_idle()
            && !self.window.connections.has_waiters()
    }

    /// Iterates over the sessions with recent work, which include all with pending commits.
    pub fn iter_active_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.active.iter_busy_sessions()
    }

    /// Returns the nodes of all sessions.
    pub fn list_used_nodes(&self) -> BTreeSet<NodeId> {
        self.sessions
            .values()
            .flat_map(|session| session.get_route().get_nodes().to_vec())
            .collect()
    }

    /// Returns the sequence of an open session's latest commit.
    pub fn get_committed_sequence(&self, id: SessionId) -> Option<u64> {
        self.sessions.get(&id)?.get_flusher().map(Flusher::get_committed_sequence)
    }

    /// Returns whether the commits of a session have made no progress for `timeout`, without their wait
    /// for the credit of a node that makes progress.
    pub fn has_timed_out(&self, id: SessionId, timeout: Duration, now: Duration) -> bool {
        let flusher = self.sessions.get(&id).and_then(|session| session.get_flusher());
        flusher.is_some_and(|flusher| flusher.has_timed_out(timeout, now))
    }

    /// Returns the index of the last record that an open session has sealed.
    pub fn get_sent_index(&self, id: SessionId) -> Option<u64> {
        self.sessions.get(&id)?.get_flusher().map(Flusher::get_sealed_index)
    }

    /// Iterates over the replicas of an open session that have not acknowledged record `index`.
    pub fn iter_nodes_behind(&self, id: SessionId, index: u64) -> impl Iterator<Item = NodeId> {
        self.sessions.get(&id).into_iter().flat_map(move |session| {
            let route = session.get_route();
            let is_behind = move |slot: &usize| {
                session.get_flusher().is_some_and(|it| it.lacks_ack(*slot, index))
            };
            (0..route.get_nodes().len()).filter(is_behind).map(move |slot| route.get_nodes()[slot])
        })
    }

    /// Returns the last durable record of an open session.
    pub fn get_flushed_position(&self, id: SessionId) -> Option<Position> {
        self.sessions.get(&id)?.get_flusher().map(Flusher::get_flushed)
    }
}
