//! Copies from peers what a lagging or damaged log lacks.
//!
//! While a copy is in progress, the host's newer records wait in a buffer, so one copy suffices
//! however fast the head moves.
//!
//! ```text
//! Waiting --> Queued --> Requested --> complete
//!    ^          ^-----------+    more remains, or the source has failed
//!    +----------------------+    the source had nothing
//! ```
//!
//! [`copy_requests`](super::copy_requests) sends the queued copies, and
//! [`copy_replies`](super::copy_replies) installs them. Full copies for a joining, empty or damaged
//! replica are *paced*, unless a peer is down and hosts therefore depend on this replica. So is that of
//! a missed database, until a host uses it. The source limits the rate of the other copies; see
//! [`Pace`](super::Pace).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use pagegate_protocol::{
    CopyAssembler, DatabaseId, Generation, NodeId, Rank, Record, RecordKind, RoundTrip,
    count_record_bytes,
};

use super::copy_queue::{CopyQueue, Group};
use super::copy_replies::CopyReply;
use super::copy_sources::CopySources;
use super::copy_staging::Stage;
use super::database::{Database, Placement};
use super::{Databases, LogChange, ReplicaOutput};
use crate::instrumentation::count_branch;

/// The failed copies after which a target is dropped. Its records may have reached no peer.
pub(super) const MAX_TARGET_FAILURES: u32 = 6;
/// The limit of buffered records for one database.
const MAX_BUFFERED_RECORDS: usize = 1024;
/// What a copy of changes is assumed to take, until some have arrived.
const INITIAL_COPY_BYTES: u64 = 16 << 10;
/// The least time for which a log that lags behind a peer waits for each of the host's records.
const LAG_GRACE_PERIOD: Duration = Duration::from_secs(1);

/// What the next copy of a log waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Schedule {
    Waiting(Duration),
    Queued(Group),
    /// With the token of the request.
    Requested(u64),
    /// All pages have arrived, and are being written.
    Staging,
}

impl Default for Schedule {
    fn default() -> Self {
        Self::Waiting(Duration::ZERO)
    }
}

/// Why and how one log is catching up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct CatchUp {
    /// The rank below which the replica does not vote, since its restart.
    pub required: Option<Rank>,
    /// A higher rank that a host or a peer mentioned.
    pub target: Rank,
    /// The peer to ask next, and the file size that it reported.
    pub source: Option<NodeId>,
    pub file_size: u64,
    /// Whether the latest comparison found a peer's log with no pages, as after a delete.
    pub is_reported_empty: bool,
    /// The bytes of a copy that was deferred or dropped for lack of disk space, until that space exists.
    pub awaited_disk_bytes: Option<u64>,
    /// Records of one generation that arrived after a gap, by index, with their durable index.
    buffer: BTreeMap<u64, (Record, u64)>,
    /// Only [`Copies::set_schedule`] changes it.
    pub schedule: Schedule,
    /// The token of its first request.
    pub first_token: Option<u64>,
    /// The pieces that are not installed yet.
    pub assembler: Option<Box<CopyAssembler>>,
    pub stage: Option<Stage>,
    /// What the open request has achieved, once it has answered for this log.
    pub has_progressed: Option<bool>,
    /// Whether the peers agreed on a durable log of the `required` rank, so that it needs no comparison.
    pub is_settled: bool,
    /// Whether a host has asked for records that the log lacks.
    pub is_awaited: bool,
    /// Whether the log was empty at a request, so that all its copies together are a full one.
    pub was_empty: bool,
    /// Whether only a comparison found the lag, less than `LAG_GRACE_PERIOD` ago.
    pub is_unconfirmed: bool,
    /// If only comparisons found the lag, the time since which the host's next record is awaited.
    /// A copy of records that are queued on a slow link would slow that link further.
    awaited_since: Option<Duration>,
    pub failure_count: u32,
    /// The failures that must still follow before `target` may be dropped. A timeout does not show
    /// that its peer lacks the records, so each peer must answer after it.
    pub inconclusive_count: u32,
}

/// The node-wide state of catch-up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Copies {
    /// The databases that have a [`CatchUp`].
    pub lagging: BTreeSet<DatabaseId>,
    /// Those of them that have an assembler.
    pub begun: BTreeSet<DatabaseId>,
    /// Those that are [`Schedule::Waiting`].
    timers: BTreeSet<(Duration, DatabaseId)>,
    pub queue: CopyQueue,
    pub sources: CopySources,
    /// The replies that wait while the node is too overloaded to write them. They keep their credit.
    pub deferred_replies: VecDeque<(NodeId, CopyReply)>,
    /// The time up to which the paced requests have used the repair rate.
    pub next_paced_time: Duration,
    pub repair_bytes_per_s: Option<NonZeroU64>,
    /// The patches at which a copy goes to the disk.
    pub staging_bytes: Option<u64>,
    /// What recent copies took, while any log lags.
    mean_bytes: Option<u64>,
    /// The records that have arrived after a gap, in all databases.
    pub buffered_bytes: usize,
    pub max_buffered_bytes: Option<usize>,
    /// The time that lagging logs have waited for their hosts' records.
    append_delay: RoundTrip,
}

