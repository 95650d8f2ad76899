//! Checks of one node: what it recovers, what it reports, and whether its damage is repaired.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{DatabaseId, Generation, NodeId, Rank, ShardId};
use pagegate_replication::replica::Replica;
use pagegate_store::{Directory, JobContext};

use crate::Simulation;
use crate::instrumentation::run_without_counting;

/// The WAL frames that a node may write after it has reached its limit: the groups in progress,
/// and those of the peers' replies to requests in flight.
const WAL_OVERSHOOT_FRAME_COUNT: u64 = 16;

/// The map of a replica, and the promise and the rank of each log of its shards.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LogMarks {
    map_version: u64,
    /// The shards of the node, each with the epoch in which it joined.
    join_epochs: BTreeMap<ShardId, u32>,
    logs: BTreeMap<(ShardId, DatabaseId), (Generation, Rank)>,
}

impl LogMarks {
    pub fn capture(node: usize, replica: &Replica) -> Self {
        let (map, node) = (replica.get_map(), NodeId(node as u32));
        let find_join_epoch = |shard| Some((shard, map.get_config(shard).get_join_epoch(node)?));
        let join_epochs: BTreeMap<_, _> = map.iter_shards().filter_map(find_join_epoch).collect();
        let logs = replica.iter_logs(None).map(|(id, log)| {
            ((map.get_shard(id), id), (log.get_promised(), log.get_head().get_rank()))
        });
        let logs = logs.filter(|((shard, _), mark)| {
            *mark != Default::default() && join_epochs.contains_key(shard)
        });
        Self { map_version: map.version, logs: logs.collect(), join_epochs }
    }

    /// A log may be missing only if the node has left its shard since `other`.
    fn includes(&self, other: &Self) -> bool {
        self.map_version >= other.map_version
            && other.logs.iter().all(|(key, (promised, rank))| {
                self.join_epochs.get(&key.0) != other.join_epochs.get(&key.0)
                    || self.logs.get(key).is_some_and(|own| own.0 >= *promised && own.1 >= *rank)
            })
    }
}

impl Simulation {
    /// Checks that a node without damage recovers all that it could have told anyone.
    pub(super) fn check_recovered_logs(&mut self, node: usize) {
        let recovered = LogMarks::capture(node, self.get_process(node).node.get_replica());
        let state = &mut self.nodes[node];
        let replica = state.process.as_ref().expect("the node has started").node.get_replica();
        state.incarnation_history.record_start(node, replica);
        let index = state.process.as_ref().expect("the node has started").node.get_index();
        assert!(
            replica.has_exact_idle_totals() || index.get_failure().is_some(),
            "wrong totals: node {node} recovered others than those of its idle logs"
        );
        assert!(
            state.is_damaged || recovered.includes(&state.synced_marks),
            "synced state lost: node {node} recovered {recovered:?} after {:?}",
            state.synced_marks
        );
        self.check_node_status(node);
    }

    /// Accepts a report of damage while an injected one remains in a file of pages. The audit of a
    /// repair does not see it if it is in a deleted database that the node has yet to drop.
    pub(super) fn explain_late_damage(&mut self, node: usize) {
        let state = &mut self.nodes[node];
        if let Some(process) = &mut state.process
            && ["segment-", "tail-"].iter().any(|prefix| state.disk.has_damaged_file(prefix))
        {
            process.explained_damage_count = process.node.get_status().damage_count;
        }
    }

    /// Checks that a node finds no damage unless some was injected.
    pub(super) fn check_node_status(&self, node: usize) {
        let state = &self.nodes[node];
        let Some(process) = &state.process else { return };
        let status = process.node.get_status();
        let mut records = process.node.get_replica().iter_shard_records();
        // Only then can a peer forget the number that an announcement in flight is based on.
        let may_hide_incarnations = self.profile.exceeds_failure_model || self.has_declared_intact;
        let is_explained =
            |shard| may_hide_incarnations && state.incarnation_history.explains_lost_state(shard);
        assert!(
            state.is_damaged
                || status.damage_count == process.explained_damage_count
                    && !records.any(|(shard, record)| record.get_state().has_lost_state()
                        && !is_explained(shard)),
            "unexplained damage: node {node} reports {status:?}"
        );
    }

