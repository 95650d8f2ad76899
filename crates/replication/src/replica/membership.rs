//! Adopts cluster maps, spreads them to peers and hosts, and deletes the shards that the node left.
//!
//! Invariants:
//! 1. A map is persisted before any message that depends on it, so after a message of one
//!    configuration epoch the replica sends none of a lower one, short of a disk rollback.
//! 2. `shards` holds exactly the shards whose configuration contains this node. The logs of any
//!    other shard are `retired`: they take no part in votes or catch-up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{
    ClusterMap, DatabaseId, MapDifference, MapError, NodeId, NodeInfo, RecentMaps, Reply, Request,
    ShardId,
};

use super::lag_counts::Lag;
use super::shard::Shard;
use super::{Change, ConnectionId, LogChange, Replica, ReplicaOutput, ShardRecord};
use crate::instrumentation::count_branch;

/// The interval at which one peer, in turn, is asked for its map.
const GOSSIP_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between two exchanges with one peer that has another version.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(200);
/// The interval at which the members of a retired shard are asked whether they are complete.
const RETIRED_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A node with fewer connected peers than this also links to other nodes, which may have a newer map.
const MIN_CONNECTED_COUNT: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Membership {
    /// The retired shards, each with the members that are complete in its current epoch.
    retired: BTreeMap<ShardId, BTreeSet<NodeId>>,
    /// Those of them that the node has left as a learner, whose copy no member has relied on.
    aborted: BTreeSet<ShardId>,
    /// The shards that the node had at the last pause, and that its point may still read. Their logs stay.
    pub paused_shards: BTreeSet<ShardId>,
    next_retired_poll: Duration,
    last_gossip_peer: Option<NodeId>,
    next_gossip: Duration,
    /// Those other nodes, and how many of them have been tried.
    map_sources: Vec<NodeId>,
    tried_source_count: usize,
    next_exchanges: BTreeMap<NodeId, Duration>,
    recent_maps: RecentMaps,
    /// What hosts were sent for the current map, and the connections that have had it in this second.
    last_difference: Option<Arc<MapDifference>>,
    updated_connections: BTreeSet<ConnectionId>,
}

impl Replica {
    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// Durably adopts `map` if its version is higher, and returns whether it did.
    pub fn install_map(
        &mut self,
        map: Arc<ClusterMap>,
        output: &mut impl ReplicaOutput,
    ) -> Result<bool, MapError> {
        if map.version <= self.map.version {
            return Ok(false);
        }
        self.map.check_successor(&map)?;
        let (found, known) = (map.access.version, self.map.access.version);
        if found < known {
            return Err(MapError::EarlierAccess { found, known });
        }
        count_branch("membership: map adopted");
        output.persist(&match MapDifference::from_maps_if_short(&self.map, &map) {
            Some(difference) => Change::MapDifference(difference),
            None => Change::Map(map.clone()),
        });

        // The map precedes the messages of the new epochs on each connection, which saves their
        // receivers a round trip.
        let (mut peers, mut owners, mut changed) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for id in map.iter_shards() {
            let (old, new) = (self.map.get_config(id), map.get_config(id));
            if old != new && (self.shards.contains_key(&id) || new.contains(self.node)) {
                peers.extend(old.iter_nodes().chain(new.iter_nodes()));
                let databases = self.databases.iter_resident(map.get_id_range(id));
                owners.extend(databases.filter_map(|(_, state)| state.get_owner_connection()));
                changed.push(id);
            }
        }
        // An idle owner asks for no map, and could miss the moves of all the nodes that it knows.
        let has_moved = |old: &NodeInfo| map.get_node(old.id).is_some_and(|new| new != old);
        if self.map.nodes.iter().any(has_moved) {
            let databases = self.databases.iter_resident(..);
            owners.extend(databases.filter_map(|(_, state)| state.get_owner_connection()));
        }
        let difference = self.membership.recent_maps.build_difference(&map);
        self.membership.last_difference = difference.as_ref().map(MapDifference::strip_access);
        if difference.is_some() {
            self.membership.updated_connections.clone_from(&owners);
        }
        let (request, reply) = match difference {
            Some(difference) => {
                count_branch("membership: map sent as a difference");
                let reply = Reply::MapDifference(difference.strip_access());
                (Request::UpdateMap(difference), reply)
            }
            None => (Request::InstallMap(map.clone()), Reply::Map(map.strip_access())),
        };
        for peer in peers.into_iter().filter(|peer| self.last_heard.contains_key(peer)) {
            output.send_request(peer, &request);
        }
        for connection in owners {
            output.send_reply(connection, &reply);
        }
        self.apply_map(map);
        for id in changed {
            self.update_shard(id, output, |shard, context| {
                shard.reconcile_record(context);
                for (_, database) in context.databases.iter_resident(context.ids.clone()) {
                    database.acknowledge(shard.get_vote(), context.output);
                }
                if shard.is_waiting_for_peers() {
                    shard.poll_peers(None, context);
                }
            });
        }
        Ok(true)
    }

