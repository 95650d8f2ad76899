//! Copies from peers what a lagging or damaged log lacks.
//!
//! While a copy is in progress, the host's newer records wait in a buffer, so one copy suffices
//! however fast the head moves.
//!
//! Full copies for a joining, empty or damaged replica are *paced*, unless a peer is down and hosts
//! therefore depend on this replica. Copies of a log's recent changes are spaced by their estimated
//! size, so that thousands of them do not delay the peers' acknowledgements.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    DatabaseId, MAX_FILE_SIZE, NodeId, PullRequest, Rank, Record, RecordKind, Request, ShardId,
    Transfer, TransferAssembler, TransferPart,
};

use super::copy_sources::CopySources;
use super::database::{Database, Placement};
use super::{LogChange, Replica, ReplicaOutput, TICK_INTERVAL};
use crate::instrumentation::count_branch;

/// The estimated bytes of all copies in progress, and the least that one is assumed to take.
const PULL_BUDGET_BYTES: u64 = 128 << 20;
const MIN_PULL_BYTES: u64 = 2 << 20;
/// The same for the first copy of a log without pages, such as that of a deleted database.
const EMPTY_PULL_BYTES: u64 = 128 << 10;
/// The rate at which copies of recent changes start, and the estimated size of one record.
const CATCH_UP_BYTES_PER_S: u64 = 256 << 20;
const ESTIMATED_RECORD_BYTES: u64 = 200;
/// A smaller copy delays no other.
const MIN_SPACED_BYTES: u64 = 16 << 10;
/// The limits of buffered records, for the node and for one database.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
const MAX_BUFFERED_RECORDS: usize = 1024;
/// How long a peer may deliver no part of any copy before the request is assumed lost. It doubles
/// with each failure.
const LOSS_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a copy may receive no part from a peer that delivers others.
const PART_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_millis(25);
const DISK_SPACE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The failed copies after which a target is dropped. Its records may have reached no peer.
const MAX_TARGET_FAILURES: u32 = 6;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Pull {
    token: u64,
    node: NodeId,
    cost_bytes: u64,
    assembler: TransferAssembler,
    last_part: Duration,
    /// The whole transfer, while the node is too overloaded to write it.
    deferred: Option<Transfer>,
}

/// Why and how one log is catching up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct CatchUp {
    /// The rank below which the replica does not vote, since its restart.
    pub required: Option<Rank>,
    /// A higher rank that a host or a peer mentioned.
    target: Rank,
    /// The peer to ask next, and the file size that it reported.
    pub source: Option<NodeId>,
    pub file_size: u64,
    /// Whether the latest comparison found a peer's log with no pages, as after a delete.
    pub is_reported_empty: bool,
    /// Whether a copy was deferred or dropped for lack of disk space, and none has succeeded since.
    needs_disk_space: bool,
    /// Records of one generation that arrived after a gap, by index, with their durable index.
    buffer: BTreeMap<u64, (Record, u64)>,
    pull: Option<Pull>,
    /// Whether only a comparison found the lag, and the missing records may still be in flight.
    is_unconfirmed: bool,
    is_queued: bool,
    next_pull: Duration,
    failure_count: u32,
}

/// The node-wide state of catch-up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Pulls {
    /// The databases that have a [`CatchUp`].
    pub lagging: BTreeSet<DatabaseId>,
    /// Those of them that may be neither queued nor in progress. A tick visits only these.
    waiting: BTreeSet<DatabaseId>,
    pub sources: CopySources,
    queue: VecDeque<DatabaseId>,
    /// The copies that wait for `next_paced_pull`.
    paced_queue: VecDeque<DatabaseId>,
    next_paced_pull: Duration,
    /// The time before which no copy starts, and whether a queued one is waiting for it.
    next_start: Duration,
    is_start_awaited: bool,
    repair_bytes_per_s: Option<NonZeroU64>,
    by_token: BTreeMap<u64, DatabaseId>,
    cost_bytes: u64,
    buffered_bytes: usize,
}

impl CatchUp {
    /// Returns whether a nearly full disk should still make the copy. Without it the database could
    /// not be opened, or its delete would free nothing.
    fn is_essential(&self) -> bool {
        let is_start =
            |(record, _): &(Record, u64)| matches!(record.kind, RecordKind::Start { .. });
        self.required.is_some() || self.is_reported_empty || self.buffer.values().any(is_start)
    }
}

fn count_record_bytes(record: &Record) -> usize {
    size_of::<Record>() + record.patches.len()
}

