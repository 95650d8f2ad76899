//! The core of a storage node: the replica, its output gate and the background schedules.

mod admission;
mod credit;
mod memory;
mod partitions;
mod points;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::admin::{NodeStatus, ShardCondition};
use pagegate_protocol::{
    ClusterMap, MapError, NodeId, Record, RecordKind, Reply, Request, Role, ShardId,
};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::{ConnectionId, Replica, ReplicaOutput};

pub use self::admission::Urgency;
pub use self::partitions::PARTITION_COUNT;
use self::partitions::SharedReplica;
pub(crate) use self::partitions::{LentPartition, get_partition_index};
use crate::throttle::Throttle;
use crate::{Completion, IdleIndex, Job, StorageOptions};
use pagegate_engine::Engine;
use pagegate_engine::{Group, Outbox};

const DISK_LOW: &str = "its disk is nearly full; delete databases or add space";
/// A node that has refused no record for this long, and has space for any, reports no full disk.
const REFUSAL_MEMORY: Duration = Duration::from_secs(5);
/// The maps that the WAL takes beyond its limits.
const RESERVED_MAP_COUNT: u32 = 8;
const SUCCESSOR_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// A storage node without I/O. After any call, the driver takes the jobs and wakes the
/// [`CommitLoop`](crate::CommitLoop).
pub struct Node {
    replica: SharedReplica,
    outbox: Outbox,
    engine: Engine,
    options: StorageOptions,
    throttle: Throttle,
    connection_count: usize,
    durable_map_version: u64,
    deferred_map: Option<Arc<ClusterMap>>,
    /// The maps that were adopted under overload, since the WAL last had space and had synced all.
    overload_map_count: u32,
    /// As measured for the last tick.
    free_disk_bytes: u64,
    /// What remains of it after the folds since then, and the groups and merges that have started.
    unclaimed_disk_bytes: u64,
    /// The frame of the group that is being written.
    unwritten_frame_bytes: u64,
    wal_error: Option<String>,
    /// Whether a record was refused for disk space, and the space has not clearly returned since.
    /// Near the limit, each checkpoint frees enough for a few more records.
    has_refused_record: bool,
    last_refusal_time: Duration,
    next_successor_probe: Duration,
    has_found_successor: bool,
    /// No group commit starts before this time.
    pause_end: Duration,
}

impl Node {
    pub(crate) fn new(
        replica: Replica,
        outbox: Outbox,
        engine: Engine,
        options: StorageOptions,
    ) -> Self {
        Self {
            durable_map_version: replica.get_map().version,
            deferred_map: None,
            overload_map_count: 0,
            replica: SharedReplica(Arc::new(replica)),
            outbox,
            engine,
            options,
            throttle: Throttle::default(),
            connection_count: 0,
            free_disk_bytes: u64::MAX,
            unclaimed_disk_bytes: u64::MAX,
            unwritten_frame_bytes: 0,
            wal_error: None,
            has_refused_record: false,
            last_refusal_time: Duration::ZERO,
            next_successor_probe: SUCCESSOR_PROBE_INTERVAL,
            has_found_successor: false,
            pause_end: Duration::ZERO,
        }
    }

    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    /// After each use of the node, and before anything leaves it, the driver checks
    /// [`IdleIndex::get_failure`].
    pub fn get_index(&self) -> &Arc<IdleIndex> {
        self.engine.get_index()
    }

    /// See [`Engine::set_open_connections`].
    pub fn set_open_connections(&mut self, connections: BTreeSet<ConnectionId>) {
        self.engine.set_open_connections(connections);
    }

    /// Returns the LSN below which every change is fsynced.
    pub fn get_durable_lsn(&self) -> u64 {
        self.outbox.durable_lsn
    }

    pub fn get_durable_map_version(&self) -> u64 {
        self.durable_map_version
    }

    /// Returns the newest map, which may not be fsynced yet.
    pub fn get_map(&self) -> &Arc<ClusterMap> {
        self.replica.get_map()
    }

