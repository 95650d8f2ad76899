//! Asks the peers for the queued copies, many logs in each request, within the credit of each source.
//!
//! The receiver paces its sources: a request states the bytes that it may be answered with, and those
//! count against a window until its last reply is installed. So the copies in memory are bounded by the
//! windows, whatever the sizes of the databases are.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use pagegate_protocol::{CopyRequest, DatabaseId, MAX_COPIED_LOG_COUNT, NodeId, Request};

use super::catch_up::Schedule;
use super::copy_queue::{Group, Priority};
use super::copy_sources::{Lane, OpenRequest};
use super::{REPLY_BYTES, Replica, ReplicaOutput, TICK_INTERVAL};
use crate::instrumentation::count_branch;

const DISK_SPACE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// While its full copy does not fit, a damaged log asks for one only once in this many attempts.
const ATTEMPTS_PER_OVERSIZED_COPY: u32 = 32;
/// The logs that a group of awaited copies sends in its turn.
const AWAITED_TURN_COUNT: usize = 4;
/// The logs that one tick queues, which bounds the time for which it stops commits.
const MAX_DUE_COUNT: usize = 4096;
/// What a copy is assumed to take beside the pages of its file.
const LOG_OVERHEAD_BYTES: u64 = 512;
/// A paced request takes the bytes of this fraction of a second, or those of one reply.
const PACED_REQUESTS_PER_S: u64 = 8;

/// A request that takes further logs.
struct Batch {
    token: u64,
    logs: Vec<CopyRequest>,
    estimated_bytes: u64,
    failure_count: u32,
}

type Batches = BTreeMap<(NodeId, Lane), Batch>;

impl Replica {
    /// Limits the mean rate at which this node receives paced copies. By default it is unlimited.
    pub fn set_repair_rate(&mut self, bytes_per_s: NonZeroU64) {
        self.copies.repair_bytes_per_s = Some(bytes_per_s);
    }

    /// Lowers the most bytes of one request for copies. The windows are multiples of that.
    pub fn set_copy_request_bytes(&mut self, byte_count: u64) {
        self.copies.sources.set_request_bytes(byte_count);
    }

    /// Returns the group of the lagging log `id`.
    pub(super) fn classify_copy(&self, id: DatabaseId) -> Group {
        let (database, shard) = (&self.databases[&id], self.map.get_shard(id));
        let catch_up = database.catch_up.as_ref().expect("the log is lagging");
        let (is_empty, is_damaged) =
            (database.log.get_head().position.index == 0, database.log.pages.is_damaged());
        let priority = match (catch_up.is_awaited, catch_up.assembler.is_some()) {
            (true, true) => Priority::AwaitedAndBegun,
            (true, false) => Priority::Awaited,
            (false, true) => Priority::Begun,
            (false, false) => Priority::Background,
        };
        // Any peer has most of a log that a host is writing, or of one that is copied whole.
        let is_on_any_peer = catch_up.failure_count == 0
            && catch_up.assembler.is_none()
            && (catch_up.has_buffered_batches() || is_empty && catch_up.file_size > 0);
        let is_repair = is_damaged
            || (is_empty || catch_up.was_empty)
                && (!self.shards[&shard].is_recovered()
                    || catch_up.is_unused() && catch_up.file_size > 0);
        let source = catch_up.source.filter(|_| !is_on_any_peer);
        Group { priority, shard, is_repair, source, has_failed: catch_up.failure_count > 0 }
    }

    /// Queues the copy of the lagging log `id`, with `is_first` ahead of the others of its group.
    pub(super) fn queue_copy(&mut self, id: DatabaseId, is_first: bool) {
        let group = self.classify_copy(id);
        let catch_up = self.databases.find_catch_up(id).expect("the log is lagging");
        if catch_up.awaits_disk() {
            self.copies.set_schedule(id, catch_up, Schedule::Staging);
        } else if catch_up.schedule != Schedule::Queued(group) {
            self.copies.set_schedule(id, catch_up, Schedule::Queued(group));
            match is_first {
                true => self.copies.queue.push_front(group, id),
                false => self.copies.queue.push(group, id),
            }
        }
    }

    /// Moves the copy of the lagging log `id`, for which a host has begun to wait, ahead of the others.
    pub(super) fn prioritize_copy(
        &mut self,
        id: DatabaseId,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let catch_up = self.databases.find_catch_up(id).expect("the log is lagging");
        if std::mem::replace(&mut catch_up.is_awaited, true) {
            return;
        }
        let is_due = match (catch_up.schedule, catch_up.failure_count) {
            (Schedule::Waiting(_), failure_count) => failure_count == 0,
            (Schedule::Queued(_), _) => true,
            (Schedule::Staging, _) => false,
            (Schedule::Requested(token), _) => {
                self.copies.sources.find_request(token).is_some_and(|it| it.lane == Lane::Paced)
                    && !self.classify_copy(id).is_repair
            }
        };
        if is_due {
            // Otherwise the next reply or tick sends it, together with those that arrive until then.
            let is_first = self.copies.queue.count_groups(Priority::Awaited) == 0;
            self.queue_copy(id, false);
            if is_first {
                self.request_copies_of(&Priority::ALL[..2], now, output);
            }
        }
    }