impl Pulls {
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
        catch_up.is_unconfirmed = false;
        catch_up
    }

    /// As [`Self::add_target`], for a lag that a comparison with a peer found. A new catch-up is not
    /// reported before `first_pull`, because under load one replica always has a record first.
    pub fn add_unconfirmed_target<'a>(
        &mut self,
        database: &'a mut Database,
        target: Rank,
        first_pull: Duration,
    ) -> &'a mut CatchUp {
        let is_unconfirmed = database.catch_up.as_ref().is_none_or(|state| state.is_unconfirmed);
        let catch_up = self.add_target(database, target, first_pull);
        catch_up.is_unconfirmed = is_unconfirmed;
        catch_up
    }

    /// Queues a copy of a log for which a host is waiting, ahead of the others.
    pub fn add_urgent_target(&mut self, database: &mut Database, target: Rank, now: Duration) {
        let id = database.id;
        let catch_up = self.add_target(database, target, now);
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

    /// Lets each paced copy be classified again, after a peer went down.
    pub fn requeue_paced(&mut self) {
        self.queue.append(&mut self.paced_queue);
    }

    /// Removes the next copy to consider. The flag is whether it has waited in the paced queue.
    fn pop_queued(&mut self, now: Duration) -> Option<(DatabaseId, bool)> {
        if let Some(id) = self.queue.pop_front() {
            return Some((id, false));
        }
        (now >= self.next_paced_pull).then(|| Some((self.paced_queue.pop_front()?, true)))?
    }

    /// Delays the next copy after one of `bytes`. A late call is made up for; idle time is not.
    fn space_copies(&mut self, bytes: u64, now: Duration) {
        if bytes >= MIN_SPACED_BYTES {
            let start = if self.is_start_awaited { self.next_start } else { now };
            self.next_start =
                start + Duration::from_micros(bytes * 1_000_000 / CATCH_UP_BYTES_PER_S);
        }
    }

    fn clear_buffer(&mut self, catch_up: &mut CatchUp) {
        let records = std::mem::take(&mut catch_up.buffer).into_values();
        self.buffered_bytes -=
            records.map(|(record, _)| count_record_bytes(&record)).sum::<usize>();
    }

    fn end_pull(&mut self, catch_up: &mut CatchUp) -> Option<Pull> {
        let pull = catch_up.pull.take()?;
        self.by_token.remove(&pull.token);
        self.cost_bytes -= pull.cost_bytes;
        Some(pull)
    }
}

impl Replica {
    /// Limits the mean rate at which this node receives paced copies. By default it is unlimited.
    pub fn set_repair_rate(&mut self, bytes_per_s: NonZeroU64) {
        self.pulls.repair_bytes_per_s = Some(bytes_per_s);
    }

    /// Returns whether a log lags because the disk has no space for its copy.
    pub fn is_waiting_for_disk_space(&self) -> bool {
        let mut lagging = self.pulls.lagging.iter().filter_map(|id| self.databases.get(id));
        lagging.any(|database| database.catch_up.as_ref().is_some_and(|c| c.needs_disk_space))
    }

    /// Returns why the logs of `shard` are incomplete, if any is.
    pub(super) fn find_catch_up_condition(&self, shard: ShardId) -> Option<ShardCondition> {
        let is_confirmed = |id: &&DatabaseId| {
            self.databases[*id].catch_up.as_ref().is_some_and(|catch_up| !catch_up.is_unconfirmed)
        };
        let lagging = self.pulls.lagging.range(self.map.get_id_range(shard)).filter(is_confirmed);
        let has_no_source = |id: &&DatabaseId| {
            let database = &self.databases[*id];
            database.catch_up.as_ref().is_some_and(|catch_up| {
                (database.log.pages.is_damaged() || catch_up.required.is_some())
                    && catch_up.failure_count >= MAX_TARGET_FAILURES
                    && !catch_up.needs_disk_space
            })
        };
        match (lagging.clone().filter(has_no_source).count(), lagging.count()) {
            (_, 0) => None,
            (0, lagging_count) => Some(ShardCondition::CatchingUp(lagging_count as u32)),
            (failed_count, _) => Some(ShardCondition::NoIntactCopy(failed_count as u32)),
        }
    }

