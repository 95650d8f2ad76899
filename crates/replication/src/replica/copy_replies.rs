//! Installs the pieces of copies, and ends or moves the requests for them.
//!
//! A piece is judged only by what its log has. Its request serves to return credit and to retry, so a
//! timeout discards nothing: the pieces that have arrived stay, and late ones still count.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagegate_protocol::{CopyPiece, DatabaseId, NodeId, Rank, ShardId};

use super::catch_up::{MAX_TARGET_FAILURES, Schedule};
use super::copy_queue::Group;
use super::copy_sources::{Lane, OpenRequest, PING_INTERVAL};
use super::copy_staging::Stage;
use super::database::Installation;
use super::{Replica, ReplicaOutput};
use crate::instrumentation::{Bug, count_branch, has_bug};

const RETRY_DELAY: Duration = Duration::from_millis(25);

/// The fields of a `Reply::Copies`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct CopyReply {
    pub token: u64,
    pub pieces: Vec<CopyPiece>,
    pub is_last: bool,
}

/// Why a request ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestEnd {
    Answered,
    /// Its source works, and should have answered.
    TimedOut,
    SourceFailed,
}

impl Replica {
    pub(super) fn handle_copies(
        &mut self,
        node: NodeId,
        reply: CopyReply,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        self.copies.sources.record_part(node, reply.token, self.last_token, now);
        if output.is_overloaded() || !self.copies.deferred_replies.is_empty() {
            count_branch("catch-up: copy deferred by overload");
            return self.copies.deferred_replies.push_back((node, reply));
        }
        self.install_reply(node, reply, now, output);
    }

    fn install_reply(
        &mut self,
        node: NodeId,
        CopyReply { token, pieces, is_last }: CopyReply,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let is_open = self.copies.sources.find_request(token).is_some_and(|it| it.node == node);
        if !is_open && has_bug(Bug::DiscardOverdueCopy) {
            return;
        }
        let byte_count = pieces.iter().map(CopyPiece::count_bytes).sum::<usize>() as u64;
        let log_count = pieces.chunk_by(|left, right| left.database == right.database).count();
        for piece in pieces {
            self.add_piece((node, token), piece, output);
        }
        if let Some(request) = self.copies.sources.find_request_mut(token).filter(|_| is_open) {
            request.received_bytes += byte_count;
            request.answered_count += log_count as u64;
            if is_last {
                self.end_request(token, RequestEnd::Answered, now);
                self.request_copies(now, output);
            }
        }
    }

    /// Returns the disk space that the copy of `piece` needs at once, as a charge towards its limit. The
    /// first slice of a full copy needs that of all pages, beside those of the others that have begun.
    fn compute_needed_bytes(&self, piece: &CopyPiece) -> u64 {
        let slice = piece.slice.as_ref().filter(|slice| slice.next_page.is_some());
        let Some(slice) = slice.filter(|slice| (slice.since_index, slice.first_page) == (0, 0))
        else {
            return 0;
        };
        let file_size = slice.state.file_size;
        self.copies.compute_disk_charge(file_size, file_size + self.count_reserved_bytes())
    }

