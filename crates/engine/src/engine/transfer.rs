//! A copy of a log for an export. It is read in slices, one job for each, so the node holds
//! a bounded part of it however large the database is.
//!
//! All slices read the same layers. The first job opens their files, so a slow receiver delays the
//! removal of no other file.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagegate_protocol::{Reply, Transfer, TransferSplitter};
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};
use pagegate_replication::replica::{ConnectionId, PageView};

use crate::pages::{Entry, FileId, IndexCache, PageError, Source, StoredView};
use crate::{DataFile, Directory};

/// The receiver of a transfer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Recipient {
    pub connection: ConnectionId,
    pub token: u64,
}

/// What remains of a transfer.
#[derive(Debug)]
pub(super) struct TransferTask {
    pub recipient: Recipient,
    pub view: PageView,
    /// The entry whose layers are beneath the view's patches.
    entry: Option<Arc<Entry>>,
    files: Vec<(FileId, DataFile)>,
    /// The snapshot's `since_index` and the first page of its next slice, until it is complete.
    cursor: Option<(u64, u32)>,
    slice_page_count: usize,
    pub splitter: TransferSplitter,
}

impl TransferTask {
    pub fn new(
        recipient: Recipient,
        transfer: Transfer,
        (view, entry): (PageView, Option<Arc<Entry>>),
        slice_page_count: usize,
    ) -> Self {
        let cursor = transfer.snapshot.as_ref().map(|snapshot| (snapshot.since_index, 0));
        let splitter = TransferSplitter::new(transfer);
        Self { recipient, view, entry, files: Vec::new(), cursor, slice_page_count, splitter }
    }

    /// Returns the replies of the next slice.
    pub fn read_slice(
        &mut self,
        directory: &Directory,
        cache: &IndexCache,
    ) -> Result<Vec<Reply>, PageError> {
        let mut patch_lists = Vec::new();
        if let Some((since_index, first_page)) = self.cursor {
            let layers = self.entry.as_ref().map_or(&[][..], |entry| &entry.layers);
            let source = Source::with_files(directory, &self.files);
            let (lists, next_page) = StoredView { view: &self.view, layers, source, cache }
                .read_changes(since_index, first_page, self.slice_page_count)?;
            if first_page == 0 && next_page.is_some() && !has_bug(Bug::ReopenFilesForEachSlice) {
                count_branch("transfer: snapshot continued in another slice");
                for id in layers.iter().map(|layer| layer.extent.file).collect::<BTreeSet<_>>() {
                    self.files.push((id, directory.open(&id.to_string())?));
                }
            }
            (patch_lists, self.cursor) = (lists, next_page.map(|page| (since_index, page)));
        }
        let parts = self.splitter.take_parts(patch_lists, self.cursor.is_none()).into_iter();
        Ok(parts.map(|part| Reply::Transfer { token: self.recipient.token, part }).collect())
    }
}
