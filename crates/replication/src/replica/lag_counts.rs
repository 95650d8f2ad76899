//! Counts each shard's lagging logs, so that a status visits none of them.
//!
//! The counts follow from the databases alone. Only the database that was last borrowed for a change
//! can differ from them, so no code that changes a catch-up needs to maintain them.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{ClusterMap, RecordKind, ShardId};

use super::catch_up::{CatchUp, MAX_TARGET_FAILURES};
use super::database::Database;
use super::{Log, Replica};

/// What can be true of a log that has a [`CatchUp`].
#[derive(Clone, Copy)]
pub(super) enum Lag {
    /// Its lag is reported.
    Confirmed,
    /// Its copy waits for disk space.
    LacksSpace,
    ConfirmedAndLacksSpace,
    /// It is below the rank that the restart requires.
    Unrecovered,
    /// A copy that the restart requires has failed.
    RequiredCopyFailed,
    /// Every copy that would recover or repair it has failed.
    NoIntactCopy,
    /// Its lag is reported, no restart requires it, and it lacks over half of a peer's file.
    Loading,
    Damaged,
}

/// An import has no file until its last record.
fn is_loading(log: &Log, catch_up: &CatchUp) -> bool {
    // The last complete record may precede any number of chunks.
    let file_size = match log.get_last_kind() {
        Some(RecordKind::Chunk) => log.get_base().file_size,
        _ => log.get_file_size(u64::MAX),
    };
    file_size <= catch_up.file_size / 2
}

/// For each [`Lag`], the number of logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LagCounts([u32; Lag::Damaged as usize + 1]);

impl LagCounts {
    pub fn from_database(database: &Database) -> Self {
        let mut counts = Self::default();
        let Some(catch_up) = &database.catch_up else { return counts };
        let (is_confirmed, is_required) = (!catch_up.is_unconfirmed, catch_up.required.is_some());
        let lacks_space = catch_up.awaited_disk_bytes.is_some();
        let is_damaged = database.log.pages.is_damaged();
        let has_no_source = catch_up.failure_count >= MAX_TARGET_FAILURES && !lacks_space;
        for (lag, is_true) in [
            (Lag::Confirmed, is_confirmed),
            (Lag::LacksSpace, lacks_space),
            (Lag::ConfirmedAndLacksSpace, is_confirmed && lacks_space),
            (Lag::Unrecovered, !database.is_recovered()),
            (Lag::RequiredCopyFailed, is_required && catch_up.failure_count > 0),
            (Lag::NoIntactCopy, is_confirmed && (is_damaged || is_required) && has_no_source),
            (Lag::Loading, is_confirmed && !is_required && is_loading(&database.log, catch_up)),
            (Lag::Damaged, is_damaged),
        ] {
            counts.0[lag as usize] = is_true.into();
        }
        counts
    }

    pub fn get(self, lag: Lag) -> u32 {
        self.0[lag as usize]
    }

    /// Returns the counts with the part `old` replaced by `new`.
    fn replace(self, old: Self, new: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] - old.0[index] + new.0[index]))
    }
}

/// A change of one database: its counts before, and its state now.
pub(super) type LagChange<'a> = (LagCounts, &'a Database);

#[derive(Clone, Debug)]
pub(super) struct ShardLagCounts {
    /// Any map of the cluster. They all give a database the same shard.
    map: Arc<ClusterMap>,
    counts: BTreeMap<ShardId, LagCounts>,
}

impl ShardLagCounts {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self { map, counts: BTreeMap::new() }
    }

    pub fn apply_change(&mut self, (old, database): LagChange<'_>) {
        let new = LagCounts::from_database(database);
        if new != old {
            let counts = self.counts.entry(self.map.get_shard(database.id)).or_default();
            *counts = counts.replace(old, new);
        }
    }

    /// Returns the counts of `shard` as if `pending` were applied.
    pub fn get_counts(&self, shard: ShardId, pending: Option<LagChange<'_>>) -> LagCounts {
        let counts = self.counts.get(&shard).copied().unwrap_or_default();
        let pending = pending.filter(|(_, database)| self.map.get_shard(database.id) == shard);
        pending.map_or(counts, |(old, new)| counts.replace(old, LagCounts::from_database(new)))
    }
}

impl Replica {
    /// Returns whether a log lags because the disk has no space for its copy.
    pub fn is_waiting_for_disk_space(&self) -> bool {
        self.iter_lagging_shards(Lag::LacksSpace).next().is_some()
    }

    /// The same for the shards in which this node is no learner.
    pub fn is_voter_waiting_for_disk_space(&self) -> bool {
        self.iter_lagging_shards(Lag::LacksSpace).any(|shard| !self.is_learner(shard))
    }

    /// See `NodeStatus::loading_database_count`.
    pub fn count_loading_logs(&self) -> u32 {
        let own_shards = self.shards.values().filter(|shard| !shard.is_joining());
        own_shards.map(|shard| self.count_lagging_logs(shard.id, Lag::Loading)).sum()
    }

    pub(super) fn is_learner(&self, shard: ShardId) -> bool {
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

    /// Returns the number of logs of `shard` of which `lag` is true.
    pub(super) fn count_lagging_logs(&self, shard: ShardId, lag: Lag) -> u32 {
        if self.copies.lagging.is_empty() {
            return 0;
        }
        let count = self.databases.get_lag_counts(shard).get(lag);
        let lagging = || self.copies.lagging.range(self.map.get_id_range(shard));
        let count_log = |id| LagCounts::from_database(&self.databases[id]).get(lag);
        debug_assert_eq!(count, lagging().map(count_log).sum::<u32>(), "in shard {shard}");
        count
    }

    /// Iterates over the shards with a log of which `lag` is true.
    pub(super) fn iter_lagging_shards(&self, lag: Lag) -> impl Iterator<Item = ShardId> {
        let shards = self.shards.keys().copied().take_while(|_| !self.copies.lagging.is_empty());
        shards.filter(move |shard| self.count_lagging_logs(*shard, lag) > 0)
    }
}
