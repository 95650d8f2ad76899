//! The nodes that can take a replica, ordered so that the best one outside two zones is found in
//! logarithmic time.

use std::collections::BTreeSet;

/// A node's cost, and its index in the map.
pub(super) type Receiver = (i64, usize);

pub(super) struct Receivers {
    by_zone: Vec<BTreeSet<Receiver>>,
    /// The first entry of each zone, with that zone.
    zone_minima: BTreeSet<(Receiver, usize)>,
}

impl Receivers {
    pub fn new(zone_count: usize) -> Self {
        Self { by_zone: vec![BTreeSet::new(); zone_count], zone_minima: BTreeSet::new() }
    }

    /// Replaces the entry `old` of `zone` with `new`. Either may be absent.
    pub fn replace_entry(&mut self, zone: usize, old: Option<Receiver>, new: Option<Receiver>) {
        let entries = &mut self.by_zone[zone];
        entries.first().map(|first| self.zone_minima.remove(&(*first, zone)));
        old.map(|old| entries.remove(&old));
        entries.extend(new);
        self.zone_minima.extend(entries.first().map(|first| (*first, zone)));
    }

    /// Returns the entry of the lowest cost that is outside `used_zones` and whose node `is_allowed`.
    pub fn find_best(
        &self,
        used_zones: &[usize],
        is_allowed: impl Fn(usize) -> bool,
    ) -> Option<Receiver> {
        let mut best: Option<Receiver> = None;
        for (minimum, zone) in self.zone_minima.iter().filter(|it| !used_zones.contains(&it.1)) {
            if best.is_some_and(|best| best < *minimum) {
                break;
            }
            let allowed = self.by_zone[*zone].iter().find(|(_, node)| is_allowed(*node));
            best = best.into_iter().chain(allowed.copied()).min();
        }
        best
    }
}
