//! The storage node's side of the fenced log, for every shard of one node.

mod catch_up;
mod changed_logs;
mod changes;
mod confirmation;
mod copy_plans;
mod copy_queue;
mod copy_replies;
mod copy_requests;
mod copy_sources;
mod copy_staging;
mod database;
mod databases;
mod interface;
mod lag_counts;
mod log;
mod membership;
mod memory;
mod pages;
mod partition;
mod patch_groups;
mod records;
mod requests;
mod shard;
mod shards;
mod silent_nodes;

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    ClusterMap, DatabaseId, Incarnations, MAX_LISTED_LOG_COUNT, NodeId, Reply, ShardId,
};

use self::catch_up::Copies;
use self::changed_logs::ChangedLogs;
pub use self::changes::ChangePlan;
use self::confirmation::Confirmations;
pub use self::confirmation::PageVerdict;
pub use self::copy_plans::{CopyPlan, CopyTask, PageRange, REPLY_BYTES, SnapshotPlan};
use self::copy_replies::CopyReply;
pub use self::copy_staging::{StageResult, StageTask};
use self::database::Database;
use self::databases::Databases;
pub use self::databases::{IdleLogs, IdleTotals, LogPartition};
pub use self::interface::*;
pub use self::log::{BasePages, Log, PageCondition};
use self::membership::Membership;
use self::memory::LogMemory;
pub use self::patch_groups::PatchGroup;
pub use self::shard::{PendingHistory, ShardRecord};
use self::shard::{ProbeAnswer, Shard};
use self::silent_nodes::SilentNodes;
use crate::instrumentation::count_branch;

/// The interval at which the caller invokes [`Replica::tick`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// The replicas on one node. The caller restores the state on disk with [`Self::restore_log`] and
/// [`Self::replay`] and then calls [`Self::start`], before any other call.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    node: NodeId,
    map: Arc<ClusterMap>,
    membership: Membership,
    shards: BTreeMap<ShardId, Shard>,
    databases: Databases,
    copies: Copies,
    silent_nodes: SilentNodes,
    changed_logs: ChangedLogs,
    memory: LogMemory,
    confirmations: Confirmations,
    /// The connected peers, with the time of their last reply.
    last_heard: BTreeMap<NodeId, Duration>,
    /// The nonce of this process. It is part of each incarnation that the process announces, and
    /// distinguishes the replies to its probes and announcements from those to earlier processes.
    start_token: u64,
    last_token: u64,
    /// The most logs in one message.
    page_length: usize,
    /// When a large page of a summary last arrived.
    last_large_summary: Option<Duration>,
}

impl Replica {
    /// Creates the empty state of `node`. `start_nonce` must be random at each start. `map` is the
    /// one of the checkpoint. On an empty disk it is a list of seeds, or the first map of a new
    /// cluster if the disk holds its token: only then are shards without a record intact.
    pub fn new(map: Arc<ClusterMap>, node: NodeId, start_nonce: u64) -> Self {
        let configs = map.iter_shards().map(|id| (id, *map.get_config(id)));
        let own_configs = configs.filter(|(_, config)| config.epoch > 0 && config.contains(node));
        let build_shard =
            |(id, config)| (id, Shard::new(id, node, ShardRecord::new_founder(config)));
        Self {
            shards: own_configs.map(build_shard).collect(),
            node,
            databases: Databases::new(map.clone()),
            map,
            membership: Membership::default(),
            copies: Copies::default(),
            silent_nodes: SilentNodes::default(),
            changed_logs: ChangedLogs::default(),
            memory: LogMemory::default(),
            confirmations: Confirmations::default(),
            last_heard: BTreeMap::new(),
            start_token: start_nonce,
            last_token: start_nonce >> 1,
            page_length: MAX_LISTED_LOG_COUNT,
            last_large_summary: None,
        }
    }

    /// Returns the `start_nonce` of [`Self::new`].
    pub fn get_process_nonce(&self) -> u64 {
        self.start_token
    }

    /// Lowers the number of logs in one message, so that a test with few logs has several pages.
    pub fn set_page_length(&mut self, log_count: usize) {
        self.page_length = log_count.clamp(1, MAX_LISTED_LOG_COUNT);
    }

    fn get_or_insert(databases: &mut Databases, id: DatabaseId) -> &mut Database {
        databases.get_or_insert_with(id, || Box::new(Database::new(id)))
    }

    /// Restores a log from a checkpoint.
    pub fn restore_log(&mut self, id: DatabaseId, log: Log) {
        let is_damaged = log.pages.is_damaged();
        if log.pages.is_unconfirmed {
            self.confirmations.add_database(id);
        }
        Self::get_or_insert(&mut self.databases, id).log = log;
        self.retire_if_foreign(id);
        if is_damaged {
            self.report_damage(id);
        }
    }

    /// Applies a change from the WAL, or a shard's record from a checkpoint.
    pub fn replay(&mut self, lsn: u64, change: Change) {
        match change {
            Change::Log(id, change) => {
                let database = Self::get_or_insert(&mut self.databases, id);
                if !database.log.apply(change) {
                    count_branch("log: change skipped after a WAL gap");
                }
                database.dirty_since.get_or_insert(lsn);
                self.retire_if_foreign(id);
            }
            Change::Shard(id, record) => {
                if let Some(shard) = self.shards.get_mut(&id) {
                    shard.restore_record(&record);
                }
            }
            // After a gap in the WAL it may not apply. The node has lost state then, and asks its peers.
            Change::MapDifference(difference) => {
                let map = difference.apply_to(&self.map);
                map.into_iter().for_each(|map| self.replay(lsn, Change::Map(Arc::new(map))));
            }
            Change::Map(map) => {
                if map.version > self.map.version && self.map.check_successor(&map).is_ok() {
                    self.apply_map(map);
                }
            }
        }
    }

