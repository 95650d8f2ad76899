//! Reads a range of several runs in the order of the identifiers.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use pagegate_protocol::DatabaseId;

use super::run::{Copies, Run, decode_entry, iter_records, select_span};
use crate::pages::Entry;
use crate::{Directory, StorageError};

#[derive(Clone, Copy)]
pub(crate) enum ReadMode<'a> {
    /// One block at a time, through the kernel's cache.
    Cached,
    /// Large ranges from the device.
    Direct(&'a Directory),
    /// Like `Direct`, and from both copies.
    Verified(&'a Directory),
}

/// An identifier and its encoded entry.
pub(super) type RawEntry = (DatabaseId, Bytes);

struct RunCursor {
    run: Arc<Run>,
    /// Opened at the first read, unless the mode is [`ReadMode::Cached`].
    direct_copies: Option<Copies>,
    /// The blocks that are yet to be read.
    next_block: usize,
    end_block: usize,
    entries: VecDeque<RawEntry>,
}

impl RunCursor {
    fn read_blocks(&mut self, mode: ReadMode<'_>) -> Result<Vec<Bytes>, StorageError> {
        let (run, blocks) =
            (&self.run, &self.run.footer.entry_blocks[self.next_block..self.end_block]);
        let (ReadMode::Direct(directory) | ReadMode::Verified(directory)) = mode else {
            return Ok(vec![run.read_required(&run.copies, blocks[0].location, false)?]);
        };
        let copies = match &mut self.direct_copies {
            Some(copies) => copies,
            none => {
                none.insert(Copies::open(directory, run.reference.number, Directory::open_direct)?)
            }
        };
        let blocks = select_span(blocks);
        let reads_both = matches!(mode, ReadMode::Verified(_));
        match copies.read_span(0, blocks) {
            Some(bytes) if !reads_both || copies.read_span(1, blocks).is_some() => Ok(bytes),
            _ => {
                blocks.iter().map(|it| run.read_required(copies, it.location, reads_both)).collect()
            }
        }
    }

    /// Reads until `entries` has one within `ids`, or the run has no more.
    fn fill(
        &mut self,
        ids: &RangeInclusive<DatabaseId>,
        mode: ReadMode<'_>,
    ) -> Result<(), StorageError> {
        while self.entries.is_empty() && self.next_block < self.end_block {
            for block in self.read_blocks(mode)? {
                self.next_block += 1;
                for record in iter_records(&block) {
                    let (id, bytes) = record.ok_or_else(|| self.run.report_malformed())?;
                    self.entries.extend(ids.contains(&id).then(|| (id, block.slice_ref(bytes))));
                }
            }
        }
        Ok(())
    }
}

/// Yields the newest entry of each database, empty ones included. It ends after an error.
pub(crate) struct Scan<'a> {
    cursors: Vec<RunCursor>,
    ids: RangeInclusive<DatabaseId>,
    mode: ReadMode<'a>,
}

/// `runs` are newest first.
pub(crate) fn scan_runs<'a>(
    runs: &[Arc<Run>],
    ids: RangeInclusive<DatabaseId>,
    mode: ReadMode<'a>,
) -> Scan<'a> {
    let create_cursor = |run: &Arc<Run>| RunCursor {
        run: run.clone(),
        direct_copies: None,
        next_block: run.find_first_block(*ids.start()),
        end_block: (run.find_first_block(*ids.end()) + 1).min(run.footer.entry_blocks.len()),
        entries: VecDeque::new(),
    };
    Scan { cursors: runs.iter().map(create_cursor).collect(), ids, mode }
}

pub(super) fn decode_raw_entry((id, bytes): &RawEntry) -> Result<Entry, StorageError> {
    decode_entry(bytes).ok_or_else(|| {
        StorageError::Damaged(format!("the entry of {id} in the index is malformed"))
    })
}

impl<'a> Scan<'a> {
    /// Decodes the entries, and omits the empty ones.
    pub fn decode_entries(
        self,
    ) -> impl Iterator<Item = Result<(DatabaseId, Entry), StorageError>> + 'a {
        let stored = self.filter(|raw| !raw.as_ref().is_ok_and(|(_, bytes)| bytes.is_empty()));
        stored.map(|raw| raw.and_then(|raw| Ok((raw.0, decode_raw_entry(&raw)?))))
    }
}

impl Iterator for Scan<'_> {
    type Item = Result<RawEntry, StorageError>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Err(error) = self.cursors.iter_mut().try_for_each(|it| it.fill(&self.ids, self.mode))
        {
            self.cursors.clear();
            return Some(Err(error));
        }
        let id = self.cursors.iter().filter_map(|cursor| Some(cursor.entries.front()?.0)).min()?;
        let oldest_first = self.cursors.iter_mut().rev();
        let found =
            oldest_first.filter_map(|cursor| cursor.entries.pop_front_if(|raw| raw.0 == id));
        found.reduce(|_, newer| newer).map(Ok)
    }
}
