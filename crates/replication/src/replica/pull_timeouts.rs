//! Moves the copies that make no progress to another peer, without discarding what has arrived.
//!
//! A copy that is overdue is *suspended*: it keeps its parts while another peer is asked. If its
//! source continues after all, whichever of the two has more parts goes on, and the other is
//! cancelled. Only the end of a connection discards a copy.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{DatabaseId, Generation, NodeId, PullRequest, Request, ShardId};

use super::catch_up::Pull;
use super::{Replica, ReplicaOutput};
use crate::instrumentation::{Bug, count_branch, has_bug};

/// A request is assumed lost once its peer has delivered no part of any copy for this many of its
/// timeouts. The number doubles with each failure.
const LOSS_TIMEOUT_COUNT: u32 = 4;
/// What a paced copy may wait in addition. A source divides the repair rate among its receivers, and
/// at the lowest rate, 1 MiB/s, this is the time of 16 parts.
const PACING_DELAY: Duration = Duration::from_secs(4);
/// How long a copy may receive no part from a peer that delivers those which were requested later.
const PART_TIMEOUT: Duration = Duration::from_secs(20);

impl Replica {
    /// Lists the shards with copies in progress, each with the bytes that have arrived of those.
    pub fn list_partial_copies(&self) -> Vec<(ShardId, u64)> {
        let mut byte_counts = BTreeMap::new();
        for id in self.pulls.by_token.values() {
            let pull = self.databases[id].catch_up.as_ref().and_then(|it| it.pull.as_ref());
            let byte_count = pull.map_or(0, |pull| pull.assembler.count_bytes());
            *byte_counts.entry(self.map.get_shard(*id)).or_default() += byte_count as u64;
        }
        byte_counts.into_iter().collect()
    }

    /// Reports the peers whose replies have reached this machine, but not this replica. It is called
    /// before each tick, so that no peer counts as silent because this node is slow to read.
    pub fn record_pending_input(&mut self, has_input: impl Fn(NodeId) -> bool, now: Duration) {
        for node in self.pulls.sources.iter_owing().filter(|it| has_input(*it)).collect::<Vec<_>>()
        {
            self.pulls.sources.record_pending_input(node, now);
        }
    }

    /// Reports that the link to `node`, which is down, has closed its connection. The copies on that
    /// connection cannot continue, so they start again at once.
    pub fn handle_closed_connection(
        &mut self,
        node: NodeId,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        for (token, id) in self.pulls.by_token.clone() {
            if self.find_pull(token).is_some_and(|it| it.node == node && it.deferred.is_none()) {
                self.requeue_pull(id);
            }
        }
        for id in self.pulls.abandoned.values() {
            if let Some(catch_up) = self.databases.get_mut(id).and_then(|it| it.catch_up.as_mut()) {
                catch_up.suspended.take_if(|pull| pull.node == node);
            }
        }
        self.start_pulls(now, output);
    }

    /// Ends and returns the copy of `id`. Its peer has failed, so the next starts without a backoff.
    fn requeue_pull(&mut self, id: DatabaseId) -> Option<Pull> {
        let catch_up = self.databases.get_mut(&id)?.catch_up.as_mut()?;
        catch_up.is_queued = true;
        self.pulls.queue.push_front(id);
        self.pulls.end_pull(catch_up)
    }

    /// Keeps the parts of `pull`, which has ended, unless an earlier copy of `id` has more.
    fn suspend_pull(&mut self, id: DatabaseId, pull: Pull) {
        self.pulls.add_abandoned(pull.token, id);
        if let Some(catch_up) = self.databases.get_mut(&id).and_then(|it| it.catch_up.as_mut())
            && catch_up.suspended.as_ref().is_none_or(|kept| kept.part_count <= pull.part_count)
            && !has_bug(Bug::DiscardOverdueCopy)
        {
            catch_up.suspended = Some(pull);
        }
    }

