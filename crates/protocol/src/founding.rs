//! How a cluster receives its id: the one operation behind `cluster create`, `cluster upgrade` and
//! `cluster restore`.
//!
//! A node without an id is in *standby*: it serves nothing, and changes none of its stored data.
//!
//! 1. The command collects a [`StandbyReport`] from every node, and derives a [`FoundingPlan`].
//! 2. It draws a random id, and each node of the plan fsyncs it as a pending *token*.
//! 3. It publishes the plan's map to the first of those nodes, which decides between concurrent
//!    commands, and then to the others. A node that misses this takes the map from a peer.
//!
//! Invariants:
//! 1. Stored data enters a cluster only on a disk that holds the token of its id.
//! 2. Any other directory enters it as an empty one, which has lost the state of every shard.
//! 3. No id is published twice, and a later token replaces no earlier one.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, ClusterMap, LogState, MemberState, NodeId, ProcessNonces, ShardConfig, ShardHistory,
    ShardId, StoredShard,
};

/// A loss marker below this is of a release that used the same ones in every history.
const MIN_UNIQUE_LOSS_MARKER: u32 = 1 << 24;
/// The size of [`sample_generations`].
const GENERATION_SAMPLE_COUNT: usize = 16;

/// Returns the lowest nonces of the generations that `logs` remember. They are random, so the replicas
/// of one history share some, and those of two histories none.
pub fn sample_generations(logs: impl Iterator<Item = LogState>) -> BTreeSet<u64> {
    let mut nonces = BTreeSet::new();
    for log in logs.filter(|log| log.head.position.index > 0) {
        nonces
            .extend(log.history.iter().map(|it| it.last.nonce).chain([log.head.generation.nonce]));
        while nonces.len() > GENERATION_SAMPLE_COUNT {
            nonces.pop_last();
        }
    }
    nonces
}

/// The map and the shards in a data directory. The map of an earlier release has no cluster id.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredState {
    pub map: Arc<ClusterMap>,
    pub shards: BTreeMap<ShardId, StoredShard>,
    /// For each shard, the last process that this disk knows of each slot of `map`. 0 means none.
    pub nonces: BTreeMap<ShardId, ProcessNonces>,
    /// For each shard, [`sample_generations`]. It is empty once the map has a cluster id.
    pub generation_samples: BTreeMap<ShardId, BTreeSet<u64>>,
    /// A checksum of the map and the shard records, which any start of an earlier release changes
    /// before it votes.
    pub fingerprint: u64,
}

impl StoredState {
    /// Returns what the disk of `node` holds of its membership in `config`, a configuration of `shard`.
    fn find_shard(
        &self,
        node: NodeId,
        shard: ShardId,
        config: &ShardConfig,
    ) -> Option<StoredShard> {
        let is_same_membership =
            self.map.get_config(shard).get_join_epoch(node) == config.get_join_epoch(node);
        self.shards.get(&shard).copied().filter(|_| is_same_membership)
    }

    fn get_nonce(&self, shard: ShardId, node: NodeId) -> u64 {
        let slot = self.map.get_config(shard).find_slot(node);
        slot.zip(self.nonces.get(&shard)).map_or(0, |(slot, nonces)| nonces[slot])
    }

    fn is_blank(&self) -> bool {
        self.shards.values().all(|shard| !shard.has_records && shard.state != MemberState::Intact)
    }
}

/// What a data directory holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DirectoryContents {
    Empty,
    /// Files of data, without an intact root or catalog.
    Unreadable,
    Stored(StoredState),
}

impl DirectoryContents {
    pub fn get_stored(&self) -> Option<&StoredState> {
        match self {
            Self::Stored(stored) => Some(stored),
            Self::Empty | Self::Unreadable => None,
        }
    }

    /// Returns the map with which this directory, which holds `tokens`, enters the cluster that has
    /// `published`. `seeds` is the map of the node's configuration file.
    pub fn select_start_map(
        &self,
        tokens: &[ClusterId],
        published: &Arc<ClusterMap>,
        seeds: &ClusterMap,
    ) -> Option<Arc<ClusterMap>> {
        let has_token = tokens.contains(&published.cluster_id?);
        match self {
            Self::Stored(_) => has_token.then(|| published.clone()),
            Self::Empty if has_token && published.version == 1 => Some(published.clone()),
            Self::Empty | Self::Unreadable => {
                Some(Arc::new(ClusterMap { cluster_id: published.cluster_id, ..seeds.clone() }))
            }
        }
    }

