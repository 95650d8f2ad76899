//! The transitions of a [`ClusterMap`]. Each increments the version, or fails and changes nothing.
//!
//! The maps that reach nodes must form a single history; the controller's log provides it.

use crate::admin::NodeStatus;
use crate::{
    ClusterMap, MapError, NodeId, NodeInfo, Replacement, ReplacementPhase, ShardConfig,
    ShardHistory, ShardId,
};

/// The former addresses that the map keeps of each node.
const MAX_FORMER_ADDRESS_COUNT: usize = 4;

impl ClusterMap {
    pub fn add_node(&mut self, node: NodeInfo) -> Result<(), MapError> {
        let Err(index) = self.nodes.binary_search_by_key(&node.id, |known| known.id) else {
            return Err(MapError::DuplicateNode(node.id));
        };
        self.nodes.insert(index, node);
        self.version += 1;
        Ok(())
    }

    pub fn set_address(&mut self, id: NodeId, address: String) -> Result<(), MapError> {
        let node = self.nodes.iter_mut().find(|node| node.id == id);
        let node = node.ok_or(MapError::UnknownNode(id))?;
        let former = &mut self.former_addresses;
        // The other nodes may be returning too, and be reachable only by the files until their turn.
        if former.contains(&(id, address.clone())) {
            former.clear();
        }
        former.push((id, std::mem::replace(&mut node.address, address)));
        if former.iter().filter(|entry| entry.0 == id).count() > MAX_FORMER_ADDRESS_COUNT {
            former.remove(former.iter().position(|entry| entry.0 == id).expect("counted above"));
        }
        self.version += 1;
        Ok(())
    }

    pub fn set_draining(&mut self, node: NodeId, is_draining: bool) -> Result<(), MapError> {
        self.get_node(node).ok_or(MapError::UnknownNode(node))?;
        if is_draining {
            self.draining_nodes.insert(node);
        } else {
            self.draining_nodes.remove(&node);
        }
        self.version += 1;
        Ok(())
    }

    /// Removes a node that belongs to no shard.
    pub fn remove_node(&mut self, node: NodeId) -> Result<(), MapError> {
        self.get_node(node).ok_or(MapError::UnknownNode(node))?;
        if let Some(shard) = self.iter_shards().find(|id| self.get_config(*id).contains(node)) {
            return Err(MapError::AlreadyMember { shard, node });
        }
        self.nodes.retain(|known| known.id != node);
        self.former_addresses.retain(|(id, _)| *id != node);
        self.draining_nodes.remove(&node);
        self.version += 1;
        Ok(())
    }

    /// Makes `joining` a learner of `shard`. This is always safe, and changes no quorum. The copy
    /// starts once both staying members are up and recovered.
    pub fn begin_replacement(
        &mut self,
        shard: ShardId,
        leaving: NodeId,
        joining: NodeId,
    ) -> Result<(), MapError> {
        let mut config = *self.shards.get(shard.0 as usize).ok_or(MapError::UnknownShard(shard))?;
        let zone = &self.get_node(joining).ok_or(MapError::UnknownNode(joining))?.zone;
        if config.replacement.is_some() {
            return Err(MapError::ReplacementInProgress(shard));
        } else if !config.contains(leaving) {
            return Err(MapError::NotMember { shard, node: leaving });
        } else if config.contains(joining) {
            return Err(MapError::AlreadyMember { shard, node: joining });
        }
        let staying = config.iter_nodes().filter(|member| *member != leaving);
        if staying.filter_map(|member| self.get_node(member)).any(|member| member.zone == *zone) {
            return Err(MapError::ZoneInUse { shard, zone: zone.clone() });
        }
        let (join_epoch, phase) = (config.epoch + 1, ReplacementPhase::Learner);
        config.replacement = Some(Replacement { leaving, joining, join_epoch, phase });
        self.advance_epoch(shard, config);
        Ok(())
    }