    /// Adds `piece` to the copy of its log, and installs that copy if it has become possible.
    fn add_piece(
        &mut self,
        (node, token): (NodeId, u64),
        mut piece: CopyPiece,
        output: &mut impl ReplicaOutput,
    ) {
        let (id, is_last) = (piece.database, piece.is_last);
        let shard = self.shards.get(&self.map.get_shard(id));
        let Some(shard) = shard.filter(|shard| !shard.is_probing()) else { return };
        let limit_bytes = output.get_copy_limit_bytes(shard.is_learner());
        let needed_bytes = self.compute_needed_bytes(&piece);
        let Some(database) = self.databases.get_mut(&id) else { return };
        // The reply to an earlier process or catch-up may be of another history.
        let is_own = |first: u64| (first..=self.last_token).contains(&token);
        let catch_up = database.catch_up.as_mut();
        let Some(catch_up) = catch_up.filter(|it| it.first_token.is_some_and(is_own)) else {
            return;
        };
        let is_current = catch_up.schedule == Schedule::Requested(token);
        let state = catch_up.assembler.as_ref().and_then(|assembler| assembler.get_state());
        if let (Some(slice), Some(state)) = (&mut piece.slice, state) {
            if (slice.since_index, slice.first_page, slice.next_page) == (0, 0, None)
                && slice.state.head.position.index > state.head.position.index
            {
                // A whole copy, as that of a delete, needs none of the earlier slices.
                self.copies.discard_pieces(id, catch_up);
            } else if slice.first_page == 0 && slice.since_index > 0 {
                count_branch("copy: changed pages fetched again");
                slice.patch_lists.retain(|_| !has_bug(Bug::SkipLaterCopyPass));
            }
        }
        // The only peer that had the copy's state may be gone.
        let is_abandoned = piece.is_refusal() && is_current && catch_up.failure_count > 0;
        let mut assembler = catch_up.assembler.take().unwrap_or_default();
        let is_accepted = assembler.add_piece(piece);
        if let (None, Some(min_bytes)) = (catch_up.stage, self.copies.staging_bytes) {
            catch_up.stage =
                Stage::new_if_large((&assembler, &database.log), min_bytes, &mut self.last_token);
        }
        let held_bytes = assembler.get_transfer().count_bytes() as u64;
        let needed_bytes = needed_bytes.max(held_bytes >> u32::from(catch_up.stage.is_some()));
        let is_complete = is_accepted && assembler.has_all_pages();
        let installation = match &mut catch_up.stage {
            _ if is_accepted && needed_bytes > limit_bytes => {
                catch_up.awaited_disk_bytes = Some(needed_bytes);
                Installation::Discarded
            }
            Some(stage) if is_complete => {
                stage.new_piece = Some(is_last);
                Installation::Incomplete
            }
            _ if is_complete => {
                match database.install_transfer(assembler.get_transfer(), None, output) {
                    Installation::Incomplete if is_last => Installation::Discarded,
                    installation => installation,
                }
            }
            _ if assembler.count_bytes() == 0 || is_abandoned => Installation::Discarded,
            _ => Installation::Incomplete,
        };
        let catch_up = database.catch_up.as_mut().expect("found above");
        if installation == Installation::Incomplete {
            self.copies.begun.insert(id);
            catch_up.assembler = Some(assembler);
        } else {
            self.copies.discard_pieces(id, catch_up);
        }
        if is_accepted && installation != Installation::Discarded {
            (catch_up.source, catch_up.has_progressed) = (Some(node), Some(true));
        } else if is_current && (is_accepted || catch_up.has_progressed.is_none()) {
            catch_up.has_progressed = Some(false);
        }
        if matches!(installation, Installation::Snapshot | Installation::Records) {
            if !is_current {
                count_branch("catch-up: overdue copy installed");
            }
            self.finish_installation(id, output);
        }
    }

    /// Appends the buffered records to the copy that the log `id` has installed, and acknowledges them.
    pub(super) fn finish_installation(&mut self, id: DatabaseId, output: &mut impl ReplicaOutput) {
        let shard = &self.shards[&self.map.get_shard(id)];
        let database = self.databases.get_mut(&id).expect("it has installed a copy");
        let catch_up = database.catch_up.as_mut().expect("it has installed a copy");
        (catch_up.failure_count, catch_up.awaited_disk_bytes) = (0, None);
        let head = database.log.get_head();
        let is_settled = catch_up.is_settled
            && catch_up.required == Some(head.get_rank())
            && database.log.get_durable_index() == head.position.index;
        self.copies.resume(database, output);
        output.report_repair(shard.id);
        if !is_settled {
            self.changed_logs.add(database);
        }
        database.acknowledge(shard.get_vote(), output);
    }

    /// Returns the credit of the request `token`, and schedules those of its logs that still lag.
    fn end_request(&mut self, token: u64, end: RequestEnd, now: Duration) {
        let request = self.copies.sources.remove_request(token);
        let OpenRequest { node, lane, max_bytes, received_bytes, answered_count, .. } = request;
        if lane == Lane::Paced && end == RequestEnd::Answered {
            let [charged, used] =
                [max_bytes, received_bytes].map(|bytes| self.copies.compute_paced_time(bytes));
            self.copies.next_paced_time =
                (self.copies.next_paced_time + used).saturating_sub(charged);
        }
        if let Some(mean_bytes) = received_bytes.checked_div(answered_count) {
            self.copies.record_copy_size(mean_bytes);
        }
        for id in request.ids.into_iter().rev() {
            let catch_up = self.databases.find_catch_up(id);
            let Some(catch_up) = catch_up.filter(|it| it.schedule == Schedule::Requested(token))
            else {
                continue;
            };
            let has_failed = match catch_up.has_progressed {
                Some(has_progressed) => !has_progressed,
                None => end == RequestEnd::TimedOut,
            };
            if has_failed {
                self.record_failure(id, (node, end), now);
            } else {
                self.queue_copy(id, true);
            }
        }
    }

