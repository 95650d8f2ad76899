//! The small differences between pages and their older versions in the local files.
//!
//! Most evicted pages have changed in a few bytes. Writing each would take more random writes than a
//! cloud disk allows, so memory keeps the difference instead; see `journal/local-file-patches.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pagegate_protocol::patch::{self, Patch};

/// A page that differs by more is written.
pub(super) const MAX_PATCH_BYTES: usize = 512;

/// The patches of one extent. The `page_index` of each is a slot of that extent.
pub(super) struct ExtentPatches {
    list: Box<[u8]>,
    /// The bytes that the patches of the host may still take. `list` is charged to it.
    free_bytes: Arc<AtomicUsize>,
}

impl ExtentPatches {
    pub fn new(free_bytes: Arc<AtomicUsize>) -> Self {
        Self { list: Box::default(), free_bytes }
    }

    pub fn iter(&self) -> impl Iterator<Item = Patch<'_>> {
        patch::iter_patches(&self.list)
    }

    pub fn find_patch(&self, slot: usize) -> Option<Patch<'_>> {
        self.iter().find(|patch| patch.page_index as usize == slot)
    }

    /// Makes `encoded`, which may be empty, the patch of `slot`. Returns false, and changes nothing,
    /// if the host has no memory for it.
    pub fn replace_patch(&mut self, slot: usize, encoded: &[u8]) -> bool {
        let previous_length = self.find_patch(slot).map_or(0, |patch| patch.encoded.len());
        if previous_length + encoded.len() == 0 {
            return true;
        }
        let charge = |free: usize| (free + previous_length).checked_sub(encoded.len());
        if self.free_bytes.try_update(Relaxed, Relaxed, charge).is_err() {
            return false;
        }
        let mut list = Vec::with_capacity(self.list.len() - previous_length + encoded.len());
        let others = self.iter().filter(|patch| patch.page_index as usize != slot);
        others.for_each(|patch| list.extend_from_slice(patch.encoded));
        list.extend_from_slice(encoded);
        self.list = list.into();
        true
    }
}

impl Drop for ExtentPatches {
    fn drop(&mut self) {
        if !self.list.is_empty() {
            self.free_bytes.fetch_add(self.list.len(), Relaxed);
        }
    }
}
