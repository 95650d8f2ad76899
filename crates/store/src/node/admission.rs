//! Decides when the node takes requests, and how far background work yields to them.

use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{MAX_FILE_SIZE, Request, Role};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::ConnectionId;

use super::Node;
use crate::throttle::WalUsage;
use pagegate_engine::is_space_scarce;

/// How often a driver asks again while the node is overloaded, or a checkpoint may end a pause.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The patches of a record that may extend a full group. Imports and bulk changes may not.
const MAX_SMALL_RECORD_BYTES: usize = 64 << 10;
/// No copy waits while the disk has this much space, so a tick need not examine the lagging logs.
const AMPLE_DISK_BYTES: u64 = 16 * MAX_FILE_SIZE;

fn is_small(request: &Request) -> bool {
    !matches!(request, Request::Append { record, .. } if record.patches.len() > MAX_SMALL_RECORD_BYTES)
}

/// How far background work yields to commits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Urgency {
    /// Whether hosts will be slowed unless the checkpoint gets more CPU.
    pub is_checkpoint_behind: bool,
    /// The share of a thread's time that the copies for which no quorum waits may take.
    pub copy_share: f64,
}

impl Node {
    fn get_wal_usage(&self) -> WalUsage {
        // On a low disk commits are refused, and nothing that remains may be delayed.
        let used_bytes = if self.is_disk_low() {
            0
        } else {
            self.engine.checkpointer.count_wal_bytes(&self.outbox)
        };
        WalUsage { used_bytes, limit_bytes: self.options.get_wal_limit_bytes() }
    }

    pub(super) fn update_copy_admission(&mut self) {
        self.outbox.defers_copies =
            self.get_wal_usage().slows_hosts() && !self.replica.has_unreachable_peer();
        self.update_space_demand();
    }

    fn update_space_demand(&mut self) {
        self.outbox.has_refused_record = self.has_refused_record;
        self.outbox.needs_disk_space = self.lacks_space_for_chunks()
            || self.has_refused_record
            || self.engine.has_skipped_cleanup()
            || self.outbox.spare_disk_bytes < AMPLE_DISK_BYTES
                && self.replica.is_waiting_for_disk_space();
        self.outbox.reports_full_disk = self.outbox.needs_disk_space
            && (self.lacks_space_for_chunks() || self.replica.is_voter_waiting_for_disk_space());
    }

    /// The files `orphan-*` hold deleted data too, so they go at the first erasure once nothing is missing.
    pub(super) fn update_orphan_removal(&mut self, now: Duration) {
        let needs_space = self.outbox.needs_disk_space;
        let has_source = |(_, condition): &(_, ShardCondition)| {
            needs_space
                && matches!(condition, ShardCondition::CatchingUp(_) | ShardCondition::Syncing)
        };
        self.outbox.may_remove_orphans = (needs_space || self.is_erasure_due(None, now))
            && !self.engine.orphan_names.is_empty()
            && self.get_map().version > 0
            && self.replica.list_incomplete_shards().iter().all(has_source);
    }

    /// Returns whether the WAL must remove the segments that it keeps for reuse.
    pub(crate) fn needs_disk_space(&self) -> bool {
        self.outbox.needs_disk_space
            || self.is_disk_low()
            || is_space_scarce(&self.outbox, &self.options)
    }

    /// Returns how many copies of the root, the catalog and the WAL's root this process found
    /// unusable beside an intact one. [`Self::get_status`] omits them, because a power loss during
    /// the write of a root has the same effect.
    pub fn count_damaged_copies(&self) -> u64 {
        self.engine.damaged_copy_count
    }

    pub fn get_urgency(&self) -> Urgency {
        let usage = self.get_wal_usage();
        Urgency {
            is_checkpoint_behind: usage.is_checkpoint_behind() || self.is_disk_low(),
            copy_share: usage.compute_copy_share(),
        }
    }

