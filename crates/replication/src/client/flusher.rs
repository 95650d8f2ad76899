//! One generation's outgoing log: seals commits into records, passes them to the stream of each
//! replica, and counts the acknowledgements.
//!
//! Invariants:
//! 1. A record becomes durable only once a crash-consistent quorum of one configuration epoch has
//!    acknowledged it in this generation. The first record is the start record, so nothing older is
//!    counted without it.
//! 2. The charges of `pending` and `unsealed`, plus the bytes released, equal the commits' charges.
//! 3. While a record is pending, another is sealed only for replicas that can take it. Commits
//!    that wait are merged, so a slow quorum gets fewer records.

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use pagegate_protocol::{
    Ack, Generation, NodeId, Position, Record, RecordKind, Request, RoundTrip, SLOT_COUNT,
    SessionId, WakeTime,
};

use super::connections::Connection;
use super::credit::TrafficClass;
use super::map_refresh::STALL_INTERVAL;
use super::pending::{PendingRecord, PendingRecords};
use super::route::Route;
use super::stream::Stream;
use super::tick_schedule::Timer;
use super::unsealed::{Batch, MAX_COPIED_CHUNK_COUNT, UnsealedCommits};
use super::window::Window;
use super::{ClientOutput, StopReason};
use crate::Votes;
use crate::instrumentation::{Bug, count_branch, has_bug};

/// How long an idle flusher waits before it declares its durable head, which lets replicas fold it.
const DECLARE_DELAY: Duration = Duration::from_secs(1);
/// The pending bytes of a database beyond which its records are bulk data.
const SMALL_WINDOW_BYTES: usize = 32 << 10;
/// The bulk data that a database seals between two flushes. Other databases' records queue behind
/// it, on the host and in each node's WAL.
const BURST_BYTES: usize = 128 << 10;
/// What a database sends in one turn, while others wait for the same credit.
const TURN_BYTES: usize = 32 << 10;
/// How long a commit waits for the queue of a node that a quorum needs. Older records then arrive sooner
/// from a peer, which merges them.
const MAX_QUEUE_WAIT: Duration = Duration::from_millis(500);
/// No tick acts on a shorter stall, apart from one that exceeds `durability_timeout`.
const MIN_STALL_DURATION: Duration = RoundTrip::MIN_TIMEOUT;
const _: () = assert!(MIN_STALL_DURATION.as_nanos() <= MAX_QUEUE_WAIT.as_nanos());
const _: () = assert!(MIN_STALL_DURATION.as_nanos() <= STALL_INTERVAL.as_nanos());

/// Ordered from the less lasting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Decline {
    /// A request for the replica's head is unanswered. A reply ends this, even a late one.
    HeadRequest,
    /// The replica has refused or lost a record, or lags.
    Record,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Running,
    /// The close record follows the unsealed commits.
    Closing,
    /// The close record is sealed, at this position.
    Closed(Position),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Flusher {
    unsealed: UnsealedCommits,
    committed_sequence: u64,
    /// The file size after the last commit.
    file_size: u64,
    phase: Phase,
    pending: PendingRecords,
    /// By slot of the route.
    streams: [Stream; SLOT_COUNT],
    flushed_sequence: u64,
    declared_index: u64,
    released_bytes: usize,
    /// Whether the last [`Self::send_records`] stopped at `BURST_BYTES`.
    pub is_paced: bool,
    /// What counts towards `BURST_BYTES`. Acknowledgements do not reset it, because they arrive in
    /// groups and would release the whole window at once.
    burst_bytes: usize,
    acknowledged: Votes<u64>,
    last_progress: Duration,
    /// The time since `last_progress` in which a record waited for a node that returned credit.
    credit_wait: Duration,
    /// By slot, what the replica has since refused or lost. It may then never vote, so a wait for it
    /// raises `credit_wait` only up to `durability_timeout`.
    declines: [Option<Decline>; SLOT_COUNT],
    last_tick: Duration,
}

impl Flusher {
    /// Creates the flusher of `start`'s generation. [`Self::send_records`] sends `start`.
    pub fn new(route: Route, start: Record, window: &mut Window, now: Duration) -> Self {
        let mut streams = <[Stream; SLOT_COUNT]>::default();
        for (stream, node) in streams.iter_mut().zip(route.get_nodes()) {
            *stream = Stream::new(window.get_connection_index(*node), start.get_position().index);
        }
        Self {
            unsealed: UnsealedCommits::default(),
            committed_sequence: start.commit_sequence,
            file_size: start.file_size,
            phase: Phase::Running,
            streams,
            flushed_sequence: start.commit_sequence,
            declared_index: 0,
            released_bytes: 0,
            is_paced: false,
            burst_bytes: 0,
            acknowledged: route.create_votes(),
            last_progress: now,
            credit_wait: Duration::ZERO,
            declines: [None; SLOT_COUNT],
            last_tick: now,
            pending: PendingRecords::new(route, start),
        }
    }

