//! Bounds the time for which the page store keeps superseded and deleted bytes.
//!
//! Compaction removes them only where that frees enough space. So once in each `erasure_interval`, a
//! *pass* makes the cleanups do more, a bounded amount in each:
//!
//! 1. Give a new base to each database that has superseded bytes in its layers.
//! 2. Move the live extents out of each older file that has any other.
//!
//! A merge that runs beside one pass can copy such bytes, and the next pass removes that copy. The
//! WAL replaces its segments at the same interval.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::DatabaseId;

use super::debt::can_shrink;
use super::inventory::Inventory;
use crate::StorageOptions;
use crate::pages::{Entry, FileId};

/// Databases, each with the last change in its base when the pass found it.
type Bases = BTreeMap<DatabaseId, u64>;

#[derive(Debug, Default)]
enum Phase {
    #[default]
    Idle,
    /// `pending` is what the previous cleanup left, and `None` in the first. This one leaves `remaining`.
    Merging {
        pending: Option<Bases>,
        remaining: Bases,
    },
    Moving {
        last_file_number: u64,
    },
}

#[derive(Debug, Default)]
pub(super) struct Eraser {
    phase: Phase,
    /// When the last pass began.
    start_time: Option<Duration>,
    /// When the last pass that has ended began.
    pub completed_start_time: Duration,
    /// What the current cleanup may still merge for the pass.
    allowed_bytes: u64,
}

impl Eraser {
    /// Precedes each cleanup. Returns further files for it to empty, each with its live bytes.
    pub fn start_cleanup(
        &mut self,
        inventory: &Inventory,
        options: &StorageOptions,
        now: Duration,
    ) -> Vec<(FileId, u64)> {
        self.phase = match std::mem::take(&mut self.phase) {
            Phase::Idle if options.is_erasure_due(self.start_time, now) => {
                self.start_time = Some(now);
                Phase::Merging { pending: None, remaining: Bases::new() }
            }
            Phase::Merging { remaining, .. } if remaining.is_empty() => {
                Phase::Moving { last_file_number: inventory.get_last_file_number() }
            }
            Phase::Merging { remaining, .. } => {
                Phase::Merging { pending: Some(remaining), remaining: Bases::new() }
            }
            phase => phase,
        };
        // With the cleanup's pace, this is about 8 MiB/s by default, and far below the debt's allowance.
        self.allowed_bytes = (options.checkpoint_wal_bytes / 2).max(1);
        let Phase::Moving { last_file_number } = self.phase else { return Vec::new() };
        let mut files = inventory.list_sparse_files(100);
        files.retain(|(file, live_bytes)| {
            file.number <= last_file_number && self.take_bytes(*live_bytes)
        });
        if files.is_empty() {
            self.completed_start_time = self.start_time.expect("a pass has a start");
            self.phase = Phase::Idle;
        }
        files
    }

    fn take_bytes(&mut self, bytes: u64) -> bool {
        let is_allowed = self.allowed_bytes > 0;
        self.allowed_bytes = self.allowed_bytes.saturating_sub(bytes);
        is_allowed
    }

    /// Returns the input that the current cleanup may merge for the pass, which sets its pace.
    pub fn count_merged_bytes(&self) -> u64 {
        if matches!(self.phase, Phase::Merging { .. }) { self.allowed_bytes } else { 0 }
    }

    /// Returns whether the current cleanup, which is examining `entry`, must write a new base for it.
    pub fn needs_base(&mut self, id: DatabaseId, entry: &Entry) -> bool {
        let Phase::Merging { pending, remaining } = &mut self.phase else { return false };
        let Some(base) = entry.layers.first().filter(|_| can_shrink(entry)) else { return false };
        // A move keeps the last change, and a merge of several layers raises it.
        if pending.as_ref().is_some_and(|pending| pending.get(&id) != Some(&base.last_change)) {
            return false;
        }
        remaining.insert(id, base.last_change);
        self.take_bytes(entry.count_layer_bytes())
    }
}
