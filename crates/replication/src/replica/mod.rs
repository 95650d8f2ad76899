//! The storage node's side of the fenced log, for every shard of one node.

mod catch_up;
mod changed_logs;
mod changes;
mod confirmation;
mod copy_sources;
mod database;
mod databases;
mod foundings;
mod interface;
mod joining;
mod log;
mod loss;
mod membership;
mod nonces;
mod pages;
mod partition;
mod probe;
mod pulls;
mod records;
mod requests;
mod restart;
mod shard;
mod shard_record;
mod silent_nodes;
mod summary_pages;

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    ClusterMap, DatabaseId, Incarnations, MAX_LISTED_LOG_COUNT, NodeId, Reply, ShardId,
};

use self::catch_up::Pulls;
use self::changed_logs::ChangedLogs;
pub use self::changes::ChangePlan;
use self::confirmation::Confirmations;
pub use self::confirmation::PageVerdict;
use self::database::Database;
use self::databases::Databases;
pub use self::databases::LogPartition;
pub use self::interface::*;
pub use self::log::{BasePages, Log, PageCondition};
use self::membership::Membership;
pub(crate) use self::probe::are_foundings_different;
pub use self::probe::{PROBE_PAGE, build_acceptance_marker, build_founding_marker};
use self::shard::Shard;
pub use self::shard_record::ShardRecord;
use self::silent_nodes::SilentNodes;

/// The interval at which the caller invokes [`Replica::tick`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// The replicas on one node. The caller restores the state on disk with [`Self::restore_log`] and
/// [`Self::replay`] before any other call.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    node: NodeId,
    map: Arc<ClusterMap>,
    /// Whether the node lost state, and does not know yet which shards it had.
    has_lost_map: bool,
    founding_marker: Option<u32>,
    membership: Membership,
    shards: BTreeMap<ShardId, Shard>,
    databases: Databases,
    pulls: Pulls,
    silent_nodes: SilentNodes,
    changed_logs: ChangedLogs,
    confirmations: Confirmations,
    /// The connected peers, with the time of their last reply.
    last_heard: BTreeMap<NodeId, Duration>,
    /// The nonce of this process. It is part of each incarnation that the process announces, and
    /// distinguishes the replies to its probes and announcements from those to earlier processes.
    start_token: u64,
    last_token: u64,
    /// The most logs in one message.
    page_length: usize,
}

impl Replica {
    /// Creates the empty state of `node`. `start_nonce` must be random at each start. `map` is the
    /// one of the checkpoint, or on an empty disk the initial map or a list of seeds.
    pub fn new(map: Arc<ClusterMap>, node: NodeId, start_nonce: u64) -> Self {
        let configs = map.iter_shards().map(|id| (id, *map.get_config(id)));
        let own_configs = configs.filter(|(_, config)| config.epoch > 0 && config.contains(node));
        Self {
            shards: own_configs.map(|(id, config)| (id, Shard::new(id, node, config))).collect(),
            node,
            map,
            has_lost_map: false,
            founding_marker: None,
            membership: Membership::default(),
            databases: Databases::default(),
            pulls: Pulls::default(),
            silent_nodes: SilentNodes::default(),
            changed_logs: ChangedLogs::default(),
            confirmations: Confirmations::default(),
            last_heard: BTreeMap::new(),
            start_token: start_nonce,
            last_token: start_nonce >> 1,
            page_length: MAX_LISTED_LOG_COUNT,
        }
    }

    /// Returns the `start_nonce` of [`Self::new`], or the result of [`Self::derive_process_nonce`].
    pub fn get_process_nonce(&self) -> u64 {
        self.start_token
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
                database.log.apply(change);
                database.dirty_since.get_or_insert(lsn);
                self.retire_if_foreign(id);
            }
            Change::Shard(id, record) => {
                if let Some(shard) = self.shards.get_mut(&id) {
                    shard.restore_record(record);
                }
            }
            Change::Map(map) => {
                if map.version > self.map.version && self.map.check_successor(&map).is_ok() {
                    self.apply_map(map);
                }
            }
        }
    }

    /// Reports that recovery found the WAL or the checkpoint damaged, so any shard may lack changes.
    /// A node without a map applies that to the shards of its first one.
    pub fn report_lost_state(&mut self, output: &mut impl ReplicaOutput) {
        self.has_lost_map = self.map.version == 0;
        for shard in self.shards.values_mut() {
            shard.write_record(ShardRecord { has_lost_state: true, ..shard.record }, output);
        }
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
        self.pulls.sources.record_reply(node);
        self.silent_nodes.record_reply(node);
        match reply {
            Reply::Probed { shard, token, is_complete: true, incarnations, .. }
                if self.is_current(shard, token, incarnations) =>
            {
                self.handle_complete_member(node, shard, output);
            }
            Reply::Summary { shard, token, summary, page, next } if token == self.start_token => {
                self.record_founding(node, shard, &summary);
                if self.is_current(shard, token, summary.incarnations) {
                    self.handle_summary(node, shard, (summary, page, next), now, output);
                }
            }
            Reply::Compared { shard, token, logs, incarnations } => {
                self.handle_compared(node, (shard, token), (logs, incarnations), now, output);
            }
            Reply::Transfer { token, part } => {
                self.cancel_abandoned_copy(node, token, output);
                self.handle_transfer(token, Some(part), now, output);
            }
            Reply::Unavailable { token, .. } => self.handle_transfer(token, None, now, output),
            Reply::PageDigest { token, answer } => {
                self.handle_page_digest(node, token, answer, now)
            }
            Reply::MapVersion(version) => self.exchange_map(node, version, now, output),
            _ => {}
        }
    }

    /// Returns whether a peer's reply belongs to this start and to the shard's current epoch.
    fn is_current(&self, shard: ShardId, token: u64, incarnations: Incarnations) -> bool {
        let config = self.map.shards.get(shard.0 as usize);
        token == self.start_token
            && config.is_some_and(|config| config.epoch == incarnations.config_epoch)
    }

    /// Drives retries and timeouts; see [`TICK_INTERVAL`].
    pub fn tick(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        self.tick_membership(now, output);
        self.tick_silent_nodes(now, output);
        self.tick_shards(now, output);
        self.tick_changed_logs(now, output);
        self.tick_pulls(now, output);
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
        self.shards.iter().map(|(id, shard)| (*id, shard.record))
    }

    /// Lists the shards of which this node does not hold a complete, voting replica. The caller adds
    /// those of [`ReplicaOutput::report_repair`].
    pub fn list_incomplete_shards(&self) -> Vec<(ShardId, ShardCondition)> {
        // The peers of every shard then have another map, so no restart can end.
        let is_refusing_map = self.shards.values().any(Shard::is_refusing_map);
        let find_wait = |shard: &Shard| {
            shard
                .get_wait()
                .map(|it| if is_refusing_map { ShardCondition::REFUSES_MAP } else { it })
        };
        let conditions = self.shards.iter().filter_map(|(id, shard)| {
            Some((
                *id,
                find_wait(shard)
                    .or_else(|| shard.find_foreign_peers())
                    .or_else(|| self.find_awaited_peers(shard))
                    .or_else(|| self.find_catch_up_condition(*id))
                    .or_else(|| self.find_confirmation_condition(*id))
                    .or_else(|| (!shard.is_recovered()).then_some(ShardCondition::SYNCING))?,
            ))
        });
        conditions.collect()
    }
}
