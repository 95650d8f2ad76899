//! The core of a storage node: the replica, its output gate and the background schedules.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, DatabaseId, MapError, NodeId, Reply, Request, Role};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::{ConnectionId, ImageLocation, Replica, ReplicaOutput};

use crate::checkpoint::Checkpointer;
use crate::job::{Outcome, Task};
use crate::outbox::{Group, Outbox};
use crate::scrub::Scrubber;
use crate::{Completion, Job, StorageOptions};

const DISK_LOW: &str = "its disk is nearly full; delete databases or add space";

/// A storage node without I/O. After any call, the driver takes the jobs and wakes the
/// [`CommitLoop`](crate::CommitLoop).
pub struct Node {
    replica: Replica,
    outbox: Outbox,
    checkpointer: Checkpointer,
    scrubber: Scrubber,
    options: StorageOptions,
    durable_map_version: u64,
    deferred_map: Option<Arc<ClusterMap>>,
    free_disk_bytes: u64,
    damage_count: u64,
    wal_error: Option<String>,
    checkpoint_error: Option<String>,
}

impl Node {
    pub(crate) fn new(
        replica: Replica,
        outbox: Outbox,
        checkpointer: Checkpointer,
        options: StorageOptions,
        has_lost_state: bool,
    ) -> Self {
        Self {
            durable_map_version: replica.get_map().version,
            deferred_map: None,
            replica,
            outbox,
            checkpointer,
            scrubber: Scrubber::default(),
            options,
            free_disk_bytes: u64::MAX,
            damage_count: has_lost_state.into(),
            wal_error: None,
            checkpoint_error: None,
        }
    }

    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    /// Returns the LSN below which every change is fsynced.
    pub fn get_durable_lsn(&self) -> u64 {
        self.outbox.durable_lsn
    }

    /// Returns the newest map, which may not be fsynced yet.
    pub fn get_map(&self) -> &Arc<ClusterMap> {
        self.replica.get_map()
    }

    /// Adopts `map` if its version is higher, and returns whether it did. The node then starts the
    /// copies that the map requires, and passes it on to its peers and to hosts. A node that is
    /// overloaded adopts the map at a later tick, so that its WAL stays bounded.
    pub fn install_map(&mut self, map: Arc<ClusterMap>, _now: Duration) -> Result<bool, MapError> {
        if !self.is_overloaded() {
            return self.replica.install_map(map, &mut self.outbox);
        }
        if map.version > self.deferred_map.as_ref().unwrap_or(self.get_map()).version {
            count_branch("node: map deferred by overload");
            self.get_map().check_successor(&map)?;
            self.deferred_map = Some(map);
        }
        Ok(false)
    }

    fn install_map_or_log(&mut self, map: Arc<ClusterMap>, now: Duration) {
        let version = map.version;
        if let Err(error) = self.install_map(map, now) {
            tracing::error!(version, %error, "a cluster map was refused");
        }
    }

    /// Returns whether the disk has too little space for the next checkpoint and the reserve.
    pub(crate) fn is_disk_low(&self) -> bool {
        let wal_bytes = self.checkpointer.count_wal_bytes(&self.outbox);
        self.free_disk_bytes < self.options.reserved_disk_bytes + wal_bytes
    }

    fn is_wal_full(&self) -> bool {
        self.checkpointer.count_wal_bytes(&self.outbox) >= self.options.get_wal_limit_bytes()
    }

    fn update_storage_state(&mut self) {
        self.outbox.is_storage_full = self.is_wal_full() || self.is_disk_low();
        self.outbox.is_disk_low = self.is_disk_low();
        // The other half of the reserve is for start records, manifests and estimation errors.
        let wal_bytes = self.checkpointer.count_wal_bytes(&self.outbox);
        self.outbox.spare_disk_bytes =
            self.free_disk_bytes.saturating_sub(self.options.reserved_disk_bytes / 2 + wal_bytes);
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
        if let Request::InstallMap(map) = request {
            return self.install_map_or_log(map, now);
        }
        // Start and close records still pass, so that databases can be opened, read and deleted.
        if let Request::Append { record, .. } = &request
            && !record.kind.is_boundary()
            && self.is_disk_low()
        {
            count_branch("node: record refused for disk space");
            let (nonce, reason) = (record.generation.nonce, DISK_LOW.to_owned());
            return self
                .outbox
                .send_reply(connection, &Reply::Unavailable { nonce, token: 0, reason });
        }
        self.replica.handle_request(connection, role, request, now, &mut self.outbox);
    }

    pub fn handle_reply(&mut self, peer: NodeId, reply: Reply, now: Duration) {
        match reply {
            Reply::Map(map) => self.install_map_or_log(map, now),
            // Each step of a restart writes to the WAL. The replica asks its peers again.
            Reply::Probed { .. } | Reply::Summary { .. } if self.is_wal_blocked() => {}
            reply => self.replica.handle_reply(peer, reply, now, &mut self.outbox),
        }
    }