    fn may_extend_group(&self, role: Role, requests: &[Request]) -> bool {
        let open_bytes = self.outbox.get_open_offset() - self.outbox.wal_offset;
        !matches!(role, Role::Node(_))
            && self.outbox.can_extend_group()
            && open_bytes < self.options.checkpoint_wal_bytes / 4
            && requests.iter().all(is_small)
    }

    /// Returns whether [`Self::handle_requests`] would take any batch at once, and refuse no commit
    /// for lack of disk space.
    pub(crate) fn admits_all_records(&self) -> bool {
        !self.is_overloaded() && !self.get_wal_usage().slows_hosts() && !self.is_disk_low()
    }

    /// Handles and removes all of `requests`, which `role` may send and are not admin requests. If
    /// the disk is behind, it handles none, and returns the time after which the driver tries again.
    pub fn handle_requests(
        &mut self,
        (connection, role): (ConnectionId, Role),
        requests: &mut Vec<Request>,
        now: Duration,
    ) -> Result<(), Duration> {
        // A read adds nothing to the WAL, and a peer may need it to form a quorum without this node.
        if self.outbox.is_group_full() && !self.may_extend_group(role, requests)
            || self.is_wal_blocked() && !requests.iter().all(Request::is_bulk)
        {
            count_branch("node: requests deferred by overload");
            return Err(MIN_POLL_INTERVAL);
        }
        if requests.iter().any(|request| matches!(request, Request::Append { .. })) {
            let (usage, wal_offset) = (self.get_wal_usage(), self.outbox.get_open_offset());
            self.throttle.admit_batch(usage, wal_offset, now).map_err(|pause| {
                count_branch("node: hosts slowed for a checkpoint");
                pause.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
            })?;
        }
        self.apply_requests((connection, role), requests, now);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pagegate_protocol::{
        ClusterMap, DatabaseName, Generation, NodeId, NodeInfo, Position, Record, RecordKind,
    };
    use pagegate_replication::replica::ReplicaOutput;

    use super::*;
    use crate::{Directory, Identity, MemoryDisk, StorageOptions, recover_node};

    #[test]
    fn a_stalled_wal_defers_large_records_at_16_mib_and_small_ones_at_64() {
        let describe =
            |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
        let map = Arc::new(ClusterMap::build((0..3).map(describe).collect(), 2).unwrap());
        let identity = Identity { authority_id: "test".into(), node: NodeId(0), shard_count: 2 };
        let directory = Directory::new(Arc::new(MemoryDisk::new(Default::default())));
        let (mut node, _) =
            recover_node(&directory, identity, map, StorageOptions::default(), 1).unwrap();
        let database = "room".parse::<DatabaseName>().unwrap().to_id();
        let [small, large] = [100, 1 << 20].map(|length| {
            let generation = Generation { epoch: 1, counter: 1, nonce: 1 };
            let patches = vec![0; length].into();
            Record::seal(generation, Position::default(), RecordKind::Batch, 0, 0, patches)
        });
        let is_taken = |node: &mut Node, record: &Record| {
            let record = record.clone();
            let request = Request::Append { database, config_epoch: 1, record, durable_index: 0 };
            let sender = (ConnectionId(0), Role::Host);
            node.handle_requests(sender, &mut vec![request], Duration::ZERO).is_ok()
        };
        for group_mib in 0..66 {
            node.outbox.spare_disk_bytes = 100 << 20;
            assert_eq!(is_taken(&mut node, &small), group_mib < 16);
            node.outbox.spare_disk_bytes = u64::MAX;
            assert_eq!(is_taken(&mut node, &small), group_mib < 64);
            assert_eq!(is_taken(&mut node, &large), group_mib < 16);
            node.outbox.persist_extension((database, &mut Default::default()), &large, 0);
        }

        // It still adopts a bounded number of maps at once.
        let is_adopted = |version: &u64| {
            let map = ClusterMap { version: *version, ..ClusterMap::clone(node.get_map()) };
            node.install_map(Arc::new(map)).unwrap()
        };
        assert_eq!((2..20).filter(is_adopted).collect::<Vec<_>>(), Vec::from_iter(2..10));
    }
}