    /// As [`Self::select_start_map`], for the maps that peers serve. If they are of several
    /// clusters, it takes one whose token it holds, or else the one that most peers have.
    pub fn select_start_map_from_peers(
        &self,
        tokens: &[ClusterId],
        peer_maps: &[Arc<ClusterMap>],
        seeds: &ClusterMap,
    ) -> Option<Arc<ClusterMap>> {
        let get_support = |map: &ClusterMap| {
            let peer_count = peer_maps.iter().filter(|it| it.cluster_id == map.cluster_id).count();
            (map.cluster_id.is_some_and(|id| tokens.contains(&id)), peer_count)
        };
        let best = peer_maps.iter().max_by_key(|map| (get_support(map), map.version))?;
        let is_tied = (peer_maps.iter())
            .any(|map| map.cluster_id != best.cluster_id && get_support(map) == get_support(best));
        self.select_start_map(tokens, best, seeds).filter(|_| !is_tied)
    }
}

/// Why a node is in standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StandbyReason {
    Empty,
    Unreadable,
    AwaitsUpgrade,
    AwaitsRestore,
    /// Its peers are of this cluster, and its disk has data but not that token.
    Excluded(ClusterId),
}

impl StandbyReason {
    /// `peer_id` is the cluster of the peers, if `contents` cannot enter it.
    pub fn new(contents: &DirectoryContents, peer_id: Option<ClusterId>) -> Self {
        match (contents, peer_id) {
            (DirectoryContents::Empty, _) => Self::Empty,
            (DirectoryContents::Unreadable, _) => Self::Unreadable,
            (DirectoryContents::Stored(stored), Some(id)) if stored.map.cluster_id != peer_id => {
                Self::Excluded(id)
            }
            (DirectoryContents::Stored(stored), _) => match stored.map.cluster_id {
                Some(_) => Self::AwaitsRestore,
                None => Self::AwaitsUpgrade,
            },
        }
    }
}

impl fmt::Display for StandbyReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty => formatter.write_str(
                "its data directory is empty, and no peer has supplied a cluster map; check the \
                 mounts, or for a new cluster run `pagegate cluster create`",
            ),
            Self::Unreadable => formatter.write_str(
                "its data directory has no intact root or catalog, and no peer has supplied a \
                 cluster map; start the other nodes",
            ),
            Self::AwaitsUpgrade => formatter.write_str(
                "its data directory is of an earlier release; start all nodes on this release, and \
                 run `pagegate cluster upgrade`",
            ),
            Self::AwaitsRestore => formatter
                .write_str("it waits for `pagegate cluster restore`; repeat that if it has ended"),
            Self::Excluded(id) => write!(
                formatter,
                "its data directory took no part in the upgrade or restore of cluster {id}; mount \
                 the current disk, or restart the node on an empty directory"
            ),
        }
    }
}

/// What a node in standby tells the command.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StandbyReport {
    pub reason: StandbyReason,
    pub contents: DirectoryContents,
    /// The first map by the node's configuration file, unless the node was added later.
    pub initial_map: Option<Arc<ClusterMap>>,
    /// Above the id of every node that this node's controller has known.
    pub next_node_id: u32,
}

/// What the command publishes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Founding {
    pub map: Arc<ClusterMap>,
    /// The first voters of the controller.
    pub voters: BTreeSet<NodeId>,
    pub next_node_id: u32,
}

/// The command that gives a cluster its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FoundingKind {
    Create,
    Upgrade,
    Restore,
}

