//! The databases whose wake time has passed, from the replies to `Request::ListDue`.
//!
//! A durable wake time is on a member of every quorum, so the union of a quorum's lists has it, unless
//! that member holds a later commit that changes it. A name that some quorum does not list at all is
//! therefore dropped: a lagging member alone cannot repeat it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use pagegate_protocol::{
    ClusterMap, DatabaseId, DatabaseName, DueCursor, DuePage, DueRequest, Incarnations,
    NamespaceId, NodeId, SLOT_COUNT, ShardConfig, ShardId, WakeTime,
};

use crate::Votes;

type DueNames = BTreeMap<DatabaseName, WakeTime>;

/// The pages of one member so far.
#[derive(Default)]
struct PartialList {
    names: DueNames,
    after: Option<(WakeTime, DatabaseId)>,
    incarnations: Incarnations,
}

struct ShardListing {
    config: ShardConfig,
    partial_lists: [PartialList; SLOT_COUNT],
    votes: Votes<DueNames>,
}

impl ShardListing {
    fn new(config: &ShardConfig) -> Self {
        Self { config: *config, partial_lists: Default::default(), votes: Votes::new(config) }
    }

    fn has_quorum(&self) -> bool {
        self.votes.iter_quorums().next().is_some()
    }

    /// Returns whether no further reply can change the result.
    fn is_final(&self) -> bool {
        let is_unanimous = |[(_, first), (_, second), (_, third)]: [(usize, &DueNames); 3]| {
            first.keys().eq(second.keys()) && first.keys().eq(third.keys())
        };
        self.votes.iter_quorums().count() == 3 || self.votes.iter_quorums().any(is_unanimous)
    }

    /// Returns the cursor of the member's next page, if it has one.
    fn add_page(&mut self, slot: usize, page: DuePage) -> Option<DueCursor> {
        let list = &mut self.partial_lists[slot];
        if page.cursor.after != list.after {
            return None;
        }
        // The earlier pages of another incarnation are no part of this one's vote.
        if list.after.is_some() && list.incarnations != page.incarnations {
            *list = PartialList::default();
            return Some(DueCursor { after: None, ..page.cursor });
        }
        list.incarnations = page.incarnations;
        list.after = page.databases.last().map(|(time, name)| (*time, name.to_id())).or(list.after);
        list.names.extend(page.databases.into_iter().map(|(time, name)| (name, time)));
        if page.has_more {
            return Some(DueCursor { after: list.after, ..page.cursor });
        }
        self.votes.insert(slot, std::mem::take(list).names, page.incarnations);
        None
    }

    fn iter_names(&self) -> impl Iterator<Item = (&DatabaseName, &WakeTime)> {
        let lists = self.votes.iter_quorums().next().into_iter().flatten();
        lists.flat_map(|(_, names)| names).filter(|(name, _)| {
            let mut quorums = self.votes.iter_quorums();
            quorums.all(|quorum| quorum.iter().any(|(_, names)| names.contains_key(*name)))
        })
    }
}

/// One call of `list_due`. It sends one request to each node, for all of that node's shards.
pub struct DueListing {
    keys: RangeInclusive<u32>,
    now: WakeTime,
    shards: BTreeMap<ShardId, ShardListing>,
}

impl DueListing {
    /// Lists the databases with a placement key in `keys`.
    pub fn new(map: &ClusterMap, keys: RangeInclusive<u32>, now: WakeTime) -> Self {
        let get_key = |id: &DatabaseId| (u128::from_be_bytes(id.to_bytes()) >> 96) as u32;
        let shards = map.iter_shards().filter(|shard| {
            let ids = map.get_id_range(*shard);
            get_key(ids.start()).max(*keys.start()) <= get_key(ids.end()).min(*keys.end())
        });
        let shards = shards.map(|id| (id, ShardListing::new(map.get_config(id)))).collect();
        Self { keys, now, shards }
    }

    fn build_request(&self, cursors: Vec<DueCursor>) -> DueRequest {
        DueRequest { namespace: NamespaceId::DEFAULT, now: self.now, cursors }
    }

    /// Returns the requests for the members whose lists are missing, in the configurations of `map`.
    pub fn build_requests(&mut self, map: &ClusterMap) -> Vec<(NodeId, DueRequest)> {
        let mut cursors = BTreeMap::<_, Vec<_>>::new();
        for (&shard, listing) in self.shards.iter_mut().filter(|(_, it)| !it.has_quorum()) {
            if listing.config != *map.get_config(shard) {
                *listing = ShardListing::new(map.get_config(shard));
            }
            for (slot, node) in listing.config.iter_nodes().enumerate() {
                if listing.votes.get_current(slot).is_none() {
                    let after = listing.partial_lists[slot].after;
                    cursors.entry(node).or_default().push(DueCursor { shard, after });
                }
            }
        }
        cursors.into_iter().map(|(node, cursors)| (node, self.build_request(cursors))).collect()
    }

    /// Adds the reply of `node`, and returns the request for its further pages.
    pub fn add_pages(&mut self, node: NodeId, pages: Vec<DuePage>) -> Option<DueRequest> {
        let cursors = pages.into_iter().filter_map(|page| {
            let listing = self.shards.get_mut(&page.cursor.shard)?;
            listing.add_page(listing.config.find_slot(node)?, page)
        });
        let cursors: Vec<_> = cursors.collect();
        (!cursors.is_empty()).then(|| self.build_request(cursors))
    }

    pub fn count_shards(&self) -> usize {
        self.shards.len()
    }

    /// Iterates over the shards that have no quorum yet.
    pub fn iter_missing_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().filter(|(_, listing)| !listing.has_quorum()).map(|(shard, _)| *shard)
    }

    /// Returns whether no further reply can change the result.
    pub fn is_final(&self) -> bool {
        self.shards.values().all(ShardListing::is_final)
    }

    /// Lists the due databases of the shards that have a quorum, the earliest first.
    pub fn list_names(&self) -> Vec<DatabaseName> {
        let names: BTreeMap<_, _> =
            self.shards.values().flat_map(ShardListing::iter_names).collect();
        let is_in_range =
            |(name, _): &(&DatabaseName, _)| self.keys.contains(&name.to_placement_key());
        let mut names: Vec<_> = names.into_iter().filter(is_in_range).collect();
        names.sort_by_key(|(_, time)| **time);
        names.into_iter().map(|(name, _)| name.clone()).collect()
    }
}
