//! The unfolded records of one log, packed into runs.
//!
//! A *run* is either consecutive small batches of one generation, or any one record. Its patches
//! are in one buffer. A run thus acts as one record with the effect of all of its batches, which is
//! how checkpoints and reads take it, and no small record keeps its received frame in memory.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use bytes::Bytes;
use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_protocol::{Generation, Head, Position, Record, RecordKind};

/// The patches of a run of batches. A longer record shares its frame, which is not much larger.
const MAX_RUN_BYTES: usize = 16 << 10;
const MAX_RUN_LENGTH: usize = 256;
/// About the patches of one commit.
const PREFETCH_BYTES: usize = 128;

/// What differs between the records of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Slot {
    hash: u64,
    commit_sequence: u64,
    file_size: u64,
    /// The end of the record's patches in the run's buffer.
    end: usize,
}

#[derive(Clone, Debug)]
enum Patches {
    Growing(Vec<u8>),
    Shared(Bytes),
}

impl Patches {
    fn slice(&self, range: Range<usize>) -> Bytes {
        match self {
            Self::Growing(bytes) => Bytes::copy_from_slice(&bytes[range]),
            Self::Shared(bytes) => bytes.slice(range),
        }
    }

    fn share(&mut self) {
        if let Self::Growing(bytes) = self {
            *self = Self::Shared(std::mem::take(bytes).into());
        }
    }
}

#[derive(Clone, Debug)]
struct Run {
    generation: Generation,
    previous: Position,
    kind: RecordKind,
    /// Never empty.
    slots: Vec<Slot>,
    patches: Patches,
}

impl Run {
    /// Returns the number of this run's records up to the log index `index`.
    fn count_records(&self, index: u64) -> usize {
        index.saturating_sub(self.previous.index).min(self.slots.len() as u64) as usize
    }

    /// Returns the position after the first `count` records, and the length of their patches.
    fn find_boundary(&self, count: usize) -> (Position, usize) {
        let Some(slot) = count.checked_sub(1).map(|offset| self.slots[offset]) else {
            return (self.previous, 0);
        };
        (Position { index: self.previous.index + count as u64, hash: slot.hash }, slot.end)
    }

    /// Returns the last of the records in `range`, with the patches of all of them.
    fn build_record(&self, range: Range<usize>) -> Record {
        let (slot, start) = (self.slots[range.end - 1], self.find_boundary(range.start).1);
        let mut record = self.build_header(range.end - 1);
        record.patches = self.patches.slice(start..slot.end);
        record
    }

    /// Returns the record at `offset` without its patches.
    fn build_header(&self, offset: usize) -> Record {
        let Slot { hash, commit_sequence, file_size, .. } = self.slots[offset];
        let (previous, kind) = (self.find_boundary(offset).0, self.kind.clone());
        Record::from_fields(self.generation, previous, kind, commit_sequence, file_size, hash)
    }

    /// Removes the first `count` records, which are fewer than all.
    fn remove_first(&mut self, count: usize) {
        let (previous, start) = self.find_boundary(count);
        let end = self.find_boundary(self.slots.len()).1;
        self.patches = Patches::Growing(self.patches.slice(start..end).into());
        self.slots = self.slots[count..]
            .iter()
            .map(|slot| Slot { end: slot.end - start, ..*slot })
            .collect();
        self.previous = previous;
    }
}

/// A hash chain of records. Indexes are those of the log: record `i` ends at position `i`.
#[derive(Clone, Debug, Default)]
pub(super) struct Records {
    earlier: VecDeque<Run>,
    /// The last run is inline, so that an append follows no pointer to find its buffers.
    last: Option<Run>,
}

impl Records {
    fn iter_runs(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.earlier.iter().chain(&self.last)
    }

    /// Iterates over the runs that have a record after `index`.
    fn iter_runs_after(&self, index: u64) -> impl DoubleEndedIterator<Item = &Run> {
        let is_skipped = move |run: &Run| run.count_records(index) == run.slots.len();
        let earlier = self.earlier.range(self.earlier.partition_point(is_skipped)..);
        earlier.chain(self.last.iter().filter(move |run| !is_skipped(run)))
    }

    /// Iterates over the runs that have a record up to `index`, each with their number.
    fn iter_runs_until(&self, index: u64) -> impl DoubleEndedIterator<Item = (&Run, usize)> {
        self.iter_runs()
            .map(move |run| (run, run.count_records(index)))
            .filter(|(_, count)| *count > 0)
    }

