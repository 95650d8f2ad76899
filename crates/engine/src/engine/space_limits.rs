//! The disk space that the output of one merge job may take.
//!
//! Invariant: until a node refuses records, a merge leaves the space that they need, and a margin for
//! those that arrive meanwhile. No merge thus causes the state in which merges may use the reserve.
//! A base that frees much and exceeds an eighth of the reserve would fit ever less, so it takes a
//! [loan](super::space_loan) beyond that, as does a cleanup at [`Shortage::Lasting`]. Only a base that is
//! larger than any loan may exceed it, since its database could otherwise never be compacted.

use super::checkpoint::is_space_scarce;
use super::debt::is_outgrown;
use crate::StorageOptions;
use crate::outbox::Outbox;
use crate::pages::Entry;

/// The margin is this share of `reserved_disk_bytes`.
const RESERVE_PER_MARGIN: u64 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Shortage {
    #[default]
    None,
    /// See [`is_space_scarce`].
    Scarce,
    /// The node would refuse a chunk, and has refused nothing.
    Full,
    /// The node has reported a full disk for so long that only a loan may end that. It applies
    /// to one cleanup at a time.
    Lasting,
    /// The node has no space for any commit, or had none for a record and still has none for a chunk.
    Refusing,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct SpaceLimits {
    pub shortage: Shortage,
    pub spare_bytes: u64,
    /// All space but that for the next checkpoint and for a delete.
    pub usable_bytes: u64,
    /// What a merge may write without a loan.
    pub free_bytes: u64,
    /// The same with a loan.
    loan_bytes: u64,
    /// For a merge whose input is freed when it ends.
    pub cleanup_bytes: u64,
    /// For a base that frees no shared segment yet. It leaves space for moving the other parts.
    shared_base_bytes: u64,
    /// For the sweep of a level, which frees little.
    pub level_bytes: u64,
}

impl SpaceLimits {
    /// With `was_refusing`, [`Shortage::Refusing`] lasts until chunks fit. Just above the reserve no
    /// merge would fit otherwise.
    pub fn new(
        outbox: &Outbox,
        (usable_bytes, credit_bytes): (u64, u64),
        was_refusing: bool,
        is_lasting: bool,
        options: &StorageOptions,
    ) -> Self {
        let (spare_bytes, reserved_bytes) = (outbox.spare_disk_bytes, options.reserved_disk_bytes);
        // `spare_disk_bytes` includes half of the reserve, and chunks need another quarter.
        let above_batches_bytes = spare_bytes.saturating_sub(reserved_bytes / 2);
        let above_chunks_bytes = above_batches_bytes.saturating_sub(reserved_bytes / 4);
        let (shortage, available_bytes) = match above_chunks_bytes {
            0 if above_batches_bytes == 0 || was_refusing => (Shortage::Refusing, 0),
            0 if is_lasting => (Shortage::Lasting, above_batches_bytes),
            bytes if is_lasting => (Shortage::Lasting, bytes),
            0 => (Shortage::Full, above_batches_bytes),
            bytes if is_space_scarce(outbox, options) => (Shortage::Scarce, bytes),
            bytes => (Shortage::None, bytes),
        };
        let margin_bytes = reserved_bytes / RESERVE_PER_MARGIN;
        let free_bytes = available_bytes.saturating_sub(margin_bytes);
        let loan_bytes = usable_bytes.min(free_bytes.saturating_add(credit_bytes));
        let cleanup_bytes = match shortage {
            Shortage::Refusing => usable_bytes,
            Shortage::Lasting => loan_bytes,
            _ => free_bytes,
        };
        let shared_base_bytes = match shortage {
            Shortage::Refusing => spare_bytes,
            // Two more margins hold the largest shared segment of the default options.
            _ => cleanup_bytes.saturating_sub(2 * margin_bytes),
        };
        let level_bytes = above_chunks_bytes.saturating_sub(2 * margin_bytes);
        Self {
            shortage,
            spare_bytes,
            usable_bytes,
            free_bytes,
            loan_bytes,
            cleanup_bytes,
            shared_base_bytes,
            level_bytes,
        }
    }

    /// Returns the limit for a job that includes a new base of `entry`, in a cleanup that moves
    /// `moved_bytes` out of sparse files.
    pub fn get_base_limit(self, entry: &Entry, moved_bytes: u64, options: &StorageOptions) -> u64 {
        let base_bytes = entry.layers.first().map_or(0, |base| base.extent.length);
        let has_much_to_free = is_outgrown(entry, options, 1.0)
            || entry.count_layer_bytes() >= entry.base.file_size / 4 * 5;
        let file_size = entry.base.file_size;
        if has_much_to_free && file_size + file_size / 16 > options.reserved_disk_bytes / 2 {
            // Commits may be refused until the old layers are removed.
            self.usable_bytes
        } else if has_much_to_free && file_size > options.reserved_disk_bytes / 8 {
            self.loan_bytes.max(self.cleanup_bytes)
        } else if base_bytes < options.dedicated_file_bytes {
            self.shared_base_bytes.saturating_sub(moved_bytes)
        } else {
            self.cleanup_bytes
        }
    }
}
