//! A map with the lookups of a hash table and the iteration order of a B-tree.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::ops::{Index, RangeBounds};

use foldhash::HashMap;

/// Every record needs several lookups, and a B-tree's mispredicted branches keep their cache misses
/// from overlapping. Nothing depends on the table's order, so the state machines stay deterministic.
#[derive(Clone, Debug)]
pub(crate) struct SortedMap<K, V> {
    keys: BTreeSet<K>,
    values: HashMap<K, V>,
}

impl<K: Copy + Ord + Hash, V> SortedMap<K, V> {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.values.get_mut(key)
    }

    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        self.values.entry(key).or_insert_with(|| {
            self.keys.insert(key);
            create_value()
        })
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.keys.remove(key);
        self.values.remove(key)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.keys.iter()
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.range(..).map(|(_, value)| value)
    }

    pub fn range(&self, range: impl RangeBounds<K>) -> impl Iterator<Item = (&K, &V)> {
        self.keys.range(range).map(|key| (key, &self.values[key]))
    }
}

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        Self { keys: BTreeSet::new(), values: HashMap::default() }
    }
}

impl<K: Eq + Hash, V> Index<&K> for SortedMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        &self.values[key]
    }
}

impl<K: Eq + Hash, V: PartialEq> PartialEq for SortedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.values == other.values
    }
}

impl<K: Eq + Hash, V: Eq> Eq for SortedMap<K, V> {}

impl<K: Copy + Ord + Hash, V: Hash> Hash for SortedMap<K, V> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.len().hash(hasher);
        self.range(..).for_each(|entry| entry.hash(hasher));
    }
}
