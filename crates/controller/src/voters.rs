//! Moves Raft's membership towards the voters that the planner chose.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use openraft::{ChangeMembers, EmptyNode};
use pagegate_protocol::NodeId;

use crate::Controller;
use crate::message::Message;
use crate::raft::{Membership, Raft};

type Error = Box<dyn std::error::Error + Send + Sync>;

/// Returns the voters that `membership` has, or will have after its joint configuration.
pub fn get_target_voters(membership: &Membership) -> &BTreeSet<NodeId> {
    membership.get_joint_config().last().expect("a membership has voters")
}

/// Takes the next step from `membership` to `voters`, if any. `successor` is a reachable voter of
/// `membership`, and of `voters` if possible. Any leader can continue after a step that was interrupted.
pub async fn change_voters(
    controller: &Controller,
    raft: &Raft,
    membership: &Membership,
    voters: BTreeSet<NodeId>,
    successor: Option<NodeId>,
) -> Result<(), Error> {
    let current = get_target_voters(membership);
    let learners: BTreeSet<_> = membership.non_write_voter_ids().collect();
    let is_joint = membership.get_joint_config().len() > 1;
    let mut voters = if is_joint { current.clone() } else { voters };
    let own_id = controller.setup.own_id;
    if !is_joint && !successor.is_some_and(|id| voters.contains(&id)) {
        // A successor that must leave too would only pass the leadership on.
        voters.insert(own_id);
    }
    if !voters.contains(&own_id) {
        // Recovery asks only members for their state, so a leader never removes itself.
        let successor = successor.ok_or("no reachable voter can take over the leadership")?;
        return Ok(raft.trigger().transfer_leader(successor).await?);
    }
    if !is_joint && !learners.is_empty() {
        // A learner's recovery waits for every member, and one of those may be the dead voter.
        raft.change_membership(ChangeMembers::RemoveNodes(learners), false).await?;
    } else if is_joint || voters != *current {
        let added = || voters.difference(current).copied();
        let activations = added().map(|id| controller.peers.call::<()>(id, &Message::Activate));
        join_all(activations).await.into_iter().collect::<Result<(), _>>()?;
        for id in added() {
            raft.add_learner(id, EmptyNode::default(), false).await?;
        }
        raft.change_membership(ChangeMembers::ReplaceAllVoters(voters.clone()), false).await?;
        tracing::info!(?voters, "the controller's voters changed");
    }
    Ok(())
}
