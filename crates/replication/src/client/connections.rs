//! What a client has sent on its connection to each node, and what waits for that connection's credit.
//!
//! Invariants:
//! 1. A record without a quorum stays in its flusher until it is sent. The flusher waits for a turn.
//! 2. A record that reaches its quorum first moves to the connection's bounded `queue`, and the later
//!    requests of its session follow it there.
//! 3. Nothing is sent twice while the node may still answer it; see [`Connection::is_settled`].
//! 4. Only records and `Sync` wait for credit. Every other request is sent at once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Index, IndexMut};
use std::time::Duration;

use pagegate_protocol::{NodeId, Request, SessionId};

use super::credit::{Credits, TrafficClass};
use super::map_refresh::STALL_INTERVAL;
use super::{ClientOptions, ClientOutput};
use crate::instrumentation::count_branch;

/// What a request costs beside its patches, in credit.
const REQUEST_OVERHEAD_BYTES: usize = 64;
/// The time between two exchanges of heads is at least this for each database of the first.
const EXCHANGE_INTERVAL_PER_DATABASE: Duration = Duration::from_micros(200);

fn count_patch_bytes(request: &Request) -> usize {
    match request {
        Request::Append { record, .. } => record.patches.len(),
        _ => 0,
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum QueueEntry {
    Request(TrafficClass, Request),
    /// A session with further records, which must follow its earlier entries.
    Turn(SessionId),
}

/// The number of entries that a connection's queue must have passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct QueuePosition(u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Connection {
    pub node: NodeId,
    /// It is true until the first attempt to connect fails, because sends are queued meanwhile.
    pub is_open: bool,
    pub credits: Credits,
    /// By class, the sessions that wait for credit.
    waiting: [VecDeque<SessionId>; 2],
    queue: VecDeque<QueueEntry>,
    queued_bytes: usize,
    /// Whether `queue` may hold a record.
    has_queued_records: bool,
    queue_limit_bytes: usize,
    popped_count: u64,
    /// The bytes that sessions have sent ahead of `queue`, in the class of its first entry. Each side
    /// gets half of that class's credit.
    queue_deficit_bytes: usize,
    /// The latest send time that a caller of [`Self::is_settled`] has awaited since the last tick.
    awaited_send_time: Option<Duration>,
    /// When the oldest repeated request that may be unanswered was sent.
    repeat_time: Option<Duration>,
    next_exchange: Duration,
    /// The databases that this tick has added to the exchange of heads.
    exchanged_count: u32,
}

impl Connection {
    fn new(node: NodeId, options: &ClientOptions) -> Self {
        Self {
            node,
            is_open: true,
            credits: Credits::new(options.credit_unit_bytes, options.max_credit_bytes),
            waiting: Default::default(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            has_queued_records: false,
            queue_limit_bytes: options.queue_limit_bytes,
            popped_count: 0,
            queue_deficit_bytes: 0,
            awaited_send_time: None,
            repeat_time: None,
            next_exchange: Duration::ZERO,
            exchanged_count: 0,
        }
    }

    /// Forgets the previous connection. The caller restarts the streams of its sessions.
    pub fn reset(&mut self, is_open: bool, now: Duration) {
        self.is_open = is_open;
        self.credits.reset(now);
        self.waiting = Default::default();
        self.popped_count += std::mem::take(&mut self.queue).len() as u64;
        (self.queued_bytes, self.queue_deficit_bytes) = (0, 0);
    }

    #[inline]
    pub fn has_passed(&self, position: QueuePosition) -> bool {
        self.popped_count >= position.0
    }

    #[inline]
    fn has_credit(&self, class: TrafficClass, output: &impl ClientOutput) -> bool {
        self.credits.has_credit(class) && output.accepts_records(self.node)
    }

    /// Returns whether a session whose earlier requests end at `position` may send one of `class`.
    #[inline]
    pub fn may_send(
        &self,
        (class, position): (TrafficClass, QueuePosition),
        has_turn: bool,
        output: &impl ClientOutput,
    ) -> bool {
        self.is_open
            && self.has_passed(position)
            && (has_turn || self.waiting[class as usize].is_empty())
            && self.has_credit(class, output)
    }

    /// Charges a request with `patch_bytes` that the caller has just sent.
    #[inline]
    pub fn record_send(
        &mut self,
        class: TrafficClass,
        patch_bytes: usize,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let bytes = patch_bytes + REQUEST_OVERHEAD_BYTES;
        if matches!(self.queue.front(), Some(QueueEntry::Request(first, _)) if *first == class) {
            self.queue_deficit_bytes += bytes;
        }
        if self.credits.charge(class, bytes, now) {
            self.request_credit(now, output);
        }
    }

    fn request_credit(&mut self, now: Duration, output: &mut impl ClientOutput) {
        let sequence = self.credits.start_request(now);
        output.send(&[self.node], &Request::GetCredit { sequence });
    }

    /// Gives `session` a turn once it may send; the parameters are those of [`Self::may_send`].
    pub fn add_waiter(&mut self, (class, position): (TrafficClass, QueuePosition), id: SessionId) {
        count_branch("credit: session waits");
        match self.has_passed(position) {
            true => self.waiting[class as usize].push_back(id),
            false => self.queue.push_back(QueueEntry::Turn(id)),
        }
    }

    /// Adds `request` to the queue and returns its position, unless that is full. A request without
    /// a record may use twice the limit.
    pub fn enqueue(
        &mut self,
        class: TrafficClass,
        request: Request,
        output: &mut impl ClientOutput,
    ) -> Option<QueuePosition> {
        let bytes = size_of::<QueueEntry>() + count_patch_bytes(&request);
        let has_space = match request {
            Request::Append { .. } => {
                self.queued_bytes + bytes <= self.queue_limit_bytes
                    && output.reserve_queue_bytes(bytes)
            }
            _ => self.queued_bytes <= 2 * self.queue_limit_bytes,
        };
        has_space.then(|| {
            self.queued_bytes += bytes;
            self.has_queued_records |= matches!(request, Request::Append { .. });
            self.queue.push_back(QueueEntry::Request(class, request));
            self.get_end_position()
        })
    }

    /// Removes the records from the queue. They have their quorum, and the node copies them from its peers
    /// once a later record or a comparison shows the gap.
    pub fn drop_queued_records(&mut self) {
        if std::mem::take(&mut self.has_queued_records) {
            count_branch("flusher: queued records dropped for a quorum");
            let (length, mut dropped_bytes) = (self.queue.len(), 0);
            self.queue.retain(|entry| {
                let QueueEntry::Request(_, Request::Append { record, .. }) = entry else {
                    return true;
                };
                dropped_bytes += size_of::<QueueEntry>() + record.patches.len();
                false
            });
            self.popped_count += (length - self.queue.len()) as u64;
            (self.queued_bytes, self.queue_deficit_bytes) = (self.queued_bytes - dropped_bytes, 0);
        }
    }

    /// Returns the position after the queue's last entry.
    pub fn get_end_position(&self) -> QueuePosition {
        QueuePosition(self.popped_count + self.queue.len() as u64)
    }

    /// Sends `request`, which has no record, after the entries up to `position`. If it has to wait,
    /// `position` becomes its own.
    pub fn send_in_order(
        &mut self,
        request: Request,
        position: &mut QueuePosition,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let class = TrafficClass::Commit;
        if !self.is_open {
            // It is lost, unless the caller has closed the link and opens it again for this request.
            output.send(&[self.node], &request);
        } else if self.may_send((class, *position), false, output) {
            output.send(&[self.node], &request);
            self.record_send(class, 0, now, output);
        } else if let Some(end) = self.enqueue(class, request, output) {
            *position = end;
        }
    }

    /// Sends the queue's share of the credit, and returns the next session that may send.
    pub fn pop_turn(&mut self, now: Duration, output: &mut impl ClientOutput) -> Option<SessionId> {
        loop {
            let is_due = |class: &TrafficClass| {
                !self.waiting[*class as usize].is_empty() && self.has_credit(*class, output)
            };
            let due_class = TrafficClass::ALL.into_iter().find(is_due);
            let may_pop = match self.queue.front() {
                Some(QueueEntry::Request(class, _)) => self.has_credit(*class, output),
                entry => entry.is_some(),
            };
            if !may_pop || due_class.is_some() && self.queue_deficit_bytes == 0 {
                return self.waiting[due_class? as usize].pop_front();
            }
            self.popped_count += 1;
            match self.queue.pop_front().expect("examined above") {
                QueueEntry::Turn(id) => return Some(id),
                QueueEntry::Request(class, request) => {
                    let (bytes, deficit_bytes) =
                        (count_patch_bytes(&request), self.queue_deficit_bytes);
                    self.queued_bytes -= size_of::<QueueEntry>() + bytes;
                    output.send(&[self.node], &request);
                    self.record_send(class, bytes, now, output);
                    self.queue_deficit_bytes =
                        deficit_bytes.saturating_sub(bytes + REQUEST_OVERHEAD_BYTES);
                }
            }
        }
    }

    /// Returns whether the requests of `send_time` have been answered or lost, so that repeating one
    /// adds to no queue. Otherwise the end of this tick makes sure that the node will say so.
    pub fn is_settled(&mut self, send_time: Duration) -> bool {
        let is_settled = self.credits.is_settled(send_time);
        if !is_settled {
            self.awaited_send_time = self.awaited_send_time.max(Some(send_time));
        }
        is_settled && self.is_open
    }

    /// Records a repeated request, unless earlier requests are expected to wait at the
    /// node for `STALL_INTERVAL`. Returns whether it did.
    fn admit_repeated_request(&mut self, now: Duration) -> bool {
        let round_trip = self.credits.get_round_trip().unwrap_or_default();
        let times = [self.repeat_time, self.credits.get_oldest_request_time()];
        let is_delayed = |time: &Duration| now.max(*time + round_trip) >= *time + STALL_INTERVAL;
        let mut delayed_times = times.into_iter().flatten().filter(is_delayed);
        if self.is_open && delayed_times.any(|time| !self.is_settled(time)) {
            return false;
        }
        self.repeat_time.take_if(|time| self.credits.is_settled(*time));
        self.repeat_time.get_or_insert(now);
        true
    }

    /// Adds a database to this tick's exchange of heads, if one is due. Returns whether it did.
    pub fn join_exchange(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_exchange;
        self.exchanged_count += u32::from(is_due);
        is_due
    }

    fn has_waiters(&self) -> bool {
        !self.queue.is_empty() || self.waiting.iter().any(|sessions| !sessions.is_empty())
    }

    /// Runs the connection's timers, after the sessions' ticks.
    pub fn tick(&mut self, now: Duration, output: &mut impl ClientOutput) {
        if let count @ 1.. = std::mem::take(&mut self.exchanged_count) {
            let interval = self.credits.get_timeout().max(count * EXCHANGE_INTERVAL_PER_DATABASE);
            self.next_exchange = now + interval;
        }
        let awaited =
            self.awaited_send_time.take().or(self.has_waiters().then_some(Duration::ZERO));
        if self.is_open && awaited.is_some_and(|time| self.credits.needs_request(time, now)) {
            self.request_credit(now, output);
        }
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
            self.has_queued_records = false;
        }
    }
}

/// Identifies a [`Connection`] without a lookup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ConnectionIndex(u32);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Connections {
    items: Vec<Connection>,
    indexes: BTreeMap<NodeId, ConnectionIndex>,
}