    /// Checks the size of the WAL after a write, when the disk has seen every frame that it counts.
    pub(super) fn check_wal_size(&self, node: usize) {
        let (state, Some(status)) = (&self.nodes[node], self.get_status(node)) else { return };
        let limit = 3 * self.profile.storage.checkpoint_wal_bytes
            + WAL_OVERSHOOT_FRAME_COUNT * state.disk.get_largest_write_bytes();
        assert!(
            state.has_had_space_limit || status.wal_bytes <= limit,
            "unbounded WAL: node {node} has {} bytes to replay; the limit is {limit}",
            status.wal_bytes
        );
    }

    /// Returns whether `node` has no damage. Damage ends once the node has the newest map, is complete
    /// and idle, and a copy of its disk recovers to the same logs and passes a scrub.
    pub(crate) fn audit_repair(&mut self, node: usize) -> bool {
        if !self.nodes[node].is_damaged {
            return true;
        }
        let Some(process) = &self.nodes[node].process else { return false };
        let status = process.node.get_status();
        let is_idle = !process.is_committing && process.job_count == 0;
        if !is_idle || status.map_version < self.map.version || !status.incomplete_shards.is_empty()
        {
            return false;
        }
        // Only a start reads the WAL, and an unreadable block after its last frame may be a lost one.
        // An idle node would keep such a block for ever.
        self.nodes[node].disk.end_wal_read_errors();
        if let Err(reason) = run_without_counting(|| self.verify_disk_copy(node)) {
            self.write_trace(format_args!("node {node} is not repaired: {reason}"));
            return false;
        }
        // A scrub that started earlier can still report data that has been replaced since.
        let process = self.get_process(node);
        let scrub_count = *process.audited_scrub_count.get_or_insert(process.started_scrub_count);
        if process.completed_scrub_count < scrub_count {
            return false;
        }
        self.write_trace(format_args!("node {node} is repaired"));
        self.get_process(node).explained_damage_count = status.damage_count;
        let state = &mut self.nodes[node];
        let replica = state.process.as_ref().expect("it is running").node.get_replica();
        state.incarnation_history.record_repair(node, replica);
        state.is_damaged = false;
        true
    }

    fn verify_disk_copy(&mut self, node: usize) -> Result<(), &'static str> {
        // The node rewrites both copies of a root. Until then, one torn write could lose it.
        if ["wal-root-", "manifest-"]
            .iter()
            .any(|name| self.nodes[node].disk.has_damaged_file(name))
        {
            return Err("a copy of a root is damaged");
        }
        let disk = Directory::new(Arc::new(self.nodes[node].disk.copy_synced_state()));
        let next_start = self.nodes[node].start_count + 1;
        let (mut copy, _) =
            self.recover_disk(node, next_start, &disk).expect("the copy has no planned fault");
        // A damaged last frame may change no log, but becomes a gap once another frame follows it.
        if copy.get_durable_lsn() != self.get_process(node).node.get_durable_lsn() {
            return Err("its WAL ends at another LSN");
        }
        let has_committed_pages = self.get_process(node).node.has_committed_pages();
        let (live, recovered) = (self.get_process(node).node.get_replica(), copy.get_replica());
        if !has_committed_pages
            || live
                .iter_logs(None)
                .chain(recovered.iter_logs(None))
                .any(|(_, log)| log.pages.is_damaged())
            || LogMarks::capture(node, live) != LogMarks::capture(node, recovered)
            || !live.iter_shard_records().eq(recovered.iter_shard_records())
            || live.iter_shard_records().any(|(_, record)| record.get_state().has_lost_state())
        {
            return Err("it recovers to other logs");
        }
        let context = JobContext::new(disk);
        // The scrub of the index takes two jobs for each step, and turns with that of the other logs.
        let jobs_per_step = if copy.get_index().is_empty() { 1 } else { 3 };
        for step in 0..jobs_per_step * (copy.get_replica().count_logs() as u32 + 1) {
            let now = Duration::from_secs(3600) * step;
            if let Some(job) = std::iter::from_fn(|| copy.take_job(now)).find(|job| job.is_scrub())
            {
                let completion = job.run(&context, |_, _| ());
                copy.complete_job(completion.map_err(|_| "its index has lost a block")?, now);
            }
        }
        if copy.get_status().damage_count == 0 && !copy.get_index().has_damaged_copy() {
            Ok(())
        } else {
            Err("a start or a scrub finds damage")
        }
    }
}
