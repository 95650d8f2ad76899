//! Orders the logs that have a wake time, so that a listing visits only those that are due.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use foldhash::HashMap;
use pagegate_protocol::{
    ClusterMap, DatabaseId, DueCursor, DuePage, DueRequest, NamespaceId, RecordKind, Reply,
    ShardId, WakeTime,
};

use crate::instrumentation::count_branch;
use crate::replica::lag_counts::Lag;
use crate::replica::{Log, Replica};

type Key = (NamespaceId, ShardId, WakeTime, DatabaseId);

/// It follows from the logs' heads alone, and is not stored. It has every log with a wake time. A
/// replacement clears that time with an ordinary batch, which a partition does not report, so a
/// listing checks each entry that it visits.
#[derive(Clone, Debug)]
pub(super) struct WakeIndex {
    /// Any map of the cluster. They all give a database the same shard.
    map: Arc<ClusterMap>,
    keys: BTreeSet<Key>,
    times: HashMap<DatabaseId, WakeTime>,
}

impl WakeIndex {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self { map, keys: BTreeSet::new(), times: HashMap::default() }
    }

    /// Records that the head of `log` has changed.
    pub fn update_log(&mut self, id: DatabaseId, log: &Log) {
        let time = match log.get_last_kind() {
            None => log.get_base().get_wake_time(),
            Some(RecordKind::WakeBatch(time)) => *time,
            Some(_) => log.compute_state().get_wake_time(),
        };
        self.set_time(id, time);
    }

    pub fn find_time(&self, id: DatabaseId) -> Option<WakeTime> {
        self.times.get(&id).copied()
    }

    pub fn count_times(&self) -> usize {
        self.times.len()
    }

    pub fn set_time(&mut self, id: DatabaseId, time: Option<WakeTime>) {
        let old_time = match time {
            Some(time) => self.times.insert(id, time),
            None => self.times.remove(&id),
        };
        if old_time != time {
            let build_key = |time| (id.get_namespace(), self.map.get_shard(id), time, id);
            old_time.map(|time| self.keys.remove(&build_key(time)));
            self.keys.extend(time.map(build_key));
        }
    }

    fn iter_due(
        &self,
        namespace: NamespaceId,
        now: WakeTime,
        DueCursor { shard, after }: DueCursor,
    ) -> impl Iterator<Item = (WakeTime, DatabaseId)> {
        let start = match after {
            Some((time, id)) => {
                Bound::Excluded((namespace, shard, time, id.to_namespace(namespace)))
            }
            None => {
                let (time, id) = (WakeTime::from_unix_ms(0), DatabaseId::from_bytes([0; 16]));
                Bound::Included((namespace, shard, time, id))
            }
        };
        let keys = self.keys.range((start, Bound::Unbounded));
        keys.take_while(move |key| (key.0, key.1, key.2) <= (namespace, shard, now))
            .map(|&(_, _, time, id)| (time, id))
    }
}

impl Replica {
    /// Answers for the shards in which it votes on every database, and omits the others.
    pub fn list_due(
        &mut self,
        token: u64,
        DueRequest { namespace, now, cursors }: DueRequest,
    ) -> Reply {
        self.databases.record_last_change();
        let (mut pages, mut cleared_ids, mut remaining_count) =
            (Vec::new(), Vec::new(), self.page_length);
        for cursor in cursors.into_iter().take(self.map.shards.len()) {
            let vote = self.shards.get(&cursor.shard).and_then(|shard| shard.get_vote());
            let is_recovered = || self.count_lagging_logs(cursor.shard, Lag::Unrecovered) == 0;
            let Some(incarnations) = vote.filter(|_| is_recovered()) else { continue };
            let mut due = self.databases.wake_index.iter_due(namespace, now, cursor);
            let describe = |(time, id)| {
                let state = self.databases[&id].log.compute_state();
                if state.get_wake_time().is_none() {
                    cleared_ids.push(id);
                    return None;
                }
                assert_eq!(state.get_wake_time(), Some(time), "the index is stale for {id}");
                count_branch("replica: due database listed");
                Some((time, state.name.expect("a start record precedes a wake time")))
            };
            let databases: Vec<_> =
                due.by_ref().filter_map(describe).take(remaining_count).collect();
            remaining_count -= databases.len();
            pages.push(DuePage { cursor, databases, has_more: due.next().is_some(), incarnations });
        }
        cleared_ids.into_iter().for_each(|id| self.databases.wake_index.set_time(id, None));
        Reply::DueListing { token, pages }
    }
}