    /// Answers a request of an earlier epoch with the recent changes of the map, which have the
    /// configuration and its nodes' addresses. Further requests in flight get only the version.
    pub(super) fn answer_earlier_epoch(
        &mut self,
        connection: ConnectionId,
        output: &mut impl ReplicaOutput,
    ) {
        let Membership { last_difference, updated_connections, .. } = &mut self.membership;
        let difference = last_difference.clone().filter(|_| updated_connections.insert(connection));
        let reply = difference.map_or(Reply::MapVersion(self.map.version), Reply::MapDifference);
        output.send_reply(connection, &reply);
    }

    /// Replaces the map, and joins, leaves or reconfigures each shard accordingly.
    pub(super) fn apply_map(&mut self, map: Arc<ClusterMap>) {
        let previous = std::mem::replace(&mut self.map, map);
        self.membership.next_exchanges.clear();
        for id in self.map.iter_shards() {
            let config = *self.map.get_config(id);
            if config != *previous.get_config(id) {
                self.membership.retired.entry(id).and_modify(BTreeSet::clear);
            }
            let join_epoch = config.get_join_epoch(self.node).filter(|epoch| *epoch > 0);
            if let Some(shard) = self.shards.get_mut(&id) {
                if shard.record.config.get_join_epoch(self.node) == join_epoch {
                    shard.change_config(config);
                    continue;
                }
                if shard.is_learner() && config.epoch == shard.record.config.epoch + 1 {
                    self.membership.aborted.insert(id);
                }
                self.leave_shard(id);
            }
            if join_epoch.is_some() {
                self.join_shard(id);
            }
        }
    }