    /// Adopts `map` if its version is higher, and returns whether it did. The node then starts the
    /// copies that the map requires, and passes it on to its peers and to hosts. Only an overloaded node that has
    /// used up its reserve for maps adopts it at a later tick, so that its WAL stays bounded.
    pub fn install_map(&mut self, map: Arc<ClusterMap>) -> Result<bool, MapError> {
        if map.version <= self.get_map().version {
            return Ok(false);
        }
        self.get_map().check_successor(&map)?;
        if !self.is_overloaded() || self.overload_map_count < RESERVED_MAP_COUNT {
            self.overload_map_count += u32::from(self.is_overloaded());
            return self.replica.install_map(map, &mut self.outbox);
        }
        count_branch("node: map deferred by overload");
        if self.deferred_map.as_ref().is_none_or(|deferred| map.version > deferred.version) {
            self.deferred_map = Some(map);
        }
        Ok(false)
    }

    fn install_map_or_log(&mut self, map: Arc<ClusterMap>) {
        let version = map.version;
        if let Err(error) = self.install_map(map) {
            tracing::error!(version, %error, "a cluster map was refused");
        }
    }

    /// Returns whether the disk has too little space for the next checkpoint and the reserve.
    pub(crate) fn is_disk_low(&self) -> bool {
        self.count_spare_bytes() < self.options.reserved_disk_bytes
    }

    /// Returns the disk space that remains once all records are folded, and merges have repaid their loan.
    fn count_spare_bytes(&self) -> u64 {
        (self.unclaimed_disk_bytes.saturating_add(self.engine.space_loan.get_bytes(&self.options)))
            .saturating_sub(self.engine.count_unfolded_bytes(&self.outbox))
    }

    /// Returns whether the disk has too little space for `record`. Only a delete or another open
    /// frees the chunks of a batch that never completes, so they leave space for other commits.
    fn lacks_space_for(&self, record: &Record) -> bool {
        match record.kind {
            RecordKind::Batch | RecordKind::WakeBatch(_) => self.is_disk_low(),
            RecordKind::Chunk => self.lacks_space_for_chunks(),
            // A database can still be opened, read, closed and deleted.
            RecordKind::Start { .. } | RecordKind::Close => false,
        }
    }

    fn lacks_space_for_chunks(&self) -> bool {
        self.count_spare_bytes() < self.options.reserved_disk_bytes / 4 * 5
    }

    fn is_wal_full(&self) -> bool {
        self.engine.checkpointer.count_wal_bytes(&self.outbox) >= self.options.get_wal_limit_bytes()
    }

    fn update_storage_state(&mut self) {
        self.outbox.is_storage_full =
            self.is_wal_full() || self.lacks_space_for_chunks() || self.has_refused_record;
        self.outbox.is_wal_blocked = self.is_wal_blocked();
        self.outbox.is_disk_low = self.is_disk_low();
        self.has_refused_record &=
            self.count_spare_bytes() < self.options.reserved_disk_bytes / 2 * 3;
        // The other half of the reserve is for start records, the catalog and estimation errors.
        self.outbox.spare_disk_bytes =
            self.count_spare_bytes().saturating_sub(self.options.reserved_disk_bytes / 2);
        // Copies take from the reserve only once compaction, which needs it, has freed what it can.
        self.outbox.voter_disk_bytes = match self.engine.is_freeing_space() {
            true => self.count_spare_bytes().saturating_sub(self.options.reserved_disk_bytes),
            false => self.outbox.spare_disk_bytes,
        };
        // No commit waits for a learner, so it stops above every level at which commits are refused.
        self.outbox.learner_disk_bytes =
            self.count_spare_bytes().saturating_sub(self.options.reserved_disk_bytes * 2);
    }

    /// Returns whether the driver must stop reading requests until the disk has caught up.
    pub fn is_overloaded(&self) -> bool {
        self.outbox.is_group_full() || self.is_wal_blocked()
    }

    /// On a low disk the WAL may exceed its limit, so that databases can still be deleted.
    fn is_wal_blocked(&self) -> bool {
        self.is_wal_full() && !self.is_disk_low()
    }