/// Why the nodes' reports permit no founding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FoundingError {
    #[error("node {0} has not answered")]
    MissingReport(NodeId),
    #[error(
        "the data directory of node {0} is not empty; for data of an earlier release run `pagegate \
         cluster upgrade`"
    )]
    NotEmpty(NodeId),
    #[error(
        "`[[nodes]]`, `shard_count` or `ranges_per_node` differs on node {0}; make them equal on \
         all initial nodes"
    )]
    DifferentInitialMap(NodeId),
    #[error("no node has a cluster map in its data directory; check the mounts")]
    NoData,
    #[error("node {0} has a cluster id, and waits for `pagegate cluster restore`")]
    AlreadyUpgraded(NodeId),
    #[error(
        "the data directories of node {0} and node {1} are of different clusters; mount disks of \
         one cluster, or empty the others"
    )]
    DifferentClusters(NodeId, NodeId),
    #[error(
        "shard {0} has no two intact members of one history; check the mounts, or start the \
         previous release until `pagegate cluster wait-ready` returns"
    )]
    NoIntactQuorum(ShardId),
    #[error(
        "two members of shard {0} have no data; mount their copies, or run `pagegate cluster \
         accept-loss` first"
    )]
    NoCopies(ShardId),
    #[error(
        "nothing shows that the data of node {node} in shard {shard} is of the same cluster as that \
         of the other members; mount only current disks, and run the previous release on them until \
         `pagegate cluster wait-ready` returns"
    )]
    UnprovenDisk { node: NodeId, shard: ShardId },
}

/// The first map of a cluster id, without that id.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FoundingPlan {
    pub map: ClusterMap,
    /// The nodes that receive the token, in ascending order.
    pub holders: Vec<NodeId>,
    /// The nodes whose disks are of another history, and must be emptied.
    pub excluded: Vec<NodeId>,
}

type Reports = BTreeMap<NodeId, StandbyReport>;

impl FoundingPlan {
    /// Every node of the map must have reported, or be one of `lost_ids`.
    pub fn build(
        kind: FoundingKind,
        reports: &Reports,
        lost_ids: &[NodeId],
    ) -> Result<Self, FoundingError> {
        if kind == FoundingKind::Create {
            return Self::build_creation(reports);
        }
        let disks = reports.iter().filter_map(|(id, it)| Some((*id, it.contents.get_stored()?)));
        let mut disks: BTreeMap<_, _> = disks.collect();
        let (&first, first_disk) = disks.first_key_value().ok_or(FoundingError::NoData)?;
        let old_id = first_disk.map.cluster_id;
        if let Some((id, _)) = disks.iter().find(|(_, disk)| disk.map.cluster_id != old_id) {
            return Err(FoundingError::DifferentClusters(first, *id));
        } else if kind == FoundingKind::Upgrade && old_id.is_some() {
            return Err(FoundingError::AlreadyUpgraded(first));
        }
        let mut excluded = Vec::new();
        loop {
            let maps = disks.values().map(|disk| &disk.map).filter(|map| map.version > 0);
            let newest = maps.max_by_key(|map| map.version).ok_or(FoundingError::NoData)?;
            let mut ids = newest.nodes.iter().map(|node| node.id);
            if let Some(id) = ids.find(|id| !reports.contains_key(id) && !lost_ids.contains(id)) {
                return Err(FoundingError::MissingReport(id));
            }
            let map = build_next_map(kind, newest, &disks)?;
            let is_foreign = |id: NodeId, disk: &StoredState| {
                disk.map.check_successor(newest).is_err()
                    || old_id.is_none() && has_records_of_other_history(id, &disks, &map)
            };
            let Some((&id, _)) = disks.iter().find(|(id, disk)| is_foreign(**id, disk)) else {
                if old_id.is_none() {
                    require_related_disks(&disks, &map)?;
                }
                return Ok(Self { map, holders: disks.into_keys().collect(), excluded });
            };
            disks.remove(&id);
            excluded.push(id);
        }
    }

    fn build_creation(reports: &Reports) -> Result<Self, FoundingError> {
        if let Some((id, _)) = reports.iter().find(|it| it.1.contents != DirectoryContents::Empty) {
            return Err(FoundingError::NotEmpty(*id));
        }
        let (first, report) = reports.first_key_value().ok_or(FoundingError::NoData)?;
        let map = report.initial_map.as_ref().ok_or(FoundingError::DifferentInitialMap(*first))?;
        let holders: Vec<_> = map.nodes.iter().map(|node| node.id).collect();
        if let Some((id, _)) = reports.iter().find(|it| it.1.initial_map.as_ref() != Some(map)) {
            return Err(FoundingError::DifferentInitialMap(*id));
        } else if let Some(id) = holders.iter().find(|id| !reports.contains_key(id)) {
            return Err(FoundingError::MissingReport(*id));
        }
        Ok(Self { map: ClusterMap::clone(map), holders, excluded: Vec::new() })
    }
}

