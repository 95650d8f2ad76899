//! The `[storage]` table of a node's configuration.

use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use serde::Deserialize;

/// The limits of the storage engine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StorageOptions {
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
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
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
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StorageTable {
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

    /// Overrides the defaults with the keys of `table`.
    pub fn from_table(table: toml::Table) -> Result<Self, String> {
        let table: StorageTable = table.try_into().map_err(|error| format!("{error}"))?;
        let to_bytes = |mib: Option<NonZeroU32>, default| {
            mib.map_or(default, |mib| u64::from(mib.get()) << 20)
        };
        let defaults = Self::default();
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
            ..defaults
        })
    }
}
