//! The job that writes a run: new entries, merged with the newest runs.

use std::sync::Arc;

use pagegate_protocol::{ClusterMap, DatabaseId, DatabaseName, ShardId, codec};
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};
use xxhash_rust::xxh3::xxh3_64;

use super::run::{
    EntryBlock, Filter, Footer, Location, MAX_ENTRIES_PER_BLOCK, NameBlock, Run, RunReference,
    list_file_ids,
};
use super::scan::{ReadMode, decode_raw_entry, scan_runs};
use super::totals::Totals;
use super::{find_newest_entry, sum_totals};
use crate::pages::{Entry, Output};
use crate::{Directory, StorageError};

/// The size at which a block ends. A lookup reads and verifies a whole one.
const BLOCK_BYTES: usize = 8 << 10;

struct RunWriter<'a> {
    output: &'a mut Output,
    number: u64,
    footer: Footer,
    entry_count: u64,
    /// The open block of entries, with its identifiers.
    block: Vec<u8>,
    block_ids: Vec<DatabaseId>,
    /// The names of the current shard.
    shard: ShardId,
    names: Vec<(DatabaseName, DatabaseId)>,
}

impl RunWriter<'_> {
    fn write_bytes(&mut self, bytes: &[u8]) -> Result<Location, StorageError> {
        let files = list_file_ids(self.number);
        let offset = self.output.get_file(files[0]).get_length();
        files.into_iter().try_for_each(|id| self.output.get_file(id).append(bytes))?;
        let length = bytes.len().try_into().expect("a footer of 4 GiB has a billion entries");
        Ok(Location { offset, length, checksum: xxh3_64(bytes) })
    }

    /// Adds `entry`, whose encoding is `bytes`. Identifiers ascend.
    fn add_entry(
        &mut self,
        (shard, id): (ShardId, DatabaseId),
        entry: &Entry,
        bytes: &[u8],
    ) -> Result<(), StorageError> {
        if shard != self.shard {
            self.write_entry_block()?;
            self.write_names()?;
            self.shard = shard;
        }
        self.names.extend(entry.base.name.clone().map(|name| (name, id)));
        codec::encode_into(&(id, bytes), &mut self.block);
        self.block_ids.push(id);
        self.entry_count += 1;
        if self.block.len() >= BLOCK_BYTES || self.block_ids.len() == MAX_ENTRIES_PER_BLOCK {
            self.write_entry_block()?;
        }
        Ok(())
    }

    fn write_entry_block(&mut self) -> Result<(), StorageError> {
        let Some(&last_id) = self.block_ids.last() else { return Ok(()) };
        let (block, mut filter) = (std::mem::take(&mut self.block), Filter::default());
        self.block_ids.drain(..).for_each(|id| filter.insert(id));
        let location = self.write_bytes(&block)?;
        self.footer.entry_blocks.push(EntryBlock { last_id, location, filter });
        Ok(())
    }

    fn write_names(&mut self) -> Result<(), StorageError> {
        let (mut names, mut block) = (std::mem::take(&mut self.names), Vec::new());
        names.sort_unstable();
        for (count, (name, id)) in (1..).zip(&names) {
            codec::encode_into(&(id, name.as_str()), &mut block);
            if block.len() >= BLOCK_BYTES || count == names.len() {
                let (shard, location) = (self.shard, self.write_bytes(&block)?);
                self.footer.name_blocks.push(NameBlock {
                    shard,
                    last_name: name.as_str().into(),
                    location,
                });
                block.clear();
            }
        }
        Ok(())
    }

    fn finish(mut self, totals: &Totals) -> Result<RunReference, StorageError> {
        self.write_entry_block()?;
        self.write_names()?;
        self.footer.totals = self.write_bytes(&codec::encode(totals))?;
        let bytes = codec::encode(&std::mem::take(&mut self.footer));
        let footer = self.write_bytes(&bytes)?;
        Ok(RunReference { number: self.number, entry_count: self.entry_count, footer })
    }
}