    pub fn handle_link(&mut self, peer: NodeId, is_up: bool, now: Duration) {
        self.replica.handle_link(peer, is_up, now, &mut self.outbox);
    }

    /// Drives timers; see `pagegate_replication::replica::TICK_INTERVAL`.
    pub fn tick(&mut self, free_disk_bytes: u64, now: Duration) {
        self.free_disk_bytes = free_disk_bytes;
        self.update_storage_state();
        if !self.is_overloaded()
            && let Some(map) = self.deferred_map.take()
        {
            self.install_map_or_log(map, now);
        }
        if !self.outbox.is_group_full() {
            self.replica.tick(now, &mut self.outbox);
        }
    }

    pub fn has_group(&self) -> bool {
        self.outbox.has_output()
    }

    /// Returns the LSN below which a durable checkpoint covers every change.
    pub(crate) fn get_checkpoint_lsn(&self) -> u64 {
        self.checkpointer.get_durable_lsn()
    }

    /// Returns the next group, which may be empty. The commit loop completes it before it takes
    /// another.
    pub(crate) fn take_group(&mut self) -> Group {
        let mut group = self.outbox.take_group();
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
        self.wal_error = None;
        self.durable_map_version = group.map_version;
        self.outbox.complete_group(group);
    }

    pub fn take_job(&mut self, now: Duration) -> Option<Job> {
        let Self { replica, outbox, checkpointer, scrubber, options, .. } = self;
        let task = (outbox.reads.pop_front().map(Task::Read))
            .or_else(|| checkpointer.take_task(replica, outbox, options, now))
            .or_else(|| scrubber.take_task(replica, options, now));
        task.map(Job)
    }

    pub fn complete_job(&mut self, completion: Completion, now: Duration) {
        let Completion { outcome, problems } = completion;
        for (id, image, reason) in problems.damage {
            self.handle_damage(id, image, &reason);
        }
        if let Some(error) = problems.disk_error {
            tracing::error!(error, "a disk operation failed");
            if matches!(outcome, Outcome::Images(_) | Outcome::Manifest { .. }) {
                self.checkpoint_error = Some(error);
            }
        }
        match outcome {
            Outcome::Read => {}
            Outcome::Scrub => self.scrubber.is_running = false,
            Outcome::Images(results) => {
                self.checkpointer.complete_images(results, &mut self.replica)
            }
            Outcome::Manifest { is_written } => {
                if self.checkpointer.complete_manifest(is_written, now) {
                    self.checkpoint_error = None;
                }
                self.update_storage_state();
            }
        }
    }

    /// Starts the repair of `id`, unless its image file has been replaced since `image` was read.
    pub(crate) fn handle_damage(
        &mut self,
        id: DatabaseId,
        image: Option<ImageLocation>,
        reason: &str,
    ) {
        let get_number = |image: Option<ImageLocation>| image.map(|image| image.file_number);
        let Some(pages) = self.replica.get_log(id).map(|log| &log.pages) else { return };
        if !pages.is_damaged && get_number(pages.image) == get_number(image) {
            count_branch("node: damaged image detected");
            tracing::error!(database = %id, reason, "a page image is damaged; repairing it from a peer");
            self.damage_count += 1;
            self.replica.report_damage(id);
        }
    }

    /// See `AdminRequest::DeclareIntact`. Returns the number of shards that it affects.
    pub fn declare_intact(&mut self, now: Duration) -> u32 {
        self.replica.declare_intact(now, &mut self.outbox)
    }

    /// See `AdminRequest::AcceptLoss`. Returns the number of shards that it affects.
    pub fn accept_loss(&mut self) -> u32 {
        self.replica.accept_loss()
    }

    /// Injects or ends the fault `Fault::DropAcks`.
    pub fn set_drops_acks(&mut self, drops_acks: bool) {
        self.outbox.drops_acks = drops_acks;
    }

    /// Returns the status, without the counters of the process.
    pub fn get_status(&self) -> NodeStatus {
        let needs_space = self.is_disk_low() || self.replica.is_waiting_for_disk_space();
        let disk_low = needs_space.then(|| DISK_LOW.to_owned());
        NodeStatus {
            process_nonce: self.replica.get_process_nonce(),
            is_refusing_writes: self.is_disk_low() || self.wal_error.is_some(),
            map_version: self.durable_map_version,
            shard_count: self.replica.iter_shard_records().count() as u32,
            incomplete_shards: self.replica.list_incomplete_shards(),
            copied_shards: self.replica.list_copied_shards(self.outbox.durable_lsn),
            retired_shard_count: self.replica.count_retired_shards() as u32,
            database_count: self.replica.count_logs() as u64,
            wal_bytes: self.checkpointer.count_wal_bytes(&self.outbox),
            checkpoint_count: self.checkpointer.completed_count,
            damage_count: self.damage_count,
            disk_error: self.wal_error.clone().or(self.checkpoint_error.clone()).or(disk_low),
            free_disk_bytes: self.free_disk_bytes,
            ..NodeStatus::default()
        }
    }
}