/// Returns the successor of `newest`. It aborts every replacement, which is always safe, so only the
/// members' disks matter.
fn build_next_map(
    kind: FoundingKind,
    newest: &ClusterMap,
    disks: &BTreeMap<NodeId, &StoredState>,
) -> Result<ClusterMap, FoundingError> {
    let mut map = ClusterMap { version: newest.version + 1, ..newest.clone() };
    if let Some(id) = newest.cluster_id {
        Arc::make_mut(&mut map.access).add_former_cluster(id);
    }
    for (shard, config) in newest.iter_shards().zip(&mut map.shards) {
        let mut history = config.history;
        if newest.cluster_id.is_none() {
            let replicas = config.members.map(|id| disks.get(&id)?.find_shard(id, shard, config));
            let intact = replicas.iter().flatten().filter(|it| it.state == MemberState::Intact);
            let histories: Vec<_> = intact.filter_map(|replica| replica.history).collect();
            let has_quorum = |it: &&ShardHistory| histories.iter().filter(|h| h == it).count() > 1;
            history =
                *histories.iter().find(has_quorum).ok_or(FoundingError::NoIntactQuorum(shard))?;
        } else if config
            .members
            .iter()
            .flat_map(|id| disks.get(id))
            .filter(|it| !it.is_blank())
            .count()
            < 2
        {
            return Err(FoundingError::NoCopies(shard));
        }
        // Tickets of the commits that followed the copies must expire.
        history.number = history.number.saturating_add((kind == FoundingKind::Restore).into());
        *config = ShardConfig { epoch: config.epoch + 1, replacement: None, history, ..*config };
    }
    Ok(map)
}

/// Where the markers cannot tell, a disk whose last process no peer knows counts as one of another
/// history. It may only be an old copy, but two intact members have every commit.
fn has_records_of_other_history(
    id: NodeId,
    disks: &BTreeMap<NodeId, &StoredState>,
    map: &ClusterMap,
) -> bool {
    map.iter_shards().zip(&map.shards).any(|(shard, config)| {
        let is_unknown = || {
            let peers =
                config.members.iter().filter(|peer| **peer != id).flat_map(|peer| disks.get(peer));
            let mut known =
                peers.map(|peer| peer.get_nonce(shard, id)).filter(|it| *it != 0).peekable();
            known.peek().is_some() && known.all(|nonce| nonce != disks[&id].get_nonce(shard, id))
        };
        disks[&id].find_shard(id, shard, config).is_some_and(|replica| {
            let has_other_marker = replica.history.map(|it| it.token) != Some(config.history.token);
            replica.has_records
                && (has_other_marker
                    || config.history.number < MIN_UNIQUE_LOSS_MARKER && is_unknown())
        })
    })
}

/// Release 0.1.0 stored neither markers nor nonces. Such a member with records must share a generation
/// with another. If it does not, nothing tells which of them is the current one, so none is excluded.
fn require_related_disks(
    disks: &BTreeMap<NodeId, &StoredState>,
    map: &ClusterMap,
) -> Result<(), FoundingError> {
    let configs = map.iter_shards().zip(&map.shards);
    for (shard, config) in configs.filter(|(_, it)| it.history.number < MIN_UNIQUE_LOSS_MARKER) {
        let find_sample = |id: &NodeId| disks.get(id)?.generation_samples.get(&shard);
        for node in config.members {
            let Some(sample) = find_sample(&node).filter(|it| !it.is_empty()) else { continue };
            let nonce = disks[&node].get_nonce(shard, node);
            let is_related = |peer: &NodeId| {
                disks.get(peer).is_some_and(|it| nonce != 0 && it.get_nonce(shard, node) == nonce)
                    || find_sample(peer).is_some_and(|other| !other.is_disjoint(sample))
            };
            if !config.members.iter().filter(|peer| **peer != node).any(is_related) {
                return Err(FoundingError::UnprovenDisk { node, shard });
            }
        }
    }
    Ok(())
}