    pub fn get_generation(&self) -> Generation {
        self.pending.generation
    }

    pub fn get_flushed(&self) -> Position {
        self.pending.get_flushed()
    }

    pub fn get_committed_sequence(&self) -> u64 {
        self.committed_sequence
    }

    pub fn get_flushed_sequence(&self) -> u64 {
        self.flushed_sequence
    }

    pub fn get_sealed_index(&self) -> u64 {
        self.pending.get_last().0.index
    }

    fn count_slots(&self) -> usize {
        self.pending.route.get_nodes().len()
    }

    /// Returns whether the replica in `slot` is known to hold everything that is flushed.
    pub fn is_current(&self, slot: usize) -> bool {
        !self.lacks_ack(slot, self.get_flushed().index)
    }

    /// Returns whether the replica in `slot` has yet to acknowledge the record at `index`.
    pub fn lacks_ack(&self, slot: usize, index: u64) -> bool {
        self.acknowledged.get_current(slot).is_none_or(|acknowledged| *acknowledged < index)
    }

    /// Returns whether the replica in `slot` has yet to acknowledge a record, and has given no reason.
    pub fn awaits_ack(&self, slot: usize, window: &Window, now: Duration) -> bool {
        let (stream, connections) = (&self.streams[slot], &window.connections);
        let connection = &connections[stream.connection];
        self.lacks_ack(slot, self.get_sealed_index())
            && !(stream.is_lagging() && connection.is_open && !connection.credits.is_overdue(now))
    }

    fn has_pending(&self) -> bool {
        !self.pending.is_empty() || self.has_unsealed()
    }

    fn has_unsealed(&self) -> bool {
        !self.unsealed.is_empty() || self.phase == Phase::Closing
    }

    /// Returns the first time at which a tick can have an effect.
    #[inline]
    pub fn find_timer(&self, durability_timeout: Duration) -> Timer {
        if self.is_paced {
            Timer::EachTick
        } else if self.has_pending() {
            Timer::Stall(self.last_progress + MIN_STALL_DURATION.min(durability_timeout))
        } else if self.declared_index != self.get_flushed().index {
            Timer::Declaration(self.last_progress + DECLARE_DELAY)
        } else {
            Timer::Idle
        }
    }

    /// Returns the backlog bytes released since the last call.
    pub fn take_released_bytes(&mut self) -> usize {
        std::mem::take(&mut self.released_bytes)
    }

    pub fn add_commit(
        &mut self,
        patches: Cow<'_, [u8]>,
        file_size: u64,
        window: &Window,
        now: Duration,
    ) {
        assert!(self.phase == Phase::Running, "a commit follows the close of its generation");
        if !self.has_pending() {
            self.record_progress(now);
        }
        self.committed_sequence += 1;
        self.file_size = file_size;
        if patches.len() > window.options.chunk_bytes.saturating_mul(MAX_COPIED_CHUNK_COUNT) {
            count_branch("flusher: large commit added");
            self.unsealed.add_closed_batch(patches.into_owned().into(), file_size, 1);
        } else {
            self.released_bytes += self.unsealed.add_commit(patches, file_size);
        }
    }

    /// Makes the commit that was just added state the wake time.
    pub fn set_wake_time(&mut self, time: Option<WakeTime>) {
        self.unsealed.set_wake_time(time);
    }

    /// Adds the leading patches of the next commit.
    pub fn add_chunk(&mut self, patches: Vec<u8>, now: Duration) {
        assert!(self.phase == Phase::Running, "a chunk follows the close of its generation");
        if !self.has_pending() {
            self.record_progress(now);
        }
        self.unsealed.add_closed_batch(patches.into(), self.file_size, 0);
    }

    /// Makes [`Self::send_records`] end the log with a close record.
    pub fn start_close(&mut self, now: Duration) {
        if self.phase == Phase::Running {
            if !self.has_pending() {
                self.record_progress(now);
            }
            self.phase = Phase::Closing;
        }
    }