    /// Starts the queued copies that fit the budget.
    pub(super) fn start_pulls(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        while self.pulls.cost_bytes < PULL_BUDGET_BYTES
            && now >= self.pulls.next_start
            && !output.is_overloaded()
            && let Some((id, has_waited)) = self.pulls.pop_queued(now)
        {
            let Some(database) = self.databases.get_mut(&id) else { continue };
            let Some(catch_up) = database.catch_up.as_mut().filter(|state| state.is_queued) else {
                continue;
            };
            catch_up.is_queued = false;
            self.pulls.waiting.insert(id);
            let growth_bytes =
                catch_up.file_size.saturating_sub(database.log.get_file_size(u64::MAX));
            if output.is_disk_low() && !catch_up.is_essential()
                || growth_bytes > output.get_copy_limit_bytes()
            {
                count_branch("catch-up: copy deferred for disk space");
                catch_up.needs_disk_space = true;
                catch_up.next_pull = now + DISK_SPACE_RETRY_DELAY;
                continue;
            }
            let shard = &self.shards[&self.map.get_shard(id)];
            // Until the summaries arrive, the joining node does not know what a copy would cost.
            if shard.is_joining() && shard.get_vote().is_none() {
                continue;
            }
            let is_connected = |peer: &NodeId| self.last_heard.contains_key(peer);
            let connected = shard.iter_peers().filter(is_connected);
            let get_cost = |peer: &NodeId| {
                (self.pulls.sources.is_silent(*peer, now), Some(*peer) != catch_up.source)
            };
            let Some(node) = connected.min_by_key(get_cost) else {
                continue;
            };
            let log = &database.log;
            let mut request = PullRequest::default();
            // A damaged log alternates, because a peer may be able to send records but no pages.
            if !log.pages.is_damaged() || catch_up.failure_count % 4 >= 2 {
                request = log.build_pull_request();
            }
            let file_size = catch_up.file_size.max(log.get_base().file_size);
            let is_repair = log.pages.is_damaged() || !shard.is_recovered();
            if let Some(rate) = self.pulls.repair_bytes_per_s
                && is_repair
                && request.head.position.index == 0
                && shard.iter_required_peers().all(|peer| is_connected(&peer))
            {
                if !has_waited {
                    catch_up.is_queued = true;
                    self.pulls.paced_queue.push_back(id);
                    continue;
                }
                count_branch("catch-up: paced copy started");
                request.is_paced = true;
                let start = self.pulls.next_paced_pull.max(now.saturating_sub(TICK_INTERVAL));
                let duration = Duration::from_micros(file_size.saturating_mul(1_000_000) / rate);
                self.pulls.next_paced_pull = start + duration;
            }
            if request.head.position.index > 0 {
                let record_count = catch_up.target.1.saturating_sub(request.head.position.index);
                let bytes = record_count.saturating_mul(ESTIMATED_RECORD_BYTES);
                self.pulls.space_copies(bytes.min(file_size).min(MAX_FILE_SIZE), now);
            }
            let cost_bytes = match (request.base_index, file_size, catch_up.required) {
                // Only a summary, which sets `required`, proves that the size is 0.
                (0, 0, Some(_)) => EMPTY_PULL_BYTES,
                (0, ..) => MIN_PULL_BYTES.max(file_size),
                _ => MIN_PULL_BYTES,
            };
            self.last_token += 1;
            let (token, assembler) = (self.last_token, TransferAssembler::default());
            catch_up.pull =
                Some(Pull { token, node, cost_bytes, assembler, last_part: now, deferred: None });
            self.pulls.waiting.remove(&id);
            self.pulls.by_token.insert(token, id);
            self.pulls.cost_bytes += cost_bytes;
            output.send_request(node, &Request::Pull { database: id, token, request });
        }
        self.pulls.is_start_awaited = now < self.pulls.next_start && !self.pulls.queue.is_empty();
    }

    /// Handles a part of the copy `token`, or with `None` its failure.
    pub(super) fn handle_transfer(
        &mut self,
        token: u64,
        part: Option<TransferPart>,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let Some(pull) = self.find_pull(token).filter(|pull| pull.deferred.is_none()) else {
            return;
        };
        let (node, result) = (pull.node, part.map(|part| pull.assembler.add_part(part)));
        pull.last_part = now;
        match result {
            Some(None) => {}
            Some(transfer) if output.is_overloaded() => {
                count_branch("catch-up: copy deferred by overload");
                pull.deferred = transfer;
            }
            transfer => self.finish_pull(token, transfer.flatten(), now, output),
        }
        self.pulls.sources.record_part(node, now);
        self.start_pulls(now, output);
    }

    fn find_pull(&mut self, token: u64) -> Option<&mut Pull> {
        let database = self.databases.get_mut(self.pulls.by_token.get(&token)?)?;
        database.catch_up.as_mut()?.pull.as_mut()
    }

