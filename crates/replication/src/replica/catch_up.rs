//! Copies from peers what a lagging or damaged log lacks.
//!
//! While a copy is in progress, the host's newer records wait in a buffer, so one copy suffices
//! however fast the head moves.
//!
//! Full copies for a joining, empty or damaged replica are *paced*, unless a peer is down and hosts
//! therefore depend on this replica. So is that of a missed database, until a host uses it. The source limits the rate of the other copies; see
//! [`Pace`](super::Pace).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use pagegate_protocol::{
    DatabaseId, Generation, NodeId, Rank, Record, RecordKind, RoundTrip, Transfer,
    TransferAssembler,
};

use super::copy_sources::CopySources;
use super::database::{Database, Placement};
use super::{LogChange, ReplicaOutput};
use crate::instrumentation::count_branch;

/// The estimated bytes of the paced copies in progress, and those of all others.
const PULL_BUDGET_BYTES: u64 = 128 << 20;
/// The failed copies after which a target is dropped. Its records may have reached no peer.
pub(super) const MAX_TARGET_FAILURES: u32 = 6;
/// The limits of buffered records, for the node and for one database.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
const MAX_BUFFERED_RECORDS: usize = 1024;
const MAX_ABANDONED_COUNT: usize = 1024;
/// The least time for which a log that lags behind a peer waits for each of the host's records.
const LAG_GRACE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Pull {
    pub token: u64,
    pub node: NodeId,
    pub cost_bytes: u64,
    pub assembler: TransferAssembler,
    pub last_part: Duration,
    /// The newest token of this node when the copy was requested, or last received a part.
    pub last_part_token: u64,
    /// When the source was first found to have delivered a copy with a newer token than that.
    pub overtaken_since: Option<Duration>,
    pub part_count: u32,
    pub is_paced: bool,
    /// Whether the copy's size is unknown, because it applies on stored pages or no peer has reported it.
    pub is_partial: bool,
    /// The whole transfer, while the node is too overloaded to write it.
    pub deferred: Option<Transfer>,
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
    pub pull: Option<Pull>,
    /// An earlier copy that is overdue; see [`pull_timeouts`](super::pull_timeouts).
    pub suspended: Option<Pull>,
    /// Whether only a comparison found the lag, less than `LAG_GRACE_PERIOD` ago.
    pub is_unconfirmed: bool,
    /// If only comparisons found the lag, the time since which the host's next record is awaited.
    /// A copy of records that are queued on a slow link would slow that link further.
    awaited_since: Option<Duration>,
    pub is_queued: bool,
    pub next_pull: Duration,
    pub failure_count: u32,
    /// The failures that must still follow before `target` may be dropped. A timeout does not show
    /// that its peer lacks the records, so each peer must answer after it.
    pub inconclusive_count: u32,
}

/// The node-wide state of catch-up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Pulls {
    /// The databases that have a [`CatchUp`].
    pub lagging: BTreeSet<DatabaseId>,
    /// Those of them that may be neither queued nor in progress. A tick visits only these.
    pub waiting: BTreeSet<DatabaseId>,
    pub sources: CopySources,
    pub queue: VecDeque<DatabaseId>,
    /// The copies that wait for `next_paced_pull`.
    pub paced_queue: VecDeque<DatabaseId>,
    pub next_paced_pull: Duration,
    pub repair_bytes_per_s: Option<NonZeroU64>,
    pub by_token: BTreeMap<u64, DatabaseId>,
    /// The estimated bytes of the copies in progress, by `Pull::is_paced`. A slow paced copy thus
    /// delays none for which a host waits.
    pub cost_bytes: [u64; 2],
    /// What recent partial copies took, while any log lags.
    pub partial_copy_bytes: Option<u64>,
    /// The copies that were given up and that their sources may still send, by token.
    pub abandoned: BTreeMap<u64, DatabaseId>,
    buffered_bytes: usize,
    /// The time that lagging logs have waited for their hosts' records.
    append_delay: RoundTrip,
}

impl CatchUp {
    /// Returns whether the host's records in flight may still end the lag, given `grace_period`.
    pub fn awaits_host(&self, grace_period: Duration, now: Duration) -> bool {
        self.awaited_since.is_some_and(|time| now < time + grace_period)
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

fn count_record_bytes(record: &Record) -> usize {
    size_of::<Record>() + record.patches.len()
}

impl Pulls {
    /// Records that a record of the host has reached a lagging log.
    pub fn record_append(&mut self, catch_up: &mut CatchUp, now: Duration) {
        if let Some(time) = &mut catch_up.awaited_since {
            self.append_delay.add_sample(now.saturating_sub(std::mem::replace(time, now)));
        }
    }

    /// Returns how long a log that lags behind a peer waits for the host's next record. A slow node
    /// gets the records of many databases in turn.
    pub fn get_grace_period(&self) -> Duration {
        LAG_GRACE_PERIOD.max(2 * self.append_delay.get_timeout())
    }

    /// Starts or continues the catch-up of `database` towards `target`. A new catch-up makes its
    /// first copy at `first_pull`, unless the log has reached `target` by then.
    pub fn add_target<'a>(
        &mut self,
        database: &'a mut Database,
        target: Rank,
        first_pull: Duration,
    ) -> &'a mut CatchUp {
        let catch_up = database.catch_up.get_or_insert_with(|| {
            self.lagging.insert(database.id);
            self.waiting.insert(database.id);
            Box::new(CatchUp { next_pull: first_pull, ..CatchUp::default() })
        });
        catch_up.target = catch_up.target.max(target);
        (catch_up.is_unconfirmed, catch_up.awaited_since) = (false, None);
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
        let first_pull = now + LAG_GRACE_PERIOD;
        let previous = database.catch_up.as_ref().map(|it| (it.is_unconfirmed, it.awaited_since));
        let catch_up = self.add_target(database, target, first_pull);
        (catch_up.is_unconfirmed, catch_up.awaited_since) = previous.unwrap_or((true, Some(now)));
        catch_up
    }

