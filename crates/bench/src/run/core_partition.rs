//! Divides the machine's cores between the hosts and the other processes of a run.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_setaffinity};

use crate::system::{build_cpu_set, list_allowed_cores};

#[derive(Clone, Copy)]
pub struct CorePartition {
    host_cores: CpuSet,
    other_cores: CpuSet,
}

impl CorePartition {
    /// Reserves the first `host_core_count` cores. This thread, and each process that it starts
    /// from now on, uses the others.
    pub fn reserve_host_cores(host_core_count: u32) -> Result<Self> {
        let cores = list_allowed_cores()?;
        let core_count = cores.len() as u32;
        ensure!(
            host_core_count < core_count,
            "--host-cores {host_core_count} leaves none of {core_count} cores for the nodes"
        );
        let (host_cores, other_cores) = cores.split_at(host_core_count as usize);
        let (host_cores, other_cores) = (build_cpu_set(host_cores), build_cpu_set(other_cores));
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