    /// Installs the result of the copy `token`. Without one, the next copy asks another peer.
    fn finish_pull(
        &mut self,
        token: u64,
        transfer: Option<Transfer>,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let id = self.pulls.by_token[&token];
        let shard = &self.shards[&self.map.get_shard(id)];
        let database = self.databases.get_mut(&id).expect("a pull has a database");
        let is_too_large = transfer
            .as_ref()
            .is_some_and(|it| it.count_bytes() as u64 > output.get_copy_limit_bytes());
        let has_progressed = transfer.is_some_and(|transfer| {
            !is_too_large && transfer.is_valid() && database.install_transfer(transfer, output)
        });
        self.pulls.waiting.insert(id);
        let catch_up = database.catch_up.as_mut().expect("a pull has a catch-up");
        let node = self.pulls.end_pull(catch_up).expect("found above").node;
        catch_up.needs_disk_space = !has_progressed && (catch_up.needs_disk_space || is_too_large);
        if has_progressed {
            (catch_up.failure_count, catch_up.next_pull) = (0, now);
            catch_up.source = Some(node);
        } else {
            count_branch("catch-up: copy brought nothing");
            catch_up.failure_count += 1;
            catch_up.next_pull = now + RETRY_DELAY * (1 << catch_up.failure_count.min(6));
            catch_up.source = {
                let later_peers = shard.iter_peers().skip_while(|peer| *peer != node).skip(1);
                let mut peers = later_peers.chain(shard.iter_peers());
                peers.find(|peer| *peer != node && self.last_heard.contains_key(peer))
            };
            if catch_up.failure_count >= MAX_TARGET_FAILURES {
                catch_up.target = Rank::default();
                self.pulls.clear_buffer(catch_up);
            }
        }
        self.pulls.resume(database, output);
        if has_progressed {
            self.changed_logs.add(database);
            database.acknowledge(shard.get_vote(), output);
        }
    }

    /// Moves or fails the copies that make no progress, and queues those that are due.
    pub(super) fn tick_pulls(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        for (token, id) in self.pulls.by_token.clone() {
            self.tick_pull(token, id, now, output);
        }
        let Pulls { waiting, queue, .. } = &mut self.pulls;
        waiting.retain(|id| {
            let catch_up = self.databases.get_mut(id).and_then(|state| state.catch_up.as_mut());
            let catch_up = catch_up.expect("a waiting database has a catch-up");
            if !catch_up.is_queued && now >= catch_up.next_pull {
                (catch_up.is_queued, catch_up.is_unconfirmed) = (true, false);
                queue.push_back(*id);
            }
            !catch_up.is_queued
        });
        self.start_pulls(now, output);
    }

    fn tick_pull(
        &mut self,
        token: u64,
        id: DatabaseId,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let catch_up = self.databases.get_mut(&id).and_then(|state| state.catch_up.as_mut());
        let catch_up = catch_up.expect("by_token lists the pulls in progress");
        let pull = catch_up.pull.as_mut().expect("by_token lists the pulls in progress");
        if pull.deferred.is_some() {
            if let Some(transfer) = pull.deferred.take_if(|_| !output.is_overloaded()) {
                self.finish_pull(token, Some(transfer), now, output);
            }
            return;
        }
        let (node, last_part, sources) = (pull.node, pull.last_part, &self.pulls.sources);
        let is_working =
            |peer| self.last_heard.contains_key(&peer) && !sources.is_silent(peer, now);
        let mut peers = self.shards[&self.map.get_shard(id)].iter_peers();
        let last_heard = self.last_heard.get(&node).copied();
        let loss_timeout = LOSS_TIMEOUT * (1 << catch_up.failure_count.min(4));
        if last_heard.is_none() || !is_working(node) && peers.any(is_working) {
            // The peer has failed, and not this copy, so it continues without a backoff.
            count_branch("catch-up: copy moved from a failed peer");
            self.pulls.end_pull(catch_up);
            catch_up.is_queued = true;
            self.pulls.queue.push_front(id);
        } else if now >= last_part + PART_TIMEOUT
            || now >= last_part.max(sources.get_last_part(node)) + loss_timeout
        {
            count_branch("catch-up: copy timed out");
            self.finish_pull(token, None, now, output);
        } else if self.pulls.sources.take_ping(node, last_part.max(last_heard.unwrap_or(now)), now)
        {
            self.request_map(node, output);
        }
    }
}
