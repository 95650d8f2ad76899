//! Reads ranges of the page store's files with few operations.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::{Extent, FileId};
use crate::{DataFile, Directory, StorageError};

/// Two ranges with at most this many bytes between them are read in one operation.
pub(super) const MAX_SKIPPED_BYTES: u64 = 64 << 10;
/// A larger extent is read in parts, when they are needed.
pub(super) const MAX_PRELOADED_BYTES: u64 = 1 << 20;

/// The reads of one job. It verifies nothing.
pub(crate) struct Source<'a> {
    directory: &'a Directory,
    bypasses_cache: bool,
    /// The files that stay readable after their removal.
    kept_files: &'a [(FileId, DataFile)],
    /// The file of the last read.
    open_file: Option<(FileId, DataFile)>,
    /// Ranges in memory, by file and offset.
    preloaded: BTreeMap<(FileId, u64), Bytes>,
}

impl<'a> Source<'a> {
    /// Returns a source that reads through the kernel's cache.
    pub fn new(directory: &'a Directory) -> Self {
        Self::with_files(directory, &[])
    }

    /// Like [`Self::new`], but it reads the files in `kept_files` without opening them again.
    pub fn with_files(directory: &'a Directory, kept_files: &'a [(FileId, DataFile)]) -> Self {
        let preloaded = BTreeMap::new();
        Self { directory, bypasses_cache: false, kept_files, open_file: None, preloaded }
    }

    /// Returns a source that reads the device.
    pub fn new_direct(directory: &'a Directory) -> Self {
        Self { bypasses_cache: true, ..Self::new(directory) }
    }

    /// Loads the small ones of `extents`, with one read for each run of neighbours. A failure is
    /// left for [`Self::read`] to repeat, which attributes it to the right database.
    pub fn preload<'e>(&mut self, extents: impl IntoIterator<Item = &'e Extent>) {
        let small = extents.into_iter().filter(|extent| extent.length <= MAX_PRELOADED_BYTES);
        let is_absent =
            |extent: &&Extent| self.find_preloaded(extent.file, extent.get_range()).is_none();
        let mut extents: Vec<_> = small.filter(is_absent).collect();
        extents.sort_unstable_by_key(|extent| (extent.file, extent.offset));
        let are_neighbours = |left: &&Extent, right: &&Extent| {
            left.file == right.file && right.offset <= left.get_range().end + MAX_SKIPPED_BYTES
        };
        for run in extents.chunk_by(are_neighbours) {
            let (first, end) = (run[0], run[run.len() - 1].get_range().end);
            if let Ok(bytes) = self.read(first.file, first.offset..end) {
                self.preloaded.insert((first.file, first.offset), bytes);
            }
        }
    }

    fn find_preloaded(&self, file: FileId, range: Range<u64>) -> Option<Bytes> {
        let (&(_, start), bytes) =
            self.preloaded.range((file, 0)..=(file, range.start)).next_back()?;
        (range.end - start <= bytes.len() as u64)
            .then(|| bytes.slice((range.start - start) as usize..(range.end - start) as usize))
    }

    pub fn read(&mut self, file: FileId, range: Range<u64>) -> Result<Bytes, StorageError> {
        if let Some(bytes) = self.find_preloaded(file, range.clone()) {
            return Ok(bytes);
        }
        let kept_file = self.kept_files.iter().find(|(id, _)| *id == file);
        let (_, open_file) = match (kept_file, self.open_file.take().filter(|(id, _)| *id == file))
        {
            (Some(kept_file), _) => kept_file,
            (None, Some(open_file)) => self.open_file.insert(open_file),
            (None, None) => {
                let open =
                    if self.bypasses_cache { Directory::open_direct } else { Directory::open };
                self.open_file.insert((file, open(self.directory, &file.to_string())?))
            }
        };
        Ok(open_file.read_range(range.start, (range.end - range.start) as usize)?.into())
    }
}
