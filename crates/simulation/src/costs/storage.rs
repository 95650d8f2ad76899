//! The time that a node's threads spend on its disk.

use std::time::Duration;

use pagegate_store::JobClass;

use super::compute_transfer_time;
use crate::{Endpoint, Simulation};

/// Threads whose work runs in sequence, beside that of the other lanes.
#[derive(Clone, Copy)]
pub(crate) enum DiskLane {
    Wal,
    Job(JobClass),
}

#[derive(Default)]
pub(super) struct Storage {
    pub slowdown_factor: Option<u32>,
    /// For the WAL, and then for each [`JobClass`].
    busy_until: [Duration; 4],
    wal_write_start: Duration,
}

impl Simulation {
    /// Makes each disk operation of `node` take `factor` times as long, until it is set again.
    pub fn set_disk_slowdown(&mut self, node: usize, factor: u32) {
        self.get_machine(Endpoint::Node(node)).storage.slowdown_factor = Some(factor);
    }

    /// Returns how long the WAL write of `node` that is in progress has lasted.
    pub(crate) fn get_wal_wait(&mut self, node: usize) -> Duration {
        let now = self.now;
        let storage = &self.get_machine(Endpoint::Node(node)).storage;
        if now < storage.busy_until[0] { now - storage.wal_write_start } else { Duration::ZERO }
    }

    /// Queues the operations on the disk of `node` since the last call in `lane`. Returns the time
    /// until they are complete, which is zero without a cost model.
    pub(crate) fn charge_disk(&mut self, node: usize, lane: DiskLane) -> Duration {
        let Some(costs) = self.profile.costs else { return Duration::ZERO };
        let (now, usage) = (self.now, self.nodes[node].disk.take_usage());
        let job_time =
            costs.job_time + compute_transfer_time(usage.byte_count, costs.cpu_bytes_per_s);
        let (index, cpu_time) = match lane {
            DiskLane::Wal => (0, Duration::ZERO),
            DiskLane::Job(class) => (1 + class as usize, job_time),
        };
        let disk_time = compute_transfer_time(usage.byte_count, costs.disk_bytes_per_s)
            + costs.fsync_time * usage.fsync_count;
        let machine = self.get_machine(Endpoint::Node(node));
        if let DiskLane::Wal = lane {
            machine.storage.wal_write_start = now;
        }
        let busy_until = &mut machine.storage.busy_until[index];
        *busy_until = machine.processor.throttle.compute_end_time(now.max(*busy_until), cpu_time)
            + disk_time * machine.storage.slowdown_factor.unwrap_or(1);
        *busy_until - now
    }
}
