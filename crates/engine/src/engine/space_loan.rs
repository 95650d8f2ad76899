//! The part of the reserve that merges have taken, and that the removal of their inputs returns.
//!
//! The node counts it as free when it admits records. So a merge that frees space causes no refusal,
//! and half of the reserve remains for opens and deletes in any case.

use crate::StorageOptions;
use crate::pages::{FileKind, WrittenFile};

#[derive(Debug, Default)]
pub struct SpaceLoan {
    borrowed_bytes: u64,
    /// The segments that are being removed, and those removed since the free space was measured.
    removing_bytes: u64,
    removed_bytes: u64,
}

impl SpaceLoan {
    pub fn get_bytes(&self, options: &StorageOptions) -> u64 {
        self.borrowed_bytes.min(options.reserved_disk_bytes / 2)
    }

    /// Returns what merges may still borrow.
    pub(super) fn get_credit_bytes(&self, options: &StorageOptions) -> u64 {
        (options.reserved_disk_bytes / 2).saturating_sub(self.borrowed_bytes)
    }

    pub(super) fn borrow_bytes(&mut self, byte_count: u64) {
        self.borrowed_bytes += byte_count;
    }

    pub(super) fn start_removal(&mut self, files: &[WrittenFile]) {
        let segments = files.iter().filter(|file| file.id.kind == FileKind::Segment);
        self.removing_bytes = segments.map(|file| file.length).sum();
    }

    pub(super) fn complete_removal(&mut self) {
        self.removed_bytes += std::mem::take(&mut self.removing_bytes);
    }

    /// Records that the node has measured its free space, which includes the completed removals.
    pub fn record_measurement(&mut self) {
        self.borrowed_bytes =
            self.borrowed_bytes.saturating_sub(std::mem::take(&mut self.removed_bytes));
    }
}
