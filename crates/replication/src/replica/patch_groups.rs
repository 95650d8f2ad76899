//! Finds the unfolded patches of a page without parsing the whole log.
//!
//! A [`PatchGroup`] is immutable, and builds an index of its pages at the first lookup, which happens
//! outside the node's lock. A log keeps the groups of its earlier reads, so it is parsed once and not
//! once for each read.

use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use pagegate_protocol::patch::{self, Patch};
use pagegate_protocol::{Position, Record, RecordKind};

use super::records::Records;
use crate::instrumentation::count_branch;

/// A log keeps no smaller group. Parsing one costs about as much as building a few pages.
const MIN_KEPT_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct PatchLocation {
    page_index: u32,
    list_index: u32,
    offset: u32,
}

#[derive(Debug)]
struct Lists {
    lists: Vec<(u64, Bytes)>,
    /// Ordered by page, and then from the oldest patch.
    locations: OnceLock<Vec<PatchLocation>>,
}

/// Consecutive patch lists, each with the highest log index whose changes it holds. A group is
/// shared as a whole, so that no reference count of a list changes under the node's lock.
#[derive(Clone, Debug)]
pub struct PatchGroup(Arc<Lists>);

impl PatchGroup {
    pub fn new(lists: Vec<(u64, Bytes)>) -> Self {
        Self(Arc::new(Lists { lists, locations: OnceLock::new() }))
    }

    fn count_bytes(&self) -> usize {
        self.iter().map(|(_, list)| list.len()).sum()
    }

    fn build_locations(&self) -> Vec<PatchLocation> {
        let mut locations = Vec::new();
        for ((_, list), list_index) in self.iter().zip(0..) {
            let mut offset = 0;
            for Patch { page_index, encoded, .. } in patch::iter_patches(list) {
                locations.push(PatchLocation { page_index, list_index, offset });
                offset += encoded.len() as u32;
            }
        }
        locations.sort_unstable();
        locations
    }

    /// Iterates over the patches of page `page_index` with their log indexes, oldest first.
    pub fn iter_page_patches(&self, page_index: u32) -> impl Iterator<Item = (u64, Patch<'_>)> {
        let locations = self.0.locations.get_or_init(|| self.build_locations());
        let later = &locations[locations.partition_point(|it| it.page_index < page_index)..];
        later.iter().take_while(move |it| it.page_index == page_index).map(|location| {
            let (index, list) = &self[location.list_index as usize];
            let patch = patch::iter_patches(&list[location.offset as usize..]).next();
            (*index, patch.expect("a patch was parsed at this offset"))
        })
    }
}

impl Deref for PatchGroup {
    type Target = [(u64, Bytes)];

    fn deref(&self) -> &Self::Target {
        &self.0.lists
    }
}

impl PartialEq for PatchGroup {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for PatchGroup {}

impl Hash for PatchGroup {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (**self).hash(hasher);
    }
}

/// The patches of the records after `start` up to `end`, neither of which is within a batch.
#[derive(Debug)]
struct KeptGroup {
    start: Position,
    end: Position,
    byte_count: usize,
    group: PatchGroup,
}

/// The groups that reads have built from a log's records, consecutive and of falling size. Positions
/// have chained hashes, so a group that the log no longer contains is never used.
///
/// It is a cache: a clone is empty, and all values are equal.
#[derive(Debug, Default)]
pub(super) struct GroupCache(Mutex<Vec<KeptGroup>>);

