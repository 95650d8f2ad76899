//! The input that compaction has yet to merge, and what follows from it.
//!
//! | Debt over its allowance | Compaction | Checkpoints |
//! |---|---|---|
//! | Up to 1 | Paced, ever faster | Independent |
//! | Above | Not paced | Each byte waits for a growing number of merged bytes |
//!
//! A checkpoint that waits lets the WAL grow, and the node then slows the
//! hosts. It waits only for a merge that is running, so debt that cannot be merged stops nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{DatabaseId, count_pages};

use super::inventory::Inventory;
use crate::StorageOptions;
use crate::pages::Entry;

/// The time over which a small debt is spread. It covers several checkpoints, each of which adds
/// to the debt in a burst.
const REPAYMENT_DURATION: Duration = Duration::from_secs(30);
/// The allowance is this share of the stored bytes, and at least `checkpoint_wal_bytes` twice.
const STORED_BYTES_PER_ALLOWED_BYTE: u64 = 4;
/// A level is overdue with this many times `merge_fan_in` layers.
const OVERDUE_FAN_IN_FACTOR: usize = 3;
/// The merged bytes for which each byte of a checkpoint waits, for each allowance of excess debt.
const MERGED_BYTES_PER_FOLDED_BYTE: f64 = 4.0;

/// Returns whether the layers of `entry` may hold superseded bytes.
pub(super) fn can_shrink(entry: &Entry) -> bool {
    let page_count = count_pages(entry.base.file_size);
    entry.layers.len() > 1 || entry.layers.iter().any(|base| base.last_page_index >= page_count)
}

/// Returns whether the layers of `entry` hold so much superseded data that a new base is due, if
/// they may hold `allowed_share` of the usual amount.
pub(super) fn is_outgrown(entry: &Entry, options: &StorageOptions, allowed_share: f64) -> bool {
    let Some(base) = entry.layers.first() else { return false };
    // Between 1.125 and 1.875 times the size. With a narrower range, databases that were created
    // together are rewritten together, at several times the mean rate.
    let sixty_fourths = 8 + (base.extent.checksum ^ base.extent.file.number) % 49;
    let allowance = entry.base.file_size * sixty_fourths / 64 + options.layer_slack_bytes;
    let limit = entry.base.file_size + (allowance as f64 * allowed_share) as u64;
    can_shrink(entry) && entry.count_layer_bytes() > limit
}

fn compute_debt_bytes(entry: &Entry, options: &StorageOptions) -> u64 {
    if is_outgrown(entry, options, 1.0) {
        return entry.count_layer_bytes();
    }
    let levels = entry.layers.chunk_by(|older, newer| older.level == newer.level);
    let overdue_count = OVERDUE_FAN_IN_FACTOR * options.merge_fan_in.max(2);
    let overdue = levels.filter(|layers| layers.len() >= overdue_count).flatten();
    overdue.map(|layer| layer.extent.length).sum()
}

#[derive(Debug, Default)]
pub(super) struct Debt {
    bytes_by_database: BTreeMap<DatabaseId, u64>,
    database_bytes: u64,
    /// The live bytes of the sparse files that the current cleanup empties.
    pub sparse_bytes: u64,
    /// The input that merges must complete before the next job of a checkpoint.
    required_bytes: u64,
}

impl Debt {
    pub fn update_database(
        &mut self,
        id: DatabaseId,
        inventory: &Inventory,
        options: &StorageOptions,
    ) {
        let bytes = inventory.get_entry(id).map_or(0, |entry| compute_debt_bytes(entry, options));
        let previous = match bytes {
            0 => self.bytes_by_database.remove(&id),
            _ => self.bytes_by_database.insert(id, bytes),
        };
        self.database_bytes = self.database_bytes + bytes - previous.unwrap_or(0);
    }

    /// Drops the debt of the databases that were deleted or emptied, which takes no job.
    pub fn remove_empty_databases(&mut self, inventory: &Inventory) {
        self.bytes_by_database
            .retain(|id, _| inventory.get_entry(*id).is_some_and(|entry| !entry.layers.is_empty()));
        self.database_bytes = self.bytes_by_database.values().sum();
    }

    pub fn has_database(&self, id: DatabaseId) -> bool {
        self.bytes_by_database.contains_key(&id)
    }

    fn count_bytes(&self) -> u64 {
        self.database_bytes + self.sparse_bytes
    }

    /// Returns the debt divided by its allowance.
    pub fn compute_ratio(&self, inventory: &Inventory, options: &StorageOptions) -> f64 {
        let share = inventory.count_live_bytes() / STORED_BYTES_PER_ALLOWED_BYTE;
        self.count_bytes() as f64 / share.max(2 * options.checkpoint_wal_bytes) as f64
    }

    /// Returns the time over which a cleanup job with `input_bytes` is spread at a ratio of 0.
    pub fn compute_cleanup_duration(&self, input_bytes: u64) -> Duration {
        let share = input_bytes as f64 / self.count_bytes().max(input_bytes).max(1) as f64;
        REPAYMENT_DURATION.mul_f64(share)
    }

    /// Records that a checkpoint job of `bytes` has started at the debt's `ratio`.
    pub fn charge_fold(&mut self, bytes: u64, ratio: f64) {
        let factor = MERGED_BYTES_PER_FOLDED_BYTE * (ratio - 1.0).max(0.0);
        self.required_bytes = (bytes as f64 * factor) as u64;
    }

    pub fn credit_merge(&mut self, input_bytes: u64) {
        self.required_bytes = self.required_bytes.saturating_sub(input_bytes);
    }

    pub fn has_required_merges(&self) -> bool {
        self.required_bytes > 0
    }
}
