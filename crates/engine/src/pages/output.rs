//! The files that one job writes. Each is written once, from start to end, and never changed.

use std::collections::BTreeMap;

use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};

use super::FileId;
use crate::disk::STEP_BYTES;
use crate::{DataFile, Directory, StorageError};

/// A file that is synced. Its name is durable once the directory is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WrittenFile {
    pub id: FileId,
    pub length: u64,
}

pub(crate) struct OutputFile {
    pub id: FileId,
    directory: Directory,
    /// Created at the first write.
    file: Option<DataFile>,
    written_length: u64,
    buffer: Vec<u8>,
}

impl OutputFile {
    pub(super) fn new(directory: &Directory, id: FileId) -> Self {
        Self { id, directory: directory.clone(), file: None, written_length: 0, buffer: Vec::new() }
    }

    pub fn get_length(&self) -> u64 {
        self.written_length + self.buffer.len() as u64
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), StorageError> {
        self.buffer.extend_from_slice(bytes);
        // A step ends at a block boundary, so that no block is written twice.
        self.write_prefix(self.buffer.len() / STEP_BYTES * STEP_BYTES)
    }

    pub(super) fn write_and_sync(&mut self) -> Result<(), StorageError> {
        self.write_prefix(self.buffer.len())?;
        self.file.iter().filter(|_| !has_bug(Bug::SkipImageFsync)).try_for_each(DataFile::sync)
    }

    fn write_prefix(&mut self, length: usize) -> Result<(), StorageError> {
        if length == 0 {
            return Ok(());
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(self.directory.create(&self.id.to_string())?),
        };
        file.write_all_at(&self.buffer[..length], self.written_length)?;
        self.buffer.drain(..length);
        self.written_length += length as u64;
        Ok(())
    }
}

pub(crate) struct Output {
    directory: Directory,
    files: BTreeMap<FileId, OutputFile>,
}

impl Output {
    /// Calls `write`, and syncs the files that it wrote. After a failure it removes them.
    pub fn write_files<T>(
        directory: &Directory,
        write: impl FnOnce(&mut Self) -> Result<T, StorageError>,
    ) -> Result<(T, Vec<WrittenFile>), StorageError> {
        let mut output = Self { directory: directory.clone(), files: BTreeMap::new() };
        let result = write(&mut output).and_then(|value| {
            output.files.values_mut().try_for_each(OutputFile::write_and_sync)?;
            Ok(value)
        });
        let created = output.files.into_values().filter(|file| file.file.is_some());
        let files: Vec<_> =
            created.map(|file| WrittenFile { id: file.id, length: file.written_length }).collect();
        if let Err(StorageError::Retryable(_) | StorageError::Damaged(_)) = result {
            for file in &files {
                count_branch("pages: incomplete file removed");
                directory.remove(&file.id.to_string())?;
            }
        }
        Ok((result?, files))
    }

    pub fn get_file(&mut self, id: FileId) -> &mut OutputFile {
        self.files.entry(id).or_insert_with(|| OutputFile::new(&self.directory, id))
    }
}