    /// Lets the lagging log `id` wait, if the disk has no space for its copy. Returns whether it does.
    fn defer_for_disk_space(
        &mut self,
        id: DatabaseId,
        now: Duration,
        output: &impl ReplicaOutput,
    ) -> bool {
        let limit_bytes = output.get_copy_limit_bytes(self.is_learner(self.map.get_shard(id)));
        let database = self.databases.get_mut(&id).expect("the log is lagging");
        let catch_up = database.catch_up.as_mut().expect("the log is lagging");
        let own_bytes = database.log.get_file_size(u64::MAX);
        let growth_bytes = match (&catch_up.assembler, own_bytes) {
            // Each piece is checked as it arrives.
            (Some(_), _) => 0,
            (None, 0) => self.copies.compute_disk_charge(catch_up.file_size, catch_up.file_size),
            (None, _) => catch_up.file_size.saturating_sub(own_bytes),
        };
        let is_deferred =
            output.is_disk_low() && !catch_up.is_essential() || growth_bytes > limit_bytes;
        if is_deferred {
            count_branch("catch-up: copy deferred for disk space");
            catch_up.awaited_disk_bytes = catch_up.awaited_disk_bytes.max(Some(growth_bytes));
            self.copies.set_schedule(id, catch_up, Schedule::Waiting(now + DISK_SPACE_RETRY_DELAY));
        } else {
            catch_up.awaited_disk_bytes.take_if(|bytes| *bytes <= limit_bytes);
        }
        is_deferred
    }

    /// Queues the copies whose time has come.
    pub(super) fn queue_due_copies(&mut self, now: Duration, output: &impl ReplicaOutput) {
        let grace_period = self.copies.get_grace_period();
        for _ in 0..MAX_DUE_COUNT {
            let Some(id) = self.copies.find_due_log(now) else { break };
            let catch_up = self.databases.find_catch_up(id).expect("a waiting log is lagging");
            catch_up.is_unconfirmed = false;
            match catch_up.get_grace_end(grace_period).filter(|end| now < *end) {
                Some(end) => self.copies.set_schedule(id, catch_up, Schedule::Waiting(end)),
                None if self.defer_for_disk_space(id, now, output) => {}
                None => self.queue_copy(id, false),
            }
        }
    }

    /// Sends the queued copies for which there is credit.
    pub(super) fn request_copies(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        self.request_copies_of(&Priority::ALL, now, output);
    }

    fn request_copies_of(
        &mut self,
        priorities: &[Priority],
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        if output.is_overloaded()
            || !self.copies.deferred_replies.is_empty()
            || self.is_staging_behind()
        {
            return;
        }
        let mut batches = Batches::new();
        for &priority in priorities {
            let (mut previous, mut blocked_count) = (None, 0);
            while blocked_count < self.copies.queue.count_groups(priority)
                && let Some(group) = self.copies.queue.find_next_group(priority, previous)
            {
                previous = Some(group);
                blocked_count += 1;
                if let Some(route) = self.select_route(group, &batches, now) {
                    self.fill_batch(group, route, &mut batches, now, output);
                    blocked_count = 0;
                }
            }
        }
        for (route, batch) in batches.into_iter().filter(|(_, batch)| !batch.logs.is_empty()) {
            self.send_batch(route, batch, now, output);
        }
    }

    /// Returns the source and the lane of the next copies of `group`, unless none has credit.
    fn select_route(
        &self,
        group: Group,
        batches: &Batches,
        now: Duration,
    ) -> Option<(NodeId, Lane)> {
        // The copies of a shard that this node has left are cancelled, and only have to leave the queue.
        let Some(shard) = self.shards.get(&group.shard) else {
            return Some((self.node, Lane::Background));
        };
        // Until the summaries arrive, the joining node does not know what a copy would cost. During
        // its probe, a node does not know whether its peers have its history.
        if shard.is_joining() && shard.get_vote().is_none() || shard.is_probing() {
            return None;
        }
        let is_paced = group.is_repair
            && self.copies.repair_bytes_per_s.is_some()
            && shard.iter_required_peers().all(|peer| self.is_peer_working(peer));
        let lane = match group.priority.is_awaited() {
            _ if is_paced => Lane::Paced,
            true => Lane::Awaited,
            false => Lane::Background,
        };
        let sources = &self.copies.sources;
        let connected = shard.iter_peers().filter(|peer| self.last_heard.contains_key(peer));
        let get_rank = |&peer: &NodeId| {
            let is_slow = self.is_slow_source(peer, now);
            let is_named = Some(peer) == group.source && (group.has_failed || !is_slow);
            (sources.is_silent(peer, now), !is_named, is_slow, shard.is_leaving(peer))
        };
        let best_rank = connected.clone().map(|peer| get_rank(&peer)).min()?;
        let has_credit = |peer: &NodeId| {
            batches.contains_key(&(*peer, lane))
                || sources.has_credit(*peer, lane)
                    && (!is_paced || now >= self.copies.next_paced_time)
        };
        let peers = connected.filter(|peer| get_rank(peer) == best_rank).filter(has_credit);
        Some((peers.min_by_key(|peer| sources.count_owed_bytes(*peer))?, lane))
    }

