//! The `[storage]` table of a node's configuration.

use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use serde::Deserialize;

/// The node's memory by default, as a fraction of what the process may use. The kernel's cache needs the rest.
const MEMORY_LIMIT_DIVISOR: u64 = 2;
const MIN_MEMORY_BYTES: u64 = 64 << 20;
/// What a database takes while it is in memory, without its records.
pub const RESIDENT_LOG_BYTES: u64 = 2 << 10;

/// The limits of the storage engine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StorageOptions {
    /// The budget that the four limits below and those of the logs derive from.
    pub memory_bytes: u64,
    /// The memory for the indexes of the layers that are being read. One takes 24 bytes for each page.
    pub layer_cache_bytes: u64,
    /// The unsent replies of all connections.
    pub reply_queue_bytes: u64,
    /// The records that wait until a copy from a peer has filled the gap before them.
    pub gap_buffer_bytes: u64,
    /// The size of the WAL, on disk or as records in memory, at which a checkpoint starts. Both
    /// stay below about three times this.
    pub checkpoint_wal_bytes: u64,
    /// The longest time for which a change stays out of a checkpoint.
    pub checkpoint_interval: Duration,
    pub scrub_bytes_per_s: u64,
    /// The least time between the starts of two passes of the scrub.
    pub scrub_interval: Duration,
    /// The time between two passes that rewrite the files with superseded or deleted bytes.
    pub erasure_interval: Duration,
    /// The mean rate at which the node receives full copies, for a shard that it joins or restores.
    pub repair_bytes_per_s: NonZeroU64,
    /// The reads, writes and fsyncs that the disk allows. Group commits take what other work leaves.
    pub disk_operations_per_s: NonZeroU32,
    /// The most logs in one message. Only the simulator lowers it.
    pub max_listed_log_count: usize,
    /// The most pages that one job of a transfer reads. Only the simulator lowers it.
    pub transfer_slice_page_count: usize,
    /// The free disk space, beyond what the next checkpoint needs, below which commits are refused.
    pub reserved_disk_bytes: u64,
    /// The records that one job of a checkpoint takes, and so about the size of a shared segment.
    pub segment_bytes: u64,
    /// The size from which a layer or a tail has a file of its own. With `u64::MAX` all share
    /// segments, which takes fewer inodes and copies more; see `journal/page-store-layout.md`.
    pub dedicated_file_bytes: u64,
    /// The number of layers of one level that are merged into one of the next.
    pub merge_fan_in: usize,
    /// The bytes of superseded data that the layers of a database of any size may hold.
    pub layer_slack_bytes: u64,
    /// A log with fewer bytes of records is folded only once in each `checkpoint_interval`.
    pub min_fold_bytes: u64,
    /// With more logs than this in memory, the idle ones move to the index.
    pub max_resident_log_count: usize,
    /// From this many logs in memory on, restarts, comparisons and the archive yield theirs.
    pub scarce_log_count: usize,
    /// From this many on, the node refuses to open a database that is not among them.
    pub max_log_count: usize,
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
            memory_bytes: 4 << 30,
            layer_cache_bytes: 128 << 20,
            reply_queue_bytes: 512 << 20,
            gap_buffer_bytes: 256 << 20,
            checkpoint_wal_bytes: 512 << 20,
            checkpoint_interval: Duration::from_secs(60),
            scrub_bytes_per_s: 8 << 20,
            scrub_interval: Duration::from_secs(600),
            erasure_interval: Duration::from_hours(72),
            repair_bytes_per_s: NonZeroU64::new(64 << 20).expect("it is not zero"),
            // What a general-purpose cloud disk allows by default.
            disk_operations_per_s: NonZeroU32::new(3000).expect("it is not zero"),
            max_listed_log_count: pagegate_protocol::MAX_LISTED_LOG_COUNT,
            transfer_slice_page_count: 1024,
            reserved_disk_bytes: 128 << 20,
            segment_bytes: 4 << 20,
            dedicated_file_bytes: 1 << 20,
            merge_fan_in: 8,
            layer_slack_bytes: 64 << 10,
            min_fold_bytes: 4 << 10,
            max_resident_log_count: 1 << 15,
            scarce_log_count: 5 << 16,
            max_log_count: 10 << 16,
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StorageTable {
    memory_mib: Option<NonZeroU32>,
    max_idle_databases: Option<usize>,
    checkpoint_wal_mib: Option<NonZeroU32>,
    #[serde(default, with = "humantime_serde")]
    checkpoint_interval: Option<Duration>,
    scrub_mib_per_s: Option<NonZeroU32>,
    #[serde(default, with = "humantime_serde")]
    scrub_interval: Option<Duration>,
    #[serde(default, with = "humantime_serde")]
    erasure_interval: Option<Duration>,
    repair_mib_per_s: Option<NonZeroU32>,
    reserved_disk_mib: Option<NonZeroU32>,
    disk_operations_per_s: Option<NonZeroU32>,
}

impl StorageOptions {
    /// Returns the size of the WAL at which the node stops accepting data.
    pub fn get_wal_limit_bytes(&self) -> u64 {
        3 * self.checkpoint_wal_bytes
    }

    /// Returns the part of `reserved_disk_bytes` that the node holds in preallocated files.
    pub fn get_held_disk_bytes(&self) -> u64 {
        self.reserved_disk_bytes / 4
    }

