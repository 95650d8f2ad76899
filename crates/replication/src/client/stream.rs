//! One generation's records on their way to one replica.
//!
//! Invariants:
//! 1. The records before `next_index` were sent, queued for the connection, or lost with it. Only
//!    records with a quorum are withheld.
//! 2. A record is sent again only after the replica has reported it missing, and at most once for
//!    each exchange of heads.
//! 3. The replica's head is requested only after it has answered or lost all earlier requests.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use pagegate_protocol::{Position, Record, RecordKind, SessionId};

use super::ClientOutput;
use super::connections::{Connection, ConnectionIndex, QueuePosition};
use super::credit::TrafficClass;
use super::pending::{PendingRecord, PendingRecords};
use crate::instrumentation::{Bug, count_branch, has_bug};

/// A replica that has explained its missing vote reports the end of that condition by itself. In
/// case that reply is lost, it is asked again after this many timeouts.
const LAGGING_TIMEOUT_COUNT: u32 = 4;

/// What is known of the replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum ReplicaState {
    /// It acknowledges the records that it receives.
    #[default]
    Current,
    /// It has been asked for its head, or is being sent the records that it lacks.
    Recovering,
    /// It has said that it cannot vote yet: it refuses records, or needs some from its peers.
    Lagging,
    /// It was too slow for the connection's queue. It gets no record until it acknowledges this
    /// index, which it copies from its peers, or until a quorum needs it.
    Withheld(u64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Stream {
    pub connection: ConnectionIndex,
    state: ReplicaState,
    /// Whether the connection will give the session a turn.
    is_waiting: bool,
    next_index: u64,
    /// The records to send again. Its start only rises until the next exchange of heads.
    missing: Range<u64>,
    /// The end of this stream's entries in the connection's queue.
    queue_position: QueuePosition,
    /// When the last request was sent. `None` if it has left the queue at an unknown time.
    send_time: Option<Duration>,
}

impl Stream {
    pub fn new(connection: ConnectionIndex, next_index: u64) -> Self {
        Self { connection, next_index, ..Self::default() }
    }

    pub fn is_withheld(&self) -> bool {
        matches!(self.state, ReplicaState::Withheld(_))
    }

    pub fn is_current(&self) -> bool {
        self.state == ReplicaState::Current
    }

    pub fn is_lagging(&self) -> bool {
        self.state == ReplicaState::Lagging
    }

    /// Returns whether a record waits for its first send.
    pub fn is_waiting_for_credit(&self, pending: &PendingRecords) -> bool {
        self.is_waiting && self.next_index < pending.get_end_index()
    }

    /// Returns whether the stream's records must follow earlier ones in the connection's queue.
    pub fn is_behind_queue(&self, connection: &Connection) -> bool {
        !connection.has_passed(self.queue_position)
    }

    /// Returns whether the replica has not answered [`Self::request_head`], which resets `missing`.
    pub fn is_awaiting_head(&self) -> bool {
        self.state == ReplicaState::Recovering && self.missing == (0..0)
    }

    /// Returns whether the request for the replica's head, or a resend, waits for credit.
    pub fn is_recovery_waiting(&self, connection: &Connection) -> bool {
        self.state == ReplicaState::Recovering
            && (self.is_waiting || !connection.has_passed(self.queue_position))
    }

    #[inline]
    pub fn has_unsent(&self, pending: &PendingRecords) -> bool {
        (self.next_index < pending.get_end_index() || !self.missing.is_empty())
            && !self.is_withheld()
    }

    /// Returns whether the next record to be sealed may be sent at once, if it is of `class`.
    #[inline]
    pub fn is_ready(
        &self,
        (pending, class): (&PendingRecords, TrafficClass),
        connection: &Connection,
        has_turn: bool,
        output: &impl ClientOutput,
    ) -> bool {
        !self.has_unsent(pending)
            && !self.is_withheld()
            && connection.may_send((class, self.queue_position), has_turn, output)
    }

    /// Records that the record at `next_index` was sent.
    #[inline]
    pub fn record_send(&mut self, now: Duration) {
        (self.next_index, self.send_time) = (self.next_index + 1, Some(now));
    }

    pub fn start_turn(&mut self) {
        self.is_waiting = false;
    }

    /// Asks `connection` for a turn to send a record of `class`.
    pub fn wait_for_turn(
        &mut self,
        class: TrafficClass,
        id: SessionId,
        connection: &mut Connection,
    ) {
        if connection.is_open
            && !self.is_withheld()
            && !std::mem::replace(&mut self.is_waiting, true)
        {
            connection.add_waiter((class, self.queue_position), id);
        }
    }

    /// Sends the sealed records that the replica lacks, as far as the credit allows, and waits for
    /// more. A session that has its turn passes the other waiting ones with up to `turn_bytes`.
    pub fn send_unsent(
        &mut self,
        pending: &PendingRecords,
        connection: &mut Connection,
        turn_bytes: &mut usize,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        if !connection.is_open {
            (self.next_index, self.missing) = (pending.get_end_index(), 0..0);
        }
        while self.has_unsent(pending) && !self.is_waiting {
            let is_resend = !self.missing.is_empty();
            let index = if is_resend { self.missing.start } else { self.next_index };
            let PendingRecord { record, class, .. } =
                pending.find(index).expect("an unsent record is pending");
            // An open waits behind no record of another session.
            if !matches!(record.kind, RecordKind::Start { .. })
                && !connection.may_send((*class, self.queue_position), *turn_bytes > 0, output)
            {
                let id = SessionId::from_nonce(pending.generation.nonce);
                return self.wait_for_turn(*class, id, connection);
            }
            if is_resend {
                count_branch("flusher: record resent");
                output.resend(connection.node, &pending.build_append(copy_for_resend(record)));
                (self.missing.start, self.send_time) = (index + 1, Some(now));
            } else {
                output.send(&[connection.node], &pending.build_append(record.clone()));
                self.record_send(now);
            }
            connection.record_send(*class, record.patches.len(), now, output);
            *turn_bytes = turn_bytes.saturating_sub(record.patches.len());
        }
    }

    /// Returns whether the record at `index` has yet to be sent, for the first time or again.
    #[inline]
    pub fn lacks_record(&self, index: u64) -> bool {
        index >= self.next_index || self.missing.contains(&index)
    }

    /// Moves `durable`, which has just left `pending` without having been sent, to the connection's
    /// queue. If that is full, the replica is told once, and copies the record from its peers.
    pub fn queue_durable(
        &mut self,
        (pending, durable): (&PendingRecords, &PendingRecord),
        connection: &mut Connection,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let index = durable.record.get_position().index;
        self.skip_records(index);
        if self.is_withheld() || !connection.is_open {
            return;
        }
        self.send_time = None;
        let mut record = durable.record.clone();
        if durable.class == TrafficClass::Bulk {
            // A chunk would keep the memory of its whole batch, which the backlog no longer counts.
            record.patches = Bytes::copy_from_slice(&record.patches);
        }
        let request = pending.build_append(record);
        if let Some(position) = connection.enqueue(durable.class, request, output) {
            count_branch("flusher: durable record queued for a slow node");
            self.queue_position = position;
        } else {
            count_branch("flusher: records withheld from a slow node");
            self.state = ReplicaState::Withheld(index);
            connection.send_in_order(
                pending.build_sync(index),
                &mut self.queue_position,
                now,
                output,
            );
        }
    }

    /// Sends no record up to `index` any more.
    #[inline]
    fn skip_records(&mut self, index: u64) {
        self.next_index = self.next_index.max(index + 1);
        self.missing.start = self.missing.start.max(index + 1);
    }

    #[inline]
    pub fn handle_ack(&mut self, head: Position) {
        self.skip_records(head.index);
        if !matches!(self.state, ReplicaState::Withheld(index) if head.index < index) {
            self.state = ReplicaState::Current;
        }
    }

    /// Handles `Reply::Gap`. The replica copies the records that are no longer pending from its peers.
    pub fn handle_gap(
        &mut self,
        (head, end_index): (Position, Option<u64>),
        pending: &PendingRecords,
        connection: &mut Connection,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        if self.is_withheld() {
            return;
        }
        let can_extend = pending.can_extend(head);
        let first_index = if can_extend { head.index + 1 } else { pending.get_first_index() };
        let end = end_index.unwrap_or(u64::MAX).min(self.next_index);
        self.missing = self.missing.start.max(first_index)..self.missing.end.max(end);
        if end_index.is_some() {
            self.state = if can_extend { ReplicaState::Recovering } else { ReplicaState::Lagging };
        } else if self.missing.is_empty() && self.state != ReplicaState::Recovering {
            // No resend tells the replica what it has dropped.
            self.request_head(pending, connection, now, output);
        } else {
            self.state = ReplicaState::Recovering;
        }
    }

    /// Records that the replica has dropped a record, and has said why.
    pub fn handle_refusal(&mut self) {
        if !self.is_withheld() {
            (self.state, self.missing) = (ReplicaState::Lagging, 0..0);
        }
    }

    /// Sends records again, because a quorum may need this replica.
    pub fn stop_withholding(&mut self) {
        if self.is_withheld() && !has_bug(Bug::WithholdFromQuorum) {
            count_branch("flusher: withheld node needed for a quorum");
            self.state = ReplicaState::Lagging;
        }
    }

    /// Declares the durable index, after the records that were sent.
    pub fn declare_durable(
        &self,
        pending: &PendingRecords,
        connection: &mut Connection,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        // Later records may overtake it.
        let mut position = self.queue_position;
        connection.send_in_order(
            pending.build_sync(self.next_index - 1),
            &mut position,
            now,
            output,
        );
    }

    /// Asks the replica what it holds. It also learns where to send a fence notice.
    pub fn request_head(
        &mut self,
        pending: &PendingRecords,
        connection: &mut Connection,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        (self.state, self.missing) = (ReplicaState::Recovering, 0..0);
        let request = pending.build_sync(self.next_index - 1);
        connection.send_in_order(request, &mut self.queue_position, now, output);
        self.send_time = connection.has_passed(self.queue_position).then_some(now);
    }

    /// Joins the connection's next exchange of heads, if the replica has answered or lost every
    /// request. The caller lacks its vote. Returns whether it did.
    pub fn detect_loss(
        &mut self,
        pending: &PendingRecords,
        connection: &mut Connection,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> bool {
        if self.has_unsent(pending)
            || self.is_withheld()
            || !connection.has_passed(self.queue_position)
        {
            return false;
        }
        let send_time = *self.send_time.get_or_insert(now);
        let delay = LAGGING_TIMEOUT_COUNT * connection.credits.get_timeout();
        if (!self.is_lagging() || now >= send_time + delay)
            && (connection.is_settled(send_time) || has_bug(Bug::ExchangeBeforeSettlement))
            && connection.join_exchange(now)
            && !has_bug(Bug::IgnoreLostReply)
        {
            count_branch("flusher: head requested after a loss");
            self.request_head(pending, connection, now, output);
            return true;
        }
        false
    }
}

fn copy_for_resend(record: &Record) -> Record {
    if !has_bug(Bug::ResendDifferentBytes) {
        return record.clone();
    }
    let Record { generation, previous, kind, commit_sequence, file_size, .. } = record.clone();
    Record::seal(generation, previous, kind, commit_sequence, file_size, Bytes::new())
}
