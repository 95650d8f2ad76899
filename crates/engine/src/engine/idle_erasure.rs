//! The two steps of an [erasure](super::erasure), for the entries of the index.
//!
//! Each search of the index loads a bounded batch. The cleanups then merge or move it, and until they
//! have, it stays in memory and no other batch follows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagegate_protocol::DatabaseId;

use super::debt::can_shrink;
use super::inventory::Inventory;
use crate::StorageOptions;
use crate::pages::{Entry, FileId};

#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    #[default]
    Idle,
    Merging(DatabaseId),
    Moving {
        last_file_number: u64,
    },
}

/// What a search finds for the erasure.
#[derive(Debug)]
pub(super) enum ErasureBatch {
    /// The entries from this one on that have superseded bytes.
    Bases(DatabaseId),
    /// Those with an extent in these files.
    Files(BTreeSet<FileId>),
}

#[derive(Debug, Default)]
pub(super) struct IdleEraser {
    phase: Phase,
    start_time: Option<Duration>,
    /// When the last pass that has ended began.
    pub completed_start_time: Duration,
    /// The databases of the batch, each with the last change in its old base.
    bases: BTreeMap<DatabaseId, u64>,
    files: BTreeSet<FileId>,
}

impl IdleEraser {
    /// Returns the next batch, of at most `max_file_count` files, once the previous one is erased.
    pub fn plan_batch(
        &mut self,
        inventory: &Inventory,
        (options, max_file_count): (&StorageOptions, usize),
        now: Duration,
    ) -> Option<ErasureBatch> {
        self.bases.retain(|id, last_change| {
            inventory.get_resident_entry(*id).is_some_and(|it| has_old_base(it, *last_change))
        });
        // A file keeps idle bytes if its search has failed.
        self.files.retain(|file| inventory.is_used(*file) && !inventory.has_idle_bytes(*file));
        if !self.bases.is_empty() || !self.files.is_empty() {
            return None;
        }
        match self.phase {
            _ if !inventory.has_idle_layers() && !matches!(self.phase, Phase::Moving { .. }) => {
                (self.phase, self.completed_start_time) = (Phase::Idle, now);
                None
            }
            Phase::Idle => options.is_erasure_due(self.start_time, now).then(|| {
                (self.phase, self.start_time) = (Phase::Merging(DatabaseId::MIN), Some(now));
                ErasureBatch::Bases(DatabaseId::MIN)
            }),
            Phase::Merging(first_id) => Some(ErasureBatch::Bases(first_id)),
            Phase::Moving { last_file_number } => {
                let files = inventory.list_sparse_idle_files(100).into_iter().map(|(file, _)| file);
                self.files =
                    files.filter(|it| it.number <= last_file_number).take(max_file_count).collect();
                if self.files.is_empty() {
                    self.phase = Phase::Idle;
                    self.completed_start_time = self.start_time.expect("a pass has a start");
                }
                (!self.files.is_empty()).then(|| ErasureBatch::Files(self.files.clone()))
            }
        }
    }

    /// Takes the `entries` of an [`ErasureBatch::Bases`], after which the index continues at `next_id`.
    pub fn add_bases<'a>(
        &mut self,
        entries: impl Iterator<Item = (DatabaseId, &'a Entry)>,
        next_id: Option<DatabaseId>,
        inventory: &Inventory,
    ) {
        self.bases.extend(
            entries.filter_map(|(id, entry)| Some((id, entry.layers.first()?.last_change))),
        );
        let last_file_number = inventory.get_last_file_number();
        self.phase = next_id.map_or(Phase::Moving { last_file_number }, Phase::Merging);
    }

    pub fn needs_base(&self, id: DatabaseId, entry: &Entry) -> bool {
        self.bases.get(&id).is_some_and(|last_change| has_old_base(entry, *last_change))
    }

    pub fn needs_move(&self, file: FileId) -> bool {
        self.files.contains(&file)
    }

    /// Returns the files for a cleanup to empty, each with its live bytes.
    pub fn list_files(&self, inventory: &Inventory) -> Vec<(FileId, u64)> {
        let mut files =
            if self.files.is_empty() { Vec::new() } else { inventory.list_sparse_files(100) };
        files.retain(|(file, _)| self.needs_move(*file));
        files
    }
}

fn has_old_base(entry: &Entry, last_change: u64) -> bool {
    can_shrink(entry) && entry.layers[0].last_change == last_change
}