    /// Prepares for a part of the copy `token` from `node`, if that copy was given up: resumes it,
    /// or tells `node` to stop.
    pub(super) fn handle_late_part(
        &mut self,
        node: NodeId,
        token: u64,
        output: &mut impl ReplicaOutput,
    ) {
        let Some(id) = self.pulls.abandoned.remove(&token) else { return };
        let Some(catch_up) = self.databases.get_mut(&id).and_then(|it| it.catch_up.as_mut()) else {
            return self.cancel_copy(node, id, output);
        };
        let late = catch_up.suspended.take_if(|pull| pull.token == token);
        let current = catch_up.pull.as_ref();
        if current.is_some_and(|current| current.node == node) {
            // A source serves only the newest request for a database.
            return;
        }
        let is_ahead = |late: &Pull| {
            current.is_none_or(|it| it.deferred.is_none() && it.part_count <= late.part_count)
        };
        let Some(late) = late.filter(is_ahead) else { return self.cancel_copy(node, id, output) };
        count_branch("catch-up: overdue copy resumed");
        let replaced = self.pulls.end_pull(catch_up);
        catch_up.is_queued = false;
        self.pulls.begin_pull(id, catch_up, late);
        if let Some(replaced) = replaced {
            self.cancel_copy(replaced.node, id, output);
        }
    }

    /// A source serves only the newest request for a database, so one for nothing cancels its copy.
    fn cancel_copy(&mut self, node: NodeId, database: DatabaseId, output: &mut impl ReplicaOutput) {
        let mut request = PullRequest::default();
        request.head.generation =
            Generation { epoch: u64::MAX, counter: u64::MAX, nonce: u64::MAX };
        self.last_token += 1;
        output.send_request(node, &Request::Pull { database, token: self.last_token, request });
    }

    /// Returns whether `node` has stopped answering while another peer of the log `id` answers. The
    /// pings of both wait for this node's own fsync, so a slow disk here makes neither fail.
    fn has_source_failed(&self, node: NodeId, id: DatabaseId, now: Duration) -> bool {
        let sources = &self.pulls.sources;
        let min_reply_time = match sources.get_ping_time(node) {
            _ if !self.last_heard.contains_key(&node) => Duration::ZERO,
            Some(time) if sources.is_silent(node, now) => time + sources.get_timeout(node) / 2,
            _ => return false,
        };
        self.shards[&self.map.get_shard(id)].iter_peers().any(|peer| {
            self.last_heard.get(&peer).is_some_and(|time| *time >= min_reply_time)
                && !sources.is_silent(peer, now)
        })
    }

    pub(super) fn tick_pull(
        &mut self,
        token: u64,
        id: DatabaseId,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let peers = self.shards[&self.map.get_shard(id)].iter_peers();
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
        let pacing_delay = if pull.is_paced { PACING_DELAY } else { Duration::ZERO };
        let timeout_count = LOSS_TIMEOUT_COUNT << catch_up.failure_count.min(4);
        let loss_timeout = pacing_delay + timeout_count * sources.get_timeout(node);
        // A source serves its copies in turn, and a turn on a slow link can take any time.
        if sources.get_newest_token(node, pull.is_paced) > pull.last_part_token {
            pull.overtaken_since.get_or_insert(now);
        }
        let is_lost = pull.overtaken_since.is_some_and(|time| now >= time + PART_TIMEOUT)
            || now >= last_part.max(sources.get_last_part(node)) + loss_timeout;
        // A silent peer has lost no request, and asking it again would discard its parts.
        if is_lost && self.last_heard.contains_key(&node) && !sources.is_silent(node, now) {
            count_branch("catch-up: copy timed out");
            catch_up.inconclusive_count = 1 + peers.count() as u32;
            let overdue = Pull { assembler: std::mem::take(&mut pull.assembler), ..pull.clone() };
            self.finish_pull(token, None, now, output);
            self.suspend_pull(id, overdue);
        } else if self.has_source_failed(node, id, now) {
            count_branch("catch-up: copy moved from a failed peer");
            let overdue = self.requeue_pull(id).expect("found above");
            self.suspend_pull(id, overdue);
        } else {
            // The other peers are asked too once the source has left a ping unanswered.
            let is_late = self.pulls.sources.get_ping_time(node).is_some_and(|time| time < now);
            for peer in peers.filter(|peer| *peer == node || is_late) {
                let Some(last_heard) = self.last_heard.get(&peer) else { continue };
                if self.pulls.sources.take_ping(peer, last_part.max(*last_heard), now) {
                    self.request_map(peer, output);
                }
            }
        }
    }
}