    fn join_shard(&mut self, id: ShardId) {
        let record = ShardRecord::new(*self.map.get_config(id));
        self.shards.insert(id, Shard::new(id, self.node, record));
        self.membership.aborted.remove(&id);
        if self.membership.retired.remove(&id).is_some() {
            count_branch("membership: rejoined with retired logs");
        }
        let databases = self.databases.iter_resident(self.map.get_id_range(id));
        let damaged = databases.filter(|(_, database)| database.log.pages.is_damaged());
        for id in damaged.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.report_damage(id);
        }
    }

    fn leave_shard(&mut self, id: ShardId) {
        count_branch("membership: shard left");
        self.shards.remove(&id);
        self.databases.update_resident(self.map.get_id_range(id), |database| {
            self.copies.cancel(database);
            self.changed_logs.remove(database);
            database.clear_owner();
        });
        if self.databases.range(self.map.get_id_range(id)).next().is_some() {
            self.membership.retired.entry(id).or_default();
        }
    }

    /// Retires the shard of a log that was found on disk, unless this node is a member.
    pub(super) fn retire_if_foreign(&mut self, id: DatabaseId) {
        let shard = self.map.get_shard(id);
        if !self.shards.contains_key(&shard) {
            self.membership.retired.entry(shard).or_default();
        }
    }

    /// Deletes the logs of a retired shard once each current member has reported a complete replica.
    /// An aborted learner needs two such reports, since it may have been replacing a dead node.
    pub(super) fn handle_complete_member(
        &mut self,
        node: NodeId,
        id: ShardId,
        output: &mut impl ReplicaOutput,
    ) {
        // The members are asked again until the point has ended.
        let is_paused = self.membership.paused_shards.contains(&id);
        let Some(complete) = self.membership.retired.get_mut(&id).filter(|_| !is_paused) else {
            return;
        };
        complete.insert(node);
        let members = self.map.get_members(id);
        let missing_count = members.iter().filter(|member| !complete.contains(member)).count();
        if missing_count <= usize::from(self.membership.aborted.contains(&id)) {
            count_branch("membership: retired shard deleted");
            self.membership.retired.remove(&id);
            self.databases.update_range(self.map.get_id_range(id), |database| {
                database.write(LogChange::Remove, output);
            });
        }
    }

    /// Drops the entry of a deleted log that a checkpoint has captured. Returns whether it did.
    pub fn forget_log(&mut self, id: DatabaseId) -> bool {
        let is_deleted = !self.shards.contains_key(&self.map.get_shard(id))
            && self.databases.get(&id).is_some_and(|d| d.dirty_since.is_none() && d.log.is_empty());
        is_deleted && self.databases.remove(&id).is_some()
    }

    pub fn count_retired_shards(&self) -> usize {
        self.membership.retired.len()
    }

    /// Returns whether `shard` is recovered and none of its logs is known to be damaged.
    pub(super) fn is_complete(&self, shard: &Shard) -> bool {
        shard.is_recovered()
            && self.find_confirmation_condition(shard.id).is_none()
            && self.count_lagging_logs(shard.id, Lag::Damaged) == 0
    }

    /// Fetches or offers the map, given that `peer` has `version`.
    pub(super) fn exchange_map(
        &mut self,
        peer: NodeId,
        version: u64,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let next_exchange = self.membership.next_exchanges.get(&peer);
        if version == self.map.version || next_exchange.is_some_and(|next| now < *next) {
            return;
        }
        self.membership.next_exchanges.insert(peer, now + EXCHANGE_INTERVAL);
        if version > self.map.version {
            self.request_map(peer, output);
        } else {
            output.send_request(peer, &Request::InstallMap(self.map.clone()));
        }
    }

    pub(super) fn request_map(&self, peer: NodeId, output: &mut impl ReplicaOutput) {
        output.send_request(peer, &Request::GetMap { known_version: self.map.version });
    }

    /// Lists the nodes to which the caller must keep a link: those of this node's shards, retired ones
    /// included, and a few others while most of those are down. Further links do no harm.
    pub fn list_linked_peers(&self) -> BTreeSet<NodeId> {
        let retired = self.membership.retired.keys().flat_map(|id| self.map.get_members(*id));
        let others = retired.chain(self.membership.map_sources.iter().copied());
        self.shards.values().flat_map(Shard::iter_peers).chain(others).collect()
    }

    pub fn is_connected(&self, peer: NodeId) -> bool {
        self.last_heard.contains_key(&peer)
    }

    /// Keeps the connected sources, and tries the next nodes of the map while those are too few.
    fn select_map_sources(&mut self) {
        self.membership.map_sources.clear();
        let peers = self.list_linked_peers();
        if peers.iter().filter(|peer| self.is_connected(**peer)).count() >= MIN_CONNECTED_COUNT {
            return;
        }
        let Membership { map_sources, tried_source_count, .. } = &mut self.membership;
        map_sources.extend(self.last_heard.keys().take(MIN_CONNECTED_COUNT));
        if map_sources.len() < MIN_CONNECTED_COUNT {
            let ids = self.map.nodes.iter().map(|node| node.id);
            let ids: Vec<_> = ids.filter(|id| *id != self.node && !peers.contains(id)).collect();
            let first = (self.node.0 as usize + *tried_source_count) % ids.len().max(1);
            let count = ids.len().min(2 * MIN_CONNECTED_COUNT);
            map_sources.extend(ids.iter().cycle().skip(first).take(count));
            *tried_source_count += count;
        }
    }

    pub(super) fn tick_membership(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        let membership = &mut self.membership;
        membership.recent_maps.record_map(&self.map, now);
        if !membership.retired.is_empty() && now >= membership.next_retired_poll {
            membership.next_retired_poll = now + RETIRED_POLL_INTERVAL;
            for (&shard, complete) in &membership.retired {
                let config = *self.map.get_config(shard);
                let request = Request::Probe { shard, config, token: self.start_token };
                for member in config.members {
                    if !complete.contains(&member) && self.last_heard.contains_key(&member) {
                        output.send_request(member, &request);
                    }
                }
            }
        }
        if now >= membership.next_gossip {
            membership.next_gossip = now + GOSSIP_INTERVAL;
            membership.updated_connections.clear();
            let start = Bound::Excluded(membership.last_gossip_peer.unwrap_or(self.node));
            let mut peers =
                self.last_heard.range((start, Bound::Unbounded)).chain(&self.last_heard);
            membership.last_gossip_peer = peers.next().map(|(peer, _)| *peer);
            if let Some(peer) = membership.last_gossip_peer {
                self.request_map(peer, output);
            }
            self.select_map_sources();
        }
    }
}
