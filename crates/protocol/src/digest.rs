//! Digests of a shard's logs, with which two members find the logs that differ.
//!
//! A shard's identifiers are divided into [`LEAF_COUNT`] equal ranges, its *leaves*. The digest of a set
//! of logs is the wrapping sum of their hashes. So the digest of a leaf can be kept for logs that are not
//! in memory, and a member can leave out the logs that its peer has listed.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::{DatabaseId, Generation, Head, ListPage, LogSummary};

pub const LEAF_COUNT: usize = 256;

impl LogSummary {
    /// Returns a hash of everything that a start merges or a comparison spreads. It is 0 for a log without
    /// a promise or a record, which equals an absent one. A fold does not change it.
    pub fn compute_digest(&self) -> u128 {
        let Self { database, promised, head, durable_index, .. } = *self;
        if (promised, head) == (Generation::default(), Head::default()) {
            return 0;
        }
        let list_fields = |it: Generation| [it.epoch, it.counter, it.nonce];
        let fields = [
            [database.high, database.low, 0],
            list_fields(promised),
            list_fields(head.generation),
            [head.position.index, head.position.hash, durable_index],
        ];
        xxh3_128(fields.map(|row| row.map(u64::to_le_bytes)).as_flattened().as_flattened())
    }
}

/// The leaves of one shard.
#[derive(Clone, Copy, Debug)]
pub struct Leaves {
    first: u64,
    last: u64,
    width: u64,
}

impl Leaves {
    /// `ids` is the result of [`ClusterMap::get_id_range`](crate::ClusterMap::get_id_range).
    pub fn new(ids: &RangeInclusive<DatabaseId>) -> Self {
        let (first, last) = (ids.start().high, ids.end().high);
        Self { first, last, width: (last - first) / LEAF_COUNT as u64 + 1 }
    }

    /// Returns the leaf of `id`, which is in the shard.
    pub fn get_leaf(&self, id: DatabaseId) -> u8 {
        ((id.high - self.first) / self.width) as u8
    }

    pub fn get_id_range(&self, leaf: u8) -> RangeInclusive<DatabaseId> {
        let start = self.first + u64::from(leaf) * self.width;
        let end = start.saturating_add(self.width - 1).min(self.last);
        DatabaseId { high: start, low: 0 }..=DatabaseId { high: end, low: u64::MAX }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeafSet([u64; LEAF_COUNT / 64]);

impl LeafSet {
    pub fn contains(&self, leaf: u8) -> bool {
        self.0[usize::from(leaf / 64)] >> (leaf % 64) & 1 == 1
    }

    /// Iterates in ascending order.
    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..=u8::MAX).filter(move |leaf| self.contains(*leaf))
    }
}

impl FromIterator<u8> for LeafSet {
    fn from_iter<Items: IntoIterator<Item = u8>>(leaves: Items) -> Self {
        let mut set = Self::default();
        leaves.into_iter().for_each(|leaf| set.0[usize::from(leaf / 64)] |= 1 << (leaf % 64));
        set
    }
}

/// A part of a member's summary of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SummaryPage {
    /// The logs that probably differ, and the digests of all others.
    Digests,
    /// All logs of these leaves.
    Leaves(LeafSet, ListPage),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterMap, NodeId, NodeInfo};

    #[test]
    fn the_leaves_of_a_shard_divide_its_identifiers() {
        let describe =
            |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
        for shard_count in [1, 3, 256, 1000] {
            let map = ClusterMap::build((0..3).map(describe).collect(), shard_count).unwrap();
            for ids in map.iter_shards().map(|shard| map.get_id_range(shard)) {
                let (leaves, mut next) = (Leaves::new(&ids), ids.start().high);
                for leaf in 0..=u8::MAX {
                    let (first, last) = leaves.get_id_range(leaf).into_inner();
                    assert_eq!(
                        (first.high, leaves.get_leaf(first), leaves.get_leaf(last)),
                        (next, leaf, leaf)
                    );
                    next = last.high.wrapping_add(1);
                }
                assert_eq!(next, ids.end().high.wrapping_add(1));
            }
        }
    }
}