impl CatchUp {
    /// Returns until when the host's records in flight may still end the lag, given `grace_period`.
    pub fn get_grace_end(&self, grace_period: Duration) -> Option<Duration> {
        self.awaited_since.map(|time| time + grace_period)
    }

    /// Returns whether only comparisons found the lag, so that no host waits for the copy.
    pub fn is_unused(&self) -> bool {
        self.awaited_since.is_some()
    }

    /// Returns the index of the oldest buffered record, if it is of `generation`.
    pub fn find_buffered_index(&self, generation: Generation) -> Option<u64> {
        let (record, _) = self.buffer.values().next()?;
        (record.generation == generation).then(|| record.get_position().index)
    }

    /// Returns whether the oldest buffered record is a batch, so that its generation has started.
    pub fn has_buffered_batches(&self) -> bool {
        self.buffer.values().next().is_some_and(|(record, _)| record.kind.is_batch())
    }

    /// Returns whether a nearly full disk should still make the copy. Without it the database could
    /// not be opened, or its delete would free nothing.
    pub fn is_essential(&self) -> bool {
        let is_start =
            |(record, _): &(Record, u64)| matches!(record.kind, RecordKind::Start { .. });
        self.required.is_some() || self.is_reported_empty || self.buffer.values().any(is_start)
    }
}

impl Databases {
    pub fn find_catch_up(&mut self, id: DatabaseId) -> Option<&mut CatchUp> {
        self.get_mut(&id)?.catch_up.as_deref_mut()
    }
}

impl Copies {
    /// Records that a host's record of `rank` has reached a lagging log. One beyond the target, as
    /// that of the next owner, was not in flight and shows no delay.
    pub fn record_append(&mut self, catch_up: &mut CatchUp, rank: Rank, now: Duration) {
        if let Some(time) = catch_up.awaited_since.as_mut().filter(|_| rank <= catch_up.target) {
            self.append_delay.add_sample(now.saturating_sub(std::mem::replace(time, now)));
        }
    }

    /// Returns how long a log that lags behind a peer waits for the host's next record. A slow node
    /// gets the records of many databases in turn.
    pub fn get_grace_period(&self) -> Duration {
        LAG_GRACE_PERIOD.max(2 * self.append_delay.get_timeout())
    }