    /// Returns the position of the close record, if it is sealed and every commit is durable.
    pub fn find_close_position(&self) -> Option<Position> {
        let Phase::Closed(position) = self.phase else { return None };
        (self.flushed_sequence == self.committed_sequence).then_some(position)
    }

    /// As [`Self::find_close_position`], once that record is durable.
    pub fn find_completed_close(&self) -> Option<Position> {
        self.find_close_position().filter(|_| self.pending.is_empty())
    }

    /// Loads the pending records' ends, and the buffer of the next commit, into the CPU's cache.
    pub fn prefetch_records(&self) {
        self.pending.prefetch();
        self.unsealed.prefetch_buffer();
    }

    fn record_progress(&mut self, now: Duration) {
        (self.last_progress, self.credit_wait) = (now, Duration::ZERO);
        self.declines = [None; SLOT_COUNT];
    }

    /// Allows the next `BURST_BYTES`.
    pub fn start_burst(&mut self) {
        self.burst_bytes = 0;
    }

    /// Sends and seals as much as the connections' credit allows, up to `BURST_BYTES`. `turn_slot`
    /// is the slot whose connection has given this session a turn.
    pub fn send_records(
        &mut self,
        turn_slot: Option<usize>,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let (mut turn_bytes, slot_count) = ([0; SLOT_COUNT], self.count_slots());
        if let Some(slot) = turn_slot {
            self.streams[slot].start_turn();
            turn_bytes[slot] = TURN_BYTES;
        }
        for (stream, turn_bytes) in self.streams[..slot_count].iter_mut().zip(&mut turn_bytes) {
            if stream.has_unsent(&self.pending) {
                let connection = &mut window.connections[stream.connection];
                stream.send_unsent(&self.pending, connection, turn_bytes, now, output);
            }
        }
        self.is_paced = false;
        while self.has_unsealed()
            && self.pending.count_records() < window.options.max_records_in_flight.max(1)
        {
            self.is_paced = self.burst_bytes >= BURST_BYTES;
            if self.is_paced || !self.send_next_record(&mut turn_bytes, window, now, output) {
                return;
            }
        }
    }

