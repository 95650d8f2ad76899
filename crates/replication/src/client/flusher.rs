//! One generation's outgoing log: seals commits into records, sends them and counts the
//! acknowledgements.
//!
//! Invariants:
//! 1. `queue` is a hash chain, and a record in it never changes.
//! 2. `flushed` advances only to an index that a crash-consistent quorum of one configuration epoch
//!    acknowledged in this generation. The first record is the start record, so nothing older is
//!    counted without it.
//! 3. The charges of `queue` and `unsealed`, plus the bytes released, equal the commits' charges.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_protocol::{
    Generation, Incarnations, Position, Record, RecordKind, Request, SLOT_COUNT,
};

use super::read_scheduler::ReadScheduler;
use super::route::Route;
use super::unsealed::{Batch, UnsealedCommits};
use super::{ClientOptions, ClientOutput, StopReason};
use crate::Votes;
use crate::instrumentation::{Bug, count_branch, has_bug};

/// How long records may stay unacknowledged before the replicas are asked what they hold.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The least time between two resends to one replica.
const RESEND_INTERVAL: Duration = Duration::from_millis(200);
/// How long an idle flusher waits before it declares its durable head, which lets replicas fold it.
const DECLARE_DELAY: Duration = Duration::from_secs(1);
/// The bytes in flight below which a database is exempt from the shared bulk window.
const SMALL_WINDOW_BYTES: usize = 32 << 10;
/// The most bytes that one database has in flight. If a node or its link is slower than the sender,
/// all of them queue ahead of the other databases' records. It allows 80 MiB/s at 25 ms.
const MAX_WINDOW_BYTES: usize = 2 << 20;
/// A commit of more than this many chunks is a batch of its own.
const MAX_COPIED_CHUNK_COUNT: usize = 4;
/// The bytes beyond the small window that a database sends between two flushes. Other databases'
/// records queue behind them, on the host and in each node's WAL.
const BURST_BYTES: usize = 128 << 10;

/// How long a close record may stay unacknowledged after the last commit has become durable.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Running,
    /// The close record follows the unsealed commits.
    Closing,
    /// The close record is sealed, at this position.
    Closed(Position),
}

/// The flow control that all sessions of a client share.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Window {
    pub options: ClientOptions,
    pub in_flight_bytes: usize,
    pub reads: ReadScheduler,
}