#[derive(Debug)]
pub(crate) struct RunMerge {
    /// Of the new run.
    pub number: u64,
    /// In the order of their identifiers. They replace those of `runs`.
    pub entries: Vec<(DatabaseId, Arc<Entry>)>,
    /// The newest runs, newest first.
    pub runs: Vec<Arc<Run>>,
    /// All others, newest first.
    pub older_runs: Vec<Arc<Run>>,
    pub map: Arc<ClusterMap>,
    /// See [`Run::pause_number`].
    pub pause_number: u32,
}

impl RunMerge {
    /// Returns the totals of the new run, if older runs remain. It looks up only `entries`, whose blocks
    /// the node has read recently.
    fn compute_difference(&self) -> Result<Totals, StorageError> {
        let mut totals = sum_totals(&self.runs)?;
        for (id, entry) in &self.entries {
            let replaced = find_newest_entry(self.runs.iter().chain(&self.older_runs), *id)?;
            if let Some(replaced) = replaced.filter(|_| !has_bug(Bug::CountReplacedEntry)) {
                totals.add_entry(&self.map, *id, &replaced, -1);
            }
            totals.add_entry(&self.map, *id, entry, 1);
        }
        Ok(totals)
    }

    fn write_entries(
        &self,
        directory: &Directory,
        output: &mut Output,
    ) -> Result<RunReference, StorageError> {
        let (footer, block, block_ids, names) = Default::default();
        let (number, shard) = (self.number, ShardId(0));
        let mut writer =
            RunWriter { output, number, footer, entry_count: 0, block, block_ids, shard, names };
        let has_every_run = self.older_runs.is_empty();
        let mut totals = if has_every_run { Totals::default() } else { self.compute_difference()? };
        // An empty entry hides one in an older run.
        let keeps_empty = !has_every_run && !has_bug(Bug::DropEmptyEntryEarly);
        let mut add_entry = |id, entry: &Entry, bytes: Option<&[u8]>| {
            let key = (self.map.get_shard(id), id);
            if has_every_run {
                totals.add_entry(&self.map, id, entry, 1);
            }
            match bytes {
                _ if entry.is_empty() && !keeps_empty => Ok(()),
                _ if entry.is_empty() => writer.add_entry(key, entry, &[]),
                Some(bytes) => writer.add_entry(key, entry, bytes),
                None => writer.add_entry(key, entry, &codec::encode(entry)),
            }
        };
        let mut new_entries = self.entries.iter().peekable();
        for raw in
            scan_runs(&self.runs, DatabaseId::MIN..=DatabaseId::MAX, ReadMode::Direct(directory))
        {
            let (raw, mut is_replaced) = (raw?, false);
            while let Some((id, entry)) = new_entries.next_if(|(id, _)| *id <= raw.0) {
                is_replaced = *id == raw.0;
                add_entry(*id, entry, None)?;
            }
            if !is_replaced {
                add_entry(raw.0, &decode_raw_entry(&raw)?, Some(&raw.1))?;
            }
        }
        new_entries.try_for_each(|(id, entry)| add_entry(*id, entry, None))?;
        writer.finish(&totals)
    }

    /// Writes the run through `paced`, and opens it in `directory`. After an error it has no files.
    pub fn write_run(&self, paced: &Directory, directory: &Directory) -> Result<Run, StorageError> {
        count_branch(if self.runs.is_empty() { "index: run added" } else { "index: runs merged" });
        let (reference, files) =
            Output::write_files(paced, |output| self.write_entries(paced, output))?;
        Run::open(directory, reference, self.pause_number).or_else(|error| {
            files.iter().try_for_each(|file| paced.remove(&file.id.to_string()))?;
            // Nothing refers to the new run yet, so its damage loses nothing.
            Err(match error {
                StorageError::Damaged(reason) => StorageError::Retryable(reason),
                error => error,
            })
        })
    }
}
