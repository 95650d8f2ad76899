//! Compares the logs that have changed with the peers' copies, until all agree on them.
//!
//! The comparison finds a replica that lags, spreads durable indexes, and decides that the last
//! commits of a host that died are durable, so that they can be folded. A log that no longer changes
//! costs no message, and a message lists a bounded number of logs.
//!
//! A request leaves only after its sender's fsync, and a reply only after the peer's. So both are
//! votes, as of the time at which they were built.
//!
//! The replies also show which peers are slow. A node that reads all of its input late cannot tell: a
//! peer's head reaches it no earlier than the host's records do.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};
use std::time::Duration;

use pagegate_protocol::health::LAG_DETECTION_TIME;
use pagegate_protocol::{
    DatabaseId, Incarnations, Leaves, LogSummary, MAX_LISTED_LOG_COUNT, NodeId, Position, Reply,
    Request, ShardConfig, ShardId,
};

use super::database::Database;
use super::{ConnectionId, Log, Replica, ReplicaOutput};
use crate::Votes;
use crate::instrumentation::{Bug, count_branch, has_bug};
use crate::quorum::find_durable_head;

/// The time between two passes over a shard's changed logs.
const PASS_INTERVAL: Duration = Duration::from_secs(5);
/// How long a pass waits for a peer before it sends its next page.
const PAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a page whose pass has moved on still awaits its replies.
const OVERDUE_PAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// A peer is slow if it answers a page this much later than another peer.
const SLOW_PEER_DELAY: Duration = Duration::from_millis(500);
// The rest of that time covers the delay before a replica reports a lag that a pass has found.
const _: () = assert!(PASS_INTERVAL.as_secs() + 3 <= LAG_DETECTION_TIME.as_secs());

/// The slots that are known to hold one version of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Agreement {
    /// The configuration epoch, the head and the durable index.
    version: (u32, Position, u64),
    slot_mask: u8,
    /// Whether a pass has sent that version.
    is_sent: bool,
}

/// The request in flight of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Page {
    token: u64,
    config: ShardConfig,
    /// The own logs in the request, and each member's logs in the same order.
    logs: Vec<LogSummary>,
    votes: Votes<Vec<Option<LogSummary>>>,
    awaited_mask: u8,
    send_time: Duration,
    first_reply_time: Option<Duration>,
}