    pub fn find_head(&self, index: u64) -> Option<Head> {
        let run = self.iter_runs_after(index.checked_sub(1)?).next()?;
        let position = run.find_boundary(run.count_records(index)).0;
        (index > run.previous.index).then_some(Head { generation: run.generation, position })
    }

    pub fn get_last_kind(&self) -> Option<&RecordKind> {
        self.last.as_ref().map(|run| &run.kind)
    }

    pub fn iter_records_after(&self, index: u64) -> impl DoubleEndedIterator<Item = Record> {
        self.iter_runs_after(index).flat_map(move |run| {
            (run.count_records(index)..run.slots.len())
                .map(|offset| run.build_record(offset..offset + 1))
        })
    }

    /// Iterates over records with the effect of all after `start_index` up to `index`. Their hashes
    /// do not verify.
    pub fn iter_merged(&self, start_index: u64, index: u64) -> impl Iterator<Item = Record> {
        self.iter_runs_after(start_index).map_while(move |run| {
            let range = run.count_records(start_index)..run.count_records(index);
            (!range.is_empty()).then(|| run.build_record(range))
        })
    }

    /// Like [`Self::iter_merged`] from the first record, without patches.
    pub fn iter_merged_headers(&self, index: u64) -> impl DoubleEndedIterator<Item = Record> {
        self.iter_runs_until(index).map(|(run, count)| run.build_header(count - 1))
    }

    /// Iterates over the kind, the number of records and the patches' length of each run.
    pub fn iter_run_sizes(&self) -> impl Iterator<Item = (&RecordKind, usize, usize)> {
        self.iter_runs()
            .map(|run| (&run.kind, run.slots.len(), run.find_boundary(run.slots.len()).1))
    }

    /// Loads the memory that the next record will occupy into the CPU's cache.
    pub fn prefetch_tail(&self) {
        if let Some(Run { slots, patches: Patches::Growing(bytes), .. }) = &self.last {
            let start = slots.as_ptr_range().end.addr();
            AddressRange { start, length: size_of::<Slot>() }.prefetch_for_write();
            let start = bytes.as_ptr_range().end.addr();
            AddressRange { start, length: PREFETCH_BYTES }.prefetch_for_write();
        }
    }

    /// Appends `record`, which applies on the last one.
    pub fn push(&mut self, record: Record) {
        let Record {
            generation, previous, kind, commit_sequence, file_size, patches, hash, ..
        } = record;
        let build_slot = |end| Slot { hash, commit_sequence, file_size, end };
        let (mut slot_count, mut byte_count) = (1, patches.len());
        if let Some(Run { generation: own, slots, patches: Patches::Growing(bytes), .. }) =
            &mut self.last
            && (*own, &kind) == (generation, &RecordKind::Batch)
        {
            if bytes.len() + patches.len() <= MAX_RUN_BYTES && slots.len() < MAX_RUN_LENGTH {
                if bytes.capacity() - bytes.len() < patches.len() {
                    let capacity = (bytes.len() + patches.len()).next_power_of_two();
                    bytes.reserve_exact(capacity - bytes.len());
                }
                bytes.extend_from_slice(&patches);
                return slots.push(build_slot(bytes.len()));
            }
            // A log that has filled one run probably fills the next, which then never grows.
            (slot_count, byte_count) = (slots.len().next_power_of_two(), bytes.capacity());
        }
        let mut slots = Vec::with_capacity(slot_count);
        slots.push(build_slot(patches.len()));
        let patches = if patches.len() > MAX_RUN_BYTES {
            slots.shrink_to_fit();
            Patches::Shared(patches)
        } else if kind == RecordKind::Batch {
            let mut bytes = Vec::with_capacity(byte_count.max(patches.len()));
            bytes.extend_from_slice(&patches);
            Patches::Growing(bytes)
        } else {
            Patches::Shared(Bytes::copy_from_slice(&patches))
        };
        if let Some(mut run) = self.last.replace(Run { generation, previous, kind, slots, patches })
        {
            run.patches.share();
            self.earlier.push_back(run);
        }
    }

    /// Removes the records after `index`.
    pub fn truncate(&mut self, index: u64) {
        while self.last.as_ref().is_some_and(|run| run.count_records(index) == 0) {
            self.last = self.earlier.pop_back();
        }
        if let Some(run) = &mut self.last {
            run.slots.truncate(run.count_records(index));
            run.patches.share();
        }
    }

