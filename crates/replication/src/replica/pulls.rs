//! Starts and installs the copies that [`catch_up`](super::catch_up) has queued.

use std::num::NonZeroU64;
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    DatabaseId, NodeId, PullRequest, Rank, Request, Role, ShardId, Transfer, TransferAssembler,
    TransferPart,
};

use super::catch_up::{MAX_TARGET_FAILURES, Pull, Pulls};
use super::lag_counts::Lag;
use super::{Pace, Replica, ReplicaOutput, TICK_INTERVAL};
use crate::instrumentation::count_branch;

/// The least that a copy is assumed to take.
const MIN_PULL_BYTES: u64 = 2 << 20;
/// The same for the first copy of a log without pages, such as that of a deleted database.
const EMPTY_PULL_BYTES: u64 = 128 << 10;
/// What a full copy of an unknown size is assumed to take, until recent ones have given an estimate.
const UNKNOWN_PULL_BYTES: u64 = 32 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(25);
const DISK_SPACE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// While its full copy does not fit, a damaged log asks for one only once in this many attempts.
const ATTEMPTS_PER_OVERSIZED_COPY: u32 = 32;

impl Replica {
    /// Limits the mean rate at which this node receives paced copies. By default it is unlimited.
    pub fn set_repair_rate(&mut self, bytes_per_s: NonZeroU64) {
        self.pulls.repair_bytes_per_s = Some(bytes_per_s);
    }

    /// Returns whether a log lags because the disk has no space for its copy.
    pub fn is_waiting_for_disk_space(&self) -> bool {
        self.iter_lagging_shards(Lag::LacksSpace).next().is_some()
    }

    /// The same for the shards in which this node is no learner.
    pub fn is_voter_waiting_for_disk_space(&self) -> bool {
        self.iter_lagging_shards(Lag::LacksSpace).any(|shard| !self.is_learner(shard))
    }

