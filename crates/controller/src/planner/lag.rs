//! Finds the members that do not take commits as they arrive: from the remaining work that they
//! report, and from their peers' reports of late replies.
//!
//! Such a member answers every poll, but a quorum that needs it would wait. A node that catches up on
//! a large backlog differs from it in that its remaining work falls. Imports take whatever a quorum
//! gives, so the slowest member is always behind in those, and they count only if that lasts.
//!
//! Once it keeps up with fewer shards, it gets the others back in steps. After each further
//! lag it waits longer before the first step, and before that to the load at which it lagged. So it
//! settles near its capacity, and one whose speed varies is not filled again and again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use pagegate_protocol::admin::{NodeStatus, ShardCondition};
use pagegate_protocol::health::LAG_DETECTION_TIME;
use pagegate_protocol::{ClusterMap, NodeId, ShardId};

/// The timeout is divided into this many intervals. A node has gained if its highest remaining work
/// lies before the last `RECENT_INTERVAL_COUNT` of them, and exceeds theirs by more than they added.
const INTERVAL_COUNT: usize = 6;
const RECENT_INTERVAL_COUNT: usize = 2;
/// A relieved node gets its replicas back in this many steps, one in each timeout.
const RETURN_STEP_COUNT: u32 = 4;
/// Each further relief multiplies the wait for those two steps by the first, up to the second number of
/// timeouts. A node that has carried its whole load for as long starts again.
const RETURN_BACKOFF_FACTOR: u32 = 8;
const MAX_RETURN_FACTOR: u32 = 120;
/// If more than one in this many nodes of a zone or of the cluster is slow, the load is the cause.
/// So relief adds at most a seventh to the load of the others.
const SLOW_NODE_DIVISOR: usize = 8;
/// A member that is behind mostly in databases that are being loaded gets this many timeouts.
const LOAD_TIMEOUT_FACTOR: u32 = 20;
/// A relieved node lags again once it has been behind for this long without interruption, and for an
/// interval more unless its relief is recent. One poll may show only the tail of a takeover.
const MIN_RELAPSE_TIME: Duration = Duration::from_secs(2);
/// One peer's report may be due to the link between the two.
const MIN_REPORTER_COUNT: usize = 2;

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

/// What one poll shows of a node, in the shards of which it is a member.
#[derive(Clone, Copy, Debug)]
struct Sample {
    work: u64,
    is_loading: bool,
    is_slow_for_peers: bool,
}

impl Sample {
    fn new(map: &ClusterMap, (id, status): (NodeId, &NodeStatus), reporter_count: usize) -> Self {
        let conditions = status.incomplete_shards.iter();
        let conditions = conditions.filter(|(shard, _)| map.get_members(*shard).contains(&id));
        let work = conditions.clone().filter_map(|(shard, _)| find_remaining_work(status, *shard));
        let work = work.fold(0, u64::saturating_add);
        Self {
            work,
            is_loading: 2 * u64::from(status.loading_database_count) > work.div_ceil(DATABASE_WORK),
            // A member that does not vote yet answers no comparison.
            is_slow_for_peers: reporter_count >= MIN_REPORTER_COUNT
                && conditions.clone().all(|(_, condition)| condition.is_voting()),
        }
    }