    /// Seals a record and sends it to the replicas that are ready, unless too few are. Returns
    /// whether it did. The other streams wait for their turns in both cases.
    #[inline]
    fn send_next_record(
        &mut self,
        turn_bytes: &mut [usize; SLOT_COUNT],
        Window { connections, options, .. }: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> bool {
        let pending_bytes = self.pending.count_patch_bytes() + self.unsealed.count_next_bytes();
        let is_bulk = pending_bytes > SMALL_WINDOW_BYTES;
        let class = if is_bulk { TrafficClass::Bulk } else { TrafficClass::Commit };
        let (mut ready, mut nodes) = ([0; SLOT_COUNT], [NodeId(0); SLOT_COUNT]);
        let (mut ready_count, mut vote_count, slot_count) = (0, 0, self.count_slots());
        for (slot, stream) in self.streams[..slot_count].iter_mut().enumerate() {
            let (connection, has_turn) =
                (&mut connections[stream.connection], turn_bytes[slot] > 0);
            if stream.is_ready((&self.pending, class), connection, has_turn, output) {
                (ready[ready_count], nodes[ready_count]) = (slot, connection.node);
                ready_count += 1;
                // The turns of two busy connections never coincide, so one suffices.
                vote_count += usize::from(stream.is_current()) * (1 + usize::from(has_turn));
            } else {
                let id = SessionId::from_nonce(self.pending.generation.nonce);
                stream.wait_for_turn(class, id, connection);
            }
        }
        if vote_count < 2 && !self.pending.is_empty() {
            count_branch("flusher: commits wait for a quorum's credit");
            return false;
        }
        let (record, charge) = self.seal_record(options.chunk_bytes);
        let patch_bytes = record.patches.len();
        // The record moves through the request, because the first clone of its patches allocates.
        let request = self.pending.build_append(record);
        // Without a ready node the list is empty, and the output still observes the record.
        output.send(&nodes[..ready_count], &request);
        let Request::Append { record, .. } = request else { unreachable!("built above") };
        self.pending.push(PendingRecord { record, charge, class });
        for &slot in &ready[..ready_count] {
            self.streams[slot].record_send(now);
            connections[self.streams[slot].connection].record_send(class, patch_bytes, now, output);
            turn_bytes[slot] = turn_bytes[slot].saturating_sub(patch_bytes);
        }
        self.burst_bytes += if is_bulk { patch_bytes } else { 0 };
        self.declared_index = self.get_flushed().index;
        true
    }

    /// Seals the next unsealed batch, the next chunk of a large one, or the close record. Also
    /// returns its charge.
    fn seal_record(&mut self, chunk_bytes: usize) -> (Record, usize) {
        let ((previous, sequence), generation) = (self.pending.get_last(), self.pending.generation);
        if self.unsealed.is_empty() {
            assert_eq!(sequence, self.committed_sequence, "a close record precedes a commit");
            let (kind, patches) = (RecordKind::Close, Bytes::new());
            let record =
                Record::seal(generation, previous, kind, sequence, self.file_size, patches);
            self.phase = Phase::Closed(record.get_position());
            return (record, 0);
        }
        let (kind, Batch { patches, file_size, commit_count, charge, .. }) =
            self.unsealed.take_record(chunk_bytes);
        let sequence = sequence + commit_count as u64;
        debug_assert!(sequence == self.committed_sequence || !self.unsealed.is_empty());
        (Record::seal(generation, previous, kind, sequence, file_size, patches), charge)
    }

    /// Counts an acknowledgement. Returns whether a record has become durable.
    pub fn handle_ack(
        &mut self,
        slot: usize,
        &Ack { head, incarnations, .. }: &Ack,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> Result<bool, StopReason> {
        let flushed = self.get_flushed();
        let is_consistent = match self.pending.find(head.index) {
            Some(pending) => pending.record.hash == head.hash,
            None => head.index < flushed.index || head == flushed,
        };
        if !is_consistent {
            let node = self.pending.route.get_nodes()[slot];
            return Err(StopReason::Contradiction { node, index: head.index });
        }
        self.streams[slot].handle_ack(head);
        self.acknowledged.merge(slot, head.index, incarnations, |old, new| *old = new.max(*old));
        if head.index <= flushed.index {
            return Ok(false);
        }
        let quorums = self.acknowledged.iter_quorums();
        let mut durable_index = quorums
            .map(|[(_, first), (_, second), (_, third)]| *first.min(second).min(third))
            .max();
        if has_bug(Bug::ResolveAtOneAck) {
            durable_index = Some(head.index);
        }
        let Some(durable_index) = durable_index.filter(|index| *index > flushed.index) else {
            return Ok(false);
        };
        let slot_count = self.count_slots();
        for index in self.pending.get_first_index()..=durable_index {
            let durable = self.pending.pop();
            self.released_bytes += durable.charge;
            self.flushed_sequence = durable.record.commit_sequence;
            for stream in self.streams[..slot_count].iter_mut().filter(|it| it.lacks_record(index))
            {
                let connection = &mut window.connections[stream.connection];
                stream.queue_durable((&self.pending, &durable), connection, now, output);
            }
        }
        self.record_progress(now);
        Ok(true)
    }

    /// Handles `Reply::Gap`. [`Self::send_records`] then sends what the replica in `slot` lacks.
    pub fn handle_gap(
        &mut self,
        slot: usize,
        gap: (Position, Option<u64>),
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let stream = &mut self.streams[slot];
        let connection = &mut window.connections[stream.connection];
        stream.handle_gap(gap, &self.pending, connection, now, output);
        // A gap without an end is from a replica that has begun to vote.
        let has_declined = self.declines[slot] == Some(Decline::Record) || stream.is_lagging();
        self.declines[slot] = (gap.1.is_some() && has_declined).then_some(Decline::Record);
    }

    /// Records that the replica in `slot` has dropped a record.
    pub fn handle_refusal(&mut self, slot: usize) {
        self.streams[slot].handle_refusal();
        self.declines[slot] = Some(Decline::Record);
    }

    /// Handles the end of the connection of `slot`, or a new one, whose replica is asked for its head.
    pub fn restart_stream(
        &mut self,
        slot: usize,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let index = window.get_connection_index(self.pending.route.get_nodes()[slot]);
        self.streams[slot] = Stream::new(index, self.pending.get_end_index());
        self.declines[slot] = None;
        self.streams[slot].request_head(&self.pending, &mut window.connections[index], now, output);
        if !window.connections[index].is_open {
            self.streams.iter_mut().for_each(Stream::stop_withholding);
        }
    }

    /// Asks the nodes of a later configuration epoch what they hold.
    pub fn change_route(
        &mut self,
        route: Route,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let (previous, streams) = (self.pending.route, std::mem::take(&mut self.streams));
        (self.pending.route, self.acknowledged) = (route, route.create_votes());
        self.declines = [None; SLOT_COUNT];
        for (slot, node) in route.get_nodes().iter().enumerate() {
            let Some(previous_slot) = previous.find_slot(*node) else {
                self.restart_stream(slot, window, now, output);
                continue;
            };
            self.streams[slot] = streams[previous_slot].clone();
            let connection = window.get_connection(*node);
            self.streams[slot].request_head(&self.pending, connection, now, output);
        }
    }

    /// Tells the replicas the durable head, unless they already know it.
    pub fn declare_durable(
        &mut self,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        if self.declared_index < self.get_flushed().index {
            self.declared_index = self.get_flushed().index;
            for stream in &self.streams[..self.count_slots()] {
                let connection = &mut window.connections[stream.connection];
                stream.declare_durable(&self.pending, connection, now, output);
            }
        }
    }

    /// Returns whether commits are pending and none has progressed for `duration`.
    pub fn is_stalled(&self, duration: Duration, now: Duration) -> bool {
        self.has_pending() && now.saturating_sub(self.last_progress) >= duration
    }

    /// As [`Self::is_stalled`], without the wait for the credit of a node that makes progress.
    pub fn has_timed_out(&self, timeout: Duration, now: Duration) -> bool {
        self.is_stalled(timeout.saturating_add(self.credit_wait), now)
    }

    /// Drops the records that are queued for a responsive replica, if another has failed and a third can
    /// supply them.
    fn clear_needed_queues(&self, Window { connections, .. }: &mut Window, now: Duration) {
        let streams = &self.streams[..self.count_slots()];
        let has_failed = |it: &Connection| !it.is_open || it.credits.is_overdue(now);
        if streams.iter().filter(|it| has_failed(&connections[it.connection])).count() != 1 {
            return;
        }
        let is_source = |slot: usize| {
            self.is_current(slot) && !has_failed(&connections[streams[slot].connection])
        };
        if (0..streams.len()).any(is_source) {
            for stream in streams {
                let connection = &mut connections[stream.connection];
                if stream.is_behind_queue(connection) && !has_failed(connection) {
                    connection.drop_queued_records();
                }
            }
        }
    }

    pub fn tick(&mut self, window: &mut Window, now: Duration, output: &mut impl ClientOutput) {
        self.start_burst();
        if !self.has_pending() {
            if now >= self.last_progress + DECLARE_DELAY {
                self.declare_durable(window, now, output);
            }
            return;
        }
        let previous_tick = std::mem::replace(&mut self.last_tick, now).max(self.last_progress);
        if self.is_stalled(MAX_QUEUE_WAIT, now) {
            self.clear_needed_queues(window, now);
        }
        // A recovery can repeat, so the time between its waits still counts.
        let recovery_wait = (self.credit_wait + now.saturating_sub(previous_tick))
            .min(now.saturating_sub(self.last_progress));
        for slot in 0..self.count_slots() {
            let connection = &mut window.connections[self.streams[slot].connection];
            if !self.is_stalled(connection.credits.get_timeout(), now)
                || !self.lacks_ack(slot, self.get_sealed_index())
            {
                continue;
            }
            // The credit of a node that has acknowledged the oldest record cannot end the stall.
            let is_vote_missing = self.lacks_ack(slot, self.pending.get_first_index());
            let stream = &mut self.streams[slot];
            let mut wait = Duration::ZERO;
            if is_vote_missing
                && stream.is_waiting_for_credit(&self.pending)
                && let Some(time) = connection.credits.get_last_reply_time()
            {
                wait = time.saturating_sub(self.last_progress);
            }
            if stream.is_recovery_waiting(connection) && !connection.credits.is_overdue(now) {
                wait = wait.max(recovery_wait);
            }
            if self.declines[slot].is_some() {
                wait = wait.min(window.options.durability_timeout);
            }
            self.credit_wait = self.credit_wait.max(wait);
            let decline =
                if stream.is_awaiting_head() { Decline::HeadRequest } else { Decline::Record };
            if stream.detect_loss(&self.pending, connection, now, output) {
                self.declines[slot] = self.declines[slot].max(Some(decline));
            }
            if !stream.is_withheld() {
                self.streams.iter_mut().for_each(Stream::stop_withholding);
            }
        }
    }
}

#[cfg(test)]
#[path = "flusher_tests.rs"]
mod tests;
