//! Judges each move by the remaining work that its joining node reports.
//!
//! A move is *stalled* once that work has reached no new minimum within a timeout, whatever the cause.
//! The timeout doubles with each stall of a shard, so a node of any speed completes a move in the end.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use pagegate_protocol::admin::{NodeStatus, ShardCondition};
use pagegate_protocol::{ClusterMap, NodeId, Replacement, ShardConfig, ShardId};

use super::lag::find_remaining_work;

const MAX_TIMEOUT_EXPONENT: u32 = 6;
/// A copy that has arrived is durable after this many WAL writes: the one in progress, and its own. The
/// timeout allows for them unless the node waits for its peers.
const WRITE_COUNT_PER_STEP: u32 = 2;
/// The target of a stalled move is the last choice for other shards during this many timeouts.
const AVOIDANCE_FACTOR: u32 = 10;
/// The moves in which a node takes part at once, unless `max_changes_per_node` fixes that number.
const ADAPTIVE_LIMITS: RangeInclusive<u32> = 4..=64;
/// A move of at most this duration has mostly waited for its three maps. It raises the limits of its
/// nodes by one, and any other move lowers them. They start again after as long without a move.
const SHORT_MOVE_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
struct Move {
    config: ShardConfig,
    replacement: Replacement,
    duration: Duration,
    /// In the epoch of `config`. It is `None` until the node knows what it has to copy.
    min_remaining_work: Option<u64>,
    time_since_progress: Duration,
    is_stalled: bool,
}

/// How long a joining node's WAL writes take. One that never ends does not count.
#[derive(Clone, Copy, Debug, Default)]
struct WriteTimes {
    current: Duration,
    longest_completed: Duration,
}

impl WriteTimes {
    fn record_wait(&mut self, wal_wait: Duration) {
        if wal_wait < self.current {
            self.longest_completed = self.longest_completed.max(self.current);
        }
        self.current = wal_wait;
    }
}

#[derive(Clone, Debug)]
pub(super) struct MoveTracker {
    timeout: Duration,
    fixed_limit: Option<NonZeroU32>,
    moves: BTreeMap<ShardId, Move>,
    /// The stalls of each shard since its last completed move.
    stall_counts: BTreeMap<ShardId, u32>,
    /// The remaining time for which a shard may not move to a node, and for which a node is avoided.
    exclusions: BTreeMap<(ShardId, NodeId), Duration>,
    avoided_nodes: BTreeMap<NodeId, Duration>,
    limits: BTreeMap<NodeId, u32>,
    write_times: BTreeMap<NodeId, WriteTimes>,
    idle_time: Duration,
}

fn count_down<K: Ord>(times: &mut BTreeMap<K, Duration>, elapsed: Duration) {
    times.retain(|_, time| {
        *time = time.saturating_sub(elapsed);
        !time.is_zero()
    });
}

impl MoveTracker {
    pub fn new(timeout: Duration, fixed_limit: Option<NonZeroU32>) -> Self {
        let (moves, stall_counts, exclusions, avoided_nodes, limits, write_times, idle_time) =
            Default::default();
        Self {
            timeout,
            fixed_limit,
            moves,
            stall_counts,
            exclusions,
            avoided_nodes,
            limits,
            write_times,
            idle_time,
        }
    }

