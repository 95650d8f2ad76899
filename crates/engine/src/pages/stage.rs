//! Writes the pages of a copy from a peer to a segment of its own, over several jobs.
//!
//! Ascending pages continue one layer, so a full copy in one pass becomes a base without a merge.

use bytes::Bytes;
use pagegate_protocol::{DatabaseId, MAX_FILE_SIZE, count_pages};
use pagegate_replication::instrumentation::{Bug, has_bug};
use pagegate_replication::replica::PatchGroup;

use super::layer::OpenLayer;
use super::output::OutputFile;
use super::stack::Stack;
use super::{FileId, Layer, LayerWriter, PageError, Source, StoredView, WrittenFile};
use crate::{Directory, StorageError};

/// The pages of the node's own changes that are in memory at once.
const STEP_PAGE_COUNT: usize = 1024;

pub(crate) struct StagedLayers {
    database: DatabaseId,
    id: FileId,
    file: Option<OutputFile>,
    /// Oldest first, before `open`.
    closed: Vec<Layer>,
    open: Option<OpenLayer>,
}

impl std::fmt::Debug for StagedLayers {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?}", self.describe_file())
    }
}

impl StagedLayers {
    pub fn new(database: DatabaseId, id: FileId) -> Self {
        Self { database, id, file: None, closed: Vec::new(), open: None }
    }

    pub fn describe_file(&self) -> WrittenFile {
        WrittenFile { id: self.id, length: self.file.as_ref().map_or(0, OutputFile::get_length) }
    }

    /// Adds the changes that `stored` has beyond its layers, which end at `stored_index`. They have no
    /// copy operations, so they also apply on the layers that a checkpoint writes meanwhile.
    pub fn add_own_changes(
        &mut self,
        directory: &Directory,
        mut stored: StoredView<'_>,
        (stored_index, last_change): (u64, u64),
    ) -> Result<Result<(), PageError>, PageError> {
        let mut cursor = Some(0);
        while let Some(first_page) = cursor {
            let (lists, next_page) =
                stored.read_changes(stored_index, first_page, STEP_PAGE_COUNT)?;
            if let Err(error) = self.add_patches(directory, &lists, last_change) {
                return Ok(Err(error));
            }
            cursor = next_page;
        }
        Ok(Ok(()))
    }

    /// Puts `lists` on top of all earlier patches. None of them is later than `last_change`.
    pub fn add_patches(
        &mut self,
        directory: &Directory,
        lists: &[Bytes],
        last_change: u64,
    ) -> Result<(), PageError> {
        let group =
            [PatchGroup::new(lists.iter().map(|list| (last_change, list.clone())).collect())];
        let stack = Stack::new(self.database, Vec::new()).with_recent(&group, |_| true);
        let Some(first_page) = stack.get_first_recent_page() else { return Ok(()) };
        if self.open.as_ref().is_some_and(|open| open.get_last_page() >= Some(first_page)) {
            self.close_layer()?;
        }
        let file = self.file.get_or_insert_with(|| OutputFile::new(directory, self.id));
        let mut writer = match self.open.take() {
            Some(open) => LayerWriter::resume(file, self.database, open),
            None => LayerWriter::new(file, self.database),
        };
        stack.copy_pages(&mut Source::new(directory), count_pages(MAX_FILE_SIZE), &mut writer)?;
        let mismatch = writer.mismatched_page.map(PageError::Mismatch);
        self.open = Some(writer.suspend());
        mismatch.map_or(Ok(()), Err)
    }

    fn close_layer(&mut self) -> Result<(), StorageError> {
        if let Some((file, open)) = self.file.as_mut().zip(self.open.take()) {
            self.closed.extend(LayerWriter::resume(file, self.database, open).finish(0)?);
        }
        Ok(())
    }

    /// Makes the layers and the names of all files durable, and returns the layers.
    pub fn sync_layers(&mut self, directory: &Directory) -> Result<&[Layer], StorageError> {
        self.close_layer()?;
        self.file.iter_mut().try_for_each(OutputFile::write_and_sync)?;
        if !has_bug(Bug::InstallUnsyncedCopy) {
            directory.sync()?;
        }
        Ok(&self.closed)
    }
}
