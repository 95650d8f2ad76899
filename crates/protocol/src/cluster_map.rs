//! The assignment of databases to shards, and of shards to nodes.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::access::AccessTable;
use crate::initial_placement::{DEFAULT_RANGES_PER_NODE, place_shards};
use crate::{ClusterId, DatabaseId, NodeId, REPLICA_COUNT, ShardConfig, ShardId};

/// A storage node's entry in the cluster map.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeInfo {
    pub id: NodeId,
    /// `HOST:PORT`.
    pub address: String,
    pub zone: String,
}

/// Why a cluster map cannot be built, changed or adopted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MapError {
    #[error("the nodes are in {0} distinct zones; a cluster needs at least {REPLICA_COUNT}")]
    TooFewZones(usize),
    #[error("node id {0} is listed twice")]
    DuplicateNode(NodeId),
    #[error("shard_count is {0}; it must be between 1 and 65536")]
    ShardCount(u32),
    #[error("the list of nodes is empty")]
    NoNodes,
    #[error("the cluster has no node {0}")]
    UnknownNode(NodeId),
    #[error("the cluster has no shard {0}")]
    UnknownShard(ShardId),
    #[error("node {node} is not a member of shard {shard}")]
    NotMember { shard: ShardId, node: NodeId },
    #[error("node {node} is a member of shard {shard}")]
    AlreadyMember { shard: ShardId, node: NodeId },
    #[error("shard {shard} already has a member in zone {zone:?}")]
    ZoneInUse { shard: ShardId, zone: String },
    #[error("shard {0} is already replacing a member")]
    ReplacementInProgress(ShardId),
    #[error("shard {shard} is not replacing a member in epoch {epoch}")]
    NoReplacement { shard: ShardId, epoch: u32 },
    #[error("the map has {found} shards, but shard_count is {expected}")]
    DifferentShardCount { found: usize, expected: usize },
    #[error("epoch {epoch} of shard {shard} contradicts the known configuration")]
    Diverged { shard: ShardId, epoch: u32 },
    #[error("the map is not of cluster {0}")]
    OtherCluster(ClusterId),
    #[error("shard {shard} is no longer in epoch {epoch}")]
    OtherEpoch { shard: ShardId, epoch: u32 },
    #[error("the map has version {found} of the credentials, which precedes version {known}")]
    EarlierAccess { found: u32, known: u32 },
}

/// The versioned placement of shards.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ClusterMap {
    /// `None` in a map of an earlier release, or of a configuration file.
    pub cluster_id: Option<ClusterId>,
    pub version: u64,
    /// In the order of their identifiers.
    pub nodes: Vec<NodeInfo>,
    /// The last few addresses that each node had before, oldest first.
    pub former_addresses: Vec<(NodeId, String)>,
    /// The nodes that are being emptied for their removal. The others are active.
    pub draining_nodes: BTreeSet<NodeId>,
    pub shards: Vec<ShardConfig>,
    /// Empty in the maps that hosts receive.
    pub access: Arc<AccessTable>,
}

impl ClusterMap {
    /// Builds version 0, for a process that has yet to obtain the map from one of `nodes`. Its
    /// placement is arbitrary and has epoch 0, so it only decides which nodes are asked first.
    pub fn from_seeds(mut nodes: Vec<NodeInfo>, shard_count: u32) -> Result<Self, MapError> {
        if !(1..=65536).contains(&shard_count) {
            return Err(MapError::ShardCount(shard_count));
        } else if nodes.is_empty() {
            return Err(MapError::NoNodes);
        }
        nodes.sort_by_key(|node| node.id);
        if let Some(pair) = nodes.windows(2).find(|pair| pair[0].id == pair[1].id) {
            return Err(MapError::DuplicateNode(pair[0].id));
        }
        let build_config = |shard: usize| {
            ShardConfig::new(0, std::array::from_fn(|slot| nodes[(shard + slot) % nodes.len()].id))
        };
        let shards = (0..shard_count as usize).map(build_config).collect();
        let (former_addresses, draining_nodes, access) = Default::default();
        Ok(Self {
            cluster_id: None,
            version: 0,
            nodes,
            former_addresses,
            draining_nodes,
            shards,
            access,
        })
    }