    /// Accounts for `elapsed`. It does not count against a move while a staying member is no source.
    pub fn advance_time<'a>(
        &mut self,
        map: &ClusterMap,
        find_status: impl Fn(NodeId) -> Option<&'a NodeStatus>,
        is_source: impl Fn(NodeId) -> bool,
        elapsed: Duration,
    ) {
        count_down(&mut self.exclusions, elapsed);
        count_down(&mut self.avoided_nodes, elapsed);
        self.follow_map(map, elapsed);
        let mut progressing_ids = BTreeSet::new();
        for (shard, state) in &mut self.moves {
            let Replacement { leaving, joining, .. } = state.replacement;
            state.duration += elapsed;
            if state.config.members.into_iter().all(|id| id == leaving || is_source(id)) {
                state.time_since_progress += elapsed;
            }
            let Some(status) = find_status(joining) else { continue };
            self.write_times.entry(joining).or_default().record_wait(status.wal_wait);
            let is_copied = status.copied_shards.contains(&(*shard, state.config.epoch));
            if let Some(work) = is_copied.then_some(0).or(find_remaining_work(status, *shard))
                && state.min_remaining_work.is_none_or(|min_work| work < min_work)
            {
                progressing_ids.extend(state.min_remaining_work.replace(work).map(|_| joining));
                state.time_since_progress = Duration::ZERO;
            }
        }
        for (shard, state) in &mut self.moves {
            let joining = state.replacement.joining;
            // A node copies its shards in any order, so one may wait for the others.
            let condition = find_status(joining).and_then(|status| status.find_condition(*shard));
            let is_queued = matches!(condition, Some(ShardCondition::WaitingForMemory));
            if (state.min_remaining_work.is_some() || is_queued)
                && progressing_ids.contains(&joining)
            {
                state.time_since_progress = Duration::ZERO;
            }
            let stall_count = self.stall_counts.get(shard).copied().unwrap_or(0);
            let timeout = self.timeout.saturating_mul(1 << stall_count.min(MAX_TIMEOUT_EXPONENT));
            let write_time = (self.write_times.get(&joining).map(|it| it.longest_completed))
                .filter(|_| !matches!(condition, Some(ShardCondition::WaitingForPeers(_))));
            if state.time_since_progress
                >= timeout + WRITE_COUNT_PER_STEP * write_time.unwrap_or_default()
                && !std::mem::replace(&mut state.is_stalled, true)
            {
                self.stall_counts.insert(*shard, stall_count + 1);
                self.exclusions.insert((*shard, joining), timeout);
                self.avoided_nodes.insert(joining, self.timeout.saturating_mul(AVOIDANCE_FACTOR));
            }
        }
    }

    /// Makes `moves` those of `map`, and adapts the limits to the ones that have ended.
    fn follow_map(&mut self, map: &ClusterMap, elapsed: Duration) {
        let has_ended = |shard: &ShardId, state: &mut Move| {
            let replacement = map.get_config(*shard).replacement;
            replacement.is_none_or(|it| it.join_epoch != state.replacement.join_epoch)
        };
        for (shard, state) in self.moves.extract_if(.., has_ended) {
            let is_complete = map.get_members(shard).contains(&state.replacement.joining);
            if is_complete {
                self.stall_counts.remove(&shard);
            }
            let step = if is_complete && state.duration <= SHORT_MOVE_DURATION { 1 } else { -1 };
            let (min_limit, max_limit) = ADAPTIVE_LIMITS.into_inner();
            for id in state.config.get_final_members() {
                let limit = self.limits.entry(id).or_insert(min_limit);
                *limit = limit.saturating_add_signed(step).clamp(min_limit, max_limit);
            }
        }
        for (shard, config) in map.iter_shards().zip(&map.shards) {
            let Some(replacement) = config.replacement else { continue };
            let known = self.moves.get(&shard);
            if known.is_none_or(|state| state.config.epoch != config.epoch) {
                let state = Move {
                    config: *config,
                    replacement,
                    duration: known.map_or(Duration::ZERO, |state| state.duration),
                    min_remaining_work: None,
                    time_since_progress: Duration::ZERO,
                    is_stalled: false,
                };
                self.moves.insert(shard, state);
            }
        }
        self.idle_time =
            if self.moves.is_empty() { self.idle_time + elapsed } else { Duration::ZERO };
        if self.idle_time > SHORT_MOVE_DURATION {
            self.limits.clear();
            self.write_times.clear();
        }
    }

    pub fn is_stalled(&self, shard: ShardId) -> bool {
        self.moves.get(&shard).is_some_and(|state| state.is_stalled)
    }

    /// Returns whether a move to node `id` has recently stalled.
    pub fn is_avoided(&self, id: NodeId) -> bool {
        self.avoided_nodes.contains_key(&id)
    }

    /// Iterates over the shards that may not move to a node for now.
    pub fn iter_exclusions(&self) -> impl Iterator<Item = (ShardId, NodeId)> {
        self.exclusions.keys().copied()
    }

    /// Returns the number of moves in which node `id` may stay or join at once.
    pub fn get_limit(&self, id: NodeId) -> u32 {
        let adaptive_limit = || self.limits.get(&id).copied().unwrap_or(*ADAPTIVE_LIMITS.start());
        self.fixed_limit.map_or_else(adaptive_limit, NonZeroU32::get)
    }
}