    /// Lists the arguments with which [`Self::advance_replacement`] is safe, given a `status` that
    /// `node` reported. The status may be of any age.
    pub fn list_ready_replacements(
        &self,
        node: NodeId,
        status: &NodeStatus,
    ) -> Vec<(ShardId, u32)> {
        let is_ready = |&(shard, epoch): &(ShardId, u32)| {
            let found = self.find_replacement(shard, epoch);
            found.is_ok_and(|(_, replacement)| replacement.joining == node)
        };
        status.copied_shards.iter().copied().filter(is_ready).collect()
    }

    /// Ends `epoch` of `shard`: a learner epoch with the joint configuration, and a joint epoch with
    /// the new members. Durable commits can be lost unless [`Self::list_ready_replacements`] has
    /// returned `(shard, epoch)`.
    pub fn advance_replacement(&mut self, shard: ShardId, epoch: u32) -> Result<(), MapError> {
        let (mut config, replacement) = self.find_replacement(shard, epoch)?;
        if config.is_joint() {
            let slot = config.get_leaving_slot().expect("the leaving node is a member");
            config.members[slot] = replacement.joining;
            config.join_epochs[slot] = replacement.join_epoch;
            config.replacement = None;
        } else {
            config.replacement =
                Some(Replacement { phase: ReplacementPhase::Joint, ..replacement });
        }
        self.advance_epoch(shard, config);
        Ok(())
    }

    /// Ends the learner or joint `epoch` of `shard` with the old members. This is always safe.
    pub fn abort_replacement(&mut self, shard: ShardId, epoch: u32) -> Result<(), MapError> {
        let (config, _) = self.find_replacement(shard, epoch)?;
        self.advance_epoch(shard, ShardConfig { replacement: None, ..config });
        Ok(())
    }

    /// Ends `epoch` of `shard` with `history`. Every node of that epoch must have stored its token.
    pub fn begin_history(
        &mut self,
        shard: ShardId,
        epoch: u32,
        history: ShardHistory,
    ) -> Result<(), MapError> {
        let config = *self.shards.get(shard.0 as usize).ok_or(MapError::UnknownShard(shard))?;
        if config.epoch != epoch {
            return Err(MapError::OtherEpoch { shard, epoch });
        }
        self.advance_epoch(shard, ShardConfig { history, ..config });
        Ok(())
    }

    fn find_replacement(
        &self,
        shard: ShardId,
        epoch: u32,
    ) -> Result<(ShardConfig, Replacement), MapError> {
        let config = self.shards.get(shard.0 as usize).ok_or(MapError::UnknownShard(shard))?;
        let replacement = config.replacement.filter(|_| config.epoch == epoch);
        Ok((*config, replacement.ok_or(MapError::NoReplacement { shard, epoch })?))
    }

    fn advance_epoch(&mut self, shard: ShardId, config: ShardConfig) {
        self.shards[shard.0 as usize] = ShardConfig { epoch: config.epoch + 1, ..config };
        self.version += 1;
    }

    /// Checks that `next` is well formed, and equals or can follow this map.
    pub fn check_successor(&self, next: &Self) -> Result<(), MapError> {
        let (found, expected) = (next.shards.len(), self.shards.len());
        if found != expected {
            return Err(MapError::DifferentShardCount { found, expected });
        } else if let Some(id) = self.cluster_id.filter(|id| next.cluster_id != Some(*id)) {
            return Err(MapError::OtherCluster(id));
        }
        for (shard, config) in next.iter_shards().zip(&next.shards) {
            for (slot, node) in config.iter_nodes().enumerate() {
                next.get_node(node).ok_or(MapError::UnknownNode(node))?;
                if config.find_slot(node) != Some(slot) {
                    return Err(MapError::AlreadyMember { shard, node });
                }
            }
            if let Some(Replacement { leaving, .. }) = config.replacement
                && !config.members.contains(&leaving)
            {
                return Err(MapError::NotMember { shard, node: leaving });
            }
            let known = self.get_config(shard);
            if config.epoch <= known.epoch && config != known {
                return Err(MapError::Diverged { shard, epoch: config.epoch });
            }
        }
        Ok(())
    }
}