    /// Queues a copy of a log for which a host is waiting, ahead of the others.
    pub fn add_urgent_target(&mut self, database: &mut Database, target: Rank, now: Duration) {
        let id = database.id;
        let may_be_paced = database.log.get_head().position.index == 0
            && database.catch_up.as_ref().is_some_and(|catch_up| catch_up.is_unused());
        let catch_up = self.add_target(database, target, now);
        if may_be_paced {
            if let Some(token) = catch_up.pull.as_ref().filter(|it| it.is_paced).map(|it| it.token)
            {
                self.end_pull(catch_up);
                self.add_abandoned(token, id);
            }
            // Its entry in either queue no longer counts.
            catch_up.is_queued = false;
            self.waiting.extend(catch_up.pull.is_none().then_some(id));
        }
        if catch_up.pull.is_none() && !catch_up.is_queued && catch_up.failure_count == 0 {
            catch_up.is_queued = true;
            self.waiting.remove(&id);
            self.queue.push_front(id);
        }
    }

    /// Keeps a record that arrived after a gap. Returns whether it is the first one kept.
    pub fn buffer_record(
        &mut self,
        database: &mut Database,
        record: Record,
        durable_index: u64,
        now: Duration,
    ) -> bool {
        self.add_urgent_target(database, record.get_head().get_rank(), now);
        let catch_up = database.catch_up.as_mut().expect("added above");
        while let Some(oldest) = catch_up.buffer.first_entry()
            && oldest.get().0.generation != record.generation
        {
            self.buffered_bytes -= count_record_bytes(&oldest.remove().0);
        }
        let is_first = catch_up.buffer.is_empty();
        self.buffered_bytes += count_record_bytes(&record);
        let mut removed = catch_up.buffer.insert(record.previous.index, (record, durable_index));
        if catch_up.buffer.len() > MAX_BUFFERED_RECORDS || self.buffered_bytes > MAX_BUFFERED_BYTES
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
        let rank = database.log.get_head().get_rank();
        catch_up.required.take_if(|required| rank >= *required);
        if catch_up.required.is_some() || rank < catch_up.target || database.log.pages.is_damaged()
        {
            database.catch_up = Some(catch_up);
        } else {
            self.end_pull(&mut catch_up);
            self.clear_buffer(&mut catch_up);
            self.lagging.remove(&database.id);
            self.waiting.remove(&database.id);
        }
    }

    /// Ends the catch-up of `database`, whether or not it is complete.
    pub fn cancel(&mut self, database: &mut Database) {
        if let Some(mut catch_up) = database.catch_up.take() {
            self.end_pull(&mut catch_up);
            self.clear_buffer(&mut catch_up);
            self.lagging.remove(&database.id);
            self.waiting.remove(&database.id);
        }
    }

    pub fn add_abandoned(&mut self, token: u64, id: DatabaseId) {
        self.abandoned.insert(token, id);
        if self.abandoned.len() > MAX_ABANDONED_COUNT {
            self.abandoned.pop_first();
        }
    }

    /// Lets each paced copy be classified again, after a peer went down.
    pub fn requeue_paced(&mut self) {
        self.queue.append(&mut self.paced_queue);
    }

    /// Removes the next copy to consider, if its budget allows. The flag is whether it has waited in
    /// the paced queue.
    pub fn pop_queued(&mut self, now: Duration) -> Option<(DatabaseId, bool)> {
        let [has_budget, has_paced_budget] = self.cost_bytes.map(|bytes| bytes < PULL_BUDGET_BYTES);
        if let Some(id) = self.queue.pop_front_if(|_| has_budget) {
            return Some((id, false));
        }
        let is_due = has_budget && has_paced_budget && now >= self.next_paced_pull;
        self.paced_queue.pop_front_if(|_| is_due).map(|id| (id, true))
    }

    pub fn clear_buffer(&mut self, catch_up: &mut CatchUp) {
        let records = std::mem::take(&mut catch_up.buffer).into_values();
        self.buffered_bytes -=
            records.map(|(record, _)| count_record_bytes(&record)).sum::<usize>();
    }

    /// Makes `pull` the copy of the log `id`, which has none.
    pub fn begin_pull(&mut self, id: DatabaseId, catch_up: &mut CatchUp, pull: Pull) {
        self.waiting.remove(&id);
        self.by_token.insert(pull.token, id);
        self.cost_bytes[usize::from(pull.is_paced)] += pull.cost_bytes;
        self.sources.add_owed_bytes(pull.node, pull.cost_bytes);
        assert!(catch_up.pull.replace(pull).is_none(), "a log has two copies in progress");
    }

    pub fn end_pull(&mut self, catch_up: &mut CatchUp) -> Option<Pull> {
        let pull = catch_up.pull.take()?;
        self.by_token.remove(&pull.token);
        self.cost_bytes[usize::from(pull.is_paced)] -= pull.cost_bytes;
        self.sources.remove_owed_bytes(pull.node, pull.cost_bytes);
        Some(pull)
    }
}