impl Connections {
    pub fn get_or_insert_index(
        &mut self,
        node: NodeId,
        options: &ClientOptions,
    ) -> ConnectionIndex {
        *self.indexes.entry(node).or_insert_with(|| {
            self.items.push(Connection::new(node, options));
            ConnectionIndex(self.items.len() as u32 - 1)
        })
    }

    /// Returns whether a repeated request, such as one for the map, may be sent to `node`, and records it.
    pub fn admit_repeated_request(&mut self, node: NodeId, now: Duration) -> bool {
        let index = self.indexes.get(&node).copied();
        index.is_none_or(|index| self[index].admit_repeated_request(now))
    }

    pub fn finish_map_request(&mut self, node: NodeId) {
        if let Some(index) = self.indexes.get(&node).copied() {
            self[index].repeat_time = None;
        }
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = ConnectionIndex> + use<> {
        (0..self.items.len() as u32).map(ConnectionIndex)
    }

    pub fn has_waiters(&self) -> bool {
        self.items.iter().any(Connection::has_waiters)
    }

    pub fn find_median_round_trip(&self) -> Option<Duration> {
        let mut round_trips: Vec<_> = self
            .items
            .iter()
            .filter_map(|connection| connection.credits.get_round_trip())
            .collect();
        round_trips.sort_unstable();
        round_trips.get(round_trips.len().checked_sub(1)? / 2).copied()
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.items.iter().map(|connection| connection.queued_bytes).sum()
    }
}

impl Index<ConnectionIndex> for Connections {
    type Output = Connection;

    #[inline]
    fn index(&self, index: ConnectionIndex) -> &Connection {
        &self.items[index.0 as usize]
    }
}

impl IndexMut<ConnectionIndex> for Connections {
    #[inline]
    fn index_mut(&mut self, index: ConnectionIndex) -> &mut Connection {
        &mut self.items[index.0 as usize]
    }
}