    /// Removes the records up to `index`, and returns them as [`Self::iter_merged`] does.
    pub fn remove_until(&mut self, index: u64) -> Vec<Record> {
        let mut merged = Vec::with_capacity(self.earlier.len() + 1);
        while let Some(run) = self.earlier.front_mut().or(self.last.as_mut())
            && let count @ 1.. = run.count_records(index)
        {
            run.patches.share();
            merged.push(run.build_record(0..count));
            if count < run.slots.len() {
                run.remove_first(count);
            } else if self.earlier.pop_front().is_none() {
                self.last = None;
            }
        }
        self.earlier.shrink_to_fit();
        merged
    }

    /// Iterates over what identifies each record, however the runs divide them.
    fn iter_positions(&self) -> impl Iterator<Item = Position> {
        self.iter_runs()
            .flat_map(|run| (1..=run.slots.len()).map(|count| run.find_boundary(count).0))
    }
}

impl PartialEq for Records {
    fn eq(&self, other: &Self) -> bool {
        self.iter_positions().eq(other.iter_positions())
    }
}

impl Eq for Records {}

impl Hash for Records {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.iter_positions().inspect(|position| position.hash(hasher)).count().hash(hasher);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Clone, Debug)]
    enum Step {
        /// The kind, whether the generation changes, and the length of the patches.
        Push(RecordKind, bool, usize),
        Truncate(prop::sample::Index),
        Remove(prop::sample::Index),
    }

    fn generate_step() -> impl Strategy<Value = Step> {
        let kind = prop_oneof![8 => Just(RecordKind::Batch), 1 => Just(RecordKind::Chunk)];
        let length = prop_oneof![8 => 0..200usize, 2 => 0..9000usize, 1 => Just(MAX_RUN_BYTES + 1)];
        prop_oneof![
            20 => (kind, prop::bool::weighted(0.1), length).prop_map(|(kind, is_new, length)| Step::Push(kind, is_new, length)),
            1 => any::<prop::sample::Index>().prop_map(Step::Truncate),
            1 => any::<prop::sample::Index>().prop_map(Step::Remove),
        ]
    }

    /// Returns what applying `records` leaves behind: their patches in order, and the last header.
    fn compute_effect(records: &[Record]) -> (Vec<u8>, Option<Record>) {
        let patches = records.iter().flat_map(|record| record.patches.to_vec()).collect();
        let mut last = records.last().cloned();
        last.iter_mut().for_each(|record| record.patches.clear());
        (patches, last)
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: prop::test_runner::RngSeed::Fixed(1),
            failure_persistence: None,
            cases: 64,
            ..ProptestConfig::default()
        })]

        #[test]
        fn runs_behave_as_a_list_of_records(steps in prop::collection::vec(generate_step(), 1..80)) {
            let (mut records, mut expected, mut base) = (Records::default(), Vec::<Record>::new(), Head::default());
            for (step, number) in steps.into_iter().zip(0u64..) {
                let head = expected.last().map_or(base, Record::get_head);
                match step {
                    Step::Push(kind, is_new, length) => {
                        let generation = Generation { counter: head.generation.counter + u64::from(is_new), ..head.generation };
                        let patches = (0..length).map(|offset| (offset as u64 + number) as u8).collect();
                        expected.push(Record::seal(generation, head.position, kind, number, number * 512, patches));
                        records.push(expected[expected.len() - 1].clone());
                    }
                    Step::Truncate(count) => {
                        expected.truncate(count.index(expected.len() + 1));
                        records.truncate(base.position.index + expected.len() as u64);
                    }
                    Step::Remove(count) => {
                        let removed: Vec<_> = expected.drain(..count.index(expected.len() + 1)).collect();
                        base = removed.last().map_or(base, Record::get_head);
                        let merged: Vec<_> = records.iter_merged(0, base.position.index).collect();
                        prop_assert_eq!(compute_effect(&merged), compute_effect(&removed));
                        prop_assert_eq!(records.remove_until(base.position.index), merged);
                    }
                }
                let middle = expected.len() / 2;
                let later = records.iter_records_after(base.position.index + middle as u64);
                prop_assert!(later.eq(expected[middle..].iter().cloned()));
                prop_assert!(records.iter_records_after(0).rev().eq(expected.iter().rev().cloned()));
                for index in 0..base.position.index + expected.len() as u64 + 2 {
                    let head = expected.iter().map(Record::get_head).find(|head| head.position.index == index);
                    prop_assert_eq!(records.find_head(index), head);
                }
            }
        }
    }
}