    fn raise_target<'a>(
        &mut self,
        database: &'a mut Database,
        target: Rank,
        first_time: Duration,
    ) -> &'a mut CatchUp {
        let catch_up = database.catch_up.get_or_insert_with(|| {
            self.lagging.insert(database.id);
            self.timers.insert((first_time, database.id));
            Box::new(CatchUp { schedule: Schedule::Waiting(first_time), ..CatchUp::default() })
        });
        catch_up.target = catch_up.target.max(target);
        catch_up
    }

    /// Starts or continues the catch-up of `database` towards `target`. A new catch-up makes its
    /// first copy at `first_time`, unless the log has reached `target` by then.
    pub fn add_target<'a>(
        &mut self,
        database: &'a mut Database,
        target: Rank,
        first_time: Duration,
    ) -> &'a mut CatchUp {
        let id = database.id;
        let catch_up = self.raise_target(database, target, first_time);
        catch_up.is_unconfirmed = false;
        if catch_up.awaited_since.take().is_some()
            && catch_up.failure_count == 0
            && matches!(catch_up.schedule, Schedule::Waiting(_))
        {
            self.set_schedule(id, catch_up, Schedule::Waiting(first_time));
        }
        catch_up
    }

    /// As [`Self::add_target`], for a lag that a comparison with a peer found. A new catch-up is not
    /// reported at once, because under load one replica always has a record first.
    pub fn add_unconfirmed_target<'a>(
        &mut self,
        database: &'a mut Database,
        target: Rank,
        now: Duration,
    ) -> &'a mut CatchUp {
        let is_new = database.catch_up.is_none();
        let catch_up = self.raise_target(database, target, now + LAG_GRACE_PERIOD);
        if is_new {
            (catch_up.is_unconfirmed, catch_up.awaited_since) = (true, Some(now));
        }
        catch_up
    }

    /// Keeps a record that arrived after a gap. Returns whether it is the first one kept.
    pub fn buffer_record(
        &mut self,
        database: &mut Database,
        record: Record,
        durable_index: u64,
        now: Duration,
    ) -> bool {
        let catch_up = self.add_target(database, record.get_head().get_rank(), now);
        while let Some(oldest) = catch_up.buffer.first_entry()
            && oldest.get().0.generation != record.generation
        {
            self.buffered_bytes -= count_record_bytes(&oldest.remove().0);
        }
        let is_first = catch_up.buffer.is_empty();
        self.buffered_bytes += count_record_bytes(&record);
        let mut removed = catch_up.buffer.insert(record.previous.index, (record, durable_index));
        if catch_up.buffer.len() > MAX_BUFFERED_RECORDS
            || self.max_buffered_bytes.is_some_and(|bytes| self.buffered_bytes > bytes)
        {
            removed = removed.or_else(|| catch_up.buffer.pop_first().map(|(_, entry)| entry));
        }
        self.buffered_bytes -= removed.map_or(0, |(record, _)| count_record_bytes(&record));
        is_first
    }

    /// Appends the buffered records that now apply, and ends the catch-up if it is complete.
    pub fn resume(&mut self, database: &mut Database, output: &mut impl ReplicaOutput) {
        let Some(mut catch_up) = database.catch_up.take() else { return };
        while let Some(entry) = catch_up.buffer.first_entry() {
            let record = &entry.get().0;
            let is_fenced = record.generation < database.log.get_promised();
            let placement = (!is_fenced).then(|| database.find_placement(record));
            if placement == Some(Placement::Gap) {
                break;
            }
            let (record, durable_index) = entry.remove();
            self.buffered_bytes -= count_record_bytes(&record);
            if placement == Some(Placement::Next) {
                count_branch("catch-up: buffered record appended");
                database.write(LogChange::Append { record, durable_index }, output);
            }
        }
        database.catch_up = Some(catch_up);
        self.end_if_complete(database);
    }

    /// Ends the catch-up of `database` if its log has reached each rank, and is intact.
    pub fn end_if_complete(&mut self, database: &mut Database) {
        let Some(catch_up) = &mut database.catch_up else { return };
        let rank = database.log.get_head().get_rank();
        catch_up.required.take_if(|required| rank >= *required);
        if catch_up.required.is_none()
            && rank >= catch_up.target
            && !database.log.pages.is_damaged()
        {
            self.cancel(database);
        }
    }

    /// Ends the catch-up of `database`, whether or not it is complete.
    pub fn cancel(&mut self, database: &mut Database) {
        let Some(mut catch_up) = database.catch_up.take() else { return };
        if let Schedule::Waiting(time) = catch_up.schedule {
            self.timers.remove(&(time, database.id));
        }
        self.discard_pieces(database.id, &mut catch_up);
        self.clear_buffer(&mut catch_up);
        self.lagging.remove(&database.id);
        if self.lagging.is_empty() {
            (self.queue, self.mean_bytes) = (CopyQueue::default(), None);
        }
    }

    /// The caller adds a log that is [`Schedule::Queued`] to its group.
    pub fn set_schedule(&mut self, id: DatabaseId, catch_up: &mut CatchUp, schedule: Schedule) {
        if let Schedule::Waiting(time) = std::mem::replace(&mut catch_up.schedule, schedule) {
            self.timers.remove(&(time, id));
        }
        catch_up.has_progressed = None;
        match schedule {
            Schedule::Waiting(time) => _ = self.timers.insert((time, id)),
            Schedule::Requested(token) => _ = catch_up.first_token.get_or_insert(token),
            Schedule::Queued(_) | Schedule::Staging => {}
        }
    }

    pub fn find_due_log(&self, now: Duration) -> Option<DatabaseId> {
        self.timers.first().filter(|(time, _)| *time <= now).map(|(_, id)| *id)
    }

    /// Ends the copy in progress. The storage engine then frees its stage.
    pub fn discard_pieces(&mut self, id: DatabaseId, catch_up: &mut CatchUp) {
        self.begun.remove(&id);
        (catch_up.assembler, catch_up.stage) = (None, None);
    }

    /// Returns what `byte_count` bytes of a full copy count towards the limit of
    /// [`ReplicaOutput::get_copy_limit_bytes`]. A staged copy is not written to the WAL too.
    pub fn compute_disk_charge(&self, file_size: u64, byte_count: u64) -> u64 {
        let is_staged = self.staging_bytes.is_some_and(|bytes| file_size >= bytes);
        if is_staged { byte_count / 2 } else { byte_count }
    }

    pub fn get_mean_bytes(&self) -> u64 {
        self.mean_bytes.unwrap_or(INITIAL_COPY_BYTES)
    }

    /// Records that the copies of one request took `mean_bytes` each.
    pub fn record_copy_size(&mut self, mean_bytes: u64) {
        if !self.lagging.is_empty() {
            self.mean_bytes = Some(self.get_mean_bytes().midpoint(mean_bytes));
        }
    }

    /// Returns the time that `byte_count` bytes take at the repair rate.
    pub fn compute_paced_time(&self, byte_count: u64) -> Duration {
        let rate = self.repair_bytes_per_s.unwrap_or(NonZeroU64::MAX);
        Duration::from_micros(byte_count.saturating_mul(1_000_000) / rate)
    }

    pub fn clear_buffer(&mut self, catch_up: &mut CatchUp) {
        let records = std::mem::take(&mut catch_up.buffer).into_values();
        self.buffered_bytes -=
            records.map(|(record, _)| count_record_bytes(&record)).sum::<usize>();
    }
}