impl GroupCache {
    /// Returns the patches of `records`, which apply on `base`, up to the last complete record at or
    /// before `index`.
    pub fn list_groups(&self, records: &Records, base: Position, index: u64) -> Vec<PatchGroup> {
        let mut kept = self.0.lock().expect("a panic stops the node");
        let is_in_log = |position: Position| {
            records.find_head(position.index).is_some_and(|head| head.position == position)
        };
        let is_on_base = kept.first().is_some_and(|first| first.start == base);
        kept.retain(|group| is_on_base && is_in_log(group.end));

        let count = kept.partition_point(|group| group.end.index <= index);
        let start = kept[..count].last().map_or(base, |last| last.end);
        let merged: Vec<_> = records.iter_merged(start.index, index).collect();
        let last = merged.iter().rfind(|record| record.kind != RecordKind::Chunk);
        let end = last.map_or(start, Record::get_position);
        let group = PatchGroup::new(Record::collect_patches(merged));
        let byte_count = group.count_bytes();
        if byte_count < MIN_KEPT_BYTES {
            return kept[..count].iter().map(|it| it.group.clone()).chain([group]).collect();
        }
        count_branch("pages: patches kept for later reads");
        kept.truncate(count);
        let mut new = KeptGroup { start, end, byte_count, group };
        // The number of groups, and how often a patch is indexed, are logarithmic in the log's size.
        while let Some(last) = kept.pop_if(|last| last.byte_count < 2 * new.byte_count) {
            let group = PatchGroup::new([&*last.group, &*new.group].concat());
            new = KeptGroup { end, byte_count: last.byte_count + new.byte_count, group, ..last };
        }
        kept.push(new);
        kept.iter().map(|it| it.group.clone()).collect()
    }
}

impl Clone for GroupCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for GroupCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for GroupCache {}

impl Hash for GroupCache {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

#[cfg(test)]
mod tests {
    use pagegate_protocol::{Generation, PAGE_SIZE};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const PAGE_COUNT: u32 = 20;

    fn draw_record(previous: Position, random: &mut StdRng) -> Record {
        let kinds = [RecordKind::Batch, RecordKind::Batch, RecordKind::Chunk, RecordKind::Close];
        let (kind, mut patches) = (kinds[random.random_range(0..4)].clone(), Vec::new());
        for _ in 0..if kind.is_boundary() { 0 } else { random.random_range(0..6) } {
            let mut page = patch::ZERO_PAGE;
            let length = random.random_range(1..PAGE_SIZE);
            random.fill(&mut page[..length]);
            patch::encode_difference(random.random_range(0..PAGE_COUNT), None, &page, &mut patches);
        }
        Record::seal(Generation::default(), previous, kind, 0, 0, patches.into())
    }

    #[test]
    fn cached_groups_have_the_patches_of_the_log_after_any_change() {
        let mut max_group_count = 0;
        for seed in 0..30 {
            let mut random = StdRng::seed_from_u64(seed);
            let (cache, mut records) = (GroupCache::default(), Records::default());
            let (mut base, mut list) = (Position::default(), Vec::<Record>::new());
            for _ in 0..150 {
                let count = random.random_range(0..=list.len());
                match random.random_range(0..60) {
                    0 => {
                        list.truncate(count);
                        records.truncate(base.index + count as u64);
                    }
                    1 if count > 0 && list[count - 1].kind != RecordKind::Chunk => {
                        base = list.drain(..count).next_back().unwrap().get_position();
                        records.remove_until(base.index);
                    }
                    _ => {
                        let previous = list.last().map_or(base, Record::get_position);
                        list.push(draw_record(previous, &mut random));
                        records.push(list[list.len() - 1].clone());
                    }
                }
                let count = list.len().saturating_sub(random.random_range(0..4_usize).pow(2));
                let groups = cache.list_groups(&records, base, base.index + count as u64);
                max_group_count = max_group_count.max(groups.len());
                let page_index = random.random_range(0..PAGE_COUNT);
                let actual = groups.iter().flat_map(|group| group.iter_page_patches(page_index));
                let lists = Record::collect_patches(list[..count].iter().cloned());
                let expected = lists.iter().flat_map(|(_, list)| patch::iter_patches(list));
                let expected = expected.filter(|patch| patch.page_index == page_index);
                let actual = actual.map(|(_, patch)| patch.encoded);
                assert!(actual.eq(expected.map(|patch| patch.encoded)), "seed {seed}");
            }
        }
        assert!((4..=8).contains(&max_group_count), "a view had {max_group_count} groups");
    }
}
