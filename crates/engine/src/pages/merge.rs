//! The job of compaction: rewrites layers of several databases.

use pagegate_protocol::DatabaseId;
use pagegate_replication::instrumentation::count_branch;

use super::stack::Stack;
use super::{BASE_LEVEL, FileId, Layer, LayerWriter, Output, PageError, Source, WrittenFile};
use crate::{Directory, StorageError};

/// Consecutive layers that become one.
#[derive(Debug)]
pub(crate) struct MergeGroup {
    pub inputs: Vec<Layer>,
    pub level: u8,
    /// Whether `inputs` are all layers of the database.
    pub has_every_layer: bool,
    pub segment: FileId,
}

#[derive(Debug)]
pub(crate) struct Merge {
    pub database: DatabaseId,
    pub copy_number: u64,
    /// Later pages are dropped. A file that grows over them again resets them. Beneath that reset,
    /// the patches that other layers keep of such a page may have a gap.
    pub page_count: u32,
    pub groups: Vec<MergeGroup>,
}

/// The new layer of each group, unless it has no page left; or the database's damage.
pub(crate) type MergeResult = Result<Vec<Option<Layer>>, PageError>;

impl Merge {
    fn run(&self, source: &mut Source<'_>, output: &mut Output) -> MergeResult {
        let merge_group = |group: &MergeGroup| {
            count_branch(match (group.inputs.len(), group.level) {
                (1, _) => "pages: layer moved",
                (_, BASE_LEVEL) => "pages: base rewritten",
                _ => "pages: layers merged",
            });
            let stack = Stack::read(source, self.database, &group.inputs)?;
            let mut writer = LayerWriter::new(output.get_file(group.segment), self.database);
            stack.copy_pages(source, self.page_count, &mut writer)?;
            // A layer above the group may reset the page, which makes a gap in its patches harmless.
            // The writer keeps such patches apart, and reads and the scrub verify the live page.
            match writer.mismatched_page.filter(|_| group.has_every_layer) {
                Some(page_index) => Err(PageError::Mismatch(page_index)),
                None => Ok(writer.finish(group.level)?),
            }
        };
        self.groups.iter().map(merge_group).collect()
    }
}

/// Returns one result for each of `merges`, and the new files. Damage fails only its own database.
pub(crate) fn run_merges(
    directory: &Directory,
    merges: &[Merge],
) -> Result<(Vec<MergeResult>, Vec<WrittenFile>), StorageError> {
    let mut source = Source::new(directory);
    let inputs = merges.iter().flat_map(|merge| &merge.groups).flat_map(|group| &group.inputs);
    source.preload(inputs.map(|layer| &layer.extent));
    Output::write_files(directory, |output| {
        let run = |merge: &Merge| match merge.run(&mut source, output) {
            Err(PageError::Storage(
                error @ (StorageError::Retryable(_) | StorageError::Fatal(_)),
            )) => Err(error),
            result => Ok(result),
        };
        merges.iter().map(run).collect()
    })
}
