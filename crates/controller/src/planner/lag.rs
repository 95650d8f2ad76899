//! Finds the members that stay behind their peers, from the remaining work that they report.
//!
//! Such a member answers every poll, but a quorum that needs it would wait for its copies. A node
//! that catches up on a large backlog differs from it in that its remaining work falls.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pagegate_protocol::admin::{NodeStatus, ShardCondition};
use pagegate_protocol::health::LAG_DETECTION_TIME;
use pagegate_protocol::{ClusterMap, NodeId, ShardId};

/// The timeout is divided into this many intervals. A node has gained if its highest remaining work
/// lies before the last `RECENT_INTERVAL_COUNT` of them, and exceeds theirs by more than they added.
const INTERVAL_COUNT: usize = 6;
const RECENT_INTERVAL_COUNT: usize = 2;
/// A lowered load stays for this many timeouts, unless the node's process is replaced.
const LOAD_LIMIT_FACTOR: u32 = 120;

/// The work of one database, which exceeds the bytes of all copies in progress.
const DATABASE_WORK: u64 = 1 << 32;

/// Returns what the node has yet to copy of `shard`, if it is copying. The value falls with each
/// database that is complete, and between two of those with each part that arrives.
pub(super) fn find_remaining_work(status: &NodeStatus, shard: ShardId) -> Option<u64> {
    let database_count = match status.find_condition(shard)? {
        ShardCondition::CatchingUp(database_count) => u64::from(*database_count),
        ShardCondition::Syncing => return Some(0),
        _ => return None,
    };
    let index = status.partial_copy_bytes.binary_search_by_key(&shard, |entry| entry.0);
    let received_bytes = index.map_or(0, |index| status.partial_copy_bytes[index].1);
    Some((database_count * DATABASE_WORK).saturating_sub(received_bytes.min(DATABASE_WORK - 1)))
}

#[derive(Clone, Copy, Debug, Default)]
struct Interval {
    duration: Duration,
    time_behind: Duration,
    max_remaining_work: u64,
    /// The sum of the increases of the remaining work from one report to the next.
    added_work: u64,
}

/// The time from a node's first report of lag, until it has reported none for `LAG_DETECTION_TIME`.
#[derive(Clone, Debug, Default)]
struct Episode {
    completed_intervals: VecDeque<Interval>,
    interval: Interval,
    last_work: Option<u64>,
    time_since_behind: Duration,
    is_lagging: bool,
}

impl Episode {
    fn record_work(&mut self, work: u64, elapsed: Duration, interval_duration: Duration) {
        self.interval.duration += elapsed;
        self.interval.max_remaining_work = work.max(self.interval.max_remaining_work);
        self.interval.added_work += work.saturating_sub(self.last_work.unwrap_or(work));
        self.last_work = Some(work);
        match work {
            0 => self.time_since_behind += elapsed,
            _ => {
                self.interval.time_behind += elapsed;
                self.time_since_behind = Duration::ZERO;
            }
        }
        if self.interval.duration < interval_duration {
            return;
        }
        self.completed_intervals.push_back(std::mem::take(&mut self.interval));
        if self.completed_intervals.len() == INTERVAL_COUNT {
            let intervals = &*self.completed_intervals.make_contiguous();
            let find_max = |part: &[Interval]| part.iter().map(|it| it.max_remaining_work).max();
            let (earlier, recent) = intervals.split_at(INTERVAL_COUNT - RECENT_INTERVAL_COUNT);
            let time_behind: Duration = intervals.iter().map(|it| it.time_behind).sum();
            let added_work: u64 = recent.iter().map(|it| it.added_work).sum();
            self.is_lagging |= find_max(recent).map(|work| work + added_work) >= find_max(earlier)
                && 2 * time_behind > intervals.iter().map(|it| it.duration).sum::<Duration>();
            self.completed_intervals.pop_front();
        }
    }
}

/// The replicas with which a node has kept up again.
#[derive(Clone, Debug)]
struct LoadLimit {
    replica_count: u32,
    process_nonce: u64,
    remaining_time: Duration,
}

#[derive(Clone, Debug)]
pub(super) struct LagDetector {
    timeout: Duration,
    episodes: BTreeMap<NodeId, Episode>,
    load_limits: BTreeMap<NodeId, LoadLimit>,
    is_widespread: bool,
}

impl LagDetector {
    pub fn new(timeout: Duration) -> Self {
        let (episodes, load_limits) = Default::default();
        Self { timeout, episodes, load_limits, is_widespread: false }
    }

    /// Accounts for `elapsed`, during which each of `statuses` held.
    pub fn advance_time(
        &mut self,
        map: &ClusterMap,
        statuses: &BTreeMap<NodeId, NodeStatus>,
        elapsed: Duration,
    ) {
        self.load_limits.retain(|id, limit| {
            limit.remaining_time = limit.remaining_time.saturating_sub(elapsed);
            !limit.remaining_time.is_zero()
                && statuses.get(id).is_none_or(|it| it.process_nonce == limit.process_nonce)
        });
        for (id, status) in statuses {
            let shards = status.incomplete_shards.iter().map(|(shard, _)| *shard);
            let own_shards = shards.filter(|shard| map.get_members(*shard).contains(id));
            let work = own_shards
                .filter_map(|shard| find_remaining_work(status, shard))
                .fold(0, u64::saturating_add);
            if work == 0 && !self.episodes.contains_key(id) {
                continue;
            }
            let episode = self.episodes.entry(*id).or_default();
            episode.record_work(work, elapsed, self.timeout / INTERVAL_COUNT as u32);
            if episode.time_since_behind >= LAG_DETECTION_TIME
                && self.episodes.remove(id).is_some_and(|episode| episode.is_lagging)
            {
                let shards = map.shards.iter().filter(|it| it.get_final_members().contains(id));
                let limit = LoadLimit {
                    replica_count: shards.count() as u32,
                    process_nonce: status.process_nonce,
                    remaining_time: self.timeout.saturating_mul(LOAD_LIMIT_FACTOR),
                };
                self.load_limits.insert(*id, limit);
            }
        }
        let behind_count = statuses.keys().filter(|id| self.is_behind(**id)).count();
        self.is_widespread = behind_count > (statuses.len() / 3).max(1);
    }

    /// Returns whether the last status of node `id` showed it behind in a shard of its own.
    pub fn is_behind(&self, id: NodeId) -> bool {
        self.episodes.get(&id).is_some_and(|episode| episode.time_since_behind.is_zero())
    }

    /// Returns whether node `id` has not gained for the timeout, and has yet to keep up since.
    pub fn is_lagging(&self, id: NodeId) -> bool {
        self.episodes.get(&id).is_some_and(|episode| episode.is_lagging)
    }

    /// Returns whether so many nodes are behind that moves would only add to a general overload.
    pub fn is_widespread(&self) -> bool {
        self.is_widespread
    }

    /// Returns the most replicas that rebalancing may give node `id`, if it has lagged.
    pub fn find_load_limit(&self, id: NodeId) -> Option<u32> {
        self.load_limits.get(&id).map(|limit| limit.replica_count)
    }
}