    /// Calls [`Self::build_with_ranges`] with [`DEFAULT_RANGES_PER_NODE`].
    pub fn build(nodes: Vec<NodeInfo>, shard_count: u32) -> Result<Self, MapError> {
        Self::build_with_ranges(nodes, shard_count, DEFAULT_RANGES_PER_NODE)
    }

    /// Builds version 1 from the cluster's initial nodes; any other arguments give a map of another
    /// cluster. The order of `nodes` has no effect. The loads are as even as distinct zones allow,
    /// and each node's shards form about `ranges_per_node` ranges.
    pub fn build_with_ranges(
        nodes: Vec<NodeInfo>,
        shard_count: u32,
        ranges_per_node: NonZeroU32,
    ) -> Result<Self, MapError> {
        let seeds = Self::from_seeds(nodes, shard_count)?;
        let nodes = &seeds.nodes;
        let zone_count = nodes.iter().map(|node| &node.zone).collect::<BTreeSet<_>>().len();
        if zone_count < REPLICA_COUNT {
            return Err(MapError::TooFewZones(zone_count));
        }
        let shards = place_shards(nodes, shard_count, ranges_per_node).into_iter();
        let shards = shards.map(|members| ShardConfig::new(1, members)).collect();
        Ok(Self { version: 1, shards, ..seeds })
    }

    /// Returns the map for a host, which must not learn the names of other tenants.
    pub fn strip_access(self: &Arc<Self>) -> Arc<Self> {
        match self.access.version {
            0 => self.clone(),
            _ => Arc::new(Self { access: Arc::default(), ..Self::clone(self) }),
        }
    }

    pub fn get_node(&self, id: NodeId) -> Option<&NodeInfo> {
        self.nodes.binary_search_by_key(&id, |node| node.id).ok().map(|index| &self.nodes[index])
    }

    /// Returns how to reach node `id`. An entry of `configured`, the list in the caller's
    /// configuration file, takes precedence, so that an operator can change an address.
    pub fn resolve_node<'a>(
        &'a self,
        id: NodeId,
        configured: &'a [NodeInfo],
    ) -> Option<&'a NodeInfo> {
        configured.iter().find(|node| node.id == id).or_else(|| self.get_node(id))
    }

    /// Removes the entries of `configured` whose address is this map's, so that
    /// [`Self::resolve_node`] follows a later change of the map. Version 0 only repeats the file.
    ///
    /// A file with such an entry is only outdated where it has a former address, so those go too. In a
    /// file without one, an operator has changed every address, perhaps back to the former ones.
    pub fn retain_overrides(&self, configured: &mut Vec<NodeInfo>) {
        let is_current =
            |node: &NodeInfo| self.get_node(node.id).is_some_and(|it| it.address == node.address);
        let is_former = |node: &NodeInfo| {
            self.former_addresses.iter().any(|(id, it)| *id == node.id && *it == node.address)
        };
        if self.version > 0 && configured.iter().any(is_current) {
            configured.retain(|node| !is_current(node) && !is_former(node));
        }
    }

    pub fn get_shard(&self, database: DatabaseId) -> ShardId {
        ShardId(((u128::from(database.high) * self.shards.len() as u128) >> 64) as u32)
    }

    pub fn get_config(&self, shard: ShardId) -> &ShardConfig {
        &self.shards[shard.0 as usize]
    }

    /// Returns the members of `shard`; the old ones during a replacement.
    pub fn get_members(&self, shard: ShardId) -> [NodeId; REPLICA_COUNT] {
        self.get_config(shard).members
    }

    /// Returns the identifiers for which [`Self::get_shard`] is `shard`.
    pub fn get_id_range(&self, shard: ShardId) -> RangeInclusive<DatabaseId> {
        let get_start = |index: u32| (u128::from(index) << 64).div_ceil(self.shards.len() as u128);
        DatabaseId { high: get_start(shard.0) as u64, low: 0 }..=DatabaseId {
            high: (get_start(shard.0 + 1) - 1) as u64,
            low: u64::MAX,
        }
    }

    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len() as u32).map(ShardId)
    }
}
