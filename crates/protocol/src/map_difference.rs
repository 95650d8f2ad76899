//! The recent changes of a cluster map, which travel in place of the whole map.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::access::AccessTable;
use crate::{ClusterId, ClusterMap, NodeId, NodeInfo, ShardConfig, ShardId, codec};

/// Hosts and nodes learn the current version about once a second, so a base that is at least two of
/// these intervals old is rarely newer than a receiver's map.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLE_COUNT: usize = 3;

/// Turns any map from `base_version` on into that of `version`. A shard's epoch only rises, so a shard
/// that is equal in those two maps is equal in all between them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MapDifference {
    cluster_id: Option<ClusterId>,
    pub base_version: u64,
    pub version: u64,
    nodes: NodeList,
    draining_nodes: BTreeSet<NodeId>,
    shards: Vec<(ShardId, ShardConfig)>,
    /// `None` if it is unchanged.
    access: Option<Arc<AccessTable>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum NodeList {
    /// With the former addresses.
    Changed(Vec<NodeInfo>, Vec<(NodeId, String)>),
    /// A map between the two may still have another list, as when an address was changed twice.
    Unchanged { checksum: u64 },
}

fn compute_node_checksum(map: &ClusterMap) -> u64 {
    xxh3_64(&codec::encode(&(&map.nodes, &map.former_addresses)))
}

impl MapDifference {
    /// `map` follows `base` in one cluster's history.
    pub fn from_maps(base: &ClusterMap, map: &ClusterMap) -> Self {
        let configs = map.iter_shards().zip(map.shards.iter().copied());
        Self {
            cluster_id: map.cluster_id,
            base_version: base.version,
            version: map.version,
            nodes: match base.nodes == map.nodes && base.former_addresses == map.former_addresses {
                true => NodeList::Unchanged { checksum: compute_node_checksum(map) },
                false => NodeList::Changed(map.nodes.clone(), map.former_addresses.clone()),
            },
            draining_nodes: map.draining_nodes.clone(),
            shards: configs.filter(|(shard, config)| base.get_config(*shard) != config).collect(),
            access: (base.access.version != map.access.version).then(|| map.access.clone()),
        }
    }

    /// As [`Self::from_maps`], unless `base` is no map of that cluster, or over half of the shards differ.
    pub fn from_maps_if_short(base: &ClusterMap, map: &ClusterMap) -> Option<Arc<Self>> {
        // A map of one shard has no short difference, which would only add states to the model check.
        (base.cluster_id == map.cluster_id && base.version > 0 && map.shards.len() > 1)
            .then_some(())?;
        let difference = Self::from_maps(base, map);
        (2 * difference.shards.len() <= map.shards.len()).then(|| Arc::new(difference))
    }

    /// See [`ClusterMap::strip_access`].
    pub fn strip_access(self: &Arc<Self>) -> Arc<Self> {
        match self.access {
            None => self.clone(),
            Some(_) => Arc::new(Self { access: None, ..Self::clone(self) }),
        }
    }

    /// Returns the map of `self.version`, unless `map` is as new, or is no base for it. The caller
    /// checks the result as it would any map that it receives.
    pub fn apply_to(&self, map: &ClusterMap) -> Option<ClusterMap> {
        if map.cluster_id != self.cluster_id
            || !(self.base_version.max(1)..self.version).contains(&map.version)
        {
            return None;
        }
        let (nodes, former_addresses) = match &self.nodes {
            NodeList::Changed(nodes, former_addresses) => (nodes, former_addresses),
            NodeList::Unchanged { checksum } if *checksum == compute_node_checksum(map) => {
                (&map.nodes, &map.former_addresses)
            }
            NodeList::Unchanged { .. } => return None,
        };
        let mut shards = map.shards.clone();
        for (shard, config) in &self.shards {
            *shards.get_mut(shard.0 as usize)? = *config;
        }
        Some(ClusterMap {
            cluster_id: self.cluster_id,
            version: self.version,
            nodes: nodes.clone(),
            former_addresses: former_addresses.clone(),
            draining_nodes: self.draining_nodes.clone(),
            shards,
            access: self.access.as_ref().unwrap_or(&map.access).clone(),
        })
    }
}

/// The maps that a sender had during the last few seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RecentMaps {
    samples: VecDeque<Arc<ClusterMap>>,
    next_sample: Duration,
}

impl RecentMaps {
    /// The caller passes its current map at each tick.
    pub fn record_map(&mut self, map: &Arc<ClusterMap>, now: Duration) {
        // A map of one shard has no short difference, and would only add states to the model check.
        if now >= self.next_sample && map.version > 0 && map.shards.len() > 1 {
            self.next_sample = now + SAMPLE_INTERVAL;
            self.samples.push_back(map.clone());
            self.samples.drain(..self.samples.len().saturating_sub(SAMPLE_COUNT));
        }
    }

    /// Returns the changes of those seconds, unless they cover over half of the shards of `map`.
    pub fn build_difference(&self, map: &ClusterMap) -> Option<Arc<MapDifference>> {
        MapDifference::from_maps_if_short(self.samples.front()?, map)
    }
}