    fn is_learner(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|it| it.is_learner())
    }

    /// Returns why the logs of `shard` are incomplete, if any is.
    pub(super) fn find_catch_up_condition(&self, shard: ShardId) -> Option<ShardCondition> {
        let count_logs = |lag| self.count_lagging_logs(shard, lag);
        if count_logs(Lag::ConfirmedAndLacksSpace) > 0 && self.is_learner(shard) {
            return Some(ShardCondition::LacksSpace);
        }
        match (count_logs(Lag::NoIntactCopy), count_logs(Lag::Confirmed)) {
            (_, 0) => None,
            (0, lagging_count) => Some(ShardCondition::CatchingUp(lagging_count)),
            (failed_count, _) => Some(ShardCondition::NoIntactCopy(failed_count)),
        }
    }

    /// Returns whether a quorum or a host may wait for this node's copy of the log `id` to `role`.
    pub fn is_copy_urgent(&self, role: Role, id: DatabaseId) -> bool {
        let (Role::Node(requester), Some(shard)) = (role, self.shards.get(&self.map.get_shard(id)))
        else {
            return true;
        };
        let is_working = |peer: NodeId| {
            self.last_heard.contains_key(&peer) && !self.silent_nodes.is_suspected(peer)
        };
        let config = &shard.record.config;
        (config.is_joint() || config.members.contains(&requester))
            && !shard.iter_required_peers().filter(|peer| *peer != requester).all(is_working)
    }

    /// Returns the pace at which this node answers `request` of `role` for the log `id`.
    pub(super) fn select_pace(&self, role: Role, id: DatabaseId, request: PullRequest) -> Pace {
        if self.is_copy_urgent(role, id) {
            count_branch("catch-up: urgent copy served");
            Pace::Urgent
        } else if request.is_paced {
            Pace::Repair
        } else {
            Pace::CatchUp
        }
    }

    /// Starts the queued copies that fit the budget.
    pub(super) fn start_pulls(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        while !output.is_overloaded()
            && let Some((id, has_waited)) = self.pulls.pop_queued(now)
        {
            let limit_bytes = output.get_copy_limit_bytes(self.is_learner(self.map.get_shard(id)));
            let Some(database) = self.databases.get_mut(&id) else { continue };
            let Some(catch_up) = database.catch_up.as_mut().filter(|state| state.is_queued) else {
                continue;
            };
            catch_up.is_queued = false;
            self.pulls.waiting.insert(id);
            let growth_bytes =
                catch_up.file_size.saturating_sub(database.log.get_file_size(u64::MAX));
            if output.is_disk_low() && !catch_up.is_essential() || growth_bytes > limit_bytes {
                count_branch("catch-up: copy deferred for disk space");
                catch_up.awaited_disk_bytes = catch_up.awaited_disk_bytes.max(Some(growth_bytes));
                catch_up.next_pull = now + DISK_SPACE_RETRY_DELAY;
                continue;
            }
            catch_up.awaited_disk_bytes.take_if(|bytes| *bytes <= limit_bytes);
            let shard = &self.shards[&self.map.get_shard(id)];
            // Until the summaries arrive, the joining node does not know what a copy would cost. During
            // its probe, a node does not know whether its peers have its history.
            if shard.is_joining() && shard.get_vote().is_none() || shard.is_probing() {
                continue;
            }
            let is_connected = |peer: &NodeId| self.last_heard.contains_key(peer);
            let connected = shard.iter_peers().filter(is_connected);
            // Any peer has most of a log that a host is writing, or of one that is copied whole.
            let is_on_any_peer = catch_up.failure_count == 0
                && (catch_up.has_buffered_batches()
                    || catch_up.file_size > 0 && database.log.get_head().position.index == 0);
            let sources = &self.pulls.sources;
            let get_cost = |peer: &NodeId| {
                let owed_bytes = if is_on_any_peer { sources.get_owed_bytes(*peer) } else { 0 };
                (sources.is_silent(*peer, now), owed_bytes, Some(*peer) != catch_up.source)
            };
            let Some(node) = connected.min_by_key(get_cost) else {
                continue;
            };
            let log = &database.log;
            let mut request = PullRequest::default();
            // A damaged log alternates, because a peer may be able to send records but no pages.
            let needs_pages = match catch_up.awaited_disk_bytes {
                Some(_) => catch_up.failure_count % ATTEMPTS_PER_OVERSIZED_COPY == 0,
                None => catch_up.failure_count % 4 < 2,
            };
            if !(log.pages.is_damaged() && needs_pages) {
                request = log.build_pull_request();
            }
            let file_size = catch_up.file_size.max(log.get_base().file_size);
            let is_repair = log.pages.is_damaged()
                || !shard.is_recovered()
                || catch_up.is_unused() && catch_up.file_size > 0;
            if let Some(rate) = self.pulls.repair_bytes_per_s
                && is_repair
                && request.head.position.index == 0
                && shard
                    .iter_required_peers()
                    .all(|peer| is_connected(&peer) && !self.silent_nodes.is_suspected(peer))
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
            // A host's requests, unlike a peer's summary, do not give the size of a missed database.
            let is_size_unknown = request.head.position.index == 0
                && file_size == 0
                && catch_up.required.is_none()
                && !catch_up.is_reported_empty;
            let cost_bytes = match (request.base_index, file_size, catch_up.required) {
                _ if is_size_unknown => self.pulls.partial_copy_bytes.unwrap_or(UNKNOWN_PULL_BYTES),
                // Only a summary, which sets `required`, proves that the size is 0.
                (0, 0, Some(_)) => EMPTY_PULL_BYTES,
                (0, ..) => MIN_PULL_BYTES.max(file_size),
                _ => {
                    let estimate = self.pulls.partial_copy_bytes.unwrap_or(u64::MAX);
                    MIN_PULL_BYTES.max(estimate.min(file_size))
                }
            };
            self.last_token += 1;
            let (token, assembler) = (self.last_token, TransferAssembler::default());
            let pull = Pull {
                token,
                node,
                cost_bytes,
                assembler,
                last_part: now,
                last_part_token: token,
                overtaken_since: None,
                part_count: 0,
                is_paced: request.is_paced,
                is_partial: request.base_index > 0 || is_size_unknown,
                deferred: None,
            };
            self.pulls.begin_pull(id, catch_up, pull);
            output.send_request(node, &Request::Pull { database: id, token, request });
        }
    }

    /// Handles a part of the copy `token`, or with `None` its failure.
    pub(super) fn handle_transfer(
        &mut self,
        token: u64,
        part: Option<TransferPart>,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let last_token = self.last_token;
        let Some(pull) = self.find_pull(token).filter(|pull| pull.deferred.is_none()) else {
            return;
        };
        let (node, result) = (pull.node, part.map(|part| pull.assembler.add_part(part)));
        let is_paced = pull.is_paced;
        (pull.last_part, pull.last_part_token, pull.overtaken_since) = (now, last_token, None);
        pull.part_count += u32::from(result.is_some());
        match result {
            Some(None) => {}
            Some(transfer) if output.is_overloaded() => {
                count_branch("catch-up: copy deferred by overload");
                pull.deferred = transfer;
            }
            transfer => self.finish_pull(token, transfer.flatten(), now, output),
        }
        self.pulls.sources.record_part(node, (token, is_paced), now);
        self.start_pulls(now, output);
    }

    pub(super) fn find_pull(&mut self, token: u64) -> Option<&mut Pull> {
        let database = self.databases.get_mut(self.pulls.by_token.get(&token)?)?;
        database.catch_up.as_mut()?.pull.as_mut()
    }

    /// Installs the result of the copy `token`. Without one, the next copy asks another peer.
    pub(super) fn finish_pull(
        &mut self,
        token: u64,
        transfer: Option<Transfer>,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let id = self.pulls.by_token[&token];
        let limit_bytes = output.get_copy_limit_bytes(self.is_learner(self.map.get_shard(id)));
        let shard = &self.shards[&self.map.get_shard(id)];
        let database = self.databases.get_mut(&id).expect("a pull has a database");
        let transfer_bytes = transfer.as_ref().map(|transfer| transfer.count_bytes() as u64);
        let dropped_bytes = transfer_bytes.filter(|bytes| *bytes > limit_bytes);
        let has_progressed = transfer.is_some_and(|transfer| {
            dropped_bytes.is_none()
                && transfer.is_valid()
                && database.install_transfer(transfer, output)
        });
        self.pulls.waiting.insert(id);
        let catch_up = database.catch_up.as_mut().expect("a pull has a catch-up");
        let Pull { node, is_partial, .. } = self.pulls.end_pull(catch_up).expect("found above");
        if let Some(bytes) = transfer_bytes.filter(|_| is_partial && has_progressed) {
            let earlier_bytes = self.pulls.partial_copy_bytes.unwrap_or(UNKNOWN_PULL_BYTES);
            self.pulls.partial_copy_bytes = Some(MIN_PULL_BYTES.max(bytes).max(earlier_bytes / 2));
        }
        catch_up.awaited_disk_bytes =
            dropped_bytes.or(catch_up.awaited_disk_bytes).filter(|_| !has_progressed);
        if has_progressed {
            (catch_up.failure_count, catch_up.next_pull) = (0, now);
            (catch_up.source, catch_up.suspended) = (Some(node), None);
        } else {
            count_branch("catch-up: copy brought nothing");
            catch_up.failure_count += 1;
            catch_up.inconclusive_count = catch_up.inconclusive_count.saturating_sub(1);
            catch_up.next_pull = now + RETRY_DELAY * (1 << catch_up.failure_count.min(6));
            catch_up.source = {
                let later_peers = shard.iter_peers().skip_while(|peer| *peer != node).skip(1);
                let mut peers = later_peers.chain(shard.iter_peers());
                peers.find(|peer| *peer != node && self.last_heard.contains_key(peer))
            };
            if catch_up.failure_count >= MAX_TARGET_FAILURES {
                // A copy that did not fit has shown that a peer has the records.
                if catch_up.awaited_disk_bytes.is_none() && catch_up.inconclusive_count == 0 {
                    catch_up.target = Rank::default();
                }
                self.pulls.clear_buffer(catch_up);
            }
        }
        self.pulls.resume(database, output);
        self.pulls.partial_copy_bytes.take_if(|_| self.pulls.lagging.is_empty());
        if has_progressed {
            output.report_repair(shard.id);
            self.changed_logs.add(database);
            database.acknowledge(shard.get_vote(), output);
        }
    }

    /// Moves or fails the copies that make no progress, and queues those that are due.
    pub(super) fn tick_pulls(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        for (token, id) in self.pulls.by_token.clone() {
            self.tick_pull(token, id, now, output);
        }
        let grace_period = self.pulls.get_grace_period();
        let Pulls { waiting, queue, .. } = &mut self.pulls;
        waiting.retain(|id| {
            let catch_up = self.databases.get_mut(id).and_then(|state| state.catch_up.as_mut());
            let catch_up = catch_up.expect("a waiting database has a catch-up");
            if !catch_up.is_queued && now >= catch_up.next_pull {
                catch_up.is_unconfirmed = false;
                catch_up.is_queued = !catch_up.awaits_host(grace_period, now);
                queue.extend(catch_up.is_queued.then_some(*id));
            }
            !catch_up.is_queued
        });
        self.start_pulls(now, output);
    }
}