    fn is_behind(self) -> bool {
        self.work > 0 || self.is_slow_for_peers
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Interval {
    duration: Duration,
    time_current: Duration,
    /// Both omit the time in which a load explains the lag.
    time_behind: Duration,
    time_slow_for_peers: Duration,
    max_remaining_work: u64,
    /// The sum of the increases of the remaining work from one report to the next.
    added_work: u64,
}

/// The time from a node's first report of lag, until it has reported none for `LAG_DETECTION_TIME`, or
/// for three quarters of the timeout. Under frequent takeovers every member lacks some tail now and then.
#[derive(Clone, Debug, Default)]
struct Episode {
    completed_intervals: VecDeque<Interval>,
    interval: Interval,
    last_work: Option<u64>,
    time_behind: Duration,
    /// The part of `time_behind` that a load explains.
    time_loading: Duration,
    time_since_behind: Duration,
    /// The time since the last sample that showed no lag, or a load.
    time_since_current: Duration,
    is_slow_for_peers: bool,
    is_lagging: bool,
    is_mostly_current: bool,
    /// The node's replicas at the start.
    replica_count: u32,
}

impl Episode {
    fn record_sample(&mut self, sample: Sample, elapsed: Duration, timeout: Duration) {
        let work = sample.work;
        self.is_slow_for_peers = sample.is_slow_for_peers;
        self.interval.duration += elapsed;
        self.interval.max_remaining_work = work.max(self.interval.max_remaining_work);
        self.interval.added_work += work.saturating_sub(self.last_work.unwrap_or(work));
        self.last_work = Some(work);
        if sample.is_behind() {
            self.time_behind += elapsed;
            self.time_since_behind = Duration::ZERO;
            if sample.is_loading && self.time_loading < timeout.saturating_mul(LOAD_TIMEOUT_FACTOR)
            {
                self.time_loading += elapsed;
                self.time_since_current = Duration::ZERO;
            } else {
                self.time_since_current += elapsed;
                self.interval.time_behind += elapsed;
                self.interval.time_slow_for_peers += elapsed * u32::from(sample.is_slow_for_peers);
            }
        } else {
            self.time_since_behind += elapsed;
            self.time_since_current = Duration::ZERO;
            self.interval.time_current += elapsed;
        }
        if self.interval.duration < timeout / INTERVAL_COUNT as u32 {
            return;
        }
        self.completed_intervals.push_back(std::mem::take(&mut self.interval));
        if self.completed_intervals.len() == INTERVAL_COUNT {
            let intervals = &*self.completed_intervals.make_contiguous();
            let find_max = |part: &[Interval]| part.iter().map(|it| it.max_remaining_work).max();
            let (earlier, recent) = intervals.split_at(INTERVAL_COUNT - RECENT_INTERVAL_COUNT);
            let sum_times = |get: fn(&Interval) -> Duration| intervals.iter().map(get).sum();
            let half_duration: Duration = sum_times(|it| it.duration / 2);
            let added_work: u64 = recent.iter().map(|it| it.added_work).sum();
            let has_gained = find_max(recent).map(|work| work + added_work) < find_max(earlier);
            // A slow node also learns of its work slowly, so its reports can fall while it loses.
            self.is_lagging |= !has_gained && sum_times(|it| it.time_behind) > half_duration
                || sum_times(|it| it.time_slow_for_peers) > half_duration;
            self.is_mostly_current = sum_times(|it| it.time_current) >= half_duration * 3 / 2;
            self.completed_intervals.pop_front();
        }
    }
}

/// The load of a node that has been relieved. It ends with the node's process.
#[derive(Clone, Debug)]
struct LoadLimit {
    /// The most replicas that rebalancing may give the node now, and those that it had before.
    replica_count: u32,
    full_count: u32,
    /// The replicas with which it last lagged, and the wait before it gets as many again.
    lagged_count: u32,
    backoff: Duration,
    step_count: u32,
    /// The time since the last step, without that in which the node was behind.
    elapsed: Duration,
    /// Whether a step has followed the last relief. Until then, a further lag continues that relief:
    /// merged copies end a backlog even at a load whose commits the node cannot take one by one.
    has_stepped: bool,
    process_nonce: u64,
}

impl LoadLimit {
    fn is_lowered(&self) -> bool {
        self.replica_count < self.full_count
    }

    /// Takes the next step if it is due.
    fn raise(&mut self, timeout: Duration) {
        let next_count = self.replica_count + self.step_count;
        let is_critical = (self.replica_count + 1..=next_count).contains(&self.lagged_count);
        let wait = if is_critical || !self.has_stepped { self.backoff } else { timeout };
        if self.is_lowered() && self.elapsed >= wait {
            (self.replica_count, self.elapsed) = (next_count, Duration::ZERO);
            self.has_stepped = true;
            if is_critical {
                self.step_count = count_step(next_count, self.full_count);
            }
        }
    }
}

fn count_step(replica_count: u32, final_count: u32) -> u32 {
    final_count.saturating_sub(replica_count).div_ceil(RETURN_STEP_COUNT).max(1)
}

fn count_replicas(map: &ClusterMap, id: NodeId) -> u32 {
    map.shards.iter().filter(|config| config.get_final_members().contains(&id)).count() as u32
}

#[derive(Clone, Debug)]
pub(super) struct LagDetector {
    timeout: Duration,
    episodes: BTreeMap<NodeId, Episode>,
    load_limits: BTreeMap<NodeId, LoadLimit>,
    /// The nodes of the zones in which too many are slow.
    overloaded_ids: BTreeSet<NodeId>,
}

impl LagDetector {
    pub fn new(timeout: Duration) -> Self {
        let (episodes, load_limits, overloaded_ids) = Default::default();
        Self { timeout, episodes, load_limits, overloaded_ids }
    }

    /// Accounts for `elapsed`, during which each of `statuses` held.
    pub fn advance_time(
        &mut self,
        map: &ClusterMap,
        statuses: &BTreeMap<NodeId, NodeStatus>,
        elapsed: Duration,
    ) {
        self.raise_load_limits(statuses, elapsed);
        let mut reporter_counts = BTreeMap::<NodeId, usize>::new();
        for id in statuses.values().flat_map(|status| &status.slow_peers) {
            *reporter_counts.entry(*id).or_default() += 1;
        }
        let take_sample = |(id, status): (&NodeId, _)| {
            Sample::new(map, (*id, status), reporter_counts.get(id).copied().unwrap_or(0))
        };
        let samples: Vec<_> = statuses.iter().map(take_sample).collect();
        // A load that most of the lag is due to also slows the nodes that keep up with it.
        let loading_count = samples.iter().filter(|sample| sample.is_loading).count();
        let is_loading = 2 * loading_count > samples.iter().filter(|it| it.work > 0).count().max(2);
        for ((id, status), mut sample) in statuses.iter().zip(samples) {
            sample.is_loading |= is_loading;
            if !sample.is_behind() && !self.episodes.contains_key(id) {
                continue;
            }
            let start_episode =
                || Episode { replica_count: count_replicas(map, *id), ..Episode::default() };
            let episode = self.episodes.entry(*id).or_insert_with(start_episode);
            episode.record_sample(sample, elapsed, self.timeout);
            // A repair may have given the node more than its limit.
            let applies =
                |it: &&LoadLimit| it.is_lowered() && episode.replica_count <= it.replica_count;
            if let Some(limit) = self.load_limits.get(id).filter(applies) {
                let is_recent = !limit.has_stepped && limit.elapsed < self.timeout;
                let tolerance = self.timeout / INTERVAL_COUNT as u32 * u32::from(!is_recent);
                episode.is_lagging |= episode.time_since_current >= tolerance + MIN_RELAPSE_TIME;
            }
            if (episode.time_since_behind >= LAG_DETECTION_TIME || episode.is_mostly_current)
                && let Some(episode) = self.episodes.remove(id).filter(|it| it.is_lagging)
            {
                let counts = (count_replicas(map, *id), episode.replica_count);
                self.lower_load_limit(*id, counts, status.process_nonce);
            }
        }
        self.overloaded_ids = self.find_overloaded_ids(map, statuses);
    }

    /// Records that node `id` keeps up with `replica_count`, after it has lagged with `lagged_count`.
    fn lower_load_limit(
        &mut self,
        id: NodeId,
        (replica_count, lagged_count): (u32, u32),
        process_nonce: u64,
    ) {
        let previous = self.load_limits.get(&id);
        let has_moved = replica_count < lagged_count;
        let (lagged_count, backoff) = match previous {
            Some(it) if it.has_stepped => {
                (lagged_count, it.backoff.saturating_mul(RETURN_BACKOFF_FACTOR))
            }
            Some(it) => (it.lagged_count, it.backoff),
            None => (lagged_count, self.timeout),
        };
        let max_interval = self.timeout.saturating_mul(MAX_RETURN_FACTOR);
        let limit = LoadLimit {
            replica_count,
            full_count: previous.map_or(0, |it| it.full_count).max(lagged_count),
            lagged_count,
            backoff: backoff.min(max_interval),
            step_count: count_step(replica_count, lagged_count),
            elapsed: Duration::ZERO,
            has_stepped: false,
            process_nonce,
        };
        // A lag that has ended without a move says nothing about the load.
        if has_moved {
            self.load_limits.insert(id, limit);
        }
    }

    fn raise_load_limits(&mut self, statuses: &BTreeMap<NodeId, NodeStatus>, elapsed: Duration) {
        let memory = self.timeout.saturating_mul(MAX_RETURN_FACTOR);
        self.load_limits.retain(|id, limit| {
            if self.episodes.get(id).is_none_or(|it| !it.time_since_behind.is_zero()) {
                limit.elapsed += elapsed;
            }
            limit.raise(self.timeout);
            (limit.is_lowered() || limit.elapsed < memory)
                && statuses.get(id).is_none_or(|it| it.process_nonce == limit.process_nonce)
        });
    }

    fn find_overloaded_ids(
        &self,
        map: &ClusterMap,
        statuses: &BTreeMap<NodeId, NodeStatus>,
    ) -> BTreeSet<NodeId> {
        let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
        for node in map.nodes.iter().filter(|node| statuses.contains_key(&node.id)) {
            zones.entry(&node.zone).or_default().push(node.id);
        }
        let is_overloaded = |ids: &Vec<NodeId>| {
            let slow_count = ids.iter().filter(|id| self.is_slow(**id)).count();
            slow_count > (ids.len() / SLOW_NODE_DIVISOR).max(1)
        };
        let groups = zones.into_values().chain([statuses.keys().copied().collect()]);
        groups.filter(is_overloaded).flatten().collect()
    }

    /// Returns whether node `id` has been behind for an interval of its episode, or has a lowered load.
    pub fn is_slow(&self, id: NodeId) -> bool {
        let interval = self.timeout / INTERVAL_COUNT as u32;
        self.episodes.get(&id).is_some_and(|episode| episode.time_behind >= interval)
            || self.find_load_limit(id).is_some()
    }

    /// Returns whether node `id` is neither slow nor behind in a shard of its own.
    pub fn is_keeping_up(&self, id: NodeId) -> bool {
        !self.is_slow(id) && self.episodes.get(&id).is_none_or(|it| !it.time_since_behind.is_zero())
    }

    /// Returns the time for which node `id` has been behind since it last kept up.
    pub fn get_time_behind(&self, id: NodeId) -> Duration {
        self.episodes.get(&id).map_or(Duration::ZERO, |it| it.time_behind - it.time_loading)
    }

    /// Returns whether the peers of node `id` find it slow, which concerns all of its shards.
    pub fn is_slow_for_peers(&self, id: NodeId) -> bool {
        self.episodes.get(&id).is_some_and(|episode| episode.is_slow_for_peers)
    }

    /// Returns whether node `id` has not gained for the timeout, and has yet to keep up since.
    pub fn is_lagging(&self, id: NodeId) -> bool {
        self.episodes.get(&id).is_some_and(|episode| episode.is_lagging)
    }

    /// Returns whether so many nodes are slow, in the cluster or in the zone of node `id`, that a
    /// move would only add to a general overload.
    pub fn is_overloaded(&self, id: NodeId) -> bool {
        self.overloaded_ids.contains(&id)
    }

    /// Returns the most replicas that rebalancing may give node `id`, if it has been relieved.
    pub fn find_load_limit(&self, id: NodeId) -> Option<u32> {
        self.load_limits.get(&id).filter(|limit| limit.is_lowered()).map(|it| it.replica_count)
    }
}
