//! The changes that an operator asks the leader for.

use std::sync::Arc;

use pagegate_protocol::access::{AccessTable, HostIdentity, Recovery, RecoveryStart};
use pagegate_protocol::restore::{Restore, RestoreStep};
use pagegate_protocol::{ClusterMap, NodeId, NodeInfo, ShardHistory, ShardId};
use pagegate_transport::config::validate_address;

use crate::Controller;
use crate::leader::{CHANGE_TIMEOUT, commit_map};
use crate::message::{Message, Refusal};
use crate::planner::{Health, check_removal};

/// Returns the node at `address`, which is added unless an earlier request did so.
pub async fn add_node(
    controller: &Controller,
    address: &str,
    zone: &str,
) -> Result<NodeInfo, Refusal> {
    update_map(controller, |map, next_node_id| {
        validate_address(address)?;
        if zone.is_empty() {
            return Err("the zone is empty".to_owned());
        }
        if let Some(node) = map.nodes.iter().find(|node| node.address == address) {
            return match node.zone == zone && !map.draining_nodes.contains(&node.id) {
                true => Ok(node.clone()),
                false => Err(format!("node {} already has address {address:?}", node.id)),
            };
        }
        let node =
            NodeInfo { id: next_node_id, address: address.to_owned(), zone: zone.to_owned() };
        map.add_node(node.clone()).map_err(|error| error.to_string())?;
        Ok(node)
    })
    .await
}

/// Returns the version of a map with the change. Draining a node that has already been removed succeeds.
pub async fn set_draining(
    controller: &Controller,
    id: NodeId,
    is_draining: bool,
) -> Result<u64, Refusal> {
    let health = controller.leader_status.lock().as_ref().map(|status| status.health.clone());
    let dead = health.into_iter().flatten().filter(|(_, health)| *health == Health::Dead);
    let dead_ids: Vec<_> = dead.map(|(id, _)| id).collect();
    update_map(controller, |map, next_node_id| {
        let is_done = match map.get_node(id) {
            Some(_) => map.draining_nodes.contains(&id) == is_draining,
            None if is_draining && id < next_node_id => true,
            None => return Err(format!("the cluster has no node {id}")),
        };
        if is_done {
            return Ok(map.version);
        } else if is_draining {
            check_removal(map, id, &dead_ids)?;
        }
        map.set_draining(id, is_draining).map_err(|error| error.to_string())?;
        Ok(map.version)
    })
    .await
}

/// Returns the version of a map in which node `id` has `address`. Another node may still have it in the
/// map if node `id` already answers there, as after an exchange of addresses in the files.
pub async fn set_address(
    controller: &Controller,
    id: NodeId,
    address: &str,
) -> Result<u64, Refusal> {
    let peers = &controller.peers;
    let is_in_use = peers.get_info(id).is_ok_and(|info| info.address == address)
        && controller.node.get_map().get_node(id).is_some_and(|info| info.address != address)
        && peers.call::<u64>(id, &Message::GetProcessNonce).await.is_ok();
    update_map(controller, |map, _| {
        validate_address(address)?;
        let mut holders = map.nodes.iter().filter(|node| node.address == address);
        if holders.clone().any(|node| node.id == id) {
            return Ok(map.version);
        } else if let Some(node) = holders.next().filter(|_| !is_in_use) {
            return Err(format!("node {} already has address {address:?}", node.id));
        }
        map.set_address(id, address.to_owned()).map_err(|error| error.to_string())?;
        Ok(map.version)
    })
    .await
}

/// Returns the shards that have their entry of `histories`, each of which ends the given epoch.
pub async fn begin_histories(
    controller: &Controller,
    histories: &[(ShardId, u32, ShardHistory)],
) -> Result<Vec<ShardId>, Refusal> {
    update_map(controller, |map, _| {
        let begun = histories.iter().filter(|&&(shard, epoch, history)| {
            map.begin_history(shard, epoch, history).is_ok()
                || map.shards.get(shard.0 as usize).is_some_and(|it| it.history == history)
        });
        Ok(begun.map(|(shard, ..)| *shard).collect())
    })
    .await
}

/// Returns the version of a map with the change of one credential that `update` makes. A change is
/// logged as `action` before it is proposed, so that no crash leaves it without its line.
pub async fn update_access(
    controller: &Controller,
    action: &'static str,
    update: impl Fn(&mut AccessTable) -> Result<HostIdentity, String>,
) -> Result<u64, Refusal> {
    update_map(controller, |map, _| {
        let previous_version = map.access.version;
        let identity = update(Arc::make_mut(&mut map.access))?;
        if map.access.version != previous_version {
            map.version += 1;
            tracing::info!(
                target: "audit",
                action,
                credential = "admin",
                subject = identity.id.as_str(),
                namespace = identity.namespace.as_str(),
                read_only = identity.is_read_only,
                "an operator changes a credential"
            );
        }
        Ok(map.version)
    })
    .await
}

/// Returns the version of a map with [`AccessTable::update_recovery`].
pub async fn update_recovery(
    controller: &Controller,
    recovery: &Recovery,
    start: Option<&RecoveryStart>,
) -> Result<u64, Refusal> {
    update_map(controller, |map, _| {
        let previous_version = map.access.version;
        Arc::make_mut(&mut map.access).update_recovery(recovery, start)?;
        map.version += u64::from(map.access.version != previous_version);
        Ok(map.version)
    })
    .await
}

/// Returns the restore that the map records after [`AccessTable::update_restore`].
pub async fn update_restore(
    controller: &Controller,
    step: &RestoreStep,
) -> Result<Option<Restore>, Refusal> {
    update_map(controller, |map, _| {
        let previous_version = map.access.version;
        Arc::make_mut(&mut map.access).update_restore(step);
        map.version += u64::from(map.access.version != previous_version);
        Ok(map.access.restore.clone())
    })
    .await
}

/// Calls `update` with the current map and the next unused id, and commits its change, if any.
async fn update_map<T>(
    controller: &Controller,
    update: impl Fn(&mut ClusterMap, NodeId) -> Result<T, String>,
) -> Result<T, Refusal> {
    let (raft, _) = controller.get_raft()?;
    let _guard = controller.proposal_lock.lock().await;
    // A refusal, or a success without a change, must not come from a deposed leader's map.
    let read = raft.ensure_linearizable(openraft::ReadPolicy::ReadIndex);
    let read = tokio::time::timeout(CHANGE_TIMEOUT, read).await.map_err(|_| {
        Refusal::Unavailable(format!("the leadership was not confirmed within {CHANGE_TIMEOUT:?}"))
    })?;
    read.map_err(|error| Refusal::Unavailable(error.to_string()))?;
    let state = controller.storage.expect_state();
    let mut map = ClusterMap::clone(&state.machine.map);
    let result = update(&mut map, NodeId(state.machine.next_node_id)).map_err(Refusal::Invalid)?;
    commit_map(&raft, &state.machine.map, map).await.map_err(Refusal::Unavailable)?;
    Ok(result)
}
