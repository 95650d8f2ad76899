//! Estimates whether a run fits this machine's disk and memory.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use pagegate::HostConfig;
use pagegate_protocol::REPLICA_COUNT;

use crate::engine::EngineKind;
use crate::schedule::Schedule;
use crate::{MIB, system};

/// The share of the seeded size that is added for growth and file system overhead.
const SIZE_MARGIN: f64 = 1.1;
/// Two checkpoint intervals of the default `checkpoint_wal_mib`.
const MAX_WAL_MIB_PER_NODE: f64 = 1024.0;
const MIN_WAL_MIB_PER_NODE: f64 = 128.0;
const MEMORY_MIB_PER_DATABASE: f64 = 0.25;
/// SQLite's default `cache_size`, and the WAL size at its default `wal_autocheckpoint`.
const SQLITE_CACHE_MIB: f64 = 2.0;
const SQLITE_WAL_MIB: f64 = 4.0;

/// The processes of a run that use this machine.
pub struct Footprint<'a> {
    pub engine: EngineKind,
    pub schedule: &'a Schedule,
    pub actors: &'a [u32],
    pub host_count: u32,
    pub node_count: u32,
    /// Whether those nodes keep one more copy of each database on the same disk.
    pub has_archive: bool,
    /// The entries of `--host-option`.
    pub host_options: toml::Table,
}

impl Footprint<'_> {
    /// Returns the disk and the memory that the run needs, in MiB.
    fn estimate_usage_mib(&self, config: &HostConfig) -> (f64, f64) {
        let compute_size = |actor| self.schedule.workload.compute_size_mib(actor);
        let local_mib = SIZE_MARGIN * self.actors.iter().copied().map(compute_size).sum::<f64>();
        let (actor_count, host_count) = (self.actors.len() as f64, f64::from(self.host_count));
        let connection_mib = actor_count * MEMORY_MIB_PER_DATABASE;
        match self.engine {
            EngineKind::Pagegate => {
                let total_mib = (0..self.schedule.get_actor_count()).map(compute_size).sum::<f64>()
                    * SIZE_MARGIN;
                let replica_count = if self.node_count > 0 {
                    REPLICA_COUNT + usize::from(self.has_archive)
                } else {
                    0
                };
                let wal_mib = total_mib.clamp(MIN_WAL_MIB_PER_NODE, MAX_WAL_MIB_PER_NODE);
                let store_mib =
                    total_mib * replica_count as f64 + wal_mib * f64::from(self.node_count);
                let file_mib = local_mib.min(config.local_file_limit_mib as f64 * host_count);
                let cache_mib = local_mib.min(config.page_cache_mib as f64 * host_count);
                (store_mib + file_mib, connection_mib + cache_mib)
            }
            EngineKind::SqliteMemory => (0.0, connection_mib + local_mib),
            EngineKind::SqliteWal => (
                local_mib + actor_count * SQLITE_WAL_MIB,
                connection_mib + actor_count * SQLITE_CACHE_MIB,
            ),
            EngineKind::Slatedb => (0.0, 0.0),
        }
    }

    pub fn check_capacity(&self, directory: &Path) -> Result<()> {
        let config = self.host_options.clone().try_into().context("--host-option")?;
        let (disk_mib, mut memory_mib) = self.estimate_usage_mib(&config);
        let free_disk_mib = system::read_free_disk_bytes(directory)? as f64 / MIB;
        ensure!(
            disk_mib <= free_disk_mib,
            "the run needs about {:.1} GiB of disk, but {} has {:.1} GiB free; lower --actors or \
             --max-size-mib, or pass another --data-dir",
            disk_mib / 1024.0,
            directory.parent().unwrap_or(directory).display(),
            free_disk_mib / 1024.0
        );
        if system::is_tmpfs(directory) {
            memory_mib += disk_mib;
        }
        let available_mib = system::read_available_memory_bytes()? as f64 / MIB;
        ensure!(
            memory_mib <= available_mib,
            "the run needs about {:.1} GiB of memory, but {:.1} GiB is available; lower --actors \
             or --max-size-mib",
            memory_mib / 1024.0,
            available_mib / 1024.0
        );
        Ok(())
    }
}
