//! Divides the machine's cores between the hosts and the other processes of a run.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

#[derive(Clone, Copy)]
pub struct CorePartition {
    host_cores: CpuSet,
    other_cores: CpuSet,
}

impl CorePartition {
    /// Reserves the first `host_core_count` cores. This thread, and each process that it starts
    /// from now on, uses the others.
    pub fn reserve_host_cores(host_core_count: u32) -> Result<Self> {
        let mut other_cores = sched_getaffinity(None)?;
        let core_count = other_cores.count();
        ensure!(
            host_core_count < core_count,
            "--host-cores {host_core_count} leaves none of {core_count} cores for the nodes"
        );
        let mut host_cores = CpuSet::new();
        for core in 0..CpuSet::MAX_CPU {
            if other_cores.is_set(core) && host_cores.count() < host_core_count {
                host_cores.set(core);
                other_cores.unset(core);
            }
        }
        sched_setaffinity(None, &other_cores)?;
        Ok(Self { host_cores, other_cores })
    }

    /// The processes that `spawn` starts on this thread inherit the hosts' cores.
    pub fn spawn_on_host_cores<T>(&self, spawn: impl FnOnce() -> Result<T>) -> Result<T> {
        sched_setaffinity(None, &self.host_cores)?;
        let result = spawn();
        sched_setaffinity(None, &self.other_cores)?;
        result
    }
}