    /// Returns whether an erasure follows the one that began at `last_start`. The disk records no
    /// time, so each process begins one early: after an hour by default.
    pub fn is_erasure_due(&self, last_start: Option<Duration>, now: Duration) -> bool {
        let first_start = self.erasure_interval / 72;
        now >= last_start.map_or(first_start, |start| start.saturating_add(self.erasure_interval))
    }

    /// Returns the defaults, lowered to fit `memory_bytes`: 3/8 for records, 5/16 for logs, 1/8 for replies,
    /// and 1/16 each for gaps and for the layers' indexes. The rest is for group commits, jobs and the allocator.
    fn from_memory(memory_bytes: u64) -> Self {
        let defaults = Self::default();
        let resident_count = (memory_bytes / 16 / RESIDENT_LOG_BYTES) as usize;
        Self {
            memory_bytes,
            checkpoint_wal_bytes: defaults.checkpoint_wal_bytes.min(memory_bytes / 8),
            reply_queue_bytes: defaults.reply_queue_bytes.min(memory_bytes / 8),
            gap_buffer_bytes: defaults.gap_buffer_bytes.min(memory_bytes / 16),
            layer_cache_bytes: defaults.layer_cache_bytes.min(memory_bytes / 16),
            max_resident_log_count: defaults.max_resident_log_count.min(resident_count),
            scarce_log_count: 5 * resident_count / 2,
            max_log_count: 5 * resident_count,
            ..defaults
        }
    }

    /// Overrides the defaults with the keys of `table`, for a process that may use `memory_limit_bytes`.
    pub fn from_table(table: toml::Table, memory_limit_bytes: u64) -> Result<Self, String> {
        let table: StorageTable = table.try_into().map_err(|error| format!("{error}"))?;
        let to_bytes = |mib: Option<NonZeroU32>, default| {
            mib.map_or(default, |mib| u64::from(mib.get()) << 20)
        };
        let default_memory_bytes =
            (memory_limit_bytes / MEMORY_LIMIT_DIVISOR).max(MIN_MEMORY_BYTES);
        let defaults = Self::from_memory(to_bytes(table.memory_mib, default_memory_bytes));
        let min_memory_bytes = MIN_MEMORY_BYTES.max(4 * to_bytes(table.checkpoint_wal_mib, 0));
        if let Some(memory_mib) =
            table.memory_mib.filter(|_| defaults.memory_bytes < min_memory_bytes)
        {
            return Err(format!(
                "memory_mib is {memory_mib}, but must be at least {}: {} MiB, and four times checkpoint_wal_mib",
                min_memory_bytes >> 20,
                MIN_MEMORY_BYTES >> 20
            ));
        }
        Ok(Self {
            checkpoint_wal_bytes: to_bytes(table.checkpoint_wal_mib, defaults.checkpoint_wal_bytes),
            checkpoint_interval: table.checkpoint_interval.unwrap_or(defaults.checkpoint_interval),
            scrub_bytes_per_s: to_bytes(table.scrub_mib_per_s, defaults.scrub_bytes_per_s),
            scrub_interval: table.scrub_interval.unwrap_or(defaults.scrub_interval),
            erasure_interval: table.erasure_interval.unwrap_or(defaults.erasure_interval),
            repair_bytes_per_s: NonZeroU64::new(to_bytes(table.repair_mib_per_s, 0))
                .unwrap_or(defaults.repair_bytes_per_s),
            reserved_disk_bytes: to_bytes(table.reserved_disk_mib, defaults.reserved_disk_bytes),
            disk_operations_per_s: (table.disk_operations_per_s)
                .unwrap_or(defaults.disk_operations_per_s),
            max_resident_log_count: (table.max_idle_databases)
                .unwrap_or(defaults.max_resident_log_count),
            ..defaults
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_options(text: &str, memory_limit_mib: u64) -> Result<StorageOptions, String> {
        StorageOptions::from_table(text.parse().unwrap(), memory_limit_mib << 20)
    }

    #[test]
    fn the_limits_fit_the_memory_budget() {
        assert_eq!(parse_options("", 8192), Ok(StorageOptions::default()));
        assert_eq!(parse_options("memory_mib = 256", 1 << 20), parse_options("", 512));
        for limit_mib in [1, 128, 1000, 5000] {
            let options = parse_options("", limit_mib).unwrap();
            let used_bytes = options.get_wal_limit_bytes()
                + options.reply_queue_bytes
                + options.gap_buffer_bytes
                + options.layer_cache_bytes
                + options.max_log_count as u64 * RESIDENT_LOG_BYTES;
            assert!(used_bytes <= options.memory_bytes / 16 * 15, "{options:?}");
            assert_eq!(options.memory_bytes, (limit_mib << 19).max(MIN_MEMORY_BYTES));
        }
    }

    #[test]
    fn a_budget_that_cannot_hold_is_refused() {
        for text in ["memory_mib = 63", "memory_mib = 1000\ncheckpoint_wal_mib = 251"] {
            assert!(parse_options(text, 8192).unwrap_err().contains("must be at least"));
        }
        assert_eq!(
            parse_options("checkpoint_wal_mib = 512", 256).unwrap().checkpoint_wal_bytes,
            512 << 20
        );
    }
}