    fn get_request_limit_bytes(&self, lane: Lane) -> u64 {
        let rate = self.copies.repair_bytes_per_s.filter(|_| lane == Lane::Paced);
        let paced_bytes = rate.map_or(u64::MAX, |rate| rate.get().div_ceil(PACED_REQUESTS_PER_S));
        self.copies.sources.get_request_bytes().min(paced_bytes)
    }

    /// Moves the logs of one turn of `group` to the batch of `route`, and sends that if it is full.
    fn fill_batch(
        &mut self,
        group: Group,
        route: (NodeId, Lane),
        batches: &mut Batches,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let limit_bytes = self.get_request_limit_bytes(route.1);
        let max_count = MAX_COPIED_LOG_COUNT.min(self.page_length);
        for _ in 0..if group.priority.is_awaited() { AWAITED_TURN_COUNT } else { max_count } {
            let Some(id) = self.copies.queue.pop(group) else { return };
            let Some((request, estimated_bytes)) = self.build_request(id, group, now, output)
            else {
                continue;
            };
            let batch = batches.entry(route).or_insert_with(|| {
                self.last_token += 1;
                let token = self.last_token;
                Batch { token, logs: Vec::new(), estimated_bytes: 0, failure_count: 0 }
            });
            let catch_up = self.databases.find_catch_up(id).expect("it has a request");
            self.copies.set_schedule(id, catch_up, Schedule::Requested(batch.token));
            batch.logs.push(request);
            batch.estimated_bytes += estimated_bytes;
            batch.failure_count = batch.failure_count.max(catch_up.failure_count);
            if batch.logs.len() >= max_count || batch.estimated_bytes >= limit_bytes {
                let batch = batches.remove(&route).expect("inserted above");
                return self.send_batch(route, batch, now, output);
            }
        }
    }

    /// Returns the request for the log `id` with its estimated size, unless the log has left `group` or
    /// must wait for disk space.
    fn build_request(
        &mut self,
        id: DatabaseId,
        group: Group,
        now: Duration,
        output: &impl ReplicaOutput,
    ) -> Option<(CopyRequest, u64)> {
        if self.databases.find_catch_up(id)?.schedule != Schedule::Queued(group)
            || self.defer_for_disk_space(id, now, output)
        {
            return None;
        }
        let database = self.databases.get_mut(&id)?;
        let (log, catch_up) = (&database.log, database.catch_up.as_mut()?);
        catch_up.was_empty |= log.get_head().position.index == 0;
        // A damaged log alternates, because a peer may be able to send records but no pages.
        let needs_pages = match (&catch_up.assembler, catch_up.awaited_disk_bytes) {
            (Some(assembler), _) => assembler.is_full_copy(),
            (None, Some(_)) => catch_up.failure_count % ATTEMPTS_PER_OVERSIZED_COPY == 0,
            (None, None) => catch_up.failure_count % 4 < 2,
        };
        let mut request = match log.pages.is_damaged() && needs_pages {
            true => CopyRequest::new_full(id),
            false => log.build_copy_request(id),
        };
        let file_bytes = catch_up.file_size.max(log.get_base().file_size);
        let estimated_bytes = match &catch_up.assembler {
            Some(assembler) => {
                assembler.continue_request(&mut request);
                self.copies.sources.get_request_bytes()
            }
            // Only a summary, which sets `required`, proves that the size is 0.
            None if file_bytes == 0 && catch_up.required.is_none() => self.copies.get_mean_bytes(),
            None if request.position.index == 0 => file_bytes,
            None => file_bytes.min(self.copies.get_mean_bytes()),
        };
        Some((request, estimated_bytes + LOG_OVERHEAD_BYTES))
    }

    fn send_batch(
        &mut self,
        (node, lane): (NodeId, Lane),
        Batch { token, logs, estimated_bytes, failure_count }: Batch,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let limit_bytes = self.get_request_limit_bytes(lane);
        let one_reply_bytes = self.copies.sources.get_request_bytes().min(REPLY_BYTES as u64);
        let max_bytes = (estimated_bytes + estimated_bytes / 4)
            .clamp(limit_bytes / 16, limit_bytes.max(one_reply_bytes));
        if lane == Lane::Paced {
            count_branch("catch-up: paced copy started");
            let start = self.copies.next_paced_time.max(now.saturating_sub(TICK_INTERVAL));
            self.copies.next_paced_time = start + self.copies.compute_paced_time(max_bytes);
        }
        let ids = logs.iter().map(|log| log.database).collect();
        let request = OpenRequest::new((node, lane), ids, max_bytes, failure_count, token, now);
        self.copies.sources.add_request(token, request);
        let (max_bytes, is_paced) = (max_bytes as u32, lane == Lane::Paced);
        output.send_request(node, &Request::Copy { token, max_bytes, is_paced, logs });
    }
}