    /// Schedules another copy of `id`, from another peer than `node`.
    pub(super) fn record_failure(
        &mut self,
        id: DatabaseId,
        (node, end): (NodeId, RequestEnd),
        now: Duration,
    ) {
        count_branch("catch-up: copy brought nothing");
        let shard = &self.shards[&self.map.get_shard(id)];
        let catch_up = self.databases.find_catch_up(id).expect("the log is lagging");
        catch_up.failure_count += 1;
        catch_up.inconclusive_count = match end {
            RequestEnd::TimedOut => shard.iter_peers().count() as u32,
            _ => catch_up.inconclusive_count.saturating_sub(1),
        };
        let later_peers = shard.iter_peers().skip_while(|peer| *peer != node).skip(1);
        let mut peers = later_peers.chain(shard.iter_peers());
        catch_up.source = peers.find(|peer| *peer != node && self.last_heard.contains_key(peer));
        let retry_time = now + RETRY_DELAY * (1 << catch_up.failure_count.min(6));
        self.copies.set_schedule(id, catch_up, Schedule::Waiting(retry_time));
        if catch_up.failure_count >= MAX_TARGET_FAILURES {
            // A copy that did not fit has shown that a peer has the records.
            if catch_up.awaited_disk_bytes.is_none() && catch_up.inconclusive_count == 0 {
                catch_up.target = Rank::default();
            }
            self.copies.clear_buffer(catch_up);
        }
        self.copies.end_if_complete(self.databases.get_mut(&id).expect("found above"));
    }

    /// Reports the peers whose replies have reached this machine, but not this replica. It is called
    /// before each tick, so that no peer counts as silent because this node is slow to read.
    pub fn record_pending_input(&mut self, has_input: impl Fn(NodeId) -> bool, now: Duration) {
        for node in self.copies.sources.list_owing().into_iter().filter(|node| has_input(*node)) {
            self.copies.sources.record_pending_input(node, now);
        }
    }

    /// Reports that the link to `node`, which is down, has closed its connection. The requests on that
    /// connection get no further reply, so their copies continue elsewhere at once.
    pub fn handle_closed_connection(
        &mut self,
        node: NodeId,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        for token in self.copies.sources.list_tokens() {
            if self.copies.sources.find_request(token).is_some_and(|it| it.node == node) {
                self.end_request(token, RequestEnd::SourceFailed, now);
            }
        }
        self.request_copies(now, output);
    }

    /// Lists the shards with incomplete copies, each with the bytes that have arrived of those.
    pub fn list_partial_copies(&self) -> Vec<(ShardId, u64)> {
        let mut byte_counts = BTreeMap::new();
        for id in &self.copies.begun {
            let assembler =
                self.databases[id].catch_up.as_ref().and_then(|it| it.assembler.as_ref());
            let byte_count = assembler.expect("a begun copy has pieces").count_bytes() as u64;
            *byte_counts.entry(self.map.get_shard(*id)).or_default() += byte_count;
        }
        byte_counts.into_iter().collect()
    }

    /// Returns whether `node` has stopped answering while another peer of `shard` answers. The pings of
    /// both wait for this node's own fsync, so a slow disk here makes neither fail.
    fn has_source_failed(&self, node: NodeId, shard: ShardId, now: Duration) -> bool {
        let sources = &self.copies.sources;
        let min_reply_time = match sources.get_ping_time(node) {
            _ if !self.last_heard.contains_key(&node) => Duration::ZERO,
            Some(time) if sources.is_silent(node, now) => time + sources.get_timeout(node) / 2,
            _ => return false,
        };
        self.shards.get(&shard).into_iter().flat_map(|shard| shard.iter_peers()).any(|peer| {
            self.last_heard.get(&peer).is_some_and(|time| *time >= min_reply_time)
                && !sources.is_silent(peer, now)
        })
    }

