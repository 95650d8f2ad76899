//! The scrub of the index. Each step verifies both copies of some blocks, and passes the
//! databases with layers among them to an ordinary scrub job.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::DatabaseId;

use super::inventory::Inventory;
use super::scrub::ScrubbedEntry;
use crate::index::{ReadMode, Runs, scan_runs};
use crate::pages::{ALL_PAGES, Entry};
use crate::{Directory, StorageError, StorageOptions};

/// The most entries that a step reads, and that its end examines under the node's lock.
const MAX_ENTRY_COUNT: usize = 16_384;
const MAX_SCRUBBED_COUNT: usize = 1024;

#[derive(Debug)]
pub(super) struct IndexScrub {
    runs: Runs,
    first_id: DatabaseId,
    max_layer_bytes: u64,
    /// The results. `next_id` is `None` at the end of the index.
    entries: Vec<(DatabaseId, Entry)>,
    next_id: Option<DatabaseId>,
}

impl IndexScrub {
    fn read_entries(&mut self, directory: &Directory) -> Result<(), StorageError> {
        if self.first_id == DatabaseId::MIN {
            // The node still has a footer that both copies have lost, and writes it again.
            self.runs.iter().for_each(|run| drop(run.verify_footer(directory)));
            self.runs.iter().try_for_each(|run| run.verify_totals(directory))?;
        }
        let ids = self.first_id..=DatabaseId::MAX;
        let scan = scan_runs(&self.runs, ids, ReadMode::Verified(directory));
        let mut layer_bytes = 0;
        for (count, item) in scan.decode_entries().enumerate() {
            let (id, entry) = item?;
            if count == MAX_ENTRY_COUNT
                || self.entries.len() == MAX_SCRUBBED_COUNT
                || layer_bytes > self.max_layer_bytes
            {
                self.next_id = Some(id);
                break;
            }
            layer_bytes += entry.count_layer_bytes();
            self.entries.extend((entry.base.file_size > 0).then_some((id, entry)));
        }
        self.runs
            .iter()
            .try_for_each(|run| run.verify_names(directory, self.first_id, self.next_id))
    }

    /// After an error the node must exit. Its next start repairs the index.
    pub fn run(&mut self, directory: &Directory) -> Result<(), StorageError> {
        match self.read_entries(directory) {
            // The next pass tries again.
            Err(StorageError::Retryable(error)) => tracing::warn!(error, "cannot scrub the index"),
            result => result?,
        }
        Ok(())
    }
}

#[derive(Debug, Default)]
pub(super) struct IdleScrubber {
    /// Where the current pass continues.
    next_id: Option<DatabaseId>,
    next_pass: Duration,
    /// Whether the last job of the scrub was for entries in memory.
    pub has_next_turn: bool,
}

impl IdleScrubber {
    pub fn take_step(
        &mut self,
        inventory: &Inventory,
        options: &StorageOptions,
        now: Duration,
    ) -> Option<IndexScrub> {
        if self.next_id.is_none() {
            (now >= self.next_pass && !inventory.index.is_empty()).then_some(())?;
            self.next_pass = now.saturating_add(options.scrub_interval);
        }
        Some(IndexScrub {
            runs: inventory.index.get_runs(),
            first_id: *self.next_id.get_or_insert(DatabaseId::MIN),
            max_layer_bytes: 4 * options.segment_bytes,
            entries: Vec::new(),
            next_id: None,
        })
    }

    /// Returns the databases whose layers are to be checked. The step is repeated if the runs have
    /// changed, because its entries may then refer to removed files.
    pub fn complete_step(&mut self, step: IndexScrub, inventory: &Inventory) -> Vec<ScrubbedEntry> {
        if !Arc::ptr_eq(&step.runs, &inventory.index.get_runs()) {
            return Vec::new();
        }
        self.next_id = step.next_id;
        let idle =
            step.entries.into_iter().filter(|(id, _)| inventory.get_resident_entry(*id).is_none());
        let describe = |(database, entry): (_, Entry)| ScrubbedEntry {
            database,
            entry: entry.into(),
            pages: ALL_PAGES,
            was_damaged: false,
            mismatch_check: None,
        };
        idle.map(describe).collect()
    }
}