impl Window {
    pub fn new(options: ClientOptions) -> Self {
        Self { options, in_flight_bytes: 0, reads: ReadScheduler::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct QueuedRecord {
    record: Record,
    charge: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Flusher {
    route: Route,
    generation: Generation,
    unsealed: UnsealedCommits,
    committed_sequence: u64,
    /// The file size after the last commit.
    file_size: u64,
    phase: Phase,
    /// The sealed records that are not yet durable. The first `sent_count` are in flight.
    /// Only the start record is ever queued before it is sent.
    queue: VecDeque<QueuedRecord>,
    sent_count: usize,
    in_flight_bytes: usize,
    /// The last durable record of this generation; index 0 until the start record is durable.
    flushed: Position,
    flushed_sequence: u64,
    declared_index: u64,
    released_bytes: usize,
    /// Whether the last [`Self::send_records`] stopped at `BURST_BYTES` with its window open.
    pub is_paced: bool,
    /// What counts towards `BURST_BYTES`. Acknowledgements do not reset it, because they arrive in
    /// groups and would release the whole window at once.
    burst_bytes: usize,
    acknowledged: Votes<u64>,
    last_progress: Duration,
    next_probe: Duration,
    next_resend: [Duration; SLOT_COUNT],
}

impl Flusher {
    /// Creates the flusher of `start`'s generation. [`Self::send_records`] sends `start`.
    pub fn new(route: Route, start: Record, now: Duration) -> Self {
        Self {
            route,
            generation: start.generation,
            unsealed: UnsealedCommits::default(),
            committed_sequence: start.commit_sequence,
            file_size: start.file_size,
            phase: Phase::Running,
            sent_count: 0,
            in_flight_bytes: 0,
            flushed: Position::default(),
            flushed_sequence: start.commit_sequence,
            declared_index: 0,
            released_bytes: 0,
            is_paced: false,
            burst_bytes: 0,
            acknowledged: route.create_votes(),
            last_progress: now,
            next_probe: now + PROBE_INTERVAL,
            next_resend: [Duration::ZERO; SLOT_COUNT],
            queue: VecDeque::from([QueuedRecord { record: start, charge: 0 }]),
        }
    }

    pub fn get_generation(&self) -> Generation {
        self.generation
    }

    pub fn get_flushed(&self) -> Position {
        self.flushed
    }

    pub fn get_committed_sequence(&self) -> u64 {
        self.committed_sequence
    }

    pub fn get_flushed_sequence(&self) -> u64 {
        self.flushed_sequence
    }

    pub fn get_in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    /// Returns whether the replica in `slot` is known to hold everything that is flushed.
    pub fn is_current(&self, slot: usize) -> bool {
        self.acknowledged.get_current(slot).is_some_and(|index| *index >= self.flushed.index)
    }

    /// Returns whether the replica in `slot` has yet to acknowledge a record that was sent.
    pub fn is_behind(&self, slot: usize) -> bool {
        self.lacks_ack(slot, self.get_sent_index())
    }

    /// Returns whether the replica in `slot` has yet to acknowledge the record at `index`.
    pub fn lacks_ack(&self, slot: usize, index: u64) -> bool {
        self.acknowledged.get_current(slot).is_none_or(|acknowledged| *acknowledged < index)
    }

    fn has_pending(&self) -> bool {
        !self.queue.is_empty() || !self.unsealed.is_empty() || self.phase == Phase::Closing
    }

    pub fn is_idle(&self) -> bool {
        !self.has_pending() && self.declared_index == self.flushed.index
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
            self.unsealed.add_large_commit(patches.into_owned().into(), file_size);
        } else {
            self.released_bytes += self.unsealed.add_commit(&patches, file_size);
        }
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

    /// As [`Self::find_close_position`], once that record is durable or has timed out.
    pub fn find_completed_close(&self, now: Duration) -> Option<Position> {
        self.find_close_position()
            .filter(|_| self.queue.is_empty() || self.has_timed_out(CLOSE_TIMEOUT, now))
    }

    /// Loads both ends of the queue, and the buffer of the next commit, into the CPU's cache.
    pub fn prefetch_records(&self) {
        if let (Some(first), Some(last)) = (self.queue.front(), self.queue.back()) {
            AddressRange::from_value(first).prefetch();
            AddressRange::from_value(last).extend(0, size_of::<QueuedRecord>()).prefetch();
        }
        self.unsealed.prefetch_buffer();
    }

    fn record_progress(&mut self, now: Duration) {
        self.last_progress = now;
        self.next_probe = now + PROBE_INTERVAL;
    }

    /// Allows the next `BURST_BYTES`.
    pub fn start_burst(&mut self) {
        self.burst_bytes = 0;
    }

    /// Seals and sends as much as the window allows, up to `BURST_BYTES`.
    pub fn send_records(&mut self, window: &mut Window, output: &mut impl ClientOutput) {
        self.is_paced = false;
        while self.is_window_open(window) {
            let next = match self.queue.remove(self.sent_count) {
                Some(start) => start,
                None if self.unsealed.is_empty() => match self.phase {
                    Phase::Closing => self.seal_close_record(),
                    _ => return,
                },
                None if self.burst_bytes >= BURST_BYTES => {
                    self.is_paced = true;
                    return;
                }
                None => self.seal_record(window.options.chunk_bytes),
            };
            self.send_record(next, window, output);
        }
    }

    /// Sends the successor of the records in flight, and appends it to `queue`.
    fn send_record(
        &mut self,
        QueuedRecord { record, charge }: QueuedRecord,
        window: &mut Window,
        output: &mut impl ClientOutput,
    ) {
        debug_assert_eq!(self.sent_count, self.queue.len());
        self.in_flight_bytes += record.patches.len();
        window.in_flight_bytes += record.patches.len();
        if self.in_flight_bytes > SMALL_WINDOW_BYTES {
            self.burst_bytes += record.patches.len();
        }
        // The record moves through the request, because the first clone of its patches allocates.
        let request = self.build_append(record);
        output.send(self.route.get_nodes(), &request);
        let Request::Append { record, .. } = request else { unreachable!("built above") };
        self.queue.push_back(QueuedRecord { record, charge });
        self.sent_count += 1;
        self.declared_index = self.flushed.index;
    }

    fn is_window_open(&self, window: &Window) -> bool {
        let bulk_bytes = window.options.bulk_window_bytes;
        self.sent_count == 0
            || self.sent_count < window.options.max_records_in_flight
                && (self.in_flight_bytes < SMALL_WINDOW_BYTES
                    || self.in_flight_bytes < MAX_WINDOW_BYTES.min(bulk_bytes / 4)
                        && window.in_flight_bytes < bulk_bytes)
    }

    /// Seals the next unsealed batch, or the next chunk of a large one, as the successor of `queue`.
    fn seal_record(&mut self, chunk_bytes: usize) -> QueuedRecord {
        let (kind, Batch { patches, file_size, commit_count, charge }) =
            self.unsealed.take_record(chunk_bytes);
        let (previous, previous_sequence) = self.get_last_sealed();
        let sequence = previous_sequence + commit_count as u64;
        debug_assert_eq!(sequence == self.committed_sequence, self.unsealed.is_empty());
        let record = Record::seal(self.generation, previous, kind, sequence, file_size, patches);
        QueuedRecord { record, charge }
    }

    fn seal_close_record(&mut self) -> QueuedRecord {
        let (previous, sequence) = self.get_last_sealed();
        assert_eq!(sequence, self.committed_sequence, "a close record precedes a commit");
        let (kind, patches) = (RecordKind::Close, Bytes::new());
        let record =
            Record::seal(self.generation, previous, kind, sequence, self.file_size, patches);
        self.phase = Phase::Closed(record.get_position());
        QueuedRecord { record, charge: 0 }
    }

    /// Returns the position and the commit sequence of the last sealed record.
    fn get_last_sealed(&self) -> (Position, u64) {
        match self.queue.back() {
            Some(last) => (last.record.get_position(), last.record.commit_sequence),
            None => (self.flushed, self.flushed_sequence),
        }
    }

    fn build_append(&self, record: Record) -> Request {
        let (database, config_epoch) = (self.route.database, self.route.get_config_epoch());
        Request::Append { database, config_epoch, record, durable_index: self.flushed.index }
    }

    pub fn get_sent_index(&self) -> u64 {
        match self.queue.front() {
            Some(first) => first.record.previous.index + self.sent_count as u64,
            None => self.flushed.index,
        }
    }

    fn build_sync(&self) -> Request {
        Request::Sync {
            database: self.route.database,
            config_epoch: self.route.get_config_epoch(),
            generation: self.generation,
            sent_index: self.get_sent_index(),
            durable_index: self.flushed.index,
        }
    }

    /// Returns the record in flight at `index`.
    fn find_sent(&self, index: u64) -> Option<&Record> {
        let offset = index.checked_sub(self.queue.front()?.record.get_position().index)?;
        (offset < self.sent_count as u64).then(|| &self.queue[offset as usize].record)
    }

    /// Counts an acknowledgement. Returns whether `flushed` advanced.
    pub fn handle_ack(
        &mut self,
        slot: usize,
        head: Position,
        incarnations: Incarnations,
        window: &mut Window,
        now: Duration,
    ) -> Result<bool, StopReason> {
        let is_consistent = match self.find_sent(head.index) {
            Some(record) => record.hash == head.hash,
            None => head.index < self.flushed.index || head == self.flushed,
        };
        if !is_consistent {
            let node = self.route.get_nodes()[slot];
            return Err(StopReason::Contradiction { node, index: head.index });
        }
        self.acknowledged.merge(slot, head.index, incarnations, |old, new| *old = new.max(*old));
        if head.index <= self.flushed.index {
            return Ok(false);
        }
        let quorums = self.acknowledged.iter_quorums();
        let mut durable_index = quorums
            .map(|[(_, first), (_, second), (_, third)]| *first.min(second).min(third))
            .max();
        if has_bug(Bug::ResolveAtOneAck) {
            durable_index = Some(head.index);
        }
        let Some(durable_index) = durable_index.filter(|index| *index > self.flushed.index) else {
            return Ok(false);
        };
        while self.flushed.index < durable_index {
            let QueuedRecord { record, charge } =
                self.queue.pop_front().expect("acknowledged records are in flight");
            self.sent_count -= 1;
            self.in_flight_bytes -= record.patches.len();
            window.in_flight_bytes -= record.patches.len();
            self.released_bytes += charge;
            self.flushed = record.get_position();
            self.flushed_sequence = record.commit_sequence;
        }
        self.record_progress(now);
        Ok(true)
    }

    /// Resends to `slot` the records in flight that follow its `head`. The replica obtains the
    /// records that are already freed from its peers.
    pub fn handle_gap(
        &mut self,
        slot: usize,
        head: Position,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        if now < self.next_resend[slot] {
            return;
        }
        self.next_resend[slot] = now + RESEND_INTERVAL;
        if self.sent_count == 0 && head == Position::default() {
            // The connection may not know the generation, and no resend would introduce it.
            return self.route.send_to_slot(slot, &self.build_sync(), output);
        }
        let is_held = self.find_sent(head.index).is_some_and(|record| record.hash == head.hash);
        for QueuedRecord { record, .. } in self.queue.iter().take(self.sent_count) {
            if is_held && record.previous.index < head.index {
                continue;
            }
            count_branch("flusher: record resent");
            let mut record = record.clone();
            if has_bug(Bug::ResendDifferentBytes) {
                let Record { generation, previous, kind, commit_sequence, file_size, .. } = record;
                let patches = Bytes::new();
                record =
                    Record::seal(generation, previous, kind, commit_sequence, file_size, patches);
            }
            self.route.send_to_slot(slot, &self.build_append(record), output);
        }
    }

    /// Asks a reconnected replica what it holds. It also learns where to send a fence notice.
    pub fn handle_reconnect(&mut self, slot: usize, output: &mut impl ClientOutput) {
        self.next_resend[slot] = Duration::ZERO;
        self.route.send_to_slot(slot, &self.build_sync(), output);
    }

    /// Asks the nodes of a later configuration epoch what they hold.
    pub fn change_route(&mut self, route: Route, output: &mut impl ClientOutput) {
        self.route = route;
        self.acknowledged = route.create_votes();
        self.next_resend = Default::default();
        output.send(route.get_nodes(), &self.build_sync());
    }

    /// Tells the replicas the durable head, unless they already know it.
    pub fn declare_durable(&mut self, output: &mut impl ClientOutput) {
        if self.declared_index < self.flushed.index {
            self.declared_index = self.flushed.index;
            output.send(self.route.get_nodes(), &self.build_sync());
        }
    }

    /// Returns whether commits are pending and none has progressed for `timeout`.
    pub fn has_timed_out(&self, timeout: Duration, now: Duration) -> bool {
        self.has_pending() && now.saturating_sub(self.last_progress) >= timeout
    }

    pub fn tick(&mut self, now: Duration, output: &mut impl ClientOutput) {
        self.start_burst();
        if !self.has_pending() {
            if now >= self.last_progress + DECLARE_DELAY {
                self.declare_durable(output);
            }
        } else if now >= self.next_probe {
            count_branch("flusher: probe sent");
            self.next_probe = now + PROBE_INTERVAL;
            self.route.send_where(|slot| self.is_behind(slot), &self.build_sync(), output);
        }
    }
}

#[cfg(test)]
#[path = "flusher_tests.rs"]
mod tests;