impl Page {
    /// Returns whether a peer that has not answered by `now` is slow.
    fn is_late(&self, now: Duration) -> bool {
        self.first_reply_time.is_some_and(|time| now >= time + SLOW_PEER_DELAY)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Pass {
    /// The last log of the page in flight, unless that is the last page.
    cursor: Option<DatabaseId>,
    page: Option<Box<Page>>,
    /// The oldest earlier page that awaits a reply. Replies to the pages in between decide no tail.
    overdue_page: Option<Box<Page>>,
    next_page: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ChangedLogs {
    /// The databases whose `is_changed` is set.
    logs: BTreeMap<DatabaseId, Agreement>,
    /// The shards that vote, from their first pass on.
    passes: BTreeMap<ShardId, Pass>,
    /// The members that were last found slow, with that time.
    slow_peers: BTreeMap<NodeId, Duration>,
}

impl ChangedLogs {
    pub fn is_slow_peer(&self, peer: NodeId) -> bool {
        self.slow_peers.contains_key(&peer)
    }

    fn update_slow_peers(&mut self, now: Duration) {
        for page in self.passes.values().filter_map(|pass| pass.page.as_ref()) {
            let members = page.config.members.into_iter().enumerate();
            let awaited = members.filter(|(slot, _)| page.awaited_mask & 1 << slot != 0);
            self.slow_peers.extend(awaited.filter(|_| page.is_late(now)).map(|it| (it.1, now)));
        }
        self.slow_peers.retain(|_, time| now < *time + PASS_INTERVAL + PAGE_TIMEOUT);
    }

    pub fn iter_ids(&self, ids: RangeInclusive<DatabaseId>) -> impl Iterator<Item = &DatabaseId> {
        self.logs.range(ids).map(|(id, _)| id)
    }

    /// Includes `database` in the following passes.
    #[inline]
    pub fn add(&mut self, database: &mut Database) {
        if !std::mem::replace(&mut database.is_changed, true) {
            self.logs.insert(database.id, Agreement::default());
        }
    }

    /// For a shard that has no further pass. A changed log would never leave memory.
    pub fn remove(&mut self, database: &mut Database) {
        database.is_changed = false;
        self.logs.remove(&database.id);
    }
}

impl Agreement {
    /// Returns the slots that hold `own`, for reading or extending.
    fn get_mask(&mut self, config: &ShardConfig, own: &LogSummary) -> &mut u8 {
        let version = (config.epoch, own.head.position, own.durable_index);
        if self.version != version {
            *self = Self { version, ..Self::default() };
        }
        &mut self.slot_mask
    }
}

impl Replica {
    /// See `NodeStatus::slow_peers`.
    pub fn list_slow_peers(&self) -> Vec<NodeId> {
        self.changed_logs.slow_peers.keys().copied().collect()
    }

    /// Starts the passes that are due, and continues those whose page has timed out.
    pub(super) fn tick_changed_logs(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        let is_voting =
            |id: &ShardId| self.shards.get(id).is_some_and(|it| it.get_vote().is_some());
        self.changed_logs.passes.retain(|id, _| is_voting(id));
        self.changed_logs.update_slow_peers(now);
        let is_due = |id: &ShardId| {
            // The offset keeps the shards' passes from coinciding.
            let first_pass = PASS_INTERVAL - PASS_INTERVAL / 64 * (id.0 % 48);
            now >= self.changed_logs.passes.get(id).map_or(first_pass, |pass| pass.next_page)
        };
        for id in self.shards.keys().copied().filter(is_voting).filter(is_due).collect::<Vec<_>>() {
            self.changed_logs.passes.entry(id).or_default();
            self.send_page(id, now, output);
        }
    }

    /// Sends the next changed logs of shard `id` to the connected peers that may lack them.
    fn send_page(&mut self, id: ShardId, now: Duration, output: &mut impl ReplicaOutput) {
        let is_memory_scarce = self.is_memory_scarce();
        let ChangedLogs { logs: changed, passes, .. } = &mut self.changed_logs;
        let (shard, Some(pass)) = (&self.shards[&id], passes.get_mut(&id)) else { return };
        let Some(incarnations) = shard.get_vote() else { return };
        let config = shard.record.config;
        let build_mask = |is_selected: &dyn Fn(NodeId) -> bool| {
            let slots = config.iter_nodes().enumerate().filter(|(_, node)| is_selected(*node));
            slots.fold(0_u8, |mask, (slot, _)| mask | 1 << slot)
        };
        let peer_mask = build_mask(&|node| node != self.node);
        let connected_mask = peer_mask & build_mask(&|node| self.last_heard.contains_key(&node));

        let (first, last) = self.map.get_id_range(id).into_inner();
        let start = pass.cursor.take().map_or(Bound::Included(first), Bound::Excluded);
        let (mut logs, mut agreed_ids) = (Vec::new(), Vec::new());
        let entries = changed.range_mut((start, Bound::Included(last))).take(self.page_length);
        for (count, (&database_id, agreement)) in (1..).zip(entries) {
            pass.cursor = (count == self.page_length).then_some(database_id);
            let Some(database) = self.databases.get_mut(&database_id) else {
                agreed_ids.push(database_id);
                continue;
            };
            let own = database.summarize();
            let missing_mask = peer_mask & !*agreement.get_mask(&config, &own);
            let is_deferred = is_memory_scarce
                && (agreement.is_sent || missing_mask & connected_mask == 0)
                && own.durable_index == own.head.position.index
                && database.catch_up.is_none();
            if missing_mask == 0 || is_deferred {
                let peers = (0..).zip(config.iter_nodes());
                for (_, peer) in peers.filter(|(slot, _)| missing_mask & 1 << slot != 0) {
                    count_branch("comparison: leaf deferred");
                    let leaf = Leaves::new(&(first..=last)).get_leaf(database_id);
                    if !has_bug(Bug::ForgetDeferredLeaf) {
                        self.memory.defer_leaf(peer, id, leaf);
                    }
                    self.memory.delay_loads(peer, now);
                }
                database.is_changed = false;
                agreed_ids.push(database_id);
            } else if missing_mask & connected_mask != 0 && database.is_recovered() {
                agreement.is_sent = true;
                logs.push(own);
            }
        }
        for database_id in agreed_ids {
            changed.remove(&database_id);
        }
        let is_awaited =
            |page: &Page| page.config == config && now < page.send_time + OVERDUE_PAGE_TIMEOUT;
        let earlier_pages = [pass.overdue_page.take(), pass.page.take()];
        pass.overdue_page = earlier_pages.into_iter().flatten().find(|page| is_awaited(page));
        pass.next_page = match pass.cursor {
            Some(_) if logs.is_empty() => now,
            Some(_) => now + PAGE_TIMEOUT,
            None => now + PASS_INTERVAL,
        };
        if logs.is_empty() {
            return;
        }
        self.last_token += 1;
        let (token, config_epoch) = (self.last_token, config.epoch);
        let request = Request::Compare { shard: id, config_epoch, token, logs: logs.clone() };
        for peer in shard.iter_peers().filter(|peer| self.last_heard.contains_key(peer)) {
            output.send_request(peer, &request);
        }
        let mut votes = Votes::new(&config);
        votes.insert(shard.get_own_slot(), logs.iter().copied().map(Some).collect(), incarnations);
        let (awaited_mask, send_time, first_reply_time) = (connected_mask, now, None);
        let page = Page { token, config, logs, votes, awaited_mask, send_time, first_reply_time };
        pass.page = Some(Box::new(page));
    }

    /// Answers a `Compare` of `node`, if this member votes in its epoch.
    pub(super) fn handle_compare(
        &mut self,
        (connection, node): (ConnectionId, NodeId),
        (shard, config_epoch): (ShardId, u32),
        token: u64,
        logs: &[LogSummary],
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let vote = self.shards.get(&shard).and_then(|shard| shard.get_vote());
        let Some(incarnations) = vote.filter(|vote| vote.config_epoch == config_epoch) else {
            return;
        };
        if logs.iter().any(|log| self.map.get_shard(log.database) != shard) {
            return;
        }
        let compare = |log: &LogSummary| {
            self.compare_log(node, log, now, output);
            let database = self.databases.get(&log.database);
            database.filter(|own| own.is_recovered()).map(|own| own.summarize())
        };
        let logs = logs.iter().map(compare).collect();
        output.send_reply(connection, &Reply::Compared { shard, token, logs, incarnations });
    }

    pub(super) fn handle_compared(
        &mut self,
        node: NodeId,
        (shard, token): (ShardId, u64),
        (logs, incarnations): (Vec<Option<LogSummary>>, Incarnations),
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let Some(config) = self.shards.get(&shard).map(|shard| shard.record.config) else { return };
        let (Some(pass), Some(slot)) =
            (self.changed_logs.passes.get_mut(&shard), config.find_slot(node))
        else {
            return;
        };
        // The next pass repeats what a node with a full WAL cannot write.
        if output.is_overloaded()
            || incarnations.config_epoch != config.epoch
            || !(self.start_token >> 1..=self.last_token).contains(&token)
            || logs.iter().flatten().any(|log| self.map.get_shard(log.database) != shard)
        {
            return;
        }
        let is_answered = |page: &mut Box<Page>| {
            let is_same = |(own, peer): (&LogSummary, &Option<LogSummary>)| {
                peer.is_none_or(|peer| peer.database == own.database)
            };
            (page.token, page.config, page.logs.len()) == (token, config, logs.len())
                && page.logs.iter().zip(&logs).all(is_same)
        };
        let page = pass.page.take_if(is_answered);
        let is_current = page.is_some();
        let mut page = page.or_else(|| pass.overdue_page.take_if(is_answered));
        if let Some(page) = &mut page {
            page.votes.insert(slot, logs.clone(), incarnations);
            page.awaited_mask &= !(1 << slot);
            if is_current && !page.is_late(now) {
                self.changed_logs.slow_peers.remove(&node);
            }
            page.first_reply_time.get_or_insert(now);
        }
        if !is_current {
            count_branch("comparison: late reply used");
        }
        for (index, peer) in logs.iter().enumerate() {
            let Some(peer) = peer else { continue };
            self.compare_log(node, peer, now, output);
            let Some(database) = self.databases.get_mut(&peer.database) else { continue };
            // A log that has moved on has a host, which declares its durable index.
            let page = page.as_ref().filter(|it| it.logs[index].head == database.log.get_head());
            if let Some(page) = page {
                decide_tail(database, &page.votes, index, output);
            }
            let own = database.summarize();
            // An agreement ends the comparisons, so an undecided tail must have had its vote.
            if let Some(agreement) = self.changed_logs.logs.get_mut(&own.database)
                && (peer.head, peer.durable_index) == (own.head, own.durable_index)
                && (page.is_some() || own.durable_index == own.head.position.index)
            {
                *agreement.get_mask(&config, &own) |= 1 << slot;
            }
        }
        let pass = self.changed_logs.passes.get_mut(&shard).expect("found above");
        match page {
            Some(page) if page.awaited_mask != 0 && is_current => pass.page = Some(page),
            Some(page) if page.awaited_mask != 0 => pass.overdue_page = Some(page),
            _ if is_current && pass.cursor.is_some() => self.send_page(shard, now, output),
            _ => {}
        }
    }

    /// Catches up with `peer_log`, the log of `node`, or adopts its durable index.
    fn compare_log(
        &mut self,
        node: NodeId,
        peer_log: &LogSummary,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let own = self.databases.get(&peer_log.database).map(|own| &own.log);
        let (own, durable_index) = (own.map(Log::get_head), own.map_or(0, Log::get_durable_index));
        let rank = peer_log.head.get_rank();
        if rank > own.unwrap_or_default().get_rank() {
            // The peer compares the log again until they agree.
            let lagging_count = self.copies.lagging.len();
            if lagging_count >= MAX_LISTED_LOG_COUNT
                && self.memory.is_scarce(lagging_count)
                && !self.is_log_resident(peer_log.database)
            {
                return;
            }
            count_branch("comparison: lagging log found");
            let database = Self::get_or_insert(&mut self.databases, peer_log.database);
            let catch_up = self.copies.add_unconfirmed_target(database, rank, now);
            catch_up.source.get_or_insert(node);
            catch_up.file_size = peer_log.file_size;
            catch_up.is_reported_empty = peer_log.file_size == 0;
        } else if own == Some(peer_log.head) && peer_log.durable_index > durable_index {
            // A host declares the end of a log only once, and this member may have missed it.
            let database = Self::get_or_insert(&mut self.databases, peer_log.database);
            database.declare_durable(peer_log.head.generation, peer_log.durable_index, output);
        }
    }
}

/// Declares the highest head of `database` that the logs at `index` of `votes` prove durable.
fn decide_tail(
    database: &mut Database,
    votes: &Votes<Vec<Option<LogSummary>>>,
    index: usize,
    output: &mut impl ReplicaOutput,
) {
    for quorum in votes.iter_quorums() {
        let [Some(first), Some(second), Some(third)] = quorum.map(|(_, logs)| logs[index]) else {
            continue;
        };
        let logs = [first, second, third].map(|log| (log.promised, log.head));
        let durable_index = database.log.get_durable_index();
        if let Some(head) = find_durable_head(logs) {
            database.declare_durable(head.generation, head.position.index, output);
        }
        if database.log.get_durable_index() > durable_index {
            count_branch("comparison: idle tail found durable");
        }
    }
}
