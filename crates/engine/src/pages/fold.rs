//! The job of a checkpoint: writes the new layers and the tails of several logs. It reads nothing,
//! so it succeeds on a damaged database too.

use pagegate_protocol::{DatabaseId, count_pages};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::Log;

use super::stack::Stack;
use super::tail::write_tail;
use super::{
    BASE_LEVEL, Entry, FileId, Layer, LayerWriter, Output, Source, TailExtent, WrittenFile,
};
use crate::{Directory, StorageError};

/// A captured log, and the files that take its data.
#[derive(Debug)]
pub(crate) struct Fold {
    pub database: DatabaseId,
    pub log: Log,
    /// The log includes every change below this LSN.
    pub end_lsn: u64,
    /// The LSN of the log's first change since its previous capture, if it has one.
    pub dirty_since: Option<u64>,
    pub segment: FileId,
    pub tail_file: FileId,
    /// The extents of an earlier checkpoint that hold the log's first records.
    pub kept_tail: Vec<TailExtent>,
}

#[derive(Debug, Default)]
pub(crate) struct FoldResult {
    /// It has [`BASE_LEVEL`] if it holds every page whole, and so replaces the older layers.
    pub layer: Option<Layer>,
    pub tail: Vec<TailExtent>,
    pub mismatched_page: Option<u32>,
}

impl Fold {
    /// Returns the log index up to which the records are folded or already stored.
    pub fn get_stored_index(&self) -> u64 {
        self.kept_tail.last().map_or(self.log.get_base().head.position, |tail| tail.last).index
    }

    pub fn needs_layer(&self) -> bool {
        self.log.get_base().file_size > 0 && !self.log.pages.unwritten.is_empty()
    }

    pub fn needs_tail(&self) -> bool {
        self.get_stored_index() < self.log.get_head().position.index
    }

    /// Returns the log's entry, given its `previous` one and the `result` of this fold.
    pub fn build_entry(&self, previous: Option<&Entry>, result: FoldResult) -> Entry {
        let (log, copy_number) = (&self.log, self.log.pages.copy_number);
        let previous = previous.filter(|entry| entry.copy_number == copy_number);
        let mut entry = Entry {
            end_lsn: self.end_lsn,
            promised: log.get_promised(),
            base: log.get_base().clone(),
            durable_index: log.get_durable_index(),
            condition: log.pages.condition,
            is_unconfirmed: log.pages.is_unconfirmed,
            layers: previous.map(|entry| entry.layers.clone()).unwrap_or_default(),
            tail: result.tail,
            copy_number,
        };
        let (count, is_whole) =
            (entry.layers.len(), result.layer.is_some_and(|layer| layer.level == BASE_LEVEL));
        entry.replace_layers(if is_whole { 0..count } else { count..count }, result.layer);
        entry
    }

    pub fn run(
        &self,
        directory: &Directory,
        output: &mut Output,
    ) -> Result<FoldResult, StorageError> {
        let mut result = FoldResult { tail: self.kept_tail.clone(), ..FoldResult::default() };
        if self.needs_layer() {
            let page_count = count_pages(self.log.get_base().file_size);
            let stack = Stack::new(self.database, Vec::new())
                .with_recent(&self.log.pages.unwritten, |page| page < page_count);
            let mut writer = LayerWriter::new(output.get_file(self.segment), self.database);
            stack.copy_pages(&mut Source::new(directory), page_count, &mut writer)?;
            let is_whole = writer.count_whole_pages() == page_count;
            count_branch(if is_whole { "pages: base written" } else { "pages: layer added" });
            result.mismatched_page = writer.mismatched_page;
            result.layer = writer.finish(if is_whole { BASE_LEVEL } else { 0 })?;
        }
        let records = self.log.iter_records_after(self.get_stored_index());
        write_tail(output.get_file(self.tail_file), self.database, records, &mut result.tail)?;
        Ok(result)
    }
}

/// Returns one result for each of `folds`, and the new files.
pub(crate) fn run_folds(
    directory: &Directory,
    folds: &[Fold],
) -> Result<(Vec<FoldResult>, Vec<WrittenFile>), StorageError> {
    Output::write_files(directory, |output| {
        folds.iter().map(|fold| fold.run(directory, output)).collect()
    })
}