    /// Handles a request that `role` may send, other than an admin request.
    pub fn handle_request(
        &mut self,
        connection: ConnectionId,
        role: Role,
        request: Request,
        now: Duration,
    ) {
        if let Request::UpdateMap(difference) = request {
            let map = difference.apply_to(self.get_map());
            return map.into_iter().for_each(|map| self.install_map_or_log(Arc::new(map)));
        }
        if let Request::InstallMap(map) = request {
            return self.install_map_or_log(map);
        }
        if let Request::GetCredit { sequence } = request {
            return self
                .outbox
                .send_reply(connection, &self.compute_credit_share().build_reply(sequence));
        }
        if let Request::Append { record, .. } = &request
            && self.lacks_space_for(record)
        {
            count_branch("node: record refused for disk space");
            (self.has_refused_record, self.last_refusal_time) = (true, now);
            let (nonce, reason) = (record.generation.nonce, DISK_LOW.to_owned());
            return self
                .outbox
                .send_reply(connection, &Reply::Unavailable { nonce, token: 0, reason });
        }
        if let Some(refusal) = self.refuse_open(&request) {
            return self.outbox.send_reply(connection, &refusal);
        }
        self.pin_truncated_log(&request);
        self.replica.handle_request(connection, role, request, now, &mut self.outbox);
    }

    pub fn handle_reply(&mut self, peer: NodeId, reply: Reply, now: Duration) {
        self.has_found_successor |= self.replica.is_superseded(&reply);
        self.pin_copied_logs(&reply);
        match reply {
            Reply::Map(map) => self.install_map_or_log(map),
            // Each step of a restart writes to the WAL. The replica asks its peers again.
            Reply::Probed { .. } | Reply::Summary { .. } if self.is_wal_blocked() => {}
            reply => self.replica.handle_reply(peer, reply, now, &mut self.outbox),
        }
    }

    pub fn handle_link(&mut self, peer: NodeId, is_up: bool, now: Duration) {
        self.replica.handle_link(peer, is_up, now, &mut self.outbox);
    }

    /// See [`Replica::handle_closed_connection`].
    pub fn handle_closed_connection(&mut self, peer: NodeId, now: Duration) {
        self.replica.handle_closed_connection(peer, now, &mut self.outbox);
    }

    /// Drives timers; see `pagegate_replication::replica::TICK_INTERVAL`.
    pub fn tick(&mut self, free_disk_bytes: u64, now: Duration) {
        self.free_disk_bytes = free_disk_bytes;
        self.engine.space_loan.record_measurement();
        self.unclaimed_disk_bytes = free_disk_bytes
            .saturating_sub(self.engine.count_unmerged_bytes() + self.unwritten_frame_bytes);
        self.has_refused_record &=
            now < self.last_refusal_time + REFUSAL_MEMORY || self.lacks_space_for_chunks();
        self.update_storage_state();
        self.update_copy_admission();
        self.update_orphan_removal(now);
        if !self.is_wal_blocked() && self.durable_map_version == self.get_map().version {
            self.overload_map_count = 0;
        }
        if let Some(map) = self.deferred_map.take() {
            self.install_map_or_log(map);
        }
        if !self.outbox.is_group_full() {
            self.replica.tick(now, &mut self.outbox);
            if now >= self.next_successor_probe {
                self.next_successor_probe = now + SUCCESSOR_PROBE_INTERVAL;
                self.replica.probe_for_successor(&mut self.outbox);
            }
        }
    }

    /// Returns whether a peer has reported a later process of this node since the last call. The
    /// driver then closes its accepted connections, so that their clients reach that process.
    pub fn take_successor_report(&mut self) -> bool {
        std::mem::take(&mut self.has_found_successor)
    }

    pub fn has_group(&self) -> bool {
        self.outbox.has_output()
    }

    /// Returns the LSN below which a durable checkpoint covers every change.
    pub(crate) fn get_checkpoint_lsn(&self) -> u64 {
        self.engine.checkpointer.get_durable_lsn()
    }

    /// Returns the next group, which may be empty. The commit loop completes it before it takes
    /// another.
    pub(crate) fn take_group(&mut self) -> Group {
        let mut group = self.outbox.take_group();
        self.unwritten_frame_bytes = group.frame.len() as u64;
        self.claim_disk_space(self.unwritten_frame_bytes);
        self.update_storage_state();
        group.checkpoint_lsn = self.get_checkpoint_lsn();
        group.is_disk_low = self.is_disk_low();
        group.map_version = self.get_map().version;
        group
    }