    /// Replaces the restored map with `map`, which is of the cluster whose token the disk holds.
    pub fn enter_cluster(&mut self, map: Arc<ClusterMap>) {
        assert!(map.version >= self.map.version, "map {} precedes the stored one", map.version);
        self.apply_map(map);
    }

    /// Handles the reply of the peer `node` to a request of this replica. The caller passes a
    /// `Reply::Map` to [`Self::install_map`] instead.
    pub fn handle_reply(
        &mut self,
        node: NodeId,
        reply: Reply,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        self.last_heard.entry(node).and_modify(|last_heard| *last_heard = now);
        self.copies.sources.record_reply(node, now);
        self.silent_nodes.record_reply(node);
        match reply {
            // A shard serves no client until it has probed, so an old disk undoes no revocation.
            Reply::Probed { access_version, .. } if access_version > self.map.access.version => {
                self.exchange_map(node, u64::MAX, now, output);
            }
            Reply::Probed { shard, token, is_complete, state, incarnations, nonces, .. }
                if self.is_current(node, shard, token, incarnations) =>
            {
                if is_complete {
                    self.handle_complete_member(node, shard, output);
                }
                let answer = ProbeAnswer { state, incarnations, nonces };
                self.update_shard(shard, output, |it, context| {
                    it.handle_probe_answer(node, answer, context)
                });
            }
            Reply::Summary { shard, token, summary, page, next }
                if self.is_current(node, shard, token, summary.incarnations) =>
            {
                self.record_summary(&summary, now);
                self.update_shard(shard, output, |it, context| {
                    it.handle_summary(node, (summary, page, next), now, context)
                });
            }
            Reply::Compared { shard, token, logs, incarnations } => {
                self.handle_compared(node, (shard, token), (logs, incarnations), now, output);
            }
            Reply::Copies { token, pieces, is_last } => {
                self.handle_copies(node, CopyReply { token, pieces, is_last }, now, output);
            }
            Reply::PageDigest { token, answer } => {
                self.handle_page_digest(node, token, answer, now)
            }
            Reply::MapVersion(version) => self.exchange_map(node, version, now, output),
            _ => {}
        }
    }

    /// Returns whether a reply of `node` belongs to this start and to the shard's current epoch.
    fn is_current(
        &self,
        node: NodeId,
        shard: ShardId,
        token: u64,
        incarnations: Incarnations,
    ) -> bool {
        let config = self.map.shards.get(shard.0 as usize);
        token == self.start_token
            && config.is_some_and(|config| {
                config.epoch == incarnations.config_epoch && config.contains(node)
            })
    }

    /// Drives retries and timeouts; see [`TICK_INTERVAL`].
    pub fn tick(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        self.tick_membership(now, output);
        self.tick_silent_nodes(now, output);
        self.tick_shards(now, output);
        self.admit_listings(now, output);
        self.load_deferred_leaves(now);
        self.tick_changed_logs(now, output);
        self.tick_copies(now, output);
        self.tick_confirmations(now);
    }

    pub fn get_log(&self, id: DatabaseId) -> Option<&Log> {
        self.databases.get(&id).map(|database| &database.log)
    }

    /// Iterates over the logs with an identifier above `after`, or over all of them.
    pub fn iter_logs(&self, after: Option<DatabaseId>) -> impl Iterator<Item = (DatabaseId, &Log)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.iter_logs_in((start, Bound::Unbounded))
    }

    pub fn iter_logs_in(
        &self,
        ids: impl RangeBounds<DatabaseId>,
    ) -> impl Iterator<Item = (DatabaseId, &Log)> {
        self.databases.range(ids).map(|(id, database)| (*id, &database.log))
    }

    /// Returns whether a member of one of this node's shards is not connected.
    pub fn has_unreachable_peer(&self) -> bool {
        let mut peers = self.shards.values().flat_map(Shard::iter_peers);
        peers.any(|peer| !self.last_heard.contains_key(&peer))
    }

    /// Returns whether this node has merged its peers' summaries of `shard` since its start.
    pub fn is_voting(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|shard| shard.get_vote().is_some())
    }

    pub fn count_shards(&self) -> u32 {
        self.shards.len() as u32
    }

    pub fn count_logs(&self) -> usize {
        self.databases.len()
    }

    pub fn iter_shard_records(&self) -> impl Iterator<Item = (ShardId, ShardRecord)> {
        self.shards.iter().map(|(id, shard)| (*id, shard.record.clone()))
    }

    /// Lists the shards of which this node does not hold a complete, voting replica. The caller adds
    /// those of [`ReplicaOutput::report_repair`].
    pub fn list_incomplete_shards(&self) -> Vec<(ShardId, ShardCondition)> {
        let conditions = self.shards.iter().filter_map(|(id, shard)| {
            Some((
                *id,
                (self.is_waiting_for_memory(shard) && shard.get_vote().is_none())
                    .then_some(ShardCondition::WaitingForMemory)
                    .or_else(|| shard.get_wait())
                    .or_else(|| self.find_awaited_peers(shard))
                    .or_else(|| self.find_catch_up_condition(*id))
                    .or_else(|| self.find_confirmation_condition(*id))
                    .or_else(|| (!shard.is_recovered()).then_some(ShardCondition::Syncing))?,
            ))
        });
        conditions.collect()
    }
}
