//! Stores a full transfer of a log as pages, piece by piece, so that its memory is bounded.
//!
//! The patches of a chunk are stored at once, although only a later batch gives them effect. If the
//! log cancels them instead, the transfer starts again and skips them. That needs an interrupted
//! large commit that is not folded yet.

use std::collections::BTreeSet;

use pagegate_protocol::patch::{self, ZERO_PAGE};
use pagegate_protocol::{
    Generation, Head, LogState, MAX_FILE_SIZE, Page, Record, RecordKind, Snapshot, Transfer,
    compute_checksum, count_pages,
};

use crate::instrumentation::count_branch;
use crate::page_copy::PageStorage;

/// The consecutive pages that one write stores.
const MAX_RUN_PAGE_COUNT: usize = 64;

/// The generation of a series of chunks, and the number of commits before it.
type ChunkSeries = (Generation, u64);

/// Why a transfer does not give the database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error("its copy is malformed")]
    Malformed,
    #[error("its copy is out of date")]
    LacksHead,
    #[error("its page {0} is damaged")]
    DamagedPage(u32),
    /// The next transfer skips them.
    #[error("its log has cancelled chunks")]
    CancelledChunks,
    #[error("the pages cannot be stored")]
    StorageFailed,
}

#[derive(Debug, Default)]
pub struct DatabaseCopy {
    /// The durable head at which the copy ends, and the number of commits up to it.
    target: (Head, u64),
    /// The state after the stored records. `None` before the first piece.
    state: Option<LogState>,
    /// The last head of `state` that was no chunk.
    committed_head: Head,
    stored_chunks: Option<ChunkSeries>,
    cancelled_chunks: BTreeSet<ChunkSeries>,
}

impl DatabaseCopy {
    /// Expects a new transfer, of a log that has had the durable `state`.
    pub fn start_transfer(&mut self, state: &LogState) {
        self.target = (state.head, state.commit_sequence);
        (self.state, self.stored_chunks) = (None, None);
    }

    /// Stores the next piece of the transfer, or the last. Once `storage` has every page, returns the state: that
    /// of [`Self::start_transfer`], or that of the snapshot if it is later, since a snapshot is durable.
    pub fn apply_transfer(
        &mut self,
        (Transfer { snapshot, records, .. }, is_last): (Transfer, bool),
        storage: &mut impl PageStorage,
    ) -> Result<Option<LogState>, TransferError> {
        if snapshot.is_none() && records.is_empty() && !is_last {
            return Ok(None);
        }
        let Snapshot { state, patch_lists, .. } = snapshot.unwrap_or_default();
        if state.file_size > MAX_FILE_SIZE || !patch_lists.iter().all(|it| patch::is_valid(it)) {
            return Err(TransferError::Malformed);
        }
        if self.state.is_none() {
            storage.truncate_pages(0);
            (self.committed_head, self.state) = (state.head, Some(state));
        }
        let mut writer = PageWriter { storage, first_index: 0, run: Vec::new() };
        patch_lists.iter().try_for_each(|list| writer.apply_patches(list))?;
        let (head, has_whole_snapshot) = (self.target.0, is_last || !records.is_empty());
        for record in records.iter().take_while(|it| it.previous.index < head.position.index) {
            self.apply_record(record, &mut writer)?;
        }
        writer.flush_run()?;

        let state = self.state.as_ref().expect("it was set above");
        if !has_whole_snapshot || state.head.position.index < head.position.index && !is_last {
            return Ok(None);
        }
        let is_folded = state.head.position.index > head.position.index
            && state.head.generation >= head.generation;
        if state.head != head && !is_folded {
            return Err(TransferError::LacksHead);
        }
        storage.truncate_pages(count_pages(state.file_size));
        match (0..count_pages(state.file_size)).find(|index| !storage.contains_page(*index)) {
            None => Ok(Some(state.clone())),
            Some(page_index) => Err(TransferError::DamagedPage(page_index)),
        }
    }

    fn apply_record(
        &mut self,
        record: &Record,
        writer: &mut PageWriter<'_, impl PageStorage>,
    ) -> Result<(), TransferError> {
        let state = self.state.as_mut().expect("the first piece has set it");
        if record.previous != state.head.position || !record.is_valid() {
            return Err(TransferError::Malformed);
        }
        state.apply(record);
        if record.kind == RecordKind::Chunk {
            let series = (record.generation, record.commit_sequence);
            if record.commit_sequence >= self.target.1 || self.cancelled_chunks.contains(&series) {
                return Ok(());
            }
            self.stored_chunks = Some(series);
            return writer.apply_patches(&record.patches);
        }
        self.committed_head = state.head;
        if let Some(series) = self.stored_chunks.take().filter(|_| record.kind.is_boundary()) {
            count_branch("export: cancelled chunks found");
            self.cancelled_chunks.insert(series);
            return Err(TransferError::CancelledChunks);
        }
        writer.apply_patches(&record.patches)
    }

    /// Returns the state of a complete copy, at its last whole commit.
    pub fn into_committed_state(self) -> LogState {
        let mut state = self.state.expect("the copy is complete");
        state.head = self.committed_head;
        state
    }
}

/// Applies patches to a storage, with one write for consecutive pages.
struct PageWriter<'a, S> {
    storage: &'a mut S,
    first_index: u32,
    run: Vec<Page>,
}

impl<S: PageStorage> PageWriter<'_, S> {
    /// A page whose patch does not fit becomes absent.
    fn apply_patches(&mut self, list: &[u8]) -> Result<(), TransferError> {
        for patch in patch::iter_patches(list) {
            if patch.page_index != self.first_index + self.run.len() as u32
                || self.run.len() == MAX_RUN_PAGE_COUNT
            {
                self.flush_run()?;
                self.first_index = patch.page_index;
            }
            let mut page = ZERO_PAGE;
            let has_base = patch.is_reset || self.storage.read_page(patch.page_index, &mut page);
            self.storage.remove_page(patch.page_index);
            patch.apply(&mut page);
            if has_base && compute_checksum(&page) == patch.checksum {
                self.run.push(page);
            }
        }
        Ok(())
    }

    fn flush_run(&mut self) -> Result<(), TransferError> {
        let is_stored =
            self.run.is_empty() || self.storage.write_pages(self.first_index, &self.run);
        self.run.clear();
        if is_stored { Ok(()) } else { Err(TransferError::StorageFailed) }
    }
}