    /// Returns whether a host waits for the first attempt of `request` to copy `id`, while another peer
    /// could answer it. A slow source still answers pings, and its timeouts grow with its delay.
    fn has_faster_source(&self, request: &OpenRequest, id: DatabaseId, now: Duration) -> bool {
        let sources = &self.copies.sources;
        let wait_start = sources.get_wait_start(request);
        let is_faster = |peer: NodeId| {
            // That timeout includes this node's own delays.
            let timeout = sources.get_timeout(peer);
            peer != request.node
                && now >= wait_start + timeout
                && self.last_heard.get(&peer).is_some_and(|time| *time >= wait_start + timeout / 2)
                && !sources.is_silent(peer, now)
                && !self.is_slow_source(peer, now)
        };
        // The request may be from before the end of a repair, so its lane does not tell.
        let is_urgent = |group: Group| group.priority.is_awaited() && !group.is_repair;
        request.failure_count == 0
            && self.shards[&self.map.get_shard(id)].iter_peers().any(is_faster)
            && is_urgent(self.classify_copy(id))
    }

    pub(super) fn is_slow_source(&self, peer: NodeId, now: Duration) -> bool {
        self.copies.sources.is_avoided(peer, now) || self.changed_logs.is_slow_peer(peer)
    }

    /// Ends the request `token` if it makes no progress, and otherwise pings its source.
    fn tick_request(&mut self, token: u64, now: Duration, output: &mut impl ReplicaOutput) {
        let is_lost = self.copies.sources.update_loss_timer(token, now);
        let request = self.copies.sources.find_request(token).expect("the caller listed it");
        let (node, last_part, sources) = (request.node, request.last_part, &self.copies.sources);
        let is_awaited = |id: &&DatabaseId| {
            let catch_up = self.databases.get(id).and_then(|it| it.catch_up.as_ref());
            catch_up.is_some_and(|it| it.schedule == Schedule::Requested(token))
        };
        // Only a source that has left a ping unanswered, or delivers nothing, costs a visit of each log.
        let is_connected = self.last_heard.contains_key(&node);
        let is_late = !is_connected
            || sources.get_ping_time(node).is_some_and(|time| time < now)
            || now >= sources.get_wait_start(request) + PING_INTERVAL;
        let ids = request.ids.iter().filter(is_awaited).take(if is_late { usize::MAX } else { 1 });
        let mut shards: Vec<_> = ids.clone().map(|id| self.map.get_shard(*id)).collect();
        shards.dedup();
        if shards.is_empty() && (is_lost || !is_connected) {
            self.end_request(token, RequestEnd::SourceFailed, now);
        } else if is_lost && is_connected && !sources.is_silent(node, now) {
            // A silent peer has lost no request.
            count_branch("catch-up: copy timed out");
            self.end_request(token, RequestEnd::TimedOut, now);
        } else if shards.iter().any(|shard| self.has_source_failed(node, *shard, now)) {
            count_branch("catch-up: copy moved from a failed peer");
            self.end_request(token, RequestEnd::SourceFailed, now);
        } else if ids.clone().any(|id| self.has_faster_source(request, *id, now)) {
            count_branch("catch-up: awaited copy moved from a slow peer");
            self.copies.sources.avoid_source(node, now);
            self.end_request(token, RequestEnd::SourceFailed, now);
        } else {
            // The other peers are asked too once the source is late.
            let shards = shards.iter().filter(|_| is_late).filter_map(|id| self.shards.get(id));
            let peers: BTreeSet<_> =
                shards.flat_map(|shard| shard.iter_peers()).chain([node]).collect();
            for peer in peers {
                let Some(last_heard) = self.last_heard.get(&peer) else { continue };
                if self.copies.sources.take_ping(peer, last_part.max(*last_heard), now) {
                    self.request_map(peer, output);
                }
            }
        }
    }

    /// Installs the deferred replies, moves the requests that make no progress, and sends those that are due.
    pub(super) fn tick_copies(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        while !output.is_overloaded()
            && let Some((node, reply)) = self.copies.deferred_replies.pop_front()
        {
            self.copies.sources.record_part(node, reply.token, self.last_token, now);
            self.install_reply(node, reply, now, output);
        }
        if self.copies.deferred_replies.is_empty() {
            for token in self.copies.sources.list_tokens() {
                self.tick_request(token, now, output);
            }
        }
        self.queue_due_copies(now, output);
        self.request_copies(now, output);
    }
}
