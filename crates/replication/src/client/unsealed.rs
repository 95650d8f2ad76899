//! Commits that wait for the flusher's window. They are merged, so a stall costs memory in
//! proportion to the distinct bytes changed. A large commit is never copied or merged, and leaves
//! one chunk at a time, so that no call takes time in proportion to its size.

use std::borrow::Cow;
use std::collections::VecDeque;

use bytes::Bytes;
use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_protocol::{RecordKind, WakeTime, count_pages, patch};

use super::{COMMIT_OVERHEAD_BYTES, compute_commit_charge};
use crate::instrumentation::count_branch;

/// A commit of more than this many chunks is a batch of its own, and its chunks share no memory.
pub(super) const MAX_COPIED_CHUNK_COUNT: usize = 8;
/// The part of a commit's overhead that stays after a merge: its waiter.
const WAITER_BYTES: usize = 32;
/// Commits are merged when their patches have doubled in size and their number is at least this.
const MERGE_COMMIT_COUNT: usize = 32;
/// The largest buffer that is copied from and kept for the next batch.
const REUSED_BUFFER_BYTES: usize = 4 << 10;

/// Whole commits, or a chunk of them, which has no commits.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Batch {
    pub patches: Bytes,
    pub file_size: u64,
    pub commit_count: usize,
    pub charge: usize,
    /// The wake time after its last commit, if that may differ from the one before it.
    wake_time: Option<Option<WakeTime>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct UnsealedCommits {
    /// The batches that take no further commits. They precede the commits in `patches`.
    closed: VecDeque<Batch>,
    patches: Vec<u8>,
    file_size: u64,
    commit_count: usize,
    charge: usize,
    /// `commit_count` and the length of `patches` after the last merge.
    merged: (usize, usize),
    /// The last wake time that this generation has stated, and whether `patches` has its commit.
    wake_time: Option<Option<WakeTime>>,
    has_wake_time: bool,
}

impl UnsealedCommits {
    pub fn is_empty(&self) -> bool {
        self.commit_count == 0 && self.closed.is_empty()
    }

    /// Returns the length of the oldest batch's patches.
    pub fn count_next_bytes(&self) -> usize {
        self.closed.front().map_or(self.patches.len(), |batch| batch.patches.len())
    }

    pub fn prefetch_buffer(&self) {
        AddressRange::from_value(&self.patches[self.patches.len()..]).extend(0, 64).prefetch();
    }

    /// Adds a batch that is never merged: one commit, or with a `commit_count` of 0, chunks of the next.
    pub fn add_closed_batch(&mut self, patches: Bytes, file_size: u64, commit_count: usize) {
        if self.commit_count > 0 {
            let earlier = self.take_batch();
            self.closed.push_back(earlier);
        }
        let charge = compute_commit_charge(patches.len());
        self.closed.push_back(Batch { patches, file_size, commit_count, charge, wake_time: None });
    }

    /// Makes the batch of the last commit state `time`, unless an earlier one has stated it last.
    pub fn set_wake_time(&mut self, time: Option<WakeTime>) {
        if self.wake_time.replace(time) == Some(time) {
            return;
        }
        count_branch("flusher: wake time changed");
        if self.commit_count > 0 {
            self.has_wake_time = true;
        } else {
            self.closed.back_mut().expect("the commit is not sealed yet").wake_time = Some(time);
        }
    }

    /// Adds a commit. Returns the backlog bytes that a merge released.
    pub fn add_commit(&mut self, patches: Cow<'_, [u8]>, file_size: u64) -> usize {
        self.charge += compute_commit_charge(patches.len());
        match patches {
            Cow::Owned(patches) if self.patches.is_empty() => self.patches = patches,
            patches => self.patches.extend_from_slice(&patches),
        }
        self.file_size = file_size;
        self.commit_count += 1;
        let (merged_count, merged_length) = self.merged;
        if self.commit_count - merged_count < MERGE_COMMIT_COUNT
            || self.patches.len() < 2 * merged_length
        {
            return 0;
        }
        count_branch("flusher: commits merged");
        self.patches = patch::merge_list(&self.patches, count_pages(file_size));
        self.merged = (self.commit_count, self.patches.len());
        let held_bytes =
            self.patches.len() + COMMIT_OVERHEAD_BYTES + self.commit_count * WAITER_BYTES;
        let released_bytes = self.charge.saturating_sub(held_bytes);
        self.charge -= released_bytes;
        released_bytes
    }

    /// Removes the contents of the next record: the oldest batch, or about `chunk_bytes` of it.
    pub fn take_record(&mut self, chunk_bytes: usize) -> (RecordKind, Batch) {
        let mut batch = self.closed.pop_front().unwrap_or_else(|| self.take_batch());
        let kind = match batch.commit_count {
            0 => RecordKind::Chunk,
            _ => batch.wake_time.map_or(RecordKind::Batch, RecordKind::WakeBatch),
        };
        if batch.patches.len() <= chunk_bytes {
            return (kind, batch);
        }
        let length = patch::iter_patches(&batch.patches)
            .scan(0, |end, patch| {
                *end += patch.encoded.len();
                Some(*end)
            })
            .find(|end| (chunk_bytes..batch.patches.len()).contains(end));
        let Some(length) = length else { return (kind, batch) };
        count_branch("flusher: chunk sealed");
        let max_shared_bytes = chunk_bytes.saturating_mul(MAX_COPIED_CHUNK_COUNT);
        let is_large = batch.patches.len() > max_shared_bytes;
        // The batch is freed with its last record, which therefore carries the whole charge.
        let mut patches = batch.patches.split_to(length);
        if is_large {
            // A chunk can stay in the queue of a silent node after that, and must not keep the batch.
            patches = Bytes::copy_from_slice(&patches);
            if batch.patches.len() <= max_shared_bytes {
                batch.patches = Bytes::copy_from_slice(&batch.patches);
            }
        }
        let chunk = Batch {
            patches,
            file_size: batch.file_size,
            commit_count: 0,
            charge: 0,
            wake_time: None,
        };
        self.closed.push_front(batch);
        (RecordKind::Chunk, chunk)
    }

    /// Removes the commits in `patches`.
    fn take_batch(&mut self) -> Batch {
        let patches = if self.patches.capacity() <= REUSED_BUFFER_BYTES {
            Bytes::copy_from_slice(&self.patches)
        } else {
            std::mem::take(&mut self.patches).into_boxed_slice().into()
        };
        self.patches.clear();
        self.merged = (0, 0);
        Batch {
            patches,
            file_size: self.file_size,
            commit_count: std::mem::take(&mut self.commit_count),
            charge: std::mem::take(&mut self.charge),
            wake_time: self.wake_time.filter(|_| std::mem::take(&mut self.has_wake_time)),
        }
    }
}