    /// Reports that `group` could not be written. The driver tries it again later.
    pub(crate) fn fail_group(&mut self, group: &mut Group, error: &str) {
        count_branch("node: WAL write failed");
        (group.checkpoint_lsn, group.is_disk_low) = (self.get_checkpoint_lsn(), true);
        if self.wal_error.replace(error.to_owned()).is_none() {
            tracing::error!(%error, "cannot write the WAL; retrying");
        }
    }

    pub(crate) fn complete_group(&mut self, group: Group) {
        (self.wal_error, self.unwritten_frame_bytes) = (None, 0);
        self.durable_map_version = group.map_version;
        self.outbox.complete_group(group);
    }

    pub fn take_job(&mut self, now: Duration) -> Option<Job> {
        let Self { engine, replica, outbox, .. } = self;
        let earlier_bytes = engine.count_unmerged_bytes();
        let job = engine.take_job(replica, outbox, self.unclaimed_disk_bytes, now)?;
        if job.is_merge() {
            self.claim_disk_space(self.engine.count_unmerged_bytes().saturating_sub(earlier_bytes));
            self.update_storage_state();
        }
        Some(job)
    }

    fn claim_disk_space(&mut self, bytes: u64) {
        self.unclaimed_disk_bytes = self.unclaimed_disk_bytes.saturating_sub(bytes);
    }

    pub fn complete_job(&mut self, completion: Completion, now: Duration) {
        self.claim_disk_space(completion.count_folded_bytes());
        self.engine.complete_job(completion, &mut self.replica, &mut self.outbox, now);
        self.update_storage_state();
    }

    /// Returns whether a restart would find the same layers and tails that the node uses now.
    pub fn has_committed_pages(&self) -> bool {
        self.engine.is_committed()
    }

    /// See `AdminRequest::DeclareIntact`. Returns the number of shards that it affects.
    pub fn declare_intact(&mut self, now: Duration) -> u32 {
        self.replica.declare_intact(now, &mut self.outbox)
    }

    /// Injects or ends the fault `Fault::DropAcks`.
    pub fn set_drops_acks(&mut self, drops_acks: bool) {
        self.outbox.drops_acks = drops_acks;
    }

    fn list_incomplete_shards(&self) -> Vec<(ShardId, ShardCondition)> {
        let unsynced = self.outbox.unsynced_repairs.keys().map(|id| (*id, ShardCondition::Syncing));
        let mut conditions = BTreeMap::from_iter(unsynced);
        conditions.extend(self.replica.list_incomplete_shards());
        conditions.into_iter().collect()
    }

    /// Returns the status, without the counters of the process.
    pub fn get_status(&self) -> NodeStatus {
        let needs_space = self.is_disk_low()
            || self.has_refused_record
            || self.replica.is_voter_waiting_for_disk_space();
        let disk_low = (needs_space || self.lacks_space_for_chunks()).then(|| DISK_LOW.to_owned());
        NodeStatus {
            process_nonce: self.replica.get_process_nonce(),
            is_refusing_writes: needs_space || self.is_wal_full() || self.wal_error.is_some(),
            silent_peers: self.replica.list_silent_peers(),
            nodes_silent_for_hosts: self.replica.list_nodes_silent_for_hosts(),
            shards_stalled_for_hosts: self.replica.list_shards_stalled_for_hosts(),
            slow_peers: self.replica.list_slow_peers(),
            loading_database_count: self.replica.count_loading_logs(),
            map_version: self.durable_map_version,
            shard_count: self.replica.count_shards(),
            incomplete_shards: self.list_incomplete_shards(),
            copied_shards: self.replica.list_copied_shards(self.outbox.durable_lsn),
            recovering_shards: self.replica.iter_recovering_shards().collect(),
            partial_copy_bytes: self.replica.list_partial_copies(),
            is_comparing: self.replica.had_silent_peer(),
            retired_shard_count: self.replica.count_retired_shards() as u32,
            database_count: self.replica.count_logs() as u64,
            wal_bytes: self.engine.checkpointer.count_wal_bytes(&self.outbox),
            checkpoint_count: self.engine.checkpointer.completed_count,
            damage_count: self.engine.damage_count,
            disk_error: self.wal_error.clone().or(self.engine.get_disk_error()).or(disk_low),
            free_disk_bytes: self.free_disk_bytes,
            stored_bytes: self.engine.count_stored_bytes(),
            ..NodeStatus::default()
        }
    }
}
